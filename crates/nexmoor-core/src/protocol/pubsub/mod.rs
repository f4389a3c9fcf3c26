//! Application pubsub: wires the publisher, the subscriber and the relay to the protocol.
//!
//! It shares only routing and the radio with the rounds, at the lowest priority. See `journal/pubsub.md`.

mod boots;
mod leases;
mod publisher;
mod relay;
mod subscriber;
mod subscription;

use alloc::sync::Arc;
use alloc::vec::Vec;

use self::boots::Announcement;
use self::publisher::Publisher;
use self::relay::RelayFilter;
use self::subscriber::Subscriber;
use super::{Environment, Protocol};
use crate::crypto::Digest;
use crate::pubsub::{PubsubError, SubscriptionStatus, TagStatus, TagValue, validate_tag};
use crate::time::Duration;
use crate::wire::{Boot, Item, PubsubBody, PubsubMessage, Stamp};
use crate::{Instant, NodeId, Version};

const NEVER: Instant = Instant::NEVER;
/// After an attempt has got through, the next exchange starts at the same one, or at this one if that is lower.
const MAX_RESUMED_ATTEMPT: u8 = 4;

pub(super) struct Pubsub {
    nonce: [u8; 8],
    /// When this device first had a value or a request in this boot.
    first_use: Option<Instant>,
    announcement: Option<Announcement>,
    publisher: Publisher,
    subscriber: Subscriber,
    relay: RelayFilter,
}

impl Pubsub {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self {
            nonce: Digest::compute("pubsub nonce", seed).to_prefix(),
            first_use: None,
            announcement: None,
            publisher: Publisher::default(),
            subscriber: Subscriber::default(),
            relay: RelayFilter::default(),
        }
    }
}

/// Signs a message from this device, stamped with the current time.
fn sign_message(
    environment: &Environment,
    boot: Boot,
    publisher: NodeId,
    tag: &str,
    body: PubsubBody,
) -> Item {
    let stamp = Stamp { boot, time_us: environment.now.0 };
    let message = PubsubMessage { author: environment.node, stamp, publisher, tag: tag.into(), body };
    Item::Pubsub(Arc::new(environment.sign(message)))
}

impl Protocol {
    pub fn prepare_publisher(&mut self) -> Option<Duration> {
        let now = self.environment.now;
        if self.pubsub.first_use.is_none() {
            self.environment.next_timeout = now;
        }
        let first_use = *self.pubsub.first_use.get_or_insert(now);
        self.get_usable_boot().is_none().then(|| now - first_use)
    }

    pub fn publish_value(&mut self, tag: &str, value: TagValue) -> Result<Option<Version>, PubsubError> {
        validate_tag(tag)?;
        self.pubsub.publisher.insert_value(self.environment.now, tag, value)?;
        self.prepare_publisher();
        self.schedule_pubsub();
        Ok(self.deliver_own_value(tag))
    }

    pub fn delete_tag(&mut self, tag: &str) -> bool {
        self.pubsub.publisher.remove_value(tag)
    }

    pub fn subscribe_to_tag(
        &mut self,
        publisher: NodeId,
        tag: &str,
    ) -> Result<SubscriptionStatus, PubsubError> {
        validate_tag(tag)?;
        if !self.environment.mesh.has_node(publisher) {
            return Err(PubsubError::UnknownPublisher(publisher));
        }
        let proof = self.get_boot_proof(publisher).cloned();
        self.pubsub.subscriber.extend_subscription(&self.environment, publisher, tag, proof)?;
        self.schedule_pubsub();
        if publisher == self.environment.node {
            self.deliver_own_value(tag);
        }
        let status = self.pubsub.subscriber.get_status(self.environment.now, publisher, tag);
        status.ok_or(PubsubError::TooManySubscriptions)
    }

    /// Publishes the values of the previous manifest's agent again. They keep their age.
    pub fn inherit_values(&mut self, predecessor: &Self) {
        for (tag, value, published) in predecessor.pubsub.publisher.list_values() {
            // The predecessor accepted the value under the same limits.
            let _ = self.pubsub.publisher.insert_value(published, tag, value.clone());
            self.prepare_publisher();
            self.schedule_pubsub();
        }
    }

    pub fn list_tags(&self) -> Vec<TagStatus> {
        self.pubsub.publisher.list_tags(self.get_usable_boot())
    }

    pub fn list_subscriptions(&self, now: Instant) -> Vec<SubscriptionStatus> {
        self.pubsub.subscriber.list_statuses(now)
    }

    /// Passes the value of `tag` to a subscription on this device, and returns its version if it has one yet.
    fn deliver_own_value(&mut self, tag: &str) -> Option<Version> {
        let sample = self.pubsub.publisher.get_sample(self.get_usable_boot()?, tag)?;
        let version = sample.version;
        self.pubsub.subscriber.deliver_own_sample(&mut self.environment, tag, sample);
        Some(version)
    }

    fn schedule_pubsub(&mut self) {
        let publisher_due = self.get_usable_boot().map_or(NEVER, |_| self.pubsub.publisher.due);
        let due = publisher_due.min(self.pubsub.subscriber.due);
        self.environment.next_timeout = self.environment.next_timeout.min(due);
    }

    pub(super) fn advance_pubsub(&mut self) {
        if self.pubsub.first_use.is_some() && self.advance_announcement() {
            self.pubsub.publisher.resend_values();
            for status in self.list_tags() {
                self.deliver_own_value(&status.tag);
            }
        }
        if let Some(announcement) = self.get_usable_boot().and(self.pubsub.announcement.as_ref()) {
            self.pubsub.publisher.send_due_messages(&mut self.environment, &announcement.proof);
        }
        let boot = self.get_boot();
        self.pubsub.subscriber.send_due_messages(&mut self.environment, boot);
        self.schedule_pubsub();
    }

    /// Handles a verified message that has this device as a target.
    fn handle_pubsub_message(&mut self, message: &PubsubMessage, attempt: u8) {
        let (boot, is_publisher) = (self.get_boot(), message.publisher == self.environment.node);
        let Pubsub { publisher, subscriber, .. } = &mut self.pubsub;
        match (&message.body, is_publisher) {
            (PubsubBody::LeaseRequest(request), true) => {
                publisher.queue_request(message, request, attempt);
                self.prepare_publisher();
                request.proof.iter().for_each(|proof| self.recover_incarnation(proof));
            }
            (PubsubBody::PublicationReply(reply), true) if reply.publication_stamp.boot == boot => {
                publisher.handle_reply(self.environment.now, message, reply);
            }
            (PubsubBody::LeaseReply(reply), false)
                if reply.subscriber == self.environment.node
                    && reply.request_stamp.boot.nonce == boot.nonce =>
            {
                if let Some(proof) = subscriber.handle_lease_reply(&self.environment, message, reply) {
                    self.keep_boot_proof(message.publisher, proof);
                }
            }
            (PubsubBody::Publication(publication), false) => {
                subscriber.handle_publication(&mut self.environment, boot, message, publication, attempt);
            }
            _ => {}
        }
    }
}
