//! The public parts of the manifest.

use nexmoor_core::Mesh;
use nexmoor_core::manifest::{ScheduleSegment, WeakNodePolicy, Workflow};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::DeviceName;

/// The devices, links and workflow of a mesh.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MeshReport {
    /// The version of the manifest.
    pub manifest_version: u32,
    /// The devices.
    pub devices: Vec<DeviceReport>,
    /// The undirected radio links.
    pub links: Vec<LinkReport>,
    /// The workflow.
    pub workflow: WorkflowReport,
}

/// One device.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeviceReport {
    /// The device's name.
    pub name: DeviceName,
    /// The operator's group for it, such as a farm.
    pub group: String,
    /// The easting in meters.
    pub x_m: f32,
    /// The northing in meters.
    pub y_m: f32,
}

/// One radio link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LinkReport {
    /// The two ends.
    pub devices: [DeviceName; 2],
    /// The planned fraction of lost frames.
    pub loss: f32,
    /// The planned one-way delay.
    pub delay_ms: f32,
}

/// The fields, stages and schedule of a workflow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WorkflowReport {
    /// The fields of an input.
    pub inputs: Vec<FieldReport>,
    /// The operator-signed parameters.
    pub parameters: Vec<FieldReport>,
    /// The stages, each after its upstream stages.
    pub stages: Vec<StageReport>,
    /// The cycle length.
    pub period_s: f64,
    /// Cycles start when Unix time is this offset modulo `period_s`.
    pub schedule_offset_s: f64,
    /// The scheduled round starts this long into each cycle.
    pub input_window_s: f64,
    /// The cycle numbers: one segment for each `period_s` that the mesh has had, in order. The last may be in the future.
    pub segments: Vec<SegmentReport>,
    /// The time after which a missing device is suspended, or null for never.
    pub absence_timeout_s: Option<f64>,
    /// The age after which an input no longer counts, or null for no limit.
    pub max_input_age_s: Option<f64>,
    /// How weak devices label their answers.
    #[schema(value_type = String)]
    pub weak_nodes: WeakNodePolicy,
}

/// Cycles of one length. The last of them lasts until the next segment starts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SegmentReport {
    /// The number of the first cycle.
    pub first_cycle: u64,
    /// The Unix time at which that cycle starts.
    pub start_unix_s: f64,
    /// The cycle length.
    pub period_s: f64,
    /// The scheduled round starts this long into each cycle.
    pub input_window_s: f64,
}

impl SegmentReport {
    /// Describes `segment`.
    pub fn from_segment(segment: &ScheduleSegment) -> Self {
        Self {
            first_cycle: segment.first_cycle,
            start_unix_s: segment.start_time.as_secs_f64(),
            period_s: segment.period.as_secs_f64(),
            input_window_s: segment.input_window.as_secs_f64(),
        }
    }
}

/// An input field or a parameter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FieldReport {
    /// The name.
    pub name: String,
    /// The smallest valid value, or null for no limit.
    pub minimum: Option<f64>,
    /// The largest valid value, or null for no limit. The manifest may lower it for one device.
    pub maximum: Option<f64>,
}

/// One stage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StageReport {
    /// The stage's name.
    pub name: String,
    /// Its processor.
    pub processor: String,
    /// The stages whose settled values it reads.
    pub upstream: Vec<String>,
}

impl MeshReport {
    /// Describes `mesh`.
    pub fn from_mesh(mesh: &Mesh) -> Self {
        let manifest = mesh.get_manifest();
        let devices = manifest.devices.iter().map(|device| DeviceReport {
            name: DeviceName(device.name.to_string()),
            group: device.group.to_string(),
            x_m: device.position[0],
            y_m: device.position[1],
        });
        let links = manifest.links.iter().map(|link| LinkReport {
            devices: link.nodes.map(|node| DeviceName::from_node(mesh, node)),
            loss: link.loss,
            delay_ms: link.delay_ms,
        });
        Self {
            manifest_version: manifest.version,
            devices: devices.collect(),
            links: links.collect(),
            workflow: WorkflowReport::from_mesh(mesh),
        }
    }
}

impl WorkflowReport {
    /// Describes the workflow of `mesh`.
    pub fn from_mesh(mesh: &Mesh) -> Self {
        let Workflow { inputs, parameters, stages, policy } = &mesh.get_manifest().workflow;
        let describe_field = |name: &str, minimum: f64, maximum: f64| FieldReport {
            name: name.into(),
            minimum: minimum.is_finite().then_some(minimum),
            maximum: maximum.is_finite().then_some(maximum),
        };
        let stage_reports = stages.iter().map(|stage| StageReport {
            name: stage.name.clone(),
            processor: stage.processor.clone(),
            upstream: stage.upstream.iter().map(|index| stages[usize::from(*index)].name.clone()).collect(),
        });
        Self {
            inputs: inputs
                .iter()
                .map(|field| describe_field(&field.name, field.minimum, field.maximum))
                .collect(),
            parameters: parameters
                .iter()
                .map(|field| describe_field(&field.name, field.minimum, field.maximum))
                .collect(),
            stages: stage_reports.collect(),
            period_s: policy.period.as_secs_f64(),
            schedule_offset_s: policy.schedule_offset.as_secs_f64(),
            input_window_s: policy.input_window.as_secs_f64(),
            segments: policy.list_segments().iter().map(SegmentReport::from_segment).collect(),
            absence_timeout_s: policy.absence_timeout.map(|timeout| timeout.as_secs_f64()),
            max_input_age_s: policy.max_input_age.map(|age| age.as_secs_f64()),
            weak_nodes: policy.weak_nodes,
        }
    }
}
