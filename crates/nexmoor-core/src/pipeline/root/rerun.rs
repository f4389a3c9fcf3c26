//! Runs the stages of a replaced binding round again in place of the leading proposer.
//!
//! That one cannot follow a round whose configuration it has pruned or missed, and owes no progress on it that would give
//! another proposer a turn.

use alloc::collections::BTreeMap;

use super::driver::Driver;
use crate::crypto::Digest;
use crate::pipeline::computation::Computation;
use crate::runtime::Runtime;
use crate::timer::Timer;

/// The driver, with the digest of its input snapshot.
#[derive(Default)]
pub(super) struct Rerun(Option<(Digest, Driver)>);

impl Rerun {
    /// Drives `computation` once it has been fetched and has then stalled. The proposers of its configuration start one
    /// after another. None drives an iteration, since two drivers would split the votes on its phase result.
    pub fn advance_rerun(&mut self, runtime: &mut Runtime, computation: &mut Computation) -> Option<()> {
        let (environment, fetch_time) = (&runtime.environment, computation.fetch_time?);
        let is_needed = computation.proposal.round < runtime.get_latest_proposal().round
            && computation.snapshot.header.binding_cycle == Some(environment.get_cycle_position().cycle)
            && computation.get_iteration_time(environment).is_zero();
        is_needed.then_some(())?;
        if self.0.as_ref().is_none_or(|(digest, _)| *digest != computation.digest) {
            (!computation.evaluator.is_complete()).then_some(())?;
            let rank = runtime.find_rank(&computation.configuration.list_proposers())?;
            let delay =
                environment.timing.get_phase_timeout() + environment.timing.get_local_timeout() * rank;
            runtime
                .environment
                .poll_deadline(Timer::BindingRoundRerun, fetch_time.max(computation.last_progress) + delay)
                .then_some(())?;
            self.0 = Some((computation.digest, Driver::default()));
        }
        self.0.as_mut()?.1.advance_round(runtime, computation, &BTreeMap::new());
        Some(())
    }
}
