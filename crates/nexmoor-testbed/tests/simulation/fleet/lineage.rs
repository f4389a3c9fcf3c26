//! Sequences of manifests: plans that never ran, epochs that are superseded, and devices that return.

use std::time::Duration;

use nexmoor_core::Reason;
use nexmoor_plan::NewEpoch;

use super::epochs::{start_epoch, wipe_disks};
use super::*;

fn crash_devices(simulation: &mut Simulation, devices: Range<u32>, duration_s: f64) {
    devices.for_each(|device| add_fault(simulation, FaultKind::Crash, device, duration_s));
}

fn replace_devices(simulation: &mut Simulation, deployment: &Deployment, devices: Range<u32>) {
    simulation.plan_update(deployment, &Vec::from_iter(devices.map(|index| index.to_string()))).unwrap();
    simulation.run_for(0.1);
}

#[test]
fn devices_that_are_replaced_by_one_plan_each_do_not_start_a_second_log() {
    let scenario = create_small_scenario(4);
    let mut simulation = start_simulation(&scenario, 1);
    crash_devices(&mut simulation, 0..3, 1e6);
    (0..3).for_each(|index| replace_devices(&mut simulation, &scenario.deployment, index..index + 1));
    restart_under_manifest(&mut simulation, 4, 4..6);
    (4..7).for_each(|device| simulation.submit_input(NodeId(device), &[1.0]).unwrap());
    simulation.run_for(20.0);
    assert_eq!(simulation.submit_manifest(NodeId(3), 4), Some(Ok(())));
    wait_for_value(&mut simulation, 4, 1.5, 90.0);
    check_settled_values(&simulation, 4, 1.5);
    list_binding_rounds(&simulation);
}

#[test]
fn a_fleet_that_is_replaced_as_a_whole_binds_no_cycle_again() {
    let scenario = create_small_scenario(4);
    let mut simulation = start_simulation(&scenario, 2);
    crash_devices(&mut simulation, 0..4, 1e6);
    replace_devices(&mut simulation, &scenario.deployment, 0..4);
    (4..8).for_each(|device| simulation.submit_input(NodeId(device), &[1.0]).unwrap());
    simulation.run_until(90.0);
    assert_eq!(list_binding_rounds(&simulation), [(0, 1), (1, 2)]);
}

#[test]
fn a_mesh_that_has_grown_changes_its_manifest_without_its_first_devices() {
    let scenario = create_small_scenario(4);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 3), scenario.deployment);
    (4..12)
        .for_each(|index| add_device(&mut deployment, &index.to_string(), [index - 3, index - 2, index - 1]));
    submit_update(&mut simulation, &deployment, 3);
    wait_for_value(&mut simulation, 2, 1.5, 120.0);
    crash_devices(&mut simulation, 0..2, 1e6);
    submit_update(&mut simulation, &deployment, 5);
    wait_for_value(&mut simulation, 3, 1.5, 120.0);
    check_settled_values(&simulation, 3, 1.5);
}

#[test]
fn a_change_that_supersedes_an_epoch_before_its_switch_starts_that_epoch() {
    let scenario = create_small_scenario(6);
    let mut simulation = start_simulation(&scenario, 7);
    wipe_disks(&mut simulation, 3..6);
    start_epoch(&mut simulation, &scenario.deployment, 0..0);
    submit_update(&mut simulation, &scenario.deployment, 0);
    wait_for_value(&mut simulation, 3, 2.5, 120.0);

    // The epoch has had its succession, so the same loss needs another one.
    wipe_disks(&mut simulation, 3..6);
    submit_update(&mut simulation, &scenario.deployment, 5);
    simulation.run_for(150.0);
    assert!(check_settled_values(&simulation, 4, f64::NAN).is_empty());
}

#[test]
fn an_epoch_from_a_planner_whose_clock_is_ahead_uses_no_future_cycle() {
    let scenario = create_small_scenario(4);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 8), scenario.deployment);
    let unix_time = simulation.get_unix_time() + Duration::from_secs(86_400);
    deployment.new_epoch = Some(NewEpoch { unix_time, lost: Vec::new() });
    simulation.plan_update(&deployment, &[]).unwrap();
    restart_under_manifest(&mut simulation, 2, 0..4);
    simulation.run_until(90.0);
    assert_eq!(list_binding_rounds(&simulation), [(0, 1), (1, 2)]);
}

#[test]
fn a_silent_device_stays_missing_after_a_change_from_no_input_replicas() {
    for plan_count in [1, 2] {
        let mut scenario = create_small_scenario(6);
        let deployment = scenario.deployment.clone();
        scenario.deployment.workflow.policy.input_replicas = 0;
        let mut simulation = start_simulation(&scenario, 9);
        add_partition(&mut simulation, [0..5, 5..6], 200.0);
        simulation.submit_input(NodeId(5), &[11.0]).unwrap();
        simulation.run_for(1.0);
        assert_eq!(simulation.get_status(NodeId(5)).unwrap().input, Some(vec![11.0]));
        let version = (0..plan_count).map(|_| submit_update(&mut simulation, &deployment, 0)).max().unwrap();
        simulation.run_until(219.0);
        let answer = &simulation.get_agent(NodeId(0)).unwrap().get_answers()[0];
        assert_eq!((answer.reason, &answer.missing[..]), (Some(Reason::MissingDevices), &[NodeId(5)][..]));
        wait_for_value(&mut simulation, version, 3.5, 120.0);
        check_settled_values(&simulation, version, 3.5);
    }
}
