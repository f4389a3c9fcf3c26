//! The changes by which a manifest may refuse an acknowledged input.

use alloc::format;
use alloc::vec::Vec;

use super::Loss;
use crate::NodeId;
use crate::manifest::{InputField, Manifest};

/// Returns the maximum of the field at `field_index` for the device at `device_index`.
fn get_device_maximum(manifest: &Manifest, device_index: usize, field_index: usize) -> f64 {
    let maximums = manifest.devices[device_index].input_maximums.iter();
    let maximums = maximums.filter(|(index, _)| usize::from(*index) == field_index);
    maximums.fold(manifest.workflow.inputs[field_index].maximum, |lowest, (_, maximum)| lowest.min(*maximum))
}

fn get_bounding_field<'a>(manifest: &'a Manifest, field: &InputField) -> Option<&'a str> {
    Some(&manifest.workflow.inputs[usize::from(field.at_most_field?)].name)
}

/// Describes each change by which `manifest` may refuse an input that `previous` accepts. An added or replaced device
/// has no input to refuse.
pub(super) fn list_narrowings(previous: &Manifest, manifest: &Manifest) -> Vec<Loss> {
    let (earlier_nodes, mut narrowings) = (manifest.map_nodes(previous), Vec::new());
    for (index, field) in manifest.workflow.inputs.iter().enumerate() {
        let name = &field.name;
        let mut earlier_fields = previous.workflow.inputs.iter().enumerate();
        let Some((earlier_index, earlier)) = earlier_fields.find(|(_, earlier)| earlier.name == *name) else {
            narrowings.push(format!("the field {name} is new"));
            continue;
        };
        if field.minimum > earlier.minimum {
            narrowings.push(format!(
                "the minimum of {name} rises from {:?} to {:?}",
                earlier.minimum, field.minimum
            ));
        }
        if let Some(other) = get_bounding_field(manifest, field)
            && get_bounding_field(previous, earlier) != Some(other)
        {
            narrowings.push(format!("{name} may no longer exceed {other}"));
        }
        for (device_index, earlier_node) in earlier_nodes.iter().enumerate() {
            let Some(earlier_device_index) = earlier_node.map(NodeId::to_index) else { continue };
            let earlier_maximum = get_device_maximum(previous, earlier_device_index, earlier_index);
            let maximum = get_device_maximum(manifest, device_index, index);
            if maximum < earlier_maximum {
                let device = &manifest.devices[device_index].name;
                narrowings.push(format!(
                    "the maximum of {name} falls from {earlier_maximum:?} to {maximum:?} at device {device}"
                ));
            }
        }
    }
    for (device, earlier_node) in manifest.devices.iter().zip(earlier_nodes) {
        if device.is_repeater
            && earlier_node.is_some_and(|node| !previous.devices[node.to_index()].is_repeater)
        {
            narrowings.push(format!("device {} becomes a repeater", device.name));
        }
    }
    let to_loss =
        |change| Loss { name: Loss::INPUTS.into(), cause: format!("inputs may stop counting: {change}") };
    narrowings.into_iter().map(to_loss).collect()
}
