//! One device's queue of future events.
//!
//! The order of events depends only on their time, their source and their order at that source, so it is the same
//! for any order in which devices are run.

use nexmoor_core::NodeId;
use nexmoor_core::command::Assignment;

use super::operator::ScheduledCommand;
use crate::time::TimeQueue;
use crate::workload::InputSubmission;

pub(super) enum Action {
    /// A frame from the event's source reaches the radio.
    ReceiveFrame(Vec<u8>),
    /// A stall or the processor's work ends, and the agent gets the frames that arrived meanwhile.
    ReleaseFrames,
    /// The disk completes the write of the agent with this boot number.
    CompleteWrite(u32),
    /// The client sends a scheduled input.
    SubmitInput(InputSubmission),
    /// That input reaches the agent.
    ReceiveInput(InputSubmission),
    SubmitCommand(Box<ScheduledCommand>),
    /// The operator signs the values that the manifest with this version has made unknown.
    KeepValues(u32, Vec<Assignment>),
    /// A fault starts or ends.
    UpdateCondition,
    /// The stored state is copied for the stale disk fault with this index.
    TakeSnapshot(usize),
}

/// Orders the events of one time.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EventKey {
    /// False for the start or end of a fault, which takes effect first.
    is_ordinary: bool,
    pub source: NodeId,
    sequence: u64,
}

impl EventKey {
    pub fn new(action: &Action, source: NodeId, sequence: u64) -> Self {
        Self { is_ordinary: !matches!(action, Action::UpdateCondition), source, sequence }
    }
}

pub(super) type EventQueue = TimeQueue<EventKey, Action>;
