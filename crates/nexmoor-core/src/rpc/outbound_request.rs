//! What a layer publishes under a topic.

use alloc::vec::Vec;

use super::RetryPolicy;
use crate::crypto::Digest;
use crate::transport::Audience;
use crate::wire::{Item, Task, Threshold};
use crate::{NodeId, ZoneId};

/// Whom a probe goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ProbeTarget {
    /// The proposers before this one.
    EarlierProposers,
    /// The members of a region's first site before this one.
    EarlierMembers(ZoneId),
    /// The leader of a region, from a later site that cannot serve a fetch.
    FirstSite(ZoneId),
    /// The members that the next round needs, so that its routes are known before it starts.
    Routes(Option<ZoneId>),
    /// The root's first signers, from the member that is to send them this region's summary.
    Root(ZoneId),
    /// The members that the full poll has missed.
    AbsentMembers,
    /// The devices that this other root member has not heard.
    Suspects(NodeId),
    /// The council, while too few of its members are reachable.
    Council,
    /// A random sample of the present devices, before a round without a full poll.
    Sample,
}

/// The key of one of this device's publications. A newer value replaces the older one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    Record,
    Clock,
    SignTime,
    TimeProof,
    ReadDisk(NodeId),
    FetchOutcome,
    ShardFetch(ZoneId),
    /// By the hash of what is fetched.
    Fetch(Digest),
    /// Of a table for which no round waits: by its digest, and by whether only one member of this device's site is asked.
    SpareFetch(Digest, bool),
    Probe(ProbeTarget),
    Collect(ZoneId),
    Poll(ZoneId),
    Takeover(ZoneId),
    SignBatch(ZoneId),
    Batch(ZoneId),
    Offer(ZoneId),
    /// By its digest, and by whether it needs a confirmation.
    ShardBatch(Digest, bool),
    Summarize(ZoneId),
    SignSummary(ZoneId),
    Summary(ZoneId),
    Suspects,
    LinkSurvey,
    /// By the position of the council in the proof.
    Countersign(usize),
    Endorse,
    Ballot,
    /// Of the log migration: by the recipient, by the region and the index of the site, and by the plan.
    Report(NodeId),
    Derive(ZoneId, usize),
    SignDerivation(Digest),
    /// By the input snapshot, and by whether the region's first site is asked first.
    Advance(Digest, ZoneId, Task, bool),
    /// By the phase.
    Reduce(Digest, ZoneId),
    /// By the phase, and the region or the shard whose commits are fetched.
    FetchCommits(Digest, ZoneId),
    Conclude(Digest),
    /// By the input snapshot.
    Release(Digest, ZoneId),
    /// By whether the round is binding, the index of the stage, and the publishing and receiving units.
    Iterate(bool, usize, [u32; 2]),
    /// Of application pubsub, each by a serial number.
    LeaseRequest(u64),
    TagValue(u64),
    /// Of delivery reports, each by the index of the copy.
    OwnReports(usize),
    HeldReports(usize),
    BatchedReports(usize),
    /// From a device to its collector.
    CollectedReports,
    /// From a device to a neighbor.
    StandbyCopy,
}

/// The value of a topic.
pub(crate) struct OutboundRequest {
    pub audience: Audience,
    pub recipients: Vec<NodeId>,
    /// Sent once to each recipient, even across the topic's values. One that lacks some later fetches them.
    pub data: Vec<Item>,
    /// Sent after `data`, and repeated until it is answered.
    pub request: Item,
    /// If set, the recipients' votes on the publication's id are collected until they meet it.
    pub threshold: Option<Threshold>,
    /// Whether the first signers vote unasked, so that they get `request` only after the hedge delay.
    pub is_eager: bool,
    /// The committees of an anycast's recipients. The first copy of `data`, or of a request without any, also goes to the
    /// recipient's first signers.
    pub signers: Vec<Threshold>,
    pub policy: RetryPolicy,
}

impl OutboundRequest {
    pub fn new(audience: Audience, recipients: Vec<NodeId>, request: Item) -> Self {
        Self {
            audience,
            recipients,
            data: Vec::new(),
            request,
            threshold: None,
            is_eager: false,
            signers: Vec::new(),
            policy: RetryPolicy::DEFAULT,
        }
    }
}
