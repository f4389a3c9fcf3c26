//! A device that has run since a submission measures that input's age, so no step of the clocks changes its lifetime.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use nexmoor_core::manifest::Medium;
use nexmoor_core::wire::{Item, RequestBody};
use nexmoor_core::{NodeId, Round};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::{Role, Simulation};

use super::{
    MAX_AGE_S, PERIOD_S, PERMANENT_S, assert_expired_inputs, assert_lifetime, drop_clock_polls,
    limit_input_age, list_devices, measure_inputs, start_settled_mesh, step_clocks,
};
use crate::schedules::injector::Injector;
use crate::schedules::{acknowledge_input, clear_edits, drop_items_if_sent, inject_fault};
use crate::support::create_ring;

/// Returns a ring of 7 in which device 6 has had its input 50 acknowledged, and the time of that input.
fn start_with_input() -> (Simulation, f64) {
    let mut simulation = start_settled_mesh(&limit_input_age(create_ring(7)));
    let submitted_s = simulation.get_time_s();
    acknowledge_input(&mut simulation, NodeId(6), 50.0);
    (simulation, submitted_s)
}

#[test]
fn a_step_of_all_clocks_keeps_the_inputs_of_running_devices_for_their_true_age() {
    for offset_s in [7200.0, 300.0, -7200.0, -40.0] {
        let (mut simulation, submitted_s) = start_with_input();
        simulation.run_until(2.0 * PERIOD_S - 12.0);
        let nodes = list_devices(&simulation);
        step_clocks(&mut simulation, &nodes, offset_s);
        simulation.run_for(2.0 * PERIOD_S);
        assert_expired_inputs(&mut simulation, &[], 57.0);
        inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(6)], PERMANENT_S);
        assert_lifetime(&mut simulation, NodeId(6), submitted_s + MAX_AGE_S, 10.0);
    }
}

#[test]
fn the_first_binding_round_after_a_forward_step_counts_the_inputs_of_running_devices() {
    let (mut simulation, _) = start_with_input();
    simulation.run_until(PERIOD_S + 30.0);
    simulation.take_history();
    let nodes = list_devices(&simulation);
    step_clocks(&mut simulation, &nodes, 7200.0);
    simulation.run_for(2.0 * PERIOD_S);
    let answers = crate::resilience::list_settled_answers(simulation.get_history());
    let counts = Vec::from_iter(answers.map(|answer| answer.contributor_count));
    assert!(!counts.is_empty() && counts.iter().all(|count| *count == 7), "{counts:?}");
}

/// Every device but 6 restarts, so no root measures the step.
#[test]
fn a_backward_step_during_a_restart_of_the_root_extends_no_input_of_a_running_device() {
    let (mut simulation, submitted_s) = start_with_input();
    simulation.run_until(2.0 * PERIOD_S - 13.0);
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes[..6], 1.0);
    step_clocks(&mut simulation, &nodes, -40.0);
    assert_lifetime(&mut simulation, NodeId(6), submitted_s + MAX_AGE_S, 10.0);
}

/// Returns a mesh of three shards whose clocks step forward by two hours at `step_time_s`, and its latest round before that.
fn step_sharded_mesh(medium: Medium, period_s: u64, window_s: u64, step_time_s: f64) -> (Simulation, Round) {
    let mut scenario = limit_input_age(create_ring(24));
    scenario.deployment.radio.medium = medium;
    let policy = &mut scenario.deployment.workflow.policy;
    policy.shard_size = 8;
    [policy.period, policy.input_window] = [period_s, window_s].map(Duration::from_secs);
    for (index, device) in (0..).zip(&mut scenario.deployment.devices) {
        device.group = format!("farm {}", index / 6);
    }
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(step_time_s);
    let (nodes, round) = (list_devices(&simulation), simulation.get_status(NodeId(0)).unwrap().round);
    step_clocks(&mut simulation, &nodes, 7200.0);
    (simulation, round)
}

/// At 319 to 321 s, the leaders hold records from before the step. Later, a check of each clock would jam the radio.
#[test]
fn the_first_binding_round_after_a_forward_step_drops_no_running_device_of_a_sharded_mesh() {
    let cases = [319.0, 320.0, 360.0, 420.0].map(|time_s| (Medium::Hopping, time_s));
    for (medium, step_time_s) in cases.into_iter().chain([(Medium::Ideal, 321.0)]) {
        let (mut simulation, round) = step_sharded_mesh(medium, 300, 20, step_time_s);
        simulation.run_for(30.0);
        let answer = &simulation.get_agent(NodeId(0)).unwrap().get_binding_answers()[0];
        assert!(answer.round > round);
        assert_eq!(answer.dropped, [], "step_time_s: {step_time_s}");
    }
}

/// The clock polls of the committees share the radio with a round that takes most of the period anyway.
#[test]
#[should_panic(expected = "no round is decided within a period")]
fn known_issue_a_forward_step_holds_up_the_rounds_of_a_sharded_mesh_without_new_inputs() {
    for step_time_s in [36.0, 38.0, 41.0] {
        let (mut simulation, round) = step_sharded_mesh(Medium::Hopping, 15, 2, step_time_s);
        let has_round = |mesh: &Simulation| mesh.get_status(NodeId(0)).unwrap().round > round;
        assert!(simulation.wait_until(15.0, has_round), "no round is decided within a period");
    }
}

#[test]
fn the_rounds_between_a_step_and_the_next_scheduled_one_count_the_inputs_of_running_devices() {
    let (mut simulation, _) = start_with_input();
    simulation.run_until(3.5 * PERIOD_S);
    let nodes = list_devices(&simulation);
    step_clocks(&mut simulation, &nodes, -2.0 * PERIOD_S);
    for _ in 0..3 {
        assert_eq!(measure_inputs(&mut simulation).1, [], "the inputs of running devices have expired");
        simulation.run_for(5.0);
    }
}

#[test]
fn a_forward_step_that_the_root_has_measured_keeps_the_input_of_an_absent_device() {
    let (mut simulation, submitted_s) = start_with_input();
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(6)], PERMANENT_S);
    let nodes = list_devices(&simulation);
    step_clocks(&mut simulation, &nodes, 7200.0);
    assert_lifetime(&mut simulation, NodeId(6), submitted_s + MAX_AGE_S, 10.0);
}

/// Only device 5 has run across the step, and a corrupt device could state the same without one.
#[test]
#[should_panic(expected = "NodeId(6) at time_s")]
fn known_issue_a_backward_step_during_a_restart_of_the_root_extends_the_input_of_an_absent_device() {
    let (mut simulation, submitted_s) = start_with_input();
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(6)], PERMANENT_S);
    simulation.run_until(2.0 * PERIOD_S - 13.0);
    let nodes = list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes[..5], 1.0);
    step_clocks(&mut simulation, &nodes, -40.0);
    assert_lifetime(&mut simulation, NodeId(6), submitted_s + MAX_AGE_S, 10.0);
}

/// The step is within the signers' tolerance, and every running device has measured it.
#[test]
fn a_backward_step_within_the_tolerance_extends_no_input_of_an_absent_device() {
    let (mut simulation, submitted_s) = start_with_input();
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(6)], PERMANENT_S);
    let nodes = list_devices(&simulation);
    step_clocks(&mut simulation, &nodes, -15.0);
    assert_lifetime(&mut simulation, NodeId(6), submitted_s + MAX_AGE_S, 10.0);
}

/// The device stops, so no later record corrects the date.
#[test]
fn a_record_with_an_unchecked_clock_gains_no_lifetime_in_a_relay() {
    let (mut simulation, node) = (start_settled_mesh(&limit_input_age(create_ring(7))), NodeId(6));
    let leader = simulation.find_leader(Role::RegionLeader(0));
    let relay =
        simulation.get_mesh().get_neighbors(leader).iter().find(|other| other.node != node).unwrap().node;
    let injector = Injector::install_filter(&mut simulation, relay);
    inject_fault(&mut simulation, FaultKind::Crash, &[node], 0.1);
    simulation.run_for(0.11);
    drop_clock_polls(&mut simulation);
    simulation.run_for(20.0);
    let (submitted_s, held_record) = (simulation.get_time_s(), Arc::new(OnceLock::new()));
    let record_slot = held_record.clone();
    drop_items_if_sent(&mut simulation, move |item| match item {
        Item::Request(signed) => matches!(signed.content.body, RequestBody::ReadClock { .. }),
        Item::Record { record, .. } if record.content.node == node => {
            record_slot.get_or_init(|| item.clone());
            true
        }
        _ => false,
    });
    simulation.submit_input(node, &[50.0]).unwrap();
    assert!(simulation.wait_until(10.0, |_| held_record.get().is_some()));
    inject_fault(&mut simulation, FaultKind::Crash, &[node], PERMANENT_S);
    clear_edits(&mut simulation);
    simulation.run_for(3.0 * PERIOD_S);
    injector.restore_filter(&mut simulation);
    injector.send_items(&mut simulation, [(leader, held_record.get().unwrap().clone())]);
    simulation.run_until(submitted_s + MAX_AGE_S + 10.0);
    assert!(
        measure_inputs(&mut simulation).0 < 50.0,
        "the input of {node:?} at time_s {submitted_s} still counts"
    );
}
