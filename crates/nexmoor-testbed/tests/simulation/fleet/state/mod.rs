//! State between cycles. This module has a transient aquifer with curtailment, and its central time-stepping solver.

mod allotments;
mod aquifer;
mod operator_histories;
mod previous_values;
mod random_faults;
mod recovery;
mod sensors;
mod unfinished_rounds;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nexmoor_core::manifest::{Setting, SparseMatrix, Workflow};
use nexmoor_core::{NodeId, Reason};
use nexmoor_plan::{Deployment, StageBuilder, WorkflowBuilder};
use nexmoor_testbed::history::{AnswerEvent, HistoryEvent};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

const PERIOD_S: f64 = 60.0;
const ALLOCATION: usize = 0;
const GROUNDWATER: usize = 1;
const ROW_COUNT: usize = 30;
const STORAGE: f64 = 12.0;
const INITIAL_HEAD: f64 = 20.0;
/// Each row couples to the next on a ring, and leaks to a fixed head of [`INITIAL_HEAD`].
const COUPLING: f64 = 1.0;
const LEAKAGE: f64 = 0.5;
const ZERO_AT: f64 = 18.0;
const FULL_AT: f64 = 19.5;

/// Returns the demand of the device with the well at `row`.
fn get_demand(row: usize) -> f64 {
    1.0 + (row % 5) as f64
}

/// Returns the aquifer, in which device `k` pumps at row `k`.
fn create_scenario(method: &str) -> Scenario {
    let count = ROW_COUNT as u32;
    let entries = (0..count).flat_map(|row| {
        [
            (row, row, 2.0 * COUPLING + LEAKAGE),
            (row, (row + 1) % count, -COUPLING),
            ((row + 1) % count, row, -COUPLING),
        ]
    });
    let allocation = StageBuilder::new("allocation", "allocation")
        .set_text("quota", "quota")
        .set_text("maximum", "demand")
        .set_text("curtail.by", "previous.groundwater")
        .set_number("curtail.zero_at", ZERO_AT)
        .set_number("curtail.full_at", FULL_AT);
    let groundwater = StageBuilder::new("groundwater", "linear_solve")
        .add_upstream("allocation")
        .set_setting(
            "matrix",
            Setting::Matrix(Arc::new(SparseMatrix::from_entries(ROW_COUNT, entries.collect()))),
        )
        .set_setting("constant", Setting::Vector([LEAKAGE * INITIAL_HEAD; ROW_COUNT].into()))
        .set_number("upstream_scale", -1.0)
        .set_number("storage", STORAGE)
        .set_number("initial", INITIAL_HEAD)
        .set_text("method", method);
    let builder = WorkflowBuilder::default().add_input("demand", 0.0..=10.0).add_parameter(
        "quota",
        0.0..=1e4,
        Some(1e3),
    );
    let workflow = builder.add_stage(allocation).add_stage(groundwater).build().unwrap();
    Scenario::new(build_deployment(workflow)).add_readings(0, |index| vec![get_demand(index as usize)])
}

fn build_deployment(workflow: Workflow) -> Deployment {
    build_ring(workflow, ROW_COUNT as u32)
}

/// Returns a ring of `count` devices in several regions.
fn build_ring(mut workflow: Workflow, count: u32) -> Deployment {
    (workflow.policy.period, workflow.policy.input_window) =
        (Duration::from_secs_f64(PERIOD_S), Duration::from_secs(5));
    workflow.policy.region_size = 16;
    let edges = (0..count).flat_map(|index| [1, 2, 3].map(|step| (index, (index + step) % count)));
    let mut deployment = Deployment::from_edges(count, edges, workflow);
    deployment.layout.cell_size = 5;
    deployment
}

/// Returns the heads after one backward Euler step with `withdrawals`, by Gauss-Seidel sweeps.
fn solve_step(previous: &[f64], withdrawals: &[f64]) -> Vec<f64> {
    let (mut heads, count) = (previous.to_vec(), previous.len());
    for row in (0..count).cycle().take(40 * count) {
        let neighbors = heads[(row + 1) % count] + heads[(row + count - 1) % count];
        let inflow = STORAGE * previous[row] + LEAKAGE * INITIAL_HEAD + COUPLING * neighbors;
        heads[row] = (inflow - withdrawals[row]) / (STORAGE + LEAKAGE + 2.0 * COUPLING);
    }
    heads
}

/// Returns the answers of binding rounds so far.
fn list_binding_answers(simulation: &Simulation) -> impl Iterator<Item = (usize, &AnswerEvent)> {
    simulation.get_history().iter().filter_map(|event| match event {
        HistoryEvent::Answer(answer) => Some((answer.binding_cycle?, answer)),
        _ => None,
    })
}

/// A simulation, with the binding rounds that any device has known to be decided.
struct Run {
    simulation: Simulation,
    bound_cycles: BTreeSet<usize>,
    has_iteration: bool,
    /// The cycle whose heads the test has kept from being saved before a switch, so that the next round may complete them.
    deferred_cycle: Option<usize>,
}

impl Run {
    fn new(scenario: &Scenario, seed: u64) -> Self {
        let simulation = Simulation::new(scenario, seed).unwrap();
        assert!(simulation.get_mesh().get_regions().len() > 1);
        let method =
            scenario.deployment.workflow.stages.iter().find_map(|stage| stage.settings.get("method"));
        let has_iteration = method.is_some_and(|method| *method != Setting::Text("direct".into()));
        Self { simulation, bound_cycles: BTreeSet::new(), has_iteration, deferred_cycle: None }
    }

    /// Runs until `offset_s` into `cycle`.
    fn run_until(&mut self, cycle: usize, offset_s: f64) {
        let end_s = cycle as f64 * PERIOD_S + offset_s;
        while self.simulation.get_time_s() < end_s - 1e-6 {
            self.simulation.run_until(end_s.min(self.simulation.get_time_s() + 1.0));
            let agents =
                self.simulation.get_mesh().get_nodes().filter_map(|node| self.simulation.get_agent(node));
            let cycles = agents.filter_map(|agent| agent.get_latest_binding_cycle());
            self.bound_cycles
                .extend(cycles.map(|cycle| (cycle - self.simulation.get_first_cycle()) as usize));
        }
    }

    /// Asserts that every settled binding answer from `first_cycle` on is within its bound of the central solver's, which
    /// starts from the initial heads there. Returns the number of devices with a settled head in each cycle.
    #[track_caller]
    fn check_answers(&self, first_cycle: usize) -> BTreeMap<usize, usize> {
        let (mut heads, mut suspended, mut counts) =
            (vec![INITIAL_HEAD; ROW_COUNT], Arc::from([]), BTreeMap::new());
        // Curtailment reads the heads of the last binding round.
        let mut bound_heads = heads.clone();
        let mut may_be_deferred = false;
        let mut cycles = self.bound_cycles.range(first_cycle..).copied();
        let first = cycles.next().expect("no cycle has had a binding round");
        for cycle in first..=cycles.next_back().unwrap_or(first) {
            let answers = list_binding_answers(&self.simulation).filter(|(other, _)| *other == cycle);
            let answers = Vec::from_iter(answers.map(|(_, answer)| answer));
            suspended = answers.first().map_or(suspended, |answer| answer.suspended.clone());
            // Nothing is allocated in the round that completes a deferred step.
            let is_pending = self.count_pending_devices(cycle) > 0;
            assert!(
                may_be_deferred || !is_pending,
                "cycle {cycle} is state_pending without an abandoned iteration"
            );
            let is_allocated = self.bound_cycles.contains(&cycle) && !is_pending;
            let shares = Vec::from_iter((0..ROW_COUNT).map(|row| {
                f64::from(is_allocated && !suspended.contains(&NodeId(row as u32)))
                    * get_demand(row)
                    * ((bound_heads[row] - ZERO_AT) / (FULL_AT - ZERO_AT)).clamp(0.0, 1.0)
            }));
            heads = solve_step(&heads, &shares);
            if self.bound_cycles.contains(&cycle) {
                bound_heads.clone_from(&heads);
                may_be_deferred = self.has_iteration && !is_pending;
            }
            let mut settled = BTreeSet::new();
            for answer in answers.into_iter().filter(|answer| answer.reason.is_none()) {
                let (row, value) = (answer.node.to_index(), answer.value.as_ref().unwrap()[0]);
                let (expected, max_error) = match answer.stage_index {
                    ALLOCATION => (shares[row], 1e-6),
                    _ => (heads[row], answer.error_bound.unwrap() * heads[row]),
                };
                assert!(
                    (value - expected).abs() <= max_error,
                    "cycle {cycle}: expected {expected}: {answer:?}"
                );
                settled.extend((answer.stage_index == GROUNDWATER).then_some(row));
            }
            counts.insert(cycle, settled.len());
        }
        assert_eq!(self.simulation.get_violations(), []);
        counts
    }

    /// Returns the number of devices whose binding allocation in `cycle` waits for the heads of a deferred step.
    fn count_pending_devices(&self, cycle: usize) -> usize {
        let answers = list_binding_answers(&self.simulation).filter(|(other, answer)| {
            (*other, answer.stage_index, answer.reason) == (cycle, ALLOCATION, Some(Reason::StatePending))
        });
        BTreeSet::from_iter(answers.map(|(_, answer)| answer.node)).len()
    }

    /// Returns the reasons of the binding answers of the stage at `stage_index` that the running devices hold.
    fn list_binding_reasons(&self, stage_index: usize) -> Vec<Option<Reason>> {
        let agents =
            self.simulation.get_mesh().get_nodes().filter_map(|node| self.simulation.get_agent(node));
        let get_reason = |answers: &[nexmoor_core::Answer]| {
            answers.get(stage_index).map_or(Some(Reason::NoRound), |answer| answer.reason)
        };
        let mut reasons = Vec::from_iter(agents.map(|agent| get_reason(agent.get_binding_answers())));
        reasons.dedup();
        reasons
    }
}
