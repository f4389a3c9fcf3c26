//! The colliding media of a process cluster: the simulator's [`Channel`], run in real time by the launcher.
//!
//! A device's process hands each frame to the launcher, and gets it back with its arrival time if the receiver's radio
//! got it. It then sends the frame on its own socket, as on the ideal medium. The link's delay covers that round trip.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc;
use std::task::Waker;
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::crypto::{decode_value, encode_value};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::ClusterError;
use super::addresses::get_loopback_address;
use super::handle::Shared;
use crate::fault::Fault;
use crate::radio::{Channel, Delivery, DeviceRadio, Stations};
use crate::time::{Microseconds, to_microseconds};

const MAX_DATAGRAM_BYTES: usize = 1 << 16;
/// How long the launcher sleeps while no frame is pending.
const IDLE_SLEEP: Microseconds = 1_000_000;

/// A frame on its way to or from the launcher. It names the devices, since a later manifest may number them differently.
#[derive(Serialize, Deserialize)]
pub(super) struct MediumFrame {
    pub sender: String,
    pub receiver: String,
    pub bytes: Vec<u8>,
    /// `None` on the way back says that the launcher's manifest lacks the link, so the process models the frame itself.
    pub arrival_s: Option<f64>,
}

/// A device process's connection to the launcher's medium.
pub(super) struct MediumClient {
    socket: UdpSocket,
    frames: mpsc::Receiver<MediumFrame>,
}

impl MediumClient {
    /// Connects to the medium at `address`. Each frame that it returns wakes `waker`.
    pub fn connect(address: SocketAddr, waker: Waker) -> io::Result<Self> {
        let socket = UdpSocket::bind(get_loopback_address(0))?;
        socket.connect(address)?;
        let (reader, (frame_sender, frames)) = (socket.try_clone()?, mpsc::channel());
        std::thread::Builder::new().name("medium".into()).spawn(move || {
            let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
            loop {
                // A resumed process gets `EINTR`, and an error never outlasts the datagram that caused it.
                let Ok(byte_count) = reader.recv(&mut buffer) else { continue };
                if decode_value(&buffer[..byte_count]).is_some_and(|frame| frame_sender.send(frame).is_err())
                {
                    return;
                }
                waker.wake_by_ref();
            }
        })?;
        Ok(Self { socket, frames })
    }

    /// Hands `frame` to the medium. A failure loses the frame.
    pub fn send_frame(&self, frame: &MediumFrame) {
        let _ = self.socket.send(&encode_value(frame));
    }

    pub fn poll_frame(&self) -> Option<MediumFrame> {
        self.frames.try_recv().ok()
    }
}

struct Station {
    radio: DeviceRadio,
    faults: watch::Receiver<Vec<Fault>>,
    /// Where the device's process sent its latest frame from.
    address: Option<SocketAddr>,
}

/// The radios of all devices, indexed by the ids of the launcher's manifest.
struct ClusterStations<'a> {
    shared: &'a Shared,
    stations: Vec<Station>,
    /// The frames to return, each with its sender.
    deliveries: Vec<(NodeId, Delivery)>,
}

impl Stations for ClusterStations<'_> {
    fn get_radio(&mut self, node: NodeId) -> &mut DeviceRadio {
        let Station { radio, faults, .. } = &mut self.stations[node.to_index()];
        if faults.has_changed().unwrap_or(false) {
            radio.replace_faults(&faults.borrow_and_update());
        }
        radio
    }

    fn deliver_frame(&mut self, sender: NodeId, delivery: Delivery) {
        self.deliveries.push((sender, delivery));
    }

    fn count_bytes(&mut self, node: NodeId, now_s: f64, byte_count: u64) {
        if now_s >= 0.0 {
            let cycle = (now_s / self.shared.mesh.get_policy().period.as_secs_f64()) as usize;
            self.shared.devices[node.to_index()].medium_bytes.send_modify(|counts| {
                *counts.entry(cycle).or_default() += byte_count;
            });
        }
    }
}

/// Runs `channel` for the processes that send to `socket`. The launcher must run every device of its mesh.
pub(super) async fn run_medium(
    shared: &Shared,
    socket: UdpSocket,
    mut channel: Box<dyn Channel>,
) -> Result<(), ClusterError> {
    socket.set_nonblocking(true)?;
    let (socket, mesh) = (tokio::net::UdpSocket::from_std(socket)?, &shared.mesh);
    let nodes: HashMap<_, _> = mesh.get_nodes().map(|node| (shared.get_name(node), node)).collect();
    let stations = shared.devices.iter().map(|device| {
        let mut faults = device.faults.subscribe();
        faults.mark_changed();
        Station { radio: DeviceRadio::new(mesh, device.node, shared.options.seed), faults, address: None }
    });
    let mut stations = ClusterStations { shared, stations: stations.collect(), deliveries: Vec::new() };
    let (mut buffer, mut now) = (vec![0; MAX_DATAGRAM_BYTES], Microseconds::MIN);
    loop {
        let sleep = channel.get_next_time().saturating_sub(now).clamp(0, IDLE_SLEEP);
        let received =
            tokio::time::timeout(Duration::from_micros(sleep as u64), socket.recv_from(&mut buffer)).await;
        now = now.max(to_microseconds(shared.get_time_s()));
        if let Ok(Ok((byte_count, address))) = received
            && let Some(frame) = decode_value::<MediumFrame>(&buffer[..byte_count])
        {
            match [&frame.sender, &frame.receiver].map(|name| nodes.get(name.as_str()).copied()) {
                [Some(sender), Some(receiver)]
                    if stations.get_radio(sender).validate_frame(receiver, &frame.bytes).is_ok() =>
                {
                    stations.stations[sender.to_index()].address = Some(address);
                    channel.enqueue_frame(now, sender, receiver, frame.bytes);
                }
                _ => _ = socket.send_to(&buffer[..byte_count], address).await,
            }
        }
        channel.run_until(now + 1, &mut stations);
        for (node, Delivery { arrival_s, receiver, frame: bytes }) in std::mem::take(&mut stations.deliveries)
        {
            let [sender, receiver] = [node, receiver].map(|node| shared.get_name(node).into());
            let frame = MediumFrame { sender, receiver, bytes, arrival_s: Some(arrival_s) };
            if let Some(address) = stations.stations[node.to_index()].address {
                let _ = socket.send_to(&encode_value(&frame), address).await;
            }
        }
    }
}
