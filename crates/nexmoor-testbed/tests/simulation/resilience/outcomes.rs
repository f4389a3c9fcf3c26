//! Outcomes that travel ahead of their decision, through the collecting leaders of the shards.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use nexmoor_core::agent::OutboundFilter;
use nexmoor_core::wire::{AbridgedContent, Envelope, Item, Message, StageState};
use nexmoor_core::{Instant, NodeId, Round};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use super::shards::{create_shards, select_shard};
use super::{PERIOD_S, WINDOW_S, has_binding_answers, start_settled_mesh};
use crate::schedules::{
    SETTLE_S, clear_edits, edit_items, edit_messages, get_total, inject_fault, observe_messages,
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
