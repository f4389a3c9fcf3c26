//! Strategies that use the protocol against itself. Whatever they sign with the device's own key verifies.

use std::sync::Arc;

use nexmoor_core::crypto::Digest;
use nexmoor_core::pubsub::TagValue;
use nexmoor_core::stage::Payload;
use nexmoor_core::wire::{
    Acknowledgment, Commit, Destination, Envelope, Fetch, Header, Item, Message, StartRequest, StoredInput,
    Value, ValueAddress, Vote,
};
use nexmoor_core::wire::{Boot, Publication, PubsubBody, PubsubMessage, Stamp};
use nexmoor_core::{NodeId, Version, ZoneId};
use rand::Rng;

use super::Firmware;
use super::parts::{get_aggregate, get_hosted_payload, get_own_record, get_own_value, get_own_vote};
use super::tree::{alter_reals, mutate_value, set_integer_fields};

const HIGHEST_VERSION: Version = Version { incarnation: u64::MAX, sequence: u64::MAX };

/// Returns one copy for each target of a routed value or commit of `node`, and any other message unchanged.
pub(super) fn split_by_target(mut message: Message, node: NodeId) -> Vec<(Option<NodeId>, Message)> {
    let is_hosted = get_hosted_payload(&mut message, node).is_some();
    match message {
        Message::Routed(envelope) if is_hosted => {
            let create_copy =
                |target| Message::Routed(Envelope { targets: vec![target], ..envelope.clone() });
            envelope.targets.iter().map(|target| (Some(*target), create_copy(*target))).collect()
        }
        message => vec![(None, message)],
    }
}

impl Firmware {
    /// Renews every signature in `message` that is this device's own.
    pub fn sign_message(&self, mut message: Message) -> Message {
        self.signer.sign_message(&mut message);
        message
    }

    fn choose_node(&mut self) -> NodeId {
        NodeId(self.generator.random_range(0..self.signer.mesh.get_node_count() as u32))
    }

    fn choose_zone(&mut self) -> ZoneId {
        ZoneId(self.generator.random_range(0..self.signer.mesh.get_manifest().zones.len() as u32))
    }

    /// The forgery has a higher rank, so it would replace the true aggregate.
    pub(super) fn forge_aggregates(&mut self, mut message: Message, relative_bias: f64) -> Vec<Message> {
        let Some(signed) = get_aggregate(&mut message) else {
            return self.bias_computation(message, relative_bias);
        };
        alter_reals(&mut signed.aggregate, |real| real * (1.0 + relative_bias));
        signed.aggregate.rank = signed.aggregate.rank.saturating_add(1);
        self.signer.forge_certificate(signed, self.generator.random());
        vec![message]
    }

    pub(super) fn forge_votes(&mut self, neighbor: NodeId, message: Message) -> Vec<Message> {
        let (mesh, node) = (&self.signer.mesh, self.signer.node);
        let other = mesh.get_neighbors(node).iter().map(|other| other.node).find(|other| *other != neighbor);
        let forge_vote = |(index, signer): (usize, NodeId)| {
            let mut copy = message.clone();
            let vote = get_own_vote(&mut copy, node)?;
            *vote = Vote::sign(
                mesh,
                &self.signer.key,
                signer,
                vote.header,
                Digest::compute("false content", &(index / 2)),
            );
            Some(copy)
        };
        let signers = [node, other.unwrap_or(neighbor), node, neighbor, node];
        signers
            .into_iter()
            .enumerate()
            .map(forge_vote)
            .collect::<Option<_>>()
            .unwrap_or_else(|| vec![message])
    }

    pub(super) fn accuse_neighbors(&self, mut message: Message) -> Vec<Message> {
        if let Some(record) = get_own_record(&mut message, self.signer.node) {
            record.accused =
                self.signer.mesh.get_neighbors(record.node).iter().map(|neighbor| neighbor.node).collect();
        }
        vec![self.sign_message(message)]
    }

    /// Replaces the device's input, in its record and in its backup, with one that has a valid checksum.
    fn replace_input(&self, mut message: Message, edit: impl FnOnce(&mut StoredInput)) -> Message {
        let input = match &mut message {
            Message::InputCopy(copy) => Some(&mut copy.input),
            message => get_own_record(message, self.signer.node).and_then(|record| record.input.as_mut()),
        };
        if let Some(input) = input {
            edit(input);
            *input = input.derive_input(input.version, input.values.clone());
        }
        self.sign_message(message)
    }

    pub(super) fn falsify_input(&self, message: Message, relative_bias: f64) -> Message {
        self.replace_input(message, |input| {
            input.values.iter_mut().take(1).for_each(|value| *value *= 1.0 + relative_bias)
        })
    }

    pub(super) fn sign_two_records(&mut self, mut message: Message, relative_bias: f64) -> Vec<Message> {
        let is_own_record = get_own_record(&mut message, self.signer.node).is_some();
        self.altered_count += u64::from(is_own_record);
        let is_falsified = is_own_record && self.altered_count.is_multiple_of(2);
        vec![if is_falsified { self.falsify_input(message, relative_bias) } else { message }]
    }

    /// The order varies, since the later of two messages replaces the earlier where they share a link slot.
    pub(super) fn add_future_rounds(&mut self, message: Message) -> Vec<Message> {
        let round = self.round.0.saturating_add([2, 1_000_000, u64::MAX][self.generator.random_range(0..3)]);
        let mut copies = vec![message.clone(), self.create_start_request(), message];
        for copy in &mut copies[..2] {
            set_integer_fields(copy, "round", round);
            self.signer.sign_message(copy);
        }
        copies.rotate_left(self.generator.random_range(0..2));
        copies
    }

    pub(super) fn raise_versions(&self, mut message: Message) -> Vec<Message> {
        if let Some(value) = get_own_value(&mut message, self.signer.node) {
            value.version = HIGHEST_VERSION;
        }
        vec![self.replace_input(message, |input| input.version = HIGHEST_VERSION)]
    }

    fn create_start_request(&self) -> Message {
        Message::Start(
            self.signer.sign_value(StartRequest { round: self.round.get_next(), node: self.signer.node }),
        )
    }

    pub(super) fn add_start_request(&self, message: Message) -> Vec<Message> {
        vec![message, self.create_start_request()]
    }

    pub(super) fn create_interest(&mut self) -> Item {
        let fetch = Fetch {
            round: self.round,
            detail: Digest(self.generator.random()),
            cell_result: None,
            requester: self.signer.node,
        };
        Item::Fetch(self.signer.sign_value(fetch).into())
    }

    pub(super) fn create_publication(&mut self) -> Item {
        let node = self.signer.node;
        let message = PubsubMessage {
            author: node,
            stamp: Stamp { boot: Boot { incarnation: 1, nonce: [0; 8] }, time_us: 0 },
            publisher: node,
            tag: format!("tag{}", self.generator.random::<u32>()),
            body: PubsubBody::Publication(Publication {
                sequence: 1,
                age_us: 0,
                acknowledgment_interval_ms: 0,
                value: TagValue { is_json: false, bytes: [0; 200].into() },
            }),
        };
        Item::Pubsub(self.signer.sign_value(message).into())
    }

    pub(super) fn create_signed_item(&mut self) -> Item {
        let (round, node, zone) = (self.round, self.signer.node, self.choose_zone());
        let (query, payload) = (Digest(self.generator.random()), Payload::from(vec![1.0; 40]));
        let signer = &self.signer;
        match self.generator.random_range(0..4) {
            0 => Item::Vote(Arc::new(Vote::sign(
                &signer.mesh,
                &signer.key,
                node,
                Header { round, query, zone },
                query,
            ))),
            1 => {
                Item::Commit(Arc::new(signer.sign_value(Commit { round, query, zone, host: node, payload })))
            }
            2 => Item::Acknowledgment(Arc::new(signer.sign_value(Acknowledgment {
                round,
                item: query.to_prefix(),
                signer: node,
            }))),
            _ => {
                let (stream, version) = (query.to_prefix(), Version::default());
                Item::Value(Arc::new(signer.sign_value(Value {
                    round,
                    stream,
                    unit: zone.0,
                    publisher: node,
                    version,
                    address: Some(ValueAddress { recipient: zone.0, challenge: None, echo: None }),
                    payload,
                })))
            }
        }
    }

    pub(super) fn add_flood(
        &mut self,
        message: Message,
        message_count: u16,
        create_item: fn(&mut Self) -> Item,
    ) -> Vec<Message> {
        let create_message = |_| {
            let site = self.choose_zone();
            Message::Routed(Envelope {
                targets: self.signer.mesh.get_zone(site).site.clone(),
                failed_links: Vec::new(),
                hop_budget: u16::MAX,
                attempt: self.generator.random_range(0..4),
                is_flooded: self.generator.random(),
                destination: Some(Destination { site, is_root_substitute: self.generator.random() }),
                audit: None,
                item: create_item(self),
            })
        };
        std::iter::once(message).chain((0..message_count).map(create_message)).collect()
    }

    /// The device's own record and acknowledgments pass, so that it is counted and seems to work.
    pub(super) fn drop_routed_message(&self, mut message: Message) -> Vec<Message> {
        let node = self.signer.node;
        let is_kept = match &message {
            Message::Routed(Envelope { item: Item::Acknowledgment(signed), .. }) => {
                signed.content.signer == node
            }
            Message::Routed(_) => get_own_record(&mut message, node).is_some(),
            _ => true,
        };
        is_kept.then_some(message).into_iter().collect()
    }

    pub(super) fn falsify_route(&mut self, mut message: Message) -> Vec<Message> {
        if get_own_record(&mut message, self.signer.node).is_none()
            && let Message::Routed(envelope) = &mut message
        {
            let (target, site) = (envelope.targets.first().copied().unwrap_or_default(), self.choose_zone());
            match self.generator.random_range(0..5) {
                0 => envelope.targets = vec![self.choose_node()],
                1 => envelope.hop_budget = 1,
                2 => (envelope.hop_budget, envelope.attempt, envelope.is_flooded) = (u16::MAX, u8::MAX, true),
                3 => envelope.destination = Some(Destination { site, is_root_substitute: true }),
                _ => {
                    let neighbors =
                        self.signer.mesh.get_neighbors(target).iter().take(Envelope::MAX_FAILED_LINK_COUNT);
                    envelope.failed_links = neighbors.map(|neighbor| [neighbor.node, target]).collect();
                }
            }
        }
        vec![message]
    }

    pub(super) fn add_mutant(&mut self, message: Message, probability: f64) -> Vec<Message> {
        let node_count = self.signer.mesh.get_node_count() as u64;
        let is_mutated = self.generator.random::<f64>() < probability;
        let mutant = is_mutated.then(|| mutate_value(&message, node_count, &mut self.generator)).flatten();
        std::iter::once(message).chain(mutant.map(|mutant| self.sign_message(mutant))).collect()
    }
}
