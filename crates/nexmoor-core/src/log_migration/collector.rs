//! Asks for the reports that a log migration needs, and keeps what they select.
//!
//! A corrupt device can name any number of others in its report. So devices that only one report names are asked last,
//! and their reports are used only if the others select nothing.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::locks::MAX_BALLOT_COUNT;
use super::proposal::verify_report;
use super::publish_request;
use super::selection::{Inheritance, ReportSet};
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::rpc::{Call, Topic};
use crate::runtime::{Runtime, Verdict};
use crate::transport::Audience;
use crate::wire::{
    Ballot, Certificate, Checkpoint, CheckpointId, DerivationPlan, LogMigrationRequest, NodeSet, Report,
    Signed,
};
use crate::{Mesh, NodeId};

#[derive(Default)]
pub(super) struct ReportCollector {
    reports: BTreeMap<NodeId, Arc<Signed<Report>>>,
    checkpoints: BTreeMap<CheckpointId, Arc<Checkpoint>>,
    /// The devices that the manifest or two reports name, and all named ones.
    named_devices: [NodeSet; 2],
    /// The reporters that are left out where the others suffice, since they may withhold a table.
    suspects: Vec<NodeId>,
    /// The latest lock or decision of each reporter, unverified.
    ballots: BTreeMap<NodeId, Arc<Certificate<Ballot>>>,
    /// What the reports select, and those that it takes.
    pub selection: Option<(Inheritance, Vec<Arc<Signed<Report>>>)>,
}

/// Returns the checkpoint that the reporter has locked, and does not know to be decided.
fn find_lock(report: &Report) -> Option<CheckpointId> {
    report.latest.filter(|(round, _)| *round >= report.next_round)
}

impl ReportCollector {
    pub fn new(mesh: &Mesh) -> Self {
        let mut collector = Self::default();
        collector.update_selection(mesh);
        collector
    }

    fn update_selection(&mut self, mesh: &Mesh) {
        let all = ReportSet::new(mesh, self.reports.values());
        self.named_devices = [2, 1].map(|mention_count| all.list_named_devices(mention_count));
        let select_inheritance = |reports: Vec<Arc<Signed<Report>>>| {
            let inheritance =
                ReportSet::new(mesh, &reports).select_inheritance(|id| self.checkpoints.get(&id).cloned());
            Some((inheritance?, reports))
        };
        let omit_report = |selection: (Inheritance, Vec<Arc<Signed<Report>>>), suspect: &NodeId| {
            let others = selection.1.iter().filter(|signed| signed.content.node != *suspect);
            select_inheritance(others.cloned().collect()).unwrap_or(selection)
        };
        let selection = self.named_devices.iter().find_map(|devices| {
            select_inheritance(devices.iter().filter_map(|node| self.reports.get(&node).cloned()).collect())
        });
        self.selection = selection.map(|selection| self.suspects.iter().fold(selection, omit_report));
    }

    /// Leaves out the reporters that alone list a table of the `stalled` plans. Any set of reports that selects something
    /// is safe. If not all can be left out, each call prefers the latest suspects.
    pub fn suspect_sole_holders(&mut self, mesh: &Mesh, stalled: &[Arc<DerivationPlan>]) {
        let holders = stalled.iter().flat_map(|plan| &plan.locations).map(|(_, holders)| holders);
        let latest: NodeSet =
            holders.filter(|holders| holders.get_count() == 1).flat_map(NodeSet::iter).collect();
        self.suspects.retain(|suspect| !latest.contains(*suspect));
        self.suspects.splice(..0, latest.iter());
        self.update_selection(mesh);
    }

    pub fn handle_report(
        &mut self,
        environment: &Environment,
        signed: &Arc<Signed<Report>>,
        checkpoints: &[Arc<Checkpoint>],
        ballot: Option<&Arc<Certificate<Ballot>>>,
    ) -> Verdict {
        let report = &signed.content;
        // A report is replaced only by one without its lock.
        let is_new = self
            .reports
            .get(&report.node)
            .is_none_or(|held| find_lock(&held.content).is_some() && find_lock(report).is_none());
        if !self.named_devices[1].contains(report.node) || !is_new {
            return Verdict::Done;
        }
        let ids = Vec::from_iter(checkpoints.iter().map(|checkpoint| checkpoint.compute_id()));
        if ids != report.checkpoints || !verify_report(environment, signed) {
            return Verdict::Garbled;
        }
        self.checkpoints.extend(ids.into_iter().zip(checkpoints.iter().cloned()));
        self.ballots.extend(ballot.map(|ballot| (report.node, ballot.clone())));
        self.reports.insert(report.node, signed.clone());
        self.update_selection(&environment.mesh);
        Verdict::Done
    }

    fn list_unreported(&self, devices: &NodeSet) -> Vec<NodeId> {
        devices.iter().filter(|node| !self.reports.contains_key(node)).collect()
    }

    /// Returns the named devices that have not reported, if this device collects reports.
    pub fn list_awaited_devices(&self) -> Vec<NodeId> {
        if self.reports.is_empty() { Vec::new() } else { self.list_unreported(&self.named_devices[1]) }
    }

    /// Shows each reporter with a lock the ballots for the other proposals of that round, and asks it to report again.
    fn request_lock_reviews(&self, runtime: &mut Runtime) {
        for (node, signed) in &self.reports {
            let Some(lock) = find_lock(&signed.content) else { continue };
            let is_rival = |(other, _): &(&NodeId, _)| {
                let latest = self.reports[*other].content.latest;
                latest.is_some_and(|latest| latest.0 == lock.0 && latest != lock)
                    && signed.content.councils.iter().any(|council| council.members.contains(**other))
            };
            let mut ballots =
                Vec::from_iter(self.ballots.iter().filter(is_rival).map(|(_, ballot)| ballot.clone()));
            ballots.dedup();
            ballots.truncate(MAX_BALLOT_COUNT);
            if !ballots.is_empty() {
                request_report(runtime, *node, ballots);
            }
        }
    }

    pub fn request_reports(&self, runtime: &mut Runtime) {
        if self.selection.is_none() {
            self.request_lock_reviews(runtime);
        }
        for devices in &self.named_devices {
            let mut is_reply_expected = false;
            for node in self.list_unreported(devices) {
                is_reply_expected |= request_report(runtime, node, Vec::new()).get_timeout_count() == 0;
            }
            if is_reply_expected || self.selection.is_some() {
                return;
            }
        }
    }
}

fn request_report(runtime: &mut Runtime, node: NodeId, ballots: Vec<Arc<Certificate<Ballot>>>) -> &mut Call {
    let request = LogMigrationRequest::Report { ballots };
    let id = Digest::compute("report request", &request);
    publish_request(runtime, Topic::Report(node), id, Audience::Each, request, Vec::from([node]))
}
