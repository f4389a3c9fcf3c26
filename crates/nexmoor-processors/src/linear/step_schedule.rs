//! The solves that take the stored values through the cycles before a round's own.
//!
//! A few cycles take one backward Euler step each. The steps of a longer gap are a function of the operator W of one long
//! step, so a Chebyshev polynomial in W reproduces them, with one solve for each degree. See `journal/decisions/state-time.md`.

use alloc::vec;
use alloc::vec::Vec;
use core::f64::consts::PI;
use core::ops::Range;

use nexmoor_core::manifest::Policy;
use nexmoor_core::stage::StateTime;

/// Two gaps of this degree, the two steps between them and the round's own phases stay within the limit of phases.
const MAX_DEGREE: usize = 30;
/// The sum of the dropped coefficients at which a series ends.
const MAX_TRUNCATION: f64 = 1e-11;
/// The number of points from which the coefficients are computed.
const SAMPLE_COUNT: usize = 64;
/// The series is shortest if a gap is about this many times as long as the step of W.
const GAP_RATIO: f64 = 20.0;
/// The step of W has two to one of these exponents times the length of a regular cycle.
const EXPONENTS: Range<i32> = -16..32;
/// A narrower range of eigenvalues would amplify the rounding errors.
const MIN_SPECTRUM_WIDTH: f64 = 0.1;

/// The steps of one gap as a sum of Chebyshev polynomials in `1 - 2 (1 - W) / width`.
#[derive(Clone, Debug)]
pub(super) struct Series {
    /// The length of the step of W, in regular cycles.
    pub step_length: f64,
    /// The eigenvalues of W lie within this distance below 1.
    pub width: f64,
    /// They add up to 1, so that a steady state stays.
    pub coefficients: Vec<f64>,
    /// The sum of the magnitudes of the dropped coefficients.
    pub truncation: f64,
}

/// One phase.
#[derive(Clone, Copy, Debug)]
pub(super) enum Solve<'a> {
    /// The step of one cycle with this length in regular cycles, which may apply the deferred terms.
    Step { length: f64, is_deferred: bool },
    /// W times the polynomial of this degree.
    Term(&'a Series, usize),
}

#[derive(Clone, Debug)]
enum Interval {
    Step { length: f64, is_deferred: bool },
    Gap(Series),
}

#[derive(Default)]
pub(super) struct StepSchedule(Vec<Interval>);

/// Returns the length of `cycle` in regular cycles, which last `period`.
pub(super) fn get_step_length(policy: &Policy, cycle: u64) -> f64 {
    policy.get_cycle_lengths(cycle).1.as_secs_f64() / policy.period.as_secs_f64()
}

/// Returns runs of cycles of one length that cover `cycles`, each with that length and its number of cycles.
fn list_runs(policy: &Policy, cycles: Range<u64>) -> Vec<(f64, u64)> {
    let starts = policy.list_segments().into_iter().map(|segment| segment.first_cycle);
    let starts =
        starts.flat_map(|cycle| [cycle.saturating_sub(1), cycle]).filter(|cycle| cycles.contains(cycle));
    let bounds = Vec::from_iter([cycles.start].into_iter().chain(starts).chain([cycles.end]));
    let runs = bounds.windows(2).filter(|run| run[0] < run[1]);
    runs.map(|run| (get_step_length(policy, run[0]), run[1] - run[0])).collect()
}

/// Returns every length that a [`Solve`] can have under `policy`.
pub(super) fn list_step_lengths(policy: &Policy) -> impl Iterator<Item = f64> {
    let lengths = list_runs(policy, 0..policy.get_segment(u64::MAX).first_cycle).into_iter();
    lengths.map(|(length, _)| length).chain(EXPONENTS.map(|exponent| libm::scalbn(1.0, exponent)))
}

impl Series {
    /// Expands the steps of `runs`. No mode decays faster than at `max_rate` in a regular cycle.
    fn new(runs: &[(f64, u64)], max_rate: f64) -> Self {
        let gap_length: f64 = runs.iter().map(|(length, count)| length * *count as f64).sum();
        let exponent = libm::round(libm::log2(gap_length / GAP_RATIO)) as i32;
        let step_length = libm::scalbn(1.0, exponent.clamp(EXPONENTS.start, EXPONENTS.end - 1));
        let width = (1.0 - 1.0 / (1.0 + step_length * max_rate)).max(MIN_SPECTRUM_WIDTH);
        let samples = Vec::from_iter((0..SAMPLE_COUNT).map(|index| {
            let angle = PI * (index as f64 + 0.5) / SAMPLE_COUNT as f64;
            let distance = width * (1.0 - libm::cos(angle)) / 2.0;
            let rate = distance / (1.0 - distance) / step_length;
            let exponents = runs.iter().map(|(length, count)| *count as f64 * libm::log1p(length * rate));
            (angle, libm::exp(-exponents.sum::<f64>()))
        }));
        let mut coefficients = Vec::from_iter((0..SAMPLE_COUNT).map(|degree| {
            let terms = samples.iter().map(|(angle, factor)| factor * libm::cos(degree as f64 * angle));
            2.0 * terms.sum::<f64>() / SAMPLE_COUNT as f64
        }));
        let mut truncation = 0.0;
        while let [_, _, .., last] = coefficients[..]
            && (coefficients.len() > MAX_DEGREE + 1 || truncation + last.abs() <= MAX_TRUNCATION)
        {
            truncation += last.abs();
            coefficients.pop();
        }
        coefficients[0] = 1.0 - coefficients[1..].iter().sum::<f64>();
        Self { step_length, width, coefficients, truncation }
    }

    pub fn get_degree(&self) -> usize {
        self.coefficients.len() - 1
    }

    /// Returns by how much the sum amplifies an error that every solve adds.
    pub fn compute_amplification(&self) -> f64 {
        let terms =
            (0..).zip(&self.coefficients).map(|(degree, value)| f64::from(degree * degree) * value.abs());
        2.0 / self.width * terms.sum::<f64>()
    }
}

impl Solve<'_> {
    /// Returns the length of its step, in regular cycles.
    pub fn get_length(&self) -> f64 {
        match self {
            Self::Step { length, .. } => *length,
            Self::Term(series, _) => series.step_length,
        }
    }
}

impl StepSchedule {
    /// Returns the solves from the state at `time` to the start of `cycle`.
    pub fn new(policy: &Policy, time: &StateTime, cycle: u64, max_rate: f64) -> Self {
        // A state of an earlier release does not name its deferred cycle, which is the first skipped one.
        let deferred_cycle = time.deferred_cycle.unwrap_or(time.cycle.saturating_add(1));
        let list_intervals = |cycles: Range<u64>| {
            let (count, runs) = (cycles.end.saturating_sub(cycles.start), list_runs(policy, cycles));
            match (count > 2).then(|| Series::new(&runs, max_rate)) {
                Some(series) if (series.get_degree() as u64) < count => vec![Interval::Gap(series)],
                _ => Vec::from_iter(runs.into_iter().flat_map(|(length, count)| {
                    (0..count).map(move |_| Interval::Step { length, is_deferred: false })
                })),
            }
        };
        if deferred_cycle >= cycle {
            return Self::default();
        }
        let deferred =
            vec![Interval::Step { length: get_step_length(policy, deferred_cycle), is_deferred: true }];
        Self(
            [
                list_intervals(time.cycle + 1..deferred_cycle),
                deferred,
                list_intervals(deferred_cycle + 1..cycle),
            ]
            .concat(),
        )
    }

    pub fn list_solves(&self) -> impl Iterator<Item = Solve<'_>> {
        self.0.iter().flat_map(|interval| match interval {
            &Interval::Step { length, is_deferred } => vec![Solve::Step { length, is_deferred }],
            Interval::Gap(series) => {
                (0..series.get_degree()).map(|degree| Solve::Term(series, degree)).collect()
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use nexmoor_core::stage::Step;

    use super::*;

    #[test]
    fn two_gaps_of_any_length_fit_the_limit_of_phases_and_the_truncation() {
        for count in (0..200).chain((8..36).map(|exponent| 3 << exponent)) {
            let mut time = StateTime::new(5, 0.0);
            time.deferred_cycle = Some(6 + count);
            let schedule = StepSchedule::new(&Policy::default(), &time, 7 + 2 * count, f64::INFINITY);
            assert!(schedule.list_solves().count() + 2 <= Step::MAX_SWEEP_COUNT, "count {count}");
            let is_accurate =
                |solve| !matches!(solve, Solve::Term(series, _) if series.truncation > MAX_TRUNCATION);
            assert!(count > 1 << 36 || schedule.list_solves().all(is_accurate), "count {count}");
        }
    }
}
