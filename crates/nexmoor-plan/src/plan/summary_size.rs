//! Refuses a workflow whose pre-aggregations do not fit into one region's summary, since no round could be decided.

use std::sync::Arc;

use nexmoor_core::stage::{Algorithm, Context, Member};
use nexmoor_core::{Mesh, NodeId};

use crate::PlanError;

/// The most bytes of all pre-aggregations together. An item has at most 256,000, with its certificate and membership.
const MAX_SURVEY_BYTES: usize = 250_000;

/// Returns the size of the pre-aggregation of `stage` over two sample inputs, if it has one.
fn measure_survey_bytes(mesh: &Mesh, stage: &dyn Algorithm) -> Option<usize> {
    let survey = stage.get_survey()?;
    let context = Context { mesh, parameters: &[], contributor_count: 0, inactive: &[], cycle: None };
    let compute_term = |sample: f64| {
        let fields = mesh.get_manifest().workflow.inputs.iter();
        let values = Vec::from_iter(fields.map(|field| sample.max(field.minimum).min(field.maximum)));
        survey.map(&context, &Member { node: NodeId(0), input: Some(&values), upstream: Vec::new() }).ok()
    };
    let terms = [compute_term(1.0 / 3.0)?, compute_term(2.0 / 3.0)?];
    Some(survey.merge(&context, &terms.each_ref()).ok()?.get_byte_count())
}

pub(super) fn check_summary_size(mesh: &Mesh, stages: &[Arc<dyn Algorithm>]) -> Result<(), PlanError> {
    let byte_count: usize = stages.iter().filter_map(|stage| measure_survey_bytes(mesh, &**stage)).sum();
    if byte_count > MAX_SURVEY_BYTES {
        return Err(PlanError::new(format!(
            "the stages without an upstream stage aggregate {byte_count} bytes together; the limit is {MAX_SURVEY_BYTES}. \
             Use fewer such stages, or shorter inputs"
        )));
    }
    Ok(())
}
