//! The periods for which input files were imported. Their flows are volumes per period, so another gives wrong heads.

use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::PlanError;

/// Each file that states a period, with that period in seconds.
#[derive(Clone, Debug, Default)]
pub struct FilePeriods(Vec<(PathBuf, f64)>);

impl FilePeriods {
    /// Records that the file at `path` states `period_s`, if any.
    pub(crate) fn add_period(&mut self, path: &Path, period_s: Option<f64>) {
        let entry = period_s.map(|period_s| (path.to_path_buf(), period_s));
        self.0.extend(entry.filter(|entry| self.0.last() != Some(entry)));
    }

    /// Returns the period that the file at `path` states.
    pub(crate) fn find_period_s(&self, path: &Path) -> Option<f64> {
        Some(self.0.iter().find(|(other, _)| other == path)?.1)
    }

    /// Refuses a file that states another period than the workflow's.
    pub(crate) fn check_period(&self, period: Duration) -> Result<(), PlanError> {
        let expected_s = period.as_secs_f64();
        let mismatch = self.0.iter().find(|(_, period_s)| (period_s - expected_s).abs() > 1e-6);
        mismatch.map_or(Ok(()), |(path, period_s)| {
            let message = format!(
                "the file was imported for a period of {period_s} s, but the period is {expected_s} s, so the heads \
                 would be wrong; import the model again with period_s={expected_s}, or use a period of {period_s} s"
            );
            Err(PlanError::from_file(path, message))
        })
    }
}
