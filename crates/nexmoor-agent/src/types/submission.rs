//! The options of a submission, and the reply to it.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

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
