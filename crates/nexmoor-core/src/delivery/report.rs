//! What a device has granted and delivered, and the signed forms in which that travels. Ledgers store these encodings,
//! which are frozen.

use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

use super::packing::{pack_reports, unpack_reports, unpack_rows_of_batches};
use super::{ReplicatedEntries, ReportBundle, format1};
use crate::crypto::{AggregateSignature, Digest, Signature, Verifier};
use crate::environment::Environment;
use crate::manifest::Policy;
use crate::time::Duration;
use crate::wire::verify_device;
use crate::{Mesh, NodeId, ZoneId};

/// The most entries in one report to a collector or a replica.
pub(super) const MAX_REPORT_ENTRY_COUNT: usize = 128;
/// The most entries in one [`ReportBatch`].
pub(super) const MAX_BATCH_ENTRY_COUNT: usize = 2 * MAX_REPORT_ENTRY_COUNT;
/// The most entries in a report from a device's history: the claims and deliveries of over a day.
pub(super) const MAX_HISTORY_ENTRY_COUNT: usize = 3 * MAX_BATCH_ENTRY_COUNT;
/// The most cycles in one [`Event::Missed`].
pub(super) const MAX_MISSED_COUNT: u16 = 1000;
/// The largest volume of one delivery. It keeps every total finite.
pub const MAX_VOLUME: f64 = 1e15;
/// An entry's sequence number is at least its cycle times this. So the devices of a shard have the same sequence numbers,
/// which then cost nothing in a batch, and an empty disk repeats none.
pub const SEQUENCES_PER_CYCLE: u64 = 256;
/// The largest sequence number and cycle, so that both fit in a signed integer.
const MAX_SEQUENCE: u64 = 1 << 62;
/// The id in the entry of a grant. A device grants a cycle once, so the cycle identifies the grant.
pub(super) const GRANT_ID: ClaimHash = [0; 8];
/// The bytes of a claim's id that the entry of its delivery keeps. They are compared only if the device, the volume and
/// nearly the cycle are equal too, and each byte adds a sixth to a bundle.
const SHORT_ID_BYTES: usize = 3;

/// The first bytes of a device's signing key. Unlike a [`NodeId`], it is the same under every manifest.
pub type KeyPrefix = [u8; 8];
/// The hash of a client's `claim_id`.
pub type ClaimHash = [u8; 8];
/// The hash of a [`SignedReport`].
pub type ReportId = [u8; 8];
/// The hash of a batch's signature.
pub(super) type SignatureHash = [u8; 8];

/// Returns the id in the entry of the delivery under the claim `id`.
pub fn shorten_id(mut id: ClaimHash) -> ClaimHash {
    id[SHORT_ID_BYTES..].fill(0);
    id
}

/// Returns whether `id` is that of a grant or of its delivery, unless an earlier release has recorded the grant.
pub(super) fn is_grant_id(id: ClaimHash) -> bool {
    shorten_id(id) == id
}

/// What has happened at a device in a cycle.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Event {
    /// The agent has granted the cycle. Only a report of [`format1`] has an `id` other than zero.
    Claimed { id: ClaimHash, granted: f64 },
    /// A client has reported its final `volume`, under the first bytes of its claim's `id`, or under the `id` of its
    /// claim of [`format1`]. Any other `id` is that of outage water.
    Delivered { id: ClaimHash, volume: f64 },
    /// The cycle has ended without a grant, at a device whose clients have claimed earlier cycles.
    Unclaimed,
    /// The allocation has settled here within the cycle, although its round lists this device as absent, or this
    /// device has accused a neighbor in the cycle.
    Offered,
    /// This boot has run through `cycle_count` cycles, and has offered no allocation in them, since it lacked their
    /// results or accused a neighbor. In a workflow without an allocation, it has offered no stage.
    Missed { cycle_count: u16 },
    /// The outage water with `id` has not flowed at this entry's time. The next entry states it with its true time.
    Redated { id: ClaimHash },
}

impl Event {
    /// Returns the delivered volume, or 0.
    pub fn get_volume(&self) -> f64 {
        if let Self::Delivered { volume, .. } = *self { volume } else { 0.0 }
    }

    /// Returns whether only a device with a valve has this event. Such a device has an entry about each cycle that it runs in.
    pub fn is_about_grant(&self) -> bool {
        matches!(self, Self::Claimed { .. } | Self::Unclaimed) || self.is_grant_delivery()
    }

    fn is_grant_delivery(&self) -> bool {
        matches!(*self, Self::Delivered { id, .. } if is_grant_id(id))
    }

    pub(super) fn is_well_formed(&self) -> bool {
        match *self {
            Self::Claimed { granted: volume, .. } | Self::Delivered { volume, .. } => {
                (0.0..=MAX_VOLUME).contains(&volume)
            }
            Self::Missed { cycle_count } => (1..=MAX_MISSED_COUNT).contains(&cycle_count),
            Self::Unclaimed | Self::Offered | Self::Redated { .. } => true,
        }
    }
}

/// One event of a device.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// The first cycle that it is about, under the schedule that the device had.
    pub cycle: u64,
    /// The Unix time at which that cycle starts under that schedule, or at which outage water has flowed.
    pub start_ms: u64,
    /// The end of its last cycle, or `start_ms` for outage water.
    pub end_ms: u64,
    /// The manifest that the device ran then. It gives the farm of water in a cycle whose round no ledger has.
    pub manifest_version: u32,
    /// The event.
    pub event: Event,
}

impl Entry {
    /// Returns the entry under the schedule of `policy`, since a device that was cut off may have missed a change of the
    /// period. An [`Event::Missed`] keeps only the cycles that it covers entirely, which may be none.
    pub fn apply_schedule(self, policy: &Policy) -> Option<Self> {
        let find_cycle = |time_ms| policy.locate_cycle(Duration::from_millis(time_ms)).0;
        match self.event {
            Event::Delivered { .. } | Event::Redated { .. } if self.start_ms == self.end_ms => {
                Some(Self { cycle: find_cycle(self.start_ms), ..self })
            }
            Event::Missed { .. } => {
                let cycle =
                    self.start_ms.checked_sub(1).map_or(0, |time_ms| find_cycle(time_ms).saturating_add(1));
                let cycle_count =
                    find_cycle(self.end_ms).saturating_sub(cycle).try_into().unwrap_or(u16::MAX);
                (cycle_count > 0).then_some(Self { cycle, event: Event::Missed { cycle_count }, ..self })
            }
            // The device has had the round of this cycle, and so its schedule.
            _ => Some(self),
        }
    }

    /// Returns whether this is outage water, which may repeat another delivery. An entry of [`format1`] has no time, and is none.
    pub fn is_outage_water(&self) -> bool {
        matches!(self.event, Event::Delivered { .. }) && self.start_ms == self.end_ms && self.start_ms > 0
    }

    /// Returns the cycles that this entry is about.
    pub fn list_cycles(&self) -> Range<u64> {
        let cycle_count = if let Event::Missed { cycle_count } = self.event { cycle_count } else { 1 };
        self.cycle..self.cycle.saturating_add(cycle_count.into())
    }

    /// Returns the sequence number of this entry, if the one before it has `previous`.
    pub(super) fn compute_sequence(&self, previous: u64) -> u64 {
        previous.saturating_add(1).max(self.cycle.saturating_mul(SEQUENCES_PER_CYCLE).min(MAX_SEQUENCE / 2))
    }
}

/// The position of a report among the entries of its disk, whose sequence numbers ascend across boots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequences {
    /// Of the entry before the report, or 0 if there is none. So a reader knows when it lacks entries.
    pub previous: u64,
    /// Of the report's first entry.
    pub first: u64,
    /// Of its last entry.
    pub last: u64,
}

/// Consecutive entries of one device.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeliveryReport {
    /// The device.
    pub device: KeyPrefix,
    /// A random id of the boot that has recorded the entries, or zero in a batch. A report never spans two boots, since a
    /// restored disk lacks entries between them.
    pub boot: [u8; 6],
    /// The sequence numbers.
    pub sequences: Sequences,
    /// At least one entry.
    pub entries: Vec<Entry>,
}

impl DeliveryReport {
    /// Returns the delivered volume in the entries.
    pub fn sum_volumes(&self) -> f64 {
        self.entries.iter().map(|entry| entry.event.get_volume()).sum()
    }

    /// Returns the cycles that the entries are about, with repetitions.
    pub fn list_cycles(&self) -> impl Iterator<Item = u64> {
        self.entries.iter().flat_map(Entry::list_cycles)
    }

    /// Removes each grant whose delivery is in the report. No bill needs its volume, which has 8 incompressible bytes.
    pub(super) fn remove_reported_grants(mut self) -> Self {
        let is_delivery = |entry: &&Entry| entry.event.is_grant_delivery();
        let cycles = Vec::from_iter(self.entries.iter().filter(is_delivery).map(|entry| entry.cycle));
        self.entries.retain(|entry| {
            !matches!(entry.event, Event::Claimed { id: GRANT_ID, .. }) || !cycles.contains(&entry.cycle)
        });
        self
    }

    /// Removes the short ids of the grants' deliveries before `cycle`, which are two thirds of their bytes.
    pub(super) fn remove_short_ids(mut self, cycle: u64) -> Self {
        for entry in
            self.entries.iter_mut().filter(|entry| entry.cycle < cycle && entry.event.is_grant_delivery())
        {
            entry.event = Event::Delivered { id: GRANT_ID, volume: entry.event.get_volume() };
        }
        self
    }

    fn is_well_formed(&self) -> bool {
        let Sequences { previous, first, last } = self.sequences;
        (1..=MAX_HISTORY_ENTRY_COUNT).contains(&self.entries.len())
            && previous < first
            && (first..=MAX_SEQUENCE).contains(&last)
            && self.entries.iter().all(|entry| entry.event.is_well_formed() && entry.cycle <= MAX_SEQUENCE)
    }
}

/// A [`DeliveryReport`] as its device signs it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PackedReport {
    device: KeyPrefix,
    boot: [u8; 6],
    bytes: Vec<u8>,
}

impl PackedReport {
    pub(super) fn new(report: &DeliveryReport) -> Self {
        Self { device: report.device, boot: report.boot, bytes: pack_reports(&[(NodeId(0), report.clone())]) }
    }

    pub(super) fn unpack_report(&self) -> Option<DeliveryReport> {
        let rows = unpack_rows_of_batches(&self.bytes, MAX_HISTORY_ENTRY_COUNT / MAX_BATCH_ENTRY_COUNT)?;
        let [(_, report)] = <[_; 1]>::try_from(rows).ok()?;
        Some(DeliveryReport { device: self.device, boot: self.boot, ..report })
            .filter(DeliveryReport::is_well_formed)
    }

    /// The digest covers no manifest, so that a report outlasts a fleet change.
    fn get_digest(&self, mesh: &Mesh) -> Digest {
        Digest::compute("packed delivery report", &(mesh.get_manifest().get_recovery_key(), self))
    }
}

/// The packed reports of some devices of one shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReportBatch {
    pub(super) manifest_version: u32,
    pub(super) shard: ZoneId,
    pub(super) bytes: Vec<u8>,
}

impl ReportBatch {
    /// Returns the batch of the verified `reports`, unless they are too long or of several shards.
    pub(super) fn new(mesh: &Mesh, reports: Vec<(NodeId, DeliveryReport)>) -> Option<Self> {
        let shard = mesh.get_node_shard(reports.first()?.0);
        let entry_count: usize = reports.iter().map(|(_, report)| report.entries.len()).sum();
        let is_in_shard = |(node, _): &(NodeId, _)| mesh.get_node_shard(*node) == shard;
        (entry_count <= MAX_BATCH_ENTRY_COUNT && reports.iter().all(is_in_shard)).then_some(())?;
        let rows = reports.into_iter().map(|(node, report)| (node, report.remove_reported_grants()));
        let bytes = pack_reports(&Vec::from_iter(rows));
        Some(Self { manifest_version: mesh.get_manifest().version, shard, bytes })
    }

    fn unpack_reports(&self, mesh: &Mesh) -> Option<Vec<(NodeId, DeliveryReport)>> {
        complete_rows(mesh, unpack_reports(&self.bytes)?)
            .filter(|rows| rows.iter().all(|(node, _)| mesh.get_node_shard(*node) == self.shard))
    }
}

/// Returns the unpacked `rows` with their devices, if all are well formed.
fn complete_rows(mesh: &Mesh, rows: Vec<(NodeId, DeliveryReport)>) -> Option<Vec<(NodeId, DeliveryReport)>> {
    let complete_report = |(node, report): (NodeId, DeliveryReport)| {
        (mesh.has_node(node) && report.is_well_formed())
            .then(|| (node, DeliveryReport { device: get_key_prefix(mesh, node), ..report }))
    };
    rows.into_iter().map(complete_report).collect()
}

/// Returns whether `signature` is the sum of the signatures of the devices of `rows`, each on its own row.
fn verify_rows(
    mesh: &Mesh,
    verifier: &dyn Verifier,
    rows: &[(NodeId, DeliveryReport)],
    signature: &AggregateSignature,
) -> bool {
    let build_pair = |(node, report): &(NodeId, DeliveryReport)| {
        Some((mesh.get_manifest().get_vote_keys(*node)?.1?, compute_row_digest(mesh, *node, report)))
    };
    match rows.iter().map(build_pair).collect::<Option<Vec<_>>>().as_deref() {
        None | Some([]) => false,
        Some([(key, digest)]) => verifier.verify_aggregate(&[*key], *digest, signature),
        Some(pairs) => signature.verify_each(pairs),
    }
}

pub(super) fn hash_signature(signature: &AggregateSignature) -> SignatureHash {
    Digest::compute("batch signature", signature).to_prefix()
}

/// Returns the id of a [`SignedReport::Aggregate`]. A bundle has only the hash of that signature.
pub(super) fn compute_batch_id(batch: &ReportBatch, signature_hash: SignatureHash) -> ReportId {
    Digest::compute("batch id", &(batch, signature_hash)).to_prefix()
}

/// Reports with their signatures, which have not been verified.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SignedReport {
    /// Entries that an earlier release has recorded.
    Format1(format1::SignedReport),
    /// One report with its device's signature.
    Device(PackedReport, Signature),
    /// A shard's reports with the sum of their own devices' BLS signatures, so that no other device can alter one.
    Aggregate(ReportBatch, AggregateSignature),
    /// Several of those with the sum of their signatures. Only a recorder gets this form.
    Bundle(ReportBundle, AggregateSignature),
}

/// Returns the [`KeyPrefix`] of `node`, which must be a device of `mesh`.
pub fn get_key_prefix(mesh: &Mesh, node: NodeId) -> KeyPrefix {
    let key = &mesh.get_manifest().devices[node.to_index()].signing_key;
    core::array::from_fn(|index| key[index])
}

/// Returns what `node` signs for its `report` in a [`SignedReport::Aggregate`].
fn compute_row_digest(mesh: &Mesh, node: NodeId, report: &DeliveryReport) -> Digest {
    let content = (report.device, report.sequences, &report.entries);
    Digest::compute("batch row", &(mesh.get_manifest().get_recovery_key(), node, content))
}

fn find_device(mesh: &Mesh, device: KeyPrefix) -> Option<NodeId> {
    mesh.get_nodes().find(|node| get_key_prefix(mesh, *node) == device)
}

impl SignedReport {
    pub(super) fn sign_report(environment: &Environment, report: &DeliveryReport) -> Self {
        let packed = PackedReport::new(report);
        let signature = environment.sign_digest(packed.get_digest(&environment.mesh));
        Self::Device(packed, signature)
    }

    /// Returns this device's `report` as a batch that a collector can add to others, if the device has a BLS key.
    pub(super) fn sign_row(environment: &Environment, report: &DeliveryReport) -> Option<Self> {
        let (mesh, node, row) =
            (&environment.mesh, environment.node, report.clone().remove_reported_grants());
        mesh.get_manifest().has_aggregation_keys().then_some(())?;
        let sum = environment.sign_vote(compute_row_digest(mesh, node, &row)).signatures.aggregate?;
        Some(Self::Aggregate(ReportBatch::new(mesh, Vec::from([(node, row)]))?, sum.signature))
    }

    /// Returns the hash of the content and the signature.
    pub fn get_id(&self) -> ReportId {
        match self {
            Self::Format1(signed) => signed.get_id(),
            Self::Aggregate(batch, signature) => compute_batch_id(batch, hash_signature(signature)),
            _ => Digest::compute("signed report id", self).to_prefix(),
        }
    }

    /// Returns the ids under which the replicas list this content: its own, or those of a bundle's batches.
    pub fn list_replica_ids(&self) -> Vec<ReportId> {
        match self {
            Self::Bundle(bundle, _) => bundle.list_batch_ids(),
            _ => Vec::from([self.get_id()]),
        }
    }

    /// Returns the reports without verifying them, or `None` if they are malformed. They may lack their devices.
    pub(super) fn unpack_reports(&self) -> Option<Vec<DeliveryReport>> {
        match self {
            Self::Format1(signed) => Some(Vec::from([signed.report.to_report()])),
            Self::Device(packed, _) => Some(Vec::from([packed.unpack_report()?])),
            Self::Aggregate(ReportBatch { bytes, .. }, _) => {
                Some(unpack_reports(bytes)?.into_iter().map(|(_, report)| report).collect())
            }
            Self::Bundle(bundle, _) => {
                Some(bundle.unpack_rows()?.into_iter().map(|(_, report)| report).collect())
            }
        }
    }

    /// Returns the earliest cycle of its entries without verifying them, or `None` if they are malformed.
    pub(super) fn find_first_cycle(&self) -> Option<u64> {
        self.unpack_reports()?.iter().flat_map(|report| &report.entries).map(|entry| entry.cycle).min()
    }

    /// Returns whether it may have entries of `node`, without verifying them.
    pub(super) fn has_entries_of(&self, mesh: &Mesh, node: NodeId) -> bool {
        match self {
            Self::Format1(signed) => signed.report.device == get_key_prefix(mesh, node),
            Self::Device(packed, _) => packed.device == get_key_prefix(mesh, node),
            Self::Aggregate(batch, _) => {
                self.has_known_signers(mesh)
                    && unpack_reports(&batch.bytes).into_iter().flatten().any(|(own, _)| own == node)
            }
            Self::Bundle(..) => false,
        }
    }

    /// Returns the version of a manifest that has its signers, without verifying it. A report of [`format1`] names none.
    pub fn find_manifest_version(&self) -> Option<u32> {
        match self {
            Self::Format1(_) => None,
            Self::Device(packed, _) => Some(packed.unpack_report()?.entries.last()?.manifest_version),
            Self::Aggregate(batch, _) => Some(batch.manifest_version),
            Self::Bundle(bundle, _) => Some(bundle.manifest_version),
        }
    }

    /// Returns whether `mesh` has the signers. A retired device, or a batch, needs the manifest of its time.
    pub(super) fn has_known_signers(&self, mesh: &Mesh) -> bool {
        match self {
            Self::Format1(signed) => find_device(mesh, signed.report.device).is_some(),
            Self::Device(packed, _) => find_device(mesh, packed.device).is_some(),
            Self::Aggregate(batch, _) => batch.manifest_version == mesh.get_manifest().version,
            Self::Bundle(bundle, _) => bundle.manifest_version == mesh.get_manifest().version,
        }
    }

    /// Returns the reports with their devices, if they are well formed and their signatures are valid under `mesh`.
    pub fn verify_reports(
        &self,
        mesh: &Mesh,
        verifier: &dyn Verifier,
    ) -> Option<Vec<(NodeId, DeliveryReport)>> {
        let (report, digest, signature) = match self {
            Self::Format1(format1::SignedReport { report, signature }) => {
                (report.is_well_formed().then(|| report.to_report())?, report.get_digest(mesh), signature)
            }
            Self::Device(packed, signature) => (packed.unpack_report()?, packed.get_digest(mesh), signature),
            Self::Aggregate(batch, signature) => {
                let rows = self.has_known_signers(mesh).then(|| batch.unpack_reports(mesh))?;
                return rows.filter(|rows| verify_rows(mesh, verifier, rows, signature));
            }
            Self::Bundle(bundle, signature) => {
                let rows =
                    self.has_known_signers(mesh).then(|| complete_rows(mesh, bundle.unpack_rows()?))?;
                return rows.filter(|rows| verify_rows(mesh, verifier, rows, signature));
            }
        };
        let node = find_device(mesh, report.device)?;
        verify_device(mesh, verifier, node, digest, signature).then(|| Vec::from([(node, report)]))
    }
}

/// What the receiver of a [`ReportRequest`] is asked to do.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReportAction {
    /// As a replica: acknowledge once the reports are durable.
    Store,
    /// As a member of the sender's collecting site: acknowledge once the replicas hold a batch with the reports.
    Collect,
    /// As a neighbor: drop the standby copies of these entries, and acknowledge once those of the reports are durable.
    Keep(ReplicatedEntries),
}

/// Reports on their way to the replicas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct ReportRequest {
    pub action: ReportAction,
    pub reports: Vec<SignedReport>,
}

impl ReportRequest {
    pub(super) fn compute_id(&self) -> Digest {
        Digest::compute("report request", self)
    }
}
