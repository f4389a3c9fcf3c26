//! The SQLite file. A cycle is written in one transaction, so it is there whole or not at all.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use nexmoor_core::ZoneId;
use nexmoor_core::crypto::PublicKey;
use nexmoor_core::manifest::Workflow;
use rusqlite::types::Value;
use rusqlite::{
    Connection, OpenFlags, OptionalExtension, Params, Row, TransactionBehavior, params_from_iter,
};

use crate::rows::{CYCLE_COLUMNS, quote_columns};
use crate::{CycleRow, DeviceRow, LedgerError, LedgerManifest};

/// "NXML" in ASCII.
const APPLICATION_ID: u32 = 0x4e58_4d4c;
const FORMAT_VERSION: u32 = 1;
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CACHED_MANIFEST_COUNT: usize = 2;
const SCHEMA: &str = "
    CREATE TABLE mesh (recovery_key BLOB NOT NULL);
    CREATE TABLE manifests (version INTEGER PRIMARY KEY, content BLOB NOT NULL);
    CREATE TABLE cycles (
        cycle INTEGER NOT NULL, start_unix_s REAL NOT NULL, round INTEGER NOT NULL, manifest_version INTEGER NOT NULL,
        inputs_fixed_unix_s INTEGER NOT NULL, duration_s REAL NOT NULL, PRIMARY KEY (cycle)
    );
    CREATE INDEX cycles_by_time ON cycles (start_unix_s);
    CREATE TABLE devices (
        cycle INTEGER NOT NULL, device_index INTEGER NOT NULL, device TEXT NOT NULL, farm TEXT NOT NULL,
        state TEXT NOT NULL, reason TEXT, input_state TEXT NOT NULL, input_age_s INTEGER,
        PRIMARY KEY (cycle, device_index)
    ) WITHOUT ROWID;
    CREATE TABLE certificates (cycle INTEGER PRIMARY KEY, content BLOB NOT NULL);
    CREATE TABLE regions (
        cycle INTEGER NOT NULL, region INTEGER NOT NULL, content BLOB NOT NULL, PRIMARY KEY (cycle, region)
    );
";

/// The archived parts from which a cycle's rows are recomputed.
pub(crate) struct Evidence {
    pub certificates: Vec<u8>,
    pub regions: Vec<(ZoneId, Vec<u8>)>,
}

/// An open ledger. Several processes may read and write one file.
pub struct Ledger {
    connection: Connection,
    manifests: BTreeMap<u32, Arc<LedgerManifest>>,
}

fn open_connection(path: &Path, is_writable: bool) -> Result<Connection, Box<dyn std::error::Error>> {
    if !is_writable {
        path.metadata()?;
    }
    // A reader also opens for writing where it may, so that it removes the write-ahead log when it closes.
    let create_flag = if is_writable { OpenFlags::SQLITE_OPEN_CREATE } else { OpenFlags::empty() };
    let mut connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE | create_flag)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    let behavior = if is_writable { TransactionBehavior::Immediate } else { TransactionBehavior::Deferred };
    let transaction = connection.transaction_with_behavior(behavior)?;
    let read_number = |query| transaction.query_row(query, [], |row| row.get::<_, i64>(0));
    if is_writable && read_number("SELECT count(*) FROM sqlite_schema")? == 0 {
        transaction.execute_batch(SCHEMA)?;
        transaction.pragma_update(None, "application_id", APPLICATION_ID)?;
        transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
    }
    if read_number("PRAGMA application_id")? != i64::from(APPLICATION_ID) {
        return Err("it was not written by `nexmoor record`".into());
    }
    let version = read_number("PRAGMA user_version")?;
    if version != i64::from(FORMAT_VERSION) {
        return Err(format!("its format version is {version}; this release reads {FORMAT_VERSION}").into());
    }
    transaction.commit()?;
    let (pragma, value) = if is_writable { ("journal_mode", "wal") } else { ("query_only", "on") };
    connection.pragma_update(None, pragma, value)?;
    // The main file then holds every cycle, for those who copy it alone.
    connection.pragma_update(None, "wal_autocheckpoint", 1)?;
    Ok(connection)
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

impl Ledger {
    fn open(path: &Path, is_writable: bool) -> Result<Self, LedgerError> {
        let connection = open_connection(path, is_writable)
            .map_err(|cause| LedgerError::Open { path: path.into(), cause: cause.to_string() })?;
        Ok(Self { connection, manifests: BTreeMap::new() })
    }

    /// Opens the ledger at `path`, which must exist.
    pub fn open_for_reading(path: &Path) -> Result<Self, LedgerError> {
        Self::open(path, false)
    }

    /// Opens the ledger at `path`, and creates it if there is none.
    pub fn open_for_writing(path: &Path) -> Result<Self, LedgerError> {
        Self::open(path, true)
    }

    pub(crate) fn query_rows<T>(
        &self,
        query: &str,
        parameters: impl Params,
        read_row: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>, LedgerError> {
        Ok(self.connection.prepare(query)?.query_map(parameters, read_row)?.collect::<Result<_, _>>()?)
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

    /// Stores the manifest `bytes`. The first one ties the ledger to the mesh with `recovery_key`.
    pub(crate) fn insert_manifest(
        &mut self,
        recovery_key: PublicKey,
        bytes: Vec<u8>,
    ) -> Result<Arc<LedgerManifest>, LedgerError> {
        let manifest = LedgerManifest::decode(bytes, &recovery_key)?;
        self.connection
            .execute("INSERT INTO mesh SELECT ? WHERE NOT EXISTS (SELECT * FROM mesh)", [recovery_key])?;
        if self.read_recovery_key()? != recovery_key {
            return Err(LedgerError::OtherMesh("agent"));
        }
        let version = manifest.get_version();
        self.connection.execute(
            "INSERT OR IGNORE INTO manifests VALUES (?, ?)",
            (version, manifest.signed.get_bytes()),
        )?;
        Some(self.read_manifest(version)?)
            .filter(|stored| stored.mesh.get_digest() == manifest.mesh.get_digest())
            .ok_or(LedgerError::ManifestConflict(version, "agent"))
    }

    /// Returns the stored manifest with `version`, verified against the ledger's recovery key.
    pub fn read_manifest(&mut self, version: u32) -> Result<Arc<LedgerManifest>, LedgerError> {
        if let Some(manifest) = self.manifests.get(&version) {
            return Ok(manifest.clone());
        }
        let bytes = self
            .query_rows("SELECT content FROM manifests WHERE version = ?", [version], |row| row.get(0))?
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
        Ok(self.manifests.entry(version).or_insert(Arc::new(manifest)).clone())
    }

    /// Returns the cycles that began at a Unix time in `interval_s`, oldest first and without their parameters.
    pub fn list_cycles(&self, interval_s: Range<f64>) -> Result<Vec<CycleRow>, LedgerError> {
        let query = format!(
            "SELECT {} FROM cycles WHERE start_unix_s >= ? AND start_unix_s < ? ORDER BY start_unix_s",
            quote_columns(&CYCLE_COLUMNS)
        );
        self.query_rows(&query, [interval_s.start, interval_s.end], CycleRow::read_row)
    }

    /// Returns the Unix time at which the oldest cycle began.
    pub fn find_first_time(&self) -> Result<Option<f64>, LedgerError> {
        Ok(self.connection.query_row("SELECT min(start_unix_s) FROM cycles", [], |row| row.get(0))?)
    }

    /// Returns the latest cycle that began no later than `unix_s`, without its parameters.
    pub fn find_cycle(&self, unix_s: f64) -> Result<Option<CycleRow>, LedgerError> {
        let query = format!(
            "SELECT {} FROM cycles WHERE start_unix_s <= ? ORDER BY start_unix_s DESC LIMIT 1",
            quote_columns(&CYCLE_COLUMNS)
        );
        Ok(self.query_rows(&query, [unix_s], CycleRow::read_row)?.pop())
    }

    /// Returns the rows of `cycle`, whose manifest has `workflow`. The devices are in the manifest's order.
    pub fn read_cycle(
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
            self.query_rows(&device_query, [cycle], |row| DeviceRow::read_row(row, workflow))?,
        ))
    }

    pub(crate) fn read_evidence(&self, cycle: u64) -> Result<Evidence, LedgerError> {
        let certificates = self
            .query_rows("SELECT content FROM certificates WHERE cycle = ?", [cycle], |row| row.get(0))?
            .pop();
        Ok(Evidence {
            certificates: certificates
                .ok_or_else(|| LedgerError::Invalid("the cycle has rows but no certificates".into()))?,
            regions: self.query_rows(
                "SELECT region, content FROM regions WHERE cycle = ?",
                [cycle],
                |row| Ok((ZoneId(row.get(0)?), row.get(1)?)),
            )?,
        })
    }

    /// Stores a cycle, unless another recorder has.
    pub(crate) fn insert_cycle(
        &mut self,
        workflow: &Workflow,
        row: &CycleRow,
        devices: &[DeviceRow],
        evidence: &Evidence,
    ) -> Result<(), LedgerError> {
        let (transaction, cycle) =
            (self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?, row.cycle);
        if transaction
            .execute("INSERT OR IGNORE INTO certificates VALUES (?, ?)", (cycle, &evidence.certificates))?
            == 0
        {
            return Ok(());
        }
        for (region, content) in &evidence.regions {
            transaction.execute("INSERT INTO regions VALUES (?, ?, ?)", (cycle, region.0, content))?;
        }
        insert_rows(&transaction, "cycles", &CycleRow::list_columns(workflow), [row.list_values()])?;
        let device_values =
            devices.iter().enumerate().map(|(index, device)| device.list_values(cycle, index));
        insert_rows(&transaction, "devices", &DeviceRow::list_columns(workflow), device_values)?;
        Ok(transaction.commit()?)
    }

    /// Deletes the cycles that began before `unix_s`.
    pub fn delete_cycles(&mut self, unix_s: f64) -> Result<(), LedgerError> {
        let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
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
