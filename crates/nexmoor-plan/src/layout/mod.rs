//! The zone tree and the anchor of each committee. Together they decide how long a round takes.

mod alternates;
mod anchors;
mod bisect;
mod partition;
mod placement;
mod relay_loads;
mod rows;

use std::ops::RangeInclusive;

use nexmoor_core::manifest::Zone;
use nexmoor_core::{Manifest, Mesh, NodeId, ZoneId};

pub(crate) use self::alternates::select_alternates;
pub(crate) use self::placement::{evaluate_configuration, evaluate_shards};
pub(crate) use self::rows::assign_rows;
pub use self::rows::{RowPartition, partition_rows};
use crate::PlanError;
use crate::graph::Graph;

pub(crate) const CELL_SIZE_RANGE: RangeInclusive<usize> = 2..=32;
pub(crate) const FAN_OUT_RANGE: RangeInclusive<usize> = 2..=16;

/// The shape of the zone tree. A cell or a zone may be up to twice as large as these targets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LayoutSettings {
    /// The number of devices in a typical cell, from 2 to 32.
    pub cell_size: usize,
    /// The number of children of a typical zone, from 2 to 16.
    pub fan_out: usize,
}

impl Default for LayoutSettings {
    fn default() -> Self {
        Self { cell_size: 12, fan_out: 4 }
    }
}

/// Splits the connected `mesh` into zones and chooses their anchors.
pub(crate) fn build_zones(mesh: &Mesh, settings: LayoutSettings) -> Result<Vec<Zone>, PlanError> {
    if !CELL_SIZE_RANGE.contains(&settings.cell_size) || !FAN_OUT_RANGE.contains(&settings.fan_out) {
        return Err(PlanError::new(format!(
            "{settings:?} is invalid: cell_size must be in {CELL_SIZE_RANGE:?} and fan_out in {FAN_OUT_RANGE:?}"
        )));
    }
    let manifest = mesh.get_manifest();
    let graph = Graph::from_links(mesh.get_node_count(), &manifest.links, &manifest.radio);
    let mut zones = partition::partition_mesh(&graph, &manifest.workflow, settings);
    zones.iter_mut().for_each(|zone| zone.site = vec![NodeId(0)]);
    let mesh = Mesh::new(Manifest { zones: zones.clone(), ..manifest.clone() })
        .map_err(|error| PlanError::new(error.to_string()))?;
    let hop_us = graph.compute_mean_weight();
    let anchors = match mesh.has_collecting_sites() {
        true => anchors::choose_anchors(&mesh, hop_us),
        false => placement::choose_anchors(&mesh, hop_us)
            .into_iter()
            .map(|(zone, node)| (zone, vec![node]))
            .collect(),
    };
    for (id, zone) in (0..).map(ZoneId).zip(&mut zones) {
        let inherited = mesh.get_path_to_root(id).find_map(|zone| anchors.get(&zone)?.first().copied());
        zone.site = anchors.get(&id).cloned().unwrap_or(Vec::from_iter(inherited));
    }
    Ok(zones)
}
