//! Partitions, suspensions, and meshes without replicas.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use nexmoor_core::wire::{Item, RequestBody};
use nexmoor_core::{NodeId, Reason};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Role, Simulation};

use super::{
    MEAN, PERIOD_S, WINDOW_S, assert_total, create_ring, get_answer, list_settled_answers, start_settled_mesh,
};
use crate::schedules::{SETTLE_S, acknowledge_input, drop_items, isolate_nodes};

/// Cuts off device 9, which acknowledges an input, and asserts that the others wait for it from 30 s until 90 s.
fn start_waiting_without_replicas(mut scenario: Scenario, isolation_s: f64) -> Simulation {
    scenario.deployment.workflow.policy.input_replicas = 0;
    let mut simulation = start_settled_mesh(&scenario);
    isolate_nodes(&mut simulation, &[NodeId(9)], isolation_s);
    acknowledge_input(&mut simulation, NodeId(9), 5.0);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    assert!(!simulation.wait_until(60.0, |mesh| mesh.is_settled(NodeId(0))));
    let answer = get_answer(&simulation, 0, MEAN);
    assert_eq!((answer.reason, &answer.missing[..]), (Some(Reason::MissingDevices), &[NodeId(9)][..]));
    simulation
}

#[test]
fn without_replicas_a_round_waits_until_the_device_returns() {
    assert_total(&mut start_waiting_without_replicas(create_ring(10), 61.0), 0..10, 15.0);
}

#[test]
fn a_suspension_ends_the_wait_for_a_missing_device() {
    let scenario = create_ring(10).add_fault(FaultKind::Crash, [9], 80.0, Fault::NEVER_S);
    let scenario = scenario.add_fault(FaultKind::Suspend, [9], 91.0, Fault::NEVER_S);
    let mut simulation = start_waiting_without_replicas(scenario, Fault::NEVER_S);
    assert_total(&mut simulation, 0..9, 10.0);
    assert_eq!(get_answer(&simulation, 0, MEAN).suspended, [NodeId(9)]);
}

#[test]
fn a_finite_absence_timeout_suspends_a_missing_device_until_it_returns() {
    let mut scenario = create_ring(10);
    scenario.deployment.workflow.policy.absence_timeout = Some(Duration::from_secs(60));
    let mut simulation = start_waiting_without_replicas(scenario, 120.0);
    assert_total(&mut simulation, 0..9, 10.0);
    assert_eq!(get_answer(&simulation, 0, MEAN).suspended, [NodeId(9)]);
    simulation.run_until(150.0);
    assert_total(&mut simulation, 0..10, 15.0);
}

fn start_with_absence_timeout() -> Simulation {
    let mut scenario = create_ring(10);
    let policy = &mut scenario.deployment.workflow.policy;
    (policy.input_replicas, policy.absence_timeout) = (0, Some(Duration::from_secs(40)));
    start_settled_mesh(&scenario)
}

#[test]
fn a_device_whose_record_arrives_just_after_the_roll_call_is_not_suspended() {
    let mut simulation = start_with_absence_timeout();
    let node = *simulation.get_mesh().get_first_configuration().regions[0].list_members().last().unwrap();
    let is_own_record =
        move |item: &Item| matches!(item, Item::Record { record, .. } if record.content.node == node);
    drop_items(&mut simulation, is_own_record);
    acknowledge_input(&mut simulation, NodeId((node.0 + 1) % 10), 2.0);
    simulation.run_for(35.0);
    assert_eq!(get_answer(&simulation, (node.0 + 1) % 10, MEAN).missing, [node]);
    // The next full poll is the one at the end of `absence_timeout`.
    let is_closed = AtomicBool::new(false);
    drop_items(&mut simulation, move |item| {
        let is_closing = matches!(item, Item::Request(signed)
            if matches!(signed.content.body, RequestBody::SignBatch { header, .. } if header.is_full_poll));
        !is_closed.fetch_or(is_closing, Ordering::Relaxed) && is_own_record(item)
    });
    assert_total(&mut simulation, 0..10, 11.0);
    let mut answers = list_settled_answers(simulation.get_history());
    assert!(answers.all(|answer| answer.suspended.is_empty()), "device {} was suspended", node.0);
}

#[test]
fn a_timed_out_device_counts_again_when_it_returns_without_a_new_input() {
    let mut simulation = start_with_absence_timeout();
    isolate_nodes(&mut simulation, &[NodeId(9)], 120.0);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    simulation.run_until(150.0);
    assert_eq!(get_answer(&simulation, 0, MEAN).suspended, [NodeId(9)]);
    assert_total(&mut simulation, 0..10, 11.0);
}

/// Returns a mesh without replicas just before its second cycle, whose `absence_timeout` expires before a retry is due.
/// Also returns a region's leader that is the second member of another region's site.
fn start_with_short_timeout() -> (Simulation, NodeId) {
    let mut scenario = create_ring(16).add_readings(1, |_| vec![2.0]);
    scenario.deployment.layout.cell_size = 2;
    let policy = &mut scenario.deployment.workflow.policy;
    (policy.region_size, policy.input_replicas, policy.absence_timeout) =
        (0, 0, Some(Duration::from_secs(3)));
    let mut simulation = start_settled_mesh(&scenario);
    let configuration = simulation.get_mesh().get_first_configuration().clone();
    let list_leaders =
        |rank: usize| configuration.regions.iter().map(move |sites| sites.list_members()[rank]);
    let leader = list_leaders(0)
        .find(|node| {
            *node != configuration.list_proposers()[0] && list_leaders(1).any(|second| second == *node)
        })
        .unwrap();
    simulation.run_until(PERIOD_S - 1.0);
    (simulation, leader)
}

fn drop_batches(simulation: &mut Simulation, leader: NodeId) {
    drop_items(simulation, move |item| {
        matches!(item, Item::Request(signed)
            if signed.content.author == leader && matches!(signed.content.body, RequestBody::SignBatch { .. }))
    });
}

#[test]
fn a_leader_that_closes_no_batch_has_no_device_suspended() {
    let (mut simulation, leader) = start_with_short_timeout();
    drop_batches(&mut simulation, leader);
    simulation.run_until(PERIOD_S + WINDOW_S);
    assert!(simulation.wait_until(SETTLE_S, |mesh| !get_answer(mesh, leader.0, MEAN).missing.is_empty()));
    assert_total(&mut simulation, 0..16, 32.0);
    simulation.run_for(SETTLE_S);
    assert!(list_settled_answers(simulation.get_history()).all(|answer| answer.suspended.is_empty()));
}

#[test]
fn a_region_that_is_first_missed_in_a_retry_gets_its_own_retry() {
    let (mut simulation, leader) = start_with_short_timeout();
    let mesh = simulation.get_mesh().clone();
    let is_other = |node: &NodeId| {
        mesh.get_node_region(*node) != mesh.get_node_region(leader)
            && mesh.get_first_configuration().regions.iter().all(|sites| sites.list_members()[0] != *node)
    };
    let isolated = mesh.get_nodes().find(is_other).unwrap();
    isolate_nodes(&mut simulation, &[isolated], Fault::NEVER_S);
    assert!(simulation.wait_until(SETTLE_S, |mesh| get_answer(mesh, leader.0, MEAN).missing == [isolated]));
    drop_batches(&mut simulation, leader);
    assert_total(&mut simulation, (0..16).filter(|node| *node != isolated.0), 30.0);
}

#[test]
fn a_leader_that_ignores_a_returning_device_does_not_keep_it_suspended() {
    let mut scenario = create_ring(10);
    scenario.deployment.workflow.policy.absence_timeout = Some(Duration::from_secs(60));
    let mut simulation = start_waiting_without_replicas(scenario, 120.0);
    assert_total(&mut simulation, 0..9, 10.0);
    let leader = simulation.find_leader(Role::RegionLeader(0));
    assert_ne!(leader, NodeId(9));
    // The leader never gets the device's answer to its polls, but takes its other records.
    let poller = std::sync::Mutex::new(None);
    drop_items(&mut simulation, move |item| match item {
        Item::Request(signed) if matches!(signed.content.body, RequestBody::Poll { .. }) => {
            *poller.lock().unwrap() = Some(signed.content.author);
            false
        }
        Item::Record { record, .. } => {
            record.content.node == NodeId(9)
                && record.content.polled_round.is_some()
                && *poller.lock().unwrap() == Some(leader)
        }
        _ => false,
    });
    let is_counted = |mesh: &Simulation| crate::schedules::get_total(mesh, NodeId(0)) == Some(15.0);
    assert!(simulation.wait_until(PERIOD_S + WINDOW_S + SETTLE_S - simulation.get_time_s(), is_counted));
}

#[test]
fn a_suspended_device_counts_again_once_it_is_resumed() {
    let mut simulation = start_settled_mesh(&create_ring(10).add_fault(FaultKind::Suspend, [9], 60.0, 120.0));
    acknowledge_input(&mut simulation, NodeId(9), 5.0);
    simulation.run_until(60.0);
    assert_total(&mut simulation, 0..9, 9.0);
    simulation.run_until(120.0);
    assert_total(&mut simulation, 0..10, 14.0);
}

#[test]
fn only_a_side_with_a_quorum_settles() {
    for (side_count, has_quorum) in [(6, false), (7, true)] {
        let mut simulation = start_settled_mesh(&create_ring(10));
        isolate_nodes(&mut simulation, &Vec::from_iter((0..side_count).map(NodeId)), 100.0);
        for node in [0, 9] {
            simulation.submit_input(NodeId(node), &[2.0]).unwrap();
        }
        simulation.run_for(SETTLE_S);
        assert_eq!(simulation.is_settled(NodeId(0)), has_quorum);
        assert!(!simulation.wait_until(70.0, |mesh| mesh.is_settled(NodeId(9))));
        assert_total(&mut simulation, 0..10, 12.0);
    }
}

#[test]
fn a_resumed_device_is_missing_until_its_absence_timeout_expires() {
    let mut scenario = create_ring(10).add_fault(FaultKind::Crash, [9], 80.0, Fault::NEVER_S);
    scenario.deployment.workflow.policy.absence_timeout = Some(Duration::from_secs(86_400));
    let scenario = scenario.add_fault(FaultKind::Suspend, [9], 91.0, 150.0);
    let mut simulation = start_waiting_without_replicas(scenario, Fault::NEVER_S);
    assert_total(&mut simulation, 0..9, 10.0);
    simulation.run_until(150.0 + SETTLE_S);
    let answer = get_answer(&simulation, 0, MEAN);
    assert_eq!((&answer.suspended[..], &answer.missing[..]), (&[][..], &[NodeId(9)][..]));
}
