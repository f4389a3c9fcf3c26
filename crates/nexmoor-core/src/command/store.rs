//! The operator's commands that a device holds until a decision shows their fate.

use alloc::string::String;
use alloc::vec::Vec;
use core::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::known_values::KnownValues;
use super::{Assignment, DecidedValue, OperatorCommand, VersionedCommand, VersionedParameter, format_key};
use crate::crypto::Digest;
use crate::input::InputError;
use crate::interface::Receipt;
use crate::manifest::get_log_version;
use crate::wire::{OperatorValues, RoundHeader};
use crate::{LogId, Manifest, Round};

/// The lowest versions of one key that stay pending: one that the next round can take, and one that follows a decision which
/// has yet to arrive here. A command for a version that never comes therefore blocks nothing. The highest version stays
/// too, so that a device that has missed several decisions still relays the current command.
const LOWEST_VERSION_COUNT: usize = 2;

/// The latest command for one key that a client has submitted at this device, or that was pending here at an epoch, until
/// it is in force or outdated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct LocalCommand {
    /// The version that it replaces. Once it is refused, the version that has won.
    version: u64,
    assignment: Assignment,
    is_refused: bool,
    /// Whether the device had caught up while it listed the refusal. Only a change after that ends the listing.
    is_reported: bool,
}

/// The operator's values and commands at one device.
#[derive(Clone, Debug, PartialEq)]
pub struct CommandStatus {
    /// The round of the decision that `values` are from, or 0.
    pub round: Round,
    /// The manifest version of that round, or 0.
    pub manifest_version: u32,
    /// Each parameter in the order of the workflow, and then the list of suspended devices.
    pub values: Vec<DecidedValue>,
    /// The stored commands that the next round can take.
    pub pending: Vec<OperatorCommand>,
    /// The commands that this device had stored for a client or held at an epoch, and that no round can take any more.
    /// Each stays listed until its key changes again.
    pub refused: Vec<Assignment>,
    /// The unknown parameters whose last value would override a default that has changed since.
    pub changed_defaults: Vec<String>,
}

impl CommandStatus {
    /// Returns the element of `values` for `key`.
    pub fn find_value(&self, key: Option<&str>) -> Option<&DecidedValue> {
        self.values.iter().find(|value| value.key.as_deref() == key)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CommandStore {
    known: KnownValues,
    /// Valid commands, ascending by key and version.
    pending: Vec<OperatorCommand>,
    local: Vec<LocalCommand>,
    /// The parameters of a release without a log, which the first log migration takes over.
    unlogged_parameters: Vec<VersionedParameter>,
}

impl CommandStore {
    /// Converts the commands of an earlier release, each with whether it was known to be decided. They name no
    /// predecessor, so no round takes them. An undecided one counts as refused unless a decision shows its value.
    pub fn from_versioned(commands: impl IntoIterator<Item = (VersionedCommand, bool)>) -> Self {
        let mut commands = Vec::from_iter(commands);
        commands.sort_by_key(|(command, is_decided)| Reverse((command.get_version(), *is_decided)));
        let mut store = Self::default();
        for (index, (command, is_decided)) in commands.iter().enumerate() {
            let assignment = command.to_assignment();
            let key = assignment.get_key();
            let is_highest =
                commands[..index].iter().all(|(other, _)| other.to_assignment().get_key() != key);
            if is_highest && let VersionedCommand::Parameter(parameter) = command {
                store.unlogged_parameters.push(parameter.clone());
            }
            if *is_decided && store.known.find_value(key).is_none() {
                let (key, assignment) = (key.map(Into::into), Some(assignment));
                store.known.values.push(DecidedValue {
                    key,
                    version: Some(0),
                    is_unknown: false,
                    default: None,
                    assignment,
                });
            } else if is_highest {
                store.local.push(LocalCommand {
                    version: 0,
                    assignment,
                    is_refused: true,
                    is_reported: false,
                });
            }
        }
        store
    }

    pub fn get_unlogged_parameters(&self) -> &[VersionedParameter] {
        &self.unlogged_parameters
    }

    /// Returns whether only an earlier release's commands show which values were decided.
    pub fn has_inherited_values(&self) -> bool {
        self.known.round == Round(0) && !self.known.values.is_empty()
    }

    /// Returns the round of the latest decision that has been applied.
    pub fn get_round(&self) -> Round {
        self.known.round
    }

    /// Returns the round of the latest change of any value that this device has seen.
    pub fn get_latest_change(&self) -> Round {
        self.known.get_latest_change()
    }

    /// Returns whether the last known list of suspended devices has `item`.
    pub fn is_listed(&self, item: &String) -> bool {
        let list = self.known.find_value(None).and_then(|value| value.assignment.as_ref());
        matches!(list, Some(Assignment::Suspension(items)) if items.contains(item))
    }

    pub fn list_pending(&self) -> &[OperatorCommand] {
        &self.pending
    }

    /// Returns a hash by which neighbors compare [`Self::list_pending`].
    pub fn hash_pending(&self) -> [u8; 4] {
        let digests = Vec::from_iter(self.pending.iter().map(OperatorCommand::compute_digest));
        Digest::compute("pending commands", &digests).to_prefix()
    }

    /// Returns the fate of `command`, or `None` if a later round may take it.
    pub fn find_receipt(&self, manifest: &Manifest, command: &OperatorCommand) -> Option<Receipt> {
        self.known.find_receipt(manifest, command.after_version, &command.assignment)
    }

    fn list_commands(&self, key: Option<&str>) -> impl Iterator<Item = &OperatorCommand> {
        self.pending.iter().filter(move |held| held.get_key() == key)
    }

    fn find_rival(&self, command: &OperatorCommand) -> Option<&OperatorCommand> {
        self.list_commands(command.get_key()).find(|held| held.after_version == command.after_version)
    }

    /// Checks that a client may submit the valid `command`. Repeating one is allowed, so that clients can retry, and so is
    /// correcting one.
    pub fn check_submission(&self, manifest: &Manifest, command: &OperatorCommand) -> Result<(), InputError> {
        let (name, after_version) = (format_key(command.get_key()).into(), command.after_version);
        let is_other = |held: &OperatorCommand| {
            held.revision >= command.revision && !held.assignment.is_equivalent(&command.assignment, manifest)
        };
        match self.find_receipt(manifest, command) {
            Some(Receipt::Acknowledged) => Ok(()),
            None if get_log_version(Round(after_version)) <= manifest.version.into() => {
                match self.find_rival(command).is_some_and(is_other) {
                    true => Err(InputError::CommandPending(name)),
                    false => Ok(()),
                }
            }
            _ => {
                let version = self.known.get_version(command.get_key());
                Err(InputError::StaleVersion { name, after_version, version })
            }
        }
    }

    /// Returns whether [`Self::insert_command`] would keep `command`. Between two commands for one version, the higher
    /// revision wins, and then the lower digest, so that all devices build the same proposal.
    pub fn is_command_new(&self, manifest: &Manifest, command: &OperatorCommand) -> bool {
        let get_rank = |command: &OperatorCommand| (Reverse(command.revision), command.compute_digest());
        let earlier =
            self.list_commands(command.get_key()).filter(|held| held.after_version < command.after_version);
        let is_highest =
            self.list_commands(command.get_key()).all(|held| held.after_version <= command.after_version);
        self.find_receipt(manifest, command).is_none()
            && (earlier.count() < LOWEST_VERSION_COUNT || is_highest)
            && self.find_rival(command).is_none_or(|held| get_rank(command) < get_rank(held))
    }

    /// Adds the valid `command`.
    pub fn insert_command(&mut self, manifest: &Manifest, command: &OperatorCommand) {
        if !self.is_command_new(manifest, command) {
            return;
        }
        let rank = (command.get_key(), command.after_version);
        self.pending.retain(|held| (held.get_key(), held.after_version) != rank);
        let index = self.pending.partition_point(|held| (held.get_key(), held.after_version) < rank);
        self.pending.insert(index, command.clone());
        if self.list_commands(command.get_key()).count() > LOWEST_VERSION_COUNT + 1 {
            let start = self.pending.partition_point(|held| held.get_key() < command.get_key());
            self.pending.remove(start + LOWEST_VERSION_COUNT);
        }
    }

    /// Adds the valid `command` of a client of this device.
    pub fn insert_submission(&mut self, manifest: &Manifest, command: &OperatorCommand) {
        self.insert_command(manifest, command);
        self.local.retain(|held| held.assignment.get_key() != command.get_key());
        let (version, assignment) = (command.after_version, command.assignment.clone());
        self.local.push(LocalCommand { version, assignment, is_refused: false, is_reported: false });
        self.update_local_commands(manifest);
    }

    /// Adds the commands of `other`, a state of the same device.
    pub fn merge_commands(&mut self, manifest: &Manifest, other: Self) {
        other.pending.iter().for_each(|command| self.insert_command(manifest, command));
        for command in other.local {
            self.local.retain(|held| held.assignment.get_key() != command.assignment.get_key());
            self.local.push(command);
        }
    }

    /// Keeps the pending commands for which `is_valid` holds.
    pub fn retain_pending(&mut self, is_valid: impl Fn(&OperatorCommand) -> bool) {
        self.pending.retain(is_valid);
    }

    fn update_local_commands(&mut self, manifest: &Manifest) {
        let known = &self.known;
        self.local.retain_mut(|held| {
            let version = known.get_version(held.assignment.get_key());
            if held.is_refused {
                let is_outdated =
                    core::mem::replace(&mut held.version, version) != version && held.is_reported;
                return !is_outdated && !known.has_assignment(manifest, &held.assignment);
            }
            let receipt = known.find_receipt(manifest, held.version, &held.assignment);
            if receipt == Some(Receipt::Superseded) {
                (held.version, held.is_refused) = (version, true);
            }
            receipt != Some(Receipt::Acknowledged)
        });
    }

    /// Notes that the device has the outcome of `round`, and so has caught up with the changes until then.
    pub fn mark_reported(&mut self, round: Round) {
        for held in &mut self.local {
            held.is_reported |= held.is_refused && held.version <= round.0;
        }
    }

    /// Applies `decided`, the values of a later `round` under `manifest`. Returns whether more than the round has changed.
    pub fn apply_decision(&mut self, manifest: &Manifest, round: Round, decided: &OperatorValues) -> bool {
        let previous = self.clone();
        self.known = previous.known.follow_decision(manifest, round, decided);
        let known = &self.known;
        self.pending
            .retain(|held| known.find_receipt(manifest, held.after_version, &held.assignment).is_none());
        self.unlogged_parameters.clear();
        // The operator may sign the values again at any device, and must learn there what the epoch has refused.
        for OperatorCommand { after_version, assignment, .. } in previous.list_admissible().cloned() {
            let key = assignment.get_key();
            let is_listed = self.local.iter().any(|held| held.assignment.get_key() == key);
            if !is_listed && known.is_unknown(key) && known.get_version(key) != after_version {
                self.local.push(LocalCommand {
                    version: after_version,
                    assignment,
                    is_refused: false,
                    is_reported: true,
                });
            }
        }
        // While a value stays unknown, no new version shows that the operator has seen a refusal.
        for held in self.local.iter_mut().filter(|held| held.is_refused) {
            let key = held.assignment.get_key();
            if [&previous.known, known].iter().all(|known| known.is_unknown(key)) {
                held.version = known.get_version(key);
            }
        }
        self.update_local_commands(manifest);
        get_log_version(previous.known.round) != get_log_version(round)
            || (&previous.known.values, &previous.pending, &previous.local)
                != (&self.known.values, &self.pending, &self.local)
    }

    /// Returns the largest number of pending commands of one key.
    pub fn get_max_pending_count(&self) -> usize {
        let groups = self.pending.chunk_by(|first, second| first.get_key() == second.get_key());
        groups.map(<[_]>::len).max().unwrap_or(0)
    }

    /// Returns the values of `round`, if `decided` are those of the previous round of the log `log_id`.
    pub fn build_next_values(
        &self,
        manifest: &Manifest,
        log_id: Option<LogId>,
        decided: &OperatorValues,
        round: Round,
    ) -> OperatorValues {
        let mut values = decided.clone();
        values.assign_inherited_versions(round);
        for command in &self.pending {
            if Some(command.log_id) == log_id && command.after_version < round.0 {
                command.apply_change(manifest, &mut values, round);
            }
        }
        values
    }

    fn list_admissible(&self) -> impl Iterator<Item = &OperatorCommand> {
        self.pending.iter().filter(|held| held.after_version == self.known.get_version(held.get_key()))
    }

    /// Returns whether a later decision or a pending command changes a value of `header`.
    pub fn has_newer_values(&self, manifest: &Manifest, header: &RoundHeader) -> bool {
        let is_current = get_log_version(self.known.round) == u64::from(manifest.version);
        self.list_admissible().next().is_some()
            || (is_current && self.known.values.iter().any(|value| value.version > Some(header.round.0)))
    }

    pub fn get_status(&self, manifest: &Manifest) -> CommandStatus {
        let refused = self.local.iter().filter(|held| held.is_refused);
        CommandStatus {
            round: self.known.round,
            manifest_version: if self.known.round > Round(0) {
                get_log_version(self.known.round) as u32
            } else {
                0
            },
            values: self.known.list_values(manifest),
            pending: self.list_admissible().cloned().collect(),
            changed_defaults: self.known.list_changed_defaults(manifest),
            refused: refused.map(|held| held.assignment.clone()).collect(),
        }
    }
}
