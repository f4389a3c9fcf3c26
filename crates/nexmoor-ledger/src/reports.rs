//! Stores the devices' signed delivery reports, and finds those of a cycle.
//!
//! Invariant: rows are only added, and each follows from one report alone. So no figure depends on the order of arrival.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use nexmoor_core::NodeId;
use nexmoor_core::crypto::{SoftwareVerifier, decode_value, encode_value};
use nexmoor_core::delivery::{DeliveryReport, Entry, Event, ReportId, SignedReport};
use rusqlite::types::Value;
use rusqlite::{TransactionBehavior, params_from_iter};

use crate::{Ledger, LedgerError, LedgerManifest};

/// `boot` is the device's key prefix and the boot's id. A range of cycles is indexed under the smallest of
/// [`MAX_LENGTHS`] that holds it, so that a search reads few ranges that have ended.
pub(crate) const REPORT_SCHEMA: &str = "
    CREATE TABLE delivery_reports (
        number INTEGER PRIMARY KEY, id BLOB NOT NULL, device TEXT NOT NULL, farm TEXT NOT NULL, boot BLOB NOT NULL,
        previous_total REAL NOT NULL, total REAL NOT NULL, manifest INTEGER NOT NULL, content BLOB NOT NULL,
        UNIQUE (boot, total, id)
    );
    CREATE TABLE delivery_ranges (
        max_length INTEGER NOT NULL, first_cycle INTEGER NOT NULL, last_cycle INTEGER NOT NULL, report INTEGER NOT NULL,
        PRIMARY KEY (max_length, first_cycle, last_cycle, report)
    ) WITHOUT ROWID;
";
pub(crate) const REPORT_TABLES: [&str; 2] = ["delivery_reports", "delivery_ranges"];
pub(crate) const REPORT_COLUMNS: [&str; 8] =
    ["id", "device", "farm", "boot", "previous_total", "total", "manifest", "content"];
const MAX_LENGTHS: [u64; 5] = [1, 1 << 4, 1 << 8, 1 << 12, 1 << 16];
/// SQLite's largest integer.
const MAX_CYCLE: u64 = i64::MAX as u64;

/// A report that a device of `manifest` has signed.
pub(crate) struct VerifiedReport {
    pub manifest: Arc<LedgerManifest>,
    node: NodeId,
    pub signed: SignedReport,
}

/// A row of `delivery_reports`.
pub(crate) struct StoredReport {
    number: i64,
    pub device: String,
    pub farm: String,
    pub report: DeliveryReport,
}

/// Returns the cycles that `entry` is about.
pub(crate) fn get_entry_cycles(entry: &Entry) -> RangeInclusive<u64> {
    let cycle_count = if let Event::Missed { cycle_count } = entry.event { cycle_count.max(1) } else { 1 };
    entry.cycle..=entry.cycle.saturating_add(u64::from(cycle_count) - 1)
}

fn decode_report_row(
    (number, device, farm, content): (i64, String, String, Vec<u8>),
) -> Result<StoredReport, LedgerError> {
    let signed: SignedReport = decode_value(&content).ok_or_else(|| {
        LedgerError::Invalid(format!("delivery report {number} is malformed; run `nexmoor verify`"))
    })?;
    Ok(StoredReport { number, device, farm, report: signed.get_report().clone() })
}

fn encode_boot(report: &DeliveryReport) -> Vec<u8> {
    [&report.device[..], &report.boot].concat()
}

impl VerifiedReport {
    pub fn new(manifest: &Arc<LedgerManifest>, signed: &SignedReport) -> Option<Self> {
        let (node, _) = signed.verify_report(&manifest.mesh, &SoftwareVerifier)?;
        Some(Self { manifest: manifest.clone(), node, signed: signed.clone() })
    }

    /// Returns the values of [`REPORT_COLUMNS`]. `manifest_key` is the column `version` of its manifest.
    pub fn list_values(&self, manifest_key: u64) -> [Value; 8] {
        let report = self.signed.get_report();
        let device = &self.manifest.mesh.get_manifest().devices[self.node.to_index()];
        [
            self.signed.get_id().to_vec().into(),
            device.name.to_string().into(),
            device.group.to_string().into(),
            encode_boot(report).into(),
            report.previous_total.into(),
            report.get_total().into(),
            Value::Integer(manifest_key as i64),
            encode_value(&self.signed).into(),
        ]
    }

    /// Returns its rows of `delivery_ranges`, without their last column. The first entry's cycle is also a range of its
    /// own, since it may get a recovered volume.
    pub fn list_ranges(&self) -> BTreeSet<[u64; 3]> {
        let entries = &self.signed.get_report().entries;
        let first = entries.first().map(|entry| entry.cycle..=entry.cycle);
        let build_row = |cycles: RangeInclusive<u64>| {
            let (first_cycle, last_cycle) = cycles.into_inner();
            let max_length = MAX_LENGTHS.into_iter().find(|length| last_cycle - first_cycle < *length)?;
            (last_cycle <= MAX_CYCLE).then_some([max_length, first_cycle, last_cycle])
        };
        entries.iter().map(get_entry_cycles).chain(first).filter_map(build_row).collect()
    }
}

/// Returns the query for the numbers of the reports about the cycles from ?1 to ?2.
fn build_number_query() -> String {
    let build_query = |length| {
        format!(
            "SELECT report FROM delivery_ranges
            WHERE max_length = {length} AND first_cycle > ?1 - {length} AND first_cycle <= ?2 AND last_cycle >= ?1"
        )
    };
    MAX_LENGTHS.map(build_query).join(" UNION ALL ")
}

impl Ledger {
    /// Stores `reports` and their manifests, except those that another recorder has stored.
    pub(crate) fn insert_reports(&mut self, reports: &[VerifiedReport]) -> Result<(), LedgerError> {
        for reports in reports.chunk_by(|first, second| Arc::ptr_eq(&first.manifest, &second.manifest)) {
            let manifest = &reports[0].manifest;
            self.insert_manifest(manifest)?;
            let key = self
                .find_manifest_key(manifest)?
                .ok_or(LedgerError::UnknownManifest(manifest.get_version()))?;
            let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            for report in reports {
                let statement = "INSERT OR IGNORE INTO delivery_reports
                    (id, device, farm, boot, previous_total, total, manifest, content) VALUES (?, ?, ?, ?, ?, ?, ?, ?)";
                if transaction
                    .prepare_cached(statement)?
                    .execute(params_from_iter(report.list_values(key)))?
                    == 0
                {
                    continue;
                }
                let number = transaction.last_insert_rowid();
                for [max_length, first_cycle, last_cycle] in report.list_ranges() {
                    let statement = "INSERT OR IGNORE INTO delivery_ranges
                        (max_length, first_cycle, last_cycle, report) VALUES (?, ?, ?, ?)";
                    transaction.prepare_cached(statement)?.execute((
                        max_length,
                        first_cycle,
                        last_cycle,
                        number,
                    ))?;
                }
            }
            transaction.commit()?;
        }
        Ok(())
    }

    /// Returns the number of the report that was stored last, or 0.
    pub(crate) fn find_last_report_number(&self) -> Result<i64, LedgerError> {
        if !self.has_report_tables {
            return Ok(0);
        }
        let query = "SELECT coalesce(max(number), 0) FROM delivery_reports";
        Ok(self.connection.query_row(query, [], |row| row.get(0))?)
    }

    /// Returns a number that grows with each report about `cycle`.
    pub fn count_report_ranges(&self, cycle: u64) -> Result<u64, LedgerError> {
        if !self.has_report_tables {
            return Ok(0);
        }
        let query = format!("SELECT count(*) FROM ({})", build_number_query());
        Ok(self.connection.query_row(&query, [cycle; 2], |row| row.get(0))?)
    }

    /// Returns the ids of the reports about `cycles`, oldest first.
    pub(crate) fn list_report_ids(&self, cycles: Range<u64>) -> Result<Vec<ReportId>, LedgerError> {
        if !self.has_report_tables || cycles.is_empty() {
            return Ok(Vec::new());
        }
        let query = format!(
            "SELECT id FROM delivery_reports WHERE number IN ({}) ORDER BY number",
            build_number_query()
        );
        self.query_rows(&query, [cycles.start, cycles.end - 1].map(|cycle| cycle.min(MAX_CYCLE)), |row| {
            row.get(0)
        })
    }

    /// Returns the reports about `cycle`, without verifying them.
    pub(crate) fn read_reports(&self, cycle: u64) -> Result<Vec<StoredReport>, LedgerError> {
        if !self.has_report_tables {
            return Ok(Vec::new());
        }
        let numbers = build_number_query().replace("?2", "?1");
        let query = format!(
            "SELECT number, device, farm, content FROM delivery_reports WHERE number IN ({numbers}) ORDER BY number"
        );
        let rows =
            self.query_cycle_rows(&query, cycle, |row| <(i64, String, String, Vec<u8>)>::try_from(row))?;
        rows.into_iter().map(decode_report_row).collect()
    }

    /// Returns the report with `number`, without verifying it.
    pub(crate) fn read_report(&self, number: u64) -> Result<StoredReport, LedgerError> {
        let query = "SELECT number, device, farm, content FROM delivery_reports WHERE number = ?";
        decode_report_row(self.connection.query_row(query, [number], |row| row.try_into())?)
    }

    /// Returns those of `cycles` in which a report may state a volume, ascending.
    pub(crate) fn list_reported_cycles(&self, cycles: Range<u64>) -> Result<Vec<u64>, LedgerError> {
        if !self.has_report_tables || cycles.is_empty() {
            return Ok(Vec::new());
        }
        let query = "SELECT DISTINCT first_cycle FROM delivery_ranges
            WHERE max_length = 1 AND first_cycle >= ? AND first_cycle < ? ORDER BY first_cycle";
        self.query_rows(query, [cycles.start, cycles.end].map(|cycle| cycle.min(MAX_CYCLE)), |row| row.get(0))
    }

    /// Returns the volume that `stored` includes in its cumulative total, and that no earlier report of its boot does.
    pub(crate) fn compute_recovered_volume(&self, stored: &StoredReport) -> Result<f64, LedgerError> {
        let (boot, previous_total) = (encode_boot(&stored.report), stored.report.previous_total);
        let query = "SELECT 1 FROM delivery_reports
            WHERE boot = ?1 AND total >= ?2 AND (previous_total, number) < (?2, ?3) ORDER BY total LIMIT 1";
        if previous_total == 0.0
            || self.connection.prepare_cached(query)?.exists((&boot, previous_total, stored.number))?
        {
            return Ok(0.0);
        }
        // What a boot delivered before the ledger's first cycle is in another ledger. A replica may hold a report of
        // any age, so the lost entries are known to be later only if the boot's start or its previous report is.
        let query = "SELECT min(cycle) FROM cycles";
        let Some(first_cycle) = self.connection.query_row(query, [], |row| row.get::<_, Option<u64>>(0))?
        else {
            return Ok(0.0);
        };
        let query = "SELECT content FROM delivery_reports
            WHERE boot = ?1 AND total = (SELECT max(total) FROM delivery_reports WHERE boot = ?1 AND total < ?2)";
        let contents = self.query_rows(query, (&boot, previous_total), |row| row.get::<_, Vec<u8>>(0))?;
        let (mut known_total, mut known_cycle) = (0.0, stored.report.first_cycle);
        for signed in contents.iter().filter_map(|content| decode_value::<SignedReport>(content)) {
            known_total = signed.get_report().get_total();
            known_cycle = signed.get_report().list_cycles().fold(known_cycle, u64::max);
        }
        Ok(if known_cycle >= first_cycle { previous_total - known_total } else { 0.0 })
    }
}
