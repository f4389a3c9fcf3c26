//! The operator's new epoch, after a loss too large for any quorum.

use nexmoor_core::Reason;
use nexmoor_core::manifest::Committee;
use nexmoor_core::wire::{Item, RequestBody, UsedCycles};
use nexmoor_plan::NewEpoch;

use super::*;
use crate::schedules::acknowledge_input;

/// Hands device 0 an epoch whose committees avoid the devices `lost`.
pub(super) fn start_epoch(simulation: &mut Simulation, deployment: &Deployment, lost: Range<u32>) {
    let lost = lost.map(|index| index.to_string()).collect();
    let new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost });
    submit_update(simulation, &Deployment { new_epoch, ..deployment.clone() }, 0);
}

pub(super) fn suspend_devices(simulation: &mut Simulation, devices: Range<u32>) {
    let names = devices.map(|index| index.to_string()).collect();
    simulation.submit_suspension(NodeId(0), names).unwrap();
}

/// Suspends `devices` at `entry`, once the values of the epoch that it has been handed are signed.
pub(super) fn suspend_in_epoch(simulation: &mut Simulation, entry: u32, devices: Range<u32>) {
    assert!(simulation.wait_until(120.0, |mesh| {
        let status = mesh.get_agent(NodeId(entry)).unwrap().get_command_status();
        status.manifest_version > 1 && status.values.iter().all(|value| !value.is_unknown)
    }));
    simulation.submit_suspension(NodeId(entry), devices.map(|index| index.to_string()).collect()).unwrap();
}

#[test]
fn an_epoch_recovers_every_input_after_the_loss_of_the_councils_quorum() {
    let scenario = create_dense_scenario();
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    wait_for_value(&mut simulation, 1, 11.5, 30.0);
    let configuration = simulation.get_status(NodeId(0)).unwrap().configuration;
    let mut lost = configuration.council.members.clone();
    lost.sort_by_key(|member| configuration.regions[0].0[0].contains(*member));
    let survivor = lost[15].0;
    lost.truncate(6);
    lost.iter().for_each(|member| add_fault(&mut simulation, FaultKind::Crash, member.0, 1e6));

    submit_update(&mut simulation, &deployment, survivor);
    simulation.run_until(185.0);
    assert!(check_settled_values(&simulation, 2, f64::NAN).is_empty());

    let names = lost.iter().map(|member| member.0.to_string()).collect();
    deployment.new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost: names });
    simulation.plan_update(&deployment, &[]).unwrap();
    restart_under_manifest(&mut simulation, 3, (0..24).filter(|index| !lost.contains(&NodeId(*index))));
    wait_for_value(&mut simulation, 3, 11.5, 50.0);
    simulation.run_until(290.0);
    check_settled_values(&simulation, 3, 11.5);
    assert_eq!(list_binding_rounds(&simulation), [(0, 1), (4, 3)]);
}

#[test]
fn inputs_that_no_survivor_is_known_to_hold_are_missing_until_their_devices_are_suspended() {
    let scenario = create_small_scenario(9);
    let mut simulation = start_simulation(&scenario, 2);
    (3..9).for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, 1e6));
    start_epoch(&mut simulation, &scenario.deployment, 3..9);
    simulation.run_until(175.0);
    let answer = &simulation.get_agent(NodeId(0)).unwrap().get_answers()[0];
    assert_eq!(answer.reason, Some(Reason::MissingDevices));
    assert!(answer.missing.iter().map(|node| node.0).eq(3..9), "{answer:?}");
    suspend_devices(&mut simulation, 3..9);
    wait_for_value(&mut simulation, 2, 1.0, 90.0);
    assert!(check_settled_values(&simulation, 2, 1.0)[0] > 175.0);

    // A later manifest must not take the new sites' empty entries for the devices' inputs.
    submit_update(&mut simulation, &scenario.deployment, 0);
    wait_for_value(&mut simulation, 3, 1.0, 90.0);
    suspend_devices(&mut simulation, 4..9);
    simulation.run_for(90.0);
    assert_eq!(simulation.get_agent(NodeId(0)).unwrap().get_answers()[0].missing, [NodeId(3)]);
}

#[test]
fn an_epoch_frees_a_mesh_whose_first_committees_never_came_up() {
    let scenario = create_small_scenario(6).add_fault(FaultKind::Crash, 3..6, 0.0, Fault::NEVER_S);
    let mut simulation = start_simulation(&scenario, 3);
    simulation.run_until(100.0);
    assert!(!is_acknowledged(&simulation, 0));
    start_epoch(&mut simulation, &scenario.deployment, 3..6);
    suspend_in_epoch(&mut simulation, 0, 3..6);
    let timeout_s = 220.0 - simulation.get_time_s();
    wait_for_value(&mut simulation, 2, 1.0, timeout_s);
}

#[test]
fn an_epoch_that_arrives_late_at_a_working_mesh_binds_no_cycle_twice() {
    let scenario = create_small_scenario(4);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 4), scenario.deployment);
    deployment.new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost: Vec::new() });
    simulation.plan_update(&deployment, &[]).unwrap();
    simulation.run_until(80.0);
    restart_under_manifest(&mut simulation, 2, 0..4);
    simulation.run_until(150.0);
    assert_eq!(list_binding_rounds(&simulation), [(0, 1), (1, 1), (2, 2)]);
}

pub(super) fn wipe_disks(simulation: &mut Simulation, devices: Range<u32>) {
    devices.for_each(|device| add_fault(simulation, FaultKind::WipeDisk, device, 1.0));
    simulation.run_for(1.1);
}

/// Waits until `devices` report an input conflict, and submits their first inputs again.
#[track_caller]
pub(super) fn resolve_conflicts(simulation: &mut Simulation, devices: Range<u32>, timeout_s: f64) {
    let has_conflict = |mesh: &Simulation, device| {
        mesh.get_status(NodeId(device)).is_some_and(|status| status.has_input_conflict)
    };
    assert!(
        simulation.wait_until(timeout_s, |mesh| devices.clone().all(|device| has_conflict(mesh, device)))
    );
    devices.for_each(|device| simulation.submit_input(NodeId(device), &[device.into()]).unwrap());
}

#[test]
fn an_epoch_recovers_seven_wiped_inputs_from_three_disks_and_waits_for_them() {
    let scenario = create_small_scenario(10);
    let mut simulation = start_simulation(&scenario, 5);
    (7..10).for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, 200.0));
    wipe_disks(&mut simulation, 0..7);
    start_epoch(&mut simulation, &scenario.deployment, 0..0);
    simulation.run_until(220.1);
    wait_for_value(&mut simulation, 2, 4.5, 90.0);
    assert!(check_settled_values(&simulation, 2, 4.5)[0] > 220.0);
    assert_eq!(simulation.get_status(NodeId(3)).unwrap().input, Some(vec![3.0]));
}

#[test]
fn an_epoch_waits_for_the_tenth_disk_and_counts_none_of_nine_wiped_inputs_on_its_word() {
    let scenario = create_small_scenario(10);
    let mut simulation = start_simulation(&scenario, 5);
    add_fault(&mut simulation, FaultKind::Crash, 9, 200.0);
    wipe_disks(&mut simulation, 0..9);
    start_epoch(&mut simulation, &scenario.deployment, 0..0);
    simulation.run_until(220.1);
    assert_eq!(simulation.get_manifest_version(NodeId(0)), 2);
    simulation.run_for(150.0);
    assert_eq!(
        simulation.get_agent(NodeId(9)).unwrap().get_answers()[0].missing,
        Vec::from_iter((0..9).map(NodeId))
    );
    assert_eq!(simulation.get_status(NodeId(3)).unwrap().input, None);
    assert_eq!(check_settled_values(&simulation, 2, 4.5), [0.0; 0]);
    resolve_conflicts(&mut simulation, 0..9, 0.0);
    wait_for_value(&mut simulation, 2, 4.5, 30.0);
}

#[test]
fn an_epoch_recovers_each_regions_table_after_the_loss_of_every_council_disk() {
    let mut scenario = create_ring(60).add_readings(0, |index| vec![index.into()]);
    scenario.deployment.workflow.policy.region_size = 1;
    let mut simulation = start_simulation(&scenario, 6);
    wait_for_value(&mut simulation, 1, 29.5, 60.0);
    assert!(simulation.get_mesh().get_regions().len() > 1);
    for member in simulation.get_status(NodeId(0)).unwrap().configuration.council.members.clone() {
        add_fault(&mut simulation, FaultKind::WipeDisk, member.0, 1.0);
    }
    simulation.run_for(1.1);
    start_epoch(&mut simulation, &scenario.deployment, 0..0);
    let has_switched = |simulation: &Simulation| simulation.get_manifest_version(NodeId(0)) == 2;
    assert!(simulation.wait_until(120.0, has_switched));
    wait_for_value(&mut simulation, 2, 29.5, 30.0);
    check_settled_values(&simulation, 2, 29.5);
}

#[test]
fn empty_disks_start_an_epoch_only_when_the_operator_hands_it_to_one() {
    let scenario = create_small_scenario(4);
    let mut simulation = start_simulation(&scenario, 7);
    wipe_disks(&mut simulation, 0..4);
    start_epoch(&mut simulation, &scenario.deployment, 0..0);
    simulation.submit_input(NodeId(0), &[7.0]).unwrap();
    wait_for_value(&mut simulation, 2, 7.0, 90.0);

    // The devices keep the epoch's manifest, as in a device directory.
    (0..4).for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, 1.0));
    simulation.run_for(0.5);
    (0..4).for_each(|device| simulation.install_state(NodeId(device), None));
    simulation.run_for(0.6);
    let wiped_s = simulation.get_time_s();
    simulation.submit_input(NodeId(0), &[8.0]).unwrap();
    simulation.run_for(200.0);
    assert_eq!(simulation.get_manifest_version(NodeId(0)), 2);
    assert!(list_answers(&simulation).all(|answer| answer.time_s < wiped_s));
}

#[test]
fn a_device_that_missed_an_epoch_does_not_repeat_it_with_empty_disks() {
    let scenario = create_small_scenario(4);
    let mut simulation = start_simulation(&scenario, 8);
    add_fault(&mut simulation, FaultKind::Crash, 3, 200.0);
    start_epoch(&mut simulation, &scenario.deployment, 0..0);
    wait_for_value(&mut simulation, 2, 1.5, 90.0);
    acknowledge_input(&mut simulation, NodeId(0), 8.0);
    simulation.run_until(215.0);
    (0..3).for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, 1.0));
    simulation.run_for(0.5);
    (0..3).for_each(|device| simulation.install_state(NodeId(device), None));
    simulation.run_until(500.0);
    assert_eq!(simulation.get_manifest_version(NodeId(3)), 2);
    assert!(list_answers(&simulation).all(|answer| answer.time_s < 216.0));
}

#[test]
fn two_wiped_disks_of_four_need_an_epoch_which_any_agent_can_start() {
    let scenario = create_small_scenario(4);
    let mut simulation = start_simulation(&scenario, 9);
    wipe_disks(&mut simulation, 2..4);
    simulation.run_until(100.0);
    assert!((0..4).all(|device| simulation.get_status(NodeId(device)).unwrap().is_log_stalled));
    // The agent that got the epoch loses its disk before it has switched, and the operator's start ends with it.
    start_epoch(&mut simulation, &scenario.deployment, 0..0);
    simulation.run_for(5.0);
    assert_eq!(simulation.get_manifest_version(NodeId(0)), 1);
    wipe_disks(&mut simulation, 0..1);
    simulation.delete_start_record();
    simulation.run_until(200.0);
    assert!(check_settled_values(&simulation, 2, 1.5).is_empty());
    simulation.start_mesh(NodeId(1)).unwrap();
    wait_for_value(&mut simulation, 2, 1.5, 30.0);
}

#[test]
fn an_epoch_starts_at_an_ordinary_device_after_the_loss_of_every_members_disk() {
    let scenario = create_ring(60).add_readings(0, |_| vec![1.0]);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 10), scenario.deployment);
    wait_for_value(&mut simulation, 1, 1.0, 60.0);
    let configuration = simulation.get_mesh().get_first_configuration().clone();
    let (members, others): (Vec<u32>, Vec<u32>) =
        (0..60).partition(|index| configuration.has_member(NodeId(*index)));
    members.into_iter().for_each(|member| add_fault(&mut simulation, FaultKind::WipeDisk, member, 1.0));
    simulation.run_for(1.1);
    deployment.new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost: Vec::new() });
    submit_update(&mut simulation, &deployment, others[0]);
    wait_for_value(&mut simulation, 2, 1.0, 150.0);
}

#[test]
fn a_recovery_counts_every_cycle_since_its_plan_as_used() {
    let scenario = create_small_scenario(4);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 11), scenario.deployment);
    deployment.new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost: Vec::new() });
    simulation.plan_update(&deployment, &[]).unwrap();
    simulation.run_until(140.0);
    wipe_disks(&mut simulation, 1..4);
    restart_under_manifest(&mut simulation, 2, 0..4);
    let (sender, proposed_cycles) = std::sync::mpsc::channel::<UsedCycles>();
    crate::schedules::observe_items(&mut simulation, move |item| {
        if let Item::Request(signed) = item
            && let RequestBody::Prepare { justification, .. } = &signed.content.body
        {
            sender.send(justification.get_proposal().used_cycles.clone()).unwrap();
        }
    });
    resolve_conflicts(&mut simulation, 1..4, 30.0);
    let remaining_s = 171.2 - simulation.get_time_s();
    wait_for_value(&mut simulation, 2, 1.5, remaining_s);
    assert_eq!(list_binding_rounds(&simulation), [(0, 1), (1, 1), (2, 1)]);
    let used_cycles = proposed_cycles.try_recv().unwrap();
    assert!(
        (0..3).all(|index| used_cycles.contains(simulation.get_first_cycle() + index)),
        "{used_cycles:?}"
    );
}

/// What the replaced members of a site have at the epoch.
#[derive(Clone, Copy, PartialEq)]
enum ReplacedDisks {
    Intact,
    Empty,
    /// The state from before their replacement.
    Outdated,
}

/// With `is_immediate`, the empty disks switch before they have fetched any decision or table.
fn check_moved_site(is_immediate: bool, replaced_disks: ReplacedDisks) {
    let scenario = create_ring(60).add_readings(0, |_| vec![1.0]);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 12), scenario.deployment);
    wait_for_value(&mut simulation, 1, 1.0, 60.0);
    let planned = simulation.get_mesh().get_first_configuration().clone();
    let count_council_members =
        |site: &&Committee| site.members.iter().filter(|node| planned.council.contains(**node)).count();
    let site = planned.regions[0].0.iter().min_by_key(count_council_members).unwrap();
    let suspended = Vec::from_iter(site.members.iter().filter(|node| !planned.council.contains(**node)));
    let names = suspended.iter().map(|member| member.0.to_string()).collect();
    let old_states =
        Vec::from_iter(suspended.iter().map(|member| simulation.get_stored_state(**member).map(Vec::from)));
    simulation.submit_suspension(NodeId(0), names).unwrap();
    simulation.run_for(150.0);
    let members = simulation.get_status(NodeId(0)).unwrap().configuration.regions[0].list_members();
    assert!(members.iter().any(|node| !planned.has_member(*node)));
    let device = planned.council.members[0];
    acknowledge_input(&mut simulation, device, 8.0);
    simulation.run_for(5.0);

    for node in (0..60).map(NodeId).filter(|node| {
        planned.has_member(*node) && (replaced_disks != ReplacedDisks::Intact || !suspended.contains(&node))
    }) {
        add_fault(&mut simulation, FaultKind::WipeDisk, node.0, 1.0);
    }
    simulation.run_for(1.1);
    deployment.new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost: Vec::new() });
    simulation.plan_update(&deployment, &[]).unwrap();
    if is_immediate {
        restart_under_manifest(&mut simulation, 2, 0..60);
        // An outdated disk that ran the first manifest again would learn its replacement.
        for (member, state) in
            suspended.iter().zip(old_states).filter(|_| replaced_disks == ReplacedDisks::Outdated)
        {
            add_fault(&mut simulation, FaultKind::Crash, member.0, 0.05);
            simulation.run_for(0.001);
            simulation.install_state(**member, state);
        }
    } else {
        simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    }
    let has_answer = |simulation: &Simulation| {
        let answers = simulation.get_agent(device).into_iter().flat_map(|agent| agent.get_answers());
        answers.into_iter().any(|answer| answer.round.0 > ROUNDS_PER_MANIFEST)
    };
    assert!(simulation.wait_until(200.0, has_answer));
    simulation.run_for(20.0);
    // The two new site members hold the input 8. Without their reports, the device would take over its earlier input.
    let status = simulation.get_status(device).unwrap();
    let expected = if is_immediate { (None, true) } else { (Some(vec![8.0]), false) };
    assert_eq!((status.input, status.has_input_conflict), expected);
}

#[test]
fn an_epoch_asks_a_moved_site_that_no_council_member_names() {
    check_moved_site(true, ReplacedDisks::Intact);
}

#[test]
fn an_epoch_asks_a_moved_site_that_no_planned_member_names() {
    check_moved_site(true, ReplacedDisks::Empty);
}

#[test]
fn an_epoch_asks_a_moved_site_whose_predecessors_have_outdated_disks() {
    check_moved_site(true, ReplacedDisks::Outdated);
}

#[test]
fn outdated_tables_do_not_refute_the_input_that_a_moved_site_holds() {
    check_moved_site(false, ReplacedDisks::Intact);
}

#[test]
fn an_epoch_starts_at_a_second_agent_that_gets_it_before_the_switch() {
    let scenario = create_small_scenario(4);
    let mut simulation = start_simulation(&scenario, 9);
    wipe_disks(&mut simulation, 2..4);
    start_epoch(&mut simulation, &scenario.deployment, 0..0);
    simulation.run_for(5.0);
    wipe_disks(&mut simulation, 0..1);
    assert_eq!(simulation.get_manifest_version(NodeId(1)), 1);
    assert_eq!(simulation.submit_manifest(NodeId(1), 2), Some(Ok(())));
    wait_for_value(&mut simulation, 2, 1.5, 120.0);
}
