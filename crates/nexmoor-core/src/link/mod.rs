//! Authenticated, congestion-controlled and loss-repairing links to the radio neighbors.
//!
//! A link sends state, not a queue: each (peer, key) slot holds one message, which is delivered at least
//! once unless it is replaced, cancelled, evicted or expired. Order is not guaranteed. A frame is built only when
//! the radio can take it, and an idle link sends nothing.
//!
//! A neighbor that a later manifest has replaced states its new key in a key notice. One **unverified link** to such a key
//! may follow the configured ones. Anybody may be at its other end.

mod acknowledgment;
mod backoff;
mod budget;
mod collisions;
mod contention;
mod estimator;
mod frame_size;
mod handshake;
mod inbox;
mod liveness;
mod mac_retries;
mod outbox;
mod pacer;
mod peer;
mod reserve;
mod scheduler;
mod session;
#[cfg(test)]
mod tests;
mod transfer;
mod wire;

use alloc::collections::VecDeque;
use alloc::sync::Arc;
use alloc::vec::Vec;

pub use budget::{AdmissionTimes, compute_airtime_budget};
use handshake::Identity;
pub use handshake::{LINK_VERSION, derive_link_public_key, is_initiation};
use pacer::Pacer;
pub use pacer::estimate_occupancy;
use peer::Peer;
pub use reserve::BindingSchedule;
use scheduler::Scheduler;

use crate::manifest::Radio;
use crate::time::{Duration, Instant};

/// A key notice has the unverified link probed once that has been idle for this long.
const UNVERIFIED_IDLE_TIME: Duration = Duration::from_secs(3);
/// The largest message that [`Links::send_message`] accepts.
pub const MAX_MESSAGE_BYTES: usize = 60_000;
/// The smallest usable [`Radio::max_frame_bytes`]: the size of a handshake frame.
pub const MIN_FRAME_BYTES: usize = 49;
/// The most unacknowledged bytes for all peers together. Beyond it, the peer with the most loses its oldest slot
/// of the lowest priority.
pub const MAX_PENDING_BYTES: usize = 1 << 20;
/// The most unacknowledged slots for one peer. Beyond it, the oldest slot of the lowest priority is evicted.
pub const MAX_PENDING_SLOTS: usize = 4096;

/// Under MAC retries, a receiver with more senders needs the window of [`collisions`].
const MAX_UNCROWDED_SENDER_COUNT: usize = 6;

/// One neighbor. The expected values only initialize the estimates.
#[derive(Clone, Copy, Debug)]
pub struct PeerConfig {
    /// The neighbor's X25519 key.
    pub public_key: [u8; 32],
    /// The expected one-way delay, without airtime.
    pub expected_delay: Duration,
    /// The expected fraction of lost frames.
    pub expected_loss: f32,
    /// The neighbor's other neighbors that this device does not hear, so that carrier sense misses their frames.
    pub hidden_count: u8,
}

/// The order in which messages get the radio, and how many bytes are spent on their latency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub enum Priority {
    /// On the critical path with no other route: acknowledged at once, and sent redundantly on lossy links whose
    /// frames do not collide.
    Critical,
    /// Flooded on many paths: sent early, without redundancy.
    Urgent,
    /// Bytes matter more than latency.
    Normal,
    /// Bulk data, in small frames so that it delays nothing for long.
    Background,
    /// Background data that yields to all other, since applications decide its volume.
    Scavenger,
}

const PRIORITY_COUNT: usize = 5;

/// Identifies a slot of one peer. It is not transmitted.
pub type SlotKey = u64;

/// An event for the peer with the given index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    /// A new session. The peer is responsive and may have restarted, so the caller resends its state.
    Connected(usize),
    /// The peer has sent no frame during two probes, or four under congestion, which MAC retries make rare. [`Links::is_stalled`] holds until its next frame.
    Stalled(usize),
    /// Pending data or the handshake is unacknowledged for longer than stalls and loss explain.
    Unresponsive(usize),
    /// Two-way contact returned in the same session.
    Responsive(usize),
    /// A complete message arrived.
    Message(usize, Vec<u8>),
}

/// The estimates and the congestion state of one link.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkStatistics {
    /// The estimated fraction of the frames to the peer that are lost.
    pub loss: f32,
    /// The rate at which the backoff and the airtime budget let the link send, or `None` without a rate limit.
    pub bits_per_second: Option<u32>,
    /// The mean pause that congestion control inserts after a timeout. An acknowledgment resets it to zero.
    pub backoff: Duration,
    /// The largest frame that the link sends at present.
    pub max_frame_bytes: usize,
    /// Whether the device's latest frame exhausted its airtime budget, so that data waits for the refill.
    pub is_budget_exhausted: bool,
    /// The smoothed round-trip time, without airtime and acknowledgment delay.
    pub round_trip_time: Duration,
    /// The median of the latest four round trips, which follows a change on an idle link too.
    pub recent_round_trip_time: Duration,
    /// The frames to the peer that are known to have arrived or to be lost.
    pub frame_count: u64,
    /// The lost ones among them.
    pub lost_frame_count: u64,
    /// Whether the peer's latest 3 handshakes failed authentication. A single failure may be a bit error.
    pub has_rejected_handshake: bool,
    /// The link version of the peer's latest handshake, if it is not [`LINK_VERSION`]. 4 stands for 4 or earlier.
    pub other_link_version: Option<u8>,
}

/// All links of one device, which share one transmitter. Calls with an unknown peer index have no effect.
pub struct Links {
    identity: Identity,
    pacer: Pacer,
    scheduler: Scheduler,
    peers: Vec<Peer>,
    events: VecDeque<LinkEvent>,
    /// The earliest time of the next attempt of [`Self::identify_peer`].
    next_identification: Instant,
    /// If the last of `peers` is the unverified link: the index of the configured peer whose address it shares.
    replaced_peer: Option<usize>,
}

impl Links {
    /// Starts a handshake with each of `peers`. `seed` yields the ephemeral keys, so it must be secret and
    /// must differ on every start.
    pub fn new(radio: Radio, secret: [u8; 32], peers: &[PeerConfig], seed: [u8; 32], now: Instant) -> Self {
        let identity = Identity::new(secret, seed, now);
        let mut pacer = Pacer::new(radio, &seed, now);
        let sender_counts = peers.iter().map(|peer| usize::from(peer.hidden_count) + 1);
        pacer.is_crowded = sender_counts.chain([peers.len()]).any(|count| count > MAX_UNCROWDED_SENDER_COUNT);
        let peers =
            peers.iter().enumerate().map(|(index, config)| Peer::new(index, config, &identity, &pacer));
        Self {
            peers: peers.collect(),
            identity,
            pacer,
            scheduler: Scheduler::default(),
            events: VecDeque::new(),
            next_identification: now,
            replaced_peer: None,
        }
    }

    /// Replaces the slot's unsent or unacknowledged message. A fragmented message that is partly sent is
    /// completed first. A `message` longer than [`MAX_MESSAGE_BYTES`] is ignored.
    pub fn send_message(
        &mut self,
        now: Instant,
        peer: usize,
        key: SlotKey,
        priority: Priority,
        message: Arc<[u8]>,
    ) {
        let (index, class) = (peer, scheduler::Class::from(priority));
        if let Some(peer) = self.peers.get_mut(index).filter(|_| message.len() <= MAX_MESSAGE_BYTES) {
            if !class.is_in_set(peer.outbox.get_ready_classes()) {
                self.scheduler.append_turn(class, index);
            }
            peer.outbox.insert_message(now, key, priority, message, peer.estimator.get_round_trip_time());
        }
        while self.get_pending_bytes() > MAX_PENDING_BYTES
            && let Some(fullest) = self.peers.iter_mut().max_by_key(|peer| peer.outbox.get_pending_bytes())
        {
            fullest.outbox.evict_slot();
        }
    }

    /// Lets congestion drop the slot's newest message from `expiry` on, unless a part of the slot has been sent.
    pub fn set_message_expiry(&mut self, peer: usize, key: SlotKey, expiry: Instant) {
        if let Some(peer) = self.peers.get_mut(peer) {
            peer.outbox.set_expiry(key, expiry);
        }
    }

    /// Drops the expired messages, as congestion does.
    pub fn remove_expired_messages(&mut self, now: Instant) {
        self.peers.iter_mut().for_each(|peer| peer.remove_expired_messages(now));
    }

    /// Sets whether there are long queues at this device or near it. Expired messages are then dropped, and where frames
    /// collide without MAC retries, the device has one data frame in flight.
    pub fn set_congested(&mut self, is_congested: bool) {
        self.pacer.is_congested = is_congested;
    }

    /// Returns whether data waits for a responsive peer while many frames time out in spite of the MAC's retries. They then
    /// wait in the radio's own queue, which no UDP socket shows, and a peer's silence is weak evidence of its failure.
    pub fn is_overloaded(&self) -> bool {
        self.pacer.is_overloaded() && self.peers.iter().any(Peer::has_waiting_data)
    }

    /// Returns whether frames collide on this device's medium, by the declared medium and the latest acknowledgments.
    pub fn has_contention(&self) -> bool {
        self.pacer.contention.is_detected()
    }

    /// Sends a minimal frame that needs an acknowledgment, so that a dead idle link becomes unresponsive. Has no
    /// effect if a frame is already unacknowledged, or if one was acknowledged in the last `idle_time`.
    pub fn probe_peer(&mut self, now: Instant, peer: usize, idle_time: Duration) {
        if let Some(peer) = self.peers.get_mut(peer) {
            peer.request_probe(now, idle_time);
        }
    }

    /// Returns whether `peer` has sent no frame since its latest [`LinkEvent::Stalled`].
    pub fn is_stalled(&self, peer: usize) -> bool {
        self.peers.get(peer).is_some_and(Peer::is_stalled)
    }

    /// Records that another neighbor of `peer` has got no answer from it, so that fewer probes precede the verdict.
    pub fn record_suspicion(&mut self, peer: usize) {
        if let Some(peer) = self.peers.get_mut(peer) {
            peer.record_suspicion();
        }
    }

    /// Makes `peer` unresponsive from `deadline` on, if it has sent no frame at all while two of this end have timed out. It is for
    /// a time at which a live peer sends frames of its own, and has no effect unless the MAC's retries hide the loss.
    pub fn start_test(&mut self, peer: usize, deadline: Instant) {
        if let Some(peer) = self.peers.get_mut(peer).filter(|_| self.pacer.has_reliable_mac()) {
            peer.start_test(deadline);
        }
    }

    /// Sets the shortest time between two probes of `peer` while it is unresponsive. A frame from it still brings the next forward.
    pub fn set_min_probe_interval(&mut self, peer: usize, interval: Duration) {
        if let Some(peer) = self.peers.get_mut(peer) {
            peer.min_probe_interval = interval;
        }
    }

    /// Empties the slot.
    pub fn cancel_message(&mut self, peer: usize, key: SlotKey) {
        if let Some(peer) = self.peers.get_mut(peer) {
            peer.outbox.remove_slot(key);
        }
    }

    /// Removes and returns the unacknowledged messages that match `filter`, for rerouting.
    pub fn take_pending_messages(
        &mut self,
        peer: usize,
        filter: impl FnMut(&[u8]) -> bool,
    ) -> Vec<Arc<[u8]>> {
        self.peers.get_mut(peer).map(|peer| peer.outbox.take_messages(filter)).unwrap_or_default()
    }

    /// Handles a frame that claims to come from `peer`. A garbled or replayed frame is a lost frame.
    pub fn handle_frame(&mut self, now: Instant, peer: usize, frame: &[u8]) {
        if let Some(key) = self.identity.read_key_notice(frame) {
            return self.handle_key_notice(now, peer, key);
        }
        let unverified = self.get_unverified_index().filter(|_| self.replaced_peer == Some(peer));
        for index in [peer].into_iter().chain(unverified) {
            if let Some(peer) = self.peers.get_mut(index) {
                peer.handle_frame(now, frame, &mut self.identity, &mut self.pacer, &mut self.events);
            }
        }
    }

    /// Sets the running `manifest_version`, and whether an initiation that fails authentication is answered with a key notice.
    pub fn set_key_notices(&mut self, manifest_version: u32, is_enabled: bool) {
        self.identity.manifest_version = manifest_version;
        self.identity.sends_key_notices = is_enabled;
    }

    /// Returns the peer index of the unverified link, which is the number of configured peers.
    pub fn get_unverified_index(&self) -> Option<usize> {
        self.replaced_peer.map(|_| self.peers.len() - 1)
    }

    /// Opens the unverified link to `key` if `peer` is unresponsive. An open one is probed, so that it closes if it is dead.
    fn handle_key_notice(&mut self, now: Instant, peer: usize, key: [u8; 32]) {
        let replaced = self.peers.get(peer).filter(|peer| !peer.is_responsive());
        let Some(config) = replaced.and_then(|peer| peer.build_replacement_config(key)) else { return };
        if let Some(index) = self.get_unverified_index() {
            return self.probe_peer(now, index, UNVERIFIED_IDLE_TIME);
        }
        self.peers.push(Peer::new(self.peers.len(), &config, &self.identity, &self.pacer));
        self.replaced_peer = Some(peer);
    }

    /// Returns the unresponsive peer that has written the initiation `frame`, whose sender is unknown.
    pub fn identify_peer(&mut self, now: Instant, frame: &[u8]) -> Option<usize> {
        /// Bounds the key agreements that frames from unknown senders can cause.
        const IDENTIFICATION_INTERVAL: Duration = Duration::from_millis(250);
        let initiation @ [handshake::INITIATION_TAG, ..] =
            <&handshake::HandshakeFrame>::try_from(frame).ok()?
        else {
            return None;
        };
        (now >= self.next_identification).then_some(())?;
        self.next_identification = now + IDENTIFICATION_INTERVAL;
        let index =
            self.peers.iter().position(|peer| peer.is_unresponsive_initiator(initiation, &mut self.identity));
        index.filter(|_| index != self.get_unverified_index())
    }

    /// Handles the expiry of the time from [`Self::poll_timeout`]. An early call has no effect.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.pacer.window.expire_frames(now);
        for peer in &mut self.peers {
            peer.handle_timeout(now, &mut self.pacer, &mut self.events);
        }
        if let Some((replaced, index)) = self.replaced_peer.zip(self.get_unverified_index())
            && (self.is_responsive(replaced) || self.peers[index].has_timed_out())
        {
            self.peers.pop();
            (self.replaced_peer, self.scheduler) = Default::default();
        }
    }

    /// Returns the next frame and its peer, if the radio can take it.
    pub fn poll_frame(&mut self, now: Instant) -> Option<(usize, Vec<u8>)> {
        if now < self.pacer.get_release_time(None) {
            return None;
        }
        loop {
            let selection = self.scheduler.select_frame(now, &self.peers, &self.pacer)?;
            let peer = &mut self.peers[selection.peer];
            if let Some(frame) = peer.build_frame(now, selection, &mut self.identity, &mut self.pacer) {
                self.scheduler.record_frame(selection, frame.len(), self.pacer.get_max_frame_bytes());
                let replaced =
                    self.replaced_peer.filter(|_| self.get_unverified_index() == Some(selection.peer));
                return Some((replaced.unwrap_or(selection.peer), frame));
            }
        }
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<LinkEvent> {
        self.events.pop_front()
    }

    /// Returns when to call [`Self::handle_timeout`] and then [`Self::poll_frame`].
    pub fn poll_timeout(&self) -> Option<Instant> {
        let deadlines = self.peers.iter().filter_map(|peer| peer.get_deadline(&self.pacer));
        deadlines.chain(self.pacer.window.get_deadline()).min()
    }

    /// Returns whether `peer` has a session and is not unresponsive.
    pub fn is_responsive(&self, peer: usize) -> bool {
        self.peers.get(peer).is_some_and(Peer::is_responsive)
    }

    /// Returns the smoothed round-trip time, without airtime and acknowledgment delay.
    pub fn get_round_trip_time(&self, peer: usize) -> Duration {
        self.peers.get(peer).map(|peer| peer.estimator.get_round_trip_time()).unwrap_or_default()
    }

    /// Returns the expected time that the link to `peer` adds to a frame, without airtime and queues.
    pub fn estimate_delivery_time(&self, peer: usize) -> Duration {
        self.peers
            .get(peer)
            .map(|peer| peer.estimator.estimate_delivery_time(&self.pacer))
            .unwrap_or_default()
    }

    /// Returns the estimates and the congestion state of the link to `peer`.
    pub fn get_link_statistics(&self, peer: usize) -> LinkStatistics {
        self.peers.get(peer).map(|peer| peer.get_statistics(&self.pacer)).unwrap_or_default()
    }

    /// Returns when the airtime budget is whole again, unless more is sent.
    pub fn get_budget_full_time(&self) -> Instant {
        self.pacer.budget.get_full_time()
    }

    /// Sets when the binding rounds run. Only they may use the airtime budget's reserve.
    pub fn set_binding_schedule(&mut self, schedule: BindingSchedule) {
        self.pacer.budget.reserve.set_schedule(schedule);
    }

    /// Returns when the airtime budget has room for optional work.
    pub fn get_admission_times(&self, now: Instant) -> AdmissionTimes {
        self.pacer.budget.get_admission_times(now)
    }

    /// Returns the time in which an exhausted airtime budget lets `byte_count` bytes leave, and otherwise zero.
    pub fn estimate_budget_delay(&self, byte_count: usize) -> Duration {
        self.pacer.estimate_budget_delay(byte_count)
    }

    /// Returns the bytes of the unacknowledged messages that precede background data.
    pub fn get_foreground_bytes(&self) -> usize {
        self.peers.iter().map(|peer| peer.outbox.get_foreground_bytes()).sum()
    }

    /// Returns the longest time for which a message has waited for the radio, apart from background data.
    pub fn get_waiting_time(&self, now: Instant) -> Duration {
        self.peers.iter().map(|peer| peer.get_waiting_time(now)).max().unwrap_or_default()
    }

    /// Returns the bytes of all unacknowledged messages.
    pub fn get_pending_bytes(&self) -> usize {
        self.peers.iter().map(|peer| peer.outbox.get_pending_bytes()).sum()
    }
}
