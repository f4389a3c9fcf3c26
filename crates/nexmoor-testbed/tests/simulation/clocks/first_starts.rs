//! An empty disk votes only if the operator's start lists it or its device as late, or once a decision holds its boot.

use nexmoor_core::NodeId;
use nexmoor_core::founding::StartRefusal;
use nexmoor_plan::NewEpoch;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

use super::PERMANENT_S;
use crate::schedules::{SETTLE_S, acknowledge_input, get_total, inject_fault, isolate_nodes};
use crate::support::{create_ring, create_scenario};

/// Submits a new epoch at device 1, which the operator then starts, and waits until that device has caught up under it.
fn start_epoch(simulation: &mut Simulation, scenario: &Scenario) {
    let mut deployment = scenario.deployment.clone();
    let is_off = |node: &NodeId| simulation.get_agent(*node).is_none();
    let lost = simulation.get_mesh().get_nodes().filter(is_off).map(|node| node.0.to_string()).collect();
    deployment.new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost });
    simulation.plan_update(&deployment, &[]).unwrap();
    simulation.submit_manifest(NodeId(1), 2).unwrap().unwrap();
    assert!(simulation.wait_until(10.0 * SETTLE_S, |mesh| {
        mesh.get_manifest_version(NodeId(1)) == 2 && !mesh.get_status(NodeId(1)).unwrap().is_catching_up
    }));
}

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

#[test]
fn a_late_device_replaces_a_listed_one_that_fails_before_the_first_round() {
    let scenario = create_ring(5).add_readings(0, |_| vec![1.0]).add_fault(FaultKind::Crash, [4], -1e3, 60.0);
    let options = SimulationOptions { starts_mesh: false, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&scenario, options).unwrap();
    simulation.run_until(2.0);
    simulation.start_mesh(NodeId(1)).unwrap();
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(0)], PERMANENT_S);
    simulation.run_until(59.0);
    assert!(simulation.get_status(NodeId(1)).unwrap().is_catching_up);
    simulation.run_until(61.0);
    acknowledge_input(&mut simulation, NodeId(1), 2.0);
}

#[test]
fn members_that_restart_during_the_start_vote() {
    let options = SimulationOptions { starts_mesh: false, ..SimulationOptions::new(1) };
    let mut simulation =
        Simulation::with_options(&create_ring(5).add_readings(0, |_| vec![1.0]), options).unwrap();
    simulation.run_until(2.0);
    simulation.start_mesh(NodeId(1)).unwrap();
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(3), NodeId(4)], 1.0);
    simulation.run_for(4.0 * SETTLE_S);
    assert!(!simulation.get_status(NodeId(1)).unwrap().is_catching_up, "no round has run");
}

/// A poll without a start has stored the nonces of devices 0 and 1, whose disks are copied then. The start lists their next boots,
/// so the copies count as empty disks, and leave device 2 without a quorum.
#[test]
fn a_disk_copy_from_a_boot_that_the_start_does_not_list_does_not_vote() {
    let scenario = create_scenario(3, [(0, 1), (0, 2), (1, 2)])
        .add_readings(0, |_| vec![1.0])
        .add_fault(FaultKind::Crash, 0..2, 21.0, 22.0)
        .add_fault(FaultKind::StaleDisk { snapshot_at_s: 20.0 }, 0..2, 100.0, 101.0);
    let options = SimulationOptions { starts_mesh: false, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&scenario, options).unwrap();
    simulation.run_until(2.0);
    simulation.update_agent(NodeId(0), nexmoor_core::Agent::start_disk_poll).unwrap();
    simulation.run_until(25.0);
    simulation.start_mesh(NodeId(2)).unwrap();
    simulation.run_for(SETTLE_S);
    acknowledge_input(&mut simulation, NodeId(2), 2.0);
    simulation.run_until(102.0);
    assert!(!settles_new_input(&mut simulation, NodeId(2)));
}

/// As above, but the start lists the boots whose disks were copied.
#[test]
fn a_disk_copy_from_before_the_signed_poll_does_not_vote() {
    let scenario = create_scenario(3, [(0, 1), (0, 2), (1, 2)]).add_readings(0, |_| vec![1.0]).add_fault(
        FaultKind::StaleDisk { snapshot_at_s: 20.0 },
        0..2,
        100.0,
        101.0,
    );
    let options = SimulationOptions { starts_mesh: false, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&scenario, options).unwrap();
    simulation.run_until(2.0);
    simulation.update_agent(NodeId(0), nexmoor_core::Agent::start_disk_poll).unwrap();
    simulation.run_until(25.0);
    simulation.start_mesh(NodeId(2)).unwrap();
    simulation.run_for(SETTLE_S);
    acknowledge_input(&mut simulation, NodeId(2), 2.0);
    simulation.run_until(102.0);
    assert!(!settles_new_input(&mut simulation, NodeId(2)), "the copies have voted");
}

/// Devices 4 and 5 are late. They decide a round with 0, 1 and 2, lose their disks, and then meet 3, which has missed that
/// round, and 2, which has been restored. Those four are a quorum, with too few early members.
#[test]
fn reinstalled_late_devices_decide_no_round_again() {
    let links = (0..6).flat_map(|second| (0..second).map(move |first| (first, second)));
    let scenario = create_scenario(6, links)
        .add_readings(0, |_| vec![1.0])
        .add_fault(FaultKind::Crash, 4..6, -1e3, 100.0)
        .add_fault(FaultKind::Crash, [3], 90.0, 150.0)
        .add_fault(FaultKind::Crash, 0..2, 140.0, Fault::NEVER_S)
        .add_fault(FaultKind::StaleDisk { snapshot_at_s: 95.0 }, [2], 140.0, 150.0)
        .add_fault(FaultKind::WipeDisk, 4..6, 140.0, 150.0);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(101.0);
    acknowledge_input(&mut simulation, NodeId(1), 5.0);
    simulation.run_until(151.0);
    assert!(!settles_new_input(&mut simulation, NodeId(3)));
}

/// The other disk may be an old copy, as in `an_empty_disk_and_an_old_one_of_two_decide_no_round_again`.
#[test]
#[should_panic(expected = "the mesh needs an epoch")]
fn known_issue_one_of_two_members_remembers_for_an_empty_one() {
    let mut simulation = start_mesh(create_scenario(2, [(0, 1)]), 1);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[NodeId(0)], 0.1);
    simulation.run_for(1.0);
    assert!(settles_new_input(&mut simulation, NodeId(1)), "the mesh needs an epoch");
}

/// Installs `nodes` again from the plan directory. They start after 5 s.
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
    simulation.run_for(0.1);
    simulation.wait_until(4.0 * SETTLE_S, |mesh| mesh.is_settled(node))
}

/// The remaining device has missed the round with the input 5, so the others would decide that round again.
#[test]
fn reinstalled_devices_do_not_vote_once_the_log_has_seen_their_devices() {
    for seed in 1..6 {
        let mut simulation = start_mesh(create_ring(10), seed);
        isolate_nodes(&mut simulation, &[NodeId(0)], 20.0);
        acknowledge_input(&mut simulation, NodeId(1), 5.0);
        simulation.run_until(36.0);
        reinstall_devices(&mut simulation, &Vec::from_iter((1..10).map(NodeId)));
        assert!(!settles_new_input(&mut simulation, NodeId(2)), "seed {seed}");
    }
}

#[test]
fn reinstalled_devices_found_no_log_while_every_intact_device_is_off() {
    let mut simulation = start_mesh(create_ring(10), 1);
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(0)], PERMANENT_S);
    reinstall_devices(&mut simulation, &Vec::from_iter((1..10).map(NodeId)));
    assert!(!settles_new_input(&mut simulation, NodeId(2)), "the copies have founded a second log");
    assert!(matches!(simulation.start_mesh(NodeId(2)), Err(StartRefusal::SecondStart(_))));
}

#[test]
fn two_empty_disks_of_two_decide_no_round() {
    let mut simulation = start_mesh(create_scenario(2, [(0, 1)]), 1);
    let round = simulation.get_status(NodeId(1)).unwrap().round;
    for node in [NodeId(0), NodeId(1)] {
        inject_fault(&mut simulation, FaultKind::WipeDisk, &[node], 0.1);
        simulation.run_for(4.0 * SETTLE_S);
        let status = simulation.get_status(node).unwrap();
        assert!(status.round <= round && status.is_catching_up);
    }
}

#[test]
fn an_empty_disk_and_an_old_one_of_two_decide_no_round_again() {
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

/// The image precedes the start, and the survivor then sends the start that lists the earlier boots.
#[test]
fn disk_images_from_before_the_start_are_not_admitted_by_its_replay() {
    let scenario = create_ring(5).add_readings(0, |_| vec![1.0]).add_fault(
        FaultKind::StaleDisk { snapshot_at_s: 1.0 },
        1..5,
        40.0,
        41.0,
    );
    let options = SimulationOptions { starts_mesh: false, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&scenario, options).unwrap();
    simulation.run_until(2.0);
    let log_id = simulation.start_mesh(NodeId(0)).unwrap();
    simulation.run_until(39.0);
    assert_eq!(get_total(&simulation, NodeId(1)), Some(5.0));
    simulation.run_until(42.0);
    assert!(!settles_new_input(&mut simulation, NodeId(1)));
    assert_eq!(simulation.get_agent(NodeId(2)).unwrap().get_log_id(), Some(log_id));
}

#[test]
fn a_start_at_an_ordinary_device_reaches_the_council_and_a_device_that_was_off() {
    let scenario = create_ring(60).add_readings(0, |_| vec![1.0]);
    let options = SimulationOptions { starts_mesh: false, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&scenario, options).unwrap();
    assert!(!settles_new_input(&mut simulation, NodeId(0)));
    let configuration = simulation.get_mesh().get_first_configuration().clone();
    let others = Vec::from_iter((1..60).map(NodeId).filter(|node| !configuration.has_member(*node)));
    inject_fault(&mut simulation, FaultKind::Crash, &others[..1], 20.0);
    let log_id = simulation.start_mesh(others[others.len() - 1]).unwrap();
    assert!(simulation.wait_until(4.0 * SETTLE_S, |mesh| get_total(mesh, others[0]) == Some(60.0)));
    assert!((0..60).all(|index| simulation.get_agent(NodeId(index)).unwrap().get_log_id() == Some(log_id)));
}

#[test]
fn a_start_does_not_wait_a_round_timeout_for_a_dead_member() {
    let options = SimulationOptions { starts_mesh: false, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&super::create_grid(6), options).unwrap();
    let council = simulation.get_mesh().get_first_configuration().council.members.clone();
    inject_fault(&mut simulation, FaultKind::Crash, &council[15..], PERMANENT_S);
    simulation.run_for(SETTLE_S);
    let (start_s, timeout_s) =
        (simulation.get_time_s(), simulation.get_mesh().get_round_timeout().as_secs_f64());
    simulation.start_mesh(council[0]).unwrap();
    assert!(
        simulation.get_time_s() - start_s < timeout_s * 3.0 / 4.0,
        "{} s of {timeout_s} s",
        simulation.get_time_s() - start_s
    );
    acknowledge_input(&mut simulation, council[0], 2.0);
}

#[test]
fn a_needed_member_with_an_empty_disk_gets_its_acknowledged_input_by_an_epoch() {
    for (node, outage_s) in [0, 1].map(NodeId).into_iter().flat_map(|node| [(node, 0.1), (node, 10.0)]) {
        let scenario = create_scenario(2, [(0, 1)]);
        let mut simulation = start_mesh(scenario.clone(), 1);
        acknowledge_input(&mut simulation, node, 2.0);
        inject_fault(&mut simulation, FaultKind::WipeDisk, &[node], outage_s);
        simulation.run_for(outage_s + 0.1);
        start_epoch(&mut simulation, &scenario);
        let has_totals = |mesh: &Simulation| (0..2).all(|node| get_total(mesh, NodeId(node)) == Some(3.0));
        assert!(simulation.wait_until(5.0, has_totals), "node {node:?} after {outage_s} s");
    }
}
