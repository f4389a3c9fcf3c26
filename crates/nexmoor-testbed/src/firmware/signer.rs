//! Signs what a corrupt device has altered, wherever it holds the key.

use std::sync::Arc;

use nexmoor_core::crypto::{Digest, SigningKey, sign_digest};
use nexmoor_core::wire::{
    Certificate, Envelope, Item, Message, OutcomePiece, Request, RequestBody, Signable, Signatures, Signed,
    Statement, Vote, VoteKey,
};
use nexmoor_core::{Mesh, NodeId};
use serde::de::DeserializeOwned;

use super::parts::list_own_records;
use super::tree::alter_reals;

pub(super) struct Signer {
    pub mesh: Arc<Mesh>,
    pub node: NodeId,
    pub key: SigningKey,
    pub vote_key: VoteKey,
    pub accomplices: Vec<(NodeId, VoteKey)>,
}

impl Signer {
    pub fn sign_value<T: Signable>(&self, content: T) -> Signed<T> {
        Signed::sign(&self.mesh, &self.key, content)
    }

    pub fn sign_request(&self, statement: Digest, body: RequestBody) -> Item {
        Item::Request(self.sign_value(Request { author: self.node, statement, body }).into())
    }

    /// Returns this device's signature on `digest`, attributed to `signer`.
    pub fn sign_share(&self, signer: NodeId, digest: Digest) -> Signatures {
        Signatures::sign(signer, &self.vote_key, digest)
    }

    fn renew_signature<T: Signable>(&self, signed: &mut Signed<T>) {
        if signed.content.get_signer() == self.node {
            signed.signature = sign_digest(&self.key, signed.content.get_digest(&self.mesh));
        }
    }

    /// Renews every signature in `message` that is this device's own.
    pub fn sign_message(&self, message: &mut Message) {
        list_own_records(message, self.node).into_iter().for_each(|record| self.renew_signature(record));
        match message {
            Message::LinkReport(report, _) => self.renew_signature(Arc::make_mut(report)),
            Message::Routed(Envelope { item, .. }) => match item {
                Item::Request(request) => self.renew_signature(Arc::make_mut(request)),
                Item::Commit(commit) => self.renew_signature(Arc::make_mut(commit)),
                Item::Iterate(iterate) => self.renew_signature(Arc::make_mut(iterate)),
                Item::Pubsub(pubsub) => self.renew_signature(Arc::make_mut(pubsub)),
                Item::Confirmation(confirmation) => self.renew_signature(confirmation),
                _ => {}
            },
            _ => {}
        }
    }

    /// Multiplies the reals of `certificate` by `factor`, and signs it with this device's and its accomplices' keys.
    pub fn forge_certificate<T: Statement + Clone + DeserializeOwned>(
        &self,
        certificate: &mut Arc<Certificate<T>>,
        factor: f64,
    ) {
        let Certificate { content, signatures } = Arc::make_mut(certificate);
        alter_reals(content, |real| real * factor);
        let digest = content.get_digest(&self.mesh);
        let keys =
            self.accomplices.iter().map(|(node, key)| (*node, key)).chain([(self.node, &self.vote_key)]);
        let shares = keys.map(|(node, key)| Signatures::sign(node, key, digest));
        *signatures = shares.fold(Signatures::default(), |sum, share| sum.merge(&share).unwrap_or(sum));
    }

    /// As [`Self::forge_certificate`], for the outcome in `piece`, which then has signatures even before the decision.
    pub fn forge_piece(&self, piece: &mut OutcomePiece, factor: f64) {
        let Some(outcome) = &mut piece.outcome else { return };
        let mut certificate =
            Arc::new(Certificate { content: (**outcome).clone(), signatures: Default::default() });
        self.forge_certificate(&mut certificate, factor);
        let Certificate { content, signatures } = Arc::unwrap_or_clone(certificate);
        piece.signatures =
            Some((content.get_stage_progress(), Vote::new(content.get_digest(&self.mesh), signatures)));
        *outcome = Arc::new(content);
    }
}
