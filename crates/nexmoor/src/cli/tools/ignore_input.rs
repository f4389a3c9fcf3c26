//! `nexmoor ignore-input`: adds an item `DEVICE:FIELD` to the signed list of suspended devices, or removes it.

use std::path::PathBuf;

use nexmoor_agent::read_operator_key;

use super::connection::{AcknowledgmentArguments, ConnectionArguments};
use super::{Context, Outcome};

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The device, by node_id
    device: String,
    /// The input field, such as moisture. A `mean` or `trimmed_mean` stage must read it
    field: String,
    /// Count the sensor's readings again
    #[arg(long)]
    undo: bool,
    /// daily.key or operator.key from `nexmoor plan`. The key is not sent
    #[arg(long, env = "NEXMOOR_OPERATOR_KEY", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    acknowledgment: AcknowledgmentArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let (key, Arguments { device, field, undo, .. }) = (read_operator_key(&arguments.key)?, &arguments);
    let report = arguments.connection.call_agent(async |client| {
        let client = arguments.acknowledgment.configure_client(client)?;
        anyhow::Ok(client.set_input_ignored(&key, device, field, !undo).await?)
    })?;
    context.print_result(&report, || {
        let source = if *undo { "its own value" } else { "the mean" };
        format!("from its next reading on, device {device} submits {source} of {field}\n{}", report.message)
    })?;
    Ok(arguments.acknowledgment.get_outcome(&report))
}
