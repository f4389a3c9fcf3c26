//! What a source knows about the mesh at one time, and the state of each device that follows from it.
//!
//! Invariant: all values in an observation belong to one round.

use std::collections::BTreeMap;

use nexmoor_agent::types::Problem;
use nexmoor_core::{NodeId, Reason};
use serde::Serialize;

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
    pub problems: Vec<Problem>,
}

/// How the devices take part in the latest decided round.
#[derive(Clone, Default)]
pub(crate) struct Membership {
    pub excluded: Vec<NodeId>,
    pub absent: Vec<NodeId>,
    pub suspended: Vec<NodeId>,
}

/// The round whose values an observation holds.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct ShownRound {
    /// When it ran.
    pub time_s: f64,
    pub is_binding: bool,
}

/// A cycle whose binding round has a result.
#[derive(Clone, Copy, Default)]
pub(crate) struct CycleResult {
    /// The time from the end of the input window, if it is known.
    pub duration_s: Option<f64>,
    /// Why a stage has no value anywhere.
    pub failure: Option<Reason>,
}

/// Returns whether `reason` concerns a stage as a whole, and not one device.
pub(crate) fn is_stage_failure(reason: &Reason) -> bool {
    use Reason::{Infeasible, MissingParameter, NoContributors, NotConverged, ProcessorError, Unverified};
    matches!(
        reason,
        NoContributors | MissingParameter | Infeasible | Unverified | NotConverged | ProcessorError
    )
}

/// Why the current cycle may have no result.
#[derive(Clone, Default, PartialEq)]
pub(crate) enum Delay {
    #[default]
    None,
    /// The next round waits for these devices, or for unknown ones if the list is empty.
    MissingDevices(Vec<NodeId>),
    /// The attached agent cannot reach the mesh.
    OutOfContact,
    /// The source is a ledger, which learns of a cycle only once that is recorded.
    Recording,
}

#[derive(Clone, Default)]
pub(crate) struct Observation {
    /// A Unix time, or in a replay the time from the run's start.
    pub time_s: f64,
    /// The first and last time that the page may ask for.
    pub interval_s: Option<[f64; 2]>,
    pub round: Option<ShownRound>,
    pub devices: Vec<DeviceObservation>,
    /// By index in the workflow.
    pub parameters: Vec<Option<f64>>,
    pub membership: Option<Membership>,
    pub delay: Delay,
    pub cycles: BTreeMap<u64, CycleResult>,
    /// The devices that the testbed has killed or paused.
    pub stopped: Vec<NodeId>,
    /// The devices that the testbed has corrupted, or that the observer suspects.
    pub corrupt: Vec<NodeId>,
    /// The links that the testbed has cut, or on which the observer gets no response.
    pub cut_links: Vec<[NodeId; 2]>,
    /// Why the values are not those of the latest binding round.
    pub note: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum State {
    Unknown,
    Counted,
    Running,
    Settled,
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
        let get_own_state = |device: &DeviceObservation| match device.find_first_reason() {
            Some(Reason::CorruptNeighbor | Reason::WeakTopology) => State::Partial,
            _ if device.input.as_ref().is_some_and(|input| !input.is_counted) => State::NoReading,
            None if device.answers.is_empty() && self.membership.is_some() => State::Counted,
            None if device.answers.is_empty() => State::Unknown,
            None => State::Settled,
            Some(Reason::CatchingUp | Reason::NoRound | Reason::InProgress) => State::Running,
            Some(_) => State::Partial,
        };
        let mut states: Vec<_> = self.devices.iter().map(get_own_state).collect();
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
