//! Finds a part of the matrix that is singular within the rounding of its entries.
//!
//! The solvers would solve such a matrix accurately, but its solution is decided by the rounding. With U the bounds on
//! the entries' errors, both tests look for an x with |A x| <= U |x|, which some matrix within U maps to 0 (Oettli
//! and Prager). See `journal/decisions/singular-within-precision.md`.

mod precision;

use alloc::collections::BTreeSet;
use alloc::format;
use alloc::string::{String, ToString};
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::Mesh;

use self::precision::Precision;
use super::direct::factors::{Front, solve_centrally};
use super::encoding::get_max_magnitude;
use super::system::System;

/// The sign patterns that inverse iteration tries, and its steps for each.
const SIGN_PATTERN_COUNT: u32 = 8;
const STEP_COUNT: usize = 4;
/// A row belongs to the singular part if the null vector there is at least this fraction of its largest element.
const SUPPORT_FRACTION: f64 = 0.1;
const MAX_LISTED_COUNT: usize = 5;

/// One entry of the original matrix.
struct Entry {
    column: usize,
    value: f64,
    error: f64,
}

/// The original matrix of a system, with a bound on the rounding error of each entry.
pub(super) struct RoundedMatrix<'a> {
    mesh: &'a Mesh,
    system: &'a System,
    precision: Precision,
    rows: Vec<Vec<Entry>>,
    row_errors: Vec<f64>,
}

fn format_items(items: impl ExactSizeIterator<Item = impl ToString>) -> String {
    let omitted_count = items.len().saturating_sub(MAX_LISTED_COUNT);
    let listed = items.take(MAX_LISTED_COUNT).map(|item| item.to_string()).collect::<Vec<_>>().join(", ");
    if omitted_count == 0 { listed } else { format!("{listed} and {omitted_count} more") }
}

impl<'a> RoundedMatrix<'a> {
    /// With `is_exact`, the entries have only the errors of an `f64`, whatever their digits.
    pub fn new(mesh: &'a Mesh, system: &'a System, is_exact: bool) -> Self {
        let row_count = system.get_original_row_count();
        let get_entries =
            |row| system.get_entries(row).filter(move |entry| entry.0 < row_count && entry.1 != 0.0);
        let couplings = (0..row_count).flat_map(|row| get_entries(row).filter(move |entry| entry.0 != row));
        let precision = if is_exact {
            Precision::DOUBLE
        } else {
            Precision::from_couplings(couplings.map(|entry| entry.1))
        };
        let build_entry =
            |(column, value)| Entry { column: column as usize, value, error: precision.bound_error(value) };
        let rows: Vec<Vec<_>> =
            (0..row_count).map(|row| get_entries(row).map(build_entry).collect()).collect();
        let row_errors = rows.iter().map(|row| row.iter().map(|entry| entry.error).sum()).collect();
        Self { mesh, system, precision, rows, row_errors }
    }

    /// Returns the connected parts under the couplings that exceed `threshold` times the error of both their rows.
    fn find_parts(&self, threshold: f64) -> Vec<Vec<usize>> {
        let mut unvisited: BTreeSet<usize> = (0..self.rows.len()).collect();
        let mut parts = Vec::new();
        while let Some(start) = unvisited.pop_first() {
            let (mut part, mut index) = (vec![start], 0);
            while let Some(&row) = part.get(index) {
                let is_coupling = |entry: &&Entry| {
                    entry.value.abs() > threshold * self.row_errors[row].max(self.row_errors[entry.column])
                };
                let columns = self.rows[row].iter().filter(is_coupling).map(|entry| entry.column);
                part.extend(columns.filter(|column| unvisited.remove(column)));
                index += 1;
            }
            part.sort_unstable();
            parts.push(part);
        }
        parts
    }

    /// Returns whether the entries within `part` add up to 0 in each of its rows, and the other entries of those rows
    /// are 0, but for rounding.
    fn has_zero_row_sums(&self, part: &[usize]) -> bool {
        let mut is_dominant = true;
        for row in part {
            let is_inside = |entry: &&Entry| part.binary_search(&entry.column).is_ok();
            let entries = self.rows[*row].iter().filter(is_inside);
            let sum: f64 = entries.clone().map(|entry| entry.value).sum();
            // The diagonal of a diffusion problem includes each coupling to another part, so `sum` bounds that coupling.
            let outside = self.rows[*row].iter().filter(|entry| !is_inside(entry));
            let coupling = get_max_magnitude(outside.map(|entry| entry.value));
            if sum.abs().max(coupling - sum.abs()) > self.row_errors[*row] {
                return false;
            }
            let noise: f64 = entries.map(|entry| Precision::DOUBLE.bound_error(entry.value)).sum();
            is_dominant &= sum * self.system.get_entry(*row as u32, *row as u32).signum() > noise;
        }
        // Rounding leaves sums of any sign. Short entries with an excess in every row have a small, exact storage term.
        !(is_dominant && self.precision.may_be_exact())
    }

    /// Refuses a part of a diffusion problem that has neither a fixed value nor storage. It needs no factors.
    pub fn check_row_sums(&self) -> Result<(), String> {
        let mut parts = [0.0, 1.0].into_iter().flat_map(|threshold| self.find_parts(threshold));
        parts
            .find(|part| self.has_zero_row_sums(part))
            .map_or(Ok(()), |part| Err(self.describe_part(&part, true)))
    }

    /// Refuses a matrix for which inverse iteration on `x = inverse(A) (signs * U |x|)` does not contract.
    pub fn check_null_vectors(&self, fronts: &[&Front]) -> Result<(), String> {
        if self.precision.may_be_exact() {
            return Ok(());
        }
        let Some(vector) = (0..SIGN_PATTERN_COUNT).find_map(|pattern| self.find_null_vector(fronts, pattern))
        else {
            return Ok(());
        };
        let part: Vec<_> = (0..vector.len()).filter(|row| vector[*row].abs() >= SUPPORT_FRACTION).collect();
        let is_diffusion = part.iter().all(|row| {
            let diagonal = self.system.get_entry(*row as u32, *row as u32);
            self.rows[*row].iter().all(|entry| entry.column == *row || entry.value * diagonal < 0.0)
        });
        Err(self.describe_part(&part, is_diffusion))
    }

    /// Pattern 0 takes its signs from x, which is the worst case for a symmetric matrix. The others are pseudo-random.
    fn find_null_vector(&self, fronts: &[&Front], pattern: u32) -> Option<Vec<f64>> {
        let (system, mut vector, mut growth) = (self.system, vec![1.0_f64; self.rows.len()], 0.0);
        for _ in 0..STEP_COUNT {
            let mut terms = vec![0.0; system.get_row_count()];
            for ((row, entries), term) in (0_u32..).zip(&self.rows).zip(&mut terms) {
                let sign = match pattern {
                    0 => vector[row as usize] * system.get_entry(row, row),
                    _ => libm::sin(f64::from(pattern) * f64::from(row + 1) * f64::from(row + 2)),
                };
                let error: f64 = entries.iter().map(|entry| entry.error * vector[entry.column].abs()).sum();
                *term = (error * system.get_row_scale(row)).copysign(sign);
            }
            vector = solve_centrally(fronts, terms);
            vector.truncate(self.rows.len());
            growth = get_max_magnitude(vector.iter().copied());
            if !growth.is_normal() {
                return None;
            }
            vector.iter_mut().for_each(|value| *value /= growth);
        }
        (growth >= 1.0).then_some(vector)
    }

    fn describe_part(&self, part: &[usize], is_diffusion: bool) -> String {
        let holds_part = |node: &nexmoor_core::NodeId| {
            self.system.get_device_rows(*node).iter().any(|row| part.binary_search(&(*row as usize)).is_ok())
        };
        let devices: Vec<_> = self.mesh.get_nodes().filter(holds_part).collect();
        let digit_count = self.precision.count_valid_digits();
        format!(
            "the matrix is singular within the {digit_count} significant digits of its entries: the part with rows {} \
             (at devices {}) {}{}",
            format_items(part.iter().map(|row| row + 1)),
            format_items(devices.iter().map(|node| &self.mesh.get_manifest().devices[node.to_index()].name)),
            match is_diffusion {
                true => "has no fixed head or storage above the rounding error; add one",
                false => "is linearly dependent",
            },
            match digit_count < Precision::DOUBLE.count_valid_digits() {
                true =>
                    ". If rounding is the cause, write 17 digits; if the entries are exact, set assume_exact_matrix",
                false => "",
            }
        )
    }
}
