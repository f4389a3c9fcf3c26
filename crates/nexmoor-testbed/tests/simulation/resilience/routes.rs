//! Aggregates reach their sites around failed relays, and a healthy mesh repeats none.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use nexmoor_core::wire::{Envelope, Item, Message};
use nexmoor_core::{Mesh, ZoneId};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use crate::defences::{create_scenario, edit_messages, inject_fault};

const NODE_COUNT: u32 = 90;

fn start_ring() -> Simulation {
    let mut scenario =
        create_scenario(NODE_COUNT, (0..NODE_COUNT).map(|node| (node, (node + 1) % NODE_COUNT)));
    scenario.deployment.workflow.policy.input_window = Duration::from_secs(20);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(-5.0);
    simulation
}

/// Collects the aggregates that `nodes` route from now on, each with its zone.
fn record_aggregates(
    simulation: &mut Simulation,
    nodes: impl IntoIterator<Item = u32>,
) -> Arc<Mutex<Vec<(ZoneId, Envelope)>>> {
    let envelopes = Arc::new(Mutex::new(Vec::new()));
    let recorded = envelopes.clone();
    edit_messages(simulation, nodes, move |message| {
        if let Message::Routed(envelope @ Envelope { item: Item::Aggregate(_), .. }) = message
            && let Item::Aggregate(signed) = &envelope.item
        {
            recorded.lock().unwrap().push((signed.aggregate.header.zone, envelope.clone()));
        }
    });
    envelopes
}

/// Returns the zone with the longest route to its parent's site, and the relay in the middle of that route.
fn find_longest_route(mesh: &Mesh) -> (ZoneId, u32) {
    let get_hub = |zone: ZoneId| mesh.get_zone(zone).site[0].0;
    let routes = (1..mesh.get_manifest().zones.len() as u32).map(ZoneId).map(|zone| {
        let (hub, parent_hub) = (get_hub(zone), get_hub(mesh.get_parent(zone).unwrap()));
        let get_arc = |from: u32, to: u32| ((to + NODE_COUNT - from) % NODE_COUNT, from);
        let (hop_count, first) = get_arc(hub, parent_hub).min(get_arc(parent_hub, hub));
        (hop_count, zone, (first + hop_count / 2) % NODE_COUNT)
    });
    let (hop_count, zone, relay) = routes.max().unwrap();
    assert!(hop_count >= 10, "the longest route has only {hop_count} hops");
    (zone, relay)
}

#[test]
fn a_site_learns_of_a_dead_relay_before_the_round() {
    let mut simulation = start_ring();
    let (zone, relay) = find_longest_route(&simulation.get_mesh().clone());
    let site: Vec<u32> = simulation.get_mesh().get_zone(zone).site.iter().map(|node| node.0).collect();
    inject_fault(&mut simulation, FaultKind::Crash, &[relay], 1000.0);
    let envelopes = record_aggregates(&mut simulation, site);
    simulation.run_until(40.0);
    let envelopes = envelopes.lock().unwrap();
    let (_, first) = envelopes.iter().find(|(other, _)| *other == zone).unwrap();
    assert!(first.failed_links.iter().any(|link| link[1].0 == relay), "{:?}", first.failed_links);
}

#[test]
fn a_healthy_mesh_repeats_no_aggregate() {
    let mut simulation = start_ring();
    let envelopes = record_aggregates(&mut simulation, 0..NODE_COUNT);
    simulation.run_until(120.0);
    assert!(simulation.is_mesh_settled());
    let envelopes = envelopes.lock().unwrap();
    assert_eq!(envelopes.iter().map(|(_, envelope)| envelope.attempt).max(), Some(0));
}
