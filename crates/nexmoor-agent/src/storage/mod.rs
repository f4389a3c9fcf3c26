//! The data directory: an exclusive lock and two slot files that each write overwrites, one after the other.
//!
//! A slot is overwritten only while the other holds a durable state, so a torn or failed write cannot lose it. A write
//! ends after both, so neither can the loss of a slot.
//! journal/decisions/storage.md compares the alternatives.

mod slot;
#[cfg(test)]
mod tests;
mod writer;

use std::fs::{DirBuilder, File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use self::slot::{COPY_COUNT, FORMAT_VERSION, MAX_FILE_BYTES, MAX_STATE_BYTES, Record};
pub(crate) use self::writer::{WriteResult, Writer};
use crate::FileError;
use crate::device_directory::get_parent_directory;

const SLOT_NAMES: [&str; 2] = ["state.0", "state.1"];

/// What the data directory held at the start.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Recovery {
    /// The newest intact state.
    pub state: Option<Vec<u8>>,
    /// What failed its checksum.
    pub damage: Option<String>,
    /// Whether any write has completed, even if its state is now unreadable.
    pub has_completed_write: bool,
}

pub(crate) struct Store {
    /// Holds the lock. Slots are opened relative to it, so a write fails if the directory was removed.
    directory: File,
    sequence: u64,
    /// The slot that the next write overwrites first. The other holds the last durable state.
    next_slot: usize,
    /// Whether `next_slot` may hold the state of a failed write.
    may_hold_refused_state: bool,
    is_directory_synced: bool,
}

impl Store {
    /// Locks the directory at `path`, creating it if needed, and reads it. A read-only directory opens too.
    pub fn open(path: &Path) -> Result<(Self, Recovery), FileError> {
        let directory = create_directory(path).and_then(|()| File::open(path));
        let directory = directory.map_err(|error| FileError::new(path, error))?;
        directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => FileError::new(path, "another agent is using this data directory"),
            TryLockError::Error(error) => FileError::new(path, format!("flock failed: {error}")),
        })?;
        Self::read_directory(directory, path)
    }

    /// Returns the newest intact state at `path`, while another agent may hold the lock and write.
    pub fn read_state(path: &Path) -> Result<Option<Vec<u8>>, FileError> {
        let directory = File::open(path).map_err(|error| FileError::new(path, error))?;
        Ok(Self::read_directory(directory, path)?.1.state)
    }

    fn read_directory(directory: File, path: &Path) -> Result<(Self, Recovery), FileError> {
        let mut store = Self {
            directory,
            sequence: 0,
            next_slot: 0,
            may_hold_refused_state: false,
            is_directory_synced: false,
        };
        let read_slot =
            |slot| store.read_slot(slot).map_err(|error| FileError::new(&path.join(SLOT_NAMES[slot]), error));
        let contents = [read_slot(0)?, read_slot(1)?];
        if contents.iter().all(Option::is_none) {
            return Ok((store, Recovery::default()));
        }
        let records = contents
            .each_ref()
            .map(|content| Record::decode_file(content.as_deref().unwrap_or_default()).collect::<Vec<_>>());
        let mut state = None;
        for (slot, record) in (0..2).flat_map(|slot| records[slot].iter().map(move |record| (slot, record))) {
            if record.format_version != FORMAT_VERSION {
                let message =
                    format!("format version is {}; expected {FORMAT_VERSION}", record.format_version);
                return Err(FileError::new(&path.join(SLOT_NAMES[slot]), message));
            }
            if record.sequence > store.sequence {
                (store.sequence, store.next_slot, state) = (record.sequence, 1 - slot, Some(record.state));
            }
        }
        let damage = describe_damage(records.each_ref().map(Vec::len));
        // The second slot is created only once the first is durable.
        let has_completed_write = state.is_some() || contents[1].is_some();
        Ok((store, Recovery { state: state.map(<[u8]>::to_vec), damage, has_completed_write }))
    }

    /// Returns a slot's content, or `None` if it does not exist. Bytes after a device error are left out.
    fn read_slot(&self, slot: usize) -> io::Result<Option<Vec<u8>>> {
        let file = match self.open_slot(slot, OFlags::RDONLY) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) if is_media_error(&error) => return Ok(Some(Vec::new())),
            result => result?,
        };
        // A killed agent may have left this slot only in the page cache. It must be durable before the other
        // slot is overwritten. A read-only file system may refuse the call, and has nothing to flush.
        let _ = file.sync_data();
        let mut content = Vec::new();
        match file.take(MAX_FILE_BYTES as u64).read_to_end(&mut content) {
            Err(error) if !is_media_error(&error) => Err(error),
            _ => Ok(Some(content)),
        }
    }

    /// Durably replaces the state. After an error, the previous state stays and the call may be repeated.
    pub fn write_state(&mut self, state: &[u8]) -> io::Result<()> {
        if state.len() > MAX_STATE_BYTES {
            let message = format!("the state has {} bytes; the limit is {MAX_STATE_BYTES}", state.len());
            return Err(io::Error::other(message));
        }
        self.sequence = self.sequence.saturating_add(1);
        self.write_slot(self.next_slot, state)?;
        self.next_slot = 1 - self.next_slot;
        // The state is already durable, so a failure of its second copy does not fail the write.
        let _ = self.write_slot(self.next_slot, state);
        self.may_hold_refused_state = false;
        Ok(())
    }

    fn write_slot(&mut self, slot: usize, state: &[u8]) -> io::Result<()> {
        let file = self.open_slot(slot, OFlags::WRONLY | OFlags::CREATE)?;
        let current_bytes = file.metadata()?.len();
        if current_bytes > MAX_FILE_BYTES as u64 {
            file.set_len(MAX_FILE_BYTES as u64)?;
        }
        let current_bytes = current_bytes.min(MAX_FILE_BYTES as u64) as usize;
        self.is_directory_synced &= current_bytes > 0;
        let record = Record { format_version: FORMAT_VERSION, sequence: self.sequence, state };
        let content = record.encode_file(current_bytes);
        // Linux marks pages clean when fsync fails, so a retry is valid only because it rewrites every byte.
        let write_result = file.write_all_at(&content, 0);
        let is_written = write_result.is_ok();
        let result = write_result
            .and_then(|()| file.sync_data())
            .and_then(|()| if self.is_directory_synced { Ok(()) } else { self.directory.sync_all() });
        if result.is_ok() {
            self.is_directory_synced = true;
        } else if is_written || self.may_hold_refused_state || self.holds_latest_record(slot) {
            // Otherwise a restart could read the refused state from the page cache or the disk. On a full disk, the
            // zeros end where the write did.
            let _ = file.write_all_at(&vec![0; content.len()], 0);
            self.may_hold_refused_state = file.sync_data().is_err() || self.holds_latest_record(slot);
        }
        result
    }

    /// Returns whether `slot` may hold an intact record of the latest write, or of an earlier one that was refused.
    fn holds_latest_record(&self, slot: usize) -> bool {
        let is_latest = |record: Record<'_>| self.may_hold_refused_state || record.sequence == self.sequence;
        self.read_slot(slot)
            .map_or(true, |content| Record::decode_file(&content.unwrap_or_default()).any(is_latest))
    }

    fn open_slot(&self, slot: usize, flags: OFlags) -> io::Result<File> {
        let mode = Mode::RUSR | Mode::WUSR;
        Ok(rustix::fs::openat(&self.directory, SLOT_NAMES[slot], flags | OFlags::CLOEXEC, mode)?.into())
    }
}

/// Returns whether `error` reports a bad block, or metadata that has failed the file system's checks.
fn is_media_error(error: &io::Error) -> bool {
    #[cfg(target_os = "linux")]
    let codes = [Errno::IO, Errno::BADMSG, Errno::UCLEAN];
    #[cfg(not(target_os = "linux"))]
    let codes = [Errno::IO, Errno::BADMSG];
    Errno::from_io_error(error).is_some_and(|code| codes.contains(&code))
}

/// Creates `path` and its missing ancestors, and makes each new directory entry durable.
fn create_directory(path: &Path) -> io::Result<()> {
    let parent = get_parent_directory(path);
    if path.is_dir() {
        // Whoever created the directory may not have synced its entry. The parent need not be readable.
        let _ = File::open(parent).and_then(|parent| parent.sync_all());
        return Ok(());
    }
    if !parent.exists() {
        create_directory(parent)?;
    }
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    File::open(parent)?.sync_all()
}

/// Describes the slots, given the number of intact records in each.
fn describe_damage(record_counts: [usize; 2]) -> Option<String> {
    let slot = (0..2).min_by_key(|slot| record_counts[*slot])?;
    let name = SLOT_NAMES[slot];
    Some(match (record_counts[slot], record_counts[1 - slot]) {
        (COPY_COUNT, _) => return None,
        (0, 0) => "no slot is intact, so the input is recovered from the mesh".into(),
        (0, _) => format!(
            "{name} is missing or unreadable, as after an interrupted write, so the other slot is used"
        ),
        _ => format!("one of the two records in {name} is unreadable, and the other is intact"),
    })
}
