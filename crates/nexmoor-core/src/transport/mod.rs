//! The one way in which the layers above reach devices that are not neighbors.
//!
//! In each pass, a layer publishes the current value of every topic that it still needs delivered. The transport sends
//! what is new, repeats what goes unanswered on other routes and to other recipients with exponential backoff, and
//! withdraws the topics that were not published. So no layer above has retry logic, and a loss, a restart and a healed
//! partition are the same event. Replies are sent once, since the request is repeated.

mod forwarder;
mod publication;
mod slot;

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;

pub(crate) use self::forwarder::{Arrival, Forwarder};
pub(crate) use self::publication::{Audience, Publication, Topic};
pub(crate) use self::slot::Slot;
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::topology::Route;
use crate::wire::{Confirmation, Item, Signed, Threshold, Vote};
use crate::{Instant, NodeId};

/// An [`Audience::Any`] turns to the next recipient at this suspicion. Silence adds as much, and a mere confirmation 1.
const SUSPICION_LIMIT: u8 = 3;

/// A mesh of up to this many devices has the airtime to ask every member at once.
const MAX_UNTHRIFTY_NODE_COUNT: usize = 40;

/// One item with everyone that it goes to in this pass, so that equal items share a multicast.
struct Outgoing {
    item: Item,
    targets: Vec<NodeId>,
    is_for_committee: bool,
    is_repetition: bool,
}

pub(crate) struct Transport {
    pub forwarder: Forwarder,
    slots: BTreeMap<Topic, Slot>,
    /// Grows for each recipient that lets a publication time out.
    suspicion: BTreeMap<NodeId, u8>,
    next_decay: Instant,
    outgoing: Vec<Outgoing>,
    /// The items that this device has sent to itself.
    local_arrivals: VecDeque<Arrival>,
}

impl Transport {
    pub fn new(environment: &Environment) -> Self {
        Self {
            forwarder: Forwarder::new(environment),
            slots: BTreeMap::new(),
            suspicion: BTreeMap::new(),
            next_decay: environment.now,
            outgoing: Vec::new(),
            local_arrivals: VecDeque::new(),
        }
    }

    pub fn is_reachable(&self, environment: &Environment, node: NodeId) -> bool {
        self.forwarder.links.is_reachable(environment, node)
    }

    /// Returns the time within which a small item from any of `nodes` nearly always arrives.
    pub fn estimate_transit_time(
        &mut self,
        environment: &Environment,
        nodes: &[NodeId],
    ) -> crate::time::Duration {
        let hop_count = self.plan_route(environment, nodes, false, false).get_height();
        environment.timing.get_timeout(3 * hop_count) / 2
    }

    /// Returns how many copies this device transmits of an item for each of `nodes`.
    pub fn count_first_hops(&mut self, environment: &Environment, nodes: &[NodeId]) -> u32 {
        self.plan_route(environment, nodes, false, true).get_hops()[0].children.len() as u32
    }

    /// Returns the recipients that an item goes to now.
    fn select_targets(
        &self,
        environment: &Environment,
        audience: Audience,
        recipients: &[NodeId],
    ) -> Vec<NodeId> {
        let get_rank = |node: &NodeId| {
            (
                !self.is_reachable(environment, *node),
                self.suspicion.get(node).map_or(0, |value| value / SUSPICION_LIMIT),
            )
        };
        match audience {
            Audience::Any => recipients.iter().copied().min_by_key(get_rank).into_iter().collect(),
            _ => recipients.to_vec(),
        }
    }

    /// Returns this device, if it is a member, and the first others that meet `threshold`, and then `spare_count` more.
    /// A member that has let a request time out is included but not counted.
    pub fn select_signers(
        &self,
        environment: &Environment,
        threshold: &Threshold,
        spare_count: usize,
    ) -> Vec<NodeId> {
        let mut members = threshold.members.clone();
        members.retain(|member| self.is_reachable(environment, *member));
        members.sort_by_key(|member| *member != environment.node);
        let is_trusted =
            |member: &NodeId| self.suspicion.get(member).is_none_or(|suspicion| *suspicion < SUSPICION_LIMIT);
        let is_enough = |count: &usize| {
            threshold.is_met(
                &environment.mesh,
                &members[..*count].iter().copied().filter(is_trusted).collect::<Vec<_>>(),
            )
        };
        if environment.mesh.get_node_count() > MAX_UNTHRIFTY_NODE_COUNT {
            members
                .truncate((1..members.len()).find(is_enough).map_or(usize::MAX, |count| count + spare_count));
        }
        members
    }

    fn queue_item(&mut self, audience: Audience, targets: &[NodeId], item: &Item, is_repetition: bool) {
        let key = (audience == Audience::Committee, is_repetition, item);
        match self
            .outgoing
            .iter_mut()
            .find(|other| (other.is_for_committee, other.is_repetition, &other.item) == key)
        {
            Some(other) => other.targets.extend(targets),
            None => self.outgoing.push(Outgoing {
                item: item.clone(),
                targets: targets.to_vec(),
                is_for_committee: key.0,
                is_repetition,
            }),
        }
    }

    /// Sends `item` once.
    pub fn send_item(
        &mut self,
        environment: &Environment,
        audience: Audience,
        recipients: &[NodeId],
        item: &Item,
    ) {
        self.queue_item(audience, &self.select_targets(environment, audience, recipients), item, false);
    }

    /// Sends `item` once, at a low priority, to members that need it only if others fail.
    pub fn send_spare_copy(&mut self, environment: &Environment, members: &[NodeId], item: &Item) {
        let targets: Vec<NodeId> =
            members.iter().copied().filter(|member| self.is_reachable(environment, *member)).collect();
        self.queue_item(Audience::Committee, &targets, item, true);
    }

    /// Keeps `topic` published in this pass. `build` is called only if `id` differs from that of its current value.
    pub fn publish_topic(
        &mut self,
        topic: Topic,
        id: Digest,
        build: impl FnOnce() -> Publication,
    ) -> &mut Slot {
        let previous =
            self.slots.get(&topic).is_some_and(|slot| slot.id != id).then(|| self.slots.remove(&topic));
        let slot = self.slots.entry(topic).or_insert_with(|| Slot::new(id, build(), previous.flatten()));
        slot.is_published = true;
        slot
    }

    /// Returns whether the publication with `id` still needs answers.
    pub fn is_awaiting(&self, id: Digest) -> bool {
        self.slots.values().any(|slot| slot.id == id && !slot.is_finished())
    }

    pub fn get_slot(&mut self, topic: Topic) -> Option<&mut Slot> {
        self.slots.get_mut(&topic)
    }

    pub fn handle_vote(&mut self, environment: &Environment, vote: &Vote, is_local: bool) {
        for slot in self.slots.values_mut() {
            let pending_count = slot.publication.recipients.len();
            slot.handle_vote(environment, vote, is_local);
            if slot.publication.recipients.len() < pending_count {
                self.suspicion.remove(&vote.signer);
            }
        }
    }

    pub fn handle_confirmation(&mut self, environment: &Environment, confirmation: &Signed<Confirmation>) {
        self.slots.values_mut().for_each(|slot| slot.handle_confirmation(environment, confirmation));
    }

    pub fn poll_local_arrival(&mut self) -> Option<Arrival> {
        self.local_arrivals.pop_front()
    }

    fn plan_route(
        &mut self,
        environment: &Environment,
        targets: &[NodeId],
        is_for_committee: bool,
        is_repetition: bool,
    ) -> Route {
        let is_included = |node: &NodeId| {
            *node != environment.node && (is_repetition || self.is_reachable(environment, *node))
        };
        let targets = crate::ids::collect_unique_ids(targets.iter().copied().filter(is_included));
        let Forwarder { router, links, .. } = &mut self.forwarder;
        if is_for_committee {
            router.plan_tree(environment, links, &targets)
        } else {
            router.plan_paths(environment, links, &targets)
        }
    }

    /// Raises the suspicion of the reachable targets that let `slot` time out, and the penalties of their relays.
    fn record_timeout(&mut self, environment: &mut Environment, slot: &Slot) {
        for target in slot.targets.iter().filter(|target| slot.publication.recipients.contains(target)) {
            // The first timeout is blamed on the route alone.
            if slot.publication.audience == Audience::Any && slot.timeout_count > 0 {
                let suspicion = self.suspicion.entry(*target).or_default();
                *suspicion = suspicion.saturating_add(if slot.is_confirmed { 1 } else { SUSPICION_LIMIT });
            }
            if slot.publication.spare_count.is_some() && slot.timeout_count > 0 {
                self.suspicion.insert(*target, u8::MAX);
            }
            if let (false, Some(route)) = (slot.is_confirmed, &slot.route) {
                self.forwarder.router.penalize_relays(environment, route, *target);
            }
        }
    }

    /// Sends what `slot` has for a new value, for a timeout, or for recipients that have become reachable.
    fn advance_slot(&mut self, environment: &mut Environment, slot: &mut Slot) {
        // When links return, the few requests between members drop their backoff. Devices are too many for that.
        let recovery_time = self.forwarder.links.get_recovery_time();
        if let Some(deadline) =
            slot.deadline.as_mut().filter(|deadline| **deadline != Instant::NEVER && !slot.is_confirmed)
            && matches!(slot.publication.items.last(), Some(Item::Request(_)))
            && recovery_time > slot.first_timeout.0
        {
            *deadline = (*deadline).min(slot.first_timeout.1);
        }
        let is_due = slot.is_due(environment.now);
        let revision = Some(self.forwarder.links.get_revision());
        if is_due || core::mem::replace(&mut slot.link_revision, revision) != revision {
            if is_due {
                self.record_timeout(environment, slot);
                (slot.timeout_count, slot.is_confirmed) = (slot.timeout_count.saturating_add(1), false);
            }
            let Publication { audience, recipients, items, prerequisites, .. } = &slot.publication;
            let mut selected = self.select_targets(environment, *audience, recipients);
            if let Some((threshold, spare_count)) =
                slot.publication.threshold.as_ref().zip(slot.publication.spare_count)
            {
                let signers = self.select_signers(environment, threshold, spare_count);
                selected.retain(|node| signers.contains(node) || slot.timeout_count > 2);
            }
            let reachable: Vec<NodeId> =
                selected.iter().copied().filter(|node| self.is_reachable(environment, *node)).collect();
            let is_new = |node: &NodeId| slot.route.is_some() && !slot.targets.contains(node);
            let repeated: Vec<NodeId> =
                if is_due { selected } else { reachable.iter().copied().filter(is_new).collect() };
            let others: Vec<NodeId> =
                reachable.iter().copied().filter(|node| !repeated.contains(node)).collect();
            core::mem::take(&mut slot.unsent)
                .iter()
                .for_each(|item| self.queue_item(*audience, &others, item, false));
            if !repeated.is_empty() {
                prerequisites
                    .iter()
                    .chain(items)
                    .for_each(|item| self.queue_item(*audience, &repeated, item, true));
            }
            if slot.deadline.is_none() || !repeated.is_empty() {
                let route = self.plan_route(
                    environment,
                    &[others, repeated].concat(),
                    *audience == Audience::Committee,
                    true,
                );
                slot.start_timer(environment, route);
            }
            slot.targets = reachable;
        }
        slot.deadline.into_iter().for_each(|deadline| _ = environment.poll_deadline(deadline));
    }

    /// Ends a pass: withdraws the topics that were not published in it, and sends what is due.
    pub fn finish_pass(&mut self, environment: &mut Environment) {
        if self.next_decay <= environment.now {
            self.next_decay = environment.now + environment.mesh.get_policy().period;
            self.suspicion.values_mut().for_each(|suspicion| *suspicion -= suspicion.div_ceil(4));
            self.suspicion.retain(|_, suspicion| *suspicion > 0);
            self.forwarder.router.decay_penalties(environment);
        }
        let mut slots = core::mem::take(&mut self.slots);
        slots.retain(|_, slot| {
            let is_published = core::mem::take(&mut slot.is_published);
            if is_published && !slot.is_finished() {
                self.advance_slot(environment, slot);
            } else if !is_published && slot.publication.audience == Audience::Any {
                slot.targets.iter().for_each(|target| _ = self.suspicion.remove(target));
            }
            is_published
        });
        self.slots = slots;
        let mut routed = Vec::new();
        for Outgoing { item, targets, is_for_committee, is_repetition } in core::mem::take(&mut self.outgoing)
        {
            if targets.contains(&environment.node) {
                self.local_arrivals.push_back(Arrival {
                    source: environment.node,
                    trail: Vec::new(),
                    is_repetition,
                    item: item.clone(),
                });
            }
            let route = self.plan_route(environment, &targets, is_for_committee, is_repetition);
            routed.push((route, item, is_repetition));
        }
        // Each item delays the next by its airtime, so the one with the longest way goes first.
        routed.sort_by_cached_key(|(route, ..)| core::cmp::Reverse(route.get_height()));
        for (route, item, is_repetition) in routed {
            self.forwarder.send_item(environment, &route, item, is_repetition);
        }
    }
}
