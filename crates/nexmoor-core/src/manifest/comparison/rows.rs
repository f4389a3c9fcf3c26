//! The rows of a transient system. A stored head belongs to a row number, and no file says which cell a row is, so
//! every change that fits a renumbering counts as one.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::format;
use alloc::vec::Vec;

use super::Loss;
use crate::manifest::{Manifest, Setting, SparseMatrix, StageSpec};

fn get_matrix<'a>(stage: &'a StageSpec, key: &str) -> Option<&'a SparseMatrix> {
    if let Setting::Matrix(matrix) = stage.settings.get(key)? { Some(matrix) } else { None }
}

/// Returns the first `row_count` values of `key`, or none if it is one number for all rows.
fn get_row_values<'a>(stage: &'a StageSpec, key: &str, row_count: usize) -> &'a [f64] {
    match stage.settings.get(key) {
        Some(Setting::Vector(values)) => values.get(..row_count).unwrap_or_default(),
        _ => &[],
    }
}

/// Returns the positions of the couplings among the first `row_count` rows.
fn list_couplings(matrix: &SparseMatrix, row_count: u32) -> impl Iterator<Item = (u32, u32)> {
    let positions =
        (0..row_count).flat_map(|row| matrix.get_row_entries(row).map(move |(column, _)| (row, column)));
    positions.filter(move |(row, column)| row != column && *column < row_count)
}

/// Returns the rows at which each device pumps, by its name.
fn map_wells<'a>(manifest: &'a Manifest, stage: &StageSpec) -> BTreeMap<&'a str, Vec<u32>> {
    let mut rows = alloc::vec![Vec::new(); manifest.devices.len()];
    match (get_matrix(stage, "wells"), stage.settings.get("row_devices")) {
        (Some(wells), _) => (0..wells.get_row_count() as u32)
            .zip(&mut rows)
            .for_each(|(index, rows)| rows.extend(wells.get_row_entries(index).map(|(row, _)| row))),
        (None, Some(Setting::Vector(indexes))) => (0..).zip(indexes.iter()).for_each(|(row, index)| {
            rows.get_mut(*index as usize).into_iter().for_each(|rows| rows.push(row))
        }),
        _ => (0..).zip(&mut rows).for_each(|(row, rows)| rows.push(row)),
    }
    manifest.devices.iter().map(|device| device.name.as_str()).zip(rows).collect()
}

fn is_permutation(values: [&[f64]; 2]) -> bool {
    let sort_bits = |values: &[f64]| {
        let mut bits = Vec::from_iter(values.iter().map(|value| value.to_bits()));
        bits.sort_unstable();
        bits
    };
    values[0] != values[1] && sort_bits(values[0]) == sort_bits(values[1])
}

/// Returns why the rows of the later stage may be other cells than those of the earlier one.
fn find_evidence(earlier: (&Manifest, &StageSpec), later: (&Manifest, &StageSpec)) -> Option<&'static str> {
    let matrices = [get_matrix(earlier.1, "matrix")?, get_matrix(later.1, "matrix")?];
    let [earlier_count, later_count] = matrices.map(SparseMatrix::get_row_count);
    let row_count = earlier_count.min(later_count);
    let get_values = |key| [earlier.1, later.1].map(|stage| get_row_values(stage, key, row_count));
    let has_changed = |key| matches!(get_values(key), [earlier, later] if earlier != later);
    let has_other_cell_data = has_changed(StageSpec::STORAGE_KEY) || has_changed(StageSpec::INITIAL_KEY);
    let (wells, later_wells) = (map_wells(earlier.0, earlier.1), map_wells(later.0, later.1));
    let has_moved_well = wells.iter().any(|(name, rows)| {
        later_wells.get(name).is_some_and(|later| rows.iter().any(|row| !later.contains(row)))
    });
    let retired = wells.iter().filter(|(name, _)| !later_wells.contains_key(*name));
    let retired_rows = BTreeSet::from_iter(retired.flat_map(|(_, rows)| rows));

    if !list_couplings(matrices[0], row_count as u32).eq(list_couplings(matrices[1], row_count as u32)) {
        Some("the matrix couples other rows")
    } else if (later_count..earlier_count).any(|row| !retired_rows.contains(&(row as u32))) {
        Some("the matrix has fewer rows")
    } else if has_moved_well && (matrices[0] != matrices[1] || has_other_cell_data) {
        Some("wells have other rows in a changed model")
    } else if earlier_count != later_count && has_other_cell_data {
        Some("the matrix has another size, and its rows have other initial values or storage")
    } else {
        let mut keys = [StageSpec::STORAGE_KEY, StageSpec::INITIAL_KEY, "constant"].into_iter();
        keys.any(|key| is_permutation(get_values(key)) && (has_moved_well || key != "constant"))
            .then_some("the rows have the same values in another order")
    }
}

/// Returns the loss if a transient stage, whose state continues, may have renumbered its rows.
pub(super) fn find_renumbering(
    earlier: (&Manifest, &StageSpec),
    later: (&Manifest, &StageSpec),
) -> Option<Loss> {
    let (name, state_version) = (&later.1.name, u64::from(later.1.find_state_history()?.state_version) + 1);
    let evidence =
        later.1.settings.get(StageSpec::STORAGE_KEY).and_then(|_| find_evidence(earlier, later))?;
    let cause = format!(
        "the stored heads of stage {name} stay with their row numbers, but {evidence}; unless each row number is still the \
         same cell, write the current heads as the initial ones, and pass --set {name}.state_version={state_version} instead"
    );
    Some(Loss { name: format!("{name}.rows"), cause })
}
