//! Signed requests between devices and committee members.
//!
//! A member never signs the digest that a request names. It computes a statement from its own state, and signs that.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{
    Attestation, Ballot, Certificate, Collection, CommitBatch, Justification, NodeSet, Nonce, Record,
    Signable, Signed, Statement, Succession,
};
use crate::crypto::Digest;
use crate::{NodeId, Round, ZoneId};

/// Each signer held exactly the table with this digest, and knew of the term that begins with `first_round`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handover {
    /// The region.
    pub region: ZoneId,
    /// The first round of the region's current term.
    pub first_round: Round,
    /// The id of the signers' term. If that is the current one, they verified a handover by every earlier one.
    pub signing_term: u64,
    /// The digest of the table.
    pub table: Digest,
}

impl Statement for Handover {
    const DOMAIN: &'static str = "handover";
}

/// A request about the table of one region, between its replicas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum TableRequest {
    /// The author's entries for `nodes`. The receiver returns those of its own that are newer, unless `is_reply`.
    Entries { nodes: NodeSet, records: Vec<Arc<Signed<Record>>>, is_reply: bool },
    /// The author could not sign the request's statement. Holds a hash of each of its entries for `nodes`.
    Inventory { nodes: NodeSet, hashes: Vec<[u8; 4]> },
    /// Asks for a [`WriteReceipt`](super::WriteReceipt).
    Write { round: Round, nodes: NodeSet, has_new_input: bool },
    /// Asks for a [`Summary`](super::Summary).
    Read { collection: Collection, read_s: u64, table: [u8; 4] },
    /// Asks for a [`Handover`]. The current term needs the certificates of all earlier ones.
    HandOver { handover: Handover, earlier: Vec<Arc<Certificate<Handover>>> },
}

/// The kinds of request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum RequestBody {
    /// Asks any device for a confirmation.
    Probe,
    Table(ZoneId, TableRequest),
    /// Asks a council member for an [`Attestation`].
    Attest(Attestation),
    /// Asks a council member for its [`Ballot`] in the prepare phase.
    Prepare {
        view: u64,
        justification: Justification,
    },
    /// Asks a council member to take this lock, and for its [`Ballot`] in the commit phase.
    Commit(Arc<Certificate<Ballot>>),
    /// A council member's reason not to vote.
    Refusal {
        round: Round,
        view: u64,
        lock: Option<Arc<Certificate<Ballot>>>,
    },
    /// Asks a proposer to start `round`.
    Start {
        round: Round,
        nonce: Option<Nonce>,
    },
    /// Asks a replica to lead a read. `missing` lists the devices that the round waits for.
    Collect {
        collection: Collection,
        missing: NodeSet,
    },
    /// Asks a device for a record.
    Poll {
        round: Round,
        nonce: Option<Nonce>,
    },
    /// Tells a device which devices the next round waits for, which may be none.
    Notice {
        round: Round,
        missing: NodeSet,
    },
    /// Asks a root member for the [`Endorsement`](super::Endorsement) of a round on the summaries with these digest
    /// prefixes.
    Endorse {
        root_index: u8,
        summaries: Vec<[u8; 4]>,
    },
    /// Asks a root member to endorse new terms for the `lost` regions, without the `failed` devices.
    Reconfigure {
        lost: Vec<ZoneId>,
        failed: NodeSet,
    },
    /// Asks a replica to lead its region through the phases of a basis.
    Advance {
        basis: Digest,
        conclusion_count: u32,
    },
    /// Asks a host for its [`Commit`](super::Commit)s in the phase that [`Request::statement`] names.
    FetchCommits {
        region: ZoneId,
        stage_index: u16,
    },
    /// Forwards commits to a replica.
    Commits(Arc<CommitBatch>),
    /// Asks a replica for an [`Aggregate`](super::Aggregate), on the batches of commits with these digest prefixes.
    Reduce {
        phase: Digest,
        region: ZoneId,
        commits: Vec<[u8; 8]>,
    },
    /// Asks a root member for a [`Conclusion`](super::Conclusion), on the aggregates with these digest prefixes.
    Conclude {
        phase: Digest,
        aggregates: Vec<[u8; 4]>,
    },
    /// Asks a replica for an [`Outcome`](super::Outcome).
    Release {
        basis: Digest,
        region: ZoneId,
    },
    /// Asks for a [`Fence`](super::Fence).
    Succeed(Arc<Succession>),
    /// A member's reason not to sign a fence: the succession must cover this one.
    CarriedState(Arc<Succession>),
}

impl RequestBody {
    /// Returns the round of a request that needs the decision of the round before.
    pub fn get_round(&self) -> Option<Round> {
        match self {
            Self::Table(_, TableRequest::Write { round, .. })
            | Self::Start { round, .. }
            | Self::Attest(Attestation { round, .. }) => Some(*round),
            Self::Table(_, TableRequest::Read { collection, .. }) | Self::Collect { collection, .. } => {
                Some(collection.round)
            }
            Self::Table(_, TableRequest::HandOver { handover, .. }) => Some(handover.first_round),
            Self::Prepare { justification, .. } => Some(justification.get_proposal().round),
            Self::Commit(lock) => Some(lock.content.proposal.round),
            _ => None,
        }
    }
}

/// One request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The signer, to which replies go.
    pub author: NodeId,
    /// The digest that the author expects a vote on.
    pub statement: Digest,
    /// The content.
    pub body: RequestBody,
}

impl Signable for Request {
    const DOMAIN: &'static str = "request";

    fn get_signer(&self) -> NodeId {
        self.author
    }
}
