//! Spreads the operator's start, admits this disk by it, and answers the poll that precedes it.
//!
//! A hello includes the hash of its sender's start, so a neighbor that has missed the flood gets the start once. Neighbors
//! of different logs exchange nothing else.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::RangeInclusive;

use crate::crypto::Digest;
use crate::founding::{
    CouncilDisks, DiskPoll, DiskReport, LogIdentity, Merge, SignedStart, SubmitStartError,
};
use crate::rpc::{OutboundRequest, Topic};
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{Message, RequestBody};
use crate::{AgentConfig, Instant, LogId, Round};

/// The boots whose nonces a disk keeps. The polls that follow a start can reach a further boot before that start does.
const MAX_NONCE_COUNT: usize = 4;

#[derive(Clone, Copy, Default)]
struct LinkState {
    is_connected: bool,
    /// The log of a neighbor whose start conflicts with this device's.
    conflicting_log_id: Option<LogId>,
}

pub(crate) struct Starting {
    /// The nonces that this boot has reported, and last the one for its next reply. That one is stored only when a poll asks
    /// for it, so no earlier copy of the disk holds it.
    nonces: RangeInclusive<u64>,
    /// By the index of the neighbor.
    links: Vec<LinkState>,
    poll: Option<DiskPoll>,
    /// The revision of the store that first had the nonce and the latest start.
    start_revision: u64,
}

fn build_start_message(runtime: &Runtime) -> Message {
    Message::Start(runtime.get_device_state().log_identity.get_start().cloned())
}

/// Sends the start to the neighbor at `index`, whose hello shows that it may hold another.
pub(super) fn offer_start(runtime: &mut Runtime, index: usize) {
    if runtime.get_device_state().log_identity.get_start().is_some() {
        runtime.environment.outbox.push_back((index, build_start_message(runtime)));
    }
}

impl Starting {
    pub fn new(config: &AgentConfig) -> Self {
        // The shift leaves room for counting up.
        let nonce = Digest::compute("start nonce", &config.seed).to_short() >> 1;
        Self {
            nonces: nonce..=nonce,
            links: alloc::vec![LinkState::default(); config.mesh.get_peers(config.node).len()],
            poll: None,
            start_revision: 0,
        }
    }

    /// The neighbor at `index` may have another disk now.
    pub fn handle_connection(&mut self, index: usize) {
        self.links[index] = LinkState { is_connected: true, conflicting_log_id: None };
    }

    pub fn get_conflicting_log_id(&self, index: usize) -> Option<LogId> {
        self.links[index].conflicting_log_id
    }

    /// Stores this boot's next nonce if a start can admit the disk by it, so that a restart before that start's arrival keeps it.
    fn store_nonce(&mut self, runtime: &mut Runtime) {
        let member = runtime.get_member_state();
        if member.get_complete_from().is_none() && !member.start_nonces.contains(&self.nonces) {
            let nonces = &mut runtime.store.modify_state().member.start_nonces;
            nonces.retain(|stored| stored.start() != self.nonces.start());
            nonces.drain(..nonces.len().saturating_sub(MAX_NONCE_COUNT - 1));
            nonces.push(self.nonces.clone());
            self.start_revision = runtime.store.request_durability();
        }
    }

    pub fn describe_disk(&self, runtime: &Runtime) -> DiskReport {
        let (mesh, device) = (&runtime.environment.mesh, runtime.get_device_state());
        let start = device.log_identity.get_start();
        DiskReport {
            nonce: runtime.get_member_state().get_complete_from().is_none().then_some(*self.nonces.end()),
            log_id: runtime.get_log_id(),
            has_start: start.is_some_and(|start| start.list.manifest_digest == mesh.get_digest()),
            has_decision: runtime.get_chain().get_latest_decision().is_some()
                || device.ancestry.confirmed_round >= mesh.get_base_round().max(Round(1)),
        }
    }

    /// Verifies `start`, and stores and floods it if it is new.
    fn merge_start(
        &mut self,
        runtime: &mut Runtime,
        start: &Arc<SignedStart>,
        sender_index: Option<usize>,
    ) -> Result<Merge, SubmitStartError> {
        let mesh = runtime.environment.mesh.clone();
        let (manifest, identity) = (mesh.get_manifest(), &runtime.get_device_state().log_identity);
        let merge =
            identity.compare_list(&start.list, LogId::from_earlier_release(manifest), manifest.version);
        if merge != Merge::Known
            && !start.verify(&manifest.get_recovery_key(), &*runtime.environment.verifier)
        {
            return Err(SubmitStartError::BadSignature);
        }
        if merge == Merge::Newer {
            let state = runtime.store.modify_state();
            state.device.log_identity = LogIdentity::Started(start.clone());
            if state.member.get_complete_from().is_none() {
                let ranges = state.member.start_nonces.iter().chain([&self.nonces]);
                let is_own = |nonce: &&u64| ranges.clone().any(|range| range.contains(nonce));
                let mut nonces = start.list.nonces.iter().filter(is_own);
                state.member.admitted_round =
                    nonces.find_map(|nonce| start.list.find_admitted_round(&mesh, *nonce));
            }
            self.start_revision = runtime.store.request_durability();
            runtime.environment.request_pass();
            for (index, link) in self.links.iter_mut().enumerate() {
                if link.is_connected && Some(index) != sender_index {
                    link.conflicting_log_id = None;
                    offer_start(runtime, index);
                }
            }
        }
        Ok(merge)
    }

    /// Takes `start` from the operator.
    pub fn submit_start(
        &mut self,
        runtime: &mut Runtime,
        start: &Arc<SignedStart>,
    ) -> Result<(), SubmitStartError> {
        let mesh = &runtime.environment.mesh;
        if !start.verify(&mesh.get_manifest().get_recovery_key(), &*runtime.environment.verifier) {
            return Err(SubmitStartError::BadSignature);
        }
        if start.list.manifest_digest != mesh.get_digest() {
            return Err(SubmitStartError::OtherManifest);
        }
        match (self.merge_start(runtime, start, None)?, runtime.get_log_id()) {
            (Merge::Conflict, Some(log_id)) => Err(SubmitStartError::Conflict(log_id)),
            _ => Ok(()),
        }
    }

    /// Handles the start of the neighbor at `index`, or with `None` its claim that an earlier release began its log.
    /// Returns whether an honest neighbor could have sent it.
    pub fn handle_start(
        &mut self,
        runtime: &mut Runtime,
        index: usize,
        start: Option<&Arc<SignedStart>>,
    ) -> bool {
        let conflicting_log_id = match start {
            Some(start) => match self.merge_start(runtime, start, Some(index)) {
                Ok(merge) => (merge == Merge::Conflict).then(|| start.list.compute_log_id()),
                Err(_) => return false,
            },
            None => Some(LogId::from_earlier_release(runtime.environment.mesh.get_manifest()))
                .filter(|log_id| runtime.get_log_id().is_some_and(|own_id| own_id != *log_id)),
        };
        let previous = core::mem::replace(&mut self.links[index].conflicting_log_id, conflicting_log_id);
        if previous.is_none() && conflicting_log_id.is_some() {
            runtime.environment.outbox.push_back((index, build_start_message(runtime)));
        }
        true
    }

    /// Returns `None` if the request is not part of a poll of the disks.
    pub fn handle_request(
        &mut self,
        runtime: &mut Runtime,
        header: &RequestHeader,
        body: &RequestBody,
    ) -> Option<Verdict> {
        match body {
            RequestBody::ReadDisk => {
                self.store_nonce(runtime);
                // The operator lists the nonce, and takes a member without one for admitted.
                if runtime.store.get_durable_revision() < self.start_revision {
                    runtime.store.request_durability();
                    return Some(Verdict::Deferred);
                }
                let reply = runtime
                    .sign_request(header.statement, RequestBody::DiskReport(self.describe_disk(runtime)));
                runtime.send_reply(header.author, &reply);
                self.nonces = *self.nonces.start()..=self.nonces.end() + 1;
            }
            RequestBody::DiskReport(report) => {
                self.poll
                    .iter_mut()
                    .for_each(|poll| poll.handle_report(header.author, header.statement, *report));
            }
            _ => return None,
        }
        Some(Verdict::Done)
    }

    /// Polls the first council for a round's timeout, in place of any earlier poll.
    pub fn start_poll(&mut self, runtime: &mut Runtime) {
        let environment = &mut runtime.environment;
        let (challenge, deadline) =
            (Digest(environment.generate_random()), environment.now + environment.timing.get_round_timeout());
        self.poll = Some(DiskPoll::new(
            challenge,
            [environment.now, deadline],
            &environment.mesh.get_first_configuration().council.members,
        ));
        environment.request_pass();
    }

    /// Returns the replies to the latest poll, and whether it has finished or has shown that a quorum can vote.
    pub fn get_council_disks(&self, runtime: &Runtime, now: Instant) -> (CouncilDisks, bool) {
        let mut disks = self.poll.as_ref().map(|poll| poll.disks.clone()).unwrap_or_default();
        let (node, council) =
            (runtime.environment.node, &runtime.environment.mesh.get_first_configuration().council);
        if !council.contains(node) {
            disks.reports.insert(node, self.describe_disk(runtime));
        }
        let is_finished =
            disks.has_voting_quorum(council) || self.poll.as_ref().is_none_or(|poll| poll.is_finished(now));
        (disks, is_finished)
    }

    pub fn advance_poll(&mut self, runtime: &mut Runtime) {
        let Some(poll) = self.poll.as_mut().filter(|poll| !poll.is_finished(runtime.environment.now)) else {
            return;
        };
        // Members to which all paths have failed get only a phase's timeout, if the others are a quorum with one to spare.
        let Runtime { environment, transport, .. } = &mut *runtime;
        let (timing, quorum) =
            (environment.timing, environment.mesh.get_first_configuration().council.quorum);
        if poll.disks.reports.len() > quorum.into()
            && poll.awaited_members.iter().all(|member| !transport.is_reachable(environment, *member))
            && environment.poll_deadline(Timer::StartPollTimeout, poll.start + timing.get_phase_timeout())
        {
            poll.deadline = environment.now;
            return;
        }
        runtime.environment.poll_deadline(Timer::StartPollTimeout, poll.deadline);
        for member in &poll.awaited_members {
            runtime.publish_request(
                Topic::ReadDisk(*member),
                poll.challenge,
                || RequestBody::ReadDisk,
                |item| OutboundRequest::new(Audience::Each, Vec::from([*member]), item),
            );
        }
    }
}
