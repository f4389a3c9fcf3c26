//! Decides when the next round runs, and of which kind it is.
//!
//! The scheduled round depends only on the clock. Every other one has a trigger, fits an airtime budget, and leaves the
//! radio to the scheduled one.

use alloc::collections::{BTreeMap, BTreeSet};

use super::summaries::{HeldSummary, Summaries};

use crate::clock::{is_time_checked, poll_time_check};
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::log::build_input_clock;
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::timer::Timer;
use crate::timing::MAX_BUDGET_WAIT;
use crate::wire::RoundTrigger;
use crate::{Instant, ZoneId};

/// Rounds may keep the leader's radio busy for the reciprocal of this as a share of the time. The airtime is measured,
/// so rounds become rarer when losses and repetitions make them dearer. See `journal/decisions/overload.md`.
const BUDGET_DIVISOR: u32 = 12;
/// How much of that time the budget saves up: for a round that few devices need, and for one that many need. So single
/// restarts share the one round that may follow the scheduled one at once, while a recovery gets several in a row.
const BUDGET_HORIZONS: [Duration; 2] = [Duration::from_secs(160), Duration::from_secs(420)];
/// The refill time of the radio's duty-cycle budget when a quarter of it is used.
const MAX_DUTY_REFILL_TIME: Duration = Duration::from_secs(225);
/// The reciprocal of the share of the devices that counts as many.
const MANY_DEVICES_DIVISOR: usize = 100;

/// The kind of the next round.
#[derive(Clone)]
pub(super) struct Plan {
    pub is_full_poll: bool,
    /// The cycle that it is to bind.
    pub cycle: Option<u64>,
    /// The time from which its summaries can arrive.
    pub start: Instant,
    /// `None` for the scheduled round.
    pub trigger: Option<RoundTrigger>,
    /// The regions whose first leader it skips, since that may have withheld the records of the missing devices.
    pub retried_regions: BTreeSet<ZoneId>,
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
    /// Follows the latest decision, for which this proposer had `plan`.
    fn handle_decision(&mut self, runtime: &Runtime, plan: Option<&Plan>) {
        let (environment, decided) = (&runtime.environment, runtime.get_latest_proposal());
        let header = decided.get_header().filter(|_| decided.unreadable_regions.is_empty());
        // A device that `absence_timeout` has suspended may be unheard only because of its leader.
        let list_timed_out = || decided.missing_since.iter().flat_map(|(_, nodes)| nodes.iter());
        let missing =
            header.iter().flat_map(|header| header.membership.missing.iter().chain(list_timed_out()));
        let incomplete = BTreeSet::from_iter(missing.map(|node| environment.mesh.get_node_region(node)));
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
pub(super) struct Schedule {
    plan: Option<Plan>,
    /// The cycle in which a round of this proposer was decided, and could not bind that cycle.
    attempted_cycle: Option<u64>,
    retry: Retry,
    /// When the budget is whole again, for each horizon.
    budget_ends: [Instant; 2],
    /// The rounds in a row that have started beyond the budget.
    overdraft_count: u32,
    /// Until when the latest decision is being sent to the members, which is most of the airtime of a short round.
    spread_end: Instant,
    /// The device's airtime when a round was last seen to be running.
    airtime: Option<Duration>,
    /// When the latest operator command or summary with a trigger arrived.
    last_trigger: Instant,
    /// The digest of the operator's values, and when they last changed.
    last_command: (Digest, Instant),
}

impl Schedule {
    /// Ends the plan after a decision. `own_cycle` is the cycle that this proposer's proposal for it was to bind, if it had one.
    pub fn handle_decision(&mut self, runtime: &Runtime, own_cycle: Option<Option<u64>>) {
        let (environment, decided) = (&runtime.environment, runtime.get_latest_proposal());
        self.retry.handle_decision(runtime, self.plan.as_ref());
        let Some(plan) = self.plan.take() else { return };
        self.spread_end = environment.now + environment.timing.get_local_timeout();
        // Only a full poll without a result shows that the cycle cannot be bound, and whatever changes that triggers a round.
        // Another proposer may have left out readable regions, but cannot have hidden all inputs. A round that was
        // proposed for an earlier cycle is no attempt at this one.
        if plan.cycle.is_some()
            && decided.get_header().is_some_and(|header| !header.has_result())
            && decided.full_poll_round == decided.round
            && own_cycle.map_or(decided.unreadable_regions.is_empty(), |cycle| cycle == plan.cycle)
        {
            self.attempted_cycle = plan.cycle.filter(|_| environment.now >= plan.start);
        }
    }

    /// Charges the budget with the airtime since the previous call, if a round was running then.
    pub fn charge_airtime(&mut self, environment: &Environment, has_open_round: bool) {
        let is_running = has_open_round
            || self.plan.as_ref().is_some_and(|plan| plan.start <= environment.now)
            || environment.now < self.spread_end;
        if let Some(previous) =
            core::mem::replace(&mut self.airtime, is_running.then_some(environment.airtime))
        {
            for (end, horizon) in self.budget_ends.iter_mut().zip(BUDGET_HORIZONS) {
                let charged = (*end).max(environment.now) + (environment.airtime - previous) * BUDGET_DIVISOR;
                *end = charged.min(environment.now + horizon + MAX_BUDGET_WAIT);
            }
        }
    }

    /// Returns whether a round for few devices has to wait for the budget. A planned one has been admitted.
    pub fn is_budget_spent(&self, now: Instant) -> bool {
        self.plan.is_none() && self.budget_ends[0] > now + BUDGET_HORIZONS[0]
    }

    /// Returns the most urgent reason for a round, apart from failed members.
    fn poll_trigger(&mut self, runtime: &mut Runtime, summaries: &Summaries) -> RoundTrigger {
        let (previous, values) = (runtime.get_latest_proposal().clone(), runtime.build_operator_values());
        // The clocks may return to cycles that have had their rounds, and pass the log's time again before the next one.
        let time_s = runtime.environment.get_mesh_time().as_secs();
        let has_gone_back = build_input_clock(runtime).has_gone_back(time_s)
            || (runtime.step_detector.has_hidden_step(time_s, runtime.environment.now)
                && !poll_time_check(runtime)
                && is_time_checked(runtime));
        let (mesh, environment) = (runtime.environment.mesh.clone(), &mut runtime.environment);
        let digest = Digest::compute("operator values", &values);
        if self.last_command.0 != digest {
            self.last_command = (digest, environment.now);
        }
        // Stand-ins summarize the same table again.
        let mut tables = BTreeSet::new();
        let triggering = summaries.list_summaries().filter(|held| {
            held.summary.get_trigger() > RoundTrigger::None && tables.insert(held.summary.table)
        });
        let find_time = |held: &HeldSummary| {
            let notices = summaries.list_notices().filter(|other| other.notice.region == held.summary.region);
            notices.map(|notice| notice.start).max().unwrap_or(held.arrival)
        };
        self.last_trigger = triggering.map(find_time).fold(self.last_command.1, Instant::max);
        let has_command = previous.snapshot.is_some()
            && values != previous.operator_values
            && environment.poll_deadline(
                Timer::CommandDebounce,
                self.last_command.1 + mesh.get_policy().min_round_interval,
            );
        let timeout_s = mesh.get_policy().absence_timeout.unwrap_or_default().as_secs();
        let (decided_s, absences) = previous.list_absences();
        let has_expired = absences.iter().any(|(since_s, nodes)| {
            let end_s = since_s.saturating_add(timeout_s).saturating_add(1);
            previous.get_header().is_some_and(|header| {
                decided_s < Some(end_s)
                    && !nodes.iter().all(|node| header.membership.suspended.contains(node))
            }) && environment
                .poll_deadline(Timer::AbsenceTimeout, runtime.absence_clock.compute_instant(end_s))
        });
        let follows_log_migration = previous.snapshot.is_none() && mesh.get_manifest().has_earlier_log();
        let triggers = summaries.list_summaries().map(|held| {
            match previous.unreadable_regions.contains(&held.summary.region) {
                true => held.summary.get_trigger().max(RoundTrigger::Recovery),
                false => held.summary.get_trigger(),
            }
        });
        triggers
            .chain(has_command.then_some(RoundTrigger::Input))
            .chain((has_expired || has_gone_back || follows_log_migration).then_some(RoundTrigger::Recovery))
            .max()
            .unwrap_or_default()
    }

    /// Returns whether a round with `trigger` may start now. `earliest` is when the previous one leaves it the radio.
    fn poll_admission(
        &mut self,
        environment: &mut Environment,
        summaries: &Summaries,
        (trigger, has_missing): (RoundTrigger, bool),
        earliest: Instant,
    ) -> bool {
        let (position, timing) = (environment.get_cycle_position(), environment.timing);
        let mut record_counts = BTreeMap::new();
        for held in summaries.list_summaries() {
            let count = record_counts.entry(held.summary.region).or_insert(0);
            *count = held.summary.record_count.max(*count);
        }
        let record_count = record_counts.values().sum::<u32>() as usize;
        let is_recovery =
            record_count > 1 && record_count * MANY_DEVICES_DIVISOR >= environment.mesh.get_node_count();
        // Every device needs the round that finds the missing ones.
        let index = usize::from(is_recovery || has_missing || trigger >= RoundTrigger::Client);
        let budget_time = environment.now
            + (self.budget_ends[index] - environment.now).saturating_sub(BUDGET_HORIZONS[index]);
        // The budget rations triggers that never stop. A round soon follows the last of them, and the first one beyond
        // the budget may be for the last devices of a recovery.
        let is_rationed = index == 0 && (self.overdraft_count > 0 || trigger != RoundTrigger::Recovery);
        let interval = if is_rationed { timing.get_round_airtime() * BUDGET_DIVISOR } else { Duration::ZERO };
        let deadline = environment.mesh.get_policy().deadline;
        let base_time = (deadline / 5).max(timing.get_round_time() / 2);
        // The wait doubles, but leaves time for the round wherever the deadline can be met.
        let limit = if timing.get_round_time() * 3 < deadline { deadline / 2 } else { Duration::MAX };
        let quiet_time = (base_time * (1 << self.overdraft_count.min(8))).max(interval).min(limit);
        // A record that has just missed a round needs two. So the wait counts from that one while the duty cycle allows it.
        let quiet_end = match limit < Duration::MAX && environment.budget_refill_time < MAX_DUTY_REFILL_TIME {
            true => (earliest + quiet_time).max(self.last_trigger + base_time),
            false => self.last_trigger.max(earliest) + quiet_time,
        };
        let start = budget_time.min(quiet_end).max(earliest);
        // A trigger from before a window does not wait for its end. Only such a one, or an urgent one, closes a batch in it.
        let is_carried_over =
            summaries.list_summaries().any(|held| held.summary.get_trigger() > RoundTrigger::None)
                || (trigger == RoundTrigger::Input && environment.precedes_cycle(self.last_command.1));
        let has_time =
            (position.is_in_window && trigger > RoundTrigger::Straggler && environment.poll_spare_time())
                || ((!position.is_in_window || is_carried_over) && environment.fits_before_scheduled_round());
        let is_admitted = trigger > RoundTrigger::None
            && has_time
            && environment.poll_deadline(Timer::RoundAdmission, start);
        if is_admitted {
            self.overdraft_count = if budget_time > environment.now { self.overdraft_count + 1 } else { 0 };
        }
        is_admitted
    }

    /// Returns the plan of the next round, once that round is needed. `member_trigger` is that of failed members.
    pub fn poll_plan(
        &mut self,
        runtime: &mut Runtime,
        summaries: &Summaries,
        member_trigger: RoundTrigger,
        earliest_starts: [Instant; 2],
    ) -> Option<Plan> {
        let is_retry = self
            .retry
            .due_time
            .is_some_and(|time| runtime.environment.poll_deadline(Timer::MissingDeviceRetry, time));
        let trigger = self.poll_trigger(runtime, summaries).max(if is_retry {
            RoundTrigger::Recovery
        } else {
            member_trigger
        });
        let (position, previous) =
            (runtime.environment.get_cycle_position(), runtime.get_latest_proposal().clone());
        let needs_full_poll = runtime.needs_full_poll() || trigger == RoundTrigger::FullPoll;
        let (environment, cycle) = (
            &mut runtime.environment,
            Some(position.cycle).filter(|cycle| !previous.used_cycles.contains(*cycle)),
        );
        let (now, timing, window) = (environment.now, environment.timing, position.window);
        let (remaining, due_cycle) = (window.saturating_sub(position.elapsed), environment.poll_due_cycle());
        self.plan.take_if(|plan| {
            plan.cycle.is_some_and(|planned| planned != position.cycle)
                && now >= plan.start + timing.get_round_timeout()
        });
        // After a step of the mesh time, the planned cycle may lie in the future, or too far in the past to be bound.
        let earliest_time = environment.get_mesh_time().saturating_sub(timing.get_round_timeout() * 2);
        let bindable_cycles = environment.mesh.get_policy().locate_cycle(earliest_time).0..=position.cycle;
        self.plan.take_if(|plan| plan.cycle.is_some_and(|planned| !bindable_cycles.contains(&planned)));

        let is_scheduled =
            cycle.is_some() && cycle != self.attempted_cycle && environment.poll_scheduled_lead();
        let earliest = earliest_starts[usize::from(trigger >= RoundTrigger::Recovery)];
        let has_missing = previous.get_header().is_some_and(|header| !header.membership.missing.is_empty());
        let is_admitted = self.plan.is_none()
            && !is_scheduled
            && self.poll_admission(environment, summaries, (trigger, has_missing), earliest);
        // Any round may outlast `absence_timeout`, and one leader alone must not have a device suspended.
        let may_suspend = environment.mesh.get_manifest().get_absence_timeout().is_some();
        let list_retried =
            |is_due| if is_due || may_suspend { self.retry.regions.clone() } else { BTreeSet::new() };
        match &mut self.plan {
            Some(plan) if plan.cycle.is_some() || !is_scheduled => {
                plan.trigger = plan.trigger.map(|planned| planned.max(trigger));
                if needs_full_poll && !core::mem::replace(&mut plan.is_full_poll, true) {
                    plan.start = now;
                }
            }
            _ if is_scheduled => {
                self.overdraft_count = 0;
                self.plan = Some(Plan {
                    is_full_poll: true,
                    cycle,
                    start: now + remaining,
                    trigger: None,
                    retried_regions: list_retried(false),
                })
            }
            _ if is_admitted => {
                let cycle = cycle.and(due_cycle);
                self.plan = Some(Plan {
                    is_full_poll: needs_full_poll || cycle.is_some(),
                    cycle,
                    start: now,
                    trigger: Some(trigger),
                    retried_regions: list_retried(is_retry),
                });
            }
            _ => {}
        }
        self.plan.clone()
    }
}
