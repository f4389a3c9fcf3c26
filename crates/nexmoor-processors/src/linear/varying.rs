//! The varying part of the right-hand side, and the rule that each of its values is applied exactly once.

use alloc::format;
use alloc::string::String;
use core::slice;

use nexmoor_core::manifest::{Setting, StageSpec};
use nexmoor_core::stage::{Operand, SettingError, Settings};
use nexmoor_core::{Mesh, NodeId};

use super::system::System;

pub(super) fn read_varying(settings: &mut Settings<'_>) -> Result<Option<Operand>, SettingError> {
    match (settings.get_operand("field")?, settings.get_spec().upstream.len()) {
        (None, 1) => Ok(Some(Operand::from_upstream(0))),
        (None, upstream_count @ 2..) => {
            let message = format!("the stage has {upstream_count} upstream stages; name the one to read");
            Err(settings.build_error("field", message))
        }
        (operand, _) => Ok(operand),
    }
}

/// Returns the cause if a varying part of `value_count` values at `node` has no unambiguous rows.
pub(super) fn check_value_count(
    mesh: &Mesh,
    system: &System,
    node: NodeId,
    value_count: usize,
) -> Result<(), String> {
    let name = &mesh.get_manifest().devices[node.to_index()].name;
    match (system.has_wells(), value_count, system.get_device_rows(node).len()) {
        (true, 1, _) | (false, 2.., 0) => Ok(()),
        (true, ..) => Err(format!("the varying part has {value_count} values; expected 1 with wells")),
        (false, _, row_count) if row_count == value_count => Ok(()),
        (false, 1, row_count) => Err(format!(
            "device {name} has one varying value and holds {row_count} rows, so the row that it applies to is \
             ambiguous; list node_id, row and share in wells.csv"
        )),
        (false, _, row_count) => Err(format!(
            "the varying part has {value_count} values, but device {name} holds {row_count} rows; expected one per row"
        )),
    }
}

/// Returns the number of values in the varying part, or `None` if it is known only in a round.
fn count_values(mesh: &Mesh, spec: &StageSpec) -> Option<usize> {
    let stages = &mesh.get_manifest().workflow.stages;
    let items = spec.settings.get("field").map(|field| match field {
        Setting::List(items) => &items[..],
        item => slice::from_ref(item),
    });
    let is_read =
        |stage: &&StageSpec| items.is_none_or(|items| items.contains(&Setting::Text(stage.name.clone())));
    let mut read_stages = spec.get_upstream_indexes().filter_map(|index| stages.get(index)).filter(is_read);
    read_stages.all(|stage| stage.processor == "allocation").then(|| items.map_or(1, <[_]>::len))
}

/// Refuses a stage in which [`check_value_count`] is certain to fail in a round.
pub(super) fn check_varying_part(mesh: &Mesh, spec: &StageSpec, system: &System) -> Result<(), SettingError> {
    let Some(value_count) = count_values(mesh, spec).filter(|_| system.has_varying_part()) else {
        return Ok(());
    };
    let key = if value_count == 1 { "row_devices" } else { "field" };
    mesh.get_nodes()
        .try_for_each(|node| check_value_count(mesh, system, node, value_count))
        .map_err(|message| SettingError::new(spec, key, message))
}
