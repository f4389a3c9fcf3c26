//! The event loop: it feeds the state machine frames, time and write results, and performs its outputs.
//!
//! It never blocks, and it sleeps until a datagram, a request, a write result or a timer arrives.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use nexmoor_core::delivery::is_report_frame;
use nexmoor_core::link::is_initiation;
use nexmoor_core::{Agent, Event, Instant, Mesh, NodeId, Round};
use nexmoor_upgrade::is_channel_frame;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{mpsc, oneshot, watch};
use tracing::{error, info, warn};

use crate::archive_files::ArchiveWriter;
use crate::fleet::Fleet;
use crate::handle::Command;
use crate::health::ProblemMonitor;
use crate::poller::Poller;
use crate::releases::{Output, Releases};
use crate::storage::{WriteResult, Writer};
use crate::submissions::Submissions;
use crate::tag_watchers::TagWatchers;
use crate::types::StorageReport;
use crate::udp::UdpLinks;
use crate::{Direction, Frame, Hooks, ServerError};

/// A step of the wall clock is noticed on the next pass of the loop, so at the latest after this time.
const MAX_SLEEP: Duration = Duration::from_secs(30);
/// After this many passes in a row with an expired timeout, the loop sleeps, so a faulty timer cannot occupy a core.
const MAX_DUE_PASS_COUNT: u32 = 100;
const MAX_DATAGRAMS_PER_PASS: u32 = 64;
const THROTTLED_SLEEP: Duration = Duration::from_millis(1);
const WALL_CLOCK_TOLERANCE: Duration = Duration::from_millis(5);

/// Reads a monotonic clock that, unlike that of `std::time::Instant` on Linux, runs while the system is suspended.
fn read_boot_time() -> Duration {
    #[cfg(target_os = "linux")]
    let time = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let time = clock_gettime(ClockId::Monotonic);
    time.try_into().unwrap_or_default()
}

/// Totals since the agent started.
#[derive(Clone, Copy, Default)]
pub(crate) struct Counters {
    pub loop_passes: u64,
    pub sent_frames: u64,
    pub sent_bytes: u64,
    pub unsent_frames: u64,
    pub received_frames: u64,
    pub received_bytes: u64,
    pub ignored_datagrams: u64,
    pub writes: u64,
    pub failed_writes: u64,
    pub write_time: Duration,
}

pub(crate) struct Driver {
    pub agent: Agent,
    pub links: UdpLinks,
    pub storage: StorageReport,
    pub counters: Counters,
    pub submissions: Submissions,
    /// By stage index: the latest round in which the current answer was settled.
    pub settled_rounds: BTreeMap<usize, Round>,
    pub tag_watchers: TagWatchers,
    pub fleet: Fleet,
    pub releases: Releases,
    pub hooks: Box<dyn Hooks>,
    problem_monitor: ProblemMonitor,
    writer: Writer,
    pub archive_writer: ArchiveWriter,
    /// [`read_boot_time`] at `Instant(0)`.
    origin: Duration,
    /// The Unix time at `origin`, as the state machine last learned it.
    unix_origin: Option<Duration>,
    changes: watch::Sender<()>,
}

impl Driver {
    /// Wraps `agent`, which must have been started at `Instant(0)`.
    pub fn new(
        agent: Agent,
        fleet: Fleet,
        links: UdpLinks,
        (writer, archive_writer, releases): (Writer, ArchiveWriter, Releases),
        hooks: Box<dyn Hooks>,
    ) -> Self {
        Self {
            agent,
            links,
            storage: StorageReport::default(),
            counters: Counters::default(),
            tag_watchers: TagWatchers::default(),
            fleet,
            releases,
            hooks,
            problem_monitor: ProblemMonitor::default(),
            writer,
            archive_writer,
            origin: read_boot_time(),
            unix_origin: None,
            submissions: Submissions::default(),
            settled_rounds: BTreeMap::new(),
            changes: watch::Sender::new(()),
        }
    }

    pub fn get_mesh(&self) -> &Arc<Mesh> {
        self.agent.get_mesh()
    }

    pub fn get_node(&self) -> NodeId {
        self.agent.get_node()
    }

    /// Fixes the origin of the monotonic clock, before the event loop starts.
    pub fn start_clock(&mut self) {
        if let Some(start_time) = self.hooks.get_loop_start_time() {
            self.origin = read_boot_time().saturating_sub(start_time - Instant(0));
        }
        if let Some(uptime) = crate::uptime::read_uptime() {
            self.agent.set_uptime(self.get_now(), uptime);
        }
    }

    pub fn get_now(&self) -> Instant {
        Instant(0) + read_boot_time().saturating_sub(self.origin)
    }

    pub fn subscribe_to_changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Runs until the sender of `stop` is dropped, or returns the executable of a release that takes over. Another thread must
    /// drive the entered tokio runtime.
    pub fn run_loop(
        &mut self,
        mut commands: mpsc::Receiver<Command>,
        mut stop: oneshot::Receiver<()>,
    ) -> Result<Option<PathBuf>, ServerError> {
        // Zeroed pages cost no resident memory until a datagram fills them.
        let mut buffer = vec![0; usize::from(u16::MAX)];
        let mut poller = Poller::new()?;
        let waker = poller.create_waker();
        self.hooks.register_waker(&waker);
        let (context, mut due_pass_count) = (&mut Context::from_waker(&waker), 0_u32);
        self.update_neighbors();
        loop {
            self.counters.loop_passes += 1;
            let now = self.get_now();
            if self.archive_writer.poll_results(context, &mut self.agent, now) {
                self.add_former_addresses();
            }
            self.releases.update_environment(&self.agent, now);
            while let Some(output) = self.releases.poll_output(context) {
                match output {
                    Output::Frame(neighbor, bytes) => {
                        self.filter_frame(now, Frame { direction: Direction::Outbound, neighbor, bytes });
                    }
                    Output::Successor(path) => return Ok(Some(path)),
                }
            }
            let timeout = self.drain_outputs();
            self.archive_writer.start_write(&mut self.agent);
            let timeout = timeout.min(self.agent.poll_timeout());
            let now = self.get_now();
            if self.problem_monitor.is_check_due(now) {
                let status = crate::api::report_status(self);
                self.problem_monitor.check_status(now, &mut self.agent, status);
            }
            self.expire_wildcard_address(now)?;
            let is_activation_due = self.agent.is_activation_due(now);
            if is_activation_due && self.agent.is_quiescent() {
                self.activate_manifest()?;
                self.changes.send_replace(());
                continue;
            }
            if Pin::new(&mut stop).poll(context).is_ready() {
                return Ok(None);
            }
            // Under a steady load, the agent becomes quiescent only if new submissions wait.
            let is_draining = is_activation_due && self.submissions.has_pending_write();
            // A channel wakes this thread only if it was empty when last polled, so a message allows no sleep.
            let has_message = self.handle_storage_results(context)?
                | (!is_draining && self.run_commands(&mut commands, context));
            let timeout = self.links.check_interface(now).map_or(timeout, |check| check.min(timeout));
            due_pass_count = if timeout <= now { due_pass_count.saturating_add(1) } else { 0 };
            let sleep = match due_pass_count > MAX_DUE_PASS_COUNT {
                _ if has_message => Duration::ZERO,
                true => THROTTLED_SLEEP,
                false => (timeout - now).min(MAX_SLEEP),
            };
            if poller.wait_for_data(self.links.get_socket()?, sleep)? {
                self.receive_datagrams(&mut buffer);
            }
        }
    }

    /// Handles the queued datagrams before any output, so that a busy agent acts on the freshest values and its
    /// acknowledgments share frames.
    fn receive_datagrams(&mut self, buffer: &mut [u8]) {
        for _ in 0..MAX_DATAGRAMS_PER_PASS {
            let now = self.get_now();
            match self.links.receive_frame(buffer, |frame| self.agent.identify_neighbor(now, frame)) {
                Ok((senders, byte_count)) if senders.is_empty() && is_report_frame(&buffer[..byte_count]) => {
                    self.agent.handle_report_frame(self.get_now(), &buffer[..byte_count]);
                }
                Ok((senders, _)) if senders.is_empty() => self.counters.ignored_datagrams += 1,
                // The process may pause at any point, and the age of a value rests on a time after its frame's arrival.
                Ok((senders, byte_count)) => {
                    for neighbor in senders {
                        self.handle_datagram(self.get_now(), neighbor, &buffer[..byte_count]);
                    }
                }
                Err(_) => return,
            }
        }
    }

    /// Handles the finished writes of the state and of a manifest, and returns whether there was one.
    fn handle_storage_results(&mut self, context: &mut Context<'_>) -> Result<bool, ServerError> {
        if let Poll::Ready(result) = self.writer.poll_result(context) {
            self.handle_write_result(result.ok_or(ServerError::StorageThread)?);
            return Ok(true);
        }
        Ok(self.fleet.poll_outcome(context).map(|outcome| self.handle_store_outcome(outcome)).is_some())
    }

    /// Runs the commands that are queued, so that their submissions share one write. Returns whether there were any.
    fn run_commands(&mut self, commands: &mut mpsc::Receiver<Command>, context: &mut Context<'_>) -> bool {
        let mut batch = Vec::new();
        let _ = commands.poll_recv_many(context, &mut batch, commands.max_capacity());
        if batch.is_empty() {
            return false;
        }
        // After a suspension the timer is late, and an overdue answer must not be read as settled.
        self.handle_due_timeout(self.get_now());
        batch.into_iter().for_each(|command| command(self));
        true
    }

    /// Waits for an outstanding write, and releases the data directory.
    pub async fn stop_storage(mut self) {
        self.archive_writer.stop_thread(&mut self.agent).await;
        self.writer.stop_thread().await;
    }

    /// Sets the neighbors' addresses from the running manifest.
    pub fn update_neighbors(&mut self) {
        let mesh = self.get_mesh().clone();
        let neighbors = mesh.get_peers(self.get_node()).iter();
        self.links.set_neighbors(
            neighbors
                .filter_map(|neighbor| Some((neighbor.node, self.hooks.get_address(&mesh, neighbor.node)?))),
        );
    }

    /// Adds the neighbors' addresses in the archived manifests, except those that the running one gives to a device.
    pub fn add_former_addresses(&mut self) {
        let (mesh, mut entries) = (self.get_mesh(), BTreeSet::new());
        let running = mesh.get_manifest();
        for former in self.agent.list_former_manifests().filter_map(|signed| signed.to_manifest().ok()) {
            let nodes = running.map_nodes(&former);
            entries.extend(mesh.get_peers(self.get_node()).iter().filter_map(|neighbor| {
                let address = &former.devices[nodes[neighbor.node.to_index()]?.to_index()].address;
                let is_unused = running.devices.iter().all(|device| device.address != *address);
                Some((neighbor.node, address.as_ref().filter(|_| is_unused)?.to_string()))
            }));
        }
        entries.into_iter().for_each(|(node, address)| self.links.add_former_address(node, address));
    }

    fn update_wall_clock(&mut self, now: Instant) {
        let unix_time = self.hooks.get_unix_time();
        let unix_origin = unix_time.saturating_sub(now - Instant(0));
        if self.unix_origin.is_none_or(|known| known.abs_diff(unix_origin) > WALL_CLOCK_TOLERANCE) {
            self.unix_origin = Some(unix_origin);
            self.agent.set_wall_clock(now, unix_time);
        }
    }

    fn handle_datagram(&mut self, now: Instant, neighbor: NodeId, bytes: &[u8]) {
        self.counters.received_frames += 1;
        self.counters.received_bytes += bytes.len() as u64;
        self.filter_frame(now, Frame { direction: Direction::Inbound, neighbor, bytes: bytes.to_vec() });
    }

    fn filter_frame(&mut self, now: Instant, frame: Frame) {
        if let Some(frame) = self.hooks.filter_frame(now, frame) {
            self.forward_frame(now, &frame);
        }
    }

    fn forward_frame(&mut self, now: Instant, Frame { direction, neighbor, bytes }: &Frame) {
        if matches!(direction, Direction::Outbound) && !self.agent.is_neighbor_responsive(*neighbor) {
            self.links.probe_former_addresses(*neighbor, bytes);
        }
        match direction {
            Direction::Inbound if is_channel_frame(bytes) => {
                self.releases.handle_frame(*neighbor, bytes.clone())
            }
            Direction::Inbound => {
                if is_initiation(bytes) {
                    self.releases.handle_handshake(*neighbor);
                }
                self.agent.handle_frame(now, *neighbor, bytes);
            }
            Direction::Outbound if self.links.send_frame(*neighbor, bytes) => {
                self.counters.sent_frames += 1;
                self.counters.sent_bytes += bytes.len() as u64;
            }
            Direction::Outbound => self.counters.unsent_frames += 1,
        }
    }

    /// Writes a `state` that the state machine has returned.
    pub fn start_write(&mut self, state: Vec<u8>) {
        if self.hooks.has_failing_writes() {
            self.handle_write_result(WriteResult {
                result: Err(std::io::ErrorKind::StorageFull.into()),
                duration: Duration::ZERO,
                may_hold_refused_state: false,
            });
        } else {
            self.writer.start_write(state);
        }
    }

    fn handle_write_result(&mut self, WriteResult { result, duration, may_hold_refused_state }: WriteResult) {
        self.submissions.may_hold_refused_state = may_hold_refused_state;
        self.counters.writes += 1;
        self.counters.failed_writes += u64::from(result.is_err());
        self.counters.write_time += duration;
        if self.agent.is_delivery_write_pending() {
            self.changes.send_replace(());
        }
        self.agent.handle_write_result(self.get_now(), result.is_ok());
        let write_error = result.err().map(|error| error.to_string());
        if write_error != self.storage.write_error {
            match &write_error {
                Some(cause) => error!(cause, "the data directory cannot be written"),
                None => info!("the data directory is writable again"),
            }
            self.storage.write_error = write_error;
        }
    }

    fn handle_due_timeout(&mut self, now: Instant) {
        if self.agent.poll_timeout() <= now {
            self.agent.handle_timeout(now);
        }
    }

    /// Performs everything that is due, and returns the time of the next timer.
    fn drain_outputs(&mut self) -> Instant {
        let now = self.get_now();
        self.update_wall_clock(now);
        while let Some(frame) = self.hooks.poll_frame(now) {
            self.forward_frame(now, &frame);
        }
        // A pass can take long, so the frames that are ready leave first.
        while let Some((neighbor, bytes)) = self.agent.poll_frame(now) {
            self.filter_frame(now, Frame { direction: Direction::Outbound, neighbor, bytes });
        }
        self.handle_due_timeout(now);
        self.store_received_manifest();
        loop {
            if let Some(event) = self.agent.poll_event() {
                self.handle_event(now, &event);
            } else if let Some(state) = self.agent.poll_write() {
                self.start_write(state);
            } else if let Some((neighbor, bytes)) = self.agent.poll_frame(now) {
                self.filter_frame(now, Frame { direction: Direction::Outbound, neighbor, bytes });
            } else {
                break;
            }
        }
        self.hooks.poll_timeout().into_iter().fold(self.agent.poll_timeout(), Instant::min)
    }

    fn handle_event(&mut self, now: Instant, event: &Event) {
        let mesh = self.get_mesh().clone();
        self.hooks.observe_event(now, &self.agent, event);
        if let Event::Submission { ticket, receipt } = event {
            return self.submissions.handle_receipt(*ticket, *receipt);
        }
        if let Event::Delivery(delivery) = event {
            return self.tag_watchers.wake_readers(delivery);
        }
        self.changes.send_replace(());
        match event {
            Event::Answer(answer) if answer.reason.is_none() => {
                self.settled_rounds.insert(answer.stage_index, answer.round);
                info!(
                    stage =
                        mesh.get_manifest().workflow.stages.get(answer.stage_index).map(|stage| &stage.name),
                    round = answer.round.0,
                    contributor_count = answer.contributor_count,
                    "answer settled"
                );
            }
            Event::StoredInputSuperseded => {
                warn!("the decided input has replaced an earlier one on an old copy of the data directory");
                self.submissions.is_input_superseded = true;
            }
            Event::StoredStateDamaged => {
                self.report_damage(
                    "the state failed its checksum, so the input is recovered from the mesh".into(),
                );
            }
            Event::PassLimitReached => error!("the protocol loops without progress; please report this bug"),
            _ => tracing::debug!(?event),
        }
    }

    pub fn report_damage(&mut self, damage: String) {
        warn!(damage, "the stored state is damaged");
        self.storage.damage = Some(damage);
    }
}
