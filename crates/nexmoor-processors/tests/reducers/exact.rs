//! Exact rational arithmetic, against which every error bound is checked.

use nexmoor_core::stage::Estimate;
use num::{BigRational, Signed, ToPrimitive, Zero};

pub type Exact = BigRational;

pub fn to_exact(value: f64) -> Exact {
    Exact::from_float(value).unwrap()
}

/// Asserts that both error bounds of every estimate hold, and returns the largest relative bound.
pub fn check_bounds<'a>(
    pairs: impl Iterator<Item = (&'a Estimate, &'a [Exact])> + Clone,
    label: &str,
) -> f64 {
    let largest =
        pairs.clone().flat_map(|(_, exact)| exact).map(Signed::abs).max().unwrap_or_else(Exact::zero);
    let floor = largest.to_f64().unwrap() / 1000.0;
    let mut largest_bound = 0.0f64;
    for (index, (estimate, exact)) in pairs.enumerate() {
        assert_eq!(estimate.values.len(), exact.len(), "{label}");
        for (value, exact) in estimate.values.iter().zip(exact) {
            let error = (to_exact(*value) - exact).abs();
            let (rounded_error, rounded_exact) = (error.to_f64().unwrap(), exact.to_f64().unwrap());
            let allowed_error = estimate.relative_error * rounded_exact.abs().max(floor) * (1.0 + 1e-12);
            assert!(
                error <= to_exact(estimate.absolute_error)
                    && (rounded_error <= allowed_error || estimate.relative_error == f64::MAX),
                "{label}, device {index}: {estimate:?} is {rounded_error:e} from {rounded_exact}"
            );
        }
        largest_bound = largest_bound.max(estimate.relative_error);
    }
    largest_bound
}

/// share = clamp(intercept + slope * level, lower, upper), with a positive slope.
#[derive(Clone)]
pub struct Response {
    pub intercept: Exact,
    pub slope: Exact,
    pub lower: Exact,
    pub upper: Exact,
}

impl Response {
    pub fn compute_share(&self, level: &Exact) -> Exact {
        (&self.intercept + &self.slope * level).clamp(self.lower.clone(), self.upper.clone())
    }
}

/// Returns the level at which the shares add up to `quota`, or the nearest limit, by sorting the breakpoints.
pub fn find_level(responses: &[Response], quota: &Exact) -> Exact {
    let compute_total =
        |level: &Exact| responses.iter().map(|response| response.compute_share(level)).sum::<Exact>();
    let breakpoints = responses.iter().flat_map(|response| {
        [&response.lower, &response.upper].map(|limit| (limit - &response.intercept) / &response.slope)
    });
    let mut breakpoints: Vec<Exact> = breakpoints.collect();
    breakpoints.sort();
    breakpoints.dedup();
    let index = breakpoints.partition_point(|t| compute_total(t) < *quota);
    if index == 0 || index == breakpoints.len() {
        return breakpoints[index.saturating_sub(1)].clone();
    }
    let (low, high) = (&breakpoints[index - 1], &breakpoints[index]);
    let (low_total, high_total) = (compute_total(low), compute_total(high));
    low + (high - low) * (quota - &low_total) / (high_total - &low_total)
}
