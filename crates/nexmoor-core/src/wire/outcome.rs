//! What a site certifies to its region's devices.
//!
//! The region is split into **parts**. The site signs once, on the root of a Merkle tree of the parts, and each device gets
//! only its own part with the proof.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::stage::{Payload, StageError};
use crate::table::Entry;
use crate::wire::{
    EntryTag, EntryTags, NodeSet, OutcomeUpdate, Progress, RoundHeader, StageState, Statement, TagField, Vote,
};
use crate::{Mesh, NodeId, Round, ZoneId};

/// What a leader chooses about an outcome. No choice can make an outcome state anything false.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OutcomeScope {
    /// The cells that get a part each. With `None`, the parts cover the region.
    pub cells: Option<Vec<ZoneId>>,
    /// The devices whose whole entries are stated.
    pub explicit: NodeSet,
    /// The devices that may not recognize a short tag. With `None`, all get a long one.
    pub long_tagged: Option<NodeSet>,
}

/// What the devices of one zone need beyond the mesh-wide values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutcomePart {
    /// The zone.
    pub zone: ZoneId,
    /// The tag of each of [`Mesh::get_zone_nodes`].
    pub entry_tags: EntryTags,
    /// The entries of the devices that may not recognize their tags.
    pub entries: Vec<(NodeId, Entry)>,
    /// The index of each stage that is done and has details, with the result of each of [`Mesh::get_zone_cells`].
    /// The index after the last stage has one result, with the stored values that the devices read.
    pub results: Vec<(usize, Vec<Result<Payload, StageError>>)>,
    /// The counted inputs of the devices whose units another device hosts in a running iteration.
    pub hosted_inputs: Vec<(NodeId, Vec<f64>)>,
}

impl OutcomePart {
    /// Returns the field of `node`, if it is a device of the zone.
    pub fn find_tag_field(&self, mesh: &Mesh, node: NodeId) -> Option<TagField> {
        let nodes = mesh.has_zone(self.zone).then(|| mesh.get_zone_nodes(self.zone))?;
        self.entry_tags.decode_fields(nodes.iter().position(|other| *other == node)? + 1)?.pop()
    }

    /// Returns the entry tag of `node`, if the part states one.
    pub fn find_tag(&self, mesh: &Mesh, node: NodeId) -> Option<EntryTag> {
        if let TagField::Stated(tag) = self.find_tag_field(mesh, node)? { Some(tag) } else { None }
    }

    fn compute_leaf(&self) -> Digest {
        Digest::compute("outcome part", self)
    }
}

/// Returns the parent of two nodes of the Merkle tree. It is symmetric, so a proof needs no index.
fn hash_siblings(first: Digest, second: Digest) -> Digest {
    Digest::compute("outcome parts", &[first.min(second), first.max(second)])
}

/// Returns the root of the Merkle tree of `leaves`, and appends to each leaf's proof the siblings from that leaf upward.
fn build_proofs(leaves: &mut [(Digest, Vec<Digest>)]) -> Digest {
    if let [(leaf, _)] = leaves {
        return *leaf;
    }
    let (left, right) = leaves.split_at_mut(leaves.len() / 2);
    let (left_root, right_root) = (build_proofs(left), build_proofs(right));
    left.iter_mut().for_each(|(_, proof)| proof.push(right_root));
    right.iter_mut().for_each(|(_, proof)| proof.push(left_root));
    hash_siblings(left_root, right_root)
}

/// The state of a decided round for the devices of one part. Each signer has stored the decision.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    /// The header of the decision's input snapshot.
    pub header: Arc<RoundHeader>,
    /// If set, the header's membership is the difference from that of the header of this round. The signatures cover the
    /// restored header.
    pub base_round: Option<Round>,
    /// The round is the decision's, whose table the part describes.
    pub progress: Progress,
    /// The state of each stage.
    pub stages: Vec<StageState>,
    /// The part.
    pub part: OutcomePart,
    /// The siblings on the way from `part` to the root of the Merkle tree.
    pub proof: Vec<Digest>,
}

impl Outcome {
    /// Returns an outcome for each of `parts`. All have the same digest, so one certificate serves them all.
    pub fn from_parts(
        header: &Arc<RoundHeader>,
        progress: Progress,
        stages: &[StageState],
        parts: Vec<OutcomePart>,
    ) -> Vec<Self> {
        let mut leaves = Vec::from_iter(parts.iter().map(|part| (part.compute_leaf(), Vec::new())));
        if !leaves.is_empty() {
            build_proofs(&mut leaves);
        }
        let build_outcome = |(part, (_, proof))| Self {
            header: header.clone(),
            base_round: None,
            progress,
            stages: stages.into(),
            part,
            proof,
        };
        parts.into_iter().zip(leaves).map(build_outcome).collect()
    }

    /// Returns the progress by the round of the input snapshot, which is the same at all devices that are up to date.
    pub fn get_stage_progress(&self) -> Progress {
        Progress { round: self.header.round, ..self.progress }
    }

    /// Converts the header to or from its difference from `base`.
    pub fn toggle_header(&mut self, base: &RoundHeader) {
        Arc::make_mut(&mut self.header).membership = self.header.membership.toggle_sets(&base.membership);
        self.base_round = self.base_round.xor(Some(base.round));
    }

    fn compute_root(&self) -> Digest {
        self.proof.iter().copied().fold(self.part.compute_leaf(), hash_siblings)
    }
}

impl Statement for Outcome {
    const DOMAIN: &'static str = "outcome";

    fn get_digest(&self, mesh: &Mesh) -> Digest {
        let content = (&self.header, self.base_round, self.progress, &self.stages, self.compute_root());
        Digest::compute(Self::DOMAIN, &(mesh.get_digest(), content))
    }
}

/// The prefix of a shard batch's digest, which selects among the few that one collecting leader holds.
pub type BatchIdPrefix = [u8; 3];

/// An outcome, its signatures, or both. The outcome travels while the council votes, and only the signatures wait for the decision.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OutcomePiece {
    /// If set, the recipient passes the piece on to those devices of this zone whose records it collects.
    pub relayed_zone: Option<ZoneId>,
    /// The devices of that zone that the round excludes. They are neither targets nor relays, and ask their neighbors.
    pub excluded: NodeSet,
    /// The recipient's own shard batches from which it computes each [`TagField::Derived`], oldest first.
    pub tag_batches: Vec<BatchIdPrefix>,
    /// The outcome.
    pub outcome: Option<Arc<Outcome>>,
    /// The outcome as a difference from the one that the recipients have been sent last, in place of `outcome`.
    pub update: Option<Arc<OutcomeUpdate>>,
    /// [`Outcome::get_stage_progress`], and the signatures.
    pub signatures: Option<(Progress, Vote)>,
}

/// The fields of a device's [`Item::FetchOutcome`](super::Item::FetchOutcome), and whether its envelope was a repetition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct OutcomeQuery {
    pub held: [Option<Progress>; 2],
    pub needs_entry: bool,
    pub is_repetition: bool,
}

/// The fetches that a collecting member has received from its shard and cannot answer itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardFetch {
    /// The shard.
    pub shard: ZoneId,
    /// Distinguishes consecutive fetches with equal `queries`.
    pub serial: u8,
    /// Each query with the devices that have sent it.
    pub queries: Vec<(OutcomeQuery, NodeSet)>,
}

impl ShardFetch {
    /// Returns the id by which a storing member refuses the fetch.
    pub fn compute_id(&self) -> Digest {
        Digest::compute("shard fetch", self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_outcomes(part_count: u32) -> Vec<Outcome> {
        let create_part = |index| OutcomePart {
            zone: ZoneId(index),
            entry_tags: EntryTags::from_iter([EntryTag::Short(1)]),
            entries: Vec::new(),
            results: Vec::new(),
            hosted_inputs: Vec::new(),
        };
        let parts = (0..part_count).map(create_part).collect();
        Outcome::from_parts(&Arc::default(), Progress::default(), &[], parts)
    }

    #[test]
    fn a_header_is_restored_from_its_difference() {
        let create_header = |round, absent: &[u32]| {
            let mut header = RoundHeader { round: Round(round), ..RoundHeader::default() };
            header.membership.absent = absent.iter().copied().map(NodeId).collect();
            header
        };
        let base = create_header(4, &[1, 20, 300]);
        let original =
            Outcome { header: create_header(5, &[1, 7, 300]).into(), ..create_outcomes(1).remove(0) };
        let mut outcome = original.clone();
        outcome.toggle_header(&base);
        assert_eq!((outcome.base_round, &*outcome.header), (Some(Round(4)), &create_header(5, &[7, 20])));
        outcome.toggle_header(&base);
        assert_eq!(outcome, original);
    }

    #[test]
    fn an_update_restores_only_the_outcome_that_follows_its_base() {
        let mut earlier = create_outcomes(2).remove(0);
        earlier.stages = Vec::from([StageState::Waiting, StageState::Waiting]);
        earlier.part.results.push((2, Vec::from([Ok(Payload::default())])));
        let mut later = earlier.clone();
        (later.stages[1], later.progress.phase_result_count) = (StageState::Done(Payload::default()), 1);
        later.part.results.insert(0, (1, Vec::from([Ok(Vec::from([0.5]).into())])));
        let update = OutcomeUpdate::from_difference(&earlier, &later).unwrap();
        assert_eq!((update.stages.len(), update.results.len()), (1, 1));
        assert_eq!(update.restore_outcome(&earlier).as_ref(), Some(&later));
        assert_eq!(update.restore_outcome(&later), None);
        later.part.entry_tags = EntryTags::from_iter([EntryTag::Short(2)]);
        assert_eq!(OutcomeUpdate::from_difference(&earlier, &later), None);
    }

    #[test]
    fn all_parts_prove_one_root_and_an_altered_part_does_not() {
        assert!(create_outcomes(0).is_empty());
        for part_count in 1..=9 {
            let outcomes = create_outcomes(part_count);
            let root = outcomes[0].compute_root();
            for mut outcome in outcomes {
                assert_eq!(outcome.compute_root(), root);
                assert!(outcome.proof.len() as u32 <= part_count.next_power_of_two().ilog2());
                outcome.part.entry_tags = EntryTags::from_iter([EntryTag::Short(2)]);
                assert_ne!(outcome.compute_root(), root);
            }
        }
    }
}
