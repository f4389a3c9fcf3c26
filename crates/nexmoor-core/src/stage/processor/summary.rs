//! What a zone passes up in the two phases of an attempt.
//!
//! A check must be about one vector. Two cells that share links each hash the values at both ends of those
//! links, and the zone that holds both cells compares the hashes.

use alloc::vec::Vec;

use super::Residual;
use super::coupled::SumSummary;
use crate::impl_payload_value;
use crate::stage::StageError;

/// The most units that one phase moves for a missing commit.
pub(super) const MAX_MISSING_COUNT: usize = 256;

/// The values that devices committed while iterating.
#[derive(Default)]
pub(super) struct Tally {
    pub is_timed_out: bool,
    /// Whether the iteration has stopped for lack of airtime.
    pub is_stopped: bool,
    pub value_count: u32,
    /// A median of each element, so that a few devices that lag or have just restarted do not move it.
    pub median: Vec<f64>,
    /// The devices without a valid commit.
    pub missing: Vec<u32>,
}

impl_payload_value!(Tally { is_timed_out, is_stopped, value_count, median, missing });

impl Tally {
    pub fn merge(parts: &[Self]) -> Self {
        let value_count = parts.iter().map(|part| part.value_count).sum::<u32>();
        let dimension = parts.iter().map(|part| part.median.len()).max().unwrap_or(0);
        let median = (0..dimension).filter_map(|index| {
            let elements = parts.iter().filter_map(|part| Some((*part.median.get(index)?, part.value_count)));
            let mut elements: Vec<_> = elements.collect();
            elements.sort_by(|first, second| first.0.total_cmp(&second.0));
            let mut lower_count = 0;
            elements.into_iter().find_map(|(element, count)| {
                lower_count += count;
                (2 * lower_count >= value_count).then_some(element)
            })
        });
        Self {
            is_timed_out: parts.iter().any(|part| part.is_timed_out),
            is_stopped: parts.iter().any(|part| part.is_stopped),
            value_count,
            median: median.collect(),
            missing: parts.iter().flat_map(|part| &part.missing).copied().take(MAX_MISSING_COUNT).collect(),
        }
    }
}

/// The outcome of a check in one zone.
#[derive(Default)]
pub(super) struct Verdict {
    pub residual: Residual,
    /// The largest magnitude of an answer's element, the negated smallest, and the same without zeros. Empty without an answer.
    pub magnitudes: Vec<f64>,
    /// The index of a device whose snapshot is missing or malformed.
    pub unchecked: Option<u32>,
    /// Pairs of linked cells with their hash, unless an equal entry has matched it. Empty at the root if all
    /// cells saw the same values.
    pub borders: Vec<(u32, u32, Vec<u8>)>,
    /// Present with [`Scope::Coupled`](super::Scope::Coupled).
    pub sums: Option<SumSummary>,
}

impl_payload_value!(Verdict { residual, magnitudes, unchecked, borders, sums });

fn combine_elements(total: &mut Vec<f64>, term: &[f64], combine: fn(f64, f64) -> f64) {
    total.iter_mut().zip(term).for_each(|(total, term)| *total = combine(*total, *term));
    total.extend(term.iter().skip(total.len()));
}

impl Verdict {
    /// Fails on a non-finite term, which `f64::max` would drop.
    pub fn add_term(&mut self, residual: &Residual, magnitudes: &[f64]) -> Result<(), StageError> {
        if !residual.sums.iter().chain(&residual.maximums).chain(magnitudes).all(|real| real.is_finite()) {
            return Err("the check or an answer contains a non-finite number".into());
        }
        combine_elements(&mut self.residual.sums, &residual.sums, |first, second| first + second);
        combine_elements(&mut self.residual.maximums, &residual.maximums, f64::max);
        combine_elements(&mut self.magnitudes, magnitudes, f64::max);
        Ok(())
    }

    pub fn set_sums(&mut self, sums: SumSummary) -> Result<(), StageError> {
        self.add_term(&Residual::from_maximum(sums.largest_sum), &[])?;
        (self.unchecked, self.sums) = (sums.missing.first().copied(), Some(sums));
        Ok(())
    }

    pub fn add_zone(&mut self, other: Self) -> Result<(), StageError> {
        self.unchecked = self.unchecked.or(other.unchecked);
        for border in other.borders {
            match self.borders.iter().position(|known| *known == border) {
                Some(index) => drop(self.borders.swap_remove(index)),
                None => self.borders.push(border),
            }
        }
        self.add_term(&other.residual, &other.magnitudes)
    }
}

/// Returns the largest magnitude in `answer`, the negated smallest, and the same without the elements that are 0.
pub(super) fn get_magnitudes(answer: &[f64]) -> Result<[f64; 3], StageError> {
    if answer.is_empty() || !answer.iter().all(|element| element.is_finite()) {
        return Err("the answer is empty or contains a non-finite number".into());
    }
    let magnitudes = answer.iter().map(|element| element.abs());
    let smallest_nonzero = magnitudes.clone().filter(|magnitude| *magnitude > 0.0).fold(f64::MAX, f64::min);
    Ok([magnitudes.clone().fold(0.0, f64::max), -magnitudes.fold(f64::MAX, f64::min), -smallest_nonzero])
}
