//! Refuses a workflow whose pre-aggregations do not fit into one region's summary, since no round could be decided.

use std::sync::Arc;

use nexmoor_core::stage::{Algorithm, Context, Member};
use nexmoor_core::wire::MAX_CONTENT_BYTES;
use nexmoor_core::{Mesh, NodeId};

use crate::PlanError;

/// The largest distance of a sample from the value within a field's limits that is closest to 0.
const SAMPLE_RANGE: f64 = 1e6;

/// Returns an input of `node` whose fields are spread over their limits, and use all digits.
pub(super) fn create_sample_input(mesh: &Mesh, node: NodeId) -> Vec<f64> {
    let mut generator = blake3::Hasher::new().update(&node.0.to_le_bytes()).finalize_xof();
    let fields = mesh.get_manifest().workflow.inputs.iter();
    Vec::from_iter(fields.map(|field| {
        let mut bytes = [0; 8];
        generator.fill(&mut bytes);
        let fraction = u64::from_le_bytes(bytes) as f64 / u64::MAX as f64;
        let low = field.minimum.max(field.maximum.min(0.0) - SAMPLE_RANGE);
        let high = field.maximum.min(low.max(0.0) + SAMPLE_RANGE);
        (low + fraction * (high - low)).min(high)
    }))
}

/// Returns the size of the pre-aggregation of `stage` over `inputs`, if it has one.
fn measure_survey_bytes(mesh: &Mesh, stage: &dyn Algorithm, inputs: &[(NodeId, Vec<f64>)]) -> Option<usize> {
    let survey = stage.get_survey()?;
    let context = Context::for_survey(mesh);
    let terms = Vec::from_iter(
        inputs
            .iter()
            .filter_map(|(node, values)| survey.map(&context, &Member::new(*node, Some(values))).ok()),
    );
    terms.first()?;
    Some(survey.merge(&context, &Vec::from_iter(&terms)).ok()?.get_byte_count())
}

pub(super) fn check_summary_size(mesh: &Mesh, stages: &[Arc<dyn Algorithm>]) -> Result<(), PlanError> {
    // A term can grow with the number of contributors, so the largest region has the largest summary.
    let regions = mesh.get_regions().iter().map(|region| mesh.get_zone_nodes(*region));
    let nodes = regions.max_by_key(|nodes| nodes.len()).unwrap_or_default();
    let inputs = Vec::from_iter(nodes.iter().map(|node| (*node, create_sample_input(mesh, *node))));
    let byte_count: usize =
        stages.iter().filter_map(|stage| measure_survey_bytes(mesh, &**stage, &inputs)).sum();
    if byte_count > MAX_CONTENT_BYTES {
        return Err(PlanError::new(format!(
            "the stages without an upstream stage aggregate {byte_count} bytes together; the limit is {MAX_CONTENT_BYTES}. \
             Use fewer such stages, or shorter inputs"
        )));
    }
    Ok(())
}
