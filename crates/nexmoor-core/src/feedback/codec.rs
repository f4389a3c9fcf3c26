//! Encodes a table's states, each as its difference from the one before.

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use serde::de::DeserializeOwned;

use super::{RegionState, Series};
use crate::Round;
use crate::crypto::encode_value;
use crate::table::{decode_real, encode_real};
use crate::wire::{StateStatus, pack_rows, unpack_rows};

/// Bounds what a stored or received state can make its reader allocate.
const MAX_ELEMENT_COUNT: usize = 1 << 18;
/// A table holds the state that the latest binding round has read, and the one that includes that round.
const MAX_STATE_COUNT: u8 = 2;

/// A series' stage, first manifest and status, and the numbers of its devices and elements.
type SeriesHeader = (String, u32, StateStatus, usize, usize);

pub(super) fn take_value<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

/// Returns a row with the number of elements of each device, and a row for each element.
fn list_rows(series: Option<&Series>) -> [Vec<Vec<u64>>; 2] {
    let devices = series.map_or(&[][..], |series| &series.devices);
    let encode_element = |(key, value): &(u64, f64)| [&[*key][..], &encode_real(*value)].concat();
    [
        devices.iter().map(|elements| vec![elements.len() as u64]).collect(),
        devices.iter().flatten().map(encode_element).collect(),
    ]
}

/// Returns the rows of the series at `index` in `base`, padded or cut to `counts`.
fn list_references(base: Option<&Arc<RegionState>>, index: usize, counts: [usize; 2]) -> [Vec<Vec<u64>>; 2] {
    let [mut lengths, mut elements] = list_rows(base.and_then(|base| base.series.get(index)));
    lengths.resize(counts[0], vec![0]);
    elements.resize(counts[1], vec![0; 3]);
    [lengths, elements]
}

/// Replaces each element in `rows` by its difference from the last one at the same position of an earlier device, or with
/// `is_inverse` restores it. `lengths` has each device's number of elements.
fn subtract_neighbors(rows: &mut [Vec<u64>], lengths: &[Vec<u64>], is_inverse: bool) {
    let (mut references, positions) = (Vec::new(), lengths.iter().flat_map(|row| 0..row[0] as usize));
    for (row, position) in rows.iter_mut().zip(positions) {
        references.resize(references.len().max(position + 1), [0u64; 3]);
        for (integer, reference) in row.iter_mut().zip(&mut references[position]) {
            let original = if is_inverse { integer.wrapping_add(*reference) } else { *integer };
            *integer = if is_inverse { original } else { original.wrapping_sub(*reference) };
            *reference = original;
        }
    }
}

/// Returns whether `base` has elements of the series at `index`. Otherwise each device's neighbor is its reference.
fn has_elements(base: Option<&Arc<RegionState>>, index: usize) -> bool {
    base.and_then(|base| base.series.get(index)).is_some_and(|series| !series.devices.is_empty())
}

/// Appends the values of each of `devices` to `bytes`, as their differences from those of the preceding device.
pub(super) fn encode_vectors(devices: &[Vec<f64>], bytes: &mut Vec<u8>) {
    let lengths = Vec::from_iter(devices.iter().map(|values| vec![values.len() as u64]));
    let mut elements = Vec::from_iter(devices.iter().flatten().map(|value| vec![value.to_bits()]));
    subtract_neighbors(&mut elements, &lengths, false);
    for rows in [lengths, elements] {
        pack_rows(&rows, &vec![vec![0]; rows.len()], bytes);
    }
}

/// Reverses [`encode_vectors`] for `device_count` devices, and removes their values from the front of `bytes`.
pub(super) fn decode_vectors(device_count: usize, bytes: &mut &[u8]) -> Option<Vec<Vec<f64>>> {
    let lengths = unpack_rows(vec![vec![0]; device_count], bytes)?;
    let element_count = lengths.iter().try_fold(0u64, |count, row| count.checked_add(row[0]))?;
    (element_count <= MAX_ELEMENT_COUNT as u64).then_some(())?;
    let mut elements = unpack_rows(vec![vec![0]; element_count as usize], bytes)?;
    subtract_neighbors(&mut elements, &lengths, true);
    let mut values = elements.iter().map(|row| f64::from_bits(row[0]));
    Some(lengths.iter().map(|row| values.by_ref().take(row[0] as usize).collect()).collect())
}

/// Appends `states` to `bytes`. The reader holds `base`, so a state that is in both takes one byte.
pub(crate) fn encode_states(states: &[Arc<RegionState>], base: &[Arc<RegionState>], bytes: &mut Vec<u8>) {
    let mut previous = base.last();
    bytes.push(states.len() as u8);
    for state in states {
        let position = base.iter().position(|held| held == state);
        bytes.push(position.map_or(0, |position| position as u8 + 1));
        if position.is_none() {
            bytes.extend(encode_value(&(state.round, state.series.len())));
            for (index, series) in state.series.iter().enumerate() {
                let mut rows = list_rows(Some(series));
                if let ([lengths, elements], false) = (&mut rows, has_elements(previous, index)) {
                    subtract_neighbors(elements, lengths, false);
                }
                let counts = rows.each_ref().map(Vec::len);
                bytes.extend(encode_value(&(&series.stage, series.first_manifest, series.status, counts)));
                for (rows, references) in rows.iter().zip(list_references(previous, index, counts)) {
                    pack_rows(rows, &references, bytes);
                }
            }
        }
        previous = Some(state);
    }
}

fn decode_state(previous: Option<&Arc<RegionState>>, bytes: &mut &[u8]) -> Option<RegionState> {
    let ((round, series_count), mut budget): ((Round, usize), _) = (take_value(bytes)?, MAX_ELEMENT_COUNT);
    let decode_series = |index: usize| {
        let (stage, first_manifest, status, device_count, element_count): SeriesHeader = take_value(bytes)?;
        budget = budget.checked_sub(device_count)?.checked_sub(element_count)?;
        let [lengths, elements] = list_references(previous, index, [device_count, element_count]);
        let (lengths, mut elements) = (unpack_rows(lengths, bytes)?, unpack_rows(elements, bytes)?);
        if !has_elements(previous, index) {
            subtract_neighbors(&mut elements, &lengths, true);
        }
        let mut elements = elements.iter().map(|row| (row[0], decode_real([row[1], row[2]])));
        let devices = lengths.iter().map(|row| elements.by_ref().take(row[0] as usize).collect()).collect();
        Some(Series { stage, first_manifest, status, devices })
    };
    Some(RegionState { round, series: (0..series_count).map(decode_series).collect::<Option<_>>()? })
}

/// Reverses [`encode_states`], and removes the states from the front of `bytes`.
pub(crate) fn decode_states(base: &[Arc<RegionState>], bytes: &mut &[u8]) -> Option<Vec<Arc<RegionState>>> {
    let mut states = Vec::new();
    for _ in 0..take_value(bytes).filter(|count| (1..=MAX_STATE_COUNT).contains(count))? {
        states.push(match take_value::<u8>(bytes)? {
            0 => Arc::new(decode_state(states.last().or(base.last()), bytes)?),
            position => base.get(usize::from(position) - 1)?.clone(),
        });
    }
    Some(states)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_state(round: u64) -> Arc<RegionState> {
        let compute_head =
            |row: u64| libm::round((20.0 + libm::sin((row * round) as f64) / 100.0) * 4e10) / 4e10;
        let devices = (0..500).map(|row| Vec::from_iter((row % 7 > 0).then(|| (row, compute_head(row)))));
        let create_series =
            |status, devices| Series { stage: "groundwater".into(), first_manifest: 1, status, devices };
        let series = [
            create_series(StateStatus::After(round), devices.collect()),
            create_series(StateStatus::Lost, Vec::new()),
        ];
        Arc::new(RegionState { round: Round(round), series: series.into() })
    }

    #[test]
    fn vectors_keep_their_bits_and_close_heads_take_under_five_bytes() {
        let state = create_state(2);
        let round_head = |(_, head): &(u64, f64)| f64::from_bits(head.to_bits() >> 14 << 14);
        let heads = state.series[0].devices.iter().map(|elements| elements.iter().map(round_head).collect());
        for devices in [Vec::from_iter(heads), vec![vec![], vec![]], vec![vec![-0.0, f64::MAX], vec![-1.5]]] {
            let mut bytes = Vec::new();
            encode_vectors(&devices, &mut bytes);
            assert_eq!(decode_vectors(devices.len(), &mut &bytes[..]).unwrap(), devices);
            assert!(bytes.len() < 40 + 5 * devices.len(), "{} bytes", bytes.len());
        }
    }

    #[test]
    fn states_keep_their_bits_and_a_truncated_encoding_is_refused() {
        let states = [2, 3].map(create_state);
        for base in [&[][..], &[1, 2].map(create_state), &states] {
            let mut bytes = Vec::new();
            encode_states(&states, base, &mut bytes);
            assert_eq!(decode_states(base, &mut &bytes[..]).unwrap(), states);
            assert!(
                [0, 1, bytes.len() / 2, bytes.len() - 1].iter().all(|length| decode_states(
                    base,
                    &mut &bytes[..*length]
                )
                .is_none())
            );
            assert!(base != states || bytes.len() == 3);
        }
    }
}
