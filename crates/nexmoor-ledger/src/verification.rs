//! Checks a ledger offline: recomputes every cycle from its certificates, and compares every stored value.

use std::collections::BTreeMap;
use std::ops::Range;

use nexmoor_core::archive::RETENTION_TIME;
use nexmoor_core::crypto::{Digest, PublicKey};
use nexmoor_core::manifest::ManifestError;
use nexmoor_core::stage::Registry;
use nexmoor_core::wire::UsedCycles;
use rusqlite::types::Value;
use serde::Serialize;

use crate::gaps::list_gaps;
use crate::manifest::has_offers;
use crate::receipts::{OfferState, Offers, RECEIPT_REGION, read_offers};
use crate::record::compute_rows;
use crate::report_verification::verify_reports;
use crate::schema::find_schema_fault;
use crate::{CycleRow, DeviceRow, GapState, Ledger, LedgerError, LedgerManifest, MissingReports};

/// The result of [`verify_ledger`].
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Verification {
    /// The number of cycles that passed.
    pub valid_cycle_count: usize,
    /// The first fault in each cycle that failed.
    pub failures: BTreeMap<u64, String>,
    /// The number of delivery reports that passed.
    pub valid_report_count: usize,
    /// The first fault in each delivery report that failed, by its `number`.
    pub report_failures: BTreeMap<i64, String>,
    /// The delivery reports of the interval that are known to exist, and that the ledger lacks.
    pub missing_reports: MissingReports,
    /// The first and last cycle of each gap in which the mesh may have had a binding round.
    pub gaps: Vec<[u64; 2]>,
    /// The first and last cycle of each gap in which it provably had none.
    pub gaps_without_round: Vec<[u64; 2]>,
    /// The first and last cycle of each gap with the state [`GapState::NoResult`].
    pub gaps_without_result: Vec<[u64; 2]>,
    /// The valid cycles that lack the result of a stage after the allocation, as when the next round replaced them.
    pub unfinished_cycles: Vec<u64>,
    /// Those of `unfinished_cycles` in the interval for which a receipt proves that the omitted result existed. Like the
    /// next three lists, it has only cycles of earlier releases.
    pub truncated_cycles: Vec<u64>,
    /// The valid cycles in which devices state that the result did not reach them before the cycle's end.
    pub late_cycles: Vec<u64>,
    /// The valid cycles of the interval in which no receipt shows whether the result reached some device.
    pub unconfirmed_cycles: Vec<u64>,
    /// Those of `unconfirmed_cycles` that also lack the receipts by which its neighbors prove that device silent.
    pub incomplete_cycles: Vec<u64>,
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

/// Compares the column `name` of `subject`.
pub(crate) fn compare_value(
    (name, subject): (&str, &str),
    value: &Value,
    expected: &Value,
) -> Result<(), LedgerError> {
    if value == expected {
        return Ok(());
    }
    let [value, expected] = [value, expected].map(format_value);
    Err(LedgerError::Invalid(format!("{name} of {subject} is {value}; expected {expected}")))
}

/// Refuses a `manifest` of a former operator key that is no ancestor of `trusted`.
pub(crate) fn check_ancestry(manifest: &LedgerManifest, trusted: &LedgerManifest) -> Result<(), LedgerError> {
    let [stored, given] = [manifest, trusted].map(|manifest| manifest.mesh.get_manifest());
    if stored.get_generation() < given.get_generation() && !given.descends_from(stored) {
        return Err(LedgerError::Invalid(format!(
            "its manifest, version {}, was signed with a former operator key and is no ancestor of the given one",
            stored.version
        )));
    }
    Ok(())
}

/// Compares every column of the rows of `cycle` in `table`. A column that is not among `columns` must be null.
fn compare_rows(
    ledger: &Ledger,
    (table, order): (&str, &str),
    cycle: u64,
    columns: &[String],
    expected_rows: &[(String, Vec<Value>)],
) -> Result<(), LedgerError> {
    let query = format!("SELECT * FROM {table} WHERE cycle = ? ORDER BY {order}");
    let names = ledger.list_column_names(&query)?;
    if let Some(column) =
        columns.iter().find(|column| !names.iter().any(|name| name.eq_ignore_ascii_case(column)))
    {
        return Err(LedgerError::Invalid(format!("the table {table} lacks the column {column}")));
    }
    let indexes = Vec::from_iter(
        names.iter().map(|name| columns.iter().position(|column| column.eq_ignore_ascii_case(name))),
    );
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
            compare_value((name, subject), value, index.map_or(&Value::Null, |index| &expected_row[index]))?;
        }
    }
    Ok(())
}

/// A cycle whose rows follow from its certificates.
struct VerifiedCycle {
    row: CycleRow,
    /// [`Manifest::get_generation`](nexmoor_core::Manifest::get_generation).
    generation: u32,
    operator_key: PublicKey,
    used_cycles: UsedCycles,
    /// The digest of the state that the round has read, with the last binding round that this state includes.
    previous_state: Option<(u64, Digest)>,
    /// The digest of the recomputed state that follows the round.
    next_state: Option<Digest>,
    has_offers: bool,
    has_receipts: bool,
    is_complete: bool,
    is_truncated: bool,
    /// Whether some device has the state [`OfferState::Denied`], and [`OfferState::Unknown`].
    is_late: bool,
    is_unconfirmed: bool,
    lacks_receipts: bool,
}

/// Returns the cycles that contradict the others of `cycles`, which ascend by round, each with the cause. Only a
/// rotation to `given_key` or to a key before `given_generation` counts, since a rollback may have undone any other.
fn list_misplaced_cycles(
    cycles: &[VerifiedCycle],
    given_generation: u32,
    given_key: &PublicKey,
) -> Vec<(u64, String)> {
    let first_with_offers = cycles.iter().find(|cycle| cycle.has_offers);
    let last_with_receipts = cycles.iter().rfind(|cycle| cycle.has_receipts);
    let has_trusted_key =
        |cycle: &&VerifiedCycle| cycle.generation < given_generation || cycle.operator_key == *given_key;
    let mut first_of_generations = Vec::from_iter(cycles.iter().filter(has_trusted_key));
    first_of_generations.dedup_by_key(|cycle| cycle.generation);
    let find_cause = |VerifiedCycle { row, generation, has_offers, has_receipts, .. }: &VerifiedCycle| {
        // A cycle that was bound while the clocks were ahead is in the list of every later round.
        let is_contradicted = |first: &&&VerifiedCycle| {
            first.generation > *generation
                && first.row.start_unix_s < row.start_unix_s
                && !first.used_cycles.contains(row.cycle)
        };
        if let Some(first) = first_of_generations.iter().find(is_contradicted) {
            return Some(format!("its operator key had been replaced by cycle {}", first.row.cycle));
        }
        // After an upgrade, a recorder adds only those cycles of the earlier release that the sites still hold.
        let is_much_later = |last: &&VerifiedCycle| {
            last.row.round > row.round
                && last.row.start_unix_s > row.start_unix_s + 2.0 * RETENTION_TIME.as_secs_f64()
        };
        if let Some(last) =
            last_with_receipts.filter(|last| *has_offers && !has_receipts && is_much_later(last))
        {
            return Some(format!(
                "it lacks its receipts, which were still recorded in cycle {}",
                last.row.cycle
            ));
        }
        let is_earlier =
            |first: &&VerifiedCycle| first.row.round < row.round && first.row.start_unix_s < row.start_unix_s;
        let first = first_with_offers.filter(|first| !has_offers && is_earlier(first))?;
        Some(format!("it has the format of a release that had been replaced by cycle {}", first.row.cycle))
    };
    cycles.iter().filter_map(|cycle| Some((cycle.row.cycle, find_cause(cycle)?))).collect()
}

/// Returns those of `cycles` whose state differs from the one that an earlier round of their manifest yields, each
/// with the cause.
fn list_state_mismatches(cycles: &[VerifiedCycle]) -> Vec<(u64, String)> {
    let cycles_by_round = BTreeMap::from_iter(cycles.iter().map(|cycle| (cycle.row.round, cycle)));
    let find_cause = |cycle: &VerifiedCycle| {
        let (round, digest) = cycle.previous_state?;
        let previous = cycles_by_round.get(&round)?;
        (previous.row.manifest_version == cycle.row.manifest_version && previous.next_state? != digest).then(
            || {
                format!(
                    "its stored state, such as a balance, does not follow from cycle {}",
                    previous.row.cycle
                )
            },
        )
    };
    cycles.iter().filter_map(|cycle| Some((cycle.row.cycle, find_cause(cycle)?))).collect()
}

/// Returns `cycle`, if all its rows are right.
fn verify_cycle(
    ledger: &mut Ledger,
    registry: &Registry,
    trusted: &LedgerManifest,
    cycle: u64,
) -> Result<VerifiedCycle, LedgerError> {
    let (manifest, certificates) = ledger.read_certificates(cycle)?;
    let mut replay = manifest.start_replay(registry, cycle, &certificates)?;
    check_ancestry(&manifest, trusted)?;
    let stored = manifest.mesh.get_manifest();
    let round = replay.get_round().clone();
    let (receipts, mut offers) =
        (ledger.read_receipts(cycle)?, has_offers(&certificates).then(Offers::default));
    if let Some((offers, receipts)) = offers.as_mut().zip(receipts.as_ref()) {
        *offers = read_offers(&manifest.mesh, &round, receipts)?;
    }
    for (region, content) in ledger.read_regions(cycle)? {
        if region != RECEIPT_REGION || offers.is_none() {
            replay.insert_region(region, &content)?;
        }
    }
    let workflow = &manifest.mesh.get_manifest().workflow;
    let is_complete = replay.find_unfinished_stage().is_none();
    let is_truncated = (offers.iter().flat_map(|offers| &offers.stage_indexes).copied().map(usize::from))
        .any(|index| index < workflow.stages.len() && replay.is_stage_unfinished(index));
    let (row, devices) = compute_rows(&manifest.mesh, cycle, &mut replay, offers.as_ref())?;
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
    let [is_late, is_unconfirmed] = [OfferState::Denied, OfferState::Unknown]
        .map(|state| offers.iter().flat_map(|offers| offers.states.values()).any(|offer| *offer == state));
    if let Some(offers) = &mut offers {
        ledger.remove_retired_nodes(&manifest, cycle, &mut offers.silent_nodes)?;
    }
    let lacks_receipts = offers.as_ref().is_some_and(|offers| {
        let mut states = offers.states.iter();
        states.any(|(node, state)| *state == OfferState::Unknown && !offers.silent_nodes.contains(node))
    });
    Ok(VerifiedCycle {
        row,
        generation: stored.get_generation(),
        operator_key: stored.operator_key,
        previous_state: replay.hash_previous_state().map(|digest| (round.state.round.0, digest)),
        next_state: replay.hash_next_state(),
        used_cycles: round.used_cycles,
        has_offers: offers.is_some(),
        has_receipts: receipts.is_some(),
        is_complete,
        is_truncated,
        is_late,
        is_unconfirmed,
        lacks_receipts,
    })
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
    let damage =
        ledger.find_damage()?.map_or_else(|| find_schema_fault(ledger), |damage| Ok(Some(damage)))?;
    let (mut verification, mut cycles) = (Verification { damage, ..Verification::default() }, Vec::new());
    for cycle in ledger.query_rows(&format!("{query} ORDER BY cycle"), [], |row| row.get(0))? {
        let result = match verify_cycle(ledger, registry, &trusted, cycle) {
            // A recorder may have corrected the cycle between the reading of two of its tables.
            Err(error) if !matches!(error, LedgerError::Locked) => {
                verify_cycle(ledger, registry, &trusted, cycle)
            }
            result => result,
        };
        match result {
            Ok(verified) => cycles.push(verified),
            Err(error @ (LedgerError::Setting(_) | LedgerError::Locked)) => return Err(error),
            Err(error) => {
                verification.failures.insert(cycle, error.format_failure());
            }
        }
    }
    verify_reports(ledger, &trusted, &mut verification)?;
    // The search reads cycles and reports without checking them.
    if verification.failures.is_empty()
        && verification.report_failures.is_empty()
        && verification.damage.is_none()
    {
        verification.missing_reports = ledger.find_missing_reports(interval_s, |_, _| true)?;
    }
    cycles.sort_by_key(|cycle| cycle.row.round);
    let given = trusted.mesh.get_manifest();
    verification.failures.extend(list_misplaced_cycles(&cycles, given.get_generation(), &given.operator_key));
    verification.failures.extend(list_state_mismatches(&cycles));
    cycles.retain(|cycle| !verification.failures.contains_key(&cycle.row.cycle));
    cycles.sort_by(|left, right| left.row.start_unix_s.total_cmp(&right.row.start_unix_s));
    for VerifiedCycle { row, is_complete, is_truncated, is_late, is_unconfirmed, lacks_receipts, .. } in
        &cycles
    {
        verification.unfinished_cycles.extend((!is_complete).then_some(row.cycle));
        verification.late_cycles.extend(is_late.then_some(row.cycle));
        let is_selected = interval_s.contains(&row.start_unix_s);
        verification.truncated_cycles.extend((*is_truncated && is_selected).then_some(row.cycle));
        verification.unconfirmed_cycles.extend((*is_unconfirmed && is_selected).then_some(row.cycle));
        verification.incomplete_cycles.extend((*lacks_receipts && is_selected).then_some(row.cycle));
    }
    let rows = Vec::from_iter(cycles.into_iter().map(|cycle| cycle.row));
    verification.valid_cycle_count = rows.len();
    verification.interval_unix_s =
        rows.first().zip(rows.last()).map(|(first, last)| [first.start_unix_s, last.start_unix_s]);
    for gap in list_gaps(ledger, registry, &rows, interval_s)? {
        let bounds = [gap.cycles.start, gap.cycles.end - 1];
        match gap.state {
            _ if gap.cycles.clone().all(|cycle| verification.failures.contains_key(&cycle)) => {}
            GapState::NotRecorded => verification.gaps.push(bounds),
            GapState::NoResult => verification.gaps_without_result.push(bounds),
            GapState::NoRound => verification.gaps_without_round.push(bounds),
        }
    }
    Ok(verification)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_cycle(cycle: u64, generation: u32, operator_key: PublicKey) -> VerifiedCycle {
        let row = CycleRow {
            cycle,
            start_unix_s: cycle as f64,
            round: cycle,
            manifest_version: 1,
            inputs_fixed_unix_s: cycle,
            duration_s: None,
            parameters: Vec::new(),
        };
        VerifiedCycle {
            row,
            generation,
            operator_key,
            used_cycles: UsedCycles::default(),
            previous_state: None,
            next_state: None,
            has_offers: true,
            has_receipts: true,
            is_complete: true,
            is_truncated: false,
            is_late: false,
            is_unconfirmed: false,
            lacks_receipts: false,
        }
    }

    #[test]
    fn a_state_must_follow_from_the_round_that_it_names() {
        let mut cycles = [1, 2, 3, 5].map(|cycle| build_cycle(cycle, 0, [0; 32]));
        for cycle in &mut cycles {
            let round = cycle.row.round;
            cycle.previous_state = Some((round - 1, Digest::compute("state", &(round - 1))));
            cycle.next_state = Some(Digest::compute("state", &round));
        }
        assert_eq!(list_state_mismatches(&cycles), []);
        cycles[1].next_state = Some(Digest::default());
        let [(cycle, cause)] = list_state_mismatches(&cycles).try_into().unwrap();
        assert!(cycle == 3 && cause.ends_with("does not follow from cycle 2"), "{cause}");
    }

    #[test]
    fn only_the_cycles_around_an_upgrade_may_lack_their_receipts() {
        let mut cycles = [0, 10_000, 15_000, 15_300].map(|cycle| build_cycle(cycle, 0, [0; 32]));
        [0, 1, 3].into_iter().for_each(|index| cycles[index].has_receipts = false);
        let [(cycle, cause)] = list_misplaced_cycles(&cycles, 0, &[0; 32]).try_into().unwrap();
        assert!(cycle == 0 && cause.contains("lacks its receipts"), "{cause}");
    }

    #[test]
    fn a_rotation_that_a_rollback_has_undone_invalidates_no_later_cycle() {
        let [original_key, undone_key, current_key] = [[0; 32], [1; 32], [2; 32]];
        let keys = [(0, original_key), (1, undone_key), (0, original_key), (1, current_key)];
        let cycles = Vec::from_iter(
            (1..).zip(keys).map(|(cycle, (generation, key))| build_cycle(cycle, generation, key)),
        );
        let list_invalid_cycles = |generation, key| {
            Vec::from_iter(
                list_misplaced_cycles(&cycles, generation, &key).into_iter().map(|(cycle, _)| cycle),
            )
        };
        assert_eq!(list_invalid_cycles(0, original_key), [0; 0]);
        assert_eq!(list_invalid_cycles(1, current_key), [0; 0]);
        assert_eq!(list_invalid_cycles(1, undone_key), [3]);
    }
}
