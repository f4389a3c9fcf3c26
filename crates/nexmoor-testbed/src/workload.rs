//! What the clients of a scenario submit, where and when. It depends only on the scenario and the seed.

use std::collections::{BTreeSet, HashSet};

use nexmoor_core::NodeId;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::fault::{Fault, FaultKind, build_cut_predicate, group_faults_by_node};
use crate::graph::Graph;
use crate::random::create_generator;
use crate::scenario::Scenario;

/// One input that a device's client submits.
#[derive(Clone, Debug, PartialEq)]
pub struct InputSubmission {
    /// When to submit it.
    pub at_s: f64,
    /// The values, as altered by any failing sensor.
    pub values: Vec<f64>,
    /// Whether it is the device's last of its cycle, or has its own time. If it got no reply, the client submits it
    /// again after the restart or pause, unless it has submitted a later input by then.
    pub is_retried: bool,
}

/// One parameter value that the operator submits.
#[derive(Clone, Debug, PartialEq)]
pub struct ParameterSubmission {
    /// When to submit it: the start of its cycle.
    pub at_s: f64,
    /// A live honest device of the main mesh.
    pub node: NodeId,
    /// The parameter's index in the workflow.
    pub parameter_index: usize,
    /// The value.
    pub value: f64,
}

/// One list of suspended devices that the operator submits.
#[derive(Clone, Debug, PartialEq)]
pub struct SuspensionSubmission {
    /// When to submit it: the start or the end of a `suspend` fault.
    pub at_s: f64,
    /// A live honest device of the main mesh.
    pub node: NodeId,
    /// The names of all devices that are suspended from then on.
    pub devices: Vec<String>,
}

/// All submissions of a run.
#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    /// The inputs of each device, in time order.
    pub inputs: Vec<Vec<InputSubmission>>,
    /// The parameters, in time order.
    pub parameters: Vec<ParameterSubmission>,
    /// The lists of suspended devices, in time order.
    pub suspensions: Vec<SuspensionSubmission>,
}

impl Workload {
    /// Schedules the readings and parameters of a valid `scenario`.
    pub fn new(scenario: &Scenario, seed: u64) -> Self {
        Self {
            inputs: schedule_inputs(scenario, seed),
            parameters: schedule_parameters(scenario, seed),
            suspensions: schedule_suspensions(scenario, seed),
        }
    }
}

fn schedule_inputs(scenario: &Scenario, seed: u64) -> Vec<Vec<InputSubmission>> {
    let faults_by_node = group_faults_by_node(&scenario.faults, scenario.get_node_count());
    let mut inputs = vec![Vec::new(); scenario.get_node_count()];
    let mut generator = create_generator(seed, "input times", 0);
    let mut readings: Vec<_> = scenario.readings.iter().collect();
    readings.sort_by_key(|reading| (reading.cycle, reading.node));
    for rows in readings.chunk_by(|first, second| (first.cycle, first.node) == (second.cycle, second.node)) {
        for (index, row) in rows.iter().enumerate() {
            let fraction =
                if rows.len() == 1 { generator.random() } else { (index as f64 + 0.5) / rows.len() as f64 };
            let cycle_start_s = row.cycle as f64 * scenario.get_cycle_duration_s();
            let at_s = row.at_s.unwrap_or(cycle_start_s + fraction * scenario.get_input_window_s());
            let mut values = row.values.clone();
            for fault in faults_by_node[row.node.to_index()].iter().filter(|fault| fault.is_active(at_s)) {
                if let FaultKind::FailingSensor(sensor) = &fault.kind
                    && let Some(field_index) = sensor.find_field_index(&scenario.deployment.workflow)
                {
                    values[field_index] = sensor.alter_reading(values[field_index]);
                }
            }
            inputs[row.node.to_index()].push(InputSubmission {
                at_s,
                values,
                is_retried: index + 1 == rows.len() || row.at_s.is_some(),
            });
        }
    }
    inputs.iter_mut().for_each(|list| list.sort_by(|first, second| first.at_s.total_cmp(&second.at_s)));
    inputs
}

/// Returns the device at which the operator submits at `at_s`.
fn choose_operator_node(scenario: &Scenario, at_s: f64, generator: &mut impl Rng) -> NodeId {
    // A device that fails within a cycle is the second choice, since it may take the only copy with it.
    let mut candidates = find_main_mesh(scenario, at_s, at_s + scenario.get_cycle_duration_s() - 1e-3);
    let live_nodes = find_main_mesh(scenario, at_s, at_s);
    candidates.retain(|node| live_nodes.binary_search(node).is_ok());
    candidates.choose(generator).or(live_nodes.first()).copied().unwrap_or_default()
}

fn schedule_suspensions(scenario: &Scenario, seed: u64) -> Vec<SuspensionSubmission> {
    let mut generator = create_generator(seed, "suspension nodes", 0);
    let faults = scenario.faults.iter().filter(|fault| fault.kind == FaultKind::Suspend);
    let boundaries_s = faults.clone().flat_map(|fault| [fault.at_s, fault.until_s]);
    let mut times_s: Vec<_> =
        boundaries_s.filter(|time_s| *time_s < Fault::NEVER_S).map(|time_s| time_s.max(0.0)).collect();
    times_s.sort_by(f64::total_cmp);
    times_s.dedup();
    let build_submission = |at_s| {
        let nodes: BTreeSet<_> =
            faults.clone().filter(|fault| fault.is_active(at_s)).flat_map(|fault| &fault.nodes).collect();
        let names = nodes.iter().map(|node| scenario.deployment.devices[node.to_index()].name.clone());
        SuspensionSubmission {
            at_s,
            node: choose_operator_node(scenario, at_s, &mut generator),
            devices: names.collect(),
        }
    };
    times_s.into_iter().map(build_submission).collect()
}

fn schedule_parameters(scenario: &Scenario, seed: u64) -> Vec<ParameterSubmission> {
    let mut generator = create_generator(seed, "parameter nodes", 0);
    let mut submissions = Vec::new();
    for cycle in (0..scenario.cycle_count).filter(|_| !scenario.parameters.is_empty()) {
        let at_s = cycle as f64 * scenario.get_cycle_duration_s();
        let node = choose_operator_node(scenario, at_s, &mut generator);
        for (parameter_index, field) in scenario.deployment.workflow.parameters.iter().enumerate() {
            let value = scenario.parameters.get(&field.name).and_then(|values| values.get(cycle));
            submissions.extend(value.map(|&value| ParameterSubmission {
                at_s,
                node,
                parameter_index,
                value,
            }));
        }
    }
    submissions
}

/// Returns, in ascending order, the largest set of devices that stay honest, running and connected from
/// `start_s` to `end_s`.
pub fn find_main_mesh(scenario: &Scenario, start_s: f64, end_s: f64) -> Vec<NodeId> {
    WorkingMesh::new(scenario, start_s, end_s).find_largest_component(|_| true)
}

/// The links that work, and the devices that are honest and running, throughout an interval.
pub(crate) struct WorkingMesh {
    graph: Graph,
    is_faulty: Vec<bool>,
}

impl WorkingMesh {
    pub fn new(scenario: &Scenario, start_s: f64, end_s: f64) -> Self {
        let mut dead_links = HashSet::new();
        let mut is_faulty = vec![false; scenario.get_node_count()];
        let all_links = scenario.deployment.links.iter().chain(&scenario.deployment.standby_links);
        let mut links = Vec::from_iter(all_links.map(|link| link.nodes));
        for fault in scenario.faults.iter().filter(|fault| fault.overlaps_interval(start_s, end_s)) {
            match &fault.kind {
                FaultKind::Partition { sides, .. } => {
                    let is_cut = build_cut_predicate(sides, is_faulty.len());
                    links.retain(|link| !is_cut(link));
                }
                FaultKind::OneWayLink => {
                    dead_links.extend([[fault.nodes[0], fault.nodes[1]], [fault.nodes[1], fault.nodes[0]]])
                }
                kind if kind.is_outage() || kind.is_corrupt_firmware() => {
                    fault.nodes.iter().for_each(|node| is_faulty[node.to_index()] = true);
                }
                _ => {}
            }
        }
        links.retain(|link| !dead_links.contains(link));
        let mut graph = Graph::new(is_faulty.len());
        links.iter().for_each(|[first, second]| graph.add_edge(first.to_index(), second.to_index()));
        Self { graph, is_faulty }
    }

    /// Returns a label for the component of each working device.
    pub fn label_components(&self) -> Vec<Option<usize>> {
        self.graph.label_components(|index| !self.is_faulty[index])
    }

    /// Returns, in ascending order, the largest connected set of working devices with `is_included`.
    pub fn find_largest_component(&self, is_included: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let is_member = self
            .graph
            .find_largest_component(|index| !self.is_faulty[index] && is_included(NodeId(index as u32)));
        (0..is_member.len() as u32).map(NodeId).filter(|node| is_member[node.to_index()]).collect()
    }
}
