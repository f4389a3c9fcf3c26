//! What clients and agents observed during a run. Times are seconds from time 0.

mod file;
mod lists;
mod parser;
mod reads;
mod recorder;

use std::fmt;
use std::sync::Arc;

use nexmoor_core::manifest::Medium;
use nexmoor_core::{Answer, NodeId, Reason, Round};
use serde_json::json;

pub use self::file::{HistoryError, HistoryFormat};
pub use self::parser::{EvidenceWriter, HistoryParser};
pub use self::reads::ReadJoiner;
pub use self::recorder::EventRecorder;
use crate::cpu::CpuProfile;
use crate::scenario::Scenario;

/// One line of a history.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum HistoryEvent {
    Input(InputEvent),
    Parameter(ParameterEvent),
    Seal(SealEvent),
    /// A device's input in a decided table. It overrides the device's own seal, and its `time_s` is that of the proposal.
    ReplicaRead(SealEvent),
    Answer(AnswerEvent),
    Traffic(TrafficEvent),
    Run(RunEvent),
}

/// The conditions that a run applied. A history has one.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RunEvent {
    /// The medium.
    pub medium: Medium,
    /// The processor.
    pub cpu_profile: CpuProfile,
}

impl RunEvent {
    /// Returns the conditions that `scenario` asks for.
    pub fn from_scenario(scenario: &Scenario) -> Self {
        Self { medium: scenario.deployment.radio.medium, cpu_profile: scenario.cpu_profile }
    }
}

impl fmt::Display for RunEvent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "medium {} and cpu_profile {}", json!(self.medium), json!(self.cpu_profile))
    }
}

/// One submission of an input, as the client saw it.
#[derive(Clone, Debug, PartialEq)]
pub struct InputEvent {
    /// The device.
    pub node: NodeId,
    /// When the client sent it.
    pub submit_s: f64,
    /// When it was acknowledged. `None` if it was refused, only stored or unanswered.
    pub ack_s: Option<f64>,
    /// The values, in the order of the workflow's fields.
    pub input: Vec<f64>,
}

/// One submission of a parameter, as the client saw it.
#[derive(Clone, Debug, PartialEq)]
pub struct ParameterEvent {
    /// The parameter's index in the workflow.
    pub parameter_index: usize,
    /// When the client sent it.
    pub submit_s: f64,
    /// When it was acknowledged. `None` if it was refused, only stored or unanswered.
    pub ack_s: Option<f64>,
    /// The value.
    pub value: f64,
}

/// A device signed its record for a round.
#[derive(Clone, Debug, PartialEq)]
pub struct SealEvent {
    /// The device.
    pub node: NodeId,
    /// The round.
    pub round: Round,
    /// When it signed.
    pub time_s: f64,
    /// The input that it signed.
    pub input: Option<Vec<f64>>,
}

/// A stage's answer changed at a device.
#[derive(Clone, Debug, PartialEq)]
pub struct AnswerEvent {
    /// The device.
    pub node: NodeId,
    /// The round.
    pub round: Round,
    /// When it changed.
    pub time_s: f64,
    /// The stage's index in the workflow.
    pub stage_index: usize,
    /// Why the answer is partial, or `None` if it is settled.
    pub reason: Option<Reason>,
    /// The value. A scalar has one element.
    pub value: Option<Vec<f64>>,
    /// The stated bound on the relative error.
    pub error_bound: Option<f64>,
    /// The method that computed the value.
    pub method: Option<String>,
    /// The first 32 bits of [`Answer::result_digest`], if the client can see it.
    pub result_hash: Option<u32>,
    /// The number of devices whose inputs count.
    pub contributor_count: u32,
    /// The excluded devices, ascending. Events of one run may share a list.
    pub excluded: Arc<[NodeId]>,
    /// The absent devices, ascending.
    pub absent: Arc<[NodeId]>,
    /// The suspended devices, ascending.
    pub suspended: Arc<[NodeId]>,
    /// The scenario's cycle, from 0, if this round is that cycle's binding round.
    pub binding_cycle: Option<usize>,
    /// Whether it is a binding answer that arrived after an answer of a later round, which stays the current one.
    pub is_late: bool,
    /// Whether it is late, and a later round may have settled this stage or an upstream one before.
    pub is_superseded: bool,
    /// The value of each workflow parameter in this round.
    pub parameters: Vec<Option<f64>>,
}

impl AnswerEvent {
    /// Records that `node` reported `answer` at `time_s`. `first_cycle` is the agents' number for cycle 0.
    pub fn new(node: NodeId, time_s: f64, first_cycle: u64, answer: Answer) -> Self {
        Self {
            node,
            round: answer.round,
            time_s,
            stage_index: answer.stage_index,
            reason: answer.reason,
            value: answer.value,
            error_bound: answer.error_bound,
            method: answer.method.map(Into::into),
            result_hash: answer.result_digest.map(|digest| u32::from_be_bytes(digest.to_prefix())),
            contributor_count: answer.contributor_count,
            excluded: answer.excluded.into(),
            absent: answer.absent.into(),
            suspended: answer.suspended.into(),
            binding_cycle: answer
                .binding_cycle
                .and_then(|cycle| cycle.checked_sub(first_cycle)?.try_into().ok()),
            is_late: false,
            is_superseded: false,
            parameters: answer.parameters,
        }
    }

    /// Returns whether the answer is settled.
    pub fn is_settled(&self) -> bool {
        self.reason.is_none()
    }
}

/// What one device sent in one whole cycle.
#[derive(Clone, Debug, PartialEq)]
pub struct TrafficEvent {
    /// The device.
    pub node: NodeId,
    /// The cycle.
    pub cycle: usize,
    /// The bytes, with the overhead of each frame.
    pub sent_bytes: u64,
}
