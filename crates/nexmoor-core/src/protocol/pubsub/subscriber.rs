//! The table of this device's subscriptions: admits them, dispatches the publishers' messages, and paces requests.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::super::Environment;
use super::subscription::{Key, Sample, Subscription};
use super::{NEVER, sign_message};
use crate::pubsub::{
    MAX_SUBSCRIPTION_COUNT, MAX_TAG_COUNT, PubsubError, SUBSCRIPTION_TIMEOUT, SubscriptionState,
    SubscriptionStatus,
};
use crate::time::Duration;
use crate::wire::{
    Boot, BootProof, LeaseDecision, LeaseReply, Publication, PublicationReply, PubsubBody, PubsubMessage,
    Stamp,
};
use crate::{Instant, NodeId, Version};

/// Also the longest time until a subscriber that is no neighbor notices a restart of the publisher.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(15);
/// Bounds the signatures that publications can cause.
const MIN_REPLY_INTERVAL: Duration = Duration::from_millis(100);
/// The most unanswered requests to one publisher. More would time out in its queue, and then be flooded.
const MAX_UNANSWERED_COUNT: usize = 4;
pub(super) struct Subscriber {
    subscriptions: BTreeMap<Key, Subscription>,
    cancellation_release: Instant,
    /// When [`Self::send_due_messages`] may next have work.
    pub due: Instant,
}

impl Default for Subscriber {
    fn default() -> Self {
        Self { subscriptions: BTreeMap::new(), cancellation_release: Instant(0), due: NEVER }
    }
}

impl Subscriber {
    /// Creates or extends a subscription. `proof` is the stored one of `publisher`.
    pub fn extend_subscription(
        &mut self,
        environment: &Environment,
        publisher: NodeId,
        tag: &str,
        proof: Option<BootProof>,
    ) -> Result<(), PubsubError> {
        let (now, key) = (environment.now, (publisher, tag.into()));
        if let Some(subscription) = self.subscriptions.get_mut(&key) {
            subscription.expiry = now + SUBSCRIPTION_TIMEOUT;
            return Ok(());
        }
        if self.subscriptions.len() >= MAX_SUBSCRIPTION_COUNT
            || self.subscriptions.keys().filter(|(other, _)| *other == publisher).count() >= MAX_TAG_COUNT
        {
            return Err(PubsubError::TooManySubscriptions);
        }
        self.due = now;
        self.subscriptions.insert(key, Subscription::new(now, publisher == environment.node, proof));
        Ok(())
    }

    pub fn get_status(&self, now: Instant, publisher: NodeId, tag: &str) -> Option<SubscriptionStatus> {
        let (key, subscription) = self.subscriptions.get_key_value(&(publisher, tag.into()))?;
        Some(subscription.to_status(now, key))
    }

    pub fn list_statuses(&self, now: Instant) -> Vec<SubscriptionStatus> {
        self.subscriptions.iter().map(|(key, subscription)| subscription.to_status(now, key)).collect()
    }

    pub fn deliver_own_sample(&mut self, environment: &mut Environment, tag: &str, sample: Sample) {
        let key = (environment.node, tag.into());
        if let Some(subscription) = self.subscriptions.get_mut(&key) {
            subscription.deliver_sample(environment, &key, sample);
        }
    }

    /// Renews the leases at `publisher` now, as it may have restarted.
    pub fn renew_leases(&mut self, now: Instant, publisher: NodeId) {
        for (_, subscription) in self.subscriptions.iter_mut().filter(|(key, _)| key.0 == publisher) {
            (subscription.request_due, subscription.request_attempt, subscription.has_repeated) =
                (now, None, false);
            self.due = now;
        }
    }

    /// Handles a reply to a request of this boot. Returns the publisher's proof, if it is new.
    pub fn handle_lease_reply(
        &mut self,
        environment: &Environment,
        message: &PubsubMessage,
        reply: &LeaseReply,
    ) -> Option<BootProof> {
        let (now, boot, request_time) =
            (environment.now, message.stamp.boot, Instant(reply.request_stamp.time_us));
        let subscription = self.subscriptions.get_mut(&(message.publisher, message.tag.clone()))?;
        if !(subscription.min_request_time..=now).contains(&request_time) {
            return None;
        }
        subscription.min_request_time = request_time + Duration::from_micros(1);
        self.due = now;
        let known_boot = subscription.proof.as_ref().map(|proof| proof.boot);
        if known_boot.is_some_and(|known| known.supersedes_boot(boot)) {
            // The publisher has lost its incarnation. A request without a stamp shows it the proof.
            subscription.confirmation = None;
            subscription.repeat_request(now);
            return None;
        }
        let mut new_proof = None;
        if known_boot != Some(boot) {
            let proof = BootProof { boot, signature: reply.boot_signature? };
            proof.verify(&environment.mesh, &*environment.verifier, message.publisher).then_some(())?;
            new_proof = Some(subscription.proof.insert(proof).clone());
        }
        subscription.confirm_boot(message.stamp, reply);
        subscription.state = match reply.decision {
            LeaseDecision::Offered => {
                subscription.repeat_request(now);
                return new_proof;
            }
            LeaseDecision::Granted => SubscriptionState::Active,
            LeaseDecision::Refused => SubscriptionState::Refused,
        };
        (subscription.request_attempt, subscription.has_repeated) = (None, false);
        subscription.request_due = now + RENEWAL_INTERVAL;
        new_proof
    }

    pub fn handle_publication(
        &mut self,
        environment: &mut Environment,
        own_boot: Boot,
        message: &PubsubMessage,
        publication: &Publication,
        attempt: u8,
    ) {
        let (now, stamp, key) = (environment.now, message.stamp, (message.publisher, message.tag.clone()));
        let Some(subscription) = self.subscriptions.get_mut(&key) else {
            if self.cancellation_release <= now {
                self.cancellation_release = now + MIN_REPLY_INTERVAL;
                send_reply(environment, own_boot, &key, (stamp, attempt), None);
            }
            return;
        };
        let Some(confirmation) = subscription.confirmation else { return };
        if stamp.boot == confirmation.reply_stamp.boot && publication.sequence >= confirmation.min_sequence {
            let sample = Sample {
                version: Version { incarnation: stamp.boot.incarnation, sequence: publication.sequence },
                published_us: i128::from(stamp.time_us) - i128::from(publication.age_us)
                    + confirmation.clock_offset_us,
                value: publication.value.clone(),
            };
            if publication.sequence < subscription.get_held_sequence(stamp.boot) {
                return;
            }
            subscription.deliver_sample(environment, &key, sample);
            let (old_stamp, old_attempt) = subscription.unacknowledged.unwrap_or((stamp, 0));
            let is_old_later = old_stamp.boot == stamp.boot && old_stamp.time_us > stamp.time_us;
            subscription.unacknowledged =
                Some((if is_old_later { old_stamp } else { stamp }, attempt.max(old_attempt)));
            subscription.acknowledgment_interval =
                Duration::from_millis(publication.acknowledgment_interval_ms.into()).max(MIN_REPLY_INTERVAL);
        } else if stamp.boot.incarnation > confirmation.reply_stamp.boot.incarnation
            && subscription.request_attempt.is_none()
        {
            subscription.request_due = now;
        }
        self.due = subscription.list_due_times().into_iter().fold(self.due, Instant::min);
    }

    /// Ends the expired subscriptions, and sends the requests and acknowledgments that are due.
    pub fn send_due_messages(&mut self, environment: &mut Environment, boot: Boot) {
        let now = environment.now;
        if self.due > now {
            return;
        }
        self.subscriptions.retain(|_, subscription| subscription.expiry > now);
        self.send_due_requests(environment, boot);
        for (key, subscription) in &mut self.subscriptions {
            if subscription.acknowledgment_release <= now
                && let Some((stamp, attempt)) = subscription.unacknowledged.take()
            {
                subscription.acknowledgment_release = now + subscription.acknowledgment_interval;
                send_reply(
                    environment,
                    boot,
                    key,
                    (stamp, attempt),
                    Some(subscription.get_held_sequence(stamp.boot)),
                );
            }
        }
        // A request that is still due waits for a reply, which runs this again.
        let times = self.subscriptions.values().flat_map(Subscription::list_due_times);
        self.due = times.filter(|time| *time > now).min().unwrap_or(NEVER);
    }

    /// Repeats the overdue requests, and starts the oldest others that fit in their publisher's window.
    fn send_due_requests(&mut self, environment: &mut Environment, boot: Boot) {
        let mut unanswered_counts: BTreeMap<NodeId, usize> = BTreeMap::new();
        let mut due = Vec::new();
        for (key, subscription) in &mut self.subscriptions {
            *unanswered_counts.entry(key.0).or_default() +=
                usize::from(subscription.request_attempt.is_some());
            due.extend((subscription.request_due <= environment.now).then_some((key, subscription)));
        }
        due.sort_by_key(|(_, subscription)| subscription.request_due);
        for (key, subscription) in due {
            let (count, is_new) =
                (unanswered_counts.entry(key.0).or_default(), subscription.request_attempt.is_none());
            if !is_new || *count < MAX_UNANSWERED_COUNT {
                *count += usize::from(is_new);
                subscription.send_request(environment, boot, key);
            }
        }
    }
}

/// Answers a publication with its own attempt number, so a reply floods if the publication had to.
fn send_reply(
    environment: &mut Environment,
    boot: Boot,
    (publisher, tag): &Key,
    (publication_stamp, attempt): (Stamp, u8),
    held_sequence: Option<u64>,
) {
    let body = PubsubBody::PublicationReply(PublicationReply { publication_stamp, held_sequence });
    let item = sign_message(environment, boot, *publisher, tag, body);
    environment.route_or_flood_item(&[*publisher], None, &item, attempt);
}
