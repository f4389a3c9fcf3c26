//! Has the sites derive their tables, and proposes the succession. No safety property rests on it.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::collector::ReportCollector;
use super::proposal::{build_proposal, find_signing_site, select_derivations, verify_derivation};
use super::publish_request;
use super::selection::Inheritance;
use crate::Instant;
use crate::agreement::Proposer;
use crate::crypto::Digest;
use crate::runtime::{Runtime, Verdict};
use crate::transport::{Audience, Topic};
use crate::wire::{
    DerivationCertificate, DerivationRequest, Item, Justification, Signed, Succession, SuccessionRequest,
};

pub(super) struct SuccessionLeader {
    pub proposer: Proposer,
    start_time: Instant,
    /// The latest request for each region, by its index.
    requests: BTreeMap<usize, Arc<Signed<DerivationRequest>>>,
    /// The latest verified certificate of each site, by the indexes of its region and itself.
    derivations: BTreeMap<(usize, usize), DerivationCertificate>,
}

impl SuccessionLeader {
    pub fn new(start_time: Instant) -> Self {
        let (proposer, requests, derivations) = Default::default();
        Self { proposer, start_time, requests, derivations }
    }

    pub fn handle_derivation(&mut self, runtime: &Runtime, certificate: &DerivationCertificate) -> Verdict {
        let is_requested = |request: &Signed<DerivationRequest>| {
            request.content.plan.compute_digest() == certificate.content.plan
        };
        let Some((&region_index, _)) = self.requests.iter().find(|(_, request)| is_requested(request)) else {
            return Verdict::Done;
        };
        let sites = &runtime.environment.mesh.get_first_configuration().regions[region_index];
        let site_index = find_signing_site(sites, certificate)
            .filter(|_| verify_derivation(&runtime.environment, sites, certificate));
        let Some(site_index) = site_index else { return Verdict::Garbled };
        self.derivations.insert((region_index, site_index), certificate.clone());
        Verdict::Done
    }

    /// Returns the table of each region and its certificates, once enough sites have stored all of them.
    fn poll_derivations(
        &mut self,
        runtime: &mut Runtime,
        inheritance: &Inheritance,
    ) -> Option<(Vec<Digest>, Vec<DerivationCertificate>)> {
        let (configuration, plans) = (runtime.get_configuration(), &inheritance.plans);
        let (mut tables, mut certificates) = (Vec::new(), Vec::new());
        for (region_index, (plan, sites)) in plans.iter().zip(&configuration.regions).enumerate() {
            let (id, held) =
                (plan.compute_digest(), self.derivations.range((region_index, 0)..(region_index + 1, 0)));
            if let Some(selected) =
                select_derivations(sites, id, &Vec::from_iter(held.map(|(_, held)| held.clone())))
            {
                tables.push(selected.first()?.content.table);
                certificates.extend(selected.into_iter().cloned());
                continue;
            }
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
                    let request = SuccessionRequest::Derive(self.requests[&region_index].clone());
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
        (tables.len() == plans.len()).then_some((tables, certificates))
    }

    /// Makes the succession the candidate, once it is complete and whenever its proposal changes.
    fn update_candidate(&mut self, runtime: &mut Runtime, collector: &ReportCollector) -> Option<()> {
        collector.request_reports(runtime);
        let (inheritance, reports) = collector.selection.as_ref()?;
        let (tables, derivations) = self.poll_derivations(runtime, inheritance)?;
        let proposal = Arc::new(build_proposal(runtime, inheritance, tables));
        if self.proposer.get_candidate().is_none_or(|candidate| *candidate.get_proposal() != proposal) {
            let (reports, checkpoint) = (reports.clone(), inheritance.checkpoint.clone());
            self.proposer.set_candidate(Justification::Succession(Arc::new(Succession {
                proposal,
                reports,
                checkpoint,
                derivations,
            })));
        }
        Some(())
    }

    /// The first reachable proposer leads, and the others take turns beside it.
    pub fn advance_succession(&mut self, runtime: &mut Runtime, collector: &ReportCollector) {
        let configuration = runtime.get_configuration();
        let proposers = configuration.list_proposers();
        let Some(rank) = runtime.find_rank(&proposers) else { return };
        let interval = runtime.environment.timing.get_round_timeout() * 2;
        let turn =
            runtime.environment.poll_interval_count(self.start_time, interval) % proposers.len() as u32;
        if ![0, turn].contains(&rank) {
            return;
        }
        if self.proposer.get_candidate().is_none_or(|candidate| candidate.get_lock_view().is_none()) {
            self.update_candidate(runtime, collector);
        }
        if let Some(decision) = self.proposer.poll_decision(runtime, true, crate::Instant(0)) {
            let recipients = [&configuration.council.members[..], &proposers].concat();
            runtime.send_item(Audience::Committee, &recipients, &Item::Decision(decision.to_certificate()));
        }
    }
}
