//! Runs stages at one device that holds every input: for a ledger, and for a log migration that replays a binding round.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::computation::{compute_first_step, convert_step, sanitize_step};
use super::evaluator::{Evaluator, list_dependent_stages};
use super::feedback::{FinishedRegion, list_optional_stages};
use super::reduction::{Details, list_path_details, reduce_tree};
use super::speculation::finish_regions;
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::feedback::{RegionState, agree_on_state};
use crate::input::validate_input;
use crate::stage::{Payload, Query, StageError, Step, sanitize_result};
use crate::table::reduce_inputs;
use crate::wire::{Guess, Membership, RoundHeader, StageState, StateStatus, StateVersion};
use crate::{NodeId, Round, ZoneId};

/// Returns the input of a device that the round counts.
type InputSource<'a> = &'a dyn Fn(NodeId) -> Option<&'a [f64]>;

impl Evaluator {
    /// Returns the step and the details of a phase without an iteration, which follows one with `previous_details`.
    pub(super) fn reduce_mesh(
        &self,
        environment: &Environment,
        (stage_index, query): (usize, &Query),
        get_input: InputSource<'_>,
        previous_details: &Details,
    ) -> (Result<Step, StageError>, Details) {
        let (mesh, mut details) = (&*environment.mesh, Details::new());
        let (algorithm, context) = (&*environment.stages[stage_index], self.get_context(mesh));
        let build_member =
            |node: &NodeId| self.build_member(environment, stage_index, *node, get_input(*node));
        let reduce_cell = |cell: ZoneId| {
            let nodes = Some(&mesh.get_zone(cell).members).filter(|nodes| !nodes.is_empty())?;
            let members: Result<Vec<_>, _> = nodes.iter().map(build_member).collect();
            let path = list_path_details(mesh, cell, |zone| previous_details.get(&zone))
                .filter(|_| algorithm.reads_previous_details(query));
            let path = Vec::from_iter(path.into_iter().flatten().map(Some));
            Some(members.and_then(|members| algorithm.reduce_cell(&context, query, cell, &members, &path)))
        };
        let total = reduce_tree((algorithm, &context, query), ZoneId::ROOT, &reduce_cell, &mut details);
        (sanitize_step(total.and_then(|total| algorithm.finish(&context, query, total))), details)
    }

    /// Stores the result of each cell, if the stage is done and its last phase has `details`. Returns `None` if one is lacking.
    pub(super) fn evaluate_all_cells(
        &mut self,
        environment: &Environment,
        stage_index: usize,
        details: &Details,
    ) -> Option<()> {
        if let (StageState::Done(result), false) = (&self.stages[stage_index], details.is_empty()) {
            let mesh = &*environment.mesh;
            let (algorithm, context) = (&environment.stages[stage_index], self.get_context(mesh));
            let evaluate_cell = |cell: ZoneId| {
                let path = list_path_details(mesh, cell, |zone| details.get(&zone))?;
                let result = algorithm.evaluate_cell(&context, result, cell, &path);
                Some(((stage_index, cell), sanitize_result(result, Payload::is_valid)))
            };
            let results: Vec<_> =
                mesh.get_zone_cells(ZoneId::ROOT).map(evaluate_cell).collect::<Option<_>>()?;
            self.cell_results.extend(results);
        }
        Some(())
    }

    /// Runs the phases of the stage at `stage_index`, until it ends or begins an iteration.
    fn run_phases(&mut self, environment: &Environment, stage_index: usize, get_input: InputSource<'_>) {
        let (mut phase_count, mut details) = (0, Details::new());
        while let StageState::Running(phase) = &self.stages[stage_index]
            && phase.query.iteration.is_none()
        {
            let step;
            (step, details) = self.reduce_mesh(environment, (stage_index, &phase.query), get_input, &details);
            phase_count += 1;
            self.stages[stage_index] = convert_step(step, phase_count, Digest::default());
        }
        self.evaluate_all_cells(environment, stage_index, &details);
    }
}

/// Returns `reported` with the statuses of `states`. Of its own it keeps the steps of the clocks, which no table has.
fn build_header(
    environment: &Environment,
    reported: &RoundHeader,
    states: &[(ZoneId, Arc<RegionState>)],
) -> RoundHeader {
    let stages = &environment.mesh.get_manifest().workflow.stages;
    let has_state = Vec::from_iter(stages.iter().map(|stage| stage.find_state_history().is_some()));
    let headers =
        Vec::from_iter(states.iter().map(|(region, state)| (*region, Some(state.build_header(environment)))));
    let (mut state, _) = agree_on_state(reported.state.round, &headers, &[], &has_state);
    for (status, reported) in state.statuses.iter_mut().zip(&reported.state.statuses) {
        if let (Some(mut time), StateStatus::Timed(reported)) = (status.get_time(), reported) {
            time.backward_step = reported.backward_step;
            *status = StateStatus::Timed(time);
        }
    }
    RoundHeader { state, ..reported.clone() }
}

/// Returns each region's state after the binding round of `header`, from each device's element of `inputs` and the `states`
/// that it has read.
///
/// As in a site member's provisional state, the optional stages are omitted. So no device solves a whole aquifer, unless that
/// has a deferred round already.
pub(crate) fn replay_next_states(
    environment: &Environment,
    header: &RoundHeader,
    inputs: &[Option<Vec<f64>>],
    states: Vec<(ZoneId, Arc<RegionState>)>,
) -> Vec<RegionState> {
    let (mesh, Membership { excluded, suspended, dropped, .. }) = (&*environment.mesh, &header.membership);
    let get_input = &|node: NodeId| {
        let is_counted = [excluded, suspended, dropped].iter().all(|set| !set.contains(node));
        inputs[node.to_index()]
            .as_deref()
            .filter(|values| is_counted && validate_input(mesh, node, values).is_ok())
    };
    let mut header = build_header(environment, header, &states);
    header.membership.contributor_count = mesh.get_nodes().filter_map(get_input).count() as u32;
    let header = Arc::new(header);
    let mut evaluator = Evaluator::new(mesh, header.clone());
    states.into_iter().for_each(|(region, state)| evaluator.insert_state(environment, region, state));
    let reductions = Vec::from_iter(mesh.get_regions().iter().map(|region| {
        let members = evaluator.list_bare_members(environment, *region, get_input);
        reduce_inputs(environment, &Guess::default(), *region, &members)
    }));
    let reductions = Vec::from_iter(reductions.iter().map(|(surveys, speculation)| (surveys, speculation)));
    (evaluator.surveys, _) = finish_regions(environment, &header, &reductions);
    evaluator.stages.resize(environment.stages.len(), StageState::Waiting);
    let optional = list_optional_stages(environment, &header);
    for index in 0..environment.stages.len() {
        if let Some(step) = compute_first_step(environment, &evaluator, index) {
            evaluator.stages[index] = convert_step(step, 0, Digest::default());
        }
        if !optional.contains(&index) {
            evaluator.run_phases(environment, index, get_input);
        }
    }
    let unfinished = BTreeSet::from_iter(evaluator.list_phases().map(|(index, _)| index));
    let omitted = list_dependent_stages(mesh, |index| unfinished.contains(&index));
    let compute_state = |&region: &ZoneId| {
        FinishedRegion { environment, evaluator: &evaluator, region, get_input, omitted: omitted.clone() }
            .compute_next_state(Round(StateVersion::WITHOUT_ITERATIONS))
    };
    mesh.get_regions().iter().map(compute_state).collect()
}
