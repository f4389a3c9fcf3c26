//! Items that travel over several hops. Relays do not inspect them; each is verified where it arrives.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{
    Aggregate, Attestation, Ballot, Basis, Certificate, Chunk, Commit, Conclusion, Endorsement, Handover,
    Iterate, Nonce, Outcome, OutcomePart, PartKey, PubsubMessage, Record, Request, Signable, Signed, Summary,
    Vote, WriteReceipt,
};
use crate::crypto::Digest;
use crate::stage::Payload;
use crate::{NodeId, ZoneId};

/// A device's statement that a publication has arrived. It certifies nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Confirmation {
    /// The receiver of the publication.
    pub node: NodeId,
    /// The publication's id.
    pub id: Digest,
    /// Whether the receiver needs no repetition.
    pub is_final: bool,
}

impl Signable for Confirmation {
    const DOMAIN: &'static str = "confirmation";

    fn get_signer(&self) -> NodeId {
        self.node
    }
}

/// The content of an envelope.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Item {
    Request(Arc<Signed<Request>>),
    Vote(Vote),
    Confirmation(Signed<Confirmation>),
    /// From a device to a replica.
    Record {
        record: Arc<Signed<Record>>,
        needs_receipt: bool,
    },
    /// From a replica to a device: records of that device which it may have lost.
    OwnRecords(Vec<Arc<Signed<Record>>>),
    WriteReceipt(Arc<Certificate<WriteReceipt>>),
    Handover(Arc<Certificate<Handover>>),
    /// From a device to a replica, which has the council attest many at once.
    Nonce(Nonce),
    Attestation(Arc<Certificate<Attestation>>, Arc<[Nonce]>),
    Decision(Arc<Certificate<Ballot>>),
    /// From a member to the author of a request for a round that it has not reached.
    FetchDecision,
    Summary(Arc<Certificate<Summary>>),
    Basis(Arc<Basis>, Arc<Certificate<Endorsement>>),
    Aggregate(Arc<Certificate<Aggregate>>),
    /// With the details of the zones above the receiver's region.
    Conclusion(Arc<Certificate<Conclusion>>, Vec<(ZoneId, Arc<Payload>)>),
    Outcome(Arc<Certificate<Outcome>>, Arc<OutcomePart>),
    /// From a device to a replica: asks for the latest outcome and the binding one, unless `held` has their
    /// round and conclusion count.
    FetchOutcome {
        held: [Option<(crate::Round, u32)>; 2],
    },
    /// From any device to a replica: asks for the chunk with this index.
    FetchChunk(PartKey, u16),
    Chunk(Chunk),
    Iterate(Arc<Signed<Iterate>>),
    Commit(Arc<Signed<Commit>>),
    Pubsub(Arc<Signed<PubsubMessage>>),
}

impl Item {
    /// Returns whether an honest device originates only a few such items in a round, however busy its clients are.
    /// A confirmation is not rare, since other devices decide how many it sends.
    pub(crate) fn is_rare(&self) -> bool {
        use super::RequestBody::{Probe, Release, Start};
        match self {
            Self::FetchOutcome { .. } | Self::FetchDecision | Self::Nonce(_) | Self::Commit(_) => true,
            Self::Request(signed) => matches!(signed.content.body, Probe | Start { .. } | Release { .. }),
            _ => false,
        }
    }
}

/// An item with its route.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    /// The rest of the multicast tree from the receiver on, in one byte for each device.
    pub route: Vec<u8>,
    /// For each relay so far, the index of the neighbor that it had the envelope from.
    pub trail: Vec<u8>,
    /// The indexes of the failed links that the route already accounts for.
    pub failed_links: Vec<u32>,
    /// Whether an earlier copy went unanswered.
    pub is_repetition: bool,
    /// The content.
    pub item: Item,
}
