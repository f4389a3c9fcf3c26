//! Decides when the proposer asks for the failed links, and whether it then proposes a move of committees.
//!
//! No safety property rests on this: each endorser checks a move against the manifest (R2).

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::manifest::{Configuration, Placement, Relocation};
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::timer::Timer;
use crate::topology::{PlacementSearch, compute_reply_interval, is_link_surveyed_by, poll_idle_radio};
use crate::transport::Audience;
use crate::wire::{Membership, RequestBody};
use crate::{Instant, Mesh, NodeId};

/// A survey that has found no better placement stands for this many cycles, unless a decision is a quarter later.
const SURVEY_LIFETIME_CYCLES: u64 = 8;
/// The timeouts after which a device that has not replied counts as unavailable.
const REPLY_TIMEOUT_COUNT: u32 = 2;

pub(super) struct Context<'a> {
    pub mesh: &'a Mesh,
    pub node: NodeId,
    pub configuration: &'a Configuration,
    pub membership: &'a Membership,
    /// The current cycle, which is bound.
    pub cycle: u64,
    /// The time from the end of its input window to its decision.
    pub decision_time: Duration,
    /// The links that this device knows to be failed or poor.
    pub known_links: &'a dyn Fn() -> BTreeSet<u32>,
}

pub(super) enum Event<'a> {
    /// The binding round no longer needs the radio.
    Idle,
    Replied(NodeId, &'a [u32]),
    TimedOut,
}

#[derive(Default)]
struct Survey {
    failed_links: BTreeSet<u32>,
    /// The devices that have yet to reply: first the collecting leaders, and then the members that a move would add.
    pending: BTreeSet<NodeId>,
    responsive: BTreeSet<NodeId>,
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
pub(super) struct Relocator {
    state: State,
    /// The cycle in which the latest survey began.
    started_cycle: Option<u64>,
    /// The cycle of the latest survey that found no move, and the shortest decision time since.
    latest_survey: Option<(u64, Duration)>,
    /// The cycle and the decision time of the latest binding round.
    latest_decision: Option<(u64, Duration)>,
}

impl Survey {
    fn start(context: &Context<'_>) -> Self {
        let Context { mesh, configuration, membership, .. } = *context;
        let find_leader = |shard| {
            let members = &configuration.get_collecting_site(mesh, shard).members;
            members.iter().copied().find(|member| membership.is_present(*member))
        };
        let pending = mesh.get_shards().iter().copied().filter_map(find_leader).collect();
        Self { failed_links: (context.known_links)(), pending, ..Self::default() }
    }

    /// Returns the state after the last reply. A move waits until each member that it adds has replied.
    fn conclude(mut self, context: &Context<'_>) -> State {
        let Context { mesh, configuration, membership, cycle, .. } = *context;
        // A leader that has died since the round has a successor, so its failed links are no reason to move.
        let has_link =
            |node| mesh.get_peers(node).iter().any(|peer| !self.failed_links.contains(&peer.link_index));
        let is_present = |node| membership.is_present(node) && !self.silent.contains(&node) && has_link(node);
        let search = PlacementSearch::new(mesh, configuration, &self.failed_links, &is_present);
        let steps = search.list_best_steps();
        let take_step = |held: Configuration, step| held.move_committees(mesh, step, cycle, &is_present);
        let Some(next) =
            steps.iter().try_fold(configuration.clone(), take_step).filter(|_| !steps.is_empty())
        else {
            return State::Idle;
        };
        let added =
            next.list_committees().filter(|added| configuration.list_committees().all(|held| held != *added));
        let members = added.flat_map(|committee| &committee.members).copied();
        self.pending = members.filter(|node| is_present(*node) && !self.responsive.contains(node)).collect();
        self.serial += 1;
        if self.pending.is_empty() { State::Proposing(steps) } else { State::Surveying(self) }
    }
}

impl Relocator {
    /// Returns the placement that the next round which binds no cycle should move to.
    pub fn get_placement(&self) -> Option<&Placement> {
        if let State::Proposing(steps) = &self.state { steps.first() } else { None }
    }

    fn is_survey_due(&self, context: &Context<'_>) -> bool {
        let Context { mesh, configuration, cycle, decision_time, .. } = *context;
        let is_outdated = |(survey_cycle, time): (u64, Duration)| {
            cycle.abs_diff(survey_cycle) >= SURVEY_LIFETIME_CYCLES
                || decision_time > (time + time / 4).max(mesh.get_policy().deadline / 2)
        };
        (decision_time > mesh.get_policy().deadline / 2
            || *configuration.get_placement() != Placement::default())
            && self.started_cycle != Some(cycle)
            && self.latest_survey.is_none_or(is_outdated)
            && Relocation::find_next_exponent(configuration.relocation.as_ref(), cycle).is_some()
    }

    pub fn handle_event(&mut self, context: &Context<'_>, event: Event<'_>) {
        self.latest_survey.iter_mut().for_each(|(_, time)| *time = context.decision_time.min(*time));
        let mut survey = match (core::mem::take(&mut self.state), event) {
            (State::Idle, Event::Idle) if self.is_survey_due(context) => {
                (self.started_cycle, self.latest_survey) = (Some(context.cycle), None);
                Survey::start(context)
            }
            (State::Surveying(mut survey), Event::Replied(author, links))
                if survey.pending.contains(&author) =>
            {
                let is_own =
                    |link: &&u32| is_link_surveyed_by(context.mesh, context.configuration, **link, author);
                survey.failed_links.extend(links.iter().filter(is_own));
                survey.responsive.extend(survey.pending.take(&author));
                survey
            }
            (State::Surveying(mut survey), Event::TimedOut) => {
                survey.silent.append(&mut survey.pending);
                survey
            }
            (state, _) => return self.state = state,
        };
        survey.pending.retain(|node| *node != context.node);
        self.state =
            if survey.pending.is_empty() { survey.conclude(context) } else { State::Surveying(survey) };
        if matches!(self.state, State::Idle) {
            self.latest_survey = Some((context.cycle, context.decision_time));
        }
    }

    /// Handles `event` with the context of `runtime`, if the current cycle is bound.
    pub fn apply_event(&mut self, runtime: &Runtime, event: Event<'_>) -> Option<()> {
        let (environment, (cycle, decision_time)) = (&runtime.environment, self.latest_decision?);
        let context = Context {
            mesh: &environment.mesh,
            node: environment.node,
            configuration: &runtime.get_configuration(),
            membership: &runtime.get_latest_proposal().get_header()?.membership,
            cycle,
            decision_time,
            known_links: &|| runtime.get_detector().links.list_unusable_links().collect(),
        };
        self.handle_event(&context, event);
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
        {
            return self.state = State::Idle;
        }
        // The devices report the failures of this cycle first.
        let delay =
            runtime.environment.timing.get_round_time() + runtime.environment.timing.get_local_timeout();
        if poll_idle_radio(runtime, delay) {
            self.apply_event(runtime, Event::Idle);
        }
        let State::Surveying(Survey { pending, serial, .. }) = &self.state else { return };
        let call = runtime.publish_request(
            Topic::LinkSurvey,
            Digest::compute("link survey", &(position.cycle, serial)),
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
            self.apply_event(runtime, Event::TimedOut);
            runtime.environment.request_pass();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::manifest::alternates::tests::create_ring;

    /// Passes `events` to `relocator` in `cycle`, and returns the devices that it then waits for.
    fn handle_events<'a>(
        relocator: &mut Relocator,
        mesh: &Mesh,
        (cycle, decision_s): (u64, u64),
        events: impl IntoIterator<Item = Event<'a>>,
    ) -> Vec<NodeId> {
        let configuration = mesh.get_first_configuration();
        let context = Context {
            mesh,
            node: NodeId(110),
            configuration,
            membership: &Membership::default(),
            cycle,
            decision_time: Duration::from_secs(decision_s),
            known_links: &BTreeSet::new,
        };
        events.into_iter().for_each(|event| relocator.handle_event(&context, event));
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
