//! This device's own entries of the last [`HISTORY_TIME`], from which a recorder fetches what the replicas lack.
//!
//! The stored state is rewritten often, so older entries move from there into packed pages, which are only appended.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::accounts::{
    MAX_ENTRY_COUNT, NumberedEntry, Receipt, build_reports, number_entries, split_reports,
};
use super::report::{MAX_HISTORY_ENTRY_COUNT, PackedReport};
use super::{
    Accounts, ClaimHash, Entry, Event, SignedReport, get_key_prefix, list_adjacent_cycles, shorten_id,
};
use crate::archive::CHUNK_BYTES;
use crate::crypto::encode_value;
use crate::environment::Environment;
use crate::time::Duration;

/// How long a device keeps a claim and a delivery of each cycle.
pub const HISTORY_TIME: Duration = Duration::from_secs(35 * 86_400);
/// The most bytes of the pages. They last [`HISTORY_TIME`] at a period of 100 s or more, and otherwise 30,000 cycles.
pub const MAX_HISTORY_BYTES: usize = 1 << 20;
/// What the pages may take for each cycle. A claim and a delivery with arbitrary volumes take 24 bytes.
const BYTES_PER_CYCLE: usize = 34;
/// The entries in a page. Each write wears a whole page of flash.
const PAGE_ENTRY_COUNT: usize = 32;
/// The bytes of a signature and of the variant's tag.
const SIGNED_REPORT_OVERHEAD: usize = 65;

/// An entry of the history's log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HistoryPage {
    last_sequence: u64,
    reports: Vec<PackedReport>,
}

impl HistoryPage {
    fn count_bytes(&self) -> usize {
        encode_value(self).len()
    }

    fn list_entries(&self) -> impl Iterator<Item = NumberedEntry> {
        let reports = self.reports.iter().filter_map(PackedReport::unpack_report);
        reports.flat_map(|report| number_entries((report.boot, report.sequences.previous), report.entries))
    }
}

#[derive(Default)]
pub(crate) struct History {
    /// By their last sequence number. They overlap if a restart has come between the writes of a page and of the state.
    pages: BTreeMap<u64, HistoryPage>,
    byte_count: usize,
    /// The sequence numbers up to which this boot has built pages, and has started to write them.
    paged_sequence: u64,
    written_sequence: u64,
}

impl History {
    /// Adds a new page, or one of an earlier boot, and drops the oldest ones beyond the limit.
    pub fn insert_page(&mut self, environment: &Environment, page: HistoryPage) {
        let cycle_count = HISTORY_TIME.div_duration_f64(environment.mesh.get_policy().period) as usize;
        self.byte_count += page.count_bytes();
        self.byte_count -=
            self.pages.insert(page.last_sequence, page).map_or(0, |replaced| replaced.count_bytes());
        while self.byte_count > cycle_count.saturating_mul(BYTES_PER_CYCLE).clamp(1 << 16, MAX_HISTORY_BYTES)
            && let Some((_, oldest)) = self.pages.pop_first()
        {
            self.byte_count -= oldest.count_bytes();
        }
    }

    /// Builds the pages that `accounts` have enough entries for.
    pub fn build_pages(&mut self, environment: &Environment, accounts: &Accounts) {
        self.paged_sequence = self.paged_sequence.max(accounts.get_archived_sequence());
        self.written_sequence = self.written_sequence.max(accounts.get_archived_sequence());
        while let Some(last) = accounts.list_final_entries(self.paged_sequence).nth(PAGE_ENTRY_COUNT - 1) {
            let entries = accounts.list_final_entries(self.paged_sequence).take(PAGE_ENTRY_COUNT);
            let reports = build_reports([0; 8], entries).iter().map(PackedReport::new).collect();
            self.paged_sequence = last.sequence;
            self.insert_page(environment, HistoryPage { last_sequence: last.sequence, reports });
        }
    }

    /// Returns the pages to append to the log, whose earlier writes must be durable, and notes those in `accounts`.
    pub fn take_unsaved_pages(&mut self, accounts: &mut Accounts) -> Vec<HistoryPage> {
        if self.written_sequence > accounts.get_archived_sequence() {
            accounts.mark_archived(self.written_sequence);
        }
        let first_sequence = core::mem::replace(&mut self.written_sequence, self.paged_sequence) + 1;
        let pages = self.pages.range(first_sequence..).take_while(|(last, _)| **last <= self.paged_sequence);
        pages.map(|(_, page)| page.clone()).collect()
    }

    /// Returns the receipt of the latest outage water with `id` among all entries that this device has. A client may repeat more
    /// reports than `accounts` keep receipts of. The `outage_water`, a cycle and a volume, may also repeat a grant's delivery in an
    /// adjacent cycle, whose short id the ledger may lack.
    pub(super) fn find_outage_receipt(
        &self,
        accounts: &Accounts,
        (id, outage_water): (ClaimHash, Option<(u64, f64)>),
        copied_sequence: u64,
    ) -> Option<Receipt> {
        let kept = Vec::from_iter(accounts.list_entries(0));
        let paged =
            self.pages.values().rev().flat_map(|page| Vec::from_iter(page.list_entries()).into_iter().rev());
        let first_sequence = kept.first().map_or(u64::MAX, |own| own.sequence);
        let entries = kept.into_iter().rev().chain(paged.filter(|own| own.sequence < first_sequence));
        entries.enumerate().find_map(|(later_count, NumberedEntry { sequence, entry, .. })| {
            let Entry {
                cycle,
                start_ms,
                manifest_version,
                event: Event::Delivered { id: own_id, volume },
                ..
            } = entry
            else {
                return None;
            };
            // The replicated sequence also passes an entry that a full backlog has moved to the history.
            let is_replicated = later_count < MAX_ENTRY_COUNT
                && sequence <= accounts.get_replicated_sequence().max(copied_sequence);
            let (delivered, time_ms) = (Some(volume), Some(start_ms));
            let repeats_grant = |(outage_cycle, outage_volume)| {
                (shorten_id(id), outage_volume) == (own_id, volume)
                    && list_adjacent_cycles(outage_cycle).contains(&cycle)
            };
            ((own_id == id && start_ms == entry.end_ms) || outage_water.is_some_and(repeats_grant)).then_some(
                Receipt {
                    id,
                    cycle,
                    delivered,
                    time_ms,
                    manifest_version,
                    is_replicated,
                    ..Receipt::default()
                },
            )
        })
    }

    /// Returns up to a chunk of signed reports, with up to `max_entry_count` entries after `sequence`. If they do not fit, it first
    /// omits the short ids of the claims that `accounts` have forgotten, so that a day of metered deliveries takes one chunk.
    pub fn sign_reports(
        &self,
        environment: &Environment,
        accounts: &Accounts,
        mut sequence: u64,
        max_entry_count: usize,
    ) -> Vec<SignedReport> {
        let paged = self.pages.range(sequence.saturating_add(1)..).flat_map(|(_, page)| page.list_entries());
        let entries = paged.chain(accounts.list_final_entries(sequence)).filter(|numbered| {
            let is_new = numbered.sequence > sequence;
            sequence = sequence.max(numbered.sequence);
            is_new
        });
        let entries = Vec::from_iter(entries.take(max_entry_count.min(MAX_HISTORY_ENTRY_COUNT)));
        let (device, mut entry_count, mut id_cycle) =
            (get_key_prefix(&environment.mesh, environment.node), entries.len(), 0);
        loop {
            let reports = split_reports(device, &entries[..entry_count]).into_iter();
            let reports = Vec::from_iter(
                reports.map(|report| report.remove_reported_grants().remove_short_ids(id_cycle)),
            );
            let count_bytes =
                |report| encode_value(&PackedReport::new(report)).len() + SIGNED_REPORT_OVERHEAD;
            let byte_count: usize = reports.iter().map(count_bytes).sum();
            if byte_count < CHUNK_BYTES || entry_count == 1 {
                return reports.iter().map(|report| SignedReport::sign_report(environment, report)).collect();
            }
            match accounts.find_first_remembered_cycle() {
                cycle if cycle > id_cycle => id_cycle = cycle,
                _ => entry_count = (entry_count * CHUNK_BYTES / byte_count * 15 / 16).max(1),
            }
        }
    }
}
