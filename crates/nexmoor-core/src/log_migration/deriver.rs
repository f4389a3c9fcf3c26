//! A site member's part in a log migration: fetches earlier tables, derives its region's table, and signs for it.
//!
//! Invariant: a member signs a derivation only once its table is durable. It need not trust the plan, which the council
//! checks.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::derivation::{derive_first_state, derive_table, is_plan_bounded};
use super::publish_request;
use crate::crypto::Digest;
use crate::manifest::{SignedManifest, Sites};
use crate::rpc::Topic;
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::storage::EarlierLog;
use crate::transport::Audience;
use crate::wire::{
    CarriedTable, ConfirmationStatus, Derivation, DerivationRequest, EncodedCarriedTable, Item,
    LogMigrationReply, LogMigrationRequest, RequestBody, Signed, Statement, Threshold,
};
use crate::{NodeId, ZoneId};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct JobKey {
    /// Whether this member leads its site, and does not just vote.
    is_leading: bool,
    region: ZoneId,
    /// The device that gets the answer.
    requester: NodeId,
    proposer: NodeId,
}

struct Job {
    request: Arc<Signed<DerivationRequest>>,
    /// What a certificate of this member's site needs.
    threshold: Threshold,
    /// The statement, once its table is stored.
    derivation: Option<Derivation>,
    /// Whether the latest copy of the request needs no more work.
    is_finished: bool,
}

pub(super) struct Deriver {
    /// The earlier tables on this disk, and those that the jobs have fetched.
    tables: BTreeMap<Digest, Arc<CarriedTable>>,
    own_ids: Vec<Digest>,
    /// The manifests of the earlier logs that this device holds, by digest.
    pub former_manifests: BTreeMap<Digest, Arc<SignedManifest>>,
    /// The latest request of each key.
    jobs: BTreeMap<JobKey, Job>,
    /// The sites with the reserve, of each region that has asked this device although it is in no planned site.
    extended_sites: BTreeMap<ZoneId, Sites>,
}

impl Deriver {
    pub fn new(runtime: &Runtime) -> Self {
        let logs = &runtime.get_member_state().earlier_logs;
        let states = logs.iter().flat_map(EarlierLog::list_states).map(|(_, table)| Arc::new(table));
        let own = logs.iter().flat_map(EarlierLog::list_entry_tables).cloned().chain(states);
        let tables = BTreeMap::from_iter(own.map(|table| (table.get_id(), table)));
        Self {
            own_ids: tables.keys().copied().collect(),
            tables,
            former_manifests: BTreeMap::new(),
            jobs: BTreeMap::new(),
            extended_sites: BTreeMap::new(),
        }
    }

    fn is_needed(&self, id: Digest) -> bool {
        self.jobs.values().any(|job| job.request.content.plan.locations.iter().any(|(other, _)| *other == id))
    }

    pub fn handle_fetch(&self, runtime: &mut Runtime, header: &RequestHeader, id: Digest) {
        match self.tables.get(&id) {
            Some(table) => {
                let reply = LogMigrationReply::Table(Arc::new(EncodedCarriedTable::new(table)));
                runtime.send_reply(header.author, &Item::LogMigration(reply))
            }
            None => runtime.send_confirmation(header.author, id, ConfirmationStatus::Unable),
        }
    }

    pub fn handle_table(&mut self, encoded: &EncodedCarriedTable) -> Verdict {
        let mut locations = self.jobs.values().flat_map(|job| &job.request.content.plan.locations);
        if locations.any(|(id, _)| !self.tables.contains_key(id))
            && let Some(table) = encoded.decode_table()
            && self.is_needed(table.get_id())
        {
            self.tables.insert(table.get_id(), Arc::new(table));
        }
        Verdict::Done
    }

    /// Handles a proposer's request to lead this member's site, or else another member's request for a vote.
    pub fn handle_plan(
        &mut self,
        runtime: &mut Runtime,
        header: &RequestHeader,
        request: &Arc<Signed<DerivationRequest>>,
        is_leading: bool,
    ) {
        let (mesh, configuration) = (runtime.environment.mesh.clone(), runtime.get_configuration());
        let (DerivationRequest { proposer, plan }, requester) = (&request.content, header.author);
        if !configuration.list_proposers().contains(proposer)
            || !is_plan_bounded(&mesh, plan)
            || !runtime.environment.verify_value(request)
        {
            return;
        }
        let find_threshold = |sites: &Sites| {
            Some(Threshold::for_batch(&mesh, sites, sites.find_site(runtime.environment.node)?))
        };
        let threshold = find_threshold(configuration.get_sites(&mesh, plan.region)).or_else(|| {
            find_threshold(
                self.extended_sites
                    .entry(plan.region)
                    .or_insert_with(|| mesh.list_sites_with_reserve(plan.region)),
            )
        });
        let is_authorized = |threshold: &Threshold| {
            if is_leading { requester == *proposer } else { threshold.members.contains(&requester) }
        };
        let Some(threshold) = threshold.filter(is_authorized) else { return };
        if plan.find_replayed_manifest().is_some_and(|digest| !self.former_manifests.contains_key(&digest)) {
            return runtime.send_confirmation(requester, header.statement, ConfirmationStatus::Unable);
        }
        let key = JobKey { is_leading, region: plan.region, requester, proposer: *proposer };
        let previous = self
            .jobs
            .remove(&key)
            .filter(|job| job.request.content.plan.compute_digest() == plan.compute_digest());
        if is_leading {
            runtime.send_confirmation(requester, header.statement, ConfirmationStatus::Working);
        }
        let derivation = previous.and_then(|job| job.derivation);
        self.jobs.insert(key, Job { request: request.clone(), threshold, derivation, is_finished: false });
        let mut tables = core::mem::take(&mut self.tables);
        tables.retain(|id, _| self.own_ids.contains(id) || self.is_needed(*id));
        self.tables = tables;
    }

    pub fn advance_jobs(&mut self, runtime: &mut Runtime) {
        for (key, job) in self.jobs.iter_mut().filter(|(_, job)| !job.is_finished) {
            if job.derivation.is_none() {
                let digest = job.request.content.plan.find_replayed_manifest();
                let former = digest.and_then(|digest| self.former_manifests.get(&digest));
                job.store_table(runtime, *key, &self.tables, former.map(Arc::as_ref));
            }
            job.send_answer(runtime, *key);
        }
    }
}

impl Job {
    /// Fetches what `tables` lacks, and then derives the table and stores it. `former` is the manifest of the plan's replay.
    fn store_table(
        &mut self,
        runtime: &mut Runtime,
        key: JobKey,
        tables: &BTreeMap<Digest, Arc<CarriedTable>>,
        former: Option<&SignedManifest>,
    ) {
        let (mesh, node, plan) =
            (runtime.environment.mesh.clone(), runtime.environment.node, &self.request.content.plan);
        for (id, holders) in plan.locations.iter().filter(|(id, _)| !tables.contains_key(id)) {
            // The member that leads the site is adjacent, and has every table.
            let holders = (!key.is_leading).then_some(key.requester).into_iter().chain(holders.iter());
            let (request, holders) =
                (LogMigrationRequest::FetchTable(*id), holders.filter(|holder| *holder != node).collect());
            publish_request(runtime, Topic::Fetch(*id), *id, Audience::Any, request, holders);
        }
        let Some(mut table) = derive_table(&mesh, plan, tables) else { return };
        if let Some(state) = derive_first_state(&runtime.environment, plan, tables, former) {
            table = table.add_state(&Arc::new(state));
        }
        let derivation = Derivation { plan: plan.compute_digest(), table: table.get_digest() };
        let stored = &mut runtime.store.modify_state().member.tables;
        let is_stored =
            stored.insert_table(Arc::new(table), key.region, mesh.get_base_round(), Some(key.proposer));
        (self.derivation, self.is_finished) = (is_stored.then_some(derivation), !is_stored);
    }

    /// Sends this member's vote, or the site's certificate once it is complete.
    fn send_answer(&mut self, runtime: &mut Runtime, key: JobKey) -> Option<()> {
        let (mesh, derivation) = (runtime.environment.mesh.clone(), self.derivation.as_ref()?);
        if key.is_leading {
            let build_body =
                || RequestBody::LogMigration(LogMigrationRequest::SignDerivation(self.request.clone()));
            let certified = runtime.poll_certificate(
                Topic::SignDerivation(derivation.plan),
                self.threshold.clone(),
                derivation,
                build_body,
            )?;
            runtime.send_reply(
                key.requester,
                &Item::LogMigration(LogMigrationReply::Derivation(certified.to_certificate())),
            );
        } else {
            runtime.send_durable_vote(key.requester, derivation.get_digest(&mesh));
        }
        self.is_finished = true;
        Some(())
    }
}
