//! The life cycle that every level of the tree shares: collect from the sources, close a draft, have it certified, and
//! deliver it to the parent. The level supplies the sources, the draft and the times.
//!
//! Invariant: there is one draft at a time, and only the end of a gather replaces one that is being certified.

use alloc::collections::BTreeSet;

use crate::Instant;
use crate::timer::Timer;

/// A wait for each of a set of sources.
pub(crate) struct Gather<S> {
    /// The sources that have not been heard.
    pub awaited: BTreeSet<S>,
    /// The gather ends no earlier than this, even if every source has been heard.
    pub earliest_end: Instant,
    /// The gather ends then without the sources that have not been heard.
    pub deadline: Instant,
}

#[derive(Debug, Default, PartialEq)]
pub(crate) enum State<D> {
    /// There is no draft.
    #[default]
    Collecting,
    /// The committee is asked to sign the draft.
    Certifying(D),
    /// The certified draft is sent until the parent confirms it.
    Delivering(D),
    /// The parent holds the draft.
    Done(D),
}

pub(crate) enum Event<S, D> {
    /// Starts a gather, or replaces the open one.
    Opened(Gather<S>),
    /// Moves the deadline of the gather to this time, if that is later.
    Extended(Instant),
    /// Moves the earliest end of the gather to this time.
    Postponed(Instant),
    /// Ends the gather without a draft.
    Cancelled,
    /// A source has answered the gather.
    Heard(S),
    /// The source owes a further answer.
    Awaited(S),
    /// The level has built the draft that [`Action::Close`] has asked for.
    Closed { draft: D, ends_gather: bool },
    /// The committee has signed the draft.
    Certified,
    /// The parent has confirmed the draft.
    Delivered,
    /// The draft can be neither certified nor delivered.
    Abandoned,
}

/// Why a draft closes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Cause {
    /// Every expected source has been heard.
    Completion,
    /// The deadline of the gather has come.
    Deadline,
    /// The level has inputs that need a draft of their own.
    Trigger,
}

impl Cause {
    /// Returns the timer that a level arms for it.
    pub fn get_timer(self) -> Timer {
        match self {
            Self::Completion => Timer::FullPollEnd,
            Self::Deadline => Timer::FullPollGrace,
            Self::Trigger => Timer::BatchClose,
        }
    }
}

/// What the level does about the next draft.
#[derive(Debug, PartialEq)]
pub(crate) enum Action {
    /// Nothing calls for a draft.
    Idle,
    /// A draft closes at this time, unless an event intervenes.
    Wait(Cause, Instant),
    /// The level builds a draft now, and passes it to [`Event::Closed`].
    Close(Cause),
}

pub(crate) struct Aggregator<S, D> {
    state: State<D>,
    gather: Option<Gather<S>>,
}

impl<S, D> Default for Aggregator<S, D> {
    fn default() -> Self {
        Self { state: State::Collecting, gather: None }
    }
}

impl<S: Ord, D> Aggregator<S, D> {
    pub fn get_state(&self) -> &State<D> {
        &self.state
    }

    pub fn get_gather(&self) -> Option<&Gather<S>> {
        self.gather.as_ref()
    }

    pub fn get_draft(&self) -> Option<&D> {
        match &self.state {
            State::Collecting => None,
            State::Certifying(draft) | State::Delivering(draft) | State::Done(draft) => Some(draft),
        }
    }

    pub fn handle_event(&mut self, event: Event<S, D>) {
        self.state = match (core::mem::take(&mut self.state), event) {
            (state, Event::Opened(gather)) => {
                self.gather = Some(gather);
                state
            }
            (state, Event::Extended(time)) => {
                self.gather.iter_mut().for_each(|gather| gather.deadline = gather.deadline.max(time));
                state
            }
            (state, Event::Postponed(time)) => {
                self.gather.iter_mut().for_each(|gather| gather.earliest_end = time);
                state
            }
            (state, Event::Cancelled) => {
                self.gather = None;
                state
            }
            (state, Event::Heard(source)) => {
                self.gather.iter_mut().for_each(|gather| _ = gather.awaited.remove(&source));
                state
            }
            (state, Event::Awaited(source)) => {
                self.gather.as_mut().map(|gather| gather.awaited.insert(source));
                state
            }
            (_, Event::Closed { draft, ends_gather }) => {
                self.gather.take_if(|_| ends_gather);
                State::Certifying(draft)
            }
            (State::Certifying(draft), Event::Certified) => State::Delivering(draft),
            (State::Delivering(draft), Event::Delivered) => State::Done(draft),
            (_, Event::Abandoned) => State::Collecting,
            (state, Event::Certified | Event::Delivered) => state,
        };
    }

    /// Returns what is due at `now`. `trigger_time` is when the level's inputs need a draft without a gather. A gather
    /// waits only for the sources for which `is_expected` holds, such as the reachable ones.
    pub fn get_action(
        &self,
        now: Instant,
        trigger_time: Option<Instant>,
        is_expected: impl Fn(&S) -> bool,
    ) -> Action {
        let gather_end = self.gather.as_ref().map(|gather| match gather.awaited.iter().any(is_expected) {
            true => (Cause::Deadline, gather.deadline.max(gather.earliest_end)),
            false => (Cause::Completion, gather.earliest_end),
        });
        let trigger = trigger_time.filter(|_| !matches!(self.state, State::Certifying(_)));
        let candidates = gather_end.into_iter().chain(trigger.map(|time| (Cause::Trigger, time)));
        match candidates.min_by_key(|(_, time)| now.max(*time)) {
            None => Action::Idle,
            Some((cause, time)) if time <= now => Action::Close(cause),
            Some((cause, time)) => Action::Wait(cause, time),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_gather() -> Aggregator<u8, &'static str> {
        let mut aggregator = Aggregator::default();
        let gather = Gather { awaited: [1, 2].into(), earliest_end: Instant(10), deadline: Instant(50) };
        aggregator.handle_event(Event::Opened(gather));
        aggregator
    }

    #[test]
    fn a_gather_ends_at_its_earliest_time_once_every_expected_source_is_heard() {
        let mut aggregator = open_gather();
        aggregator.handle_event(Event::Heard(1));
        let get_action =
            |time, unreachable| aggregator.get_action(Instant(time), None, |id| *id != unreachable);
        assert_eq!(get_action(20, 0), Action::Wait(Cause::Deadline, Instant(50)));
        assert_eq!(get_action(50, 0), Action::Close(Cause::Deadline));
        assert_eq!(get_action(5, 2), Action::Wait(Cause::Completion, Instant(10)));
        assert_eq!(get_action(20, 2), Action::Close(Cause::Completion));
    }

    #[test]
    fn only_the_end_of_a_gather_replaces_a_draft_that_is_being_certified() {
        let mut aggregator = open_gather();
        let get_action = |aggregator: &Aggregator<_, _>, time| {
            aggregator.get_action(Instant(time), Some(Instant(3)), |_| true)
        };
        assert_eq!(get_action(&aggregator, 3), Action::Close(Cause::Trigger));
        aggregator.handle_event(Event::Closed { draft: "early", ends_gather: false });
        assert_eq!(get_action(&aggregator, 4), Action::Wait(Cause::Deadline, Instant(50)));
        assert_eq!(get_action(&aggregator, 50), Action::Close(Cause::Deadline));
        aggregator.handle_event(Event::Closed { draft: "last", ends_gather: true });
        assert_eq!(get_action(&aggregator, 60), Action::Idle);
        aggregator.handle_event(Event::Certified);
        assert_eq!(get_action(&aggregator, 60), Action::Close(Cause::Trigger));
    }

    #[test]
    fn a_due_gather_takes_precedence_over_an_earlier_trigger() {
        let action = open_gather().get_action(Instant(60), Some(Instant(3)), |_| true);
        assert_eq!(action, Action::Close(Cause::Deadline));
    }

    #[test]
    fn a_draft_is_delivered_only_after_it_is_certified() {
        let mut aggregator = open_gather();
        let steps = [
            (Event::Certified, State::Collecting),
            (Event::Closed { draft: "draft", ends_gather: true }, State::Certifying("draft")),
            (Event::Delivered, State::Certifying("draft")),
            (Event::Certified, State::Delivering("draft")),
            (Event::Delivered, State::Done("draft")),
            (Event::Certified, State::Done("draft")),
            (Event::Abandoned, State::Collecting),
        ];
        for (event, expected) in steps {
            aggregator.handle_event(event);
            assert_eq!(*aggregator.get_state(), expected);
        }
    }
}
