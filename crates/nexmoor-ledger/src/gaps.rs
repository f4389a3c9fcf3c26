//! Finds the cycles that a ledger lacks, and proves for which of them the mesh had no binding round.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use nexmoor_core::Mesh;
use nexmoor_core::stage::Registry;
use nexmoor_core::wire::UsedCycles;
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
    /// The mesh may have had one.
    NotRecorded,
}

/// Consecutive cycles that a ledger lacks.
#[derive(Clone, Debug, PartialEq)]
pub struct Gap {
    /// Their numbers. The range is not empty.
    pub cycles: Range<u64>,
    /// The Unix time at which the first began.
    pub start_unix_s: f64,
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

fn convert_time(unix_s: f64) -> Duration {
    Duration::try_from_secs_f64(unix_s.max(0.0)).unwrap_or(Duration::MAX)
}

/// Returns the first cycle that begins at or after `unix_s`, within the rounding error of such a time.
fn find_first_cycle(mesh: &Mesh, unix_s: f64) -> u64 {
    mesh.get_policy().locate_cycle(convert_time(unix_s - TIME_TOLERANCE_S)).0.saturating_add(1)
}

impl<'a> Span<'a> {
    fn new(ledger: &mut Ledger, neighbors: [Option<&'a CycleRow>; 2]) -> Result<Option<Self>, LedgerError> {
        let mut read_mesh =
            |row: &CycleRow| ledger.read_manifest(row.manifest_version).map(|manifest| manifest.mesh.clone());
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

    /// Returns a superset of the span's cycles that had a binding round, if the certificates give one.
    fn read_used_cycles(&self, ledger: &mut Ledger, registry: &Registry) -> Option<UsedCycles> {
        let mut read_round =
            |row: &CycleRow| Some(ledger.start_replay(registry, row.cycle).ok()?.1.get_round().clone());
        let next = read_round(self.neighbors[1]?)?;
        let Some(previous) = self.neighbors[0] else {
            return (self.neighbors[1]?.manifest_version == 1).then_some(next.used_cycles);
        };
        let earlier = read_round(previous)?;
        // A list has few ranges, and may have absorbed this gap. So the earlier list counts if no binding round lies between.
        if earlier.round.get_next() == next.round
            || (earlier.round < next.round && next.previous_binding_cycle == Some(previous.cycle))
        {
            return Some(earlier.used_cycles);
        }
        // A list that lacks the previous cycle began under a later manifest, or before the clocks were set back.
        (earlier.round < next.round && next.used_cycles.contains(previous.cycle)).then_some(next.used_cycles)
    }

    fn list_gaps(&self, ledger: &mut Ledger, registry: &Registry, interval_s: &Range<f64>) -> Vec<Gap> {
        let cycles = self.select_cycles(interval_s);
        if cycles.is_empty() {
            return Vec::new();
        }
        let build_gap = |cycles: Range<u64>, state| {
            let start_unix_s = self.mesh.get_policy().get_cycle_start(cycles.start).as_secs_f64();
            Gap { cycles, start_unix_s, state }
        };
        let is_short = cycles.end - cycles.start <= MAX_EXAMINED_CYCLE_COUNT;
        let Some(used_cycles) = self.read_used_cycles(ledger, registry).filter(|_| is_short) else {
            return vec![build_gap(cycles, GapState::NotRecorded)];
        };
        let mut gaps = Vec::<Gap>::new();
        for cycle in cycles {
            let state = if used_cycles.contains(cycle) { GapState::NotRecorded } else { GapState::NoRound };
            match gaps.last_mut().filter(|gap| gap.state == state) {
                Some(gap) => gap.cycles.end += 1,
                None => gaps.push(build_gap(cycle..cycle + 1, state)),
            }
        }
        gaps
    }
}

/// Returns the gaps that began in `interval_s`, oldest first, around `rows`, which are ordered by time. A bound of
/// 0 or `f64::MAX` stands for the first or the last row.
pub(crate) fn list_gaps(
    ledger: &mut Ledger,
    registry: &Registry,
    rows: &[CycleRow],
    interval_s: &Range<f64>,
) -> Result<Vec<Gap>, LedgerError> {
    let mut gaps = Vec::new();
    for index in usize::from(interval_s.start <= 0.0)..rows.len() + usize::from(interval_s.end < f64::MAX) {
        let neighbors = [index.checked_sub(1).map(|previous| &rows[previous]), rows.get(index)];
        if let Some(span) = Span::new(ledger, neighbors)? {
            gaps.extend(span.list_gaps(ledger, registry, interval_s));
        }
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
