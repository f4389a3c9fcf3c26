//! Submitted parameters and suspensions, and the reply to any submission.

use nexmoor_core::crypto::Signature;
use nexmoor_core::input::{SignedParameter, SignedSuspension};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::DeviceName;

/// An operator-signed parameter value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ParameterRequest {
    /// The parameter's name in the workflow.
    pub name: String,
    /// It must exceed the version that the agent stores.
    pub version: u64,
    /// The value.
    pub value: f64,
    /// The operator's Ed25519 signature, as 128 hexadecimal digits.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub signature: [u8; 64],
}

impl From<SignedParameter> for ParameterRequest {
    fn from(SignedParameter { name, version, value, signature }: SignedParameter) -> Self {
        Self { name, version, value, signature: signature.to_bytes() }
    }
}

impl From<ParameterRequest> for SignedParameter {
    fn from(ParameterRequest { name, version, value, signature }: ParameterRequest) -> Self {
        Self { name, version, value, signature: Signature::from_bytes(&signature) }
    }
}

/// The complete operator-signed list of suspended devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SuspensionRequest {
    /// It must exceed the version that the agent stores.
    pub version: u64,
    /// The suspended devices. All others are resumed.
    pub devices: Vec<DeviceName>,
    /// The operator's Ed25519 signature, as 128 hexadecimal digits.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub signature: [u8; 64],
}

impl From<SignedSuspension> for SuspensionRequest {
    fn from(SignedSuspension { version, devices, signature }: SignedSuspension) -> Self {
        Self {
            version,
            devices: devices.into_iter().map(DeviceName).collect(),
            signature: signature.to_bytes(),
        }
    }
}

impl From<SuspensionRequest> for SignedSuspension {
    fn from(SuspensionRequest { version, devices, signature }: SuspensionRequest) -> Self {
        let devices = devices.into_iter().map(|name| name.0).collect();
        Self { version, devices, signature: Signature::from_bytes(&signature) }
    }
}

/// How long a submission waits for its acknowledgment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SubmissionOptions {
    /// The seconds until the reply is 202. With 0, it follows the local write. The default grows with the mesh, up to 25.
    #[param(minimum = 0, maximum = 3600)]
    pub timeout_s: Option<f64>,
}

/// What a durable submission guarantees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SubmissionReceipt {
    /// HTTP 200: a decided round holds the value, and every later round counts it or a newer one.
    Acknowledged,
    /// HTTP 202: the value survives a crash, and the next round that reaches the device counts it.
    Stored,
}

/// The reply to a submission that is durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SubmissionReport {
    /// What the agent guarantees.
    pub receipt: SubmissionReceipt,
    /// The same, for people.
    pub message: String,
}
