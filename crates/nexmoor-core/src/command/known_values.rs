//! A device's copy of the operator's values in the latest decision that it knows.
//!
//! No round reads it. It tells clients which version to replace, decides the fate of commands, and shows the operator
//! what was in force before an epoch.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Assignment, find_parameter_index};
use crate::crypto::Digest;
use crate::interface::Receipt;
use crate::manifest::get_log_version;
use crate::wire::{OperatorValues, ValueLoss};
use crate::{Manifest, Round};

/// What a device knows about one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DecidedValue {
    /// The name of a parameter, or `None` for the list of suspended devices.
    pub key: Option<String>,
    /// The round of the key's last change. It is `None` while the device awaits a log migration that changes the key, or
    /// the round that gives a version to a value of release 0.4.0.
    pub version: Option<u64>,
    /// Whether the operator has yet to sign the key after an epoch.
    pub is_unknown: bool,
    /// The value in force, or with `is_unknown` the last one before the epoch. It is `None` if this disk has seen no
    /// decision, or has missed a change that another survivor of the epoch has seen.
    pub assignment: Option<Assignment>,
    /// The parameter's default while `assignment` was last in force.
    pub default: Option<f64>,
}

impl DecidedValue {
    /// Returns whether release 0.4.0 or an earlier one has set the value, and no round has given it a version yet.
    fn is_inherited(&self) -> bool {
        let initial = Assignment::create_default(self.key.as_deref());
        self.version == Some(0) && self.assignment.as_ref().is_some_and(|assignment| *assignment != initial)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct KnownValues {
    /// The round of the decision, or 0 without one.
    pub round: Round,
    /// The hash of the operator's keys in that round.
    pub operator_keys: Digest,
    /// One element for each key of that round's manifest.
    pub values: Vec<DecidedValue>,
}

fn list_keys(manifest: &Manifest) -> impl Iterator<Item = Option<&str>> {
    manifest.workflow.parameters.iter().map(|field| Some(field.name.as_str())).chain([None])
}

fn find_default(manifest: &Manifest, key: Option<&str>) -> Option<f64> {
    manifest.workflow.parameters[find_parameter_index(manifest, key?)?].default
}

impl KnownValues {
    pub fn find_value(&self, key: Option<&str>) -> Option<&DecidedValue> {
        self.values.iter().find(|value| value.key.as_deref() == key)
    }

    /// Returns the version of `key` in the known round.
    pub fn get_version(&self, key: Option<&str>) -> u64 {
        self.find_value(key).and_then(|value| value.version).unwrap_or(0)
    }

    pub fn is_unknown(&self, key: Option<&str>) -> bool {
        self.find_value(key).is_some_and(|value| value.is_unknown)
    }

    /// Returns the highest version. An inherited value may have changed in any round up to the known one.
    pub fn get_latest_change(&self) -> Round {
        let find_version =
            |value: &DecidedValue| value.is_inherited().then_some(self.round.0).or(value.version);
        Round(self.values.iter().filter_map(find_version).max().unwrap_or(0))
    }

    /// Returns the value of `key` as far as this disk has ever seen a decision.
    fn find_last_assignment(&self, manifest: &Manifest, key: Option<&str>) -> Option<Assignment> {
        if manifest.lineage.parameter_history.drops_values_of(get_log_version(self.round) as u32) {
            return Some(Assignment::create_default(key));
        }
        let has_seen_values = self.values.iter().any(|value| value.assignment.is_some());
        self.find_value(key).map_or(has_seen_values.then(|| Assignment::create_default(key)), |value| {
            value.assignment.clone()
        })
    }

    /// Returns the copy of `decided`, the values of `round` under `manifest`.
    pub fn follow_decision(&self, manifest: &Manifest, round: Round, decided: &OperatorValues) -> Self {
        let build_value = |key: Option<&str>, version, loss: Option<ValueLoss>, assignment| DecidedValue {
            key: key.map(Into::into),
            version: Some(version),
            is_unknown: loss.is_some(),
            assignment: match loss {
                None => Some(assignment),
                Some(loss) => self
                    .find_last_assignment(manifest, key)
                    .filter(|_| self.get_latest_change() >= loss.latest_change),
            },
            default: match loss {
                None => find_default(manifest, key),
                Some(_) => self.find_value(key).and_then(|value| value.default),
            },
        };
        let parameters = manifest.workflow.parameters.iter().enumerate().map(|(index, field)| {
            let state = decided.get_parameter(index);
            let assignment = Assignment::Parameter(field.name.clone(), state.get_value());
            build_value(Some(&field.name), state.get_version(), state.get_loss(), assignment)
        });
        let devices = decided.suspended.iter().filter_map(|node| manifest.devices.get(node.to_index()));
        let items = super::ignored_inputs::list_items(manifest, &decided.suspension.list_ignored_inputs());
        let list =
            Assignment::Suspension(devices.map(|device| device.name.as_str().into()).chain(items).collect());
        let suspension =
            build_value(None, decided.suspension.get_version(), decided.suspension.get_loss(), list);
        Self {
            round,
            operator_keys: manifest.hash_operator_keys(),
            values: parameters.chain([suspension]).collect(),
        }
    }

    /// Returns whether the value of its key is known to be `assignment`.
    pub fn has_assignment(&self, manifest: &Manifest, assignment: &Assignment) -> bool {
        let value = self.find_value(assignment.get_key()).filter(|value| !value.is_unknown);
        value
            .and_then(|value| value.assignment.as_ref())
            .is_some_and(|held| held.is_equivalent(assignment, manifest))
    }

    /// Returns the fate of a command, or `None` if a later round may take it.
    pub fn find_receipt(
        &self,
        manifest: &Manifest,
        after_version: u64,
        assignment: &Assignment,
    ) -> Option<Receipt> {
        let key = assignment.get_key();
        let version = self.get_version(key);
        let is_removed = get_log_version(self.round) == u64::from(manifest.version)
            && self.round > Round(0)
            && key.is_some_and(|name| find_parameter_index(manifest, name).is_none());
        if !is_removed && (version == after_version || after_version > self.round.0) {
            None
        } else if version > after_version && self.has_assignment(manifest, assignment) {
            Some(Receipt::Acknowledged)
        } else {
            Some(Receipt::Superseded)
        }
    }

    /// Returns the unknown parameters whose last value differs from a default that `manifest` has changed.
    pub fn list_changed_defaults(&self, manifest: &Manifest) -> Vec<String> {
        let find_name = |known: DecidedValue| {
            let Some(Assignment::Parameter(name, Some(value))) = known.assignment else { return None };
            let default = find_default(manifest, Some(&name))?;
            (known.is_unknown && known.default != Some(default) && value != default).then_some(name)
        };
        self.list_values(manifest).into_iter().filter_map(find_name).collect()
    }

    /// Returns what is known about each key of `manifest`, whose log migration this device may still await.
    pub fn list_values(&self, manifest: &Manifest) -> Vec<DecidedValue> {
        let log_version = get_log_version(self.round) as u32;
        let is_current = match self.round {
            Round(0) => !manifest.has_earlier_log(),
            _ => log_version >= manifest.version,
        };
        let awaits_epoch = !is_current && manifest.is_epoch_pending(self.round);
        let has_same_keys = self.round > Round(0) && self.operator_keys == manifest.hash_operator_keys();
        let describe_key = |key: Option<&str>| {
            let held = self.find_value(key);
            let keeps_version = is_current
                || (has_same_keys
                    && !awaits_epoch
                    && held.is_some()
                    && !manifest.lineage.parameter_history.has_changed_since(key, log_version));
            let is_unknown = awaits_epoch || held.is_some_and(|value| value.is_unknown);
            DecidedValue {
                key: key.map(Into::into),
                version: (keeps_version && !held.is_some_and(DecidedValue::is_inherited))
                    .then(|| self.get_version(key)),
                is_unknown,
                assignment: self.find_last_assignment(manifest, key),
                default: held.and_then(|value| value.default),
            }
        };
        list_keys(manifest).map(describe_key).collect()
    }
}
