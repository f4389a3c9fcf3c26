//! A device that restarts gets the cycle's binding answer, whatever its collecting site has missed or lost.

use nexmoor_core::wire::{Item, Message};
use nexmoor_core::{Answer, NodeId, Reason};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology};
use nexmoor_testbed::simulator::{Role, Simulation};

use super::super::{
    GROUNDWATER, PERIOD_S, SHARE, WINDOW_S, create_ring, generate_with, has_binding_answers,
    start_settled_mesh,
};
use super::{create_dense_ring, list_site_members};
use crate::schedules::{SETTLE_S, acknowledge_input, edit_messages, inject_fault};

fn restart_nodes(simulation: &mut Simulation, nodes: &[NodeId]) {
    inject_fault(simulation, FaultKind::Crash, nodes, 0.5);
    simulation.run_for(1.0);
}

#[track_caller]
fn assert_binding_answers(simulation: &mut Simulation, nodes: &[NodeId]) {
    assert!(
        simulation.wait_until(SETTLE_S, |mesh| nodes.iter().all(|node| has_binding_answers(mesh, *node)))
    );
}

#[test]
fn site_members_that_have_missed_the_binding_round_get_its_answer() {
    for (node_count, victim_count, has_later_round) in [(12, 3, false), (12, 3, true), (40, 5, true)] {
        let mut simulation = start_settled_mesh(&create_dense_ring(node_count));
        let victims = &list_site_members(&simulation, 0)[..victim_count];
        let client = simulation.get_mesh().get_nodes().find(|node| !victims.contains(node)).unwrap();
        simulation.run_until(PERIOD_S - 2.0);
        inject_fault(&mut simulation, FaultKind::Crash, victims, 80.0);
        simulation.run_until(PERIOD_S + 55.0);
        assert!(has_binding_answers(&simulation, client));
        if has_later_round {
            acknowledge_input(&mut simulation, client, 2.0);
        }
        simulation.run_until(PERIOD_S + 78.0);
        assert_binding_answers(&mut simulation, victims);
    }
}

#[test]
fn a_site_that_cannot_sign_passes_a_fetch_on() {
    let mut simulation = start_settled_mesh(&create_dense_ring(40));
    let members = list_site_members(&simulation, 0);
    inject_fault(&mut simulation, FaultKind::Crash, &members[2..], PERIOD_S);
    simulation.submit_input(members[0], &[2.0]).unwrap();
    simulation.run_for(4.0 * SETTLE_S);
    let configuration = simulation.get_mesh().get_first_configuration().clone();
    let device = simulation.get_mesh().get_nodes().find(|node| !configuration.has_member(*node)).unwrap();
    restart_nodes(&mut simulation, &[device]);
    assert_binding_answers(&mut simulation, &[device]);
}

/// Returns a mesh whose devices all iterate for the binding round.
fn start_iterating_mesh() -> Simulation {
    start_iteration(1)
}

fn start_iteration(seed: u64) -> Simulation {
    let options = GenerateOptions {
        cycle_count: 1,
        input_window_s: 5.0,
        corrupt_fraction: Some(0.0),
        ..GenerateOptions::new(Kind::Calm, 36, 1)
    };
    let scenario =
        generate_with(options, &[("groundwater.method", "jacobi"), ("groundwater.unit", "device")]);
    let mut simulation = Simulation::new(&scenario, seed).unwrap();
    let is_iterating = |mesh: &Simulation, node: NodeId| {
        get_binding_answer(mesh, node, GROUNDWATER)
            .is_some_and(|answer| answer.reason == Some(Reason::InProgress))
    };
    assert!(
        simulation.wait_until(60.0, |mesh| mesh.get_mesh().get_nodes().all(|node| is_iterating(mesh, node)))
    );
    simulation
}

/// Returns a mesh that has settled a binding round with an iteration.
fn start_jacobi_mesh() -> Simulation {
    finish_iteration(start_iterating_mesh())
}

fn finish_iteration(mut simulation: Simulation) -> Simulation {
    simulation.run_until(60.0);
    simulation.abandon_submissions();
    assert!(simulation.get_mesh().get_nodes().all(|node| has_binding_answers(&simulation, node)));
    simulation
}

#[test]
fn restarted_signers_fetch_the_values_of_an_iteration() {
    let mut simulation = start_jacobi_mesh();
    for member in list_site_members(&simulation, 0) {
        restart_nodes(&mut simulation, &[member]);
        assert_binding_answers(&mut simulation, &[member]);
    }
}

fn get_binding_answer(simulation: &Simulation, node: NodeId, stage_index: usize) -> Option<Answer> {
    simulation.get_agent(node)?.get_binding_answers().get(stage_index).cloned()
}

#[test]
fn an_iteration_outlives_the_restart_of_its_whole_site() {
    let mut simulation = start_jacobi_mesh();
    let members = list_site_members(&simulation, 0);
    let get_answers =
        |mesh: &Simulation| [SHARE, GROUNDWATER].map(|index| get_binding_answer(mesh, members[0], index));
    let expected = get_answers(&simulation);
    restart_nodes(&mut simulation, &members);
    assert!(simulation.wait_until(SETTLE_S, |mesh| get_answers(mesh) == expected));
    assert!(simulation.wait_until(SETTLE_S, Simulation::is_mesh_settled));
}

/// Returns a mesh that has settled a binding round with the solver `method`, and stays connected without its collecting site.
fn start_dense_mesh(method: &str, seed: u64) -> Simulation {
    finish_iteration(create_dense_mesh(method, seed))
}

fn create_dense_mesh(method: &str, seed: u64) -> Simulation {
    let options = GenerateOptions {
        topology: Some(Topology::Dense),
        cycle_count: 1,
        ..GenerateOptions::new(Kind::Calm, 40, 1)
    };
    let scenario = generate_with(options, &[("groundwater.method", method)]);
    Simulation::new(&scenario, seed).unwrap()
}

/// Crashes a whole site after a binding iteration, and restarts another device. With `is_site_replaced`, a round replaces
/// the dead members before that restart.
fn check_restart_after_site_failure(seed: u64, is_site_replaced: bool) {
    let mut simulation = start_dense_mesh("block_jacobi", seed);
    let (mesh, members) = (simulation.get_mesh().clone(), list_site_members(&simulation, 0));
    let device = mesh.get_nodes().find(|node| !mesh.get_first_configuration().has_member(*node)).unwrap();
    let get_answer = |mesh: &Simulation, stage_index| get_binding_answer(mesh, device, stage_index);
    let (expected, expected_heads) = (get_answer(&simulation, SHARE), get_answer(&simulation, GROUNDWATER));
    inject_fault(&mut simulation, FaultKind::Crash, &members, PERIOD_S);
    if is_site_replaced {
        simulation.update_agent(device, |agent, now| agent.request_fresh_round(now));
        simulation.run_for(4.0 * SETTLE_S);
    }
    restart_nodes(&mut simulation, &[device]);
    let has_allocation = simulation.wait_until(SETTLE_S, |mesh| get_answer(mesh, SHARE) == expected);
    assert!(has_allocation, "the binding allocation is late with seed {seed}");
    assert_eq!(get_answer(&simulation, GROUNDWATER), expected_heads, "seed {seed}");
    let live_nodes = Vec::from_iter(mesh.get_nodes().filter(|node| !members.contains(node)));
    assert!(simulation.wait_until(SETTLE_S, |mesh| live_nodes.iter().all(|node| mesh.is_settled(*node))));
}

#[test]
fn an_iteration_outlives_the_death_of_its_whole_site() {
    check_restart_after_site_failure(1, true);
}

/// The leader of the first site alters each copy of the iteration's values that it serves.
#[test]
fn a_false_copy_of_the_details_is_replaced_by_that_of_another_member() {
    use nexmoor_core::wire::{Envelope, Item, Message};

    let mut simulation = create_dense_mesh("block_jacobi", 1);
    simulation.run_for(1.0);
    let (mesh, members) = (simulation.get_mesh().clone(), list_site_members(&simulation, 0));
    crate::schedules::edit_messages(&mut simulation, [members[0]], |message| {
        if let Message::Routed(Envelope { item: Item::Details(_, _, details), trail, .. }) = message
            && trail.is_empty()
        {
            for detail in details.values_mut().map(std::sync::Arc::make_mut) {
                detail.reals.iter_mut().for_each(|value| *value += 1.0);
                detail.bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1);
            }
        }
        true
    });
    let mut simulation = finish_iteration(simulation);
    let device = mesh.get_nodes().find(|node| !mesh.get_first_configuration().has_member(*node)).unwrap();
    let expected_heads = get_binding_answer(&simulation, device, GROUNDWATER);
    inject_fault(&mut simulation, FaultKind::Crash, &members, PERIOD_S);
    restart_nodes(&mut simulation, &[device]);
    assert!(
        simulation
            .wait_until(SETTLE_S, |mesh| get_binding_answer(mesh, device, GROUNDWATER) == expected_heads)
    );
}

#[test]
fn a_device_that_restarts_as_its_whole_site_dies_gets_its_binding_answers() {
    (1..=8).for_each(|seed| check_restart_after_site_failure(seed, false));
}

/// Wipes the disks of a whole site after a binding iteration.
fn check_recovery_after_site_wipe(seed: u64) {
    let mut simulation = finish_iteration(start_iteration(seed));
    let members = list_site_members(&simulation, 0);
    let get_answer = |mesh: &Simulation, stage_index| get_binding_answer(mesh, members[0], stage_index);
    let (expected, expected_heads) = (get_answer(&simulation, SHARE), get_answer(&simulation, GROUNDWATER));
    inject_fault(&mut simulation, FaultKind::WipeDisk, &members, 0.5);
    simulation.run_for(1.0);
    let has_allocation = simulation.wait_until(SETTLE_S, |mesh| get_answer(mesh, SHARE) == expected);
    assert!(has_allocation, "the binding allocation is late with seed {seed}");
    assert_eq!(get_answer(&simulation, GROUNDWATER), expected_heads, "seed {seed}");
    assert!(
        simulation.wait_until(SETTLE_S, Simulation::is_mesh_settled),
        "the mesh settles late with seed {seed}"
    );
}

#[test]
fn an_iteration_outlives_the_disks_of_its_whole_site() {
    (1..=16).for_each(check_recovery_after_site_wipe);
}

/// The first member leads the round and its release. Its outcomes and announcements are lost, and it then dies or goes on.
#[test]
fn a_decided_round_reaches_the_devices_although_its_leader_sends_no_outcome() {
    for is_killed in [true, false] {
        let mut simulation = start_settled_mesh(&create_ring(7));
        let mesh = simulation.get_mesh().clone();
        let leader = mesh.get_first_configuration().regions[0].list_members()[0];
        edit_messages(&mut simulation, [leader], |message| match message {
            Message::Routed(envelope) => !matches!(envelope.item, Item::Outcome(_)),
            _ => !matches!(message, Message::Announcement(_)),
        });
        simulation.run_until(PERIOD_S + WINDOW_S);
        assert!(simulation.wait_until(SETTLE_S, |mesh| has_binding_answers(mesh, leader)));
        if is_killed {
            inject_fault(&mut simulation, FaultKind::Crash, &[leader], PERIOD_S);
        }
        // No time is promised while a leader stays corrupt.
        simulation.run_for(if is_killed { SETTLE_S } else { 2.0 * SETTLE_S });
        let unbound =
            mesh.get_nodes().filter(|node| *node != leader && !has_binding_answers(&simulation, *node));
        assert_eq!(Vec::from_iter(unbound), [], "is_killed: {is_killed}");
    }
}

/// Only the leading proposer runs the stages of a replaced binding round again, and it has lost that decision.
#[test]
fn a_proposer_that_lacks_the_binding_decision_runs_its_stages_after_a_power_failure() {
    let scenario = generate_with(GenerateOptions::new(Kind::Calm, 40, 5), &[]);
    let mut simulation = start_settled_mesh(&scenario);
    let mesh = simulation.get_mesh().clone();
    let (nodes, proposers) =
        (Vec::from_iter(mesh.get_nodes()), mesh.get_first_configuration().list_proposers());
    assert!(!mesh.get_first_configuration().regions[0].contains(proposers[1]));
    simulation.submit_input(scenario.readings[0].node, &scenario.readings[1].values).unwrap();
    simulation.run_for(SETTLE_S);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &proposers[1..2], 0.5);
    simulation.run_for(SETTLE_S);
    restart_nodes(&mut simulation, &nodes);
    inject_fault(&mut simulation, FaultKind::Crash, &proposers[..1], PERIOD_S);
    assert!(simulation.wait_until(SETTLE_S, |mesh| mesh.is_settled(proposers[1])));
    let is_bound = simulation.wait_until(SETTLE_S, |mesh| has_binding_answers(mesh, proposers[1]));
    assert!(is_bound, "{:?}", simulation.get_agent(proposers[1]).unwrap().get_binding_answers());
}

#[test]
fn the_binding_heads_of_an_iteration_return_after_a_power_failure() {
    let scenario =
        generate_with(GenerateOptions::new(Kind::Calm, 8, 1), &[("groundwater.method", "block_jacobi")]);
    let mut simulation = start_settled_mesh(&scenario);
    restart_nodes(&mut simulation, &Vec::from_iter((0..8).map(NodeId)));
    simulation.run_for(SETTLE_S);
    assert_eq!(simulation.get_agent(NodeId(0)).unwrap().get_binding_answers()[SHARE].reason, None);
    assert!(has_binding_answers(&simulation, NodeId(0)), "the binding heads have not returned");
}

#[test]
fn a_replaced_binding_round_has_the_same_heads_after_a_power_failure() {
    let mut simulation = start_jacobi_mesh();
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    let list_answers = |mesh: &Simulation| {
        Vec::from_iter(nodes.iter().map(|node| mesh.get_agent(*node).unwrap().get_binding_answers().to_vec()))
    };
    let mut expected = list_answers(&simulation);
    simulation.submit_input(NodeId(0), &[0.25, 1.0, 0.0, 2.0]).unwrap();
    expected[0].iter_mut().for_each(|answer| answer.is_input_outdated = true);
    simulation.run_for(2.0 * SETTLE_S);
    restart_nodes(&mut simulation, &nodes);
    assert_binding_answers(&mut simulation, &nodes);
    assert_eq!(list_answers(&simulation), expected);
}

#[test]
fn the_binding_iteration_resumes_after_a_power_failure() {
    let mut simulation = start_iterating_mesh();
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    restart_nodes(&mut simulation, &nodes);
    assert_binding_answers(&mut simulation, &nodes);
}

/// The boot of device 0 needs a new input snapshot, which must not end the binding iteration.
#[test]
fn the_binding_iteration_outlives_a_power_failure_with_a_new_input() {
    let mut simulation = start_iterating_mesh();
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    simulation.submit_input(NodeId(0), &[0.25, 1.0, 0.0, 2.0]).unwrap();
    simulation.run_for(0.1);
    restart_nodes(&mut simulation, &nodes);
    simulation.run_for(2.0 * SETTLE_S);
    assert_eq!(get_binding_answer(&simulation, NodeId(0), SHARE).unwrap().reason, None);
    assert!(has_binding_answers(&simulation, NodeId(0)), "the binding heads are in progress");
}

/// `direct` is the control, since any site can compute its values again.
#[test]
fn the_allocation_returns_in_time_after_a_power_failure_without_the_collecting_site() {
    for method in ["direct", "block_jacobi"] {
        let mut simulation = start_dense_mesh(method, 2);
        let members = list_site_members(&simulation, 0);
        let others = Vec::from_iter(simulation.get_mesh().get_nodes().filter(|node| !members.contains(node)));
        let list_allocations = |mesh: &Simulation| {
            Vec::from_iter(others.iter().map(|node| get_binding_answer(mesh, *node, SHARE)))
        };
        let expected = list_allocations(&simulation);
        inject_fault(&mut simulation, FaultKind::Crash, &members, PERIOD_S);
        restart_nodes(&mut simulation, &others);
        let has_allocations = simulation.wait_until(SETTLE_S, |mesh| list_allocations(mesh) == expected);
        assert!(has_allocations, "the binding allocation is late with {method}");
    }
}

#[test]
fn the_binding_heads_return_with_a_collecting_site_that_boots_late() {
    let mut simulation = start_dense_mesh("block_jacobi", 1);
    let members = list_site_members(&simulation, 0);
    let others = Vec::from_iter(simulation.get_mesh().get_nodes().filter(|node| !members.contains(node)));
    simulation.submit_input(NodeId(0), &[0.25, 1.0, 0.0, 2.0]).unwrap();
    simulation.run_for(2.0 * SETTLE_S);
    inject_fault(&mut simulation, FaultKind::Crash, &members, 70.0);
    restart_nodes(&mut simulation, &others);
    simulation.run_for(70.0);
    assert_binding_answers(&mut simulation, &members);
    let has_heads = |mesh: &Simulation| others.iter().all(|node| has_binding_answers(mesh, *node));
    assert!(simulation.wait_until(SETTLE_S, has_heads), "the binding heads were not fetched again");
}

/// Crashes three followers of the first root, which can then endorse a proposal but has no quorum. Returns the live devices.
fn crash_root_followers(simulation: &mut Simulation) -> Vec<NodeId> {
    let mesh = simulation.get_mesh().clone();
    let followers = &mesh.get_first_configuration().roots[0].members[5..];
    inject_fault(simulation, FaultKind::Crash, followers, 2.0 * PERIOD_S);
    mesh.get_nodes().filter(|node| !followers.contains(node)).collect()
}

#[test]
fn an_iteration_is_concluded_if_the_endorsing_root_lacks_its_quorum() {
    let options = GenerateOptions {
        topology: Some(Topology::Dense),
        cycle_count: 2,
        input_window_s: WINDOW_S,
        corrupt_fraction: Some(0.0),
        ..GenerateOptions::new(Kind::Calm, 30, 1)
    };
    let mut simulation =
        start_settled_mesh(&generate_with(options, &[("groundwater.method", "block_jacobi")]));
    simulation.run_until(PERIOD_S - 30.0);
    let live_nodes = crash_root_followers(&mut simulation);
    simulation.run_until(PERIOD_S + WINDOW_S);
    assert_binding_answers(&mut simulation, &live_nodes);
}

#[test]
fn the_binding_iteration_outlives_the_quorum_of_its_root() {
    let mut simulation = start_iterating_mesh();
    let proposer = simulation.find_leader(Role::Proposer);
    crash_root_followers(&mut simulation);
    simulation.run_for(2.0 * SETTLE_S);
    assert_eq!(get_binding_answer(&simulation, proposer, SHARE).unwrap().reason, None);
    assert!(has_binding_answers(&simulation, proposer), "the binding heads are in progress");
}

#[test]
fn a_root_that_loses_its_quorum_does_not_hold_back_the_latest_heads() {
    let mut simulation = start_iterating_mesh();
    let client = crash_root_followers(&mut simulation)[0];
    simulation.submit_input(client, &[0.25, 1.0, 0.0, 2.0]).unwrap();
    assert!(simulation.wait_until(100.0, |mesh| mesh.is_settled(client)), "the latest heads are partial");
}
