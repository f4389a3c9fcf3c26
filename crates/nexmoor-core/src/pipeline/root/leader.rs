//! Starts rounds: collects the regions' summaries, has a proposal endorsed, and has the council decide it.
//!
//! The first reachable proposer leads. While a round is overdue the others take turns beside it, which is safe, since
//! the council decides only one proposal.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::RootMember;
use super::driver::Driver;
use super::proposal::{build_endorsement, build_round, build_successor};
use super::replacement::Replacement;
use crate::agreement::Proposer;
use crate::crypto::Digest;
use crate::pipeline::Computations;
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::time::Duration;
use crate::transport::{Audience, Publication, Topic};
use crate::wire::{
    Ballot, Basis, Certificate, Collection, Item, Justification, NodeSet, Nonce, Proposal, RequestBody,
    Threshold,
};
use crate::{Instant, NodeId, Round, ZoneId};

/// A mesh of up to this many devices has a roll call in every round.
const MAX_POLLED_NODE_COUNT: usize = 150;

/// A proposal that is being endorsed.
struct Draft {
    proposal: Arc<Proposal>,
    basis: Option<Arc<Basis>>,
    request: RequestBody,
    summaries: Vec<Item>,
}

/// The work on the next round.
#[derive(Default)]
struct Attempt {
    round: Round,
    /// Set if a member has asked for the round, with the nonce of a waiting client.
    request: Option<Option<Nonce>>,
    /// Since when the round has been needed.
    needed_since: Option<Instant>,
    /// The collection, and when it began.
    collection: Option<(Collection, Instant)>,
    /// Since when the summaries have sufficed for a round.
    complete_since: Option<Instant>,
    forwarded_summaries: Vec<[u8; 4]>,
    replacement: Replacement,
    draft: Option<Draft>,
    proposer: Proposer,
}

pub(crate) struct RootLeader {
    attempt: Attempt,
    /// By round, with the digest of the basis.
    drivers: BTreeMap<Round, (Digest, Driver)>,
    /// The cycle whose input window had already ended when this device started.
    missed_cycle: Option<u64>,
    /// The digest of the operator's values, and when they last changed.
    last_order: (Digest, Instant),
}

impl RootLeader {
    pub fn new(runtime: &Runtime) -> Self {
        let last_order = (runtime.operator_values.get_digest(), runtime.environment.now);
        Self {
            attempt: Attempt::default(),
            drivers: BTreeMap::new(),
            missed_cycle: runtime.environment.get_due_cycle(),
            last_order,
        }
    }

    fn update_round(&mut self, runtime: &Runtime) {
        if self.attempt.round != runtime.get_next_round() {
            self.attempt = Attempt { round: runtime.get_next_round(), ..Attempt::default() };
        }
    }

    pub fn handle_start(
        &mut self,
        runtime: &mut Runtime,
        header: &RequestHeader,
        round: Round,
        nonce: Option<Nonce>,
    ) -> Verdict {
        self.update_round(runtime);
        if round < self.attempt.round {
            runtime.send_decisions(header.author);
        } else if round > self.attempt.round {
            return Verdict::Deferred;
        } else if runtime.get_configuration().has_member(header.author) {
            self.attempt.request = Some(self.attempt.request.flatten().or(nonce));
            runtime.send_confirmation(header.author, header.statement, false);
        }
        Verdict::Done
    }

    pub fn handle_refusal(
        &mut self,
        runtime: &Runtime,
        header: &RequestHeader,
        (round, view): (Round, u64),
        lock: Option<&Arc<Certificate<Ballot>>>,
    ) -> Verdict {
        if round == self.attempt.round {
            self.attempt.proposer.handle_refusal(runtime, header.author, view, lock);
        }
        Verdict::Done
    }

    /// Returns whether the next round has been needed for longer than a round takes.
    pub fn is_stalled(&self, runtime: &Runtime) -> bool {
        self.attempt.needed_since.is_some_and(|since| {
            runtime.environment.now >= since + runtime.environment.timing.get_round_timeout()
        })
    }

    /// Returns the collection for the next round, if that round is needed.
    fn poll_collection(
        &mut self,
        runtime: &mut Runtime,
        computations: &mut Computations,
    ) -> Option<Collection> {
        let (mesh, successor) = (runtime.environment.mesh.clone(), build_successor(runtime, None));
        let (previous, is_first) =
            (runtime.get_chain().get_latest_proposal(&mesh), successor.basis_round == mesh.get_base_round());
        let has_new_order = !is_first && successor.operator_values != previous.operator_values;
        let latest = computations.find_latest(runtime);
        let (environment, order_digest) = (&mut runtime.environment, runtime.operator_values.get_digest());
        if self.last_order.0 != order_digest {
            self.last_order = (order_digest, environment.now);
        }
        let (due_cycle, interval) = (environment.get_due_cycle(), mesh.get_policy().min_round_interval);
        let binding_cycle = due_cycle.filter(|cycle| !successor.used_cycles.contains(*cycle));
        let is_scheduled = binding_cycle.is_some() && !(is_first && binding_cycle == self.missed_cycle);
        if !is_scheduled && self.attempt.collection.is_none() {
            let is_order_due = has_new_order
                && due_cycle.is_some()
                && environment.poll_deadline(self.last_order.1 + interval);
            // An early round waits for the running one, unless that has stalled.
            let earliest = latest.map(|computation| match computation.evaluator.is_complete() {
                true => computation.arrival + interval,
                false => {
                    computation.last_progress
                        + computation.get_iteration_time(environment)
                        + environment.timing.get_phase_timeout() * 2
                }
            });
            ((self.attempt.request.is_some() || is_order_due)
                && earliest.is_none_or(|time| environment.poll_deadline(time)))
            .then_some(())?;
        }
        // A roll call costs a record from every device, so a large mesh reuses the scheduled one unless a client waits.
        let is_roll_call_cheap = is_first
            || mesh.get_node_count() <= MAX_POLLED_NODE_COUNT
            || mesh.get_policy().input_replicas == 0;
        let default_nonce = is_roll_call_cheap
            .then(|| Digest::compute("roll call", &(successor.round, binding_cycle)).to_prefix());
        let nonce = match &self.attempt.collection {
            Some((collection, _)) if collection.binding_cycle == binding_cycle => collection.nonce,
            // Without replicas, a record from before the round may precede an acknowledged input.
            _ if is_scheduled => default_nonce.filter(|_| mesh.get_policy().input_replicas == 0),
            _ => self.attempt.request.flatten().or(default_nonce),
        };
        let roll_call_round = if binding_cycle.is_some() || nonce.is_some() {
            successor.round
        } else {
            successor.roll_call_round
        };
        Some(Collection {
            round: successor.round,
            binding_cycle,
            roll_call_round,
            nonce,
            suspended: successor.operator_values.suspension.1,
            incomplete: successor.incomplete,
        })
    }

    /// Asks every region for its summary, and returns a draft once there is a round or a reconfiguration to propose.
    fn collect_summaries(
        &mut self,
        runtime: &mut Runtime,
        member: &RootMember,
        collection: Collection,
        root_index: usize,
    ) -> Option<Draft> {
        let (attempt, mesh, configuration, timing) = (
            &mut self.attempt,
            runtime.environment.mesh.clone(),
            runtime.get_configuration(),
            runtime.environment.timing,
        );
        attempt.collection.take_if(|(current, _)| *current != collection);
        let (now, start) = (
            runtime.environment.now,
            attempt.collection.get_or_insert((collection.clone(), runtime.environment.now)).1,
        );
        let held =
            mesh.get_regions().iter().filter_map(|region| member.find_best_summary(&collection, *region));
        let (prefixes, summaries): (Vec<_>, Vec<_>) =
            held.map(|(prefix, summary)| (*prefix, summary)).unzip();
        let unread: Vec<ZoneId> = mesh
            .get_regions()
            .iter()
            .copied()
            .filter(|region| summaries.iter().all(|summary| summary.region != *region))
            .collect();
        let is_overdue = runtime.environment.poll_deadline(start + timing.get_phase_timeout() * 2);
        let known_missing = member.poll_missing_devices(&mut runtime.environment, &summaries);
        let is_blocked =
            unread.is_empty() && runtime.environment.poll_deadline(start + timing.get_phase_timeout());
        let unread_nodes = unread.iter().flat_map(|region| mesh.get_zone_nodes(*region)).copied();
        let missing: NodeSet =
            known_missing.iter().chain(unread_nodes).filter(|_| is_overdue || is_blocked).collect();
        let id = Digest::compute("collect", &(&collection, &missing));
        for (region, terms) in mesh.get_regions().iter().copied().zip(&configuration.regions) {
            let build_body =
                || RequestBody::Collect { collection: collection.clone(), missing: missing.clone() };
            let slot = runtime.publish_request(Topic::Collect(region), id, build_body, |item| Publication {
                response_time: timing.get_phase_timeout() / 4,
                ..Publication::new(Audience::Any, terms[0].committee.members.clone(), item)
            });
            if summaries.iter().any(|summary| summary.region == region && summary.missing.is_empty())
                && missing.is_empty()
            {
                slot.postpone_repetition(start + timing.get_phase_timeout() * 2);
            } else if summaries.iter().any(|summary| summary.region == region) {
                slot.postpone_repetition(now);
            }
        }
        let items: Vec<Item> =
            summaries.iter().map(|summary| Item::Summary(summary.to_certificate())).collect();
        for (prefix, item) in prefixes.iter().zip(&items) {
            if !attempt.forwarded_summaries.contains(prefix) {
                runtime.send_to_signers(
                    &Threshold::for_root_value(&mesh, &configuration.roots[root_index]),
                    item,
                );
            }
        }
        attempt.forwarded_summaries.clone_from(&prefixes);
        if unread.is_empty() {
            // The first proposer gets the same summaries, and two proposals would delay each other.
            let delay =
                timing.get_phase_timeout() * runtime.find_rank(&configuration.list_proposers())?.min(1) / 2;
            let is_ready = known_missing.is_empty()
                && runtime.environment.poll_deadline(*attempt.complete_since.get_or_insert(now) + delay);
            let (proposal, basis) =
                is_ready.then(|| build_round(runtime, &summaries, root_index as u8))??;
            let request = RequestBody::Endorse { root_index: root_index as u8, summaries: prefixes };
            return Some(Draft {
                proposal: Arc::new(proposal),
                basis: Some(Arc::new(basis)),
                request,
                summaries: items,
            });
        }
        runtime
            .environment
            .poll_deadline(attempt.needed_since? + timing.get_round_timeout() * 2)
            .then_some(())?;
        let (proposal, request) =
            attempt.replacement.poll_proposal(runtime, Some(&unread).filter(|_| is_overdue)?)?;
        Some(Draft { proposal: Arc::new(proposal), basis: None, request, summaries: Vec::new() })
    }

    /// Has a proposal endorsed. The regions then start on its basis while the council decides it.
    fn advance_draft(
        &mut self,
        runtime: &mut Runtime,
        member: &RootMember,
        computations: &mut Computations,
        collection: Collection,
    ) -> Option<()> {
        let (mesh, configuration) = (runtime.environment.mesh.clone(), runtime.get_configuration());
        let root_index =
            configuration.roots.iter().position(|root| root.contains(runtime.environment.node))?;
        let values = build_successor(runtime, None).operator_values;
        let is_usable = |candidate: &Justification| {
            candidate.get_lock_view().is_some() || candidate.get_proposal().operator_values == values
        };
        if self.attempt.proposer.get_candidate().is_some_and(is_usable) {
            return None;
        }
        let has_failed = runtime
            .transport
            .get_slot(Topic::Endorse)
            .is_some_and(|slot| !slot.is_finished() && slot.get_timeout_count() > 3);
        if self
            .attempt
            .draft
            .take_if(|draft| has_failed || draft.proposal.operator_values != values)
            .is_some()
        {
            runtime.environment.request_pass();
            return None;
        }
        if self.attempt.draft.is_none() {
            self.attempt.draft = self.collect_summaries(runtime, member, collection, root_index);
        }
        let (draft, threshold) = (
            self.attempt.draft.as_ref()?,
            Threshold::for_root_value(&mesh, &configuration.roots[root_index]),
        );
        let endorsement = runtime.poll_certificate(
            Topic::Endorse,
            threshold,
            &build_endorsement(&mesh, &draft.proposal),
            || (draft.request.clone(), draft.summaries.clone()),
        )?;
        let Draft { proposal, basis, .. } = self.attempt.draft.take()?;
        if let Some((basis, digest)) = basis.zip(proposal.basis) {
            computations.handle_basis(runtime, &basis, &endorsement.to_certificate());
            self.drivers.insert(proposal.round, (digest, Driver::default()));
        }
        self.attempt.proposer.set_candidate(Justification::Endorsed(proposal, endorsement.to_certificate()));
        Some(())
    }

    /// Tests the routes that the next round needs, and whether the proposers before this one are still reachable.
    fn send_probes(runtime: &mut Runtime, proposers: &[NodeId], rank: u32, waiting_since: Option<Instant>) {
        let (position, timeout, now) = (
            runtime.environment.get_cycle_position(),
            runtime.environment.timing.get_local_timeout(),
            runtime.environment.now,
        );
        let probe_count = waiting_since
            .filter(|_| rank > 0)
            .map(|since| runtime.environment.poll_interval_count(since, timeout * rank));
        let (id, mesh) = (
            Digest::compute("probe", &(position.cycle, probe_count.filter(|count| *count > 0))),
            runtime.environment.mesh.clone(),
        );
        let is_window_open = position.is_in_window
            && runtime.environment.poll_deadline(now + timeout.saturating_sub(position.elapsed));
        let publish_probe = |runtime: &mut Runtime, region, audience, recipients: &[NodeId]| {
            runtime.publish_request(
                Topic::Probe(region),
                id,
                || RequestBody::Probe,
                |item| Publication::new(audience, recipients.to_vec(), item),
            );
        };
        if rank > 0 && (is_window_open || probe_count.is_some()) {
            let own_index = proposers.iter().position(|proposer| *proposer == runtime.environment.node);
            publish_probe(runtime, None, Audience::Each, &proposers[..own_index.unwrap_or(0)]);
        }
        for (region, terms) in mesh
            .get_regions()
            .iter()
            .zip(&runtime.get_configuration().regions)
            .filter(|_| rank == 0 && is_window_open)
        {
            publish_probe(runtime, Some(*region), Audience::Any, &terms[0].committee.members);
        }
    }

    pub fn advance_rounds(
        &mut self,
        runtime: &mut Runtime,
        member: &RootMember,
        computations: &mut Computations,
    ) {
        self.update_round(runtime);
        let (configuration, timing) = (runtime.get_configuration(), runtime.environment.timing);
        let proposers = configuration.list_proposers();
        let mut may_propose = false;
        if let Some(rank) = runtime.find_rank(&proposers) {
            let collection = self.poll_collection(runtime, computations);
            self.attempt.needed_since =
                collection.as_ref().map(|_| self.attempt.needed_since.unwrap_or(runtime.environment.now));
            // Members ask a later proposer only if the earlier ones have failed them, so it gets the second turn.
            let is_proposed =
                computations.0.iter().any(|computation| computation.basis.header.round == self.attempt.round);
            let asked_since =
                self.attempt.needed_since.filter(|_| self.attempt.request.is_some() && !is_proposed);
            let is_leader = rank == 0
                || asked_since.is_some_and(|since| {
                    runtime
                        .environment
                        .poll_interval_count(since, timing.get_phase_timeout())
                        .wrapping_sub(rank)
                        < 2
                });
            let has_turn = |runtime: &mut Runtime, since: Instant, extra_time: Duration| {
                is_leader
                    || runtime
                        .environment
                        .poll_interval_count(since + extra_time, timing.get_phase_timeout() * 2)
                        % proposers.len() as u32
                        == rank
            };
            let mut waiting_since = self.attempt.needed_since;
            if let Some(computation) = computations.find_latest(runtime) {
                let (is_complete, iteration_time) = (
                    computation.evaluator.is_complete(),
                    computation.get_iteration_time(&runtime.environment),
                );
                waiting_since = waiting_since.or((!is_complete).then_some(computation.last_progress));
                let round = computation.basis.header.round;
                if self.drivers.get(&round).is_none_or(|(digest, _)| *digest != computation.digest)
                    && (is_leader || !is_complete)
                    && has_turn(runtime, computation.last_progress, iteration_time)
                {
                    self.drivers.insert(round, (computation.digest, Driver::default()));
                }
            }
            Self::send_probes(runtime, &proposers, rank, waiting_since);
            let proposed = computations
                .0
                .iter()
                .filter(|computation| computation.basis.header.round == self.attempt.round);
            let since = proposed.map(|computation| computation.arrival).min().max(self.attempt.needed_since);
            if let Some((collection, since)) = collection.zip(since)
                && (has_turn(runtime, since, Duration::ZERO) || self.attempt.draft.is_some())
            {
                self.advance_draft(runtime, member, computations, collection);
                may_propose = true;
            }
        }
        if let Some(decision) = self.attempt.proposer.poll_decision(runtime, may_propose) {
            runtime.send_item(
                Audience::Committee,
                &[&configuration.council.members[..], &proposers].concat(),
                &Item::Decision(decision.to_certificate()),
            );
        }
        self.drivers.retain(|_, (digest, driver)| {
            computations
                .find_by_basis(*digest)
                .map(|computation| driver.advance_round(runtime, computation))
                .is_some()
        });
    }
}
