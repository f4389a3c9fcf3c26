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

/// The least gain of a move. New leaders have to learn their routes, and the count of hops ignores bottlenecks, so smaller
/// gains did not shorten the rounds. See `journal/decisions/relocation.md`.
const MIN_GAIN_HOPS: u64 = 48;
/// What a move pays for another center or another order of a region's sites, and for each new site, which fetches the whole table.
const CHANGE_PENALTY_HOPS: u64 = 4;
const NEW_SITE_PENALTY_HOPS: u64 = 8;
/// A moved mesh returns to its plan once failed links add at most this much to the planned round.
const TOLERATED_DETOUR_HOPS: u64 = 16;
/// The cost of a reported link. It is finite, since a poor link or an outdated report cuts nobody off.
const FAILED_LINK_HOPS: u64 = 256;

pub(crate) struct PlacementSearch<'a> {
    mesh: &'a Mesh,
    configuration: &'a Configuration,
    failed_links: &'a BTreeSet<u32>,
    is_present: &'a dyn Fn(NodeId) -> bool,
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
        failed_links: &'a BTreeSet<u32>,
        is_present: &'a dyn Fn(NodeId) -> bool,
    ) -> Self {
        Self { mesh, configuration, failed_links, is_present, delays: RefCell::default() }
    }

    fn get_delay(&self, source: NodeId, target: NodeId) -> u64 {
        let search_delays = || {
            let get_cost = |peer: &Neighbor| {
                let hop_count = FAILED_LINK_HOPS * u64::from(self.failed_links.contains(&peer.link_index));
                Some(u64::from(peer.cost_us) + self.convert_hops(hop_count))
            };
            let mut delays = vec![u32::MAX; self.mesh.get_node_count()];
            for (node, delay_us) in
                PathSearch::new(self.mesh, [(source, 0)], get_cost).include_standby_links()
            {
                delays[node.to_index()] = delay_us.try_into().unwrap_or(u32::MAX);
            }
            delays
        };
        self.delays.borrow_mut().entry(source).or_insert_with(search_delays)[target.to_index()].into()
    }

    fn convert_hops(&self, hop_count: u64) -> u64 {
        hop_count * self.mesh.get_extent().hop_time.as_micros() as u64
    }

    fn find_leader(&self, committee: &Committee) -> Option<NodeId> {
        committee.members.iter().copied().find(|member| (self.is_present)(*member))
    }

    /// Returns the delay from `leader` to the farthest of the nearest signers of `threshold`.
    fn measure_signers(&self, leader: NodeId, threshold: &Threshold) -> u64 {
        let available = threshold.members.iter().filter(|member| (self.is_present)(**member));
        let mut delays = Vec::from_iter(available.map(|member| self.get_delay(leader, *member)));
        delays.sort_unstable();
        delays.get(threshold.count.saturating_sub(1)).copied().unwrap_or(u32::MAX.into())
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
                .filter(|node| (self.is_present)(*node))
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
        let path_us = 2 * source_us + self.get_delay(leaders[0], leaders[1]);
        Some(SiteOption { steps, leaders, cost_us: path_us + 4 * first_us + 2 * second_us })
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
            let next = sites.move_sites(self.mesh, region_index, [held, &indexes], self.is_present)?;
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
    fn evaluate_center(
        &self,
        index: u8,
        options: &[Vec<SiteOption>],
        has_penalties: bool,
    ) -> Option<(u64, [Placement; 2])> {
        let (mesh, current) = (self.mesh, self.configuration.get_placement());
        let (roots, council) = self.configuration.move_center(mesh, index, self.is_present)?;
        let (root, proposer) = roots.iter().find_map(|root| Some((root, self.find_leader(root)?)))?;
        // The center moves last, so that one proposer leads both steps.
        let (mut steps, mut slowest_us) =
            ([current.clone(), Placement { center: index, ..current.clone() }], 0);
        for (region_index, options) in options.iter().enumerate() {
            let held = current.list_site_indexes(mesh, region_index);
            let compute_cost = |option: &SiteOption| {
                let path_us: u64 =
                    option.leaders.iter().map(|leader| self.get_delay(proposer, *leader)).sum();
                let new_count = option.steps[1].iter().filter(|index| !held.contains(index)).count() as u64;
                let hop_count = CHANGE_PENALTY_HOPS * u64::from(option.steps[1] != held)
                    + NEW_SITE_PENALTY_HOPS * new_count;
                option.cost_us + path_us + self.convert_hops(hop_count * u64::from(has_penalties))
            };
            // A region without an option is cut off, or waits for a repair of its sites.
            let Some(best) = options.iter().min_by_key(|option| compute_cost(option)) else { continue };
            slowest_us = slowest_us.max(compute_cost(best));
            for (placement, indexes) in steps.iter_mut().zip(&best.steps) {
                placement.sites.insert(region_index as u16, indexes.clone());
                placement.sites.retain(|_, indexes| !is_planned(indexes));
            }
        }
        let hop_count = CHANGE_PENALTY_HOPS * u64::from(has_penalties && index != current.center);
        let center_us = 4 * self.measure_signers(proposer, &Threshold::for_quorum(council))
            + 2 * self.measure_signers(proposer, &Threshold::for_root_value(mesh, root));
        Some((slowest_us + center_us + self.convert_hops(hop_count), steps))
    }

    fn list_all_options(&self) -> Vec<Vec<SiteOption>> {
        let list_options = |region_index| {
            let options = self.list_site_options(region_index);
            // The other regions need none of these searches.
            self.delays.borrow_mut().clear();
            options
        };
        (0..self.configuration.regions.len()).map(list_options).collect()
    }

    /// Returns the time of a round with the planned committees on the planned links.
    fn evaluate_plan(&self) -> Option<u64> {
        let (planned, failed_links) = (self.mesh.get_first_configuration(), BTreeSet::new());
        let search = PlacementSearch::new(self.mesh, planned, &failed_links, &|_| true);
        let evaluate_region = |(region_index, sites): (usize, &Sites)| {
            let indexes = Placement::default().list_site_indexes(self.mesh, region_index);
            Vec::from_iter(search.evaluate_sites(
                [indexes.clone(), indexes],
                sites,
                &search.list_sources(region_index),
            ))
        };
        let options = Vec::from_iter(planned.regions.iter().enumerate().map(evaluate_region));
        Some(search.evaluate_center(0, &options, false)?.0)
    }

    /// Returns the placement after each step of the best move. There is no step if no move gains enough.
    pub fn list_best_steps(&self) -> Vec<Placement> {
        let (options, current) = (self.list_all_options(), self.configuration.get_placement());
        let evaluate_placement = |placement: &Placement| {
            let select_option = |(region_index, options): (usize, &Vec<SiteOption>)| {
                let indexes = placement.list_site_indexes(self.mesh, region_index);
                Vec::from_iter(options.iter().filter(|option| option.steps[1] == indexes).cloned())
            };
            let selected = Vec::from_iter(options.iter().enumerate().map(select_option));
            self.evaluate_center(placement.center, &selected, false)
                .filter(|(_, [_, last])| last == placement)
        };
        // Only failures are a reason to be away from the plan, even where an alternate looks faster.
        let limit_us = self.evaluate_plan().unwrap_or(0) + self.convert_hops(TOLERATED_DETOUR_HOPS);
        let planned = evaluate_placement(&Placement::default()).filter(|(cost_us, _)| *cost_us <= limit_us);
        let find_best = || {
            let (current_us, _) = evaluate_placement(current)?;
            let center_count = self.mesh.get_manifest().alternates.centers.len() as u8;
            let placements =
                (0..=center_count).filter_map(|index| self.evaluate_center(index, &options, true));
            let gainful =
                placements.filter(|(cost_us, _)| cost_us + self.convert_hops(MIN_GAIN_HOPS) <= current_us);
            gainful.min_by_key(|(cost_us, _)| *cost_us)
        };
        let steps = planned.or_else(find_best).into_iter().flat_map(|(_, steps)| steps);
        steps.filter(|placement| placement != current).collect()
    }
}
