//! Selects the stages' state from the reporters' disks, where the checkpoint's tables lack it or are gone.
//!
//! Invariant: the selected states cover every earlier region. Unless they are marked as an estimate, they include every binding
//! round that two reporters know, or lack only the last, which is then replayed (M4 in `docs/internals/manifest-changes.md`).

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use core::cmp::Reverse;

use super::REQUIRED_SITE_COUNT;
use super::selection::MIN_EPOCH_WITNESS_COUNT;
use crate::crypto::Digest;
use crate::ids::collect_unique_ids;
use crate::wire::{HeldState, ReplayPlan, Report, StatePlan, StateVersion, Threshold};
use crate::{Mesh, NodeId};

/// One state of each earlier region.
pub(super) struct StateCandidate {
    pub version: StateVersion,
    /// The fewest reporters that hold one of the states.
    pub holder_count: usize,
    ids: Vec<Digest>,
}

impl StateCandidate {
    pub fn to_plan(&self) -> StatePlan {
        StatePlan { log_version: self.version.log_version, tables: self.ids.clone(), ..StatePlan::default() }
    }
}

/// Returns the number of regions that most `reports` state for the log of `log_version`.
fn find_region_count(reports: &[&Report], log_version: u32) -> Option<usize> {
    let mut reporter_counts = BTreeMap::<u32, usize>::new();
    for report in reports {
        if let Some((_, count)) = report.region_counts.iter().find(|(other, _)| *other == log_version) {
            *reporter_counts.entry(*count).or_default() += 1;
        }
    }
    Some(reporter_counts.into_iter().max_by_key(|(_, reporter_count)| *reporter_count)?.0 as usize)
}

/// Returns the number of `reports` that hold each state.
fn count_holders(reports: &[&Report]) -> BTreeMap<HeldState, usize> {
    let mut counts = BTreeMap::new();
    for held in reports.iter().flat_map(|report| BTreeSet::from_iter(&report.states)) {
        *counts.entry(*held).or_default() += 1;
    }
    counts
}

/// Returns the first of `states` of each region, if the log of `version` has so many regions. Each has its number of holders.
fn cover_regions(
    reports: &[&Report],
    version: StateVersion,
    mut states: Vec<(HeldState, usize)>,
) -> Option<StateCandidate> {
    let (region_count, mut regions) = (find_region_count(reports, version.log_version)?, BTreeSet::new());
    states.retain(|(held, _)| regions.insert(held.region));
    let holder_count = states.get(region_count.checked_sub(1)?)?.1;
    states.truncate(region_count);
    states.sort_by_key(|(held, _)| held.region);
    Some(StateCandidate { version, holder_count, ids: states.iter().map(|(held, _)| held.id).collect() })
}

/// Returns each version for which `reports` hold a state of every region.
fn list_candidates(reports: &[&Report]) -> Vec<StateCandidate> {
    let mut states = Vec::from_iter(count_holders(reports));
    // A state with more holders displaces a forged one, also of a region that does not exist.
    states.sort_by_key(|(held, holder_count)| (held.version, Reverse(*holder_count)));
    let versions = states.chunk_by(|first, second| first.0.version == second.0.version);
    versions.filter_map(|states| cover_regions(reports, states[0].0.version, states.into())).collect()
}

/// Returns each region's latest state in the log of `version`, and prefers those with two holders.
fn select_latest_states(reports: &[&Report], version: StateVersion) -> Option<StateCandidate> {
    let mut states = Vec::from_iter(count_holders(reports));
    states.retain(|(held, _)| held.version.log_version == version.log_version);
    states.sort_by_key(|&(held, count)| Reverse((count.min(MIN_EPOCH_WITNESS_COUNT), held.version, count)));
    cover_regions(reports, version, states)
}

/// Returns the earliest version that includes every binding round that two of `reports` know. A single corrupt reporter
/// thus cannot discard the state.
fn find_min_version(reports: &[&Report]) -> StateVersion {
    let mut versions = Vec::from_iter(reports.iter().map(|report| report.min_state_version));
    versions.sort_unstable();
    versions.into_iter().nth_back(MIN_EPOCH_WITNESS_COUNT - 1).unwrap_or_default()
}

/// Returns the states from `min_version` on that have the most holders, up to `witness_count`, and of those the latest.
pub(super) fn select_candidate(
    reports: &[&Report],
    min_version: StateVersion,
    witness_count: usize,
) -> Option<StateCandidate> {
    let candidates = list_candidates(reports).into_iter();
    candidates
        .filter(|candidate| candidate.version >= min_version)
        .max_by_key(|candidate| (candidate.holder_count.min(witness_count), candidate.version))
}

/// Returns the one of `values` that most others equal.
fn find_most_frequent<T: PartialEq>(values: impl Iterator<Item = T> + Clone) -> Option<T> {
    values.clone().max_by_key(|value| values.clone().filter(|other| other == value).count())
}

/// Returns whether enough sites of each region can sign for a replay under the manifest with `digest`.
fn can_replay(mesh: &Mesh, reports: &[&Report], digest: Digest) -> bool {
    let has_manifest = |node: &NodeId| match reports.iter().find(|report| report.node == *node) {
        Some(report) => report.former_manifests.contains(&digest.to_prefix()),
        None => !mesh.get_manifest().lineage.added.contains(*node),
    };
    mesh.get_first_configuration().regions.iter().all(|sites| {
        let capable = sites.0.iter().filter(|site| {
            let signers = Vec::from_iter(site.members.iter().copied().filter(has_manifest));
            Threshold::for_batch(mesh, sites, site).is_met(mesh, &signers)
        });
        capable.count() >= sites.0.len().min(REQUIRED_SITE_COUNT)
    })
}

/// Returns the states that the binding round of `version` has read, with that round as most `reports` describe it.
fn plan_replay(mesh: &Mesh, reports: &[&Report], version: StateVersion) -> Option<StatePlan> {
    let mut claims = Vec::from_iter(reports.iter().filter_map(|report| {
        report
            .binding_rounds
            .iter()
            .find(|(binding, _)| StateVersion::from_binding_round(binding.header.round) == version)
    }));
    let binding = find_most_frequent(claims.iter().map(|(binding, _)| binding))?.clone();
    claims.retain(|(other, _)| *other == binding);
    can_replay(mesh, reports, binding.manifest).then_some(())?;
    let read_version = StateVersion::from_state_id(version.log_version, binding.header.state.round);
    let candidate =
        list_candidates(reports).into_iter().find(|candidate| candidate.version == read_version)?;
    let held = BTreeMap::from_iter(
        reports.iter().flat_map(|report| &report.tables).map(|(id, regions)| (*id, regions)),
    );
    // A later decision that keeps the input snapshot names other tables with the same inputs.
    let find_table = |index: usize| {
        let ids = claims.iter().filter_map(|(_, ids)| *ids.get(index)?);
        find_most_frequent(ids.filter(|id| held.contains_key(id)))
    };
    let tables = Vec::from_iter((0..candidate.ids.len()).filter_map(find_table));
    let (covered, lacks_inputs) =
        (BTreeSet::from_iter(tables.iter().map(|id| held[id])), tables.len() < candidate.ids.len());
    let uncovered = held.iter().filter(|(_, regions)| lacks_inputs && !covered.contains(*regions));
    let substitute_tables = collect_unique_ids(uncovered.map(|(id, _)| *id));
    Some(StatePlan {
        replay: Some(ReplayPlan { binding, tables, substitute_tables }),
        is_estimate: lacks_inputs || claims.len() < reports.len().min(MIN_EPOCH_WITNESS_COUNT),
        ..candidate.to_plan()
    })
}

/// Returns the states after the last known binding round, or else those that it has read with its replay, or else each
/// region's latest as an estimate. `unsaved_version` is that round, if a checkpoint proves it to be the last.
pub(super) fn select_surviving_state(
    mesh: &Mesh,
    reports: &[&Report],
    unsaved_version: Option<StateVersion>,
) -> Option<StatePlan> {
    let (min_version, witness_count) = (find_min_version(reports), mesh.get_policy().witness_count.into());
    let last_version = unsaved_version.unwrap_or(min_version);
    let saved = select_candidate(reports, min_version.max(last_version), witness_count);
    (saved.map(|candidate| candidate.to_plan()).or_else(|| plan_replay(mesh, reports, last_version))).or_else(
        || Some(StatePlan { is_estimate: true, ..select_latest_states(reports, last_version)?.to_plan() }),
    )
}
