//! The planner's model of the time and bytes of each method. It chooses a method and never affects a bound.
//!
//! A sweep climbs the sites from its cells, regions or units, and floods back from the root's; the model follows the slowest such path over
//! the manifest's links. journal/linear-auto.md compares it with measurements.

use alloc::collections::{BTreeMap, BinaryHeap};
use alloc::vec;
use alloc::vec::Vec;
use core::cmp::Reverse;

use nexmoor_core::stage::Placement;
use nexmoor_core::{Mesh, NodeId, ZoneId};

use super::direct::factors::Front;
use super::encoding::get_max_magnitude;
use super::jacobi::check::find_open_rows;
use super::jacobi::subdomain::{Decomposition, Subdomain};
use super::system::{System, get_zones};

/// The measured time of the slowest path over the sum of its links' expected costs.
const PATH_SLOWDOWN: f64 = 1.55;
/// The hops that the witnesses of one zone spend on a certificate.
const CERTIFICATION_HOPS: f64 = 2.0;
/// The bytes of a signed publication without its values.
const PUBLICATION_OVERHEAD_BYTES: usize = 170;
/// Publications per host, per synchronous exchange.
const PUBLICATIONS_PER_EXCHANGE: f64 = 1.5;
/// The bytes of one device's input in a census.
const ROSTER_BYTES_PER_DEVICE: usize = 10;
/// The bytes of the cell results in one message, without its certificate.
const CELL_RESULTS_BYTES: usize = 250;
/// The zones at which a sweep without an iteration starts.
const REGIONS: Placement = Placement::Zone { max_device_count: u32::MAX };
/// The model stops here and reports this many exchanges.
pub(super) const MAX_EXCHANGE_COUNT: u32 = 1_000;

/// The predicted cost of one step of a round.
#[derive(Clone, Copy, Default)]
pub(super) struct Cost {
    pub seconds: f64,
    /// Bytes sent per device on average, besides the overhead that every sweep has.
    pub bytes: f64,
}

#[derive(Clone, Copy, Default)]
struct Route {
    seconds: f64,
    hop_count: f64,
}

pub(super) struct IterationCost {
    pub cost: Cost,
    pub exchange_count: u32,
    /// The hops of one exchange.
    pub exchange_hops: f64,
}

/// Returns the fastest route from `source` to each of `targets`.
fn find_routes(mesh: &Mesh, source: NodeId, targets: &[NodeId]) -> Vec<Route> {
    let mut sorted_targets = targets.to_vec();
    sorted_targets.sort_unstable();
    sorted_targets.dedup();
    let (mut routes, mut remaining_count) = (BTreeMap::new(), sorted_targets.len());
    let mut queue = BinaryHeap::from([Reverse((0_u64, 0_u32, source))]);
    while let (1.., Some(Reverse((cost_us, hop_count, node)))) = (remaining_count, queue.pop()) {
        if routes.contains_key(&node) {
            continue;
        }
        routes.insert(
            node,
            Route { seconds: PATH_SLOWDOWN * 1e-6 * cost_us as f64, hop_count: f64::from(hop_count) },
        );
        remaining_count -= usize::from(sorted_targets.binary_search(&node).is_ok());
        let neighbors = mesh.get_neighbors(node).iter();
        queue.extend(
            neighbors.map(|next| Reverse((cost_us + u64::from(next.cost_us), hop_count + 1, next.node))),
        );
    }
    targets.iter().map(|target| routes.get(target).copied().unwrap_or_default()).collect()
}

pub(super) struct Model<'a> {
    mesh: &'a Mesh,
    /// For each zone: from its site to its parent's.
    upward_routes: Vec<Route>,
    /// For each zone: from its site to its farthest device.
    flood_routes: Vec<Route>,
    /// For each zone: from the root's site to its own.
    root_routes: Vec<Route>,
    hop_seconds: f64,
    /// Transmissions per delivered frame.
    repetition: f64,
}

impl<'a> Model<'a> {
    pub fn new(mesh: &'a Mesh) -> Self {
        let get_site = |zone: ZoneId| mesh.get_zone(zone).site[0];
        let find_farthest = |zone, targets: &[NodeId]| {
            let routes = find_routes(mesh, get_site(zone), targets);
            routes.into_iter().max_by(|a, b| a.seconds.total_cmp(&b.seconds)).unwrap_or_default()
        };
        let manifest = mesh.get_manifest();
        let link_count = manifest.links.len().max(1) as f64;
        let total_cost_us: f64 =
            manifest.links.iter().map(|link| f64::from(manifest.radio.estimate_link_cost_us(link))).sum();
        let mean_loss = manifest.links.iter().map(|link| f64::from(link.loss)).sum::<f64>() / link_count;
        Self {
            mesh,
            upward_routes: get_zones(mesh)
                .map(|zone| find_farthest(zone, &[get_site(mesh.get_parent(zone).unwrap_or(zone))]))
                .collect(),
            flood_routes: get_zones(mesh)
                .map(|zone| find_farthest(zone, mesh.get_zone_nodes(zone)))
                .collect(),
            root_routes: find_routes(
                mesh,
                get_site(ZoneId::ROOT),
                &get_zones(mesh).map(get_site).collect::<Vec<_>>(),
            ),
            hop_seconds: 1e-6 * total_cost_us / link_count,
            repetition: 1.0 / (1.0 - mean_loss.min(0.95)),
        }
    }

    fn get_route_seconds(&self, route: Route, byte_count: usize) -> f64 {
        let airtime = self.mesh.get_manifest().radio.get_airtime(byte_count as u32).as_secs_f64();
        route.seconds + route.hop_count * airtime * self.repetition
    }

    /// Predicts a sweep that starts at the zones for which `get_start_seconds` gives a time. `get_byte_counts` gives
    /// each zone's upward and detail bytes. Returns the time until the root is certified, and the whole cost.
    fn predict_sweep(
        &self,
        get_start_seconds: impl Fn(ZoneId) -> Option<f64>,
        get_byte_counts: impl Fn(ZoneId) -> (usize, usize),
    ) -> (f64, Cost) {
        let mesh = self.mesh;
        let mut ready_times: Vec<Option<f64>> = get_zones(mesh).map(get_start_seconds).collect();
        let (mut certified_time, mut cost) = (0.0, Cost::default());
        for zone in get_zones(mesh).rev() {
            let (upward_bytes, detail_bytes) = get_byte_counts(zone);
            let (upward, flood) = (self.upward_routes[zone.to_index()], self.flood_routes[zone.to_index()]);
            let byte_share = self.repetition / mesh.get_node_count() as f64;
            cost.bytes += (mesh.get_zone_nodes(zone).len() * detail_bytes) as f64 * byte_share;
            let Some(ready_time) = ready_times[zone.to_index()] else { continue };
            certified_time = ready_time + CERTIFICATION_HOPS * self.hop_seconds;
            cost.seconds = cost.seconds.max(certified_time + self.get_route_seconds(flood, detail_bytes));
            cost.bytes += upward.hop_count * upward_bytes as f64 * byte_share;
            if let Some(parent) = mesh.get_parent(zone) {
                let arrival_time = certified_time + self.get_route_seconds(upward, upward_bytes);
                let parent_time = ready_times[parent.to_index()].get_or_insert(0.0);
                *parent_time = parent_time.max(arrival_time);
            }
        }
        (certified_time, cost)
    }

    /// Predicts a sweep that starts when the previous root reaches the witnesses of each unit of `placement`.
    fn predict_later_sweep(
        &self,
        placement: Placement,
        get_byte_counts: impl Fn(ZoneId) -> (usize, usize),
    ) -> (f64, Cost) {
        let is_unit = |zone| placement.get_unit(self.mesh, zone) == Some(zone);
        self.predict_sweep(
            |zone| is_unit(zone).then(|| self.root_routes[zone.to_index()].seconds),
            get_byte_counts,
        )
    }

    /// Predicts the time until the root of the last of `sweep_count` sweeps, the first of which is the census.
    pub fn predict_preceding_sweeps(&self, sweep_count: usize) -> f64 {
        let mesh = self.mesh;
        let get_collection_seconds = |zone: ZoneId| {
            mesh.get_zone(zone).children.is_empty().then(|| self.flood_routes[zone.to_index()].seconds)
        };
        let get_roster_bytes = |zone| match mesh.get_region(zone) {
            Some(region) if region != zone => (ROSTER_BYTES_PER_DEVICE * mesh.get_zone_nodes(zone).len(), 0),
            _ => (0, 0),
        };
        self.predict_sweep(get_collection_seconds, get_roster_bytes).0
            + sweep_count.saturating_sub(1) as f64 * self.predict_later_sweep(REGIONS, |_| (0, 0)).0
    }

    pub fn predict_direct(&self, fronts: &[&Front], value_bytes: u8) -> Cost {
        let get_byte_counts = |zone: ZoneId| {
            let (factors, value_bytes) = (&fronts[zone.to_index()].factors, usize::from(value_bytes));
            ((factors.get_size() - factors.pivot_count) * value_bytes, factors.pivot_count * value_bytes)
        };
        let mesh = self.mesh;
        if get_zones(mesh).all(|zone| mesh.get_region(zone).is_none()) {
            return self.predict_later_sweep(REGIONS, get_byte_counts).1;
        }
        // The root's detail goes to the regions' sites, which certify the cells' results and send those on.
        let (root_seconds, cost) = self.predict_later_sweep(REGIONS, |zone| (get_byte_counts(zone).0, 0));
        let get_descent_seconds = |region: ZoneId| {
            self.get_route_seconds(self.root_routes[region.to_index()], get_byte_counts(ZoneId::ROOT).1)
                + CERTIFICATION_HOPS * self.hop_seconds
                + self.get_route_seconds(self.flood_routes[region.to_index()], CELL_RESULTS_BYTES)
        };
        let regions = get_zones(mesh).filter(|zone| REGIONS.get_unit(mesh, *zone) == Some(*zone));
        Cost {
            seconds: root_seconds + regions.map(get_descent_seconds).fold(0.0, f64::max),
            bytes: cost.bytes + CELL_RESULTS_BYTES as f64 * self.repetition,
        }
    }

    /// Returns the time from the query to the root of Jacobi's check, without the iteration, and the whole cost.
    pub fn predict_check(&self, system: &System, decomposition: Decomposition) -> (f64, Cost) {
        self.predict_later_sweep(decomposition.get_placement(), |zone| {
            let own_rows =
                self.mesh.get_zone(zone).members.iter().map(|node| system.get_device_rows(*node).len());
            (5 * find_open_rows(self.mesh, system, zone).len(), 5 * own_rows.sum::<usize>())
        })
    }

    /// Predicts the iteration by running the hosts' contraction bound in synchronous exchanges until it reaches
    /// `target`.
    pub fn predict_iteration(&self, system: &System, subdomains: &[Subdomain], target: f64) -> IterationCost {
        let (mesh, exchange_count) = (self.mesh, count_exchanges(system, subdomains, target));
        // A host waits one hop time after it has published, even if its peers are on the same device.
        let (mut exchange, mut exchange_hops) = (Cost { seconds: self.hop_seconds, bytes: 0.0 }, 0.0_f64);
        for Subdomain { extent, .. } in subdomains {
            let hosts: Vec<NodeId> = extent.peers.iter().map(|peer| mesh.get_zone(*peer).site[0]).collect();
            for (peer, route) in
                extent.peers.iter().zip(find_routes(mesh, mesh.get_zone(extent.unit).site[0], &hosts))
            {
                let byte_count = PUBLICATION_OVERHEAD_BYTES + 5 * extent.find_positions(*peer, true).len();
                exchange.seconds = exchange.seconds.max(self.get_route_seconds(route, byte_count));
                exchange.bytes += route.hop_count * byte_count as f64 * self.repetition;
                exchange_hops = exchange_hops.max(route.hop_count);
            }
        }
        let exchanges = f64::from(exchange_count);
        let bytes = exchanges * PUBLICATIONS_PER_EXCHANGE * exchange.bytes / mesh.get_node_count() as f64;
        IterationCost {
            cost: Cost { seconds: exchanges * exchange.seconds, bytes },
            exchange_count,
            exchange_hops,
        }
    }
}

/// Returns the synchronous exchanges after which the contraction of every row is within `target`.
fn count_exchanges(system: &System, subdomains: &[Subdomain], target: f64) -> u32 {
    let (mut contractions, mut exchange_count) = (vec![1.0; system.get_row_count()], 0);
    while exchange_count < MAX_EXCHANGE_COUNT && contractions.iter().any(|contraction| *contraction > target)
    {
        let previous = contractions.clone();
        for subdomain in subdomains {
            let extent = &subdomain.extent;
            let get_peer_error = |peer: &ZoneId| {
                get_max_magnitude(
                    extent.find_ghosts(*peer).map(|ghost| previous[extent.rows[ghost] as usize]),
                )
            };
            let errors = subdomain.propagate_errors(extent.peers.iter().map(get_peer_error).map(Some));
            extent
                .rows
                .iter()
                .zip(errors)
                .for_each(|(row, error)| contractions[*row as usize] = error.min(1.0));
        }
        exchange_count += 1;
    }
    exchange_count
}
