//! A partition leaves the committees and their leaders where the mesh needs them once it has ended.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use nexmoor_core::NodeId;
use nexmoor_core::wire::{Item, Message};
use nexmoor_testbed::simulator::{Role, Simulation};

use crate::resilience::shards::{create_shards, select_shard};
use crate::resilience::{PERIOD_S, has_binding_answers, start_settled_mesh};
use crate::schedules::{isolate_nodes, observe_items, observe_messages};

const PARTITION_S: f64 = 2.0 * PERIOD_S - 100.0;

/// Starts a mesh with shards, and cuts off the devices of `select_nodes` from shortly before its second cycle.
fn start_partition(select_nodes: impl FnOnce(&Simulation) -> Vec<NodeId>) -> (Simulation, Vec<NodeId>) {
    let mut simulation = start_settled_mesh(&create_shards());
    simulation.run_until(PERIOD_S - 20.0);
    let nodes = select_nodes(&simulation);
    isolate_nodes(&mut simulation, &nodes, PARTITION_S);
    (simulation, nodes)
}

/// Returns 36 of the 96 devices, none of which is in the council or the first root.
fn select_third(simulation: &Simulation) -> Vec<NodeId> {
    let (mesh, proposer) = (simulation.get_mesh(), simulation.find_leader(Role::Proposer));
    let configuration = mesh.get_first_configuration();
    let mut nodes = Vec::from_iter(mesh.get_nodes());
    nodes.retain(|node| !configuration.council.contains(*node) && !configuration.roots[0].contains(*node));
    nodes.sort_by_key(|node| (node.0.abs_diff(proposer.0)).abs_diff(48));
    nodes[..36].into()
}

#[test]
fn the_collecting_site_of_a_shard_that_is_cut_off_stays_in_that_shard() {
    let (mut simulation, _) =
        start_partition(|simulation| simulation.get_mesh().get_zone_nodes(select_shard(simulation).0).into());
    let (shard, planned) = select_shard(&simulation);
    let proposer = simulation.find_leader(Role::Proposer);
    simulation.run_for(PARTITION_S - 1.0);
    assert!(has_binding_answers(&simulation, proposer));
    let configuration = simulation.get_status(proposer).unwrap().configuration;
    assert_eq!(configuration.collecting_sites[&shard].members, planned);
}

#[test]
fn a_partition_without_a_quorum_degrades_no_proposer() {
    let (mut simulation, _) = start_partition(select_third);
    let (mesh, proposer) = (simulation.get_mesh().clone(), simulation.find_leader(Role::Proposer));
    let authors = Arc::new(Mutex::new(BTreeSet::new()));
    let shared = authors.clone();
    observe_messages(&mut simulation, mesh.clone().get_nodes(), move |message| {
        if let Message::LinkReport(signed, _) = message
            && let Some(index) = mesh.find_neighbor_index(signed.content.node, proposer)
            && signed.content.failed >> index & 0x1_0001 == 0x1_0000
        {
            shared.lock().unwrap().insert(signed.content.node);
        }
    });
    simulation.run_for(PARTITION_S - 1.0);
    assert!(!has_binding_answers(&simulation, proposer));
    assert_eq!(*authors.lock().unwrap(), BTreeSet::new());
}

#[test]
fn few_of_the_returning_devices_answer_probes_when_a_partition_without_a_quorum_ends() {
    let (mut simulation, nodes) = start_partition(select_third);
    simulation.run_for(PARTITION_S);
    let (probe_ids, replies) = (Mutex::new(BTreeSet::new()), Arc::new(Mutex::new(Vec::new())));
    let shared = replies.clone();
    observe_items(&mut simulation, move |item| match item {
        Item::Request(signed) if signed.content.body == nexmoor_core::wire::RequestBody::Probe => {
            probe_ids.lock().unwrap().insert(signed.content.statement);
        }
        Item::Confirmation(signed)
            if nodes.contains(&signed.content.node)
                && probe_ids.lock().unwrap().contains(&signed.content.id) =>
        {
            shared.lock().unwrap().push(signed.content.node);
        }
        _ => {}
    });
    simulation.run_for(100.0);
    assert!(simulation.is_mesh_settled());
    let reply_count = replies.lock().unwrap().len();
    assert!(reply_count <= 36, "36 devices sent {reply_count} replies to probes");
}
