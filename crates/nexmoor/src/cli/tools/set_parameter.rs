//! `nexmoor set-parameter`: signs a parameter with the daily or operator key and submits it at any agent.

use std::path::PathBuf;
use std::time::SystemTime;

use nexmoor_agent::types::ParameterRequest;
use nexmoor_agent::{compute_next_version, read_operator_key};
use nexmoor_core::input::SignedParameter;

use super::connection::{AcknowledgmentArguments, ConnectionArguments, parse_assignment};
use super::plan_tokens::remove_plan_tokens;
use super::{Context, Outcome};

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The parameter and its value, such as quota_m3=1800
    #[arg(value_name = "NAME=NUMBER", value_parser = parse_assignment)]
    assignment: (String, f64),
    /// daily.key or operator.key from `nexmoor plan`. The key is not sent
    #[arg(long, visible_alias = "operator-key", env = "NEXMOOR_OPERATOR_KEY", value_name = "FILE")]
    key: PathBuf,
    /// The highest version in the mesh wins [default: the highest that the agent knows, plus 1]
    #[arg(long, value_name = "INTEGER")]
    parameter_version: Option<u64>,
    /// Sign the version that follows this one, which an agent's status has reported
    #[arg(long, value_name = "INTEGER", conflicts_with = "parameter_version")]
    after_version: Option<u64>,
    /// Print the signed body for POST /v1/parameters, and contact no agent. The default version is then the Unix time in milliseconds
    #[arg(long)]
    sign_only: bool,
    #[command(flatten)]
    acknowledgment: AcknowledgmentArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let (name, value) = &arguments.assignment;
    let key = read_operator_key(&arguments.key)?;
    let version = arguments.parameter_version.or(arguments.after_version.map(compute_next_version));
    let sign_parameter = |version| SignedParameter::sign(&key, name, version, *value);
    if arguments.sign_only {
        // No agent tells the version in force. If this guess is too low, the submission is refused.
        let version = version.unwrap_or(SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?);
        let request = serde_json::to_value(ParameterRequest::from(sign_parameter(version)))?;
        context.print_result(&request, || request.to_string())?;
        return Ok(Outcome::Success);
    }
    let report = arguments.connection.call_agent(async |client| {
        let client = arguments.acknowledgment.configure_client(client)?;
        let report = match version {
            Some(version) => client.submit_parameter(sign_parameter(version)).await?,
            None => client.set_parameter(&key, name, *value).await?,
        };
        remove_plan_tokens(&client, &arguments.key, &report).await;
        anyhow::Ok(report)
    })?;
    arguments.acknowledgment.print_submission(&report, context)
}
