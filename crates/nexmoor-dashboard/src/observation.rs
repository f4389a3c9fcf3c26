//! What a source knows about the mesh at one time, and the state of each device that follows from it.
//!
//! Invariant: the water belongs to one binding round, and all other values to one round, which may be a later one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use nexmoor_agent::explanation::explain_reason;
use nexmoor_agent::types::Problem;
use nexmoor_core::manifest::Policy;
use nexmoor_core::{NodeId, Reason};
use nexmoor_ledger::{CycleAssessment, CycleOutcome, GapState, Volumes};
use serde::Serialize;

use crate::allotments::Balances;
use crate::health::HealthView;
use crate::water::{Delivery, Release};

/// The cycles in the on-time history.
pub(crate) const HISTORY_CYCLE_COUNT: u64 = 48;

#[derive(Clone, Copy)]
pub(crate) struct StageAnswer {
    pub reason: Option<Reason>,
    /// The first element.
    pub value: Option<f64>,
}

/// The input that the round read for a device.
#[derive(Clone, Default)]
pub(crate) struct InputObservation {
    /// Empty if the device has no input.
    pub values: Vec<f64>,
    pub age_s: Option<f64>,
    pub is_counted: bool,
}

#[derive(Clone, Default)]
pub(crate) struct DeviceObservation {
    /// By stage. It is empty for a device whose answers the source cannot see.
    pub answers: Vec<StageAnswer>,
    /// `None` if the source cannot see it.
    pub input: Option<InputObservation>,
    /// Why the weak-node policy holds the device back in a later round than that of `answers`.
    pub weakness: Option<Reason>,
    /// Whether the round of `answers` listed the device as absent, so that they may not have reached it.
    pub was_absent: bool,
    /// Whether the device itself has reported `answers` for the latest round, so that it is known to be in contact.
    pub has_own_answers: bool,
    pub problems: Vec<Problem>,
}

/// How the devices take part in the latest decided round.
#[derive(Clone, Default)]
pub(crate) struct Membership {
    pub excluded: Vec<NodeId>,
    pub absent: Vec<NodeId>,
    pub suspended: Vec<NodeId>,
}

impl Membership {
    /// Returns the devices of all three lists.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.excluded.iter().chain(&self.absent).chain(&self.suspended).copied()
    }
}

/// The round whose values an observation holds.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct ShownRound {
    /// When it ran.
    pub time_s: f64,
    pub is_binding: bool,
}

/// Why a stage has no value anywhere.
#[derive(Clone)]
pub(crate) struct Failure {
    pub reason: Reason,
    /// What causes it, such as the names of devices.
    pub detail: Option<String>,
}

impl Failure {
    pub fn new(reason: Reason) -> Self {
        Self { reason, detail: None }
    }

    pub fn describe_cause(&self) -> String {
        let detail = self.detail.as_ref().map(|detail| format!(" Detail: {detail}.")).unwrap_or_default();
        let cause = match self.reason {
            Reason::InProgress => {
                "The recorded round lacks the result of a stage, as when a fleet change has ended it."
            }
            reason => explain_reason(reason).cause,
        };
        format!("{cause}{detail}")
    }
}

/// A cycle whose binding round has been decided.
#[derive(Clone, Default)]
pub(crate) struct CycleResult {
    /// The time from the end of the input window until the last device had the result, if it is known.
    pub duration_s: Option<f64>,
    /// The devices that took part and lack the result.
    pub pending_count: usize,
    pub failure: Option<Failure>,
    /// `None` unless the cycle is in a ledger.
    pub recorded_outcome: Option<CycleOutcome>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Outcome {
    OnTime,
    Late,
    /// It has a full result, at an unknown time.
    Untimed,
    Failed,
    Running,
    NoRound,
    Unknown,
}

impl CycleResult {
    pub fn from_assessment(assessment: &CycleAssessment) -> Self {
        Self {
            duration_s: assessment.duration_s,
            pending_count: 0,
            failure: assessment.failure.map(Failure::new),
            recorded_outcome: Some(assessment.outcome),
        }
    }

    pub fn get_outcome(&self, policy: &Policy, is_current: bool) -> Outcome {
        let outcome = match self.recorded_outcome {
            Some(outcome) => outcome,
            None if self.failure.is_some() => CycleOutcome::Failed,
            None if self.pending_count > 0 && is_current => return Outcome::Running,
            None if self.pending_count > 0 && self.duration_s.is_none() => CycleOutcome::Late,
            None => CycleOutcome::from_duration(self.duration_s, policy.deadline),
        };
        match outcome {
            CycleOutcome::OnTime => Outcome::OnTime,
            CycleOutcome::Late => Outcome::Late,
            CycleOutcome::Untimed => Outcome::Untimed,
            CycleOutcome::Failed => Outcome::Failed,
        }
    }
}

/// Returns whether `reason` says that the device is still working on the round.
pub(crate) fn is_running(reason: Reason) -> bool {
    matches!(reason, Reason::CatchingUp | Reason::NoRound | Reason::InProgress)
}

/// Why the current cycle may have no result.
#[derive(Clone, Default, PartialEq)]
pub(crate) enum Delay {
    #[default]
    None,
    /// The next round waits for these devices, or for unknown ones if the list is empty.
    MissingDevices(Vec<NodeId>),
    /// The previous cycle ended without a binding round.
    Stalled,
    /// The source is a ledger whose latest round is in this computer's future.
    ClockMismatch,
    /// The attached agent cannot reach the mesh.
    OutOfContact,
    /// The source is a ledger, which learns of a cycle only once that is recorded.
    Recording,
    /// The source is a ledger that lacks the cycle.
    Gap(GapState),
}

#[derive(Clone, Default)]
pub(crate) struct Observation {
    /// A Unix time, or in a replay the time from the run's start.
    pub time_s: f64,
    /// The first and last time that the page may ask for.
    pub interval_s: Option<[f64; 2]>,
    /// The start of a ledger's last cycle, if `time_s` is later.
    pub last_recorded_s: Option<f64>,
    pub round: Option<ShownRound>,
    pub devices: Vec<DeviceObservation>,
    /// The first stage failure in `round`.
    pub failure: Option<Failure>,
    /// The water of the latest binding round.
    pub delivery: Option<Delivery>,
    /// What the valves have reported for a cycle of which the ledger has no round.
    pub gap_volumes: Option<Volumes>,
    /// Before the allocation of `round`.
    pub balances: Balances,
    /// By index in the workflow.
    pub parameters: Vec<Option<f64>>,
    pub membership: Option<Membership>,
    pub delay: Delay,
    pub cycles: BTreeMap<u64, CycleResult>,
    /// The cycles of the on-time history for which the ledger proves that nothing was handed out.
    pub roundless_cycles: Vec<Range<u64>>,
    /// The devices that the testbed has killed or paused.
    pub stopped: Vec<NodeId>,
    /// The devices that the testbed has corrupted, or that the observer suspects.
    pub corrupt: Vec<NodeId>,
    /// The links that the testbed has cut, or on which the observer gets no response.
    pub cut_links: Vec<[NodeId; 2]>,
    /// `None` if the source has no health reports.
    pub health: Option<Arc<HealthView>>,
    /// Whether the attached agent has the current cycle's result, and the district's has not been fetched.
    pub is_fetching: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum State {
    Unknown,
    Counted,
    Running,
    Settled,
    /// A stage of the binding round has failed everywhere, and the device may still use its water.
    NoValue,
    NoReading,
    Partial,
    Absent,
    Missing,
    Suspended,
    Excluded,
    Stopped,
}

impl State {
    pub fn needs_attention(self) -> bool {
        !matches!(self, Self::Unknown | Self::Counted | Self::Running | Self::Settled)
    }
}

impl DeviceObservation {
    /// Returns the reason of the first partial stage, which causes the others.
    pub fn find_first_reason(&self) -> Option<Reason> {
        self.weakness.or_else(|| self.answers.iter().find_map(|answer| answer.reason))
    }
}

impl Observation {
    /// The mesh's verdict on a device overrides the device's own.
    pub fn list_states(&self) -> Vec<State> {
        if self.delay == Delay::OutOfContact {
            return vec![State::Unknown; self.devices.len()];
        }
        let has_water = |index: usize| {
            self.delivery
                .as_ref()
                .is_some_and(|delivery| delivery.devices[index].release == Release::Released)
        };
        let get_own_state = |(index, device): (usize, &DeviceObservation)| match device.find_first_reason() {
            Some(Reason::CorruptNeighbor | Reason::WeakTopology) => State::Partial,
            _ if device.input.as_ref().is_some_and(|input| !input.is_counted) => State::NoReading,
            None if device.answers.is_empty() && self.membership.is_some() => State::Counted,
            None if device.answers.is_empty() => State::Unknown,
            None => State::Settled,
            Some(reason) if is_running(reason) && device.was_absent => State::Counted,
            Some(reason) if is_running(reason) => State::Running,
            Some(_) if self.failure.is_some() && has_water(index) => {
                if self.round.is_some_and(|round| round.is_binding) { State::NoValue } else { State::Counted }
            }
            Some(_) => State::Partial,
        };
        let mut states: Vec<_> = self.devices.iter().enumerate().map(get_own_state).collect();
        let mut set_states =
            |nodes: &[NodeId], state| nodes.iter().for_each(|node| states[node.to_index()] = state);
        if let Some(membership) = &self.membership {
            set_states(&membership.absent, State::Absent);
            set_states(&membership.suspended, State::Suspended);
            set_states(&membership.excluded, State::Excluded);
        }
        if let Delay::MissingDevices(missing) = &self.delay {
            set_states(missing, State::Missing);
        }
        set_states(&self.stopped, State::Stopped);
        states
    }
}
