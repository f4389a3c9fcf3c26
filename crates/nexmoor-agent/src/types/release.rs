//! The documents of a staged upgrade.

use nexmoor_upgrade::{ReleaseStatus, StoreStatus};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::DeviceName;

/// One release that a device holds and does not run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReleaseReport {
    /// Its number, a hyphen, and the start of `digest`.
    pub id: String,
    /// The digest that an activation names, in hexadecimal.
    pub digest: String,
    /// How many of its blocks are stored.
    pub stored_block_count: u32,
    /// How many blocks of 16 KiB it has.
    pub block_count: u32,
    /// Whether it is complete, and its executable has confirmed that it reads this device's files.
    pub is_ready: bool,
    /// Why it cannot run on this device.
    pub refusal: Option<String>,
    /// The revision of its activation, or 0 without one.
    pub activation_revision: u32,
    /// The council's votes for that activation.
    pub vote_count: u32,
}

impl From<ReleaseStatus> for ReleaseReport {
    fn from(status: ReleaseStatus) -> Self {
        Self {
            id: status.id.to_string(),
            digest: hex::encode(status.digest),
            stored_block_count: status.stored_block_count,
            block_count: status.block_count,
            is_ready: status.is_ready,
            refusal: status.refusal,
            activation_revision: status.activation_revision,
            vote_count: status.vote_count,
        }
    }
}

/// The releases of one device.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UpgradeReport {
    /// The id of the running release, or null if the installed executable runs.
    pub running: Option<String>,
    /// The release whose activation is decided, until this device has switched to it.
    pub decided: Option<ReleaseReport>,
    /// The release that waits for its activation.
    pub staged: Option<ReleaseReport>,
}

impl From<StoreStatus> for UpgradeReport {
    fn from(StoreStatus { running, decided, staged }: StoreStatus) -> Self {
        Self {
            running: running.map(|id| id.to_string()),
            decided: decided.map(Into::into),
            staged: staged.map(Into::into),
        }
    }
}

/// The releases of one device, and what it knows of the others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StagingReport {
    /// This device's releases.
    #[serde(flatten)]
    pub upgrade: UpgradeReport,
    /// The devices that are not known to have `staged` ready. It is empty without a staged release.
    pub unstaged_devices: Vec<DeviceName>,
}

/// The operator's command to run the staged release.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ActivationRequest {
    /// The encoded activation and its signature, in hexadecimal.
    pub signed_activation: String,
}
