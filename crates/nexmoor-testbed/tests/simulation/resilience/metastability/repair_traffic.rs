//! The repairs of a late round do not grow with the number of devices or with the lateness. See `journal/decisions/repair-traffic.md`.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use nexmoor_core::wire::{Item, Message};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use crate::resilience::shards::{create_shards, select_shard};
use crate::resilience::{PERIOD_S, WINDOW_S, has_binding_answers, start_settled_mesh};
use crate::schedules::{
    SETTLE_S, clear_edits, edit_items, edit_messages_if_sent, get_total, inject_fault, observe_items,
};

/// Drops the items for which `is_dropped` holds, and returns the running count of the originated ones for which `is_counted` holds.
fn count_items(
    simulation: &mut Simulation,
    is_dropped: fn(&Item) -> bool,
    is_counted: fn(&Item) -> bool,
) -> Arc<AtomicUsize> {
    let count = Arc::new(AtomicUsize::new(0));
    let shared = count.clone();
    edit_items(simulation, move |item| {
        shared.fetch_add(is_counted(item).into(), Ordering::Relaxed);
        !is_dropped(item)
    });
    count
}

#[track_caller]
fn assert_binding_total(simulation: &mut Simulation, expected: f64) {
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    assert!(
        simulation
            .wait_until(SETTLE_S * 2.0, |mesh| nodes.iter().all(|node| has_binding_answers(mesh, *node)))
    );
    assert!(nodes.iter().all(|node| get_total(simulation, *node) == Some(expected)));
}

#[test]
fn no_waiting_device_repeats_its_record_while_the_scheduled_round_is_late() {
    let mut simulation = start_settled_mesh(&create_shards());
    simulation.run_until(PERIOD_S + WINDOW_S - 1.0);
    for node in simulation.get_mesh().get_nodes() {
        simulation.update_agent(node, |agent, now| _ = agent.request_fresh_round(now));
    }
    let is_summary = |item: &Item| matches!(item, Item::Summary(..));
    let count = count_items(&mut simulation, is_summary, |item| matches!(item, Item::Record { .. }));
    let round_timeout_s = simulation.get_mesh().get_round_timeout().as_secs_f64();
    simulation.run_for(round_timeout_s * 3.0 / 4.0);
    count.store(0, Ordering::Relaxed);
    simulation.run_for(round_timeout_s * 2.0);
    let record_count = count.load(Ordering::Relaxed);
    assert!(record_count < 24, "96 devices sent {record_count} further records");
    clear_edits(&mut simulation);
    assert_binding_total(&mut simulation, 192.0);
}

#[test]
fn the_devices_of_a_shard_that_lack_their_outcome_share_few_replies() {
    let mut scenario = create_shards();
    scenario.deployment.workflow.stages.truncate(1);
    let mut simulation = start_settled_mesh(&scenario);
    simulation.run_until(PERIOD_S + WINDOW_S - 1.0);
    let (count, configuration) =
        (Arc::new(AtomicUsize::new(0)), simulation.get_mesh().get_first_configuration().clone());
    // The signatures without their part make every device fetch. Neighbors pass an outcome on as a repetition.
    for node in simulation.get_mesh().get_nodes() {
        let (shared, is_collector) =
            (count.clone(), configuration.collecting_sites.values().any(|site| site.members[0] == node));
        edit_messages_if_sent(&mut simulation, [node], move |message| {
            let Message::Routed(envelope) = message else { return true };
            let is_original = envelope.trail.is_empty() && !envelope.is_repetition;
            match &mut envelope.item {
                Item::OutcomePiece(piece) => (piece.outcome, piece.update) = (None, None),
                // A collecting leader's copies stay in its shard.
                Item::Outcome(_) if is_collector => {}
                Item::Outcome(_) | Item::ShardOutcome(..) if is_original => {
                    _ = shared.fetch_add(1, Ordering::Relaxed)
                }
                _ => {}
            }
            true
        });
    }
    assert_binding_total(&mut simulation, 192.0);
    let (reply_count, shard_count) = (count.load(Ordering::Relaxed), configuration.collecting_sites.len());
    assert!((1..=4 * shard_count).contains(&reply_count), "{reply_count} replies for {shard_count} shards");
}

#[test]
fn the_restarts_in_a_shard_share_few_batches() {
    let mut simulation = start_settled_mesh(&create_shards());
    let (mesh, (shard, _)) = (simulation.get_mesh().clone(), select_shard(&simulation));
    let is_ordinary = |node: &&_| !mesh.get_first_configuration().collecting_sites[&shard].contains(**node);
    let nodes = Vec::from_iter(mesh.get_zone_nodes(shard).iter().filter(is_ordinary).copied());
    let batches = Arc::new(Mutex::new(BTreeSet::new()));
    let shared = batches.clone();
    observe_items(&mut simulation, move |item| {
        if let Item::ShardBatch { batch, is_offer: true, .. } = item
            && batch.header.shard == shard
        {
            shared.lock().unwrap().insert(batch.records.clone());
        }
    });
    let (duration_s, interval_s) = (60.0, mesh.get_round_timeout().as_secs_f64() / 4.0);
    for node in nodes.iter().cycle().take(duration_s as usize) {
        inject_fault(&mut simulation, FaultKind::Crash, &[*node], 0.1);
        simulation.run_for(1.0);
    }
    let batch_count = batches.lock().unwrap().len();
    assert!(
        (4.0..=5.0 + duration_s / interval_s).contains(&(batch_count as f64)),
        "{batch_count} batches, interval {interval_s} s"
    );
    simulation.run_until(PERIOD_S + WINDOW_S);
    assert_binding_total(&mut simulation, 192.0);
}
