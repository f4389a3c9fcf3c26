//! Holds the latest outcome and the binding one, and fetches them when they are overdue.
//!
//! Invariant: the latest round never decreases, also across restarts, since the council's attestation bounds it.

use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::environment::Environment;
use crate::pipeline::evaluator::Evaluator;
use crate::replication::Client;
use crate::runtime::{Runtime, Verdict};
use crate::stage::{Estimate, Member, StageError};
use crate::transport::{Audience, Publication, Topic};
use crate::wire::{Certificate, Input, Item, NodeSet, Outcome, OutcomePart, StageState, Threshold};
use crate::{Instant, NodeId, Round};

/// One certified outcome, evaluated at this device.
pub(crate) struct View {
    pub evaluator: Evaluator,
    conclusion_count: u32,
    /// The input that the round read, and whether it counts.
    pub input: Option<Input>,
    is_counted: bool,
    /// [`CellOutcome::hosted_inputs`](crate::wire::CellOutcome::hosted_inputs).
    hosted_inputs: Vec<(NodeId, Vec<f64>)>,
    /// For each stage that has finished or failed.
    pub estimates: Vec<Option<Result<Estimate, StageError>>>,
    pub arrival: Instant,
}

impl View {
    pub fn get_values(&self) -> Option<&[f64]> {
        self.input.as_ref().filter(|_| self.is_counted)?.reading.values.as_deref()
    }

    /// Returns this device, or one whose unit it hosts, as the stage at `stage_index` sees it.
    pub fn build_member(
        &self,
        environment: &Environment,
        stage_index: usize,
        node: NodeId,
    ) -> Result<Member<'_>, StageError> {
        let hosted = self.hosted_inputs.iter().find(|(other, _)| *other == node);
        let input =
            if node == environment.node { self.get_values() } else { hosted.map(|(_, values)| &values[..]) };
        self.evaluator.build_member(environment, stage_index, node, input)
    }

    pub fn get_progress(&self) -> (Round, u32) {
        (self.evaluator.header.round, self.conclusion_count)
    }
}

#[derive(Default)]
pub(crate) struct Outcomes {
    latest: Option<Arc<View>>,
    binding: Option<Arc<View>>,
    /// A replica's word on which devices a round waits for. It is not certified, and only ever makes answers partial.
    notice: Option<(Round, NodeSet)>,
    /// Since when an outcome has been expected.
    expected_since: Option<Instant>,
    /// Whether a garbled outcome has arrived since the latest valid one. It is then fetched without delay.
    is_garbled: bool,
}

impl Outcomes {
    pub fn get_latest(&self) -> Option<&Arc<View>> {
        self.latest.as_ref()
    }

    /// Returns the current cycle if its binding round has no running stage.
    pub fn find_complete_cycle(&self, runtime: &Runtime) -> Option<u64> {
        self.get_binding(runtime).filter(|view| view.evaluator.is_complete())?.evaluator.header.binding_cycle
    }

    /// Returns the outcome of the binding round of the current cycle.
    pub fn get_binding(&self, runtime: &Runtime) -> Option<&Arc<View>> {
        self.binding.as_ref().filter(|view| {
            view.evaluator.header.binding_cycle == Some(runtime.environment.get_cycle_position().cycle)
        })
    }

    /// Returns the undecided round that waits for missing devices, and those devices.
    pub fn get_notice(&self, runtime: &Runtime) -> Option<&(Round, NodeSet)> {
        self.notice
            .as_ref()
            .filter(|(round, missing)| *round == runtime.get_known_round() && !missing.is_empty())
    }

    pub fn handle_notice(&mut self, runtime: &mut Runtime, round: Round, missing: &NodeSet) {
        self.notice = Some((round, missing.clone())).filter(|_| missing.is_within(&runtime.environment.mesh));
        let time = runtime.environment.now + runtime.environment.timing.get_round_timeout();
        // Only the first notice after each fetch postpones the next, or a corrupt replica could do so without end.
        if round >= runtime.get_known_round()
            && !self.is_garbled
            && let Some(slot) =
                runtime.transport.get_slot(Topic::FetchOutcome).filter(|slot| !slot.is_confirmed)
        {
            slot.postpone_repetition(time);
        }
    }

    /// Returns whether a round is known to be decided whose complete outcome is not held.
    pub fn is_behind(&self, runtime: &Runtime) -> bool {
        let held = self.latest.as_ref().filter(|view| view.evaluator.is_complete());
        held.map_or(runtime.environment.mesh.get_base_round(), |view| view.evaluator.header.round).get_next()
            < runtime.get_known_round()
    }

    pub fn handle_outcome(
        &mut self,
        runtime: &mut Runtime,
        (client, attested_round): (&Client, Option<Round>),
        certificate: &Arc<Certificate<Outcome>>,
        part: &OutcomePart,
    ) -> Verdict {
        let (environment, mesh, node) =
            (&runtime.environment, &runtime.environment.mesh, runtime.environment.node);
        let (Outcome { header, conclusion_count, stages, parts }, Some(attested_round)) =
            (&certificate.content, attested_round)
        else {
            return Verdict::Deferred;
        };
        let is_newer = |view: &Option<Arc<View>>| {
            view.as_ref().is_none_or(|view| view.get_progress() < (header.round, *conclusion_count))
        };
        let is_latest = is_newer(&self.latest) && header.round.get_next() >= attested_round;
        let is_binding = is_newer(&self.binding) && header.binding_cycle.is_some();
        let cell = part.iter().find(|cell| cell.cell == mesh.get_cell(node));
        let Some(cell) = cell.filter(|_| is_latest || is_binding) else {
            return Verdict::Done;
        };
        if !parts.contains(&Outcome::hash_part(part)) {
            self.is_garbled = true;
            return Verdict::Garbled;
        }
        let tag = mesh
            .get_zone(cell.cell)
            .members
            .iter()
            .zip(&cell.input_tags)
            .find(|(member, _)| **member == node)
            .map(|(_, tag)| *tag);
        let inputs = client
            .list_known_inputs()
            .chain(self.latest.iter().filter_map(|view| view.input.as_ref()))
            .map(Some)
            .chain([None]);
        let mut candidates = inputs.flat_map(|input| [(input, true), (input, false)]);
        let Some((input, is_counted)) = candidates
            .find(|(input, is_counted)| tag == Some(header.compute_input_tag(node, *input, *is_counted)))
        else {
            return Verdict::Deferred;
        };
        let threshold = runtime
            .get_configuration()
            .find_term(mesh, mesh.get_node_region(node), header.round)
            .map(|term| Threshold::for_region_value(mesh, &term.committee));
        if stages.len() != environment.stages.len()
            || !header.membership.is_within(mesh)
            || threshold
                .and_then(|threshold| environment.verify_certificate(&threshold, certificate))
                .is_none()
        {
            self.is_garbled = true;
            return Verdict::Garbled;
        }
        let results = cell
            .results
            .iter()
            .enumerate()
            .filter_map(|(index, result)| Some(((index, cell.cell), result.clone()?)));
        let evaluator = Evaluator {
            stages: stages.clone(),
            cell_results: results.collect(),
            ..Evaluator::new(mesh, header.clone())
        };
        let mut view = View {
            evaluator,
            conclusion_count: *conclusion_count,
            input: input.cloned(),
            is_counted,
            hosted_inputs: cell.hosted_inputs.clone(),
            estimates: Vec::new(),
            arrival: environment.now,
        };
        let evaluate = |(index, state): (usize, &StageState)| match state {
            StageState::Done(_) => {
                Some(view.evaluator.evaluate_stage(environment, index, node, view.get_values()))
            }
            StageState::Failed(error) => Some(Err(error.clone())),
            _ => None,
        };
        view.estimates = stages.iter().enumerate().map(evaluate).collect();
        drop(candidates);
        let view = Arc::new(view);
        self.is_garbled = false;
        if is_binding {
            self.binding = Some(view.clone());
        }
        if is_latest {
            self.latest = Some(view);
        }
        (runtime.known_round, self.expected_since) = (runtime.known_round.max(header.round.get_next()), None);
        Verdict::Done
    }

    /// Fetches the outcome of a round that this boot has missed at once, and any other when it is overdue.
    pub fn advance_fetch(&mut self, runtime: &mut Runtime, attested_round: Round, is_round_expected: bool) {
        let (mesh, now, timing) =
            (runtime.environment.mesh.clone(), runtime.environment.now, runtime.environment.timing);
        let progress = self.latest.as_ref().map(|view| view.get_progress());
        self.expected_since =
            (is_round_expected || self.is_behind(runtime)).then(|| self.expected_since.unwrap_or(now));
        let has_missed =
            self.is_garbled || (progress.is_none() && attested_round > mesh.get_base_round().get_next());
        if self.expected_since.is_some_and(|since| {
            has_missed || runtime.environment.poll_deadline(since + timing.get_round_timeout())
        }) {
            let configuration = runtime.get_configuration();
            let replicas = &configuration.get_terms(&mesh, mesh.get_node_region(runtime.environment.node))[0]
                .committee
                .members;
            let held = [progress, self.binding.as_ref().map(|view| view.get_progress())];
            let response_time = if has_missed { timing.get_timeout(0) } else { timing.get_phase_timeout() };
            runtime.transport.publish_topic(
                Topic::FetchOutcome,
                Digest::compute("fetch", &(held, replicas)),
                || Publication {
                    response_time,
                    ..Publication::new(Audience::Any, replicas.clone(), Item::FetchOutcome { held })
                },
            );
        }
    }
}
