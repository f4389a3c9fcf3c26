//! The files that the planner gives a device, and the operator's key files.
//!
//! Key files are JSON with a format version and mode 0600. No device file holds a private key of the operator.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use nexmoor_core::Manifest;
use nexmoor_core::crypto::{DeviceKeys, PublicKey, SigningKey};
use nexmoor_core::manifest::SignedManifest;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

pub(crate) const KEY_FORMAT_VERSION: u32 = 1;

/// An error about one file.
#[derive(Debug, thiserror::Error)]
#[error("{}: {message}", path.display())]
pub struct FileError {
    /// The file or directory.
    pub path: PathBuf,
    /// The cause.
    pub message: String,
}

impl FileError {
    pub(crate) fn new(path: &Path, cause: impl ToString) -> Self {
        Self { path: path.into(), message: cause.to_string() }
    }
}

/// The content of a device's key file.
#[derive(Clone, PartialEq, Eq)]
pub struct DeviceIdentity {
    /// The device's name in the manifest.
    pub name: String,
    /// The device's private keys.
    pub keys: DeviceKeys,
    /// The one key that the device trusts. It signs manifests, or certifies the operator key that does.
    pub recovery_key: PublicKey,
}

#[derive(Serialize, Deserialize)]
struct DeviceKeyFile {
    format_version: u32,
    device_name: String,
    #[serde(with = "hex")]
    signing_secret: [u8; 32],
    #[serde(with = "hex")]
    link_secret: [u8; 32],
    #[serde(with = "hex", rename = "operator_public_key")]
    recovery_key: PublicKey,
}

#[derive(Serialize, Deserialize)]
struct OperatorKeyFile {
    format_version: u32,
    #[serde(with = "hex")]
    operator_secret: [u8; 32],
}

/// A directory that holds `manifest.bin` and `device.key`.
#[derive(Clone, Debug)]
pub struct DeviceDirectory {
    path: PathBuf,
}

impl DeviceDirectory {
    /// Names a directory, without accessing it.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into() }
    }

    /// Names the directory of the device called `name` in the planner's output directory.
    pub fn from_plan(plan_directory: &Path, name: &str) -> Self {
        Self::new(plan_directory.join("devices").join(encode_file_name(name)))
    }

    /// Returns the directory's path.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the path of the signed manifest. It may be a hard link to a copy that all devices share.
    pub fn get_manifest_path(&self) -> PathBuf {
        self.path.join("manifest.bin")
    }

    /// Returns the path of the key file.
    pub fn get_key_path(&self) -> PathBuf {
        self.path.join("device.key")
    }

    /// Creates the directory if needed, and replaces the key file by a rename, without fsync.
    pub fn write_identity(&self, identity: &DeviceIdentity) -> Result<(), FileError> {
        let content = encode_key_file(&DeviceKeyFile {
            format_version: KEY_FORMAT_VERSION,
            device_name: identity.name.clone(),
            signing_secret: identity.keys.signing_secret,
            link_secret: identity.keys.link_secret,
            recovery_key: identity.recovery_key,
        });
        replace_file(&self.get_key_path(), &content, 0o600)
    }

    /// Creates the directory if needed, and replaces the manifest by a rename, without fsync.
    /// `signed_manifest` is the output of [`SignedManifest::get_bytes`].
    pub fn write_manifest(&self, signed_manifest: &[u8]) -> Result<(), FileError> {
        replace_file(&self.get_manifest_path(), signed_manifest, 0o644)
    }

    /// Replaces the manifest with a hard link to `source`, or with a copy where links are not possible.
    pub fn link_manifest(&self, source: &Path, signed_manifest: &[u8]) -> Result<(), FileError> {
        let path = self.get_manifest_path();
        match tempfile::Builder::new().make_in(&self.path, |link| fs::hard_link(source, link)) {
            Ok(link) => link.persist(&path).map_err(|error| FileError::new(&path, error.error)),
            Err(_) => self.write_manifest(signed_manifest),
        }
    }

    /// Reads the key file.
    pub fn read_identity(&self) -> Result<DeviceIdentity, FileError> {
        let key_path = self.get_key_path();
        if matches!(key_path.try_exists(), Ok(false)) {
            let message = "the file does not exist; expected a copy of the directory devices/NAME that `nexmoor plan` wrote";
            return Err(FileError::new(&key_path, message));
        }
        let file: DeviceKeyFile = read_key_file(&key_path, "device key")?;
        let keys = DeviceKeys { signing_secret: file.signing_secret, link_secret: file.link_secret };
        Ok(DeviceIdentity { name: file.device_name, keys, recovery_key: file.recovery_key })
    }

    /// Logs a warning if other users can access the key file, as after a copy that did not preserve its mode.
    /// It is not an error, because some file systems have no modes.
    pub(crate) fn warn_about_exposed_key(&self) {
        let path = self.get_key_path();
        if let Ok(mode) = fs::metadata(&path).map(|metadata| metadata.permissions().mode() & 0o777)
            && mode & 0o077 != 0
        {
            tracing::warn!(
                "{} has mode {mode:o}, so other users can access it; run chmod 600",
                path.display()
            );
        }
    }

    /// Reads the manifest and verifies that `trusted_key` is its operator key or its recovery key.
    pub fn read_manifest(&self, trusted_key: &PublicKey) -> Result<Manifest, FileError> {
        let manifest = self.read_signed_manifest(trusted_key)?.to_manifest();
        manifest.map_err(|error| FileError::new(&self.get_manifest_path(), error))
    }

    /// Reads and verifies the manifest, without parsing its content.
    pub fn read_signed_manifest(&self, trusted_key: &PublicKey) -> Result<SignedManifest, FileError> {
        let path = self.get_manifest_path();
        let bytes = fs::read(&path).map_err(|error| FileError::new(&path, error))?;
        SignedManifest::decode(bytes, trusted_key).map_err(|error| FileError::new(&path, error))
    }
}

/// Returns a file name that is unique for `name` and is never special: all but letters, digits, `-` and `_` is
/// percent-encoded.
fn encode_file_name(name: &str) -> String {
    let encode_character = |character: char| match character {
        '-' | '_' => character.to_string(),
        _ if character.is_alphanumeric() => character.to_string(),
        _ => character.to_string().bytes().map(|byte| format!("%{byte:02X}")).collect(),
    };
    name.chars().map(encode_character).collect()
}

/// Returns 32 secret bytes from the operating system's random number generator.
pub fn generate_secret() -> io::Result<[u8; 32]> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map_err(|error| io::Error::other(format!("getrandom failed: {error}")))?;
    Ok(secret)
}

/// Durably creates the file of a recovery, operator or daily key. An existing file is an error.
pub fn write_operator_key(path: &Path, key: &SigningKey) -> Result<(), FileError> {
    let content = encode_key_file(&OperatorKeyFile {
        format_version: KEY_FORMAT_VERSION,
        operator_secret: key.to_bytes(),
    });
    let write_file = || {
        let file = write_temporary_file(path, &content, 0o600)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(path)?;
        fs::File::open(get_parent_directory(path))?.sync_all()
    };
    write_file().map_err(|error| FileError::new(path, error))
}

/// Reads the file of a recovery, operator or daily key.
pub fn read_operator_key(path: &Path) -> Result<SigningKey, FileError> {
    read_key_file(path, "operator key")
        .map(|file: OperatorKeyFile| SigningKey::from_bytes(&file.operator_secret))
}

pub(crate) fn encode_key_file(file: &impl Serialize) -> Vec<u8> {
    let mut content = serde_json::to_vec_pretty(file).expect("a key file has only string keys");
    content.push(b'\n');
    content
}

pub(crate) fn read_key_file<T: DeserializeOwned>(path: &Path, kind: &str) -> Result<T, FileError> {
    #[derive(Deserialize)]
    struct Header {
        format_version: u32,
    }
    let content = fs::read(path).map_err(|error| FileError::new(path, error))?;
    let convert_error = |error| FileError::new(path, format!("not a valid {kind} file: {error}"));
    let Header { format_version } = serde_json::from_slice(&content).map_err(convert_error)?;
    if format_version != KEY_FORMAT_VERSION {
        let message = format!("format_version is {format_version}; expected {KEY_FORMAT_VERSION}");
        return Err(FileError::new(path, message));
    }
    serde_json::from_slice(&content).map_err(convert_error)
}

pub(crate) fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// The file has mode 0600 from its creation, so a key is never readable by others.
fn write_temporary_file(path: &Path, content: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    let directory = get_parent_directory(path);
    fs::create_dir_all(directory)?;
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(content)?;
    file.as_file().set_permissions(Permissions::from_mode(mode))?;
    Ok(file)
}

pub(crate) fn replace_file(path: &Path, content: &[u8], mode: u32) -> Result<(), FileError> {
    let file = write_temporary_file(path, content, mode).map_err(|error| FileError::new(path, error))?;
    file.persist(path).map(drop).map_err(|error| FileError::new(path, error.error))
}

pub(crate) fn replace_file_durably(path: &Path, content: &[u8], mode: u32) -> Result<(), FileError> {
    let write_file = || {
        let file = write_temporary_file(path, content, mode)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        fs::File::open(get_parent_directory(path))?.sync_all()
    };
    write_file().map_err(|error| FileError::new(path, error))
}
