//! Lost messages, crashes and empty disks, on devices that follow the protocol.

use nexmoor_core::wire::Item;
use nexmoor_testbed::fault::{FaultKind, FirmwareMode};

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

#[test]
fn a_wiped_device_does_not_settle_a_round_without_its_acknowledged_input() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let device = members[6];
    acknowledge_input(&mut simulation, device, 5.0);
    drop_items(&mut simulation, |item| matches!(item, Item::Record { .. }));
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[device], 0.1);
    assert!(!simulation.wait_until(15.0, |mesh| get_total(mesh, device) == Some(7.0)));
    drop_items(&mut simulation, |_| false);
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
