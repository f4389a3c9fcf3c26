//! Whether the MAC retries that the manifest declares take place.
//!
//! A MAC that retries turns a lost attempt into a delay, and delays many frames for each one that it loses. So frames that are
//! lost among punctual ones show that nothing retries them. See `journal/decisions/missing-retries.md`.

use crate::time::Duration;

/// A round trip above this factor of the planned one is late. Jitter explains a smaller one.
const LATE_FACTOR: f32 = 1.25;
/// How many lost frames one late round trip explains.
const LOSSES_PER_DELAY: i8 = 2;
/// The unexplained losses from which the retries count as missing, until none is left.
const MISSING_LOSS_COUNT: i8 = 3;
/// The bounds of that count.
const LOSS_COUNTS: [i8; 2] = [-4, 12];

#[derive(Default)]
pub(super) struct RetryMonitor {
    /// The recent losses that no delay explains.
    loss_count: i8,
    are_retries_missing: bool,
}

impl RetryMonitor {
    /// Takes one acknowledgment with its round trip `sample`, and whether it reports a loss. Returns whether the retries are missing.
    pub fn record_ack(&mut self, sample: Duration, planned: Duration, has_loss: bool) -> bool {
        let change = if sample > planned.mul_f32(LATE_FACTOR) { -LOSSES_PER_DELAY } else { has_loss.into() };
        self.loss_count = (self.loss_count + change).clamp(LOSS_COUNTS[0], LOSS_COUNTS[1]);
        self.are_retries_missing =
            self.loss_count >= if self.are_retries_missing { 1 } else { MISSING_LOSS_COUNT };
        self.are_retries_missing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the verdict after 100 acknowledgments, of which one in each interval reports a loss, and one is late.
    fn record_series(monitor: &mut RetryMonitor, loss_interval: u32, delay_interval: u32) -> bool {
        let planned = Duration::from_millis(60);
        let record_ack = |index: u32| {
            let sample = planned * if index % delay_interval == 1 { 2 } else { 1 };
            monitor.record_ack(sample, planned, index.is_multiple_of(loss_interval))
        };
        (2..102).map(record_ack).fold(false, |_, verdict| verdict)
    }

    #[test]
    fn only_losses_that_outnumber_the_delays_show_missing_retries() {
        let mut monitor = RetryMonitor::default();
        let verdicts = [(200, 200), (5, 30), (30, 4), (2, 3)].map(|(loss_interval, delay_interval)| {
            record_series(&mut monitor, loss_interval, delay_interval)
        });
        assert_eq!(verdicts, [false, true, false, false]);
    }
}
