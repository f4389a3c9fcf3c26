//! The directory of one release: `metadata`, the verified `blocks` so far, and this device's `executable`.
//!
//! Blocks are not synced as they arrive. Opening the directory verifies them again, and drops those after the first bad one.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use flate2::write::DeflateDecoder;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::release::{BLOCK_BYTES, HASH_BYTES, Header, SignedHeader};
use crate::signed::{Hash, PublicKey, decode_value, encode_value};
use crate::{ReleaseError, ReleaseId, SignedActivation, Target};

pub(crate) const EXECUTABLE_NAME: &str = "executable";
const EXECUTABLE_MODE: u32 = 0o700;
const METADATA_NAME: &str = "metadata";
const BLOCKS_NAME: &str = "blocks";
/// The start of the names that `tempfile` gives.
const TEMPORARY_PREFIX: &[u8] = b".tmp";

/// Fails if a write of this many bytes would take the space that the device's other files need.
pub(crate) type SpaceCheck = dyn Fn(u64) -> io::Result<()> + Send;

/// Everything about a release but its blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Metadata {
    pub signed_header: SignedHeader,
    pub activation: Option<SignedActivation>,
}

impl Metadata {
    pub fn check_signatures(&self, recovery_key: &PublicKey) -> Result<(), ReleaseError> {
        self.signed_header.check_signature(recovery_key)?;
        let is_valid =
            self.activation.as_ref().is_none_or(|signed| signed.is_valid(&self.signed_header.header));
        is_valid.then_some(()).ok_or(ReleaseError::BadActivation)
    }

    pub fn is_decided(&self) -> bool {
        self.activation.as_ref().is_some_and(SignedActivation::is_decided)
    }
}

pub(crate) struct StoredRelease {
    pub directory: PathBuf,
    pub id: ReleaseId,
    pub metadata: Metadata,
    /// False after a failed write, when only the memory holds `metadata`.
    pub is_metadata_durable: bool,
    pub stored_block_count: u32,
    /// Whether the executable runs on this device, or the cause if not. It is `None` until that has been checked.
    pub check_result: Option<Result<(), String>>,
    blocks: File,
    next_block_hash: Hash,
}

/// Durably replaces the file `name` in `directory` with what `write_content` writes.
fn replace_file(
    directory: &Path,
    name: &str,
    write_content: impl FnOnce(&mut File) -> Result<(), ReleaseError>,
) -> Result<(), ReleaseError> {
    let mut file = NamedTempFile::new_in(directory)?;
    write_content(file.as_file_mut())?;
    file.as_file().sync_all()?;
    file.persist(directory.join(name)).map_err(io::Error::from)?;
    Ok(File::open(directory)?.sync_all()?)
}

/// Makes the entries of `directory`, and its own entry in its parent, durable.
pub(crate) fn sync_directories(directory: &Path) -> io::Result<()> {
    directory.ancestors().take(2).try_for_each(|directory| File::open(directory)?.sync_all())
}

/// Removes the files that an interrupted replacement has left in `directory`.
pub(crate) fn remove_temporary_files(directory: &Path) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        if entry.file_name().as_encoded_bytes().starts_with(TEMPORARY_PREFIX) {
            let _ = fs::remove_file(entry.path());
        }
    }
}

pub(crate) fn compute_file_hash(file: &File) -> io::Result<Hash> {
    Ok(blake3::Hasher::new().update_reader(file)?.finalize().into())
}

impl StoredRelease {
    /// Creates `directory` for the release with the verified `metadata`.
    pub fn create_directory(directory: PathBuf, metadata: Metadata) -> Result<Self, ReleaseError> {
        let mut release = Self::open_blocks(directory, metadata)?;
        release.write_metadata()?;
        Ok(release)
    }

    pub fn open_directory(directory: PathBuf, recovery_key: &PublicKey) -> Result<Self, ReleaseError> {
        let metadata: Metadata =
            decode_value(&fs::read(directory.join(METADATA_NAME))?).ok_or(ReleaseError::Damaged(0))?;
        metadata.check_signatures(recovery_key)?;
        Ok(Self { is_metadata_durable: true, ..Self::open_blocks(directory, metadata)? })
    }

    /// Opens or creates the blocks in `directory`, without writing `metadata`.
    pub fn open_blocks(directory: PathBuf, metadata: Metadata) -> Result<Self, ReleaseError> {
        fs::create_dir_all(&directory)?;
        let path = directory.join(BLOCKS_NAME);
        // A read-only data directory must still start its release.
        let blocks = OpenOptions::new().read(true).write(true).create(true).truncate(false).open(&path);
        let blocks = blocks.or_else(|_| File::open(&path))?;
        let header = &metadata.signed_header.header;
        let (id, next_block_hash) = (header.compute_id(), header.first_block_hash);
        let mut release = Self {
            directory,
            id,
            metadata,
            is_metadata_durable: false,
            stored_block_count: 0,
            check_result: None,
            blocks,
            next_block_hash,
        };
        release.count_written_blocks();
        Ok(release)
    }

    /// Verifies the file's blocks from `stored_block_count` on, and counts those before the first bad one.
    fn count_written_blocks(&mut self) {
        while let Ok(block) = self.read_block(self.stored_block_count)
            && self.is_next_block(&block)
        {
            self.count_block(&block);
        }
    }

    pub fn get_header(&self) -> &Header {
        &self.metadata.signed_header.header
    }

    pub fn is_complete(&self) -> bool {
        self.stored_block_count == self.get_header().get_block_count()
    }

    pub fn is_ready(&self) -> bool {
        self.check_result == Some(Ok(()))
    }

    pub fn is_refused(&self) -> bool {
        matches!(self.check_result, Some(Err(_)))
    }

    /// Returns an upper bound on the bytes of the blocks that are still missing.
    pub fn count_missing_bytes(&self) -> u64 {
        u64::from(self.get_header().get_block_count() - self.stored_block_count) * BLOCK_BYTES as u64
    }

    /// Makes `metadata`, and the directories above it, durable.
    pub fn write_metadata(&mut self) -> Result<(), ReleaseError> {
        if !self.is_metadata_durable {
            replace_file(&self.directory, METADATA_NAME, |file| {
                Ok(file.write_all(&encode_value(&self.metadata))?)
            })?;
            self.directory.parent().map_or(Ok(()), sync_directories)?;
            self.is_metadata_durable = true;
        }
        Ok(())
    }

    pub fn read_block(&self, index: u32) -> io::Result<Vec<u8>> {
        let mut block = vec![0; self.get_header().get_block_length(index)];
        self.blocks.read_exact_at(&mut block, u64::from(index) * BLOCK_BYTES as u64)?;
        Ok(block)
    }

    fn is_next_block(&self, block: &[u8]) -> bool {
        !self.is_complete() && blake3::hash(block) == self.next_block_hash
    }

    fn count_block(&mut self, block: &[u8]) {
        self.next_block_hash.copy_from_slice(&block[..HASH_BYTES]);
        self.stored_block_count += 1;
    }

    pub fn append_block(&mut self, block: &[u8]) -> Result<(), ReleaseError> {
        if !self.is_next_block(block) {
            return Err(ReleaseError::Damaged(self.stored_block_count));
        }
        self.blocks.write_all_at(block, u64::from(self.stored_block_count) * BLOCK_BYTES as u64)?;
        self.count_block(block);
        Ok(())
    }

    /// Deletes the blocks and the executable, and keeps the metadata.
    pub fn discard_content(&mut self) -> io::Result<()> {
        self.blocks.set_len(0)?;
        (self.stored_block_count, self.next_block_hash) = (0, self.get_header().first_block_hash);
        fs::remove_file(self.directory.join(EXECUTABLE_NAME))
    }

    /// Moves the missing blocks out of `file`, which is positioned at the first block of this release. It takes the last block
    /// first and truncates `file`, so that the disk holds each block once.
    pub fn move_blocks(&mut self, mut file: File) -> Result<(), ReleaseError> {
        let start = file.stream_position()?;
        for index in (self.stored_block_count..self.get_header().get_block_count()).rev() {
            let (mut block, offset) =
                (vec![0; self.get_header().get_block_length(index)], u64::from(index) * BLOCK_BYTES as u64);
            if file.read_exact_at(&mut block, start + offset).is_ok() {
                file.set_len(start + offset)?;
                self.blocks.write_all_at(&block, offset)?;
            }
        }
        self.count_written_blocks();
        if !self.is_complete() {
            self.blocks.set_len(u64::from(self.stored_block_count) * BLOCK_BYTES as u64)?;
            return Err(ReleaseError::Damaged(self.stored_block_count));
        }
        Ok(())
    }

    /// Returns the path of the verified executable for `target`. It extracts that file if it is absent or damaged.
    pub fn extract_executable(
        &self,
        target: Target,
        check_space: &SpaceCheck,
    ) -> Result<PathBuf, ReleaseError> {
        let ((start, entry), path) =
            (self.get_header().find_executable(target)?, self.directory.join(EXECUTABLE_NAME));
        if File::open(&path).and_then(|file| compute_file_hash(&file)).is_ok_and(|hash| hash == entry.hash) {
            // A restored copy may lack the mode.
            if fs::metadata(&path)?.permissions().mode() & 0o100 == 0 {
                fs::set_permissions(&path, Permissions::from_mode(EXECUTABLE_MODE))?;
            }
            return Ok(path);
        }
        if !self.is_complete() {
            return Err(ReleaseError::Damaged(self.stored_block_count));
        }
        self.blocks.sync_all()?;
        replace_file(&self.directory, EXECUTABLE_NAME, |file| {
            let (mut decoder, payload_bytes) =
                (DeflateDecoder::new(&*file), (BLOCK_BYTES - HASH_BYTES) as u64);
            let (mut offset, end) = (start, start + entry.compressed_byte_count);
            while offset < end {
                check_space(BLOCK_BYTES as u64)?;
                let block = self.read_block((offset / payload_bytes) as u32)?;
                let rest = &block[HASH_BYTES + (offset % payload_bytes) as usize..];
                offset += io::copy(&mut rest.take(end - offset), &mut decoder)?;
            }
            decoder.finish()?.rewind()?;
            file.set_permissions(Permissions::from_mode(EXECUTABLE_MODE))?;
            (compute_file_hash(file)? == entry.hash).then_some(()).ok_or(ReleaseError::Damaged(0))
        })?;
        Ok(path)
    }
}
