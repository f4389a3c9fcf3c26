//! The card of one device: its reading, why it is in its state, and what to do.

use nexmoor_agent::explanation::explain_reason;
use nexmoor_core::{NodeId, Reason};
use nexmoor_ledger::is_input_stale;
use serde_json::{Value, json};

use crate::layout::Layout;
use crate::observation::{Observation, State};

const SENSOR_REMEDY: &str = "Check the sensor and the program that submits its readings.";

/// `node` must be in range.
pub(crate) fn build_detail(layout: &Layout, observation: &Observation, node: NodeId) -> Value {
    let (device, state) = (&observation.devices[node.to_index()], observation.list_states()[node.to_index()]);
    let (input, reason) = (device.input.clone().unwrap_or_default(), device.find_first_reason());
    let (cause, remedy) = match state {
        State::Unknown => ("Nothing current is known about this device.", ""),
        State::Counted if device.was_absent => (
            "This device was absent in the round shown, so the result may not have reached it. It has taken part in a later round.",
            "",
        ),
        State::Counted
            if observation.failure.is_some() && observation.round.is_some_and(|round| !round.is_binding) =>
        {
            ("The extra round has failed. This device keeps the water of the scheduled round.", "")
        }
        State::Counted => {
            ("This device took part in the latest round. Its figures have not been fetched yet.", "")
        }
        State::Settled if device.has_own_answers => ("This device's result in the round shown is final.", ""),
        State::Settled => (
            "This device reported for the round shown, and the mesh settled its result. That does not show that it has run since.",
            "",
        ),
        State::Running if reason == Some(Reason::NoRound) => {
            (explain_reason(Reason::NoRound).cause, explain_reason(Reason::InProgress).remedy)
        }
        State::Partial if reason == Some(Reason::RoundOverdue) => (
            "The result did not reach this device before the cycle ended, so its water was not released.",
            "If this repeats, check the radio links with `nexmoor status`.",
        ),
        State::Running | State::Partial | State::NoValue => {
            let explanation = explain_reason(reason.unwrap_or(Reason::InProgress));
            (explanation.cause, explanation.remedy)
        }
        State::NoReading if input.age_s.is_some() => {
            ("This device's last reading is no longer valid, so the round leaves it out.", SENSOR_REMEDY)
        }
        State::NoReading => {
            ("This device has had no valid reading, so the round leaves it out.", SENSOR_REMEDY)
        }
        State::Absent if layout.observer == Some(node) || device.has_own_answers => (
            "The latest round did not hear from this device in time, and counts its last reading. It is running and in contact now.",
            "If this repeats, check its radio links with `nexmoor status`.",
        ),
        // A test cluster shows each agent that does not run as stopped.
        State::Absent if layout.can_inject_faults => (
            "This device is running, but did not answer. Its last reading counts.",
            "Check its radio links with `nexmoor status`.",
        ),
        State::Absent => (
            "This device did not answer. Its last reading counts, but the result may not have reached it.",
            "Check its power and its radio.",
        ),
        State::Missing => {
            ("The next round waits for this device.", explain_reason(Reason::MissingDevices).remedy)
        }
        State::Suspended => (
            "This device is suspended, so its reading does not count.",
            "Use `nexmoor resume` once it is back in service.",
        ),
        State::Excluded => {
            ("This device was caught sending corrupt data.", explain_reason(Reason::NotCounted).remedy)
        }
        State::Stopped => ("This device's agent is killed or paused.", ""),
    };
    let (mut causes, mut remedies) = (vec![cause.to_owned()], vec![remedy]);
    if let Some(failure) = observation
        .failure
        .as_ref()
        .filter(|failure| matches!(state, State::Partial | State::NoValue) && Some(failure.reason) == reason)
    {
        causes[0] = failure.describe_cause();
    }
    let excluded = observation.membership.iter().flat_map(|membership| &membership.excluded).copied();
    let excluded_neighbors = Vec::from_iter(excluded.filter(|other| layout.mesh.are_neighbors(node, *other)));
    if state == State::Partial && !excluded_neighbors.is_empty() {
        causes.push(format!("Excluded neighbors: {}.", layout.format_names(&excluded_neighbors)));
    }
    let (cycle, _) = crate::snapshot::locate_cycle(layout, observation.time_s);
    if input.is_counted
        && input.age_s.is_some_and(|age_s| is_input_stale(layout.mesh.get_policy(), cycle, age_s))
    {
        causes.push("Its reading is stale, and still counts.".into());
        remedies.push(SENSOR_REMEDY);
    }
    for problem in &device.problems {
        causes.push(problem.explanation.clone());
        remedies.extend(Some(problem.remedy.as_str()).filter(|remedy| !remedies.contains(remedy)));
    }
    json!({
        "layout_id": layout.get_id(),
        "cause": causes.join(" "),
        "remedy": remedies.join(" ").trim(),
        "health": observation.health.as_ref().map(|health| health.build_device_detail(node)),
        "input": input.values,
        "input_age_s": input.age_s,
    })
}
