//! A collecting site's side: packs its shard's signed reports into one batch, and takes that to the replicas. The
//! batch has the sum of the devices' own BLS signatures. In a mesh without BLS keys, the site certifies it instead.
//!
//! Invariant: a device is acknowledged only once a replica on another device has stored a batch with its reports. A collector stores nothing
//! and starts each cycle empty, since the devices repeat what is not acknowledged.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::placement::get_batch_threshold;
use super::report::{MAX_BATCH_ENTRY_COUNT, MAX_REPORT_ENTRY_COUNT, ReportBatch};
use super::transfer::{Transfer, send_acknowledgment};
use super::{DeliveryReport, ReportAction, ReportRequest, SignedReport};
use crate::crypto::{AggregateSignature, Digest, encode_value};
use crate::environment::Environment;
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{ConfirmationStatus, Item, Statement};
use crate::{Instant, NodeId};

/// The percentages of a cycle at which a collector closes a batch. Valves report at any time, and each further batch
/// costs a certificate. The last one leaves time for its copies.
const CLOSING_PERCENTAGES: [u32; 2] = [50, 83];
/// Devices send nothing to a collector after this percentage of a cycle.
const LAST_SENDING_PERCENTAGE: u32 = 80;

/// Returns the time at which a collector closes the batch of a report that arrives now.
pub(super) fn get_closing_time(environment: &Environment) -> Instant {
    let position = environment.get_cycle_position();
    let closings = CLOSING_PERCENTAGES.map(|percentage| position.period * percentage / 100);
    let delay = closings.into_iter().find_map(|closing| closing.checked_sub(position.elapsed));
    environment.now + delay.unwrap_or(Duration::ZERO)
}

/// Returns whether a report that is sent now is in time for a batch of this cycle.
pub(super) fn is_collecting(environment: &Environment) -> bool {
    let position = environment.get_cycle_position();
    position.elapsed < position.period * LAST_SENDING_PERCENTAGE / 100
}

/// Returns the content of `reports`, if they are at most `max_entry_count` entries that their own devices have signed.
fn verify_device_reports(
    environment: &Environment,
    reports: &[SignedReport],
    max_entry_count: usize,
) -> Option<Vec<(NodeId, DeliveryReport)>> {
    (reports.len() <= max_entry_count).then_some(())?;
    let verify_report = |signed: &SignedReport| {
        match environment.mesh.get_manifest().has_aggregation_keys() {
            true => matches!(signed, SignedReport::Aggregate(..)) && signed.unpack_reports()?.len() == 1,
            false => matches!(signed, SignedReport::Device(..)),
        }
        .then_some(())?;
        signed.verify_reports(&environment.mesh, &*environment.verifier)?.pop()
    };
    let verified: Vec<_> = reports.iter().map(verify_report).collect::<Option<_>>()?;
    (count_entries(&verified) <= max_entry_count).then_some(verified)
}

/// Returns the sum of the signatures of `reports`, if each has a BLS signature.
fn add_signatures(reports: &[SignedReport]) -> Option<AggregateSignature> {
    let mut signatures = reports.iter().map(|signed| match signed {
        SignedReport::Aggregate(_, signature) => Some(*signature),
        _ => None,
    });
    let first = signatures.next()??;
    signatures.try_fold(first, |sum, signature| sum.add_signature(&signature?))
}

fn count_entries(reports: &[(NodeId, DeliveryReport)]) -> usize {
    reports.iter().map(|(_, report)| report.entries.len()).sum()
}

/// Votes for the batch of `reports`, if `sender` and this device are in the site of their shard.
pub(super) fn handle_sign_request(
    runtime: &mut Runtime,
    sender: NodeId,
    reports: &[SignedReport],
) -> Option<()> {
    let (environment, mesh) = (&runtime.environment, &runtime.environment.mesh);
    let shard = mesh.get_node_shard(verify_device_reports(environment, reports.get(..1)?, usize::MAX)?[0].0);
    let members = get_batch_threshold(mesh, shard).members;
    (!mesh.get_manifest().has_aggregation_keys()
        && members.contains(&sender)
        && members.contains(&environment.node))
    .then_some(())?;
    let batch = ReportBatch::new(mesh, verify_device_reports(environment, reports, MAX_BATCH_ENTRY_COUNT)?)?;
    let vote = environment.sign_vote(batch.get_digest(mesh));
    runtime.send_reply(sender, &Item::Vote(vote));
    Some(())
}

/// The latest request of one device in this cycle.
struct Submission {
    id: Digest,
    state: SubmissionState,
}

enum SubmissionState {
    Pending {
        signed: Vec<SignedReport>,
        verified: Vec<(NodeId, DeliveryReport)>,
        closing_time: Instant,
    },
    Batched,
    /// With its reply.
    Finished(ConfirmationStatus),
}

enum BatchState {
    Certifying { batch: ReportBatch, digest: Digest, request: Arc<ReportRequest> },
    Replicating(Transfer),
}

#[derive(Default)]
pub(super) struct Collector {
    cycle: u64,
    submissions: BTreeMap<NodeId, Submission>,
    /// The one batch that is outstanding.
    batch: Option<BatchState>,
}

impl Collector {
    /// Returns whether a batch is outstanding, or reports wait for one.
    pub fn is_active(&self) -> bool {
        self.submissions.values().any(|submission| !matches!(submission.state, SubmissionState::Finished(_)))
    }

    pub fn follow_cycle(&mut self, environment: &Environment) {
        let cycle = environment.get_cycle_position().cycle;
        if cycle != self.cycle {
            *self = Self { cycle, ..Self::default() };
        }
    }

    /// Takes the `request` of `sender` into the next batch. It replaces an earlier one, whose entries it repeats.
    pub fn handle_request(&mut self, runtime: &mut Runtime, sender: NodeId, request: &ReportRequest) {
        let (Runtime { environment, transport, .. }, id) = (&*runtime, request.compute_id());
        self.follow_cycle(environment);
        let threshold = get_batch_threshold(&environment.mesh, environment.mesh.get_node_shard(sender));
        let can_certify = threshold.members.contains(&environment.node)
            && (environment.mesh.get_manifest().has_aggregation_keys()
                || threshold
                    .is_met(&environment.mesh, &transport.list_reachable(environment, &threshold.members)));
        let status = match self.submissions.get(&sender).filter(|submission| submission.id == id) {
            Some(Submission { state: SubmissionState::Finished(status), .. }) => *status,
            _ if !can_certify => ConfirmationStatus::Unable,
            Some(_) => ConfirmationStatus::Working,
            None => {
                let Some(verified) =
                    verify_device_reports(environment, &request.reports, MAX_REPORT_ENTRY_COUNT).filter(
                        |verified| !verified.is_empty() && verified.iter().all(|(node, _)| *node == sender),
                    )
                else {
                    return;
                };
                let (signed, closing_time) = (request.reports.clone(), get_closing_time(environment));
                let state = SubmissionState::Pending { signed, verified, closing_time };
                self.submissions.insert(sender, Submission { id, state });
                ConfirmationStatus::Working
            }
        };
        send_acknowledgment(runtime, sender, id, status);
    }

    /// Closes a batch at its time, or earlier if it is full or has a report of each device.
    fn poll_new_batch(&mut self, environment: &mut Environment) -> Option<BatchState> {
        let mesh = environment.mesh.clone();
        let pending = self.submissions.iter().filter_map(|(node, submission)| match &submission.state {
            SubmissionState::Pending { verified, closing_time, .. } => {
                Some((*node, count_entries(verified), *closing_time))
            }
            _ => None,
        });
        let (first_node, _, closing_time) = pending.clone().min_by_key(|(.., closing_time)| *closing_time)?;
        let (shard, mut entry_count, mut nodes) = (mesh.get_node_shard(first_node), 0, Vec::new());
        for (node, count, _) in pending.filter(|(node, ..)| mesh.get_node_shard(*node) == shard) {
            entry_count += count;
            nodes.extend((entry_count <= MAX_BATCH_ENTRY_COUNT).then_some(node));
        }
        let is_full = entry_count > MAX_BATCH_ENTRY_COUNT || nodes.len() == mesh.get_zone_nodes(shard).len();
        (is_full || environment.poll_deadline(Timer::DeliveryBatch, closing_time)).then_some(())?;
        let (mut reports, mut content) = (Vec::new(), Vec::new());
        for (_, submission) in self.submissions.iter_mut().filter(|(node, _)| nodes.contains(node)) {
            if let SubmissionState::Pending { signed, verified, .. } =
                core::mem::replace(&mut submission.state, SubmissionState::Batched)
            {
                reports.extend(signed);
                content.extend(verified);
            }
        }
        let batch = ReportBatch::new(&mesh, content)?;
        if let Some(signature) = add_signatures(&reports) {
            let signed = SignedReport::Aggregate(batch, signature);
            return Some(BatchState::Replicating(Transfer::new(Vec::from([signed]), 0)));
        }
        let request = ReportRequest { action: ReportAction::Sign, reports };
        Some(BatchState::Certifying { digest: batch.get_digest(&mesh), batch, request: Arc::new(request) })
    }

    /// Certifies and replicates the batches that are due, and acknowledges their devices.
    pub fn advance_batch(&mut self, runtime: &mut Runtime) {
        if self.batch.is_none() {
            self.batch = self.poll_new_batch(&mut runtime.environment);
        }
        if let Some(BatchState::Certifying { batch, digest, request }) = &self.batch {
            let Runtime { environment, rpc, .. } = runtime;
            rpc.publish_topic(Topic::SignReports, *digest, || {
                let (mesh, item) = (&environment.mesh, Item::DeliveryReports(request.clone()));
                let threshold = get_batch_threshold(mesh, batch.get_shard());
                // The signers get one copy after the other.
                let airtime = mesh.get_manifest().radio.get_airtime(encode_value(&item).len() as u32);
                let response_time =
                    environment.timing.get_local_timeout() + airtime * 2 * threshold.count as u32;
                OutboundRequest {
                    policy: RetryPolicy { response_time, ..RetryPolicy::DEFAULT },
                    threshold: Some(threshold.clone()),
                    ..OutboundRequest::new(Audience::Committee, threshold.members, item)
                }
            });
            if let Some(signatures) = rpc.poll_signatures(environment, Topic::SignReports) {
                let signed = SignedReport::Batch(batch.clone(), signatures.clone());
                self.batch = Some(BatchState::Replicating(Transfer::new(Vec::from([signed]), 0)));
            }
        }
        if let Some(BatchState::Replicating(transfer)) = &mut self.batch
            && transfer.poll_copies(runtime, false, Topic::BatchedReports)
        {
            let sole_replica = transfer.find_sole_replica();
            self.batch = None;
            for (node, submission) in &mut self.submissions {
                if matches!(submission.state, SubmissionState::Batched) {
                    let is_replicated = sole_replica != Some(*node);
                    let status =
                        if is_replicated { ConfirmationStatus::Done } else { ConfirmationStatus::Unable };
                    submission.state = SubmissionState::Finished(status);
                    send_acknowledgment(runtime, *node, submission.id, status);
                }
            }
            runtime.environment.request_pass();
        }
    }
}
