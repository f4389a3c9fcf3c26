//! The account of one cycle: its rounds, its steps, the critical path of its slowest device, and its traffic.
//!
//! Times are seconds from the end of the input window. Bytes are those that agents hand to their links, unless stated.

mod critical_path;
mod format;

use std::collections::BTreeMap;

use nexmoor_core::NodeId;
use serde::Serialize;

pub use self::critical_path::PathStep;
use super::Simulation;
use super::trace::{DeviceTrace, TraceEvent, format_traces, resolve_fragments};
use crate::check::{Cycle, Percentiles};
use crate::history::{AnswerEvent, HistoryEvent};
use crate::scenario::Scenario;

const BUSIEST_DEVICE_COUNT: usize = 10;

/// One round that was proposed or answered in the cycle.
#[derive(Clone, Debug, Default, Serialize)]
pub struct RoundSummary {
    /// The time and the device of each proposal.
    pub proposals: Vec<(f64, NodeId)>,
    /// Whether it binds the cycle.
    pub is_binding: bool,
    /// The number of devices that its answers list as absent.
    pub absent_count: usize,
    /// The number of devices that its answers list as excluded.
    pub excluded_count: usize,
    /// The number of devices that settled it.
    pub settled_count: usize,
    /// When each of those devices settled its last stage.
    pub settle_s: Option<Percentiles>,
}

/// The routed items of one kind that arrived between the start of the cycle and the end of the binding round.
#[derive(Clone, Debug, Serialize)]
pub struct Step {
    /// The variant of the item, and of a request's body.
    pub kind: String,
    /// When a source first sent one.
    pub first_send_s: Option<f64>,
    /// The times of the arrivals.
    pub arrival_s: Percentiles,
    /// The number of arrivals. A multicast has one for each target.
    pub arrival_count: usize,
    /// The sizes of the items.
    pub byte_count: Percentiles,
    /// The lengths of their paths.
    pub hop_count: Percentiles,
    /// The last arrival from each region that has a source, by the region's index.
    pub last_arrival_s_by_source_region: BTreeMap<usize, f64>,
}

/// By kind: the bytes in the input window, in the binding round, and in the rest of the cycle.
pub type BytesByKind = BTreeMap<String, [usize; 3]>;

/// The traffic of one device.
#[derive(Clone, Debug, Serialize)]
pub struct DeviceTraffic {
    /// The device.
    pub node: NodeId,
    /// What its radio sent, with frame overhead, acknowledgments and retransmissions.
    pub radio_byte_count: u64,
    /// What its agent handed to its links.
    pub messages: BytesByKind,
}

/// The account of one cycle. The binding round ends when its last present device settles.
#[derive(Clone, Debug, Serialize)]
pub struct RoundAccount {
    /// The rounds, by number.
    pub rounds: BTreeMap<u64, RoundSummary>,
    /// When the last device of each region settled the binding round, by the region's index.
    pub settle_s_by_region: BTreeMap<usize, f64>,
    /// The steps, by their median arrival.
    pub steps: Vec<Step>,
    /// The causes that precede the binding answer of the slowest device, oldest first.
    pub critical_path: Vec<PathStep>,
    /// The honest devices whose radios sent most.
    pub busiest_devices: Vec<DeviceTraffic>,
    /// The traffic of all honest devices.
    pub mesh_messages: BytesByKind,
    /// With [`SimulationOptions::lists_traced_events`](super::SimulationOptions::lists_traced_events): a row for each event.
    #[serde(skip)]
    pub event_rows: Option<String>,
}

/// Returns when each device settled its last stage in `answers`.
fn find_settle_times<'a>(answers: impl Iterator<Item = &'a AnswerEvent>) -> BTreeMap<NodeId, f64> {
    let mut first_times_s = BTreeMap::new();
    for answer in answers.filter(|answer| answer.is_settled()) {
        first_times_s.entry((answer.node, answer.stage_index)).or_insert(answer.time_s);
    }
    first_times_s.into_iter().map(|((node, _), time_s)| (node, time_s)).collect()
}

fn count_bytes<'a>(traces: impl Iterator<Item = &'a DeviceTrace>, round_end_s: f64) -> BytesByKind {
    let mut counts = BytesByKind::new();
    for (time_s, event) in traces.flatten() {
        if let TraceEvent::Transmission(transmission) = event {
            let part_index = usize::from(*time_s >= 0.0) + usize::from(*time_s > round_end_s);
            counts.entry(transmission.kind.clone()).or_default()[part_index] += transmission.byte_count;
        }
    }
    counts
}

fn summarize_rounds(
    traces: &[DeviceTrace],
    answers: &[AnswerEvent],
    cycle: usize,
) -> BTreeMap<u64, RoundSummary> {
    let mut rounds = BTreeMap::<_, RoundSummary>::new();
    for (trace, node) in traces.iter().zip((0..).map(NodeId)) {
        for (time_s, event) in trace {
            if let TraceEvent::Proposal(round) = event {
                rounds.entry(round.0).or_default().proposals.push((*time_s, node));
            }
        }
    }
    for answer in answers.iter().filter(|answer| answer.is_settled()) {
        let summary = rounds.entry(answer.round.0).or_default();
        summary.is_binding |= answer.binding_cycle == Some(cycle);
        (summary.absent_count, summary.excluded_count) = (answer.absent.len(), answer.excluded.len());
    }
    for (round, summary) in &mut rounds {
        let times_s = find_settle_times(answers.iter().filter(|answer| answer.round.0 == *round));
        summary.settled_count = times_s.len();
        summary.settle_s = Percentiles::compute(times_s.into_values().collect());
    }
    rounds
}

impl Simulation {
    /// Returns the index of the region of `node` under the first manifest, or 0 for a device that was added later.
    fn find_region_index(&self, node: NodeId) -> usize {
        let mesh = self.get_mesh();
        mesh.has_node(node).then(|| mesh.find_region_index(mesh.get_node_region(node))).flatten().unwrap_or(0)
    }

    fn list_steps(&self, traces: &[DeviceTrace], round_end_s: f64) -> Vec<Step> {
        let (mut first_sends_s, mut arrivals) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (time_s, event) in traces.iter().flatten().filter(|(time_s, _)| *time_s <= round_end_s) {
            match event {
                TraceEvent::Transmission(transmission) if transmission.own_item.is_some() => {
                    let first_s = first_sends_s.entry(&transmission.kind).or_insert(*time_s);
                    *first_s = time_s.min(*first_s);
                }
                TraceEvent::Arrival(arrival) => {
                    arrivals.entry(&arrival.kind).or_default().push((*time_s, arrival))
                }
                _ => {}
            }
        }
        let mut steps = Vec::from_iter(arrivals.into_iter().filter_map(|(kind, arrivals)| {
            let mut last_arrival_s_by_source_region = BTreeMap::new();
            for (time_s, arrival) in &arrivals {
                let region_index = self.find_region_index(arrival.source);
                let last_s = last_arrival_s_by_source_region.entry(region_index).or_insert(*time_s);
                *last_s = time_s.max(*last_s);
            }
            let samples = || arrivals.iter().map(|(_, arrival)| arrival);
            Some(Step {
                kind: kind.clone(),
                first_send_s: first_sends_s.get(kind).copied(),
                arrival_s: Percentiles::compute(arrivals.iter().map(|(time_s, _)| *time_s).collect())?,
                arrival_count: arrivals.len(),
                byte_count: Percentiles::compute(
                    samples().map(|arrival| arrival.byte_count as f64).collect(),
                )?,
                hop_count: Percentiles::compute(samples().map(|arrival| arrival.hop_count as f64).collect())?,
                last_arrival_s_by_source_region,
            })
        }));
        steps.sort_by(|first, second| first.arrival_s.p50.total_cmp(&second.arrival_s.p50));
        steps
    }

    /// Removes the trace so far, and returns the account of `cycle` from it and from that cycle's history `events`. It
    /// lists no message without [`SimulationOptions::traces_rounds`](super::SimulationOptions::traces_rounds).
    pub fn take_round_account(
        &mut self,
        scenario: &Scenario,
        cycle: usize,
        events: &[HistoryEvent],
    ) -> RoundAccount {
        let Cycle { start_s, window_end_s, .. } = Cycle::new(scenario, cycle);
        let mut traces = self.scheduler.take_traces();
        // Of the warm-up, only the rounds are listed.
        let is_listed = |(time_s, event): &(f64, TraceEvent)| {
            *time_s >= start_s || matches!(event, TraceEvent::Proposal(_))
        };
        traces.iter_mut().for_each(|trace| trace.retain(is_listed));
        traces.iter_mut().flatten().for_each(|(time_s, _)| *time_s -= window_end_s);
        resolve_fragments(&mut traces);
        let is_honest = |node: &NodeId| !self.environment.is_corrupt(*node);
        let answers = Vec::from_iter(events.iter().filter_map(|event| match event {
            HistoryEvent::Answer(answer) if answer.is_settled() && is_honest(&answer.node) => {
                Some(AnswerEvent { time_s: answer.time_s - window_end_s, ..answer.clone() })
            }
            _ => None,
        }));
        // An absent device may have returned long after the round.
        let is_present = |answer: &&AnswerEvent| {
            answer.binding_cycle == Some(cycle) && !answer.absent.contains(&answer.node)
        };
        let settle_times_s = find_settle_times(answers.iter().filter(is_present));
        let slowest = settle_times_s.iter().max_by(|first, second| first.1.total_cmp(second.1));
        let round_end_s = slowest.map_or(f64::INFINITY, |(_, time_s)| *time_s);
        let mut settle_s_by_region = BTreeMap::new();
        for (node, time_s) in &settle_times_s {
            let last_s = settle_s_by_region.entry(self.find_region_index(*node)).or_insert(*time_s);
            *last_s = time_s.max(*last_s);
        }
        let mut honest_nodes = Vec::from_iter(self.get_mesh().get_nodes().filter(is_honest));
        honest_nodes.sort_by_key(|node| std::cmp::Reverse(self.get_sent_bytes(*node, cycle)));
        let measure_traffic = |node: &NodeId| DeviceTraffic {
            node: *node,
            radio_byte_count: self.get_sent_bytes(*node, cycle),
            messages: count_bytes([&traces[node.to_index()]].into_iter(), round_end_s),
        };
        RoundAccount {
            rounds: summarize_rounds(&traces, &answers, cycle),
            settle_s_by_region,
            event_rows: self.environment.options.lists_traced_events.then(|| format_traces(cycle, &traces)),
            steps: self.list_steps(&traces, round_end_s),
            critical_path: slowest
                .map_or_else(Vec::new, |(node, time_s)| critical_path::find_path(&traces, *node, *time_s)),
            busiest_devices: honest_nodes.iter().take(BUSIEST_DEVICE_COUNT).map(measure_traffic).collect(),
            mesh_messages: count_bytes(honest_nodes.iter().map(|node| &traces[node.to_index()]), round_end_s),
        }
    }
}
