//! The agent's calls for `nexmoor start`.

use alloc::sync::Arc;

use super::Agent;
use crate::founding::{CouncilDisks, DiskReport, SignedStart, SubmitStartError};
use crate::{Instant, LogId, NodeId};

impl Agent {
    /// Returns the id of the log, or `None` until this device has learned of its start.
    pub fn get_log_id(&self) -> Option<LogId> {
        self.protocol.runtime.get_log_id()
    }

    /// Returns the log of `neighbor`, if it holds another start than this device. The link then carries nothing else.
    pub fn find_conflicting_log_id(&self, neighbor: NodeId) -> Option<LogId> {
        self.protocol.starting.get_conflicting_log_id(self.slots.get_link_index(neighbor)?)
    }

    /// Returns what this device replies to a poll of the disks.
    pub fn describe_disk(&self) -> DiskReport {
        self.protocol.starting.describe_disk(&self.protocol.runtime)
    }

    /// Asks the members of the manifest's first council for their disks' state, for up to a round's timeout.
    pub fn start_disk_poll(&mut self, now: Instant) {
        self.run_protocol(now, |agent| agent.protocol.starting.start_poll(&mut agent.protocol.runtime));
    }

    /// Returns the replies since [`Self::start_disk_poll`], and whether that poll has finished.
    pub fn get_council_disks(&self, now: Instant) -> (CouncilDisks, bool) {
        self.protocol.starting.get_council_disks(&self.protocol.runtime, now)
    }

    /// Stores and spreads the operator's start of the running manifest. Repeating it changes nothing.
    pub fn submit_start(&mut self, now: Instant, start: &Arc<SignedStart>) -> Result<(), SubmitStartError> {
        self.run_protocol(now, |agent| {
            agent.protocol.starting.submit_start(&mut agent.protocol.runtime, start)
        })
    }
}
