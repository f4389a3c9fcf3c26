//! Recognizes outage water that repeats a delivery of a distant cycle, as when a client states a wrong age to an agent that has
//! lost its disk. [`summarize_reports`](nexmoor_core::delivery::summarize_reports) covers the adjacent cycles.
//!
//! Invariant: the result follows from the stored reports, in any order of arrival.

use std::collections::BTreeSet;

use nexmoor_core::delivery::{ClaimHash, DeliveryReport, Entry, Event, HISTORY_TIME, shorten_id};
use rusqlite::Connection;

use crate::reports::{ReportRow, StoredReport};
use crate::{Ledger, LedgerError};

/// `delivery_ids` finds the reports under a device's name by the short ids of their deliveries, so it spans a replacement.
/// In `delivery_matches`, `report` has arrived
/// after outage water of `cycle` with one of those ids.
pub(crate) const ID_SCHEMA: &str = "
    CREATE TABLE delivery_ids (
        device TEXT NOT NULL, short_id INTEGER NOT NULL, report INTEGER NOT NULL, PRIMARY KEY (device, short_id, report)
    ) WITHOUT ROWID;
    CREATE TABLE delivery_matches (cycle INTEGER NOT NULL, report INTEGER NOT NULL, PRIMARY KEY (cycle, report)) WITHOUT ROWID;
";
/// A client repeats one of the last reports of a lost disk. An agent remembers as many claims.
const MAX_LATER_REPORT_COUNT: usize = 32;

fn find_short_id(entry: &Entry) -> Option<u64> {
    let (Event::Delivered { id, .. } | Event::Redated { id }) = entry.event else { return None };
    Some(u64::from_le_bytes(shorten_id(id))).filter(|short_id| *short_id > 0)
}

/// Returns the column `short_id` of the rows of `report` in `delivery_ids`.
pub(crate) fn list_short_ids(report: &DeliveryReport) -> BTreeSet<u64> {
    report.entries.iter().filter_map(find_short_id).collect()
}

/// Returns the reports of `device` with an entry of `short_id`. A malformed one is left to `verify`.
fn read_matches(
    connection: &Connection,
    device: &str,
    short_id: u64,
) -> rusqlite::Result<Vec<DeliveryReport>> {
    let query = "SELECT content FROM delivery_ids JOIN delivery_reports ON number = report
        WHERE delivery_ids.device = ?1 AND short_id = ?2 AND delivery_reports.device = ?1";
    let mut statement = connection.prepare_cached(query)?;
    let rows =
        statement.query_map((device, short_id), |row| Ok(ReportRow::decode(&row.get::<_, Vec<u8>>(0)?)))?;
    rows.filter_map(Result::transpose).map(|row| row.map(|row| row.report)).collect()
}

/// Returns the cycles with stored outage water that has the device and one of the short ids of `report`.
pub(crate) fn list_matching_cycles(
    connection: &Connection,
    (device, report): (&str, &DeliveryReport),
) -> rusqlite::Result<BTreeSet<u64>> {
    let mut cycles = BTreeSet::new();
    for short_id in list_short_ids(report) {
        let matches = read_matches(connection, device, short_id)?;
        let is_affected = |entry: &&Entry| entry.is_outage_water() && find_short_id(entry) == Some(short_id);
        cycles.extend(
            matches.iter().flat_map(|other| &other.entries).filter(is_affected).map(|entry| entry.cycle),
        );
    }
    Ok(cycles)
}

/// Adds the rows of `report`, which has `number`.
pub(crate) fn insert_ids(
    connection: &Connection,
    number: i64,
    (device, report): (&str, &DeliveryReport),
) -> rusqlite::Result<()> {
    for cycle in list_matching_cycles(connection, (device, report))? {
        let statement = "INSERT OR IGNORE INTO delivery_matches (cycle, report) VALUES (?, ?)";
        connection.prepare_cached(statement)?.execute((cycle.min(i64::MAX as u64), number))?;
    }
    for short_id in list_short_ids(report) {
        let statement = "INSERT OR IGNORE INTO delivery_ids (device, short_id, report) VALUES (?, ?, ?)";
        connection.prepare_cached(statement)?.execute((device, short_id, number))?;
    }
    Ok(())
}

/// Returns whether `outer` spans the sequence numbers of `inner` and lacks one of its entries, which no single disk allows.
fn omits_entry(outer: &DeliveryReport, inner: &DeliveryReport) -> bool {
    // A report may omit a grant and the id of its delivery, and a schedule may shorten missed cycles.
    let is_omitted = |entry: &Entry| {
        let is_equal = |other: &Entry| {
            (other.start_ms, other.event.get_volume()) == (entry.start_ms, entry.event.get_volume())
        };
        !matches!(entry.event, Event::Claimed { .. } | Event::Missed { .. })
            && !outer.entries.iter().any(is_equal)
    };
    outer.sequences.previous <= inner.sequences.previous
        && outer.sequences.last >= inner.sequences.last
        && inner.entries.iter().any(is_omitted)
}

impl Ledger {
    /// Returns the numbers of `report` and of the next reports under its key.
    fn list_next_reports(&self, report: &DeliveryReport) -> Result<Vec<u64>, LedgerError> {
        let query = "SELECT report FROM delivery_sequences WHERE device = ? AND last_sequence > ?
            ORDER BY last_sequence LIMIT ?";
        self.query_rows(
            query,
            (report.device, report.sequences.previous, MAX_LATER_REPORT_COUNT + 1),
            |row| row.get(0),
        )
    }

    /// Returns whether `original` may be among the last reports of another disk than that of `repetition`.
    fn is_from_lost_disk(
        &self,
        original: &DeliveryReport,
        repetition: &DeliveryReport,
    ) -> Result<bool, LedgerError> {
        if original.device != repetition.device {
            return Ok(self.list_next_reports(original)?.len() <= MAX_LATER_REPORT_COUNT);
        }
        Ok(self.has_other_disk(original)? || self.has_other_disk(repetition)?)
    }

    /// Returns whether one of the next reports under the same key is from another disk than `report`.
    fn has_other_disk(&self, report: &DeliveryReport) -> Result<bool, LedgerError> {
        for number in self.list_next_reports(report)? {
            let StoredReport { report: other, .. } = self.read_report(number)?;
            if omits_entry(&other, report) || omits_entry(report, &other) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether `entry` of `report` is outage water with the id and the volume of another delivery within
    /// [`HISTORY_TIME`]: of earlier outage water, or of a grant on another disk. A grant's id is too short to count on the same
    /// disk, where a valve that doses fixed portions would lose true water.
    pub(crate) fn is_repetition(
        &self,
        StoredReport { device, report, .. }: &StoredReport,
        entry: &Entry,
    ) -> Result<bool, LedgerError> {
        let (Event::Delivered { id, volume }, Some(short_id), true) =
            (entry.event, find_short_id(entry), entry.is_outage_water() && self.has_sequence_tables)
        else {
            return Ok(false);
        };
        let matches = read_matches(&self.connection, device, short_id)?;
        let is_cancelled = |original: &Entry| {
            let mut entries = matches.iter().flat_map(|other| &other.entries);
            entries.any(|other| (other.event, other.start_ms) == (Event::Redated { id }, original.start_ms))
        };
        for other in &matches {
            for original in &other.entries {
                let has_id = |id: ClaimHash| {
                    original.event == Event::Delivered { id, volume }
                        && u128::from(original.start_ms.abs_diff(entry.start_ms)) <= HISTORY_TIME.as_millis()
                };
                if (has_id(id)
                    && (original.start_ms, other.device) < (entry.start_ms, report.device)
                    && !is_cancelled(original))
                    || (has_id(shorten_id(id))
                        && !original.is_outage_water()
                        && self.is_from_lost_disk(other, report)?)
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
