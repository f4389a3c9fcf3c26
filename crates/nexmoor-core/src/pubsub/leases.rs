//! A publisher's table of subscribers, and what each still lacks.
//!
//! When the table is full, a request displaces a lease of the subscriber that holds the most, so no device can
//! keep another out.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use super::{MAX_LEASE_COUNT, MAX_TAG_COUNT, SubscriptionState};
use crate::rpc::Topic;
use crate::wire::PubsubMessage;
use crate::{Instant, NodeId};

#[derive(Default)]
pub(super) struct Lease {
    pub subscriber: NodeId,
    pub tag: String,
    /// The stamp that the latest renewal echoed. The lease runs from then.
    pub start: Instant,
    pub sent_sequence: u64,
    /// The stamp of the latest acknowledged value.
    acknowledged: Instant,
    /// Set while `sent_sequence` is unacknowledged. Newer values share the topic, so they do not restart its timeout.
    pub topic: Option<Topic>,
}

/// Appends `entry` unless its subscriber has its share of `entries`, and returns whether it did.
pub(super) fn admit_entry<T>(entries: &mut Vec<T>, entry: T, get_subscriber: fn(&T) -> NodeId) -> bool {
    let mut shares: BTreeMap<NodeId, (usize, usize)> = BTreeMap::new();
    for (index, held) in entries.iter().enumerate() {
        let share = shares.entry(get_subscriber(held)).or_default();
        *share = (share.0 + 1, index);
    }
    let own_count = shares.get(&get_subscriber(&entry)).map_or(0, |(count, _)| *count);
    let displaced = shares.into_values().max().filter(|_| entries.len() >= MAX_LEASE_COUNT);
    let is_admitted = own_count < MAX_TAG_COUNT && displaced.is_none_or(|(count, _)| count > own_count + 1);
    if is_admitted {
        displaced.into_iter().for_each(|(_, index)| drop(entries.remove(index)));
        entries.push(entry);
    }
    is_admitted
}

#[derive(Default)]
pub(super) struct Leases {
    pub entries: Vec<Lease>,
    topic_count: u64,
}

impl Leases {
    fn find_index(&self, message: &PubsubMessage) -> Option<usize> {
        self.entries.iter().position(|lease| lease.subscriber == message.author && lease.tag == message.tag)
    }

    /// Ends the oldest lease of a `subscriber` that has its share, if that began before `start`. A device has no more
    /// subscriptions than that share, so one has expired without notice.
    fn end_expired_lease(&mut self, subscriber: NodeId, start: Instant) {
        let own = self.entries.iter().enumerate().filter(|(_, lease)| lease.subscriber == subscriber);
        if own.clone().count() >= MAX_TAG_COUNT
            && let Some((index, oldest)) = own.min_by_key(|(_, lease)| lease.start)
            && oldest.start < start
        {
            self.entries.remove(index);
        }
    }

    /// Creates or renews the lease that `request` asks for, from `start`.
    pub fn grant_lease(
        &mut self,
        request: &PubsubMessage,
        start: Instant,
        held_sequence: u64,
    ) -> SubscriptionState {
        let index = self.find_index(request).or_else(|| {
            self.end_expired_lease(request.author, start);
            let lease = Lease { subscriber: request.author, tag: request.tag.clone(), ..Lease::default() };
            admit_entry(&mut self.entries, lease, |lease| lease.subscriber).then(|| self.entries.len() - 1)
        });
        let Some(lease) = index.map(|index| &mut self.entries[index]) else {
            return SubscriptionState::Refused;
        };
        // A subscriber that holds nothing may have restarted.
        if start > lease.start && (lease.topic.is_none() || held_sequence == 0) {
            lease.sent_sequence = held_sequence;
        }
        lease.start = lease.start.max(start);
        SubscriptionState::Active
    }

    /// Records that the lease at `index` has to acknowledge `sequence`.
    pub fn expect_acknowledgment(&mut self, index: usize, sequence: u64) {
        self.topic_count += 1;
        self.entries[index].sent_sequence = sequence;
        self.entries[index].topic.get_or_insert(Topic::TagValue(self.topic_count));
    }

    /// Handles the response to the value that was stamped at `sent`. One to an earlier value may be a replay.
    pub fn handle_acknowledgment(
        &mut self,
        message: &PubsubMessage,
        sent: Instant,
        held_sequence: Option<u64>,
    ) {
        let Some(index) = self.find_index(message) else { return };
        let lease = &mut self.entries[index];
        match (held_sequence, lease.sent_sequence) {
            (None, _) if sent >= lease.start => drop(self.entries.remove(index)),
            (Some(held_sequence), sent_sequence) if sent > lease.acknowledged.max(lease.start) => {
                (lease.acknowledged, lease.topic) = (sent, None);
                if held_sequence < sent_sequence {
                    self.expect_acknowledgment(index, sent_sequence);
                }
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subscribers_that_fill_the_table_cannot_exclude_others() {
        let mut entries = Vec::new();
        let mut admit_subscriber = |subscriber: u32| {
            let is_admitted = admit_entry(&mut entries, NodeId(subscriber), |node| *node);
            assert!(entries.len() <= MAX_LEASE_COUNT);
            is_admitted
        };
        for subscriber in 0..4 {
            assert_eq!((0..1000).filter(|_| admit_subscriber(subscriber)).count(), MAX_TAG_COUNT);
        }
        for subscriber in 4..MAX_LEASE_COUNT as u32 {
            assert!(admit_subscriber(subscriber));
            assert!(!(0..100).all(|_| admit_subscriber(0)));
        }
        assert!(!admit_subscriber(9999));
        assert!((0..MAX_LEASE_COUNT as u32).all(|subscriber| entries.contains(&NodeId(subscriber))));
    }
}
