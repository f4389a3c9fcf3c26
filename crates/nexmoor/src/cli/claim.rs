//! `nexmoor claim`: claims a device's allocation in one cycle.

use std::time::Duration;

use anyhow::Context as _;
use nexmoor_agent::ClientError;
use nexmoor_agent::types::{ClaimOptions, ClaimRequest};

use super::connection::ConnectionArguments;
use super::{Context, Outcome};

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// An id that is new for each delivery, such as the output of uuidgen. Repeat it only to retry, and in `report`
    claim_id: String,
    /// Claim only this cycle [default: the current one]
    #[arg(long)]
    cycle: Option<u64>,
    /// How long to wait for the settled binding allocation
    #[arg(long, value_name = "SECONDS", default_value_t = ClaimOptions::default().timeout_s)]
    timeout_s: f64,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let Arguments { claim_id, cycle, timeout_s, connection } = arguments;
    let timeout =
        Duration::try_from_secs_f64(timeout_s).with_context(|| format!("--timeout-s is {timeout_s}"))?;
    let request = ClaimRequest { claim_id, cycle };
    match connection.call_agent(async |client| anyhow::Ok(client.claim_cycle(&request, timeout).await))? {
        Ok(grant) => {
            context.print_result(&grant, || {
                format!(
                    "granted {} in cycle {}, valid for {:.1} s",
                    grant.granted, grant.cycle, grant.valid_for_s
                )
            })?;
            Ok(Outcome::Success)
        }
        Err(ClientError::Refused { status: 409 | 504, report }) => {
            context.print_result(&report, || format!("not granted: {}", report.error))?;
            Ok(Outcome::Unmet)
        }
        Err(error) => Err(error.into()),
    }
}
