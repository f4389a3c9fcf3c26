//! The problem that ADMM and gradient tracking solve: minimize over x the sum, over the contributors, of
//! ridge / 2 * |x|^2 plus, for each of their samples, weight * loss(features . x, target).
//!
//! The mean cost is `ridge`-strongly convex, so |x - optimum| <= |mean gradient at x| / ridge for any x.

use alloc::format;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::Mesh;
use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{Candidate, Context, Member, Residual, SettingError, Settings, StageError};

use super::{
    Fields, add_scaled, compute_distance, compute_dot, compute_norm, get_rounding_factor, scale_vector,
};
use crate::samples::{SampleOperands, read_sample_operands};

/// Bounds the time of a proximal step. With a default penalty or step size, it ends after a few dozen passes.
const MAX_PASS_COUNT: usize = 5000;

#[derive(Clone, Copy)]
enum Loss {
    /// (prediction - target)^2 / 2.
    Squared,
    /// ln(1 + exp(prediction)) - target * prediction, for a target from 0 to 1.
    Logistic,
    /// Squared up to this absolute difference, and linear beyond it.
    Huber(f64),
}

impl Loss {
    fn compute_slope(self, prediction: f64, target: f64) -> f64 {
        match self {
            Self::Squared => prediction - target,
            Self::Logistic => 1.0 / (1.0 + libm::exp(-prediction)) - target,
            Self::Huber(threshold) => (prediction - target).clamp(-threshold, threshold),
        }
    }

    fn get_max_curvature(self) -> f64 {
        if matches!(self, Self::Logistic) { 0.25 } else { 1.0 }
    }
}

struct Sample {
    features: Vec<f64>,
    target: f64,
    weight: f64,
}

/// One device's term of the cost. It is zero at a device without an input.
pub(super) struct Cost {
    loss: Loss,
    samples: Vec<Sample>,
    ridge: f64,
}

impl Cost {
    /// Returns the derivative of the sample's weighted loss with respect to its prediction.
    fn compute_slope(&self, sample: &Sample, point: &[f64]) -> f64 {
        sample.weight * self.loss.compute_slope(compute_dot(&sample.features, point), sample.target)
    }

    fn get_sample_curvature(&self, sample: &Sample) -> f64 {
        sample.weight * self.loss.get_max_curvature() * compute_dot(&sample.features, &sample.features)
    }

    pub fn compute_gradient(&self, point: &[f64]) -> Vec<f64> {
        let mut gradient = scale_vector(self.ridge, point);
        for sample in &self.samples {
            add_scaled(&mut gradient, self.compute_slope(sample, point), &sample.features);
        }
        gradient
    }

    /// Returns a Lipschitz constant of the gradient.
    fn get_max_curvature(&self) -> f64 {
        self.samples.iter().map(|sample| self.get_sample_curvature(sample)).sum::<f64>() + self.ridge
    }

    /// Returns the magnitude that the rounding error of the gradient at `point` scales with.
    fn compute_gradient_magnitude(&self, point: &[f64]) -> f64 {
        let slope_offset = f64::from(matches!(self.loss, Loss::Logistic));
        let terms = (self.samples.iter()).map(|sample| {
            sample.weight * (sample.target.abs() + slope_offset) * compute_norm(&sample.features)
        });
        self.get_max_curvature() * compute_norm(point) + terms.sum::<f64>()
    }

    /// Returns the x that minimizes cost(x) + penalty / 2 * |x|^2 - linear . x.
    pub fn minimize_proximal(&self, penalty: f64, linear: &[f64]) -> Vec<f64> {
        let inverse = 1.0 / (penalty + self.ridge).max(f64::MIN_POSITIVE);
        let mut point = scale_vector(inverse, linear);
        let resolution =
            f64::EPSILON * (compute_norm(&point) + inverse * self.compute_gradient_magnitude(&point));
        // The minimizer is inverse * (linear - sum of slope * features), with each slope taken at the minimizer. This
        // is coordinate ascent on those slopes, and the largest curvature gives a step that never overshoots.
        let mut slopes = vec![0.0; self.samples.len()];
        for _ in 0..MAX_PASS_COUNT {
            let previous = point.clone();
            for (sample, slope) in self.samples.iter().zip(&mut slopes) {
                let damping = 1.0 + inverse * self.get_sample_curvature(sample);
                let step = (self.compute_slope(sample, &point) - *slope) / damping;
                *slope += step;
                add_scaled(&mut point, -inverse * step, &sample.features);
            }
            if compute_distance(&previous, &point) <= resolution {
                break;
            }
        }
        point
    }
}

struct SampleFields {
    features: Fields,
    target: Fields,
    weight: Fields,
}

/// The settings that define the problem.
pub(super) struct Regression {
    /// Not empty.
    samples: Vec<SampleFields>,
    loss: Loss,
    ridge: f64,
}

impl Regression {
    pub fn from_settings(settings: &mut Settings<'_>) -> Result<Self, SettingError> {
        let mut samples = Vec::new();
        for SampleOperands { features, target, weight } in read_sample_operands(settings)? {
            samples.push(SampleFields {
                features: Fields::from_operand(settings, "features", features)?,
                target: Fields::from_operand(settings, "target", target)?,
                weight: Fields::from_operand(settings, "weight", weight)?,
            });
        }
        let mut target_limits = samples.iter().flat_map(|sample| &sample.target.limits);
        let ridge = settings.require("ridge", Settings::get_positive_number)?;
        let losses = [("squared", Loss::Squared), ("logistic", Loss::Logistic), ("huber", Loss::Huber(0.0))];
        let loss = match settings.get_choice("loss", &losses)?.unwrap_or(Loss::Squared) {
            Loss::Huber(_) => {
                Loss::Huber(settings.require("huber_threshold", Settings::get_positive_number)?)
            }
            Loss::Logistic if target_limits.any(|(low, high)| *low < 0.0 || *high > 1.0) => {
                return Err(settings.build_error("target", "the logistic loss needs limits within 0 to 1"));
            }
            loss => loss,
        };
        Ok(Self { samples, loss, ridge })
    }

    /// Refuses a stage that leaves `tuning_key` to a default which does not exist, since [`Self::get_curvature_limit`] is
    /// infinite. Only the planner calls it, so that a stored manifest with such a stage still runs its other stages.
    pub fn check_default_tuning(mesh: &Mesh, spec: &StageSpec, tuning_key: &str) -> Result<(), SettingError> {
        let problem = Self::from_settings(&mut Settings::new(mesh, spec))?;
        if spec.settings.contains_key(tuning_key) || problem.get_curvature_limit().is_finite() {
            return Ok(());
        }
        let message = format!(
            "the default {tuning_key} follows from the limits of features and weight, which are not finite; give each input \
             that they read a minimum and a maximum, or set {tuning_key}"
        );
        Err(SettingError::new(spec, "features", message))
    }

    pub fn get_dimension(&self) -> usize {
        self.samples[0].features.limits.len()
    }

    /// Returns the largest [`Cost::get_max_curvature`] of any valid input.
    pub fn get_curvature_limit(&self) -> f64 {
        let get_magnitude = |(low, high): &(f64, f64)| low.abs().max(high.abs());
        let samples = self.samples.iter().map(|fields| Sample {
            features: fields.features.limits.iter().map(get_magnitude).collect(),
            target: 0.0,
            weight: get_magnitude(&fields.weight.limits[0]),
        });
        Cost { loss: self.loss, samples: samples.collect(), ridge: self.ridge }.get_max_curvature()
    }

    pub fn read_cost(&self, member: &Member<'_>) -> Result<Cost, StageError> {
        let mut samples = Vec::new();
        for SampleFields { features, target, weight } in &self.samples {
            if let (Some(features), Some(target), Some(weight)) =
                (features.read_values(member)?, target.read_values(member)?, weight.read_values(member)?)
            {
                samples.push(Sample { features, target: target[0], weight: weight[0] });
            }
        }
        Ok(Cost { loss: self.loss, samples, ridge: member.input.map_or(0.0, |_| self.ridge) })
    }

    /// Returns the gradient at the candidate, followed by the magnitude that its rounding error scales with.
    pub fn check(&self, candidate: &Candidate<'_>) -> Result<Residual, StageError> {
        let cost = self.read_cost(candidate.member)?;
        let mut sums = cost.compute_gradient(candidate.value);
        sums.push(cost.compute_gradient_magnitude(candidate.value));
        Ok(Residual { sums, maximums: Vec::new() })
    }

    pub fn get_error_bound(&self, context: &Context<'_>, total: &Residual) -> f64 {
        let Some((magnitude, gradient)) = total.sums.split_last() else { return f64::INFINITY };
        let operation_count = self.get_dimension() + self.samples.len();
        let rounding_factor = get_rounding_factor(context.mesh) + operation_count as f64 * f64::EPSILON;
        (compute_norm(gradient) + rounding_factor * magnitude)
            / (self.ridge * f64::from(context.contributor_count))
    }
}
