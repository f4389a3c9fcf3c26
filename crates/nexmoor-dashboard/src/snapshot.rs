//! The document that the page polls: the cycle's status, and the figures of each device, each farm and the mesh.

use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_ledger::{GapState, is_input_stale};
use serde_json::{Value, json};

use crate::layout::{Layout, join_names};
use crate::observation::{CycleResult, Delay, HISTORY_CYCLE_COUNT, Observation, Outcome, State};

/// Returns the cycle at `time_s`, and the seconds from the end of its input window.
pub(crate) fn locate_cycle(layout: &Layout, time_s: f64) -> (u64, f64) {
    let policy = layout.mesh.get_policy();
    let (cycle, _) = policy.locate_cycle(Duration::try_from_secs_f64(time_s).unwrap_or_default());
    (cycle, time_s - policy.get_window_end(cycle).as_secs_f64())
}

/// Names the stage that failed in the binding round, if that is the round shown and has released water.
fn describe_failed_stage(layout: &Layout, observation: &Observation, states: &[State]) -> Option<String> {
    let reason = observation
        .failure
        .as_ref()
        .filter(|_| observation.round.is_some_and(|round| round.is_binding))?
        .reason;
    let mut devices = observation.devices.iter().zip(states).filter(|(_, state)| **state == State::NoValue);
    let index = devices
        .find_map(|(device, _)| device.answers.iter().position(|answer| answer.reason == Some(reason)))?;
    Some(format!(
        " The water was released, and the stage {} failed.",
        layout.get_workflow().stages[index].name
    ))
}

/// Returns a keyword and one sentence on whether the current cycle is finished.
fn describe_cycle(layout: &Layout, observation: &Observation, states: &[State]) -> (&'static str, String) {
    let (cycle, elapsed_s) = locate_cycle(layout, observation.time_s);
    let is_late = elapsed_s > layout.mesh.get_policy().deadline.as_secs_f64();
    match (&observation.delay, observation.cycles.get(&cycle)) {
        (Delay::OutOfContact, _) => {
            let name = layout.format_names(layout.observer.as_slice());
            ("fault", format!("Device {name} is out of contact with the district, so the state of this cycle is unknown."))
        }
        (Delay::ClockMismatch, _) => {
            ("fault", "The latest recorded cycle begins in the future, so the mesh's clocks or this computer's are wrong, and the current state is unknown.".into())
        }
        (_, Some(CycleResult { failure: Some(failure), .. })) => {
            let is_shown = observation.delivery.as_ref().is_some_and(|delivery| delivery.cycle == cycle);
            let stage = describe_failed_stage(layout, observation, states).filter(|_| is_shown).unwrap_or_default();
            ("fault", format!("This cycle ended without a full result. {}{stage}", failure.describe_cause()))
        }
        (_, Some(CycleResult { pending_count: count @ 1.., .. })) if is_late => {
            ("fault", format!("This cycle is late: {count} of {} devices have no result {elapsed_s:.0} s after the readings were due.", states.len()))
        }
        (_, Some(CycleResult { pending_count: count @ 1.., .. })) => {
            ("running", format!("This cycle is not finished: {count} of {} devices are still computing it.", states.len()))
        }
        (_, Some(_)) => {
            let faults = match states.iter().filter(|state| state.needs_attention()).count() {
                0 => String::new(),
                count => format!(", with {count} of {} devices to check", states.len()),
            };
            let names = join_names(layout.allotments.list_exhausted_names(&observation.balances).map(String::from));
            let allotments = if names.is_empty() { names } else { format!(" Allotments that are used up: {names}.") };
            ("finished", format!("This cycle is finished{faults}.{allotments}"))
        }
        _ if observation.is_fetching => {
            let name = layout.format_names(layout.observer.as_slice());
            ("running", format!("This cycle's result has reached device {name}. The district's figures are being fetched."))
        }
        (Delay::MissingDevices(nodes), _) => {
            let names = if nodes.is_empty() { String::new() } else { format!(" ({})", layout.format_names(nodes)) };
            ("fault", format!("This cycle is not finished: it waits for devices that cannot be reached{names}."))
        }
        (Delay::Gap(GapState::NoRound), _) => ("fault", "This cycle had no scheduled round, so nothing was handed out.".into()),
        (Delay::Gap(GapState::NoResult), _) => ("fault", "This cycle ended without an allocation, so nothing was handed out.".into()),
        (Delay::Gap(GapState::NotRecorded), _) => {
            ("fault", "The ledger lacks this cycle, so the recorder or the mesh was not running.".into())
        }
        (Delay::Stalled, _) => {
            ("fault", "This cycle is not finished, and the previous one had no scheduled round, which takes a reading and two thirds of the devices.".into())
        }
        _ if elapsed_s < 0.0 => {
            ("running", format!("This cycle is not finished: readings are collected for another {} s.", -elapsed_s.floor()))
        }
        (Delay::Recording, _) => ("running", "This cycle has not been recorded yet.".into()),
        _ if !is_late => {
            ("running", "This cycle is not finished: the devices are computing it.".into())
        }
        _ if observation.membership.is_none() => {
            ("fault", "This cycle is not finished: no round has run, which takes a reading and two thirds of the devices.".into())
        }
        _ => ("fault", format!("This cycle is late: it has no result {elapsed_s:.0} s after the readings were due.")),
    }
}

/// Adds the failure of the previous binding round while the current cycle has no result. The figures of a round may
/// arrive only after its cycle, and its cause can still be corrected in the next.
fn describe_status(layout: &Layout, observation: &Observation, states: &[State]) -> (&'static str, String) {
    let (status, sentence) = describe_cycle(layout, observation, states);
    let is_previous = observation.round.is_some_and(|round| round.is_binding)
        && !observation.cycles.contains_key(&locate_cycle(layout, observation.time_s).0);
    match observation.failure.as_ref().filter(|_| is_previous && status == "running") {
        Some(failure) => {
            let stage = describe_failed_stage(layout, observation, states).unwrap_or_default();
            let cause = failure.describe_cause();
            let get_cycle = |time_s| locate_cycle(layout, time_s).0;
            let has_gap = observation
                .round
                .is_some_and(|round| get_cycle(round.time_s) + 1 < get_cycle(observation.time_s));
            let adjective = if has_gap { "latest known" } else { "previous" };
            ("fault", format!("{sentence} The {adjective} one ended without a full result. {cause}{stage}"))
        }
        None => (status, sentence),
    }
}

/// Lists the latest cycles from the first with a result on. The current one is listed once it has ended.
fn list_history(layout: &Layout, observation: &Observation) -> Vec<Value> {
    let (policy, (current, _)) = (layout.mesh.get_policy(), locate_cycle(layout, observation.time_s));
    let first = observation
        .cycles
        .keys()
        .next()
        .map_or(current, |first| current.saturating_sub(HISTORY_CYCLE_COUNT - 1).max(*first));
    let build_entry = |cycle: u64| {
        let (result, is_current) = (observation.cycles.get(&cycle), cycle == current);
        let outcome = match result {
            Some(result) => result.get_outcome(policy, is_current),
            None if observation.roundless_cycles.iter().any(|cycles| cycles.contains(&cycle)) => {
                Outcome::NoRound
            }
            None if is_current => Outcome::Running,
            None => Outcome::Unknown,
        };
        let (start_s, duration_s) =
            (policy.get_cycle_start(cycle).as_secs_f64(), result.and_then(|result| result.duration_s));
        (outcome != Outcome::Running)
            .then(|| json!({ "start_s": start_s, "duration_s": duration_s, "outcome": outcome }))
    };
    (first..=current).filter_map(build_entry).collect()
}

/// Explains an extra round, whose allocation is not the water shown.
fn describe_extra_round(layout: &Layout, observation: &Observation) -> Option<Value> {
    observation.round.filter(|round| !round.is_binding)?;
    let failure = observation.failure.as_ref().map(|failure| failure.describe_cause());
    Some(json!({ "quota": layout.find_quota(&observation.parameters), "failure": failure }))
}

pub(crate) fn build_snapshot(layout: &Layout, observation: &Observation) -> Value {
    let (states, workflow, devices) =
        (observation.list_states(), layout.get_workflow(), &observation.devices);
    let (policy, all_nodes) = (&workflow.policy, Vec::from_iter(layout.mesh.get_nodes()));
    let get_value = |stage_index: usize, node: &NodeId| {
        let value = devices[node.to_index()].answers.get(stage_index)?.value?;
        layout.allotments.find_lowest_balance(&observation.balances, *node, stage_index).or(Some(value))
    };
    let is_settled = |stage_index: usize, node: &NodeId| {
        devices[node.to_index()].answers.get(stage_index).is_some_and(|answer| answer.reason.is_none())
    };
    let is_stale = |node: &&NodeId| {
        let age_s = devices[node.to_index()].input.as_ref().and_then(|input| input.age_s);
        age_s.is_some_and(|age_s| is_input_stale(policy, locate_cycle(layout, observation.time_s).0, age_s))
    };
    let delivery = observation.delivery.as_ref();
    let build_stage = |index: usize| {
        json!({
            "settled_count": observation.round.map(|_| all_nodes.iter().filter(|node| is_settled(index, node)).count()),
            "values": Vec::from_iter(all_nodes.iter().map(|node| get_value(index, node))),
            "empty": Vec::from_iter(all_nodes.iter().filter(|node| get_value(index, node).is_none() && is_settled(index, node))),
            "unsettled": Vec::from_iter(all_nodes.iter().filter(|node| get_value(index, node).is_some() && !is_settled(index, node))),
        })
    };
    // A null count or list is unknown, which the page must not show as none.
    let has_states = observation.membership.is_some();
    let farms = layout.farms.iter().map(|(name, nodes)| {
        json!({
            "name": name,
            "water": delivery.map(|delivery| delivery.sum_water(nodes)),
            "fault_count": has_states.then(|| nodes.iter().filter(|node| states[node.to_index()].needs_attention()).count()),
            "stale_count": observation.round.map(|_| nodes.iter().filter(is_stale).count()),
        })
    });
    let list_nodes =
        |state: State| Vec::from_iter(all_nodes.iter().filter(|node| states[node.to_index()] == state));
    let (membership, (status, sentence)) =
        (observation.membership.as_ref(), describe_status(layout, observation, &states));
    let missing = match &observation.delay {
        Delay::MissingDevices(nodes) => Some(&nodes[..]).filter(|nodes| !nodes.is_empty()),
        _ => has_states.then_some(&[][..]),
    };
    let (cycle, elapsed_s) = locate_cycle(layout, observation.time_s);
    let water = delivery.map(|delivery| {
        json!({
            "time_s": delivery.time_s,
            "is_current": delivery.cycle == cycle && observation.delay != Delay::ClockMismatch,
            "quota": delivery.quota,
            "sum": delivery.sum_all_water(),
            "devices": delivery.devices[..all_nodes.len()],
        })
    });
    json!({
        "layout_id": layout.get_id(),
        "time_s": observation.time_s,
        "interval_s": observation.interval_s,
        "last_recorded_s": observation.last_recorded_s.filter(|_| matches!(observation.delay, Delay::Gap(_))),
        "cycle": { "status": status, "sentence": sentence },
        "next_round_in_s": if elapsed_s <= 0.0 {
            -elapsed_s
        } else {
            policy.get_window_end(cycle + 1).as_secs_f64() - observation.time_s
        },
        "is_out_of_contact": observation.delay == Delay::OutOfContact,
        "round": observation.round,
        "extra_round": describe_extra_round(layout, observation),
        "history": list_history(layout, observation),
        "stages": Vec::from_iter((0..workflow.stages.len()).map(build_stage)),
        "first_inputs": Vec::from_iter(devices.iter().map(|device| device.input.as_ref()?.values.first())),
        "water": water,
        "gap_volumes": observation.gap_volumes,
        "balances": observation.balances,
        "farms": Vec::from_iter(farms),
        "excluded": membership.map(|membership| &membership.excluded),
        "absent": membership.map(|membership| &membership.absent),
        "suspended": membership.map(|membership| &membership.suspended),
        "missing": missing,
        "partial": has_states.then(|| list_nodes(State::Partial)),
        "no_reading": observation.round.filter(|_| has_states).map(|_| list_nodes(State::NoReading)),
        "stale": observation.round.map(|_| Vec::from_iter(all_nodes.iter().filter(is_stale))),
        "stopped": observation.stopped,
        "corrupt": observation.corrupt,
        "cut_links": observation.cut_links,
        "health": observation.health.as_ref().map(|health| &health.summary),
        "states": states,
    })
}

#[cfg(test)]
mod tests {
    use nexmoor_core::Reason;
    use nexmoor_plan::{Deployment, parse_workflow};

    use super::*;
    use crate::observation::{DeviceObservation, Failure, ShownRound, StageAnswer};
    use crate::water::{Delivery, DeviceWater, Release};

    /// Returns the status in cycle 10, while the figures are those of `shown_cycle`, whose heads are out of range.
    fn describe_cycle_10(shown_cycle: u64, failure: Option<Reason>) -> String {
        let workflow =
            parse_workflow("input = [{ name = 'x' }]\n[[stage]]\nname = 'heads'\nprocessor = 'mean'");
        let layout = Layout::from_deployment(&Deployment::from_edges(1, [], workflow.unwrap()), "").unwrap();
        let get_time_s = |cycle| layout.mesh.get_policy().get_window_end(cycle).as_secs_f64() + 1.0;
        let answers = vec![StageAnswer { reason: Some(Reason::OutOfRange), value: None }];
        let devices = vec![DeviceWater { amount: Some(1.0), release: Release::Released, volumes: None }];
        let time_s = get_time_s(shown_cycle);
        let result =
            failure.map(|reason| CycleResult { failure: Some(Failure::new(reason)), ..Default::default() });
        let observation = Observation {
            time_s: get_time_s(10),
            round: Some(ShownRound { time_s, is_binding: true }),
            devices: vec![DeviceObservation { answers, ..Default::default() }],
            failure: Some(Failure::new(Reason::OutOfRange)),
            delivery: Some(Delivery { cycle: shown_cycle, time_s, quota: None, devices }),
            cycles: result.map(|result| (10, result)).into_iter().collect(),
            ..Default::default()
        };
        describe_status(&layout, &observation, &observation.list_states()).1
    }

    #[test]
    fn the_water_of_an_earlier_cycle_is_not_attributed_to_the_current_one() {
        assert!(describe_cycle_10(10, Some(Reason::OutOfRange)).contains("The water was released"));
        assert!(!describe_cycle_10(9, Some(Reason::Infeasible)).contains("The water was released"));
    }

    #[test]
    fn only_the_preceding_cycle_is_called_the_previous_one() {
        assert!(describe_cycle_10(9, None).contains("The previous one ended"));
        assert!(describe_cycle_10(5, None).contains("The latest known one ended"));
    }
}
