//! The planner's output: the operator's keys, `manifest.bin`, `devices/NAME` and `archive/VERSION`.
//!
//! No key is ever lost, and no version is issued twice. New keys and the manifest become durable in a staging
//! directory, one rename commits them, and they then move to their final paths. Old keys move to the archive only after the
//! commit. The next command finishes an interrupted move.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, bail, ensure};
use nexmoor_agent::{DeviceDirectory, DeviceIdentity, DeviceName, read_operator_key, write_operator_key};
use nexmoor_core::Manifest;
use nexmoor_core::crypto::SigningKey;
use nexmoor_core::manifest::{Device, SignedManifest};
use nexmoor_plan::{KeyRole, Plan, Rotation};
use rayon::prelude::*;

const STAGING_NAME: &str = ".staging";
const COMMITTED_NAME: &str = ".committed";
/// In a commit, each empty directory `.obsolete/VERSION/NAME` stands for a move of `devices/NAME` to the archive.
const OBSOLETE_NAME: &str = ".obsolete";

pub(super) struct PlanDirectory {
    path: PathBuf,
    /// Excludes concurrent planners. It is `None` if the directory did not exist.
    lock: Option<File>,
}

fn describe_path(path: &Path) -> impl FnOnce() -> String {
    move || path.display().to_string()
}

/// Calls fsync on `path` and all below it. Concurrent calls share the file system's commits.
fn sync_tree(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        let entries = path.read_dir()?.collect::<io::Result<Vec<_>>>()?;
        entries.par_iter().try_for_each(|entry| sync_tree(&entry.path()))?;
    }
    File::open(path)?.sync_all()
}

/// Renames `source` to `target`, merging the directories that exist in both.
fn move_tree(source: &Path, target: &Path) -> io::Result<()> {
    if !(source.is_dir() && target.is_dir()) {
        return fs::rename(source, target);
    }
    for entry in source.read_dir()?.collect::<io::Result<Vec<_>>>()? {
        move_tree(&entry.path(), &target.join(entry.file_name()))?;
    }
    File::open(target)?.sync_all()?;
    fs::remove_dir(source)
}

impl PlanDirectory {
    /// Locks `path` if it exists, and finishes an interrupted commit.
    pub(super) fn open(path: &Path) -> anyhow::Result<Self> {
        let lock = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(Self { path: path.into(), lock: None });
            }
            result => result.with_context(describe_path(path))?,
        };
        lock.try_lock().with_context(|| format!("{} is in use by another planner", path.display()))?;
        let directory = Self { path: path.into(), lock: Some(lock) };
        directory.finish_commit()?;
        Ok(directory)
    }

    pub(super) fn get_key_path(&self, role: KeyRole) -> PathBuf {
        self.path.join(role.get_file_name())
    }

    /// Returns a line of text if the recovery key is still in the directory, and otherwise an empty string.
    pub(super) fn format_recovery_key_warning(&self) -> String {
        let path = self.get_key_path(KeyRole::Recovery);
        if !path.exists() {
            return String::new();
        }
        format!(
            "\nMove {} to offline storage. Only it can replace a lost or stolen operator key.",
            path.display()
        )
    }

    /// Returns the operator key and the manifest, or `None` if the directory holds no plan.
    pub(super) fn read_plan(&self) -> anyhow::Result<Option<(SigningKey, Manifest)>> {
        let (key_path, root) = (self.get_key_path(KeyRole::Operator), DeviceDirectory::new(&self.path));
        let manifest_path = root.get_manifest_path();
        let is_present = |path: &Path| path.try_exists().with_context(describe_path(path));
        match (is_present(&key_path)?, is_present(&manifest_path)?) {
            (false, false) => {
                for name in ["devices", KeyRole::Recovery.get_file_name(), KeyRole::Daily.get_file_name()] {
                    ensure!(
                        !is_present(&self.path.join(name))?,
                        "{} has {name} but no operator.key and manifest.bin; restore them, or choose another --out",
                        self.path.display()
                    );
                }
                Ok(None)
            }
            (false, true) => bail!(
                "{} is missing; restore it, run `nexmoor rotate-key operator`, or choose another --out to start a \
                 new mesh",
                key_path.display()
            ),
            (true, false) => bail!(
                "{} is missing; restore the mesh's latest manifest, or choose another --out to start a new mesh",
                manifest_path.display()
            ),
            (true, true) => {
                let operator_key = read_operator_key(&key_path)?;
                let manifest = root.read_manifest(operator_key.verifying_key().as_bytes())?;
                Ok(Some((operator_key, manifest)))
            }
        }
    }

    /// As [`Self::read_plan`], but a directory without a plan is an error.
    pub(super) fn read_existing_plan(&self) -> anyhow::Result<(SigningKey, Manifest)> {
        self.read_plan()?.with_context(|| {
            format!("{} holds no plan; pass the output directory of `nexmoor plan`", self.path.display())
        })
    }

    /// Returns `given_path`, or else the file in this directory that may hold the recovery key.
    pub(super) fn find_recovery_key_path(&self, given_path: Option<PathBuf>) -> PathBuf {
        let path = given_path.or(Some(self.get_key_path(KeyRole::Recovery)).filter(|path| path.exists()));
        // In a mesh without an operator certificate, operator.key is also the recovery key.
        path.unwrap_or(self.get_key_path(KeyRole::Operator))
    }

    /// Returns the manifest of `version`, which is `latest` or one in the archive.
    pub(super) fn read_version(&self, latest: &Manifest, version: u32) -> anyhow::Result<Manifest> {
        if version == latest.version {
            return Ok(latest.clone());
        }
        Ok(DeviceDirectory::new(self.get_archive_path(version)).read_manifest(&latest.get_recovery_key())?)
    }

    /// Returns the versions in the archive, ascending. A restored backup may have none.
    pub(super) fn list_archived_versions(&self) -> Vec<u32> {
        let entries = fs::read_dir(self.path.join("archive")).into_iter().flatten();
        let mut versions =
            Vec::from_iter(entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()));
        versions.sort_unstable();
        versions
    }

    fn get_archive_path(&self, version: u32) -> PathBuf {
        self.path.join("archive").join(version.to_string())
    }

    /// Writes `plan`. `obsolete` names the devices of `previous` that were retired or replaced.
    pub(super) fn write_plan<'a>(
        &self,
        plan: &Plan,
        previous: Option<&Manifest>,
        obsolete: impl Iterator<Item = &'a DeviceName>,
    ) -> anyhow::Result<()> {
        if self.lock.is_none() {
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(&self.path)
                .with_context(describe_path(&self.path))?;
            let directory = Self::open(&self.path)?;
            ensure!(directory.read_plan()?.is_none(), "another planner wrote {}", self.path.display());
            return directory.write_plan(plan, previous, obsolete);
        }
        let mut markers = Vec::new();
        if let Some(previous) = previous {
            self.archive_manifest(previous.version)?;
            markers.extend(obsolete.map(|DeviceName(name)| {
                let directory = DeviceDirectory::from_plan(&self.path, name);
                Path::new(&previous.version.to_string())
                    .join(directory.get_path().file_name().unwrap_or_default())
            }));
        }
        let manifest = plan.mesh.get_manifest();
        let identities = plan.list_device_keys().map(|(device, keys)| {
            let (name, recovery_key) = (device.name.to_string(), manifest.get_recovery_key());
            DeviceIdentity { name, keys: keys.clone(), recovery_key }
        });
        self.commit_files(&plan.signed_manifest, &plan.issued_keys, identities, &markers)?;
        self.link_manifests(&plan.signed_manifest, &manifest.devices)
    }

    /// Writes `rotation`, and archives the keys that it replaces.
    pub(super) fn write_rotation(&self, rotation: &Rotation, previous: &Manifest) -> anyhow::Result<()> {
        let archive_path = self.archive_manifest(previous.version)?;
        for (role, _) in &rotation.issued_keys {
            let path = self.get_key_path(*role);
            // The recovery key must have no copy that stays behind when its file goes offline.
            if read_operator_key(&path)
                .is_ok_and(|key| key.verifying_key().to_bytes() != previous.get_recovery_key())
            {
                fs::copy(&path, archive_path.join(role.get_file_name()))
                    .with_context(describe_path(&path))?;
            }
        }
        sync_tree(&archive_path).with_context(describe_path(&archive_path))?;
        self.commit_files(&rotation.signed_manifest, &rotation.issued_keys, std::iter::empty(), &[])?;
        self.link_manifests(&rotation.signed_manifest, &previous.devices)
    }

    /// Copies the manifest to `archive/VERSION`, and returns that path.
    fn archive_manifest(&self, version: u32) -> anyhow::Result<PathBuf> {
        let archive_path = self.get_archive_path(version);
        let manifest_path = DeviceDirectory::new(&self.path).get_manifest_path();
        let bytes = fs::read(&manifest_path).with_context(describe_path(&manifest_path))?;
        DeviceDirectory::new(&archive_path).write_manifest(&bytes)?;
        Ok(archive_path)
    }

    fn commit_files(
        &self,
        manifest: &SignedManifest,
        keys: &[(KeyRole, SigningKey)],
        identities: impl Iterator<Item = DeviceIdentity>,
        markers: &[PathBuf],
    ) -> anyhow::Result<()> {
        let staging_path = self.path.join(STAGING_NAME);
        if staging_path.exists() {
            fs::remove_dir_all(&staging_path).with_context(describe_path(&staging_path))?;
        }
        DeviceDirectory::new(&staging_path).write_manifest(manifest.get_bytes())?;
        for (role, key) in keys {
            write_operator_key(&staging_path.join(role.get_file_name()), key)?;
        }
        for identity in identities {
            let existing = DeviceDirectory::from_plan(&self.path, &identity.name).read_identity();
            let staged = DeviceDirectory::from_plan(&staging_path, &identity.name);
            if !existing.is_ok_and(|existing| existing == identity) {
                staged.write_identity(&identity)?;
            }
        }
        for marker in markers {
            let path = staging_path.join(OBSOLETE_NAME).join(marker);
            fs::create_dir_all(&path).with_context(describe_path(&path))?;
        }
        sync_tree(&staging_path)
            .and_then(|()| fs::rename(&staging_path, self.path.join(COMMITTED_NAME)))
            .and_then(|()| File::open(&self.path)?.sync_all())
            .with_context(describe_path(&staging_path))?;
        self.finish_commit()
    }

    /// Moves the device directories that `markers_path` names to the archive, and then removes the markers.
    fn archive_devices(&self, markers_path: &Path) -> io::Result<()> {
        for version in markers_path.read_dir()? {
            let version = version?;
            let archive_path = self.path.join("archive").join(version.file_name());
            for marker in version.path().read_dir()? {
                let name = marker?.file_name();
                let source = self.path.join("devices").join(&name);
                if source.exists() {
                    move_tree(&source, &archive_path.join(name))?;
                    File::open(self.path.join("devices"))?.sync_all()?;
                }
            }
            File::open(archive_path)?.sync_all()?;
        }
        // A marker that outlived a crash would archive the new keys.
        fs::remove_dir_all(markers_path)?;
        File::open(self.path.join(COMMITTED_NAME))?.sync_all()
    }

    fn finish_commit(&self) -> anyhow::Result<()> {
        let committed_path = self.path.join(COMMITTED_NAME);
        let markers_path = committed_path.join(OBSOLETE_NAME);
        if markers_path.exists() {
            self.archive_devices(&markers_path).with_context(describe_path(&markers_path))?;
        }
        if committed_path.exists() {
            move_tree(&committed_path, &self.path).with_context(describe_path(&committed_path))?;
        }
        Ok(())
    }

    /// Gives the manifest to each of `devices` whose key is still in this directory.
    fn link_manifests(&self, manifest: &SignedManifest, devices: &[Device]) -> anyhow::Result<()> {
        let manifest_path = DeviceDirectory::new(&self.path).get_manifest_path();
        for device in devices {
            let directory = DeviceDirectory::from_plan(&self.path, &device.name);
            if directory.get_key_path().exists() {
                directory.link_manifest(&manifest_path, manifest.get_bytes())?;
            }
        }
        Ok(())
    }
}
