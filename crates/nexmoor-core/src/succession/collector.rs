//! Asks for the reports that a succession needs, and keeps what they select.
//!
//! A corrupt device can name any number of others in its report. So devices that only one report names are asked last,
//! and their reports are used only if the others select nothing.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::proposal::verify_report;
use super::selection::{Inheritance, ReportSet};
use super::{is_inviting, publish_request};
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::runtime::{Runtime, Verdict};
use crate::transport::{Audience, Topic};
use crate::wire::{Checkpoint, CheckpointId, NodeSet, Report, Signed, SuccessionRequest};
use crate::{Mesh, NodeId};

#[derive(Default)]
pub(super) struct ReportCollector {
    reports: BTreeMap<NodeId, Arc<Signed<Report>>>,
    checkpoints: BTreeMap<CheckpointId, Arc<Checkpoint>>,
    /// The devices that the manifest or two reports name, and all named ones.
    named_devices: [NodeSet; 2],
    /// What the reports select, and those that it takes.
    pub selection: Option<(Inheritance, Vec<Arc<Signed<Report>>>)>,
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
        self.selection = self.named_devices.iter().find_map(|devices| {
            let reports = Vec::from_iter(devices.iter().filter_map(|node| self.reports.get(&node).cloned()));
            let inheritance =
                ReportSet::new(mesh, &reports).select_inheritance(|id| self.checkpoints.get(&id).cloned());
            Some((inheritance?, reports))
        });
    }

    pub fn handle_report(
        &mut self,
        environment: &Environment,
        signed: &Arc<Signed<Report>>,
        checkpoints: &[Arc<Checkpoint>],
    ) -> Verdict {
        let report = &signed.content;
        if !self.named_devices[1].contains(report.node) || self.reports.contains_key(&report.node) {
            return Verdict::Done;
        }
        let ids = Vec::from_iter(checkpoints.iter().map(|checkpoint| checkpoint.compute_id()));
        if ids != report.checkpoints || !verify_report(environment, signed) {
            return Verdict::Garbled;
        }
        self.checkpoints.extend(ids.into_iter().zip(checkpoints.iter().cloned()));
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

    pub fn request_reports(&self, runtime: &mut Runtime) {
        let request = SuccessionRequest::Report { is_invitation: is_inviting(runtime) };
        let id = Digest::compute("report request", &request);
        for devices in &self.named_devices {
            let mut is_reply_expected = false;
            for node in self.list_unreported(devices) {
                let slot = publish_request(
                    runtime,
                    Topic::Report(node),
                    id,
                    Audience::Each,
                    request.clone(),
                    Vec::from([node]),
                );
                is_reply_expected |= slot.get_timeout_count() == 0;
            }
            if is_reply_expected || self.selection.is_some() {
                return;
            }
        }
    }
}
