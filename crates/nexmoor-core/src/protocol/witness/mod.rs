//! What a witness holds in one round: its zones, the evidence, the votes and the certified aggregates.
//!
//! A witness votes only for what it computed from signed records and certified children. It reduces the zones
//! whose site it belongs to, and any other zone whose inputs are addressed to one of its sites.

mod cell_results;
mod census;
mod evidence;
mod hold_off;
mod reduction;
mod sweeps;
mod voting;

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use self::cell_results::ResultBallots;
pub(crate) use self::evidence::Evidence;
use self::hold_off::CensusClock;
pub(crate) use self::reduction::{SweepView, Unready};
use self::voting::{Ballot, Votes};
use super::absence::Absence;
use super::details::Details;
use super::environment::Environment;
use super::pipeline::Pipeline;
use crate::crypto::Digest;
use crate::wire::{Certified, Commit, Destination, Detail, Header, Item, Record, Signed, Vote};
use crate::{Instant, Mesh, NodeId, Round, ZoneId};

/// An aggregate that this witness computed and saw certified, with the details that it computed for it.
type Outcome = (Certified, Vec<(ZoneId, Detail)>);

/// One zone in one sweep.
#[derive(Default)]
struct Slot {
    certified: Option<Certified>,
    /// This witness's own aggregate, until it is certified or a better one is.
    ballot: Option<Ballot>,
    /// The content of the last aggregate that this witness both computed and saw certified.
    reported: Option<Digest>,
    /// When to look at the inputs again. Zero after they change.
    due: Instant,
    /// When this witness first worked on the slot.
    opened: Option<Instant>,
    clock: CensusClock,
}

/// The rest of the round, as a witness reads it.
pub(crate) struct RoundView<'a> {
    pub round: Round,
    pub entered: Instant,
    pub pipeline: &'a Pipeline,
    pub details: &'a mut Details,
    pub absence: &'a Absence,
}

#[derive(Default)]
pub(crate) struct Witness {
    pub evidence: Evidence,
    /// The zones to reduce, each with the sites whose witnesses reduce it together with this one.
    assignments: BTreeMap<ZoneId, Vec<Destination>>,
    slots: BTreeMap<(Digest, ZoneId), Slot>,
    votes: Votes,
    result_ballots: ResultBallots,
}

impl Witness {
    pub fn new(mesh: &Mesh, node: NodeId) -> Self {
        let zones = (0..).map(ZoneId).zip(&mesh.get_manifest().zones);
        let planned = zones.filter(|(_, zone)| zone.site.contains(&node));
        Self {
            assignments: planned.map(|(id, _)| (id, Vec::from([Destination::from_zone(id)]))).collect(),
            ..Self::default()
        }
    }

    /// Takes on `zone` and its ancestors up to `destination`. Returns false if this device is not a witness there.
    pub fn accept_assignment(
        &mut self,
        environment: &Environment,
        zone: ZoneId,
        destination: Destination,
    ) -> bool {
        if !environment.mesh.get_witnesses(destination.site).contains(&environment.node) {
            return false;
        }
        for ancestor in environment.mesh.get_path_to_root(zone) {
            let destinations = self.assignments.entry(ancestor).or_default();
            if !destinations.iter().any(|held| held.site == destination.site) {
                destinations.push(destination);
            }
            if ancestor == destination.site && !destination.is_root_substitute {
                break;
            }
        }
        true
    }

    /// Returns the zones that this device reduces.
    pub fn get_zones(&self) -> impl Iterator<Item = ZoneId> {
        self.assignments.keys().copied()
    }

    /// Makes the witness look at the inputs of the zones that `is_affected` selects again.
    pub fn invalidate_zones(&mut self, is_affected: impl Fn(ZoneId) -> bool) {
        self.slots
            .iter_mut()
            .filter(|((_, zone), _)| is_affected(*zone))
            .for_each(|(_, slot)| slot.due = Instant(0));
    }

    pub fn insert_record(&mut self, environment: &Environment, signed: &Arc<Signed<Record>>) {
        let mesh = &environment.mesh;
        if self.evidence.insert_record(environment, signed) {
            let nodes = signed
                .content
                .accused
                .iter()
                .chain([&signed.content.node])
                .filter(|node| mesh.has_node(**node));
            self.invalidate_zones(|zone| nodes.clone().any(|node| mesh.get_cell(*node) == zone));
        }
    }

    pub fn insert_commit(&mut self, signed: &Arc<Signed<Commit>>) {
        if self.evidence.insert_commit(signed) {
            self.invalidate_zones(|zone| zone == signed.content.zone);
        }
    }

    pub fn get_certified(&self, query: Digest, zone: ZoneId) -> Option<&Certified> {
        self.slots.get(&(query, zone))?.certified.as_ref()
    }

    /// Stores `certified` unless its slot holds an equal or better aggregate.
    pub fn insert_certified(&mut self, mesh: &Mesh, certified: &Certified) {
        let Header { query, zone, .. } = certified.header;
        let slot = self.slots.entry((query, zone)).or_default();
        if slot.certified.as_ref().is_some_and(|held| held.get_order() >= certified.get_order()) {
            return;
        }
        slot.certified = Some(certified.clone());
        slot.ballot.take_if(|ballot| ballot.get_order() < certified.get_order());
        self.votes
            .remove_votes(|vote| vote.header == certified.header && vote.content == certified.get_content());
        // A census also holds rosters, which the sweeps of any zone above it read.
        self.invalidate_zones(|other| mesh.is_subzone(zone, other));
    }

    /// Stores a verified vote. A repeated vote shows that its signer lacks the certificate, so it gets that.
    pub fn insert_vote(&mut self, environment: &mut Environment, vote: &Arc<Vote>, attempt: u8) {
        let certified = self.get_certified(vote.header.query, vote.header.zone);
        if let Some(certified) = certified.filter(|_| attempt > 0) {
            let item = Item::Aggregate(certified.get_signed().clone());
            environment.route_or_flood_item(&[vote.signer], None, &item, attempt);
        }
        if certified.is_none_or(|certified| certified.get_content() != vote.content) {
            self.votes.insert_vote(vote);
        }
    }

    /// Forgets the sweep of `root`, and returns the details that this witness had computed for that very root.
    /// Those of its other uncertified ballots go to `details`, as the root may name them.
    pub fn close_sweep(&mut self, root: &Certified, details: &mut Details) -> Vec<(ZoneId, Detail)> {
        let query = root.header.query;
        let ballot = self.slots.remove(&(query, ZoneId::ROOT)).and_then(|slot| slot.ballot);
        let slots = self.slots.extract_if(.., |(slot_query, _), _| *slot_query == query);
        slots
            .filter_map(|(_, slot)| slot.ballot)
            .for_each(|ballot| details.insert_uncertified(ballot.details));
        self.votes.remove_votes(|vote| vote.header.query == query);
        self.evidence.remove_commits(query);
        ballot
            .filter(|ballot| ballot.get_order() == root.get_order())
            .map_or_else(Vec::new, |ballot| ballot.details)
    }
}
