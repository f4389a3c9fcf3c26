//! Short encodings of vectors and bounds.
//!
//! A vector travels as fixed-point integers with one shared step. The encoder measures its own error, so that the
//! solvers can add it to their bounds. Decoding accepts any payload without a panic.

use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::crypto::{decode_value, encode_value};
use nexmoor_core::stage::Payload;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// At this width a vector travels as `f64` values.
pub(super) const MAX_VALUE_BYTES: u8 = 8;

/// Returns the largest absolute value, or infinity if any value is NaN.
pub(super) fn get_max_magnitude(values: impl IntoIterator<Item = f64>) -> f64 {
    values
        .into_iter()
        .map(|value| if value.is_nan() { f64::INFINITY } else { value.abs() })
        .fold(0.0, f64::max)
}

/// Returns the integer width that keeps the error within `precision` times the largest element.
pub(super) fn select_value_bytes(precision: f64) -> u8 {
    (libm::ceil(-libm::log2(precision) / 8.0) as u8).clamp(1, MAX_VALUE_BYTES)
}

/// A non-negative number in two bytes: the exponent and five mantissa bits of an `f64`. Ordered as the number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Magnitude([u8; 2]);

impl Magnitude {
    const DROPPED_BITS: u32 = 47;
    pub const INFINITY: Self = Self([0xff, 0xe0]);

    /// Returns a magnitude of at least `|value|`. NaN becomes infinity.
    pub fn round_up(value: f64) -> Self {
        Self::from_code(get_max_magnitude([value]).to_bits().div_ceil(1 << Self::DROPPED_BITS))
    }

    /// Returns a magnitude of at most `|value|`.
    pub fn round_down(value: f64) -> Self {
        Self::from_code(get_max_magnitude([value]).to_bits() >> Self::DROPPED_BITS)
    }

    pub fn to_code(self) -> u64 {
        u16::from_be_bytes(self.0).into()
    }

    pub fn from_code(code: u64) -> Self {
        Self((code as u16).to_be_bytes())
    }

    pub fn to_value(self) -> f64 {
        f64::from_bits(u64::from(u16::from_be_bytes(self.min(Self::INFINITY).0)) << Self::DROPPED_BITS)
    }
}

/// A quantized vector.
pub(super) struct Block {
    payload: Payload,
    /// The largest change that quantization made to an element.
    pub error: f64,
}

impl Block {
    /// Quantizes `values` to `value_bytes` each, and replaces them with what a receiver will decode.
    pub fn quantize(values: &mut [f64], value_bytes: u8) -> Self {
        if values.is_empty() {
            return Self { payload: Payload::default(), error: 0.0 };
        }
        if value_bytes == MAX_VALUE_BYTES {
            return Self {
                payload: Payload { reals: values.to_vec(), bytes: vec![value_bytes] },
                error: 0.0,
            };
        }
        let limit = libm::scalbn(0.99, 8 * i32::from(value_bytes) - 1);
        let step = (get_max_magnitude(values.iter().copied()) / limit).max(f64::MIN_POSITIVE);
        let (mut bytes, mut error) = (vec![value_bytes], 0.0_f64);
        for value in values {
            let integer = libm::round(*value / step) as i64;
            bytes.extend(&integer.to_be_bytes()[8 - usize::from(value_bytes)..]);
            let decoded = integer as f64 * step;
            error = get_max_magnitude([error, decoded - *value]);
            *value = decoded;
        }
        Self { payload: Payload { reals: vec![step], bytes }, error }
    }

    /// Returns the payload, with `summary` after the integers.
    pub fn into_payload(mut self, summary: &impl Serialize) -> Payload {
        self.payload.bytes.extend(encode_value(summary));
        self.payload
    }
}

/// Decodes the output of [`Block::into_payload`]. Returns `None` unless it holds `count` finite values.
pub(super) fn decode_block<T: DeserializeOwned>(payload: &Payload, count: usize) -> Option<(Vec<f64>, T)> {
    if count == 0 {
        return Some((Vec::new(), decode_value(&payload.bytes)?));
    }
    if let [MAX_VALUE_BYTES, summary @ ..] = &payload.bytes[..] {
        let is_valid = payload.reals.len() == count && payload.is_valid();
        return Some((is_valid.then(|| payload.reals.clone())?, decode_value(summary)?));
    }
    let (&[step], [value_bytes @ 1..MAX_VALUE_BYTES, rest @ ..]) = (&payload.reals[..], &payload.bytes[..])
    else {
        return None;
    };
    let (integers, summary) = rest.split_at_checked(count * usize::from(*value_bytes))?;
    let values = integers.chunks(usize::from(*value_bytes)).map(|bytes| {
        let integer =
            bytes[1..].iter().fold(i64::from(bytes[0] as i8), |high, low| high << 8 | i64::from(*low));
        Some(integer as f64 * step).filter(|value| value.is_finite())
    });
    Some((values.collect::<Option<_>>()?, decode_value(summary)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoding_returns_the_quantized_values_within_the_stated_error() {
        let original = [-3.25e7, 1.0 / 3.0, 0.0, 3.25e7, -1e-9, 12345.678];
        for value_bytes in 1..=MAX_VALUE_BYTES {
            let mut values = original;
            let block = Block::quantize(&mut values, value_bytes);
            let error = block.error;
            assert!(error <= 3.25e7 * (libm::scalbn(1.02, -8 * i32::from(value_bytes)) + f64::EPSILON));
            let (decoded, summary) = decode_block::<u32>(&block.into_payload(&77_u32), values.len()).unwrap();
            assert_eq!((&decoded[..], summary), (&values[..], 77));
            assert!(
                original.iter().zip(decoded).all(|(expected, actual)| (expected - actual).abs() <= error)
            );
        }
    }

    #[test]
    fn magnitudes_bracket_the_value() {
        for value in [0.0, 1e-310, 1.0, -1.03, 7e200, f64::MAX] {
            let (lower, upper) = (Magnitude::round_down(value), Magnitude::round_up(value));
            assert!(
                lower.to_value() <= f64::abs(value) && f64::abs(value) <= upper.to_value() && lower <= upper
            );
        }
        assert_eq!(Magnitude::round_up(f64::NAN), Magnitude::INFINITY);
        assert_eq!(Magnitude([0xff; 2]).to_value(), f64::INFINITY);
    }
}
