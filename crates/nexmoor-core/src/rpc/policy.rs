//! When a call is repeated, and when it turns to another recipient.

use crate::Instant;
use crate::time::Duration;

/// The retry rules of one call. They are fixed when the call starts, so that a caller can only report events.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RetryPolicy {
    /// How long a recipient may take to answer, apart from the way there and back.
    pub response_time: Duration,
    /// No timeout expires within this time of the latest [`Call::record_progress`](super::Call::record_progress).
    pub quiet_time: Duration,
    /// The most repetitions. A recipient that becomes reachable later still gets the request.
    pub max_repetition_count: u32,
    /// The backoff starts after this many timeouts.
    /// A reply to any of those copies counts, so only the last timeout waits for the reported queues, and only for a
    /// recipient that is reachable.
    pub prompt_timeout_count: u32,
    /// The backoff ends at this timeout. A longer first timeout is kept.
    pub max_backoff: Duration,
    /// A later copy would miss a cutoff of its recipient. So a timeout expires then, unless the latest copy may still be on its way.
    pub last_attempt_time: Instant,
    /// Whether the backoff outlasts a new cycle and the recovery of a link.
    pub keeps_backoff: bool,
    /// Whether the call belongs to a lease. It ends after few timeouts, so each avoids the route's relays at once, and no
    /// queue at this device extends one.
    pub is_lease: bool,
    /// Whether the caller sends the first copy itself, and releases each repetition with
    /// [`Call::supply_repetition`](super::Call::supply_repetition).
    pub is_paced: bool,
    /// How long the repetitions pause after the recipient of an anycast has begun the work.
    pub work_time: Duration,
    /// How long that recipient may work before the next one is asked.
    pub failover_time: Duration,
    /// Whether an anycast passes over the recipients that failed links have put much farther away than another.
    pub avoids_detours: bool,
}

impl RetryPolicy {
    /// Repeats a request until it is answered, and expects the answer at once.
    pub const DEFAULT: Self = Self {
        response_time: Duration::ZERO,
        quiet_time: Duration::ZERO,
        max_repetition_count: u32::MAX,
        prompt_timeout_count: 0,
        max_backoff: Duration::MAX,
        last_attempt_time: Instant::NEVER,
        keeps_backoff: false,
        is_lease: false,
        is_paced: false,
        work_time: Duration::ZERO,
        failover_time: Duration::MAX,
        avoids_detours: false,
    };

    /// Sends one copy to each recipient, as soon as it is reachable.
    pub const ONCE: Self = Self { max_repetition_count: 0, ..Self::DEFAULT };

    /// For the messages of a subscription. No link report may announce the return of their recipient.
    pub const LEASE: Self = Self { is_lease: true, keeps_backoff: true, ..Self::DEFAULT };
}
