//! Evaluates finished stages at one device. Committee members and the device itself run the same code.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use super::state_time::{find_clock_error, has_timed_state};
use crate::environment::Environment;
use crate::feedback::RegionState;
use crate::ids::collect_unique_ids;
use crate::manifest::Workflow;
use crate::stage::{
    Conclusion, Context, Estimate, Member, Payload, Settled, StageError, StateFacts, StoredValues,
    sanitize_result,
};
use crate::time::Duration;
use crate::wire::{Phase, RoundHeader, StageState, Surveys};
use crate::{Mesh, NodeId, Reason, ZoneId};

/// Returns whether a stage's results may be labeled settled and read downstream.
pub(super) fn is_trusted(environment: &Environment, stage_index: usize) -> bool {
    environment.stages[stage_index].is_verifiable() || environment.mesh.get_policy().assume_no_corrupt_devices
}

/// Returns the indexes of the stages for which `is_source` holds, and of those that read one.
pub(super) fn list_dependent_stages(mesh: &Mesh, is_source: impl Fn(usize) -> bool) -> BTreeSet<usize> {
    let mut indexes = BTreeSet::new();
    for (index, stage) in mesh.get_manifest().workflow.stages.iter().enumerate() {
        if is_source(index) || stage.get_upstream_indexes().any(|upstream| indexes.contains(&upstream)) {
            indexes.insert(index);
        }
    }
    indexes
}

/// Which upstream values a device may have.
#[derive(Clone, Copy, PartialEq)]
enum UpstreamRule {
    Settled,
    /// A stage without a value at the device fails only an operand that reads it.
    Optional,
    /// A value may exceed the tolerance. A state includes such a value with its error bound, and no answer rests on it.
    Computed,
}

#[derive(Clone)]
pub(crate) struct Evaluator {
    pub header: Arc<RoundHeader>,
    /// The value of each parameter, or its default.
    pub parameters: Vec<Option<f64>>,
    /// The excluded and suspended devices, ascending.
    pub inactive: Vec<NodeId>,
    pub stages: Vec<StageState>,
    /// The latest conclusion of each stage that speculates. Only committee members hold them.
    pub conclusions: Vec<Option<Conclusion>>,
    /// By stage index and cell, for the finished stages that have details.
    pub cell_results: BTreeMap<(usize, ZoneId), Result<Payload, StageError>>,
    /// The finished pre-aggregations. Only committee members hold them.
    pub surveys: Surveys,
    /// The state that the round reads, in the regions whose tables are held.
    pub region_states: BTreeMap<ZoneId, Arc<RegionState>>,
    /// The stored values of those regions' devices, or at a device those of its outcome.
    pub stored_values: BTreeMap<NodeId, StoredValues>,
}

impl Evaluator {
    pub fn new(mesh: &Mesh, header: Arc<RoundHeader>) -> Self {
        let inactive = header.membership.excluded.iter().chain(header.membership.suspended.iter());
        Self {
            parameters: mesh.get_manifest().workflow.resolve_parameters(&header.parameters),
            conclusions: Vec::new(),
            inactive: collect_unique_ids(inactive),
            stages: Vec::new(),
            cell_results: BTreeMap::new(),
            surveys: Vec::new(),
            region_states: BTreeMap::new(),
            stored_values: BTreeMap::new(),
            header,
        }
    }

    pub fn get_context<'a>(&'a self, mesh: &'a Mesh) -> Context<'a> {
        let contributor_count = self.header.membership.contributor_count;
        let fixed_time = Duration::from_secs(self.header.inputs_fixed_s);
        let cycle = self.header.binding_cycle.or_else(|| {
            let cycle = mesh.get_policy().locate_cycle(fixed_time).0;
            Some(cycle + u64::from(self.header.previous_binding_cycle == Some(cycle)))
        });
        let state = StateFacts { statuses: &self.header.state.statuses, surveys: &self.surveys };
        Context {
            mesh,
            parameters: &self.parameters,
            contributor_count,
            inactive: &self.inactive,
            cycle,
            state,
        }
    }

    /// Returns a device as a pre-aggregation sees it.
    pub fn build_bare_member<'a>(&self, node: NodeId, input: Option<&'a [f64]>) -> Member<'a> {
        Member {
            stored: self.stored_values.get(&node).cloned().unwrap_or_default(),
            ..Member::new(node, input)
        }
    }

    /// Returns each running phase with the index of its stage.
    pub fn list_phases(&self) -> impl Iterator<Item = (usize, &Phase)> {
        self.stages.iter().enumerate().filter_map(|(index, state)| {
            if let StageState::Running(phase) = state { Some((index, phase)) } else { None }
        })
    }

    /// Returns how long the running iterations may take.
    pub fn get_iteration_time(&self, environment: &Environment) -> Duration {
        let plans = self.list_phases().filter_map(|(_, phase)| phase.query.iteration.as_ref());
        let timing = &environment.timing;
        plans
            .map(|plan| timing.get_timeout(plan.timeout_hops) + timing.get_phase_timeout())
            .max()
            .unwrap_or_default()
    }

    /// Returns whether a running iteration has a unit for each device. Only one round at a time runs those, since each takes the
    /// whole radio, and the later one then starts from the result of the earlier.
    pub fn has_device_units(&self) -> bool {
        let mut plans = self.list_phases().filter_map(|(_, phase)| phase.query.iteration.as_ref());
        plans.any(|plan| plan.placement.is_per_device())
    }

    /// Returns whether every running phase has an iteration, for which no other stage's answer waits.
    pub fn is_releasable(&self) -> bool {
        self.list_phases().all(|(_, phase)| phase.query.iteration.is_some())
    }

    pub fn is_complete(&self) -> bool {
        self.list_phases().next().is_none()
    }

    /// Returns the device `member` as the stage at `stage_index` sees it. Each stage that it depends on is evaluated once.
    fn add_upstream_values<'a>(
        &self,
        environment: &Environment,
        stage_index: usize,
        member: &Member<'a>,
        rule: UpstreamRule,
    ) -> Result<Member<'a>, StageError> {
        let Workflow { stages, policy, .. } = &environment.mesh.get_manifest().workflow;
        let mut is_needed = vec![false; stage_index + 1];
        is_needed[stage_index] = true;
        for index in (0..=stage_index).rev() {
            if is_needed[index] {
                stages[index].get_upstream_indexes().for_each(|upstream| is_needed[upstream] = true);
            }
        }
        let build_member = |index: usize, values: &BTreeMap<usize, Result<Settled, StageError>>| {
            let upstream = stages[index].get_upstream_indexes().map(|upstream| values[&upstream].clone());
            Ok(Member { upstream: upstream.collect::<Result<_, _>>()?, ..member.clone() })
        };
        let mut values = BTreeMap::new();
        for index in (0..stage_index).filter(|index| is_needed[*index]) {
            let value = match self.evaluate_member(environment, index, || build_member(index, &values)) {
                Ok(estimate)
                    if estimate.relative_error > policy.tolerance && rule != UpstreamRule::Computed =>
                {
                    Err(StageError::new(
                        Reason::WaitingForUpstream,
                        "an upstream value exceeds the tolerance",
                    ))
                }
                estimate => estimate.map(Settled),
            };
            // A value that is out of range voids the model at the other devices too.
            let is_tolerated =
                |error: &StageError| rule == UpstreamRule::Optional && error.reason != Reason::OutOfRange;
            values.insert(
                index,
                value.or_else(|error| is_tolerated(&error).then(Settled::new_unavailable).ok_or(error)),
            );
        }
        build_member(stage_index, &values)
    }

    /// Returns a device as the stage at `stage_index` sees it, with its settled upstream values. A device without an
    /// input need not have them: an excluded or suspended one has no value in an iteration.
    pub fn build_member<'a>(
        &self,
        environment: &Environment,
        stage_index: usize,
        node: NodeId,
        input: Option<&'a [f64]>,
    ) -> Result<Member<'a>, StageError> {
        if self.has_deferred_round(stage_index) && has_timed_state(environment, stage_index) {
            return self.build_state_member(environment, stage_index, node, input);
        }
        let is_optional = input.is_none() && !environment.mesh.get_policy().has_legacy_numerics();
        let rule = if is_optional { UpstreamRule::Optional } else { UpstreamRule::Settled };
        self.add_upstream_values(environment, stage_index, &self.build_bare_member(node, input), rule)
    }

    /// Returns whether the stage at `stage_index` completes a deferred round, so that it must not wait for upstream values.
    pub(super) fn has_deferred_round(&self, stage_index: usize) -> bool {
        let time = self.header.state.statuses.get(stage_index).and_then(|status| status.get_time());
        time.is_some_and(|time| time.deferred_cycle.is_some())
    }

    /// Returns a device as the state of the stage at `stage_index` includes it: with each upstream value that is computed,
    /// or else without an input.
    pub(super) fn build_state_member<'a>(
        &self,
        environment: &Environment,
        stage_index: usize,
        node: NodeId,
        input: Option<&'a [f64]>,
    ) -> Result<Member<'a>, StageError> {
        if !has_timed_state(environment, stage_index) {
            return self.build_member(environment, stage_index, node, input);
        }
        let member = self.build_bare_member(node, input);
        self.add_upstream_values(environment, stage_index, &member, UpstreamRule::Computed).or_else(|_| {
            let spec = &environment.mesh.get_manifest().workflow.stages[stage_index];
            let upstream = vec![Settled::new_unavailable(); spec.upstream.len()];
            Ok(Member { input: None, upstream, ..member })
        })
    }

    /// Returns the value of a finished stage at `node`, whose input in this round is `input`.
    pub fn evaluate_stage(
        &self,
        environment: &Environment,
        stage_index: usize,
        node: NodeId,
        input: Option<&[f64]>,
    ) -> Result<Estimate, StageError> {
        let member = self.build_bare_member(node, input);
        self.evaluate_member(environment, stage_index, || {
            self.add_upstream_values(environment, stage_index, &member, UpstreamRule::Settled)
        })
    }

    fn evaluate_member<'a>(
        &self,
        environment: &Environment,
        stage_index: usize,
        build_member: impl FnOnce() -> Result<Member<'a>, StageError>,
    ) -> Result<Estimate, StageError> {
        let (mesh, Some(StageState::Done(result))) = (&environment.mesh, self.stages.get(stage_index)) else {
            return Err(StageError::new(Reason::WaitingForUpstream, "an upstream stage has not finished"));
        };
        let context = self.get_context(mesh);
        find_clock_error(environment, &context, stage_index).map_or(Ok(()), Err)?;
        let (member, no_details) = (build_member()?, Ok(Payload::default()));
        let cell_result = self
            .cell_results
            .get(&(stage_index, mesh.get_cell(member.node)))
            .unwrap_or(&no_details)
            .as_ref()
            .map_err(Clone::clone)?;
        let estimate = environment.stages[stage_index].evaluate(&context, result, cell_result, &member);
        sanitize_result(estimate, |estimate| {
            estimate.values.iter().all(|value| value.is_finite())
                && estimate.absolute_error >= 0.0
                && estimate.relative_error >= 0.0
        })
    }
}
