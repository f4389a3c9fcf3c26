//! Orders that overlap each other, a partition or an epoch. Each sets the parameter `limit`.

use nexmoor_core::agent::Receipt;
use nexmoor_core::crypto::SigningKey;
use nexmoor_core::input::{Order, SignedParameter};
use nexmoor_core::wire::{Envelope, Item, LogMigrationReply, Report, Signed};
use nexmoor_core::{Event, Mesh};
use nexmoor_plan::NewEpoch;

use super::*;
use crate::schedules::{isolate_nodes, run_fresh_round};

fn submit_limit(simulation: &mut Simulation, device: u32, version: u64, value: f64) {
    let parameter = SignedParameter::sign(&simulation.get_plan().operator_key, "limit", version, value);
    simulation.update_agent(NodeId(device), |agent, now| {
        agent.submit_parameter(now, parameter).unwrap();
        agent.request_round(now);
    });
}

fn has_receipt(simulation: &Simulation, device: u32, expected: Receipt) -> bool {
    simulation.get_other_events().iter().any(|(_, node, event)| {
        node.0 == device && matches!(event, Event::Submission { receipt, .. } if *receipt == expected)
    })
}

fn acknowledge_limit(simulation: &mut Simulation, device: u32, version: u64, value: f64) {
    submit_limit(simulation, device, version, value);
    assert!(simulation.wait_until(30.0, |mesh| has_receipt(mesh, device, Receipt::Acknowledged)));
    simulation.run_for(5.0);
}

fn get_used_limit(simulation: &Simulation, device: u32) -> Option<f64> {
    simulation.get_agent(NodeId(device)).unwrap().get_answers()[0].parameters[0]
}

/// Starts an epoch of devices 0 to 2, whose readings are the only ones that count.
fn start_recovery(simulation: &mut Simulation, deployment: &Deployment) {
    let lost = Vec::from_iter((3..9).map(|index| index.to_string()));
    let new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost });
    submit_update(simulation, &Deployment { new_epoch, ..deployment.clone() }, 0);
    assert!(simulation.wait_until(120.0, |mesh| {
        (0..3).all(|device| {
            mesh.get_agent(NodeId(device)).unwrap().get_answers()[0].round.0 > ROUNDS_PER_MANIFEST
        })
    }));
}

/// The order with the higher rank spreads at each point of the round that decides the other.
#[test]
fn every_device_keeps_the_decided_one_of_two_orders_of_one_version() {
    let mut refusal_count = 0;
    for outage_s in (1..16).map(|step| f64::from(step) * 0.1) {
        let mut simulation = start_simulation(&create_small_scenario(6), 1);
        isolate_nodes(&mut simulation, &[NodeId(5)], outage_s);
        submit_limit(&mut simulation, 0, 1, 2.0);
        submit_limit(&mut simulation, 5, 1, 100.0);
        simulation.run_for(25.0);
        let is_refused = has_receipt(&simulation, 5, Receipt::Superseded);
        refusal_count += u32::from(is_refused);
        let expected = if is_refused { 2.0 } else { 100.0 };
        for device in 0..6 {
            let stored = &simulation.get_status(NodeId(device)).unwrap().parameters[0];
            assert_eq!(get_used_limit(&simulation, device), Some(expected), "outage of {outage_s} s");
            assert_eq!(stored.value, expected, "outage of {outage_s} s");
            let verifier = &nexmoor_core::crypto::SoftwareVerifier;
            assert_eq!(stored.validate(simulation.get_mesh(), verifier), Ok(0), "outage of {outage_s} s");
        }
    }
    assert!(refusal_count > 0);
}

/// Devices 4 and 5 are cut off after the first order has left them, so only they see the second.
#[test]
fn an_order_is_not_refused_while_a_round_can_still_hold_it() {
    let mut simulation = start_simulation(&create_small_scenario(9), 1);
    submit_limit(&mut simulation, 4, 1, 100.0);
    assert!(simulation.wait_until(5.0, |mesh| !mesh.get_status(NodeId(0)).unwrap().parameters.is_empty()));
    isolate_nodes(&mut simulation, &[NodeId(4), NodeId(5)], 1e6);
    submit_limit(&mut simulation, 5, 2, 2.0);
    simulation.run_for(30.0);
    assert_eq!(get_used_limit(&simulation, 0), Some(100.0));
    assert!(!has_receipt(&simulation, 4, Receipt::Superseded));
}

/// Devices 1 and 2 are cut off with an order that loses, and hear no decision before the others are lost.
#[test]
fn an_epoch_prefers_the_decided_one_of_two_orders_of_one_version() {
    let scenario = create_small_scenario(9);
    let mut simulation = start_simulation(&scenario, 1);
    isolate_nodes(&mut simulation, &[NodeId(1), NodeId(2)], 40.0);
    submit_limit(&mut simulation, 2, 1, 100.0);
    acknowledge_limit(&mut simulation, 0, 1, 2.0);
    (3..9).for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, 1e6));
    add_fault(&mut simulation, FaultKind::Crash, 0, 1.0);
    simulation.run_until(70.0);
    start_recovery(&mut simulation, &scenario.deployment);
    assert_eq!([0, 1, 2].map(|device| get_used_limit(&simulation, device)), [Some(2.0); 3]);
}

/// Returns an epoch whose devices hold the limit 10, and were off while 15 was acknowledged with `missed_version`.
fn start_outdated_epoch(outage_s: f64, missed_version: u64) -> Simulation {
    let scenario = create_small_scenario(9);
    let mut simulation = start_simulation(&scenario, 1);
    acknowledge_limit(&mut simulation, 0, 1, 10.0);
    (0..3).for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, 40.0));
    let restart_s = simulation.get_time_s() + 40.0;
    acknowledge_limit(&mut simulation, 4, missed_version, 15.0);
    (3..9).for_each(|device| add_fault(&mut simulation, FaultKind::Crash, device, outage_s));
    simulation.run_until(restart_s + 1.0);
    start_recovery(&mut simulation, &scenario.deployment);
    simulation
}

#[test]
#[should_panic(expected = "the acknowledged limit is lost")]
fn known_issue_an_epoch_lacks_an_order_that_only_lost_devices_hold() {
    let simulation = start_outdated_epoch(1e6, 2);
    assert_eq!(get_used_limit(&simulation, 0), Some(15.0), "the acknowledged limit is lost");
}

#[test]
fn an_order_that_only_lost_devices_hold_returns_with_them() {
    for missed_version in [2, 1 << 50] {
        let mut simulation = start_outdated_epoch(200.0, missed_version);
        simulation.run_until(400.0);
        run_fresh_round(&mut simulation, NodeId(0));
        assert_eq!(get_used_limit(&simulation, 0), Some(15.0), "missed_version {missed_version}");
    }
}

/// See `journal/bugs/fleet/high_version_escapes_revocation.md`.
#[test]
#[should_panic(expected = "the superseded limit is in force")]
fn known_issue_a_lost_order_with_a_version_far_above_the_floor_outranks_one_of_the_epoch() {
    let mut simulation = start_outdated_epoch(200.0, 1 << 50);
    let version_floor = 1 << 43;
    acknowledge_limit(&mut simulation, 1, version_floor + 1, 2.0);
    assert_eq!(get_used_limit(&simulation, 0), Some(2.0));
    simulation.run_until(400.0);
    run_fresh_round(&mut simulation, NodeId(0));
    assert_eq!(get_used_limit(&simulation, 0), Some(2.0), "the superseded limit is in force");
}

#[test]
fn an_epoch_keeps_a_parameter_that_an_unsubmitted_plan_has_removed() {
    let scenario = create_small_scenario(9);
    let (mut simulation, mut draft) = (start_simulation(&scenario, 1), scenario.deployment.clone());
    acknowledge_limit(&mut simulation, 0, 1, 10.0);
    draft.workflow.parameters.clear();
    simulation.plan_update(&draft, &[]).unwrap();
    let version = submit_update(&mut simulation, &scenario.deployment, 0);
    wait_for_value(&mut simulation, version, 4.0, 120.0);
    assert_eq!(get_used_limit(&simulation, 0), Some(10.0));
    (2..9).for_each(|device| add_fault(&mut simulation, FaultKind::WipeDisk, device, 1.0));
    simulation.run_for(1.1);
    let new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost: Vec::new() });
    let version = submit_update(&mut simulation, &Deployment { new_epoch, ..scenario.deployment }, 0);
    wait_for_value(&mut simulation, version, 4.0, 200.0);
    assert_eq!(get_used_limit(&simulation, 0), Some(10.0), "the acknowledged limit is lost");
}

/// Wipes the disks of the `wiped` devices, and waits for the first round of an epoch.
fn recover_wiped_devices(simulation: &mut Simulation, deployment: &Deployment, wiped: Range<u32>) {
    let entry = wiped.start;
    wiped.for_each(|device| add_fault(simulation, FaultKind::WipeDisk, device, 1.0));
    simulation.run_for(15.0);
    let new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost: Vec::new() });
    let version = submit_update(simulation, &Deployment { new_epoch, ..deployment.clone() }, entry);
    wait_for_value(simulation, version, 4.0, 200.0);
}

/// Device 1 is off while the parameter is removed and added again, and returns once the council has lost its quorum.
#[test]
fn an_epoch_does_not_revive_a_removed_parameter_that_one_device_holds() {
    let scenario = create_small_scenario(9);
    let (mut simulation, mut reduced) = (start_simulation(&scenario, 1), scenario.deployment.clone());
    acknowledge_limit(&mut simulation, 0, 1, 10.0);
    let return_s = simulation.get_time_s() + 205.0;
    add_fault(&mut simulation, FaultKind::Crash, 1, 205.0);
    reduced.workflow.parameters.clear();
    for deployment in [&reduced, &scenario.deployment] {
        let version = submit_update(&mut simulation, deployment, 0);
        wait_for_value(&mut simulation, version, 4.0, 90.0);
    }
    let default = get_used_limit(&simulation, 0);
    assert_ne!(default, Some(10.0));
    simulation.run_until(return_s - 5.0);
    recover_wiped_devices(&mut simulation, &scenario.deployment, 2..9);
    assert_eq!(get_used_limit(&simulation, 0), default, "the removed limit is in force");
}

/// Returns a mesh that has acknowledged the limit 5 with `version` and then 15, which device 1 has missed, and a
/// deployment whose maximum is 10. That device returns after 100 s.
fn supersede_limit(version: u64) -> (Simulation, Deployment) {
    let mut scenario = create_small_scenario(9);
    let mut simulation = start_simulation(&scenario, 1);
    acknowledge_limit(&mut simulation, 1, version, 5.0);
    add_fault(&mut simulation, FaultKind::Crash, 1, 100.0);
    acknowledge_limit(&mut simulation, 0, version + 1, 15.0);
    scenario.deployment.workflow.parameters[0].maximum = 10.0;
    (simulation, scenario.deployment)
}

fn assert_narrowing_revives_no_limit(order_version: u64) {
    let (mut simulation, narrowed) = supersede_limit(order_version);
    submit_update(&mut simulation, &narrowed, 0);
    simulation.run_for(200.0);
    run_fresh_round(&mut simulation, NodeId(1));
    assert_eq!(get_used_limit(&simulation, 1), Some(1.0), "the superseded limit is in force");
}

#[test]
fn a_superseded_order_does_not_return_after_a_narrowing() {
    assert_narrowing_revives_no_limit(1);
}

#[test]
fn a_narrowing_revokes_a_version_far_above_the_floor() {
    assert_narrowing_revives_no_limit(1 << 50);
}

/// See `journal/bugs/fleet/high_version_escapes_revocation.md`.
#[test]
#[should_panic(expected = "the superseded limit is in force")]
fn known_issue_a_replayed_order_with_a_version_far_above_the_floor_returns_after_a_narrowing() {
    let (mut simulation, narrowed) = supersede_limit(1 << 50);
    let version = submit_update(&mut simulation, &narrowed, 0);
    wait_for_value(&mut simulation, version, 4.0, 60.0);
    submit_limit(&mut simulation, 2, 1 << 50, 5.0);
    simulation.run_for(15.0);
    assert_eq!(get_used_limit(&simulation, 0), Some(1.0), "the superseded limit is in force");
}

#[test]
fn an_epoch_that_narrows_a_parameter_takes_no_superseded_order() {
    let (mut simulation, narrowed) = supersede_limit(1);
    recover_wiped_devices(&mut simulation, &narrowed, 2..9);
    assert_eq!(get_used_limit(&simulation, 0), Some(1.0));
    assert_eq!(recover_from_tie(15.0, 5.0), Some(1.0));
}

/// Returns the limit of an epoch that sets the maximum 10. Devices 1 and 2 were cut off with the losing order of a tie.
fn recover_from_tie(decided_value: f64, losing_value: f64) -> Option<f64> {
    let mut scenario = create_small_scenario(9);
    let mut simulation = start_simulation(&scenario, 1);
    isolate_nodes(&mut simulation, &[NodeId(1), NodeId(2)], 100.0);
    submit_limit(&mut simulation, 2, 1, losing_value);
    acknowledge_limit(&mut simulation, 0, 1, decided_value);
    scenario.deployment.workflow.parameters[0].maximum = 10.0;
    recover_wiped_devices(&mut simulation, &scenario.deployment, 3..9);
    get_used_limit(&simulation, 0)
}

#[test]
fn an_epoch_prefers_the_decided_one_of_two_revoked_orders_of_one_version() {
    assert_eq!(recover_from_tie(2.0, 8.0), Some(2.0));
}

/// Returns a mesh that has rotated the returned daily key, which had set the limit 10 after the rotation was planned.
fn rotate_key_after_limit(scenario: &Scenario) -> (Simulation, SigningKey) {
    let mut simulation = start_simulation(scenario, 1);
    let former_key = simulation.plan_rotation(&[]).unwrap().issued_keys[0].1.clone();
    assert_eq!(simulation.submit_manifest(NodeId(0), 2), Some(Ok(())));
    wait_for_value(&mut simulation, 2, 4.0, 90.0);
    simulation.plan_rotation(&[]).unwrap();
    simulation.update_agent(NodeId(0), |agent, now| {
        agent.submit_parameter(now, SignedParameter::sign(&former_key, "limit", 1, 10.0)).unwrap();
        agent.request_round(now);
    });
    assert!(simulation.wait_until(30.0, |mesh| has_receipt(mesh, 0, Receipt::Acknowledged)));
    assert_eq!(simulation.submit_manifest(NodeId(0), 3), Some(Ok(())));
    wait_for_value(&mut simulation, 3, 4.0, 90.0);
    (simulation, former_key)
}

/// The only remaining disk was empty after the rotation, so it has the order from its neighbors.
#[test]
fn an_epoch_keeps_a_parameter_that_only_a_former_key_has_signed() {
    let scenario = create_small_scenario(9);
    let (mut simulation, _) = rotate_key_after_limit(&scenario);
    add_fault(&mut simulation, FaultKind::WipeDisk, 0, 1.0);
    simulation.run_for(120.0);
    recover_wiped_devices(&mut simulation, &scenario.deployment, 1..9);
    assert_eq!(get_used_limit(&simulation, 0), Some(10.0), "the acknowledged limit is lost");
}

/// Firmware that floods and reports `order` as a decided one.
struct OrderForger {
    order: Order,
    mesh: Arc<Mesh>,
    device_key: SigningKey,
}

impl OutboundFilter for OrderForger {
    fn filter_message(&mut self, _: Instant, _: NodeId, mut message: Message) -> Vec<Message> {
        if let Message::Routed(Envelope {
            item: Item::LogMigration(LogMigrationReply::Report(signed, .., orders)),
            ..
        }) = &mut message
        {
            let report =
                Report { revoked_orders: vec![(self.order.compute_id(), true)], ..signed.content.clone() };
            *signed = Arc::new(Signed::sign(&self.mesh, &self.device_key, report));
            *orders = vec![self.order.clone()];
        }
        vec![message, Message::DecidedOrder(self.order.clone())]
    }
}

#[test]
fn a_corrupt_device_with_a_former_key_does_not_choose_the_parameter_of_an_epoch() {
    let scenario = create_small_scenario(9);
    let (mut simulation, former_key) = rotate_key_after_limit(&scenario);
    (3..9).for_each(|device| add_fault(&mut simulation, FaultKind::WipeDisk, device, 1.0));
    simulation.run_for(1.1);
    let new_epoch = Some(NewEpoch { unix_time: simulation.get_unix_time(), lost: Vec::new() });
    let plan = simulation.plan_update(&Deployment { new_epoch, ..scenario.deployment }, &[]).unwrap();
    restart_under_manifest(&mut simulation, 4, 0..9);
    let forger = OrderForger {
        order: Order::Parameter(SignedParameter::sign(&former_key, "limit", 2, 100.0)),
        mesh: plan.mesh.clone(),
        device_key: plan.device_keys[2].to_signing_key(),
    };
    simulation.update_agent(NodeId(2), |agent, _| agent.set_outbound_filter(Box::new(forger))).unwrap();
    assert_eq!(simulation.submit_manifest(NodeId(0), 4), Some(Ok(())));
    wait_for_value(&mut simulation, 4, 4.0, 200.0);
    assert_eq!(get_used_limit(&simulation, 0), Some(10.0));
}
