//! One device's radio, without I/O: the transmit queue, airtime, loss, delay and radio faults.
//!
//! On the ideal medium, the sender decides a frame's outcome when it queues the frame. On the others, a [`Channel`]
//! does so when the transmission ends. The driver delivers each resulting
//! [`Delivery`] at its `arrival_s`, and the receiver holds it until [`DeviceRadio::get_release_time`].
//! Times are seconds from time 0, and `now_s` never decreases.

mod channel;
mod contention;
mod episodes;
mod transmissions;

use std::collections::VecDeque;

use nexmoor_core::manifest::Radio;
use nexmoor_core::{Mesh, NodeId};
use rand::Rng;

pub use self::channel::{Channel, FrameOutcome, Stations, create_channel};
pub use self::contention::{ContentionChannel, MacParameters};
use self::episodes::{Episodes, skip_episodes};
use crate::fault::{Fault, FaultKind, flip_bits};
use crate::random::{Generator, create_generator, create_radio_generator};

/// The capacity of the transmit queue, the frame on the air included.
pub const QUEUE_FRAME_COUNT: usize = 8;
/// The jitter, as a fraction of the link's delay, in either direction.
pub const RELATIVE_JITTER: f64 = 0.2;

/// A frame on its way to a neighbor.
#[derive(Clone, Debug, PartialEq)]
pub struct Delivery {
    /// When it reaches the neighbor's radio.
    pub arrival_s: f64,
    /// The neighbor.
    pub receiver: NodeId,
    /// The bytes that arrive.
    pub frame: Vec<u8>,
}

/// Why the radio refused a frame. A refused frame takes no airtime and is not counted as traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum SendError {
    #[error("the transmit queue holds {QUEUE_FRAME_COUNT} frames")]
    QueueFull,
    #[error("the frame has {byte_count} bytes; the radio's limit is {max_byte_count}")]
    FrameTooLarge { byte_count: usize, max_byte_count: u16 },
    #[error("node {} is not a radio neighbor", .0.0)]
    NotNeighbor(NodeId),
}

struct RadioLink {
    neighbor: NodeId,
    loss: f64,
    delay_s: f64,
}

/// A fault that acts on single frames.
struct FrameFault {
    interval_s: std::ops::Range<f64>,
    effect: FrameEffect,
}

enum FrameEffect {
    Block(Vec<NodeId>),
    Drop { probability: f64 },
    FlipBits { probability: f64, max_bit_count: u32 },
    Duplicate { probability: f64, max_delay_s: f64 },
}

/// The radio of one device.
pub struct DeviceRadio {
    node: NodeId,
    seed: u64,
    profile: Radio,
    cycle_duration_s: f64,
    links: Vec<RadioLink>,
    generator: Generator,
    frame_faults: Vec<FrameFault>,
    transmit_stalls: Vec<Episodes>,
    /// The same episodes. The receiver and the transmitter query them at different times.
    receive_stalls: Vec<Episodes>,
    /// When the device is killed, and sends no MAC acknowledgment.
    power_outages_s: Vec<std::ops::Range<f64>>,
    bursts: Vec<Episodes>,
    /// When each queued frame has left the transmitter, ascending.
    queue_ends_s: VecDeque<f64>,
    sent_bytes_by_cycle: Vec<u64>,
}

impl DeviceRadio {
    /// Returns the radio of `node`, with the manifest's profile and links and no faults.
    pub fn new(mesh: &Mesh, node: NodeId, seed: u64) -> Self {
        let mut radio = Self::without_links(mesh, node, seed);
        radio.add_links(mesh, node, |neighbor| neighbor);
        radio
    }

    /// Adds the links that `node` has in `mesh`, or updates their loss and delay. `get_device` converts the ids of
    /// `mesh` to those that this radio uses.
    pub fn add_links(&mut self, mesh: &Mesh, node: NodeId, get_device: impl Fn(NodeId) -> NodeId) {
        for neighbor in mesh.get_peers(node) {
            let link = mesh.get_manifest().get_link(neighbor.link_index);
            let neighbor = get_device(neighbor.node);
            self.links.retain(|link| link.neighbor != neighbor);
            self.links.push(RadioLink {
                neighbor,
                loss: link.loss.into(),
                delay_s: f64::from(link.delay_ms) / 1e3,
            });
        }
    }

    /// Replaces the loss and the delay of the frames to `neighbor`.
    pub fn set_link_quality(&mut self, neighbor: NodeId, loss: f64, delay_s: f64) {
        for link in self.links.iter_mut().filter(|link| link.neighbor == neighbor) {
            (link.loss, link.delay_s) = (loss, delay_s);
        }
    }

    /// Returns a radio with the manifest's profile, no links and no faults.
    pub fn without_links(mesh: &Mesh, node: NodeId, seed: u64) -> Self {
        Self {
            node,
            seed,
            profile: mesh.get_manifest().radio,
            cycle_duration_s: mesh.get_policy().period.as_secs_f64(),
            links: Vec::new(),
            generator: create_radio_generator(seed, node.0),
            frame_faults: Vec::new(),
            transmit_stalls: Vec::new(),
            receive_stalls: Vec::new(),
            power_outages_s: Vec::new(),
            bursts: Vec::new(),
            queue_ends_s: VecDeque::new(),
            sent_bytes_by_cycle: Vec::new(),
        }
    }

    /// Replaces all faults of this device.
    pub fn replace_faults(&mut self, faults: &[Fault]) {
        (self.frame_faults, self.power_outages_s) = Default::default();
        (self.transmit_stalls, self.receive_stalls, self.bursts) = Default::default();
        faults.iter().for_each(|fault| self.add_fault(fault));
    }

    /// Adds a fault that affects this device. A fault that is not about the radio is ignored.
    pub fn add_fault(&mut self, fault: &Fault) {
        let stream_index =
            ((self.transmit_stalls.len() + self.bursts.len()) as u64) << 32 | u64::from(self.node.0);
        let create_episodes = |duration_ms, mean_interval_s| {
            Episodes::new(
                fault,
                duration_ms,
                mean_interval_s,
                create_generator(self.seed, "episodes", stream_index),
            )
        };
        let effect = match fault.kind {
            FaultKind::Stall { duration_ms, mean_interval_s } => {
                let episodes = create_episodes(duration_ms, mean_interval_s);
                self.receive_stalls.push(episodes.clone());
                return self.transmit_stalls.push(episodes);
            }
            FaultKind::BurstLoss { duration_ms, mean_interval_s } => {
                return self.bursts.push(create_episodes(duration_ms, mean_interval_s));
            }
            FaultKind::Partition { .. } | FaultKind::OneWayLink => FrameEffect::Block(
                fault.get_blocked_neighbors(self.node, self.links.iter().map(|link| link.neighbor)),
            ),
            FaultKind::Loss { probability } => FrameEffect::Drop { probability },
            FaultKind::BitFlips { frame_probability, max_flipped_bits } => {
                FrameEffect::FlipBits { probability: frame_probability, max_bit_count: max_flipped_bits }
            }
            FaultKind::Duplicates { probability, max_delay_ms } => {
                FrameEffect::Duplicate { probability, max_delay_s: max_delay_ms / 1e3 }
            }
            ref kind if kind.is_kill() => return self.power_outages_s.push(fault.at_s..fault.until_s),
            _ => return,
        };
        self.frame_faults.push(FrameFault { interval_s: fault.at_s..fault.until_s, effect });
    }

    /// Returns the devices in range.
    pub fn get_neighbors(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().map(|link| link.neighbor)
    }

    /// Checks that `receiver` is in range and that `frame` fits the profile.
    pub fn validate_frame(&self, receiver: NodeId, frame: &[u8]) -> Result<(), SendError> {
        let (byte_count, max_byte_count) = (frame.len(), self.profile.max_frame_bytes);
        if self.get_neighbors().all(|neighbor| neighbor != receiver) {
            Err(SendError::NotNeighbor(receiver))
        } else if byte_count > usize::from(max_byte_count) {
            Err(SendError::FrameTooLarge { byte_count, max_byte_count })
        } else {
            Ok(())
        }
    }

    /// Queues `frame` for `receiver` on the ideal medium, and returns the copies that will arrive.
    pub fn send_frame(
        &mut self,
        now_s: f64,
        receiver: NodeId,
        frame: Vec<u8>,
    ) -> Result<impl Iterator<Item = Delivery> + use<>, SendError> {
        self.validate_frame(receiver, &frame)?;
        let end_s = self.reserve_airtime(now_s, frame.len())?;
        Ok(self.propagate_frame(now_s, end_s, receiver, frame))
    }

    /// Applies the link's loss, delay and faults to a valid frame whose transmission ends at `end_s`. Returns the
    /// copies that will arrive: none, one or two.
    pub fn propagate_frame(
        &mut self,
        now_s: f64,
        end_s: f64,
        receiver: NodeId,
        mut frame: Vec<u8>,
    ) -> impl Iterator<Item = Delivery> + use<> {
        let link = self.links.iter().find(|link| link.neighbor == receiver);
        let &RadioLink { loss, delay_s, .. } = link.expect("`validate_frame` accepted the receiver");
        let mut is_lost = self.generator.random::<f64>() < loss
            || self.bursts.iter_mut().any(|burst| burst.find_end(now_s, end_s).is_some());
        let arrival_s =
            end_s + delay_s * (1.0 + self.generator.random_range(-RELATIVE_JITTER..=RELATIVE_JITTER));
        let mut duplicate_arrival_s = None;
        for fault in self.frame_faults.iter().filter(|fault| fault.interval_s.contains(&end_s)) {
            let sample = self.generator.random::<f64>();
            match fault.effect {
                FrameEffect::Block(ref neighbors) => is_lost |= neighbors.contains(&receiver),
                FrameEffect::Drop { probability } => is_lost |= sample < probability,
                FrameEffect::FlipBits { probability, max_bit_count } if sample < probability => {
                    flip_bits(&mut frame, max_bit_count, &mut self.generator);
                }
                FrameEffect::Duplicate { probability, max_delay_s } if sample < probability => {
                    duplicate_arrival_s = Some(arrival_s + max_delay_s * self.generator.random::<f64>());
                }
                _ => {}
            }
        }
        let duplicate =
            duplicate_arrival_s.map(|arrival_s| Delivery { arrival_s, receiver, frame: frame.clone() });
        std::iter::once(Delivery { arrival_s, receiver, frame }).chain(duplicate).filter(move |_| !is_lost)
    }

    /// Takes a queue entry and counts the traffic. Returns when the frame has left the transmitter.
    fn reserve_airtime(&mut self, now_s: f64, byte_count: usize) -> Result<f64, SendError> {
        while self.queue_ends_s.pop_front_if(|end_s| *end_s <= now_s).is_some() {}
        if self.queue_ends_s.len() >= QUEUE_FRAME_COUNT {
            return Err(SendError::QueueFull);
        }
        let sent_bytes = byte_count as u64 + u64::from(self.profile.frame_overhead_bytes);
        let airtime_s =
            self.profile.bits_per_second.map_or(0.0, |rate| 8.0 * sent_bytes as f64 / f64::from(rate));
        let idle_s = self.queue_ends_s.back().copied().unwrap_or(now_s);
        let end_s = skip_episodes(&mut self.transmit_stalls, now_s, idle_s) + airtime_s;
        self.queue_ends_s.push_back(end_s);
        self.count_bytes(now_s, sent_bytes);
        Ok(end_s)
    }

    /// Adds `sent_bytes` to the traffic of the cycle that contains `now_s`.
    pub fn count_bytes(&mut self, now_s: f64, sent_bytes: u64) {
        if now_s >= 0.0 {
            let cycle = (now_s / self.cycle_duration_s) as usize;
            self.sent_bytes_by_cycle.resize(self.sent_bytes_by_cycle.len().max(cycle + 1), 0);
            self.sent_bytes_by_cycle[cycle] += sent_bytes;
        }
    }

    fn is_powered(&self, time_s: f64) -> bool {
        !self.power_outages_s.iter().any(|outage_s| outage_s.contains(&time_s))
    }

    /// Returns when the transmitter can start: at `now_s`, or after the stall.
    pub fn get_transmit_time(&mut self, now_s: f64) -> f64 {
        skip_episodes(&mut self.transmit_stalls, now_s, now_s)
    }

    /// Returns when the agent gets a frame that reaches this radio at `now_s`: at once, or after the stall.
    pub fn get_release_time(&mut self, now_s: f64) -> f64 {
        skip_episodes(&mut self.receive_stalls, now_s, now_s)
    }

    /// Returns the bytes sent during `cycle`, with the overhead of each frame.
    pub fn get_sent_bytes(&self, cycle: usize) -> u64 {
        self.sent_bytes_by_cycle.get(cycle).copied().unwrap_or(0)
    }
}
