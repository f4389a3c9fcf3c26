//! The newest records of each device. Merging is commutative, associative and idempotent.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::wire::{Input, Presence, Record, Signable, Signed};
use crate::{Mesh, NodeId};

#[derive(Clone, Debug, Serialize, Deserialize)]
struct HeldRecord {
    signed: Arc<Signed<Record>>,
    digest: Digest,
}

impl PartialEq for HeldRecord {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl HeldRecord {
    fn get_input(&self) -> Option<&Input> {
        let Record { version, input, .. } = &self.signed.content;
        input
            .as_ref()
            .filter(|input| input.version.incarnation <= version.incarnation && input.reading.is_intact())
    }
}

/// One device's newest record, newest presence and newest input, ascending. They are usually one record.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Entry(Vec<HeldRecord>);

static EMPTY_ENTRY: Entry = Entry(Vec::new());

impl Entry {
    /// Returns the entry of one record whose signature has been verified.
    pub fn from_record(mesh: &Mesh, signed: Arc<Signed<Record>>) -> Self {
        Self(Vec::from([HeldRecord { digest: signed.content.get_digest(mesh), signed }]))
    }

    fn find_input_record(&self) -> Option<(&HeldRecord, &Input)> {
        self.0
            .iter()
            .filter_map(|held| Some((held, held.get_input()?)))
            .max_by_key(|(_, input)| input.version)
    }

    /// Returns the least entry that is at least as new as both.
    pub fn merge_entry(&self, other: &Self) -> Self {
        if other.0.is_empty() {
            return self.clone();
        }
        let mut merged = Self([&self.0[..], &other.0].concat());
        merged.0.sort_by_key(|held| (held.signed.content.version, held.digest));
        merged.0.dedup();
        if merged.0.len() > 1 {
            let present = merged.0.iter().rfind(|held| held.signed.content.presence.is_some());
            let kept = [merged.0.last(), present, merged.find_input_record().map(|(held, _)| held)]
                .map(|held| Some(held?.digest));
            merged.0.retain(|held| kept.contains(&Some(held.digest)));
        }
        merged
    }

    /// Returns the record with the highest version.
    pub fn get_latest_record(&self) -> Option<&Record> {
        self.0.last().map(|held| &held.signed.content)
    }

    /// Returns the presence with the highest version.
    pub fn get_presence(&self) -> Option<Presence> {
        self.0.iter().rev().find_map(|held| held.signed.content.presence)
    }

    /// Returns the intact input with the highest version.
    pub fn get_input(&self) -> Option<&Input> {
        self.find_input_record().map(|(_, input)| input)
    }

    /// Returns whether each record of `other` has the digest of one in this entry.
    pub(crate) fn has_digests_of(&self, other: &Self) -> bool {
        other.0.iter().all(|held| self.0.contains(held))
    }

    /// Returns the signed records.
    pub fn list_records(&self) -> impl Iterator<Item = Arc<Signed<Record>>> + '_ {
        self.0.iter().map(|held| held.signed.clone())
    }

    /// Returns the hash of the records of `node`.
    pub fn compute_digest(&self, node: NodeId) -> Digest {
        let digests: [Option<Digest>; 3] = core::array::from_fn(|index| Some(self.0.get(index)?.digest));
        Digest::compute("entry", &(node, digests))
    }
}

/// The entries of many devices.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Table(BTreeMap<NodeId, Entry>);

impl Table {
    /// Returns the entry of `node`, which may be empty.
    pub fn get_entry(&self, node: NodeId) -> &Entry {
        self.0.get(&node).unwrap_or(&EMPTY_ENTRY)
    }

    /// Returns whether merging `entry` would change the table.
    pub fn is_extended_by(&self, node: NodeId, entry: &Entry) -> bool {
        let held = self.get_entry(node);
        held != entry && held.merge_entry(entry) != *held
    }

    /// Merges `entry` into that of `node`.
    pub fn merge_entry(&mut self, node: NodeId, entry: &Entry) {
        if !entry.0.is_empty() {
            self.0.insert(node, self.get_entry(node).merge_entry(entry));
        }
    }

    /// Returns the devices that have an entry, ascending.
    pub fn list_nodes(&self) -> impl ExactSizeIterator<Item = NodeId> + '_ {
        self.0.keys().copied()
    }

    /// Removes and returns the entries of the devices for which `predicate` holds.
    pub fn take_entries(&mut self, mut predicate: impl FnMut(NodeId) -> bool) -> Self {
        Self(self.0.extract_if(.., |node, _| predicate(*node)).collect())
    }

    /// Returns the entries of `nodes`, merged with those in `other`.
    pub fn select_entries(&self, other: &Self, nodes: &[NodeId]) -> Self {
        let entries =
            nodes.iter().map(|node| (*node, self.get_entry(*node).merge_entry(other.get_entry(*node))));
        Self(entries.filter(|(_, entry)| !entry.0.is_empty()).collect())
    }

    /// Returns the hash of the entries of `nodes`.
    pub fn compute_digest(&self, nodes: &[NodeId]) -> Digest {
        let records =
            nodes.iter().flat_map(|node| self.get_entry(*node).0.iter().map(move |held| (node, held.digest)));
        Digest::compute("table", &records.collect::<Vec<_>>())
    }
}
