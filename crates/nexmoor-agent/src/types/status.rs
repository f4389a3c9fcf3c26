//! An agent's diagnosis of itself.

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{AnswerReport, AssignmentReport, DeviceName, UpdateReport, VersionReport};

/// A snapshot of one agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StatusReport {
    /// The device.
    pub device: DeviceName,
    /// Whether it is a repeater, which takes no input.
    #[serde(default)]
    pub is_repeater: bool,
    /// The version of the agent's software.
    pub release: String,
    /// The signed releases that the device holds.
    #[serde(default)]
    pub upgrade: super::UpgradeReport,
    /// The version of the manifest in use.
    pub manifest_version: u32,
    /// The id of the mesh's log, as 40 hexadecimal digits, or null until this device has learned of its start.
    pub log_id: Option<String>,
    /// The fleet change that is under way, if any.
    pub update: Option<UpdateReport>,
    /// Whether that change retires or replaces this device. The agent then exits for good, so no later water can be reported.
    #[serde(default)]
    pub is_retiring: bool,
    /// The seconds since the agent started.
    pub uptime_s: f64,
    /// The Unix time by which the agent tells the cycle. Unlike the device's clock, it follows the other devices.
    pub mesh_time_unix_s: f64,
    /// The latest round that is known to be decided.
    pub round: u64,
    /// The incarnation of this boot.
    pub incarnation: u64,
    /// Whether the agent is still waiting for a decided round that holds this boot.
    pub is_catching_up: bool,
    /// Whether submissions are acknowledged rather than only stored.
    pub is_in_contact: bool,
    /// Whether a round is due and none is being decided.
    pub is_log_stalled: bool,
    /// Whether the running manifest retires a quorum of the council that this device knows, and so needs a new epoch.
    pub is_epoch_required: bool,
    /// The longest time from a submission to its acknowledgment in an ordinary cycle.
    pub acknowledgment_timeout_s: Option<f64>,
    /// The latest stored input.
    pub input: Option<IndexMap<String, f64>>,
    /// The seconds since `input` was submitted, to within one second.
    pub input_age_s: Option<f64>,
    /// The version of the latest stored input or deletion. It gets one only once the agent has caught up.
    pub stored_version: Option<VersionReport>,
    /// The version of the latest acknowledged input or deletion.
    pub acknowledged_version: Option<VersionReport>,
    /// The inputs that were refused since the latest valid one or the agent's start.
    pub refused_inputs: Option<RefusalReport>,
    /// The site that collects this device's input, or null with `input_replicas = 0`.
    pub replicas: Option<CommitteeReport>,
    /// The committee that decides the rounds.
    pub council: Option<CommitteeReport>,
    /// The committees of which this device is a member.
    pub committees: Vec<CommitteeReport>,
    /// The devices on which a fleet change cannot rely: the absent ones, and the suspended or excluded ones that are in
    /// no site and no root. It is empty while the rounds do not settle.
    pub unavailable_devices: Vec<DeviceName>,
    /// The operator's parameters, suspensions and commands.
    #[serde(flatten)]
    pub operator: OperatorReport,
    /// The neighbors that this device accuses of sending garbage.
    pub suspects: Vec<DeviceName>,
    /// The radio neighbors.
    pub neighbors: Vec<NeighborReport>,
    /// The bytes of messages that wait for an acknowledgment.
    pub pending_bytes: usize,
    /// Whether the device has used up its airtime budget, so that messages wait for the refill.
    pub is_airtime_exhausted: bool,
    /// The condition of the data directory.
    pub storage: StorageReport,
    /// The answer of each stage.
    pub answers: Vec<AnswerReport>,
    /// The faults of this device and its links. The answers explain themselves.
    pub problems: Vec<Problem>,
    /// The faults of other devices that the latest round shows.
    #[serde(default)]
    pub mesh_problems: Vec<Problem>,
}

impl StatusReport {
    /// Returns whether the agent knows a decision under the manifest that it runs.
    pub fn has_decided_manifest(&self) -> bool {
        self.operator.decided_manifest_version >= self.manifest_version
    }
}

/// The operator's values in the latest decision that an agent knows. A version is the round of a value's last change, or 0.
/// It is null while the agent awaits the first decision of a manifest that changes it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OperatorReport {
    /// The manifest version of that decision, or 0 without one.
    pub decided_manifest_version: u32,
    /// The parameters that the operator has set.
    pub parameters: Vec<ParameterReport>,
    /// The version of every parameter, which a command names as `after_version`.
    pub decided_parameter_versions: IndexMap<String, Option<u64>>,
    /// The parameters that the operator has yet to sign after an epoch.
    pub unknown_parameters: Vec<String>,
    /// The list of suspended devices, or null if it was never set or is unknown.
    pub suspension: Option<SuspensionReport>,
    /// The version of that list, which a command names as `after_version`.
    pub decided_suspension_version: Option<u64>,
    /// The devices in that list, or null until the operator has signed it after an epoch.
    pub decided_suspension: Option<Vec<DeviceName>>,
    /// The unknown values as the agent had last seen them. It is empty if another survivor has seen a later change.
    pub values_before_epoch: Vec<AssignmentReport>,
    /// The unknown parameters whose value before the epoch would override a default that has changed since.
    pub changed_defaults: Vec<String>,
    /// The stored commands that the next round can take, at most one for each value.
    pub pending_commands: Vec<super::PendingCommandReport>,
    /// The commands that this agent had stored, and that no round will take. Each is listed until its value changes again.
    pub refused_commands: Vec<AssignmentReport>,
}

impl OperatorReport {
    /// Returns the version of the parameter `key`, or with `None`, of the list of suspended devices. A parameter that the
    /// workflow lacks has version 0, so that the agent can name the error.
    pub fn find_version(&self, key: Option<&str>) -> Option<u64> {
        match key {
            Some(name) => self.decided_parameter_versions.get(name).copied().unwrap_or(Some(0)),
            None => self.decided_suspension_version,
        }
    }

    /// Returns the pending command for the parameter `key`, or with `None`, for the list of suspended devices.
    pub fn find_pending_command(&self, key: Option<&str>) -> Option<&super::PendingCommandReport> {
        self.pending_commands.iter().find(|command| command.assignment.get_key() == key)
    }

    /// Returns the names of the unknown parameters, and `None` if the list of suspended devices is unknown.
    pub fn list_unknown_keys(&self) -> Vec<Option<&str>> {
        let names = self.unknown_parameters.iter().map(|name| Some(name.as_str()));
        names.chain(self.decided_suspension.is_none().then_some(None)).collect()
    }
}

/// Consecutive refused inputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RefusalReport {
    /// Their number.
    pub count: u64,
    /// Why the latest was refused.
    pub last_error: String,
}

/// The job of a committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CommitteeRole {
    /// Decides rounds and configurations.
    Council,
    /// Combines the regions' values.
    Root,
    /// A site: collects or stores the inputs of one region, and computes its values.
    Replicas,
}

/// One committee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CommitteeReport {
    /// Its job.
    pub role: CommitteeRole,
    /// Its members.
    pub members: Vec<DeviceName>,
    /// The number of members that must be reachable.
    pub quorum: u8,
}

/// A decided parameter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ParameterReport {
    /// The parameter's name.
    pub name: String,
    /// The round of its last change.
    pub version: Option<u64>,
    /// The value.
    pub value: f64,
}

/// The decided list of suspended devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SuspensionReport {
    /// The round of its last change.
    pub version: Option<u64>,
    /// The devices.
    pub devices: Vec<DeviceName>,
}

/// One neighbor, as this device sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NeighborReport {
    /// The neighbor.
    pub device: DeviceName,
    /// Its UDP address, or null if it has none or its host name does not resolve.
    pub address: Option<String>,
    /// Whether links.csv lists the link as standby. It is then no problem if the link is unresponsive.
    #[serde(default)]
    pub is_standby: bool,
    /// Whether the link has a session and acknowledges frames.
    pub is_responsive: bool,
    /// Whether the neighbor recently sent garbage.
    pub is_caught: bool,
    /// Whether the link is down and the neighbor's latest handshake failed authentication.
    pub has_key_mismatch: bool,
    /// The neighbor's link version, if the link is down because that differs from this release's. 4 stands for 4 or earlier.
    pub other_link_version: Option<u8>,
    /// The parts that differ, such as `links`, if the neighbor runs another manifest with the same version.
    pub manifest_conflicts: Vec<String>,
    /// The id of the neighbor's log if it has had another start than this device, or null.
    pub conflicting_log_id: Option<String>,
    /// The smoothed round-trip time.
    pub round_trip_ms: f64,
    /// The estimated fraction of the frames to the neighbor that are lost, collisions included.
    pub loss: f64,
    /// The rate that the backoff and the airtime budget allow, or null on a radio without a rate limit.
    pub bits_per_second: Option<u32>,
    /// The mean pause before a retransmission. It is 0 after an acknowledgment.
    pub backoff_ms: f64,
    /// The largest frame that is sent while the link loses longer ones, or null if the radio's limit applies.
    pub reduced_frame_bytes: Option<usize>,
}

/// The condition of the data directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StorageReport {
    /// The error of the latest write, or null if it succeeded.
    pub write_error: Option<String>,
    /// What was found damaged when the agent started.
    pub damage: Option<String>,
    /// Why the newest manifest is only in memory, or null if it is durable.
    pub manifest_write_error: Option<String>,
}

/// One fault, with what to do about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// The fault, for programs, such as `neighbor_unresponsive`.
    pub code: String,
    /// The neighbor, if the fault is that of one link.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub neighbor: Option<DeviceName>,
    /// The fault, for people.
    pub explanation: String,
    /// What to do.
    pub remedy: String,
}
