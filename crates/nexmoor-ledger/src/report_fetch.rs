//! Fetches the devices' delivery reports from their replicas, or else from the devices, and verifies them for the ledger.

use std::cell::LazyCell;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use nexmoor_agent::types::ArchiveReport;
use nexmoor_core::archive::PartStatus;
use nexmoor_core::crypto::decode_value;
use nexmoor_core::delivery::{ReportFetch, SEQUENCES_PER_CYCLE, SignedReport, is_fetch_slow};
use nexmoor_core::wire::PartKey;

use crate::gaps::find_first_cycle;
use crate::history_fetch::HistoryFetch;
use crate::missing_reports::FetchProgress;
use crate::recorder::{FORMER_VERSION_COUNT, read_former_manifest};
use crate::reports::{VerifiedReport, verify_in_parallel};
use crate::writer::LedgerWriter;
use crate::{ArchiveSource, Ledger, LedgerError, LedgerManifest, RecorderEvent};

/// How often each replica is asked in one period.
const POLLS_PER_PERIOD: f64 = 4.0;
/// A new ledger also lists the reports of this many earlier periods, since its first cycle may start before those.
const START_PERIOD_COUNT: f64 = 3.0;

/// From a backlog of this many periods on, one chunk from each device is fewer than the replicas' batches take.
const LONG_BACKLOG_PERIOD_COUNT: f64 = 96.0;
/// In this many periods, a preview has opened the gaps of a backlog.
const PREVIEW_PERIOD_COUNT: f64 = 2.0;

/// Fetches the new reports during a long backlog. Those open gaps, which the devices fill first. The replicas' backlog follows,
/// since only that has the reports of a device that has failed or lost its disk.
struct Preview {
    fetch: ReportFetch,
    /// The Unix time from which `fetch` must have read every replica, before their backlog may compete with it.
    end_s: f64,
    /// The first cycle of the backlog.
    skipped_cycle: u64,
    /// Whether the devices have been asked, so that the replicas' backlog is being fetched.
    is_history_read: bool,
}

#[derive(Default)]
pub(crate) struct ReportRecorder {
    /// `None` until the ids of the file's recent reports have been read.
    fetch: Option<ReportFetch>,
    preview: Option<Preview>,
    history: HistoryFetch,
    /// What the file has been told last.
    progress: Option<FetchProgress>,
    /// The reports that have arrived, and that no manifest has verified yet.
    unverified_reports: Vec<SignedReport>,
    /// The manifests that verified entries name, and that the agent has not been asked for.
    entry_versions: BTreeSet<u32>,
}

/// Returns the manifest with `version` from the file, or else from the agent.
fn find_manifest(
    (source, archive): (&mut impl ArchiveSource, &ArchiveReport),
    writer: &mut LedgerWriter,
    version: u32,
) -> Result<Option<Arc<LedgerManifest>>, LedgerError> {
    match writer.read_manifest(version) {
        Ok(manifest) => Ok(Some(manifest)),
        Err(_) => Ok(read_former_manifest(source, archive, version)?.map(Arc::new)),
    }
}

/// Returns the reports of the agent's own device from the first cycle of `ledger` on, if a later manifest there has retired or
/// replaced it. No link takes those to the replicas anymore.
fn read_retired_reports(
    (source, archive): (&mut impl ArchiveSource, &ArchiveReport),
    manifest: &Arc<LedgerManifest>,
    ledger: &mut Ledger,
) -> Result<Vec<VerifiedReport>, LedgerError> {
    let mut reports = Vec::new();
    let (Ok(Some(first)), Ok(latest)) = (ledger.find_next_cycle(0.0), ledger.read_latest_manifest()) else {
        return Ok(reports);
    };
    let devices = &manifest.mesh.get_manifest().devices;
    let key = devices.iter().find(|device| device.name == archive.device.0).map(|device| device.signing_key);
    let is_retired = latest.get_version() > manifest.get_version()
        && key.is_some_and(|key| latest.mesh.find_node(&key).is_none());
    let mut next_sequence =
        is_retired.then(|| first.cycle.saturating_mul(SEQUENCES_PER_CYCLE).saturating_sub(1));
    while let Some(sequence) = next_sequence
        && let PartStatus::Complete(bytes) = source.poll_part(
            &archive.device.0,
            PartKey { cycle: sequence, region: Some(PartKey::HISTORY_REGION) },
        )?
    {
        let signed = decode_value::<Vec<SignedReport>>(&bytes).unwrap_or_default();
        reports.extend(signed.iter().filter_map(|signed| VerifiedReport::new([manifest, &latest], signed)));
        let last = reports.last().and_then(|verified| verified.reports.last());
        next_sequence = last.map(|(_, report)| report.sequences.last).filter(|last| *last > sequence);
    }
    Ok(reports)
}

impl ReportRecorder {
    /// Asks for every report again that the file lacks, since the file or the known devices have changed.
    pub fn restart_fetch(&mut self) {
        (self.fetch, self.preview, self.progress, self.history) = Default::default();
    }

    /// Returns whether a long backlog is being fetched from the devices.
    pub fn is_fetching_histories(&self) -> bool {
        self.preview.as_ref().is_some_and(|preview| !preview.is_history_read)
    }

    /// Returns whether some replica is being read.
    pub fn is_fetching(&self) -> bool {
        self.preview.is_some() || self.fetch.as_ref().is_some_and(ReportFetch::is_active)
    }

    /// Moves the reports that devices of the first of `manifests` have signed to `writer`. The second is the agent's.
    fn verify_reports(&mut self, manifests: [&Arc<LedgerManifest>; 2], writer: &mut LedgerWriter) {
        let results =
            verify_in_parallel(&self.unverified_reports, |signed| VerifiedReport::new(manifests, signed));
        let entries = results
            .iter()
            .flatten()
            .flat_map(|verified| &verified.reports)
            .flat_map(|(_, report)| &report.entries);
        self.entry_versions.extend(
            entries
                .map(|entry| entry.manifest_version)
                .filter(|version| (1..manifests[1].get_version()).contains(version)),
        );
        let mut results = results.into_iter();
        self.unverified_reports
            .retain(|_| results.next().flatten().map(|report| writer.enqueue_report(report)).is_none());
    }

    /// Polls the replicas that are due. `manifest` is the agent's, and `first_cycle` the oldest that they may hold.
    pub fn poll_reports(
        &mut self,
        source: &mut impl ArchiveSource,
        (archive, manifest, first_cycle): (&ArchiveReport, &Arc<LedgerManifest>, u64),
        (writer, events): (&mut LedgerWriter, &mut VecDeque<RecorderEvent>),
    ) -> Result<(), LedgerError> {
        if writer.take_report_loss() {
            self.restart_fetch();
        }
        if !writer.has_report_capacity() {
            return Ok(());
        }
        if self.fetch.is_none()
            && let Ok(mut ledger) = writer.open_ledger(false)
        {
            let reports = read_retired_reports((source, archive), manifest, &mut ledger)?;
            reports.into_iter().for_each(|report| writer.enqueue_report(report));
        }
        let (period_s, now_s) = (manifest.mesh.get_policy().period.as_secs_f64(), archive.mesh_unix_s);
        // The file is opened only if a holder lists a new report. If it cannot be read, that is only downloaded again.
        let ledger =
            LazyCell::new(|| writer.get_stored_cycles().and_then(|_| writer.open_ledger(false).ok()));
        if self.fetch.is_none() {
            // The start of the fetch decides which reports it never lists.
            let Some(Ok(start_s)) = ledger.as_ref().map(Ledger::find_fetch_start) else { return Ok(()) };
            let Some(Ok(holders)) = ledger.as_ref().map(Ledger::read_lagging_holders) else { return Ok(()) };
            let mut fetch = ReportFetch::new(start_s.unwrap_or(now_s) - START_PERIOD_COUNT * period_s);
            fetch.restore_lagging_holders(holders);
            let ids = ledger.iter().flat_map(|ledger| ledger.list_format1_ids(first_cycle..u64::MAX));
            ids.flatten().for_each(|id| _ = fetch.mark_known(id));
            self.fetch = Some(fetch);
            let is_long = |start_s: &f64| now_s - start_s > LONG_BACKLOG_PERIOD_COUNT * period_s;
            self.preview =
                start_s.filter(|start_s| is_long(start_s) && is_fetch_slow(&manifest.mesh)).map(|start_s| {
                    Preview {
                        fetch: ReportFetch::new_preview(now_s - period_s),
                        end_s: now_s + PREVIEW_PERIOD_COUNT * period_s,
                        skipped_cycle: find_first_cycle(
                            &manifest.mesh,
                            start_s - START_PERIOD_COUNT * period_s,
                        ),
                        is_history_read: false,
                    }
                });
        }
        let Some(fetch) = &mut self.fetch else { return Ok(()) };
        // Only a gap that the replicas cannot fill is worth a request to its device.
        if !writer.has_unsaved_reports() && self.unverified_reports.is_empty() {
            let list_gaps = || {
                let ledger = ledger.as_ref()?;
                let overdue = ledger.list_overdue_reports(&manifest.mesh, true).ok()?;
                Some(ledger.list_gaps().ok()?.into_iter().chain(overdue).collect())
            };
            let recent_fetch = self.preview.as_ref().map_or(&*fetch, |preview| &preview.fetch);
            self.history.update_gaps((now_s, period_s / POLLS_PER_PERIOD, period_s), recent_fetch, list_gaps);
        }
        let holders = Vec::from_iter(archive.report_holders.iter().map(|name| name.0.as_str()));
        let is_stored =
            |id| ledger.as_ref().is_some_and(|ledger| ledger.has_signed_report(id).unwrap_or(false));
        let mut poll_part = |holder: &str, key| source.poll_part(holder, key);
        let has_backlog = self.history.has_backlog();
        let interval_s = if has_backlog { period_s } else { period_s / POLLS_PER_PERIOD };
        if let Some(preview) = &mut self.preview {
            let max_s = now_s + PREVIEW_PERIOD_COUNT * period_s;
            // The upper limit covers clocks that have been set back.
            preview.end_s = if has_backlog { preview.end_s.max(now_s) } else { preview.end_s }.min(max_s);
            preview.is_history_read |= !has_backlog && preview.fetch.is_caught_up(preview.end_s);
            let reports =
                preview.fetch.poll_reports(now_s, interval_s, &holders, is_stored, &mut poll_part)?;
            self.unverified_reports.extend(reports);
        }
        if self.preview.as_ref().is_none_or(|preview| preview.is_history_read) {
            self.unverified_reports
                .extend(fetch.poll_reports(now_s, interval_s, &holders, is_stored, poll_part)?);
        }
        drop(ledger);
        self.preview.take_if(|_| fetch.find_caught_up_time().is_some());
        let progress =
            FetchProgress::new(fetch, period_s, self.preview.as_ref().map(|preview| preview.skipped_cycle));
        self.history.poll_devices(source, (now_s, period_s), &mut self.unverified_reports)?;
        writer.enqueue_report_ends(self.history.report_ends.drain(..));
        self.verify_reports([manifest; 2], writer);
        // A retired device, or an earlier batch, needs a former manifest.
        let mut versions =
            BTreeSet::from_iter((1..archive.manifest_version).rev().take(FORMER_VERSION_COUNT));
        if !self.unverified_reports.is_empty() {
            versions.extend(self.unverified_reports.iter().filter_map(SignedReport::find_manifest_version));
            versions.extend(
                writer
                    .open_ledger(false)
                    .and_then(|ledger| ledger.list_manifest_versions())
                    .into_iter()
                    .flatten(),
            );
        }
        for version in versions.into_iter().rev() {
            if self.unverified_reports.is_empty() {
                break;
            }
            let former = find_manifest((source, archive), writer, version)?;
            former.into_iter().for_each(|former| self.verify_reports([&former, manifest], writer));
        }
        // An entry's own manifest gives its farm in a cycle whose round the ledger lacks.
        while let Some(&version) = self.entry_versions.first() {
            let former = find_manifest((source, archive), writer, version)?;
            former.into_iter().for_each(|former| writer.enqueue_manifest(former));
            self.entry_versions.remove(&version);
        }
        if self.progress.replace(progress.clone()).as_ref() != Some(&progress) {
            writer.enqueue_progress(progress);
        }
        let refused = std::mem::take(&mut self.unverified_reports);
        let fetches = self.fetch.iter_mut().chain(self.preview.as_mut().map(|preview| &mut preview.fetch));
        fetches.for_each(|fetch| fetch.finish_verification(&refused));
        // The batches of a refused bundle are fetched one by one.
        let report_count =
            refused.iter().filter(|signed| !matches!(signed, SignedReport::Bundle(..))).count();
        events.extend((report_count > 0).then_some(RecorderEvent::ReportsRefused { report_count }));
        Ok(())
    }
}
