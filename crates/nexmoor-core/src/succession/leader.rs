//! Finds a succession that every committee signs, and has the first council decide it. No safety property rests on it.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::list_fences;
use super::signer::build_own_succession;
use crate::agreement::Proposer;
use crate::crypto::Digest;
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::transport::{Audience, Topic};
use crate::wire::{Item, Justification, RequestBody, Statement, Succession, Threshold};
use crate::{Instant, NodeId};

/// A draft that adopted another member's state is dropped after this many timeouts, as that member may be corrupt.
const MAX_TIMEOUT_COUNT: u32 = 4;

pub(crate) struct SuccessionLeader {
    pub proposer: Proposer,
    start_time: Instant,
    /// The union of the states that this leader has adopted, or `None` to propose its own.
    adopted: Option<Succession>,
    adoption_count: u32,
    /// The statements of the outstanding requests.
    statements: Vec<Digest>,
    /// The state of each member that has refused one of those.
    refusals: BTreeMap<NodeId, Arc<Succession>>,
}

impl SuccessionLeader {
    pub fn new(runtime: &Runtime) -> Self {
        Self {
            proposer: Proposer::default(),
            start_time: runtime.environment.now,
            adopted: None,
            adoption_count: 0,
            statements: Vec::new(),
            refusals: BTreeMap::new(),
        }
    }

    pub fn handle_carried_state(
        &mut self,
        runtime: &Runtime,
        header: &RequestHeader,
        succession: &Arc<Succession>,
    ) -> Verdict {
        if self.statements.contains(&header.statement) && succession.is_well_formed(&runtime.environment.mesh)
        {
            self.refusals.insert(header.author, succession.clone());
        }
        Verdict::Done
    }

    /// Adopts one of `states` at random. A stale member may name committees that no longer answer, so the union starts
    /// anew at growing intervals.
    fn adopt_state(&mut self, runtime: &mut Runtime, states: &[Arc<Succession>]) {
        let state = &states[usize::from(runtime.environment.generate_random::<1>()[0]) % states.len()];
        self.adoption_count = self.adoption_count.wrapping_add(1);
        self.adopted.take_if(|_| self.adoption_count.is_power_of_two());
        self.adopted.get_or_insert_default().merge_succession(state);
        self.refusals.clear();
        runtime.environment.request_pass();
    }

    fn poll_justification(&mut self, runtime: &mut Runtime) -> Option<Justification> {
        let (mesh, operator_values) = (runtime.environment.mesh.clone(), runtime.operator_values.clone());
        let draft = self.adopted.clone().unwrap_or_else(|| build_own_succession(runtime));
        let draft = Arc::new(Succession { operator_values, ..draft });
        let proposal = draft.build_proposal(&mesh);
        let fences = list_fences(&mesh, &proposal, &draft.councils);
        self.statements = fences.iter().map(|(_, fence)| fence.get_digest(&mesh)).collect();
        let mut signatures = Vec::new();
        for (term, fence) in &fences {
            let (topic, committee) = (Topic::Fence(fence.signing_term), &term.committee);
            let build_request = || (RequestBody::Succeed(draft.clone()), Vec::new());
            if let Some(certified) =
                runtime.poll_certificate(topic, Threshold::for_quorum(committee), fence, build_request)
            {
                signatures.push(certified.to_certificate().signatures.clone());
                continue;
            }
            let timeout_count = runtime.transport.get_slot(topic)?.get_timeout_count();
            let states: Vec<_> =
                committee.members.iter().filter_map(|member| self.refusals.get(member).cloned()).collect();
            if states.len() > committee.get_spare_count() || (timeout_count > 0 && !states.is_empty()) {
                self.adopt_state(runtime, &states);
                return None;
            }
            if self.adopted.take_if(|_| timeout_count > MAX_TIMEOUT_COUNT).is_some() {
                runtime.environment.request_pass();
            }
        }
        (signatures.len() == fences.len()).then(|| Justification::Succession {
            proposal: Arc::new(proposal),
            councils: draft.councils.clone(),
            signatures,
        })
    }

    /// The first reachable proposer leads, and the others take turns beside it.
    pub fn advance_succession(&mut self, runtime: &mut Runtime) {
        let configuration = runtime.get_configuration();
        let proposers = configuration.list_proposers();
        let Some(rank) = runtime.find_rank(&proposers) else { return };
        let interval = runtime.environment.timing.get_round_timeout() * 2;
        let turn =
            runtime.environment.poll_interval_count(self.start_time, interval) % proposers.len() as u32;
        if ![0, turn].contains(&rank) {
            return;
        }
        let is_usable = |candidate: &Justification| {
            candidate.get_lock_view().is_some()
                || candidate.get_proposal().operator_values == runtime.operator_values
        };
        if !self.proposer.get_candidate().is_some_and(is_usable)
            && let Some(justification) = self.poll_justification(runtime)
        {
            self.proposer.set_candidate(justification);
        }
        if let Some(decision) = self.proposer.poll_decision(runtime, true) {
            let recipients = [&configuration.council.members[..], &proposers].concat();
            runtime.send_item(Audience::Committee, &recipients, &Item::Decision(decision.to_certificate()));
        }
    }
}
