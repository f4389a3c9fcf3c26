//! Decides when a device tells its neighbors of an outcome, and when and from whom it fetches one that it lacks.
//!
//! A neighbor of the same part holds the same certified outcome, so it is asked first. Nothing here is verified, and a false
//! announcement only causes a fetch.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use crate::environment::Environment;
use crate::timer::Timer;
use crate::wire::Progress;
use crate::{Instant, Round};

/// The index under which an unusable outcome counts as an announcement, since it suggests that a valid one exists.
const ROUTED_INDEX: usize = usize::MAX;

/// What the device holds. Each progress has the round of its input snapshot, which is the same at all devices.
#[derive(Clone, Copy, Default)]
pub(crate) struct Context {
    /// The latest outcome, and when it arrived.
    pub latest: Option<(Progress, Instant)>,
    /// The highest outcome that is verified and not evaluated.
    pub pending: Option<Progress>,
    /// The round of the input snapshot of the latest decision.
    pub decided_round: Option<Round>,
    /// When the rest of an incomplete outcome counts as lost.
    pub stall_time: Option<Instant>,
    /// Whether the current cycle's binding outcome is lacking, although a later one is held.
    pub lacks_binding: bool,
    /// Whether a site's reply could be of use. An unconfirmed boot repeats its record instead.
    pub may_fetch: bool,
    /// A bit for each neighbor in this device's shard.
    pub shard_mask: u16,
    /// A bit for each neighbor that the part of the latest outcome covers.
    pub part_mask: u16,
}

pub(crate) enum Event {
    /// The neighbor at this index holds this progress.
    Announced(usize, Progress),
    /// The neighbor at this index has had to fetch this progress, so no copy is on its way to this device either.
    AnnouncedLate(usize, Progress),
    /// The neighbor at this index asks for the latest outcome.
    Requested(usize),
    /// Something that claims this progress has arrived, and is invalid or incomplete.
    Suspected(Progress),
    /// An outcome of this progress has arrived, and this device lacks what it takes to read it.
    Unreadable(Progress),
    /// A valid outcome has arrived. `is_repair` says that it was not part of a release.
    Verified { is_repair: bool },
}

#[derive(Debug, PartialEq)]
pub(crate) enum Action {
    /// Each of these goes to the neighbor at the index.
    Announce(usize, Progress),
    AnnounceLate(usize, Progress),
    SendOutcome(usize),
    RequestOutcome(usize),
    /// Keeps the fetch from the region's sites published.
    FetchFromSite,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum State {
    #[default]
    UpToDate,
    /// An outcome has been lacking since this time, and may still be on its way.
    Waiting(Instant),
    /// It has counted as lost since this time.
    Fetching(Instant),
}

struct Announcement {
    progress: Progress,
    expiry: Instant,
    is_late: bool,
    /// Whether its neighbor has been asked for that outcome.
    is_requested: bool,
}

#[derive(Default)]
pub(crate) struct OutcomeSync {
    state: State,
    /// By the index of the neighbor.
    announcements: BTreeMap<usize, Announcement>,
    /// The progress that the neighbors have been told of.
    announced: Option<Progress>,
    /// A bit for each neighbor that waits for the latest outcome, and for each that has been sent it.
    requested_mask: u16,
    served_mask: u16,
    is_repaired: bool,
    next_request: Instant,
    /// [`Context::decided_round`] while its outcome is lacking, and since when.
    unreleased: Option<(Round, Instant)>,
}

/// Returns whether a device that has counted its outcome as lost `since` may ask the sites. With shards, those are far away. The
/// outcome may then still be in a reported queue, or be about to be replaced by that of the scheduled round.
fn poll_site_fetch(environment: &mut Environment, since: Instant) -> bool {
    let delay = environment.get_queueing_allowance();
    !environment.mesh.has_collecting_sites()
        || (environment.has_spare_time() && environment.poll_deadline(Timer::OutcomeFetch, since + delay))
}

impl OutcomeSync {
    pub fn is_fetching(&self) -> bool {
        matches!(self.state, State::Fetching(_))
    }

    /// Returns whether a neighbor has told of any outcome.
    pub fn has_announcement(&self) -> bool {
        !self.announcements.is_empty()
    }

    pub fn get_announced(&self) -> Option<Progress> {
        self.announced
    }

    /// Lets the neighbor at `index` ask for the latest outcome again, since its link may have lost the earlier copy.
    pub fn handle_link_recovery(&mut self, index: usize) {
        self.served_mask &= !(1 << index);
    }

    pub fn handle_event(&mut self, environment: &Environment, event: Event) {
        let (index, progress, is_late) = match event {
            Event::Announced(index, progress) => (index, progress, false),
            Event::AnnouncedLate(index, progress) => (index, progress, true),
            Event::Suspected(progress) => (ROUTED_INDEX, progress, false),
            Event::Unreadable(progress) => (ROUTED_INDEX, progress, true),
            Event::Requested(index) => return self.requested_mask |= 1 << index,
            Event::Verified { is_repair } => {
                self.announcements.remove(&ROUTED_INDEX);
                return self.is_repaired = is_repair;
            }
        };
        let expiry = environment.now + environment.mesh.get_policy().period;
        self.announcements.insert(index, Announcement { progress, expiry, is_late, is_requested: false });
    }

    /// Tells the neighbors of a new outcome once it has had the time to reach them, unless they have told of it. One that
    /// has come as a repair has probably missed them too, so they get it at once.
    fn poll_announcements(&mut self, environment: &mut Environment, context: &Context) -> Vec<Action> {
        let (mut actions, requested_mask) = (Vec::new(), core::mem::take(&mut self.requested_mask));
        let Some((progress, arrival)) = context.latest else { return actions };
        let delay = environment.timing.get_timeout(0) * (1 + environment.node.0 % 4) / 2;
        let is_repair = self.is_fetching() || self.is_repaired;
        let is_new = self.announced != Some(progress)
            && (is_repair || environment.poll_deadline(Timer::OutcomeAnnouncement, arrival + delay));
        if is_new {
            (self.announced, self.served_mask) = (Some(progress), 0);
        }
        for index in 0..environment.mesh.get_peers(environment.node).len() {
            let is_uninformed =
                is_new && self.announcements.get(&index).is_none_or(|other| other.progress < progress);
            let may_send = (context.part_mask & !self.served_mask) >> index & 1 == 1;
            if may_send && (requested_mask >> index & 1 == 1 || (is_uninformed && is_repair)) {
                self.served_mask |= 1 << index;
                actions.push(Action::SendOutcome(index));
            }
            if is_uninformed {
                let is_late = self.is_fetching() && !may_send;
                actions.push(if is_late { Action::AnnounceLate } else { Action::Announce }(index, progress));
            }
        }
        actions
    }

    /// Returns the index of the next neighbor to ask for a later outcome than `held`.
    fn poll_neighbor(
        &mut self,
        environment: &mut Environment,
        context: &Context,
        held: Option<Progress>,
    ) -> Option<usize> {
        let (index, announcement) = self.announcements.range_mut(..ROUTED_INDEX).find(|(index, other)| {
            context.shard_mask >> **index & 1 == 1 && !other.is_requested && Some(other.progress) > held
        })?;
        environment.poll_deadline(Timer::OutcomeRequest, self.next_request).then_some(())?;
        (announcement.is_requested, self.next_request) =
            (true, environment.now + environment.timing.get_timeout(2));
        Some(*index)
    }

    /// Returns whether a decision has been held for a round timeout without its outcome. Its leader may have failed after
    /// the last phase result, when no other proposer has work left to take over.
    fn poll_unreleased_decision(&mut self, environment: &mut Environment, context: &Context) -> bool {
        let round =
            context.decided_round.filter(|round| Some(*round) > context.latest.map(|(held, _)| held.round));
        self.unreleased = round.map(|round| {
            self.unreleased.filter(|(noted, _)| *noted == round).unwrap_or((round, environment.now))
        });
        let timeout = environment.timing.get_round_timeout();
        self.unreleased
            .is_some_and(|(_, time)| environment.poll_deadline(Timer::OutcomeTimeout, time + timeout))
    }

    pub fn poll_actions(&mut self, environment: &mut Environment, context: &Context) -> Vec<Action> {
        self.announcements.retain(|_, announcement| environment.now < announcement.expiry);
        let (mut actions, held) =
            (self.poll_announcements(environment, context), context.latest.map(|(held, _)| held));
        actions.extend(
            self.poll_neighbor(environment, context, held.max(context.pending)).map(Action::RequestOutcome),
        );
        let mut later = self.announcements.values().filter(|other| Some(other.progress) > held).peekable();
        let is_announced = later.peek().is_some() || context.pending > held;
        let is_lost = later.any(|other| other.is_late) || context.pending > held;
        // Corrupt firmware may have dropped both the last outcome of a round and its announcement.
        let lacks_latest = self.poll_unreleased_decision(environment, context)
            || is_announced
            || context.stall_time.is_some_and(|time| environment.poll_deadline(Timer::OutcomeStall, time));
        self.state = match self.state {
            _ if !context.may_fetch || !(lacks_latest || context.lacks_binding) => State::UpToDate,
            State::UpToDate | State::Waiting(_) if is_lost || !lacks_latest => {
                State::Fetching(environment.now)
            }
            State::UpToDate => State::Waiting(environment.now),
            state => state,
        };
        if let State::Waiting(since) = self.state
            && environment.poll_deadline(Timer::OutcomeFetch, since + environment.timing.get_local_timeout())
        {
            self.state = State::Fetching(environment.now);
        }
        let is_due = matches!(self.state, State::Fetching(since) if poll_site_fetch(environment, since));
        actions.extend(is_due.then_some(Action::FetchFromSite));
        actions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: Progress = Progress { round: Round(4), phase_result_count: 0 };
    const NEW: Progress = Progress { round: Round(5), phase_result_count: 0 };

    /// Returns a device that has announced `OLD`. Its shard and its part hold only the neighbor at index 0.
    fn create_device() -> (OutcomeSync, Environment, Context) {
        let (mut sync, mut environment) = (OutcomeSync::default(), Environment::for_ring(7));
        let latest = Some((OLD, environment.now));
        let context = Context { latest, may_fetch: true, shard_mask: 1, part_mask: 1, ..Context::default() };
        assert_eq!(sync.poll_actions(&mut environment, &context), []);
        environment.now = environment.now + environment.timing.get_timeout(0);
        let actions = sync.poll_actions(&mut environment, &context);
        assert_eq!(actions, [Action::Announce(0, OLD), Action::Announce(1, OLD)]);
        (sync, environment, context)
    }

    #[test]
    fn a_neighbor_of_the_shard_is_asked_at_once_and_the_site_after_a_timeout() {
        let (mut sync, mut environment, context) = create_device();
        [1, 0].into_iter().for_each(|index| sync.handle_event(&environment, Event::Announced(index, NEW)));
        assert_eq!(sync.poll_actions(&mut environment, &context), [Action::RequestOutcome(0)]);
        assert_eq!(sync.poll_actions(&mut environment, &context), []);
        environment.now = environment.now + environment.timing.get_local_timeout();
        assert_eq!(sync.poll_actions(&mut environment, &context), [Action::FetchFromSite]);
    }

    #[test]
    fn a_fetched_outcome_goes_on_to_the_neighbors_of_its_part_and_the_others_are_told_to_fetch() {
        let (mut sync, mut environment, mut context) = create_device();
        sync.handle_event(&environment, Event::Unreadable(NEW));
        assert_eq!(sync.poll_actions(&mut environment, &context), [Action::FetchFromSite]);
        sync.handle_event(&environment, Event::Verified { is_repair: false });
        context.latest = Some((NEW, environment.now));
        let expected = [Action::SendOutcome(0), Action::Announce(0, NEW), Action::AnnounceLate(1, NEW)];
        assert_eq!(sync.poll_actions(&mut environment, &context), expected);
        assert_eq!(sync.state, State::UpToDate);
    }

    #[test]
    fn a_neighbor_gets_each_outcome_once_however_often_it_asks() {
        let (mut sync, mut environment, context) = create_device();
        let replies = [0, 0, 1].map(|index| {
            sync.handle_event(&environment, Event::Requested(index));
            sync.poll_actions(&mut environment, &context).pop()
        });
        assert_eq!(replies, [Some(Action::SendOutcome(0)), None, None]);
    }

    #[test]
    fn a_decision_without_an_outcome_is_fetched_after_a_round_timeout_and_a_local_one() {
        let (mut sync, mut environment, mut context) = create_device();
        context.decided_round = Some(NEW.round);
        for timeout in [environment.timing.get_round_timeout(), environment.timing.get_local_timeout()] {
            assert_eq!(sync.poll_actions(&mut environment, &context), []);
            environment.now = environment.now + timeout;
        }
        assert_eq!(sync.poll_actions(&mut environment, &context), [Action::FetchFromSite]);
    }
}
