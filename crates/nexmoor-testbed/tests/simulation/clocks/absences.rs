//! An `absence_timeout` counts only the monotonic time that the root has measured.

use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use super::{PERIOD_S, PERMANENT_S, get_first_proposer, list_devices, start_settled_mesh, step_clocks};
use crate::schedules::{get_total, inject_fault};
use crate::support::create_ring;

/// Returns a mesh with an `absence_timeout` of 200 s, 35 s after a round has found device 6 missing.
fn start_with_missing_device() -> Simulation {
    let mut scenario = create_ring(7).add_readings(0, |_| vec![1.0]);
    let policy = &mut scenario.deployment.workflow.policy;
    (policy.input_replicas, policy.absence_timeout) = (0, Some(Duration::from_secs(200)));
    let mut simulation = start_settled_mesh(&scenario);
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(6)], PERMANENT_S);
    simulation.run_until(100.0);
    assert_eq!(simulation.get_agent(NodeId(0)).unwrap().get_answers()[0].missing, [NodeId(6)]);
    simulation
}

fn is_suspended(simulation: &Simulation) -> bool {
    get_total(simulation, NodeId(0)) == Some(6.0)
}

/// Asserts that device 6 is suspended within a period after 160 s, which is what remains of its timeout.
#[track_caller]
fn assert_suspension_time(simulation: &mut Simulation) {
    assert!(!simulation.wait_until(160.0, is_suspended), "the device was suspended early");
    assert!(simulation.wait_until(PERIOD_S, is_suspended));
}

fn assert_absence_timeout(offset_s: f64, has_restart: bool) {
    let mut simulation = start_with_missing_device();
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, if has_restart { &nodes } else { &[] }, 0.1);
    step_clocks(&mut simulation, &nodes, offset_s);
    assert_suspension_time(&mut simulation);
    step_clocks(&mut simulation, &nodes, -36_000.0);
    simulation.run_for(2.0 * PERIOD_S);
    assert!(is_suspended(&simulation));
}

#[test]
fn a_step_of_all_clocks_neither_shortens_nor_ends_an_absence_timeout() {
    for (offset_s, has_restart) in [(7200.0, false), (7200.0, true), (2.0 * PERIOD_S, false)] {
        assert_absence_timeout(offset_s, has_restart);
    }
}

#[test]
fn a_step_of_half_a_period_does_not_shorten_an_absence_timeout() {
    assert_absence_timeout(PERIOD_S / 2.0, false);
}

#[test]
fn a_short_step_during_a_restart_does_not_shorten_an_absence_timeout() {
    assert_absence_timeout(PERIOD_S / 2.0, true);
}

#[test]
fn a_backward_step_does_not_lengthen_an_absence_timeout() {
    assert_absence_timeout(-7200.0, false);
}

#[test]
fn an_outage_of_all_devices_adds_nothing_to_an_absence() {
    let mut simulation = start_with_missing_device();
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 45.0);
    simulation.run_for(45.0);
    assert_suspension_time(&mut simulation);
}

#[test]
fn a_proposer_that_alone_has_measured_the_time_stops_no_round() {
    let mut simulation = start_with_missing_device();
    let (mut others, proposer) = (list_devices(&simulation), get_first_proposer(&simulation));
    others.retain(|node| *node != proposer);
    inject_fault(&mut simulation, FaultKind::Crash, &others, 0.1);
    assert_suspension_time(&mut simulation);
}
