//! The proposals that a member has been sent, from which it restores abridged items.

use alloc::collections::VecDeque;
use alloc::sync::Arc;

use crate::Mesh;
use crate::wire::{Certificate, Endorsement, Statement};

const MAX_EARLIER_COUNT: usize = 3;

/// The latest verified endorsements, newest first, each with the prefix of its proposal's digest.
#[derive(Default)]
pub(crate) struct Endorsements(VecDeque<([u8; 8], Arc<Certificate<Endorsement>>)>);

impl Endorsements {
    pub fn find_endorsement(&self, prefix: [u8; 8]) -> Option<&Arc<Certificate<Endorsement>>> {
        Some(&self.0.iter().find(|(other, _)| *other == prefix)?.1)
    }

    pub fn insert_endorsement(&mut self, mesh: &Mesh, endorsement: &Arc<Certificate<Endorsement>>) {
        let prefix = endorsement.content.proposal.get_digest(mesh).to_prefix();
        self.0.retain(|(other, held)| {
            *other != prefix && held.content.proposal.round >= endorsement.content.proposal.round
        });
        self.0.truncate(MAX_EARLIER_COUNT);
        self.0.push_front((prefix, endorsement.clone()));
    }
}
