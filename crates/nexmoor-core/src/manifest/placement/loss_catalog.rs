//! Collects the losses that a mesh is to survive: farms, sites and vertex cuts of up to five devices.
//!
//! Unlike the search in `cuts`, it pushes each cut outward as far as it goes, so that the cut also constrains the devices
//! that are not members yet, and it combines cuts. Only the planner runs it.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec;
use alloc::vec::Vec;

use super::cuts::{Exposure, LiveGraph, MAX_SEARCH_NODE_COUNT, Paths, TOLERATED_LOSS_COUNT};
use crate::NodeId;

/// For each search, the percentage of the devices, nearest first, within which it looks for cuts.
const SEARCH_PERCENTS: [usize; 3] = [34, 55, 80];
/// Further searches find oblong areas. Each leaves out the devices toward one of this many landmarks.
const LANDMARK_COUNT: usize = 6;
/// The percentage of the devices that those searches include.
const LANDMARK_SEARCH_PERCENT: usize = 40;
/// The most combinations of cuts that one measurement evaluates.
const MAX_COMBINATION_COUNT: usize = 5000;

/// Given which members stay connected, returns how many more must fail to disable their committees.
pub(super) type Margin<'a> = dyn Fn(&[NodeId]) -> usize + 'a;

/// The effect of some failed devices that leave a `quorum` connected.
pub(super) struct Loss {
    /// The failed devices and those behind them, in order.
    pub disconnected: Vec<NodeId>,
    /// How many more devices the `quorum` can spare.
    pub spare_count: usize,
}

pub(super) struct LossCatalog<'a> {
    graph: &'a LiveGraph<'a>,
    /// The loss of each farm and site.
    pub domains: Vec<Loss>,
    /// The loss of each evaluated cut, or `None` if it leaves no `quorum`.
    pub cuts: BTreeMap<Vec<NodeId>, Option<Loss>>,
    /// The devices around which the cuts have been searched, and whose farms are in `domains`.
    starts: BTreeSet<NodeId>,
    farms: BTreeSet<&'a str>,
}

impl<'a> LossCatalog<'a> {
    pub fn new(graph: &'a LiveGraph<'a>) -> Self {
        Self {
            graph,
            domains: Vec::new(),
            cuts: BTreeMap::new(),
            starts: BTreeSet::new(),
            farms: BTreeSet::new(),
        }
    }

    fn evaluate_loss(&self, failed: impl IntoIterator<Item = NodeId>) -> Option<Loss> {
        let (is_connected, spare_count) = self.graph.find_survivors(failed)?;
        let disconnected =
            self.graph.mesh.get_nodes().filter(|node| !is_connected[node.to_index()]).collect();
        Some(Loss { disconnected, spare_count })
    }

    /// Adds the loss of all of `failed`, however many they are.
    pub fn add_domain(&mut self, failed: impl IntoIterator<Item = NodeId>) {
        let loss = self.evaluate_loss(failed);
        self.domains.extend(loss);
    }

    /// Adds the loss of the farm of `node`.
    pub fn add_farm(&mut self, node: NodeId) {
        let mesh = self.graph.mesh;
        let get_farm = |node: NodeId| mesh.get_manifest().devices[node.to_index()].group.as_str();
        if self.farms.insert(get_farm(node)) {
            self.add_domain(mesh.get_nodes().filter(|other| get_farm(*other) == get_farm(node)));
        }
    }

    fn add_cut(&mut self, cut: &[NodeId]) -> Option<&Loss> {
        if !self.cuts.contains_key(cut) {
            self.cuts.insert(cut.into(), self.evaluate_loss(cut.iter().copied()));
        }
        self.cuts[cut].as_ref()
    }

    /// Adds the cuts around `start`, and its farm.
    fn add_start(&mut self, start: NodeId) {
        if !self.starts.insert(start) {
            return;
        }
        self.add_farm(start);
        let nearest = self.graph.list_nearest(start, MAX_SEARCH_NODE_COUNT);
        let mut areas =
            Vec::from(SEARCH_PERCENTS.map(|percent| nearest[..nearest.len() * percent / 100].to_vec()));
        for landmark in
            nearest.iter().rev().step_by(nearest.len() / (2 * LANDMARK_COUNT) + 1).take(LANDMARK_COUNT)
        {
            let mut ranks = vec![nearest.len(); self.graph.mesh.get_node_count()];
            let around_landmark = self.graph.list_nearest(*landmark, nearest.len());
            around_landmark.iter().enumerate().for_each(|(rank, node)| ranks[node.to_index()] = rank);
            let get_key =
                |(rank, node): (usize, &NodeId)| (rank + nearest.len() - ranks[node.to_index()], *node);
            let area = crate::ids::collect_unique_ids(nearest.iter().enumerate().map(get_key)).into_iter();
            areas.push(
                area.take(nearest.len() * LANDMARK_SEARCH_PERCENT / 100).map(|(_, node)| node).collect(),
            );
        }
        for area in areas.iter().filter(|area| area.contains(&start)) {
            self.add_outer_cuts(Paths::new(self.graph, area), vec![start], 0, &mut BTreeSet::new());
        }
    }

    /// Adds the smallest cuts around `sources`, from which `paths` has `path_count` paths, and then each larger cut that
    /// has one of the outermost cut's devices behind it. `visited` has the outermost cuts so far.
    fn add_outer_cuts(
        &mut self,
        mut paths: Paths<'_, '_>,
        mut sources: Vec<NodeId>,
        mut path_count: usize,
        visited: &mut BTreeSet<Vec<NodeId>>,
    ) {
        let innermost = loop {
            match paths.add_path(&sources, true) {
                Ok(()) if path_count == TOLERATED_LOSS_COUNT => return,
                Ok(()) => path_count += 1,
                Err(cut) => break cut,
            }
        };
        // A device that becomes a source without a further path moves the cut outward at the same size.
        let push_outward = |cut: &Vec<NodeId>| {
            let (node, next) = cut.iter().find_map(|node| {
                Some((*node, paths.clone().add_path(&[&sources[..], &[*node]].concat(), true).err()?))
            })?;
            sources.push(node);
            Some(next)
        };
        let chain = Vec::from_iter(core::iter::successors(Some(innermost), push_outward));
        // A search for the last cut that leaves a `quorum` also adds the cuts that it evaluates.
        for spare_count in [0, TOLERATED_LOSS_COUNT - path_count] {
            let _ = chain.partition_point(|cut| {
                self.add_cut(cut).is_some_and(|loss| {
                    loss.spare_count >= spare_count && loss.disconnected.binary_search(&sources[0]).is_ok()
                })
            });
        }
        let outermost = &chain[chain.len() - 1];
        if path_count < TOLERATED_LOSS_COUNT && visited.insert(outermost.clone()) {
            for node in outermost {
                self.add_outer_cuts(paths.clone(), [&sources[..], &[*node]].concat(), path_count, visited);
            }
        }
    }

    /// Returns the exposure of `members`, of which there are at most 128. It adds the cuts around `starts`, and the worst
    /// combination of cuts.
    pub fn measure_exposure(
        &mut self,
        members: &[NodeId],
        starts: &[NodeId],
        margin: &Margin<'_>,
    ) -> Exposure {
        for start in starts {
            self.add_start(*start);
            for cut in self.graph.list_shared_cuts(*start, members) {
                self.add_cut(&cut);
            }
        }
        let get_mask = |loss: &Loss| {
            let bits =
                members.iter().map(|member| u128::from(loss.disconnected.binary_search(member).is_ok()));
            bits.rev().fold(0, |mask, bit| mask << 1 | bit)
        };
        let mut margins = BTreeMap::new();
        let mut get_margin = |mask: u128| {
            let connected = members.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 0);
            *margins.entry(mask).or_insert_with(|| margin(&Vec::from_iter(connected.map(|(_, node)| *node))))
        };
        let depends_on_farm = self.domains.iter().any(|loss| get_margin(get_mask(loss)) == 0);
        let Some(total_spare_count) = self.evaluate_loss([]).map(|loss| loss.spare_count) else {
            return Exposure::default();
        };
        // Of the cuts that take the same members, only the one with the fewest devices in and behind it counts.
        let mut parts = BTreeMap::new();
        for (cut, loss) in self.cuts.iter().filter_map(|(cut, loss)| Some((cut, loss.as_ref()?))) {
            let (mask, part) = (get_mask(loss), (total_spare_count - loss.spare_count, &cut[..]));
            if mask.count_ones() as usize >= cut.len().max(2) {
                let best = parts.entry((cut.len(), mask)).or_insert(part);
                *best = part.min(*best);
            }
        }
        let mut worst = (TOLERATED_LOSS_COUNT + 1, Vec::new());
        let mut combinations = vec![(0, 0, Vec::<NodeId>::new())];
        let mut known_masks = BTreeSet::new();
        let mut index = 0;
        while let Some((mask, disconnected_count, cut)) = combinations.get(index).cloned() {
            let further_count = get_margin(mask);
            if disconnected_count + further_count <= total_spare_count {
                worst = worst.min((cut.len() + further_count, cut.clone()));
            }
            for ((_, part_mask), (part_count, part)) in
                parts.iter().filter(|((_, part), _)| part & !mask != 0)
            {
                let size = cut.len() + part.iter().filter(|node| !cut.contains(node)).count();
                if size < worst.0
                    && disconnected_count + part_count <= total_spare_count
                    && combinations.len() < MAX_COMBINATION_COUNT
                    && known_masks.insert((size, mask | part_mask))
                {
                    let union = crate::ids::collect_unique_ids(cut.iter().chain(*part).copied());
                    combinations.push((mask | part_mask, disconnected_count + part_count, union));
                }
            }
            index += 1;
        }
        self.add_cut(&worst.1);
        Exposure { depends_on_farm, shortfall: TOLERATED_LOSS_COUNT + 1 - worst.0 }
    }
}
