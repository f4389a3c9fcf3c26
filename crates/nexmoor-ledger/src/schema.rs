//! Checks that a ledger's tables give every query the rows that `verify` has compared.
//!
//! It uses `PRAGMA` statements, since a table of the file can shadow a pragma's table-valued function.

use crate::log_identity::LOG_TABLE;
use crate::reports::{REPORT_TABLES, SEQUENCE_TABLES};
use crate::{Ledger, LedgerError};

/// The name, declared type, position in the primary key and hidden kind of a column.
type Column = (String, String, u32, u32);

fn list_tables(ledger: &Ledger) -> Result<Vec<String>, LedgerError> {
    let objects: Vec<(String, String)> =
        ledger.query_rows("PRAGMA main.table_list", [], |row| Ok((row.get("name")?, row.get("type")?)))?;
    Ok(objects.into_iter().filter(|(_, kind)| kind == "table").map(|(name, _)| name).collect())
}

fn list_columns(ledger: &Ledger, table: &str) -> Result<Vec<Column>, LedgerError> {
    ledger.query_rows(&format!("PRAGMA main.table_xinfo({table})"), [], |row| {
        Ok((row.get("name")?, row.get("type")?, row.get("pk")?, row.get("hidden")?))
    })
}

/// Returns the first difference from the schema that `record` creates. Further tables, columns and full indexes are none.
pub(crate) fn find_schema_fault(ledger: &Ledger) -> Result<Option<String>, LedgerError> {
    let (reference, tables) = (Ledger::open_for_writing(":memory:".as_ref())?, list_tables(ledger)?);
    for table in list_tables(&reference)? {
        if (!ledger.has_report_tables && (table == LOG_TABLE || REPORT_TABLES.contains(&table.as_str())))
            || (!ledger.has_sequence_tables && SEQUENCE_TABLES.contains(&table.as_str()))
        {
            continue;
        }
        let (expected, actual) = (list_columns(&reference, &table)?, list_columns(ledger, &table)?);
        if !tables.contains(&table)
            || !actual.starts_with(&expected)
            || actual[expected.len()..].iter().any(|(_, _, key_position, hidden)| *key_position + *hidden > 0)
        {
            return Ok(Some(format!("the table {table} is not defined as `nexmoor record` defines it")));
        }
        let indexes: Vec<(String, bool)> =
            ledger.query_rows(&format!("PRAGMA main.index_list({table})"), [], |row| {
                Ok((row.get("name")?, row.get("partial")?))
            })?;
        if let Some((name, _)) = indexes.iter().find(|(_, is_partial)| *is_partial) {
            return Ok(Some(format!(
                "the index {name} is partial, so its entries cannot be checked; drop it"
            )));
        }
    }
    Ok(None)
}
