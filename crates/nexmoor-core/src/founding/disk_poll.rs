//! Collects the state of the disks of the manifest's first council, for the operator.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::LogId;
use crate::crypto::Digest;
use crate::manifest::Committee;
use crate::{Instant, NodeId};

/// What one device knows of the running manifest's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    /// The nonce of this boot, if the disk may lack votes and no start has admitted it.
    pub nonce: Option<u64>,
    /// The log that the device belongs to.
    pub log_id: Option<LogId>,
    /// Whether the device holds a start of the running manifest.
    pub has_start: bool,
    /// Whether it knows of a decision under that manifest.
    pub has_decision: bool,
}

/// The replies to one poll of the council's disks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CouncilDisks {
    /// By device: the members that have replied, and the polling device.
    pub reports: BTreeMap<NodeId, DiskReport>,
}

impl CouncilDisks {
    /// Returns whether a quorum of `council` has reported a disk that may vote.
    pub fn has_voting_quorum(&self, council: &Committee) -> bool {
        let voters =
            self.reports.iter().filter(|(node, report)| council.contains(**node) && report.nonce.is_none());
        voters.count() >= council.quorum.into()
    }
}

/// A poll in progress, or the result of the latest one.
pub(crate) struct DiskPoll {
    /// Tells the replies from those to an earlier poll.
    pub challenge: Digest,
    pub start: Instant,
    pub deadline: Instant,
    /// The members that have not replied.
    pub awaited_members: Vec<NodeId>,
    pub disks: CouncilDisks,
}

impl DiskPoll {
    pub fn new(challenge: Digest, [start, deadline]: [Instant; 2], members: &[NodeId]) -> Self {
        Self { challenge, start, deadline, awaited_members: members.into(), disks: CouncilDisks::default() }
    }

    pub fn is_finished(&self, now: Instant) -> bool {
        self.awaited_members.is_empty() || self.deadline <= now
    }

    pub fn handle_report(&mut self, author: NodeId, challenge: Digest, report: DiskReport) {
        if challenge == self.challenge && self.awaited_members.contains(&author) {
            self.awaited_members.retain(|member| *member != author);
            self.disks.reports.insert(author, report);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_members_reply_to_the_current_challenge_counts() {
        let challenge = Digest([1; 20]);
        let mut poll = DiskPoll::new(challenge, [Instant(0), Instant(10)], &[NodeId(1)]);
        poll.handle_report(NodeId(2), challenge, DiskReport::default());
        poll.handle_report(NodeId(1), Digest::default(), DiskReport::default());
        assert!(
            poll.disks.reports.is_empty() && !poll.is_finished(Instant(9)) && poll.is_finished(Instant(10))
        );
        poll.handle_report(NodeId(1), challenge, DiskReport::default());
        assert!(poll.is_finished(Instant(0)) && poll.disks.reports.len() == 1);
    }
}
