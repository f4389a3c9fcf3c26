//! Limits the unproductive rounds that a root member endorses for one proposer.
//!
//! Each decision voids the batches for its round. A corrupt proposer that needs none could thus keep every other from
//! finishing a round, or keep every answer partial.

use alloc::collections::BTreeMap;

use crate::runtime::Runtime;
use crate::timer::Timer;
use crate::wire::Proposal;
use crate::{Instant, NodeId, Round};

/// The unproductive rounds that a proposer gets in a cycle without waiting.
const BURST_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct RoundLimiter {
    cycle: u64,
    /// For each proposer: the number of its unproductive rounds in `cycle`, the latest of them, and when it was endorsed.
    proposers: BTreeMap<NodeId, (u32, Round, Instant)>,
}

/// Returns whether `proposal` binds no cycle, and either delays a due one, has no result, or changes nothing.
fn is_unproductive(runtime: &Runtime, proposal: &Proposal, has_records: bool) -> bool {
    let previous = runtime.get_latest_proposal();
    let is_idle = !has_records
        && proposal.configuration.is_none()
        && proposal.operator_values == previous.operator_values;
    let is_due =
        runtime.environment.get_due_cycle().is_some_and(|cycle| !previous.used_cycles.contains(cycle));
    // Without any input, or while the log waits for the operator, no round can bind the cycle.
    let is_harmful = proposal.get_header().is_some_and(|header| {
        !header.membership.missing.is_empty()
            || (is_due && header.membership.contributor_count > 0 && !header.needs_operator())
    });
    let binds_cycle = proposal.get_binding_cycle() >= Some(runtime.environment.get_cycle_position().cycle);
    !binds_cycle && (is_idle || is_harmful)
}

impl RoundLimiter {
    /// Returns whether this member may endorse `proposal` for `proposer` now. The wait is two round timeouts, since a
    /// proposer can alternate between two sets of signers.
    pub fn poll_admission(
        &mut self,
        runtime: &mut Runtime,
        proposer: NodeId,
        proposal: &Proposal,
        has_records: bool,
    ) -> bool {
        if !is_unproductive(runtime, proposal, has_records) {
            return true;
        }
        let environment = &mut runtime.environment;
        if self.cycle != environment.get_cycle_position().cycle {
            *self = Self { cycle: environment.get_cycle_position().cycle, ..Self::default() };
        }
        let (count, round, time) = self.proposers.entry(proposer).or_default();
        if *round != proposal.round
            && (*count < BURST_COUNT
                || environment.poll_deadline(
                    Timer::UnproductiveRoundLimit,
                    *time + environment.timing.get_round_timeout() * 2,
                ))
        {
            (*count, *round, *time) = (*count + 1, proposal.round, environment.now);
        }
        *round == proposal.round
    }
}
