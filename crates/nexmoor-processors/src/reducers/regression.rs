//! Weighted least squares and ridge regression, by the normal equations.
//!
//! The normal equations square the condition number, which the 32 digits of a [`Ball`] absorb up to about 1e11.

use alloc::format;
use alloc::vec::Vec;
use core::ops::Add;

use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{Member, Operand, Settings, StageError};
use nexmoor_core::{Mesh, Reason};

use super::Ball;
use super::statistic::{BuildResult, Statistic, Weight, merge_elements, read_elements};
use crate::samples::{MAX_FEATURE_COUNT, SampleOperands, read_sample_operands};

struct Sample {
    features: Operand,
    target: Operand,
    weight: Weight,
}

/// The lower triangle of X'WX by rows, and X'Wy.
type NormalEquations = (Vec<Ball>, Vec<Ball>);

struct LeastSquares {
    /// Not empty.
    samples: Vec<Sample>,
    ridge: f64,
    has_intercept: bool,
    has_legacy_numerics: bool,
    /// Whether a failure is certified with the reason that answers state, as from `numerics_version` 2 on.
    certifies_answer_reason: bool,
}

pub(super) fn build_least_squares(mesh: &Mesh, spec: &StageSpec) -> BuildResult {
    let mut settings = Settings::new(mesh, spec);
    let to_sample =
        |SampleOperands { features, target, weight }| Sample { features, target, weight: Weight(weight) };
    LeastSquares {
        samples: read_sample_operands(&mut settings)?.into_iter().map(to_sample).collect(),
        ridge: settings.get_number_in("ridge", 0.0..=f64::INFINITY)?.unwrap_or(0.0),
        has_intercept: settings.get_flag("intercept")?.unwrap_or(false),
        has_legacy_numerics: mesh.get_policy().has_legacy_numerics(),
        certifies_answer_reason: mesh.get_policy().numerics_version >= 2,
    }
    .into_algorithm(settings)
}

/// Inverts a symmetric positive definite matrix by Gauss-Jordan elimination, which needs no pivoting for it.
/// `convert_entry` is applied to the entries after each pivot.
fn invert_matrix(
    mut matrix: Vec<Vec<Ball>>,
    convert_entry: fn(Ball) -> Ball,
) -> Result<Vec<Vec<Ball>>, StageError> {
    for index in 0..matrix.len() {
        let pivot = core::mem::replace(&mut matrix[index][index], Ball::ONE);
        if !pivot.is_positive() {
            let message = format!(
                "column {index} (from 0) of the features is a linear combination of the earlier ones over the \
                 contributors; remove it or raise ridge"
            );
            return Err(StageError::new(Reason::Infeasible, message));
        }
        let pivot_row: Vec<Ball> = matrix[index].iter().map(|entry| *entry / pivot).collect();
        for row in &mut matrix {
            let factor = core::mem::take(&mut row[index]);
            row.iter_mut().zip(&pivot_row).for_each(|(entry, term)| *entry = *entry - factor * *term);
        }
        matrix[index] = pivot_row;
        matrix.iter_mut().flatten().for_each(|entry| *entry = convert_entry(*entry));
    }
    Ok(matrix)
}

fn multiply_matrix(matrix: &[Vec<Ball>], vector: &[Ball]) -> Vec<Ball> {
    matrix.iter().map(|row| row.iter().zip(vector).map(|(entry, element)| *entry * *element).sum()).collect()
}

/// Returns an approximate solution, and `inverse` times its residual.
fn compute_correction(
    matrix: &[Vec<Ball>],
    inverse: &[Vec<Ball>],
    right_side: &[Ball],
) -> Result<[Vec<Ball>; 2], StageError> {
    let guess = multiply_matrix(inverse, right_side).into_iter().map(|element| element.get_value().into());
    let guess: Vec<Ball> = guess.collect();
    let residual =
        merge_elements(right_side.to_vec(), multiply_matrix(matrix, &guess), |left, right| left - right)?;
    Ok([guess, multiply_matrix(inverse, &residual)])
}

/// Solves with an approximate inverse X, whose error does not grow with each pivot as the radii of an exact one do.
///
/// With R = I - X A, the error e of a guess with the residual r is X r + R e. Returns `None` unless R is a contraction in
/// the maximum norm that scales each unknown by its diagonal entry, which proves that A is nonsingular.
fn solve_with_approximate_inverse(matrix: &[Vec<Ball>], right_side: &[Ball]) -> Option<Vec<Ball>> {
    let inverse = invert_matrix(matrix.to_vec(), Ball::get_midpoint).ok()?;
    let diagonal = matrix.iter().enumerate().map(|(index, row)| row[index].get_max_magnitude());
    let scales: Vec<Ball> = diagonal.map(|entry| libm::sqrt(entry).into()).collect();
    // Each row of |R| times the reciprocal scales. A is symmetric, so a row of X A is A times that row of X.
    let row_sums = inverse.iter().enumerate().map(|(row, entries)| {
        let products = multiply_matrix(matrix, entries).into_iter().zip(&scales).enumerate();
        let terms = products.map(|(column, (product, scale))| {
            Ball::from((Ball::from(f64::from(row == column)) - product).get_max_magnitude()) / *scale
        });
        terms.sum()
    });
    let row_sums: Vec<Ball> = row_sums.collect();
    let compute_norm = |vector: &[Ball]| {
        let magnitudes =
            vector.iter().zip(&scales).map(|(element, scale)| (*element * *scale).get_max_magnitude());
        magnitudes.fold(0.0, f64::max)
    };
    let margin = Some(Ball::ONE - compute_norm(&row_sums).into()).filter(|margin| margin.is_positive())?;
    let [guess, correction] = compute_correction(matrix, &inverse, right_side).ok()?;
    let error_norm = Ball::from(compute_norm(&correction)) / margin;
    let elements = guess.into_iter().zip(correction).zip(row_sums);
    Some(
        elements
            .map(|((guess, correction), sum)| {
                (guess + correction).widen_by((sum * error_norm).get_max_magnitude())
            })
            .collect(),
    )
}

impl LeastSquares {
    fn map_sample(&self, sample: &Sample, member: &Member<'_>) -> Result<NormalEquations, StageError> {
        let mut features = read_elements(&sample.features, member)?;
        if features.len() > MAX_FEATURE_COUNT {
            let message =
                format!("features has {} elements; the limit is {MAX_FEATURE_COUNT}", features.len());
            return Err(StageError::new(Reason::ProcessorError, message));
        }
        features.extend(self.has_intercept.then_some(Ball::ONE));
        let (weight, target) =
            (sample.weight.read_weight(member)?, Ball::from(sample.target.read_scalar(member)?));
        let (mut triangle, mut right_side) = (Vec::new(), Vec::new());
        for (row, feature) in features.iter().enumerate() {
            let weighted = weight * *feature;
            triangle.extend(features[..=row].iter().map(|other| weighted * *other));
            right_side.push(weighted * target);
        }
        Ok((triangle, right_side))
    }
}

impl Statistic for LeastSquares {
    type Term = NormalEquations;

    fn map(&self, member: &Member<'_>) -> Result<Self::Term, StageError> {
        let first = self.map_sample(&self.samples[0], member)?;
        self.samples[1..]
            .iter()
            .try_fold(first, |total, sample| self.merge(total, self.map_sample(sample, member)?))
    }

    fn merge(&self, left: Self::Term, right: Self::Term) -> Result<Self::Term, StageError> {
        Ok((merge_elements(left.0, right.0, Add::add)?, merge_elements(left.1, right.1, Add::add)?))
    }

    fn finish(&self, _: u32, (triangle, right_side): Self::Term) -> Result<Vec<Ball>, StageError> {
        let size = right_side.len();
        if triangle.len() != size * (size + 1) / 2 {
            return Err("the normal equations have inconsistent sizes".into());
        }
        let get_entry = |row: usize, column: usize| {
            let is_penalized = row == column && !(self.has_intercept && row + 1 == size);
            let (row, column) = (row.max(column), row.min(column));
            triangle[row * (row + 1) / 2 + column] + Ball::from(if is_penalized { self.ridge } else { 0.0 })
        };
        let matrix: Vec<Vec<Ball>> =
            (0..size).map(|row| (0..size).map(|column| get_entry(row, column)).collect()).collect();
        if !self.has_legacy_numerics
            && let Some(solution) = solve_with_approximate_inverse(&matrix, &right_side)
        {
            return Ok(solution);
        }
        // Elimination on balls names the dependent column. It overestimates the radius of the inverse, which barely
        // counts when applied to a residual.
        let inverse = invert_matrix(matrix.clone(), |entry| entry).map_err(|mut error| {
            if self.certifies_answer_reason {
                error.reason = self.get_answer_reason(error.reason);
            }
            error
        })?;
        let [guess, correction] = compute_correction(&matrix, &inverse, &right_side)?;
        merge_elements(guess, correction, Add::add)
    }

    /// With `ridge` > 0, dependent features have a solution, and only its error is unbounded.
    fn get_answer_reason(&self, certified_reason: Reason) -> Reason {
        match certified_reason {
            Reason::Infeasible if self.ridge > 0.0 => Reason::NotConverged,
            reason => reason,
        }
    }
}
