//! Derives the first committees of a manifest as commit 7fad743 did. Every certificate of format 1 rests on them.

use std::collections::BTreeSet;

use nexmoor_core::manifest::PathSearch;
use nexmoor_core::{Mesh, NodeId, ZoneId};

use super::{Committee, Configuration};

/// In a mesh of up to this many devices, every device is a member of every committee.
const COUNCIL_SIZE: usize = 16;
const ROOT_SIZE: usize = 7;
const DEFAULT_REPLICA_COUNT: usize = 9;
/// How many of the nearest devices are considered as members.
const CANDIDATE_COUNT: usize = 250;

struct Shape {
    size: usize,
    /// The most members in one farm, and in one cell.
    domain_limit: usize,
    /// The zone that the members should be outside of.
    region: Option<ZoneId>,
}

struct Placement<'a> {
    mesh: &'a Mesh,
    /// The members of other committees, which are avoided.
    busy: Vec<NodeId>,
}

impl Placement<'_> {
    fn get_farm(&self, node: NodeId) -> &str {
        &self.mesh.get_manifest().devices[node.to_index()].group
    }

    /// Returns the path from `source` to each of the nearest devices that are not lost.
    fn list_candidates(&self, source: NodeId) -> Vec<(NodeId, Vec<NodeId>)> {
        let (mut search, lost) =
            (PathSearch::from_source(self.mesh, source), &self.mesh.get_manifest().lineage.lost);
        let nearest = search.by_ref().filter(|(node, _)| !lost.contains(*node)).take(CANDIDATE_COUNT);
        Vec::from_iter(nearest).into_iter().map(|(node, _)| (node, search.trace_path(node))).collect()
    }

    /// Returns the best of `candidates` as a further member: by violated preferences, then by the size of the tree.
    fn find_member(
        &self,
        shape: &Shape,
        members: &[NodeId],
        candidates: &[(NodeId, Vec<NodeId>)],
    ) -> Option<NodeId> {
        let (mesh, paths) = (self.mesh, candidates.iter().filter(|(node, _)| members.contains(node)));
        let links: BTreeSet<&[NodeId]> = paths.flat_map(|(_, path)| path.windows(2)).collect();
        let farms: BTreeSet<&str> = members.iter().map(|member| self.get_farm(*member)).collect();
        let is_full = |is_same: &dyn Fn(NodeId) -> bool| {
            members.iter().filter(|member| is_same(**member)).count() >= shape.domain_limit
        };
        let get_rank = |(node, path): &&(NodeId, Vec<NodeId>)| {
            let violations = [
                is_full(&|member| mesh.get_cell(member) == mesh.get_cell(*node)),
                is_full(&|member| self.get_farm(member) == self.get_farm(*node)),
                shape.region.is_some_and(|region| mesh.is_in_zone(*node, region)),
                mesh.get_neighbors(*node).len() < if members.is_empty() { 4 } else { 2 },
                self.busy.contains(node),
                farms.len() * shape.domain_limit < shape.size && farms.contains(self.get_farm(*node)),
            ];
            let fork_index = path.windows(2).take_while(|link| links.contains(link)).count();
            let siblings = links.iter().filter(|link| link[0] == path[fork_index] && link[0] != *node);
            let tree_cost = 2 * (path.len() - fork_index) + 3 * siblings.count() + path.len();
            (violations, if shape.size == COUNCIL_SIZE { 0 } else { tree_cost })
        };
        Some(candidates.iter().filter(|(node, _)| !members.contains(node)).min_by_key(get_rank)?.0)
    }

    /// Selects the first member near `anchor`, and the others near the first.
    fn select_committee(&mut self, anchor: NodeId, shape: &Shape) -> Committee {
        let candidates = self.list_candidates(anchor);
        let mut members = Vec::from_iter(candidates.iter().map(|(node, _)| *node));
        if self.mesh.get_node_count() > COUNCIL_SIZE {
            members = Vec::from_iter(self.find_member(shape, &[], &candidates));
            let candidates = self.list_candidates(*members.first().unwrap_or(&anchor));
            (1..shape.size).for_each(|_| members.extend(self.find_member(shape, &members, &candidates)));
        }
        if self.mesh.get_regions().len() > 1 {
            self.busy.extend(&members);
        }
        Committee { quorum: (2 * members.len()).div_ceil(3) as u8, members }
    }

    /// Selects a root committee outside the farms of `others`.
    fn select_root(&mut self, others: &[NodeId]) -> Committee {
        let center = self.mesh.get_anchor(ZoneId::ROOT);
        let is_apart =
            |node: &NodeId| others.iter().all(|other| self.get_farm(*other) != self.get_farm(*node));
        let anchor = self.list_candidates(center).into_iter().map(|(node, _)| node).find(is_apart);
        self.busy.extend(others);
        let shape = Shape { size: ROOT_SIZE, domain_limit: ROOT_SIZE, region: None };
        self.select_committee(anchor.unwrap_or(center), &shape)
    }
}

/// Returns the first council and roots. The regions' replicas are selected only because those two avoid them.
pub(super) fn plan_committees(mesh: &Mesh) -> Configuration {
    let mut placement = Placement { mesh, busy: Vec::new() };
    let mut roots = vec![placement.select_root(&[])];
    let size = Some(mesh.get_policy().input_replicas.into())
        .filter(|size| *size > 0)
        .unwrap_or(DEFAULT_REPLICA_COUNT);
    for region in mesh.get_regions() {
        let shape = Shape { size, domain_limit: (size / 3).max(2), region: Some(*region) };
        placement.select_committee(mesh.get_anchor(*region), &shape);
    }
    if mesh.get_node_count() > COUNCIL_SIZE {
        roots.push(placement.select_root(&roots[0].members));
    }
    let shape = Shape { size: COUNCIL_SIZE, domain_limit: COUNCIL_SIZE / 4, region: None };
    Configuration {
        council: placement.select_committee(mesh.get_anchor(ZoneId::ROOT), &shape),
        roots,
        regions: Vec::new(),
    }
}
