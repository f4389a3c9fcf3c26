//! Restarts with each kind of disk and clock, and loss of power.

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::simulator::Simulation;

use super::{SETTLE_S, assert_total, get_answer, start_ring, submit_input};
use crate::defences::{
    ABSENCE_TIMEOUT_S, SHARE, TOTAL, create_scenario, inject_fault, list_ring_links, start_settled_mesh,
};

#[test]
fn an_acknowledged_input_survives_every_kind_of_disk_and_clock() {
    let disks = [
        FaultKind::Crash,
        FaultKind::WipeDisk,
        FaultKind::DamagedDisk,
        FaultKind::StaleDisk { snapshot_at_s: 20.0 },
    ];
    let clocks = [
        FaultKind::ClockJump { offset_s: 0.0 },
        FaultKind::ClockJump { offset_s: -1e6 },
        FaultKind::ClockReset,
    ];
    for (disk, clock) in disks.iter().flat_map(|disk| clocks.iter().map(move |clock| (disk, clock))) {
        let scenario = create_scenario(8, list_ring_links(8)).add_fault(disk.clone(), [3], 40.0, 42.0);
        let mut simulation = start_settled_mesh(&scenario.add_fault(clock.clone(), [3], 41.0, 1e6));
        simulation.run_until(25.0);
        assert!(submit_input(&mut simulation, 3, 5.0, 17.0), "{disk:?} {clock:?}");
        assert!(submit_input(&mut simulation, 0, 2.0, 0.1));
        assert_total(&mut simulation, 0..8, 13.0, SETTLE_S);
        assert!(submit_input(&mut simulation, 3, 7.0, 0.1), "{disk:?} {clock:?}");
        assert_total(&mut simulation, 0..8, 15.0, SETTLE_S);
    }
}

/// Wipes devices 3 and 4 of a chain, sets the clock of device 3 back, and submits 7 there at 60 s. Device 2 holds
/// the earlier input, 5, and is cut off from them until 70 s.
fn submit_input_after_wipe(faults: &[(FaultKind, f64)]) -> Simulation {
    let sides = vec![[0, 1, 2].map(NodeId).into(), [3, 4].map(NodeId).into()];
    let mut scenario = create_scenario(5, (1..5).map(|node| (node - 1, node)))
        .add_fault(FaultKind::Partition { sides, one_way: false }, [], 39.0, 70.0)
        .add_fault(FaultKind::WipeDisk, [3, 4], 40.0, 42.0)
        .add_fault(FaultKind::ClockJump { offset_s: -1e6 }, [3], 41.0, 1e6);
    scenario.deployment.workflow.policy.absence_timeout = None;
    for (kind, at_s) in faults {
        scenario = scenario.add_fault(kind.clone(), [3], *at_s, at_s + 1.0);
    }
    let mut simulation = start_settled_mesh(&scenario);
    assert!(submit_input(&mut simulation, 3, 5.0, 40.0));
    assert!(submit_input(&mut simulation, 3, 7.0, 1.0));
    simulation
}

#[test]
fn an_input_stored_after_a_wipe_with_a_clock_set_back_survives_a_second_restart() {
    for disk in [FaultKind::Crash, FaultKind::StaleDisk { snapshot_at_s: 62.0 }] {
        let mut simulation = submit_input_after_wipe(&[(disk, 65.0)]);
        simulation.run_until(70.0 + SETTLE_S);
        assert_total(&mut simulation, 0..5, 11.0, SETTLE_S);
    }
}

#[test]
fn a_stale_disk_with_an_unreconciled_lineage_does_not_replace_a_later_input() {
    let stale_disk = FaultKind::StaleDisk { snapshot_at_s: 62.0 };
    for disk in [FaultKind::Crash, FaultKind::WipeDisk] {
        let mut simulation = submit_input_after_wipe(&[(disk, 110.0), (stale_disk.clone(), 160.0)]);
        simulation.run_until(130.0);
        assert!(submit_input(&mut simulation, 3, 9.0, 32.0));
        assert!(submit_input(&mut simulation, 0, 2.0, SETTLE_S));
        assert_total(&mut simulation, 0..5, 14.0, SETTLE_S);
    }
}

#[test]
fn a_correct_clock_restores_the_incarnation_after_a_crash_loop_and_a_wipe() {
    let mut simulation = start_ring(8);
    inject_fault(&mut simulation, FaultKind::Loss { probability: 1.0 }, &Vec::from_iter(0..8), 1000.0);
    let mut incarnations = Vec::new();
    for disk in std::iter::repeat_n(FaultKind::Crash, 5).chain([FaultKind::WipeDisk]) {
        inject_fault(&mut simulation, disk, &[3], 0.01);
        simulation.run_for(0.05);
        incarnations.push(simulation.get_status(NodeId(3)).unwrap().incarnation);
    }
    assert!(incarnations.is_sorted_by(|earlier, later| earlier < later), "{incarnations:?}");
}

#[test]
fn a_failed_write_is_not_acknowledged_and_keeps_the_earlier_input() {
    let mut simulation = start_ring(8);
    inject_fault(&mut simulation, FaultKind::FailingWrites, &[3], 1000.0);
    assert!(!submit_input(&mut simulation, 3, 50.0, 1.0));
    assert!(submit_input(&mut simulation, 0, 2.0, 0.1));
    assert_total(&mut simulation, 0..8, 9.0, SETTLE_S);
}

#[test]
fn a_crash_loop_gets_no_device_excluded() {
    let mut simulation = start_ring(8);
    for index in 0..40 {
        simulation.submit_input(NodeId(0), &[f64::from(index % 2 + 1)]).unwrap();
        inject_fault(&mut simulation, FaultKind::Crash, &[3], 0.1);
        simulation.run_for(0.11 + 0.02 * f64::from(index));
    }
    assert_total(&mut simulation, 0..8, 9.0, SETTLE_S);
    let mut events = simulation.get_history().iter();
    assert!(
        !events.any(|event| matches!(event, HistoryEvent::Answer(answer) if !answer.excluded.is_empty()))
    );
}

#[test]
fn a_mesh_of_any_size_survives_a_loss_of_power_in_mid_round() {
    for node_count in [1, 2, 3, 12] {
        let mut simulation =
            start_settled_mesh(&create_scenario(node_count, (1..node_count).map(|node| (node - 1, node))));
        let nodes: Vec<_> = (0..node_count).collect();
        for (value, delay_s) in [(2.0, 0.01), (3.0, 0.2), (4.0, 0.6)] {
            assert!(submit_input(&mut simulation, 0, value, delay_s));
            inject_fault(&mut simulation, FaultKind::Crash, &nodes, 3.0);
            simulation.run_for(3.0);
            assert_total(&mut simulation, 0..node_count, f64::from(node_count - 1) + value, SETTLE_S);
        }
    }
}

#[test]
fn a_settled_round_is_not_settled_again_without_a_device_that_did_not_restart() {
    let mut simulation = start_ring(12);
    let round = get_answer(&simulation, 0, TOTAL).round;
    inject_fault(&mut simulation, FaultKind::Crash, &[11], 1000.0);
    inject_fault(&mut simulation, FaultKind::Crash, &Vec::from_iter(0..11), 2.0);
    assert_total(&mut simulation, 0..11, 11.0, 2.0 + ABSENCE_TIMEOUT_S + SETTLE_S);
    assert!(get_answer(&simulation, 0, TOTAL).round > round);
}

/// Device 7 hears only device 6, which returns later and knows as little as it does.
#[test]
fn a_device_whose_only_neighbor_lost_its_disk_too_never_settles_on_an_uncounted_record() {
    for disk in [FaultKind::WipeDisk, FaultKind::StaleDisk { snapshot_at_s: 20.0 }] {
        let scenario = create_scenario(8, list_ring_links(6).chain([(5, 6), (6, 7)]));
        let scenario = scenario.add_fault(disk.clone(), [7], 50.0, 51.0).add_fault(disk, [6], 50.0, 80.0);
        let mut simulation = start_settled_mesh(&scenario);
        simulation.run_until(25.0);
        assert!(submit_input(&mut simulation, 7, 5.0, 25.0));
        let round = get_answer(&simulation, 0, TOTAL).round;
        simulation.take_history();
        simulation.run_until(80.0 + SETTLE_S);
        for event in simulation.get_history() {
            if let HistoryEvent::Answer(answer) = event
                && (answer.node, answer.round, answer.stage_index, answer.reason)
                    == (NodeId(7), round, SHARE, None)
            {
                assert_eq!(answer.value.as_deref(), Some(&[5.0][..]));
            }
        }
        assert!(simulation.is_mesh_settled());
    }
}

/// The three count rounds from 1 again, and meet the settled round 2 when device 3 returns.
#[test]
fn a_quorum_that_lost_its_disks_never_settles_on_the_census_of_its_earlier_records() {
    let mut scenario = create_scenario(4, [(0, 1), (0, 2), (0, 3), (1, 2)]);
    scenario.deployment.workflow.policy.quorum = 0.75;
    let mut simulation = start_settled_mesh(&scenario);
    assert!(submit_input(&mut simulation, 2, 5.0, 10.0));
    let sides = vec![[0, 1, 2].map(NodeId).into(), vec![NodeId(3)]];
    inject_fault(&mut simulation, FaultKind::Partition { sides, one_way: false }, &[], 25.0);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[0, 1, 2], 1.0);
    simulation.run_for(15.0);
    simulation.submit_input(NodeId(0), &[1.0]).unwrap();
    simulation.take_history();
    simulation.run_for(10.0 + SETTLE_S);
    for event in simulation.get_history() {
        if let HistoryEvent::Answer(answer) = event
            && (answer.node, answer.round.0, answer.stage_index, answer.reason) == (NodeId(2), 2, SHARE, None)
        {
            assert_eq!(answer.value.as_deref(), Some(&[5.0][..]));
        }
    }
    assert!(simulation.is_mesh_settled());
}
