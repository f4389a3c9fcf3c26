//! A device that first starts after the log's first round votes at once, and a copied token or an empty disk does not.

use nexmoor_core::NodeId;
use nexmoor_core::wire::Item;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use super::PERMANENT_S;
use crate::schedules::{SETTLE_S, acknowledge_input, drop_items, get_total, inject_fault, isolate_nodes};
use crate::support::{create_ring, create_scenario};

#[test]
fn devices_that_start_after_a_failure_restore_the_quorum() {
    for (node_count, early_count) in [(5, 4), (6, 4), (9, 6)] {
        let scenario = create_ring(node_count)
            .add_readings(0, |_| vec![1.0])
            .add_fault(FaultKind::Crash, early_count..node_count, -1e3, 100.0)
            .add_fault(FaultKind::Crash, [0], 90.0, Fault::NEVER_S);
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        simulation.run_until(89.0);
        assert_eq!(get_total(&simulation, NodeId(1)), Some(early_count.into()));
        assert_eq!(simulation.get_stored_state(NodeId(early_count)), None);
        simulation.run_until(101.0);
        acknowledge_input(&mut simulation, NodeId(1), 2.0);
    }
}

/// Installs `nodes` again with copies of their tokens. They start after 5 s.
fn reinstall_devices(simulation: &mut Simulation, nodes: &[NodeId]) {
    inject_fault(simulation, FaultKind::Crash, nodes, 5.0);
    simulation.run_for(1.0);
    nodes.iter().for_each(|node| simulation.reinstall_device(*node));
    simulation.run_for(4.1);
}

fn start_mesh(scenario: Scenario, seed: u64) -> Simulation {
    let options = SimulationOptions { panics_on_violation: false, ..SimulationOptions::new(seed) };
    let mut simulation = Simulation::with_options(&scenario.add_readings(0, |_| vec![1.0]), options).unwrap();
    simulation.run_until(20.0);
    assert!(simulation.is_mesh_settled());
    simulation
}

/// Returns whether `node` settles on a new input within four times the promised time.
fn settles_new_input(simulation: &mut Simulation, node: NodeId) -> bool {
    simulation.submit_input(node, &[3.0]).unwrap();
    simulation.wait_until(4.0 * SETTLE_S, |mesh| mesh.is_settled(node))
}

/// The remaining device has missed the round with the input 5, so the others would decide that round again.
#[test]
fn copied_tokens_do_not_vote_once_the_log_has_seen_their_devices() {
    for seed in 1..6 {
        let mut simulation = start_mesh(create_ring(10), seed);
        isolate_nodes(&mut simulation, &[NodeId(0)], 20.0);
        acknowledge_input(&mut simulation, NodeId(1), 5.0);
        simulation.run_until(36.0);
        reinstall_devices(&mut simulation, &Vec::from_iter((1..10).map(NodeId)));
        assert!(!settles_new_input(&mut simulation, NodeId(2)), "seed {seed}");
    }
}

/// See `journal/bugs/rounds/K-A3.md`.
#[test]
#[should_panic(expected = "the copies have founded a second log")]
fn known_issue_copied_tokens_found_no_log_while_every_intact_device_is_off() {
    let mut simulation = start_mesh(create_ring(10), 1);
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(0)], PERMANENT_S);
    reinstall_devices(&mut simulation, &Vec::from_iter((1..10).map(NodeId)));
    assert!(!settles_new_input(&mut simulation, NodeId(2)), "the copies have founded a second log");
}

/// Device 0 has only the decision that device 1 has sent it, so neither remembers the votes in the next round.
#[test]
fn two_empty_disks_of_two_decide_no_round() {
    let mut simulation = start_mesh(create_scenario(2, [(0, 1)]), 1);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[NodeId(0)], 0.1);
    simulation.run_for(0.101);
    drop_items(&mut simulation, |item| matches!(item, Item::Vote(_)));
    simulation.run_for(SETTLE_S);
    let round = simulation.get_status(NodeId(1)).unwrap().round;
    assert_eq!(simulation.get_status(NodeId(0)).unwrap().round, round);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[NodeId(1)], 0.1);
    drop_items(&mut simulation, |_| false);
    simulation.run_for(4.0 * SETTLE_S);
    assert_eq!(simulation.get_status(NodeId(0)).unwrap().round, round);
}

/// See `journal/bugs/rounds/K-B2.md`.
#[test]
#[should_panic(expected = "a round was decided again")]
fn known_issue_an_empty_disk_and_an_old_one_of_two_decide_no_round_again() {
    let scenario = create_scenario(2, [(0, 1)]).add_fault(FaultKind::WipeDisk, [0], 40.0, 41.0).add_fault(
        FaultKind::StaleDisk { snapshot_at_s: 19.0 },
        [1],
        40.0,
        41.0,
    );
    let mut simulation = start_mesh(scenario, 1);
    acknowledge_input(&mut simulation, NodeId(0), 5.0);
    let round = simulation.get_status(NodeId(0)).unwrap().round;
    simulation.run_until(41.1);
    let is_repeated =
        |mesh: &Simulation| mesh.is_settled(NodeId(0)) && mesh.get_status(NodeId(0)).unwrap().round <= round;
    assert!(!simulation.wait_until(SETTLE_S, is_repeated), "a round was decided again");
}
