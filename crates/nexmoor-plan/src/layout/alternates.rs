//! Chooses the committees to which a mesh may move when failed links have put the planned ones far apart.
//!
//! Nobody knows where a cut will run, so the alternates are as central as they can be at a distance from each other.
//! `journal/decisions/relocation.md` compares their numbers and distances.

use std::collections::BTreeMap;

use nexmoor_core::manifest::{Alternates, MAX_ALTERNATE_CENTER_COUNT, PathSearch};
use nexmoor_core::{Mesh, NodeId, ZoneId};

use super::anchors::{compute_lacking_hops, estimate_eccentricities};

/// In a mesh with a smaller radius, no detour is worth a move.
const MIN_RADIUS_HOPS: u64 = 8;
/// The alternate sites inside a region. It has another beside each alternate center.
const INNER_SITE_COUNT: usize = 3;
/// The preferred distance between those, and the least between any two alternates of a kind.
const SITE_GAP_HOPS: u64 = 10;
const MIN_GAP_HOPS: u64 = 4;
/// What an anchor pays for each hop by which it is nearer to another than the preferred distance.
const PENALTY_PER_HOP: f64 = 3.0;
/// The distance of a site from its center, toward its region, which keeps its traffic off the root's radios.
const CENTRAL_SITE_HOPS: usize = 5;

fn search_hops(mesh: &Mesh, sources: &[NodeId]) -> impl Iterator<Item = (NodeId, u64)> {
    PathSearch::new(mesh, Vec::from_iter(sources.iter().map(|source| (*source, 0))), |_| Some(1))
}

/// Returns up to `count` central devices of `zone`, each about `gap_hops` from the others and from `planned`.
fn spread_anchors(
    mesh: &Mesh,
    zone: ZoneId,
    planned: &[NodeId],
    count: usize,
    gap_hops: u64,
    hop_us: f64,
) -> Vec<NodeId> {
    let compute_cost =
        |(node, delay_us): (NodeId, u64)| (node, delay_us as f64 / hop_us + compute_lacking_hops(mesh, node));
    let costs = Vec::from_iter(estimate_eccentricities(mesh, zone).into_iter().map(compute_cost));
    let mut anchors = planned.to_vec();
    for _ in 0..count {
        let near = BTreeMap::from_iter(
            search_hops(mesh, &anchors).take_while(|(_, hop_count)| *hop_count < gap_hops),
        );
        let add_penalty = |(node, cost): &(NodeId, f64)| {
            let hop_count = near.get(node).copied().unwrap_or(gap_hops);
            (hop_count >= MIN_GAP_HOPS)
                .then_some((*node, cost + PENALTY_PER_HOP * (gap_hops - hop_count) as f64))
        };
        anchors.extend(
            costs.iter().filter_map(add_penalty).min_by(|a, b| a.1.total_cmp(&b.1)).map(|(node, _)| node),
        );
    }
    anchors.split_off(planned.len())
}

/// Returns the alternates of `mesh`, whose planned committees are final.
pub(crate) fn select_alternates(mesh: &Mesh) -> Alternates {
    let (manifest, planned) = (mesh.get_manifest(), mesh.get_first_configuration());
    let center = planned.roots[0].members[0];
    let radius_hops = search_hops(mesh, &[center]).last().map_or(0, |(_, hop_count)| hop_count);
    if radius_hops < MIN_RADIUS_HOPS || planned.roots.len() < 2 {
        return Alternates::default();
    }
    let total_us: f64 =
        manifest.links.iter().map(|link| f64::from(manifest.radio.estimate_link_cost_us(link))).sum();
    let hop_us = total_us / manifest.links.len() as f64;
    let gap_hops = (radius_hops / 3).max(2 * MIN_GAP_HOPS);
    let centers = spread_anchors(mesh, ZoneId::ROOT, &[center], MAX_ALTERNATE_CENTER_COUNT, gap_hops, hop_us);
    let search_all = |center: &NodeId| {
        let mut search = PathSearch::from_source(mesh, *center);
        search.by_ref().count();
        search
    };
    let searches = Vec::from_iter(centers.iter().map(search_all));
    let list_site_anchors = |(region, sites): (&ZoneId, &nexmoor_core::manifest::Sites)| {
        let leaders = Vec::from_iter(sites.0.iter().map(|site| site.members[0]));
        let mut anchors = spread_anchors(mesh, *region, &leaders, INNER_SITE_COUNT, SITE_GAP_HOPS, hop_us);
        let paths = searches.iter().map(|search| search.trace_path(leaders[0]));
        anchors.extend(paths.map(|path| path[CENTRAL_SITE_HOPS.min(path.len() - 1)]));
        anchors
    };
    let site_anchors = Vec::from_iter(mesh.get_regions().iter().zip(&planned.regions).map(list_site_anchors));
    Alternates::select_committees(mesh, &centers, &site_anchors)
}
