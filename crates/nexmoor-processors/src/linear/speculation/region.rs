//! A region's two passes: it condenses its rows before the decision, and solves them afterwards.

use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::stage::{Bounded, Context, Expansion, Member, Payload, StageError};
use nexmoor_core::{Reason, ZoneId};
use serde::{Deserialize, Serialize};

use super::Precision;
use crate::linear::answers::{decode_answers, encode_answers};
use crate::linear::direct::factors::{eliminate_fronts, list_pivot_columns, substitute_fronts};
use crate::linear::encoding::{Magnitude, get_max_magnitude};
use crate::linear::real::Real;
use crate::linear::solver::LinearSolve;
use crate::linear::varying::check_value_count;

/// Before a round has shown what the answers need, coefficients keep this precision, relative to the largest.
const FIRST_PRECISION: f64 = 2e-14;

/// The right-hand side at the center of the box, or one of its slopes.
#[derive(Serialize, Deserialize)]
pub(super) struct Column {
    /// The column condensed onto the boundary, without row scaling.
    pub boundary: Payload,
    /// The largest error and the largest element of the column.
    pub input_error: Magnitude,
    pub largest_input: Magnitude,
    /// The largest element of its solution with a boundary of zeros.
    pub largest_value: Magnitude,
}

#[derive(Serialize, Deserialize)]
pub(super) struct CondensedRegion {
    pub columns: Vec<Column>,
    /// A typical value of the region, and the extremes of the answers' differences from it, if the boundary has that value.
    pub level: f32,
    pub deviations: [f32; 2],
}

impl<T: Real> LinearSolve<T> {
    pub(super) fn condense_region(
        &self,
        context: &Context<'_>,
        precision: Precision,
        region: ZoneId,
        expansion: &Expansion,
    ) -> Option<CondensedRegion> {
        let (mesh, system, fronts) =
            (context.mesh, &*self.system, self.list_fronts(context.mesh, Some(region))?);
        let (factors, nodes) = (&fronts.first()?.factors, mesh.get_zone_nodes(region));
        nodes.iter().all(|node| check_value_count(mesh, system, *node, 1).is_ok()).then_some(())?;
        let (zeros, scale) =
            (vec![T::default(); system.get_row_count()], system.compute_varying_scale(context));
        let interior = list_pivot_columns(&fronts);
        let (mut columns, mut center, mut max_error) =
            (Vec::new(), Vec::new(), precision.map(Magnitude::to_value));
        for index in 0..expansion.iter().map(Vec::len).fold(1, usize::max) {
            let (mut values, mut input_error, mut largest_input) = (zeros.clone(), 0.0_f64, 0.0_f64);
            for (node, coefficients) in nodes.iter().zip(expansion) {
                for row in system.get_device_rows(*node) {
                    let constant = if index == 0 { system.get_constant(*row) } else { 0.0 };
                    let coefficient = coefficients.get(index).copied().unwrap_or_default();
                    let term = system.compute_term(*row, constant, scale, coefficient);
                    values[*row as usize] = (term.value * system.get_row_scale(*row)).into();
                    input_error = input_error.max(term.absolute_error);
                    largest_input = largest_input.max(term.value.abs()).max(constant.abs());
                }
            }
            eliminate_fronts(&fronts, &mut values);
            let boundary = factors.rows[factors.pivot_count..].iter();
            let boundary = Vec::from_iter(
                boundary.map(|row| values[*row as usize].to_f64() / system.get_row_scale(*row)),
            );
            let max_error =
                *max_error.get_or_insert(FIRST_PRECISION * get_max_magnitude(boundary.iter().copied()));
            let mut solution = zeros.clone();
            substitute_fronts(&fronts, &values, &mut solution);
            let largest_value = get_max_magnitude(interior.clone().map(|row| solution[row].to_f64()));
            let [input_error, largest_input, largest_value] =
                [input_error, largest_input, largest_value].map(Magnitude::round_up);
            columns.push(Column {
                boundary: encode_answers(boundary, max_error),
                input_error,
                largest_input,
                largest_value,
            });
            if index == 0 {
                center = solution;
            }
        }
        let mut responses = zeros.clone();
        factors.columns[factors.pivot_count..].iter().for_each(|row| responses[*row as usize] = 1.0.into());
        substitute_fronts(&fronts, &zeros, &mut responses);
        let answers = interior.filter(|row| system.is_answer_row(*row as u32));
        // With `level` on the boundary, a row differs from it by its first element less `level` times its second.
        let answers =
            Vec::from_iter(answers.map(|row| [center[row].to_f64(), 1.0 - responses[row].to_f64()]));
        let [product, square] =
            [0, 1].map(|index| answers.iter().map(|pair| pair[index] * pair[1]).sum::<f64>());
        let level = Some((product / square) as f32).filter(|level| level.is_finite()).unwrap_or(0.0);
        let deviations = answers.iter().map(|[value, weight]| (value - f64::from(level) * weight) as f32);
        let deviations = [f32::min, f32::max].map(|select| deviations.clone().reduce(select).unwrap_or(0.0));
        Some(CondensedRegion { columns, level, deviations })
    }

    /// Returns the solution at the rows of `region`, given that above the regions. The decided error bound allows for
    /// `max_error` from the region's own inputs and rounding.
    pub(super) fn solve_region(
        &self,
        context: &Context<'_>,
        region: ZoneId,
        members: &[Member<'_>],
        separators: &Payload,
        max_error: f64,
    ) -> Result<Vec<T>, StageError> {
        const MALFORMED: &str = "the separators' values do not match the fronts";
        let (mesh, system, gains) = (context.mesh, &*self.system, &self.direct.gains);
        let (upper, fronts) =
            self.list_fronts(mesh, None).zip(self.list_fronts(mesh, Some(region))).ok_or(MALFORMED)?;
        let rows = list_pivot_columns(&upper);
        let (known, _) = decode_answers(separators, rows.clone().count()).ok_or(MALFORMED)?;
        let mut solution = vec![T::default(); system.get_row_count()];
        let (mut values, mut input_error) = (solution.clone(), 0.0_f64);
        rows.zip(known).for_each(|(row, value)| solution[row] = value.into());
        for member in members {
            let terms = system.read_device_terms(context, member)?;
            for (row, Bounded { value, absolute_error }) in
                system.get_device_rows(member.node).iter().zip(terms)
            {
                values[*row as usize] = (value * system.get_row_scale(*row)).into();
                input_error = input_error.max(absolute_error);
            }
        }
        eliminate_fronts(&fronts, &mut values);
        substitute_fronts(&fronts, &values, &mut solution);
        let largest = get_max_magnitude(solution.iter().map(|value| value.to_f64()));
        match gains.input * input_error + gains.rounding * largest <= max_error {
            true => Ok(solution),
            false => {
                Err(StageError::new(Reason::NotConverged, "the upstream error exceeds the decided bound"))
            }
        }
    }
}
