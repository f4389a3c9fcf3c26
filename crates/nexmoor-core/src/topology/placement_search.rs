//! Finds the placement with the shortest round on the links that work.
//!
//! A round goes from the farthest source of each region through its first two sites to the root, and back through the
//! first site. It crosses the council four times, and a site twice for each certificate. The result affects only speed.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec;
use alloc::vec::Vec;
use core::cell::RefCell;

use crate::manifest::{Committee, Configuration, Neighbor, PathSearch, Placement, Sites};
use crate::wire::Threshold;
use crate::{Mesh, NodeId};

/// What the planned committees are preferred by, in hops, since the planner has also kept their traffic apart.
const CENTER_PENALTY_HOPS: u64 = 8;
const SITE_PENALTY_HOPS: [u64; 2] = [8, 4];
/// The least gain of a move, beyond those penalties.
const MIN_GAIN_HOPS: u64 = 4;
/// The planned placement is kept, or restored, while failed links add at most this much to its round.
const TOLERATED_DETOUR_HOPS: u64 = 12;
/// The cost of a device without a working path. A sum of a few does not overflow.
const UNREACHABLE_US: u64 = u32::MAX as u64;

pub(crate) struct PlacementSearch<'a> {
    mesh: &'a Mesh,
    configuration: &'a Configuration,
    failed_links: &'a BTreeSet<u32>,
    is_present: &'a dyn Fn(NodeId) -> bool,
    /// The device that searches. A device to which it has no working path is unavailable.
    origin: NodeId,
    /// The delay in microseconds from each searched source to every device.
    delays: RefCell<BTreeMap<NodeId, Vec<u32>>>,
}

/// One allowed choice of a region's sites.
#[derive(Clone)]
struct SiteOption {
    /// The indexes of the sites after each of two steps.
    steps: [Vec<u8>; 2],
    /// The leaders of the first two sites.
    leaders: [NodeId; 2],
    /// The part of the round's time that does not depend on the center.
    cost_us: u64,
}

fn is_planned(indexes: &[u8]) -> bool {
    indexes.iter().copied().eq(0..indexes.len() as u8)
}

impl<'a> PlacementSearch<'a> {
    pub fn new(
        mesh: &'a Mesh,
        configuration: &'a Configuration,
        origin: NodeId,
        failed_links: &'a BTreeSet<u32>,
        is_present: &'a dyn Fn(NodeId) -> bool,
    ) -> Self {
        Self { mesh, configuration, failed_links, is_present, origin, delays: RefCell::default() }
    }

    fn get_delay(&self, source: NodeId, target: NodeId) -> u64 {
        let search_delays = || {
            let get_cost = |peer: &Neighbor| {
                (!self.failed_links.contains(&peer.link_index)).then_some(peer.cost_us.into())
            };
            let mut delays = vec![u32::MAX; self.mesh.get_node_count()];
            for (node, delay_us) in
                PathSearch::new(self.mesh, [(source, 0)], get_cost).include_standby_links()
            {
                delays[node.to_index()] = delay_us.min(UNREACHABLE_US) as u32;
            }
            delays
        };
        self.delays.borrow_mut().entry(source).or_insert_with(search_delays)[target.to_index()].into()
    }

    fn convert_hops(&self, hop_count: u64) -> u64 {
        hop_count * self.mesh.get_extent().hop_time.as_micros() as u64
    }

    fn is_available(&self, node: NodeId) -> bool {
        (self.is_present)(node) && self.get_delay(self.origin, node) < UNREACHABLE_US
    }

    fn find_leader(&self, committee: &Committee) -> Option<NodeId> {
        committee.members.iter().copied().find(|member| self.is_available(*member))
    }

    /// Returns the delay from `leader` to the farthest of the nearest signers of `threshold`.
    fn measure_signers(&self, leader: NodeId, threshold: &Threshold) -> u64 {
        let available = threshold.members.iter().filter(|member| self.is_available(**member));
        let mut delays = Vec::from_iter(available.map(|member| self.get_delay(leader, *member)));
        delays.sort_unstable();
        delays.get(threshold.count.saturating_sub(1)).copied().unwrap_or(UNREACHABLE_US)
    }

    /// Returns the devices that send to the first site of the region at `region_index`.
    fn list_sources(&self, region_index: usize) -> Vec<NodeId> {
        let (mesh, region) = (self.mesh, self.mesh.get_regions()[region_index]);
        let sites = self.configuration.collecting_sites.iter();
        let sites = Vec::from_iter(sites.filter(|(shard, _)| mesh.get_shard_region(**shard) == region));
        if sites.is_empty() {
            return mesh
                .get_zone_nodes(region)
                .iter()
                .copied()
                .filter(|node| self.is_available(*node))
                .collect();
        }
        sites.into_iter().filter_map(|(_, site)| self.find_leader(site)).collect()
    }

    fn evaluate_sites(
        &self,
        steps: [Vec<u8>; 2],
        Sites(sites): &Sites,
        sources: &[NodeId],
    ) -> Option<SiteOption> {
        let sites = [&sites[0], sites.get(1).unwrap_or(&sites[0])];
        let leaders = [self.find_leader(sites[0])?, self.find_leader(sites[1])?];
        let [first_us, second_us] = [0, 1].map(|position| {
            self.measure_signers(leaders[position], &Threshold::for_region_value(self.mesh, sites[position]))
        });
        let source_us = sources.iter().map(|source| self.get_delay(leaders[0], *source)).max().unwrap_or(0);
        let moved =
            (0..).zip(&steps[1]).zip(SITE_PENALTY_HOPS).filter(|((planned, index), _)| planned != *index);
        let penalty_us = self.convert_hops(moved.map(|(_, hop_count)| hop_count).sum());
        let path_us = 2 * source_us + self.get_delay(leaders[0], leaders[1]);
        Some(SiteOption { steps, leaders, cost_us: path_us + 4 * first_us + 2 * second_us + penalty_us })
    }

    /// Returns the sites that one step leads to from `sites`, which have the `held` indexes: any order, with at most one replaced.
    fn list_steps(&self, region_index: usize, held: &[u8], sites: &Sites) -> Vec<(Vec<u8>, Sites)> {
        let mut choices = BTreeSet::from([held.to_vec()]);
        if let [first, second, third] = *held {
            let site_count = self.mesh.list_possible_sites(region_index).count() as u8;
            for [a, b, c] in (0..site_count)
                .flat_map(|new| [[new, second, third], [first, new, third], [first, second, new]])
            {
                choices.extend(
                    [[a, b, c], [a, c, b], [b, a, c], [b, c, a], [c, a, b], [c, b, a]].map(Vec::from),
                );
            }
        }
        let take_step = |indexes: Vec<u8>| {
            let next = sites
                .move_sites(self.mesh, region_index, [held, &indexes], &|node| self.is_available(node))?;
            Some((indexes, next))
        };
        choices.into_iter().filter_map(take_step).collect()
    }

    /// Returns the choices that up to two steps allow for the region at `region_index`.
    fn list_site_options(&self, region_index: usize) -> Vec<SiteOption> {
        let held = self.configuration.get_placement().list_site_indexes(self.mesh, region_index);
        let (sources, mut choices) = (self.list_sources(region_index), BTreeMap::new());
        let mut first_steps = self.list_steps(region_index, &held, &self.configuration.regions[region_index]);
        // A single step is preferred, and the order in between does not matter.
        first_steps.retain(|(indexes, _)| *indexes == held || indexes.is_sorted());
        first_steps.sort_by_key(|(indexes, _)| *indexes != held);
        for (first_step, sites) in first_steps.iter().filter(|_| !sources.is_empty()) {
            for (indexes, next) in self.list_steps(region_index, first_step, sites) {
                choices.entry(indexes).or_insert((first_step, next));
            }
        }
        let evaluate = |(indexes, (first_step, sites)): (_, (&Vec<u8>, _))| {
            self.evaluate_sites([first_step.clone(), indexes], &sites, &sources)
        };
        choices.into_iter().filter_map(evaluate).collect()
    }

    /// Returns the time of a round with the center at `index` and the best of each region's `options`, and the two steps to that.
    fn evaluate_center(&self, index: u8, options: &[Vec<SiteOption>]) -> Option<(u64, [Placement; 2])> {
        let (mesh, current) = (self.mesh, self.configuration.get_placement());
        let (roots, council) =
            self.configuration.move_center(mesh, index, &|node| self.is_available(node))?;
        let (root, proposer) = roots.iter().find_map(|root| Some((root, self.find_leader(root)?)))?;
        // The center moves last, so that one proposer leads both steps.
        let (mut steps, mut slowest_us) =
            ([current.clone(), Placement { center: index, ..current.clone() }], 0);
        for (region_index, options) in options.iter().enumerate() {
            let held = current.list_site_indexes(mesh, region_index);
            let compute_cost = |option: &SiteOption| {
                let path_us: u64 =
                    option.leaders.iter().map(|leader| self.get_delay(proposer, *leader)).sum();
                option.cost_us
                    + path_us
                    + self.convert_hops(MIN_GAIN_HOPS * u64::from(option.steps[1] != held))
            };
            // A region without an option is cut off, or waits for a repair of its sites.
            let Some(best) = options.iter().min_by_key(|option| compute_cost(option)) else { continue };
            slowest_us = slowest_us.max(compute_cost(best));
            for (placement, indexes) in steps.iter_mut().zip(&best.steps) {
                placement.sites.insert(region_index as u16, indexes.clone());
                placement.sites.retain(|_, indexes| !is_planned(indexes));
            }
        }
        let hop_count =
            CENTER_PENALTY_HOPS * u64::from(index != 0) + MIN_GAIN_HOPS * u64::from(index != current.center);
        let center_us = 4 * self.measure_signers(proposer, &Threshold::for_quorum(council))
            + 2 * self.measure_signers(proposer, &Threshold::for_root_value(mesh, root));
        Some((slowest_us + center_us + self.convert_hops(hop_count), steps))
    }

    fn list_all_options(&self) -> Vec<Vec<SiteOption>> {
        let list_options = |region_index| {
            let options = self.list_site_options(region_index);
            // The other regions need none of these searches.
            self.delays.borrow_mut().retain(|source, _| *source == self.origin);
            options
        };
        (0..self.configuration.regions.len()).map(list_options).collect()
    }

    /// Returns the time of a round with the planned committees on the planned links.
    fn evaluate_plan(&self) -> Option<u64> {
        let (planned, failed_links) = (self.mesh.get_first_configuration(), BTreeSet::new());
        let search = PlacementSearch::new(self.mesh, planned, self.origin, &failed_links, &|_| true);
        let evaluate_region = |(region_index, sites): (usize, &Sites)| {
            let indexes = Placement::default().list_site_indexes(self.mesh, region_index);
            Vec::from_iter(search.evaluate_sites(
                [indexes.clone(), indexes],
                sites,
                &search.list_sources(region_index),
            ))
        };
        let options = Vec::from_iter(planned.regions.iter().enumerate().map(evaluate_region));
        Some(search.evaluate_center(0, &options)?.0)
    }

    /// Returns the placement after each step of the best move. There is no step if no move gains enough.
    pub fn list_best_steps(&self) -> Vec<Placement> {
        let options = self.list_all_options();
        let keep_planned = |options: &Vec<SiteOption>| {
            Vec::from_iter(options.iter().filter(|option| is_planned(&option.steps[1])).cloned())
        };
        // Only failures are a reason to leave the plan, even where an alternate looks faster.
        let limit_us = self.evaluate_plan().unwrap_or(0) + self.convert_hops(TOLERATED_DETOUR_HOPS);
        let planned = self.evaluate_center(0, &Vec::from_iter(options.iter().map(keep_planned)));
        let planned =
            planned.filter(|(cost_us, [_, last])| *cost_us <= limit_us && *last == Placement::default());
        let center_count = self.mesh.get_manifest().alternates.centers.len() as u8;
        let placements = (0..=center_count).filter_map(|index| self.evaluate_center(index, &options));
        let best = planned.or_else(|| placements.min_by_key(|(cost_us, _)| *cost_us));
        let steps = best.into_iter().flat_map(|(_, steps)| steps);
        steps.filter(|placement| placement != self.configuration.get_placement()).collect()
    }
}
