//! Ties a ledger to one log. A mesh that was started twice has two logs under the same keys, which bind the same cycles.

use nexmoor_core::LogId;
use nexmoor_core::crypto::PublicKey;
use rusqlite::{Connection, OptionalExtension};

use crate::{Ledger, LedgerError};

pub(crate) const LOG_TABLE: &str = "log_identity";
pub(crate) const LOG_SCHEMA: &str = "CREATE TABLE log_identity (log_id TEXT NOT NULL);";

fn insert_log_id(connection: &Connection, log_id: &str) -> rusqlite::Result<()> {
    connection
        .execute("INSERT INTO log_identity SELECT ? WHERE NOT EXISTS (SELECT * FROM log_identity)", [log_id])
        .map(drop)
}

/// Adds the table to a ledger of an earlier release. If it holds a cycle, that release began its log.
pub(crate) fn add_log_table(connection: &Connection) -> rusqlite::Result<()> {
    connection.execute_batch(LOG_SCHEMA)?;
    let query = "SELECT recovery_key FROM mesh WHERE EXISTS (SELECT * FROM cycles)";
    let recovery_key: Option<PublicKey> = connection.query_row(query, [], |row| row.get(0)).optional()?;
    recovery_key.map_or(Ok(()), |key| insert_log_id(connection, &LogId::from_recovery_key(&key).to_string()))
}

/// Fails unless `log_id` is the `recorded_log_id`.
pub(crate) fn check_log_id(recorded_log_id: &str, log_id: &str) -> Result<(), LedgerError> {
    if recorded_log_id == log_id {
        return Ok(());
    }
    Err(LedgerError::OtherLog { recorded_log_id: recorded_log_id.into(), log_id: log_id.into() })
}

impl Ledger {
    /// Returns the id of the recorded log, unless the ledger has yet to meet a started mesh or this release's recorder.
    pub fn read_log_id(&self) -> Result<Option<String>, LedgerError> {
        if !self.has_report_tables {
            return Ok(None);
        }
        Ok(self.connection.query_row("SELECT log_id FROM log_identity", [], |row| row.get(0)).optional()?)
    }

    /// Ties the ledger to `log_id`, without a write lock if it already is.
    pub(crate) fn bind_log(&self, log_id: &str) -> Result<(), LedgerError> {
        if self.read_log_id()?.is_none() {
            insert_log_id(&self.connection, log_id)?;
        }
        check_log_id(&self.read_log_id()?.unwrap_or_default(), log_id)
    }
}
