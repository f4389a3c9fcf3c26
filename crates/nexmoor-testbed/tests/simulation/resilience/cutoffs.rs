//! A late shard, a leftover batch or a dead proposer must not delay the binding round of the other devices.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Medium;
use nexmoor_core::wire::{Envelope, Item, Message, RequestBody};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind};
use nexmoor_testbed::simulator::Simulation;

use super::shards::{create_shards, run_binding_round, select_shard};
use super::{PERIOD_S, WINDOW_S, generate_with, has_binding_answers, start_settled_mesh};
use crate::schedules::{drop_items, edit_items, inject_fault, observe_messages};

/// The shard's early batch arrives, and none with the end of its poll.
#[test]
fn a_late_shard_leaves_the_other_devices_their_deadline_in_the_first_cycle() {
    let options = GenerateOptions {
        cycle_count: 1,
        radio_profile: "wisun".into(),
        medium: Medium::Hopping,
        ..GenerateOptions::new(Kind::Calm, 300, 1)
    };
    let window_s = options.input_window_s;
    let mut simulation =
        Simulation::new(&generate_with(options, &[("groundwater.method", "direct")]), 1).unwrap();
    let (mesh, (shard, _)) = (simulation.get_mesh().clone(), select_shard(&simulation));
    simulation.run_until(0.0);
    drop_items(
        &mut simulation,
        move |item| matches!(item, Item::ShardBatch { batch, .. } if batch.header.shard == shard && batch.header.waived.is_some()),
    );
    simulation.run_until(window_s + 25.0);
    let others = mesh.get_nodes().filter(|node| !mesh.is_in_zone(*node, shard));
    assert_eq!(others.filter(|node| !has_binding_answers(&simulation, *node)).count(), 0);
}

/// The root gets no summary of the restarted device's batch, so the table lacks a record that its collecting site has passed on.
#[test]
fn a_batch_without_a_round_costs_the_next_poll_no_reference_and_no_preview() {
    let mut scenario = create_shards();
    for reading in scenario.readings.iter_mut().filter(|reading| reading.cycle == 1) {
        reading.values = vec![2.0 + 1.0 / f64::from(reading.node.0 + 3)];
    }
    let mut simulation = start_settled_mesh(&scenario);
    let mesh = simulation.get_mesh().clone();
    let counts = Arc::new([0, 0].map(AtomicUsize::new));
    let observed = counts.clone();
    simulation.run_until(PERIOD_S - 10.0);
    edit_items(&mut simulation, move |item| {
        match item {
            Item::ShardReference(..) => _ = observed[0].fetch_add(1, Ordering::Relaxed),
            Item::Preview(..) => _ = observed[1].fetch_add(1, Ordering::Relaxed),
            _ => {}
        }
        !matches!(item, Item::Summary(summary, _) if summary.content.batch.is_some_and(|batch| !batch.is_full_poll))
    });
    for (index, region) in mesh.get_regions().iter().enumerate() {
        let node = super::find_ordinary_device(&mesh, index);
        assert!(mesh.is_in_zone(node, *region));
        simulation.submit_input(node, &[3.0]).unwrap();
    }
    run_binding_round(&mut simulation, &Vec::from_iter(mesh.get_nodes()));
    let [reference_count, preview_count] = [0, 1].map(|index| counts[index].load(Ordering::Relaxed));
    assert!(
        reference_count == 0 && preview_count > 0,
        "{reference_count} references, {preview_count} previews"
    );
}

#[test]
fn a_summary_goes_to_the_successor_of_a_proposer_that_has_died_before_the_window() {
    let mut simulation = start_settled_mesh(&create_shards());
    let mesh = simulation.get_mesh().clone();
    let proposer = mesh.get_first_configuration().list_proposers()[0];
    simulation.run_until(PERIOD_S - 1.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[proposer], PERIOD_S);
    simulation.run_until(PERIOD_S + WINDOW_S);
    let others = Vec::from_iter(mesh.get_nodes().filter(|node| *node != proposer));
    let repetition_count = Arc::new(AtomicUsize::new(0));
    let observed = repetition_count.clone();
    observe_messages(&mut simulation, others.clone(), move |message| {
        if let Message::Routed(Envelope { item: Item::Summary(..), is_repetition: true, .. }) = message {
            observed.fetch_add(1, Ordering::Relaxed);
        }
    });
    run_binding_round(&mut simulation, &others);
    assert_eq!(repetition_count.load(Ordering::Relaxed), 0);
}

#[test]
fn a_returning_link_repeats_no_poll_whose_batch_is_not_due() {
    let options = GenerateOptions {
        cycle_count: 2,
        radio_profile: "wisun".into(),
        medium: Medium::Hopping,
        ..GenerateOptions::new(Kind::Calm, 300, 1)
    };
    let (period_s, window_s) = (options.cycle_duration_s, options.input_window_s);
    let mut simulation =
        Simulation::new(&generate_with(options, &[("groundwater.method", "direct")]), 1).unwrap();
    let mesh = simulation.get_mesh().clone();
    let configuration = mesh.get_first_configuration();
    let leader = configuration.regions[0].list_members()[0];
    let is_spare = |node: &NodeId| {
        configuration.list_committees().all(|committee| !committee.members[..3].contains(node))
    };
    let neighbor = mesh.get_neighbors(leader).iter().map(|neighbor| neighbor.node).find(is_spare).unwrap();
    simulation.run_until(period_s - 30.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[neighbor], 30.0 + window_s - 4.0);
    simulation.run_until(period_s + window_s - 3.0);
    let repetition_count = Arc::new(AtomicUsize::new(0));
    let observed = repetition_count.clone();
    observe_messages(&mut simulation, [leader], move |message| {
        if let Message::Routed(Envelope { item: Item::Request(signed), is_repetition: true, .. }) = message
            && matches!(signed.content.body, RequestBody::PollShard(_))
        {
            observed.fetch_add(1, Ordering::Relaxed);
        }
    });
    simulation.run_for(8.0);
    assert_eq!(repetition_count.load(Ordering::Relaxed), 0);
}
