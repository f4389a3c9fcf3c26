//! Selects the stages' state from the reporters' disks, where the checkpoint's tables lack it or are gone.
//!
//! Invariant: the selected states cover every earlier region and include the same binding rounds. Of those that two
//! reporters know, they lack at most the last, which is then replayed (M4 in `docs/internals/manifest-changes.md`).

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use super::selection::MIN_EPOCH_WITNESS_COUNT;
use crate::crypto::Digest;
use crate::ids::collect_unique_ids;
use crate::wire::{ReplayPlan, Report, StatePlan, StateVersion};
use crate::{NodeId, ZoneId};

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

/// Returns each version for which `reports` hold a state of every region.
fn list_candidates(reports: &[&Report]) -> Vec<StateCandidate> {
    let mut holders = BTreeMap::<StateVersion, BTreeMap<(ZoneId, Digest), BTreeSet<NodeId>>>::new();
    for (node, held) in reports.iter().flat_map(|report| report.states.iter().map(|held| (report.node, held)))
    {
        holders.entry(held.version).or_default().entry((held.region, held.id)).or_default().insert(node);
    }
    let build_candidate =
        |(version, states): (StateVersion, BTreeMap<(ZoneId, Digest), BTreeSet<NodeId>>)| {
            let region_count = find_region_count(reports, version.log_version)?;
            // A state with more holders displaces a forged one, also of a region that does not exist.
            let mut states = Vec::from_iter(states.into_iter().map(|(state, nodes)| (nodes.len(), state)));
            states.sort_by_key(|(holder_count, _)| core::cmp::Reverse(*holder_count));
            let mut regions = BTreeSet::new();
            states.retain(|(_, (region, _))| regions.insert(*region));
            let holder_count = states.get(region_count.checked_sub(1)?)?.0;
            states.truncate(region_count);
            states.sort_by_key(|(_, state)| *state);
            Some(StateCandidate {
                version,
                holder_count,
                ids: states.iter().map(|(_, (_, id))| *id).collect(),
            })
        };
    holders.into_iter().filter_map(build_candidate).collect()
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

/// Returns the latest version before `version` that two holders of `version` hold too. A table has the last two states.
fn find_previous_version(reports: &[&Report], version: StateVersion) -> Option<StateVersion> {
    let find_previous = |report: &&Report| {
        let versions =
            report.states.iter().map(|held| StateVersion { has_iterations: false, ..held.version });
        versions.clone().find(|other| *other == version)?;
        versions.filter(|other| *other < version && other.log_version == version.log_version).max()
    };
    let mut versions = Vec::from_iter(reports.iter().filter_map(find_previous));
    versions.sort_unstable();
    versions.into_iter().nth_back(MIN_EPOCH_WITNESS_COUNT - 1)
}

/// Returns the one of `values` that most others equal.
fn find_most_frequent<T: PartialEq>(values: impl Iterator<Item = T> + Clone) -> Option<T> {
    values.clone().max_by_key(|value| values.clone().filter(|other| other == value).count())
}

/// Returns the binding round of `version` as most `reports` describe it, with the tables that they hold.
fn plan_replay(reports: &[&Report], version: StateVersion) -> Option<ReplayPlan> {
    let claims = Vec::from_iter(reports.iter().filter_map(|report| {
        report
            .binding_rounds
            .iter()
            .find(|(binding, _)| StateVersion::from_binding_round(binding.round) == version)
    }));
    let binding = find_most_frequent(claims.iter().map(|(binding, _)| binding))?;
    let held = BTreeMap::from_iter(
        reports.iter().flat_map(|report| &report.tables).map(|(id, regions)| (*id, regions)),
    );
    // A later decision that keeps the input snapshot names other tables with the same inputs.
    let find_table = |index: usize| {
        let ids = claims.iter().filter(|(other, _)| other == binding).filter_map(|(_, ids)| ids.get(index));
        find_most_frequent(ids.copied().filter(|id| held.contains_key(id)))
    };
    let region_count = find_most_frequent(claims.iter().map(|(_, ids)| ids.len()))?;
    let tables = Vec::from_iter((0..region_count).filter_map(find_table));
    let covered = BTreeSet::from_iter(tables.iter().map(|id| held[id]));
    let uncovered =
        held.iter().filter(|(_, regions)| tables.len() < region_count && !covered.contains(*regions));
    let substitute_tables = collect_unique_ids(uncovered.map(|(id, _)| *id));
    Some(ReplayPlan { binding: binding.clone(), tables, substitute_tables })
}

/// Returns the states after the last known binding round, or else those that it has read, with its replay if a reporter
/// describes it. `unsaved_version` is that round, if a checkpoint proves it to be the last.
///
/// Any earlier states stay lost, since the operator's confirmation does not show how many cycles they lack.
pub(super) fn select_surviving_state(
    reports: &[&Report],
    unsaved_version: Option<StateVersion>,
    witness_count: usize,
) -> Option<StatePlan> {
    let min_version = find_min_version(reports);
    let last_version = unsaved_version.unwrap_or(min_version);
    if let Some(candidate) = select_candidate(reports, min_version.max(last_version), witness_count) {
        return Some(candidate.to_plan());
    }
    let replay = plan_replay(reports, last_version);
    let previous_version = match &replay {
        Some(replay) => StateVersion { round: replay.binding.state_round, ..last_version },
        None => find_previous_version(reports, last_version).unwrap_or(min_version).min(min_version),
    };
    let candidate = select_candidate(reports, previous_version, witness_count)?;
    Some(StatePlan { replay: replay.filter(|_| candidate.version < last_version), ..candidate.to_plan() })
}
