//! Scripted schedules against the protocol's invariants. See `journal/decisions/protocol-review.md`.
//!
//! Every device is a neighbor of every other and a member of every committee. Every input starts at 1.

mod batches;
mod corrupt_leaders;
mod corrupt_members;
mod disks;
mod early_polls;
mod edits;
pub mod injector;
mod malformed;
mod stalls;
mod views;

use nexmoor_core::{NodeId, Round};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

pub use self::edits::{
    clear_edits, drop_items, drop_items_if_sent, edit_items, edit_items_if_sent, edit_messages,
    edit_messages_if_sent, observe_items, observe_messages,
};

const NODE_COUNT: u32 = 7;
/// The time to settle in promise 4.
pub const SETTLE_S: f64 = 30.0;

/// Returns a scenario with cycles of 60 s and an input window of 5 s.
fn create_scenario() -> Scenario {
    let links = (0..NODE_COUNT).flat_map(|second| (0..second).map(move |first| (first, second)));
    crate::support::create_scenario(NODE_COUNT, links).add_readings(0, |_| vec![1.0])
}

/// Runs `scenario` for 20 s, and returns it with its devices in the order in which they lead.
fn start_settled_mesh(scenario: &Scenario) -> (Simulation, Vec<NodeId>) {
    let mut simulation = Simulation::new(scenario, 1).unwrap();
    simulation.run_until(20.0);
    assert!(simulation.is_mesh_settled());
    let members = simulation.get_mesh().get_first_configuration().regions[0].0[0].members.clone();
    (simulation, members)
}

pub fn inject_fault(simulation: &mut Simulation, kind: FaultKind, nodes: &[NodeId], duration_s: f64) {
    let (now_s, nodes) = (simulation.get_time_s(), nodes.iter().map(|node| node.0));
    simulation.inject_fault(&Fault::new(kind, nodes, now_s, now_s + duration_s)).unwrap();
}

pub fn isolate_nodes(simulation: &mut Simulation, nodes: &[NodeId], duration_s: f64) {
    let others = simulation.get_mesh().get_nodes().filter(|node| !nodes.contains(node)).collect();
    let partition = FaultKind::Partition { sides: vec![nodes.to_vec(), others], one_way: false };
    inject_fault(simulation, partition, &[], duration_s);
}

pub fn is_acknowledgment(event: &HistoryEvent) -> bool {
    matches!(event, HistoryEvent::Input(input) if input.ack_s.is_some())
}

/// Submits `value` at `node`, and runs until it is acknowledged.
#[track_caller]
pub fn acknowledge_input(simulation: &mut Simulation, node: NodeId, value: f64) {
    let start_index = simulation.get_history().len();
    simulation.submit_input(node, &[value]).unwrap();
    assert!(
        simulation
            .wait_until(SETTLE_S, |mesh| mesh.get_history()[start_index..].iter().any(is_acknowledgment))
    );
}

/// Returns the sum of the inputs in the settled answer of `node`.
pub fn get_total(simulation: &Simulation, node: NodeId) -> Option<f64> {
    let contributor_count = simulation.get_agent(node)?.get_answers()[0].contributor_count;
    Some((simulation.get_settled_value(node, 0)?[0] * f64::from(contributor_count)).round())
}

fn get_next_round(simulation: &Simulation, node: NodeId) -> Round {
    simulation.get_status(node).unwrap().round.get_next()
}

/// Returns the total of a round that begins after this call.
#[track_caller]
pub fn run_fresh_round(simulation: &mut Simulation, node: NodeId) -> f64 {
    let token = simulation.update_agent(node, |agent, now| agent.request_fresh_round(now)).unwrap();
    assert!(simulation.wait_until(SETTLE_S, |mesh| {
        mesh.get_agent(node).unwrap().get_fresh_round(token).is_some() && mesh.is_settled(node)
    }));
    get_total(simulation, node).unwrap()
}
