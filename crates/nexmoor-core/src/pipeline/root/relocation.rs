//! Decides when the proposer asks for the failed links, and whether it then proposes a move of committees.
//!
//! No safety property rests on this: each endorser checks a move against the manifest (R2), and against the replies.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::survey_replies::{DecidedState, SurveyReplies};
use crate::crypto::Digest;
use crate::manifest::{Configuration, Placement, Relocation};
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::timer::Timer;
use crate::topology::{compute_reply_interval, poll_idle_radio};
use crate::transport::Audience;
use crate::wire::{Item, Request, RequestBody, RoundTrigger, Signed};
use crate::{Instant, NodeId};

/// A survey that has found no better placement stands for this many cycles, unless a decision is a quarter later, or
/// one in [`ABSENCE_CHANGE_DIVISOR`] devices has failed or returned.
const SURVEY_LIFETIME_CYCLES: u64 = 8;
const ABSENCE_CHANGE_DIVISOR: usize = 32;
/// The timeouts after which a device that has not replied counts as unavailable.
const REPLY_TIMEOUT_COUNT: u32 = 2;
/// The most sets of devices that one survey asks.
const MAX_SERIAL_COUNT: u32 = 8;

fn compute_survey_id(cycle: u64, serial: u32) -> Digest {
    Digest::compute("link survey", &(cycle, serial))
}

/// Returns whether the endorsers stay silent, as they do if they lack the replies. A move must not hold up other rounds then.
fn is_endorsement_refused(runtime: &Runtime) -> bool {
    runtime.rpc.find_call(Topic::Endorse).is_some_and(|call| call.get_timeout_count() > REPLY_TIMEOUT_COUNT)
}

/// Calls `visit` with the state of the latest decision, if that follows a binding round.
fn visit_state<T>(runtime: &Runtime, visit: impl FnOnce(DecidedState<'_>) -> T) -> Option<T> {
    let header = runtime.get_latest_proposal().get_header()?;
    Some(visit(DecidedState {
        mesh: &runtime.environment.mesh,
        configuration: &runtime.get_configuration(),
        membership: &header.membership,
        cycle: header.get_latest_binding_cycle()?,
    }))
}

enum Event<'a> {
    /// The binding round no longer needs the radio.
    Idle,
    Replied(NodeId, &'a [u32]),
    TimedOut,
}

#[derive(Default)]
struct Survey {
    /// The devices that have yet to reply: first the collecting leaders, and then the members that a move would add.
    pending: BTreeSet<NodeId>,
    silent: BTreeSet<NodeId>,
    /// Counts the sets of devices that have been asked.
    serial: u32,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Surveying(Survey),
    /// The placement after each remaining step.
    Proposing(Vec<Placement>),
    /// The new sites of the first step fetch their tables until this time. The placement after the second follows.
    CatchingUp(Instant, Vec<Placement>),
}

#[derive(Default)]
pub(crate) struct Relocator {
    state: State,
    replies: SurveyReplies,
    /// The replies to this device's survey, which the endorsers get before a move.
    signed_replies: Vec<Item>,
    /// Whether the first step of the latest survey's move is decided.
    has_moved: bool,
    /// The cycle in which the latest survey began.
    started_cycle: Option<u64>,
    /// The cycle of the latest survey that found no move, and the shortest decision time since.
    latest_survey: Option<(u64, Duration)>,
    /// The absent devices when the latest survey began.
    surveyed_absent_count: usize,
    /// The cycle and the decision time of the latest binding round.
    latest_decision: Option<(u64, Duration)>,
    /// The first cycle whose decision this device has timed. A start makes it about half as long again, under any placement.
    first_cycle: Option<u64>,
}

impl Survey {
    fn start(state: DecidedState<'_>) -> Self {
        let DecidedState { mesh, configuration, membership, .. } = state;
        let find_leader = |shard| {
            let members = &configuration.get_collecting_site(mesh, shard).members;
            members.iter().copied().find(|member| membership.is_present(*member))
        };
        Self {
            pending: mesh.get_shards().iter().copied().filter_map(find_leader).collect(),
            ..Self::default()
        }
    }

    /// Returns the state after the last reply. A move waits until each member that it adds has replied.
    fn conclude(mut self, state: DecidedState<'_>, replies: &mut SurveyReplies) -> Option<State> {
        let DecidedState { mesh, configuration, cycle, .. } = state;
        let steps = replies.list_steps(state, &self.silent);
        let is_available = |node| replies.is_available(state, node) && !self.silent.contains(&node);
        let take_step = |held: Configuration, step| held.move_committees(mesh, step, cycle, &is_available);
        let next = steps.iter().try_fold(configuration.clone(), take_step).filter(|_| !steps.is_empty())?;
        let added =
            next.list_committees().filter(|added| configuration.list_committees().all(|held| held != *added));
        let members = added.flat_map(|committee| &committee.members).copied();
        self.pending = members.filter(|node| is_available(*node) && !replies.has_replied(*node)).collect();
        self.serial += 1;
        if self.pending.is_empty() {
            steps.iter().all(|step| replies.admit_step(state, step)).then_some(State::Proposing(steps))
        } else {
            (self.serial < MAX_SERIAL_COUNT).then_some(State::Surveying(self))
        }
    }
}

impl Relocator {
    /// Returns the placement that the next round which binds no cycle should move to.
    pub fn get_placement(&self) -> Option<&Placement> {
        if let State::Proposing(steps) = &self.state { steps.first() } else { None }
    }

    /// Returns the round that the proposed step needs. The second step of a move needs a full poll.
    pub fn get_trigger(&self) -> RoundTrigger {
        match self.state {
            State::Proposing(_) if self.has_moved => RoundTrigger::FullPoll,
            State::Proposing(_) => RoundTrigger::Urgent,
            _ => RoundTrigger::None,
        }
    }

    /// Returns whether this device may endorse a round that moves to any `placement`.
    pub fn admit_move(&mut self, runtime: &Runtime, placement: Option<&Placement>) -> bool {
        placement.is_none_or(|placement| {
            let admit_step = |state: DecidedState<'_>| {
                self.replies.follow_cycle(state.cycle);
                self.replies.admit_step(state, placement)
            };
            visit_state(runtime, admit_step) == Some(true)
        })
    }

    fn is_survey_due(&self, state: DecidedState<'_>, decision_time: Duration) -> bool {
        let DecidedState { mesh, configuration, membership, cycle } = state;
        let changed_count = membership.absent.get_count().abs_diff(self.surveyed_absent_count);
        let is_outdated = |(survey_cycle, time): (u64, Duration)| {
            cycle.abs_diff(survey_cycle) >= SURVEY_LIFETIME_CYCLES
                || changed_count > mesh.get_node_count() / ABSENCE_CHANGE_DIVISOR
                || decision_time > (time + time / 4).max(mesh.get_policy().deadline / 2)
        };
        let quarter_count = if self.first_cycle == Some(cycle) { 3 } else { 2 };
        (decision_time > mesh.get_policy().deadline * quarter_count / 4
            || *configuration.get_placement() != Placement::default())
            && self.started_cycle != Some(cycle)
            && self.latest_survey.is_none_or(is_outdated)
            && Relocation::find_next_exponent(configuration.relocation.as_ref(), cycle).is_some()
    }

    fn handle_event(&mut self, state: DecidedState<'_>, event: Event<'_>) -> Option<()> {
        self.replies.follow_cycle(state.cycle);
        if let Event::Replied(author, links) = event {
            self.replies.insert_reply(state, author, links);
        }
        let (_, decision_time) = self.latest_decision?;
        self.latest_survey.iter_mut().for_each(|(_, time)| *time = decision_time.min(*time));
        let survey = match (core::mem::take(&mut self.state), event) {
            (State::Idle, Event::Idle) if self.is_survey_due(state, decision_time) => {
                (self.started_cycle, self.latest_survey, self.has_moved) = (Some(state.cycle), None, false);
                self.surveyed_absent_count = state.membership.absent.get_count();
                self.signed_replies.clear();
                Survey::start(state)
            }
            (State::Surveying(mut survey), Event::Replied(author, _)) => {
                survey.pending.remove(&author);
                survey
            }
            (State::Surveying(mut survey), Event::TimedOut) => {
                survey.silent.append(&mut survey.pending);
                survey
            }
            (held, _) => {
                self.state = held;
                return None;
            }
        };
        self.state = match survey.pending.is_empty() {
            true => survey.conclude(state, &mut self.replies).unwrap_or_default(),
            false => State::Surveying(survey),
        };
        if matches!(self.state, State::Idle) {
            self.latest_survey = Some((state.cycle, decision_time));
            self.signed_replies = Vec::new();
        }
        Some(())
    }

    /// Handles a reply to a survey of the latest bound cycle, which this device has asked for or its proposer has passed on.
    pub fn handle_reply(&mut self, runtime: &Runtime, signed: &Arc<Signed<Request>>, links: &[u32]) {
        let Request { author, statement, .. } = signed.content;
        visit_state(runtime, |state| {
            if (0..MAX_SERIAL_COUNT).any(|serial| compute_survey_id(state.cycle, serial) == statement) {
                if matches!(&self.state, State::Surveying(survey) if survey.pending.contains(&author)) {
                    self.signed_replies.push(Item::Request(signed.clone()));
                }
                self.handle_event(state, Event::Replied(author, links));
            }
        });
    }

    /// Sends the replies to the other members of this device's root, once it proposes a move.
    fn share_replies(&mut self, runtime: &mut Runtime) -> Option<()> {
        self.get_placement()?;
        let (configuration, node) = (runtime.get_configuration(), runtime.environment.node);
        let root = configuration.roots.iter().find(|root| root.contains(node))?;
        for item in core::mem::take(&mut self.signed_replies) {
            runtime.send_item(Audience::Committee, &root.members, &item);
        }
        Some(())
    }

    /// Goes on to the second step of a move, a round's time after the first has been decided.
    fn follow_steps(&mut self, runtime: &mut Runtime) {
        let is_decided = self.get_placement() == Some(runtime.get_configuration().get_placement());
        let environment = &mut runtime.environment;
        if let State::Proposing(steps) = &self.state
            && is_decided
            && steps.len() > 1
        {
            self.state =
                State::CatchingUp(environment.now + environment.timing.get_round_time(), steps[1..].into());
            self.has_moved = true;
        }
        if let State::CatchingUp(end, steps) = &self.state
            && environment.poll_deadline(Timer::LinkSurvey, *end)
        {
            self.state = State::Proposing(steps.clone());
            environment.request_pass();
        }
    }

    /// Returns whether the proposed step has been taken, or the latest decision no longer allows it.
    fn is_move_void(&self, runtime: &Runtime, cycle: u64) -> bool {
        let header = runtime.get_latest_proposal().get_header();
        self.get_placement().zip(header).is_some_and(|(placement, header)| {
            let is_present = |node| header.membership.is_present(node);
            !header.membership.missing.is_empty()
                || runtime
                    .get_configuration()
                    .move_committees(&runtime.environment.mesh, placement, cycle, &is_present)
                    .is_none()
        })
    }

    /// Notes the time of each binding decision, and runs the survey while this device `is_leader`.
    pub fn advance_survey(&mut self, runtime: &mut Runtime, is_leader: bool) {
        let (position, mesh) = (runtime.environment.get_cycle_position(), runtime.environment.mesh.clone());
        if runtime.get_latest_proposal().get_binding_cycle() == Some(position.cycle) {
            self.first_cycle.get_or_insert(position.cycle);
            self.latest_decision.take_if(|(cycle, _)| *cycle != position.cycle);
            self.latest_decision
                .get_or_insert((position.cycle, position.elapsed.saturating_sub(position.window)));
        }
        self.follow_steps(runtime);
        // A new site needs its table before the next window.
        let timing = runtime.environment.timing;
        let is_late =
            position.elapsed + timing.get_round_timeout() + timing.get_round_time() > position.period;
        if !is_leader
            || is_late
            || self.latest_decision.is_none_or(|(cycle, _)| cycle != position.cycle)
            || mesh.get_manifest().alternates.list_committees().next().is_none()
            || self.is_move_void(runtime, position.cycle)
            || (self.get_placement().is_some() && is_endorsement_refused(runtime))
        {
            return self.state = State::Idle;
        }
        // The devices report the failures of this cycle first.
        let delay =
            runtime.environment.timing.get_round_time() + runtime.environment.timing.get_local_timeout();
        if poll_idle_radio(runtime, delay) {
            visit_state(runtime, |state| self.handle_event(state, Event::Idle));
        }
        self.share_replies(runtime);
        let State::Surveying(Survey { pending, serial, .. }) = &self.state else { return };
        let call = runtime.publish_request(
            Topic::LinkSurvey,
            compute_survey_id(position.cycle, *serial),
            || RequestBody::SurveyLinks,
            |item| OutboundRequest {
                policy: RetryPolicy { response_time: compute_reply_interval(&mesh), ..RetryPolicy::DEFAULT },
                ..OutboundRequest::new(Audience::Each, pending.iter().copied().collect(), item)
            },
        );
        let answered = Vec::from_iter(
            call.get_pending_recipients().iter().copied().filter(|node| !pending.contains(node)),
        );
        answered.into_iter().for_each(|node| call.remove_recipient(node));
        if call.get_timeout_count() >= REPLY_TIMEOUT_COUNT {
            visit_state(runtime, |state| self.handle_event(state, Event::TimedOut));
            runtime.environment.request_pass();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Mesh;
    use crate::manifest::alternates::tests::create_ring;
    use crate::wire::Membership;

    /// Passes `events` to `relocator` in `cycle`, and returns the devices that it then waits for.
    fn handle_events<'a>(
        relocator: &mut Relocator,
        mesh: &Mesh,
        (cycle, decision_s): (u64, u64),
        events: impl IntoIterator<Item = Event<'a>>,
    ) -> Vec<NodeId> {
        let (configuration, membership) = (mesh.get_first_configuration(), &Membership::default());
        relocator.latest_decision = Some((cycle, Duration::from_secs(decision_s)));
        for event in events {
            relocator.handle_event(DecidedState { mesh, configuration, membership, cycle }, event);
        }
        match &relocator.state {
            State::Surveying(survey) => survey.pending.iter().copied().collect(),
            _ => Vec::new(),
        }
    }

    #[test]
    fn only_a_late_decision_starts_a_survey_and_one_without_a_gain_is_not_repeated_at_once() {
        let (mesh, mut relocator) = (create_ring(), Relocator::default());
        let is_surveyed = |time| {
            let pending = handle_events(&mut relocator, &mesh, time, [Event::Idle]);
            handle_events(&mut relocator, &mesh, time, pending.iter().map(|node| Event::Replied(*node, &[])));
            assert!(matches!(relocator.state, State::Idle));
            !pending.is_empty()
        };
        let times = [(0, 14), (1, 20), (2, 24), (3, 26), (10, 26), (11, 26), (12, 16), (13, 21)];
        assert_eq!(times.map(is_surveyed), [false, true, false, true, false, true, false, true]);
    }

    #[test]
    fn the_first_decision_after_a_start_may_take_longer_without_a_survey() {
        let mesh = create_ring();
        let is_surveyed = |time| {
            let mut relocator = Relocator { first_cycle: Some(0), ..Relocator::default() };
            !handle_events(&mut relocator, &mesh, time, [Event::Idle]).is_empty()
        };
        assert_eq!([(0, 22), (0, 23), (1, 16)].map(is_surveyed), [false, true, true]);
    }

    #[test]
    fn the_return_of_many_devices_outdates_a_survey() {
        let mesh = create_ring();
        let is_repeated = |surveyed_absent_count| {
            let latest_survey = Some((0, Duration::from_secs(20)));
            let mut relocator = Relocator { latest_survey, surveyed_absent_count, ..Relocator::default() };
            !handle_events(&mut relocator, &mesh, (1, 20), [Event::Idle]).is_empty()
        };
        assert_eq!([3, 4].map(is_repeated), [false, true]);
    }

    #[test]
    fn a_move_waits_for_the_new_members_and_avoids_those_that_stay_silent() {
        let (mesh, time) = (create_ring(), (0, 40));
        let select_center = |has_silent_members: bool| {
            let mut relocator = Relocator::default();
            let leaders = handle_events(&mut relocator, &mesh, time, [Event::Idle]);
            let replies = [Event::Replied(NodeId(77), &[60]), Event::Replied(leaders[0], &[0, u32::MAX])];
            let mut pending = handle_events(&mut relocator, &mesh, time, replies);
            assert!(pending.len() >= 16 && relocator.get_placement().is_none());
            if has_silent_members {
                pending = handle_events(&mut relocator, &mesh, time, [Event::TimedOut]);
            }
            handle_events(&mut relocator, &mesh, time, pending.iter().map(|node| Event::Replied(*node, &[])));
            let State::Proposing(steps) = relocator.state else { panic!("no move is proposed") };
            steps.last().unwrap().center
        };
        let [best, other] = [false, true].map(select_center);
        assert!(best != 0 && other != 0 && best != other, "centers {best} and {other}");
    }
}
