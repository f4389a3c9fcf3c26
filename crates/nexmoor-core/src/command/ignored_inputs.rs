//! The items `DEVICE:FIELD` in the list of suspended devices. Such a device submits the mean in place of that field.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use crate::input::InputError;
use crate::wire::{IgnoredInputs, NodeSet};
use crate::{Manifest, NodeId};

/// Returns the item that ignores `field` at the device named `device`.
pub fn format_ignored_input(device: &str, field: &str) -> String {
    format!("{device}:{field}")
}

/// Returns a bit for each of `fields` that has a mean, by the index of that stage.
pub(crate) fn compute_sensor_mask<'a>(manifest: &Manifest, fields: impl Iterator<Item = &'a String>) -> u32 {
    let stage_indexes = fields.filter_map(|field| manifest.workflow.find_mean_stage(field));
    stage_indexes.fold(0, |mask, index| mask | 1_u32.rotate_left(index as u32))
}

/// Returns the device and the field of each of `names` that is an item `DEVICE:FIELD`. A device's name takes precedence.
fn parse_items<'a>(manifest: &Manifest, names: &'a [String]) -> Vec<(NodeId, &'a str)> {
    let items = Vec::from_iter(names.iter().filter_map(|name| Some((name, name.rsplit_once(':')?))));
    let devices = manifest.devices.iter().zip((0..).map(NodeId)).filter(|_| !items.is_empty());
    let nodes = BTreeMap::from_iter(devices.map(|(device, node)| (device.name.as_str(), node)));
    let items = items.into_iter().filter(|(name, _)| !nodes.contains_key(name.as_str()));
    items.filter_map(|(_, (device, field))| Some((*nodes.get(device)?, field))).collect()
}

/// Returns the inputs that `names` ignore, apart from those that `manifest` has no mean for.
pub(super) fn find_ignored_inputs(manifest: &Manifest, names: &[String]) -> IgnoredInputs {
    let items = parse_items(manifest, names);
    let fields = BTreeSet::from_iter(items.iter().map(|(_, field)| *field));
    let list_nodes =
        |field| NodeSet::from_iter(items.iter().filter(|item| item.1 == field).map(|(node, _)| *node));
    let fields = fields.into_iter().filter(|field| manifest.workflow.find_mean_stage(field).is_some());
    fields.map(|field| (field.into(), list_nodes(field))).collect()
}

/// Returns the items that state `ignored`.
pub(super) fn list_items(manifest: &Manifest, ignored: &IgnoredInputs) -> Vec<String> {
    let items = ignored.iter().flat_map(|(field, nodes)| {
        let devices = nodes.iter().filter_map(|node| manifest.devices.get(node.to_index()));
        devices.map(|device| format_ignored_input(device.name.as_str(), field))
    });
    items.collect()
}

/// Checks that a mean can replace the field of each item `DEVICE:FIELD` in `names`.
pub(crate) fn check_ignored_inputs(manifest: &Manifest, names: &[String]) -> Result<(), InputError> {
    let has_mean = |field: &str| manifest.workflow.find_mean_stage(field).is_some();
    parse_items(manifest, names).into_iter().find(|(_, field)| !has_mean(field)).map_or(
        Ok(()),
        |(_, field)| {
            let fields = manifest.workflow.inputs.iter().map(|field| field.name.clone());
            Err(InputError::NoMean {
                field: field.into(),
                fields: fields.filter(|name| has_mean(name)).collect(),
            })
        },
    )
}
