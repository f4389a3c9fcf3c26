//! The replies that a leader owes to devices, which share one multicast.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use crate::time::Duration;
use crate::wire::{Record, RecordVersion, RequestBody};
use crate::{Instant, NodeId};

/// The content of the next [`RequestBody::Received`].
#[derive(Default)]
pub(super) struct Receipts {
    sequences: BTreeMap<NodeId, u8>,
    hints: BTreeMap<NodeId, RecordVersion>,
    earliest_time: Instant,
}

impl Receipts {
    pub fn add_receipt(&mut self, record: &Record) {
        self.sequences.insert(record.node, record.record_version.sequence as u8);
    }

    /// Leaves the receipt of `node` to another member, and returns whether there was one.
    pub fn remove_receipt(&mut self, node: NodeId) -> bool {
        self.sequences.remove(&node).is_some()
    }

    pub fn add_hint(&mut self, node: NodeId, record_version: RecordVersion) {
        self.hints.insert(node, record_version);
    }

    pub fn count_receipts(&self) -> usize {
        self.sequences.len()
    }

    /// Returns when the next reply is sent, if there is one.
    pub fn find_due_time(&self) -> Option<Instant> {
        (!self.sequences.is_empty() || !self.hints.is_empty()).then_some(self.earliest_time)
    }

    /// Returns the recipients and the reply. The next one waits for `interval`. The leader has no airtime for an extra round
    /// before `admission_time`.
    pub fn take_reply(
        &mut self,
        now: Instant,
        interval: Duration,
        admission_time: Instant,
    ) -> (Vec<NodeId>, RequestBody) {
        let Self { sequences, hints, .. } =
            core::mem::replace(self, Self { earliest_time: now + interval, ..Self::default() });
        let recipients = sequences.keys().chain(hints.keys()).copied().collect();
        let pause_s = u8::try_from((admission_time - now).as_secs()).unwrap_or(u8::MAX);
        (
            recipients,
            RequestBody::Received {
                sequences: Vec::from_iter(sequences),
                hints: Vec::from_iter(hints),
                pause_s,
            },
        )
    }
}
