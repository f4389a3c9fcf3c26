//! Whether the device competes for its medium, and how busy its radio is.
//!
//! Random loss drops a frame but never delays one. Carrier sense delays frames whenever others are on the air. So
//! the share of late acknowledgments separates the two, whatever the loss rate. A busy scheduler delays frames too, but loses none.
//! So a medium that was declared ideal must also lose more frames than planned. See `journal/decisions/link-congestion.md`.

use crate::manifest::Medium;
use crate::time::{Duration, Instant};

/// A round trip that exceeds the median by a factor in this range counts as deferred. Jitter explains a smaller
/// factor, and a stall a larger one.
const DEFERRAL_FACTORS: core::ops::Range<f32> = 1.2..2.0;
/// The log-likelihood ratios of a deferred and of a punctual round trip. About 2% of the round trips are deferred
/// without contention, and at least 7% with it.
const DEFERRED_EVIDENCE: f32 = 1.25;
const PUNCTUAL_EVIDENCE: f32 = -0.05;
/// The share of deferred round trips grows with the load, so a punctual one under load is stronger evidence.
const PUNCTUAL_EVIDENCE_PER_LOAD: f32 = -0.3;
/// The log-likelihood ratio of a round trip that is shorter than the airtime of its frames on the declared radio.
const EARLY_EVIDENCE: f32 = -2.0;
/// The share of the frames that collisions are assumed to lose, beyond the planned loss.
const COLLISION_LOSS: f32 = 0.25;
/// The range of the planned loss for that test.
const PLANNED_LOSS_LIMITS: [f32; 2] = [0.05, 0.9];
/// The bound of the log-odds, and their initial magnitude.
const MAX_EVIDENCE: f32 = 5.0;
/// The time constant of the load's exponential average.
const LOAD_TIME_CONSTANT_S: f32 = 0.25;

pub(super) struct Contention {
    /// The log-odds that carrier sense delays frames.
    evidence: f32,
    /// On a medium that was declared ideal: the log-odds that more frames are lost than planned.
    loss_evidence: Option<f32>,
    /// The share of time in which the radio transmitted or received, as of `load_time`.
    load: f32,
    load_time: Instant,
}

impl Contention {
    /// `expected_medium` only initializes the estimate.
    pub fn new(expected_medium: Medium) -> Self {
        let evidence = if expected_medium == Medium::Ideal { -MAX_EVIDENCE } else { MAX_EVIDENCE };
        let loss_evidence = (expected_medium == Medium::Ideal).then_some(evidence);
        Self { evidence, loss_evidence, load: 0.0, load_time: Instant::default() }
    }

    pub fn is_detected(&self) -> bool {
        self.evidence > 0.0 && self.loss_evidence.is_none_or(|evidence| evidence > 0.0)
    }

    /// Returns the recent share of time in which the radio transmitted or received.
    pub fn get_load(&self, now: Instant) -> f32 {
        self.load * libm::expf(-(now - self.load_time).as_secs_f32() / LOAD_TIME_CONSTANT_S)
    }

    /// Returns the load if frames collide on this medium, and otherwise 0.
    pub fn get_colliding_load(&self, now: Instant) -> f32 {
        if self.is_detected() { self.get_load(now) } else { 0.0 }
    }

    pub fn record_airtime(&mut self, now: Instant, airtime: Duration) {
        self.load = (self.get_load(now) + airtime.as_secs_f32() / LOAD_TIME_CONSTANT_S).min(1.0);
        self.load_time = now;
    }

    /// Records the fate of a frame on a link with `planned_loss`.
    pub fn record_delivery(&mut self, is_lost: bool, planned_loss: f32) {
        let loss = planned_loss.clamp(PLANNED_LOSS_LIMITS[0], PLANNED_LOSS_LIMITS[1]);
        let ratio = if is_lost { 1.0 + COLLISION_LOSS * (1.0 - loss) / loss } else { 1.0 - COLLISION_LOSS };
        if let Some(evidence) = &mut self.loss_evidence {
            *evidence = (*evidence + libm::logf(ratio)).clamp(-MAX_EVIDENCE, MAX_EVIDENCE);
        }
    }

    /// Records a round trip without the declared radio's airtime. `sample` is zero if that airtime exceeds the round trip.
    pub fn record_round_trip(&mut self, now: Instant, sample: Duration, median: Duration) {
        let factor = sample.div_duration_f32(median);
        let evidence = if sample.is_zero() {
            EARLY_EVIDENCE
        } else if DEFERRAL_FACTORS.contains(&factor) {
            DEFERRED_EVIDENCE
        } else if factor < DEFERRAL_FACTORS.start {
            PUNCTUAL_EVIDENCE + PUNCTUAL_EVIDENCE_PER_LOAD * self.get_load(now)
        } else {
            0.0
        };
        self.evidence = (self.evidence + evidence).clamp(-MAX_EVIDENCE, MAX_EVIDENCE);
    }
}
