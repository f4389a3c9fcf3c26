//! The unconfirmed messages of a scheduled round are lost or altered: table previews, and the batches that answer a poll.

use nexmoor_core::wire::Item;
use nexmoor_testbed::simulator::Simulation;

use super::shards::{create_shards, run_binding_round};
use super::start_settled_mesh;
use crate::schedules::{drop_items, edit_items};

/// The fractions make a region's delta long enough for a preview.
fn compute_reading(index: u32) -> f64 {
    2.0 + 1.0 / f64::from(index + 3)
}

fn start_mesh() -> Simulation {
    let mut scenario = create_shards();
    for reading in scenario.readings.iter_mut().filter(|reading| reading.cycle == 1) {
        reading.values = vec![compute_reading(reading.node.0)];
    }
    start_settled_mesh(&scenario)
}

#[track_caller]
fn assert_binding_round_counts_every_reading(simulation: &mut Simulation) {
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    run_binding_round(simulation, &nodes);
    let expected = nodes.iter().map(|node| compute_reading(node.0)).sum::<f64>() / nodes.len() as f64;
    for node in nodes {
        let answer = &simulation.get_agent(node).unwrap().get_binding_answers()[0];
        assert!(
            (answer.value.as_ref().unwrap()[0] - expected).abs() < 1e-9,
            "{node:?} has {answer:?}; expected {expected}"
        );
    }
}

#[test]
fn a_lost_preview_costs_the_binding_round_no_reading() {
    let mut simulation = start_mesh();
    drop_items(&mut simulation, |item| matches!(item, Item::Preview(..)));
    assert_binding_round_counts_every_reading(&mut simulation);
}

#[test]
fn an_altered_preview_changes_no_answer() {
    let mut simulation = start_mesh();
    edit_items(&mut simulation, |item| {
        if let Item::Preview(_, _, delta) = item {
            let index = delta.len() / 2;
            delta[index] ^= 1;
        }
        true
    });
    assert_binding_round_counts_every_reading(&mut simulation);
}

#[test]
fn a_lost_batch_that_answers_a_poll_is_repeated_in_time_for_the_binding_round() {
    // The last batch of a poll lists the devices that are waived.
    for (drops_early, drops_last) in [(true, false), (false, true), (true, true)] {
        println!("drops_early = {drops_early}, drops_last = {drops_last}");
        let mut simulation = start_mesh();
        drop_items(&mut simulation, move |item| match item {
            Item::ShardBatch { batch, is_offer: true, needs_reply: false } => {
                if batch.header.waived.is_some() { drops_last } else { drops_early }
            }
            _ => false,
        });
        assert_binding_round_counts_every_reading(&mut simulation);
    }
}
