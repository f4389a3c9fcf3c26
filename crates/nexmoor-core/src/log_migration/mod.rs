//! The first decision of a log that has predecessors. It stops their councils and takes over their state.
//!
//! Invariant: until a device holds that decision, it votes on nothing else and keeps its earlier tables.
//! `docs/internals/manifest-changes.md` has the argument.

mod collector;
mod derivation;
mod deriver;
mod leader;
mod locks;
mod operator_values;
mod proposal;
mod report;
mod selection;
mod state_selection;
#[cfg(test)]
pub(crate) mod tests;

use alloc::sync::Arc;
use alloc::vec::Vec;

use self::collector::ReportCollector;
use self::deriver::Deriver;
use self::leader::LogMigrationLeader;
use self::locks::is_lock_void;
pub(crate) use self::proposal::{REQUIRED_SITE_COUNT, verify_log_migration};
use self::report::build_report;
pub use self::selection::{Inheritance, ReportSet};
use crate::NodeId;
use crate::archive::Archive;
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::rpc::{Call, OutboundRequest, RetryPolicy, Topic};
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::transport::Audience;
use crate::wire::{Ballot, Certificate, Item, LogMigrationReply, LogMigrationRequest, RequestBody};

/// Keeps `request` published under `topic` in this pass.
fn publish_request(
    runtime: &mut Runtime,
    topic: Topic,
    id: Digest,
    audience: Audience,
    request: LogMigrationRequest,
    recipients: Vec<NodeId>,
) -> &mut Call {
    let timing = runtime.environment.timing;
    // A whole table may have to cross the mesh.
    let response_time =
        timing.get_local_timeout() * matches!(request, LogMigrationRequest::FetchTable(_)).into();
    let (work_time, failover_time) = (timing.get_phase_timeout(), timing.get_round_timeout());
    runtime.publish_request(
        topic,
        id,
        || RequestBody::LogMigration(request),
        |item| OutboundRequest {
            policy: RetryPolicy { response_time, work_time, failover_time, ..RetryPolicy::DEFAULT },
            ..OutboundRequest::new(audience, recipients, item)
        },
    )
}

/// Returns whether the operator has handed the running manifest to this disk.
fn is_operator_agent(runtime: &Runtime) -> bool {
    runtime.get_device_state().submitted_version == runtime.environment.mesh.get_manifest().version
}

/// A device's parts in the log migration, for as long as it lacks the decision.
pub(crate) struct LogMigrationRoles {
    /// The revision of the store that first had the running manifest.
    switch_revision: u64,
    collector: ReportCollector,
    leader: LogMigrationLeader,
    deriver: Deriver,
}

impl LogMigrationRoles {
    pub fn new(runtime: &mut Runtime) -> Self {
        let switch_revision = runtime.store.request_durability();
        Self {
            switch_revision,
            collector: ReportCollector::new(&runtime.environment.mesh),
            leader: LogMigrationLeader::new(runtime.environment.now),
            deriver: Deriver::new(runtime),
        }
    }

    /// Takes the manifest of each earlier log from `archive`, which the driver restores after the start.
    pub fn set_former_manifests(&mut self, runtime: &Runtime, archive: &Archive) {
        let has_state = runtime.environment.mesh.get_manifest().workflow.has_state();
        let logs = runtime.get_member_state().earlier_logs.iter().filter(|_| has_state);
        self.deriver.former_manifests = logs
            .filter_map(|log| {
                Some((log.index.digest, archive.find_manifest(log.index.version.into())?.clone()))
            })
            .collect();
    }

    pub fn list_awaited_devices(&self) -> Vec<NodeId> {
        self.collector.list_awaited_devices()
    }

    /// Sends this device's report, once its disk shows that it has left the earlier manifests.
    fn send_report(
        &mut self,
        runtime: &mut Runtime,
        recipient: NodeId,
        ballots: &[Arc<Certificate<Ballot>>],
    ) -> Verdict {
        let (mesh, member) = (runtime.environment.mesh.clone(), runtime.get_member_state());
        let is_lock_void = is_lock_void(&runtime.environment, member, ballots);
        let (mut report, checkpoints) = build_report(&mesh, runtime.environment.node, member, is_lock_void);
        if runtime.store.get_durable_revision() < self.switch_revision {
            runtime.store.request_durability();
            return Verdict::Deferred;
        }
        let ballot = runtime
            .get_member_state()
            .earlier_ballot
            .clone()
            .filter(|_| report.latest.is_some() && !is_lock_void);
        report.former_manifests =
            self.deriver.former_manifests.keys().map(|digest| digest.to_prefix()).collect();
        report.latest_change = runtime.get_device_state().commands.get_latest_change();
        if report.has_unlogged_state {
            let Environment { mesh, verifier, .. } = &runtime.environment;
            let stored = runtime.get_device_state().commands.get_unlogged_parameters().iter();
            let valid =
                stored.filter(|parameter| parameter.verify_signature(mesh.get_manifest(), &**verifier));
            report.unlogged_parameters = valid.cloned().collect();
        }
        let signed = Arc::new(runtime.environment.sign_value(report));
        let reply = LogMigrationReply::Report(signed, checkpoints, ballot);
        runtime.send_reply(recipient, &Item::LogMigration(reply));
        Verdict::Done
    }

    /// Defers every request that is not part of the log migration.
    pub fn handle_request(
        &mut self,
        runtime: &mut Runtime,
        header: &RequestHeader,
        body: &RequestBody,
    ) -> Verdict {
        let request = match body {
            RequestBody::LogMigration(request) => request,
            RequestBody::Refusal { view, lock, .. } => {
                crate::agreement::handle_refusal(
                    runtime,
                    &mut self.leader.proposer,
                    (header.author, *view),
                    lock.as_ref(),
                );
                return Verdict::Done;
            }
            _ => return Verdict::Deferred,
        };
        match request {
            LogMigrationRequest::Report { ballots } => {
                return self.send_report(runtime, header.author, ballots);
            }
            LogMigrationRequest::FetchTable(id) => self.deriver.handle_fetch(runtime, header, *id),
            LogMigrationRequest::Derive(plan) => self.deriver.handle_plan(runtime, header, plan, true),
            LogMigrationRequest::SignDerivation(plan) => {
                self.deriver.handle_plan(runtime, header, plan, false)
            }
        }
        Verdict::Done
    }

    pub fn handle_reply(&mut self, runtime: &Runtime, reply: &LogMigrationReply) -> Verdict {
        match reply {
            LogMigrationReply::Report(report, checkpoints, ballot) => {
                self.collector.handle_report(&runtime.environment, report, checkpoints, ballot.as_ref())
            }
            LogMigrationReply::Table(table) => self.deriver.handle_table(table),
            LogMigrationReply::Derivation(certificate) => self.leader.handle_derivation(runtime, certificate),
        }
    }

    pub fn advance_roles(&mut self, runtime: &mut Runtime) {
        self.deriver.advance_jobs(runtime);
        self.leader.advance_log_migration(runtime, &mut self.collector);
        // The operator's agent collects the reports too, which names the missing devices.
        if is_operator_agent(runtime) {
            self.collector.request_reports(runtime);
        }
    }
}
