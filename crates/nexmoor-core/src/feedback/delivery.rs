//! The stored values that an outcome brings to the devices of its part.

use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;

use super::codec::{decode_vectors, encode_vectors, take_value};
use crate::NodeId;
use crate::crypto::encode_value;
use crate::environment::Environment;
use crate::stage::{Payload, StageValues, StoredValues};

/// Appends a stage's index, whether `devices` are its elements rather than its previous values, and those.
fn append_column(bytes: &mut Vec<u8>, header: (usize, bool), devices: impl Iterator<Item = Vec<f64>>) {
    bytes.extend(encode_value(&header));
    encode_vectors(&Vec::from_iter(devices), bytes);
}

/// Returns what the stages read of `devices` at those devices themselves, if anything. A value outside the
/// [range](crate::stage::Algorithm::get_previous_range) of every reader becomes that range's end.
pub(crate) fn encode_device_values(
    environment: &Environment,
    devices: &[&StoredValues],
    is_iterating: impl Fn(usize) -> bool,
) -> Option<Payload> {
    let (workflow, mut bytes) = (&environment.mesh.get_manifest().workflow, Vec::new());
    for (index, _) in workflow.list_state_histories() {
        let ranges = workflow
            .list_previous_readers(index)
            .map(|reader| environment.stages[reader].get_previous_range(index));
        if let Some([low, high]) =
            ranges.reduce(|first, second| [first[0].min(second[0]), first[1].max(second[1])])
        {
            let clamp_values = |values: &[f64]| values.iter().map(|value| value.max(low).min(high)).collect();
            append_column(
                &mut bytes,
                (index, false),
                devices.iter().map(|device| clamp_values(device.get_previous(index))),
            );
        }
        if environment.stages[index].get_state().is_some() && is_iterating(index) {
            // Trailing zeros are implied.
            let trim_zeros = |values: &[f64]| {
                values[..values.iter().rposition(|value| *value != 0.0).map_or(0, |last| last + 1)].into()
            };
            append_column(
                &mut bytes,
                (index, true),
                devices.iter().map(|device| trim_zeros(device.get_elements(index))),
            );
        }
    }
    (!bytes.is_empty()).then(|| Payload { reals: Vec::new(), bytes })
}

/// Reverses [`encode_device_values`] for a part with `nodes`, in a workflow of `stage_count` stages.
pub(crate) fn decode_device_values(
    payload: &Payload,
    nodes: &[NodeId],
    stage_count: usize,
) -> Option<BTreeMap<NodeId, StoredValues>> {
    let mut devices = vec![vec![StageValues::default(); stage_count]; nodes.len()];
    let mut bytes = &payload.bytes[..];
    while !bytes.is_empty() {
        let (index, is_elements): (usize, bool) = take_value(&mut bytes)?;
        let values = decode_vectors(nodes.len(), &mut bytes)?;
        for (device, values) in devices.iter_mut().zip(values) {
            let stage = device.get_mut(index)?;
            *if is_elements { &mut stage.elements } else { &mut stage.previous } = values;
        }
    }
    Some(nodes.iter().copied().zip(devices.into_iter().map(StoredValues::from)).collect())
}
