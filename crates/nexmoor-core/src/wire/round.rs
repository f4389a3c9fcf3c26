//! The values of one round, from the collection of its inputs to the outcome that devices evaluate.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Input, NodeSet, Nonce, Statement};
use crate::crypto::Digest;
use crate::stage::{Payload, Query, StageError, Step};
use crate::{Mesh, NodeId, Round, ZoneId};

/// What the root asks of every region's replicas.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Collection {
    /// The round.
    pub round: Round,
    /// The cycle whose binding round it is to be. Its input window has ended.
    pub binding_cycle: Option<u64>,
    /// A device is present if its record names this round or a later one.
    pub roll_call_round: Round,
    /// If set, a device is present only if its record also repeats this nonce.
    pub nonce: Option<Nonce>,
    /// The devices that the operator has suspended.
    pub suspended: NodeSet,
    /// [`Proposal::incomplete`](super::Proposal::incomplete) of the previous decision.
    pub incomplete: Option<(Round, NodeSet)>,
}

/// How the devices of a zone take part in a round. The first three sets are disjoint.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Membership {
    /// The devices that provably sent garbage. Their inputs do not count.
    pub excluded: NodeSet,
    /// The devices whose inputs the operator or `absence_timeout` has dropped.
    pub suspended: NodeSet,
    /// The devices that were not present. Their inputs were read from their replicas.
    pub absent: NodeSet,
    /// The number of inputs that count.
    pub contributor_count: u32,
}

impl Membership {
    /// Returns whether every id is a device of `mesh`.
    pub fn is_within(&self, mesh: &Mesh) -> bool {
        [&self.excluded, &self.suspended, &self.absent].iter().all(|set| set.is_within(mesh))
    }
}

/// Each stage's pre-aggregation, if it has one and the zone has a contributor.
pub type Surveys = Vec<Option<Result<Payload, StageError>>>;

/// A read of one region: each signer held exactly the table with this digest, and computed the rest from it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// The request.
    pub collection: Collection,
    /// The region.
    pub region: ZoneId,
    /// The digest of the table.
    pub table: Digest,
    /// The Unix time at which the read began, in seconds.
    pub read_s: u64,
    /// The region's devices.
    pub membership: Membership,
    /// The devices whose inputs could be read neither from them nor from their replicas.
    pub missing: NodeSet,
    /// The devices whose entries may lack an acknowledged input. Each is missing, suspended or excluded.
    pub incomplete: NodeSet,
    /// The devices with [`Presence::is_abstaining`](super::Presence::is_abstaining).
    pub abstaining: NodeSet,
    /// The pre-aggregations over the region.
    pub surveys: Surveys,
}

impl Statement for Summary {
    const DOMAIN: &'static str = "summary";
}

/// What every answer of a round states.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundHeader {
    /// The round.
    pub round: Round,
    /// The cycle whose binding round it is.
    pub binding_cycle: Option<u64>,
    /// The round began after this nonce was made.
    pub nonce: Option<Nonce>,
    /// The Unix time of the earliest read, in seconds.
    pub inputs_fixed_s: u64,
    /// The hash of all regions' tables.
    pub inputs: Digest,
    /// The mesh's devices.
    pub membership: Membership,
    /// The value of each workflow parameter that has been set.
    pub parameters: Vec<Option<f64>>,
    /// The version of the operator's suspension list.
    pub suspension_version: u64,
}

impl RoundHeader {
    /// Returns the tag by which `node` recognizes which of its inputs the round read, and whether that counts. It only
    /// has to tell apart the inputs that one honest device has signed.
    pub fn compute_input_tag(&self, node: NodeId, input: Option<&Input>, is_counted: bool) -> [u8; 6] {
        Digest::compute("input tag", &(self.inputs, node, input, is_counted)).to_prefix()
    }
}

/// Everything that a round's values are a function of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Basis {
    /// The header.
    pub header: Arc<RoundHeader>,
    /// For each region, the prefix of [`Summary::table`], and [`Summary::read_s`] relative to the header's time.
    pub tables: Vec<([u8; 12], u64)>,
    /// The finished pre-aggregations.
    pub surveys: Surveys,
    /// The index of the root committee that concludes the phases with an iteration.
    pub root_index: u8,
}

impl Statement for Basis {
    const DOMAIN: &'static str = "basis";
}

/// One region's reduction in one phase.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregate {
    /// [`Phase::id`].
    pub phase: Digest,
    /// The region.
    pub region: ZoneId,
    /// The value for the parent zone.
    pub upward: Result<Payload, StageError>,
    /// After an iteration: the hash of the details of the region's zones, which depend on the commits.
    pub details: Option<Digest>,
}

impl Statement for Aggregate {
    const DOMAIN: &'static str = "aggregate";
}

/// The root's result of one phase.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conclusion {
    /// [`Phase::id`].
    pub phase: Digest,
    /// What follows.
    pub step: Result<Step, StageError>,
    /// If the stage is done: the digest of the detail of each zone above the regions, and each
    /// [`Aggregate::details`].
    pub details: Vec<(ZoneId, Digest)>,
}

impl Statement for Conclusion {
    const DOMAIN: &'static str = "conclusion";
}

/// One reduction of a stage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Phase {
    /// A hash of the basis and of every conclusion that the phase depends on.
    pub id: Digest,
    /// The algorithm's query.
    pub query: Query,
}

/// How far a stage has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StageState {
    /// An upstream stage is not done.
    Waiting,
    /// The stage cannot settle in this round.
    Failed(StageError),
    /// This phase has no conclusion yet.
    Running(Phase),
    /// The stage's result.
    Done(Payload),
}

/// The state of a decided round, as a region's committee certifies it to its devices.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    /// The header.
    pub header: Arc<RoundHeader>,
    /// The number of conclusions so far. A higher one replaces a lower one.
    pub conclusion_count: u32,
    /// The state of each stage.
    pub stages: Vec<StageState>,
    /// The digest of each [`OutcomePart`].
    pub parts: Vec<Digest>,
}

impl Outcome {
    /// Returns the digest of `part` in [`Self::parts`].
    pub fn hash_part(part: &OutcomePart) -> Digest {
        Digest::compute("outcome part", part)
    }
}

impl Statement for Outcome {
    const DOMAIN: &'static str = "outcome";
}

/// What the devices of one cell need to evaluate an [`Outcome`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CellOutcome {
    /// The cell.
    pub cell: ZoneId,
    /// For each member, a short hash of the input that the round read.
    pub input_tags: Vec<[u8; 6]>,
    /// Each stage's result for the cell, if that stage is done and has details.
    pub results: Vec<Option<Result<Payload, StageError>>>,
    /// The counted inputs of the members whose units another device hosts in a running iteration.
    pub hosted_inputs: Vec<(NodeId, Vec<f64>)>,
}

/// The cells that share one multicast.
pub type OutcomePart = Vec<CellOutcome>;
