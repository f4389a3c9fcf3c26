//! What summaries and headers state about the stored state. A workflow without any adds no byte.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{ExtendedOption, Membership, ParameterState, RoundHeader, Summary, SuspensionState};
use crate::Round;
use crate::crypto::{Digest, decode_value};
use crate::stage::StateTime;

/// The state of one stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StateStatus {
    /// The stage has no state, or no binding round has changed its initial one.
    #[default]
    Initial,
    /// The binding round of this cycle has last changed it.
    After(u64),
    /// Some region's table does not include the latest binding round yet.
    Pending,
    /// No table has it.
    Lost,
    /// [`Self::After`] for a [`Stateful`](crate::stage::Stateful) stage, from `numerics_version` 3 on.
    Timed(StateTime),
    /// No table has it exactly. No round binds until the operator accepts the estimate or sets the state.
    Estimated(StateEstimate),
}

/// A state that a log migration could not derive exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateEstimate {
    /// The manifest version of the log whose binding rounds it lacks or approximates.
    pub log_version: u32,
    /// The latest cycle that every region's elements include exactly, if any.
    pub exact_cycle: Option<u64>,
    /// Its time once it is accepted, if a binding round has changed it.
    pub time: Option<StateTime>,
}

impl StateStatus {
    /// Returns the cycle whose binding round has last changed the state.
    pub fn get_cycle(self) -> Option<u64> {
        Some(self.get_time()?.cycle)
    }

    /// Returns the time of a state that a binding round has changed.
    pub fn get_time(self) -> Option<StateTime> {
        match self {
            Self::After(cycle) => Some(StateTime::new(cycle, 0.0)),
            Self::Timed(time) => Some(time),
            Self::Initial | Self::Pending | Self::Lost | Self::Estimated(_) => None,
        }
    }

    /// Returns the status once the operator has declared that `present_cycle` is the present one.
    pub(crate) fn confirm_clocks(self, present_cycle: u64) -> Self {
        if let Self::Timed(time) = self { Self::Timed(time.confirm_clocks(present_cycle)) } else { self }
    }

    /// Returns the estimate, unless the state is exact or accepted.
    pub fn get_estimate(self) -> Option<StateEstimate> {
        if let Self::Estimated(estimate) = self { Some(estimate) } else { None }
    }
}

/// The state that a table holds, or that a round reads.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StateHeader {
    /// Its id: the latest binding round that it includes, or 0 if none of this log.
    pub round: Round,
    /// If set, the state includes this binding round without its iterations, and `round` has decided that.
    pub abandoned_round: Option<Round>,
    /// The status of each stage. It is empty if no stage has state.
    pub statuses: Vec<StateStatus>,
}

impl StateHeader {
    /// Returns whether the state lacks a binding round, so that the round binds no cycle.
    pub fn is_pending(&self) -> bool {
        self.statuses.contains(&StateStatus::Pending)
    }

    /// Returns the estimate of the first stage that has one, so that the round binds no cycle.
    pub fn find_estimate(&self) -> Option<StateEstimate> {
        self.statuses.iter().find_map(|status| status.get_estimate())
    }

    /// Returns whether the clocks contradict the time of some stage's state.
    pub fn has_backward_step(&self) -> bool {
        self.statuses.iter().filter_map(|status| status.get_time()).any(|time| time.backward_step.is_some())
    }
}

impl Summary {
    /// Returns the newest state in the table. It follows the pre-aggregations of the workflow's `stage_count` stages.
    pub(crate) fn find_state_header(&self, stage_count: usize) -> Option<StateHeader> {
        decode_value(&self.surveys.get(stage_count)?.as_ref()?.as_ref().ok()?.bytes)
    }
}

impl RoundHeader {
    /// Returns the [`StateHeader::round`] of the state that every later input snapshot must read.
    pub fn get_next_state_round(&self) -> Round {
        if self.binding_cycle.is_some() { self.round } else { self.state.round }
    }

    /// Returns the latest binding round of this log, if a workflow with state has had one.
    pub(crate) fn get_state_source(&self) -> Round {
        self.state
            .abandoned_round
            .filter(|_| self.binding_cycle.is_none())
            .unwrap_or(self.get_next_state_round())
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedHeader {
    round: Round,
    binding_cycle: Option<u64>,
    previous_binding_cycle: ExtendedOption<u64, StateHeader>,
    configuration_round: Round,
    inputs_fixed_s: u64,
    inputs: Digest,
    membership: Membership,
    parameters: Vec<ParameterState>,
    suspension: SuspensionState,
}

impl From<RoundHeader> for EncodedHeader {
    fn from(header: RoundHeader) -> Self {
        Self {
            round: header.round,
            binding_cycle: header.binding_cycle,
            previous_binding_cycle: ExtendedOption::new(header.previous_binding_cycle, header.state),
            configuration_round: header.configuration_round,
            inputs_fixed_s: header.inputs_fixed_s,
            inputs: header.inputs,
            membership: header.membership,
            parameters: header.parameters,
            suspension: header.suspension,
        }
    }
}

impl From<EncodedHeader> for RoundHeader {
    fn from(encoded: EncodedHeader) -> Self {
        let (previous_binding_cycle, state) = encoded.previous_binding_cycle.into_parts();
        Self {
            round: encoded.round,
            binding_cycle: encoded.binding_cycle,
            previous_binding_cycle,
            configuration_round: encoded.configuration_round,
            inputs_fixed_s: encoded.inputs_fixed_s,
            inputs: encoded.inputs,
            membership: encoded.membership,
            parameters: encoded.parameters,
            suspension: encoded.suspension,
            state,
        }
    }
}
