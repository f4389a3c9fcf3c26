//! `nexmoor set-parameter`: signs a parameter with the daily or operator key and submits it at any agent.

use std::path::PathBuf;
use std::time::SystemTime;

use nexmoor_agent::read_operator_key;
use nexmoor_agent::types::ParameterRequest;
use nexmoor_core::input::SignedParameter;

use super::connection::{AcknowledgmentArguments, ConnectionArguments, parse_assignment};
use super::{Context, Outcome};

/// How far a default version may exceed the clock.
pub(super) const MAX_CLOCK_LEAD_MS: u64 = 60_000;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The parameter and its value, such as quota_m3=1800
    #[arg(value_name = "NAME=NUMBER", value_parser = parse_assignment)]
    assignment: (String, f64),
    /// daily.key or operator.key from `nexmoor plan`. The key is not sent
    #[arg(long, visible_alias = "operator-key", env = "NEXMOOR_OPERATOR_KEY", value_name = "FILE")]
    key: PathBuf,
    /// The highest version in the mesh wins [default: Unix time in milliseconds, or one above the agent's]
    #[arg(long, value_name = "INTEGER")]
    parameter_version: Option<u64>,
    /// Print the signed body for POST /v1/parameters, and contact no agent
    #[arg(long)]
    sign_only: bool,
    #[command(flatten)]
    acknowledgment: AcknowledgmentArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) fn get_unix_time_ms() -> anyhow::Result<u64> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?)
}

/// Returns the default version of a signed value. `stored_version` is the one that the agent reports.
pub(super) fn compute_next_version(unix_time_ms: u64, stored_version: Option<u64>) -> u64 {
    // A corrupt agent could report a huge version, above which no later value could be signed.
    unix_time_ms.max(stored_version.unwrap_or(0).min(unix_time_ms + MAX_CLOCK_LEAD_MS) + 1)
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let (name, value) = &arguments.assignment;
    let key = read_operator_key(&arguments.key)?;
    let unix_time_ms = get_unix_time_ms()?;
    let sign_parameter = |default_version| {
        SignedParameter::sign(&key, name, arguments.parameter_version.unwrap_or(default_version), *value)
    };
    if arguments.sign_only {
        let request = serde_json::to_value(ParameterRequest::from(sign_parameter(unix_time_ms)))?;
        context.print_result(&request, || request.to_string())?;
        return Ok(Outcome::Success);
    }
    let report = arguments.connection.call_agent(async |client| {
        let parameters = client.get_status().await?.parameters;
        let stored = parameters.iter().find(|parameter| parameter.name == *name);
        let version = compute_next_version(unix_time_ms, stored.map(|stored| stored.version));
        let client = arguments.acknowledgment.configure_client(client)?;
        anyhow::Ok(client.submit_parameter(sign_parameter(version)).await?)
    })?;
    arguments.acknowledgment.print_submission(&report, context)
}
