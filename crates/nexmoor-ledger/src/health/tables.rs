//! The tables of health reports and critical paths. The first write creates them, so any ledger may lack them.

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
";

fn has_health_tables(connection: &Connection) -> rusqlite::Result<bool> {
    connection.table_exists(None, "round_steps")
}

fn read_json<T: DeserializeOwned>(row: &Row<'_>, index: usize) -> rusqlite::Result<T> {
    serde_json::from_str(row.get_ref(index)?.as_str()?).map_err(|error| {
        rusqlite::Error::FromSqlConversionFailure(index, rusqlite::types::Type::Text, error.into())
    })
}

fn insert_report(connection: &Connection, report: &DeviceHealthReport) -> rusqlite::Result<()> {
    let DeviceHealthReport { device, unix_s, release, staged_release, problems, links } = report;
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
) -> rusqlite::Result<Option<DeviceHealthReport>> {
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
        let statement =
            "DELETE FROM round_steps WHERE cycle <= (SELECT max(cycle) FROM cycles WHERE start_unix_s < ?)";
        connection.execute(statement, [unix_s])?;
        let statement = "DELETE FROM health_reports AS report WHERE EXISTS (SELECT * FROM health_reports
            WHERE device = report.device AND unix_s > report.unix_s AND unix_s < ?)";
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
    /// Stores `reports`, and the `paths` of the cycles for which no other recorder has stored one.
    pub(super) fn insert_health(
        &mut self,
        reports: &[DeviceHealthReport],
        paths: &[(u64, Vec<PathStep>)],
    ) -> Result<(), LedgerError> {
        let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        transaction.execute_batch(HEALTH_SCHEMA)?;
        reports.iter().try_for_each(|report| insert_report(&transaction, report))?;
        for (cycle, steps) in paths {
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
        Ok(devices.map(|device| read_report(&transaction, device, before_s)).collect::<Result<_, _>>()?)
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

    /// Returns the number of the latest health report and the latest cycle with a critical path, which change with them.
    pub fn read_health_revision(&self) -> Result<(Option<i64>, Option<u64>), LedgerError> {
        if !has_health_tables(&self.connection)? {
            return Ok((None, None));
        }
        let query = "SELECT (SELECT max(number) FROM health_reports), (SELECT max(cycle) FROM round_steps)";
        Ok(self.connection.query_row(query, [], |row| Ok((row.get(0)?, row.get(1)?)))?)
    }
}
