//! Opens the SQLite file, and bounds the memory that its content can take.
//!
//! Invariant: the file alone holds every committed cycle, since it has a rollback journal and no write-ahead log.

use std::path::Path;
use std::time::Duration;

use nexmoor_core::manifest::MAX_MANIFEST_BYTES;
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::config::DbConfig;
use rusqlite::limits::Limit;
use rusqlite::{Connection, ErrorCode, OpenFlags, TransactionBehavior};

use crate::LedgerError;
use crate::log_identity::{LOG_SCHEMA, add_log_table};
use crate::missing_reports::SEQUENCE_SCHEMA;
use crate::repetitions::ID_SCHEMA;
use crate::reports::{REPORT_SCHEMA, SIGNED_REPORT_SCHEMA};

/// "NXML" in ASCII.
const APPLICATION_ID: u32 = 0x4e58_4d4c;
/// In version 1, `duration_s` cannot be NULL. Version 2 has no log id and no delivery reports, and its cycles have receipts.
/// The reports of version 3 have no batches and no sequence numbers.
const FORMAT_VERSION: u32 = 4;
/// The largest value is a manifest. SQLite applies the limit to a written row, which has a header too.
const MAX_VALUE_BYTES: usize = MAX_MANIFEST_BYTES + 1024;
/// SQLite loads all columns of a row at once. This limit is for all connections of the process together.
const MAX_HEAP_BYTES: usize = 256 << 20;
const SCHEMA: &str = "
    CREATE TABLE mesh (recovery_key BLOB NOT NULL);
    CREATE TABLE manifests (version INTEGER PRIMARY KEY, content BLOB NOT NULL);
    CREATE TABLE cycles (
        cycle INTEGER NOT NULL, start_unix_s REAL NOT NULL, round INTEGER NOT NULL, manifest_version INTEGER NOT NULL,
        inputs_fixed_unix_s INTEGER NOT NULL, duration_s REAL, PRIMARY KEY (cycle)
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

impl From<rusqlite::Error> for LedgerError {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::DatabaseBusy) => Self::Locked,
            Some(ErrorCode::TooBig | ErrorCode::OutOfMemory) => Self::Oversized,
            Some(
                ErrorCode::CannotOpen
                | ErrorCode::SystemIoFailure
                | ErrorCode::PermissionDenied
                | ErrorCode::ReadOnly
                | ErrorCode::DiskFull
                | ErrorCode::FileLockingProtocolFailed,
            ) => Self::Storage(error.to_string()),
            _ => Self::Database(error.to_string()),
        }
    }
}

fn read_number(connection: &Connection, query: &str) -> rusqlite::Result<i64> {
    connection.query_row(query, [], |row| row.get(0))
}

/// Creates the tables in an empty file. It takes the write lock only for such a file.
fn create_schema(connection: &mut Connection) -> rusqlite::Result<()> {
    let is_empty = |connection: &Connection| {
        read_number(connection, "SELECT count(*) FROM sqlite_schema").map(|count| count == 0)
    };
    if !is_empty(connection)? {
        return Ok(());
    }
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    if is_empty(&transaction)? {
        transaction.execute_batch(SCHEMA)?;
        transaction.execute_batch(LOG_SCHEMA)?;
        transaction
            .execute_batch(&[REPORT_SCHEMA, SIGNED_REPORT_SCHEMA, SEQUENCE_SCHEMA, ID_SCHEMA].concat())?;
        transaction.pragma_update(None, "application_id", APPLICATION_ID)?;
        transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
    }
    transaction.commit()
}

/// Converts an earlier format version in one transaction, which rewrites no row.
fn upgrade_schema(connection: &mut Connection) -> rusqlite::Result<()> {
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    // Another recorder may have converted the file meanwhile.
    let version = read_number(&transaction, "PRAGMA user_version")?;
    if version < 2 {
        // SQLite removes a constraint by an edit of the schema's text.
        let schema_version = read_number(&transaction, "PRAGMA schema_version")?;
        transaction.execute_batch(
            "PRAGMA writable_schema = ON;
            UPDATE sqlite_schema SET sql = replace(sql, 'duration_s REAL NOT NULL', 'duration_s REAL') WHERE name = 'cycles';",
        )?;
        transaction.pragma_update(None, "schema_version", schema_version + 1)?;
        transaction.pragma_update(None, "writable_schema", "reset")?;
    }
    if version < 3 {
        add_log_table(&transaction)?;
        transaction.execute_batch(REPORT_SCHEMA)?;
    }
    if version < 4 {
        transaction.execute_batch(&[SIGNED_REPORT_SCHEMA, SEQUENCE_SCHEMA, ID_SCHEMA].concat())?;
    }
    transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
    transaction.commit()
}

/// Opens the file at `path` for reading. Release 0.2.0 left its ledgers in WAL mode, which needs a writable directory
/// unless the file is declared immutable. It is complete without a log.
fn open_readable_file(path: &Path, lock_timeout: Duration) -> Result<Connection, LedgerError> {
    path.metadata()?;
    // A reader also opens for writing where it may, so that it can roll back the transaction of a killed writer.
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    connection.busy_timeout(lock_timeout)?;
    let has_journal = || {
        ["-wal", "-journal"].iter().any(|suffix| {
            let mut name = path.as_os_str().to_owned();
            name.push(suffix);
            Path::new(&name).metadata().is_ok_and(|metadata| metadata.len() > 0)
        })
    };
    match read_number(&connection, "PRAGMA application_id") {
        Err(error)
            if matches!(error.sqlite_error_code(), Some(ErrorCode::CannotOpen | ErrorCode::ReadOnly))
                && !has_journal() =>
        {
            let name = percent_encode(path.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC);
            let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
            Ok(Connection::open_with_flags(format!("file:{name}?immutable=1"), flags)?)
        }
        result => Ok(result.map(|_| connection)?),
    }
}

/// Returns the file's format version. A reader leaves that of an earlier release unchanged.
pub(crate) fn read_format_version(connection: &Connection) -> rusqlite::Result<i64> {
    read_number(connection, "PRAGMA user_version")
}

/// Opens the ledger at `path`. A statement waits up to `lock_timeout` for another program's lock.
pub(crate) fn open_connection(
    path: &Path,
    is_writable: bool,
    lock_timeout: Duration,
) -> Result<Connection, LedgerError> {
    let mut connection = if is_writable {
        Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_CREATE)?
    } else {
        open_readable_file(path, lock_timeout)?
    };
    connection.busy_timeout(lock_timeout)?;
    connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_VALUE_BYTES as i32)?;
    connection.pragma_update(None, "hard_heap_limit", MAX_HEAP_BYTES)?;
    // A view in place of a table could run without end.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_VIEW, false)?;
    if is_writable {
        create_schema(&mut connection)?;
    }
    if read_number(&connection, "PRAGMA application_id")? != i64::from(APPLICATION_ID) {
        return Err(LedgerError::Invalid("it was not written by `nexmoor record`".into()));
    }
    let version = read_number(&connection, "PRAGMA user_version")?;
    if !(1..=i64::from(FORMAT_VERSION)).contains(&version) {
        return Err(LedgerError::Invalid(format!(
            "its format version is {version}; this release reads 1 to {FORMAT_VERSION}"
        )));
    }
    if is_writable {
        // This also merges and removes the write-ahead log of an earlier release.
        connection.pragma_update(None, "journal_mode", "delete")?;
        connection.pragma_update(None, "synchronous", "extra")?;
        // A correction deletes and inserts a cycle's rows, which a user's foreign key must neither block nor cascade.
        connection.pragma_update(None, "foreign_keys", "off")?;
        if version < i64::from(FORMAT_VERSION) {
            upgrade_schema(&mut connection)?;
        }
    } else {
        connection.pragma_update(None, "query_only", "on")?;
    }
    Ok(connection)
}
