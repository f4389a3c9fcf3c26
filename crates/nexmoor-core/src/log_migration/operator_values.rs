//! Carries the operator's values over a log migration.
//!
//! Invariant: a key gets a new version wherever the new manifest may refuse a command that an earlier one accepted, and
//! every value is unknown if the operator has to confirm what the log migration takes over.

use alloc::vec::Vec;

use super::selection::Inheritance;
use crate::Mesh;
use crate::command::VersionedParameter;
use crate::manifest::ParameterField;
use crate::storage::ManifestIndex;
use crate::wire::{NodeSet, OperatorValues, ParameterState, SuspensionState, ValueLoss};

fn is_within_limits(field: &ParameterField, value: f64) -> bool {
    (field.minimum..=field.maximum).contains(&value)
}

/// Returns `values`, which the log of `index` has decided, under the manifest of `mesh`. `convert_nodes` translates the
/// devices in their list to the ids of `mesh`.
pub(super) fn convert_values(
    mesh: &Mesh,
    index: &ManifestIndex,
    values: &OperatorValues,
    convert_nodes: impl Fn(&NodeSet) -> NodeSet,
) -> OperatorValues {
    let (manifest, round) = (mesh.get_manifest(), mesh.get_base_round());
    let history = &manifest.lineage.parameter_history;
    let is_dropped = history.drops_values_of(index.version);
    let has_same_keys = index.operator_keys == manifest.hash_operator_keys();
    let convert_parameter = |field: &ParameterField| {
        let position = index.parameter_names.iter().position(|name| *name == field.name);
        let Some(state) = position.filter(|_| !is_dropped).map(|position| values.get_parameter(position))
        else {
            return ParameterState::Known(round, None);
        };
        let value = state.get_value().filter(|value| is_within_limits(field, *value));
        if has_same_keys
            && value == state.get_value()
            && !history.has_changed_since(Some(&field.name), index.version)
        {
            state
        } else if let Some(loss) = state.get_loss() {
            ParameterState::Unknown(ValueLoss { round, ..loss })
        } else {
            ParameterState::Known(round, value)
        }
    };
    let suspended = convert_nodes(&values.suspended);
    let (mut suspension, suspended) = match &values.suspension {
        _ if is_dropped => (SuspensionState::new(round), NodeSet::default()),
        state if has_same_keys => (state.clone(), suspended),
        SuspensionState::Unknown(loss) => (SuspensionState::Unknown(ValueLoss { round, ..*loss }), suspended),
        _ => (SuspensionState::new(round), suspended),
    };
    if let (SuspensionState::Known(.., ignored), false) = (&mut suspension, is_dropped) {
        let inputs = values.suspension.list_ignored_inputs().into_iter();
        *ignored = inputs.map(|(field, nodes)| (field, convert_nodes(&nodes))).collect();
        ignored
            .retain(|(field, nodes)| !nodes.is_empty() && manifest.workflow.find_mean_stage(field).is_some());
    }
    let parameters = manifest.workflow.parameters.iter().map(convert_parameter).collect();
    OperatorValues { parameters, suspension, suspended }
}

/// Returns the values of the log migration that takes over `inheritance`.
pub(super) fn inherit_values(mesh: &Mesh, inheritance: &Inheritance) -> OperatorValues {
    let (manifest, round) = (mesh.get_manifest(), mesh.get_base_round());
    let fields = manifest.workflow.parameters.iter();
    if inheritance.needs_confirmation {
        let loss = ValueLoss { round, latest_change: inheritance.latest_change };
        let parameters = fields.map(|_| ParameterState::Unknown(loss)).collect();
        return OperatorValues {
            parameters,
            suspension: SuspensionState::Unknown(loss),
            ..Default::default()
        };
    }
    if let Some(checkpoint) = &inheritance.checkpoint {
        return checkpoint.operator_values.clone();
    }
    let find_value = |field: &ParameterField| {
        let candidates: Vec<&VersionedParameter> =
            inheritance.unlogged_parameters.iter().filter(|parameter| parameter.name == field.name).collect();
        let latest =
            candidates.into_iter().max_by_key(|parameter| (parameter.version, parameter.value.to_bits()));
        let is_dropped = manifest.lineage.parameter_history.drops_values_of(0);
        latest.map(|parameter| parameter.value).filter(|value| !is_dropped && is_within_limits(field, *value))
    };
    let parameters = fields.map(|field| ParameterState::Known(round, find_value(field))).collect();
    OperatorValues { parameters, suspension: SuspensionState::new(round), ..Default::default() }
}
