//! Prepares a work directory for a new run, or reads the run that it holds.

use std::sync::Arc;
use std::time::Duration;

use nexmoor_agent::{DeviceDirectory, read_operator_key};
use nexmoor_core::Mesh;
use nexmoor_core::crypto::SigningKey;
use nexmoor_plan::{KeySource, build_plan};

use super::addresses::Ports;
use super::identity::{compute_identity, compute_identity_v1, compute_resumed_identity};
use super::work_directory::WorkDirectory;
use super::{ClusterError, ClusterOptions, get_unix_time_s};
use crate::scenario::Scenario;

pub(super) struct PreparedRun {
    pub identity: String,
    pub mesh: Arc<Mesh>,
    pub operator_key: SigningKey,
    pub ports: Ports,
    pub schedule_epoch_s: Option<f64>,
    /// The real Unix time of time 0, if the run is resumed.
    pub previous_epoch_s: Option<f64>,
}

pub(super) fn prepare_run(
    scenario: &Scenario,
    options: &ClusterOptions,
    directory: &WorkDirectory,
) -> Result<PreparedRun, ClusterError> {
    let (identity, node_count) = (compute_identity(scenario, options), scenario.get_node_count());
    if let Some((format_version, state)) = directory.read_state()? {
        let operator_key = read_operator_key(&directory.get_operator_key_path())?;
        let manifest =
            DeviceDirectory::new(&directory.path).read_manifest(operator_key.verifying_key().as_bytes())?;
        let identity = match format_version {
            1 => compute_identity_v1(scenario, options, &manifest),
            _ => compute_resumed_identity(scenario, options, &manifest),
        };
        if state.identity != identity {
            return Err(ClusterError::Invalid(format!(
                "{}: the run has another scenario, settings, seed, hosts, base port or start time; choose another \
                 work directory",
                directory.path.display()
            )));
        }
        let mesh = Mesh::new(manifest)
            .ok()
            .filter(|mesh| mesh.get_manifest().version == 1 && state.ports.len() == node_count);
        let message =
            "the run cannot be resumed, since its manifest was replaced; choose another work directory";
        return Ok(PreparedRun {
            mesh: Arc::new(
                mesh.ok_or_else(|| {
                    ClusterError::Invalid(format!("{}: {message}", directory.path.display()))
                })?,
            ),
            ports: Ports::reserve(options, node_count, Some(&state.ports))?,
            schedule_epoch_s: state.schedule_epoch_s,
            previous_epoch_s: Some(state.epoch_s),
            identity,
            operator_key,
        });
    }
    let ports = Ports::reserve(options, node_count, None)?;
    let mut deployment = scenario.deployment.clone();
    for (index, device) in deployment.devices.iter_mut().enumerate() {
        device.address = Some(ports.format_address(options, index));
    }
    // Machines agree on one manifest, without talking to each other, by deriving the keys from the seed.
    let key_source =
        if options.hosts.is_some() { KeySource::Seeded(options.seed) } else { KeySource::Random };
    let plan = build_plan(&deployment, &options.registry, key_source)?;
    directory.write_plan(&plan, |index| options.is_local(index, node_count))?;
    let earliest_epoch =
        Duration::from_secs_f64(options.start_time_s.unwrap_or_else(get_unix_time_s).max(0.0));
    let schedule_epoch_s = options.aligns_schedule.then(|| scenario.find_epoch(earliest_epoch).as_secs_f64());
    Ok(PreparedRun {
        identity,
        mesh: plan.mesh,
        operator_key: plan.operator_key,
        ports,
        schedule_epoch_s,
        previous_epoch_s: None,
    })
}
