//! A model of a round's time and airtime, from the planned routes and sites.
//!
//! It assumes one sweep per stage, messages of typical size, and no failed device. Iterative stages without an
//! upstream stage run side by side, so the slowest adds its time and all add their bytes.

use nexmoor_core::link::{compute_airtime_budget, estimate_occupancy};
use nexmoor_core::{Mesh, NodeId};
use serde::Serialize;

use super::IterationPrediction;
use crate::graph::{Graph, Search};

/// The hops that a committee adds: a request spreads to its members, and their votes return.
const SITE_HOP_COUNT: f64 = 3.0;

/// The size of a typical message, with the link layer's headers and acknowledgments.
const MESSAGE_BYTES: u32 = 320;
/// The traffic to each neighbor in a round besides the sweeps, in typical messages: backups of the input and the
/// record, parameters, details and acknowledgments. It is fitted to simulations; see `journal/sites.md`.
const NEIGHBOR_MESSAGE_COUNT: f64 = 6.0;

/// The modelled cost of one round.
#[derive(Clone, Debug, Serialize)]
pub struct Prediction<Name> {
    /// The time of the slowest route from the root's site to a device. A sweep cannot take less than twice this.
    pub radius_s: f64,
    /// The time of one sweep, from the devices to the root and back.
    pub sweep_s: f64,
    /// The time of one sweep for each stage.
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

/// Returns the time until the root is certified, and the messages that each device sends on the way to it.
fn model_inward_pass(mesh: &Mesh, graph: &Graph) -> (f64, Vec<f64>) {
    let zones = &mesh.get_manifest().zones;
    let mut search = Search::new(graph);
    let (mut ready_us, mut message_counts) = (vec![0.0; zones.len()], vec![0.0; mesh.get_node_count()]);
    for (index, zone) in zones.iter().enumerate().rev() {
        let members = zone.members.iter().map(|member| (*member, 0.0));
        let children =
            zone.children.iter().map(|child| (zones[child.to_index()].site[0], ready_us[child.to_index()]));
        let sources: Vec<(NodeId, f64)> = members.chain(children).collect();
        let targets: Vec<_> =
            sources.iter().map(|source| &source.0).chain(&zone.site).map(|node| node.to_index()).collect();
        let hub = zone.site[0].to_index();
        let distances = search.measure_distances(hub, None, &targets, usize::MAX);
        let other_count = zone.site.len() - 1;
        let site_hop_us = distances[sources.len()..].iter().sum::<u64>() as f64 / other_count.max(1) as f64;
        let arrivals = sources.iter().zip(&distances).map(|(source, distance)| source.1 + *distance as f64);
        ready_us[index] = arrivals.fold(0.0, f64::max) + SITE_HOP_COUNT * site_hop_us;
        targets
            .iter()
            .flat_map(|target| search.trace_path(*target))
            .for_each(|sender| message_counts[sender] += 1.0);
        // The hub forwards every input to the other witnesses.
        message_counts[hub] += (sources.len() * other_count) as f64;
    }
    (ready_us[0], message_counts)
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
        get_name: impl Fn(usize) -> Name,
    ) -> Self {
        let manifest = mesh.get_manifest();
        let radius_us =
            graph.compute_distances(manifest.zones[0].site[0].to_index()).into_iter().max().unwrap_or(0);
        let (inward_us, message_counts) = model_inward_pass(mesh, graph);
        let sweep_s = (inward_us + radius_us as f64) / 1e6;
        let sweep_count = manifest.workflow.stages.len().max(1) as f64;
        let iteration_bytes = iterations.iter().map(|stage| stage.sent_bytes).sum::<u64>() as f64;
        let mean_degree = 2.0 * manifest.links.len().max(1) as f64 / mesh.get_node_count() as f64;
        let iteration_messages_per_link = iteration_bytes / mean_degree / f64::from(MESSAGE_BYTES);

        let count_transmissions = |node: NodeId| {
            let neighbors = mesh.get_neighbors(node);
            let losses =
                neighbors.iter().map(|neighbor| f64::from(manifest.links[neighbor.link_index as usize].loss));
            let mean_loss = (losses.sum::<f64>() / neighbors.len().max(1) as f64).min(0.95);
            let flood_count = neighbors.len().saturating_sub(1) as f64;
            let message_count = sweep_count * (message_counts[node.to_index()] + flood_count)
                + NEIGHBOR_MESSAGE_COUNT * neighbors.len() as f64;
            let iteration_message_count = iteration_messages_per_link * neighbors.len() as f64;
            (message_count / (1.0 - mean_loss) + iteration_message_count, node.to_index())
        };
        let mut transmissions: Vec<(f64, usize)> = mesh.get_nodes().map(count_transmissions).collect();
        transmissions.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (median, busiest) =
            (transmissions[transmissions.len() / 2], transmissions[transmissions.len() - 1]);
        let frame_count = MESSAGE_BYTES.div_ceil(manifest.radio.max_frame_bytes.max(1).into());
        let message_airtime =
            estimate_occupancy(&manifest.radio, (MESSAGE_BYTES / frame_count) as usize) * frame_count;
        let message_duty_cycle = message_airtime.div_duration_f64(mesh.get_policy().period);
        Self {
            radius_s: radius_us as f64 / 1e6,
            sweep_s,
            round_s: sweep_count * sweep_s + iterations.iter().map(|stage| stage.time_s).fold(0.0, f64::max),
            median_sent_bytes: (median.0 * f64::from(MESSAGE_BYTES)) as u64,
            median_duty_cycle: median.0 * message_duty_cycle,
            busiest_device: get_name(busiest.1),
            busiest_sent_bytes: (busiest.0 * f64::from(MESSAGE_BYTES)) as u64,
            busiest_duty_cycle: busiest.0 * message_duty_cycle,
        }
    }
}
