//! The three rules of stored state, under faults and across manifests.

use nexmoor_core::manifest::Setting;
use nexmoor_core::{NodeId, Reason};
use nexmoor_plan::NewEpoch;
use nexmoor_testbed::fault::FaultKind;

use super::super::{add_fault, add_partition, submit_update};
use super::{ALLOCATION, GROUNDWATER, PERIOD_S, ROW_COUNT, Run, create_scenario};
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
        run.run_until(10, 55.0);
        let counts = run.check_answers(0);
        assert!(
            (0..=10).step_by(2).all(|cycle| counts[&cycle] == ROW_COUNT),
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
    deployment.new_epoch = Some(NewEpoch { unix_time: run.simulation.get_unix_time(), lost: Vec::new() });
    submit_update(&mut run.simulation, &deployment, 0);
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

/// Restarts the first `restart_count` devices while they store a new manifest and the binding round of cycle 2 is unsaved.
fn restart_during_update(restart_count: u32) {
    let scenario = create_scenario("direct");
    let mut run = Run::new(&scenario, 2);
    run.run_until(2, 0.0);
    submit_update(&mut run.simulation, &scenario.deployment, 0);
    while !run.bound_cycles.contains(&2) {
        run.run_until(0, run.simulation.get_time_s() + 0.1);
    }
    (0..restart_count).for_each(|device| add_fault(&mut run.simulation, FaultKind::Crash, device, 0.5));
    run.run_until(4, 50.0);
    assert_eq!(run.list_binding_reasons(ALLOCATION), [None]);
    assert_eq!((run.check_answers(0)[&4], run.simulation.get_manifest_version(NodeId(15))), (ROW_COUNT, 2));
}

#[test]
fn three_devices_that_restart_during_a_manifest_update_do_not_lose_the_state() {
    restart_during_update(3);
}

/// See `journal/bugs/fleet/restart_during_update_loses_state.md`.
#[test]
#[should_panic(expected = "StateLost")]
fn known_issue_a_blackout_during_a_manifest_update_loses_the_state() {
    restart_during_update(ROW_COUNT as u32);
}
