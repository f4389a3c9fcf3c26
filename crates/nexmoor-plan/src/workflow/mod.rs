//! Workflows, from Rust or from TOML. Both go through [`WorkflowBuilder`], which holds all structural checks.

mod builder;
mod document;
mod lines;
mod options;
mod system;

use std::sync::Arc;

use nexmoor_core::manifest::{Setting, SparseMatrix, Workflow};

pub(crate) use self::builder::check_parameter_names;
pub use self::builder::{StageBuilder, WorkflowBuilder, WorkflowError};
pub(crate) use self::document::{BALANCE_OVERRIDE_PREFIX, BALANCE_STAGE, FileReference, parse_document};
pub use self::lines::WorkflowLines;
pub use self::options::parse_duration;
pub use self::system::DerivedFile;
pub(crate) use self::system::SystemReader;
use self::system::WellsReference;
use crate::PlanError;

/// The built-in irrigation workflow, as the text of a workflow.toml.
pub const IRRIGATION_WORKFLOW: &str = include_str!("irrigation.toml");

/// Parses the text of a workflow.toml that names no files.
pub fn parse_workflow(text: &str) -> Result<Workflow, PlanError> {
    let error = PlanError::new("a workflow that names a file must be read from a directory");
    let document = parse_document(text, Some("workflow.toml".as_ref()), "", &[], &|_, _| Err(error.clone()))?;
    let names_file = (document.systems.values()).any(|files| {
        files.constant.is_some() || !matches!(files.wells, None | Some(WellsReference::Flag(false)))
    });
    if names_file { Err(error) } else { Ok(document.workflow) }
}

/// Returns the built-in irrigation workflow for an aquifer that is in memory. `overrides` are as in
/// [`Deployment::read_directory`](crate::Deployment::read_directory).
pub fn build_irrigation_workflow(
    aquifer: SparseMatrix,
    recharge: &[f64],
    overrides: &[(String, String)],
) -> Result<Workflow, PlanError> {
    let aquifer = Arc::new(aquifer);
    let load_file = |_: &str, reference| match reference {
        FileReference::Matrix { .. } => Ok(Setting::Matrix(aquifer.clone())),
        FileReference::Vector { .. } => Ok(Setting::Vector(recharge.into())),
    };
    let mut document = parse_document("", None, IRRIGATION_WORKFLOW, overrides, &load_file)?;
    for stage in
        document.workflow.stages.iter_mut().filter(|stage| document.systems.contains_key(&stage.name))
    {
        stage.settings.entry("constant".into()).or_insert_with(|| Setting::Vector(recharge.into()));
    }
    Ok(document.workflow)
}

/// Splits a command line's `KEY=VALUE` override.
pub fn parse_override(text: &str) -> Result<(String, String), PlanError> {
    let (key, value) = text.split_once('=').ok_or_else(|| PlanError::new("expected KEY=VALUE"))?;
    Ok((key.trim().into(), value.trim().into()))
}
