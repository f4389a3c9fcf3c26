//! Decides when a region asks for a round before the scheduled one.
//!
//! Unread inputs start a round only once they have stopped arriving, since it would otherwise be outdated at once. A
//! waiting client starts one without delay, within its device's budget.

use alloc::collections::BTreeMap;

use crate::pipeline::Computations;
use crate::replication::Entry;
use crate::runtime::Runtime;
use crate::wire::Nonce;
use crate::{Instant, NodeId, Round, ZoneId};

pub(super) struct Demand {
    region: ZoneId,
    /// The round that a device has asked for, and the nonce of a waiting client.
    request: Option<(Round, Option<Nonce>)>,
    /// The cycle, and for each device the rounds that it has asked for in it and the latest of them.
    budgets: (u64, BTreeMap<NodeId, (u16, Round)>),
    /// The latest round against which the unread flag was set, and whether that round's table was held.
    compared: (Round, bool),
    /// A mesh that starts after the input window has no scheduled round in that cycle.
    has_seen_window: bool,
}

impl Demand {
    pub fn new(runtime: &Runtime, region: ZoneId) -> Self {
        let round = runtime.get_chain().get_latest_proposal(&runtime.environment.mesh).basis_round;
        Self {
            region,
            request: None,
            budgets: Default::default(),
            compared: (round, false),
            has_seen_window: false,
        }
    }

    /// Asks for the next round on behalf of `node`, if its budget allows.
    pub fn request_round(&mut self, runtime: &Runtime, node: NodeId, nonce: Option<Nonce>) {
        let (round, cycle) = (runtime.get_next_round(), runtime.environment.get_cycle_position().cycle);
        if self.budgets.0 != cycle {
            self.budgets = (cycle, BTreeMap::new());
        }
        let (count, last_round) = self.budgets.1.entry(node).or_default();
        *count = count.saturating_add((core::mem::replace(last_round, round) != round).into());
        if *count <= runtime.environment.mesh.get_policy().rounds_per_device {
            let earlier =
                self.request.filter(|(requested, _)| *requested == round).and_then(|(_, nonce)| nonce);
            self.request = Some((round, earlier.or(nonce)));
        }
    }

    pub fn handle_entry(&mut self, runtime: &Runtime, node: NodeId, entry: &Entry) {
        if let Some(presence) =
            entry.get_presence().filter(|presence| presence.round >= runtime.get_next_round())
            && (presence.requested_nonce.is_some() || presence.is_abstaining)
        {
            self.request_round(runtime, node, presence.requested_nonce);
        }
    }

    /// Sets the unread flag after a decision. A replica that missed the read leaves the matter to the others.
    fn compare_inputs(&mut self, runtime: &mut Runtime, computations: &mut Computations) {
        let (mesh, member) = (&runtime.environment.mesh, runtime.get_member_state());
        let latest = computations.find_latest(runtime).map(|computation| &*computation);
        let state = latest.and_then(|computation| computation.regions.get(&self.region));
        let compared = (runtime.get_chain().get_latest_proposal(mesh).basis_round, state.is_some());
        if core::mem::replace(&mut self.compared, compared) == compared {
            return;
        }
        let is_unread = state.is_some_and(|state| {
            mesh.get_zone_nodes(self.region).iter().any(|node| {
                state.table.get_entry(*node).get_input() != member.table.get_entry(*node).get_input()
            })
        });
        if is_unread != member.unread_regions.contains(&self.region) {
            let regions = &mut runtime.store.modify_state().member.unread_regions;
            let _ = if is_unread { regions.insert(self.region) } else { regions.remove(&self.region) };
        }
    }

    /// Returns the nonce for the next round, if the region needs that round. `rank` is this device's among the
    /// reachable replicas: each waits for those before it.
    pub fn poll_demand(
        &mut self,
        runtime: &mut Runtime,
        computations: &mut Computations,
        last_input: Instant,
        rank: u32,
    ) -> Option<Option<Nonce>> {
        self.compare_inputs(runtime, computations);
        self.request.take_if(|(round, _)| *round != runtime.get_next_round());
        let (timing, policy) = (runtime.environment.timing, runtime.environment.mesh.get_policy());
        let quiet_time = policy.min_round_interval
            + timing.get_batch_interval() * 2
            + timing.get_phase_timeout() * rank * rank;
        // The scheduled round, or one that is being decided, may read the input anyway.
        let (now, since_window) = (
            runtime.environment.now,
            runtime.environment.get_cycle_position().elapsed.saturating_sub(policy.input_window),
        );
        let used_cycles = &runtime.get_chain().get_latest_proposal(&runtime.environment.mesh).used_cycles;
        let is_scheduled = self.has_seen_window
            && runtime.environment.get_due_cycle().is_some_and(|cycle| !used_cycles.contains(cycle));
        self.has_seen_window |= runtime.environment.get_due_cycle().is_none();
        let proposed = computations
            .0
            .iter()
            .filter(|computation| computation.decision.is_none())
            .map(|computation| computation.arrival + timing.get_phase_timeout());
        let earliest = proposed
            .chain(is_scheduled.then(|| now + timing.get_round_timeout().saturating_sub(since_window)))
            .fold(last_input + quiet_time, Instant::max);
        let is_late_input_due = runtime.get_member_state().unread_regions.contains(&self.region)
            && runtime.environment.get_due_cycle().is_some()
            && runtime.environment.poll_deadline(earliest);
        self.request.map(|(_, nonce)| nonce).or(is_late_input_due.then_some(None))
    }
}
