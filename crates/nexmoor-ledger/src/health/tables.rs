//! The tables of health reports and critical paths. The first write creates them, so any ledger may lack them.
//!
//! Invariant: a row that is dated after the mesh time of a write hides no row of that write. The clocks may have been ahead,
//! so the writer marks the latest report of each device and the latest path, and no reader takes the highest date.

use std::collections::BTreeMap;
use std::ops::Range;

use nexmoor_agent::DeviceName;
use nexmoor_agent::types::{DeviceHealthReport, LinkQuality, MeasuredLinkReport};
use rusqlite::{Connection, OptionalExtension, Row, TransactionBehavior};
use serde::de::DeserializeOwned;

use super::PathStep;
use crate::rows::{format_variant, read_variant};
use crate::{Ledger, LedgerError};

/// `problems` and `path` are JSON arrays.
const HEALTH_SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS health_reports (
        number INTEGER PRIMARY KEY, device TEXT NOT NULL, unix_s REAL NOT NULL, release TEXT NOT NULL, staged_release TEXT,
        problems TEXT NOT NULL, UNIQUE (device, unix_s)
    );
    CREATE TABLE IF NOT EXISTS link_reports (
        report INTEGER NOT NULL, neighbor TEXT NOT NULL, condition TEXT NOT NULL, frame_count INTEGER NOT NULL,
        loss REAL NOT NULL, delay_ms REAL NOT NULL, planned_loss REAL NOT NULL, planned_delay_ms REAL NOT NULL,
        PRIMARY KEY (report, neighbor)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS round_steps (
        cycle INTEGER NOT NULL, position INTEGER NOT NULL, kind TEXT NOT NULL, path TEXT NOT NULL, sent_s REAL,
        arrived_s REAL, PRIMARY KEY (cycle, position)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS latest_reports (device TEXT PRIMARY KEY, unix_s REAL NOT NULL) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS latest_path (id INTEGER PRIMARY KEY CHECK (id = 0), cycle INTEGER NOT NULL);
";

/// The mesh times of two devices, or two readings of one, may be out of order by this much.
pub(super) const CLOCK_TOLERANCE_S: f64 = 5.0;

/// Returns whether a row with the date `new` replaces the latest one, with the date `held`. No true date exceeds `limit`.
pub(super) fn replaces_latest<T: PartialOrd>(new: T, held: Option<T>, limit: T) -> bool {
    new <= limit && held.is_none_or(|held| held <= new || held > limit)
}

/// Returns the date of the latest report of `device`. Without a mark, as in the ledger of an earlier release, it is the highest.
fn find_latest_report_time(
    connection: &Connection,
    device: &str,
    has_marks: bool,
) -> rusqlite::Result<Option<f64>> {
    let mark = if has_marks { "(SELECT unix_s FROM latest_reports WHERE device = ?1)" } else { "NULL" };
    let query =
        format!("SELECT coalesce({mark}, (SELECT max(unix_s) FROM health_reports WHERE device = ?1))");
    connection.prepare_cached(&query)?.query_row([device], |row| row.get(0))
}

fn find_latest_path(connection: &Connection) -> rusqlite::Result<Option<u64>> {
    let mark = if has_marks(connection)? { "(SELECT cycle FROM latest_path)" } else { "NULL" };
    connection.query_row(
        &format!("SELECT coalesce({mark}, (SELECT max(cycle) FROM round_steps))"),
        [],
        |row| row.get(0),
    )
}

fn has_marks(connection: &Connection) -> rusqlite::Result<bool> {
    connection.table_exists(None, "latest_path")
}

fn has_health_tables(connection: &Connection) -> rusqlite::Result<bool> {
    connection.table_exists(None, "round_steps")
}

fn read_json<T: DeserializeOwned>(row: &Row<'_>, index: usize) -> rusqlite::Result<T> {
    serde_json::from_str(row.get_ref(index)?.as_str()?).map_err(|error| {
        rusqlite::Error::FromSqlConversionFailure(index, rusqlite::types::Type::Text, error.into())
    })
}

fn insert_report(connection: &Connection, report: &DeviceHealthReport, now_s: f64) -> rusqlite::Result<()> {
    let DeviceHealthReport { device, unix_s, release, staged_release, problems, links } = report;
    if replaces_latest(
        *unix_s,
        find_latest_report_time(connection, &device.0, true)?,
        now_s + CLOCK_TOLERANCE_S,
    ) {
        connection
            .prepare_cached("INSERT OR REPLACE INTO latest_reports VALUES (?, ?)")?
            .execute((&device.0, unix_s))?;
    }
    let statement = "INSERT OR IGNORE INTO health_reports (device, unix_s, release, staged_release, problems)
        VALUES (?, ?, ?, ?, ?)";
    let values = (&device.0, unix_s, release, staged_release, serde_json::json!(problems).to_string());
    if connection.prepare_cached(statement)?.execute(values)? == 0 {
        return Ok(());
    }
    let number = connection.last_insert_rowid();
    for MeasuredLinkReport { neighbor, condition, frame_count, measured, planned } in links {
        let statement = "INSERT OR REPLACE INTO link_reports
            (report, neighbor, condition, frame_count, loss, delay_ms, planned_loss, planned_delay_ms)
            VALUES (?, ?, ?, ?, ?, ?, ?, ?)";
        connection.prepare_cached(statement)?.execute((
            number,
            &neighbor.0,
            format_variant(condition),
            frame_count,
            measured.loss,
            measured.delay_ms,
            planned.loss,
            planned.delay_ms,
        ))?;
    }
    Ok(())
}

fn read_report(
    connection: &Connection,
    device: &str,
    before_s: f64,
    has_marks: bool,
) -> rusqlite::Result<Option<DeviceHealthReport>> {
    let latest_s = find_latest_report_time(connection, device, has_marks)?;
    let before_s = latest_s.map_or(before_s, |latest_s| before_s.min(latest_s.next_up()));
    let query = "SELECT number, unix_s, release, staged_release, problems FROM health_reports
        WHERE device = ? AND unix_s < ? ORDER BY unix_s DESC LIMIT 1";
    let link_query = "SELECT neighbor, condition, frame_count, loss, delay_ms, planned_loss, planned_delay_ms
        FROM link_reports WHERE report = ?";
    let read_link = |row: &Row<'_>| {
        Ok(MeasuredLinkReport {
            neighbor: DeviceName(row.get(0)?),
            condition: read_variant(row, 1)?,
            frame_count: row.get(2)?,
            measured: LinkQuality { loss: row.get(3)?, delay_ms: row.get(4)? },
            planned: LinkQuality { loss: row.get(5)?, delay_ms: row.get(6)? },
        })
    };
    let read_row = |row: &Row<'_>| {
        let mut links = connection.prepare_cached(link_query)?;
        Ok(DeviceHealthReport {
            device: DeviceName(device.into()),
            unix_s: row.get(1)?,
            release: row.get(2)?,
            staged_release: row.get(3)?,
            problems: read_json(row, 4)?,
            links: links.query_map([row.get::<_, i64>(0)?], read_link)?.collect::<Result<_, _>>()?,
        })
    };
    connection.prepare_cached(query)?.query_row((device, before_s), read_row).optional()
}

/// Deletes the paths of the recorded cycles before `unix_s`, and the reports that a later one has replaced by then.
pub(crate) fn delete_health(connection: &Connection, unix_s: f64) -> rusqlite::Result<()> {
    if has_health_tables(connection)? {
        connection.execute_batch(HEALTH_SCHEMA)?;
        let statement =
            "DELETE FROM round_steps WHERE cycle <= (SELECT max(cycle) FROM cycles WHERE start_unix_s < ?)";
        connection.execute(statement, [unix_s])?;
        let statement = "DELETE FROM health_reports AS report WHERE EXISTS (SELECT * FROM health_reports
            WHERE device = report.device AND unix_s > report.unix_s AND unix_s < ?)
            AND (device, unix_s) NOT IN latest_reports";
        if connection.execute(statement, [unix_s])? > 0 {
            connection.execute(
                "DELETE FROM link_reports WHERE report NOT IN (SELECT number FROM health_reports)",
                [],
            )?;
        }
    }
    Ok(())
}

impl Ledger {
    /// Stores `reports`, and the `paths` of the cycles for which no other recorder has stored one. The mesh time is `now_s`,
    /// in `current_cycle`.
    pub(super) fn insert_health(
        &mut self,
        reports: &[DeviceHealthReport],
        paths: &[(u64, Vec<PathStep>)],
        (current_cycle, now_s): (u64, f64),
    ) -> Result<(), LedgerError> {
        let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        transaction.execute_batch(HEALTH_SCHEMA)?;
        reports.iter().try_for_each(|report| insert_report(&transaction, report, now_s))?;
        for (cycle, steps) in paths {
            if replaces_latest(*cycle, find_latest_path(&transaction)?, current_cycle) {
                transaction.execute("INSERT OR REPLACE INTO latest_path VALUES (0, ?)", [cycle])?;
            }
            if transaction.prepare("SELECT * FROM round_steps WHERE cycle = ?")?.exists([cycle])? {
                continue;
            }
            for (position, PathStep { kind, path, sent_s, arrived_s }) in steps.iter().enumerate() {
                transaction.execute(
                    "INSERT INTO round_steps (cycle, position, kind, path, sent_s, arrived_s) VALUES (?, ?, ?, ?, ?, ?)",
                    (cycle, position, format_variant(kind), serde_json::json!(path).to_string(), sent_s, arrived_s),
                )?;
            }
        }
        Ok(transaction.commit()?)
    }

    /// Returns for each of `devices` its latest report before the Unix time `before_s`.
    pub(super) fn read_health_reports<'a>(
        &self,
        devices: impl Iterator<Item = &'a str>,
        before_s: f64,
    ) -> Result<Vec<Option<DeviceHealthReport>>, LedgerError> {
        let transaction = self.connection.unchecked_transaction()?;
        if !has_health_tables(&transaction)? {
            return Ok(devices.map(|_| None).collect());
        }
        let has_marks = has_marks(&transaction)?;
        Ok(devices
            .map(|device| read_report(&transaction, device, before_s, has_marks))
            .collect::<Result<_, _>>()?)
    }

    /// Returns the critical path of `cycle`, which is empty if it was not recorded.
    pub fn read_critical_path(&self, cycle: u64) -> Result<Vec<PathStep>, LedgerError> {
        if !has_health_tables(&self.connection)? {
            return Ok(Vec::new());
        }
        let query = "SELECT kind, path, sent_s, arrived_s FROM round_steps WHERE cycle = ? ORDER BY position";
        let steps = self.query_cycle_rows(query, cycle, |row| {
            Ok(PathStep {
                kind: read_variant(row, 0)?,
                path: read_json(row, 1)?,
                sent_s: row.get(2)?,
                arrived_s: row.get(3)?,
            })
        })?;
        if steps.iter().any(|step| step.path.is_empty()) {
            return Err(LedgerError::Invalid(format!(
                "a row of round_steps in cycle {cycle} has an empty path"
            )));
        }
        Ok(steps)
    }

    /// Returns when the critical path of each of `cycles` ends, if it has one. The time is infinite without a result.
    pub fn list_settling_times(&self, cycles: Range<u64>) -> Result<BTreeMap<u64, f64>, LedgerError> {
        if !has_health_tables(&self.connection)? {
            return Ok(BTreeMap::new());
        }
        let query = "SELECT cycle, max(iif(kind = 'settled', sent_s, NULL)) FROM round_steps
            WHERE cycle >= ? AND cycle < ? GROUP BY cycle";
        let read_row =
            |row: &Row<'_>| Ok((row.get(0)?, row.get::<_, Option<f64>>(1)?.unwrap_or(f64::INFINITY)));
        let bounds = [cycles.start, cycles.end].map(|cycle| i64::try_from(cycle).unwrap_or(i64::MAX));
        Ok(self.query_rows(query, bounds, read_row)?.into_iter().collect())
    }

    /// Returns the entry of `cycle` in [`Self::list_settling_times`].
    pub fn find_settling_time(&self, cycle: u64) -> Result<Option<f64>, LedgerError> {
        Ok(self.list_settling_times(cycle..cycle.saturating_add(1))?.remove(&cycle))
    }

    /// Returns the latest cycle with a critical path.
    pub fn find_latest_traced_cycle(&self) -> Result<Option<u64>, LedgerError> {
        Ok(if has_health_tables(&self.connection)? { find_latest_path(&self.connection)? } else { None })
    }

    /// Returns the number of the last stored health report and [`Self::find_latest_traced_cycle`], which change with them.
    pub fn read_health_revision(&self) -> Result<(Option<i64>, Option<u64>), LedgerError> {
        if !has_health_tables(&self.connection)? {
            return Ok((None, None));
        }
        let number =
            self.connection.query_row("SELECT max(number) FROM health_reports", [], |row| row.get(0))?;
        Ok((number, find_latest_path(&self.connection)?))
    }
}
