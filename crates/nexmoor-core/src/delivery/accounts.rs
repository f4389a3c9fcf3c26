//! The durable record of claims and deliveries. It is part of the stored state.
//!
//! Invariant: a boot appends only to its own account, so an older disk never lowers or repeats a total. A delivered
//! volume stays in its account's total until replicas hold that total.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::report::{MAX_MISSED_COUNT, MAX_REPORT_ENTRY_COUNT, add_volumes};
use super::{ClaimHash, DeliveryReport, Entry, Event, KeyPrefix};
use crate::Round;

/// Replicated entries are kept up to this number, to recognize a client's retries.
const RECENT_ENTRY_COUNT: usize = 64;
/// Beyond this number, the oldest entries are dropped although they are not replicated. Their volume stays in the total.
const MAX_ENTRY_COUNT: usize = 512;
/// The most boots with a volume that is not replicated.
pub const MAX_ACCOUNT_COUNT: usize = 256;

/// The latest entries of one boot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Account {
    boot: [u8; 6],
    first_cycle: u64,
    first_index: u32,
    previous_total: f64,
    /// Not empty.
    entries: Vec<Entry>,
    /// The index after the last entry that replicas hold.
    replicated_end: u32,
}

impl Account {
    fn count_replicated(&self) -> usize {
        (self.replicated_end.saturating_sub(self.first_index) as usize).min(self.entries.len())
    }

    fn has_unreplicated_volume(&self) -> bool {
        self.count_replicated() < self.entries.len() && add_volumes(self.previous_total, &self.entries) > 0.0
    }
}

/// The latest grant of this disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct StoredClaim {
    pub id: ClaimHash,
    pub cycle: u64,
    pub round: Round,
    pub allocated: f64,
    pub granted: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Accounts {
    /// The cycle in which this disk was last in use, and the round from which it knows every grant.
    pub(super) open_mark: Option<(u64, Round)>,
    pub(super) latest_claim: Option<StoredClaim>,
    /// Oldest first.
    accounts: Vec<Account>,
}

impl Accounts {
    /// Returns the kept entries, oldest first.
    pub(super) fn list_entries(&self) -> impl Iterator<Item = &Entry> {
        self.accounts.iter().flat_map(|account| &account.entries)
    }

    pub(super) fn list_unreplicated_entries(&self) -> impl Iterator<Item = &Entry> {
        self.accounts.iter().flat_map(|account| &account.entries[account.count_replicated()..])
    }

    /// Returns whether `boot` may add a volume.
    pub(super) fn has_room(&self, boot: [u8; 6]) -> bool {
        let others = self.accounts.iter().filter(|account| account.boot != boot);
        others.filter(|account| account.has_unreplicated_volume()).count() < MAX_ACCOUNT_COUNT
    }

    pub(super) fn append_entry(&mut self, boot: [u8; 6], entry: Entry) {
        match self.accounts.last_mut().filter(|account| account.boot == boot) {
            Some(account) => account.entries.push(entry),
            None => self.accounts.push(Account {
                boot,
                first_cycle: entry.cycle,
                entries: Vec::from([entry]),
                ..Account::default()
            }),
        }
        self.drop_old_entries();
    }

    /// Adds `cycle` to the last entry of `boot` if that is an [`Event::Missed`] up to `cycle` with an index from
    /// `min_index` on, and otherwise appends one.
    pub(super) fn append_missed_cycle(&mut self, boot: [u8; 6], cycle: u64, min_index: u32) {
        if let Some(account) = self.accounts.last_mut().filter(|account| account.boot == boot)
            && account.first_index as usize + account.entries.len() > min_index as usize
            && let Some(Entry { cycle: first, event: Event::Missed { cycle_count } }) =
                account.entries.last_mut()
            && first.checked_add((*cycle_count).into()) == Some(cycle)
            && *cycle_count < MAX_MISSED_COUNT
        {
            *cycle_count += 1;
        } else {
            self.append_entry(boot, Entry { cycle, event: Event::Missed { cycle_count: 1 } });
        }
    }

    fn drop_old_entries(&mut self) {
        let mut entry_count = self.list_entries().count();
        let last_index = self.accounts.len().saturating_sub(1);
        for (max_count, drops_unreplicated) in [(RECENT_ENTRY_COUNT, false), (MAX_ENTRY_COUNT, true)] {
            // The retries of a client concern the latest entries, whether or not those are replicated.
            let mut later_count = entry_count;
            for (index, account) in self.accounts.iter_mut().enumerate() {
                let length = account.entries.len();
                let kept_count = usize::from(index == last_index || account.has_unreplicated_volume());
                let (excess_count, droppable_count) = if drops_unreplicated {
                    (entry_count.saturating_sub(max_count), length)
                } else {
                    (later_count.saturating_sub(max_count), account.count_replicated())
                };
                let count = excess_count.min(droppable_count).min(length.saturating_sub(kept_count));
                account.previous_total = add_volumes(account.previous_total, &account.entries[..count]);
                account.first_index = account.first_index.saturating_add(count as u32);
                account.entries.drain(..count);
                (entry_count, later_count) = (entry_count - count, later_count - length);
            }
        }
        self.accounts.retain(|account| !account.entries.is_empty());
    }

    /// Returns the next report of each account that has unreplicated entries, oldest first.
    pub(super) fn list_next_reports(&self, device: KeyPrefix) -> impl Iterator<Item = DeliveryReport> {
        self.accounts.iter().filter_map(move |account| {
            let (replicated, entries) = account.entries.split_at(account.count_replicated());
            (!entries.is_empty()).then(|| DeliveryReport {
                device,
                boot: account.boot,
                first_cycle: account.first_cycle,
                first_index: account.first_index.saturating_add(replicated.len() as u32),
                previous_total: add_volumes(account.previous_total, replicated),
                entries: entries.iter().copied().take(MAX_REPORT_ENTRY_COUNT).collect(),
            })
        })
    }

    pub(super) fn mark_replicated(&mut self, report: &DeliveryReport) {
        if let Some(account) = self.accounts.iter_mut().find(|account| account.boot == report.boot) {
            account.replicated_end = account.replicated_end.max(report.get_end_index());
        }
        self.drop_old_entries();
    }
}
