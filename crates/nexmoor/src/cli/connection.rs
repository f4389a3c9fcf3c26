//! The options and output that the clients of an agent's API share.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context as _;
use nexmoor_agent::types::{SubmissionReceipt, SubmissionReport};
use nexmoor_agent::{Client, DEFAULT_API_ADDRESS};

use super::{Context, Outcome};

#[derive(clap::Args)]
pub(super) struct TokenArguments {
    /// A file that holds the API's bearer token
    #[arg(long, env = "NEXMOOR_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
}

impl TokenArguments {
    pub fn read_token(&self) -> anyhow::Result<Option<String>> {
        let Some(path) = &self.token_file else { return Ok(None) };
        let content = fs::read_to_string(path).with_context(|| format!("token file {}", path.display()))?;
        Ok(Some(content.trim().into()))
    }
}

#[derive(clap::Args)]
pub(super) struct ConnectionArguments {
    /// The address of the agent's HTTP API
    #[arg(long, env = "NEXMOOR_AGENT", value_name = "HOST:PORT", default_value_t = DEFAULT_API_ADDRESS.to_string())]
    agent: String,
    #[command(flatten)]
    token: TokenArguments,
}

impl ConnectionArguments {
    pub fn build_client(&self) -> anyhow::Result<Client> {
        Ok(Client::new(&self.agent)?.with_token(self.token.read_token()?))
    }

    /// Runs `function` with a client, on a runtime of its own.
    pub fn call_agent<T, E: Into<anyhow::Error>>(
        &self,
        function: impl AsyncFnOnce(Client) -> Result<T, E>,
    ) -> anyhow::Result<T> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(function(self.build_client()?)).map_err(Into::into)
    }
}

#[derive(clap::Args)]
pub(super) struct AcknowledgmentArguments {
    /// How long to wait for the mesh's acknowledgment [default: as long as an ordinary cycle needs]
    #[arg(long, value_name = "SECONDS")]
    timeout_s: Option<f64>,
    /// Succeed once the agent has stored the value, without waiting for the acknowledgment
    #[arg(long, conflicts_with = "timeout_s")]
    no_wait: bool,
}

impl AcknowledgmentArguments {
    pub fn configure_client(&self, client: Client) -> anyhow::Result<Client> {
        let Some(timeout_s) = self.timeout_s.or(self.no_wait.then_some(0.0)) else { return Ok(client) };
        let timeout =
            Duration::try_from_secs_f64(timeout_s).with_context(|| format!("--timeout-s is {timeout_s}"))?;
        Ok(client.with_acknowledgment_timeout(timeout))
    }

    /// Returns success for an acknowledgment, and under `--no-wait` for any receipt.
    pub fn get_outcome(&self, report: &SubmissionReport) -> Outcome {
        if self.no_wait || report.receipt == SubmissionReceipt::Acknowledged {
            Outcome::Success
        } else {
            Outcome::Unmet
        }
    }

    pub fn print_submission(&self, report: &SubmissionReport, context: &Context) -> anyhow::Result<Outcome> {
        context.print_result(report, || report.message.clone())?;
        Ok(self.get_outcome(report))
    }
}

/// Parses `NAME=NUMBER`.
pub(super) fn parse_assignment(text: &str) -> Result<(String, f64), String> {
    let (name, value) = text.rsplit_once('=').ok_or("expected NAME=NUMBER")?;
    match value.trim().parse::<f64>() {
        Ok(number) if number.is_finite() => Ok((name.trim().into(), number)),
        _ if value.contains('%') => {
            Err(format!("{name} is {value:?}, which is in percent; divide it by 100, as in 0.25 for 25%"))
        }
        _ => Err(format!("{name} is {value:?}; expected a finite number such as 0.25")),
    }
}
