//! Fetches the devices' delivery reports from their replicas, and verifies them for the ledger.

use std::collections::VecDeque;
use std::sync::Arc;

use nexmoor_agent::types::ArchiveReport;
use nexmoor_core::delivery::{ReportFetch, SignedReport};

use crate::recorder::{FORMER_VERSION_COUNT, read_former_manifest};
use crate::reports::VerifiedReport;
use crate::writer::LedgerWriter;
use crate::{ArchiveSource, LedgerError, LedgerManifest, RecorderEvent};

/// How often each replica is asked in one period.
const POLLS_PER_PERIOD: f64 = 4.0;

#[derive(Default)]
pub(crate) struct ReportRecorder {
    /// `None` until the ids of the file's recent reports have been read.
    fetch: Option<ReportFetch>,
    /// The reports that have arrived, and that no manifest has verified yet.
    unverified_reports: Vec<SignedReport>,
}

impl ReportRecorder {
    /// Asks for every report again that the file lacks, since the file or the known devices have changed.
    pub fn restart_fetch(&mut self) {
        self.fetch = None;
    }

    /// Returns whether some replica is being read.
    pub fn is_fetching(&self) -> bool {
        self.fetch.as_ref().is_some_and(ReportFetch::is_active)
    }

    /// Moves the reports that devices of `manifest` have signed to `writer`.
    fn verify_reports(&mut self, manifest: &Arc<LedgerManifest>, writer: &mut LedgerWriter) {
        self.unverified_reports.retain(|signed| {
            VerifiedReport::new(manifest, signed).map(|report| writer.enqueue_report(report)).is_none()
        });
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
        let fetch = self.fetch.get_or_insert_with(|| {
            // If the file cannot be read, its reports are only downloaded again.
            let ids =
                writer.open_ledger(false).and_then(|ledger| ledger.list_report_ids(first_cycle..u64::MAX));
            let mut fetch = ReportFetch::default();
            ids.into_iter().flatten().for_each(|id| _ = fetch.mark_known(id));
            fetch
        });
        let interval_s = manifest.mesh.get_policy().period.as_secs_f64() / POLLS_PER_PERIOD;
        let holders = Vec::from_iter(archive.report_holders.iter().map(|name| name.0.as_str()));
        let poll_part = |holder: &str, key| source.poll_part(holder, key);
        self.unverified_reports.extend(fetch.poll_reports(
            archive.mesh_unix_s,
            interval_s,
            &holders,
            poll_part,
        )?);
        self.verify_reports(manifest, writer);
        // A retired device is only in a former manifest.
        for version in (1..archive.manifest_version).rev().take(FORMER_VERSION_COUNT) {
            if self.unverified_reports.is_empty() {
                break;
            }
            let former = match writer.read_manifest(version) {
                Ok(former) => Some(former),
                Err(_) => read_former_manifest(source, archive, version)?.map(Arc::new),
            };
            former.into_iter().for_each(|former| self.verify_reports(&former, writer));
        }
        let report_count = std::mem::take(&mut self.unverified_reports).len();
        events.extend((report_count > 0).then_some(RecorderEvent::ReportsRefused { report_count }));
        Ok(())
    }
}
