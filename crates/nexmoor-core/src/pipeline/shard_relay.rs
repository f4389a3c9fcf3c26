//! The way of an outcome through a collecting leader, which passes each piece on to the devices of its shard.
//!
//! The tags are 40 to 50% of a part, and the leader has the records that they hash. So the storing site omits them, and the
//! leader computes them again. The signatures cover the restored part, so a wrong tag only makes the part invalid.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::manifest::{Configuration, Medium};
use crate::runtime::Runtime;
use crate::wire::{
    BatchIdPrefix, Certified, EntryTag, Item, Outcome, OutcomePiece, Progress, ShardBatch, StageState,
    Statement, TagField, TaggedEntry, Vote,
};
use crate::{Mesh, NodeId, ZoneId};

/// A collecting leader keeps this many of its batches. A storing site names only those of one round.
const MAX_BATCH_COUNT: usize = 16;

/// The latest shard batches that this device has led, newest first.
#[derive(Default)]
pub(crate) struct LedBatches(VecDeque<(BatchIdPrefix, Certified<ShardBatch>)>);

impl LedBatches {
    pub fn insert_batch(&mut self, mesh: &Mesh, batch: &Certified<ShardBatch>) {
        self.0.truncate(MAX_BATCH_COUNT - 1);
        self.0.push_front((batch.get_digest(mesh).to_prefix(), batch.clone()));
    }

    fn find_batch(&self, prefix: &BatchIdPrefix) -> Option<&ShardBatch> {
        self.0.iter().find(|(other, _)| other == prefix).map(|(_, batch)| &**batch)
    }
}

/// Returns the entry that each device's last record in `batches` yields.
fn index_entries<'a>(batches: &[&'a ShardBatch]) -> BTreeMap<NodeId, TaggedEntry<'a>> {
    let records = batches.iter().flat_map(|batch| &batch.records);
    let entries = records.map(|record| TaggedEntry {
        node: record.node,
        record_version: record.record_version,
        input: record.input.as_ref(),
    });
    entries.map(|entry| (entry.node, entry)).collect()
}

/// Returns each device of the part of `outcome` with its field.
fn list_fields(mesh: &Mesh, outcome: &Outcome) -> Option<Vec<(NodeId, TagField)>> {
    let nodes = mesh.has_zone(outcome.part.zone).then(|| mesh.get_zone_nodes(outcome.part.zone))?;
    Some(nodes.iter().copied().zip(outcome.part.entry_tags.decode_fields(nodes.len())?).collect())
}

/// Replaces each tag of `outcome` that follows from `batches`, which one leader has led, by [`TagField::Derived`]. Returns the
/// batches that the leader needs to restore them.
pub(super) fn omit_tags(mesh: &Mesh, outcome: &mut Outcome, batches: &[&ShardBatch]) -> Vec<BatchIdPrefix> {
    let Some(fields) = list_fields(mesh, outcome) else { return Vec::new() };
    let header = outcome.header.clone();
    let derive_field = |entries: &BTreeMap<NodeId, TaggedEntry<'_>>, (node, field): &(NodeId, TagField)| {
        let is_long = matches!(field, TagField::Stated(EntryTag::Long(_)));
        (TagField::Stated(entries.get(node)?.predict_tag(&header, is_long)) == *field)
            .then_some(TagField::Derived { is_long })
    };
    let mut batches = batches[batches.len().saturating_sub(MAX_BATCH_COUNT / 2)..].to_vec();
    batches.retain(|batch| {
        let entries = index_entries(&[batch]);
        fields.iter().any(|field| derive_field(&entries, field).is_some())
    });
    let entries = index_entries(&batches);
    outcome.part.entry_tags =
        fields.iter().map(|field| derive_field(&entries, field).unwrap_or(field.1)).collect();
    batches.iter().map(|batch| batch.get_digest(mesh).to_prefix()).collect()
}

/// Reverses [`omit_tags`].
fn restore_tags(mesh: &Mesh, outcome: &mut Outcome, batches: &[&ShardBatch]) -> Option<()> {
    let entries = index_entries(batches);
    let restore_tag = |(node, field)| match field {
        TagField::Derived { is_long } => {
            Some(entries.get(&node)?.predict_tag(&outcome.header, is_long).into())
        }
        _ => Some(field),
    };
    outcome.part.entry_tags =
        list_fields(mesh, outcome)?.into_iter().map(restore_tag).collect::<Option<_>>()?;
    Some(())
}

/// Returns whether this device is a member of the collecting site of `shard` in any configuration that it holds.
pub(super) fn is_collector(runtime: &Runtime, shard: ZoneId) -> bool {
    let (mesh, node) = (&runtime.environment.mesh, runtime.environment.node);
    runtime
        .get_chain()
        .list_configurations(mesh)
        .any(|(_, other)| other.get_collecting_site(mesh, shard).contains(node))
}

/// Returns `piece` as the devices get it, or `None` if this device lacks one of [`OutcomePiece::tag_batches`], as after a restart.
fn restore_piece(runtime: &Runtime, piece: &OutcomePiece) -> Option<OutcomePiece> {
    let OutcomePiece { mut outcome, update, signatures, .. } = piece.clone();
    if let Some(outcome) = outcome.as_mut().filter(|_| !piece.tag_batches.is_empty()) {
        let prefixes = piece.tag_batches.iter().take(MAX_BATCH_COUNT);
        let batches = prefixes.map(|prefix| runtime.led_batches.find_batch(prefix));
        restore_tags(
            &runtime.environment.mesh,
            Arc::make_mut(outcome),
            &batches.collect::<Option<Vec<_>>>()?,
        )?;
    }
    Some(OutcomePiece { outcome, update, signatures, ..OutcomePiece::default() })
}

/// Returns the devices of `zone` whose records this device collects.
fn list_collected_nodes(runtime: &Runtime, zone: ZoneId) -> Vec<NodeId> {
    let mesh = &runtime.environment.mesh;
    let mut nodes = if mesh.has_zone(zone) { mesh.get_zone_nodes(zone).to_vec() } else { Vec::new() };
    let mut shards = crate::ids::collect_unique_ids(nodes.iter().map(|node| mesh.get_node_shard(*node)));
    shards.retain(|shard| is_collector(runtime, *shard));
    nodes.retain(|node| shards.contains(&mesh.get_node_shard(*node)));
    nodes
}

/// Returns whether frames for `nodes` may collide with those of the council's vote.
pub(super) fn can_delay_votes(
    mesh: &Mesh,
    configuration: &Configuration,
    mut nodes: impl Iterator<Item = NodeId>,
) -> bool {
    mesh.get_manifest().radio.medium != Medium::Ideal
        && nodes.any(|node| configuration.council.contains(node))
}

/// Returns whether only the signatures follow `outcome`, and no update.
fn is_complete(outcome: &Outcome) -> bool {
    outcome.stages.iter().all(|state| matches!(state, StageState::Done(_) | StageState::Failed(_)))
}

/// Passes the pieces on. An unsigned part for a zone with a council member waits for its signatures, since its frames would
/// collide with the votes.
#[derive(Default)]
pub(crate) struct ShardRelay {
    /// The parts that wait, by their zones.
    unsigned: BTreeMap<ZoneId, Arc<Outcome>>,
    /// The latest signatures that have arrived alone, and may have overtaken their part.
    signatures: Option<(Progress, Vote)>,
}

impl ShardRelay {
    /// Passes `piece` on to the devices of `zone` whose records this device collects. Returns `None` if it cannot restore the tags.
    pub fn relay_piece(&mut self, runtime: &mut Runtime, zone: ZoneId, piece: &OutcomePiece) -> Option<()> {
        let (mut copy, mut nodes) = (restore_piece(runtime, piece)?, list_collected_nodes(runtime, zone));
        let configuration = runtime.get_configuration();
        let has_voter = can_delay_votes(&runtime.environment.mesh, &configuration, nodes.iter().copied());
        let Runtime { environment, transport, .. } = runtime;
        match (&copy.outcome, &copy.update, &copy.signatures) {
            (Some(outcome), None, None) if has_voter && is_complete(outcome) => {
                copy.signatures =
                    self.signatures.clone().filter(|(progress, _)| *progress == outcome.get_stage_progress());
                if copy.signatures.is_none() {
                    self.unsigned.insert(zone, outcome.clone());
                    return Some(());
                }
            }
            (None, None, Some((progress, _))) => {
                self.signatures.clone_from(&copy.signatures);
                let signed =
                    self.unsigned.extract_if(.., |_, outcome| outcome.get_stage_progress() == *progress);
                for (zone, outcome) in signed {
                    let targets =
                        Vec::from_iter(nodes.extract_if(.., |node| environment.mesh.is_in_zone(*node, zone)));
                    let whole = OutcomePiece { outcome: Some(outcome), ..copy.clone() };
                    transport.send_around(environment, &targets, &piece.excluded, Item::OutcomePiece(whole));
                }
            }
            _ => {}
        }
        transport.send_around(environment, &nodes, &piece.excluded, Item::OutcomePiece(copy));
        Some(())
    }
}
