//! Reads nodes.csv and links.csv into a connected mesh.

mod allotments;
mod caps;
mod group_by;
mod groups;
mod links;
mod nodes;
mod positions;
mod pruning;

use std::collections::HashSet;
use std::path::Path;

use nexmoor_core::manifest::{InputField, Link};

use super::{Column, DeviceIndex, Table, TableReader, find_input_file};
use crate::deployment::check_device_count;
use crate::{DeviceSpec, MAX_DEVICE_COUNT, PlanError};

/// The devices and links of a directory.
pub(crate) struct Topology<'a> {
    pub(crate) devices: Vec<DeviceSpec>,
    pub(crate) device_index: DeviceIndex,
    pub(crate) links: Vec<Link>,
    pub(crate) standby_links: Vec<Link>,
    nodes_table: Table<'a>,
}

impl<'a> Topology<'a> {
    pub(crate) fn read_directory(directory: &Path, reader: &'a TableReader) -> Result<Self, PlanError> {
        let (nodes_path, links_path) =
            (find_input_file(directory, "nodes.csv")?, find_input_file(directory, "links.csv")?);
        let mut nodes_table = reader.read_table_with_summary_rows(&nodes_path, nodes::list_columns())?;
        let check_row_count = |table: &Table| {
            check_device_count(table.get_rows().len())
                .map_err(|cause| PlanError::from_file(&nodes_path, cause))
        };
        // Not even a subtotal for every device explains this many rows, so links.csv need not be read.
        if nodes_table.get_rows().len() > 3 * MAX_DEVICE_COUNT {
            check_row_count(&nodes_table)?;
        }
        let mut links_table = reader.read_table_with_summary_rows(&links_path, links::list_columns())?;
        // A row named `Total` is a device only if a link joins it to another.
        let listed_names = collect_names(&nodes_table, &["node_id"]);
        links_table.check_title_rows(|name| listed_names.contains(name))?;
        links_table.remove_summary_rows(|name| listed_names.contains(name));
        let linked_names = collect_names(&links_table, &["node_a", "node_b"]);
        nodes_table.check_title_rows(|name| linked_names.contains(name))?;
        nodes_table.remove_summary_rows(|name| linked_names.contains(name));

        check_row_count(&nodes_table)?;
        let devices = nodes::read_devices(&mut nodes_table)?;
        let device_index = DeviceIndex::from_devices(&devices);
        let [links, standby_links] = links::read_links(&links_table, &nodes_table, &device_index)?;
        Ok(Self { devices, device_index, links, standby_links, nodes_table })
    }

    /// Reads the column `name` of nodes.csv, which lowers the maximum of `field`, into [`DeviceSpec::columns`].
    pub(crate) fn read_limit_column(&mut self, name: &str, field: &InputField) -> Result<(), PlanError> {
        let InputField { name: field_name, minimum, maximum, .. } = field;
        self.nodes_table.add_column(Column::new_number(name).make_limit())?;
        self.nodes_table.add_default_note(name, &format!("the limit of {field_name} is {maximum}"));
        for (row, device) in self.nodes_table.get_rows().zip(&mut self.devices) {
            let Some(value) = row.get_optional_number(name)? else { continue };
            if value < *minimum {
                return Err(row.build_error(format!("{name} is {value}; it must be at least {minimum}")));
            }
            device.columns.insert(name.into(), value);
        }
        Ok(())
    }
}

fn collect_names<'a>(table: &'a Table, columns: &[&str]) -> HashSet<&'a str> {
    table
        .get_rows()
        .flat_map(|row| columns.iter().filter_map(move |column| row.get_name(column).ok()))
        .collect()
}
