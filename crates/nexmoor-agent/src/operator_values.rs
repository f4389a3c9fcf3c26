//! What the status and a fleet change say about the operator's parameters and suspensions.

use nexmoor_core::Manifest;
use nexmoor_core::command::{Assignment, CommandStatus, DecidedValue, OperatorCommand};

use crate::DeviceName;
use crate::types::{
    AssignmentReport, OperatorReport, ParameterReport, PendingCommandReport, Problem, SuspensionReport,
};

fn report_assignments<'a>(assignments: impl IntoIterator<Item = &'a Assignment>) -> Vec<AssignmentReport> {
    assignments.into_iter().cloned().map(Into::into).collect()
}

/// Returns the last values that the device has seen decided, with `is_selected`.
pub(crate) fn list_last_values(
    status: &CommandStatus,
    is_selected: fn(&&DecidedValue) -> bool,
) -> Vec<AssignmentReport> {
    report_assignments(status.values.iter().filter(is_selected).flat_map(|value| &value.assignment))
}

pub(crate) fn report_operator_values(status: &CommandStatus) -> OperatorReport {
    let report_command = |command: &OperatorCommand| PendingCommandReport {
        assignment: command.assignment.clone().into(),
        revision: command.revision,
    };
    let mut report = OperatorReport {
        decided_manifest_version: status.manifest_version,
        values_before_epoch: list_last_values(status, |value| value.is_unknown),
        changed_defaults: status.changed_defaults.clone(),
        pending_commands: status.pending.iter().map(report_command).collect(),
        refused_commands: report_assignments(&status.refused),
        ..OperatorReport::default()
    };
    for DecidedValue { key, version, is_unknown, assignment, .. } in &status.values {
        let (version, assignment) = (*version, assignment.as_ref().filter(|_| !is_unknown));
        let Some(name) = key else {
            let names = if let Some(Assignment::Suspension(names)) = assignment { &names[..] } else { &[] };
            let devices = Vec::from_iter(names.iter().cloned().map(DeviceName));
            report.decided_suspension_version = version;
            report.decided_suspension = (!is_unknown).then(|| devices.clone());
            let is_set = !is_unknown && (version > Some(0) || !devices.is_empty());
            report.suspension = is_set.then_some(SuspensionReport { version, devices });
            continue;
        };
        report.decided_parameter_versions.insert(name.clone(), version);
        report.unknown_parameters.extend(is_unknown.then(|| name.clone()));
        if let Some(Assignment::Parameter(_, Some(value))) = assignment {
            report.parameters.push(ParameterReport { name: name.clone(), version, value: *value });
        }
    }
    report
}

/// Lists the unknown values and the refused commands in `report`.
pub(crate) fn find_value_problems(report: &OperatorReport, is_catching_up: bool) -> Vec<Problem> {
    let mut problems = Vec::new();
    let unknown =
        Vec::from_iter(report.list_unknown_keys().into_iter().map(nexmoor_core::command::format_key));
    if !unknown.is_empty() {
        let former = match &report.values_before_epoch[..] {
            [] => "This device has not seen the latest values before it".into(),
            values => format!("Before it, this device had seen: {}", AssignmentReport::format_list(values)),
        };
        problems.push(Problem {
            neighbor: None,
            code: "unknown_values".into(),
            explanation: format!(
                "Since the epoch, these values are unknown: {}. {former}.",
                unknown.join(", ")
            ),
            remedy: crate::explanation::explain_reason(nexmoor_core::Reason::UnknownValues).remedy.into(),
        });
    }
    // Until then, a decision may yet show that a command of an earlier release has taken effect.
    if !report.refused_commands.is_empty() && !is_catching_up {
        problems.push(Problem {
            neighbor: None,
            code: "command_refused".into(),
            explanation: format!(
                "This device had stored commands that are not in force, and that no round will take: {}.",
                AssignmentReport::format_list(&report.refused_commands)
            ),
            remedy: "Check the values in force, and repeat the command if you still need it. The next change of its \
                     value ends this notice."
                .into(),
        });
    }
    problems
}

/// Returns whether the switch from `running` to `next` starts an epoch, which may make every value unknown.
pub(crate) fn has_new_epoch(running: &Manifest, next: &Manifest) -> bool {
    next.lineage.epoch.is_some_and(|epoch| epoch.first_version > running.version)
}

/// Describes each default that `next` changes in vain, since a decided or pending value would stay in force. A new operator
/// key is never refused, since a thief of the former one can set any value.
pub(crate) fn list_overridden_defaults(
    status: &CommandStatus,
    running: &Manifest,
    next: &Manifest,
) -> Vec<String> {
    if next.get_generation() > running.get_generation()
        || next.lineage.parameter_history.drops_values_of(running.version)
    {
        return Vec::new();
    }
    // An epoch may follow a log that decides no command any more.
    let is_replaced = |value: &DecidedValue| {
        has_new_epoch(running, next)
            && status.pending.iter().any(|command| command.get_key() == value.key.as_deref())
    };
    let decided = status.values.iter().filter(|value| !value.is_unknown && !is_replaced(value));
    let decided = decided.flat_map(|value| &value.assignment);
    let describe_override = |assignment: &Assignment| {
        let Assignment::Parameter(name, Some(value)) = assignment else { return None };
        let [before, after] = [running, next]
            .map(|manifest| manifest.workflow.parameters.iter().find(|field| field.name == *name));
        let default =
            after?.default.filter(|default| before.is_some_and(|field| field.default != Some(*default)))?;
        (*value != default && assignment.validate(next).is_ok())
            .then(|| format!("{name} would stay {value} instead of {default}"))
    };
    decided
        .chain(status.pending.iter().map(|command| &command.assignment))
        .filter_map(describe_override)
        .collect()
}
