//! The JSON documents of the HTTP API, shared by the server and the [`Client`](crate::Client).

mod answer;
mod archive;
mod claim;
mod command;
mod device_name;
mod health;
mod mesh;
mod pubsub;
mod release;
mod start;
mod status;
mod submission;
mod update;

pub use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::answer::{AnswerList, AnswerReport, AnswerValue, BindingWaitOptions, WaitOptions};
pub use self::archive::{ArchiveReport, PartReport};
pub use self::claim::{ClaimOptions, ClaimRequest, DeliveryReceipt, DeliveryRequest, GrantReport};
pub use self::command::{
    AssignmentReport, CommandRequest, ParameterRequest, PendingCommandReport, SuspensionRequest,
};
pub use self::device_name::DeviceName;
pub use self::health::{DeviceHealthReport, HealthOptions, LinkQuality, MeasuredLinkReport};
pub use self::mesh::{
    DeviceReport, FieldReport, LinkReport, MeshReport, SegmentReport, StageReport, WorkflowReport,
};
pub(crate) use self::pubsub::parse_json_text;
pub use self::pubsub::{
    DeliveryReport, PublicationReport, ReadOptions, SubscriptionReport, TagList, TagReport, ValueEncoding,
    VersionReport,
};
pub use self::release::{ActivationRequest, ReleaseReport, StagingReport, UpgradeReport};
pub use self::start::{DeviceDiskReport, DiskPollOptions, DiskPollReport, LogReport, StartRequest};
pub use self::status::{
    CommitteeReport, CommitteeRole, NeighborReport, OperatorReport, ParameterReport, Problem, RefusalReport,
    StatusReport, StorageReport, SuspensionReport,
};
pub use self::submission::{SubmissionOptions, SubmissionReceipt, SubmissionReport};
pub use self::update::{ManifestOptions, ManifestReport, UpdateReport};

/// The body of every 4xx and 5xx response.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ErrorReport {
    /// The cause, for people.
    pub error: String,
    /// The cause, for programs, such as `out_of_range` or `wait_timeout`.
    pub code: String,
    /// The input field or parameter at fault.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    /// The current answer, when a wait timed out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub answer: Option<Box<AnswerReport>>,
}
