//! Fresh evidence of the current round: a quorum of the council signs a nonce before it votes in that round.
//!
//! A device needs it after every start, since its disk may be old. Replicas batch the nonces, so that a whole mesh can
//! start at once.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::runtime::Runtime;
use crate::transport::{Audience, Publication, Topic};
use crate::wire::{Attestation, Certificate, Certified, Item, Nonce, RequestBody, Threshold};
use crate::{Instant, NodeId, Round};

const MAX_BATCH_SIZE: usize = 80;
const MAX_BATCH_COUNT: usize = 4;

/// Returns the council's attestation of `nonces`, and optionally of this device's operator values.
pub(crate) fn poll_attestation(
    runtime: &mut Runtime,
    nonces: &[Nonce],
    with_values: bool,
) -> Option<Certified<Attestation>> {
    let operator_values = with_values.then(|| runtime.operator_values.get_digest());
    let attestation = Attestation {
        round: runtime.get_known_round(),
        nonces: Attestation::hash_nonces(nonces),
        operator_values,
    };
    let threshold = Threshold::for_quorum(&runtime.get_configuration().council);
    let topic = Topic::Attestation(attestation.nonces.to_prefix());
    runtime.poll_certificate(topic, threshold, &attestation, || {
        (RequestBody::Attest(attestation.clone()), Vec::new())
    })
}

/// Has the nonces of other devices attested.
#[derive(Default)]
pub(crate) struct AttestationRelay {
    waiting: BTreeMap<NodeId, Nonce>,
    /// When the waiting nonces go out even if they do not fill a batch.
    deadline: Option<Instant>,
    batches: Vec<(Vec<NodeId>, Arc<[Nonce]>)>,
}

impl AttestationRelay {
    pub fn handle_nonce(&mut self, source: NodeId, nonce: Nonce) {
        let is_batched = self
            .batches
            .iter()
            .any(|(nodes, nonces)| nodes.iter().zip(&**nonces).any(|pair| pair == (&source, &nonce)));
        if !is_batched && self.waiting.len() < 2 * MAX_BATCH_COUNT * MAX_BATCH_SIZE {
            self.waiting.insert(source, nonce);
        }
    }

    pub fn advance_batches(&mut self, runtime: &mut Runtime) {
        let delay = runtime.environment.timing.get_batch_interval();
        self.batches.retain(|(nodes, nonces)| {
            let attestation = poll_attestation(runtime, nonces, false);
            let item = attestation
                .map(|attestation| Item::Attestation(attestation.to_certificate(), nonces.clone()));
            item.inspect(|item| runtime.send_item(Audience::Each, nodes, item)).is_none()
        });
        while !self.waiting.is_empty() && self.batches.len() < MAX_BATCH_COUNT {
            let deadline = *self.deadline.get_or_insert(runtime.environment.now + delay);
            if self.waiting.len() < MAX_BATCH_SIZE && !runtime.environment.poll_deadline(deadline) {
                break;
            }
            let (nodes, nonces): (Vec<_>, Vec<_>) =
                core::iter::from_fn(|| self.waiting.pop_first()).take(MAX_BATCH_SIZE).unzip();
            poll_attestation(runtime, &nonces, false);
            self.batches.push((nodes, nonces.into()));
            self.deadline = None;
        }
    }
}

/// The attestation of this boot.
pub(crate) struct BootAttestation {
    nonce: Nonce,
    /// No earlier boot knew of this round's decision or a later one.
    round: Option<Round>,
    has_timed_out: bool,
}

impl BootAttestation {
    pub fn new(runtime: &mut Runtime) -> Self {
        Self { nonce: runtime.environment.generate_random(), round: None, has_timed_out: false }
    }

    pub fn get_round(&self) -> Option<Round> {
        self.round
    }

    /// A council of an earlier manifest attests only before the succession, so no round of this manifest had begun.
    pub fn inherit_state(&mut self, runtime: &Runtime, predecessor: &Self) {
        self.round = predecessor.round.map(|_| runtime.environment.mesh.get_base_round().get_next());
    }

    fn accept_round(&mut self, runtime: &mut Runtime, round: Round) {
        (self.round, runtime.known_round) = (Some(round), runtime.known_round.max(round));
        if runtime.get_member_state().complete_from.is_none() {
            // An earlier disk may have voted in the attested round. In the first round, every disk is new.
            let is_first = round == runtime.environment.mesh.get_base_round().get_next();
            runtime.store.modify_state().member.complete_from =
                Some(if is_first { round } else { round.get_next() });
        }
    }

    pub fn handle_attestation(
        &mut self,
        runtime: &mut Runtime,
        certificate: &Arc<Certificate<Attestation>>,
        nonces: &[Nonce],
    ) {
        if self.round.is_none()
            && nonces.contains(&self.nonce)
            && certificate.content.nonces == Attestation::hash_nonces(nonces)
        {
            let threshold = Threshold::for_quorum(&runtime.get_configuration().council);
            let Some(attestation) = runtime.environment.verify_certificate(&threshold, certificate) else {
                return;
            };
            self.accept_round(runtime, attestation.round);
        }
    }

    /// A replica asks its own committee, and a council member finally its peers, so that neither depends on another.
    pub fn advance_request(&mut self, runtime: &mut Runtime) {
        if self.round.is_some() {
            return;
        }
        let (configuration, node, mesh) =
            (runtime.get_configuration(), runtime.environment.node, runtime.environment.mesh.clone());
        self.has_timed_out |=
            runtime.transport.get_slot(Topic::Nonce).is_some_and(|slot| slot.get_timeout_count() > 0);
        if self.has_timed_out && configuration.council.contains(node) {
            if let Some(attestation) = poll_attestation(runtime, &[self.nonce], false) {
                self.accept_round(runtime, attestation.round);
            }
            return;
        }
        let served = configuration.regions.iter().find(|terms| terms[0].committee.contains(node));
        let relays = &served
            .map_or(configuration.get_terms(&mesh, mesh.get_node_region(node)), Vec::as_slice)[0]
            .committee
            .members;
        runtime.transport.publish_topic(Topic::Nonce, Digest::compute("nonce topic", relays), || {
            Publication {
                response_time: runtime.environment.timing.get_batch_interval() * 5,
                ..Publication::new(Audience::Any, relays.clone(), Item::Nonce(self.nonce))
            }
        });
    }
}
