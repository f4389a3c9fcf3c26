//! The releases in a device's data directory.
//!
//! Invariant: the store holds at most three. They are the one that `current` links to, the highest decided one, and the
//! highest undecided one above that, which is called staged. `current` only ever moves to a decided release that has passed
//! its check on this device.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use ed25519_dalek::SigningKey;
use tracing::{info, warn};

use crate::message::{Holdings, Progress};
use crate::release::SignedHeader;
use crate::signed::{Hash, PublicKey};
use crate::stored_release::{EXECUTABLE_NAME, Metadata, StoredRelease, remove_temporary_files};
use crate::{ReleaseError, ReleaseId, SignedActivation, Target};

const RELEASES_NAME: &str = "releases";
const CURRENT_NAME: &str = "current";

/// Runs the executable at a path on this device's files, and returns the cause if it could not replace the running one.
type ExecutableCheck = Box<dyn Fn(&Path) -> Result<(), String> + Send>;

/// What a store needs of its device.
pub struct Device {
    /// The key that signs releases.
    pub recovery_key: PublicKey,
    /// The key with which the device votes.
    pub signing_key: SigningKey,
    /// The target of the running executable, if that is known.
    pub target: Option<Target>,
    /// The check of a release's executable.
    pub check_executable: ExecutableCheck,
}

/// One release on a device.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReleaseStatus {
    /// The release.
    pub id: ReleaseId,
    /// The digest that an activation names.
    pub digest: Hash,
    /// How many of its blocks are stored.
    pub stored_block_count: u32,
    /// How many blocks it has.
    pub block_count: u32,
    /// Whether it is complete, and its executable has passed the check.
    pub is_ready: bool,
    /// Why it cannot run on this device.
    pub refusal: Option<String>,
    /// The revision of its activation, or 0 without one.
    pub activation_revision: u32,
    /// The votes for that activation.
    pub vote_count: u32,
}

/// The releases on a device.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreStatus {
    /// The release that this process runs, unless that is the installed executable.
    pub running: Option<ReleaseId>,
    /// The decided release, if this process does not run it yet.
    pub decided: Option<ReleaseStatus>,
    /// The undecided release.
    pub staged: Option<ReleaseStatus>,
}

/// The releases of one device.
pub struct Store {
    directory: PathBuf,
    device: Device,
    releases: Vec<StoredRelease>,
    running: Option<ReleaseId>,
}

/// Returns the verified executable that has replaced the installed one in `data_directory`, unless that is `own_path`.
pub fn find_current_executable(
    data_directory: &Path,
    recovery_key: &PublicKey,
    own_path: &Path,
) -> Result<Option<PathBuf>, ReleaseError> {
    let directory = match fs::canonicalize(data_directory.join(RELEASES_NAME).join(CURRENT_NAME)) {
        Ok(directory) if directory.join(EXECUTABLE_NAME) != own_path => directory,
        _ => return Ok(None),
    };
    let release = StoredRelease::open_directory(directory, recovery_key)?;
    release.extract_executable(Target::read_executable(own_path)?).map(Some)
}

fn report_release(release: &StoredRelease) -> ReleaseStatus {
    let activation = release.metadata.activation.as_ref();
    ReleaseStatus {
        id: release.id,
        digest: release.get_header().compute_digest(),
        stored_block_count: release.stored_block_count,
        block_count: release.get_header().get_block_count(),
        is_ready: release.is_ready(),
        refusal: release.check_result.clone().and_then(Result::err),
        activation_revision: activation.map_or(0, |signed| signed.activation.revision),
        vote_count: activation.map_or(0, |signed| signed.votes.len() as u32),
    }
}

impl Device {
    fn get_target(&self) -> Result<Target, ReleaseError> {
        self.target.ok_or(ReleaseError::UnknownTarget)
    }

    fn check_release(&self, release: &StoredRelease) -> Result<(), ReleaseError> {
        (self.check_executable)(&release.extract_executable(self.get_target()?)?)
            .map_err(ReleaseError::FailedCheck)
    }
}

impl Store {
    /// Opens the releases in `data_directory`, whose lock the caller holds. `own_path` is the running executable.
    /// It deletes what is damaged or superseded, since the neighbors have it.
    pub fn open(data_directory: &Path, device: Device, own_path: &Path) -> Self {
        let directory = data_directory.join(RELEASES_NAME);
        let mut store = Self { directory, device, releases: Vec::new(), running: None };
        remove_temporary_files(&store.directory);
        for entry in fs::read_dir(&store.directory).into_iter().flatten().flatten() {
            let path = entry.path();
            if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                remove_temporary_files(&path);
                match StoredRelease::open_directory(path.clone(), &store.device.recovery_key) {
                    Ok(release) => store.releases.push(release),
                    Err(error) => {
                        warn!(%error, path = %path.display(), "a stored release is damaged");
                        let _ = fs::remove_dir_all(path);
                    }
                }
            }
        }
        let is_running = |release: &&StoredRelease| {
            fs::canonicalize(release.directory.join(EXECUTABLE_NAME)).is_ok_and(|path| path == own_path)
        };
        store.running = store.releases.iter().find(is_running).map(|release| release.id);
        store.remove_superseded_releases();
        store
    }

    pub(crate) fn find_release(&self, id: ReleaseId) -> Option<&StoredRelease> {
        self.releases.iter().find(|release| release.id == id)
    }

    fn find_index(&self, id: ReleaseId) -> Option<usize> {
        self.releases.iter().position(|release| release.id == id)
    }

    fn find_decided_release(&self) -> Option<&StoredRelease> {
        self.releases.iter().filter(|release| release.metadata.is_decided()).max_by_key(|release| release.id)
    }

    pub(crate) fn find_staged_release(&self) -> Option<&StoredRelease> {
        self.releases.iter().max_by_key(|release| release.id).filter(|release| !release.metadata.is_decided())
    }

    /// Returns the decided release, if it is ready and this process does not run it.
    pub(crate) fn find_successor(&self) -> Option<&StoredRelease> {
        self.find_decided_release().filter(|release| release.is_ready() && Some(release.id) != self.running)
    }

    /// Returns the release that makes the one with `metadata` obsolete.
    fn find_superseding_id(&self, metadata: &Metadata) -> Option<ReleaseId> {
        let staged = self.find_staged_release().filter(|_| !metadata.is_decided());
        let id = metadata.signed_header.header.compute_id();
        staged.or(self.find_decided_release()).map(|release| release.id).filter(|held| *held > id)
    }

    fn remove_superseded_releases(&mut self) {
        let [decided, staged] = [self.find_decided_release(), self.find_staged_release()]
            .map(|release| release.map(|release| release.id));
        let retained = [self.running, decided, staged];
        for release in self.releases.extract_if(.., |release| !retained.contains(&Some(release.id))) {
            let _ = fs::remove_dir_all(&release.directory);
        }
    }

    /// Returns what the store holds.
    pub fn get_status(&self) -> StoreStatus {
        let decided = self.find_decided_release().filter(|release| Some(release.id) != self.running);
        StoreStatus {
            running: self.running,
            decided: decided.map(report_release),
            staged: self.find_staged_release().map(report_release),
        }
    }

    pub(crate) fn get_holdings(&self) -> Holdings {
        let get_progress =
            |release: &StoredRelease| Progress { id: release.id, block_count: release.stored_block_count };
        let (decided, staged) = (self.find_decided_release(), self.find_staged_release());
        Holdings {
            decided: decided.map(get_progress),
            is_running_decided: decided.is_some_and(|release| Some(release.id) == self.running),
            staged: staged.map(get_progress),
            votes: staged.and_then(|release| Some(release.metadata.activation.as_ref()?.summarize_votes())),
            staged_set: None,
        }
    }

    /// Adds the release or the votes of `metadata`, unless they are superseded.
    pub(crate) fn merge_metadata(&mut self, metadata: Metadata) -> Result<(), ReleaseError> {
        metadata.check_signatures(&self.device.recovery_key)?;
        let offered = metadata.signed_header.header.compute_id();
        if let Some(held) = self.find_superseding_id(&metadata) {
            return Err(ReleaseError::Superseded { offered, held });
        }
        match (self.find_index(offered), metadata.activation.clone()) {
            (Some(index), Some(other)) => self.update_activation(index, |activation| {
                activation.get_or_insert_with(|| other.clone()).merge_activation(other);
            })?,
            (Some(_), None) => {}
            (None, _) => {
                self.releases
                    .push(StoredRelease::create_directory(self.get_release_path(offered), metadata)?);
                info!(release = %offered, "fetching a release");
            }
        }
        self.remove_superseded_releases();
        Ok(())
    }

    fn get_release_path(&self, id: ReleaseId) -> PathBuf {
        self.directory.join(id.to_string())
    }

    /// Applies `change` to the activation of `releases[index]`, and adds this device's vote if that release is ready.
    fn update_activation(
        &mut self,
        index: usize,
        change: impl FnOnce(&mut Option<SignedActivation>),
    ) -> Result<(), ReleaseError> {
        let release = &mut self.releases[index];
        let mut metadata = release.metadata.clone();
        change(&mut metadata.activation);
        if let Some(activation) = metadata.activation.as_mut().filter(|_| release.is_ready()) {
            activation.add_vote(&self.device.signing_key);
        }
        if metadata == release.metadata {
            return Ok(());
        }
        let is_newly_decided = metadata.is_decided() && !release.metadata.is_decided();
        release.write_metadata(metadata)?;
        if is_newly_decided {
            info!(release = %release.id, "the activation of a release is decided");
            // The manifest may have changed since the first check.
            release.check_result = None;
        }
        Ok(())
    }

    pub(crate) fn append_block(&mut self, id: ReleaseId, block: &[u8]) -> Result<(), ReleaseError> {
        let index = self.find_index(id).ok_or(ReleaseError::NotStaged)?;
        self.releases[index].append_block(block)
    }

    /// Checks each complete release that has no result yet, and votes for it. A check can take seconds.
    pub fn check_releases(&mut self) {
        while let Some(index) = self.releases.iter().position(|release| {
            release.is_complete() && release.check_result.is_none() && Some(release.id) != self.running
        }) {
            let (result, id) = (self.device.check_release(&self.releases[index]), self.releases[index].id);
            self.releases[index].check_result = Some(Ok(()));
            match result.and_then(|()| self.update_activation(index, |_| ())) {
                Ok(()) => info!(release = %id, "a release has passed its check"),
                Err(error) => {
                    warn!(release = %id, %error, "a release is refused");
                    self.releases[index].check_result = Some(Err(error.to_string()));
                }
            }
        }
        self.remove_superseded_releases();
    }

    /// Repeats the failed checks at the next [`Self::check_releases`], since their cause may have ended.
    pub fn forget_refusals(&mut self) {
        for release in self.releases.iter_mut().filter(|release| !release.is_ready()) {
            release.check_result = None;
        }
    }

    /// Stages the release `file`. A release that this device cannot run is refused, and so does not spread from here.
    pub fn import_release(&mut self, file: &mut (impl Read + Seek)) -> Result<ReleaseId, ReleaseError> {
        let metadata = Metadata { signed_header: SignedHeader::read_file(file)?, activation: None };
        metadata.check_signatures(&self.device.recovery_key)?;
        metadata.signed_header.header.find_executable(self.device.get_target()?)?;
        let offered = metadata.signed_header.header.compute_id();
        if let Some(index) = self.find_index(offered) {
            self.releases[index].import_blocks(file)?;
            self.device.check_release(&self.releases[index])?;
        } else if let Some(held) = self.find_superseding_id(&metadata) {
            return Err(ReleaseError::Superseded { offered, held });
        } else {
            // The directory is valid only with its metadata, so an interruption leaves no unchecked release.
            let mut release = StoredRelease::open_blocks(self.get_release_path(offered), metadata.clone())?;
            let result = release.import_blocks(file).and_then(|()| self.device.check_release(&release));
            let result = result.and_then(|()| release.write_metadata(metadata));
            result.inspect_err(|_| drop(fs::remove_dir_all(&release.directory)))?;
            self.releases.push(release);
        }
        let index = self.find_index(offered).expect("each branch has stored the release");
        self.releases[index].check_result = Some(Ok(()));
        self.update_activation(index, |_| ())?;
        self.check_releases();
        Ok(offered)
    }

    /// Takes the operator's `activation` of a release that this device holds.
    pub fn submit_activation(&mut self, activation: SignedActivation) -> Result<(), ReleaseError> {
        let digest = activation.activation.release_digest;
        let release = self.releases.iter().find(|release| release.get_header().compute_digest() == digest);
        let signed_header = release.ok_or(ReleaseError::NotStaged)?.metadata.signed_header.clone();
        self.merge_metadata(Metadata { signed_header, activation: Some(activation) })
    }

    /// Durably makes the decided release the one that every later start runs, and returns its executable.
    pub fn commit_successor(&self) -> io::Result<PathBuf> {
        let release = self.find_successor().ok_or(io::ErrorKind::NotFound)?;
        let link = tempfile::Builder::new()
            .make_in(&self.directory, |link| symlink(release.id.to_string(), link))?;
        link.persist(self.directory.join(CURRENT_NAME))?;
        for directory in self.directory.ancestors().take(2) {
            File::open(directory)?.sync_all()?;
        }
        Ok(release.directory.join(EXECUTABLE_NAME))
    }
}
