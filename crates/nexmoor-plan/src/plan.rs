//! Turns a deployment into a signed manifest whose every stage is known to build.

mod state;
mod summary_size;
mod table_size;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use nexmoor_core::crypto::{DeviceKeys, SigningKey};
use nexmoor_core::manifest::{Device, Lineage, Loss, MAX_CHUNK_BYTES, SignedManifest, Zone};
use nexmoor_core::stage::{Algorithm, Registry, SettingError, StageCost};
use nexmoor_core::wire::{Certificate, Signatures, Statement, VoteKey};
use nexmoor_core::{Manifest, Mesh, NodeId};

use crate::deployment::check_device_count;
use crate::keys::{
    DeviceKeyPairs, KeyRole, Keys, benefits_from_aggregation, get_public_key, issue_aggregation_keys,
};
use crate::layout::{build_zones, select_alternates};
use crate::lineage::{build_lineage, check_committees, pin_committees};
use crate::{Deployment, DeviceSpec, GroupNames, KeySource, PlanError};

/// The sizes of a manifest's chunks. `journal/decisions/fleet-changes.md` compares others.
const MIN_CHUNK_BYTES: usize = 256;
const MEAN_CHUNK_BYTES: usize = 512;

/// Everything that is needed to start a mesh.
pub struct Plan {
    /// The indexed manifest.
    pub mesh: Arc<Mesh>,
    /// The algorithm of each stage.
    pub stages: Arc<[Arc<dyn Algorithm>]>,
    /// The signed form of the manifest.
    pub signed_manifest: Arc<SignedManifest>,
    /// The key that signs manifests and parameters. It must never reach a device.
    pub operator_key: SigningKey,
    /// The keys that this plan created, other than device keys. A mesh's later plans create none.
    pub issued_keys: Vec<(KeyRole, SigningKey)>,
    /// The private keys, in device order. A later plan of a mesh with random keys has only those of the added and
    /// replaced devices; see [`Self::list_device_keys`].
    pub device_keys: Vec<DeviceKeys>,
    /// The lines that each stage's processor wrote for the [`Report`](crate::Report).
    pub stage_notes: Vec<Vec<String>>,
    /// The cost that each stage's processor predicted.
    pub stage_costs: Vec<Option<StageCost>>,
}

impl Plan {
    /// Returns the key with which `node` votes, for tests. Panics unless the plan has every device's keys.
    pub fn derive_vote_key(&self, node: NodeId) -> VoteKey {
        VoteKey::new(self.mesh.get_manifest(), node, &self.device_keys[node.to_index()])
    }

    /// Returns `content` with the signatures of `signers`, for tests. Panics unless the plan has every device's keys.
    pub fn certify_statement<T: Statement>(&self, content: T, signers: &[NodeId]) -> Arc<Certificate<T>> {
        let digest = content.get_digest(&self.mesh);
        let shares = signers.iter().map(|node| Signatures::sign(*node, &self.derive_vote_key(*node), digest));
        let signatures = shares.fold(Signatures::default(), |sum, share| sum.merge(&share).unwrap_or(sum));
        Arc::new(Certificate { content, signatures })
    }

    /// Returns each of `device_keys` with its device.
    pub fn list_device_keys(&self) -> impl Iterator<Item = (&Device, &DeviceKeys)> {
        let secrets: HashMap<_, _> =
            self.device_keys.iter().map(|keys| (get_public_key(&keys.to_signing_key()), keys)).collect();
        let devices = self.mesh.get_manifest().devices.iter();
        devices.filter_map(move |device| Some((device, *secrets.get(&device.signing_key)?)))
    }
}

/// Issues keys, computes zones and their anchors, lets each processor prepare its data, and signs the manifest.
pub fn build_plan(
    deployment: &Deployment,
    registry: &Registry,
    key_source: KeySource,
) -> Result<Plan, PlanError> {
    let build = |deployment: &Deployment| build_plan_of_any_size(deployment, registry, key_source);
    let plan = build(deployment)?;
    table_size::check_table_sizes(&plan, deployment, (key_source.get_previous_manifest(), registry), build)?;
    Ok(plan)
}

fn build_plan_of_any_size(
    deployment: &Deployment,
    registry: &Registry,
    key_source: KeySource,
) -> Result<Plan, PlanError> {
    let locate = |error: SettingError| {
        deployment.workflow_lines.build_error(&format!("stage.{}.{}", error.stage, error.key), &error)
    };
    let index_manifest = |manifest| Mesh::new(manifest).map_err(|error| PlanError::new(error.to_string()));
    check_devices(&deployment.devices)?;
    let keys = key_source.issue_keys(&deployment.devices)?;
    let mut manifest = build_manifest(deployment, &keys);
    if let KeySource::Previous { manifest: previous, .. } = key_source {
        manifest = index_manifest(manifest)?.into_manifest();
        manifest.check_acknowledgment_rule(previous).map_err(|error| PlanError::new(error.to_string()))?;
        deployment.schedule_change.continue_schedule(previous, &mut manifest);
        manifest.lineage =
            build_lineage(previous, &manifest, deployment.new_epoch.as_ref(), &deployment.avoided)?;
        let names = deployment.may_drop_inputs.then(|| Loss::INPUTS.into()).into_iter();
        let names = names.chain(deployment.accepted_losses.iter().cloned());
        manifest.lineage.ancestry.accept_losses(names, manifest.version);
    }
    manifest.lineage.ancestry.overrides = deployment.recorded_overrides.clone();
    // Indexing a manifest with one zone validates the links and the policy, on which the layout relies.
    let mesh = index_manifest(manifest)?;
    deployment.check_links()?;
    deployment.file_periods.check_period(mesh.get_policy().period)?;
    let zones = build_zones(&mesh, deployment.layout)?;
    let mesh = index_manifest(Manifest { zones, ..mesh.into_manifest() })?;
    let mesh = pin_committees(mesh)?;
    check_committees(&mesh)?;

    let mut specs = deployment.workflow.stages.clone();
    let (mut stage_notes, mut stage_costs) = (Vec::new(), Vec::new());
    for spec in &mut specs {
        let factory = registry.get_factory(spec).map_err(locate)?;
        let preparation = factory.prepare_with_cost(&mesh, spec).map_err(locate)?;
        stage_notes.push(preparation.notes);
        stage_costs.push(preparation.cost);
    }
    let alternates = select_alternates(&mesh);
    let mut manifest = Manifest { alternates, ..mesh.into_manifest() };
    manifest.workflow.stages = specs;
    manifest.delegation.aggregation_issuers.clear();
    if deployment.aggregates_signatures.unwrap_or(benefits_from_aggregation(&manifest)) {
        issue_aggregation_keys(&mut manifest, key_source.get_previous_manifest(), &keys.device_seed);
    }
    let mut mesh = index_manifest(manifest)?;
    let mut stages = registry.build_stages(&mesh).map_err(locate)?;
    let previous = key_source.get_previous_manifest();
    let histories = state::list_histories(&mesh, &stages, previous, deployment.unix_time).map_err(locate)?;
    if !histories.is_empty() || previous.is_some_and(|previous| previous.workflow.has_state()) {
        let mut manifest = mesh.into_manifest();
        state::record_histories(&mut manifest, &histories, previous);
        mesh = index_manifest(manifest)?;
        stages = registry.build_stages(&mesh).map_err(locate)?;
    }
    let (manifest, running) = (mesh.get_manifest(), deployment.running_manifest.as_ref().or(previous));
    if let Some((running, previous)) = running.zip(previous) {
        state::check_losses((&mesh, &stages), [running, previous], registry)?;
    }
    for (spec, notes) in manifest.workflow.stages.iter().zip(&mut stage_notes) {
        notes.extend(state::describe_state(manifest, spec, running));
    }
    let mesh = Arc::new(mesh);
    summary_size::check_summary_size(&mesh, &stages)?;
    Ok(Plan {
        stages,
        signed_manifest: Arc::new(sign_manifest(mesh.get_manifest(), &keys.operator_key)?),
        operator_key: keys.operator_key,
        issued_keys: keys.issued_keys,
        device_keys: keys.devices.into_iter().filter_map(|keys| keys.secrets).collect(),
        stage_notes,
        stage_costs,
        mesh,
    })
}

pub(crate) fn sign_manifest(
    manifest: &Manifest,
    operator_key: &SigningKey,
) -> Result<SignedManifest, PlanError> {
    SignedManifest::sign(manifest, operator_key, find_chunk_boundary)
        .map_err(|error| PlanError::new(error.to_string()))
}

fn find_chunk_boundary(bytes: &[u8]) -> usize {
    let mut chunks = fastcdc::v2020::FastCDC::new(bytes, MIN_CHUNK_BYTES, MEAN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    chunks.next().map_or(bytes.len(), |chunk| chunk.length)
}

fn check_devices(devices: &[DeviceSpec]) -> Result<(), PlanError> {
    check_device_count(devices.len()).map_err(PlanError::new)?;
    let mut names = HashSet::new();
    match devices.iter().find(|device| device.name.is_empty() || !names.insert(&device.name)) {
        Some(device) => {
            Err(PlanError::new(format!("the device name {:?} is empty or not unique", device.name)))
        }
        None => Ok(()),
    }
}

fn build_manifest(deployment: &Deployment, keys: &Keys) -> Manifest {
    let mut group_names = GroupNames::default();
    let build_device = |(device, keys): (&DeviceSpec, &DeviceKeyPairs)| Device {
        name: device.name.as_str().into(),
        group: group_names.unify_name(&device.group).into(),
        position: device.position,
        address: device.address.as_deref().map(Into::into),
        signing_key: keys.signing_key,
        link_key: keys.link_key,
        aggregation_key: None,
        is_repeater: device.is_repeater,
        input_maximums: (deployment.maximum_columns.iter())
            .filter_map(|(field_index, column)| Some((*field_index, *device.columns.get(column)?)))
            .collect(),
    };
    let members = (0..deployment.devices.len() as u32).map(NodeId).collect();
    let mut workflow = deployment.workflow.clone();
    workflow.policy.segments.clear();
    Manifest {
        version: keys.version,
        operator_key: get_public_key(&keys.operator_key),
        delegation: keys.delegation.clone(),
        lineage: Lineage { placement_version: Lineage::PLACEMENT_VERSION, ..Lineage::default() },
        radio: deployment.radio,
        devices: deployment.devices.iter().zip(&keys.devices).map(build_device).collect(),
        links: deployment.links.clone(),
        standby_links: deployment.standby_links.clone(),
        alternates: Default::default(),
        zones: vec![Zone { children: Vec::new(), members, site: vec![NodeId(0)] }],
        workflow,
    }
}
