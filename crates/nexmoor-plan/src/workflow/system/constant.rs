//! The constant part of a right-hand side, from a CSV file whose lines name matrix rows or devices.

use std::path::Path;

use super::wells::{Wells, read_row_index};
use crate::PlanError;
use crate::files::{Column, DeviceIndex, FilePeriods, TableReader, quote_text, read_device_column};

/// Returns the value of `column` at each of `row_count` rows. A `node_id` stands for the row of that device's well.
pub(super) fn read_constant(
    reader: &TableReader,
    path: &Path,
    column: &str,
    devices: &DeviceIndex,
    wells: Option<&Wells>,
    row_count: usize,
    periods: &mut FilePeriods,
) -> Result<Vec<f64>, PlanError> {
    let keys = [Column::new_name("node_id"), Column::new_number("row")];
    let read_table =
        |keys: &[Column]| reader.read_table(path, [keys, &[Column::new_number(column)]].concat(), devices);
    let header = read_table(
        &[keys[0].clone(), keys[1].clone(), Column::new_number("period_s")].map(Column::make_optional),
    )?;
    for record in header.get_rows() {
        periods.add_period(path, record.get_optional_number("period_s")?);
    }
    let is_by_row = header.has_column("row") && !header.has_column("node_id");
    let is_by_position = !is_by_row && wells.is_none();
    if is_by_position
        && !header.get_rows().flat_map(|record| record.get_device("node_id", devices)).is_sorted()
    {
        header.add_note(
            "nodes.csv has another order, which decides the matrix rows without a wells.csv".into(),
        );
    }
    drop(header);
    if is_by_position {
        return read_device_column(reader, path, Column::new_number(column), devices);
    }
    let table = read_table(if is_by_row { &keys[1..] } else { &keys[..1] })?;
    let mut entries = vec![None; row_count];
    for record in table.get_rows() {
        let row = match wells.filter(|_| !is_by_row) {
            None => read_row_index(&record, row_count)?,
            Some(wells) => {
                let name = record.get_name("node_id")?;
                wells.get_only_row(name).ok_or_else(|| {
                    record.build_error(format!(
                        "node_id is {}, which has no well or several, so it names no row; use the column row instead",
                        quote_text(name)
                    ))
                })?
            }
        };
        if let Some((_, line)) =
            entries[row as usize].replace((record.get_number(column)?, record.get_line()))
        {
            return Err(record
                .build_error(format!("row {} of the matrix already has a value on line {line}", row + 1)));
        }
    }
    let describe_missing_row = |row: u32| {
        let name = wells.and_then(|wells| wells.find_name(row));
        let well = name.map(|name| format!(" (the well of {})", quote_text(name))).unwrap_or_default();
        table.build_error(format!(
            "row {} of the matrix{well} has no value; every row needs one, also after its device is retired",
            row + 1
        ))
    };
    (0..).zip(entries).map(|(row, entry)| Ok(entry.ok_or_else(|| describe_missing_row(row))?.0)).collect()
}
