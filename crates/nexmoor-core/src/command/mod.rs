//! Operator commands, which set a parameter or the list of suspended devices by compare-and-swap.
//!
//! Invariant: a round takes a command only while its key has the version that the command names. A version is the round
//! of the key's last change, so it never recurs, and no command takes effect twice or after a later one (D6).

mod encoding;
mod ignored_inputs;
mod known_values;
mod store;
#[cfg(test)]
mod tests;
mod tickets;
mod versioned;

use alloc::collections::BTreeSet;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use self::encoding::EncodedCommand;
use self::ignored_inputs::find_ignored_inputs;
pub use self::ignored_inputs::format_ignored_input;
pub(crate) use self::ignored_inputs::{check_ignored_inputs, compute_sensor_mask};
pub use self::known_values::DecidedValue;
pub use self::store::CommandStatus;
pub(crate) use self::store::CommandStore;
pub(crate) use self::tickets::CommandTickets;
pub(crate) use self::versioned::VersionedCommand;
pub use self::versioned::VersionedParameter;
use crate::crypto::{Digest, Signature, SigningKey, Verifier, encode_value, sign_digest};
use crate::input::{InputError, check_range};
use crate::wire::{NodeSet, OperatorValues, ParameterState, SuspensionState};
use crate::{LogId, Manifest, Round};

/// The most bytes of all names in a list of suspended devices.
pub const MAX_SUSPENSION_BYTES: usize = 50_000;

/// Returns the name of `key` in messages. `None` is the key of the list of suspended devices.
pub fn format_key(key: Option<&str>) -> &str {
    key.unwrap_or("the suspension list")
}

/// A key with a value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Assignment {
    /// A workflow parameter's name, and its value. With `None`, its default applies.
    Parameter(String, Option<f64>),
    /// The names of all suspended devices, and an item `DEVICE:FIELD` for each ignored input. Those that the manifest
    /// lacks have no effect.
    Suspension(Vec<String>),
}

fn find_nodes(manifest: &Manifest, names: &[String]) -> NodeSet {
    let names: BTreeSet<&str> = names.iter().map(String::as_str).collect();
    let nodes = (0..).map(crate::NodeId).zip(&manifest.devices);
    nodes.filter(|(_, device)| names.contains(device.name.as_str())).map(|(node, _)| node).collect()
}

fn find_parameter_index(manifest: &Manifest, name: &str) -> Option<usize> {
    manifest.workflow.parameters.iter().position(|field| field.name == name)
}

impl Assignment {
    /// Returns the assignment that unsets the parameter `key`, or with `None`, that suspends no device.
    pub fn create_default(key: Option<&str>) -> Self {
        key.map_or(Self::Suspension(Vec::new()), |name| Self::Parameter(name.into(), None))
    }

    /// Returns the name of a parameter, or `None` for the list of suspended devices.
    pub fn get_key(&self) -> Option<&str> {
        if let Self::Parameter(name, _) = self { Some(name) } else { None }
    }

    /// Checks the key and the value against `manifest`.
    pub fn validate(&self, manifest: &Manifest) -> Result<(), InputError> {
        match self {
            Self::Parameter(name, value) => {
                let index = find_parameter_index(manifest, name)
                    .ok_or_else(|| InputError::UnknownParameter(name.clone()))?;
                let field = &manifest.workflow.parameters[index];
                value.map_or(Ok(()), |value| check_range(name, value, field.minimum, field.maximum))
            }
            Self::Suspension(names) if encode_value(names).len() > MAX_SUSPENSION_BYTES => {
                Err(InputError::SuspensionTooLarge)
            }
            Self::Suspension(_) => Ok(()),
        }
    }

    /// Returns whether `other` has the same effect under `manifest`.
    pub fn is_equivalent(&self, other: &Self, manifest: &Manifest) -> bool {
        match (self, other) {
            (Self::Suspension(first), Self::Suspension(second)) => {
                find_nodes(manifest, first) == find_nodes(manifest, second)
                    && find_ignored_inputs(manifest, first) == find_ignored_inputs(manifest, second)
            }
            _ => self == other,
        }
    }
}

/// The operator's signed request to replace one decided value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "EncodedCommand", into = "EncodedCommand")]
pub struct OperatorCommand {
    /// The log in which it is valid.
    pub log_id: LogId,
    /// The version of the value that it replaces: the round of the key's last change, or 0.
    pub after_version: u64,
    /// 0, or for the correction of an undecided command with the same `after_version`, more than that one's revision.
    pub revision: u32,
    /// The key and its new value.
    pub assignment: Assignment,
    /// The signature of the daily key or the operator key on the other fields.
    pub signature: Signature,
}

fn compute_digest(log_id: LogId, after_version: u64, revision: u32, assignment: &Assignment) -> Digest {
    Digest::compute("operator command", &(log_id, after_version, revision, assignment))
}

impl OperatorCommand {
    /// Signs `assignment` as the successor of the value with `after_version`.
    pub fn sign(key: &SigningKey, log_id: LogId, after_version: u64, assignment: Assignment) -> Self {
        Self::sign_revision(key, log_id, after_version, 0, assignment)
    }

    /// As [`Self::sign`], in place of every undecided command for `after_version` with a lower `revision`.
    pub fn sign_revision(
        key: &SigningKey,
        log_id: LogId,
        after_version: u64,
        revision: u32,
        assignment: Assignment,
    ) -> Self {
        let signature = sign_digest(key, compute_digest(log_id, after_version, revision, &assignment));
        Self { log_id, after_version, revision, assignment, signature }
    }

    /// Returns [`Assignment::get_key`].
    pub fn get_key(&self) -> Option<&str> {
        self.assignment.get_key()
    }

    /// Returns the digest that the signature covers.
    pub fn compute_digest(&self) -> Digest {
        compute_digest(self.log_id, self.after_version, self.revision, &self.assignment)
    }

    /// Returns whether the daily key or the operator key of `manifest` has signed.
    pub fn verify_signature(&self, manifest: &Manifest, verifier: &dyn Verifier) -> bool {
        manifest.verify_daily_signature(self.compute_digest(), &self.signature, verifier)
    }

    /// Checks the assignment and the signature.
    pub fn validate(&self, manifest: &Manifest, verifier: &dyn Verifier) -> Result<(), InputError> {
        self.assignment.validate(manifest)?;
        match self.verify_signature(manifest, verifier) {
            true => Ok(()),
            false => Err(InputError::BadSignature(format_key(self.get_key()).into())),
        }
    }

    /// Makes this valid command's change to `values` in `round`, if its key has the version that it names.
    fn apply_change(&self, manifest: &Manifest, values: &mut OperatorValues, round: Round) {
        match &self.assignment {
            Assignment::Parameter(name, value) => {
                if let Some(index) = find_parameter_index(manifest, name)
                    && values.get_parameter(index).get_version() == self.after_version
                {
                    values.parameters.resize(manifest.workflow.parameters.len(), ParameterState::Initial);
                    values.parameters[index] = ParameterState::Known(round, *value);
                }
            }
            Assignment::Suspension(names) if values.suspension.get_version() == self.after_version => {
                values.suspension =
                    SuspensionState::Known(round, NodeSet::default(), find_ignored_inputs(manifest, names));
                values.suspended = find_nodes(manifest, names);
            }
            Assignment::Suspension(_) => {}
        }
    }
}
