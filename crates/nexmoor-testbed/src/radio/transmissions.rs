//! The recent transmissions of every device, for carrier sense and collision detection.

use std::collections::VecDeque;

use nexmoor_core::NodeId;

use crate::time::Microseconds;

/// The interval `start..end` on one channel.
#[derive(Clone, Copy)]
pub(super) struct Transmission {
    pub start: Microseconds,
    pub end: Microseconds,
    /// The device that listens on the channel, or `None` for the one shared channel.
    pub channel: Option<NodeId>,
}

pub(super) struct TransmissionLog {
    by_sender: Vec<VecDeque<Transmission>>,
    /// The latest end of each device's transmissions. It answers most queries without reading the list.
    latest_ends: Vec<Microseconds>,
    /// No query starts earlier than this before the current time.
    max_airtime: Microseconds,
}

impl TransmissionLog {
    pub fn new(max_airtime: Microseconds) -> Self {
        Self { by_sender: Vec::new(), latest_ends: Vec::new(), max_airtime }
    }

    /// Records a transmission that starts after `now`.
    pub fn add_transmission(&mut self, now: Microseconds, sender: NodeId, transmission: Transmission) {
        let index = sender.to_index();
        if index >= self.by_sender.len() {
            self.by_sender.resize_with(index + 1, VecDeque::new);
            self.latest_ends.resize(index + 1, Microseconds::MIN);
        }
        while self.by_sender[index].pop_front_if(|old| old.end + self.max_airtime < now).is_some() {}
        self.by_sender[index].push_back(transmission);
        self.latest_ends[index] = self.latest_ends[index].max(transmission.end);
    }

    /// Returns whether a transmission of `sender`, started or scheduled, ends after `time`.
    pub fn is_busy_after(&self, sender: NodeId, time: Microseconds) -> bool {
        self.latest_ends.get(sender.to_index()).is_some_and(|end| *end > time)
    }

    /// Returns whether `sender` transmits during `start..end` on a channel for which `is_audible` holds.
    pub fn has_overlap(
        &self,
        sender: NodeId,
        (start, end): (Microseconds, Microseconds),
        is_audible: impl Fn(Option<NodeId>) -> bool,
    ) -> bool {
        self.is_busy_after(sender, start)
            && (self.by_sender[sender.to_index()].iter().rev())
                .any(|other| other.start < end && start < other.end && is_audible(other.channel))
    }
}
