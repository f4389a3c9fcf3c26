//! Validation of, and access to, the matrices in a stage's settings.

use alloc::format;
use alloc::string::String;
use alloc::vec;

use nexmoor_core::manifest::SparseMatrix;

/// Checks that every index of `matrix` is in range and every value is finite.
pub(super) fn validate_structure(matrix: &SparseMatrix, column_count: usize) -> Result<(), String> {
    let SparseMatrix { row_offsets, columns, values } = matrix;
    let row_count = matrix.get_row_count();
    let is_consistent = row_count > 0
        && row_offsets.is_sorted()
        && row_offsets[row_count] as usize == columns.len()
        && columns.len() == values.len();
    if !is_consistent {
        return Err("the matrix is empty, or its row offsets do not match its entries".into());
    }
    for row in 1..=row_count as u32 {
        let range = matrix.get_row_range(row - 1);
        let (columns, values) = (&columns[range.clone()], &values[range]);
        if !columns.is_sorted_by(|a, b| a < b)
            || columns.last().is_some_and(|last| *last as usize >= column_count)
        {
            return Err(format!("the columns of row {row} must be ascending and at most {column_count}"));
        }
        if let Some(value) = values.iter().find(|value| !value.is_finite()) {
            return Err(format!("row {row} holds {value}; expected finite numbers"));
        }
    }
    Ok(())
}

/// Returns the row count of a valid square matrix without a zero row or column.
pub(super) fn validate_matrix(matrix: &SparseMatrix) -> Result<usize, String> {
    let row_count = matrix.get_row_count();
    validate_structure(matrix, row_count)?;
    let mut has_column = vec![false; row_count];
    for row in 0..row_count as u32 {
        let entries = matrix.get_row_entries(row);
        if !entries.clone().any(|entry| entry.1.is_normal()) {
            return Err(format!("the matrix is singular: row {} is zero", row + 1));
        }
        entries.for_each(|(column, value)| has_column[column as usize] |= value != 0.0);
    }
    match has_column.iter().position(|has_entry| !has_entry) {
        Some(column) => Err(format!("the matrix is singular: column {} is zero", column + 1)),
        None => Ok(row_count),
    }
}

/// Returns the power of two that brings the largest entry of `row` into [1, 2). Scaling by it is exact.
pub(super) fn get_row_scale(matrix: &SparseMatrix, row: u32) -> f64 {
    let largest = matrix.get_row_entries(row).map(|entry| entry.1.abs()).fold(0.0, f64::max);
    libm::scalbn(1.0, -libm::ilogb(largest))
}
