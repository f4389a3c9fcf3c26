//! The commands that releases up to 0.4.0 have stored, of which the highest version won.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::Assignment;
use crate::Manifest;
use crate::crypto::{Digest, Signature, Verifier};

/// A parameter that an earlier release has stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VersionedParameter {
    pub(crate) name: String,
    pub(crate) version: u64,
    pub(crate) value: f64,
    pub(crate) signature: Signature,
}

impl VersionedParameter {
    pub(crate) fn verify_signature(&self, manifest: &Manifest, verifier: &dyn Verifier) -> bool {
        let digest = Digest::compute("parameter", &(&self.name, self.version, self.value));
        manifest.verify_daily_signature(digest, &self.signature, verifier)
    }
}

pub(crate) enum VersionedCommand {
    Parameter(VersionedParameter),
    Suspension { version: u64, devices: Vec<String> },
}

impl VersionedCommand {
    pub(super) fn get_version(&self) -> u64 {
        match self {
            Self::Parameter(VersionedParameter { version, .. }) | Self::Suspension { version, .. } => {
                *version
            }
        }
    }

    pub(super) fn to_assignment(&self) -> Assignment {
        match self {
            Self::Parameter(parameter) => {
                Assignment::Parameter(parameter.name.clone(), Some(parameter.value))
            }
            Self::Suspension { devices, .. } => Assignment::Suspension(devices.clone()),
        }
    }
}
