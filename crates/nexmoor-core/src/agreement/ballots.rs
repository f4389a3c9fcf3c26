//! Connects a [`Proposer`] to the transport: sends its ballots, and turns the council's replies into its events.

use alloc::sync::Arc;

use super::acceptor::{binds_wrong_cycle, verify_lock};
use super::late_members::build_lock_threshold;
use super::proposer::{Context, Event, Proposer};
use crate::crypto::Digest;
use crate::rpc::Topic;
use crate::runtime::Runtime;
use crate::transport::Forwarder;
use crate::wire::{Ballot, Certificate, Certified, Justification, RequestBody, Threshold};
use crate::{Instant, NodeId};

/// A candidate without a lock may be replaced after this many timeouts.
const CANDIDATE_TIMEOUT_COUNT: u32 = 3;
/// An absent member may be dead, or only in a late shard. It is asked after the members that are up to this many hops farther away.
const ABSENCE_PENALTY_HOPS: usize = 8;

/// Returns whether this device still asks for votes on the ballot `statement`. A member also refuses a delayed request of a
/// view that the proposer has left, and then states the proposer's own current view, which must not end that one.
pub(crate) fn is_current_ballot(runtime: &mut Runtime, statement: Digest) -> bool {
    runtime.rpc.get_call(Topic::Ballot).is_some_and(|call| call.get_id() == statement)
}

/// Returns whether `lock` would charge a state for a cycle that has ended.
fn is_lock_expired(runtime: &Runtime, lock: &Certificate<Ballot>) -> bool {
    let (environment, cycle) = (&runtime.environment, lock.content.proposal.get_binding_cycle());
    environment.mesh.get_manifest().workflow.has_state()
        && cycle.is_some_and(|cycle| cycle < environment.get_cycle_position().cycle)
}

fn count_timeouts(runtime: &mut Runtime) -> Option<u32> {
    runtime.rpc.get_call(Topic::Ballot).map(|call| call.get_timeout_count())
}

/// Returns whether the council will not prepare the candidate, or has not after several timeouts, so that a newer one
/// may follow.
pub(crate) fn is_candidate_stuck(runtime: &mut Runtime, proposer: &Proposer) -> bool {
    proposer.get_candidate().filter(|candidate| candidate.get_lock_view().is_none()).is_some_and(
        |candidate| {
            binds_wrong_cycle(runtime, candidate.get_proposal())
                || count_timeouts(runtime) > Some(CANDIDATE_TIMEOUT_COUNT)
        },
    )
}

pub(crate) fn handle_refusal(
    runtime: &Runtime,
    proposer: &mut Proposer,
    (member, view): (NodeId, u64),
    lock: Option<&Arc<Certificate<Ballot>>>,
) -> Option<()> {
    let candidate =
        proposer.get_candidate().filter(|_| runtime.get_configuration().council.contains(member))?;
    proposer.handle_event(Event::Refused { member, view });
    let lock = lock.filter(|lock| {
        Some(lock.content.view) > candidate.get_lock_view()
            && lock.content.proposal.round == candidate.get_proposal().round
            && verify_lock(runtime, lock)
    })?;
    if !(is_lock_expired(runtime, lock) && proposer.defer_lock(lock, Some(member))) {
        proposer.handle_event(Event::Proposed(Justification::Locked(lock.clone())));
    }
    Some(())
}

/// Returns the council's threshold with its members in the order in which this device asks them: by the hops of their routes
/// around the known failures. The excluded and the absent ones of the latest proposal come later, and so do the late
/// members, whose votes are only needed in place of others.
pub(crate) fn order_voters(runtime: &Runtime) -> Threshold {
    let (council, environment) = (&runtime.get_configuration().council, &runtime.environment);
    let Forwarder { router, detector, .. } = &runtime.transport.forwarder;
    let reachable = runtime.transport.list_reachable(environment, &council.members);
    let paths = router.find_paths(environment, &detector.links, &reachable, &[]);
    let header = runtime.endorsements.find_latest_proposal().and_then(|proposal| proposal.get_header());
    let mut threshold = build_lock_threshold(runtime);
    threshold.members.sort_by_cached_key(|member| {
        let rank = paths.iter().position(|path| path.last() == Some(member));
        let is_absent = header.is_some_and(|header| header.membership.absent.contains(*member));
        let penalty = if is_absent { ABSENCE_PENALTY_HOPS } else { 0 };
        let hop_count = rank.map_or(usize::MAX, |rank| paths[rank].len() + penalty);
        (router.is_suspect(*member), threshold.late_members.contains(member), hop_count, rank)
    });
    threshold
}

/// Returns the decision once the council has made it. [`Context`] describes `has_turn` and `view_time`.
pub(crate) fn poll_decision(
    runtime: &mut Runtime,
    proposer: &mut Proposer,
    has_turn: bool,
    view_time: Instant,
) -> Option<Certified<Ballot>> {
    let configuration = &runtime.get_configuration();
    let is_rival = runtime.select_leader(&configuration.list_proposers()) != Some(runtime.environment.node);
    loop {
        if let Some(Justification::Locked(lock)) = proposer.get_candidate()
            && is_lock_expired(runtime, &lock)
            && proposer.defer_lock(&lock, None)
        {
            runtime.environment.request_pass();
        }
        let context =
            Context { configuration, has_turn, view_time, is_rival, timeout_count: count_timeouts(runtime) };
        let (ballot, request) = proposer.poll_ballot(&mut runtime.environment, &context)?;
        let mut threshold = order_voters(runtime);
        // The signers of the lock have just answered, and hold the proposal.
        if let RequestBody::Commit(lock) = &request {
            let signers = lock.signatures.list_signers();
            threshold.members.sort_by_key(|member| !signers.contains(member));
        }
        let certified = runtime.poll_certificate(Topic::Ballot, threshold, &ballot, || request)?;
        if ballot.is_commit {
            return Some(certified);
        }
        proposer.handle_event(Event::Prepared(certified.to_certificate()));
    }
}

#[cfg(test)]
mod tests {
    use alloc::vec::Vec;

    use super::*;
    use crate::environment::Environment;
    use crate::storage::{Store, StoredState};

    #[test]
    fn a_neighbor_behind_a_failed_link_is_asked_last() {
        let mut runtime = Runtime::new(Environment::for_ring(7), Store::new(StoredState::default()));
        let list_voters =
            |runtime: &Runtime| Vec::from_iter(order_voters(runtime).members.iter().map(|node| node.0));
        assert!(list_voters(&runtime)[..3].contains(&1));
        let Runtime { environment, transport, .. } = &mut runtime;
        let index =
            environment.mesh.get_peers(NodeId(0)).iter().position(|peer| peer.node == NodeId(1)).unwrap();
        transport.forwarder.detector.links.advance_reports(environment, [1 << index, 0, 0]);
        assert_eq!(list_voters(&runtime), [0, 6, 5, 4, 3, 2, 1]);
    }

    #[test]
    fn a_detoured_voter_keeps_its_rank_among_the_distant_ones() {
        let mut runtime = Runtime::new(Environment::for_ring(16), Store::new(StoredState::default()));
        let Runtime { environment, transport, .. } = &mut runtime;
        let index =
            environment.mesh.get_peers(NodeId(0)).iter().position(|peer| peer.node == NodeId(1)).unwrap();
        transport.forwarder.detector.links.advance_reports(environment, [1 << index, 0, 0]);
        // Device 4 is 4 hops away by the plan and 12 now, and precedes device 8 in this order.
        let mut members = [0, 15, 4, 8].map(NodeId);
        transport.forwarder.detector.links.sort_detoured_last(&environment.mesh, &mut members);
        assert_eq!(members, [0, 15, 4, 8].map(NodeId));
    }
}
