//! Reads caps.csv, which limits the total allocation of groups of devices that a column of nodes.csv defines.
//!
//! Each row becomes a workflow parameter, whose default is the row's cap, and an item of the stage's `caps`.

use std::collections::HashSet;
use std::path::Path;

use nexmoor_core::manifest::{ParameterField, Setting, Workflow};

use super::Topology;
use crate::PlanError;
use crate::files::{Column, Row, TableReader, normalize_label, quote_text};
use crate::workflow::check_parameter_names;

const DEFAULT_FILE_NAME: &str = "caps.csv";

/// Returns the row's `parameter`, or else a name such as `cap_farm_north_field`.
fn build_parameter_name(row: &Row, column: &str, group: &str) -> String {
    let text = format!("cap {column} {group}").to_lowercase();
    let words =
        text.split(|character: char| !character.is_ascii_alphanumeric()).filter(|word| !word.is_empty());
    row.get_optional_text("parameter").map_or_else(|| words.collect::<Vec<_>>().join("_"), String::from)
}

impl Topology<'_> {
    /// Replaces each `allocation` stage's `caps`, if it is a file name, by that file's groups. A stage without the
    /// setting reads caps.csv if `directory` has one, so that no limit is overlooked.
    pub(crate) fn read_caps(
        &mut self,
        directory: &Path,
        reader: &TableReader,
        workflow: &mut Workflow,
    ) -> Result<(), PlanError> {
        let default_path = directory.join(DEFAULT_FILE_NAME);
        let stages: Vec<_> =
            workflow.stages.iter_mut().filter(|stage| stage.processor == "allocation").collect();
        let stage_count = stages.len();
        for stage in stages {
            let path = match stage.settings.get("caps") {
                Some(Setting::Text(name)) => directory.join(name),
                None if default_path.symlink_metadata().is_err() => continue,
                None if stage_count == 1 => default_path.clone(),
                None => {
                    let remedy =
                        format!("give stage {} caps = \"{DEFAULT_FILE_NAME}\" or caps = []", stage.name);
                    let message = format!("the workflow has {stage_count} allocation stages; {remedy}");
                    return Err(PlanError::from_file(&default_path, message));
                }
                Some(_) => continue,
            };
            let columns = ["group_by", "group"].map(Column::new_name).into_iter();
            let columns =
                columns.chain([Column::new_number("cap_m3"), Column::new_name("parameter").make_optional()]);
            let mut table = reader.read_table_with_summary_rows(&path, columns)?;
            // A row with a group is a cap, even if that group's name resembles `Total`.
            let caps = table
                .get_rows()
                .filter_map(|row| row.get_optional_text("group_by").zip(row.get_optional_text("group")));
            let names: HashSet<String> =
                caps.flat_map(|(column, group)| [column.into(), group.into()]).collect();
            table.remove_summary_rows(|cell| names.contains(cell));
            let caps = table.get_rows().map(|row| self.read_cap(&row, &mut workflow.parameters));
            stage.settings.insert("caps".into(), Setting::List(caps.collect::<Result<_, _>>()?));
        }
        Ok(())
    }

    /// Appends the row's parameter to `parameters`, and returns its name with the indexes of the group's devices.
    fn read_cap(&mut self, row: &Row, parameters: &mut Vec<ParameterField>) -> Result<Setting, PlanError> {
        let (column, group) =
            (&row.get_text("group_by")?.to_lowercase(), &normalize_label(row.get_name("group")?));
        let (name, cap) = (build_parameter_name(row, column, group), row.get_number("cap_m3")?);
        if cap < 0.0 {
            return Err(row.build_error(format!("cap_m3 is {cap}; it must be at least 0")));
        }
        parameters.push(ParameterField {
            name: name.clone(),
            minimum: 0.0,
            maximum: f64::INFINITY,
            default: Some(cap),
        });
        check_parameter_names(parameters)
            .map_err(|error| row.build_error(format!("{error}; a column parameter overrides the name")))?;
        if !self.nodes_table.has_column(column) {
            self.nodes_table.add_column(Column::new_name(column))?;
            self.nodes_table.add_default_note(column, &format!("no cap by {column} applies"));
        }
        let lowercase_group = group.to_lowercase();
        let is_in_group = |device: &Row| {
            device.get_name(column).is_ok_and(|cell| normalize_label(cell).to_lowercase() == lowercase_group)
        };
        let devices = self.nodes_table.get_rows().enumerate().filter(|(_, device)| is_in_group(device));
        let indexes: Vec<f64> = devices.map(|(index, _)| index as f64).collect();
        if indexes.is_empty() {
            return Err(
                row.build_error(format!("no device in nodes.csv has the {column} {}", quote_text(group)))
            );
        }
        Ok(Setting::List(vec![Setting::Text(name), Setting::Vector(indexes.into())]))
    }
}
