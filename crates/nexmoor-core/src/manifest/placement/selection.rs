//! Selects the members of one committee around its anchor.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use super::{COUNCIL_SIZE, get_root_size, get_site_size};
use crate::manifest::{Committee, Neighbor, PathSearch, Sites};
use crate::wire::find_pair;
use crate::{Mesh, NodeId, ZoneId};

/// How many of the nearest devices are considered as members.
const CANDIDATE_COUNT: usize = 250;
/// The least distance of a computing site from the center, which keeps its traffic off the root's radios.
const COMPUTING_SITE_HOPS: usize = 5;

/// What a committee should look like.
pub(super) struct Shape {
    pub anchor: NodeId,
    pub size: usize,
    /// The most members in one farm, and in one cell.
    pub domain_limit: usize,
    /// The members of the region's other sites, or of the other root. They are never selected, and their farms are avoided.
    pub others: Vec<NodeId>,
    /// The shard that holds every added member, if they are restricted to one.
    pub shard: Option<ZoneId>,
}

impl Shape {
    /// Returns the shape of a committee without a limit for each farm.
    pub fn new(anchor: NodeId, size: usize, others: Vec<NodeId>) -> Self {
        Self { anchor, size, domain_limit: size, others, shard: None }
    }
}

pub(super) struct Selector<'a> {
    pub mesh: &'a Mesh,
    pub is_failed: &'a dyn Fn(NodeId) -> bool,
    /// The members of other committees, which are avoided to spread the load and the risk.
    pub busy: BTreeSet<NodeId>,
    /// The anchor of the roots and the council.
    pub center: NodeId,
    /// The anchors of the regions' sites where a move has changed them, by region and position.
    pub site_anchors: BTreeMap<(ZoneId, usize), NodeId>,
}

/// Returns the shortest path from `source` to `target`, or only `source` if there is none.
fn find_path(mesh: &Mesh, source: NodeId, target: NodeId) -> Vec<NodeId> {
    let mut search = PathSearch::from_source(mesh, source);
    let end = search.find(|(node, _)| *node == target).map_or(source, |_| target);
    search.trace_path(end)
}

impl<'a> Selector<'a> {
    pub fn new(mesh: &'a Mesh, is_failed: &'a dyn Fn(NodeId) -> bool) -> Self {
        Self {
            mesh,
            is_failed,
            busy: BTreeSet::new(),
            center: mesh.get_anchor(ZoneId::ROOT),
            site_anchors: BTreeMap::new(),
        }
    }

    fn get_farm(&self, node: NodeId) -> &str {
        &self.mesh.get_manifest().devices[node.to_index()].group
    }

    pub fn is_lost(&self, node: NodeId) -> bool {
        !self.mesh.get_manifest().lineage.is_eligible(node)
    }

    /// Returns the path from `source` to each of the nearest devices that have not failed.
    pub fn list_candidates(&self, source: NodeId) -> Vec<(NodeId, Vec<NodeId>)> {
        let get_cost = |neighbor: &Neighbor| {
            Some(u64::from(neighbor.cost_us) << if (self.is_failed)(neighbor.node) { 10 } else { 0 })
        };
        let mut search = PathSearch::new(self.mesh, [(source, 0)], get_cost);
        let nodes: Vec<NodeId> = search
            .by_ref()
            .map(|(node, _)| node)
            .filter(|node| !(self.is_failed)(*node) && !self.is_lost(*node))
            .take(CANDIDATE_COUNT)
            .collect();
        nodes.into_iter().map(|node| (node, search.trace_path(node))).collect()
    }

    /// Adds members up to `size`. It first reaches as many farms as the committee needs, and then takes the devices that
    /// add the least to the leader's multicast tree, since every record crosses each of its links. A mesh with
    /// collecting sites prefers the leader's neighbors, and those with two routes.
    pub fn add_members(&self, shape: &Shape, members: &mut Vec<NodeId>, size: usize) {
        let candidates = self.list_candidates(*members.first().unwrap_or(&shape.anchor));
        for _ in members.len()..size {
            let paths = candidates.iter().filter(|(node, _)| members.contains(node)).map(|(_, path)| path);
            let links: BTreeSet<&[NodeId]> = paths.flat_map(|path| path.windows(2)).collect();
            let farms: BTreeSet<&str> = members.iter().map(|member| self.get_farm(*member)).collect();
            // A certificate of a computed value needs two signers with a common neighbor.
            let lacks_pair =
                shape.size != COUNCIL_SIZE && members.len() >= 3 && find_pair(self.mesh, members).is_none();
            let get_rank = |(node, path): &&(NodeId, Vec<NodeId>)| {
                let is_unpaired =
                    lacks_pair && find_pair(self.mesh, &[&members[..], &[*node]].concat()).is_none();
                let shared_count = path.windows(2).take_while(|link| links.contains(link)).count();
                let sibling_count =
                    links.iter().filter(|link| link[0] == path[shared_count] && link[0] != *node).count();
                let tree_cost = if shape.size == COUNCIL_SIZE {
                    0
                } else if self.mesh.has_collecting_sites() {
                    2 * path.len() + 3 * self.count_lacking_links(members, *node)
                } else {
                    2 * (path.len() - shared_count) + 3 * sibling_count + path.len()
                };
                let is_farm_repeated =
                    farms.len() * shape.domain_limit < shape.size && farms.contains(self.get_farm(*node));
                (is_unpaired, self.list_violations(shape, members, *node), is_farm_repeated, tree_cost)
            };
            let best = candidates
                .iter()
                .filter(|(node, _)| !members.contains(node) && !shape.others.contains(node))
                .filter(|(node, _)| shape.shard.is_none_or(|shard| self.mesh.get_node_shard(*node) == shard))
                .min_by_key(get_rank);
            members.extend(best.map(|(node, _)| *node));
        }
    }

    /// Returns how many of two short routes to `members` are lacking at `node`. With both, no single failure leaves it
    /// behind a long detour, as it would where a site straddles the only link between two farms.
    fn count_lacking_links(&self, members: &[NodeId], node: NodeId) -> usize {
        let Some(&leader) = members.first() else { return 0 };
        let link_count = members.iter().filter(|member| self.mesh.are_neighbors(**member, node)).count();
        let has_detour =
            self.mesh.are_neighbors(leader, node) && find_pair(self.mesh, &[leader, node]).is_some();
        2_usize.saturating_sub(link_count + usize::from(has_detour))
    }

    /// Returns which preferences `node` would violate as a further member, the most important first.
    pub fn list_violations(&self, shape: &Shape, members: &[NodeId], node: NodeId) -> [bool; 5] {
        let mesh = self.mesh;
        let is_full = |is_same: &dyn Fn(NodeId) -> bool| {
            members.iter().filter(|member| is_same(**member)).count() >= shape.domain_limit
        };
        [
            is_full(&|member| mesh.get_cell(member) == mesh.get_cell(node)),
            is_full(&|member| self.get_farm(member) == self.get_farm(node)),
            shape.others.iter().any(|other| self.get_farm(*other) == self.get_farm(node)),
            mesh.get_neighbors(node).len() < if members.is_empty() { 4 } else { 2 },
            self.busy.contains(&node),
        ]
    }

    /// Keeps the members of `previous` that have not failed, and adds the nearest suitable devices.
    pub fn select_committee(&mut self, shape: &Shape, previous: &[NodeId]) -> Committee {
        let mesh = self.mesh;
        if mesh.get_node_count() <= COUNCIL_SIZE {
            let nearest: Vec<NodeId> = PathSearch::from_source(mesh, shape.anchor)
                .map(|(node, _)| node)
                .filter(|node| !self.is_lost(*node))
                .collect();
            return Committee::new(nearest);
        }
        let mut members: Vec<NodeId> =
            previous.iter().copied().filter(|node| !(self.is_failed)(*node)).collect();
        // The first member is near the anchor, and the others are near the first.
        for size in [1, shape.size] {
            if members.len() < size {
                self.add_members(shape, &mut members, size);
            }
        }
        // A failed member is better than a smaller quorum, which would tolerate fewer corrupt members.
        let failed = previous.iter().copied().filter(|node| (self.is_failed)(*node));
        members.extend(failed.take(shape.size.saturating_sub(members.len())));
        if mesh.get_regions().len() > 1 {
            self.busy.extend(&members);
        }
        Committee::new(members)
    }

    /// Returns the device around which a computing site of `region` lies: near the center, toward the region, and in
    /// none of the farms of `others`.
    fn find_computing_anchor(&self, region: ZoneId, others: &[NodeId]) -> NodeId {
        let (center, anchor) = (self.mesh.get_anchor(ZoneId::ROOT), self.mesh.get_anchor(region));
        let path = find_path(self.mesh, center, anchor);
        let nearest = PathSearch::from_source(self.mesh, path[COMPUTING_SITE_HOPS.min(path.len() - 1)]);
        let is_suitable = |node: &NodeId| {
            !(self.is_failed)(*node)
                && others.iter().all(|other| self.get_farm(*other) != self.get_farm(*node))
        };
        nearest.map(|(node, _)| node).find(is_suitable).unwrap_or(center)
    }

    /// Selects the site with `index` of `region`, apart from the other `sites`.
    pub fn select_site(&mut self, region: ZoneId, sites: &Sites, index: usize) -> Committee {
        let previous = sites.0.get(index).map_or(&[][..], |site| &site.members);
        let others =
            Vec::from_iter(sites.list_members().into_iter().filter(|member| !previous.contains(member)));
        let mesh = self.mesh;
        let anchor = match mesh.get_zone(region).site.get(index) {
            _ if let Some(anchor) = self.site_anchors.get(&(region, index)) => *anchor,
            Some(anchor) if index == 0 || mesh.has_collecting_sites() => *anchor,
            _ => self.find_computing_anchor(region, &others),
        };
        self.select_committee(&Shape::new(anchor, get_site_size(mesh), others), previous)
    }

    /// Selects the planned collecting site of `shard`, which may extend into an adjacent shard.
    pub fn select_collecting_site(&mut self, shard: ZoneId) -> Committee {
        let shape = Shape::new(self.mesh.get_anchor(shard), get_site_size(self.mesh), Vec::new());
        self.select_committee(&shape, &[])
    }

    /// Selects a root committee outside the farms of `others`, so that no farm holds all of them.
    pub fn select_root(&mut self, others: &[Committee], previous: &[NodeId]) -> Committee {
        let center = self.center;
        let others = Vec::from_iter(others.iter().flat_map(|other| &other.members).copied());
        let is_apart =
            |node: &NodeId| others.iter().all(|other| self.get_farm(*other) != self.get_farm(*node));
        let anchor =
            self.list_candidates(center).into_iter().map(|(node, _)| node).find(is_apart).unwrap_or(center);
        self.select_committee(&Shape::new(anchor, get_root_size(self.mesh), others), previous)
    }
}
