//! The three rules of stored state, under faults and across manifests.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nexmoor_core::manifest::{Setting, SparseMatrix};
use nexmoor_core::wire::{Abridged, AbridgedContent, Item, RequestBody};
use nexmoor_core::{NodeId, Reason};
use nexmoor_plan::{Deployment, KeySource, NewEpoch, Plan, StageBuilder, WorkflowBuilder};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::scenario::Scenario;

use super::super::{add_fault, add_link, add_partition, submit_update};
use super::{
    ALLOCATION, COUPLING, GROUNDWATER, INITIAL_HEAD, LEAKAGE, PERIOD_S, ROW_COUNT, Run, STORAGE, build_ring,
    create_scenario, get_demand,
};
use crate::schedules::drop_items;
use crate::support::get_seeds;

fn crash_all_devices(run: &mut Run, duration_s: f64) {
    (0..ROW_COUNT as u32)
        .for_each(|device| add_fault(&mut run.simulation, FaultKind::Crash, device, duration_s));
}

#[test]
fn unchanged_inputs_suspensions_and_skipped_cycles_match_a_central_solver() {
    for method in ["direct", "jacobi", "block_jacobi"] {
        let mut run = Run::new(&create_scenario(method), 1);
        run.run_until(3, 30.0);
        let names =
            [4, 19].map(|index| run.simulation.get_mesh().get_manifest().devices[index].name.to_string());
        run.simulation.submit_suspension(NodeId(0), names.into()).unwrap();
        run.run_until(5, 50.0);
        add_partition(&mut run.simulation, [0..15, 15..30], 2.0 * PERIOD_S + 20.0);
        run.run_until(9, 30.0);
        run.simulation.submit_suspension(NodeId(0), Vec::new()).unwrap();
        run.run_until(11, 50.0);
        let counts = run.check_answers(0);
        let expected = (0..12).map(|cycle| (cycle, if [6, 7].contains(&cycle) { 0 } else { ROW_COUNT }));
        assert_eq!(counts, expected.collect(), "{method}");
    }
}

#[test]
fn a_binding_round_that_a_blackout_interrupts_counts_exactly_once() {
    for (method, seed) in
        ["direct", "jacobi"].into_iter().flat_map(|method| get_seeds(0..1).map(move |seed| (method, seed)))
    {
        let mut run = Run::new(&create_scenario(method), seed);
        // Each blackout starts at another step of the round, and lasts into the next cycle.
        for index in 0..5 {
            run.run_until(2 * index + 1, 5.4 + 0.6 * index as f64 + 0.013 * seed as f64);
            crash_all_devices(&mut run, PERIOD_S - 8.0);
        }
        run.run_until(11, 55.0);
        let counts = run.check_answers(0);
        // After an abandoned iteration, the next cycle completes its step instead.
        let count_pending = |cycle| if method == "jacobi" { run.count_pending_devices(cycle) } else { 0 };
        assert!(
            (0..=10).step_by(2).all(|cycle| counts[&cycle] + count_pending(cycle) == ROW_COUNT)
                && counts[&11] == ROW_COUNT,
            "{method}, seed {seed}: {counts:?}"
        );
    }
}

#[test]
fn a_new_manifest_with_other_regions_continues_the_state() {
    let scenario = create_scenario("direct");
    let (mut run, mut deployment) = (Run::new(&scenario, 2), scenario.deployment);
    // The first switch follows the binding round at once, and keeps the regions.
    for (cycle, offset_s, region_size) in [(2, 5.5, 16), (5, 30.0, 625), (8, 30.0, 12)] {
        run.run_until(cycle, offset_s);
        deployment.workflow.policy.region_size = region_size;
        submit_update(&mut run.simulation, &deployment, 0);
    }
    run.run_until(11, 50.0);
    assert_eq!(run.simulation.get_manifest_version(NodeId(7)), 4);
    assert_eq!(run.check_answers(0)[&11], ROW_COUNT);
}

#[test]
fn a_lost_state_is_partial_until_the_operator_sets_it() {
    let scenario = create_scenario("direct");
    let (mut run, mut deployment) = (Run::new(&scenario, 3), scenario.deployment);
    run.run_until(2, 30.0);
    // Every holder of the tables loses its disk.
    (0..ROW_COUNT as u32).for_each(|device| add_fault(&mut run.simulation, FaultKind::WipeDisk, device, 1.0));
    run.run_until(2, 35.0);
    deployment.new_epoch = Some(NewEpoch { unix_time: run.simulation.get_unix_time(), lost: Vec::new() });
    submit_update(&mut run.simulation, &deployment, 0);
    for device in 0..ROW_COUNT {
        run.simulation.submit_input(NodeId(device as u32), &[get_demand(device)]).unwrap();
    }
    run.run_until(5, 30.0);
    assert_eq!(run.list_binding_reasons(ALLOCATION), [Some(Reason::StateLost)]);
    // Another manifest does not restore it.
    deployment.new_epoch = None;
    submit_update(&mut run.simulation, &deployment, 0);
    run.run_until(7, 30.0);
    assert_eq!(run.list_binding_reasons(ALLOCATION), [Some(Reason::StateLost)]);
    deployment.workflow.stages[GROUNDWATER].settings.insert("state_version".into(), Setting::Number(1.0));
    submit_update(&mut run.simulation, &deployment, 0);
    run.run_until(10, 30.0);
    assert_eq!(run.check_answers(8)[&10], ROW_COUNT);
}

/// Six council members are on the first side, and ten on the second.
const SIDES_WITHOUT_QUORUM: [Range<u32>; 2] = [0..7, 7..30];

/// Submits a manifest, and runs until the binding round of cycle 2 is decided and unsaved.
fn start_update_before_binding_round(scenario: &Scenario) -> Run {
    let mut run = Run::new(scenario, 2);
    run.run_until(2, 0.0);
    submit_update(&mut run.simulation, &scenario.deployment, 0);
    while !run.bound_cycles.contains(&2) {
        run.run_until(0, run.simulation.get_time_s() + 0.1);
    }
    run
}

/// Asserts that every device has switched, and has the central solver's head in `cycle`.
#[track_caller]
fn assert_state_is_kept(mut run: Run, cycle: usize) {
    run.run_until(cycle, 50.0);
    assert_eq!(run.list_binding_reasons(ALLOCATION), [None]);
    assert_eq!(run.check_answers(0)[&cycle], ROW_COUNT);
    assert!((0..ROW_COUNT as u32).all(|device| run.simulation.get_manifest_version(NodeId(device)) == 2));
}

/// Restarts the first `restart_count` devices while they store a new manifest.
fn restart_during_update(restart_count: u32) {
    let mut run = start_update_before_binding_round(&create_scenario("direct"));
    (0..restart_count).for_each(|device| add_fault(&mut run.simulation, FaultKind::Crash, device, 0.5));
    assert_state_is_kept(run, 4);
}

#[test]
fn three_devices_that_restart_during_a_manifest_update_do_not_lose_the_state() {
    restart_during_update(3);
}

#[test]
fn a_blackout_during_a_manifest_update_does_not_lose_the_state() {
    restart_during_update(ROW_COUNT as u32);
}

#[test]
fn devices_that_return_one_by_one_from_a_blackout_during_a_manifest_update_do_not_lose_the_state() {
    let mut run = start_update_before_binding_round(&create_scenario("direct"));
    run.run_until(0, run.simulation.get_time_s() + 0.5);
    for device in 0..ROW_COUNT as u32 {
        add_fault(&mut run.simulation, FaultKind::Crash, device, 1.0 + 10.0 * f64::from(device * 7 % 30));
    }
    assert_state_is_kept(run, 10);
}

/// No site certifies the iteration's aggregate, so the old log must abandon it although it binds no further cycle.
#[test]
fn an_iteration_that_never_finishes_does_not_hold_back_a_manifest_update() {
    let mut run = start_update_before_binding_round(&create_scenario("jacobi"));
    drop_items(&mut run.simulation, |item| {
        matches!(item, Item::Request(signed)
            if matches!(&signed.content.body, RequestBody::Reduce { commits, .. } if !commits.is_empty()))
    });
    assert_state_is_kept(run, 8);
}

#[test]
fn a_partition_that_stops_the_log_beyond_the_switch_does_not_lose_the_state() {
    let mut run = start_update_before_binding_round(&create_scenario("direct"));
    run.run_until(0, run.simulation.get_time_s() + 0.5);
    add_partition(&mut run.simulation, SIDES_WITHOUT_QUORUM, 4.0 * PERIOD_S);
    run.run_until(6, 0.0);
    assert_eq!(run.bound_cycles.last(), Some(&2));
    assert_state_is_kept(run, 9);
}

#[test]
fn devices_that_keep_no_link_to_the_others_switch_without_a_neighbor_to_follow() {
    let mut scenario = create_scenario("direct");
    let mut run = Run::new(&scenario, 2);
    let (moved, links) = ([NodeId(20), NodeId(21)], &mut scenario.deployment.links);
    for link in
        links.iter_mut().filter(|link| moved.contains(&link.nodes[0]) != moved.contains(&link.nodes[1]))
    {
        link.nodes = link.nodes.map(|node| if moved.contains(&node) { node } else { NodeId(node.0 - 15) });
    }
    run.run_until(2, 20.0);
    submit_update(&mut run.simulation, &scenario.deployment, 20);
    run.run_until(2, 40.0);
    moved
        .iter()
        .for_each(|device| add_fault(&mut run.simulation, FaultKind::Crash, device.0, 2.0 * PERIOD_S));
    assert_state_is_kept(run, 7);
}

/// The only link of device 20 that the manifest keeps is dead, so no neighbor reports the switch.
#[test]
fn a_device_without_a_responsive_neighbor_switches_once_the_operator_submits_the_manifest_there() {
    let mut scenario = create_scenario("direct");
    let mut run = Run::new(&scenario, 2);
    let deployment = &mut scenario.deployment;
    deployment.links.retain(|link| !link.nodes.contains(&NodeId(20)) || link.nodes.contains(&NodeId(21)));
    (4..8).for_each(|neighbor| add_link(deployment, [neighbor, 20]));
    run.run_until(2, 20.0);
    let version = submit_update(&mut run.simulation, deployment, 20);
    run.run_until(2, 30.0);
    add_partition(&mut run.simulation, [20..21, 21..22], 10.0 * PERIOD_S);
    add_fault(&mut run.simulation, FaultKind::Crash, 20, 2.0 * PERIOD_S);
    run.run_until(7, 0.0);
    assert_eq!(run.simulation.get_manifest_version(NodeId(20)), 1);
    assert_eq!(run.simulation.submit_manifest(NodeId(20), version), Some(Ok(())));
    assert_state_is_kept(run, 9);
}

#[test]
fn a_manifest_that_sets_the_state_does_not_wait_for_a_stopped_log() {
    let mut scenario = create_scenario("direct");
    let mut run = start_update_before_binding_round(&scenario);
    run.run_until(0, run.simulation.get_time_s() + 0.5);
    add_partition(&mut run.simulation, SIDES_WITHOUT_QUORUM, 10.0 * PERIOD_S);
    run.run_until(6, 0.0);
    assert_eq!(run.simulation.get_manifest_version(NodeId(0)), 1);
    scenario.deployment.workflow.stages[GROUNDWATER]
        .settings
        .insert("state_version".into(), Setting::Number(1.0));
    submit_update(&mut run.simulation, &scenario.deployment, 0);
    run.run_until(9, 0.0);
    assert_eq!(run.simulation.get_manifest_version(NodeId(0)), 3);
}

/// Ends all power just after the decision of cycle 2, so that no disk holds the state after that round.
fn interrupt_binding_round(run: &mut Run, devices: Range<u32>, duration_s: f64) {
    run.run_until(2, 4.0);
    while !run.bound_cycles.contains(&2) {
        run.run_until(0, run.simulation.get_time_s() + 0.01);
    }
    for device in 0..ROW_COUNT as u32 {
        let duration_s = if devices.contains(&device) { 1.0 } else { duration_s };
        add_fault(&mut run.simulation, FaultKind::Crash, device, duration_s);
    }
}

/// The operator submits at one of seven running devices, or at a device without a running neighbor.
#[test]
fn a_manifest_that_is_submitted_during_an_outage_does_not_lose_the_state() {
    for devices in [20..27, 20..21] {
        let scenario = create_scenario("direct");
        let mut run = Run::new(&scenario, 2);
        interrupt_binding_round(&mut run, devices, 4.0 * PERIOD_S);
        run.run_until(3, 30.0);
        submit_update(&mut run.simulation, &scenario.deployment, 20);
        // The others return without a quorum at first, and so spend the activation delay beside a device that has switched.
        run.run_until(6, 0.0);
        add_partition(&mut run.simulation, [0..7, 7..30], 3.0 * PERIOD_S);
        assert_state_is_kept(run, 12);
    }
}

#[test]
fn an_epoch_ends_the_wait_for_a_log_that_cannot_go_on_and_keeps_the_state() {
    // Six council members fail. With empty disks they cannot vote, which ends the wait too, and the next log lacks them.
    for (kind, duration_s, are_lost) in
        [(FaultKind::WipeDisk, 1.0, false), (FaultKind::Crash, 5.0 * PERIOD_S, true)]
    {
        let scenario = create_scenario("direct");
        let mut run = start_update_before_binding_round(&scenario);
        while run.list_binding_reasons(GROUNDWATER) != [None] {
            run.run_until(0, run.simulation.get_time_s() + 0.05);
        }
        (0..7).for_each(|device| add_fault(&mut run.simulation, kind.clone(), device, duration_s));
        run.run_until(5, 0.0);
        assert_eq!(run.simulation.get_manifest_version(NodeId(20)), if are_lost { 1 } else { 2 });
        assert!(!run.bound_cycles.contains(&4), "the rounds go on without an epoch");
        let lost = (0..7).filter(|_| are_lost).map(|device| device.to_string()).collect();
        let new_epoch = Some(NewEpoch { unix_time: run.simulation.get_unix_time(), lost });
        submit_update(&mut run.simulation, &Deployment { new_epoch, ..scenario.deployment }, 20);
        run.run_until(9, 50.0);
        assert_eq!(run.check_answers(0)[&9], ROW_COUNT);
    }
}

/// Returns a ring of `device_count` devices with a transient aquifer of `row_count` rows.
fn build_large_aquifer(device_count: u32, row_count: u32, region_size: u32) -> Deployment {
    let couplings = (1..row_count).flat_map(|row| [(row, row - 1, -COUPLING), (row - 1, row, -COUPLING)]);
    let entries = (0..row_count).map(|row| (row, row, 2.0 * COUPLING + LEAKAGE)).chain(couplings);
    let matrix = SparseMatrix::from_entries(row_count as usize, entries.collect());
    let wells = (0..device_count).map(|device| (device, (device * row_count).div_ceil(device_count), 1.0));
    let wells = SparseMatrix::from_entries(device_count as usize, wells.collect());
    let groundwater = StageBuilder::new("groundwater", "linear_solve")
        .set_setting("wells", Setting::Matrix(Arc::new(wells)))
        .set_setting("matrix", Setting::Matrix(Arc::new(matrix)))
        .set_setting("constant", Setting::Vector(vec![LEAKAGE * INITIAL_HEAD; row_count as usize].into()))
        .set_setting(
            "row_devices",
            Setting::Vector((0..row_count).map(|row| f64::from(row * device_count / row_count)).collect()),
        )
        .set_number("storage", STORAGE)
        .set_number("initial", INITIAL_HEAD)
        .set_text("method", "jacobi");
    let mut deployment =
        build_ring(WorkflowBuilder::default().add_stage(groundwater).build().unwrap(), device_count);
    (deployment.workflow.policy.region_size, deployment.layout.cell_size) = (region_size, 2);
    deployment
}

fn build_plan(deployment: &Deployment, key_source: KeySource) -> Result<Plan, String> {
    let plan = nexmoor_plan::build_plan(deployment, &nexmoor_processors::build_registry(), key_source);
    plan.map_err(|error| error.to_string())
}

fn parse_number_after(text: &str, prefix: &str) -> Option<u32> {
    text.split_once(prefix)?.1.split(|character: char| !character.is_ascii_digit()).next()?.parse().ok()
}

#[test]
fn the_planner_refuses_a_state_that_exceeds_a_disk_and_each_of_its_remedies_works() {
    for (device_count, region_size, names_region_size) in [(60, 60, true), (30, 30, false)] {
        let plan = |row_count, region_size| {
            build_plan(&build_large_aquifer(device_count, row_count, region_size), KeySource::Seeded(1))
        };
        let error = plan(24_000, region_size).err().unwrap();
        assert!(error.contains("the limit is 900000"), "{error}");
        plan(240 * parse_number_after(&error, "at most ").unwrap(), region_size).unwrap();
        let lower_size = parse_number_after(&error, "region_size = ");
        assert_eq!(lower_size.is_some(), names_region_size, "{error}");
        assert!(lower_size.is_none_or(|region_size| plan(24_000, region_size).is_ok()));
    }
    // Small regions do not help where one member stores several.
    let error = build_plan(&build_large_aquifer(60, 36_000, 16), KeySource::Seeded(1)).err().unwrap();
    assert!(error.contains("the limit is 900000"), "{error}");
}

/// The step of under 2% leads to a manifest like one of an earlier release, which kept no reserve.
#[test]
fn a_plan_may_keep_the_size_of_tables_that_fit_only_without_the_reserve() {
    let first = build_plan(&build_large_aquifer(60, 22_200, 60), KeySource::Seeded(1)).unwrap();
    let replaced = ["3".to_string()];
    let plan_after = |previous: &Plan, row_count| {
        let (operator_key, manifest) = (&previous.operator_key, previous.mesh.get_manifest());
        let accepted_losses = vec!["groundwater.rows".into(), "groundwater".into()];
        let deployment = Deployment { accepted_losses, ..build_large_aquifer(60, row_count, 60) };
        build_plan(&deployment, KeySource::Previous { operator_key, manifest, replaced: &replaced })
    };
    let error = plan_after(&first, 23_000).err().unwrap();
    assert!(error.contains("the limit is 900000"), "{error}");
    let steps = [22_500, 22_500];
    steps.into_iter().fold(first, |previous, row_count| plan_after(&previous, row_count).unwrap());
    assert!(build_plan(&build_large_aquifer(60, 22_500, 60), KeySource::Seeded(1)).is_err());
}

/// The epoch arrives when the round is locked and not decided. See `journal/bugs/state/epoch_charges_locked_round.md`.
#[test]
#[should_panic(expected = "the heads count a cycle without an allocation")]
fn known_issue_an_epoch_counts_a_locked_round_that_has_reached_no_valve() {
    let scenario = create_scenario("direct");
    let mut run = Run::new(&scenario, 1);
    run.run_until(2, 1.0);
    let is_committing = AtomicBool::new(false);
    drop_items(&mut run.simulation, move |item| {
        if let Item::Request(signed)
        | Item::Abridged(Abridged { content: AbridgedContent::Request(signed), .. }) = item
        {
            is_committing.fetch_or(matches!(signed.content.body, RequestBody::Commit(_)), Ordering::Relaxed);
        }
        is_committing.load(Ordering::Relaxed) && matches!(item, Item::Vote(_))
    });
    run.run_until(2, 15.0);
    let new_epoch = Some(NewEpoch { unix_time: run.simulation.get_unix_time(), lost: Vec::new() });
    submit_update(&mut run.simulation, &Deployment { new_epoch, ..scenario.deployment.clone() }, 0);
    run.run_until(5, 50.0);
    let was_offered = super::random_faults::count_settled_devices(&run, 2, ALLOCATION) > 0;
    // The heads are those of a solver that counts the cycle, whose step a later round completes.
    run.has_iteration = true;
    run.bound_cycles.insert(2);
    assert_eq!(run.check_answers(0)[&5], ROW_COUNT);
    assert!(was_offered, "the heads count a cycle without an allocation");
}
