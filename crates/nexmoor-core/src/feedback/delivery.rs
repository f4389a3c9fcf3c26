//! The stored values that an outcome brings to the devices of its part.

use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;

use crate::NodeId;
use crate::crypto::{decode_value, encode_value};
use crate::environment::Environment;
use crate::stage::{Payload, StageValues, StoredValues};

/// Runs of devices with equal values, each with its length.
type Runs = Vec<(usize, Vec<f64>)>;
/// A stage's index, whether the runs are its elements rather than its previous values, and the runs.
type Column = (usize, bool, Runs);

fn build_runs(values: impl Iterator<Item = Vec<f64>>) -> Runs {
    Vec::from_iter(values).chunk_by(PartialEq::eq).map(|run| (run.len(), run[0].clone())).collect()
}

/// Returns what the stages read of `devices` at those devices themselves, if anything. A value outside the
/// [range](crate::stage::Algorithm::get_previous_range) of every reader becomes that range's end.
pub(crate) fn encode_device_values(
    environment: &Environment,
    devices: &[&StoredValues],
    is_iterating: impl Fn(usize) -> bool,
) -> Option<Payload> {
    let (workflow, mut columns) = (&environment.mesh.get_manifest().workflow, Vec::<Column>::new());
    for (index, _) in workflow.list_state_histories() {
        let ranges = workflow
            .list_previous_readers(index)
            .map(|reader| environment.stages[reader].get_previous_range(index));
        if let Some([low, high]) =
            ranges.reduce(|first, second| [first[0].min(second[0]), first[1].max(second[1])])
        {
            let clamp_values = |values: &[f64]| values.iter().map(|value| value.max(low).min(high)).collect();
            columns.push((
                index,
                false,
                build_runs(devices.iter().map(|device| clamp_values(device.get_previous(index)))),
            ));
        }
        if environment.stages[index].get_state().is_some() && is_iterating(index) {
            // Trailing zeros are implied.
            let trim_zeros = |values: &[f64]| {
                values[..values.iter().rposition(|value| *value != 0.0).map_or(0, |last| last + 1)].into()
            };
            columns.push((
                index,
                true,
                build_runs(devices.iter().map(|device| trim_zeros(device.get_elements(index)))),
            ));
        }
    }
    (!columns.is_empty()).then(|| Payload { reals: Vec::new(), bytes: encode_value(&columns) })
}

/// Reverses [`encode_device_values`] for a part with `nodes`, in a workflow of `stage_count` stages.
pub(crate) fn decode_device_values(
    payload: &Payload,
    nodes: &[NodeId],
    stage_count: usize,
) -> Option<BTreeMap<NodeId, StoredValues>> {
    let mut devices = vec![vec![StageValues::default(); stage_count]; nodes.len()];
    for (index, is_elements, runs) in decode_value::<Vec<Column>>(&payload.bytes)? {
        let values = runs.into_iter().flat_map(|(count, values)| core::iter::repeat_n(values, count));
        for (device, values) in devices.iter_mut().zip(values) {
            let stage = device.get_mut(index)?;
            *if is_elements { &mut stage.elements } else { &mut stage.previous } = values;
        }
    }
    Some(nodes.iter().copied().zip(devices.into_iter().map(StoredValues::from)).collect())
}
