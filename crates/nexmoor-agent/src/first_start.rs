//! The token that marks a device which has never run. Only such a device may vote in the log's first round.
//!
//! The first write of the state removes the token before it is reported as durable, and no vote precedes that report.
//! So a token proves that the device has not voted, and a crash at any point leaves the token or the state.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use nexmoor_core::crypto::PublicKey;
use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::device_directory::{
    KEY_FORMAT_VERSION, encode_key_file, get_parent_directory, read_key_file, replace_file,
};
use crate::storage::Store;
use crate::{DeviceDirectory, DeviceIdentity, FileError};

const FILE_NAME: &str = "first-start";

#[derive(Serialize, Deserialize)]
struct TokenFile {
    format_version: u32,
    /// The device's public key, so that a copied disk image marks no other device.
    #[serde(with = "hex")]
    signing_key: PublicKey,
}

fn get_signing_key(identity: &DeviceIdentity) -> PublicKey {
    identity.keys.to_signing_key().verifying_key().to_bytes()
}

impl DeviceDirectory {
    /// Returns the path of the first-start token.
    pub fn get_first_start_path(&self) -> PathBuf {
        self.get_path().join(FILE_NAME)
    }

    /// Writes the first-start token, without fsync. No agent may ever have run with the keys of `identity`.
    pub fn write_first_start_token(&self, identity: &DeviceIdentity) -> Result<(), FileError> {
        let file = TokenFile { format_version: KEY_FORMAT_VERSION, signing_key: get_signing_key(identity) };
        replace_file(&self.get_first_start_path(), &encode_key_file(&file), 0o644)
    }

    /// Durably writes this device's first-start token into `data_directory`, which must hold no state.
    pub fn initialize_data_directory(&self, data_directory: &Path) -> Result<(), FileError> {
        let identity = self.read_identity()?;
        let (_lock, recovery) = Store::open(data_directory)?;
        if recovery.has_completed_write {
            return Err(FileError::new(data_directory, "an agent has already run with this data directory"));
        }
        let target = Self::new(data_directory);
        target.write_first_start_token(&identity)?;
        [&target.get_first_start_path(), data_directory].into_iter().try_for_each(|path| {
            File::open(path).and_then(|file| file.sync_all()).map_err(|error| FileError::new(path, error))
        })
    }
}

/// The token files of one device that its agent can remove.
#[derive(Default)]
pub(crate) struct FirstStartTokens {
    paths: Vec<PathBuf>,
}

impl FirstStartTokens {
    /// Finds the tokens of `identity` in `directories`, and logs a warning for each that does not count.
    pub fn find(directories: [&Path; 2], identity: &DeviceIdentity) -> Self {
        let check_token = |path: &Path| {
            let file: TokenFile = read_key_file(path, "first-start")?;
            if file.signing_key != get_signing_key(identity) {
                return Err(FileError::new(path, "it belongs to another device"));
            }
            access(get_parent_directory(path), Access::WRITE_OK).map_err(|error| {
                FileError::new(path, format!("it cannot be removed ({error}); move it to the data directory"))
            })
        };
        let mut paths = directories.map(|directory| directory.join(FILE_NAME)).to_vec();
        paths.retain(|path| {
            path.exists()
                && check_token(path)
                    .inspect_err(|error| warn!(%error, "the first-start token is ignored"))
                    .is_ok()
        });
        Self { paths }
    }

    pub fn is_empty(&self) -> bool {
        self.paths.is_empty()
    }

    /// Durably removes the files. After an error, the call may be repeated.
    pub fn remove_files(&mut self) -> io::Result<()> {
        while let Some(path) = self.paths.last() {
            let result = match fs::remove_file(path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                _ => File::open(get_parent_directory(path)).and_then(|directory| directory.sync_all()),
            };
            result.map_err(|error| io::Error::other(FileError::new(path, error)))?;
            self.paths.pop();
        }
        Ok(())
    }
}
