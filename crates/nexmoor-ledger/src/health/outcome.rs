//! Decides whether a cycle was on time, and which cycle the views of a ledger show as the latest.
//!
//! Invariant: the dashboard, `explain`, `export`, the metrics and MQTT take both from this module.

use std::time::Duration;

use nexmoor_core::Reason;
use nexmoor_core::manifest::Workflow;
use serde::Serialize;

use crate::{BilledCycle, CycleRow, DeviceRow, Ledger, LedgerError};

/// A cycle must be recorded within this many periods of the start of the previous one.
const OVERDUE_PERIOD_COUNT: u64 = 3;

/// How a cycle has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CycleOutcome {
    /// Every stage had its result within the deadline.
    OnTime,
    /// The result came after the deadline, or did not reach some devices within the cycle.
    Late,
    /// Every stage had its result, at an unknown time.
    Untimed,
    /// A stage has no result.
    Failed,
}

impl CycleOutcome {
    /// Returns the outcome of a cycle that has a result of every stage after `duration_s`.
    pub fn from_duration(duration_s: Option<f64>, deadline: Duration) -> Self {
        match duration_s {
            None => Self::Untimed,
            Some(duration_s) if duration_s <= deadline.as_secs_f64() => Self::OnTime,
            Some(_) => Self::Late,
        }
    }

    /// Returns whether the full result came after the deadline, or never.
    pub fn is_late(self) -> bool {
        matches!(self, Self::Late | Self::Failed)
    }
}

/// The outcome of a recorded cycle, with the facts that decide it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CycleAssessment {
    /// The outcome.
    pub outcome: CycleOutcome,
    /// The time from the end of the input window until the regions, and the end of the critical path, had the result.
    pub duration_s: Option<f64>,
    /// Why a stage has no result.
    pub failure: Option<Reason>,
    /// The devices that state that the result had not reached them at the end of the cycle.
    pub overdue_count: usize,
}

/// Returns whether the valid range of a stage in `workflow` is that of a row, and not that of one device's well.
pub fn has_row_ranges(workflow: &Workflow) -> bool {
    workflow.stages.iter().any(|stage| stage.settings.contains_key("row_ranges"))
}

/// Returns whether `reason` concerns a stage as a whole, and not one device, in a workflow with that [`has_row_ranges`].
pub fn is_stage_failure(reason: &Reason, has_row_ranges: bool) -> bool {
    use Reason::*;
    match reason {
        NoContributors | MissingParameter | Infeasible | Unverified | NotConverged | ProcessorError
        | UnknownValues | StatePending | StateLost | ClockBehindState => true,
        OutOfRange => has_row_ranges,
        CatchingUp | NoRound | InProgress | WaitingForUpstream | MissingDevices | NewerInput
        | RoundOverdue | CorruptNeighbor | WeakTopology | NotCounted | InputConflict => false,
    }
}

/// Returns why a stage of a recorded round has no result. That round has ended, so an unfinished stage counts too.
fn find_failure(workflow: &Workflow, devices: &[DeviceRow]) -> Option<Reason> {
    let reasons = || devices.iter().filter_map(|device| device.reason);
    // A row has one reason, so a device's own, such as `weak_topology`, hides that of a stage.
    let lacks_values = |stage_index: usize| {
        let mut values = devices.iter().map(|device| &device.values[stage_index]);
        values.clone().any(Option::is_none) && values.all(|value| value.as_ref().is_none_or(Vec::is_empty))
    };
    let has_row_ranges = has_row_ranges(workflow);
    reasons().find(|reason| is_stage_failure(reason, has_row_ranges)).or_else(|| {
        (reasons().any(|reason| reason == Reason::InProgress) || (0..workflow.stages.len()).any(lacks_values))
            .then(|| reasons().find(|reason| *reason == Reason::OutOfRange).unwrap_or(Reason::InProgress))
    })
}

impl Ledger {
    /// Returns the assessment of `cycle`, which has all its devices and ran with `workflow`.
    pub fn assess_billed_cycle(
        &self,
        workflow: &Workflow,
        cycle: &BilledCycle,
    ) -> Result<CycleAssessment, LedgerError> {
        let BilledCycle { row, devices, .. } = cycle;
        // A path without a result may be that of a device that was cut off, so the regions' duration overrides it.
        let settling_s = self.find_settling_time(row.cycle)?;
        let duration_s =
            row.duration_s.into_iter().chain(settling_s.filter(|time_s| time_s.is_finite())).reduce(f64::max);
        let failure = find_failure(workflow, devices);
        let overdue_count =
            devices.iter().filter(|device| device.reason == Some(Reason::RoundOverdue)).count();
        let outcome = match (failure, overdue_count) {
            (Some(_), _) => CycleOutcome::Failed,
            (None, 1..) => CycleOutcome::Late,
            (None, 0) => CycleOutcome::from_duration(duration_s.or(settling_s), workflow.policy.deadline),
        };
        Ok(CycleAssessment { outcome, duration_s, failure, overdue_count })
    }

    /// Returns the assessment of the cycle of `row`.
    pub fn assess_cycle(&mut self, row: &CycleRow) -> Result<CycleAssessment, LedgerError> {
        let manifest = self.read_cycle_manifest(row)?;
        let workflow = &manifest.mesh.get_manifest().workflow;
        let cycle = self.read_billed_cycle(workflow, row.cycle)?;
        self.assess_billed_cycle(workflow, &cycle)
    }

    /// Returns the assessment of `cycle`, by its critical path alone if it is not recorded.
    pub(super) fn assess_numbered_cycle(&mut self, cycle: u64) -> Result<CycleAssessment, LedgerError> {
        if let Some(row) = self.find_numbered_cycle(cycle)? {
            return self.assess_cycle(&row);
        }
        let settling_s = self.find_settling_time(cycle)?;
        let outcome =
            CycleOutcome::from_duration(settling_s, self.find_cycle_mesh(cycle)?.get_policy().deadline);
        let duration_s = settling_s.filter(|time_s| time_s.is_finite());
        Ok(CycleAssessment { outcome, duration_s, failure: None, overdue_count: 0 })
    }

    /// Returns the cycle of [`Self::find_latest_cycle`], unless the latest traced cycle follows it and has no result.
    pub fn find_latest_explained_cycle(&self) -> Result<Option<u64>, LedgerError> {
        let latest_cycle = self.find_latest_cycle()?.map(|row| row.cycle);
        if let Some(cycle) = self.find_latest_traced_cycle()?.filter(|cycle| Some(*cycle) > latest_cycle)
            && self.find_numbered_cycle(cycle)?.is_none()
            && self.find_settling_time(cycle)?.is_some_and(f64::is_infinite)
        {
            return Ok(Some(cycle));
        }
        Ok(latest_cycle)
    }

    /// Returns the longest of the cycles that may pass from that of `latest` on until the next one is overdue. A plan's
    /// `period` applies only from a later cycle on, and extends the cycle before that.
    pub fn compute_monitored_period(&mut self, latest: Option<&CycleRow>) -> Result<Duration, LedgerError> {
        let manifest = self.read_latest_manifest()?;
        let policy = manifest.mesh.get_policy();
        let get_length = |row: &CycleRow, offset| policy.get_cycle_lengths(row.cycle + offset).1;
        let lengths = latest
            .into_iter()
            .flat_map(|row| (0..OVERDUE_PERIOD_COUNT).map(|offset| get_length(row, offset)));
        Ok(lengths.max().unwrap_or(policy.period))
    }

    /// Returns whether `row` is too old at `unix_s` to be the latest cycle, or is as far in the future.
    pub fn is_cycle_overdue(&mut self, row: &CycleRow, unix_s: f64) -> Result<bool, LedgerError> {
        let period_s = self.compute_monitored_period(Some(row))?.as_secs_f64();
        Ok((unix_s - row.start_unix_s).abs() > OVERDUE_PERIOD_COUNT as f64 * period_s)
    }
}
