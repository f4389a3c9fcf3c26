//! Checks each pubsub envelope at every hop, so that no forgery or replay replaces a newer message in a link's slot.

use alloc::collections::BTreeMap;

use super::{MAX_VALUE_BYTES, validate_tag};
use crate::Instant;
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::wire::{Envelope, Item, PubsubBody, PubsubMessage};

const MAX_SLOT_COUNT: usize = 512;

/// The stamp and the arrival of the newest message in each slot.
#[derive(Default)]
pub(crate) struct RelayFilter(BTreeMap<u64, (u64, Instant)>);

/// Returns whether `envelope` holds a pubsub message that no honest device sends or relays.
pub(crate) fn is_forged(environment: &Environment, envelope: &Envelope) -> bool {
    let Item::Pubsub(signed) = &envelope.item else { return false };
    let PubsubMessage { author, publisher, tag, body, .. } = &signed.content;
    let is_valid = match body {
        PubsubBody::Value { value, .. } => author == publisher && value.bytes.len() <= MAX_VALUE_BYTES,
        PubsubBody::LeaseReply { .. } => author == publisher,
        PubsubBody::LeaseRequest { .. } | PubsubBody::Acknowledgment { .. } => author != publisher,
    };
    !(is_valid && validate_tag(tag).is_ok() && environment.verify_value(signed))
}

impl RelayFilter {
    /// Records a verified envelope. Returns `false` if a newer message has taken the same route.
    pub fn admit_envelope(&mut self, now: Instant, envelope: &Envelope) -> bool {
        let Item::Pubsub(signed) = &envelope.item else { return true };
        let stamp = signed.content.stamp;
        let key = (&envelope.route, stamp.boot, signed.content.get_slot_key());
        let newest = self.0.entry(Digest::compute("relay slot", &key).to_short()).or_default();
        if stamp.time_us < newest.0 {
            return false;
        }
        *newest = (stamp.time_us, now);
        if self.0.len() > MAX_SLOT_COUNT
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|(_, (_, arrival))| *arrival)
        {
            self.0.remove(&oldest);
        }
        true
    }
}
