//! Some rows of the system, each divided by its diagonal entry, in sparse LU factors.
//!
//! Every principal submatrix of an H-matrix can be factored in any order without pivoting, so rows are eliminated by
//! minimum degree. Only hosts use the factors, so nothing here needs to be bit-identical.

use alloc::collections::BTreeSet;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::metering::{Work, record_work};

use crate::linear::direct::factors::index_labels;
use crate::linear::system::System;

/// The most multiplications of one factorization, which takes about 0.1 s on a fast processor.
const MAX_OPERATION_COUNT: usize = 4_000_000;

/// Calls `visit` with the row position, column position and value of each entry of `rows` in `columns`. Each value is
/// divided by its row's diagonal entry.
pub(super) fn visit_entries(
    system: &System,
    rows: &[u32],
    columns: &[u32],
    mut visit: impl FnMut(usize, usize, f64),
) {
    let positions = index_labels(columns);
    for (position, row) in rows.iter().enumerate() {
        let diagonal = system.get_entry(*row, *row);
        for (column, value) in system.get_entries(*row).filter(|entry| entry.1 != 0.0) {
            if let Some(column_position) = positions.get(&column) {
                visit(position, *column_position, value / diagonal);
            }
        }
    }
}

/// The entries of one row, ascending by column position.
#[derive(Clone, Default)]
struct SparseRow(Vec<(usize, f64)>);

impl SparseRow {
    fn find_column(&self, column: usize) -> Result<usize, usize> {
        self.0.binary_search_by_key(&column, |entry| entry.0)
    }

    fn add_entry(&mut self, column: usize, value: f64) {
        match self.find_column(column) {
            Ok(index) => self.0[index].1 += value,
            Err(index) => self.0.insert(index, (column, value)),
        }
    }

    fn remove_entry(&mut self, column: usize) -> Option<f64> {
        Some(self.0.remove(self.find_column(column).ok()?).1)
    }
}

struct Pivot {
    position: u32,
    value: f64,
    /// The length of its part of `Equations::couplings`.
    coupling_count: u32,
}

pub(super) struct Equations {
    /// In the order of elimination.
    pivots: Vec<Pivot>,
    /// For each pivot and each row that was coupled to it: the row's position, and the lower and upper factor.
    couplings: Vec<(usize, f64, f64)>,
    /// The row position, column position and value of each entry in a column whose value is given.
    given_entries: Vec<(usize, usize, f64)>,
}

impl Equations {
    /// Factors the first `solved_count` of `rows`. The values at the others are given, and all further values are 0.
    /// Returns `None` if the equations are singular or too dense.
    pub fn new(system: &System, rows: &[u32], solved_count: usize) -> Option<Self> {
        let (mut matrix, mut given_entries) = (vec![SparseRow::default(); solved_count], Vec::new());
        visit_entries(system, &rows[..solved_count], rows, |row, column, value| {
            if column < solved_count {
                matrix[row].add_entry(column, value);
                // The pattern is kept symmetric, so a pivot's row also names the rows that it updates.
                matrix[column].add_entry(row, 0.0);
            } else {
                given_entries.push((row, column, value));
            }
        });
        let mut queue: BTreeSet<(usize, usize)> = matrix.iter().map(|row| row.0.len()).zip(0..).collect();
        let (mut pivots, mut couplings, mut operation_count) =
            (Vec::with_capacity(solved_count), Vec::new(), 0);
        while let Some((degree, position)) = queue.pop_first() {
            operation_count += degree * degree;
            let mut pivot_row = core::mem::take(&mut matrix[position]);
            let value = pivot_row.remove_entry(position).filter(|value| value.is_normal())?;
            if operation_count > MAX_OPERATION_COUNT {
                return None;
            }
            for (other, upper) in &pivot_row.0 {
                let row = &mut matrix[*other];
                queue.remove(&(row.0.len(), *other));
                let lower = row.remove_entry(position)? / value;
                pivot_row.0.iter().for_each(|(column, entry)| row.add_entry(*column, -lower * entry));
                queue.insert((row.0.len(), *other));
                couplings.push((*other, lower, *upper));
            }
            pivots.push(Pivot { position: position as u32, value, coupling_count: pivot_row.0.len() as u32 });
        }
        record_work(Work::FloatOperation, 2 * operation_count);
        couplings.shrink_to_fit();
        given_entries.shrink_to_fit();
        Some(Self { pivots, couplings, given_entries })
    }

    /// `values` holds the scaled right-hand side at the solved rows and then the given values. The former is
    /// replaced with the solution.
    pub fn solve_rows(&self, values: &mut [f64]) {
        self.substitute_values(values, |entry| entry, |pivot| pivot);
    }

    /// As [`Self::solve_rows`] for bounds on magnitudes. The result is exact for an M-matrix.
    pub fn bound_rows(&self, bounds: &mut [f64]) {
        self.substitute_values(bounds, |entry| -entry.abs(), f64::abs);
    }

    fn substitute_values(
        &self,
        values: &mut [f64],
        convert_entry: impl Fn(f64) -> f64,
        convert_pivot: impl Fn(f64) -> f64,
    ) {
        record_work(
            Work::FloatOperation,
            2 * (self.given_entries.len() + self.pivots.len()) + 4 * self.couplings.len(),
        );
        for (row, column, entry) in &self.given_entries {
            values[*row] -= convert_entry(*entry) * values[*column];
        }
        let mut couplings = self.couplings.iter();
        for Pivot { position, coupling_count, .. } in &self.pivots {
            for (other, lower, _) in couplings.by_ref().take(*coupling_count as usize) {
                values[*other] -= convert_entry(*lower) * values[*position as usize];
            }
        }
        let mut couplings = self.couplings.iter().rev();
        for Pivot { position, value, coupling_count } in self.pivots.iter().rev() {
            let terms = couplings.by_ref().take(*coupling_count as usize);
            let sum: f64 = terms.map(|(other, _, upper)| convert_entry(*upper) * values[*other]).sum();
            values[*position as usize] = (values[*position as usize] - sum) / convert_pivot(*value);
        }
    }
}
