//! Finds the cycles that a ledger lacks, and proves for which of them the mesh had no binding round.

use std::ops::Range;

use nexmoor_core::stage::Registry;
use nexmoor_core::wire::UsedCycles;
use serde::Serialize;

use crate::{CycleRow, Ledger, LedgerError};

/// A longer gap is not examined cycle by cycle, and counts as not recorded.
const MAX_EXAMINED_CYCLE_COUNT: u64 = 1 << 20;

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
    start_unix_s: f64,
    period_s: f64,
}

/// Returns the number of whole periods in `duration_s`, despite rounding errors of Unix times.
fn count_periods(duration_s: f64, period_s: f64) -> u64 {
    ((duration_s + 1e-3) / period_s) as u64
}

fn read_period(ledger: &mut Ledger, row: &CycleRow) -> Result<f64, LedgerError> {
    Ok(ledger.read_manifest(row.manifest_version)?.mesh.get_policy().period.as_secs_f64())
}

impl<'a> Span<'a> {
    /// Returns the cycles before `next` that began at or after `start_s`.
    fn from_next(ledger: &mut Ledger, next: &'a CycleRow, start_s: f64) -> Result<Self, LedgerError> {
        let period_s = read_period(ledger, next)?;
        let count = count_periods(next.start_unix_s - start_s, period_s).min(next.cycle);
        let start_unix_s = next.start_unix_s - count as f64 * period_s;
        Ok(Self {
            neighbors: [None, Some(next)],
            cycles: next.cycle - count..next.cycle,
            start_unix_s,
            period_s,
        })
    }

    /// Returns the cycles after `previous` that have ended by `next`, if there is one. They are counted by time too,
    /// since a change of `period` renumbered the cycles of earlier releases.
    fn from_previous(
        ledger: &mut Ledger,
        previous: &'a CycleRow,
        next: Option<&'a CycleRow>,
    ) -> Result<Self, LedgerError> {
        let previous_period_s = read_period(ledger, previous)?;
        let period_s = previous_period_s.min(read_period(ledger, next.unwrap_or(previous))?);
        let (first, start_unix_s) = (previous.cycle + 1, previous.start_unix_s + previous_period_s);
        let end_s = next.map_or(f64::MAX, |next| next.start_unix_s);
        let end = first.saturating_add(count_periods(end_s - start_unix_s, period_s));
        let end = next.filter(|next| next.cycle >= first).map_or(end, |next| end.min(next.cycle));
        Ok(Self { neighbors: [Some(previous), next], cycles: first..end, start_unix_s, period_s })
    }

    /// Returns the cycles that began at a Unix time in `interval_s`.
    fn select_cycles(&self, interval_s: &Range<f64>) -> Range<u64> {
        let find_cycle = |time_s: f64| {
            let count = ((time_s - 1e-3 - self.start_unix_s) / self.period_s).ceil() as u64;
            self.cycles.start.saturating_add(count).min(self.cycles.end)
        };
        find_cycle(interval_s.start)..find_cycle(interval_s.end)
    }

    /// Returns a superset of the span's cycles that had a binding round, if the certificates give one.
    fn read_used_cycles(&self, ledger: &mut Ledger, registry: &Registry) -> Option<UsedCycles> {
        let mut read_proposal =
            |row: &CycleRow| Some(ledger.start_replay(registry, row.cycle).ok()?.1.get_proposal().clone());
        let next = read_proposal(self.neighbors[1]?)?;
        let Some(previous) = self.neighbors[0] else {
            return (self.neighbors[1]?.manifest_version == 1).then_some(next.used_cycles);
        };
        let earlier = read_proposal(previous)?;
        // A list has few ranges, and may have absorbed this gap. Consecutive rounds leave no room for another.
        if earlier.round.get_next() == next.round {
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
            let start_unix_s = self.start_unix_s + (cycles.start - self.cycles.start) as f64 * self.period_s;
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
    if let Some(first) = rows.first().filter(|_| interval_s.start > 0.0) {
        gaps.extend(
            Span::from_next(ledger, first, interval_s.start)?.list_gaps(ledger, registry, interval_s),
        );
    }
    for (index, row) in rows.iter().enumerate() {
        let next = rows.get(index + 1);
        if next.is_some() || interval_s.end < f64::MAX {
            gaps.extend(Span::from_previous(ledger, row, next)?.list_gaps(ledger, registry, interval_s));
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
