//! Judges a history of the irrigation workflow against the promises and an independent central solver.
//!
//! The absence timeout, the quorum and the weak node policy are those of the scenario's workflow. Only honest
//! devices' settled answers are judged.

mod index;
mod liveness;
mod model;
mod safety;
mod solver;

use std::fmt;

use serde::Serialize;

use self::index::HistoryIndex;
pub use self::liveness::CycleReport;
use self::model::Model;
pub use self::model::{STAGE_NAMES, build_solver};
pub use self::solver::{CentralSolver, Input, Solution};
use crate::history::HistoryEvent;
use crate::scenario::Scenario;

/// How many violations the text of a report lists.
const MAX_LISTED_COUNT: usize = 20;

/// The liveness requirements.
#[derive(Clone, Debug)]
pub struct CheckOptions {
    /// The limit on `settle_max_s` in every cycle.
    pub deadline_s: f64,
    /// The limit on `sent_p50_kb` in every cycle.
    pub median_kb: f64,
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
    /// Lets a round complete a cycle with an unacknowledged input that followed the device's last acknowledged one,
    /// as the promises allow. It is off because a run can then pass while its clients' last submissions fail. Turn
    /// it on if an outage cuts off a device between two of its submissions (journal/history-checker.md).
    pub allows_stored_inputs: bool,
}

impl Default for CheckOptions {
    fn default() -> Self {
        Self {
            deadline_s: f64::INFINITY,
            median_kb: f64::INFINITY,
            first_cycle: 0,
            is_robust: false,
            is_safety_only: false,
            requires_inputs: true,
            requires_traffic: true,
            allows_stored_inputs: false,
        }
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

/// What a history can violate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// An input outside the limits was acknowledged.
    InvalidInput,
    /// An answer ignores an input that was acknowledged before its round or at its own device.
    StaleInput,
    /// An answer uses a quota that was superseded or never submitted.
    StaleQuota,
    /// An answer counts a device that sealed no record.
    MissingRecord,
    /// An answer's relative error exceeds 1e-6, or its stage has no solution.
    WrongValue,
    /// An answer's error bound is below its error or above 1e-6.
    ErrorBound,
    /// An answer's contributor count is wrong.
    ContributorCount,
    /// An honest device is excluded.
    HonestExcluded,
    /// An absent device is reachable, or was not waited for.
    Absence,
    /// Too many devices are absent.
    Quorum,
    /// A stage settled before its upstream stage.
    UpstreamOrder,
    /// A stage settled in an earlier round than before.
    RoundOrder,
    /// A weak device settled against the policy.
    WeakNode,
    /// Too few devices acknowledged an input in a cycle.
    Availability,
    /// A device has no traffic event for a cycle.
    MissingTraffic,
}

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    /// The rule.
    pub rule: Rule,
    /// The device, the round and the values.
    pub message: String,
}

/// The verdict and the figures.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// The broken promises.
    pub violations: Vec<Violation>,
    /// The cycles in which a required device did not settle, or a limit was exceeded.
    pub missed_cycles: Vec<usize>,
    /// The figures of each cycle.
    pub cycles: Vec<CycleReport>,
    /// The largest relative error of a settled answer, for each of [`STAGE_NAMES`].
    pub max_errors: [f64; 3],
}

impl Report {
    /// Returns whether there is no violation and no missed cycle.
    pub fn is_passed(&self) -> bool {
        self.violations.is_empty() && self.missed_cycles.is_empty()
    }
}

/// Judges `events`, which may be in any order, as a run of the valid `scenario`.
pub fn check_history(
    scenario: &Scenario,
    events: &[HistoryEvent],
    options: &CheckOptions,
) -> Result<Report, CheckError> {
    let model = Model::new(scenario)?;
    let mut input_violations = Vec::new();
    let history = HistoryIndex::new(&model, events, &mut input_violations);
    let mut findings = safety::check_answers(&model, &history);
    findings.violations.append(&mut input_violations);
    let measure_cycle = |cycle| liveness::measure_cycle(&model, &history, options, &mut findings, cycle);
    let cycles: Vec<_> = (0..scenario.cycle_count).map(measure_cycle).collect();
    let is_missed = |report: &&CycleReport| {
        report.unsettled_required_count > 0
            || report.settle_max_s.is_some_and(|time_s| time_s > options.deadline_s)
            || report.sent_p50_kb.is_some_and(|sent_kb| sent_kb > options.median_kb)
    };
    let judged_cycles = cycles.iter().skip(options.first_cycle).filter(|_| !options.is_safety_only);
    let missed_cycles = judged_cycles.filter(is_missed).map(|report| report.cycle).collect();
    Ok(Report { violations: findings.violations, missed_cycles, cycles, max_errors: findings.max_errors })
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for violation in self.violations.iter().take(MAX_LISTED_COUNT) {
            writeln!(formatter, "violation: {}", violation.message)?;
        }
        writeln!(
            formatter,
            "cycle  honest  settled  unsettled_required  settle_p50_s  settle_max_s  sent_p50_kb  sent_max_kb"
        )?;
        for report in &self.cycles {
            let CycleReport { cycle, honest_count, settled_count, unsettled_required_count, .. } = report;
            let [settle_p50, settle_max, sent_p50, sent_max] =
                [report.settle_p50_s, report.settle_max_s, report.sent_p50_kb, report.sent_max_kb]
                    .map(|figure| figure.map_or("-".into(), |figure| format!("{figure:.2}")));
            writeln!(
                formatter,
                "{cycle:5}  {honest_count:6}  {settled_count:7}  {unsettled_required_count:18}  {settle_p50:>12}  \
                 {settle_max:>12}  {sent_p50:>11}  {sent_max:>11}"
            )?;
        }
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
