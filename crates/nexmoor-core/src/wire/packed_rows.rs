//! Packs rows of integers column by column, each as its differences from a reference that the receiver holds.
//!
//! A column without a change takes one bit. Any other takes about one bit more for each row than its entropy, and an
//! outlier lengthens only its own code. See `journal/decisions/shards.md`.

use alloc::vec::Vec;

/// Bits, the most significant one of each integer first.
#[derive(Default)]
struct BitWriter(Vec<bool>);

impl BitWriter {
    /// Appends the exponential Golomb code of `integer` with `order`.
    fn write_code(&mut self, integer: u64, order: u32) {
        let code = u128::from(integer) + (1 << order);
        self.0.extend((order..code.ilog2()).map(|_| false));
        self.0.extend((0..=code.ilog2()).rev().map(|shift| code >> shift & 1 == 1));
    }

    /// Appends the length of `integer`, and its bits. That is shorter than a code for one of unknown size.
    fn write_integer(&mut self, integer: u64) {
        let length = u64::BITS - integer.leading_zeros();
        self.write_code(length.into(), 0);
        self.0.extend((0..length.saturating_sub(1)).rev().map(|shift| integer >> shift & 1 == 1));
    }

    /// Appends `integers` with the order that makes their codes shortest.
    fn write_codes(&mut self, integers: &[u64]) {
        let count_bits = |order: &u32| {
            let count_code_bits = |integer: &u64| 2 * (u128::from(*integer) + (1 << order)).ilog2() - order;
            integers.iter().map(count_code_bits).sum::<u32>()
        };
        let max_order =
            integers.iter().max().and_then(|largest| largest.checked_ilog2()).map_or(0, |bits| bits + 1);
        let order = (0..=max_order).min_by_key(count_bits).unwrap_or(0);
        self.write_code(order.into(), 1);
        integers.iter().for_each(|integer| self.write_code(*integer, order));
    }
}

/// The bytes, and the index of the next bit.
struct BitReader<'a>(&'a [u8], usize);

impl BitReader<'_> {
    fn read_bit(&mut self) -> Option<bool> {
        self.1 += 1;
        Some(self.0.get((self.1 - 1) / 8)? >> ((self.1 - 1) % 8) & 1 == 1)
    }

    fn read_code(&mut self, order: u32) -> Option<u64> {
        let mut width = order;
        while !self.read_bit()? {
            width = Some(width + 1).filter(|width| *width <= u64::BITS)?;
        }
        let code = (0..width).try_fold(1u128, |code, _| Some(code << 1 | u128::from(self.read_bit()?)))?;
        u64::try_from(code - (1 << order)).ok()
    }

    fn read_integer(&mut self) -> Option<u64> {
        let length = self.read_code(0).filter(|length| *length <= u64::BITS.into())?;
        (1..length).try_fold(length.min(1), |integer, _| Some(integer << 1 | u64::from(self.read_bit()?)))
    }

    fn read_codes(&mut self, count: usize) -> Option<Vec<u64>> {
        let order = self.read_code(1).filter(|order| *order <= u64::BITS.into())? as u32;
        (0..count).map(|_| self.read_code(order)).collect()
    }
}

/// Maps integers near zero, of either sign, to small ones.
fn fold_sign(integer: i64) -> u64 {
    (integer << 1 ^ integer >> 63) as u64
}

fn unfold_sign(code: u64) -> u64 {
    code >> 1 ^ (code & 1).wrapping_neg()
}

pub(crate) fn compute_divisor(first: u64, second: u64) -> u64 {
    if second == 0 { first } else { compute_divisor(second, first % second) }
}

/// Encodes the median of `integers`, and their offsets from it as multiples of a common step. Unless `is_dense`, it
/// lists only the offsets that are not zero, with their distances from each other.
fn encode_column(integers: &[i64], is_dense: bool) -> BitWriter {
    let (mut writer, mut sorted) = (BitWriter(Vec::from([is_dense])), integers.to_vec());
    sorted.sort_unstable();
    let median = sorted[sorted.len() / 2];
    let offsets = integers.iter().map(|integer| integer.wrapping_sub(median));
    let listed = Vec::from_iter(offsets.enumerate().filter(|(_, offset)| is_dense || *offset != 0));
    writer.write_integer(fold_sign(median));
    if !is_dense {
        writer.write_code(listed.len() as u64, 0);
    }
    if listed.is_empty() {
        return writer;
    }
    if !is_dense {
        let starts = [0].into_iter().chain(listed.iter().map(|(index, _)| index + 1));
        writer.write_codes(&Vec::from_iter(
            listed.iter().zip(starts).map(|((index, _), start)| (index - start) as u64),
        ));
    }
    let step = listed.iter().map(|(_, offset)| offset.unsigned_abs()).fold(0, compute_divisor).max(1);
    writer.write_integer(step - 1);
    let encode_offset =
        |(_, offset): &(usize, i64)| fold_sign((i128::from(*offset) / i128::from(step)) as i64);
    writer.write_codes(&Vec::from_iter(listed.iter().map(encode_offset)));
    writer
}

fn decode_column(reader: &mut BitReader<'_>, row_count: usize) -> Option<Vec<u64>> {
    let is_dense = reader.read_bit()?;
    let mut integers = alloc::vec![unfold_sign(reader.read_integer()?); row_count];
    let count = if is_dense { row_count } else { usize::try_from(reader.read_code(0)?).ok()? };
    if count > 0 {
        (count <= row_count).then_some(())?;
        let gaps = if is_dense { alloc::vec![0; count] } else { reader.read_codes(count)? };
        let (step, mut rest) = (reader.read_integer()?.wrapping_add(1), integers.iter_mut());
        for (gap, multiple) in gaps.into_iter().zip(reader.read_codes(count)?) {
            let integer = rest.nth(usize::try_from(gap).ok()?)?;
            *integer = integer.wrapping_add(unfold_sign(multiple).wrapping_mul(step));
        }
    }
    Some(integers)
}

/// Appends `rows` to `bytes`. `references` has as many rows, and all rows are equally long.
pub(crate) fn pack_rows(rows: &[Vec<u64>], references: &[Vec<u64>], bytes: &mut Vec<u8>) {
    let mut bits = Vec::new();
    for column in 0..rows.first().map_or(0, Vec::len) {
        let pairs = rows.iter().zip(references).map(|(row, reference)| (row[column], reference[column]));
        let is_changed = pairs.clone().any(|(integer, reference)| integer != reference);
        bits.push(is_changed);
        let encode = |(is_relative, is_dense): (bool, bool)| {
            let subtract = |(integer, reference): (u64, u64)| {
                integer.wrapping_sub(if is_relative { reference } else { 0 }) as i64
            };
            [
                Vec::from([is_relative]),
                encode_column(&Vec::from_iter(pairs.clone().map(subtract)), is_dense).0,
            ]
            .concat()
        };
        let modes = [(true, false), (true, true), (false, false), (false, true)];
        bits.extend(
            modes.into_iter().filter(|_| is_changed).map(encode).min_by_key(Vec::len).unwrap_or_default(),
        );
    }
    bytes.extend(bits.chunks(8).map(|bits| bits.iter().rfold(0, |byte, bit| byte << 1 | u8::from(*bit))));
}

/// Removes the packed rows from the front of `bytes`, and returns them in place of their references `rows`.
pub(crate) fn unpack_rows(mut rows: Vec<Vec<u64>>, bytes: &mut &[u8]) -> Option<Vec<Vec<u64>>> {
    let mut reader = BitReader(bytes, 0);
    for column in 0..rows.first().map_or(0, Vec::len) {
        if reader.read_bit()? {
            let (is_relative, integers) = (reader.read_bit()?, decode_column(&mut reader, rows.len())?);
            for (row, integer) in rows.iter_mut().zip(integers) {
                row[column] = integer.wrapping_add(if is_relative { row[column] } else { 0 });
            }
        }
    }
    *bytes = &bytes[reader.1.div_ceil(8)..];
    Some(rows)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::Digest;

    fn draw_integer(index: u64) -> u64 {
        Digest::compute("test", &index).to_short()
    }

    /// Asserts that the column survives, and returns its length in bytes.
    fn measure_round_trip(integers: &[u64], reference: impl Fn(u64) -> u64) -> usize {
        let rows = Vec::from_iter(integers.iter().map(|integer| Vec::from([*integer])));
        let references = Vec::from_iter((0..rows.len() as u64).map(|index| Vec::from([reference(index)])));
        let mut bytes = Vec::new();
        pack_rows(&rows, &references, &mut bytes);
        let mut rest = &bytes[..];
        assert_eq!(unpack_rows(references.clone(), &mut rest), Some(rows));
        assert!(rest.is_empty());
        assert!(
            (0..bytes.len()).all(|length| unpack_rows(references.clone(), &mut &bytes[..length]).is_none())
        );
        bytes.len()
    }

    #[test]
    fn every_integer_keeps_its_bits() {
        for integers in
            [&[0, u64::MAX, 1 << 63, 1][..], &[1 << 63, 0, 0], &[7], &[], &[u64::MAX >> 1, 1 << 63]]
        {
            measure_round_trip(integers, |_| 0);
            measure_round_trip(integers, draw_integer);
        }
        assert!(measure_round_trip(&Vec::from_iter((0..64).map(draw_integer)), |_| 0) <= 66 * 8 + 20);
    }

    #[test]
    fn an_outlier_lengthens_only_its_own_code() {
        let mut integers =
            Vec::from_iter((0..64).map(|index| draw_integer(index) + draw_integer(99 + index) % 1000 * 10));
        let length = measure_round_trip(&integers, draw_integer);
        assert!(length <= 64 * 11 / 8 + 8, "{length} bytes");
        integers[5] += 10 << 40;
        assert!(measure_round_trip(&integers, draw_integer) <= length + 10);
    }

    #[test]
    fn a_common_change_with_few_exceptions_takes_a_few_bytes() {
        let integers =
            Vec::from_iter((0..500).map(|index| draw_integer(index) + u64::from(index % 100 != 7)));
        assert!(measure_round_trip(&integers, draw_integer) <= 12);
    }

    #[test]
    fn random_bytes_cause_no_panic() {
        let decoded_count = (0..2000u64)
            .filter_map(|seed| {
                unpack_rows(alloc::vec![alloc::vec![0; 3]; 4], &mut &Digest::compute("test", &seed).0[..])
            })
            .count();
        assert!((1..2000).contains(&decoded_count));
    }
}
