//! The state machine that decides whether a proposer leads.
//!
//! The first reachable proposer leads, so evidence of its failure passes the lead on at once. After a whole view without
//! progress the others take turns beside it, which is safe, since the council decides only one proposal.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use crate::environment::Environment;
use crate::timer::Timer;
use crate::{Instant, NodeId};

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Standing {
    /// It cannot reach a quorum of the council.
    #[default]
    Isolated,
    /// It has had `rank` among the reachable proposers since that time.
    Ranked { rank: u32, since: Instant },
}

/// A request of another proposer that shows progress.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Step {
    Endorse,
    Prepare,
    Commit,
    Heartbeat,
}

pub(super) enum Event {
    Decided,
    Requested(NodeId, Step),
    /// A waiting proposer has passed on an endorsement that this one lacks, as after a restart.
    Reminded,
}

#[derive(Default)]
pub(super) struct Context {
    /// The rank among the reachable proposers, while a quorum of the council is reachable.
    pub rank: Option<u32>,
    pub proposer_count: usize,
    /// The cycle and the start of the planned scheduled round.
    pub scheduled_round: Option<(u64, Instant)>,
    /// Since when the first proposer has owed progress on any other round.
    pub waiting_time: Option<Instant>,
    /// Whether another proposer's endorsement is held, while this one has no candidate.
    pub has_rival_endorsement: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Action {
    Lead,
    /// Finds out whether the earlier proposers are reachable. Each serial is a new probe.
    ProbeEarlierProposers(u64),
    /// Sends the first proposer the pending endorsement, which a restart loses.
    RemindFirstProposer,
    ProbeCouncil(u64),
    /// Stops driving the phases, since an earlier proposer has returned.
    Yield,
}

#[derive(Default)]
pub(super) struct Turns {
    pub standing: Standing,
    /// The start of the scheduled round, from which its views count however many other rounds are decided.
    pub due_since: Option<(u64, Instant)>,
    /// When each [`Step`] was first seen. Each counts once for a round, and once while the scheduled round is due, since a
    /// corrupt proposer can ask without end.
    step_times: [Option<Instant>; 4],
    /// When each other proposer first asked for a prepare vote in this round.
    rival_times: BTreeMap<NodeId, Instant>,
    /// When [`Context::has_rival_endorsement`] first held in this round.
    endorsement_time: Option<Instant>,
    /// Whether that endorsement has come as a reminder, so that no view of its proposer is on its way.
    is_abandoned: bool,
    /// The serial of the latest probe that followed overdue progress.
    reminder_serial: u64,
}

impl Turns {
    pub fn handle_event(&mut self, now: Instant, event: Event) {
        match event {
            Event::Decided => {
                let step_times = self.due_since.map_or([None; 4], |_| self.step_times);
                *self = Self {
                    standing: self.standing,
                    due_since: self.due_since,
                    step_times,
                    ..Self::default()
                };
            }
            Event::Requested(author, step) => {
                self.step_times[step as usize].get_or_insert(now);
                if step == Step::Prepare {
                    self.rival_times.entry(author).or_insert(now);
                }
            }
            Event::Reminded => self.is_abandoned = true,
        }
    }

    /// Returns since when the first proposer has owed progress, if it does.
    fn update_waiting_time(&mut self, now: Instant, context: &Context) -> Option<Instant> {
        if context.scheduled_round.map(|(cycle, _)| cycle) != self.due_since.map(|(cycle, _)| cycle) {
            (self.due_since, self.step_times) = (context.scheduled_round, [None; 4]);
        }
        // The other root's proposers see no request for an endorsement, so the endorsement counts as one.
        if context.has_rival_endorsement {
            self.step_times[Step::Endorse as usize].get_or_insert(now);
            self.endorsement_time.get_or_insert(now);
        }
        self.due_since.map(|(_, since)| since).or(context.waiting_time)
    }

    pub fn poll_actions(&mut self, environment: &mut Environment, context: &Context) -> Vec<Action> {
        let (now, timing, mut actions) = (environment.now, environment.timing, Vec::new());
        let (waiting_time, previous) = (self.update_waiting_time(now, context), self.standing);
        self.standing = match (previous, context.rank) {
            (Standing::Ranked { rank, .. }, Some(new)) if rank == new => previous,
            (_, rank) => rank.map_or(Standing::Isolated, |rank| Standing::Ranked { rank, since: now }),
        };
        if self.standing != previous {
            (self.step_times, self.rival_times) = Default::default();
            let is_kept = matches!(previous, Standing::Ranked { rank, .. } if context.rank <= Some(rank));
            actions.extend((!is_kept).then_some(Action::Yield));
        }
        match (self.standing, waiting_time) {
            (Standing::Ranked { rank: 0, .. }, _) => actions.push(Action::Lead),
            (Standing::Ranked { rank, since: rank_time }, Some(time)) => {
                let since = self.step_times.into_iter().flatten().fold(time.max(rank_time), Instant::max);
                let interval = timing.get_local_timeout() * rank;
                // A restart makes dead neighbors seem reachable for a while, which changes the ranks twice. So a change of rank
                // delays the reminder of a pending endorsement only by the minimum timeout.
                let probe_start = self.endorsement_time.map_or(since, |endorsement_time| {
                    let lead_time = interval.saturating_sub(timing.get_timeout(0));
                    let earliest = Instant(rank_time.0.saturating_sub(lead_time.as_micros() as u64));
                    let later_steps = self.step_times[Step::Prepare as usize..].iter().flatten().copied();
                    later_steps.fold(time.max(endorsement_time).max(earliest), Instant::max)
                });
                let probe_count =
                    environment.poll_interval_count(Timer::ProposerProbe, probe_start, interval);
                // Each turn is twice as long as the previous one, so that some turn suffices however busy the radio is.
                let timeout_count = environment.poll_interval_count(
                    Timer::ProposerTurn,
                    since,
                    timing.get_progress_timeout(),
                );
                let turn = (timeout_count + 1).ilog2() % context.proposer_count as u32;
                let serial = since.0.wrapping_add(probe_count.into());
                let is_overdue =
                    probe_count > 0 && core::mem::replace(&mut self.reminder_serial, serial) != serial;
                // A probe that followed each step at once would collide with the votes of the next one, while a mesh with
                // shards sends its outcomes too.
                let is_watching = rank == 1
                    && (self.step_times == [None; 4]
                        || !environment.mesh.has_collecting_sites()
                        || environment.poll_deadline(Timer::CouncilVote, since + timing.get_timeout(0)));
                actions.extend(
                    (is_watching || probe_count > 0).then_some(Action::ProbeEarlierProposers(serial)),
                );
                actions.extend((is_overdue && turn != rank).then_some(Action::RemindFirstProposer));
                // A proposer that has sent nothing across a partition finds out before its turn.
                actions.extend((turn > 0 && turn + 1 == rank).then_some(Action::ProbeCouncil(since.0)));
                actions.extend((turn == rank).then_some(Action::Lead));
            }
            _ => {}
        }
        actions
    }

    /// Returns whether another proposer's first view is still on its way. Two views that open at once split the council, whose
    /// members then leave neither for two local timeouts. A proposer that has taken over since does not wait.
    pub fn poll_rival_view(&self, environment: &mut Environment) -> bool {
        self.endorsement_time.filter(|_| !self.is_abandoned).is_some_and(|time| {
            matches!(self.standing, Standing::Ranked { since, .. } if since < time)
                && !environment
                    .poll_deadline(Timer::RivalViewTimeout, time + environment.timing.get_phase_timeout())
        })
    }

    /// Returns the earliest time of a view change. The first proposer always leads, and leaves each rival its first view.
    pub fn get_view_time(&self, environment: &Environment) -> Instant {
        let is_first = matches!(self.standing, Standing::Ranked { rank: 0, .. });
        let rival_time = self.rival_times.values().max().filter(|_| is_first);
        rival_time.map_or(Instant(0), |time| *time + environment.timing.get_phase_timeout() * 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the actions at `rank`, `half_count` halves of a progress timeout after the scheduled round was due.
    fn poll_at(turns: &mut Turns, rank: u32, half_count: u32) -> Vec<Action> {
        let mut environment = Environment::for_ring(7);
        environment.now = Instant(0) + environment.timing.get_progress_timeout() * half_count / 2;
        turns.handle_event(environment.now, Event::Decided);
        let scheduled_round = Some((0, Instant(0)));
        let context = Context { rank: Some(rank), proposer_count: 7, scheduled_round, ..Context::default() };
        let actions = turns.poll_actions(&mut environment, &context);
        if half_count > 0 {
            turns.handle_event(environment.now, Event::Requested(NodeId(1), Step::Endorse));
        }
        actions
    }

    #[test]
    fn the_second_proposer_leads_as_soon_as_the_first_is_unreachable_and_yields_when_it_returns() {
        let mut turns = Turns::default();
        assert!(!poll_at(&mut turns, 1, 0).contains(&Action::Lead));
        assert_eq!(poll_at(&mut turns, 0, 0), [Action::Lead]);
        assert_eq!(poll_at(&mut turns, 1, 0), [Action::Yield, Action::ProbeEarlierProposers(0)]);
    }

    #[test]
    fn repeated_requests_and_other_decisions_delay_a_turn_for_the_scheduled_round_only_once() {
        let mut turns = Turns::default();
        let has_turn =
            [0, 1, 2, 4, 8].map(|half_count| poll_at(&mut turns, 1, half_count).contains(&Action::Lead));
        assert_eq!(has_turn, [false, false, false, true, false]);
    }
}
