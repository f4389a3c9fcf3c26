//! Fetches the entries that no replica has from the history of their own device.
//!
//! Invariant: a gap is requested only after every replica has been read since the gap was seen. A request without progress
//! doubles the pause before the next, so a device that is gone costs little.

use std::collections::BTreeMap;

use nexmoor_core::archive::PartStatus;
use nexmoor_core::crypto::decode_value;
use nexmoor_core::delivery::{KeyPrefix, ReportFetch, SignedReport};
use nexmoor_core::wire::PartKey;

use crate::missing_reports::ReportGap;
use crate::{ArchiveSource, LedgerError};

/// The most devices that are asked at a time. Their requests cover a round trip across 4,000 devices.
const MAX_ACTIVE_COUNT: usize = 28;
/// The longest pause between two requests for one gap, in periods.
const MAX_PAUSE_PERIOD_COUNT: f64 = 8.0;
/// The entries after a device's last report get this many periods to arrive through the replicas.
const OVERDUE_PERIOD_COUNT: f64 = 2.0;

struct Request {
    device: String,
    /// The Unix time at which the ledger first had this gap.
    discovery_s: f64,
    /// Whether the replicas are known not to fill it.
    is_needed: bool,
    has_successor: bool,
    /// When the latest attempt has ended, and how many have.
    attempt: Option<(f64, i32)>,
}

#[derive(Default)]
pub(crate) struct HistoryFetch {
    /// By the device, and the sequence number after which it lacks entries.
    requests: BTreeMap<(KeyPrefix, u64), Request>,
    active: Vec<(KeyPrefix, u64)>,
    /// When the gaps were last listed. A reply resets it unless many devices wait, since the rest of its gap is a new one.
    update_s: Option<f64>,
    /// The requests without a successor to which the device has replied that it has no such entry.
    pub report_ends: Vec<(KeyPrefix, u64)>,
}

impl HistoryFetch {
    /// Follows the result of `list_gaps`, once in `interval_s`. The ledger must hold all that `fetch` has returned.
    pub fn update_gaps(
        &mut self,
        (now_s, interval_s, period_s): (f64, f64, f64),
        fetch: &ReportFetch,
        list_gaps: impl FnOnce() -> Option<Vec<ReportGap>>,
    ) {
        if self.update_s.is_some_and(|time_s| (time_s..time_s + interval_s).contains(&now_s)) {
            return;
        }
        self.update_s = Some(now_s);
        let Some(gaps) = list_gaps() else { return };
        let mut previous = std::mem::take(&mut self.requests);
        for ReportGap { key, device, previous_sequence, has_successor, .. } in gaps {
            // The rest of a gap is as old as that.
            let earlier = previous.range((key, 0)..(key, previous_sequence)).next_back();
            let discovery_s = earlier.map_or(now_s, |(_, request)| request.discovery_s);
            let mut request = previous.remove(&(key, previous_sequence)).unwrap_or(Request {
                device,
                discovery_s,
                is_needed: false,
                has_successor,
                attempt: None,
            });
            request.discovery_s = request.discovery_s.min(now_s);
            request.has_successor = has_successor;
            let delay_s = if has_successor { 0.0 } else { OVERDUE_PERIOD_COUNT * period_s };
            request.is_needed |=
                fetch.is_caught_up(request.discovery_s + delay_s) && !fetch.is_backlog_arriving();
            self.requests.entry((key, previous_sequence)).or_insert(request);
        }
        self.active.retain(|key| self.requests.contains_key(key));
    }

    /// Returns whether more gaps wait for their first reply than can be requested at a time.
    pub fn has_backlog(&self) -> bool {
        let mut unanswered =
            self.requests.values().filter(|request| request.is_needed && request.attempt.is_none());
        unanswered.nth(MAX_ACTIVE_COUNT).is_some()
    }

    /// Polls the devices that are due, and adds their reports to `reports` without verifying them.
    pub fn poll_devices(
        &mut self,
        source: &mut impl ArchiveSource,
        (now_s, period_s): (f64, f64),
        reports: &mut Vec<SignedReport>,
    ) -> Result<(), LedgerError> {
        let is_paused = |(time_s, count): (f64, i32)| {
            (time_s..time_s + period_s * 2_f64.powi(count - 2).min(MAX_PAUSE_PERIOD_COUNT)).contains(&now_s)
        };
        if self.active.len() < MAX_ACTIVE_COUNT {
            let mut due = Vec::from_iter(self.requests.iter().filter(|(key, request)| {
                request.is_needed && !request.attempt.is_some_and(is_paused) && !self.active.contains(key)
            }));
            due.sort_by_key(|(_, request)| request.attempt.map(|(_, count)| count));
            self.active
                .extend(due.into_iter().take(MAX_ACTIVE_COUNT - self.active.len()).map(|(key, _)| *key));
        }
        let has_backlog = self.has_backlog();
        for index in (0..self.active.len()).rev() {
            let key @ (_, sequence) = self.active[index];
            let Some(request) = self.requests.get_mut(&key) else { continue };
            match source.poll_part(
                &request.device,
                PartKey { cycle: sequence, region: Some(PartKey::HISTORY_REGION) },
            )? {
                PartStatus::Pending => continue,
                PartStatus::Unavailable => {}
                PartStatus::Complete(bytes) => {
                    let reply = decode_value::<Vec<SignedReport>>(&bytes);
                    let is_end = !request.has_successor && reply.as_ref().is_some_and(Vec::is_empty);
                    self.report_ends.extend(is_end.then_some(key));
                    reports.extend(reply.into_iter().flatten());
                    self.update_s = self.update_s.filter(|_| has_backlog);
                }
            }
            request.attempt = Some((now_s, request.attempt.map_or(1, |(_, count)| count.saturating_add(1))));
            self.active.remove(index);
        }
        Ok(())
    }
}
