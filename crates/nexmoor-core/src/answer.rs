//! Labeled answers, as an application sees them.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::time::Duration;
use crate::wire::RecordVersion;
use crate::{NodeId, Round};

/// Whether an answer may be acted on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Label {
    /// Certified, with an error bound within the workflow's tolerance.
    Settled,
    /// Anything else.
    Partial,
}

/// Why an answer is partial.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The agent has restarted and has no fresh evidence of the current round yet.
    CatchingUp,
    /// No round has started.
    NoRound,
    /// The stage is running.
    InProgress,
    /// An upstream stage is partial at this device.
    WaitingForUpstream,
    /// The inputs of the devices in [`Answer::missing`] cannot be read, or too few other devices are present.
    MissingDevices,
    /// No device has an input.
    NoContributors,
    /// A parameter that the stage needs has no value.
    MissingParameter,
    /// The problem has no solution, as when the minimums exceed the quota.
    Infeasible,
    /// The agent holds an input or a parameter that is newer than the answer's.
    NewerInput,
    /// The next round is late.
    RoundOverdue,
    /// The device is weak, and a neighbor is excluded or was caught sending corrupt data.
    CorruptNeighbor,
    /// The device is weak, and the policy forbids settling.
    WeakTopology,
    /// The mesh has excluded this device.
    NotCounted,
    /// The processor cannot be verified against corrupt devices, and the workflow does not assume none.
    Unverified,
    /// The error bound exceeds the workflow's tolerance.
    NotConverged,
    /// The processor returned an error or a non-finite value.
    ProcessorError,
    /// A value is outside the range in which the stage's model is valid.
    OutOfRange,
    /// The operator has yet to sign the parameters and the suspensions after an epoch.
    UnknownValues,
    /// This device's stored input and the one in the log cannot be ordered, or the latter cannot be trusted.
    InputConflict,
    /// The state that the stage reads does not include the latest binding round yet.
    StatePending,
    /// The state that the stage reads is lost, until the operator sets it.
    StateLost,
    /// The clocks have stepped back behind the time of a state that the stage keeps, reads or changes.
    ClockBehindState,
}

/// One stage's answer at one device. Its encoding is part of the archive's format, which stores the skipped fields once
/// for all stages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// The stage's index in the workflow.
    pub stage_index: usize,
    /// The round that the answer belongs to.
    pub round: Round,
    /// The cycle whose binding round this is.
    pub binding_cycle: Option<u64>,
    /// The Unix time at which the round began to fix its inputs, rounded down to seconds.
    pub inputs_fixed_at: Option<Duration>,
    /// Why the answer is partial, or `None` if it is settled.
    pub reason: Option<Reason>,
    /// The processor's explanation of `reason`, if it gave one.
    pub detail: Option<String>,
    /// The best value available. A scalar has one element.
    pub value: Option<Vec<f64>>,
    /// A bound on the relative error of `value` over the contributors.
    pub error_bound: Option<f64>,
    /// The method that computed `value`.
    pub method: Option<&'static str>,
    /// The number of devices whose inputs count.
    pub contributor_count: u32,
    /// The devices that were caught sending garbage, ascending.
    pub excluded: Vec<NodeId>,
    /// The devices that the round still waits for, ascending.
    pub missing: Vec<NodeId>,
    /// The devices that were silent, and whose inputs still count unless they are dropped, ascending.
    pub absent: Vec<NodeId>,
    /// The devices whose inputs the operator or `absence_timeout` has dropped, ascending.
    pub suspended: Vec<NodeId>,
    /// The devices whose latest inputs have expired, or are refused by the manifest, ascending.
    #[serde(skip)]
    pub dropped: Vec<NodeId>,
    /// The value of each workflow parameter in this round.
    pub parameters: Vec<Option<f64>>,
    /// The hash of the records that the answer rests on.
    pub records_digest: Option<Digest>,
    /// The hash of the stage's mesh-wide result, such as a mean or a price, which is the same at all devices in one round.
    #[serde(skip)]
    pub result_digest: Option<Digest>,
    /// The values of this device that the round counts, in the order of the workflow's fields.
    #[serde(skip)]
    pub counted_input: Option<Vec<f64>>,
    /// The id of this device's latest submission that the round holds. It may be a withdrawal, or may not count.
    #[serde(skip)]
    pub input_id: Option<RecordVersion>,
    /// Whether this device stores another submission than `input_id`, such as a later reading or a withdrawal.
    #[serde(skip)]
    pub is_input_outdated: bool,
    /// The name and the value of each group of devices, if the stage has one for each and `value` is known.
    #[serde(skip)]
    pub groups: Vec<(String, Vec<f64>)>,
}

impl Answer {
    /// Returns an answer without a value.
    pub fn new(stage_index: usize, round: Round, reason: Option<Reason>) -> Self {
        Self {
            stage_index,
            round,
            binding_cycle: None,
            inputs_fixed_at: None,
            reason,
            detail: None,
            value: None,
            error_bound: None,
            method: None,
            contributor_count: 0,
            excluded: Vec::new(),
            missing: Vec::new(),
            absent: Vec::new(),
            suspended: Vec::new(),
            dropped: Vec::new(),
            parameters: Vec::new(),
            records_digest: None,
            result_digest: None,
            counted_input: None,
            input_id: None,
            is_input_outdated: false,
            groups: Vec::new(),
        }
    }

    /// Sets [`Self::is_input_outdated`], given the id of the stored input. Versions cannot replace the ids, since the
    /// inputs of all earlier boots share one.
    pub(crate) fn compare_input(&mut self, stored_id: Option<RecordVersion>) {
        self.is_input_outdated =
            self.records_digest.is_some() && stored_id.is_some_and(|id| Some(id) != self.input_id);
    }

    /// Returns the label.
    pub fn get_label(&self) -> Label {
        if self.reason.is_none() { Label::Settled } else { Label::Partial }
    }
}
