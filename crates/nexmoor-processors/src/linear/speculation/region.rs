//! A region's two passes: it condenses its rows before the decision, and solves them afterwards.

use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::stage::{Bounded, Context, Expansion, Member, Payload, StageError};
use nexmoor_core::{Reason, ZoneId};

use super::condensed::{Bounds, CondensedRegion, round_level};
use super::{COEFFICIENT_SHARE, Precision};
use crate::linear::answers::decode_answers;
use crate::linear::direct::factors::{eliminate_fronts, list_pivot_columns, substitute_fronts};
use crate::linear::encoding::{Magnitude, get_max_magnitude};
use crate::linear::real::Real;
use crate::linear::solver::LinearSolve;
use crate::linear::system::get_depth;
use crate::linear::varying::check_value_count;

/// Without a precision in the guess, a region whose answers may be near 0 keeps this one, relative to its largest element.
const FULL_PRECISION: f64 = 8e-15;
/// A region can predict its answers if a boundary of ones raises them by less than this on average.
const MAX_MEAN_RESPONSE: f64 = 0.25;
/// It then allows for answers elsewhere that are smaller by this factor.
const OTHER_REGION_RATIO: f64 = 8.0;

impl<T: Real> LinearSolve<T> {
    pub(super) fn condense_region(
        &self,
        context: &Context<'_>,
        precision: Precision,
        (region, members): (ZoneId, &[Member<'_>]),
        expansion: &Expansion,
    ) -> Option<Payload> {
        let (mesh, system, fronts) =
            (context.mesh, &*self.system, self.list_fronts(context.mesh, Some(region))?);
        let (factors, nodes) = (&fronts.first()?.factors, mesh.get_zone_nodes(region));
        nodes.iter().all(|node| check_value_count(mesh, system, *node, 1).is_ok()).then_some(())?;
        let (zeros, scale) =
            (vec![T::default(); system.get_row_count()], system.compute_varying_scale(context));
        // By row, over all columns: the input's error, its change, and the solution's change.
        let (mut sums, mut columns, mut center) = (vec![[0.0; 3]; zeros.len()], Vec::new(), Vec::new());
        for index in 0..expansion.iter().map(Vec::len).fold(1, usize::max) {
            let (mut values, mut solution, is_slope) = (zeros.clone(), zeros.clone(), f64::from(index > 0));
            for (member, coefficients) in members.iter().zip(expansion) {
                for (row, fixed) in
                    system.get_device_rows(member.node).iter().zip(system.list_fixed_terms(member))
                {
                    let constant = if index == 0 { fixed } else { Bounded::default() };
                    let term = system.compute_term(
                        *row,
                        constant,
                        scale,
                        coefficients.get(index).copied().unwrap_or_default(),
                    );
                    values[*row as usize] = (term.value * system.get_row_scale(*row)).into();
                    sums[*row as usize][0] +=
                        term.absolute_error + 4.0 * f64::EPSILON * (term.value.abs() + constant.value.abs());
                    sums[*row as usize][1] += is_slope * term.value.abs();
                }
            }
            eliminate_fronts(&fronts, &mut values);
            substitute_fronts(&fronts, &values, &mut solution);
            let boundary = factors.rows[factors.pivot_count..].iter();
            columns.push(Vec::from_iter(
                boundary.map(|row| values[*row as usize].to_f64() / system.get_row_scale(*row)),
            ));
            list_pivot_columns(&fronts)
                .for_each(|row| sums[row][2] += is_slope * solution[row].get_magnitude());
            if index == 0 {
                center = Vec::from_iter(solution.into_iter().map(T::to_f64));
            }
        }
        let mut responses = zeros.clone();
        factors.columns[factors.pivot_count..].iter().for_each(|row| responses[*row as usize] = 1.0.into());
        substitute_fronts(&fronts, &zeros, &mut responses);
        // With `level` on the boundary, a row differs from it by its center value less `level` times its weight.
        let answers = || list_pivot_columns(&fronts).filter(|row| system.is_answer_row(*row as u32));
        let get_weight = |row: usize| 1.0 - responses[row].to_f64();
        let sum_answers = |get_term: &dyn Fn(usize) -> f64| answers().map(get_term).sum::<f64>();
        let level = round_level(
            sum_answers(&|row| center[row] * get_weight(row))
                / sum_answers(&|row| get_weight(row) * get_weight(row)),
        );
        let [input_error, input_change] =
            [0, 1].map(|index| get_max_magnitude(sums.iter().map(|sums| sums[index])));
        let deviation = get_max_magnitude(
            answers().map(|row| (center[row] - level * get_weight(row)).abs() + sums[row][2]),
        );
        let largest_value = get_max_magnitude(center.iter().copied());
        let is_predictable = sum_answers(&|row| responses[row].get_magnitude() - MAX_MEAN_RESPONSE) < 0.0;
        let smallest = if is_predictable { (level.abs() - deviation) / OTHER_REGION_RATIO } else { 0.0 };
        let gain = self.direct.gains.levels[get_depth(mesh, region)][1];
        let own_precision =
            (COEFFICIENT_SHARE * self.get_rounding_share(mesh) * mesh.get_policy().tolerance * smallest
                / gain)
                .max(FULL_PRECISION * get_max_magnitude(columns[0].iter().copied()));
        let bounds = Bounds { input_error, input_change, largest_value, deviation, boundary_error: 0.0 };
        CondensedRegion { columns, level, bounds }
            .encode_payload(precision.map_or(own_precision, Magnitude::to_value))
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
