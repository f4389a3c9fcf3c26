//! Restarts with each kind of disk and clock, and loss of power.

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::{Fault, FaultKind};

use super::{SHARE, assert_total, create_ring, create_scenario, list_settled_answers, start_settled_mesh};
use crate::schedules::{SETTLE_S, acknowledge_input, inject_fault, is_acknowledgment, isolate_nodes};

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
