//! Weighted sums, means and variances, element by element.

use alloc::vec::Vec;
use core::ops::Add;

use nexmoor_core::Mesh;
use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{Member, Operand, Settings, StageError};

use super::Ball;
use super::statistic::{
    BuildResult, Statistic, Weight, check_total_weight, merge_elements, read_elements, require_field,
};

#[derive(Clone, Copy, PartialEq)]
enum Divisor {
    One,
    /// Input collection counts the contributors, so an unweighted mean sends nothing but its sums.
    ContributorCount,
    /// The total weight is the last element of the term.
    TotalWeight,
}

struct ScaledSum {
    field: Operand,
    weight: Weight,
    divisor: Divisor,
}

fn build_scaled_sum(mut settings: Settings<'_>, divisor: Divisor) -> BuildResult {
    let field = require_field(&mut settings)?;
    ScaledSum { field, weight: Weight::from_settings(&mut settings)?, divisor }.into_algorithm(settings)
}

pub(super) fn build_sum(mesh: &Mesh, spec: &StageSpec) -> BuildResult {
    build_scaled_sum(Settings::new(mesh, spec), Divisor::One)
}

pub(super) fn build_mean(mesh: &Mesh, spec: &StageSpec) -> BuildResult {
    let mut settings = Settings::new(mesh, spec);
    // Gossip computes the candidate between neighbors only. It is off because it takes minutes where a
    // pre-aggregation takes no extra phase. Turn it on to compare methods on a small mesh. See
    // journal/decisions/mesh-wide-sums.md.
    let methods = [("certified", false), ("push_sum", true), ("push_flow", true)];
    if settings.get_choice("method", &methods)?.unwrap_or(false) {
        return crate::iterations::build_mean(mesh, spec);
    }
    let is_weighted = spec.settings.contains_key("weight");
    build_scaled_sum(settings, if is_weighted { Divisor::TotalWeight } else { Divisor::ContributorCount })
}

impl Statistic for ScaledSum {
    type Term = Vec<Ball>;

    fn map(&self, member: &Member<'_>) -> Result<Vec<Ball>, StageError> {
        let weight = self.weight.read_weight(member)?;
        let products = read_elements(&self.field, member)?.into_iter().map(|element| weight * element);
        Ok(products.chain((self.divisor == Divisor::TotalWeight).then_some(weight)).collect())
    }

    fn merge(&self, left: Vec<Ball>, right: Vec<Ball>) -> Result<Vec<Ball>, StageError> {
        merge_elements(left, right, Add::add)
    }

    fn finish(&self, contributor_count: u32, mut sums: Vec<Ball>) -> Result<Vec<Ball>, StageError> {
        let divisor = match self.divisor {
            Divisor::One => return Ok(sums),
            Divisor::ContributorCount => f64::from(contributor_count).into(),
            Divisor::TotalWeight => check_total_weight(sums.pop().unwrap_or_default())?,
        };
        Ok(sums.into_iter().map(|sum| sum / divisor).collect())
    }
}

/// Merges means and sums of squared deviations, in which nothing cancels: equal values give exactly 0.
struct Variance {
    field: Operand,
    weight: Weight,
    is_sample: bool,
}

pub(super) fn build_variance(mesh: &Mesh, spec: &StageSpec) -> BuildResult {
    let mut settings = Settings::new(mesh, spec);
    let field = require_field(&mut settings)?;
    let weight = Weight::from_settings(&mut settings)?;
    Variance { field, weight, is_sample: settings.get_flag("sample")?.unwrap_or(false) }
        .into_algorithm(settings)
}

impl Statistic for Variance {
    /// The total weight, and each element's mean and weighted sum of squared deviations.
    type Term = (Ball, Vec<(Ball, Ball)>);

    fn map(&self, member: &Member<'_>) -> Result<Self::Term, StageError> {
        let elements = read_elements(&self.field, member)?.into_iter().map(|element| (element, Ball::ZERO));
        Ok((self.weight.read_weight(member)?, elements.collect()))
    }

    fn merge(&self, left: Self::Term, right: Self::Term) -> Result<Self::Term, StageError> {
        if left.0 == Ball::ZERO || right.0 == Ball::ZERO {
            return Ok(if left.0 == Ball::ZERO { right } else { left });
        }
        let weight = left.0 + right.0;
        // Two weights that may both be 0 can be in any proportion.
        let fraction = if weight.is_positive() { right.0 / weight } else { Ball::from_interval(0.0, 1.0) };
        let elements =
            merge_elements(left.1, right.1, |(left_mean, left_squares), (right_mean, right_squares)| {
                let difference = right_mean - left_mean;
                // The mean is a convex combination, so the larger radius covers both.
                let (start, end) = (left_mean.get_midpoint(), right_mean.get_midpoint());
                let mean = (start + (end - start) * fraction)
                    .widen_by(left_mean.get_radius().max(right_mean.get_radius()));
                (mean, left_squares + right_squares + difference * difference * left.0 * fraction)
            });
        Ok((weight, elements?))
    }

    fn finish(&self, _: u32, (weight, elements): Self::Term) -> Result<Vec<Ball>, StageError> {
        let divisor = check_total_weight(weight)? - if self.is_sample { Ball::ONE } else { Ball::ZERO };
        if !divisor.is_positive() {
            return Err("a sample variance needs a total weight above 1".into());
        }
        Ok(elements.into_iter().map(|(_, squares)| squares / divisor).collect())
    }
}
