//! Wires the publisher and the subscriber of one device to the transport and to each other.

use alloc::sync::Arc;

use super::publisher::Publisher;
use super::relay::RelayFilter;
use super::subscriber::Subscriber;
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::runtime::{Runtime, Verdict};
use crate::wire::{Item, PubsubBody, PubsubMessage, Stamp};
use crate::{Instant, NodeId, Version};

pub(crate) struct Pubsub {
    pub publisher: Publisher,
    pub subscriber: Subscriber,
    pub relay: RelayFilter,
    pub start_time: Instant,
}

/// Signs a message from this device, stamped with `boot` and the current time.
pub(super) fn sign_message(
    environment: &Environment,
    boot: u64,
    publisher: NodeId,
    tag: &str,
    body: PubsubBody,
) -> Item {
    let stamp = Stamp { boot, time_us: environment.now.0 };
    let message = PubsubMessage { author: environment.node, stamp, publisher, tag: tag.into(), body };
    Item::Pubsub(Arc::new(environment.sign_value(message)))
}

impl Pubsub {
    pub fn new(seed: &[u8; 32], start_time: Instant) -> Self {
        let subscriber = Subscriber::new(Digest::compute("subscriber boot", seed).to_short());
        Self { publisher: Publisher::default(), subscriber, relay: RelayFilter::default(), start_time }
    }

    /// Passes the value of `tag` to a subscription on this device, and returns its version if it has one yet.
    pub fn deliver_own_value(&mut self, environment: &mut Environment, tag: &str) -> Option<Version> {
        let sample = self.publisher.get_sample(tag)?;
        let version = sample.version;
        self.subscriber.deliver_sample(environment, &(environment.node, tag.into()), sample);
        Some(version)
    }

    /// Handles a verified message.
    pub fn handle_message(&mut self, runtime: &mut Runtime, message: &PubsubMessage) -> Verdict {
        if message.publisher != runtime.environment.node {
            return self.subscriber.handle_message(runtime, message);
        }
        self.publisher.handle_message(message);
        Verdict::Done
    }

    /// Sends what is due. `incarnation` is this device's, once it is known to exceed every earlier one.
    pub fn advance_state(&mut self, runtime: &mut Runtime, incarnation: Option<u64>) {
        if self.publisher.set_incarnation(incarnation) {
            for status in self.publisher.list_tags() {
                self.deliver_own_value(&mut runtime.environment, &status.tag);
            }
        }
        self.publisher.advance_leases(runtime);
        self.subscriber.advance_subscriptions(runtime);
    }
}
