//! The elements that a stage holds before its first binding round.

use alloc::format;
use alloc::vec::Vec;

use super::{Elements, RegionState, Series};
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::manifest::{Setting, StageSpec};
use crate::stage::{Algorithm, SettingError, Settings};
use crate::wire::StateStatus;
use crate::{Mesh, NodeId, Round, ZoneId};

/// Returns the elements of a stage whose state is its `values` at `node`. They follow the device's name, so they outlast
/// its hardware.
pub(crate) fn label_values(mesh: &Mesh, node: NodeId, values: &[f64]) -> Elements {
    let name = mesh.get_manifest().devices[node.to_index()].name.as_str();
    let first_key = Digest::compute("state of a device", name).to_short();
    (0..).map(|index| first_key.wrapping_add(index)).zip(values.iter().copied()).collect()
}

/// Returns the initial elements of the stage `spec` at `node`.
pub fn list_initial_elements(
    mesh: &Mesh,
    (spec, algorithm): (&StageSpec, &dyn Algorithm),
    node: NodeId,
) -> Result<Elements, SettingError> {
    if let Some(stage) = algorithm.get_state() {
        return Ok(stage
            .list_elements(mesh, node)
            .iter()
            .map(|element| (element.key, element.initial))
            .collect());
    }
    let mut settings = Settings::new(mesh, spec);
    let refuse = |message| Err(SettingError::new(spec, StageSpec::INITIAL_KEY, message));
    let values = match (settings.get_setting(StageSpec::INITIAL_KEY), mesh.get_node_count()) {
        (None, _) => {
            return refuse(
                "a stage lists this one in previous, so it needs a value for the first cycle: a number, a list of \
                 numbers, or a vector file with one number for each device"
                    .into(),
            );
        }
        (Some(Setting::Vector(values)), count) if values.len() != count => {
            return refuse(format!("found {} values; expected {count}, one for each device", values.len()));
        }
        (Some(Setting::Vector(values)), _) => [values[node.to_index()]].into(),
        _ => settings.require(StageSpec::INITIAL_KEY, Settings::get_vector)?,
    };
    if values.is_empty() || !values.iter().all(|value| value.is_finite()) {
        return refuse("expected at least one number, and only finite ones".into());
    }
    Ok(label_values(mesh, node, &values))
}

/// Returns the [`StateHistory::layout_hash`](crate::manifest::StateHistory::layout_hash) of a stage.
pub fn compute_layout_hash(mesh: &Mesh, stage: (&StageSpec, &dyn Algorithm)) -> Result<u64, SettingError> {
    let describe_device = |node: &NodeId| {
        let keys = Vec::from_iter(list_initial_elements(mesh, stage, *node)?.into_iter().map(|(key, _)| key));
        Ok((mesh.get_manifest().devices[node.to_index()].get_key_prefix(), keys))
    };
    let describe_region =
        |region: &ZoneId| mesh.get_zone_nodes(*region).iter().map(describe_device).collect();
    let regions: Vec<Vec<_>> = mesh.get_regions().iter().map(describe_region).collect::<Result<_, _>>()?;
    Ok(Digest::compute("state layout", &regions).to_short() >> 16)
}

/// Returns the initial state of the stage at `stage_index` in `region`.
pub(super) fn create_series(environment: &Environment, stage_index: usize, region: ZoneId) -> Series {
    let (mesh, algorithm) = (&*environment.mesh, &*environment.stages[stage_index]);
    let spec = &mesh.get_manifest().workflow.stages[stage_index];
    let nodes = mesh.get_zone_nodes(region).iter();
    match nodes.map(|node| list_initial_elements(mesh, (spec, algorithm), *node)).collect() {
        Ok(devices) => Series::new(spec, StateStatus::Initial, devices),
        // The planner refuses such a stage.
        Err(_) => Series::new(spec, StateStatus::Lost, Vec::new()),
    }
}

pub(crate) fn create_state(environment: &Environment, region: ZoneId) -> RegionState {
    let stages = environment.mesh.get_manifest().workflow.list_state_histories();
    let series = stages.map(|(stage_index, _)| create_series(environment, stage_index, region));
    RegionState { round: Round(0), series: series.collect() }
}
