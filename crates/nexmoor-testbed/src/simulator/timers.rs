//! The trace of the agents' timers, which shows what a late answer has waited for and lets a test act at a timeout.

use nexmoor_core::{NodeId, Timer};
use serde::Serialize;

use super::Simulation;

/// One expiry of a timer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct TimerExpiry {
    /// When the agent handled it, which is after its deadline if the agent was paused or busy.
    pub time_s: f64,
    /// The device.
    pub node: NodeId,
    /// The timer.
    pub timer: Timer,
}

impl Simulation {
    /// Removes and returns the expiries so far, by time and device. There are none without
    /// [`SimulationOptions::traces_timers`](super::SimulationOptions::traces_timers).
    pub fn take_timer_expiries(&mut self) -> Vec<TimerExpiry> {
        let mut expiries = std::mem::take(&mut self.scheduler.output.timer_expiries);
        expiries.sort_by(|first, second| {
            first.time_s.total_cmp(&second.time_s).then(first.node.cmp(&second.node))
        });
        expiries
    }

    /// Runs until `timer` next expires at `node`, or at any device if that is `None`, and for at most `timeout_s`. Like
    /// [`Self::wait_until`], it stops up to 10 ms after that expiry.
    ///
    /// # Panics
    ///
    /// If [`SimulationOptions::traces_timers`](super::SimulationOptions::traces_timers) is off.
    pub fn wait_for_timer(
        &mut self,
        node: Option<NodeId>,
        timer: Timer,
        timeout_s: f64,
    ) -> Option<TimerExpiry> {
        assert!(
            self.environment.options.traces_timers,
            "wait_for_timer needs SimulationOptions::traces_timers"
        );
        let (mut start_index, mut found) = (self.scheduler.output.timer_expiries.len(), None);
        let has_expired = self.wait_until(timeout_s, |simulation| {
            let expiries = &simulation.scheduler.output.timer_expiries;
            found = expiries[std::mem::replace(&mut start_index, expiries.len())..]
                .iter()
                .filter(|expiry| expiry.timer == timer && node.is_none_or(|node| node == expiry.node))
                .min_by(|first, second| {
                    first.time_s.total_cmp(&second.time_s).then(first.node.cmp(&second.node))
                })
                .copied();
            found.is_some()
        });
        found.filter(|_| has_expired)
    }
}
