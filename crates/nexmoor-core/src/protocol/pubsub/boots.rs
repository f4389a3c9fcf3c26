//! Keeps a publisher's incarnation above all that it has used, whatever happens to its disk and its clock.
//!
//! A publisher signs each boot that it publishes in. Its neighbors and subscribers store that proof and show it
//! to later boots. An incarnation is used only after the catch-up, after its write has finished, and after
//! neighbors have confirmed that they hold its proof.

use super::super::Protocol;
use super::super::inbound::{Garbage, require};
use crate::crypto::PublicKey;
use crate::wire::{Boot, BootProof, Message};
use crate::{Instant, NodeId};
use alloc::collections::BTreeSet;

/// The most stored proofs. A neighbor's is never evicted.
const MAX_PROOF_COUNT: usize = 80;
/// Hop times to wait for a second neighbor, in case the first that confirms a proof is corrupt.
const CONFIRMATION_HOPS: u32 = 10;

/// This device's proof, on its way to the neighbors.
pub(super) struct Announcement {
    pub proof: BootProof,
    /// The indexes of the neighbors that have returned it.
    holders: BTreeSet<usize>,
    deadline: Instant,
    is_confirmed: bool,
}

impl Protocol {
    pub(super) fn get_boot(&self) -> Boot {
        Boot { incarnation: self.store.state.incarnation, nonce: self.pubsub.nonce }
    }

    pub(super) fn get_usable_boot(&self) -> Option<Boot> {
        let announcement =
            self.pubsub.announcement.as_ref().filter(|announcement| announcement.is_confirmed)?;
        Some(self.get_boot()).filter(|boot| *boot == announcement.proof.boot)
    }

    /// Announces the boot once it is durable. Returns whether it has just become usable.
    pub(super) fn advance_announcement(&mut self) -> bool {
        let (boot, environment) = (self.get_boot(), &mut self.environment);
        if !self.recovery.is_complete() || self.store.written_incarnation != boot.incarnation {
            return false;
        }
        self.pubsub.announcement.take_if(|announcement| announcement.proof.boot != boot);
        let announcement = self.pubsub.announcement.get_or_insert_with(|| {
            let proof = BootProof::sign(&environment.signing_key, boot);
            environment.broadcast_message(&Message::Boot(proof.clone()), None);
            let deadline = environment.now + environment.timing.get_timeout(CONFIRMATION_HOPS);
            Announcement { proof, holders: BTreeSet::new(), deadline, is_confirmed: false }
        });
        if announcement.is_confirmed {
            return false;
        }
        let holder_count = announcement.holders.len();
        announcement.is_confirmed = holder_count >= self.neighbors.len().min(2)
            || (holder_count > 0 && environment.is_due(announcement.deadline));
        announcement.is_confirmed
    }

    /// Handles this device's proof in a hello of the neighbor at `index`.
    pub(in crate::protocol) fn handle_returned_proof(&mut self, index: usize, shown: &BootProof) {
        match &mut self.pubsub.announcement {
            Some(announcement) if announcement.proof == *shown => drop(announcement.holders.insert(index)),
            _ => self.recover_incarnation(shown),
        }
    }

    /// Handles a new session with `neighbor`, which may have lost its leases and this device's proof.
    pub(in crate::protocol) fn reconnect_pubsub(&mut self, neighbor: NodeId) {
        if let Some(announcement) = &self.pubsub.announcement {
            self.environment.send_message(neighbor, Message::Boot(announcement.proof.clone()));
        }
        self.pubsub.subscriber.renew_leases(self.environment.now, neighbor);
    }

    /// Raises the incarnation if `shown` is this device's proof of an earlier boot with one as high.
    pub(super) fn recover_incarnation(&mut self, shown: &BootProof) {
        let environment = &self.environment;
        if shown.boot.supersedes_boot(self.get_boot())
            && shown.verify(&environment.mesh, &*environment.verifier, environment.node)
        {
            self.store.state.incarnation = shown.boot.incarnation.saturating_add(1);
            self.store.request_write();
        }
    }

    /// Stores a neighbor's proof, and replies with the stored one, which confirms it or rules it out.
    pub(in crate::protocol) fn handle_boot_proof(
        &mut self,
        index: usize,
        proof: BootProof,
    ) -> Result<(), Garbage> {
        let owner = self.neighbors[index].node;
        require(proof.verify(&self.environment.mesh, &*self.environment.verifier, owner))?;
        self.keep_boot_proof(owner, proof);
        self.send_hello(index);
        Ok(())
    }

    pub(in crate::protocol) fn get_boot_proof(&self, owner: NodeId) -> Option<&BootProof> {
        let owner_key = self.environment.mesh.get_signing_key(owner);
        self.store.state.boot_proofs.iter().find(|(key, _)| *key == owner_key).map(|(_, proof)| proof)
    }

    /// Stores a verified `proof` unless the stored incarnation of `owner` is as high.
    pub(super) fn keep_boot_proof(&mut self, owner: NodeId, proof: BootProof) {
        if self.get_boot_proof(owner).is_some_and(|held| held.boot.incarnation >= proof.boot.incarnation) {
            return;
        }
        let is_remote = |key: &PublicKey| {
            self.neighbors.iter().all(|neighbor| self.environment.mesh.get_signing_key(neighbor.node) != *key)
        };
        let (owner_key, proofs) =
            (self.environment.mesh.get_signing_key(owner), &self.store.state.boot_proofs);
        let replaced_index = proofs
            .iter()
            .position(|(key, _)| *key == owner_key)
            .or_else(|| proofs.iter().position(|(key, _)| proofs.len() >= MAX_PROOF_COUNT && is_remote(key)));
        if let Some(index) = replaced_index {
            self.store.state.boot_proofs.remove(index);
        }
        self.store.state.boot_proofs.push((owner_key, proof));
        self.store.request_write();
    }
}
