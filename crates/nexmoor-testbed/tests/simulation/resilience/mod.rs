//! Missing devices, restarts and the fault search. Every input starts at 1, so the total names who is counted.

mod hosts;
mod missing_devices;
mod parameters;
mod restarts;
mod rounds;
mod routes;
mod search;

use nexmoor_core::{Answer, NodeId};
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::simulator::Simulation;

use crate::defences::{TOTAL, create_scenario, list_ring_links, start_settled_mesh};

/// Promise 4's time to settle.
const SETTLE_S: f64 = 30.0;

fn start_ring(node_count: u32) -> Simulation {
    start_settled_mesh(&create_scenario(node_count, list_ring_links(node_count)))
}

fn get_answer(simulation: &Simulation, node: u32, stage_index: usize) -> &Answer {
    &simulation.get_agent(NodeId(node)).unwrap().get_answers()[stage_index]
}

/// Submits an input, and returns whether it was acknowledged within `timeout_s`.
fn submit_input(simulation: &mut Simulation, node: u32, value: f64, timeout_s: f64) -> bool {
    let event_count = simulation.get_history().len();
    simulation.submit_input(NodeId(node), &[value]).unwrap();
    simulation.run_for(timeout_s);
    let mut events = simulation.get_history()[event_count..].iter();
    events.any(|event| matches!(event, HistoryEvent::Input(input) if input.ack_s.is_some()))
}

/// Asserts that every device of `nodes` settles on the total `expected` within `timeout_s`.
#[track_caller]
fn assert_total(simulation: &mut Simulation, nodes: std::ops::Range<u32>, expected: f64, timeout_s: f64) {
    let get_totals = |simulation: &Simulation| -> Vec<_> {
        nodes.clone().map(|node| Some(simulation.get_settled_value(NodeId(node), TOTAL)?[0])).collect()
    };
    let is_expected = |total: &Option<f64>| total.is_some_and(|total| (total - expected).abs() < 1e-6);
    let has_settled =
        simulation.wait_until(timeout_s, |simulation| get_totals(simulation).iter().all(is_expected));
    assert!(has_settled, "the totals are {:?}; expected {expected}", get_totals(simulation));
}
