//! The SQLite file. A cycle is written in one transaction, so it is there whole or not at all.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use nexmoor_core::archive::{RoundReplay, read_manifest_version};
use nexmoor_core::crypto::PublicKey;
use nexmoor_core::manifest::Workflow;
use nexmoor_core::stage::Registry;
use nexmoor_core::{Reason, ZoneId};
use rusqlite::types::Value;
use rusqlite::{Connection, OptionalExtension, Params, Row, TransactionBehavior, params_from_iter};

use crate::connection::{open_connection, read_format_version};
use crate::manifest::has_offers;
use crate::receipts::{EMPTY_RECEIPTS, RECEIPT_REGION};
use crate::rows::{CYCLE_COLUMNS, quote_columns, read_variant};
use crate::{CycleRow, DeviceRow, LedgerError, LedgerManifest};

const LOCK_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CACHED_MANIFEST_COUNT: usize = 2;
/// A rollback issues a version again. The column `version` of each further manifest with that version is this much higher.
pub(crate) const VERSION_KEY_STEP: u64 = 1 << 32;
/// The most memory for the rows of one cycle in one table.
const MAX_CYCLE_BYTES: usize = 128 << 20;

/// The archived parts from which a cycle's rows are recomputed.
#[derive(Clone)]
pub(crate) struct Evidence {
    pub certificates: Vec<u8>,
    /// A cycle that an earlier release has recorded also has its receipts, as the region [`RECEIPT_REGION`].
    pub regions: Vec<(ZoneId, Vec<u8>)>,
}

/// Everything that is stored for one cycle.
pub(crate) struct CycleRecord {
    pub manifest: Arc<LedgerManifest>,
    pub row: CycleRow,
    pub devices: Vec<DeviceRow>,
    pub evidence: Evidence,
}

/// An open ledger. Several processes may read and write one file. It holds no lock between calls.
pub struct Ledger {
    pub(crate) connection: Connection,
    pub(crate) has_report_tables: bool,
    /// Whether it has the tables of format version 4.
    pub(crate) has_sequence_tables: bool,
    /// By the column `version`.
    manifests: BTreeMap<u64, Arc<LedgerManifest>>,
}

/// Inserts `rows` into `table`, after adding the `columns` that it lacks.
fn insert_rows(
    connection: &Connection,
    table: &str,
    columns: &[String],
    rows: impl IntoIterator<Item = Vec<Value>>,
) -> rusqlite::Result<()> {
    for column in columns {
        if !connection.column_exists(None, table, column.as_str())? {
            connection
                .execute(&format!("ALTER TABLE {table} ADD COLUMN {}", quote_columns(&[column])), [])?;
        }
    }
    let placeholders = vec!["?"; columns.len()].join(", ");
    let mut statement = connection
        .prepare(&format!("INSERT INTO {table} ({}) VALUES ({placeholders})", quote_columns(columns)))?;
    rows.into_iter().try_for_each(|values| statement.execute(params_from_iter(values)).map(drop))
}

/// Inserts everything of `record` but its manifest and certificates.
fn insert_record(connection: &Connection, record: &CycleRecord) -> rusqlite::Result<()> {
    let CycleRecord { manifest, row, devices, evidence } = record;
    let workflow = &manifest.mesh.get_manifest().workflow;
    for (region, content) in &evidence.regions {
        connection.execute("INSERT INTO regions VALUES (?, ?, ?)", (row.cycle, region.0, content))?;
    }
    insert_rows(connection, "cycles", &CycleRow::list_columns(workflow), [row.list_values()])?;
    let values = devices.iter().enumerate().map(|(index, device)| device.list_values(row.cycle, index));
    insert_rows(connection, "devices", &DeviceRow::list_columns(workflow), values)
}

impl Ledger {
    pub(crate) fn open(path: &Path, is_writable: bool, lock_timeout: Duration) -> Result<Self, LedgerError> {
        let connection = open_connection(path, is_writable, lock_timeout).map_err(|error| {
            let (path, is_transient) = (path.into(), error.is_transient());
            match error {
                LedgerError::Locked => error,
                LedgerError::Database(cause) | LedgerError::Storage(cause) => {
                    LedgerError::Open { path, cause, is_transient }
                }
                error => LedgerError::Open { path, cause: error.to_string(), is_transient },
            }
        })?;
        let format_version = read_format_version(&connection)?;
        Ok(Self {
            has_report_tables: format_version >= 3,
            has_sequence_tables: format_version >= 4,
            connection,
            manifests: BTreeMap::new(),
        })
    }

    /// Opens the ledger at `path`, which must exist.
    pub fn open_for_reading(path: &Path) -> Result<Self, LedgerError> {
        Self::open(path, false, LOCK_TIMEOUT)
    }

    /// Opens the ledger at `path`, and creates it if there is none.
    pub fn open_for_writing(path: &Path) -> Result<Self, LedgerError> {
        Self::open(path, true, LOCK_TIMEOUT)
    }

    /// Switches to the file that is at `path` now, for reading. It keeps the decoded manifests that this file holds too.
    pub fn reopen_for_reading(&mut self, path: &Path, lock_timeout: Duration) -> Result<(), LedgerError> {
        let mut ledger = Self::open(path, false, lock_timeout)?;
        for manifest in self.manifests.values() {
            let key = ledger.find_manifest_key(manifest)?;
            ledger.manifests.extend(key.map(|key| (key, manifest.clone())));
        }
        *self = ledger;
        Ok(())
    }

    pub(crate) fn query_rows<T>(
        &self,
        query: &str,
        parameters: impl Params,
        read_row: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>, LedgerError> {
        Ok(self.connection.prepare(query)?.query_map(parameters, read_row)?.collect::<Result<_, _>>()?)
    }

    /// Runs `query`, whose parameter is `cycle`, and refuses a result above [`MAX_CYCLE_BYTES`].
    pub(crate) fn query_cycle_rows<T>(
        &self,
        query: &str,
        cycle: u64,
        mut read_row: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>, LedgerError> {
        let (mut statement, mut byte_count) = (self.connection.prepare(query)?, 0);
        let column_count = statement.column_count();
        let rows = statement.query_and_then([cycle], |row| {
            for index in 0..column_count {
                byte_count += size_of::<Value>() + row.get_ref(index)?.as_bytes().map_or(0, <[u8]>::len);
            }
            if byte_count > MAX_CYCLE_BYTES { Err(LedgerError::Oversized) } else { Ok(read_row(row)?) }
        })?;
        rows.collect()
    }

    /// Returns the names of the columns of `query`.
    pub(crate) fn list_column_names(&self, query: &str) -> Result<Vec<String>, LedgerError> {
        Ok(self.connection.prepare(query)?.column_names().into_iter().map(String::from).collect())
    }

    /// Returns the first fault in the file's pages and indexes.
    pub(crate) fn find_damage(&self) -> Result<Option<String>, LedgerError> {
        match self.query_rows("PRAGMA integrity_check(1)", [], |row| row.get::<_, String>(0)) {
            Ok(lines) => Ok(lines.into_iter().find(|line| line != "ok")),
            Err(LedgerError::Locked) => Err(LedgerError::Locked),
            Err(error) => Ok(Some(error.to_string())),
        }
    }

    pub(crate) fn read_recovery_key(&self) -> Result<PublicKey, LedgerError> {
        let key =
            self.connection.query_row("SELECT recovery_key FROM mesh", [], |row| row.get(0)).optional()?;
        key.ok_or_else(|| {
            LedgerError::Invalid(
                "the ledger is empty, since `nexmoor record` has not reached an agent yet".into(),
            )
        })
    }

    /// Returns the column `version` of each stored manifest with `version`, oldest first.
    fn list_manifest_keys(&self, version: u32) -> Result<Vec<u64>, LedgerError> {
        let query = "SELECT version FROM manifests WHERE version % ? = ? ORDER BY version";
        self.query_rows(query, (VERSION_KEY_STEP, version), |row| row.get(0))
    }

    /// Returns the column `version` of `manifest`, if that is stored.
    pub(crate) fn find_manifest_key(&self, manifest: &LedgerManifest) -> Result<Option<u64>, LedgerError> {
        let query = "SELECT version FROM manifests WHERE version % ? = ? AND content IS ?";
        let parameters = (VERSION_KEY_STEP, manifest.get_version(), manifest.signed.get_bytes());
        Ok(self.query_rows(query, parameters, |row| row.get(0))?.pop())
    }

    /// Stores `manifest`, without a write lock if it is there. The first one ties the ledger to its mesh.
    pub(crate) fn insert_manifest(&mut self, manifest: &LedgerManifest) -> Result<(), LedgerError> {
        let (version, recovery_key) =
            (manifest.get_version(), manifest.mesh.get_manifest().get_recovery_key());
        if self.find_manifest_key(manifest)?.is_some() {
            return Ok(());
        }
        self.connection
            .execute("INSERT INTO mesh SELECT ? WHERE NOT EXISTS (SELECT * FROM mesh)", [recovery_key])?;
        if self.read_recovery_key()? != recovery_key {
            return Err(LedgerError::OtherMesh("agent"));
        }
        // One statement, so that two recorders store it once.
        self.connection.execute(
            "INSERT INTO manifests SELECT ?1 + ?2 * (SELECT count(*) FROM manifests WHERE version % ?2 = ?1), ?3
            WHERE NOT EXISTS (SELECT * FROM manifests WHERE version % ?2 = ?1 AND content IS ?3)",
            (version, VERSION_KEY_STEP, manifest.signed.get_bytes()),
        )?;
        Ok(())
    }

    /// Returns the stored manifests with `version`, oldest first and verified against the ledger's recovery key.
    pub fn list_manifests(&mut self, version: u32) -> Result<Vec<Arc<LedgerManifest>>, LedgerError> {
        self.list_manifest_keys(version)?.into_iter().map(|key| self.decode_manifest(key, version)).collect()
    }

    /// Returns the last of [`Self::list_manifests`].
    pub fn read_manifest(&mut self, version: u32) -> Result<Arc<LedgerManifest>, LedgerError> {
        self.list_manifests(version)?.pop().ok_or(LedgerError::UnknownManifest(version))
    }

    /// Returns the versions of the stored manifests.
    pub(crate) fn list_manifest_versions(&self) -> Result<Vec<u32>, LedgerError> {
        self.query_rows("SELECT DISTINCT version % ? FROM manifests", [VERSION_KEY_STEP], |row| row.get(0))
    }

    /// Returns the stored manifest with the highest version.
    pub(crate) fn read_latest_manifest(&mut self) -> Result<Arc<LedgerManifest>, LedgerError> {
        self.read_recovery_key()?;
        let query = "SELECT coalesce(max(version % ?), 0) FROM manifests";
        self.read_manifest(self.connection.query_row(query, [VERSION_KEY_STEP], |row| row.get(0))?)
    }

    /// Returns the manifest with `version` under which `cycle` ran. The certificates decide among several.
    fn select_manifest(&mut self, version: u32, cycle: u64) -> Result<Arc<LedgerManifest>, LedgerError> {
        let mut manifests = self.list_manifests(version)?;
        let last = manifests.pop().ok_or(LedgerError::UnknownManifest(version))?;
        for manifest in manifests {
            if manifest.verify_certificates(&self.read_certificate_bytes(cycle)?).is_ok() {
                return Ok(manifest);
            }
        }
        Ok(last)
    }

    /// Returns the manifest of the cycle of `row`.
    pub fn read_cycle_manifest(&mut self, row: &CycleRow) -> Result<Arc<LedgerManifest>, LedgerError> {
        self.select_manifest(row.manifest_version, row.cycle)
    }

    pub(crate) fn decode_manifest(
        &mut self,
        key: u64,
        version: u32,
    ) -> Result<Arc<LedgerManifest>, LedgerError> {
        if let Some(manifest) = self.manifests.get(&key) {
            return Ok(manifest.clone());
        }
        let bytes = self
            .query_rows("SELECT content FROM manifests WHERE version = ?", [key], |row| row.get(0))?
            .pop();
        let manifest = LedgerManifest::decode(
            bytes.ok_or(LedgerError::UnknownManifest(version))?,
            &self.read_recovery_key()?,
        )?;
        if manifest.get_version() != version {
            return Err(LedgerError::UnknownManifest(version));
        }
        if self.manifests.len() >= MAX_CACHED_MANIFEST_COUNT {
            self.manifests.pop_first();
        }
        Ok(self.manifests.entry(key).or_insert(Arc::new(manifest)).clone())
    }

    /// Returns the rows of `cycles` that `clause` selects, without their parameters.
    pub(crate) fn select_cycles(
        &self,
        clause: &str,
        parameters: impl Params,
    ) -> Result<Vec<CycleRow>, LedgerError> {
        let query = format!("SELECT {} FROM cycles WHERE {clause}", quote_columns(&CYCLE_COLUMNS));
        self.query_rows(&query, parameters, CycleRow::read_row)
    }

    /// Returns the cycles that began at a Unix time in `interval_s`, oldest first and without their parameters.
    pub fn list_cycles(&self, interval_s: Range<f64>) -> Result<Vec<CycleRow>, LedgerError> {
        let clause = "start_unix_s >= ? AND start_unix_s < ? ORDER BY start_unix_s";
        self.select_cycles(clause, [interval_s.start, interval_s.end])
    }

    /// Returns the earliest cycle that began no earlier than `unix_s`, without its parameters.
    pub fn find_next_cycle(&self, unix_s: f64) -> Result<Option<CycleRow>, LedgerError> {
        Ok(self.select_cycles("start_unix_s >= ? ORDER BY start_unix_s LIMIT 1", [unix_s])?.pop())
    }

    /// Returns the latest cycle that began no later than `unix_s`, without its parameters.
    pub fn find_cycle(&self, unix_s: f64) -> Result<Option<CycleRow>, LedgerError> {
        Ok(self.select_cycles("start_unix_s <= ? ORDER BY start_unix_s DESC LIMIT 1", [unix_s])?.pop())
    }

    /// Returns the cycle with the highest round, without its parameters. After the clocks were set back, others begin later.
    pub fn find_latest_cycle(&self) -> Result<Option<CycleRow>, LedgerError> {
        Ok(self.select_cycles("true ORDER BY round DESC LIMIT 1", [])?.pop())
    }

    /// Returns the cycle with the highest round among those of a manifest before `version`, without its parameters.
    pub(crate) fn find_latest_cycle_before(&self, version: u32) -> Result<Option<CycleRow>, LedgerError> {
        Ok(self.select_cycles("manifest_version < ? ORDER BY round DESC LIMIT 1", [version])?.pop())
    }

    /// Returns the stored cycles with their rounds, from the last one up to `first_cycle` on.
    pub(crate) fn list_rounds(&self, first_cycle: u64) -> Result<BTreeMap<u64, Option<u64>>, LedgerError> {
        let query = "SELECT cycle, round FROM certificates LEFT JOIN cycles USING (cycle)
            WHERE cycle >= coalesce((SELECT max(cycle) FROM certificates WHERE cycle <= ?1), ?1)";
        Ok(self.query_rows(query, [first_cycle], |row| Ok((row.get(0)?, row.get(1)?)))?.into_iter().collect())
    }

    /// Returns the rows of `cycle`, whose manifest has `workflow`, without the reports. The devices are in the manifest's order.
    pub(crate) fn read_stored_cycle(
        &self,
        workflow: &Workflow,
        cycle: u64,
    ) -> Result<(CycleRow, Vec<DeviceRow>), LedgerError> {
        let cycle_query = format!(
            "SELECT {} FROM cycles WHERE cycle = ?",
            quote_columns(&CycleRow::list_columns(workflow))
        );
        let device_query = format!(
            "SELECT {} FROM devices WHERE cycle = ? ORDER BY device_index",
            quote_columns(&DeviceRow::list_columns(workflow))
        );
        Ok((
            self.connection.query_row(&cycle_query, [cycle], CycleRow::read_row)?,
            self.query_cycle_rows(&device_query, cycle, |row| DeviceRow::read_row(row, workflow))?,
        ))
    }

    /// Returns each reason for which the round of `cycle` leaves a device partial.
    pub(crate) fn list_reasons(&self, cycle: u64) -> Result<Vec<Reason>, LedgerError> {
        let query = "SELECT DISTINCT reason FROM devices WHERE cycle = ? AND reason IS NOT NULL";
        self.query_cycle_rows(query, cycle, |row| read_variant(row, 0))
    }

    pub(crate) fn read_certificate_bytes(&self, cycle: u64) -> Result<Vec<u8>, LedgerError> {
        self.query_cycle_rows("SELECT content FROM certificates WHERE cycle = ?", cycle, |row| row.get(0))?
            .pop()
            .ok_or_else(|| LedgerError::Invalid("the cycle has rows but no certificates".into()))
    }

    pub(crate) fn read_certificates(
        &mut self,
        cycle: u64,
    ) -> Result<(Arc<LedgerManifest>, Vec<u8>), LedgerError> {
        let certificates = self.read_certificate_bytes(cycle)?;
        Ok((self.select_manifest(read_manifest_version(&certificates)?, cycle)?, certificates))
    }

    /// Verifies the certificates of `cycle`, and returns them with their manifest.
    pub fn start_replay(
        &mut self,
        registry: &Registry,
        cycle: u64,
    ) -> Result<(Arc<LedgerManifest>, RoundReplay), LedgerError> {
        let (manifest, certificates) = self.read_certificates(cycle)?;
        Ok((manifest.clone(), manifest.start_replay(registry, cycle, &certificates)?))
    }

    pub(crate) fn read_regions(&self, cycle: u64) -> Result<Vec<(ZoneId, Vec<u8>)>, LedgerError> {
        let query = "SELECT region, content FROM regions WHERE cycle = ? ORDER BY region";
        self.query_cycle_rows(query, cycle, |row| Ok((ZoneId(row.get(0)?), row.get(1)?)))
    }

    pub(crate) fn read_record(&mut self, cycle: u64) -> Result<CycleRecord, LedgerError> {
        let (manifest, certificates) = self.read_certificates(cycle)?;
        let (row, devices) = self.read_stored_cycle(&manifest.mesh.get_manifest().workflow, cycle)?;
        let evidence = Evidence { certificates, regions: self.read_regions(cycle)? };
        Ok(CycleRecord { manifest, row, devices, evidence })
    }

    /// Stores a cycle and its manifest, unless another recorder has.
    pub(crate) fn insert_cycle(&mut self, record: &CycleRecord) -> Result<(), LedgerError> {
        self.insert_manifest(&record.manifest)?;
        let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let parameters = (record.row.cycle, &record.evidence.certificates);
        if transaction.execute("INSERT OR IGNORE INTO certificates VALUES (?, ?)", parameters)? == 0 {
            return Ok(());
        }
        insert_record(&transaction, record)?;
        Ok(transaction.commit()?)
    }

    /// Returns the encoded receipts of `cycle`, if an earlier release has recorded it.
    pub(crate) fn read_receipts(&self, cycle: u64) -> Result<Option<Vec<u8>>, LedgerError> {
        let query = "SELECT content FROM regions WHERE cycle = ? AND region = ?";
        let receipts = self.query_rows(query, (cycle, RECEIPT_REGION.0), |row| row.get(0))?.pop();
        // In a file that only those releases have written, a missing row states nothing, like an empty one.
        if receipts.is_none() && !self.has_report_tables && has_offers(&self.read_certificate_bytes(cycle)?) {
            return Ok(Some(EMPTY_RECEIPTS.into()));
        }
        Ok(receipts)
    }

    /// Returns the size of the certificates and receipts of `cycle`, which grows with each result that a correction adds.
    pub fn count_evidence_bytes(&self, cycle: u64) -> Result<u64, LedgerError> {
        let query = "SELECT length(content) FROM certificates WHERE cycle = ?1
            UNION ALL SELECT length(content) FROM regions WHERE cycle = ?1 AND region = ?2";
        let lengths: Vec<u64> = self.query_rows(query, (cycle, RECEIPT_REGION.0), |row| row.get(0))?;
        Ok(lengths.into_iter().sum())
    }

    /// Replaces the cycle of `record`. Returns `false` unless its stored certificates are `expected_certificates`.
    pub(crate) fn replace_cycle(
        &mut self,
        expected_certificates: &[u8],
        record: &CycleRecord,
    ) -> Result<bool, LedgerError> {
        let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let statement = "UPDATE certificates SET content = ?2 WHERE cycle = ?1 AND content IS ?3";
        let (cycle, certificates) = (record.row.cycle, &record.evidence.certificates);
        if transaction.execute(statement, (cycle, certificates, expected_certificates))? == 0 {
            return Ok(false);
        }
        for table in ["devices", "regions", "cycles"] {
            transaction.execute(&format!("DELETE FROM {table} WHERE cycle = ?"), [cycle])?;
        }
        insert_record(&transaction, record)?;
        transaction.commit()?;
        Ok(true)
    }

    /// Deletes the cycles that began before `unix_s`, and the reports that are only about those.
    pub fn delete_cycles(&mut self, unix_s: f64) -> Result<(), LedgerError> {
        let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let statement = "DELETE FROM delivery_ranges WHERE last_cycle <= (SELECT max(cycle) FROM cycles WHERE start_unix_s < ?)";
        if transaction.execute(statement, [unix_s])? > 0 {
            // The last number stays, since a recorder takes its decrease for the loss of the file.
            transaction.execute_batch(
                "DELETE FROM delivery_reports WHERE number NOT IN (SELECT report FROM delivery_ranges)
                AND number < (SELECT max(number) FROM delivery_reports);
                DELETE FROM delivery_sequences WHERE report NOT IN (SELECT number FROM delivery_reports);
                DELETE FROM delivery_gaps WHERE report NOT IN (SELECT number FROM delivery_reports);
                DELETE FROM delivery_signatures WHERE last_report < (SELECT min(number) FROM delivery_reports)",
            )?;
        }
        crate::health::delete_health(&transaction, unix_s)?;
        for table in ["devices", "regions", "certificates", "cycles"] {
            transaction.execute(
                &format!(
                    "DELETE FROM {table} WHERE cycle IN (SELECT cycle FROM cycles WHERE start_unix_s < ?)"
                ),
                [unix_s],
            )?;
        }
        Ok(transaction.commit()?)
    }
}
