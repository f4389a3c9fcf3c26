//! Concludes the regions' pre-aggregations and speculated reductions, in a proposal or in the phase that retries a miss.
//!
//! Invariant: a conclusion is a pure function of the round's header, the tables and the guesses that the round names.

use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use super::computation::{compute_first_step, convert_step};
use super::evaluator::Evaluator;
use crate::crypto::{Digest, decode_value, encode_value};
use crate::environment::Environment;
use crate::speculation::{find_source, find_speculation, find_state, speculate_region};
use crate::stage::{
    Conclusion, Member, Operand, Payload, Resolution, SpeculatedTerms, StageError, Step, Verdict,
    sanitize_result,
};
use crate::table::{limit_survey_bytes, merge_surveys};
use crate::wire::{Guess, RegionSpeculation, RoundHeader, RoundSpeculation, StageState, Surveys};
use crate::{NodeId, ZoneId};

fn wrap_value(value: &impl serde::Serialize) -> Payload {
    Payload { reals: Vec::new(), bytes: encode_value(value) }
}

/// Returns the finished pre-aggregations and the conclusions of the round with `header`, from those of each region.
pub(super) fn finish_regions(
    environment: &Environment,
    header: &Arc<RoundHeader>,
    regions: &[(&Surveys, &RegionSpeculation)],
) -> (Surveys, RoundSpeculation) {
    let (mesh, mut evaluator) = (&environment.mesh, Evaluator::new(&environment.mesh, header.clone()));
    let finish_survey = |stage_index: usize| {
        regions.iter().all(|(_, speculation)| !speculation.replaces_survey(stage_index)).then_some(())?;
        let terms = regions.iter().filter_map(|(surveys, _)| surveys.get(stage_index)?.clone());
        let (survey, total) =
            (environment.stages[stage_index].get_survey()?, merge_surveys(environment, stage_index, terms)?);
        Some(sanitize_result(
            total.and_then(|total| survey.finish(&evaluator.get_context(mesh), total)),
            Payload::is_valid,
        ))
    };
    let surveys = limit_survey_bytes((0..environment.stages.len()).map(finish_survey));
    let stage_indexes = Vec::from_iter(0..environment.stages.len());
    if !header.membership.has_result()
        || stage_indexes.iter().all(|index| find_speculation(environment, *index).is_none())
    {
        return (surveys, RoundSpeculation::default());
    }
    evaluator.surveys.clone_from(&surveys);
    for (index, stage) in environment.stages.iter().enumerate() {
        let step = stage.has_common_value().then(|| compute_first_step(environment, &evaluator, index));
        let state = step.flatten().map(|step| convert_step(step, 0, Digest::default()));
        evaluator.stages.push(state.unwrap_or(StageState::Waiting));
    }
    let regions = Vec::from_iter(regions.iter().map(|(_, speculation)| *speculation));
    let conclusions = evaluator.conclude_stages(environment, &stage_indexes, &regions, Some(&surveys));
    let runs = regions.chunk_by(|first, second| first.guess == second.guess);
    let guesses = runs.map(|run| (run[0].guess.clone(), run.len() as u32)).collect();
    (surveys, RoundSpeculation { guesses, conclusions })
}

impl Evaluator {
    pub(super) fn get_conclusion(&self, stage_index: usize) -> Option<&Conclusion> {
        self.conclusions.get(stage_index)?.as_ref()
    }

    /// Returns the conclusions of the stages at `stage_indexes`. A retry has no `surveys`.
    fn conclude_stages(
        &self,
        environment: &Environment,
        stage_indexes: &[usize],
        regions: &[&RegionSpeculation],
        surveys: Option<&Surveys>,
    ) -> Vec<Option<Conclusion>> {
        let (context, mut resolutions) =
            (self.get_context(&environment.mesh), Vec::<(usize, Resolution)>::new());
        let conclude_stage = |index: usize| {
            let stage = find_speculation(environment, index).filter(|_| stage_indexes.contains(&index))?;
            let source =
                resolutions.iter().find(|(other, _)| Some(*other) == find_source(environment, index));
            let is_source_done = surveys.is_none() && stage_indexes.first() == Some(&index);
            let constant =
                Resolution { coordinates: vec![Vec::new(); regions.len()], ..Resolution::default() };
            let terms = SpeculatedTerms {
                regions: regions.iter().map(|region| region.get_stage(index)).collect(),
                survey: surveys.and_then(|surveys| surveys.get(index)?.as_ref()?.as_ref().ok()),
                // Only some members of the root hold that device's stored values.
                common: Member {
                    stored: Default::default(),
                    ..self.build_member(environment, index, NodeId(0), None).ok()?
                },
                upstream: source
                    .map(|(_, resolution)| resolution)
                    .or(Some(&constant).filter(|_| is_source_done)),
                is_retry: surveys.is_none(),
            };
            let (conclusion, resolution) = stage.conclude(&context, &terms);
            let is_valid = match &conclusion.verdict {
                Verdict::Hit(payload) | Verdict::Retry(payload) | Verdict::Resume(payload) => {
                    payload.is_valid()
                }
                Verdict::Miss => true,
            };
            let conclusion = Some(conclusion).filter(|conclusion| is_valid && conclusion.state.is_valid())?;
            resolutions.extend(resolution.map(|resolution| (index, resolution)));
            Some(conclusion)
        };
        (0..environment.stages.len()).map(conclude_stage).collect()
    }

    /// Returns the guess of the stage's next phase, if that is a retry. It covers the stages that read this one.
    pub(super) fn find_retry(&self, environment: &Environment, stage_index: usize) -> Option<Guess> {
        let Verdict::Retry(retried) = &self.get_conclusion(stage_index)?.verdict else { return None };
        let (context, mut guess) = (self.get_context(&environment.mesh), Guess::default());
        for index in 0..environment.stages.len() {
            let is_follower = find_source(environment, index)
                .is_some_and(|source| guess.stages.get(source).is_some_and(Option::is_some));
            let follower = find_speculation(environment, index).filter(|_| is_follower);
            let own = (index == stage_index).then(|| retried.clone());
            guess
                .stages
                .push(own.or_else(|| follower?.guess(&context, find_state(&self.conclusions, index), None)));
        }
        Some(guess)
    }

    /// Returns the upward value of `region` in a retry with `guess`. A finished upstream stage is expanded to constants.
    pub(super) fn reduce_retry<'a>(
        &self,
        environment: &Environment,
        guess: &Guess,
        region: ZoneId,
        get_input: impl Fn(NodeId) -> Option<&'a [f64]>,
    ) -> Result<Payload, StageError> {
        let members = self.list_bare_members(environment, region, get_input);
        let stage_index = guess.stages.iter().position(Option::is_some).unwrap_or(0);
        let expand_member = |member: &Member<'_>| match member.input {
            Some(_) => {
                let member = self.build_member(environment, stage_index, member.node, member.input).ok()?;
                Some(Vec::from([Operand::from_upstream(0).read_scalar(&member).ok()?]))
            }
            None => Some(Vec::new()),
        };
        let source = find_source(environment, stage_index);
        let expansion = source
            .and_then(|source| Some((source, members.iter().map(expand_member).collect::<Option<_>>()?)));
        Ok(wrap_value(
            &speculate_region(environment, guess, region, &members, Vec::from_iter(expansion)).reductions,
        ))
    }

    /// Returns the step that concludes a retry with `guess`, from each region's output of [`Self::reduce_retry`].
    pub(super) fn conclude_retry<'a>(
        &self,
        environment: &Environment,
        guess: &Guess,
        regions: impl Iterator<Item = &'a Result<Payload, StageError>>,
    ) -> Step {
        let regions = Vec::from_iter(regions.map(|upward| RegionSpeculation {
            guess: guess.clone(),
            reductions:
                upward.as_ref().ok().and_then(|upward| decode_value(&upward.bytes)).unwrap_or_default(),
        }));
        let stage_indexes =
            Vec::from_iter((0..guess.stages.len()).filter(|index| guess.stages[*index].is_some()));
        Step::Done(wrap_value(&self.conclude_stages(
            environment,
            &stage_indexes,
            &Vec::from_iter(&regions),
            None,
        )))
    }

    /// Returns the stage's next step, given the certified `step` of its phase. That of a retry holds new conclusions.
    pub(super) fn resolve_step(
        &mut self,
        environment: &Environment,
        stage_index: usize,
        step: Result<Step, StageError>,
    ) -> Result<Step, StageError> {
        let (Some(guess), Ok(Step::Done(payload))) = (self.find_retry(environment, stage_index), &step)
        else {
            return step;
        };
        let conclusions: Vec<Option<Conclusion>> = decode_value(&payload.bytes).unwrap_or_default();
        for (index, conclusion) in self.conclusions.iter_mut().enumerate() {
            if guess.stages.get(index).is_some_and(Option::is_some) {
                *conclusion = conclusions.get(index).cloned().flatten();
            }
        }
        compute_first_step(environment, self, stage_index).unwrap_or(step)
    }

    /// Stores the cell results of `region` if the stage is done by a hit, and returns whether it is.
    pub(super) fn evaluate_hit<'a>(
        &mut self,
        environment: &Environment,
        stage_index: usize,
        region: ZoneId,
        get_input: &dyn Fn(NodeId) -> Option<&'a [f64]>,
    ) -> bool {
        let (mesh, conclusion) = (&*environment.mesh, self.get_conclusion(stage_index));
        let (
            Some(stage),
            Some(conclusion @ Conclusion { verdict: Verdict::Hit(_), .. }),
            StageState::Done(_),
        ) = (find_speculation(environment, stage_index), conclusion, &self.stages[stage_index])
        else {
            return false;
        };
        // Every region's state must follow the values that the root has already used.
        let build_member =
            |node: &NodeId| self.build_state_member(environment, stage_index, *node, get_input(*node));
        let list_members = || mesh.get_zone_nodes(region).iter().map(build_member).collect();
        let results = stage.evaluate_region(&self.get_context(mesh), conclusion, region, &list_members);
        let results = sanitize_result(results, |results| results.iter().all(Payload::is_valid));
        for (index, cell) in mesh.get_zone_cells(region).enumerate() {
            let result = results.as_ref().map(|results| results.get(index).cloned()).map_err(Clone::clone);
            self.cell_results.extend(result.transpose().map(|result| ((stage_index, cell), result)));
        }
        true
    }

    /// Returns the devices of `region` as a pre-aggregation sees them.
    pub(super) fn list_bare_members<'a>(
        &self,
        environment: &Environment,
        region: ZoneId,
        get_input: impl Fn(NodeId) -> Option<&'a [f64]>,
    ) -> Vec<Member<'a>> {
        let nodes = environment.mesh.get_zone_nodes(region).iter();
        nodes.map(|node| self.build_bare_member(*node, get_input(*node))).collect()
    }
}
