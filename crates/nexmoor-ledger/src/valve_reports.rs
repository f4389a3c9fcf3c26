//! Infers from the reports of a device with a valve which entries it has, and which it cannot have.
//!
//! Invariant: such a device adds an entry about each cycle that it runs in, and numbers its entries without a gap.

use nexmoor_core::Mesh;
use nexmoor_core::delivery::{KeyPrefix, SEQUENCES_PER_CYCLE, count_holdback_cycles, get_key_prefix};
use rusqlite::OptionalExtension;

use crate::missing_reports::ReportGap;
use crate::{Ledger, LedgerError};

/// Returns the most cycles from the end of a device's reports to the latest round that it was present in, unless some are overdue.
pub(crate) fn get_max_lag(mesh: &Mesh) -> u64 {
    3 + u64::from(count_holdback_cycles(mesh))
}

/// The end of a stored report.
struct ReportEnd {
    number: u64,
    sequence: u64,
    cycle: u64,
}

/// Returns the lowest sequence number of an entry about `cycle`.
fn get_first_sequence(cycle: u64) -> u64 {
    cycle.saturating_mul(SEQUENCES_PER_CYCLE).min(i64::MAX as u64)
}

impl Ledger {
    /// Returns the last report of the device with `key` that ends before the entries of `cycle`.
    fn find_report_end(&self, key: KeyPrefix, cycle: u64) -> Result<Option<ReportEnd>, LedgerError> {
        let query = "SELECT report, last_sequence, last_cycle FROM delivery_sequences
            WHERE device = ? AND last_sequence < ? ORDER BY last_sequence DESC LIMIT 1";
        let mut statement = self.connection.prepare_cached(query)?;
        let row =
            statement.query_row((key, get_first_sequence(cycle)), |row| <(u64, u64, u64)>::try_from(row));
        Ok(row.optional()?.map(|(number, sequence, cycle)| ReportEnd {
            number,
            sequence,
            cycle: cycle.max(sequence / SEQUENCES_PER_CYCLE),
        }))
    }

    /// Returns whether the disk that has sent the report of `end` has granted a cycle. The reports before that one are read only
    /// for a device that has reported water. A malformed one is left to `verify`.
    fn has_valve(&self, key: KeyPrefix, end: &ReportEnd) -> Result<bool, LedgerError> {
        let query = "SELECT 1 FROM delivery_reports WHERE boot BETWEEN ? AND ? AND total > 0";
        let boots = [[0; 6], [u8::MAX; 6]].map(|boot| [&key[..], &boot].concat());
        let mut next = Some((end.number, end.sequence));
        while let Some((number, sequence)) = next {
            let report = match self.read_report(number) {
                Ok(stored) => stored.report,
                Err(LedgerError::Locked) => return Err(LedgerError::Locked),
                Err(_) => break,
            };
            if report.entries.iter().any(|entry| entry.event.is_about_grant()) {
                return Ok(true);
            }
            if number == end.number && !self.connection.prepare_cached(query)?.exists(boots.clone())? {
                break;
            }
            let query =
                "SELECT report, last_sequence FROM delivery_sequences WHERE device = ? AND last_sequence < ?
                ORDER BY last_sequence DESC LIMIT 1";
            let values = (key, sequence.min(report.sequences.previous.saturating_add(1)));
            next =
                self.connection.prepare_cached(query)?.query_row(values, |row| row.try_into()).optional()?;
        }
        Ok(false)
    }

    /// Returns a gap for each valve of `mesh` whose reports end long before a round that it was present in, unless it has
    /// stated that it has no later entry. With `is_latest_only`, that must be the latest round.
    pub(crate) fn list_overdue_reports(
        &self,
        mesh: &Mesh,
        is_latest_only: bool,
    ) -> Result<Vec<ReportGap>, LedgerError> {
        let (true, Some(first), Some(latest)) =
            (self.has_sequence_tables, self.find_next_cycle(0.0)?, self.find_latest_cycle()?)
        else {
            return Ok(Vec::new());
        };
        let mut gaps = Vec::new();
        for (node, device) in mesh.get_nodes().zip(&mesh.get_manifest().devices) {
            let key = get_key_prefix(mesh, node);
            let is_overdue = |end: &ReportEnd| end.cycle < latest.cycle.saturating_sub(get_max_lag(mesh));
            let Some(end) = self.find_report_end(key, u64::MAX)?.filter(is_overdue) else { continue };
            let query = "SELECT 1 FROM delivery_ends WHERE device = ? AND sequence >= ?";
            if !self.has_valve(key, &end)?
                || self.connection.prepare_cached(query)?.exists((key, end.sequence))?
            {
                continue;
            }
            let query = "SELECT cycles.cycle FROM cycles CROSS JOIN devices USING (cycle)
                WHERE cycles.cycle BETWEEN ? AND ? AND device_index = ? AND device = ? AND state IN ('settled', 'partial')
                ORDER BY cycles.cycle DESC LIMIT 1";
            let min_cycle = if is_latest_only { latest.cycle } else { end.cycle + get_max_lag(mesh) + 1 };
            let values = (min_cycle, latest.cycle, node.0, device.name.as_str());
            let present_cycle = self.connection.prepare_cached(query)?.query_row(values, |row| row.get(0));
            gaps.extend(present_cycle.optional()?.map(|cycle| ReportGap {
                key,
                device: device.name.to_string(),
                farm: device.group.to_string(),
                previous_sequence: end.sequence.max(get_first_sequence(first.cycle).saturating_sub(1)),
                // The last report may lack the delivery of its claim.
                cycles: end.cycle..=cycle,
                has_successor: false,
            }));
        }
        Ok(gaps)
    }

    /// Notes for each of `ends` that the device with its key has no entry after its sequence number, as after a lost disk.
    pub(crate) fn write_report_ends(&self, ends: &[(KeyPrefix, u64)]) -> Result<(), LedgerError> {
        for end in ends {
            self.connection
                .execute("INSERT OR REPLACE INTO delivery_ends (device, sequence) VALUES (?, ?)", *end)?;
        }
        Ok(())
    }

    /// Returns whether the device with `key` has consecutive entries before and after `cycle`, and so no grant of it.
    pub(crate) fn has_skipped_cycle(&self, key: KeyPrefix, cycle: u64) -> Result<bool, LedgerError> {
        let query =
            "SELECT previous_sequence BETWEEN 1 AND ?2 - 1 AND last_sequence >= ?3 FROM delivery_sequences
            WHERE device = ?1 AND last_sequence >= ?2 ORDER BY last_sequence LIMIT 1";
        let values = (key, get_first_sequence(cycle), get_first_sequence(cycle.saturating_add(1)));
        Ok(self.has_sequence_tables
            && self.connection.prepare_cached(query)?.query_row(values, |row| row.get(0)).optional()?
                == Some(true))
    }

    /// Returns whether the device with `key` had a valve shortly before `cycle`.
    pub(crate) fn was_valve_active(
        &self,
        mesh: &Mesh,
        key: KeyPrefix,
        cycle: u64,
    ) -> Result<bool, LedgerError> {
        if !self.has_sequence_tables {
            return Ok(false);
        }
        let is_recent = |end: &ReportEnd| end.cycle >= cycle.saturating_sub(get_max_lag(mesh));
        self.find_report_end(key, cycle)?.filter(is_recent).map_or(Ok(false), |end| self.has_valve(key, &end))
    }
}
