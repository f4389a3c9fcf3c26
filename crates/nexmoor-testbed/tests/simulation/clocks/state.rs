//! The time of an allotment and of a transient aquifer, against a central solver that runs on the true time.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use nexmoor_core::manifest::{Setting, SparseMatrix};
use nexmoor_core::wire::{Abridged, AbridgedContent, Item, RequestBody};
use nexmoor_core::{Answer, NodeId, Reason};
use nexmoor_plan::{Deployment, NewEpoch, StageBuilder, WorkflowBuilder};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::{PERIOD_S, list_devices, step_clocks};
use crate::schedules::{inject_fault, observe_items};

const DEVICE_COUNT: usize = 12;
const ALLOCATION: usize = 1;
const GROUNDWATER: usize = 2;
const BALANCE: usize = 3;
const RAMP_WIDTH: f64 = 0.2;
const STORAGE: f64 = 40.0;
const INITIAL_HEAD: f64 = 20.0;
/// Each row couples to the next on a ring, and leaks to a fixed head of [`INITIAL_HEAD`]. Both are flows in [`PERIOD_S`].
const COUPLING: f64 = 1.0;
const LEAKAGE: f64 = 0.2;
const ALLOTMENT: f64 = 1000.0;
const DAY_S: f64 = 86_400.0;

/// Returns a ring in which device `k` pumps at row `k`, and all devices share an allotment with `resets`.
fn build_district(resets: &str, initial_usage: f64) -> Deployment {
    let count = DEVICE_COUNT as u32;
    let entries = (0..count).flat_map(|row| {
        let next = (row + 1) % count;
        [(row, row, 2.0 * COUPLING + LEAKAGE), (row, next, -COUPLING), (next, row, -COUPLING)]
    });
    let allocation = StageBuilder::new("allocation", "allocation")
        .set_text("quota", "quota")
        .set_text("maximum", "maximum")
        .set_text("minimum", "minimum")
        .set_text("level", "level")
        .set_number("ramp_width", RAMP_WIDTH)
        .add_upstream("mean");
    let groundwater = StageBuilder::new("groundwater", "linear_solve")
        .add_upstream("allocation")
        .set_setting(
            "matrix",
            Setting::Matrix(Arc::new(SparseMatrix::from_entries(DEVICE_COUNT, entries.collect()))),
        )
        .set_setting("constant", Setting::Vector([LEAKAGE * INITIAL_HEAD; DEVICE_COUNT].into()))
        .set_number("upstream_scale", -1.0)
        .set_number("storage", STORAGE)
        .set_number("initial", INITIAL_HEAD)
        .set_number("period_s", PERIOD_S)
        .set_text("method", "direct");
    let devices = Setting::List((0..count).map(|device| Setting::Text(device.to_string())).collect());
    let [parameter, resets] = ["allotment", resets].map(|text| Setting::Text(text.into()));
    let group =
        Setting::List(vec![parameter.clone(), devices, resets, parameter, Setting::Number(initial_usage)]);
    let balance = StageBuilder::new("balance", "allotment")
        .set_text("allocation", "allocation")
        .set_setting("groups", Setting::List(vec![group]));
    let builder = WorkflowBuilder::default()
        .add_input("minimum", 0.0..=1e4)
        .add_input("maximum", 0.0..=1e4)
        .add_input("level", 0.0..=1.0)
        .add_stage(StageBuilder::new("mean", "mean").set_text("field", "level"))
        .add_parameter("quota", 0.0..=1e5, Some(1e3))
        .add_parameter("allotment", 0.0..=1e9, Some(ALLOTMENT));
    let mut workflow =
        builder.add_stage(allocation).add_stage(groundwater).add_stage(balance).build().unwrap();
    (workflow.policy.period, workflow.policy.input_window) =
        (Duration::from_secs_f64(PERIOD_S), Duration::from_secs(5));
    workflow.policy.region_size = 6;
    let edges = (0..count).flat_map(|index| [1, 2, 3].map(|step| (index, (index + step) % count)));
    let mut deployment = Deployment::from_edges(count, edges, workflow);
    deployment.layout.cell_size = 3;
    deployment.links.iter_mut().for_each(|link| (link.loss, link.delay_ms) = (0.0, 10.0));
    deployment
}

fn set_setting(deployment: &mut Deployment, stage_index: usize, key: &str, setting: Setting) {
    deployment.workflow.stages[stage_index].settings.insert(key.into(), setting);
}

/// Makes the allocation fall from its whole maximum at `full_at` to 0 at `zero_at` of the previous value of `stage`.
fn add_curtailment(deployment: &mut Deployment, stage: &str, [zero_at, full_at]: [f64; 2]) {
    set_setting(deployment, ALLOCATION, "previous", Setting::List(vec![Setting::Text(stage.into())]));
    set_setting(deployment, ALLOCATION, "curtail.by", Setting::Text(format!("previous.{stage}")));
    set_setting(deployment, ALLOCATION, "curtail.zero_at", Setting::Number(zero_at));
    set_setting(deployment, ALLOCATION, "curtail.full_at", Setting::Number(full_at));
}

/// A simulation, and the state that follows from its shares on the true time.
struct Run {
    simulation: Simulation,
    heads: Vec<f64>,
    usage: f64,
    /// When the next cycle starts.
    start_s: f64,
    /// The round of the latest binding answers.
    round: u64,
}

impl Run {
    /// Returns a run in which device `k` demands `1 + k % 5`, which is half its maximum.
    fn new(deployment: &Deployment) -> Self {
        Self::with_inputs(deployment, |index| vec![0.0, f64::from(2 + index % 5 * 2), 0.25])
    }

    fn with_inputs(deployment: &Deployment, get_input: impl Fn(u32) -> Vec<f64>) -> Self {
        let scenario = Scenario::new(deployment.clone()).add_readings(0, get_input);
        let simulation = Simulation::new(&scenario, 1).unwrap();
        Self { simulation, heads: vec![INITIAL_HEAD; DEVICE_COUNT], usage: 0.0, start_s: 0.0, round: 0 }
    }

    fn get_answer(&self, device: usize, stage_index: usize) -> Option<&Answer> {
        let answers = self.simulation.get_agent(NodeId(device as u32))?.get_binding_answers();
        answers.get(stage_index).filter(|answer| answer.round.0 > self.round)
    }

    /// Takes one backward Euler step of `length_s` with `shares`, by Gauss-Seidel sweeps.
    fn solve_step(&mut self, length_s: f64, shares: &[f64]) {
        let (previous, length) = (self.heads.clone(), length_s / PERIOD_S);
        for row in (0..DEVICE_COUNT).cycle().take(30 * DEVICE_COUNT) {
            let neighbors =
                self.heads[(row + 1) % DEVICE_COUNT] + self.heads[(row + DEVICE_COUNT - 1) % DEVICE_COUNT];
            let inflow = STORAGE * previous[row] + length * (LEAKAGE * INITIAL_HEAD + COUPLING * neighbors);
            self.heads[row] = (inflow - shares[row]) / (STORAGE + length * (LEAKAGE + 2.0 * COUPLING));
        }
    }

    /// Runs a cycle of `length_s`, and asserts that its settled heads and balances are the central solver's. Returns the
    /// reasons of the allocation, the heads and the balance at device 0.
    #[track_caller]
    fn run_cycle(&mut self, length_s: f64) -> [Option<Reason>; 3] {
        self.start_s += length_s;
        self.simulation.run_until(self.start_s - 2.0);
        let get_value =
            |run: &Self, device, stage_index| Some(run.get_answer(device, stage_index)?.value.as_ref()?[0]);
        let shares = Vec::from_iter(
            (0..DEVICE_COUNT).map(|device| get_value(self, device, ALLOCATION).unwrap_or(0.0)),
        );
        self.solve_step(length_s, &shares);
        for (device, stage_index) in
            (0..DEVICE_COUNT).flat_map(|device| [(device, GROUNDWATER), (device, BALANCE)])
        {
            let Some(answer) = self.get_answer(device, stage_index).filter(|answer| answer.reason.is_none())
            else {
                continue;
            };
            let (expected, max_error) = match stage_index {
                GROUNDWATER => (self.heads[device], answer.error_bound.unwrap() * self.heads[device].abs()),
                _ => (answer.parameters[1].unwrap() - self.usage, 1e-5),
            };
            let error = (answer.value.as_ref().unwrap()[0] - expected).abs();
            assert!(error <= max_error, "before {} s: expected {expected}: {answer:?}", self.start_s);
        }
        self.usage += shares.iter().sum::<f64>();
        let reasons = [ALLOCATION, GROUNDWATER, BALANCE]
            .map(|index| self.get_answer(0, index).map_or(Some(Reason::NoRound), |answer| answer.reason));
        self.round = self.get_answer(0, ALLOCATION).map_or(self.round, |answer| answer.round.0);
        reasons
    }

    /// Runs `count` regular cycles, and returns the reasons of the last.
    #[track_caller]
    fn run_cycles(&mut self, count: usize) -> [Option<Reason>; 3] {
        (0..count).map(|_| self.run_cycle(PERIOD_S)).last().unwrap()
    }

    fn step_all_clocks(&mut self, offset_s: f64) {
        self.simulation.run_until(self.start_s);
        let nodes = list_devices(&self.simulation);
        step_clocks(&mut self.simulation, &nodes, offset_s);
    }

    /// Switches all devices off for the next `cycle_count` cycles.
    fn run_blackout(&mut self, cycle_count: usize) {
        let nodes = list_devices(&self.simulation);
        inject_fault(&mut self.simulation, FaultKind::Crash, &nodes, 2.5 + cycle_count as f64 * PERIOD_S);
        self.run_cycles(cycle_count);
    }

    /// Returns a daily reset at `offset_s` after the start of the simulation.
    fn format_reset(offset_s: f64) -> String {
        let start = Self::new(&build_district("never", 0.0)).simulation.get_first_cycle() as f64 * PERIOD_S;
        let minute = ((start + offset_s).rem_euclid(DAY_S) / 60.0) as u32;
        format!("daily {:02}:{:02}", minute / 60, minute % 60)
    }
}

const SETTLED: [Option<Reason>; 3] = [None; 3];

#[test]
fn a_boot_with_clocks_that_are_behind_leaves_no_trace_once_they_are_set() {
    for offset_s in [-3.0 * 3600.0, -20_000.0 * DAY_S] {
        let mut run = Run::new(&build_district(&Run::format_reset(-7200.0), 0.0));
        assert_eq!(run.run_cycles(3), SETTLED);
        run.run_blackout(2);
        run.step_all_clocks(offset_s);
        let reasons = run.run_cycles(2);
        run.step_all_clocks(-offset_s);
        assert_eq!(run.run_cycles(2), SETTLED);
        assert_eq!(reasons[0], Some(Reason::ClockBehindState));
    }
}

#[test]
fn initial_values_wait_for_clocks_that_are_behind_their_plan() {
    let mut deployment = build_district(&Run::format_reset(-7200.0), 400.0);
    deployment.unix_time = Some(Run::new(&deployment).simulation.get_unix_time());
    let mut run = Run { usage: 400.0, ..Run::new(&deployment) };
    run.step_all_clocks(-20_000.0 * DAY_S);
    run.run_cycles(2);
    run.step_all_clocks(20_000.0 * DAY_S);
    assert_eq!(run.run_cycles(2), SETTLED);
}

#[test]
fn an_initial_usage_ends_at_a_reset_between_its_plan_and_the_first_binding_round() {
    let mut deployment = build_district(&Run::format_reset(-600.0), 400.0);
    deployment.unix_time = Some(Run::new(&deployment).simulation.get_unix_time() - Duration::from_secs(1200));
    assert_eq!(Run::new(&deployment).run_cycles(2), SETTLED);
}

/// Returns a run whose clocks have been ahead by `offset_s` for `cycle_count` cycles, and have just returned.
fn return_from_future(deployment: &Deployment, offset_s: f64, cycle_count: usize) -> Run {
    let mut run = Run::new(deployment);
    run.run_cycles(2);
    run.step_all_clocks(offset_s);
    // No device can tell these cycles from those after an outage, so the central solver only counts their shares.
    for _ in 0..cycle_count {
        run.start_s += PERIOD_S;
        run.simulation.run_until(run.start_s - 2.0);
        let shares = (0..DEVICE_COUNT)
            .map(|device| run.get_answer(device, ALLOCATION).unwrap().value.as_ref().unwrap()[0]);
        let shares = Vec::from_iter(shares);
        run.solve_step(PERIOD_S, &shares);
        run.usage += shares.iter().sum::<f64>();
        run.round = run.get_answer(0, ALLOCATION).unwrap().round.0;
    }
    run.step_all_clocks(-offset_s);
    run
}

#[test]
fn clocks_that_return_from_the_future_settle_no_refilled_balance_and_no_recovered_head() {
    let mut deployment = build_district(&Run::format_reset(-7200.0), 0.0);
    add_curtailment(&mut deployment, "groundwater", [15.0, 16.0]);
    // The clocks return to unused cycles, run up to the state's time, or return to cycles that have had their rounds.
    for (offset_s, cycle_count) in [(400.0 * DAY_S, 1), (6.0 * PERIOD_S, 2), (4.0 * PERIOD_S, 6)] {
        let mut run = return_from_future(&deployment, offset_s, cycle_count);
        assert_eq!(run.run_cycles(9)[0], Some(Reason::ClockBehindState), "offset_s {offset_s}");
    }
}

#[test]
fn an_allocation_that_reads_no_head_resumes_once_the_clocks_have_reached_the_state() {
    let mut deployment = build_district("never", 0.0);
    for (offset_s, cycle_count) in [(6.0 * PERIOD_S, 2), (4.0 * PERIOD_S, 6)] {
        let mut run = return_from_future(&deployment, offset_s, cycle_count);
        assert_eq!(run.run_cycles(9), [None, Some(Reason::ClockBehindState), None], "offset_s {offset_s}");
    }
    // These clocks are behind, and are set only after they have reached the state's time, so the stored heads are true.
    let mut run = Run::new(&deployment);
    run.run_cycles(2);
    run.run_blackout(2);
    run.step_all_clocks(-6.0 * PERIOD_S);
    run.run_cycles(4);
    run.step_all_clocks(6.0 * PERIOD_S);
    assert_eq!(run.run_cycles(3), [None, Some(Reason::ClockBehindState), None]);
    deployment.new_epoch = Some(NewEpoch { unix_time: run.simulation.get_unix_time(), lost: Vec::new() });
    run.simulation.set_keeps_values(true);
    run.simulation.plan_update(&deployment, &[]).unwrap();
    assert_eq!(run.simulation.submit_manifest(NodeId(0), 2), Some(Ok(())));
    assert_eq!(run.run_cycles(4), SETTLED);
}

/// Steps all clocks back by `period_count` and a half periods, and corrects them across one cycle boundary fewer.
fn check_exact_correction(period_count: f64) {
    let mut run = Run::new(&build_district("never", 0.0));
    run.run_cycles(2);
    let (nodes, step_s) = (list_devices(&run.simulation), (period_count + 0.5) * PERIOD_S);
    for (delay_s, offset_s) in [(0.25 * PERIOD_S, -step_s), (0.75 * PERIOD_S, step_s)] {
        run.simulation.run_until(run.start_s + delay_s);
        step_clocks(&mut run.simulation, &nodes, offset_s);
    }
    run.simulation.run_until(run.start_s + 3.0 * PERIOD_S - 2.0);
    let reasons = Vec::from_iter((0..4).map(|index| run.get_answer(0, index).unwrap().reason));
    assert!(reasons == [None; 4], "a stage is partial after the correction: {reasons:?}");
}

#[test]
fn the_exact_correction_of_a_fractional_number_of_periods_continues_the_state() {
    [1.0, 2.0, 10.0].into_iter().for_each(check_exact_correction);
}

/// Returns the reason of the heads two cycles after all clocks have stepped back by 370 s, across two cycle boundaries.
/// `correction_delay_s` after that step, they step forward again.
fn run_short_backward_step(correction_delay_s: Option<f64>) -> Option<Reason> {
    let (mut deployment, period_s) = (build_district("never", 0.0), 300.0);
    deployment.workflow.policy.period = Duration::from_secs_f64(period_s);
    let mut simulation = Run::new(&deployment).simulation;
    let (nodes, step_time_s) = (list_devices(&simulation), 2.0 * period_s + 25.0);
    simulation.run_until(step_time_s);
    step_clocks(&mut simulation, &nodes, -370.0);
    if let Some(delay_s) = correction_delay_s {
        simulation.run_until(step_time_s + delay_s);
        step_clocks(&mut simulation, &nodes, 370.0);
    }
    simulation.run_until(5.0 * period_s - 2.0);
    simulation.get_agent(NodeId(0)).unwrap().get_binding_answers()[GROUNDWATER].reason
}

#[test]
fn a_correction_across_one_cycle_boundary_undoes_a_step_across_two() {
    let reasons = [Some(65.0), Some(270.0), None].map(run_short_backward_step);
    assert_eq!(reasons, [None, None, Some(Reason::ClockBehindState)]);
}

/// The clocks step back by 370 s and are never set. The outage delays the round in the state's cycle by about two minutes.
#[test]
fn an_outage_does_not_pass_for_the_correction_of_a_backward_step() {
    for kind in [FaultKind::Crash, FaultKind::Pause] {
        let mut deployment = build_district("never", 0.0);
        deployment.workflow.policy.period = Duration::from_secs(300);
        let mut simulation = Run::new(&deployment).simulation;
        let nodes = list_devices(&simulation);
        simulation.run_until(625.0);
        step_clocks(&mut simulation, &nodes, -370.0);
        simulation.run_until(960.0);
        inject_fault(&mut simulation, kind.clone(), &nodes, 140.0);
        simulation.run_until(1498.0);
        let reason = simulation.get_agent(NodeId(0)).unwrap().get_binding_answers()[GROUNDWATER].reason;
        assert_eq!(reason, Some(Reason::ClockBehindState), "{kind:?}");
    }
}

/// Every device restarts across the correction, so the proposer states no forward step, as a corrupt one may.
#[test]
#[should_panic(expected = "the heads stay partial")]
fn known_issue_a_proposer_that_states_no_forward_step_keeps_the_heads_partial() {
    let mut deployment = build_district("never", 0.0);
    deployment.workflow.policy.period = Duration::from_secs(300);
    let mut simulation = Run::new(&deployment).simulation;
    let nodes = list_devices(&simulation);
    simulation.run_until(625.0);
    step_clocks(&mut simulation, &nodes, -370.0);
    simulation.run_until(689.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 1.5);
    simulation.run_until(690.0);
    step_clocks(&mut simulation, &nodes, 370.0);
    simulation.run_until(1498.0);
    let reason = simulation.get_agent(NodeId(0)).unwrap().get_binding_answers()[GROUNDWATER].reason;
    assert_ne!(reason, Some(Reason::ClockBehindState), "the heads stay partial");
}

#[test]
fn clocks_that_are_set_in_several_steps_continue_the_state() {
    let mut run = Run::new(&build_district("never", 0.0));
    run.run_cycles(2);
    run.step_all_clocks(-20.0 * PERIOD_S);
    let nodes = list_devices(&run.simulation);
    for _ in 0..5 {
        run.simulation.run_for(15.0);
        step_clocks(&mut run.simulation, &nodes, 4.0 * PERIOD_S);
    }
    run.simulation.run_until(run.start_s + 4.0 * PERIOD_S - 2.0);
    assert_eq!(
        [ALLOCATION, GROUNDWATER, BALANCE].map(|index| run.get_answer(0, index).unwrap().reason),
        SETTLED
    );
}

/// Sets all clocks, which are still behind by `lag_s`, and asserts that the next cycle settles.
#[track_caller]
fn assert_correction_continues_state(mut run: Run, lag_s: f64) {
    let nodes = list_devices(&run.simulation);
    step_clocks(&mut run.simulation, &nodes, lag_s);
    run.simulation.run_until(((run.simulation.get_time_s() / PERIOD_S).floor() + 2.0) * PERIOD_S - 2.0);
    let reasons = [ALLOCATION, GROUNDWATER, BALANCE].map(|index| run.get_answer(0, index).unwrap().reason);
    assert_eq!(reasons, SETTLED);
}

/// The first round has one region's summary from before the step, and the other's from after it.
#[test]
fn a_step_before_the_first_draft_of_a_boot_counts_as_a_correction() {
    let mut run = Run::new(&build_district("never", 0.0));
    run.run_cycles(6);
    let nodes = list_devices(&run.simulation);
    inject_fault(&mut run.simulation, FaultKind::Crash, &nodes, 10.0);
    run.step_all_clocks(-5.0 * PERIOD_S);
    let simulation = &mut run.simulation;
    simulation.run_for(8.001);
    let region = simulation.get_mesh().get_regions()[1];
    let boundary_s = simulation.get_unix_time().as_secs() - 4 * PERIOD_S as u64;
    crate::schedules::drop_items(simulation, move |item| {
        let Item::Summary(summary, _) = item else { return false };
        (summary.content.region == region) != (summary.content.read_s > boundary_s)
    });
    simulation.run_for(4.0);
    step_clocks(simulation, &nodes, 2.8 * PERIOD_S);
    let find_time = |mesh: &Simulation| mesh.get_agent(NodeId(0)).unwrap().get_answers()[0].inputs_fixed_at;
    assert!(simulation.wait_until(20.0, |mesh| find_time(mesh).is_some()));
    assert!(find_time(simulation).unwrap().as_secs() < boundary_s);
    crate::schedules::clear_edits(simulation);
    simulation.run_for(10.0);
    assert_correction_continues_state(run, 2.2 * PERIOD_S);
}

#[test]
fn short_steps_between_a_draft_and_its_decision_count_as_corrections() {
    let mut run = Run::new(&build_district("never", 0.0));
    run.run_cycles(2);
    run.step_all_clocks(-20.5 * PERIOD_S);
    let (nodes, simulation) = (list_devices(&run.simulation), &mut run.simulation);
    for _ in 0..12 {
        simulation.run_for(15.0);
        let (sender, receiver) = std::sync::mpsc::channel();
        crate::schedules::drop_items(simulation, move |item| {
            is_commit_request(item) && sender.send(()).is_ok()
        });
        simulation.submit_input(NodeId(0), &[0.0, 2.0, 0.25]).unwrap();
        assert!(simulation.wait_until(PERIOD_S, |_| receiver.try_recv().is_ok()));
        step_clocks(simulation, &nodes, 12.0);
        simulation.run_for(2.0);
        crate::schedules::clear_edits(simulation);
    }
    simulation.run_for(15.0);
    assert_correction_continues_state(run, 18.1 * PERIOD_S);
}

#[test]
fn clocks_that_precede_the_plan_can_be_set_during_an_outage() {
    let mut deployment = build_district("never", 0.0);
    deployment.unix_time = Some(Run::new(&deployment).simulation.get_unix_time());
    let mut run = Run::new(&deployment);
    run.run_cycles(2);
    run.step_all_clocks(-20_000.0 * DAY_S);
    assert_eq!(run.run_cycles(2)[0], Some(Reason::ClockBehindState));
    run.run_blackout(1);
    run.step_all_clocks(20_000.0 * DAY_S);
    assert_eq!(run.run_cycles(2), SETTLED);
}

#[test]
fn an_allotment_resumes_at_the_first_reset_after_the_time_of_its_state() {
    let mut deployment = build_district(&format!("every {}s", 4.0 * PERIOD_S), 0.0);
    deployment.workflow.stages[GROUNDWATER].settings.retain(|key, _| key != "storage" && key != "initial");
    let mut simulation = Run::new(&deployment).simulation;
    let nodes = list_devices(&simulation);
    for (cycle, offset_s) in [(2.0, 4.0 * PERIOD_S), (3.0, -4.0 * PERIOD_S)] {
        simulation.run_until(cycle * PERIOD_S);
        step_clocks(&mut simulation, &nodes, offset_s);
    }
    // The state is of cycle 6.
    let first_cycle = simulation.get_first_cycle();
    let reset_cycle = (first_cycle + 7).next_multiple_of(4) - first_cycle;
    for cycle in (3..=reset_cycle).filter(|cycle| *cycle != 6) {
        simulation.run_until((cycle + 1) as f64 * PERIOD_S - 2.0);
        let answers = simulation.get_agent(NodeId(0)).unwrap().get_binding_answers();
        let expected = (cycle < reset_cycle).then_some(Reason::ClockBehindState);
        assert_eq!([ALLOCATION, BALANCE].map(|index| answers[index].reason), [expected; 2], "cycle {cycle}");
    }
    assert_eq!(simulation.get_settled_value(NodeId(0), BALANCE), Some(&[ALLOTMENT][..]));
}

#[test]
fn an_epoch_continues_a_state_that_clocks_in_the_future_have_left() {
    let mut deployment = build_district("never", 0.0);
    let mut run = return_from_future(&deployment, 400.0 * DAY_S, 1);
    assert_eq!(run.run_cycles(2), [Some(Reason::ClockBehindState), Some(Reason::WaitingForUpstream), None]);
    deployment.new_epoch = Some(NewEpoch { unix_time: run.simulation.get_unix_time(), lost: Vec::new() });
    run.simulation.set_keeps_values(true);
    run.simulation.plan_update(&deployment, &[]).unwrap();
    assert_eq!(run.simulation.submit_manifest(NodeId(0), 2), Some(Ok(())));
    run.simulation.run_until(run.start_s + 4.0 * PERIOD_S - 2.0);
    assert!((0..4).all(|index| run.get_answer(0, index).is_some_and(|answer| answer.reason.is_none())));
}

#[test]
fn an_edited_offset_neither_skips_nor_repeats_a_reset() {
    // The switch falls between the two times, in cycle 4 or 5.
    for (reset_cycles, expected_cycle) in [([2.0, 8.0], 2..=2), ([8.0, 2.0], 4..=6)] {
        let [before, after] =
            reset_cycles.map(|cycle| build_district(&Run::format_reset(cycle * PERIOD_S), 0.0));
        let mut simulation = Run::new(&before).simulation;
        let balances = Vec::from_iter((0..11).filter_map(|cycle| {
            if cycle == 4 {
                simulation.plan_update(&after, &[]).unwrap();
                assert_eq!(simulation.submit_manifest(NodeId(0), 2), Some(Ok(())));
            }
            simulation.run_until(f64::from(cycle + 1) * PERIOD_S - 2.0);
            let answer = simulation.get_agent(NodeId(0)).unwrap().get_binding_answers().get(BALANCE)?;
            Some((cycle, answer.value.as_ref().unwrap()[0]))
        }));
        let resets = Vec::from_iter(balances[1..].iter().filter(|(_, balance)| *balance == ALLOTMENT));
        assert!(matches!(resets[..], [(cycle, _)] if expected_cycle.contains(cycle)), "{balances:?}");
    }
}

#[test]
#[should_panic(expected = "no binding round in a repeated cycle")]
fn known_issue_cycles_that_repeat_after_a_backward_step_have_no_binding_round() {
    let mut run = Run::new(&build_district("never", 0.0));
    run.run_cycles(4);
    run.step_all_clocks(-3.0 * PERIOD_S);
    assert_ne!(run.run_cycles(2)[0], Some(Reason::NoRound), "no binding round in a repeated cycle");
}

#[test]
fn a_site_that_boots_with_wrong_clocks_gives_no_round_its_time() {
    // Without its clock polls, the site signs a wrong time, and the root has to refuse it.
    for (offset_s, has_polls) in
        [(2.5 * PERIOD_S, true), (-2.0 * PERIOD_S, true), (2.5 * PERIOD_S, false), (-2.0 * PERIOD_S, false)]
    {
        let mut workflow = build_district("never", 0.0).workflow;
        workflow.stages.remove(GROUNDWATER);
        workflow.policy.region_size = 24;
        let edges = (0..24).flat_map(|index| [1, 2].map(|step| (index, (index + step) % 24)));
        let mut run = Run::new(&Deployment::from_edges(24, edges, workflow));
        let simulation = &mut run.simulation;
        simulation.run_until(25.0);
        let site = simulation.get_mesh().get_first_configuration().regions[0].0[1].members.clone();
        let (nodes, round) = (list_devices(simulation), simulation.get_status(NodeId(0)).unwrap().round);
        inject_fault(simulation, FaultKind::Crash, &nodes, 1.0);
        step_clocks(simulation, &site, offset_s);
        simulation.run_for(1.001);
        if !has_polls {
            super::drop_clock_polls(simulation);
        }
        simulation.submit_input(NodeId(12), &[0.0, 3.0, 0.25]).unwrap();
        let find_new_answer = |mesh: &Simulation| {
            mesh.get_agent(NodeId(0))
                .unwrap()
                .get_answers()
                .first()
                .filter(|answer| answer.round > round)
                .cloned()
        };
        let has_answer = simulation.wait_until(30.0, |mesh| find_new_answer(mesh).is_some());
        assert!(has_answer || !has_polls, "offset_s {offset_s}: no round");
        let time_s = simulation.get_unix_time().as_secs();
        let fixed_s =
            find_new_answer(simulation).map_or(time_s, |answer| answer.inputs_fixed_at.unwrap().as_secs());
        assert!(
            fixed_s.abs_diff(time_s) <= 30,
            "offset_s {offset_s}, has_polls {has_polls}: {fixed_s} at {time_s}"
        );
    }
}

fn is_commit_request(item: &Item) -> bool {
    let (Item::Request(signed) | Item::Abridged(Abridged { content: AbridgedContent::Request(signed), .. })) =
        item
    else {
        return false;
    };
    matches!(signed.content.body, RequestBody::Commit(_))
}

/// Drops the items for which `is_dropped` holds during the second cycle, and checks the next binding round.
fn check_interrupted_commit(has_blackout: bool, is_dropped: impl Fn(&Item) -> bool + Send + Sync + 'static) {
    let mut run = Run::new(&build_district("never", 0.0));
    run.run_cycles(1);
    crate::schedules::drop_items(&mut run.simulation, is_dropped);
    assert_eq!(run.run_cycles(1)[0], Some(Reason::NoRound));
    run.simulation.run_until(2.0 * PERIOD_S);
    if has_blackout {
        run.run_blackout(1);
    }
    crate::schedules::clear_edits(&mut run.simulation);
    assert_eq!(run.run_cycles(1), SETTLED);
}

/// The council has prepared the round within its cycle, and only the proposer has locked it.
#[test]
fn a_round_that_is_not_committed_within_its_cycle_charges_nothing() {
    [false, true]
        .into_iter()
        .for_each(|has_blackout| check_interrupted_commit(has_blackout, is_commit_request));
}

/// A quorum has locked the round within its cycle, so some device may hold its decision and its shares.
#[test]
#[should_panic(expected = "before 180 s: expected")]
fn known_issue_the_state_counts_a_locked_round_that_reaches_no_valve() {
    let is_committing = std::sync::atomic::AtomicBool::new(false);
    check_interrupted_commit(false, move |item| {
        is_committing.fetch_or(is_commit_request(item), std::sync::atomic::Ordering::Relaxed)
            && matches!(item, Item::Vote(_))
    });
}

/// No batch is signed for 35 s after the binding round, and the operator changes the quota every 5 s.
#[test]
fn commands_wait_for_the_batch_with_the_state_after_one_pending_round() {
    let mut run = Run::new(&build_district("never", 0.0));
    run.run_cycles(1);
    let simulation = &mut run.simulation;
    assert!(simulation.wait_until(20.0, |mesh| {
        mesh.get_agent(NodeId(0)).unwrap().get_latest_binding_cycle() == Some(mesh.get_first_cycle() + 1)
    }));
    crate::schedules::drop_items(
        simulation,
        |item| matches!(item, Item::Request(signed) if matches!(signed.content.body, RequestBody::SignBatch { .. })),
    );
    let mut pending_rounds = std::collections::BTreeSet::new();
    for index in 0..7 {
        simulation.submit_parameter(NodeId(index), "quota", f64::from(900 + index)).ok();
        simulation.run_for(5.0);
        let answer = &simulation.get_agent(NodeId(0)).unwrap().get_answers()[BALANCE];
        pending_rounds.extend((answer.reason == Some(Reason::StatePending)).then_some(answer.round));
    }
    crate::schedules::clear_edits(simulation);
    assert!(
        (1..=2).contains(&pending_rounds.len()),
        "these rounds have waited for the state: {pending_rounds:?}"
    );
    assert!(simulation.wait_until(15.0, |mesh| mesh.get_settled_value(NodeId(0), GROUNDWATER).is_some()));
}

#[test]
fn each_step_has_the_length_of_its_cycle_across_a_change_of_the_schedule() {
    for (period_s, offset_s, has_blackout) in
        [(180, 0, false), (40, 0, false), (60, 25, false), (180, 7, true)]
    {
        let mut deployment = build_district("never", 0.0);
        let mut run = Run::new(&deployment);
        run.run_cycles(2);
        let policy = &mut deployment.workflow.policy;
        (policy.period, policy.schedule_offset) =
            (Duration::from_secs(period_s), Duration::from_secs(offset_s));
        deployment.schedule_change.unix_time =
            Some(run.simulation.get_unix_time() + Duration::from_secs(250));
        let mesh = run.simulation.plan_update(&deployment, &[]).unwrap().mesh.clone();
        assert_eq!(run.simulation.submit_manifest(NodeId(0), 2), Some(Ok(())));
        let cycles = run.simulation.get_first_cycle() + 2..;
        let lengths_s = cycles.map(|cycle| mesh.get_policy().get_cycle_lengths(cycle).1.as_secs_f64());
        let lengths_s = Vec::from_iter(lengths_s.take(if has_blackout { 40 } else { 8 }));
        for (index, length_s) in lengths_s.iter().enumerate() {
            if has_blackout && index == 3 {
                let (nodes, duration_s) =
                    (list_devices(&run.simulation), lengths_s[3..38].iter().sum::<f64>());
                inject_fault(&mut run.simulation, FaultKind::Crash, &nodes, duration_s + 2.5);
            }
            let (reasons, is_off) = (run.run_cycle(*length_s), has_blackout && (3..38).contains(&index));
            assert!(
                index < 2 || is_off || reasons == SETTLED,
                "period_s {period_s}, index {index}: {reasons:?}"
            );
        }
    }
}

#[test]
fn heads_after_a_long_gap_are_those_of_one_step_for_each_cycle() {
    let mut run = Run::new(&build_district("never", 0.0));
    for cycle_count in [3, 17, 144] {
        assert_eq!(run.run_cycles(3), SETTLED);
        run.run_blackout(cycle_count);
    }
    assert_eq!(run.run_cycles(1), SETTLED);
}

#[test]
fn heads_outside_their_valid_range_keep_the_state_and_every_cycle_of_pumping() {
    for (has_curtailment, cycle_count) in [(false, 9), (false, 10), (true, 10)] {
        let mut deployment = build_district("never", 0.0);
        set_setting(
            &mut deployment,
            GROUNDWATER,
            "row_ranges",
            Setting::Vector([19.6, 30.0].repeat(DEVICE_COUNT).into()),
        );
        if has_curtailment {
            add_curtailment(&mut deployment, "groundwater", [15.0, 16.0]);
        }
        let mut run = Run::new(&deployment);
        let reasons = Vec::from_iter((0..cycle_count).map(|_| run.run_cycle(PERIOD_S)));
        assert!(reasons.iter().any(|reasons| reasons[1] == Some(Reason::OutOfRange)), "{reasons:?}");
        // The heads are still outside their range after the first gap, so a deferred cycle may follow skipped ones.
        run.run_blackout(20);
        run.run_cycles(1);
        run.run_blackout(600);
        assert_eq!(run.run_cycles(2), SETTLED);
    }
}

#[test]
fn the_heads_of_an_imported_model_settle_only_once_their_excursion_is_made_up() {
    let (mut deployment, min_head) = (build_district("never", 0.0), 19.35);
    let ranges = Setting::Vector([min_head, 30.0].repeat(DEVICE_COUNT).into());
    set_setting(&mut deployment, GROUNDWATER, "row_ranges", ranges);
    set_setting(&mut deployment, GROUNDWATER, "head_tolerance_m", Setting::Number(0.1));
    let (mut run, mut deficits) = (Run::new(&deployment), [0.0_f64; DEVICE_COUNT]);
    let (mut delayed_count, mut cleared_count) = (0, 0);
    for index in 0..200 {
        if index == 8 {
            run.simulation.submit_parameter(NodeId(0), "quota", 0.0).unwrap();
        }
        let is_settled = run.run_cycle(PERIOD_S) == SETTLED;
        for (deficit, head) in deficits.iter_mut().zip(&run.heads) {
            *deficit = (*deficit + min_head - head).max(0.0);
        }
        // The state counts every second cycle, since the others fail.
        let max_deficit = deficits.into_iter().fold(0.0, f64::max);
        assert!(!is_settled || max_deficit < 0.3, "cycle {index} has settled with the deficit {max_deficit}");
        delayed_count += usize::from(!is_settled && run.heads.iter().all(|head| *head > min_head));
        cleared_count += usize::from(index > 8 && max_deficit == 0.0);
        if cleared_count == 6 {
            assert!(is_settled && delayed_count > 6, "cycle {index}: {delayed_count} cycles were delayed");
            return;
        }
    }
    panic!("the deficits remain: {deficits:?}");
}

#[test]
fn heads_that_have_been_dry_stay_partial_until_the_operator_sets_them() {
    for (dry_head, stays_partial) in [(19.3, true), (10.0, false)] {
        let mut deployment = build_district("never", 0.0);
        let ranges = Setting::Vector([19.35, 30.0].repeat(DEVICE_COUNT).into());
        set_setting(&mut deployment, GROUNDWATER, "row_ranges", ranges);
        set_setting(
            &mut deployment,
            GROUNDWATER,
            "dry_heads",
            Setting::Vector([dry_head; DEVICE_COUNT].into()),
        );
        set_setting(&mut deployment, GROUNDWATER, "head_tolerance_m", Setting::Number(0.1));
        let mut run = Run::new(&deployment);
        run.run_cycles(8);
        run.simulation.submit_parameter(NodeId(0), "quota", 0.0).unwrap();
        run.run_cycles(2);
        run.run_blackout(600);
        let has_settled = (0..8).any(|_| run.run_cycle(PERIOD_S) == SETTLED);
        assert_eq!(has_settled, !stays_partial, "dry_head: {dry_head}");
        if stays_partial {
            let names_remedy = |mesh: &Simulation| {
                let answer = &mesh.get_agent(NodeId(0)).unwrap().get_answers()[GROUNDWATER];
                answer.detail.as_ref().is_some_and(|detail| detail.contains("state_version"))
            };
            assert!(run.simulation.wait_until(2.0 * PERIOD_S, names_remedy));
            set_setting(&mut deployment, GROUNDWATER, "state_version", Setting::Number(1.0));
            run.simulation.plan_update(&deployment, &[]).unwrap();
            assert_eq!(run.simulation.submit_manifest(NodeId(0), 2), Some(Ok(())));
            run.simulation.run_for(3.0 * PERIOD_S);
            assert!(run.simulation.wait_until(PERIOD_S, Simulation::is_mesh_settled));
        }
    }
}

#[test]
fn a_partial_share_defers_the_pumping_of_its_cycle() {
    let mut deployment = build_district("never", ALLOTMENT - 1e-6);
    add_curtailment(&mut deployment, "groundwater", [15.0, 16.0]);
    deployment.workflow.parameters[0].default = Some(1e5);
    let get_input = |index| vec![0.0, 1e4, if index == 3 { 0.301 } else { 0.25 }];
    let mut run = Run { usage: ALLOTMENT - 1e-6, ..Run::with_inputs(&deployment, get_input) };
    assert_eq!(run.run_cycles(1)[1], Some(Reason::WaitingForUpstream));
    run.simulation.submit_parameter(NodeId(0), "allotment", 1.1 * ALLOTMENT).unwrap();
    assert_eq!(run.run_cycles(2), SETTLED);
    for _ in 0..2 {
        run.simulation.submit_parameter(NodeId(0), "allotment", run.usage + 1.1e-6).unwrap();
        let reasons = [(); 2].map(|()| run.run_cycles(1)[0]);
        assert_eq!(reasons, [Some(Reason::NotConverged), Some(Reason::StatePending)]);
    }
    run.simulation.submit_parameter(NodeId(0), "allotment", run.usage + 20.0).unwrap();
    assert_eq!(run.run_cycles(2), SETTLED);
}

#[test]
fn the_previous_balance_is_each_devices_last_binding_balance() {
    let mut deployment = build_district("never", 100.0);
    add_curtailment(&mut deployment, "balance", [0.0, 2.0 * ALLOTMENT]);
    let mut run = Run { usage: 100.0, ..Run::new(&deployment) };
    let mut previous_balance = ALLOTMENT - 100.0;
    for _ in 0..4 {
        assert_eq!(run.run_cycles(1), SETTLED);
        let get_value = |device, stage_index: usize| {
            run.simulation.get_agent(NodeId(device)).unwrap().get_binding_answers()[stage_index]
                .value
                .as_ref()
                .unwrap()[0]
        };
        for device in 0..DEVICE_COUNT as u32 {
            let expected = f64::from(1 + device % 5) * previous_balance / ALLOTMENT;
            assert!((get_value(device, ALLOCATION) - expected).abs() < 1e-6, "device {device}");
        }
        previous_balance = get_value(0, BALANCE);
    }
}

#[test]
fn a_preview_includes_the_next_cycles_reset() {
    let mut run = Run::new(&build_district(&Run::format_reset(PERIOD_S), 0.0));
    run.simulation.run_until(25.0);
    run.simulation.submit_input(NodeId(0), &[0.0, 1.0, 0.25]).unwrap();
    run.simulation.run_until(50.0);
    assert_eq!(run.simulation.get_agent(NodeId(0)).unwrap().get_answers()[BALANCE].binding_cycle, None);
    assert_eq!(run.simulation.get_settled_value(NodeId(0), BALANCE), Some(&[ALLOTMENT][..]));
}

/// Returns the input of the device at `index` in `cycle`. Some levels lie beyond either end of the demand's ramp.
fn compute_input(index: u32, cycle: u32) -> Vec<f64> {
    let level = 0.1 + 0.03 * f64::from(index * 5 % 12) + 1e-4 * f64::from(cycle * index % 7);
    vec![0.5, f64::from(4 + index % 3), level]
}

#[test]
fn curtailment_reduces_the_limits_and_leaves_the_demand() {
    for quota in [1000.0, 18.0] {
        let mut deployment = build_district("never", 0.0);
        add_curtailment(&mut deployment, "groundwater", [19.0, 20.4]);
        deployment.workflow.parameters[0].default = Some(quota);
        let mut run = Run::with_inputs(&deployment, |index| compute_input(index, 0));
        for cycle in 0..10 {
            let inputs = Vec::from_iter((0..DEVICE_COUNT as u32).map(|index| compute_input(index, cycle)));
            run.simulation.run_until(run.start_s + 1.0);
            (0..)
                .zip(&inputs)
                .for_each(|(index, input)| run.simulation.submit_input(NodeId(index), input).unwrap());
            let (heads, mean) = (run.heads.clone(), inputs.iter().map(|input| input[2]).sum::<f64>() / 12.0);
            let compute_share = |device: usize, price: f64| {
                let ([minimum, maximum, level], factor) =
                    (inputs[device][..].try_into().unwrap(), (heads[device] - 19.0) / 1.4);
                let demand =
                    minimum + (maximum - minimum) * (0.5 + (mean - level) / RAMP_WIDTH).clamp(0.0, 1.0);
                (demand - price).clamp(factor * minimum, factor * maximum)
            };
            let [_, price] = (0..60).fold([0.0, 10.0], |[low, high]: [f64; 2], _| {
                let total: f64 =
                    (0..DEVICE_COUNT).map(|device| compute_share(device, low.midpoint(high))).sum();
                if total > quota { [low.midpoint(high), high] } else { [low, low.midpoint(high)] }
            });
            assert_eq!(run.run_cycles(1), SETTLED);
            for device in 0..DEVICE_COUNT {
                let answers = run.simulation.get_agent(NodeId(device as u32)).unwrap().get_binding_answers();
                let (share, expected) =
                    (answers[ALLOCATION].value.as_ref().unwrap()[0], compute_share(device, price));
                assert!(
                    (share - expected).abs() < 1e-6,
                    "cycle {cycle}, device {device}: {share}; expected {expected}"
                );
            }
        }
    }
}

#[test]
fn every_method_keeps_a_years_errors_within_the_tolerance() {
    const CYCLE_COUNT: u32 = 12;
    for method in ["direct", "jacobi", "block_jacobi"] {
        let mut deployment = build_district("never", 0.0);
        set_setting(&mut deployment, GROUNDWATER, "method", Setting::Text(method.into()));
        deployment.workflow.parameters[0].default = Some(18.0);
        let mut run = Run::with_inputs(&deployment, |index| compute_input(index, 0));
        let error = Arc::new(Mutex::new(0.0));
        let largest_error = error.clone();
        run.run_cycles(1);
        observe_items(&mut run.simulation, move |item| {
            if let Item::Decision(decision) = item
                && let Some(header) = decision.content.proposal.get_header()
                && let Some(time) = header.state.statuses[GROUNDWATER].get_time()
            {
                let mut error = largest_error.lock().unwrap();
                *error = time.get_absolute_error().max(*error);
            }
        });
        for cycle in 1..=CYCLE_COUNT {
            run.simulation.run_until(run.start_s + 1.0);
            (0..12).for_each(|index| {
                run.simulation.submit_input(NodeId(index), &compute_input(index, cycle)).unwrap()
            });
            assert_eq!(run.run_cycles(1), SETTLED);
        }
        let yearly_error = *error.lock().unwrap() / f64::from(CYCLE_COUNT) * 365.0 * 288.0 / INITIAL_HEAD;
        let answer = &run.simulation.get_agent(NodeId(0)).unwrap().get_binding_answers()[GROUNDWATER];
        assert_eq!(answer.method, Some(method));
        assert!(yearly_error > 0.0 && yearly_error < 0.5e-6, "{method}: {yearly_error}");
    }
}

/// The operator changes the quota every 7 s, and some device has a new reading every second.
#[test]
#[should_panic(expected = "every extra round of the cycle is pending")]
fn known_issue_commands_keep_the_extra_rounds_pending_under_a_low_duty_cycle() {
    // About one duty cycle in three shows it.
    (75_000..100_000).step_by(1000).for_each(assert_some_extra_round_has_state);
}

fn assert_some_extra_round_has_state(duty_cycle_ppm: u32) {
    let mut deployment = build_district("never", 0.0);
    deployment.radio.duty_cycle_ppm = Some(duty_cycle_ppm);
    let simulation = &mut Run::new(&deployment).simulation;
    let mut index = 0;
    for cycle in 0..8 {
        let mut reasons = std::collections::BTreeMap::new();
        for _ in 0..PERIOD_S as u32 {
            index += 1;
            let node = NodeId(index % DEVICE_COUNT as u32);
            if index % 7 == 0 {
                simulation.submit_parameter(node, "quota", f64::from(900 + index)).ok();
            }
            simulation.submit_input(node, &[0.0, f64::from(2 + index % 5), 0.25]).unwrap();
            simulation.run_for(1.0);
            let agent = simulation.get_agent(NodeId(0)).unwrap();
            let answer = &agent.get_answers()[BALANCE];
            if agent.get_binding_answers().first().is_some_and(|binding| binding.round < answer.round) {
                *reasons.entry(answer.round).or_insert(false) |= answer.reason == Some(Reason::StatePending);
            }
        }
        assert!(
            reasons.len() < 2 || reasons.values().any(|is_pending| !is_pending),
            "every extra round of the cycle is pending: {reasons:?} in cycle {cycle}"
        );
    }
}
