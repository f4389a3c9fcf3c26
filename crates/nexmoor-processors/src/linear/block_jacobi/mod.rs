//! Asynchronous block Jacobi with overlap, one host for each shard or for each zone of up to a region, followed by a certified check of the residual.
//!
//! The iteration converges under any delay and loss for an H-matrix. When the check fails, the units at fault move
//! to other hosts and a further attempt continues from the values reached.

pub(super) mod check;
mod equations;
mod export;
mod iteration;
pub(super) mod subdomain;

use alloc::boxed::Box;
use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::stage::{
    Context, Iteration, IterationLimits, IterationPlan, IterationStart, Member, Payload, Query, StageError,
};
use nexmoor_core::{Mesh, ZoneId};
use once_cell::race::OnceBox;
use serde::{Deserialize, Serialize};

use self::check::decode_commit;
use self::iteration::UnitIteration;
use self::subdomain::{Decomposition, Extent};
use super::accuracy::{Accuracy, IterationTarget, RELATIVE_FLOOR};
use super::answers::{decode_answers, encode_answers};
use super::encoding::{Magnitude, decode_block, select_value_bytes};
use super::solver::SweepKind;
use super::system::System;

const UNSOLVABLE: &str = "the unit's equations are singular or too dense";
/// The largest magnitude of a committed value. Sums and products of such values stay finite.
const MAX_MAGNITUDE: f64 = 1e150;
/// The Gauss-Seidel sweeps that approximate the solution for the constant part.
const BASELINE_SWEEP_COUNT: usize = 50;
/// The share of the error budget that the rounding of an operand, or of a commit, may take.
const ROUNDING_SHARE: f64 = 0.05;
/// A check states the planned accuracy only if every value is this far above the expected floor, which leaves room for rounding.
const PLANNED_FLOOR_MARGIN: f64 = 1.25;
/// The longest timeout of one attempt, in hop times.
const MAX_TIMEOUT_HOPS: u32 = 4_000;

/// The planner's constants for block Jacobi.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct BlockJacobiPlan {
    pub decomposition: Decomposition,
    /// A bound on the largest error per unit of the largest |residual / diagonal|.
    pub residual_gain: f64,
    /// The error of committed values, per unit of the solution's floor, at which the check passes.
    pub error_budget: f64,
    /// A bound on the number of zones that add to the residual of one row.
    pub max_term_count: f64,
    /// See [`Attempt::expected_floor`].
    pub expected_floor: f64,
    /// The timeout of the first attempt.
    pub timeout_hops: u32,
    #[serde(skip)]
    pub target: IterationTarget,
}

impl BlockJacobiPlan {
    /// Returns the fraction of the largest element that `attempt` takes as the least magnitude of any element.
    fn get_floor_fraction(&self, attempt: &Attempt) -> f64 {
        if attempt.expected_floor > 0.0 { RELATIVE_FLOOR } else { self.target.floor }
    }

    /// Returns the width of published and committed values. It suffices for a value of 0 whatever the expected
    /// floor, since the solution may cross zero in a distant unit.
    pub fn get_value_bytes(&self) -> u8 {
        select_value_bytes(ROUNDING_SHARE * self.error_budget * self.target.floor)
    }

    /// Returns the error that rounding may add to an element of an operand. It is 0 if the solution may be near 0.
    fn get_rounding_limit(&self, attempt: &Attempt) -> f64 {
        ROUNDING_SHARE * self.error_budget * attempt.expected_floor
    }
}

/// The state of one iteration and its check.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Attempt {
    /// The number of failed checks in this round.
    pub index: u8,
    /// The number of those that voided the hosts' progress. One that failed for a timeout does not.
    restart_count: u8,
    /// A guess at the smallest magnitude in the solution, or 0 if the solution may change sign. It sets how far
    /// the hosts iterate, and has no part in the verdict.
    expected_floor: f64,
    /// No element of the solution or of the scaled right-hand side is larger, so hosts clamp values to it.
    plausible_limit: f64,
}

impl Attempt {
    pub fn is_valid(&self) -> bool {
        self.expected_floor >= 0.0 && (0.0..=MAX_MAGNITUDE).contains(&self.plausible_limit)
    }
}

/// The outcome of a check.
pub(super) enum Verdict {
    Passed(Accuracy),
    /// With the number of hosts that the units without a usable commit have had.
    Retry(Query, usize),
    /// The check has failed, and the cycle has no time for another attempt.
    OutOfTime,
}

pub(super) struct BlockJacobi {
    system: Arc<System>,
    plan: BlockJacobiPlan,
    baseline: OnceBox<Vec<f64>>,
}

impl BlockJacobi {
    pub fn new(system: Arc<System>, plan: BlockJacobiPlan) -> Self {
        Self { system, plan, baseline: OnceBox::new() }
    }

    /// Returns an approximate solution for the constant part, identical on all hosts. Ghosts start from it, and are
    /// published as deviations from it.
    fn get_baseline(&self) -> &[f64] {
        self.baseline.get_or_init(|| {
            let system = &*self.system;
            let mut values = vec![0.0; system.get_row_count()];
            for row in (0..BASELINE_SWEEP_COUNT).flat_map(|_| system.get_rows()) {
                let product: f64 =
                    system.get_entries(row).map(|(column, entry)| entry * values[column as usize]).sum();
                values[row as usize] +=
                    (system.get_initial_constant(row) - product) / system.get_entry(row, row);
            }
            Box::new(values)
        })
    }

    /// Returns the timeout of the attempt at `index`. It is 0 if the earlier ones may have used the time of all attempts.
    fn compute_timeout_hops(&self, mesh: &Mesh, index: u8) -> u32 {
        let compute_planned_hops = |index: u8| {
            ((f64::from(self.plan.timeout_hops) * libm::pow(1.5, f64::from(index))) as u32)
                .min(MAX_TIMEOUT_HOPS)
        };
        if mesh.get_policy().has_legacy_numerics() {
            return compute_planned_hops(index);
        }
        let IterationLimits { total_hops, phase_hops } = IterationLimits::new(mesh);
        let mut timeout_hops = compute_planned_hops(0).min(total_hops / 2);
        let mut remaining_hops = total_hops;
        for index in 1..=index {
            remaining_hops = remaining_hops.saturating_sub(timeout_hops + phase_hops);
            timeout_hops = compute_planned_hops(index).min(remaining_hops.saturating_sub(phase_hops));
        }
        timeout_hops
    }

    fn build_query(&self, attempt: Attempt, timeout_hops: u32, moves: Vec<(u32, u8)>) -> Query {
        SweepKind::BlockJacobi(attempt).into_query(Some(IterationPlan {
            placement: self.plan.decomposition.get_placement(),
            timeout_hops,
            moves,
        }))
    }

    pub fn build_first_query(&self, mesh: &Mesh) -> Query {
        let attempt = Attempt {
            index: 0,
            restart_count: 0,
            expected_floor: self.plan.expected_floor,
            plausible_limit: MAX_MAGNITUDE,
        };
        self.build_query(attempt, self.compute_timeout_hops(mesh, 0), Vec::new())
    }

    pub fn has_shard_units(&self) -> bool {
        self.plan.decomposition.has_shard_units
    }

    /// Returns the varying part at the rows of `shard`, each divided by its diagonal entry.
    pub fn prepare_unit(
        &self,
        context: &Context<'_>,
        attempt: &Attempt,
        shard: ZoneId,
        members: &[Member<'_>],
    ) -> Result<Payload, StageError> {
        let (system, elements) = (&*self.system, self.system.read_right_hand_side(context, shard, members)?);
        let rows = system.get_zone_rows(context.mesh, shard).zip(elements);
        let values = rows.map(|(row, element)| {
            (element.value - system.get_initial_constant(row)) / system.get_entry(row, row)
        });
        Ok(encode_answers(values.collect(), self.plan.get_rounding_limit(attempt)))
    }

    /// Returns the right-hand side at the rows of `unit`, from the members or the operand of `start`.
    fn read_right_hand_side(
        &self,
        context: &Context<'_>,
        unit: ZoneId,
        start: &IterationStart<'_>,
    ) -> Result<Vec<f64>, StageError> {
        let (system, rows) = (&*self.system, || self.system.get_zone_rows(context.mesh, unit));
        let Some(operand) = start.operand else {
            let elements = system.read_right_hand_side(context, unit, start.members)?;
            return Ok(elements.iter().map(|element| element.value).collect());
        };
        // A malformed operand counts as zeros, so that the check fails without a timeout.
        let count = rows().count();
        let values = decode_answers(operand, count).map_or_else(|| vec![0.0; count], |(values, _)| values);
        let restore_element = |(row, value): (u32, f64)| {
            system.get_initial_constant(row)
                + value.clamp(-MAX_MAGNITUDE, MAX_MAGNITUDE) * system.get_entry(row, row)
        };
        Ok(rows().zip(values).map(restore_element).collect())
    }

    pub fn start_iteration(
        &self,
        context: &Context<'_>,
        start: &IterationStart<'_>,
    ) -> Result<Box<dyn Iteration>, StageError> {
        let mesh = context.mesh;
        let unit = Some(ZoneId(start.unit)).filter(|zone| self.plan.decomposition.is_unit(mesh, *zone));
        let unit = unit.ok_or("the zone is not a unit of the iteration")?;
        let right_hand_side = self.read_right_hand_side(context, unit, start)?;
        let previous_values =
            start.saved_state.and_then(|commit| Some(decode_commit(commit, right_hand_side.len())?.0));
        let iteration = UnitIteration::new(self, mesh, unit, right_hand_side.into_iter(), previous_values);
        Ok(Box::new(iteration.ok_or(UNSOLVABLE)?))
    }

    /// Returns the accuracy that the hosts aim at, if the solution is expected to stay away from 0. A check states that in place
    /// of a better one, so that the regions can predict its result.
    pub fn plan_accuracy(&self, attempt: &Attempt) -> Option<Accuracy> {
        let absolute_error = self.plan.target.error * attempt.expected_floor;
        (absolute_error > 0.0).then_some(Accuracy { absolute_error, largest_value: attempt.expected_floor })
    }

    pub fn finish_attempt(
        &self,
        mesh: &Mesh,
        query: &Query,
        attempt: &Attempt,
        total: &Payload,
    ) -> Result<Verdict, StageError> {
        let (accuracy, summary) = self.judge_total(mesh, total)?;
        if let Some(accuracy) = accuracy {
            let planned = self.plan_accuracy(attempt).filter(|planned| {
                accuracy.absolute_error <= planned.absolute_error
                    && summary.smallest_value.to_value() >= PLANNED_FLOOR_MARGIN * attempt.expected_floor
            });
            return Ok(Verdict::Passed(planned.unwrap_or(accuracy)));
        }
        let mut plan = query.iteration.clone().ok_or("the query has no iteration")?;
        let silent_units =
            summary.failed_units.iter().filter(|(residual, _)| *residual == Magnitude::INFINITY);
        let silent_count = silent_units.map(|(_, unit)| 1 + usize::from(plan.get_move_count(unit.0))).sum();
        let mut suspects = BTreeSet::new();
        // Hosts that timed out are probably slow, not corrupt, and moving them discards their state. A corrupt host can
        // claim a timeout too, so this holds for every second attempt only.
        let is_slow = summary.has_timeout && attempt.index.is_multiple_of(2);
        let must_move = |(residual, unit): &&(Magnitude, ZoneId)| {
            self.plan.decomposition.is_unit(mesh, *unit) && (!is_slow || *residual == Magnitude::INFINITY)
        };
        for (_, unit) in summary.failed_units.iter().filter(must_move) {
            suspects.insert(*unit);
            // A host can mislead its peers and still commit right values itself.
            if plan.get_move_count(unit.0) > 0 {
                suspects.extend(Extent::new(mesh, &self.system, self.plan.decomposition, *unit).peers);
            }
        }
        suspects.into_iter().for_each(|unit| plan.move_unit(unit.0));
        let limit = 2.0 * self.plan.residual_gain * summary.largest_input.to_value();
        let next_attempt = Attempt {
            index: attempt.index.saturating_add(1),
            restart_count: attempt.restart_count.saturating_add(u8::from(!is_slow)),
            // If no unit missed its limit, the limit was too loose.
            expected_floor: if summary.failed_units.is_empty() { 0.0 } else { attempt.expected_floor },
            plausible_limit: limit.min(MAX_MAGNITUDE),
        };
        Ok(match self.compute_timeout_hops(mesh, next_attempt.index) {
            0 => Verdict::OutOfTime,
            timeout_hops => {
                Verdict::Retry(self.build_query(next_attempt, timeout_hops, plan.moves), silent_count)
            }
        })
    }

    /// Returns the checked values at the rows of `cell`, in the order of [`System::get_zone_rows`].
    pub fn solve_cell(
        &self,
        mesh: &Mesh,
        cell: ZoneId,
        details: &[&Payload],
    ) -> Result<Vec<f64>, StageError> {
        let row_count = self.system.get_zone_rows(mesh, cell).count();
        if row_count == 0 {
            return Ok(Vec::new());
        }
        let values = details.last().and_then(|detail| Some(decode_block::<()>(detail, row_count)?.0));
        values.ok_or_else(|| "the cell's detail does not match its rows".into())
    }
}
