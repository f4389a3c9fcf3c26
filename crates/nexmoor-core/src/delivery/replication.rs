//! Takes this device's reports to its collector or its replicas, and hands over those that it no longer has to hold.
//!
//! Invariant: nothing is sent while inputs or the binding round need the radio, except by a device that is being retired.
//! Each transfer has one request outstanding, which a newer one replaces.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::accounts::{NumberedEntry, build_reports};
use super::collector::{Collector, get_closing_time, is_collecting};
use super::placement::{count_holdback_cycles, has_batches, is_held_back, list_collectors, list_holders};
use super::transfer::{Transfer, collect_chunk, get_response_time, get_spread_time, send_acknowledgment};
use super::{
    Deliveries, DeliveryReport, Event, Replica, ReportAction, ReportRequest, SignedReport, format1,
    get_key_prefix,
};
use crate::archive::{CHUNK_BYTES, get_chunk_interval, poll_pause};
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::timer::Timer;
use crate::transport::{Audience, Transport};
use crate::wire::{ConfirmationStatus, Item};
use crate::{Instant, NodeId};

/// The requests that a device may send without a pause.
const MAX_BURST_COUNT: u32 = 3;
/// A device hands over one chunk in this many chunk intervals, since the members of several sites may do so at once.
const HANDOVER_CHUNK_COUNT: u32 = 8;
/// While no collector acknowledges, one attempt in this many goes straight to the replicas.
const DIRECT_ATTEMPT_INTERVAL: usize = 4;
/// The most bytes in a request to a replica. The longest batch has 256 entries of 35 bytes.
pub(super) const MAX_REQUEST_BYTES: usize = 12 * CHUNK_BYTES;

/// Returns whether a further round has had its time since the binding one. All devices behind an outage report at once, and
/// their reports would delay that round.
fn poll_recovery_end(environment: &mut Environment, transport: &Transport) -> bool {
    let delay = (environment.timing.get_round_time() * 3).min(environment.mesh.get_policy().period / 4);
    let completion_time = transport.find_completion_time(environment.get_cycle_position().cycle);
    completion_time.is_some_and(|time| environment.poll_deadline(Timer::DeliveryReportDelay, time + delay))
}

/// This device's outstanding reports.
enum OwnTransfer {
    /// To a collector, until `cycle` ends.
    Collected { id: Digest, request: Arc<ReportRequest>, cycle: u64 },
    /// Straight to the replicas. From `expiry` on, later entries may replace it.
    Direct { transfer: Transfer, expiry: Instant },
}

impl OwnTransfer {
    fn get_reports(&self) -> &[SignedReport] {
        match self {
            Self::Collected { request, .. } | Self::Direct { transfer: Transfer { request, .. }, .. } => {
                &request.reports
            }
        }
    }

    fn new_direct(environment: &Environment, reports: Vec<SignedReport>, rotation: usize) -> Self {
        let timeout = environment.mesh.get_policy().period.max(get_response_time(environment) * 4);
        Self::Direct { transfer: Transfer::new(reports, rotation), expiry: environment.now + timeout }
    }

    /// Returns whether the replicas hold the reports.
    fn poll_acknowledgment(&mut self, runtime: &mut Runtime, is_paused: bool) -> bool {
        let (id, request, cycle) = match self {
            Self::Direct { transfer, .. } => {
                return transfer.poll_copies(runtime, is_paused, Topic::OwnReports);
            }
            Self::Collected { .. } if is_paused => return false,
            Self::Collected { id, request, cycle } => (*id, request, *cycle),
        };
        let Runtime { environment, transport, rpc, .. } = runtime;
        let mesh = &environment.mesh;
        let call = rpc.publish_topic(Topic::CollectedReports, id, || {
            // The members take turns, so one that acknowledges and drops leaves gaps, which a recorder notices.
            let mut members = list_collectors(mesh, mesh.get_node_shard(environment.node));
            let rotation = cycle % members.len().max(1) as u64;
            members.rotate_left(rotation as usize);
            let work_time =
                get_closing_time(environment) - environment.now + get_response_time(environment) * 2;
            let response_time = environment.timing.get_local_timeout();
            OutboundRequest {
                policy: RetryPolicy { response_time, work_time, ..RetryPolicy::DEFAULT },
                ..OutboundRequest::new(Audience::Any, members, Item::DeliveryReports(request.clone()))
            }
        });
        let is_finished = call.is_finished();
        if !is_finished && call.has_tried_all(|node| transport.is_reachable(environment, node)) {
            *self = Self::new_direct(environment, request.reports.clone(), 0);
            environment.request_pass();
        }
        is_finished
    }
}

#[derive(Default)]
pub(super) struct Replication {
    own: Option<OwnTransfer>,
    /// The consecutive transfers that have expired without an acknowledgment.
    pub failure_count: usize,
    /// The highest sequence number in an acknowledged report. A ledger with that report knows which earlier ones it lacks.
    pub announced_sequence: u64,
    /// Since when this device's next request has been due, without a pause.
    due_time: Option<Instant>,
    /// When the requests so far are within the rate limit.
    budget_time: Instant,
    collector: Collector,
    handover: Option<Transfer>,
    next_handover_time: Instant,
}

impl Deliveries {
    fn is_holder(&self, runtime: &Runtime) -> bool {
        !self.is_retiring && list_holders(&runtime.get_configuration()).contains(&runtime.environment.node)
    }

    /// Handles the `request` that `sender` has sent.
    pub fn handle_reports(
        &mut self,
        runtime: &mut Runtime,
        replica: &mut Replica,
        sender: NodeId,
        request: &ReportRequest,
    ) {
        match request.action {
            ReportAction::Store => self.store_reports(runtime, replica, sender, request),
            ReportAction::Keep(replicated) => {
                self.keep_copies(runtime, replica, (sender, request), replicated)
            }
            ReportAction::Collect => self.replication.collector.handle_request(runtime, sender, request),
        }
    }

    /// Stores the reports of `request`, if recorders ask this device.
    fn store_reports(
        &self,
        runtime: &mut Runtime,
        replica: &mut Replica,
        sender: NodeId,
        request: &ReportRequest,
    ) {
        let (id, environment, reports) = (request.compute_id(), &runtime.environment, &request.reports);
        if encode_value(reports).len() > if reports.len() > 1 { 2 * CHUNK_BYTES } else { MAX_REQUEST_BYTES } {
            return;
        }
        if !self.is_holder(runtime) {
            return send_acknowledgment(runtime, sender, id, ConfirmationStatus::Unable);
        }
        let mesh = &environment.mesh;
        for signed in reports.iter().filter(|signed| !matches!(signed, SignedReport::Bundle(..))) {
            // Only a recorder can verify a report of a former manifest, and has the time for a pairing for each device.
            let owner = match signed.has_known_signers(mesh) && !matches!(signed, SignedReport::Aggregate(..))
            {
                true => signed
                    .verify_reports(mesh, &*environment.verifier)
                    .and_then(|reports| Some(reports.first()?.0)),
                false => Some(sender),
            };
            if let Some(owner) = owner {
                replica.insert_report(
                    environment.get_mesh_time(),
                    get_key_prefix(mesh, owner),
                    signed.clone(),
                );
            }
        }
        replica.queue_acknowledgment(sender, id);
    }

    /// Returns whether the entries after `sequence` are worth a request. A claim waits for its delivery until its cycle ends,
    /// and the reports of an outage wait for the end of its recovery.
    fn has_due_entry(&self, runtime: &mut Runtime, sequence: u64, is_binding_round_complete: bool) -> bool {
        let is_outage_report = |event: &Event| matches!(event, Event::Missed { .. } | Event::Offered);
        let is_recovered = is_binding_round_complete
            && runtime
                .get_device_state()
                .accounts
                .list_entries(sequence)
                .any(|own| is_outage_report(&own.entry.event))
            && poll_recovery_end(&mut runtime.environment, &runtime.transport);
        let mut entries = runtime.get_device_state().accounts.list_entries(sequence).map(|own| own.entry);
        let (environment, cycle) = (&runtime.environment, runtime.environment.get_cycle_position().cycle);
        entries.any(|entry| match entry.event {
            _ if self.is_retiring => true,
            _ if is_held_back(&environment.mesh, environment.node, [entry.cycle, cycle]) => false,
            Event::Claimed { .. } => entry.cycle != cycle,
            Event::Missed { .. } => is_recovered,
            Event::Offered => is_recovered || entry.cycle != cycle,
            _ => true,
        })
    }

    /// Returns whether this device's next request is within the rate limit, and its turn has come.
    fn poll_own_turn(&mut self, runtime: &mut Runtime, is_direct: bool) -> bool {
        // An entry that this disk may lose could be recorded again with another volume.
        let is_durable = !self.is_write_pending(&runtime.store);
        let (environment, replication) = (&mut runtime.environment, &mut self.replication);
        let (period, now) = (environment.mesh.get_policy().period, environment.now);
        let (interval, spread_time) =
            if is_direct { (period, get_spread_time(&environment.mesh)) } else { (period / 2, period / 20) };
        // A multiplicative hash separates the turns of adjacent devices.
        let delay = spread_time / 256 * (environment.node.0.wrapping_mul(0x9e37_79b9) >> 24);
        let budget_delay = (replication.budget_time - now).saturating_sub(interval * (MAX_BURST_COUNT - 1));
        let is_due = self.is_retiring
            || (environment.poll_deadline(Timer::DeliveryReportRateLimit, now + budget_delay)
                && environment.poll_deadline(
                    Timer::DeliveryReportDelay,
                    *replication.due_time.get_or_insert(now) + delay,
                )
                && (is_direct || is_collecting(environment)));
        if is_due && is_durable {
            (replication.due_time, replication.budget_time) =
                (None, replication.budget_time.max(now) + interval);
        }
        is_due && is_durable
    }

    /// Signs a chunk of the reports of an earlier release, or else of the entries after `sequence`.
    fn sign_own_reports(&mut self, runtime: &Runtime, sequence: u64, is_direct: bool) -> Vec<SignedReport> {
        let (environment, accounts) = (&runtime.environment, &runtime.get_device_state().accounts);
        let device = get_key_prefix(&environment.mesh, environment.node);
        if accounts.has_format1_backlog() && sequence <= accounts.get_replicated_sequence() {
            return collect_chunk(accounts.list_format1_reports(device).map(|report| {
                let signature = environment.sign_digest(report.get_digest(&environment.mesh));
                SignedReport::Format1(format1::SignedReport { report, signature })
            }));
        }
        // An open claim waits for its delivery, which saves the bytes of its volume in a batch.
        let (mut entries, cycle) =
            (Vec::from_iter(accounts.list_entries(sequence)), environment.get_cycle_position().cycle);
        entries.pop_if(|last| {
            !self.is_retiring
                && last.entry.cycle == cycle
                && matches!(last.entry.event, Event::Claimed { .. })
        });
        let sign_entries = |entries: &[NumberedEntry]| {
            let mut reports = build_reports(device, entries.iter().copied());
            if count_holdback_cycles(&environment.mesh) > 0 {
                reports = reports.into_iter().map(DeliveryReport::remove_reported_grants).collect();
            }
            let signed = collect_chunk(reports.iter().map(|report| {
                let row = if is_direct { None } else { SignedReport::sign_row(environment, report) };
                row.unwrap_or_else(|| SignedReport::sign_report(environment, report))
            }));
            (reports[..signed.len()].last().map_or(0, |report| report.sequences.last), signed)
        };
        let (mut last_sequence, mut signed) = sign_entries(&entries);
        // A backlog of several requests begins with its last entry, so that no export takes a part of it for the whole.
        if let Some(last) = entries.last().filter(|last| last.sequence > last_sequence)
            && self.replication.announced_sequence <= last_sequence
            && !self.is_retiring
        {
            (last_sequence, signed) = sign_entries(&[*last]);
        }
        self.claims.signed_sequence = self.claims.signed_sequence.max(last_sequence);
        signed
    }

    fn finish_own_transfer(&mut self, runtime: &mut Runtime, transfer: &OwnTransfer) {
        let (accounts, mut is_consecutive) = (runtime.store.modify_accounts(), true);
        for signed in transfer.get_reports() {
            for report in signed.unpack_reports().into_iter().flatten() {
                if runtime.environment.mesh.get_node_count() > 1 {
                    accounts.mark_receipts_replicated(&report.entries);
                }
                if let SignedReport::Format1(signed) = signed {
                    accounts.mark_format1_replicated(&signed.report);
                } else {
                    is_consecutive &= accounts.mark_replicated(report.sequences);
                    let announced = &mut self.replication.announced_sequence;
                    *announced = report.sequences.last.max(*announced);
                }
            }
        }
        // The attempts during an outage must not delay the backlog after it.
        if core::mem::take(&mut self.replication.failure_count) > 0 || !is_consecutive {
            self.replication.budget_time = runtime.environment.now;
        }
        runtime.environment.request_pass();
    }

    /// Ends the outstanding transfer if its time is over. A direct one continues while there is nothing else to send.
    fn expire_own_transfer(&mut self, runtime: &mut Runtime, has_unsigned_entry: bool) {
        let environment = &mut runtime.environment;
        let has_expired = |own: &mut OwnTransfer| match own {
            OwnTransfer::Collected { cycle, .. } => {
                self.is_retiring || *cycle != environment.get_cycle_position().cycle
            }
            OwnTransfer::Direct { expiry, .. } => {
                has_unsigned_entry && environment.poll_deadline(Timer::DeliveryReportDelay, *expiry)
            }
        };
        match self.replication.own.take_if(has_expired) {
            Some(own) if matches!(&own, OwnTransfer::Direct { transfer, .. } if transfer.has_copy()) => {
                self.finish_own_transfer(runtime, &own)
            }
            Some(_) => self.replication.failure_count += 1,
            None => {}
        }
    }

    fn advance_own_transfer(
        &mut self,
        runtime: &mut Runtime,
        replica: &mut Replica,
        is_binding_round_complete: bool,
    ) {
        let (signed_sequence, mesh) = (self.claims.signed_sequence, runtime.environment.mesh.clone());
        let replicated_sequence = runtime.get_device_state().accounts.get_replicated_sequence();
        let has_unsigned_entry =
            self.has_due_entry(runtime, signed_sequence.max(replicated_sequence), is_binding_round_complete);
        self.expire_own_transfer(runtime, has_unsigned_entry);
        let (accounts, failure_count) =
            (&runtime.get_device_state().accounts, self.replication.failure_count);
        // Replicas that cannot write acknowledge nothing, and still serve recorders. So later entries do not wait for them.
        let sequence = match failure_count > usize::from(has_batches(&mesh))
            && has_unsigned_entry
            && !self.is_retiring
        {
            true => signed_sequence.max(accounts.get_replicated_sequence()),
            false => accounts.get_replicated_sequence(),
        };
        let has_format1_backlog = accounts.has_format1_backlog();
        let is_due = match self.replication.own {
            None => has_format1_backlog || self.has_due_entry(runtime, sequence, is_binding_round_complete),
            Some(_) => false,
        };
        let is_paused = (is_due || self.replication.own.is_some())
            && !self.is_retiring
            && poll_pause(runtime, is_binding_round_complete);
        let is_direct = !has_batches(&mesh)
            || self.is_retiring
            || has_format1_backlog
            || (failure_count + 1).is_multiple_of(DIRECT_ATTEMPT_INTERVAL);
        if !is_due || is_paused {
            self.replication.due_time = None;
        } else if self.poll_own_turn(runtime, is_direct) {
            let (reports, environment) =
                (self.sign_own_reports(runtime, sequence, is_direct), &runtime.environment);
            self.replication.own = Some(if is_direct {
                for signed in reports.iter().filter(|_| self.is_holder(runtime)) {
                    let owner = get_key_prefix(&mesh, environment.node);
                    replica.insert_report(environment.get_mesh_time(), owner, signed.clone());
                }
                OwnTransfer::new_direct(environment, reports, failure_count)
            } else {
                let request = Arc::new(ReportRequest { action: ReportAction::Collect, reports });
                OwnTransfer::Collected {
                    id: request.compute_id(),
                    request,
                    cycle: environment.get_cycle_position().cycle,
                }
            });
        }
        if let Some(own) = self.replication.own.take_if(|own| own.poll_acknowledgment(runtime, is_paused)) {
            self.finish_own_transfer(runtime, &own);
        }
    }

    fn advance_handover(&mut self, runtime: &mut Runtime, replica: &mut Replica, is_paused: bool) {
        let replication = &mut self.replication;
        if replication.handover.is_none()
            && !is_paused
            && runtime.environment.poll_deadline(Timer::DeliveryHandover, replication.next_handover_time)
        {
            let reports = collect_chunk(replica.list_reports().cloned());
            replication.handover = (!reports.is_empty()).then(|| Transfer::new(reports, 0));
        }
        let handover = &mut replication.handover;
        if let Some(transfer) =
            handover.take_if(|transfer| transfer.poll_copies(runtime, is_paused, Topic::HeldReports))
        {
            let environment = &mut runtime.environment;
            let mut delay = get_chunk_interval(&environment.mesh) * HANDOVER_CHUNK_COUNT;
            for signed in &transfer.request.reports {
                match transfer
                    .find_sole_replica()
                    .is_some_and(|node| signed.has_entries_of(&environment.mesh, node))
                {
                    true => delay = environment.mesh.get_policy().period,
                    false => replica.remove_report(signed.get_id()),
                }
            }
            replication.next_handover_time = environment.now + delay;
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
        if self.has_backlog(&runtime.store) || self.replication.own.is_some() {
            self.advance_own_transfer(runtime, replica, is_binding_round_complete);
        }
        self.advance_standby_copies(runtime, replica);
        let collector = &mut self.replication.collector;
        if collector.is_active() {
            collector.follow_cycle(&runtime.environment);
            if !poll_pause(runtime, is_binding_round_complete) {
                collector.advance_batch(runtime);
            }
        }
        if replica.count_bytes() > 0 && !self.is_holder(runtime) {
            let is_paused = !self.is_retiring && poll_pause(runtime, is_binding_round_complete);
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
