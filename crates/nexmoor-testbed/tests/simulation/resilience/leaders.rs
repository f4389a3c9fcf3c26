//! A leader that stops or lies at the end of the input window costs a view, not the cycle.

use std::collections::BTreeSet;
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Configuration;
use nexmoor_core::manifest::WeakNodePolicy;
use nexmoor_core::wire::{Envelope, Item, Message};
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::simulator::Simulation;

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
    let (mut scenario, period_s) = (create_ring(9), 12.0);
    let policy = &mut scenario.deployment.workflow.policy;
    (policy.period, policy.input_window) = (Duration::from_secs_f64(period_s), Duration::from_secs(2));
    policy.weak_nodes = WeakNodePolicy::SettleIfVerified;
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(2.0 * period_s);
    let leader = simulation.get_mesh().get_first_configuration().list_proposers()[0];
    inject_fault(&mut simulation, FaultKind::CorruptFirmware(mode), &[leader], 20.0 * period_s);
    simulation.run_until(30.0 * period_s);
    let answers = list_settled_answers(simulation.get_history())
        .filter(|answer| answer.node == NodeId(3) && answer.stage_index == SHARE);
    BTreeSet::from_iter(answers.filter_map(|answer| {
        answer.binding_cycle.filter(|cycle| *cycle == (answer.time_s / period_s) as usize)
    }))
}

/// See `journal/bug-stealth_firmware_stops_rounds.md`.
#[test]
#[should_panic(expected = "most cycles have no allocation")]
fn known_issue_a_corrupt_first_proposer_stops_no_mesh_whose_period_is_shorter_than_its_turn() {
    let cycles = list_served_cycles(FirmwareMode::Stealth { relative_bias: 0.1 });
    assert_eq!(cycles.range(24..30).count(), 6, "a cycle is lost after the repair: {cycles:?}");
    assert!(cycles.range(2..22).count() >= 10, "most cycles have no allocation: {cycles:?}");
}
