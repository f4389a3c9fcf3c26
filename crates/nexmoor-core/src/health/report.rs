//! What a device states about itself to an observer. Ledgers store these encodings.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::crypto::encode_value;
use crate::wire::{Signable, Signed};
use crate::{Mesh, NodeId};

/// The longest encoding of a [`DeviceHealth`], with which any report fits in a chunk.
const MAX_DEVICE_HEALTH_BYTES: usize = 400;

/// The condition of a link at one of its ends. A later variant is worse.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkCondition {
    /// It works about as planned.
    #[default]
    Good,
    /// It has failed during the latest binding round, and works again.
    Interrupted,
    /// It works, with far more loss or delay than planned.
    Degraded,
    /// The neighbor does not answer, or fails its tests.
    Failed,
}

/// One direction of a link, as its sender has measured it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkHealth {
    /// The condition at the latest sample, which follows the binding round.
    pub condition: LinkCondition,
    /// The recent frames whose fate is known, since the condition last changed.
    pub frame_count: u8,
    /// The lost ones among them.
    pub lost_frame_count: u8,
    /// The median of the latest round trips, without airtime.
    pub round_trip_ms: u16,
}

/// What only the driver of an agent knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceHealth {
    /// The running release.
    pub release: String,
    /// The release that is stored and not activated.
    pub staged_release: Option<String>,
    /// The codes of the device's own problems.
    pub problems: Vec<String>,
}

impl DeviceHealth {
    pub(super) fn has_valid_size(&self) -> bool {
        encode_value(self).len() <= MAX_DEVICE_HEALTH_BYTES
    }
}

/// A device's condition at one time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HealthReport {
    pub node: NodeId,
    /// The mesh time.
    pub unix_ms: u64,
    pub device: DeviceHealth,
    /// In the order of the device's neighbors.
    pub links: Vec<LinkHealth>,
}

impl HealthReport {
    /// Returns whether the report has a bounded size, and an entry for each link that its device has in `mesh`.
    pub fn is_well_formed(&self, mesh: &Mesh) -> bool {
        mesh.has_node(self.node)
            && self.links.len() == mesh.get_neighbors(self.node).len()
            && self.device.has_valid_size()
    }

    /// Returns whether the device has a problem, or a link that is not good.
    pub fn has_fault(&self) -> bool {
        !self.device.problems.is_empty()
            || self.links.iter().any(|link| link.condition != LinkCondition::Good)
    }
}

impl Signable for HealthReport {
    const DOMAIN: &'static str = "health report";

    fn get_signer(&self) -> NodeId {
        self.node
    }
}

/// The reports of a holder from some serial number on.
#[derive(Serialize, Deserialize)]
pub struct HealthPage {
    /// Changes when the holder numbers its reports anew.
    pub generation: [u8; 4],
    /// The serial number of the next page.
    pub next_serial: u32,
    /// Whether the holder has no later report.
    pub is_last: bool,
    /// Oldest first.
    pub reports: Vec<Signed<HealthReport>>,
}
