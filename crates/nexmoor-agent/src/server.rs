//! Starts an agent from its directories, and shuts it down.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use nexmoor_core::agent::StartError;
use nexmoor_core::manifest::ManifestError;
use nexmoor_core::stage::{Registry, SettingError};
use nexmoor_core::{Agent, AgentConfig, Instant, Mesh, NodeId};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, oneshot, watch};
use tracing::info;

use crate::api::{self, AccessPolicy};
use crate::archive_files::ArchiveWriter;
use crate::driver::Driver;
use crate::fleet::Fleet;
use crate::handle::AgentHandle;
use crate::launcher;
use crate::releases::Releases;
use crate::storage::{Store, Writer};
use crate::udp::UdpLinks;
use crate::{DEFAULT_API_ADDRESS, DeviceDirectory, DeviceName, FileError, Hooks, NoHooks};

/// How long requests in progress, and then the last write, may delay a shutdown.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
/// So many that the start of a release, which takes over at any time, has nearly the watchdog's whole timeout.
const NOTIFICATIONS_PER_TIMEOUT: u32 = 10;

/// How to run an agent.
#[derive(Clone)]
pub struct AgentOptions {
    /// The manifest and the keys.
    pub device_directory: DeviceDirectory,
    /// The durable state. It is created if needed.
    pub data_directory: PathBuf,
    /// The address of the HTTP API. Port 0 chooses a free port.
    pub api_address: SocketAddr,
    /// The bearer token of the HTTP API, which is required unless `api_address` is a loopback address.
    pub api_token: Option<String>,
    /// The UDP address to bind, if not the device's address in the manifest.
    pub udp_address: Option<String>,
}

impl AgentOptions {
    /// Returns the default options for the two directories.
    pub fn new(device_directory: impl Into<PathBuf>, data_directory: impl Into<PathBuf>) -> Self {
        Self {
            device_directory: DeviceDirectory::new(device_directory),
            data_directory: data_directory.into(),
            api_address: DEFAULT_API_ADDRESS,
            api_token: None,
            udp_address: None,
        }
    }
}

/// Why an agent cannot start or continue.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ServerError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Setting(#[from] SettingError),
    #[error(transparent)]
    Start(#[from] StartError),
    #[error(transparent)]
    System(#[from] io::Error),
    #[error("device {name} is retired: manifest version {version} does not list it")]
    Retired { name: String, version: u32 },
    #[error(
        "this key of device {name} is retired: manifest version {version} lists another one. To use this hardware \
         again, install the new device directory with an empty data directory"
    )]
    Replaced { name: String, version: u32 },
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    #[error("device {0} has no address in the manifest; add an address column to nodes.csv and plan again")]
    MissingAddress(String),
    #[error("cannot bind the {socket} to {address}: {cause}")]
    Bind { socket: &'static str, address: String, cause: io::Error },
    #[error("the API address {0} is not a loopback address, so it needs a token; pass --token-file")]
    MissingToken(SocketAddr),
    #[error("the API token must have at least {0} characters, all of them printable ASCII without spaces")]
    InvalidToken(usize),
    #[error("the storage thread has stopped")]
    StorageThread,
}

/// Where a started agent listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartReport {
    /// The device.
    pub device: DeviceName,
    /// The bound address of the HTTP API.
    pub api_address: SocketAddr,
    /// The bound UDP address.
    pub udp_address: SocketAddr,
}

/// An agent that holds its data directory and its sockets.
struct AgentServer {
    driver: Driver,
    listener: TcpListener,
    access_policy: AccessPolicy,
    api_routes: axum::Router<AgentHandle>,
    hook_routes: axum::Router,
    report: StartReport,
}

impl AgentServer {
    /// Reads both directories and binds both sockets.
    fn bind(
        options: AgentOptions,
        registry: &Registry,
        mut hooks: impl Hooks + 'static,
    ) -> Result<Self, ServerError> {
        let access_policy = AccessPolicy::new(options.api_address, options.api_token.as_deref())?;
        // The routes come first, so that the manifest reuses the heap that their construction frees.
        let api_routes = api::build_api_routes();
        let identity = options.device_directory.read_identity()?;
        options.device_directory.warn_about_exposed_key();
        let (store, recovery) = Store::open(&options.data_directory)?;
        let device = DeviceName(identity.name.clone());
        let mut fleet = Fleet::new(&options, identity.clone(), registry);
        let (newest, manifest_damage) = fleet.read_newest_manifest(&options.device_directory)?;
        let previous = recovery.state.as_deref().and_then(|state| {
            fleet.find_resumed_manifest(&options.device_directory, state, &newest, hooks.get_unix_time())
        });
        // The host may have lost its former address.
        let can_bind = |mesh: &Mesh| {
            let node = mesh.find_node(identity.keys.to_signing_key().verifying_key().as_bytes());
            node.is_some_and(|node| bind_links(options.udp_address.clone(), &hooks, mesh, node).is_ok())
        };
        let (running, next) = match previous.filter(|previous| can_bind(&previous.mesh)) {
            Some(previous) => (previous, Some(newest)),
            None => (newest, None),
        };
        let config = AgentConfig { stored_state: recovery.state, ..fleet.build_config(running)? };
        let (mesh, node) = (config.mesh.clone(), config.node);
        let links = fleet.bind_socket(&hooks, (&mesh, node), Instant(0))?;
        if options.udp_address.is_none() && hooks.get_address(&mesh, node) == NoHooks.get_address(&mesh, node)
        {
            fleet.bound_address = Some(links.get_local_address());
        }
        let listener = api::bind_listener(options.api_address).map_err(|cause| ServerError::Bind {
            socket: "HTTP API (--api-address)",
            address: options.api_address.to_string(),
            cause,
        })?;
        let report = StartReport {
            device,
            api_address: listener.local_addr()?,
            udp_address: links.get_local_address(),
        };
        let mut agent = Agent::new(config, Instant(0), hooks.get_unix_time())?;
        match next {
            Some(next) => fleet.resume_update(&mut agent, next)?,
            None => fleet.check_copied_manifest(&agent, &options.device_directory, hooks.get_unix_time())?,
        }
        hooks.configure_agent(&mut agent, &mesh, node);
        let hook_routes = hooks.build_routes();
        let initial_state = agent.poll_write().expect("every start stores its boot id");
        let writer = Writer::spawn(store)?;
        let releases = Releases::spawn(&agent, &identity, &options.data_directory)?;
        let archive_writer = ArchiveWriter::spawn(options.data_directory, fleet.get_recovery_key())?;
        let mut driver =
            Driver::new(agent, fleet, links, (writer, archive_writer, releases), Box::new(hooks));
        driver.start_write(initial_state);
        if let Some(damage) = recovery.damage.or(manifest_damage) {
            driver.report_damage(damage);
        }
        Ok(Self { driver, listener, access_policy, api_routes, hook_routes, report })
    }

    /// Runs the agent until `shutdown` completes, and then answers the submissions in progress. It returns early with the
    /// executable of a release that takes over.
    fn run_until(
        self,
        runtime: &Runtime,
        shutdown: impl Future<Output = ()> + Send,
    ) -> Result<Option<PathBuf>, ServerError> {
        let Self { mut driver, listener, access_policy, api_routes, hook_routes, report } = self;
        driver.start_clock();
        info!(device = report.device.0, api = %report.api_address, udp = %report.udp_address, "agent started");
        let (commands, command_receiver) = mpsc::channel(api::MAX_CONNECTION_COUNT);
        let (stop_sender, is_stopping) = watch::channel(false);
        let handle = AgentHandle {
            commands,
            changes: driver.subscribe_to_changes(),
            is_stopping,
            reply_counts: Default::default(),
        };
        let router = api::build_router(api_routes.with_state(handle.clone()), access_policy, hook_routes);
        let stop_agent = async {
            shutdown.await;
            info!("agent stopping");
            stop_sender.send_replace(true);
            tokio::time::sleep(SHUTDOWN_TIMEOUT).await;
        };
        let watchdog = notify_watchdog(handle.clone());
        // Each thread drops its sender when it ends, even by a panic, which ends the other.
        let ((api_sender, api_end), (loop_sender, loop_end)) = (oneshot::channel(), oneshot::channel::<()>());
        let serve_api = async move {
            let _sender = api_sender;
            tokio::select! {
                () = api::serve_connections(listener, router, handle) => {}
                () = stop_agent => {}
                () = watchdog => {}
                _ = loop_end => {}
            }
        };
        let result = thread::scope(|scope| {
            let _sender = loop_sender;
            thread::Builder::new().name("api".into()).spawn_scoped(scope, || runtime.block_on(serve_api))?;
            driver.run_loop(command_receiver, api_end)
        });
        let _ = runtime.block_on(tokio::time::timeout(SHUTDOWN_TIMEOUT, driver.stop_storage()));
        result
    }
}

/// Notifies systemd's watchdog, if it has one, for as long as both the API thread and the event loop respond. It never returns.
///
/// The variables stay in the environment, since a release that replaces this process has to continue.
async fn notify_watchdog(handle: AgentHandle) {
    if let Some(timeout) = sd_notify::watchdog_enabled() {
        while handle.call_driver(|_| ()).await.is_ok() {
            if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Watchdog]) {
                tracing::warn!(%error, "the watchdog cannot be notified at NOTIFY_SOCKET");
            }
            tokio::time::sleep(timeout / NOTIFICATIONS_PER_TIMEOUT).await;
        }
    }
    std::future::pending().await
}

pub(crate) fn bind_links(
    udp_address: Option<String>,
    hooks: &dyn Hooks,
    mesh: &Mesh,
    node: NodeId,
) -> Result<UdpLinks, ServerError> {
    let address = udp_address.or_else(|| hooks.get_address(mesh, node));
    let address = address.ok_or_else(|| ServerError::MissingAddress(DeviceName::from_node(mesh, node).0))?;
    let links = UdpLinks::bind(&address);
    links.map_err(|cause| ServerError::Bind { socket: "UDP socket", address, cause })
}

/// Runs an agent on the calling thread until SIGTERM or SIGINT. `report_start` runs once both sockets are bound.
///
/// If the mesh has activated a release, the process replaces itself with that executable, and keeps its arguments. A
/// running agent also starts a staged executable with those arguments as a check, in which this function returns at once.
pub fn run_agent(
    options: AgentOptions,
    registry: &Registry,
    hooks: impl Hooks + 'static,
    report_start: impl FnOnce(&StartReport),
) -> Result<(), ServerError> {
    if launcher::is_check_requested() {
        return launcher::run_own_check(&options, registry, hooks);
    }
    if let Some(path) = launcher::find_activated_executable(&options) {
        let error = launcher::replace_process(&path);
        tracing::error!(%error, "the activated release cannot be started, so an earlier executable runs");
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let run_server = || {
        let _context = runtime.enter();
        let mut terminations = signal(SignalKind::terminate())?;
        let mut interrupts = signal(SignalKind::interrupt())?;
        // A write past RLIMIT_FSIZE must fail like any other, and the signal's default action ends the process.
        let _file_size_signals = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;
        let server = AgentServer::bind(options, registry, hooks)?;
        report_start(&server.report);
        let shutdown = async {
            tokio::select! {
                _ = terminations.recv() => {}
                _ = interrupts.recv() => {}
            }
        };
        server.run_until(&runtime, shutdown)
    };
    let result = run_server();
    // A host name lookup that hangs must not delay the exit.
    runtime.shutdown_background();
    result?.map_or(Ok(()), |path| Err(launcher::replace_process(&path).into()))
}
