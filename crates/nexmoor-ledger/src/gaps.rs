//! Finds the cycles that a ledger lacks, and proves for which of them the mesh had no binding round.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use nexmoor_core::archive::CertifiedRound;
use nexmoor_core::stage::Registry;
use nexmoor_core::wire::UsedCycles;
use nexmoor_core::{Mesh, Round};
use serde::Serialize;

use crate::export::MAX_UNIX_S;
use crate::{CycleRow, Ledger, LedgerError};

/// A longer gap is not examined cycle by cycle, and counts as not recorded.
const MAX_EXAMINED_CYCLE_COUNT: u64 = 1 << 20;
const TIME_TOLERANCE_S: f64 = 1e-3;

/// Why a ledger lacks some cycles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum GapState {
    /// The certificates prove that the mesh had no binding round, so nothing was handed out.
    NoRound,
    /// A quorum of the devices state that no allocation reached them, and none states an offer or a claim, and no valve
    /// is silent. This follows a round that a manifest switch has ended.
    NoResult,
    /// The mesh may have had a binding round with a result.
    NotRecorded,
}

/// Consecutive cycles that a ledger lacks.
#[derive(Clone, Debug, PartialEq)]
pub struct Gap {
    /// Their numbers. The range is not empty.
    pub cycles: Range<u64>,
    /// The Unix time at which the first began.
    pub start_unix_s: f64,
    /// The Unix time at which the last ended.
    pub end_unix_s: f64,
    /// Why they are missing.
    pub state: GapState,
}

/// The cycles before, between or after recorded ones.
struct Span<'a> {
    neighbors: [Option<&'a CycleRow>; 2],
    cycles: Range<u64>,
    /// Its schedule numbers `cycles`.
    mesh: Arc<Mesh>,
}

/// The recorded rounds in the order of the log, which differs from that of their cycles once the clocks were set back.
struct RoundLog<'a> {
    ledger: &'a mut Ledger,
    registry: &'a Registry,
    /// Ascending by round.
    rows: Vec<CycleRow>,
    /// By index in `rows`: the certificates that have been read, or `None` for invalid ones.
    rounds: HashMap<usize, Option<Arc<LogEntry>>>,
}

/// The fields of a [`CertifiedRound`] that a proof needs.
struct LogEntry {
    round: Round,
    previous_binding_cycle: Option<u64>,
    used_cycles: UsedCycles,
}

impl RoundLog<'_> {
    fn read_round(&mut self, index: usize) -> Option<Arc<LogEntry>> {
        let read_certificates = || {
            let (_, replay) = self.ledger.start_replay(self.registry, self.rows[index].cycle).ok()?;
            let CertifiedRound { round, previous_binding_cycle, used_cycles, .. } =
                replay.get_round().clone();
            Some(Arc::new(LogEntry { round, previous_binding_cycle, used_cycles }))
        };
        self.rounds.entry(index).or_insert_with(read_certificates).clone()
    }

    /// Returns the start of the latest round's cycle, if that round knows of the one of `last`, which began last.
    fn find_end_s(&mut self, last: &CycleRow) -> Option<f64> {
        let index = self.rows.len().checked_sub(1)?;
        self.read_round(index)?.used_cycles.contains(last.cycle).then(|| self.rows[index].start_unix_s)
    }

    /// Returns the indexes of the rows under the manifest of `next`, unless a later manifest has run at an earlier time.
    fn find_manifest_rows(&self, next: &CycleRow) -> Option<Range<usize>> {
        let [start, end] = [false, true].map(|is_included| {
            self.rows.partition_point(|row| {
                row.manifest_version < next.manifest_version
                    || (is_included && row.manifest_version == next.manifest_version)
            })
        });
        self.rows[end..].iter().all(|row| row.start_unix_s > next.start_unix_s).then_some(start..end)
    }

    /// Returns `Some` if no round up to the last of `indexes` has bound `cycle`, and that round's cycle is a later one.
    /// `previous` is the recorded cycle before it.
    fn prove_roundless(
        &mut self,
        cycle: u64,
        indexes: &Range<usize>,
        previous: Option<&CycleRow>,
    ) -> Option<()> {
        (cycle < self.rows[indexes.clone()].last()?.cycle).then_some(())?;
        // The lists only grow. `end` becomes the first round whose list has the cycle, and is none in the common case.
        let (mut start, mut end, mut index) = (indexes.start, indexes.end, indexes.end - 1);
        while start < end {
            if self.read_round(index)?.used_cycles.contains(cycle) {
                end = index
            } else {
                start = index + 1
            }
            index = start + (end - start) / 2;
        }
        let witness_index = end.checked_sub(1).filter(|index| indexes.contains(index))?;
        let witness = self.read_round(witness_index)?;
        // A list has few ranges, and absorbs gaps. So the witness counts if no unrecorded binding round follows it.
        if end < indexes.end {
            let next = self.read_round(end)?;
            (witness.round.get_next() == next.round
                || next.previous_binding_cycle == Some(self.rows[witness_index].cycle))
            .then_some(())?;
        }
        // A list that lacks the previous cycle began under a later manifest.
        previous
            .map_or(self.rows[witness_index].manifest_version == 1, |row| {
                witness.used_cycles.contains(row.cycle)
            })
            .then_some(())
    }
}

fn convert_time(unix_s: f64) -> Duration {
    Duration::try_from_secs_f64(unix_s.max(0.0)).unwrap_or(Duration::MAX)
}

/// Returns the first cycle that begins at or after `unix_s`, within the rounding error of such a time.
pub(crate) fn find_first_cycle(mesh: &Mesh, unix_s: f64) -> u64 {
    mesh.get_policy().locate_cycle(convert_time(unix_s - TIME_TOLERANCE_S)).0.saturating_add(1)
}

impl<'a> Span<'a> {
    fn new(ledger: &mut Ledger, neighbors: [Option<&'a CycleRow>; 2]) -> Result<Option<Self>, LedgerError> {
        let mut read_mesh =
            |row: &CycleRow| ledger.read_cycle_manifest(row).map(|manifest| manifest.mesh.clone());
        let (mesh, cycles) = match neighbors {
            [None, None] => return Ok(None),
            [None, Some(next)] => (read_mesh(next)?, 0..next.cycle),
            [Some(previous), None] => (read_mesh(previous)?, previous.cycle + 1..u64::MAX),
            [Some(previous), Some(next)] => {
                let (earlier, later) = (read_mesh(previous)?, read_mesh(next)?);
                let [start, end] =
                    [0, 1].map(|offset| earlier.get_policy().get_cycle_start(previous.cycle + offset));
                if later.get_policy().get_cycle_start(previous.cycle) == start {
                    (later, previous.cycle + 1..next.cycle)
                // In earlier releases a change of `period` renumbered the cycles. The shorter ones are counted.
                } else if later.get_policy().period < earlier.get_policy().period {
                    (later.clone(), find_first_cycle(&later, end.as_secs_f64())..next.cycle)
                } else {
                    let end_cycle = earlier.get_policy().locate_cycle(convert_time(next.start_unix_s)).0;
                    (earlier, previous.cycle + 1..end_cycle)
                }
            }
        };
        Ok(Some(Self { neighbors, cycles, mesh }))
    }

    /// Returns the cycles that began at a Unix time in `interval_s`.
    fn select_cycles(&self, interval_s: &Range<f64>) -> Range<u64> {
        let [first, end] = [interval_s.start, interval_s.end]
            .map(|time_s| find_first_cycle(&self.mesh, time_s.min(MAX_UNIX_S)));
        first.max(self.cycles.start)..end.min(self.cycles.end)
    }

    /// Returns the meshes before and after `cycles`, if the ledger has both and some report about those cycles.
    fn read_reporting_meshes(
        &self,
        ledger: &mut Ledger,
        cycles: &Range<u64>,
    ) -> Result<Option<[Arc<Mesh>; 2]>, LedgerError> {
        let [Some(previous), Some(next)] = self.neighbors else { return Ok(None) };
        if !ledger.has_reports(cycles)? {
            return Ok(None);
        }
        Ok(Some([
            ledger.read_cycle_manifest(previous)?.mesh.clone(),
            ledger.read_cycle_manifest(next)?.mesh.clone(),
        ]))
    }

    fn list_gaps(&self, log: &mut RoundLog<'_>, interval_s: &Range<f64>) -> Result<Vec<Gap>, LedgerError> {
        let cycles = self.select_cycles(interval_s);
        if cycles.is_empty() {
            return Ok(Vec::new());
        }
        let mut ranges = Vec::<(Range<u64>, GapState)>::new();
        if cycles.end - cycles.start > MAX_EXAMINED_CYCLE_COUNT {
            ranges.push((cycles, GapState::NotRecorded));
        } else {
            // The lists of the next round number the cycles by its own schedule.
            let has_same_numbers =
                |next: &&CycleRow| self.mesh.get_manifest().version == next.manifest_version;
            let indexes =
                self.neighbors[1].filter(has_same_numbers).and_then(|next| log.find_manifest_rows(next));
            let meshes = self.read_reporting_meshes(log.ledger, &cycles)?;
            for cycle in cycles {
                let proof = indexes
                    .as_ref()
                    .and_then(|indexes| log.prove_roundless(cycle, indexes, self.neighbors[0]));
                let state = match &meshes {
                    _ if proof.is_some() => GapState::NoRound,
                    Some([earlier, later]) if log.ledger.is_cycle_missed(cycle, [earlier, later])? => {
                        GapState::NoResult
                    }
                    _ => GapState::NotRecorded,
                };
                match ranges.last_mut().filter(|(_, last_state)| *last_state == state) {
                    Some((cycles, _)) => cycles.end += 1,
                    None => ranges.push((cycle..cycle + 1, state)),
                }
            }
        }
        let build_gap = |(cycles, state): (Range<u64>, _)| {
            let [start_unix_s, end_unix_s] = [cycles.start, cycles.end]
                .map(|cycle| self.mesh.get_policy().get_cycle_start(cycle).as_secs_f64());
            Gap { cycles, start_unix_s, end_unix_s, state }
        };
        Ok(ranges.into_iter().map(build_gap).collect())
    }
}

/// Returns the gaps that began in `interval_s`, oldest first, around `rows`, which are ordered by time. A bound of
/// 0 or `f64::MAX` stands for the first row, or the one with the latest round.
pub(crate) fn list_gaps(
    ledger: &mut Ledger,
    registry: &Registry,
    rows: &[CycleRow],
    interval_s: &Range<f64>,
) -> Result<Vec<Gap>, LedgerError> {
    let mut spans = Vec::new();
    for index in usize::from(interval_s.start <= 0.0)..rows.len() + usize::from(interval_s.end < f64::MAX) {
        let neighbors = [index.checked_sub(1).map(|previous| &rows[previous]), rows.get(index)];
        spans.extend(Span::new(ledger, neighbors)?.filter(|span| !span.select_cycles(interval_s).is_empty()));
    }
    if spans.is_empty() {
        return Ok(Vec::new());
    }
    let mut log =
        RoundLog { rows: ledger.list_cycles(0.0..f64::MAX)?, ledger, registry, rounds: HashMap::new() };
    log.rows.sort_by_key(|row| (row.manifest_version, row.round));
    let open_end_s = (interval_s.end == f64::MAX).then(|| log.find_end_s(rows.last()?)).flatten();
    let interval_s = interval_s.start..open_end_s.unwrap_or(interval_s.end);
    let mut gaps = Vec::new();
    for span in &spans {
        gaps.extend(span.list_gaps(&mut log, &interval_s)?);
    }
    Ok(gaps)
}

/// Returns the cycles that began at a Unix time in `interval_s`: those that `ledger` holds, and those that it lacks.
/// A bound of 0 or `f64::MAX` stands for the ledger's first or last cycle.
pub fn list_cycles_and_gaps(
    ledger: &mut Ledger,
    registry: &Registry,
    interval_s: &Range<f64>,
) -> Result<(Vec<CycleRow>, Vec<Gap>), LedgerError> {
    let mut rows = Vec::from_iter(ledger.find_cycle(interval_s.start.next_down())?);
    rows.extend(ledger.list_cycles(interval_s.clone())?);
    rows.extend(ledger.find_next_cycle(interval_s.end)?);
    let gaps = list_gaps(ledger, registry, &rows, interval_s)?;
    rows.retain(|row| interval_s.contains(&row.start_unix_s));
    Ok((rows, gaps))
}
