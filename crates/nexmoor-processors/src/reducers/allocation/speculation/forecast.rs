//! Predicts the reference and the price from the inputs that have arrived so far.
//!
//! A device without a new input counts with its previous one, moved by the mean change of the others in its shard, so
//! uneven rain is predicted too. One without any input counts as an average device. The sampling error sizes the box.

use alloc::vec::Vec;

use nexmoor_core::metering::{Work, record_work};
use nexmoor_core::stage::{Context, InputSample, Member};
use nexmoor_core::{Mesh, impl_payload_value};

use super::guess::{GuessBox, Interval, MIN_REFERENCE_MARGIN};
use crate::reducers::allocation::BuiltInCost;
use crate::reducers::allocation::breakpoints::BreakpointSearch;
use crate::reducers::allocation::problem::Operands;
use crate::reducers::allocation::sketch::Sketch;

/// The box extends this many standard deviations of the sampling error.
const DEVIATION_COUNT: f64 = 3.5;
/// The assumed change of the levels in a shard without new inputs, in ramp widths, or relatively of its demands.
const UNOBSERVED_CHANGE: f64 = 0.02;
/// In a first round, this share of the devices is expected to get no input that counts, with this standard deviation.
const SILENT_SHARE: f64 = 0.015;
const SILENT_DEVIATION: f64 = 0.006;
/// The variance of the shares, per unit of that of their linear stand-ins, which no limit clamps.
const CLAMPED_VARIANCE: f64 = 0.7;
/// Covers the rounding of the levels' sum, and inputs that change again, in ramp widths.
const REFERENCE_MARGIN: f64 = 5e-4;
/// The floating-point operations that find a window in a sketch, for a simulated processor's time.
const HINT_OPERATION_COUNT: usize = 2_500_000;

pub(super) struct Forecast {
    sketch: Option<Sketch>,
    /// The expected number of contributors in `sketch`, and how many of them have had no input yet.
    contributor_count: f32,
    imputed_count: f32,
    /// The number of devices in shards without any input.
    unknown_count: f32,
    /// The variances of the sum of the levels, in ramp widths, and of the total share.
    level_variance: f32,
    share_variance: f32,
}

impl_payload_value!(Forecast {
    sketch,
    contributor_count,
    imputed_count,
    unknown_count,
    level_variance,
    share_variance
});

fn compute_mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len().max(1) as f64;
    values.sum::<f64>() / count
}

/// Returns the variance of the sum of `unknown_count` values, if each is taken to be the mean of `observed`.
fn compute_sum_variance(observed: &[f64], unknown_count: f64) -> f64 {
    let (mean, count) = (compute_mean(observed.iter().copied()), observed.len().max(1) as f64);
    let squares: f64 = observed.iter().map(|value| (value - mean) * (value - mean)).sum();
    squares / (count - 1.0).max(1.0) * unknown_count * (1.0 + unknown_count / count)
}

impl Forecast {
    pub fn from_samples(
        search: &BreakpointSearch,
        context: &Context<'_>,
        samples: &[InputSample<'_>],
    ) -> Self {
        let (problem, balances) =
            (&search.problem, search.problem.list_balances(context).unwrap_or_default());
        // A device whose group has used up its allotment gets nothing, and still counts for the reference.
        let read_operands = |member: &Member<'_>| {
            let mut operands = problem.read_operands(context, member).ok()?;
            let mut groups = problem.tree.list_path(problem.tree.get_innermost_group(member.node));
            if groups.any(|group| balances.get(group) == Some(&0.0)) {
                operands[1..=2].fill(0.0);
            }
            Some(operands)
        };
        let (mut pairs, mut new, mut stale) = (Vec::new(), Vec::new(), Vec::new());
        for sample in samples {
            match (read_operands(&sample.previous), read_operands(&sample.current)) {
                (Some(previous), Some(current)) => pairs.push([previous, current]),
                (None, Some(current)) => new.push(current),
                (Some(previous), None) => stale.push(previous),
                (None, None) => {}
            }
        }
        let ramp_width = search.get_sketchable_rule().map(|rule| rule.ramp_width);
        // Returns the level in ramp widths, and a linear stand-in for the share at `reference`.
        let describe_device =
            |&[_, minimum, maximum, last, reduction]: &Operands, reference: f64| match ramp_width {
                Some(width) => {
                    let demand = minimum + (maximum - minimum) * (0.5 + (reference - last) / width);
                    [last / width, (1.0 - reduction) * demand]
                }
                None => [0.0, last.min(maximum).max(minimum)],
            };
        let (stale_count, fresh_count) = (stale.len() as f64, (pairs.len() + new.len()) as f64);
        let blank_count = samples.len() as f64 - stale_count - fresh_count;
        // Devices without an input report at the rate of the new ones so far. In a first round, almost all do.
        let imputed_count = match pairs.len() + stale.len() {
            0 if new.is_empty() => 0.0,
            0 => (blank_count - SILENT_SHARE * samples.len() as f64).max(0.0),
            _ => blank_count.min(new.len() as f64 * stale_count / pairs.len().max(1) as f64),
        };
        let new_level = compute_mean(new.iter().map(|operands| operands[3]));
        let [level_variance, share_variance] = [0, 1].map(|index| {
            let changes = pairs.iter().map(|[previous, current]| {
                describe_device(current, previous[3])[index] - describe_device(previous, previous[3])[index]
            });
            let values =
                Vec::from_iter(new.iter().map(|operands| describe_device(operands, new_level)[index]));
            let scale = |operands: &Operands| {
                [f64::from(ramp_width.is_some()), describe_device(operands, operands[3])[1]]
            };
            let drift = UNOBSERVED_CHANGE * stale.iter().map(|operands| scale(operands)[index]).sum::<f64>();
            let unobserved = if pairs.len() < 2 { drift * drift } else { 0.0 };
            compute_sum_variance(&Vec::from_iter(changes), stale_count)
                + compute_sum_variance(&values, imputed_count)
                + unobserved
        });
        let change = compute_mean(pairs.iter().map(|[previous, current]| current[3] - previous[3]));
        stale.iter_mut().for_each(|operands| operands[3] += change);
        let sketch_all = |devices: &mut dyn Iterator<Item = &Operands>| {
            devices.filter_map(|operands| search.sketch_operands(operands)).reduce(Sketch::merge)
        };
        let known = sketch_all(&mut pairs.iter().map(|[_, current]| current).chain(&stale));
        let imputed =
            sketch_all(&mut new.iter()).map(|sketch| sketch.scale_by(1.0 + imputed_count / new.len() as f64));
        let sketch = known.into_iter().chain(imputed).reduce(Sketch::merge);
        Self {
            unknown_count: if sketch.is_none() { samples.len() as f32 } else { 0.0 },
            sketch,
            contributor_count: (stale_count + fresh_count + imputed_count) as f32,
            imputed_count: imputed_count as f32,
            level_variance: level_variance as f32,
            share_variance: share_variance as f32,
        }
    }

    /// Returns whether the counts fit `mesh`, and the variances are numbers.
    pub fn is_plausible(&self, mesh: &Mesh) -> bool {
        let counts = [self.contributor_count, self.imputed_count, self.unknown_count];
        counts.iter().all(|count| (0.0..=mesh.get_node_count() as f32).contains(count))
            && [self.level_variance, self.share_variance]
                .iter()
                .all(|variance| (0.0..f32::MAX).contains(variance))
            && self.sketch.as_ref().is_none_or(Sketch::is_finite)
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            sketch: self.sketch.into_iter().chain(other.sketch).reduce(Sketch::merge),
            contributor_count: self.contributor_count + other.contributor_count,
            imputed_count: self.imputed_count + other.imputed_count,
            unknown_count: self.unknown_count + other.unknown_count,
            level_variance: self.level_variance + other.level_variance,
            share_variance: self.share_variance + other.share_variance,
        }
    }

    /// Returns the box for `quota`. `ramp_width` is 0 if the demand has no reference.
    pub fn build_box(self, cost: BuiltInCost, ramp_width: f64, quota: f64) -> Option<GuessBox> {
        record_work(Work::FloatOperation, HINT_OPERATION_COUNT);
        let [known_count, imputed_count, unknown_count, level_variance, share_variance] = [
            self.contributor_count,
            self.imputed_count,
            self.unknown_count,
            self.level_variance,
            self.share_variance,
        ]
        .map(f64::from);
        let (sketch, count) = (self.sketch.filter(Sketch::is_finite)?, known_count + unknown_count);
        // The devices of an unknown shard differ from the mean together, by about a third of their range.
        let unknown_share = unknown_count / count / 3.0;
        let silent_share = SILENT_DEVIATION.min(imputed_count / count / 2.0);
        let relative_variance = unknown_share * unknown_share + silent_share * silent_share;
        let total_error = DEVIATION_COUNT
            * libm::sqrt(CLAMPED_VARIANCE * share_variance + relative_variance * quota * quota);
        let level_error = DEVIATION_COUNT
            * libm::sqrt(level_variance / (count * count) + unknown_share * unknown_share / 4.0);
        let reference = Interval::new_rounded(
            ramp_width * sketch.get_level_sum() / known_count,
            ramp_width * (level_error + REFERENCE_MARGIN + MIN_REFERENCE_MARGIN / count),
        );
        let sketch = sketch.scale_by(count / known_count);
        let price = sketch.enclose_price((quota, total_error), cost.get_excess_sign(), count).cover_window();
        Some(GuessBox { reference, price })
    }
}
