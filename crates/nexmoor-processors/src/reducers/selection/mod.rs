//! Exact order statistics by radix selection: quantiles and the trimmed mean.
//!
//! A value's key is its bit pattern, reordered to sort like the value. Each phase counts the keys in a window by
//! as long a prefix as its byte budget allows, and the next window is the prefix that holds the requested rank.
//! A phase fixes at least 3 more bits, and all of them once the window's distinct values fit the budget.

mod buckets;

use alloc::format;
use alloc::sync::Arc;
use alloc::vec::Vec;

use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{Context, Estimate, Member, Operand, Outcome, Reducer, Settings, StageError};
use nexmoor_core::{Mesh, Reason};

use self::buckets::{Buckets, Window, from_key, get_prefix, to_key};
use super::Ball;
use super::grouping::{Grouping, build_grouped};
use super::statistic::{
    BuildResult, build_estimate, merge_elements, read_elements, require_operand, round_output,
};

/// The largest number of values in one answer.
const MAX_OUTPUT_COUNT: usize = 32;
/// The budget of a window with many values, which every zone fills.
const COUNTING_BYTES: usize = 256;
/// The budget of a window whose values fit into it. Each zone sends only its own part of these.
const LISTING_BYTES: usize = 2400;
const BYTES_PER_LISTED_VALUE: usize = 9;
const TOTAL_BYTES: usize = 12_000;

enum Goal {
    Quantiles(Arc<[f64]>),
    /// The fraction of the contributors that is dropped at each end.
    TrimmedMean(f64),
}

struct Selection {
    field: Operand,
    goal: Goal,
    /// The budget of all windows, which is a group's share of [`TOTAL_BYTES`].
    total_bytes: usize,
}

fn build_selection(mut settings: Settings<'_>, goal: Goal) -> BuildResult {
    let field = require_operand(&mut settings, "field", goal.get_max_element_count())?;
    let grouping = Grouping::from_settings(&mut settings)?;
    let total_bytes = TOTAL_BYTES / grouping.as_ref().map_or(1, Grouping::get_count);
    build_grouped(Selection { field, goal, total_bytes }, grouping, &settings)
}

pub(super) fn build_quantile(mesh: &Mesh, spec: &StageSpec) -> BuildResult {
    let mut settings = Settings::new(mesh, spec);
    let probabilities = settings.get_vector("probabilities")?.unwrap_or([0.5].into());
    let is_valid = probabilities.iter().all(|probability| (0.0..=1.0).contains(probability));
    if !is_valid || !(1..=MAX_OUTPUT_COUNT).contains(&probabilities.len()) {
        let message = format!("expected 1 to {MAX_OUTPUT_COUNT} numbers from 0 to 1");
        return Err(settings.build_error("probabilities", message));
    }
    build_selection(settings, Goal::Quantiles(probabilities))
}

pub(super) fn build_trimmed_mean(mesh: &Mesh, spec: &StageSpec) -> BuildResult {
    let mut settings = Settings::new(mesh, spec);
    let fraction = settings.get_number_in("fraction", 0.0..=0.5)?.unwrap_or(0.1);
    build_selection(settings, Goal::TrimmedMean(fraction))
}

impl Goal {
    fn get_max_element_count(&self) -> usize {
        match self {
            Self::Quantiles(probabilities) => MAX_OUTPUT_COUNT / probabilities.len(),
            Self::TrimmedMean(_) => MAX_OUTPUT_COUNT,
        }
    }

    /// Returns, for each output of one element, the two ranks that it needs and the weight of the second.
    fn get_ranks(&self, value_count: u32) -> Vec<([u32; 2], f64)> {
        let last_rank = value_count.saturating_sub(1);
        match self {
            Self::Quantiles(probabilities) => {
                let positions = probabilities.iter().map(|probability| probability * f64::from(last_rank));
                positions
                    .map(|position| ([position as u32, libm::ceil(position) as u32], position % 1.0))
                    .collect()
            }
            Self::TrimmedMean(fraction) => {
                let dropped_count = ((fraction * f64::from(value_count)) as u32).min(last_rank / 2);
                [([dropped_count, last_rank - dropped_count], 0.0)].into()
            }
        }
    }
}

/// An empty query stands for one window with all values for each element.
fn list_windows(query: &[Window], element_count: usize) -> Vec<Window> {
    let build_window =
        |element| Window { element, prefix: 0, shift: 64, first_rank: 0, value_count: u32::MAX };
    if query.is_empty() { (0..element_count).map(build_window).collect() } else { query.into() }
}

/// Returns the mean of the values with ranks from `first` to `last`, given the windows of one element.
fn compute_trimmed_mean<'a>(
    sweeps: impl Iterator<Item = (&'a Window, &'a Buckets)>,
    [first, last]: [u32; 2],
) -> Ball {
    let (mut sum, mut error) = (Ball::ZERO, 0.0f64);
    for (window, buckets) in sweeps {
        for bucket in buckets.get_windows(*window) {
            let end = bucket.first_rank.saturating_add(bucket.value_count).min(last + 1);
            let kept_count = end.saturating_sub(bucket.first_rank.max(first));
            sum = sum + Ball::from(from_key(bucket.prefix)) * Ball::from(f64::from(kept_count));
        }
        sum = sum + buckets.inner_sum.unwrap_or_default();
        error = error.max(buckets.error);
    }
    (sum / Ball::from(f64::from(last - first + 1))).widen_by(error)
}

impl Reducer for Selection {
    /// Ascending by element, then by key.
    type Query = Vec<Window>;
    type Term = Vec<Buckets>;
    type Output = Vec<Ball>;

    fn allows_pre_aggregation(&self) -> bool {
        true
    }

    fn map(
        &self,
        _: &Context<'_>,
        query: &Vec<Window>,
        member: &Member<'_>,
    ) -> Result<Vec<Buckets>, StageError> {
        let elements = read_elements(&self.field, member)?;
        let limit = self.goal.get_max_element_count();
        if elements.len() > limit {
            let message = format!("field has {} elements; the limit is {limit}", elements.len());
            return Err(StageError::new(Reason::ProcessorError, message));
        }
        let windows = list_windows(query, elements.len());
        let terms = windows.iter().enumerate().map(|(index, window)| {
            let element = *elements.get(window.element).ok_or("a window names an unknown element")?;
            let compare =
                |value: f64, window: &Window| get_prefix(to_key(value), window.shift).cmp(&window.prefix);
            let is_trimmed = matches!(self.goal, Goal::TrimmedMean(_));
            let upper_window =
                windows.get(index + 1).filter(|next| is_trimmed && next.element == window.element);
            let value = element.get_value();
            let may_be_inside = compare(element.get_upper_bound(), window).is_ge()
                && compare(element.get_lower_bound(), upper_window.unwrap_or(window)).is_le();
            Ok(Buckets {
                shift: 0,
                counts: compare(value, window).is_eq().then(|| (to_key(value), 1)).into_iter().collect(),
                error: if may_be_inside { element.get_radius() } else { 0.0 },
                inner_sum: upper_window.map(|upper_window| {
                    let is_between = compare(value, window).is_gt() && compare(value, upper_window).is_lt();
                    Ball::from(if is_between { value } else { 0.0 })
                }),
            })
        });
        terms.collect()
    }

    fn merge(
        &self,
        query: &Vec<Window>,
        left: Vec<Buckets>,
        right: Vec<Buckets>,
    ) -> Result<Vec<Buckets>, StageError> {
        let largest_budget = (self.total_bytes / left.len().max(1)).clamp(32, LISTING_BYTES);
        let mut value_counts = query.iter().map(|window| window.value_count as usize);
        merge_elements(left, right, |left, right| {
            let is_listed =
                value_counts.next().is_some_and(|count| count <= largest_budget / BYTES_PER_LISTED_VALUE);
            left.merge(right, if is_listed { largest_budget } else { largest_budget.min(COUNTING_BYTES) })
        })
    }

    fn finish(
        &self,
        context: &Context<'_>,
        query: Vec<Window>,
        total: Vec<Buckets>,
    ) -> Result<Outcome<Vec<Window>, Vec<Ball>>, StageError> {
        let windows = list_windows(&query, total.len());
        let element_count =
            windows.last().map_or(0, |window| window.element.saturating_add(1).min(windows.len()));
        let (mut next_query, mut output, mut is_exact) = (Vec::new(), Vec::new(), true);
        for element in 0..element_count {
            let sweeps = windows.iter().zip(&total).filter(|(window, _)| window.element == element);
            for (ranks, weight) in self.goal.get_ranks(context.contributor_count) {
                let mut values = [Ball::ZERO; 2];
                for (rank, value) in ranks.into_iter().zip(&mut values) {
                    let found = sweeps.clone().find_map(|(window, buckets)| {
                        let has_rank =
                            |bucket: &Window| rank.wrapping_sub(bucket.first_rank) < bucket.value_count;
                        Some((window, buckets, buckets.get_windows(*window).find(has_rank)?))
                    });
                    let (window, buckets, bucket) = found.ok_or("the counts of two sweeps disagree")?;
                    *value = Ball::from(from_key(bucket.prefix)).widen_by(buckets.error);
                    // The error may belong to another value in the window, as beside an exact 0.
                    let is_loose =
                        buckets.error > context.mesh.get_policy().tolerance * value.get_min_magnitude();
                    is_exact &= bucket.shift == 0 && (window.shift == 0 || !is_loose);
                    next_query.push(bucket);
                }
                output.push(match self.goal {
                    Goal::Quantiles(_) => values[0] * (Ball::ONE - weight.into()) + values[1] * weight.into(),
                    Goal::TrimmedMean(_) => compute_trimmed_mean(sweeps.clone(), ranks),
                });
            }
        }
        next_query.sort_by_key(|window| (window.element, window.first_rank));
        next_query.dedup();
        Ok(if is_exact { round_output(output) } else { Outcome::Sweep(next_query) })
    }

    fn evaluate(
        &self,
        context: &Context<'_>,
        output: Vec<Ball>,
        _: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        Ok(build_estimate(context, &output))
    }
}
