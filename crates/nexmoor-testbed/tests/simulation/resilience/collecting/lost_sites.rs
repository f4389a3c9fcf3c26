//! The loss of so many sites that a region can store no batch.

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind};
use nexmoor_testbed::simulator::Simulation;

use super::super::generate_with;
use crate::schedules::{SETTLE_S, inject_fault};

/// Returns a settled mesh with the period and window of `schedule_s` that has just lost a farm, and has a new input at
/// device 0. The farm holds or cuts off 8 of the 15 site members, and fails `delay_s` after the mesh has settled.
fn start_farm_outage(schedule_s: [u64; 2], delay_s: f64) -> Simulation {
    let options = GenerateOptions {
        cycle_count: 1,
        corrupt_fraction: Some(0.0),
        ..GenerateOptions::new(Kind::Calm, 60, 5)
    };
    let mut scenario = generate_with(options, &[]);
    let policy = &mut scenario.deployment.workflow.policy;
    [policy.period, policy.input_window] = schedule_s.map(std::time::Duration::from_secs);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    assert!(simulation.wait_until(100.0, Simulation::is_mesh_settled));
    simulation.run_for(delay_s);
    let farm = [37, 44, 45, 50, 51, 52, 57, 58, 59].map(NodeId);
    inject_fault(&mut simulation, FaultKind::Crash, &farm, 5000.0);
    simulation.submit_input(NodeId(0), &[0.3, 1.0, 0.0, 2.0]).unwrap();
    simulation
}

#[test]
fn a_round_follows_the_loss_of_a_farm_with_two_sites() {
    let mut simulation = start_farm_outage([40, 5], 0.0);
    let get_round = |mesh: &Simulation| mesh.get_status(NodeId(0)).unwrap().round;
    let round = get_round(&simulation);
    assert!(
        simulation.wait_until(SETTLE_S, |mesh| get_round(mesh) > round),
        "no round followed the loss of the farm"
    );
}

#[test]
fn an_input_does_not_wait_for_the_next_cycle_after_the_loss_of_two_sites() {
    let mut simulation = start_farm_outage([300, 20], 0.0);
    simulation.run_for(1.0);
    assert!(!simulation.is_settled(NodeId(0)));
    assert!(simulation.wait_until(SETTLE_S - 1.0, |mesh| mesh.is_settled(NodeId(0))));
}

#[test]
#[should_panic(expected = "the deadline is missed")]
fn known_issue_the_loss_of_two_sites_misses_the_deadline_at_some_times_of_the_cycle() {
    for delay_s in (0..40).step_by(2) {
        let mut simulation = start_farm_outage([40, 5], delay_s.into());
        simulation.run_for(1.0);
        let is_settled = simulation.wait_until(SETTLE_S - 1.0, |mesh| mesh.is_settled(NodeId(0)));
        assert!(is_settled, "the deadline is missed with delay_s = {delay_s}");
    }
}
