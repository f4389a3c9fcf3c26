//! Runs a scenario on one real process per device: UDP sockets, data directories, signals and the HTTP API.
//!
//! The launcher supervises the processes and acts as their clients. Each process is an ordinary agent inside the
//! shared radio model and firmware injector. No agent outlives its launcher.
//!
//! ```no_run
//! use nexmoor_core::NodeId;
//! use nexmoor_testbed::cluster::{Cluster, ClusterOptions};
//! use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
//!
//! let scenario = generate_scenario(&GenerateOptions::new(Kind::Calm, 20, 1))?;
//! let options = ClusterOptions::new("target/release/nexmoor", nexmoor_processors::build_registry());
//! let cluster = Cluster::start(&scenario, options)?;
//! let client = cluster.get_client(NodeId(0)).unwrap();
//! let answer = cluster.block_on(client.wait_for_answer("groundwater", Default::default()))?;
//! cluster.stop()?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod addresses;
mod client;
mod command;
mod device;
mod disk;
mod handle;
mod history_file;
mod identity;
mod launcher;
mod medium;
mod options;
mod planning;
mod process;
mod protocol;
mod start;
mod supervisor;
mod traffic;
mod work_directory;

use std::io;
use std::path::{Path, PathBuf};

pub use self::command::FaultCommand;
pub use self::device::run_device;
pub use self::handle::{ClusterHandle, DeviceReport, UnexpectedExit};
pub use self::history_file::HistoryReader;
pub use self::launcher::Cluster;
pub use self::options::{ClusterOptions, Hosts};
pub use self::supervisor::ProcessState;

/// Why a cluster cannot start or continue.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ClusterError {
    #[error("{0}")]
    Invalid(String),
    #[error("{}: {cause}", path.display())]
    Path { path: PathBuf, cause: io::Error },
    #[error("the agent of device {device} did not start: {cause}")]
    Start { device: String, cause: String },
    #[error(transparent)]
    Plan(#[from] nexmoor_plan::PlanError),
    #[error(transparent)]
    File(#[from] nexmoor_agent::FileError),
    #[error(transparent)]
    Server(#[from] nexmoor_agent::ServerError),
    #[error(transparent)]
    System(#[from] io::Error),
}

/// Returns a function that adds `path` to an I/O error.
fn describe_path(path: &Path) -> impl FnOnce(io::Error) -> ClusterError {
    move |cause| ClusterError::Path { path: path.into(), cause }
}

/// Returns the real Unix time. All processes of one machine share it, so their history times are comparable.
fn get_unix_time_s() -> f64 {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
