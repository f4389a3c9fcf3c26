//! A wells file: the matrix rows at which each device pumps, by name, so the order of nodes.csv has no effect.

use std::collections::BTreeMap;
use std::path::Path;

use nexmoor_core::manifest::SparseMatrix;

use super::constant::{UNLIMITED_RANGE, list_range_columns, read_valid_range};
use crate::files::{Column, DeviceIndex, Row, TableReader, is_missing_value, quote_text};
use crate::{PlanError, format_list};

/// The largest deviation from 1 of the sum of a device's shares that is rounding, as in three shares of 0.33.
const MAX_SHARE_DEVIATION: f64 = 0.011;
const MAX_WELL_COUNT: usize = 200_000;

struct Well {
    share: f64,
    /// The heads between which the linear model is valid.
    valid_range: [f64; 2],
}

/// The well at each row, from 0, by device name. A name that is not in nodes.csv is a retired device.
pub(super) struct Wells(BTreeMap<String, BTreeMap<u32, Well>>);

fn read_well(record: &Row) -> Result<Well, PlanError> {
    let valid_range = read_valid_range(record)?;
    if is_missing_value(record.get_raw_text("share")) {
        let text = quote_text(record.get_raw_text("share"));
        return Err(
            record.build_error(format!("share is {text}, which could be 0 or 1; write 0 for an observer"))
        );
    }
    let share = record.get_bounded_number("share", 0.0, 1.0 + MAX_SHARE_DEVIATION)?.unwrap_or(1.0);
    Ok(Well { share, valid_range })
}

/// Returns the cell `row`, which counts from 1, as an index.
pub(super) fn read_row_index(record: &Row, row_count: usize) -> Result<u32, PlanError> {
    match record.get_number("row")? {
        row if row.fract() == 0.0 && (1.0..=row_count as f64).contains(&row) => Ok(row as u32 - 1),
        row => {
            Err(record
                .build_error(format!("row is {row}; expected a row of the matrix, from 1 to {row_count}")))
        }
    }
}

impl Wells {
    /// Gives the k-th of `names` one well, at row k.
    pub(super) fn from_names<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        Self(
            names
                .zip(0..)
                .map(|(name, row)| {
                    (name.into(), [(row, Well { share: 1.0, valid_range: UNLIMITED_RANGE })].into())
                })
                .collect(),
        )
    }

    pub(super) fn read_file(
        reader: &TableReader,
        path: &Path,
        devices: &DeviceIndex,
        row_count: usize,
    ) -> Result<Self, PlanError> {
        let optional = ["share", "column", "col"].map(|name| Column::new_number(name).make_optional());
        let columns = [Column::new_name("node_id"), Column::new_number("row")]
            .into_iter()
            .chain(optional)
            .chain(list_range_columns());
        let table = reader.read_table(path, columns, devices)?;
        if table.has_column("column") || table.has_column("col") {
            let cause =
                "the file has a grid's row and column; expected only row, the number of the matrix row";
            return Err(table.build_error(cause.into()));
        }
        if table.get_rows().len() > MAX_WELL_COUNT {
            return Err(table.build_error(format!("the file exceeds the limit of {MAX_WELL_COUNT} wells")));
        }
        let (mut wells, mut last_records) = (BTreeMap::<_, BTreeMap<_, _>>::new(), BTreeMap::new());
        for record in table.get_rows() {
            let (name, row) = (record.get_name("node_id")?, read_row_index(&record, row_count)?);
            if wells.entry(name.to_string()).or_default().insert(row, read_well(&record)?).is_some() {
                let name = quote_text(name);
                return Err(
                    record.build_error(format!("device {name} already has a well at row {}", row + 1))
                );
            }
            last_records.insert(name, record);
        }
        for (shares, (name, record)) in wells.values_mut().zip(&last_records) {
            let total: f64 = shares.values().map(|well| well.share).sum();
            if (total - 1.0).abs() <= MAX_SHARE_DEVIATION {
                shares.values_mut().for_each(|well| well.share /= total);
            } else if total != 0.0 {
                return Err(record.build_error(format!(
                    "the shares of device {} add up to {total}; expected 1, or 0 for a device that does not pump",
                    quote_text(name)
                )));
            }
        }
        table.add_default_note("share", "the share is 1");
        let retired = last_records.into_keys().filter(|name| devices.get_node(name).is_none());
        let retired: Vec<_> = retired.map(quote_text).collect();
        if !retired.is_empty() {
            table.add_note(format!("not in nodes.csv, so pumping nothing: {}", format_list(retired.iter())));
        }
        Ok(Self(wells))
    }

    /// Returns the row of `name`, if it has exactly one well.
    pub(super) fn get_only_row(&self, name: &str) -> Option<u32> {
        self.0.get(name).filter(|shares| shares.len() == 1)?.keys().next().copied()
    }

    pub(super) fn has_well(&self, name: &str, row: u32) -> bool {
        self.0.get(name).is_some_and(|wells| wells.contains_key(&row))
    }

    /// Returns a name that has a well at `row`.
    pub(super) fn find_name(&self, row: u32) -> Option<&str> {
        Some(self.0.iter().find(|(_, shares)| shares.contains_key(&row))?.0)
    }

    /// Returns the shares with one row for each device. The error is the index of a repeater that pumps, or of another
    /// device without a well.
    pub(super) fn to_matrix(&self, devices: &DeviceIndex) -> Result<SparseMatrix, usize> {
        let (names, mut entries) = (devices.get_names(), Vec::new());
        for (index, name) in names.iter().enumerate() {
            let wells = self.0.get(name).into_iter().flatten();
            let is_valid = match devices.is_repeater(index) {
                true => wells.clone().all(|(_, well)| well.share == 0.0),
                false => self.0.contains_key(name),
            };
            is_valid.then_some(()).ok_or(index)?;
            entries.extend(wells.map(|(row, well)| (index as u32, *row, well.share)));
        }
        Ok(SparseMatrix::from_entries(names.len(), entries))
    }

    /// Returns the minimum and the maximum of each entry of [`Self::to_matrix`], or `None` if no well has either.
    pub(super) fn list_valid_ranges(&self, names: &[String]) -> Option<Vec<f64>> {
        let wells = names.iter().filter_map(|name| self.0.get(name)).flat_map(BTreeMap::values);
        let ranges = wells.map(|well| well.valid_range);
        ranges.clone().any(|range| range != UNLIMITED_RANGE).then(|| ranges.flatten().collect())
    }

    /// Returns the content of a file that [`Self::read_file`] reads. Its byte order mark overrides `--encoding`.
    pub(super) fn format_file(&self) -> Result<Vec<u8>, csv::Error> {
        let mut writer = csv::Writer::from_writer(Vec::from("\u{feff}node_id,row,share\n"));
        for (name, shares) in &self.0 {
            shares.iter().try_for_each(|(row, well)| writer.serialize((name, row + 1, well.share)))?;
        }
        writer.into_inner().map_err(|error| error.into_error().into())
    }
}
