//! The encoding of one cell's final values, which is as short as the tolerance allows.
//!
//! Values are rounded to multiples of a power of two. That is exact but for the rounding itself, so the error is
//! at most half a step. Every byte here is on a round's critical path; see `journal/decisions/way-down.md`.

use alloc::vec::Vec;

use nexmoor_core::crypto::{decode_value, encode_value};
use nexmoor_core::stage::Payload;
use nexmoor_core::wire::{decode_integers, encode_integers};

/// Multiples of the step up to this magnitude are exact in an `f64`.
const MAX_MULTIPLE: f64 = (1_u64 << 52) as f64;

/// Encodes `values` with an error of at most `max_error`, or exactly if that is no longer.
pub(super) fn encode_answers(values: Vec<f64>, max_error: f64) -> Payload {
    if !(max_error.is_normal() && max_error > 0.0) {
        return values.into();
    }
    let exponent = libm::ilogb(max_error) + 1;
    let multiples: Vec<f64> =
        values.iter().map(|value| libm::round(libm::scalbn(*value, -exponent))).collect();
    if !multiples.iter().all(|multiple| multiple.abs() <= MAX_MULTIPLE) {
        return values.into();
    }
    let minimum = multiples.iter().map(|multiple| *multiple as i64).min().unwrap_or(0);
    let offsets: Vec<u64> = multiples.iter().map(|multiple| (*multiple as i64).abs_diff(minimum)).collect();
    let mut bytes = Vec::new();
    encode_integers(&offsets, &mut bytes);
    bytes.extend(encode_value(&(exponent as i16, minimum)));
    Payload { reals: Vec::new(), bytes }
}

/// Returns the `count` values of [`encode_answers`], and a bound on the error that it added to each.
pub(super) fn decode_answers(payload: &Payload, count: usize) -> Option<(Vec<f64>, f64)> {
    let mut bytes = &payload.bytes[..];
    if bytes.is_empty() {
        return (payload.reals.len() == count).then(|| (payload.reals.clone(), 0.0));
    }
    let offsets = decode_integers(count, &mut bytes)?;
    let (exponent, minimum): (i16, i64) = decode_value(bytes)?;
    let decode = |offset| Some(libm::scalbn(minimum.checked_add_unsigned(offset)? as f64, exponent.into()));
    Some((offsets.into_iter().map(decode).collect::<Option<_>>()?, libm::scalbn(0.5, exponent.into())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stated_error_is_true_and_within_the_limit() {
        let values = [-3.25e7, 1.0 / 3.0, 0.0, 3.25e7, -1e-9, 12345.678];
        for max_error in [-1.0, 0.0, 1e-310, 1e-12, 3e-8, 0.25, 0.49, 1e9, f64::INFINITY, f64::NAN] {
            let (decoded, error) = decode_answers(&encode_answers(values.into(), max_error), 6).unwrap();
            assert!(error <= max_error.max(0.0), "max_error {max_error}");
            assert!(values.iter().zip(decoded).all(|(expected, actual)| (expected - actual).abs() <= error));
        }
    }

    #[test]
    fn nearby_values_share_their_leading_bits() {
        let values = (0..12).map(|index| 20.0 + 0.05 * f64::from(index)).collect();
        assert!(encode_answers(values, 1e-5).get_byte_count() <= 32);
    }
}
