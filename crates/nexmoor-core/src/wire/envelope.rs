//! Items that cross several hops, and the header that routes them.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::pubsub::{PubsubMessage, verify_pubsub_message};
use super::record::are_parameters_valid;
use super::{Certified, ParameterOffer, Record, Signable, Signed, SignedAggregate, SignedDetail, Vote};
use crate::crypto::{Digest, Verifier};
use crate::stage::Payload;
use crate::{Mesh, NodeId, Round, Version, ZoneId};

/// A unit's value in an iteration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Value {
    /// The round.
    pub round: Round,
    /// The prefix of the stage's first query, which separates stages and the censuses that they rest on.
    pub stream: [u8; 4],
    /// The device or zone.
    pub unit: u32,
    /// The unit's host.
    pub publisher: NodeId,
    /// The version.
    pub version: Version,
    /// Present if the unit is a zone, whose values are routed.
    pub address: Option<ValueAddress>,
    /// The value.
    pub payload: Payload,
}

/// The unit that a routed value is for, and the proof of freshness that a restarted host needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueAddress {
    /// The receiving unit.
    pub recipient: u32,
    /// The publisher's boot nonce, if it uses only values that echo it.
    pub challenge: Option<[u8; 4]>,
    /// The recipient's latest challenge.
    pub echo: Option<[u8; 4]>,
}

impl Signable for Value {
    const DOMAIN: &'static str = "value";

    fn get_signer(&self) -> NodeId {
        self.publisher
    }
}

/// The value of one unit that a sweep checks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    /// The round.
    pub round: Round,
    /// The sweep.
    pub query: Digest,
    /// The zone that reduces it.
    pub zone: ZoneId,
    /// The unit's host.
    pub host: NodeId,
    /// The value.
    pub payload: Payload,
}

impl Signable for Commit {
    const DOMAIN: &'static str = "commit";

    fn get_signer(&self) -> NodeId {
        self.host
    }
}

/// A witness's statement that it holds an item, in reply to a repeated delivery.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Acknowledgment {
    /// The round.
    pub round: Round,
    /// The prefix of [`Item::get_identity`].
    pub item: [u8; 8],
    /// The witness.
    pub signer: NodeId,
}

impl Signable for Acknowledgment {
    const DOMAIN: &'static str = "acknowledgment";

    fn get_signer(&self) -> NodeId {
        self.signer
    }
}

/// Explores the route from a zone's site to its parent's. Its envelope collects the failed links.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    /// The round that is about to start.
    pub round: Round,
    /// The zone.
    pub zone: ZoneId,
    /// One of the zone's witnesses.
    pub signer: NodeId,
}

impl Signable for Probe {
    const DOMAIN: &'static str = "probe";

    fn get_signer(&self) -> NodeId {
        self.signer
    }
}

/// A request for a detail that a certified root refers to, or for the requester's own record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fetch {
    /// The round.
    pub round: Round,
    /// The detail's digest, or [`Self::OWN_RECORD`].
    pub detail: Digest,
    /// The key of a cell result that would serve in place of the detail.
    pub cell_result: Option<Digest>,
    /// The device to reply to.
    pub requester: NodeId,
}

impl Signable for Fetch {
    const DOMAIN: &'static str = "fetch";

    fn get_signer(&self) -> NodeId {
        self.requester
    }
}

impl Fetch {
    /// Asks for the record that an earlier boot of the requester signed.
    pub const OWN_RECORD: Digest = Digest([0; 20]);
}

/// The content of an envelope.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    /// A record. One that is signed but invalid is relayed too, as evidence.
    Record(Arc<Signed<Record>>),
    /// A certified aggregate.
    Aggregate(Arc<SignedAggregate>),
    /// A vote, for the other witnesses.
    Vote(Arc<Vote>),
    /// A commit.
    Commit(Arc<Signed<Commit>>),
    /// A zone's value, for the host of a peer.
    Value(Arc<Signed<Value>>),
    /// A zone's detail.
    Detail(Arc<SignedDetail>),
    /// A request for a detail.
    Fetch(Arc<Signed<Fetch>>),
    /// A witness's acknowledgment.
    Acknowledgment(Arc<Signed<Acknowledgment>>),
    /// A probe of a route, on its way out or back.
    Probe(Arc<Signed<Probe>>),
    /// A message of application pubsub.
    Pubsub(Arc<Signed<PubsubMessage>>),
    /// Parameters for the targets to store and acknowledge.
    ParameterOffer(Arc<Signed<ParameterOffer>>),
}

impl Item {
    /// Returns the item's round, if it belongs to one.
    pub fn get_round(&self) -> Option<Round> {
        Some(match self {
            Self::Record(record) => record.content.round,
            Self::Aggregate(signed) => signed.aggregate.header.round,
            Self::Vote(vote) => vote.header.round,
            Self::Commit(commit) => commit.content.round,
            Self::Value(value) => value.content.round,
            Self::Detail(detail) => detail.header.round,
            Self::Fetch(fetch) => fetch.content.round,
            Self::Acknowledgment(acknowledgment) => acknowledgment.content.round,
            Self::Probe(probe) => probe.content.round,
            Self::ParameterOffer(offer) => offer.content.round,
            Self::Pubsub(_) => return None,
        })
    }

    /// Returns the zone whose witnesses reduce this item, which must be verified.
    pub(crate) fn get_reducing_zone(&self, mesh: &Mesh) -> Option<ZoneId> {
        match self {
            Self::Record(record) => Some(mesh.get_cell(record.content.node)),
            Self::Commit(commit) => Some(commit.content.zone),
            Self::Aggregate(signed) => mesh.get_parent(signed.aggregate.header.zone),
            Self::Vote(vote) => Some(vote.header.zone),
            _ => None,
        }
    }

    /// Returns a hash that is equal for copies with different certificates.
    pub fn get_identity(&self) -> Digest {
        match self {
            Self::Aggregate(signed) => Digest::compute("aggregate identity", &signed.aggregate),
            Self::Detail(signed) => Digest::compute("detail identity", &(signed.header, &signed.details)),
            _ => Digest::compute("item identity", self),
        }
    }

    /// Returns whether an honest device could have relayed the item.
    pub fn verify(&self, mesh: &Mesh, verifier: &dyn Verifier) -> bool {
        match self {
            Self::Record(record) => record.verify(mesh, verifier),
            Self::Aggregate(signed) => Certified::verify(mesh, verifier, signed).is_some(),
            Self::Vote(vote) => vote.verify(mesh, verifier),
            Self::Commit(commit) => {
                let Commit { zone, payload, .. } = &commit.content;
                mesh.has_zone(*zone) && payload.is_valid() && commit.verify(mesh, verifier)
            }
            Self::Value(value) => value.content.payload.is_valid() && value.verify(mesh, verifier),
            Self::Detail(detail) => detail.verify(mesh, verifier),
            Self::Fetch(fetch) => fetch.verify(mesh, verifier),
            Self::Acknowledgment(acknowledgment) => acknowledgment.verify(mesh, verifier),
            Self::Probe(probe) => {
                let Probe { zone, signer, .. } = probe.content;
                mesh.has_zone(zone)
                    && mesh.get_zone(zone).site.contains(&signer)
                    && probe.verify(mesh, verifier)
            }
            Self::ParameterOffer(offer) => {
                offer.verify(mesh, verifier)
                    && are_parameters_valid(mesh, verifier, &offer.content.parameters)
            }
            Self::Pubsub(signed) => verify_pubsub_message(signed, mesh, verifier),
        }
    }
}

/// The site that is asked to process an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destination {
    /// The zone whose planned witnesses these are, or a spare site's id, which is no zone's.
    pub site: ZoneId,
    /// Whether they reduce every zone up to the root, rather than up to their own.
    pub is_root_substitute: bool,
}

impl Destination {
    /// Returns the planned site of `zone`.
    pub fn from_zone(zone: ZoneId) -> Self {
        Self { site: zone, is_root_substitute: false }
    }
}

/// An envelope's part in checking that relays forward.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditMark {
    /// Whether the sender audits the receiver, which must name it as `auditor` on the next hop.
    pub is_requested: bool,
    /// The device that audits the sender, and expects the receiver's acknowledgment.
    pub auditor: Option<NodeId>,
}

/// An item with its routing state. The state is not signed: a relay that falsifies it can do no more than one
/// that drops the item.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    /// The devices that this copy has yet to reach.
    pub targets: Vec<NodeId>,
    /// The directed links that relays found unusable.
    pub failed_links: Vec<[NodeId; 2]>,
    /// The hops that this copy may still take.
    pub hop_budget: u16,
    /// How many times the sender has sent the item before.
    pub attempt: u8,
    /// Whether relays use every link that can reach a target within the budget, not just the best.
    pub is_flooded: bool,
    /// The site that the targets belong to, if they are addressed as witnesses.
    pub destination: Option<Destination>,
    /// The audits of this hop, if any.
    pub audit: Option<AuditMark>,
    /// The item.
    pub item: Item,
}

impl Envelope {
    /// The largest number of targets.
    pub const MAX_TARGET_COUNT: usize = 100;
    /// The largest number of failed links.
    pub const MAX_FAILED_LINK_COUNT: usize = 12;

    /// Returns whether the routing state is within limits and names only devices and zones of `mesh`.
    pub fn is_well_formed(&self, mesh: &Mesh) -> bool {
        self.targets.len() <= Self::MAX_TARGET_COUNT
            && self.failed_links.len() <= Self::MAX_FAILED_LINK_COUNT
            && self.targets.iter().chain(self.failed_links.as_flattened()).all(|node| mesh.has_node(*node))
            && self.audit.and_then(|mark| mark.auditor).is_none_or(|auditor| mesh.has_node(auditor))
            && self.destination.is_none_or(|destination| mesh.has_site(destination.site))
    }

    /// Returns a hash that is equal for this envelope and one that makes it obsolete.
    pub(crate) fn get_slot(&self) -> Digest {
        let source = match &self.item {
            Item::Aggregate(signed) => Digest::compute("aggregate slot", &signed.aggregate.header),
            Item::Vote(vote) => Digest::compute("vote slot", &(vote.header, vote.signer)),
            Item::Value(value) => {
                let Value { stream, unit, publisher, address, .. } = &value.content;
                Digest::compute(
                    "value slot",
                    &(stream, unit, publisher, address.map(|address| address.recipient)),
                )
            }
            Item::Pubsub(signed) => signed.content.get_slot(),
            item => item.get_identity(),
        };
        Digest::compute(
            "envelope slot",
            &(source, &self.targets, self.destination, self.is_flooded, self.audit),
        )
    }
}
