//! The times of a full poll, at either level.

use crate::environment::Environment;
use crate::time::Duration;
use crate::wire::{Proposal, UsedCycles};
use crate::{Instant, Mesh};

/// Returns the share of the workflow's deadline that a full poll may spend on late records.
pub(crate) fn get_grace_limit(mesh: &Mesh) -> Duration {
    mesh.get_policy().deadline / 7
}

/// Returns whether a full poll waits for its late shards and regions although the workflow's deadline passes. That holds in a
/// mesh with collecting sites while `latest` has bound no cycle: every input is new, so a late source is usually only slow,
/// and closing without it costs a second round.
pub(crate) fn awaits_late_sources(mesh: &Mesh, latest: &Proposal) -> bool {
    mesh.has_collecting_sites() && latest.used_cycles == UsedCycles::default()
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

/// Returns the part of `transit_time` that is neither slack nor a queue: the way of a record on a busy radio.
fn get_path_time(environment: &Environment, transit_time: Duration) -> Duration {
    transit_time.saturating_sub(environment.timing.get_timeout(0) / 2)
}

/// Returns how long a collecting site waits for a silent device that is reachable. A second round would take far longer.
pub(super) fn get_shard_grace(environment: &Environment, transit_time: Duration) -> Duration {
    (environment.mesh.get_policy().deadline / 5)
        .clamp(get_path_time(environment, transit_time), transit_time * 4)
}

/// When a collecting site polls its devices, and when it stops waiting for them.
#[derive(Clone, Copy)]
pub(crate) struct PollTimes {
    pub start: Instant,
    pub earliest_end: Instant,
    /// A record that has not arrived by then is probably lost.
    pub overdue_time: Instant,
    pub deadline: Instant,
}

impl PollTimes {
    /// Returns the times of a poll that ends with the window of `cycle`. A record nearly always arrives within `transit_time`.
    pub fn new(environment: &Environment, cycle: Option<u64>, transit_time: Duration) -> Self {
        // The margin is for a further reading from the window's last moment.
        let margin = get_path_time(environment, transit_time) / 2;
        let remaining = compute_remaining_time(environment, cycle, margin);
        let earliest_end = environment.now + remaining;
        let start = environment.now + remaining.saturating_sub(compute_lead(environment, transit_time));
        // A poll after the window is the only cause of the records, so it gets the time of a repetition.
        let (overdue_time, deadline) = match remaining.is_zero() {
            true => (start + transit_time * 2, start + transit_time * 5),
            false => (earliest_end + margin, earliest_end + get_shard_grace(environment, transit_time)),
        };
        Self { start, earliest_end, overdue_time, deadline }
    }
}
