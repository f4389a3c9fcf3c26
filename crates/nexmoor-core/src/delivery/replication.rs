//! Copies this device's reports to its replicas, and hands over those that it no longer has to hold.
//!
//! Invariant: nothing is sent while inputs or the binding round need the radio, except by a device that is being retired.
//! Each of the two transfers has one batch outstanding, and a received report causes only an acknowledgment.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::placement::{COPY_COUNT, list_holders, list_replicas};
use super::{Deliveries, Event, Replica, SignedReport, get_key_prefix};
use crate::archive::{CHUNK_BYTES, get_chunk_interval, poll_pause};
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::timer::Timer;
use crate::transport::{Audience, Transport};
use crate::wire::{Confirmation, ConfirmationStatus, Item};
use crate::{Instant, Mesh, NodeId};

/// The reports of one claim and its delivery that fit in a chunk.
const REPORTS_PER_CHUNK: u32 = 6;
/// The batches that a device may send without a pause.
const MAX_BURST_COUNT: u32 = 3;
/// A device hands over one batch in this many chunk intervals, since the members of several sites may do so at once.
const HANDOVER_CHUNK_COUNT: u32 = 8;

/// Returns the time in which a recorder fetches one report of every device.
fn estimate_fetch_time(mesh: &Mesh) -> Duration {
    get_chunk_interval(mesh) / REPORTS_PER_CHUNK * mesh.get_node_count() as u32
}

/// Returns the time over which the devices spread reports that are due at once.
fn get_spread_time(mesh: &Mesh) -> Duration {
    estimate_fetch_time(mesh).min(mesh.get_policy().period / 3)
}

/// Returns the least time between two writes of a replica. Its senders wait longer for their acknowledgments.
pub(crate) fn get_write_interval(mesh: &Mesh) -> Duration {
    get_spread_time(mesh) / 5
}

/// Returns whether a further round has had its time since the binding one. All devices behind an outage report at once, and
/// their reports would delay that round.
fn poll_recovery_end(environment: &mut Environment, transport: &Transport) -> bool {
    let delay = (environment.timing.get_round_time() * 3).min(environment.mesh.get_policy().period / 4);
    let completion_time = transport.find_completion_time(environment.get_cycle_position().cycle);
    completion_time.is_some_and(|time| environment.poll_deadline(Timer::DeliveryReportDelay, time + delay))
}

fn compute_batch_id(reports: &[SignedReport]) -> Digest {
    Digest::compute("report batch", reports)
}

/// Returns the first of `reports`, and the following ones while all fit in a chunk.
fn collect_batch(reports: impl Iterator<Item = SignedReport>) -> Vec<SignedReport> {
    let mut byte_count = 0;
    let has_room = |(index, signed): &(usize, SignedReport)| {
        byte_count += encode_value(signed).len();
        *index == 0 || byte_count <= CHUNK_BYTES
    };
    reports.enumerate().take_while(has_room).map(|(_, signed)| signed).collect()
}

/// A batch on its way to the replicas.
struct Transfer {
    id: Digest,
    reports: Arc<Vec<SignedReport>>,
    is_stored: [bool; COPY_COUNT],
    /// The pauses that have interrupted it. Each turns to other replicas first.
    pause_count: usize,
    is_paused: bool,
}

impl Transfer {
    fn new(reports: Vec<SignedReport>) -> Self {
        let (id, is_stored) = (compute_batch_id(&reports), [false; COPY_COUNT]);
        Self { id, reports: Arc::new(reports), is_stored, pause_count: 0, is_paused: false }
    }

    /// Returns whether every copy is stored, or one is and no replica takes the others.
    fn poll_copies(
        &mut self,
        runtime: &mut Runtime,
        is_paused: bool,
        build_topic: fn(usize) -> Topic,
    ) -> bool {
        self.pause_count += usize::from(!core::mem::replace(&mut self.is_paused, is_paused) && is_paused);
        if is_paused {
            return false;
        }
        let configuration = runtime.get_configuration();
        let Runtime { environment, transport, rpc, .. } = runtime;
        let (mesh, mut is_pending) = (&environment.mesh, false);
        for (index, mut replicas) in
            list_replicas(mesh, &configuration, environment.node).into_iter().enumerate()
        {
            let (topic, replica_count) = (build_topic(index), replicas.len());
            if self.is_stored[index] || transport.list_reachable(environment, &replicas).is_empty() {
                continue;
            }
            replicas.rotate_left((environment.node.to_index() + self.pause_count) % replica_count);
            let call = rpc.publish_topic(topic, self.id, || OutboundRequest {
                policy: RetryPolicy {
                    response_time: environment.timing.get_local_timeout() + get_spread_time(mesh) / 4,
                    ..RetryPolicy::DEFAULT
                },
                ..OutboundRequest::new(Audience::Any, replicas, Item::DeliveryReports(self.reports.clone()))
            });
            self.is_stored[index] = call.is_finished();
            is_pending |= !self.is_stored[index]
                && self.pause_count <= replica_count
                && !call.has_tried_all(|node| transport.is_reachable(environment, node));
        }
        !is_pending && (self.is_stored.contains(&true) || mesh.get_node_count() == 1)
    }
}

#[derive(Default)]
pub(super) struct Replication {
    own: Option<Transfer>,
    /// Since when this device's next batch has been due, without a pause.
    due_time: Option<Instant>,
    /// When the batches so far are within the rate limit.
    budget_time: Instant,
    handover: Option<Transfer>,
    next_handover_time: Instant,
}

fn send_acknowledgment(runtime: &mut Runtime, sender: NodeId, id: Digest, status: ConfirmationStatus) {
    let confirmation =
        runtime.environment.sign_value(Confirmation { node: runtime.environment.node, id, status });
    runtime.send_reply(sender, &Item::ReportAcknowledgment(confirmation));
}

impl Deliveries {
    fn is_holder(&self, runtime: &Runtime) -> bool {
        !self.is_retiring && list_holders(&runtime.get_configuration()).contains(&runtime.environment.node)
    }

    /// Stores the `reports` that `sender` has sent, if recorders ask this device.
    pub fn handle_reports(
        &self,
        runtime: &mut Runtime,
        replica: &mut Replica,
        sender: NodeId,
        reports: &[SignedReport],
    ) {
        let (id, environment) = (compute_batch_id(reports), &runtime.environment);
        if reports.len() > 1 && encode_value(reports).len() > 2 * CHUNK_BYTES {
            return;
        }
        if !self.is_holder(runtime) {
            return send_acknowledgment(runtime, sender, id, ConfirmationStatus::Unable);
        }
        let mesh = &environment.mesh;
        for signed in reports.iter().filter(|signed| signed.report.is_well_formed()) {
            // Only a recorder can verify the report of a retired device.
            let owner = match signed.find_device(mesh) {
                Some(_) => signed.verify_report(mesh, &*environment.verifier).map(|(node, _)| node),
                None => Some(sender),
            };
            if let Some(owner) = owner {
                replica.insert_report(environment.now, get_key_prefix(mesh, owner), signed.clone());
            }
        }
        replica.queue_acknowledgment(sender, id);
    }

    /// Returns whether the unreplicated entries are worth a batch. A claim waits for its delivery until its cycle ends, and
    /// the reports of an outage wait for the end of its recovery.
    fn has_due_entry(&self, runtime: &mut Runtime, is_binding_round_complete: bool) -> bool {
        let is_outage_report = |event: &Event| matches!(event, Event::Missed { .. } | Event::Offered);
        let is_recovered = is_binding_round_complete
            && runtime
                .get_device_state()
                .accounts
                .list_unreplicated_entries()
                .any(|entry| is_outage_report(&entry.event))
            && poll_recovery_end(&mut runtime.environment, &runtime.transport);
        let mut entries = runtime.get_device_state().accounts.list_unreplicated_entries();
        entries.any(|entry| match entry.event {
            _ if self.is_retiring => true,
            Event::Claimed { .. } => entry.cycle != runtime.environment.get_cycle_position().cycle,
            Event::Missed { .. } => is_recovered,
            Event::Offered => is_recovered || entry.cycle != runtime.environment.get_cycle_position().cycle,
            _ => true,
        })
    }

    /// Returns the next batch of this device's reports, once it is within the rate limit and its turn has come.
    fn poll_own_batch(&mut self, runtime: &mut Runtime) -> Option<Vec<SignedReport>> {
        let is_write_pending = self.is_write_pending(&runtime.store);
        let (environment, replication) = (&mut runtime.environment, &mut self.replication);
        let (mesh, now) = (environment.mesh.clone(), environment.now);
        let interval = mesh.get_policy().period.max(estimate_fetch_time(&mesh) * 2);
        // A multiplicative hash separates the turns of adjacent devices.
        let delay = get_spread_time(&mesh) / 256 * (environment.node.0.wrapping_mul(0x9e37_79b9) >> 24);
        let budget_delay = (replication.budget_time - now).saturating_sub(interval * (MAX_BURST_COUNT - 1));
        let is_due = self.is_retiring
            || (environment.poll_deadline(Timer::DeliveryReportRateLimit, now + budget_delay)
                && environment.poll_deadline(
                    Timer::DeliveryReportDelay,
                    *replication.due_time.get_or_insert(now) + delay,
                ));
        // A volume that this disk may lose would be reported again under another boot.
        if !is_due || is_write_pending {
            return None;
        }
        (replication.due_time, replication.budget_time) = (None, replication.budget_time.max(now) + interval);
        let environment = &runtime.environment;
        let reports =
            runtime.get_device_state().accounts.list_next_reports(get_key_prefix(&mesh, environment.node));
        let batch = collect_batch(reports.map(|report| SignedReport {
            signature: environment.sign_digest(report.get_digest(&mesh)),
            report,
        }));
        if let Some(signed) = batch.iter().find(|signed| signed.report.boot == self.claims.boot) {
            self.claims.signed_end = signed.report.get_end_index();
        }
        Some(batch)
    }

    fn advance_own_transfer(
        &mut self,
        runtime: &mut Runtime,
        replica: &mut Replica,
        is_paused: bool,
        is_due: bool,
    ) {
        if !is_due || is_paused {
            self.replication.due_time = None;
        } else if self.replication.own.is_none()
            && let Some(batch) = self.poll_own_batch(runtime)
        {
            for signed in batch.iter().filter(|_| self.is_holder(runtime)) {
                replica.insert_report(runtime.environment.now, signed.report.device, signed.clone());
            }
            self.replication.own = Some(Transfer::new(batch));
        }
        let own = &mut self.replication.own;
        if let Some(transfer) =
            own.take_if(|transfer| transfer.poll_copies(runtime, is_paused, Topic::OwnReports))
        {
            let accounts = runtime.store.modify_accounts();
            transfer.reports.iter().for_each(|signed| accounts.mark_replicated(&signed.report));
            runtime.environment.request_pass();
        }
    }

    fn advance_handover(&mut self, runtime: &mut Runtime, replica: &mut Replica, is_paused: bool) {
        let replication = &mut self.replication;
        if replication.handover.is_none()
            && !is_paused
            && runtime.environment.poll_deadline(Timer::DeliveryHandover, replication.next_handover_time)
        {
            replication.handover = Some(Transfer::new(collect_batch(replica.list_reports().cloned())));
        }
        let handover = &mut replication.handover;
        if let Some(transfer) =
            handover.take_if(|transfer| transfer.poll_copies(runtime, is_paused, Topic::HeldReports))
        {
            transfer.reports.iter().for_each(|signed| replica.remove_report(signed.get_id()));
            let environment = &mut runtime.environment;
            replication.next_handover_time =
                environment.now + get_chunk_interval(&environment.mesh) * HANDOVER_CHUNK_COUNT;
            environment.request_pass();
        }
    }

    /// Sends the acknowledgments and the reports that are due.
    pub fn advance_replication(
        &mut self,
        runtime: &mut Runtime,
        replica: &mut Replica,
        is_binding_round_complete: bool,
    ) {
        for (sender, id) in replica.take_due_acknowledgments() {
            send_acknowledgment(runtime, sender, id, ConfirmationStatus::Done);
        }
        let is_due = self.has_due_entry(runtime, is_binding_round_complete);
        let is_handing_over = replica.count_bytes() > 0 && !self.is_holder(runtime);
        let is_paused = (is_due || is_handing_over || self.replication.own.is_some())
            && !self.is_retiring
            && poll_pause(runtime, is_binding_round_complete);
        self.advance_own_transfer(runtime, replica, is_paused, is_due);
        if is_handing_over {
            self.advance_handover(runtime, replica, is_paused);
        } else {
            self.replication.handover = None;
        }
        replica
            .find_write_time()
            .into_iter()
            .for_each(|time| _ = runtime.environment.poll_deadline(Timer::ReplicaWrite, time));
    }
}
