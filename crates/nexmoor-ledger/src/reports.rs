//! Stores the devices' signed delivery reports, and finds those of a cycle.
//!
//! Invariant: rows are only added, and each follows from one signed report and the manifests that it names. So no figure depends on the order of arrival.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::panic::resume_unwind;
use std::sync::Arc;
use std::thread;

use nexmoor_core::NodeId;
use nexmoor_core::crypto::{Digest, SoftwareVerifier, decode_value, encode_value};
use nexmoor_core::delivery::{
    DeliveryReport, Entry, Event, ReportId, SignedReport, format1, list_adjacent_cycles,
};
use rusqlite::types::Value;
use rusqlite::{Transaction, TransactionBehavior, params_from_iter};
use serde::{Deserialize, Serialize};

use crate::missing_reports::insert_sequences;
use crate::repetitions::insert_ids;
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
/// The signed form of the rows of `delivery_reports` up to `last_report`, except those of `format1`, which hold their own.
/// `schedule` is the manifest by which their times became cycles. `delivery_batches` has the ids of the batches in its bundles.
pub(crate) const SIGNED_REPORT_SCHEMA: &str = "
    CREATE TABLE delivery_signatures (
        id BLOB NOT NULL PRIMARY KEY, schedule INTEGER NOT NULL, last_report INTEGER NOT NULL, content BLOB NOT NULL
    );
    CREATE TABLE delivery_batches (id BLOB NOT NULL PRIMARY KEY) WITHOUT ROWID;
";
/// The tables that format version 4 has added.
pub(crate) const SEQUENCE_TABLES: [&str; 9] = [
    "delivery_ids",
    "delivery_matches",
    "delivery_signatures",
    "delivery_batches",
    "delivery_holders",
    "delivery_sequences",
    "delivery_gaps",
    "delivery_ends",
    "delivery_progress",
];
/// Precedes a [`ReportRow`] in the column `content`, where a report of `format1` has its device's key.
const ROW_PREFIX: &[u8] = b"nexmoor4";
pub(crate) const REPORT_TABLES: [&str; 2] = ["delivery_reports", "delivery_ranges"];
pub(crate) const REPORT_COLUMNS: [&str; 8] =
    ["id", "device", "farm", "boot", "previous_total", "total", "manifest", "content"];
const MAX_LENGTHS: [u64; 5] = [1, 1 << 4, 1 << 8, 1 << 12, 1 << 16];
/// SQLite's largest integer.
const MAX_CYCLE: u64 = i64::MAX as u64;

/// Reports that devices of `manifest` have signed.
pub(crate) struct VerifiedReport {
    pub manifest: Arc<LedgerManifest>,
    /// The recorder's manifest, whose schedule has dated the entries.
    schedule: Arc<LedgerManifest>,
    signed: SignedReport,
    id: ReportId,
    pub reports: Vec<(NodeId, DeliveryReport)>,
}

/// The content of a row of `delivery_reports`: the report with `index` in the signed one with `id`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportRow {
    pub id: ReportId,
    pub index: usize,
    pub report: DeliveryReport,
}

impl ReportRow {
    /// Returns `None` for a report of `format1`.
    pub fn decode(content: &[u8]) -> Option<Self> {
        decode_value(content.strip_prefix(ROW_PREFIX)?)
    }
}

/// A row of `delivery_reports`.
pub(crate) struct StoredReport {
    number: i64,
    pub device: String,
    pub farm: String,
    pub report: DeliveryReport,
    /// The original, if an earlier release has recorded the entries.
    pub format1: Option<format1::Report>,
}

/// Returns the cycles that `entry` is about.
pub(crate) fn get_entry_cycles(entry: &Entry) -> RangeInclusive<u64> {
    let cycle_count = if let Event::Missed { cycle_count } = entry.event { cycle_count.max(1) } else { 1 };
    entry.cycle..=entry.cycle.saturating_add(u64::from(cycle_count) - 1)
}

fn decode_report_row(
    (number, device, farm, content): (i64, String, String, Vec<u8>),
) -> Result<StoredReport, LedgerError> {
    if let Some(ReportRow { report, .. }) = ReportRow::decode(&content) {
        return Ok(StoredReport { number, device, farm, report, format1: None });
    }
    let format1::SignedReport { report, .. } = decode_value(&content).ok_or_else(|| {
        LedgerError::Invalid(format!("delivery report {number} is malformed; run `nexmoor verify`"))
    })?;
    Ok(StoredReport { number, device, farm, report: report.to_report(), format1: Some(report) })
}

fn encode_boot(report: &DeliveryReport) -> Vec<u8> {
    [&report.device[..], &report.boot].concat()
}

/// Returns the result of `verify_report` for each of `reports`. It uses all cores, since a batch takes a pairing for each row.
pub(crate) fn verify_in_parallel<T: Sync>(
    reports: &[T],
    verify_report: impl Fn(&T) -> Option<VerifiedReport> + Sync,
) -> Vec<Option<VerifiedReport>> {
    let verify_chunk = |chunk: &[T]| Vec::from_iter(chunk.iter().map(&verify_report));
    if reports.len() <= 1 {
        return verify_chunk(reports);
    }
    let chunks =
        reports.chunks(reports.len().div_ceil(thread::available_parallelism().map_or(1, usize::from)));
    thread::scope(|scope| {
        let threads = Vec::from_iter(chunks.map(|chunk| scope.spawn(|| verify_chunk(chunk))));
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
            .collect()
    })
}

impl VerifiedReport {
    pub fn new([manifest, schedule]: [&Arc<LedgerManifest>; 2], signed: &SignedReport) -> Option<Self> {
        let mut reports = signed.verify_reports(&manifest.mesh, &SoftwareVerifier)?;
        for (_, report) in reports.iter_mut().filter(|_| !matches!(signed, SignedReport::Format1(_))) {
            let entries =
                report.entries.iter().filter_map(|entry| entry.apply_schedule(schedule.mesh.get_policy()));
            report.entries = entries.collect();
        }
        let (manifest, schedule) = (manifest.clone(), schedule.clone());
        Some(Self { manifest, schedule, signed: signed.clone(), id: signed.get_id(), reports })
    }

    /// Returns the name of the device of the report with `index`.
    pub fn get_device_name(&self, index: usize) -> &str {
        self.manifest.mesh.get_manifest().devices[self.reports[index].0.to_index()].name.as_str()
    }

    /// Returns the values of [`REPORT_COLUMNS`] for the report with `index`. `manifest_key` is the column `version` of
    /// its manifest.
    pub fn list_values(&self, index: usize, manifest_key: u64) -> [Value; 8] {
        let (node, report) = &self.reports[index];
        let (id, [previous_total, total], content) = match &self.signed {
            SignedReport::Format1(signed) => {
                (self.id, [signed.report.previous_total, signed.report.get_total()], encode_value(signed))
            }
            _ => {
                let row = encode_value(&ReportRow { id: self.id, index, report: report.clone() });
                let id = Digest::compute("report row", &(self.id, index)).to_prefix();
                (id, [0.0, report.sum_volumes()], [ROW_PREFIX, &row].concat())
            }
        };
        let device = &self.manifest.mesh.get_manifest().devices[node.to_index()];
        [
            id.to_vec().into(),
            device.name.to_string().into(),
            device.group.to_string().into(),
            encode_boot(report).into(),
            previous_total.into(),
            total.into(),
            Value::Integer(manifest_key as i64),
            content.into(),
        ]
    }

    /// Adds the rows, unless another recorder has. `keys` are the column `version` of its two manifests.
    fn insert_rows(
        &self,
        transaction: &Transaction<'_>,
        [manifest_key, schedule_key]: [u64; 2],
    ) -> rusqlite::Result<()> {
        let (has_sequences, mut last_number) = (!matches!(self.signed, SignedReport::Format1(_)), None);
        for (index, (_, report)) in self.reports.iter().enumerate() {
            let statement = "INSERT OR IGNORE INTO delivery_reports
                (id, device, farm, boot, previous_total, total, manifest, content) VALUES (?, ?, ?, ?, ?, ?, ?, ?)";
            if transaction
                .prepare_cached(statement)?
                .execute(params_from_iter(self.list_values(index, manifest_key)))?
                == 0
            {
                continue;
            }
            let number = *last_number.insert(transaction.last_insert_rowid());
            for [max_length, first_cycle, last_cycle] in self.list_ranges(index) {
                let statement = "INSERT OR IGNORE INTO delivery_ranges (max_length, first_cycle, last_cycle, report) VALUES (?, ?, ?, ?)";
                transaction.prepare_cached(statement)?.execute((
                    max_length,
                    first_cycle,
                    last_cycle,
                    number,
                ))?;
            }
            if has_sequences {
                insert_sequences(transaction, number, report)?;
                insert_ids(transaction, number, (self.get_device_name(index), report))?;
            }
        }
        if let Some(number) = last_number.filter(|_| has_sequences) {
            let statement = "INSERT OR REPLACE INTO delivery_signatures (id, schedule, last_report, content) VALUES (?, ?, ?, ?)";
            transaction.prepare_cached(statement)?.execute((
                self.id,
                schedule_key,
                number,
                encode_value(&self.signed),
            ))?;
            for id in self.signed.list_replica_ids().into_iter().filter(|id| *id != self.id) {
                transaction
                    .prepare_cached("INSERT OR IGNORE INTO delivery_batches (id) VALUES (?)")?
                    .execute([id])?;
            }
        }
        Ok(())
    }

    /// Returns the rows of `delivery_ranges` for the report with `index`, without their last column. The first entry's
    /// cycle is also a range of its own, since it may get a recovered volume.
    pub fn list_ranges(&self, index: usize) -> BTreeSet<[u64; 3]> {
        let entries = &self.reports[index].1.entries;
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
        let has_same_manifests = |first: &VerifiedReport, second: &VerifiedReport| {
            Arc::ptr_eq(&first.manifest, &second.manifest) && Arc::ptr_eq(&first.schedule, &second.schedule)
        };
        for reports in reports.chunk_by(has_same_manifests) {
            let mut insert_manifest = |manifest: &LedgerManifest| {
                self.insert_manifest(manifest)?;
                self.find_manifest_key(manifest)?.ok_or(LedgerError::UnknownManifest(manifest.get_version()))
            };
            let keys = [insert_manifest(&reports[0].manifest)?, insert_manifest(&reports[0].schedule)?];
            let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            reports.iter().try_for_each(|report| report.insert_rows(&transaction, keys))?;
            transaction.commit()?;
        }
        Ok(())
    }

    /// Returns whether the file holds the signed report with `id`, which is not of `format1`.
    pub(crate) fn has_signed_report(&self, id: ReportId) -> Result<bool, LedgerError> {
        Ok(self.has_sequence_tables
            && self
                .connection
                .prepare_cached("SELECT 1 FROM delivery_signatures WHERE id = ?1 UNION ALL SELECT 1 FROM delivery_batches WHERE id = ?1")?
                .exists([id])?)
    }

    /// Returns the number of the report that was stored last, or 0.
    pub(crate) fn find_last_report_number(&self) -> Result<i64, LedgerError> {
        if !self.has_report_tables {
            return Ok(0);
        }
        let query = "SELECT coalesce(max(number), 0) FROM delivery_reports";
        Ok(self.connection.query_row(query, [], |row| row.get(0))?)
    }

    /// Returns a number that grows with each report that can change the volumes of `cycle`.
    pub fn count_report_ranges(&self, cycle: u64) -> Result<u64, LedgerError> {
        if !self.has_report_tables {
            return Ok(0);
        }
        let mut query = format!("SELECT count(*) FROM ({})", build_number_query());
        if self.has_sequence_tables {
            query =
                format!("SELECT ({query}) + count(*) FROM delivery_matches WHERE cycle BETWEEN ?1 AND ?2");
        }
        Ok(self.connection.query_row(&query, list_adjacent_cycles(cycle).into_inner(), |row| row.get(0))?)
    }

    /// Returns whether some report is about one of `cycles`.
    pub(crate) fn has_reports(&self, cycles: &Range<u64>) -> Result<bool, LedgerError> {
        if !self.has_report_tables || cycles.is_empty() {
            return Ok(false);
        }
        let bounds = [cycles.start, cycles.end - 1].map(|cycle| cycle.min(MAX_CYCLE));
        Ok(self.connection.prepare(&build_number_query())?.exists(bounds)?)
    }

    /// Returns the ids of the reports of `format1` about `cycles`, oldest first.
    pub(crate) fn list_format1_ids(&self, cycles: Range<u64>) -> Result<Vec<ReportId>, LedgerError> {
        if !self.has_report_tables || cycles.is_empty() {
            return Ok(Vec::new());
        }
        let query = format!(
            "SELECT id FROM delivery_reports WHERE number IN ({}) AND substr(content, 1, 8) != ?3 ORDER BY number",
            build_number_query()
        );
        let [first, last] = [cycles.start, cycles.end - 1].map(|cycle| cycle.min(MAX_CYCLE));
        self.query_rows(&query, (first, last, ROW_PREFIX), |row| row.get(0))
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
    /// Only a report of `format1` has such a total.
    pub(crate) fn compute_recovered_volume(&self, stored: &StoredReport) -> Result<f64, LedgerError> {
        let Some(original) = &stored.format1 else { return Ok(0.0) };
        let (boot, previous_total) = (encode_boot(&stored.report), original.previous_total);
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
        let (mut known_total, mut known_cycle) = (0.0, original.first_cycle);
        for signed in contents.iter().filter_map(|content| decode_value::<format1::SignedReport>(content)) {
            known_total = signed.report.get_total();
            known_cycle = signed.report.to_report().list_cycles().fold(known_cycle, u64::max);
        }
        Ok(if known_cycle >= first_cycle { previous_total - known_total } else { 0.0 })
    }
}
