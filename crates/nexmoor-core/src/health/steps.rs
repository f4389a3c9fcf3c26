//! Logs what this device sends in each scheduled round, each with the latest arrival before it. An observer follows those
//! arrivals from device to device, and so finds the round's critical path.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::archive::RETENTION_TIME;
use crate::environment::Environment;
use crate::wire::{Item, RequestBody, Signable};
use crate::{Instant, NodeId};

/// The first and the latest steps of a cycle are kept, up to this number.
const MAX_STEP_COUNT: usize = 32;
/// Limits the memory under a short period.
const MAX_CYCLE_COUNT: usize = 24;
/// Items of one kind count as one step if they leave within this time.
const MERGE_INTERVAL_MS: i32 = 200;

/// What a device sends in a round. Ledgers store the index of a variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum StepKind {
    Record,
    ShardBatch,
    Batch,
    Summary,
    Proposal,
    /// A leader asks its committee to sign.
    VoteRequest,
    Vote,
    Decision,
    /// A query, an aggregate or the result of a phase.
    Phase,
    Outcome,
    /// The device holds the result of every stage. It sends nothing for this step.
    Settled,
}

fn classify_item(item: &Item) -> Option<StepKind> {
    Some(match item {
        Item::Record { .. } => StepKind::Record,
        Item::ShardBatch { .. } => StepKind::ShardBatch,
        Item::Batch(..) => StepKind::Batch,
        Item::Summary(..) => StepKind::Summary,
        Item::Endorsement(_) => StepKind::Proposal,
        Item::Vote(_) => StepKind::Vote,
        Item::Decision(_) => StepKind::Decision,
        Item::Aggregate(_) | Item::PhaseResult(..) | Item::Commit(_) => StepKind::Phase,
        Item::Outcome(_) | Item::ShardOutcome(..) | Item::OutcomePiece(_) => StepKind::Outcome,
        Item::Request(signed) => match signed.content.body {
            RequestBody::SignShardBatch { .. }
            | RequestBody::SignBatch { .. }
            | RequestBody::SignSummary { .. }
            | RequestBody::Endorse { .. }
            | RequestBody::Prepare { .. }
            | RequestBody::Commit(_)
            | RequestBody::Reduce { .. }
            | RequestBody::Conclude { .. }
            | RequestBody::Release { .. } => StepKind::VoteRequest,
            _ => return None,
        },
        _ => return None,
    })
}

/// An item that has come from another device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct StepArrival {
    pub kind: StepKind,
    /// The mesh time since the end of the input window.
    pub time_ms: i32,
    /// Its [`Envelope::trail`](crate::wire::Envelope::trail), which ends at the device of the log.
    pub trail: Vec<u8>,
}

impl StepArrival {
    /// Returns the devices that the item has passed, from its source to `receiver`, or `None` if that is no path.
    pub fn decode_path(&self, mesh: &crate::Mesh, receiver: NodeId) -> Option<Vec<NodeId>> {
        let mut path = crate::topology::decode_trail(mesh, receiver, &self.trail)?;
        path.reverse();
        Some(path)
    }
}

/// One step of a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Step {
    pub kind: StepKind,
    /// The mesh time since the end of the input window.
    pub time_ms: i32,
    /// The latest arrival before the step.
    pub cause: Option<StepArrival>,
}

/// What one device has done in one cycle until it held the binding result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct StepLog {
    pub node: NodeId,
    pub cycle: u64,
    /// Oldest first.
    pub steps: Vec<Step>,
}

impl Signable for StepLog {
    const DOMAIN: &'static str = "step log";

    fn get_signer(&self) -> NodeId {
        self.node
    }
}

/// The logs of the recent cycles.
pub(super) struct StepLogs {
    /// The boot, or the switch to the running manifest.
    start_time: Instant,
    /// Oldest first.
    logs: VecDeque<StepLog>,
    /// With its cycle.
    latest_arrival: Option<(u64, StepArrival)>,
}

/// Returns the current cycle, and the time since the end of its input window in milliseconds.
fn get_round_time(environment: &Environment) -> (u64, i32) {
    let position = environment.get_cycle_position();
    let time_ms = position.elapsed.as_millis() as i64 - position.window.as_millis() as i64;
    (position.cycle, time_ms.clamp(i32::MIN.into(), i32::MAX.into()) as i32)
}

impl StepLogs {
    pub fn new(start_time: Instant) -> Self {
        Self { start_time, logs: VecDeque::new(), latest_arrival: None }
    }

    pub fn find_log(&self, cycle: u64) -> Option<&StepLog> {
        self.logs.iter().rfind(|log| log.cycle == cycle)
    }

    pub fn record_arrival(&mut self, environment: &Environment, item: &Item, trail: &[u8]) {
        if let Some(kind) = classify_item(item).filter(|_| !trail.is_empty()) {
            let (cycle, time_ms) = get_round_time(environment);
            self.latest_arrival = Some((cycle, StepArrival { kind, time_ms, trail: trail.into() }));
        }
    }

    pub fn record_departure(&mut self, environment: &Environment, item: &Item) {
        classify_item(item).into_iter().for_each(|kind| self.record_step(environment, kind));
    }

    pub fn record_step(&mut self, environment: &Environment, kind: StepKind) {
        let (cycle, time_ms) = get_round_time(environment);
        // The device may have had the binding result before `start_time`, and its steps since then belong to another round.
        if i128::from(time_ms) > (environment.now - self.start_time).as_millis() as i128 {
            return;
        }
        if self.logs.back().is_none_or(|log| log.cycle != cycle) {
            let retained_count =
                RETENTION_TIME.as_millis() / environment.mesh.get_policy().period.as_millis().max(1);
            let max_count = (retained_count as usize).clamp(2, MAX_CYCLE_COUNT);
            self.logs.drain(..self.logs.len().saturating_sub(max_count - 1));
            self.logs.push_back(StepLog { node: environment.node, cycle, steps: Vec::new() });
        }
        let Some(StepLog { steps, .. }) = self.logs.back_mut() else { return };
        // A leader may send the outcome just after it has settled.
        let is_redundant = |step: &Step| match step.kind {
            StepKind::Settled => kind != StepKind::Outcome,
            other => other == kind && time_ms.saturating_sub(step.time_ms) < MERGE_INTERVAL_MS,
        };
        let is_closed =
            steps.len() >= MAX_STEP_COUNT && steps.iter().any(|step| step.kind == StepKind::Settled);
        if is_closed || steps.iter().any(is_redundant) {
            return;
        }
        // Of the steps in the window, only the latest of each kind can delay the round.
        steps.retain(|step| step.kind != kind || time_ms >= 0);
        if steps.len() >= MAX_STEP_COUNT {
            steps.remove(MAX_STEP_COUNT / 2);
        }
        let cause =
            self.latest_arrival.iter().find(|(other, _)| *other == cycle).map(|(_, arrival)| arrival.clone());
        steps.push(Step { kind, time_ms, cause });
    }
}
