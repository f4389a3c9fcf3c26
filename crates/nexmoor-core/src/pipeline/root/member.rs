//! Signs the endorsements and conclusions that this member has computed from certified values.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::proposal::{build_endorsement, build_reconfiguration, build_round, has_quorum, unite_sets};
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::pipeline::Computations;
use crate::pipeline::computation::{Computation, sanitize_step};
use crate::pipeline::reduction::{Details, hash_detail, reduce_tree};
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::stage::{Reduction, Step};
use crate::wire::{Certificate, Certified, Collection, Conclusion, NodeSet, Statement, Summary, Threshold};
use crate::{Instant, NodeId, Round, ZoneId};

const MAX_SUMMARIES_PER_REGION: usize = 4;

/// Concludes the running phase `id` from the aggregates with these digest prefixes, if all are held.
pub(crate) fn compute_conclusion(
    environment: &Environment,
    computation: &Computation,
    id: Digest,
    prefixes: &[[u8; 4]],
) -> Option<(Conclusion, Details)> {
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
    let (algorithm, context, mut details) =
        (&*environment.stages[stage_index], computation.evaluator.get_context(mesh), Details::new());
    let get_reduction =
        |zone| Some(aggregates.get(&zone)?.upward.clone().map(|upward| Reduction { upward, detail: None }));
    let total = reduce_tree((algorithm, &context, &phase.query), ZoneId::ROOT, &get_reduction, &mut details);
    let step = sanitize_step(total.and_then(|total| algorithm.finish(&context, &phase.query, total)));
    let digests = details.iter().map(|(zone, detail)| (*zone, hash_detail(detail)));
    let digests = digests
        .chain(aggregates.iter().filter_map(|(region, aggregate)| Some((*region, aggregate.details?))));
    Some((
        Conclusion {
            phase: id,
            details: digests.filter(|_| matches!(step, Ok(Step::Done(_)))).collect(),
            step,
        },
        details,
    ))
}

pub(crate) struct RootMember {
    /// The summaries for the next round, oldest first, each with the prefix of its digest.
    summaries: Vec<([u8; 4], Certified<Summary>)>,
    /// Since when each missing device has been missing.
    missing_since: BTreeMap<NodeId, Instant>,
    /// An earlier boot may have concluded iterations up to this round.
    boot_iteration_round: Round,
    /// The conclusion that this boot has signed for each iteration phase of the latest such round.
    signed_conclusions: BTreeMap<Digest, Digest>,
}

impl RootMember {
    pub fn new(runtime: &Runtime) -> Self {
        let boot_iteration_round = runtime.get_member_state().iteration_round;
        Self {
            summaries: Vec::new(),
            missing_since: BTreeMap::new(),
            boot_iteration_round,
            signed_conclusions: BTreeMap::new(),
        }
    }

    pub fn handle_summary(&mut self, runtime: &Runtime, certificate: &Arc<Certificate<Summary>>) -> Verdict {
        let (environment, mesh, round) =
            (&runtime.environment, &runtime.environment.mesh, runtime.get_next_round());
        let (Summary { collection, region, membership, missing, abstaining, .. }, configuration) =
            (&certificate.content, runtime.get_configuration());
        let prefix = certificate.content.get_digest(mesh).to_prefix();
        self.summaries.retain(|(_, held)| held.collection.round == round);
        if collection.round == round
            && self.summaries.iter().all(|(other, held)| (*other, held.region) != (prefix, *region))
            && membership.is_within(mesh)
            && missing.is_within(mesh)
            && certificate.content.incomplete.is_within(mesh)
            && abstaining.is_within(mesh)
            && let Some(term) = configuration.find_term(mesh, *region, round)
            && let Some(summary) =
                environment.verify_certificate(&Threshold::for_computing_quorum(&term.committee), certificate)
        {
            let indexes: Vec<usize> = (0..self.summaries.len())
                .filter(|index| self.summaries[*index].1.region == *region)
                .collect();
            if indexes.len() >= MAX_SUMMARIES_PER_REGION {
                self.summaries.remove(indexes[0]);
            }
            self.summaries.push((prefix, summary));
            self.missing_since.retain(|node, _| !mesh.is_in_zone(*node, *region) || missing.contains(*node));
            missing.iter().for_each(|node| _ = self.missing_since.entry(node).or_insert(environment.now));
        }
        if collection.round > round { Verdict::Deferred } else { Verdict::Done }
    }

    /// Returns the summary of `region` for `collection` that misses the fewest devices, and of those the latest.
    pub(super) fn find_best_summary(
        &self,
        collection: &Collection,
        region: ZoneId,
    ) -> Option<&([u8; 4], Certified<Summary>)> {
        let matching = self
            .summaries
            .iter()
            .rev()
            .filter(|(_, summary)| summary.region == region && summary.collection == *collection);
        matching
            .min_by_key(|(_, summary)| (summary.missing.get_count(), summary.membership.absent.get_count()))
    }

    /// Returns the devices that a round on `summaries` still waits for.
    pub(super) fn poll_missing_devices(
        &self,
        environment: &mut Environment,
        summaries: &[&Certified<Summary>],
    ) -> NodeSet {
        let (missing, absent) = (
            unite_sets(summaries, |summary| &summary.missing),
            unite_sets(summaries, |summary| &summary.membership.absent),
        );
        if !has_quorum(&environment.mesh, missing.get_count() + absent.get_count()) {
            return missing.iter().chain(absent.iter()).collect();
        }
        let timeout = environment.mesh.get_policy().absence_timeout;
        let deadline = |node: &NodeId| Some(*self.missing_since.get(node)? + timeout?);
        missing
            .iter()
            .filter(|node| !deadline(node).is_some_and(|deadline| environment.poll_deadline(deadline)))
            .collect()
    }

    pub fn handle_endorse(
        &self,
        runtime: &mut Runtime,
        header: &RequestHeader,
        root_index: u8,
        prefixes: &[[u8; 4]],
    ) -> Verdict {
        let mesh = runtime.environment.mesh.clone();
        let find_summary = |key: (&[u8; 4], &ZoneId)| {
            self.summaries.iter().find(|(prefix, held)| (prefix, &held.region) == key).map(|(_, held)| held)
        };
        let summaries = prefixes.iter().zip(mesh.get_regions()).map(find_summary).collect::<Option<Vec<_>>>();
        let Some(summaries) = summaries
            .filter(|summaries| self.poll_missing_devices(&mut runtime.environment, summaries).is_empty())
        else {
            return Verdict::Deferred;
        };
        let statement = build_round(runtime, &summaries, root_index)
            .map(|(proposal, _)| build_endorsement(&mesh, &proposal).get_digest(&mesh));
        runtime.vote_if_expected(header, statement)
    }

    /// `is_stalled` says that this member has itself waited long for the round.
    pub fn handle_reconfigure(
        runtime: &mut Runtime,
        header: &RequestHeader,
        lost: &[ZoneId],
        failed: &NodeSet,
        is_stalled: bool,
    ) -> Verdict {
        let (mesh, proposal) = (
            runtime.environment.mesh.clone(),
            is_stalled.then(|| build_reconfiguration(runtime, lost, failed)).flatten(),
        );
        runtime.vote_if_expected(
            header,
            proposal.map(|proposal| build_endorsement(&mesh, &proposal).get_digest(&mesh)),
        )
    }

    /// Records that this member signs `statement` for an iteration phase, unless it may have signed another.
    fn reserve_conclusion(
        &mut self,
        runtime: &mut Runtime,
        computation: &Computation,
        phase: Digest,
        statement: Digest,
    ) -> bool {
        let (round, stored_round) =
            (computation.basis.header.round, runtime.get_member_state().iteration_round);
        let can_vote = computation
            .configuration
            .roots
            .get(usize::from(computation.basis.root_index))
            .is_some_and(|root| runtime.can_vote(root, round));
        if !can_vote || round <= self.boot_iteration_round || round < stored_round {
            return false;
        }
        if round > stored_round {
            runtime.store.modify_state().member.iteration_round = round;
            self.signed_conclusions.clear();
        }
        *self.signed_conclusions.entry(phase).or_insert(statement) == statement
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
            return computations.judge_idle_phase(id);
        };
        let Some((conclusion, _)) = compute_conclusion(&runtime.environment, computation, id, prefixes)
        else {
            return Verdict::Deferred;
        };
        let statement = conclusion.get_digest(&runtime.environment.mesh);
        if computation.find_phase(id).is_some_and(|(_, phase)| phase.query.iteration.is_none()) {
            runtime.send_vote(header.author, statement);
        } else if computation.configuration.list_proposers().contains(&header.author)
            && self.reserve_conclusion(runtime, computation, id, statement)
        {
            runtime.send_durable_vote(header.author, statement);
        }
        Verdict::Done
    }
}
