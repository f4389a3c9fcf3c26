//! Derives the first table of a region from earlier tables. It is a pure function, so every signer gets the same bits.
//!
//! Invariant: an entry keeps its record version, and its input keeps its id and its round, so T1 and T2 hold across manifests.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::table::{Entry, EntryInput, Table};
use crate::wire::{Agreement, Boot, CarriedTable, Copies, DerivationPlan};
use crate::{Mesh, NodeId, Round, ZoneId};

/// The most holders of one table, and the most copies that one entry follows from. A region has at most 24 site members,
/// so this leaves room for a region that unites dozens of earlier ones.
const MAX_COPY_COUNT: usize = 1024;

/// Returns whether the work on `plan` is bounded by its bytes, of which a list or a run of devices takes only a few.
pub(super) fn is_plan_bounded(mesh: &Mesh, plan: &DerivationPlan) -> bool {
    let count_copies = |node: &NodeId| {
        let copies = plan.copies.iter().filter(|copies| copies.devices.contains(*node));
        copies.map(|copies| copies.tables.len().max(1)).sum::<usize>()
    };
    plan.locations.iter().all(|(_, holders)| holders.is_within(mesh) && holders.get_count() <= MAX_COPY_COUNT)
        && mesh.get_zone_nodes(plan.region).iter().all(|node| count_copies(node) <= MAX_COPY_COUNT)
}

/// Returns the most site members of `region` that have not signed its decided table, for which two sites suffice.
fn count_non_signers(mesh: &Mesh, region: ZoneId) -> usize {
    let (policy, sites) = (mesh.get_policy(), mesh.get_first_configuration().get_sites(mesh, region));
    // The earlier manifest may have had room for more sites than this one.
    let site_size = sites.0.iter().map(|site| site.members.len()).max().unwrap_or(0);
    (policy.get_site_count() * site_size).saturating_sub(2 * usize::from(policy.witness_count))
}

/// Orders the inputs of one device in real time. Those of one round and of different boots were never both decided.
fn rank_input(entry: &Entry) -> Option<(Round, Boot, u32)> {
    entry.input.as_ref().map(|input| (input.round, input.id.boot, input.id.sequence))
}

fn select_newest(entries: impl IntoIterator<Item = Entry>) -> Entry {
    entries.into_iter().max_by_key(|entry| (rank_input(entry), entry.record_round)).unwrap_or_default()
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

fn hash_input(entry: &Entry) -> Digest {
    Digest::compute("input of a copy", &(&entry.input, entry.is_faulty))
}

/// Returns the number of `copies` that have each input, by [`hash_input`].
fn count_holders<'a>(copies: impl Iterator<Item = &'a [Entry]>) -> BTreeMap<Digest, usize> {
    let mut counts = BTreeMap::new();
    for input in copies.flat_map(|copy| BTreeSet::from_iter(copy.iter().map(hash_input))) {
        *counts.entry(input).or_default() += 1;
    }
    counts
}

/// Returns the newest entry on which enough `copies` agree. Within a copy, the newest entry counts.
fn select_agreed(copies: Vec<Vec<Entry>>, Agreement { holder_count, quorum }: Agreement) -> Entry {
    let entries = Vec::from_iter(copies.into_iter().map(select_newest));
    let holder_counts = count_holders(entries.chunks(1));
    let is_agreed = |entry: &&Entry| holder_counts[&hash_input(entry)] >= holder_count.into();
    let mut entry = select_newest(entries.iter().filter(is_agreed).cloned());
    let covered_count = entries.iter().filter(|other| rank_input(other) <= rank_input(&entry)).count();
    entry.is_unknown |= covered_count < quorum.into();
    entry
}

/// Returns the newest entry of `copies` that is not refuted, as an unknown one. Apart from the first `stale_count`
/// copies, the last decided entry is absent only from the disks of members that did not sign it, and of corrupt ones. So
/// an entry is refuted if it would take more corrupt members to deny it than to forge it.
fn select_unrefuted(copies: Vec<Vec<Entry>>, stale_count: usize, non_signer_count: usize) -> Entry {
    let current = copies.iter().skip(stale_count).filter(|copy| !copy.is_empty()).map(Vec::as_slice);
    let (current_count, current_holder_counts) = (current.clone().count(), count_holders(current));
    let holder_counts = count_holders(copies.iter().map(Vec::as_slice));
    let is_unrefuted = |entry: &&Entry| {
        let input = hash_input(entry);
        let denier_count = current_count - current_holder_counts.get(&input).unwrap_or(&0);
        denier_count <= non_signer_count + holder_counts[&input]
    };
    Entry { is_unknown: true, ..select_newest(copies.iter().flatten().filter(is_unrefuted).cloned()) }
}

/// Returns the table of `plan`, or `None` if one of its tables is not in `tables`. The plan's region must be valid.
pub(super) fn derive_table(
    mesh: &Mesh,
    plan: &DerivationPlan,
    tables: &BTreeMap<Digest, Arc<CarriedTable>>,
) -> Option<Table> {
    let mut ids = plan.copies.iter().flat_map(|copies| copies.tables.iter().flatten());
    ids.all(|id| tables.contains_key(id)).then_some(())?;
    let non_signer_count = count_non_signers(mesh, plan.region);
    let derive_entry = |node: &NodeId| {
        let read_copy = |ids: &Vec<Digest>| {
            Vec::from_iter(ids.iter().filter_map(|id| convert_entry(mesh, &tables[id], *node)))
        };
        let merge = |copies: &Copies| {
            let entries = copies.tables.iter().map(read_copy).collect();
            match copies.agreement {
                Some(agreement) => select_agreed(entries, agreement),
                None => select_unrefuted(entries, copies.stale_count, non_signer_count),
            }
        };
        let entries =
            Vec::from_iter(plan.copies.iter().filter(|copies| copies.devices.contains(*node)).map(merge));
        Entry { is_unknown: entries.iter().any(|entry| entry.is_unknown), ..select_newest(entries) }
    };
    Some(Table::new(mesh.get_zone_nodes(plan.region).iter().map(derive_entry).collect()))
}
