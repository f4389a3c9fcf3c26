//! Outcomes that travel ahead of their decision, through the collecting leaders of the shards.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use nexmoor_core::agent::OutboundFilter;
use nexmoor_core::manifest::Medium;
use nexmoor_core::wire::{
    AbridgedContent, Envelope, Item, Message, OutcomePiece, OutcomeQuery, ShardFetch, StageState, TagField,
};
use nexmoor_core::{Instant, Mesh, NodeId, Round};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use super::shards::{create_shards, select_shard};
use super::{PERIOD_S, WINDOW_S, find_ordinary_device, has_binding_answers, start_settled_mesh};
use crate::schedules::{
    SETTLE_S, acknowledge_input, clear_edits, drop_items_if_sent, edit_items, edit_messages, get_total,
    inject_fault, isolate_nodes, observe_items, observe_messages,
};

const TOTAL: Option<f64> = Some(192.0);

/// Returns a mesh at the end of the second cycle's window. Its only stage needs no phase.
fn start_mesh() -> Simulation {
    let mut scenario = create_shards();
    scenario.deployment.workflow.stages.truncate(1);
    let mut simulation = start_settled_mesh(&scenario);
    simulation.run_until(PERIOD_S + WINDOW_S);
    simulation
}

/// Runs until a collecting leader has passed on an unsigned outcome, while `edit` changes or drops the items.
fn wait_for_unsigned_outcome(simulation: &mut Simulation, edit: fn(&mut Item) -> bool) {
    let is_relayed = Arc::new(AtomicBool::new(false));
    let flag = is_relayed.clone();
    edit_items(simulation, move |item| {
        if let Item::OutcomePiece(piece) = item {
            flag.fetch_or(piece.relayed_zone.is_none() && piece.signatures.is_none(), Ordering::Relaxed);
        }
        edit(item)
    });
    assert!(simulation.wait_until(SETTLE_S, |_| is_relayed.load(Ordering::Relaxed)));
}

fn is_decision(item: &Item) -> bool {
    match item {
        Item::Abridged(abridged) => matches!(abridged.content, AbridgedContent::Decision(_)),
        _ => matches!(item, Item::Decision(_)),
    }
}

#[track_caller]
fn assert_binding_total(simulation: &mut Simulation, limit_s: f64, skipped: Option<NodeId>) {
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes().filter(|node| Some(*node) != skipped));
    assert!(simulation.wait_until(limit_s, |mesh| nodes.iter().all(|node| has_binding_answers(mesh, *node))));
    assert!(nodes.iter().all(|node| get_total(simulation, *node) == TOTAL));
}

#[test]
fn no_device_uses_an_outcome_before_its_signers_hold_the_decision() {
    let mut simulation = start_mesh();
    wait_for_unsigned_outcome(&mut simulation, |item| !is_decision(item));
    simulation.run_for(10.0);
    assert!(simulation.get_mesh().get_nodes().all(|node| get_total(&simulation, node) != TOTAL));
    clear_edits(&mut simulation);
    assert_binding_total(&mut simulation, SETTLE_S, None);
}

#[test]
fn signatures_do_not_validate_an_altered_unsigned_outcome() {
    let mut simulation = start_mesh();
    wait_for_unsigned_outcome(&mut simulation, |item| {
        if let Item::OutcomePiece(piece) = item
            && let Some(StageState::Done(result)) =
                piece.outcome.as_mut().and_then(|outcome| Arc::make_mut(outcome).stages.first_mut())
        {
            result.reals[0] += 1.0;
        }
        true
    });
    assert_binding_total(&mut simulation, SETTLE_S, None);
}

#[test]
fn a_shard_gets_its_outcome_although_its_collecting_leader_relays_none() {
    let mut simulation = start_mesh();
    let leader = select_shard(&simulation).1[0];
    edit_messages(
        &mut simulation,
        [leader],
        |message| !matches!(message, Message::Routed(Envelope { item: Item::OutcomePiece(_), trail, .. }) if trail.is_empty()),
    );
    assert_binding_total(&mut simulation, SETTLE_S / 2.0, None);
}

#[test]
fn the_next_collecting_member_relays_the_outcome_if_the_leader_dies_before_the_signatures() {
    let mut simulation = start_mesh();
    let leader = select_shard(&simulation).1[0];
    wait_for_unsigned_outcome(&mut simulation, |item| !is_decision(item));
    simulation.run_for(2.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[leader], PERIOD_S);
    crate::schedules::drop_items_if_sent(&mut simulation, |item| matches!(item, Item::FetchOutcome { .. }));
    assert_binding_total(&mut simulation, SETTLE_S, Some(leader));
}

/// Returns the distinct items that the agents originate from now on, and for which `is_recorded` holds.
fn record_items(simulation: &mut Simulation, is_recorded: fn(&Item) -> bool) -> Arc<Mutex<Vec<Item>>> {
    let items = Arc::new(Mutex::new(Vec::new()));
    let shared = items.clone();
    observe_items(simulation, move |item| {
        let mut items = shared.lock().unwrap();
        if is_recorded(item) && !items.contains(item) {
            items.push(item.clone());
        }
    });
    items
}

/// Returns the tag fields of all parts in `items`.
fn list_tag_fields(mesh: &Mesh, items: &[Item]) -> Vec<TagField> {
    let parts = items.iter().filter_map(|item| match item {
        Item::OutcomePiece(piece) => Some(&piece.outcome.as_ref()?.part),
        _ => None,
    });
    parts
        .flat_map(|part| part.entry_tags.decode_fields(mesh.get_zone_nodes(part.zone).len()).unwrap())
        .collect()
}

fn is_for_relay_or_fetch(item: &Item) -> bool {
    matches!(item, Item::OutcomePiece(OutcomePiece { relayed_zone: Some(_), .. }) | Item::FetchOutcome { .. })
}

#[test]
fn a_site_sends_no_short_tags_and_one_copy_of_its_signatures() {
    let mut simulation = start_mesh();
    let (mesh, items) = (simulation.get_mesh().clone(), record_items(&mut simulation, is_for_relay_or_fetch));
    assert_binding_total(&mut simulation, SETTLE_S, None);
    let items = items.lock().unwrap();
    assert_eq!(
        list_tag_fields(&mesh, &items),
        vec![TagField::Derived { is_long: false }; mesh.get_node_count()]
    );
    let is_part = |item: &&Item| matches!(item, Item::OutcomePiece(OutcomePiece { outcome: Some(_), .. }));
    assert_eq!(items.len() - items.iter().filter(is_part).count(), mesh.get_regions().len());
}

#[test]
fn a_site_sends_no_long_tags_for_new_boots() {
    let mut scenario = create_shards();
    scenario.deployment.workflow.stages.truncate(1);
    let mut simulation = start_settled_mesh(&scenario);
    let mesh = simulation.get_mesh().clone();
    let outage_s = PERIOD_S + WINDOW_S - mesh.get_round_time().as_secs_f64() - simulation.get_time_s();
    inject_fault(&mut simulation, FaultKind::Crash, &Vec::from_iter(mesh.get_nodes()), outage_s);
    simulation.run_until(PERIOD_S + WINDOW_S);
    let items = record_items(&mut simulation, is_for_relay_or_fetch);
    simulation.run_for(SETTLE_S);
    let fields = list_tag_fields(&mesh, &items.lock().unwrap());
    let derived_count = fields.iter().filter(|field| **field == TagField::Derived { is_long: true }).count();
    assert!(
        derived_count * 10 >= mesh.get_node_count() * 9,
        "derived_count {derived_count} of {}",
        fields.len()
    );
}

#[test]
fn a_shard_with_a_council_member_gets_its_part_only_with_the_signatures() {
    let mut scenario = create_shards();
    scenario.deployment.workflow.stages.truncate(1);
    scenario.deployment.radio.medium = Medium::Hopping;
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(PERIOD_S + WINDOW_S);
    let is_for_devices =
        |item: &Item| matches!(item, Item::OutcomePiece(OutcomePiece { relayed_zone: None, .. }));
    let (mesh, items) = (simulation.get_mesh().clone(), record_items(&mut simulation, is_for_devices));
    assert_binding_total(&mut simulation, SETTLE_S, None);
    let council = &mesh.get_first_configuration().council;
    let mut central_count = 0;
    for item in items.lock().unwrap().iter() {
        if let Item::OutcomePiece(OutcomePiece { outcome: Some(outcome), signatures, .. }) = item
            && mesh.get_zone_nodes(outcome.part.zone).iter().any(|node| council.contains(*node))
        {
            assert!(signatures.is_some(), "{:?}", outcome.part.zone);
            central_count += 1;
        }
    }
    assert!(central_count > 0);
}

#[test]
fn an_extra_round_has_a_tag_only_for_the_changed_entry() {
    let mut simulation = start_mesh();
    assert_binding_total(&mut simulation, SETTLE_S, None);
    simulation.run_for(SETTLE_S);
    let (mesh, items) = (simulation.get_mesh().clone(), record_items(&mut simulation, is_for_relay_or_fetch));
    acknowledge_input(&mut simulation, NodeId(0), 3.0);
    assert!(
        simulation
            .wait_until(SETTLE_S, |all| mesh.get_nodes().all(|node| get_total(all, node) == Some(193.0)))
    );
    let items = items.lock().unwrap();
    let fields = list_tag_fields(&mesh, &items);
    let unchanged_count = fields.iter().filter(|field| matches!(field, TagField::UnchangedSince(_))).count();
    assert_eq!((fields.len(), unchanged_count), (mesh.get_node_count(), mesh.get_node_count() - 1));
    assert!(items.iter().all(|item| matches!(item, Item::OutcomePiece(_))), "a device has fetched");
}

/// The full poll holds the record of the new boot, so the extra round has no tag for it.
#[test]
fn a_restarted_device_that_has_missed_the_full_polls_outcome_fetches_its_entry() {
    const CUT_S: f64 = 60.0;
    let mut scenario = create_shards();
    scenario.deployment.workflow.stages.truncate(1);
    let mut simulation = start_settled_mesh(&scenario);
    let [client, node] = [0, 1].map(|index| find_ordinary_device(simulation.get_mesh(), index));
    simulation.run_until(PERIOD_S + 1.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[node], 1.0);
    simulation.run_for(1.5);
    simulation.submit_input(node, &[2.0]).unwrap();
    simulation.run_until(PERIOD_S + WINDOW_S);
    let pieces = record_items(&mut simulation, |item| matches!(item, Item::OutcomePiece(_)));
    assert!(simulation.wait_until(SETTLE_S, |_| !pieces.lock().unwrap().is_empty()));
    let cut_end_s = simulation.get_time_s() + CUT_S;
    isolate_nodes(&mut simulation, &[node], CUT_S);
    assert_binding_total(&mut simulation, SETTLE_S, Some(node));
    acknowledge_input(&mut simulation, client, 3.0);
    simulation.run_until(cut_end_s);
    assert_eq!(get_total(&simulation, node), None);
    // The device's repeated record would also draw its entry, but only after its backoff.
    drop_items_if_sent(&mut simulation, |item| matches!(item, Item::Record { .. }));
    let is_settled = |all: &Simulation| get_total(all, node) == Some(193.0) && has_binding_answers(all, node);
    assert!(simulation.wait_until(SETTLE_S, is_settled), "device {node:?} has not fetched its entry");
}

#[test]
fn a_collecting_leader_that_lacks_the_batches_of_a_part_fetches_it_before_any_device() {
    let mut simulation = start_mesh();
    edit_items(&mut simulation, |item| {
        if let Item::OutcomePiece(piece) = item {
            piece.tag_batches.iter_mut().for_each(|prefix| prefix[0] ^= 1);
        }
        !matches!(item, Item::FetchOutcome { .. })
    });
    assert_binding_total(&mut simulation, SETTLE_S / 2.0, None);
}

#[test]
fn the_devices_of_a_shard_fetch_through_their_collecting_leader() {
    let mut simulation = start_mesh();
    let (mesh, targets) = (simulation.get_mesh().clone(), Arc::new(Mutex::new(BTreeSet::new())));
    let (shared, shared_mesh) = (targets.clone(), mesh.clone());
    let fetch_count = Arc::new(AtomicUsize::new(0));
    let shared_count = fetch_count.clone();
    edit_messages(&mut simulation, mesh.get_nodes(), move |message| {
        let Message::Routed(envelope) = message else { return true };
        match &mut envelope.item {
            Item::OutcomePiece(piece) => (piece.outcome, piece.update) = (None, None),
            Item::ShardFetch(fetch) if envelope.trail.is_empty() => {
                assert!(
                    fetch
                        .queries
                        .iter()
                        .flat_map(|(_, nodes)| nodes.iter())
                        .all(|node| shared_mesh.is_in_zone(node, fetch.shard))
                );
                shared.lock().unwrap().insert(fetch.shard);
                shared_count.fetch_add(1, Ordering::Relaxed);
            }
            _ => {}
        }
        true
    });
    assert_binding_total(&mut simulation, SETTLE_S, None);
    let (shard_count, fetch_count) = (targets.lock().unwrap().len(), fetch_count.load(Ordering::Relaxed));
    assert!(
        shard_count >= mesh.get_shards().len() / 2 && fetch_count <= 3 * shard_count,
        "{fetch_count} fetches of {shard_count} shards"
    );
}

#[test]
fn a_site_serves_no_outcome_of_the_previous_cycle_while_the_scheduled_round_runs() {
    let mut simulation = start_mesh();
    let (mesh, reply_count) = (simulation.get_mesh().clone(), Arc::new(AtomicUsize::new(0)));
    let (shared, is_fetched) = (reply_count.clone(), Arc::new(AtomicBool::new(false)));
    let flag = is_fetched.clone();
    // Each shard batch for a storing member becomes a fetch of its whole shard, which also keeps the round from ending.
    edit_items(&mut simulation, move |item| {
        match item {
            Item::ShardBatch { batch, is_offer: true, .. } => {
                let (shard, query) = (
                    batch.header.shard,
                    OutcomeQuery { held: [None; 2], needs_entry: true, is_repetition: true },
                );
                let queries = vec![(query, mesh.get_zone_nodes(shard).iter().copied().collect())];
                *item = Item::ShardFetch(ShardFetch { shard, serial: 0, queries });
                flag.store(true, Ordering::Relaxed);
            }
            Item::Outcome(_) | Item::ShardOutcome(..) => _ = shared.fetch_add(1, Ordering::Relaxed),
            _ => {}
        }
        true
    });
    assert!(simulation.wait_until(SETTLE_S, |_| is_fetched.load(Ordering::Relaxed)));
    simulation.run_for(3.0);
    assert_eq!(reply_count.load(Ordering::Relaxed), 0);
}

/// Sends each piece for a collecting site 200 times more, each time for another round.
struct PieceFlood;

impl OutboundFilter for PieceFlood {
    fn filter_message(&mut self, _now: Instant, _neighbor: NodeId, message: Message) -> Vec<Message> {
        let forge_copy = |round: u64| {
            let Message::Routed(mut envelope) = message.clone() else { return None };
            let Item::OutcomePiece(piece) = &mut envelope.item else { return None };
            piece.signatures.as_mut().filter(|_| piece.relayed_zone.is_some())?.0.round = Round(1000 + round);
            Some(Message::Routed(envelope))
        };
        core::iter::once(message.clone()).chain((0..200).filter_map(forge_copy)).collect()
    }
}

#[test]
fn a_collecting_leader_passes_on_only_a_burst_of_forged_pieces() {
    let mut simulation = start_mesh();
    let (mesh, leader) = (simulation.get_mesh().clone(), select_shard(&simulation).1[0]);
    let sites = mesh.get_first_configuration().get_sites(&mesh, mesh.get_node_region(leader)).list_members();
    let flooder = sites[0];
    simulation.update_agent(flooder, |agent, _| agent.set_outbound_filter(Box::new(PieceFlood)));
    let forged_rounds = Arc::new(Mutex::new(BTreeSet::new()));
    let shared = forged_rounds.clone();
    observe_messages(&mut simulation, [leader], move |message| {
        if let Message::Routed(Envelope { item: Item::OutcomePiece(piece), trail, .. }) = message
            && let Some((progress, _)) = piece.signatures.as_ref().filter(|_| trail.is_empty())
        {
            shared.lock().unwrap().extend(Some(progress.round).filter(|round| *round >= Round(1000)));
        }
    });
    assert_binding_total(&mut simulation, SETTLE_S, None);
    simulation.run_for(10.0);
    let forged_count = forged_rounds.lock().unwrap().len();
    assert!((1..=80).contains(&forged_count), "{forged_count} forged pieces were passed on");
}
