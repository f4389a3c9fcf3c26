//! The agent's pubsub calls. They only store and set the timer, so their cost does not depend on the mesh.

use alloc::vec::Vec;

use super::Agent;
use crate::pubsub::{PubsubError, SubscriptionStatus, TagStatus, TagValue};
use crate::time::Duration;
use crate::{Instant, NodeId, Version};

#[allow(unused_variables)]
impl Agent {
    /// Starts to back up this boot's incarnation at the neighbors, which takes about one round trip. Returns the
    /// time since that started, or `None` once it is done.
    pub fn prepare_publisher(&mut self, now: Instant) -> Option<Duration> {
        todo!()
    }

    /// Replaces the value of `tag`, and returns its version. Until [`Self::prepare_publisher`], which it calls,
    /// is done, it returns `None` and holds the value back. Values are not stored on disk.
    pub fn publish_value(
        &mut self,
        now: Instant,
        tag: &str,
        value: TagValue,
    ) -> Result<Option<Version>, PubsubError> {
        todo!()
    }

    /// Stops publishing `tag`, and returns whether it had a value. Subscribers keep what they have.
    pub fn delete_tag(&mut self, tag: &str) -> bool {
        todo!()
    }

    /// Subscribes, or extends the subscription by [`SUBSCRIPTION_TIMEOUT`](crate::pubsub::SUBSCRIPTION_TIMEOUT),
    /// and returns its status. Each later value is an [`Event::Delivery`](super::Event::Delivery).
    pub fn subscribe_to_tag(
        &mut self,
        now: Instant,
        publisher: NodeId,
        tag: &str,
    ) -> Result<SubscriptionStatus, PubsubError> {
        todo!()
    }

    /// Returns the tags that this device publishes.
    pub fn list_tags(&self) -> Vec<TagStatus> {
        Vec::new()
    }

    /// Returns the subscriptions of this device.
    pub fn list_subscriptions(&self, now: Instant) -> Vec<SubscriptionStatus> {
        Vec::new()
    }
}
