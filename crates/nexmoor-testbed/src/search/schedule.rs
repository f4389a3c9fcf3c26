//! Samples a schedule of faults and client calls.
//!
//! Times cluster shortly after earlier events and scheduled starts, because a round lasts only seconds and most
//! defects need a fault inside one.

use std::ops::Range;

use nexmoor_core::{Mesh, NodeId};
use rand::Rng;
use rand::seq::index::sample;

use super::assumptions::are_faults_tolerated;
use super::case::{Call, Request, choose_item};
use crate::fault::{Fault, FaultKind, FirmwareMode};
use crate::random::{Generator, sample_exponential};
use crate::scenario::Scenario;
use crate::workload::find_main_mesh;

const FIRMWARE_MODES: [FirmwareMode; 28] = {
    use FirmwareMode::*;
    [
        Nan,
        Huge { magnitude: 1e300 },
        Random { relative_range: [0.0, 2.0] },
        SubtleBias { relative_bias: 1e-4 },
        Stuck,
        Equivocate { relative_spread: 0.05 },
        Replay { age_s: 1.0 },
        Replay { age_s: 20.0 },
        Silent,
        Covert { relative_bias: 1e-3 },
        Stealth { relative_bias: 1e-3 },
        Collude { relative_bias: 1e-3 },
        FalseWitness,
        FalseAccusation,
        TwoRecords { relative_bias: -0.5 },
        FalseInput { relative_bias: -0.5 },
        PubsubFlood { message_count: 1 },
        HugeRound,
        HugeVersion,
        InterestFlood { message_count: 3 },
        ItemFlood { message_count: 1 },
        StartFlood,
        OscillatingHost { relative_amplitude: 0.01 },
        NanHost,
        EquivocatingHost { relative_spread: 1e-4 },
        Sleeper { sweep_count: 2 },
        DropRouted,
        Misroute,
    ]
};

struct Builder<'a> {
    generator: &'a mut Generator,
    scenario: &'a mut Scenario,
    mesh: &'a Mesh,
    interval_s: Range<f64>,
    /// The times at which a round probably starts.
    anchors_s: Vec<f64>,
    last_node: u32,
    calls: Vec<Call>,
}

/// Replaces the faults of `scenario` by random ones within `interval_s`, and returns random calls in it. The
/// generator's stalls and failing sensors become permanent, and its corrupt devices get a random mode.
pub(super) fn build_schedule(
    generator: &mut Generator,
    scenario: &mut Scenario,
    mesh: &Mesh,
    interval_s: Range<f64>,
) -> Vec<Call> {
    let firmware_faults = scenario.faults.extract_if(.., |fault| fault.kind.is_corrupt_firmware());
    let corrupt_nodes: Vec<u32> = firmware_faults.flat_map(|fault| fault.nodes).map(|node| node.0).collect();
    scenario.faults.iter_mut().for_each(|fault| fault.until_s = Fault::NEVER_S);
    let starts_s =
        (0..).map(|cycle| f64::from(cycle) * scenario.get_cycle_duration_s() + scenario.get_input_window_s());
    let mut anchors_s: Vec<_> = starts_s.take_while(|start_s| *start_s < interval_s.end).collect();
    anchors_s.retain(|start_s| *start_s >= interval_s.start);
    anchors_s.push(interval_s.start);
    let mut builder =
        Builder { generator, scenario, mesh, interval_s, anchors_s, last_node: 0, calls: Vec::new() };
    if !corrupt_nodes.is_empty() {
        let kind = FaultKind::CorruptFirmware(choose_item(builder.generator, &FIRMWARE_MODES));
        let (at_s, until_s) = builder.sample_interval();
        let until_s = choose_item(builder.generator, &[until_s, builder.interval_s.end, Fault::NEVER_S]);
        let at_s = choose_item(builder.generator, &[0.0, at_s]);
        builder.add_tolerated_fault(Fault::new(kind, corrupt_nodes, at_s, until_s));
    }
    for _ in 0..builder.generator.random_range(1..=12) {
        if builder.generator.random_bool(0.3) { builder.add_calls() } else { builder.add_faults() }
    }
    if builder.generator.random_bool(0.1) {
        builder.add_suspension();
    }
    builder.calls.retain(|call| call.at_s <= builder.interval_s.end);
    builder.calls.sort_by(|first, second| first.at_s.total_cmp(&second.at_s));
    builder.calls
}

impl Builder<'_> {
    /// Adds `fault` for as many of its devices as the committees tolerate.
    fn add_tolerated_fault(&mut self, mut fault: Fault) {
        let (nodes, index) = (std::mem::take(&mut fault.nodes), self.scenario.faults.len());
        self.scenario.faults.push(fault);
        for node in &nodes {
            self.scenario.faults[index].nodes.push(*node);
            if !are_faults_tolerated(self.mesh, &self.scenario.faults) {
                self.scenario.faults[index].nodes.pop();
            }
        }
        self.scenario.faults.pop_if(|fault| fault.nodes.is_empty() && !nodes.is_empty());
    }

    fn sample_time(&mut self) -> f64 {
        let mean_delay_s = choose_item(self.generator, &[0.01, 0.3, 1.0, 3.0]);
        let time_s =
            choose_item(self.generator, &self.anchors_s) + sample_exponential(self.generator, mean_delay_s);
        let is_anchored = time_s < self.interval_s.end && self.generator.random_bool(0.7);
        let time_s = if is_anchored { time_s } else { self.generator.random_range(self.interval_s.clone()) };
        self.anchors_s.push(time_s);
        time_s
    }

    fn sample_interval(&mut self) -> (f64, f64) {
        let (at_s, mean_duration_s) =
            (self.sample_time(), choose_item(self.generator, &[0.2, 2.0, 8.0, 30.0]));
        let until_s = (at_s + sample_exponential(self.generator, mean_duration_s)).min(self.interval_s.end);
        self.anchors_s.push(until_s);
        (at_s, until_s)
    }

    /// Prefers committee members, and the previous device, since faults interact mostly on one device.
    fn sample_node(&mut self) -> u32 {
        if self.generator.random_bool(0.7) {
            let configuration = self.mesh.get_first_configuration();
            let mut groups = vec![
                self.mesh.get_nodes().collect(),
                configuration.council.members.clone(),
                configuration.list_proposers(),
                choose_item(self.generator, &configuration.regions).0.remove(0).members,
            ];
            let collecting_sites = Vec::from_iter(configuration.collecting_sites.values());
            if !collecting_sites.is_empty() {
                groups.push(choose_item(self.generator, &collecting_sites).members.clone());
            }
            let nodes = choose_item(self.generator, &groups);
            self.last_node = choose_item(self.generator, &nodes).0;
        }
        self.last_node
    }

    /// Returns up to `max_count` devices that are scattered or connected.
    fn sample_nodes(&mut self, max_count: usize) -> Vec<u32> {
        let count = self.generator.random_range(1..=max_count.max(1));
        if count > 1 && self.generator.random_bool(0.4) {
            let indexes = sample(self.generator, self.scenario.get_node_count(), count);
            return indexes.into_iter().map(|index| index as u32).collect();
        }
        let mut nodes = vec![self.sample_node()];
        while nodes.len() < count {
            let links = self.scenario.deployment.links.iter().map(|link| link.nodes.map(|node| node.0));
            let frontier: Vec<_> = links
                .flat_map(|[first, second]| [[first, second], [second, first]])
                .filter(|[inner, outer]| nodes.contains(inner) && !nodes.contains(outer))
                .collect();
            nodes.push(choose_item(self.generator, &frontier)[1]);
        }
        nodes
    }

    fn add_faults(&mut self) {
        use FaultKind::*;
        let (node_count, (at_s, mut until_s)) = (self.scenario.get_node_count(), self.sample_interval());
        let max_count = choose_item(self.generator, &[1, 1, 3.min(node_count), node_count / 3]);
        let mut nodes = self.sample_nodes(max_count);
        let all_nodes = 0..node_count as u32;
        let kind = match self.generator.random_range(0..22) {
            0..=1 => Crash,
            2 => return self.add_crash_loop(&nodes, at_s..until_s),
            3 => {
                nodes = all_nodes.collect();
                Crash
            }
            4 => {
                until_s = Fault::NEVER_S;
                nodes.truncate(node_count.div_ceil(10));
                Crash
            }
            5..=6 => Pause,
            7..=8 => {
                if self.generator.random_bool(0.1) {
                    nodes = self.sample_nodes(node_count);
                }
                WipeDisk
            }
            9 => StaleDisk { snapshot_at_s: self.generator.random_range(0.0..=at_s) },
            10 => DamagedDisk,
            11 => FailingWrites,
            12..=14 => {
                let side = self.sample_nodes(node_count);
                let others = all_nodes.filter(|node| !side.contains(node)).map(NodeId).collect();
                let mut sides = vec![side.iter().copied().map(NodeId).collect(), others];
                sides.rotate_left(self.generator.random_range(0..2));
                nodes.clear();
                Partition { sides, one_way: self.generator.random_bool(0.3) }
            }
            15 if node_count > 1 => {
                nodes = choose_item(self.generator, &self.scenario.deployment.links)
                    .nodes
                    .map(|node| node.0)
                    .into();
                nodes.rotate_left(self.generator.random_range(0..2));
                OneWayLink
            }
            16 => ClockJump { offset_s: choose_item(self.generator, &[-1e6, -40.0, -3.0, 3.0, 40.0, 1e6]) },
            17 => ClockReset,
            _ => {
                nodes = self.sample_nodes(node_count);
                let kinds = [
                    BurstLoss { duration_ms: 2000.0, mean_interval_s: 5.0 },
                    Loss { probability: 0.5 },
                    Duplicates { probability: 0.3, max_delay_ms: 3000.0 },
                    BitFlips { frame_probability: 0.2, max_flipped_bits: 8 },
                ];
                choose_item(self.generator, &kinds)
            }
        };
        self.add_tolerated_fault(Fault::new(kind, nodes, at_s, until_s));
    }

    /// The operator suspends some devices, and resumes them.
    fn add_suspension(&mut self) {
        let (nodes, (at_s, until_s)) =
            (self.sample_nodes(self.scenario.get_node_count() / 4), self.sample_interval());
        // The simulated operator submits once, so a device must stay up to take each order.
        if !find_main_mesh(self.scenario, at_s, until_s + self.scenario.get_cycle_duration_s()).is_empty() {
            self.scenario.faults.push(Fault::new(FaultKind::Suspend, nodes, at_s, until_s));
        }
    }

    fn add_crash_loop(&mut self, nodes: &[u32], interval_s: Range<f64>) {
        let (mut at_s, mean_s) = (interval_s.start, (interval_s.end - interval_s.start) / 10.0);
        while at_s < interval_s.end {
            let until_s = (at_s + sample_exponential(self.generator, mean_s)).min(interval_s.end);
            self.scenario.faults.push(Fault::new(FaultKind::Crash, nodes.iter().copied(), at_s, until_s));
            at_s = until_s + sample_exponential(self.generator, mean_s);
        }
    }

    fn add_calls(&mut self) {
        let (node, at_s) = (NodeId(self.sample_node()), self.sample_time());
        match self.generator.random_range(0..8) {
            0 => self.calls.push(Call { at_s, node, request: Request::FreshRound }),
            1..=2 => {
                let quota_m3 =
                    self.scenario.parameters["quota_m3"][0] * self.generator.random_range(1.0..1.2);
                self.calls.push(Call { at_s, node, request: Request::Quota(quota_m3) });
            }
            _ => {
                let reading = self.scenario.readings.iter().find(|reading| reading.node == node);
                let mut values = reading.map_or_else(Vec::new, |reading| reading.values.clone());
                let spacing_s = choose_item(self.generator, &[0.002, 0.05, 0.5]);
                for index in 0..choose_item(self.generator, &[1, 1, 2, 20]) {
                    values[0] = self.generator.random_range(0.1..0.5);
                    let at_s = at_s + f64::from(index) * spacing_s;
                    self.calls.push(Call { at_s, node, request: Request::Input(values.clone()) });
                }
            }
        }
        if self.generator.random_bool(0.5) {
            self.calls.push(Call { at_s, node, request: Request::Wait });
        }
    }
}
