//! `nexmoor submit`: submits or withdraws a device's input.

use anyhow::ensure;
use nexmoor_agent::types::IndexMap;

use super::connection::{AcknowledgmentArguments, ConnectionArguments, parse_assignment};
use super::{Context, Outcome};

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// One value for each input field of the workflow, such as moisture=0.31
    #[arg(required_unless_present = "delete", value_name = "FIELD=NUMBER", value_parser = parse_assignment)]
    values: Vec<(String, f64)>,
    /// Withdraw the input, so that the device does not contribute until its next one
    #[arg(long, conflicts_with = "values")]
    delete: bool,
    #[command(flatten)]
    acknowledgment: AcknowledgmentArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let mut input = IndexMap::new();
    for (field, value) in &arguments.values {
        ensure!(input.insert(field, value).is_none(), "{field} is given more than once");
    }
    let report = arguments.connection.call_agent(async |client| {
        let client = arguments.acknowledgment.configure_client(client)?;
        anyhow::Ok(if arguments.delete {
            client.delete_input().await?
        } else {
            client.submit_input(&input).await?
        })
    })?;
    arguments.acknowledgment.print_submission(&report, context)
}
