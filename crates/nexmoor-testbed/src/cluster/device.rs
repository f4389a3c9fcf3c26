//! One device's process: an ordinary agent whose hooks apply the radio model, the faults and the history.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::task::Waker;
use std::thread::{self, JoinHandle};
use std::time::{self, Duration};

use nexmoor_agent::{AgentOptions, DeviceDirectory, Direction, Frame, Hooks, run_agent};
use nexmoor_core::agent::OutboundFilter;
use nexmoor_core::stage::Registry;
use nexmoor_core::wire::Message;
use nexmoor_core::{Agent, Event, Instant, Mesh, NodeId};

use super::history_file::HistoryWriter;
use super::medium::{MediumClient, MediumFrame};
use super::protocol::{Control, PROTOCOL_VERSION, Setup};
use super::traffic::TrafficFile;
use super::{ClusterError, describe_path, disk, get_unix_time_s};
use crate::fault::{DeviceCondition, Fault, FaultKind};
use crate::firmware::Firmware;
use crate::history::{EventRecorder, EvidenceWriter, HistoryFormat};
use crate::radio::{Delivery, DeviceRadio};

/// Runs the device in `directory` for the launcher on standard input. It exits when the launcher does.
pub fn run_device(directory: &Path, registry: &Registry) -> Result<(), ClusterError> {
    // A suspended process cannot notice that its standard input has closed.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))
        .map_err(io::Error::from)?;
    let line = io::stdin().lines().next().transpose()?.unwrap_or_default();
    let setup =
        serde_json::from_str::<Setup>(&line).ok().filter(|setup| setup.protocol_version == PROTOCOL_VERSION);
    let setup = setup.ok_or_else(|| {
        ClusterError::Invalid(format!(
            "expected a launcher with protocol version {PROTOCOL_VERSION} on standard input"
        ))
    })?;
    let (control_sender, controls) = mpsc::channel();
    let (start_sender, start_receiver) = mpsc::sync_channel(1);
    thread::Builder::new().name("launcher".into()).spawn(move || {
        for control in io::stdin().lines().map_while(|line| serde_json::from_str::<Control>(&line.ok()?).ok())
        {
            let _ = (control_sender.send(control), start_sender.try_send(()));
        }
        std::process::exit(0);
    })?;
    let options = AgentOptions {
        api_address: setup.api_address,
        ..AgentOptions::new(directory, disk::get_data_directory(directory))
    };
    let hooks = DeviceHooks {
        history: match setup.syncs_history {
            true => HistoryWriter::open(&setup.history_path).map_err(describe_path(&setup.history_path))?,
            false => HistoryWriter::from_standard_output()?,
        },
        evidence: EvidenceWriter::default(),
        traffic: TrafficFile::open(directory).map_err(describe_path(directory))?,
        directory: directory.into(),
        origin: None,
        time_s: setup.boot_time_s,
        setup,
        controls,
        control: None,
        model: None,
        medium: None,
        condition: DeviceCondition::default(),
        firmware: Arc::default(),
        held_frames: BTreeMap::new(),
        frame_count: 0,
        recorder: EventRecorder::default(),
        seal_sync: None,
    };
    Ok(run_agent(options, registry, hooks, |_| {
        let _ = writeln!(io::stdout());
        let _ = start_receiver.recv();
    })?)
}

/// A run whose history has gaps would be judged wrongly, so the process exits and the launcher reports it.
fn exit_on_error<T>(result: Result<T, impl std::fmt::Display>, subject: &str) -> T {
    result.unwrap_or_else(|error| {
        eprintln!("error: cannot {subject}: {error}");
        std::process::exit(1)
    })
}

fn get_name(mesh: &Mesh, node: NodeId) -> &str {
    &mesh.get_manifest().devices[node.to_index()].name
}

#[derive(Default)]
struct FirmwareSlot(Mutex<Option<Firmware>>);

impl FirmwareSlot {
    fn lock_firmware(&self) -> MutexGuard<'_, Option<Firmware>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

struct FirmwareFilter(Arc<FirmwareSlot>);

impl OutboundFilter for FirmwareFilter {
    fn filter_message(&mut self, now: Instant, neighbor: NodeId, message: Message) -> Vec<Message> {
        match &mut *self.0.lock_firmware() {
            Some(firmware) => firmware.filter_message(now, neighbor, message),
            None => vec![message],
        }
    }
}

/// What depends on the manifest's numbering of the devices.
struct Model {
    mesh: Arc<Mesh>,
    node: NodeId,
    format: HistoryFormat,
    radio: DeviceRadio,
    faults: Vec<Fault>,
}

impl Model {
    fn new(mesh: Arc<Mesh>, node: NodeId, seed: u64, control: Option<&Control>) -> Self {
        let format = HistoryFormat::from_manifest(mesh.get_manifest());
        let mut faults = control.map(|control| control.faults.clone()).unwrap_or_default();
        let names: HashMap<_, _> = control
            .iter()
            .flat_map(|control| &control.names)
            .map(|(node, name)| (name.as_str(), *node))
            .collect();
        let devices = mesh.get_manifest().devices.iter().zip(mesh.get_nodes());
        let nodes: HashMap<_, _> =
            devices.filter_map(|(device, node)| Some((*names.get(device.name.as_str())?, node))).collect();
        let renumber_nodes = |list: &mut Vec<NodeId>| {
            *list = list.iter().filter_map(|node| nodes.get(node).copied()).collect()
        };
        let mut radio = DeviceRadio::new(&mesh, node, seed);
        for fault in &mut faults {
            renumber_nodes(&mut fault.nodes);
            if let FaultKind::Partition { sides, .. } = &mut fault.kind {
                sides.iter_mut().for_each(renumber_nodes);
            }
            radio.add_fault(fault);
        }
        Self { mesh, node, format, radio, faults }
    }
}

struct DeviceHooks {
    setup: Setup,
    directory: PathBuf,
    history: HistoryWriter,
    recorder: EventRecorder,
    evidence: EvidenceWriter,
    traffic: TrafficFile,
    controls: mpsc::Receiver<Control>,
    control: Option<Control>,
    model: Option<Model>,
    /// `None` on the ideal medium.
    medium: Option<MediumClient>,
    /// The start of the agent's monotonic clock. Each reading of that clock gives an upper bound.
    origin: Option<time::Instant>,
    /// The latest reading of the scenario's clock. It never decreases.
    time_s: f64,
    condition: DeviceCondition,
    firmware: Arc<FirmwareSlot>,
    /// By release time and sequence number.
    held_frames: BTreeMap<(time::Instant, u64), Frame>,
    frame_count: u64,
    /// The sync of the latest seal, and the sequence number of the first frame that must wait for it. It overlaps
    /// the radio's delay, so it rarely slows the round.
    seal_sync: Option<(u64, JoinHandle<io::Result<()>>)>,
}

impl DeviceHooks {
    /// Reads the clock and the launcher's messages, and applies the faults that are active.
    fn update_condition(&mut self) {
        if let Some(control) = self.controls.try_iter().last() {
            self.model = self
                .model
                .take()
                .map(|model| Model::new(model.mesh, model.node, self.setup.seed, Some(&control)));
            self.control = Some(control);
        }
        let (Some(control), Some(model)) = (&self.control, &self.model) else { return };
        self.time_s = self.time_s.max(get_unix_time_s() - control.epoch_s);
        let epoch_s = self.setup.schedule_epoch_s.unwrap_or(control.epoch_s);
        let previous = std::mem::replace(
            &mut self.condition,
            DeviceCondition::compute(&model.faults, self.time_s, epoch_s),
        );
        if previous.firmware != self.condition.firmware {
            *self.firmware.lock_firmware() = self.build_firmware(model);
        }
    }

    fn build_firmware(&self, model: &Model) -> Option<Firmware> {
        let mode = self.condition.firmware.clone()?;
        let identity =
            exit_on_error(DeviceDirectory::new(&self.directory).read_identity(), "read the device's keys");
        let mut firmware =
            Firmware::new(model.mesh.clone(), model.node, &identity.keys, mode, self.setup.seed);
        let faults = model
            .faults
            .iter()
            .filter(|fault| fault.kind.is_corrupt_firmware() && fault.is_active(self.time_s));
        for node in faults.flat_map(|fault| &fault.nodes) {
            let name = &model.mesh.get_manifest().devices[node.to_index()].name;
            let directory = DeviceDirectory::from_plan(&self.setup.work_directory, name);
            firmware.add_accomplice(
                *node,
                &exit_on_error(directory.read_identity(), "read an accomplice's keys").keys,
            );
        }
        Some(firmware)
    }

    fn hold_frame(&mut self, release_s: f64, frame: Frame) {
        let delay = Duration::try_from_secs_f64(release_s - self.time_s).unwrap_or_default();
        self.held_frames.insert((time::Instant::now() + delay, self.frame_count), frame);
        self.frame_count += 1;
    }

    /// Sends `bytes` on the ideal medium.
    fn transmit_frame(&mut self, neighbor: NodeId, bytes: Vec<u8>) {
        let (now_s, Some(Model { radio, mesh, .. })) = (self.time_s, &mut self.model) else { return };
        let byte_count = bytes.len() as u64 + u64::from(mesh.get_manifest().radio.frame_overhead_bytes);
        let Ok(deliveries) = radio.send_frame(now_s, neighbor, bytes) else { return };
        if now_s >= 0.0 {
            let cycle = (now_s / mesh.get_policy().period.as_secs_f64()) as usize;
            exit_on_error(self.traffic.add_bytes(cycle, byte_count), "count the traffic");
        }
        for Delivery { arrival_s, frame: bytes, .. } in deliveries {
            self.hold_frame(arrival_s, Frame { direction: Direction::Outbound, neighbor, bytes });
        }
    }

    /// Holds the frames that the launcher's medium has returned until they arrive.
    fn receive_medium_frames(&mut self) {
        while let Some(MediumFrame { receiver, bytes, arrival_s, .. }) =
            self.medium.as_ref().and_then(MediumClient::poll_frame)
        {
            self.update_condition();
            let Some(Model { mesh, node, .. }) = &self.model else { continue };
            let mut neighbors = mesh.get_peers(*node).iter().map(|neighbor| neighbor.node);
            let Some(neighbor) = neighbors.find(|neighbor| get_name(mesh, *neighbor) == receiver) else {
                continue;
            };
            match arrival_s {
                Some(arrival_s) => {
                    self.hold_frame(arrival_s, Frame { direction: Direction::Outbound, neighbor, bytes })
                }
                None => self.transmit_frame(neighbor, bytes),
            }
        }
    }

    fn finish_seal_sync(&mut self, sequence: u64) {
        if let Some((_, sync)) = self.seal_sync.take_if(|(first_sequence, _)| *first_sequence <= sequence) {
            exit_on_error(sync.join().unwrap_or(Ok(())), "sync the history");
        }
    }
}

impl Hooks for DeviceHooks {
    fn get_unix_time(&mut self) -> Duration {
        self.update_condition();
        let unix_time_s = match (self.setup.schedule_epoch_s, &self.control) {
            (Some(schedule_epoch_s), Some(control)) => {
                schedule_epoch_s + (get_unix_time_s() - control.epoch_s)
            }
            (Some(schedule_epoch_s), None) => schedule_epoch_s + self.time_s,
            (None, _) => get_unix_time_s(),
        };
        Duration::try_from_secs_f64(unix_time_s + self.condition.clock_offset_s).unwrap_or_default()
    }

    fn get_loop_start_time(&mut self) -> Option<Instant> {
        // A shifted wall clock has shown `boot_time_s` until the first control message.
        self.setup.schedule_epoch_s?;
        self.update_condition();
        Some(Instant(0) + Duration::try_from_secs_f64(self.time_s - self.setup.boot_time_s).ok()?)
    }

    fn get_address(&self, mesh: &Mesh, node: NodeId) -> Option<String> {
        let address = mesh.get_manifest().devices[node.to_index()].address.as_deref()?.to_owned();
        // A later manifest may hold the addresses of real devices, which a local cluster must not contact.
        let Some(host) = &self.setup.host else {
            return address
                .parse::<SocketAddr>()
                .is_ok_and(|address| address.ip().is_loopback())
                .then_some(address);
        };
        // A machine may resolve its own name to an address that is not the source address of its datagrams.
        let is_neighbor = self.model.as_ref().is_some_and(|model| model.node != node);
        match address.rsplit_once(':') {
            Some((name, port)) if is_neighbor && name == host && host.parse::<IpAddr>().is_err() => {
                Some(format!("127.0.0.1:{port}"))
            }
            _ => Some(address),
        }
    }

    fn configure_agent(&mut self, agent: &mut Agent, _mesh: &Mesh, node: NodeId) {
        let model = Model::new(agent.get_mesh().clone(), node, self.setup.seed, self.control.as_ref());
        *self.firmware.lock_firmware() = self.build_firmware(&model);
        self.model = Some(model);
        self.held_frames.clear();
        agent.set_outbound_filter(Box::new(FirmwareFilter(self.firmware.clone())));
    }

    fn register_waker(&mut self, waker: &Waker) {
        let connect =
            |address| exit_on_error(MediumClient::connect(address, waker.clone()), "connect to the medium");
        self.medium = self.setup.medium_address.map(connect);
    }

    fn has_failing_writes(&self) -> bool {
        self.condition.has_failing_writes
    }

    fn observe_event(&mut self, _now: Instant, _agent: &Agent, event: &Event) {
        self.update_condition();
        let Some(Model { node, format, mesh, .. }) = &self.model else { return };
        let epoch_s = self.setup.schedule_epoch_s.or(self.control.as_ref().map(|control| control.epoch_s));
        let epoch = Duration::try_from_secs_f64(epoch_s.unwrap_or(0.0)).unwrap_or_default();
        // An aligned epoch is the start of a cycle, and as `f64` it may be rounded down.
        let first_cycle = mesh.get_policy().locate_cycle(epoch + Duration::from_micros(1)).0;
        let line = self.recorder.record_event(*node, self.time_s, first_cycle, event.clone());
        let mut lines = Vec::new();
        let result = (self.evidence.write_event(&mut lines, format, self.time_s, event))
            .and_then(|()| line.iter().flatten().try_for_each(|line| format.write_event(&mut lines, line)))
            .and_then(|()| self.history.append_lines(&lines));
        exit_on_error(result, "write the history");
        if self.setup.syncs_history
            && matches!(
                event,
                Event::Sealed { .. } | Event::InputsSummarized { .. } | Event::RoundProposed { .. }
            )
        {
            self.finish_seal_sync(u64::MAX);
            let history = self.history.clone();
            self.seal_sync = Some((self.frame_count, thread::spawn(move || history.sync_events())));
        }
    }

    fn filter_frame(&mut self, _now: Instant, frame: Frame) -> Option<Frame> {
        self.update_condition();
        let (now_s, Model { radio, mesh, node, .. }) = (self.time_s, self.model.as_mut()?);
        if frame.direction == Direction::Inbound {
            let release_s = radio.get_release_time(now_s);
            if release_s <= now_s {
                return Some(frame);
            }
            self.hold_frame(release_s, frame);
            return None;
        }
        match &self.medium {
            Some(medium) => {
                let [sender, receiver] = [*node, frame.neighbor].map(|node| get_name(mesh, node).into());
                medium.send_frame(&MediumFrame { sender, receiver, bytes: frame.bytes, arrival_s: None });
            }
            None => self.transmit_frame(frame.neighbor, frame.bytes),
        }
        None
    }

    fn poll_frame(&mut self, now: Instant) -> Option<Frame> {
        self.receive_medium_frames();
        self.origin = self.origin.into_iter().chain(time::Instant::now().checked_sub(now - Instant(0))).min();
        let entry = self.held_frames.first_entry().filter(|entry| entry.key().0 <= time::Instant::now())?;
        let ((_, sequence), frame) = entry.remove_entry();
        self.finish_seal_sync(sequence);
        Some(frame)
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let ((release_time, _), _) = self.held_frames.first_key_value()?;
        // A frame with no delay is due at once, and must not wait for the timer's next tick.
        Some(if *release_time <= time::Instant::now() {
            Instant(0)
        } else {
            Instant(0) + (*release_time - self.origin?)
        })
    }
}
