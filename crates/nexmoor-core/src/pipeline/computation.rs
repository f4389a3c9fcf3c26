//! A committee member's copy of a round: the basis, the conclusions, and the state of each stage that follows.
//!
//! A phase's id hashes everything that it depends on, so values of different bases or attempts never mix.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::evaluator::{Evaluator, is_trusted};
use super::reduction::hash_detail;
use super::region::RegionState;
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::manifest::{Committee, Configuration};
use crate::runtime::{Runtime, Verdict};
use crate::stage::{IterationPlan, Payload, Query, StageError, Step, sanitize_result};
use crate::time::Duration;
use crate::wire::{
    Aggregate, Ballot, Basis, Certificate, Certified, Conclusion, Endorsement, Item, Phase, StageState,
    Statement, Threshold,
};
use crate::{Instant, Mesh, Reason, ZoneId};

/// The most bases that are kept for the undecided round.
const MAX_UNDECIDED_COUNT: usize = 3;

pub(super) fn sanitize_step(step: Result<Step, StageError>) -> Result<Step, StageError> {
    sanitize_result(step, |(Step::Sweep(Query { data: payload, .. }) | Step::Done(payload))| {
        payload.is_valid()
    })
}

pub(crate) struct Computation {
    pub basis: Arc<Basis>,
    pub digest: Digest,
    pub(super) endorsement: Arc<Certificate<Endorsement>>,
    /// The configuration in force in this round.
    pub configuration: Arc<Configuration>,
    pub decision: Option<Arc<Certificate<Ballot>>>,
    pub evaluator: Evaluator,
    /// For each stage: its concluded phases, in order.
    pub(super) history: Vec<Vec<(Phase, Certified<Conclusion>)>>,
    /// The details of the zones above the regions, by digest.
    details: BTreeMap<Digest, Arc<Payload>>,
    /// The regions' aggregates in the running phases, each with the prefix of its digest.
    pub aggregates: Vec<([u8; 4], Certified<Aggregate>)>,
    pub regions: BTreeMap<ZoneId, RegionState>,
    /// When the basis arrived.
    pub arrival: Instant,
    /// When the latest conclusion or the decision arrived.
    pub last_progress: Instant,
}

impl Computation {
    pub(super) fn new(
        environment: &Environment,
        basis: &Arc<Basis>,
        endorsement: &Arc<Certificate<Endorsement>>,
        configuration: &Arc<Configuration>,
    ) -> Self {
        let mesh = &environment.mesh;
        let mut computation = Self {
            evaluator: Evaluator::new(mesh, basis.header.clone()),
            history: environment.stages.iter().map(|_| Vec::new()).collect(),
            basis: basis.clone(),
            digest: basis.get_digest(mesh),
            endorsement: endorsement.clone(),
            configuration: configuration.clone(),
            decision: None,
            details: BTreeMap::new(),
            aggregates: Vec::new(),
            regions: BTreeMap::new(),
            arrival: environment.now,
            last_progress: environment.now,
        };
        computation.evaluator.stages.resize(environment.stages.len(), StageState::Waiting);
        computation.begin_stages(environment);
        computation
    }

    pub fn get_committee(&self, mesh: &Mesh, region: ZoneId) -> Option<&Committee> {
        Some(&self.configuration.find_term(mesh, region, self.basis.header.round)?.committee)
    }

    pub fn count_conclusions(&self) -> u32 {
        self.history.iter().map(|phases| phases.len() as u32).sum()
    }

    /// Returns the last phase of a finished stage that had any, with its conclusion.
    pub fn get_last_phase(&self, stage_index: usize) -> Option<&(Phase, Certified<Conclusion>)> {
        self.history[stage_index]
            .last()
            .filter(|_| matches!(self.evaluator.stages[stage_index], StageState::Done(_)))
    }

    pub fn find_phase(&self, id: Digest) -> Option<(usize, &Phase)> {
        self.evaluator.list_phases().find(|(_, phase)| phase.id == id)
    }

    /// Returns the plan of the running phase with `id`, if that has an iteration.
    pub fn find_iteration(&self, id: Digest) -> Option<&IterationPlan> {
        self.find_phase(id)?.1.query.iteration.as_ref()
    }

    pub fn find_detail(&self, conclusion: &Conclusion, zone: ZoneId) -> Option<&Arc<Payload>> {
        self.details.get(&conclusion.details.iter().find(|(other, _)| *other == zone)?.1)
    }

    /// Returns how long the running iterations may take.
    pub fn get_iteration_time(&self, environment: &Environment) -> Duration {
        let plans = self.evaluator.list_phases().filter_map(|(_, phase)| phase.query.iteration.as_ref());
        let timing = &environment.timing;
        plans
            .map(|plan| timing.get_timeout(plan.timeout_hops) + timing.get_phase_timeout())
            .max()
            .unwrap_or_default()
    }

    /// Returns whose signatures conclude `phase`. An iteration has many possible results, so its conclusion needs a
    /// quorum of one committee, whose members sign only one.
    pub fn get_root_threshold(&self, mesh: &Mesh, phase: &Phase, root: &Committee) -> Threshold {
        match self
            .configuration
            .roots
            .get(usize::from(self.basis.root_index))
            .filter(|_| phase.query.iteration.is_some())
        {
            Some(named) => Threshold::for_computing_quorum(named),
            None => Threshold::for_root_value(mesh, root),
        }
    }

    /// Returns the items that bring a member up to date, with the details for `region`, or with all.
    pub fn list_items(&self, mesh: &Mesh, region: Option<ZoneId>) -> Vec<Item> {
        let is_needed = |zone: &ZoneId| region.is_none_or(|region| mesh.is_subzone(region, *zone));
        let conclusions = self.history.iter().flatten().map(|(_, conclusion)| {
            let zones = conclusion.details.iter().map(|(zone, _)| *zone).filter(is_needed);
            let details = zones.filter_map(|zone| Some((zone, self.find_detail(conclusion, zone)?.clone())));
            Item::Conclusion(conclusion.to_certificate(), details.collect())
        });
        let basis = Item::Basis(self.basis.clone(), self.endorsement.clone());
        [basis].into_iter().chain(conclusions).chain(self.decision.clone().map(Item::Decision)).collect()
    }

    /// Returns a hash of everything that the stage has rested on so far.
    fn compute_lineage(&self, environment: &Environment, stage_index: usize) -> Digest {
        let upstream = environment.mesh.get_manifest().workflow.stages[stage_index].get_upstream_indexes();
        match self.history[stage_index].last() {
            Some((_, conclusion)) => conclusion.get_digest(&environment.mesh),
            None => {
                let lineages: Vec<Digest> =
                    upstream.map(|index| self.compute_lineage(environment, index)).collect();
                Digest::compute("stage", &(self.digest, stage_index as u32, lineages))
            }
        }
    }

    fn apply_step(&mut self, environment: &Environment, stage_index: usize, step: Result<Step, StageError>) {
        self.evaluator.stages[stage_index] = match step {
            Ok(Step::Done(result)) => StageState::Done(result),
            Ok(Step::Sweep(_)) if self.history[stage_index].len() >= Step::MAX_SWEEP_COUNT => {
                StageState::Failed(StageError::new(
                    Reason::NotConverged,
                    "the stage did not finish within its 64 phases",
                ))
            }
            Ok(Step::Sweep(query)) => {
                StageState::Running(Phase { id: self.compute_lineage(environment, stage_index), query })
            }
            Err(error) => StageState::Failed(error),
        };
    }

    /// Begins every waiting stage whose upstream stages are done.
    fn begin_stages(&mut self, environment: &Environment) {
        for (stage_index, spec) in environment.mesh.get_manifest().workflow.stages.iter().enumerate() {
            let is_ready = |index: usize| {
                matches!(self.evaluator.stages[index], StageState::Done(_)) && is_trusted(environment, index)
            };
            if self.basis.header.membership.contributor_count == 0 {
                self.apply_step(
                    environment,
                    stage_index,
                    Err(StageError::new(Reason::NoContributors, "no device has an input")),
                );
            } else if self.evaluator.stages[stage_index] == StageState::Waiting
                && spec.get_upstream_indexes().all(is_ready)
            {
                let survey = self.basis.surveys.get(stage_index).cloned().flatten().transpose();
                let context = self.evaluator.get_context(&environment.mesh);
                let step = survey
                    .and_then(|survey| environment.stages[stage_index].begin(&context, survey.as_ref()));
                self.apply_step(environment, stage_index, sanitize_step(step));
            }
        }
    }

    pub fn insert_details<'a>(
        &mut self,
        conclusion: &Conclusion,
        details: impl IntoIterator<Item = &'a Arc<Payload>>,
    ) {
        let hashed = details.into_iter().map(|detail| (hash_detail(detail), detail.clone()));
        self.details.extend(
            hashed.filter(|(digest, _)| conclusion.details.iter().any(|(_, listed)| listed == digest)),
        );
    }

    pub fn insert_conclusion(&mut self, environment: &Environment, conclusion: Certified<Conclusion>) {
        let Some((stage_index, phase)) =
            self.find_phase(conclusion.phase).map(|(index, phase)| (index, phase.clone()))
        else {
            return;
        };
        self.aggregates.retain(|(_, aggregate)| aggregate.phase != phase.id);
        self.regions.values_mut().for_each(|region| region.commits.drop_phase(phase.id));
        self.history[stage_index].push((phase, conclusion.clone()));
        self.apply_step(environment, stage_index, conclusion.step.clone());
        self.begin_stages(environment);
        self.last_progress = environment.now;
    }
}

/// The latest decided round, the latest binding round, and the bases that are proposed for the next round.
#[derive(Default)]
pub(crate) struct Computations(pub(super) Vec<Computation>);

impl Computations {
    pub(super) fn find_by_basis(&mut self, digest: Digest) -> Option<&mut Computation> {
        self.0.iter_mut().find(|computation| computation.digest == digest)
    }

    pub(super) fn find_by_phase(&mut self, id: Digest) -> Option<&mut Computation> {
        self.0.iter_mut().find(|computation| computation.find_phase(id).is_some())
    }

    /// Returns the computation of the latest decided round that has a basis.
    pub(super) fn find_latest(&mut self, runtime: &Runtime) -> Option<&mut Computation> {
        let round = runtime.get_chain().get_latest_proposal(&runtime.environment.mesh).basis_round;
        self.0
            .iter_mut()
            .find(|computation| computation.decision.is_some() && computation.basis.header.round == round)
    }

    /// Returns the verdict on an item for a phase that is not running.
    pub(super) fn judge_idle_phase(&self, id: Digest) -> Verdict {
        let mut phases = self.0.iter().flat_map(|computation| computation.history.iter().flatten());
        if phases.any(|(phase, _)| phase.id == id) { Verdict::Done } else { Verdict::Deferred }
    }

    pub fn handle_basis(
        &mut self,
        runtime: &Runtime,
        basis: &Arc<Basis>,
        endorsement: &Arc<Certificate<Endorsement>>,
    ) {
        let (environment, mesh) = (&runtime.environment, &runtime.environment.mesh);
        let (digest, configuration) =
            (basis.get_digest(mesh), runtime.get_chain().find_configuration(mesh, basis.header.round));
        let is_signed_by = |root: &Committee| {
            environment.verify_certificate(&Threshold::for_root_value(mesh, root), endorsement).is_some()
        };
        if self.find_by_basis(digest).is_some()
            || endorsement.content.basis != Some(digest)
            || !basis.header.membership.is_within(mesh)
            || !configuration.roots.get(usize::from(basis.root_index)).is_some_and(is_signed_by)
        {
            return;
        }
        self.0.push(Computation::new(environment, basis, endorsement, configuration));
        let undecided = self.0.iter().enumerate().filter(|(_, computation)| computation.decision.is_none());
        let oldest = undecided.clone().min_by_key(|(_, computation)| computation.basis.header.round);
        if let Some((index, _)) = oldest.filter(|_| undecided.count() > MAX_UNDECIDED_COUNT) {
            self.0.remove(index);
        }
        runtime
            .get_chain()
            .get_latest_decision()
            .into_iter()
            .for_each(|decision| self.apply_decision(environment, decision));
    }

    /// Returns whether `decision`, which has not been verified, would decide one of these computations.
    pub fn is_decided_by(&self, decision: &Ballot) -> bool {
        self.0.iter().any(|computation| {
            computation.decision.is_none() && decision.proposal.basis == Some(computation.digest)
        })
    }

    /// Applies a verified decision, and drops the computations that are no longer needed.
    pub fn apply_decision(&mut self, environment: &Environment, decision: &Arc<Certificate<Ballot>>) {
        let proposal = &decision.content.proposal;
        if let Some(computation) = proposal
            .basis
            .and_then(|digest| self.find_by_basis(digest))
            .filter(|computation| computation.decision.is_none())
        {
            (computation.decision, computation.last_progress) = (Some(decision.clone()), environment.now);
        }
        let headers = self
            .0
            .iter()
            .filter(|computation| computation.decision.is_some())
            .map(|computation| &computation.basis.header);
        let binding_round =
            headers.clone().filter(|header| header.binding_cycle.is_some()).map(|header| header.round).max();
        let kept_rounds = [headers.map(|header| header.round).max(), binding_round];
        self.0.retain(|computation| match computation.decision {
            Some(_) => kept_rounds.contains(&Some(computation.basis.header.round)),
            None => computation.basis.header.round != proposal.round,
        });
    }

    pub fn handle_conclusion(
        &mut self,
        environment: &Environment,
        certificate: &Arc<Certificate<Conclusion>>,
        details: &[(ZoneId, Arc<Payload>)],
    ) -> Verdict {
        let (mesh, id) = (&environment.mesh, certificate.content.phase);
        if let Some(computation) = self.find_by_phase(id) {
            let verify = |root| {
                environment.verify_certificate(
                    &computation.get_root_threshold(mesh, computation.find_phase(id)?.1, root),
                    certificate,
                )
            };
            let Some(conclusion) = computation.configuration.roots.iter().find_map(verify) else {
                return Verdict::Done;
            };
            computation.insert_conclusion(environment, conclusion);
        }
        for computation in &mut self.0 {
            if let Some((_, conclusion)) =
                computation.history.iter().flatten().find(|(phase, _)| phase.id == id)
            {
                computation.insert_details(&conclusion.clone(), details.iter().map(|(_, detail)| detail));
            }
        }
        self.judge_idle_phase(id)
    }

    pub fn handle_aggregate(
        &mut self,
        environment: &Environment,
        certificate: &Arc<Certificate<Aggregate>>,
    ) -> Verdict {
        let (mesh, Aggregate { phase, region, .. }) = (&environment.mesh, &certificate.content);
        let Some(computation) = self.find_by_phase(*phase) else { return self.judge_idle_phase(*phase) };
        let prefix = certificate.content.get_digest(mesh).to_prefix();
        let held =
            computation.aggregates.iter().filter(|(_, held)| (held.phase, held.region) == (*phase, *region));
        if held.clone().count() < MAX_UNDECIDED_COUNT
            && held.clone().all(|(other, _)| *other != prefix)
            && let Some(committee) = computation.get_committee(mesh, *region)
            && let Some(aggregate) =
                environment.verify_certificate(&Threshold::for_region_value(mesh, committee), certificate)
        {
            computation.aggregates.push((prefix, aggregate));
        }
        Verdict::Done
    }
}
