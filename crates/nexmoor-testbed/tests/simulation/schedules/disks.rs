//! Lost messages, crashes and empty disks, on devices that follow the protocol.

use nexmoor_core::wire::Item;
use nexmoor_core::{NodeId, Reason};
use nexmoor_testbed::fault::{FaultKind, FirmwareMode};
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::simulator::Simulation;

use super::{
    SETTLE_S, acknowledge_input, create_scenario, drop_items, get_total, inject_fault, is_acknowledgment,
    isolate_nodes, run_fresh_round, start_settled_mesh,
};

/// The device never learns that a round has counted its input 5. It restarts with no input, or with the older input 1.
#[test]
fn a_counted_input_survives_the_loss_of_its_devices_disk() {
    for disk in [FaultKind::WipeDisk, FaultKind::DamagedDisk, FaultKind::StaleDisk { snapshot_at_s: 19.0 }] {
        let (_, members) = start_settled_mesh(&create_scenario());
        let (leader, device) = (members[0], members[6]);
        let (mut simulation, _) =
            start_settled_mesh(&create_scenario().add_fault(disk.clone(), [device.0], 40.0, 41.0));
        simulation.take_history();
        simulation.submit_input(device, &[5.0]).unwrap();
        simulation.run_for(0.8);
        isolate_nodes(&mut simulation, &[device], 19.5);
        assert!(simulation.wait_until(19.0, |mesh| get_total(mesh, leader) == Some(11.0)), "{disk:?}");
        simulation.run_until(41.0);
        assert!(!simulation.get_history().iter().any(is_acknowledgment), "{disk:?}");
        assert!(simulation.wait_until(SETTLE_S, |mesh| mesh.is_settled(device)), "{disk:?}");
        assert_eq!(get_total(&simulation, device), Some(11.0), "{disk:?}");
        assert_eq!(simulation.get_status(device).unwrap().input, Some(vec![5.0]), "{disk:?}");
        for _ in 0..2 {
            assert_eq!(run_fresh_round(&mut simulation, device), 11.0, "{disk:?}");
        }
    }
}

/// The leader that collected the input 5 is down while the wiped device reads its input back.
#[test]
fn a_counted_input_is_not_replaced_by_the_older_one_that_its_wiped_device_read_back() {
    for delay_s in [0.2, 0.4, 0.8, 1.2, 1.6, SETTLE_S] {
        let (mut simulation, members) = start_settled_mesh(&create_scenario());
        let (leader, device) = (members[0], members[6]);
        simulation.submit_input(device, &[5.0]).unwrap();
        let was_counted = simulation.wait_until(delay_s, |mesh| get_total(mesh, leader) == Some(11.0));
        inject_fault(&mut simulation, FaultKind::Crash, &[leader], 25.0);
        inject_fault(&mut simulation, FaultKind::WipeDisk, &[device], 1.0);
        simulation.run_for(35.0);
        let total = run_fresh_round(&mut simulation, leader);
        assert!(total == 11.0 || (total == 7.0 && !was_counted), "{total} after {delay_s} s");
        assert!(was_counted || delay_s < SETTLE_S);
        for _ in 0..2 {
            assert_eq!(run_fresh_round(&mut simulation, device), total, "after {delay_s} s");
        }
        assert_eq!(simulation.get_status(device).unwrap().input, Some(vec![total - 6.0]));
    }
}

/// Stores `value` at `device`, and restarts it at once.
fn store_and_restart(simulation: &mut Simulation, device: NodeId, value: f64) {
    simulation.submit_input(device, &[value]).unwrap();
    simulation.run_for(0.05);
    inject_fault(simulation, FaultKind::Crash, &[device], 0.05);
    simulation.run_for(0.1);
}

/// Asserts that `device` settles on the `expected` total, which a further round keeps.
#[track_caller]
fn assert_final_total(simulation: &mut Simulation, device: NodeId, expected: f64) {
    assert!(simulation.wait_until(SETTLE_S + 20.0, |mesh| mesh.is_settled(device)));
    assert_eq!(get_total(simulation, device), Some(expected));
    assert_eq!(run_fresh_round(simulation, device), expected);
}

/// Waits until the latest answers of `device` are partial for an input conflict, and asserts that it stores `value`.
#[track_caller]
fn wait_for_conflict(simulation: &mut Simulation, device: NodeId, value: f64) {
    assert!(simulation.wait_until(SETTLE_S + 20.0, |mesh| {
        mesh.get_agent(device)
            .is_some_and(|agent| agent.get_answers()[0].reason == Some(Reason::InputConflict))
    }));
    let status = simulation.get_status(device).unwrap();
    assert_eq!((status.input, status.acknowledged_version), (Some(vec![value]), None));
}

/// Asserts that `device` keeps `stored` and settles nothing, also in a later cycle and boot, while the others count
/// `acknowledged`. A submission ends that.
#[track_caller]
fn assert_conflict(simulation: &mut Simulation, device: NodeId, stored: f64, acknowledged: f64) {
    let other = NodeId((device.0 + 1) % 7);
    for _ in 0..2 {
        wait_for_conflict(simulation, device, stored);
        let start_index = simulation.get_history().len();
        assert_eq!(run_fresh_round(simulation, other), 6.0 + acknowledged);
        let idle_index = simulation.get_history().len();
        simulation.run_for(120.0);
        let is_extra_round = |event: &HistoryEvent| matches!(event, HistoryEvent::Answer(answer) if answer.node == other && answer.binding_cycle.is_none());
        assert!(
            !simulation.get_history()[idle_index..].iter().any(is_extra_round),
            "the conflict starts rounds"
        );
        let is_settled = |event: &HistoryEvent| matches!(event, HistoryEvent::Answer(answer) if answer.node == device && answer.reason.is_none());
        assert!(!simulation.get_history()[start_index..].iter().any(is_settled));
        assert!(
            simulation.wait_until(60.0, |mesh| !mesh
                .get_agent(device)
                .unwrap()
                .get_binding_answers()
                .is_empty())
        );
        assert_eq!(
            simulation.get_agent(device).unwrap().get_binding_answers()[0].reason,
            Some(Reason::InputConflict)
        );
        inject_fault(simulation, FaultKind::Crash, &[device], 0.5);
        simulation.run_for(0.6);
    }
    wait_for_conflict(simulation, device, stored);
    store_and_restart(simulation, device, 9.0);
    assert_final_total(simulation, device, 15.0);
}

/// Restores a copy of the disk of a device that has since acknowledged the input 3 in a later boot. The device is cut off.
fn restore_old_disk(input_replicas: u8) -> (Simulation, NodeId) {
    let device = start_settled_mesh(&create_scenario()).1[6];
    let mut scenario = create_scenario().add_fault(FaultKind::Crash, [device.0], 21.0, 21.5).add_fault(
        FaultKind::StaleDisk { snapshot_at_s: 20.5 },
        [device.0],
        40.0,
        41.0,
    );
    scenario.deployment.workflow.policy.input_replicas = input_replicas;
    let (mut simulation, _) = start_settled_mesh(&scenario);
    simulation.run_until(22.0);
    acknowledge_input(&mut simulation, device, 3.0);
    simulation.run_until(39.0);
    isolate_nodes(&mut simulation, &[device], 6.0);
    simulation.run_until(42.0);
    (simulation, device)
}

#[test]
fn an_input_that_is_stored_on_an_old_disk_in_isolation_survives_a_restart() {
    let (mut simulation, device) = restore_old_disk(9);
    store_and_restart(&mut simulation, device, 5.0);
    assert_conflict(&mut simulation, device, 5.0, 3.0);
}

#[test]
fn without_replicas_a_device_is_missing_while_its_two_acknowledged_inputs_cannot_be_ordered() {
    let (mut simulation, device) = restore_old_disk(0);
    let start_index = simulation.get_history().len();
    acknowledge_input(&mut simulation, device, 5.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[device], 0.05);
    wait_for_conflict(&mut simulation, device, 5.0);
    let round = simulation.get_status(device).unwrap().round;
    simulation.run_for(150.0);
    // Three scheduled rounds follow. Each of the four rounds is repeated once under other leaders.
    assert!(simulation.get_status(device).unwrap().round.0 <= round.0 + 7, "the conflict starts rounds");
    let is_settled =
        |event: &HistoryEvent| matches!(event, HistoryEvent::Answer(answer) if answer.reason.is_none());
    assert!(!simulation.get_history()[start_index..].iter().any(is_settled));
    assert_eq!(simulation.get_agent(NodeId((device.0 + 1) % 7)).unwrap().get_answers()[0].missing, [device]);
    acknowledge_input(&mut simulation, device, 9.0);
    assert!(simulation.wait_until(SETTLE_S, |mesh| mesh.is_mesh_settled()));
    assert_eq!(get_total(&simulation, device), Some(15.0));
}

#[test]
fn an_old_disk_has_no_conflict_if_its_input_is_provably_older_or_has_the_same_values() {
    for (input_replicas, stored) in [(9, None), (0, None), (9, Some(3.0)), (0, Some(3.0))] {
        let (mut simulation, device) = restore_old_disk(input_replicas);
        stored.into_iter().for_each(|value| store_and_restart(&mut simulation, device, value));
        assert_final_total(&mut simulation, device, 9.0);
    }
}

/// An empty disk gives no 202, so its input yields to the acknowledged one if the two cannot be ordered.
#[test]
fn an_empty_disk_that_stores_an_input_and_restarts_in_isolation_settles_without_a_submission() {
    for disk in [FaultKind::WipeDisk, FaultKind::DamagedDisk] {
        let (mut simulation, members) = start_settled_mesh(&create_scenario());
        acknowledge_input(&mut simulation, members[6], 3.0);
        isolate_nodes(&mut simulation, &members[6..], 6.0);
        inject_fault(&mut simulation, disk, &members[6..], 1.0);
        simulation.run_for(2.0);
        assert!(simulation.get_agent(members[6]).unwrap().is_history_lost());
        store_and_restart(&mut simulation, members[6], 5.0);
        assert_final_total(&mut simulation, members[6], 9.0);
    }
}

/// The copy has the input 3, which no round had counted, and whose clock was ahead of that of the acknowledged 5.
#[test]
fn an_input_on_a_copy_of_an_empty_disk_does_not_replace_a_later_one() {
    let device = start_settled_mesh(&create_scenario()).1[6];
    let scenario = create_scenario()
        .add_fault(FaultKind::WipeDisk, [device.0], 21.0, 22.0)
        .add_fault(FaultKind::ClockJump { offset_s: 3600.0 }, [device.0], 21.0, 25.0)
        .add_fault(FaultKind::StaleDisk { snapshot_at_s: 24.0 }, [device.0], 57.0, 58.0);
    let (mut simulation, _) = start_settled_mesh(&scenario);
    isolate_nodes(&mut simulation, &[device], 6.0);
    simulation.run_until(23.0);
    store_and_restart(&mut simulation, device, 3.0);
    simulation.run_until(26.0);
    acknowledge_input(&mut simulation, device, 5.0);
    simulation.run_until(58.5);
    assert_final_total(&mut simulation, device, 11.0);
}

/// The disk with the input 3 is swapped for the first one, which acknowledges 5, and is then put back.
#[test]
fn an_input_on_a_disk_that_was_swapped_out_does_not_replace_a_later_one() {
    let device = start_settled_mesh(&create_scenario()).1[6];
    let scenario = create_scenario()
        .add_fault(FaultKind::WipeDisk, [device.0], 21.0, 22.0)
        .add_fault(FaultKind::StaleDisk { snapshot_at_s: 20.5 }, [device.0], 24.5, 25.0)
        .add_fault(FaultKind::StaleDisk { snapshot_at_s: 24.0 }, [device.0], 57.0, 58.0);
    let (mut simulation, _) = start_settled_mesh(&scenario);
    isolate_nodes(&mut simulation, &[device], 6.0);
    simulation.run_until(23.0);
    simulation.submit_input(device, &[3.0]).unwrap();
    simulation.run_until(26.0);
    acknowledge_input(&mut simulation, device, 5.0);
    simulation.run_until(58.5);
    assert_final_total(&mut simulation, device, 11.0);
}

/// One disk is confirmed, and stores 5 in isolation. Another stores 3 in isolation, earlier or later, and a further boot
/// enters that input. The first disk then returns, and no byte on a disk or a link shows the order.
#[test]
fn the_acknowledged_one_of_two_inputs_from_swapped_disks_counts_in_either_order() {
    let device = start_settled_mesh(&create_scenario()).1[6];
    for other_disk_s in [22.0, 45.0] {
        let swaps_s = [(20.5, other_disk_s), (20.5, 26.0), (other_disk_s + 2.5, 49.0), (44.0, 80.0)];
        let scenario = swaps_s.into_iter().fold(create_scenario(), |scenario, (snapshot_at_s, time_s)| {
            scenario.add_fault(FaultKind::StaleDisk { snapshot_at_s }, [device.0], time_s, time_s + 0.5)
        });
        let (mut simulation, _) = start_settled_mesh(&scenario);
        let mut submissions = [(other_disk_s + 1.0, 3.0), (43.0, 5.0)];
        submissions.sort_by(|first, second| first.0.total_cmp(&second.0));
        for (time_s, value) in submissions {
            simulation.run_until(time_s - 1.5);
            isolate_nodes(&mut simulation, &[device], if time_s < 26.0 { 4.5 } else { 50.5 - time_s });
            simulation.run_until(time_s);
            simulation.submit_input(device, &[value]).unwrap();
        }
        simulation.run_until(79.0);
        assert_eq!(get_total(&simulation, device), Some(9.0), "other_disk_s {other_disk_s}");
        simulation.run_until(81.0);
        assert_final_total(&mut simulation, device, 9.0);
    }
}

/// As `an_input_on_a_disk_that_was_swapped_out_does_not_replace_a_later_one`, and the clock was ahead while the disk with the input 3 was in use.
#[test]
fn no_clock_lets_an_input_on_a_swapped_disk_replace_an_acknowledged_one() {
    let device = start_settled_mesh(&create_scenario()).1[6];
    let scenario = create_scenario()
        .add_fault(FaultKind::WipeDisk, [device.0], 21.0, 22.0)
        .add_fault(FaultKind::ClockJump { offset_s: 3600.0 }, [device.0], 21.0, 25.0)
        .add_fault(FaultKind::StaleDisk { snapshot_at_s: 20.5 }, [device.0], 24.5, 25.0)
        .add_fault(FaultKind::StaleDisk { snapshot_at_s: 24.0 }, [device.0], 57.0, 58.0);
    let (mut simulation, _) = start_settled_mesh(&scenario);
    isolate_nodes(&mut simulation, &[device], 6.0);
    simulation.run_until(23.0);
    simulation.submit_input(device, &[3.0]).unwrap();
    simulation.run_until(26.0);
    acknowledge_input(&mut simulation, device, 5.0);
    simulation.run_until(58.5);
    assert_final_total(&mut simulation, device, 11.0);
}

/// The site's reply to the first record precedes the submission, and no round is decided before the restart.
#[test]
fn an_input_that_is_stored_on_an_empty_disk_survives_a_restart_once_the_site_has_replied() {
    for disk in [FaultKind::WipeDisk, FaultKind::DamagedDisk] {
        let (mut simulation, members) = start_settled_mesh(&create_scenario());
        inject_fault(&mut simulation, disk, &members[6..], 1.0);
        simulation.run_for(1.001);
        drop_items(
            &mut simulation,
            |item| matches!(item, Item::Record { record, .. } if record.content.record_version.sequence > 1),
        );
        simulation.run_for(5.0);
        assert!(!simulation.is_settled(members[6]));
        store_and_restart(&mut simulation, members[6], 5.0);
        crate::schedules::clear_edits(&mut simulation);
        assert_final_total(&mut simulation, members[6], 11.0);
    }
}

/// No round is decided between the rollback and the restart. The entry's input is from a boot before the entry's.
#[test]
fn an_input_that_is_stored_on_an_old_disk_survives_a_restart_once_the_site_has_replied() {
    let device = start_settled_mesh(&create_scenario()).1[6];
    let scenario = create_scenario()
        .add_fault(FaultKind::Crash, [device.0], 21.0, 21.5)
        .add_fault(FaultKind::Crash, [device.0], 30.0, 30.5)
        .add_fault(FaultKind::StaleDisk { snapshot_at_s: 20.5 }, [device.0], 40.0, 41.0);
    let (mut simulation, _) = start_settled_mesh(&scenario);
    simulation.run_until(22.0);
    acknowledge_input(&mut simulation, device, 3.0);
    simulation.run_until(41.001);
    drop_items(
        &mut simulation,
        |item| matches!(item, Item::Record { record, .. } if record.content.record_version.sequence > 1),
    );
    simulation.run_until(46.0);
    assert!(!simulation.is_settled(device));
    store_and_restart(&mut simulation, device, 5.0);
    crate::schedules::clear_edits(&mut simulation);
    assert_final_total(&mut simulation, device, 11.0);
}

/// A round has counted the input of the first of the boots, which got no outcome.
#[test]
fn a_stored_input_survives_a_hundred_unconfirmed_boots() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let device = members[6];
    inject_fault(&mut simulation, FaultKind::Crash, &[device], 0.5);
    simulation.run_for(0.501);
    drop_items(&mut simulation, |item| matches!(item, Item::Outcome(_)));
    simulation.submit_input(device, &[3.0]).unwrap();
    assert!(simulation.wait_until(SETTLE_S, |mesh| get_total(mesh, members[0]) == Some(9.0)));
    isolate_nodes(&mut simulation, &[device], 17.0);
    crate::schedules::clear_edits(&mut simulation);
    (0..100).for_each(|_| store_and_restart(&mut simulation, device, 5.0));
    assert_final_total(&mut simulation, device, 11.0);
}

#[test]
fn a_wiped_device_does_not_settle_a_round_without_its_acknowledged_input() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let device = members[6];
    acknowledge_input(&mut simulation, device, 5.0);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[device], 0.1);
    // A restart ends an edit, so it starts with the new boot.
    simulation.run_for(0.1001);
    drop_items(&mut simulation, |item| matches!(item, Item::Record { .. }));
    assert!(!simulation.wait_until(15.0, |mesh| get_total(mesh, device) == Some(7.0)));
    crate::schedules::clear_edits(&mut simulation);
    assert!(simulation.wait_until(SETTLE_S, |mesh| get_total(mesh, device) == Some(11.0)));
}

#[test]
fn without_replicas_a_scheduled_round_waits_for_a_device_that_was_cut_off_in_the_input_window() {
    let mut scenario = create_scenario();
    scenario.deployment.workflow.policy.input_replicas = 0;
    let (mut simulation, members) = start_settled_mesh(&scenario);
    let (leader, device) = (members[0], members[6]);
    simulation.run_until(60.5);
    acknowledge_input(&mut simulation, device, 2.0);
    simulation.run_until(63.0);
    isolate_nodes(&mut simulation, &[device], 20.0);
    acknowledge_input(&mut simulation, device, 5.0);
    assert!(!simulation.wait_until(20.0, |mesh| get_total(mesh, leader) == Some(8.0)));
    assert!(simulation.wait_until(SETTLE_S, |mesh| get_total(mesh, leader) == Some(11.0)));
}

#[test]
fn a_parameter_spreads_once_the_firmware_that_dropped_it_is_repaired() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    inject_fault(&mut simulation, FaultKind::CorruptFirmware(FirmwareMode::Silent), &members[6..], 60.0);
    simulation.run_for(1.0);
    simulation.submit_parameter(members[6], "limit", 2.0).unwrap();
    simulation.run_for(59.0 + SETTLE_S);
    assert_eq!(simulation.get_agent(members[0]).unwrap().get_answers()[0].parameters, [Some(2.0)]);
}
