//! Signs the aggregates and outcomes that this member has computed.
//!
//! Invariant: an outcome is signed only once the decision of its round is durable (D4, D5).

use alloc::vec::Vec;

use super::commits::is_selection_acceptable;
use super::outcome::{Base, build_outcomes, describe_outcome};
use super::state::{evaluate_cells, find_lacking_details, reduce_region};
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::pipeline::Computations;
use crate::pipeline::computation::Computation;
use crate::pipeline::computations::select_reducing_configuration;
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::wire::{Dependency, OutcomeScope, Progress, Statement, Threshold};
use crate::{NodeId, ZoneId};

/// Returns the digest of the aggregate of `region` in the running phase `id`, on the batches of `commits`.
fn compute_aggregate_digest(
    environment: &Environment,
    computation: &mut Computation,
    (region, id): (ZoneId, Digest),
    commits: &[[u8; 8]],
) -> Option<Digest> {
    let (index, phase) = computation.find_phase(id).map(|(index, phase)| (index, phase.clone()))?;
    evaluate_cells(environment, computation, region)?;
    Some(
        reduce_region(environment, computation, region, (index, &phase), commits)?
            .get_digest(&environment.mesh),
    )
}

pub(crate) fn handle_reduce(
    runtime: &mut Runtime,
    computations: &mut Computations,
    header: &RequestHeader,
    (region, id): (ZoneId, Digest),
    commits: &[[u8; 8]],
) -> Verdict {
    let environment = &runtime.environment;
    let Some(computation) = computations.find_by_phase(id) else {
        return computations.answer_idle_phase(runtime, header, id);
    };
    let configurations = [&computation.configuration, &select_reducing_configuration(runtime, computation)];
    if !configurations.iter().any(|held| held.get_sites(&environment.mesh, region).contains(header.author)) {
        return Verdict::Done;
    }
    // A root member on an empty disk relies on this order (D3).
    if computation.decision.is_none() && computation.find_iteration(id).is_some() {
        return Verdict::Lacking(Vec::from([Dependency::Computation(id)]));
    }
    let is_lacking = |prefix: &&[u8; 8]| {
        let state = computation.regions.get(&region);
        state.is_some_and(|state| state.commits.collect_payloads(id, &[**prefix]).is_none())
    };
    let lacking =
        Vec::from_iter(commits.iter().filter(is_lacking).map(|prefix| Dependency::Commits(*prefix)));
    if !lacking.is_empty() || !is_selection_acceptable(environment, computation, (region, id), commits) {
        return Verdict::Lacking(lacking);
    }
    match compute_aggregate_digest(environment, computation, (region, id), commits) {
        None => Verdict::Lacking(Vec::from([Dependency::Computation(id)])),
        Some(statement)
            if statement == header.statement && computation.store_commits(runtime, (id, region), commits) =>
        {
            runtime.send_durable_vote(header.author, statement);
            Verdict::Done
        }
        statement => runtime.vote_if_expected(header, statement),
    }
}

pub(crate) fn handle_release(
    runtime: &mut Runtime,
    computations: &mut Computations,
    header: &RequestHeader,
    (region, snapshot, progress): (ZoneId, Digest, Progress),
    scope: &OutcomeScope,
) -> Verdict {
    let (mesh, lacking) =
        (runtime.environment.mesh.clone(), Verdict::Lacking(Vec::from([Dependency::Computation(snapshot)])));
    let Some(computation) =
        computations.find_by_snapshot(snapshot).filter(|computation| computation.decision.is_some())
    else {
        return lacking;
    };
    // Only members that lack an iteration's details sign an outcome without its stages.
    let lacking_phase = find_lacking_details(computation, region);
    let omits_iterations =
        lacking_phase.is_some() && describe_outcome(&mesh, computation, region, true).0 == progress;
    if !omits_iterations {
        if computation.get_progress() > Some(progress) {
            let held = computation.infer_held_phases(progress.phase_result_count);
            let items = computation.list_lacking_items(&mesh, Some(region), true, held);
            items
                .iter()
                .filter(|_| header.is_repetition)
                .for_each(|item| runtime.send_reply(header.author, item));
            return Verdict::Done;
        } else if computation.get_progress() < Some(progress) {
            return Verdict::Lacking(Vec::from([computation.describe_lacking_phases()]));
        } else if let Some(phase) = lacking_phase {
            return Verdict::Lacking(Vec::from([Dependency::Details(phase, region)]));
        }
    }
    let Some(outcomes) = build_outcomes(&runtime.environment, computation, region, scope, omits_iterations)
    else {
        return lacking;
    };
    if outcomes.first().is_some_and(|outcome| outcome.get_digest(&mesh) == header.statement) {
        runtime.send_durable_vote(header.author, header.statement);
    }
    Verdict::Done
}

/// The votes that a signer sends without a request, for one input snapshot.
#[derive(Default)]
pub(super) struct EagerSigner {
    /// The phases for whose aggregates it has voted.
    phases: Vec<Digest>,
    /// The digest of the table with the number of phase results, and that of their outcome. It is built before the decision arrives.
    outcome: Option<((Digest, u32), Digest)>,
    /// The number of phase results in the latest outcome for which it has voted.
    signed_count: Option<u32>,
}

impl EagerSigner {
    /// Votes for the aggregate of each running phase without an iteration.
    pub fn sign_aggregates(
        &mut self,
        runtime: &mut Runtime,
        computation: &mut Computation,
        region: ZoneId,
        (threshold, leader): (&Threshold, NodeId),
    ) {
        let phases = computation.evaluator.list_phases().map(|(_, phase)| phase);
        let phases =
            phases.filter(|phase| phase.query.iteration.is_none() && !self.phases.contains(&phase.id));
        for id in Vec::from_iter(phases.map(|phase| phase.id)) {
            if let Some(statement) =
                compute_aggregate_digest(&runtime.environment, computation, (region, id), &[])
            {
                self.phases.push(id);
                runtime.send_eager_vote(threshold, leader, statement);
            }
        }
    }

    /// Votes for each outcome for the whole region that lacks only iterations, as soon as its round is decided.
    pub fn sign_outcome(
        &mut self,
        runtime: &mut Runtime,
        computation: &mut Computation,
        (region, base): (ZoneId, Option<&Base>),
        leader: NodeId,
    ) -> Option<()> {
        let (environment, mesh) = (&runtime.environment, &runtime.environment.mesh);
        let count = computation.count_phase_results();
        (self.signed_count != Some(count)).then_some(())?;
        evaluate_cells(environment, computation, region)
            .filter(|()| computation.evaluator.is_releasable())?;
        let digest = computation.proposal.tables[mesh.find_region_index(region)?];
        if self.outcome.is_none_or(|(version, _)| version != (digest, count)) {
            let table = &computation.regions.get(&region)?.table;
            let long_tagged = base.map(|base| base.list_long_tagged(mesh, region, table));
            let scope = OutcomeScope { long_tagged, ..OutcomeScope::default() };
            let outcomes = build_outcomes(environment, computation, region, &scope, false)?;
            self.outcome = Some(((digest, count), outcomes.first()?.get_digest(mesh)));
        }
        computation.decision.as_ref()?;
        runtime.send_durable_vote(leader, self.outcome?.1);
        self.signed_count = Some(count);
        Some(())
    }
}
