//! What a record states about the age of its input.

use serde::{Deserialize, Serialize};

use crate::Round;

/// A time by the clocks of a decided round. It is void once a later round's time has gone back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogTime {
    /// The round.
    pub round: Round,
    /// The Unix second, or 0 if no time is known.
    pub time_s: u64,
}

/// With a `max_input_age`: the evidence from which a site dates the input of a record.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum InputAge {
    /// The system that has signed the record has run since the submission.
    Measured {
        /// The seconds on the monotonic clock from the submission to the signature.
        age_s: u64,
        /// The seconds by which the device's mesh time has stepped in between, negative if backward.
        step_s: i64,
        /// Whether a poll has confirmed the mesh time of the signature.
        is_time_checked: bool,
    },
    /// The system has restarted since the submission. The input was submitted at this time or later.
    Stored(LogTime),
}
