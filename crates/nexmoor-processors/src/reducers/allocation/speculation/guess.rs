//! The box of a guess, and its prediction from the total share's tangent in an earlier reduction.
//!
//! The widths decide only between hits and bytes. journal/decisions/speculation.md has the measurements behind them.

use nexmoor_core::stage::{Payload, PayloadReader, PayloadValue, StageError};
use nexmoor_core::{Mesh, impl_payload_value};

use crate::reducers::Ball;
use crate::reducers::allocation::BuiltInCost;
use crate::reducers::allocation::bracket::HIGHEST_PRICE;
use crate::reducers::short_real::{ShortPair, round_bound_up, round_toward_zero};

/// A box of this relative width, divided by the device count, lists about a dozen devices. Fewer would save no frame.
pub(super) const MIN_PRICE_MARGIN: f64 = 20.0;
/// The same for the reference, in ramp widths.
pub(super) const MIN_REFERENCE_MARGIN: f64 = 2.0;
/// Without a forecast: the expected change of the reference between two rounds, in ramp widths.
const REFERENCE_DRIFT: f64 = 0.015;
/// Without a forecast: the expected relative change of the price, times the square root of the device count.
const PRICE_NOISE: f64 = 0.7;
/// The error of an extrapolated price, per unit of its relative distance and of the square of that.
const EXTRAPOLATION_ERRORS: [f64; 2] = [0.05, 0.3];

/// All reals within `radius` of `center`.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::reducers::allocation) struct Interval {
    pub center: f64,
    pub radius: f64,
}

impl Interval {
    /// Returns an interval with a short encoding that is close to the given one.
    pub fn new_rounded(center: f64, radius: f64) -> Self {
        let centers = (3..=8).map(|byte_count| round_toward_zero(center, byte_count));
        let rounded = centers.into_iter().find(|rounded| (center - rounded).abs() <= radius / 16.0);
        Self { center: rounded.unwrap_or(center), radius: round_bound_up(radius) }
    }

    /// Returns the interval from `low` to `high`, within rounding.
    pub fn from_ends([low, high]: [f64; 2]) -> Self {
        Self { center: low.midpoint(high), radius: (high - low) / 2.0 }
    }

    /// Returns an interval with a short encoding that covers the one between `ends`.
    pub fn cover_ends(ends: [f64; 2]) -> Self {
        let Self { center, radius } = Self::from_ends(ends);
        Self::new_rounded(center, radius * 1.1)
    }

    /// Returns the likely references of a later round without a forecast.
    pub fn around_reference(mesh: &Mesh, reference: f64, ramp_width: f64) -> Self {
        Self::new_rounded(
            reference,
            ramp_width * (REFERENCE_DRIFT + MIN_REFERENCE_MARGIN / mesh.get_node_count() as f64),
        )
    }

    pub fn to_ball(self) -> Ball {
        Ball::from(self.center).widen_by(self.radius)
    }

    /// Returns the position of the midpoint of `value`, from -1 to 1 inside the interval.
    pub fn get_coordinate(self, value: Ball) -> f64 {
        if self.radius == 0.0 { 0.0 } else { (value - self.center.into()).get_value() / self.radius }
    }

    pub fn contains(self, value: Ball) -> bool {
        (value - self.center.into()).get_max_magnitude() <= self.radius
    }
}

impl PayloadValue for Interval {
    fn write_to(&self, payload: &mut Payload) {
        ShortPair(self.center, self.radius).write_to(payload);
    }

    fn read_from(reader: &mut PayloadReader<'_>) -> Result<Self, StageError> {
        reader.read_value().map(|ShortPair(center, radius)| Self { center, radius })
    }
}

/// The references and the prices that a region's reduction covers. No price is below 0.
#[derive(Clone, Copy, Debug)]
pub(in crate::reducers::allocation) struct GuessBox {
    pub reference: Interval,
    pub price: Interval,
}

impl_payload_value!(GuessBox { reference, price });

impl GuessBox {
    /// Returns the box of a retry, which knows the `reference`.
    pub fn from_reference(reference: Ball, price: Interval) -> Self {
        let bounded = reference.to_bounded();
        let radius = round_bound_up(2.0 * bounded.absolute_error);
        Self { reference: Interval { center: bounded.value, radius }, price }
    }

    pub fn is_valid(&self) -> bool {
        let Self { reference, price } = self;
        let values = [reference.center.abs(), reference.radius, price.center, price.radius];
        values.iter().all(|value| (0.0..=HIGHEST_PRICE).contains(value))
    }

    /// Returns the box with both radii halved `halving_count` times.
    pub fn shrink_by(self, halving_count: u8) -> Self {
        let [reference, price] = [self.reference, self.price].map(|interval| Interval {
            radius: libm::scalbn(interval.radius, -i32::from(halving_count)),
            ..interval
        });
        Self { reference, price }
    }

    /// Returns the lowest and the highest price.
    pub fn get_price_ends(&self) -> [f64; 2] {
        let Interval { center, radius } = self.price;
        [(center - radius).max(0.0), center + radius]
    }
}

/// The total share and its slope at one reference and price.
#[derive(Clone, Copy, Debug)]
pub(super) struct Tangent {
    pub reference: f32,
    pub price: f32,
    /// The sum of the minimums, and the total share above that.
    pub minimum: f32,
    pub surplus: f32,
    /// The change of the total share per unit of price.
    pub slope: f32,
}

impl_payload_value!(Tangent { reference, price, minimum, surplus, slope });

impl Tangent {
    /// Returns a tangent of typical slope, for a round that has only estimated its `price`.
    pub fn from_price(reference: Ball, price: f64, quota: f64, cost: BuiltInCost) -> Option<Self> {
        let (reference, slope) =
            (reference.get_value() as f32, (-cost.get_excess_sign() * quota / price / 2.0) as f32);
        Self { reference, price: price as f32, minimum: 0.0, surplus: quota as f32, slope }.check_slope()
    }

    /// Returns the tangent unless it is too flat to predict a price.
    pub fn check_slope(self) -> Option<Self> {
        Some(self).filter(|tangent| tangent.surplus > 0.0 && tangent.get_price_scale().is_normal())
    }

    /// Returns the change of the price over which the tangent loses the whole surplus.
    fn get_price_scale(&self) -> f64 {
        (f64::from(self.surplus) / f64::from(self.slope)).abs()
    }

    /// Returns the predicted change of the price, in units of [`Self::get_price_scale`].
    fn compute_step(&self, quota: f64) -> f64 {
        let ratio = ((quota - f64::from(self.minimum)) / f64::from(self.surplus)).max(f64::EPSILON);
        // A falling total loses its slope as devices reach their minimums, so an exponential fits it better than a line.
        if self.slope < 0.0 { -libm::log(ratio) } else { ratio - 1.0 }
    }

    pub fn estimate_price(&self, quota: f64) -> f64 {
        (f64::from(self.price) + self.get_price_scale() * self.compute_step(quota)).max(0.0)
    }

    /// Returns the likely prices for `quota`. The tangent has been extrapolated by the relative distance `shift`.
    pub fn enclose_price(&self, quota: f64, device_count: u32, shift: f64) -> Interval {
        let distance = self.compute_step(quota).abs() + shift;
        let error = distance * (EXTRAPOLATION_ERRORS[0] + EXTRAPOLATION_ERRORS[1] * distance);
        let margin = error + MIN_PRICE_MARGIN / f64::from(device_count.max(1));
        Interval::new_rounded(self.estimate_price(quota), self.get_price_scale() * margin)
    }

    /// Returns the box for a later round with `quota`, whose inputs are unknown.
    pub fn build_box(&self, mesh: &Mesh, ramp_width: f64, quota: f64) -> GuessBox {
        let (count, price) =
            (mesh.get_node_count() as f64, self.enclose_price(quota, mesh.get_node_count() as u32, 0.0));
        let noise = self.get_price_scale() * PRICE_NOISE / libm::sqrt(count);
        GuessBox {
            reference: Interval::around_reference(mesh, self.reference.into(), ramp_width),
            price: Interval::new_rounded(price.center, price.radius + noise),
        }
    }
}
