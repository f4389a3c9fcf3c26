//! The data directory: an exclusive lock and two slot files to which each write goes, one after the other.
//!
//! A slot is written only while the other holds a durable state, so a torn or failed write cannot lose it. A write
//! succeeds only after both, so neither can the loss of a slot. Each slot holds two copies, so a bad block in addition to one of
//! these faults loses nothing, and neither do any three bad blocks.
//! journal/decisions/storage.md compares the alternatives.

mod log;
mod slot;
#[cfg(test)]
mod tests;
mod writer;

use std::fs::{DirBuilder, File, Metadata, TryLockError};
use std::io;
use std::mem::take;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use self::log::{SlotContent, Version, encode_entry, encode_fillers, select_slot};
use self::slot::{FORMAT_VERSION, MAX_FILE_BYTES, MAX_STATE_BYTES, PAGE_BYTES, PAIR_BYTES};
pub(crate) use self::writer::{WriteResult, Writer};
use crate::FileError;
use crate::device_directory::get_parent_directory;

const SLOT_NAMES: [&str; 2] = ["state.0", "state.1"];
/// A slot has room for this many snapshots, so that few writes are one.
const SNAPSHOTS_PER_SLOT: usize = 8;
/// The bytes that a disk writes atomically. They hold a filler's whole record.
const SECTOR_BYTES: usize = 512;
/// The attempts of [`Store::read_state`].
const MAX_READ_COUNT: usize = 8;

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

/// The inode, the length and the time of the last change, by which a write notices that another program has changed a file.
type FileState = (u64, u64, i64, i64);

fn get_file_state(metadata: &Metadata) -> FileState {
    (metadata.ino(), metadata.len(), metadata.mtime(), metadata.mtime_nsec())
}

/// A slot whose last entry is [`Store::durable`].
#[derive(Clone, Copy)]
struct SlotEnd {
    offset: usize,
    file_state: FileState,
}

pub(crate) struct Store {
    /// Holds the lock. Slots are opened relative to it, so a write fails if the directory was removed.
    directory: File,
    sequence: u64,
    /// The latest write that has reached a slot.
    durable: Version,
    /// `None` for a slot that the next write replaces whole, as after the start or a failure.
    ends: [Option<SlotEnd>; 2],
    /// The slot to which the next write goes first. The other holds the last durable state.
    next_slot: usize,
    /// The offset of the page after that state, if the other slot lacks it since the start.
    missing_end_offset: Option<usize>,
    /// The [`SlotContent::repairs`] of the other slot, until the first write.
    repairs: Vec<(usize, Vec<u8>)>,
    /// Whether `next_slot` may hold the state of a failed write.
    may_hold_refused_state: bool,
    /// Whether the latest write has failed at its second slot.
    lacks_second_copy: bool,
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
        // Writes between the reads of the two slots can make one look outdated and the other torn.
        for _ in 0..MAX_READ_COUNT {
            let directory = File::open(path).map_err(|error| FileError::new(path, error))?;
            if let state @ Some(_) = Self::read_directory(directory, path)?.1.state {
                return Ok(state);
            }
        }
        Ok(None)
    }

    fn read_directory(directory: File, path: &Path) -> Result<(Self, Recovery), FileError> {
        let mut store = Self {
            directory,
            sequence: 0,
            durable: Version::default(),
            ends: [None; 2],
            next_slot: 0,
            missing_end_offset: None,
            repairs: Vec::new(),
            may_hold_refused_state: false,
            lacks_second_copy: false,
            is_directory_synced: false,
        };
        let read_slot =
            |slot| store.read_slot(slot).map_err(|error| FileError::new(&path.join(SLOT_NAMES[slot]), error));
        let contents = [read_slot(0)?, read_slot(1)?];
        if contents.iter().all(Option::is_none) {
            return Ok((store, Recovery::default()));
        }
        let decode_slot = |slot: usize| {
            SlotContent::decode_file(contents[slot].as_deref().unwrap_or_default()).map_err(|version| {
                let message = format!("format version is {version}; expected 1 to {FORMAT_VERSION}");
                FileError::new(&path.join(SLOT_NAMES[slot]), message)
            })
        };
        let mut slots = [decode_slot(0)?, decode_slot(1)?];
        let selected = select_slot(&slots);
        let damage = describe_damage(&slots, selected);
        store.sequence = slots[0].max_sequence.max(slots[1].max_sequence);
        if let Some(slot) = selected {
            (store.next_slot, store.durable) = (1 - slot, slots[slot].latest.take().unwrap_or_default());
            store.missing_end_offset = (!slots[slot].has_intact_end).then_some(slots[slot].end_offset);
            store.repairs = take(&mut slots[slot].repairs);
        } else {
            // The damage may hide the next write, so no torn write may revive a state before it.
            store.sequence = store.sequence.saturating_add(1);
            store.durable.sequence = store.sequence;
        }
        // The second slot is created only once the first is durable.
        let has_completed_write = selected.is_some() || contents[1].is_some();
        let state = selected.map(|_| store.durable.state.clone());
        Ok((store, Recovery { state, damage, has_completed_write }))
    }

    /// Returns a slot's content, or `None` if it does not exist. A page with a device error reads as zeros.
    fn read_slot(&self, slot: usize) -> io::Result<Option<Vec<u8>>> {
        let file = match self.open_slot(slot, OFlags::RDONLY) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) if is_media_error(&error) => return Ok(Some(Vec::new())),
            result => result?,
        };
        // A killed agent may have left this slot only in the page cache. It must be durable before the other
        // slot is overwritten. A read-only file system may refuse the call, and has nothing to flush.
        let _ = file.sync_data();
        let file_bytes = file.metadata()?.len().min(MAX_FILE_BYTES as u64) as usize;
        read_pages(file_bytes, |page, offset| file.read_exact_at(page, offset)).map(Some)
    }

    /// Durably replaces the state. After an error the call may be repeated, and the previous state stays unless
    /// [`Self::may_restore_refused_state`] holds.
    pub fn write_state(&mut self, state: &[u8]) -> io::Result<()> {
        self.lacks_second_copy = false;
        if state.len() > MAX_STATE_BYTES {
            let message = format!("the state has {} bytes; the limit is {MAX_STATE_BYTES}", state.len());
            return Err(io::Error::other(message));
        }
        // Otherwise the proof of the durable state, or its second copy, is only in the slot that this write may tear.
        if let Some(offset) = self.missing_end_offset.take() {
            let _ = self.confirm_durable_state(offset);
        }
        let repairs = take(&mut self.repairs);
        if !repairs.is_empty() {
            let _ = self.patch_durable_slot(&repairs);
        }
        self.sequence = self.sequence.saturating_add(1);
        let entry = encode_entry(state, &self.durable.state, self.sequence, self.durable.sequence);
        self.write_slot(self.next_slot, state, &entry)?;
        self.next_slot = 1 - self.next_slot;
        let result = self.write_slot(self.next_slot, state, &entry);
        // A failure may have torn the second slot, so the first one keeps the state.
        self.durable = Version { sequence: self.sequence, state: state.into() };
        (self.may_hold_refused_state, self.lacks_second_copy) = (false, result.is_err());
        result
    }

    /// Returns whether a restart may read the state of the latest write, which has failed.
    fn may_restore_refused_state(&self) -> bool {
        self.may_hold_refused_state || self.lacks_second_copy
    }

    /// Writes a filler at `end_offset` of the slot with the durable state, so that this slot alone proves that state.
    fn confirm_durable_state(&self, end_offset: usize) -> io::Result<()> {
        let filler = &encode_fillers(PAIR_BYTES, self.durable.sequence)[..SECTOR_BYTES];
        self.patch_durable_slot(&[end_offset, end_offset + PAGE_BYTES].map(|offset| (offset, filler.into())))
    }

    /// Writes each of `patches` at its offset in the slot with the durable state.
    fn patch_durable_slot(&self, patches: &[(usize, Vec<u8>)]) -> io::Result<()> {
        let file = self.open_slot(1 - self.next_slot, OFlags::WRONLY)?;
        patches.iter().try_for_each(|(offset, bytes)| file.write_all_at(bytes, *offset as u64))?;
        file.sync_data()
    }

    /// Appends `entry` to `file` at `end` if it fits, and otherwise writes a snapshot of `state`. Returns the new end.
    fn write_pages(
        &self,
        file: &File,
        end: Option<SlotEnd>,
        state: &[u8],
        entry: &[u8],
    ) -> io::Result<usize> {
        let metadata = file.metadata()?;
        let file_bytes = (metadata.len().min(MAX_FILE_BYTES as u64) as usize).next_multiple_of(PAIR_BYTES);
        let end = end.filter(|end| end.file_state == get_file_state(&metadata));
        // The last page holds no entry, so that an intact page follows each.
        if let Some(end) = end.filter(|end| end.offset + entry.len() < file_bytes) {
            return file.write_all_at(entry, end.offset as u64).map(|()| end.offset + entry.len());
        }
        if metadata.len() > MAX_FILE_BYTES as u64 {
            file.set_len(MAX_FILE_BYTES as u64)?;
        }
        let mut content = encode_entry(state, &[], self.sequence, self.durable.sequence);
        let snapshot_bytes = content.len();
        let required_bytes = file_bytes.max(snapshot_bytes + PAIR_BYTES);
        // Linux marks pages clean when fsync fails, so a retry is valid only because it rewrites every page.
        if end.is_none() || required_bytes > file_bytes {
            content.extend(encode_fillers(required_bytes - snapshot_bytes, self.durable.sequence));
        }
        file.write_all_at(&content, 0)?;
        // On a full disk, a short file only takes more snapshots.
        let added_bytes =
            (SNAPSHOTS_PER_SLOT * snapshot_bytes).min(MAX_FILE_BYTES).saturating_sub(required_bytes);
        let fillers = || encode_fillers(added_bytes, self.durable.sequence);
        if added_bytes > 0 && file.write_all_at(&fillers(), required_bytes as u64).is_err() {
            file.set_len(required_bytes as u64)?;
        }
        Ok(snapshot_bytes)
    }

    fn write_slot(&mut self, slot: usize, state: &[u8], entry: &[u8]) -> io::Result<()> {
        let end = self.ends[slot].take();
        let file = self.open_slot(slot, OFlags::WRONLY | OFlags::CREATE)?;
        self.is_directory_synced &= file.metadata()?.len() > 0;
        let write_result = self.write_pages(&file, end, state, entry);
        let is_written = write_result.is_ok();
        let result = write_result.and_then(|offset| {
            file.sync_data()?;
            if !self.is_directory_synced {
                self.directory.sync_all()?;
            }
            Ok(offset)
        });
        if let Ok(offset) = result {
            self.is_directory_synced = true;
            // Linux caches a long write in large folios, and a change of one page makes its whole folio dirty.
            #[cfg(target_os = "linux")]
            let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
            self.ends[slot] = file
                .metadata()
                .ok()
                .map(|metadata| SlotEnd { offset, file_state: get_file_state(&metadata) });
        } else if is_written || self.may_hold_refused_state || self.holds_latest_record(slot) {
            // Otherwise a restart could read the refused state from the page cache or the disk.
            let file_bytes = file
                .metadata()
                .map_or(MAX_FILE_BYTES, |metadata| metadata.len().min(MAX_FILE_BYTES as u64) as usize);
            let _ = file.write_all_at(&vec![0; file_bytes], 0);
            self.may_hold_refused_state = file.sync_data().is_err() || self.holds_latest_record(slot);
        }
        result.map(drop)
    }

    /// Returns whether `slot` may hold an intact part of the latest write, or of an earlier one that was refused.
    fn holds_latest_record(&self, slot: usize) -> bool {
        let min_sequence = if self.may_hold_refused_state { 1 } else { self.sequence };
        let content = self
            .read_slot(slot)
            .ok()
            .and_then(|content| SlotContent::decode_file(&content.unwrap_or_default()).ok());
        content.is_none_or(|content| content.max_sequence >= min_sequence)
    }

    fn open_slot(&self, slot: usize, flags: OFlags) -> io::Result<File> {
        let mode = Mode::RUSR | Mode::WUSR;
        Ok(rustix::fs::openat(&self.directory, SLOT_NAMES[slot], flags | OFlags::CLOEXEC, mode)?.into())
    }
}

/// Returns `file_bytes` bytes from `read_page`, with zeros for each page that is a bad block or has been cut off.
fn read_pages(
    file_bytes: usize,
    read_page: impl Fn(&mut [u8], u64) -> io::Result<()>,
) -> io::Result<Vec<u8>> {
    let mut content = vec![0; file_bytes];
    for (index, page) in content.chunks_mut(PAGE_BYTES).enumerate() {
        match read_page(page, (index * PAGE_BYTES) as u64) {
            Err(error) if is_media_error(&error) || error.kind() == io::ErrorKind::UnexpectedEof => {
                page.fill(0)
            }
            result => result?,
        }
    }
    Ok(content)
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

/// Describes what fails its checksum in `slots`, of which `selected` has the state.
fn describe_damage(slots: &[SlotContent; 2], selected: Option<usize>) -> Option<String> {
    if selected.is_none() {
        return Some("no slot is intact, so the input is recovered from the mesh".into());
    }
    if let Some(slot) = slots.iter().position(|slot| slot.latest.is_none()) {
        let name = SLOT_NAMES[slot];
        return Some(format!(
            "{name} is missing or unreadable, as after an interrupted write, so the other slot is used"
        ));
    }
    let name = SLOT_NAMES[slots.iter().position(|slot| slot.is_damaged)?];
    Some(format!(
        "a block of {name} is unreadable, as after an interrupted write, and the latest state is intact"
    ))
}
