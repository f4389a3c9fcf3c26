//! The part of the airtime budget that only the binding rounds may use.
//!
//! Every amount is the time in which the budget refills it. The reserve has to be whole when the next binding round starts,
//! so other traffic may borrow what half of the refill restores until then. See `journal/decisions/airtime-reserve.md`.

use crate::time::{Duration, Instant};

/// The reserve holds this many binding rounds, within [`SIZE_LIMITS`]. The lower limit holds several on the default radio.
const RESERVED_ROUND_COUNT: f64 = 1.5;
const SIZE_LIMITS: [Duration; 2] = [Duration::from_secs(270), Duration::from_secs(630)];
/// The cost of a round is the least of this many cycles, since a fault or a busy client inflates that of one.
const MEASURED_CYCLE_COUNT: usize = 3;
/// Up to this cost of a binding round, an extra round counts as equally dear.
const MAX_COST_WITHOUT_POLL: Duration = Duration::from_secs(60);

/// The position of a device between its binding rounds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct BindingSchedule {
    /// The cycle whose binding round is running, and may use the reserve.
    pub running_cycle: Option<u64>,
    /// When the next binding round starts.
    pub next_start: Instant,
}

#[derive(Default)]
pub(super) struct Reserve {
    pub schedule: BindingSchedule,
    /// What the running binding round has cost so far.
    running_cost: Duration,
    /// The costs of the latest binding rounds, the oldest first.
    round_costs: [Option<Duration>; MEASURED_CYCLE_COUNT],
}

impl Reserve {
    pub fn set_schedule(&mut self, schedule: BindingSchedule) {
        if self.schedule.running_cycle.is_some_and(|cycle| schedule.running_cycle != Some(cycle)) {
            self.round_costs[0] = Some(core::mem::take(&mut self.running_cost));
            self.round_costs.rotate_left(1);
        }
        self.schedule = schedule;
    }

    pub fn is_open(&self) -> bool {
        self.schedule.running_cycle.is_some()
    }

    /// Records the `cost` of a frame that is not background data.
    pub fn record_cost(&mut self, cost: Duration) {
        self.running_cost += cost * self.is_open().into();
    }

    /// Returns what a binding round usually costs this device.
    fn get_round_cost(&self) -> Duration {
        self.round_costs.into_iter().flatten().min().unwrap_or_default()
    }

    /// Returns what a round that binds no cycle may cost. The dearer a binding round is, the more of that is its full poll.
    pub fn estimate_extra_round_cost(&self) -> Duration {
        let cost = self.get_round_cost();
        cost.min(MAX_COST_WITHOUT_POLL).max(cost / 2)
    }

    pub fn get_size(&self) -> Duration {
        self.get_round_cost().mul_f64(RESERVED_ROUND_COUNT).clamp(SIZE_LIMITS[0], SIZE_LIMITS[1])
    }

    /// Returns how much of the reserve background data may borrow at `now`.
    pub fn get_borrowing_limit(&self, now: Instant) -> Duration {
        (self.schedule.next_start - now) / 2 * (!self.is_open()).into()
    }

    /// Returns the earliest time for traffic that, without borrowing, would have to wait until `time`.
    pub fn apply_borrowing(&self, time: Instant) -> Instant {
        time.saturating_sub(self.schedule.next_start - time)
    }
}
