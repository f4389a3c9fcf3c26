//! Turns a bound on the absolute error of the whole solution into the relative error of single values.

use super::encoding::get_max_magnitude;

/// A value's error is relative to the larger of itself and this fraction of the solution's largest element.
pub(super) const RELATIVE_FLOOR: f64 = 1e-3;

/// What a phase proved about the computed solution.
#[derive(Clone, Copy, Debug)]
pub(super) struct Accuracy {
    /// An upper bound on the error of every element.
    pub absolute_error: f64,
    /// The largest exact element is at least this, less `absolute_error`.
    pub largest_value: f64,
}

impl Accuracy {
    /// Returns a lower bound on what the error of an element that was computed as `value` is relative to.
    fn get_denominator(&self, value: f64) -> f64 {
        let floor = RELATIVE_FLOOR * (self.largest_value - self.absolute_error);
        (value.abs() - self.absolute_error).max(floor).max(0.0)
    }

    /// Returns a bound on the relative error of an element that was computed as `value`.
    pub fn get_relative_error(&self, value: f64) -> f64 {
        if self.absolute_error == 0.0 {
            return 0.0;
        }
        (self.absolute_error / self.get_denominator(value)).min(f64::MAX)
    }

    /// Raises `largest_value` to the largest of the computed elements `values`.
    pub fn include_values(self, values: &[f64]) -> Self {
        Self { largest_value: self.largest_value.max(get_max_magnitude(values.iter().copied())), ..self }
    }

    /// Returns the accuracy after every element has changed by at most `error`.
    pub fn add_error(self, error: f64) -> Self {
        match error == 0.0 {
            true => self,
            false => Self { absolute_error: (self.absolute_error + error).next_up(), ..self },
        }
    }

    /// Returns the further error that all of `values` can take within `tolerance`. It is negative if one misses it.
    pub fn compute_slack(self, values: &[f64], tolerance: f64) -> f64 {
        let smallest = values.iter().fold(f64::INFINITY, |smallest, value| smallest.min(value.abs()));
        tolerance * self.include_values(values).get_denominator(smallest) - self.absolute_error
    }
}
