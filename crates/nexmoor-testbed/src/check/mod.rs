//! Judges a history of the irrigation workflow against the promises and an independent central solver.
//!
//! The absence timeout, the quorum and the weak node policy are those of the scenario's workflow. Only honest
//! devices' settled answers are judged.

mod conditions;
mod cycle;
mod finality;
mod index;
mod inputs;
mod liveness;
mod model;
mod on_time;
mod rule;
mod safety;
mod solver;

use std::fmt;

use serde::Serialize;

pub(crate) use self::cycle::Cycle;
pub use self::cycle::{CycleReport, Percentiles};
pub(crate) use self::index::HistoryIndex;
pub(crate) use self::liveness::QuietPeriod;
pub(crate) use self::model::Model;
pub use self::model::{STAGE_NAMES, build_solver, is_irrigation_workflow};
pub(crate) use self::on_time::measure_on_time;
pub use self::on_time::{OnTimeCounts, OnTimeShares};
pub use self::rule::{Rule, Violation};
pub use self::solver::{CentralSolver, Input, Solution};
use crate::history::HistoryEvent;
use crate::scenario::Scenario;

/// How many violations the text of a report lists.
const MAX_LISTED_COUNT: usize = 20;

/// The liveness requirements.
#[derive(Clone, Debug)]
pub struct CheckOptions {
    /// The limit on `settle_max_s` in every cycle, or with `min_on_time_share` the deadline, which defaults to 30 s.
    pub deadline_s: f64,
    /// The limit on `sent_p50_kb` in every cycle.
    pub median_kb: f64,
    /// The limit on `sent_max_kb` in every cycle.
    pub max_kb: f64,
    /// For faults or inputs that never stop: the on-time share that replaces the limits on each cycle's settling.
    /// The acknowledged share must then be at least 0.95.
    pub min_on_time_share: Option<f64>,
    /// A round that is not binding also counts as on time.
    pub counts_any_round: bool,
    /// Earlier cycles need not settle.
    pub first_cycle: usize,
    /// The honest mesh is 3-robust, so every honest device must settle.
    pub is_robust: bool,
    /// No device needs to settle.
    pub is_safety_only: bool,
    /// In every cycle, 90% of the devices must acknowledge an input, or 25% after an outage. This keeps a run from
    /// passing vacuously. Turn it off for fault schedules that cover most of an input window.
    pub requires_inputs: bool,
    /// Every device must have a traffic event for every cycle. Turn it off for a run that is still going.
    pub requires_traffic: bool,
    /// The run has no replicas, so a device that loses its disk may lose acknowledged inputs. A scenario with
    /// `input_replicas = 0` implies this.
    pub has_local_acknowledgments: bool,
}

impl Default for CheckOptions {
    fn default() -> Self {
        Self {
            deadline_s: f64::INFINITY,
            median_kb: f64::INFINITY,
            max_kb: f64::INFINITY,
            min_on_time_share: None,
            counts_any_round: false,
            first_cycle: 0,
            is_robust: false,
            is_safety_only: false,
            requires_inputs: true,
            requires_traffic: true,
            has_local_acknowledgments: false,
        }
    }
}

impl CheckOptions {
    /// Returns the options for a run that need not settle, acknowledge inputs or be complete.
    pub fn for_safety_only() -> Self {
        Self { is_safety_only: true, requires_inputs: false, requires_traffic: false, ..Self::default() }
    }
}

/// Why a scenario's histories cannot be judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum CheckError {
    #[error(
        "the central solver covers only the built-in irrigation workflow with one well per device; only \
         its methods, input limits and policy may differ"
    )]
    UnsupportedWorkflow,
    #[error("the aquifer matrix is singular")]
    SingularAquifer,
}

/// The verdict and the figures.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// The broken promises.
    pub violations: Vec<Violation>,
    /// The cycles in which a required device did not settle, or a limit was exceeded.
    pub missed_cycles: Vec<usize>,
    /// Whether a share is below its target.
    pub is_share_missed: bool,
    /// The shares, from [`CheckOptions::first_cycle`] on.
    #[serde(flatten)]
    pub shares: OnTimeShares,
    /// The figures of each cycle.
    pub cycles: Vec<CycleReport>,
    /// The largest relative error of a settled answer, for each of [`STAGE_NAMES`].
    pub max_errors: [f64; 3],
}

impl Report {
    /// Returns whether there is no violation, and no missed cycle or share.
    pub fn is_passed(&self) -> bool {
        self.violations.is_empty() && self.missed_cycles.is_empty() && !self.is_share_missed
    }
}

/// Judges `events`, which may be in any order, as a run of the valid `scenario`.
pub fn check_history(
    scenario: &Scenario,
    events: &[HistoryEvent],
    options: &CheckOptions,
) -> Result<Report, CheckError> {
    let solver = build_solver(&scenario.deployment.workflow)?;
    if solver.get_device_count() != scenario.get_node_count() {
        return Err(CheckError::UnsupportedWorkflow);
    }
    let model = Model::new(scenario);
    let history = HistoryIndex::new(&model, events);
    let safety::Findings { mut violations, max_errors } =
        safety::check_answers(&model, &solver, &history, options);
    violations.extend(finality::check_finality(&model, &history));
    violations.extend(conditions::check_conditions(&model, events));
    let measure_cycle =
        |index| cycle::measure_cycle(&model, &history, options, Cycle::new(scenario, index), &mut violations);
    let cycles: Vec<_> = (0..scenario.cycle_count).map(measure_cycle).collect();
    let is_missed = |report: &&CycleReport| {
        let is_late = report.unsettled_required_count > 0 || report.settle_max_s > Some(options.deadline_s);
        (is_late && options.min_on_time_share.is_none())
            || report.sent_p50_kb > Some(options.median_kb)
            || report.sent_max_kb > Some(options.max_kb)
    };
    let judged_cycles = cycles.iter().skip(options.first_cycle);
    let shares = OnTimeShares::from_counts(judged_cycles.clone().map(|report| report.on_time));
    let is_share_missed =
        !options.is_safety_only && options.min_on_time_share.is_some_and(|share| !shares.meets_target(share));
    let missed_cycles = judged_cycles
        .filter(|_| !options.is_safety_only)
        .filter(is_missed)
        .map(|report| report.cycle)
        .collect();
    Ok(Report { violations, missed_cycles, is_share_missed, shares, cycles, max_errors })
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for violation in self.violations.iter().take(MAX_LISTED_COUNT) {
            writeln!(formatter, "violation: {}", violation.message)?;
        }
        writeln!(
            formatter,
            "cycle  honest  settled  unsettled_required  settle_p50_s  settle_max_s  sent_p50_kb  \
             sent_max_kb  required  on_time"
        )?;
        for report in &self.cycles {
            let CycleReport { cycle, honest_count, settled_count, unsettled_required_count, .. } = report;
            let [settle_p50, settle_max, sent_p50, sent_max] =
                [report.settle_p50_s, report.settle_max_s, report.sent_p50_kb, report.sent_max_kb]
                    .map(|figure| figure.map_or("-".into(), |figure| format!("{figure:.2}")));
            writeln!(
                formatter,
                "{cycle:5}  {honest_count:6}  {settled_count:7}  {unsettled_required_count:18}  {settle_p50:>12}  \
                 {settle_max:>12}  {sent_p50:>11}  {sent_max:>11}  {:8}  {:7}",
                report.on_time.required_count, report.on_time.on_time_count
            )?;
        }
        writeln!(
            formatter,
            "{}{}",
            self.shares,
            if self.is_share_missed { ": below the target" } else { "" }
        )?;
        write!(
            formatter,
            "{}: {} violations, missed cycles {:?}, largest relative error {:.1e}",
            if self.is_passed() { "passed" } else { "FAILED" },
            self.violations.len(),
            self.missed_cycles,
            self.max_errors.into_iter().fold(0.0, f64::max)
        )
    }
}
