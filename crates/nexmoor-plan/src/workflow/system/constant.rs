//! The constant part of a right-hand side, from a CSV file whose lines name matrix rows or devices.

use std::path::Path;

use super::wells::{Wells, read_row_index};
use crate::PlanError;
use crate::files::{Column, DeviceIndex, FilePeriods, Row, TableReader, quote_text};

/// The range of a row without `min_head_m` and `max_head_m`.
pub(super) const UNLIMITED_RANGE: [f64; 2] = [f64::MIN, f64::MAX];

/// The storage of each row, and its head before the first cycle.
const TRANSIENT_COLUMNS: [&str; 2] = ["storage_m2", "initial_head_m"];

/// What the file states for the rows of the matrix.
pub(super) struct Constant {
    pub values: Vec<f64>,
    /// The minimum and the maximum head of each row, if any row has either.
    pub valid_ranges: Option<Vec<f64>>,
    /// The column `dry_head_m`, if any row has a value in it.
    pub dry_heads: Option<Vec<f64>>,
    /// The columns `storage_m2` and `initial_head_m` of a transient system.
    pub transient: Option<[Vec<f64>; 2]>,
    /// Whether the file has `initial_head_m` without `storage_m2`.
    pub has_unread_initial_heads: bool,
    /// Whether the lines name only devices, in another order than nodes.csv.
    pub has_other_order: bool,
    /// By how much the linear system may differ from the model that it was imported from.
    pub head_tolerance_m: Option<f64>,
}

pub(super) fn list_range_columns() -> [Column; 2] {
    ["min_head_m", "max_head_m"].map(|name| Column::new_number(name).make_limit())
}

pub(super) fn read_valid_range(record: &Row) -> Result<[f64; 2], PlanError> {
    let minimum = record.get_optional_number("min_head_m")?.unwrap_or(UNLIMITED_RANGE[0]);
    let maximum = record.get_optional_number("max_head_m")?.unwrap_or(UNLIMITED_RANGE[1]);
    if minimum > maximum {
        return Err(
            record.build_error(format!("min_head_m is {minimum}; it must not exceed max_head_m, {maximum}"))
        );
    }
    Ok([minimum, maximum])
}

/// Reads `column` at each of `row_count` rows. A `node_id` stands for the row of that device's well.
pub(super) fn read_constant(
    reader: &TableReader,
    path: &Path,
    column: &str,
    devices: &DeviceIndex,
    wells: Option<&Wells>,
    row_count: usize,
    periods: &mut FilePeriods,
) -> Result<Constant, PlanError> {
    let keys = [Column::new_name("node_id"), Column::new_number("row")];
    let [minimum, maximum] = list_range_columns();
    let [storage, initial] = TRANSIENT_COLUMNS.map(|name| Column::new_number(name).make_optional());
    let dry_head = Column::new_number("dry_head_m").make_limit();
    let value_columns = [Column::new_number(column), minimum, maximum, dry_head, storage, initial];
    let read_table = |keys: &[Column]| reader.read_table(path, [keys, &value_columns].concat(), devices);
    let header = read_table(
        &[
            keys[0].clone(),
            keys[1].clone(),
            Column::new_number("period_s"),
            Column::new_number("head_tolerance_m"),
        ]
        .map(Column::make_optional),
    )?;
    let mut head_tolerance_m = None;
    for record in header.get_rows() {
        let tolerance_m = record.get_bounded_number("head_tolerance_m", 0.0, f64::MAX)?;
        head_tolerance_m = head_tolerance_m.into_iter().chain(tolerance_m).reduce(f64::max);
        periods.add_period(path, record.get_optional_number("period_s")?);
    }
    let is_by_row = header.has_column("row");
    let has_names = header.has_column("node_id");
    let is_by_position = !is_by_row && wells.is_none();
    let has_other_order = is_by_position
        && !header.get_rows().flat_map(|record| record.get_device("node_id", devices)).is_sorted();
    let is_transient = header.has_column(TRANSIENT_COLUMNS[0]);
    if is_transient && !header.has_column(TRANSIENT_COLUMNS[1]) {
        return Err(header.build_error(
            "the column storage_m2 needs a column initial_head_m, with the heads before the first cycle"
                .into(),
        ));
    }
    let has_unread_initial_heads = !is_transient && header.has_column(TRANSIENT_COLUMNS[1]);
    drop(header);
    let table = match is_by_row {
        true => read_table(if has_names { &keys } else { &keys[1..] })?,
        false => read_table(&keys[..1])?,
    };
    let mut entries = vec![None; if is_by_position { devices.get_names().len() } else { row_count }];
    for record in table.get_rows() {
        let row = match wells {
            _ if is_by_row => read_row_index(&record, row_count)?,
            None => record.get_device("node_id", devices)?.0,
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
        if let (true, Ok(name)) = (is_by_row, record.get_name("node_id"))
            && !wells.map_or(devices.get_node(name).is_some_and(|node| node.0 == row), |wells| {
                wells.has_well(name, row)
            })
        {
            return Err(record.build_error(format!(
                "row is {}, but device {} has no well there; correct it, or remove one of the columns row and node_id",
                row + 1,
                quote_text(name)
            )));
        }
        let [storage, initial] =
            TRANSIENT_COLUMNS.map(|name| if is_transient { record.get_number(name) } else { Ok(0.0) });
        let (storage, initial) = (storage?, initial?);
        if storage < 0.0 {
            return Err(record.build_error(format!("storage_m2 is {storage}; it must be at least 0")));
        }
        let range = read_valid_range(&record)?;
        let dry_head = record.get_optional_number("dry_head_m")?.unwrap_or(UNLIMITED_RANGE[0]);
        if dry_head > range[0] {
            let message = format!("dry_head_m is {dry_head}; it needs a min_head_m of at least that");
            return Err(record.build_error(message));
        }
        let entry = ((record.get_number(column)?, range, dry_head), (storage, initial));
        if let Some((_, line)) = entries[row as usize].replace((entry, record.get_line())) {
            return Err(record.build_error(match is_by_position {
                true => {
                    format!("device {} is already listed on line {line}", devices.get_names()[row as usize])
                }
                false => format!("row {} of the matrix already has a value on line {line}", row + 1),
            }));
        }
    }
    let describe_missing_row = |row: u32| {
        if is_by_position {
            return table.build_error(format!("device {} has no row", devices.get_names()[row as usize]));
        }
        let name = wells.and_then(|wells| wells.find_name(row));
        let well = name.map(|name| format!(" (the well of {})", quote_text(name))).unwrap_or_default();
        table.build_error(format!(
            "row {} of the matrix{well} has no value; every row needs one, also after its device is retired",
            row + 1
        ))
    };
    let entries =
        (0..).zip(entries).map(|(row, entry)| Ok(entry.ok_or_else(|| describe_missing_row(row))?.0));
    let ((values, ranges, dry_heads), (storage, initial)): ((_, Vec<_>, Vec<_>), (_, _)) =
        entries.collect::<Result<_, PlanError>>()?;
    let has_limit = ranges.iter().any(|range| *range != UNLIMITED_RANGE);
    Ok(Constant {
        values,
        valid_ranges: has_limit.then(|| ranges.into_flattened()),
        dry_heads: Some(dry_heads).filter(|heads| heads.iter().any(|head| *head != UNLIMITED_RANGE[0])),
        transient: is_transient.then_some([storage, initial]),
        has_unread_initial_heads,
        has_other_order,
        head_tolerance_m,
    })
}
