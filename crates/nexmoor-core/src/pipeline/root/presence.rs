//! Verifies that a `quorum` of the devices is still connected before a round without a full poll states new results.
//!
//! Idle links are tested once in a cycle, so no device notices a partition between two full polls. A full poll would double the
//! time of the round. The proposer therefore probes a random sample of the present devices, and asks for a full poll only if too
//! few answer. See `journal/decisions/presence-sample.md`.

use alloc::vec::Vec;

use super::proposal::has_quorum;
use crate::NodeId;
use crate::environment::Environment;
use crate::rpc::ProbeTarget;
use crate::runtime::Runtime;
use crate::transport::Audience;
use crate::wire::{Proposal, RoundHeader};

/// The devices in a sample, which are twice as many unless a tenth of these may stay silent. A sample of all present devices is exact.
const SAMPLE_SIZE: usize = 40;
/// The highest probability with which a side passes the check although it lacks one device of the `quorum`.
const MAX_ERROR_PROBABILITY: f64 = 1e-2;
/// The check fails after this many timeouts of the probe.
const PROBE_TIMEOUT_COUNT: u32 = 2;

struct Sample {
    serial: u64,
    /// The sampled devices without the unreachable ones.
    nodes: Vec<NodeId>,
    required_count: usize,
}

/// Returns how many of `sample_size` devices, drawn from `present_count`, must answer to show that `quorum_count` of those are
/// connected. The result exceeds `sample_size` if no number of answers shows that.
fn compute_required_count(present_count: usize, quorum_count: usize, sample_size: usize) -> usize {
    // The hypergeometric distribution of the answers if `quorum_count - 1` devices are connected.
    let mut probabilities = Vec::from([1.0]);
    for drawn_count in 0..sample_size {
        probabilities.push(0.0);
        for answer_count in (0..=drawn_count).rev() {
            let connected_count = quorum_count.saturating_sub(1 + answer_count);
            let moved =
                probabilities[answer_count] * connected_count as f64 / (present_count - drawn_count) as f64;
            probabilities[answer_count] -= moved;
            probabilities[answer_count + 1] += moved;
        }
    }
    let is_sufficient = |count: &usize| probabilities[*count..].iter().sum::<f64>() <= MAX_ERROR_PROBABILITY;
    (0..=sample_size).find(is_sufficient).unwrap_or(sample_size + 1)
}

fn select_sample_size(present_count: usize, quorum_count: usize) -> usize {
    let size = present_count.min(SAMPLE_SIZE);
    let has_margin = compute_required_count(present_count, quorum_count, size) + size / 10 <= size;
    if has_margin { size } else { present_count.min(2 * SAMPLE_SIZE) }
}

/// Returns the number of devices that count toward the `quorum` of a full poll without an answer.
fn count_exempt_devices(header: &RoundHeader) -> usize {
    header.membership.suspended.get_count() + header.membership.excluded.get_count()
}

impl Sample {
    fn draw_devices(runtime: &mut Runtime, header: &RoundHeader) -> Self {
        let Runtime { environment, transport, .. } = runtime;
        let (mesh, node_count) = (environment.mesh.clone(), environment.mesh.get_node_count());
        let mut nodes = Vec::from_iter(mesh.get_nodes().filter(|node| header.membership.is_present(*node)));
        let quorum_count = (count_exempt_devices(header)..node_count)
            .filter(|count| !has_quorum(&mesh, node_count - count))
            .count();
        let sample_size = select_sample_size(nodes.len(), quorum_count);
        let required_count = compute_required_count(nodes.len(), quorum_count, sample_size);
        for index in 0..sample_size {
            let offset = u32::from_le_bytes(environment.generate_random()) as usize % (nodes.len() - index);
            nodes.swap(index, index + offset);
        }
        nodes.truncate(sample_size);
        nodes.retain(|node| transport.is_reachable(environment, *node));
        Self { serial: environment.now.0, nodes, required_count }
    }
}

#[derive(Default)]
pub(super) struct PresenceCheck {
    /// The Unix second at which a full poll or a sample has last shown the `quorum`.
    verified_s: u64,
    sample: Option<Sample>,
    /// Whether a sample has failed since the latest full poll.
    needs_full_poll: bool,
}

/// Returns for how many seconds a full poll or a sample stays valid. The round for the late readings of a cycle needs no sample.
fn get_validity_s(environment: &Environment) -> u64 {
    environment.mesh.get_policy().deadline.max(environment.timing.get_round_timeout()).as_secs()
}

impl PresenceCheck {
    pub fn handle_decision(&mut self, decided: &Proposal) {
        self.sample = None;
        if let Some(header) = decided.get_header().filter(|_| decided.full_poll_round == decided.round) {
            (self.verified_s, self.needs_full_poll) = (header.inputs_fixed_s, false);
        }
    }

    pub fn needs_full_poll(&self) -> bool {
        self.needs_full_poll
    }

    /// Returns whether the presence in `proposal` is recent enough for its endorsement. The round's own records do not show
    /// that, since a leader may have held them since before a cut.
    pub fn poll_quorum(&mut self, runtime: &mut Runtime, proposal: &Proposal) -> bool {
        let time_s = runtime.environment.get_mesh_time().as_secs();
        let is_recent = |other_s: u64| time_s.abs_diff(other_s) <= get_validity_s(&runtime.environment);
        let Some(header) = proposal.get_header().filter(|header| header.has_result()) else { return true };
        let needs_check = proposal.has_new_snapshot()
            && proposal.full_poll_round != proposal.round
            && !is_recent(self.verified_s);
        if !needs_check {
            return true;
        }
        let sample = self.sample.get_or_insert_with(|| Sample::draw_devices(runtime, header));
        let is_pending = sample.nodes.len() >= sample.required_count && {
            let list_nodes = || sample.nodes.clone();
            let call = runtime.publish_probe(ProbeTarget::Sample, sample.serial, Audience::Each, list_nodes);
            if sample.nodes.len() - call.get_pending_recipients().len() >= sample.required_count {
                (self.verified_s, self.sample) = (time_s, None);
                return true;
            }
            call.get_timeout_count() < PROBE_TIMEOUT_COUNT
        };
        // A full poll without a quorum stalls, and would hold up the scheduled one, which replaces this round.
        let environment = &mut runtime.environment;
        let has_time =
            environment.now + environment.timing.get_round_timeout() < environment.get_latest_round_start();
        if !is_pending && has_time && !core::mem::replace(&mut self.needs_full_poll, true) {
            environment.request_pass();
        }
        // A returning link may have brought back the devices that a failed sample has left out.
        if !is_pending && !has_time && sample.serial < runtime.transport.get_recovery_time().0 {
            self.sample = None;
            environment.request_pass();
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_complete_sample_requires_the_quorum_and_a_thin_margin_a_full_poll() {
        let counts = [(7, 5, 7), (40, 27, 40), (1000, 667, 40), (700, 667, 40), (100, 100, 40)].map(
            |(present_count, quorum_count, size)| compute_required_count(present_count, quorum_count, size),
        );
        assert_eq!(counts, [5, 27, 34, 41, 41]);
        assert_eq!(
            [(1000, 667), (800, 667), (60, 54)]
                .map(|(count, quorum_count)| select_sample_size(count, quorum_count)),
            [40, 80, 60]
        );
    }
}
