//! Partial LU factorization of a dense square matrix, with threshold pivoting.
//!
//! Operations run in a fixed order and without fused multiply-add, so results are bit-identical on every device.

use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::metering::{Work, record_work, run_unmetered};

use super::encoding::get_max_magnitude;
use super::real::Real;

/// The largest matrix. A vector of this length fits in one payload at full precision.
pub(super) const MAX_DENSE_SIZE: usize = 1_800;
/// A diagonal entry is dominant if this multiple of it covers its row's norm. The excess over 2 allows for rounding.
const DOMINANCE: f64 = 2.001;
/// Any other pivot must be at least this fraction of the largest entry of its row and its column.
const PIVOT_THRESHOLD: f64 = 0.5;

/// A dense square matrix whose rows and columns are labeled with indexes of the whole system.
pub(super) struct DenseMatrix<T = f64> {
    pub rows: Vec<u32>,
    pub columns: Vec<u32>,
    /// Row-major.
    pub values: Vec<T>,
}

/// The factors of the leading `pivot_count` rows and columns of a permuted [`DenseMatrix`].
pub(super) struct DenseFactors<T = f64> {
    pub rows: Vec<u32>,
    pub columns: Vec<u32>,
    pub pivot_count: usize,
    /// The pivot rows in full: multipliers left of the diagonal, and the upper factor from it on.
    pivot_rows: Vec<T>,
    /// The multipliers of the other rows.
    boundary_multipliers: Vec<T>,
}

fn compute_dot_product<T: Real>(first: &[T], second: &[T]) -> T {
    record_work(Work::FloatOperation, 2 * first.len().min(second.len()));
    first.iter().zip(second).fold(T::default(), |sum, (a, b)| sum + *a * *b)
}

impl<T: Real> DenseMatrix<T> {
    pub fn new(rows: Vec<u32>, columns: Vec<u32>) -> Self {
        Self { values: vec![T::default(); rows.len() * columns.len()], rows, columns }
    }

    pub fn add_entry(&mut self, row_position: usize, column_position: usize, value: T) {
        let entry = &mut self.values[row_position * self.columns.len() + column_position];
        *entry = *entry + value;
    }

    fn find_pivot(&self, start: usize, candidate_count: usize) -> Option<(usize, usize)> {
        let size = self.rows.len();
        let get_row =
            |row: usize| self.values[row * size..][start..size].iter().map(|value| value.get_magnitude());
        (start..candidate_count).find_map(|column| {
            let get_magnitude = |row: usize| self.values[row * size + column].get_magnitude();
            // A dominant diagonal entry causes no growth, however large the rest of its column is.
            if get_magnitude(column).is_normal() && DOMINANCE * get_magnitude(column) >= get_row(column).sum()
            {
                return Some((column, column));
            }
            let row =
                (start..candidate_count).max_by(|a, b| get_magnitude(*a).total_cmp(&get_magnitude(*b)))?;
            let largest = get_max_magnitude((start..size).map(get_magnitude).chain(get_row(row)));
            (get_magnitude(row).is_normal() && get_magnitude(row) >= PIVOT_THRESHOLD * largest)
                .then_some((row, column))
        })
    }

    /// Eliminates as many of the first `candidate_count` rows and columns as have a stable pivot. Returns their
    /// factors and the Schur complement, which starts with the candidates that remain.
    pub fn factor(mut self, candidate_count: usize) -> (DenseFactors<T>, Self) {
        let size = self.rows.len();
        let mut pivot_count = 0;
        while let Some((row, column)) = self.find_pivot(pivot_count, candidate_count) {
            self.rows.swap(pivot_count, row);
            self.columns.swap(pivot_count, column);
            (0..size).for_each(|index| self.values.swap(pivot_count * size + index, row * size + index));
            (0..size).for_each(|index| self.values.swap(index * size + pivot_count, index * size + column));
            let (above, below) = self.values.split_at_mut((pivot_count + 1) * size);
            let pivot_row = &above[pivot_count * size + pivot_count..];
            for row in
                below.chunks_mut(size).map(|row| &mut row[pivot_count..]).filter(|row| row[0].to_f64() != 0.0)
            {
                let multiplier = row[0] / pivot_row[0];
                row[0] = multiplier;
                row[1..]
                    .iter_mut()
                    .zip(&pivot_row[1..])
                    .for_each(|(value, above)| *value = *value - multiplier * *above);
            }
            pivot_count += 1;
        }
        let (pivot_rows, boundary) = self.values.split_at(pivot_count * size);
        let boundary = boundary.chunks(size.max(1));
        let complement = DenseMatrix {
            rows: self.rows[pivot_count..].to_vec(),
            columns: self.columns[pivot_count..].to_vec(),
            values: boundary.clone().map(|row| &row[pivot_count..]).collect::<Vec<_>>().concat(),
        };
        let boundary_multipliers = boundary.map(|row| &row[..pivot_count]).collect::<Vec<_>>().concat();
        let pivot_rows = pivot_rows.to_vec();
        (
            DenseFactors {
                rows: self.rows,
                columns: self.columns,
                pivot_count,
                pivot_rows,
                boundary_multipliers,
            },
            complement,
        )
    }
}

impl<T: Real> DenseFactors<T> {
    pub fn get_size(&self) -> usize {
        self.rows.len()
    }

    /// Returns the lower factor's row at `position`, without its unit diagonal.
    pub fn get_multipliers(&self, position: usize) -> &[T] {
        match position.checked_sub(self.pivot_count) {
            Some(index) => &self.boundary_multipliers[index * self.pivot_count..][..self.pivot_count],
            None => &self.pivot_rows[position * self.get_size()..][..position],
        }
    }

    /// Returns the upper factor's row at `position`, from its diagonal on.
    pub fn get_upper_row(&self, position: usize) -> &[T] {
        &self.pivot_rows[position * self.get_size()..][position..self.get_size()]
    }

    /// Forward elimination. `values` is the right-hand side of `rows`, or of the pivot rows alone.
    pub fn eliminate_forward(&self, values: &mut [T]) {
        for position in 0..values.len() {
            values[position] = values[position] - compute_dot_product(self.get_multipliers(position), values);
        }
    }

    /// Back substitution. `values` holds the eliminated pivot rows and then the solution at the other columns,
    /// which is 0 where omitted. On return it holds the solution at `columns`.
    pub fn substitute_backward(&self, values: &mut [T]) {
        for position in (0..self.pivot_count).rev() {
            let row = self.get_upper_row(position);
            values[position] =
                (values[position] - compute_dot_product(&row[1..], &values[position + 1..])) / row[0];
        }
    }

    /// Returns the infinity norm of the map from the solution at the other columns to that at the pivot columns.
    pub fn compute_extension_norm(&self) -> f64 {
        let mut row_sums = vec![0.0; self.pivot_count];
        for column in self.pivot_count..self.get_size() {
            let mut values: Vec<T> =
                (0..self.pivot_count).map(|row| self.get_upper_row(row)[column - row]).collect();
            // This is part of the factorization, which a device runs once and simulated devices share.
            run_unmetered(|| self.substitute_backward(&mut values));
            row_sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += value.get_magnitude());
        }
        get_max_magnitude(row_sums)
    }
}
