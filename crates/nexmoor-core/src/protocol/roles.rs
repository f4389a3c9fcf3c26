//! A device's parts in the committees that it is a member of. Most devices have none.

use alloc::collections::BTreeMap;

use crate::agreement::{Acceptor, AttestationRelay};
use crate::crypto::Digest;
use crate::pipeline::{CommitStore, Computations, RegionRole, RootLeader, RootMember};
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::succession::{SuccessionLeader, SuccessionSigner};
use crate::transport::{Arrival, Audience, Publication, Topic};
use crate::wire::{Item, Nonce, RequestBody};
use crate::{Instant, Round, ZoneId};

pub(super) struct Roles {
    pub computations: Computations,
    /// The regions in one of whose terms this device is a member.
    regions: BTreeMap<ZoneId, RegionRole>,
    /// The round that decided the configuration from which `regions` follows.
    configuration_round: Option<Round>,
    /// Whether this device has been a member of any committee in this boot.
    has_served: bool,
    attestation_relay: AttestationRelay,
    root_member: RootMember,
    root_leader: RootLeader,
    acceptor: Acceptor,
    succession_signer: SuccessionSigner,
    succession_leader: SuccessionLeader,
    /// Since when this device has waited for the decision of a round in which it has voted.
    open_vote_since: Option<Instant>,
}

impl Roles {
    pub fn new(runtime: &Runtime) -> Self {
        Self {
            computations: Computations::default(),
            regions: BTreeMap::new(),
            configuration_round: None,
            has_served: false,
            attestation_relay: AttestationRelay::default(),
            root_member: RootMember::new(runtime),
            root_leader: RootLeader::new(runtime),
            acceptor: Acceptor::default(),
            succession_signer: SuccessionSigner::new(runtime),
            succession_leader: SuccessionLeader::new(runtime),
            open_vote_since: None,
        }
    }

    fn follow_configuration(&mut self, runtime: &Runtime) {
        let (mesh, node) = (&runtime.environment.mesh, runtime.environment.node);
        let round = runtime.get_chain().get_latest_proposal(mesh).configuration_round;
        if self.configuration_round.replace(round) != Some(round) {
            let configuration = runtime.get_configuration();
            let is_served = |region: &&ZoneId| {
                configuration.get_terms(mesh, **region).iter().any(|term| term.committee.contains(node))
            };
            let take_role = |region: &ZoneId| {
                (*region, self.regions.remove(region).unwrap_or_else(|| RegionRole::new(runtime, *region)))
            };
            self.regions = mesh.get_regions().iter().filter(is_served).map(take_role).collect();
            self.has_served |= configuration.has_member(node) || !self.regions.is_empty();
        }
    }

    /// Returns whether this device cannot vote in one of its committees until a further round is decided.
    pub fn is_abstaining(&self, runtime: &Runtime) -> bool {
        let (configuration, node) = (runtime.get_configuration(), runtime.environment.node);
        let terms = configuration.regions.iter().map(|terms| (&terms[0].committee, terms[0].first_round));
        let mut seats = terms.chain([(&configuration.council, runtime.get_known_round())]);
        self.has_served
            && seats.any(|(committee, first_round)| {
                committee.contains(node) && !runtime.can_vote(committee, first_round)
            })
    }

    pub fn handle_request(
        &mut self,
        runtime: &mut Runtime,
        header: &mut RequestHeader,
        body: &RequestBody,
    ) -> Verdict {
        self.follow_configuration(runtime);
        match body {
            RequestBody::Prepare { view, justification } => {
                self.acceptor.handle_prepare(runtime, header, *view, justification)
            }
            RequestBody::Commit(lock) => Acceptor::handle_commit(runtime, header, lock),
            RequestBody::Succeed(succession) => {
                self.succession_signer.handle_succeed(runtime, header, succession)
            }
            RequestBody::CarriedState(succession) => {
                self.succession_leader.handle_carried_state(runtime, header, succession)
            }
            RequestBody::Refusal { view, lock, .. } if runtime.is_awaiting_succession() => {
                self.succession_leader.proposer.handle_refusal(runtime, header.author, *view, lock.as_ref());
                Verdict::Done
            }
            _ if runtime.is_awaiting_succession() => Verdict::Deferred,
            RequestBody::Table(region, _)
            | RequestBody::Reduce { region, .. }
            | RequestBody::Release { region, .. } => {
                let role = self.regions.get_mut(region);
                role.map_or(Verdict::Deferred, |role| {
                    role.handle_request(runtime, &mut self.computations, header, body)
                })
            }
            RequestBody::Collect { .. } | RequestBody::Advance { .. } => {
                // One multicast serves all regions, so a member of several has to infer which is meant.
                let is_unambiguous = self.regions.len() == 1 || header.is_repetition;
                let roles = self
                    .regions
                    .values_mut()
                    .filter(|role| {
                        is_unambiguous || role.find_first_replica(runtime) == Some(runtime.environment.node)
                    })
                    .collect::<alloc::vec::Vec<_>>();
                let verdicts = roles
                    .into_iter()
                    .map(|role| role.handle_request(runtime, &mut self.computations, header, body));
                verdicts.fold(
                    Verdict::Deferred,
                    |combined, verdict| if verdict == Verdict::Done { verdict } else { combined },
                )
            }
            RequestBody::Commits(batch) => {
                CommitStore::handle_batch(&runtime.environment, &mut self.computations, header.author, batch)
            }
            RequestBody::Attest(attestation) => Acceptor::handle_attest(runtime, header, attestation),
            RequestBody::Refusal { round, view, lock } => {
                self.root_leader.handle_refusal(runtime, header, (*round, *view), lock.as_ref())
            }
            RequestBody::Start { round, nonce } => {
                self.root_leader.handle_start(runtime, header, *round, *nonce)
            }
            RequestBody::Endorse { root_index, summaries } => {
                self.root_member.handle_endorse(runtime, header, *root_index, summaries)
            }
            RequestBody::Reconfigure { lost, failed } => RootMember::handle_reconfigure(
                runtime,
                header,
                lost,
                failed,
                self.root_leader.is_stalled(runtime),
            ),
            RequestBody::Conclude { phase, aggregates } => {
                self.root_member.handle_conclude(runtime, &mut self.computations, header, *phase, aggregates)
            }
            RequestBody::Probe
            | RequestBody::FetchCommits { .. }
            | RequestBody::Poll { .. }
            | RequestBody::Notice { .. } => Verdict::Done,
        }
    }

    /// Returns whether `arrival` asks for a collection, and has been passed to an earlier replica.
    pub fn redirect_collection(&mut self, runtime: &mut Runtime, arrival: &Arrival) -> bool {
        crate::pipeline::find_collection(&arrival.item).is_some()
            && self.regions.len() == 1
            && self.regions.values_mut().all(|role| {
                role.has_active_leader(runtime) && role.redirect_item(runtime, arrival, arrival.source)
            })
    }

    pub fn handle_item(&mut self, runtime: &mut Runtime, arrival: &Arrival) -> Verdict {
        self.follow_configuration(runtime);
        let (mesh, computations) = (runtime.environment.mesh.clone(), &mut self.computations);
        match &arrival.item {
            _ if runtime.is_awaiting_succession() => return Verdict::Deferred,
            Item::Record { record, needs_receipt } if mesh.has_node(record.content.node) => {
                let Some(role) = self.regions.get_mut(&mesh.get_node_region(record.content.node)) else {
                    return Verdict::Deferred;
                };
                if !role.redirect_item(runtime, arrival, record.content.node) {
                    role.handle_record(runtime, computations, record, *needs_receipt);
                }
            }
            Item::FetchOutcome { .. } => {
                let role = self.regions.get_mut(&mesh.get_node_region(arrival.source));
                role.into_iter().for_each(|role| role.handle_fetch(runtime, computations, arrival));
            }
            Item::Handover(handover) => self
                .regions
                .get_mut(&handover.content.region)
                .into_iter()
                .for_each(|role| role.handle_handover(runtime, handover)),
            Item::Nonce(nonce) if !self.regions.is_empty() => {
                self.attestation_relay.handle_nonce(arrival.source, *nonce)
            }
            Item::Summary(summary) => return self.root_member.handle_summary(runtime, summary),
            Item::Basis(basis, endorsement) if self.has_served => {
                computations.handle_basis(runtime, basis, endorsement)
            }
            Item::Aggregate(aggregate) => {
                return computations.handle_aggregate(&runtime.environment, aggregate);
            }
            Item::Conclusion(conclusion, details) => {
                return computations.handle_conclusion(&runtime.environment, conclusion, details);
            }
            Item::Commit(commit) => {
                return CommitStore::handle_commit(&runtime.environment, computations, commit);
            }
            _ => {}
        }
        Verdict::Done
    }

    pub fn advance_roles(&mut self, runtime: &mut Runtime) {
        self.follow_configuration(runtime);
        if !self.has_served {
            return;
        }
        if runtime.is_awaiting_succession() {
            return self.succession_leader.advance_succession(runtime);
        }
        self.attestation_relay.advance_batches(runtime);
        let demand: Option<Option<Nonce>> = self
            .regions
            .values_mut()
            .filter_map(|role| role.advance_role(runtime, &mut self.computations))
            .max();
        self.root_leader.advance_rounds(runtime, &self.root_member, &mut self.computations);
        // A vote without a decision blocks attestations, so the round has to be finished.
        self.open_vote_since =
            Acceptor::has_open_vote(runtime).then(|| self.open_vote_since.unwrap_or(runtime.environment.now));
        let (timeout, round, proposers) = (
            runtime.environment.timing.get_phase_timeout(),
            runtime.get_next_round(),
            runtime.get_configuration().list_proposers(),
        );
        let is_vote_overdue =
            self.open_vote_since.is_some_and(|since| runtime.environment.poll_deadline(since + timeout));
        if let Some(nonce) = demand.or(is_vote_overdue.then_some(None)) {
            runtime.publish_request(
                Topic::Start,
                Digest::compute("start", &(round, nonce)),
                || RequestBody::Start { round, nonce },
                |item| Publication {
                    response_time: timeout / 2,
                    ..Publication::new(Audience::Any, proposers, item)
                },
            );
        }
    }
}
