//! What is acknowledged counts in every later round.

use std::time::Duration;

use nexmoor_core::agent::Receipt;
use nexmoor_core::{Event, NodeId};
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::simulator::Simulation;

use super::{MEAN, SHARE, assert_total, create_ring, get_answer, list_ring_links, start_settled_mesh};
use crate::schedules::{
    SETTLE_S, acknowledge_input, inject_fault, is_acknowledgment, isolate_nodes, run_fresh_round,
};

fn has_acknowledged_parameter(simulation: &Simulation) -> bool {
    let mut events = simulation.get_history().iter();
    events.any(|event| matches!(event, HistoryEvent::Parameter(parameter) if parameter.ack_s.is_some()))
}

fn assert_share(simulation: &mut Simulation, expected: f64) {
    assert!(simulation.wait_until(SETTLE_S, |mesh| {
        mesh.get_settled_value(NodeId(0), SHARE).is_some_and(|share| (share[0] - expected).abs() < 1e-6)
    }));
}

#[test]
fn an_isolated_device_does_not_acknowledge_an_input() {
    let mut simulation = start_settled_mesh(&create_ring(10));
    isolate_nodes(&mut simulation, &[NodeId(9)], 180.0);
    simulation.run_for(120.0);
    simulation.take_history();
    simulation.submit_input(NodeId(9), &[5.0]).unwrap();
    simulation.run_for(60.0);
    assert!(!simulation.get_history().iter().any(is_acknowledgment));
    assert_total(&mut simulation, 0..10, 14.0);
}

#[test]
fn every_input_counts_with_a_fifth_of_the_links_dead() {
    let mut simulation = start_settled_mesh(&create_ring(20));
    for (first, second) in list_ring_links(20).step_by(5) {
        for nodes in [[first, second], [second, first]] {
            inject_fault(&mut simulation, FaultKind::OneWayLink, &nodes.map(NodeId), Fault::NEVER_S);
        }
    }
    (0..20).for_each(|node| simulation.submit_input(NodeId(node), &[2.0]).unwrap());
    assert_total(&mut simulation, 0..20, 40.0);
}

#[test]
fn an_acknowledged_input_counts_after_its_device_has_died() {
    let mut simulation = start_settled_mesh(&create_ring(10));
    acknowledge_input(&mut simulation, NodeId(9), 5.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(9)], Fault::NEVER_S);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 14.0);
    assert_total(&mut simulation, 0..9, 14.0);
    assert_eq!(get_answer(&simulation, 0, MEAN).absent, [NodeId(9)]);
}

#[test]
fn a_minority_does_not_acknowledge_a_parameter() {
    let mut simulation = start_settled_mesh(&create_ring(20));
    isolate_nodes(&mut simulation, &[16, 17, 18, 19].map(NodeId), 60.0);
    simulation.submit_parameter(NodeId(18), "quota", 2.0).unwrap();
    assert!(!simulation.wait_until(60.0, has_acknowledged_parameter));
    assert_share(&mut simulation, 0.1);
}

#[test]
fn an_acknowledged_parameter_survives_the_loss_of_a_minority() {
    let mut simulation = start_settled_mesh(&create_ring(10));
    simulation.submit_parameter(NodeId(8), "quota", 2.0).unwrap();
    assert!(simulation.wait_until(SETTLE_S, has_acknowledged_parameter));
    inject_fault(&mut simulation, FaultKind::Crash, &[7, 8, 9].map(NodeId), Fault::NEVER_S);
    assert_share(&mut simulation, 0.2);
}

#[test]
fn a_wipe_at_the_acknowledgment_of_the_second_of_two_quick_inputs_keeps_it() {
    let mut simulation = start_settled_mesh(&create_ring(10));
    simulation.take_history();
    for value in [3.0, 5.0] {
        simulation.submit_input(NodeId(3), &[value]).unwrap();
        simulation.run_for(0.05);
    }
    let count_acknowledgments =
        |mesh: &Simulation| mesh.get_history().iter().filter(|event| is_acknowledgment(event)).count();
    assert!(simulation.wait_until(SETTLE_S, |mesh| count_acknowledgments(mesh) == 2));
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[NodeId(3)], 1.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 14.0);
}

#[test]
fn an_input_survives_a_wipe_of_its_device_and_of_both_neighbors() {
    let scenario = super::create_scenario(13, list_ring_links(12).chain([(0, 12), (1, 12)]));
    let mut simulation = start_settled_mesh(&scenario);
    acknowledge_input(&mut simulation, NodeId(12), 5.0);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[0, 1, 12].map(NodeId), 1.0);
    simulation.run_for(1.0);
    assert_total(&mut simulation, 0..13, 17.0);
    assert_eq!(simulation.get_status(NodeId(12)).unwrap().input, Some(vec![5.0]));
}

#[test]
fn each_of_many_inputs_in_one_period_is_used_in_time() {
    let mut simulation = start_settled_mesh(&create_ring(10));
    for value in (2..=16).map(f64::from) {
        acknowledge_input(&mut simulation, NodeId(3), value);
        assert_total(&mut simulation, 0..10, 9.0 + value);
    }
    assert!(simulation.get_time_s() < super::PERIOD_S);
}

/// The cut-off device's value is lower or higher than the decided one.
#[test]
fn a_superseded_parameter_is_refused_and_never_acknowledged() {
    for value in [2.0, 9.0] {
        let mut simulation = start_settled_mesh(&create_ring(10));
        let list_receipts = |simulation: &Simulation, node| {
            let events = simulation.get_other_events().iter().filter(|(_, other, _)| *other == NodeId(node));
            Vec::from_iter(events.filter_map(|(.., event)| match event {
                Event::Submission { receipt, .. } => Some(*receipt),
                _ => None,
            }))
        };
        isolate_nodes(&mut simulation, &[NodeId(9)], 60.0);
        simulation.submit_parameter(NodeId(0), "quota", 8.0).unwrap();
        assert_share(&mut simulation, 0.8);
        simulation.submit_parameter(NodeId(9), "quota", value).unwrap();
        simulation.run_until(90.0 + SETTLE_S);
        assert_eq!(list_receipts(&simulation, 0), [Receipt::Stored, Receipt::Acknowledged]);
        assert_eq!(list_receipts(&simulation, 9), [Receipt::Stored, Receipt::Superseded], "value {value}");
        assert!(simulation.is_mesh_settled(), "value {value}");
        run_fresh_round(&mut simulation, NodeId(9));
        assert_eq!(get_answer(&simulation, 9, SHARE).parameters[1], Some(8.0), "value {value}");
    }
}

#[test]
fn an_input_counts_until_max_input_age_whether_or_not_its_device_lives() {
    let mut scenario = create_ring(10);
    scenario.deployment.workflow.policy.max_input_age = Some(Duration::from_secs(100));
    let mut simulation = start_settled_mesh(&scenario);
    simulation.run_until(60.0);
    for (node, value) in [(0, 2.0), (9, 5.0)] {
        acknowledge_input(&mut simulation, NodeId(node), value);
    }
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(8), NodeId(9)], Fault::NEVER_S);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 15.0);
    simulation.run_until(120.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 7.0);
    assert_eq!(get_answer(&simulation, 0, MEAN).contributor_count, 2);
}

#[test]
fn one_false_accuser_does_not_delay_an_input_until_the_next_cycle() {
    let accusation = FaultKind::CorruptFirmware(FirmwareMode::FalseAccusation);
    let mut simulation = start_settled_mesh(&create_ring(10).add_fault(accusation, [4], 0.0, Fault::NEVER_S));
    simulation.update_agent(NodeId(5), |agent, now| agent.submit_input(now, &[2.0]).unwrap());
    assert_total(&mut simulation, 5..10, 11.0);
}
