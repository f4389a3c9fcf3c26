//! The slots of one peer, and the order in which their fragments are sent.
//!
//! A slot is in at most one queue, and a ready queue holds exactly the slots that have a fragment to send. A
//! slot keeps its position when it is replaced and moves to the back when it sends, which is a round robin.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Range;

use super::inbox::{RESERVED_LANE_COUNT, get_lane_capacity};
use super::pacer::Pacer;
use super::scheduler::{CLASS_COUNT, Class};
use super::transfer::Transfer;
use super::wire::{AckDelay, LANE_COUNT, PayloadWriter};
use super::{MAX_PENDING_SLOTS, PRIORITY_COUNT, Priority, SlotKey};
use crate::time::{Duration, Instant};

/// The indices after the ready queues: slots that wait for a lane, and slots that are rate limited.
const LANE_QUEUE: usize = CLASS_COUNT;
const THROTTLED_QUEUE: usize = CLASS_COUNT + 1;
/// After this many sent versions without an acknowledgment of the newest, a slot is rate limited to
/// [`THROTTLED_SENDS_PER_ROUND_TRIP`]. A saturated radio would never drain the queue that a stall leaves.
const MAX_UNTHROTTLED_VERSIONS: u8 = 2;
const THROTTLED_SENDS_PER_ROUND_TRIP: u32 = 4;
const MIN_THROTTLE_INTERVAL: Duration = Duration::from_millis(1);
/// Background messages leave the lanes from this index on to the other priorities.
const BACKGROUND_LANE_END: usize = 12;
const SCAVENGER_LANE_END: usize = 8;
/// An urgent message of more bytes ends its frame, except that under contention only a critical one does.
/// Messages that share a frame wait for each other's airtime at every hop, which then costs more than a frame's
/// overhead. See `journal/decisions/way-down.md`.
const MAX_PACKED_BYTES: usize = 280;

pub(super) struct FragmentId {
    key: SlotKey,
    message_id: u64,
    range: Range<usize>,
}

struct Slot {
    message: Arc<[u8]>,
    priority: Priority,
    /// The replacement that waits for a partly sent `message`. Restarting instead might never deliver anything.
    successor: Option<(Arc<[u8]>, Priority)>,
    /// `None` while the slot waits for a lane.
    transfer: Option<Transfer>,
    queue: Option<usize>,
    update_time: Instant,
    expiry: Instant,
    send_time: Instant,
    replaced_version_count: u8,
}

impl Slot {
    fn get_newest(&self) -> (&Arc<[u8]>, Priority) {
        self.successor
            .as_ref()
            .map_or((&self.message, self.priority), |(message, priority)| (message, *priority))
    }

    /// Moves the slot to the back of `queue`, unless it is already in that queue.
    fn move_to_queue(&mut self, key: SlotKey, queue: Option<usize>, queues: &mut [VecDeque<SlotKey>]) {
        if self.queue == queue {
            return;
        }
        if let Some(old_queue) = self.queue.map(|index| &mut queues[index])
            && let Some(position) = old_queue.iter().position(|queued_key| *queued_key == key)
        {
            old_queue.remove(position);
        }
        if let Some(index) = queue {
            queues[index].push_back(key);
        }
        self.queue = queue;
    }

    /// Moves the slot to the queue that its transfer calls for.
    fn update_queue(&mut self, key: SlotKey, queues: &mut [VecDeque<SlotKey>]) {
        let priority = self.priority.min(self.get_newest().1);
        let queue = self.transfer.as_ref().map_or(Some(LANE_QUEUE), |transfer| {
            let (_, is_copy) = transfer.find_next_fragment()?;
            Some(if is_copy { Class::Copy } else { priority.into() } as usize)
        });
        self.move_to_queue(key, queue, queues);
    }
}

pub(super) struct Outbox {
    slots: BTreeMap<SlotKey, Slot>,
    queues: [VecDeque<SlotKey>; CLASS_COUNT + 2],
    /// The plaintext capacity of a frame, by priority.
    capacities: [usize; PRIORITY_COUNT],
    /// Bit `k` is set while lane `k` is in use.
    used_lanes: u32,
    next_message_id: u64,
    /// By priority.
    pending_bytes: [usize; PRIORITY_COUNT],
    /// No slot that can still be dropped expires before this time.
    next_expiry: Instant,
    /// When the rate-limited slots become ready.
    pub throttle_deadline: Option<Instant>,
}

impl Outbox {
    pub fn new(pacer: &Pacer) -> Self {
        Self {
            slots: BTreeMap::new(),
            queues: Default::default(),
            capacities: pacer.list_payload_capacities(pacer.get_max_frame_bytes()),
            used_lanes: 0,
            next_message_id: 0,
            pending_bytes: [0; PRIORITY_COUNT],
            next_expiry: Instant::NEVER,
            throttle_deadline: None,
        }
    }

    pub fn get_capacity(&self, priority: Priority) -> usize {
        self.capacities[priority as usize]
    }

    /// Changes the plaintext capacities. A message without a lane that no longer fits one frame is restarted.
    pub fn set_capacities(&mut self, capacities: [usize; PRIORITY_COUNT]) {
        if core::mem::replace(&mut self.capacities, capacities) == capacities {
            return;
        }
        let oversized_slots = self.slots.iter().filter(|(_, slot)| {
            slot.transfer.as_ref().is_some_and(|transfer| {
                let capacity = capacities[slot.priority as usize];
                transfer.lane.is_none()
                    && Transfer::is_fragmented(transfer.message_id, slot.message.len(), capacity)
            })
        });
        let keys: Vec<_> = oversized_slots.map(|(key, _)| *key).collect();
        keys.into_iter().for_each(|key| self.promote_successor(key));
    }

    pub fn get_pending_bytes(&self) -> usize {
        self.pending_bytes.iter().sum()
    }

    pub fn get_foreground_bytes(&self) -> usize {
        self.pending_bytes[..Priority::Background as usize].iter().sum()
    }

    /// Returns the earliest time since which the next slot of a class has sent nothing. Background data is left out.
    pub fn find_oldest_waiting(&self) -> Option<Instant> {
        let fronts = self.queues[..Class::Background as usize].iter().filter_map(VecDeque::front);
        fronts.filter_map(|key| self.slots.get(key)).map(|slot| slot.send_time).min()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Returns a bitmap whose bit `k` is set if class `k` has a fragment to send.
    pub fn get_ready_classes(&self) -> u8 {
        (0..CLASS_COUNT).fold(0, |classes, class| classes | u8::from(!self.queues[class].is_empty()) << class)
    }

    pub fn insert_message(
        &mut self,
        now: Instant,
        key: SlotKey,
        priority: Priority,
        message: Arc<[u8]>,
        round_trip_time: Duration,
    ) {
        self.pending_bytes[priority as usize] += message.len();
        if let Some(slot) = self.slots.get_mut(&key) {
            (slot.update_time, slot.expiry) = (now, Instant::NEVER);
            if let Some((superseded, priority)) = slot.successor.replace((message, priority)) {
                self.pending_bytes[priority as usize] -= superseded.len();
            }
            match &slot.transfer {
                Some(Transfer { is_started: true, lane: Some(_), .. }) => {
                    slot.update_queue(key, &mut self.queues)
                }
                _ => self.replace_message(now, key, round_trip_time),
            }
        } else {
            let slot = Slot {
                message,
                priority,
                successor: None,
                transfer: None,
                queue: None,
                update_time: now,
                expiry: Instant::NEVER,
                send_time: now,
                replaced_version_count: 0,
            };
            self.slots.insert(key, slot);
            self.start_transfer(key);
        }
        if self.slots.len() > MAX_PENDING_SLOTS {
            self.evict_slot();
        }
    }

    pub fn set_expiry(&mut self, key: SlotKey, expiry: Instant) {
        if let Some(slot) = self.slots.get_mut(&key) {
            (slot.expiry, self.next_expiry) = (expiry, self.next_expiry.min(expiry));
        }
    }

    /// Removes the slots whose expiry has passed, except those that are partly sent.
    pub fn remove_expired_slots(&mut self, now: Instant) {
        if self.next_expiry > now {
            return;
        }
        let is_expired = |slot: &Slot| {
            slot.expiry <= now && slot.transfer.as_ref().is_none_or(|transfer| !transfer.is_started)
        };
        let keys =
            Vec::from_iter(self.slots.iter().filter(|(_, slot)| is_expired(slot)).map(|(key, _)| *key));
        keys.into_iter().for_each(|key| _ = self.remove_slot(key));
        let expiries = self.slots.values().map(|slot| slot.expiry);
        self.next_expiry = expiries.filter(|expiry| *expiry > now).min().unwrap_or(Instant::NEVER);
    }

    /// Removes the oldest slot of the lowest priority.
    pub fn evict_slot(&mut self) {
        let evicted = self
            .slots
            .iter()
            .min_by_key(|(_, slot)| (core::cmp::Reverse(slot.get_newest().1), slot.update_time));
        if let Some((&key, _)) = evicted {
            self.remove_slot(key);
        }
    }

    /// Abandons the slot's message for its successor, and applies the rate limit.
    fn replace_message(&mut self, now: Instant, key: SlotKey, round_trip_time: Duration) {
        let Some(slot) = self.slots.get_mut(&key) else { return };
        let was_sent = slot.transfer.as_ref().is_some_and(|transfer| transfer.is_started);
        slot.replaced_version_count = slot.replaced_version_count.saturating_add(was_sent.into());
        let ready_time =
            slot.send_time + (round_trip_time / THROTTLED_SENDS_PER_ROUND_TRIP).max(MIN_THROTTLE_INTERVAL);
        let is_throttled = slot.replaced_version_count >= MAX_UNTHROTTLED_VERSIONS && now < ready_time;
        self.promote_successor(key);
        if let Some(slot) = self.slots.get_mut(&key).filter(|slot| is_throttled && slot.transfer.is_some()) {
            slot.move_to_queue(key, Some(THROTTLED_QUEUE), &mut self.queues);
            self.throttle_deadline =
                Some(self.throttle_deadline.map_or(ready_time, |time| time.min(ready_time)));
        }
    }

    pub fn release_throttled_slots(&mut self) {
        self.throttle_deadline = None;
        while let Some(&key) = self.queues[THROTTLED_QUEUE].front()
            && let Some(slot) = self.slots.get_mut(&key)
        {
            slot.update_queue(key, &mut self.queues);
        }
    }

    /// Ends the slot's transfer and starts one for its newest message.
    fn promote_successor(&mut self, key: SlotKey) {
        let Some(slot) = self.slots.get_mut(&key) else { return };
        if let Some(successor) = slot.successor.take() {
            self.pending_bytes[slot.priority as usize] -= slot.message.len();
            (slot.message, slot.priority) = successor;
        }
        let Some(transfer) = slot.transfer.take() else { return self.start_transfer(key) };
        if !transfer.is_started && transfer.message_id + 1 == self.next_message_id {
            // Reusing an id that was never sent keeps the varints short.
            self.next_message_id -= 1;
        }
        if transfer.is_started {
            // The slots that wait for the lane go first.
            self.release_lane(transfer.lane);
            self.start_transfer(key);
        } else {
            self.used_lanes &= !transfer.lane.map_or(0, |lane| 1 << lane);
            self.start_transfer(key);
            self.release_lane(transfer.lane.filter(|lane| self.used_lanes >> lane & 1 == 0));
        }
    }

    /// Starts a transfer for the slot's message, or queues the slot for a lane.
    fn start_transfer(&mut self, key: SlotKey) {
        let Some(slot) = self.slots.get_mut(&key) else { return };
        let capacity = self.capacities[slot.priority as usize];
        let is_fragmented = Transfer::is_fragmented(self.next_message_id, slot.message.len(), capacity);
        let mut lanes = (RESERVED_LANE_COUNT..LANE_COUNT).chain(0..RESERVED_LANE_COUNT);
        let lane = is_fragmented
            .then(|| lanes.find(|lane| self.used_lanes >> lane & 1 == 0 && is_lane_usable(*lane, slot)))
            .flatten();
        if lane.is_some() || !is_fragmented {
            self.used_lanes |= lane.map_or(0, |lane| 1 << lane);
            slot.transfer = Some(Transfer::new(self.next_message_id, lane, slot.message.len()));
            self.next_message_id += 1;
        }
        slot.update_queue(key, &mut self.queues);
    }

    /// Frees `lane`, and gives it to the first waiting slot that can use it. The reserved lanes keep a waiting
    /// slot of high priority from queueing behind lower ones.
    fn release_lane(&mut self, lane: Option<usize>) {
        let Some(lane) = lane else { return };
        self.used_lanes &= !(1 << lane);
        // After the frame size grew, a waiting slot may start without a lane.
        while self.used_lanes >> lane & 1 == 0
            && let Some(&key) = (self.queues[LANE_QUEUE].iter())
                .find(|key| self.slots.get(key).is_some_and(|slot| is_lane_usable(lane, slot)))
        {
            self.start_transfer(key);
        }
    }

    /// Removes the slot and returns its newest message.
    pub fn remove_slot(&mut self, key: SlotKey) -> Option<Arc<[u8]>> {
        let mut slot = self.slots.remove(&key)?;
        slot.move_to_queue(key, None, &mut self.queues);
        self.pending_bytes[slot.priority as usize] -= slot.message.len();
        if let Some((message, priority)) = &slot.successor {
            self.pending_bytes[*priority as usize] -= message.len();
        }
        self.release_lane(slot.transfer.as_ref().and_then(|transfer| transfer.lane));
        if self.slots.is_empty() {
            // An emptied map keeps its root node, which would be most of an idle link's memory.
            self.slots = BTreeMap::new();
        }
        Some(slot.get_newest().0.clone())
    }

    pub fn take_messages(&mut self, mut filter: impl FnMut(&[u8]) -> bool) -> Vec<Arc<[u8]>> {
        let keys: Vec<_> =
            self.slots.iter().filter(|(_, slot)| filter(slot.get_newest().0)).map(|(key, _)| *key).collect();
        keys.into_iter().filter_map(|key| self.remove_slot(key)).collect()
    }

    /// Starts every slot's newest message from its first fragment, for a new session.
    pub fn restart_transfers(&mut self) {
        (self.used_lanes, self.next_message_id, self.throttle_deadline) = (0, 0, None);
        self.queues = Default::default();
        let mut order = Vec::new();
        for (key, slot) in &mut self.slots {
            (slot.transfer, slot.queue) = (None, None);
            order.push((slot.get_newest().1, slot.update_time, *key));
        }
        order.sort_unstable();
        order.into_iter().for_each(|(_, _, key)| self.promote_successor(key));
    }

    /// Fills frame `frame_number` with fragments of `class`. `compute_copy_count` maps a critical message's
    /// unacknowledged fragment count and a fragment's size to the number of redundant copies.
    pub fn write_fragments(
        &mut self,
        now: Instant,
        class: Class,
        frame_number: u64,
        writer: &mut PayloadWriter,
        ack_delay: AckDelay,
        compute_copy_count: impl Fn(usize, usize) -> u8,
    ) -> Vec<FragmentId> {
        let mut fragments = Vec::new();
        while let Some(&key) = self.queues[class as usize].front()
            && let Some(slot) = self.slots.get_mut(&key)
            && let Some(transfer) = &mut slot.transfer
            && let Some((index, _)) = transfer.find_next_fragment()
            && !transfer.is_in_frame(index, frame_number)
            && let Some(range) = transfer.write_fragment(index, &slot.message, ack_delay, writer)
        {
            let is_frame_complete = ack_delay <= AckDelay::Short && range.len() > MAX_PACKED_BYTES;
            let copy_count = if class == Class::Critical {
                compute_copy_count(transfer.count_pending_frames(writer.get_capacity()), range.len())
            } else {
                0
            };
            transfer.record_transmission(index, frame_number, copy_count);
            fragments.push(FragmentId { key, message_id: transfer.message_id, range });
            slot.send_time = now;
            slot.move_to_queue(key, None, &mut self.queues);
            slot.update_queue(key, &mut self.queues);
            if is_frame_complete {
                break;
            }
        }
        fragments
    }

    /// Applies `update` to the transfer of `fragment`, unless that transfer has ended.
    fn update_transfer(&mut self, fragment: &FragmentId, update: impl FnOnce(&mut Transfer)) {
        let key = fragment.key;
        let Some(slot) = self.slots.get_mut(&key) else { return };
        let Some(transfer) =
            slot.transfer.as_mut().filter(|transfer| transfer.message_id == fragment.message_id)
        else {
            return;
        };
        update(transfer);
        if !transfer.is_complete() {
            slot.update_queue(key, &mut self.queues);
        } else if slot.successor.is_some() {
            self.promote_successor(key);
        } else {
            self.remove_slot(key);
        }
    }

    pub fn acknowledge_fragment(&mut self, fragment: &FragmentId) {
        self.update_transfer(fragment, |transfer| transfer.acknowledge_range(&fragment.range));
    }

    pub fn expire_fragment(&mut self, fragment: &FragmentId, frame_number: u64) {
        self.update_transfer(fragment, |transfer| transfer.expire_range(&fragment.range, frame_number));
        // A retransmission precedes the slots that were updated later.
        if let Some(slot) = self.slots.get(&fragment.key)
            && let Some(queue) = slot.queue.map(|index| &mut self.queues[index])
            && queue.pop_back_if(|key| *key == fragment.key).is_some()
        {
            let older_count =
                queue.iter().take_while(|key| self.slots[key].update_time <= slot.update_time).count();
            queue.insert(older_count, fragment.key);
        }
    }
}

fn is_lane_usable(lane: usize, slot: &Slot) -> bool {
    let (reserved_lane, lane_end) = match slot.priority {
        // It has no lane of its own, so a message that fits no shared one takes that of background data.
        Priority::Scavenger => {
            let is_oversized = slot.message.len() > get_lane_capacity(RESERVED_LANE_COUNT);
            (is_oversized.then_some(Priority::Background as usize), SCAVENGER_LANE_END)
        }
        Priority::Background => (Some(Priority::Background as usize), BACKGROUND_LANE_END),
        priority => (Some(priority as usize), LANE_COUNT),
    };
    let is_permitted = Some(lane) == reserved_lane || (RESERVED_LANE_COUNT..lane_end).contains(&lane);
    is_permitted && slot.message.len() <= get_lane_capacity(lane)
}
