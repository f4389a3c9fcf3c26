//! Merges the council's votes on their way back along the tree on which their ballot has come.
//!
//! The members answer at the same moment, and their frames collide at the proposer. With merging, each link of the tree
//! carries one vote. Nothing is verified here: a vote that spoils a sum costs what a withheld one costs, since the members
//! answer a repeated ballot singly.
//!
//! Invariant: no vote on a repeated request is held back. Any device can forge a ballot for any statement, and would
//! otherwise divert every vote on it to itself.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::environment::Environment;
use crate::time::Duration;
use crate::timer::Timer;
use crate::topology::{Route, decode_trail};
use crate::wire::{Abridged, AbridgedContent, Envelope, Item, RequestBody, Vote};
use crate::{Instant, NodeId};

/// Covers a member's checks, its write and its signature.
const SIGNING_TIME: Duration = Duration::from_millis(300);
/// A corrupt device would have to send this many requests between a repetition and its vote.
const MAX_REPEATED_COUNT: usize = 64;

struct Ballot {
    statement: Digest,
    /// The way back to the proposer.
    path: Vec<NodeId>,
    /// The recipients from this device on whose votes have not arrived.
    awaited: Vec<NodeId>,
    sum: Option<Vote>,
    deadline: Instant,
}

#[derive(Default)]
pub(crate) struct VoteMerger {
    /// The ballot that this device has last relayed or received, while it holds back votes on it.
    ballot: Option<Ballot>,
    /// The [`Vote::statement`] of each of the latest repeated requests, newest first.
    repeated: VecDeque<[u8; 3]>,
}

impl VoteMerger {
    /// Starts to wait for the votes of the recipients on `route`, if `envelope` holds the first copy of a ballot.
    pub fn handle_request(
        &mut self,
        environment: &Environment,
        envelope: &Envelope,
        route: &Route,
    ) -> Option<()> {
        let (Item::Request(signed)
        | Item::Abridged(Abridged { content: AbridgedContent::Request(signed), .. })) = &envelope.item
        else {
            return None;
        };
        if envelope.is_repetition {
            let prefix = signed.content.statement.to_prefix();
            self.repeated.retain(|other| *other != prefix);
            self.repeated.truncate(MAX_REPEATED_COUNT - 1);
            self.repeated.push_front(prefix);
            return None;
        }
        (matches!(signed.content.body, RequestBody::Prepare { .. } | RequestBody::Commit(_))
            && environment.mesh.get_manifest().has_aggregation_keys()
            && self.ballot.as_ref().is_none_or(|ballot| ballot.sum.is_none()))
        .then_some(())?;
        let path = decode_trail(&environment.mesh, environment.node, &envelope.trail);
        let path = path.filter(|path| path.last() == Some(&signed.content.author))?;
        let awaited = route
            .list_targets()
            .into_iter()
            .chain(route.is_root_target().then_some(environment.node))
            .collect();
        // A device waits longer than those behind it.
        let timing = environment.timing;
        let wait = SIGNING_TIME
            + timing.get_vote_delay()
            + timing.add_contention(timing.get_hop_time(2 * route.get_height() + 2));
        self.ballot = Some(Ballot {
            statement: signed.content.statement,
            path,
            awaited,
            sum: None,
            deadline: environment.now + wait,
        });
        Some(())
    }

    /// Returns whether it has taken `vote`, which is then not sent on.
    pub fn absorb_vote(&mut self, environment: &mut Environment, vote: &Vote) -> bool {
        let signers = vote.signatures.list_signers();
        let Some(ballot) = self.ballot.as_mut().filter(|ballot| {
            vote.is_for_statement(ballot.statement)
                && !self.repeated.contains(&vote.statement)
                && signers.iter().all(|signer| ballot.awaited.contains(signer))
        }) else {
            return false;
        };
        let Some(sum) = ballot.sum.as_ref().map_or(Some(vote.clone()), |sum| sum.merge(vote)) else {
            return false;
        };
        ballot.sum = Some(sum);
        ballot.awaited.retain(|node| !signers.contains(node));
        environment.request_pass();
        true
    }

    /// Returns the sum with its route, once it is complete or overdue.
    pub fn poll_sum(&mut self, environment: &mut Environment) -> Option<(Route, Vote)> {
        let Ballot { sum, path, .. } = self.ballot.take_if(|ballot| {
            ballot.sum.is_some()
                && (ballot.awaited.is_empty() || environment.poll_deadline(Timer::VoteMerge, ballot.deadline))
        })?;
        let mut route = Route::new(environment.node);
        route.add_path(&environment.mesh, &path)?;
        Some((route, sum?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Request, Signatures};

    fn create_vote(statement: Digest, signer: u32) -> Vote {
        Vote::new(
            statement,
            Signatures {
                individual: [(NodeId(signer), Environment::for_ring(7).sign_digest(statement))].into(),
                aggregate: None,
            },
        )
    }

    /// Returns device 0 after it has relayed a ballot of device 6 to the devices 1 and 2.
    fn create_merger() -> (VoteMerger, Environment) {
        let (path, awaited) = ([0, 6].map(NodeId).into(), [1, 2].map(NodeId).into());
        let ballot = Ballot { statement: Digest::default(), path, awaited, sum: None, deadline: Instant(10) };
        (VoteMerger { ballot: Some(ballot), repeated: VecDeque::new() }, Environment::for_ring(7))
    }

    #[test]
    fn the_votes_behind_a_relay_leave_as_one_and_all_others_pass() {
        let ((mut merger, mut environment), statement) = (create_merger(), Digest::default());
        let votes = [(statement, 2), (statement, 2), (statement, 3), (Digest::compute("other", &()), 1)];
        let are_absorbed = votes
            .map(|(statement, signer)| merger.absorb_vote(&mut environment, &create_vote(statement, signer)));
        assert_eq!(are_absorbed, [true, false, false, false]);
        assert!(merger.poll_sum(&mut environment).is_none());
        assert!(merger.absorb_vote(&mut environment, &create_vote(statement, 1)));
        let (route, sum) = merger.poll_sum(&mut environment).unwrap();
        assert_eq!(
            (route.list_targets(), sum.signatures.list_signers()),
            ([NodeId(6)].into(), [1, 2].map(NodeId).into())
        );
    }

    #[test]
    fn a_silent_member_delays_the_others_only_until_the_deadline() {
        let (mut merger, mut environment) = create_merger();
        merger.absorb_vote(&mut environment, &create_vote(Digest::default(), 1));
        environment.now = Instant(10);
        assert_eq!(merger.poll_sum(&mut environment).unwrap().1.signatures.list_signers(), [NodeId(1)]);
        assert!(!merger.absorb_vote(&mut environment, &create_vote(Digest::default(), 2)));
    }

    /// A request of over 4,000 bytes reaches a relay only as fragments.
    #[test]
    #[should_panic(expected = "the vote is diverted")]
    fn known_issue_a_ballot_diverts_the_votes_on_a_repeated_request_in_fragments() {
        let (mut merger, mut environment) = create_merger();
        let request =
            Request { author: environment.node, statement: Digest::default(), body: RequestBody::Probe };
        let bytes = crate::crypto::encode_value(&Item::Request(environment.sign_value(request).into()));
        let fragment = crate::wire::Fragment { id: [0; 4], index: 0, count: 2, is_critical: true, bytes };
        let envelope =
            Envelope { is_repetition: true, ..Envelope::new(Vec::new(), Item::Fragment(fragment)) };
        merger.handle_request(&environment, &envelope, &Route::new(environment.node));
        assert!(
            !merger.absorb_vote(&mut environment, &create_vote(Digest::default(), 1)),
            "the vote is diverted"
        );
    }

    #[test]
    fn a_ballot_that_follows_a_repeated_request_diverts_no_vote_on_its_statement() {
        for (repeated_statement, expected) in
            [(Digest::default(), false), (Digest::compute("other", &()), true)]
        {
            let ((mut merger, mut environment), body) = (create_merger(), RequestBody::Probe);
            let ballot = merger.ballot.take();
            let request = Request { author: environment.node, statement: repeated_statement, body };
            let item = Item::Request(environment.sign_value(request).into());
            let envelope = Envelope { is_repetition: true, ..Envelope::new(Vec::new(), item) };
            merger.handle_request(&environment, &envelope, &Route::new(environment.node));
            merger.ballot = ballot;
            assert_eq!(merger.absorb_vote(&mut environment, &create_vote(Digest::default(), 1)), expected);
        }
    }
}
