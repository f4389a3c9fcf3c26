//! Reads caps.csv, which limits the total allocation of groups of devices that a column of nodes.csv defines.
//!
//! Each row becomes a workflow parameter, whose default is the row's cap, and an item of the stage's `caps`.
//! A row's allotment becomes another parameter, and a group of a stage that keeps the balances.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use nexmoor_core::manifest::{Manifest, ParameterField, Setting, StageSpec, Workflow};

use super::Topology;
use super::allotments::{
    apply_balance_overrides, build_balance_stage, check_usage_column, list_allotment_columns, read_allotment,
};
use super::groups::{Group, check_every_cell, list_groups};
use crate::files::{
    Column, Row, Table, TableReader, find_input_file, find_optional_file, normalize_label, quote_text,
};
use crate::workflow::check_parameter_names;
use crate::{PlanError, build_group_key, format_list};

const DEFAULT_FILE_NAME: &str = "caps.csv";
/// The `cap_m3` of a group that is meant to have no cap.
pub(super) const NO_CAP: &str = "none";

/// Returns a name such as `cap_farm_north_field`.
fn build_parameter_name(column: &str, group: &str) -> String {
    let text = format!("cap {column} {group}").to_lowercase();
    let words =
        text.split(|character: char| !character.is_ascii_alphanumeric()).filter(|word| !word.is_empty());
    words.collect::<Vec<_>>().join("_")
}

/// Refuses a default name that another group would get too. A value that is set stays with its name in later plans.
fn check_default_name(row: &Row, column: &str, groups: &[Group], index: usize) -> Result<(), PlanError> {
    let name = build_parameter_name(column, &groups[index].name);
    let is_namesake =
        |group: &&Group| group.key != groups[index].key && build_parameter_name(column, &group.name) == name;
    groups.iter().find(is_namesake).map_or(Ok(()), |other| {
        Err(row.build_error(format!(
            "the default name {name} fits the {column} {} too; name this cap in a column parameter",
            quote_text(&other.name)
        )))
    })
}

impl Topology<'_> {
    /// Replaces each `allocation` stage's `caps`, if it is a file name, by that file's groups. A stage without the
    /// setting reads caps.csv if `directory` has one, so that no limit is overlooked.
    pub(crate) fn read_caps(
        &mut self,
        directory: &Path,
        reader: &TableReader,
        workflow: &mut Workflow,
        previous: Option<&Manifest>,
    ) -> Result<(), PlanError> {
        // An allocation with a custom cost has another processor name, and refuses caps that it cannot keep.
        let is_allocation =
            |stage: &&mut StageSpec| stage.processor == "allocation" || stage.settings.contains_key("quota");
        let stages: Vec<_> = workflow.stages.iter_mut().filter(is_allocation).collect();
        let stage_count = stages.len();
        if let (0, Ok(Some(path))) = (stage_count, find_optional_file(directory, DEFAULT_FILE_NAME)) {
            reader.add_note(&path, &[], "ignored, as the workflow has no allocation stage");
        }
        let mut balance_stages = Vec::new();
        for stage in stages {
            let path = match stage.settings.get("caps") {
                Some(Setting::Text(name)) => find_input_file(directory, name)?,
                Some(_) => continue,
                None => match find_optional_file(directory, DEFAULT_FILE_NAME)? {
                    None => continue,
                    Some(path) if stage_count == 1 => path,
                    Some(path) => {
                        let remedy =
                            format!("give stage {} caps = \"{DEFAULT_FILE_NAME}\" or caps = []", stage.name);
                        let message = format!("the workflow has {stage_count} allocation stages; {remedy}");
                        return Err(PlanError::from_file(&path, message));
                    }
                },
            };
            let columns = ["group_by", "group"].map(Column::new_name).into_iter();
            let columns =
                columns.chain([Column::new_number("cap_m3"), Column::new_name("parameter").make_optional()]);
            let mut table =
                reader.read_table_with_summary_rows(&path, columns.chain(list_allotment_columns()))?;
            table.check_title_rows(|_| true)?;
            // A row with a group is a cap, even if that group's name resembles `Total`.
            let caps = table
                .get_rows()
                .filter_map(|row| row.get_optional_text("group_by").zip(row.get_optional_text("group")));
            let names: HashSet<String> =
                caps.flat_map(|(column, group)| [column.into(), group.into()]).collect();
            table.remove_summary_rows(|cell| names.contains(cell));
            let [caps, allotments] = self.read_cap_table(&table, &mut workflow.parameters)?;
            if caps.is_empty() && allotments.is_empty() {
                table.add_note("the file has no cap, so only the quota applies".into());
            }
            stage.settings.insert("caps".into(), Setting::List(caps));
            if !allotments.is_empty() {
                check_usage_column(&table)?;
                let balances = build_balance_stage(stage, stage_count, allotments, previous, &balance_stages);
                balance_stages.push((path, balances));
            }
        }
        let first_balance_index = workflow.stages.len();
        for (path, stage) in balance_stages {
            if workflow.find_stage_index(&stage.name).is_some() {
                let message = format!(
                    "the allotments need the stage name {}; rename that stage of the workflow",
                    stage.name
                );
                return Err(PlanError::from_file(&path, message));
            }
            workflow.stages.push(stage);
        }
        apply_balance_overrides(&mut workflow.stages, first_balance_index)
    }

    /// Appends the parameter of each cap and each allotment to `parameters`, and returns the settings' items of both.
    fn read_cap_table(
        &mut self,
        table: &Table,
        parameters: &mut Vec<ParameterField>,
    ) -> Result<[Vec<Setting>; 2], PlanError> {
        let mut columns = Vec::new();
        for row in table.get_rows() {
            let column = row.get_text("group_by")?.to_lowercase();
            if column.starts_with('#') {
                return Err(row.build_error(
                    "group_by starts with #, but a CSV file has no comments; remove the row or the #",
                ));
            }
            if !self.nodes_table.has_column(&column) {
                self.nodes_table.add_column(Column::new_name(&column))?;
            }
            columns.push(column);
        }
        let mut partitions = BTreeMap::new();
        for column in columns.iter().collect::<BTreeSet<_>>() {
            let rows = table.get_rows().zip(&columns).filter(|(_, other)| *other == column);
            let keys =
                HashSet::<_>::from_iter(rows.flat_map(|(row, _)| row.get_name("group")).map(build_group_key));
            check_every_cell(&self.nodes_table, column, |name| keys.contains(&build_group_key(name)))?;
            partitions.insert(column, (list_groups(&self.nodes_table, column)?, BTreeSet::new()));
        }
        let mut limits = [Vec::new(), Vec::new()];
        let has_one_column = partitions.len() == 1;
        for (row, column) in table.get_rows().zip(&columns) {
            let Some((groups, listed_indexes)) = partitions.get_mut(column) else { continue };
            let name = normalize_label(row.get_name("group")?);
            let key = build_group_key(&name);
            let index = groups.iter().position(|group| group.key == key).ok_or_else(|| {
                row.build_error(format!("no device in nodes.csv has the {column} {}", quote_text(&name)))
            })?;
            let cap_name = row
                .get_optional_text("parameter")
                .map_or_else(|| build_parameter_name(column, &name), String::from);
            let label = if has_one_column {
                groups[index].name.clone()
            } else {
                format!("{column} {}", groups[index].name)
            };
            let cap = read_parameter(&row, &cap_name)?.map(|parameter| (parameter, Vec::new()));
            listed_indexes.insert(index);
            for (items, limit) in limits.iter_mut().zip([cap, read_allotment(&row, &cap_name, label)?]) {
                let Some((parameter, details)) = limit else { continue };
                if row.get_optional_text("parameter").is_none() {
                    check_default_name(&row, column, groups, index)?;
                }
                let devices = groups[index].devices.iter().map(|device| *device as f64).collect();
                items.push(Setting::List(
                    [vec![Setting::Text(parameter.name.clone()), Setting::Vector(devices)], details].concat(),
                ));
                parameters.push(parameter);
                check_parameter_names(parameters).map_err(|error| {
                    row.build_error(format!("{error}; a column parameter overrides the name"))
                })?;
            }
        }
        for (column, (groups, listed_indexes)) in &partitions {
            check_unlisted_groups(column, groups, listed_indexes)?;
        }
        Ok(limits)
    }
}

/// Returns the row's cap as a parameter, or `None` if the row states that its group has no cap.
fn read_parameter(row: &Row, name: &str) -> Result<Option<ParameterField>, PlanError> {
    if row.get_raw_text("cap_m3").eq_ignore_ascii_case(NO_CAP) {
        return Ok(None);
    }
    let cap = row.get_number("cap_m3")?;
    if cap < 0.0 {
        return Err(row.build_error(format!("cap_m3 is {cap}; it must be at least 0")));
    }
    Ok(Some(ParameterField { name: name.into(), minimum: 0.0, maximum: f64::INFINITY, default: Some(cap) }))
}

/// Refuses a group without a row, which could be a misspelling of a capped one. `listed_indexes` are those with a row.
fn check_unlisted_groups(
    column: &str,
    groups: &[Group],
    listed_indexes: &BTreeSet<usize>,
) -> Result<(), PlanError> {
    let unlisted = groups.iter().enumerate().filter(|(index, _)| !listed_indexes.contains(index));
    let unlisted = Vec::from_iter(unlisted.map(|(_, group)| group));
    unlisted.first().map_or(Ok(()), |first| {
        Err(first.first_row.build_error(format!(
            "the caps file has no row for the {column} {}; correct a misspelled name, and give every other {column} \
             a row, with a cap_m3 of {NO_CAP} if it has no cap",
            format_list(unlisted.iter().map(|group| quote_text(&group.name)))
        )))
    })
}
