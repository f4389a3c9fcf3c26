//! What a recorder reads from an agent.

use std::collections::HashSet;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use nexmoor_core::archive::PartStatus;
use nexmoor_core::crypto::PublicKey;
use nexmoor_core::{Agent, Instant, Mesh};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::DeviceName;

/// Which cycles can be fetched through this agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ArchiveReport {
    /// This device.
    pub device: DeviceName,
    /// The version of the agent's software.
    #[serde(default)]
    pub release: String,
    /// The version of the manifest in use.
    pub manifest_version: u32,
    /// The hash of that manifest, as 64 hexadecimal digits.
    pub manifest_digest: String,
    /// The public key that identifies the mesh, as 64 hexadecimal digits.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub recovery_key: PublicKey,
    /// The id of the mesh's log, or null until this device has learned of its start.
    #[serde(default)]
    pub log_id: Option<String>,
    /// The Unix time that the schedule follows.
    pub mesh_unix_s: f64,
    /// The current cycle if its binding round is complete at this device, and otherwise the previous one.
    pub finished_cycle: u64,
    /// The latest cycle that is known at this device to have had a binding round.
    pub latest_binding_cycle: Option<u64>,
    /// The current and the recent site members of this device's region.
    pub holders: Vec<DeviceName>,
    /// The devices that hold delivery reports, in all regions.
    pub report_holders: Vec<DeviceName>,
    /// For each region, the devices that hold its health reports. The first one normally leads the region.
    #[serde(default)]
    pub health_holders: Vec<Vec<DeviceName>>,
}

impl ArchiveReport {
    /// Returns the report of `agent` at `now`.
    pub fn from_agent(agent: &Agent, now: Instant) -> Self {
        let manifest = agent.get_mesh().get_manifest();
        let mut holders = agent.list_archive_holders();
        let mut listed = HashSet::new();
        holders.retain(|node| listed.insert(*node));
        Self {
            device: DeviceName::from_node(agent.get_mesh(), agent.get_node()),
            release: agent.build_health_report().device.release,
            manifest_version: manifest.version,
            manifest_digest: hex::encode(agent.get_mesh().get_digest().0),
            recovery_key: manifest.get_recovery_key(),
            log_id: agent.get_log_id().map(|log_id| log_id.to_string()),
            mesh_unix_s: agent.get_mesh_time(now).as_secs_f64(),
            finished_cycle: agent.get_finished_cycle(now),
            latest_binding_cycle: agent.get_latest_binding_cycle(),
            report_holders: DeviceName::from_nodes(agent.get_mesh(), &agent.list_report_holders()),
            health_holders: (agent.list_health_holders().iter())
                .map(|nodes| DeviceName::from_nodes(agent.get_mesh(), nodes))
                .collect(),
            holders: holders.into_iter().map(|node| DeviceName::from_node(agent.get_mesh(), node)).collect(),
        }
    }

    /// Returns whether the agent runs the manifest of `mesh`.
    pub fn has_manifest(&self, mesh: &Mesh) -> bool {
        let manifest = mesh.get_manifest();
        (self.manifest_version, self.recovery_key) == (manifest.version, manifest.get_recovery_key())
            && self.manifest_digest == hex::encode(mesh.get_digest().0)
    }
}

/// The progress of fetching one part of an archived round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum PartReport {
    /// Repeat the request within 5 s, or the transfer stops.
    Pending,
    /// The device does not hold the part, or does not answer.
    Unavailable,
    /// The part has arrived, and has not been verified.
    Complete {
        /// The part, in Base64.
        content: String,
    },
}

impl From<PartStatus> for PartReport {
    fn from(status: PartStatus) -> Self {
        match status {
            PartStatus::Pending => Self::Pending,
            PartStatus::Unavailable => Self::Unavailable,
            PartStatus::Complete(bytes) => Self::Complete { content: BASE64_STANDARD.encode(bytes) },
        }
    }
}

impl TryFrom<PartReport> for PartStatus {
    type Error = base64::DecodeError;

    fn try_from(report: PartReport) -> Result<Self, Self::Error> {
        Ok(match report {
            PartReport::Pending => Self::Pending,
            PartReport::Unavailable => Self::Unavailable,
            PartReport::Complete { content } => Self::Complete(BASE64_STANDARD.decode(content)?),
        })
    }
}
