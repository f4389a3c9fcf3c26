//! Runs the stages' [`Speculation`] up to the regions' reductions: the forecast, the guess and one region's part.
//!
//! Forecasts and guesses are untrusted. A stage that cannot use one is pre-aggregated as if there were none.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use crate::environment::Environment;
use crate::input::validate_input;
use crate::stage::{Conclusion, Context, Expansion, InputSample, Member, Payload, Speculation, StoredValues};
use crate::wire::{Guess, InputForecast, OperatorValues, Proposal, RegionSpeculation};
use crate::{NodeId, ZoneId};

/// Limits what a corrupt leader can add to a proposal.
const MAX_GUESS_BYTES: usize = 1_000;

/// Returns the upstream stage whose expansion the stage at `stage_index` reads.
pub(crate) fn find_source(environment: &Environment, stage_index: usize) -> Option<usize> {
    let mut upstream = environment.mesh.get_manifest().workflow.stages[stage_index].get_upstream_indexes();
    upstream.find(|index| !environment.stages[*index].has_common_value())
}

/// Returns the speculation of the stage at `stage_index`, if the manifest and its upstream stages allow one.
pub(crate) fn find_speculation(environment: &Environment, stage_index: usize) -> Option<&dyn Speculation> {
    let workflow = &environment.mesh.get_manifest().workflow;
    let is_readable = find_source(environment, stage_index).is_none_or(|source| {
        workflow.stages[stage_index].upstream.len() == 1 && find_speculation(environment, source).is_some()
    });
    let is_allowed = is_readable && workflow.policy.numerics_version >= 2;
    environment.stages[stage_index].get_speculation().filter(|_| is_allowed)
}

/// Returns the output of `compute` for each stage that speculates, or nothing if it has none for any.
fn map_stages(
    environment: &Environment,
    mut compute: impl FnMut(usize, &dyn Speculation) -> Option<Payload>,
) -> Vec<Option<Payload>> {
    let outputs = (0..environment.stages.len())
        .map(|index| compute(index, find_speculation(environment, index)?).filter(Payload::is_valid));
    Some(Vec::from_iter(outputs)).filter(|outputs| outputs.iter().any(Option::is_some)).unwrap_or_default()
}

/// Returns the forecast for some devices, given the decided input of each and its input of the current window. The stages also
/// see the pre-aggregations of the `latest` round.
pub(crate) fn compute_forecast<'a>(
    environment: &Environment,
    inputs: impl IntoIterator<Item = (NodeId, Option<&'a [f64]>, Option<&'a [f64]>)>,
    stored_values: &BTreeMap<NodeId, StoredValues>,
    latest: &Proposal,
) -> InputForecast {
    let mesh = &*environment.mesh;
    let mut context = Context::for_survey(mesh);
    context.state.surveys = latest.snapshot.as_ref().map_or(&[], |snapshot| &snapshot.surveys);
    let samples = Vec::from_iter(inputs.into_iter().map(|(node, previous, current)| {
        let [previous, current] = [previous, current].map(|input| {
            let member = Member::new(node, input.filter(|values| validate_input(mesh, node, values).is_ok()));
            Member { stored: stored_values.get(&node).cloned().unwrap_or_default(), ..member }
        });
        InputSample { previous, current }
    }));
    InputForecast(map_stages(environment, |_, stage| stage.forecast(&context, &samples)))
}

/// Combines the forecasts of disjoint sets of devices.
pub(crate) fn merge_forecasts(environment: &Environment, forecasts: &[&InputForecast]) -> InputForecast {
    InputForecast(map_stages(environment, |index, stage| {
        let terms = Vec::from_iter(forecasts.iter().filter_map(|forecast| forecast.0.get(index)?.as_ref()));
        stage.merge_forecasts(&Context::for_survey(&environment.mesh), &terms)
    }))
}

/// Returns the [`Conclusion::state`] of the stage at `stage_index`.
pub(crate) fn find_state(conclusions: &[Option<Conclusion>], stage_index: usize) -> Option<&Payload> {
    Some(&conclusions.get(stage_index)?.as_ref()?.state)
}

/// Returns the guess for the round after `latest`, which will use `values`.
pub(crate) fn build_guess(
    environment: &Environment,
    latest: &Proposal,
    values: &OperatorValues,
    forecast: Option<&InputForecast>,
) -> Guess {
    let parameters = &environment.mesh.get_manifest().workflow.resolve_parameters(&values.parameters);
    let context = Context { parameters, ..Context::for_survey(&environment.mesh) };
    let conclusions = latest.snapshot.as_ref().map_or(&[][..], |snapshot| &snapshot.speculation.conclusions);
    let mut guessed = Vec::new();
    let stages = map_stages(environment, |index, stage| {
        find_source(environment, index).is_none_or(|source| guessed.contains(&source)).then_some(())?;
        let forecast = forecast.and_then(|forecast| forecast.0.get(index)?.as_ref());
        stage.guess(&context, find_state(conclusions, index), forecast).inspect(|_| guessed.push(index))
    });
    Guess { stages, has_forecast: forecast.is_some_and(|forecast| !forecast.0.is_empty()) }
}

/// Returns another device's `guess` without what no stage uses, so that it has a bounded size when it is passed on.
pub(crate) fn limit_guess(environment: &Environment, guess: &Guess) -> Guess {
    let stages = map_stages(environment, |index, _| {
        guess.stages.get(index)?.as_ref().filter(|guess| guess.get_byte_count() <= MAX_GUESS_BYTES).cloned()
    });
    Guess { stages, has_forecast: guess.has_forecast }
}

/// Reduces `members`, which are all devices of `region`, in each stage that can use `guess`. `expansions` has those of
/// finished stages, by their indexes.
pub(crate) fn speculate_region(
    environment: &Environment,
    guess: &Guess,
    region: ZoneId,
    members: &[Member<'_>],
    mut expansions: Vec<(usize, Expansion)>,
) -> RegionSpeculation {
    let context = Context::for_survey(&environment.mesh);
    let guesses = map_stages(environment, |index, stage| {
        let guess =
            guess.stages.get(index)?.as_ref().filter(|guess| guess.get_byte_count() <= MAX_GUESS_BYTES);
        stage.restrict_guess(&context, guess?, region)
    });
    let get_guess = |index: usize| guesses.get(index)?.as_ref();
    let reductions = map_stages(environment, |index, stage| {
        let upstream = match find_source(environment, index) {
            Some(source) => Some(&expansions.iter().find(|(other, _)| *other == source)?.1),
            None => None,
        };
        let (reduction, expansion) =
            stage.reduce_region(&context, get_guess(index)?, region, members, upstream)?;
        // A replay has no guess for a dropped reduction, so no later stage may read its expansion.
        reduction.is_valid().then_some(())?;
        expansions.extend(expansion.map(|expansion| (index, expansion)));
        Some(reduction)
    });
    let stages =
        map_stages(environment, |index, _| reductions.get(index)?.as_ref().and(get_guess(index)).cloned());
    RegionSpeculation {
        guess: Guess { has_forecast: guess.has_forecast && !stages.is_empty(), stages },
        reductions,
    }
}
