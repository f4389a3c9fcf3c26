//! A solve with a storage term under `numerics_version` 2, which ledgers recompute. `time_stepping` has replaced it.
//!
//! It takes the time steps of skipped cycles, one direct phase each, before that of its round. Each such phase reads the
//! preceding one's details, from which a cell gets its values.

use alloc::boxed::Box;
use alloc::string::ToString;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::crypto::{decode_value, encode_value};
use nexmoor_core::stage::{
    Algorithm, Context, Estimate, Member, Payload, Query, Reduction, Settings, StageError, StageValues,
    Stateful, Step,
};
use nexmoor_core::{Mesh, ZoneId};
use once_cell::race::OnceBox;
use serde::{Deserialize, Serialize};

use super::direct::{Direct, DirectGains};
use super::encoding::MAX_VALUE_BYTES;
use super::real::Real;
use super::solver::build_direct_query;
use super::storage::list_elements;
use super::system::System;

/// Up to this many skipped cycles take one step each. A longer gap takes this many longer steps, and one for each bit of
/// the remainder.
const MAX_UNIT_STEP_COUNT: u64 = 16;
/// A longer gap, of about 10,000 years at five minutes, counts as this many cycles.
const MAX_SKIPPED_COUNT: u64 = 1 << 30;
/// The first byte of the query of a [`TimeStep`], which no method's query has.
const QUERY_TAG: u8 = u8::MAX;
/// The share of the tolerance that an answer's bound adds as a margin. The bound is proven for one step from the stored
/// values.
const DRIFT_SHARE: f64 = 0.1;

/// One phase after skipped cycles.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct TimeStep {
    /// The length of the preceding step, if any, as a power of two.
    previous_exponent: Option<u8>,
    /// The skipped cycles that remain, this step's included. With 0, the step is that of the round.
    remaining_count: u64,
    /// The length of the longest step, as a power of two.
    max_exponent: u8,
}

impl TimeStep {
    fn new(skipped_count: u64) -> Self {
        let remaining_count = skipped_count.min(MAX_SKIPPED_COUNT);
        let max_exponent = remaining_count.div_ceil(MAX_UNIT_STEP_COUNT).next_power_of_two().ilog2() as u8;
        Self { previous_exponent: None, remaining_count, max_exponent }
    }

    fn from_query(query: &Query) -> Option<Self> {
        let (tag, step) = decode_value::<(u8, Self)>(&query.data.bytes)?;
        (tag == QUERY_TAG && query.iteration.is_none() && query.data.reals.is_empty()).then_some(step)
    }

    fn into_step(self) -> Step {
        Step::Sweep(Query {
            data: Payload { reals: Vec::new(), bytes: encode_value(&(QUERY_TAG, self)) },
            iteration: None,
        })
    }

    /// Returns the step's length as a power of two, unless it is that of the round.
    fn get_exponent(&self) -> Option<u8> {
        Some(self.max_exponent.min(self.remaining_count.checked_ilog2()? as u8))
    }

    fn get_next(&self) -> Option<Self> {
        let exponent = self.get_exponent()?;
        Some(Self {
            previous_exponent: Some(exponent),
            remaining_count: self.remaining_count - (1 << exponent),
            ..*self
        })
    }
}

pub(super) struct TransientSolve<T> {
    solver: Arc<dyn Algorithm>,
    system: Arc<System>,
    stage_index: usize,
    gains: DirectGains,
    /// The solver of each length of a skipped step, by its exponent.
    step_solvers: Vec<OnceBox<Direct<T>>>,
}

impl<T: Real> TransientSolve<T> {
    pub fn new(
        solver: Arc<dyn Algorithm>,
        system: Arc<System>,
        stage_index: usize,
        gains: DirectGains,
    ) -> Self {
        let step_solvers = (0..=MAX_SKIPPED_COUNT.ilog2()).map(|_| OnceBox::new()).collect();
        Self { solver, system, stage_index, gains, step_solvers }
    }

    /// Returns the solver of a step of 2 to the `exponent` cycles. Only its values are read, and not its error bound.
    fn get_step_solver(&self, mesh: &Mesh, exponent: u8) -> Result<&Direct<T>, StageError> {
        self.step_solvers.get(usize::from(exponent)).ok_or("the time step is too long")?.get_or_try_init(
            || {
                let mut settings =
                    Settings::new(mesh, &mesh.get_manifest().workflow.stages[self.stage_index]);
                let system = System::read_time_step(&mut settings, (1_u64 << exponent) as f64)
                    .map_err(|error| StageError::from(error.to_string().as_str()))?;
                Ok(Box::new(Direct::new(mesh, Arc::new(system), self.gains.clone())))
            },
        )
    }

    /// Returns `members` with the values after the step before `step`, whose details are `details`.
    fn advance_members<'a>(
        &self,
        mesh: &Mesh,
        (step, cell): (TimeStep, ZoneId),
        members: &[Member<'a>],
        details: &[Option<&Payload>],
    ) -> Result<Vec<Member<'a>>, StageError> {
        let Some(exponent) = step.previous_exponent else { return Ok(members.into()) };
        let details = Vec::from_iter(details.iter().flatten().copied());
        let values = self.get_step_solver(mesh, exponent)?.solve_cell(mesh, cell, &details)?;
        let elements = list_elements(&self.system, mesh, cell, &values);
        let advance_member = |member: &Member<'a>| {
            let mut stages = vec![StageValues::default(); mesh.get_manifest().workflow.stages.len()];
            for (index, stage) in stages.iter_mut().enumerate() {
                stage.previous = member.stored.get_previous(index).into();
            }
            stages[self.stage_index].elements = self.system.select_elements(mesh, member.node, &elements);
            Member { stored: stages.into(), ..member.clone() }
        };
        Ok(members.iter().map(advance_member).collect())
    }
}

impl<T: Real> Algorithm for TransientSolve<T> {
    fn get_wrapped(&self) -> Option<&dyn Algorithm> {
        Some(&*self.solver)
    }

    fn get_state(&self) -> Option<&dyn Stateful> {
        Some(&*self.system)
    }

    fn begin(&self, context: &Context<'_>, survey: Option<&Payload>) -> Result<Step, StageError> {
        match context.count_skipped_cycles(self.stage_index) {
            0 => self.solver.begin(context, survey),
            skipped_count => Ok(TimeStep::new(skipped_count).into_step()),
        }
    }

    fn reads_previous_details(&self, query: &Query) -> bool {
        TimeStep::from_query(query).map_or_else(
            || self.solver.reads_previous_details(query),
            |step| step.previous_exponent.is_some(),
        )
    }

    fn reduce_cell(
        &self,
        context: &Context<'_>,
        query: &Query,
        cell: ZoneId,
        members: &[Member<'_>],
        commits: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        let Some(step) = TimeStep::from_query(query) else {
            return self.solver.reduce_cell(context, query, cell, members, commits);
        };
        let mut members = self.advance_members(context.mesh, (step, cell), members, commits)?;
        let Some(exponent) = step.get_exponent() else {
            return self.solver.reduce_cell(context, &build_direct_query(), cell, &members, &[]);
        };
        // A device without an input has a varying part of 0.
        members.iter_mut().for_each(|member| member.input = None);
        self.get_step_solver(context.mesh, exponent)?.reduce_cell(context, MAX_VALUE_BYTES, cell, &members)
    }

    fn reduce_zone(
        &self,
        context: &Context<'_>,
        query: &Query,
        zone: ZoneId,
        children: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        match TimeStep::from_query(query).map(|step| step.get_exponent()) {
            None => self.solver.reduce_zone(context, query, zone, children),
            Some(None) => self.solver.reduce_zone(context, &build_direct_query(), zone, children),
            Some(Some(exponent)) => self.get_step_solver(context.mesh, exponent)?.reduce_zone(
                context.mesh,
                MAX_VALUE_BYTES,
                zone,
                children,
            ),
        }
    }

    fn finish(&self, context: &Context<'_>, query: &Query, total: Payload) -> Result<Step, StageError> {
        match TimeStep::from_query(query).map(|step| step.get_next()) {
            None => self.solver.finish(context, query, total),
            Some(None) => self.solver.finish(context, &build_direct_query(), total),
            Some(Some(next)) => Ok(next.into_step()),
        }
    }

    fn evaluate(
        &self,
        context: &Context<'_>,
        result: &Payload,
        cell_result: &Payload,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        let estimate =
            self.solver.evaluate(context, result, &self.system.abridge_cell_result(cell_result), member)?;
        let (error, tolerance) = (estimate.relative_error, context.mesh.get_policy().tolerance);
        Ok(Estimate {
            relative_error: (error + DRIFT_SHARE * tolerance).min(tolerance).max(error),
            ..estimate
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_step_lengths(skipped_count: u64) -> Vec<u64> {
        let steps = core::iter::successors(Some(TimeStep::new(skipped_count)), TimeStep::get_next);
        steps.filter_map(|step| Some(1 << step.get_exponent()?)).collect()
    }

    #[test]
    fn the_steps_cover_the_skipped_cycles_within_the_limit_of_phases() {
        assert_eq!(list_step_lengths(16), [1; 16]);
        assert_eq!(list_step_lengths(300), [&[32; 9][..], &[8, 4]].concat());
        for count in (1..2_000).chain([MAX_SKIPPED_COUNT - 1, MAX_SKIPPED_COUNT]) {
            let lengths = list_step_lengths(count);
            assert!(lengths.iter().sum::<u64>() == count && lengths.len() + 2 < Step::MAX_SWEEP_COUNT);
        }
    }
}
