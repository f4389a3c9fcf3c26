//! Starts a cluster's tasks and stops them.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io;
use std::net::UdpSocket;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nexmoor_agent::{Client, DeviceDirectory, get_start_timeout};
use nexmoor_core::NodeId;
use nexmoor_core::crypto::SigningKey;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::addresses::get_loopback_address;
use super::client::{submit_inputs, submit_parameter, submit_suspension};
use super::handle::{Device, Shared};
use super::history_file::{HistoryWriter, remove_fragments};
use super::medium::run_medium;
use super::planning::{PreparedRun, prepare_run};
use super::protocol::{PROTOCOL_VERSION, Setup};
use super::start::start_log;
use super::supervisor::supervise_device;
use super::traffic::report_traffic;
use super::work_directory::{RunState, WorkDirectory};
use super::{
    ClusterError, ClusterHandle, ClusterOptions, ProcessState, describe_path, get_unix_time_s, process,
};
use crate::fault::{Fault, FaultKind, FirmwareMode, group_faults_by_node};
use crate::history::{HistoryEvent, HistoryFormat, RunEvent};
use crate::radio::create_channel;
use crate::scenario::Scenario;
use crate::workload::Workload;

/// How long the agents may take to read their files.
const START_TIMEOUT: Duration = Duration::from_secs(600);
/// Longer than any pause, so a request ends only with a reply or with its agent.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30 * 86400);

/// A running cluster. Dropping it kills the agents. Its own methods block, so no async task may call them.
pub struct Cluster {
    handle: ClusterHandle,
    run: PreparedRun,
    tasks: JoinSet<Result<(), ClusterError>>,
    /// Its worker threads spawn the agents, and live as long as the cluster.
    runtime: Runtime,
    work_directory: WorkDirectory,
}

impl Deref for Cluster {
    type Target = ClusterHandle;

    fn deref(&self) -> &ClusterHandle {
        &self.handle
    }
}

/// Empties the history for a new run, or repairs it for a resumed one. Returns its real path.
fn prepare_history(path: &Path, is_resumed: bool) -> io::Result<PathBuf> {
    if fs::metadata(path).is_ok_and(|metadata| !metadata.is_file()) {
        return Err(io::Error::other("the history must be a regular file, since agents may append to it"));
    }
    if !is_resumed {
        File::create(path)?;
    }
    let path = fs::canonicalize(path)?;
    remove_fragments(&path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()?;
    Ok(path)
}

fn validate_hardware(scenario: &Scenario, options: &ClusterOptions) -> Result<(), ClusterError> {
    let (conditions, default) = (RunEvent::from_scenario(scenario), RunEvent::default());
    let limit = if conditions.cpu_profile != default.cpu_profile {
        "a process cluster supports only cpu_profile \"none\""
    } else if conditions.medium != default.medium
        && options.hosts.as_ref().is_some_and(|hosts| hosts.names.len() > 1)
    {
        "a process cluster on several machines supports only medium \"ideal\""
    } else {
        return Ok(());
    };
    Err(ClusterError::Invalid(format!(
        "the scenario has {conditions}, but {limit}; use `nexmoor simulate`, or change scenario.json"
    )))
}

fn build_devices(
    scenario: &Scenario,
    options: &ClusterOptions,
    run: &PreparedRun,
    root: &Path,
) -> Result<Vec<Device>, ClusterError> {
    let node_count = scenario.get_node_count();
    let build_device = |(node, faults): (NodeId, Vec<&Fault>)| {
        // A device needs a fault's other devices only as a link's far end, or as accomplices on this machine.
        let localize_fault = |fault: &Fault| {
            let nodes = match fault.kind {
                FaultKind::OneWayLink | FaultKind::Partition { .. } => fault.nodes.clone(),
                FaultKind::CorruptFirmware(FirmwareMode::Collude { .. }) => fault
                    .nodes
                    .iter()
                    .copied()
                    .filter(|other| options.is_local(other.to_index(), node_count))
                    .collect(),
                _ => vec![node],
            };
            Fault { nodes, kind: fault.kind.clone(), ..*fault }
        };
        let api_address = get_loopback_address(run.ports.numbers[node.to_index()]);
        Ok(Device {
            node,
            directory: DeviceDirectory::from_plan(root, &scenario.deployment.devices[node.to_index()].name),
            api_address,
            client: Client::new(api_address).map_err(io::Error::other)?.with_timeout(REQUEST_TIMEOUT),
            faults: watch::Sender::new(faults.into_iter().map(localize_fault).collect()),
            medium_bytes: watch::Sender::default(),
            process: watch::Sender::new((ProcessState::Starting, None)),
        })
    };
    let devices = run.mesh.get_nodes().zip(group_faults_by_node(&scenario.faults, node_count));
    devices.filter(|(node, _)| options.is_local(node.to_index(), node_count)).map(build_device).collect()
}

impl Cluster {
    /// Plans `scenario`, or resumes the run in `options.work_directory`, and returns once every agent has bound its
    /// sockets. The scenario then runs in the background, and the mesh keeps running after its last cycle.
    pub fn start(scenario: &Scenario, options: ClusterOptions) -> Result<Self, ClusterError> {
        let node_count = scenario.get_node_count();
        // A deployment with no cycles may have any schedule.
        if scenario.cycle_count > 0 {
            scenario.validate()?;
            validate_hardware(scenario, &options)?;
        }
        // Without cycles, nothing is measured, and the radio of a real deployment would only slow its clients.
        let channel = create_channel(scenario.deployment.radio).filter(|_| scenario.cycle_count > 0);
        let conditions = channel.as_ref().map_or(RunEvent::default(), |_| RunEvent::from_scenario(scenario));
        let medium_socket = channel.as_ref().map(|_| UdpSocket::bind(get_loopback_address(0))).transpose()?;
        options.validate(node_count)?;
        process::raise_file_limit(
            (0..node_count).filter(|index| options.is_local(*index, node_count)).count(),
        )?;
        let work_directory = WorkDirectory::open(options.work_directory.as_deref())?;
        let run = prepare_run(scenario, &options, &work_directory)?;
        let history_path =
            options.history_path.clone().unwrap_or_else(|| work_directory.path.join("history.jsonl"));
        let history_path = prepare_history(&history_path, run.previous_epoch_s.is_some())
            .map_err(describe_path(&history_path))?;
        let shared = Shared {
            mesh: run.mesh.clone(),
            devices: build_devices(scenario, &options, &run, &work_directory.path)?,
            format: HistoryFormat::from_manifest(run.mesh.get_manifest()),
            history: HistoryWriter::open(&history_path).map_err(describe_path(&history_path))?,
            setup: Setup {
                protocol_version: PROTOCOL_VERSION,
                api_address: get_loopback_address(0),
                medium_address: medium_socket.as_ref().map(UdpSocket::local_addr).transpose()?,
                history_path,
                work_directory: work_directory.path.clone(),
                syncs_history: !work_directory.is_temporary(),
                seed: options.seed,
                host: options.hosts.as_ref().map(|hosts| hosts.names[hosts.index].clone()),
                schedule_epoch_s: run.schedule_epoch_s,
                boot_time_s: 0.0,
            },
            epoch_s: watch::Sender::new(run.previous_epoch_s),
            exits: watch::Sender::default(),
            is_started: watch::Sender::new(false),
            is_stopping: watch::Sender::new(false),
            options,
        };
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let handle = ClusterHandle { shared: Arc::new(shared) };
        let mut cluster = Self { handle, run, tasks: JoinSet::new(), runtime, work_directory };
        if let Some((socket, channel)) = medium_socket.zip(channel) {
            cluster.spawn_task(|shared| async move {
                tokio::select! {
                    result = run_medium(&shared, socket, channel) => result,
                    () = shared.wait_for_stop() => Ok(()),
                }
            });
        }
        cluster.spawn_tasks(scenario)?;
        cluster.wait_for_agents()?;
        if !cluster.is_resumed() {
            cluster.fix_epoch()?;
            // Of several machines, the one with the first device writes the run's one event.
            if cluster.shared.options.is_local(0, node_count) {
                cluster
                    .shared
                    .history
                    .append_event(&cluster.shared.format, &HistoryEvent::Run(conditions))?;
            }
        }
        Ok(cluster)
    }

    fn spawn_task<F>(&mut self, run_task: impl FnOnce(Arc<Shared>) -> F)
    where
        F: Future<Output = Result<(), ClusterError>> + Send + 'static,
    {
        self.tasks.spawn_on(run_task(self.handle.shared.clone()), self.runtime.handle());
    }

    /// Submissions that an earlier launcher saw acknowledged, and traffic that it reported, are not repeated.
    fn spawn_tasks(&mut self, scenario: &Scenario) -> Result<(), ClusterError> {
        let (mut input_times_s, mut parameter_times_s, mut reported) =
            (HashMap::new(), HashMap::new(), BTreeSet::new());
        for event in self.open_history()?.read_new_events()? {
            match event {
                HistoryEvent::Input(input) if input.ack_s.is_some() => {
                    input_times_s.insert(input.node, input.submit_s);
                }
                HistoryEvent::Parameter(parameter) if parameter.ack_s.is_some() => {
                    parameter_times_s.insert(parameter.parameter_index, parameter.submit_s);
                }
                HistoryEvent::Traffic(traffic) => drop(reported.insert((traffic.cycle, traffic.node))),
                _ => {}
            }
        }
        let shared = self.handle.shared.clone();
        let mut workload = Workload::new(scenario, shared.options.seed);
        for (index, device) in shared.devices.iter().enumerate() {
            let mut inputs = std::mem::take(&mut workload.inputs[device.node.to_index()]);
            inputs.retain(|input| input_times_s.get(&device.node).is_none_or(|time_s| input.at_s > *time_s));
            self.spawn_task(|shared| async move { supervise_device(&shared, &shared.devices[index]).await });
            self.spawn_task(
                |shared| async move { submit_inputs(&shared, &shared.devices[index], inputs).await },
            );
        }
        workload.parameters.retain(|row| {
            parameter_times_s.get(&row.parameter_index).is_none_or(|time_s| row.at_s > *time_s)
        });
        for submission in workload.parameters {
            let operator_key = self.run.operator_key.clone();
            self.spawn_task(|shared| async move {
                let Some(device) = shared.get_device(submission.node) else { return Ok(()) };
                submit_parameter(&shared, device, &operator_key, submission).await
            });
        }
        for (index, submission) in workload.suspensions.iter().cloned().enumerate() {
            let operator_key = self.run.operator_key.clone();
            let deadline_s = workload.suspensions.get(index + 1).map_or(f64::INFINITY, |next| next.at_s);
            self.spawn_task(|shared| async move {
                if let Some(device) = shared.get_device(submission.node) {
                    submit_suspension(&shared, device, &operator_key, submission, deadline_s).await;
                }
                Ok(())
            });
        }
        let operator_key = self.run.operator_key.clone();
        self.spawn_task(|shared| async move {
            tokio::select! {
                result = start_log(&shared, &operator_key) => result.map(|()| _ = shared.is_started.send_replace(true)),
                () = shared.wait_for_stop() => Ok(()),
            }
        });
        let cycle_count = scenario.cycle_count;
        self.spawn_task(|shared| async move { report_traffic(&shared, cycle_count, reported).await });
        Ok(())
    }

    /// Runs `future`, unless a task fails first.
    fn run_checked<T>(&mut self, future: impl Future<Output = T>) -> Result<T, ClusterError> {
        self.runtime.block_on(async {
            let mut future = std::pin::pin!(future);
            loop {
                tokio::select! {
                    biased;
                    Some(result) = self.tasks.join_next() => result.map_err(io::Error::other)??,
                    output = &mut future => return Ok(output),
                }
            }
        })
    }

    fn wait_for_agents(&mut self) -> Result<(), ClusterError> {
        let shared = self.handle.shared.clone();
        self.run_checked(async {
            let deadline = tokio::time::Instant::now() + START_TIMEOUT;
            for device in &shared.devices {
                let mut receiver = device.process.subscribe();
                let has_started = receiver.wait_for(|(state, _)| *state != ProcessState::Starting);
                if tokio::time::timeout_at(deadline, has_started).await.is_err() {
                    let cause = format!("it was not ready after {START_TIMEOUT:?}");
                    return Err(ClusterError::Start { device: shared.get_name(device.node).into(), cause });
                }
            }
            Ok(())
        })?
    }

    /// Waits for the log's start, unless faults or a fixed start time delay it. It then continues in the background.
    fn wait_for_start(&mut self) -> Result<(), ClusterError> {
        let shared = self.handle.shared.clone();
        let council = &shared.mesh.get_first_configuration().council;
        let is_running = |node: &&NodeId| {
            shared.get_device(**node).is_some_and(|device| device.process.borrow().0 == ProcessState::Running)
        };
        if shared.options.start_time_s.is_some()
            || council.members.iter().filter(is_running).count() < council.quorum.into()
        {
            return Ok(());
        }
        self.run_checked(async {
            let mut receiver = shared.is_started.subscribe();
            let _ = tokio::time::timeout(
                get_start_timeout(&shared.mesh),
                receiver.wait_for(|is_started| *is_started),
            )
            .await;
        })
    }

    /// Begins the warm-up. The run becomes resumable only after the start, which an interruption could leave incomplete.
    fn fix_epoch(&mut self) -> Result<(), ClusterError> {
        let is_resumable = !self.work_directory.is_temporary();
        if is_resumable {
            self.work_directory.sync_files(&self.shared.devices)?;
        }
        let options = &self.shared.options;
        let epoch_s = options.start_time_s.unwrap_or_else(|| get_unix_time_s() + options.warm_up_s);
        self.shared.epoch_s.send_replace(Some(epoch_s));
        self.wait_for_start()?;
        if is_resumable {
            let run = &self.run;
            let (identity, ports) = (run.identity.clone(), run.ports.numbers.clone());
            self.work_directory.write_state(&RunState {
                identity,
                epoch_s,
                schedule_epoch_s: run.schedule_epoch_s,
                ports,
            })?;
        }
        Ok(())
    }

    /// Returns whether an earlier launcher began this run.
    pub fn is_resumed(&self) -> bool {
        self.run.previous_epoch_s.is_some()
    }

    /// Returns the key that signs parameters and manifests.
    pub fn get_operator_key(&self) -> &SigningKey {
        &self.run.operator_key
    }

    /// Returns the file that holds that key.
    pub fn get_operator_key_path(&self) -> PathBuf {
        self.work_directory.get_operator_key_path()
    }

    /// Runs `future`, such as a call of a [`Client`], on the launcher's runtime.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }

    /// Waits until `time_s`. It returns early with an error if an agent cannot start or the history cannot be written.
    pub fn run_until(&mut self, time_s: f64) -> Result<(), ClusterError> {
        let shared = self.handle.shared.clone();
        self.run_checked(shared.sleep_until(time_s))
    }

    /// Kills the agents, and completes and syncs the history. The handle stays valid, but a temporary work directory
    /// is removed.
    pub fn stop(mut self) -> Result<ClusterHandle, ClusterError> {
        self.join_tasks()?;
        let path = self.get_history_path();
        let (history, reader) = (&self.shared.history, self.open_history()?);
        reader
            .derive_missing_reads()
            .and_then(|reads| history.append_events(&self.shared.format, &reads))
            .and_then(|()| history.sync_events())
            .and_then(|()| remove_fragments(path))
            .map_err(describe_path(path))?;
        Ok(self.handle.clone())
    }

    fn join_tasks(&mut self) -> Result<(), ClusterError> {
        self.shared.is_stopping.send_replace(true);
        self.runtime.block_on(std::mem::take(&mut self.tasks).join_all()).into_iter().collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = self.join_tasks();
    }
}
