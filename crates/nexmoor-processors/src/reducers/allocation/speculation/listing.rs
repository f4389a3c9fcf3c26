//! The exact operands of the devices with a breakpoint in the box, column by column. Decimal inputs take 7 bytes each.

use alloc::vec::Vec;

use nexmoor_core::stage::{Payload, PayloadReader, PayloadValue, StageError};
use nexmoor_core::wire::{decode_integers, encode_integers};

use crate::reducers::allocation::problem::Operands;

/// Keeps a listing of 64-bit inputs within one payload.
pub(in crate::reducers::allocation) const MAX_LISTED_COUNT: usize = 400;
/// A column with more decimals than this travels as `f64` values.
const MAX_DECIMAL_COUNT: u8 = 9;
const MALFORMED: &str = "the listed devices are malformed";

/// Each device's position in its region, ascending, and its operands.
#[derive(Debug, Default, PartialEq)]
pub(in crate::reducers::allocation) struct Listing(pub Vec<(usize, Operands)>);

fn decode_decimal(integer: u64, decimal_count: u8) -> f64 {
    integer as f64 / 10_u64.pow(decimal_count.into()) as f64
}

/// Returns the fewest decimals that keep every bit of `values`, with the scaled values.
fn encode_decimals(values: &[f64]) -> Option<(u8, Vec<u64>)> {
    (0..=MAX_DECIMAL_COUNT).find_map(|decimal_count| {
        let encode_value = |value: &f64| {
            let integer = libm::round(value * 10_u64.pow(decimal_count.into()) as f64) as u64;
            (decode_decimal(integer, decimal_count).to_bits() == value.to_bits()).then_some(integer)
        };
        Some((decimal_count, values.iter().map(encode_value).collect::<Option<_>>()?))
    })
}

impl PayloadValue for Listing {
    fn write_to(&self, payload: &mut Payload) {
        self.0.len().write_to(payload);
        if self.0.is_empty() {
            return;
        }
        let gaps = self
            .0
            .iter()
            .scan(0, |next, (position, _)| Some((position - core::mem::replace(next, position + 1)) as u64));
        let mut bytes = Vec::new();
        encode_integers(&Vec::from_iter(gaps), &mut bytes);
        for column in 0..Operands::default().len() {
            let values = Vec::from_iter(self.0.iter().map(|(_, operands)| operands[column]));
            match encode_decimals(&values) {
                Some((decimal_count, integers)) => {
                    bytes.push(decimal_count);
                    encode_integers(&integers, &mut bytes);
                }
                None => {
                    bytes.push(u8::MAX);
                    payload.reals.extend(values);
                }
            }
        }
        bytes.write_to(payload);
    }

    fn read_from(reader: &mut PayloadReader<'_>) -> Result<Self, StageError> {
        let count =
            Some(reader.read_value()?).filter(|count| *count <= Payload::MAX_BYTES).ok_or(MALFORMED)?;
        if count == 0 {
            return Ok(Self::default());
        }
        let bytes: Vec<u8> = reader.read_value()?;
        let mut bytes = &bytes[..];
        let gaps = decode_integers(count, &mut bytes).ok_or(MALFORMED)?;
        let positions = gaps.into_iter().scan(0_usize, |next, gap| {
            *next = next.saturating_add(gap as usize).saturating_add(1);
            Some((*next - 1, Operands::default()))
        });
        let mut devices = Vec::from_iter(positions);
        for column in 0..Operands::default().len() {
            let values: Vec<f64> = match *bytes.split_off_first().ok_or(MALFORMED)? {
                decimal_count @ ..=MAX_DECIMAL_COUNT => {
                    let integers = decode_integers(count, &mut bytes).ok_or(MALFORMED)?;
                    integers.into_iter().map(|integer| decode_decimal(integer, decimal_count)).collect()
                }
                _ => (0..count).map(|_| reader.read_value()).collect::<Result<_, _>>()?,
            };
            devices.iter_mut().zip(values).for_each(|((_, operands), value)| operands[column] = value);
        }
        Ok(Self(devices))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_keeps_every_bit_and_decimals_are_short() {
        let build_listing = |level: fn(usize) -> f64| {
            Listing((0..40).map(|index| (11 * index, [0.5, 0.0, index as f64 / 4.0, level(index)])).collect())
        };
        let levels: [fn(usize) -> f64; 3] = [
            |index| (27_000 + 97 * index) as f64 / 1e5,
            |index| 1.0 / (index + 3) as f64,
            |index| -(index as f64),
        ];
        for listing in levels.map(build_listing).into_iter().chain([Listing::default()]) {
            assert_eq!(Listing::from_payload(&listing.to_payload()).as_ref(), Ok(&listing));
        }
        assert!(build_listing(levels[0]).to_payload().get_byte_count() < 40 * 4);
    }
}
