//! Solves the rows above the regions from their condensed columns, and proves a bound for every row.
//!
//! Each error before that solve perturbs the right-hand side, so the planner's gains bound its effect. A region extends the
//! errors of its boundary by the norm N of its front. Its own errors count 1 + N times, or once in an M-matrix.

use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::stage::{Context, Payload, ROUNDING_LIMIT, Resolution, Verdict};
use nexmoor_core::{Mesh, ZoneId};

use super::condensed::{Bounds, CondensedRegion};
use super::{COEFFICIENT_SHARE, State};
use crate::linear::accuracy::{Accuracy, RELATIVE_FLOOR};
use crate::linear::answers::{decode_answers, encode_answers};
use crate::linear::direct::BOUND_MARGIN;
use crate::linear::direct::factors::{Front, eliminate_fronts, list_pivot_columns, substitute_fronts};
use crate::linear::encoding::{Magnitude, get_max_magnitude};
use crate::linear::real::Real;
use crate::linear::solver::{LinearSolve, build_short_result};
use crate::linear::system::{get_depth, get_level_count};

/// The shares of the smallest answer's tolerance for all errors before the separators' values are rounded, and for that
/// rounding. The rest is for the answers' encoding.
const SOLVE_SHARE: f64 = 0.5;
const SEPARATOR_SHARE: f64 = 0.25;
/// A time step may have this multiple of the error that its rounding aims at.
const MAX_STEP_ERROR_RATIO: f64 = 4.0;
/// In one row, about this many columns are rounded by half a step.
const ROUNDED_COLUMN_COUNT: f64 = 3.0;
/// The share of the floor's tolerance for all errors, if an answer may be within rounding of 0.
const FLOOR_SHARE: f64 = 0.9;
/// A region's own inputs have at most this multiple of the error that the root's have.
const LOCAL_INPUT_RATIO: f64 = 2.0;
/// Covers the rounding of the estimated answers.
const ESTIMATE_MARGIN: f64 = 1e-6;
/// Larger values would slow down every message that holds the proposal, so they take a phase.
const MAX_SEPARATOR_BYTES: usize = 4_000;

/// One region at the true point.
struct Part<'a, T> {
    fronts: Vec<&'a Front<T>>,
    /// The depth of its zone.
    depth: usize,
    level: f64,
    bounds: Bounds,
}

/// What the answers' magnitudes are known to be.
struct Magnitudes {
    /// Lower bounds on the smallest and on the largest.
    smallest: f64,
    largest: f64,
}

impl<T: Real> LinearSolve<T> {
    /// Eliminates the corrections in `region` from `values`, and adds its columns at `coordinates`.
    fn add_region(
        &self,
        mesh: &Mesh,
        values: &mut [T],
        (region, payload): (ZoneId, &Payload),
        coordinates: &[f64],
    ) -> Option<Part<'_, T>> {
        let fronts = self.list_fronts(mesh, Some(region))?;
        let factors = &fronts.first()?.factors;
        let rows = &factors.rows[factors.pivot_count..];
        let CondensedRegion { columns, level, bounds } =
            CondensedRegion::decode_payload(payload, rows.len())?;
        (columns.len() <= 1 + coordinates.len()).then_some(())?;
        eliminate_fronts(&fronts, values);
        for (index, row) in rows.iter().enumerate() {
            let slopes =
                columns.iter().skip(1).zip(coordinates).map(|(column, factor)| factor * column[index]);
            let term = (columns.first()?[index] + slopes.sum::<f64>()) * self.system.get_row_scale(*row);
            values[*row as usize] = values[*row as usize] + term.into();
        }
        Some(Part { depth: get_depth(mesh, region), fronts, level, bounds })
    }

    /// Bounds the answers from the `solution` above the regions, the `eliminated` corrections and each region's deviations.
    fn bound_answers(
        &self,
        upper: &[&Front<T>],
        parts: &[Part<'_, T>],
        eliminated: &[T],
        solution: &[T],
    ) -> Magnitudes {
        let mut magnitudes = Magnitudes { smallest: f64::MAX, largest: 0.0 };
        let mut add_answers = |fronts: &[&Front<T>], values: &[T], [low, high]: [f64; 2]| {
            for row in list_pivot_columns(fronts).filter(|row| self.system.is_answer_row(*row as u32)) {
                let (value, margin) =
                    (values[row].to_f64(), ESTIMATE_MARGIN * get_max_magnitude([low, high]));
                let magnitude = ((value + low).max(-value - high) - margin).max(0.0);
                magnitudes.smallest = magnitudes.smallest.min(magnitude);
                magnitudes.largest = magnitudes.largest.max(magnitude);
            }
        };
        add_answers(upper, solution, [0.0; 2]);
        for Part { fronts, level, bounds, .. } in parts {
            let mut differences = Vec::from_iter(solution.iter().map(|value| *value - (*level).into()));
            substitute_fronts(fronts, eliminated, &mut differences);
            add_answers(fronts, &differences, [level - bounds.deviation, level + bounds.deviation]);
        }
        magnitudes
    }

    /// Returns `None` unless every region has condensed its rows, with the factor that the round's cycle has.
    pub(super) fn solve_separators(
        &self,
        context: &Context<'_>,
        regions: &[Option<(&Payload, &Payload)>],
        upstream: &Resolution,
    ) -> Option<(Verdict, State)> {
        let (mesh, system, gains) = (context.mesh, &*self.system, &self.direct.gains);
        let scale = system.compute_varying_scale(context);
        (scale == system.compute_varying_scale(&Context { cycle: None, ..*context })).then_some(())?;
        self.direct.factors.load_fronts(mesh, &|_| true).ok()?;
        let mut values = vec![T::default(); system.get_row_count()];
        let (mut solution, mut correction_error, mut correction) = (values.clone(), 0.0_f64, 0.0_f64);
        for (node, value) in &upstream.corrections {
            for row in system.get_device_rows(*node) {
                let term = system.compute_term(*row, Default::default(), scale, *value);
                values[*row as usize] = (term.value * system.get_row_scale(*row)).into();
                correction_error = correction_error.max(term.absolute_error);
                correction = correction.max(term.value.abs());
            }
        }
        let mut parts = Vec::new();
        for ((region, payloads), coordinates) in
            mesh.get_regions().iter().zip(regions).zip(&upstream.coordinates)
        {
            parts.push(self.add_region(mesh, &mut values, (*region, (*payloads)?.1), coordinates)?);
        }
        let upper = self.list_fronts(mesh, None)?;
        eliminate_fronts(&upper, &mut values);
        substitute_fronts(&upper, &values, &mut solution);
        let separators = Vec::from_iter(list_pivot_columns(&upper).map(|row| solution[row].to_f64()));

        let find_largest = |select: &dyn Fn(&Part<'_, T>) -> f64| get_max_magnitude(parts.iter().map(select));
        let norm = find_largest(&|part| part.fronts[0].subtree_norm * part.fronts[0].extension_norm.max(1.0));
        // It bounds the sum of the solutions of all columns, each of which is rounded on its own.
        let largest_sum = norm * get_max_magnitude(separators.iter().copied())
            + find_largest(&|part| part.bounds.largest_value)
            + (2.0 + norm) * gains.input * (correction + find_largest(&|part| part.bounds.input_change));
        let input_error = gains.input
            * (scale.abs() * upstream.absolute_error
                + correction_error
                + find_largest(&|part| part.bounds.input_error));
        let rounding_error = gains.rounding * largest_sum;
        let local_error = Magnitude::round_up(LOCAL_INPUT_RATIO * input_error + rounding_error);
        let local_gain = if system.is_m_matrix() { 1.0 } else { 1.0 + norm };
        // Returns the effect of an error of `get_error` in each condensed element.
        let propagate_error = |get_error: &dyn Fn(&Part<'_, T>) -> f64| {
            let errors = (0..get_level_count(mesh)).map(|depth| {
                gains.levels[depth][1]
                    * find_largest(&|part| if part.depth == depth { get_error(part) } else { 0.0 })
            });
            BOUND_MARGIN * norm * errors.sum::<f64>()
        };
        let boundary_error = propagate_error(&|part| part.bounds.boundary_error);
        let solve_error = boundary_error
            + BOUND_MARGIN * (norm * (input_error + rounding_error) + local_gain * local_error.to_value());

        let Magnitudes { smallest, largest } = self.bound_answers(&upper, &parts, &values, &solution);
        let (tolerance, rounding_limit) = (mesh.get_policy().tolerance, ROUNDING_LIMIT * largest);
        // By the next round, the answers may move by as much as they differ.
        let next_error =
            (COEFFICIENT_SHARE * self.get_rounding_share(mesh) * tolerance * (2.0 * smallest - largest))
                .max(rounding_limit / 2.0);
        let next_precision = next_error / propagate_error(&|_| ROUNDED_COLUMN_COUNT);
        let mut state = State { next_precision: Some(Magnitude::round_down(next_precision)), solution: None };
        let budget = tolerance * (smallest - solve_error);
        // The errors of time steps add up, and a phase has a smaller one.
        let is_accumulated = system.has_storage() && mesh.get_policy().has_timed_state();
        if is_accumulated
            && solve_error > MAX_STEP_ERROR_RATIO * self.get_rounding_share(mesh) * tolerance * largest
        {
            return Some((Verdict::Miss, state));
        }
        let max_error = if solve_error <= SOLVE_SHARE * budget {
            SEPARATOR_SHARE * self.get_rounding_share(mesh) * budget
        } else if boundary_error <= rounding_limit
            && solve_error <= FLOOR_SHARE * tolerance * RELATIVE_FLOOR * largest
        {
            // An answer may be close to 0. The floor excuses rounding, but no digit that is dropped above its level.
            rounding_limit
        } else {
            return Some((Verdict::Miss, state));
        };
        let (count, separators) = (separators.len(), encode_answers(separators, max_error / norm));
        if separators.get_byte_count() > MAX_SEPARATOR_BYTES {
            return Some((Verdict::Miss, state));
        }
        let absolute_error = solve_error + norm * decode_answers(&separators, count)?.1;
        state.solution = Some((local_error, separators));
        Some((Verdict::Hit(build_short_result(Accuracy { absolute_error, largest_value: largest })), state))
    }
}
