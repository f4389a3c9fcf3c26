//! Gets verified cycles and reports into the file at the ledger's path, while other programs lock, move, replace or delete it.
//!
//! Invariant: a cycle is reported as recorded only once that file holds it. The file is opened anew for each
//! access. A cycle that it cannot take waits in the directory `PATH.pending`, as a ledger of its own.
//! Reports wait in memory, since their replicas and devices keep them.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nexmoor_core::delivery::KeyPrefix;

use crate::ledger::CycleRecord;
use crate::log_identity::check_log_id;
use crate::missing_reports::FetchProgress;
use crate::reports::VerifiedReport;
use crate::{Ledger, LedgerError, LedgerManifest, RecorderEvent};

/// A waiting writer blocks new readers, so it gives up soon.
const LOCK_TIMEOUT: Duration = Duration::from_millis(500);
/// The calls of [`LedgerWriter::synchronize_file`] that leave the file alone after a failure.
const RETRY_CALL_COUNT: u32 = 25;
const MAX_MANIFEST_COUNT: usize = 4;
const MAX_UNSAVED_REPORT_COUNT: usize = 1 << 18;

pub(crate) struct LedgerWriter {
    path: PathBuf,
    pending_directory: PathBuf,
    /// The log of the agent.
    log_id: Option<String>,
    /// They outlive the file, so that their cycles can be fetched again after a deletion.
    manifests: BTreeMap<u32, Arc<LedgerManifest>>,
    /// The recent cycles of the file when it was last read, with their rounds.
    rounds: BTreeMap<u64, Option<u64>>,
    /// The pending cycles whose files could not be read, with the calls of [`Self::update_file`] until the next attempt.
    unreadable_cycles: BTreeMap<u64, u32>,
    /// A cycle that is on no disk yet.
    unsaved_cycle: Option<CycleRecord>,
    unsaved_reports: Vec<VerifiedReport>,
    /// Those that the entries of `unsaved_reports` name, by version.
    unsaved_manifests: BTreeMap<u32, Arc<LedgerManifest>>,
    /// It holds once `unsaved_reports` are in the file.
    unsaved_progress: Option<FetchProgress>,
    unsaved_report_ends: BTreeMap<KeyPrefix, u64>,
    /// [`Ledger::find_last_report_number`] when the file was last written, and whether that has decreased since.
    last_report_number: i64,
    has_lost_reports: bool,
    /// The ledger's latest failure that has been reported, and whether the pending directory failed too.
    failure: Option<(String, bool)>,
    retry_countdown: u32,
}

/// Returns whether `error` shows that the file is the ledger of another mesh or log, which no retry changes.
fn is_foreign(error: &LedgerError) -> bool {
    matches!(error, LedgerError::OtherMesh(_) | LedgerError::OtherLog { .. })
}

fn get_pending_directory(path: &Path) -> PathBuf {
    path.with_added_extension("pending")
}

fn get_cycle_path(directory: &Path, cycle: u64) -> PathBuf {
    directory.join(format!("{cycle}.sqlite"))
}

fn list_cycle_files(directory: &Path) -> impl Iterator<Item = u64> + use<> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.strip_suffix(".sqlite")?.parse().ok())
}

/// Returns the cycles that began at a Unix time in `interval_s`, and wait to be moved into the ledger at `path`.
pub fn list_pending_cycles(path: &Path, interval_s: &Range<f64>) -> Vec<u64> {
    let directory = get_pending_directory(path);
    // A recorder may be moving the file, or will reject it.
    let read_rows =
        |cycle| Ledger::open_for_reading(&get_cycle_path(&directory, cycle))?.list_cycles(interval_s.clone());
    list_cycle_files(&directory).flat_map(read_rows).flatten().map(|row| row.cycle).collect()
}

impl LedgerWriter {
    /// Creates the ledger at `path` if there is none. A lock is no error.
    pub fn open(path: &Path) -> Result<Self, LedgerError> {
        if let Err(error) = Ledger::open(path, true, LOCK_TIMEOUT)
            && !matches!(error, LedgerError::Locked)
        {
            return Err(error);
        }
        Ok(Self {
            path: path.into(),
            pending_directory: get_pending_directory(path),
            log_id: None,
            manifests: BTreeMap::new(),
            rounds: BTreeMap::new(),
            unreadable_cycles: BTreeMap::new(),
            unsaved_cycle: None,
            unsaved_reports: Vec::new(),
            unsaved_manifests: BTreeMap::new(),
            unsaved_progress: None,
            unsaved_report_ends: BTreeMap::new(),
            last_report_number: 0,
            has_lost_reports: false,
            failure: None,
            retry_countdown: 0,
        })
    }

    /// Takes the agent's log id, which must never change.
    pub fn set_log_id(&mut self, log_id: &str) -> Result<(), LedgerError> {
        check_log_id(self.log_id.get_or_insert_with(|| log_id.into()), log_id)
    }

    pub fn cache_manifest(&mut self, manifest: Arc<LedgerManifest>) {
        if self.manifests.len() >= MAX_MANIFEST_COUNT {
            self.manifests.pop_first();
        }
        self.manifests.insert(manifest.get_version(), manifest);
    }

    pub fn read_manifest(&mut self, version: u32) -> Result<Arc<LedgerManifest>, LedgerError> {
        if let Some(manifest) = self.manifests.get(&version) {
            return Ok(manifest.clone());
        }
        let manifest = Ledger::open(&self.path, false, LOCK_TIMEOUT)
            .and_then(|mut ledger| ledger.read_manifest(version))
            .map_err(|_| LedgerError::UnknownManifest(version))?;
        self.cache_manifest(manifest.clone());
        Ok(manifest)
    }

    fn get_pending_path(&self, cycle: u64) -> PathBuf {
        get_cycle_path(&self.pending_directory, cycle)
    }

    fn list_pending_cycles(&self) -> impl Iterator<Item = u64> {
        list_cycle_files(&self.pending_directory)
    }

    /// Returns the recent cycles that are on disk, with their rounds where those are known.
    pub fn list_saved_cycles(&self) -> BTreeMap<u64, Option<u64>> {
        let readable_cycles =
            self.list_pending_cycles().filter(|cycle| !self.unreadable_cycles.contains_key(cycle));
        readable_cycles.map(|cycle| (cycle, None)).chain(self.rounds.clone()).collect()
    }

    /// Returns the recent cycles of the file with their rounds, or `None` while it cannot be written.
    pub fn get_stored_cycles(&self) -> Option<&BTreeMap<u64, Option<u64>>> {
        self.failure.is_none().then_some(&self.rounds)
    }

    /// Opens the file for one access.
    pub fn open_ledger(&self, is_writable: bool) -> Result<Ledger, LedgerError> {
        Ledger::open(&self.path, is_writable, LOCK_TIMEOUT)
    }

    /// Returns whether [`Self::enqueue_cycle`] may be called.
    pub fn has_capacity(&self) -> bool {
        self.unsaved_cycle.is_none()
    }

    /// Takes a cycle for the next [`Self::synchronize_file`].
    pub fn enqueue_cycle(&mut self, record: CycleRecord) {
        assert!(self.has_capacity(), "the previous cycle has not been saved");
        (self.unsaved_cycle, self.retry_countdown) = (Some(record), 0);
    }

    /// Returns whether more reports should be fetched.
    pub fn has_report_capacity(&self) -> bool {
        self.unsaved_reports.iter().map(|verified| verified.reports.len()).sum::<usize>()
            < MAX_UNSAVED_REPORT_COUNT
    }

    /// Takes a report for the next [`Self::synchronize_file`].
    pub fn enqueue_report(&mut self, report: VerifiedReport) {
        self.unsaved_reports.push(report);
    }

    /// Takes a manifest that entries name, for the next [`Self::synchronize_file`].
    pub fn enqueue_manifest(&mut self, manifest: Arc<LedgerManifest>) {
        self.unsaved_manifests.insert(manifest.get_version(), manifest);
    }

    /// Takes the progress of the reports so far, for the next [`Self::synchronize_file`].
    pub fn enqueue_progress(&mut self, progress: FetchProgress) {
        self.unsaved_progress = Some(progress);
    }

    /// Takes the arguments of [`Ledger::write_report_ends`], for the next [`Self::synchronize_file`].
    pub fn enqueue_report_ends(&mut self, ends: impl Iterator<Item = (KeyPrefix, u64)>) {
        self.unsaved_report_ends.extend(ends);
    }

    /// Returns whether reports wait for the file.
    pub fn has_unsaved_reports(&self) -> bool {
        !self.unsaved_reports.is_empty()
    }

    /// Returns, once, whether the file has lost reports, as by the restore of a backup.
    pub fn take_report_loss(&mut self) -> bool {
        std::mem::take(&mut self.has_lost_reports)
    }

    fn write_pending_cycle(&self, record: &CycleRecord) -> Result<(), LedgerError> {
        if let Err(error) = fs::create_dir(&self.pending_directory)
            && error.kind() != ErrorKind::AlreadyExists
        {
            return Err(error.into());
        }
        let file = tempfile::NamedTempFile::new_in(&self.pending_directory)?.into_temp_path();
        let mut pending = Ledger::open_for_writing(&file)?;
        self.log_id.iter().try_for_each(|log_id| pending.bind_log(log_id))?;
        pending.insert_cycle(record)?;
        drop(pending);
        file.persist(self.get_pending_path(record.row.cycle)).map_err(|error| error.error)?;
        for directory in [self.pending_directory.clone(), self.pending_directory.join("..")] {
            File::open(directory)?.sync_all()?;
        }
        Ok(())
    }

    /// Moves a pending cycle into `ledger`. A file that is damaged or of another mesh is renamed and kept. One that
    /// cannot be read now stays for a later attempt, and its cycle is also fetched again.
    fn move_pending_cycle(
        &mut self,
        ledger: &mut Ledger,
        cycle: u64,
    ) -> Result<Option<RecorderEvent>, LedgerError> {
        let (path, was_readable) =
            (self.get_pending_path(cycle), self.unreadable_cycles.remove(&cycle).is_none());
        let read_file = |mut pending: Ledger| Ok((pending.read_log_id()?, pending.read_record(cycle)?));
        let mut insert_cycle = |log_id: Option<String>, record: &CycleRecord| {
            ledger.insert_manifest(&record.manifest)?;
            log_id.iter().try_for_each(|log_id| ledger.bind_log(log_id))?;
            ledger.insert_cycle(record)
        };
        let error = match Ledger::open(&path, false, LOCK_TIMEOUT).and_then(read_file) {
            Ok((log_id, record)) => match insert_cycle(log_id, &record) {
                Ok(()) => {
                    // Another recorder may have removed the file, and the directory may hold further ones.
                    let _ = (fs::remove_file(&path), fs::remove_dir(&self.pending_directory));
                    return Ok(Some(RecorderEvent::Recorded(record.row)));
                }
                Err(error) if is_foreign(&error) => error,
                Err(error) => return Err(error),
            },
            Err(error) if error.is_transient() => {
                self.unreadable_cycles.insert(cycle, RETRY_CALL_COUNT);
                let cause = format!("{} will be read again: {error}", path.display());
                return Ok(was_readable.then_some(RecorderEvent::Delayed { cycle, cause }));
            }
            Err(error) => error,
        };
        let rejected_path = path.with_added_extension("rejected");
        fs::rename(&path, &rejected_path)?;
        let cause = format!("{} was refused: {error}", rejected_path.display());
        Ok(Some(RecorderEvent::Delayed { cycle, cause }))
    }

    fn update_file(
        &mut self,
        manifest: Option<&LedgerManifest>,
        [oldest_cycle, first_cycle]: [u64; 2],
        events: &mut VecDeque<RecorderEvent>,
    ) -> Result<(), LedgerError> {
        let (has_file, mut ledger) = (self.path.exists(), Ledger::open(&self.path, true, LOCK_TIMEOUT)?);
        if let Some(manifest) = manifest
            && ledger.find_manifest_key(manifest)?.is_none()
        {
            ledger.insert_manifest(manifest)?;
            let version = manifest.get_version();
            events.extend(
                (ledger.list_manifests(version)?.len() > 1)
                    .then_some(RecorderEvent::VersionReissued { version }),
            );
        }
        self.log_id.iter().try_for_each(|log_id| ledger.bind_log(log_id))?;
        let previous_rounds = std::mem::replace(&mut self.rounds, ledger.list_rounds(oldest_cycle)?);
        if !has_file
            || previous_rounds.range(first_cycle..).any(|(cycle, _)| !self.rounds.contains_key(cycle))
        {
            events.push_back(RecorderEvent::FileReplaced);
            self.has_lost_reports = true;
        }
        self.unreadable_cycles.values_mut().for_each(|countdown| *countdown = countdown.saturating_sub(1));
        let is_due = |cycle: &u64| self.unreadable_cycles.get(cycle).is_none_or(|countdown| *countdown == 0);
        let due_cycle = self.list_pending_cycles().filter(is_due).min();
        let event = match (&self.unsaved_cycle, due_cycle) {
            (Some(record), _) => {
                ledger.insert_cycle(record)?;
                self.unsaved_cycle.take().map(|record| RecorderEvent::Recorded(record.row))
            }
            (None, Some(cycle)) => self.move_pending_cycle(&mut ledger, cycle)?,
            (None, None) => None,
        };
        if let Some(RecorderEvent::Recorded(row)) = &event {
            self.rounds.insert(row.cycle, Some(row.round));
        }
        events.extend(event);
        self.has_lost_reports |= ledger.find_last_report_number()? < self.last_report_number;
        self.unsaved_manifests.values().try_for_each(|manifest| ledger.insert_manifest(manifest))?;
        self.unsaved_manifests.clear();
        ledger.insert_reports(&self.unsaved_reports)?;
        self.unsaved_reports.clear();
        ledger.write_report_ends(&Vec::from_iter(std::mem::take(&mut self.unsaved_report_ends)))?;
        self.unsaved_progress
            .iter()
            .filter(|_| !self.has_lost_reports)
            .try_for_each(|progress| ledger.write_progress(progress))?;
        self.unsaved_progress = None;
        self.last_report_number = ledger.find_last_report_number()?;
        Ok(())
    }

    /// Stores `manifest`, the waiting reports and one waiting cycle, and reads which cycles the file holds. `first_cycles`
    /// are the oldest that the sites may hold, and the oldest recent one. It fails only if the file belongs to another mesh or log.
    pub fn synchronize_file(
        &mut self,
        manifest: Option<&LedgerManifest>,
        first_cycles: [u64; 2],
        events: &mut VecDeque<RecorderEvent>,
    ) -> Result<(), LedgerError> {
        if manifest.is_none() && self.list_pending_cycles().next().is_none() {
            return Ok(());
        }
        if self.retry_countdown > 0 {
            self.retry_countdown -= 1;
            return Ok(());
        }
        let mut cause = match self.update_file(manifest, first_cycles, events) {
            Ok(()) => {
                self.failure = None;
                return Ok(());
            }
            Err(error) if is_foreign(&error) => return Err(error),
            Err(error) => error.to_string(),
        };
        self.retry_countdown = RETRY_CALL_COUNT;
        // An error of the pending directory names a random file, so its text is not compared.
        let (directory, ledger_cause) = (self.pending_directory.display(), cause.clone());
        match self.unsaved_cycle.as_ref().map_or(Ok(()), |record| self.write_pending_cycle(record)) {
            Ok(()) => {
                cause += &format!("; new cycles wait in {directory}");
                self.unsaved_cycle = None;
            }
            Err(error) => {
                cause += &format!("; {directory} cannot be written either, so recording pauses: {error}")
            }
        }
        let failure = (ledger_cause, self.unsaved_cycle.is_some());
        if self.failure.replace(failure.clone()) != Some(failure) {
            events.push_back(RecorderEvent::FileUnavailable { cause });
        }
        Ok(())
    }
}
