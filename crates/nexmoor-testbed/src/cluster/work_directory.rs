//! A cluster's files. The layout is that of `nexmoor plan`, so the planner can issue the next manifest there.
//!
//! `cluster.json` is written last, and only once the rest is durable. With it, the directory is a run to resume.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use nexmoor_agent::{DeviceDirectory, DeviceIdentity, write_operator_key};
use nexmoor_plan::{KeyRole, Plan};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempDir};

use super::handle::Device;
use super::{ClusterError, describe_path};

const FORMAT_VERSION: u32 = 2;
const LOCK_NAME: &str = "cluster.lock";
const STATE_NAME: &str = "cluster.json";

/// What a resumed run must keep.
#[derive(Serialize, Deserialize)]
pub(super) struct RunState {
    /// The hash of the scenario and of the options that define the run.
    pub identity: String,
    /// The real Unix time of time 0.
    pub epoch_s: f64,
    pub schedule_epoch_s: Option<f64>,
    pub ports: Vec<u16>,
}

#[derive(Serialize, Deserialize)]
struct StateFile<T> {
    format_version: u32,
    run: T,
}

pub(super) struct WorkDirectory {
    pub path: PathBuf,
    /// Excludes a second launcher.
    lock: File,
    temporary_directory: Option<TempDir>,
}

/// Durably replaces the file at `path`.
pub(super) fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let directory = path.parent().unwrap_or(path);
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(content)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(directory)?.sync_all()
}

impl Drop for WorkDirectory {
    /// Closing the file is not enough: a child that another thread has forked shares the lock until its `exec`.
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

impl WorkDirectory {
    /// Creates or opens `path`, or a temporary directory that is removed when the result is dropped.
    pub fn open(path: Option<&Path>) -> Result<Self, ClusterError> {
        let (path, temporary_directory) = match path {
            Some(path) => (std::path::absolute(path).map_err(describe_path(path))?, None),
            None => {
                let directory = TempDir::with_prefix("nexmoor-cluster-")?;
                (directory.path().into(), Some(directory))
            }
        };
        DirBuilder::new().recursive(true).mode(0o700).create(&path).map_err(describe_path(&path))?;
        let has_entry = |name: &str| path.join(name).symlink_metadata().is_ok();
        let key_names = [KeyRole::Recovery, KeyRole::Operator, KeyRole::Daily].map(KeyRole::get_file_name);
        if !has_entry(LOCK_NAME) && key_names.into_iter().chain(["manifest.bin", "devices"]).any(has_entry) {
            let message = "holds a plan that no cluster wrote; choose another work directory";
            return Err(ClusterError::Invalid(format!("{} {message}", path.display())));
        }
        let lock = File::create(path.join(LOCK_NAME)).map_err(describe_path(&path))?;
        lock.try_lock().map_err(|error| {
            ClusterError::Invalid(format!("{} is in use by another launcher: {error}", path.display()))
        })?;
        Ok(Self { path, lock, temporary_directory })
    }

    pub fn is_temporary(&self) -> bool {
        self.temporary_directory.is_some()
    }

    pub fn get_operator_key_path(&self) -> PathBuf {
        self.path.join(KeyRole::Operator.get_file_name())
    }

    /// Returns the format version and the state of the run to resume, if there is one.
    pub fn read_state(&self) -> Result<Option<(u32, RunState)>, ClusterError> {
        let path = self.path.join(STATE_NAME);
        let content = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            content => content.map_err(describe_path(&path))?,
        };
        let describe = |cause: String| {
            ClusterError::Invalid(format!("{}: {cause}; choose another work directory", path.display()))
        };
        let file: StateFile<serde_json::Value> =
            serde_json::from_slice(&content).map_err(|error| describe(error.to_string()))?;
        if !(1..=FORMAT_VERSION).contains(&file.format_version) {
            return Err(describe(format!(
                "format_version is {}; expected 1 to {FORMAT_VERSION}",
                file.format_version
            )));
        }
        let state = RunState::deserialize(file.run).map_err(|error| describe(error.to_string()))?;
        Ok(Some((file.format_version, state)))
    }

    /// Makes the keys and manifests of `devices` durable. Concurrent calls share the file system's commits, and
    /// `syncfs` would wait for every other program's writes too.
    pub fn sync_files(&self, devices: &[Device]) -> Result<(), ClusterError> {
        let directories = devices.iter().map(|device| &device.directory);
        let paths = directories.flat_map(|directory| {
            [directory.get_key_path(), directory.get_manifest_path(), directory.get_path().into()]
        });
        let root_paths = [
            DeviceDirectory::new(&self.path).get_manifest_path(),
            self.path.join("devices"),
            self.path.join(".."),
        ];
        let paths: Vec<_> = paths.chain(root_paths).collect();
        paths.par_iter().try_for_each(|path| {
            File::open(path).and_then(|file| file.sync_all()).map_err(describe_path(path))
        })
    }

    pub fn write_state(&self, run: &RunState) -> Result<(), ClusterError> {
        let path = self.path.join(STATE_NAME);
        let content = serde_json::to_vec(&StateFile { format_version: FORMAT_VERSION, run })
            .map_err(io::Error::from)?;
        replace_file(&path, &content).map_err(describe_path(&path))
    }

    /// Writes the operator's keys and the directories of the devices with `is_local`. It replaces those of a
    /// launcher that was interrupted before any agent ran.
    pub fn write_plan(&self, plan: &Plan, is_local: impl Fn(usize) -> bool) -> Result<(), ClusterError> {
        let ignore_absence = |result: io::Result<()>| match result {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(describe_path(&self.path)(error)),
            _ => Ok(()),
        };
        ignore_absence(fs::remove_dir_all(self.path.join("devices")))?;
        ignore_absence(fs::remove_file(self.path.join("start.json")))?;
        for (role, key) in &plan.issued_keys {
            let path = self.path.join(role.get_file_name());
            ignore_absence(fs::remove_file(&path))?;
            write_operator_key(&path, key)?;
        }
        let root = DeviceDirectory::new(&self.path);
        root.write_manifest(plan.signed_manifest.get_bytes())?;
        let manifest = plan.mesh.get_manifest();
        for (index, device) in manifest.devices.iter().enumerate().filter(|(index, _)| is_local(*index)) {
            let directory = DeviceDirectory::from_plan(&self.path, &device.name);
            let (name, keys) = (device.name.to_string(), plan.device_keys[index].clone());
            let identity = DeviceIdentity { name, keys, recovery_key: manifest.get_recovery_key() };
            directory.write_identity(&identity)?;
            directory.link_manifest(&root.get_manifest_path(), plan.signed_manifest.get_bytes())?;
        }
        Ok(())
    }
}
