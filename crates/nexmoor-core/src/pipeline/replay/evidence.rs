//! What the parts of an archived round state, whatever their format.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::stage::{Payload, StageError, Step};
use crate::table::Table;
use crate::wire::{NodeSet, RoundSpeculation, StateHeader, UsedCycles};
use crate::{Mesh, NodeId, Round, ZoneId};

/// Why an archived round is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReplayError {
    #[error("a part has format version {0}, which this release cannot read")]
    UnsupportedFormat(u8),
    #[error("a part is truncated or damaged")]
    Malformed,
    #[error("the {0} lacks a valid certificate under this manifest")]
    InvalidCertificate(&'static str),
    #[error("the records of region {} do not match the certified digest", .0.0)]
    InvalidRegion(ZoneId),
    #[error("the records of region {} are missing", .0.0)]
    MissingRegion(ZoneId),
    #[error("the recomputed {0} differs from the certified one")]
    Mismatch(String),
}

/// What the verified certificates of a round state.
#[derive(Clone, Debug)]
pub struct CertifiedRound {
    /// The round.
    pub round: Round,
    /// The cycle whose binding round it is.
    pub binding_cycle: Option<u64>,
    /// The cycle of the previous binding round under the same manifest. Part format 1 does not state it.
    pub previous_binding_cycle: Option<u64>,
    /// The cycles that have had a binding round, this one included.
    pub used_cycles: UsedCycles,
    /// The Unix time at which the round began to fix its inputs.
    pub inputs_fixed_s: u64,
    /// The devices that may hold the part of each region, in the order in which to ask them.
    pub holders: BTreeMap<ZoneId, Vec<NodeId>>,
    /// The devices that sent corrupt data.
    pub excluded: NodeSet,
    /// The devices whose inputs the operator or `absence_timeout` has dropped.
    pub suspended: NodeSet,
    /// The silent devices, whose last inputs count.
    pub absent: NodeSet,
    /// The number of inputs that count.
    pub contributor_count: u32,
    /// The value of each workflow parameter that has been set.
    pub parameters: Vec<Option<f64>>,
    /// The state between cycles that the round has read.
    pub state: StateHeader,
    /// The finished pre-aggregation of each stage.
    pub surveys: Vec<Option<Result<Payload, StageError>>>,
    /// The guesses of the regions, and what the root has concluded from them.
    pub speculation: RoundSpeculation,
    /// The digest from which the id of each stage's first phase follows.
    pub snapshot_digest: Digest,
    /// The result of every phase.
    pub phases: Vec<CertifiedPhase>,
}

/// The phase result of one phase, with the signatures of a root committee verified.
#[derive(Clone, Debug)]
pub struct CertifiedPhase {
    /// The id of the phase.
    pub id: Digest,
    /// The signed digest, which is the id of the stage's next phase.
    pub digest: Digest,
    /// What follows the phase.
    pub step: Result<Step, StageError>,
    /// If the stage is done: the digest of each detail above the regions, and after an iteration of each region's.
    pub details: Vec<(ZoneId, Digest)>,
    /// Whether the signers suffice for the result of an iteration.
    pub has_quorum: bool,
}

/// The content of a region's part. [`RoundReplay`](super::RoundReplay) verifies the details.
#[derive(Clone, Debug)]
pub struct RegionContent {
    /// When the part's holder had the whole result. No certificate covers it.
    pub finished_unix_ms: u64,
    /// From the verified table: each input, and its age in seconds when the round fixed it.
    pub inputs: BTreeMap<NodeId, (Vec<f64>, u64)>,
    /// From the verified table: the neighbors that each device accuses of corrupt data, if any. Part format 1 omits them.
    pub accusations: BTreeMap<NodeId, Vec<NodeId>>,
    /// The verified table, if it holds the state between cycles.
    pub table: Option<Arc<Table>>,
    /// What each iteration yielded for the region's zones, which cannot be recomputed.
    pub region_details: Vec<BTreeMap<ZoneId, Arc<Payload>>>,
    /// What the iterations yielded for the zones above the region.
    pub upper_details: Vec<Arc<Payload>>,
}

/// Reads the regions' parts of one round in one format.
pub trait RegionReader: Send {
    /// Decodes the part of `region`, and verifies its table against the round's certificates.
    fn read_region(&self, mesh: &Mesh, region: ZoneId, bytes: &[u8]) -> Result<RegionContent, ReplayError>;
}
