//! What the launcher tells a device's process: one [`Setup`] and then any number of [`Control`] messages, each a
//! line of JSON on standard input. The process writes one line to standard output once its sockets are bound,
//! and then its history events, unless [`Setup::syncs_history`] is set.

use std::net::SocketAddr;
use std::path::PathBuf;

use nexmoor_core::NodeId;
use serde::{Deserialize, Serialize};

use crate::fault::Fault;

/// Detects an executable that was replaced by another release during a run.
pub(super) const PROTOCOL_VERSION: u32 = 2;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Setup {
    pub protocol_version: u32,
    pub api_address: SocketAddr,
    /// The launcher's socket for the frames of a colliding medium.
    pub medium_address: Option<SocketAddr>,
    pub history_path: PathBuf,
    pub work_directory: PathBuf,
    /// Whether a seal must be on the disk before the record leaves the process.
    pub syncs_history: bool,
    pub seed: u64,
    /// This machine's entry in the host list. Without one, the process sends only to loopback addresses.
    pub host: Option<String>,
    /// What the agent's wall clock shows at time 0, if it is shifted.
    pub schedule_epoch_s: Option<f64>,
    /// The time until the first [`Control`].
    pub boot_time_s: f64,
}

/// The first one lets the agent run.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Control {
    /// The real Unix time of time 0.
    pub epoch_s: f64,
    /// Replaces the device's faults.
    pub faults: Vec<Fault>,
    /// The name of each node in `faults`. A later manifest may number the devices differently.
    pub names: Vec<(NodeId, String)>,
}
