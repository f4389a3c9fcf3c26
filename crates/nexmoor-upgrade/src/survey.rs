//! Before a device switches, each neighbor can show it a later decided release.
//!
//! An activation stays valid for ever, so only the other neighbors can tell a wiped device that the one which it was offered
//! is outdated. Invariant: a neighbor counts as silent only after a whole transfer without an authenticated reply.

use std::time::{Duration, Instant};

/// With this many answers one is honest, so a silent neighbor gets no second transfer.
const SUFFICIENT_ANSWER_COUNT: usize = 2;

/// What one neighbor has told since this device's start.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Survey {
    #[default]
    Unasked,
    /// The first request was sent at this time.
    Asked(Instant),
    /// As [`Self::Asked`], and a transfer has failed.
    Silent(Instant),
    Answered,
}

impl Survey {
    pub fn record_request(&mut self, now: Instant) {
        if *self == Self::Unasked {
            *self = Self::Asked(now);
        }
    }

    pub fn record_failure(&mut self) {
        if let Self::Asked(time) = *self {
            *self = Self::Silent(time);
        }
    }

    /// Returns whether to ask, given that `answer_count` neighbors have answered. A neighbor's channel is silent in a part of
    /// each `period`, and a wiped device may have a wrong clock.
    pub fn is_pending(self, now: Instant, answer_count: usize, period: Duration) -> bool {
        match self {
            Self::Unasked | Self::Asked(_) => true,
            Self::Silent(time) => answer_count < SUFFICIENT_ANSWER_COUNT && now < time + period,
            Self::Answered => false,
        }
    }
}
