//! A site member's archive, in memory. Every member that follows a round until it ends or is replaced keeps a copy.

use alloc::borrow::Cow;
use alloc::collections::VecDeque;
use alloc::vec::Vec;

use super::offers::OfferLog;
use super::{CHUNK_BYTES, RETENTION_TIME, get_chunk_interval};
use crate::environment::Environment;
use crate::pipeline::{Computations, RoundCapture};
use crate::runtime::Runtime;
use crate::wire::{Chunk, Item, PartKey};
use crate::{Instant, NodeId};

const MAX_ARCHIVE_BYTES: usize = 2 << 20;
/// The chunks that may be sent at once after a pause.
const MAX_BURST_CHUNK_COUNT: u32 = 32;

struct Part {
    key: PartKey,
    bytes: Vec<u8>,
    expiry: Instant,
}

#[derive(Default)]
pub(crate) struct Archive {
    /// Oldest first.
    parts: VecDeque<Part>,
    capture: RoundCapture,
    pub offers: OfferLog,
    /// When the chunks sent so far are within the rate limit.
    budget_time: Option<Instant>,
}

impl Archive {
    pub fn count_bytes(&self) -> usize {
        self.parts.iter().map(|part| size_of::<Part>() + part.bytes.len()).sum::<usize>()
            + self.offers.count_bytes()
    }

    /// Stores the parts of the binding rounds that have become complete or have been replaced.
    pub fn store_rounds(&mut self, runtime: &Runtime, computations: &Computations) {
        let now = runtime.environment.now;
        for (key, mut bytes) in self.capture.poll_parts(runtime, computations) {
            bytes.shrink_to_fit();
            self.parts.retain(|part| now < part.expiry);
            self.parts.push_back(Part { key, bytes, expiry: now + RETENTION_TIME });
            while self.count_bytes() > MAX_ARCHIVE_BYTES && self.parts.pop_front().is_some() {}
        }
    }

    pub fn find_part(&self, environment: &Environment, key: PartKey) -> Option<Cow<'_, [u8]>> {
        if key.region == Some(PartKey::RECEIPT_REGION) {
            return Some(self.offers.build_receipt(environment, key.cycle).into());
        }
        Some(Cow::Borrowed(&self.parts.iter().find(|part| part.key == key)?.bytes))
    }

    /// Sends `requester` one chunk. A request past the rate limit is dropped, and its sender repeats it.
    pub fn handle_fetch(&mut self, runtime: &mut Runtime, requester: NodeId, key: PartKey, index: u16) {
        let (now, interval) = (runtime.environment.now, get_chunk_interval(&runtime.environment.mesh));
        let budget_time = self.budget_time.map_or(now, |time| time.max(now));
        if budget_time > now + interval * MAX_BURST_CHUNK_COUNT {
            return;
        }
        self.budget_time = Some(budget_time + interval);
        let part = self.find_part(&runtime.environment, key).unwrap_or_default();
        let mut chunks = part.chunks(CHUNK_BYTES);
        let (chunk_count, bytes) = (chunks.len() as u16, chunks.nth(index.into()).unwrap_or_default().into());
        runtime.send_reply(requester, &Item::Chunk(Chunk { key, index, chunk_count, bytes }));
    }
}
