//! Checks a ledger offline: recomputes every cycle from its certificates, and compares every stored value.

use std::collections::BTreeMap;
use std::ops::Range;

use nexmoor_core::manifest::ManifestError;
use nexmoor_core::stage::Registry;
use rusqlite::types::Value;
use serde::Serialize;

use crate::gaps::list_gaps;
use crate::record::compute_rows;
use crate::{CycleRow, DeviceRow, GapState, Ledger, LedgerError, LedgerManifest};

/// A failure may quote a stored value of any length.
const MAX_FAILURE_CHARACTERS: usize = 500;

/// The result of [`verify_ledger`].
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Verification {
    /// The number of cycles that passed.
    pub valid_cycle_count: usize,
    /// The first fault in each cycle that failed.
    pub failures: BTreeMap<u64, String>,
    /// The first and last cycle of each gap in which the mesh may have had a binding round.
    pub gaps: Vec<[u64; 2]>,
    /// The first and last cycle of each gap in which it provably had none.
    pub gaps_without_round: Vec<[u64; 2]>,
    /// The valid cycles that lack the result of a stage after the allocation, as when the next round replaced them.
    pub unfinished_cycles: Vec<u64>,
    /// The Unix times at which the first and the last valid cycle began.
    pub interval_unix_s: Option<[f64; 2]>,
    /// The first fault in the file's structure, as in a copy that was made during a write.
    pub damage: Option<String>,
}

fn format_value(value: &Value) -> String {
    match value {
        Value::Null => "null".into(),
        Value::Integer(integer) => integer.to_string(),
        Value::Real(real) => format!("{real:?}"),
        Value::Text(text) => format!("{text:?}"),
        Value::Blob(_) => "a blob".into(),
    }
}

/// Compares every column of the rows of `cycle` in `table`. A column that is not among `columns` must be null.
fn compare_rows(
    ledger: &Ledger,
    (table, order): (&str, &str),
    cycle: u64,
    columns: &[String],
    expected_rows: &[(String, Vec<Value>)],
) -> Result<(), LedgerError> {
    let names: Vec<String> =
        ledger.query_rows("SELECT name FROM pragma_table_xinfo(?)", [table], |row| row.get(0))?;
    if let Some(column) =
        columns.iter().find(|column| !names.iter().any(|name| name.eq_ignore_ascii_case(column)))
    {
        return Err(LedgerError::Invalid(format!("the table {table} lacks the column {column}")));
    }
    let indexes = Vec::from_iter(
        names.iter().map(|name| columns.iter().position(|column| column.eq_ignore_ascii_case(name))),
    );
    let query = format!("SELECT * FROM {table} WHERE cycle = ? ORDER BY {order}");
    let rows: Vec<Vec<Value>> = ledger
        .query_cycle_rows(&query, cycle, |row| (0..names.len()).map(|index| row.get(index)).collect())?;
    if rows.len() != expected_rows.len() {
        return Err(LedgerError::Invalid(format!(
            "the table {table} has {} rows; expected {}",
            rows.len(),
            expected_rows.len()
        )));
    }
    for (row, (subject, expected_row)) in rows.iter().zip(expected_rows) {
        for ((value, name), index) in row.iter().zip(&names).zip(&indexes) {
            let expected = index.map_or(&Value::Null, |index| &expected_row[index]);
            if value != expected {
                return Err(LedgerError::Invalid(format!(
                    "{name} of {subject} is {}; expected {}",
                    format_value(value),
                    format_value(expected)
                )));
            }
        }
    }
    Ok(())
}

/// Returns the row of `cycle`, if all its rows are right, and whether every stage has its result.
fn verify_cycle(
    ledger: &mut Ledger,
    registry: &Registry,
    trusted: &LedgerManifest,
    cycle: u64,
) -> Result<(CycleRow, bool), LedgerError> {
    let (manifest, mut replay) = ledger.start_replay(registry, cycle)?;
    if manifest.get_version() == trusted.get_version()
        && manifest.mesh.get_digest() != trusted.mesh.get_digest()
    {
        return Err(LedgerError::ManifestConflict(trusted.get_version(), "given one"));
    }
    for (region, content) in ledger.read_regions(cycle)? {
        replay.insert_region(region, &content)?;
    }
    let workflow = &manifest.mesh.get_manifest().workflow;
    let is_complete = replay.find_unfinished_stage().is_none();
    let (row, devices) = compute_rows(&manifest.mesh, cycle, replay)?;
    compare_rows(
        ledger,
        ("cycles", "cycle"),
        cycle,
        &CycleRow::list_columns(workflow),
        &[("the cycle".into(), row.list_values())],
    )?;
    let device_rows = devices
        .iter()
        .enumerate()
        .map(|(index, device)| (format!("device {:?}", device.device), device.list_values(cycle, index)));
    compare_rows(
        ledger,
        ("devices", "device_index"),
        cycle,
        &DeviceRow::list_columns(workflow),
        &Vec::from_iter(device_rows),
    )?;
    Ok((row, is_complete))
}

/// Verifies `ledger` against `manifest_bytes`, which are any signed manifest of the mesh, from a trusted copy.
/// Gaps count within `interval_s`, where 0 and `f64::MAX` stand for the ledger's first and last cycle.
pub fn verify_ledger(
    ledger: &mut Ledger,
    manifest_bytes: Vec<u8>,
    registry: &Registry,
    interval_s: &Range<f64>,
) -> Result<Verification, LedgerError> {
    let trusted =
        LedgerManifest::decode(manifest_bytes, &ledger.read_recovery_key()?).map_err(
            |error| match error {
                ManifestError::BadSignature => LedgerError::OtherMesh("manifest"),
                error => error.into(),
            },
        )?;
    let query = ["cycles", "devices", "certificates", "regions"]
        .map(|table| format!("SELECT cycle FROM {table}"))
        .join(" UNION ");
    let (mut verification, mut rows) =
        (Verification { damage: ledger.find_damage()?, ..Verification::default() }, Vec::new());
    for cycle in ledger.query_rows(&format!("{query} ORDER BY cycle"), [], |row| row.get(0))? {
        match verify_cycle(ledger, registry, &trusted, cycle) {
            Ok((row, is_complete)) => {
                verification.unfinished_cycles.extend((!is_complete).then_some(cycle));
                rows.push(row);
            }
            Err(error @ (LedgerError::Setting(_) | LedgerError::Locked)) => return Err(error),
            Err(error) => {
                verification
                    .failures
                    .insert(cycle, error.to_string().chars().take(MAX_FAILURE_CHARACTERS).collect());
            }
        }
    }
    rows.sort_by(|left, right| left.start_unix_s.total_cmp(&right.start_unix_s));
    verification.valid_cycle_count = rows.len();
    verification.interval_unix_s =
        rows.first().zip(rows.last()).map(|(first, last)| [first.start_unix_s, last.start_unix_s]);
    for gap in list_gaps(ledger, registry, &rows, interval_s)? {
        let bounds = [gap.cycles.start, gap.cycles.end - 1];
        match gap.state {
            _ if gap.cycles.clone().all(|cycle| verification.failures.contains_key(&cycle)) => {}
            GapState::NotRecorded => verification.gaps.push(bounds),
            GapState::NoRound => verification.gaps_without_round.push(bounds),
        }
    }
    Ok(verification)
}
