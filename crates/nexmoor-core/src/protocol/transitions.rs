//! Decides when a device may leave its round, and when it needs another before the schedule starts one.
//!
//! One device can ask for rounds but cannot end a round that makes progress. Devices that disagree about leaving
//! stall both rounds, so each condition is relaxed once a neighbor has left.

use super::Protocol;
use super::neighbors::select_neighbors;
use super::round::Seal;
use crate::Instant;
use crate::ids::collect_unique_nodes;
use crate::time::Duration;
use crate::wire::find_independent_pair;

/// Hop times for which a finished round stays current, so that weak devices get their neighbors' confirmations.
const LINGER_HOPS: u32 = 12;
/// The stall timeout doubles with at most this many unfinished rounds.
const MAX_DOUBLING_COUNT: u32 = 2;
/// A restored round delays the start of the absence timeout by at most the timeout divided by this.
const RERUN_DIVISOR: u32 = 10;

impl Protocol {
    /// Returns whether a neighbor has entered the next round.
    fn is_superseded(&self) -> bool {
        let next = self.current.round.get_next();
        // A restarted neighbor that may not sign has no record to show.
        self.neighbors.iter().any(|neighbor| neighbor.has_entered(next) || neighbor.hello_round == next)
    }

    /// Returns the stall timeout, which doubles with each unfinished round.
    fn get_stall_timeout(&self) -> Duration {
        let previous_census = self.previous_census.as_ref().and_then(|root| root.get_census());
        // Rounds that failed in their census are no reason to give the stages more time.
        let is_past_failure = self.current.pipeline.get_accepted_basis().is_some()
            && !previous_census.is_some_and(|census| census.is_accepted);
        let failure_count = if is_past_failure { 0 } else { self.unfinished_count };
        let timeout = self.environment.timing.get_stall_timeout();
        if self.is_superseded() {
            // It starts lower and later but has the same cap, so that a corrupt neighbor cannot starve slow rounds.
            timeout / 2 * (1 << failure_count.saturating_sub(1).min(MAX_DOUBLING_COUNT + 1))
        } else {
            timeout * (1 << failure_count.min(MAX_DOUBLING_COUNT))
        }
    }

    /// Returns whether the round has gone without a new root or a neighbor joining it for its timeout.
    fn is_stalled(&mut self) -> bool {
        let timing = &self.environment.timing;
        let plans = self.current.pipeline.get_sweeps().filter_map(|sweep| sweep.query.iteration.as_ref());
        let iteration_time =
            plans.map(|plan| timing.get_timeout(plan.timeout_hops)).max().unwrap_or(Duration::ZERO);
        let joins = self.neighbors.iter().map(|neighbor| neighbor.joined);
        let join_times = joins.filter(|(round, _)| *round == self.current.round).map(|(_, time)| time);
        let deadline = join_times.fold(self.current.progressed, Instant::max)
            + iteration_time
            + self.get_stall_timeout();
        !self.current.is_finished() && self.environment.is_due(deadline)
    }

    /// Returns the age at which the current round may be left although it makes progress.
    fn get_max_round_age(&self) -> Duration {
        let (timing, period) = (&self.environment.timing, self.environment.mesh.get_policy().period);
        let is_incomplete =
            self.current.pipeline.basis.as_ref().is_some_and(|basis| !basis.census.is_accepted);
        // A round that this boot has signed no record for is older than this device can tell, and may be waiting for it.
        let has_joined_late = !self.has_record_of_this_boot();
        // Restarted devices that ran ahead of an accepted round would be missed as its relays and witnesses.
        let is_needed_by_neighbor = self.current.pipeline.get_accepted_basis().is_some()
            && self.neighbors.iter().any(|neighbor| !neighbor.is_catching_up);
        // Such a round is not worth holding back a neighbor's, which would then miss this device.
        let holds_back_neighbor = (is_incomplete || has_joined_late) && self.is_superseded();
        if holds_back_neighbor || (has_joined_late && !is_needed_by_neighbor) {
            Duration::ZERO
        } else if is_incomplete {
            let doubling_count = self.unfinished_count.min(MAX_DOUBLING_COUNT);
            // Senders act on a census, so rounds that each ended at their first one would never reach a quorum.
            let reaction_time = timing.get_retry_interval(0, 0) * 2 * doubling_count;
            (timing.get_sweep_time() * (2 + doubling_count) / 2)
                .max(self.current.progressed - self.current.entered + reaction_time)
        } else {
            // A stage that outlasts the cycle must not hold back the next one.
            period.saturating_sub(Duration::from_secs(1)).max(timing.get_stall_timeout() * 4)
        }
    }

    pub(super) fn may_leave_round(&mut self) -> bool {
        let (round, entered) = (self.current.round, self.current.entered);
        if round == self.environment.mesh.get_base_round() {
            return true;
        }
        let earliest = entered + self.environment.mesh.get_policy().min_round_interval;
        let latest = entered + self.get_max_round_age();
        let linger_end = self.current.progressed + self.environment.timing.get_hop_time(LINGER_HOPS);
        self.has_proof_before(round.get_next())
            && self.environment.is_due(earliest)
            && ((self.current.is_finished() && self.environment.is_due(linger_end))
                || self.environment.is_due(latest)
                || self.is_stalled())
    }

    /// Returns whether an honest device has entered the next round, which may need this device for a certificate.
    /// Two devices with a common neighbor cannot both be corrupt.
    pub(super) fn is_left_behind(&self) -> bool {
        let next = self.current.round.get_next();
        let neighbors = select_neighbors(&self.neighbors, |neighbor| neighbor.has_entered(next));
        let signers = self.next.iter().flat_map(|state| state.witness.evidence.list_signers());
        let entered = collect_unique_nodes(neighbors.into_iter().chain(signers));
        // A device that this round went on without loses nothing by following any neighbor.
        let is_absent = self
            .current
            .pipeline
            .get_accepted_basis()
            .is_some_and(|basis| basis.census.missing.contains(self.environment.node));
        find_independent_pair(&self.environment.mesh, &entered).is_some()
            || (is_absent && !entered.is_empty())
    }

    pub(super) fn needs_early_round(&mut self) -> bool {
        if matches!(self.current.seal, Seal::Requested | Seal::Writing)
            || !self.environment.is_due(self.handover.first_request_time)
        {
            return false;
        }
        let is_needed = self.needs_new_record() || self.needs_rerun() || self.needs_retry();
        self.is_fresh_round_pending() || (is_needed && !self.schedule.is_in_input_window(&self.environment))
    }

    /// Returns whether the current round cannot count this device's latest submissions.
    fn needs_new_record(&mut self) -> bool {
        let (node, basis) = (self.environment.node, self.current.pipeline.basis.as_ref());
        let has_round = self.current.round > self.environment.mesh.get_base_round();
        let is_unsealed = if has_round && matches!(self.current.seal, Seal::Forbidden) {
            !self.record_search.is_running()
        } else {
            self.has_unsealed_submission()
        };
        let is_replaced = basis.is_some_and(|basis| basis.census.replaced.contains(node));
        let is_uncounted = basis
            .is_some_and(|basis| basis.census.is_accepted && !basis.census.excluded.contains(node))
            && self.current.get_counted_record(node).is_none();
        // A better census may still count the record.
        let retry_time = self.current.progressed + self.environment.timing.get_stall_timeout();
        is_unsealed || is_replaced || (is_uncounted && self.environment.is_due(retry_time))
    }

    /// Returns whether this device signed the incomplete census of a restored round, which no longer improves. That
    /// round may have settled with the devices that are now missing, so only a new one starts their absence timeout.
    fn needs_rerun(&mut self) -> bool {
        let Some(absence_timeout) = self.environment.mesh.get_policy().absence_timeout else { return false };
        let has_signed = self.current.pipeline.basis.as_ref().is_some_and(|basis| {
            !basis.census.is_accepted
                && basis.has_quorum()
                && basis.root.get_signed().witnesses.get_signers().contains(&self.environment.node)
        });
        let delay = (self.environment.timing.get_sweep_time() * 2).min(absence_timeout / RERUN_DIVISOR);
        has_signed && self.is_round_restored() && self.environment.is_due(self.current.progressed + delay)
    }

    /// Returns whether the round has stalled in a way that a new one may resolve.
    fn needs_retry(&mut self) -> bool {
        let (node, basis) = (self.environment.node, self.current.pipeline.basis.as_ref());
        let is_waiting_for_others =
            basis.is_some_and(|basis| !basis.census.is_accepted && !basis.census.missing.contains(node));
        // Behind a corrupt relay no root arrives, but requests get out, and each costs the whole mesh a round.
        let hears_only_garbage =
            self.neighbors.iter().all(|neighbor| neighbor.caught_round == Some(self.current.round));
        let is_cut_off = basis.is_none()
            && (hears_only_garbage || self.previous_census.is_none() && self.unfinished_count > 0);
        // Without any census the root is out of reach, and a new round would only restart the deliveries' escalation.
        let escalation_end = self.current.entered + self.environment.timing.get_stall_timeout() * 2;
        self.current.round > self.environment.mesh.get_base_round()
            && !is_waiting_for_others
            && !is_cut_off
            && (basis.is_some() || self.environment.is_due(escalation_end))
            && self.is_stalled()
    }
}
