//! Leaders that return with a part of their state, and batches that outlive their cycle. None costs a round timeout.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Medium;
use nexmoor_core::wire::{Item, Message, RequestBody};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::{Role, Simulation};

use super::super::{PERIOD_S, WINDOW_S, has_binding_answers, start_settled_mesh};
use super::{create_dense_ring, list_site_members};
use crate::schedules::{
    SETTLE_S, acknowledge_input, drop_items, edit_items, edit_messages, get_total, inject_fault,
    isolate_nodes, run_fresh_round,
};

const NODE_COUNT: u32 = 40;

/// Returns a device that is in no committee.
pub(super) fn find_client(simulation: &Simulation) -> NodeId {
    let mesh = simulation.get_mesh();
    mesh.get_nodes().find(|node| !mesh.get_first_configuration().has_member(*node)).unwrap()
}

/// Returns a settled mesh whose latest round is not the binding one, and the device whose input that round has taken.
fn start_mesh() -> (Simulation, NodeId) {
    let mut simulation = start_settled_mesh(&create_dense_ring(NODE_COUNT));
    let client = find_client(&simulation);
    acknowledge_input(&mut simulation, client, 2.0);
    simulation.run_for(10.0);
    (simulation, client)
}

fn get_round_timeout_s(simulation: &Simulation) -> f64 {
    simulation.get_mesh().get_round_timeout().as_secs_f64()
}

pub(super) fn has_all_binding_answers(simulation: &Simulation) -> bool {
    simulation.get_mesh().get_nodes().all(|node| has_binding_answers(simulation, node))
}

#[track_caller]
pub(super) fn assert_within(
    simulation: &mut Simulation,
    limit_s: f64,
    condition: impl FnMut(&Simulation) -> bool,
) {
    let start_s = simulation.get_time_s();
    assert!(simulation.wait_until(100.0, condition), "the condition did not hold within 100 s");
    let time_s = simulation.get_time_s() - start_s;
    assert!(time_s < limit_s, "the condition held after {time_s} s; the limit is {limit_s} s");
}

#[test]
fn a_restarted_proposer_confirms_boots_before_it_has_recomputed_the_latest_round() {
    let (mut simulation, _) = start_mesh();
    let proposer = simulation.find_leader(Role::Proposer);
    let victims = [proposer, list_site_members(&simulation, 1)[0]];
    inject_fault(&mut simulation, FaultKind::Crash, &victims, 0.5);
    simulation.run_for(0.6);
    let limit_s = get_round_timeout_s(&simulation) / 2.0;
    assert_within(&mut simulation, limit_s, Simulation::is_mesh_settled);
}

#[test]
fn a_batch_is_closed_anew_when_a_batch_that_it_merges_expires() {
    let (mut simulation, client) = start_mesh();
    let timeout_s = get_round_timeout_s(&simulation);
    simulation.run_until(PERIOD_S - 3.0);
    drop_items(&mut simulation, |item| matches!(item, Item::Summary(..)));
    simulation.submit_input(client, &[3.0]).unwrap();
    simulation.run_until(PERIOD_S + WINDOW_S);
    drop_items(
        &mut simulation,
        |item| matches!(item, Item::Request(signed) if matches!(signed.content.body, RequestBody::SignBatch { .. })),
    );
    simulation.run_until(PERIOD_S + timeout_s);
    crate::schedules::clear_edits(&mut simulation);
    assert_within(&mut simulation, timeout_s / 2.0, has_all_binding_answers);
}

#[test]
fn a_roll_call_polls_a_device_whose_record_a_late_table_refuses() {
    let mut scenario = create_dense_ring(NODE_COUNT);
    scenario.deployment.workflow.policy.input_window = Duration::from_secs(2);
    let mut simulation = start_settled_mesh(&scenario);
    let (client, leader) = (find_client(&simulation), list_site_members(&simulation, 0)[0]);
    let first_record = Arc::new(OnceLock::new());
    let captured = first_record.clone();
    isolate_nodes(&mut simulation, &[leader], 60.0);
    crate::schedules::observe_items(&mut simulation, move |item| {
        if let Item::Record { record, .. } = item {
            captured.get_or_init(|| record.clone());
        }
    });
    acknowledge_input(&mut simulation, client, 2.0);
    // The leader returns without the decided table, and the client's answer to its poll is a delayed record.
    edit_items(&mut simulation, move |item| {
        if let Item::Record { record, .. } = item
            && record.content.node == client
        {
            *record = first_record.get().unwrap().clone();
        }
        !matches!(item, Item::Table(..) | Item::TableDelta(..) | Item::Batch(..))
    });
    simulation.run_until(PERIOD_S + 4.0);
    crate::schedules::clear_edits(&mut simulation);
    let limit_s = get_round_timeout_s(&simulation);
    assert_within(&mut simulation, limit_s, has_all_binding_answers);
}

#[test]
fn an_input_from_just_before_a_window_settles_before_the_scheduled_round() {
    let mut scenario = create_dense_ring(20);
    scenario.deployment.radio.medium = Medium::Hopping;
    scenario.deployment.workflow.policy.input_window = Duration::from_secs(20);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(PERIOD_S - 1.0);
    simulation.submit_input(NodeId(7), &[2.0]).unwrap();
    assert_within(&mut simulation, 20.0, |mesh| get_total(mesh, NodeId(0)) == Some(21.0));
}

/// Its neighbors hold only the decision that changed the configuration, whose table every member has deleted.
#[test]
fn an_emptied_leader_catches_up_past_a_reconfiguration() {
    let (mut simulation, client) = start_mesh();
    let members = list_site_members(&simulation, 0);
    inject_fault(&mut simulation, FaultKind::Crash, &members[..1], PERIOD_S);
    run_fresh_round(&mut simulation, client);
    simulation.run_for(40.0);
    let configuration = simulation.get_status(client).unwrap().configuration;
    assert!(!configuration.has_member(members[0]));
    for value in [3.0, 4.0] {
        acknowledge_input(&mut simulation, client, value);
    }
    simulation.run_for(30.0);
    let victims = [configuration.list_proposers()[0], configuration.regions[0].0[0].members[0]];
    let victims = Vec::from_iter(BTreeSet::from(victims));
    inject_fault(&mut simulation, FaultKind::WipeDisk, &victims, 5.0);
    simulation.run_for(5.1);
    let limit_s = get_round_timeout_s(&simulation) * 1.5;
    assert_within(&mut simulation, limit_s, |mesh| victims.iter().all(|node| mesh.is_settled(*node)));
}

#[test]
fn devices_that_a_flood_has_missed_fetch_the_configuration_of_an_outcome() {
    let (mut simulation, client) = start_mesh();
    let (nodes, victims) = (simulation.get_mesh().get_nodes(), &list_site_members(&simulation, 0)[2..]);
    let others = Vec::from_iter(nodes.filter(|node| !victims.contains(node)));
    edit_messages(&mut simulation, others.clone(), |message| !matches!(message, Message::Configuration(_)));
    inject_fault(&mut simulation, FaultKind::Crash, victims, PERIOD_S);
    run_fresh_round(&mut simulation, client);
    simulation.run_for(40.0);
    let leader = list_site_members(&simulation, 0)[0];
    assert!(!simulation.get_status(leader).unwrap().configuration.has_member(victims[0]));
    simulation.run_until(PERIOD_S + 1.0);
    simulation.submit_input(client, &[3.0]).unwrap();
    let expected = Some(f64::from(NODE_COUNT + 2));
    assert_within(&mut simulation, SETTLE_S, |mesh| {
        others.iter().all(|node| get_total(mesh, *node) == expected)
    });
}

#[test]
fn a_proposer_whose_root_cannot_sign_passes_the_round_on() {
    let (mut simulation, client) = start_mesh();
    let root = simulation.get_mesh().get_first_configuration().roots[0].members.clone();
    inject_fault(&mut simulation, FaultKind::Crash, &root[3..], PERIOD_S);
    simulation.submit_input(client, &[3.0]).unwrap();
    let limit_s = get_round_timeout_s(&simulation) * 2.5;
    assert_within(&mut simulation, limit_s, |mesh| {
        get_total(mesh, client) == Some(f64::from(NODE_COUNT + 2))
    });
}
