//! Selects the members of committees. It is a pure function of the manifest and of the devices to avoid, so every
//! signer of a proposal arrives at the same configuration.
//!
//! A committee is as compact as it can be while no farm holds more members than it can spare.

use alloc::collections::BTreeSet;
use alloc::vec;
use alloc::vec::Vec;

use super::{Committee, Configuration, PathSearch, Term};
use crate::{Mesh, NodeId, Round, ZoneId};

/// In a mesh of up to this many devices, every device is a member of every committee.
const COUNCIL_SIZE: usize = 16;
const ROOT_SIZE: usize = 7;
const ROOT_COUNT: usize = 2;
/// Each change of the council lengthens the chain that devices store, so it waits for this many failed members.
const COUNCIL_REPAIR_THRESHOLD: usize = 2;
/// How many of the nearest devices are considered as members.
const CANDIDATE_COUNT: usize = 250;

/// What a committee should look like.
struct Shape {
    anchor: NodeId,
    size: usize,
    /// The most members in one farm, and in one cell.
    domain_limit: usize,
    /// The zone whose inputs it holds. Members from inside would lose their own inputs together with their replicas.
    region: Option<ZoneId>,
}

struct Placement<'a> {
    mesh: &'a Mesh,
    is_failed: &'a dyn Fn(NodeId) -> bool,
    /// The members of other committees, which are avoided to spread the load and the risk.
    busy: Vec<NodeId>,
}

impl Placement<'_> {
    fn get_farm(&self, node: NodeId) -> &str {
        &self.mesh.get_manifest().devices[node.to_index()].group
    }

    fn is_lost(&self, node: NodeId) -> bool {
        self.mesh.get_manifest().lineage.lost.contains(node)
    }

    /// Returns the path from `source` to each of the nearest devices that have not failed.
    fn list_candidates(&self, source: NodeId) -> Vec<(NodeId, Vec<NodeId>)> {
        let get_cost = |neighbor: &super::Neighbor| {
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
    /// add the least to the leader's multicast tree, since every record crosses each of its links.
    fn add_members(&self, shape: &Shape, members: &mut Vec<NodeId>, size: usize) {
        let candidates = self.list_candidates(*members.first().unwrap_or(&shape.anchor));
        for _ in members.len()..size {
            let paths = candidates.iter().filter(|(node, _)| members.contains(node)).map(|(_, path)| path);
            let links: BTreeSet<&[NodeId]> = paths.flat_map(|path| path.windows(2)).collect();
            let farms: BTreeSet<&str> = members.iter().map(|member| self.get_farm(*member)).collect();
            let get_rank = |(node, path): &&(NodeId, Vec<NodeId>)| {
                let shared_count = path.windows(2).take_while(|link| links.contains(link)).count();
                let sibling_count =
                    links.iter().filter(|link| link[0] == path[shared_count] && link[0] != *node).count();
                let tree_cost = if shape.size == COUNCIL_SIZE {
                    0
                } else {
                    2 * (path.len() - shared_count) + 3 * sibling_count + path.len()
                };
                let is_farm_repeated =
                    farms.len() * shape.domain_limit < shape.size && farms.contains(self.get_farm(*node));
                (self.list_violations(shape, members, *node), is_farm_repeated, tree_cost)
            };
            let best = candidates.iter().filter(|(node, _)| !members.contains(node)).min_by_key(get_rank);
            members.extend(best.map(|(node, _)| *node));
        }
    }

    /// Returns which preferences `node` would violate as a further member, the most important first.
    fn list_violations(&self, shape: &Shape, members: &[NodeId], node: NodeId) -> [bool; 5] {
        let mesh = self.mesh;
        let is_full = |is_same: &dyn Fn(NodeId) -> bool| {
            members.iter().filter(|member| is_same(**member)).count() >= shape.domain_limit
        };
        [
            is_full(&|member| mesh.get_cell(member) == mesh.get_cell(node)),
            is_full(&|member| self.get_farm(member) == self.get_farm(node)),
            shape.region.is_some_and(|region| mesh.is_in_zone(node, region)),
            mesh.get_neighbors(node).len() < if members.is_empty() { 4 } else { 2 },
            self.busy.contains(&node),
        ]
    }

    /// Keeps the members of `previous` that have not failed, and adds the nearest suitable devices.
    fn select_committee(&mut self, shape: &Shape, previous: &[NodeId]) -> Committee {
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

    fn select_replicas(&mut self, region: ZoneId, anchor: NodeId, previous: &[NodeId]) -> Committee {
        let size = self.mesh.get_policy().get_replica_count();
        self.select_committee(
            &Shape { anchor, size, domain_limit: (size / 3).max(2), region: Some(region) },
            previous,
        )
    }

    /// Selects a root committee outside the farms of `others`, so that no farm holds all of them.
    fn select_root(&mut self, others: &[Committee], previous: &[NodeId]) -> Committee {
        let center = self.mesh.get_anchor(ZoneId::ROOT);
        let is_apart = |node: &NodeId| {
            others
                .iter()
                .flat_map(|other| &other.members)
                .all(|other| self.get_farm(*other) != self.get_farm(*node))
        };
        let anchor =
            self.list_candidates(center).into_iter().map(|(node, _)| node).find(is_apart).unwrap_or(center);
        self.busy.extend(others.iter().flat_map(|other| &other.members));
        self.select_committee(
            &Shape { anchor, size: ROOT_SIZE, domain_limit: ROOT_SIZE, region: None },
            previous,
        )
    }

    fn select_council(&mut self, previous: &[NodeId]) -> Committee {
        let anchor = self.mesh.get_anchor(ZoneId::ROOT);
        self.select_committee(
            &Shape { anchor, size: COUNCIL_SIZE, domain_limit: COUNCIL_SIZE / 4, region: None },
            previous,
        )
    }
}

impl Committee {
    /// Returns the replicas that `region` would have around `anchor`, if there were no other committee.
    pub fn select_replicas(mesh: &Mesh, region: ZoneId, anchor: NodeId) -> Self {
        Placement { mesh, is_failed: &|_| false, busy: Vec::new() }.select_replicas(region, anchor, &[])
    }
}

impl Configuration {
    /// Returns the first configuration of `mesh`.
    pub(super) fn plan_committees(mesh: &Mesh) -> Self {
        let mut placement = Placement { mesh, is_failed: &|_| false, busy: Vec::new() };
        let mut roots = vec![placement.select_root(&[], &[])];
        let first_round = mesh.get_base_round().get_next();
        let plan_terms = |region: &ZoneId| {
            vec![Term {
                first_round,
                committee: placement.select_replicas(*region, mesh.get_anchor(*region), &[]),
            }]
        };
        let regions = mesh.get_regions().iter().map(plan_terms).collect();
        while roots.len() < ROOT_COUNT && mesh.get_node_count() > COUNCIL_SIZE {
            roots.push(placement.select_root(&roots, &[]));
        }
        Self { council: placement.select_council(&[]), roots, regions }
    }

    /// Returns the configuration from `first_round` on, in which other devices replace the failed members.
    ///
    /// A region gets a new term if its members change or `needs_term` holds for it. `is_established` says that a
    /// decided round has read every current term, so that new terms need no earlier ones.
    pub fn replace_members(
        &self,
        mesh: &Mesh,
        first_round: Round,
        is_failed: &dyn Fn(NodeId) -> bool,
        needs_term: &dyn Fn(ZoneId, &Term) -> bool,
        is_established: &dyn Fn(&Term) -> bool,
    ) -> Self {
        let committees =
            self.regions.iter().map(|terms| &terms[0].committee).chain(&self.roots).chain([&self.council]);
        let busy = committees.flat_map(|committee| &committee.members).copied();
        let busy = busy.filter(|_| mesh.get_regions().len() > 1).collect();
        let (mut placement, mut next) = (Placement { mesh, is_failed, busy }, self.clone());
        for root in &mut next.roots {
            *root = placement.select_root(&[], &root.members);
        }
        for (region, terms) in mesh.get_regions().iter().zip(&mut next.regions) {
            let committee =
                placement.select_replicas(*region, mesh.get_anchor(*region), &terms[0].committee.members);
            if committee != terms[0].committee || needs_term(*region, &terms[0]) {
                terms.insert(0, Term { first_round, committee });
            }
        }
        let count_failed =
            |council: &Committee| council.members.iter().filter(|member| is_failed(**member)).count();
        let planned = &mesh.get_first_configuration().council;
        if count_failed(planned) == 0 {
            next.council = planned.clone();
        } else if count_failed(&self.council) >= COUNCIL_REPAIR_THRESHOLD {
            next.council = placement.select_council(&self.council.members);
        }
        if next != *self {
            for terms in &mut next.regions {
                let position =
                    terms.iter().position(|term| term.first_round < first_round && is_established(term));
                terms.truncate(position.map_or(usize::MAX, |index| index + 1));
            }
        }
        next
    }
}
