//! The state of one published topic: who has answered, and when to repeat it.

use alloc::vec::Vec;

use super::{Audience, Publication};
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::topology::Route;
use crate::wire::{Confirmation, Item, Signatures, Signed, Vote, verify_device};
use crate::{Instant, NodeId};

/// The timeout doubles with every second repetition, up to this many times.
const MAX_DOUBLING_COUNT: u32 = 4;

pub(crate) struct Slot {
    pub(super) id: Digest,
    /// Its recipients are those that have yet to answer.
    pub(super) publication: Publication,
    pub(super) is_published: bool,
    pub(super) unsent: Vec<Item>,
    /// The recipients that were reachable when the value was last sent, and the route that it took.
    pub(super) targets: Vec<NodeId>,
    pub(super) route: Option<Route>,
    /// The revision of the link state for which `targets` were selected.
    pub(super) link_revision: Option<u64>,
    pub(super) deadline: Option<Instant>,
    /// When the value was last sent, and its deadline without backoff.
    pub(super) first_timeout: (Instant, Instant),
    pub(super) timeout_count: u32,
    /// Whether a recipient has confirmed the arrival since the last timeout.
    pub is_confirmed: bool,
    votes: Signatures,
    certificate: Option<Signatures>,
}

impl Slot {
    pub(super) fn new(id: Digest, publication: Publication, previous: Option<Self>) -> Self {
        let (sent, targets, route) = previous.map_or_else(Default::default, |previous| {
            (previous.publication.items, previous.targets, previous.route)
        });
        // Only an anycast keeps its recipient from one value to the next.
        let route = route.filter(|_| publication.audience == Audience::Any);
        Self {
            id,
            unsent: publication
                .items
                .iter()
                .filter(|item| route.is_none() || !sent.contains(item))
                .cloned()
                .collect(),
            publication,
            is_published: true,
            targets,
            route,
            link_revision: None,
            deadline: None,
            first_timeout: (Instant::NEVER, Instant::NEVER),
            timeout_count: 0,
            is_confirmed: false,
            votes: Vec::new(),
            certificate: None,
        }
    }

    /// Returns the signatures on the id, once they meet the threshold.
    pub fn get_certificate(&self) -> Option<&Signatures> {
        self.certificate.as_ref()
    }

    pub fn get_timeout_count(&self) -> u32 {
        self.timeout_count
    }

    /// Returns the recipients that have not answered.
    pub fn get_pending_recipients(&self) -> &[NodeId] {
        &self.publication.recipients
    }

    /// Returns whether the value needs no further transmission.
    pub fn is_finished(&self) -> bool {
        self.certificate.is_some() || self.publication.recipients.is_empty()
    }

    /// Records that `node` has answered. One answer finishes an anycast.
    pub fn remove_recipient(&mut self, node: NodeId) {
        let Publication { audience, recipients, .. } = &mut self.publication;
        recipients.retain(|recipient| *recipient != node && *audience != Audience::Any);
    }

    /// Repeats the value now if most of its timeout has passed.
    pub fn hasten_repetition(&mut self, now: Instant) {
        let (sent, end) = self.first_timeout;
        if self.deadline.is_some() && now >= sent + (end - sent) * 2 / 3 {
            self.deadline = Some(now);
        }
    }

    /// Stops the repetitions of this value, without withdrawing what is still unsent.
    pub fn cancel_repetitions(&mut self) {
        self.deadline = Some(Instant::NEVER);
    }

    /// Records an answer that shows the recipient to be working, and delays the next repetition until `time`.
    pub fn postpone_repetition(&mut self, time: Instant) {
        self.is_confirmed = true;
        self.deadline = self.deadline.map(|deadline| deadline.max(time));
    }

    /// Returns whether the value is repeated at the end of the pass at `now`.
    pub fn is_due(&self, now: Instant) -> bool {
        self.deadline.is_some_and(|deadline| deadline <= now)
    }

    /// Makes `item` the only prerequisite, and allows no repetition before `time`. The timeout keeps running.
    pub fn replace_repetition(&mut self, item: &Item, time: Instant) {
        self.publication.prerequisites.clear();
        self.publication.prerequisites.push(item.clone());
        self.deadline = self.deadline.map(|deadline| deadline.max(time));
    }

    pub(super) fn start_timer(&mut self, environment: &mut Environment, route: Route) {
        let Publication { items, prerequisites, response_time, .. } = &self.publication;
        let (timing, byte_count) = (environment.timing, encode_value(&(items, prerequisites)).len() as u32);
        let airtime =
            timing.add_contention(environment.mesh.get_manifest().radio.get_airtime(3 * byte_count));
        let base_timeout = timing.get_timeout(3 * route.get_height()) + airtime + *response_time;
        // A repeated request can add a leader and all its traffic, so requests back off one timeout sooner.
        let is_request = matches!(items.last(), Some(Item::Request(_)));
        let doubling_count = if is_request { self.timeout_count.div_ceil(2) } else { self.timeout_count / 2 };
        let timeout = base_timeout * (1 << doubling_count.min(MAX_DOUBLING_COUNT));
        self.first_timeout = (environment.now, environment.now + base_timeout);
        self.deadline = Some(environment.now + timeout + environment.generate_jitter(timeout / 4));
        self.route = Some(route);
    }

    pub(super) fn handle_vote(&mut self, environment: &Environment, vote: &Vote, is_local: bool) {
        let Environment { mesh, verifier, .. } = environment;
        if let Some(threshold) = &self.publication.threshold
            && vote.statement == self.id.to_prefix()
            && self.certificate.is_none()
            && self.publication.recipients.contains(&vote.signer)
            && (is_local || verify_device(mesh, &**verifier, vote.signer, self.id, &vote.signature))
        {
            self.votes.push((vote.signer, vote.signature));
            self.certificate = threshold.select_signatures(mesh, &self.votes);
            self.remove_recipient(vote.signer);
        }
    }

    pub(super) fn handle_confirmation(&mut self, environment: &Environment, signed: &Signed<Confirmation>) {
        let Confirmation { node, id, is_final } = signed.content;
        if id == self.id && self.publication.recipients.contains(&node) && environment.verify_value(signed) {
            self.is_confirmed |= self.publication.audience == Audience::Any && self.targets.contains(&node);
            if is_final && (self.is_confirmed || self.publication.audience != Audience::Any) {
                self.remove_recipient(node);
            }
        }
    }
}
