//! The part of `nexmoor update-manifest` that signs the operator's values again after an epoch.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use nexmoor_agent::types::{AssignmentReport, OperatorReport};
use nexmoor_agent::{Client, ClientError, ValueRecovery, read_operator_key};
use nexmoor_core::Round;
use nexmoor_core::command::format_key;
use nexmoor_core::crypto::SigningKey;
use nexmoor_core::manifest::get_log_version;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[group(skip)]
pub(super) struct RecoveryArguments {
    /// After an epoch, sign the parameters and suspensions that the agent had last seen, which continues the stored state. It implies --wait
    #[arg(long, conflicts_with = "reset_values")]
    keep_values: bool,
    /// After an epoch, sign the default of each value that is still unknown, and no suspension. It implies --wait
    #[arg(long)]
    reset_values: bool,
    /// The key that signs those values [default: operator.key beside the manifest]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// How long to wait for a round to decide those values
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout_s: u64,
}

pub(super) struct Recovery {
    kind: ValueRecovery,
    key: SigningKey,
    timeout: Duration,
}

impl RecoveryArguments {
    /// Reads the key, so that a missing one fails before the manifest is submitted.
    pub fn prepare_recovery(&self, manifest_path: &Path) -> anyhow::Result<Option<Recovery>> {
        let kind = match (self.keep_values, self.reset_values) {
            (true, _) => ValueRecovery::Keep,
            (_, true) => ValueRecovery::Reset,
            _ => return Ok(None),
        };
        let key_path = self.key.clone().unwrap_or_else(|| manifest_path.with_file_name("operator.key"));
        let key =
            read_operator_key(&key_path).context("cannot read the key that signs the values; pass --key")?;
        Ok(Some(Recovery { kind, key, timeout: Duration::from_secs(self.timeout_s) }))
    }
}

/// Returns the name of each value that is set, and that no command has changed under the manifest of `report`.
fn list_kept_values(report: &OperatorReport) -> Vec<&str> {
    let is_kept = |version: Option<u64>| {
        let previous_round = Round(version.unwrap_or(0).saturating_sub(1));
        get_log_version(previous_round) < report.decided_manifest_version.into()
    };
    let parameters = report.parameters.iter().filter(|parameter| is_kept(parameter.version));
    let suspension =
        report.suspension.iter().filter(|list| is_kept(list.version) && !list.devices.is_empty());
    parameters.map(|parameter| parameter.name.as_str()).chain(suspension.map(|_| format_key(None))).collect()
}

impl Recovery {
    /// Signs the unknown values once the epoch has begun, waits until none is left, and returns what it has signed.
    pub async fn sign_values(&self, client: &Client) -> anyhow::Result<Vec<AssignmentReport>> {
        let (start, mut signed) = (Instant::now(), Vec::new());
        loop {
            match client.recover_values(&self.key, self.kind).await {
                Err(ClientError::Undecided(_) | ClientError::NotStarted) => {}
                result => signed.extend(result?),
            }
            let status = client.get_status().await?;
            // Retiring a quorum makes the values unknown too, which only the manifest's first decision shows.
            if status.has_decided_manifest() && status.operator.list_unknown_keys().is_empty() {
                let kept = list_kept_values(&status.operator);
                ensure!(
                    self.kind == ValueRecovery::Keep || kept.is_empty(),
                    "no acknowledged value can have been lost, so --reset-values has left these in force: {}; unset them \
                     with `nexmoor set-parameter --default NAME` and `nexmoor resume --all`",
                    kept.join(", ")
                );
                return Ok(signed);
            }
            ensure!(
                start.elapsed() < self.timeout,
                "no round has decided the values within --timeout-s; read the problems in `nexmoor status`, and run this \
                 command again"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Tells the operator what an epoch makes unknown, and how to go on.
pub(super) fn format_epoch_notice(values: &[AssignmentReport]) -> String {
    let remedy = match values {
        [] => "This agent has not seen them. To sign the last ones, run this command with --keep-values at an --agent \
               whose disk has survived."
            .into(),
        values => format!(
            "This agent had last seen: {}.\nIf those are current, run this command again with --keep-values.",
            AssignmentReport::format_list(values)
        ),
    };
    format!(
        "The epoch keeps the parameters, the suspensions and the stored state. If the council has lost members or its quorum of \
         disks, the values are unknown, and answers are partial until you sign them.\n{remedy}\n\
         Otherwise set them with `nexmoor set-parameter` and `nexmoor suspend --replace`, and pass --reset-values for the rest."
    )
}
