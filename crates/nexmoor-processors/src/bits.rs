//! A bit stream for the values in a summary. All summaries converge on the root, so each byte of one delays the round.
//!
//! A reader returns `None` at the end of its input, and never panics.

use alloc::vec::Vec;

use nexmoor_core::stage::Payload;

use crate::reducers::Ball;

/// The bits that state how many bits an integer has.
const LENGTH_BITS: u32 = 6;
/// The sign and the exponent of an `f64`.
const EXPONENT_BITS: u32 = 12;
/// Integers have at most this magnitude, so that sums of two do not overflow.
pub(crate) const MAX_INTEGER: i64 = 1 << 60;

fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

fn compute_divisor(first: u64, second: u64) -> u64 {
    if second == 0 { first } else { compute_divisor(second, first % second) }
}

/// Returns the ball of all reals whose first bits are `code`, with a margin of as much again.
fn decode_ball(code: u64, significand_bits: u32) -> Ball {
    let [value, next] =
        [code, code.wrapping_add(1)].map(|code| f64::from_bits(code << (52 - significand_bits)));
    Ball::from(value.midpoint(next)).widen_by((next - value).abs())
}

#[derive(Default)]
pub(crate) struct BitWriter(Vec<bool>);

impl BitWriter {
    pub fn write_bits(&mut self, value: u64, bit_count: u32) {
        self.0.extend((0..bit_count).map(|shift| value >> shift & 1 == 1));
    }

    /// Writes the length of `value`, its sign, and its bits after the first.
    pub fn write_integer(&mut self, value: i64) {
        let length = count_bits(value.unsigned_abs());
        self.write_bits(length.into(), LENGTH_BITS);
        self.write_bits(value.unsigned_abs() << 1 | u64::from(value < 0), length);
    }

    /// Writes similar `values` as multiples of a step above their minimum, and any others one by one.
    pub fn write_integers(&mut self, values: &[i64]) {
        let Some(minimum) = values.iter().copied().min() else { return };
        let (offsets, mut dense, mut sparse) =
            (values.iter().map(|value| value.abs_diff(minimum)), Self::default(), Self::default());
        let step = offsets.clone().fold(0, compute_divisor).max(1);
        let width = count_bits(offsets.clone().max().unwrap_or(0) / step);
        [minimum, step as i64 - 1].into_iter().for_each(|value| dense.write_integer(value));
        dense.write_bits(width.into(), LENGTH_BITS);
        offsets.for_each(|offset| dense.write_bits(offset / step, width));
        for value in values {
            sparse.0.push(*value != 0);
            (*value != 0).then(|| sparse.write_integer(*value));
        }
        let is_dense = dense.0.len() < sparse.0.len();
        self.0.push(is_dense);
        self.0.extend(if is_dense { dense.0 } else { sparse.0 });
    }

    /// Writes `ball` with `significand_bits`, up to 51. Returns `None` if its radius is too large for that many.
    pub fn write_ball(&mut self, ball: Ball, significand_bits: u32) -> Option<()> {
        self.0.push(ball != Ball::ZERO);
        if ball != Ball::ZERO {
            let code = ball.get_value().to_bits() >> (52 - significand_bits);
            let decoded = decode_ball(code, significand_bits);
            ((ball - decoded.get_midpoint()).get_max_magnitude() <= decoded.get_radius()).then_some(())?;
            self.write_bits(code, EXPONENT_BITS + significand_bits);
        }
        Some(())
    }

    pub fn into_payload(self) -> Payload {
        let bytes = self.0.chunks(8).map(|bits| bits.iter().rfold(0, |byte, bit| byte << 1 | u8::from(*bit)));
        Payload { reals: Vec::new(), bytes: bytes.collect() }
    }
}

pub(crate) struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(payload: &'a Payload) -> Self {
        Self { bytes: &payload.bytes, position: 0 }
    }

    pub fn read_bits(&mut self, bit_count: u32) -> Option<u64> {
        let mut positions = self.position..self.position + bit_count as usize;
        self.position = positions.end;
        positions.try_rfold(0, |value, position| {
            Some(value << 1 | u64::from(self.bytes.get(position / 8)? >> (position % 8) & 1))
        })
    }

    pub fn read_integer(&mut self) -> Option<i64> {
        let length = self.read_bits(LENGTH_BITS)? as u32;
        let bits = self.read_bits(length)?;
        let magnitude = ((1 << length | bits) >> 1) as i64;
        Some(if bits & 1 == 1 { -magnitude } else { magnitude })
    }

    pub fn read_integers(&mut self, count: usize) -> Option<Vec<i64>> {
        if count == 0 || self.read_bits(1)? == 0 {
            return (0..count)
                .map(|_| if self.read_bits(1)? == 1 { self.read_integer() } else { Some(0) })
                .collect();
        }
        let (minimum, step) = (self.read_integer()?, self.read_integer()?.checked_add(1)?);
        let width = self.read_bits(LENGTH_BITS)? as u32;
        (0..count).map(|_| minimum.checked_add(step.checked_mul(self.read_bits(width)? as i64)?)).collect()
    }

    /// Returns a finite ball that contains the written one.
    pub fn read_ball(&mut self, significand_bits: u32) -> Option<Ball> {
        match self.read_bits(1)? {
            0 => Some(Ball::ZERO),
            _ => Some(decode_ball(self.read_bits(EXPONENT_BITS + significand_bits)?, significand_bits))
                .filter(|ball| ball.get_value().is_finite() && ball.get_radius().is_finite()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integers_keep_their_values_in_few_bits() {
        let cases: [(&[i64], usize); 5] = [
            (&[], 0),
            (&[5, 10, 20, 80, 10, 10, 5, 10], 8),
            (&[0, 0, 0, 0, 0, 0, -1 << 40, 0, 3], 9),
            (&[MAX_INTEGER, -MAX_INTEGER, 1], 19),
            (&[-7; 100], 3),
        ];
        for (values, max_byte_count) in cases {
            let mut writer = BitWriter::default();
            writer.write_integers(values);
            let mut payload = writer.into_payload();
            assert_eq!(BitReader::new(&payload).read_integers(values.len()).as_deref(), Some(values));
            assert!(payload.bytes.len() <= max_byte_count, "{values:?} take {} bytes", payload.bytes.len());
            if payload.bytes.pop().is_some() {
                assert_eq!(BitReader::new(&payload).read_integers(values.len()), None);
            }
        }
    }

    #[test]
    fn a_decoded_ball_contains_the_written_one() {
        let third = Ball::ONE / Ball::from(3.0);
        for ball in [Ball::ZERO, Ball::ONE, third, -third, 1e-300.into(), 2.0_f64.next_down().into()] {
            for significand_bits in [3, 16, 48] {
                let mut writer = BitWriter::default();
                writer.write_ball(ball, significand_bits).unwrap();
                let decoded = BitReader::new(&writer.into_payload()).read_ball(significand_bits).unwrap();
                assert!(
                    (ball - decoded.get_midpoint()).get_max_magnitude() <= decoded.get_radius(),
                    "{ball:?}"
                );
            }
        }
        assert_eq!(BitWriter::default().write_ball(Ball::ONE.widen_by(1e-3), 16), None);
    }
}
