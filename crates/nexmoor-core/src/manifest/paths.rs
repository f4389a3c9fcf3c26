//! Shortest paths on the manifest's graph.
//!
//! Faults are penalties, not removals, so every device stays reachable and a message without a better route
//! waits on a failed link until that returns. Devices that apply the same penalties form no routing loop.

use alloc::collections::BinaryHeap;
use alloc::vec;
use alloc::vec::Vec;
use core::cmp::Reverse;

use crate::{Mesh, NodeId};

const NODE_PENALTY: u64 = 1 << 36;
const LINK_PENALTY: u64 = 1 << 48;

/// The best path from a source to one device.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Route {
    pub first_hop: NodeId,
    /// The device before the last hop.
    pub last_relay: NodeId,
    pub hop_count: u32,
}

/// What paths should avoid.
#[derive(Clone, Copy, Default)]
pub(crate) struct Obstacles<'a> {
    /// Devices that should not relay, ascending.
    pub nodes: &'a [NodeId],
    /// Directed links that should not be used. Their far ends should not relay either.
    pub links: &'a [[NodeId; 2]],
}

/// Calls `visit` for each device in order of cost from `source`, until it returns false.
pub(super) fn visit_routes(
    mesh: &Mesh,
    source: NodeId,
    obstacles: Obstacles<'_>,
    mut visit: impl FnMut(NodeId, Route) -> bool,
) {
    // Holds the complement of each cost, so that zeroed memory means "not reached".
    let mut best = vec![0u64; mesh.get_node_count()];
    best[source.to_index()] = u64::MAX;
    let mut queue = BinaryHeap::from([Reverse((0u64, source, source, source, 0u32))]);
    while let Some(Reverse((cost_us, node, first_hop, last_relay, hop_count))) = queue.pop() {
        if !cost_us < best[node.to_index()] {
            continue;
        }
        if !visit(node, Route { first_hop, last_relay, hop_count }) {
            return;
        }
        let is_obstacle = obstacles.nodes.binary_search(&node).is_ok()
            || obstacles.links.iter().any(|link| link[1] == node);
        let departure_us = cost_us + if is_obstacle && node != source { NODE_PENALTY } else { 0 };
        for neighbor in mesh.get_neighbors(node) {
            let penalty = if obstacles.links.contains(&[node, neighbor.node]) { LINK_PENALTY } else { 0 };
            let arrival_us = departure_us + u64::from(neighbor.cost_us) + penalty;
            if !arrival_us > best[neighbor.node.to_index()] {
                best[neighbor.node.to_index()] = !arrival_us;
                let first_hop = if node == source { neighbor.node } else { first_hop };
                queue.push(Reverse((arrival_us, neighbor.node, first_hop, node, hop_count + 1)));
            }
        }
    }
}

/// Returns the route to each reachable target, nearest first.
pub(crate) fn find_routes(
    mesh: &Mesh,
    source: NodeId,
    targets: &[NodeId],
    obstacles: Obstacles<'_>,
) -> Vec<(NodeId, Route)> {
    let mut routes = Vec::with_capacity(targets.len());
    visit_routes(mesh, source, obstacles, |node, route| {
        if targets.contains(&node) {
            routes.push((node, route));
        }
        routes.len() < targets.len()
    });
    routes
}

/// Returns the `count` other devices that are nearest to `source`, without the `avoided` ones, which must ascend.
pub(crate) fn find_nearest_nodes(
    mesh: &Mesh,
    source: NodeId,
    avoided: &[NodeId],
    count: usize,
) -> Vec<NodeId> {
    let mut nodes = Vec::with_capacity(count);
    visit_routes(mesh, source, Obstacles { nodes: avoided, links: &[] }, |node, _| {
        nodes.extend((node != source && avoided.binary_search(&node).is_err()).then_some(node));
        nodes.len() < count
    });
    nodes
}
