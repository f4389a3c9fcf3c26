//! The council members that were not running at a log's start, and that no decision has heard since.
//!
//! Invariant: a late member votes on an unconfirmed disk, so every lock needs enough other signers that it intersects each
//! decision and each other lock outside the late members (F2 in `docs/internals/protocol.md`).

use alloc::vec::Vec;

use crate::NodeId;
use crate::runtime::Runtime;
use crate::wire::Threshold;

/// Returns the members that may be late in the round after the latest decision. A root can endorse the first proposal before
/// it holds the start, and then has to allow for every member.
pub(crate) fn list_late_members(runtime: &Runtime) -> Vec<NodeId> {
    let (mesh, latest) = (&runtime.environment.mesh, runtime.get_latest_proposal());
    let mut members = match runtime.get_device_state().log_identity.get_start() {
        Some(start) if start.list.manifest_digest == mesh.get_digest() => {
            start.list.late_members.iter().collect()
        }
        None if runtime.get_log_id().is_none() => mesh.get_first_configuration().council.members.clone(),
        _ => Vec::new(),
    };
    members.retain(|node| {
        latest.round == mesh.get_base_round() || latest.extension.late_members.contains(*node)
    });
    members
}

/// Returns the threshold of a lock in the next round. No member is late without the operator's start.
pub(super) fn build_lock_threshold(runtime: &Runtime) -> Threshold {
    let council = &runtime.get_configuration().council;
    let has_start = runtime.get_device_state().log_identity.get_start().is_some();
    let mut late_members = list_late_members(runtime);
    late_members.retain(|node| has_start && council.contains(*node));
    Threshold { late_members, ..Threshold::for_quorum(council) }
}
