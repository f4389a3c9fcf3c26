//! Estimates of one link's round-trip time and loss, and the timeouts and redundancy that follow from them.
//!
//! The round-trip time is a sliding median, so the samples that a stall inflates do not move it.

use super::PeerConfig;
use super::pacer::{ACK_FRAME_BYTES, Pacer};
use super::wire::AckDelay;
use crate::time::{Duration, Instant};

const SAMPLE_COUNT: usize = 15;
/// A lossy link yields few samples, so its delay is judged by this many.
const RECENT_SAMPLE_COUNT: usize = 4;
/// Under MAC retries, a burst of traffic delays every frame in the radio's queue. The samples of this long then count as one.
const BURST_TIME: Duration = Duration::from_secs(10);
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_secs(20);
/// Covers the timer granularity of both drivers.
const TIMER_MARGIN: Duration = Duration::from_millis(2);
/// The fraction by which carrier sense lengthens an exchange at a load of 1.
const DEFERRAL_MARGIN_PER_LOAD: f32 = 0.6;
/// The number of frames that `expected_loss` counts as, and the number that the estimate averages over.
const PRIOR_LOSS_WEIGHT: f32 = 12.0;
const MAX_LOSS_WEIGHT: f32 = 96.0;
/// The accepted probability that loss alone leaves a whole series of probes unanswered.
const FALSE_ALARM_PROBABILITY: f32 = 1e-6;
/// A redundant copy is sent if it saves at least this much expected latency per unit of its airtime.
const MIN_COPY_GAIN: f32 = 0.25;
const MAX_COPY_COUNT: u8 = 2;

pub(super) struct Estimator {
    samples: [Duration; SAMPLE_COUNT],
    sample_count: usize,
    round_trip_time: Duration,
    /// The latest samples of exchanges of short frames, newest first. Each sample omits the declared airtime, so on a faster
    /// network that of a long frame is too short, and all others would seem late beside it.
    short_samples: [Option<Duration>; SAMPLE_COUNT],
    /// The shortest sample of each of the latest bursts. The newest is first.
    recent_samples: [Duration; RECENT_SAMPLE_COUNT],
    /// When the latest burst ends, and the length of one.
    burst: (Instant, Duration),
    jitter_margin: Duration,
    /// The mean time by which the peer's busy radio delays an acknowledgment, with that frame's airtime.
    ack_latency: Duration,
    ack_airtime: Duration,
    pub planned_loss: f32,
    loss: f32,
    loss_weight: f32,
    /// The frames whose fate is known, and the lost ones among them.
    pub frame_counts: (u64, u64),
}

impl Estimator {
    pub fn new(config: &PeerConfig, pacer: &Pacer) -> Self {
        let ack_airtime = pacer.compute_airtime(ACK_FRAME_BYTES);
        let attempt_loss = if config.expected_loss > 0.0 { config.expected_loss.min(0.9) } else { 0.0 };
        let planned_loss = libm::powf(attempt_loss, f32::from(pacer.get_mac_retry_count()) + 1.0);
        let mut estimator = Self {
            samples: [Duration::ZERO; SAMPLE_COUNT],
            sample_count: 0,
            round_trip_time: Duration::ZERO,
            short_samples: [None; SAMPLE_COUNT],
            recent_samples: [config.expected_delay.saturating_mul(2); RECENT_SAMPLE_COUNT],
            burst: (
                Instant::default(),
                if pacer.get_mac_retry_count() > 0 { BURST_TIME } else { Duration::ZERO },
            ),
            jitter_margin: Duration::ZERO,
            ack_latency: ack_airtime,
            ack_airtime,
            planned_loss,
            loss: planned_loss,
            loss_weight: PRIOR_LOSS_WEIGHT,
            frame_counts: (0, 0),
        };
        estimator.update_median(config.expected_delay.saturating_mul(2));
        estimator
    }

    pub fn get_round_trip_time(&self) -> Duration {
        self.round_trip_time
    }

    pub fn compute_recent_round_trip_time(&self) -> Duration {
        let mut samples = self.recent_samples;
        *samples.select_nth_unstable((RECENT_SAMPLE_COUNT - 1) / 2).1
    }

    /// Returns the longest round trip that the link's own jitter explains, even while most frames are delayed.
    pub fn compute_punctual_limit(&self) -> Duration {
        let mut samples = self.short_samples;
        samples.sort_unstable();
        let samples = &samples[samples.partition_point(Option::is_none)..];
        let [shortest, median] = [0, samples.len().saturating_sub(1) / 2]
            .map(|index| samples.get(index).copied().flatten().unwrap_or_default());
        median.min(shortest * 5 / 4)
    }

    pub fn get_loss(&self) -> f32 {
        self.loss
    }

    pub fn record_round_trip(&mut self, now: Instant, sample: Duration) {
        if now >= self.burst.0 {
            self.recent_samples.rotate_right(1);
            (self.recent_samples[0], self.burst.0) = (MAX_ROUND_TRIP_TIME, now + self.burst.1);
        }
        self.recent_samples[0] = self.recent_samples[0].min(sample);
        self.update_median(sample);
    }

    /// Records that `sample` is of an exchange of short frames.
    pub fn record_short_round_trip(&mut self, sample: Duration) {
        self.short_samples.rotate_right(1);
        self.short_samples[0] = Some(sample);
    }

    fn update_median(&mut self, sample: Duration) {
        self.samples[self.sample_count % SAMPLE_COUNT] = sample.min(MAX_ROUND_TRIP_TIME);
        self.sample_count += 1;
        if self.sample_count == SAMPLE_COUNT * 2 {
            self.sample_count = SAMPLE_COUNT;
        }
        let mut samples = self.samples;
        let samples = &mut samples[..self.sample_count.min(SAMPLE_COUNT)];
        let middle = (samples.len() - 1) / 2;
        let median = *samples.select_nth_unstable(middle).1;
        samples.iter_mut().for_each(|sample| *sample = sample.abs_diff(median));
        let median_deviation = *samples.select_nth_unstable(middle).1;
        self.round_trip_time = median;
        self.jitter_margin = (median / 5).max(median_deviation * 3) + TIMER_MARGIN;
    }

    pub fn record_ack_latency(&mut self, sample: Duration) {
        self.ack_latency = (self.ack_latency * 7 + sample) / 8;
    }

    pub fn record_delivery(&mut self, is_lost: bool) {
        self.frame_counts = (self.frame_counts.0 + 1, self.frame_counts.1 + u64::from(is_lost));
        self.loss_weight = (self.loss_weight + 1.0).min(MAX_LOSS_WEIGHT);
        self.loss += (f32::from(is_lost) - self.loss) / self.loss_weight;
    }

    /// Returns the timeout, from a frame's departure, of an acknowledgment that is not delayed on purpose.
    pub fn get_base_timeout(&self) -> Duration {
        self.round_trip_time + self.jitter_margin + self.ack_latency
    }

    /// Returns about the time that the link itself adds to a frame, without airtime. Load raises the loss and the median
    /// round trip, and a detour would add to that load, so only a long shortest round trip makes this time long.
    pub fn estimate_delivery_time(&self, pacer: &Pacer) -> Duration {
        // Where frames collide, a frame also waits for the previous one's round trip.
        let round_trip_count =
            if pacer.has_collisions() { 2.0 } else { 1.0 + 2.0 * self.loss.clamp(0.0, 1.0) };
        self.recent_samples.into_iter().min().unwrap_or_default().mul_f32(round_trip_count)
    }

    /// Returns the retransmission timeout from a frame's departure. Frames that tolerate a delayed
    /// acknowledgment also wait longer for a busy peer, as a spurious retransmission costs bytes.
    pub fn compute_timeout(
        &self,
        now: Instant,
        frame_bytes: usize,
        ack_delay: AckDelay,
        pacer: &Pacer,
    ) -> Duration {
        let busy_margin = self.ack_latency.saturating_sub(self.ack_airtime) * (ack_delay as u32).min(2);
        let timeout = self.get_base_timeout() + pacer.compute_ack_delay(ack_delay) + busy_margin;
        let deferral_margin =
            timeout.mul_f32(DEFERRAL_MARGIN_PER_LOAD * pacer.contention.get_colliding_load(now));
        timeout + deferral_margin + pacer.compute_retry_time(frame_bytes)
    }

    /// Returns how many redundant copies to send of each of `fragment_count` frames of `airtime`.
    pub fn compute_copy_count(&self, fragment_count: usize, airtime: Duration) -> u8 {
        let cost = MIN_COPY_GAIN * fragment_count as f32 * airtime.as_secs_f32().max(1e-3);
        let timeout = self.get_base_timeout().as_secs_f32();
        let mut expected_losses = fragment_count as f32;
        let is_worthwhile = |_: &u8| {
            expected_losses *= self.loss;
            expected_losses.min(1.0) * timeout > cost
        };
        (0..MAX_COPY_COUNT).take_while(is_worthwhile).count() as u8
    }

    /// Returns how many unanswered probes in a row loss does not explain.
    pub fn compute_probe_limit(&self) -> u32 {
        let delivery = 1.0 - self.loss.clamp(0.08, 0.6);
        libm::ceilf(libm::logf(FALSE_ALARM_PROBABILITY) / libm::logf(1.0 - delivery * delivery)) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::manifest::{Medium, Radio};

    #[test]
    fn under_mac_retries_only_a_lasting_delay_raises_the_delivery_time() {
        let radio = Radio { medium: Medium::Hopping, mac_retry_count: 7, ..Radio::new(Some(150_000), 1200) };
        let (pacer, expected_delay) = (Pacer::new(radio, &[0; 32], Instant(0)), Duration::from_millis(25));
        let config = PeerConfig { public_key: [0; 32], expected_delay, expected_loss: 0.2, hidden_count: 0 };
        let estimate_time_ms = |duration_s| {
            let mut estimator = Estimator::new(&config, &pacer);
            for time_s in 0..duration_s {
                estimator.record_round_trip(Instant(0) + Duration::from_secs(time_s), Duration::from_secs(1));
            }
            estimator.estimate_delivery_time(&pacer).as_millis()
        };
        assert_eq!([30, 31].map(estimate_time_ms), [100, 2000]);
    }
}
