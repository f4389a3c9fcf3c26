//! The groups that one column of nodes.csv defines. A device whose group is in doubt is refused, since it would
//! escape that group's cap or suspension.

use std::collections::HashMap;

use crate::PlanError;
use crate::files::{Row, Table, is_missing_value, normalize_label, quote_text};
use crate::group_name::{Skeleton, build_group_key};

/// The cell of a device that is in no group.
const NO_GROUP: &str = "-";
const EMPTY_CELL_REMEDY: &str = "write the name in every row, or - for a device in no group";

pub(super) struct Group<'a> {
    /// The first spelling.
    pub(super) name: String,
    pub(super) key: String,
    skeleton: Skeleton,
    pub(super) first_row: Row<'a>,
    pub(super) devices: Vec<usize>,
}

/// A repeater gets no water, so it needs no group.
fn is_repeater(row: &Row) -> bool {
    row.get_flag("repeater").unwrap_or(false)
}

/// Returns the normalized cell, which is empty for a device in no group.
pub(super) fn read_group_name(row: &Row, column: &str) -> String {
    row.get_name(column).ok().map(normalize_label).filter(|name| name != NO_GROUP).unwrap_or_default()
}

/// Returns the groups in the order of their first rows. Names that differ only in accents or punctuation are refused.
pub(super) fn list_groups<'a>(table: &'a Table, column: &str) -> Result<Vec<Group<'a>>, PlanError> {
    let (mut groups, mut indexes) = (Vec::<Group>::new(), HashMap::new());
    for (device, row) in table.get_rows().enumerate() {
        let name = read_group_name(&row, column);
        if !name.is_empty() {
            let key = build_group_key(&name);
            let index = *indexes.entry(key.clone()).or_insert_with(|| {
                groups.push(Group {
                    skeleton: Skeleton::new(&name),
                    name,
                    key,
                    first_row: row,
                    devices: Vec::new(),
                });
                groups.len() - 1
            });
            groups[index].devices.push(device);
        }
    }
    let mut skeletons = HashMap::new();
    for group in &groups {
        if let Some(other) = skeletons.insert(&group.skeleton, group) {
            return Err(group.first_row.build_error(format!(
                "{column} is {}, but line {} has {}; use one spelling, or give two groups clearly different names",
                quote_text(&group.name),
                other.first_row.get_line(),
                quote_text(&other.name)
            )));
        }
    }
    Ok(groups)
}

/// Refuses what merged cells export: every name once, and empty cells below the names.
pub(super) fn check_merged_cells(table: &Table, column: &str, groups: &[Group]) -> Result<(), PlanError> {
    let Some(first) = groups.first().filter(|_| groups.iter().all(|group| group.devices.len() == 1)) else {
        return Ok(());
    };
    let mut rows = table.get_rows().skip(first.devices[0]);
    rows.find(|row| row.get_optional_text(column).is_none() && !is_repeater(row)).map_or(Ok(()), |row| {
        let cause = "is empty, and each name is in one row only, as after an export of merged cells";
        Err(row.build_error(format!("{column} {cause}; {EMPTY_CELL_REMEDY}")))
    })
}

/// Refuses a cell that states no group in a column with caps: an empty one, a ditto mark or a spreadsheet's error.
/// A marker such as `NA` is a name only if it `has_row` in the caps file.
pub(super) fn check_every_cell(
    table: &Table,
    column: &str,
    has_row: impl Fn(&str) -> bool,
) -> Result<(), PlanError> {
    for row in table.get_rows().filter(|row| !is_repeater(row)) {
        let cell = normalize_label(row.get_optional_text(column).unwrap_or_default());
        let is_error = cell.starts_with('#') && (cell.ends_with(['!', '?']) || cell.contains('/'));
        let is_marker = is_missing_value(&cell)
            || cell.eq_ignore_ascii_case("nan")
            || cell.strip_prefix('#').is_some_and(|code| code.chars().all(char::is_alphabetic));
        if cell != NO_GROUP
            && (is_error || is_marker && !has_row(&cell) || !cell.contains(char::is_alphanumeric))
        {
            let content = if cell.is_empty() { "empty".into() } else { quote_text(&cell) };
            return Err(row.build_error(format!(
                "{column} is {content}, so the device would escape the caps by {column}; {EMPTY_CELL_REMEDY}"
            )));
        }
    }
    Ok(())
}
