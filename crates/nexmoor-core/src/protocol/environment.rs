//! What every part of the protocol shares: the device's identity, the time, and the queues of outputs.

use alloc::collections::VecDeque;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::route_probes::RouteProbes;
use crate::crypto::{SigningKey, Verifier};
use crate::manifest::{Obstacles, find_routes};
use crate::stage::Algorithm;
use crate::timing::{Timing, get_flood_slack};
use crate::wire::{Destination, Envelope, Item, Message, Signable, Signed};
use crate::{Event, Instant, Mesh, NodeId};

/// An instruction for the link layer.
pub(crate) enum LinkCommand {
    /// `is_throttled` marks traffic relayed for a neighbor that has exceeded its share of the radio.
    Send {
        neighbor: NodeId,
        message: Message,
        is_throttled: bool,
    },
    Cancel {
        neighbor: NodeId,
        slot_key: u64,
    },
}

pub(crate) struct Environment {
    pub mesh: Arc<Mesh>,
    pub stages: Arc<[Arc<dyn Algorithm>]>,
    pub node: NodeId,
    pub signing_key: SigningKey,
    pub verifier: Arc<dyn Verifier>,
    pub now: Instant,
    pub timing: Timing,
    /// The excluded, suspect and missing devices of the latest usable census, ascending.
    pub avoided: Vec<NodeId>,
    pub route_probes: RouteProbes,
    /// The earliest future time that [`Self::is_due`] was asked about in the current pass.
    pub next_timeout: Instant,
    pub link_commands: VecDeque<LinkCommand>,
    /// Envelopes from this device that have yet to be routed.
    pub envelopes: VecDeque<Envelope>,
    pub events: VecDeque<Event>,
}

impl Environment {
    /// Returns whether `time` has come. If not, the protocol runs again at that time.
    pub fn is_due(&mut self, time: Instant) -> bool {
        if time > self.now {
            self.next_timeout = self.next_timeout.min(time);
        }
        time <= self.now
    }

    pub fn is_avoided(&self, node: NodeId) -> bool {
        self.avoided.binary_search(&node).is_ok()
    }

    pub fn sign<T: Signable>(&self, content: T) -> Signed<T> {
        Signed::sign(&self.mesh, &self.signing_key, content)
    }

    pub fn send_message(&mut self, neighbor: NodeId, message: Message) {
        self.link_commands.push_back(LinkCommand::Send { neighbor, message, is_throttled: false });
    }

    /// Sends `message` to every neighbor but `sender`.
    pub fn broadcast_message(&mut self, message: &Message, sender: Option<NodeId>) {
        for neighbor in self.mesh.get_flood_order().sort_neighbors(&self.mesh, self.node) {
            if Some(neighbor) != sender {
                self.send_message(neighbor, message.clone());
            }
        }
    }

    /// Returns the hops to the farthest of `targets`.
    pub fn count_hops(&self, targets: &[NodeId]) -> u32 {
        self.count_detour_hops(targets, &[])
    }

    /// As [`Self::count_hops`], on routes that avoid `failed_links`.
    pub fn count_detour_hops(&self, targets: &[NodeId], failed_links: &[[NodeId; 2]]) -> u32 {
        let routes = find_routes(
            &self.mesh,
            self.node,
            targets,
            Obstacles { nodes: &self.avoided, links: failed_links },
        );
        routes.iter().map(|(_, route)| route.hop_count).max().unwrap_or(0)
    }

    /// Sends `item` along the best paths. The targets may include this device.
    pub fn route_item(
        &mut self,
        targets: &[NodeId],
        destination: Option<Destination>,
        item: &Item,
        attempt: u8,
    ) {
        let hop_budget = self.timing.get_hop_budget();
        let failed_links = if attempt == 0 { self.route_probes.get_failed_links(item) } else { Vec::new() };
        self.envelopes.extend(targets.chunks(Envelope::MAX_TARGET_COUNT).map(|targets| Envelope {
            targets: targets.to_vec(),
            failed_links: failed_links.clone(),
            hop_budget,
            attempt,
            is_flooded: false,
            destination,
            audit: None,
            item: item.clone(),
        }));
    }

    /// As [`Self::route_item`], and also floods the item if `attempt` is one that floods.
    pub fn route_or_flood_item(
        &mut self,
        targets: &[NodeId],
        destination: Option<Destination>,
        item: &Item,
        attempt: u8,
    ) {
        let first_index = self.envelopes.len();
        self.route_item(targets, destination, item, attempt);
        let Some(slack) = get_flood_slack(attempt) else { return };
        let hop_budget = u16::try_from(self.count_hops(targets)).unwrap_or(u16::MAX).saturating_add(slack);
        for index in first_index..self.envelopes.len() {
            self.envelopes.push_back(Envelope {
                hop_budget,
                is_flooded: true,
                ..self.envelopes[index].clone()
            });
        }
    }
}
