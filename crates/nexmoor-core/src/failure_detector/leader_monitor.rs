//! Names the leaders of a missed cycle as degraded, so that others lead the following cycles from their start.
//!
//! A stand-in's timeout begins anew in each round, so a leader that passes every test and does no work would otherwise
//! cost that timeout in every cycle. Only a leader's neighbors can name it, and each judges by its own outcomes.

use super::compute_leader_mask;
use crate::Instant;
use crate::environment::Environment;
use crate::pipeline::{Outcomes, View, has_quorum};
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::transport::MAX_EXCUSED_CYCLE_COUNT;
use crate::wire::RoundHeader;

/// Leaders stay named for this many timely cycles. It doubles whenever they miss the first cycle after their return.
const DEMOTION_CYCLE_COUNT: u32 = 32;
const MAX_DOUBLING_COUNT: u32 = 5;
/// The round timeouts within which a round ends although one of its site leaders does no work.
const SITE_FAILOVER_TIMEOUT_COUNT: u32 = 3;

/// A cycle whose input window has ended.
struct DueCycle {
    cycle: u64,
    start: Instant,
    /// Until when its binding round is timely.
    end: Instant,
    /// The neighbors that led at `start`.
    proposer_mask: u16,
    site_leader_mask: u16,
    is_timely: bool,
    /// Whether long queues were reported, a link returned or a round lacked a quorum while it was due, or it began with the recovery from a partition.
    is_disturbed: bool,
}

#[derive(Default)]
pub(crate) struct LeaderMonitor {
    due: Option<DueCycle>,
    /// The cycles that have been missed in a row, and when the first of them was due.
    misses: Option<(u32, Instant)>,
    /// The missed cycles since the latest timely one that a disturbance explains, and that are not in `misses`.
    excused_count: u32,
    /// The latest cycle in which this device could not reach the council.
    cut_off_cycle: Option<u64>,
    /// The number of `misses` at the latest demotion.
    judged_miss_count: u32,
    /// The timely cycles until the demotion ends.
    remaining_cycle_count: u32,
    /// The demotions since the latest timely cycle without one.
    doubling_count: u32,
    /// Whether the latest demotion was of the site leaders, and not of the proposer.
    has_demoted_sites: bool,
}

/// Returns the bit of the neighbor that is the first proposer, or 0.
fn compute_proposer_mask(runtime: &Runtime) -> u16 {
    let proposers = runtime.get_configuration().list_proposers();
    runtime.transport.forwarder.detector.neighbors.compute_mask(|neighbor| {
        proposers.contains(&neighbor.node) && runtime.select_leader(&proposers) == Some(neighbor.node)
    })
}

/// Returns a bit for each neighbor that is the first to collect or to compute for a region.
fn compute_site_leader_mask(runtime: &Runtime) -> u16 {
    let configuration = runtime.get_configuration();
    runtime.transport.forwarder.detector.neighbors.compute_mask(|neighbor| {
        configuration.regions.iter().filter(|sites| sites.contains(neighbor.node)).any(|sites| {
            [sites.list_members(), sites.list_computing_members()].iter().any(|members| {
                members.iter().find(|member| runtime.can_lead(sites, **member)) == Some(&neighbor.node)
            })
        })
    })
}

/// Returns how long a binding round that is due now may take. It leaves the time for the release to the farthest devices.
fn compute_time_limit(environment: &Environment) -> Duration {
    let (position, timing) = (environment.get_cycle_position(), environment.timing);
    let deadline = environment.mesh.get_policy().deadline.max(timing.get_round_timeout() * 2);
    deadline.min(position.period.saturating_sub(position.elapsed)).saturating_sub(timing.get_round_time() / 2)
}

/// Returns the longest time between two binding rounds of an honest leader, if a cycle leaves less than one phase. Its rounds
/// then end in later cycles, and not each of them binds one.
fn find_max_binding_interval(environment: &Environment) -> Option<Duration> {
    let (position, timing) = (environment.get_cycle_position(), environment.timing);
    (position.period < position.window + timing.get_phase_timeout())
        .then(|| position.period.max(timing.get_round_timeout() * SITE_FAILOVER_TIMEOUT_COUNT))
}

/// Returns whether the leaders owe nothing more in the current cycle: only an iteration of its binding round is left, or a
/// round after its window has found no input, or unknown operator values. Missing devices are no excuse, since a leader may have left them out.
fn is_served(runtime: &Runtime, outcomes: &Outcomes) -> bool {
    let (environment, position) = (&runtime.environment, runtime.environment.get_cycle_position());
    let is_finished = |view: &View| {
        view.evaluator.is_complete() || !view.evaluator.get_iteration_time(environment).is_zero()
    };
    let has_no_input = |view: &View| {
        let RoundHeader { membership, inputs_fixed_s, .. } = &*view.evaluator.header;
        membership.missing.is_empty()
            && !view.evaluator.header.has_result()
            && *inputs_fixed_s >= environment.mesh.get_policy().get_window_end(position.cycle).as_secs()
    };
    let keeps_up = |view: &View| {
        find_max_binding_interval(environment)
            .is_some_and(|interval| environment.now <= view.arrival + interval)
            && view.evaluator.header.binding_cycle.is_some()
            && is_finished(view)
    };
    outcomes.get_binding(runtime).is_some_and(|view| is_finished(view))
        || outcomes.get_latest().is_some_and(|view| has_no_input(view) || keeps_up(view))
}

/// Tests each leader again whose latest test was delayed. Any other neighbor's next test is in the next cycle.
fn retest_delayed_leaders(runtime: &mut Runtime) {
    let mask = runtime
        .transport
        .forwarder
        .detector
        .neighbors
        .compute_mask(|neighbor| neighbor.has_unconfirmed_delay());
    if mask != 0 && !runtime.environment.is_congested() {
        let mask = mask & compute_leader_mask(runtime);
        for index in (0..u16::BITS as usize).filter(|index| mask >> index & 1 == 1) {
            runtime.transport.forwarder.detector.neighbors.request_challenge(index, runtime.environment.now);
            runtime.environment.request_pass();
        }
    }
}

impl LeaderMonitor {
    fn judge_cycle(&mut self, runtime: &mut Runtime, ended: &DueCycle) {
        let (environment, neighbors) =
            (&mut runtime.environment, &mut runtime.transport.forwarder.detector.neighbors);
        if ended.is_timely {
            (self.misses, self.judged_miss_count, self.excused_count) = (None, 0, 0);
            match self.remaining_cycle_count {
                0 => self.doubling_count = 0,
                1 => neighbors.set_demoted_mask(environment, 0),
                _ => {}
            }
            self.remaining_cycle_count = self.remaining_cycle_count.saturating_sub(1);
            return;
        }
        // Another leader would have met the same queues or outage, and is farther from the center.
        if ended.is_disturbed && self.excused_count < MAX_EXCUSED_CYCLE_COUNT {
            self.excused_count += 1;
            return;
        }
        let min_miss_time =
            find_max_binding_interval(environment).unwrap_or(environment.timing.get_round_timeout());
        let (miss_count, start) = self.misses.get_or_insert((0, ended.start));
        *miss_count += 1;
        // If the successors fail too, they are named instead. Each turn is twice as long as the
        // previous one, since the cause may be a busy radio.
        if *miss_count > self.judged_miss_count + self.judged_miss_count.min(1 << MAX_DOUBLING_COUNT)
            && environment.now >= *start + min_miss_time
        {
            self.judged_miss_count = *miss_count;
            // A change of every site's leader costs much airtime. So it alternates with that of the proposer only while
            // demotions do not help, and only where a cycle is too short for the sites' own stand-ins.
            let position = environment.get_cycle_position();
            let failover_time = environment.timing.get_round_timeout() * SITE_FAILOVER_TIMEOUT_COUNT;
            self.has_demoted_sites ^= self.remaining_cycle_count > 0;
            self.has_demoted_sites &=
                self.doubling_count > 0 && position.period < position.window + failover_time;
            self.remaining_cycle_count = DEMOTION_CYCLE_COUNT << self.doubling_count;
            self.doubling_count = (self.doubling_count + 1).min(MAX_DOUBLING_COUNT);
            let mask = if self.has_demoted_sites { ended.site_leader_mask } else { ended.proposer_mask };
            neighbors.set_demoted_mask(environment, mask);
        }
    }

    pub fn advance_monitor(&mut self, runtime: &mut Runtime, outcomes: &Outcomes) {
        retest_delayed_leaders(runtime);
        let due_cycle = runtime.environment.poll_due_cycle();
        if let Some(ended) = self.due.take_if(|due| Some(due.cycle) != due_cycle) {
            self.judge_cycle(runtime, &ended);
        }
        if !runtime.can_reach_council() {
            self.cut_off_cycle = Some(runtime.environment.get_cycle_position().cycle);
        }
        // No leader is at fault for this device's start, or for a partition.
        if outcomes.get_latest().is_none() || !runtime.can_reach_council() {
            self.due = None;
        } else if let Some(cycle) = due_cycle {
            let (environment, now) = (&runtime.environment, runtime.environment.now);
            let due = self.due.get_or_insert_with(|| DueCycle {
                cycle,
                start: now,
                end: now + compute_time_limit(environment),
                proposer_mask: compute_proposer_mask(runtime),
                site_leader_mask: compute_site_leader_mask(runtime),
                is_timely: false,
                is_disturbed: self.cut_off_cycle == Some(cycle),
            });
            let recovery_time = runtime.transport.forwarder.detector.links.get_recovery_time();
            // A leader may leave devices out, but a long cycle also has the time for a full poll under another member.
            let (position, timing) = (environment.get_cycle_position(), environment.timing);
            let lacks_quorum = |view: &View| {
                position.period >= position.window + timing.get_round_timeout() * 2
                    && !has_quorum(&environment.mesh, view.evaluator.header.membership.missing.get_count())
            };
            due.is_disturbed |= environment.is_congested()
                || recovery_time > due.start
                || outcomes.get_latest().is_some_and(|view| lacks_quorum(view));
            due.is_timely = due.is_timely || (now <= due.end && is_served(runtime, outcomes));
        }
    }
}
