//! Each allotment of a plan, with its next reset.

use std::collections::HashSet;
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use nexmoor_core::manifest::{GroupLimit, Manifest, Recurrence, StageSpec, list_allotments};
use serde::Serialize;

/// The start of the year 9999. No later time can be formatted for certain.
const MAX_UNIX_TIME_S: u64 = 253_370_764_800;

/// One group's allotment.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct AllotmentReport {
    /// The group's name.
    pub group: String,
    /// The parameter that holds the amount, and names the usage.
    pub parameter: String,
    /// That parameter's default.
    pub default_amount: Option<f64>,
    /// When the usage returns to 0.
    pub resets: String,
    /// The Unix time of the next reset, or `None` if there is none.
    pub next_reset_s: Option<u64>,
    /// Whether there is a previous plan, and it stores no usage that this allotment continues.
    pub is_new: bool,
}

/// Returns the start of the first period of `resets` after `time_s`.
fn find_next_reset_s(resets: &Recurrence, time_s: u64) -> Option<u64> {
    let (period, mut before_s, mut after_s) = (resets.locate_period(time_s), time_s, MAX_UNIX_TIME_S);
    while before_s + 1 < after_s {
        let middle_s = before_s.midpoint(after_s);
        *(if resets.locate_period(middle_s) > period { &mut after_s } else { &mut before_s }) = middle_s;
    }
    (after_s < MAX_UNIX_TIME_S).then_some(after_s)
}

/// Returns the parameters whose usage `stage` takes over from `previous`.
fn list_continued_parameters<'a>(stage: &StageSpec, previous: &'a Manifest) -> HashSet<&'a str> {
    let is_continued = |earlier: &&StageSpec| {
        earlier.name == stage.name
            && earlier
                .find_state_history()
                .is_some_and(|history| stage.continues_series(history.first_manifest))
    };
    let stages = previous.workflow.stages.iter().filter(is_continued);
    stages
        .flat_map(|earlier| list_allotments(previous, earlier))
        .map(|allotment| allotment.parameter)
        .collect()
}

impl AllotmentReport {
    /// Returns the allotments of `manifest`, which follows `previous`, as of `unix_time`.
    pub fn list_reports(manifest: &Manifest, previous: Option<&Manifest>, unix_time: Duration) -> Vec<Self> {
        let mut reports = Vec::new();
        for stage in &manifest.workflow.stages {
            let continued =
                previous.map(|previous| list_continued_parameters(stage, previous)).unwrap_or_default();
            for GroupLimit { parameter, resets, label, .. } in list_allotments(manifest, stage) {
                let field = manifest.workflow.parameters.iter().find(|field| field.name == parameter);
                let recurrence = resets.and_then(|resets| resets.parse().ok());
                reports.push(Self {
                    group: label.unwrap_or(parameter).into(),
                    parameter: parameter.into(),
                    default_amount: field.and_then(|field| field.default),
                    resets: resets.unwrap_or_default().into(),
                    next_reset_s: recurrence
                        .and_then(|resets| find_next_reset_s(&resets, unix_time.as_secs())),
                    is_new: previous.is_some() && !continued.contains(parameter),
                });
            }
        }
        reports
    }
}

impl fmt::Display for AllotmentReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.group, self.parameter)?;
        self.default_amount.map(|amount| write!(formatter, " = {amount}")).transpose()?;
        write!(formatter, ", resets {}", self.resets)?;
        if let Some(time_s) = self.next_reset_s {
            write!(
                formatter,
                ", next at {}",
                humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(time_s))
            )?;
        }
        formatter.write_str(if self.is_new { "; takes no usage from the previous plan" } else { "" })
    }
}
