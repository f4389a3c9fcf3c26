//! Limits the traffic that one neighbor can send through this device.
//!
//! Every limit is a token bucket, so it always refills and honest congestion cannot shut a neighbor out for good.
//! See `journal/flooding-attacks.md`.

use super::environment::Environment;
use crate::time::Duration;
use crate::wire::{Envelope, Item};
use crate::{Instant, NodeId};

/// Items that a neighbor signed itself get a fraction of the airtime, averaged over this window.
const OWN_ITEM_WINDOW: Duration = Duration::from_secs(60);
/// The reciprocals of those fractions.
const RECORD_DIVISOR: u32 = 60;
const FETCH_DIVISOR: u32 = 300;
const WITNESS_ITEM_DIVISOR: u32 = 60;
/// An own item that is flooded costs the mesh more than a routed one, and is charged this many times.
const FLOOD_WEIGHT: u32 = 4;
/// How long a neighbor that has exceeded a budget must pause before it is served again.
const PENALTY: Duration = Duration::from_secs(10);
/// Everything that is relayed for a neighbor is throttled beyond this fraction of the airtime.
const RELAY_DIVISOR: u32 = 3;
const RELAY_WINDOW: Duration = Duration::from_secs(20);
/// Floods are the last resort of many senders at once, so without a small budget they congest the mesh.
const FLOOD_BYTES_PER_HOP_TIME: u32 = 4;
const FLOOD_BURST_BYTES: u32 = 4000;
/// A radio without a rate limit is charged as a fast one.
const MIN_AIRTIME: Duration = Duration::from_micros(100);

/// A token bucket, as the time at which it is full again.
#[derive(Default)]
struct TokenBucket(Instant);

impl TokenBucket {
    /// Charges `cost` if the debt is below `window`, and returns whether it was.
    fn try_charge(&mut self, now: Instant, cost: Duration, window: Duration) -> bool {
        let has_tokens = self.0 - now < window;
        if has_tokens {
            self.0 = self.0.max(now) + cost;
        }
        has_tokens
    }

    /// As [`Self::try_charge`], but refused traffic is charged too, so a sender must slow down to be served again.
    fn charge_with_penalty(&mut self, now: Instant, cost: Duration, window: Duration) -> bool {
        let has_tokens = self.0 - now < window;
        self.0 = (self.0.max(now) + cost).min(now + window + PENALTY);
        has_tokens
    }
}

/// What to do with a verified envelope.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admission {
    Accept,
    /// Relay it last, and only while the backlog is small.
    Throttle,
    /// Handle it if this device is a target, but do not relay it.
    StopRelaying,
    Discard,
}

/// The budgets of one neighbor.
#[derive(Default)]
pub(crate) struct RelayBudget {
    /// Separate, so that a neighbor that signs too much of something else is still counted.
    records: TokenBucket,
    fetches: TokenBucket,
    /// Votes, commits, acknowledgments, and values of no running iteration.
    witness_items: TokenBucket,
    relayed: TokenBucket,
    floods: TokenBucket,
    /// Separate, so that applications cannot use up the floods that a round needs.
    pubsub_floods: TokenBucket,
}

/// Returns the signer of an item of a round that needs one signature.
fn get_author(item: &Item) -> Option<NodeId> {
    match item {
        Item::Record(record) => Some(record.content.node),
        Item::Vote(vote) => Some(vote.signer),
        Item::Commit(commit) => Some(commit.content.host),
        Item::Value(value) => Some(value.content.publisher),
        Item::Fetch(fetch) => Some(fetch.content.requester),
        Item::ParameterOffer(offer) => Some(offer.content.requester),
        Item::Probe(probe) => Some(probe.content.signer),
        Item::Acknowledgment(acknowledgment) => Some(acknowledgment.content.signer),
        Item::Aggregate(_) | Item::Detail(_) | Item::Pubsub(_) => None,
    }
}

impl RelayBudget {
    /// Charges the neighbor `sender` for an envelope of `byte_count` bytes. An item that `is_streamed` is a value of
    /// a running iteration, of which an honest host signs many.
    pub fn admit_envelope(
        &mut self,
        environment: &Environment,
        sender: NodeId,
        envelope: &Envelope,
        byte_count: usize,
        is_streamed: bool,
    ) -> Admission {
        let (now, byte_count) = (environment.now, byte_count as u32);
        let airtime = environment.mesh.get_manifest().radio.get_airtime(byte_count);
        if !is_streamed && get_author(&envelope.item) == Some(sender) {
            let (bucket, divisor) = match envelope.item {
                Item::Record(_) => (&mut self.records, RECORD_DIVISOR),
                Item::Fetch(_) => (&mut self.fetches, FETCH_DIVISOR),
                _ => (&mut self.witness_items, WITNESS_ITEM_DIVISOR),
            };
            let weight = if envelope.is_flooded { FLOOD_WEIGHT } else { 1 };
            let cost = airtime.max(MIN_AIRTIME).saturating_mul(divisor * weight);
            if !bucket.charge_with_penalty(now, cost, OWN_ITEM_WINDOW) {
                return Admission::Discard;
            }
        }
        let is_pubsub = matches!(envelope.item, Item::Pubsub(_));
        let is_throttled =
            is_pubsub || !self.relayed.charge_with_penalty(now, airtime * RELAY_DIVISOR, RELAY_WINDOW);
        let floods = if is_pubsub { &mut self.pubsub_floods } else { &mut self.floods };
        let get_flood_time =
            |byte_count| environment.timing.get_hop_time(byte_count / FLOOD_BYTES_PER_HOP_TIME);
        if envelope.is_flooded
            && !floods.try_charge(now, get_flood_time(byte_count), get_flood_time(FLOOD_BURST_BYTES))
        {
            Admission::StopRelaying
        } else if is_throttled {
            Admission::Throttle
        } else {
            Admission::Accept
        }
    }

    /// Returns whether the neighbor signs more items than this device accepts, which makes it a poor relay.
    pub fn is_exhausted(&self, now: Instant) -> bool {
        [&self.fetches, &self.witness_items].iter().any(|bucket| bucket.0 - now >= OWN_ITEM_WINDOW)
    }
}
