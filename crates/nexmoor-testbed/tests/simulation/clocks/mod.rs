//! Wrong clocks, and steps of all clocks. Cycles last 60 s, their input window 5 s, and every input starts at 1.

mod absences;
mod areas;
mod expiry;
mod false_times;
mod first_starts;
mod measured_ages;
mod mesh_time;
mod random_ages;
mod schedule;
mod small_errors;
mod state;
mod stored_dates;

use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::wire::{Item, RequestBody};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Role, Simulation};

use crate::schedules::{SETTLE_S, acknowledge_input, get_total, inject_fault};
use crate::support::create_scenario;

const PERIOD_S: f64 = 60.0;
/// Longer than any test runs.
const PERMANENT_S: f64 = 1e5;
const MAX_AGE_S: f64 = 600.0;

fn limit_input_age(mut scenario: Scenario) -> Scenario {
    scenario.deployment.workflow.policy.max_input_age = Some(Duration::from_secs_f64(MAX_AGE_S));
    scenario.add_readings(0, |_| vec![1.0])
}

fn list_devices(simulation: &Simulation) -> Vec<NodeId> {
    simulation.get_mesh().get_nodes().collect()
}

/// Gives device 0 the input 2, and returns the total of the round that counts it and the devices whose inputs it lists as expired.
#[track_caller]
fn measure_inputs(simulation: &mut Simulation) -> (f64, Vec<NodeId>) {
    acknowledge_input(simulation, NodeId(0), 2.0);
    assert!(simulation.wait_until(SETTLE_S, |mesh| mesh.is_settled(NodeId(0))));
    let dropped = simulation.get_agent(NodeId(0)).unwrap().get_answers()[0].dropped.clone();
    (get_total(simulation, NodeId(0)).unwrap(), dropped)
}

/// Asserts the results of [`measure_inputs`].
#[track_caller]
fn assert_expired_inputs(simulation: &mut Simulation, expired: &[NodeId], total: f64) {
    assert_eq!(measure_inputs(simulation), (total, expired.to_vec()));
    let count = simulation.get_agent(NodeId(0)).unwrap().get_answers()[0].contributor_count;
    assert_eq!(count as usize + expired.len(), simulation.get_mesh().get_node_count());
}

/// Asserts that the input 50 of `node` counts `margin_s` before `end_s`, and is listed as expired `margin_s` after it.
#[track_caller]
fn assert_lifetime(simulation: &mut Simulation, node: NodeId, end_s: f64, margin_s: f64) {
    for (time_s, is_counted) in [(end_s - margin_s, true), (end_s + margin_s, false)] {
        assert!(simulation.get_time_s() <= time_s);
        simulation.run_until(time_s);
        let (total, dropped) = measure_inputs(simulation);
        assert_eq!([total > 50.0, !dropped.contains(&node)], [is_counted; 2], "{node:?} at time_s {time_s}");
    }
}

/// Returns a square grid with one farm in each row.
fn create_grid(width: u32) -> Scenario {
    let node_count = width * width;
    let rows = (0..node_count).filter(|node| node % width > 0).map(|node| (node - 1, node));
    let columns = (width..node_count).map(|node| (node - width, node));
    let mut scenario = create_scenario(node_count, rows.chain(columns)).add_readings(0, |_| vec![1.0]);
    for (index, device) in (0..).zip(&mut scenario.deployment.devices) {
        device.group = format!("farm {}", index / width);
    }
    scenario
}

/// Runs `scenario` for 20 s.
fn start_settled_mesh(scenario: &Scenario) -> Simulation {
    let mut simulation = Simulation::new(scenario, 1).unwrap();
    simulation.run_until(20.0);
    assert!(simulation.is_mesh_settled());
    simulation
}

/// Returns `count` connected devices, in the order of their distance from `center`.
fn list_nearest_devices(simulation: &Simulation, center: NodeId, count: usize) -> Vec<NodeId> {
    let mut nodes = vec![center];
    for index in 0..count {
        for neighbor in simulation.get_mesh().get_neighbors(nodes[index]) {
            nodes.extend((!nodes.contains(&neighbor.node)).then_some(neighbor.node));
        }
    }
    nodes.truncate(count);
    nodes
}

fn get_first_proposer(simulation: &Simulation) -> NodeId {
    simulation.find_leader(Role::Proposer)
}

/// Shifts the wall clocks of `nodes` for the rest of the run.
fn step_clocks(simulation: &mut Simulation, nodes: &[NodeId], offset_s: f64) {
    inject_fault(simulation, FaultKind::ClockJump { offset_s }, nodes, PERMANENT_S);
}

/// Makes every running agent lose its clock polls, so that its mesh time stays the median of its neighborhood.
pub fn drop_clock_polls(simulation: &mut Simulation) {
    crate::schedules::drop_items_if_sent(
        simulation,
        |item| matches!(item, Item::Request(signed) if matches!(signed.content.body, RequestBody::ReadClock { .. })),
    );
}

/// Returns the mesh time of `node` minus the true time.
fn get_time_error_s(simulation: &mut Simulation, node: NodeId) -> f64 {
    let mesh_time: Duration = simulation.update_agent(node, |agent, now| agent.get_mesh_time(now)).unwrap();
    mesh_time.as_secs_f64() - simulation.get_unix_time().as_secs_f64()
}

/// Returns the running devices that offer no settled binding round of the true cycle.
fn list_unbound_devices(simulation: &Simulation) -> Vec<NodeId> {
    let cycle = simulation.get_first_cycle() + (simulation.get_time_s() / PERIOD_S) as u64;
    let is_unbound = |node: &NodeId| {
        simulation.get_agent(*node).is_some_and(|agent| {
            let answer = agent.get_binding_answers().first();
            answer.is_none_or(|answer| answer.reason.is_some() || answer.binding_cycle != Some(cycle))
        })
    };
    simulation.get_mesh().get_nodes().filter(is_unbound).collect()
}
