//! Follows the devices' step logs backward from the latest step, which yields the items that a round has waited for.

use std::collections::{BTreeMap, BTreeSet};

use nexmoor_core::health::{StepKind, StepLog};
use nexmoor_core::{Mesh, NodeId};
use serde::Serialize;

use crate::recorder::list_names;

/// An item may seem to leave this long after its arrival, since two devices' mesh times differ.
const CLOCK_TOLERANCE_MS: i32 = 300;
/// Bounds the requests that corrupt logs can cause.
const MAX_STEP_COUNT: usize = 48;

/// One item on a round's critical path. Its times count from the end of the input window.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PathStep {
    /// What was sent.
    pub kind: StepKind,
    /// The sender, the relays and the receiver. The last step has only its device.
    pub path: Vec<String>,
    /// When the first copy left, or `None` if the sender has not answered the recorder.
    pub sent_s: Option<f64>,
    /// When it arrived, or `None` for the last step.
    pub arrived_s: Option<f64>,
}

/// Returns the critical path, oldest first, or the device whose log it needs next. `logs` has `None` for a device without
/// a log. The path ends where the latest of the devices in `logs` has settled, or else at the latest step of any.
pub(super) fn find_critical_path(
    mesh: &Mesh,
    logs: &BTreeMap<NodeId, Option<StepLog>>,
    start_nodes: &BTreeSet<NodeId>,
) -> Result<Vec<PathStep>, NodeId> {
    let convert_time = |time_ms: i32| Some(f64::from(time_ms) / 1e3);
    let start_logs = start_nodes.iter().filter_map(|node| logs.get(node)?.as_ref());
    let steps = start_logs.flat_map(|log| log.steps.iter().map(|step| (log.node, step)));
    let Some((mut node, mut step)) =
        steps.max_by_key(|(_, step)| (step.kind == StepKind::Settled, step.time_ms))
    else {
        return Ok(Vec::new());
    };
    let path = list_names(mesh, [node]).map(String::from).collect();
    let mut steps =
        vec![PathStep { kind: step.kind, path, sent_s: convert_time(step.time_ms), arrived_s: None }];
    let mut visited = BTreeSet::new();
    // A record has no cause but its reading, and what has arrived within the window has delayed nothing.
    while let Some(arrival) =
        step.cause.as_ref().filter(|_| step.kind != StepKind::Record && step.time_ms > 0)
        && let Some(nodes) = arrival.decode_path(mesh, node).filter(|_| steps.len() < MAX_STEP_COUNT)
    {
        node = nodes[0];
        let sender_steps = logs.get(&node).ok_or(node)?.iter().flat_map(|log| log.steps.iter().enumerate());
        let candidates = Vec::from_iter(
            sender_steps
                .filter(|(index, step)| step.kind == arrival.kind && !visited.contains(&(node, *index))),
        );
        let find_before =
            |time_ms: i32| candidates.iter().rfind(|(_, step)| step.time_ms <= time_ms).copied();
        let departure = find_before(arrival.time_ms)
            .or_else(|| find_before(arrival.time_ms.saturating_add(CLOCK_TOLERANCE_MS)));
        steps.push(PathStep {
            kind: arrival.kind,
            path: list_names(mesh, nodes).map(String::from).collect(),
            sent_s: departure.and_then(|(_, step)| convert_time(step.time_ms)),
            arrived_s: convert_time(arrival.time_ms),
        });
        let Some((index, departure)) = departure else { break };
        visited.insert((node, index));
        step = departure;
    }
    steps.reverse();
    Ok(steps)
}
