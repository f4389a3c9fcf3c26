//! What a layer publishes under a topic.

use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::time::Duration;
use crate::wire::{Item, Threshold};
use crate::{NodeId, Round, ZoneId};

/// The key of one of this device's publications. A newer value replaces the older one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    Record,
    Nonce,
    FetchOutcome,
    /// By the first nonce.
    Attestation([u8; 8]),
    Write(ZoneId),
    Read(ZoneId),
    /// By the id of the term.
    Handover(ZoneId, u64),
    Poll(ZoneId),
    Start,
    Probe(Option<ZoneId>),
    Replacement,
    Collect(ZoneId),
    Endorse,
    /// By the id of the committee.
    Fence(u64),
    Prepare,
    Commit,
    Advance(Round, ZoneId),
    /// By the index of the stage and by the basis. An undecided round can have several, which would replace each
    /// other's value in every pass.
    Reduce(Round, ZoneId, usize, Digest),
    FetchCommits(Round, ZoneId, usize, Digest),
    Conclude(Round, usize),
    Release(Round, ZoneId, Digest),
    /// By the index of the stage, and the publishing and receiving units.
    Iterate(usize, [u32; 2]),
    /// Of application pubsub, each by a serial number.
    LeaseRequest(u64),
    TagValue(u64),
}

impl Topic {
    /// Returns [`Publication::spare_count`] for a request whose signers must first be sent much data.
    pub fn get_spare_count(self) -> Option<usize> {
        match self {
            Self::Endorse | Self::Conclude(..) => Some(0),
            _ => None,
        }
    }
}

/// Who should get an item.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Audience {
    /// All recipients, which are near each other.
    Committee,
    /// All recipients, each on its own best path.
    Each,
    /// The first recipient that is reachable and answers.
    Any,
}

/// The value of a topic.
pub(crate) struct Publication {
    pub audience: Audience,
    pub recipients: Vec<NodeId>,
    /// Sent at once, except those that the topic's previous value had.
    pub items: Vec<Item>,
    /// What the recipients normally have already. It is sent only with a repetition.
    pub prerequisites: Vec<Item>,
    /// If set, the recipients' votes on the publication's id are collected until they meet it.
    pub threshold: Option<Threshold>,
    /// If set, only as many recipients are asked at first as the threshold needs, and this many more.
    pub spare_count: Option<usize>,
    /// How long a recipient may take to answer, apart from the way there and back.
    pub response_time: Duration,
}

impl Publication {
    pub fn new(audience: Audience, recipients: Vec<NodeId>, item: Item) -> Self {
        let items = Vec::from([item]);
        Self {
            audience,
            recipients,
            items,
            prerequisites: Vec::new(),
            threshold: None,
            spare_count: None,
            response_time: Duration::ZERO,
        }
    }
}
