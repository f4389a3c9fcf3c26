//! Readers for the operator's files. Every error names the file and, where there is one, the line.

mod file_name;
mod matrix_market;
mod period;
mod table;
mod text;
mod topology;

use std::collections::HashMap;
use std::path::Path;

use nexmoor_core::NodeId;

pub use self::file_name::{find_input_file, find_optional_file};
pub(crate) use self::matrix_market::{MAX_VALUE_COUNT, read_matrix_with_period};
pub use self::matrix_market::{read_matrix, read_vector};
pub use self::period::FilePeriods;
pub(crate) use self::table::is_missing_value;
pub use self::table::{Column, Encoding, Row, Table, TableReader};
pub use self::text::read_text;
pub(crate) use self::text::{count_lines, normalize_label, quote_text};
pub(crate) use self::topology::Topology;
use crate::PlanError;

/// The largest CSV or Matrix Market file, after decompression.
const MAX_DATA_FILE_BYTES: u64 = 128 << 20;

/// Maps device names to ids.
#[derive(Clone, Debug, Default)]
pub struct DeviceIndex {
    names: Vec<String>,
    nodes: HashMap<String, NodeId>,
    /// The indexes of the repeaters, ascending.
    repeaters: Vec<usize>,
}

impl DeviceIndex {
    /// Indexes `names`, which are in device order.
    pub fn new<'a>(names: impl IntoIterator<Item = &'a str>) -> Self {
        let names: Vec<String> = names.into_iter().map(String::from).collect();
        // An exact name comes later, so it overrides another device's normalized one.
        let normalized = names.iter().map(|name| normalize_label(name)).zip((0..).map(NodeId));
        let nodes = normalized.chain(names.iter().cloned().zip((0..).map(NodeId))).collect();
        Self { nodes, names, repeaters: Vec::new() }
    }

    pub(crate) fn from_devices(devices: &[crate::DeviceSpec]) -> Self {
        let repeaters = (0..devices.len()).filter(|index| devices[*index].is_repeater).collect();
        Self { repeaters, ..Self::new(devices.iter().map(|device| device.name.as_str())) }
    }

    pub(crate) fn is_repeater(&self, index: usize) -> bool {
        self.repeaters.binary_search(&index).is_ok()
    }

    pub(crate) fn has_repeaters(&self) -> bool {
        !self.repeaters.is_empty()
    }

    /// Returns the index of the devices that are no repeaters, as if nodes.csv listed only those.
    pub(crate) fn remove_repeaters(&self) -> Self {
        Self::new(
            (0..self.names.len())
                .filter(|index| !self.is_repeater(*index))
                .map(|index| self.names[index].as_str()),
        )
    }

    pub(crate) fn get_names(&self) -> &[String] {
        &self.names
    }

    /// Returns the id of the device called `name`, or else of one whose name differs only in typography.
    pub fn get_node(&self, name: &str) -> Option<NodeId> {
        self.nodes.get(name).or_else(|| self.nodes.get(&normalize_label(name))).copied()
    }
}

/// Reads `column` of a CSV file that has one row for each device, and returns the values in device order. A
/// repeater without a row has the value 0.
pub(crate) fn read_device_column(
    reader: &TableReader,
    path: &Path,
    column: Column,
    devices: &DeviceIndex,
) -> Result<Vec<f64>, PlanError> {
    let table = reader.read_table(path, [Column::new_name("node_id"), column.clone()], devices)?;
    let column = column.get_name();
    let mut entries = vec![None; devices.names.len()];
    for row in table.get_rows() {
        let index = row.get_device("node_id", devices)?.to_index();
        if let Some((_, line)) = entries[index].replace((row.get_number(column)?, row.get_line())) {
            let name = &devices.names[index];
            return Err(row.build_error(format!("device {name} is already listed on line {line}")));
        }
    }
    let get_value = |(index, entry): (usize, Option<(f64, usize)>)| {
        (entry.map(|entry| entry.0).or(devices.is_repeater(index).then_some(0.0)))
            .ok_or_else(|| PlanError::from_file(path, format!("device {} has no row", devices.names[index])))
    };
    entries.into_iter().enumerate().map(get_value).collect()
}
