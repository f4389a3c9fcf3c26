//! The operator-signed description of a mesh: devices, links, zones and the workflow.

mod acknowledgment_rule;
mod aggregation_keys;
pub(crate) mod alternates;
mod ancestry;
mod comparison;
mod configuration;
mod configuration_change;
mod delegation;
mod extent;
mod feedback;
mod format_v1;
mod format_v3;
mod format_v4;
mod format_v5;
mod format_v6;
mod key_history;
mod lineage;
mod mesh;
mod parameter_history;
mod paths;
mod placement;
mod radio;
mod recurrence;
mod retirement;
mod schedule;
mod signed;
mod workflow;

use alloc::boxed::Box;
use alloc::string::String;
use alloc::vec::Vec;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

pub use self::acknowledgment_rule::ReplicaChangeError;
pub use self::aggregation_keys::IssuedKey;
pub use self::alternates::{Alternates, Center, MAX_ALTERNATE_CENTER_COUNT, Placement, Relocation};
pub use self::ancestry::Ancestry;
pub use self::comparison::{GroupLimit, Loss, UnacceptedLosses, list_allotments};
pub use self::configuration::{Committee, Configuration, Sites};
pub use self::configuration_change::ConfigurationChange;
pub use self::delegation::{Delegation, OperatorCertificate, VERSIONS_PER_GENERATION};
pub(crate) use self::extent::Extent;
pub use self::feedback::StateHistory;
pub use self::recurrence::Recurrence;

pub use self::key_history::{DescentError, KeyHistory};
pub use self::lineage::get_log_version;
pub use self::lineage::{CycleReset, Epoch, Lineage};
pub use self::mesh::{Mesh, Neighbor};
pub use self::parameter_history::ParameterHistory;
pub use self::paths::PathSearch;
pub use self::placement::PinnedCommittees;
pub(crate) use self::placement::{Availability, Repair};
pub use self::radio::{Medium, Radio};
pub use self::retirement::{DecidedCouncil, EpochRequired};
pub use self::schedule::ScheduleSegment;
pub use self::signed::{ChunkVerifier, MAX_CHUNK_BYTES, MAX_MANIFEST_BYTES, ManifestHeader, SignedManifest};
pub(crate) use self::signed::{compute_chunk_digest, list_children};
pub use self::workflow::{
    InputField, ParameterField, Policy, Setting, SparseMatrix, StageSpec, WeakNodePolicy, Workflow,
};
use crate::crypto::PublicKey;
use crate::{NodeId, ZoneId};

/// The format in which manifests are written. Every earlier format is still read.
pub const MANIFEST_FORMAT_VERSION: u8 = 6;
/// The largest number of links of one device, standby links included.
pub const MAX_NEIGHBOR_COUNT: usize = 16;
/// The largest length of [`Zone::site`], and the largest [`Policy::witness_count`].
pub const MAX_SITE_SIZE: usize = 8;

/// Everything that the devices of one mesh must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// Starts at 1 and increases with every fleet change.
    pub version: u32,
    /// The key that signs manifests and parameters.
    pub operator_key: PublicKey,
    /// The recovery key and the daily key.
    pub delegation: Delegation,
    /// How the manifest continues the earlier ones.
    pub lineage: Lineage,
    /// The radio that all devices use.
    pub radio: Radio,
    /// The devices, indexed by [`NodeId`].
    pub devices: Vec<Device>,
    /// The undirected radio links, each listed once.
    pub links: Vec<Link>,
    /// Further links, which may appear. They only carry traffic: no zone, committee, certificate or stage depends on them.
    #[serde(skip)]
    pub standby_links: Vec<Link>,
    /// The zone hierarchy, indexed by [`ZoneId`]. The root is first, and a parent precedes its children.
    pub zones: Vec<Zone>,
    /// The committees to which the mesh may move.
    #[serde(skip)]
    pub alternates: Alternates,
    /// The inputs, parameters, stages and policy.
    pub workflow: Workflow,
}

/// One device. Its strings are inline, since every agent holds every device.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Device {
    /// The operator's unique name for the device, such as `17` or `V-0412`.
    pub name: CompactString,
    /// The operator's group for the device, such as a farm. `nexmoor_plan::build_group_key` compares two.
    pub group: CompactString,
    /// The position in meters. For display only.
    pub position: [f32; 2],
    /// The UDP address, as `host:port`.
    pub address: Option<CompactString>,
    /// The Ed25519 key that verifies the device's signatures.
    pub signing_key: PublicKey,
    /// The X25519 key that authenticates the device's links.
    pub link_key: PublicKey,
    /// The BLS key that verifies the device's votes. Without one, as before format 5, it votes with `signing_key`.
    #[serde(skip)]
    pub aggregation_key: Option<Box<IssuedKey>>,
    /// Pairs of an input field's index and a maximum that is lower than the workflow's for this device.
    pub input_maximums: Vec<(u16, f64)>,
    /// Whether the device only relays and serves in committees. No input of it is valid.
    #[serde(skip)]
    pub is_repeater: bool,
}

/// The prefix of a signing key, which names a device across manifests. The planner draws the keys, so no device can
/// choose a collision.
pub type KeyPrefix = [u8; 8];

impl Device {
    /// Returns the prefix of the signing key, by which earlier logs name this device.
    pub fn get_key_prefix(&self) -> KeyPrefix {
        core::array::from_fn(|index| self.signing_key[index])
    }
}

/// One undirected radio link.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    /// The two ends.
    pub nodes: [NodeId; 2],
    /// The expected fraction of lost frames.
    pub loss: f32,
    /// The expected one-way delay.
    pub delay_ms: f32,
}

/// One zone. A cell has `members` and no `children`; every other zone has `children` only.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Zone {
    /// The child zones, in merge order.
    pub children: Vec<ZoneId>,
    /// The devices of a cell, ascending.
    pub members: Vec<NodeId>,
    /// The first element is the anchor: the device around which the zone's committee is placed. It need not be a
    /// member of the zone. In a mesh with collecting sites, a region's further elements are the anchors of its further
    /// sites. Those of a manifest of release 0.1.0 are ignored.
    pub site: Vec<NodeId>,
}

/// Why a manifest was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ManifestError {
    /// The first byte names another format.
    #[error("manifest format version {0} is not supported; expected 1 to {MANIFEST_FORMAT_VERSION}")]
    UnsupportedFormat(u8),
    /// The bytes do not decode.
    #[error("the manifest is truncated or damaged")]
    Malformed,
    /// The signed form exceeds [`MAX_MANIFEST_BYTES`].
    #[error("the manifest exceeds {MAX_MANIFEST_BYTES} bytes")]
    TooLarge,
    /// The signature is not that of the trusted operator key.
    #[error("the manifest is not signed by this mesh's operator key")]
    BadSignature,
    /// The content breaks a structural rule.
    #[error("invalid manifest: {0}")]
    Invalid(String),
}

impl Manifest {
    /// Returns the planned links, followed by the standby links.
    pub fn list_all_links(&self) -> impl Iterator<Item = &Link> + Clone {
        self.links.iter().chain(&self.standby_links)
    }

    /// Returns the link with `link_index` in [`Self::list_all_links`].
    pub fn get_link(&self, link_index: u32) -> &Link {
        let index = link_index as usize;
        self.links.get(index).unwrap_or_else(|| &self.standby_links[index - self.links.len()])
    }

    /// Decodes the output of [`SignedManifest::get_bytes`], verifying the signature before the content is parsed.
    pub fn decode_signed(bytes: &[u8], trusted_key: &PublicKey) -> Result<Self, ManifestError> {
        SignedManifest::decode(bytes.into(), trusted_key)?.to_manifest()
    }
}
