//! What the checker knows about a scenario. Input limits are applied here anew, not by the runtime's validator.

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Policy, Setting, Workflow};

use super::solver::{CentralSolver, RAMP_WIDTH};
use super::{CheckError, Rule, Violation};
use crate::fault::{Fault, FaultKind};
use crate::graph::Graph;
use crate::history::AnswerEvent;
use crate::names::DeviceNames;
use crate::scenario::Scenario;

/// The stages of the irrigation workflow.
pub const STAGE_NAMES: [&str; 3] = ["mean_moisture", "allocation", "groundwater"];
const INPUT_NAMES: [&str; 4] = ["moisture", "priority", "min_m3", "max_m3"];
/// A device may still be unreachable this long after its outage.
pub(super) const RECONNECT_S: f64 = 10.0;
/// Promise 4's time to settle after the last fault or input.
pub(super) const RECOVERY_S: f64 = 30.0;
/// An input that is submitted less than this before a round need not count in it.
pub(super) const TRANSIT_S: f64 = 5.0;

pub(crate) struct Model<'a> {
    pub names: DeviceNames,
    pub graph: Graph,
    /// Parallel to the graph's adjacency lists.
    pub link_delays_us: Vec<Vec<u32>>,
    pub policy: &'a Policy,
    pub scenario: &'a Scenario,
    /// The faults that list each device in `nodes`.
    faults_by_node: Vec<Vec<&'a Fault>>,
}

/// Returns the central solver for `workflow`, which must be the irrigation workflow, with any methods and limits,
/// and without state between cycles.
pub fn build_solver(workflow: &Workflow) -> Result<CentralSolver, CheckError> {
    let get_setting = |index: usize, key: &str| workflow.stages.get(index)?.settings.get(key);
    let is_irrigation = workflow.inputs.iter().map(|field| field.name.as_str()).eq(INPUT_NAMES)
        && workflow.stages.iter().map(|stage| stage.name.as_str()).eq(STAGE_NAMES)
        && workflow.parameters.iter().map(|field| field.name.as_str()).eq(["quota_m3"])
        && get_setting(2, "storage").is_none()
        && get_setting(1, "curtail.by").is_none()
        && get_setting(0, "group_by").is_none()
        && get_setting(1, "ramp_width") == Some(&Setting::Number(RAMP_WIDTH))
        && get_setting(2, "upstream_scale") == Some(&Setting::Number(-1.0));
    match (get_setting(2, "matrix"), get_setting(2, "constant")) {
        (Some(Setting::Matrix(aquifer)), Some(Setting::Vector(recharge)))
            if is_irrigation && aquifer.row_offsets.len() == recharge.len() + 1 =>
        {
            let solver = CentralSolver::new(aquifer, recharge.to_vec())?;
            match get_setting(2, "wells") {
                Some(Setting::Matrix(wells)) => solver.set_wells(wells),
                _ => Ok(solver),
            }
        }
        _ => Err(CheckError::UnsupportedWorkflow),
    }
}

/// Returns whether the stages have the built-in processors and operands. [`build_solver`] also accepts other
/// processors under the built-in names, for which only the user knows whether they solve the same problem.
pub fn is_irrigation_workflow(workflow: &Workflow) -> bool {
    let operands =
        workflow.stages.iter().flat_map(|stage| &stage.settings).filter_map(|(key, value)| match value {
            Setting::Text(text) if key != "method" && key != "unit" => Some(format!("{key}={text}")),
            _ => None,
        });
    operands.eq([
        "field=moisture",
        "level=moisture",
        "maximum=max_m3",
        "minimum=min_m3",
        "quota=quota_m3",
        "weight=priority",
    ]) && workflow.stages.iter().map(|stage| &stage.processor).eq(["mean", "allocation", "linear_solve"])
        && workflow.stages.iter().map(|stage| &stage.upstream[..]).eq([&[][..], &[0], &[1]])
        && build_solver(workflow).is_ok()
}

impl<'a> Model<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let (deployment, node_count) = (&scenario.deployment, scenario.get_node_count());
        let (mut graph, mut link_delays_us) = (Graph::new(node_count), vec![Vec::new(); node_count]);
        for link in &deployment.links {
            let ends = link.nodes.map(NodeId::to_index);
            graph.add_edge(ends[0], ends[1]);
            for end in ends {
                link_delays_us[end].resize(graph.get_degree(end), (link.delay_ms * 1e3).round() as u32);
            }
        }
        let mut faults_by_node = vec![Vec::new(); node_count];
        for fault in &scenario.faults {
            fault.nodes.iter().for_each(|node| faults_by_node[node.to_index()].push(fault));
        }
        let (names, policy) = (scenario.get_device_names(), &deployment.workflow.policy);
        Self { names, graph, link_delays_us, policy, scenario, faults_by_node }
    }

    /// Returns whether `node` has a fault with `is_matching` at any time from `start_s` to `end_s`.
    pub fn has_fault(
        &self,
        node: NodeId,
        is_matching: impl Fn(&FaultKind) -> bool,
        start_s: f64,
        end_s: f64,
    ) -> bool {
        let mut faults = self.faults_by_node[node.to_index()].iter();
        faults.any(|fault| is_matching(&fault.kind) && fault.overlaps_interval(start_s, end_s))
    }

    /// Returns whether the device of `answer` was honest when it gave it.
    pub fn is_honest_answer(&self, answer: &AnswerEvent) -> bool {
        !self.has_fault(answer.node, FaultKind::is_corrupt_firmware, answer.time_s, answer.time_s)
    }

    pub fn build_violation(&self, rule: Rule, answer: &AnswerEvent, cause: &str) -> Violation {
        let (name, stage) = (self.names.get_name(answer.node), STAGE_NAMES[answer.stage_index]);
        let message =
            format!("device {name}, round {}, {stage} at {:.3} s: {cause}", answer.round.0, answer.time_s);
        Violation { rule, message }
    }

    pub fn is_valid_input(&self, node: NodeId, input: &[f64]) -> bool {
        let deployment = &self.scenario.deployment;
        let columns = &deployment.devices[node.to_index()].columns;
        let is_within_capacity = |(field_index, column): &(u16, String)| {
            columns.get(column).is_none_or(|maximum| input[usize::from(*field_index)] <= *maximum)
        };
        let fields = &deployment.workflow.inputs;
        input.len() == fields.len()
            && fields.iter().zip(input).all(|(field, value)| {
                (field.minimum..=field.maximum).contains(value)
                    && field.at_most_field.is_none_or(|other| *value <= input[usize::from(other)])
            })
            && deployment.maximum_columns.iter().all(is_within_capacity)
    }
}
