//! The physical limit on a round: the time that one small frame needs to flood across the honest mesh.
//!
//! Each device sends the frame once to each neighbor that lacks it, through the same radio model and faults as
//! the agents, and repeats it one round trip after a loss. Acknowledgments are free, so this is optimistic.

use nexmoor_core::{Mesh, NodeId};

use crate::fault::{Fault, FaultKind, group_faults_by_node};
use crate::radio::{Delivery, DeviceRadio, Stations, create_channel};
use crate::time::{Microseconds, TimeQueue, to_microseconds, to_seconds};

const FRAME_BYTES: usize = 40;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum FloodEvent {
    Receive(NodeId),
    Send { sender: NodeId, receiver: NodeId },
}

/// One measurement's mesh and interval.
pub struct Flood<'a> {
    /// The links and the radio.
    pub mesh: &'a Mesh,
    /// The faults. Only those of the radio apply.
    pub faults: &'a [Fault],
    /// The seed of the radios.
    pub seed: u64,
    /// The devices that take part, ascending.
    pub nodes: &'a [NodeId],
    /// When the source sends.
    pub start_s: f64,
    /// When to give up.
    pub end_s: f64,
}

impl Flood<'_> {
    /// Returns the time to reach every device from one at the edge of the mesh, or `None` if some are not
    /// reached in time. The source is the device that a flood from the first device reaches last.
    pub fn measure_crossing_time(&self) -> Option<f64> {
        let (source, _) = self.find_last_receiver(*self.nodes.first()?)?;
        self.find_last_receiver(source).map(|(_, time_s)| time_s - self.start_s)
    }

    fn create_radios(&self) -> Vec<DeviceRadio> {
        let create_radio = |(node, faults): (NodeId, Vec<&Fault>)| {
            let mut radio = DeviceRadio::new(self.mesh, node, self.seed);
            for fault in faults {
                match fault.kind {
                    // A garbled frame is a lost frame.
                    FaultKind::BitFlips { frame_probability: probability, .. } => {
                        radio.add_fault(&Fault::new(
                            FaultKind::Loss { probability },
                            [],
                            fault.at_s,
                            fault.until_s,
                        ));
                    }
                    _ => radio.add_fault(fault),
                }
            }
            radio
        };
        self.mesh
            .get_nodes()
            .zip(group_faults_by_node(self.faults, self.mesh.get_node_count()))
            .map(create_radio)
            .collect()
    }

    fn find_last_receiver(&self, source: NodeId) -> Option<(NodeId, f64)> {
        let mut channel = create_channel(self.mesh.get_manifest().radio);
        let mut stations =
            FloodStations { mesh: self.mesh, radios: self.create_radios(), events: TimeQueue::default() };
        let mut is_waiting = vec![false; stations.radios.len()];
        self.nodes.iter().for_each(|node| is_waiting[node.to_index()] = true);
        let mut waiting_count = self.nodes.len();
        stations.schedule_event(self.start_s, FloodEvent::Receive(source));
        loop {
            while let Some(channel) =
                channel.as_mut().filter(|channel| channel.get_next_time() < stations.events.get_next_time())
            {
                channel.run_until(channel.get_next_time() + 1, &mut stations);
            }
            let (time, event, ()) = stations.events.pop_before(to_microseconds(self.end_s))?;
            let now_s = to_seconds(time);
            match event {
                FloodEvent::Receive(node) if is_waiting[node.to_index()] => {
                    let release_s = stations.get_radio(node).get_release_time(now_s);
                    if release_s > now_s {
                        stations.schedule_event(release_s, event);
                        continue;
                    }
                    is_waiting[node.to_index()] = false;
                    waiting_count -= 1;
                    if waiting_count == 0 {
                        return Some((node, now_s));
                    }
                    for neighbor in self.mesh.get_neighbors(node) {
                        stations.schedule_event(
                            now_s,
                            FloodEvent::Send { sender: node, receiver: neighbor.node },
                        );
                    }
                }
                FloodEvent::Send { sender, receiver } if is_waiting[receiver.to_index()] => {
                    match &mut channel {
                        Some(channel) => channel.enqueue_frame(time, sender, receiver, vec![0; FRAME_BYTES]),
                        None => stations.send_frame(time, sender, receiver),
                    }
                }
                _ => {}
            }
        }
    }
}

struct FloodStations<'a> {
    mesh: &'a Mesh,
    radios: Vec<DeviceRadio>,
    events: TimeQueue<FloodEvent, ()>,
}

impl FloodStations<'_> {
    fn schedule_event(&mut self, time_s: f64, event: FloodEvent) {
        self.events.push_event(to_microseconds(time_s), event, ());
    }

    /// Sends the frame on the ideal medium.
    fn send_frame(&mut self, time: Microseconds, sender: NodeId, receiver: NodeId) {
        let deliveries = self.get_radio(sender).send_frame(to_seconds(time), receiver, vec![0; FRAME_BYTES]);
        let airtime = self.mesh.get_manifest().radio.get_airtime(FRAME_BYTES as u32);
        match deliveries.ok().and_then(|mut deliveries| deliveries.next()) {
            Some(delivery) => self.deliver_frame(sender, delivery),
            None => self.record_loss(time + airtime.as_micros() as Microseconds, sender, receiver),
        }
    }
}

impl Stations for FloodStations<'_> {
    fn get_radio(&mut self, node: NodeId) -> &mut DeviceRadio {
        &mut self.radios[node.to_index()]
    }

    fn deliver_frame(&mut self, _: NodeId, delivery: Delivery) {
        self.schedule_event(delivery.arrival_s, FloodEvent::Receive(delivery.receiver));
    }

    fn record_loss(&mut self, time: Microseconds, sender: NodeId, receiver: NodeId) {
        let manifest = self.mesh.get_manifest();
        let neighbor = self.mesh.get_neighbors(sender).iter().find(|neighbor| neighbor.node == receiver);
        let delay_ms = neighbor.map_or(0.0, |neighbor| manifest.links[neighbor.link_index as usize].delay_ms);
        let timeout_s =
            2e-3 * f64::from(delay_ms) + manifest.radio.get_airtime(FRAME_BYTES as u32).as_secs_f64();
        self.schedule_event(to_seconds(time) + timeout_s.max(1e-3), FloodEvent::Send { sender, receiver });
    }
}
