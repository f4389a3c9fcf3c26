//! The planner's output: `operator.key`, `manifest.bin`, `devices/NAME` and `archive/VERSION`.
//!
//! No key is ever deleted or lost. The operator key is written once, and the manifest is durable before any device
//! directory holds it, so a version is never issued twice. Device directories follow from those two files, and
//! every plan rewrites them, which repairs an interrupted run.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, bail};
use nexmoor_agent::{DeviceDirectory, DeviceIdentity, DeviceName, read_operator_key, write_operator_key};
use nexmoor_core::Manifest;
use nexmoor_core::crypto::SigningKey;
use nexmoor_plan::Plan;

pub(super) struct OutputDirectory {
    path: PathBuf,
    previous_plan: Option<(SigningKey, Manifest)>,
    /// Excludes concurrent planners while there is a previous plan. Of two first plans, only one creates the key.
    _lock: Option<File>,
}

fn describe_path(path: &Path) -> impl FnOnce() -> String {
    move || path.display().to_string()
}

impl OutputDirectory {
    /// Reads the previous plan in `path`, if there is one. It writes nothing.
    pub(super) fn open(path: &Path) -> anyhow::Result<Self> {
        let key_path = path.join("operator.key");
        let root = DeviceDirectory::new(path);
        let manifest_path = root.get_manifest_path();
        let is_present = |path: &Path| path.try_exists().with_context(describe_path(path));
        match (is_present(&key_path)?, is_present(&manifest_path)?) {
            (false, false) if is_present(&path.join("devices"))? => {
                bail!(
                    "{} has device directories but no operator.key; restore it, or choose another --out",
                    path.display()
                )
            }
            (false, false) => Ok(Self { path: path.into(), previous_plan: None, _lock: None }),
            (false, true) => bail!(
                "{} is missing; restore it, or choose another --out to start a new mesh",
                key_path.display()
            ),
            (true, false) => bail!(
                "{} is missing; restore the mesh's latest manifest, or choose another --out to start a new mesh",
                manifest_path.display()
            ),
            (true, true) => {
                let lock = File::open(path).with_context(describe_path(path))?;
                lock.try_lock()
                    .with_context(|| format!("{} is in use by another planner", path.display()))?;
                let operator_key = read_operator_key(&key_path)?;
                let manifest = root.read_manifest(operator_key.verifying_key().as_bytes())?;
                Ok(Self {
                    path: path.into(),
                    previous_plan: Some((operator_key, manifest)),
                    _lock: Some(lock),
                })
            }
        }
    }

    pub(super) fn get_previous_plan(&self) -> Option<(&SigningKey, &Manifest)> {
        self.previous_plan.as_ref().map(|(operator_key, manifest)| (operator_key, manifest))
    }

    fn get_device_path(&self, name: &str) -> PathBuf {
        DeviceDirectory::from_plan(&self.path, name).get_path().into()
    }

    /// Copies the previous manifest to `archive/VERSION`, and moves the directories of `obsolete` devices there.
    fn archive_plan<'a>(
        &self,
        version: u32,
        obsolete: impl Iterator<Item = &'a DeviceName>,
    ) -> anyhow::Result<()> {
        let archive = DeviceDirectory::new(self.path.join("archive").join(version.to_string()));
        let manifest_path = DeviceDirectory::new(&self.path).get_manifest_path();
        archive.write_manifest(&fs::read(&manifest_path).with_context(describe_path(&manifest_path))?)?;
        for DeviceName(name) in obsolete {
            let source = self.get_device_path(name);
            if source.exists() {
                let target = archive.get_path().join(source.file_name().unwrap_or_default());
                fs::rename(&source, &target).with_context(describe_path(&target))?;
            }
        }
        Ok(())
    }

    /// Writes `plan`. `obsolete` names the devices that were retired or replaced.
    pub(super) fn write_plan<'a>(
        &self,
        plan: &Plan,
        obsolete: impl Iterator<Item = &'a DeviceName>,
    ) -> anyhow::Result<()> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&self.path)
            .with_context(describe_path(&self.path))?;
        match &self.previous_plan {
            Some((_, previous)) => self.archive_plan(previous.version, obsolete)?,
            None => write_operator_key(&self.path.join("operator.key"), &plan.operator_key)?,
        }
        let manifest_path = DeviceDirectory::new(&self.path).get_manifest_path();
        let pending = tempfile::tempdir_in(&self.path).with_context(describe_path(&self.path))?;
        let pending_directory = DeviceDirectory::new(pending.path());
        pending_directory.write_manifest(plan.signed_manifest.get_bytes())?;
        let commit_manifest = || {
            File::open(pending_directory.get_manifest_path())?.sync_all()?;
            fs::rename(pending_directory.get_manifest_path(), &manifest_path)?;
            File::open(&self.path)?.sync_all()
        };
        commit_manifest().with_context(describe_path(&manifest_path))?;

        let manifest = plan.mesh.get_manifest();
        for (device, keys) in manifest.devices.iter().zip(&plan.device_keys) {
            let directory = DeviceDirectory::new(self.get_device_path(&device.name));
            let (name, keys) = (device.name.to_string(), keys.clone());
            directory.write_identity(&DeviceIdentity { name, keys, operator_key: manifest.operator_key })?;
            directory.link_manifest(&manifest_path, plan.signed_manifest.get_bytes())?;
        }
        Ok(())
    }
}
