//! The state and the operator's values across epochs and lost regions, against the central solver of `random_faults`.

use std::collections::BTreeSet;

use nexmoor_core::delivery::{DeliveryTime, ReportError};
use nexmoor_core::distribution::TransferMessage;
use nexmoor_core::manifest::{Committee, Link, Loss, Setting, SparseMatrix, StageSpec};
use nexmoor_core::wire::Item;
use nexmoor_core::{Agent, NodeId, Reason};
use nexmoor_plan::{Deployment, KeyRole, NewEpoch, RunningState};
use nexmoor_testbed::fault::{Fault, FaultKind};

use super::super::{TransferFirmware, add_fault, add_link, add_partition, submit_update};
use super::random_faults::{BALANCE, build_district, check_district, count_settled_devices, start_run};
use super::{ALLOCATION, GROUNDWATER, PERIOD_S, Run, list_binding_answers};
use crate::schedules::drop_items;

const DEVICE_COUNT: usize = 48;
/// The other devices are a quorum without one region and its sites.
const LARGE_DEVICE_COUNT: usize = 120;
const SUSPENDED: NodeId = NodeId(7);
const QUOTA: f64 = 9000.0;

/// Returns a ring with further links, which stays connected without its council.
fn build_dense_district(device_count: usize, method: &str) -> Deployment {
    let (mut deployment, count) = (build_district(device_count, method), device_count as u32);
    (0..count).for_each(|index| add_link(&mut deployment, [index, (index + 11) % count]));
    deployment
}

/// Returns a run in cycle 1 with an acknowledged quota and suspension, in which no operator confirms anything.
fn start_district(deployment: &Deployment) -> Run {
    let mut run = start_run(deployment, 1);
    run.simulation.set_keeps_values(false);
    run.run_until(0, 30.0);
    run.simulation.submit_parameter(NodeId(0), "quota", QUOTA).unwrap();
    run.simulation.submit_suspension(NodeId(0), vec![SUSPENDED.0.to_string()]).unwrap();
    run.run_until(1, 50.0);
    run
}

/// Runs until some device has its share of cycle 2, which no table includes yet.
fn run_until_first_share(run: &mut Run) {
    run.run_until(2, 4.0);
    while count_settled_devices(run, 2, ALLOCATION) == 0 {
        run.run_until(0, run.simulation.get_time_s() + 0.05);
    }
}

/// Submits an epoch without the `lost` devices, and returns the device that has got it.
fn submit_epoch(run: &mut Run, deployment: &Deployment, lost: &[NodeId]) -> NodeId {
    let entry = run.simulation.get_mesh().get_nodes().find(|node| !lost.contains(node)).unwrap();
    let lost = lost.iter().map(|node| node.0.to_string()).collect();
    let new_epoch = Some(NewEpoch { unix_time: run.simulation.get_unix_time(), lost });
    submit_update(&mut run.simulation, &Deployment { new_epoch, ..deployment.clone() }, entry.0);
    entry
}

fn crash_devices(run: &mut Run, nodes: &[NodeId], duration_s: f64) {
    nodes.iter().for_each(|node| add_fault(&mut run.simulation, FaultKind::Crash, node.0, duration_s));
}

/// Asserts that every settled answer so far is the central solver's, and that `device_count` devices have one in `cycle`.
#[track_caller]
fn assert_state_continues(run: &mut Run, method: &str, cycle: usize, device_count: usize) {
    run.run_until(cycle, PERIOD_S - 1.0);
    let reasons = run.list_binding_reasons(GROUNDWATER);
    assert_eq!(count_settled_devices(run, cycle, GROUNDWATER), device_count, "{method}: {reasons:?}");
    check_district(run, method == "direct", &[vec![SUSPENDED]]);
}

#[test]
fn an_epoch_of_a_healthy_mesh_keeps_the_state_and_the_values_without_a_confirmation() {
    for (method, is_saved) in [("direct", true), ("direct", false), ("jacobi", false)] {
        let deployment = build_dense_district(24, method);
        let mut run = start_district(&deployment);
        if !is_saved {
            run_until_first_share(&mut run);
        }
        submit_epoch(&mut run, &deployment, &[]);
        assert_state_continues(&mut run, method, 5, 24);
        let status = run.simulation.get_agent(NodeId(3)).unwrap().get_command_status();
        let expected = nexmoor_core::command::Assignment::Parameter("quota".into(), Some(QUOTA));
        assert_eq!(status.find_value(Some("quota")).unwrap().assignment, Some(expected));
        let answers = run.simulation.get_agent(NodeId(3)).unwrap().get_binding_answers();
        assert_eq!(
            (run.simulation.get_manifest_version(NodeId(3)), &answers[0].suspended[..]),
            (2, &[SUSPENDED][..])
        );
    }
}

/// The council loses so many members that the survivors prove a checkpoint, or so many that they prove none.
#[test]
fn an_epoch_after_the_loss_of_a_quorum_continues_the_state_once_the_operator_confirms() {
    for (lost_count, is_saved) in [(6, true), (6, false), (11, true), (11, false)] {
        let deployment = build_dense_district(DEVICE_COUNT, "direct");
        let mut run = start_district(&deployment);
        let lost = list_expendable_members(&run, lost_count);
        if !is_saved {
            run_until_first_share(&mut run);
        }
        crash_devices(&mut run, &lost, 4.0 * PERIOD_S);
        let entry = submit_epoch(&mut run, &deployment, &lost);
        run.run_until(5, 30.0);
        let reason = run.simulation.get_agent(entry).unwrap().get_answers()[ALLOCATION].reason;
        assert!(matches!(reason, Some(Reason::UnknownValues | Reason::MissingDevices)), "{reason:?}");
        assert_eq!(run.bound_cycles.last(), Some(&(2 - usize::from(is_saved))));
        run.simulation.keep_values(entry, 2);
        // The lost devices return with their inputs, which no survivor can prove to be the latest.
        assert_state_continues(&mut run, "direct", 8, DEVICE_COUNT);
    }
}

/// Returns `count` council members, of which as few as possible are site members.
fn list_expendable_members(run: &Run, count: usize) -> Vec<NodeId> {
    let configuration = run.simulation.get_mesh().get_first_configuration();
    let mut members = configuration.council.members.clone();
    members.sort_by_key(|node| configuration.regions.iter().filter(|sites| sites.contains(*node)).count());
    members.truncate(count);
    members
}

/// Returns a grid of 6 by 20 devices with diagonal links. The sites of its outer regions lie apart from the roots.
fn build_grid_district() -> Deployment {
    let mut deployment = build_district(LARGE_DEVICE_COUNT, "direct");
    let pairs =
        (0..LARGE_DEVICE_COUNT as u32).flat_map(|second| (0..second).map(move |first| [first, second]));
    let is_adjacent =
        |[first, second]: &[u32; 2]| second / 6 - first / 6 <= 1 && (first % 6).abs_diff(second % 6) <= 1;
    let link = deployment.links[0];
    deployment.links =
        pairs.filter(is_adjacent).map(|nodes| Link { nodes: nodes.map(NodeId), ..link }).collect();
    deployment.workflow.policy.region_size = 40;
    deployment
}

/// Returns the devices of a region and its site members, whose loss leaves the council its quorum.
fn list_region_holders(run: &Run) -> (Vec<NodeId>, Vec<NodeId>) {
    let (mesh, configuration) =
        (run.simulation.get_mesh(), run.simulation.get_mesh().get_first_configuration());
    let regions = mesh.get_regions().iter().zip(&configuration.regions).map(|(region, sites)| {
        let devices = mesh.get_zone_nodes(*region).to_vec();
        let holders = BTreeSet::from_iter(devices.iter().copied().chain(sites.list_members()));
        (devices, Vec::from_iter(holders))
    });
    let count_members =
        |holders: &[NodeId]| holders.iter().filter(|node| configuration.council.contains(**node)).count();
    regions.min_by_key(|(_, holders)| count_members(holders)).unwrap()
}

#[test]
fn suspending_a_region_whose_sites_are_all_unreachable_keeps_the_state() {
    for is_saved in [true, false] {
        let mut run = start_district(&build_grid_district());
        let (devices, holders) = list_region_holders(&run);
        if !is_saved {
            run.run_until(2, 4.0);
            while count_settled_devices(&run, 2, GROUNDWATER) < LARGE_DEVICE_COUNT {
                run.run_until(0, run.simulation.get_time_s() + 0.05);
            }
        }
        crash_devices(&mut run, &holders, 5.0 * PERIOD_S);
        let entry = run.simulation.get_mesh().get_nodes().find(|node| !holders.contains(node)).unwrap();
        run.simulation
            .submit_suspension(entry, devices.iter().map(|node| node.0.to_string()).collect())
            .unwrap();
        assert_state_continues(&mut run, "direct", 5, LARGE_DEVICE_COUNT - holders.len());
        run.simulation.submit_suspension(entry, Vec::new()).unwrap();
        assert_state_continues(&mut run, "direct", 9, LARGE_DEVICE_COUNT);
    }
}

/// Runs until the first device knows that cycle 2 is bound.
fn run_until_decision(run: &mut Run) {
    run.run_until(2, 4.0);
    while !run.bound_cycles.contains(&2) {
        run.run_until(0, run.simulation.get_time_s() + 0.01);
    }
}

/// Adds a solve that reads no allocation, and so takes a phase in every round.
fn add_steady_solve(mut deployment: Deployment) -> Deployment {
    let mut steady = deployment.workflow.stages[GROUNDWATER].clone();
    (steady.name, steady.upstream) = ("steady".into(), Vec::new());
    steady.settings.retain(|key, _| ["matrix", "constant", "method"].contains(&key.as_str()));
    deployment.workflow.stages.push(steady);
    deployment
}

/// No site of the binding round's own configuration can sign the phase that a blackout has interrupted.
#[test]
fn later_sites_finish_a_binding_round_whose_own_sites_are_gone() {
    let mut deployment = add_steady_solve(build_dense_district(DEVICE_COUNT, "direct"));
    deployment.workflow.policy.region_size = 30;
    let mut run = start_district(&deployment);
    let configuration = run.simulation.get_status(NodeId(0)).unwrap().configuration;
    let select_members = |site: &Committee| {
        let mut members = site.members.clone();
        members.sort_by_key(|node| {
            (configuration.roots[0].contains(*node), configuration.council.contains(*node))
        });
        members.into_iter().take(3)
    };
    let lost = Vec::from_iter(configuration.regions[0].0.iter().flat_map(select_members));
    // The restart removes this filter.
    drop_items(&mut run.simulation, |item| matches!(item, Item::Aggregate(_)));
    run.run_until(2, 15.0);
    let others = Vec::from_iter(run.simulation.get_mesh().get_nodes().filter(|node| !lost.contains(node)));
    crash_devices(&mut run, &lost, 20.0 * PERIOD_S);
    crash_devices(&mut run, &others, 1.0);
    run.run_until(7, PERIOD_S - 1.0);
    assert_eq!(count_settled_devices(&run, 7, GROUNDWATER), others.len(), "{:?}", run.bound_cycles);
}

#[test]
fn a_plan_that_retires_a_third_of_the_council_waits_for_the_state() {
    let deployment = build_dense_district(24, "direct");
    let mut run = start_district(&deployment);
    // A replacement retires the former key, and keeps the workflow.
    let council = run.simulation.get_mesh().get_first_configuration().council.members.clone();
    let replaced = Vec::from_iter(
        council.iter().filter(|node| **node != SUSPENDED).take(6).map(|node| node.0.to_string()),
    );
    let entry = council[15];
    run.run_until(2, 0.0);
    let version = run.simulation.plan_update(&deployment, &replaced).unwrap().mesh.get_manifest().version;
    assert_eq!(run.simulation.submit_manifest(entry, version), Some(Ok(())));
    run_until_decision(&mut run);
    let sides = (0..24).map(|index| vec![NodeId(index)]).collect();
    let (kind, now_s) = (FaultKind::Partition { sides, one_way: false }, run.simulation.get_time_s());
    run.simulation.inject_fault(&Fault::new(kind, [], now_s, now_s + 3.0 * PERIOD_S)).unwrap();
    run.run_until(4, 50.0);
    assert_eq!(run.simulation.get_manifest_version(entry), 1);
    // The retired members resume the update for the unsaved round, and cannot know whether the others have switched.
    let retired = Vec::from_iter(replaced.iter().map(|name| NodeId(name.parse().unwrap())));
    crash_devices(&mut run, &retired, 1.0);
    run.simulation.run_for(2.0);
    let report =
        |agent: &mut Agent, now| agent.report_delivery(now, "last", 1.0, DeliveryTime::Claim).map(drop);
    let result = retired.iter().find_map(|node| run.simulation.update_agent(*node, report));
    assert_eq!(result, Some(Err(ReportError::Retired)));
    let claim = |agent: &mut Agent, now| agent.claim_cycle(now, "next", None).map(drop);
    let result = retired.iter().find_map(|node| run.simulation.update_agent(*node, claim));
    assert_eq!(
        result.and_then(Result::err).map(|error| error.to_string()),
        Some(ReportError::Retired.to_string())
    );
    run.run_until(10, 50.0);
    let answers = run.simulation.get_agent(entry).unwrap().get_binding_answers();
    assert_eq!((run.simulation.get_manifest_version(entry), answers[GROUNDWATER].reason), (2, None));
    // A retired device that starts again would confirm reports that no replica takes.
    crash_devices(&mut run, &retired[..1], 1.0);
    run.simulation.run_for(2.0);
    assert!(run.simulation.get_agent(retired[0]).is_none());
}

/// Version 3 reaches one side before its switch to version 2, and the other side after it.
#[test]
fn a_second_plan_near_the_switch_of_the_first_does_not_stop_the_rounds() {
    let deployment = build_dense_district(24, "direct");
    let mut run = start_district(&deployment);
    submit_update(&mut run.simulation, &deployment, 0);
    run.simulation.run_for(10.0);
    let status = run.simulation.get_agent(NodeId(0)).unwrap().get_update_status().unwrap();
    let remaining =
        run.simulation.update_agent(NodeId(0), |_, now| status.activation_time.unwrap() - now).unwrap();
    run.run_until(0, run.simulation.get_time_s() + remaining.as_secs_f64() - 2.0);
    let council = run.simulation.get_mesh().get_first_configuration().council.members.clone();
    let (first, second): (Vec<_>, Vec<_>) =
        (0..24).map(NodeId).partition(|node| council.iter().filter(|member| *member < node).count() < 8);
    let (kind, now_s) =
        (FaultKind::Partition { sides: vec![first, second], one_way: false }, run.simulation.get_time_s());
    run.simulation.inject_fault(&Fault::new(kind, [], now_s, now_s + 2.6)).unwrap();
    submit_update(&mut run.simulation, &deployment, 0);
    run.simulation.run_for(2.5);
    assert_eq!([0, 23].map(|index| run.simulation.get_manifest_version(NodeId(index))), [1, 2]);
    // After a restart, no device takes its log to be running.
    run.simulation.run_for(10.0);
    crash_devices(&mut run, &Vec::from_iter((0..24).map(NodeId)), 1.0);
    assert_state_continues(&mut run, "direct", 8, 24);
    assert_eq!(run.simulation.get_manifest_version(NodeId(0)), 3);
}

#[test]
fn a_cut_off_farm_takes_its_new_link_once_the_operator_submits_the_plan_there() {
    let mut deployment = build_dense_district(24, "direct");
    let farm = [NodeId(22), NodeId(23)];
    deployment.links.retain(|link| link.nodes == farm || !link.nodes.iter().any(|node| farm.contains(node)));
    add_link(&mut deployment, [21, 22]);
    let mut run = start_district(&deployment);
    add_link(&mut deployment, [10, 23]);
    let version = submit_update(&mut run.simulation, &deployment, 0);
    run.simulation.run_for(10.0);
    add_partition(&mut run.simulation, [21..22, 22..23], 20.0 * PERIOD_S);
    run.run_until(6, 0.0);
    assert_eq!([0, 23].map(|index| run.simulation.get_manifest_version(NodeId(index))), [2, 1]);
    assert_eq!(run.simulation.submit_manifest(NodeId(23), version), Some(Ok(())));
    assert_state_continues(&mut run, "direct", 8, 24);
}

/// That device is in no committee, so it cannot know of the unsaved round. Half the council returns soon after it.
#[test]
fn a_device_that_was_off_at_the_submission_does_not_end_the_wait_for_the_state() {
    let deployment = build_grid_district();
    let mut run = start_district(&deployment);
    let (mesh, configuration) =
        (run.simulation.get_mesh().clone(), run.simulation.get_mesh().get_first_configuration().clone());
    let late = mesh.get_nodes().find(|node| !configuration.has_member(*node)).unwrap();
    crash_devices(&mut run, &[late], 30.0);
    run.run_until(2, 0.0);
    submit_update(&mut run.simulation, &deployment, configuration.council.members[0].0);
    run_until_decision(&mut run);
    let (absent, present): (Vec<_>, Vec<_>) = mesh
        .get_nodes()
        .filter(|node| *node != late)
        .partition(|node| configuration.council.members[..8].contains(node));
    crash_devices(&mut run, &present, 1.0);
    crash_devices(&mut run, &absent, 5.0 * PERIOD_S);
    run.run_until(6, 30.0);
    assert!(mesh.get_nodes().all(|node| run.simulation.get_manifest_version(node) == 1));
    assert_state_continues(&mut run, "direct", 11, LARGE_DEVICE_COUNT);
    assert_eq!(run.simulation.get_manifest_version(late), 2);
}

/// The operator hands the plan to half the council during an outage, so those members do not wait for the save.
#[test]
fn a_council_that_half_its_members_have_left_ends_the_wait_for_the_state() {
    let deployment = build_dense_district(24, "direct");
    let mut run = start_district(&deployment);
    let council = run.simulation.get_mesh().get_first_configuration().council.members.clone();
    let sides = (0..24).map(|index| vec![NodeId(index)]).collect();
    let (kind, now_s) = (FaultKind::Partition { sides, one_way: false }, run.simulation.get_time_s());
    run.simulation.inject_fault(&Fault::new(kind, [], now_s, now_s + 4.0 * PERIOD_S)).unwrap();
    run.run_until(4, 30.0);
    let version = submit_update(&mut run.simulation, &deployment, council[0].0);
    for member in &council[1..8] {
        assert_eq!(run.simulation.submit_manifest(*member, version), Some(Ok(())));
    }
    run.run_until(5, 45.0);
    assert_eq!([7, 8].map(|index| run.simulation.get_manifest_version(council[index])), [2, 1]);
    assert_state_continues(&mut run, "direct", 9, 24);
}

/// The allocation of `cycle` is released, no phase of that round ends, and the council loses its quorum.
fn check_epoch_during_phase(deployment: &Deployment, mut run: Run, cycle: usize) {
    drop_items(&mut run.simulation, |item| matches!(item, Item::Aggregate(_)));
    run.run_until(cycle, 15.0);
    assert!(count_settled_devices(&run, cycle, ALLOCATION) > 0);
    run.deferred_cycle = Some(cycle);
    let lost = list_expendable_members(&run, 6);
    crash_devices(&mut run, &lost, 4.0 * PERIOD_S);
    let entry = submit_epoch(&mut run, deployment, &lost);
    run.simulation.keep_values(entry, 2);
    run.run_until(cycle + 6, 50.0);
    assert_eq!(run.list_binding_reasons(ALLOCATION), [None]);
    assert_state_continues(&mut run, "direct", cycle + 7, DEVICE_COUNT);
}

#[test]
fn an_epoch_continues_the_state_if_no_site_has_finished_the_last_binding_round() {
    let deployment = add_steady_solve(build_dense_district(DEVICE_COUNT, "direct"));
    let mut run = start_district(&deployment);
    // No balance runs out in cycle 5, so its allocation takes no phase.
    run.run_until(5, 1.0);
    check_epoch_during_phase(&deployment, run, 5);
}

/// A balance runs out in cycle 2, so its allocation takes a phase.
#[test]
fn an_epoch_replays_the_last_binding_round_if_no_site_knows_its_allocation() {
    let deployment = add_steady_solve(build_dense_district(DEVICE_COUNT, "direct"));
    let mut run = start_district(&deployment);
    drop_items(&mut run.simulation, |item| matches!(item, Item::Aggregate(_)));
    run.run_until(2, 15.0);
    let lost = list_expendable_members(&run, 6);
    crash_devices(&mut run, &lost, 4.0 * PERIOD_S);
    let entry = submit_epoch(&mut run, &deployment, &lost);
    run.simulation.keep_values(entry, 2);
    assert_round_is_replayed(&mut run, DEVICE_COUNT);
}

/// The epoch also has other regions, and continues the state after a plan that would have reset it.
#[test]
fn an_epoch_replays_a_binding_round_into_a_state_whose_reset_is_withdrawn() {
    let mut deployment = build_dense_district(24, "direct");
    let mut run = start_district(&deployment);
    let mut reset = deployment.clone();
    for stage in &mut reset.workflow.stages[GROUNDWATER..] {
        stage.settings.insert(StageSpec::STATE_VERSION_KEY.into(), Setting::Number(1.0));
    }
    run.simulation.plan_update(&reset, &[]).unwrap();
    drop_items(&mut run.simulation, |item| matches!(item, Item::Aggregate(_)));
    run.run_until(2, 15.0);
    deployment.workflow.policy.region_size = 10;
    let entry = submit_epoch(&mut run, &deployment, &[]);
    run.simulation.keep_values(entry, 3);
    assert_round_is_replayed(&mut run, 24);
}

#[test]
fn an_epoch_replays_a_binding_round_whose_roots_are_both_gone() {
    let deployment = build_dense_district(DEVICE_COUNT, "direct");
    let mut run = start_district(&deployment);
    let roots = run.simulation.get_status(NodeId(0)).unwrap().configuration.roots.clone();
    let lost = Vec::from_iter(BTreeSet::from_iter(roots.iter().flat_map(|root| root.members[2..].to_vec())));
    drop_items(&mut run.simulation, |item| matches!(item, Item::Aggregate(_)));
    run.run_until(2, 15.0);
    crash_devices(&mut run, &lost, 4.0 * PERIOD_S);
    let entry = submit_epoch(&mut run, &deployment, &lost);
    run.simulation.keep_values(entry, 2);
    assert_round_is_replayed(&mut run, DEVICE_COUNT);
}

/// Asserts that the state includes the round of cycle 2, which no table has saved.
#[track_caller]
fn assert_round_is_replayed(run: &mut Run, device_count: usize) {
    run.deferred_cycle = Some(2);
    run.run_until(8, 50.0);
    assert!(run.bound_cycles.contains(&2));
    assert_eq!(run.list_binding_reasons(ALLOCATION), [None]);
    assert_state_continues(run, "direct", 9, device_count);
}

/// Submits an update, and stops every link from a phase of the allocation of cycle 2 until after the switch is due.
/// With `forges_save`, a corrupt device reports that the state is saved. Otherwise the update starts an epoch.
fn switch_during_partition(forges_save: bool) -> Run {
    let deployment = build_dense_district(DEVICE_COUNT, "direct");
    let mut run = start_district(&deployment);
    drop_items(&mut run.simulation, |item| matches!(item, Item::Aggregate(_)));
    run.run_until(2, 3.0);
    if forges_save {
        let firmware = TransferFirmware(|message| vec![message, TransferMessage::StateSaved { version: 2 }]);
        run.simulation.update_agent(NodeId(5), |agent, _| agent.set_outbound_filter(Box::new(firmware)));
        submit_update(&mut run.simulation, &deployment, 0);
    }
    run.run_until(2, 12.0);
    let sides = (0..DEVICE_COUNT as u32).map(|index| vec![NodeId(index)]).collect();
    let (kind, now_s) = (FaultKind::Partition { sides, one_way: false }, run.simulation.get_time_s());
    run.simulation.inject_fault(&Fault::new(kind, [], now_s, now_s + 3.0 * PERIOD_S)).unwrap();
    if !forges_save {
        submit_epoch(&mut run, &deployment, &[]);
        (1..DEVICE_COUNT as u32)
            .for_each(|index| assert_eq!(run.simulation.submit_manifest(NodeId(index), 2), Some(Ok(()))));
    }
    run
}

fn check_switch_during_partition(forges_save: bool) {
    let mut run = switch_during_partition(forges_save);
    run.simulation.keep_values(NodeId(0), 2);
    assert_round_is_replayed(&mut run, DEVICE_COUNT);
}

#[test]
#[should_panic(expected = "the switch waits for the operator")]
fn known_issue_a_forged_report_of_the_save_makes_a_switch_need_the_values_again() {
    let mut run = switch_during_partition(true);
    run.deferred_cycle = Some(2);
    run.run_until(8, 50.0);
    let reason = run.simulation.get_agent(NodeId(0)).unwrap().get_answers()[ALLOCATION].reason;
    assert_ne!(reason, Some(Reason::UnknownValues), "the switch waits for the operator");
}

#[test]
fn a_rotation_keeps_the_state_of_a_round_that_a_partition_interrupts() {
    check_switch_during_partition(false);
}

#[test]
fn a_forged_report_of_the_save_loses_no_state() {
    check_switch_during_partition(true);
}

/// After a skipped cycle, the heads take phases.
#[test]
fn an_epoch_defers_the_pumping_of_a_round_whose_heads_are_unfinished() {
    let deployment = build_dense_district(DEVICE_COUNT, "direct");
    let mut run = start_district(&deployment);
    run.run_until(4, 50.0);
    crash_devices(&mut run, &Vec::from_iter((0..DEVICE_COUNT as u32).map(NodeId)), 69.0);
    run.run_until(6, 1.0);
    check_epoch_during_phase(&deployment, run, 6);
}

/// Gives the row of each device's well to the device `offset` later, so that any offset but 0 appends rows for every well.
fn move_rows(mut deployment: Deployment, offset: usize) -> Deployment {
    let count = deployment.devices.len();
    let wells =
        SparseMatrix::from_entries(count, (0..count as u32).map(|index| (index, index, 1.0)).collect());
    let row_devices = (0..count).map(|row| ((row + offset) % count) as f64).collect();
    let settings = &mut deployment.workflow.stages[GROUNDWATER].settings;
    settings.insert("wells".into(), Setting::Matrix(wells.into()));
    settings.insert("row_devices".into(), Setting::Vector(row_devices));
    deployment
}

#[test]
fn a_plan_that_moves_rows_keeps_their_deferred_pumping() {
    let [first, second] = [1, 0].map(|offset| move_rows(build_dense_district(24, "direct"), offset));
    let mut run = start_district(&first);
    run.run_until(4, 50.0);
    crash_devices(&mut run, &Vec::from_iter((0..24).map(NodeId)), 69.0);
    run.run_until(6, 1.0);
    drop_items(&mut run.simulation, |item| matches!(item, Item::Aggregate(_)));
    run.run_until(6, 15.0);
    run.deferred_cycle = Some(6);
    submit_epoch(&mut run, &second, &[]);
    assert_state_continues(&mut run, "direct", 10, 24);
}

/// The backup lacks a plan that has moved the rows and a valve, and so has had other deferred terms and previous balances.
#[test]
fn a_rotation_from_an_outdated_backup_keeps_the_heads_and_the_balances() {
    let mut first = move_rows(build_dense_district(24, "direct"), 1);
    let settings = &mut first.workflow.stages[ALLOCATION].settings;
    settings.insert("curtail.by".into(), Setting::Text("previous.balance".into()));
    settings.insert("previous".into(), Setting::List(vec![Setting::Text("balance".into())]));
    let mut second = move_rows(first.clone(), 0);
    let Some(Setting::List(groups)) = second.workflow.stages[BALANCE].settings.get_mut("groups") else {
        panic!()
    };
    let [Setting::List(source), Setting::List(target), _] = &mut groups[..] else { panic!() };
    let (Setting::List(source), Setting::List(target)) = (&mut source[1], &mut target[1]) else { panic!() };
    target.extend(source.pop());
    let mut run = start_district(&first);
    let backup = run.simulation.get_running_plan(NodeId(0));
    submit_update(&mut run.simulation, &second, 0);
    run.run_until(3, 30.0);
    let manifest = run.simulation.get_running_plan(NodeId(0)).mesh.get_manifest().clone();
    assert_eq!(manifest.version, 2);
    let running = RunningState { manifest: Some(manifest), ..RunningState::default() };
    let plan = run.simulation.plan_key_rotation(&backup, KeyRole::Operator, running).unwrap();
    run.simulation.submit_plan(NodeId(0), &plan, Default::default()).unwrap().unwrap();
    run.run_until(6, 50.0);
    assert_eq!(run.simulation.get_manifest_version(NodeId(0)), plan.mesh.get_manifest().version);
    assert_eq!([ALLOCATION, GROUNDWATER, BALANCE].map(|index| run.list_binding_reasons(index)), [[None]; 3]);
}

#[test]
#[should_panic(expected = "left: 0")]
fn known_issue_a_region_that_fails_before_its_backup_stops_the_rounds_despite_a_suspension() {
    let mut run = start_district(&build_grid_district());
    let (devices, holders) = list_region_holders(&run);
    drop_items(&mut run.simulation, |item| matches!(item, Item::Table(..) | Item::TableDelta(..)));
    run.run_until(2, 30.0);
    crash_devices(&mut run, &holders, 20.0 * PERIOD_S);
    let entry = run.simulation.get_mesh().get_nodes().find(|node| !holders.contains(node)).unwrap();
    run.simulation.submit_suspension(entry, devices.iter().map(|node| node.0.to_string()).collect()).unwrap();
    assert_state_continues(&mut run, "direct", 5, LARGE_DEVICE_COUNT - holders.len());
}

/// Declares a region and its site members lost, after or before they have saved the state that follows cycle 2.
fn check_epoch_without_region(is_saved: bool) {
    let deployment = build_grid_district();
    let mut run = start_district(&deployment);
    let (_, holders) = list_region_holders(&run);
    run.run_until(2, if is_saved { 50.0 } else { 4.0 });
    while count_settled_devices(&run, 2, GROUNDWATER) < LARGE_DEVICE_COUNT {
        run.run_until(0, run.simulation.get_time_s() + 0.05);
    }
    run.deferred_cycle = (!is_saved).then_some(2);
    crash_devices(&mut run, &holders, 4.0 * PERIOD_S);
    let entry = submit_epoch(&mut run, &deployment, &holders);
    run.run_until(5, 30.0);
    run.simulation.keep_values(entry, 2);
    run.run_until(8, 50.0);
    assert_eq!(run.list_binding_reasons(ALLOCATION), [None]);
    assert_state_continues(&mut run, "direct", 9, LARGE_DEVICE_COUNT);
}

#[test]
fn an_epoch_without_the_sites_of_a_region_continues_the_state_from_its_backup() {
    check_epoch_without_region(true);
}

#[test]
fn an_epoch_replays_the_round_of_a_region_whose_sites_fail_before_they_save() {
    check_epoch_without_region(false);
}

/// Stops the backups in cycle 2, loses a region with its sites in `last_cycle`, and confirms an epoch without them. Returns
/// the run in cycle 8, in which every answer must name the estimate.
fn run_until_estimate(deployment: &Deployment, last_cycle: usize) -> Run {
    let mut run = start_district(deployment);
    let (_, holders) = list_region_holders(&run);
    drop_items(&mut run.simulation, |item| matches!(item, Item::Table(..) | Item::TableDelta(..)));
    run.run_until(last_cycle, 30.0);
    assert_eq!(count_settled_devices(&run, last_cycle, GROUNDWATER), LARGE_DEVICE_COUNT);
    crash_devices(&mut run, &holders, 4.0 * PERIOD_S);
    let entry = submit_epoch(&mut run, deployment, &holders);
    run.run_until(last_cycle + 3, 30.0);
    run.simulation.keep_values(entry, 2);
    run.run_until(8, 50.0);
    assert_eq!(run.bound_cycles.last(), Some(&last_cycle), "a round has read the estimate");
    let answers = run.simulation.get_agent(entry).unwrap().get_answers();
    let exact_end =
        run.simulation.get_mesh().get_policy().get_cycle_start(run.simulation.get_first_cycle() + 2);
    let expected = format!(
        "the state since Unix time {} is an estimate; set it, or plan with --accept-loss exact_state",
        exact_end.as_secs()
    );
    for answer in answers {
        assert_eq!((answer.reason, answer.detail.as_ref()), (Some(Reason::StateLost), Some(&expected)));
    }
    run
}

fn accept_estimate(run: &mut Run, deployment: &Deployment) {
    let accepted_losses = vec![Loss::EXACT_STATE.into()];
    submit_update(&mut run.simulation, &Deployment { accepted_losses, ..deployment.clone() }, 0);
}

/// The backup has the state after cycle 1. Its inputs stand in for those of cycle 2, which no device can know to be the same.
#[test]
fn the_state_of_a_region_that_fails_before_its_backup_continues_once_the_operator_accepts_the_estimate() {
    let deployment = build_grid_district();
    let mut run = run_until_estimate(&deployment, 2);
    accept_estimate(&mut run, &deployment);
    run.deferred_cycle = Some(2);
    assert_state_continues(&mut run, "direct", 12, LARGE_DEVICE_COUNT);
}

#[test]
fn a_backup_that_lacks_two_binding_rounds_yields_an_estimate_that_outlasts_a_plan_without_consent() {
    let deployment = build_grid_district();
    let mut run = run_until_estimate(&deployment, 3);
    submit_update(&mut run.simulation, &deployment, 0);
    run.run_until(11, 50.0);
    assert_eq!((run.simulation.get_manifest_version(NodeId(0)), run.bound_cycles.last()), (3, Some(&3)));
    accept_estimate(&mut run, &deployment);
    run.run_until(14, 50.0);
    assert_eq!([ALLOCATION, GROUNDWATER, BALANCE].map(|index| run.list_binding_reasons(index)), [[None]; 3]);
    // The first farm's allotment never resets, and every region has the usage of cycle 1.
    let find_balance = |cycle| {
        let mut answers = list_binding_answers(&run.simulation);
        let key = (cycle, NodeId(0), BALANCE, None);
        answers
            .find(|(other, answer)| (*other, answer.node, answer.stage_index, answer.reason) == key)?
            .1
            .value
            .clone()
    };
    assert!(find_balance(14).unwrap()[0] <= find_balance(2).unwrap()[0]);
}

/// Only the site members know the round of cycle 2, and one of its phases has not ended.
#[test]
fn an_epoch_replays_a_binding_round_whose_whole_council_is_gone() {
    let deployment = build_grid_district();
    let mut run = start_district(&deployment);
    let lost = run.simulation.get_status(NodeId(0)).unwrap().configuration.council.members.clone();
    drop_items(&mut run.simulation, |item| matches!(item, Item::Aggregate(_)));
    run.run_until(2, 15.0);
    assert_eq!(count_settled_devices(&run, 2, ALLOCATION), 0);
    crash_devices(&mut run, &lost, 4.0 * PERIOD_S);
    let entry = submit_epoch(&mut run, &deployment, &lost);
    run.run_until(5, 30.0);
    run.simulation.keep_values(entry, 2);
    run.deferred_cycle = Some(2);
    assert_state_continues(&mut run, "direct", 10, LARGE_DEVICE_COUNT);
}

/// The epoch doubles the mesh, so some region's sites are new devices, which lack the manifest of the interrupted round.
#[test]
fn new_sites_that_cannot_replay_a_binding_round_store_an_estimate() {
    let mut run = start_district(&build_dense_district(24, "direct"));
    drop_items(&mut run.simulation, |item| matches!(item, Item::Aggregate(_)));
    run.run_until(2, 15.0);
    let mut deployment = build_dense_district(DEVICE_COUNT, "direct");
    deployment.accepted_losses = vec!["groundwater.rows".into()];
    let entry = submit_epoch(&mut run, &deployment, &[]);
    run.simulation.keep_values(entry, 2);
    run.run_until(6, 50.0);
    let answer = &run.simulation.get_agent(entry).unwrap().get_answers()[BALANCE];
    assert_eq!(answer.reason, Some(Reason::StateLost));
    assert!(answer.detail.as_ref().is_some_and(|detail| detail.contains("estimate")), "{answer:?}");
}

/// Each root of the round in cycle 2 is replaced in turn, while a phase of that round is held up.
#[test]
#[should_panic(expected = "left: 0")]
fn known_issue_later_roots_do_not_finish_a_binding_round_whose_own_roots_are_gone() {
    let mut run = start_district(&build_dense_district(DEVICE_COUNT, "direct"));
    let roots = run.simulation.get_status(NodeId(0)).unwrap().configuration.roots.clone();
    drop_items(&mut run.simulation, |item| matches!(item, Item::Aggregate(_)));
    for (cycle, root) in [2, 4].into_iter().zip(&roots) {
        run.run_until(cycle, 15.0);
        crash_devices(&mut run, &root.members[..5], 20.0 * PERIOD_S);
    }
    run.run_until(6, 15.0);
    crate::schedules::clear_edits(&mut run.simulation);
    run.run_until(9, 50.0);
    assert_eq!(count_settled_devices(&run, 9, GROUNDWATER), DEVICE_COUNT - 10);
}
