//! Signs parameters and suspension lists with the next version: the highest that the agent knows, plus one.

use std::time::SystemTime;

use nexmoor_core::crypto::SigningKey;
use nexmoor_core::input::{SignedParameter, SignedSuspension};
pub use nexmoor_core::manifest::MAX_PLAUSIBLE_VERSION;

use crate::types::SubmissionReport;
use crate::{Client, ClientError};

/// Returns the version that follows `known_version`.
pub fn compute_next_version(known_version: u64) -> u64 {
    // A corrupt agent must not obtain a signature for a version that has no successor. A constant limit would itself
    // be such a version, so the limit rises with time.
    let unix_time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    known_version.min(MAX_PLAUSIBLE_VERSION + unix_time_ms) + 1
}

impl Client {
    /// Signs a parameter with the next version, and submits it.
    pub async fn set_parameter(
        &self,
        key: &SigningKey,
        name: &str,
        value: f64,
    ) -> Result<SubmissionReport, ClientError> {
        self.submit_next_version(Some(name), |version| {
            self.submit_parameter(SignedParameter::sign(key, name, version, value))
        })
        .await
    }

    /// Signs the complete list of suspended devices with the next version, and submits it.
    pub async fn set_suspension(
        &self,
        key: &SigningKey,
        devices: &[String],
    ) -> Result<SubmissionReport, ClientError> {
        self.submit_next_version(None, |version| {
            self.submit_suspension(SignedSuspension::sign(key, version, devices.into()))
        })
        .await
    }

    /// An agent that has restarted or missed a round learns the version in force only when its order is refused, so
    /// the first refusal is followed by a second attempt.
    async fn submit_next_version<F: Future<Output = Result<SubmissionReport, ClientError>>>(
        &self,
        parameter_name: Option<&str>,
        submit_order: impl Fn(u64) -> F,
    ) -> Result<SubmissionReport, ClientError> {
        let mut is_retry = false;
        loop {
            let status = self.get_status().await?;
            let version = compute_next_version(
                status.find_highest_version(parameter_name).max(status.order_version_floor),
            );
            match submit_order(version).await {
                Err(ClientError::Refused { status: 409, .. }) if !is_retry => is_retry = true,
                result => return result,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_version_is_an_increment_and_always_has_a_successor() {
        for known_version in [0, 1_800_000_000_000, 1_800_000_000_000_000_000, MAX_PLAUSIBLE_VERSION] {
            assert_eq!(compute_next_version(known_version), known_version + 1);
        }
        let version = compute_next_version(u64::MAX);
        std::thread::sleep(std::time::Duration::from_millis(2));
        assert_eq!(compute_next_version(version), version + 1);
    }
}
