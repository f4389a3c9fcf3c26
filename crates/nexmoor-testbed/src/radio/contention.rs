//! The `hopping` and `shared` media: half duplex, collisions without capture, unslotted CSMA/CA and MAC retries.
//!
//! A transmission is logged before it starts, so events at equal times do not affect each other's carrier sense or
//! collisions. The interference range is the link graph. A frame that a fault drops still interferes.

use std::collections::VecDeque;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Medium, Radio};
use rand::Rng;

use super::QUEUE_FRAME_COUNT;
use super::channel::{Channel, FrameOutcome, Stations};
use super::transmissions::{Transmission, TransmissionLog};
use crate::time::{Microseconds, TimeQueue, to_microseconds, to_seconds};

const MIN_BACKOFF_EXPONENT: u8 = 3;
const MAX_BACKOFF_EXPONENT: u8 = 5;

/// The timing of CSMA/CA and of MAC acknowledgments.
#[derive(Clone, Copy, Debug)]
pub struct MacParameters {
    /// A backoff lasts a random multiple of this time.
    pub backoff_unit: Microseconds,
    /// The backoffs that may follow a busy channel, as `macMaxCsmaBackoffs` in IEEE 802.15.4.
    pub max_backoff_count: u8,
    /// From carrier sense to the start of the transmission.
    pub turnaround: Microseconds,
    /// From the end of a frame to the start of its MAC acknowledgment.
    pub acknowledgment_delay: Microseconds,
    /// The size of a MAC acknowledgment on the air.
    pub acknowledgment_bytes: u64,
}

impl MacParameters {
    /// The parameters of every scenario, which are typical of Wi-SUN.
    pub const WI_SUN: Self = Self {
        backoff_unit: 1160,
        max_backoff_count: 8,
        turnaround: 200,
        acknowledgment_delay: 1000,
        acknowledgment_bytes: 70,
    };
}

enum MacEvent {
    EnqueueFrame(NodeId, Vec<u8>),
    SenseCarrier,
    EndTransmission(Transmission),
    /// Holds the acknowledgment, if the receiver sent one.
    EndAcknowledgment(Option<Transmission>),
}

/// One device's transmit queue. The counters describe its first frame.
#[derive(Default)]
struct Mac {
    frames: VecDeque<(NodeId, Vec<u8>)>,
    backoff_count: u8,
    retry_count: u8,
    /// The receiver's MAC discards further copies.
    is_delivered: bool,
}

/// The `hopping` or the `shared` medium.
pub struct ContentionChannel {
    profile: Radio,
    parameters: MacParameters,
    now: Microseconds,
    /// At equal times, the key is the sender, then 0 for its one MAC event or the sequence number of a new frame.
    events: TimeQueue<(NodeId, u64), MacEvent>,
    frame_count: u64,
    macs: Vec<Mac>,
    log: TransmissionLog,
}

fn compute_airtime(profile: &Radio, byte_count: u64) -> Microseconds {
    profile.bits_per_second.map_or(0, |rate| (byte_count * 8_000_000).div_ceil(rate.into()) as Microseconds)
}

impl ContentionChannel {
    /// Returns an idle channel of `profile.medium`.
    pub fn new(profile: Radio, parameters: MacParameters) -> Self {
        let max_bytes = u64::from(profile.max_frame_bytes) + u64::from(profile.frame_overhead_bytes);
        Self {
            profile,
            parameters,
            now: Microseconds::MIN,
            events: TimeQueue::default(),
            frame_count: 0,
            macs: Vec::new(),
            log: TransmissionLog::new(compute_airtime(
                &profile,
                max_bytes.max(parameters.acknowledgment_bytes),
            )),
        }
    }

    fn get_receive_channel(&self, node: NodeId) -> Option<NodeId> {
        (self.profile.medium == Medium::Hopping).then_some(node)
    }

    /// Returns why `listener` cannot receive `transmission` from `sender`, if it cannot.
    fn find_interference(
        &self,
        [sender, listener]: [NodeId; 2],
        transmission: Transmission,
        stations: &mut dyn Stations,
    ) -> Option<FrameOutcome> {
        let interval = (transmission.start, transmission.end);
        if self.log.has_overlap(listener, interval, |_| true) {
            return Some(FrameOutcome::ReceiverTransmitting);
        }
        let mut others = stations.get_radio(listener).get_neighbors().filter(|neighbor| *neighbor != sender);
        others
            .any(|other| self.log.has_overlap(other, interval, |channel| channel == transmission.channel))
            .then_some(FrameOutcome::Collision)
    }

    fn accept_frame(&mut self, sender: NodeId, frame: (NodeId, Vec<u8>), stations: &mut dyn Stations) {
        let frames = &mut self.macs[sender.to_index()].frames;
        if frames.len() >= QUEUE_FRAME_COUNT {
            stations.record_attempt(sender, FrameOutcome::QueueFull);
            return stations.record_loss(self.now, sender, frame.0);
        }
        frames.push_back(frame);
        if frames.len() == 1 {
            self.start_backoff(sender, stations);
        }
    }

    fn start_backoff(&mut self, sender: NodeId, stations: &mut dyn Stations) {
        let exponent = MIN_BACKOFF_EXPONENT + self.macs[sender.to_index()].backoff_count;
        let (radio, now_s) = (stations.get_radio(sender), to_seconds(self.now));
        let unit_count = radio.generator.random_range(0..1_i64 << exponent.min(MAX_BACKOFF_EXPONENT));
        let start = to_microseconds(radio.get_transmit_time(now_s));
        self.events.push_event(
            start + unit_count * self.parameters.backoff_unit,
            (sender, 0),
            MacEvent::SenseCarrier,
        );
    }

    fn sense_carrier(&mut self, sender: NodeId, stations: &mut dyn Stations) {
        let (radio, now, now_s) = (stations.get_radio(sender), self.now, to_seconds(self.now));
        if radio.get_transmit_time(now_s) > now_s {
            return self.start_backoff(sender, stations);
        }
        let (receiver, frame) = &self.macs[sender.to_index()].frames[0];
        let channels = [*receiver, sender].map(|node| self.get_receive_channel(node));
        let is_heard =
            |other| self.log.has_overlap(other, (now, now + 1), |channel| channels.contains(&channel));
        if !self.log.is_busy_after(sender, now) && !radio.get_neighbors().any(is_heard) {
            let byte_count = frame.len() as u64 + u64::from(self.profile.frame_overhead_bytes);
            stations.count_bytes(sender, now_s, byte_count);
            let end = now + self.parameters.turnaround + compute_airtime(&self.profile, byte_count);
            let transmission =
                Transmission { start: now + self.parameters.turnaround, end, channel: channels[0] };
            self.log.add_transmission(now, sender, transmission);
            return self.events.push_event(end, (sender, 0), MacEvent::EndTransmission(transmission));
        }
        let mac = &mut self.macs[sender.to_index()];
        if mac.backoff_count < self.parameters.max_backoff_count {
            mac.backoff_count += 1;
            self.start_backoff(sender, stations);
        } else {
            stations.record_attempt(sender, FrameOutcome::ChannelAccessFailure);
            self.end_attempt(sender, false, stations);
        }
    }

    fn end_transmission(&mut self, sender: NodeId, transmission: Transmission, stations: &mut dyn Stations) {
        let (now_s, receiver) = (to_seconds(self.now), self.macs[sender.to_index()].frames[0].0);
        let interference = self.find_interference([sender, receiver], transmission, stations);
        let mut outcome = interference.unwrap_or(FrameOutcome::LinkLoss);
        let mac = &mut self.macs[sender.to_index()];
        if interference.is_none() && stations.get_radio(receiver).is_powered(now_s) {
            let frame = &mut mac.frames[0].1;
            let is_last_attempt = mac.retry_count == self.profile.mac_retry_count;
            let frame = if is_last_attempt { std::mem::take(frame) } else { frame.clone() };
            for delivery in stations.get_radio(sender).propagate_frame(now_s, now_s, receiver, frame) {
                outcome = FrameOutcome::Received;
                if !mac.is_delivered {
                    stations.deliver_frame(sender, delivery);
                }
            }
        }
        mac.is_delivered |= outcome == FrameOutcome::Received;
        stations.record_attempt(sender, outcome);
        if self.profile.mac_retry_count == 0 {
            return self.end_attempt(sender, false, stations);
        }
        let start = self.now + self.parameters.acknowledgment_delay;
        let end = start + compute_airtime(&self.profile, self.parameters.acknowledgment_bytes);
        let acknowledgment = (outcome == FrameOutcome::Received && !self.log.is_busy_after(receiver, start))
            .then_some(Transmission { start, end, ..transmission });
        if let Some(acknowledgment) = acknowledgment {
            self.log.add_transmission(self.now, receiver, acknowledgment);
            stations.count_bytes(receiver, now_s, self.parameters.acknowledgment_bytes);
        }
        self.events.push_event(end, (sender, 0), MacEvent::EndAcknowledgment(acknowledgment));
    }

    fn end_acknowledgment(
        &mut self,
        sender: NodeId,
        acknowledgment: Option<Transmission>,
        stations: &mut dyn Stations,
    ) {
        let (now_s, receiver) = (to_seconds(self.now), self.macs[sender.to_index()].frames[0].0);
        let is_acknowledged = acknowledgment.is_some_and(|acknowledgment| {
            self.find_interference([receiver, sender], acknowledgment, stations).is_none()
                && stations
                    .get_radio(receiver)
                    .propagate_frame(now_s, now_s, sender, vec![0])
                    .any(|copy| copy.frame == [0])
        });
        self.end_attempt(sender, is_acknowledged, stations);
    }

    fn end_attempt(&mut self, sender: NodeId, is_acknowledged: bool, stations: &mut dyn Stations) {
        let mac = &mut self.macs[sender.to_index()];
        mac.backoff_count = 0;
        if !is_acknowledged && mac.retry_count < self.profile.mac_retry_count {
            mac.retry_count += 1;
        } else if let Some((receiver, _)) = mac.frames.pop_front() {
            mac.retry_count = 0;
            if !std::mem::take(&mut mac.is_delivered) {
                stations.record_loss(self.now, sender, receiver);
            }
        }
        if !mac.frames.is_empty() {
            self.start_backoff(sender, stations);
        }
    }
}

impl Channel for ContentionChannel {
    fn enqueue_frame(&mut self, time: Microseconds, sender: NodeId, receiver: NodeId, frame: Vec<u8>) {
        assert!(time >= self.now, "a frame's time {time} precedes the channel's time {}", self.now);
        self.macs.resize_with(self.macs.len().max(sender.to_index() + 1), Mac::default);
        self.frame_count += 1;
        self.events.push_event(time, (sender, self.frame_count), MacEvent::EnqueueFrame(receiver, frame));
    }

    fn get_next_time(&self) -> Microseconds {
        self.events.get_next_time()
    }

    fn run_until(&mut self, end: Microseconds, stations: &mut dyn Stations) {
        while let Some((time, (sender, _), event)) = self.events.pop_before(end) {
            self.now = time;
            match event {
                MacEvent::EnqueueFrame(receiver, frame) => {
                    self.accept_frame(sender, (receiver, frame), stations)
                }
                MacEvent::SenseCarrier => self.sense_carrier(sender, stations),
                MacEvent::EndTransmission(transmission) => {
                    self.end_transmission(sender, transmission, stations)
                }
                MacEvent::EndAcknowledgment(acknowledgment) => {
                    self.end_acknowledgment(sender, acknowledgment, stations)
                }
            }
        }
    }
}
