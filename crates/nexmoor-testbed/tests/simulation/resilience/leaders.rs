//! A leader that stops or lies at the end of the input window costs a view, not the cycle.

use std::collections::BTreeSet;
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Configuration;
use nexmoor_core::manifest::WeakNodePolicy;
use nexmoor_core::wire::{Envelope, Item, Message, RequestBody};
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Role, Simulation};

use super::{
    MEAN, PERIOD_S, SHARE, WINDOW_S, create_regions, create_ring, has_binding_answers, list_settled_answers,
    start_settled_mesh,
};
use crate::schedules::{SETTLE_S, edit_messages, inject_fault};

/// The leader passes every test and confirms every request, but originates no request and no certificate.
fn withhold_work(simulation: &mut Simulation, leader: NodeId) {
    edit_messages(simulation, [leader], |message| {
        let Message::Routed(Envelope { item, trail, .. }) = message else { return true };
        !trail.is_empty() || matches!(item, Item::Confirmation(_) | Item::RelayTest(_) | Item::Record { .. })
    });
}

fn assert_failover(select_leader: fn(&Configuration) -> NodeId) {
    let modes = [FirmwareMode::Silent, FirmwareMode::Nan, FirmwareMode::Collude { relative_bias: 0.5 }];
    let kinds =
        [FaultKind::Pause].into_iter().chain(modes.map(FaultKind::CorruptFirmware)).map(Some).chain([None]);
    for (kind, offset_s) in kinds.flat_map(|kind| [-1.0, 1.0].map(|offset_s| (kind.clone(), offset_s))) {
        let mut scenario = create_regions().add_readings(1, |_| vec![2.0]);
        scenario.deployment.workflow.policy.weak_nodes = WeakNodePolicy::SettleIfVerified;
        let mut simulation = start_settled_mesh(&scenario);
        let mesh = simulation.get_mesh().clone();
        let leader = select_leader(mesh.get_first_configuration());
        simulation.run_until(PERIOD_S + WINDOW_S + offset_s);
        match kind.clone() {
            Some(kind) => inject_fault(&mut simulation, kind, &[leader], Fault::NEVER_S),
            None => withhold_work(&mut simulation, leader),
        }
        let others = Vec::from_iter(mesh.get_nodes().filter(|node| *node != leader));
        let is_bound = simulation
            .wait_until(2.0 * SETTLE_S, |mesh| others.iter().all(|node| has_binding_answers(mesh, *node)));
        println!("{kind:?} at {offset_s} s: {:.1} s", simulation.get_time_s() - PERIOD_S - WINDOW_S);
        assert!(is_bound, "{kind:?} at {offset_s} s");
        // The binding round may carry the leader's region, so only a later one has to count every new input.
        let counts_inputs = |mesh: &Simulation, node: &NodeId| {
            mesh.get_settled_value(*node, MEAN).is_some_and(|mean| mean[0] > 1.98)
        };
        let is_current =
            simulation.wait_until(2.0 * SETTLE_S, |mesh| others.iter().all(|node| counts_inputs(mesh, node)));
        assert!(is_current, "{kind:?} at {offset_s} s");
    }
}

#[test]
fn a_failed_root_leader_costs_a_view() {
    assert_failover(|configuration| configuration.list_proposers()[0]);
}

#[test]
fn a_failed_collecting_leader_costs_a_view() {
    assert_failover(|configuration| configuration.regions[0].list_members()[0]);
}

#[test]
fn a_failed_computing_leader_costs_a_view() {
    assert_failover(|configuration| configuration.regions[0].list_computing_members()[0]);
}

/// Returns the cycles of 12 s within which an honest device gets its share. The first proposer has `mode` in cycles 2 to 21.
fn list_served_cycles(mode: FirmwareMode) -> BTreeSet<usize> {
    let period_s = 12.0;
    let mut simulation = start_cycles(create_ring(9), period_s);
    let leader = simulation.find_leader(Role::Proposer);
    inject_fault(&mut simulation, FaultKind::CorruptFirmware(mode), &[leader], 20.0 * period_s);
    simulation.run_until(30.0 * period_s);
    let answers = list_settled_answers(simulation.get_history())
        .filter(|answer| answer.node == NodeId(3) && answer.stage_index == SHARE);
    BTreeSet::from_iter(answers.filter_map(|answer| {
        answer.binding_cycle.filter(|cycle| *cycle == (answer.time_s / period_s) as usize)
    }))
}

#[test]
fn a_corrupt_first_proposer_stops_no_mesh_whose_period_is_shorter_than_its_turn() {
    let cycles = list_served_cycles(FirmwareMode::Stealth { relative_bias: 0.1 });
    assert_eq!(cycles.range(24..30).count(), 6, "a cycle is lost after the repair: {cycles:?}");
    assert!(cycles.range(2..22).count() >= 10, "most cycles have no allocation: {cycles:?}");
}

const SHORT_WINDOW_S: f64 = 2.0;

/// Runs two cycles of `period_s`.
fn start_cycles(mut scenario: Scenario, period_s: f64) -> Simulation {
    let policy = &mut scenario.deployment.workflow.policy;
    (policy.period, policy.input_window) =
        (Duration::from_secs_f64(period_s), Duration::from_secs_f64(SHORT_WINDOW_S));
    policy.weak_nodes = WeakNodePolicy::SettleIfVerified;
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(2.0 * period_s);
    simulation
}

/// Runs `cycle_count` cycles. Returns for each the time from its window's end until all devices but `corrupt_node` have
/// binding answers, or infinity.
fn measure_latencies(simulation: &mut Simulation, corrupt_node: NodeId, cycle_count: usize) -> Vec<f64> {
    let mesh = simulation.get_mesh().clone();
    let period_s = mesh.get_policy().period.as_secs_f64();
    let measure_cycle = |_| {
        let start_s = simulation.get_time_s();
        simulation.run_for(SHORT_WINDOW_S);
        let is_bound = simulation.wait_until(period_s - SHORT_WINDOW_S - 0.2, |state| {
            mesh.get_nodes().all(|node| node == corrupt_node || has_binding_answers(state, node))
        });
        let latency_s = simulation.get_time_s() - start_s - SHORT_WINDOW_S;
        simulation.run_until(start_s + period_s);
        if is_bound { latency_s } else { f64::INFINITY }
    };
    (0..cycle_count).map(measure_cycle).collect()
}

#[track_caller]
fn assert_lost_cycles(latencies_s: &[f64], max_count: usize) {
    let lost_count = latencies_s.iter().filter(|latency_s| latency_s.is_infinite()).count();
    assert!(lost_count <= max_count, "{lost_count} cycles are lost: {latencies_s:.1?}");
}

#[test]
fn a_leader_of_any_role_that_withholds_its_work_is_demoted_under_a_short_period() {
    for role_index in 0..3 {
        let mut simulation = start_cycles(create_regions(), 12.0);
        let configuration = simulation.get_mesh().get_first_configuration().clone();
        let sites = &configuration.regions[0];
        let roles = [configuration.list_proposers(), sites.list_members(), sites.list_computing_members()];
        let leader = roles[role_index][0];
        withhold_work(&mut simulation, leader);
        assert_lost_cycles(&measure_latencies(&mut simulation, leader, 11)[5..], 0);
    }
}

/// See `journal/bugs/rounds/stealth_firmware_stops_rounds.md`.
#[test]
#[should_panic(expected = "cycles are lost")]
fn known_issue_a_leader_that_withholds_its_work_costs_short_cycles_until_its_demotion() {
    let mut simulation = start_cycles(create_ring(9), 12.0);
    let leader = simulation.find_leader(Role::Proposer);
    withhold_work(&mut simulation, leader);
    assert_lost_cycles(&measure_latencies(&mut simulation, leader, 3), 0);
}

#[test]
fn a_leader_that_fails_again_is_demoted_for_twice_as_long() {
    let mut simulation = start_cycles(create_ring(9), 12.0);
    let leader = simulation.find_leader(Role::Proposer);
    withhold_work(&mut simulation, leader);
    assert_lost_cycles(&measure_latencies(&mut simulation, leader, 70), 2);
}

#[test]
fn a_leader_that_leaves_devices_missing_is_demoted_under_a_short_period() {
    let mut simulation = start_cycles(create_ring(9), 12.0);
    let leader = simulation.find_leader(Role::RegionLeader(0));
    edit_messages(&mut simulation, [leader], |message| {
        let Message::Routed(Envelope { item: Item::Request(signed), trail, .. }) = message else {
            return true;
        };
        !trail.is_empty() || !matches!(signed.content.body, RequestBody::Poll { .. })
    });
    assert_lost_cycles(&measure_latencies(&mut simulation, leader, 9), 2);
}

#[test]
fn a_demoted_leader_returns_once_its_successor_fails() {
    let mut simulation = start_cycles(create_regions(), 16.0);
    let proposers = simulation.get_mesh().get_first_configuration().list_proposers();
    withhold_work(&mut simulation, proposers[0]);
    assert_lost_cycles(&measure_latencies(&mut simulation, proposers[0], 3)[2..], 0);
    crate::schedules::observe_messages(&mut simulation, [proposers[0]], |_| {});
    withhold_work(&mut simulation, proposers[1]);
    assert_lost_cycles(&measure_latencies(&mut simulation, proposers[1], 6), 2);
}

#[test]
fn a_first_proposer_that_collects_and_garbles_its_items_costs_no_round_timeout() {
    let mut simulation = start_cycles(create_ring(9), PERIOD_S);
    let mesh = simulation.get_mesh().clone();
    let leader = mesh.get_first_configuration().list_proposers()[0];
    assert_eq!(leader, mesh.get_first_configuration().regions[0].list_members()[0]);
    let firmware = FaultKind::CorruptFirmware(FirmwareMode::Stealth { relative_bias: 0.1 });
    inject_fault(&mut simulation, firmware, &[leader], Fault::NEVER_S);
    let latencies_s = measure_latencies(&mut simulation, leader, 4);
    let timeout_s = mesh.get_round_timeout().as_secs_f64();
    assert!(latencies_s.iter().all(|latency_s| *latency_s < timeout_s), "{latencies_s:.1?}");
}
