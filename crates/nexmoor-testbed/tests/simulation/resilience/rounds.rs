//! A round has one result, a cycle has one binding round, and a device never returns to an earlier round.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use nexmoor_core::NodeId;
use nexmoor_core::wire::Item;
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::simulator::Simulation;

use super::{
    MEAN, PERIOD_S, SHARE, WINDOW_S, assert_total, create_regions, create_ring, find_ordinary_device,
    get_answer, list_settled_answers, start_settled_mesh,
};
use crate::schedules::{SETTLE_S, acknowledge_input, isolate_nodes, observe_items, run_fresh_round};

fn assert_one_mean_per_round(simulation: &Simulation, honest_nodes: std::ops::Range<u32>) {
    let mut results = BTreeMap::new();
    for answer in list_settled_answers(simulation.get_history()) {
        if answer.stage_index == MEAN && honest_nodes.contains(&answer.node.0) {
            let result = (&answer.value, &answer.absent, &answer.excluded);
            assert_eq!(*results.entry(answer.round).or_insert(result), result);
        }
    }
}

/// Returns each device's settled share in the binding round of `cycle`, and asserts that there is one such round.
fn collect_binding_shares(simulation: &Simulation, cycle: usize) -> BTreeMap<NodeId, f64> {
    let answers = list_settled_answers(simulation.get_history());
    let answers: Vec<_> =
        answers.filter(|answer| (answer.binding_cycle, answer.stage_index) == (Some(cycle), SHARE)).collect();
    assert!(
        answers.iter().all(|answer| answer.round == answers[0].round),
        "cycle {cycle} has two binding rounds"
    );
    answers.iter().map(|answer| (answer.node, answer.value.as_ref().unwrap()[0])).collect()
}

#[test]
fn a_returning_device_does_not_change_a_settled_round() {
    let mut simulation = start_settled_mesh(&create_ring(10));
    isolate_nodes(&mut simulation, &[NodeId(9)], 60.0);
    simulation.submit_input(NodeId(9), &[50.0]).unwrap();
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    assert_total(&mut simulation, 0..9, 11.0);
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 11.0);
    assert_eq!(get_answer(&simulation, 0, MEAN).absent, [NodeId(9)]);
    simulation.run_until(90.0);
    assert_total(&mut simulation, 0..10, 60.0);
    assert_one_mean_per_round(&simulation, 0..10);
}

#[test]
fn two_records_of_one_device_give_one_result() {
    for corrupt_node in [0, 9] {
        let kind = FaultKind::CorruptFirmware(FirmwareMode::TwoRecords { relative_bias: 49.0 });
        let scenario = create_ring(10).add_fault(kind, [corrupt_node], 0.0, Fault::NEVER_S);
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        simulation.run_until(WINDOW_S + SETTLE_S);
        assert!((1..9).all(|node| collect_binding_shares(&simulation, 0).contains_key(&NodeId(node))));
        assert_one_mean_per_round(&simulation, 1..9);
    }
}

#[test]
fn late_inputs_do_not_change_the_binding_shares() {
    let mut simulation = start_settled_mesh(&create_ring(10));
    simulation.submit_parameter(NodeId(0), "quota", 8.0).unwrap();
    simulation.run_until(PERIOD_S + WINDOW_S + 5.0);
    for node in [3, 7] {
        simulation.submit_input(NodeId(node), &[6.0]).unwrap();
    }
    assert_total(&mut simulation, 0..10, 20.0);
    simulation.run_for(SETTLE_S);
    let shares = collect_binding_shares(&simulation, 1);
    assert!(shares.len() == 10 && shares.values().all(|share| (share - 0.8).abs() < 1e-6), "{shares:?}");
}

#[test]
fn a_device_on_an_old_disk_does_not_settle_the_earlier_round_of_a_minority() {
    let stale_disk = FaultKind::StaleDisk { snapshot_at_s: 29.0 };
    let mut simulation = start_settled_mesh(&create_ring(10).add_fault(stale_disk, [6], 100.0, 101.0));
    isolate_nodes(&mut simulation, &[7, 8, 9].map(NodeId), 70.5);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    assert_total(&mut simulation, 0..7, 11.0);
    simulation.run_until(100.0);
    isolate_nodes(&mut simulation, &[6, 7, 8, 9].map(NodeId), 100.0);
    simulation.run_until(200.0);
    assert_total(&mut simulation, 0..10, 11.0);
    let answers = list_settled_answers(simulation.get_history()).filter(|answer| answer.node == NodeId(6));
    assert!(answers.is_sorted_by_key(|answer| answer.round));
}

#[test]
fn one_wrong_clock_adds_no_round_and_delays_none() {
    for (node, offset_s) in
        [0, 3, 5].into_iter().flat_map(|node| [25.0, -25.0, 1e6].map(|offset_s| (node, offset_s)))
    {
        let scenario =
            create_ring(10).add_fault(FaultKind::ClockJump { offset_s }, [node], 40.0, Fault::NEVER_S);
        let mut simulation = start_settled_mesh(&scenario);
        let round = get_answer(&simulation, 0, MEAN).round;
        simulation.run_until(PERIOD_S + WINDOW_S + SETTLE_S);
        assert_eq!(collect_binding_shares(&simulation, 1).len(), 10, "node {node}, offset_s {offset_s}");
        assert_eq!(
            get_answer(&simulation, 0, MEAN).round,
            round.get_next(),
            "node {node}, offset_s {offset_s}"
        );
    }
}

#[test]
fn clocks_that_all_jump_ahead_and_back_leave_the_next_cycle_usable() {
    let scenario = create_ring(10).add_fault(FaultKind::ClockJump { offset_s: 1e6 }, 0..10, 40.0, 100.0);
    let mut simulation = start_settled_mesh(&scenario);
    simulation.run_until(PERIOD_S + WINDOW_S + SETTLE_S);
    assert_eq!(collect_binding_shares(&simulation, 1).len(), 10);
}

#[test]
fn an_unchanged_region_sends_no_summary_and_its_inputs_count() {
    let mut simulation = start_settled_mesh(&create_regions());
    let (mesh, regions) = (simulation.get_mesh().clone(), Arc::new(Mutex::new(BTreeSet::new())));
    let observed = regions.clone();
    observe_items(&mut simulation, move |item| {
        if let Item::Summary(summary, _) = item {
            observed.lock().unwrap().insert(summary.content.region);
        }
    });
    // The second round reuses a summary that is two rounds old, and the third that of the second.
    for (region_index, value, total) in [(0, 3.0, 98.0), (0, 5.0, 100.0), (1, 2.0, 101.0)] {
        let (device, start_s) = (find_ordinary_device(&mesh, region_index), simulation.get_time_s());
        let fixed_time = get_answer(&simulation, device.0, MEAN).inputs_fixed_at;
        acknowledge_input(&mut simulation, device, value);
        assert_total(&mut simulation, 0..96, total);
        assert!(get_answer(&simulation, device.0, MEAN).inputs_fixed_at > fixed_time, "input at {start_s} s");
        assert_eq!(std::mem::take(&mut *regions.lock().unwrap()), [mesh.get_regions()[region_index]].into());
    }
}
