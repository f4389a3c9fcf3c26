//! The check phase: the residual of the committed vector, each row divided by its diagonal entry.
//!
//! A cell contributes its right-hand side and the products of its own columns only, so the sum is the residual of
//! one vector whatever its host told other units. A row stays open until a zone holds all its terms.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use nexmoor_core::stage::{Bounded, Context, Member, Payload, Reduction, StageError};
use nexmoor_core::{Mesh, ZoneId};
use serde::{Deserialize, Serialize};

use super::{Attempt, BlockJacobi, MAX_MAGNITUDE};
use crate::linear::accuracy::{Accuracy, RELATIVE_FLOOR};
use crate::linear::answers::{decode_answers, encode_answers};
use crate::linear::encoding::{Block, Magnitude, decode_block, get_max_magnitude, select_value_bytes};
use crate::linear::system::System;

const MALFORMED: &str = "a zone's payload does not match its open rows";

/// What a zone passes up besides the partial residuals of its open rows.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Summary {
    /// The largest residual of a closed row. Infinite if a unit has no valid commit.
    residual: Magnitude,
    /// The largest quantization and rounding error that one zone added to one row.
    term_error: Magnitude,
    /// The largest error of the right-hand side.
    input_error: Magnitude,
    /// The largest element of the right-hand side.
    pub largest_input: Magnitude,
    /// Lower bounds on the largest and the smallest committed magnitude.
    largest_value: Magnitude,
    pub smallest_value: Magnitude,
    /// Whether any host reported that it committed at the timeout.
    pub has_timeout: bool,
    /// The units with the largest residuals above the tolerance, worst first.
    pub failed_units: Vec<(Magnitude, ZoneId)>,
}

impl Summary {
    fn merge(mut self, other: Self) -> Self {
        self.failed_units.extend(other.failed_units);
        Self {
            residual: self.residual.max(other.residual),
            term_error: self.term_error.max(other.term_error),
            input_error: self.input_error.max(other.input_error),
            largest_input: self.largest_input.max(other.largest_input),
            largest_value: self.largest_value.max(other.largest_value),
            smallest_value: self.smallest_value.min(other.smallest_value),
            has_timeout: self.has_timeout || other.has_timeout,
            failed_units: self.failed_units,
        }
    }
}

/// Returns the rows that have terms both inside and outside `zone`, ascending.
pub(in crate::linear) fn find_open_rows(mesh: &Mesh, system: &System, zone: ZoneId) -> BTreeSet<u32> {
    let is_outside = |row: &&u32| !mesh.is_in_zone(mesh.get_zone_nodes(system.get_row_cell(**row))[0], zone);
    let cut_couplings = system.get_zone_rows(mesh, zone).flat_map(|row| {
        system.get_coupled_rows(row).iter().filter(is_outside).map(move |other| [row, *other])
    });
    cut_couplings.flatten().collect()
}

/// Encodes a unit's commit as the mean of its `values` and their deviations, each rounded by at most `max_error`.
pub(super) fn encode_commit(values: Vec<f64>, max_error: f64, is_converged: bool) -> Payload {
    let mean = values.iter().sum::<f64>() / values.len().max(1) as f64;
    let mut commit = encode_answers(values.into_iter().map(|value| value - mean).collect(), max_error);
    commit.reals.push(mean);
    commit.bytes.push(is_converged.into());
    commit
}

/// Decodes a unit's commit: the values, and whether the host converged.
pub(super) fn decode_commit(commit: &Payload, row_count: usize) -> Option<(Vec<f64>, bool)> {
    let mut commit = commit.clone();
    let (mean, is_converged) = (commit.reals.pop()?, commit.bytes.pop()? != 0);
    let values =
        Vec::from_iter(decode_answers(&commit, row_count)?.0.into_iter().map(|deviation| mean + deviation));
    (get_max_magnitude(values.iter().copied()) <= MAX_MAGNITUDE).then_some((values, is_converged))
}

impl BlockJacobi {
    /// Returns the values at the rows of `cell` in the `commit` of its `unit`, and whether the host converged.
    fn read_cell_values(
        &self,
        mesh: &Mesh,
        unit: ZoneId,
        cell: ZoneId,
        commit: &Payload,
    ) -> Option<(Vec<f64>, bool)> {
        let rows = || self.system.get_zone_rows(mesh, unit);
        let (values, is_converged) = decode_commit(commit, rows().count())?;
        let own = rows().zip(values).filter(|(row, _)| self.system.get_row_cell(*row) == cell);
        Some((own.map(|(_, value)| value).collect(), is_converged))
    }

    pub fn reduce_cell(
        &self,
        context: &Context<'_>,
        attempt: &Attempt,
        cell: ZoneId,
        members: &[Member<'_>],
        commit: Option<&Payload>,
    ) -> Result<Reduction, StageError> {
        let (mesh, system) = (context.mesh, &*self.system);
        let right_hand_side = system.read_right_hand_side(context, cell, members)?;
        let unit = self.plan.decomposition.get_unit(mesh, cell);
        let (mut committed, is_converged) =
            commit.and_then(|commit| self.read_cell_values(mesh, unit, cell, commit)).unwrap_or_default();
        // The devices will answer with the quantized values, so those are checked.
        let detail = Block::quantize(&mut committed, self.plan.get_value_bytes());
        // For each row: the sum of this cell's terms, and the sum of their magnitudes.
        let mut sums = BTreeMap::<u32, (f64, f64)>::new();
        let (mut largest_input, mut input_error) = (0.0, 0.0);
        for (index, (row, element)) in system.get_zone_rows(mesh, cell).zip(&right_hand_side).enumerate() {
            let value = committed.get(index).copied().unwrap_or(0.0);
            let products = system.get_coupled_rows(row).iter().chain([&row]);
            let products = products.map(|other| (*other, -system.get_entry(*other, row) * value));
            for (target_row, term) in products.chain([(row, element.value)]) {
                let term = term / system.get_entry(target_row, target_row);
                let sum = sums.entry(target_row).or_default();
                *sum = (sum.0 + term, sum.1 + term.abs());
            }
            let diagonal = system.get_entry(row, row);
            largest_input = get_max_magnitude([largest_input, element.value / diagonal]);
            input_error = get_max_magnitude([input_error, element.absolute_error / diagonal]);
        }
        let get_rounding_error = |(row, sum): (&u32, &(f64, f64))| {
            (system.get_coupled_rows(*row).len() + 4) as f64 * f64::EPSILON * sum.1
        };
        let rounding_error = get_max_magnitude(sums.iter().map(get_rounding_error));
        let is_valid = committed.len() == right_hand_side.len() && rounding_error <= MAX_MAGNITUDE;
        let solved =
            system.get_zone_rows(mesh, cell).zip(&committed).filter(|(row, _)| system.is_solution_row(*row));
        let magnitudes: Vec<_> = solved.map(|(_, value)| Magnitude::round_down(*value)).collect();
        let summary = Summary {
            residual: if is_valid { Magnitude::default() } else { Magnitude::INFINITY },
            term_error: Magnitude::round_up(rounding_error),
            input_error: Magnitude::round_up(input_error),
            largest_input: Magnitude::round_up(largest_input),
            largest_value: magnitudes.iter().copied().max().unwrap_or_default(),
            smallest_value: magnitudes.into_iter().min().unwrap_or(Magnitude::INFINITY),
            has_timeout: !committed.is_empty() && !is_converged,
            failed_units: if is_valid { Vec::new() } else { [(Magnitude::INFINITY, unit)].into() },
        };
        let residuals =
            sums.into_iter().map(|(row, sum)| (row, if is_valid { sum.0 } else { 0.0 })).collect();
        Ok(Reduction {
            upward: self.close_rows(mesh, attempt, cell, residuals, summary),
            detail: Some(detail.into_payload(&())),
        })
    }

    pub fn reduce_zone(
        &self,
        mesh: &Mesh,
        attempt: &Attempt,
        zone: ZoneId,
        children: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        let (mut residuals, mut summaries, mut largest_term) =
            (BTreeMap::<u32, f64>::new(), Vec::new(), 0.0_f64);
        for (index, child) in mesh.get_zone(zone).children.iter().enumerate() {
            let rows = find_open_rows(mesh, &self.system, *child);
            let payload = children.get(index).copied().flatten();
            let (terms, summary) =
                payload.and_then(|payload| decode_block(payload, rows.len())).ok_or(MALFORMED)?;
            largest_term = largest_term.max(get_max_magnitude(terms.iter().copied()));
            rows.into_iter().zip(terms).for_each(|(row, term)| *residuals.entry(row).or_default() += term);
            summaries.push(summary);
        }
        let mut summary = summaries.into_iter().reduce(Summary::merge).ok_or(MALFORMED)?;
        let rounding_error = children.len().pow(2) as f64 * f64::EPSILON * largest_term;
        summary.term_error = summary.term_error.max(Magnitude::round_up(rounding_error));
        let upward = self.close_rows(mesh, attempt, zone, residuals, summary);
        Ok(Reduction { upward, detail: Some(Payload::default()) })
    }

    /// Folds the rows that `zone` closes into `summary`, and encodes the others.
    fn close_rows(
        &self,
        mesh: &Mesh,
        attempt: &Attempt,
        zone: ZoneId,
        mut residuals: BTreeMap<u32, f64>,
        mut summary: Summary,
    ) -> Payload {
        let open_rows = find_open_rows(mesh, &self.system, zone);
        let mut open: Vec<f64> = open_rows.iter().map(|row| residuals.remove(row).unwrap_or(0.0)).collect();
        let floor = attempt
            .expected_floor
            .max(self.plan.get_floor_fraction(attempt) * summary.largest_value.to_value());
        let residual_limit = self.plan.target.error * floor / self.plan.residual_gain;
        let term_error = self.plan.max_term_count * summary.term_error.to_value();
        for (row, residual) in residuals {
            summary.residual = summary.residual.max(Magnitude::round_up(residual));
            if residual.abs() > 0.5 * residual_limit + term_error {
                let unit = self.plan.decomposition.get_unit(mesh, self.system.get_row_cell(row));
                summary.failed_units.push((Magnitude::round_up(residual), unit));
            }
        }
        summary.failed_units.sort_unstable_by(|a, b| b.cmp(a));
        let mut listed_units = BTreeSet::new();
        summary.failed_units.retain(|(_, unit)| listed_units.insert(*unit));
        summary.failed_units.truncate((16 + mesh.get_manifest().zones.len() / 32).min(256));

        // The precision does not rely on `expected_floor`, since the solution may cross zero in another zone.
        let allowed_error =
            0.1 * self.plan.error_budget * self.plan.target.floor * summary.largest_value.to_value()
                / self.plan.max_term_count;
        let value_bytes = select_value_bytes(allowed_error / get_max_magnitude(open.iter().copied()));
        let block = Block::quantize(&mut open, value_bytes);
        summary.term_error = summary.term_error.max(Magnitude::round_up(block.error));
        block.into_payload(&summary)
    }

    /// Returns the accuracy of the committed vector if every element is within the tolerance, and the summary.
    pub(super) fn judge_total(
        &self,
        mesh: &Mesh,
        total: &Payload,
    ) -> Result<(Option<Accuracy>, Summary), StageError> {
        let (_, summary): (_, Summary) = decode_block(total, 0).ok_or(MALFORMED)?;
        // Each zone adds a rounding error and a quantization error, and `term_error` is the larger.
        let term_error = 2.0 * self.plan.max_term_count * summary.term_error.to_value();
        let residual = summary.residual.to_value() + term_error + summary.input_error.to_value();
        let accuracy = Accuracy {
            absolute_error: self.plan.residual_gain * residual,
            largest_value: summary.largest_value.to_value(),
        };
        let policy = mesh.get_policy();
        let smallest =
            Bounded { value: summary.smallest_value.to_value(), absolute_error: accuracy.absolute_error };
        let is_accurate = accuracy.get_relative_error(smallest.value, RELATIVE_FLOOR)
            <= self.plan.target.error
            && (policy.has_legacy_numerics()
                || smallest.compute_error_excess(accuracy.largest_value, policy.tolerance) <= 1.0);
        Ok((is_accurate.then_some(accuracy), summary))
    }
}
