//! The documents of `nexmoor start`.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::DeviceName;

/// What one device knows of the running manifest's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeviceDiskReport {
    /// The device.
    pub device: DeviceName,
    /// The nonce of its boot as 16 hexadecimal digits, or null if its disk may vote.
    pub nonce: Option<String>,
    /// The id of its log, or null.
    pub log_id: Option<String>,
    /// Whether it holds a start of the running manifest.
    pub has_start: bool,
    /// Whether it knows of a decision under that manifest.
    pub has_decision: bool,
}

/// How long to poll the council's disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DiskPollOptions {
    /// Returns the replies so far after this many seconds, if that is less than a round's timeout.
    pub timeout_s: Option<f64>,
}

/// The result of a poll of the council's disks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiskPollReport {
    /// The digest of the running manifest, in hexadecimal.
    pub manifest_digest: String,
    /// The members of its first council that have replied, and the polling device.
    pub disks: Vec<DeviceDiskReport>,
}

/// The operator's signed list of nonces.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StartRequest {
    /// The encoded list and signature in hexadecimal, as in `start.json` of the plan directory.
    pub signed_start: String,
}

/// The reply to a start that the agent has accepted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LogReport {
    /// The id of the log.
    pub log_id: String,
}
