//! Checks each stored delivery report against its signatures, and every column that follows from it.

use std::collections::HashMap;
use std::sync::Arc;

use nexmoor_core::crypto::decode_value;
use nexmoor_core::delivery::{ReportId, SignedReport};
use rusqlite::OptionalExtension;
use rusqlite::types::Value;

use crate::missing_reports::has_sequences;
use crate::repetitions::list_short_ids;
use crate::reports::{REPORT_COLUMNS, ReportRow, VerifiedReport, verify_in_parallel};
use crate::verification::{check_ancestry, compare_value};
use crate::{Ledger, LedgerError, LedgerManifest, Verification};

/// The reports that are read at a time, so that a recorder can write in between.
const PAGE_LENGTH: usize = 4096;

/// A signed report with the manifests of its signers and of its schedule.
type UnverifiedReport = ([Arc<LedgerManifest>; 2], SignedReport);
/// The reports with valid signatures, by their column `manifest` and their id.
type VerifiedReports = HashMap<(u64, ReportId), VerifiedReport>;

fn build_signature_error() -> LedgerError {
    LedgerError::Invalid("no device of its manifest has signed it".into())
}

/// Returns the signed form of the row with `content`, whose column `manifest` is `manifest_key`.
fn read_signed_report(
    ledger: &mut Ledger,
    trusted: &LedgerManifest,
    (manifest_key, content): (u64, &[u8]),
) -> Result<UnverifiedReport, LedgerError> {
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
    Ok((manifests, signed.ok_or_else(build_signature_error)?))
}

/// Verifies the signatures of the rows with `numbers`. It omits the rows of `format1` and the faulty ones.
fn verify_signatures(
    ledger: &mut Ledger,
    trusted: &LedgerManifest,
    numbers: &[i64],
) -> Result<VerifiedReports, LedgerError> {
    let (query, mut unverified) =
        ("SELECT manifest, content FROM delivery_reports WHERE number = ?", HashMap::new());
    for number in numbers {
        let row = ledger
            .connection
            .prepare_cached(query)?
            .query_row([number], |row| <(u64, Vec<u8>)>::try_from(row));
        if let Ok((manifest_key, content)) = row
            && let Some(ReportRow { id, .. }) = ReportRow::decode(&content)
        {
            unverified
                .entry((manifest_key, id))
                .or_insert_with(|| read_signed_report(ledger, trusted, (manifest_key, &content)).ok());
        }
    }
    let unverified = Vec::from_iter(unverified.into_iter().filter_map(|(key, report)| Some((key, report?))));
    let verified = verify_in_parallel(&unverified, |(_, (manifests, signed))| {
        VerifiedReport::new(manifests.each_ref(), signed)
    });
    Ok(unverified.iter().zip(verified).filter_map(|((key, _), report)| Some((*key, report?))).collect())
}

/// Returns the numbers of the report's rows in `delivery_ranges` and in `delivery_sequences`, if it is valid. It verifies the
/// signatures unless the report is in `verified`.
fn verify_report(
    ledger: &mut Ledger,
    trusted: &LedgerManifest,
    number: i64,
    verified: &VerifiedReports,
) -> Result<[usize; 2], LedgerError> {
    let query = format!("SELECT {} FROM delivery_reports WHERE number = ?", REPORT_COLUMNS.join(", "));
    let (values, manifest_key, content) =
        ledger.connection.prepare_cached(&query)?.query_row([number], |row| {
            let values: rusqlite::Result<Vec<Value>> =
                REPORT_COLUMNS.into_iter().map(|name| row.get(name)).collect();
            Ok((values?, row.get::<_, u64>("manifest")?, row.get::<_, Vec<u8>>("content")?))
        })?;
    let row = ReportRow::decode(&content);
    let own;
    let report = match row.as_ref().and_then(|row| verified.get(&(manifest_key, row.id))) {
        Some(shared) => shared,
        None => {
            let (manifests, signed) = read_signed_report(ledger, trusted, (manifest_key, &content))?;
            own = VerifiedReport::new(manifests.each_ref(), &signed).ok_or_else(build_signature_error)?;
            &own
        }
    };
    let index = row.as_ref().map_or(0, |row| row.index);
    let (_, signed) =
        report.reports.get(index).ok_or_else(|| LedgerError::Invalid("its batch lacks it".into()))?;
    if row.is_some() && !has_sequences(&ledger.connection, number, signed)? {
        return Err(LedgerError::Invalid("the table delivery_sequences lacks it".into()));
    }
    let query = "SELECT 1 FROM delivery_ids WHERE device = ? AND short_id = ? AND report = ?";
    for short_id in list_short_ids(signed).into_iter().filter(|_| row.is_some()) {
        if !ledger.connection.prepare_cached(query)?.exists((
            report.get_device_name(index),
            short_id,
            number,
        ))? {
            return Err(LedgerError::Invalid("the table delivery_ids lacks it".into()));
        }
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
    let (last_number, mut first_number, mut row_counts) =
        (ledger.find_last_report_number()?, Some(i64::MIN), [0; 2]);
    while let Some(first) = first_number {
        let query =
            "SELECT number FROM delivery_reports WHERE number BETWEEN ? AND ? ORDER BY number LIMIT ?";
        let numbers: Vec<i64> =
            ledger.query_rows(query, (first, last_number, PAGE_LENGTH), |row| row.get(0))?;
        first_number = numbers.last().and_then(|number| number.checked_add(1));
        let verified = verify_signatures(ledger, trusted, &numbers)?;
        for number in numbers {
            match verify_report(ledger, trusted, number, &verified) {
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
