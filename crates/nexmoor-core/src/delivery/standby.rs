//! Keeps a **standby copy** of each delivery at a neighbor, from its report until the replicas have it.
//!
//! Invariant: a neighbor drops a copy only once the device has stated that the replicas hold it. Any other copy goes to the
//! replicas. A copy crosses one link, so it does not wait for the binding round.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::accounts::build_reports;
use super::replication::MAX_REQUEST_BYTES;
use super::transfer::{collect_chunk, send_acknowledgment};
use super::{
    Deliveries, Event, KeyPrefix, Replica, ReportAction, ReportId, ReportRequest, SignedReport,
    count_holdback_cycles, get_key_prefix,
};
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::rpc::{OutboundRequest, Topic};
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{ConfirmationStatus, Item};
use crate::{Instant, NodeId};

/// The longest wait of a client for a copy. It is below the request timeout of the example controllers of all releases.
pub const MAX_COPY_WAIT: Duration = Duration::from_secs(3);
/// A neighbor whose write of a copy has taken this long, as on a full disk, refuses, so that the sender asks the next.
const MAX_WRITE_TIME: Duration = Duration::from_secs(1);
/// A copy goes to the replicas once its boot has sent no further one for this many periods. That covers a failed collector.
const STANDBY_PERIOD_COUNT: u32 = 2;
/// Beyond this memory, the oldest copy goes to the replicas at once. It holds a day's copies of three neighbors.
const MAX_COPY_BYTES: usize = 256 << 10;

/// The entries that the replicas hold: for each of a device's latest two boots, its id and the last sequence number. A number
/// alone would not do, since an empty or restored disk passes the numbers of entries that it lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplicatedEntries(pub(super) [Option<([u8; 6], u64)>; 2]);

struct StandbyCopy {
    id: ReportId,
    signed: SignedReport,
    owner: KeyPrefix,
    boot: [u8; 6],
    last_sequence: u64,
    byte_count: usize,
    /// When its boot last sent a copy. It is `None` until the first pass after a start.
    renewal_time: Option<Instant>,
    is_saved: bool,
}

/// The copies that this device holds for its neighbors.
#[derive(Default)]
pub(super) struct StandbyCopies {
    /// Oldest first.
    copies: VecDeque<StandbyCopy>,
    /// These start no write of their own, since a copy that returns after a restart only repeats a report.
    pub unsaved_releases: Vec<ReportId>,
    /// Since when some copy has waited for the start or the end of its write.
    wait_start: Option<Instant>,
    /// The latest request of each neighbor since then, until it is refused.
    waiting_requests: BTreeMap<NodeId, Digest>,
}

impl StandbyCopies {
    /// Adds `signed`, unless it is held or is no report of one device. Without `now`, it is from the log.
    pub fn insert_copy(&mut self, now: Option<Instant>, signed: SignedReport) -> Option<()> {
        let SignedReport::Device(packed, _) = &signed else { return None };
        let (report, id) = (packed.unpack_report()?, signed.get_id());
        let (owner, boot, last_sequence) = (report.device, report.boot, report.sequences.last);
        for copy in self.copies.iter_mut().filter(|copy| (copy.owner, copy.boot) == (owner, boot)) {
            copy.renewal_time = now;
        }
        if self.copies.iter().all(|copy| copy.id != id) {
            let (renewal_time, is_saved) = (now, now.is_none());
            let byte_count = size_of::<StandbyCopy>() + encode_value(&signed).len();
            self.copies.push_back(StandbyCopy {
                id,
                signed,
                owner,
                boot,
                last_sequence,
                byte_count,
                renewal_time,
                is_saved,
            });
        }
        Some(())
    }

    fn release_copies(&mut self, owner: KeyPrefix, ReplicatedEntries(ends): ReplicatedEntries) {
        self.copies.retain(|copy| {
            let covers_copy =
                |(boot, sequence): &(_, u64)| *boot == copy.boot && copy.last_sequence <= *sequence;
            let is_released = copy.owner == owner && ends.iter().flatten().any(covers_copy);
            self.unsaved_releases.extend((is_released && copy.is_saved).then_some(copy.id));
            !is_released
        });
    }

    pub fn has_unsaved_copy(&self) -> bool {
        self.copies.iter().any(|copy| !copy.is_saved)
    }

    /// Notes that all earlier writes are durable at `now`.
    pub fn handle_write_end(&mut self, now: Instant) {
        self.wait_start = self.has_unsaved_copy().then_some(now);
        if self.wait_start.is_none() {
            self.waiting_requests.clear();
        }
    }

    /// Refuses the requests whose write is overdue. Their copies stay in memory, since the other neighbors' disks may be full too.
    fn refuse_overdue_requests(&mut self, runtime: &mut Runtime) {
        if let Some(start) = self.wait_start.filter(|_| !self.waiting_requests.is_empty())
            && runtime.environment.poll_deadline(Timer::DeliveryHandover, start + MAX_WRITE_TIME)
        {
            for (sender, id) in core::mem::take(&mut self.waiting_requests) {
                send_acknowledgment(runtime, sender, id, ConfirmationStatus::Unable);
            }
        }
    }

    pub fn take_unsaved_copies(&mut self) -> impl Iterator<Item = SignedReport> {
        let unsaved = self
            .copies
            .iter_mut()
            .filter_map(|copy| (!core::mem::replace(&mut copy.is_saved, true)).then_some(copy));
        unsaved.map(|copy| copy.signed.clone())
    }

    fn count_bytes(&self) -> usize {
        self.copies.iter().map(|copy| copy.byte_count).sum()
    }

    /// Removes and returns the copies that are due at the replicas, with their devices. With `is_retiring`, all are.
    fn take_due_copies(
        &mut self,
        environment: &mut Environment,
        is_retiring: bool,
    ) -> Vec<(KeyPrefix, SignedReport)> {
        let period_count = STANDBY_PERIOD_COUNT + count_holdback_cycles(&environment.mesh);
        let (now, delay) = (environment.now, environment.mesh.get_policy().period * period_count);
        let (mut due, mut byte_count) = (Vec::new(), self.count_bytes());
        self.copies.retain_mut(|copy| {
            let deadline = *copy.renewal_time.get_or_insert(now) + delay;
            let is_due = is_retiring
                || byte_count > MAX_COPY_BYTES
                || environment.poll_deadline(Timer::DeliveryHandover, deadline);
            byte_count -= if is_due { copy.byte_count } else { 0 };
            due.extend(is_due.then(|| (copy.owner, copy.signed.clone())));
            !is_due
        });
        due
    }
}

/// This device's outstanding copy.
struct CopyRequest {
    id: Digest,
    request: Arc<ReportRequest>,
    /// Until when clients wait for it.
    deadline: Instant,
}

/// The state of this boot's own copies.
#[derive(Default)]
pub(super) struct CopySender {
    outstanding: Option<CopyRequest>,
    /// The sequence number up to which neighbors have acknowledged copies.
    pub copied_sequence: u64,
    /// The neighbors with copies that they may not drop yet, and what they have been told last.
    holders: BTreeSet<KeyPrefix>,
    announced: ReplicatedEntries,
}

fn list_neighbors(environment: &Environment) -> impl Iterator<Item = NodeId> {
    environment.mesh.get_neighbors(environment.node).iter().map(|neighbor| neighbor.node)
}

impl Deliveries {
    /// Returns whether a client should wait for a standby copy before it gets the reply to a durable report.
    pub fn is_copy_pending(&self, runtime: &Runtime) -> bool {
        let Runtime { environment, transport, store, .. } = runtime;
        let is_in_time = |request: &CopyRequest| environment.now < request.deadline;
        self.copy_sender.outstanding.as_ref().map_or(self.is_write_pending(store), is_in_time)
            && list_neighbors(environment).any(|node| transport.is_reachable(environment, node))
    }

    /// Drops the copies of `sender` that `replicated` covers, and stores those of `request`.
    pub(super) fn keep_copies(
        &self,
        runtime: &mut Runtime,
        replica: &mut Replica,
        (sender, request): (NodeId, &ReportRequest),
        replicated: ReplicatedEntries,
    ) {
        let (environment, reports) = (&runtime.environment, &request.reports);
        if !environment.mesh.are_neighbors(sender, environment.node)
            || encode_value(reports).len() > MAX_REQUEST_BYTES
        {
            return;
        }
        replica.standby.release_copies(get_key_prefix(&environment.mesh, sender), replicated);
        let is_own = |signed: &SignedReport| {
            matches!(signed, SignedReport::Device(..))
                && signed
                    .verify_reports(&environment.mesh, &*environment.verifier)
                    .is_some_and(|own| own[0].0 == sender)
        };
        if reports.is_empty() || !reports.iter().all(is_own) {
            return;
        }
        if self.is_retiring {
            return send_acknowledgment(runtime, sender, request.compute_id(), ConfirmationStatus::Unable);
        }
        reports
            .iter()
            .for_each(|signed| _ = replica.standby.insert_copy(Some(environment.now), signed.clone()));
        replica.queue_acknowledgment(sender, request.compute_id());
        replica.standby.wait_start.get_or_insert(environment.now);
        replica.standby.waiting_requests.insert(sender, request.compute_id());
    }

    /// Returns what a neighbor may drop. While transfers fail, the replicated sequence also passes entries that only this
    /// device's history holds.
    fn find_replicated_entries(&self, runtime: &Runtime) -> ReplicatedEntries {
        match self.replication.failure_count {
            0 => runtime.get_device_state().accounts.find_replicated_entries(self.claims.boot),
            _ => self.copy_sender.announced,
        }
    }

    /// Returns the request for the next entries up to the latest delivery, if neither a neighbor nor the replicas have those.
    fn build_copy_request(&self, runtime: &Runtime) -> Option<CopyRequest> {
        let (environment, accounts) = (&runtime.environment, &runtime.get_device_state().accounts);
        let sequence = self.copy_sender.copied_sequence.max(accounts.get_replicated_sequence());
        let is_delivery = |event: Event| matches!(event, Event::Delivered { .. });
        let last = accounts.list_entries(sequence).filter(|own| is_delivery(own.entry.event)).last()?;
        let entries = accounts.list_entries(sequence).take_while(|own| own.sequence <= last.sequence);
        let reports = build_reports(get_key_prefix(&environment.mesh, environment.node), entries);
        let reports =
            collect_chunk(reports.iter().map(|report| SignedReport::sign_report(environment, report)));
        let request =
            ReportRequest { action: ReportAction::Keep(self.find_replicated_entries(runtime)), reports };
        let deadline = environment.now + MAX_COPY_WAIT.min(environment.mesh.get_policy().period / 10);
        Some(CopyRequest { id: request.compute_id(), request: Arc::new(request), deadline })
    }

    fn advance_own_copy(&mut self, runtime: &mut Runtime) -> Option<()> {
        if !runtime.get_device_state().accounts.has_unreplicated_delivery() {
            self.copy_sender.outstanding = None;
            return None;
        }
        // An entry that this disk may lose could be recorded again with another volume.
        if self.copy_sender.outstanding.is_none() && !self.is_write_pending(&runtime.store) {
            self.copy_sender.outstanding = self.build_copy_request(runtime);
        }
        let (sender, Runtime { environment, rpc, store, .. }) = (&mut self.copy_sender, &mut *runtime);
        let CopyRequest { id, request, .. } = sender.outstanding.as_ref()?;
        let mut neighbors = Vec::from_iter(list_neighbors(environment));
        let rotation = environment.node.to_index().checked_rem(neighbors.len())?;
        neighbors.rotate_left(rotation);
        let call = rpc.publish_topic(Topic::StandbyCopy, *id, || {
            OutboundRequest::new(Audience::Any, neighbors, Item::DeliveryReports(request.clone()))
        });
        call.is_finished().then_some(())?;
        sender.holders.extend(call.get_target().map(|node| get_key_prefix(&environment.mesh, node)));
        for report in request.reports.iter().filter_map(SignedReport::unpack_reports).flatten() {
            store.modify_accounts().mark_receipts_replicated(&report.entries);
            sender.copied_sequence = report.sequences.last;
        }
        sender.outstanding = None;
        environment.request_pass();
        // The next entries of a backlog follow at once, so a client's wait has no gap.
        self.copy_sender.outstanding =
            self.build_copy_request(runtime).filter(|_| !self.is_write_pending(&runtime.store));
        Some(())
    }

    /// Tells the neighbors once which copies they may drop. The next copy repeats that.
    fn announce_replicated_entries(&mut self, runtime: &mut Runtime) {
        let (replicated, sender) = (self.find_replicated_entries(runtime), &mut self.copy_sender);
        if core::mem::replace(&mut sender.announced, replicated) != replicated {
            let is_holder =
                |node: &NodeId| sender.holders.contains(&get_key_prefix(&runtime.environment.mesh, *node));
            let holders = Vec::from_iter(list_neighbors(&runtime.environment).filter(is_holder));
            let request = ReportRequest { action: ReportAction::Keep(replicated), reports: Vec::new() };
            let item = Item::DeliveryReports(Arc::new(request));
            holders.into_iter().for_each(|node| runtime.send_reply(node, &item));
            if runtime.get_device_state().accounts.get_replicated_sequence() >= sender.copied_sequence {
                sender.holders.clear();
            }
        }
    }

    /// Sends and releases this device's copies, and passes the overdue ones of its neighbors to `replica`.
    pub(super) fn advance_standby_copies(&mut self, runtime: &mut Runtime, replica: &mut Replica) {
        self.advance_own_copy(runtime);
        replica.standby.refuse_overdue_requests(runtime);
        if !self.copy_sender.holders.is_empty() {
            self.announce_replicated_entries(runtime);
        }
        let environment = &mut runtime.environment;
        for (owner, signed) in replica.standby.take_due_copies(environment, self.is_retiring) {
            replica.insert_report(environment.get_mesh_time(), owner, signed);
            environment.request_pass();
        }
    }
}
