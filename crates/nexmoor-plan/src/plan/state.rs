//! Decides for each stage with stored state whether a plan continues that state, or begins with the initial values.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nexmoor_core::Mesh;
use nexmoor_core::feedback::compute_layout_hash;
use nexmoor_core::manifest::{
    Loss, Manifest, Setting, StageSpec, StateHistory, UnacceptedLosses, list_allotments,
};
use nexmoor_core::stage::{Algorithm, Registry, SettingError, Settings};

use crate::PlanError;

/// Refuses a stage whose elements depend on another stage's iteration. The log abandons an iteration that an outage has
/// interrupted, and nobody could then tell whether valves have acted on its result.
fn check_sources(mesh: &Mesh, stages: &[Arc<dyn Algorithm>], stage_index: usize) -> Result<(), SettingError> {
    let specs = &mesh.get_manifest().workflow.stages;
    let Some(state) = stages[stage_index].get_state() else { return Ok(()) };
    let mut sources = BTreeSet::from_iter(specs[stage_index].get_upstream_indexes());
    sources.extend(state.list_evaluated_stages());
    while let Some(index) = sources.pop_last() {
        if index != stage_index && stages[index].has_iterations() {
            let message = format!(
                "the state of stage {} depends on this stage's iteration, whose result cannot be computed again after \
                 an outage; expected a method or a processor without an iteration",
                specs[stage_index].name
            );
            return Err(SettingError::new(&specs[index], "method", message));
        }
        sources.extend(specs[index].get_upstream_indexes());
    }
    Ok(())
}

/// Refuses an allotment that resets `every 3M` or `every 3m`, which may mean months. Agents read minutes, as stored manifests
/// require. `m` stays valid if the `previous` plan has it, and in a trial with a period below a minute.
fn check_resets(
    manifest: &Manifest,
    spec: &StageSpec,
    previous: Option<&Manifest>,
) -> Result<(), SettingError> {
    let former = previous.zip(previous.and_then(|previous| find_same_stage(previous, spec)));
    let former = former.map(|(previous, stage)| list_allotments(previous, stage)).unwrap_or_default();
    for allotment in list_allotments(manifest, spec) {
        let (name, resets) = (allotment.parameter, allotment.resets.unwrap_or_default());
        let is_kept = former.iter().any(|other| (other.parameter, other.resets) == (name, allotment.resets));
        let find_count =
            |unit| resets.split_whitespace().find_map(|word| word.strip_suffix(unit)?.parse().ok());
        let means_minutes = is_kept || manifest.workflow.policy.period < Duration::from_secs(60);
        let Some((unit, count)): Option<(char, u64)> = (['M', 'm'].into_iter())
            .filter(|unit| *unit == 'M' || !means_minutes)
            .find_map(|unit| Some((unit, find_count(unit)?)))
        else {
            continue;
        };
        let message = format!(
            "the resets of {name}, {resets:?}, have the ambiguous unit {unit}; expected every {}s for minutes, or \
             monthly, yearly or a number of days, such as every 90d",
            count.saturating_mul(60)
        );
        return Err(SettingError::new(spec, "groups", message));
    }
    Ok(())
}

/// Returns the index of each stage that has stored state, with its history after the `previous` manifest.
pub(super) fn list_histories(
    mesh: &Mesh,
    stages: &[Arc<dyn Algorithm>],
    previous: Option<&Manifest>,
    unix_time: Option<Duration>,
) -> Result<Vec<(usize, StateHistory)>, SettingError> {
    let (Manifest { workflow, version, .. }, mut histories) = (mesh.get_manifest(), Vec::new());
    let earlier_histories = previous.map(map_histories).unwrap_or_default();
    for (index, (spec, algorithm)) in workflow.stages.iter().zip(stages).enumerate() {
        if spec.settings.contains_key(StageSpec::STATE_HISTORY_KEY) {
            return Err(SettingError::new(
                spec,
                StageSpec::STATE_HISTORY_KEY,
                "only the planner writes this setting",
            ));
        }
        check_sources(mesh, stages, index)?;
        check_resets(mesh.get_manifest(), spec, previous)?;
        if let Some(Setting::List(names)) = spec.settings.get(StageSpec::PREVIOUS_KEY)
            && names.len() > workflow.list_previous_indexes(spec).len()
        {
            let message = "it names a stage of balances, and caps.csv has no allotment that adds that stage";
            return Err(SettingError::new(spec, StageSpec::PREVIOUS_KEY, message));
        }
        let state_version =
            Settings::new(mesh, spec).get_integer_in(StageSpec::STATE_VERSION_KEY, 0..=u32::MAX)?;
        if algorithm.get_state().is_none() && workflow.list_previous_readers(index).next().is_none() {
            let message = "the stage has no state, since no stage lists it in previous";
            state_version
                .map_or(Ok(()), |_| Err(SettingError::new(spec, StageSpec::STATE_VERSION_KEY, message)))?;
            continue;
        }
        let (state_version, layout_hash) =
            (state_version.unwrap_or(0), compute_layout_hash(mesh, (spec, &**algorithm))?);
        let earlier = earlier_histories.get(&(spec.name.clone(), spec.get_state_kind())).copied();
        // A mesh that lacks the state takes the initial values of this plan, also if an earlier one began the history.
        let first_time_s = unix_time.map(|time| time.as_secs());
        let earlier = earlier.map(|history| StateHistory { first_time_s, ..history });
        let new = StateHistory {
            first_manifest: *version,
            first_time_s,
            original_manifest: earlier.map_or(*version, |history| history.original_manifest),
            state_version,
            layout_manifest: *version,
            layout_hash,
        };
        let is_stored = previous.is_some_and(|previous| find_same_stage(previous, spec).is_some());
        histories.push((
            index,
            match earlier.filter(|history| history.state_version >= state_version) {
                Some(history) if is_stored && history.layout_hash == layout_hash => history,
                Some(history) => StateHistory { layout_manifest: *version, layout_hash, ..history },
                None => new,
            },
        ));
    }
    Ok(histories)
}

/// Returns the stage of `manifest` that stores a state of the same name and kind as `spec`.
fn find_same_stage<'a>(manifest: &'a Manifest, spec: &StageSpec) -> Option<&'a StageSpec> {
    let stage = &manifest.workflow.stages[manifest.workflow.find_stage_index(&spec.name)?];
    (stage.find_state_history().is_some() && stage.get_state_kind() == spec.get_state_kind()).then_some(stage)
}

/// Returns the history of every state that a mesh may hold under `manifest` or one of its ancestors, by name and kind.
fn map_histories(manifest: &Manifest) -> BTreeMap<(String, String), StateHistory> {
    let mut histories = manifest.lineage.ancestry.ended_states.clone();
    histories.extend(manifest.workflow.list_state_histories().map(|(index, history)| {
        let spec = &manifest.workflow.stages[index];
        ((spec.name.clone(), spec.get_state_kind()), history)
    }));
    histories
}

/// Writes the result of [`list_histories`] into `manifest`. It also keeps the histories of the states that `manifest` ends,
/// so that a later plan can continue them if the mesh never runs this one.
pub(super) fn record_histories(
    manifest: &mut Manifest,
    histories: &[(usize, StateHistory)],
    previous: Option<&Manifest>,
) {
    let mut ended_states = previous.map(map_histories).unwrap_or_default();
    for (index, history) in histories {
        let spec = &mut manifest.workflow.stages[*index];
        spec.settings.insert(StageSpec::STATE_HISTORY_KEY.into(), (*history).into());
        ended_states.remove(&(spec.name.clone(), spec.get_state_kind()));
    }
    manifest.lineage.ancestry.ended_states = ended_states;
}

/// Refuses each loss since `running` that lacks consent. The consent of an earlier plan holds only for a loss that
/// the step from `previous` does not add to.
pub(super) fn check_losses(
    (mesh, stages): (&Mesh, &[Arc<dyn Algorithm>]),
    [running, previous]: [&Manifest; 2],
    registry: &Registry,
) -> Result<(), PlanError> {
    let manifest = mesh.get_manifest();
    let list_losses = |earlier| {
        let ended_elements = list_ended_elements((mesh, stages), earlier, registry)?;
        Ok::<_, PlanError>([manifest.list_losses(earlier, &[]), ended_elements].concat())
    };
    let latest_losses = list_losses(previous)?;
    let losses =
        if running.version == previous.version { latest_losses.clone() } else { list_losses(running)? };
    let (added, inherited) =
        losses.into_iter().partition(|loss| latest_losses.iter().any(|latest| latest.name == loss.name));
    (manifest.check_consent(previous, added).and_then(|()| manifest.check_consent(running, inherited)))
        .map_err(|error| {
            PlanError::new(UnacceptedLosses { earlier_version: running.version, ..error }.to_string())
        })
}

/// Lists the stages of custom processors that continue their state of `previous` without some of its elements, other than
/// those of retired devices. Only such a processor knows its keys, so [`Manifest::list_losses`] cannot.
fn list_ended_elements(
    (mesh, stages): (&Mesh, &[Arc<dyn Algorithm>]),
    previous: &Manifest,
    registry: &Registry,
) -> Result<Vec<Loss>, PlanError> {
    let (manifest, mut losses) = (mesh.get_manifest(), Vec::new());
    for (spec, algorithm) in manifest.workflow.stages.iter().zip(stages) {
        let is_built_in = spec.processor == "allotment" || spec.settings.contains_key(StageSpec::STORAGE_KEY);
        let earlier_spec = find_same_stage(previous, spec).filter(|earlier| {
            earlier.find_state_history().is_some_and(|history| spec.continues_series(history.first_manifest))
        });
        let Some((state, earlier_spec)) = algorithm.get_state().zip(earlier_spec).filter(|_| !is_built_in)
        else {
            continue;
        };
        let earlier_mesh = Mesh::new(previous.clone()).map_err(|error| PlanError::new(error.to_string()))?;
        let earlier = (registry
            .get_factory(earlier_spec)
            .and_then(|factory| factory.build(&earlier_mesh, earlier_spec)))
        .map_err(|error| PlanError::new(format!("in version {}: {error}", previous.version)))?;
        let keys = BTreeSet::from_iter(
            mesh.get_nodes().flat_map(|node| state.list_elements(mesh, node)).map(|element| element.key),
        );
        let names = BTreeSet::from_iter(manifest.devices.iter().map(|device| &device.name));
        let remaining =
            earlier_mesh.get_nodes().filter(|node| names.contains(&previous.devices[node.to_index()].name));
        let mut elements = remaining
            .flat_map(|node| earlier.get_state().map(|state| state.list_elements(&earlier_mesh, node)))
            .flatten();
        if let Some(element) = elements.find(|element| !keys.contains(&element.key)) {
            let cause = format!(
                "stored elements of stage {} end, such as that with the key {}",
                spec.name, element.key
            );
            losses.push(Loss { name: format!("{}.elements", spec.name), cause });
        }
    }
    Ok(losses)
}

/// Returns the report's line for the stage `spec` of `manifest`, if it has stored state. The line is true whether the mesh
/// runs `previous` or one of its ancestors.
pub(super) fn describe_state(
    manifest: &Manifest,
    spec: &StageSpec,
    previous: Option<&Manifest>,
) -> Option<String> {
    let (history, oldest_version) = (spec.find_state_history()?, spec.find_oldest_continued_manifest()?);
    let Some(previous) = previous.filter(|_| history.first_manifest < manifest.version) else {
        return Some("state: begins with the initial values".into());
    };
    let condition = match find_same_stage(previous, spec) {
        None => format!(", unless the mesh runs a plan without it, such as version {}", previous.version),
        Some(_) if oldest_version > 1 => ", unless the mesh still runs an earlier one".into(),
        Some(_) => String::new(),
    };
    Some(format!(
        "state: continues from manifest {oldest_version}{condition}; to begin with the initial values, set state_version = {}",
        u64::from(history.state_version) + 1
    ))
}
