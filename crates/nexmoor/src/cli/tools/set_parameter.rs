//! `nexmoor set-parameter`: signs a parameter with the daily or operator key and submits it at any agent.

use std::path::PathBuf;

use nexmoor_agent::read_operator_key;
use nexmoor_core::command::Assignment;

use super::connection::{AcknowledgmentArguments, ConnectionArguments, parse_assignment};
use super::offline_signing::{SigningArguments, print_command};
use super::{Context, Outcome};

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The parameter and its value, such as quota_m3=1800
    #[arg(value_name = "NAME=NUMBER", value_parser = parse_assignment, required_unless_present = "default")]
    assignment: Option<(String, f64)>,
    /// Unset this parameter instead, so that the workflow's default applies
    #[arg(long, value_name = "NAME", conflicts_with = "assignment")]
    default: Option<String>,
    /// daily.key or operator.key from `nexmoor plan`. The key is not sent
    #[arg(long, visible_alias = "operator-key", env = "NEXMOOR_OPERATOR_KEY", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    signing: SigningArguments,
    #[command(flatten)]
    acknowledgment: AcknowledgmentArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let (name, value) = match &arguments.assignment {
        Some((name, value)) => (name.clone(), Some(*value)),
        None => (arguments.default.clone().unwrap_or_default(), None),
    };
    let key = read_operator_key(&arguments.key)?;
    let command = arguments.signing.sign_command(&key, Assignment::Parameter(name.clone(), value));
    if let Some(command) = command.clone().filter(|_| arguments.signing.sign_only) {
        return print_command(command, context);
    }
    let report = arguments.connection.call_agent(async |client| {
        let client = arguments.acknowledgment.configure_client(client)?;
        let report = match (command, value) {
            (Some(command), _) => client.submit_command(command).await?,
            (None, Some(value)) => client.set_parameter(&key, &name, value).await?,
            (None, None) => client.reset_parameter(&key, &name).await?,
        };
        anyhow::Ok(report)
    })?;
    arguments.acknowledgment.print_submission(&report, context)
}
