//! `--sign-only`: signs an operator command on a computer that reaches no agent.

use nexmoor_agent::types::CommandRequest;
use nexmoor_core::LogId;
use nexmoor_core::command::{Assignment, OperatorCommand};
use nexmoor_core::crypto::SigningKey;

use super::{Context, Outcome};

#[derive(clap::Args)]
pub(super) struct SigningArguments {
    /// Print the signed body for the HTTP API, and contact no agent
    #[arg(long, requires_all = ["after_version", "log_id"])]
    pub sign_only: bool,
    /// The version to replace, from an agent's status. The command is refused once the value has changed
    #[arg(long, value_name = "INTEGER", requires = "log_id")]
    after_version: Option<u64>,
    /// The log_id in that status
    #[arg(long, value_name = "HEX", requires = "after_version")]
    log_id: Option<LogId>,
    /// To correct an undecided command for that version: more than its revision in pending_commands
    #[arg(long, value_name = "INTEGER", requires = "after_version")]
    revision: Option<u32>,
}

impl SigningArguments {
    /// Returns whether the arguments name the version to replace.
    pub fn has_version(&self) -> bool {
        self.after_version.is_some()
    }

    /// Signs `assignment`, if the arguments name the version to replace.
    pub fn sign_command(&self, key: &SigningKey, assignment: Assignment) -> Option<OperatorCommand> {
        Some(OperatorCommand::sign_revision(
            key,
            self.log_id?,
            self.after_version?,
            self.revision.unwrap_or(0),
            assignment,
        ))
    }
}

pub(super) fn print_command(command: OperatorCommand, context: &Context) -> anyhow::Result<Outcome> {
    let request = serde_json::to_value(CommandRequest::from(command))?;
    context.print_result(&request, || request.to_string())?;
    Ok(Outcome::Success)
}
