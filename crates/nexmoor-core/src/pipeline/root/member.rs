//! Signs the phase results that this member has computed from certified values.

use crate::pipeline::Computations;
use crate::pipeline::computation::{Computation, get_iteration_threshold, sanitize_step};
use crate::pipeline::reduction::{Details, hash_detail, reduce_tree};
use crate::stage::Reduction;
use alloc::collections::BTreeMap;

use crate::crypto::Digest;
use crate::environment::Environment;
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::stage::Step;
use crate::timer::Timer;
use crate::wire::{ConfirmationStatus, Dependency, PhaseResult, Statement};
use crate::{NodeId, Round, ZoneId};

/// Concludes the running phase `id` from the aggregates with these digest prefixes, if all are held.
pub(crate) fn compute_phase_result(
    environment: &Environment,
    computation: &Computation,
    id: Digest,
    prefixes: &[[u8; 4]],
) -> Option<(PhaseResult, Details)> {
    let (mesh, (stage_index, phase)) = (&environment.mesh, computation.find_phase(id)?);
    let find_aggregate = |(index, region): (usize, &ZoneId)| {
        let key = (*prefixes.get(index)?, id, *region);
        computation
            .aggregates
            .iter()
            .find(|(prefix, held)| (*prefix, held.phase, held.region) == key)
            .map(|(_, held)| (*region, held))
    };
    let aggregates: BTreeMap<_, _> =
        mesh.get_regions().iter().enumerate().map(find_aggregate).collect::<Option<_>>()?;
    if let Some(guess) = computation.evaluator.find_retry(environment, stage_index) {
        let regions = mesh.get_regions().iter().map(|region| &aggregates[region].upward);
        let step = Ok(computation.evaluator.conclude_retry(environment, &guess, regions));
        return Some((PhaseResult { phase: id, details: Default::default(), step }, Details::new()));
    }
    let (algorithm, context, mut details) =
        (&*environment.stages[stage_index], computation.evaluator.get_context(mesh), Details::new());
    let get_reduction =
        |zone| Some(aggregates.get(&zone)?.upward.clone().map(|upward| Reduction { upward, detail: None }));
    let total = reduce_tree((algorithm, &context, &phase.query), ZoneId::ROOT, &get_reduction, &mut details);
    let step = sanitize_step(total.and_then(|total| algorithm.finish(&context, &phase.query, total)));
    let has_reader = step.as_ref().is_ok_and(|step| match step {
        Step::Done(_) => true,
        Step::Sweep(query) => algorithm.reads_previous_details(query),
    });
    let digests = details.iter().map(|(zone, detail)| (*zone, hash_detail(detail)));
    let digests = digests
        .chain(aggregates.iter().filter_map(|(region, aggregate)| Some((*region, aggregate.details?))));
    Some((PhaseResult { phase: id, details: digests.filter(|_| has_reader).collect(), step }, details))
}

/// Returns whether `author` may have an iteration of `computation` concluded. Two proposers could split the votes, so any but
/// the one that has led the decision, or leads now, waits until the iteration is overdue.
fn poll_leading_proposer(runtime: &mut Runtime, computation: &Computation, author: NodeId) -> bool {
    let (own, current) =
        (computation.configuration.list_proposers(), runtime.get_configuration().list_proposers());
    let decider = computation
        .decision
        .as_ref()
        .and_then(|decision| own.get(decision.content.view.checked_rem(own.len() as u64)? as usize));
    let deadline = computation.last_progress + computation.get_iteration_time(&runtime.environment);
    decider == Some(&author)
        || runtime.select_leader(&current) == Some(author)
        || ((own.contains(&author) || current.contains(&author))
            && runtime.environment.poll_deadline(Timer::IterationTakeover, deadline))
}

pub(crate) struct RootMember {
    /// An earlier boot may have concluded iterations up to this round.
    boot_iteration_round: Round,
}

impl RootMember {
    pub fn new(runtime: &Runtime) -> Self {
        let [other, binding] = &runtime.get_member_state().iterations.signed_results;
        Self { boot_iteration_round: other.get_round().max(binding.get_round()) }
    }

    /// Records that this member signs `statement` for an iteration phase, unless it may have signed another.
    fn reserve_phase_result(
        runtime: &mut Runtime,
        computation: &Computation,
        phase: Digest,
        statement: Digest,
    ) -> bool {
        let header = &computation.snapshot.header;
        let (round, index) = (header.round, usize::from(header.binding_cycle.is_some()));
        // An iteration follows its round's decision, and the earlier disk was gone before the one that confirmed this boot.
        let state = runtime.get_member_state();
        let has_all_votes =
            state.complete_from == Some(round.get_next()) || state.get_disk_history().allows_vote(round);
        let threshold = get_iteration_threshold(
            &runtime.environment.mesh,
            &computation.configuration,
            &computation.snapshot,
        );
        let can_vote = has_all_votes
            && !runtime.is_council_abandoned
            && threshold.members.contains(&runtime.environment.node);
        let signed = &runtime.get_member_state().iterations.signed_results[index];
        can_vote
            && signed.find_permission(round, phase, statement).unwrap_or_else(|| {
                let iterations = &mut runtime.store.modify_state().member.iterations;
                iterations.signed_results[index].insert_statement(round, phase, statement);
                true
            })
    }

    pub fn handle_conclude(
        &mut self,
        runtime: &mut Runtime,
        computations: &mut Computations,
        header: &RequestHeader,
        id: Digest,
        prefixes: &[[u8; 4]],
    ) -> Verdict {
        let Some(computation) = computations.find_by_phase(id) else {
            return computations.answer_idle_phase(runtime, header, id);
        };
        let Some((phase_result, _)) = compute_phase_result(&runtime.environment, computation, id, prefixes)
        else {
            let is_lacking =
                |prefix: &&[u8; 4]| computation.aggregates.iter().all(|(other, _)| other != *prefix);
            return Verdict::Lacking(
                prefixes.iter().filter(is_lacking).map(|prefix| Dependency::Aggregate(*prefix)).collect(),
            );
        };
        let statement = phase_result.get_digest(&runtime.environment.mesh);
        if computation.find_phase(id).is_some_and(|(_, phase)| phase.query.iteration.is_none()) {
            runtime.send_vote(header.author, statement);
        } else if !poll_leading_proposer(runtime, computation, header.author) {
            return Verdict::Deferred;
        } else if Self::reserve_phase_result(runtime, computation, id, statement) {
            runtime.send_durable_vote(header.author, statement);
        } else if computation.snapshot.header.round <= self.boot_iteration_round {
            runtime.send_confirmation(header.author, header.statement, ConfirmationStatus::Unable);
        }
        Verdict::Done
    }
}
