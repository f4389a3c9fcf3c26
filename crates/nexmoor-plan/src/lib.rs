//! Builds a signed manifest, keys, zones and a report from an operator's files.
//!
//! [`Deployment::read_directory`] reads the files, [`build_plan`] builds the manifest, and [`Report::build`]
//! analyzes it. The result depends only on the deployment, the keys and the time of a [`ScheduleChange`].

mod address;
mod deployment;
mod error;
pub mod files;
mod graph;
mod group_name;
mod keys;
mod layout;
mod lineage;
mod plan;
mod radio;
mod report;
mod schedule;
mod workflow;

pub use deployment::{Deployment, DeviceSpec, MAX_DEVICE_COUNT};
pub use error::PlanError;
pub use group_name::{GroupNames, build_group_key};
pub use keys::{KeyRole, KeySource, Rotation, RunningState, rotate_daily_key, rotate_operator_key};
pub use layout::{LayoutSettings, RowPartition, partition_rows};
pub use lineage::NewEpoch;
pub use plan::{Plan, build_plan};
pub use radio::{DEFAULT_RADIO_PROFILE, RADIO_PROFILES, RadioSettings, get_radio_profile};
pub use report::{
    AllotmentReport, CutVertex, DEFAULT_SUGGESTION_COUNT, DeviceBudget, Prediction, Report, ResourceUse,
    StageReport, SuggestedLink, format_list,
};
pub use schedule::{DEFAULT_SCHEDULE_DELAY, ScheduleChange};
pub use workflow::{
    DerivedFile, IRRIGATION_WORKFLOW, StageBuilder, WorkflowBuilder, WorkflowError, WorkflowLines,
    build_irrigation_workflow, parse_duration, parse_override, parse_workflow,
};
