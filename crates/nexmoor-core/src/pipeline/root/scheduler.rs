//! The state machine that decides when the next round starts, and of which kind it is.
//!
//! The scheduled round depends only on the clock. Every other one has a [`Demand`], fits one airtime budget, and leaves
//! the radio to the scheduled one.

use alloc::collections::BTreeSet;

use crate::environment::Environment;
use crate::time::Duration;
use crate::timer::Timer;
use crate::timing::MAX_BUDGET_WAIT;
use crate::wire::Proposal;
use crate::{Instant, ZoneId};

/// Rounds may keep the leader's radio busy for the reciprocal of this as a share of the time. The airtime is measured,
/// so rounds become rarer when losses and repetitions make them dearer. See `journal/decisions/overload.md`.
const BUDGET_DIVISOR: u32 = 12;
/// The size of the token bucket, as its refill time. A recovery or a few waiting clients thus get several rounds in a row.
const BUCKET_SIZE: Duration = Duration::from_secs(420);
/// The part of the bucket that background rounds may use.
const BACKGROUND_SHARE: Duration = Duration::from_secs(160);
/// The refill time of the radio's duty-cycle budget when a quarter of it is used.
const MAX_DUTY_REFILL_TIME: Duration = Duration::from_secs(225);

/// The reason for a round other than the scheduled one.
#[derive(Clone, Copy, Default)]
pub(super) struct Demand {
    /// Whether a client waits or the mesh recovers. Otherwise only inputs or operator commands are new.
    pub is_urgent: bool,
    /// Whether it arose before the input window, so that it does not wait for the window's end.
    pub is_carried_over: bool,
    /// When its latest cause arrived.
    pub latest_time: Instant,
}

/// The kind of the next round.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Plan {
    pub is_scheduled: bool,
    pub is_full_poll: bool,
    /// The cycle that it is to bind.
    pub cycle: Option<u64>,
    /// The time from which its summaries can arrive.
    pub start: Instant,
    /// The regions whose first leader it skips, since that may have withheld the records of the missing devices.
    pub retried_regions: BTreeSet<ZoneId>,
}

pub(super) struct Context<'a> {
    pub previous: &'a Proposal,
    pub demand: Option<Demand>,
    pub needs_full_poll: bool,
    /// When the previous round leaves the radio to one for `demand`.
    pub earliest_start: Instant,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Planned(Plan),
}

/// The full poll under other leaders that follows a round with missing devices.
#[derive(Default)]
struct Retry {
    due_time: Option<Instant>,
    /// The regions with missing devices since the latest complete round. Others keep their leader, since their second
    /// member may be the corrupt one.
    regions: BTreeSet<ZoneId>,
    /// The cycle, and the regions in which a retry of that cycle has left devices missing.
    failures: (u64, BTreeSet<ZoneId>),
}

impl Retry {
    /// Follows the `decided` proposal, for which this proposer had `plan`.
    fn handle_decision(&mut self, environment: &Environment, decided: &Proposal, plan: Option<&Plan>) {
        let header = decided.get_header().filter(|_| decided.unreadable_regions.is_empty());
        // A device that `absence_timeout` has suspended may be unheard only because of its leader.
        let list_timed_out = || decided.missing_since.iter().flat_map(|(_, nodes)| nodes.iter());
        let missing =
            header.iter().flat_map(|header| header.membership.missing.iter().chain(list_timed_out()));
        let mut incomplete = BTreeSet::from_iter(missing.map(|node| environment.mesh.get_node_region(node)));
        // A leader may also withhold its region's state.
        incomplete.extend(
            decided
                .extension
                .unsaved_regions
                .iter()
                .filter(|_| header.is_some_and(|header| header.state.is_pending())),
        );
        let cycle = environment.get_cycle_position().cycle;
        if self.failures.0 != cycle {
            self.failures = (cycle, BTreeSet::new());
        }
        self.failures.1.extend(plan.iter().flat_map(|plan| plan.retried_regions.intersection(&incomplete)));
        if incomplete.is_subset(&self.failures.1) {
            (self.due_time, self.regions) = Default::default();
        } else {
            self.due_time.get_or_insert(environment.now + environment.timing.get_round_timeout());
            self.regions = &(&self.regions | &incomplete) - &self.failures.1;
        }
    }
}

#[derive(Default)]
pub(super) struct Scheduler {
    state: State,
    /// The cycle in which a round of this proposer was decided, and could not bind that cycle.
    attempted_cycle: Option<u64>,
    /// Whether a plan has outlasted its cycle since the latest decision.
    has_overrun: bool,
    retry: Retry,
    /// When the budget is whole again.
    budget_end: Instant,
    /// When the radio's airtime budget has room for a round beside the reserve of the binding ones.
    admission_time: Instant,
    /// The rounds in a row that have started beyond the budget.
    overdraft_count: u32,
    /// Until when the latest decision is being sent to the members, which is most of the airtime of a short round.
    spread_end: Instant,
    /// The device's airtime when a round was last seen to be running.
    airtime: Option<Duration>,
}

impl Scheduler {
    fn get_plan(&self) -> Option<&Plan> {
        if let State::Planned(plan) = &self.state { Some(plan) } else { None }
    }

    /// Ends the plan. `own_cycle` is the cycle that this proposer's proposal for the round was to bind, if it had one.
    pub fn handle_decision(
        &mut self,
        environment: &Environment,
        decided: &Proposal,
        own_cycle: Option<Option<u64>>,
    ) {
        let plan = self.get_plan().cloned();
        (self.state, self.has_overrun) = (State::Idle, false);
        self.retry.handle_decision(environment, decided, plan.as_ref());
        let Some(plan) = plan else { return };
        self.spread_end = environment.now + environment.timing.get_local_timeout();
        // Only a full poll without a result shows that the cycle cannot be bound, and whatever changes that triggers a round.
        // Another proposer may have left out readable regions, but cannot have hidden all inputs. A round that was
        // proposed for an earlier cycle is no attempt at this one. With shards, neither is one that replaces members, since
        // their successors get the records only from a further poll.
        if plan.cycle.is_some()
            && decided.get_header().is_some_and(|header| !header.has_result())
            && decided.full_poll_round == decided.round
            && !(environment.mesh.has_collecting_sites() && decided.configuration.is_some())
            && own_cycle.map_or(decided.unreadable_regions.is_empty(), |cycle| cycle == plan.cycle)
        {
            self.attempted_cycle = plan.cycle.filter(|_| environment.now >= plan.start);
        }
    }

    /// Charges the budget with the airtime since the previous call, if a round was running then.
    pub fn charge_airtime(&mut self, environment: &Environment, has_open_round: bool) {
        let now = environment.now;
        let is_running =
            has_open_round || self.get_plan().is_some_and(|plan| plan.start <= now) || now < self.spread_end;
        if let Some(previous) =
            core::mem::replace(&mut self.airtime, is_running.then_some(environment.airtime))
        {
            let charged = self.budget_end.max(now) + (environment.airtime - previous) * BUDGET_DIVISOR;
            self.budget_end = charged.min(now + BUCKET_SIZE + MAX_BUDGET_WAIT);
        }
    }

    /// Returns whether a background round has to wait for the budget. A planned one has been admitted.
    pub fn is_budget_spent(&self, now: Instant) -> bool {
        self.get_plan().is_none() && (self.budget_end > now + BACKGROUND_SHARE || self.admission_time > now)
    }

    /// Returns whether the full poll that follows a round with missing devices is due.
    pub fn poll_retry(&self, environment: &mut Environment) -> bool {
        self.retry.due_time.is_some_and(|time| environment.poll_deadline(Timer::MissingDeviceRetry, time))
    }

    /// Returns whether a round for `demand` may start now. `earliest` is when the previous one leaves it the radio.
    fn poll_admission(&mut self, environment: &mut Environment, demand: Demand, earliest: Instant) -> bool {
        let (timing, deadline) = (environment.timing, environment.mesh.get_policy().deadline);
        let share = if demand.is_urgent { BUCKET_SIZE } else { BACKGROUND_SHARE };
        let budget_time = environment.now + (self.budget_end - environment.now).saturating_sub(share);
        // The budget rations demands that never stop, so a round also follows a pause in them. The gap before it doubles, but
        // leaves time for the round wherever the deadline can be met.
        let pause = (deadline / 5).max(timing.get_round_time() / 2);
        let limit = if timing.get_round_time() * 2 < deadline { deadline / 2 } else { Duration::MAX };
        let gap = (pause * (1 << self.overdraft_count.min(8))).min(limit);
        // A record that has just missed a round needs two. So the gap counts from that one while the duty cycle allows it.
        let quiet_end = match environment.budget_refill_time < MAX_DUTY_REFILL_TIME {
            true => (earliest + gap).max(demand.latest_time + pause),
            false => earliest.max(demand.latest_time) + gap,
        };
        let is_in_window = environment.get_cycle_position().is_in_window;
        let has_time = (is_in_window && demand.is_urgent && environment.has_spare_time())
            || ((!is_in_window || demand.is_carried_over) && environment.fits_before_scheduled_round());
        let start = budget_time.min(quiet_end).max(earliest).max(self.admission_time);
        let is_admitted = has_time && environment.poll_deadline(Timer::RoundAdmission, start);
        if is_admitted {
            self.overdraft_count = if budget_time > environment.now { self.overdraft_count + 1 } else { 0 };
        }
        is_admitted
    }

    /// Returns the plan of the next round, once that round is needed.
    pub fn poll_plan(&mut self, environment: &mut Environment, context: &Context<'_>) -> Option<Plan> {
        let (now, position, timeout) =
            (environment.now, environment.get_cycle_position(), environment.timing.get_round_timeout());
        // A later proposal would reach the valves after the end of the cycle.
        let release_time =
            (environment.timing.get_round_time() / 2).min((position.period - position.window) / 4);
        let bindable_cycle =
            Some(position.cycle).filter(|_| position.elapsed + release_time < position.period);
        // If a round takes longer than a cycle, its second plan goes on without binding, so that inputs are still decided.
        if let Some(&Plan { cycle: Some(cycle), start, .. }) = self.get_plan()
            && Some(cycle) != bindable_cycle
            && !(self.has_overrun && cycle <= position.cycle && now < start + timeout)
        {
            (self.state, self.has_overrun) = (State::Idle, cycle <= position.cycle);
        }
        let unused_cycle = bindable_cycle.filter(|cycle| !context.previous.used_cycles.contains(*cycle));
        let due_cycle = unused_cycle.and(environment.poll_due_cycle());
        // A round that can bind the cycle may use the reserve.
        self.admission_time = due_cycle.map_or(environment.admission_times.extra_round, |_| now);
        // A full poll that starts later would only take the airtime of the next window.
        let has_time = position.elapsed + (release_time * 3).min((position.period - position.window) / 4)
            < position.period;
        let is_scheduled = unused_cycle.is_some()
            && has_time
            && unused_cycle != self.attempted_cycle
            && environment.poll_scheduled_lead();
        match &mut self.state {
            State::Planned(plan) if plan.cycle.is_some() || !is_scheduled => {
                if context.needs_full_poll && !plan.is_full_poll {
                    (plan.is_full_poll, plan.start) = (true, now);
                }
            }
            _ => {
                let (cycle, start) = if is_scheduled {
                    self.overdraft_count = 0;
                    (unused_cycle, now + position.window.saturating_sub(position.elapsed))
                } else {
                    // After congestion, the outcomes of a late round and their repairs would still travel in the next window.
                    let would_overrun = unused_cycle.is_none()
                        && environment.mesh.has_collecting_sites()
                        && environment.congestion.was_recent(now)
                        && position.period.saturating_sub(position.elapsed)
                            < timeout.min(position.period / 4);
                    self.poll_admission(
                        environment,
                        context.demand.filter(|_| !would_overrun)?,
                        context.earliest_start,
                    )
                    .then_some((due_cycle, now))?
                };
                // Any round may outlast `absence_timeout`, and one leader alone must not have a device suspended.
                let is_retry = environment.mesh.get_manifest().get_absence_timeout().is_some()
                    || (!is_scheduled && self.poll_retry(environment));
                let retried_regions = if is_retry { self.retry.regions.clone() } else { BTreeSet::new() };
                let is_full_poll = context.needs_full_poll || cycle.is_some();
                self.state =
                    State::Planned(Plan { is_scheduled, is_full_poll, cycle, start, retried_regions });
            }
        }
        let plan = self.get_plan()?.clone();
        Some(Plan { cycle: plan.cycle.filter(|cycle| Some(*cycle) == bindable_cycle), ..plan })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the plan at `time_s`, at which the demand was last renewed, in a mesh that has bound `used_cycle`.
    fn poll_plan_at(
        (scheduler, environment): &mut (Scheduler, Environment),
        time_s: u64,
        used_cycle: Option<u64>,
        demand: Option<Demand>,
    ) -> Option<Plan> {
        environment.now = Instant(time_s * 1_000_000);
        let mut previous = Proposal::default();
        previous.used_cycles = previous.used_cycles.add_cycle(used_cycle);
        let context =
            Context { previous: &previous, demand, needs_full_poll: false, earliest_start: Instant(0) };
        scheduler.poll_plan(environment, &context)
    }

    #[test]
    fn only_an_urgent_demand_starts_a_round_in_the_window_and_the_scheduled_round_replaces_it() {
        let mut state = (Scheduler::default(), Environment::for_ring(7));
        assert_eq!(poll_plan_at(&mut state, 1, None, Some(Demand::default())), None);
        let plan = poll_plan_at(&mut state, 1, None, Some(Demand { is_urgent: true, ..Demand::default() }));
        assert_eq!(plan, Some(Plan { start: Instant(1_000_000), ..Plan::default() }));
        let plan = poll_plan_at(&mut state, 20, None, None).unwrap();
        assert_eq!((plan.is_scheduled, plan.is_full_poll, plan.cycle), (true, true, Some(0)));
    }

    #[test]
    fn a_spent_budget_delays_a_background_demand_until_it_stops() {
        let poll_demand = |is_urgent, age_s: u64| {
            let mut state = (Scheduler::default(), Environment::for_ring(7));
            for airtime_s in [0, 25] {
                state.1.airtime = Duration::from_secs(airtime_s);
                state.0.charge_airtime(&state.1, true);
            }
            let demand =
                Demand { is_urgent, latest_time: Instant((100 - age_s) * 1_000_000), ..Demand::default() };
            poll_plan_at(&mut state, 100, Some(0), Some(demand)).is_some()
        };
        assert_eq!(
            [poll_demand(false, 0), poll_demand(false, 30), poll_demand(true, 0)],
            [false, true, true]
        );
    }

    #[test]
    fn a_plan_for_a_cycle_that_the_clock_has_left_is_dropped() {
        let mut state = (Scheduler::default(), Environment::for_ring(7));
        assert_eq!(poll_plan_at(&mut state, 20, None, None).unwrap().cycle, Some(0));
        assert_eq!(poll_plan_at(&mut state, 3020, None, None).unwrap().cycle, Some(10));
    }

    #[test]
    fn no_full_poll_starts_in_the_last_round_time_of_a_cycle() {
        let mut state = (Scheduler::default(), Environment::for_ring(7));
        let round_time = state.1.timing.get_round_time();
        let mut has_plan_at = |remaining: Duration| {
            state.1.now = Instant(0) + (Duration::from_secs(300) - remaining);
            let previous = &Proposal::default();
            let context =
                Context { previous, demand: None, needs_full_poll: true, earliest_start: Instant(0) };
            Scheduler::default().poll_plan(&mut state.1, &context).is_some()
        };
        assert_eq!([round_time * 2, round_time].map(&mut has_plan_at), [true, false]);
    }

    #[test]
    fn a_plan_that_outlasts_its_cycle_binds_the_next_one_and_then_none() {
        let mut state = (Scheduler::default(), Environment::for_ring(7));
        let cycles =
            [299, 300, 599, 600].map(|time_s| Some(poll_plan_at(&mut state, time_s, None, None)?.cycle));
        assert_eq!(cycles, [Some(Some(0)), None, Some(Some(1)), Some(None)]);
    }
}
