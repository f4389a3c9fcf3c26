//! What the broker has acknowledged. A cursor file that is out of date causes duplicates, and no loss.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use nexmoor_core::archive::RETENTION_TIME;
use nexmoor_ledger::{Ledger, LedgerError, ReportCursor};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::MqttError;

/// The fewest published cycles that are watched for corrections and for filled gaps: a week of five-minute cycles.
const MIN_TRACKED_CYCLE_COUNT: usize = 2016;

/// Returns how many cycles of `period` are watched. A recorder adds and corrects only rounds that the sites hold, whose
/// retention starts anew at a restart.
pub(crate) fn compute_tracked_count(period: Duration) -> usize {
    MIN_TRACKED_CYCLE_COUNT.max((RETENTION_TIME * 2).div_duration_f64(period) as usize)
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// The round of an earlier cycle is not published.
    first_cycle: u64,
    /// The published revision of each cycle from `first_cycle` on.
    revisions: BTreeMap<u64, u64>,
    /// The latest cycles that had reports and no round in the ledger, as after a move of its file.
    #[serde(default)]
    unrecorded_cycles: BTreeSet<u64>,
    /// The round and the cycle of the retained messages.
    pub retained_round: Option<(u64, u64)>,
    /// The devices' topics that have a retained message.
    pub retained_topics: BTreeSet<String>,
    pub last_report: Option<ReportCursor>,
    /// The highest [`compute_tracked_count`] of the published cycles.
    #[serde(default)]
    pub tracked_count: usize,
}

fn convert_error(path: &Path, error: io::Error) -> MqttError {
    MqttError::Cursor { path: path.into(), cause: error.to_string() }
}

impl Cursor {
    /// Returns a cursor that skips the reports of `ledger`, and the cycles before its latest.
    pub fn skip_history(ledger: &Ledger) -> Result<Self, LedgerError> {
        let first_cycle = ledger.find_latest_cycle()?.map_or(0, |row| row.cycle);
        Ok(Self { first_cycle, last_report: ledger.find_last_report()?, ..Self::default() })
    }

    /// Returns `None` if there is no file at `path`.
    pub fn read_file(path: &Path) -> Result<Option<Self>, MqttError> {
        match std::fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some).map_err(|error| convert_error(path, error)),
        }
    }

    pub fn write_file(&self, path: &Path) -> Result<(), MqttError> {
        let replace_file = || {
            let mut file = NamedTempFile::new_in(path.parent().unwrap_or(Path::new(".")))?;
            file.write_all(&serde_json::to_vec(self)?)?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            Ok(())
        };
        replace_file().map_err(|error| convert_error(path, error))
    }

    pub fn get_max_count(&self) -> usize {
        self.tracked_count.max(MIN_TRACKED_CYCLE_COUNT)
    }

    /// Extends the watched cycles to every round after the retained one. Once clocks that were ahead are corrected, those
    /// have lower cycles than `first_cycle`.
    pub fn include_later_rounds(&mut self, ledger: &Ledger) -> Result<(), LedgerError> {
        if let Some((round, _)) = self.retained_round
            && let Some(cycle) = ledger.find_first_cycle_after_round(round)?
        {
            self.first_cycle = self.first_cycle.min(cycle);
        }
        Ok(())
    }

    /// Returns the first cycle that is new or corrected, with its revision.
    pub fn find_changed_cycle(&self, ledger: &Ledger) -> Result<Option<(u64, u64)>, LedgerError> {
        let revisions = ledger.list_revisions(self.first_cycle, self.revisions.len() + 1)?;
        let changed =
            revisions.into_iter().find(|(cycle, revision)| self.revisions.get(cycle) != Some(revision));
        let Some(first_cycle) = self.unrecorded_cycles.first().filter(|_| changed.is_none()) else {
            return Ok(changed);
        };
        let revisions = ledger.list_revisions(*first_cycle, self.get_max_count())?;
        Ok(revisions.into_iter().find(|(cycle, _)| self.unrecorded_cycles.contains(cycle)))
    }

    /// Makes `cycle` count as changed once it is recorded. Returns whether its round has been published, whose volumes a
    /// message without that round would replace with 0.
    pub fn mark_unrecorded(&mut self, cycle: u64) -> bool {
        self.unrecorded_cycles.insert(cycle);
        if self.unrecorded_cycles.len() > self.get_max_count() {
            self.unrecorded_cycles.pop_first();
        }
        self.revisions.contains_key(&cycle)
    }

    pub fn mark_published(&mut self, cycle: u64, revision: u64) {
        self.unrecorded_cycles.remove(&cycle);
        self.revisions.extend((cycle >= self.first_cycle).then_some((cycle, revision)));
        if self.revisions.len() > self.get_max_count()
            && let Some((oldest_cycle, _)) = self.revisions.pop_first()
        {
            self.first_cycle = oldest_cycle + 1;
        }
    }

    /// Makes the published `cycle` count as changed.
    pub fn invalidate_cycle(&mut self, cycle: u64) {
        self.revisions.remove(&cycle);
    }

    /// Makes the cycle of the retained messages count as changed, since a restarted broker may have lost them.
    pub fn invalidate_retained_cycle(&mut self) {
        if let Some((_, cycle)) = self.retained_round {
            self.invalidate_cycle(cycle);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tracks_a_bounded_number_of_cycles() {
        let mut cursor = Cursor::default();
        (0..MIN_TRACKED_CYCLE_COUNT as u64 + 10).for_each(|cycle| cursor.mark_published(cycle, 1));
        assert_eq!((cursor.first_cycle, cursor.revisions.len()), (10, MIN_TRACKED_CYCLE_COUNT));
    }

    #[test]
    fn tracks_every_cycle_that_a_recorder_can_still_add_under_a_short_period() {
        let mut cursor =
            Cursor { tracked_count: compute_tracked_count(Duration::from_secs(1)), ..Cursor::default() };
        (1..=RETENTION_TIME.as_secs()).for_each(|cycle| cursor.mark_published(cycle, 1));
        assert_eq!(cursor.first_cycle, 0);
    }
}
