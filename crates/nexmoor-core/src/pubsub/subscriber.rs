//! This device's subscriptions: their leases, and their newest values.
//!
//! A subscription delivers a value only from an incarnation of the publisher that has answered a stamp of this
//! subscription, and no older than the value that was current then. So no replay can take it back, even when a
//! restart has erased what it delivered.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use super::layer::sign_message;
use super::{
    Delivery, MAX_SUBSCRIPTION_COUNT, MAX_TAG_COUNT, PubsubError, SUBSCRIPTION_TIMEOUT, SubscriptionState,
    SubscriptionStatus, TagValue, validate_tag,
};
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::{Runtime, Verdict};
use crate::time::Duration;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{PubsubBody, PubsubMessage, Stamp};
use crate::{Event, Instant, Manifest, NodeId, Version};

/// Also how long a subscriber that is no neighbor can take to notice a restart of the publisher.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(15);
/// Bounds the signatures that values can cause.
const MIN_ACKNOWLEDGMENT_INTERVAL: Duration = Duration::from_millis(100);
/// The most unanswered requests to one publisher. More would time out in its queue.
const MAX_UNANSWERED_COUNT: usize = 4;
/// Two clocks drift apart by at most one part in this many.
const DRIFT_DIVISOR: u64 = 5000;

/// A publisher and a tag.
type Key = (NodeId, String);

/// A value with the time of its publication on this device's clock, which may precede the boot.
pub(super) struct Sample {
    pub version: Version,
    pub published_us: i128,
    pub value: TagValue,
}

impl Sample {
    fn to_delivery(&self, now: Instant, (publisher, tag): &Key) -> Delivery {
        let age =
            Duration::from_micros((i128::from(now.0) - self.published_us).clamp(0, u64::MAX.into()) as u64);
        Delivery {
            publisher: *publisher,
            tag: tag.clone(),
            version: self.version,
            age,
            value: self.value.clone(),
        }
    }
}

/// What the replies from one incarnation of the publisher have established.
#[derive(Clone, Copy)]
struct Session {
    reply_stamp: Stamp,
    min_sequence: u64,
    /// A lower bound on this device's clock minus the publisher's.
    clock_offset_us: i128,
    /// Whether the latest reply asked for another request. Its own may have waited long, which loosens the bound.
    is_provisional: bool,
}

#[derive(Default)]
struct Subscription {
    expiry: Instant,
    state: SubscriptionState,
    newest: Option<Sample>,
    session: Option<Session>,
    next_request: Instant,
    /// The stamp of the unanswered request, and its topic.
    request: Option<(Stamp, Topic)>,
    unacknowledged: Option<Stamp>,
    acknowledgment_interval: Duration,
    next_acknowledgment: Instant,
}

impl Subscription {
    fn to_status(&self, now: Instant, key: &Key) -> SubscriptionStatus {
        let newest = self.newest.as_ref().map(|sample| sample.to_delivery(now, key));
        SubscriptionStatus { publisher: key.0, tag: key.1.clone(), state: self.state, newest }
    }

    fn get_held_sequence(&self, stamp: Stamp) -> u64 {
        let version = self.newest.as_ref().map(|sample| sample.version);
        version.filter(|version| version.incarnation == stamp.boot).map_or(0, |version| version.sequence)
    }

    fn handle_reply(&mut self, now: Instant, state: SubscriptionState, mut session: Session) {
        if let Some(old) = self.session.filter(|old| old.reply_stamp.boot == session.reply_stamp.boot) {
            let drift_us = session.reply_stamp.time_us.abs_diff(old.reply_stamp.time_us) / DRIFT_DIVISOR;
            session.clock_offset_us = session.clock_offset_us.max(old.clock_offset_us - i128::from(drift_us));
            session.min_sequence = old.min_sequence;
        }
        (self.state, self.session, self.request) = (state, Some(session), None);
        self.next_request = if session.is_provisional { Instant(0) } else { now + RENEWAL_INTERVAL };
    }

    /// Sends the acknowledgment if it is due, and keeps the unanswered request published.
    fn send_messages(&mut self, runtime: &mut Runtime, boot: u64, key @ (publisher, tag): &Key) {
        if let Some(stamp) = self.unacknowledged.take_if(|_| {
            runtime.environment.poll_deadline(Timer::ValueAcknowledgment, self.next_acknowledgment)
        }) {
            self.next_acknowledgment =
                runtime.environment.now + self.acknowledgment_interval.max(MIN_ACKNOWLEDGMENT_INTERVAL);
            send_acknowledgment(runtime, boot, key, stamp, Some(self.get_held_sequence(stamp)));
        }
        let Some((_, topic)) = self.request else { return };
        let slot = runtime.rpc.publish_topic(topic, Digest::default(), || {
            let reply_stamp = self.session.map(|session| session.reply_stamp);
            let held_sequence = reply_stamp.map_or(0, |stamp| self.get_held_sequence(stamp));
            let body = PubsubBody::LeaseRequest { reply_stamp, held_sequence };
            let item = sign_message(&runtime.environment, boot, *publisher, tag, body);
            // The publisher paces its replies, so this one waits behind those to other requests.
            let response_time = runtime.environment.timing.get_timeout(0);
            OutboundRequest {
                // This rate is below that of an active lease.
                policy: RetryPolicy { response_time, max_backoff: RENEWAL_INTERVAL, ..RetryPolicy::LEASE },
                ..OutboundRequest::new(Audience::Each, [*publisher].into(), item)
            }
        });
        if slot.get_timeout_count() > 0 && self.state == SubscriptionState::Active {
            self.state = SubscriptionState::Connecting;
        }
    }
}

fn send_acknowledgment(
    runtime: &mut Runtime,
    boot: u64,
    key: &Key,
    value_stamp: Stamp,
    held_sequence: Option<u64>,
) {
    let body = PubsubBody::Acknowledgment { value_stamp, held_sequence };
    runtime.send_reply(key.0, &sign_message(&runtime.environment, boot, key.0, &key.1, body));
}

pub(crate) struct Subscriber {
    /// The [`Stamp::boot`] of this start.
    boot: u64,
    subscriptions: BTreeMap<Key, Subscription>,
    topic_count: u64,
    next_cancellation: Instant,
}

impl Subscriber {
    pub(super) fn new(boot: u64) -> Self {
        Self { boot, subscriptions: BTreeMap::new(), topic_count: 0, next_cancellation: Instant(0) }
    }

    /// Takes over the subscriptions of the manifest `previous` by publisher name, and requests their leases again.
    /// A value is dropped if the key that signed it has been replaced.
    pub fn inherit_subscriptions(
        &mut self,
        environment: &Environment,
        predecessor: &mut Self,
        previous: &Manifest,
    ) {
        let devices = &environment.mesh.get_manifest().devices;
        for ((previous_node, tag), Subscription { expiry, newest, .. }) in
            core::mem::take(&mut predecessor.subscriptions)
        {
            let publisher = &previous.devices[previous_node.to_index()];
            let Some(index) = devices.iter().position(|device| device.name == publisher.name) else {
                continue;
            };
            let subscription = self.get_or_insert_subscription(environment, (NodeId(index as u32), tag));
            subscription.expiry = expiry;
            subscription.newest = newest.filter(|_| devices[index].signing_key == publisher.signing_key);
        }
    }

    /// A subscription to one of this device's own tags needs no lease.
    fn get_or_insert_subscription(&mut self, environment: &Environment, key: Key) -> &mut Subscription {
        let is_local = key.0 == environment.node;
        let subscription = self.subscriptions.entry(key).or_default();
        if is_local {
            (subscription.state, subscription.next_request) = (SubscriptionState::Active, Instant::NEVER);
        }
        subscription
    }

    /// Creates or extends a subscription.
    pub fn extend_subscription(
        &mut self,
        environment: &mut Environment,
        key: &Key,
    ) -> Result<(), PubsubError> {
        validate_tag(&key.1)?;
        if !environment.mesh.has_node(key.0) {
            return Err(PubsubError::UnknownPublisher(key.0));
        }
        if !self.subscriptions.contains_key(key) {
            if self.subscriptions.len() >= MAX_SUBSCRIPTION_COUNT
                || self.subscriptions.keys().filter(|other| other.0 == key.0).count() >= MAX_TAG_COUNT
            {
                return Err(PubsubError::TooManySubscriptions);
            }
            environment.request_pass();
        }
        self.get_or_insert_subscription(environment, key.clone()).expiry =
            environment.now + SUBSCRIPTION_TIMEOUT;
        Ok(())
    }

    pub fn get_status(&self, now: Instant, key: &Key) -> Option<SubscriptionStatus> {
        Some(self.subscriptions.get(key)?.to_status(now, key))
    }

    pub fn list_statuses(&self, now: Instant) -> Vec<SubscriptionStatus> {
        self.subscriptions.iter().map(|(key, subscription)| subscription.to_status(now, key)).collect()
    }

    /// Renews the leases at `publisher` in the next pass, as it may have restarted.
    pub fn renew_leases(&mut self, publisher: NodeId) {
        for (_, subscription) in self.subscriptions.iter_mut().filter(|(key, _)| key.0 == publisher) {
            (subscription.next_request, subscription.request) = (Instant(0), None);
        }
    }

    pub(super) fn deliver_sample(&mut self, environment: &mut Environment, key: &Key, sample: Sample) {
        if let Some(Subscription { newest, .. }) = self.subscriptions.get_mut(key)
            && newest.as_ref().is_none_or(|newest| newest.version < sample.version)
        {
            environment.events.push_back(Event::Delivery(sample.to_delivery(environment.now, key)));
            *newest = Some(sample);
        }
    }

    /// Handles a verified message from a publisher.
    pub(super) fn handle_message(&mut self, runtime: &mut Runtime, message: &PubsubMessage) -> Verdict {
        let PubsubMessage { stamp, publisher, ref tag, ref body, .. } = *message;
        let (now, key) = (runtime.environment.now, (publisher, tag.clone()));
        match (body, self.subscriptions.get_mut(&key)) {
            (
                &PubsubBody::LeaseReply { subscriber, request_stamp, state, min_sequence },
                Some(subscription),
            ) if subscriber == runtime.environment.node
                && subscription.request.is_some_and(|(expected, _)| expected == request_stamp) =>
            {
                let clock_offset_us = i128::from(request_stamp.time_us) - i128::from(stamp.time_us);
                let is_provisional = state == SubscriptionState::Connecting;
                let session = Session { reply_stamp: stamp, min_sequence, clock_offset_us, is_provisional };
                subscription.handle_reply(now, state, session);
            }
            (
                &PubsubBody::Value { sequence, age_us, acknowledgment_interval_ms, ref value },
                Some(subscription),
            ) => {
                let is_current = |session: &Session| {
                    session.reply_stamp.boot == stamp.boot
                        && sequence >= session.min_sequence.max(subscription.get_held_sequence(stamp))
                };
                let session = match subscription.session.filter(is_current) {
                    // The value has overtaken the reply that grants the lease.
                    Some(session) if session.is_provisional => return Verdict::Deferred,
                    Some(session) => session,
                    None => return Verdict::Done,
                };
                subscription.unacknowledged = subscription.unacknowledged.max(Some(stamp));
                subscription.acknowledgment_interval =
                    Duration::from_millis(acknowledgment_interval_ms.into());
                let version = Version { incarnation: stamp.boot, sequence };
                let published_us = i128::from(stamp.time_us) - i128::from(age_us) + session.clock_offset_us;
                let sample = Sample { version, published_us, value: value.clone() };
                self.deliver_sample(&mut runtime.environment, &key, sample);
            }
            (PubsubBody::Value { .. }, None) if self.next_cancellation <= now => {
                self.next_cancellation = now + MIN_ACKNOWLEDGMENT_INTERVAL;
                send_acknowledgment(runtime, self.boot, &key, stamp, None);
            }
            _ => {}
        }
        Verdict::Done
    }

    /// Ends the expired subscriptions, and starts the oldest due requests that fit in their publisher's window.
    pub(super) fn advance_subscriptions(&mut self, runtime: &mut Runtime) {
        let environment = &mut runtime.environment;
        self.subscriptions.retain(|_, subscription| {
            !environment.poll_deadline(Timer::SubscriptionExpiry, subscription.expiry)
        });
        let mut due = Vec::from_iter(self.subscriptions.iter_mut().filter(|(_, subscription)| {
            environment.poll_deadline(Timer::SubscriptionRenewal, subscription.next_request)
        }));
        due.sort_by_key(|(key, subscription)| {
            (key.0, subscription.request.is_none(), subscription.next_request)
        });
        let stamp = Stamp { boot: self.boot, time_us: environment.now.0 };
        for group in due.chunk_by_mut(|(key, _), (next_key, _)| key.0 == next_key.0) {
            for (_, subscription) in group.iter_mut().take(MAX_UNANSWERED_COUNT) {
                self.topic_count += 1;
                subscription.request.get_or_insert((stamp, Topic::LeaseRequest(self.topic_count)));
            }
        }
        for (key, subscription) in &mut self.subscriptions {
            subscription.send_messages(runtime, self.boot, key);
        }
    }
}
