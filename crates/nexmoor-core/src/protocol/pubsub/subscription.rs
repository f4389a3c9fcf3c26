//! One subscription: its lease, and its newest value.
//!
//! A subscription delivers a value only from a boot of the publisher that has answered a stamp of this
//! subscription, and no older than the value that was current then. So no replay can take it back, even when a
//! restart has erased what it delivered.

use alloc::string::String;

use super::super::Environment;
use super::{MAX_RESUMED_ATTEMPT, NEVER, sign_message};
use crate::pubsub::{Delivery, SUBSCRIPTION_TIMEOUT, SubscriptionState, SubscriptionStatus, TagValue};
use crate::time::Duration;
use crate::timing::get_next_attempt;
use crate::wire::{Boot, BootProof, LeaseReply, LeaseRequest, PubsubBody, Stamp};
use crate::{Event, Instant, NodeId, Version};

/// Two clocks drift apart by at most one part in this many.
const DRIFT_DIVISOR: i128 = 5000;

pub(super) type Key = (NodeId, String);

/// A value with the time of its publication on this device's clock, which may precede the boot.
pub(super) struct Sample {
    pub version: Version,
    pub published_us: i128,
    pub value: TagValue,
}

impl Sample {
    fn to_delivery(&self, now: Instant, (publisher, tag): &Key) -> Delivery {
        let age_us = (i128::from(now.0) - self.published_us).clamp(0, u64::MAX.into()) as u64;
        let (version, value) = (self.version, self.value.clone());
        Delivery {
            publisher: *publisher,
            tag: tag.clone(),
            version,
            age: Duration::from_micros(age_us),
            value,
        }
    }
}

/// What the publisher's replies in its current boot have established.
#[derive(Clone, Copy)]
pub(super) struct Confirmation {
    pub reply_stamp: Stamp,
    pub min_sequence: u64,
    /// A lower bound on this device's clock minus the publisher's.
    pub clock_offset_us: i128,
}

pub(super) struct Subscription {
    pub expiry: Instant,
    pub state: SubscriptionState,
    newest: Option<Sample>,
    /// The publisher's highest known boot.
    pub proof: Option<BootProof>,
    pub confirmation: Option<Confirmation>,
    /// A reply counts only if its request was stamped at this time or later.
    pub min_request_time: Instant,
    pub request_due: Instant,
    /// The attempt number of the latest request, while it is unanswered.
    pub request_attempt: Option<u8>,
    /// The attempt number at which the next exchange starts.
    first_attempt: u8,
    /// Whether the latest reply made this device ask again at once, which two in a row cannot.
    pub has_repeated: bool,
    /// The stamp and the attempt number of the publication to acknowledge.
    pub unacknowledged: Option<(Stamp, u8)>,
    pub acknowledgment_interval: Duration,
    pub acknowledgment_release: Instant,
}

impl Subscription {
    /// `is_local` says that this device is the publisher, and `proof` is the stored one of the publisher.
    pub fn new(now: Instant, is_local: bool, proof: Option<BootProof>) -> Self {
        Self {
            expiry: now + SUBSCRIPTION_TIMEOUT,
            state: if is_local { SubscriptionState::Active } else { SubscriptionState::Connecting },
            newest: None,
            proof,
            confirmation: None,
            min_request_time: now,
            request_due: if is_local { NEVER } else { now },
            request_attempt: None,
            first_attempt: 0,
            has_repeated: false,
            unacknowledged: None,
            acknowledgment_interval: Duration::ZERO,
            acknowledgment_release: now,
        }
    }

    pub fn to_status(&self, now: Instant, key: &Key) -> SubscriptionStatus {
        let newest = self.newest.as_ref().map(|sample| sample.to_delivery(now, key));
        SubscriptionStatus { publisher: key.0, tag: key.1.clone(), state: self.state, newest }
    }

    pub fn list_due_times(&self) -> [Instant; 3] {
        [self.expiry, self.request_due, self.unacknowledged.map_or(NEVER, |_| self.acknowledgment_release)]
    }

    pub fn get_held_sequence(&self, boot: Boot) -> u64 {
        let version = self.newest.as_ref().map(|sample| sample.version);
        version
            .filter(|version| version.incarnation == boot.incarnation)
            .map_or(0, |version| version.sequence)
    }

    pub fn deliver_sample(&mut self, environment: &mut Environment, key: &Key, sample: Sample) {
        if self.newest.as_ref().is_none_or(|newest| newest.version < sample.version) {
            environment.events.push_back(Event::Delivery(sample.to_delivery(environment.now, key)));
            self.newest = Some(sample);
        }
    }

    pub fn send_request(&mut self, environment: &mut Environment, boot: Boot, (publisher, tag): &Key) {
        let reply_stamp = self.confirmation.map(|confirmation| confirmation.reply_stamp);
        let request = LeaseRequest {
            reply_stamp,
            held_sequence: reply_stamp.map_or(0, |stamp| self.get_held_sequence(stamp.boot)),
            proof: self.proof.clone().filter(|_| reply_stamp.is_none()),
        };
        if self.request_attempt.is_some() && self.state == SubscriptionState::Active {
            self.state = SubscriptionState::Connecting;
        }
        let attempt = self.request_attempt.map_or(core::mem::take(&mut self.first_attempt), get_next_attempt);
        let item = sign_message(environment, boot, *publisher, tag, PubsubBody::LeaseRequest(request));
        environment.route_or_flood_item(&[*publisher], None, &item, attempt);
        let timeout = environment.timing.get_retry_interval(environment.count_hops(&[*publisher]), attempt);
        (self.request_attempt, self.request_due) = (Some(attempt), environment.now + timeout);
    }

    /// Asks again at once, unless the previous reply had that effect too.
    pub fn repeat_request(&mut self, now: Instant) {
        self.state = SubscriptionState::Connecting;
        if !core::mem::replace(&mut self.has_repeated, true) {
            (self.first_attempt, self.request_due) =
                (self.request_attempt.take().unwrap_or(0).min(MAX_RESUMED_ATTEMPT), now);
        }
    }

    pub fn confirm_boot(&mut self, stamp: Stamp, reply: &LeaseReply) {
        let clock_offset_us = i128::from(reply.request_stamp.time_us) - i128::from(stamp.time_us);
        let mut new = Confirmation { reply_stamp: stamp, min_sequence: reply.min_sequence, clock_offset_us };
        if let Some(old) = self.confirmation.filter(|old| old.reply_stamp.boot == stamp.boot) {
            let drift_us = i128::from(stamp.time_us.abs_diff(old.reply_stamp.time_us)) / DRIFT_DIVISOR;
            new.clock_offset_us = clock_offset_us.max(old.clock_offset_us - drift_us);
            new.min_sequence = old.min_sequence;
        }
        self.confirmation = Some(new);
    }
}
