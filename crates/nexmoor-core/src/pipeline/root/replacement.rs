//! Finds working replacements for the committees of regions that cannot be read.
//!
//! A replacement is proposed only after all its members have answered a probe, since a term that never starts would
//! keep its successors from taking over the inputs of absent devices.

use alloc::vec::Vec;

use super::proposal::{MAX_FAILED_COUNT, build_reconfiguration};
use crate::Instant;
use crate::ZoneId;
use crate::ids::collect_unique_ids;
use crate::runtime::Runtime;
use crate::transport::{Audience, Publication, Topic};
use crate::wire::{NodeSet, Proposal, RequestBody, Statement};

#[derive(Default)]
pub(super) struct Replacement {
    failed: NodeSet,
    /// The lost regions, the proposal whose members are being probed, and the end of that probe.
    candidate: Option<(Vec<ZoneId>, Proposal, Instant)>,
}

impl Replacement {
    /// Returns a proposal and the request for its endorsement, once its committees for `lost` have answered.
    pub fn poll_proposal(
        &mut self,
        runtime: &mut Runtime,
        lost: &[ZoneId],
    ) -> Option<(Proposal, RequestBody)> {
        let (mesh, deadline) = (
            runtime.environment.mesh.clone(),
            runtime.environment.now + runtime.environment.timing.get_phase_timeout(),
        );
        self.candidate.take_if(|(regions, ..)| regions != lost);
        if self.candidate.is_none() {
            self.candidate =
                Some((lost.to_vec(), build_reconfiguration(runtime, lost, &self.failed)?, deadline));
        }
        let (_, proposal, deadline) = self.candidate.as_ref()?;
        let configuration = proposal.configuration.as_ref()?;
        let members = collect_unique_ids(
            lost.iter()
                .flat_map(|region| configuration.get_terms(&mesh, *region)[0].committee.members.clone()),
        );
        let slot = runtime.publish_request(
            Topic::Replacement,
            proposal.get_digest(&mesh),
            || RequestBody::Probe,
            |item| Publication::new(Audience::Each, members, item),
        );
        if slot.is_finished() {
            // A committee that answers is more often slow than abstaining.
            let delay = runtime.environment.timing.get_round_timeout() * 3 * self.failed.is_empty().into();
            (delay.is_zero() || runtime.environment.poll_deadline(*deadline + delay)).then_some(())?;
            return Some((
                proposal.clone(),
                RequestBody::Reconfigure { lost: lost.to_vec(), failed: self.failed.clone() },
            ));
        }
        let failed: NodeSet =
            self.failed.iter().chain(slot.get_pending_recipients().iter().copied()).collect();
        if failed != self.failed && runtime.environment.poll_deadline(*deadline) {
            self.failed = if failed.get_count() <= MAX_FAILED_COUNT { failed } else { NodeSet::default() };
            self.candidate = None;
            runtime.environment.request_pass();
        }
        None
    }
}
