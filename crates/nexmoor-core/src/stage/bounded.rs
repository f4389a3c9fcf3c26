//! Real numbers with error bounds, and the relative error that decides whether an answer is settled.

use super::Estimate;

/// An element that cancellation leaves without a relative bound within the tolerance has its error measured against
/// this fraction of the stage's largest element.
pub const MAGNITUDE_FLOOR: f64 = 1e-3;
/// The error, per unit of the largest element, below which the check of an iteration mostly measures rounding.
pub const ROUNDING_LIMIT: f64 = 1e-12;
/// The smallest error, in the same unit, that such a check can prove for a well-conditioned problem.
const MIN_PROVABLE_ERROR: f64 = 1e-14;
/// The default and largest [`Policy::tolerance`](crate::manifest::Policy::tolerance).
const MAX_TOLERANCE: f64 = 1e-6;

/// A real number with a bound on its distance from the exact one.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Bounded {
    /// The value.
    pub value: f64,
    /// A bound on |`value` - exact|.
    pub absolute_error: f64,
}

impl From<f64> for Bounded {
    fn from(value: f64) -> Self {
        Self { value, absolute_error: 0.0 }
    }
}

impl Bounded {
    fn get_finite_error(&self) -> f64 {
        // `f64::min` also replaces NaN.
        self.absolute_error.min(f64::MAX)
    }

    /// Returns a lower bound on |exact|. It is negative if the exact value may be 0.
    fn get_min_magnitude(&self) -> f64 {
        self.value.abs() - self.get_finite_error()
    }

    /// Returns a bound on |`value` - exact| / max(|exact|, `floor`). An unbounded error becomes `f64::MAX`.
    pub(super) fn compute_relative_error(&self, floor: f64) -> f64 {
        if self.get_finite_error() <= 0.0 {
            return 0.0;
        }
        let ratio = self.get_finite_error() / self.get_min_magnitude().max(floor);
        (ratio * (1.0 + 4.0 * f64::EPSILON)).min(f64::MAX)
    }

    /// Returns the factor by which an iteration must still reduce the error, given that this is its smallest element.
    /// At 1 or less, every element is within `tolerance` of itself, or rounding precludes a proof of that.
    pub fn compute_error_excess(&self, largest_magnitude: f64, tolerance: f64) -> f64 {
        let is_provable = tolerance * self.get_min_magnitude() >= MIN_PROVABLE_ERROR * largest_magnitude;
        if is_provable || self.absolute_error == 0.0 {
            self.compute_relative_error(0.0) / tolerance
        } else {
            self.absolute_error / (ROUNDING_LIMIT * largest_magnitude)
        }
    }
}

impl Estimate {
    /// Returns the estimate of a stage whose value is `elements` at every device.
    pub fn from_elements(elements: &[Bounded], method: &'static str) -> Self {
        Self::from_local_elements(elements, 0.0, method)
    }

    /// Returns the estimate at one device. `largest_magnitude` is a lower bound on the stage's largest |exact| at
    /// any device. An unbounded error becomes `f64::MAX`.
    pub fn from_local_elements(elements: &[Bounded], largest_magnitude: f64, method: &'static str) -> Self {
        Self::from_elements_with_tolerance(elements, largest_magnitude, MAX_TOLERANCE, method)
    }

    /// As [`Self::from_local_elements`], for a workflow with any `tolerance`. [`MAGNITUDE_FLOOR`] applies only to the
    /// elements whose relative error exceeds that.
    pub fn from_elements_with_tolerance(
        elements: &[Bounded],
        largest_magnitude: f64,
        tolerance: f64,
        method: &'static str,
    ) -> Self {
        let magnitudes = elements.iter().map(Bounded::get_min_magnitude);
        let floor = MAGNITUDE_FLOOR * magnitudes.fold(largest_magnitude.max(0.0), f64::max);
        let relative_errors = elements.iter().map(|element| match element.compute_relative_error(0.0) {
            // The quotient has underflowed.
            error if error < f64::MIN_POSITIVE && element.absolute_error > 0.0 => f64::MIN_POSITIVE,
            error if error <= tolerance => error,
            _ => element.compute_relative_error(floor),
        });
        Self {
            values: elements.iter().map(|element| element.value).collect(),
            absolute_error: elements.iter().map(Bounded::get_finite_error).fold(0.0, f64::max),
            relative_error: relative_errors.fold(0.0, f64::max),
            method,
        }
    }
}
