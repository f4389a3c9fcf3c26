//! The way of an outcome through a collecting leader, which passes each piece on to the devices of its shard.
//!
//! The short tags are 40% of a part, and the leader has the records that they hash. So the storing site omits them, and the
//! leader computes them again. The signatures cover the restored part, so a wrong tag only makes the part invalid.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::runtime::Runtime;
use crate::wire::{
    BatchIdPrefix, Certified, EntryTag, Item, Outcome, OutcomePiece, ShardBatch, Statement, TagField,
    TaggedEntry,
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

/// Returns the short tag in `outcome` of each device's last record in `batches`.
fn predict_tags(outcome: &Outcome, batches: &[&ShardBatch]) -> BTreeMap<NodeId, EntryTag> {
    let records = batches.iter().flat_map(|batch| &batch.records);
    let entries = records.map(|record| TaggedEntry {
        node: record.node,
        record_version: record.record_version,
        input: record.input.as_ref(),
    });
    entries.map(|entry| (entry.node, entry.predict_short_tag(&outcome.header))).collect()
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
    let is_predicted = |tags: &BTreeMap<NodeId, EntryTag>, (node, field): &(NodeId, TagField)| {
        tags.get(node).is_some_and(|tag| TagField::Stated(*tag) == *field)
    };
    let mut batches = batches[batches.len().saturating_sub(MAX_BATCH_COUNT / 2)..].to_vec();
    batches.retain(|batch| {
        let tags = predict_tags(outcome, &[batch]);
        fields.iter().any(|field| is_predicted(&tags, field))
    });
    let tags = predict_tags(outcome, &batches);
    let omit_tag =
        |field: &(NodeId, TagField)| if is_predicted(&tags, field) { TagField::Derived } else { field.1 };
    outcome.part.entry_tags = fields.iter().map(omit_tag).collect();
    batches.iter().map(|batch| batch.get_digest(mesh).to_prefix()).collect()
}

/// Reverses [`omit_tags`].
fn restore_tags(mesh: &Mesh, outcome: &mut Outcome, batches: &[&ShardBatch]) -> Option<()> {
    let tags = predict_tags(outcome, batches);
    let restore_tag = |(node, field)| match field {
        TagField::Derived => tags.get(&node).copied().map(TagField::Stated),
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

/// Passes `piece` on to the devices of `zone` whose records this device collects. Returns `None` if it lacks one of
/// [`OutcomePiece::tag_batches`], as after a restart.
pub(crate) fn relay_piece(runtime: &mut Runtime, zone: ZoneId, piece: &OutcomePiece) -> Option<()> {
    let mesh = runtime.environment.mesh.clone();
    let mut copy = OutcomePiece {
        outcome: piece.outcome.clone(),
        update: piece.update.clone(),
        signatures: piece.signatures.clone(),
        ..OutcomePiece::default()
    };
    if let Some(outcome) = copy.outcome.as_mut().filter(|_| !piece.tag_batches.is_empty()) {
        let prefixes = piece.tag_batches.iter().take(MAX_BATCH_COUNT);
        let batches = prefixes.map(|prefix| runtime.led_batches.find_batch(prefix));
        restore_tags(&mesh, Arc::make_mut(outcome), &batches.collect::<Option<Vec<_>>>()?)?;
    }
    let mut nodes = if mesh.has_zone(zone) { mesh.get_zone_nodes(zone).to_vec() } else { Vec::new() };
    let mut shards = crate::ids::collect_unique_ids(nodes.iter().map(|node| mesh.get_node_shard(*node)));
    shards.retain(|shard| is_collector(runtime, *shard));
    nodes.retain(|node| shards.contains(&mesh.get_node_shard(*node)));
    let Runtime { environment, transport, .. } = runtime;
    transport.send_around(environment, &nodes, &piece.excluded, Item::OutcomePiece(copy));
    Some(())
}
