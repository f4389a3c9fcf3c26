//! The state that the launcher's tasks share, and the handle that observes it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nexmoor_agent::{Client, DeviceDirectory, DeviceName};
use nexmoor_core::{Mesh, NodeId};
use serde::Serialize;
use tokio::sync::watch;

use super::history_file::HistoryWriter;
use super::protocol::Setup;
use super::{ClusterError, ClusterOptions, HistoryReader, ProcessState, describe_path, get_unix_time_s};
use crate::fault::Fault;
use crate::history::HistoryFormat;

/// A sleep is resumed this often, so that it follows a step of the wall clock or a suspended machine.
const MAX_SLEEP_S: f64 = 5.0;

/// A device that this machine runs.
pub(super) struct Device {
    pub node: NodeId,
    pub directory: DeviceDirectory,
    pub api_address: SocketAddr,
    pub client: Client,
    pub faults: watch::Sender<Vec<Fault>>,
    /// The bytes that a colliding medium has transmitted for it, by cycle.
    pub medium_bytes: watch::Sender<BTreeMap<usize, u64>>,
    /// The state and the process id.
    pub process: watch::Sender<(ProcessState, Option<u32>)>,
}

/// What the launcher's tasks share.
pub(super) struct Shared {
    pub options: ClusterOptions,
    pub mesh: Arc<Mesh>,
    /// Ascending by node.
    pub devices: Vec<Device>,
    /// All but the fields that depend on the device.
    pub setup: Setup,
    pub format: HistoryFormat,
    pub history: HistoryWriter,
    /// The real Unix time of time 0, once it is known.
    pub epoch_s: watch::Sender<Option<f64>>,
    pub exits: watch::Sender<Vec<UnexpectedExit>>,
    /// Whether this launcher has done its part in the log's start.
    pub is_started: watch::Sender<bool>,
    pub is_stopping: watch::Sender<bool>,
}

/// An agent's exit that no fault caused.
#[derive(Clone, Debug, Serialize)]
pub struct UnexpectedExit {
    /// The device's name.
    pub device: String,
    /// When the launcher noticed it.
    pub time_s: f64,
    /// The exit status or signal.
    pub status: String,
    /// Whether the agent failed, rather than being killed or terminated from outside.
    pub is_crash: bool,
    /// After a crash, the end of its log.
    pub log: String,
}

/// One device's process and addresses.
#[derive(Clone, Debug, Serialize)]
pub struct DeviceReport {
    /// The device.
    #[serde(skip)]
    pub node: NodeId,
    /// Its name.
    pub device: DeviceName,
    /// The address of its HTTP API.
    pub api_address: SocketAddr,
    /// Its UDP address.
    pub udp_address: Option<String>,
    /// The directory with its keys, its data directory and `agent.log`.
    pub directory: PathBuf,
    /// The state of its process.
    pub state: ProcessState,
    /// The id of its process.
    pub process_id: Option<u32>,
}

/// Observes and controls a cluster. It can be cloned and sent to other threads.
#[derive(Clone)]
pub struct ClusterHandle {
    pub(super) shared: Arc<Shared>,
}

impl Shared {
    /// Until the epoch is known, time stands at the start of the warm-up.
    pub fn get_time_s(&self) -> f64 {
        self.epoch_s.borrow().map_or(-self.options.warm_up_s, |epoch_s| get_unix_time_s() - epoch_s)
    }

    pub fn get_name(&self, node: NodeId) -> &str {
        &self.mesh.get_manifest().devices[node.to_index()].name
    }

    pub fn get_device(&self, node: NodeId) -> Option<&Device> {
        self.devices.binary_search_by_key(&node, |device| device.node).ok().map(|index| &self.devices[index])
    }

    pub async fn sleep_until(&self, time_s: f64) {
        let _ = self.epoch_s.subscribe().wait_for(Option::is_some).await;
        while let Ok(remaining) = Duration::try_from_secs_f64((time_s - self.get_time_s()).min(MAX_SLEEP_S)) {
            tokio::time::sleep(remaining).await;
        }
    }

    pub async fn wait_for_stop(&self) {
        let _ = self.is_stopping.subscribe().wait_for(|is_stopping| *is_stopping).await;
    }
}

impl ClusterHandle {
    /// Returns the seconds from time 0. They are negative during the warm-up.
    pub fn get_time_s(&self) -> f64 {
        self.shared.get_time_s()
    }

    /// Returns what the agents' wall clocks show at time 0, which is not the real time if they are shifted.
    pub fn get_schedule_epoch_s(&self) -> f64 {
        self.shared.setup.schedule_epoch_s.unwrap_or_else(|| get_unix_time_s() - self.get_time_s())
    }

    /// Returns the mesh that the cluster was started with.
    pub fn get_mesh(&self) -> &Arc<Mesh> {
        &self.shared.mesh
    }

    /// Returns the work directory.
    pub fn get_work_directory(&self) -> &Path {
        &self.shared.setup.work_directory
    }

    /// Returns the path of the history.
    pub fn get_history_path(&self) -> &Path {
        &self.shared.setup.history_path
    }

    /// Returns a reader of the history, from its start.
    pub fn open_history(&self) -> Result<HistoryReader, ClusterError> {
        let path = self.get_history_path();
        HistoryReader::open(path, self.shared.format.clone()).map_err(describe_path(path))
    }

    /// Returns a new client of the agent of `node`, or `None` if another machine runs it.
    pub fn get_client(&self, node: NodeId) -> Option<Client> {
        Client::new(self.shared.get_device(node)?.api_address).ok()
    }

    /// Describes the devices of this machine.
    pub fn list_devices(&self) -> Vec<DeviceReport> {
        let describe_device = |device: &Device| {
            let (state, process_id) = *device.process.borrow();
            DeviceReport {
                node: device.node,
                device: DeviceName(self.shared.get_name(device.node).into()),
                api_address: device.api_address,
                udp_address: self.shared.mesh.get_manifest().devices[device.node.to_index()]
                    .address
                    .as_deref()
                    .map(String::from),
                directory: device.directory.get_path().into(),
                state,
                process_id,
            }
        };
        self.shared.devices.iter().map(describe_device).collect()
    }

    /// Returns the exits that no fault caused.
    pub fn list_unexpected_exits(&self) -> Vec<UnexpectedExit> {
        self.shared.exits.borrow().clone()
    }
}
