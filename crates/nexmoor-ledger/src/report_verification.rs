//! Checks each stored delivery report against its device's signature, and every column that follows from it.

use nexmoor_core::crypto::decode_value;
use rusqlite::types::Value;

use crate::reports::{REPORT_COLUMNS, VerifiedReport};
use crate::verification::{check_ancestry, compare_value};
use crate::{Ledger, LedgerError, LedgerManifest, Verification};

/// The reports that are read at a time, so that a recorder can write in between.
const PAGE_LENGTH: usize = 1024;

/// Returns the number of the report's rows in `delivery_ranges`, if it is valid.
fn verify_report(ledger: &mut Ledger, trusted: &LedgerManifest, number: i64) -> Result<usize, LedgerError> {
    let query = format!("SELECT {} FROM delivery_reports WHERE number = ?", REPORT_COLUMNS.join(", "));
    let (values, manifest_key, content) =
        ledger.connection.prepare_cached(&query)?.query_row([number], |row| {
            let values: rusqlite::Result<Vec<Value>> =
                REPORT_COLUMNS.into_iter().map(|name| row.get(name)).collect();
            Ok((values?, row.get::<_, u64>("manifest")?, row.get::<_, Vec<u8>>("content")?))
        })?;
    let manifest = ledger.decode_manifest(manifest_key, manifest_key as u32)?;
    check_ancestry(&manifest, trusted)?;
    let report = decode_value(&content)
        .and_then(|signed| VerifiedReport::new(&manifest, &signed))
        .ok_or_else(|| LedgerError::Invalid("no device of its manifest has signed it".into()))?;
    for ((name, value), expected) in REPORT_COLUMNS.iter().zip(&values).zip(&report.list_values(manifest_key))
    {
        compare_value((name, "the report"), value, expected)?;
    }
    let query = "SELECT 1 FROM delivery_ranges WHERE max_length = ? AND first_cycle = ? AND last_cycle = ? AND report = ?";
    let ranges = report.list_ranges();
    for &[max_length, first_cycle, last_cycle] in &ranges {
        if !ledger.connection.prepare_cached(query)?.exists((max_length, first_cycle, last_cycle, number))? {
            return Err(LedgerError::Invalid(format!(
                "the table delivery_ranges lacks its cycle {first_cycle}"
            )));
        }
    }
    Ok(ranges.len())
}

/// Verifies every report of `ledger`, and adds the result to `verification`.
pub(crate) fn verify_reports(
    ledger: &mut Ledger,
    trusted: &LedgerManifest,
    verification: &mut Verification,
) -> Result<(), LedgerError> {
    if !ledger.has_report_tables {
        return Ok(());
    }
    let (last_number, mut first_number, mut range_count) =
        (ledger.find_last_report_number()?, Some(i64::MIN), 0);
    while let Some(first) = first_number {
        let query =
            "SELECT number FROM delivery_reports WHERE number BETWEEN ? AND ? ORDER BY number LIMIT ?";
        let numbers: Vec<i64> =
            ledger.query_rows(query, (first, last_number, PAGE_LENGTH), |row| row.get(0))?;
        first_number = numbers.last().and_then(|number| number.checked_add(1));
        for number in numbers {
            match verify_report(ledger, trusted, number) {
                Ok(count) => {
                    range_count += count;
                    verification.valid_report_count += 1;
                }
                Err(LedgerError::Locked) => return Err(LedgerError::Locked),
                Err(error) => _ = verification.report_failures.insert(number, error.format_failure()),
            }
        }
    }
    let query = "SELECT count(*) FROM delivery_ranges WHERE report <= ?";
    let stored_count: usize = ledger.connection.query_row(query, [last_number], |row| row.get(0))?;
    if stored_count != range_count && verification.report_failures.is_empty() {
        let fault = format!("the table delivery_ranges has {stored_count} rows; expected {range_count}");
        verification.damage.get_or_insert(fault);
    }
    Ok(())
}
