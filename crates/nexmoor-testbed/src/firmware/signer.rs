//! Signs what a corrupt device has altered, wherever it holds the key.

use std::sync::Arc;

use nexmoor_core::crypto::SigningKey;
use nexmoor_core::wire::{Envelope, Item, Message, Signable, Signed};
use nexmoor_core::{Mesh, NodeId};

pub(super) struct Signer {
    pub mesh: Arc<Mesh>,
    pub node: NodeId,
    pub key: SigningKey,
    pub accomplices: Vec<(NodeId, SigningKey)>,
}

impl Signer {
    fn renew_signature<T: Signable + Clone>(&self, signed: &mut Arc<Signed<T>>) {
        if signed.content.get_signer() == self.node {
            *signed = Arc::new(Signed::sign(&self.mesh, &self.key, signed.content.clone()));
        }
    }

    /// Renews every signature in `message` that is this device's own.
    pub fn sign_message(&self, message: &mut Message) {
        match message {
            Message::Routed(Envelope { item: Item::Record { record, .. }, .. }) => {
                self.renew_signature(record)
            }
            Message::Routed(Envelope { item: Item::Request(request), .. }) => self.renew_signature(request),
            Message::Routed(Envelope { item: Item::Commit(commit), .. }) => self.renew_signature(commit),
            Message::Routed(Envelope { item: Item::Iterate(iterate), .. }) => self.renew_signature(iterate),
            _ => {}
        }
    }
}
