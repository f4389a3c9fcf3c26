//! Floods the operator's commands, and applies each decision to the stored ones.

use super::flooding::send_hello;
use crate::command::OperatorCommand;
use crate::runtime::Runtime;
use crate::wire::{Message, OperatorValues, ParameterState, RoundHeader};

/// Floods a command that has just been submitted or received, if this device keeps it.
pub(super) fn spread_command(runtime: &mut Runtime, command: &OperatorCommand, sender_index: Option<usize>) {
    if runtime.get_device_state().commands.list_pending().contains(command) {
        runtime.flood_message(&Message::Command(command.clone()), sender_index);
    }
}

/// Returns whether an honest neighbor could have sent `command`.
pub(super) fn handle_command(runtime: &mut Runtime, index: usize, command: &OperatorCommand) -> bool {
    let mesh = runtime.environment.mesh.clone();
    if runtime.get_log_id().is_some_and(|log_id| log_id != command.log_id)
        || !runtime.get_device_state().commands.is_command_new(mesh.get_manifest(), command)
    {
        return true;
    }
    let is_valid = command.validate(mesh.get_manifest(), &*runtime.environment.verifier).is_ok();
    if is_valid {
        runtime.store.modify_state().device.commands.insert_command(mesh.get_manifest(), command);
        spread_command(runtime, command, Some(index));
    }
    is_valid
}

/// Asks the neighbors for their pending commands, which this device may have turned away for another.
fn request_commands(runtime: &mut Runtime) {
    for index in 0..runtime.transport.forwarder.detector.neighbors.as_slice().len() {
        send_hello(runtime, index, true);
    }
}

/// Drops the commands for another log, which this device has stored before it knew its own.
fn drop_foreign_commands(runtime: &mut Runtime) {
    let Some(log_id) = runtime.get_log_id() else { return };
    if runtime.get_device_state().commands.list_pending().iter().any(|command| command.log_id != log_id) {
        runtime.store.modify_state().device.commands.retain_pending(|command| command.log_id == log_id);
        request_commands(runtime);
    }
}

fn has_only_inherited_values(values: &OperatorValues) -> bool {
    values.suspension.get_version() == 0
        && values.parameters.iter().copied().map(ParameterState::get_version).all(|version| version == 0)
}

/// Brings the stored commands up to date. `header` is that of the latest outcome.
pub(super) fn follow_decisions(runtime: &mut Runtime, header: Option<&RoundHeader>) {
    drop_foreign_commands(runtime);
    apply_latest_decision(runtime, header);
    if let Some(header) = header {
        runtime.store.modify_state_lazily().device.commands.mark_reported(header.round);
    }
}

/// Applies the later one of the latest decision and `header`.
fn apply_latest_decision(runtime: &mut Runtime, header: Option<&RoundHeader>) {
    let store = &runtime.get_device_state().commands;
    // After an upgrade, the stored decision of a device outside the committees may precede the values that it has seen.
    let proposal = (runtime.get_chain().get_latest_decision().map(|decision| &decision.content.proposal))
        .filter(|proposal| proposal.round > store.get_round())
        .filter(|proposal| {
            !(store.has_inherited_values() && has_only_inherited_values(&proposal.operator_values))
        });
    let header = header.filter(|header| header.round > store.get_round());
    let (round, values) = match (proposal, header) {
        (Some(proposal), _) if header.is_none_or(|header| header.round <= proposal.round) => {
            (proposal.round, proposal.operator_values.clone())
        }
        (_, Some(header)) => (header.round, header.to_operator_values()),
        _ => return,
    };
    let (mesh, previous_count) = (runtime.environment.mesh.clone(), store.get_max_pending_count());
    let store = &mut runtime.store.modify_state_lazily().device.commands;
    let is_changed = store.apply_decision(mesh.get_manifest(), round, &values);
    // A device with several commands for one key has lagged behind the decisions, and may have dropped a further one.
    if previous_count > 1 && store.get_max_pending_count() < previous_count {
        request_commands(runtime);
    }
    if is_changed {
        runtime.store.modify_state();
    }
}
