//! The content of a manifest in format version 1, and its conversion to the current [`Manifest`].
//!
//! The encoding is positional, so these structs never change. A field that a later format adds gets its default in
//! the conversion. The types imported from the parent module still encode as in version 1: copy one here before
//! changing it.

use alloc::vec::Vec;

use compact_str::CompactString;
use serde::Deserialize;

use super::{
    Delegation, Device, InputField, Lineage, Link, Manifest, ParameterField, Policy, Radio, StageSpec,
    WeakNodePolicy, Workflow, Zone,
};
use crate::crypto::PublicKey;
use crate::time::Duration;
use crate::{NodeId, ZoneId};

#[derive(Deserialize)]
pub(super) struct ManifestV1 {
    version: u32,
    operator_key: PublicKey,
    radio: RadioV1,
    devices: Vec<DeviceV1>,
    links: Vec<Link>,
    zones: Vec<ZoneV1>,
    workflow: WorkflowV1,
}

#[derive(Deserialize)]
struct RadioV1 {
    bits_per_second: Option<u32>,
    max_frame_bytes: u16,
    frame_overhead_bytes: u16,
}

#[derive(Deserialize)]
struct DeviceV1 {
    name: CompactString,
    group: CompactString,
    position: [f32; 2],
    address: Option<CompactString>,
    signing_key: PublicKey,
    link_key: PublicKey,
    input_maximums: Vec<(u16, f64)>,
}

#[derive(Deserialize)]
struct ZoneV1 {
    children: Vec<ZoneId>,
    members: Vec<NodeId>,
    site: Vec<NodeId>,
}

#[derive(Deserialize)]
struct WorkflowV1 {
    inputs: Vec<InputField>,
    parameters: Vec<ParameterField>,
    stages: Vec<StageSpec>,
    policy: PolicyV1,
}

#[derive(Deserialize)]
struct PolicyV1 {
    period: Duration,
    schedule_offset: Duration,
    input_window: Duration,
    min_round_interval: Duration,
    rounds_per_device: u16,
    absence_timeout: Option<Duration>,
    quorum: f64,
    weak_nodes: WeakNodePolicy,
    witness_count: u8,
    region_size: u32,
    assume_no_corrupt_devices: bool,
    tolerance: f64,
    deadline: Duration,
}

impl From<ManifestV1> for Manifest {
    fn from(manifest: ManifestV1) -> Self {
        let WorkflowV1 { inputs, parameters, stages, policy } = manifest.workflow;
        Self {
            version: manifest.version,
            operator_key: manifest.operator_key,
            delegation: Delegation::default(),
            lineage: Lineage { is_format_1: true, ..Lineage::default() },
            radio: manifest.radio.into(),
            devices: manifest.devices.into_iter().map(Into::into).collect(),
            links: manifest.links,
            standby_links: Vec::new(),
            alternates: Default::default(),
            zones: manifest.zones.into_iter().map(Into::into).collect(),
            workflow: Workflow { inputs, parameters, stages, policy: policy.into() },
        }
    }
}

impl From<RadioV1> for Radio {
    fn from(RadioV1 { bits_per_second, max_frame_bytes, frame_overhead_bytes }: RadioV1) -> Self {
        Self { frame_overhead_bytes, ..Self::new(bits_per_second, max_frame_bytes) }
    }
}

impl From<DeviceV1> for Device {
    fn from(device: DeviceV1) -> Self {
        let DeviceV1 { name, group, position, address, signing_key, link_key, input_maximums } = device;
        Self {
            name,
            group,
            position,
            address,
            signing_key,
            link_key,
            aggregation_key: None,
            input_maximums,
            is_repeater: false,
        }
    }
}

impl From<ZoneV1> for Zone {
    fn from(ZoneV1 { children, members, site }: ZoneV1) -> Self {
        Self { children, members, site }
    }
}

impl From<PolicyV1> for Policy {
    fn from(policy: PolicyV1) -> Self {
        Self {
            period: policy.period,
            schedule_offset: policy.schedule_offset,
            input_window: policy.input_window,
            min_round_interval: policy.min_round_interval,
            rounds_per_device: policy.rounds_per_device,
            absence_timeout: policy.absence_timeout,
            max_input_age: None,
            input_replicas: super::Policy::default().input_replicas,
            quorum: policy.quorum,
            weak_nodes: policy.weak_nodes,
            witness_count: policy.witness_count,
            region_size: policy.region_size,
            shard_size: 0,
            assume_no_corrupt_devices: policy.assume_no_corrupt_devices,
            tolerance: policy.tolerance,
            deadline: policy.deadline,
            segments: Vec::new(),
            numerics_version: 0,
        }
    }
}
