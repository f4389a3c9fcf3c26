//! Derives the first table of a region from earlier tables. It is a pure function, so every signer gets the same bits.
//!
//! Invariant: an entry keeps its stamp, and its input keeps its id and its round, so T1 and T2 hold across manifests.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::table::{Entry, EntryInput, Table};
use crate::wire::{Boot, CarriedTable, Copies, DerivationPlan};
use crate::{Mesh, NodeId, Round};

/// Orders the inputs of one device in real time. Those of one round and of different boots were never both decided.
fn rank_input(entry: &Entry) -> Option<(Round, Boot, u32)> {
    entry.input.as_ref().map(|input| (input.round, input.id.boot, input.id.sequence))
}

fn select_newest(entries: impl Iterator<Item = Entry>) -> Entry {
    entries.max_by_key(|entry| (rank_input(entry), entry.record_round)).unwrap_or_default()
}

/// Returns the entry of `node` in `carried`, with its input converted as its device converts it.
fn convert_entry(mesh: &Mesh, carried: &CarriedTable, node: NodeId) -> Option<Entry> {
    let key = mesh.get_manifest().devices[node.to_index()].get_key_prefix();
    let entry = carried.table.get_entries().get(carried.keys.iter().position(|other| *other == key)?)?;
    let convert_input = |input: &EntryInput| {
        let reading = input.to_input().reading.convert_fields(&carried.fields, mesh).apply_limits(mesh, node);
        EntryInput { values: reading.values, ..*input }
    };
    Some(Entry {
        input: entry.input.as_ref().map(convert_input),
        accused: 0,
        is_input_refused: false,
        ..*entry
    })
}

/// Returns the newest of `entries`, one from each copy, on which enough copies agree.
fn merge_copies(copies: &Copies, entries: &[Entry]) -> Entry {
    let count_entries =
        |predicate: &dyn Fn(&Entry) -> bool| entries.iter().filter(|entry| predicate(entry)).count();
    let is_agreed = |entry: &&Entry| {
        let count =
            count_entries(&|other| (&other.input, other.is_faulty) == (&entry.input, entry.is_faulty));
        count >= copies.agreement_count.into()
    };
    let mut entry = select_newest(entries.iter().filter(is_agreed).cloned());
    let covered_count = count_entries(&|other| rank_input(other) <= rank_input(&entry));
    entry.is_unknown |= copies.quorum.is_none_or(|quorum| covered_count < quorum.into());
    entry
}

/// Returns the table of `plan`, or `None` if one of its tables is not in `tables`. The plan's region must be valid.
pub(super) fn derive_table(
    mesh: &Mesh,
    plan: &DerivationPlan,
    tables: &BTreeMap<Digest, Arc<CarriedTable>>,
) -> Option<Table> {
    let mut ids = plan.copies.iter().flat_map(|copies| copies.tables.iter().flatten());
    ids.all(|id| tables.contains_key(id)).then_some(())?;
    let derive_entry = |node: &NodeId| {
        let read_copy = |ids: &Vec<Digest>| {
            select_newest(ids.iter().filter_map(|id| convert_entry(mesh, &tables[id], *node)))
        };
        let merge =
            |copies: &Copies| merge_copies(copies, &Vec::from_iter(copies.tables.iter().map(read_copy)));
        let entries =
            Vec::from_iter(plan.copies.iter().filter(|copies| copies.devices.contains(*node)).map(merge));
        Entry {
            is_unknown: entries.iter().any(|entry| entry.is_unknown),
            ..select_newest(entries.into_iter())
        }
    };
    Some(Table::new(mesh.get_zone_nodes(plan.region).iter().map(derive_entry).collect()))
}
