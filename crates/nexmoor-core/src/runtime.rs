//! The lower layers as the replication, agreement and pipeline layers use them.

use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::agreement::Chain;
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::input::Order;
use crate::manifest::{Committee, Configuration};
use crate::storage::{DeviceState, MemberState, Store};
use crate::transport::{Audience, Publication, Slot, Topic, Transport};
use crate::wire::{
    Certified, Confirmation, Item, OperatorValues, Request, RequestBody, Signed, Statement, Threshold, Vote,
};
use crate::{Instant, NodeId, Round};

/// What became of an item that has arrived.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Verdict {
    /// It has been handled or rejected.
    Done,
    /// It depends on something that has not arrived, and is tried again for a while.
    Deferred,
    /// Its certificate is invalid, so a relay may have altered it.
    Garbled,
}

/// A verified request, apart from its body.
pub(crate) struct RequestHeader {
    pub author: NodeId,
    pub statement: Digest,
    pub arrival: Instant,
    pub is_repetition: bool,
    /// Whether the author has been told why the request is deferred.
    pub is_reported: bool,
}

/// Signs requests. Several topics often carry the same one, so the latest is kept.
#[derive(Default)]
struct RequestSigner(Option<Arc<Signed<Request>>>);

impl RequestSigner {
    fn sign_request(&mut self, environment: &Environment, statement: Digest, body: RequestBody) -> Item {
        let request = Request { author: environment.node, statement, body };
        self.0.take_if(|signed| signed.content != request);
        Item::Request(self.0.get_or_insert_with(|| Arc::new(environment.sign_value(request))).clone())
    }
}

pub(crate) struct Runtime {
    pub environment: Environment,
    pub transport: Transport,
    pub store: Store,
    /// Every earlier round is decided, as a certificate other than a decision has shown.
    pub known_round: Round,
    /// The values of the stored orders.
    pub operator_values: OperatorValues,
    /// When to flood a new configuration, and the index of the neighbor that it came from.
    pub configuration_flood: Option<(Instant, Option<usize>)>,
    signer: RequestSigner,
    sent_decisions: Vec<((NodeId, Round), Instant)>,
    /// Votes that wait for the store to make a revision durable.
    delayed_votes: Vec<(u64, NodeId, Digest)>,
}

impl Runtime {
    pub fn new(environment: Environment, store: Store) -> Self {
        Self {
            transport: Transport::new(&environment),
            known_round: environment.mesh.get_base_round().get_next(),
            operator_values: Order::collect_values(&environment.mesh, &store.get_state().device.orders),
            configuration_flood: None,
            signer: RequestSigner::default(),
            sent_decisions: Vec::new(),
            delayed_votes: Vec::new(),
            environment,
            store,
        }
    }

    pub fn get_device_state(&self) -> &DeviceState {
        &self.store.get_state().device
    }

    pub fn get_member_state(&self) -> &MemberState {
        &self.store.get_state().member
    }

    pub fn get_chain(&self) -> &Chain {
        &self.get_member_state().chain
    }

    pub fn get_configuration(&self) -> Arc<Configuration> {
        self.get_chain().find_configuration(&self.environment.mesh, Round(u64::MAX)).clone()
    }

    /// Returns the round after the latest decision that this device holds.
    pub fn get_next_round(&self) -> Round {
        self.get_chain().get_latest_proposal(&self.environment.mesh).round.get_next()
    }

    /// Returns whether this device lacks the decision that takes over from the earlier manifests.
    pub fn is_awaiting_succession(&self) -> bool {
        self.get_next_round() == self.environment.mesh.get_base_round()
    }

    /// Returns a lower bound on the first undecided round.
    pub fn get_known_round(&self) -> Round {
        self.known_round.max(self.get_next_round())
    }

    /// Returns whether this device is a member of `committee` whose disk has all that it signed since `first_round`.
    /// Where a quorum is every member, the others remember for it, unless a manifest change has removed some. In the
    /// round of the succession every disk is new.
    pub fn can_vote(&self, committee: &Committee, first_round: Round) -> bool {
        let base_round = self.environment.mesh.get_base_round();
        let is_complete = |round: Round| {
            round <= first_round || (committee.get_spare_count() == 0 && first_round > base_round)
        };
        committee.contains(self.environment.node)
            && (first_round == base_round || self.get_member_state().complete_from.is_some_and(is_complete))
    }

    /// As [`Self::can_vote`], for the statements from which a new disk learns the current round. Before the first
    /// decision every disk is new.
    pub fn can_vote_on_new_disk(&self, committee: &Committee, first_round: Round) -> bool {
        let is_first_round = self.get_known_round() == self.environment.mesh.get_base_round().get_next();
        self.can_vote(committee, first_round)
            || (committee.contains(self.environment.node)
                && (is_first_round || committee.get_spare_count() == 0))
    }

    /// Returns this device's position among those of `members` that are reachable.
    pub fn find_rank(&self, members: &[NodeId]) -> Option<u32> {
        let index = members.iter().position(|member| *member == self.environment.node)?;
        Some(
            members[..index]
                .iter()
                .filter(|member| self.transport.is_reachable(&self.environment, **member))
                .count() as u32,
        )
    }

    pub fn send_item(&mut self, audience: Audience, recipients: &[NodeId], item: &Item) {
        self.transport.send_item(&self.environment, audience, recipients, item);
    }

    /// Sends what a certificate is computed from to the members that are asked for it first.
    pub fn send_to_signers(&mut self, threshold: &Threshold, item: &Item) {
        let mut signers = self.transport.select_signers(&self.environment, threshold, 0);
        signers.retain(|signer| *signer != self.environment.node);
        self.send_item(Audience::Committee, &signers, item);
    }

    pub fn send_reply(&mut self, recipient: NodeId, item: &Item) {
        self.send_item(Audience::Each, &[recipient], item);
    }

    pub fn sign_request(&mut self, statement: Digest, body: RequestBody) -> Item {
        self.signer.sign_request(&self.environment, statement, body)
    }

    pub fn send_confirmation(&mut self, recipient: NodeId, id: Digest, is_final: bool) {
        let confirmation =
            self.environment.sign_value(Confirmation { node: self.environment.node, id, is_final });
        self.send_reply(recipient, &Item::Confirmation(confirmation));
    }

    /// Sends a lagging device the latest decision, unless that is still on its way. Configurations spread by themselves.
    pub fn send_decisions(&mut self, recipient: NodeId) {
        let (now, key) = (self.environment.now, (recipient, self.get_next_round()));
        self.sent_decisions.retain(|(_, time)| now < *time + self.environment.timing.get_local_timeout());
        if let Some(decision) = self.get_chain().get_latest_decision().cloned()
            && self.sent_decisions.iter().all(|(other, _)| *other != key)
        {
            self.sent_decisions.push((key, now));
            self.send_reply(recipient, &Item::Decision(decision));
        }
    }

    /// Signs a statement that is a pure function of certified values.
    pub fn send_vote(&mut self, recipient: NodeId, statement: Digest) {
        let (signer, signature) = (self.environment.node, self.environment.sign_digest(statement));
        self.send_reply(recipient, &Item::Vote(Vote { statement: statement.to_prefix(), signer, signature }));
    }

    /// Votes if this device has computed the `statement` that the request expects, and otherwise defers the request.
    pub fn vote_if_expected(&mut self, header: &RequestHeader, statement: Option<Digest>) -> Verdict {
        let Some(statement) = statement.filter(|statement| *statement == header.statement) else {
            return Verdict::Deferred;
        };
        self.send_vote(header.author, statement);
        Verdict::Done
    }

    /// Signs a statement about the stored state, once that state is durable.
    pub fn send_durable_vote(&mut self, recipient: NodeId, statement: Digest) {
        self.delayed_votes.push((self.store.request_durability(), recipient, statement));
        self.release_votes(true);
    }

    /// Sends the votes whose state is durable. A failed write drops the others, whose requests will be repeated.
    pub fn release_votes(&mut self, is_durable: bool) {
        for vote @ (revision, recipient, statement) in core::mem::take(&mut self.delayed_votes) {
            if revision <= self.store.get_durable_revision() {
                self.send_vote(recipient, statement);
            } else if is_durable && !self.delayed_votes.contains(&vote) {
                self.delayed_votes.push(vote);
            }
        }
    }

    /// Publishes a request. `complete` fills in the rest of its publication, and like `build_body` is called only if
    /// `id` is new.
    pub fn publish_request(
        &mut self,
        topic: Topic,
        id: Digest,
        build_body: impl FnOnce() -> RequestBody,
        complete: impl FnOnce(Item) -> Publication,
    ) -> &mut Slot {
        let Self { environment, transport, signer, .. } = self;
        transport.publish_topic(topic, id, || complete(signer.sign_request(environment, id, build_body())))
    }

    /// Asks the members of `threshold` to sign `statement`, and returns it once enough have. `build` returns the
    /// request and its prerequisites.
    pub fn poll_certificate<T: Statement + Clone>(
        &mut self,
        topic: Topic,
        threshold: Threshold,
        statement: &T,
        build: impl FnOnce() -> (RequestBody, Vec<Item>),
    ) -> Option<Certified<T>> {
        let Self { environment, transport, signer, .. } = self;
        let id = statement.get_digest(&environment.mesh);
        let slot = transport.publish_topic(topic, id, || {
            let (body, prerequisites) = build();
            let publication = Publication::new(
                Audience::Committee,
                threshold.members.clone(),
                signer.sign_request(environment, id, body),
            );
            Publication {
                prerequisites,
                threshold: Some(threshold),
                spare_count: topic.get_spare_count(),
                ..publication
            }
        });
        Some(Certified::from_votes(statement.clone(), slot.get_certificate()?.clone()))
    }
}
