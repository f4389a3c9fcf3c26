//! The messages that neighbors exchange, and their verification.
//!
//! Everything that is relayed verifies by itself against the manifest, and an honest device verifies before it
//! relays. A message that fails verification is therefore garbage from the neighbor that sent it. The link's
//! handshake carries the version of this format.

mod aggregate;
mod column;
mod detail;
mod envelope;
mod node_set;
mod pubsub;
mod record;
mod roster;
mod self_test;
mod signed;

use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

pub(crate) use self::aggregate::find_independent_pair;
pub use self::aggregate::{
    Aggregate, Body, Census, Certified, Header, RoundProof, SignedAggregate, Vote, Witnesses, can_certify,
};
pub use self::column::{decode_integers, encode_integers};
pub use self::detail::{Detail, DetailReference, SignedDetail};
pub use self::envelope::{
    Acknowledgment, AuditMark, Commit, Destination, Envelope, Fetch, Item, Probe, Value, ValueAddress,
};
pub use self::node_set::NodeSet;
pub use self::pubsub::{
    Boot, BootProof, LeaseDecision, LeaseReply, LeaseRequest, Publication, PublicationReply, PubsubBody,
    PubsubMessage, Stamp,
};
pub use self::record::{InputCopy, ParameterOffer, Record, StartRequest, StoredInput};
pub use self::roster::Roster;
pub(crate) use self::roster::{Entry, Standing};
pub use self::self_test::{SelfTest, TestStatement};
pub use self::signed::{Signable, Signed};
use crate::crypto::{Digest, decode_value, encode_value};
use crate::input::SignedParameter;
use crate::{Mesh, Round};

/// What a device tells a neighbor at the start of every link session, so that a restarted one can catch up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    /// The sender's round. It counts only up to one round beyond `proof`.
    pub round: Round,
    /// Whether the sender has restarted too, and may not know the round or the receiver's record.
    pub is_catching_up: bool,
    /// Whether the sender has waited in vain for the receiver's hello.
    pub requests_reply: bool,
    /// The latest round in which the sender has seen a certificate.
    pub proof: Option<RoundProof>,
    /// The receiver's latest input that the sender holds.
    pub input: Option<InputCopy>,
    /// The receiver's latest record that the sender holds.
    pub record: Option<Arc<Signed<Record>>>,
    /// The receiver's latest boot as a publisher that the sender knows of.
    pub boot: Option<BootProof>,
}

/// One message on a link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// The start of a session.
    Hello(Box<Hello>),
    /// A backup of the sender's input.
    InputCopy(InputCopy),
    /// A backup of the sender's record. It also shows that the sender has entered the record's round.
    RecordCopy(Arc<Signed<Record>>),
    /// A known-answer test of the sender's arithmetic.
    SelfTest(SelfTest),
    /// A request for an early round. Flooded.
    Start(Signed<StartRequest>),
    /// An operator's parameter. Flooded.
    Parameter(SignedParameter),
    /// The certified result of a sweep. Flooded.
    Root(Arc<SignedAggregate>),
    /// The sender holds the root with this short digest of its header and content.
    Confirmation([u8; 8]),
    /// The sender's value in an iteration between neighbors.
    Value(Value),
    /// An item on its way to other devices.
    Routed(Envelope),
    /// A backup of the incarnation that the sender publishes in.
    Boot(BootProof),
}

/// Why bytes are not a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecodeError {
    /// The sender runs another manifest, which is no fault.
    OtherManifest,
    /// The bytes do not decode.
    Malformed,
}

/// Returns the two bytes that precede every message under the manifest of `mesh`. The first is never zero.
fn get_manifest_tag(mesh: &Mesh) -> [u8; 2] {
    [(mesh.get_manifest().version % 255) as u8 + 1, mesh.get_digest().0[0]]
}

impl Message {
    /// Encodes the message for a neighbor that runs the same manifest.
    pub fn encode(&self, mesh: &Mesh) -> Vec<u8> {
        encode_value(&(get_manifest_tag(mesh), self))
    }

    /// Decodes a message, without verifying it.
    pub fn decode(mesh: &Mesh, bytes: &[u8]) -> Result<Self, DecodeError> {
        let content = bytes.strip_prefix(&get_manifest_tag(mesh)).ok_or(DecodeError::OtherManifest)?;
        decode_value(content).ok_or(DecodeError::Malformed)
    }

    /// Returns the round that the message belongs to, if any.
    pub fn get_round(&self) -> Option<Round> {
        match self {
            Self::RecordCopy(record) => Some(record.content.round),
            Self::Start(request) => Some(request.content.round),
            Self::Root(root) => Some(root.aggregate.header.round),
            Self::Value(value) => Some(value.round),
            Self::Routed(envelope) => envelope.item.get_round(),
            _ => None,
        }
    }

    /// Returns the link slot of the message. A newer message replaces an unsent one in the same slot.
    pub fn get_slot_key(&self) -> u64 {
        let digest = match self {
            Self::Hello(_) => return 0,
            Self::InputCopy(_) => return 1,
            Self::RecordCopy(_) => return 2,
            Self::SelfTest(_) => return 3,
            Self::Start(_) => return 4,
            Self::Boot(_) => return 16,
            Self::Parameter(parameter) => Digest::compute("parameter slot", &parameter.name),
            Self::Root(root) => root.aggregate.header.query,
            Self::Confirmation(root) => Digest::compute("confirmation slot", root),
            Self::Value(value) => Digest::compute("value slot", &value.stream),
            Self::Routed(envelope) => envelope.get_slot(),
        };
        digest.to_short()
    }
}
