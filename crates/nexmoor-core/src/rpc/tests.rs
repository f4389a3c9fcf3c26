//! Steps one call through its timeouts, without a mesh.

use alloc::vec::Vec;

use super::retry::{Conditions, RoundTrips};
use super::votes::EarlyVotes;
use super::{Call, OutboundRequest, RetryPolicy};
use crate::crypto::Digest;
use crate::time::Duration;
use crate::transport::Audience;
use crate::wire::{ConfirmationStatus, Item, Vote};
use crate::{Instant, NodeId};

const SECOND: Duration = Duration::from_secs(1);

/// An anycast to the devices 1 to 3, whose copies take 10 s there and back.
struct Script {
    call: Call,
    conditions: Conditions,
    /// The time in seconds and the recipient of each copy.
    copies: Vec<(u64, u32)>,
}

impl Script {
    fn new(policy: RetryPolicy) -> Self {
        let request = OutboundRequest::new(Audience::Any, [1, 2, 3].map(NodeId).into(), Item::LinkTest(0));
        let (now, is_backlogged, queueing_allowance, recovery_time) = Default::default();
        let mut script = Self {
            call: Call::new(Digest::default(), OutboundRequest { policy, ..request }, None),
            conditions: Conditions {
                now,
                min_timeout: SECOND * 5,
                is_backlogged,
                queueing_allowance,
                is_cut_off: false,
                recovery_time,
            },
            copies: Vec::new(),
        };
        script.send_copy();
        script
    }

    fn send_copy(&mut self) {
        let (now, target) = (self.conditions.now, self.call.select_recipient(|_| true, |_| ()).unwrap());
        let is_new_target = core::mem::replace(&mut self.call.targets, [target].into()) != [target];
        self.call.record_transmission((now, SECOND * 10), is_new_target, |_| Duration::ZERO);
        self.copies.push(((now - Instant(0)).as_secs(), target.0));
    }

    /// Runs a pass in each second up to `end_s`, and returns the copies since the previous call.
    fn run_until(&mut self, end_s: u32) -> Vec<(u64, u32)> {
        while self.conditions.now < Instant(0) + SECOND * end_s {
            self.conditions.now = self.conditions.now + SECOND;
            if self.call.poll_timeout(&self.conditions) {
                self.call.record_timeout(&self.conditions);
                self.send_copy();
            }
        }
        core::mem::take(&mut self.copies)
    }

    fn confirm_request(&mut self, status: ConfirmationStatus) {
        self.call.handle_confirmation(self.conditions.now, self.call.targets[0], status);
    }
}

#[test]
fn a_silent_recipient_is_passed_over_after_three_timeouts_with_backoff() {
    let mut script = Script::new(RetryPolicy::DEFAULT);
    assert_eq!(script.run_until(145), [(0, 1), (10, 1), (20, 1), (40, 2), (60, 2), (100, 2), (140, 3)]);
    assert!(script.call.is_stuck() && !script.call.has_tried_all(|_| true));
    assert!(script.call.has_tried_all(|node| node != NodeId(3)));
}

#[test]
fn a_recovery_ends_the_backoff_and_the_failover() {
    let mut script = Script::new(RetryPolicy::DEFAULT);
    script.run_until(101);
    script.conditions.recovery_time = script.conditions.now;
    assert_eq!(script.run_until(120), [(110, 1), (120, 1)]);
}

#[test]
fn a_working_recipient_keeps_the_call_until_its_failover_time() {
    let policy = RetryPolicy { work_time: SECOND * 30, failover_time: SECOND * 50, ..RetryPolicy::DEFAULT };
    for (status, last_recipient) in [(ConfirmationStatus::Working, 2), (ConfirmationStatus::Postponed, 1)] {
        let mut script = Script::new(policy);
        script.confirm_request(status);
        assert_eq!(script.run_until(30), [(0, 1), (30, 1)]);
        script.confirm_request(status);
        assert_eq!(script.run_until(60), [(60, last_recipient)]);
    }
}

#[test]
fn a_refusal_selects_the_next_recipient_and_one_answer_finishes_the_call() {
    let mut script = Script::new(RetryPolicy::DEFAULT);
    script.confirm_request(ConfirmationStatus::Unable);
    assert_eq!(script.call.select_recipient(|_| true, |_| ()), Some(NodeId(2)));
    script.confirm_request(ConfirmationStatus::Done);
    assert!(script.call.is_finished());
}

#[test]
fn queues_delay_a_repetition_within_their_bounds() {
    let mut backlogged = Script::new(RetryPolicy::DEFAULT);
    backlogged.conditions.is_backlogged = true;
    assert_eq!(backlogged.run_until(35), [(0, 1), (30, 1)]);
    let mut congested = Script::new(RetryPolicy::DEFAULT);
    congested.conditions.queueing_allowance = SECOND * 7;
    assert_eq!(congested.run_until(20), [(0, 1), (17, 1)]);
}

#[test]
fn prompt_timeouts_wait_for_the_queues_once_and_only_for_a_reachable_recipient() {
    for (is_cut_off, expected) in [(false, [0, 10, 20, 90, 160]), (true, [0, 10, 20, 30, 100])] {
        let mut script = Script::new(RetryPolicy { prompt_timeout_count: 3, ..RetryPolicy::DEFAULT });
        (script.conditions.queueing_allowance, script.conditions.is_cut_off) = (SECOND * 60, is_cut_off);
        assert_eq!(Vec::from_iter(script.run_until(165).into_iter().map(|copy| copy.0)), expected);
    }
}

#[test]
fn a_stall_of_this_device_counts_against_no_recipient() {
    let mut script = Script::new(RetryPolicy::DEFAULT);
    script.run_until(20);
    script.conditions.now = Instant(0) + SECOND * 99;
    assert_eq!(script.run_until(100), [(100, 1)]);
}

#[test]
fn progress_delays_the_timeout_and_completion_ends_it() {
    let mut script = Script::new(RetryPolicy { quiet_time: SECOND * 8, ..RetryPolicy::DEFAULT });
    script.call.record_progress(Instant(0) + SECOND * 6);
    assert_eq!(script.run_until(15), [(0, 1), (14, 1)]);
    script.call.record_completion();
    assert_eq!(script.run_until(500), []);
}

#[test]
fn the_policy_limits_the_repetitions_and_their_backoff() {
    let list_times_s =
        |policy| Vec::from_iter(Script::new(policy).run_until(55).into_iter().map(|copy| copy.0));
    assert_eq!(list_times_s(RetryPolicy::ONCE), [0]);
    assert_eq!(list_times_s(RetryPolicy { max_repetition_count: 1, ..RetryPolicy::DEFAULT }), [0, 10]);
    assert_eq!(
        list_times_s(RetryPolicy { prompt_timeout_count: 3, ..RetryPolicy::DEFAULT }),
        [0, 10, 20, 30, 40, 50]
    );
    assert_eq!(
        list_times_s(RetryPolicy { max_backoff: SECOND * 12, ..RetryPolicy::DEFAULT }),
        [0, 10, 20, 32, 44]
    );
}

#[test]
fn a_paced_call_is_repeated_only_when_its_caller_supplies_the_request() {
    let mut script = Script::new(RetryPolicy { is_paced: true, ..RetryPolicy::LEASE });
    assert!(script.call.unsent.is_empty());
    assert_eq!(script.run_until(50), [(0, 1)]);
    script.call.supply_repetition(&Item::LinkTest(1));
    assert_eq!(script.run_until(100), [(51, 1)]);
}

#[test]
fn a_timeout_follows_the_longest_recent_round_trip_within_half_of_the_planned_one() {
    let (mut round_trips, planned) = (RoundTrips::default(), SECOND * 20);
    let mut measure_timeout_s = |round_trip_s| {
        round_trips.record_sample(SECOND * round_trip_s, 4);
        round_trips.compute_timeout(planned, 9).as_secs()
    };
    assert_eq!([3, 1, 1, 1, 1, 60].map(&mut measure_timeout_s), [20, 20, 20, 13, 10, 20]);
}

#[test]
fn a_flood_of_early_votes_displaces_only_those_of_its_source() {
    let (mut votes, statement) = (EarlyVotes::default(), Digest::compute("statement", &0));
    votes.insert_vote(NodeId(1), &Vote::new(statement, Default::default()));
    (0..1000).for_each(|_| votes.insert_vote(NodeId(2), &Vote::new(Digest::default(), Default::default())));
    assert_eq!([statement, Digest::default()].map(|digest| votes.list_votes(digest).count()), [1, 16]);
}
