//! The planner's model of the time and bytes of each method. It chooses a method and never affects a bound.
//!
//! A phase goes from the root's leader to each region's computing site and back, or to its collecting site if it has
//! an iteration. A round ends with the way down through the collecting sites to the devices. The model follows the
//! slowest such path. journal/decisions/linear-auto.md compares it with measurements.

use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::manifest::{Medium, PathSearch};
use nexmoor_core::{Mesh, NodeId, ZoneId};

use super::block_jacobi::check::find_open_rows;
use super::block_jacobi::subdomain::Subdomain;
use super::direct::factors::Front;
use super::encoding::get_max_magnitude;
use super::system::System;

/// The measured time of the slowest path over the sum of its links' expected costs.
const PATH_SLOWDOWN: f64 = 1.55;
/// The hops that a committee spends on a certificate.
const CERTIFICATION_HOPS: f64 = 6.0;
/// The bytes of a signed publication without its values.
const PUBLICATION_OVERHEAD_BYTES: usize = 170;
/// Publications per host, per synchronous exchange.
const PUBLICATIONS_PER_EXCHANGE: f64 = 1.5;
/// The bytes of a certified message without its values, and of the outcome for one cell.
const CERTIFICATE_BYTES: usize = 300;
const OUTCOME_BYTES: usize = 800;
/// The bytes of a device's signed commit, and of a frame with one of its values and the acknowledgment.
const COMMIT_BYTES: usize = 150;
const VALUE_FRAME_BYTES: usize = 90;
/// The measured time of an asynchronous iteration over that of its longest route.
const ITERATION_SLOWDOWN: f64 = 2.5;
/// Jacobi's timeout over its predicted time. Detours around excluded devices take up the difference.
const TIMEOUT_FACTOR: f64 = 2.5;
/// A round with a check takes this many times as long as one without, since the check and the second outcome cross the mesh again.
const CHECKED_ROUND_RATIO: f64 = 1.5;
/// The same if the computing sites host the units, which saves the way to the shards and back.
const COMPUTED_ROUND_RATIO: f64 = 1.25;
/// The time of an exchange between zones over that of its slowest route, since distant peers have little influence.
const EXCHANGE_SHARE: f64 = 0.4;
/// The routes of Jacobi's values are averaged over this many devices.
const SAMPLED_DEVICE_COUNT: usize = 500;
/// The model stops here and reports this many exchanges.
pub(super) const MAX_EXCHANGE_COUNT: u32 = 1_000;

/// The predicted cost of one step of a round.
#[derive(Clone, Copy, Default)]
pub(super) struct Cost {
    pub seconds: f64,
    /// Bytes sent per device on average, besides the overhead that every phase has.
    pub bytes: f64,
}

#[derive(Clone, Copy, Default)]
struct Route {
    seconds: f64,
    hop_count: f64,
}

pub(super) struct JacobiCost {
    pub cost: Cost,
    pub timeout_hops: u32,
    /// The time until the conclusion of a check that waits in vain for one device.
    pub failure_seconds: f64,
    /// The time of the whole round.
    pub round_seconds: f64,
}

pub(super) struct IterationCost {
    pub cost: Cost,
    /// The time of the whole round.
    pub round_seconds: f64,
    pub exchange_count: u32,
    /// The hop times of one exchange: its longest route if any site member may be the host, and the wait after each publication.
    pub exchange_hops: f64,
}

/// Returns the fastest route from `source` to each of `targets`.
fn find_routes(mesh: &Mesh, source: NodeId, targets: &[NodeId]) -> Vec<Route> {
    let (mut search, mut routes) =
        (PathSearch::from_source(mesh, source), vec![Route::default(); targets.len()]);
    let mut remaining_count = targets.len();
    while let (1.., Some((node, cost_us))) = (remaining_count, search.next()) {
        for (route, _) in routes.iter_mut().zip(targets).filter(|(_, target)| **target == node) {
            let hop_count = (search.trace_path(node).len() - 1) as f64;
            *route = Route { seconds: PATH_SLOWDOWN * 1e-6 * cost_us as f64, hop_count };
            remaining_count -= 1;
        }
    }
    routes
}

fn find_slowest(routes: &[Route]) -> Route {
    routes.iter().copied().max_by(|a, b| a.seconds.total_cmp(&b.seconds)).unwrap_or_default()
}

/// Returns the planned host of `unit`.
fn find_host(mesh: &Mesh, unit: ZoneId, has_shard_units: bool) -> NodeId {
    let (configuration, region) =
        (mesh.get_first_configuration(), mesh.get_node_region(mesh.get_zone_nodes(unit)[0]));
    match configuration.collecting_sites.get(&unit).filter(|_| has_shard_units) {
        Some(site) => site.members[0],
        None if !has_shard_units && mesh.get_region_shards(region).len() > 1 => {
            configuration.get_sites(mesh, region).list_computing_members()[0]
        }
        None => find_leader(mesh, unit),
    }
}

/// Returns the planned leader of the first storing site of the region that holds `zone`.
fn find_leader(mesh: &Mesh, zone: ZoneId) -> NodeId {
    let region = mesh.get_node_region(mesh.get_zone_nodes(zone)[0]);
    mesh.get_first_configuration().get_sites(mesh, region).list_members()[0]
}

/// The routes of one region's sites.
struct RegionRoutes {
    region: ZoneId,
    /// From the collecting site.
    to_root: Route,
    to_farthest_device: Route,
    computing_to_root: Route,
}

pub(super) struct Model<'a> {
    mesh: &'a Mesh,
    regions: Vec<RegionRoutes>,
    hop_seconds: f64,
    /// Transmissions per delivered frame.
    repetition: f64,
}

impl<'a> Model<'a> {
    pub fn new(mesh: &'a Mesh) -> Self {
        let configuration = mesh.get_first_configuration();
        let regions = mesh.get_regions().iter().zip(&configuration.regions).map(|(region, sites)| {
            let leaders = [find_leader(mesh, *region), sites.list_computing_members()[0]];
            let root_routes = find_routes(mesh, configuration.roots[0].members[0], &leaders);
            RegionRoutes {
                region: *region,
                to_root: root_routes[0],
                to_farthest_device: find_slowest(&find_routes(
                    mesh,
                    leaders[0],
                    mesh.get_zone_nodes(*region),
                )),
                computing_to_root: root_routes[1],
            }
        });
        let manifest = mesh.get_manifest();
        let link_count = manifest.links.len().max(1) as f64;
        let total_cost_us: f64 =
            manifest.links.iter().map(|link| f64::from(manifest.radio.estimate_link_cost_us(link))).sum();
        let mean_loss = manifest.links.iter().map(|link| f64::from(link.loss)).sum::<f64>() / link_count;
        Self {
            mesh,
            regions: regions.collect(),
            hop_seconds: (1e-6 * total_cost_us / link_count).max(1e-3),
            repetition: 1.0 / (1.0 - mean_loss.min(0.95)),
        }
    }

    /// Returns the time of a round whose iteration takes `iteration_seconds` on radios whose frames never collide.
    fn predict_checked_round(&self, round_ratio: f64, iteration_seconds: f64) -> f64 {
        let radio = self.mesh.get_manifest().radio;
        let contention = match radio.medium {
            Medium::Ideal => 1.0,
            _ if radio.mac_retry_count == 0 => 2.0,
            _ => 3.0,
        };
        round_ratio * self.mesh.get_round_time().as_secs_f64() + contention * iteration_seconds
    }

    fn get_route_seconds(&self, route: Route, byte_count: usize) -> f64 {
        let airtime = self.mesh.get_manifest().radio.get_airtime(byte_count as u32).as_secs_f64();
        route.seconds + route.hop_count * airtime * self.repetition
    }

    /// Returns the time to certify `value_bytes` and deliver them over `route`.
    fn get_delivery_seconds(&self, route: Route, value_bytes: usize) -> f64 {
        CERTIFICATION_HOPS * self.hop_seconds + self.get_route_seconds(route, CERTIFICATE_BYTES + value_bytes)
    }

    fn find_max_seconds(&self, get_seconds: impl Fn(&RegionRoutes) -> f64) -> f64 {
        self.regions.iter().map(get_seconds).fold(0.0, f64::max)
    }

    /// Returns the time from a conclusion with `detail_bytes` to the outcome at the slowest device.
    fn predict_descent(&self, detail_bytes: usize) -> f64 {
        self.find_max_seconds(|routes| {
            self.get_delivery_seconds(routes.to_root, detail_bytes)
                + self.get_delivery_seconds(routes.to_farthest_device, OUTCOME_BYTES - CERTIFICATE_BYTES)
        })
    }

    /// Predicts a stage's last phase over `get_route`. Returns the time until its conclusion, and the whole cost.
    fn predict_phase(
        &self,
        get_route: fn(&RegionRoutes) -> Route,
        get_upward_bytes: impl Fn(ZoneId) -> usize,
        detail_bytes: usize,
    ) -> (f64, Cost) {
        let seconds = self.find_max_seconds(|routes| {
            self.get_delivery_seconds(get_route(routes), 0)
                + self.get_delivery_seconds(get_route(routes), get_upward_bytes(routes.region))
        });
        let byte_hops = self.regions.iter().map(|routes| {
            get_route(routes).hop_count * get_upward_bytes(routes.region) as f64
                + routes.to_root.hop_count * detail_bytes as f64
        });
        let bytes = byte_hops.sum::<f64>() * self.repetition / self.mesh.get_node_count() as f64;
        (seconds, Cost { seconds: seconds + self.predict_descent(detail_bytes), bytes })
    }

    /// Predicts the time until the conclusion of the last of `phase_count` phases, the first of which collects the inputs.
    pub fn predict_preceding_phases(&self, phase_count: usize) -> f64 {
        self.find_max_seconds(|routes| {
            routes.to_farthest_device.seconds + self.get_delivery_seconds(routes.to_root, 0)
        }) + phase_count as f64 * self.predict_phase(|routes| routes.computing_to_root, |_| 0, 0).0
    }

    pub fn predict_direct(&self, fronts: &[&Front], value_bytes: u8) -> Cost {
        let get_upward_bytes = |zone: ZoneId| {
            let factors = &fronts[zone.to_index()].factors;
            (factors.get_size() - factors.pivot_count) * usize::from(value_bytes)
        };
        let detail_bytes = fronts[0].factors.pivot_count * usize::from(value_bytes);
        self.predict_phase(|routes| routes.computing_to_root, get_upward_bytes, detail_bytes).1
    }

    /// Returns the time from the query to the conclusion of a residual check, without the iteration, and the whole cost.
    pub fn predict_check(&self, system: &System, value_bytes: usize) -> (f64, Cost) {
        let get_upward_bytes = |region| value_bytes * find_open_rows(self.mesh, system, region).len();
        self.predict_phase(|routes| routes.to_root, get_upward_bytes, 0)
    }

    /// Predicts the way down to the devices, their iteration, and the check of their commits.
    pub fn predict_jacobi(&self, system: &System, iteration_count: u32) -> JacobiCost {
        let mesh = self.mesh;
        let sample = mesh.get_nodes().step_by(mesh.get_node_count().div_ceil(SAMPLED_DEVICE_COUNT));
        let hop_counts: Vec<Vec<f64>> = sample
            .map(|node| {
                find_routes(mesh, node, &system.list_coupled_devices(node))
                    .iter()
                    .map(|route| route.hop_count)
                    .collect()
            })
            .collect();
        let iterations_per_sample = f64::from(iteration_count) / hop_counts.len() as f64;
        let frame_count = iterations_per_sample * hop_counts.iter().flatten().sum::<f64>();
        let slowest_hops: f64 = hop_counts.into_iter().map(get_max_magnitude).sum();
        let iteration_seconds = iterations_per_sample * slowest_hops * ITERATION_SLOWDOWN * self.hop_seconds;
        let transit_seconds = self.find_max_seconds(|RegionRoutes { to_farthest_device: route, .. }| {
            self.get_delivery_seconds(*route, OUTCOME_BYTES - CERTIFICATE_BYTES)
                + self.get_route_seconds(*route, COMMIT_BYTES)
        });
        let (check_seconds, check) = self.predict_check(system, 8);
        let bytes = check.bytes + frame_count * VALUE_FRAME_BYTES as f64 * self.repetition;
        let timeout_seconds = TIMEOUT_FACTOR * iteration_seconds + transit_seconds;
        // All commits of a region pass through one radio.
        let commit_counts = mesh.get_regions().iter().map(|region| mesh.get_zone_nodes(*region).len());
        let commit_bytes = (commit_counts.max().unwrap_or(0) * COMMIT_BYTES) as u32;
        let commit_seconds =
            mesh.get_manifest().radio.get_airtime(commit_bytes).as_secs_f64() * self.repetition;
        JacobiCost {
            round_seconds: self
                .predict_checked_round(CHECKED_ROUND_RATIO, iteration_seconds + commit_seconds),
            cost: Cost { seconds: iteration_seconds + transit_seconds + check.seconds, bytes },
            timeout_hops: (timeout_seconds / self.hop_seconds) as u32,
            failure_seconds: timeout_seconds + 2.0 * transit_seconds + check_seconds,
        }
    }

    /// Predicts block Jacobi by running the hosts' contraction bound in synchronous exchanges until it reaches
    /// `target`.
    pub fn predict_iteration(
        &self,
        system: &System,
        subdomains: &[Subdomain],
        has_shard_units: bool,
        target: f64,
    ) -> IterationCost {
        let (mesh, exchange_count) = (self.mesh, count_exchanges(system, subdomains, target));
        // A host waits one hop time after it has published, even if its peers are on the same device.
        let (mut exchange, mut exchange_hops) = (Cost { seconds: self.hop_seconds, bytes: 0.0 }, 0.0_f64);
        for Subdomain { extent, .. } in subdomains {
            let hosts: Vec<NodeId> =
                extent.peers.iter().map(|peer| find_host(mesh, *peer, has_shard_units)).collect();
            for (peer, route) in extent.peers.iter().zip(find_routes(
                mesh,
                find_host(mesh, extent.unit, has_shard_units),
                &hosts,
            )) {
                let byte_count = PUBLICATION_OVERHEAD_BYTES + 5 * extent.find_positions(*peer, true).len();
                exchange.seconds = exchange.seconds.max(self.get_route_seconds(route, byte_count));
                exchange.bytes += route.hop_count * byte_count as f64 * self.repetition;
                exchange_hops = exchange_hops.max(route.hop_count);
            }
        }
        let exchanges = f64::from(exchange_count);
        let is_computed = !has_shard_units && mesh.has_collecting_sites();
        let round_ratio = if is_computed { COMPUTED_ROUND_RATIO } else { CHECKED_ROUND_RATIO };
        let bytes = exchanges * PUBLICATIONS_PER_EXCHANGE * exchange.bytes / mesh.get_node_count() as f64;
        IterationCost {
            cost: Cost { seconds: exchanges * exchange.seconds, bytes },
            // The first exchange takes place while the council votes.
            round_seconds: self.predict_checked_round(
                round_ratio,
                EXCHANGE_SHARE * (exchanges - 1.0).max(0.0) * exchange.seconds,
            ),
            exchange_count,
            exchange_hops: exchange_hops + CERTIFICATION_HOPS + PUBLICATIONS_PER_EXCHANGE,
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
