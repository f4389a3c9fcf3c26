//! Chooses the hub of each zone's site, by coordinate descent on a model of one sweep.
//!
//! The cost is the sweep's duration plus terms for airtime and for witnesses that are busy already. Loss
//! and stalls make any nearly critical path the slowest one now and then, so the duration is a soft maximum over
//! all members' paths. A zone with slack therefore minimizes its airtime, and a critical zone its detour.
//! `journal/sites.md` has the measurements behind the weights.

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Zone;

use super::risk::compute_detour_risks;
use super::site::{Site, build_site};
use crate::graph::{Graph, Search};

/// The soft maximum's temperature, in hops: about the standard deviation of a long path's duration.
pub(crate) const TEMPERATURE_HOP_COUNT: f64 = 5.0;
/// The hops of sweep duration that are worth one more transmission per device.
const AIRTIME_WEIGHT: f64 = 2.0;
/// The load of a site's hub and of a relay between two sites, in units of about 2 kB a round. A hub forwards every
/// input and vote to the other witnesses, which get `WITNESS_LOAD_SHARE` of its load.
const CELL_HUB_LOAD: f64 = 2.0;
const SUBREGION_HUB_LOAD: f64 = 4.0;
const UPPER_HUB_LOAD: f64 = 12.0;
const CELL_RELAY_LOAD: f64 = 0.5;
const ZONE_RELAY_LOAD: f64 = 1.5;
const WITNESS_LOAD_SHARE: f64 = 0.25;
/// The transmissions that a site is charged for each product of its own load and one that its witnesses have already.
const LOAD_TRANSMISSIONS: f64 = 2.5;
/// The hops of delay that each unit of that other load adds, since both share one transmitter.
const LOAD_HOP_COUNT: f64 = 0.2;
/// The sweeps after the census run between the regions' sites and the root's, so those sites are pulled to within
/// this share of the radius. Closer in, the rosters and details congest the center. See `journal/regions.md`.
const REGION_RADIUS_SHARE: f64 = 0.36;
/// The share of a site's detour risk that counts toward that distance, as those sweeps would travel each detour too.
const DETOUR_RISK_WEIGHT: f64 = 0.2;
const PASS_COUNT: usize = 3;
/// How many peripheral devices locate the center, and how many central devices are then compared exactly.
const CENTER_SAMPLE_COUNT: usize = 12;

struct Placement<'a> {
    graph: &'a Graph,
    zones: &'a [Zone],
    search: Search<'a>,
    site_size: usize,
    region_limit: usize,
    /// The mean cost of a link.
    hop_us: f64,
    temperature_us: f64,
    sites_by_hub: Vec<Option<Site>>,
    /// The load of each device as a witness.
    site_loads: Vec<f64>,
    /// Its load as a relay, on the routes of the previous pass.
    relay_loads: Vec<f64>,
    root_distances: Vec<u64>,
    detour_risks: Vec<f64>,
    states: Vec<ZoneState>,
}

#[derive(Clone, Default)]
struct ZoneState {
    parent: usize,
    node_count: usize,
    hub: Option<usize>,
    /// The soft maximum of the times at which the site has certified the zone's aggregate.
    ready_us: f64,
    /// The site's own delay.
    delay_us: f64,
    /// The time from the site to the parent's site or, until that is placed, to the root's.
    route_us: f64,
}

/// Returns the soft maximum, which exceeds the maximum by at most `temperature` times the log of the count.
pub(crate) fn compute_soft_maximum(values: impl Iterator<Item = f64> + Clone, temperature: f64) -> f64 {
    let maximum = values.clone().fold(f64::MIN, f64::max);
    maximum + temperature * libm::log(values.map(|value| libm::exp((value - maximum) / temperature)).sum())
}

impl Placement<'_> {
    fn get_site(&mut self, hub: usize) -> &Site {
        self.sites_by_hub[hub]
            .get_or_insert_with(|| build_site(self.graph, &mut self.search, hub, self.site_size, self.hop_us))
    }

    /// Returns whether `zone` is a region or lies above one, so that its site takes part in every sweep.
    fn is_upper_zone(&self, zone: usize) -> bool {
        self.states[self.states[zone].parent].node_count > self.region_limit
            && !self.zones[zone].children.is_empty()
    }

    fn get_hub_load(&self, zone: usize) -> f64 {
        match self.zones[zone].children.is_empty() {
            true => CELL_HUB_LOAD,
            false if self.is_upper_zone(zone) => UPPER_HUB_LOAD,
            false => SUBREGION_HUB_LOAD,
        }
    }

    /// Returns the witnesses of a site at `hub`, each with its share of the hub's load.
    fn list_load_shares(&mut self, hub: usize) -> Vec<(usize, f64)> {
        let get_share = |witness: &usize| (*witness, if *witness == hub { 1.0 } else { WITNESS_LOAD_SHARE });
        self.get_site(hub).witnesses.iter().map(get_share).collect()
    }

    /// Returns the delay of a site at `hub`, and the load that its witnesses have without it.
    fn rate_hub(&mut self, hub: usize) -> (f64, f64) {
        let shares = self.list_load_shares(hub).into_iter();
        let load: f64 =
            shares.map(|(node, share)| share * (self.site_loads[node] + self.relay_loads[node])).sum();
        (self.get_site(hub).delay_us + load * LOAD_HOP_COUNT * self.hop_us, load)
    }

    fn set_hub(&mut self, zone: usize, hub: Option<usize>) {
        let (previous, load) = (std::mem::replace(&mut self.states[zone].hub, hub), self.get_hub_load(zone));
        for (hub, change) in [(previous, -load), (hub, load)] {
            for (witness, share) in hub.map(|hub| self.list_load_shares(hub)).unwrap_or_default() {
                self.site_loads[witness] += change * share;
            }
        }
    }

    fn update_relay_loads(&mut self) {
        self.relay_loads.fill(0.0);
        for (zone, state) in self.zones.iter().zip(&self.states).skip(1) {
            let Some((hub, parent_hub)) = state.hub.zip(self.states[state.parent].hub) else { continue };
            let load = if zone.children.is_empty() { CELL_RELAY_LOAD } else { ZONE_RELAY_LOAD };
            self.search.measure_distances(parent_hub, None, &[hub], usize::MAX);
            self.search.trace_path(hub).skip(1).for_each(|relay| self.relay_loads[relay] += load);
        }
    }

    /// Puts the root's site at the weighted center. A sweep travels the radius twice, inward and outward.
    fn place_root(&mut self) {
        let nodes = 0..self.graph.get_node_count();
        let mut eccentricities = vec![0; nodes.len()];
        let mut candidates = Vec::new();
        let mut hub = 0;
        for _ in 0..CENTER_SAMPLE_COUNT {
            let distances = self.graph.compute_distances(hub);
            let radius_us = compute_soft_maximum(distances.iter().map(|us| *us as f64), self.temperature_us);
            candidates.push((2.0 * radius_us + 2.0 * self.rate_hub(hub).0, hub));
            let farthest = nodes.clone().max_by_key(|node| distances[*node]).unwrap_or(hub);
            for (eccentricity, distance) in
                eccentricities.iter_mut().zip(self.graph.compute_distances(farthest))
            {
                *eccentricity = distance.max(*eccentricity);
            }
            let untried =
                nodes.clone().filter(|node| candidates.iter().all(|candidate| candidate.1 != *node));
            hub = untried
                .min_by_key(|node| eccentricities[*node] + self.rate_hub(*node).0 as u64)
                .unwrap_or(hub);
        }
        let hub = candidates.into_iter().min_by(|a, b| a.0.total_cmp(&b.0)).map_or(0, |best| best.1);
        self.root_distances = self.graph.compute_distances(hub);
        self.detour_risks = compute_detour_risks(self.graph, hub, self.hop_us);
        self.set_hub(0, Some(hub));
    }

    /// Returns the time from the certification of `zone`'s inputs at its parent's site until the root has them.
    fn get_remaining_us(&self, zone: usize) -> f64 {
        let ancestors =
            std::iter::successors(Some(self.states[zone].parent), |zone| Some(self.states[*zone].parent));
        ancestors
            .take_while(|zone| *zone != 0)
            .map(|zone| self.states[zone].delay_us + self.states[zone].route_us)
            .sum()
    }

    /// Returns the devices that send to the zone's site, each with the time at which it sends. A member sends
    /// when the root's flood reaches it.
    fn list_sources(&self, zone: usize) -> Vec<(usize, f64)> {
        let Zone { children, members, .. } = &self.zones[zone];
        let members =
            members.iter().map(|member| (member.to_index(), self.root_distances[member.to_index()] as f64));
        let children = children.iter().map(|child| &self.states[child.to_index()]);
        members.chain(children.filter_map(|child| Some((child.hub?, child.ready_us)))).collect()
    }

    /// Moves the site of `zone` to the best nearby hub, given its sources, its parent and the sweep's duration.
    fn place_zone(&mut self, zone: usize, sweep_us: f64) {
        let sources = self.list_sources(zone);
        let ZoneState { parent, node_count, hub, .. } = self.states[zone];
        let nearest_source =
            sources.iter().map(|source| source.0).min_by_key(|node| self.root_distances[*node]);
        let origin = hub.or(nearest_source).unwrap_or(0);
        let candidates: Vec<_> =
            self.search.visit_nearest(origin, None).take(node_count + 16).map(|visit| visit.0).collect();
        let max_visit_count = 12 * candidates.len();
        let inbound: Vec<Vec<u64>> = sources
            .iter()
            .map(|source| self.search.measure_distances(source.0, None, &candidates, max_visit_count))
            .collect();
        let outbound = match self.states[parent].hub.filter(|_| parent != 0) {
            Some(parent_hub) => {
                self.search.measure_distances(parent_hub, None, &candidates, 16 * max_visit_count)
            }
            None => candidates.iter().map(|node| self.root_distances[*node]).collect(),
        };

        self.set_hub(zone, None);
        let remaining_us = self.get_remaining_us(zone);
        let airtime_weight = AIRTIME_WEIGHT / self.graph.get_node_count() as f64;

        let radius_us = self.root_distances.iter().max().map_or(0.0, |distance| *distance as f64);
        let max_distance_us = if self.is_upper_zone(zone) && self.region_limit > 0 {
            REGION_RADIUS_SHARE * radius_us
        } else {
            f64::INFINITY
        };
        let mut best = (f64::INFINITY, self.states[zone].clone());
        for (index, hub) in candidates.into_iter().enumerate() {
            let (delay_us, load) = self.rate_hub(hub);
            let arrivals =
                sources.iter().zip(&inbound).map(|(source, distances)| source.1 + distances[index] as f64);
            let ready_us = compute_soft_maximum(arrivals, self.temperature_us) + delay_us;
            let route_us = outbound[index] as f64;
            let duration_us = compute_soft_maximum(
                [sweep_us, ready_us + route_us + remaining_us].into_iter(),
                self.temperature_us,
            ) - sweep_us;
            let airtime_us = inbound.iter().map(|distances| distances[index] as f64).sum::<f64>()
                + route_us
                + sources.len() as f64 * delay_us
                + load * self.get_hub_load(zone) * LOAD_TRANSMISSIONS * self.hop_us;
            let distance_us = self.root_distances[hub] as f64 + DETOUR_RISK_WEIGHT * self.detour_risks[hub];
            let excess_us = (distance_us - max_distance_us).max(0.0);
            let cost = duration_us + excess_us + airtime_weight * airtime_us;
            if cost < best.0 {
                best = (cost, ZoneState { hub: Some(hub), ready_us, delay_us, route_us, ..best.1 });
            }
        }
        self.set_hub(zone, best.1.hub);
        self.states[zone] = best.1;
    }
}

/// Sets the site of every zone, with `site_size` witnesses if the mesh has as many devices.
pub(super) fn place_sites(graph: &Graph, zones: &mut [Zone], site_size: usize, region_limit: usize) {
    let hop_us = graph.compute_mean_weight();
    let mut states =
        vec![ZoneState { delay_us: super::SITE_HOP_COUNT * hop_us, ..ZoneState::default() }; zones.len()];
    for (index, zone) in zones.iter().enumerate().rev() {
        states[index].node_count += zone.members.len();
        for child in &zone.children {
            states[child.to_index()].parent = index;
            states[index].node_count += states[child.to_index()].node_count;
        }
    }
    let mut placement = Placement {
        graph,
        zones,
        search: Search::new(graph),
        site_size,
        region_limit,
        hop_us,
        temperature_us: TEMPERATURE_HOP_COUNT * hop_us,
        sites_by_hub: vec![None; graph.get_node_count()],
        site_loads: vec![0.0; graph.get_node_count()],
        relay_loads: vec![0.0; graph.get_node_count()],
        detour_risks: Vec::new(),
        root_distances: Vec::new(),
        states,
    };
    placement.place_root();
    // The first estimate of the duration assumes that no path has a detour.
    let estimate_paths = zones.iter().enumerate().flat_map(|(index, zone)| {
        let placement = &placement;
        let delay_us = placement.get_remaining_us(index) + placement.states[index].delay_us;
        zone.members
            .iter()
            .map(move |member| 2.0 * placement.root_distances[member.to_index()] as f64 + delay_us)
    });
    let mut sweep_us = compute_soft_maximum(estimate_paths, placement.temperature_us);
    for _ in 0..PASS_COUNT {
        (1..zones.len()).rev().for_each(|zone| placement.place_zone(zone, sweep_us));
        placement.update_relay_loads();
        let children = zones[0].children.iter().map(|child| &placement.states[child.to_index()]);
        sweep_us = compute_soft_maximum(
            children.map(|child| child.ready_us + child.route_us),
            placement.temperature_us,
        );
    }
    let Placement { states, sites_by_hub, .. } = placement;
    for (zone, state) in zones.iter_mut().zip(states) {
        let site = state.hub.and_then(|hub| sites_by_hub[hub].as_ref());
        zone.site = site.iter().flat_map(|site| &site.witnesses).map(|node| NodeId(*node as u32)).collect();
    }
}
