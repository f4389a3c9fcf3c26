//! The agent's pubsub calls. They only store and set the timer, so their cost does not depend on the mesh.

use alloc::vec::Vec;

use super::Agent;
use crate::protocol::Protocol;
use crate::pubsub::{PubsubError, SubscriptionStatus, TagStatus, TagValue};
use crate::time::Duration;
use crate::{Instant, NodeId, Version};

impl Agent {
    /// Returns the time since the start, or `None` once a decided round holds this boot.
    pub fn get_unconfirmed_duration(&self, now: Instant) -> Option<Duration> {
        let Protocol { participant, pubsub, .. } = &self.protocol;
        participant.client.get_incarnation().is_none().then(|| now - pubsub.start_time)
    }

    /// Replaces the value of `tag`, and returns its version. Until the incarnation is confirmed, it returns `None` and
    /// holds the value back. Values are not stored on disk.
    pub fn publish_value(
        &mut self,
        now: Instant,
        tag: &str,
        value: TagValue,
    ) -> Result<Option<Version>, PubsubError> {
        let Protocol { runtime, pubsub, .. } = &mut self.protocol;
        runtime.environment.now = now;
        pubsub.publisher.insert_value(&mut runtime.environment, tag, value)?;
        Ok(pubsub.deliver_own_value(&mut runtime.environment, tag))
    }

    /// Stops publishing `tag`, and returns whether it had a value. Subscribers keep what they have.
    pub fn delete_tag(&mut self, tag: &str) -> bool {
        self.protocol.pubsub.publisher.remove_value(tag)
    }

    /// Subscribes, or extends the subscription by [`SUBSCRIPTION_TIMEOUT`](crate::pubsub::SUBSCRIPTION_TIMEOUT),
    /// and returns its status. Each later value is an [`Event::Delivery`](super::Event::Delivery).
    pub fn subscribe_to_tag(
        &mut self,
        now: Instant,
        publisher: NodeId,
        tag: &str,
    ) -> Result<SubscriptionStatus, PubsubError> {
        let (Protocol { runtime, pubsub, .. }, key) = (&mut self.protocol, (publisher, tag.into()));
        runtime.environment.now = now;
        pubsub.subscriber.extend_subscription(&mut runtime.environment, &key)?;
        if publisher == runtime.environment.node {
            pubsub.deliver_own_value(&mut runtime.environment, tag);
        }
        pubsub.subscriber.get_status(now, &key).ok_or(PubsubError::TooManySubscriptions)
    }

    /// Returns the tags that this device publishes.
    pub fn list_tags(&self) -> Vec<TagStatus> {
        self.protocol.pubsub.publisher.list_tags()
    }

    /// Returns the subscriptions of this device.
    pub fn list_subscriptions(&self, now: Instant) -> Vec<SubscriptionStatus> {
        self.protocol.pubsub.subscriber.list_statuses(now)
    }
}
