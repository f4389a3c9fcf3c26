//! Signs a fence for a succession that covers everything this device has carried over from earlier manifests.

use alloc::sync::Arc;

use serde::{Deserialize, Serialize};

use super::list_fences;
use crate::manifest::{Term, is_base_round};
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::wire::{RequestBody, Statement, Succession};
use crate::{Instant, NodeId};

/// What this device knows of earlier manifests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CarriedState {
    /// Its operator values are those of decisions, whose orders this device may not have received yet.
    pub succession: Succession,
    /// Whether this disk holds every lock that the device has taken since the latest decision that it knows.
    pub is_complete: bool,
    /// Whether an earlier council may have decided a round that none of its remaining members knows.
    pub has_unfenced_council: bool,
}

/// Returns the least succession for which this device signs.
pub(super) fn build_own_succession(runtime: &Runtime) -> Succession {
    let (carried, environment) = (&runtime.get_member_state().carried, &runtime.environment);
    let current_cycle = carried.has_unfenced_council.then(|| environment.get_cycle_position().cycle);
    let used_cycles = environment.mesh.get_manifest().list_cycles_before_epoch().add_cycle(current_cycle);
    Succession {
        used_cycles: used_cycles.merge_cycles(&carried.succession.used_cycles),
        operator_values: runtime.operator_values.clone(),
        ..carried.succession.clone()
    }
}

/// Before the first decision of a manifest every disk is new, so any member signs for a council that has made none.
fn can_sign(carried: &CarriedState, node: NodeId, term: &Term) -> bool {
    term.committee.contains(node) && (carried.is_complete || is_base_round(term.first_round))
}

pub(crate) struct SuccessionSigner {
    start_time: Instant,
}

impl SuccessionSigner {
    pub fn new(runtime: &Runtime) -> Self {
        Self { start_time: runtime.environment.now }
    }

    /// Returns whether `succession` has nothing beyond `own` with which a corrupt leader could block later rounds.
    fn is_plausible(&self, runtime: &mut Runtime, own: &Succession, succession: &Succession) -> bool {
        let environment = &mut runtime.environment;
        let (node, endorsers) = (environment.node, &environment.mesh.get_manifest().lineage.endorsers);
        // Only a council learns every decision, so other devices check only where there has been none.
        let is_responsible = match own.councils.is_empty() {
            true => endorsers.is_empty() || endorsers.contains(&node),
            false => own.councils.iter().any(|council| council.committee.contains(node)),
        };
        if !is_responsible {
            return true;
        }
        let future_cycles = succession.used_cycles.select_after(environment.get_cycle_position().cycle);
        // Few members know a configuration that was decided just before the switch, so unknown terms may be needed.
        own.used_cycles.covers(&future_cycles)
            && (own.terms.is_empty()
                || (&own.terms, &own.incomplete) == (&succession.terms, &succession.incomplete)
                || environment.poll_deadline(self.start_time + environment.timing.get_round_timeout()))
    }

    pub fn handle_succeed(
        &self,
        runtime: &mut Runtime,
        header: &RequestHeader,
        succession: &Succession,
    ) -> Verdict {
        let (mesh, node) = (runtime.environment.mesh.clone(), runtime.environment.node);
        if !runtime.is_awaiting_succession() {
            runtime.send_decisions(header.author);
            return Verdict::Done;
        }
        let own = build_own_succession(runtime);
        if !succession.covers(&own) {
            let reply = runtime.sign_request(header.statement, RequestBody::CarriedState(Arc::new(own)));
            runtime.send_reply(header.author, &reply);
            return Verdict::Done;
        }
        let (carried, values) = (&runtime.get_member_state().carried, &own.operator_values);
        let fences = list_fences(&mesh, &succession.build_proposal(&mesh), &succession.councils);
        let is_signer = fences.iter().any(|(term, fence)| {
            fence.get_digest(&mesh) == header.statement && can_sign(carried, node, term)
        });
        if !is_signer || !succession.is_well_formed(&mesh) {
            return Verdict::Done;
        }
        if succession.operator_values != *values
            || values.merge_values(&carried.succession.operator_values) != *values
            || !self.is_plausible(runtime, &own, succession)
        {
            return Verdict::Deferred;
        }
        runtime.send_durable_vote(header.author, header.statement);
        Verdict::Done
    }
}
