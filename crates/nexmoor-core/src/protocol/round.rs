//! Everything that a device holds for one round, and the handling of the items addressed to it.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::absence::Absence;
use super::delivery::{Deliveries, acknowledge_item};
use super::details::{Audience, Details, publish_details, relay_details};
use super::environment::Environment;
use super::escalation::Attempt;
use super::hosting::{HostView, Hosting, WarmStarts};
use super::pipeline::{Obstacle, Pipeline, StageState};
use super::sites::{get_active_site, get_targets};
use super::store::Store;
use super::witness::{RoundView, Witness};
use crate::ids::collect_unique_nodes;
use crate::stage::{Estimate, StageError};
use crate::wire::{
    Certified, Destination, Detail, DetailReference, Item, Record, Signed, SignedDetail, StartRequest,
};
use crate::{Instant, NodeId, Round, ZoneId};

/// The state of this device's own record.
pub(crate) enum Seal {
    /// An earlier boot may have signed a record that has not been found, so this one must not.
    Forbidden,
    /// The record will be signed with the next write.
    Requested,
    Writing,
    Published(Arc<Signed<Record>>),
}

pub(crate) struct RoundState {
    pub round: Round,
    pub entered: Instant,
    /// When the round was entered or last got a new root.
    pub progressed: Instant,
    pub is_scheduled: bool,
    /// A request for this round, to send to neighbors that have not entered it.
    pub start_request: Option<Signed<StartRequest>>,
    pub seal: Seal,
    pub pipeline: Pipeline,
    pub details: Details,
    pub witness: Witness,
    /// The devices whose records this witness has refused for an outdated input.
    pub refused: BTreeSet<NodeId>,
    pub deliveries: Deliveries,
    pub hosting: Hosting,
    /// This device's value of each finished stage. `None` while a detail is missing.
    pub estimates: Vec<Option<Result<Estimate, StageError>>>,
    /// Increases whenever `estimates` or the roots change.
    pub revision: u64,
    are_estimates_stale: bool,
}

impl RoundState {
    pub fn new(environment: &Environment, round: Round) -> Self {
        Self {
            round,
            entered: environment.now,
            progressed: environment.now,
            is_scheduled: false,
            start_request: None,
            seal: Seal::Forbidden,
            pipeline: Pipeline::new(round),
            details: Details::default(),
            witness: Witness::new(&environment.mesh, environment.node),
            refused: BTreeSet::new(),
            deliveries: Deliveries::new(environment, 0),
            hosting: Hosting::default(),
            estimates: Vec::new(),
            revision: 0,
            are_estimates_stale: false,
        }
    }

    pub fn get_record(&self) -> Option<&Arc<Signed<Record>>> {
        if let Seal::Published(record) = &self.seal { Some(record) } else { None }
    }

    /// Returns this device's record if the census provably counts that very record.
    pub fn get_counted_record(&self, node: NodeId) -> Option<&Record> {
        let (record, basis) = (&self.get_record()?.content, self.pipeline.basis.as_ref()?);
        (!basis.is_inactive(node)
            && !basis.census.replaced.contains(node)
            && record.get_rejoin_nonce() == basis.census.get_rejoin_nonce(node))
        .then_some(record)
    }

    /// Returns whether every stage has ended and this device has all that its own answers need.
    pub fn is_finished(&self) -> bool {
        let lacks_detail = |(state, estimate): (&StageState, &Option<_>)| {
            matches!(state, StageState::Done { .. }) && estimate.is_none()
        };
        self.pipeline.get_accepted_basis().is_some()
            && self.pipeline.get_sweeps().next().is_none()
            && !self.pipeline.stages.iter().zip(&self.estimates).any(lacks_detail)
    }

    /// Sends this device's record to its cell's witnesses, and to those of the neighbors that it accuses.
    pub fn publish_record(&mut self, environment: &mut Environment, record: Arc<Signed<Record>>) {
        let (cell, item) = (environment.mesh.get_cell(environment.node), Item::Record(record.clone()));
        for accused in &record.content.accused {
            let accused_cell = environment.mesh.get_cell(*accused);
            if accused_cell != cell {
                send_evidence(environment, accused_cell, &item);
            }
        }
        self.deliveries.start_delivery(self.pipeline.census_query, cell, item);
        (self.seal, self.are_estimates_stale) = (Seal::Published(record), true);
    }

    /// Stores a root, and returns whether it is new and the best of its sweep.
    pub fn insert_root(&mut self, environment: &mut Environment, root: &Certified) -> bool {
        if !self.pipeline.insert_root(environment, root) {
            return false;
        }
        if let Some(basis) = self.pipeline.basis.as_ref().filter(|_| root.get_census().is_some()) {
            self.deliveries.handle_census(environment, basis);
            self.witness.insert_certified(&environment.mesh, root);
        } else {
            // The witness that assembled the root may be corrupt, and keep its details to itself.
            let details = self.witness.close_sweep(root, &mut self.details);
            self.publish_details(environment, root, details, Audience::from_root(root));
        }
        self.witness.invalidate_zones(|zone| zone == ZoneId::ROOT);
        (self.progressed, self.are_estimates_stale) = (environment.now, true);
        true
    }

    /// Handles a verified item that was routed to this device.
    pub fn handle_item(
        &mut self,
        environment: &mut Environment,
        item: &Item,
        destination: Option<Destination>,
        attempt: u8,
    ) {
        let query = match item {
            Item::Record(_) => self.pipeline.census_query,
            Item::Commit(commit) => commit.content.query,
            Item::Aggregate(signed) => signed.aggregate.header.query,
            Item::Vote(vote) => vote.header.query,
            Item::Value(value) => return self.hosting.insert_value(environment.now, &value.content, true),
            Item::Fetch(_) | Item::ParameterOffer(_) | Item::Probe(_) | Item::Pubsub(_) => return,
            Item::Acknowledgment(signed) => {
                return self.deliveries.handle_acknowledgment(environment, &self.pipeline, &signed.content);
            }
            Item::Detail(signed) => {
                let zone = destination.map(|destination| destination.site);
                if let Some(zone) = zone.filter(|site| environment.mesh.has_zone(*site)) {
                    relay_details(environment, signed, zone);
                }
                return self.insert_details(environment, signed);
            }
        };
        if query != self.pipeline.census_query && self.pipeline.get_root(query).is_some() {
            return;
        }
        match item {
            Item::Record(record) => self.witness.insert_record(environment, record),
            Item::Commit(commit) => self.witness.insert_commit(commit),
            Item::Vote(vote) => self.witness.insert_vote(environment, vote, attempt),
            _ => {}
        }
        let Some((zone, destination)) = item.get_reducing_zone(&environment.mesh).zip(destination) else {
            return;
        };
        if !self.witness.accept_assignment(environment, zone, destination) {
            return;
        }
        if [zone, get_active_site(environment, zone).site].contains(&destination.site) {
            acknowledge_item(environment, item, destination.site, attempt);
        } else if !matches!(item, Item::Vote(_)) && self.witness.get_certified(query, zone).is_some() {
            // The zone's own site works and holds the other inputs, but the sender's route to it does not.
            Attempt { item, zone, number: 1, basis: None }.send_to_primary_sites(environment);
        }
    }

    /// Stores the details that this witness computed for `certified`, and passes them on to `audience`.
    fn publish_details(
        &mut self,
        environment: &mut Environment,
        certified: &Certified,
        details: Vec<(ZoneId, Detail)>,
        audience: Audience,
    ) {
        if details.len() > usize::from(matches!(certified.detail, DetailReference::Inline(_))) {
            let signed = Arc::new(SignedDetail::new(&environment.mesh, certified, details));
            publish_details(environment, &signed, audience);
            self.insert_details(environment, &signed);
        }
    }

    fn insert_details(&mut self, environment: &Environment, signed: &Arc<SignedDetail>) {
        if self.details.insert_details(&environment.mesh, signed) {
            self.witness.invalidate_zones(|_| true);
            self.are_estimates_stale = true;
        }
    }

    /// Certifies and publishes the cell results of the regions that this device witnesses.
    fn advance_cell_results(&mut self, environment: &mut Environment, absence: &Absence) {
        let Self { round, entered, pipeline, details, witness, are_estimates_stale, .. } = self;
        let mut view = RoundView { round: *round, entered: *entered, pipeline, details, absence };
        for (certified, results) in witness.advance_cell_results(environment, &mut view, *are_estimates_stale)
        {
            self.publish_details(environment, &certified, results, Audience::Devices);
        }
    }

    /// Does the work that is due, and returns the aggregates that this device has newly certified.
    pub fn advance_round(
        &mut self,
        environment: &mut Environment,
        absence: &Absence,
        store: &mut Store,
        warm_starts: &mut WarmStarts,
        boot_nonce: [u8; 4],
    ) -> Vec<Certified> {
        self.advance_cell_results(environment, absence);
        self.update_estimates(environment);
        let record = self.get_record().cloned();
        let own_input = record.as_ref().map(|record| record.content.get_input_values());
        let is_boot_counted =
            self.get_counted_record(environment.node).is_some_and(|record| record.boot_nonce == boot_nonce);
        let Self { round, entered, pipeline, details, witness, deliveries, hosting, .. } = self;
        hosting.advance_units(
            environment,
            &mut HostView {
                round: *round,
                own_input,
                challenge: (!is_boot_counted).then_some(boot_nonce),
                pipeline,
                witness,
                details,
                deliveries,
                store,
                warm_starts,
            },
        );
        let results = witness.advance_zones(
            environment,
            &mut RoundView { round: *round, entered: *entered, pipeline, details, absence },
        );
        for (certified, details) in &results {
            let header = certified.header;
            self.deliveries.end_commit_delivery(header.query, header.zone);
            if let Some(parent) = environment.mesh.get_parent(header.zone) {
                self.deliveries.start_delivery(
                    header.query,
                    parent,
                    Item::Aggregate(certified.get_signed().clone()),
                );
            }
            // The aggregate is on the critical path, so it is queued before its detail.
            self.deliveries.send_due_attempts(environment, &self.pipeline);
            let sweep = self.pipeline.get_sweeps().find(|sweep| sweep.id == header.query);
            if let Some(sweep) = sweep {
                let audience = Audience::from_query(&environment.mesh, &sweep.query);
                self.publish_details(environment, certified, details.clone(), audience);
            }
        }
        self.deliveries.send_due_attempts(environment, &self.pipeline);
        self.details.send_fetches(environment, self.round);
        results.into_iter().map(|(certified, _)| certified).collect()
    }

    fn update_estimates(&mut self, environment: &Environment) {
        if !core::mem::take(&mut self.are_estimates_stale) {
            return;
        }
        let record = self.get_counted_record(environment.node).cloned();
        self.revision += 1;
        self.estimates.clear();
        let Some(record) = record else { return };
        let input = record.get_input_values();
        for (stage_index, state) in self.pipeline.stages.iter().enumerate() {
            let is_done = matches!(state, StageState::Done { .. });
            let outcome = is_done.then(|| {
                self.pipeline.evaluate_stage(environment, &self.details, stage_index, environment.node, input)
            });
            self.estimates.push(match outcome {
                Some(Ok(estimate)) => Some(Ok(estimate)),
                Some(Err(Obstacle::Error(error))) => Some(Err(error)),
                Some(Err(Obstacle::MissingDetail(missing))) => {
                    self.details.request_detail(environment, missing);
                    None
                }
                None => None,
            });
        }
    }
}

/// Sends a record that bears on a member of `cell` to that cell's witnesses, once.
pub(crate) fn send_evidence(environment: &mut Environment, cell: ZoneId, item: &Item) {
    let sites = [cell, get_active_site(environment, cell).site];
    let targets = collect_unique_nodes(sites.into_iter().flat_map(|site| get_targets(environment, site, 0)));
    environment.route_item(&targets, None, item, 0);
}
