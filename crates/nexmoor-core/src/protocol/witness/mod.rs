//! A device's work as a witness in one round: compute aggregates, vote, and assemble certificates.
//!
//! A witness votes only for what it computed from signed records and certified children. It reduces the zones
//! whose site it belongs to, and any other zone whose inputs are addressed to one of its sites.

mod cell_results;
mod census;
mod evidence;
mod hold_off;
mod reduction;

mod voting;

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use self::cell_results::ResultBallots;
use self::census::CensusInputs;
pub(crate) use self::evidence::Evidence;
use self::hold_off::CensusClock;
use self::reduction::{Reduced, get_computed_subtree};
pub(crate) use self::reduction::{SweepView, Unready};
use self::voting::{Ballot, Votes};
use super::absence::Absence;
use super::details::Details;
use super::environment::Environment;
use super::obsolescence::covers_census;
use super::pipeline::{Pipeline, Sweep};
use crate::crypto::Digest;
use crate::wire::{Certified, Commit, Destination, Detail, Header, Item, Record, Signed, Vote};
use crate::{Instant, Mesh, NodeId, Round, ZoneId};

/// Hop times that a commit may take to arrive after its host's timeout.
const COMMIT_MARGIN_HOPS: u32 = 20;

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
        self.invalidate_zones(|other| mesh.get_path_to_root(zone).any(|ancestor| ancestor == other));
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

    /// Votes where inputs allow it, and returns the aggregates that this witness has newly certified.
    pub fn advance_zones(&mut self, environment: &mut Environment, view: &mut RoundView<'_>) -> Vec<Outcome> {
        let mut results = Vec::new();
        let zones: Vec<ZoneId> = self.assignments.keys().rev().copied().collect();
        let pipeline = view.pipeline;
        for sweep in [None].into_iter().chain(pipeline.get_sweeps().map(Some)) {
            let query = sweep.map_or(pipeline.census_query, |sweep| sweep.id);
            for zone in &zones {
                let header = Header { round: view.round, query, zone: *zone };
                let mut slot = self.slots.remove(&(query, *zone)).unwrap_or_default();
                if environment.is_due(slot.due) {
                    let reduced = match sweep {
                        None => self.compute_census(environment, view, header, &mut slot),
                        Some(sweep) => self.compute_reduction(environment, view, header, sweep, &mut slot),
                    };
                    slot.replace_ballot(environment, reduced);
                    environment.is_due(slot.due);
                }
                let result = self.advance_ballot(environment, view, sweep, &mut slot);
                self.slots.insert((query, *zone), slot);
                if let Some((certified, details)) = result {
                    self.insert_certified(&environment.mesh, &certified);
                    results.push((certified, details));
                }
            }
        }
        results
    }

    fn get_children(&self, mesh: &Mesh, header: Header) -> Vec<Option<&Certified>> {
        mesh.get_zone(header.zone)
            .children
            .iter()
            .map(|child| self.get_certified(header.query, *child))
            .collect()
    }

    fn compute_census(
        &self,
        environment: &Environment,
        view: &RoundView<'_>,
        header: Header,
        slot: &mut Slot,
    ) -> Option<Reduced> {
        let (mesh, no_evidence) = (&environment.mesh, Evidence::default());
        let inputs = match self.get_children(mesh, header) {
            children if children.is_empty() => CensusInputs::from_evidence(mesh, &self.evidence, header.zone),
            children => CensusInputs::Zone(children),
        };
        let decision = slot.clock.decide_vote(environment, view, &self.evidence, header.zone, &inputs);
        slot.due = decision.next_due;
        let inputs = if decision.is_empty {
            CensusInputs::from_evidence(mesh, &no_evidence, header.zone)
        } else {
            inputs
        };
        decision
            .is_ready
            .then(|| (inputs.compute_aggregate(environment, header, decision.is_accepted), Vec::new()))
    }

    fn compute_reduction(
        &self,
        environment: &Environment,
        view: &mut RoundView<'_>,
        header: Header,
        sweep: &Sweep,
        slot: &mut Slot,
    ) -> Option<Reduced> {
        slot.due = Instant::NEVER;
        let timeout_hops = sweep.query.iteration.as_ref().map_or(0, |plan| plan.timeout_hops);
        let opened = *slot.opened.get_or_insert(environment.now);
        // The zones beneath a region take part only if the region's own witnesses turn out to lack a roster. Those
        // beneath the unit of an iteration never do, as they lack its commit.
        if get_computed_subtree(&environment.mesh, sweep, header.zone).is_some_and(|top| top != header.zone) {
            let takeover = opened + environment.timing.get_region_timeout();
            slot.due = if sweep.query.iteration.is_some() { Instant::NEVER } else { takeover };
            if environment.now < slot.due {
                return None;
            }
            slot.due = Instant::NEVER;
        }
        let commit_deadline = opened
            + environment.timing.get_timeout(timeout_hops)
            + environment.timing.get_timeout(COMMIT_MARGIN_HOPS);
        let sweep_view = self.get_sweep_view(environment, view.pipeline, view.details, sweep)?;
        let children = self.get_children(&environment.mesh, header);
        match sweep_view.reduce_zone(header, &children, environment.now >= commit_deadline) {
            Ok(reduced) => return Some(reduced),
            Err(Unready::Commit) => slot.due = commit_deadline,
            Err(Unready::Detail(missing)) => view.details.request_detail(environment, missing),
            Err(Unready::Input) => {}
        }
        None
    }

    pub fn get_sweep_view<'a>(
        &'a self,
        environment: &'a Environment,
        pipeline: &'a Pipeline,
        details: &'a Details,
        sweep: &'a Sweep,
    ) -> Option<SweepView<'a>> {
        let basis = pipeline.get_accepted_basis()?;
        Some(SweepView { environment, pipeline, details, witness: self, basis, sweep })
    }

    /// Assembles the certificate if the votes allow it. Otherwise sends the vote when due, and repeats it with
    /// its inputs, so that peer witnesses that lost or never received one reach the same aggregate.
    fn advance_ballot(
        &self,
        environment: &mut Environment,
        view: &RoundView<'_>,
        sweep: Option<&Sweep>,
        slot: &mut Slot,
    ) -> Option<Outcome> {
        let (mesh, ballot) = (environment.mesh.clone(), slot.ballot.as_mut()?);
        let header = ballot.aggregate.header;
        // A peer witness was faster. This one may still be needed to pass the detail on.
        if let Some(certified) =
            slot.certified.clone().filter(|certified| certified.get_order() == ballot.get_order())
        {
            slot.reported = Some(certified.get_content());
            return Some((certified, slot.ballot.take()?.details));
        }
        if environment.is_due(ballot.due) {
            let root =
                view.pipeline.basis.as_ref().map(|basis| &basis.census).zip(ballot.aggregate.get_census());
            let covering = root.filter(|(root, part)| {
                header.zone != ZoneId::ROOT && covers_census(&mesh, root, header.zone, part)
            });
            if ballot.attempt > 0 && covering.is_some() {
                ballot.due = environment.now + environment.timing.get_sweep_time();
                environment.is_due(ballot.due);
            } else {
                let inputs = if ballot.attempt > 0 {
                    self.collect_inputs(environment, view, sweep, header)
                } else {
                    Vec::new()
                };
                let destinations = &self.assignments[&header.zone];
                ballot.send_vote(environment, destinations, &inputs, &self.votes, slot.certified.is_some());
            }
        }
        let certified = ballot.assemble_certificate(&mesh, &self.votes)?;
        slot.reported = Some(certified.get_content());
        Some((certified, slot.ballot.take()?.details))
    }

    fn collect_inputs(
        &self,
        environment: &Environment,
        view: &RoundView<'_>,
        sweep: Option<&Sweep>,
        header: Header,
    ) -> Vec<Item> {
        let mut items = self.evidence.get_cell_records(&environment.mesh, header.zone);
        let children = self.get_children(&environment.mesh, header);
        let sweep_view =
            sweep.and_then(|sweep| self.get_sweep_view(environment, view.pipeline, view.details, sweep));
        if let Some(sweep_view) = sweep_view {
            items.extend(
                sweep_view
                    .get_unit_commits(header.zone)
                    .into_iter()
                    .flatten()
                    .flatten()
                    .cloned()
                    .map(Item::Commit),
            );
        }
        let census_header = Header { query: view.pipeline.census_query, ..header };
        let has_rosters = sweep.is_some_and(|sweep| {
            get_computed_subtree(&environment.mesh, sweep, header.zone) == Some(header.zone)
        });
        let rosters =
            if has_rosters { self.get_children(&environment.mesh, census_header) } else { Vec::new() };
        items.extend(
            children
                .iter()
                .chain(&rosters)
                .flatten()
                .map(|child| Item::Aggregate(child.get_signed().clone())),
        );
        items
    }
}

impl Slot {
    fn replace_ballot(&mut self, environment: &Environment, reduced: Option<Reduced>) {
        let Some((aggregate, details)) = reduced else { return };
        let order = (aggregate.rank, aggregate.get_content_digest());
        let is_known = self.ballot.as_ref().is_some_and(|ballot| ballot.get_order() == order)
            || self.reported == Some(order.1)
            || self.certified.as_ref().is_some_and(|certified| certified.get_order() > order);
        if !is_known {
            self.ballot = Some(Ballot::new(environment, aggregate, details));
        }
    }
}
