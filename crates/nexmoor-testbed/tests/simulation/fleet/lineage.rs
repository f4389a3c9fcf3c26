//! Sequences of manifests: plans that never ran, epochs that are superseded, and devices that return.

mod reports;

use std::time::Duration;

use nexmoor_core::Mesh;
use nexmoor_core::distribution::ReadinessError;
use nexmoor_core::manifest::EpochRequired;
use nexmoor_plan::{NewEpoch, rotate_daily_key};

use super::epochs::{start_epoch, suspend_devices, suspend_in_epoch, wipe_disks};
use super::upgrade::start_upgrade;
use super::*;
use crate::schedules::acknowledge_input;

fn crash_devices(simulation: &mut Simulation, devices: Range<u32>, duration_s: f64) {
    devices.for_each(|device| add_fault(simulation, FaultKind::Crash, device, duration_s));
}

fn replace_devices(simulation: &mut Simulation, deployment: &Deployment, devices: Range<u32>) {
    simulation.plan_update(deployment, &Vec::from_iter(devices.map(|index| index.to_string()))).unwrap();
    simulation.run_for(0.1);
}

fn declare_epoch(simulation: &Simulation, deployment: &Deployment) -> Deployment {
    let new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost: Vec::new() });
    Deployment { new_epoch, ..deployment.clone() }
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
    simulation.run_for(90.0);
    assert!(check_settled_values(&simulation, 4, f64::NAN).is_empty());
    let epoch = declare_epoch(&simulation, &scenario.deployment);
    submit_update(&mut simulation, &epoch, 3);
    wait_for_value(&mut simulation, 5, 1.5, 90.0);
    check_settled_values(&simulation, 5, 1.5);
    list_binding_rounds(&simulation);
}

#[test]
fn a_fleet_that_is_replaced_as_a_whole_binds_no_cycle_again() {
    let scenario = create_small_scenario(4);
    let mut simulation = start_simulation(&scenario, 2);
    crash_devices(&mut simulation, 0..4, 1e6);
    let epoch = declare_epoch(&simulation, &scenario.deployment);
    replace_devices(&mut simulation, &epoch, 0..4);
    assert_eq!(simulation.submit_manifest(NodeId(4), 2), Some(Ok(())));
    (4..8).for_each(|device| simulation.submit_input(NodeId(device), &[1.0]).unwrap());
    simulation.keep_values(NodeId(4), 2);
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
fn lost_devices_that_return_together_do_not_bind_the_cycle_of_their_epoch() {
    // Each remaining device has one lost neighbor, so no lost device sees two that have switched.
    let pairs = (0..9).flat_map(|second| (0..second).map(move |first| (first, second)));
    let edges = pairs.filter(|(first, second)| *first >= 3 || *second < 3 || *second == first + 3);
    let scenario = crate::support::create_scenario(9, edges).add_readings(0, |index| vec![index.into()]);
    let mut simulation = start_simulation(&scenario, 4);
    crash_devices(&mut simulation, 3..9, 180.0);
    start_epoch(&mut simulation, &scenario.deployment, 3..9);
    suspend_devices(&mut simulation, 3..9);
    simulation.run_until(290.0);
    let rounds = list_binding_rounds(&simulation);
    assert!(rounds.ends_with(&[(3, 2), (4, 2)]), "{rounds:?}");
}

#[test]
fn a_council_stops_voting_once_it_holds_an_epoch_that_retires_its_quorum() {
    let scenario = create_small_scenario(4);
    let mut simulation = start_simulation(&scenario, 5);
    simulation.run_until(52.0);
    let epoch = declare_epoch(&simulation, &scenario.deployment);
    replace_devices(&mut simulation, &epoch, 0..3);
    assert_eq!(simulation.submit_manifest(NodeId(3), 2), Some(Ok(())));
    simulation.run_for(2.0);
    // Device 3 runs the manifest at once, and the retired devices only after the delay.
    restart_under_manifest(&mut simulation, 2, 3..4);
    simulation.run_until(100.0);
    assert_eq!(list_binding_rounds(&simulation), [(0, 1), (1, 2)]);
}

#[test]
fn a_retired_quorum_that_is_cut_off_and_runs_shares_no_cycle_with_the_remaining_devices() {
    let scenario = create_small_scenario(4);
    let mut simulation = start_simulation(&scenario, 6);
    add_partition(&mut simulation, [0..3, 3..4], 1e6);
    let error = simulation.plan_update(&scenario.deployment, &["0", "1", "2"].map(Into::into)).err().unwrap();
    assert!(error.to_string().contains("pass --new-epoch"), "{error}");

    // No single one of these plans needs an epoch, and the remaining device gets the last one unchecked.
    (0..3).for_each(|index| replace_devices(&mut simulation, &scenario.deployment, index..index + 1));
    restart_under_manifest(&mut simulation, 4, 3..7);
    simulation.run_until(150.0);
    assert_eq!(list_binding_rounds(&simulation), [(0, 1), (1, 1), (2, 1)]);
    let agent = simulation.get_agent(NodeId(3)).unwrap();
    let result = agent.find_decided_council().unwrap().check_retirements(agent.get_mesh().get_manifest());
    assert_eq!(result, Err(EpochRequired { manifest_version: 1, retired_count: 3, member_count: 4 }));
}

#[test]
fn a_change_that_supersedes_an_epoch_before_its_switch_starts_that_epoch() {
    let scenario = create_small_scenario(6);
    let mut simulation = start_simulation(&scenario, 7);
    wipe_disks(&mut simulation, 3..6);
    start_epoch(&mut simulation, &scenario.deployment, 0..0);
    submit_update(&mut simulation, &scenario.deployment, 0);
    wait_for_value(&mut simulation, 3, 2.5, 120.0);

    // The epoch has had its log migration, so the same loss needs another one.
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
fn a_transfer_that_resumes_after_the_loss_of_its_only_holder_does_not_split_the_mesh() {
    let scenario = create_scenario();
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 10), scenario.deployment);
    pad_deployment(&mut deployment, 60_000);
    submit_update(&mut simulation, &deployment, 0);
    simulation.run_for(1.0);
    add_fault(&mut simulation, FaultKind::Crash, 0, 1e6);
    simulation.run_for(400.0);
    assert_eq!(simulation.submit_manifest(NodeId(10), 2), Some(Ok(())));
    let count_switched = |simulation: &Simulation| {
        (1..DEVICE_COUNT).filter(|device| simulation.get_manifest_version(NodeId(*device)) == 2).count()
    };
    assert!(simulation.wait_until(300.0, |simulation| count_switched(simulation) > 0));
    simulation.run_for(5.0);
    assert_eq!(count_switched(&simulation), 19);
}

/// Returns a mesh of 40 devices that has replaced and suspended three members of each of two planned sites.
fn start_worn_mesh() -> (Simulation, Deployment, Vec<NodeId>) {
    let edges = (0..40).flat_map(|index| [1, 2, 7].map(|step| (index, (index + step) % 40)));
    let scenario = crate::support::create_scenario(40, edges).add_readings(0, |_| vec![1.0]);
    let mut simulation = start_simulation(&scenario, 11);
    let (planned, mut dead) = (simulation.get_mesh().get_first_configuration().clone(), Vec::new());
    for site in &planned.regions[0].0[..2] {
        site.members[..3]
            .iter()
            .for_each(|member| add_fault(&mut simulation, FaultKind::Crash, member.0, 1e6));
        dead.extend(&site.members[..3]);
        simulation.run_for(240.0);
    }
    (simulation, scenario.deployment, dead)
}

#[test]
fn a_plan_whose_sites_are_down_is_refused_until_it_avoids_their_members() {
    let (mut simulation, mut deployment, dead) = start_worn_mesh();
    let entry = (0..40).map(NodeId).find(|device| !dead.contains(device)).unwrap();
    let readiness = simulation.update_agent(entry, |agent, now| agent.get_readiness(now)).unwrap().unwrap();
    let error = readiness.check_mesh(&simulation.plan_update(&deployment, &[]).unwrap().mesh).unwrap_err();
    let ReadinessError::Committees(names) = error else { panic!("{error}") };
    deployment.avoided = names.split(' ').map(Into::into).collect();
    assert_eq!(deployment.avoided.len(), dead.len());
    assert_eq!(readiness.check_mesh(&simulation.plan_update(&deployment, &[]).unwrap().mesh), Ok(()));
    assert_eq!(simulation.submit_manifest(entry, 3), Some(Ok(())));
    wait_for_value(&mut simulation, 3, 1.0, 120.0);
}

#[test]
fn a_rotation_avoids_the_devices_that_are_down_only_if_its_committees_need_that() {
    let (simulation, _, dead) = start_worn_mesh();
    let plan = simulation.get_plan();
    for (down, expected_count) in [(&dead[..3], 0), (&dead[..], 6)] {
        let names = Vec::from_iter(down.iter().map(|node| node.0.to_string()));
        let rotation = rotate_daily_key(
            plan.mesh.get_manifest(),
            &plan.operator_key,
            false,
            &nexmoor_plan::RunningState { unavailable: names, ..Default::default() },
        )
        .unwrap();
        let mesh = Mesh::new(rotation.signed_manifest.to_manifest().unwrap()).unwrap();
        assert!(mesh.can_start_without(&down.iter().copied().collect()));
        assert_eq!(mesh.get_manifest().lineage.avoided.get_count(), expected_count);
    }
}

#[test]
fn a_rotation_keeps_the_former_default_absence_timeout_off() {
    let (simulation, _) = start_upgrade("0.1.0");
    let (previous, key) = (simulation.get_mesh().get_manifest(), &simulation.get_plan().operator_key);
    assert_eq!(previous.workflow.policy.absence_timeout, Some(Duration::from_secs(300)));
    let rotation = rotate_daily_key(previous, key, false, &Default::default()).unwrap();
    assert_eq!(rotation.signed_manifest.to_manifest().unwrap().get_absence_timeout(), None);
}

/// Devices 0 to 6 are a quorum of the first council, and return with its log when the second epoch no longer lists them.
#[test]
fn a_second_epoch_does_not_resume_the_log_from_before_the_first() {
    let scenario = create_small_scenario(10);
    let mut simulation = start_simulation(&scenario, 1);
    crash_devices(&mut simulation, 0..7, 180.0);
    let create_epoch = |simulation: &Simulation, lost: Range<u32>| {
        let lost = lost.map(|index| index.to_string()).collect();
        let new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost });
        Deployment { new_epoch, ..scenario.deployment.clone() }
    };
    let first_epoch = create_epoch(&simulation, 0..7);
    submit_update(&mut simulation, &first_epoch, 7);
    let end_s = simulation.get_time_s() + 100.0;
    suspend_in_epoch(&mut simulation, 7, 0..7);
    let timeout_s = end_s - simulation.get_time_s();
    wait_for_value(&mut simulation, 2, 8.0, timeout_s);
    acknowledge_input(&mut simulation, NodeId(9), 99.0);
    crash_devices(&mut simulation, 9..10, 1e6);
    let second_epoch = create_epoch(&simulation, 9..10);
    submit_update(&mut simulation, &second_epoch, 7);
    simulation.run_until(320.0);
    let answer = &simulation.get_agent(NodeId(7)).unwrap().get_answers()[0];
    assert!(answer.round.0 > 2 * ROUNDS_PER_MANIFEST, "{answer:?}");
    check_settled_values(&simulation, 3, 38.0);
}

#[test]
fn a_rotation_from_a_backup_remembers_the_lost_and_retired_devices_of_the_running_manifest() {
    let scenario = create_small_scenario(6);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    remove_device(&mut deployment, 0);
    deployment.new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost: vec!["4".into()] });
    let running = simulation.plan_update(&deployment, &[]).unwrap().mesh.get_manifest().clone();
    let state = nexmoor_plan::RunningState { manifest: Some(running), ..Default::default() };
    let (backup, key) = (simulation.get_mesh().get_manifest(), &simulation.get_plan().operator_key);
    let rotation = rotate_daily_key(backup, key, true, &state).unwrap();
    let lineage = rotation.signed_manifest.to_manifest().unwrap().lineage;
    assert_eq!(lineage.formerly_lost, [(NodeId(0), 2), (NodeId(4), 2)]);
}

/// Plans an epoch that loses `unsubmitted_lost`. Then devices 8 to 11 of 12 fail, and an epoch that loses those is submitted.
fn start_corrected_epoch(unsubmitted_lost: Range<u32>) -> Simulation {
    let scenario = create_small_scenario(12);
    let (mut simulation, mut draft) = (start_simulation(&scenario, 1), scenario.deployment.clone());
    let lost = unsubmitted_lost.map(|index| index.to_string()).collect();
    draft.new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost });
    simulation.plan_update(&draft, &[]).unwrap();
    crash_devices(&mut simulation, 8..12, 1e6);
    start_epoch(&mut simulation, &scenario.deployment, 8..12);
    simulation
}

#[test]
fn an_unsubmitted_epoch_does_not_discard_the_checkpoint_of_its_lost_devices() {
    let mut simulation = start_corrected_epoch(2..8);
    wait_for_value(&mut simulation, 3, 5.5, 120.0);
    check_settled_values(&simulation, 3, 5.5);
}

/// See `journal/bugs/fleet/unsubmitted_epoch_discards_checkpoint.md`.
#[test]
#[should_panic(expected = "MissingDevices")]
fn known_issue_an_unsubmitted_epoch_that_lost_every_remaining_member_makes_silent_devices_missing() {
    wait_for_value(&mut start_corrected_epoch(0..8), 3, 5.5, 120.0);
}

#[test]
fn a_plan_that_retires_nobody_can_avoid_a_suspended_council() {
    let edges = (0..24).flat_map(|index| [1, 2, 5].map(|step| (index, (index + step) % 24)));
    let scenario = crate::support::create_scenario(24, edges).add_readings(0, |_| vec![1.0]);
    let scenario = scenario.add_fault(FaultKind::Suspend, 0..18, 30.0, 1e6);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    simulation.run_until(200.0);
    let entry = NodeId(23);
    let readiness = simulation.update_agent(entry, |agent, now| agent.get_readiness(now)).unwrap().unwrap();
    deployment.avoided = readiness.unavailable.iter().map(|node| node.0.to_string()).collect();
    assert_eq!(readiness.check_mesh(&simulation.plan_update(&deployment, &[]).unwrap().mesh), Ok(()));
    assert_eq!(simulation.submit_manifest(entry, 2), Some(Ok(())));
    assert!(simulation.wait_until(120.0, |simulation| {
        simulation.get_manifest_version(entry) == 2 && simulation.is_mesh_settled()
    }));
}

#[test]
fn a_rotation_from_a_backup_starts_an_epoch_after_the_running_one() {
    let simulation = Simulation::new(&create_small_scenario(5), 1).unwrap();
    let plan = simulation.get_plan();
    let mut running = plan.mesh.get_manifest().clone();
    let epoch = Some(nexmoor_core::manifest::Epoch { first_version: 2, start_time: Default::default() });
    (running.version, running.lineage.epoch) = (2, epoch);
    let recovery_key = plan.issued_keys.iter().find(|(role, _)| *role == nexmoor_plan::KeyRole::Recovery);
    let rotation = nexmoor_plan::rotate_operator_key(
        plan.mesh.get_manifest(),
        recovery_key.map_or(&plan.operator_key, |(_, key)| key),
        false,
        &nexmoor_plan::RunningState { manifest: Some(running), ..Default::default() },
    );
    assert_eq!(rotation.unwrap().signed_manifest.get_header().epoch_version, 100_001);
}

/// The driver takes the former addresses of the neighbors from those manifests.
#[test]
fn the_latest_former_manifest_outlasts_its_rounds() {
    let scenario = create_small_scenario(5);
    let mut simulation = start_simulation(&scenario, 1);
    submit_update(&mut simulation, &scenario.deployment, 0);
    simulation.run_for(nexmoor_core::archive::RETENTION_TIME.as_secs_f64() + 600.0);
    assert_eq!(simulation.get_agent(NodeId(0)).unwrap().list_former_manifests().count(), 1);
}

#[test]
fn an_epoch_settles_with_too_few_remaining_devices_for_two_roots() {
    for remaining_count in [3, 8, 9] {
        let scenario = create_dense_scenario();
        let mut simulation = start_simulation(&scenario, 1);
        crash_devices(&mut simulation, remaining_count..24, 200.0);
        start_epoch(&mut simulation, &scenario.deployment, remaining_count..24);
        simulation.run_for(40.0);
        suspend_devices(&mut simulation, remaining_count..24);
        wait_for_devices(&mut simulation, 0..remaining_count, 2, f64::from(remaining_count - 1) / 2.0, 120.0);
        simulation.run_until(230.0);
        suspend_devices(&mut simulation, 0..0);
        wait_for_value(&mut simulation, 2, 11.5, 120.0);
    }
}

/// The driver probes the addresses in the former manifests. See `journal/bugs/fleet/address_change_strands_device.md`.
#[test]
#[should_panic(expected = "no former manifest has the address of the device that is off")]
fn known_issue_four_fleet_changes_drop_the_address_of_a_device_that_is_off() {
    let set_addresses = |deployment: &mut Deployment, host: &str| {
        for (index, device) in deployment.devices.iter_mut().enumerate() {
            device.address = Some(format!("{host}:{}", 7000 + index));
        }
    };
    let mut scenario = create_small_scenario(5);
    set_addresses(&mut scenario.deployment, "127.0.0.2");
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    crash_devices(&mut simulation, 4..5, 1e6);
    set_addresses(&mut deployment, "127.0.0.3");
    for version in 2..=5 {
        submit_update(&mut simulation, &deployment, 0);
        wait_for_devices(&mut simulation, 0..4, version, 2.0, 120.0);
    }
    let knows_address = |simulation: &Simulation| {
        let mut manifests = simulation.get_agent(NodeId(0)).unwrap().list_former_manifests();
        manifests.any(|signed| {
            signed.to_manifest().unwrap().devices[4].address.as_deref() == Some("127.0.0.2:7004")
        })
    };
    assert!(knows_address(&simulation));
    simulation.run_for(nexmoor_core::archive::RETENTION_TIME.as_secs_f64() + 600.0);
    assert!(knows_address(&simulation), "no former manifest has the address of the device that is off");
}

#[test]
fn an_epoch_of_an_earlier_release_has_no_empty_committee() {
    let simulation = Simulation::new(&create_dense_scenario(), 1).unwrap();
    for remaining_count in 1..12 {
        let mut manifest = simulation.get_mesh().get_manifest().clone();
        manifest.lineage.placement_version = 0;
        manifest.lineage.lost = (remaining_count..24).map(NodeId).collect();
        let mesh = Mesh::new(manifest).unwrap();
        let configuration = mesh.get_first_configuration();
        assert!(configuration.is_well_formed(&mesh), "{remaining_count} devices remain");
        assert_eq!(configuration.roots.len(), if remaining_count > 7 { 2 } else { 1 });
    }
}

#[test]
fn an_epoch_with_one_root_replaces_failed_site_members() {
    let scenario = create_dense_scenario();
    let mut simulation = start_simulation(&scenario, 1);
    crash_devices(&mut simulation, 8..24, 100.0);
    start_epoch(&mut simulation, &scenario.deployment, 8..24);
    simulation.run_until(130.0);
    wait_for_value(&mut simulation, 2, 11.5, 120.0);
    let configuration = simulation.get_status(NodeId(0)).unwrap().configuration;
    assert_eq!(configuration.roots.len(), 1);
    for member in &configuration.regions[0].0[0].members[..2] {
        add_fault(&mut simulation, FaultKind::Crash, member.0, 1e6);
        simulation.run_for(150.0);
        wait_for_value(&mut simulation, 2, 11.5, 60.0);
    }
}
