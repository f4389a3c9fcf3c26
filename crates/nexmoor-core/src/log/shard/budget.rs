//! Limits what a collecting leader sends to the storing site between polls. That traffic grows with the lateness of a round, and
//! crosses the relays that the round needs. See `journal/decisions/repair-traffic.md`.

use crate::Instant;
use crate::time::Duration;

/// A token bucket that holds `CAPACITY` tokens, and gains one in each `interval` of its methods.
#[derive(Default)]
pub(super) struct TokenBucket<const CAPACITY: u32> {
    /// When the bucket is full again.
    refill_end: Instant,
}

impl<const CAPACITY: u32> TokenBucket<CAPACITY> {
    /// Returns the earliest time from `now` on at which the bucket holds a token.
    pub fn get_token_time(&self, now: Instant, interval: Duration) -> Instant {
        now + (self.refill_end - now).saturating_sub(interval * (CAPACITY - 1))
    }

    /// Takes a token if the bucket holds one, and returns whether it did.
    pub fn take_token(&mut self, now: Instant, interval: Duration) -> bool {
        let has_token = self.get_token_time(now, interval) == now;
        if has_token {
            self.refill_end = self.refill_end.max(now) + interval;
        }
        has_token
    }
}
