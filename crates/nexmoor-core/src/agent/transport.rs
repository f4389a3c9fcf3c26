//! Maps the protocol's messages onto link slots and priorities.

use alloc::boxed::Box;
use alloc::vec::Vec;

use super::{AgentConfig, OutboundFilter};
use crate::crypto::Digest;
use crate::distribution::TransferMessage;
use crate::link::{Links, PeerConfig, Priority};
use crate::manifest::FloodRole;
use crate::time::Duration;
use crate::wire::{Envelope, Item, Message};
use crate::{Instant, Mesh, NodeId};

/// Throttled messages are dropped while more than this waits on the links.
const MAX_THROTTLED_BACKLOG_BYTES: usize = 32_000;

/// A multicast with this many targets left is far from its last hop, and worth spending bytes on for latency.
const TRUNK_TARGET_COUNT: usize = 4;

pub(super) struct Transport {
    node: NodeId,
    pub links: Links,
    /// The neighbor of each link.
    pub neighbors: Vec<NodeId>,
    expected_delays: Vec<Duration>,
    pub filter: Option<Box<dyn OutboundFilter>>,
}

/// See `journal/priorities.md` for the measurements behind this table.
fn get_priority(mesh: &Mesh, link: [NodeId; 2], message: &Message) -> Priority {
    match message {
        Message::Root(_) => match mesh.get_flood_order().get_role(link[0], link[1]) {
            FloodRole::Trunk => Priority::Critical,
            FloodRole::Outward => Priority::Urgent,
            FloodRole::Inward => Priority::Normal,
        },
        Message::Routed(Envelope { item: Item::Pubsub(_), .. }) => Priority::Background,
        Message::Routed(envelope) if envelope.is_flooded => Priority::Normal,
        Message::Routed(Envelope { item, attempt: 0, targets, destination, .. }) => match item {
            Item::Detail(_) if destination.is_some() || targets.len() >= TRUNK_TARGET_COUNT => {
                Priority::Critical
            }
            // A site needs only some of its witnesses, so the branches to single ones back each other up.
            Item::Aggregate(_) if targets.len() > 1 => Priority::Critical,
            Item::Vote(vote)
                if vote.signer == link[0] && !mesh.get_zone(vote.header.zone).children.is_empty() =>
            {
                Priority::Critical
            }
            Item::Acknowledgment(_) | Item::Probe(_) => Priority::Normal,
            // A zone has one host, whose values and commit take one route.
            Item::Value(_) => Priority::Critical,
            Item::Commit(commit) if !mesh.get_zone(commit.content.zone).children.is_empty() => {
                Priority::Critical
            }

            _ => Priority::Urgent,
        },
        Message::Start(_) => Priority::Critical,
        Message::Confirmation(_) | Message::Hello(_) => Priority::Urgent,
        Message::RecordCopy(_) | Message::SelfTest(_) | Message::Value(_) => Priority::Urgent,
        _ => Priority::Normal,
    }
}

impl Transport {
    pub fn new(config: &AgentConfig, now: Instant) -> Self {
        let (manifest, neighbors) = (config.mesh.get_manifest(), config.mesh.get_neighbors(config.node));
        let peers: Vec<PeerConfig> = neighbors
            .iter()
            .map(|neighbor| {
                let link = &manifest.links[neighbor.link_index as usize];
                PeerConfig {
                    public_key: manifest.devices[neighbor.node.to_index()].link_key,
                    expected_delay: Duration::from_micros((link.delay_ms * 1e3) as u64),
                    expected_loss: link.loss,
                }
            })
            .collect();
        Self {
            node: config.node,
            links: Links::new(manifest.radio, config.keys.link_secret, &peers, config.seed, now),
            neighbors: neighbors.iter().map(|neighbor| neighbor.node).collect(),
            expected_delays: peers.iter().map(|peer| peer.expected_delay).collect(),
            filter: None,
        }
    }

    pub fn get_link_index(&self, neighbor: NodeId) -> Option<usize> {
        self.neighbors.iter().position(|other| *other == neighbor)
    }

    pub fn send_message(
        &mut self,
        now: Instant,
        mesh: &Mesh,
        neighbor: NodeId,
        message: Message,
        is_throttled: bool,
    ) {
        let Some(index) = self.get_link_index(neighbor) else { return };
        if is_throttled && self.links.get_pending_bytes() > MAX_THROTTLED_BACKLOG_BYTES {
            return;
        }
        let mut slot_key = message.get_slot_key();
        let priority = if is_throttled {
            Priority::Background
        } else {
            get_priority(mesh, [self.node, neighbor], &message)
        };
        let messages = match &mut self.filter {
            Some(filter) => filter.filter_message(now, neighbor, message),
            None => Vec::from([message]),
        };
        for message in messages {
            self.links.send_message(now, index, slot_key, priority, message.encode(mesh).into());
            slot_key = Digest::compute("next slot", &slot_key).to_short();
        }
    }

    pub fn send_transfer_message(&mut self, now: Instant, index: usize, message: TransferMessage) {
        let messages = match &mut self.filter {
            Some(filter) => filter.filter_transfer_message(message),
            None => Vec::from([message]),
        };
        for message in messages {
            let (slot_key, priority) = message.get_link_slot();
            self.links.send_message(now, index, slot_key, priority, message.encode().into());
        }
    }

    /// Removes the routed envelopes that wait on a link, so that they can take a detour.
    pub fn take_envelopes(&mut self, mesh: &Mesh, index: usize) -> Vec<Envelope> {
        let mut envelopes = Vec::new();
        self.links.take_pending_messages(index, |bytes| match Message::decode(mesh, bytes) {
            Ok(Message::Routed(envelope)) if envelope.is_well_formed(mesh) => {
                envelopes.extend((!envelope.is_flooded).then_some(Envelope { audit: None, ..envelope }));
                true
            }
            _ => false,
        });
        envelopes
    }

    /// Drops unsent messages that would pile up on a dead link or delay a live one.
    pub fn drop_obsolete_messages(
        &mut self,
        mesh: &Mesh,
        is_new_round: bool,
        is_obsolete: impl Fn(&Message) -> bool,
    ) {
        for index in 0..self.neighbors.len() {
            let is_responsive = self.links.is_responsive(index);
            self.links.take_pending_messages(index, |bytes| match Message::decode(mesh, bytes) {
                Ok(Message::Confirmation(_) | Message::Routed(Envelope { item: Item::Pubsub(_), .. })) => {
                    is_new_round && !is_responsive
                }
                Ok(message) => is_obsolete(&message),
                Err(_) => false,
            });
        }
    }

    /// Returns by how much a hop is slower than the manifest says, on the median responsive link.
    pub fn measure_extra_delay(&self) -> Duration {
        let responsive = (0..self.neighbors.len()).filter(|index| self.links.is_responsive(*index));
        let get_excess =
            |index| (self.links.get_round_trip_time(index) / 2).saturating_sub(self.expected_delays[index]);
        let mut excesses: Vec<Duration> = responsive.map(get_excess).collect();
        excesses.sort_unstable();
        excesses.get(excesses.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}
