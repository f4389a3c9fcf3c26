//! When rounds may start: the wall-clock schedule, and each device's budget of early rounds.

use alloc::collections::VecDeque;

use super::environment::Environment;
use crate::manifest::Policy;
use crate::time::Duration;
use crate::timing::WINDOW_GRACE;
use crate::{Instant, NodeId};

/// Allows for the clocks of two devices to differ when one follows the other into a round.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Schedule {
    /// When the next scheduled round starts.
    next_start: Instant,
    /// Whether a scheduled start has passed and no round has been entered since.
    is_start_pending: bool,
    last_scheduled_entry: Option<Instant>,
    last_entry: Option<Instant>,
    /// The early rounds of the last period, with the devices that requested them.
    early_rounds: VecDeque<(Instant, NodeId)>,
}

fn get_start_offset(policy: &Policy) -> Duration {
    policy.input_window + WINDOW_GRACE
}

impl Schedule {
    /// Aligns the schedule with the wall clock. A start that is already due is kept.
    pub fn set_wall_clock(&mut self, policy: &Policy, now: Instant, unix_time: Duration) {
        let period_us = policy.period.as_micros();
        let start_us =
            (policy.schedule_offset.as_micros() + get_start_offset(policy).as_micros()) % period_us;
        let remaining_us = period_us - (unix_time.as_micros() + period_us - start_us) % period_us;
        self.next_start = now + Duration::from_micros(remaining_us as u64);
    }

    /// Returns whether the schedule calls for a round.
    pub fn poll_start(&mut self, environment: &mut Environment) -> bool {
        let period = environment.mesh.get_policy().period;
        while environment.is_due(self.next_start) {
            let has_just_entered = self
                .last_entry
                .is_some_and(|entry| environment.now - entry < CLOCK_TOLERANCE.min(period / 4));
            self.is_start_pending |= !has_just_entered && self.allows_scheduled_round(environment);
            self.next_start = self.next_start + period;
        }
        self.is_start_pending
    }

    /// Scheduled rounds need no signed request, so there is at most one in half a period, whatever clocks say.
    pub fn allows_scheduled_round(&self, environment: &Environment) -> bool {
        self.last_scheduled_entry
            .is_none_or(|entry| environment.now - entry >= environment.mesh.get_policy().period / 2)
    }

    /// Returns when the input window of the next scheduled round opens, and when that round starts.
    pub fn get_next_window(&self, policy: &Policy) -> (Instant, Instant) {
        (
            Instant(self.next_start.0.saturating_sub(get_start_offset(policy).as_micros() as u64)),
            self.next_start,
        )
    }

    /// Returns whether new inputs should wait for the scheduled round.
    pub fn is_in_input_window(&self, environment: &Environment) -> bool {
        let policy = environment.mesh.get_policy();
        let is_about_to_start = self.next_start - environment.now <= get_start_offset(policy) + WINDOW_GRACE;
        is_about_to_start
            && self.last_scheduled_entry.is_none_or(|entry| self.next_start - entry >= policy.period / 2)
    }

    /// Returns whether `requester` may start another early round. Devices attribute a round with several requests
    /// differently, so one that `is_relayed` gets the budgets of all the requester's neighbors: refusing a round
    /// that a neighbor has entered would leave this device missing from it.
    pub fn has_budget(&mut self, environment: &mut Environment, requester: NodeId, is_relayed: bool) -> bool {
        let Policy { period, rounds_per_device, .. } = *environment.mesh.get_policy();
        while self.early_rounds.pop_front_if(|(entry, _)| environment.is_due(*entry + period)).is_some() {}
        let budget_count = if is_relayed { environment.mesh.get_neighbors(requester).len() + 1 } else { 1 };
        self.early_rounds.iter().filter(|(_, node)| *node == requester).count()
            < budget_count * usize::from(rounds_per_device)
    }

    /// Notes the entry into a round.
    pub fn record_entry(&mut self, now: Instant, is_scheduled: bool, requesters: &[NodeId]) {
        if is_scheduled || self.is_start_pending {
            self.last_scheduled_entry = Some(now);
        }
        self.is_start_pending = false;
        self.last_entry = Some(now);
        self.early_rounds.extend(requesters.iter().map(|node| (now, *node)));
    }
}
