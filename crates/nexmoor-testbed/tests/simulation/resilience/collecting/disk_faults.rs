//! Members whose writes fail or take long keep running, and must hold up no more than dead ones.

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Committee;
use nexmoor_core::wire::Item;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::super::{PERIOD_S, assert_total, generate_with, has_binding_answers, start_settled_mesh};
use super::{create_dense_ring, list_site_members};
use crate::schedules::{SETTLE_S, clear_edits, drop_items, inject_fault};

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

/// Every quorum of the council needs one of the six slow disks, while 32 other devices could take their seats.
#[test]
#[should_panic(expected = "the slow disks delay the binding round")]
fn known_issue_council_members_with_slow_disks_are_not_replaced() {
    let mut simulation = start_settled_mesh(&create_dense_ring(NODE_COUNT));
    let victims = simulation.get_mesh().get_first_configuration().council.members[10..].to_vec();
    victims.iter().for_each(|node| simulation.set_write_delay(*node, 20.0));
    simulation.run_until(3.0 * PERIOD_S);
    let window_s = simulation.get_mesh().get_policy().input_window.as_secs_f64();
    simulation.run_for(window_s + SETTLE_S);
    let observer = find_other_node(&simulation, &victims);
    assert!(has_binding_answers(&simulation, observer), "the slow disks delay the binding round");
}

#[test]
fn council_members_whose_disks_fill_one_after_another_are_replaced() {
    fill_council_disks(create_dense_ring(NODE_COUNT));
}

/// Without replicas no round settles while a device is absent, so the members stay present.
#[test]
fn council_members_with_full_disks_are_replaced_without_replicas() {
    let mut scenario = create_dense_ring(NODE_COUNT);
    scenario.deployment.workflow.policy.input_replicas = 0;
    fill_council_disks(scenario);
}

/// Fills the disks of six council members, two at a time, and asserts that the rounds go on with steady committees.
fn fill_council_disks(mut scenario: Scenario) {
    scenario.deployment.workflow.policy.period = std::time::Duration::from_secs(60);
    let mut simulation = start_settled_mesh(&scenario);
    let victims = simulation.get_mesh().get_first_configuration().council.members[10..].to_vec();
    let observer = find_other_node(&simulation, &victims);
    for pair in victims.chunks(2) {
        inject_fault(&mut simulation, FaultKind::FailingWrites, pair, 3600.0);
        simulation.run_for(240.0);
        assert!(has_binding_answers(&simulation, observer), "the full disks stop the binding rounds");
    }
    let configuration = simulation.get_status(observer).unwrap().configuration;
    simulation.run_for(180.0);
    assert_eq!(simulation.get_status(observer).unwrap().configuration, configuration);
}

#[test]
fn an_iteration_settles_after_the_writes_of_three_root_members_hang() {
    let options = GenerateOptions {
        cycle_count: 4,
        cycle_duration_s: 120.0,
        corrupt_fraction: Some(0.0),
        ..GenerateOptions::new(Kind::Valley, 40, 1)
    };
    let scenario =
        generate_with(options, &[("groundwater.method", "jacobi"), ("groundwater.unit", "device")]);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(119.0);
    let members = simulation.get_mesh().get_first_configuration().roots[0].members.clone();
    assert!(has_binding_answers(&simulation, members[0]));
    members[1..4].iter().for_each(|node| simulation.set_write_delay(*node, 3600.0));
    for cycle in 2..4 {
        simulation.run_until(f64::from(cycle) * 120.0 + 119.0);
        assert!(has_binding_answers(&simulation, members[0]), "cycle {cycle}");
    }
}

/// Returns the time from the wipe of the first proposer, at the end of the input window, to a binding answer.
fn measure_binding_time_after_wipe(seed: u64) -> f64 {
    let mut simulation = Simulation::new(&create_dense_ring(15), seed).unwrap();
    let mesh = simulation.get_mesh().clone();
    let proposer = mesh.get_first_configuration().list_proposers()[0];
    let wipe_s = PERIOD_S + mesh.get_policy().input_window.as_secs_f64();
    simulation.run_until(wipe_s - 0.01);
    // The records from the end of the window could reach the new boot, which would then repeat no poll.
    drop_items(&mut simulation, |item| matches!(item, Item::Record { .. }));
    simulation.run_until(wipe_s);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[proposer], 0.1);
    inject_fault(&mut simulation, FaultKind::FailingWrites, &[proposer], PERIOD_S);
    simulation.run_for(0.2);
    assert!(simulation.wait_until(SETTLE_S, |mesh| mesh.get_status(proposer).unwrap().round.0 > 0));
    clear_edits(&mut simulation);
    let observer = find_other_node(&simulation, &[proposer]);
    assert!(simulation.wait_until(SETTLE_S, |mesh| has_binding_answers(mesh, observer)), "seed {seed}");
    simulation.get_time_s() - wipe_s
}

#[test]
fn a_proposer_on_an_empty_and_full_disk_catches_up_when_it_repeats_its_poll() {
    let mut times_s = [1, 2, 3, 4, 5].map(measure_binding_time_after_wipe);
    times_s.sort_by(f64::total_cmp);
    // The median is 10 s if only the repeated request for a batch is answered.
    assert!(times_s[2] < 6.5, "the binding answers took {times_s:.1?} s");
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

/// Returns a mesh with a period of 60 s that has replaced six council members with full disks, and those devices.
fn start_with_replaced_members() -> (Simulation, Vec<NodeId>) {
    let mut scenario = create_dense_ring(NODE_COUNT);
    scenario.deployment.workflow.policy.period = std::time::Duration::from_secs(60);
    let mut simulation = start_settled_mesh(&scenario);
    let victims = simulation.get_mesh().get_first_configuration().council.members[10..].to_vec();
    for group in victims.chunks(3) {
        let duration_s = 1800.0 - simulation.get_time_s();
        inject_fault(&mut simulation, FaultKind::FailingWrites, group, duration_s);
        simulation.run_for(180.0);
    }
    assert!(victims.iter().all(|node| !get_council(&simulation).contains(*node)));
    (simulation, victims)
}

fn find_observer(simulation: &Simulation) -> NodeId {
    simulation.get_mesh().get_first_configuration().council.members[0]
}

fn get_council(simulation: &Simulation) -> Committee {
    simulation.get_status(find_observer(simulation)).unwrap().configuration.council.clone()
}

/// Cuts off 11 devices for one cycle. Together with `victims`, those leave no quorum.
fn break_quorum(simulation: &mut Simulation, victims: &[NodeId]) {
    let configuration = simulation.get_status(find_observer(simulation)).unwrap().configuration;
    let mut nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    nodes.retain(|node| !victims.contains(node) && !configuration.council.contains(*node));
    nodes.sort_by_key(|node| configuration.has_member(*node));
    inject_fault(simulation, FaultKind::Pause, &nodes[..11], 60.0);
    simulation.run_for(60.0);
}

#[track_caller]
fn assert_bound_cycles(simulation: &mut Simulation, cycle_count: usize) {
    for _ in 0..cycle_count {
        simulation.run_until((simulation.get_time_s() / 60.0).floor() * 60.0 + 119.0);
        let (time_s, council) = (simulation.get_time_s(), get_council(simulation));
        assert!(has_binding_answers(simulation, find_observer(simulation)), "at {time_s} s, {council:?}");
    }
}

#[test]
fn replaced_members_return_only_once_they_can_write() {
    for is_restart in [true, false] {
        let (mut simulation, victims) = start_with_replaced_members();
        match is_restart {
            true => inject_fault(&mut simulation, FaultKind::Crash, &victims, 1.0),
            false => break_quorum(&mut simulation, &victims),
        }
        assert_bound_cycles(&mut simulation, 5);
        simulation.run_until(1800.0);
        assert_bound_cycles(&mut simulation, 3);
        assert_eq!(get_council(&simulation), simulation.get_mesh().get_first_configuration().council);
    }
}

#[test]
fn devices_that_cannot_write_do_not_keep_the_seats_of_dead_members() {
    let (mut simulation, victims) = start_with_replaced_members();
    break_quorum(&mut simulation, &victims);
    for _ in 0..4 {
        let mut members = get_council(&simulation).members;
        members.retain(|node| !victims.contains(node));
        inject_fault(&mut simulation, FaultKind::Crash, &members[members.len() - 2..], 3600.0);
        simulation.run_for(60.0);
        assert_bound_cycles(&mut simulation, 3);
    }
}
