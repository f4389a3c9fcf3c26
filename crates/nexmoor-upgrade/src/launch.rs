//! The link `current`, and which executable a start of the installed one runs.
//!
//! A release is on probation from its switch until it has run for a cycle. If its starts keep ending before that, an earlier
//! executable takes a turn, so that the device can fetch a correction.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use tracing::error;

use crate::signed::PublicKey;
use crate::stored_release::{StoredRelease, sync_directories};
use crate::{ReleaseError, ReleaseId, Target};

pub(crate) const RELEASES_NAME: &str = "releases";
pub(crate) const CURRENT_NAME: &str = "current";
/// Exists in the directory of a release on probation, with one byte for each start.
const STARTS_NAME: &str = "starts";
/// An earlier executable runs after this many starts on probation. If that exits too, the release has as many again.
pub(crate) const MAX_START_COUNT: u64 = 5;

/// Returns the starts of the release in `directory`, if that is on probation.
fn read_start_count(directory: &Path) -> Option<u64> {
    fs::metadata(directory.join(STARTS_NAME)).ok().map(|metadata| metadata.len())
}

pub(crate) fn is_on_probation(directory: &Path) -> bool {
    read_start_count(directory).is_some()
}

/// Returns whether the latest start has passed over the release in `directory`.
pub(crate) fn is_passed_over(directory: &Path) -> bool {
    read_start_count(directory).is_some_and(|count| count > 0 && count % (MAX_START_COUNT + 1) == 0)
}

pub(crate) fn start_probation(directory: &Path) -> io::Result<()> {
    fs::write(directory.join(STARTS_NAME), [0])
}

pub(crate) fn end_probation(directory: &Path) -> io::Result<()> {
    fs::remove_file(directory.join(STARTS_NAME))?;
    File::open(directory)?.sync_all()
}

/// Returns whether the link in `directory` points at release `id`.
pub(crate) fn is_current(directory: &Path, id: ReleaseId) -> bool {
    fs::read_link(directory.join(CURRENT_NAME)).is_ok_and(|path| path.ends_with(id.to_string()))
}

/// Durably points the link in `directory` at release `id`.
pub(crate) fn write_current_link(directory: &Path, id: ReleaseId) -> io::Result<()> {
    let link = tempfile::Builder::new().make_in(directory, |link| symlink(id.to_string(), link))?;
    link.persist(directory.join(CURRENT_NAME))?;
    sync_directories(directory)
}

/// Durably makes every later start run release `id`, or the installed executable without one.
pub(crate) fn select_release(directory: &Path, id: Option<ReleaseId>) -> io::Result<()> {
    match id {
        Some(id) => write_current_link(directory, id),
        None => fs::remove_file(directory.join(CURRENT_NAME)).and_then(|()| sync_directories(directory)),
    }
}

/// Turns `release`, which a copy that follows links has left in place of the link, into a directory of its own name.
pub(crate) fn restore_current_link(directory: &Path, release: &mut StoredRelease) -> io::Result<()> {
    let path = directory.join(release.id.to_string());
    if path.exists() {
        fs::remove_dir_all(&path)?;
    }
    fs::rename(&release.directory, &path)?;
    release.directory = path;
    write_current_link(directory, release.id)
}

/// Returns the highest decided release in `directory` below `id`.
fn find_previous_release(directory: &Path, recovery_key: &PublicKey, id: ReleaseId) -> Option<StoredRelease> {
    let entries = fs::read_dir(directory).ok()?.flatten();
    let releases = entries.filter_map(|entry| StoredRelease::open_directory(entry.path(), recovery_key).ok());
    releases
        .filter(|release| release.id < id && release.metadata.is_decided())
        .max_by_key(|release| release.id)
}

/// Returns the verified executable that a start runs in place of the installed one at `own_path`, and counts that start.
/// It returns `None` if `own_path` is itself a release in `data_directory`.
pub fn find_current_executable(
    data_directory: &Path,
    recovery_key: &PublicKey,
    own_path: &Path,
) -> Result<Option<PathBuf>, ReleaseError> {
    let directory = data_directory.join(RELEASES_NAME);
    let [Ok(directory), Ok(current)] = [&directory, &directory.join(CURRENT_NAME)].map(fs::canonicalize)
    else {
        return Ok(None);
    };
    if own_path.starts_with(&directory) {
        return Ok(None);
    }
    let mut release = Some(StoredRelease::open_directory(current.clone(), recovery_key)?);
    let starts = OpenOptions::new().append(true).open(current.join(STARTS_NAME));
    if starts.and_then(|mut file| file.write_all(&[0])).is_ok() && is_passed_over(&current) {
        error!(
            "the activated release has exited at {MAX_START_COUNT} starts, so the previous executable runs"
        );
        release = release.and_then(|release| find_previous_release(&directory, recovery_key, release.id));
    }
    let target = Target::read_executable(own_path)?;
    release.map(|release| release.extract_executable(target, &|_| Ok(()))).transpose()
}
