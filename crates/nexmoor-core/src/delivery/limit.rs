//! The largest share that a device's input allows under the workflow.

use crate::manifest::StageSpec;
use crate::stage::{Member, Settings};
use crate::{Mesh, NodeId};

/// Returns the largest share that the allocation stage `spec` can give `node` for `input`, or `None` if that depends on
/// an upstream stage or on settings of a custom processor.
pub(crate) fn compute_share_limit(mesh: &Mesh, spec: &StageSpec, node: NodeId, input: &[f64]) -> Option<f64> {
    let member = Member { node, input: Some(input), upstream: Default::default() };
    let read_setting =
        |key| Some(Settings::new(mesh, spec).get_scalar_operand(key).ok()??.read_scalar(&member).ok()?.value);
    if spec.settings.contains_key("maximum") {
        return read_setting("maximum");
    }
    let minimum = if spec.settings.contains_key("minimum") { read_setting("minimum")? } else { 0.0 };
    Some(read_setting("demand")?.max(minimum))
}
