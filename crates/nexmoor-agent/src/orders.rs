//! Signs parameters and suspension lists with the next version.
//!
//! A refused order is never signed again, since the one that has superseded it may be later than the call.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};

use nexmoor_core::crypto::SigningKey;
use nexmoor_core::input::{SignedParameter, SignedSuspension};
pub use nexmoor_core::manifest::MAX_PLAUSIBLE_VERSION;

use crate::types::SubmissionReport;
use crate::{Client, ClientError, DeviceName};

/// How long to wait for a round to decide the agent's stored list.
const DECISION_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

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
        let status = self.get_status().await?;
        let version =
            compute_next_version(status.find_highest_version(Some(name)).max(status.order_version_floor));
        self.submit_parameter(SignedParameter::sign(key, name, version, value)).await
    }

    /// Replaces the decided list of suspended devices by `devices`.
    pub async fn set_suspension(
        &self,
        key: &SigningKey,
        devices: &[String],
    ) -> Result<SubmissionReport, ClientError> {
        let known_names =
            BTreeSet::from_iter(self.get_mesh().await?.devices.into_iter().map(|device| device.name.0));
        if let Some(name) = devices.iter().find(|name| !known_names.contains(*name)) {
            return Err(ClientError::UnknownDevice(name.clone()));
        }
        Ok(self.update_suspension(key, |_, _| devices.into()).await?.0)
    }

    /// Replaces the decided list of suspended devices by the result of `edit_list`, and returns that too. That function
    /// gets the manifest version and the list.
    ///
    /// Its version follows the decided one, so it is refused if a round has decided any list that `edit_list` did not get.
    pub async fn update_suspension(
        &self,
        key: &SigningKey,
        edit_list: impl Fn(u32, &[DeviceName]) -> Vec<String>,
    ) -> Result<(SubmissionReport, Vec<String>), ClientError> {
        let start = Instant::now();
        loop {
            let status = self.get_status().await?;
            let decided_version = status.decided_suspension_version;
            let version = compute_next_version(decided_version.max(status.order_version_floor));
            let pending =
                status.suspension.filter(|list| list.version > decided_version).map(SignedSuspension::from);
            if let Some(devices) = status
                .decided_suspension
                .as_deref()
                .map(|decided| edit_list(status.manifest_version, decided))
                && pending.is_none_or(|pending| pending.devices == devices && pending.version == version)
            {
                let report =
                    self.submit_suspension(SignedSuspension::sign(key, version, devices.clone())).await?;
                return Ok((report, devices));
            }
            if start.elapsed() >= DECISION_TIMEOUT {
                return Err(ClientError::UndecidedSuspension);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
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
