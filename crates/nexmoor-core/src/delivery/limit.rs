//! The largest share that a device's input allows under the workflow.

use alloc::vec::Vec;

use crate::manifest::{Setting, StageSpec};
use crate::stage::{Member, Settings};
use crate::{Mesh, NodeId};

/// The built-in processors whose value describes the whole fleet. Any other may compute it from the device's own input.
const STATISTIC_PROCESSORS: [&str; 10] =
    ["sum", "mean", "variance", "min", "max", "count", "and", "or", "quantile", "trimmed_mean"];

/// Returns whether the setting `key` of `spec` names an upstream stage that has one of [`STATISTIC_PROCESSORS`].
fn is_statistic(mesh: &Mesh, spec: &StageSpec, key: &str) -> bool {
    let Some(Setting::Text(name)) = spec.settings.get(key) else { return false };
    let stages = &mesh.get_manifest().workflow.stages;
    let mut upstream_stages = spec.upstream.iter().filter_map(|index| stages.get(usize::from(*index)));
    upstream_stages
        .any(|stage| stage.name == *name && STATISTIC_PROCESSORS.contains(&stage.processor.as_str()))
}

/// Returns the largest share that the allocation stage `spec` can give `member`. It is `None` if the stage's `maximum`, or
/// without one its `demand`, is unset or needs an upstream value that `member` lacks and that may depend on its input.
pub(crate) fn compute_share_limit(mesh: &Mesh, spec: &StageSpec, member: &Member<'_>) -> Option<f64> {
    let read_setting =
        |key| Some(Settings::new(mesh, spec).get_scalar_operand(key).ok()??.read_scalar(member).ok()?.value);
    // The round has already limited the share by its own statistics.
    let read_limit = |key| read_setting(key).or(is_statistic(mesh, spec, key).then_some(f64::INFINITY));
    let demand = read_limit("demand").map(|demand| demand.max(read_setting("minimum").unwrap_or(0.0)));
    if spec.settings.contains_key("maximum") {
        return Some(read_limit("maximum")?.min(demand.unwrap_or(f64::INFINITY)));
    }
    demand
}

/// Returns the `maximum` of the allocation stage `spec` that `input` states for `node`, and the highest one that the manifest
/// allows any input to state.
pub(crate) fn read_maximums(
    mesh: &Mesh,
    spec: &StageSpec,
    node: NodeId,
    input: Option<&[f64]>,
) -> [Option<f64>; 2] {
    let manifest = mesh.get_manifest();
    let mut limits = Vec::from_iter(manifest.workflow.inputs.iter().map(|field| field.maximum));
    for (index, maximum) in &manifest.devices[node.to_index()].input_maximums {
        limits.get_mut(usize::from(*index)).into_iter().for_each(|limit| *limit = limit.min(*maximum));
    }
    [input, Some(&limits)].map(|values| {
        let operand = Settings::new(mesh, spec).get_scalar_operand("maximum").ok()??;
        Some(operand.read_scalar(&Member::new(node, values)).ok()?.value).filter(|value| *value > 0.0)
    })
}
