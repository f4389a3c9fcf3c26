//! Random histories of an operator, with an outage around each step, against a central solver.
//!
//! Every settled share, head and balance of a binding round must be the solver's. A refusal must name a remedy, and the
//! documented remedies must settle every device in the end. No history may lose the state.
//! `NEXMOOR_TEST_SEEDS` selects other seeds.

mod solver;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use nexmoor_agent::types::ManifestOptions;
use nexmoor_core::manifest::{Setting, StageSpec};
use nexmoor_core::{NodeId, Reason};
use nexmoor_plan::{Deployment, KeyRole, NewEpoch, Plan, PlanError, RunningState};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::random::{Generator, create_generator};
use nexmoor_testbed::simulator::Simulation;
use rand::Rng;
use rand::seq::IndexedRandom;

use self::solver::{MIN_CLOCK_ERROR_S, RoundLog};
use super::random_faults::{BALANCE, build_district, start_run};
use super::{ALLOCATION, GROUNDWATER, PERIOD_S};
use crate::support::get_seeds;

const DEVICE_COUNT: u32 = 18;
const STEP_COUNT: usize = 6;
const POLL_INTERVAL_S: f64 = 0.5;
/// The cycles after the last fault within which the remedies must settle every device.
const MAX_RECOVERY_CYCLE_COUNT: usize = 16;
/// A refusal names a remedy if it has one of these.
const REMEDIES: [&str; 6] = [
    "repeat the change",
    "repeat the command",
    "`nexmoor plan`",
    "rotate again",
    "--start-epoch",
    "`nexmoor rotate-key",
];

/// The plan directory and the input files, or a backup of both.
#[derive(Clone)]
struct Directory {
    plan: Arc<Plan>,
    deployment: Deployment,
}

struct History {
    simulation: Simulation,
    generator: Generator,
    directory: Directory,
    /// The directory after each plan so far.
    backups: Vec<Directory>,
    rounds: RoundLog,
    suspensions: BTreeSet<Vec<NodeId>>,
    /// When the last fault so far ends.
    fault_end_s: f64,
    /// When the last schedule that an agent has accepted begins.
    schedule_start: Duration,
    /// The error of all clocks.
    clock_offset_s: f64,
    /// Whether the clocks have been ahead since the state was last set.
    has_been_ahead: bool,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut generator = create_generator(seed, "operator histories", 0);
        let mut deployment = build_district(DEVICE_COUNT as usize, "direct");
        let workflow = &mut deployment.workflow;
        workflow.stages[GROUNDWATER].settings.insert("period_s".into(), Setting::Number(PERIOD_S));
        if generator.random_bool(0.5) {
            workflow.stages[ALLOCATION]
                .settings
                .retain(|key, _| !key.starts_with("curtail") && key != "previous");
        }
        (workflow.policy.region_size, workflow.parameters[1].default) = (10, Some(300.0));
        // As `nexmoor plan` does, every plan records its time.
        deployment.unix_time = Some(start_run(&deployment, seed).simulation.get_unix_time());
        let simulation = start_run(&deployment, seed).simulation;
        let directory = Directory { plan: simulation.get_running_plan(NodeId(0)), deployment };
        Self {
            simulation,
            generator,
            backups: vec![directory.clone()],
            directory,
            rounds: RoundLog::default(),
            suspensions: BTreeSet::from([Vec::new()]),
            fault_end_s: 0.0,
            schedule_start: Duration::ZERO,
            clock_offset_s: 0.0,
            has_been_ahead: false,
        }
    }

    fn print_event(&self, event: impl std::fmt::Display) {
        println!("{:.1} s: {event}", self.simulation.get_time_s());
    }

    fn run_for(&mut self, duration_s: f64) {
        let end_s = self.simulation.get_time_s() + duration_s;
        while self.simulation.get_time_s() < end_s - 1e-6 {
            self.simulation.run_until(end_s.min(self.simulation.get_time_s() + POLL_INTERVAL_S));
            self.rounds.record_rounds(&self.simulation);
        }
    }

    /// Runs until `offset_s` into the next cycle.
    fn run_into_next_cycle(&mut self, offset_s: f64) {
        let (plan, unix_time) = (self.find_newest_running_plan(), self.simulation.get_unix_time());
        let policy = plan.mesh.get_policy();
        let start = policy.get_cycle_start(policy.locate_cycle(unix_time).0 + 1);
        self.run_for((start - unix_time).as_secs_f64() + offset_s);
    }

    fn find_newest_running_plan(&self) -> Arc<Plan> {
        let plans = (0..DEVICE_COUNT).map(|index| self.simulation.get_running_plan(NodeId(index)));
        plans.max_by_key(|plan| plan.mesh.get_manifest().version).unwrap()
    }

    /// Returns whether the devices run two manifests with one version, which the problem `manifest_conflict` reports.
    fn has_rival_plans(&self) -> bool {
        let newest = self.find_newest_running_plan();
        let mut plans = (0..DEVICE_COUNT).map(|index| self.simulation.get_running_plan(NodeId(index)));
        plans.any(|plan| {
            plan.mesh.get_manifest().version == newest.mesh.get_manifest().version
                && !Arc::ptr_eq(&plan, &newest)
        })
    }

    /// Waits until some agent replies, and returns one of those that do.
    fn select_entry(&mut self) -> NodeId {
        loop {
            let node = NodeId(self.generator.random_range(0..DEVICE_COUNT));
            match self.simulation.update_agent(node, |_, _| ()) {
                Some(()) => return node,
                None => self.run_for(POLL_INTERVAL_S),
            }
        }
    }

    fn inject_fault(&mut self, kind: FaultKind, nodes: impl IntoIterator<Item = u32>, duration_s: f64) {
        let now_s = self.simulation.get_time_s();
        let fault = Fault::new(kind, nodes, now_s, now_s + duration_s);
        self.print_event(format_args!("{fault:?}").to_string().replace("NodeId", ""));
        self.simulation.inject_fault(&fault).unwrap();
        if self.clock_offset_s == 0.0 {
            self.rounds
                .record_interruption(&self.find_newest_running_plan().mesh, self.simulation.get_unix_time());
        }
        self.fault_end_s = self.fault_end_s.max(now_s + duration_s);
    }

    /// Starts a blackout, or a crash, pause or partition of an arc. Most begin in a binding round or before its save.
    fn start_outage(&mut self) {
        let delay_s = self.generator.random_range(0.0..10.0);
        match self.generator.random_range(0..3) {
            0 => self.run_for(delay_s),
            _ => self.run_into_next_cycle(5.0 + delay_s * delay_s / 15.0),
        }
        let (first, length) =
            (self.generator.random_range(0..DEVICE_COUNT), self.generator.random_range(1..=DEVICE_COUNT / 2));
        let list_arc = |start: u32, end: u32| (start..end).map(move |offset| (first + offset) % DEVICE_COUNT);
        let duration_s = [3.0, 20.0, 70.0, 150.0].choose(&mut self.generator).unwrap()
            * self.generator.random_range(0.5..1.1);
        match self.generator.random_range(0..5) {
            0 | 1 => self.inject_fault(FaultKind::Crash, 0..DEVICE_COUNT, duration_s),
            2 => self.inject_fault(FaultKind::Crash, list_arc(0, length), duration_s),
            3 => self.inject_fault(FaultKind::Pause, list_arc(0, length), duration_s),
            _ => {
                let arcs = [list_arc(0, length), list_arc(length, DEVICE_COUNT)];
                let sides = arcs.map(|arc| arc.map(NodeId).collect()).into();
                self.inject_fault(FaultKind::Partition { sides, one_way: false }, [], duration_s);
            }
        }
    }

    /// Follows the remedy that every refusal allows: the directory returns to the plan that the mesh runs.
    fn handle_refusal(&mut self, message: &str) {
        self.print_event(format_args!("refused: {message}"));
        assert!(REMEDIES.iter().any(|remedy| message.contains(remedy)), "no remedy: {message}");
        let plan = self.find_newest_running_plan();
        self.directory = self.backups.iter().find(|backup| Arc::ptr_eq(&backup.plan, &plan)).unwrap().clone();
    }

    /// Writes `result` into the directory, and submits it unless the operator abandons it. Returns whether an agent has it.
    fn submit_result(&mut self, result: Result<Arc<Plan>, PlanError>, is_abandoned: bool) -> bool {
        let result = result.map_err(|error| error.to_string()).and_then(|plan| {
            self.print_event(format_args!(
                "version {}; abandoned: {is_abandoned}",
                plan.mesh.get_manifest().version
            ));
            self.directory.plan = plan.clone();
            self.backups.push(self.directory.clone());
            if !is_abandoned {
                let entry = self.select_entry();
                self.simulation.submit_plan(entry, &plan, ManifestOptions::default()).unwrap()?;
                self.print_event(format_args!("submitted at {entry:?}"));
                let starts = plan.mesh.get_policy().segments.iter().map(|segment| segment.start_time);
                self.schedule_start = starts.fold(self.schedule_start, Duration::max);
            }
            Ok(!is_abandoned)
        });
        result.inspect_err(|message| self.handle_refusal(message)).unwrap_or(false)
    }

    fn plan_files(&mut self, new_epoch: Option<NewEpoch>, is_abandoned: bool) -> bool {
        let unix_time = self.simulation.get_unix_time();
        let mut deployment =
            Deployment { new_epoch, unix_time: Some(unix_time), ..self.directory.deployment.clone() };
        deployment.schedule_change.unix_time = Some(unix_time + Duration::from_secs(200));
        let result = self.simulation.plan_successor(&self.directory.plan, &deployment, &[]);
        self.submit_result(result, is_abandoned)
    }

    fn rotate_key(&mut self, role: KeyRole, is_abandoned: bool) {
        let entry = self.select_entry();
        let status = self.simulation.get_status(entry).unwrap();
        if !status.is_in_contact && !self.has_rival_plans() {
            return self.print_event("refused: `rotate-key` needs an agent that is in contact");
        }
        let running = self.simulation.get_running_plan(entry).mesh.get_manifest().clone();
        let own = self.directory.plan.mesh.get_manifest();
        let is_ancestor = own.version >= running.version && own.check_history(&running).is_ok();
        let state = RunningState { manifest: Some(running), is_ancestor, ..RunningState::default() };
        let result = self.simulation.plan_key_rotation(&self.directory.plan, role, state);
        self.submit_result(result, is_abandoned);
    }

    /// Declares up to three devices lost. They are off until the others have had time to start the epoch.
    fn start_epoch(&mut self, is_abandoned: bool) {
        let (first, count) =
            (self.generator.random_range(0..DEVICE_COUNT - 3), self.generator.random_range(0..=3));
        if count > 0 {
            let remaining_s = (self.fault_end_s - self.simulation.get_time_s()).max(0.0);
            self.inject_fault(FaultKind::Crash, first..first + count, remaining_s + 240.0);
            self.run_for(0.01);
        }
        let lost = (first..first + count).map(|index| index.to_string()).collect();
        self.plan_files(Some(NewEpoch { unix_time: self.simulation.get_unix_time(), lost }), is_abandoned);
    }

    /// Suspends a region, which may be off, or ends all suspensions.
    fn change_suspension(&mut self) {
        let mesh = self.find_newest_running_plan().mesh.clone();
        let region =
            mesh.get_regions().choose(&mut self.generator).filter(|_| self.generator.random_bool(0.7));
        let mut nodes = region.map_or(Vec::new(), |region| mesh.get_zone_nodes(*region).to_vec());
        nodes.sort();
        if !nodes.is_empty() && self.generator.random_bool(0.5) {
            self.inject_fault(FaultKind::Crash, nodes.iter().map(|node| node.0), 150.0);
            self.run_for(0.01);
        }
        let (entry, names) = (self.select_entry(), nodes.iter().map(|node| node.0.to_string()).collect());
        let result = self.simulation.submit_suspension(entry, names);
        self.print_event(format_args!("suspension of {nodes:?}: {result:?}"));
        self.suspensions.insert(nodes);
    }

    fn step_clocks(&mut self, offset_s: f64) {
        self.print_event(format_args!("all clocks step by {offset_s} s"));
        self.clock_offset_s += offset_s;
        let (kind, now_s) = (FaultKind::ClockJump { offset_s }, self.simulation.get_time_s());
        self.simulation.inject_fault(&Fault::new(kind, 0..DEVICE_COUNT, now_s, Fault::NEVER_S)).unwrap();
    }

    /// Makes all clocks of a settled mesh wrong for a few cycles, in which a plan and an outage may occur.
    fn run_clock_error(&mut self) {
        self.recover_mesh();
        let offsets_s = [-20_000.0 * 86_400.0, -MIN_CLOCK_ERROR_S, MIN_CLOCK_ERROR_S, 400.0 * 86_400.0];
        let (offset_s, delay_s) =
            (*offsets_s.choose(&mut self.generator).unwrap(), self.generator.random_range(0.0..PERIOD_S));
        self.run_for(delay_s);
        self.step_clocks(offset_s);
        self.has_been_ahead |= offset_s > 0.0;
        if self.generator.random_bool(0.3) {
            self.plan_files(None, false);
        }
        if self.generator.random_bool(0.5) {
            self.start_outage();
        }
        let duration_s = self.generator.random_range(0.2..3.0) * PERIOD_S;
        self.run_for(duration_s);
        self.step_clocks(-offset_s);
        self.recover_mesh();
    }

    fn take_step(&mut self) {
        if self.generator.random_bool(0.2) {
            self.directory = self.backups.choose(&mut self.generator).unwrap().clone();
            self.print_event(format_args!(
                "restored version {}",
                self.directory.plan.mesh.get_manifest().version
            ));
        }
        let (kind, is_abandoned) = (self.generator.random_range(0..8), self.generator.random_bool(0.2));
        let workflow = &mut self.directory.deployment.workflow;
        match kind {
            0 => workflow.parameters[1].default = Some(self.generator.random_range(100.0..600.0)),
            1 => workflow.policy.region_size = *[6, 10].choose(&mut self.generator).unwrap(),
            2 => {
                workflow.policy.period =
                    Duration::from_secs(*[40, 60, 120].choose(&mut self.generator).unwrap())
            }
            _ => {}
        }
        let names =
            ["allotment", "regions", "period", "daily key", "operator key", "epoch", "suspension", "clocks"];
        self.print_event(names[kind]);
        match kind {
            0..=2 => drop(self.plan_files(None, is_abandoned)),
            3 => self.rotate_key(KeyRole::Daily, is_abandoned),
            4 => self.rotate_key(KeyRole::Operator, is_abandoned),
            5 => self.start_epoch(is_abandoned),
            6 => self.change_suspension(),
            _ => self.run_clock_error(),
        }
    }

    /// Returns the reasons of the partial answers of this cycle, or of the current ones where it has no binding round.
    fn list_reasons(&self) -> Vec<Reason> {
        let plan = self.find_newest_running_plan();
        let cycle = plan.mesh.get_policy().locate_cycle(self.simulation.get_unix_time()).0;
        let mut reasons = Vec::new();
        for node in (0..DEVICE_COUNT).map(NodeId) {
            let agent = self.simulation.get_agent(node).unwrap();
            let is_current =
                agent.get_binding_answers().first().is_some_and(|answer| answer.binding_cycle == Some(cycle))
                    && agent.get_binding_mesh().get_digest() == plan.mesh.get_digest()
                    && agent.get_update_status().is_none();
            let answers = if is_current { agent.get_binding_answers() } else { agent.get_answers() };
            let partial = answers.iter().filter_map(|answer| answer.reason);
            for reason in partial.chain((!is_current).then_some(Reason::NoRound)) {
                reasons.extend((!reasons.contains(&reason)).then_some(reason));
            }
        }
        reasons
    }

    /// Waits for the faults to end and for a new schedule to begin, and applies remedies until every device has settled.
    fn recover_mesh(&mut self) {
        let schedule_s = self.schedule_start.saturating_sub(self.simulation.get_unix_time()).as_secs_f64();
        self.run_for(schedule_s.max(self.fault_end_s - self.simulation.get_time_s()));
        for _ in 0..MAX_RECOVERY_CYCLE_COUNT {
            self.run_into_next_cycle(35.0);
            let reasons = self.list_reasons();
            self.print_event(format_args!("reasons: {reasons:?}"));
            assert!(!reasons.contains(&Reason::StateLost), "the state is lost");
            let plan = self.find_newest_running_plan();
            let running =
                self.backups.iter().find(|backup| Arc::ptr_eq(&backup.plan, &plan)).unwrap().clone();
            if reasons.is_empty() {
                self.directory = running;
                self.has_been_ahead = false;
                return;
            }
            if reasons.contains(&Reason::UnknownValues) {
                let entry = self.select_entry();
                self.simulation.keep_values(entry, plan.mesh.get_manifest().version);
            }
            let is_switching = (0..DEVICE_COUNT)
                .any(|index| self.simulation.get_agent(NodeId(index)).unwrap().get_update_status().is_some());
            let needs_state = reasons.contains(&Reason::ClockBehindState) && self.has_been_ahead;
            if !is_switching && self.has_rival_plans() {
                self.directory = running;
                self.rotate_key(KeyRole::Operator, false);
            } else if !is_switching && needs_state {
                self.directory = running;
                let state_version = Setting::Number(self.backups.len() as f64);
                for stage_index in [GROUNDWATER, BALANCE] {
                    let settings = &mut self.directory.deployment.workflow.stages[stage_index].settings;
                    settings.insert(StageSpec::STATE_VERSION_KEY.into(), state_version.clone());
                }
                self.has_been_ahead &= !self.plan_files(None, false);
            }
        }
        for node in (0..DEVICE_COUNT).map(NodeId) {
            let (agent, status) =
                (self.simulation.get_agent(node).unwrap(), self.simulation.get_status(node).unwrap());
            let (version, answer) = (self.simulation.get_manifest_version(node), &agent.get_answers()[0]);
            println!(
                "{node:?}: version {version}, {:?} in {:?}, {:?}, council {:?}, {:?}",
                answer.reason,
                answer.round,
                agent.get_update_status(),
                status.configuration.council.members.iter().position(|member| *member == node),
                agent.find_certified_version()
            );
        }
        panic!("the remedies leave {:?}", self.list_reasons());
    }
}

fn run_history(seed: u64) {
    let mut history = History::new(seed);
    history.run_for(1.5 * PERIOD_S);
    for _ in 0..STEP_COUNT {
        let [has_earlier_outage, has_later_outage] =
            [0.3, 0.5].map(|share| history.generator.random_bool(share));
        let delay_s = history.generator.random_range(0.0..1.0_f64).powi(2) * 3.0 * PERIOD_S;
        history.run_for(delay_s);
        if has_earlier_outage {
            history.start_outage();
            history.run_for(0.01);
        }
        history.take_step();
        if has_later_outage {
            history.start_outage();
        }
    }
    history.recover_mesh();
    history.rounds.check_answers(&history.suspensions);
    assert_eq!(history.simulation.get_violations(), []);
}

#[test]
fn operator_histories_match_a_central_solver() {
    let has_failed = |seed: &u64| {
        println!("seed {seed}");
        std::panic::catch_unwind(|| run_history(*seed)).is_err()
    };
    assert_eq!(Vec::from_iter(get_seeds(0..6).filter(has_failed)), [0; 0], "these seeds have failed");
}

/// The proposer returns from a partition just before a switch, and the council locks cycle 30000014 as it switches.
/// No device gets a share of that cycle, and the balances of the next one include it.
#[test]
#[should_panic(expected = "cycle 30000015: {")]
fn known_issue_a_switch_counts_a_locked_round_that_has_reached_no_valve() {
    run_history(12489);
}
