//! Moves outage water to its true time if the clock was wrong while the device was cut off.
//!
//! Invariant: an entry is never changed, since another device may hold it. A pair of new entries replaces it, at most twice.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use super::accounts::{NumberedEntry, Receipt};
use super::{Accounts, CycleView, Entry, Event};
use crate::Instant;
use crate::manifest::Policy;
use crate::time::Duration;

/// The most deliveries that are remembered: a week of five-minute cycles.
const MAX_DELIVERY_COUNT: usize = 2016;

/// A monotonic time, and the mesh time that a binding round has confirmed for it.
type TimeReference = (Instant, Duration);

/// Returns the mesh time at `time` by `reference` and the monotonic clock.
fn compute_mesh_time((reference_time, mesh_time): TimeReference, time: Instant) -> Duration {
    (mesh_time + (time - reference_time)).saturating_sub(reference_time - time)
}

#[derive(Clone, Copy)]
struct DatedDelivery {
    /// The entry that bills it.
    entry: Entry,
    /// The monotonic time of its report, and its age then.
    report_time: Instant,
    age: Duration,
    /// The Unix time in its first entry.
    original_ms: u64,
}

impl DatedDelivery {
    /// Returns the Unix time of the delivery by `reference`.
    fn compute_time(&self, reference: TimeReference) -> Duration {
        compute_mesh_time(reference, self.report_time).saturating_sub(self.age)
    }

    /// Returns whether `reference` dates it within `period` of `time_ms`.
    fn matches_time(&self, time_ms: u64, reference: TimeReference, period: Duration) -> bool {
        self.compute_time(reference).abs_diff(Duration::from_millis(time_ms)) <= period
    }
}

/// What this boot knew about the time before any other device answered.
#[derive(Clone, Copy)]
struct BootStart {
    time: Instant,
    /// By the device's own clock.
    clock_time: Duration,
    /// The start of the last cycle that was confirmed on this disk.
    confirmed_ms: u64,
}

/// The outage water whose date may change.
#[derive(Default)]
pub(super) struct UncheckedDates {
    start: Option<BootStart>,
    /// Of the latest binding round.
    reference: Option<TimeReference>,
    /// Those that the next binding round dates, newest first.
    deliveries: VecDeque<DatedDelivery>,
    /// Those that a binding round has moved. Its own time may have been the wrong one.
    moved_deliveries: VecDeque<DatedDelivery>,
}

impl UncheckedDates {
    /// Remembers `entry`, unless the latest binding round already confirms its date within `period`.
    pub fn insert_delivery(&mut self, entry: Entry, (now, age): (Instant, Duration), period: Duration) {
        let delivery = DatedDelivery { entry, report_time: now, age, original_ms: entry.start_ms };
        if !self.reference.is_some_and(|reference| delivery.matches_time(entry.start_ms, reference, period)) {
            self.deliveries.push_front(delivery);
            self.deliveries.truncate(MAX_DELIVERY_COUNT);
        }
    }

    /// Remembers the outage water of each earlier boot that has dated some to after the true start of this one. That proves its
    /// clock wrong, and this boot's clock has continued it if that puts the water after the last confirmed cycle.
    fn insert_earlier_deliveries(
        &mut self,
        accounts: &Accounts,
        boot: [u8; 6],
        reference: TimeReference,
        period: Duration,
    ) {
        let Some(BootStart { time: report_time, clock_time, confirmed_ms }) = self.start else { return };
        let entries =
            Vec::from_iter(accounts.list_entries(0).filter(|own| own.entry.start_ms == own.entry.end_ms));
        let is_billed = |own: &&NumberedEntry| match own.entry.event {
            Event::Delivered { id, .. } => {
                entries.iter().all(|other| other.entry != Entry { event: Event::Redated { id }, ..own.entry })
            }
            _ => false,
        };
        let billed = Vec::from_iter(entries.iter().filter(|own| own.boot != boot).filter(is_billed));
        let latest_ms = (compute_mesh_time(reference, report_time) + period).as_millis() as u64;
        let is_misdated = |boot| billed.iter().any(|own| own.boot == boot && own.entry.start_ms > latest_ms);
        for &&NumberedEntry { entry, .. } in billed.iter().rev().filter(|own| is_misdated(own.boot)) {
            let age = clock_time.checked_sub(Duration::from_millis(entry.start_ms));
            let delivery =
                age.map(|age| DatedDelivery { entry, report_time, age, original_ms: entry.start_ms });
            self.deliveries.extend(
                delivery.filter(|own| own.compute_time(reference) >= Duration::from_millis(confirmed_ms)),
            );
        }
    }

    /// Stores `reference`. If the mesh time has stepped so that it confirms an original date, that delivery is dated again.
    fn update_reference(&mut self, reference @ (now, mesh_time): TimeReference, period: Duration) {
        let previous = self.reference.replace(reference);
        if previous.is_some_and(|previous| compute_mesh_time(previous, now).abs_diff(mesh_time) > period) {
            self.moved_deliveries.retain(|delivery| {
                let is_confirmed = delivery.matches_time(delivery.original_ms, reference, period);
                self.deliveries.extend(is_confirmed.then_some(*delivery));
                !is_confirmed
            });
        }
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
        let confirmed_ms = accounts.open_start_ms.unwrap_or(0);
        self.start.get_or_insert(BootStart { time: view.times[0], clock_time: mesh_time, confirmed_ms });
        if !view.has_binding_round() {
            return false;
        }
        let (reference, mut has_changed) = ((view.times[0], mesh_time), false);
        if self.reference.is_none() {
            self.insert_earlier_deliveries(accounts, boot, reference, policy.period);
        }
        self.update_reference(reference, policy.period);
        while let Some(&delivery @ DatedDelivery { entry, original_ms, .. }) = self.deliveries.back()
            && let Event::Delivered { id, .. } = entry.event
            && accounts.has_room()
        {
            self.deliveries.pop_back();
            let mut time_ms = delivery.compute_time(reference).as_millis() as u64;
            if time_ms == 0 || delivery.matches_time(entry.start_ms, reference, policy.period) {
                continue;
            }
            // The first `Redated` entry cancels every entry with this id at `original_ms`.
            time_ms += u64::from(time_ms == original_ms);
            let cycle = policy.locate_cycle(Duration::from_millis(time_ms)).0;
            let moved_entry = Entry { cycle, start_ms: time_ms, end_ms: time_ms, ..entry };
            accounts.append_entry(boot, Entry { event: Event::Redated { id }, ..entry });
            accounts.append_entry(boot, moved_entry);
            if let Some(receipt) = accounts.find_receipt(id) {
                accounts.insert_receipt(Receipt { cycle, time_ms: Some(time_ms), ..receipt });
            }
            if entry.start_ms == original_ms {
                self.moved_deliveries.push_front(DatedDelivery { entry: moved_entry, ..delivery });
                self.moved_deliveries.truncate(MAX_DELIVERY_COUNT);
            }
            has_changed = true;
        }
        has_changed
    }
}
