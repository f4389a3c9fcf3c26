//! Checks that a run applied its scenario: the input limits, the crashes, the hardware and the reading times.

use std::collections::BTreeMap;

use super::model::Model;
use super::{Rule, Violation};
use crate::history::{HistoryEvent, InputEvent, RunEvent};

/// The time in which a kill takes effect and a reply reaches its client.
const KILL_LATENCY_S: f64 = 5.0;

pub(super) fn check_conditions(model: &Model, events: &[HistoryEvent]) -> Vec<Violation> {
    let messages = list_active_killed_devices(model, events)
        .chain(check_hardware(model, events))
        .chain(check_reading_times(model, events));
    let mut violations: Vec<_> =
        messages.map(|message| Violation { rule: Rule::Conditions, message }).collect();
    for InputEvent { node, input, .. } in list_inputs(events).filter(|input| input.ack_s.is_some()) {
        if !model.is_valid_input(*node, input) {
            let message =
                format!("device {} acknowledged the invalid input {input:?}", model.names.get_name(*node));
            violations.push(Violation { rule: Rule::InvalidInput, message });
        }
    }
    violations
}

fn list_inputs(events: &[HistoryEvent]) -> impl Iterator<Item = &InputEvent> {
    events.iter().filter_map(|event| if let HistoryEvent::Input(input) = event { Some(input) } else { None })
}

fn list_active_killed_devices(model: &Model, events: &[HistoryEvent]) -> impl Iterator<Item = String> {
    let activities = events.iter().filter_map(|event| match event {
        HistoryEvent::Input(input) => Some((input.node, input.ack_s?)),
        HistoryEvent::Seal(seal) => Some((seal.node, seal.time_s)),
        _ => None,
    });
    // With its ends reversed, the interval matches only a fault that covers all of it.
    let times_s: BTreeMap<_, _> = activities
        .filter(|(node, time_s)| {
            model.has_fault(*node, |kind| kind.is_kill(), *time_s, time_s - KILL_LATENCY_S)
        })
        .collect();
    times_s.into_iter().map(|(node, time_s)| {
        format!(
            "device {} was active at {time_s:.3} s, while the scenario has it killed",
            model.names.get_name(node)
        )
    })
}

fn check_hardware(model: &Model, events: &[HistoryEvent]) -> Option<String> {
    let expected = RunEvent::from_scenario(model.scenario);
    let mut runs =
        events.iter().filter_map(|event| if let HistoryEvent::Run(run) = event { Some(*run) } else { None });
    let run = [runs.next().unwrap_or_default()].into_iter().chain(runs).find(|run| *run != expected)?;
    Some(format!("the run used {run}; the scenario has {expected}"))
}

fn check_reading_times(model: &Model, events: &[HistoryEvent]) -> Option<String> {
    let scenario = model.scenario;
    let is_after_window = |time_s: f64| {
        time_s < scenario.get_end_s()
            && time_s % scenario.get_cycle_duration_s() > scenario.get_input_window_s()
    };
    let is_ignored = scenario.readings.iter().filter_map(|reading| reading.at_s).any(is_after_window)
        && !list_inputs(events).any(|input| is_after_window(input.submit_s));
    is_ignored.then(|| {
        "the run submitted no input after an input window, so it ignored at_s in readings.csv".into()
    })
}
