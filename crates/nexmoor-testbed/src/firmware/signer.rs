//! Signs what a corrupt device has altered, wherever it holds the key.

use std::sync::Arc;

use nexmoor_core::crypto::SigningKey;
use nexmoor_core::wire::{InputCopy, Item, Message, Signable, Signed, SignedAggregate, Vote};
use nexmoor_core::{Mesh, NodeId};

pub(super) struct Signer {
    pub mesh: Arc<Mesh>,
    pub node: NodeId,
    pub key: SigningKey,
    pub accomplices: Vec<(NodeId, SigningKey)>,
}

impl Signer {
    pub fn sign_value<T: Signable>(&self, content: T) -> Signed<T> {
        Signed::sign(&self.mesh, &self.key, content)
    }

    fn renew_signature<T: Signable + Clone>(&self, signed: &mut Arc<Signed<T>>) {
        if signed.content.get_signer() == self.node {
            *signed = Arc::new(self.sign_value(signed.content.clone()));
        }
    }

    /// Renews every signature in `message` that is this device's own.
    pub fn sign_message(&self, message: &mut Message) {
        match message {
            Message::InputCopy(copy) => *copy = InputCopy::sign(&self.mesh, &self.key, copy.input.clone()),
            Message::RecordCopy(record) => self.renew_signature(record),
            Message::SelfTest(test) => {
                if let Some((round, _)) = test.attestation {
                    test.sign_result(&self.mesh, &self.key, self.node, round);
                }
            }
            Message::Start(request) if request.content.node == self.node => {
                *request = self.sign_value(request.content.clone())
            }
            Message::Root(root) => self.renew_witness(root),
            Message::Routed(envelope) => match &mut envelope.item {
                Item::Record(record) => self.renew_signature(record),
                Item::Aggregate(signed) => self.renew_witness(signed),
                Item::Vote(vote) if vote.signer == self.node => {
                    *vote = Arc::new(Vote::sign(&self.mesh, &self.key, self.node, vote.header, vote.content));
                }
                Item::Fetch(fetch) => self.renew_signature(fetch),
                Item::ParameterOffer(offer) => self.renew_signature(offer),
                Item::Commit(commit) => self.renew_signature(commit),
                Item::Value(value) => self.renew_signature(value),
                Item::Probe(probe) => self.renew_signature(probe),
                Item::Acknowledgment(acknowledgment) => self.renew_signature(acknowledgment),
                _ => {}
            },
            _ => {}
        }
    }

    fn renew_witness(&self, signed: &mut Arc<SignedAggregate>) {
        if let Some(index) = signed.witnesses.0.iter().position(|(signer, _)| *signer == self.node) {
            let (header, content) = (signed.aggregate.header, signed.aggregate.get_content_digest());
            Arc::make_mut(signed).witnesses.0[index].1 =
                Vote::sign(&self.mesh, &self.key, self.node, header, content).signature;
        }
    }

    /// Replaces the certificate with signatures of the keys that the device holds. If they are too few,
    /// `repeats_signers` decides between using them twice and leaving the certificate short.
    pub fn forge_certificate(&self, signed: &mut SignedAggregate, repeats_signers: bool) {
        let (header, content) = (signed.aggregate.header, signed.aggregate.get_content_digest());
        let keys = std::iter::once((self.node, &self.key))
            .chain(self.accomplices.iter().map(|(node, key)| (*node, key)));
        let signer_count = if repeats_signers { usize::MAX } else { 1 + self.accomplices.len() };
        let witnesses = &mut signed.witnesses.0;
        *witnesses = (keys.cycle().take(signer_count.min(witnesses.len())))
            .map(|(node, key)| (node, Vote::sign(&self.mesh, key, node, header, content).signature))
            .collect();
        witnesses.sort_by_key(|(node, _)| *node);
    }
}
