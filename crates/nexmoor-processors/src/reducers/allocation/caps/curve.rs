//! The total share of a set of devices as a function of their common price, within a range of prices.
//!
//! A curve is its value at the top of the range plus a sum of hinges. Every operation keeps the exact total inside
//! the ball that [`IndexedCurve::evaluate_at`] returns.

use alloc::vec::Vec;

use nexmoor_core::impl_payload_value;
use nexmoor_core::metering::{Work, record_work};

use super::range::PriceRange;
use crate::reducers::Ball;
use crate::reducers::allocation::ramp::Ramp;

/// The floating-point operations of a product of balls and three sums, for a simulated processor's time.
const OPERATIONS_PER_KNOT: usize = 350;

/// The function `slope` * max(0, `breakpoint` - price).
#[derive(Clone, Copy)]
pub(super) struct Hinge {
    pub slope: Ball,
    pub breakpoint: Ball,
    /// For a cluster of hinges with slopes of one sign, the range of their breakpoints. `breakpoint` is then their
    /// mean weighted by slope, so the cluster is exact outside this range.
    pub spread: Option<PriceRange>,
}

impl_payload_value!(Hinge { slope, breakpoint, spread });

impl Hinge {
    fn get_extent(&self) -> PriceRange {
        let (low, high) = (self.breakpoint.get_lower_bound().max(0.0), self.breakpoint.get_upper_bound());
        self.spread.unwrap_or(PriceRange { low, high })
    }

    /// Returns the cluster of `hinges`, which is not empty and has slopes of one sign.
    pub(super) fn from_cluster(hinges: &[Self]) -> Self {
        let (first, slope) = (hinges[0], hinges.iter().map(|hinge| hinge.slope).sum::<Ball>());
        if hinges.iter().all(|hinge| hinge.is_tied_with(&first)) {
            return Self { slope: round_ball(slope), ..first };
        }
        let moment: Ball = hinges.iter().map(|hinge| hinge.slope * hinge.breakpoint).sum();
        let spread = hinges.iter().map(Self::get_extent).reduce(PriceRange::compute_hull);
        Self { slope: round_ball(slope), breakpoint: round_ball(moment / slope), spread }
    }

    pub(super) fn is_tied_with(&self, other: &Self) -> bool {
        (self.breakpoint, self.spread) == (other.breakpoint, other.spread)
    }

    /// Returns what a cluster's hinges may add to its own value at `price`. Their sum is convex or concave, so it
    /// lies between the hinge at their mean and the chord over `spread`.
    fn compute_spread_error(&self, price: f64) -> Option<Ball> {
        let spread = self.spread.filter(|spread| spread.low < price && price < spread.high)?;
        let [low, high, price] = [spread.low, spread.high, price].map(Ball::from);
        let area = ((price - low) * (high - self.breakpoint)).min((self.breakpoint - low) * (high - price));
        Some(self.slope * Ball::from_interval(0.0, (area / (high - low)).get_upper_bound().max(0.0)))
    }
}

/// Drops the second `f64` of the midpoint, which saves 8 bytes.
fn round_ball(ball: Ball) -> Ball {
    ball.to_bounded().into()
}

#[derive(Clone, Default)]
pub(super) struct Curve {
    /// The sum of the devices' minimums.
    pub minimum: Ball,
    /// The total share at the top of the range, less `minimum`.
    pub offset: Ball,
    pub hinges: Vec<Hinge>,
}

impl Curve {
    pub(super) fn from_ramp(ramp: &Ramp, range: PriceRange) -> Self {
        let top_share = ramp.compute_share(range.high.into());
        // The radii of two balls do not cancel, even if they are one value.
        let is_at_minimum = (ramp.intercept + ramp.slope * range.high.into() - ramp.lower).is_negative();
        let offset = if is_at_minimum { Ball::ZERO } else { top_share - ramp.lower };
        let is_constant = (ramp.upper - ramp.lower).get_upper_bound() <= 0.0 || range.low == range.high;
        let hinges = (ramp.compute_breakpoints().into_iter().zip([ramp.slope, -ramp.slope]))
            .filter(|(breakpoint, _)| !is_constant && breakpoint.get_upper_bound() > range.low)
            .map(|(breakpoint, slope)| Hinge {
                slope: round_ball(slope),
                breakpoint: round_ball(breakpoint.clamp(range.low.into(), range.high.into())),
                spread: None,
            });
        Self { minimum: ramp.lower, offset, hinges: hinges.collect() }
    }

    pub(super) fn add_curve(&mut self, other: Self) {
        self.minimum = self.minimum + other.minimum;
        self.offset = self.offset + other.offset;
        self.hinges.extend(other.hinges);
    }
}

/// The sum of the hinges whose breakpoints have an upper bound of at least `price`. It is affine below that price.
#[derive(Clone, Copy, Default)]
struct Knot {
    price: f64,
    value: Ball,
    slope: Ball,
}

impl Knot {
    fn extrapolate_to(&self, price: f64) -> Ball {
        self.value + self.slope * (Ball::from(self.price) - price.into())
    }
}

/// A curve that is evaluated in logarithmic time. It is constant outside its range.
pub(super) struct IndexedCurve {
    pub minimum: Ball,
    pub range: PriceRange,
    top_value: Ball,
    /// Descending by price.
    knots: Vec<Knot>,
    clusters: Vec<Hinge>,
    /// The prices at which a share reaches its minimum.
    minimum_prices: Vec<PriceRange>,
    steepest_slope: f64,
}

impl IndexedCurve {
    pub(super) fn new(Curve { minimum, offset, mut hinges }: Curve, range: PriceRange) -> Self {
        hinges.sort_by_cached_key(|hinge| core::cmp::Reverse(hinge.breakpoint.get_upper_bound().to_bits()));
        record_work(Work::FloatOperation, 3 * OPERATIONS_PER_KNOT * hinges.len());
        let knots = hinges.iter().scan(Knot::default(), |knot, hinge| {
            let price = hinge.breakpoint.get_upper_bound();
            let deficit = Ball::from_interval((hinge.breakpoint - price.into()).get_lower_bound(), 0.0);
            let value = knot.extrapolate_to(price) + hinge.slope * deficit;
            *knot = Knot { price, value, slope: knot.slope + hinge.slope };
            Some(*knot)
        });
        let knots = knots.collect();
        let steepest_slope = hinges.iter().map(|hinge| hinge.slope.get_max_magnitude()).fold(0.0, f64::max);
        let clusters = hinges.iter().filter(|hinge| hinge.spread.is_some()).copied().collect();
        let minimum_prices =
            hinges.iter().filter(|hinge| hinge.slope.get_value() > 0.0).map(Hinge::get_extent).collect();
        Self { minimum, range, top_value: minimum + offset, knots, clusters, minimum_prices, steepest_slope }
    }

    pub(super) fn has_clusters(&self) -> bool {
        !self.clusters.is_empty()
    }

    pub(super) fn evaluate_at(&self, price: f64) -> Ball {
        record_work(Work::FloatOperation, OPERATIONS_PER_KNOT);
        let price = self.range.clamp_price(price);
        let nearest_knot = self.knots[..self.knots.partition_point(|knot| knot.price > price)].last();
        let spread_errors = self.clusters.iter().filter_map(|cluster| cluster.compute_spread_error(price));
        let terms = spread_errors.chain(nearest_knot.map(|knot| knot.extrapolate_to(price)));
        terms.fold(self.top_value, |total, term| total + term)
    }

    /// Returns whether no share varies over `prices` by more than `tolerance` times its distance from its minimum. That
    /// distance is the share's slope times the distance of the price from the one at which it reaches the minimum.
    pub(super) fn resolves_small_shares(&self, prices: PriceRange, tolerance: f64) -> bool {
        let min_distance = (prices.high - prices.low) / tolerance;
        let is_distant =
            |other: &PriceRange| (other.low - prices.high).max(prices.low - other.high) >= min_distance;
        // A share that is proportional to the price has no hinge at price 0.
        min_distance == 0.0
            || self.compute_share_variation(prices) == 0.0
            || (prices.low >= min_distance && self.minimum_prices.iter().all(is_distant))
    }

    /// Returns a bound on how much one device's share varies over `prices`.
    pub(super) fn compute_share_variation(&self, prices: PriceRange) -> f64 {
        let total_variation = self.evaluate_at(prices.low) - self.evaluate_at(prices.high);
        total_variation.get_max_magnitude().min(self.steepest_slope * (prices.high - prices.low))
    }
}
