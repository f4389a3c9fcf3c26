//! Follows causes backward from an answer.
//!
//! An agent sends only in reaction to an arrival, a timer or a write, so the cause of a transmission is taken to be the
//! device's latest arrival or timer. An unrelated one that falls into a write or a computation can displace the real cause.

use nexmoor_core::NodeId;
use serde::Serialize;

use crate::simulator::trace::{Arrival, DeviceTrace, TraceEvent};

/// Covers the time from an answer until the end of the pass that has produced it.
const PASS_TIME_S: f64 = 1e-4;
const MAX_STEP_COUNT: usize = 200;

/// One cause on the critical path.
#[derive(Clone, Debug, Serialize)]
pub struct PathStep {
    /// When it took effect.
    pub time_s: f64,
    /// The device at which it did.
    pub node: NodeId,
    /// The kind of the item, or the timer.
    pub cause: String,
    /// For an item: its source, the time at which it was sent, its hops and its bytes.
    pub transit: Option<(NodeId, f64, usize, usize)>,
}

/// Returns the index in the source's trace of the latest transmission that `arrival` can stem from.
fn find_transmission(traces: &[DeviceTrace], arrival: &Arrival, arrival_s: f64) -> Option<usize> {
    traces.get(arrival.source.to_index())?.iter().rposition(|(time_s, event)| {
        matches!(event, TraceEvent::Transmission(sent) if sent.own_item == Some(arrival.item) && sent.kind == arrival.kind)
            && *time_s < arrival_s
    })
}

/// Returns the causes of what `node` did at `time_s`, back to the end of the input window, oldest first. A timer
/// continues with the device's previous cause.
pub(super) fn find_path(traces: &[DeviceTrace], mut node: NodeId, time_s: f64) -> Vec<PathStep> {
    let mut index = traces[node.to_index()].partition_point(|(other_s, _)| *other_s <= time_s + PASS_TIME_S);
    let mut path = Vec::<PathStep>::new();
    while index > 0 && path.len() < MAX_STEP_COUNT && path.last().is_none_or(|step| step.time_s > PASS_TIME_S)
    {
        index -= 1;
        match &traces[node.to_index()][index] {
            // A periodic timer is listed once.
            (_, TraceEvent::LocalCause(cause))
                if path.iter().any(|step| (step.node, &step.cause) == (node, cause)) => {}
            (time_s, TraceEvent::LocalCause(cause)) => {
                path.push(PathStep { time_s: *time_s, node, cause: cause.clone(), transit: None })
            }
            (time_s, TraceEvent::Arrival(arrival)) => {
                let Some(source_index) = find_transmission(traces, arrival, *time_s) else { continue };
                let send_s = traces[arrival.source.to_index()][source_index].0;
                let transit = Some((arrival.source, send_s, arrival.hop_count, arrival.byte_count));
                path.push(PathStep { time_s: *time_s, node, cause: arrival.kind.clone(), transit });
                (node, index) = (arrival.source, source_index);
            }
            _ => {}
        }
    }
    path.reverse();
    path
}
