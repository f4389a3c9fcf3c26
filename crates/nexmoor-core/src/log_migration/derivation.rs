//! Derives the first table of a region from earlier tables. It is a pure function, so every signer gets the same bits.
//!
//! Invariant: an entry keeps its record version, and its input keeps its id and its round, so T1 and T2 hold across manifests.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::environment::Environment;
use crate::feedback::{RegionState, StateSources, create_state, derive_state};
use crate::manifest::SignedManifest;
use crate::pipeline::replay_next_states;
use crate::table::{Entry, EntryInput, Table};
use crate::wire::{
    Agreement, Boot, CarriedTable, Copies, DerivationPlan, RecordVersion, ReplayPlan, StatePlan,
};
use crate::{Mesh, NodeId, Round};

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
        && plan.state.as_ref().is_none_or(|state| state.list_table_ids().count() <= MAX_COPY_COUNT)
        && mesh.get_zone_nodes(plan.region).iter().all(|node| count_copies(node) <= MAX_COPY_COUNT)
}

/// Returns the plan that reads none of the recovered copies of `plan`, if fewer than `witness_count` reporters list one of
/// their tables. Those reporters may all be corrupt, and may never serve it.
pub(super) fn omit_recovered_copies(mesh: &Mesh, plan: &DerivationPlan) -> Option<DerivationPlan> {
    let (mut plan, witness_count) = (plan.clone(), usize::from(mesh.get_policy().witness_count));
    for copies in plan.copies.iter_mut().filter(|copies| copies.agreement.is_none()) {
        let count_holders = |id| copies.tables.iter().filter(|ids| ids.contains(id)).count();
        if copies.tables.iter().flatten().any(|id| count_holders(id) < witness_count) {
            (copies.tables, copies.is_withheld) = (Vec::new(), true);
        }
    }
    let ids = BTreeSet::from_iter(plan.list_table_ids());
    plan.locations.retain(|(id, _)| ids.contains(id));
    plan.copies.iter().any(|copies| copies.is_withheld).then_some(plan)
}

/// Returns a disputed entry whose input no disk covers. Only a boot that knows its input to be the latest replaces it.
fn create_withheld_entry(mesh: &Mesh) -> Entry {
    let id = RecordVersion { boot: Entry::LOST_BOOT, sequence: 0 };
    let input = EntryInput { id, round: mesh.get_base_round(), values: None, submitted_s: 0 };
    Entry { input: Some(input), is_unknown: true, is_input_refused: true, ..Entry::default() }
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
    let input = entry.input.as_ref().map(convert_input);
    let has_values = |input: &Option<EntryInput>| input.as_ref().is_some_and(|input| input.values.is_some());
    Some(Entry {
        is_input_dropped: entry.is_input_dropped || (has_values(&entry.input) && !has_values(&input)),
        input,
        accused: 0,
        is_input_refused: entry.is_disputed(),
        ..*entry
    })
}

fn hash_input(entry: &Entry) -> Digest {
    Digest::compute("input of a copy", &(&entry.input, entry.is_faulty, entry.is_disputed()))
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

/// Returns the newest entry of `copies`, as an unknown one. Unless `witness_count` copies have its input, that is disputed:
/// its holders may have forged it, and may as well be the only ones left with an acknowledged input.
fn select_recovered(copies: Vec<Vec<Entry>>, witness_count: u8) -> Entry {
    let holder_counts = count_holders(copies.iter().map(Vec::as_slice));
    let mut entry = select_newest(copies.into_iter().flatten());
    if entry.input.is_some() && holder_counts[&hash_input(&entry)] < witness_count.into() {
        (entry.is_input_refused, entry.is_faulty) = (true, false);
    }
    Entry { is_unknown: true, ..entry }
}

/// Returns the input of each device in the round of `replay`, whose tables must be in `tables`.
fn list_replayed_inputs(
    mesh: &Mesh,
    replay: &ReplayPlan,
    tables: &BTreeMap<Digest, Arc<CarriedTable>>,
) -> Vec<Option<Vec<f64>>> {
    let find_input = |node: NodeId| {
        let find_entry = |id: &Digest| convert_entry(mesh, &tables[id], node);
        let entry = replay.tables.iter().find_map(find_entry);
        let entry =
            entry.unwrap_or_else(|| select_newest(replay.substitute_tables.iter().filter_map(find_entry)));
        Some(entry.input?.values?.to_vec())
    };
    mesh.get_nodes().map(find_input).collect()
}

/// Returns the state of each region of `former` after the replay of `plan`, or `None` if that is no round of `former`.
fn replay_round(
    environment: &Environment,
    plan: &StatePlan,
    tables: &BTreeMap<Digest, Arc<CarriedTable>>,
    former: &SignedManifest,
) -> Option<Vec<RegionState>> {
    let (replay, mesh) = (plan.replay.as_ref()?, Arc::new(Mesh::new(former.to_manifest().ok()?).ok()?));
    (replay.binding.is_well_formed(&mesh) && plan.tables.len() == mesh.get_regions().len()).then_some(())?;
    let environment = Environment::for_observer(mesh.clone(), environment.registry.build_stages(&mesh).ok()?);
    // The tables of the first manifest begin without a state.
    let states = mesh.get_regions().iter().zip(&plan.tables).map(|(region, id)| {
        let stored = tables[id].table.get_states().last().cloned();
        (*region, stored.unwrap_or_else(|| Arc::new(create_state(&environment, *region))))
    });
    let inputs = list_replayed_inputs(&mesh, replay, tables);
    Some(replay_next_states(&environment, &replay.binding.header, &inputs, states.collect()))
}

/// Returns the first state of the region of `plan`, or `None` if the workflow has none. Its tables must be in `tables`, and
/// `former` must be the manifest of its replay.
pub(super) fn derive_first_state(
    environment: &Environment,
    plan: &DerivationPlan,
    tables: &BTreeMap<Digest, Arc<CarriedTable>>,
    former: Option<&SignedManifest>,
) -> Option<RegionState> {
    let Some(state) = &plan.state else { return derive_state(environment, plan.region, None) };
    let &StatePlan { log_version, is_same_region, is_diverged, tables: ref ids, .. } = state;
    let stored = || ids.iter().map(|id| tables[id].table.get_states().last().map(Arc::as_ref));
    let replayed = former.and_then(|former| replay_round(environment, state, tables, former));
    let sources = StateSources {
        log_version,
        is_same_region,
        is_diverged,
        states: replayed
            .as_ref()
            .map_or_else(|| stored().flatten().collect(), |states| states.iter().collect()),
        is_estimate: state.is_estimate || state.replay.is_some() != replayed.is_some(),
        exact_cycle: stored().map(|state| state?.find_latest_cycle()).min().flatten(),
    };
    derive_state(environment, plan.region, Some(&sources))
}

/// Returns the table of `plan`, or `None` if one of its tables is not in `tables`. The plan's region must be valid.
pub(super) fn derive_table(
    mesh: &Mesh,
    plan: &DerivationPlan,
    tables: &BTreeMap<Digest, Arc<CarriedTable>>,
) -> Option<Table> {
    plan.list_table_ids().all(|id| tables.contains_key(&id)).then_some(())?;
    let derive_entry = |node: &NodeId| {
        let read_copy = |ids: &Vec<Digest>| {
            Vec::from_iter(ids.iter().filter_map(|id| convert_entry(mesh, &tables[id], *node)))
        };
        let merge = |copies: &Copies| {
            let entries = copies.tables.iter().map(read_copy).collect();
            match copies.agreement {
                Some(agreement) => select_agreed(entries, agreement),
                None if copies.is_withheld => create_withheld_entry(mesh),
                None => select_recovered(entries, mesh.get_policy().witness_count),
            }
        };
        let entries =
            Vec::from_iter(plan.copies.iter().filter(|copies| copies.devices.contains(*node)).map(merge));
        Entry { is_unknown: entries.iter().any(|entry| entry.is_unknown), ..select_newest(entries) }
    };
    Some(Table::new(mesh.get_zone_nodes(plan.region).iter().map(derive_entry).collect()))
}
