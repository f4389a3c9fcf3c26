//! Runs the release channel on a thread of its own, since it writes files and waits for checks.
//!
//! Without a release, that thread sleeps, and the agent sends nothing for it.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll};
use std::thread;
use std::time::{Duration, Instant};

use nexmoor_core::{Agent, NodeId};
use nexmoor_upgrade::{
    Channel, Device, Environment, OperatorKey, Radio, Schedule, Store, StoreStatus, Target,
};
use tracing::{info, warn};

use crate::archive_files::check_free_space;
use crate::launcher::check_executable;
use crate::{DeviceIdentity, generate_secret};

/// Further frames are dropped, as by a radio.
const QUEUE_LENGTH: usize = 64;
const ENVIRONMENT_INTERVAL: Duration = Duration::from_secs(1);
/// A refused release is checked again after this time, since a full disk or the manifest may have changed.
const RECHECK_INTERVAL: Duration = Duration::from_secs(600);

type Task = Box<dyn FnOnce(&mut Channel) + Send>;

pub(crate) enum Output {
    Frame(NodeId, Vec<u8>),
    /// Every later start runs this executable, and the agent should now stop for it.
    Successor(PathBuf),
}

/// What the event loop and the thread share.
struct Shared {
    environment: Environment,
    status: StoreStatus,
}

/// Hands tasks to the thread.
#[derive(Clone)]
pub(crate) struct ReleaseHandle {
    tasks: mpsc::SyncSender<Task>,
    pub data_directory: PathBuf,
}

impl ReleaseHandle {
    /// Returns the result of `function`, or `None` if the thread is busy or has stopped.
    pub async fn call_channel<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Channel) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.tasks.try_send(Box::new(|channel| drop(sender.send(function(channel))))).ok()?;
        receiver.await.ok()
    }
}

/// The event loop's side of the thread.
pub(crate) struct Releases {
    pub handle: ReleaseHandle,
    shared: Arc<Mutex<Shared>>,
    outputs: tokio::sync::mpsc::Receiver<Output>,
    environment_time: nexmoor_core::Instant,
}

fn build_environment(agent: &Agent, now: nexmoor_core::Instant) -> Environment {
    let (mesh, node) = (agent.get_mesh(), agent.get_node());
    let (manifest, policy) = (mesh.get_manifest(), mesh.get_policy());
    let (cycle, cycle_offset) = policy.locate_cycle(agent.get_mesh_time(now));
    let (input_window, period) = policy.get_cycle_lengths(cycle);
    let radio = manifest.radio;
    let indexes = mesh.get_peers(node).iter().map(|neighbor| neighbor.node.to_index());
    Environment {
        manifest_version: manifest.version,
        device_count: manifest.devices.len() as u32,
        node: node.to_index() as u32,
        neighbors: indexes.map(|index| (index as u32, manifest.devices[index].signing_key)).collect(),
        operator_key: OperatorKey {
            public_key: manifest.operator_key,
            generation: manifest.get_generation(),
        },
        radio: Radio {
            max_frame_bytes: radio.max_frame_bytes,
            frame_overhead_bytes: radio.frame_overhead_bytes,
            byte_airtime: radio
                .bits_per_second
                .map_or(Duration::ZERO, |rate| Duration::from_secs(8) / rate.max(1)),
            duty_cycle: radio.duty_cycle_ppm.map_or(1.0, |ppm| f64::from(ppm.max(1)) / 1e6),
        },
        schedule: Schedule {
            time: Instant::now(),
            cycle_offset,
            input_window,
            period,
            deadline: policy.deadline,
        },
        is_in_service: agent.get_latest_binding_cycle().is_some_and(|binding| binding + 1 >= cycle),
    }
}

fn lock_shared(shared: &Mutex<Shared>) -> std::sync::MutexGuard<'_, Shared> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Runs until the event loop has ended, or has been told to stop for a successor.
fn run_channel(
    mut channel: Channel,
    shared: &Mutex<Shared>,
    tasks: &mpsc::Receiver<Task>,
    outputs: &tokio::sync::mpsc::Sender<Output>,
) {
    let mut recheck_time = Instant::now() + RECHECK_INTERVAL;
    let mut probation_end = Some(Instant::now() + lock_shared(shared).environment.schedule.period);
    loop {
        if probation_end.take_if(|time| Instant::now() >= *time).is_some()
            && let Err(error) = channel.store.end_probation()
        {
            warn!(%error, "the end of the running release's probation cannot be written");
        }
        if Instant::now() >= recheck_time {
            recheck_time = Instant::now() + RECHECK_INTERVAL;
            channel.store.forget_refusals();
        }
        channel.set_environment(lock_shared(shared).environment.clone());
        channel.store.check_releases();
        let now = Instant::now();
        while let Some((neighbor, frame)) = channel.poll_frame(now) {
            let _ = outputs.try_send(Output::Frame(NodeId(neighbor as _), frame));
        }
        if channel.is_switch_due(now)
            && let Some(path) = channel.store.commit_successor()
        {
            info!(path = %path.display(), "switching to the decided release");
            return drop(outputs.blocking_send(Output::Successor(path)));
        }
        lock_shared(shared).status = channel.store.get_status();
        let timeout =
            channel.poll_timeout(now).into_iter().chain(probation_end).fold(recheck_time, Instant::min);
        match tasks.recv_timeout(timeout.saturating_duration_since(now)) {
            Ok(task) => {
                channel.set_environment(lock_shared(shared).environment.clone());
                task(&mut channel);
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

impl Releases {
    /// Starts the thread for `agent`, which has just started. The caller holds the lock of `data_directory`.
    pub fn spawn(agent: &Agent, identity: &DeviceIdentity, data_directory: &Path) -> io::Result<Self> {
        let environment_time = nexmoor_core::Instant(0);
        let environment = build_environment(agent, environment_time);
        let own_path = std::env::current_exe().unwrap_or_default();
        let (directory, secret) = (data_directory.to_owned(), generate_secret()?);
        let device = Device {
            recovery_key: identity.recovery_key,
            signing_key: identity.keys.to_signing_key(),
            target: Target::read_executable(&own_path).ok(),
            check_executable: Box::new(check_executable),
            check_space: Box::new(move |byte_count| check_free_space(&directory, byte_count)),
            nonce: std::array::from_fn(|index| secret[index]),
        };
        let store = Store::open(data_directory, device, &own_path);
        let shared =
            Arc::new(Mutex::new(Shared { environment: environment.clone(), status: store.get_status() }));
        let ((tasks, task_receiver), (output_sender, outputs)) =
            (mpsc::sync_channel(QUEUE_LENGTH), tokio::sync::mpsc::channel(QUEUE_LENGTH));
        let (channel, thread_shared) = (Channel::new(store, environment, Instant::now()), shared.clone());
        thread::Builder::new()
            .name("releases".into())
            .spawn(move || run_channel(channel, &thread_shared, &task_receiver, &output_sender))?;
        let handle = ReleaseHandle { tasks, data_directory: data_directory.into() };
        Ok(Self { handle, shared, outputs, environment_time })
    }

    pub fn get_status(&self) -> StoreStatus {
        lock_shared(&self.shared).status.clone()
    }

    pub fn update_environment(&mut self, agent: &Agent, now: nexmoor_core::Instant) {
        if now >= self.environment_time + ENVIRONMENT_INTERVAL {
            self.environment_time = now;
            let environment = build_environment(agent, now);
            let version = environment.manifest_version;
            // A new manifest numbers the staged devices anew, and may revoke the operator key.
            if std::mem::replace(&mut lock_shared(&self.shared).environment, environment).manifest_version
                != version
            {
                let _ = self.handle.tasks.try_send(Box::new(|_| ()));
            }
        }
    }

    /// Takes a frame of the channel.
    pub fn handle_frame(&self, neighbor: NodeId, frame: Vec<u8>) {
        let neighbor = neighbor.to_index() as u32;
        let task = move |channel: &mut Channel| channel.handle_frame(Instant::now(), neighbor, &frame);
        let _ = self.handle.tasks.try_send(Box::new(task));
    }

    /// Notes a link handshake of `neighbor`, of any link version.
    pub fn handle_handshake(&self, neighbor: NodeId) {
        if lock_shared(&self.shared).status != StoreStatus::default() {
            let neighbor = neighbor.to_index() as u32;
            let task = move |channel: &mut Channel| channel.handle_restart(Instant::now(), neighbor);
            let _ = self.handle.tasks.try_send(Box::new(task));
        }
    }

    pub fn poll_output(&mut self, context: &mut Context<'_>) -> Option<Output> {
        if let Poll::Ready(output) = self.outputs.poll_recv(context) { output } else { None }
    }
}
