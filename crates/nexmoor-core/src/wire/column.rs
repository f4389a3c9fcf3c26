//! Lossless, compact encodings of one column of a roster.
//!
//! Nearby devices report similar values with few decimals, so a column holds its minimum and each value's offset
//! from that in as few bits as the largest offset needs.

use alloc::vec::Vec;

use serde::de::DeserializeOwned;

use crate::crypto::encode_value;

/// The formats below these two are decimal, and give the number of decimals.
const SINGLE_PRECISION: u8 = 14;
const DOUBLE_PRECISION: u8 = 15;

fn take_value<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

/// Appends `integers` to `bytes`. A column of zeros has only zero bytes.
pub fn encode_integers(integers: &[u64], bytes: &mut Vec<u8>) {
    let minimum = integers.iter().copied().min().unwrap_or(0);
    let width =
        u64::BITS - integers.iter().fold(0, |bits, integer| bits | (integer - minimum)).leading_zeros();
    bytes.extend(encode_value(&(minimum, width)));
    let bits: Vec<u8> = integers
        .iter()
        .flat_map(|integer| (0..width).map(move |shift| ((integer - minimum) >> shift & 1) as u8))
        .collect();
    bytes.extend(bits.chunks(8).map(|bits| bits.iter().rfold(0, |byte, bit| byte << 1 | bit)));
}

/// Removes a column of `count` integers from the front of `bytes`.
pub fn decode_integers(count: usize, bytes: &mut &[u8]) -> Option<Vec<u64>> {
    let (minimum, width) = take_value::<(u64, usize)>(bytes).filter(|(_, width)| *width <= 64)?;
    let packed = bytes.split_off(..(count * width).div_ceil(8))?;
    let get_bit = |position: usize| u64::from(packed[position / 8] >> (position % 8) & 1);
    let get_offset =
        |index| (0..width).rfold(0, |offset, shift| offset << 1 | get_bit(index * width + shift));
    (0..count).map(|index| minimum.checked_add(get_offset(index))).collect()
}

fn convert_to_integer(real: f64, format: u8) -> u64 {
    match format {
        SINGLE_PRECISION => (real as f32).to_bits().into(),
        DOUBLE_PRECISION => real.to_bits(),
        _ => {
            let magnitude = libm::round(real.abs() * 10u64.pow(format.into()) as f64) as u64;
            magnitude << 1 | u64::from(real.is_sign_negative())
        }
    }
}

fn convert_to_real(integer: u64, format: u8) -> f64 {
    match format {
        SINGLE_PRECISION => f32::from_bits(integer as u32).into(),
        DOUBLE_PRECISION.. => f64::from_bits(integer),
        _ => {
            (integer >> 1) as f64 / 10u64.pow(format.into()) as f64
                * if integer & 1 == 0 { 1.0 } else { -1.0 }
        }
    }
}

/// Appends `reals` to `bytes`, in the first format that preserves every bit of them.
pub(super) fn encode_reals(reals: &[f64], bytes: &mut Vec<u8>) {
    let is_exact = |format: &u8| {
        let restore = |real: &f64| convert_to_real(convert_to_integer(*real, *format), *format);
        reals.iter().all(|real| restore(real).to_bits() == real.to_bits())
    };
    let format = (0..DOUBLE_PRECISION).find(is_exact).unwrap_or(DOUBLE_PRECISION);
    let integers: Vec<u64> = reals.iter().map(|real| convert_to_integer(*real, format)).collect();
    // Low bits that are zero throughout, such as the sign of a decimal, are left out.
    let shift = integers.iter().fold(0, |bits, integer| bits | integer).trailing_zeros().min(15) as u8;
    bytes.push(shift << 4 | format);
    encode_integers(&integers.iter().map(|integer| integer >> shift).collect::<Vec<_>>(), bytes);
}

/// Removes a column of `count` reals from the front of `bytes`.
pub(super) fn decode_reals(count: usize, bytes: &mut &[u8]) -> Option<Vec<f64>> {
    let header: u8 = take_value(bytes)?;
    let integers = decode_integers(count, bytes)?;
    Some(integers.into_iter().map(|integer| convert_to_real(integer << (header >> 4), header & 15)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asserts that `reals` survive bit for bit, and returns the length of their encoding.
    fn measure_round_trip(reals: &[f64]) -> usize {
        let mut bytes = Vec::new();
        encode_reals(reals, &mut bytes);
        let mut rest = &bytes[..];
        let decoded = decode_reals(reals.len(), &mut rest).unwrap();
        assert!(rest.is_empty());
        assert!(
            decoded.iter().map(|real| real.to_bits()).eq(reals.iter().map(|real| real.to_bits())),
            "{reals:?}"
        );
        bytes.len()
    }

    #[test]
    fn preserves_every_bit() {
        let special =
            [0.0, -0.0, 0.1 + 0.2, f64::MAX, f64::MIN_POSITIVE, 5e-324, -1e15, 1e15 - 1.0, f64::from(0.1f32)];
        let decimals = (-3000..3000).map(|index| f64::from(index) * 0.00137);
        let reals: Vec<f64> = special.into_iter().chain(decimals).collect();
        for column in [1, 2, 3, 12].into_iter().flat_map(|length| reals.windows(length)) {
            measure_round_trip(column);
        }
    }

    #[test]
    fn shortens_decimals_single_precision_and_constants() {
        let measure_column = |get_real: fn(f64) -> f64| {
            measure_round_trip(&(0..12).map(|index| get_real(f64::from(index))).collect::<Vec<_>>())
        };
        assert_eq!(measure_column(|_| 2.0), 3);
        assert!(measure_column(|index| (27_134.0 + 907.0 * index) / 1e5) <= 26);
        assert!(measure_column(|index| f64::from(0.27 + 0.0091 * index as f32)) <= 42);
        assert!(measure_column(|index| (index + 20.0) / 70.0) <= 92);
    }

    #[test]
    fn refuses_truncated_and_overflowing_columns() {
        assert_eq!(decode_integers(3, &mut &[0, 8, 1, 2][..]), None);
        assert_eq!(decode_integers(1, &mut &[0, 65, 0, 0, 0, 0, 0, 0, 0, 0, 0][..]), None);
        assert_eq!(decode_integers(1, &mut &encode_value(&(u64::MAX, 1u8, 1u8))[..]), None);
    }
}
