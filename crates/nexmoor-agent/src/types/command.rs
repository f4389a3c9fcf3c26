//! Operator commands, and the values that they assign.

use std::fmt;

use nexmoor_core::LogId;
use nexmoor_core::command::{Assignment, OperatorCommand};
use nexmoor_core::crypto::Signature;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::DeviceName;

/// Encodes a [`LogId`] as its text.
mod log_id_text {
    use serde::{Deserialize, Deserializer, Serializer, de};

    use super::LogId;

    pub fn serialize<S: Serializer>(log_id: &LogId, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(log_id)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<LogId, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

/// An operator command for a parameter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ParameterRequest {
    /// The `log_id` of the status.
    #[serde(with = "log_id_text")]
    #[schema(value_type = String)]
    pub log_id: LogId,
    /// The parameter's name in the workflow.
    pub name: String,
    /// The version that it replaces, from `decided_parameter_versions` in the status.
    pub after_version: u64,
    /// Above the `revision` in `pending_commands`, to replace that undecided command. The default is 0.
    #[serde(default)]
    pub revision: u32,
    /// The value, or null for the workflow's default.
    pub value: Option<f64>,
    /// The operator's Ed25519 signature, as 128 hexadecimal digits.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub signature: [u8; 64],
}

/// An operator command with the complete list of suspended devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SuspensionRequest {
    /// The `log_id` of the status.
    #[serde(with = "log_id_text")]
    #[schema(value_type = String)]
    pub log_id: LogId,
    /// The version that it replaces: `decided_suspension_version` in the status.
    pub after_version: u64,
    /// Above the `revision` in `pending_commands`, to replace that undecided command. The default is 0.
    #[serde(default)]
    pub revision: u32,
    /// The suspended devices. All others are resumed. An item `DEVICE:FIELD` ignores only that input of the device.
    pub devices: Vec<DeviceName>,
    /// The operator's Ed25519 signature, as 128 hexadecimal digits.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub signature: [u8; 64],
}

/// The body of either route.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
#[allow(missing_docs)]
pub enum CommandRequest {
    Parameter(ParameterRequest),
    Suspension(SuspensionRequest),
}

impl CommandRequest {
    /// Returns the path to which it is posted.
    pub fn get_path(&self) -> &'static str {
        if matches!(self, Self::Parameter(_)) { "/v1/parameters" } else { "/v1/suspension" }
    }
}

impl From<OperatorCommand> for CommandRequest {
    fn from(
        OperatorCommand { log_id, after_version, revision, assignment, signature }: OperatorCommand,
    ) -> Self {
        let signature = signature.to_bytes();
        match assignment.into() {
            AssignmentReport::Parameter { name, value } => {
                Self::Parameter(ParameterRequest { log_id, name, after_version, revision, value, signature })
            }
            AssignmentReport::Suspension { devices } => {
                Self::Suspension(SuspensionRequest { log_id, after_version, revision, devices, signature })
            }
        }
    }
}

impl From<ParameterRequest> for OperatorCommand {
    fn from(
        ParameterRequest { log_id, name, after_version, revision, value, signature }: ParameterRequest,
    ) -> Self {
        let assignment = Assignment::Parameter(name, value);
        Self { log_id, after_version, revision, assignment, signature: Signature::from_bytes(&signature) }
    }
}

impl From<SuspensionRequest> for OperatorCommand {
    fn from(
        SuspensionRequest { log_id, after_version, revision, devices, signature }: SuspensionRequest,
    ) -> Self {
        let assignment = AssignmentReport::Suspension { devices }.into();
        Self { log_id, after_version, revision, assignment, signature: Signature::from_bytes(&signature) }
    }
}

/// A stored command that the next round can take.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PendingCommandReport {
    /// What it assigns.
    #[serde(flatten)]
    pub assignment: AssignmentReport,
    /// A command with a higher revision replaces it until it is decided.
    pub revision: u32,
}

/// A parameter or the list of suspended devices, with a value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum AssignmentReport {
    /// A parameter.
    Parameter {
        /// Its name in the workflow.
        name: String,
        /// Its value, or null for the workflow's default.
        value: Option<f64>,
    },
    /// The list of suspended devices.
    Suspension {
        /// All of them.
        devices: Vec<DeviceName>,
    },
}

impl AssignmentReport {
    /// Returns the name of a parameter, or `None` for the list of suspended devices.
    pub fn get_key(&self) -> Option<&str> {
        if let Self::Parameter { name, .. } = self { Some(name) } else { None }
    }

    /// Joins `assignments` for people.
    pub fn format_list(assignments: &[Self]) -> String {
        assignments.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
    }
}

impl fmt::Display for AssignmentReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Parameter { name, value: Some(value) } => write!(formatter, "{name}={value}"),
            Self::Parameter { name, value: None } => write!(formatter, "{name} unset"),
            Self::Suspension { devices } if devices.is_empty() => formatter.write_str("no suspended device"),
            Self::Suspension { devices } => {
                formatter.write_str("suspended")?;
                devices.iter().try_for_each(|device| write!(formatter, " {device}"))
            }
        }
    }
}

impl From<Assignment> for AssignmentReport {
    fn from(assignment: Assignment) -> Self {
        match assignment {
            Assignment::Parameter(name, value) => Self::Parameter { name, value },
            Assignment::Suspension(names) => {
                Self::Suspension { devices: names.into_iter().map(DeviceName).collect() }
            }
        }
    }
}

impl From<AssignmentReport> for Assignment {
    fn from(report: AssignmentReport) -> Self {
        match report {
            AssignmentReport::Parameter { name, value } => Self::Parameter(name, value),
            AssignmentReport::Suspension { devices } => {
                Self::Suspension(devices.into_iter().map(|name| name.0).collect())
            }
        }
    }
}
