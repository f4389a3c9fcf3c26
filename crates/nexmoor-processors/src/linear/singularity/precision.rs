//! Infers from the digits of a matrix's entries how they were rounded.
//!
//! The values are used, not their text, so the result survives a conversion that pads them to 17 digits.

use alloc::format;
use alloc::vec::Vec;

/// Further digits are binary rounding noise, as in 3.7868000000000004.
const MAX_DIGIT_COUNT: usize = 15;
/// Entries with fewer significant digits, such as -1 or 0.25, are exact.
const MIN_DIGIT_COUNT: i32 = 3;
/// Entries with fewer significant digits may be exact or rounded.
const MIN_ROUNDED_DIGIT_COUNT: i32 = 6;
/// With fewer significant digits, decimal rounding exceeds that of an `f32`.
const MIN_SINGLE_DIGIT_COUNT: i32 = 7;
/// The relative error of an entry that is a short sum of `f64` values.
const DOUBLE_ERROR: f64 = 4.0 * f64::EPSILON;

/// The rounding of a file: to significant digits or to decimal places, whichever is coarser for an entry.
#[derive(Clone, Copy)]
pub(super) struct Precision {
    digit_count: i32,
    /// The power of ten of the finest decimal place.
    finest_exponent: i32,
    /// The relative error of the binary format in which the entries were computed.
    binary_error: f64,
}

/// Returns the powers of ten of the first and the last non-zero digit of `value`.
fn find_digit_exponents(value: f64) -> (i32, i32) {
    let text = format!("{:.*e}", MAX_DIGIT_COUNT - 1, value.abs());
    let (mantissa, exponent) = text.split_once('e').unwrap_or_default();
    let first: i32 = exponent.parse().unwrap_or_default();
    (first, first - (mantissa.trim_end_matches('0').len() as i32 - "1.".len() as i32))
}

impl Precision {
    /// Entries that are exact but for the rounding of an `f64`.
    pub const DOUBLE: Self = Self { digit_count: 17, finest_exponent: i32::MIN, binary_error: DOUBLE_ERROR };

    /// Infers the precision from the non-zero off-diagonal `couplings`. Diagonal entries are often sums of those, and
    /// have more digits. The median of the distinct values ignores a few edited entries and a uniform region.
    pub fn from_couplings(couplings: impl Iterator<Item = f64>) -> Self {
        let mut values: Vec<f64> = couplings.map(f64::abs).collect();
        values.sort_unstable_by(f64::total_cmp);
        values.dedup();
        let mut exponents: Vec<_> = values.iter().copied().map(find_digit_exponents).collect();
        exponents.sort_unstable_by_key(|(first, last)| first - last);
        let digit_count = exponents.get(exponents.len() / 2).map_or(0, |(first, last)| first - last + 1);
        if digit_count < MIN_DIGIT_COUNT {
            return Self::DOUBLE;
        }
        let finest_exponent = exponents.iter().map(|exponent| exponent.1).min().unwrap_or_default();
        let decimal = Self { digit_count, finest_exponent, binary_error: DOUBLE_ERROR };
        let is_single = |value: &f64| {
            let single = *value as f32;
            (f64::from(single) - value).abs() <= decimal.bound_error(*value)
                || format!("{single:e}") == format!("{value:e}")
        };
        match digit_count >= MIN_SINGLE_DIGIT_COUNT && values.iter().all(is_single) {
            true => Self { binary_error: f32::EPSILON.into(), ..decimal },
            false => decimal,
        }
    }

    /// Returns whether the entries are so short that they may be exact.
    pub fn may_be_exact(self) -> bool {
        self.digit_count < MIN_ROUNDED_DIGIT_COUNT
    }

    /// Returns the number of significant digits that the entries can be trusted to.
    pub fn count_valid_digits(self) -> i32 {
        self.digit_count.min(libm::round(-libm::log10(self.binary_error)) as i32)
    }

    /// Returns a bound on the rounding error of the entry `value`.
    pub fn bound_error(self, value: f64) -> f64 {
        if value == 0.0 {
            return 0.0;
        }
        let (first, last) = find_digit_exponents(value);
        let exponent = (first + 1 - self.digit_count).max(self.finest_exponent).min(last);
        0.5 * libm::exp10(exponent.into()) + self.binary_error * value.abs()
    }
}
