//! What a region's summary carries for the solve, and its encoding.

use alloc::vec::Vec;

use nexmoor_core::stage::Payload;

use crate::bits::{BitReader, BitWriter};
use crate::linear::encoding::{Magnitude, get_max_magnitude};

/// No value is more than this many steps, so each multiple is exact in an `f64`.
const MAX_MULTIPLE: f64 = (1_u64 << 52) as f64;
/// A box has fewer coordinates than this.
const MAX_COLUMN_COUNT: usize = 1 << 9;

/// Bounds that hold at every point of the box.
#[derive(Clone, Copy, Default)]
pub(super) struct Bounds {
    /// On the error of an element of the right-hand side, and on its change from the center.
    pub input_error: f64,
    pub input_change: f64,
    /// On the solution at the center, with a boundary of zeros.
    pub largest_value: f64,
    /// On the distance of an answer from [`CondensedRegion::level`], if the boundary has that value.
    pub deviation: f64,
    /// On the error of a condensed element.
    pub boundary_error: f64,
}

pub(super) struct CondensedRegion {
    /// The right-hand side at the center of the box and its slopes, condensed onto the boundary, without row scaling.
    pub columns: Vec<Vec<f64>>,
    /// A typical value of the region, of which [`round_level`] changes nothing.
    pub level: f64,
    pub bounds: Bounds,
}

/// Returns a value near `level` that a payload holds exactly.
pub(super) fn round_level(level: f64) -> f64 {
    if level.is_finite() { Magnitude::round_down(level).to_value().copysign(level) } else { 0.0 }
}

impl CondensedRegion {
    /// Rounds each condensed element by at most about `max_error`, and adds that rounding to the bound.
    pub fn encode_payload(&self, max_error: f64) -> Option<Payload> {
        let largest = get_max_magnitude(self.columns.iter().flatten().copied());
        let least_step = Magnitude::round_up((largest / MAX_MULTIPLE).max(f64::MIN_POSITIVE));
        let step = Magnitude::round_down((2.0 * max_error).min(largest)).max(least_step);
        let to_multiple = |value: &f64| libm::round(value / step.to_value()) as i64;
        // The root's sums round too.
        let bound_error = |value: &f64| {
            (value - to_multiple(value) as f64 * step.to_value()).abs() + 8.0 * f64::EPSILON * value.abs()
        };
        let rows = 0..self.columns.first()?.len();
        let errors = rows.map(|row| self.columns.iter().map(|column| bound_error(&column[row])).sum());
        let Bounds { input_error, input_change, largest_value, deviation, boundary_error } = self.bounds;
        let bounds =
            [input_error, input_change, largest_value, deviation, boundary_error + get_max_magnitude(errors)];
        let mut writer = BitWriter::default();
        writer.write_bits((self.level < 0.0).into(), 1);
        for magnitude in
            [step, Magnitude::round_down(self.level)].into_iter().chain(bounds.map(Magnitude::round_up))
        {
            writer.write_bits(magnitude.to_code(), u16::BITS);
        }
        writer.write_integer(self.columns.len() as i64);
        self.columns
            .iter()
            .for_each(|column| writer.write_integers(&Vec::from_iter(column.iter().map(to_multiple))));
        Some(writer.into_payload())
    }

    /// Returns `None` unless `payload` holds finite bounds and columns of `row_count` elements.
    pub fn decode_payload(payload: &Payload, row_count: usize) -> Option<Self> {
        let mut reader = BitReader::new(payload);
        let sign = if reader.read_bits(1)? == 1 { -1.0 } else { 1.0 };
        let values = [(); 7].map(|()| {
            reader.read_bits(u16::BITS).map_or(f64::INFINITY, |code| Magnitude::from_code(code).to_value())
        });
        let [step, level, input_error, input_change, largest_value, deviation, boundary_error] =
            Some(values).filter(|values| values.iter().all(|value| value.is_finite()))?;
        let count =
            usize::try_from(reader.read_integer()?).ok().filter(|count| *count <= MAX_COLUMN_COUNT)?;
        let read_column = |_| {
            Some(
                reader.read_integers(row_count)?.into_iter().map(|multiple| multiple as f64 * step).collect(),
            )
        };
        Some(Self {
            columns: (0..count).map(read_column).collect::<Option<_>>()?,
            level: sign * level,
            bounds: Bounds { input_error, input_change, largest_value, deviation, boundary_error },
        })
    }
}
