//! Inputs from an area whose clocks share one error, with a `max_input_age`.

use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::scenario::Scenario;

use super::{PERIOD_S, PERMANENT_S, drop_clock_polls, get_time_error_s, start_settled_mesh, step_clocks};
use crate::schedules::{acknowledge_input, get_total, inject_fault, run_fresh_round};
use crate::support::create_scenario;

const MAX_AGE_S: f64 = 600.0;

/// Returns a ring of 22 devices with a chain of `chain_length` devices at device 0, and the devices of the chain.
fn create_ring_with_chain(chain_length: u32) -> (Scenario, Vec<NodeId>) {
    let node_count = 22 + chain_length;
    let ring = (0..22).map(|node| (node, (node + 1) % 22));
    let links = ring.chain([(0, 22)]).chain((23..node_count).map(|node| (node - 1, node)));
    let mut scenario = create_scenario(node_count, links).add_readings(0, |_| vec![1.0]);
    scenario.deployment.workflow.policy.max_input_age = Some(Duration::from_secs_f64(MAX_AGE_S));
    (scenario, (22..node_count).map(NodeId).collect())
}

#[test]
fn an_unconfirmed_step_of_an_area_expires_no_input() {
    let (scenario, area) = create_ring_with_chain(5);
    for offset_s in [-7200.0, 7200.0] {
        let mut simulation = start_settled_mesh(&scenario);
        // The area's records precede the correction of its mesh time.
        drop_clock_polls(&mut simulation);
        step_clocks(&mut simulation, &area, offset_s);
        simulation.run_for(PERIOD_S);
        assert!((get_time_error_s(&mut simulation, area[2]) - offset_s).abs() < 2.0);
        assert_eq!(run_fresh_round(&mut simulation, NodeId(5)), 27.0, "offset_s {offset_s}");
        crate::schedules::clear_edits(&mut simulation);
        simulation.run_until(MAX_AGE_S - PERIOD_S / 2.0);
        assert_eq!(get_total(&simulation, NodeId(5)), Some(27.0), "offset_s {offset_s}");
        acknowledge_input(&mut simulation, NodeId(5), 5.0);
        simulation.run_until(MAX_AGE_S + PERIOD_S / 2.0);
        assert_eq!(get_total(&simulation, NodeId(5)), Some(5.0), "offset_s {offset_s}");
    }
}

#[test]
fn an_input_from_an_area_in_1970_counts() {
    let (scenario, area) = create_ring_with_chain(10);
    let mut simulation = start_settled_mesh(&scenario);
    inject_fault(&mut simulation, FaultKind::ClockReset, &area, PERMANENT_S);
    inject_fault(&mut simulation, FaultKind::Crash, &area, 0.1);
    simulation.run_for(1.0);
    acknowledge_input(&mut simulation, area[9], 5.0);
    inject_fault(&mut simulation, FaultKind::Crash, &area[9..], PERMANENT_S);
    simulation.run_for(PERIOD_S);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(5)), 36.0, "the acknowledged input has expired");
}
