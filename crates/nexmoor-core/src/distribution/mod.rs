//! Spreads a newer manifest from neighbor to neighbor, and decides when this device switches to it.
//!
//! The signed header floods the mesh in seconds, and the chunks follow at background priority. Every device
//! switches the same delay after it first saw the header, so the switch crosses the mesh as fast as the header
//! did, needs no wall clock, and cannot be brought forward by one neighbor. A slow transfer extends that delay by a
//! [`Postponement`].

mod departures;
mod download;
mod handover;
mod message;
mod postponement;
mod readiness;
mod summary;

use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;
use core::cmp::Ordering;

use self::departures::Departures;
use self::download::{Download, WINDOW_SIZE};
pub(crate) use self::handover::{StateHandover, can_follow_council, has_new_neighbor};
pub use self::message::TransferMessage;
use self::postponement::Postponement;
pub use self::readiness::{Readiness, ReadinessError};
pub use self::summary::ManifestSummary;
use crate::crypto::Verifier;
use crate::link::Links;
use crate::manifest::{DescentError, KeyPrefix, MAX_CHUNK_BYTES, ManifestHeader, Policy, SignedManifest};
use crate::time::Duration;
use crate::timing::Timing;
use crate::{Instant, Mesh};

/// Hop times between two progress reports.
const PROGRESS_INTERVAL_HOPS: u32 = 4;
/// How many times slower than an idle radio a neighbor may answer, since it also serves its other neighbors.
const REQUEST_AIRTIME_FACTOR: u32 = 6;
/// The activation delay, in phase times and in airtimes of the changed chunks. `journal/decisions/fleet-changes.md`
/// compares it with measured transfers.
const DELAY_SWEEP_COUNT: u32 = 6;
const DELAY_AIRTIME_FACTOR: u32 = 18;
/// A neighbor is sent at most this many copies of a manifest in each [`BUDGET_PERIOD`]. A new session, as after
/// the loss of its disk, ends that period once it has lasted [`REQUEST_AIRTIME_FACTOR`] airtimes of the served chunks.
const BUDGET_COPY_COUNT: u32 = 3;
const BUDGET_PERIOD: Duration = Duration::from_secs(3600);

/// Why a manifest was refused. The running one stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum UpdateError {
    #[error(
        "the manifest has version {version}; this device already has version {known_version}. If the plan directory is an \
         older copy, save `GET /v1/archive/manifest` of a running agent as manifest.bin in it, and repeat the change from it"
    )]
    OlderVersion { version: u32, known_version: u32 },
    #[error(
        "this device has another manifest with version {0}; save `GET /v1/archive/manifest` of a running agent as \
         manifest.bin in the plan directory, and repeat the change from it until its version is higher"
    )]
    ConflictingVersion(u32),
    #[error(transparent)]
    Descent(#[from] DescentError),
}

/// The progress of a fleet change at one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UpdateStatus {
    /// The version of the new manifest.
    pub version: u32,
    /// The number of leading chunks that this device holds.
    pub held_chunk_count: u32,
    /// The number of chunks.
    pub chunk_count: u32,
    /// When this device switches, unless it waits for unsaved state. It is known once the manifest is stored.
    pub activation_time: Option<Instant>,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    running_version: u32,
    /// The newest version that it reported, and the length of its prefix.
    progress: (u32, u32),
    /// The same pair, as this device last reported it.
    reported_progress: (u32, u32),
    budget_start: Instant,
    served_chunk_count: u32,
    served_byte_count: u32,
    /// Whether a session has started since `budget_start`.
    has_reconnected: bool,
    /// Whether it offered a validly signed manifest that has the running version and other content.
    has_conflict: bool,
    /// The summary of that manifest.
    summary: Option<ManifestSummary>,
    /// Whether it has been sent [`TransferMessage::Adoption`] in this session, or has sent that.
    knows_adoption: bool,
    /// The highest [`TransferMessage::StateSaved`] that it has sent or has been sent in this session.
    saved_state_version: u32,
}

enum Phase {
    Downloading(Box<Download>),
    /// The driver has yet to take the manifest, or to report it durable.
    Complete {
        manifest: Arc<SignedManifest>,
        is_taken: bool,
    },
    Stored {
        manifest: Arc<SignedManifest>,
        activation_time: Instant,
    },
}

struct Update {
    header: ManifestHeader,
    /// When the header arrived, or when the download last resumed.
    first_seen: Instant,
    progress_time: Instant,
    /// Whether the manifest starts without the running council, which must then decide nothing more.
    abandons_council: bool,
    /// It is known once the manifest is stored, if that continues the state of some stage and this device [`can_follow_council`].
    handover: Option<StateHandover>,
    /// The manifest's policy, once that is stored, if it continues the cycle numbers across a change of schedule.
    policy: Option<Policy>,
    /// Whether this device has run the manifest before a restart, so that it takes no part in the running one.
    has_run: bool,
    postponement: Postponement,
    phase: Phase,
}

impl Update {
    /// Restarts the activation delay if the download had stalled for `timeout`, as when the only holder had failed. The
    /// first chunk after that crosses the mesh about as fast as a header. A stall that serials have covered restarts
    /// nothing, since the holder has waited too, and would otherwise switch alone.
    fn record_progress(&mut self, now: Instant, timeout: Duration) {
        if self.progress_time + timeout <= now
            && !self.postponement.covers_interval(self.progress_time, now, self.first_seen)
        {
            self.first_seen = now;
        }
        self.progress_time = now;
    }
}

/// The manifest transfer of one device. Peers are link indexes.
pub(crate) struct Distribution {
    mesh: Arc<Mesh>,
    verifier: Arc<dyn Verifier>,
    /// Ignores measured delays, so that all devices compute the same activation delay.
    timing: Timing,
    running: Arc<SignedManifest>,
    /// The summary of `running`, from the first conflict on.
    summary: Option<ManifestSummary>,
    /// Whether a device of an earlier manifest is known to have switched to `running`.
    is_adopted: bool,
    /// The highest [`TransferMessage::StateSaved`] that this device knows.
    saved_state_version: u32,
    pub departures: Departures,
    update: Option<Update>,
    peers: Vec<Peer>,
    next_report: Instant,
    pub next_timeout: Instant,
    pub outbox: Vec<(usize, TransferMessage)>,
}

impl Distribution {
    pub fn new(config: &crate::AgentConfig) -> Self {
        Self {
            mesh: config.mesh.clone(),
            verifier: config.verifier.clone(),
            timing: Timing::new(&config.mesh),
            running: config.signed_manifest.clone(),
            summary: None,
            is_adopted: false,
            saved_state_version: 0,
            departures: Departures::default(),
            update: None,
            peers: vec![Peer::default(); config.mesh.get_peers(config.node).len()],
            next_report: Instant(0),
            next_timeout: Instant::NEVER,
            outbox: Vec::new(),
        }
    }

    pub fn get_running_manifest(&self) -> &Arc<SignedManifest> {
        &self.running
    }

    fn get_newest_header(&self) -> ManifestHeader {
        self.update.as_ref().map_or(*self.running.get_header(), |update| update.header)
    }

    fn get_chunk(&self, index: u32) -> Option<&[u8]> {
        match self.update.as_ref().map(|update| &update.phase) {
            None => self.running.get_chunk(index),
            Some(Phase::Downloading(download)) => download.get_chunk(&self.running, index),
            Some(Phase::Complete { manifest, .. } | Phase::Stored { manifest, .. }) => {
                manifest.get_chunk(index)
            }
        }
    }

    pub fn get_status(&self) -> Option<UpdateStatus> {
        let Update {
            header: ManifestHeader { version, chunk_count, .. },
            phase,
            postponement,
            has_run,
            first_seen,
            ..
        } = self.update.as_ref()?;
        let (held_chunk_count, activation_time) = match phase {
            Phase::Downloading(download) => (download.prefix_length, None),
            Phase::Complete { .. } => (*chunk_count, None),
            Phase::Stored { .. } if *has_run => (*chunk_count, Some(*first_seen)),
            // Once a device has switched with the saved state, no further round may bind a cycle.
            Phase::Stored { activation_time, .. } if self.saved_state_version >= *version => {
                (*chunk_count, Some(*activation_time))
            }
            Phase::Stored { activation_time, .. } => (
                *chunk_count,
                Some(postponement.compute_activation_time(*activation_time, self.get_hold_time())),
            ),
        };
        Some(UpdateStatus { version: *version, held_chunk_count, chunk_count: *chunk_count, activation_time })
    }

    fn get_progress(&self) -> (u32, u32) {
        let header = self.get_newest_header();
        (header.version, self.get_status().map_or(header.chunk_count, |status| status.held_chunk_count))
    }

    fn send_progress(&mut self, peer: usize) {
        let (running_version, (version, chunk_count)) =
            (self.running.get_header().version, self.get_progress());
        self.peers[peer].reported_progress = (version, chunk_count);
        self.outbox.push((peer, TransferMessage::Progress { running_version, version, chunk_count }));
    }

    /// Forgets what a neighbor with a new session has reported. No neighbor can lack a mesh's first manifest.
    pub fn handle_connection(&mut self, peer: usize) {
        // The unverified link follows those of the manifest.
        self.peers.resize(self.peers.len().max(peer + 1), Peer::default());
        self.peers[peer] = Peer {
            running_version: 0,
            progress: (0, 0),
            has_conflict: false,
            summary: None,
            knows_adoption: false,
            saved_state_version: 0,
            has_reconnected: true,
            ..self.peers[peer]
        };
        if let Some(Update { phase: Phase::Downloading(download), .. }) = &mut self.update {
            download.expire_requests(peer);
        }
        self.departures.is_unsent = true;
        if self.get_newest_header().version > 1 {
            self.outbox.push((peer, TransferMessage::Offer(self.get_newest_header())));
            self.send_progress(peer);
        }
    }

    /// Returns whether `peer` has reported the running manifest or a later one.
    pub fn has_peer_switched(&self, peer: usize) -> bool {
        self.peers[peer].running_version >= self.running.get_header().version
    }

    /// Returns whether a device of an earlier manifest has switched to the running one, and tells the new neighbors so.
    /// `incumbents` says of each neighbor whether it is such a device.
    pub fn poll_adoption(&mut self, incumbents: impl Iterator<Item = bool>) -> bool {
        let switched =
            Vec::from_iter(incumbents.enumerate().filter(|(peer, _)| self.has_peer_switched(*peer)));
        self.is_adopted |= switched.iter().any(|(_, is_incumbent)| *is_incumbent);
        for (peer, is_incumbent) in switched {
            if self.is_adopted
                && !is_incumbent
                && !core::mem::replace(&mut self.peers[peer].knows_adoption, true)
            {
                self.outbox
                    .push((peer, TransferMessage::Adoption { version: self.running.get_header().version }));
            }
        }
        self.is_adopted
    }

    /// Unites `own_version` with the neighbors' [`TransferMessage::StateSaved`], tells the others, and returns the result.
    pub fn share_saved_version(&mut self, own_version: u32) -> u32 {
        let reported = self.peers.iter().map(|peer| peer.saved_state_version).max().unwrap_or(0);
        let version = own_version.max(reported.min(self.get_newest_header().version));
        for (index, peer) in
            self.peers.iter_mut().enumerate().filter(|(_, peer)| peer.saved_state_version < version)
        {
            peer.saved_state_version = version;
            self.outbox.push((index, TransferMessage::StateSaved { version }));
        }
        self.saved_state_version = version;
        version
    }

    /// Floods the known departures, with any `own` one: this device's key, and the version for which it leaves the earlier councils.
    pub fn share_departures(&mut self, own: Option<(KeyPrefix, u32)>) {
        self.departures.insert_members(own, self.saved_state_version);
        if let Some(members) = self.departures.poll_members() {
            self.outbox.extend(
                (0..self.peers.len()).map(|peer| (peer, TransferMessage::Departures(members.clone()))),
            );
        }
    }

    /// Returns whether the newest manifest starts without the running council.
    pub fn is_council_abandoned(&self) -> bool {
        self.update.as_ref().is_some_and(|update| update.abandons_council)
    }

    /// Corrects that by the content of the manifest with `header`.
    pub fn set_council_abandoned(&mut self, header: &ManifestHeader, is_abandoned: bool) {
        if let Some(update) = self.update.as_mut().filter(|update| update.header == *header) {
            update.abandons_council = is_abandoned;
        }
    }

    /// Sets [`Update::handover`], unless it is known.
    pub fn set_state_handover(&mut self, handover: StateHandover) {
        self.update.iter_mut().for_each(|update| update.handover = update.handover.or(Some(handover)));
    }

    /// Sets [`Update::policy`] from the `policy` of the stored manifest.
    pub fn set_next_policy(&mut self, policy: &Policy) {
        if let Some(update) = self.update.as_mut().filter(|_| !policy.segments.is_empty()) {
            update.policy = Some(policy.clone());
        }
    }

    /// Returns whether the stored manifest gives the running cycle's number to a cycle after `mesh_time`, as during a late
    /// switch to a longer period. No number is bound twice, so a binding round now would cost that whole cycle.
    pub fn is_cycle_number_reserved(&self, mesh_time: Duration) -> bool {
        let next = self.update.as_ref().and_then(|update| update.policy.as_ref());
        next.is_some_and(|next| {
            next.locate_cycle(mesh_time).0 < self.mesh.get_policy().locate_cycle(mesh_time).0
        })
    }

    /// Sets [`Update::has_run`], which makes the switch due at once.
    pub fn skip_activation_delay(&mut self) {
        self.update.iter_mut().for_each(|update| update.has_run = true);
    }

    /// Makes the activation delay suffice for the switch.
    pub fn cancel_state_handover(&mut self) {
        self.update.iter_mut().for_each(|update| update.handover = None);
    }

    pub fn get_state_handover(&self) -> Option<StateHandover> {
        self.update.as_ref()?.handover
    }

    /// Returns whether the manifest with `header` has arrived from the neighbors, and has yet to be stored.
    pub fn has_received_manifest(&self, header: &ManifestHeader) -> bool {
        (self.update.iter())
            .any(|update| update.header == *header && matches!(update.phase, Phase::Complete { .. }))
    }

    /// Starts on `header`, abandoning an older update.
    fn start_update(&mut self, now: Instant, header: ManifestHeader, sender: Option<usize>) {
        let phase = Phase::Downloading(Box::new(Download::new(&header, self.peers.len() + 1)));
        let abandons_council = header.epoch_version > self.running.get_header().version;
        self.update = Some(Update {
            header,
            first_seen: now,
            progress_time: now,
            abandons_council,
            handover: None,
            policy: None,
            has_run: false,
            postponement: Postponement::new(now, &self.timing),
            phase,
        });
        for (index, peer) in self.peers.iter_mut().enumerate() {
            (peer.reported_progress, peer.served_chunk_count) = ((header.version, 0), 0);
            self.outbox.extend((Some(index) != sender).then_some((index, TransferMessage::Offer(header))));
        }
    }

    fn verify_header(&self, header: &ManifestHeader) -> bool {
        header.verify(&self.mesh.get_manifest().get_recovery_key(), &*self.verifier)
    }

    pub fn list_conflicting_parts(&self, peer: usize) -> Vec<&'static str> {
        match (self.summary, self.peers[peer]) {
            (Some(summary), Peer { has_conflict: true, summary: Some(other), .. }) => {
                summary.list_differences(&other)
            }
            _ => Vec::new(),
        }
    }

    /// Handles a neighbor's message. One that is stale or does not verify is ignored.
    pub fn handle_message(&mut self, now: Instant, peer: usize, message: TransferMessage) {
        let (running, newest) = (*self.running.get_header(), self.get_newest_header());
        match message {
            TransferMessage::Offer(header)
                if header.version > newest.version && self.verify_header(&header) =>
            {
                self.start_update(now, header, Some(peer));
            }
            TransferMessage::Offer(header)
                if header.version == running.version
                    && header.root != running.root
                    && !self.peers[peer].has_conflict
                    && self.verify_header(&header) =>
            {
                self.peers[peer].has_conflict = true;
                let summary = *self
                    .summary
                    .get_or_insert_with(|| ManifestSummary::from_manifest(self.mesh.get_manifest()));
                self.outbox.push((peer, TransferMessage::Conflict { version: running.version, summary }));
            }
            TransferMessage::Conflict { version, summary } if version == running.version => {
                self.peers[peer].summary = Some(summary);
            }
            TransferMessage::Adoption { version } if version == running.version => {
                (self.is_adopted, self.peers[peer].knows_adoption) = (true, true);
            }
            TransferMessage::StateSaved { version } => {
                let peer = &mut self.peers[peer];
                peer.saved_state_version = peer.saved_state_version.max(version);
            }
            TransferMessage::Departures(members) => {
                let members = members.into_iter().filter(|(_, version)| *version <= newest.version);
                self.departures.insert_members(members, self.saved_state_version);
            }
            TransferMessage::Postponement { version, serial } if version == newest.version => {
                self.postpone_switch(now, serial, Some(peer));
            }
            TransferMessage::Progress { running_version, version, chunk_count } => {
                let peer = &mut self.peers[peer];
                peer.running_version = peer.running_version.max(running_version);
                peer.progress = peer.progress.max((version, chunk_count));
            }
            TransferMessage::Request { slot, version, index }
                if version == newest.version && usize::from(slot) < WINDOW_SIZE =>
            {
                let Peer { budget_start, served_chunk_count, served_byte_count, has_reconnected, .. } =
                    &mut self.peers[peer];
                let min_period =
                    self.mesh.get_manifest().radio.get_airtime(*served_byte_count) * REQUEST_AIRTIME_FACTOR;
                if *budget_start + BUDGET_PERIOD <= now
                    || (*has_reconnected && *budget_start + min_period <= now)
                {
                    (*budget_start, *served_chunk_count, *served_byte_count, *has_reconnected) =
                        (now, 0, 0, false);
                }
                *served_chunk_count = served_chunk_count.saturating_add(1);
                if *served_chunk_count <= newest.chunk_count.saturating_mul(BUDGET_COPY_COUNT)
                    && let Some(bytes) = self.get_chunk(index).map(Vec::from)
                {
                    let served_byte_count = &mut self.peers[peer].served_byte_count;
                    *served_byte_count = served_byte_count.saturating_add(bytes.len() as u32);
                    self.outbox.push((peer, TransferMessage::Chunk { slot, version, index, bytes }));
                }
            }
            TransferMessage::Chunk { version, index, bytes, .. } if version == newest.version => {
                if let Some(Update { phase: Phase::Downloading(download), .. }) = &mut self.update {
                    download.handle_chunk(now, peer, index, bytes);
                }
            }
            _ => {}
        }
    }

    /// Floods a higher `serial`, and corrects a `sender` that has restarted. Nothing postpones a switch for which the log has
    /// stopped binding: one that abandons the council, or whose hold time has begun.
    fn postpone_switch(&mut self, now: Instant, serial: u8, sender: Option<usize>) {
        let activation_time = self.get_status().and_then(|status| status.activation_time);
        let is_final = activation_time.is_some_and(|time| time <= now + self.get_hold_time());
        let Some(Update { header, postponement, .. }) =
            self.update.as_mut().filter(|update| !update.abandons_council && !is_final)
        else {
            return;
        };
        let recipients = match serial.cmp(&postponement.serial) {
            Ordering::Less => Vec::from_iter(sender),
            Ordering::Equal => Vec::new(),
            Ordering::Greater => {
                postponement.set_serial(now, serial);
                Vec::from_iter((0..self.peers.len()).filter(|peer| Some(*peer) != sender))
            }
        };
        let message = TransferMessage::Postponement { version: header.version, serial: postponement.serial };
        self.outbox.extend(recipients.into_iter().map(|peer| (peer, message.clone())));
    }

    /// Postpones the switch while a responsive neighbor has chunks that this device lacks. Returns when it does so next.
    fn renew_postponement(&mut self, now: Instant, links: &Links) -> Option<Instant> {
        let progress = self.get_progress();
        let has_source = self.peers.iter().enumerate().any(|(index, peer)| {
            peer.progress.0 == progress.0 && peer.progress.1 > progress.1 && links.is_responsive(index)
        });
        let update = self
            .update
            .as_ref()
            .filter(|update| has_source && matches!(update.phase, Phase::Downloading(_)))?;
        if update.postponement.get_renewal_time()? <= now {
            self.postpone_switch(now, update.postponement.serial + 1, None);
        }
        self.update.as_ref()?.postponement.get_renewal_time().filter(|time| *time > now)
    }

    /// Returns whether `header` is newer than the running manifest, or why it is refused.
    pub fn check_header(&self, header: &ManifestHeader) -> Result<bool, UpdateError> {
        let (version, newest) = (header.version, self.get_newest_header());
        let is_rival = header.certificate.zip(newest.certificate).is_some_and(|(own, other)| {
            own.generation == other.generation && own.operator_key != other.operator_key
        });
        if is_rival && version <= newest.version {
            Err(DescentError::OtherOperatorKey(newest.version).into())
        } else if version < newest.version {
            Err(UpdateError::OlderVersion { version, known_version: newest.version })
        } else if version == newest.version && *header != newest {
            Err(UpdateError::ConflictingVersion(version))
        } else {
            Ok(version > self.running.get_header().version)
        }
    }

    /// Returns the part of the activation delay that the changed chunks of `manifest` take.
    pub fn compute_transfer_time(&self, manifest: &SignedManifest) -> Duration {
        let (chunk_count, byte_count) = manifest.measure_difference(&self.running);
        self.timing.get_hop_time(chunk_count)
            + self.mesh.get_manifest().radio.get_airtime(byte_count) * DELAY_AIRTIME_FACTOR
    }

    pub fn accept_manifest(
        &mut self,
        now: Instant,
        manifest: Arc<SignedManifest>,
    ) -> Result<(), UpdateError> {
        let header = *manifest.get_header();
        if self.check_header(&header)? && header != self.get_newest_header() {
            self.start_update(now, header, None);
        }
        let min_delay = self.timing.get_phase_timeout() * DELAY_SWEEP_COUNT;
        let delay = min_delay + self.compute_transfer_time(&manifest) + self.get_hold_time();
        if let Some(update) = &mut self.update {
            if matches!(update.phase, Phase::Downloading(_)) {
                update.record_progress(now, min_delay);
            }
            update.phase = Phase::Stored { manifest, activation_time: update.first_seen + delay };
        }
        Ok(())
    }

    /// Returns the time before a switch in which the last binding round finishes, and the tables take its state.
    fn get_hold_time(&self) -> Duration {
        self.timing.get_round_timeout() * 2 * self.mesh.get_manifest().workflow.has_state().into()
    }

    /// Returns whether a further binding round could leave the stages' state unsaved at the switch.
    pub fn is_binding_held(&self, now: Instant) -> bool {
        let time = self.get_status().and_then(|status| status.activation_time);
        self.get_state_handover() == Some(StateHandover::Resumed)
            || time.is_some_and(|time| time <= now + self.get_hold_time() && !self.get_hold_time().is_zero())
    }

    pub fn poll_manifest(&mut self) -> Option<Arc<SignedManifest>> {
        let Phase::Complete { manifest, is_taken } = &mut self.update.as_mut()?.phase else { return None };
        (!core::mem::replace(is_taken, true)).then(|| manifest.clone())
    }

    /// Returns whether the delay has passed, or the mesh has visibly switched: two neighbors, of which at most one
    /// is corrupt, or all responsive ones run the new manifest. The unverified link counts only if no other responds.
    ///
    /// A device whose log `is_saving` a state that the manifest continues waits for [`TransferMessage::StateSaved`], however
    /// long an outage stops that log. A neighbor's switch does not suffice, since that neighbor may have had no way to wait.
    pub fn is_activation_due(&self, now: Instant, links: &Links, is_saving: bool) -> bool {
        let Some(UpdateStatus { version, activation_time: Some(time), .. }) = self.get_status() else {
            return false;
        };
        if is_saving && self.saved_state_version <= self.running.get_header().version {
            return false;
        }
        let mut responsive = Vec::from_iter((0..self.peers.len()).filter(|peer| links.is_responsive(*peer)));
        if responsive.len() > 1 {
            responsive.retain(|peer| Some(*peer) != links.get_unverified_index());
        }
        let switched_count =
            responsive.iter().filter(|peer| self.peers[**peer].running_version == version).count();
        // Until the log stops binding, it must not follow the devices that have been installed with the new manifest.
        let max_count =
            if self.get_hold_time().is_zero() || self.is_binding_held(now) { 2 } else { usize::MAX };
        time <= now || switched_count >= responsive.len().clamp(1, max_count)
    }

    /// Sends the requests and reports that are due, and sets the next timeout.
    pub fn advance_transfer(&mut self, now: Instant, links: &Links) {
        let previous_progress = self.get_progress();
        let Some(Update { header, phase, .. }) = &mut self.update else { return };
        let mut request_timeout = None;
        if let Phase::Downloading(download) = phase {
            let get_chunks = |download: &Download| {
                let chunks =
                    (0..header.chunk_count).filter_map(|index| download.get_chunk(&self.running, index));
                SignedManifest::from_chunks(*header, chunks)
            };
            if !download.extend_prefix(&self.running, header) {
                let get_prefix_length = |(index, peer): (usize, &Peer)| {
                    if peer.progress.0 == header.version && links.is_responsive(index) {
                        peer.progress.1
                    } else {
                        0
                    }
                };
                let prefix_lengths: Vec<_> = self.peers.iter().enumerate().map(get_prefix_length).collect();
                let airtime =
                    self.mesh.get_manifest().radio.get_airtime((WINDOW_SIZE * MAX_CHUNK_BYTES) as u32);
                let timeout = self.timing.get_timeout(10) + airtime * REQUEST_AIRTIME_FACTOR;
                request_timeout =
                    download.send_requests(now, timeout, header.version, &prefix_lengths, &mut self.outbox);
            } else if let Ok(manifest) = get_chunks(download) {
                *phase = Phase::Complete { manifest: Arc::new(manifest), is_taken: false };
            }
        }
        let progress = self.get_progress();
        if let Some(update) = self.update.as_mut().filter(|_| progress > previous_progress) {
            update.record_progress(now, self.timing.get_phase_timeout() * DELAY_SWEEP_COUNT);
        }
        let is_behind = |peer: &Peer| peer.progress.max(peer.reported_progress) < progress;
        if self.next_report <= now {
            for peer in 0..self.peers.len() {
                if is_behind(&self.peers[peer]) {
                    self.send_progress(peer);
                    self.next_report = now + self.timing.get_hop_time(PROGRESS_INTERVAL_HOPS);
                }
            }
        }
        let report_time = self.peers.iter().any(is_behind).then_some(self.next_report);
        let renewal_time = self.renew_postponement(now, links);
        let activation_time = self.get_status().and_then(|status| status.activation_time);
        let timeouts =
            [request_timeout, report_time, renewal_time, activation_time.filter(|time| *time > now)];
        self.next_timeout = timeouts.into_iter().flatten().min().unwrap_or(Instant::NEVER);
    }
}
