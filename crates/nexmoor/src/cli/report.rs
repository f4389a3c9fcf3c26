//! `nexmoor report`: reports the volume of one delivery.

use anyhow::ensure;
use nexmoor_agent::types::DeliveryRequest;

use super::connection::ConnectionArguments;
use super::{Context, Outcome};

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The id that was given to `claim`, or with --age-s a new one for water without a claim
    claim_id: String,
    /// The final volume, which may be 0
    #[arg(allow_negative_numbers = true)]
    delivered: f64,
    /// The cycle of the grant. The agent's own record of the claim takes precedence
    #[arg(long)]
    cycle: Option<u64>,
    /// Declare water without a claim, as in an outage, that has flowed this long ago
    #[arg(long, value_name = "SECONDS", conflicts_with = "cycle")]
    age_s: Option<f64>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let Arguments { claim_id, delivered, cycle, age_s, connection } = arguments;
    ensure!(delivered.is_finite(), "DELIVERED is {delivered}; expected a finite number");
    ensure!(age_s.is_none_or(f64::is_finite), "--age-s must be a finite number");
    let request = DeliveryRequest { claim_id, delivered, cycle, age_s };
    let receipt = connection.call_agent(async |client| client.report_delivery(&request).await)?;
    context.print_result(&receipt, || {
        let claim =
            receipt.granted.map_or("without a claim".into(), |granted| format!("of {granted} granted"));
        let copies =
            if receipt.is_replicated { "also on another device" } else { "so far on this device only" };
        format!("stored {} {claim} in cycle {}, {copies}", receipt.delivered, receipt.cycle)
    })?;
    Ok(Outcome::Success)
}
