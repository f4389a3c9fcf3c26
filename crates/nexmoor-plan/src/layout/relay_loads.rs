//! Estimates what each device relays in a binding round, so that the sites of different regions share few relays.
//!
//! Where frames collide, a relay's delay grows faster than its load, and the round waits for the slowest region. A load of 1 is one
//! shard's last batch and its part of the outcome. See `journal/decisions/relay-contention.md`.

use std::collections::BTreeMap;

use nexmoor_core::manifest::{Neighbor, PathSearch};
use nexmoor_core::{Mesh, NodeId, ZoneId};

/// The load of a table on its way from a region's first site to the second.
const TABLE_LOAD: f64 = 4.0;
/// The usual number of devices on that way.
const TABLE_PATH_LENGTH: usize = 8;

/// A path, and the load on each of its devices.
pub(super) type Flow = (Vec<NodeId>, f64);

pub(super) struct RelayLoads<'a> {
    mesh: &'a Mesh,
    /// A completed search from the root's anchor.
    from_root: PathSearch<'a, fn(&Neighbor) -> Option<u64>>,
    /// Where each shard's collecting site is assumed to lie.
    shard_centers: BTreeMap<ZoneId, NodeId>,
    loads: Vec<f64>,
}

impl<'a> RelayLoads<'a> {
    pub fn new(mesh: &'a Mesh, root: NodeId, shard_centers: BTreeMap<ZoneId, NodeId>) -> Self {
        let mut from_root = PathSearch::from_source(mesh, root);
        from_root.by_ref().count();
        Self { mesh, from_root, shard_centers, loads: vec![0.0; mesh.get_node_count()] }
    }

    fn list_flows(&self, source: NodeId, targets: &[NodeId], load: f64) -> Vec<Flow> {
        let mut search = PathSearch::from_source(self.mesh, source);
        let reached = search.by_ref().filter(|(node, _)| targets.contains(node)).take(targets.len());
        Vec::from_iter(reached).into_iter().map(|(node, _)| (search.trace_path(node), load)).collect()
    }

    /// Returns the flows between the `first` site of `region` and its shards, and from the root to that site.
    pub fn list_first_site_flows(&self, region: ZoneId, first: NodeId) -> Vec<Flow> {
        let shards = self.mesh.get_region_shards(region).iter();
        let centers = Vec::from_iter(shards.filter_map(|shard| self.shard_centers.get(shard).copied()));
        let mut flows = self.list_flows(first, &centers, 1.0);
        flows.push((self.from_root.trace_path(first), 1.0));
        flows
    }

    /// Returns the flows from a region's `first` site through its `second` to the root.
    pub fn list_second_site_flows(&self, first: NodeId, second: NodeId) -> Vec<Flow> {
        let mut flows = self.list_flows(first, &[second], TABLE_LOAD);
        flows.push((self.from_root.trace_path(second), 1.0));
        flows
    }

    /// Returns all flows of `region`, if its second site comes to lie on the way from the `first` to the root.
    pub fn predict_region_flows(&self, region: ZoneId, first: NodeId) -> Vec<Flow> {
        let (mut flows, path) = (self.list_first_site_flows(region, first), self.from_root.trace_path(first));
        flows.push((path[path.len().saturating_sub(TABLE_PATH_LENGTH)..].to_vec(), TABLE_LOAD));
        flows.push((path, 1.0));
        flows
    }

    /// Adds each of `flows` times `sign`, which is -1 to remove them.
    pub fn add_flows(&mut self, flows: &[Flow], sign: f64) {
        for (path, load) in flows {
            path.iter().for_each(|node| self.loads[node.to_index()] += sign * load);
        }
    }

    /// Returns by how much `flows` would raise the sum of the squared loads.
    pub fn compute_added_contention(&self, flows: &[Flow]) -> f64 {
        let mut added = BTreeMap::<NodeId, f64>::new();
        for (path, load) in flows {
            path.iter().for_each(|node| *added.entry(*node).or_default() += load);
        }
        added.into_iter().map(|(node, load)| load * (load + 2.0 * self.loads[node.to_index()])).sum()
    }
}
