//! The interface between the simulator or the process cluster and a model of the medium.

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Medium, Radio};
use serde::Serialize;

use super::contention::{ContentionChannel, MacParameters};
use super::{Delivery, DeviceRadio};
use crate::time::Microseconds;

/// How one attempt to transmit a frame ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FrameOutcome {
    /// The receiver's radio got the frame.
    Received,
    /// The link's loss or a fault dropped it.
    LinkLoss,
    /// Another transmission overlapped it at the receiver.
    Collision,
    /// The receiver transmitted meanwhile.
    ReceiverTransmitting,
    /// Carrier sense found the channel busy after every backoff.
    ChannelAccessFailure,
    /// The transmit queue was full.
    QueueFull,
}

/// The devices that a [`Channel`] connects.
pub trait Stations {
    /// Returns the radio of `node`, which holds its links, faults and byte counts.
    fn get_radio(&mut self, node: NodeId) -> &mut DeviceRadio;

    /// Schedules the arrival of a frame from `sender`.
    fn deliver_frame(&mut self, sender: NodeId, delivery: Delivery);

    /// Counts the bytes of a transmission that `node` starts at `now_s`.
    fn count_bytes(&mut self, node: NodeId, now_s: f64, byte_count: u64) {
        self.get_radio(node).count_bytes(now_s, byte_count);
    }

    /// Counts an attempt of `sender`.
    fn record_attempt(&mut self, _sender: NodeId, _outcome: FrameOutcome) {}

    /// Reports that the radio of `sender` discarded, at `time`, a frame that `receiver` never got.
    fn record_loss(&mut self, _time: Microseconds, _sender: NodeId, _receiver: NodeId) {}
}

/// A medium on which a frame's outcome depends on other devices' frames.
///
/// The driver enqueues every frame that is sent before `end`, in no particular order of senders, and then calls
/// [`Channel::run_until`]. Agents get no feedback except through deliveries, which arrive at least the shortest link
/// delay later. So they can run in parallel, ahead of the channel by that delay.
pub trait Channel: Send {
    /// Hands a frame that passed [`DeviceRadio::validate_frame`] to the radio of `sender` at `time`.
    fn enqueue_frame(&mut self, time: Microseconds, sender: NodeId, receiver: NodeId, frame: Vec<u8>);

    /// Returns a time before which no transmission ends, or `Microseconds::MAX` if no frame is pending.
    fn get_next_time(&self) -> Microseconds;

    /// Handles every event before `end`.
    fn run_until(&mut self, end: Microseconds, stations: &mut dyn Stations);
}

/// Returns the channel for `radio.medium`. The ideal medium has none: [`DeviceRadio::send_frame`] models it.
pub fn create_channel(radio: Radio) -> Option<Box<dyn Channel>> {
    (radio.medium != Medium::Ideal)
        .then(|| Box::new(ContentionChannel::new(radio, MacParameters::WI_SUN)) as Box<dyn Channel>)
}
