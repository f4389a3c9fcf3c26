//! Orders the batches of one region and round, and their summaries, by content, so that the order of their arrival does not matter.

use crate::Mesh;
use crate::environment::Environment;
use crate::time::Duration;
use crate::wire::BatchHeader;
use core::cmp::Reverse;

/// Returns the latest cycle whose input window has ended at the Unix time `time`.
pub(super) fn find_ended_cycle(mesh: &Mesh, time: Duration) -> Option<u64> {
    let (cycle, elapsed) = mesh.get_policy().locate_cycle(time);
    cycle.checked_sub((elapsed < mesh.get_policy().get_cycle_lengths(cycle).0).into())
}

/// Returns the latest cycle whose window the roll call of the batch with `header` covers, if it has one.
pub(super) fn find_roll_call_cycle(mesh: &Mesh, header: &BatchHeader) -> Option<Option<u64>> {
    header.is_roll_call.then(|| find_ended_cycle(mesh, Duration::from_millis(header.closed_ms)))
}

/// Returns whether `header` is of a roll call that covers the window of `cycle`, and no window has ended since it closed.
pub(super) fn is_current_roll_call(
    environment: &Environment,
    header: &BatchHeader,
    cycle: Option<u64>,
) -> bool {
    let mesh = &environment.mesh;
    find_roll_call_cycle(mesh, header) >= Some(find_ended_cycle(mesh, environment.get_mesh_time()).max(cycle))
}

/// Returns a key that is higher for the better batch. Of those with equally many records, a current roll call is better, and
/// then the one with the lower `absent_count`, so that no leader undoes another's roll call.
pub(crate) fn rank_batch(
    environment: &Environment,
    header: Option<BatchHeader>,
    record_count: u32,
    absent_count: usize,
) -> impl Ord + use<> {
    let roll_call = header.filter(|header| is_current_roll_call(environment, header, None));
    (
        record_count,
        roll_call.map(|_| Reverse(absent_count)),
        header.map(|header| (header.depth, header.closed_ms)),
    )
}
