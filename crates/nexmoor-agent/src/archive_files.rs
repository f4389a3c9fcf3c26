//! The archive's files in the data directory, which other threads read and write, so that no round waits for them.
//!
//! `archive.log`, `reports.log` and `history.log` are appended to. Each replaces its `.old` once it alone holds all that
//! the agent keeps, which bounds both. `archive.manifest.N` holds a manifest that the agent keeps, or one of the latest [`MAX_MANIFEST_COUNT`].
//! `archive.rounds/CYCLE` holds a round that has left the agent's memory.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::task::{Context, Poll};
use std::thread;
use std::time::{Duration, Instant};

use nexmoor_core::Agent;
use nexmoor_core::archive::{
    ArchiveWrite, LogKind, MAX_ARCHIVE_BYTES, MAX_MANIFEST_COUNT, RETENTION_TIME, StoredArchive,
};
use nexmoor_core::crypto::PublicKey;
use nexmoor_core::manifest::{MAX_MANIFEST_BYTES, SignedManifest};
use tokio::sync::mpsc;
use tracing::{info, warn};

use crate::types::Problem;

const MANIFEST_PREFIX: &str = "archive.manifest.";
const ROUND_DIRECTORY: &str = "archive.rounds";
/// The free space that a write must leave, so that the state's slots can still grow to their limit.
const RESERVED_BYTES: u64 = 7 << 20;

/// Fails if a write of `byte_count` bytes in `directory` would leave less than [`RESERVED_BYTES`].
pub(crate) fn check_free_space(directory: &Path, byte_count: u64) -> io::Result<()> {
    let statistics = rustix::fs::statvfs(directory)?;
    let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    // A file system without a fixed size reports no blocks.
    if statistics.f_blocks > 0 && free_bytes < RESERVED_BYTES + byte_count {
        let message = format!(
            "{byte_count} more bytes do not fit: {free_bytes} bytes are free, and {RESERVED_BYTES} are reserved for the state"
        );
        return Err(io::Error::new(io::ErrorKind::StorageFull, message));
    }
    Ok(())
}
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// What the thread has finished.
enum FileResult {
    Restored(StoredArchive),
    Written,
    /// The cycle and the content of an old round.
    Read(u64, Vec<u8>),
}

#[derive(Clone)]
struct ArchiveFiles {
    directory: PathBuf,
    recovery_key: PublicKey,
    /// The start of the agent, or the latest replacement of the old log of the rounds.
    rotation_time: Instant,
    /// The agent keeps no manifest below this version.
    min_version: Arc<AtomicU32>,
    /// Whether the latest write has failed.
    has_failed: Arc<AtomicBool>,
}

/// Returns the names of the old and the current file of a log.
fn get_log_names(kind: LogKind) -> [&'static str; 2] {
    match kind {
        LogKind::Rounds => ["archive.old", "archive.log"],
        LogKind::Reports => ["reports.old", "reports.log"],
        LogKind::History => ["history.old", "history.log"],
    }
}

/// Returns the size at which a file replaces the old one. That of the rounds holds provisional parts beside the final ones.
fn get_max_log_bytes(kind: LogKind) -> usize {
    kind.get_needed_bytes() * if kind == LogKind::Rounds { 2 } else { 1 }
}

fn format_manifest_name(index: usize) -> String {
    format!("{MANIFEST_PREFIX}{index}")
}

fn format_round_name(cycle: u64) -> String {
    format!("{ROUND_DIRECTORY}/{cycle}")
}

/// Returns the manifest with `version` from the archive in `directory`.
pub(crate) fn read_archived_manifest(
    directory: PathBuf,
    recovery_key: PublicKey,
    version: u32,
) -> Option<SignedManifest> {
    let files = ArchiveFiles::new(directory, recovery_key);
    let mut manifests =
        files.list_manifest_indexes().ok()?.into_iter().filter_map(|index| files.read_manifest(index));
    manifests.find(|manifest| manifest.get_header().version == version)
}

impl ArchiveFiles {
    fn new(directory: PathBuf, recovery_key: PublicKey) -> Self {
        Self {
            directory,
            recovery_key,
            rotation_time: Instant::now(),
            min_version: Arc::default(),
            has_failed: Arc::default(),
        }
    }

    /// Returns the first `max_bytes` of the file `name`, as far as they can be read.
    fn read_file(&self, name: &str, max_bytes: usize) -> Vec<u8> {
        let (path, mut content) = (self.directory.join(name), Vec::new());
        let result = File::open(&path).and_then(|file| file.take(max_bytes as u64).read_to_end(&mut content));
        if let Some(cause) = result.err().filter(|error| error.kind() != io::ErrorKind::NotFound) {
            warn!(path = %path.display(), %cause, "an archive file cannot be read, so a recorder may miss its cycles");
        }
        content
    }

    fn read_manifest(&self, index: usize) -> Option<SignedManifest> {
        let bytes = self.read_file(&format_manifest_name(index), MAX_MANIFEST_BYTES);
        SignedManifest::decode(bytes, &self.recovery_key).ok()
    }

    fn list_manifest_indexes(&self) -> io::Result<Vec<usize>> {
        let parse_index =
            |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix(MANIFEST_PREFIX)?.parse().ok();
        self.directory.read_dir()?.filter_map(|entry| entry.map(parse_index).transpose()).collect()
    }

    fn list_old_rounds(&self) -> Vec<(u64, usize)> {
        let read_entry = |entry: fs::DirEntry| {
            Some((entry.file_name().to_str()?.parse().ok()?, entry.metadata().ok()?.len() as usize))
        };
        self.directory
            .join(ROUND_DIRECTORY)
            .read_dir()
            .into_iter()
            .flatten()
            .flatten()
            .filter_map(read_entry)
            .collect()
    }

    fn read_old_round(&self, cycle: u64) -> Vec<u8> {
        self.read_file(&format_round_name(cycle), MAX_ARCHIVE_BYTES)
    }

    fn read_archive(&self) -> StoredArchive {
        let read_manifest = |index| self.read_manifest(index);
        StoredArchive {
            logs: LogKind::ALL.map(|kind| {
                get_log_names(kind).map(|name| self.read_file(name, 2 * get_max_log_bytes(kind))).concat()
            }),
            manifests: self
                .list_manifest_indexes()
                .into_iter()
                .flatten()
                .flat_map(read_manifest)
                .map(Arc::new)
                .collect(),
            old_rounds: self.list_old_rounds(),
        }
    }

    /// Durably writes `bytes` to the file `name`, which is opened with `options`.
    fn write_file(&self, name: &str, options: &mut OpenOptions, bytes: &[u8]) -> io::Result<()> {
        check_free_space(&self.directory, bytes.len() as u64)?;
        let path = self.directory.join(name);
        let mut file = options.create(true).mode(0o600).open(&path)?;
        let previous_bytes = file.metadata()?.len();
        file.write_all(bytes)
            .and_then(|()| file.sync_data())
            .inspect_err(|_| drop(file.set_len(previous_bytes)))?;
        if previous_bytes == 0 { File::open(path.with_file_name("."))?.sync_all() } else { Ok(()) }
    }

    fn perform_write(&mut self, write: &ArchiveWrite) -> io::Result<()> {
        match write {
            ArchiveWrite::Log(kind, bytes) => {
                let ([old_name, name], has_rounds) = (get_log_names(*kind), *kind == LogKind::Rounds);
                let path = self.directory.join(name);
                let is_complete = |log: fs::Metadata| {
                    log.len() >= get_max_log_bytes(*kind) as u64
                        || (has_rounds && self.rotation_time.elapsed() >= RETENTION_TIME)
                };
                if fs::metadata(&path).is_ok_and(is_complete) {
                    fs::rename(path, self.directory.join(old_name))?;
                    if has_rounds {
                        self.rotation_time = Instant::now();
                    }
                }
                self.write_file(name, OpenOptions::new().append(true), bytes)
            }
            ArchiveWrite::Manifest(manifest) => {
                let mut indexes = self.list_manifest_indexes()?;
                let mut names = indexes.iter().copied().map(format_manifest_name);
                if names.any(|name| self.read_file(&name, MAX_MANIFEST_BYTES) == manifest.get_bytes()) {
                    return Ok(());
                }
                // An invalid file is removed first, and then the one with the lowest version.
                let read_version =
                    |index: &usize| self.read_manifest(*index).map(|held| held.get_header().version);
                indexes.sort_by_cached_key(read_version);
                let min_version = Some(self.min_version.load(Ordering::Relaxed));
                while indexes.len() >= MAX_MANIFEST_COUNT && read_version(&indexes[0]) < min_version {
                    fs::remove_file(self.directory.join(format_manifest_name(indexes.remove(0))))?;
                }
                let free_index = (0..indexes.len()).find(|index| !indexes.contains(index));
                let name = format_manifest_name(free_index.unwrap_or(indexes.len()));
                self.write_file(&name, OpenOptions::new().write(true).truncate(true), manifest.get_bytes())
            }
            ArchiveWrite::OldRound { cycle, bytes, removed_cycles } => {
                // A file that remains is listed again after the next start.
                for removed_cycle in removed_cycles {
                    let _ = fs::remove_file(self.directory.join(format_round_name(*removed_cycle)));
                }
                fs::create_dir_all(self.directory.join(ROUND_DIRECTORY))?;
                self.write_file(
                    &format_round_name(*cycle),
                    OpenOptions::new().write(true).truncate(true),
                    bytes,
                )
            }
        }
    }

    /// Reports the stored archive, and then performs `writes`. A failed append to the log is repeated until it succeeds, and
    /// a failed write of a manifest after each later write.
    fn run_thread(
        mut self,
        mut writes: mpsc::UnboundedReceiver<ArchiveWrite>,
        results: &mpsc::UnboundedSender<FileResult>,
    ) {
        let _ = results.send(FileResult::Restored(self.read_archive()));
        let mut unsaved_manifest = None;
        while let Some(write) = writes.blocking_recv() {
            let mut result = Ok(());
            if matches!(write, ArchiveWrite::Manifest(_)) {
                unsaved_manifest = Some(write);
            } else if matches!(write, ArchiveWrite::OldRound { .. }) {
                result = self.perform_write(&write);
            } else {
                while let Err(error) = self.perform_write(&write) {
                    report_result(&self.has_failed, Err(error));
                    if writes.is_closed() {
                        return;
                    }
                    thread::park_timeout(RETRY_INTERVAL);
                }
            }
            if let Some(write) = unsaved_manifest.take() {
                result = self.perform_write(&write);
                unsaved_manifest = result.is_err().then_some(write);
            }
            report_result(&self.has_failed, result);
            let _ = results.send(FileResult::Written);
        }
    }
}

/// Logs the first of consecutive failures, and the success that follows them.
fn report_result(has_failed: &AtomicBool, result: io::Result<()>) {
    match (has_failed.swap(result.is_err(), Ordering::Relaxed), result) {
        (false, Err(cause)) => {
            warn!(%cause, "the archive cannot be written, so a restart may lose cycles and delivery reports that no recorder has fetched")
        }
        (true, Ok(())) => info!("the archive is writable again"),
        _ => {}
    }
}

/// At most one write and one read are outstanding, which bounds both channels. Later changes wait in the agent's own archive.
pub(crate) struct ArchiveWriter {
    writes: mpsc::UnboundedSender<ArchiveWrite>,
    results: mpsc::UnboundedReceiver<FileResult>,
    result_sender: mpsc::UnboundedSender<FileResult>,
    is_busy: bool,
    /// Whether the outstanding write is that of an old round, which a read must follow.
    is_writing_round: bool,
    is_reading: bool,
    files: ArchiveFiles,
    thread: thread::Thread,
}

impl ArchiveWriter {
    /// Starts reading the archive in `directory`, whose manifests `recovery_key` must attest.
    pub fn spawn(directory: PathBuf, recovery_key: PublicKey) -> io::Result<Self> {
        let ((writes, write_receiver), (result_sender, results)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let files = ArchiveFiles::new(directory, recovery_key);
        let (thread_files, thread_sender) = (files.clone(), result_sender.clone());
        let run_thread = move || thread_files.run_thread(write_receiver, &thread_sender);
        let thread = thread::Builder::new().name("archive".into()).spawn(run_thread)?.thread().clone();
        Ok(Self {
            writes,
            results,
            result_sender,
            is_busy: true,
            is_writing_round: false,
            is_reading: false,
            files,
            thread,
        })
    }

    /// Returns the problem for the agent's status while writes fail.
    pub fn find_problem(&self) -> Option<Problem> {
        self.files.has_failed.load(Ordering::Relaxed).then(|| Problem {
            code: "archive_unwritable".into(),
            neighbor: None,
            explanation: "The archive files cannot be written, so a restart may lose cycles and delivery reports that no \
                          recorder has fetched."
                .into(),
            remedy: "Free disk space, or make the data directory writable. The agent's log has the cause.".into(),
        })
    }

    /// Passes what has been read to `agent`, and notes the end of a write. Returns whether the stored archive has been restored.
    pub fn poll_results(
        &mut self,
        context: &mut Context<'_>,
        agent: &mut Agent,
        now: nexmoor_core::Instant,
    ) -> bool {
        let mut is_restored = false;
        while let Poll::Ready(Some(result)) = self.results.poll_recv(context) {
            match result {
                FileResult::Restored(stored) => {
                    agent.restore_archive(now, stored);
                    (self.is_busy, is_restored) = (false, true);
                }
                FileResult::Written => (self.is_busy, self.is_writing_round) = (false, false),
                FileResult::Read(cycle, bytes) => {
                    agent.handle_old_round(now, cycle, bytes);
                    self.is_reading = false;
                }
            }
        }
        is_restored
    }

    /// Starts the next write and the next read of `agent`, unless one is outstanding.
    pub fn start_write(&mut self, agent: &mut Agent) {
        if !self.is_busy
            && let Some(write) = agent.poll_archive_write()
        {
            self.is_busy = true;
            let oldest = agent.list_former_manifests().next().unwrap_or(agent.get_signed_manifest());
            self.is_writing_round = matches!(write, ArchiveWrite::OldRound { .. });
            self.files.min_version.store(oldest.get_header().version, Ordering::Relaxed);
            let _ = self.writes.send(write);
        }
        if let Some(cycle) = agent.poll_archive_read().filter(|_| !self.is_reading && !self.is_writing_round)
        {
            let (files, sender) = (self.files.clone(), self.result_sender.clone());
            let read_round = move || drop(sender.send(FileResult::Read(cycle, files.read_old_round(cycle))));
            self.is_reading = thread::Builder::new().name("archive read".into()).spawn(read_round).is_ok();
        }
    }

    /// Waits for the outstanding write and for the remaining ones of `agent`. Each is attempted once more at most.
    pub async fn stop_thread(self, agent: &mut Agent) {
        let Self { writes, mut results, result_sender, thread, .. } = self;
        std::iter::from_fn(|| agent.poll_archive_write()).for_each(|write| drop(writes.send(write)));
        drop((writes, result_sender));
        thread.unpark();
        while results.recv().await.is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_rounds_are_listed_read_and_removed() {
        let directory = tempfile::tempdir().unwrap();
        let ((writes, write_receiver), (result_sender, _results)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        for (cycle, removed_cycles) in [(5, vec![]), (6, vec![]), (7, vec![5])] {
            writes
                .send(ArchiveWrite::OldRound { cycle, bytes: vec![cycle as u8; 3], removed_cycles })
                .unwrap();
        }
        drop(writes);
        ArchiveFiles::new(directory.path().into(), [0; 32]).run_thread(write_receiver, &result_sender);
        let files = ArchiveFiles::new(directory.path().into(), [0; 32]);
        assert_eq!([5, 6].map(|cycle| files.read_old_round(cycle)), [vec![], vec![6; 3]]);
        let mut listed = files.read_archive().old_rounds;
        listed.sort();
        assert_eq!(listed, [(6, 3), (7, 3)]);
    }

    #[test]
    fn the_logs_stay_bounded_and_keep_the_latest_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let mut files = ArchiveFiles::new(directory.path().into(), [0; 32]);
        for index in 0..10 {
            for kind in LogKind::ALL {
                files
                    .perform_write(&ArchiveWrite::Log(kind, vec![index; get_max_log_bytes(kind) / 2]))
                    .unwrap();
            }
        }
        for (kind, log) in LogKind::ALL.into_iter().zip(files.read_archive().logs) {
            assert_eq!(
                Vec::from_iter(log.chunks(get_max_log_bytes(kind) / 2).map(|chunk| chunk[0])),
                [6, 7, 8, 9]
            );
        }
    }
}
