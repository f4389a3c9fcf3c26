//! The first cycle of a mesh with shards, and the first after a night without power.

use std::sync::{Arc, Mutex};

use nexmoor_core::manifest::Medium;
use nexmoor_core::wire::{Item, RequestBody};
use nexmoor_core::{Instant, NodeId};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Role, Simulation, SimulationOptions, WARM_UP_S};

use super::{generate_with, has_binding_answers};
use crate::schedules::{SETTLE_S, clear_edits, drop_items, inject_fault, observe_items};

const NODE_COUNT: usize = 160;
const PERIOD_S: f64 = 300.0;
const WINDOW_S: f64 = 20.0;

/// Returns two regions of several shards.
fn create_scenario(cycle_count: usize) -> Scenario {
    let options = GenerateOptions {
        cycle_count,
        corrupt_fraction: Some(0.0),
        medium: Medium::Hopping,
        ..GenerateOptions::new(Kind::Calm, NODE_COUNT, 1)
    };
    generate_with(options, &[("region_size", "100"), ("shard_size", "30"), ("groundwater.method", "direct")])
}

/// Runs until every running device has the binding answers of `cycle`, and returns the items that were sent meanwhile.
#[track_caller]
fn record_binding_round(simulation: &mut Simulation, cycle: u32) -> Vec<Item> {
    let items = Arc::new(Mutex::new(Vec::new()));
    let recorded = items.clone();
    observe_items(simulation, move |item| recorded.lock().unwrap().push(item.clone()));
    simulation.run_until(f64::from(cycle) * PERIOD_S + WINDOW_S);
    assert!(simulation.wait_until(SETTLE_S, |mesh| {
        mesh.get_mesh()
            .get_nodes()
            .all(|node| mesh.get_agent(node).is_none() || has_binding_answers(mesh, node))
    }));
    items.lock().unwrap().clone()
}

fn count_requests(items: &[Item], predicate: impl Fn(&RequestBody) -> bool) -> usize {
    items
        .iter()
        .filter(|item| matches!(item, Item::Request(signed) if predicate(&signed.content.body)))
        .count()
}

#[test]
fn a_boot_shortly_before_the_window_ends_costs_no_further_record_and_no_receipt() {
    let mut scenario = create_scenario(3);
    scenario.readings.retain(|reading| reading.cycle != 1);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let lead_s = simulation.get_mesh().get_round_time().as_secs_f64() * 2.0;
    let (nodes, boot_s) =
        (Vec::from_iter(simulation.get_mesh().get_nodes()), 2.0 * PERIOD_S + WINDOW_S - lead_s);
    simulation.run_until(100.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, boot_s - 100.0);
    simulation.run_until(boot_s + 0.001);
    let items = record_binding_round(&mut simulation, 2);
    let record_count = items.iter().filter(|item| matches!(item, Item::Record { .. })).count();
    let receipt_count = count_requests(&items, |body| matches!(body, RequestBody::Received { .. }));
    assert!(
        record_count < NODE_COUNT * 5 / 4 && receipt_count < 5,
        "{record_count} records, {receipt_count} receipts"
    );
}

#[test]
fn a_mesh_that_starts_over_the_radio_binds_its_first_cycle_in_time() {
    let options = SimulationOptions { starts_over_radio: true, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&create_scenario(1), options).unwrap();
    let uptime_s = simulation.update_agent(NodeId(0), |_, now| (now - Instant(0)).as_secs_f64()).unwrap();
    assert!((uptime_s - WARM_UP_S).abs() < 0.1, "uptime_s {uptime_s}");
    record_binding_round(&mut simulation, 0);
}

#[test]
fn the_forecasts_reach_the_successor_of_a_dead_proposer() {
    let mut simulation = Simulation::new(&create_scenario(1), 1).unwrap();
    let proposer = simulation.find_leader(Role::Proposer);
    inject_fault(&mut simulation, FaultKind::Crash, &[proposer], PERIOD_S);
    let items = record_binding_round(&mut simulation, 0);
    assert!(count_requests(&items, |body| matches!(body, RequestBody::Guess { .. })) > 0);
    assert!(!items.iter().any(|item| matches!(item, Item::Aggregate(_))));
}

#[test]
fn only_the_first_cycle_waits_past_the_usual_cutoff_for_the_last_batch_of_a_shard() {
    for (cycle, expects_absent) in [(0, false), (1, true)] {
        let mut simulation = Simulation::new(&create_scenario(2), 1).unwrap();
        let (shard, window_end_s) =
            (simulation.get_mesh().get_shards()[0], f64::from(cycle) * PERIOD_S + WINDOW_S);
        let mesh = simulation.get_mesh().clone();
        simulation.run_until(window_end_s);
        drop_items(
            &mut simulation,
            move |item| matches!(item, Item::ShardBatch { batch, .. } if batch.header.shard == shard),
        );
        simulation.run_until(window_end_s + 10.0);
        clear_edits(&mut simulation);
        let node = *mesh.get_zone_nodes(mesh.get_shards()[mesh.get_shards().len() - 1]).last().unwrap();
        assert!(simulation.wait_until(SETTLE_S, |mesh| has_binding_answers(mesh, node)));
        let absent = &simulation.get_agent(node).unwrap().get_binding_answers()[0].absent;
        assert_eq!(!absent.is_empty(), expects_absent, "cycle {cycle}: {absent:?}");
    }
}
