//! The operator of a simulated mesh, who signs each command for the version that the chosen agent reports.

use nexmoor_core::NodeId;
use nexmoor_core::agent::{Receipt, Ticket};
use nexmoor_core::command::{Assignment, CommandStatus, OperatorCommand, format_key};
use nexmoor_core::input::InputError;

use super::Simulation;
use super::device::Device;
use super::queue::Action;
use crate::history::{HistoryEvent, ParameterEvent};
use crate::time::{Microseconds, to_microseconds, to_seconds};

/// How often the operator reads the status while a command has to wait.
const POLL_INTERVAL_S: f64 = 0.2;
/// The least time for which the operator waits for a pending command before correcting it, as the clients do.
const MIN_DECISION_TIMEOUT_S: f64 = 10.0;

/// A command of the workload. The operator repeats it after a refusal, until the next one for its key is due.
#[derive(Clone)]
pub(super) struct ScheduledCommand {
    pub assignment: Assignment,
    pub start: Microseconds,
    pub deadline: Microseconds,
}

impl Device {
    fn find_command_status(&mut self) -> Option<CommandStatus> {
        self.get_running_agent().map(|(agent, _)| agent.get_command_status())
    }

    /// Returns the revision with which `command` replaces another that the mesh has failed to decide. `None` stands for 0.
    fn select_revision(&mut self, command: &ScheduledCommand) -> Option<u32> {
        let elapsed_s =
            Some(to_seconds(self.now - command.start)).filter(|time_s| *time_s >= MIN_DECISION_TIMEOUT_S)?;
        let (agent, now) = self.get_running_agent()?;
        let (status, pending) = (agent.get_status(now), agent.get_command_status().pending);
        let pending = pending.iter().find(|pending| pending.get_key() == command.assignment.get_key())?;
        let is_stalled = !status.is_in_contact
            || status.is_log_stalled
            || elapsed_s >= agent.get_acknowledgment_timeout().as_secs_f64();
        Some(pending.revision + u32::from(is_stalled && pending.assignment != command.assignment))
    }

    /// Returns `None` if no agent runs.
    fn sign_and_submit(
        &mut self,
        assignment: &Assignment,
        revision: u32,
    ) -> Option<Result<Ticket, InputError>> {
        let key = self.membership.running.plan.operator_key.clone();
        let (agent, now) = self.get_running_agent()?;
        let version = agent
            .get_command_status()
            .find_value(assignment.get_key())
            .map_or(Some(0), |value| value.version);
        Some(match (agent.get_log_id(), version) {
            (Some(log_id), Some(version)) => agent.submit_command(
                now,
                OperatorCommand::sign_revision(&key, log_id, version, revision, assignment.clone()),
            ),
            (None, _) => Err(InputError::NotStarted),
            (_, None) => Err(InputError::CommandPending(format_key(assignment.get_key()).into())),
        })
    }

    /// Submits `assignment` once, and records a parameter's value in the history.
    pub fn submit_assignment(
        &mut self,
        assignment: &Assignment,
        revision: u32,
    ) -> Result<Option<Ticket>, InputError> {
        let ticket = self.sign_and_submit(assignment, revision).transpose();
        let fields = &self.environment.plan.mesh.get_manifest().workflow.parameters;
        if let Assignment::Parameter(name, Some(value)) = assignment
            && let Some(parameter_index) = fields.iter().position(|field| field.name == *name)
            && !matches!(ticket, Err(InputError::CommandPending(_) | InputError::NotStarted))
        {
            let event = ParameterEvent {
                parameter_index,
                submit_s: to_seconds(self.now),
                ack_s: None,
                value: *value,
            };
            let ticket = ticket.clone().ok().flatten();
            self.client.await_reply(ticket, HistoryEvent::Parameter(event), &mut self.output.history);
        }
        self.drain_agent();
        ticket
    }

    fn schedule_retry(&mut self, command: ScheduledCommand) {
        let time = self.now + to_microseconds(POLL_INTERVAL_S);
        if time < command.deadline {
            self.schedule_action(time, Action::SubmitCommand(Box::new(command)));
        }
    }

    pub fn submit_scheduled_command(&mut self, command: ScheduledCommand) {
        let revision = self.select_revision(&command).unwrap_or(0);
        match self.submit_assignment(&command.assignment, revision) {
            // No agent runs. Unlike a parameter, the list is not submitted again in the next cycle.
            Ok(None) if command.assignment.get_key().is_none() => self.schedule_retry(command),
            Ok(ticket) => {
                self.awaited_commands.extend(ticket.map(|ticket| (self.boot_count, ticket, command)))
            }
            Err(InputError::CommandPending(_) | InputError::NotStarted) => self.schedule_retry(command),
            Err(error) if command.assignment.get_key().is_none() => {
                self.report_violation(format!("the agent refused a suspension: {error}"))
            }
            Err(_) => {}
        }
    }

    pub fn handle_command_receipt(&mut self, ticket: Ticket, receipt: Receipt) {
        let id = (self.boot_count, ticket);
        let position =
            self.awaited_commands.iter().position(|(boot_count, other, _)| (*boot_count, *other) == id);
        if let Some(index) = position.filter(|_| receipt != Receipt::Stored) {
            let (.., command) = self.awaited_commands.remove(index);
            if receipt == Receipt::Superseded {
                self.schedule_retry(command);
            }
        }
    }

    /// Signs `former_values`, or else the default, for each value that the manifest with `version` makes unknown.
    pub fn keep_values(&mut self, version: u32, former_values: Vec<Assignment>) {
        let manifest_version = self.membership.running.plan.mesh.get_manifest().version;
        let is_decided = self.get_running_agent().is_some_and(|(agent, _)| agent.is_manifest_decided());
        if let Some(status) = self.find_command_status().filter(|_| is_decided && manifest_version >= version)
        {
            if status.values.iter().all(|value| !value.is_unknown) {
                return;
            }
            for value in status.values.iter().filter(|value| value.is_unknown) {
                let key = value.key.as_deref();
                if status.pending.iter().all(|pending| pending.get_key() != key) {
                    let manifest = self.membership.running.plan.mesh.get_manifest();
                    let former = former_values.iter().find(|former| former.get_key() == key);
                    let former = former.filter(|former| former.validate(manifest).is_ok()).cloned();
                    drop(
                        self.submit_assignment(&former.unwrap_or_else(|| Assignment::create_default(key)), 0),
                    );
                }
            }
        }
        let time = self.now + to_microseconds(POLL_INTERVAL_S);
        self.schedule_action(time, Action::KeepValues(version, former_values));
    }
}

impl Simulation {
    /// Signs a parameter for the version that the agent of `node` reports, and submits it now.
    pub fn submit_parameter(&mut self, node: NodeId, name: &str, value: f64) -> Result<(), InputError> {
        self.submit_assignment(node, Assignment::Parameter(name.into(), Some(value))).map(drop)
    }

    /// The same for the complete list of suspended devices.
    pub fn submit_suspension(&mut self, node: NodeId, names: Vec<String>) -> Result<(), InputError> {
        self.submit_assignment(node, Assignment::Suspension(names)).map(drop)
    }

    /// The same for any assignment. Returns no ticket if the agent is killed or paused.
    pub fn submit_assignment(
        &mut self,
        node: NodeId,
        assignment: Assignment,
    ) -> Result<Option<Ticket>, InputError> {
        self.scheduler.update_device(node, self.now, |device| device.submit_assignment(&assignment, 0))
    }

    /// Sets whether [`Self::submit_manifest`] also calls [`Self::keep_values`], which it does by default.
    pub fn set_keeps_values(&mut self, keeps_values: bool) {
        self.keeps_values = keeps_values;
    }

    /// Acts as `update-manifest --keep-values` at `node`: once it runs the manifest with `version`, it signs each unknown
    /// value again, as the best informed of the running devices knows it now.
    pub fn keep_values(&mut self, node: NodeId, version: u32) {
        let nodes = (0..self.scheduler.get_device_count() as u32).map(NodeId);
        let statuses = nodes.filter_map(|node| Some(self.get_agent(node)?.get_command_status()));
        let latest = statuses.max_by_key(|status| {
            (status.values.iter().any(|value| value.assignment.is_some()), status.round)
        });
        let values = latest
            .into_iter()
            .flat_map(|status| status.values)
            .filter_map(|value| value.assignment)
            .collect();
        self.scheduler.update_device(node, self.now, |device| device.keep_values(version, values));
    }
}
