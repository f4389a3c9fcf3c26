//! Compares each round's time with that of the stored states, and stops the stages that cannot use a state at that time.
//!
//! Invariant: no answer settles on a state that the clocks contradict, and nothing is allocated that it cannot include.

use alloc::format;

use crate::Reason;
use crate::environment::Environment;
use crate::runtime::Runtime;
use crate::stage::{BackwardStep, Context, StageError, StateTime};
use crate::time::Duration;
use crate::wire::{Proposal, RoundHeader, StateHeader, StateStatus};

/// A site signs a round's time with an error of up to two round timeouts.
const TIME_ERROR_TIMEOUT_COUNT: u32 = 3;
/// The initial values date from their plan, by a clock that may be this far ahead of the mesh's.
const MAX_PLANNER_CLOCK_ERROR: Duration = Duration::from_secs(3600);

/// Returns whether the stage at `stage_index` keeps a state with a [`StateTime`].
pub(super) fn has_timed_state(environment: &Environment, stage_index: usize) -> bool {
    environment.mesh.get_policy().has_timed_state() && environment.stages[stage_index].get_state().is_some()
}

fn get_max_time_error(environment: &Environment) -> Duration {
    environment.timing.get_round_timeout() * TIME_ERROR_TIMEOUT_COUNT
}

/// Measures steps of the clocks from now on, unless `decided` has read another time, and so lacks a step or an outage.
pub(crate) fn follow_round_time(environment: &mut Environment, decided: &Proposal) {
    let (time_s, max_error_s) =
        (environment.get_mesh_time().as_secs(), get_max_time_error(environment).as_secs());
    if decided.get_header().is_some_and(|header| header.inputs_fixed_s.abs_diff(time_s) <= max_error_s) {
        environment.forward_steps.handle_decision(decided.round);
    }
}

/// Keeps the steps that `endorsed` does not count for the round after it.
pub(super) fn follow_endorsement(runtime: &mut Runtime, endorsed: &Proposal) {
    let uncounted = endorsed
        .get_header()
        .filter(|_| endorsed.has_new_snapshot() && measure_correction_s(runtime).is_none());
    let environment = &mut runtime.environment;
    let age = uncounted.map_or(Duration::ZERO, |header| {
        environment.get_mesh_time().saturating_sub(Duration::from_secs(header.inputs_fixed_s))
    });
    environment.forward_steps.handle_endorsement(endorsed.round, age);
}

/// Returns the forward step that this device has measured since the latest round, if some state waits for a correction.
pub(super) fn measure_correction_s(runtime: &Runtime) -> Option<u64> {
    runtime.get_latest_proposal().get_header().filter(|header| header.state.has_backward_step())?;
    runtime.environment.forward_steps.measure_length_s()
}

/// Returns whether a round that reads a region at `read_s` could record a backward step that this device's clock lacks.
pub(crate) fn has_unconfirmed_step(runtime: &Runtime, read_s: u64) -> bool {
    let (environment, header) = (&runtime.environment, runtime.get_latest_proposal().get_header());
    let max_error_s = get_max_time_error(environment).as_secs();
    header.filter(|header| !header.state.statuses.is_empty()).is_some_and(|header| {
        read_s.saturating_add(max_error_s) < header.inputs_fixed_s
            && header.inputs_fixed_s <= environment.get_mesh_time().as_secs()
    })
}

/// Returns `state` as a round reads it that fixes its inputs at `time`, and may bind `binding_cycle`. `previous` is the
/// header of the preceding round, which knows of the rounds since the tables' state. The root has measured
/// `forward_step_s` since that round.
pub(super) fn observe_time(
    environment: &Environment,
    (mut state, previous): (StateHeader, Option<&RoundHeader>),
    time: Duration,
    binding_cycle: Option<u64>,
    forward_step_s: u64,
) -> StateHeader {
    let policy = environment.mesh.get_policy();
    let max_time = time + get_max_time_error(environment);
    let [cycle, max_cycle] =
        [time, max_time].map(|time| binding_cycle.unwrap_or(policy.locate_cycle(time).0));
    let get_start_us = |cycle| u64::try_from(policy.get_cycle_start(cycle).as_micros()).unwrap_or(u64::MAX);
    let stages = &environment.mesh.get_manifest().workflow.stages;
    for (index, status) in state.statuses.iter_mut().enumerate() {
        let Some(stored) = status.get_time().filter(|_| has_timed_state(environment, index)) else {
            continue;
        };
        let carried = previous.and_then(|previous| previous.state.statuses.get(index)?.get_time());
        let carried = carried.filter(|carried| carried.get_latest_cycle() == stored.get_latest_cycle());
        let backward_step = carried.unwrap_or(stored).backward_step;
        // Clocks that precede the stage's plan are behind for certain, so they may also be set during an outage.
        let plan_time = stages[index].find_state_history().and_then(|history| history.first_time_s);
        let skipping = backward_step.zip(plan_time).filter(|(step, time_s)| {
            let earliest_end = policy.get_cycle_start(step.earliest_cycle.saturating_add(1));
            earliest_end + MAX_PLANNER_CLOCK_ERROR < Duration::from_secs(*time_s)
                && step.latest_cycle < cycle.saturating_sub(1)
        });
        let gap_us = skipping.map_or(0, |(step, _)| get_start_us(cycle) - get_start_us(step.latest_cycle));
        let step_us = forward_step_s.saturating_mul(1_000_000).max(gap_us);
        let time =
            StateTime { backward_step, ..stored }.observe_cycle([cycle, max_cycle], step_us, get_start_us);
        if time != stored {
            *status = StateStatus::Timed(time);
        }
    }
    state
}

/// Returns the cycle of the state of the stage at `stage_index`, if the clocks contradict it in a way that matters to that stage.
fn find_contradicted_cycle(
    environment: &Environment,
    context: &Context<'_>,
    stage_index: usize,
) -> Option<u64> {
    let stage = environment.stages[stage_index].get_state()?;
    let cycles = match context.get_state_time(stage_index) {
        Some(time) => [time.backward_step?.earliest_cycle, time.get_latest_cycle()],
        None => {
            let plan_time = context.find_initial_time(stage_index)?.saturating_sub(MAX_PLANNER_CLOCK_ERROR);
            let cycles = [context.cycle?, context.mesh.get_policy().locate_cycle(plan_time).0];
            (cycles[0] < cycles[1]).then_some(cycles)?
        }
    };
    stage.distinguishes_cycles(context, cycles).then_some(cycles[1])
}

/// Returns why the values of the stage at `stage_index` are partial, if the clocks contradict its state.
pub(super) fn find_clock_error(
    environment: &Environment,
    context: &Context<'_>,
    stage_index: usize,
) -> Option<StageError> {
    let cycle = find_contradicted_cycle(environment, context, stage_index)?;
    let name = &context.mesh.get_manifest().workflow.stages[stage_index].name;
    let step = context.get_state_time(stage_index).and_then(|time| time.backward_step);
    let message = if step.is_some_and(|step| step.is_permanent()) {
        format!(
            "the clocks stepped back behind the state of stage {name} and have reached its time again, so setting them \
             does not continue it"
        )
    } else {
        let time_s = context.mesh.get_policy().get_cycle_start(cycle).as_secs();
        format!("the clocks have stepped back behind the state of stage {name}, of Unix time {time_s}")
    };
    Some(StageError::new(Reason::ClockBehindState, message))
}

/// Returns the permanent step that the state of the stage at `stage_index` keeps while it advances in this round. Its values
/// stay partial, but it can include further shares, so its upstream stages need not wait.
///
/// A stage that evaluates others is excepted, since those read it.
pub(super) fn find_retained_step(
    environment: &Environment,
    context: &Context<'_>,
    stage_index: usize,
) -> Option<BackwardStep> {
    let (time, cycle) = (context.get_state_time(stage_index)?, context.cycle?);
    let step = time.backward_step.filter(|step| step.is_permanent() && cycle > time.get_latest_cycle())?;
    find_contradicted_cycle(environment, context, stage_index)?;
    let stage = environment.stages[stage_index].get_state()?;
    stage.list_evaluated_stages().is_empty().then_some(BackwardStep { latest_cycle: cycle, ..step })
}

/// Returns why the stage at `stage_index` cannot run at this round's time, given the time of a state that it keeps, reads
/// or changes.
pub(super) fn find_time_error(
    environment: &Environment,
    context: &Context<'_>,
    stage_index: usize,
) -> Option<StageError> {
    let workflow = &context.mesh.get_manifest().workflow;
    context.state.statuses.first()?;
    let read_indexes = workflow.list_previous_indexes(&workflow.stages[stage_index]);
    environment.stages.iter().zip(&workflow.stages).enumerate().find_map(|(index, (algorithm, spec))| {
        let (stage, name) = (algorithm.get_state()?, &spec.name);
        let is_reader = index != stage_index && read_indexes.contains(&index);
        let is_source = || {
            spec.get_upstream_indexes()
                .chain(stage.list_evaluated_stages())
                .any(|source| source == stage_index)
        };
        let is_affected = || match find_retained_step(environment, context, index) {
            Some(_) => workflow.stages[stage_index].get_upstream_indexes().any(|upstream| upstream == index),
            None => index == stage_index || is_source(),
        };
        if let Some(error) = find_clock_error(environment, context, index)
            && (is_reader || is_affected())
        {
            return Some(error);
        }
        let cycle = context.get_state_time(index)?.deferred_cycle.filter(|_| is_reader)?;
        let message = format!("the state of stage {name} does not include cycle {cycle} yet");
        Some(StageError::new(Reason::StatePending, message))
    })
}
