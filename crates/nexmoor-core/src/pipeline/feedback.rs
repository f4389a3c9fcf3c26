//! Computes the state that follows a finished binding round. Site members and the ledger run the same code.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::evaluator::Evaluator;
use super::state_time::{find_clock_error, find_retained_step, has_timed_state};
use crate::environment::Environment;
use crate::feedback::{Elements, RegionState, Series, label_values};
use crate::stage::{FinishedDevice, Payload, StageError, StateTime, Stateful};
use crate::wire::{RoundHeader, StageState, StateStatus, StateVersion};
use crate::{NodeId, Reason, Round, ZoneId};

/// One region in a binding round. No stage but the omitted ones may be running, and the cell results must be held.
pub(super) struct FinishedRegion<'a> {
    pub environment: &'a Environment,
    pub evaluator: &'a Evaluator,
    pub region: ZoneId,
    /// Returns the input of a device that the round counts.
    pub get_input: &'a dyn Fn(NodeId) -> Option<&'a [f64]>,
    /// The indexes of the stages whose iterations the log has given up on, and of those that read one.
    pub omitted: BTreeSet<usize>,
}

/// Returns the indexes of the stages without whose results the next state is exact: those on which no state depends, and
/// each that can defer this round. They follow from the round's header alone, so all members omit the same.
pub(super) fn list_optional_stages(environment: &Environment, header: &RoundHeader) -> BTreeSet<usize> {
    let (workflow, statuses) = (&environment.mesh.get_manifest().workflow, &header.state.statuses);
    let mut required = Vec::new();
    for (index, _) in workflow.list_state_histories() {
        let stage = environment.stages[index].get_state();
        let has_deferred_cycle =
            statuses.get(index).and_then(|status| status.get_time()?.deferred_cycle).is_some();
        let can_defer = stage.is_some_and(Stateful::completes_deferred_rounds) && !has_deferred_cycle;
        required.extend((!can_defer).then_some(index));
        required.extend(workflow.stages[index].get_upstream_indexes());
        required.extend(stage.into_iter().flat_map(Stateful::list_evaluated_stages));
    }
    let mut optional = BTreeSet::from_iter(0..workflow.stages.len());
    while let Some(index) = required.pop() {
        if optional.remove(&index) {
            required.extend(workflow.stages[index].get_upstream_indexes());
        }
    }
    optional
}

/// Moves the sum of each summed key to its first element. The others stay 0, so that a batch need not carry them.
fn merge_equal_keys(stage: &dyn Stateful, devices: &mut [Elements]) {
    let mut sums = BTreeMap::<u64, f64>::new();
    devices.iter().flatten().for_each(|(key, value)| *sums.entry(*key).or_default() += value);
    let elements = devices.iter_mut().flatten().filter(|(key, _)| stage.is_summed(*key));
    elements.for_each(|(key, value)| *value = sums.remove(key).unwrap_or(0.0));
}

impl Evaluator {
    /// Makes `state`, which the round reads in `region`, known to the stages.
    pub(super) fn insert_state(
        &mut self,
        environment: &Environment,
        region: ZoneId,
        state: Arc<RegionState>,
    ) {
        let nodes = environment.mesh.get_zone_nodes(region).iter().copied();
        self.stored_values.extend(nodes.zip(state.list_device_values(environment, region)));
        self.region_states.insert(region, state);
    }
}

impl FinishedRegion<'_> {
    /// Returns the values of the elements of `node` after the round.
    fn compute_elements(
        &self,
        (stage_index, stage): (usize, &dyn Stateful),
        node: NodeId,
    ) -> Option<Vec<f64>> {
        let (Self { environment, evaluator, omitted, .. }, input) = (self, (self.get_input)(node));
        let (mesh, no_details) = (&*environment.mesh, Ok(Payload::default()));
        let mut upstream = mesh.get_manifest().workflow.stages[stage_index].get_upstream_indexes();
        upstream.all(|index| !omitted.contains(&index)).then_some(())?;
        let (context, member) = (
            evaluator.get_context(mesh),
            &evaluator.build_state_member(environment, stage_index, node, input).ok()?,
        );
        if omitted.contains(&stage_index) {
            return stage.defer_round(&context, member).ok();
        }
        let StageState::Done(result) = &evaluator.stages[stage_index] else {
            let held = || member.stored.get_elements(stage_index).into();
            return Some(stage.defer_round(&context, member).unwrap_or_else(|_| held()));
        };
        let cell_result =
            evaluator.cell_results.get(&(stage_index, mesh.get_cell(node))).unwrap_or(&no_details);
        let evaluate_stage = &|index| match omitted.contains(&index) {
            true => Err(StageError::new(Reason::InProgress, "the stage's iteration has not finished")),
            false => evaluator.evaluate_stage(environment, index, node, input),
        };
        let device =
            FinishedDevice { member, result, cell_result: cell_result.as_ref().ok()?, evaluate_stage };
        stage.compute_elements(&context, &device).ok()
    }

    /// Returns the elements of `node` that follow the `held` ones, or `None` if they are lost.
    fn advance_device(&self, stage_index: usize, node: NodeId, held: Option<&Elements>) -> Option<Elements> {
        let (environment, mesh) = (self.environment, &*self.environment.mesh);
        if let Some(stage) = environment.stages[stage_index].get_state() {
            let (keys, values) =
                (held?.iter().map(|(key, _)| *key), self.compute_elements((stage_index, stage), node)?);
            return (values.len() == keys.len() && values.iter().all(|value| value.is_finite()))
                .then(|| keys.zip(values).collect());
        }
        // A device without a settled value keeps its last one.
        let estimate =
            self.evaluator.evaluate_stage(environment, stage_index, node, (self.get_input)(node)).ok();
        let settled = estimate.filter(|estimate| {
            estimate.relative_error <= mesh.get_policy().tolerance
                && !estimate.values.is_empty()
                && super::evaluator::is_trusted(environment, stage_index)
        });
        settled.map(|estimate| label_values(mesh, node, &estimate.values)).or(held.cloned())
    }

    /// Returns the time of the state of `stage` after the round that binds `cycle`, or `None` if its elements stay.
    fn advance_time(&self, (stage_index, stage): (usize, &dyn Stateful), cycle: u64) -> Option<StateTime> {
        let Self { environment, evaluator, omitted, .. } = self;
        let (mesh, context) = (&*environment.mesh, evaluator.get_context(&environment.mesh));
        let time = context.get_state_time(stage_index);
        let backward_step = find_retained_step(environment, &context, stage_index);
        if let (StageState::Done(result), false) =
            (&evaluator.stages[stage_index], omitted.contains(&stage_index))
        {
            let cycle = time.map_or(cycle, |time| time.cycle.max(cycle));
            return Some(StateTime {
                backward_step,
                ..StateTime::new(cycle, stage.bound_error(&context, result))
            });
        }
        // Nothing was allocated unless every upstream stage has a result.
        let mut upstream = mesh.get_manifest().workflow.stages[stage_index].get_upstream_indexes();
        let has_values = upstream
            .all(|index| omitted.contains(&index) || matches!(evaluator.stages[index], StageState::Done(_)));
        let is_deferred = has_values && (omitted.contains(&stage_index) || stage.completes_deferred_rounds());
        let can_advance =
            backward_step.is_some() || find_clock_error(environment, &context, stage_index).is_none();
        (is_deferred && can_advance).then_some(())?;
        let time = time.unwrap_or(StateTime::new(cycle.saturating_sub(1), 0.0));
        let deferred_cycle = time.deferred_cycle.or(stage.completes_deferred_rounds().then_some(cycle));
        Some(StateTime { deferred_cycle, backward_step: backward_step.or(time.backward_step), ..time })
    }

    /// Returns the state of the stage at `stage_index` after the round, or `None` if it is lost. Only a log migration reads a
    /// state that `is_provisional`.
    fn advance_series(&self, stage_index: usize, is_provisional: bool) -> Option<Series> {
        let Self { environment, evaluator, region, .. } = self;
        let (spec, cycle) =
            (&environment.mesh.get_manifest().workflow.stages[stage_index], evaluator.header.binding_cycle?);
        let is_lost = evaluator.header.state.statuses.get(stage_index) == Some(&StateStatus::Lost);
        let held = evaluator.region_states.get(region)?.find_series(spec).filter(|_| !is_lost);
        let (is_omitted, stage) =
            (self.omitted.contains(&stage_index), environment.stages[stage_index].get_state());
        let status = match (&evaluator.stages[stage_index], stage) {
            (_, Some(stage)) if has_timed_state(environment, stage_index) => {
                let Some(time) = self.advance_time((stage_index, stage), cycle) else {
                    // The header's status also has the steps of the clocks.
                    let status = *evaluator.header.state.statuses.get(stage_index)?;
                    return Some(Series { status, ..held?.clone() });
                };
                StateStatus::Timed(time)
            }
            (_, Some(stage)) if is_omitted => {
                let time = StateTime::new(held?.status.get_cycle().unwrap_or(cycle.saturating_sub(1)), 0.0);
                // The next manifest may have a `numerics_version` that takes the deferred step in its own cycle.
                match is_provisional && stage.completes_deferred_rounds() {
                    true => StateStatus::Timed(StateTime { deferred_cycle: Some(cycle), ..time }),
                    false => StateStatus::After(time.cycle),
                }
            }
            (StageState::Done(_), _) if !is_omitted => StateStatus::After(cycle),
            (StageState::Failed(_), Some(_)) => return None,
            _ => return held.cloned(),
        };
        let nodes = environment.mesh.get_zone_nodes(*region).iter().enumerate();
        let devices = nodes.map(|(position, node)| {
            self.advance_device(stage_index, *node, held.and_then(|series| series.devices.get(position)))
        });
        let mut devices: Vec<Elements> = devices.collect::<Option<_>>()?;
        if let Some(stage) = stage.filter(|stage| stage.is_additive()) {
            merge_equal_keys(stage, &mut devices);
        }
        Some(Series::new(spec, status, devices))
    }

    /// Returns the state that includes the round, under the id `round`.
    pub fn compute_next_state(&self, round: Round) -> RegionState {
        let workflow = &self.environment.mesh.get_manifest().workflow;
        let series = workflow.list_state_histories().map(|(index, _)| {
            self.advance_series(index, round.0 >= StateVersion::WITHOUT_ITERATIONS)
                .unwrap_or_else(|| Series::new(&workflow.stages[index], StateStatus::Lost, Vec::new()))
        });
        RegionState { round, series: series.collect() }
    }
}
