//! Maps the processor names of a workflow to algorithms.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::Algorithm;
use crate::Mesh;
use crate::manifest::StageSpec;

/// Why a stage cannot be built.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("stage {stage}, setting {key}: {message}")]
pub struct SettingError {
    /// The stage's name.
    pub stage: String,
    /// The setting at fault.
    pub key: String,
    /// The cause.
    pub message: String,
}

impl SettingError {
    /// Returns an error about the setting `key` of `spec`.
    pub fn new(spec: &StageSpec, key: &str, message: impl Into<String>) -> Self {
        Self { stage: spec.name.clone(), key: key.into(), message: message.into() }
    }
}

/// A processor's own prediction for one round of a stage.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct StageCost {
    /// The time from the stage's start until the slowest device has its answer; if it iterates, beyond that of one phase.
    pub time_s: f64,
    /// The bytes that a device sends on average, besides those of every phase.
    pub sent_bytes: f64,
    /// Whether the stage iterates or takes a further phase, which adds this cost to that of an ordinary round.
    pub is_iterative: bool,
}

/// What the planner learns when it prepares a stage.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Preparation {
    /// Lines for the report.
    pub notes: Vec<String>,
    /// The cost of the chosen method, unless the stage is an ordinary phase or has a [`Forecast`](super::Forecast).
    pub cost: Option<StageCost>,
}

/// Builds a stage's algorithm from its settings.
pub trait Factory: Send + Sync {
    /// Runs once, in the planner. It may add derived settings to `spec`, and returns lines for the report.
    fn prepare(&self, _mesh: &Mesh, _spec: &mut StageSpec) -> Result<Vec<String>, SettingError> {
        Ok(Vec::new())
    }

    /// Like [`Self::prepare`], for a processor that also predicts its cost. The planner calls only this method.
    fn prepare_with_cost(&self, mesh: &Mesh, spec: &mut StageSpec) -> Result<Preparation, SettingError> {
        Ok(Preparation { notes: self.prepare(mesh, spec)?, cost: None })
    }

    /// Runs in the planner, to validate the settings, and in every agent.
    fn build(&self, mesh: &Mesh, spec: &StageSpec) -> Result<Arc<dyn Algorithm>, SettingError>;
}

impl<F: Fn(&Mesh, &StageSpec) -> Result<Arc<dyn Algorithm>, SettingError> + Send + Sync> Factory for F {
    fn build(&self, mesh: &Mesh, spec: &StageSpec) -> Result<Arc<dyn Algorithm>, SettingError> {
        self(mesh, spec)
    }
}

/// The processors that a program offers.
#[derive(Clone, Default)]
pub struct Registry {
    factories: BTreeMap<String, Arc<dyn Factory>>,
}

impl Registry {
    /// Adds a processor, replacing any of the same name.
    pub fn register(&mut self, name: &str, factory: impl Factory + 'static) {
        self.factories.insert(name.into(), Arc::new(factory));
    }

    /// Returns the factory for the processor of `spec`.
    pub fn get_factory(&self, spec: &StageSpec) -> Result<&Arc<dyn Factory>, SettingError> {
        self.factories.get(&spec.processor).ok_or_else(|| {
            let names = self.factories.keys().map(String::as_str).collect::<Vec<_>>().join(", ");
            SettingError::new(
                spec,
                "processor",
                format!(
                    "unknown processor {}; expected one of {names}. For a custom processor, run the program that \
                     registers it",
                    spec.processor
                ),
            )
        })
    }

    /// Builds the algorithm of every stage of the workflow.
    pub fn build_stages(&self, mesh: &Mesh) -> Result<Arc<[Arc<dyn Algorithm>]>, SettingError> {
        mesh.get_manifest()
            .workflow
            .stages
            .iter()
            .map(|spec| self.get_factory(spec)?.build(mesh, spec))
            .collect()
    }
}
