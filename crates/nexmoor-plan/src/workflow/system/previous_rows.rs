//! Keeps each device at its matrix row from one plan to the next, in a stage that has no wells file.
//!
//! Without that file, row k belongs to the k-th device, so a retirement or a sort would give a different aquifer.

use nexmoor_core::manifest::{Manifest, StageSpec};

use super::row_order::ROW_ORDER_REMEDY;
use super::wells::Wells;
use crate::files::DeviceIndex;

/// Returns the wells that keep the devices of `previous` at their rows of `spec`, or `None` if the order of `devices`
/// does. The error is the cause, if the rows are ambiguous.
pub(super) fn derive_wells(
    previous: &Manifest,
    spec: &StageSpec,
    devices: &DeviceIndex,
) -> Result<Option<Wells>, String> {
    let mut stages = previous.workflow.stages.iter().filter(|stage| stage.processor == spec.processor);
    let has_same = |stage: &StageSpec, key: &str| stage.settings.get(key) == spec.settings.get(key);
    let stage = stages.clone().find(|stage| stage.name == spec.name);
    let Some(stage) = stage.or_else(|| stages.find(|stage| has_same(stage, "matrix"))) else {
        return Ok(None);
    };
    let refuse = |cause: &str| Err(format!("{cause}. {ROW_ORDER_REMEDY}"));
    if stage.settings.contains_key("wells") {
        return refuse("the file is missing, but the previous plan had wells; restore it");
    }
    let names = previous.devices.iter().map(|device| device.name.as_str());
    let indexes: Vec<_> = names.clone().map(|name| Some(devices.get_node(name)?.0)).collect();
    let is_reordered = (0..).zip(&indexes).any(|(row, index)| index.is_some_and(|index| index != row));
    if !is_reordered && devices.get_names().len() >= indexes.len() {
        return Ok(None);
    }
    if !has_same(stage, "row_devices") {
        return Ok(None);
    }
    if spec.settings.contains_key("row_devices") {
        return refuse("the file is missing, and nodes.csv changed its order while row_devices did not");
    }
    if has_same(stage, "matrix") {
        return Ok(Some(Wells::from_names(names)));
    }
    refuse(
        "the file is missing, and the matrix changed while devices were retired or reordered. Deleting a row and \
         column fixes that head at 0, so restore the matrix, or list each node_id and its row in this file",
    )
}
