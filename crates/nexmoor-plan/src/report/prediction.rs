//! A model of a round's time and airtime, from the planned routes and committees and the radio's medium.
//!
//! It assumes that the guess hits, messages of typical size, and no failed device. Iterative stages
//! without an upstream stage run side by side, so the slowest adds its time and all add their bytes. An iterative solve
//! adds its own predicted cost, and that of a direct one is a lower limit. The constants are
//! fitted to simulations; see `journal/decisions/link-prediction.md`.

use nexmoor_core::link::{compute_airtime_budget, estimate_occupancy};
use nexmoor_core::manifest::{Medium, Radio};
use nexmoor_core::stage::StageCost;
use nexmoor_core::{Mesh, NodeId};
use serde::Serialize;

use super::IterationPrediction;
use crate::graph::Graph;
use crate::layout::{evaluate_configuration, evaluate_shards};

/// The size of a typical frame, on a radio that allows it.
const TYPICAL_FRAME_BYTES: u16 = 320;
/// What the link layer adds to each frame, with its share of the acknowledgments.
const LINK_OVERHEAD_BYTES: u16 = 24;
/// The flooded bytes that a device sends to each neighbor in a cycle.
const BYTES_PER_NEIGHBOR: f64 = 370.0;
/// The hops that depend on no region's position: the votes of the sites, the root and the council.
const CENTRAL_HOP_COUNT: f64 = 50.0;
/// The share of a direct solve's modelled time that remains in a round whose summaries carry its reductions.
const DIRECT_SOLVE_SHARE: f64 = 0.6;

/// Returns the time of a round's hop relative to its route cost, the transmissions for each delivered frame, and the
/// share of the busiest device's backlog that delays the round.
pub(super) fn get_medium_factors(radio: &Radio) -> (f64, f64, f64) {
    match radio.medium {
        Medium::Ideal => (1.2, 2.5, 1.0),
        Medium::Hopping if radio.mac_retry_count > 0 => (2.1, 4.1, 0.33),
        Medium::Hopping => (2.8, 2.3, 0.33),
        Medium::Shared => (3.0, 2.7, 0.33),
    }
}

/// The modelled cost of one round.
#[derive(Clone, Debug, Serialize)]
pub struct Prediction<Name> {
    /// The time of the slowest route from the root to a device. A round cannot take less than twice this.
    pub radius_s: f64,
    /// The time from the farthest device to the root and back.
    pub sweep_s: f64,
    /// The time from the end of the input window until the last device settles.
    pub round_s: f64,
    /// The bytes that the median device sends in a round.
    pub median_sent_bytes: u64,
    /// The fraction of a period in which the median device transmits.
    pub median_duty_cycle: f64,
    /// The device that sends most.
    pub busiest_device: Name,
    /// The bytes that it sends in a round.
    pub busiest_sent_bytes: u64,
    /// The fraction of a period in which it transmits.
    pub busiest_duty_cycle: f64,
}

impl<Name> Prediction<Name> {
    /// Returns a warning if the busiest device needs more airtime in a cycle than its budget gives it.
    pub(super) fn format_airtime_warning(&self, mesh: &Mesh) -> Option<String> {
        let period = mesh.get_policy().period;
        let airtime_s = self.busiest_duty_cycle * period.as_secs_f64();
        let budget_s = compute_airtime_budget(&mesh.get_manifest().radio, period).as_secs_f64();
        (airtime_s > budget_s).then(|| {
            format!(
                "the busiest device transmits for about {airtime_s:.2} s in a cycle, but duty_cycle allows {budget_s:.2} s, \
                 so rounds will fall behind; lengthen the period, use fewer stages or use a faster radio"
            )
        })
    }

    pub(super) fn compute(
        mesh: &Mesh,
        graph: &Graph,
        iterations: &[&IterationPrediction],
        costs: &[StageCost],
        get_name: impl Fn(usize) -> Name,
    ) -> Self {
        let manifest = mesh.get_manifest();
        let radius_us =
            graph.compute_distances(manifest.zones[0].site[0].to_index()).into_iter().max().unwrap_or(0);
        let (radio, hop_us) = (&manifest.radio, graph.compute_mean_weight());
        let (hop_factor, transmission_count, backlog_share) = get_medium_factors(radio);
        let (hop_count, loads_kb) = if mesh.has_collecting_sites() {
            evaluate_shards(mesh, hop_us)
        } else {
            evaluate_configuration(mesh, hop_us)
        };
        let transit_s = hop_factor * (hop_count + CENTRAL_HOP_COUNT) * hop_us / 1e6;
        let max_load_bytes = 1e3 * loads_kb.iter().copied().fold(0.0, f64::max);
        let backlog =
            radio.estimate_relay_time(max_load_bytes as u32).saturating_sub(mesh.get_policy().input_window);
        let sum_costs = |is_iterative: bool| {
            let selected = costs.iter().filter(|cost| cost.is_iterative == is_iterative);
            selected.fold((0.0, 0.0), |sum, cost| (sum.0 + cost.time_s, sum.1 + cost.sent_bytes))
        };
        let ((solve_s, solve_bytes), (min_transit_s, min_bytes)) = (sum_costs(true), sum_costs(false));
        let iteration_bytes =
            iterations.iter().map(|stage| stage.sent_bytes).sum::<u64>() as f64 + solve_bytes;
        let mean_degree = 2.0 * manifest.links.len().max(1) as f64 / mesh.get_node_count() as f64;

        let frame_bytes = radio.max_frame_bytes.clamp(2 * LINK_OVERHEAD_BYTES, TYPICAL_FRAME_BYTES);
        let radio_bytes = f64::from(frame_bytes) + f64::from(radio.frame_overhead_bytes);
        let expansion = transmission_count * radio_bytes / f64::from(frame_bytes - LINK_OVERHEAD_BYTES);
        let count_sent_bytes = |node: NodeId| {
            let degree = mesh.get_neighbors(node).len() as f64;
            // A device receives one half of its load and sends the other.
            let message_bytes = 1e3 * loads_kb[node.to_index()] / 2.0 + BYTES_PER_NEIGHBOR * degree;
            (
                (expansion * message_bytes).max(min_bytes) + iteration_bytes * degree / mean_degree,
                node.to_index(),
            )
        };
        let mut transmissions: Vec<(f64, usize)> = mesh.get_nodes().map(count_sent_bytes).collect();
        transmissions.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (median, busiest) =
            (transmissions[transmissions.len() / 2], transmissions[transmissions.len() - 1]);
        let byte_duty_cycle = estimate_occupancy(radio, frame_bytes.into())
            .div_duration_f64(mesh.get_policy().period)
            / radio_bytes;
        Self {
            radius_s: radius_us as f64 / 1e6,
            sweep_s: 2.0 * radius_us as f64 / 1e6,
            round_s: transit_s.max(DIRECT_SOLVE_SHARE * min_transit_s)
                + solve_s
                + backlog_share * backlog.as_secs_f64()
                + iterations.iter().map(|stage| stage.time_s).fold(0.0, f64::max),
            median_sent_bytes: median.0 as u64,
            median_duty_cycle: median.0 * byte_duty_cycle,
            busiest_device: get_name(busiest.1),
            busiest_sent_bytes: busiest.0 as u64,
            busiest_duty_cycle: busiest.0 * byte_duty_cycle,
        }
    }
}
