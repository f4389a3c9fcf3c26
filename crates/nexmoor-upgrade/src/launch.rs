//! The link `current`, and which executable a start of the installed one runs.
//!
//! A release is on probation from its switch until it has run for a cycle. If its starts keep ending before that, the previous
//! executable takes a turn, so that the device can fetch a correction.
//!
//! Invariant: `current` names the previous release throughout a probation. The installed executable, which can be of any age,
//! therefore only has to follow that link.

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

/// Durably makes every later start run the release in `directory`, unless it is passed over.
pub(crate) fn start_probation(directory: &Path) -> io::Result<()> {
    let mut file = File::create(directory.join(STARTS_NAME))?;
    file.write_all(&[0])?;
    file.sync_all()?;
    File::open(directory)?.sync_all()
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

/// Returns the release in `directory` that is on probation, and above the executable at `own_path`.
fn find_unproven_successor(
    directory: &Path,
    recovery_key: &PublicKey,
    own_path: &Path,
) -> Result<Option<StoredRelease>, ReleaseError> {
    let own_directory = own_path.parent().filter(|parent| parent.starts_with(directory));
    let paths = fs::read_dir(directory)?.flatten().filter_map(|entry| fs::canonicalize(entry.path()).ok());
    let successor = paths
        .filter(|path| is_on_probation(path) && Some(path.as_path()) != own_directory)
        .filter_map(|path| StoredRelease::open_directory(path, recovery_key).ok())
        .filter(|release| release.metadata.is_decided())
        .max_by_key(|release| release.id);
    let Some(successor) = successor else { return Ok(None) };
    let own_release = own_directory.map(|path| StoredRelease::open_directory(path.into(), recovery_key));
    let own_id = own_release.transpose()?.map(|release| release.id);
    Ok((Some(successor.id) > own_id).then_some(successor))
}

/// Returns the verified executable that a start runs in place of the one at `own_path`, which calls this function in turn.
/// The installed executable starts the release that `current` names. That one, or else the installed one, starts a release on
/// probation, and counts that start.
pub fn find_current_executable(
    data_directory: &Path,
    recovery_key: &PublicKey,
    own_path: &Path,
) -> Result<Option<PathBuf>, ReleaseError> {
    let Ok(directory) = fs::canonicalize(data_directory.join(RELEASES_NAME)) else { return Ok(None) };
    let extract_executable =
        |release: &StoredRelease| release.extract_executable(Target::read_executable(own_path)?, &|_| Ok(()));
    if !own_path.starts_with(&directory)
        && let Ok(current) = fs::canonicalize(directory.join(CURRENT_NAME))
    {
        return extract_executable(&StoredRelease::open_directory(current, recovery_key)?).map(Some);
    }
    let Some(release) = find_unproven_successor(&directory, recovery_key, own_path)? else { return Ok(None) };
    let path = extract_executable(&release)?;
    let starts = OpenOptions::new().append(true).open(release.directory.join(STARTS_NAME));
    if starts.and_then(|mut file| file.write_all(&[0])).is_ok() && is_passed_over(&release.directory) {
        error!(
            "the activated release has exited at {MAX_START_COUNT} starts, so the previous executable runs"
        );
        return Ok(None);
    }
    Ok(Some(path))
}
