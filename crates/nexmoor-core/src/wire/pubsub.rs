//! The messages of application pubsub. They belong to no round.
//!
//! Each is signed by its author and carries a [`Stamp`]. A response echoes the stamp that it answers, so a replayed
//! message proves nothing about the present.

use alloc::string::String;

use serde::{Deserialize, Serialize};

use super::Signable;
use crate::NodeId;
use crate::pubsub::{SubscriptionState, TagValue};

/// A reading of one device's monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    /// Identifies the clock: a publisher's confirmed incarnation, or a number that a subscriber draws at each start.
    pub boot: u64,
    /// The reading.
    pub time_us: u64,
}

/// The kinds of pubsub message.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum PubsubBody {
    /// Asks for a lease that runs from `reply_stamp`, so that a replay cannot extend it. `held_sequence` is what the
    /// subscriber holds from that incarnation, or zero.
    LeaseRequest { reply_stamp: Option<Stamp>, held_sequence: u64 },
    /// `state` is `Connecting` if the request had no recent `reply_stamp`. No value below `min_sequence` is current.
    LeaseReply { subscriber: NodeId, request_stamp: Stamp, state: SubscriptionState, min_sequence: u64 },
    /// The tag's current value, which was published `age_us` before the message's stamp.
    Value { sequence: u64, age_us: u64, acknowledgment_interval_ms: u16, value: TagValue },
    /// `held_sequence` is `None` if the author has no subscription.
    Acknowledgment { value_stamp: Stamp, held_sequence: Option<u64> },
}

/// One message about a (publisher, tag).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PubsubMessage {
    /// The signer: the publisher or a subscriber.
    pub author: NodeId,
    /// When the author signed it.
    pub stamp: Stamp,
    /// The publisher.
    pub publisher: NodeId,
    /// The tag.
    pub tag: String,
    /// The content.
    pub body: PubsubBody,
}

impl Signable for PubsubMessage {
    const DOMAIN: &'static str = "pubsub";

    fn get_signer(&self) -> NodeId {
        self.author
    }
}

impl PubsubMessage {
    /// Returns a key that is equal for this message and a later one that makes it obsolete for the same targets.
    pub(crate) fn get_slot_key(&self) -> impl Serialize {
        let lease_holder = match self.body {
            PubsubBody::LeaseRequest { .. } => Some(self.author),
            PubsubBody::LeaseReply { subscriber, .. } => Some(subscriber),
            PubsubBody::Value { .. } | PubsubBody::Acknowledgment { .. } => None,
        };
        (self.author, self.publisher, &self.tag, lease_holder)
    }
}
