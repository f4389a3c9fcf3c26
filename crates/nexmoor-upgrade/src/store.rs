//! The releases in a device's data directory.
//!
//! Invariant: the store holds the running release, the highest decided one, the highest undecided one above that, which is
//! called staged, and during a [probation](crate::launch) the previous one. `current` only ever moves to a decided release that
//! runs on this device. No activation by a rotated-out operator key enters the store or gets a vote.

use std::fs::{self, File};
use std::io::{self, Seek};
use std::path::{Path, PathBuf};

use ed25519_dalek::SigningKey;
use tracing::{info, warn};

use crate::launch::{self, CURRENT_NAME, RELEASES_NAME};
use crate::message::{Holdings, Progress};
use crate::release::{BLOCK_BYTES, Header, SignedHeader};
use crate::signed::{Hash, PublicKey};
use crate::stored_release::{
    EXECUTABLE_NAME, Metadata, SpaceCheck, StoredRelease, compute_file_hash, remove_temporary_files,
};
use crate::{OperatorKey, ReleaseError, ReleaseId, SignedActivation, Target};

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
    /// Fails if a write of this many bytes would take the space that the device's other files need.
    pub check_space: Box<SpaceCheck>,
    /// Random bytes that no earlier start has drawn.
    pub nonce: [u8; 8],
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
    own_path: PathBuf,
    pub(crate) device: Device,
    /// The key of the running manifest. Until the channel has set it, no key is accepted.
    pub(crate) operator_key: Option<OperatorKey>,
    releases: Vec<StoredRelease>,
    running: Option<ReleaseId>,
    /// The highest decided release that was refused for its operator key, unless this process runs its executable.
    revoked: Option<ReleaseStatus>,
}

fn report_metadata(Metadata { signed_header, activation }: &Metadata) -> ReleaseStatus {
    let (header, activation) = (&signed_header.header, activation.as_ref());
    ReleaseStatus {
        id: header.compute_id(),
        digest: header.compute_digest(),
        stored_block_count: 0,
        block_count: header.get_block_count(),
        is_ready: false,
        refusal: None,
        activation_revision: activation.map_or(0, |signed| signed.activation.revision),
        vote_count: activation.map_or(0, |signed| signed.votes.len() as u32),
    }
}

fn report_release(release: &StoredRelease) -> ReleaseStatus {
    ReleaseStatus {
        stored_block_count: release.stored_block_count,
        is_ready: release.is_ready(),
        refusal: release.check_result.clone().and_then(Result::err),
        ..report_metadata(&release.metadata)
    }
}

fn refuse_release(release: &mut StoredRelease, error: &ReleaseError) {
    warn!(release = %release.id, %error, "a release is refused");
    release.check_result = Some(Err(error.to_string()));
}

impl Device {
    fn get_target(&self) -> Result<Target, ReleaseError> {
        self.target.ok_or(ReleaseError::UnknownTarget)
    }

    fn check_release(&self, release: &StoredRelease) -> Result<(), ReleaseError> {
        (self.check_executable)(&release.extract_executable(self.get_target()?, &self.check_space)?)
            .map_err(ReleaseError::FailedCheck)
    }
}

impl Store {
    /// Opens the releases in `data_directory`, whose lock the caller holds. `own_path` is the running executable.
    /// It deletes what is damaged or superseded, since the neighbors have it, and leaves what it cannot read for now.
    pub fn open(data_directory: &Path, device: Device, own_path: &Path) -> Self {
        let directory = data_directory.join(RELEASES_NAME);
        let mut store = Self {
            directory,
            own_path: own_path.into(),
            device,
            operator_key: None,
            releases: Vec::new(),
            running: None,
            revoked: None,
        };
        remove_temporary_files(&store.directory);
        for entry in fs::read_dir(&store.directory).into_iter().flatten().flatten() {
            let path = entry.path();
            if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                remove_temporary_files(&path);
                match StoredRelease::open_directory(path.clone(), &store.device.recovery_key) {
                    Ok(release) => store.releases.push(release),
                    Err(ReleaseError::Io(error)) if error.kind() != io::ErrorKind::NotFound => {
                        warn!(%error, path = %path.display(), "a stored release cannot be read");
                    }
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
        if let Some(index) =
            store.releases.iter().position(|release| release.directory.ends_with(CURRENT_NAME))
        {
            let mut copy = store.releases.remove(index);
            if let Err(error) = launch::restore_current_link(&store.directory, &mut copy) {
                warn!(%error, "the link to the current release cannot be restored");
            }
            store.releases.retain(|release| release.id != copy.id);
            store.releases.push(copy);
        }
        for release in &mut store.releases {
            if Some(release.id) != store.running && launch::is_passed_over(&release.directory) {
                refuse_release(release, &ReleaseError::FailedStarts);
            }
        }
        store.remove_superseded_releases();
        store
    }

    fn is_revoked(&self, header: &Header) -> bool {
        self.operator_key.is_none_or(|key| header.is_revoked(key))
    }

    /// Records that the running release works on this device, so that no later start returns to an earlier executable.
    pub fn end_probation(&mut self) -> io::Result<()> {
        if let Some(release) = self.running.and_then(|id| self.find_release(id))
            && launch::is_on_probation(&release.directory)
        {
            launch::write_current_link(&self.directory, release.id)?;
            launch::end_probation(&release.directory)?;
            self.remove_superseded_releases();
        }
        Ok(())
    }

    pub(crate) fn find_release(&self, id: ReleaseId) -> Option<&StoredRelease> {
        self.releases.iter().find(|release| release.id == id)
    }

    fn find_index(&self, id: ReleaseId) -> Option<usize> {
        self.releases.iter().position(|release| release.id == id)
    }

    pub(crate) fn find_decided_release(&self) -> Option<&StoredRelease> {
        self.releases.iter().filter(|release| release.metadata.is_decided()).max_by_key(|release| release.id)
    }

    pub(crate) fn find_staged_release(&self) -> Option<&StoredRelease> {
        self.releases.iter().max_by_key(|release| release.id).filter(|release| !release.metadata.is_decided())
    }

    /// Returns whether a release is stored to which the device may yet switch.
    pub(crate) fn has_pending_release(&self) -> bool {
        self.releases.iter().any(|release| Some(release.id) > self.running)
    }

    /// Returns the decided release, if it is ready and this process does not run it. One that was accepted before a rotation
    /// is outdated by a higher one of a former key.
    pub(crate) fn find_successor(&self) -> Option<&StoredRelease> {
        let is_outdated = |release: &StoredRelease| {
            self.revoked.as_ref().is_some_and(|revoked| revoked.id > release.id)
                && self.is_revoked(release.get_header())
        };
        self.find_decided_release()
            .filter(|release| release.is_ready() && Some(release.id) != self.running && !is_outdated(release))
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
        let current = self
            .releases
            .iter()
            .map(|release| release.id)
            .find(|id| launch::is_current(&self.directory, *id));
        let retained = [current, self.running, decided, staged];
        self.remove_releases(|release| !retained.contains(&Some(release.id)));
    }

    fn remove_releases(&mut self, is_removed: impl Fn(&StoredRelease) -> bool) {
        for release in self.releases.extract_if(.., |release| is_removed(release)) {
            let _ = fs::remove_dir_all(&release.directory);
        }
    }

    /// Returns what the store holds.
    pub fn get_status(&self) -> StoreStatus {
        let decided = self.find_decided_release();
        let is_outdated = |revoked: &ReleaseStatus| {
            decided.is_some_and(|release| release.id > revoked.id || !self.is_revoked(release.get_header()))
        };
        let report_staged = |release: &StoredRelease| match self.is_revoked(release.get_header())
            && self.operator_key.is_some()
        {
            true => ReleaseStatus {
                refusal: Some(ReleaseError::RevokedKey.to_string()),
                ..report_release(release)
            },
            false => report_release(release),
        };
        StoreStatus {
            running: self.running,
            decided: (self.revoked.clone().filter(|revoked| !is_outdated(revoked)))
                .or(decided.filter(|release| Some(release.id) != self.running).map(report_release)),
            staged: self.find_staged_release().map(report_staged),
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
        if self.is_revoked(&metadata.signed_header.header) {
            self.record_revoked_release(&metadata);
            return Err(ReleaseError::RevokedKey);
        }
        match (self.find_index(offered), metadata.activation.clone()) {
            (Some(index), Some(other)) => self.update_activation(index, |activation| {
                activation.get_or_insert_with(|| other.clone()).merge_activation(other);
            })?,
            (Some(_), None) => {}
            (None, _) => {
                // A release that is canceled for its size may have left no space for this one's metadata.
                self.remove_releases(|release| release.id < offered && !release.metadata.is_decided());
                self.releases
                    .push(StoredRelease::create_directory(self.get_release_path(offered), metadata)?);
                info!(release = %offered, "fetching a release");
            }
        }
        self.remove_superseded_releases();
        Ok(())
    }

    fn record_revoked_release(&mut self, metadata: &Metadata) {
        let status = ReleaseStatus {
            refusal: Some(ReleaseError::RevokedKey.to_string()),
            ..report_metadata(metadata)
        };
        let known_id = self
            .revoked
            .as_ref()
            .map(|revoked| revoked.id)
            .max(self.find_decided_release().map(|release| release.id));
        if metadata.is_decided() && Some(status.id) > known_id {
            let own_hash = File::open(&self.own_path).and_then(|file| compute_file_hash(&file)).ok();
            let is_running =
                metadata.signed_header.header.executables.iter().any(|entry| Some(entry.hash) == own_hash);
            self.revoked = (!is_running).then_some(status);
        }
    }

    fn get_release_path(&self, id: ReleaseId) -> PathBuf {
        self.directory.join(id.to_string())
    }

    /// Applies `change` to the activation of `releases[index]`, and adds this device's vote if that release is ready.
    /// If the result cannot be written, the device still passes it on, and refuses the release.
    fn update_activation(
        &mut self,
        index: usize,
        change: impl FnOnce(&mut Option<SignedActivation>),
    ) -> Result<(), ReleaseError> {
        let can_vote = self.releases[index].is_ready() && !self.is_revoked(self.releases[index].get_header());
        let release = &mut self.releases[index];
        let former = release.metadata.clone();
        change(&mut release.metadata.activation);
        if let Some(activation) = release.metadata.activation.as_mut().filter(|_| can_vote) {
            activation.add_vote(&self.device.signing_key);
        }
        if release.metadata.is_decided() && !former.is_decided() {
            info!(release = %release.id, "the activation of a release is decided");
            // The manifest may have changed since the first check.
            release.check_result = None;
        }
        release.is_metadata_durable &= release.metadata == former;
        release.write_metadata().inspect_err(|error| refuse_release(release, error))
    }

    pub(crate) fn append_block(&mut self, id: ReleaseId, block: &[u8]) -> Result<(), ReleaseError> {
        let index = self.find_index(id).ok_or(ReleaseError::NotStaged)?;
        let result = self.releases[index].append_block(block);
        if let Err(error @ ReleaseError::Io(_)) = &result {
            refuse_release(&mut self.releases[index], error);
        }
        result
    }

    /// Runs `write_release`. If the disk is full, the decided release gives up its space if it has exited at its starts, since
    /// the device needs a correction then.
    fn retry_with_space<T>(
        &mut self,
        mut write_release: impl FnMut(&mut Self) -> Result<T, ReleaseError>,
    ) -> Result<T, ReleaseError> {
        let result = write_release(self);
        let is_full =
            matches!(&result, Err(ReleaseError::Io(error)) if error.kind() == io::ErrorKind::StorageFull);
        let has_exited = |release: &StoredRelease| {
            Some(release.id) != self.running
                && release.is_complete()
                && launch::is_passed_over(&release.directory)
        };
        let Some(index) = is_full.then(|| self.releases.iter().position(has_exited)).flatten() else {
            return result;
        };
        refuse_release(&mut self.releases[index], &ReleaseError::FailedStarts);
        self.releases[index].discard_content()?;
        write_release(self)
    }

    /// Checks each complete release that has no result yet, and votes for it. A check can take seconds.
    /// An incomplete release is refused if its missing blocks do not fit, or if it has exited and a correction is staged.
    pub fn check_releases(&mut self) {
        let has_staged_release = self.find_staged_release().is_some();
        for index in 0..self.releases.len() {
            let release = &mut self.releases[index];
            if release.is_complete() || release.is_refused() {
                continue;
            }
            let result = match has_staged_release && launch::is_passed_over(&release.directory) {
                true => Err(ReleaseError::FailedStarts),
                false => self.retry_with_space(|store| {
                    Ok((store.device.check_space)(store.releases[index].count_missing_bytes())?)
                }),
            };
            result.unwrap_or_else(|error| refuse_release(&mut self.releases[index], &error));
        }
        while let Some(index) = self.releases.iter().position(|release| {
            release.is_complete() && release.check_result.is_none() && Some(release.id) != self.running
        }) {
            let result = self.retry_with_space(|store| store.device.check_release(&store.releases[index]));
            let id = self.releases[index].id;
            self.releases[index].check_result = Some(Ok(()));
            match result.and_then(|()| self.update_activation(index, |_| ())) {
                Ok(()) => info!(release = %id, "a release has passed its check"),
                Err(error) => refuse_release(&mut self.releases[index], &error),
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

    /// Moves the missing blocks of `release` out of `file`, and checks it.
    fn import_content(&mut self, release: &mut StoredRelease, file: File) -> Result<(), ReleaseError> {
        if !release.is_complete() {
            // The blocks take the space that `file` gives up.
            self.retry_with_space(|store| Ok((store.device.check_space)(BLOCK_BYTES as u64)?))?;
        }
        release.move_blocks(file)?;
        self.retry_with_space(|store| store.device.check_release(release))
    }

    /// Stages the release in `file`, which must be a writable copy on the store's disk, and is truncated. A release that this
    /// device cannot run is refused, and so does not spread from here.
    pub fn import_release(&mut self, mut file: File) -> Result<ReleaseId, ReleaseError> {
        file.rewind()?;
        let metadata = Metadata { signed_header: SignedHeader::read_file(&mut file)?, activation: None };
        metadata.check_signatures(&self.device.recovery_key)?;
        metadata.signed_header.header.find_executable(self.device.get_target()?)?;
        let offered = metadata.signed_header.header.compute_id();
        let index = self.find_index(offered);
        if self.is_revoked(&metadata.signed_header.header)
            && index.is_none_or(|index| !self.releases[index].metadata.is_decided())
        {
            return Err(ReleaseError::RevokedKey);
        } else if let Some(index) = index {
            let mut release = self.releases.remove(index);
            let result = self.import_content(&mut release, file);
            self.releases.insert(index, release);
            result?;
        } else if let Some(held) = self.find_superseding_id(&metadata) {
            return Err(ReleaseError::Superseded { offered, held });
        } else {
            // The directory is valid only with its metadata, so an interruption leaves no unchecked release.
            let mut release = StoredRelease::open_blocks(self.get_release_path(offered), metadata)?;
            let result = self.import_content(&mut release, file).and_then(|()| release.write_metadata());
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
    /// The running executable remains its fallback. If a write fails, the release is refused.
    pub fn commit_successor(&mut self) -> Option<PathBuf> {
        let index = self.find_index(self.find_successor()?.id)?;
        let release = &mut self.releases[index];
        let result = (self.running.map_or(Ok(()), |id| launch::write_current_link(&self.directory, id)))
            .and_then(|()| launch::start_probation(&release.directory));
        result.map_err(|error| refuse_release(release, &error.into())).ok()?;
        Some(release.directory.join(EXECUTABLE_NAME))
    }
}
