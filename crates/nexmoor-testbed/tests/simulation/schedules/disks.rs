//! Lost messages, crashes and empty disks, on devices that follow the protocol.

use nexmoor_core::input::SignedSuspension;
use nexmoor_core::wire::Item;
use nexmoor_testbed::fault::{FaultKind, FirmwareMode};
use nexmoor_testbed::simulator::Simulation;

use super::{
    SETTLE_S, acknowledge_input, create_scenario, drop_items, get_total, inject_fault, isolate_nodes,
    run_fresh_round, start_settled_mesh,
};

/// Only the leader stores the input 5. The wiped device reads back its input 1 while that leader is down.
#[test]
fn a_counted_input_is_not_replaced_by_the_older_one_that_its_wiped_device_read_back() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let (leader, device) = (members[0], members[6]);
    drop_items(&mut simulation, |item| matches!(item, Item::Request(_)));
    simulation.submit_input(device, &[5.0]).unwrap();
    simulation.run_for(0.8);
    inject_fault(&mut simulation, FaultKind::Crash, &[leader], 25.0);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[device], 1.0);
    simulation.run_for(0.1);
    drop_items(&mut simulation, |_| false);
    simulation.run_for(24.0);
    assert_eq!(simulation.get_status(device).unwrap().input, Some(vec![1.0]));

    simulation.run_for(10.0);
    assert_eq!(run_fresh_round(&mut simulation, leader), 11.0);
    for _ in 0..2 {
        assert_eq!(run_fresh_round(&mut simulation, device), 11.0);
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

#[test]
fn a_resumed_device_is_missing_while_neither_it_nor_its_former_replicas_can_be_reached() {
    let links = (0..48).flat_map(|index| [1, 7, 18].map(|step| (index, (index + step) % 48)));
    let mut scenario = crate::support::create_scenario(48, links).add_readings(0, |_| vec![1.0]);
    scenario.deployment.workflow.policy.region_size = 24;
    let (mut simulation, replicas) = start_settled_mesh(&scenario);
    let mesh = simulation.get_mesh().clone();
    let council = &mesh.get_first_configuration().council;
    let mut nodes = mesh.get_zone_nodes(mesh.get_regions()[0]).iter().copied();
    let device = nodes.find(|node| !replicas.contains(node) && !council.contains(*node)).unwrap();
    let observer = council.members.iter().copied().find(|node| !replicas.contains(node)).unwrap();
    inject_fault(&mut simulation, FaultKind::Crash, &replicas, 1000.0);
    isolate_nodes(&mut simulation, &[device], 200.0);
    let submit_suspension = |simulation: &mut Simulation, version, devices| {
        let suspension = SignedSuspension::sign(&simulation.get_plan().operator_key, version, devices);
        simulation.update_agent(observer, |agent, now| agent.submit_suspension(now, suspension).unwrap());
    };
    submit_suspension(
        &mut simulation,
        1,
        vec![mesh.get_manifest().devices[device.to_index()].name.to_string()],
    );
    assert!(simulation.wait_until(150.0, |mesh| get_total(mesh, observer) == Some(47.0)));

    submit_suspension(&mut simulation, 2, Vec::new());
    simulation.run_for(SETTLE_S);
    assert_eq!(simulation.get_agent(observer).unwrap().get_answers()[0].missing, [device]);
    assert!(simulation.wait_until(300.0, |mesh| get_total(mesh, observer) == Some(48.0)));
}
