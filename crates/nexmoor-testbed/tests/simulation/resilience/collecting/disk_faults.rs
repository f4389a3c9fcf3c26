//! Members whose writes fail or take long keep running, and must hold up no more than dead ones.

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use super::super::{PERIOD_S, assert_total, has_binding_answers, start_settled_mesh};
use super::{create_dense_ring, list_site_members};
use crate::schedules::{SETTLE_S, inject_fault};

const NODE_COUNT: u32 = 48;

fn find_other_node(simulation: &Simulation, nodes: &[NodeId]) -> NodeId {
    simulation.get_mesh().get_nodes().find(|node| !nodes.contains(node)).unwrap()
}

/// Asserts that an input of a device other than `victims` settles, and that the next cycle is bound.
#[track_caller]
fn assert_rounds_continue(simulation: &mut Simulation, victims: &[NodeId]) {
    let client = find_other_node(simulation, victims);
    simulation.submit_input(client, &[2.0]).unwrap();
    assert_total(simulation, 0..NODE_COUNT, f64::from(NODE_COUNT + 1));
    simulation.run_until(PERIOD_S + SETTLE_S);
    assert!(simulation.get_mesh().get_nodes().all(|node| has_binding_answers(simulation, node)));
}

#[test]
fn another_site_takes_over_from_one_with_three_full_disks() {
    for (site_index, range) in [(0, 0..3), (0, 2..5), (1, 2..5)] {
        let mut simulation = start_settled_mesh(&create_dense_ring(NODE_COUNT));
        let victims = &list_site_members(&simulation, site_index)[range];
        inject_fault(&mut simulation, FaultKind::FailingWrites, victims, 2.0 * PERIOD_S);
        assert_rounds_continue(&mut simulation, victims);
    }
}

#[test]
fn another_site_takes_over_from_one_with_three_slow_disks() {
    let mut simulation = start_settled_mesh(&create_dense_ring(NODE_COUNT));
    let victims = &list_site_members(&simulation, 0)[2..];
    victims.iter().for_each(|node| simulation.set_write_delay(*node, 20.0));
    assert_rounds_continue(&mut simulation, victims);
}

#[test]
fn a_site_with_slow_disks_keeps_working_if_only_one_other_is_left() {
    let mut simulation = start_settled_mesh(&create_dense_ring(NODE_COUNT));
    for site_index in [0, 1] {
        for node in &list_site_members(&simulation, site_index)[2..] {
            simulation.set_write_delay(*node, 7.0);
        }
    }
    simulation.run_until(2.0 * PERIOD_S - 1.0);
    assert!(simulation.get_mesh().get_nodes().all(|node| has_binding_answers(&simulation, node)));
}

#[test]
fn council_members_whose_disks_fill_one_after_another_are_replaced() {
    let mut scenario = create_dense_ring(NODE_COUNT);
    scenario.deployment.workflow.policy.period = std::time::Duration::from_secs(60);
    let mut simulation = start_settled_mesh(&scenario);
    let victims = simulation.get_mesh().get_first_configuration().council.members[10..].to_vec();
    let observer = find_other_node(&simulation, &victims);
    for pair in victims.chunks(2) {
        inject_fault(&mut simulation, FaultKind::FailingWrites, pair, 3600.0);
        simulation.run_for(240.0);
        assert!(has_binding_answers(&simulation, observer));
    }
    let configuration = simulation.get_status(observer).unwrap().configuration;
    simulation.run_for(180.0);
    assert_eq!(simulation.get_status(observer).unwrap().configuration, configuration);
}

#[test]
fn the_status_of_a_proposer_names_the_members_that_cannot_write() {
    let mut simulation = start_settled_mesh(&create_dense_ring(12));
    let members = list_site_members(&simulation, 0);
    let mut victims = members[7..].to_vec();
    victims.sort_unstable();
    inject_fault(&mut simulation, FaultKind::FailingWrites, &victims, 60.0);
    simulation.submit_input(members[1], &[2.0]).unwrap();
    simulation.run_for(59.0);
    assert_eq!(simulation.get_status(members[0]).unwrap().members_with_disk_faults, victims);
    assert_total(&mut simulation, 0..12, 13.0);
    assert_eq!(simulation.get_status(members[0]).unwrap().members_with_disk_faults, []);
}

#[test]
fn members_that_cannot_write_still_count_toward_the_quorum() {
    let mut simulation = start_settled_mesh(&create_dense_ring(30));
    let mesh = simulation.get_mesh().clone();
    let configuration = mesh.get_first_configuration();
    let is_victim = |node: &NodeId| configuration.has_member(*node) && !configuration.council.contains(*node);
    let candidates = configuration.council.members[12..].iter().copied();
    let victims = Vec::from_iter(candidates.chain(mesh.get_nodes().filter(is_victim)).take(11));
    assert_eq!(victims.len(), 11);
    inject_fault(&mut simulation, FaultKind::FailingWrites, &victims, 5.0 * PERIOD_S);
    let observer = find_other_node(&simulation, &victims);
    for cycle in 1..5 {
        simulation.run_until(f64::from(cycle + 1) * PERIOD_S - 1.0);
        assert!(has_binding_answers(&simulation, observer), "cycle {cycle}");
    }
}
