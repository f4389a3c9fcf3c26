//! Has the sites derive their tables, and proposes the log migration. No safety property rests on it.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::collector::ReportCollector;
use super::derivation::omit_recovered_copies;
use super::proposal::{
    build_proposal, find_signing_site, seat_reserve, select_derivations, verify_derivation,
};
use super::publish_request;
use super::selection::Inheritance;
use crate::Instant;
use crate::agreement::{Proposer, ProposerEvent, poll_decision};
use crate::crypto::Digest;
use crate::manifest::{Configuration, Sites};
use crate::rpc::Topic;
use crate::runtime::{Runtime, Verdict};
use crate::time::Duration;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{
    DerivationCertificate, DerivationPlan, DerivationRequest, Item, Justification, LogMigration,
    LogMigrationRequest, Signed,
};

/// The stalls after which a recovery gives up on a table that too few reporters list. Restarted devices must then submit again.
const MAX_STALL_COUNT: u32 = 2;

/// The table of each region, the certificates for all of them, and the configuration with their signers.
type DerivedTables = (Vec<Digest>, Vec<DerivationCertificate>, Configuration);

pub(super) struct LogMigrationLeader {
    pub proposer: Proposer,
    start_time: Instant,
    /// When the derivations are next taken to have stalled, and the time that they have had.
    stall: Option<(Instant, Duration)>,
    /// How many stalls each plan has outlasted, by its digest.
    stall_counts: BTreeMap<Digest, u32>,
    /// The latest request for each region, by its index.
    requests: BTreeMap<usize, Arc<Signed<DerivationRequest>>>,
    /// The sites that are asked in each region whose derivation has stalled, by its index. They include the reserve.
    extended_sites: BTreeMap<usize, Sites>,
    /// The latest verified certificate of each site, by the indexes of its region and itself.
    derivations: BTreeMap<(usize, usize), DerivationCertificate>,
}

impl LogMigrationLeader {
    pub fn new(start_time: Instant) -> Self {
        let (proposer, stall, stall_counts, requests, extended_sites, derivations) = Default::default();
        Self { proposer, start_time, stall, stall_counts, requests, extended_sites, derivations }
    }

    pub fn handle_derivation(&mut self, runtime: &Runtime, certificate: &DerivationCertificate) -> Verdict {
        let is_requested = |request: &Signed<DerivationRequest>| {
            request.content.plan.compute_digest() == certificate.content.plan
        };
        let Some((&region_index, _)) = self.requests.iter().find(|(_, request)| is_requested(request)) else {
            return Verdict::Done;
        };
        let planned = &runtime.environment.mesh.get_first_configuration().regions[region_index];
        let sites = self.extended_sites.get(&region_index).unwrap_or(planned);
        let site_index = find_signing_site(sites, certificate)
            .filter(|_| verify_derivation(&runtime.environment, sites, certificate));
        let Some(site_index) = site_index else { return Verdict::Garbled };
        self.derivations.insert((region_index, site_index), certificate.clone());
        Verdict::Done
    }

    /// Returns the derived tables, or the plans whose tables too few sites have stored.
    fn poll_derivations(
        &mut self,
        runtime: &mut Runtime,
        inheritance: &Inheritance,
    ) -> Result<DerivedTables, Vec<Arc<DerivationPlan>>> {
        let (mesh, plans) = (runtime.environment.mesh.clone(), &inheritance.plans);
        let mut configuration = Configuration::clone(mesh.get_first_configuration());
        let (mut tables, mut certificates, mut pending) = (Vec::new(), Vec::new(), Vec::new());
        for (region_index, (plan, planned)) in plans.iter().zip(&mut configuration.regions).enumerate() {
            if self.stall_counts.contains_key(&plan.compute_digest()) {
                self.extended_sites
                    .entry(region_index)
                    .or_insert_with(|| mesh.list_sites_with_reserve(plan.region));
            }
            let sites = &self.extended_sites.get(&region_index).unwrap_or(planned).clone();
            let has_stalled = self.stall_counts.get(&plan.compute_digest()) >= Some(&MAX_STALL_COUNT);
            let reduced = has_stalled.then(|| omit_recovered_copies(&mesh, plan)).flatten();
            let plan = &reduced.map_or_else(|| plan.clone(), Arc::new);
            let (id, held) =
                (plan.compute_digest(), self.derivations.range((region_index, 0)..(region_index + 1, 0)));
            if let Some(selected) =
                select_derivations(sites, id, &Vec::from_iter(held.map(|(_, held)| held.clone())))
            {
                tables.extend(selected.first().map(|first| first.content.table));
                seat_reserve(planned, sites, &selected);
                certificates.extend(selected.into_iter().cloned());
                continue;
            }
            pending.push(plan.clone());
            if self.requests.get(&region_index).is_none_or(|request| request.content.plan != *plan) {
                let request = DerivationRequest { proposer: runtime.environment.node, plan: plan.clone() };
                self.requests.insert(region_index, Arc::new(runtime.environment.sign_value(request)));
            }
            for (site_index, site) in sites.0.iter().enumerate() {
                if self
                    .derivations
                    .get(&(region_index, site_index))
                    .is_none_or(|held| held.content.plan != id)
                {
                    let request = LogMigrationRequest::Derive(self.requests[&region_index].clone());
                    publish_request(
                        runtime,
                        Topic::Derive(plan.region, site_index),
                        id,
                        Audience::Any,
                        request,
                        site.members.clone(),
                    );
                }
            }
        }
        if pending.is_empty() { Ok((tables, certificates, configuration)) } else { Err(pending) }
    }

    /// Returns whether the derivations have timed out once more. The timeout doubles, so slow ones end too.
    fn poll_stall(&mut self, runtime: &mut Runtime) -> bool {
        let (now, first_timeout) = (runtime.environment.now, runtime.environment.timing.get_round_timeout());
        let (deadline, timeout) = *self.stall.get_or_insert((now + first_timeout, first_timeout));
        let is_stalled = runtime.environment.poll_deadline(Timer::DerivationTimeout, deadline);
        if is_stalled {
            self.stall = Some((now + timeout * 2, timeout * 2));
            runtime.environment.request_pass();
        }
        is_stalled
    }

    /// Makes the log migration the candidate, once it is complete and whenever its proposal changes.
    fn update_candidate(&mut self, runtime: &mut Runtime, collector: &mut ReportCollector) -> Option<()> {
        collector.request_reports(runtime);
        let (inheritance, reports) = collector.selection.as_ref()?;
        let (tables, derivations, configuration) = match self.poll_derivations(runtime, inheritance) {
            Ok(derived) => derived,
            Err(pending) => {
                if self.poll_stall(runtime) {
                    for plan in &pending {
                        *self.stall_counts.entry(plan.compute_digest()).or_default() += 1;
                    }
                    collector.suspect_sole_holders(&runtime.environment.mesh, &pending);
                }
                return None;
            }
        };
        let proposal = Arc::new(build_proposal(runtime, inheritance, tables, &configuration));
        if self.proposer.get_candidate().is_none_or(|candidate| *candidate.get_proposal() != proposal) {
            let (reports, checkpoint) = (reports.clone(), inheritance.checkpoint.clone());
            self.proposer.handle_event(ProposerEvent::Proposed(Justification::LogMigration(Arc::new(
                LogMigration { proposal, reports, checkpoint, derivations },
            ))));
        }
        Some(())
    }

    /// The first reachable proposer leads, and the others take turns beside it.
    pub fn advance_log_migration(&mut self, runtime: &mut Runtime, collector: &mut ReportCollector) {
        let configuration = runtime.get_configuration();
        let proposers = configuration.list_proposers();
        let Some(rank) = runtime.find_rank(&proposers) else { return };
        let interval = runtime.environment.timing.get_round_timeout() * 2;
        let turn = runtime.environment.poll_interval_count(Timer::MigrationTurn, self.start_time, interval)
            % proposers.len() as u32;
        if ![0, turn].contains(&rank) {
            return;
        }
        if self.proposer.get_candidate().is_none_or(|candidate| candidate.get_lock_view().is_none()) {
            self.update_candidate(runtime, collector);
        }
        if let Some(decision) = poll_decision(runtime, &mut self.proposer, true, crate::Instant(0)) {
            let recipients = [&configuration.council.members[..], &proposers].concat();
            runtime.send_item(Audience::Committee, &recipients, &Item::Decision(decision.to_certificate()));
        }
    }
}
