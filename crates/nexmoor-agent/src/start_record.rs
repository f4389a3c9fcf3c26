//! `start.json`: the plan directory's record of its log, which refuses a second start.

use std::path::{Path, PathBuf};

use nexmoor_core::LogId;
use nexmoor_core::crypto::{decode_value, encode_value};
use nexmoor_core::founding::{RecordedStart, SignedStart};
use serde::{Deserialize, Serialize};

use crate::FileError;
use crate::device_directory::{KEY_FORMAT_VERSION, encode_key_file, read_key_file, replace_file_durably};

#[derive(Serialize, Deserialize)]
struct RecordFile {
    format_version: u32,
    log_id: String,
    manifest_version: u32,
    signed_start: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_pending: bool,
}

pub(crate) struct StartRecord {
    pub start: RecordedStart,
    /// `None` if that manifest needed no list.
    pub signed_start: Option<SignedStart>,
    /// Whether no poll has shown yet that a quorum of the council has stored `signed_start`.
    pub is_pending: bool,
}

fn get_record_path(plan_directory: &Path) -> PathBuf {
    plan_directory.join("start.json")
}

impl StartRecord {
    /// Returns `None` if the directory has started no mesh.
    pub fn read(plan_directory: &Path) -> Result<Option<Self>, FileError> {
        let path = get_record_path(plan_directory);
        if !path.try_exists().map_err(|error| FileError::new(&path, error))? {
            return Ok(None);
        }
        let file: RecordFile = read_key_file(&path, "start record")?;
        let log_id: LogId = file.log_id.parse().map_err(|error| FileError::new(&path, error))?;
        let decode_start = |text: String| {
            let start = hex::decode(text).ok().and_then(|bytes| decode_value(&bytes));
            start.ok_or_else(|| FileError::new(&path, "signed_start does not decode"))
        };
        Ok(Some(Self {
            start: RecordedStart { log_id, manifest_version: file.manifest_version },
            signed_start: file.signed_start.map(decode_start).transpose()?,
            is_pending: file.is_pending,
        }))
    }

    /// Durably replaces the record.
    pub fn write(&self, plan_directory: &Path) -> Result<(), FileError> {
        let file = RecordFile {
            format_version: KEY_FORMAT_VERSION,
            log_id: self.start.log_id.to_string(),
            manifest_version: self.start.manifest_version,
            signed_start: self.signed_start.as_ref().map(|start| hex::encode(encode_value(start))),
            is_pending: self.is_pending,
        };
        replace_file_durably(&get_record_path(plan_directory), &encode_key_file(&file), 0o644)
    }
}

/// Records in `plan_directory` that the manifest with `manifest_version` has had a decision in the log with `log_id`, so that
/// `nexmoor start` no longer admits disks to it. A record of another log or a later manifest stays.
pub fn record_decided_manifest(
    plan_directory: &Path,
    log_id: LogId,
    manifest_version: u32,
) -> Result<(), FileError> {
    let is_earlier = |record: StartRecord| {
        record.start.log_id == log_id && record.start.manifest_version < manifest_version
    };
    if StartRecord::read(plan_directory)?.is_none_or(is_earlier) {
        let start = RecordedStart { log_id, manifest_version };
        StartRecord { start, signed_start: None, is_pending: false }.write(plan_directory)?;
    }
    Ok(())
}
