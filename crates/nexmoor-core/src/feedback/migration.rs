//! Derives a region's first state under a new manifest. It is a pure function, so every signer gets the same bits.
//!
//! Invariant: an element gets its initial value only if the operator has reset its stage, or if no earlier table has had it.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::initial::create_series;
use super::{Elements, RegionState, Series};
use crate::environment::Environment;
use crate::manifest::StateHistory;
use crate::wire::StateStatus;
use crate::{Manifest, Round, ZoneId};

/// The states of the earlier log, which include the same binding rounds.
pub(crate) struct StateSources<'a> {
    /// The manifest version of that log, or 0 if there has been none.
    pub log_version: u32,
    /// Whether `states` is that of the region that has had the same devices and elements. Otherwise it has every region's.
    pub is_same_region: bool,
    /// Whether the manifest of that log is not an ancestor of the new one, as after the theft of a key.
    pub is_diverged: bool,
    /// Tables of the first manifest have no state before its first binding round, nor have those of a stateless workflow.
    pub states: Vec<&'a RegionState>,
}

/// Moves the elements of `earlier` to the devices of `series` that hold their keys now. Returns whether `earlier` has
/// every key that a [`Stateful`](crate::stage::Stateful) stage needs.
fn move_elements(
    environment: &Environment,
    (stage_index, region): (usize, ZoneId),
    earlier: &[&Series],
    series: &mut Series,
) -> bool {
    let (mesh, stage) = (&*environment.mesh, environment.stages[stage_index].get_state());
    let is_summed = |key: u64| stage.is_some_and(|stage| stage.is_summed(key));
    let convert_keys = |mut elements: Elements| {
        stage.inspect(|stage| stage.convert_former_keys(mesh, &mut elements));
        elements
    };
    let mut values = BTreeMap::<u64, f64>::new();
    for (key, value) in earlier.iter().flat_map(|series| &series.devices).cloned().flat_map(convert_keys) {
        let sum = values.get(&key).filter(|_| is_summed(key)).map_or(value, |sum| sum + value);
        values.insert(key, sum);
    }
    // The first element of the mesh with a key takes the whole sum.
    let mut holders = BTreeMap::new();
    for (stage, node) in stage.into_iter().flat_map(|stage| mesh.get_nodes().map(move |node| (stage, node))) {
        for element in stage.list_elements(mesh, node).into_iter().filter(|element| is_summed(element.key)) {
            holders.entry(element.key).or_insert(node);
        }
    }
    for (node, elements) in mesh.get_zone_nodes(region).iter().zip(&mut series.devices) {
        // A stage's value may have another length than its initial one.
        if let (None, Some((first_key, _))) =
            (stage, elements.first().filter(|(key, _)| values.contains_key(key)))
        {
            let keys = (0..).map(|index| first_key.wrapping_add(index));
            *elements = keys.map_while(|key| Some((key, *values.get(&key)?))).collect();
        }
        for (key, value) in elements.iter_mut().filter(|(key, _)| values.contains_key(key)) {
            let is_first = holders.get(key) == Some(node) && holders.remove(key).is_some();
            *value = if is_first || !is_summed(*key) { values[key] } else { 0.0 };
        }
    }
    let mut keys = series.devices.iter().flatten().map(|(key, _)| *key);
    stage.is_none_or(|stage| keys.all(|key| values.contains_key(&key) || stage.is_optional(key)))
}

/// Returns the state of the first table of `region`, or `None` if the workflow has no state. Without `sources`, every
/// state that the manifest continues is lost.
pub(crate) fn derive_state(
    environment: &Environment,
    region: ZoneId,
    sources: Option<&StateSources<'_>>,
) -> Option<RegionState> {
    let manifest = environment.mesh.get_manifest();
    let derive_series = |(stage_index, history): (usize, StateHistory)| {
        let (spec, mut series) =
            (&manifest.workflow.stages[stage_index], create_series(environment, stage_index, region));
        let lost = Series::new(spec, StateStatus::Lost, Vec::new());
        let StateSources { log_version, is_same_region, is_diverged, states } = match sources {
            _ if history.first_manifest == manifest.version => return series,
            None => return lost,
            Some(sources) => sources,
        };
        let earlier = Vec::from_iter(states.iter().filter_map(|state| state.find_series(spec)));
        // `history` says nothing about a diverged manifest, which may have ended any element that its states lack.
        let expects_all_keys = (*is_diverged || history.layout_manifest <= *log_version)
            && (*log_version > 1 || !states.is_empty());
        if states.iter().any(|state| state.series.is_empty())
            || earlier.iter().any(|series| series.status == StateStatus::Lost)
            || (expects_all_keys && earlier.is_empty())
        {
            return lost;
        }
        if let Some(same) = earlier.first().filter(|_| *is_same_region) {
            return Series::clone(same);
        }
        let has_all_keys = move_elements(environment, (stage_index, region), &earlier, &mut series);
        if expects_all_keys && !has_all_keys {
            return lost;
        }
        let mut statuses = earlier.iter().map(|series| series.status);
        Series {
            status: statuses.find(|status| *status != StateStatus::Initial).unwrap_or_default(),
            ..series
        }
    };
    let series = Vec::from_iter(manifest.workflow.list_state_histories().map(derive_series));
    (!series.is_empty()).then_some(RegionState { round: Round(0), series })
}

/// Returns `state` at the operator's time, if `manifest` tells that. An epoch starts in the cycle after its plan.
pub(crate) fn confirm_clocks(manifest: &Manifest, mut state: RegionState) -> RegionState {
    if let Some(epoch) = manifest.lineage.epoch.filter(|_| manifest.starts_epoch()) {
        let cycle = manifest.workflow.policy.locate_cycle(epoch.start_time).0.saturating_sub(1);
        state.series.iter_mut().for_each(|series| series.status = series.status.confirm_clocks(cycle));
    }
    state
}
