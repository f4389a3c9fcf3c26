//! Checks each stored delivery report against its signatures, and every column that follows from it.

use nexmoor_core::crypto::decode_value;
use nexmoor_core::delivery::SignedReport;
use rusqlite::OptionalExtension;
use rusqlite::types::Value;

use crate::missing_reports::has_sequences;
use crate::reports::{REPORT_COLUMNS, ReportRow, VerifiedReport};
use crate::verification::{check_ancestry, compare_value};
use crate::{Ledger, LedgerError, LedgerManifest, Verification};

/// The reports that are read at a time, so that a recorder can write in between.
const PAGE_LENGTH: usize = 1024;

/// Returns the verified form of the row with `content`, whose column `manifest` is `manifest_key`.
fn verify_signatures(
    ledger: &mut Ledger,
    trusted: &LedgerManifest,
    (manifest_key, content): (u64, &[u8]),
) -> Result<VerifiedReport, LedgerError> {
    let (schedule_key, signed) = match ReportRow::decode(content) {
        Some(row) if ledger.has_sequence_tables => {
            let query = "SELECT schedule, content FROM delivery_signatures WHERE id = ?";
            let stored = ledger
                .connection
                .query_row(query, [row.id], |row| <(u64, Vec<u8>)>::try_from(row))
                .optional()?;
            let (key, bytes) = stored
                .ok_or_else(|| LedgerError::Invalid("the table delivery_signatures lacks it".into()))?;
            (key, decode_value(&bytes))
        }
        _ => (manifest_key, decode_value(content).map(SignedReport::Format1)),
    };
    let mut read_manifest = |key: u64| {
        let manifest = ledger.decode_manifest(key, key as u32)?;
        check_ancestry(&manifest, trusted).map(|()| manifest)
    };
    let manifests = [read_manifest(manifest_key)?, read_manifest(schedule_key)?];
    signed
        .and_then(|signed| VerifiedReport::new(manifests.each_ref(), &signed))
        .ok_or_else(|| LedgerError::Invalid("no device of its manifest has signed it".into()))
}

/// Returns the numbers of the report's rows in `delivery_ranges` and in `delivery_sequences`, if it is valid. `latest` is the
/// signed report of the previous row with its column `manifest`, which the rows of a batch share.
fn verify_report(
    ledger: &mut Ledger,
    trusted: &LedgerManifest,
    number: i64,
    latest: &mut Option<(u64, VerifiedReport)>,
) -> Result<[usize; 2], LedgerError> {
    let query = format!("SELECT {} FROM delivery_reports WHERE number = ?", REPORT_COLUMNS.join(", "));
    let (values, manifest_key, content) =
        ledger.connection.prepare_cached(&query)?.query_row([number], |row| {
            let values: rusqlite::Result<Vec<Value>> =
                REPORT_COLUMNS.into_iter().map(|name| row.get(name)).collect();
            Ok((values?, row.get::<_, u64>("manifest")?, row.get::<_, Vec<u8>>("content")?))
        })?;
    let row = ReportRow::decode(&content);
    let is_shared = |(key, signed): &(u64, VerifiedReport)| {
        *key == manifest_key && row.as_ref().is_some_and(|row| row.id == signed.get_id())
    };
    let (_, report) = match latest.take().filter(is_shared) {
        Some(shared) => latest.insert(shared),
        None => latest.insert((manifest_key, verify_signatures(ledger, trusted, (manifest_key, &content))?)),
    };
    let index = row.as_ref().map_or(0, |row| row.index);
    let (_, signed) =
        report.reports.get(index).ok_or_else(|| LedgerError::Invalid("its batch lacks it".into()))?;
    if row.is_some() && !has_sequences(&ledger.connection, number, signed)? {
        return Err(LedgerError::Invalid("the table delivery_sequences lacks it".into()));
    }
    for ((name, value), expected) in
        REPORT_COLUMNS.iter().zip(&values).zip(&report.list_values(index, manifest_key))
    {
        compare_value((name, "the report"), value, expected)?;
    }
    let query = "SELECT 1 FROM delivery_ranges WHERE max_length = ? AND first_cycle = ? AND last_cycle = ? AND report = ?";
    let ranges = report.list_ranges(index);
    for &[max_length, first_cycle, last_cycle] in &ranges {
        if !ledger.connection.prepare_cached(query)?.exists((max_length, first_cycle, last_cycle, number))? {
            return Err(LedgerError::Invalid(format!(
                "the table delivery_ranges lacks its cycle {first_cycle}"
            )));
        }
    }
    Ok([ranges.len(), row.iter().len()])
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
    let (last_number, mut first_number, mut row_counts, mut latest) =
        (ledger.find_last_report_number()?, Some(i64::MIN), [0; 2], None);
    while let Some(first) = first_number {
        let query =
            "SELECT number FROM delivery_reports WHERE number BETWEEN ? AND ? ORDER BY number LIMIT ?";
        let numbers: Vec<i64> =
            ledger.query_rows(query, (first, last_number, PAGE_LENGTH), |row| row.get(0))?;
        first_number = numbers.last().and_then(|number| number.checked_add(1));
        for number in numbers {
            match verify_report(ledger, trusted, number, &mut latest) {
                Ok(counts) => {
                    row_counts = [0, 1].map(|index| row_counts[index] + counts[index]);
                    verification.valid_report_count += 1;
                }
                Err(LedgerError::Locked) => return Err(LedgerError::Locked),
                Err(error) => _ = verification.report_failures.insert(number, error.format_failure()),
            }
        }
    }
    let tables =
        ["delivery_ranges"].into_iter().chain(ledger.has_sequence_tables.then_some("delivery_sequences"));
    for (table, expected_count) in tables.zip(row_counts) {
        let query = format!("SELECT count(*) FROM {table} WHERE report <= ?");
        let stored_count: usize = ledger.connection.query_row(&query, [last_number], |row| row.get(0))?;
        if stored_count != expected_count && verification.report_failures.is_empty() {
            let fault = format!("the table {table} has {stored_count} rows; expected {expected_count}");
            verification.damage.get_or_insert(fault);
        }
    }
    if let Some(number) = ledger.find_unlisted_gap(last_number)? {
        verification
            .damage
            .get_or_insert(format!("the report before delivery report {number} has been deleted"));
    }
    Ok(())
}
