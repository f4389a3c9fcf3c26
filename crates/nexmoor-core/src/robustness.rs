//! A sound but incomplete test for 3-robust regions of the radio graph.
//!
//! A graph is 3-robust if, of any two disjoint non-empty node sets, one holds a node with 3 neighbors outside
//! its set. Deciding that is coNP-hard, so regions grow from small seeds that are checked exactly, by the rule
//! that a node with 3 neighbors in a 3-robust graph keeps it 3-robust. Regions are never merged, because the
//! union of two need not be 3-robust.

use alloc::vec;
use alloc::vec::Vec;

use crate::manifest::{MAX_NEIGHBOR_COUNT, WeakNodePolicy};
use crate::{Mesh, NodeId, Reason};

/// The largest seed that is checked by enumerating its subsets.
const MAX_SEED_SIZE: u32 = 8;

/// Returns, for each device, whether it lies in a provably 3-robust subgraph of the mesh without `removed`.
/// Removed devices are `false`, and ids in `removed` that are out of range are ignored.
pub fn find_robust_nodes(mesh: &Mesh, removed: &[NodeId]) -> Vec<bool> {
    let mut regions = Regions::new(mesh, removed);
    let mut local_bits = vec![0; mesh.get_node_count()];
    for hub in mesh.get_nodes() {
        // Every seed has a hub that is adjacent to its other nodes, of which there are at least 4.
        if !regions.is_removed[hub.to_index()] && mesh.get_neighbors(hub).len() >= 4 {
            regions.grow_from_hub(hub, &mut local_bits);
        }
    }
    regions.largest_region.iter().map(|region| region.size > 0).collect()
}

/// Returns, for each device, why the `weak_nodes` policy keeps its answers partial in a round with these lists.
/// A device may know of a further cause, which it states to the ledger itself.
pub fn list_weaknesses(mesh: &Mesh, excluded: &[NodeId], suspended: &[NodeId]) -> Vec<Option<Reason>> {
    let mut reasons = vec![None; mesh.get_node_count()];
    match mesh.get_policy().weak_nodes {
        WeakNodePolicy::SettleIfVerified => {}
        WeakNodePolicy::AlwaysPartial => reasons.fill(Some(Reason::WeakTopology)),
        WeakNodePolicy::PartialIfExposed => (excluded.iter().flat_map(|node| mesh.get_neighbors(*node)))
            .for_each(|neighbor| reasons[neighbor.node.to_index()] = Some(Reason::CorruptNeighbor)),
    }
    if reasons.iter().any(Option::is_some) {
        let robustness = find_robust_nodes(mesh, &[excluded, suspended].concat());
        reasons.iter_mut().zip(robustness).for_each(|(reason, is_robust)| _ = reason.take_if(|_| is_robust));
    }
    reasons
}

/// Orders regions by size. A size of 0 stands for no region.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Region {
    size: u32,
    number: u32,
}

struct Regions<'a> {
    mesh: &'a Mesh,
    is_removed: Vec<bool>,
    largest_region: Vec<Region>,
    /// For each node, a region number and the node's neighbor count in that region.
    neighbor_counts: Vec<(u32, u8)>,
    region_count: u32,
}

impl<'a> Regions<'a> {
    fn new(mesh: &'a Mesh, removed: &[NodeId]) -> Self {
        let node_count = mesh.get_node_count();
        let mut is_removed = vec![false; node_count];
        for node in removed.iter().filter(|node| mesh.has_node(**node)) {
            is_removed[node.to_index()] = true;
        }
        Self {
            mesh,
            is_removed,
            largest_region: vec![Region::default(); node_count],
            neighbor_counts: vec![(0, 0); node_count],
            region_count: 0,
        }
    }

    /// Grows a region from each seed among `hub` and its neighbors. `local_bits` is all zero between calls.
    fn grow_from_hub(&mut self, hub: NodeId, local_bits: &mut [u32]) {
        let mesh = self.mesh;
        let neighbors = mesh.get_neighbors(hub);
        let hub_region = self.largest_region[hub.to_index()];
        let mut present = 0;
        let mut is_covered = hub_region.size > 0;
        for (index, neighbor) in neighbors.iter().enumerate() {
            if !self.is_removed[neighbor.node.to_index()] {
                present |= 1 << index;
                is_covered &= self.largest_region[neighbor.node.to_index()] == hub_region;
            }
        }
        if is_covered {
            return;
        }
        let get_node = |index: usize| neighbors[index].node;
        let mut adjacency = [0; MAX_NEIGHBOR_COUNT];
        iterate_bits(present).for_each(|index| local_bits[get_node(index).to_index()] = 1 << index);
        for index in iterate_bits(present) {
            let others = mesh.get_neighbors(get_node(index)).iter();
            adjacency[index] = others.fold(0, |bits, other| bits | local_bits[other.node.to_index()]);
        }
        iterate_bits(present).for_each(|index| local_bits[get_node(index).to_index()] = 0);

        // The smallest 3-robust graph is a triangle with two common neighbors, and growth adds those two.
        let mut has_seed = false;
        for first in iterate_bits(present) {
            for second in iterate_bits(adjacency[first] & ((1 << first) - 1)) {
                if (adjacency[first] & adjacency[second]).count_ones() >= 2 {
                    has_seed = true;
                    self.grow_region(&[hub, get_node(first), get_node(second)]);
                }
            }
        }
        if has_seed {
            return;
        }
        let mut core = present;
        while let Some(index) = iterate_bits(core).find(|index| (adjacency[*index] & core).count_ones() < 2) {
            core ^= 1 << index;
        }
        if (5..MAX_SEED_SIZE).contains(&core.count_ones()) && is_robust_with_hub(&adjacency, core) {
            self.grow_region(&iterate_bits(core).map(get_node).chain([hub]).collect::<Vec<_>>());
        }
    }

    /// Adds nodes with 3 neighbors in the region, starting from `seed`, unless a known region holds `seed`.
    fn grow_region(&mut self, seed: &[NodeId]) {
        let known = self.largest_region[seed[0].to_index()];
        if known.size > 0 && seed.iter().all(|node| self.largest_region[node.to_index()] == known) {
            return;
        }
        self.region_count += 1;
        let number = self.region_count;
        let mut members = seed.to_vec();
        seed.iter().for_each(|node| self.neighbor_counts[node.to_index()] = (number, 3));
        let mut next_index = 0;
        while let Some(member) = members.get(next_index) {
            for neighbor in self.mesh.get_neighbors(*member) {
                let entry = &mut self.neighbor_counts[neighbor.node.to_index()];
                *entry = (number, if entry.0 == number { entry.1 + 1 } else { 1 });
                if entry.1 == 3 && !self.is_removed[neighbor.node.to_index()] {
                    members.push(neighbor.node);
                }
            }
            next_index += 1;
        }
        let region = Region { size: members.len() as u32, number };
        for member in members {
            let largest = &mut self.largest_region[member.to_index()];
            *largest = region.max(*largest);
        }
    }
}

/// Returns the indexes of the set bits, ascending.
fn iterate_bits(mut bits: u32) -> impl Iterator<Item = usize> {
    core::iter::from_fn(move || {
        let index = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(index)
    })
}

/// Decides exactly whether `nodes`, with one more node that is adjacent to all of them, is 3-robust.
fn is_robust_with_hub(adjacency: &[u32], nodes: u32) -> bool {
    let hub = 1 << MAX_NEIGHBOR_COUNT;
    let all = nodes | hub;
    let get_neighbors = |index: usize| adjacency.get(index).map_or(nodes, |bits| bits & nodes | hub);
    let mut isolated_sets = Vec::new();
    let mut set = all;
    while set != 0 {
        if iterate_bits(set).all(|index| (get_neighbors(index) & !set).count_ones() < 3) {
            if isolated_sets.iter().any(|other| other & set == 0) {
                return false;
            }
            isolated_sets.push(set);
        }
        set = (set - 1) & all;
    }
    true
}
