//! The state machine that copies releases and activations between neighbors, and tells when to switch.
//!
//! A device advertises its holdings to each neighbor that may lack something, and pulls what it lacks one frame at a time.
//! Invariants: only verified objects change the store, since most frames are not authenticated. The channel keeps to a share
//! of the airtime whatever arrives, and a device without a release sends only replies.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::message::{DATA_OVERHEAD_BYTES, Holdings, Message, Object, Request};
use crate::release::BLOCK_BYTES;
use crate::schedule::Phase;
use crate::signed::{Hash, PublicKey, decode_value, encode_value};
use crate::staged_set::StagedSet;
use crate::survey::Survey;
use crate::trailer::{TRAILER_BYTES, compute_trailer, derive_survey_key};
use crate::{OperatorKey, ReleaseError, ReleaseId, Schedule, Store};

/// The share of the airtime for the blocks of an undecided release, for which nobody waits.
const STAGING_AIRTIME_SHARE: f64 = 0.05;
/// The share for all other frames.
const URGENT_AIRTIME_SHARE: f64 = 0.25;
/// The most of a legal duty cycle that the channel takes.
const DUTY_CYCLE_SHARE: f64 = 0.25;
const MIN_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_ATTEMPT_COUNT: u32 = 8;
/// After this many unanswered attempts, each further one asks for half as much, since the link may lose long frames.
const FULL_ATTEMPT_COUNT: u32 = 4;
const MAX_HALVING_COUNT: u32 = 3;
/// The least content of a frame that does not end its object, whatever the source's manifest.
const MIN_CONTENT_BYTES: u16 = 32;

/// What the channel needs of the radio.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Radio {
    /// The largest frame.
    pub max_frame_bytes: u16,
    /// The bytes that the radio adds to each frame.
    pub frame_overhead_bytes: u16,
    /// The airtime of one byte.
    pub byte_airtime: Duration,
    /// The share of time in which a device may transmit.
    pub duty_cycle: f64,
}

impl Radio {
    /// Returns the pause after a frame of `byte_count` bytes that keeps the channel to `share` of the airtime.
    fn compute_frame_interval(&self, byte_count: usize, share: f64) -> Duration {
        let airtime = self.byte_airtime * (byte_count as u32 + u32::from(self.frame_overhead_bytes));
        airtime.div_f64(share.min(self.duty_cycle * DUTY_CYCLE_SHARE))
    }

    /// Returns the first wait for a reply, in which the neighbor can serve three others.
    fn compute_timeout(&self) -> Duration {
        (4 * self.compute_frame_interval(self.max_frame_bytes.into(), STAGING_AIRTIME_SHARE)).max(MIN_TIMEOUT)
    }

    /// Returns the timeouts of all attempts at each frame of a block. Shorter frames do not give a source more time.
    fn compute_max_cost(&self) -> Duration {
        let frame_count = BLOCK_BYTES.div_ceil(self.get_max_content_bytes(true).into()) as u32;
        self.compute_timeout() * frame_count * (1..=MAX_ATTEMPT_COUNT).sum::<u32>()
    }

    fn get_max_content_bytes(&self, has_trailer: bool) -> u16 {
        let overhead_bytes = DATA_OVERHEAD_BYTES + usize::from(has_trailer) * TRAILER_BYTES;
        self.max_frame_bytes.saturating_sub(overhead_bytes as u16).max(1)
    }
}

/// What the channel needs of the mesh.
#[derive(Clone, Debug, PartialEq)]
pub struct Environment {
    /// The version of the manifest, which numbers the devices.
    pub manifest_version: u32,
    /// How many devices it has.
    pub device_count: u32,
    /// This device.
    pub node: u32,
    /// The radio neighbors, with their signing keys.
    pub neighbors: BTreeMap<u32, PublicKey>,
    /// The key that may activate a release.
    pub operator_key: OperatorKey,
    /// The radio.
    pub radio: Radio,
    /// The cycles.
    pub schedule: Schedule,
    /// Whether this device takes part in rounds, so that a switch at the wrong time could cost its cycle.
    pub is_in_service: bool,
}

#[derive(Default)]
struct Peer {
    /// Its latest advertisement.
    holdings: Option<Holdings>,
    /// When it was last sent an advertisement that expects a reply, and how many of those it has had since a change.
    advertisements: Option<(Instant, u32)>,
    is_reply_due: bool,
    /// Its latest unanswered request, and whether that had a trailer.
    request: Option<(Request, bool)>,
    /// Whether it has sent a trailer since its latest failure, so that a reply without one is garbled.
    sends_trailers: bool,
    survey: Survey,
    /// The latest two of its releases that name a rotated-out key. They are not fetched again.
    revoked_ids: [Option<ReleaseId>; 2],
    /// When it last failed to deliver an object.
    failure_time: Option<Instant>,
    /// The sum of the timeouts of all requests that it has been sent. The source with the lowest is asked next.
    request_cost: Duration,
    /// How often the length of its replies is halved. Each complete object undoes one halving.
    halving_count: u32,
}

struct Transfer {
    source: u32,
    object: Object,
    content: Vec<u8>,
    attempt_count: u32,
    request_time: Instant,
    /// The most content that the latest request has asked for.
    max_length: u16,
    /// The sum of the timeouts of its requests.
    cost: Duration,
}

impl Transfer {
    fn build_request(&self, sequence: u8) -> Request {
        Request {
            sequence,
            object: self.object,
            offset: self.content.len() as u16,
            max_length: self.max_length,
        }
    }
}

/// One device's end of the channel.
pub struct Channel {
    /// The releases. The channel notices changes by itself.
    pub store: Store,
    environment: Environment,
    peers: BTreeMap<u32, Peer>,
    /// The holdings for which the peers' `advertisements` count.
    advertised: Holdings,
    staged_set: Option<StagedSet>,
    /// The earliest time at which `advertised` shows a further change of `staged_set`.
    set_advertisement_time: Instant,
    transfer: Option<Transfer>,
    sequence: u8,
    /// The latest served neighbor. Neighbors take turns.
    last_served: u32,
    next_send_time: Instant,
}

impl Channel {
    /// Starts the channel.
    pub fn new(mut store: Store, environment: Environment, now: Instant) -> Self {
        store.operator_key = Some(environment.operator_key);
        let peers = environment.neighbors.keys().map(|neighbor| (*neighbor, Peer::default())).collect();
        Self {
            advertised: store.get_holdings(),
            store,
            environment,
            peers,
            staged_set: None,
            set_advertisement_time: now,
            transfer: None,
            sequence: 0,
            last_served: 0,
            next_send_time: now,
        }
    }

    fn get_holdings(&self) -> Holdings {
        Holdings {
            staged_set: self.staged_set.as_ref().map(StagedSet::summarize_set),
            ..self.store.get_holdings()
        }
    }

    fn update_staged_set(&mut self) {
        let Environment { manifest_version, device_count, node, .. } = self.environment;
        let release = self.store.find_staged_release().filter(|release| release.is_complete());
        self.staged_set = release.map(|release| {
            let mut set = StagedSet::new(release.id, manifest_version, device_count);
            self.staged_set.iter().for_each(|former| set.merge_set(former));
            if release.is_ready() {
                set.insert_device(node);
            }
            set
        });
    }

    /// Returns the devices that are not known to have the staged release ready, or none without a staged release.
    pub fn list_unstaged_devices(&mut self) -> Vec<u32> {
        self.update_staged_set();
        let is_unstaged = |node: &u32| self.staged_set.as_ref().is_none_or(|set| !set.contains_device(*node));
        let device_count = self.store.find_staged_release().map_or(0, |_| self.environment.device_count);
        (0..device_count).filter(is_unstaged).collect()
    }

    /// Replaces the environment.
    pub fn set_environment(&mut self, environment: Environment) {
        if environment.neighbors != self.environment.neighbors {
            self.peers = environment.neighbors.keys().map(|neighbor| (*neighbor, Peer::default())).collect();
            self.transfer = None;
        }
        self.store.operator_key = Some(environment.operator_key);
        self.environment = environment;
    }

    /// Returns the key of the trailer of a reply with `object`, which `neighbor` or else this device sends.
    fn derive_trailer_key(&self, neighbor: u32, object: Object, is_own_reply: bool) -> Option<Hash> {
        let Object::Survey { .. } = object else { return None };
        let (own_key, peer_key) =
            (&self.store.device.signing_key, self.environment.neighbors.get(&neighbor)?);
        let responder = if is_own_reply { own_key.verifying_key().to_bytes() } else { *peer_key };
        derive_survey_key(own_key, peer_key, &responder)
    }

    /// Notes that `neighbor` tries to connect its link. It has restarted, perhaps without its releases.
    pub fn handle_restart(&mut self, now: Instant, neighbor: u32) {
        let timeout = self.environment.radio.compute_timeout();
        if let Some(peer) = self.peers.get_mut(&neighbor)
            && peer.advertisements.is_none_or(|(time, _)| now >= time + 4 * timeout)
        {
            (peer.holdings, peer.advertisements) = (None, None);
        }
    }

    /// Handles a frame from `neighbor`.
    pub fn handle_frame(&mut self, now: Instant, neighbor: u32, frame: &[u8]) {
        let Some((peer, (message, trailer))) = self.peers.get_mut(&neighbor).zip(Message::from_frame(frame))
        else {
            return;
        };
        match message {
            Message::Advertisement { holdings, expects_reply } => {
                let former = peer.holdings.replace(holdings);
                if former != Some(holdings) {
                    peer.advertisements = peer.advertisements.map(|(time, _)| (time, 1));
                }
                peer.is_reply_due |= expects_reply;
                // One advertisement may be garbled, or overtaken by the set.
                if let Some(set) = &mut self.staged_set
                    && [former, Some(holdings)]
                        .iter()
                        .all(|theirs| theirs.is_some_and(|theirs| theirs.staged_set.is_none()))
                {
                    set.remove_device(neighbor);
                }
            }
            Message::Request(request)
                if trailer.is_empty() || trailer == compute_trailer(None, &request, &message) =>
            {
                peer.request = Some((request, !trailer.is_empty()));
            }
            Message::Data { sequence, .. }
                if sequence == self.sequence && self.is_reply_intact(neighbor, &message, trailer) =>
            {
                let Message::Data { is_last, content, .. } = message else { return };
                self.handle_data(now, neighbor, content, is_last);
            }
            Message::Request(_) | Message::Data { .. } => {}
        }
    }

    /// Returns whether `neighbor` has sent `message` in reply to the running request. An earlier release sends no `trailer`.
    fn is_reply_intact(&mut self, neighbor: u32, message: &Message, trailer: &[u8]) -> bool {
        let Some(transfer) = self.transfer.as_ref().filter(|transfer| transfer.source == neighbor) else {
            return false;
        };
        let request = transfer.build_request(self.sequence);
        let is_valid = trailer
            == compute_trailer(self.derive_trailer_key(neighbor, request.object, false), &request, message);
        let is_survey = matches!(request.object, Object::Survey { .. });
        self.peers.get_mut(&neighbor).is_some_and(|peer| {
            peer.sends_trailers |= is_valid;
            is_valid || (trailer.is_empty() && !peer.sends_trailers && !is_survey)
        })
    }

    fn handle_data(&mut self, now: Instant, neighbor: u32, content: Vec<u8>, is_last: bool) {
        let holdings = self.get_holdings();
        let Some((transfer, peer)) = self.transfer.as_mut().zip(self.peers.get_mut(&neighbor)) else {
            return;
        };
        // Only a device that is out of service can have another manifest than its source for long.
        let min_length = if self.environment.is_in_service {
            transfer.max_length
        } else {
            MIN_CONTENT_BYTES.min(transfer.max_length)
        };
        if !is_last && content.len() < min_length.into() {
            return self.end_transfer(now, false);
        }
        transfer.content.extend(content);
        (transfer.attempt_count, transfer.request_time, self.sequence) =
            (0, now, self.sequence.wrapping_add(1));
        if !is_last && transfer.content.len() < BLOCK_BYTES {
            return;
        }
        peer.halving_count = peer.halving_count.saturating_sub(1);
        let content = &transfer.content;
        let result = match transfer.object {
            Object::Block(id, _) => self.store.append_block(id, content),
            Object::Metadata(_) | Object::Survey { .. } => (decode_value(content)
                .ok_or(ReleaseError::Damaged(0)))
            .and_then(|metadata| self.store.merge_metadata(metadata)),
            Object::StagedSet => (self.staged_set.as_mut().zip(StagedSet::from_bytes(content)))
                .map(|(set, other)| set.merge_set(&other))
                .ok_or(ReleaseError::Damaged(0)),
        };
        let is_handled = match (result, transfer.object) {
            (Err(ReleaseError::Io(error)), _) => {
                tracing::warn!(%error, "a release cannot be written");
                false
            }
            (_, Object::Survey { .. }) => {
                peer.survey = Survey::Answered;
                true
            }
            (Err(ReleaseError::RevokedKey), Object::Metadata(id)) => {
                peer.revoked_ids = [Some(id), peer.revoked_ids[0]];
                true
            }
            _ => false,
        };
        self.end_transfer(now, is_handled || self.get_holdings() != holdings);
    }

    fn end_transfer(&mut self, now: Instant, has_progress: bool) {
        if let Some(transfer) = self.transfer.take().filter(|_| !has_progress)
            && let Some(peer) = self.peers.get_mut(&transfer.source)
        {
            (peer.holdings, peer.failure_time, peer.sends_trailers) = (None, Some(now), false);
            peer.survey.record_failure();
        }
        self.sequence = self.sequence.wrapping_add(1);
    }

    /// Returns the peers, starting after `last`.
    fn list_peers_after(&self, last: u32) -> impl Iterator<Item = (u32, &Peer)> {
        let peers = self.peers.range(last + 1..).chain(self.peers.range(..=last));
        peers.map(|(neighbor, peer)| (*neighbor, peer))
    }

    /// Returns whether the device has yet to hear from `peer` before it may switch.
    fn is_survey_pending(&self, now: Instant, peer: &Peer) -> bool {
        let answer_count = self.peers.values().filter(|peer| peer.survey == Survey::Answered).count();
        self.store.has_pending_release()
            && peer.survey.is_pending(now, answer_count, self.environment.schedule.period)
    }

    /// Returns the most urgent object to fetch from `peer`, for a device with `holdings`.
    fn find_object(&self, now: Instant, holdings: &Holdings, peer: &Peer) -> Option<Object> {
        if self.is_survey_pending(now, peer) {
            let decided = holdings.decided.map(|progress| progress.id);
            return Some(Object::Survey { decided, nonce: self.store.device.nonce });
        }
        holdings.list_missing_objects(&peer.holdings?).find(|object| match *object {
            Object::Metadata(id) => !peer.revoked_ids.contains(&Some(id)),
            Object::Block(id, _) => self.store.find_release(id).is_some_and(|release| !release.is_refused()),
            _ => true,
        })
    }

    /// Returns each peer that has an object to fetch, with the earliest time for that.
    fn list_sources(&self, now: Instant) -> impl Iterator<Item = (Instant, u32, Object)> {
        let (holdings, timeout) = (self.get_holdings(), self.environment.radio.compute_timeout());
        self.peers.iter().filter_map(move |(&neighbor, peer)| {
            let time = peer.failure_time.map_or(now, |time| now.max(time + MAX_ATTEMPT_COUNT * timeout));
            Some((time, neighbor, self.find_object(now, &holdings, peer)?))
        })
    }

    /// Returns when `peer` needs an advertisement. The interval doubles, up to a quarter of the period.
    fn find_advertisement_time(&self, now: Instant, peer: &Peer) -> Option<Instant> {
        let theirs = peer.holdings.unwrap_or_default();
        // A peer that has just completed the release must show its own set, or neither would know of a difference.
        let has_other_set = self.advertised.staged_set.is_some_and(|set| theirs.staged_set != Some(set));
        let is_behind = theirs.list_missing_objects(&self.advertised).next().is_some()
            || has_other_set
            || (theirs.is_preceded_by(&self.advertised) && !theirs.is_running_decided);
        let Environment { radio, schedule, .. } = &self.environment;
        let compute_interval =
            |count: u32| (radio.compute_timeout() * (1 << count.min(16))).min(schedule.period / 4);
        is_behind.then(|| peer.advertisements.map_or(now, |(time, count)| time + compute_interval(count)))
    }

    /// Advertises a change at once, unless it is only a further block. Changes of the staged set are coalesced.
    fn observe_holdings(&mut self, now: Instant) {
        self.update_staged_set();
        let mut holdings = self.get_holdings();
        if holdings.staged_set.zip(self.advertised.staged_set).is_some_and(|(set, former)| set != former) {
            if now < self.set_advertisement_time {
                holdings.staged_set = self.advertised.staged_set;
            } else {
                self.set_advertisement_time = now + 2 * self.environment.radio.compute_timeout();
            }
        }
        let get_key = |holdings: &Holdings| {
            let ids =
                [holdings.decided, holdings.staged].map(|progress| progress.map(|progress| progress.id));
            (ids, holdings.votes, holdings.staged_set)
        };
        if get_key(&holdings) != get_key(&self.advertised) {
            self.peers.values_mut().for_each(|peer| peer.advertisements = None);
        }
        self.advertised = holdings;
    }

    fn poll_advertisement(&mut self, now: Instant) -> Option<(u32, Vec<u8>)> {
        let is_due = |peer: &Peer| self.find_advertisement_time(now, peer).is_some_and(|time| time <= now);
        let (neighbor, expects_reply) =
            self.peers.iter().find(|(_, peer)| is_due(peer)).map(|(neighbor, _)| (*neighbor, true))?;
        let peer = self.peers.get_mut(&neighbor)?;
        peer.advertisements =
            Some((now, peer.advertisements.map_or(1, |(_, count)| count.saturating_add(1))));
        peer.is_reply_due = false;
        Some((neighbor, Message::Advertisement { holdings: self.advertised, expects_reply }.to_frame()))
    }

    fn poll_request(&mut self, now: Instant) -> Option<(u32, Vec<u8>)> {
        if self.transfer.is_none() {
            let sources = self.list_sources(now).filter(|(time, ..)| *time <= now);
            let (_, source, object) = sources.min_by_key(|(_, source, _)| self.peers[source].request_cost)?;
            self.transfer = Some(Transfer {
                source,
                object,
                content: Vec::new(),
                attempt_count: 0,
                request_time: now,
                max_length: 0,
                cost: Duration::ZERO,
            });
        }
        let transfer = self.transfer.as_mut().filter(|transfer| transfer.request_time <= now)?;
        transfer.attempt_count += 1;
        let timeout = transfer.attempt_count * self.environment.radio.compute_timeout();
        transfer.request_time = now + timeout;
        let peer = self.peers.get_mut(&transfer.source)?;
        peer.request_cost += timeout;
        transfer.cost += timeout;
        if transfer.attempt_count > FULL_ATTEMPT_COUNT {
            peer.halving_count = MAX_HALVING_COUNT.min(peer.halving_count + 1);
        }
        let full_length = self.environment.radio.get_max_content_bytes(true);
        transfer.max_length = (full_length >> peer.halving_count).max(MIN_CONTENT_BYTES.min(full_length));
        if let Object::Survey { .. } = transfer.object {
            peer.survey.record_request(now);
        }
        let request = transfer.build_request(self.sequence);
        let message = Message::Request(request);
        Some((
            transfer.source,
            [&message.to_frame()[..], &compute_trailer(None, &request, &message)].concat(),
        ))
    }

    /// Returns the reply to `request`. Its content is empty if the store lacks the object.
    fn build_data(&self, request: &Request, has_trailer: bool) -> Message {
        let object = match request.object {
            Object::Metadata(id) => {
                self.store.find_release(id).map(|release| encode_value(&release.metadata))
            }
            Object::Block(id, index) => (self.store.find_release(id))
                .filter(|release| index < release.stored_block_count)
                .and_then(|release| release.read_block(index).ok()),
            Object::StagedSet => self.staged_set.as_ref().map(StagedSet::to_bytes),
            Object::Survey { decided, .. } => (self.store.find_decided_release())
                .filter(|release| Some(release.id) > decided)
                .map(|release| encode_value(&release.metadata)),
        };
        let length = request.max_length.min(self.environment.radio.get_max_content_bytes(has_trailer));
        let mut rest = object.into_iter().flatten().skip(request.offset.into());
        let content = rest.by_ref().take(length.into()).collect();
        Message::Data { sequence: request.sequence, is_last: rest.next().is_none(), content }
    }

    /// Returns the next neighbor's reply, and its share of the airtime.
    fn poll_reply(&mut self) -> Option<(u32, Vec<u8>, f64)> {
        let is_waiting = |(_, peer): &(u32, &Peer)| peer.is_reply_due || peer.request.is_some();
        let (neighbor, _) = self.list_peers_after(self.last_served).find(is_waiting)?;
        self.last_served = neighbor;
        let peer = self.peers.get_mut(&neighbor)?;
        if std::mem::take(&mut peer.is_reply_due) {
            let message = Message::Advertisement { holdings: self.advertised, expects_reply: false };
            return Some((neighbor, message.to_frame(), URGENT_AIRTIME_SHARE));
        }
        let (request, has_trailer) = peer.request.take()?;
        let is_staging = matches!(request.object, Object::Block(id, _) if self.advertised.decided.is_none_or(|decided| decided.id != id));
        let message = self.build_data(&request, has_trailer);
        let mut frame = message.to_frame();
        if has_trailer {
            frame.extend(compute_trailer(
                self.derive_trailer_key(neighbor, request.object, true),
                &request,
                &message,
            ));
        }
        Some((neighbor, frame, if is_staging { STAGING_AIRTIME_SHARE } else { URGENT_AIRTIME_SHARE }))
    }

    /// Returns the next frame and its recipient. Call it until it returns `None`.
    pub fn poll_frame(&mut self, now: Instant) -> Option<(u32, Vec<u8>)> {
        self.observe_holdings(now);
        if now < self.next_send_time || self.environment.schedule.locate_phase(now).0 == Phase::Round {
            return None;
        }
        let is_exhausted = |transfer: &Transfer| {
            (transfer.attempt_count == MAX_ATTEMPT_COUNT
                || transfer.cost >= self.environment.radio.compute_max_cost())
                && transfer.request_time <= now
        };
        if self.transfer.as_ref().is_some_and(is_exhausted) {
            self.end_transfer(now, false);
        }
        let own = self.poll_advertisement(now).or_else(|| self.poll_request(now));
        let (neighbor, frame, share) = own
            .map(|(neighbor, frame)| (neighbor, frame, URGENT_AIRTIME_SHARE))
            .or_else(|| self.poll_reply())?;
        self.next_send_time = now + self.environment.radio.compute_frame_interval(frame.len(), share);
        Some((neighbor, frame))
    }

    /// Returns when to call [`Self::poll_frame`] and [`Self::is_switch_due`] again, or `None` if only an input can matter.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        let (phase, phase_end) = self.environment.schedule.locate_phase(now);
        let request_time = match &self.transfer {
            Some(transfer) => Some(transfer.request_time),
            None => self.list_sources(now).map(|(time, ..)| time).min(),
        };
        let peer_times =
            self.peers.values().filter_map(|peer| match peer.is_reply_due || peer.request.is_some() {
                true => Some(now),
                false => self.find_advertisement_time(now, peer),
            });
        let earliest_time = if phase == Phase::Round { phase_end } else { self.next_send_time };
        let set_time = (self.get_holdings() != self.advertised).then_some(self.set_advertisement_time);
        let send_time =
            peer_times.chain(request_time).chain(set_time).min().map(|time| time.max(earliest_time));
        send_time.into_iter().chain(self.store.find_successor().map(|_| phase_end)).min()
    }

    /// Returns whether the device should now stop, and run [`Store::commit_successor`]'s executable.
    pub fn is_switch_due(&self, now: Instant) -> bool {
        let holdings = self.store.get_holdings();
        let is_preceded = self
            .peers
            .values()
            .filter_map(|peer| peer.holdings)
            .any(|theirs| holdings.is_preceded_by(&theirs));
        self.store.find_successor().is_some()
            && !self.peers.values().any(|peer| self.is_survey_pending(now, peer))
            && match self.environment.schedule.locate_phase(now).0 {
                Phase::Switch => true,
                Phase::Follow => is_preceded,
                Phase::Round | Phase::Claims | Phase::Recovery => {
                    is_preceded && !self.environment.is_in_service
                }
            }
    }
}
