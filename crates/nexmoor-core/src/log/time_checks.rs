//! Checks the times that records, batches and summaries state against this device's mesh time.

use core::ops::RangeInclusive;

use crate::environment::Environment;
use crate::runtime::Runtime;
use crate::table::BatchClock;
use crate::time::Duration;
use crate::wire::{InputClock, Record};

/// Returns the error of a read time at which a summary expires about the right inputs, or without `max_input_age` at
/// which it is from about this cycle.
fn get_error_limit(runtime: &Runtime) -> Duration {
    let (policy, timing) = (runtime.environment.mesh.get_policy(), runtime.environment.timing);
    policy
        .max_input_age
        .map_or(policy.period + timing.get_round_timeout(), |age| timing.get_local_timeout() + age / 16)
}

/// Returns the largest error of a read time that a site member signs.
fn get_signing_tolerance_s(runtime: &Runtime) -> u64 {
    (get_error_limit(runtime).min(runtime.environment.timing.get_round_timeout()) * 2).as_secs()
}

/// Returns the largest difference between two mesh times that starts no poll.
fn get_clock_tolerance(environment: &Environment) -> Duration {
    environment.timing.get_timeout(0) * 3
}

/// The current cycle so far, in which a record must have been signed to answer its poll.
pub(super) struct SigningPeriod {
    pub cycle: u64,
    /// In Unix seconds.
    pub times_s: RangeInclusive<u64>,
}

impl SigningPeriod {
    pub fn new(environment: &Environment) -> Self {
        let cycle = environment.get_cycle_position().cycle;
        let start = environment.mesh.get_policy().get_cycle_start(cycle);
        let end = environment.get_mesh_time() + get_clock_tolerance(environment);
        Self { cycle, times_s: start.as_secs()..=end.as_secs() }
    }

    /// Returns whether `record` states another cycle or time, however late it arrives. The device's reading of the window
    /// may be behind it, or the clocks have stepped and its date is void.
    pub fn excludes_record(&self, record: &Record) -> bool {
        record.unsolicited_cycle.is_some_and(|tag| tag != Record::compute_cycle_tag(self.cycle))
            || record.find_signing_time_s().is_some_and(|time_s| !self.times_s.contains(&time_s))
    }
}

fn get_time_error_s(runtime: &Runtime, time_s: u64) -> u64 {
    runtime.environment.get_mesh_time().as_secs().abs_diff(time_s)
}

/// Returns the clock by which the summaries of the next round compute ages.
pub(crate) fn build_input_clock(runtime: &Runtime) -> InputClock {
    let Some(max_age) = runtime.environment.mesh.get_policy().max_input_age else {
        return InputClock::default();
    };
    let clock = runtime.get_latest_proposal().advance_input_clock();
    clock.start_round(runtime.get_next_round(), max_age.as_secs(), 2 * get_signing_tolerance_s(runtime))
}

/// With a `max_input_age`, returns the clock that dates the inputs of a batch of the next round, which closes at `time_s`.
pub(super) fn build_batch_clock(runtime: &Runtime, time_s: u64) -> Option<BatchClock> {
    let (policy, timing) = (runtime.environment.mesh.get_policy(), runtime.environment.timing);
    policy.max_input_age.map(|_| BatchClock {
        time_s,
        tolerance_s: timing.get_timeout(0).as_secs() * 3,
        // A device signs a new input with an unchecked time again after each round timeout.
        max_delay_s: (policy.input_window + timing.get_round_timeout() * 2).as_secs(),
        first_valid_round: build_input_clock(runtime).find_first_valid_round(time_s),
    })
}

/// Returns whether `time_s` would void the earlier dates, although this device's mesh time
/// gives no reason for that. So neither a corrupt leader nor an area of wrong clocks can expire all inputs.
fn forces_reset(runtime: &Runtime, time_s: u64) -> bool {
    let (own_s, tolerance_s) =
        (runtime.environment.get_mesh_time().as_secs(), get_signing_tolerance_s(runtime));
    let clock = build_input_clock(runtime);
    clock.has_gone_back(time_s) && !clock.has_gone_back(own_s.saturating_sub(tolerance_s / 2))
}

/// Returns whether `time_s` lies so far ahead that it would expire inputs or advance a state, or void them when the next
/// round goes back. No delay explains such a time.
fn is_ahead(runtime: &Runtime, time_s: u64) -> bool {
    let (environment, workflow) = (&runtime.environment, &runtime.environment.mesh.get_manifest().workflow);
    (workflow.policy.max_input_age.is_some() || workflow.has_state())
        && time_s > environment.get_mesh_time().as_secs() + get_signing_tolerance_s(runtime) * 3 / 2
}

/// Returns whether a summary from `read_s` may be used now. `tolerance` grows from its author to those that use it.
pub(crate) fn is_recent(runtime: &Runtime, read_s: u64, tolerance: u32) -> bool {
    Duration::from_secs(get_time_error_s(runtime, read_s)) <= get_error_limit(runtime) * tolerance
        && !is_ahead(runtime, read_s)
        && !(runtime.environment.mesh.get_policy().max_input_age.is_some() && forces_reset(runtime, read_s))
}

/// Returns whether a summary may still be signed with the time `read_s`, which answers state as that of their inputs.
/// A delayed request explains a time that has passed, but only the difference of two clocks explains one that is ahead.
pub(super) fn is_summary_signable(runtime: &Runtime, read_s: u64) -> bool {
    let latest_time = runtime.environment.get_mesh_time() + get_clock_tolerance(&runtime.environment);
    read_s <= latest_time.as_secs()
        && is_recent(runtime, read_s, 2)
        && get_time_error_s(runtime, read_s) <= get_signing_tolerance_s(runtime)
}

/// Returns whether a batch that has closed at `closed_ms` may still be signed. Its time matters only if it dates inputs.
pub(super) fn is_batch_signable(runtime: &Runtime, closed_ms: u64) -> bool {
    runtime.environment.mesh.get_policy().max_input_age.is_none() || is_recent(runtime, closed_ms / 1000, 2)
}
