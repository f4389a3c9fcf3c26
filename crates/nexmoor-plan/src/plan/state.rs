//! Decides for each stage with stored state whether a plan continues that state, or begins with the initial values.

use std::collections::BTreeSet;
use std::sync::Arc;

use nexmoor_core::Mesh;
use nexmoor_core::feedback::compute_layout_hash;
use nexmoor_core::manifest::{Manifest, StageSpec, StateHistory};
use nexmoor_core::stage::{Algorithm, SettingError, Settings};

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

/// Returns the index of each stage that has stored state, with its history after the `previous` manifest.
pub(super) fn list_histories(
    mesh: &Mesh,
    stages: &[Arc<dyn Algorithm>],
    previous: Option<&Manifest>,
) -> Result<Vec<(usize, StateHistory)>, SettingError> {
    let (Manifest { workflow, version, .. }, mut histories) = (mesh.get_manifest(), Vec::new());
    for (index, (spec, algorithm)) in workflow.stages.iter().zip(stages).enumerate() {
        if spec.settings.contains_key(StageSpec::STATE_HISTORY_KEY) {
            return Err(SettingError::new(
                spec,
                StageSpec::STATE_HISTORY_KEY,
                "only the planner writes this setting",
            ));
        }
        check_sources(mesh, stages, index)?;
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
        let mut earlier = previous.iter().flat_map(|previous| &previous.workflow.stages);
        let continued = (earlier
            .find(|stage| (&stage.name, &stage.processor) == (&spec.name, &spec.processor)))
        .and_then(StageSpec::find_state_history)
        .filter(|history| history.state_version >= state_version);
        let new =
            StateHistory { first_manifest: *version, state_version, layout_manifest: *version, layout_hash };
        histories.push((
            index,
            match continued {
                Some(history) if history.layout_hash == layout_hash => history,
                Some(history) => StateHistory { layout_manifest: *version, layout_hash, ..history },
                None => new,
            },
        ));
    }
    Ok(histories)
}

/// Returns the report's line for a stage of the manifest with `version`.
pub(super) fn describe_history(history: StateHistory, version: u32) -> String {
    match history.first_manifest {
        first if first == version => "state: begins with the initial values".into(),
        first => format!(
            "state: continues from manifest {first}; to begin with the initial values, set state_version = {}",
            u64::from(history.state_version) + 1
        ),
    }
}
