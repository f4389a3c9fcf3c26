//! The times of a full poll, at either level.

use crate::environment::Environment;
use crate::time::Duration;
use crate::{Instant, Mesh};

/// Returns the share of the workflow's deadline that a full poll may spend on late records.
pub(crate) fn get_grace_limit(mesh: &Mesh) -> Duration {
    mesh.get_policy().deadline / 7
}

/// Returns whether a poll goes on after a provisional record, since the next one may be lost. In a period shorter than the
/// deadline, the replies would delay the round into the next cycle.
pub(super) fn polls_provisional(mesh: &Mesh) -> bool {
    mesh.get_policy().period >= mesh.get_policy().deadline
}

/// Returns the time until `margin` after the end of the window of `cycle`.
pub(super) fn compute_remaining_time(
    environment: &Environment,
    cycle: Option<u64>,
    margin: Duration,
) -> Duration {
    let policy = environment.mesh.get_policy();
    let remaining = cycle.map(|cycle| {
        // The margin leaves most of a short cycle to its round. The next cycle would postpone an open full poll.
        let (window, period) = policy.get_cycle_lengths(cycle);
        let end = policy.get_window_end(cycle) + margin.min(period.saturating_sub(window) / 8);
        end.saturating_sub(environment.get_mesh_time())
    });
    // No proposer with a right clock asks earlier, and an open full poll holds back every batch.
    remaining.filter(|time| *time <= environment.timing.get_round_timeout()).unwrap_or_default()
}

/// Returns how long before its end a full poll asks the unheard devices. An earlier poll would reach many devices before
/// their input.
pub(super) fn compute_lead(environment: &Environment, transit_time: Duration) -> Duration {
    (transit_time * 5 / 2).min(environment.get_cycle_position().window / 4)
}

/// When a collecting site polls its devices, and when it stops waiting for them.
#[derive(Clone, Copy)]
pub(crate) struct PollTimes {
    pub start: Instant,
    pub earliest_end: Instant,
    pub deadline: Instant,
}

impl PollTimes {
    /// Returns the times of a poll that ends with the window of `cycle`. A record nearly always arrives within `transit_time`.
    pub fn new(environment: &Environment, cycle: Option<u64>, transit_time: Duration) -> Self {
        // Without the slack and the queues of a timeout, the rest is the way of a reading from the window's last moment.
        let hop_time = transit_time.saturating_sub(environment.timing.get_timeout(0) / 2);
        let remaining = compute_remaining_time(environment, cycle, hop_time / 2);
        let earliest_end = environment.now + remaining;
        let start = environment.now + remaining.saturating_sub(compute_lead(environment, transit_time));
        let grace = get_grace_limit(&environment.mesh).clamp(hop_time * 2, transit_time * 3);
        // A poll after the window is the only cause of the records, so it gets the time of a repetition.
        let deadline = if remaining.is_zero() { start + transit_time * 5 } else { earliest_end + grace };
        Self { start, earliest_end, deadline }
    }
}
