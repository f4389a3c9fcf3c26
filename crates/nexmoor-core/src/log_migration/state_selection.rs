//! Selects the stages' state from the reporters' disks, where the checkpoint's tables lack it or are gone.
//!
//! Invariant: the selected states cover every earlier region and include the same binding rounds, among them each one
//! that two reporters know (M4 in `docs/internals/manifest-changes.md`).

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use super::selection::MIN_EPOCH_WITNESS_COUNT;
use crate::crypto::Digest;
use crate::wire::{Report, StatePlan, StateVersion};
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
pub(super) fn find_min_version(reports: &[&Report]) -> StateVersion {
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
