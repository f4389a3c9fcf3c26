//! Ends the life of the records, batches and summaries that an undecided round has gathered in an earlier cycle. They
//! would show devices as present that the next full poll has not heard.

use crate::Instant;
use crate::environment::Environment;

/// Returns the cycle of `time` if that is an earlier one, and `time` is over a round's timeout ago.
pub(crate) fn find_expired_cycle(environment: &Environment, time: Instant) -> Option<u64> {
    let age = Some(environment.now - time).filter(|age| *age > environment.timing.get_round_timeout())?;
    let (cycle, _) =
        environment.mesh.get_policy().locate_cycle(environment.get_mesh_time().saturating_sub(age));
    (cycle < environment.get_cycle_position().cycle).then_some(cycle)
}
