//! Upgrades in place, on the plans and disks that earlier releases stored. Device `k` has the moisture (k + 1) / 10.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use nexmoor_agent::{DeviceDirectory, read_operator_key};
use nexmoor_core::{Mesh, Reason};
use nexmoor_plan::{KeySource, Plan, build_plan};
use nexmoor_testbed::simulator::SimulationOptions;

use super::*;

const RELEASES: [&str; 2] = ["0.1.0", "7fad743"];
/// Cycles that commit 7fad743 has bound, as its fixture's ledger shows.
const BOUND_CYCLES: Range<u64> = 359_879_710..359_879_714;
/// The bytes of a slot file before its sequence number.
const SLOT_PREFIX_BYTES: usize = 21;

fn get_fixture_path(release: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../nexmoor/tests/fixtures").join(release)
}

/// Returns the state in the newer slot file of the device `name`.
fn read_named_state(release: &str, name: &str) -> Vec<u8> {
    let read_slot = |slot| {
        let bytes = fs::read(get_fixture_path(release).join(format!("data/{name}/state.{slot}"))).unwrap();
        let (sequence, rest) = bytes[SLOT_PREFIX_BYTES..].split_first_chunk().unwrap();
        let (length, rest) = rest.split_first_chunk().unwrap();
        (u64::from_le_bytes(*sequence), rest[..u32::from_le_bytes(*length) as usize].to_vec())
    };
    read_slot(0).max(read_slot(1)).1
}

fn read_state(release: &str, device: u32) -> Vec<u8> {
    read_named_state(release, &format!("V-{}", device + 1))
}

/// Returns the stored plan with unused disks. Its agents start at 1 s, in the first of [`BOUND_CYCLES`].
fn create_simulation(release: &str) -> (Simulation, Deployment) {
    create_simulation_at(release, 5 * BOUND_CYCLES.start)
}

fn create_simulation_at(release: &str, unix_s: u64) -> (Simulation, Deployment) {
    let (path, options) = (get_fixture_path(release), SimulationOptions::new(1));
    let deployment = Deployment::read_directory(&path.join("district"), &[]).unwrap();
    let device_count = deployment.devices.len() as u32;
    let directories =
        deployment.devices.iter().map(|device| DeviceDirectory::from_plan(&path.join("plan"), &device.name));
    let identities: Vec<_> = directories.map(|directory| directory.read_identity().unwrap()).collect();
    let signed =
        DeviceDirectory::new(path.join("plan")).read_signed_manifest(&identities[0].recovery_key).unwrap();
    let mut manifest = signed.to_manifest().unwrap();
    // Under the quorum of release 0.1.0, one absent device of eight would stop the mesh with or without its input.
    manifest.workflow.policy.quorum = 2.0 / 3.0;
    let mesh = Arc::new(Mesh::new(manifest).unwrap());
    let plan = Plan {
        stages: options.registry.build_stages(&mesh).unwrap(),
        mesh,
        signed_manifest: Arc::new(signed),
        operator_key: read_operator_key(&path.join("plan/operator.key")).unwrap(),
        device_keys: identities.into_iter().map(|identity| identity.keys).collect(),
        ..build_plan(&deployment, &options.registry, KeySource::Seeded(1)).unwrap()
    };
    let scenario = Scenario::new(deployment.clone()).add_fault(FaultKind::Crash, 0..device_count, 0.0, 1.0);
    let options = SimulationOptions { earliest_epoch: Duration::from_secs(unix_s), ..options };
    let mut simulation = Simulation::with_plan(&scenario, plan, options).unwrap();
    // The plan directory of an earlier release has no record.
    simulation.delete_start_record();
    (simulation, deployment)
}

pub(super) fn start_upgrade(release: &str) -> (Simulation, Deployment) {
    start_upgrade_at(release, 5 * BOUND_CYCLES.start)
}

fn start_upgrade_at(release: &str, unix_s: u64) -> (Simulation, Deployment) {
    let (mut simulation, deployment) = create_simulation_at(release, unix_s);
    for (node, device) in (0..).map(NodeId).zip(&deployment.devices) {
        simulation.install_state(node, Some(read_named_state(release, &device.name)));
    }
    (simulation, deployment)
}

#[test]
fn an_upgrade_keeps_inputs_and_parameters_and_raises_rounds_and_incarnations() {
    for (release, first_round) in RELEASES.into_iter().zip([750_000_001, 250_000_001]) {
        let (mut simulation, _) = start_upgrade(release);
        simulation.run_until(1.1);
        wait_for_value(&mut simulation, 1, 0.45, 30.0);
        check_settled_values(&simulation, 1, 0.45);
        assert!(
            list_answers(&simulation)
                .all(|answer| answer.round.0 >= first_round && answer.parameters[0] == Some(18.0))
        );
        // An incarnation was a Unix time in milliseconds, and then 2^48 plus 2^32 for each start.
        assert!(simulation.get_status(NodeId(0)).unwrap().stored_version.unwrap().incarnation > 1 << 52);
    }
}

#[test]
fn the_replicas_supply_the_inputs_of_an_absent_and_a_wiped_device() {
    let (mut simulation, _) = start_upgrade("7fad743");
    add_fault(&mut simulation, FaultKind::Crash, 7, 1e6);
    simulation.install_state(NodeId(1), None);
    simulation.run_until(1.1);
    wait_for_value(&mut simulation, 1, 0.45, 30.0);
    check_settled_values(&simulation, 1, 0.45);
    assert!(list_answers(&simulation).all(|answer| answer.absent.contains(&NodeId(7))));
    assert_eq!(simulation.get_status(NodeId(1)).unwrap().input.unwrap()[0], 0.2);
}

/// Asserts that nothing settles under `version` while device 7 is off, for longer than the `absence_timeout` that was
/// the default of release 0.1.0, and that its input then counts.
fn check_missing_device(mut simulation: Simulation, version: u32) {
    simulation.run_until(999.0);
    let answer = &simulation.get_agent(NodeId(0)).unwrap().get_answers()[0];
    assert_eq!((answer.reason, &answer.missing[..]), (Some(Reason::MissingDevices), &[NodeId(7)][..]));
    assert_eq!(list_answers(&simulation).count(), 0);
    simulation.run_until(1000.1);
    wait_for_value(&mut simulation, version, 0.45, 60.0);
    check_settled_values(&simulation, version, 0.45);
}

#[test]
fn without_replicas_an_absent_device_is_missing_until_it_returns() {
    let (mut simulation, _) = start_upgrade("0.1.0");
    add_fault(&mut simulation, FaultKind::Crash, 7, 1000.0);
    check_missing_device(simulation, 1);
}

#[test]
fn that_device_stays_missing_under_a_later_plan() {
    for plan_s in [1.001, 60.0] {
        let (mut simulation, deployment) = start_upgrade("0.1.0");
        add_fault(&mut simulation, FaultKind::Crash, 7, 1000.0);
        simulation.run_until(plan_s);
        simulation.plan_update(&deployment, &[]).unwrap();
        restart_under_manifest(&mut simulation, 2, 0..7);
        check_missing_device(simulation, 2);
    }
}

#[test]
fn a_plan_at_the_upgrade_keeps_the_input_of_an_absent_device() {
    let (mut simulation, deployment) = start_upgrade("7fad743");
    add_fault(&mut simulation, FaultKind::Crash, 7, 1e6);
    simulation.run_until(1.001);
    simulation.plan_update(&deployment, &[]).unwrap();
    restart_under_manifest(&mut simulation, 2, 0..7);
    wait_for_value(&mut simulation, 2, 0.45, 30.0);
    check_settled_values(&simulation, 2, 0.45);
}

#[test]
fn an_upgrade_binds_no_cycle_that_the_earlier_release_has_bound() {
    let (mut simulation, _) = start_upgrade("7fad743");
    simulation.run_until(40.0);
    let cycles: Vec<_> = list_binding_rounds(&simulation).into_iter().map(|(cycle, _)| cycle).collect();
    assert!(list_answers(&simulation).next().unwrap().time_s < 15.0);
    assert!(cycles[0] >= BOUND_CYCLES.count() && cycles.ends_with(&[6, 7]), "{cycles:?}");
}

#[test]
fn a_stored_plan_that_never_ran_starts_only_on_first_disks() {
    for release in RELEASES {
        let (mut simulation, _) = create_simulation(release);
        simulation.run_until(1.1);
        simulation.submit_input(NodeId(0), &[0.5, 1.0, 1.0, 9.0]).unwrap();
        wait_for_value(&mut simulation, 1, 0.5, 30.0);

        let (mut simulation, _) = create_simulation(release);
        (0..8).for_each(|device| simulation.install_state(NodeId(device), None));
        simulation.run_until(1.1);
        simulation.submit_input(NodeId(0), &[0.5, 1.0, 1.0, 9.0]).unwrap();
        simulation.run_until(100.0);
        assert_eq!(list_answers(&simulation).count(), 0);
    }
}

#[test]
fn the_log_of_4e73ac9_continues_with_an_absent_and_a_wiped_device() {
    let (mut simulation, _) = start_upgrade("4e73ac9");
    add_fault(&mut simulation, FaultKind::Crash, 7, 1e6);
    simulation.install_state(NodeId(1), None);
    simulation.run_until(1.1);
    wait_for_value(&mut simulation, 1, 0.45, 30.0);
    check_settled_values(&simulation, 1, 0.45);
    assert!(list_answers(&simulation).all(|answer| answer.absent.contains(&NodeId(7))));
    assert_eq!(simulation.get_status(NodeId(1)).unwrap().input.unwrap()[0], 0.2);
}

/// In this fixture device `k` has the moisture (k + 1) / 100, and devices 22 and 24 have been replaced in the council.
#[test]
fn several_regions_of_4e73ac9_continue_under_a_replaced_council_and_take_a_plan() {
    let (mut simulation, deployment) = start_upgrade("4e73ac9/regions");
    [22, 24].into_iter().for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, 1e6));
    simulation.install_state(NodeId(1), None);
    simulation.run_until(1.1);
    wait_for_value(&mut simulation, 1, 0.205, 30.0);
    check_settled_values(&simulation, 1, 0.205);
    let version = submit_update(&mut simulation, &deployment, 0);
    wait_for_value(&mut simulation, version, 0.205, 120.0);
    check_settled_values(&simulation, version, 0.205);
    assert!(list_answers(&simulation).all(|answer| answer.parameters[0] == Some(200.0)));
}

/// Upgrades a mesh of release 0.3.0 in which devices 6 and 7 have never started. At 100 s, device 5 fails and they start.
fn start_late_devices(has_new_manifest: bool) -> (Simulation, Deployment) {
    let release = "4e73ac9/partial";
    let (mut simulation, deployment) = create_simulation(release);
    (0..6).for_each(|device| simulation.install_state(NodeId(device), Some(read_state(release, device))));
    for device in 6..8 {
        add_fault(&mut simulation, FaultKind::Crash, device, 100.0);
        simulation.reinstall_device(NodeId(device));
    }
    wait_for_value(&mut simulation, 1, 0.35, 30.0);
    simulation.run_until(30.0);
    if has_new_manifest {
        submit_update(&mut simulation, &deployment, 0);
        wait_for_value(&mut simulation, 2, 0.35, 60.0);
    }
    simulation.run_until(99.0);
    add_fault(&mut simulation, FaultKind::Crash, 5, 1e6);
    simulation.run_until(101.0);
    simulation.submit_input(NodeId(6), &[0.7, 1.0, 1.0, 9.0]).unwrap();
    (simulation, deployment)
}

/// Asserts that the late devices do not vote before an epoch, which gets `version`.
fn restore_quorum(has_new_manifest: bool, version: u32) -> Simulation {
    let (mut simulation, deployment) = start_late_devices(has_new_manifest);
    simulation.run_for(60.0);
    assert!(!is_acknowledged(&simulation, 6));
    let lost = vec![deployment.devices[5].name.clone()];
    let new_epoch = Some(nexmoor_plan::NewEpoch { unix_time: simulation.get_unix_time(), lost });
    submit_update(&mut simulation, &Deployment { new_epoch, ..deployment }, 0);
    wait_for_value(&mut simulation, version, 0.4, 120.0);
    simulation
}

#[test]
fn devices_that_first_start_after_an_upgrade_and_a_new_manifest_restore_the_quorum_by_an_epoch() {
    restore_quorum(true, 3);
}

#[test]
fn devices_that_first_start_after_an_upgrade_restore_the_quorum_by_an_epoch() {
    let simulation = restore_quorum(false, 2);
    let log_id = nexmoor_core::LogId::from_earlier_release(simulation.get_mesh().get_manifest());
    assert!(
        [0, 6]
            .iter()
            .all(|device| simulation.get_agent(NodeId(*device)).unwrap().get_log_id() == Some(log_id))
    );
}

#[test]
fn reinstalled_devices_do_not_restore_the_quorum_after_an_upgrade() {
    let mut simulation = restore_quorum(false, 2);
    add_fault(&mut simulation, FaultKind::Crash, 4, 1e6);
    for device in 6..8 {
        add_fault(&mut simulation, FaultKind::Crash, device, 1.0);
        simulation.reinstall_device(NodeId(device));
    }
    simulation.run_for(2.0);
    simulation.submit_input(NodeId(0), &[0.9, 1.0, 1.0, 9.0]).unwrap();
    simulation.run_for(60.0);
    assert!(!is_acknowledged(&simulation, 0));
}

/// In this fixture device `k` has the moisture (k + 1) / 100, and devices 22 and 24 are off.
#[test]
fn several_regions_of_8b27465_continue_and_take_a_plan() {
    let (mut simulation, deployment) = start_upgrade_at("8b27465/regions", 15 * 119_968_035);
    [22, 24].into_iter().for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, 1e6));
    simulation.install_state(NodeId(1), None);
    simulation.run_until(1.1);
    wait_for_value(&mut simulation, 1, 0.205, 30.0);
    check_settled_values(&simulation, 1, 0.205);
    let version = submit_update(&mut simulation, &deployment, 0);
    wait_for_value(&mut simulation, version, 0.205, 120.0);
    check_settled_values(&simulation, version, 0.205);
    assert!(list_answers(&simulation).all(|answer| answer.parameters[0] == Some(200.0)));
}

#[test]
fn a_fleet_of_8b27465_aggregates_its_signatures_after_a_plan() {
    let (mut simulation, mut deployment) = start_upgrade_at("8b27465/regions", 15 * 119_968_035);
    simulation.run_until(1.1);
    wait_for_value(&mut simulation, 1, 0.205, 30.0);
    deployment.aggregates_signatures = Some(true);
    let version = submit_update(&mut simulation, &deployment, 0);
    wait_for_value(&mut simulation, version, 0.205, 120.0);
    let (sender, votes) = std::sync::mpsc::channel();
    crate::schedules::observe_items(&mut simulation, move |item| {
        if let nexmoor_core::wire::Item::Vote(vote) = item {
            _ = sender.send(vote.signatures.individual.is_empty());
        }
    });
    simulation.run_for(30.0);
    assert_eq!(votes.try_iter().min(), Some(true));
}

/// A Unix time just after the last round of the fixture `8b27465/changed`, whose inputs are under 80 s old.
const CHANGED_END_S: u64 = 5 * 359_904_079;

/// Device 0 has stored 0.8, device 1 has stored a quota of 25, device 6 is suspended, and device 7 has 0.9.
#[test]
fn a_changed_fleet_of_8b27465_keeps_its_decided_values_and_the_ages_of_its_inputs_and_reports_a_pending_quota()
 {
    let (mut simulation, _) = start_upgrade_at("8b27465/changed", CHANGED_END_S);
    add_fault(&mut simulation, FaultKind::Crash, 7, 1e6);
    simulation.run_until(3000.0);
    wait_for_value(&mut simulation, 2, 3.7 / 7.0, 30.0);
    let answer = list_answers(&simulation).last().unwrap();
    assert_eq!((answer.parameters[0], &answer.suspended[..]), (Some(18.0), &[NodeId(6)][..]));
    let refused = simulation.get_agent(NodeId(1)).unwrap().get_command_status().refused;
    assert_eq!(refused, [nexmoor_core::command::Assignment::Parameter("quota_m3".into(), Some(25.0))]);
    assert!(list_answers(&simulation).all(|answer| answer.contributor_count == 7));

    // `max_input_age` is 1 h.
    simulation.submit_input(NodeId(1), &[0.25, 1.0, 1.0, 9.0]).unwrap();
    simulation.run_until(3610.0);
    wait_for_value(&mut simulation, 2, 0.25, 1.0);
}
