//! Fleet changes: later plans, added devices, and the driver's part in storing and activating a manifest.
//!
//! A simulation names a device by its id in the first plan, and numbers added devices on from there. Only the ids
//! inside an agent's own answers and status are those of the manifest that it runs.

use std::collections::HashMap;
use std::sync::{Arc, PoisonError, RwLock};

use nexmoor_agent::check_submission;
use nexmoor_agent::types::ManifestOptions;
use nexmoor_core::agent::{find_stored_version, should_resume_update};
use nexmoor_core::crypto::{PublicKey, SigningKey};
use nexmoor_core::distribution::UpdateError;
use nexmoor_core::manifest::{
    MAX_CHUNK_BYTES, ManifestError, ManifestHeader, OperatorCertificate, SignedManifest,
};
use nexmoor_core::{Mesh, NodeId};
use nexmoor_plan::{
    Deployment, KeyRole, KeySource, Plan, PlanError, RunningState, build_plan, rotate_daily_key,
    rotate_operator_key,
};
use rand::Rng;

use super::Simulation;
use super::device::Device;
use crate::fault::FaultKind;
use crate::radio::DeviceRadio;
use crate::random::create_generator;

/// One plan, and the simulated device behind each of its ids.
pub(super) struct Fleet {
    pub plan: Arc<Plan>,
    devices: Vec<NodeId>,
    nodes: HashMap<NodeId, NodeId>,
}

impl Fleet {
    fn new(plan: Arc<Plan>, devices: Vec<NodeId>) -> Arc<Self> {
        let nodes = devices.iter().copied().zip(plan.mesh.get_nodes()).collect();
        Arc::new(Self { plan, devices, nodes })
    }

    pub fn get_version(&self) -> u32 {
        self.plan.mesh.get_manifest().version
    }

    pub fn get_device(&self, node: NodeId) -> NodeId {
        self.devices[node.to_index()]
    }

    pub fn get_node(&self, device: NodeId) -> Option<NodeId> {
        self.nodes.get(&device).copied()
    }

    pub fn create_radio(&self, device: NodeId, seed: u64) -> DeviceRadio {
        let mut radio = DeviceRadio::without_links(&self.plan.mesh, device, seed);
        self.add_links(&mut radio, device);
        radio
    }

    fn add_links(&self, radio: &mut DeviceRadio, device: NodeId) {
        if let Some(node) = self.get_node(device) {
            radio.add_links(&self.plan.mesh, node, |neighbor| self.get_device(neighbor));
        }
    }
}

/// Every plan so far, in the order of planning. Plans from copies of the plan directory can share a version.
pub(super) struct Fleets(RwLock<Vec<Arc<Fleet>>>);

impl Fleets {
    pub fn new(plan: Arc<Plan>) -> Self {
        let devices = plan.mesh.get_nodes().collect();
        Self(RwLock::new(vec![Fleet::new(plan, devices)]))
    }

    fn list_fleets(&self) -> Vec<Arc<Fleet>> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn get_first(&self) -> Arc<Fleet> {
        self.list_fleets().swap_remove(0)
    }

    fn find_version(&self, version: u32) -> Arc<Fleet> {
        let fleet = self.list_fleets().into_iter().find(|fleet| fleet.get_version() == version);
        fleet.expect("only `Simulation::plan_update` and `plan_rotation` sign manifests")
    }

    fn find_header(&self, header: &ManifestHeader) -> Arc<Fleet> {
        let fleet =
            self.list_fleets().into_iter().find(|fleet| fleet.plan.signed_manifest.get_header() == header);
        fleet.expect("only `Simulation::plan_update` and `plan_rotation` sign manifests")
    }

    fn get_latest_plan(&self) -> Arc<Plan> {
        self.list_fleets().pop().expect("`Fleets::new` adds the first plan").plan.clone()
    }
}

/// The manifests of one device.
pub(super) struct Membership {
    /// The one in the device directory.
    installed: Arc<Fleet>,
    /// The one in the data directory.
    stored: Option<Arc<Fleet>>,
    /// The latest accepted manifest, while its write fails.
    unwritten: Option<Arc<Fleet>>,
    pub running: Arc<Fleet>,
}

impl Membership {
    pub fn new(installed: Arc<Fleet>) -> Self {
        Self { running: installed.clone(), installed, stored: None, unwritten: None }
    }

    /// Applies a fault that killed the agent.
    pub fn apply_fault(&mut self, kind: &FaultKind) {
        self.unwritten = None;
        self.stored.take_if(|_| matches!(kind, FaultKind::WipeDisk | FaultKind::DamagedDisk));
    }

    pub fn get_newest(&self) -> Arc<Fleet> {
        self.unwritten.as_ref().or(self.stored.as_ref()).unwrap_or(&self.installed).clone()
    }
}

impl Device {
    /// Returns the manifest that an earlier boot was about to leave, if this boot must run it first.
    pub fn find_resumed_fleet(&self) -> Option<Arc<Fleet>> {
        let (state, next) = (self.disk.stored_state.as_deref()?, self.membership.stored.as_ref()?);
        let version = find_stored_version(state)?;
        self.environment.fleets.list_fleets().into_iter().find(|previous| {
            previous.get_version() == version
                && should_resume_update(
                    state,
                    &previous.plan.mesh,
                    next.plan.mesh.get_manifest(),
                    self.get_unix_time(),
                )
        })
    }

    fn store_manifest(&mut self, fleet: Arc<Fleet>, is_durable: bool) -> Option<Result<(), UpdateError>> {
        let (agent, now) = self.get_running_agent()?;
        let result = agent.accept_manifest(now, fleet.plan.signed_manifest.clone());
        match result {
            Ok(()) if is_durable => (self.membership.stored, self.membership.unwritten) = (Some(fleet), None),
            Ok(()) => self.membership.unwritten = Some(fleet),
            Err(_) => {}
        }
        self.drain_agent();
        Some(result)
    }

    /// Stores a received manifest, and activates it when that is due.
    pub fn advance_update(&mut self) {
        let is_writable = !self.condition.has_failing_writes;
        if let Some(fleet) = self.membership.unwritten.take_if(|_| is_writable) {
            self.membership.stored = Some(fleet);
        }
        let Some((agent, now)) = self.get_running_agent() else { return };
        let is_due = agent.is_activation_due(now) && agent.is_quiescent();
        if let Some(manifest) = agent.poll_manifest() {
            let fleet = self.environment.fleets.find_header(manifest.get_header());
            if manifest.get_bytes() != fleet.plan.signed_manifest.get_bytes() {
                self.report_violation("the received manifest differs from the signed one".into());
            }
            self.store_manifest(fleet, is_writable);
        } else if is_due {
            let (unix_time, Some(config)) =
                (self.get_unix_time(), self.build_config(self.membership.get_newest()))
            else {
                self.kill_agent();
                return self.drain_agent();
            };
            let result = self.agent.as_mut().map(|agent| agent.activate_manifest(config, now, unix_time));
            if let Some(Err(error)) = result {
                self.report_violation(format!("the agent did not activate the manifest: {error}"));
                self.kill_agent();
            }
            self.install_filter();
            self.drain_agent();
        }
    }
}

impl Simulation {
    /// Plans `deployment` as the next version, as `nexmoor plan --replace` does for the names in `replaced`. Its
    /// links come into radio range, and its added and replaced devices boot now. No running agent learns of it
    /// before [`Self::submit_manifest`].
    pub fn plan_update(
        &mut self,
        deployment: &Deployment,
        replaced: &[String],
    ) -> Result<Arc<Plan>, PlanError> {
        self.plan_successor(&self.environment.fleets.get_latest_plan(), deployment, replaced)
    }

    /// As [`Self::plan_update`], in a plan directory that holds `previous`.
    pub fn plan_successor(
        &mut self,
        previous: &Plan,
        deployment: &Deployment,
        replaced: &[String],
    ) -> Result<Arc<Plan>, PlanError> {
        let previous = &self.environment.fleets.find_header(previous.signed_manifest.get_header());
        let (operator_key, manifest) = (&previous.plan.operator_key, previous.plan.mesh.get_manifest());
        let key_source = KeySource::Previous { operator_key, manifest, replaced };
        let mut deployment = deployment.clone();
        let unix_time = self.environment.epoch + std::time::Duration::from_micros(self.now.max(0) as u64);
        deployment.schedule_change.unix_time.get_or_insert(unix_time);
        let mut plan = build_plan(&deployment, &self.environment.options.registry, key_source)?;
        // A later plan of a mesh with random keys has only the new ones.
        let keys = previous.plan.list_device_keys().chain(plan.list_device_keys());
        let keys: HashMap<_, _> = keys.map(|(device, keys)| (device.signing_key, keys.clone())).collect();
        plan.device_keys =
            plan.mesh.get_manifest().devices.iter().map(|device| keys[&device.signing_key].clone()).collect();
        Ok(self.add_fleet(previous, plan))
    }

    /// Plans the next version as `nexmoor rotate-key daily` does while the `unavailable` devices are down. The new key
    /// follows from the version, so that a seed still decides the whole run.
    pub fn plan_rotation(&mut self, unavailable: &[String]) -> Result<Arc<Plan>, PlanError> {
        let state = RunningState { unavailable: unavailable.to_vec(), ..RunningState::default() };
        self.plan_key_rotation(&self.environment.fleets.get_latest_plan(), KeyRole::Daily, state)
    }

    /// As [`Self::plan_rotation`], for the daily or the operator key, in a plan directory that holds `previous`.
    pub fn plan_key_rotation(
        &mut self,
        previous: &Plan,
        role: KeyRole,
        state: RunningState,
    ) -> Result<Arc<Plan>, PlanError> {
        let previous = &self.environment.fleets.find_header(previous.signed_manifest.get_header());
        let Plan { mesh, operator_key, device_keys, .. } = &*previous.plan;
        let convert_error = |error: ManifestError| PlanError::new(error.to_string());
        let state = RunningState { unix_time: Some(self.get_unix_time()), ..state };
        // The operator key of a seeded plan is its recovery key too.
        let recovery_key = &self.environment.plan.operator_key;
        let rotation = match role {
            KeyRole::Daily => rotate_daily_key(mesh.get_manifest(), operator_key, true, &state)?,
            _ => rotate_operator_key(mesh.get_manifest(), recovery_key, true, &state)?,
        };
        let mut manifest = rotation.signed_manifest.to_manifest().map_err(convert_error)?;
        let generate_key = |name, index| SigningKey::from_bytes(&create_generator(0, name, index).random());
        let (daily_key, mut operator_key) =
            (generate_key("daily key", manifest.version.into()), operator_key.clone());
        manifest.delegation.daily_key = Some(daily_key.verifying_key().to_bytes());
        if role != KeyRole::Daily {
            operator_key = generate_key("operator key", self.environment.fleets.list_fleets().len() as u64);
            manifest.operator_key = operator_key.verifying_key().to_bytes();
            manifest.delegation.certificate = Some(OperatorCertificate::sign(
                recovery_key,
                manifest.operator_key,
                manifest.get_generation(),
            ));
        }
        let signed_manifest =
            SignedManifest::sign(&manifest, &operator_key, |bytes| bytes.len().min(MAX_CHUNK_BYTES));
        let mesh = Arc::new(Mesh::new(manifest).map_err(convert_error)?);
        let plan = Plan {
            stages: self
                .environment
                .options
                .registry
                .build_stages(&mesh)
                .map_err(|error| PlanError::new(error.to_string()))?,
            signed_manifest: Arc::new(signed_manifest.map_err(convert_error)?),
            operator_key,
            issued_keys: vec![(KeyRole::Daily, daily_key)],
            device_keys: device_keys.clone(),
            stage_notes: Vec::new(),
            stage_costs: Vec::new(),
            mesh,
        };
        Ok(self.add_fleet(previous, plan))
    }

    /// Makes `plan` the successor of `previous`, and boots its new devices.
    fn add_fleet(&mut self, previous: &Fleet, plan: Plan) -> Arc<Plan> {
        let (plan, manifest) = (Arc::new(plan), previous.plan.mesh.get_manifest());
        let known: HashMap<PublicKey, NodeId> =
            manifest.devices.iter().map(|device| device.signing_key).zip(previous.devices.clone()).collect();
        let device_count = self.scheduler.get_device_count() as u32;
        let mut new_ids = (device_count..).map(NodeId);
        let devices = (plan.mesh.get_manifest().devices.iter())
            .filter_map(|device| known.get(&device.signing_key).copied().or_else(|| new_ids.next()));
        let fleet = Fleet::new(plan.clone(), devices.collect());
        self.environment.fleets.0.write().unwrap_or_else(PoisonError::into_inner).push(fleet.clone());
        for &id in &fleet.devices {
            if id.0 < device_count {
                self.scheduler.update_device(id, self.now, |device| fleet.add_links(&mut device.radio, id));
            } else {
                self.scheduler.add_device(Device::new(self.environment.clone(), fleet.clone(), id, self.now));
            }
        }
        plan
    }

    /// Hands the manifest with `version` to the agent of `device`. Returns `None` if it is killed or paused.
    pub fn submit_manifest(&mut self, device: NodeId, version: u32) -> Option<Result<(), UpdateError>> {
        self.submit_fleet(device, self.environment.fleets.find_version(version))
    }

    /// As [`Self::submit_manifest`], after the checks that an agent applies to a client's manifest. An error is its message.
    pub fn submit_plan(
        &mut self,
        device: NodeId,
        plan: &Plan,
        options: ManifestOptions,
    ) -> Option<Result<(), String>> {
        let Membership { stored, running, .. } = &self.scheduler.get_device(device).membership;
        let stored = stored.clone().filter(|stored| stored.get_version() > running.get_version());
        let (manifest, stored) =
            ((&*plan.signed_manifest, &*plan.mesh), stored.as_ref().map(|fleet| &fleet.plan.mesh));
        let result =
            self.update_agent(device, |agent, now| check_submission(agent, now, manifest, stored, options))?;
        if result.is_err() {
            return Some(result);
        }
        let fleet = self.environment.fleets.find_header(plan.signed_manifest.get_header());
        Some(self.submit_fleet(device, fleet)?.map_err(|error| error.to_string()))
    }

    /// Returns the plan that `device` runs, or ran last.
    pub fn get_running_plan(&self, device: NodeId) -> Arc<Plan> {
        self.scheduler.get_device(device).membership.running.plan.clone()
    }

    fn submit_fleet(&mut self, device: NodeId, fleet: Arc<Fleet>) -> Option<Result<(), UpdateError>> {
        let version = fleet.get_version();
        self.schedule_start(fleet.clone());
        let result =
            self.scheduler.update_device(device, self.now, |device| device.store_manifest(fleet, true));
        if self.keeps_values && matches!(result, Some(Ok(()))) {
            self.keep_values(device, version);
        }
        result
    }

    /// Puts `state`, as another release has stored it, on the disk of `device`, whose agent must be killed.
    pub fn install_state(&mut self, device: NodeId, state: Option<Vec<u8>>) {
        self.scheduler.update_device(device, self.now, |device| {
            device.disk.stored_state = state;
        });
    }

    /// Gives `device`, whose agent must be killed, an empty disk.
    pub fn reinstall_device(&mut self, device: NodeId) {
        self.scheduler.update_device(device, self.now, |device| {
            // A write in progress must not reach the new disk.
            device.disk.complete_write(false);
            device.disk.stored_state = None;
        });
    }

    /// Returns the devices of the manifest with `version`, in its order.
    pub fn list_devices(&self, version: u32) -> Vec<NodeId> {
        self.environment.fleets.find_version(version).devices.clone()
    }

    /// Returns the version of the manifest that `device` runs, or ran last, or that has retired it.
    pub fn get_manifest_version(&self, device: NodeId) -> u32 {
        self.scheduler.get_device(device).membership.running.get_version()
    }
}
