//! Derives a region's first state under a new manifest. It is a pure function, so every signer gets the same bits.
//!
//! Invariant: an element gets its initial value only if the operator has reset its stage, or if no earlier table has had it.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::initial::create_series;
use super::{Elements, RegionState, Series};
use crate::environment::Environment;
use crate::manifest::{Loss, StateHistory};
use crate::wire::{StateEstimate, StateStatus};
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
    /// [`StatePlan::is_estimate`](crate::wire::StatePlan::is_estimate). Only then may `states` include different rounds.
    pub is_estimate: bool,
    /// [`StateEstimate::exact_cycle`].
    pub exact_cycle: Option<u64>,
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
        let sources @ StateSources { log_version, is_same_region, is_diverged, states, .. } = match sources {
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
            return Series { status: derive_status(manifest, sources, same.status), ..Series::clone(same) };
        }
        let has_all_keys = move_elements(environment, (stage_index, region), &earlier, &mut series);
        if expects_all_keys && !has_all_keys {
            return lost;
        }
        // A state that has begun since that log includes none of its rounds.
        if earlier.is_empty() && spec.find_oldest_continued_manifest() > Some(*log_version) {
            return series;
        }
        let statuses = earlier.iter().map(|series| series.status);
        let latest = statuses.max_by_key(|status| {
            (*status != StateStatus::Initial, status.get_time().map(|time| time.get_latest_cycle()))
        });
        Series { status: derive_status(manifest, sources, latest.unwrap_or_default()), ..series }
    };
    let series = Vec::from_iter(manifest.workflow.list_state_histories().map(derive_series));
    (!series.is_empty()).then_some(RegionState { round: Round(0), series })
}

/// Returns what the `earlier` status of `sources` becomes under `manifest`, which may accept an estimate and tell the time.
fn derive_status(manifest: &Manifest, sources: &StateSources<'_>, earlier: StateStatus) -> StateStatus {
    let &StateSources { log_version, is_estimate, exact_cycle, .. } = sources;
    let estimate = (earlier.get_estimate()).or(is_estimate.then(|| StateEstimate {
        log_version,
        exact_cycle,
        time: earlier.get_time(),
    }));
    let mut status =
        estimate.map_or(earlier, |estimate| estimate.time.map_or(StateStatus::Initial, StateStatus::Timed));
    if !manifest.workflow.policy.has_timed_state() {
        status = status.get_cycle().map_or(status, StateStatus::After);
    }
    // An epoch starts in the cycle after its plan.
    if let Some(epoch) = manifest.lineage.epoch.filter(|_| manifest.starts_epoch()) {
        status = status
            .confirm_clocks(manifest.workflow.policy.locate_cycle(epoch.start_time).0.saturating_sub(1));
    }
    let ancestry = &manifest.lineage.ancestry;
    estimate
        .filter(|estimate| !ancestry.has_accepted_since(Loss::EXACT_STATE, estimate.log_version))
        .map_or(status, |estimate| {
            StateStatus::Estimated(StateEstimate { time: status.get_time(), ..estimate })
        })
}
