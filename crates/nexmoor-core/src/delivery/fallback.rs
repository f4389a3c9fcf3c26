//! Takes the reports of a device that was retired while it was cut off to a former neighbor, which has no link to it anymore.
//!
//! No such device knows of its retirement. So any device that gets no acknowledgment of its deliveries, or no binding round,
//! sends them outside the links, as **report frames**, which get no reply. Only a neighbor whose manifest lacks the sender reads
//! them.
//!
//! Invariant: a device sends at most one chunk in a period, and only while a confirmed delivery may have no copy on a device
//! that a recorder can reach.

use alloc::boxed::Box;
use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec;
use alloc::vec::Vec;

use snow::params::{CipherChoice, DHChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::Cipher;

use super::{Deliveries, KeyPrefix, SignedReport, get_key_prefix};
use crate::archive::{Archive, CHUNK_BYTES, get_chunk_interval, poll_pause};
use crate::crypto::{PublicKey, decode_value, encode_value};
use crate::environment::Environment;
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::timer::Timer;
use crate::{Instant, NodeId};

/// No link version and no frame of the release channel starts with the first of these bytes.
const MAGIC: [u8; 2] = [0xbe, 1];
/// [`MAGIC`], the sender's key prefix, the message's id, the frame's index and the frame count.
const HEADER_BYTES: usize = 20;
const TAG_BYTES: usize = 16;
/// A message has an entry for each of this many bytes in a frame, so that a small radio needs few frames for it.
const FRAME_BYTES_PER_ENTRY: usize = 32;
/// The periods without an acknowledgment, or without a binding round, after which a device sends its first message.
const STALL_PERIOD_COUNT: u32 = 2;
/// The most incomplete messages, and the most complete ones whose repetitions are recognized.
const MAX_PARTIAL_COUNT: usize = 16;
const MAX_COMPLETE_COUNT: usize = 1024;
/// The least time between two searches of the former manifests, which decode them.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

/// The keyed hash of a message's plaintext. A repetition has the same frames, so a receiver can combine both.
type MessageId = [u8; 8];
/// By the index of their frames.
type MessageParts = BTreeMap<u8, Vec<u8>>;

/// Returns whether `frame` is a report frame, and does not belong to a link.
pub fn is_report_frame(frame: &[u8]) -> bool {
    frame.starts_with(&MAGIC)
}

/// Returns the key that the owners of the link `secret` and of the link key `peer_key` share.
fn derive_shared_key(secret: &[u8; 32], peer_key: &PublicKey) -> Option<[u8; 32]> {
    let (mut exchange, mut shared_secret) = (DefaultResolver.resolve_dh(&DHChoice::Curve25519)?, [0; 32]);
    exchange.set(secret);
    exchange.dh(peer_key, &mut shared_secret).ok()?;
    Some(blake3::derive_key("nexmoor report frames v1", &shared_secret))
}

/// Returns the cipher of the one message with `id`, which therefore needs no nonce.
fn create_cipher(shared_key: &[u8; 32], id: MessageId) -> Option<Box<dyn Cipher>> {
    let mut cipher = DefaultResolver.resolve_cipher(&CipherChoice::ChaChaPoly)?;
    cipher.set(blake3::keyed_hash(shared_key, &id).as_bytes());
    Some(cipher)
}

pub(crate) struct ReportFrames {
    link_secret: [u8; 32],
    /// The highest acknowledged sequence number when the next message was scheduled, and the time of that message.
    schedule: Option<(u64, Instant)>,
    message_count: usize,
    /// For the backlog and for the whole history: where the next message starts, and how often it has been sent to its end.
    cursors: [(u64, usize); 2],
    unsent_frames: VecDeque<(NodeId, Vec<u8>)>,
    next_frame_time: Instant,
    /// The frame for the driver.
    pub due_frame: Option<(NodeId, Vec<u8>)>,
    partial_messages: VecDeque<((KeyPrefix, MessageId), MessageParts)>,
    complete_messages: VecDeque<(KeyPrefix, MessageId)>,
    next_lookup_time: Instant,
}

impl ReportFrames {
    pub fn new(link_secret: [u8; 32]) -> Self {
        Self {
            link_secret,
            schedule: None,
            message_count: 0,
            cursors: Default::default(),
            unsent_frames: VecDeque::new(),
            next_frame_time: Instant(0),
            due_frame: None,
            partial_messages: VecDeque::new(),
            complete_messages: VecDeque::new(),
            next_lookup_time: Instant(0),
        }
    }

    /// Queues the next part of the backlog or of the history for one of `neighbors`. They take turns for each pass. The history
    /// has the older entries of a long outage, and those that only a replica on this side has acknowledged.
    fn queue_message(&mut self, runtime: &Runtime, archive: &Archive, neighbors: &[NodeId]) -> Option<()> {
        let (environment, accounts) = (&runtime.environment, &runtime.get_device_state().accounts);
        let (manifest, cursor_index) = (environment.mesh.get_manifest(), self.message_count % 2);
        self.message_count += 1;
        let start = if cursor_index == 0 { accounts.find_backlog_start() } else { 0 };
        let frame_bytes = usize::from(manifest.radio.max_frame_bytes).min(CHUNK_BYTES);
        let sign_reports = |sequence| {
            archive.history.sign_reports(environment, accounts, sequence, frame_bytes / FRAME_BYTES_PER_ENTRY)
        };
        let (sequence, pass_count) = &mut self.cursors[cursor_index];
        let mut reports = sign_reports(start.max(*sequence));
        if reports.is_empty() {
            (reports, *pass_count) = (sign_reports(start), *pass_count + 1);
        }
        *sequence = reports.last()?.unpack_reports()?.last()?.sequences.last;
        let neighbor = neighbors[(*pass_count + cursor_index).checked_rem(neighbors.len())?];
        let key = derive_shared_key(&self.link_secret, &manifest.devices[neighbor.to_index()].link_key)?;
        let (device, plaintext) =
            (get_key_prefix(&environment.mesh, environment.node), encode_value(&reports));
        let id: MessageId = *blake3::keyed_hash(&key, &plaintext).as_bytes().first_chunk()?;
        let mut message = vec![0; plaintext.len() + TAG_BYTES];
        create_cipher(&key, id)?.encrypt(0, &device, &plaintext, &mut message);
        let parts = message.chunks(frame_bytes - HEADER_BYTES);
        let frame_count = u8::try_from(parts.len()).ok()?;
        self.unsent_frames.extend((0..frame_count).zip(parts).map(|(index, part)| {
            (neighbor, [&MAGIC[..], &device, &id, &[index, frame_count], part].concat())
        }));
        Some(())
    }

    /// Sets [`Self::due_frame`] if one is due. `list_silent_neighbors` returns the neighbors without a working link.
    pub fn advance_sending(
        &mut self,
        runtime: &mut Runtime,
        (deliveries, archive): (&Deliveries, &Archive),
        list_silent_neighbors: impl FnOnce() -> Vec<NodeId>,
    ) {
        // A replica that is cut off with this device may be retired with it, so its acknowledgments do not count.
        let is_cut_off = !deliveries.has_recent_round(runtime.environment.get_cycle_position().cycle);
        let accounts = &runtime.get_device_state().accounts;
        if !(accounts.has_unreplicated_delivery() || (is_cut_off && accounts.has_delivery())) {
            self.schedule = None;
            return self.unsent_frames.clear();
        }
        let (now, period) = (runtime.environment.now, runtime.environment.mesh.get_policy().period);
        let sequence = deliveries.replication.announced_sequence;
        self.schedule.take_if(|(known, _)| *known != sequence && !is_cut_off);
        let (_, message_time) = *self.schedule.get_or_insert((sequence, now + period * STALL_PERIOD_COUNT));
        let due_time = if self.unsent_frames.is_empty() { message_time } else { self.next_frame_time };
        // An entry that this disk may lose could be recorded again with another volume.
        if !runtime.environment.poll_deadline(Timer::DeliveryReportDelay, due_time)
            || poll_pause(runtime, false)
            || deliveries.is_write_pending(&runtime.store)
        {
            return;
        }
        if self.unsent_frames.is_empty() {
            self.schedule = Some((sequence, now + period));
            self.queue_message(runtime, archive, &list_silent_neighbors());
        }
        self.due_frame = self.unsent_frames.pop_front();
        self.next_frame_time =
            now + get_chunk_interval(&runtime.environment.mesh).max(Duration::from_millis(10));
        runtime.environment.poll_deadline(Timer::DeliveryReportDelay, self.next_frame_time);
    }

    /// Returns the key that this device shares with the retired `device`. A replaced key has none, since it may be a thief's.
    fn find_retired_key(
        &mut self,
        environment: &Environment,
        archive: &Archive,
        device: KeyPrefix,
    ) -> Option<[u8; 32]> {
        (environment.now >= self.next_lookup_time).then_some(())?;
        self.next_lookup_time = environment.now + LOOKUP_INTERVAL;
        let manifests = archive.list_former_manifests().filter_map(|signed| signed.to_manifest().ok());
        let retired =
            manifests.flat_map(|former| former.devices).find(|own| own.signing_key.starts_with(&device))?;
        environment.mesh.get_manifest().devices.iter().all(|own| own.name != retired.name).then_some(())?;
        derive_shared_key(&self.link_secret, &retired.link_key)
    }

    /// Handles a report frame. It stores the reports of a complete message in `archive`, which hands them to the replicas.
    pub fn handle_frame(
        &mut self,
        environment: &mut Environment,
        archive: &mut Archive,
        frame: &[u8],
    ) -> Option<()> {
        let (device, rest): (&KeyPrefix, _) = frame.strip_prefix(&MAGIC)?.split_first_chunk()?;
        let (id, rest): (&MessageId, _) = rest.split_first_chunk()?;
        let (&[index, frame_count], part) = rest.split_first_chunk()?;
        let (key, devices) = ((*device, *id), &environment.mesh.get_manifest().devices);
        let is_listed = || devices.iter().any(|own| own.signing_key.starts_with(device));
        let is_bounded = index < frame_count && usize::from(index) * part.len() <= 2 * CHUNK_BYTES;
        (is_bounded && part.len() <= CHUNK_BYTES && !self.complete_messages.contains(&key) && !is_listed())
            .then_some(())?;
        let position = self.partial_messages.iter().position(|(other, _)| *other == key);
        let (_, mut parts) =
            position.and_then(|position| self.partial_messages.remove(position)).unwrap_or_default();
        parts.insert(index, part.into());
        if parts.len() < frame_count.into() {
            self.partial_messages.push_front((key, parts));
            self.partial_messages.truncate(MAX_PARTIAL_COUNT);
            return None;
        }
        let message = Vec::from_iter(parts.into_values().flatten());
        let mut plaintext = vec![0; message.len().checked_sub(TAG_BYTES)?];
        let cipher = create_cipher(&self.find_retired_key(environment, archive, *device)?, *id)?;
        cipher.decrypt(0, device, &message, &mut plaintext).ok()?;
        self.complete_messages.push_front(key);
        self.complete_messages.truncate(MAX_COMPLETE_COUNT);
        // Only a recorder verifies the signature of a retired device.
        for signed in decode_value::<Vec<SignedReport>>(&plaintext)? {
            archive.replica.insert_report(environment.get_mesh_time(), *device, signed);
        }
        environment.request_pass();
        Some(())
    }
}
