//! `nexmoor set-parameter`: signs a parameter with the daily or operator key and submits it at any agent.

use std::path::PathBuf;
use std::time::SystemTime;

use nexmoor_agent::read_operator_key;
use nexmoor_agent::types::ParameterRequest;
use nexmoor_core::input::SignedParameter;

use super::connection::{ConnectionArguments, parse_assignment, print_submission};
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
    connection: ConnectionArguments,
}

pub(super) fn get_unix_time_ms() -> anyhow::Result<u64> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?)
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
        // A corrupt agent could report a huge version, above which no later value could be signed.
        let stored_version = stored.map_or(0, |stored| stored.version.min(unix_time_ms + MAX_CLOCK_LEAD_MS));
        client.submit_parameter(sign_parameter(unix_time_ms.max(stored_version + 1))).await
    })?;
    print_submission(&report, context)
}
