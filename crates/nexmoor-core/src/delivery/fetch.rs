//! A recorder's side: lists the reports of every holder, and downloads each report once.
//!
//! Invariant: a holder's cursor passes a report only once its content has arrived, so a holder that omits or garbles one
//! hides no other holder's copy. The ids of a bundle's batches do not cover its signature, so those count once it is verified.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::string::String;
use alloc::vec::Vec;

use super::bundle::MAX_BATCH_COUNT;
use super::replica::{INDEX_PAGE_LENGTH, IndexPage, TIME_CURSOR, encode_selection};
use super::{ReportId, SignedReport};
use crate::archive::{PartStatus, RETENTION_TIME};
use crate::crypto::decode_value;
use crate::wire::PartKey;

/// The most holders that are asked at a time.
const MAX_ACTIVE_COUNT: usize = 16;
/// The most ids that are remembered. A report with an older one is downloaded again if a holder lists it.
const MAX_KNOWN_COUNT: usize = 1 << 18;
/// Fewer batches fit in one chunk as they are.
const MIN_BUNDLED_COUNT: usize = 5;

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    ReadIndex,
    /// Downloads the reports of `page`, of which `requested` are on their way.
    ReadReports {
        page: Vec<(u32, ReportId)>,
        requested: Vec<(u32, ReportId)>,
    },
}

#[derive(Default)]
struct Holder {
    generation: Option<[u8; 6]>,
    /// The first serial number whose report may be unknown, or `None` if the holder has listed none in this generation.
    cursor: Option<u64>,
    /// The reports that had arrived at this Unix time are known.
    read_s: f64,
    /// Of the latest page: [`IndexPage::overdue`].
    overdue: Option<(u8, u64)>,
    /// The earliest cycle in the unread reports, if some have waited for long.
    backlog_cycle: Option<u64>,
    step: Step,
    /// When the latest page was requested.
    request_s: Option<f64>,
    /// The `request_s` of the latest page that was the last one, or has failed.
    checked_s: Option<f64>,
    /// The `request_s` of the latest page that was the last one.
    finished_s: Option<f64>,
    /// The Unix time of the first failure since the holder last supplied a report or finished a page. An index does not count,
    /// or a holder that lists a report and withholds it would keep its backlog for ever.
    failure_s: Option<f64>,
    /// Whether a bundle of the current page has failed, so that one invalid batch does not withhold the others.
    has_bundle_failed: bool,
    /// The holder's bundles that await [`ReportFetch::finish_verification`], each with the ids of its batches.
    unverified_bundles: Vec<(ReportId, Vec<ReportId>)>,
}

impl Holder {
    fn is_requested(&self, id: ReportId) -> bool {
        matches!(&self.step, Step::ReadReports { requested, .. } if requested.iter().any(|(_, other)| *other == id))
            || self.unverified_bundles.iter().any(|(_, ids)| ids.contains(&id))
    }

    fn finish_page(&mut self, is_last: bool) {
        (self.step, self.failure_s, self.has_bundle_failed) = (Step::Idle, None, false);
        if is_last {
            (self.checked_s, self.finished_s, self.backlog_cycle) = (self.request_s, self.request_s, None);
        }
    }

    /// Ends a read that has failed at `unix_s`. The reports that the holder has listed still exist.
    fn abandon_page(&mut self, unix_s: f64) {
        (self.step, self.checked_s) = (Step::Idle, self.request_s);
        self.failure_s.get_or_insert(unix_s);
    }

    /// Returns the start of the next page. The margin covers wrong clocks, and gives a new ledger the reports of the cycles
    /// that the sites still hold.
    fn get_cursor(&self, unix_s: f64, is_preview: bool) -> u64 {
        let margin_s = if is_preview { 0.0 } else { RETENTION_TIME.as_secs_f64() };
        self.cursor.unwrap_or(TIME_CURSOR + (self.read_s.min(unix_s) - margin_s) as u64)
    }

    fn handle_index(&mut self, unix_s: f64, page: Option<IndexPage>) {
        let is_valid = |page: &IndexPage| page.entries.is_sorted_by(|first, second| first.0 < second.0);
        let Some(page) = page.filter(is_valid) else { return self.abandon_page(unix_s) };
        if self.generation.replace(page.generation) != Some(page.generation) && self.cursor.is_some() {
            self.cursor = None;
        } else {
            self.overdue = page.overdue;
            self.step = Step::ReadReports { page: page.entries, requested: Vec::new() };
        }
    }
}

/// The progress of fetching the reports of a mesh.
#[derive(Default)]
pub struct ReportFetch {
    holders: BTreeMap<String, Holder>,
    /// The initial [`Holder::read_s`].
    start_s: f64,
    /// The [`Holder::read_s`] of holders that were behind, and are not being read.
    lagging_holders: BTreeMap<String, f64>,
    /// Whether no earlier recorder of this ledger has read the holders.
    is_first: bool,
    is_preview: bool,
    known_ids: BTreeSet<ReportId>,
    /// `known_ids`, oldest first.
    known_order: VecDeque<ReportId>,
}

/// Returns `None` while the part is pending, and then its content if that has arrived and decodes.
fn decode_part<T: serde::de::DeserializeOwned>(status: PartStatus) -> Option<Option<T>> {
    match status {
        PartStatus::Pending => None,
        PartStatus::Unavailable => Some(None),
        PartStatus::Complete(bytes) => Some(decode_value(&bytes)),
    }
}

impl ReportFetch {
    /// Returns a fetch that needs no report which its replicas had well before the Unix time `start_s`.
    pub fn new(start_s: f64) -> Self {
        Self { start_s, ..Self::default() }
    }

    /// Returns a fetch of only the reports that arrive from `start_s` on, for a caller that fetches the earlier ones later.
    pub fn new_preview(start_s: f64) -> Self {
        Self { is_preview: true, ..Self::new(start_s) }
    }

    /// Continues from the [`Self::list_lagging_holders`] of an earlier recorder. Without one, a holder that cannot be reached
    /// is later listed from its start, since no recorder of another ledger may have reached it either.
    pub fn restore_lagging_holders(&mut self, holders: Option<BTreeMap<String, f64>>) {
        (self.is_first, self.lagging_holders) = (holders.is_none(), holders.unwrap_or_default());
    }

    /// Returns the holders that a fetch from `unix_s` on would not list far enough back, each with the time to start from.
    pub fn list_lagging_holders(&self, unix_s: f64) -> BTreeMap<String, f64> {
        let is_lagging = |read_s: f64| read_s < unix_s - RETENTION_TIME.as_secs_f64() / 2.0;
        let holders =
            self.holders.iter().map(|(name, holder)| (name, &holder.read_s)).chain(&self.lagging_holders);
        holders
            .filter(|(_, read_s)| is_lagging(**read_s))
            .map(|(name, read_s)| (name.clone(), *read_s))
            .collect()
    }

    /// Follows the current `names` of the holders. One that leaves after a failure may return with what it holds.
    fn update_holders(&mut self, names: &BTreeSet<&str>) {
        for (name, holder) in self.holders.extract_if(.., |name, _| !names.contains(name.as_str())) {
            self.lagging_holders.extend(holder.failure_s.map(|_| (name, holder.read_s)));
        }
        let majority_s = self.find_majority_time().filter(|_| self.is_first);
        for name in names {
            // A later holder hands over all that it had before, unless it has been cut off.
            let start_s = if majority_s.is_some() { 0.0 } else { self.start_s };
            let read_s = self.lagging_holders.remove(*name).map_or(start_s, |read_s| read_s.min(start_s));
            let holder =
                self.holders.entry(String::from(*name)).or_insert(Holder { read_s, ..Holder::default() });
            if majority_s.is_some() && holder.generation.is_none() && holder.checked_s >= majority_s {
                holder.read_s = 0.0;
            }
        }
    }

    /// Returns the latest Unix time from which more than half of the holders have been read to their ends. A recorder that
    /// reaches fewer is cut off, so the failures of the others say nothing about their reports.
    fn find_majority_time(&self) -> Option<f64> {
        let mut times_s = Vec::from_iter(self.holders.values().filter_map(|holder| holder.finished_s));
        times_s.sort_by(|first, second| second.total_cmp(first));
        times_s.get(self.holders.len() / 2).copied()
    }

    /// Returns the earliest cycle of the reports that a holder has listed, that are overdue, and that have not arrived. Those
    /// of a holder that has failed count until most holders, which have the other copies, have been read since.
    pub fn find_backlog_cycle(&self) -> Option<u64> {
        let majority_s = self.find_majority_time();
        let is_pending = |holder: &&Holder| holder.failure_s.is_none() || majority_s <= holder.failure_s;
        self.holders.values().filter(is_pending).filter_map(|holder| holder.backlog_cycle).min()
    }

    /// Returns whether a holder that has not failed has overdue reports which have not arrived.
    pub fn is_backlog_arriving(&self) -> bool {
        self.holders.values().any(|holder| holder.failure_s.is_none() && holder.backlog_cycle.is_some())
    }

    /// Returns the latest Unix time for which [`Self::is_caught_up`], and from which most holders have not failed.
    pub fn find_caught_up_time(&self) -> Option<f64> {
        Some(self.find_checked_time()?.min(self.find_majority_time()?))
    }

    /// Returns the latest Unix time for which [`Self::is_caught_up`].
    fn find_checked_time(&self) -> Option<f64> {
        self.holders.values().try_fold(None, |time_s: Option<f64>, holder| {
            Some(Some(time_s.unwrap_or(f64::MAX).min(holder.checked_s?)))
        })?
    }

    /// Notes that the report `id` need not be downloaded, and returns whether that is new.
    pub fn mark_known(&mut self, id: ReportId) -> bool {
        let is_new = self.known_ids.insert(id);
        self.known_order.extend(is_new.then_some(id));
        if self.known_order.len() > MAX_KNOWN_COUNT
            && let Some(oldest) = self.known_order.pop_front()
        {
            self.known_ids.remove(&oldest);
        }
        is_new
    }

    /// Returns whether every holder has been read to its end, or has failed, in a request from `unix_s` on.
    pub fn is_caught_up(&self, unix_s: f64) -> bool {
        self.find_checked_time() >= Some(unix_s)
    }

    /// Returns whether some holder is being read.
    pub fn is_active(&self) -> bool {
        self.holders.values().any(|holder| !matches!(holder.step, Step::Idle))
    }

    /// Starts reading the holders that are due, the longest waiting first.
    fn start_holders(&mut self, unix_s: f64, interval_s: f64) {
        let (mut due, active): (Vec<_>, Vec<_>) =
            self.holders.values_mut().partition(|holder| matches!(holder.step, Step::Idle));
        due.retain(|holder| {
            holder.checked_s != holder.request_s
                || holder.request_s.is_none_or(|time_s| !(time_s..time_s + interval_s).contains(&unix_s))
        });
        due.sort_by(|first, second| {
            first.request_s.unwrap_or(f64::MIN).total_cmp(&second.request_s.unwrap_or(f64::MIN))
        });
        for holder in due.into_iter().take(MAX_ACTIVE_COUNT.saturating_sub(active.len())) {
            (holder.step, holder.request_s) = (Step::ReadIndex, Some(unix_s));
        }
    }

    fn is_requested(&self, id: ReportId) -> bool {
        self.holders.values().any(|holder| holder.is_requested(id))
    }

    /// States that the bundles so far are valid, except those among `refused`. Their holders are not read until then.
    pub fn finish_verification(&mut self, refused: &[SignedReport]) {
        let (refused_ids, mut valid_ids) =
            (BTreeSet::from_iter(refused.iter().map(SignedReport::get_id)), Vec::new());
        for holder in self.holders.values_mut() {
            for (id, batch_ids) in holder.unverified_bundles.drain(..) {
                if refused_ids.contains(&id) {
                    holder.has_bundle_failed = true;
                } else {
                    valid_ids.extend(batch_ids);
                    holder.failure_s = None;
                }
            }
        }
        valid_ids.into_iter().for_each(|id| _ = self.mark_known(id));
    }

    /// Polls the next part of `holder`, which is not in `self.holders`, and adds the new ones to `reports`.
    fn advance_holder<E>(
        &mut self,
        unix_s: f64,
        holder: &mut Holder,
        reports: &mut Vec<SignedReport>,
        is_stored: &mut impl FnMut(ReportId) -> bool,
        mut poll_part: impl FnMut(PartKey) -> Result<PartStatus, E>,
    ) -> Result<(), E> {
        if !holder.unverified_bundles.is_empty() {
            return Ok(());
        }
        if matches!(holder.step, Step::ReadIndex) {
            let cycle = holder.get_cursor(holder.request_s.unwrap_or_default(), self.is_preview);
            let key = PartKey { cycle, region: Some(PartKey::REPORT_INDEX_REGION) };
            decode_part(poll_part(key)?).into_iter().for_each(|page| holder.handle_index(unix_s, page));
            if let Step::ReadReports { page, .. } = &holder.step {
                for (_, id) in page {
                    if !self.known_ids.contains(id) && is_stored(*id) {
                        self.mark_known(*id);
                    }
                }
                let lacks_report =
                    |count: u8| page.iter().take(count.into()).any(|(_, id)| !self.known_ids.contains(id));
                if let Some((_, cycle)) = holder.overdue.filter(|(count, _)| lacks_report(*count)) {
                    holder.backlog_cycle = Some(cycle);
                }
            }
        }
        let Step::ReadReports { page, requested } = &mut holder.step else { return Ok(()) };
        if requested.is_empty() {
            let unknown =
                page.iter().filter(|(_, id)| !self.known_ids.contains(id) && !self.is_requested(*id));
            requested.extend(unknown);
            let first_serial = requested.first().map_or(0, |(serial, _)| *serial);
            requested.retain(|(serial, _)| serial - first_serial < MAX_BATCH_COUNT as u32);
        }
        if !requested.is_empty() {
            let selection = encode_selection(&Vec::from_iter(requested.iter().map(|(serial, _)| *serial)));
            let is_bundled = requested.len() >= MIN_BUNDLED_COUNT && !holder.has_bundle_failed;
            let region = if is_bundled { PartKey::BUNDLE_REGION } else { PartKey::REPORT_REGION };
            let status = poll_part(PartKey { cycle: selection, region: Some(region) })?;
            let Some(fetched) = decode_part::<Vec<SignedReport>>(status) else { return Ok(()) };
            for signed in fetched.into_iter().flatten() {
                let ids = signed.list_replica_ids();
                let is_expected =
                    !ids.is_empty() && ids.iter().all(|id| requested.iter().any(|(_, other)| other == id));
                if matches!(signed, SignedReport::Bundle(..)) {
                    holder.has_bundle_failed |= !is_expected;
                    if is_expected && is_bundled {
                        requested.retain(|(_, id)| !ids.contains(id));
                        holder.unverified_bundles.push((signed.get_id(), ids));
                        reports.push(signed);
                    }
                } else if is_expected && self.mark_known(signed.get_id()) {
                    reports.push(signed);
                    holder.failure_s = None;
                }
            }
            if !requested.drain(..).all(|(_, id)| self.known_ids.contains(&id)) {
                holder.abandon_page(unix_s);
                return Ok(());
            }
        }
        if page.iter().all(|(_, id)| self.known_ids.contains(id)) {
            let is_last = page.len() < INDEX_PAGE_LENGTH;
            holder.cursor = page.last().map(|(serial, _)| u64::from(*serial) + 1).or(holder.cursor);
            holder.read_s = holder.request_s.filter(|_| is_last).unwrap_or(holder.read_s);
            holder.finish_page(is_last);
        }
        Ok(())
    }

    /// Reads each of `holders` once in `interval_s` through `poll_part`, and returns the reports that have arrived since the
    /// previous call, without verifying them. It skips those that `is_stored`. An error loses no report. The caller follows it
    /// with [`Self::finish_verification`].
    pub fn poll_reports<E>(
        &mut self,
        unix_s: f64,
        interval_s: f64,
        holders: &[impl AsRef<str>],
        mut is_stored: impl FnMut(ReportId) -> bool,
        mut poll_part: impl FnMut(&str, PartKey) -> Result<PartStatus, E>,
    ) -> Result<Vec<SignedReport>, E> {
        let names = BTreeSet::from_iter(holders.iter().map(AsRef::as_ref));
        self.update_holders(&names);
        self.start_holders(unix_s, interval_s);
        let mut reports = Vec::new();
        for name in names {
            let Some((name, mut holder)) = self.holders.remove_entry(name) else { continue };
            let result = self.advance_holder(unix_s, &mut holder, &mut reports, &mut is_stored, |key| {
                poll_part(&name, key)
            });
            self.holders.insert(name, holder);
            match result {
                Err(error) if reports.is_empty() => return Err(error),
                Err(_) => break,
                Ok(()) => {}
            }
        }
        Ok(reports)
    }
}
