//! A noise map from street microphones: one reducer and two processors.

mod loudness;
mod smoothing;
mod spectrum;

use nexmoor::manifest::StageSpec;
use nexmoor::stage::{Processor, Reducer, Settings};
use nexmoor::{Mesh, Registry};

/// Returns the built-in processors, `loudness`, `smoothing` and `spectrum`.
pub fn build_registry() -> Registry {
    let mut registry = nexmoor::build_registry();
    registry.register("loudness", |mesh: &Mesh, spec: &StageSpec| {
        let mut settings = Settings::new(mesh, spec);
        let level = settings.require("level", Settings::get_scalar_operand)?;
        settings.refuse_unknown_keys()?;
        Ok(loudness::Loudness { level }.into_algorithm(spec))
    });
    registry.register("smoothing", |mesh: &Mesh, spec: &StageSpec| {
        let mut settings = Settings::new(mesh, spec);
        let level = settings.require("level", Settings::get_scalar_operand)?;
        let fallback = settings.require("fallback", Settings::get_scalar_operand)?;
        smoothing::Smoothing { level, fallback }.into_algorithm(settings)
    });
    registry.register("spectrum", |mesh: &Mesh, spec: &StageSpec| {
        let mut settings = Settings::new(mesh, spec);
        let bands = settings.require("bands", Settings::get_operand)?;
        spectrum::Spectrum { bands }.into_algorithm(settings)
    });
    registry
}
