//! Holds one value for each tag, and sends it to the subscribers that lack it.
//!
//! Publishing only replaces the value. A message is signed when the pacing lets it go, and the tag that has
//! waited longest goes first, so the update rate decides neither the CPU time nor the airtime.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use super::layer::sign_message;
use super::leases::{Lease, Leases, admit_entry};
use super::subscriber::Sample;
use super::{
    MAX_TAG_COUNT, MAX_VALUE_BYTES, PubsubError, SubscriptionState, TagStatus, TagValue, validate_tag,
};
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::rpc::{OutboundRequest, RetryPolicy};
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{Item, PubsubBody, PubsubMessage};
use crate::{Instant, NodeId, Version};

/// A publisher uses one part in this many of its airtime.
const AIRTIME_DIVISOR: u32 = 3;
/// The multiple of a value's airtime that the budget must hold, for its retransmissions.
const BUDGET_MARGIN: f32 = 1.5;
/// Bounds the signatures where the radio is fast.
const MIN_SEND_INTERVAL: Duration = Duration::from_millis(2);
/// Hop times between two values of one tag. More frames would queue in a stalled radio, ahead of the newest.
const MIN_TAG_INTERVAL_HOPS: f32 = 1.25;
/// The bytes that the envelope and the link add to an item.
const HEADER_BYTES: usize = 35;
const MIN_ACKNOWLEDGMENT_INTERVAL_MS: u16 = 1000;
/// Keeps the acknowledgments of all leases together below 20 a second.
const ACKNOWLEDGMENT_INTERVAL_MS_PER_LEASE: u16 = 50;
const LEASE_DURATION: Duration = Duration::from_secs(120);
/// A lease ends early once its topic has timed out this often.
const MAX_TIMEOUT_COUNT: u32 = 5;

struct TagSlot {
    value: TagValue,
    sequence: u64,
    published: Instant,
    last_sent: Instant,
    /// The message that was sent then.
    item: Option<Item>,
}

#[derive(Default)]
pub(crate) struct Publisher {
    incarnation: Option<u64>,
    slots: BTreeMap<String, TagSlot>,
    /// The latest sequence number of any tag, so that a deleted tag resumes above its old versions.
    sequence: u64,
    leases: Leases,
    /// Lease requests that wait for the pacing or for the incarnation, oldest first.
    requests: Vec<PubsubMessage>,
    /// Replies and values alternate when both wait.
    was_reply: bool,
    /// The earliest time of the next message.
    release: Instant,
    /// The earliest time of the next value or repetition. It also awaits the airtime budget, since a value that waits
    /// in a link would time out, and its successors on other routes would queue beside it.
    value_release: Instant,
    /// The time of the latest value or repetition, and its airtime with [`BUDGET_MARGIN`].
    latest_value: (Instant, Duration),
}

impl Publisher {
    /// Returns whether `incarnation` is new, which ends all leases.
    pub(super) fn set_incarnation(&mut self, incarnation: Option<u64>) -> bool {
        let is_new = core::mem::replace(&mut self.incarnation, incarnation) != incarnation;
        self.leases.entries.retain(|_| !is_new);
        is_new
    }

    /// Takes over the values of the previous manifest's publisher. They keep their age.
    pub fn inherit_values(&mut self, predecessor: &mut Self) {
        (self.slots, self.sequence) = (core::mem::take(&mut predecessor.slots), predecessor.sequence);
    }

    /// Replaces the value of `tag`, and arms the timer if it has a subscriber.
    pub fn insert_value(
        &mut self,
        environment: &mut Environment,
        tag: &str,
        value: TagValue,
    ) -> Result<(), PubsubError> {
        validate_tag(tag)?;
        if value.bytes.len() > MAX_VALUE_BYTES {
            return Err(PubsubError::ValueTooLarge);
        }
        let held = self.slots.get(tag).map(|slot| (slot.last_sent, slot.item.clone()));
        if held.is_none() && self.slots.len() >= MAX_TAG_COUNT {
            return Err(PubsubError::TooManyTags);
        }
        self.sequence += 1;
        let (last_sent, item) = held.unwrap_or_default();
        let slot = TagSlot { value, sequence: self.sequence, published: environment.now, last_sent, item };
        if self.leases.entries.iter().any(|lease| lease.tag == tag) && self.poll_send_time(environment, &slot)
        {
            environment.request_pass();
        }
        self.slots.insert(tag.into(), slot);
        Ok(())
    }

    pub fn remove_value(&mut self, tag: &str) -> bool {
        self.slots.remove(tag).is_some()
    }

    pub(super) fn get_sample(&self, tag: &str) -> Option<Sample> {
        let slot = self.slots.get(tag)?;
        let version = Version { incarnation: self.incarnation?, sequence: slot.sequence };
        Some(Sample { version, published_us: slot.published.0.into(), value: slot.value.clone() })
    }

    pub fn list_tags(&self) -> Vec<TagStatus> {
        let get_status = |tag: &String| TagStatus {
            tag: tag.clone(),
            version: self.get_sample(tag).map(|sample| sample.version),
            subscriber_count: self.leases.entries.iter().filter(|lease| lease.tag == *tag).count(),
        };
        self.slots.keys().map(get_status).collect()
    }

    /// Handles a verified message from a subscriber.
    pub(super) fn handle_message(&mut self, message: &PubsubMessage) {
        let is_same_subscription = |queued: &&mut PubsubMessage| {
            (queued.author, queued.stamp.boot, &queued.tag)
                == (message.author, message.stamp.boot, &message.tag)
        };
        match message.body {
            PubsubBody::LeaseRequest { .. } => match self.requests.iter_mut().find(is_same_subscription) {
                Some(queued) if queued.stamp < message.stamp => *queued = message.clone(),
                Some(_) => {}
                None => _ = admit_entry(&mut self.requests, message.clone(), |queued| queued.author),
            },
            PubsubBody::Acknowledgment { value_stamp, held_sequence }
                if Some(value_stamp.boot) == self.incarnation =>
            {
                self.leases.handle_acknowledgment(message, Instant(value_stamp.time_us), held_sequence);
            }
            _ => {}
        }
    }

    fn get_acknowledgment_interval_ms(&self) -> u16 {
        (self.leases.entries.len() as u16 * ACKNOWLEDGMENT_INTERVAL_MS_PER_LEASE)
            .max(MIN_ACKNOWLEDGMENT_INTERVAL_MS)
    }

    /// Returns whether the pacing allows a new value of `slot`, and otherwise arms the timer for that.
    fn poll_send_time(&self, environment: &mut Environment, slot: &TagSlot) -> bool {
        let interval = environment.timing.get_hop_time(1).mul_f32(MIN_TAG_INTERVAL_HOPS);
        environment.poll_deadline(Timer::ValueRateLimit, self.value_release.max(slot.last_sent + interval))
    }

    /// Delays the next message by the airtime that `item` takes to `targets`, and returns that airtime.
    fn charge_airtime(&mut self, runtime: &mut Runtime, targets: &[NodeId], item: &Item) -> Duration {
        let Runtime { environment, transport, .. } = runtime;
        let byte_count = encode_value(&(item, targets)).len() + HEADER_BYTES;
        let airtime = environment.mesh.get_manifest().radio.get_airtime(byte_count as u32)
            * transport.count_first_hops(environment, targets);
        self.release = environment.now + (airtime * AIRTIME_DIVISOR).max(MIN_SEND_INTERVAL);
        self.value_release = self.value_release.max(self.release);
        airtime
    }

    /// Delays the next value until the budget has room for one like the latest. If the rounds leave none, it awaits
    /// the guaranteed share instead.
    fn update_value_release(&mut self, environment: &Environment) {
        let ((sent, airtime), radio) = (self.latest_value, &environment.mesh.get_manifest().radio);
        let room_time = environment.now
            + radio.compute_background_delay(
                airtime,
                environment.budget_refill_time,
                environment.admission_times.background_limit,
            );
        self.value_release =
            room_time.min(sent + radio.compute_background_share_time(airtime)).max(self.release);
    }

    fn answer_request(&mut self, runtime: &mut Runtime, incarnation: u64, request: &PubsubMessage) {
        let PubsubBody::LeaseRequest { reply_stamp, held_sequence } = request.body else { return };
        let Environment { now, node, .. } = runtime.environment;
        let start = reply_stamp.filter(|stamp| stamp.boot == incarnation).map(|stamp| Instant(stamp.time_us));
        let state = match start.filter(|start| (*start..*start + LEASE_DURATION).contains(&now)) {
            Some(start) => self.leases.grant_lease(request, start, held_sequence),
            None => SubscriptionState::Connecting,
        };
        let min_sequence = self.slots.get(&request.tag).map_or(self.sequence + 1, |slot| slot.sequence);
        let body = PubsubBody::LeaseReply {
            subscriber: request.author,
            request_stamp: request.stamp,
            state,
            min_sequence,
        };
        let item = sign_message(&runtime.environment, incarnation, node, &request.tag, body);
        self.charge_airtime(runtime, &[request.author], &item);
        runtime.send_reply(request.author, &item);
    }

    /// Signs the value of `tag` for the subscribers whose topic the transport is about to repeat, and sends it to
    /// the others that lack it. Those would starve if repetitions took every turn.
    fn send_value(&mut self, runtime: &mut Runtime, incarnation: u64, tag: &str) {
        let acknowledgment_interval_ms = self.get_acknowledgment_interval_ms();
        let (Some(slot), environment) = (self.slots.get_mut(tag), &runtime.environment) else { return };
        let (sequence, age_us) = (slot.sequence, environment.now.0.saturating_sub(slot.published.0));
        let body =
            PubsubBody::Value { sequence, age_us, acknowledgment_interval_ms, value: slot.value.clone() };
        let item = sign_message(environment, incarnation, environment.node, tag, body);
        (slot.last_sent, slot.item) = (environment.now, Some(item.clone()));
        let (mut targets, mut first_targets) = (Vec::new(), Vec::new());
        for index in 0..self.leases.entries.len() {
            let lease = &self.leases.entries[index];
            let is_repetition = is_overdue(runtime, lease);
            if lease.tag == tag && (is_repetition || lease.sent_sequence < sequence) {
                targets.push(lease.subscriber);
                first_targets.extend((!is_repetition).then_some(lease.subscriber));
                self.leases.expect_acknowledgment(index, sequence);
            }
        }
        let airtime = self.charge_airtime(runtime, &targets, &item).mul_f32(BUDGET_MARGIN);
        self.latest_value = (runtime.environment.now, airtime);
        runtime.send_item(Audience::Each, &first_targets, &item);
    }

    /// Returns the tag that has waited longest among those that have something to send, and arms the timer for the others.
    fn poll_due_tag(&self, runtime: &mut Runtime) -> Option<String> {
        let due = self.leases.entries.iter().filter_map(|lease| {
            let slot = self.slots.get(&lease.tag)?;
            let is_new =
                lease.sent_sequence < slot.sequence && self.poll_send_time(&mut runtime.environment, slot);
            let is_repeated = is_overdue(runtime, lease)
                && runtime.environment.poll_deadline(Timer::ValueRateLimit, self.value_release);
            (is_new || is_repeated).then_some((slot.last_sent, &lease.tag))
        });
        due.min().map(|(_, tag)| tag.clone())
    }

    /// Ends the expired leases, sends one message if the pacing allows it, and keeps the unacknowledged values published.
    pub(super) fn advance_leases(&mut self, runtime: &mut Runtime) {
        let (Some(incarnation), now) = (self.incarnation, runtime.environment.now) else { return };
        self.leases.entries.retain(|lease| {
            let slot = lease.topic.and_then(|topic| runtime.rpc.get_call(topic));
            slot.is_none_or(|slot| slot.get_timeout_count() + u32::from(slot.is_due(now)) < MAX_TIMEOUT_COUNT)
                && !runtime.environment.poll_deadline(Timer::LeaseExpiry, lease.start + LEASE_DURATION)
        });
        self.update_value_release(&runtime.environment);
        if self.release <= now {
            let tag = self.poll_due_tag(runtime);
            self.was_reply = !self.requests.is_empty() && (tag.is_none() || !self.was_reply);
            if self.was_reply {
                let request = self.requests.remove(0);
                self.answer_request(runtime, incarnation, &request);
            } else if let Some(tag) = tag {
                self.send_value(runtime, incarnation, &tag);
            }
        }
        if self.poll_due_tag(runtime).is_some() || !self.requests.is_empty() {
            runtime.environment.poll_deadline(Timer::PublisherRateLimit, self.release);
        }
        let response_time = Duration::from_millis(self.get_acknowledgment_interval_ms().into());
        for lease in &self.leases.entries {
            if let (Some(topic), Some(TagSlot { item: Some(item), last_sent, .. })) =
                (lease.topic, self.slots.get(&lease.tag))
            {
                let slot = runtime.rpc.publish_topic(topic, Digest::default(), || OutboundRequest {
                    policy: RetryPolicy { response_time, is_paced: true, ..RetryPolicy::LEASE },
                    ..OutboundRequest::new(Audience::Each, [lease.subscriber].into(), item.clone())
                });
                if *last_sent == now {
                    slot.supply_repetition(item);
                }
            }
        }
    }
}

fn is_overdue(runtime: &mut Runtime, lease: &Lease) -> bool {
    let slot = lease.topic.and_then(|topic| runtime.rpc.get_call(topic));
    slot.is_some_and(|slot| slot.is_due(runtime.environment.now))
}
