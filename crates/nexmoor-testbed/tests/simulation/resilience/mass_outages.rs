//! Many devices of a mesh with shards fail and return. See `journal/decisions/recovery-rounds.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use nexmoor_core::NodeId;
use nexmoor_core::wire::{Item, RequestBody};
use nexmoor_testbed::fault::FaultKind;

use super::shards::create_shards;
use super::{PERIOD_S, WINDOW_S, assert_total, has_binding_answers, start_settled_mesh};
use crate::schedules::{SETTLE_S, drop_items_if_sent, get_total, inject_fault};

#[test]
fn the_round_that_confirms_the_boots_after_a_blackout_counts_the_readings_that_the_clients_repeat() {
    let mut simulation = start_settled_mesh(&create_shards());
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    simulation.run_until(PERIOD_S + WINDOW_S + 0.01);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.5);
    simulation.run_for(0.55);
    nodes.iter().for_each(|node| simulation.submit_input(*node, &[3.0]).unwrap());
    assert!(simulation.wait_until(SETTLE_S, |mesh| has_binding_answers(mesh, nodes[0])));
    assert_eq!(get_total(&simulation, nodes[0]), Some(288.0));
}

#[test]
fn a_collecting_leader_gives_an_empty_disk_the_hint_of_its_entry() {
    let mut simulation = start_settled_mesh(&create_shards());
    let mesh = simulation.get_mesh().clone();
    let configuration = mesh.get_first_configuration();
    let get_sites = |node| configuration.get_sites(&mesh, mesh.get_node_region(node));
    let get_leader = |node| configuration.collecting_sites[&mesh.get_node_shard(node)].members[0];
    let is_ordinary = |node: &NodeId| {
        get_leader(*node) != *node
            && [*node, get_leader(*node)].iter().all(|other| !get_sites(*node).contains(*other))
    };
    let victim = mesh.get_nodes().find(is_ordinary).unwrap();
    let (leader, sites) = (get_leader(victim), get_sites(victim).clone());
    let hint_count = Arc::new(AtomicUsize::new(0));
    let observed = hint_count.clone();
    drop_items_if_sent(&mut simulation, move |item| {
        let Item::Request(signed) = item else { return false };
        let has_hint =
            matches!(&signed.content.body, RequestBody::Received { hints, .. } if !hints.is_empty());
        observed.fetch_add((has_hint && signed.content.author == leader).into(), Ordering::Relaxed);
        has_hint && sites.contains(signed.content.author)
    });
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[victim], 1.0);
    simulation.run_for(1.5);
    simulation.submit_input(victim, &[5.0]).unwrap();
    assert_total(&mut simulation, 0..96, 100.0);
    assert!(hint_count.load(Ordering::Relaxed) > 0);
}
