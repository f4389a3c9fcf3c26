//! Numbers as spreadsheets write them: a decimal point or comma, and optional digit grouping.
//!
//! A value such as `1,234` has two readings. It is accepted only if the rest of the file decides between them.

use super::unit::{is_unit_or_empty, split_quantity};

const GROUPING_MARKS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];

/// The decimal marks that a file provably uses.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NumberFormat {
    has_decimal_point: bool,
    has_decimal_comma: bool,
    is_semicolon_delimited: bool,
}

impl NumberFormat {
    /// Infers the format from those `cells` that have only one reading.
    pub(super) fn from_cells<'a>(cells: impl Iterator<Item = &'a str>, delimiter: u8) -> Self {
        let mut format = Self { is_semicolon_delimited: delimiter == b';', ..Self::default() };
        for cell in cells.filter(|cell| cell.contains(['.', ','])) {
            let (cell, unit) = split_quantity(cell);
            if !is_unit_or_empty(unit) {
                continue;
            }
            if cell.contains('.') && !format.has_decimal_point {
                format.has_decimal_point = parse_with(cell, '.').is_some() && parse_with(cell, ',').is_none();
            }
            if cell.contains(',') && !format.has_decimal_comma {
                format.has_decimal_comma = parse_with(cell, ',').is_some() && parse_with(cell, '.').is_none();
            }
        }
        format
    }

    /// Parses `text`, or returns the cause as the rest of a sentence about it.
    pub(super) fn parse_number(self, text: &str) -> Result<f64, String> {
        if !self.has_decimal_comma
            && let Ok(value) = text.parse()
        {
            return Ok(value);
        }
        match (parse_with(text, '.'), parse_with(text, ',')) {
            (Some(with_point), Some(with_comma)) if text.contains(['.', ',']) => {
                let has_point = text.contains('.');
                match (self.has_decimal_point, self.has_decimal_comma) {
                    (_, false) if has_point => Ok(with_point),
                    (false, true) if !has_point => Ok(with_comma),
                    (false, false) if self.is_semicolon_delimited => Ok(with_comma),
                    _ => Err(format!(
                        "which could be {with_point} or {with_comma}; save it without thousands separators, \
                         and use one decimal mark in the whole file"
                    )),
                }
            }
            (Some(value), _) | (_, Some(value)) => Ok(value),
            _ => Err("which is not a number".into()),
        }
    }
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
