//! Numbers as spreadsheets write them: a decimal point or comma, and optional digit grouping.
//!
//! A value such as `1,234` has two readings. It is accepted only if the rest of the file decides between them.

use super::unit::{is_unit_or_empty, split_quantity};

const GROUPING_MARKS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];

/// The decimal marks that some cells provably use.
#[derive(Clone, Copy, Debug, Default)]
struct DecimalMarks {
    has_point: bool,
    has_comma: bool,
}

impl DecimalMarks {
    /// Adds the marks of those `cells` that have only one reading.
    fn add_cells<'a>(&mut self, cells: impl Iterator<Item = &'a str>) {
        for cell in cells.filter(|cell| cell.contains(['.', ','])) {
            let (cell, unit) = split_quantity(cell);
            if !is_unit_or_empty(unit) {
                continue;
            }
            if cell.contains('.') && !self.has_point {
                self.has_point = parse_with(cell, '.').is_some() && parse_with(cell, ',').is_none();
            }
            if cell.contains(',') && !self.has_comma {
                self.has_comma = parse_with(cell, ',').is_some() && parse_with(cell, '.').is_none();
            }
        }
    }
}

/// What a file shows about its decimal mark.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NumberFormat {
    /// Any cell can make a mark doubtful, but one such as `3,4` in an ignored column may be a list.
    all_marks: DecimalMarks,
    /// Only the numeric columns that are read prove a mark.
    read_marks: DecimalMarks,
    /// Whether a cell that is read, such as `1.200.000`, can only group its digits with that mark.
    has_grouping_point: bool,
    has_grouping_comma: bool,
    is_semicolon_delimited: bool,
}

impl NumberFormat {
    /// Starts from all `cells` of a file, of which none is read yet.
    pub(super) fn from_cells<'a>(cells: impl Iterator<Item = &'a str>, delimiter: u8) -> Self {
        let mut format = Self { is_semicolon_delimited: delimiter == b';', ..Self::default() };
        format.all_marks.add_cells(cells);
        format
    }

    /// Adds the `cells` of a numeric column that is read.
    pub(super) fn add_read_cells<'a>(&mut self, cells: impl Iterator<Item = &'a str> + Clone) {
        let is_grouping = |mark: char| {
            cells.clone().any(|cell| split_quantity(cell).0.matches(mark).count() > 1 && is_quantity(cell))
        };
        self.has_grouping_point |= is_grouping('.');
        self.has_grouping_comma |= is_grouping(',');
        self.read_marks.add_cells(cells);
    }

    /// Returns the format for a column that sets no volume or limit, for which any cell may prove the decimal point.
    pub(super) fn trust_any_point(self) -> Self {
        Self { read_marks: DecimalMarks { has_point: self.all_marks.has_point, ..self.read_marks }, ..self }
    }

    /// Parses `text`, or returns the cause as the rest of a sentence about it.
    pub(super) fn parse_number(self, text: &str) -> Result<f64, String> {
        // Spreadsheets use semicolons where the decimal mark is a comma.
        let is_point_decimal = !self.all_marks.has_comma
            && !self.has_grouping_point
            && (self.read_marks.has_point || !self.is_semicolon_delimited);
        let is_comma_decimal = !self.all_marks.has_point
            && !self.has_grouping_comma
            && (self.read_marks.has_comma || self.is_semicolon_delimited);
        if is_point_decimal && let Ok(value) = text.parse() {
            return Ok(value);
        }
        match (parse_with(text, '.'), parse_with(text, ',')) {
            (Some(with_point), Some(with_comma)) if text.contains(['.', ',']) => match text.contains('.') {
                true if is_point_decimal => Ok(with_point),
                false if is_comma_decimal => Ok(with_comma),
                _ => Err(format!(
                    "which could be {with_point} or {with_comma}; save it without thousands separators, \
                     and use one decimal mark in the whole file"
                )),
            },
            (Some(value), _) | (_, Some(value)) => Ok(value),
            _ => Err("which is not a number".into()),
        }
    }
}

/// Returns whether `cell` is a number with either decimal mark, and with a known unit if it has one.
pub(super) fn is_quantity(cell: &str) -> bool {
    let (number, unit) = split_quantity(cell);
    has_any_reading(number) && is_unit_or_empty(unit)
}

/// Returns whether `text` is a number with either decimal mark.
pub(super) fn has_any_reading(text: &str) -> bool {
    ['.', ','].into_iter().any(|mark| parse_with(text, mark).is_some())
}

/// Parses `text` with `decimal_mark`. Other marks must separate groups of three digits in the integer part.
fn parse_with(text: &str, decimal_mark: char) -> Option<f64> {
    let text = text.replace('\u{2212}', "-");
    let (integer, fraction) = text.split_once(decimal_mark).map_or((&*text, None), |(a, b)| (a, Some(b)));
    let groups: Vec<&str> =
        integer.split(|mark| matches!(mark, '.' | ',') || GROUPING_MARKS.contains(&mark)).collect();
    if let [first, rest @ ..] = &groups[..]
        && !rest.is_empty()
    {
        let first = first.trim_start_matches(['-', '+']);
        let has_digits = |group: &str| group.bytes().all(|byte| byte.is_ascii_digit());
        let is_grouped = (1..=3).contains(&first.len())
            && !first.starts_with('0')
            && rest.iter().all(|group| group.len() == 3 && has_digits(group));
        if !is_grouped {
            return None;
        }
    }
    let digits = groups.concat();
    fraction.map_or_else(|| digits.parse(), |fraction| format!("{digits}.{fraction}").parse()).ok()
}
