//! The exact operands of the devices with a breakpoint in the box, column by column. Decimal inputs take 6 bytes each.

use alloc::vec::Vec;

use crate::bits::{BitReader, BitWriter, MAX_INTEGER};
use crate::reducers::allocation::problem::Operands;

/// Keeps a listing of 64-bit inputs within one payload.
pub(super) const MAX_LISTED_COUNT: usize = 400;
/// The bits of a column's number of decimals. Their largest value stands for a column of `f64` values.
const DECIMALS_BITS: u32 = 4;
const NOT_DECIMAL: u32 = (1 << DECIMALS_BITS) - 1;

/// Each device's position in its region, ascending, and its operands.
#[derive(Debug, Default, PartialEq)]
pub(in crate::reducers::allocation) struct Listing(pub Vec<(usize, Operands)>);

fn decode_decimal(integer: i64, decimal_count: u32) -> f64 {
    integer as f64 / 10_u64.pow(decimal_count) as f64
}

/// Returns the fewest decimals that keep every bit of `values`, with the scaled values.
fn encode_decimals(values: &[f64]) -> Option<(u32, Vec<i64>)> {
    (0..NOT_DECIMAL).find_map(|decimal_count| {
        let encode_value = |value: &f64| {
            let integer = (libm::round(value * 10_u64.pow(decimal_count) as f64) as i64)
                .clamp(-MAX_INTEGER, MAX_INTEGER);
            (decode_decimal(integer, decimal_count).to_bits() == value.to_bits()).then_some(integer)
        };
        Some((decimal_count, values.iter().map(encode_value).collect::<Option<_>>()?))
    })
}

fn list_columns(has_curtailment: bool) -> core::ops::Range<usize> {
    0..Operands::default().len() - usize::from(!has_curtailment)
}

impl Listing {
    pub fn write_to(&self, writer: &mut BitWriter) {
        // A negative count says that the last column is present.
        let has_curtailment = self.0.iter().any(|(_, [.., reduction])| *reduction != 0.0);
        writer.write_integer(if has_curtailment { -1 } else { 1 } * self.0.len() as i64);
        let gaps = self
            .0
            .iter()
            .scan(0, |next, (position, _)| Some(position - core::mem::replace(next, position + 1)));
        writer.write_integers(&Vec::from_iter(gaps.map(|gap| gap as i64)));
        for column in list_columns(has_curtailment).filter(|_| !self.0.is_empty()) {
            let values = Vec::from_iter(self.0.iter().map(|(_, operands)| operands[column]));
            let decimals = encode_decimals(&values);
            writer
                .write_bits(decimals.as_ref().map_or(NOT_DECIMAL, |(count, _)| *count).into(), DECIMALS_BITS);
            match decimals {
                Some((_, integers)) => writer.write_integers(&integers),
                None => values.iter().for_each(|value| writer.write_bits(value.to_bits(), u64::BITS)),
            }
        }
    }

    pub fn read_from(reader: &mut BitReader<'_>) -> Option<Self> {
        let signed_count = reader.read_integer()?;
        let count =
            usize::try_from(signed_count.unsigned_abs()).ok().filter(|count| *count <= MAX_LISTED_COUNT)?;
        let positions = reader.read_integers(count)?.into_iter().scan(0_usize, |next, gap| {
            *next = next.saturating_add(gap as usize).saturating_add(1);
            Some((*next - 1, Operands::default()))
        });
        let mut devices = Vec::from_iter(positions);
        for column in list_columns(signed_count < 0).filter(|_| count > 0) {
            let values: Vec<f64> = match reader.read_bits(DECIMALS_BITS)? as u32 {
                NOT_DECIMAL => (0..count)
                    .map(|_| reader.read_bits(u64::BITS).map(f64::from_bits))
                    .collect::<Option<_>>()?,
                decimal_count => reader
                    .read_integers(count)?
                    .into_iter()
                    .map(|integer| decode_decimal(integer, decimal_count))
                    .collect(),
            };
            devices.iter_mut().zip(values).for_each(|((_, operands), value)| operands[column] = value);
        }
        Some(Self(devices))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_keeps_every_bit_and_decimals_are_short() {
        let build_listing = |level: fn(usize) -> f64| {
            Listing(
                (0..40)
                    .map(|index| {
                        (11 * index, [0.5, 0.0, index as f64 / 4.0, level(index), level(index).min(0.0)])
                    })
                    .collect(),
            )
        };
        let levels: [fn(usize) -> f64; 3] = [
            |index| (27_000 + index * index) as f64 / 1e5,
            |index| 1.0 / (index + 3) as f64,
            |index| -(index as f64),
        ];
        for (index, listing) in levels.map(build_listing).into_iter().chain([Listing::default()]).enumerate()
        {
            let mut writer = BitWriter::default();
            listing.write_to(&mut writer);
            let payload = writer.into_payload();
            assert_eq!(Listing::read_from(&mut BitReader::new(&payload)), Some(listing));
            assert!(index > 0 || payload.bytes.len() < 40 * 3);
        }
    }
}
