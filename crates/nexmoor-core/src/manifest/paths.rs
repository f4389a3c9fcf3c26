//! The one shortest-path search on the manifest's graph.

use alloc::collections::BinaryHeap;
use alloc::vec;
use alloc::vec::Vec;
use core::cmp::Reverse;

use super::Neighbor;
use crate::{Mesh, NodeId};

/// Dijkstra's algorithm as an iterator over each device and its cost, nearest first.
pub struct PathSearch<'a, F> {
    mesh: &'a Mesh,
    get_cost: F,
    has_standby_links: bool,
    /// The complement of each cost, so that zeroed memory means "not reached".
    complements: Vec<u64>,
    parents: Vec<u32>,
    queue: BinaryHeap<Reverse<(u64, NodeId)>>,
}

impl<'a> PathSearch<'a, fn(&Neighbor) -> Option<u64>> {
    /// Searches from `source` with the manifest's costs, in microseconds.
    pub fn from_source(mesh: &'a Mesh, source: NodeId) -> Self {
        Self::new(mesh, [(source, 0)], |neighbor| Some(neighbor.cost_us.into()))
    }
}

impl<'a, F: FnMut(&Neighbor) -> Option<u64>> PathSearch<'a, F> {
    /// Searches from `sources`, each with an initial cost. `get_cost` returns the cost of entering a neighbor, or
    /// `None` to forbid that.
    pub fn new(mesh: &'a Mesh, sources: impl IntoIterator<Item = (NodeId, u64)>, get_cost: F) -> Self {
        let (complements, parents) = (vec![0; mesh.get_node_count()], vec![0; mesh.get_node_count()]);
        let mut search =
            Self { mesh, get_cost, has_standby_links: false, complements, parents, queue: BinaryHeap::new() };
        sources.into_iter().for_each(|(source, cost)| search.relax_node(source, source, cost));
        search
    }

    /// Lets the search cross standby links too.
    pub fn include_standby_links(self) -> Self {
        Self { has_standby_links: true, ..self }
    }

    fn relax_node(&mut self, node: NodeId, parent: NodeId, cost: u64) {
        if !cost > self.complements[node.to_index()] {
            (self.complements[node.to_index()], self.parents[node.to_index()]) = (!cost, parent.0);
            self.queue.push(Reverse((cost, node)));
        }
    }

    /// Returns the path from a source to `node`, both included. The iterator must have returned `node`.
    pub fn trace_path(&self, node: NodeId) -> Vec<NodeId> {
        let get_parent =
            |node: &NodeId| Some(NodeId(self.parents[node.to_index()])).filter(|parent| parent != node);
        let mut path: Vec<NodeId> = core::iter::successors(Some(node), get_parent).collect();
        path.reverse();
        path
    }
}

impl<F: FnMut(&Neighbor) -> Option<u64>> Iterator for PathSearch<'_, F> {
    type Item = (NodeId, u64);

    fn next(&mut self) -> Option<(NodeId, u64)> {
        loop {
            let Reverse((cost, node)) = self.queue.pop()?;
            if !cost == self.complements[node.to_index()] {
                let has_standby_links = self.has_standby_links;
                for neighbor in
                    self.mesh.get_peers(node).iter().filter(|peer| has_standby_links || !peer.is_standby())
                {
                    if let Some(link_cost) = (self.get_cost)(neighbor) {
                        self.relax_node(neighbor.node, node, cost + link_cost);
                    }
                }
                return Some((node, cost));
            }
        }
    }
}
