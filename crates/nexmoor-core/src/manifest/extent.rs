//! The size of a mesh in hops and in time, from which every timeout is derived.

use super::PathSearch;
use crate::time::Duration;
use crate::{Mesh, ZoneId};

/// The size of a mesh as the manifest predicts it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Extent {
    /// The mean time to deliver a typical message over one link.
    pub hop_time: Duration,
    /// The hops from the center to the farthest device.
    pub radius_hops: u32,
}

impl Extent {
    pub fn from_mesh(mesh: &Mesh) -> Self {
        let mut search = PathSearch::from_source(mesh, mesh.get_anchor(ZoneId::ROOT));
        let farthest = search.by_ref().last();
        let ends = mesh.get_nodes().flat_map(|node| mesh.get_neighbors(node));
        let total_us: u64 = ends.map(|neighbor| u64::from(neighbor.cost_us)).sum();
        let end_count = 2 * mesh.get_manifest().links.len() as u64;
        Self {
            hop_time: Duration::from_micros(total_us / end_count.max(1)).max(Duration::from_millis(1)),
            radius_hops: farthest.map_or(0, |(node, _)| search.trace_path(node).len() as u32 - 1),
        }
    }
}
