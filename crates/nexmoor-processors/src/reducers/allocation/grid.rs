//! A lossy, mergeable histogram of weights over a plane, in a fixed number of bytes.
//!
//! A point's weight is split linearly among the four surrounding nodes. Halving the resolution of an axis then gives
//! the same result as binning at the lower resolution, so each zone picks the finest one that fits, with no
//! agreement on a range. Only nonzero nodes are sent, so an outlier costs a few bytes and no resolution.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use nexmoor_core::stage::{Payload, PayloadReader, PayloadValue, StageError};

/// See journal/decisions/allocation-in-one-sweep.md for the trade-off between this size and the size of the exact phase.
const MAX_GRID_BYTES: usize = 160;
/// The finest spacing of each axis, as a power of 2.
const FINEST_EXPONENTS: [i32; 2] = [-9, -7];
const MAX_INDEX: f64 = 1e15;
/// The inverse of the blur of binning and subdivision, as a power series in the negated second difference.
const SHARPENING_COEFFICIENTS: [f64; 3] = [0.16146, 0.0279, 0.0051];
/// A node with a smaller code holds under 6e-5 of the largest weight, and is not sent.
const MIN_CODE: u8 = 10;
const MAX_RUN_LENGTH: usize = 32;
/// `list_points` gives this many points for each node along each axis.
const SUBDIVISION_COUNT: i64 = 4;

/// The level in ramp widths, and the base-2 logarithm of a price.
pub(super) type Point = [f64; 2];
type Weights = BTreeMap<[i64; 2], f64>;

#[derive(Clone, Default)]
pub(super) struct Grid {
    /// How many times the resolution was halved, along the two axes in turn.
    coarseness: u8,
    weights: Weights,
}

/// Moves each weight along `axis`, to the indexes and by the factors that `spread` gives for its index.
fn spread_weights<I: IntoIterator<Item = (i64, f64)>>(
    weights: &Weights,
    axis: usize,
    spread: impl Fn(i64) -> I,
) -> Weights {
    let mut terms = Vec::with_capacity(3 * weights.len());
    for (node, weight) in weights {
        for (index, factor) in spread(node[axis]).into_iter().filter(|(_, factor)| *factor != 0.0) {
            let mut target = *node;
            target[axis] = index;
            terms.push((target, weight * factor));
        }
    }
    // The terms are almost in order, so sorting them is several times faster than inserting each into the map.
    terms.sort_by_key(|(target, _)| *target);
    let groups = terms.chunk_by(|first, second| first.0 == second.0);
    groups.map(|group| (group[0].0, group.iter().fold(0.0, |sum, (_, term)| sum + term))).collect()
}

impl Grid {
    pub(super) fn from_point(point: Point, weight: f64) -> Self {
        let mut grid = Self::default();
        if weight > 0.0 && weight.is_finite() && point.iter().all(|coordinate| coordinate.is_finite()) {
            grid.weights.insert([0, 0], weight);
            for (axis, coordinate) in point.into_iter().enumerate() {
                let position = (coordinate / grid.get_spacing(axis)).clamp(-MAX_INDEX, MAX_INDEX);
                let (index, fraction) = (libm::floor(position) as i64, position - libm::floor(position));
                grid.weights =
                    spread_weights(&grid.weights, axis, |_| [(index, 1.0 - fraction), (index + 1, fraction)]);
            }
        }
        grid
    }

    pub(super) fn get_spacing(&self, axis: usize) -> f64 {
        libm::scalbn(1.0, FINEST_EXPONENTS[axis] + (i32::from(self.coarseness) + 1 - axis as i32) / 2)
    }

    fn halve_resolution(&mut self) {
        self.weights = spread_weights(&self.weights, usize::from(self.coarseness % 2), |index| {
            let upper_factor = 0.5 * (index & 1) as f64;
            [(index >> 1, 1.0 - upper_factor), ((index >> 1) + 1, upper_factor)]
        });
        self.coarseness = self.coarseness.saturating_add(1);
    }

    pub(super) fn merge(self, other: Self) -> Self {
        let (mut finer, mut coarser) =
            if self.coarseness < other.coarseness { (self, other) } else { (other, self) };
        while finer.coarseness < coarser.coarseness {
            finer.halve_resolution();
        }
        for (node, weight) in finer.weights {
            *coarser.weights.entry(node).or_default() += weight;
        }
        coarser
    }

    pub(super) fn scale_by(mut self, factor: f64) -> Self {
        self.weights.values_mut().for_each(|weight| *weight *= factor);
        self
    }

    pub(super) fn is_finite(&self) -> bool {
        self.weights.values().all(|weight| weight.is_finite())
    }

    /// Returns weighted points that approximate the original ones. Binning and subdivision both blur the weights,
    /// so they are first sharpened by as much; some results are therefore negative. Only the axes from
    /// `first_axis` on are refined in this way.
    pub(super) fn list_points(&self, first_axis: usize) -> Vec<(Point, f64)> {
        let mut weights = self.weights.clone();
        for axis in first_axis..2 {
            let mut difference = weights.clone();
            for coefficient in SHARPENING_COEFFICIENTS {
                difference = spread_weights(&difference, axis, |index| {
                    [(index - 1, -1.0), (index, 2.0), (index + 1, -1.0)]
                });
                difference
                    .iter()
                    .for_each(|(node, weight)| *weights.entry(*node).or_default() += coefficient * weight);
            }
            weights = spread_weights(&weights, axis, |index| {
                (1 - SUBDIVISION_COUNT..SUBDIVISION_COUNT).map(move |offset| {
                    let factor = (SUBDIVISION_COUNT - offset.abs()) as f64 / SUBDIVISION_COUNT.pow(2) as f64;
                    (index * SUBDIVISION_COUNT + offset, factor)
                })
            });
        }
        let get_divisor = |axis| if axis < first_axis { 1.0 } else { SUBDIVISION_COUNT as f64 };
        let spacings = [0, 1].map(|axis| self.get_spacing(axis) / get_divisor(axis));
        weights
            .into_iter()
            .map(|(node, weight)| ([0, 1].map(|axis| node[axis] as f64 * spacings[axis]), weight))
            .collect()
    }

    /// Writes runs of adjacent nodes, each weight as the cube root of its fraction of the largest, in one byte.
    /// Returns `None` if that takes more than `MAX_GRID_BYTES`.
    fn encode_nodes(&self) -> Option<Payload> {
        let largest = self.weights.values().copied().fold(0.0, f64::max);
        let mut runs: Vec<([i64; 2], Vec<u8>)> = Vec::new();
        let get_code = |weight: f64| libm::round(255.0 * libm::cbrt(weight / largest)) as u8;
        let codes = self.weights.iter().map(|(node, weight)| (node, get_code(*weight)));
        for (index, (node, code)) in codes.filter(|(_, code)| *code >= MIN_CODE).enumerate() {
            match runs.last_mut() {
                _ if index == MAX_GRID_BYTES => return None,
                Some((start, codes))
                    if [start[0], start[1] + codes.len() as i64] == *node && codes.len() < MAX_RUN_LENGTH =>
                {
                    codes.push(code);
                }
                _ => runs.push((*node, [code].into())),
            }
        }
        let mut payload = runs.len().to_payload();
        let Some(&([first_row, _], _)) = runs.first() else { return Some(payload) };
        (self.coarseness, largest as f32, first_row).write_to(&mut payload);
        let mut previous = [first_row, 0];
        for (start, codes) in runs {
            let header = (start[0] - previous[0]) as u64 * MAX_RUN_LENGTH as u64 + codes.len() as u64 - 1;
            (header, start[1] - previous[1]).write_to(&mut payload);
            payload.bytes.extend(codes);
            previous = start;
        }
        Some(payload).filter(|payload| payload.bytes.len() <= MAX_GRID_BYTES)
    }
}

impl PayloadValue for Grid {
    fn write_to(&self, payload: &mut Payload) {
        let mut grid = self.clone();
        loop {
            if let Some(encoded) = grid.encode_nodes() {
                return payload.bytes.extend(encoded.bytes);
            }
            grid.halve_resolution();
            // Only a forged grid gets this coarse. The axes no longer alternate, so it might never fit.
            if grid.coarseness == u8::MAX {
                grid.weights.clear();
            }
        }
    }

    fn read_from(reader: &mut PayloadReader<'_>) -> Result<Self, StageError> {
        let run_count: usize = reader.read_value()?;
        if run_count == 0 {
            return Ok(Self::default());
        } else if run_count > MAX_GRID_BYTES {
            return Err("a grid has more runs than fit MAX_GRID_BYTES".into());
        }
        let (coarseness, largest, first_row): (u8, f32, i64) = reader.read_value()?;
        let (mut weights, mut start) = (Weights::new(), [first_row, 0]);
        for _ in 0..run_count {
            let (header, column_delta): (u64, i64) = reader.read_value()?;
            let deltas = [(header / MAX_RUN_LENGTH as u64) as i64, column_delta];
            let limit = 2 * MAX_INDEX as i64;
            start = [0, 1].map(|axis| start[axis].saturating_add(deltas[axis]).clamp(-limit, limit));
            for (offset, code) in (0..).zip(reader.read_bytes(header as usize % MAX_RUN_LENGTH + 1)?) {
                let root = f64::from(*code) / 255.0;
                weights.insert([start[0], start[1] + offset], f64::from(largest) * root * root * root);
            }
        }
        Ok(Self { coarseness, weights })
    }
}
