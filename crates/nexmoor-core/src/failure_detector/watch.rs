//! Probes the neighbors that lead a committee, while the binding round runs or a record waits for another round.
//!
//! A link notices its peer's death only under traffic. A leader that has received all it needs gets none, and a source turns
//! to the next member only once two links of that leader have failed. With the probes, those links fail at the same time.

use crate::environment::CyclePosition;
use crate::manifest::{Medium, Radio};
use crate::pipeline::Outcomes;
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::timer::Timer;
use crate::{Instant, Mesh, NodeId};

const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Where frames collide, probes destroy some of the round's frames. See `journal/decisions/way-up.md`.
const COLLIDING_INTERVAL_FACTOR: u32 = 3;
/// The probe interval is at least the airtime of this many minimal frames.
const PROBE_INTERVAL_FRAME_COUNT: u32 = 128;
/// The neighbors of a leader that can each probe it in every interval.
const WATCHER_COUNT: usize = 5;
/// The watch starts this many probe intervals before the window ends, which lets a link fail before the batches arrive.
const LEAD_INTERVAL_COUNT: u32 = 3;

/// Returns the time between two checks of the watched links.
fn compute_probe_interval(radio: &Radio) -> Duration {
    let factor = if radio.medium == Medium::Ideal { 1 } else { COLLIDING_INTERVAL_FACTOR };
    (radio.get_airtime(1) * PROBE_INTERVAL_FRAME_COUNT).max(MIN_PROBE_INTERVAL * factor)
}

/// Returns how long a link to `leader` may be idle before it is probed. It grows with the square of the leader's neighbors, as
/// the collisions between their probes would.
pub(crate) fn compute_idle_time(mesh: &Mesh, leader: NodeId) -> Duration {
    let factor = (mesh.get_neighbors(leader).len().pow(2) / WATCHER_COUNT.pow(2)).max(1);
    compute_probe_interval(&mesh.get_manifest().radio) * factor as u32
}

/// Returns the offset in each `interval` at which `watcher` probes `leader`. Probes that hidden terminals send at the same
/// time collide on every MAC attempt, and jam the leader meanwhile.
fn compute_probe_phase(mesh: &Mesh, [watcher, leader]: [NodeId; 2], interval: Duration) -> Duration {
    let neighbors = mesh.get_neighbors(leader);
    let index = neighbors.iter().position(|neighbor| neighbor.node == watcher).unwrap_or(0);
    interval * index as u32 / neighbors.len().max(1) as u32
}

/// The schedule of the probes.
#[derive(Default)]
pub(crate) struct LeaderWatch {
    /// A bit for each watched neighbor.
    mask: u16,
    /// The watched neighbors whose probes the links have yet to take.
    due_mask: u16,
    next_time: Instant,
    /// When this device last handed a neighbor a record that waits for a round, unless an outcome has followed.
    record_time: Option<Instant>,
}

impl LeaderWatch {
    /// Notes that this device has handed a neighbor a record or a shard batch, whose sender will trust the receipt.
    pub fn record_handover(&mut self, now: Instant) {
        self.record_time = Some(now);
    }

    /// Returns a bit for each link to probe now.
    pub fn take_due_mask(&mut self) -> u16 {
        core::mem::take(&mut self.due_mask)
    }

    /// Watches the neighbors of `find_leaders` from shortly before the window's end until the binding round `is_complete`, and
    /// from a handover until `outcome_time` follows it, each for at most `round_timeout`. `find_leaders` also returns the phase
    /// of the probes. Returns the time of the next call.
    pub fn advance_watch(
        &mut self,
        (now, position): (Instant, CyclePosition),
        [interval, round_timeout]: [Duration; 2],
        (is_complete, outcome_time): (bool, Instant),
        find_leaders: impl FnOnce() -> (u16, Duration),
    ) -> Option<Instant> {
        let start = position.window.saturating_sub(interval * LEAD_INTERVAL_COUNT);
        self.record_time.take_if(|time| *time < outcome_time || now >= *time + round_timeout);
        let is_scheduled =
            !is_complete && (start..position.window + round_timeout).contains(&position.elapsed);
        if !is_scheduled && self.record_time.is_none() {
            (self.mask, self.next_time) = (0, now);
            return (position.elapsed < start).then(|| now + (start - position.elapsed));
        }
        if now >= self.next_time {
            let (mask, phase) = find_leaders();
            let offset = (position.elapsed + interval - phase).as_micros() % interval.as_micros();
            // The first probe waits for its phase.
            self.due_mask = if self.mask == 0 && offset > 0 { 0 } else { mask };
            (self.mask, self.next_time) = (mask, now + (interval - Duration::from_micros(offset as u64)));
        }
        (self.mask != 0).then_some(self.next_time)
    }
}

/// Returns a bit for each neighbor that leads a committee which a round without failures needs: a collecting site, one of a
/// region's first two sites, or the first root.
pub(crate) fn compute_leader_mask(runtime: &Runtime) -> u16 {
    let configuration = runtime.get_configuration();
    let sites = configuration.regions.iter().flat_map(|sites| sites.0.iter().take(2));
    let committees = sites.chain(configuration.collecting_sites.values()).chain(configuration.roots.first());
    runtime.transport.forwarder.detector.neighbors.compute_mask(|neighbor| {
        let mut own = committees.clone().filter(|committee| committee.contains(neighbor.node));
        own.any(|committee| runtime.select_leader(&committee.members) == Some(neighbor.node))
    })
}

/// Has the links to the leaders probed while this device lacks the outcome that they work on.
pub(crate) fn watch_leaders(runtime: &mut Runtime, outcomes: &Outcomes) {
    let outcome_time = outcomes.get_latest().map_or(Instant(0), |view| view.arrival);
    let progress = (outcomes.find_complete_cycle(runtime).is_some(), outcome_time);
    let (environment, mut watch) =
        (&runtime.environment, core::mem::take(&mut runtime.transport.forwarder.detector.watch));
    let times = [
        compute_probe_interval(&environment.mesh.get_manifest().radio),
        environment.timing.get_round_timeout(),
    ];
    let now = (environment.now, environment.get_cycle_position());
    let find_leaders = || {
        let (mask, mesh) = (compute_leader_mask(runtime), &environment.mesh);
        let leader = mesh.get_neighbors(environment.node).get(mask.trailing_zeros() as usize);
        (
            mask,
            leader.map_or(Duration::ZERO, |leader| {
                compute_probe_phase(mesh, [environment.node, leader.node], times[0])
            }),
        )
    };
    if let Some(time) = watch.advance_watch(now, times, progress, find_leaders) {
        runtime.environment.poll_deadline(Timer::LeaderProbe, time);
    }
    runtime.transport.forwarder.detector.watch = watch;
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Returns the due probes and the next second to call, `time_s` into a cycle whose window ends at 20 s, with an
    /// outcome at 100 s.
    fn advance_watch(watch: &mut LeaderWatch, time_s: f64, is_complete: bool) -> (u16, Option<u64>) {
        let (elapsed, window) = (Duration::from_secs_f64(time_s), SECOND * 20);
        let position =
            CyclePosition { cycle: 0, elapsed, is_in_window: elapsed < window, window, period: SECOND * 300 };
        let time = watch.advance_watch(
            (Instant(0) + elapsed, position),
            [SECOND, SECOND * 30],
            (is_complete, Instant(0) + SECOND * 100),
            || (0b10, Duration::ZERO),
        );
        (watch.take_due_mask(), time.map(|time| (time - Instant(0)).as_secs()))
    }

    #[test]
    fn leaders_are_probed_in_each_interval_from_before_the_window_end_until_the_result() {
        let mut watch = LeaderWatch::default();
        let steps = [5.0, 17.0, 17.5, 18.0].map(|time_s| advance_watch(&mut watch, time_s, false));
        assert_eq!(steps, [(0, Some(17)), (0b10, Some(18)), (0, Some(18)), (0b10, Some(19))]);
        assert_eq!(advance_watch(&mut watch, 19.0, true), (0, None));
    }

    #[test]
    fn each_probe_waits_for_the_phase_of_its_watcher() {
        let (mut watch, phase) = (LeaderWatch::default(), SECOND / 4);
        let steps = [17_000, 17_250, 18_300].map(|time_ms| {
            let (elapsed, window) = (Duration::from_millis(time_ms), SECOND * 20);
            let position =
                CyclePosition { cycle: 0, elapsed, is_in_window: true, window, period: SECOND * 300 };
            let now = (Instant(0) + elapsed, position);
            let time = watch.advance_watch(now, [SECOND, SECOND * 30], (false, Instant(0)), || (1, phase));
            (watch.take_due_mask(), time.map(|time| (time - Instant(0)).as_millis()))
        });
        assert_eq!(steps, [(0, Some(17_250)), (1, Some(18_250)), (1, Some(19_250))]);
    }

    #[test]
    fn a_handover_after_the_latest_outcome_starts_a_watch_of_one_round_timeout() {
        for (handover_s, expected_masks) in [(99, [0, 0]), (101, [0b10, 0])] {
            let mut watch = LeaderWatch::default();
            watch.record_handover(Instant(0) + SECOND * handover_s);
            assert_eq!(
                [110.0, 131.0].map(|time_s| advance_watch(&mut watch, time_s, true).0),
                expected_masks
            );
        }
    }

    #[test]
    fn the_watch_of_a_round_without_a_result_ends_after_the_round_timeout() {
        let mut watch = LeaderWatch::default();
        assert_eq!(
            [49.0, 50.0].map(|time_s| advance_watch(&mut watch, time_s, false)),
            [(0b10, Some(50)), (0, None)]
        );
    }
}
