//! The durable record of claims and deliveries. It is part of the stored state.
//!
//! Invariant: an entry leaves the state only once the replicas or the device's own history hold it.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::redating::DatedDelivery;
use super::report::{MAX_MISSED_COUNT, MAX_REPORT_ENTRY_COUNT, shorten_id};
use super::{
    ClaimHash, DeliveryReport, Entry, Event, KeyPrefix, ReplicatedEntries, SEQUENCES_PER_CYCLE, Sequences,
    format1,
};
use crate::Round;

/// The latest claims that are remembered to recognize a client's retries, and as many deliveries of outage water.
const RECEIPT_COUNT: usize = 32;
/// Beyond this number, an entry that either the replicas or the history hold is dropped.
pub const MAX_ENTRY_COUNT: usize = 512;

/// An entry with its position on the disk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct NumberedEntry {
    pub boot: [u8; 6],
    pub previous_sequence: u64,
    pub sequence: u64,
    pub entry: Entry,
}

/// Returns the consecutive `entries` of `boot`, which follow the one with `sequence`, with their positions.
pub(super) fn number_entries(
    (boot, mut sequence): ([u8; 6], u64),
    entries: impl IntoIterator<Item = Entry>,
) -> impl Iterator<Item = NumberedEntry> {
    entries.into_iter().map(move |entry| {
        let previous_sequence = sequence;
        sequence = entry.compute_sequence(sequence);
        NumberedEntry { boot, previous_sequence, sequence, entry }
    })
}

/// Returns the reports of the first [`MAX_REPORT_ENTRY_COUNT`] of `entries`: one for each consecutive run of one boot.
pub(super) fn build_reports(
    device: KeyPrefix,
    entries: impl Iterator<Item = NumberedEntry>,
) -> Vec<DeliveryReport> {
    split_reports(device, &Vec::from_iter(entries.take(MAX_REPORT_ENTRY_COUNT)))
}

/// As [`build_reports`], for all of `entries`.
pub(super) fn split_reports(device: KeyPrefix, entries: &[NumberedEntry]) -> Vec<DeliveryReport> {
    let runs = entries
        .chunk_by(|first, second| first.boot == second.boot && first.sequence == second.previous_sequence);
    let build_report = |run: &[NumberedEntry]| {
        let (first, last) = (run[0], run[run.len() - 1]);
        let sequences =
            Sequences { previous: first.previous_sequence, first: first.sequence, last: last.sequence };
        DeliveryReport {
            device,
            boot: first.boot,
            sequences,
            entries: run.iter().map(|own| own.entry).collect(),
        }
    };
    runs.map(build_report).collect()
}

/// The latest entries of one boot.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Account {
    boot: [u8; 6],
    /// Of the entry before `entries`.
    previous_sequence: u64,
    /// Not empty.
    entries: Vec<Entry>,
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

/// What the agent has replied to one `claim_id`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Receipt {
    pub id: ClaimHash,
    pub cycle: u64,
    /// `None` for outage water.
    pub granted: Option<f64>,
    pub delivered: Option<f64>,
    /// For outage water: its Unix time. It is `None` in a receipt of [`format1`].
    pub time_ms: Option<u64>,
    /// See [`Entry::manifest_version`].
    pub manifest_version: u32,
    /// Whether its claim is an entry of [`format1`], whose id the delivery must repeat.
    pub has_format1_entry: bool,
    /// Whether another device has acknowledged the entry of its delivery.
    pub is_replicated: bool,
}

impl Receipt {
    /// Returns the id in the entry of its delivery.
    pub fn get_entry_id(&self) -> ClaimHash {
        if self.granted.is_some() && !self.has_format1_entry { shorten_id(self.id) } else { self.id }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Accounts {
    /// The cycle in which this disk was last in use, and the round from which it knows every grant.
    pub(super) open_mark: Option<(u64, Round)>,
    /// The Unix time at which that cycle started under the schedule of its time. An earlier release has not stored it.
    pub(super) open_start_ms: Option<u64>,
    pub(super) latest_claim: Option<StoredClaim>,
    /// The highest `maximum` of the allocation stage that an input has stated at a claim or a report.
    pub(super) highest_maximum: f64,
    /// Oldest first.
    pub(super) dated_deliveries: Vec<DatedDelivery>,
    /// Oldest first.
    receipts: Vec<Receipt>,
    /// Oldest first.
    accounts: Vec<Account>,
    /// The sequence numbers of the latest entry, and of those up to which the replicas and the history are complete.
    last_sequence: u64,
    replicated_sequence: u64,
    archived_sequence: u64,
    /// The accounts of an earlier release, until the replicas hold them.
    format1_accounts: Vec<format1::Account>,
}

impl From<format1::Accounts> for Accounts {
    fn from(format1::Accounts { open_mark, latest_claim, mut accounts }: format1::Accounts) -> Self {
        let mut converted = Self { open_mark, latest_claim, ..Self::default() };
        let entries = accounts.iter().flat_map(|account| account.entries.iter().copied());
        let latest = latest_claim.map(|StoredClaim { id, cycle, granted, .. }| format1::Entry {
            cycle,
            event: Event::Claimed { id, granted },
        });
        for format1::Entry { cycle, event } in entries.chain(latest) {
            let (id, granted, delivered) = match event {
                Event::Claimed { id, granted } => (id, Some(granted), None),
                Event::Delivered { id, volume } => (id, None, Some(volume)),
                _ => continue,
            };
            let known = converted.find_receipt(id);
            let granted = granted.or(known.and_then(|receipt| receipt.granted));
            let delivered = delivered.or(known.and_then(|receipt| receipt.delivered));
            converted.insert_receipt(Receipt {
                id,
                cycle,
                granted,
                delivered,
                has_format1_entry: true,
                ..Receipt::default()
            });
        }
        for entry in accounts.iter().flat_map(format1::Account::list_replicated_entries) {
            if let Event::Delivered { id, .. } = entry.event
                && let Some(receipt) = converted.find_receipt(id)
            {
                converted.insert_receipt(Receipt { is_replicated: true, ..receipt });
            }
        }
        accounts.retain(format1::Account::has_backlog);
        Self { format1_accounts: accounts, ..converted }
    }
}

impl Accounts {
    pub(super) fn list_receipts(&self) -> &[Receipt] {
        &self.receipts
    }

    /// Returns the cycle before which this disk has forgotten its claims.
    pub(super) fn find_first_remembered_cycle(&self) -> u64 {
        let cycles =
            self.receipts.iter().filter(|receipt| receipt.granted.is_some()).map(|receipt| receipt.cycle);
        cycles.min().unwrap_or(0)
    }

    pub(super) fn find_receipt(&self, id: ClaimHash) -> Option<Receipt> {
        self.receipts.iter().find(|receipt| receipt.id == id).copied()
    }

    /// Adds `receipt`, or replaces the one with its id.
    pub(super) fn insert_receipt(&mut self, receipt: Receipt) {
        match self.receipts.iter_mut().find(|other| other.id == receipt.id) {
            Some(other) => *other = receipt,
            None => self.receipts.push(receipt),
        }
        let is_same_kind = |other: &Receipt| other.granted.is_some() == receipt.granted.is_some();
        if self.receipts.iter().filter(|other| is_same_kind(other)).count() > RECEIPT_COUNT
            && let Some(index) = self.receipts.iter().position(is_same_kind)
        {
            self.receipts.remove(index);
        }
    }

    /// Returns the kept entries after the one with `sequence`, oldest first.
    pub(super) fn list_entries(&self, sequence: u64) -> impl Iterator<Item = NumberedEntry> {
        let accounts = self.accounts.iter().filter(move |_| sequence < self.last_sequence);
        accounts
            .flat_map(|own| number_entries((own.boot, own.previous_sequence), own.entries.iter().copied()))
            .filter(move |numbered| numbered.sequence > sequence)
    }

    /// Returns those of [`Self::list_entries`] that no later cycle extends.
    pub(super) fn list_final_entries(&self, sequence: u64) -> impl Iterator<Item = NumberedEntry> {
        self.list_entries(sequence).filter(|numbered| {
            numbered.sequence < self.last_sequence || !matches!(numbered.entry.event, Event::Missed { .. })
        })
    }

    pub(super) fn get_replicated_sequence(&self) -> u64 {
        self.replicated_sequence
    }

    /// Returns the replicated entries of the running `boot`, and of the latest other one whose entries are kept.
    pub(super) fn find_replicated_entries(&self, boot: [u8; 6]) -> ReplicatedEntries {
        let earlier =
            self.list_entries(0).filter(|own| own.boot != boot && own.sequence <= self.replicated_sequence);
        ReplicatedEntries([
            Some((boot, self.replicated_sequence)),
            earlier.last().map(|own| (own.boot, own.sequence)),
        ])
    }

    pub(super) fn get_archived_sequence(&self) -> u64 {
        self.archived_sequence
    }

    /// Returns whether the replicas lack some entries.
    pub(super) fn has_backlog(&self) -> bool {
        self.replicated_sequence < self.last_sequence || self.has_format1_backlog()
    }

    /// Returns whether the backlog may hold a delivery that a client has reported.
    pub(super) fn has_unreplicated_delivery(&self) -> bool {
        self.has_backlog()
            && self.receipts.iter().any(|receipt| receipt.delivered.is_some() && !receipt.is_replicated)
    }

    /// Returns whether this disk remembers a delivery that a client has reported.
    pub(super) fn has_delivery(&self) -> bool {
        self.receipts.iter().any(|receipt| receipt.delivered.is_some())
    }

    /// Returns the sequence number after which a cut-off device has the deliveries that the mesh most likely lacks: the
    /// unreplicated ones, or without any, those from the cycle before its latest grant on.
    pub(super) fn find_backlog_start(&self) -> u64 {
        if self.has_unreplicated_delivery() {
            return self.replicated_sequence;
        }
        let cycle = self.latest_claim.map_or(0, |claim| claim.cycle.saturating_sub(1));
        cycle.saturating_mul(SEQUENCES_PER_CYCLE).saturating_sub(1).min(self.replicated_sequence)
    }

    pub(super) fn has_format1_backlog(&self) -> bool {
        !self.format1_accounts.is_empty()
    }

    /// Returns whether a further delivery may be added.
    pub(super) fn has_room(&self) -> bool {
        self.list_entries(self.replicated_sequence.max(self.archived_sequence)).count() < MAX_ENTRY_COUNT
    }

    /// Appends `entry` to the account of `boot`. Without room, it is omitted unless it is about a delivery, which leaves
    /// its cycle unconfirmed.
    pub(super) fn append_entry(&mut self, boot: [u8; 6], entry: Entry) {
        if !matches!(entry.event, Event::Delivered { .. } | Event::Redated { .. }) && !self.has_room() {
            return;
        }
        let previous_sequence = self.last_sequence;
        self.last_sequence = entry.compute_sequence(previous_sequence);
        match self.accounts.last_mut().filter(|account| account.boot == boot) {
            Some(account) => account.entries.push(entry),
            None => self.accounts.push(Account { boot, previous_sequence, entries: Vec::from([entry]) }),
        }
        self.drop_old_entries();
    }

    /// Extends the last entry of `boot` by `missed`, an [`Event::Missed`] of one cycle, if that entry is one up to this
    /// cycle with a sequence number above `signed_sequence`. Otherwise it appends `missed`.
    pub(super) fn append_missed_cycle(&mut self, boot: [u8; 6], missed: Entry, signed_sequence: u64) {
        if let Some(account) = self.accounts.last_mut().filter(|account| account.boot == boot)
            && self.last_sequence > signed_sequence
            && let Some(Entry { cycle, end_ms, event: Event::Missed { cycle_count }, .. }) =
                account.entries.last_mut()
            && (cycle.checked_add((*cycle_count).into()), *end_ms) == (Some(missed.cycle), missed.start_ms)
            && *cycle_count < MAX_MISSED_COUNT
        {
            (*cycle_count, *end_ms) = (*cycle_count + 1, missed.end_ms);
        } else {
            self.append_entry(boot, missed);
        }
    }

    fn drop_old_entries(&mut self) {
        let mut entry_count: usize = self.accounts.iter().map(|account| account.entries.len()).sum();
        while let Some(account) = self.accounts.first_mut()
            && let Some(entry) = account.entries.first()
        {
            let sequence = entry.compute_sequence(account.previous_sequence);
            let copies = [self.replicated_sequence, self.archived_sequence].map(|end| sequence <= end);
            if copies != [true; 2] && (entry_count <= MAX_ENTRY_COUNT || !copies.contains(&true)) {
                break;
            }
            account.entries.remove(0);
            // A recorder fetches from the history what the replicas never get.
            (account.previous_sequence, self.replicated_sequence) =
                (sequence, self.replicated_sequence.max(sequence));
            entry_count -= 1;
            self.accounts.retain(|account| !account.entries.is_empty());
        }
    }

    /// Returns the next report of each account of an earlier release, oldest first.
    pub(super) fn list_format1_reports(&self, device: KeyPrefix) -> impl Iterator<Item = format1::Report> {
        self.format1_accounts.iter().filter_map(move |account| account.build_next_report(device))
    }

    pub(super) fn mark_format1_replicated(&mut self, report: &format1::Report) {
        self.format1_accounts.iter_mut().for_each(|account| account.mark_replicated(report));
        self.format1_accounts.retain(format1::Account::has_backlog);
    }

    /// Notes in their receipts that another device holds the deliveries among `entries`.
    pub(super) fn mark_receipts_replicated(&mut self, entries: &[Entry]) {
        for receipt in &mut self.receipts {
            let event =
                receipt.delivered.map(|volume| Event::Delivered { id: receipt.get_entry_id(), volume });
            receipt.is_replicated |=
                entries.iter().any(|entry| entry.cycle == receipt.cycle && Some(entry.event) == event);
        }
    }

    /// Notes that the replicas hold the report with `sequences`. Returns false if they may lack earlier entries.
    pub(super) fn mark_replicated(&mut self, sequences: Sequences) -> bool {
        let is_consecutive = sequences.previous <= self.replicated_sequence;
        if is_consecutive {
            self.replicated_sequence = self.replicated_sequence.max(sequences.last);
            self.drop_old_entries();
        }
        is_consecutive
    }

    /// Notes that the history is durable up to the entry with `sequence`.
    pub(super) fn mark_archived(&mut self, sequence: u64) {
        self.archived_sequence = self.archived_sequence.max(sequence);
        self.drop_old_entries();
    }
}
