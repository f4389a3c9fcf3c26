//! The part of a manifest that is stored with the state, so that a start under a later manifest can interpret it.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::MemberState;
use crate::crypto::Digest;
use crate::manifest::{Configuration, Device, Manifest};
use crate::time::Duration;
use crate::{Mesh, NodeId, Round, ZoneId};

/// The prefix of a signing key. The planner draws the keys, so no device can choose a collision.
pub(super) type KeyPrefix = [u8; 8];

pub(super) fn get_key_prefix(device: &Device) -> KeyPrefix {
    core::array::from_fn(|index| device.signing_key[index])
}

/// Returns a hash of everything that decides whether an order's signature is valid.
pub(super) fn hash_operator_keys(manifest: &Manifest) -> Digest {
    Digest::compute("operator keys", &(manifest.operator_key, &manifest.delegation))
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ManifestIndex {
    pub digest: Digest,
    /// 0 for a state that has no index.
    pub version: u32,
    pub base_round: Round,
    pub operator_keys: Digest,
    pub period: Duration,
    pub schedule_offset: Duration,
    pub parameter_names: Vec<String>,
    pub regions: Vec<ZoneId>,
    /// The first configuration, while no decision has replaced it. It has the regions only with `has_all_devices`.
    pub first_configuration: Option<Configuration>,
    /// The key and the region of each council member and of each device in the table.
    pub devices: BTreeMap<NodeId, (KeyPrefix, ZoneId)>,
    /// Whether `devices` is complete, as at a present or former council member.
    pub has_all_devices: bool,
}

impl ManifestIndex {
    pub fn new(mesh: &Mesh, node: NodeId, member: &MemberState) -> Self {
        let (manifest, configuration) =
            (mesh.get_manifest(), member.chain.find_configuration(mesh, Round(u64::MAX)));
        let has_all_devices = configuration.council.contains(node) || member.acceptor.has_ever_voted();
        let nodes = (configuration.council.members.iter().copied())
            .chain(member.table.list_nodes())
            .chain(mesh.get_nodes().take_while(|_| has_all_devices));
        let describe_device = |node: NodeId| {
            Some((node, (get_key_prefix(manifest.devices.get(node.to_index())?), mesh.get_node_region(node))))
        };
        let copy_configuration = || Configuration {
            council: configuration.council.clone(),
            regions: if has_all_devices { configuration.regions.clone() } else { Vec::new() },
            ..Default::default()
        };
        Self {
            digest: mesh.get_digest(),
            version: manifest.version,
            base_round: mesh.get_base_round(),
            operator_keys: hash_operator_keys(manifest),
            period: mesh.get_policy().period,
            schedule_offset: mesh.get_policy().schedule_offset,
            parameter_names: (manifest.workflow.parameters.iter())
                .take_while(|_| has_all_devices)
                .map(|field| field.name.clone())
                .collect(),
            regions: mesh.get_regions().into(),
            first_configuration: member.chain.get_decided_configuration().is_none().then(copy_configuration),
            devices: nodes.filter_map(describe_device).collect(),
            has_all_devices,
        }
    }
}
