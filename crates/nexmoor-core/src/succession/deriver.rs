//! A site member's part in a succession: fetches earlier tables, derives its region's table, and signs for it.
//!
//! Invariant: a member signs a derivation only once its table is durable. It need not trust the plan, which the council
//! checks.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::derivation::derive_table;
use super::publish_request;
use crate::crypto::Digest;
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::transport::{Audience, Topic};
use crate::wire::{
    CarriedTable, ConfirmationStatus, Derivation, DerivationPlan, Item, RequestBody, Statement,
    SuccessionReply, SuccessionRequest, Threshold,
};
use crate::{NodeId, ZoneId};

/// Whether this member leads its site, the region, and the author of the request.
type JobKey = (bool, ZoneId, NodeId);

struct Job {
    plan: Arc<DerivationPlan>,
    /// The statement, once its table is stored.
    derivation: Option<Derivation>,
    /// Whether the latest copy of the request has been answered.
    is_answered: bool,
}

pub(super) struct Deriver {
    /// The earlier tables on this disk, and those that the jobs have fetched.
    tables: BTreeMap<Digest, Arc<CarriedTable>>,
    own_ids: Vec<Digest>,
    /// The latest request of each author.
    jobs: BTreeMap<JobKey, Job>,
}

impl Deriver {
    pub fn new(runtime: &Runtime) -> Self {
        let own = runtime.get_member_state().earlier_logs.iter().flat_map(|log| &log.tables);
        let tables = BTreeMap::from_iter(own.map(|table| (table.get_id(), table.clone())));
        Self { own_ids: tables.keys().copied().collect(), tables, jobs: BTreeMap::new() }
    }

    fn is_needed(&self, id: Digest) -> bool {
        self.jobs.values().any(|job| job.plan.locations.iter().any(|(other, _)| *other == id))
    }

    pub fn handle_fetch(&self, runtime: &mut Runtime, header: &RequestHeader, id: Digest) {
        match self.tables.get(&id) {
            Some(table) => {
                runtime.send_reply(header.author, &Item::Succession(SuccessionReply::Table(table.clone())))
            }
            None => runtime.send_confirmation(header.author, id, ConfirmationStatus::Unable),
        }
    }

    pub fn handle_table(&mut self, table: &Arc<CarriedTable>) -> Verdict {
        let id = table.get_id();
        self.tables.extend(self.is_needed(id).then(|| (id, table.clone())));
        Verdict::Done
    }

    /// Handles a proposer's request to lead this member's site, or else another member's request for a vote.
    pub fn handle_plan(
        &mut self,
        runtime: &mut Runtime,
        header: &RequestHeader,
        plan: &Arc<DerivationPlan>,
        is_leading: bool,
    ) {
        let (mesh, configuration) = (runtime.environment.mesh.clone(), runtime.get_configuration());
        let Some(site) = configuration.get_sites(&mesh, plan.region).find_site(runtime.environment.node)
        else {
            return;
        };
        let authors = if is_leading { configuration.list_proposers() } else { site.members.clone() };
        if !authors.contains(&header.author)
            || !plan.locations.iter().all(|(_, holders)| holders.is_within(&mesh))
        {
            return;
        }
        let key = (is_leading, plan.region, header.author);
        let derivation = self
            .jobs
            .remove(&key)
            .filter(|job| job.plan.copies == plan.copies)
            .and_then(|job| job.derivation);
        if is_leading {
            runtime.send_confirmation(header.author, header.statement, ConfirmationStatus::Working);
        }
        self.jobs.insert(key, Job { plan: plan.clone(), derivation, is_answered: false });
        let unused = Vec::from_iter(
            self.tables.keys().copied().filter(|id| !self.own_ids.contains(id) && !self.is_needed(*id)),
        );
        self.tables.retain(|id, _| !unused.contains(id));
    }

    /// Returns the statement on the table of `plan`, once that is derived and stored.
    fn poll_table(
        tables: &BTreeMap<Digest, Arc<CarriedTable>>,
        runtime: &mut Runtime,
        plan: &DerivationPlan,
        (is_leading, region, author): JobKey,
    ) -> Option<Derivation> {
        let (mesh, node) = (runtime.environment.mesh.clone(), runtime.environment.node);
        for (id, holders) in plan.locations.iter().filter(|(id, _)| !tables.contains_key(id)) {
            // The member that leads the site is adjacent, and has every table.
            let list_holders = || {
                (!is_leading)
                    .then_some(author)
                    .into_iter()
                    .chain(holders.iter())
                    .filter(|holder| *holder != node)
                    .collect()
            };
            publish_request(
                runtime,
                Topic::FetchTable(*id),
                *id,
                SuccessionRequest::FetchTable(*id),
                Audience::Any,
                list_holders,
            );
        }
        let table = Arc::new(derive_table(&mesh, plan, tables)?);
        let derivation = Derivation { plan: plan.compute_digest(), table: table.get_digest() };
        let stored = &mut runtime.store.modify_state().member.tables;
        stored.insert_table(table, region, mesh.get_base_round(), Some(author)).then_some(derivation)
    }

    pub fn advance_jobs(&mut self, runtime: &mut Runtime) {
        let (mesh, configuration) = (runtime.environment.mesh.clone(), runtime.get_configuration());
        for (&key @ (is_leading, region, author), job) in
            self.jobs.iter_mut().filter(|(_, job)| !job.is_answered)
        {
            job.derivation =
                job.derivation.take().or_else(|| Self::poll_table(&self.tables, runtime, &job.plan, key));
            let sites = configuration.get_sites(&mesh, region);
            let (Some(derivation), Some(site)) = (&job.derivation, sites.find_site(runtime.environment.node))
            else {
                continue;
            };
            if !is_leading {
                runtime.send_durable_vote(author, derivation.get_digest(&mesh));
                job.is_answered = true;
            } else if let Some(certified) = runtime.poll_certificate(
                Topic::SignDerivation(derivation.plan),
                Threshold::for_batch(&mesh, sites, site),
                derivation,
                || RequestBody::Succession(SuccessionRequest::SignDerivation(job.plan.clone())),
            ) {
                runtime.send_reply(
                    author,
                    &Item::Succession(SuccessionReply::Derivation(certified.to_certificate())),
                );
                job.is_answered = true;
            }
        }
    }
}
