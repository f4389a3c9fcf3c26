//! What a driver passes to an [`Agent`](crate::Agent), and what it gets back.

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::{DeviceKeys, Verifier};
use crate::input::SignedParameter;
use crate::manifest::SignedManifest;
use crate::stage::Algorithm;
use crate::time::Duration;
use crate::{Answer, Mesh, NodeId, Round};

/// What an agent starts from.
pub struct AgentConfig {
    /// The mesh.
    pub mesh: Arc<Mesh>,
    /// The signed form of the mesh's manifest, which the agent serves to neighbors that lack it.
    pub signed_manifest: Arc<SignedManifest>,
    /// The output of [`Registry::build_stages`](crate::stage::Registry::build_stages).
    pub stages: Arc<[Arc<dyn Algorithm>]>,
    /// This device.
    pub node: NodeId,
    /// This device's private keys.
    pub keys: DeviceKeys,
    /// The bytes of the last completed [`Agent::poll_write`](crate::Agent::poll_write), if any.
    /// They carry a format version and a checksum.
    pub stored_state: Option<Vec<u8>>,
    /// Secret random bytes, fresh at every start.
    pub seed: [u8; 32],
    /// Verifies signatures.
    pub verifier: Arc<dyn Verifier>,
}

/// Why an agent cannot start.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    /// The stored state is intact, but was written by a later release.
    #[error("stored state has format version {0}, which this release cannot read")]
    UnsupportedStateFormat(u8),
    /// The private key is not the one that the manifest lists for the device.
    #[error("the private key does not belong to device {0} of the manifest")]
    WrongKey(String),
    /// The stored state is intact, but was written under another private key.
    #[error("the stored state belongs to another device than {0}; use an empty data directory")]
    ForeignState(String),
}

/// Identifies a submission. Inputs and parameters are answered separately, since a parameter takes longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Ticket {
    Input(u64),
    Parameter(u64),
}

impl Ticket {
    /// Returns whether the receipt for `latest` also answers this submission: it is of the same kind, and no later.
    pub fn is_answered_by(self, latest: Self) -> bool {
        match (self, latest) {
            (Self::Input(index), Self::Input(latest)) | (Self::Parameter(index), Self::Parameter(latest)) => {
                index <= latest
            }
            _ => false,
        }
    }
}

/// What became of a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Receipt {
    /// It is durable, and every round that begins from now on reflects it.
    Acknowledged,
    /// It is durable, but the device is out of contact or too few others confirmed a parameter, so it counts only
    /// once contact returns.
    Stored,
    /// The write failed. The previous value stays.
    WriteFailed,
}

/// Something that the driver should report.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The outcome of every unanswered submission that [`Ticket::is_answered_by`] `ticket`.
    #[allow(missing_docs)]
    Submission { ticket: Ticket, receipt: Receipt },
    /// The device signed its record for `round`.
    #[allow(missing_docs)]
    Sealed { round: Round, input: Option<Vec<f64>> },
    /// A stage's answer changed.
    Answer(Answer),
    /// A subscription has a newer value.
    Delivery(crate::pubsub::Delivery),
    /// The stored state failed its checksum. It was ignored, and is being recovered from the neighbors.
    StoredStateDamaged,
}

/// One neighbor, as this device sees it.
#[derive(Clone, Debug, PartialEq)]
pub struct NeighborStatus {
    /// The neighbor.
    pub node: NodeId,
    /// Whether the link has a session and acknowledges frames.
    pub is_responsive: bool,
    /// Whether the neighbor recently sent garbage.
    pub is_caught: bool,
    /// The smoothed round-trip time.
    pub round_trip_time: Duration,
}

/// A snapshot of an agent, for diagnosis.
#[derive(Clone, Debug, PartialEq)]
pub struct Status {
    /// The current round.
    pub round: Round,
    /// The incarnation of this boot.
    pub incarnation: u64,
    /// Whether the agent is still recovering its state after a start.
    pub is_catching_up: bool,
    /// Whether submissions are acknowledged rather than only stored.
    pub is_in_contact: bool,
    /// The latest stored input.
    pub input: Option<Vec<f64>>,
    /// The latest stored parameters.
    pub parameters: Vec<SignedParameter>,
    /// The devices that any neighbor accuses of sending garbage, as of the latest census.
    pub suspects: Vec<NodeId>,
    /// The radio neighbors.
    pub neighbors: Vec<NeighborStatus>,
    /// The bytes of messages that wait for an acknowledgment.
    pub pending_bytes: usize,
}
