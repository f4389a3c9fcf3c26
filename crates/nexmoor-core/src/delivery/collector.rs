//! A collecting site's side: packs its shard's signed reports into one batch, and takes that to the replicas. The
//! batch has the sum of the devices' own BLS signatures.
//!
//! Invariant: a device is acknowledged only once a replica on another device has stored a batch with its reports. A collector stores nothing
//! and starts each cycle empty, since the devices repeat what is not acknowledged.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::placement::list_collectors;
use super::report::{MAX_BATCH_ENTRY_COUNT, MAX_REPORT_ENTRY_COUNT, ReportBatch};
use super::transfer::{Transfer, send_acknowledgment};
use super::{DeliveryReport, ReportRequest, SignedReport};
use crate::crypto::{AggregateSignature, Digest};
use crate::environment::Environment;
use crate::rpc::Topic;
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::timer::Timer;
use crate::wire::ConfirmationStatus;
use crate::{Instant, NodeId};

/// The percentages of a cycle at which a collector closes a batch. Valves report at any time, and each further batch
/// costs a signature. The last one leaves time for its copies.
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

/// Returns the content of `reports`, if they are rows that their own devices have signed, with the entries of one report.
fn verify_rows(environment: &Environment, reports: &[SignedReport]) -> Option<Vec<(NodeId, DeliveryReport)>> {
    (reports.len() <= MAX_REPORT_ENTRY_COUNT).then_some(())?;
    let verify_row = |signed: &SignedReport| {
        (matches!(signed, SignedReport::Aggregate(..)) && signed.unpack_reports()?.len() == 1)
            .then_some(())?;
        signed.verify_reports(&environment.mesh, &*environment.verifier)?.pop()
    };
    let verified: Vec<_> = reports.iter().map(verify_row).collect::<Option<_>>()?;
    (count_entries(&verified) <= MAX_REPORT_ENTRY_COUNT).then_some(verified)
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

#[derive(Default)]
pub(super) struct Collector {
    cycle: u64,
    submissions: BTreeMap<NodeId, Submission>,
    /// The one batch that is outstanding.
    batch: Option<Transfer>,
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
        let (environment, id) = (&runtime.environment, request.compute_id());
        self.follow_cycle(environment);
        let collectors = list_collectors(&environment.mesh, environment.mesh.get_node_shard(sender));
        let status = match self.submissions.get(&sender).filter(|submission| submission.id == id) {
            Some(Submission { state: SubmissionState::Finished(status), .. }) => *status,
            _ if !collectors.contains(&environment.node) => ConfirmationStatus::Unable,
            Some(_) => ConfirmationStatus::Working,
            None => {
                let Some(verified) = verify_rows(environment, &request.reports).filter(|verified| {
                    !verified.is_empty() && verified.iter().all(|(node, _)| *node == sender)
                }) else {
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
    fn poll_new_batch(&mut self, environment: &mut Environment) -> Option<Transfer> {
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
        let signed = SignedReport::Aggregate(ReportBatch::new(&mesh, content)?, add_signatures(&reports)?);
        Some(Transfer::new(Vec::from([signed]), 0))
    }

    /// Replicates the batches that are due, and acknowledges their devices.
    pub fn advance_batch(&mut self, runtime: &mut Runtime) {
        if self.batch.is_none() {
            self.batch = self.poll_new_batch(&mut runtime.environment);
        }
        if let Some(transfer) = &mut self.batch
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
