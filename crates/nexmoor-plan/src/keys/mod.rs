//! Issues the keys of a plan.
//!
//! Device keys are random, and a later plan needs only their public halves. The exception is a mesh whose operator
//! key is its recovery key: a seeded one, or one from manifest format version 1 before its first rotation. Its
//! device keys are a one-way function of that key, the device's name and the manifest version that issued them.

mod aggregation;
mod rotation;

use std::collections::HashMap;

use nexmoor_core::Manifest;
use nexmoor_core::crypto::{DeviceKeys, PublicKey, SigningKey, encode_value};
use nexmoor_core::link::derive_link_public_key;
use nexmoor_core::manifest::{Delegation, OperatorCertificate};

pub(crate) use self::aggregation::{benefits_from_aggregation, issue_aggregation_keys};
pub use self::rotation::{Rotation, RunningState, rotate_daily_key, rotate_operator_key};
use crate::{DeviceSpec, PlanError};

/// Where a plan's keys come from.
#[derive(Clone, Copy)]
pub enum KeySource<'a> {
    /// Reproducible keys, for simulations and tests. They are not secret.
    Seeded(u64),
    /// New recovery, operator, daily and device keys from the operating system's random source.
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

/// The purpose of one of the operator's private keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyRole {
    /// Certifies operator keys.
    Recovery,
    /// Signs manifests, and all that the daily key signs.
    Operator,
    /// Signs parameters and suspensions.
    Daily,
}

impl KeyRole {
    /// Returns the name of the key's file in a plan directory.
    pub fn get_file_name(self) -> &'static str {
        match self {
            Self::Recovery => "recovery.key",
            Self::Operator => "operator.key",
            Self::Daily => "daily.key",
        }
    }
}

/// One device's public keys, and its private keys if they are known.
pub(crate) struct DeviceKeyPairs {
    pub(crate) signing_key: PublicKey,
    pub(crate) link_key: PublicKey,
    pub(crate) secrets: Option<DeviceKeys>,
}

/// The keys and version of one manifest.
pub(crate) struct Keys {
    pub(crate) version: u32,
    pub(crate) operator_key: SigningKey,
    pub(crate) delegation: Delegation,
    pub(crate) issued_keys: Vec<(KeyRole, SigningKey)>,
    pub(crate) devices: Vec<DeviceKeyPairs>,
    /// The secret from which this plan derives new device keys.
    pub(crate) device_seed: SigningKey,
}

pub(crate) fn get_public_key(key: &SigningKey) -> PublicKey {
    key.verifying_key().to_bytes()
}

fn generate_key() -> Result<SigningKey, PlanError> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret)
        .map_err(|error| PlanError::new(format!("the system's random source failed: {error}")))?;
    Ok(SigningKey::from_bytes(&secret))
}

fn derive_device_keys(seed: &SigningKey, name: &str, version: u32) -> DeviceKeyPairs {
    let material = encode_value(&(seed.to_bytes(), name, version));
    let secrets = DeviceKeys {
        signing_secret: blake3::derive_key("nexmoor device signing key v1", &material),
        link_secret: blake3::derive_key("nexmoor device link key v1", &material),
    };
    DeviceKeyPairs {
        signing_key: get_public_key(&secrets.to_signing_key()),
        link_key: derive_link_public_key(&secrets.link_secret),
        secrets: Some(secrets),
    }
}

impl KeySource<'_> {
    pub(crate) fn get_previous_manifest(&self) -> Option<&Manifest> {
        match self {
            Self::Previous { manifest, .. } => Some(manifest),
            _ => None,
        }
    }

    pub(crate) fn issue_keys(self, devices: &[DeviceSpec]) -> Result<Keys, PlanError> {
        let (mut delegation, mut issued_keys) = (Delegation::default(), Vec::new());
        let (operator_key, device_seed) = match self {
            Self::Seeded(seed) => {
                let key = SigningKey::from(blake3::derive_key(
                    "nexmoor seeded operator key v1",
                    &seed.to_le_bytes(),
                ));
                (key.clone(), key)
            }
            Self::Random => {
                let (recovery_key, operator_key, daily_key) =
                    (generate_key()?, generate_key()?, generate_key()?);
                delegation.certificate =
                    Some(OperatorCertificate::sign(&recovery_key, get_public_key(&operator_key), 0));
                delegation.daily_key = Some(get_public_key(&daily_key));
                issued_keys = vec![(KeyRole::Recovery, recovery_key), (KeyRole::Daily, daily_key)];
                (operator_key, generate_key()?)
            }
            Self::Previous { operator_key, manifest, replaced } => {
                return reissue_keys(operator_key, manifest, replaced, devices);
            }
        };
        issued_keys.push((KeyRole::Operator, operator_key.clone()));
        let devices =
            devices.iter().map(|device| derive_device_keys(&device_seed, &device.name, 1)).collect();
        Ok(Keys { version: 1, operator_key, delegation, issued_keys, devices, device_seed })
    }
}

/// Returns the version after that of `previous`, if `operator_key` may sign it.
fn compute_next_version(operator_key: &SigningKey, previous: &Manifest) -> Result<u32, PlanError> {
    if get_public_key(operator_key) != previous.operator_key {
        return Err(PlanError::new(format!(
            "operator.key is not the operator key of manifest version {}",
            previous.version
        )));
    }
    let certificate = previous.delegation.certificate;
    let is_authorized =
        |version: &u32| certificate.is_none_or(|certificate| certificate.covers_version(*version));
    previous.version.checked_add(1).filter(is_authorized).ok_or_else(|| {
        PlanError::new(format!(
            "manifest version {} is the last that this operator key may sign; run `nexmoor rotate-key operator`",
            previous.version
        ))
    })
}

fn reissue_keys(
    operator_key: &SigningKey,
    previous: &Manifest,
    replaced: &[String],
    devices: &[DeviceSpec],
) -> Result<Keys, PlanError> {
    let version = compute_next_version(operator_key, previous)?;
    let mut kept: HashMap<_, _> =
        previous.devices.iter().map(|device| (device.name.to_string(), device)).collect();
    for name in replaced {
        if !kept.contains_key(name) || !devices.iter().any(|device| device.name == *name) {
            let message =
                format!("cannot replace device {name:?}: it must be in both nodes.csv and the previous plan");
            return Err(PlanError::new(message));
        }
    }
    kept.retain(|name, _| !replaced.contains(name));
    let (seed, derived_versions) = match previous.delegation.certificate {
        Some(_) => (generate_key()?, 0..0),
        None => (operator_key.clone(), 1..version),
    };
    let find_keys = |DeviceSpec { name, .. }: &DeviceSpec| match kept.get(name) {
        None => derive_device_keys(&seed, name, version),
        Some(device) => (derived_versions.clone())
            .map(|issued_version| derive_device_keys(&seed, name, issued_version))
            .find(|keys| keys.signing_key == device.signing_key)
            .unwrap_or(DeviceKeyPairs {
                signing_key: device.signing_key,
                link_key: device.link_key,
                secrets: None,
            }),
    };
    Ok(Keys {
        version,
        operator_key: operator_key.clone(),
        delegation: previous.delegation.clone(),
        issued_keys: Vec::new(),
        devices: devices.iter().map(find_keys).collect(),
        device_seed: seed,
    })
}
