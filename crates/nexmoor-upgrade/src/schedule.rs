//! When in a cycle the channel may send, and when a device may switch.

use std::time::{Duration, Instant};

/// The cycles of the mesh.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Schedule {
    /// A recent time.
    pub time: Instant,
    /// How long the cycle had run at `time`.
    pub cycle_offset: Duration,
    /// The length of the input window.
    pub input_window: Duration,
    /// The length of a cycle.
    pub period: Duration,
    /// The workflow's `deadline`.
    pub deadline: Duration,
}

/// The parts of a cycle, in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// The input window and the binding round, in which the channel is silent.
    Round,
    /// Valves claim their allocations.
    Claims,
    /// A device with a decided release switches to it.
    Switch,
    /// A device switches only after a neighbor, since a switch that began now might not reach all devices in time.
    Follow,
    /// The restarted devices confirm their boots.
    Recovery,
}

impl Schedule {
    /// Returns the phase at `now`, and its end. The unit is the deadline, or a ninth of the time between two windows.
    pub(crate) fn locate_phase(&self, now: Instant) -> (Phase, Instant) {
        let offset_us = (self.cycle_offset + now.saturating_duration_since(self.time)).as_micros();
        let offset = Duration::from_micros((offset_us % self.period.as_micros().max(1)) as u64);
        let unit = self.deadline.min(self.period.saturating_sub(self.input_window) / 9);
        let ends = [
            (Phase::Round, self.input_window + 2 * unit),
            (Phase::Claims, self.input_window + 3 * unit),
            (Phase::Switch, self.period - 5 * unit),
            (Phase::Follow, self.period - unit),
        ];
        let (phase, end) =
            ends.into_iter().find(|(_, end)| offset < *end).unwrap_or((Phase::Recovery, self.period));
        (phase, now + end.saturating_sub(offset))
    }
}
