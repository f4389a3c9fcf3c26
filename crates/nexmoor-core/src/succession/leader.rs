//! Collects the reports, has the sites derive their tables, and proposes the succession. No safety property rests on it.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::proposal::{
    build_proposal, find_signing_site, select_derivations, verify_derivation, verify_report,
};
use super::publish_request;
use super::selection::{Inheritance, ReportSet};
use crate::agreement::Proposer;
use crate::crypto::Digest;
use crate::runtime::{Runtime, Verdict};
use crate::transport::{Audience, Topic};
use crate::wire::{
    Checkpoint, CheckpointId, DerivationCertificate, Item, Justification, NodeSet, Report, Signed,
    Succession, SuccessionRequest,
};
use crate::{Instant, Mesh, NodeId};

pub(super) struct SuccessionLeader {
    pub proposer: Proposer,
    start_time: Instant,
    reports: BTreeMap<NodeId, Arc<Signed<Report>>>,
    checkpoints: BTreeMap<CheckpointId, Arc<Checkpoint>>,
    /// The devices whose reports are asked for.
    named_devices: NodeSet,
    /// What `reports` select.
    inheritance: Option<Inheritance>,
    /// The latest verified certificate of each site, by the indexes of its region and itself.
    derivations: BTreeMap<(usize, usize), DerivationCertificate>,
}

impl SuccessionLeader {
    pub fn new(runtime: &Runtime) -> Self {
        let (proposer, reports, checkpoints, inheritance, derivations) = Default::default();
        let named_devices =
            ReportSet { mesh: &runtime.environment.mesh, reports: Vec::new() }.list_named_devices();
        Self {
            proposer,
            start_time: runtime.environment.now,
            reports,
            checkpoints,
            named_devices,
            inheritance,
            derivations,
        }
    }

    fn select_inheritance(&mut self, mesh: &Mesh) {
        let reports =
            ReportSet { mesh, reports: self.reports.values().map(|signed| &signed.content).collect() };
        self.named_devices = reports.list_named_devices();
        self.inheritance = reports.select_inheritance(|id| self.checkpoints.get(&id).cloned());
    }

    pub fn handle_report(
        &mut self,
        runtime: &Runtime,
        signed: &Arc<Signed<Report>>,
        checkpoints: &[Arc<Checkpoint>],
    ) -> Verdict {
        let report = &signed.content;
        if !self.named_devices.contains(report.node) || self.reports.contains_key(&report.node) {
            return Verdict::Done;
        }
        let ids = Vec::from_iter(checkpoints.iter().map(|checkpoint| checkpoint.compute_id()));
        if ids != report.checkpoints || !verify_report(&runtime.environment, signed) {
            return Verdict::Garbled;
        }
        self.checkpoints.extend(ids.into_iter().zip(checkpoints.iter().cloned()));
        self.reports.insert(report.node, signed.clone());
        self.select_inheritance(&runtime.environment.mesh);
        Verdict::Done
    }

    pub fn handle_derivation(&mut self, runtime: &Runtime, certificate: &DerivationCertificate) -> Verdict {
        let mut plans = self.inheritance.iter().flat_map(|inheritance| &inheritance.plans);
        let Some(region_index) = plans.position(|plan| plan.compute_digest() == certificate.content.plan)
        else {
            return Verdict::Done;
        };
        let sites = &runtime.environment.mesh.get_first_configuration().regions[region_index];
        let site_index = find_signing_site(sites, certificate)
            .filter(|_| verify_derivation(&runtime.environment, sites, certificate));
        let Some(site_index) = site_index else { return Verdict::Garbled };
        self.derivations.insert((region_index, site_index), certificate.clone());
        Verdict::Done
    }

    fn list_unreported_devices(&self) -> impl Iterator<Item = NodeId> {
        self.named_devices.iter().filter(|node| !self.reports.contains_key(node))
    }

    /// Returns the devices that have not reported, if this device collects reports and has too few.
    pub fn list_awaited_devices(&self) -> Vec<NodeId> {
        self.list_unreported_devices()
            .filter(|_| !self.reports.is_empty() && self.inheritance.is_none())
            .collect()
    }

    fn request_reports(&self, runtime: &mut Runtime) {
        let id = Digest::compute("report request", &());
        for node in self.list_unreported_devices() {
            publish_request(
                runtime,
                Topic::Report(node),
                id,
                SuccessionRequest::Report,
                Audience::Each,
                || Vec::from([node]),
            );
        }
    }

    /// Returns the table of each region and its certificates, once enough sites have stored all of them.
    fn poll_derivations(&self, runtime: &mut Runtime) -> Option<(Vec<Digest>, Vec<DerivationCertificate>)> {
        let (configuration, plans) = (runtime.get_configuration(), &self.inheritance.as_ref()?.plans);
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
            for (site_index, site) in sites.0.iter().enumerate() {
                if self
                    .derivations
                    .get(&(region_index, site_index))
                    .is_none_or(|held| held.content.plan != id)
                {
                    let (topic, request) =
                        (Topic::Derive(plan.region, site_index), SuccessionRequest::Derive(plan.clone()));
                    publish_request(runtime, topic, id, request, Audience::Any, || site.members.clone());
                }
            }
        }
        (tables.len() == plans.len()).then_some((tables, certificates))
    }

    /// Makes the succession the candidate, once it is complete and whenever its proposal changes.
    fn update_candidate(&mut self, runtime: &mut Runtime) -> Option<()> {
        self.request_reports(runtime);
        let ((tables, derivations), inheritance) =
            (self.poll_derivations(runtime)?, self.inheritance.as_ref()?);
        let proposal = Arc::new(build_proposal(runtime, inheritance, tables));
        if self.proposer.get_candidate().is_none_or(|candidate| *candidate.get_proposal() != proposal) {
            let (reports, checkpoint) =
                (self.reports.values().cloned().collect(), inheritance.checkpoint.clone());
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
    pub fn advance_succession(&mut self, runtime: &mut Runtime) {
        // The operator's agent collects the reports too, so that its status can name the missing ones.
        let is_submitted_here =
            runtime.get_device_state().submitted_version == runtime.environment.mesh.get_manifest().version;
        if is_submitted_here && self.inheritance.is_none() {
            self.request_reports(runtime);
        }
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
            self.update_candidate(runtime);
        }
        if let Some(decision) = self.proposer.poll_decision(runtime, true) {
            let recipients = [&configuration.council.members[..], &proposers].concat();
            runtime.send_item(Audience::Committee, &recipients, &Item::Decision(decision.to_certificate()));
        }
    }
}
