//! Decides when a device asks the source of a deferred item for what that item depends on.
//!
//! Operands are sent before their request, so they count as lost only when the request is repeated, or when none of them has
//! arrived for a timeout. A spare member gets only a repetition, and a decision is never sent unasked.

use alloc::vec::Vec;

use crate::environment::Environment;
use crate::time::Duration;
use crate::timer::Timer;
use crate::transport::Arrival;
use crate::wire::{Dependency, Item};
use crate::{Instant, NodeId};

/// The state of the dependencies of one item.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum DependencyState {
    /// The item has lacked `count` of them since `since`. `is_first_copy` says that it has replaced no earlier copy.
    Awaited { count: usize, since: Instant, is_first_copy: bool },
    /// Its source has been asked, which happens once.
    Fetched,
}

#[derive(Default)]
pub(crate) struct DependencySync {
    /// The recipient and content of each recent fetch of a decision, the earliest time of its repetition, and its backoff.
    decision_fetches: Vec<((NodeId, Dependency), Instant, Duration)>,
}

impl DependencySync {
    /// Requests that lack the same decision share one fetch, so a flood of them causes no flood of fetches. It backs off like
    /// any request, since a corrupt source can claim a decision that does not exist.
    fn admit_decision_fetch(&mut self, environment: &Environment, key: (NodeId, Dependency)) -> bool {
        let (now, timeout) = (environment.now, environment.timing.get_timeout(0));
        self.decision_fetches.retain(|(_, time, backoff)| now < *time + *backoff);
        match self.decision_fetches.iter_mut().find(|(other, ..)| *other == key) {
            Some((_, time, _)) if now < *time => return false,
            Some((_, time, backoff)) => {
                *backoff = (*backoff * 2).min(environment.timing.get_round_timeout());
                *time = now + *backoff;
            }
            None => self.decision_fetches.push((key, now + timeout, timeout)),
        }
        true
    }

    /// Returns the fetch for the source of `arrival`, which lacks `dependencies`, if one is due.
    pub fn poll_fetch(
        &mut self,
        environment: &mut Environment,
        (arrival, state): (&Arrival, &mut DependencyState),
        dependencies: Vec<Dependency>,
    ) -> Option<Item> {
        let DependencyState::Awaited { count, since, is_first_copy } = state else { return None };
        if core::mem::replace(count, dependencies.len()) != dependencies.len() {
            *since = environment.now;
        }
        (*count > 0 && arrival.source != environment.node).then_some(())?;
        let (is_request, timing) = (matches!(arrival.item, Item::Request(_)), environment.timing);
        let is_unsent = is_request && matches!(dependencies[..], [Dependency::Decision(..)]);
        let is_lost = is_request && arrival.is_repetition && (*count == 1 || *is_first_copy);
        let timeout = match is_request && environment.mesh.has_collecting_sites() {
            true => timing.get_operand_timeout(arrival.trail.len() as u32),
            false => timing.get_timeout(0).max(timing.get_round_airtime() / 2),
        };
        // A short item overtakes its operands in a long queue, to which each member's fetch would add another copy.
        let deadline = *since + timeout + environment.get_queueing_allowance();
        (is_unsent || is_lost || environment.poll_deadline(Timer::DependencyFetch, deadline)).then_some(())?;
        *state = DependencyState::Fetched;
        (!is_unsent || self.admit_decision_fetch(environment, (arrival.source, dependencies[0])))
            .then_some(Item::Fetch(dependencies))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Round;
    use crate::crypto::Digest;
    use crate::wire::{Request, RequestBody, TrafficClass};

    /// Returns a request of device 1, and the state of its dependencies.
    fn create_request(environment: &Environment, is_repetition: bool) -> (Arrival, DependencyState) {
        let request = Request { author: NodeId(1), statement: Digest::default(), body: RequestBody::Probe };
        let (item, class) = (Item::Request(environment.sign_value(request).into()), TrafficClass::Ordinary);
        let arrival = Arrival { source: NodeId(1), trail: Vec::new(), is_repetition, class, item };
        (arrival, DependencyState::Awaited { count: 0, since: environment.now, is_first_copy: true })
    }

    #[test]
    fn an_operand_is_fetched_once_after_a_timeout_or_for_a_repetition() {
        for (is_repetition, expected) in [(false, [false, true, false]), (true, [true, false, false])] {
            let (mut sync, mut environment) = (DependencySync::default(), Environment::for_ring(7));
            let (arrival, mut state) = create_request(&environment, is_repetition);
            let fetches = [(); 3].map(|()| {
                let fetch = sync.poll_fetch(
                    &mut environment,
                    (&arrival, &mut state),
                    [Dependency::Summary([0; 4])].into(),
                );
                environment.now = environment.now + environment.timing.get_round_timeout();
                fetch.is_some()
            });
            assert_eq!(fetches, expected, "is_repetition {is_repetition}");
        }
    }

    #[test]
    fn a_reported_queue_delays_the_fetch_of_an_operand_except_for_a_repetition() {
        for (is_repetition, expected) in [(false, [false, false, true]), (true, [true, false, false])] {
            let (mut sync, mut environment) = (DependencySync::default(), Environment::for_ring(7));
            let (arrival, mut state) = create_request(&environment, is_repetition);
            let (start, timeout) = (environment.now, environment.timing.get_round_timeout());
            let fetches = [(0, true), (1, true), (4, false)].map(|(timeout_count, is_congested)| {
                environment.now = start + timeout * timeout_count;
                environment.congestion.record_delay(environment.now, 60 * u8::from(is_congested));
                let dependencies = Vec::from([Dependency::Summary([0; 4])]);
                sync.poll_fetch(&mut environment, (&arrival, &mut state), dependencies).is_some()
            });
            assert_eq!(fetches, expected, "is_repetition {is_repetition}");
        }
    }

    #[test]
    fn requests_that_lack_one_decision_share_a_fetch_that_backs_off() {
        let (mut sync, mut environment) = (DependencySync::default(), Environment::for_ring(7));
        let fetches = [0, 0, 1, 2, 3].map(|timeout_count| {
            environment.now = Instant(0) + environment.timing.get_timeout(0) * timeout_count;
            let ((arrival, mut state), dependency) =
                (create_request(&environment, false), Dependency::Decision(Round(0), Round(1)));
            sync.poll_fetch(&mut environment, (&arrival, &mut state), [dependency].into()).is_some()
        });
        assert_eq!(fetches, [true, false, true, false, true]);
    }
}
