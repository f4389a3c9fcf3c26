//! Moves outage water to its true time if the clock was wrong while the device was cut off.
//!
//! Invariant: an entry is never changed, since another device may hold it. A pair of new entries replaces it, once.

use alloc::collections::VecDeque;

use super::accounts::Receipt;
use super::{Accounts, CycleView, Entry, Event};
use crate::Instant;
use crate::manifest::Policy;
use crate::time::Duration;

/// The most deliveries that are remembered: a week of five-minute cycles.
const MAX_DELIVERY_COUNT: usize = 2016;

/// The outage water that this boot has dated since it last had a binding round.
#[derive(Default)]
pub(super) struct UncheckedDates {
    /// Each entry with the monotonic time of its report, and its age then.
    deliveries: VecDeque<(Entry, Instant, Duration)>,
}

impl UncheckedDates {
    pub fn insert_delivery(&mut self, entry: Entry, now: Instant, age: Duration) {
        self.deliveries.push_front((entry, now, age));
        self.deliveries.truncate(MAX_DELIVERY_COUNT);
    }

    /// Dates the deliveries anew by the monotonic clock, once the binding round of `view` has confirmed the mesh time. Returns
    /// whether it has added entries of `boot`, which it does for an error of over a period.
    pub fn correct_dates(
        &mut self,
        accounts: &mut Accounts,
        boot: [u8; 6],
        view: &CycleView,
        (policy, mesh_time): (&Policy, Duration),
    ) -> bool {
        let ([now, _], mut has_changed) = (view.times, false);
        while (view.allocation.is_some() || view.is_unallocated)
            && let Some(&(entry, report_time, age)) = self.deliveries.back()
            && let Event::Delivered { id, .. } = entry.event
            && accounts.has_room()
        {
            self.deliveries.pop_back();
            let time_ms =
                mesh_time.saturating_sub((now - report_time).saturating_add(age)).as_millis() as u64;
            let time = Duration::from_millis(time_ms);
            if time.abs_diff(Duration::from_millis(entry.start_ms)) <= policy.period || time.is_zero() {
                continue;
            }
            let cycle = policy.locate_cycle(time).0;
            accounts.append_entry(boot, Entry { event: Event::Redated { id }, ..entry });
            accounts.append_entry(boot, Entry { cycle, start_ms: time_ms, end_ms: time_ms, ..entry });
            if let Some(receipt) = accounts.find_receipt(id) {
                accounts.insert_receipt(Receipt { cycle, time_ms: Some(time_ms), ..receipt });
            }
            has_changed = true;
        }
        has_changed
    }
}
