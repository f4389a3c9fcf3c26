//! Plain pubsub for applications: its limits, values and errors. `docs/reference/pubsub.md` is its manual.
//!
//! Each (publisher, tag) has one slot, and the versions that a device delivers from it never decrease.

mod layer;
mod leases;
mod publisher;
mod relay;
mod subscriber;

use alloc::string::String;
use alloc::sync::Arc;

use serde::{Deserialize, Serialize};

pub(crate) use self::layer::Pubsub;
pub(crate) use self::relay::is_forged;
use crate::time::Duration;
use crate::{NodeId, Version};

/// The most tags that one device publishes, and the most that one device subscribes to at one publisher.
pub const MAX_TAG_COUNT: usize = 64;
/// The longest tag.
pub const MAX_TAG_BYTES: usize = 64;
/// The largest value.
pub const MAX_VALUE_BYTES: usize = 4096;
/// The most subscriptions of one device.
pub const MAX_SUBSCRIPTION_COUNT: usize = 256;
/// The most (subscriber, tag) pairs that one publisher serves. They are shared fairly among the subscribers.
pub const MAX_LEASE_COUNT: usize = 256;
/// How long a subscription outlives the latest call of [`Agent::subscribe_to_tag`](crate::Agent::subscribe_to_tag).
pub const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(30);

/// A published value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagValue {
    /// Whether the publisher declares `bytes` to be JSON text. The mesh does not check that.
    pub is_json: bool,
    /// The content.
    pub bytes: Arc<[u8]>,
}

/// A value that has reached a subscriber.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// The device that signed it.
    pub publisher: NodeId,
    /// The tag.
    pub tag: String,
    /// The version.
    pub version: Version,
    /// An upper bound on the time since it was published, which needs no synchronized clocks.
    pub age: Duration,
    /// The value.
    pub value: TagValue,
}

/// What the publisher last said to a subscription.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SubscriptionState {
    /// It has not granted a lease yet, or has not answered the latest renewal.
    #[default]
    Connecting,
    /// It has granted a lease.
    Active,
    /// It already serves [`MAX_LEASE_COUNT`] subscriptions. The agent keeps asking.
    Refused,
}

/// One subscription of this device.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SubscriptionStatus {
    /// The publisher.
    pub publisher: NodeId,
    /// The tag.
    pub tag: String,
    /// The state.
    pub state: SubscriptionState,
    /// The newest delivered value.
    pub newest: Option<Delivery>,
}

/// One tag that this device publishes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TagStatus {
    /// The tag.
    pub tag: String,
    /// The version of its value, or `None` while the agent is catching up.
    pub version: Option<Version>,
    /// The number of other devices that hold a lease on it.
    pub subscriber_count: usize,
}

/// Why a call was refused. It changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum PubsubError {
    #[error(
        "a tag must have 1 to {MAX_TAG_BYTES} ASCII letters, digits or characters of `_-.:`, and start with a \
         letter or digit"
    )]
    InvalidTag,
    #[error("the value exceeds the limit of {MAX_VALUE_BYTES} bytes")]
    ValueTooLarge,
    #[error("the device already publishes {MAX_TAG_COUNT} tags, which is the limit; delete one first")]
    TooManyTags,
    #[error(
        "the device may have {MAX_SUBSCRIPTION_COUNT} subscriptions, and {MAX_TAG_COUNT} to one publisher; one \
         ends {SUBSCRIPTION_TIMEOUT:?} after its last read"
    )]
    TooManySubscriptions,
    #[error("the manifest has no device with index {}", .0.0)]
    UnknownPublisher(NodeId),
}

/// Checks that `tag` is short, and safe in a URL path and a terminal.
pub fn validate_tag(tag: &str) -> Result<(), PubsubError> {
    let is_valid = tag.len() <= MAX_TAG_BYTES
        && tag.starts_with(|first: char| first.is_ascii_alphanumeric())
        && tag.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-.:".contains(&byte));
    is_valid.then_some(()).ok_or(PubsubError::InvalidTag)
}
