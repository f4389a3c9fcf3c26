//! The schedule of a processor's attempts, as carried in each query.
//!
//! An attempt is two phases: the first waits until the devices converge or time out, and the second checks a
//! candidate. The iteration runs through both. With [`Scope::Coupled`] one phase does both.
//! The schedule affects only timing, never a label.

use alloc::vec::Vec;

use super::{Inbox, Message, Processor, Residual, Scope};
use crate::stage::{IterationPlan, PayloadValue, Placement, Query, Step};
use crate::time::Duration;
use crate::timing::Timing;
use crate::{Mesh, impl_payload_value};

/// Covers a restart or a stall of a neighbor whose snapshot is awaited.
const SNAPSHOT_TIMEOUT_HOPS: u32 = 128;
/// The part of a cycle after its input window that the attempts may take. The rest is slack for the last check and for
/// later stages.
const CYCLE_FRACTION: f64 = 0.9;
/// The part of the whole cycle that they may take with legacy numerics.
const LEGACY_CYCLE_FRACTION: f64 = 0.85;

fn convert_to_hops(mesh: &Mesh, duration: Duration) -> u32 {
    let timing = Timing::new(mesh);
    duration.div_duration_f64(timing.add_contention(timing.get_hop_time(1))) as u32
}

/// The time for the attempts of one stage, in the hop times of [`IterationPlan::timeout_hops`].
#[derive(Clone, Copy, Debug)]
pub struct IterationLimits {
    /// The time that all attempts may take.
    pub total_hops: u32,
    /// A generous time for one phase, besides its iteration.
    pub phase_hops: u32,
}

impl IterationLimits {
    /// Returns the limits of every stage of `mesh`.
    pub fn new(mesh: &Mesh) -> Self {
        let timing = Timing::new(mesh);
        Self {
            total_hops: convert_to_hops(mesh, Attempt::get_time_limit(mesh)),
            phase_hops: convert_to_hops(mesh, timing.get_phase_timeout() + timing.get_timeout(0)),
        }
    }
}

pub(super) struct Schedule {
    pub index: u8,
    pub is_checking: bool,
    /// Whether a device had not converged at this attempt's timeout.
    pub is_timed_out: bool,
    timeout_hops: u32,
    remaining_hops: u32,
    /// A device has converged when its distance is at most this fraction of its value.
    pub threshold: f32,
}

impl_payload_value!(Schedule { index, is_checking, is_timed_out, timeout_hops, remaining_hops, threshold });

pub(super) struct Attempt {
    pub schedule: Schedule,
    /// The value under check, with [`Scope::Common`].
    pub candidate: Vec<f64>,
    pub last_check: Option<Residual>,
}

impl_payload_value!(Attempt { schedule, candidate, last_check });

impl Attempt {
    /// Returns the time that all attempts of a stage may take.
    pub fn get_time_limit(mesh: &Mesh) -> Duration {
        let policy = mesh.get_policy();
        match policy.has_legacy_numerics() {
            true => policy.period.mul_f64(LEGACY_CYCLE_FRACTION),
            false => policy.period.saturating_sub(policy.input_window).mul_f64(CYCLE_FRACTION),
        }
    }

    pub fn new<P: Processor>(mesh: &Mesh, processor: &P, target_error: f64) -> Self {
        let remaining_hops = IterationLimits::new(mesh).total_hops;
        let schedule = Schedule {
            index: 0,
            is_checking: false,
            is_timed_out: false,
            timeout_hops: processor.get_timeout_hops().min(remaining_hops / 2),
            remaining_hops,
            threshold: if P::SCOPE == Scope::Coupled { target_error } else { 0.1 * target_error } as f32,
        };
        Self { schedule, candidate: Vec::new(), last_check: None }
    }

    pub fn build_inbox<'a>(&'a self, messages: &'a [Message<'a>]) -> Inbox<'a> {
        let Schedule { index: attempt_index, threshold, .. } = self.schedule;
        Inbox { messages, last_check: self.last_check.as_ref(), attempt_index, threshold: threshold.into() }
    }

    pub fn into_step(self, scope: Scope, moves: Vec<(u32, u8)>) -> Step {
        let timeout_hops = match (self.schedule.is_checking, scope) {
            (false, _) | (_, Scope::Coupled) => self.schedule.timeout_hops,
            (true, Scope::PerDevice) => SNAPSHOT_TIMEOUT_HOPS,
            // This check reads no values, but an iteration runs only during phases that plan one.
            (true, Scope::Common) => 0,
        };
        let placement = if scope == Scope::Coupled { Placement::EveryDevice } else { Placement::Device };
        let iteration = Some(IterationPlan { placement, timeout_hops, moves });
        Step::Sweep(Query { data: self.to_payload(), iteration })
    }

    /// Leaves no time for a further attempt.
    pub fn end_attempts(&mut self) {
        self.schedule.remaining_hops = 0;
    }

    /// Returns the check of `candidate`, which follows a failed check with `total` without an iteration.
    pub fn into_next_check(mut self, candidate: Vec<f64>, total: Residual) -> Self {
        self.schedule.index += 1;
        Self { candidate, last_check: Some(total), ..self }
    }

    /// Returns the check of the zero vector, which follows the first attempt. `total` is that of the failed check.
    pub fn into_zero_check(self, total: Residual) -> Self {
        let candidate = alloc::vec![0.0; self.candidate.len()];
        self.into_next_check(candidate, total)
    }

    pub fn is_zero_check(&self) -> bool {
        self.schedule.index == 1
            && !self.candidate.is_empty()
            && self.candidate.iter().all(|element| *element == 0.0)
    }

    /// Returns the attempt after a check whose bound was `excess` times the target, or `None` if no time is left.
    pub fn get_next(
        mut self,
        mesh: &Mesh,
        scope: Scope,
        excess: f64,
        total: Option<Residual>,
    ) -> Option<Self> {
        let schedule = &mut self.schedule;
        let phase_hops = IterationLimits::new(mesh).phase_hops;
        let check_hops = 2 * phase_hops;
        // A coupled attempt has one phase. After a fault that phase can take twice as long, and a fallback follows.
        let is_undisturbed = scope == Scope::Coupled && schedule.index == 0 && !schedule.is_timed_out;
        let mut spent_hops = if is_undisturbed { phase_hops } else { check_hops }
            + if schedule.is_timed_out { schedule.timeout_hops } else { schedule.timeout_hops / 2 };
        if total.is_none() {
            spent_hops += SNAPSHOT_TIMEOUT_HOPS;
        }
        if schedule.is_timed_out {
            schedule.timeout_hops += schedule.timeout_hops / 2;
        } else {
            schedule.threshold *= (0.5 / excess).clamp(1e-3, 0.5) as f32;
        }
        schedule.remaining_hops = schedule.remaining_hops.saturating_sub(spent_hops);
        schedule.timeout_hops = schedule.timeout_hops.min(schedule.remaining_hops.saturating_sub(check_hops));
        schedule.index += 1;
        schedule.is_checking = false;
        let has_time = schedule.timeout_hops > 0 && usize::from(schedule.index) < Step::MAX_SWEEP_COUNT / 2;
        has_time.then(|| Self { candidate: Vec::new(), last_check: total.or(self.last_check), ..self })
    }
}
