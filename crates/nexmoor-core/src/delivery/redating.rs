//! Moves outage water to its true time if the clock was wrong while the device was cut off.
//!
//! Invariant: an entry is never changed, since another device may hold it. A pair of new entries replaces it, at most twice.

use alloc::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::accounts::Receipt;
use super::{Accounts, CycleView, Entry, Event};
use crate::Instant;
use crate::manifest::Policy;
use crate::time::{Duration, Uptime};

/// The most deliveries that are remembered: a week of five-minute cycles.
const MAX_DELIVERY_COUNT: usize = 2016;
/// A moved delivery of this age is final, since the stored state is rewritten in each cycle.
const MAX_MOVED_AGE: Duration = Duration::from_secs(14 * 86_400);

fn to_milliseconds(duration: Duration) -> i64 {
    duration.as_millis().min(i64::MAX as u128 / 4) as i64
}

/// Outage water whose date may change. It is part of the stored state.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct DatedDelivery {
    /// The entry that bills it.
    entry: Entry,
    /// The Unix time in its first entry.
    original_ms: i64,
    /// Its Unix time by the device's clock. That differs from `original_ms` if the clock was before the last confirmed cycle.
    clock_ms: i64,
    /// Its time by the monotonic clock with `clock_id`.
    uptime_ms: i64,
    clock_id: [u8; 8],
}

impl DatedDelivery {
    fn is_moved(&self) -> bool {
        self.entry.start_ms as i64 != self.original_ms
    }
}

/// What this boot knew about the time before any other device answered.
#[derive(Clone, Copy)]
struct BootStart {
    time: Instant,
    /// By the device's own clock.
    clock_ms: i64,
    /// The start of the last cycle that was confirmed on this disk.
    confirmed_ms: i64,
}

/// The clocks of one boot, by which it checks the dates in [`Accounts::dated_deliveries`].
#[derive(Default)]
pub(super) struct DateChecker {
    /// The system's monotonic clock, or else one that starts with this boot: its id, and its reading at `Instant(0)`.
    clock_id: [u8; 8],
    origin_ms: i64,
    start: Option<BootStart>,
    /// The mesh time at `Instant(0)`, by the latest binding round.
    mesh_origin_ms: Option<i64>,
}

impl DateChecker {
    pub fn new(boot: [u8; 6]) -> Self {
        Self { clock_id: core::array::from_fn(|index| boot[index % boot.len()]), ..Self::default() }
    }

    /// Takes the system's monotonic clock, which shows `uptime` at `now`.
    pub fn set_uptime(&mut self, now: Instant, uptime: Uptime) {
        (self.clock_id, self.origin_ms) =
            (uptime.clock_id, to_milliseconds(uptime.elapsed) - to_milliseconds(now - Instant(0)));
    }

    fn read_uptime_ms(&self, time: Instant) -> i64 {
        self.origin_ms + to_milliseconds(time - Instant(0))
    }

    /// Returns what converts this monotonic clock to the mesh time, once a binding round has confirmed that.
    fn find_offset_ms(&self) -> Option<i64> {
        Some(self.mesh_origin_ms? - self.origin_ms)
    }

    /// Remembers `entry`, which has flowed `age` before `now`, unless the latest binding round confirms its date within `period`.
    pub fn insert_delivery(
        &self,
        accounts: &mut Accounts,
        entry: Entry,
        (now, age): (Instant, Duration),
        (mesh_time, period): (Duration, Duration),
    ) {
        let (uptime_ms, original_ms) =
            (self.read_uptime_ms(now) - to_milliseconds(age), entry.start_ms as i64);
        let is_confirmed =
            |offset_ms: i64| (uptime_ms + offset_ms - original_ms).abs() <= to_milliseconds(period);
        if !self.find_offset_ms().is_some_and(is_confirmed) {
            let (deliveries, clock_id) = (&mut accounts.dated_deliveries, self.clock_id);
            let clock_ms =
                mesh_time.checked_sub(age).map_or_else(|| -to_milliseconds(age - mesh_time), to_milliseconds);
            deliveries.push(DatedDelivery { entry, original_ms, clock_ms, uptime_ms, clock_id });
            deliveries.drain(..deliveries.len().saturating_sub(MAX_DELIVERY_COUNT));
        }
    }

    /// Converts the deliveries from before the system's start to this monotonic clock, and drops those whose date must stay.
    ///
    /// Only the device's own clock spans that start, and it may have lost time while the power was off. So this boot's error
    /// applies only if it is ahead, or if the clock was provably behind before.
    fn convert_deliveries(&self, accounts: &mut Accounts, start: BootStart, offset_ms: i64, max_ms: i64) {
        let is_behind = |own: &&DatedDelivery| own.clock_ms < own.original_ms;
        let behind_ids =
            BTreeSet::from_iter(accounts.dated_deliveries.iter().filter(is_behind).map(|own| own.clock_id));
        let error_ms = start.clock_ms - (self.read_uptime_ms(start.time) + offset_ms);
        accounts.dated_deliveries.retain_mut(|own| {
            let time_ms = match own.entry.start_ms as i64 {
                _ if own.clock_id == self.clock_id => return true,
                // A date in the future shows that the mesh time has stepped back.
                time_ms if own.is_moved() && time_ms > max_ms && own.original_ms <= max_ms => own.original_ms,
                time_ms if own.is_moved() => time_ms,
                _ if (error_ms > 0 || behind_ids.contains(&own.clock_id))
                    && (start.confirmed_ms + error_ms..=start.clock_ms).contains(&own.clock_ms) =>
                {
                    own.clock_ms - error_ms
                }
                _ => return false,
            };
            (own.clock_id, own.uptime_ms) = (self.clock_id, time_ms - offset_ms);
            true
        });
    }

    /// Dates the deliveries anew by the monotonic clock, once the binding round of `view` has confirmed the mesh time. It adds
    /// entries of `boot` for an error of over a period. That round's own time may be the wrong one, so a moved delivery returns
    /// if a later round confirms its original date. Returns whether `accounts` have changed.
    pub fn correct_dates(
        &mut self,
        accounts: &mut Accounts,
        boot: [u8; 6],
        view: &CycleView,
        (policy, mesh_time): (&Policy, Duration),
    ) -> bool {
        let (now, mesh_ms, period_ms) =
            (view.times[0], to_milliseconds(mesh_time), to_milliseconds(policy.period));
        let confirmed_ms = accounts.open_start_ms.unwrap_or(0) as i64;
        let start = *self.start.get_or_insert(BootStart { time: now, clock_ms: mesh_ms, confirmed_ms });
        if !view.has_binding_round() {
            return false;
        }
        let (offset_ms, previous_count) =
            (mesh_ms - self.read_uptime_ms(now), accounts.dated_deliveries.len());
        if self.mesh_origin_ms.replace(offset_ms + self.origin_ms).is_none() {
            self.convert_deliveries(accounts, start, offset_ms, mesh_ms + period_ms);
        }
        let (mut deliveries, mut has_changed) = (core::mem::take(&mut accounts.dated_deliveries), false);
        deliveries.retain_mut(|own| {
            let (time_ms, was_moved) = (own.uptime_ms + offset_ms, own.is_moved());
            let is_original_confirmed = (time_ms - own.original_ms).abs() <= period_ms;
            if time_ms <= 0 || is_original_confirmed != was_moved {
                return was_moved && mesh_ms - time_ms < to_milliseconds(MAX_MOVED_AGE);
            }
            if !accounts.has_room() {
                return true;
            }
            // The first `Redated` entry cancels every entry with this id at `original_ms`.
            let time_ms = time_ms + i64::from(time_ms == own.original_ms);
            (own.entry, has_changed) =
                (move_entry(accounts, (boot, policy), own.entry, time_ms as u64), true);
            !was_moved
        });
        accounts.dated_deliveries = deliveries;
        has_changed || accounts.dated_deliveries.len() != previous_count
    }
}

/// Cancels the outage water `entry`, and returns the entry that states it at `time_ms`.
fn move_entry(
    accounts: &mut Accounts,
    (boot, policy): ([u8; 6], &Policy),
    entry: Entry,
    time_ms: u64,
) -> Entry {
    let cycle = policy.locate_cycle(Duration::from_millis(time_ms)).0;
    let moved_entry = Entry { cycle, start_ms: time_ms, end_ms: time_ms, ..entry };
    if let Event::Delivered { id, .. } = entry.event {
        accounts.append_entry(boot, Entry { event: Event::Redated { id }, ..entry });
        accounts.append_entry(boot, moved_entry);
        if let Some(receipt) = accounts.find_receipt(id) {
            accounts.insert_receipt(Receipt { cycle, time_ms: Some(time_ms), ..receipt });
        }
    }
    moved_entry
}
