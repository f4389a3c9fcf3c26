//! Restarts with each kind of disk and clock, and loss of power.

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, Kind};
use nexmoor_testbed::simulator::Simulation;

use super::{
    PERIOD_S, SHARE, assert_total, create_ring, create_scenario, generate_with, has_binding_answers,
    list_settled_answers, start_settled_mesh,
};
use crate::schedules::{
    SETTLE_S, acknowledge_input, get_total, inject_fault, is_acknowledgment, isolate_nodes,
};

#[test]
fn an_acknowledged_input_survives_every_kind_of_disk_and_clock() {
    use FaultKind::*;
    for disk in [Crash, WipeDisk, DamagedDisk, StaleDisk { snapshot_at_s: 29.0 }] {
        for clock in [ClockJump { offset_s: 0.0 }, ClockJump { offset_s: -1e6 }, ClockReset] {
            println!("disk {disk:?}, clock {clock:?}");
            let scenario = create_ring(8).add_fault(disk.clone(), [3], 50.0, 52.0);
            let mut simulation = start_settled_mesh(&scenario.add_fault(clock, [3], 51.0, Fault::NEVER_S));
            acknowledge_input(&mut simulation, NodeId(3), 5.0);
            simulation.run_until(52.0);
            acknowledge_input(&mut simulation, NodeId(0), 2.0);
            assert_total(&mut simulation, 0..8, 13.0);
            assert_eq!(simulation.get_status(NodeId(3)).unwrap().input, Some(vec![5.0]));
            acknowledge_input(&mut simulation, NodeId(3), 7.0);
            assert_total(&mut simulation, 0..8, 15.0);
        }
    }
}

#[test]
fn a_wiped_and_isolated_device_settles_only_on_the_input_that_the_round_counted() {
    let mut simulation = start_settled_mesh(&create_ring(10));
    let (nodes, round) = ([8, 9].map(NodeId), simulation.get_status(NodeId(0)).unwrap().round);
    isolate_nodes(&mut simulation, &nodes, 30.0);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &nodes, 1.0);
    simulation.run_for(2.0);
    simulation.submit_input(NodeId(9), &[99.0]).unwrap();
    simulation.run_until(60.0);
    assert_total(&mut simulation, 0..10, 108.0);
    for answer in list_settled_answers(simulation.get_history()) {
        if (answer.round, answer.stage_index) == (round, SHARE) {
            assert_eq!(answer.value.as_deref(), Some(&[1.0][..]));
        }
    }
}

#[test]
fn a_failed_write_is_not_acknowledged_and_keeps_the_earlier_input() {
    let mut simulation = start_settled_mesh(&create_ring(8));
    inject_fault(&mut simulation, FaultKind::FailingWrites, &[NodeId(3)], Fault::NEVER_S);
    simulation.take_history();
    simulation.submit_input(NodeId(3), &[50.0]).unwrap();
    simulation.run_for(SETTLE_S);
    assert!(!simulation.get_history().iter().any(is_acknowledgment));
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    assert_total(&mut simulation, 0..8, 9.0);
}

#[test]
fn a_crash_loop_gets_no_device_excluded() {
    let mut simulation = start_settled_mesh(&create_ring(8));
    for index in 0..40 {
        simulation.submit_input(NodeId(0), &[f64::from(index % 2 + 1)]).unwrap();
        inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(3)], 0.1);
        simulation.run_for(0.11 + 0.02 * f64::from(index));
    }
    assert_total(&mut simulation, 0..8, 9.0);
    assert!(list_settled_answers(simulation.get_history()).all(|answer| answer.excluded.is_empty()));
}

#[test]
fn a_mesh_of_any_size_survives_a_loss_of_power_at_each_step_of_a_round() {
    for node_count in [1, 2, 3, 12] {
        let mut simulation =
            start_settled_mesh(&create_scenario(node_count, (1..node_count).map(|node| (node - 1, node))));
        let nodes: Vec<_> = simulation.get_mesh().get_nodes().collect();
        for value in (0..10).map(f64::from) {
            acknowledge_input(&mut simulation, NodeId(0), value);
            simulation.run_for(value * 0.5);
            inject_fault(&mut simulation, FaultKind::Crash, &nodes, 3.0);
            simulation.run_for(3.0);
            assert_total(&mut simulation, 0..node_count, f64::from(node_count - 1) + value);
        }
    }
}

#[test]
fn every_disk_can_be_wiped_in_turn() {
    let mut simulation = start_settled_mesh(&create_ring(9));
    for first in [0, 3, 6] {
        inject_fault(
            &mut simulation,
            FaultKind::WipeDisk,
            &[0, 1, 2].map(|index| NodeId(first + index)),
            1.0,
        );
        simulation.run_for(1.0 + SETTLE_S);
    }
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    assert_total(&mut simulation, 0..9, 10.0);
}

#[test]
fn members_with_empty_disks_do_not_complete_a_quorum() {
    let mut simulation = start_settled_mesh(&create_ring(9));
    isolate_nodes(&mut simulation, &[0, 1, 2].map(NodeId), 40.0);
    simulation.submit_input(NodeId(7), &[5.0]).unwrap();
    assert_total(&mut simulation, 3..9, 13.0);
    simulation.run_until(69.0);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[3, 4, 5].map(NodeId), 1.0);
    isolate_nodes(&mut simulation, &[6, 7, 8].map(NodeId), 90.0);
    simulation.submit_input(NodeId(0), &[2.0]).unwrap();
    simulation.run_for(1.0);
    assert!(!simulation.wait_until(89.0, |mesh| mesh.is_settled(NodeId(0))));
    assert_total(&mut simulation, 0..9, 14.0);
}

/// A paused survivor cannot tell the others of the log in time, so only their disks keep them from founding another.
#[test]
fn nine_wiped_devices_of_ten_never_settle_without_the_acknowledged_inputs() {
    for (survivor, pause_s) in (0..10).flat_map(|node| [(NodeId(node), 0.0), (NodeId(node), 40.0)]) {
        let mut simulation = start_settled_mesh(&create_ring(10));
        let wiped = Vec::from_iter(simulation.get_mesh().get_nodes().filter(|node| *node != survivor));
        acknowledge_input(&mut simulation, wiped[0], 5.0);
        inject_fault(&mut simulation, FaultKind::Pause, &[survivor], pause_s);
        inject_fault(&mut simulation, FaultKind::WipeDisk, &wiped, 1.0);
        simulation.run_for(1.1);
        simulation.submit_input(wiped[1], &[2.0]).unwrap();
        let is_wrong = simulation.wait_until(PERIOD_S + SETTLE_S, |mesh| {
            wiped.iter().any(|node| get_total(mesh, *node).is_some_and(|total| total != 15.0))
        });
        assert!(!is_wrong, "survivor {survivor:?}, pause_s {pause_s}");
        assert!(
            simulation.get_mesh().get_nodes().all(|node| simulation.get_status(node).unwrap().is_log_stalled)
        );
    }
}

/// The power fails in the input window, in each step of the binding round, and after it.
#[test]
fn all_devices_settle_in_time_after_a_power_failure_and_keep_the_binding_round() {
    let scenario = generate_with(GenerateOptions::new(Kind::Calm, 150, 1), &[]);
    for failure_s in [10.0, 21.0, 23.0, 25.0, 27.0, 60.0] {
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
        let list_binding_answers = |mesh: &Simulation| {
            let get_answers = |node: &NodeId| {
                Some(mesh.get_agent(*node)?.get_binding_answers().to_vec())
                    .filter(|_| has_binding_answers(mesh, *node))
            };
            Vec::from_iter(nodes.iter().map(get_answers))
        };
        simulation.run_until(failure_s);
        let earlier = list_binding_answers(&simulation);
        assert!(failure_s < 60.0 || earlier.iter().all(Option::is_some));
        inject_fault(&mut simulation, FaultKind::Crash, &nodes, 10.0);
        simulation.run_for(10.0);
        let has_recovered = simulation.wait_until(SETTLE_S, |mesh| {
            mesh.is_mesh_settled() && nodes.iter().all(|node| has_binding_answers(mesh, *node))
        });
        println!("failure at {failure_s} s: recovery in {:.1} s", simulation.get_time_s() - failure_s - 10.0);
        assert!(has_recovered, "failure at {failure_s} s");
        for (earlier, later) in earlier.iter().zip(list_binding_answers(&simulation)) {
            assert!(
                earlier.is_none() || *earlier == later,
                "failure at {failure_s} s: {earlier:?} became {later:?}"
            );
        }
    }
}
