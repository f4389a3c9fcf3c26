//! Turns a bound on the absolute error of the whole solution into the relative error of single values.

use nexmoor_core::Mesh;
use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{MAGNITUDE_FLOOR, ROUNDING_LIMIT, compute_target_error};

use super::encoding::get_max_magnitude;
use super::storage::{STORAGE_KEY, get_step_error_share};

/// A value that rounding leaves without a relative bound has its error measured against this fraction of the solution's
/// largest element.
pub(super) const RELATIVE_FLOOR: f64 = MAGNITUDE_FLOOR;

/// How far the Jacobi methods iterate. It follows from the workflow, so a plan does not store it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct IterationTarget {
    /// The relative error to reach.
    pub error: f64,
    /// The fraction of the largest element that `error` refers to if the solution may have an element near 0.
    pub floor: f64,
}

impl IterationTarget {
    pub fn new(mesh: &Mesh, spec: &StageSpec) -> Self {
        if mesh.get_policy().has_legacy_numerics() {
            return Self { error: mesh.get_policy().tolerance, floor: RELATIVE_FLOOR };
        }
        let step_share = if spec.settings.contains_key(STORAGE_KEY) {
            get_step_error_share(mesh.get_policy())
        } else {
            1.0
        };
        let error = compute_target_error(mesh, spec).min(step_share * mesh.get_policy().tolerance);
        Self { error, floor: RELATIVE_FLOOR.min(ROUNDING_LIMIT / error) }
    }
}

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
    fn get_denominator(&self, value: f64, floor_fraction: f64) -> f64 {
        let floor = floor_fraction * (self.largest_value - self.absolute_error);
        (value.abs() - self.absolute_error).max(floor).max(0.0)
    }

    /// Returns a bound on the error of an element that was computed as `value`, relative to the larger of the element
    /// and `floor_fraction` times the largest one.
    pub fn get_relative_error(&self, value: f64, floor_fraction: f64) -> f64 {
        if self.absolute_error == 0.0 {
            return 0.0;
        }
        (self.absolute_error / self.get_denominator(value, floor_fraction)).min(f64::MAX)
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
    pub fn compute_slack(self, values: &[f64], tolerance: f64, floor_fraction: f64) -> f64 {
        let smallest = values.iter().fold(f64::INFINITY, |smallest, value| smallest.min(value.abs()));
        tolerance * self.include_values(values).get_denominator(smallest, floor_fraction)
            - self.absolute_error
    }
}
