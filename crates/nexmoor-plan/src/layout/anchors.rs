//! Chooses the anchors of a mesh with collecting sites, around which the core selects each committee.
//!
//! A site waits for its farthest source and then sends to its parent, so it lies where the sum of both delays is least.
//! The first delay counts for more, since a site receives more than it sends. `journal/decisions/site-placement.md` has the
//! measurements. In a mesh of many regions, the sites then move to where their flows share [few relays](super::relay_loads).

use std::collections::{BTreeMap, BTreeSet};

use nexmoor_core::manifest::{Medium, PathSearch};
use nexmoor_core::{Mesh, NodeId, ZoneId};

use super::relay_loads::{Flow, RelayLoads};

/// How many mutually distant devices stand for the edge of a zone.
const LANDMARK_COUNT: usize = 8;
/// The other members of a site. Each one that an anchor's neighbors cannot supply costs it [`LACKING_MEMBER_HOPS`].
const OTHER_MEMBER_COUNT: usize = 4;
const LACKING_MEMBER_HOPS: f64 = 4.0;
/// How many of the most central devices are compared as the root's anchor.
const ROOT_CANDIDATE_COUNT: usize = 300;
const COUNCIL_QUORUM: usize = 11;
const MAX_COUNCIL_MEMBERS_PER_FARM: usize = 4;
const COUNCIL_CANDIDATE_COUNT: usize = 250;

/// The weight of the delay to the parent, for a collecting site and for a region's first and second site.
const COLLECTING_SITE_PULL: f64 = 0.6;
const FIRST_SITE_PULL: f64 = 0.6;
const SECOND_SITE_PULL: f64 = 0.7;
/// The weight of the mean delay of a shard's records, which together are ten times as long as its batches.
const MEAN_DELAY_WEIGHT: f64 = 3.0;
/// The hops that a collecting anchor pays if one of its links carries all records.
const BUSIEST_LINK_HOPS: f64 = 8.0;
/// The hops that an anchor pays for each attempt that a frame on one of its links needs on average.
const HOPS_PER_ATTEMPT: f64 = 20.0;
/// The weight of the delay from the root to the council's quorum.
const COUNCIL_WEIGHT: f64 = 1.5;
/// An anchor pays [`PENALTY_PER_HOP`] for each hop by which it is nearer than this to an earlier one.
const PENALTY_RANGE_HOPS: u64 = 4;
const PENALTY_PER_HOP: f64 = 1.5;
/// The flows of fewer regions reach the root from different sides.
const MIN_CONTENDING_REGION_COUNT: usize = 3;
/// How often each region's sites are selected again, given the flows of all others.
const CONTENTION_PASS_COUNT: usize = 2;
/// How many of the candidates with the least delay are compared by their flows.
const CONTENTION_CANDIDATE_COUNT: usize = 100;
/// The hops that a storing anchor pays for each unit of [`RelayLoads::compute_added_contention`].
const HOPS_PER_CONTENTION: f64 = 0.03;

/// Returns the delay in microseconds from `source` to each device that is no farther than the last of `targets`.
fn compute_delays(mesh: &Mesh, source: NodeId, targets: &BTreeSet<NodeId>) -> BTreeMap<NodeId, u64> {
    let mut remaining_count = targets.len();
    let is_needed = |(node, _): &(NodeId, u64)| {
        let is_needed = remaining_count > 0;
        remaining_count -= usize::from(targets.contains(node));
        is_needed
    };
    PathSearch::from_source(mesh, source).take_while(is_needed).collect()
}

/// Returns for the devices in and around `zone` a lower bound on the delay to its farthest device.
pub(super) fn estimate_eccentricities(mesh: &Mesh, zone: ZoneId) -> BTreeMap<NodeId, u64> {
    let nodes = BTreeSet::from_iter(mesh.get_zone_nodes(zone).iter().copied());
    let mut nearest = compute_delays(mesh, mesh.get_zone_nodes(zone)[0], &nodes);
    let mut farthest = nearest.clone();
    for _ in 0..LANDMARK_COUNT {
        let Some(landmark) = nodes.iter().max_by_key(|node| nearest.get(node)) else { break };
        let delays = compute_delays(mesh, *landmark, &nodes);
        nearest.retain(|node, least| delays.get(node).map(|delay| *least = (*least).min(*delay)).is_some());
        farthest.retain(|node, most| delays.get(node).map(|delay| *most = (*most).max(*delay)).is_some());
    }
    farthest
}

/// Returns the delay from `anchor` to the farthest member of the nearest quorum of a council around it.
fn estimate_quorum_delay(mesh: &Mesh, anchor: NodeId) -> u64 {
    let mut member_counts = BTreeMap::new();
    let is_member = |(node, _): &(NodeId, u64)| {
        let count = member_counts.entry(&mesh.get_manifest().devices[node.to_index()].group).or_insert(0);
        *count += 1;
        *count <= MAX_COUNCIL_MEMBERS_PER_FARM
    };
    let nearest = Vec::from_iter(PathSearch::from_source(mesh, anchor).take(COUNCIL_CANDIDATE_COUNT));
    let farthest =
        nearest.iter().copied().filter(is_member).nth(COUNCIL_QUORUM - 1).or(nearest.last().copied());
    farthest.map_or(0, |(_, delay)| delay)
}

/// Returns the size of the largest group of neighbors of `node` that short routes connect without it. A site around the
/// end of a link between two farms would fall apart with its leader.
fn count_connected_neighbors(mesh: &Mesh, node: NodeId) -> usize {
    let list_others =
        |of: NodeId| mesh.get_neighbors(of).iter().map(|next| next.node).filter(move |next| *next != node);
    let are_near = |a: NodeId, b: NodeId| list_others(a).any(|next| next == b || mesh.are_neighbors(next, b));
    let (mut remaining, mut max_count) = (Vec::from_iter(list_others(node)), 0);
    while let Some(first) = remaining.pop() {
        let (mut group, mut index) = (vec![first], 0);
        while let Some(&member) = group.get(index) {
            group.extend(remaining.extract_if(.., |other| are_near(member, *other)));
            index += 1;
        }
        max_count = max_count.max(group.len());
    }
    max_count
}

/// Returns the hops that an anchor at `node` pays for the members that its neighbors cannot supply.
pub(super) fn compute_lacking_hops(mesh: &Mesh, node: NodeId) -> f64 {
    LACKING_MEMBER_HOPS * OTHER_MEMBER_COUNT.saturating_sub(count_connected_neighbors(mesh, node)) as f64
}

/// Returns the hops that an anchor at `node` pays for the loss of its links. A leader's frames and their acknowledgments
/// occupy its radio for every attempt, and the collisions among its neighbors grow with the square of that time.
fn compute_loss_hops(mesh: &Mesh, node: NodeId) -> f64 {
    let neighbors = mesh.get_neighbors(node);
    let losses = neighbors.iter().map(|neighbor| mesh.get_manifest().get_link(neighbor.link_index).loss);
    let attempt_count: f64 = losses.map(|loss| libm::pow(1.0 - f64::from(loss).min(0.9), -2.0)).sum();
    HOPS_PER_ATTEMPT * attempt_count / neighbors.len().max(1) as f64
}

struct AnchorSearch<'a> {
    mesh: &'a Mesh,
    hop_us: f64,
    /// For each device, the hops that an anchor there pays for sharing the air with earlier ones.
    penalties: Vec<f64>,
    /// The flows of the selected sites, once those count.
    loads: Option<RelayLoads<'a>>,
}

impl AnchorSearch<'_> {
    /// Returns the key by which a candidate with its delay in microseconds is ranked.
    fn compute_rank(&self, (node, delay_us): (NodeId, f64)) -> (u64, NodeId) {
        let hop_count = self.penalties[node.to_index()]
            + compute_lacking_hops(self.mesh, node)
            + compute_loss_hops(self.mesh, node);
        ((delay_us + hop_count * self.hop_us) as u64, node)
    }

    /// Adds the penalties around `anchor` times `sign`, which is -1 to remove them.
    fn add_penalties(&mut self, anchor: NodeId, sign: f64) {
        let nearby = PathSearch::new(self.mesh, [(anchor, 0)], |_| Some(1));
        for (node, hop_count) in nearby.take_while(|(_, hop_count)| *hop_count < PENALTY_RANGE_HOPS) {
            self.penalties[node.to_index()] +=
                sign * PENALTY_PER_HOP * (PENALTY_RANGE_HOPS - hop_count) as f64;
        }
    }

    /// Returns the candidate with the least delay in microseconds and the least penalty, and penalizes its surroundings.
    fn select_anchor(&mut self, candidates: impl Iterator<Item = (NodeId, f64)>) -> Option<NodeId> {
        let (_, anchor) = candidates.map(|candidate| self.compute_rank(candidate)).min()?;
        self.add_penalties(anchor, 1.0);
        Some(anchor)
    }

    /// As [`Self::select_anchor`]. With [`Self::loads`], each candidate also pays for the flows that `list_flows` returns for it.
    fn select_storing_anchor(
        &mut self,
        candidates: impl Iterator<Item = (NodeId, f64)>,
        list_flows: impl Fn(&RelayLoads<'_>, NodeId) -> Vec<Flow>,
    ) -> Option<NodeId> {
        let mut candidates = Vec::from_iter(candidates);
        if let Some(loads) = &self.loads {
            candidates.sort_by_cached_key(|candidate| self.compute_rank(*candidate));
            candidates.truncate(CONTENTION_CANDIDATE_COUNT);
            for (node, delay_us) in &mut candidates {
                let contention = loads.compute_added_contention(&list_flows(loads, *node));
                *delay_us += HOPS_PER_CONTENTION * self.hop_us * contention;
            }
        }
        self.select_anchor(candidates.into_iter())
    }

    /// Returns the anchor of the root and the council. A round crosses the mesh's radius twice, and the council's four times.
    fn select_root(&mut self) -> NodeId {
        let mesh = self.mesh;
        let mut candidates = Vec::from_iter(estimate_eccentricities(mesh, ZoneId::ROOT));
        candidates.sort_by_key(|(_, eccentricity)| *eccentricity);
        let add_council = |(node, eccentricity): (NodeId, u64)| {
            (node, eccentricity as f64 + COUNCIL_WEIGHT * estimate_quorum_delay(mesh, node) as f64)
        };
        self.select_anchor(candidates.into_iter().take(ROOT_CANDIDATE_COUNT).map(add_council))
            .unwrap_or_default()
    }

    /// Returns the anchor of the first site of `region`, which sends to the `root`.
    fn select_first_anchor(&mut self, region: ZoneId, root: NodeId) -> NodeId {
        let eccentricities = estimate_eccentricities(self.mesh, region);
        let candidates = eccentricities.keys().copied().collect();
        let delays = compute_delays(self.mesh, root, &candidates);
        let add_root = |(node, eccentricity): (NodeId, u64)| {
            (node, eccentricity as f64 + FIRST_SITE_PULL * delays[&node] as f64)
        };
        let candidates = eccentricities.into_iter().map(add_root);
        self.select_storing_anchor(candidates, |loads, node| loads.predict_region_flows(region, node))
            .unwrap_or_default()
    }

    /// Returns the anchor of the collecting site of `shard`, which sends to `parent`. It is a device of that shard, since the
    /// signed records would jam the few links to another.
    fn select_collecting_anchor(&mut self, shard: ZoneId, parent: NodeId) -> NodeId {
        let (mesh, hop_us) = (self.mesh, self.hop_us);
        let nodes = BTreeSet::from_iter(mesh.get_zone_nodes(shard).iter().copied());
        let to_parent = compute_delays(mesh, parent, &nodes);
        let compute_cost = |anchor: &NodeId| {
            let mut search = PathSearch::from_source(mesh, *anchor);
            let reached = search.by_ref().filter(|(node, _)| nodes.contains(node)).take(nodes.len());
            let (sources, delays): (Vec<NodeId>, Vec<u64>) = reached.unzip();
            let mut record_counts = BTreeMap::<NodeId, usize>::new();
            for relay in sources.iter().filter_map(|source| search.trace_path(*source).get(1).copied()) {
                *record_counts.entry(relay).or_default() += 1;
            }
            let busiest_count = record_counts.into_values().max().unwrap_or(0);
            let cost = delays.last().copied().unwrap_or(0) as f64
                + MEAN_DELAY_WEIGHT * delays.iter().sum::<u64>() as f64 / nodes.len() as f64
                + BUSIEST_LINK_HOPS * hop_us * busiest_count as f64 / nodes.len() as f64
                + COLLECTING_SITE_PULL * to_parent[anchor] as f64;
            (*anchor, cost)
        };
        self.select_anchor(nodes.iter().map(compute_cost)).unwrap_or_default()
    }

    /// Returns the anchor of a region's second site, on the way from its `first` to the `root`, but in another farm.
    fn select_second_anchor(&mut self, first: NodeId, root: NodeId) -> Option<NodeId> {
        let mesh = self.mesh;
        let get_farm = |node: NodeId| &mesh.get_manifest().devices[node.to_index()].group;
        let list_nearby = |node| {
            PathSearch::new(mesh, [(node, 0)], |_| Some(1)).take_while(|(_, hop_count)| *hop_count <= 2)
        };
        let farms = BTreeSet::from_iter(list_nearby(first).map(|(node, _)| get_farm(node)));
        let from_first = compute_delays(mesh, first, &BTreeSet::from([root]));
        let from_root = compute_delays(mesh, root, &from_first.keys().copied().collect());
        let is_apart = |node: NodeId| list_nearby(node).all(|(node, _)| !farms.contains(get_farm(node)));
        let candidates = from_first.into_iter().filter(|(node, _)| is_apart(*node));
        self.select_storing_anchor(
            candidates.map(|(node, delay)| (node, delay as f64 + SECOND_SITE_PULL * from_root[&node] as f64)),
            |loads, node| loads.list_second_site_flows(first, node),
        )
    }

    /// Adds the flows of `region` whose last site has the last of `anchors`, times `sign`.
    fn add_site_flows(&mut self, region: ZoneId, anchors: &[NodeId], sign: f64) {
        let Some(loads) = &mut self.loads else { return };
        let flows = match *anchors {
            [first] => loads.list_first_site_flows(region, first),
            [first, second] => loads.list_second_site_flows(first, second),
            _ => Vec::new(),
        };
        loads.add_flows(&flows, sign);
    }

    /// Adds all flows of `region` with its sites at `anchors`, times `sign`.
    fn add_region_flows(&mut self, region: ZoneId, anchors: &[NodeId], sign: f64) {
        (1..=anchors.len()).for_each(|count| self.add_site_flows(region, &anchors[..count], sign));
    }

    /// Returns the anchors of the first two sites of `region`.
    fn select_region_anchors(&mut self, region: ZoneId, root: NodeId) -> Vec<NodeId> {
        let first = self.select_first_anchor(region, root);
        self.add_site_flows(region, &[first], 1.0);
        let Some(second) = self.select_second_anchor(first, root) else { return vec![first] };
        self.add_site_flows(region, &[first, second], 1.0);
        vec![first, second]
    }

    /// Selects the anchors of each region again, with regard to the flows of the others.
    fn reduce_contention(&mut self, root: NodeId, anchors: &mut BTreeMap<ZoneId, Vec<NodeId>>) {
        let mesh = self.mesh;
        let find_center = |shard: &ZoneId| {
            let nodes = estimate_eccentricities(mesh, *shard).into_iter();
            let center =
                nodes.filter(|(node, _)| mesh.is_in_zone(*node, *shard)).min_by_key(|(_, delay)| *delay);
            Some((*shard, center?.0))
        };
        self.loads =
            Some(RelayLoads::new(mesh, root, mesh.get_shards().iter().filter_map(find_center).collect()));
        mesh.get_regions().iter().for_each(|region| self.add_region_flows(*region, &anchors[region], 1.0));
        for &region in (0..CONTENTION_PASS_COUNT).flat_map(|_| mesh.get_regions()) {
            self.add_region_flows(region, &anchors[&region], -1.0);
            anchors[&region].iter().for_each(|anchor| self.add_penalties(*anchor, -1.0));
            anchors.insert(region, self.select_region_anchors(region, root));
        }
    }
}

/// Returns the anchor of the root and of each shard, and those of the first two sites of each region.
pub(super) fn choose_anchors(mesh: &Mesh, hop_us: f64) -> BTreeMap<ZoneId, Vec<NodeId>> {
    let mut search = AnchorSearch { mesh, hop_us, penalties: vec![0.0; mesh.get_node_count()], loads: None };
    let root = search.select_root();
    let mut anchors = BTreeMap::from([(ZoneId::ROOT, vec![root])]);
    for &region in mesh.get_regions().iter().filter(|region| **region != ZoneId::ROOT) {
        anchors.insert(region, search.select_region_anchors(region, root));
    }
    if mesh.get_regions().len() >= MIN_CONTENDING_REGION_COUNT
        && mesh.get_manifest().radio.medium != Medium::Ideal
    {
        search.reduce_contention(root, &mut anchors);
    }
    for &shard in mesh.get_shards().iter().filter(|shard| mesh.find_region_index(**shard).is_none()) {
        let parent = anchors[&mesh.get_shard_region(shard)][0];
        anchors.insert(shard, vec![search.select_collecting_anchor(shard, parent)]);
    }
    anchors
}
