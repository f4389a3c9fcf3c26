//! The condition of any device of the mesh, as that device has signed it.

use nexmoor_core::Mesh;
use nexmoor_core::health::{HealthReport, LinkCondition, LinkHealth};
use nexmoor_core::manifest::Link;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::DeviceName;

/// The planned loss counts as this many frames, so that a few frames do not dominate the estimate.
const PRIOR_FRAME_COUNT: f64 = 4.0;

/// The query of `GET /v1/devices/{device}/health`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HealthOptions {
    /// How long to wait for the reply. The default is a period, since no request leaves during the binding round.
    pub timeout_s: Option<f64>,
}

/// One device's report of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeviceHealthReport {
    /// The device.
    pub device: DeviceName,
    /// The mesh time of the report.
    pub unix_s: f64,
    /// The version of its agent.
    pub release: String,
    /// The release that it has stored and not activated.
    pub staged_release: Option<String>,
    /// The codes of the problems that its own status lists, without those of the whole mesh or in `links`.
    pub problems: Vec<String>,
    /// Its links, as it has measured them in the latest cycle.
    pub links: Vec<MeasuredLinkReport>,
}

/// A link, as one end has measured it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MeasuredLinkReport {
    /// The other end.
    pub neighbor: DeviceName,
    /// `good`, `interrupted`, `degraded` or `failed`.
    #[schema(value_type = String)]
    pub condition: LinkCondition,
    /// The recent frames on which the measurement rests, up to 255. With none, `measured` has the planned values.
    pub frame_count: u8,
    /// What it measures.
    pub measured: LinkQuality,
    /// What links.csv states.
    pub planned: LinkQuality,
}

/// The columns of links.csv.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LinkQuality {
    /// The fraction of transmissions that are lost, before any retries of the MAC.
    pub loss: f64,
    /// The one-way delay, without airtime.
    pub delay_ms: f64,
}

impl LinkQuality {
    /// Returns the quality with a loss in thousandths and a delay in tenths.
    pub fn new(loss: f64, delay_ms: f64) -> Self {
        Self { loss: (loss * 1e3).round() / 1e3, delay_ms: (delay_ms * 10.0).round() / 10.0 }
    }

    /// Returns the planned quality of `link`.
    pub fn from_link(link: &Link) -> Self {
        Self::new(link.loss.into(), link.delay_ms.into())
    }

    fn from_measurement(mesh: &Mesh, link: &Link, health: &LinkHealth) -> Self {
        let attempt_count = f64::from(mesh.get_manifest().radio.mac_retry_count) + 1.0;
        let prior_count = libm::pow(link.loss.into(), attempt_count) * PRIOR_FRAME_COUNT;
        let frame_loss = (f64::from(health.lost_frame_count.min(health.frame_count)) + prior_count)
            / (f64::from(health.frame_count) + PRIOR_FRAME_COUNT);
        // The retries of a MAC hide the loss of a good link.
        let is_hidden =
            attempt_count > 1.0 && (health.condition == LinkCondition::Good || health.lost_frame_count == 0);
        let loss = if is_hidden { link.loss.into() } else { libm::pow(frame_loss, attempt_count.recip()) };
        let delay_ms = if health.frame_count == 0 {
            link.delay_ms.into()
        } else {
            f64::from(health.round_trip_ms) / 2.0
        };
        Self::new(loss, delay_ms)
    }
}

impl std::fmt::Display for LinkQuality {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:.0}% loss, {:.0} ms", self.loss * 1e2, self.delay_ms)
    }
}

impl DeviceHealthReport {
    /// Converts `report`, which must be well formed under `mesh`. It replaces the control characters in its texts.
    pub fn from_report(mesh: &Mesh, report: &HealthReport) -> Self {
        let convert_text = |text: &String| text.replace(char::is_control, "\u{fffd}");
        let links = mesh.get_neighbors(report.node).iter().zip(&report.links).map(|(neighbor, health)| {
            let link = &mesh.get_manifest().links[neighbor.link_index as usize];
            MeasuredLinkReport {
                neighbor: DeviceName::from_node(mesh, neighbor.node),
                condition: health.condition,
                frame_count: health.frame_count,
                measured: LinkQuality::from_measurement(mesh, link, health),
                planned: LinkQuality::from_link(link),
            }
        });
        Self {
            device: DeviceName::from_node(mesh, report.node),
            unix_s: report.unix_ms as f64 / 1e3,
            release: convert_text(&report.device.release),
            staged_release: report.device.staged_release.as_ref().map(convert_text),
            problems: report.device.problems.iter().map(convert_text).collect(),
            links: links.collect(),
        }
    }

    /// Returns whether the device has a problem, or a link that is not good.
    pub fn has_fault(&self) -> bool {
        !self.problems.is_empty() || self.links.iter().any(|link| link.condition != LinkCondition::Good)
    }
}
