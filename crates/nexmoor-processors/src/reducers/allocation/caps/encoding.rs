//! The payload of one zone: a curve for each group that is the innermost of one of its contributors.
//!
//! In the first phase a hinge is rounded to a grid, on which it takes about 6 bytes. Decoding and rounding again
//! adds no error. A zone whose hinges do not fit one payload sends clusters of them.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::vec::Vec;

use nexmoor_core::Reason;
use nexmoor_core::stage::{Bounded, Payload, PayloadValue, StageError};

use super::curve::{Curve, Hinge};
use crate::reducers::Ball;

/// The grid drops this many of a significand's 52 bits. journal/decisions/nested-caps.md compares other values.
const DROPPED_BIT_COUNT: u32 = 14;
/// A code stands for all reals within this many grid steps. The part above 1/2 leaves room for a ball's radius.
const CODE_RADIUS: f64 = 0.625;

fn decode_ball(code: i64) -> Ball {
    let [value, next] = [0, 1].map(|step| f64::from_bits((code.unsigned_abs() + step) << DROPPED_BIT_COUNT));
    Bounded { value: value.copysign(code as f64), absolute_error: CODE_RADIUS * (next - value) }.into()
}

/// Returns the code whose ball contains `ball`, if there is one.
fn encode_ball(ball: Ball) -> Option<i64> {
    let magnitude = (ball.get_value().abs().to_bits() >> (DROPPED_BIT_COUNT - 1)).div_ceil(2) as i64;
    let code = if ball.get_value() < 0.0 { -magnitude } else { magnitude };
    let decoded = decode_ball(code);
    let is_contained = (ball - decoded.get_midpoint()).get_max_magnitude() <= decoded.get_radius();
    (decoded == ball || is_contained).then_some(code)
}

/// A hinge on the grid. In the order of these fields, neighbors have equal slopes and close breakpoints.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct CodedHinge {
    slope: i64,
    group: usize,
    breakpoint: u64,
}

impl CodedHinge {
    fn from_hinge(hinge: &Hinge, group: usize) -> Option<Self> {
        let breakpoint = encode_ball(hinge.breakpoint).filter(|_| hinge.spread.is_none())?.try_into().ok()?;
        Some(Self { slope: encode_ball(hinge.slope)?, group, breakpoint })
    }
}

/// For each slope, its difference from the previous one and, for each group, the differences of its breakpoints.
type DeltaCodes = Vec<(i64, Vec<(usize, Vec<u64>)>)>;
/// A group, the sum of its minimums, its offset unless that is 0, and its hinges that are not on the grid.
type CurveHeader = (usize, Ball, Option<Ball>, Vec<Hinge>);

fn encode_deltas(mut hinges: Vec<CodedHinge>) -> DeltaCodes {
    hinges.sort_unstable();
    let encode_group = |hinges: &[CodedHinge]| {
        let deltas = hinges.windows(2).map(|pair| pair[1].breakpoint - pair[0].breakpoint);
        (hinges[0].group, [hinges[0].breakpoint].into_iter().chain(deltas).collect())
    };
    let slopes = hinges.chunk_by(|left, right| left.slope == right.slope).scan(0, |previous, hinges| {
        let delta = hinges[0].slope - core::mem::replace(previous, hinges[0].slope);
        Some((delta, hinges.chunk_by(|left, right| left.group == right.group).map(encode_group).collect()))
    });
    slopes.collect()
}

/// Merges tied hinges, and then each `cluster_size` adjacent ones of one sign.
fn cluster_hinges(mut hinges: Vec<Hinge>, cluster_size: usize) -> Vec<Hinge> {
    let is_falling = |hinge: &Hinge| hinge.slope.get_value() > 0.0;
    hinges.sort_by_key(|hinge| (is_falling(hinge), hinge.breakpoint.get_value().to_bits()));
    let clusters = hinges.chunk_by(|left, right| is_falling(left) == is_falling(right)).flat_map(|hinges| {
        let mut distinct: Vec<Hinge> =
            hinges.chunk_by(Hinge::is_tied_with).map(Hinge::from_cluster).collect();
        // The last hinge holds every breakpoint above the range, so its slope would dominate a cluster's error.
        let last = distinct.pop();
        distinct.chunks(cluster_size).map(Hinge::from_cluster).chain(last).collect::<Vec<_>>()
    });
    clusters.collect()
}

#[derive(Default)]
pub(super) struct ZoneCurves(pub BTreeMap<usize, Curve>);

impl ZoneCurves {
    pub(super) fn add_curve(&mut self, group: usize, curve: Curve) {
        self.0.entry(group).or_default().add_curve(curve);
    }

    /// Adds the curves of a child zone.
    pub(super) fn add_payload(&mut self, payload: &Payload) -> Result<(), StageError> {
        let (headers, codes): (Vec<CurveHeader>, DeltaCodes) = PayloadValue::from_payload(payload)?;
        for (group, minimum, offset, hinges) in headers {
            self.add_curve(group, Curve { minimum, offset: offset.unwrap_or_default(), hinges });
        }
        let mut slope_code = 0_i64;
        for (slope_delta, groups) in codes {
            slope_code = slope_code.wrapping_add(slope_delta);
            for (group, deltas) in groups {
                let hinges = deltas.into_iter().scan(0_i64, |code, delta| {
                    *code = code.wrapping_add_unsigned(delta);
                    Some(Hinge {
                        slope: decode_ball(slope_code),
                        breakpoint: decode_ball(*code),
                        spread: None,
                    })
                });
                self.0.entry(group).or_default().hinges.extend(hinges);
            }
        }
        Ok(())
    }

    fn encode_curves(&self, is_rounded: bool, cluster_size: usize) -> Payload {
        let mut coded_hinges = Vec::new();
        let headers = self.0.iter().map(|(group, curve)| {
            let mut other_hinges = Vec::new();
            for hinge in &curve.hinges {
                match is_rounded.then(|| CodedHinge::from_hinge(hinge, *group)).flatten() {
                    Some(coded_hinge) => coded_hinges.push(coded_hinge),
                    None => other_hinges.push(*hinge),
                }
            }
            let offset = Some(curve.offset).filter(|offset| *offset != Ball::ZERO);
            (*group, curve.minimum, offset, cluster_hinges(other_hinges, cluster_size))
        });
        let headers: Vec<CurveHeader> = headers.collect();
        (headers, encode_deltas(coded_hinges)).to_payload()
    }

    /// Returns the payload with the smallest clusters that fit. `is_rounded` allows the grid. If none fits, a payload
    /// that `is_local` has no clusters.
    pub(super) fn build_payload(&self, is_rounded: bool, is_local: bool) -> Result<Payload, StageError> {
        let max_hinge_count = self.0.values().map(|curve| curve.hinges.len()).max().unwrap_or(0);
        let cluster_sizes = (0..=max_hinge_count.next_power_of_two().ilog2()).map(|exponent| 1 << exponent);
        let mut payloads = cluster_sizes.map(|size| self.encode_curves(is_rounded && size == 1, size));
        let payload = payloads.find(|payload| payload.get_byte_count() <= Payload::MAX_BYTES);
        payload.or_else(|| is_local.then(|| self.encode_curves(is_rounded, 1))).ok_or_else(|| {
            let message = format!(
                "one region has devices of {} capped groups, whose totals exceed {} bytes; lower region_size",
                self.0.len(),
                Payload::MAX_BYTES
            );
            StageError::new(Reason::ProcessorError, message)
        })
    }
}
