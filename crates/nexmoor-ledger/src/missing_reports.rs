//! Knows which delivery reports exist and are not in the ledger.
//!
//! Invariant: each report names the sequence number of its device's previous entry, and `delivery_gaps` has exactly those
//! numbers that no stored report holds, in any order of arrival.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use nexmoor_core::delivery::{DeliveryReport, KeyPrefix, ReportFetch, SEQUENCES_PER_CYCLE, Sequences};
use rusqlite::{Connection, OptionalExtension};
use serde::Serialize;

use crate::export::MAX_UNIX_S;
use crate::gaps::find_first_cycle;
use crate::{Ledger, LedgerError};

/// `device` is a key prefix. In `delivery_gaps`, `report` follows the missing entry `sequence`, which is about `last_cycle`
/// or an earlier one. In `delivery_ends`, a device has stated that it has no entry after `sequence`. `delivery_progress` has
/// at most one row, and `delivery_holders` the replicas that were last read long before its time.
pub(crate) const SEQUENCE_SCHEMA: &str = "
    CREATE TABLE delivery_sequences (
        device BLOB NOT NULL, last_sequence INTEGER NOT NULL, report INTEGER NOT NULL, first_sequence INTEGER NOT NULL,
        previous_sequence INTEGER NOT NULL, last_cycle INTEGER NOT NULL, PRIMARY KEY (device, last_sequence, report)
    ) WITHOUT ROWID;
    CREATE TABLE delivery_gaps (
        device BLOB NOT NULL, sequence INTEGER NOT NULL, report INTEGER NOT NULL, last_cycle INTEGER NOT NULL,
        PRIMARY KEY (device, sequence)
    ) WITHOUT ROWID;
    CREATE TABLE delivery_ends (device BLOB NOT NULL PRIMARY KEY, sequence INTEGER NOT NULL) WITHOUT ROWID;
    CREATE TABLE delivery_progress (id INTEGER PRIMARY KEY, caught_up_unix_s REAL, backlog_cycle INTEGER);
    CREATE TABLE delivery_holders (device TEXT NOT NULL PRIMARY KEY, read_unix_s REAL NOT NULL) WITHOUT ROWID;
";

/// The delivery reports of some interval that are known to exist, and that a ledger lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct MissingReports {
    /// The devices with a report whose predecessor is missing, and the running valves whose reports are overdue.
    pub devices: BTreeSet<String>,
    /// The earliest cycle in the reports that the replicas have held for over two periods, and that the recorder has yet to
    /// fetch.
    pub backlog_cycle: Option<u64>,
}

impl MissingReports {
    /// Returns whether no report is known to be missing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// Entries of one device that the ledger lacks.
pub(crate) struct ReportGap {
    pub key: KeyPrefix,
    pub device: String,
    pub farm: String,
    /// They follow this sequence number.
    pub previous_sequence: u64,
    pub cycles: RangeInclusive<u64>,
    /// Whether the ledger has a later report of the device. Otherwise the entries may be on their way.
    pub has_successor: bool,
}

/// How far a recorder has read the replicas.
#[derive(Clone, PartialEq)]
pub(crate) struct FetchProgress {
    /// When it last had all their reports, except those of `lagging_holders`.
    caught_up_unix_s: Option<f64>,
    lagging_holders: BTreeMap<String, f64>,
    backlog_cycle: Option<u64>,
}

impl FetchProgress {
    /// The time is rounded down to `period_s`, so that it causes one write in a period. `skipped_cycle` is the first one of an
    /// interval whose reports `fetch` has yet to list.
    pub fn new(fetch: &ReportFetch, period_s: f64, skipped_cycle: Option<u64>) -> Self {
        let caught_up_unix_s = fetch.find_caught_up_time().map(|time_s| time_s - time_s % period_s);
        Self {
            caught_up_unix_s,
            lagging_holders: fetch.list_lagging_holders(caught_up_unix_s.unwrap_or(0.0)),
            backlog_cycle: skipped_cycle
                .or(fetch.find_backlog_cycle())
                .map(|cycle| cycle.min(i64::MAX as u64)),
        }
    }
}

/// Returns the row of `delivery_sequences` for `report`, which has `number`.
fn build_sequence_row(number: i64, report: &DeliveryReport) -> (KeyPrefix, u64, i64, u64, u64, u64) {
    let Sequences { previous, first, last } = report.sequences;
    let last_cycle = report.entries.iter().filter_map(|entry| entry.list_cycles().next_back()).max();
    (
        report.device,
        last,
        number,
        first,
        previous,
        last_cycle.unwrap_or(last / SEQUENCES_PER_CYCLE).min(i64::MAX as u64),
    )
}

/// Notes the sequence numbers of `report`, which has `number`. It closes the gaps that it fills, and may open another.
pub(crate) fn insert_sequences(
    connection: &Connection,
    number: i64,
    report: &DeliveryReport,
) -> rusqlite::Result<()> {
    let row @ (device, last, _, first, previous, last_cycle) = build_sequence_row(number, report);
    let statement = "INSERT OR REPLACE INTO delivery_sequences
        (device, last_sequence, report, first_sequence, previous_sequence, last_cycle) VALUES (?, ?, ?, ?, ?, ?)";
    connection.prepare_cached(statement)?.execute(row)?;
    let statement = "DELETE FROM delivery_gaps WHERE device = ? AND sequence BETWEEN ? AND ?";
    connection.prepare_cached(statement)?.execute((device, first, last))?;
    let statement = "INSERT OR IGNORE INTO delivery_gaps (device, sequence, report, last_cycle) SELECT ?1, ?2, ?3, ?4
        WHERE ?2 > 0 AND NOT EXISTS
            (SELECT 1 FROM delivery_sequences WHERE device = ?1 AND last_sequence >= ?2 AND first_sequence <= ?2)";
    connection.prepare_cached(statement)?.execute((
        device,
        previous,
        number,
        last_cycle.min(previous / SEQUENCES_PER_CYCLE),
    ))?;
    Ok(())
}

/// Returns whether `delivery_sequences` has the row of `report`, which has `number`.
pub(crate) fn has_sequences(
    connection: &Connection,
    number: i64,
    report: &DeliveryReport,
) -> rusqlite::Result<bool> {
    let query = "SELECT 1 FROM delivery_sequences WHERE device = ? AND last_sequence = ? AND report = ?
        AND first_sequence = ? AND previous_sequence = ? AND last_cycle = ?";
    connection.prepare_cached(query)?.exists(build_sequence_row(number, report))
}

impl Ledger {
    /// Returns the gaps from the ledger's first cycle on, oldest first. The earlier entries are in another ledger.
    pub(crate) fn list_gaps(&self) -> Result<Vec<ReportGap>, LedgerError> {
        if !self.has_sequence_tables {
            return Ok(Vec::new());
        }
        let select_previous = |column| {
            format!(
                "coalesce((SELECT {column} FROM delivery_sequences WHERE device = gap.device AND last_sequence < gap.sequence
                ORDER BY last_sequence DESC LIMIT 1), 0)"
            )
        };
        let query = format!(
            "SELECT gap.device, reports.device, farm, {}, {}, last_cycle, first_cycle
            FROM (SELECT min(cycle) AS first_cycle FROM cycles), delivery_gaps AS gap
            JOIN delivery_reports AS reports ON number = report WHERE last_cycle >= first_cycle ORDER BY sequence",
            select_previous("last_sequence"),
            select_previous("last_cycle"),
        );
        self.query_rows(&query, [], |row| {
            let (key, device, farm, sequence, previous_cycle, last_cycle, first_cycle): (
                _,
                _,
                _,
                u64,
                u64,
                u64,
                u64,
            ) = row.try_into()?;
            let previous_sequence =
                sequence.max(first_cycle.saturating_mul(SEQUENCES_PER_CYCLE).saturating_sub(1));
            Ok(ReportGap {
                key,
                device,
                farm,
                previous_sequence,
                cycles: previous_cycle.min(last_cycle)..=last_cycle,
                has_successor: true,
            })
        })
    }

    /// Returns a report up to `last_number` whose predecessor is neither stored nor listed in `delivery_gaps`.
    pub(crate) fn find_unlisted_gap(&self, last_number: i64) -> Result<Option<i64>, LedgerError> {
        if !self.has_sequence_tables {
            return Ok(None);
        }
        let query = "SELECT report FROM delivery_sequences AS own WHERE report <= ?1
            AND min(last_cycle, previous_sequence / ?2) >= (SELECT min(cycle) FROM cycles)
            AND NOT EXISTS (SELECT 1 FROM delivery_sequences AS other WHERE device = own.device
                AND last_sequence >= own.previous_sequence AND first_sequence <= own.previous_sequence
                AND EXISTS (SELECT 1 FROM delivery_reports WHERE number = other.report))
            AND NOT EXISTS (SELECT 1 FROM delivery_gaps WHERE device = own.device AND sequence = own.previous_sequence)";
        Ok(self
            .connection
            .query_row(query, (last_number, SEQUENCES_PER_CYCLE), |row| row.get(0))
            .optional()?)
    }

    /// Returns the Unix time from which the replicas may hold reports that the ledger needs and lacks, unless it is new.
    pub(crate) fn find_fetch_start(&self) -> Result<Option<f64>, LedgerError> {
        let query = "SELECT coalesce((SELECT caught_up_unix_s FROM delivery_progress), (SELECT min(start_unix_s) FROM cycles))";
        Ok(self.connection.query_row(query, [], |row| row.get(0))?)
    }

    /// Returns the stored [`ReportFetch::list_lagging_holders`], or `None` if no recorder has caught up yet.
    pub(crate) fn read_lagging_holders(&self) -> Result<Option<BTreeMap<String, f64>>, LedgerError> {
        let has_progress = self
            .connection
            .prepare("SELECT 1 FROM delivery_progress WHERE caught_up_unix_s IS NOT NULL")?
            .exists([])?;
        let holders = self.query_rows("SELECT device, read_unix_s FROM delivery_holders", [], |row| {
            <(String, f64)>::try_from(row)
        })?;
        Ok(has_progress.then(|| holders.into_iter().collect()))
    }

    /// Stores `progress`. A recorder that has not caught up since its start keeps what an earlier one has stored.
    pub(crate) fn write_progress(&self, progress: &FetchProgress) -> Result<(), LedgerError> {
        let transaction = self.connection.unchecked_transaction()?;
        if progress.caught_up_unix_s.is_some() {
            transaction.execute("DELETE FROM delivery_holders", [])?;
            for holder in &progress.lagging_holders {
                transaction
                    .execute("INSERT INTO delivery_holders (device, read_unix_s) VALUES (?, ?)", holder)?;
            }
        }
        if progress.caught_up_unix_s.is_some() || progress.backlog_cycle.is_some() {
            let statement = "INSERT INTO delivery_progress (id, caught_up_unix_s, backlog_cycle) VALUES (0, ?1, ?2)
                ON CONFLICT DO UPDATE SET caught_up_unix_s = coalesce(?1, caught_up_unix_s), backlog_cycle = ?2";
            transaction.execute(statement, (progress.caught_up_unix_s, progress.backlog_cycle))?;
        }
        Ok(transaction.commit()?)
    }

    /// Returns what the cycles that began in `interval_s` lack, of the devices whose name and farm `is_selected`.
    pub(crate) fn find_missing_reports(
        &mut self,
        interval_s: &Range<f64>,
        is_selected: impl Fn(&str, &str) -> bool,
    ) -> Result<MissingReports, LedgerError> {
        let Some(latest) = self.find_latest_cycle()?.filter(|_| self.has_sequence_tables) else {
            return Ok(MissingReports::default());
        };
        let mesh = self.read_cycle_manifest(&latest)?.mesh.clone();
        let [start, end] =
            [interval_s.start, interval_s.end].map(|time_s| find_first_cycle(&mesh, time_s.min(MAX_UNIX_S)));
        let mut gaps = self.list_gaps()?;
        gaps.extend(self.list_overdue_reports(&mesh, false)?);
        gaps.retain(|gap| {
            *gap.cycles.start() < end && *gap.cycles.end() >= start && is_selected(&gap.device, &gap.farm)
        });
        let query = "SELECT backlog_cycle FROM delivery_progress WHERE backlog_cycle < ?";
        Ok(MissingReports {
            devices: gaps.into_iter().map(|gap| gap.device).collect(),
            backlog_cycle: self.connection.query_row(query, [end], |row| row.get(0)).optional()?,
        })
    }
}
