//! Resolves the setting `group_by` of a statistic, which names a column of nodes.csv.

use nexmoor_core::manifest::{Setting, Workflow};

use super::Topology;
use super::groups::{check_merged_cells, list_groups};
use crate::PlanError;
use crate::files::Column;

/// A custom processor may have its own setting of that name.
const GROUPED_PROCESSORS: [&str; 12] = [
    "sum",
    "mean",
    "variance",
    "min",
    "max",
    "count",
    "and",
    "or",
    "histogram",
    "quantile",
    "trimmed_mean",
    "least_squares",
];

impl Topology<'_> {
    /// Replaces each `group_by` that names a column by that column's groups. The manifest holds the farms anyway.
    pub(crate) fn read_group_columns(&mut self, workflow: &mut Workflow) -> Result<(), PlanError> {
        let stages =
            workflow.stages.iter_mut().filter(|stage| GROUPED_PROCESSORS.contains(&stage.processor.as_str()));
        for setting in stages.filter_map(|stage| stage.settings.get_mut("group_by")) {
            let Setting::Text(column) = setting else { continue };
            *column = column.to_lowercase();
            if column == "farm" {
                continue;
            } else if !self.nodes_table.has_column(column) {
                self.nodes_table.add_column(Column::new_name(column))?;
            }
            let groups = list_groups(&self.nodes_table, column)?;
            check_merged_cells(&self.nodes_table, column, &groups)?;
            let items = groups.into_iter().map(|group| {
                let devices = group.devices.iter().map(|device| *device as f64).collect();
                Setting::List(vec![Setting::Text(group.name), Setting::Vector(devices)])
            });
            *setting = Setting::List(items.collect());
        }
        Ok(())
    }
}
