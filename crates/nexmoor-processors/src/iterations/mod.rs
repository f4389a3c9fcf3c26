//! Iterations between radio neighbors, each a [`Processor`](nexmoor_core::stage::Processor).
//!
//! Every check here reads only signed inputs and the frozen candidate, so its bound holds whatever the iteration
//! did. A corrupt device can keep one of these stages from settling, but cannot make it settle on a wrong value.

mod admm;
mod cola;
mod mean;
mod mixing;
mod power;
mod regression;
mod tracking;

use alloc::vec::Vec;

use nexmoor_core::Mesh;
use nexmoor_core::stage::{Member, Operand, Registry, SettingError, Settings, StageError};

pub use self::mean::build_mean;
use crate::samples::check_element_count;

/// Keeps the longest message under 800 bytes.
const MAX_DIMENSION: usize = 32;

pub(crate) fn register(registry: &mut Registry) {
    registry.register("admm", admm::AdmmFactory);
    registry.register("gradient_tracking", tracking::TrackingFactory);
    registry.register("cola", cola::build_cola);
    registry.register("power_method", power::build_power_method);
}

/// Returns a bound on the rounding error of a check's sum, relative to the sum of its terms' magnitudes. It
/// covers the additions from any term to the root, and 16 roundings in the term itself.
fn get_rounding_factor(mesh: &Mesh) -> f64 {
    let zones = &mesh.get_manifest().zones;
    let mut addition_counts = alloc::vec![0; zones.len()];
    for (index, zone) in zones.iter().enumerate().rev() {
        let deepest = zone.children.iter().map(|child| addition_counts[child.to_index()]).max();
        addition_counts[index] = deepest.unwrap_or(0) + zone.children.len() + zone.members.len();
    }
    (addition_counts[0] + 16) as f64 * f64::EPSILON / 2.0
}

/// Input fields and constants. Their number is known when planning, and they carry no upstream error.
struct Fields {
    operand: Operand,
    limits: Vec<(f64, f64)>,
}

impl Fields {
    fn from_setting(
        settings: &mut Settings<'_>,
        key: &'static str,
        max_count: usize,
    ) -> Result<Self, SettingError> {
        let operand = settings.require(key, Settings::get_operand)?;
        check_element_count(settings, key, &operand, max_count)?;
        Self::from_operand(settings, key, operand)
    }

    fn from_operand(settings: &Settings<'_>, key: &str, operand: Operand) -> Result<Self, SettingError> {
        let limits = (operand.get_limits()).ok_or_else(|| {
            settings.build_error(key, "found an upstream stage; expected input fields or numbers")
        })?;
        Ok(Self { operand, limits })
    }

    /// Returns the values at `member`, or `None` if it is not a contributor.
    fn read_values(&self, member: &Member<'_>) -> Result<Option<Vec<f64>>, StageError> {
        let elements = member.input.map(|_| self.operand.read_vector(member)).transpose()?;
        Ok(elements.map(|elements| elements.iter().map(|element| element.value).collect()))
    }
}

fn compute_dot(first: &[f64], second: &[f64]) -> f64 {
    first.iter().zip(second).map(|(first, second)| first * second).sum()
}

/// Returns the Euclidean norm, without underflow.
fn compute_norm(vector: &[f64]) -> f64 {
    vector.iter().fold(0.0, |norm, element| libm::hypot(norm, *element))
}

/// Returns the largest absolute difference of two elements.
fn compute_distance(first: &[f64], second: &[f64]) -> f64 {
    first.iter().zip(second).fold(0.0, |largest, (first, second)| (first - second).abs().max(largest))
}

/// Adds `scale * term` to `total`.
fn add_scaled(total: &mut [f64], scale: f64, term: &[f64]) {
    total.iter_mut().zip(term).for_each(|(total, term)| *total += scale * term);
}

fn scale_vector(scale: f64, vector: &[f64]) -> Vec<f64> {
    vector.iter().map(|element| scale * element).collect()
}
