//! Handles certified aggregates: stores them, floods roots, and applies each census.
//!
//! Every aggregate is verified before it changes any state.

use alloc::sync::Arc;

use super::absence::has_quorum;
use super::inbound::Garbage;
use super::labels::ROBUST_DEGREE;
use super::pipeline::Basis;
use super::sites::find_displaced_zones;
use super::{LinkCommand, Protocol};
use crate::ids::collect_unique_nodes;
use crate::wire::{Census, Certified, Message, SignedAggregate};
use crate::{NodeId, ZoneId};

impl Protocol {
    pub(super) fn handle_root_message(
        &mut self,
        index: usize,
        signed: &Arc<SignedAggregate>,
    ) -> Result<(), Garbage> {
        let (header, content) = (signed.aggregate.header, signed.aggregate.get_content_digest());
        let sender = self.neighbors[index].node;
        let held = self.current.pipeline.get_root(header.query).filter(|held| held.header == header);
        match held.filter(|held| held.get_order() >= (signed.aggregate.rank, content)) {
            Some(held) if held.get_content() == content => {
                let slot_key = Message::Root(signed.clone()).get_slot_key();
                self.environment.link_commands.push_back(LinkCommand::Cancel { neighbor: sender, slot_key });
                self.confirm_root(sender, header.get_confirmation(content));
            }
            Some(_) => return Ok(()),
            None => {
                let root = Certified::verify(&self.environment.mesh, &*self.environment.verifier, signed);
                self.handle_certified(
                    &root.filter(|_| header.zone == ZoneId::ROOT).ok_or(Garbage)?,
                    Some(sender),
                );
            }
        }
        self.neighbors[index].add_confirmation(header.get_confirmation(content));
        Ok(())
    }

    pub(super) fn handle_routed_aggregate(&mut self, signed: &Arc<SignedAggregate>) {
        let header = signed.aggregate.header;
        let held = self.current.witness.get_certified(header.query, header.zone);
        let is_closed =
            signed.aggregate.get_census().is_none() && self.current.pipeline.get_root(header.query).is_some();
        if !is_closed
            && held.is_none_or(|held| **held != signed.aggregate)
            && let Some(certified) =
                Certified::verify(&self.environment.mesh, &*self.environment.verifier, signed)
        {
            self.handle_certified(&certified, None);
        }
    }

    /// Tells a neighbor that already has a root that this device has it too, if its label depends on that.
    fn confirm_root(&mut self, neighbor: NodeId, root: [u8; 8]) {
        if self.environment.mesh.get_neighbors(neighbor).len() < ROBUST_DEGREE {
            self.environment.send_message(neighbor, Message::Confirmation(root));
        }
    }

    /// Takes in a certified aggregate of any round. `sender` is the neighbor that flooded it, if any.
    pub(super) fn handle_certified(&mut self, certified: &Certified, sender: Option<NodeId>) {
        let (mesh, round) = (self.environment.mesh.clone(), certified.header.round);
        self.observe_proof(round, || certified.to_round_proof());
        let is_root = certified.header.zone == ZoneId::ROOT;
        if round != self.current.round {
            if is_root && round.get_next() == self.current.round {
                self.handle_previous_root(certified, sender);
            }
        } else if !is_root {
            self.current.witness.insert_certified(&mesh, certified);
        } else if self.current.insert_root(&mut self.environment, certified) {
            self.root_flood.forward_root(&mut self.environment, &self.neighbors, certified, sender);
            if let Some(sender) = sender {
                self.confirm_root(sender, certified.get_confirmation());
            }
            if certified.get_census().is_some() {
                self.apply_census();
            }
        }
    }

    /// Reacts to a new census of the current round.
    fn apply_census(&mut self) {
        let Some(root) = self.current.pipeline.basis.as_ref().map(|basis| basis.root.clone()) else { return };
        let Some(census) = root.get_census() else { return };
        if self.current.pipeline.basis.as_ref().is_some_and(Basis::has_quorum) {
            self.recovery.first_quorum.get_or_insert(self.environment.now);
        }
        if census.is_accepted || !self.is_round_restored() {
            self.absence.observe_census(&self.environment, census, self.current.entered);
        }
        if !census.is_accepted {
            return;
        }
        self.avoid_devices(census);
        for (zone, destination) in find_displaced_zones(&self.environment) {
            self.current.witness.accept_assignment(&self.environment, zone, destination);
        }
        let node = self.environment.node;
        let own_nonce = self.submissions.get_boot_nonce();
        // A recovered record may be counted in an old round, so only one of this boot shows that none is newer.
        self.recovery.is_rejoining &=
            self.current.get_counted_record(node).is_none_or(|record| record.boot_nonce != own_nonce);
        self.update_freshness(census);
        self.repeat_unused_parameters();
    }

    /// Takes in a root of the round before the current one, which a device that restarted or lagged has missed.
    fn handle_previous_root(&mut self, root: &Certified, sender: Option<NodeId>) {
        let is_better = self.previous_census.as_ref().is_none_or(|held| held.get_order() < root.get_order());
        let Some(census) = root.get_census().filter(|_| is_better) else { return };
        self.previous_census = Some(root.clone());
        self.environment.broadcast_message(&Message::Root(root.get_signed().clone()), sender);
        if self.current.pipeline.basis.is_none() && has_quorum(&self.environment.mesh, &census.missing) {
            self.absence.observe_census(&self.environment, census, self.current.entered);
            self.absence.start_round(true);
            self.avoid_devices(census);
        } else if census.is_accepted {
            self.absence.restart_counted(&self.environment, census, self.current.entered);
        }
    }

    pub(super) fn avoid_devices(&mut self, census: &Census) {
        self.environment.avoided =
            collect_unique_nodes(census.get_inactive().into_iter().chain(census.suspects.iter()));
    }
}
