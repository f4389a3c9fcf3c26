//! Rounds between two full polls, after devices have failed on links that carry no traffic.

use nexmoor_core::wire::{Envelope, Item, Message, RequestBody};
use nexmoor_core::{NodeId, Reason};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::{MEAN, assert_total, create_scenario, get_answer, list_ring_links, start_settled_mesh};
use crate::schedules::{
    SETTLE_S, acknowledge_input, drop_items_if_sent, edit_messages, isolate_nodes, run_fresh_round,
};

const RING_SIZE: u32 = 20;

/// Returns a ring with leaves, and the leaves that are in no committee.
fn start_mesh(node_count: u32) -> (Simulation, Vec<NodeId>) {
    start_scenario(&create_ring_with_leaves(node_count))
}

fn create_ring_with_leaves(node_count: u32) -> Scenario {
    let links =
        list_ring_links(RING_SIZE).chain((RING_SIZE..node_count).map(|leaf| (leaf % RING_SIZE, leaf)));
    create_scenario(node_count, links)
}

fn start_scenario(scenario: &Scenario) -> (Simulation, Vec<NodeId>) {
    let simulation = start_settled_mesh(scenario);
    let node_count = simulation.get_mesh().get_node_count() as u32;
    let configuration = simulation.get_mesh().get_first_configuration();
    let is_member =
        |node: &NodeId| configuration.list_committees().any(|committee| committee.contains(*node));
    let leaves = (RING_SIZE..node_count).map(NodeId).filter(|node| !is_member(node)).collect();
    (simulation, leaves)
}

#[test]
fn an_extra_round_does_not_settle_on_a_side_that_lacks_one_device_of_the_quorum() {
    // The sample has all of 40 devices, and half of 80.
    for node_count in [40, 80] {
        let (mut simulation, leaves) = start_mesh(node_count);
        let isolated = &leaves[..node_count as usize / 3 + 1];
        isolate_nodes(&mut simulation, isolated, 120.0);
        simulation.run_for(SETTLE_S);
        simulation.submit_input(NodeId(0), &[2.0]).unwrap();
        simulation.update_agent(NodeId(0), |agent, now| agent.request_round(now));
        simulation.run_for(0.1);
        assert!(!simulation.wait_until(85.0, |mesh| mesh.is_settled(NodeId(0))), "node_count: {node_count}");
        let answer = get_answer(&simulation, 0, MEAN);
        assert_eq!((answer.reason, &answer.missing[..]), (Some(Reason::MissingDevices), isolated));
        simulation.run_until(150.0);
        assert_total(&mut simulation, 0..node_count, f64::from(node_count + 1));
    }
}

#[test]
fn an_extra_round_needs_no_full_poll_while_the_quorum_is_connected() {
    for (node_count, isolated_count) in [(40, 13), (80, 2)] {
        let (mut simulation, leaves) = start_mesh(node_count);
        isolate_nodes(&mut simulation, &leaves[..isolated_count], 1000.0);
        simulation.run_for(SETTLE_S);
        drop_items_if_sent(&mut simulation, |item| {
            let is_poll = matches!(item, Item::Request(signed) if matches!(signed.content.body, RequestBody::Collect { .. } | RequestBody::Poll { .. }));
            assert!(!is_poll, "the round is a full poll");
            false
        });
        acknowledge_input(&mut simulation, NodeId(0), 2.0);
        assert_total(&mut simulation, 0..RING_SIZE, f64::from(node_count + 1));
    }
}

#[test]
#[should_panic(expected = "absent is that of the latest full poll")]
fn known_issue_an_extra_round_lists_a_device_that_has_failed_since_the_full_poll_as_absent() {
    let (mut simulation, leaves) = start_mesh(40);
    isolate_nodes(&mut simulation, &leaves[..1], 1000.0);
    simulation.run_for(SETTLE_S);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    assert_eq!(
        get_answer(&simulation, 0, MEAN).absent,
        leaves[..1],
        "absent is that of the latest full poll"
    );
}

/// Gives each of `nodes` a new input, and returns whether device 0, whose client waits, then settles.
fn settles_new_inputs(simulation: &mut Simulation, nodes: impl Iterator<Item = NodeId>) -> bool {
    nodes.for_each(|node| simulation.submit_input(node, &[2.0]).unwrap());
    simulation.run_for(1.0);
    simulation.update_agent(NodeId(0), |agent, now| agent.request_round(now));
    simulation.run_for(0.1);
    simulation.wait_until(2.0 * SETTLE_S, |mesh| mesh.is_settled(NodeId(0)))
}

#[test]
fn a_record_from_before_a_cut_counts_toward_no_quorum() {
    // With the 13 earlier records, those of 20 devices would be a quorum without a sample or a full poll.
    for input_count in [1, RING_SIZE] {
        let (mut simulation, leaves) = start_mesh(40);
        isolate_nodes(&mut simulation, &leaves[..13], SETTLE_S);
        run_fresh_round(&mut simulation, NodeId(0));
        simulation.run_for(2.0 * SETTLE_S);
        isolate_nodes(&mut simulation, &leaves[..20], 1000.0);
        simulation.run_for(SETTLE_S);
        assert!(
            !settles_new_inputs(&mut simulation, (0..input_count).map(NodeId)),
            "input_count: {input_count}"
        );
        assert_eq!(get_answer(&simulation, 0, MEAN).missing, leaves[..20]);
    }
}

/// Submits a new input at each of `nodes` in turn, 0.15 s apart, so that no round starts by itself.
fn stream_inputs(simulation: &mut Simulation, nodes: impl Iterator<Item = u32>) {
    for node in nodes {
        simulation.submit_input(NodeId(node), &[1.0 + simulation.get_time_s() * 1e-3]).unwrap();
        simulation.run_for(0.15);
    }
}

/// Every device has an input that waits for the end of a stream when the leaves are cut off. Device 17 calls for a round
/// 45 s later, which must lack them.
fn assert_held_records_are_no_quorum(scenario: &Scenario, is_fresh: bool) {
    let (mut simulation, leaves) = start_scenario(scenario);
    assert!(3 * leaves.len() > 40);
    simulation.run_for(SETTLE_S);
    stream_inputs(&mut simulation, (0..15).cycle().take(60).chain(15..40).chain(0..15));
    isolate_nodes(&mut simulation, &leaves, 1000.0);
    stream_inputs(&mut simulation, (0..15).cycle().take(300));
    let round = get_answer(&simulation, 17, MEAN).round;
    simulation.update_agent(NodeId(17), |agent, now| match is_fresh {
        true => _ = agent.request_fresh_round(now),
        false => agent.request_round(now),
    });
    assert!(simulation.wait_until(2.0 * SETTLE_S, |mesh| get_answer(mesh, 17, MEAN).round > round));
    let answer = get_answer(&simulation, 17, MEAN);
    assert_eq!((answer.reason, &answer.missing), (Some(Reason::MissingDevices), &leaves));
}

#[test]
fn the_records_that_a_storing_leader_has_held_since_before_a_cut_replace_no_sample() {
    assert_held_records_are_no_quorum(&create_ring_with_leaves(40), false);
}

#[test]
fn the_records_that_a_collecting_leader_has_held_since_before_a_cut_answer_no_poll() {
    let mut scenario = create_ring_with_leaves(40);
    scenario.deployment.workflow.policy.shard_size = 20;
    assert_held_records_are_no_quorum(&scenario, true);
}

#[test]
fn the_record_of_a_suspended_device_counts_once_toward_the_quorum() {
    let (mut simulation, leaves) = start_mesh(60);
    let (isolated, suspended) = (&leaves[..22], &leaves[22..32]);
    let names = suspended.iter().map(|node| node.0.to_string()).collect();
    simulation.submit_suspension(NodeId(0), names).unwrap();
    assert_total(&mut simulation, 0..RING_SIZE, 50.0);
    isolate_nodes(&mut simulation, isolated, 1000.0);
    simulation.run_for(2.0 * SETTLE_S);
    let connected = (0..60).map(NodeId).filter(|node| !isolated.contains(node));
    assert!(!settles_new_inputs(&mut simulation, connected));
    assert_eq!(get_answer(&simulation, 0, MEAN).missing, isolated);
}

#[test]
fn links_that_keep_returning_do_not_restart_the_sample() {
    let (mut simulation, leaves) = start_mesh(40);
    simulation.run_for(SETTLE_S);
    // The sample gets too few answers, and only the full poll after its timeouts shows the quorum.
    let (silent, flapping) = leaves.split_at(14);
    edit_messages(&mut simulation, silent.iter().copied(), |message| {
        !matches!(message, Message::Routed(Envelope { item: Item::Confirmation(_), .. }))
    });
    for (index, leaf) in (0..40).zip(flapping.iter().cycle()) {
        let start_s = simulation.get_time_s() + 1.5 * f64::from(index);
        simulation.inject_fault(&Fault::new(FaultKind::Crash, [leaf.0], start_s, start_s + 4.0)).unwrap();
    }
    simulation.run_for(5.0);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
}
