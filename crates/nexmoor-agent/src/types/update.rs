//! The progress of a fleet change.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// A newer manifest that the device does not run yet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UpdateReport {
    /// The manifest's version.
    pub version: u32,
    /// The number of leading chunks that the device holds.
    pub held_chunk_count: u32,
    /// The number of chunks.
    pub chunk_count: u32,
    /// The seconds until the device switches, or null until the manifest is stored.
    pub activation_in_s: Option<f64>,
    /// Why the manifest cannot be stored or run, or null.
    pub error: Option<String>,
}

/// The reply to a manifest that is durable at this device.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ManifestReport {
    /// The manifest's version.
    pub version: u32,
    /// The seconds until the device switches, or null if it already runs this version.
    pub activation_in_s: Option<f64>,
    /// The last values that the agent has seen, if an epoch makes them unknown, and otherwise null.
    pub values_before_epoch: Option<Vec<super::AssignmentReport>>,
    /// Whether `nexmoor start` has to follow: the manifest begins an epoch, or adds over a third of its council.
    pub needs_start: bool,
}

/// How to treat a submitted manifest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ManifestOptions {
    /// Accepts a manifest that numbers the current cycle differently, as at a device that missed a change of period.
    pub renumber: bool,
    /// Accepts a manifest of a new operator key that undoes changes of the running one's devices.
    pub restore_devices: bool,
    /// Accepts a manifest that inherits a new epoch which the agent has not run.
    pub start_epoch: bool,
}
