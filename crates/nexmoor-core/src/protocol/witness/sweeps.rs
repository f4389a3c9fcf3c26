//! Advances a witness's slots in each running sweep: computes the aggregate, votes, and assembles the certificate.
//!
//! A slot has at most one ballot, which only an aggregate that no certified one outranks replaces.

use alloc::vec::Vec;

use super::census::CensusInputs;
use super::reduction::{Reduced, get_computed_subtree};
use super::voting::Ballot;
use super::{Evidence, Outcome, RoundView, Slot, SweepView, Unready, Witness};
use crate::protocol::details::Details;
use crate::protocol::environment::Environment;
use crate::protocol::obsolescence::covers_census;
use crate::protocol::pipeline::{Pipeline, Sweep};
use crate::wire::{Certified, Header, Item};
use crate::{Instant, Mesh, ZoneId};

/// Hop times that a commit may take to arrive after its host's timeout.
const COMMIT_MARGIN_HOPS: u32 = 20;

impl Witness {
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
