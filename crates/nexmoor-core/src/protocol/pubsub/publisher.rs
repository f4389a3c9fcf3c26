//! Holds one value for each tag, and sends it to the subscribers that lack it.
//!
//! Publishing only replaces the value. A message is signed when the pacing lets it go, and the tag that has
//! waited longest goes first, so the update rate decides neither the CPU time nor the airtime.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::string::String;
use alloc::vec::Vec;

use super::super::Environment;
use super::leases::{Lease, Leases, find_displaced_entry};
use super::subscription::Sample;
use super::{NEVER, sign_message};
use crate::crypto::encode_value;
use crate::manifest::{Obstacles, find_routes};
use crate::pubsub::{MAX_TAG_COUNT, MAX_VALUE_BYTES, PubsubError, TagStatus, TagValue};
use crate::time::Duration;
use crate::wire::{
    Boot, BootProof, Item, LeaseDecision, LeaseReply, LeaseRequest, Publication, PublicationReply,
    PubsubBody, PubsubMessage, Stamp,
};
use crate::{Instant, NodeId, Version};

/// A publisher uses one part in this many of its airtime.
const AIRTIME_DIVISOR: u32 = 3;
/// Bounds the signatures where the radio is fast.
const MIN_SEND_INTERVAL: Duration = Duration::from_millis(2);
/// Hop times between two values of one tag. More frames would pile up in a stalled radio, ahead of the newest.
const MIN_TAG_INTERVAL_HOPS: f32 = 1.25;
/// The bytes that the envelope and the link add to an item.
const HEADER_BYTES: usize = 35;
const MIN_ACKNOWLEDGMENT_INTERVAL_MS: usize = 1000;
/// Keeps the acknowledgments of all leases together below 20 a second.
const ACKNOWLEDGMENT_INTERVAL_MS_PER_LEASE: usize = 50;

struct Slot {
    value: TagValue,
    sequence: u64,
    published: Instant,
    last_sent: Instant,
}

/// A request that waits for the pacing, or for the catch-up.
struct QueuedRequest {
    subscriber: NodeId,
    tag: String,
    stamp: Stamp,
    reply_stamp: Option<Stamp>,
    held_sequence: u64,
    attempt: u8,
}

#[derive(Default)]
pub(super) struct Publisher {
    slots: BTreeMap<String, Slot>,
    /// The latest sequence number of any tag, so that a deleted tag resumes above its old versions.
    sequence: u64,
    leases: Leases,
    requests: VecDeque<QueuedRequest>,
    /// Replies and values alternate when both wait.
    was_reply: bool,
    /// The earliest time of the next message.
    release: Instant,
    /// When [`Self::send_due_messages`] may next have work.
    pub due: Instant,
}

impl Publisher {
    fn schedule_send(&mut self) {
        self.due = self.due.min(self.release);
    }

    pub fn insert_value(
        &mut self,
        published: Instant,
        tag: &str,
        value: TagValue,
    ) -> Result<(), PubsubError> {
        let held = self.slots.get(tag);
        if value.bytes.len() > MAX_VALUE_BYTES {
            return Err(PubsubError::ValueTooLarge);
        }
        if held.is_none() && self.slots.len() >= MAX_TAG_COUNT {
            return Err(PubsubError::TooManyTags);
        }
        let last_sent = held.map_or(Instant(0), |slot| slot.last_sent);
        self.sequence += 1;
        self.slots.insert(tag.into(), Slot { value, sequence: self.sequence, published, last_sent });
        if self.due > self.release && self.leases.entries.iter().any(|lease| lease.tag == tag) {
            self.schedule_send();
        }
        Ok(())
    }

    pub fn remove_value(&mut self, tag: &str) -> bool {
        self.slots.remove(tag).is_some()
    }

    pub fn get_sample(&self, boot: Boot, tag: &str) -> Option<Sample> {
        let slot = self.slots.get(tag)?;
        let version = Version { incarnation: boot.incarnation, sequence: slot.sequence };
        Some(Sample { version, published_us: slot.published.0.into(), value: slot.value.clone() })
    }

    /// Returns each tag with its value and the time of its publication.
    pub fn list_values(&self) -> impl Iterator<Item = (&String, &TagValue, Instant)> {
        self.slots.iter().map(|(tag, slot)| (tag, &slot.value, slot.published))
    }

    pub fn list_tags(&self, boot: Option<Boot>) -> Vec<TagStatus> {
        let get_status = |tag: &String| TagStatus {
            tag: tag.clone(),
            version: boot.and_then(|boot| self.get_sample(boot, tag)).map(|sample| sample.version),
            subscriber_count: self.leases.entries.iter().filter(|lease| lease.tag == *tag).count(),
        };
        self.slots.keys().map(get_status).collect()
    }

    /// Sends every value again, as a new incarnation gives each a new version.
    pub fn resend_values(&mut self) {
        self.leases.entries.iter_mut().for_each(|lease| lease.sent_sequence = 0);
        self.schedule_send();
    }

    /// Queues a request in place of an older one from the same boot of its subscriber.
    pub fn queue_request(&mut self, message: &PubsubMessage, request: &LeaseRequest, attempt: u8) {
        let PubsubMessage { author: subscriber, stamp, .. } = *message;
        let LeaseRequest { reply_stamp, held_sequence, .. } = *request;
        let new = QueuedRequest {
            subscriber,
            tag: message.tag.clone(),
            stamp,
            reply_stamp,
            held_sequence,
            attempt,
        };
        let older = self.requests.iter_mut().find(|queued| {
            (queued.subscriber, &queued.tag, queued.stamp.boot.nonce)
                == (subscriber, &new.tag, stamp.boot.nonce)
        });
        if let Some(older) = older {
            if older.stamp.time_us < stamp.time_us {
                *older = new;
            }
        } else if let Ok(index) =
            find_displaced_entry(self.requests.iter().map(|queued| queued.subscriber), subscriber)
        {
            index.and_then(|index| self.requests.remove(index));
            self.requests.push_back(new);
        }
        self.schedule_send();
    }

    pub fn handle_reply(&mut self, now: Instant, message: &PubsubMessage, reply: &PublicationReply) {
        self.leases.handle_reply(now, message.author, &message.tag, reply);
    }

    fn get_acknowledgment_interval(&self) -> Duration {
        let interval_ms = self.leases.entries.len() * ACKNOWLEDGMENT_INTERVAL_MS_PER_LEASE;
        Duration::from_millis(interval_ms.max(MIN_ACKNOWLEDGMENT_INTERVAL_MS) as u64)
    }

    /// Returns when `lease` next needs a message.
    fn get_send_time(&self, environment: &Environment, lease: &Lease) -> Instant {
        match self.slots.get(&lease.tag) {
            Some(slot) if slot.sequence > lease.sent_sequence => {
                slot.last_sent + environment.timing.get_idle_hop_time().mul_f32(MIN_TAG_INTERVAL_HOPS)
            }
            Some(_) => lease.get_repair_time(environment, self.get_acknowledgment_interval()),
            None => NEVER,
        }
    }

    /// Sends one message if one is due and the pacing allows it.
    pub fn send_due_messages(&mut self, environment: &mut Environment, proof: &BootProof) {
        let (now, interval) = (environment.now, self.get_acknowledgment_interval());
        if self.due > now {
            return;
        }
        self.leases.entries.retain(|lease| {
            Lease::compute_expiry(lease.start) > now
                && !(lease.is_abandoned() && lease.get_repair_time(environment, interval) <= now)
        });
        if self.release <= now {
            let due_leases =
                self.leases.entries.iter().filter(|lease| self.get_send_time(environment, lease) <= now);
            let tag = due_leases
                .min_by_key(|lease| self.slots.get(&lease.tag).map(|slot| slot.last_sent))
                .map(|lease| lease.tag.clone());
            let request = self.requests.pop_front_if(|_| tag.is_none() || !self.was_reply);
            self.was_reply = request.is_some();
            match (request, tag) {
                (Some(request), _) => self.answer_request(environment, proof, &request),
                (None, Some(tag)) => self.send_value(environment, proof.boot, &tag),
                (None, None) => {}
            }
        }
        let get_time = |lease| self.get_send_time(environment, lease).min(Lease::compute_expiry(lease.start));
        let times = self.leases.entries.iter().map(get_time).chain(self.requests.front().map(|_| now));
        self.due = times.min().unwrap_or(NEVER).max(self.release);
    }

    fn decide_request(
        &mut self,
        environment: &Environment,
        boot: Boot,
        request: &QueuedRequest,
    ) -> LeaseDecision {
        let now = environment.now;
        let start =
            request.reply_stamp.filter(|stamp| stamp.boot == boot).map(|stamp| Instant(stamp.time_us));
        let Some(start) = start.filter(|start| *start <= now && Lease::compute_expiry(*start) > now) else {
            return LeaseDecision::Offered;
        };
        let obstacles = Obstacles { nodes: &environment.avoided, links: &[] };
        let route = find_routes(&environment.mesh, environment.node, &[request.subscriber], obstacles).pop();
        let Some((_, route)) = route else { return LeaseDecision::Refused };
        let Ok(lease) = self.leases.admit_subscriber(request.subscriber, &request.tag, route) else {
            return LeaseDecision::Refused;
        };
        if start > lease.start {
            (lease.start, lease.renewed, lease.route) = (start, now, route);
            // A subscriber that holds nothing has restarted, or has just confirmed a new incarnation.
            if lease.waiting_since.is_none() || request.held_sequence == 0 {
                lease.sent_sequence = request.held_sequence;
            }
            if lease.waiting_since.is_none() {
                // The path that needed this attempt for the request probably needs it for the values.
                lease.resume_attempt(request.attempt);
            }
        }
        LeaseDecision::Granted
    }

    fn answer_request(&mut self, environment: &mut Environment, proof: &BootProof, request: &QueuedRequest) {
        let has_proof = request.reply_stamp.is_some_and(|stamp| stamp.boot == proof.boot);
        let reply = LeaseReply {
            subscriber: request.subscriber,
            request_stamp: request.stamp,
            decision: self.decide_request(environment, proof.boot, request),
            min_sequence: self.slots.get(&request.tag).map_or(self.sequence + 1, |slot| slot.sequence),
            boot_signature: (!has_proof).then_some(proof.signature),
        };
        let item = sign_message(
            environment,
            proof.boot,
            environment.node,
            &request.tag,
            PubsubBody::LeaseReply(reply),
        );
        self.send_item(environment, &[request.subscriber], 1, &item, request.attempt);
    }

    /// Sends the value of `tag` to the subscribers that are overdue, or else to those that were not sent it.
    fn send_value(&mut self, environment: &mut Environment, boot: Boot, tag: &str) {
        let (now, interval) = (environment.now, self.get_acknowledgment_interval());
        let Some(slot) = self.slots.get_mut(tag) else { return };
        let is_overdue =
            |lease: &Lease| lease.tag == tag && lease.get_repair_time(environment, interval) <= now;
        let attempt = self
            .leases
            .entries
            .iter()
            .filter(|lease| is_overdue(lease))
            .map(|lease| lease.next_attempt)
            .max();
        let (mut targets, mut first_hops) = (Vec::new(), BTreeSet::new());
        for lease in &mut self.leases.entries {
            let is_unsent = lease.tag == tag && lease.sent_sequence < slot.sequence;
            if if attempt.is_some() { is_overdue(lease) } else { is_unsent } {
                lease.record_send(now, slot.sequence, attempt.is_some());
                targets.push(lease.subscriber);
                first_hops.insert(lease.route.first_hop);
            }
        }
        slot.last_sent = now;
        let publication = Publication {
            sequence: slot.sequence,
            age_us: now.0.saturating_sub(slot.published.0),
            acknowledgment_interval_ms: u16::try_from(interval.as_millis()).unwrap_or(u16::MAX),
            value: slot.value.clone(),
        };
        let item =
            sign_message(environment, boot, environment.node, tag, PubsubBody::Publication(publication));
        targets.sort_unstable();
        self.send_item(environment, &targets, first_hops.len(), &item, attempt.unwrap_or(0));
    }

    /// Routes `item`, and delays the next message by the airtime of `copy_count` copies.
    fn send_item(
        &mut self,
        environment: &mut Environment,
        targets: &[NodeId],
        copy_count: usize,
        item: &Item,
        attempt: u8,
    ) {
        let byte_count = encode_value(&(item, targets)).len() + HEADER_BYTES;
        let airtime = environment.mesh.get_manifest().radio.get_airtime(byte_count as u32);
        self.release =
            environment.now + (airtime * copy_count as u32 * AIRTIME_DIVISOR).max(MIN_SEND_INTERVAL);
        environment.route_or_flood_item(targets, None, item, attempt);
    }
}
