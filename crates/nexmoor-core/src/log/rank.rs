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

/// Returns the latest cycle whose window the full poll of the batch with `header` covers, if it has one.
pub(super) fn find_full_poll_cycle(mesh: &Mesh, header: &BatchHeader) -> Option<Option<u64>> {
    header.is_full_poll.then(|| find_ended_cycle(mesh, Duration::from_millis(header.closed_ms)))
}

/// Returns whether `header` is of a full poll that covers the window of `cycle`, and no window has ended since it closed.
pub(super) fn is_current_full_poll(
    environment: &Environment,
    header: &BatchHeader,
    cycle: Option<u64>,
) -> bool {
    let mesh = &environment.mesh;
    find_full_poll_cycle(mesh, header) >= Some(find_ended_cycle(mesh, environment.get_mesh_time()).max(cycle))
}

/// Returns a key that is higher for the better batch. Of those with equally many records, a current full poll is better, and
/// then the one with the lower `absent_count`, so that no leader undoes another's full poll.
pub(crate) fn rank_batch(
    environment: &Environment,
    header: Option<BatchHeader>,
    record_count: u32,
    absent_count: usize,
) -> impl Ord + use<> {
    let full_poll = header.filter(|header| is_current_full_poll(environment, header, None));
    (
        record_count,
        full_poll.map(|_| Reverse(absent_count)),
        header.map(|header| (header.depth, header.closed_ms)),
    )
}
