//! Some rows of the system, each divided by its diagonal entry, in sparse LU factors.
//!
//! Every principal submatrix of an H-matrix can be factored in any order without pivoting, so rows are eliminated by
//! minimum degree. Only hosts use the factors, so nothing here needs to be bit-identical.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;

use crate::linear::direct::factors::index_labels;
use crate::linear::system::System;

/// The most multiplications of one factorization, which takes about 0.1 s on a fast processor.
const MAX_OPERATION_COUNT: usize = 4_000_000;

/// The row position, column position and scaled value of an entry of the matrix.
pub(super) type Entry = (usize, usize, f64);

/// Returns the entries of `rows` in `columns`, each divided by its row's diagonal entry.
pub(super) fn collect_entries(system: &System, rows: &[u32], columns: &[u32]) -> Vec<Entry> {
    let (positions, mut entries) = (index_labels(columns), Vec::new());
    for (position, row) in rows.iter().enumerate() {
        let diagonal = system.get_entry(*row, *row);
        let nonzeros = system.get_entries(*row).filter(|entry| entry.1 != 0.0);
        entries.extend(
            nonzeros
                .filter_map(|(column, value)| Some((position, *positions.get(&column)?, value / diagonal))),
        );
    }
    entries
}

struct Pivot {
    position: usize,
    value: f64,
    /// Its part of `Equations::couplings`.
    couplings: Range<usize>,
}

pub(super) struct Equations {
    /// In the order of elimination.
    pivots: Vec<Pivot>,
    /// For each pivot and each row that was coupled to it: the row's position, and the lower and upper factor.
    couplings: Vec<(usize, f64, f64)>,
    /// The entries in columns whose values are given.
    given_entries: Vec<Entry>,
}

impl Equations {
    /// Factors the first `solved_count` of `rows`. The values at the others are given, and all further values are 0.
    /// Returns `None` if the equations are singular or too dense.
    pub fn new(system: &System, rows: &[u32], solved_count: usize) -> Option<Self> {
        let (mut matrix, mut given_entries) = (vec![BTreeMap::<usize, f64>::new(); solved_count], Vec::new());
        for (row, column, value) in collect_entries(system, &rows[..solved_count], rows) {
            if column < solved_count {
                matrix[row].insert(column, value);
                matrix[column].entry(row).or_default();
            } else {
                given_entries.push((row, column, value));
            }
        }
        let mut queue: BTreeSet<(usize, usize)> = matrix.iter().map(BTreeMap::len).zip(0..).collect();
        let (mut pivots, mut couplings, mut operation_count) = (Vec::new(), Vec::new(), 0);
        while let Some((degree, position)) = queue.pop_first() {
            operation_count += degree * degree;
            let mut pivot_row = core::mem::take(&mut matrix[position]);
            let value = pivot_row.remove(&position).filter(|value| value.is_normal())?;
            if operation_count > MAX_OPERATION_COUNT {
                return None;
            }
            let start = couplings.len();
            for (other, upper) in &pivot_row {
                let row = &mut matrix[*other];
                queue.remove(&(row.len(), *other));
                let lower = row.remove(&position)? / value;
                pivot_row
                    .iter()
                    .for_each(|(column, entry)| *row.entry(*column).or_default() -= lower * entry);
                queue.insert((row.len(), *other));
                couplings.push((*other, lower, *upper));
            }
            pivots.push(Pivot { position, value, couplings: start..couplings.len() });
        }
        couplings.shrink_to_fit();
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
        for (row, column, entry) in &self.given_entries {
            values[*row] -= convert_entry(*entry) * values[*column];
        }
        for Pivot { position, couplings, .. } in &self.pivots {
            for (other, lower, _) in &self.couplings[couplings.clone()] {
                values[*other] -= convert_entry(*lower) * values[*position];
            }
        }
        for Pivot { position, value, couplings } in self.pivots.iter().rev() {
            let terms = self.couplings[couplings.clone()].iter();
            let sum: f64 = terms.map(|(other, _, upper)| convert_entry(*upper) * values[*other]).sum();
            values[*position] = (values[*position] - sum) / convert_pivot(*value);
        }
    }
}
