//! Numbers the product's entries and caches their merges, so that a state of the replication model is small.

use std::collections::BTreeMap;
use std::sync::Arc;

use nexmoor_core::crypto::SigningKey;
use nexmoor_core::wire::{Input, Presence, Reading, Record, Signed};
use nexmoor_core::{Entry, Mesh, NodeId, Round, Table, Version};
use nexmoor_plan::{Deployment, KeySource, build_plan, parse_workflow};

const DEVICE: NodeId = NodeId(0);
const WORKFLOW: &str = r#"
input = [{ name = "serial", minimum = 0, maximum = 9 }]
stage = [{ name = "mean", processor = "mean", field = "serial" }]
"#;

/// The content of a record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RecordFields {
    pub incarnation: u8,
    /// The incarnation that gave the input its version, and the input's serial number, from 1.
    pub input: Option<(u8, u8)>,
    /// The term of the round in the presence, or `None` while the incarnation is not confirmed.
    pub term: Option<u8>,
}

impl RecordFields {
    fn build_record(self) -> Record {
        let build_input = |(incarnation, serial): (u8, u8)| Input {
            version: Version { incarnation: incarnation.into(), sequence: serial.into() },
            reading: Reading::new(Some(vec![serial.into()]), 0),
        };
        // Within one incarnation, the term and the serial number only grow.
        let sequence = self.term.map_or(0, |term| 1 + term + self.input.map_or(0, |(_, serial)| serial));
        Record {
            node: DEVICE,
            version: Version { incarnation: self.incarnation.into(), sequence: sequence.into() },
            known_answer: None,
            original: None,
            input: self.input.map(build_input),
            presence: self.term.map(|term| Presence { round: Round(term.into()), ..Presence::default() }),
        }
    }
}

/// The index of an entry. The default is the empty one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EntryId(u16);

pub struct Entries {
    mesh: Arc<Mesh>,
    key: SigningKey,
    entries: Vec<Entry>,
    records: BTreeMap<RecordFields, EntryId>,
    merges: BTreeMap<[EntryId; 2], EntryId>,
}

fn intern_entry(entries: &mut Vec<Entry>, entry: &Entry) -> EntryId {
    let index = entries.iter().position(|other| other == entry).unwrap_or(entries.len());
    if index == entries.len() {
        entries.push(entry.clone());
    }
    EntryId(index as u16)
}

impl Entries {
    pub fn new() -> Self {
        let deployment = Deployment::from_edges(2, [(0, 1)], parse_workflow(WORKFLOW).unwrap());
        let plan =
            build_plan(&deployment, &nexmoor_processors::build_registry(), KeySource::Seeded(1)).unwrap();
        Self {
            key: plan.device_keys[DEVICE.to_index()].to_signing_key(),
            mesh: plan.mesh,
            entries: vec![Entry::default()],
            records: BTreeMap::new(),
            merges: BTreeMap::new(),
        }
    }

    pub fn sign_record(&mut self, fields: RecordFields) -> EntryId {
        *self.records.entry(fields).or_insert_with(|| {
            let signed = Signed::sign(&self.mesh, &self.key, fields.build_record());
            intern_entry(&mut self.entries, &Entry::from_record(&self.mesh, Arc::new(signed)))
        })
    }

    pub fn merge_entries(&mut self, ids: [EntryId; 2]) -> EntryId {
        *self.merges.entry(ids).or_insert_with(|| {
            let mut table = Table::default();
            ids.iter().for_each(|id| table.merge_entry(DEVICE, &self.entries[usize::from(id.0)]));
            intern_entry(&mut self.entries, table.get_entry(DEVICE))
        })
    }

    /// Returns whether the entry `outer` is at least as new as `inner`.
    pub fn contains_entry(&mut self, outer: EntryId, inner: EntryId) -> bool {
        self.merge_entries([outer, inner]) == outer
    }

    pub fn has_latest_record(&self, id: EntryId, record: EntryId) -> bool {
        let [latest, expected] = [id, record].map(|id| self.entries[usize::from(id.0)].get_latest_record());
        latest == expected
    }

    /// Returns the entry's input as in [`RecordFields::input`].
    pub fn get_input(&self, id: EntryId) -> Option<(u8, u8)> {
        let Version { incarnation, sequence } = self.entries[usize::from(id.0)].get_input()?.version;
        Some((incarnation as u8, sequence as u8))
    }

    pub fn get_presence_term(&self, id: EntryId) -> Option<u8> {
        Some(self.entries[usize::from(id.0)].get_presence()?.round.0 as u8)
    }
}
