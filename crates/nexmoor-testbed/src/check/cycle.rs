//! The figures of one cycle: which devices had to settle, how soon they did, and at what traffic.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::WeakNodePolicy;
use serde::Serialize;

use super::index::HistoryIndex;
use super::liveness::QuietPeriod;
use super::model::Model;
use super::on_time::{OnTimeCounts, measure_on_time};
use super::{CheckOptions, Rule, Violation};
use crate::fault::FaultKind;
use crate::scenario::Scenario;

/// A fault that starts this close to the end of a cycle belongs to the next one.
const BOUNDARY_S: f64 = 1e-3;

/// The times of one cycle.
#[derive(Clone, Copy)]
pub(crate) struct Cycle {
    pub index: usize,
    pub start_s: f64,
    pub window_end_s: f64,
    /// The last time at which a fault belongs to the cycle.
    pub last_s: f64,
    pub end_s: f64,
}

impl Cycle {
    pub fn new(scenario: &Scenario, index: usize) -> Self {
        let [start_s, end_s] = [index, index + 1].map(|index| index as f64 * scenario.get_cycle_duration_s());
        Self {
            index,
            start_s,
            window_end_s: start_s + scenario.get_input_window_s(),
            last_s: end_s - BOUNDARY_S,
            end_s,
        }
    }

    pub fn contains_time(&self, time_s: f64) -> bool {
        (self.start_s..self.end_s).contains(&time_s)
    }

    /// Returns the devices of `main_mesh` that must settle: none if it has under 2/3 of all devices.
    pub(super) fn select_required_nodes(
        &self,
        model: &Model,
        options: &CheckOptions,
        main_mesh: &[NodeId],
    ) -> Vec<NodeId> {
        // Evidence against a neighbor from the previous cycle still counts.
        let previous_start_s = 2.0 * self.start_s - self.end_s;
        let was_corrupt = |index: &usize| {
            model.has_fault(
                NodeId(*index as u32),
                FaultKind::is_corrupt_firmware,
                previous_start_s,
                self.last_s,
            )
        };
        let is_required = |node: &NodeId| match model.policy.weak_nodes {
            _ if options.is_robust => true,
            WeakNodePolicy::SettleIfVerified => true,
            WeakNodePolicy::AlwaysPartial => false,
            WeakNodePolicy::PartialIfExposed => {
                let standby =
                    model.scenario.deployment.standby_links.iter().filter(|link| link.nodes.contains(node));
                !model.graph.get_neighbors(node.to_index()).iter().chain([&node.to_index()]).any(was_corrupt)
                    && !standby.flat_map(|link| link.nodes).any(|end| was_corrupt(&end.to_index()))
            }
        };
        let has_quorum = 3 * main_mesh.len() >= 2 * model.graph.get_node_count();
        main_mesh.iter().copied().filter(|node| has_quorum && is_required(node)).collect()
    }
}

/// The figures of one cycle, over the largest connected set of honest, live devices. With
/// [`CheckOptions::min_on_time_share`], they describe the binding round at the required devices.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CycleReport {
    /// The cycle's index.
    pub cycle: usize,
    /// The size of that set.
    pub honest_count: usize,
    /// How many settled every stage on the cycle's final inputs, within the cycle.
    pub settled_count: usize,
    /// How many did not, although the weak node policy requires it.
    pub unsettled_required_count: usize,
    /// Those devices.
    #[serde(skip)]
    pub unsettled_required_nodes: Vec<NodeId>,
    /// The median time to settle, from the end of the input window, the last submission or the last
    /// outage. For the binding round it is always from the end of the window.
    pub settle_p50_s: Option<f64>,
    /// The longest time to settle.
    pub settle_max_s: Option<f64>,
    /// A lower bound on the time that one frame needs to cross the mesh, from link delays alone.
    pub traversal_s: f64,
    /// The median traffic of a device.
    pub sent_p50_kb: Option<f64>,
    /// The traffic of the busiest device.
    pub sent_max_kb: Option<f64>,
    /// The cycle's part of the on-time share.
    #[serde(flatten)]
    pub on_time: OnTimeCounts,
}

pub(super) fn measure_cycle(
    model: &Model,
    history: &HistoryIndex,
    options: &CheckOptions,
    cycle: Cycle,
    violations: &mut Vec<Violation>,
) -> CycleReport {
    let on_time = measure_on_time(model, history, options, cycle);
    let (nodes, outcomes) = if options.min_on_time_share.is_some() {
        (on_time.nodes, on_time.delays_s)
    } else {
        let period = QuietPeriod::new(model, history, cycle);
        violations.extend(period.check_acknowledgments(model).filter(|_| options.requires_inputs));
        let find_delay =
            |node: &NodeId| (*node, period.find_delay_s(|round| round.get_completion_time_s(*node)));
        let outcomes = period.nodes.iter().map(find_delay).collect();
        (period.nodes, outcomes)
    };
    let required_nodes = cycle.select_required_nodes(model, options, &nodes);
    let unsettled_nodes = outcomes.iter().filter(|(_, delay_s)| delay_s.is_none()).map(|(node, _)| *node);
    let unsettled_required_nodes: Vec<_> =
        unsettled_nodes.filter(|node| required_nodes.binary_search(node).is_ok()).collect();
    let (settle_p50_s, settle_max_s) = compute_percentiles(outcomes.iter().filter_map(|outcome| outcome.1));

    // A device that is down at the end of the cycle may report no traffic.
    let is_running =
        |node: &&NodeId| !model.has_fault(**node, FaultKind::is_device_outage, cycle.last_s, cycle.last_s);
    let sent_bytes: Vec<_> =
        nodes.iter().filter(is_running).map(|node| history.sent_bytes.get(&(cycle.index, *node))).collect();
    if options.requires_traffic && sent_bytes.contains(&None) {
        let count = sent_bytes.iter().flatten().count();
        let message =
            format!("cycle {}: traffic events for {count} of {} devices", cycle.index, sent_bytes.len());
        violations.push(Violation { rule: Rule::MissingTraffic, message });
    }
    let (sent_p50_kb, sent_max_kb) =
        compute_percentiles(sent_bytes.iter().flatten().map(|count| **count as f64 / 1e3));
    CycleReport {
        cycle: cycle.index,
        honest_count: nodes.len(),
        settled_count: outcomes.iter().filter(|(_, delay_s)| delay_s.is_some()).count(),
        unsettled_required_count: unsettled_required_nodes.len(),
        unsettled_required_nodes,
        settle_p50_s,
        settle_max_s,
        traversal_s: estimate_traversal_time(model, &nodes),
        sent_p50_kb,
        sent_max_kb,
        on_time: on_time.counts,
    }
}

/// Returns the median and the maximum.
fn compute_percentiles(values: impl Iterator<Item = f64>) -> (Option<f64>, Option<f64>) {
    Percentiles::compute(values.collect()).map(|Percentiles { p50, max }| (p50, max)).unzip()
}

/// The median and the maximum over devices.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Percentiles {
    pub p50: f64,
    pub max: f64,
}

impl Percentiles {
    /// Returns `None` if `values` is empty.
    pub fn compute(mut values: Vec<f64>) -> Option<Self> {
        values.sort_by(f64::total_cmp);
        Some(Self {
            max: *values.last()?,
            p50: values[values.len() / 2].midpoint(values[(values.len() - 1) / 2]),
        })
    }
}

/// Bounds the weighted diameter of the ascending `nodes` from below, by repeating Dijkstra's algorithm from the
/// farthest node found.
fn estimate_traversal_time(model: &Model, nodes: &[NodeId]) -> f64 {
    let mut farthest = (0, nodes.first().map_or(0, |node| node.to_index()));
    for _ in 0..4 {
        let mut is_unvisited = vec![false; model.graph.get_node_count()];
        nodes.iter().for_each(|node| is_unvisited[node.to_index()] = true);
        let mut queue = BinaryHeap::from([Reverse((0u64, farthest.1))]);
        while let Some(Reverse((distance_us, node))) = queue.pop() {
            if std::mem::take(&mut is_unvisited[node]) {
                farthest = (distance_us, node);
                let links = model.graph.get_neighbors(node).iter().zip(&model.link_delays_us[node]);
                queue.extend(
                    links.map(|(other, delay_us)| Reverse((distance_us + u64::from(*delay_us), *other))),
                );
            }
        }
    }
    farthest.0 as f64 / 1e6
}
