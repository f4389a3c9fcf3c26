//! The times of a full poll, at either level.

use crate::environment::Environment;
use crate::time::Duration;
use crate::wire::{Proposal, RoundHeader, UsedCycles};
use crate::{Instant, Mesh, ZoneId};

/// A mesh or a region with no more absent devices than this is not degraded.
pub(super) const MIN_DEGRADED_COUNT: usize = 10;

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

/// Returns whether the round of `header` lacks so many devices that lasting faults probably slow down the next one.
pub(crate) fn is_degraded(mesh: &Mesh, header: &RoundHeader) -> bool {
    header.membership.absent.get_count() > MIN_DEGRADED_COUNT.max(mesh.get_node_count() / 100)
}

/// Returns whether a poll goes on after a provisional record, since the next one may be lost. In a period shorter than the
/// deadline, the replies would delay the round into the next cycle.
pub(super) fn polls_provisional(mesh: &Mesh) -> bool {
    mesh.get_policy().period >= mesh.get_policy().deadline
}

/// Returns when a record must have arrived to answer a poll that starts now. The device of an earlier record may have been
/// cut off since. The records of a window are as recent as its end.
pub(super) fn compute_earliest_arrival(environment: &Environment) -> Instant {
    let (position, timeout) = (environment.get_cycle_position(), environment.timing.get_round_timeout());
    match position.elapsed > position.window + timeout {
        true => Instant(environment.now.0.saturating_sub(timeout.as_micros() as u64)),
        false => Instant(0),
    }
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

/// Returns how long before the window's end the first early batch of a region closes. The guess that follows from the early
/// batches has to overtake the last records.
pub(crate) fn compute_early_lead(environment: &Environment) -> Duration {
    (environment.timing.get_crossing_time() * 3).min(environment.get_cycle_position().window / 2)
}

/// When a collecting site polls its devices, passes their records on, and stops waiting for them.
#[derive(Clone, Copy)]
pub(crate) struct PollTimes {
    pub start: Instant,
    /// The records that have arrived by then leave in the early batch.
    pub early_time: Instant,
    /// In a degraded mesh, a further batch closes then. The region may not wait for the last one.
    pub late_time: Instant,
    /// From then on the leader sends its signers nothing until the batch closes, since it cannot receive while it transmits.
    pub silence_start: Instant,
    pub earliest_end: Instant,
    /// A record that has not arrived by then is probably lost.
    pub overdue_time: Instant,
    pub deadline: Instant,
}

impl PollTimes {
    /// Returns the times of a poll of `shard` that ends with the window of `cycle`. A record nearly always arrives within
    /// `transit_time`.
    pub fn new(environment: &Environment, shard: ZoneId, cycle: Option<u64>, transit_time: Duration) -> Self {
        let (margin, now) = (get_path_time(environment, transit_time) / 2, environment.now);
        let remaining = compute_remaining_time(environment, cycle, Duration::ZERO);
        let earliest_end = now + remaining;
        if compute_remaining_time(environment, cycle, margin).is_zero() {
            // A poll after the window is the only cause of the records, so it gets the time of a repetition.
            let (overdue_time, deadline) = (now + transit_time * 2, now + transit_time * 5);
            let (early_time, silence_start) = (Instant(0), Instant::NEVER);
            return Self {
                start: now,
                early_time,
                late_time: early_time,
                silence_start,
                earliest_end,
                overdue_time,
                deadline,
            };
        }
        let subtract_lead = |lead: Duration| Instant(earliest_end.0.saturating_sub(lead.as_micros() as u64));
        // The early batches of one region close in turn, so that they do not collide on the way.
        let siblings = environment.mesh.get_region_shards(environment.mesh.get_shard_region(shard));
        let index = siblings.iter().position(|sibling| *sibling == shard).unwrap_or(0);
        let lead = compute_early_lead(environment);
        Self {
            start: subtract_lead(compute_lead(environment, transit_time).max(lead * 6 / 5)),
            early_time: subtract_lead(lead - lead * index as u32 / (3 * siblings.len().max(1) as u32)),
            late_time: subtract_lead(
                lead * 2 / 5 - lead * index as u32 / (10 * siblings.len().max(1) as u32),
            ),
            silence_start: subtract_lead(lead / 5),
            earliest_end,
            overdue_time: earliest_end + margin * 2,
            deadline: earliest_end + margin + get_shard_grace(environment, transit_time),
        }
    }

    /// Returns by when a reading from the window's last moment has usually arrived.
    pub fn get_margin_end(&self) -> Instant {
        self.earliest_end + (self.overdue_time - self.earliest_end) / 2
    }

    /// Returns how long no record must have arrived before the poll is repeated. Further copies would only prolong a jam.
    pub fn get_quiet_time(&self) -> Duration {
        (self.overdue_time - self.earliest_end) / if self.has_window() { 1 } else { 2 }
    }

    /// Returns whether the poll ends with an input window.
    pub fn has_window(&self) -> bool {
        self.silence_start != Instant::NEVER
    }

    /// Returns when the awaited devices are polled for the last time, and the records of the others leave without theirs.
    pub fn get_halfway_time(&self) -> Instant {
        self.overdue_time + (self.deadline - self.overdue_time) / 2
    }
}
