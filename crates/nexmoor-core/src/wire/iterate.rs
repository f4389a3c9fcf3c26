//! The values that the units of an iteration exchange and commit.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::Signable;
use crate::crypto::{Digest, Signature};
use crate::stage::{Payload, Query};
use crate::{NodeId, Round, Version, ZoneId};

/// One unit's latest value for one peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Iterate {
    /// The round.
    pub round: Round,
    /// Whether that round is binding.
    pub is_binding: bool,
    /// The stage.
    pub stage_index: u16,
    /// The publishing unit and the receiving unit.
    pub units: [u32; 2],
    /// The device that hosts the publishing unit.
    pub publisher: NodeId,
    /// The version.
    pub version: Version,
    /// Whether the publisher has started since the round was decided, and so needs `receiver_incarnation`.
    pub has_restarted: bool,
    /// The low bits of the latest incarnation of the receiving host that the publisher has seen, on a routed value.
    pub receiver_incarnation: Option<u32>,
    /// The value.
    pub payload: Payload,
}

impl Signable for Iterate {
    const DOMAIN: &'static str = "iterate";

    fn get_signer(&self) -> NodeId {
        self.publisher
    }
}

/// All that the host of a shard's unit needs to iterate. Nothing in it is certified, since the phase checks the result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnitTask {
    /// The round of the input snapshot, which need not be decided yet.
    pub round: Round,
    /// The cycle that it binds.
    pub binding_cycle: Option<u64>,
    /// The stage.
    pub stage_index: u16,
    /// The unit.
    pub shard: ZoneId,
    /// The phase's query.
    pub query: Query,
    /// The host of each unit whose host is not the planned leader of its collecting site, ascending by unit.
    pub other_hosts: Vec<(ZoneId, NodeId)>,
    /// [`IterationStart::operand`](crate::stage::IterationStart::operand).
    pub operand: Payload,
}

/// The value of one unit that a phase checks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    /// [`Phase::id`](super::Phase::id).
    pub phase: Digest,
    /// The unit.
    pub unit: u32,
    /// The device that hosts it.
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

/// Commits that a region's leader forwards to the other members of its site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitBatch {
    /// [`Phase::id`](super::Phase::id).
    pub phase: Digest,
    /// The region.
    pub region: ZoneId,
    /// Each unit with its value and, once any unit of the stage has moved, its host's signature on the [`Commit`].
    pub commits: Vec<(u32, Payload, Option<Signature>)>,
}

impl CommitBatch {
    /// Returns the hash by which a request names this batch.
    pub(crate) fn compute_prefix(&self) -> [u8; 8] {
        Digest::compute("commit batch", self).to_prefix()
    }
}
