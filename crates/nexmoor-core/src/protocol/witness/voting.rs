//! The exchange of votes among the witnesses of a site.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::protocol::environment::Environment;
use crate::protocol::sites::{get_active_site, get_targets};
use crate::timing::get_next_attempt;
use crate::wire::{Aggregate, Certified, Destination, Detail, Item, Vote};
use crate::{Instant, Mesh, NodeId, ZoneId};

const MAX_VOTES_PER_SIGNER: usize = 64;
/// A site that a flood of this attempt cannot join is left to the senders, who turn to another site.
const LAST_FLOOD_ATTEMPT: u8 = 4;

/// From this attempt on, a site that has certified nothing may be split, so the parent's is asked to reduce the zone too.
const FIRST_HANDOFF_ATTEMPT: u8 = 2;

/// Verified votes of other witnesses, newest first. A vote may arrive before its sweep is known.
#[derive(Default)]
pub(super) struct Votes(BTreeMap<NodeId, Vec<Arc<Vote>>>);

impl Votes {
    pub fn insert_vote(&mut self, vote: &Arc<Vote>) {
        let votes = self.0.entry(vote.signer).or_default();
        votes.retain(|held| (held.header, held.content) != (vote.header, vote.content));
        votes.truncate(MAX_VOTES_PER_SIGNER - 1);
        votes.insert(0, vote.clone());
    }

    fn find_matching_vote(&self, signer: NodeId, own: &Vote) -> Option<&Vote> {
        self.0
            .get(&signer)?
            .iter()
            .map(|vote| &**vote)
            .find(|vote| vote.header == own.header && vote.content == own.content)
    }

    pub fn remove_votes(&mut self, is_obsolete: impl Fn(&Vote) -> bool) {
        self.0.values_mut().for_each(|votes| votes.retain(|vote| !is_obsolete(vote)));
        self.0.retain(|_, votes| !votes.is_empty());
    }
}

/// An aggregate that this witness has computed and signed, and that has no certificate yet.
pub(super) struct Ballot {
    pub aggregate: Aggregate,
    pub details: Vec<(ZoneId, Detail)>,
    vote: Arc<Vote>,
    pub attempt: u8,
    pub due: Instant,
}

impl Ballot {
    pub fn new(environment: &Environment, aggregate: Aggregate, details: Vec<(ZoneId, Detail)>) -> Self {
        let Environment { mesh, signing_key, node, now, .. } = environment;
        let vote =
            Arc::new(Vote::sign(mesh, signing_key, *node, aggregate.header, aggregate.get_content_digest()));
        Self { aggregate, details, vote, attempt: 0, due: *now }
    }

    pub fn get_order(&self) -> (u64, Digest) {
        (self.aggregate.rank, self.vote.content)
    }

    /// Sends the vote to the other witnesses at each destination, and `inputs` to those that voted otherwise.
    pub fn send_vote(
        &mut self,
        environment: &mut Environment,
        destinations: &[Destination],
        inputs: &[Item],
        votes: &Votes,
        has_site_certified: bool,
    ) {
        let parent = environment.mesh.get_parent(self.aggregate.header.zone);
        let handoff = parent
            .filter(|_| self.attempt >= FIRST_HANDOFF_ATTEMPT && !has_site_certified)
            .map(|parent| get_active_site(environment, parent))
            .filter(|site| !destinations.contains(site));
        for destination in destinations.iter().chain(&handoff) {
            let mut targets = get_targets(environment, destination.site, self.attempt);
            targets.retain(|target| *target != environment.node);
            let route = if self.attempt <= LAST_FLOOD_ATTEMPT && handoff != Some(*destination) {
                Environment::route_or_flood_item
            } else {
                Environment::route_item
            };
            route(environment, &targets, Some(*destination), &Item::Vote(self.vote.clone()), self.attempt);
            targets.retain(|target| votes.find_matching_vote(*target, &self.vote).is_none());
            for input in inputs {
                route(environment, &targets, None, input, self.attempt);
            }
        }
        self.due = environment.now + environment.timing.get_retry_interval(0, self.attempt);
        self.attempt = get_next_attempt(self.attempt);
        environment.is_due(self.due);
    }

    pub fn assemble_certificate(&self, mesh: &Mesh, votes: &Votes) -> Option<Certified> {
        let own = &*self.vote;
        let signers = votes.0.keys().filter(|signer| **signer != own.signer);
        let others = signers.filter_map(|signer| votes.find_matching_vote(*signer, own));
        Certified::from_votes(mesh, &self.aggregate, &[own].into_iter().chain(others).collect::<Vec<_>>())
    }
}
