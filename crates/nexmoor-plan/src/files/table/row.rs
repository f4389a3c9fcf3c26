//! Reads the cells of one row as text, numbers and devices.

use std::fmt::Display;

use nexmoor_core::NodeId;

use super::Table;
use super::column::Role;
use super::header::Binding;
use super::records::Record;
use super::unit::{Conversion, split_quantity, split_words};
use crate::PlanError;
use crate::files::{DeviceIndex, quote_text};

const MISSING_VALUE_MARKERS: [&str; 9] = ["-", "–", "—", "n/a", "#n/a", "na", "<na>", "null", "none"];

pub(crate) fn is_missing_value(cell: &str) -> bool {
    MISSING_VALUE_MARKERS.iter().any(|marker| cell.eq_ignore_ascii_case(marker))
}

/// One row of a [`Table`]. A column that the reader did not ask for counts as absent.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    table: &'a Table<'a>,
    record: &'a Record,
}

impl<'a> Row<'a> {
    pub(super) fn new(table: &'a Table<'a>, record: &'a Record) -> Self {
        Self { table, record }
    }

    /// Returns the row's line in the file, counted from 1.
    pub fn get_line(&self) -> usize {
        self.record.line
    }

    /// Returns an error that names the row's file and line.
    pub fn build_error(&self, message: impl Display) -> PlanError {
        PlanError::from_line(&self.table.path, self.record.line, message)
    }

    fn find_cell(&self, column: &str) -> Option<(&'a Binding, &'a str)> {
        let binding = self.table.find_binding(column)?;
        let cell = self.table.cells.get_cell(self.record, binding.index);
        // In a limit, `#N/A` may be a failed lookup, which must not remove the limit.
        let is_missing =
            binding.column.is_numeric() && binding.column.role != Role::Limit && is_missing_value(cell);
        (!cell.is_empty() && !is_missing).then_some((binding, cell))
    }

    fn require_cell(&self, column: &str) -> Result<(&'a Binding, &'a str), PlanError> {
        self.find_cell(column).ok_or_else(|| self.build_error(format!("{column} is empty")))
    }

    /// Returns whether the cell says yes. An empty cell and a missing column say no.
    pub(crate) fn get_flag(&self, column: &str) -> Result<bool, PlanError> {
        let text = self.get_optional_text(column).unwrap_or("false");
        match text.to_ascii_lowercase().as_str() {
            "true" | "yes" | "1" | "1.0" => Ok(true),
            "false" | "no" | "0" | "0.0" => Ok(false),
            _ => Err(self
                .build_error(format!("{column} is {}; it must be true, false or empty", quote_text(text)))),
        }
    }

    /// Returns the trimmed cell, or `None` if it is absent, empty, or a marker such as `n/a` in a numeric column.
    pub fn get_optional_text(&self, column: &str) -> Option<&'a str> {
        Some(self.find_cell(column)?.1)
    }

    /// Returns the trimmed cell, even if it is a marker such as `n/a`. It is empty if the column is absent.
    pub(crate) fn get_raw_text(&self, column: &str) -> &'a str {
        let binding = self.table.find_binding(column);
        binding.map_or("", |binding| self.table.cells.get_cell(self.record, binding.index))
    }

    /// Returns the trimmed cell, which must not be empty.
    pub fn get_text(&self, column: &str) -> Result<&'a str, PlanError> {
        Ok(self.require_cell(column)?.1)
    }

    /// Returns the cell as a number in the column's unit. It may be NaN or infinite.
    pub fn get_unchecked_number(&self, column: &str) -> Result<f64, PlanError> {
        let (binding, text) = self.require_cell(column)?;
        let describe = |cause: &str| self.build_error(format!("{column} is {}, {cause}", quote_text(text)));
        let (number, unit) = split_quantity(text);
        let format = match binding.column.role {
            Role::Optional => self.table.number_format.trust_any_point(),
            _ => self.table.number_format,
        };
        let value = format.parse_number(number).map_err(|cause| describe(&cause))?;
        let conversion = match (unit, binding.conversion) {
            ("", Some(conversion)) => conversion,
            ("", None) if binding.column.role == Role::Optional => Conversion::IDENTITY,
            ("", None) => {
                let heading = quote_text(&self.table.header.headings[binding.index]);
                return Err(describe(&format!(
                    "but its heading {heading} has no unit; add one, as in {column}"
                )));
            }
            _ => (binding.column.find_conversion(&split_words(unit).concat()))
                .ok_or_else(|| describe("which is not a number in a unit that can be converted"))?,
        };
        Ok(conversion.convert_value(value))
    }

    /// Returns the cell as a finite number.
    pub fn get_number(&self, column: &str) -> Result<f64, PlanError> {
        match self.get_unchecked_number(column)? {
            value if value.is_finite() => Ok(value),
            value => Err(self.build_error(format!("{column} is {value}; it must be finite"))),
        }
    }

    /// Returns the cell as a finite number, or `None` as [`Self::get_optional_text`] does.
    pub fn get_optional_number(&self, column: &str) -> Result<Option<f64>, PlanError> {
        self.get_optional_text(column).map(|_| self.get_number(column)).transpose()
    }

    /// Returns the cell as a number from `minimum` to `maximum`, or `None` as [`Self::get_optional_text`] does.
    pub(crate) fn get_bounded_number(
        &self,
        column: &str,
        minimum: f64,
        maximum: f64,
    ) -> Result<Option<f64>, PlanError> {
        match self.get_optional_number(column)? {
            Some(value) if value < minimum && maximum == f64::MAX => {
                Err(self.build_error(format!("{column} is {value}; it must be at least {minimum}")))
            }
            Some(value) if !(minimum..=maximum).contains(&value) => {
                let is_percent = maximum == 1.0 && (1.0..=100.0).contains(&value);
                let hint = if is_percent { "; for percent, put % in the cell or the heading" } else { "" };
                Err(self.build_error(format!(
                    "{column} is {value}; it must be from {minimum} to {maximum}{hint}"
                )))
            }
            value => Ok(value),
        }
    }

    /// Returns the cell as a device name. `17.0`, which is how data frames export integers, is `17`.
    pub fn get_name(&self, column: &str) -> Result<&'a str, PlanError> {
        let text = self.get_text(column)?;
        let integer = text.strip_suffix(".0").or_else(|| text.strip_suffix(",0"));
        Ok(integer.filter(|integer| integer.parse::<i64>().is_ok()).unwrap_or(text))
    }

    /// Returns the device that the cell names.
    pub fn get_device(&self, column: &str, devices: &DeviceIndex) -> Result<NodeId, PlanError> {
        let name = self.get_name(column)?;
        devices.get_node(name).ok_or_else(|| {
            self.build_error(format!("{column} is {}, which is not a device in nodes.csv", quote_text(name)))
        })
    }
}
