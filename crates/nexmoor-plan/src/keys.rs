//! The operator key, and the device keys that derive from it.
//!
//! A device's keys are a one-way function of the operator's secret, the device's name and the manifest version
//! that issued them. The operator key is therefore the only secret that a later plan needs.

use std::collections::HashMap;

use nexmoor_core::Manifest;
use nexmoor_core::crypto::{DeviceKeys, PublicKey, SigningKey, encode_value};

use crate::{DeviceSpec, PlanError};

/// Where a plan's keys come from.
#[derive(Clone, Copy)]
pub enum KeySource<'a> {
    /// Reproducible keys, for simulations and tests. They are not secret.
    Seeded(u64),
    /// A new operator key from the operating system's random source.
    Random,
    /// The next version of an existing mesh. Devices that keep their names keep their keys.
    Previous {
        /// The mesh's operator key.
        operator_key: &'a SigningKey,
        /// The mesh's latest manifest.
        manifest: &'a Manifest,
        /// The names of devices whose hardware was replaced, and which get new keys.
        replaced: &'a [String],
    },
}

/// The keys and version of one manifest.
pub(crate) struct Keys {
    pub(crate) version: u32,
    pub(crate) operator_key: SigningKey,
    pub(crate) device_keys: Vec<DeviceKeys>,
}

pub(crate) fn derive_signing_public_key(keys: &DeviceKeys) -> PublicKey {
    keys.to_signing_key().verifying_key().to_bytes()
}

fn derive_device_keys(operator_key: &SigningKey, name: &str, version: u32) -> DeviceKeys {
    let material = encode_value(&(operator_key.to_bytes(), name, version));
    DeviceKeys {
        signing_secret: blake3::derive_key("nexmoor device signing key v1", &material),
        link_secret: blake3::derive_key("nexmoor device link key v1", &material),
    }
}

impl KeySource<'_> {
    pub(crate) fn issue_keys(self, devices: &[DeviceSpec]) -> Result<Keys, PlanError> {
        let mut secret = [0; 32];
        match self {
            Self::Seeded(seed) => {
                secret = blake3::derive_key("nexmoor seeded operator key v1", &seed.to_le_bytes())
            }
            Self::Random => getrandom::fill(&mut secret)
                .map_err(|error| PlanError::new(format!("the system's random source failed: {error}")))?,
            Self::Previous { operator_key, manifest, replaced } => {
                return reissue_keys(operator_key, manifest, replaced, devices);
            }
        }
        let operator_key = SigningKey::from_bytes(&secret);
        let device_keys =
            devices.iter().map(|device| derive_device_keys(&operator_key, &device.name, 1)).collect();
        Ok(Keys { version: 1, operator_key, device_keys })
    }
}

fn reissue_keys(
    operator_key: &SigningKey,
    previous: &Manifest,
    replaced: &[String],
    devices: &[DeviceSpec],
) -> Result<Keys, PlanError> {
    let version =
        previous.version.checked_add(1).ok_or_else(|| PlanError::new("the manifest version overflows"))?;
    let mut kept: HashMap<_, _> =
        previous.devices.iter().map(|device| (device.name.to_string(), device.signing_key)).collect();
    for name in replaced {
        if !kept.contains_key(name) || !devices.iter().any(|device| device.name == *name) {
            let message =
                format!("cannot replace device {name:?}: it must be in both nodes.csv and the previous plan");
            return Err(PlanError::new(message));
        }
    }
    kept.retain(|name, _| !replaced.contains(name));
    let find_keys = |DeviceSpec { name, .. }: &DeviceSpec| {
        let Some(public_key) = kept.get(name) else {
            return Ok(derive_device_keys(operator_key, name, version));
        };
        (1..version)
            .map(|issued_version| derive_device_keys(operator_key, name, issued_version))
            .find(|keys| derive_signing_public_key(keys) == *public_key)
            .ok_or_else(|| {
                PlanError::new(format!("the key of device {name} was not issued by this operator key"))
            })
    };
    let device_keys = devices.iter().map(find_keys).collect::<Result<_, _>>()?;
    Ok(Keys { version, operator_key: operator_key.clone(), device_keys })
}
