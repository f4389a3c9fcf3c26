//! The Noise KK handshake with one peer.
//!
//! An initiation can be a replay, so it creates only a candidate session, which replaces the current one when
//! the peer sends a frame in it. If both ends complete their own handshakes, the end with the larger public
//! key discards its candidates and the other keeps them, so both converge on one session.

use alloc::boxed::Box;
use alloc::collections::VecDeque;
use alloc::vec::Vec;

use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState};

use super::MIN_FRAME_BYTES;
use super::session::Session;
use crate::metering::{Work, record_work};
use crate::time::{Duration, Instant};

const NOISE_PROTOCOL: &str = "Noise_KK_25519_ChaChaPoly_BLAKE2s";
/// The Diffie-Hellman operations to write or read either message of that pattern.
const AGREEMENTS_PER_MESSAGE: usize = 2;
/// The version of the link's frames and of every message. It must rise with any change of their encodings.
pub const LINK_VERSION: u8 = 6;
/// Ends with different link versions fail the handshake.
const PROLOGUE: &[u8] = b"nexmoor link version 6";
/// An initiation's tag is this plus its link version, so that the other end can name the cause of that failure.
const INITIATION_TAG_BASE: u8 = 0xc0;
pub(super) const INITIATION_TAG: u8 = INITIATION_TAG_BASE + LINK_VERSION;
/// The tag of the initiations up to link version 4.
const UNVERSIONED_INITIATION_TAG: u8 = 0x80;
pub(super) const RESPONSE_TAG: u8 = 0x81;
const KEY_NOTICE_TAG: u8 = 0x82;
const MAX_CANDIDATES: usize = 3;
const MAX_COMPLETED_INITIATIONS: usize = 4;
/// A token bucket limits the responses, and so the traffic that replayed initiations can cause.
const RESPONSE_INTERVAL: Duration = Duration::from_millis(250);
const RESPONSE_BURST: u32 = 12;
/// Limits the key notices apart from the responses, so that forged initiations cannot use up those.
const KEY_NOTICE_INTERVAL: Duration = Duration::from_secs(1);

/// A tag, an ephemeral key and an authentication tag.
pub(super) type HandshakeFrame = [u8; MIN_FRAME_BYTES];

/// Returns the X25519 public key of `secret`.
pub fn derive_link_public_key(secret: &[u8; 32]) -> [u8; 32] {
    let mut key_pair =
        DefaultResolver.resolve_dh(&DHChoice::Curve25519).expect("feature use-curve25519 is on");
    key_pair.set(secret);
    key_pair.pubkey().try_into().expect("an X25519 public key has 32 bytes")
}

/// Returns the link version that `frame` states, if it is an initiation. 4 stands for every earlier one too.
pub(super) fn read_link_version(frame: &HandshakeFrame) -> Option<u8> {
    if frame[0] == UNVERSIONED_INITIATION_TAG { Some(4) } else { frame[0].checked_sub(INITIATION_TAG_BASE) }
}

/// Returns whether `frame` has the form of an initiation of any link version.
pub fn is_initiation(frame: &[u8]) -> bool {
    frame.try_into().ok().and_then(read_link_version).is_some()
}

/// Supplies snow's default primitives, with a BLAKE3 output stream as the random number generator.
#[derive(Clone)]
struct SeededResolver(blake3::OutputReader);

impl Random for SeededResolver {
    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill(destination);
        Ok(())
    }
}

impl CryptoResolver for SeededResolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(self.clone()))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

/// The device's static key and its source of ephemeral keys.
pub(super) struct Identity {
    secret: [u8; 32],
    public_key: [u8; 32],
    seed: [u8; 32],
    handshake_count: u64,
    /// Whether an initiation that fails authentication is answered with a notice of `public_key`.
    pub sends_key_notices: bool,
    /// The version that a key notice states, and that a received one must exceed.
    pub manifest_version: u32,
}

impl Identity {
    pub fn new(secret: [u8; 32], seed: [u8; 32], now: Instant) -> Self {
        let seed =
            blake3::Hasher::new_keyed(&seed).update(&secret).update(&now.0.to_le_bytes()).finalize().into();
        Self {
            secret,
            public_key: derive_link_public_key(&secret),
            seed,
            handshake_count: 0,
            sends_key_notices: false,
            manifest_version: 0,
        }
    }

    /// Returns the key that `frame` claims, if it is a key notice of a later manifest for this device. Nothing authenticates it.
    pub fn read_key_notice(&self, frame: &[u8]) -> Option<[u8; 32]> {
        let (key, rest) = frame.strip_prefix(&[KEY_NOTICE_TAG])?.split_first_chunk()?;
        let version = u32::from_le_bytes(*rest.first_chunk()?);
        (version > self.manifest_version && frame == build_key_notice(key, version, &self.public_key))
            .then_some(*key)
    }

    fn create_builder<'a>(&'a mut self, remote_key: &'a [u8; 32]) -> Result<Builder<'a>, snow::Error> {
        self.handshake_count += 1;
        let stream =
            blake3::Hasher::new_keyed(&self.seed).update(&self.handshake_count.to_le_bytes()).finalize_xof();
        Builder::with_resolver(NOISE_PROTOCOL.parse()?, Box::new(SeededResolver(stream)))
            .prologue(PROLOGUE)?
            .local_private_key(&self.secret)?
            .remote_public_key(remote_key)
    }
}

/// Returns a tag, `sender_key`, the manifest `version`, and a checksum that also covers `recipient_key`.
fn build_key_notice(sender_key: &[u8; 32], version: u32, recipient_key: &[u8; 32]) -> HandshakeFrame {
    let mut frame = [KEY_NOTICE_TAG; MIN_FRAME_BYTES];
    let content = [&sender_key[..], &version.to_le_bytes()].concat();
    let (body, checksum) = frame[1..].split_at_mut(content.len());
    body.copy_from_slice(&content);
    blake3::Hasher::new_keyed(recipient_key).update(body).finalize_xof().fill(checksum);
    frame
}

fn read_frame(state: &mut HandshakeState, frame: &HandshakeFrame) -> Option<()> {
    record_work(Work::X25519Agreement, AGREEMENTS_PER_MESSAGE);
    state.read_message(&frame[1..], &mut []).ok().map(drop)
}

fn write_frame(state: &mut HandshakeState, tag: u8) -> Option<HandshakeFrame> {
    // The builder derives the static public key again, and the message has an ephemeral one.
    record_work(Work::X25519PublicKey, 2);
    record_work(Work::X25519Agreement, AGREEMENTS_PER_MESSAGE);
    let mut frame = [tag; MIN_FRAME_BYTES];
    state.write_message(&[], &mut frame[1..]).ok().map(|_| frame)
}

struct Initiator {
    state: HandshakeState,
    frame: HandshakeFrame,
    send_time: Instant,
}

struct Candidate {
    session: Session,
    initiation: HandshakeFrame,
    response: HandshakeFrame,
    is_response_due: bool,
}

pub(super) struct Handshake {
    pub remote_key: [u8; 32],
    pub has_smaller_key: bool,
    /// The number of initiations that have failed authentication since the last handshake frame that passed it.
    pub rejected_initiation_count: u8,
    /// The link version that the latest initiation has stated, if it is not this end's. Nothing authenticates it.
    pub other_version: Option<u8>,
    /// The unsent answer to an initiation that has failed authentication.
    key_notice: Option<HandshakeFrame>,
    next_notice_time: Instant,
    initiator: Option<Box<Initiator>>,
    candidates: VecDeque<Candidate>,
    /// Initiations that led to a session, and can only recur as duplicates or replays.
    completed_initiations: Vec<HandshakeFrame>,
    /// The time at which the token bucket for responses is full again.
    bucket_full_time: Instant,
}

impl Handshake {
    pub fn new(identity: &Identity, remote_key: [u8; 32]) -> Self {
        Self {
            remote_key,
            has_smaller_key: identity.public_key < remote_key,
            rejected_initiation_count: 0,
            other_version: None,
            key_notice: None,
            next_notice_time: Instant::default(),
            initiator: None,
            candidates: VecDeque::new(),
            completed_initiations: Vec::new(),
            bucket_full_time: Instant::default(),
        }
    }

    /// Returns the initiation, which is the same for every retry. Fails only if the remote key is invalid.
    pub fn build_initiation(&mut self, now: Instant, identity: &mut Identity) -> Option<HandshakeFrame> {
        if self.initiator.is_none() {
            let mut state =
                identity.create_builder(&self.remote_key).and_then(Builder::build_initiator).ok()?;
            let frame = write_frame(&mut state, INITIATION_TAG)?;
            self.initiator = Some(Box::new(Initiator { state, frame, send_time: now }));
        }
        let initiator = self.initiator.as_mut()?;
        initiator.send_time = now;
        Some(initiator.frame)
    }

    pub fn cancel_initiation(&mut self) {
        self.initiator = None;
    }

    pub fn discard_candidates(&mut self) {
        self.candidates = VecDeque::new();
    }

    /// Schedules the response. The end with the smaller key ignores an initiation within `retry_timeout` of its
    /// own, which saves a second handshake in a simultaneous open.
    pub fn handle_initiation(
        &mut self,
        now: Instant,
        frame: &HandshakeFrame,
        identity: &mut Identity,
        retry_timeout: Duration,
    ) {
        let is_initiating =
            self.initiator.as_ref().is_some_and(|initiator| now - initiator.send_time < retry_timeout);
        if (self.has_smaller_key && is_initiating)
            || self.bucket_full_time - now > RESPONSE_INTERVAL * RESPONSE_BURST
            || self.completed_initiations.contains(frame)
        {
            return;
        }
        if let Some(candidate) = self.candidates.iter_mut().find(|candidate| candidate.initiation == *frame) {
            if core::mem::replace(&mut candidate.is_response_due, true) {
                return;
            }
        } else if let Some(candidate) = self.create_candidate(frame, identity) {
            self.candidates.truncate(MAX_CANDIDATES - 1);
            self.candidates.push_front(candidate);
            (self.rejected_initiation_count, self.other_version) = Default::default();
        } else {
            self.other_version = None;
            self.rejected_initiation_count = self.rejected_initiation_count.saturating_add(1);
            if identity.sends_key_notices && now >= self.next_notice_time {
                self.next_notice_time = now + KEY_NOTICE_INTERVAL;
                self.key_notice =
                    Some(build_key_notice(&identity.public_key, identity.manifest_version, &self.remote_key));
            }
            return;
        }
        self.bucket_full_time = self.bucket_full_time.max(now) + RESPONSE_INTERVAL;
    }

    /// Returns whether the peer's key has authenticated `initiation`.
    pub fn verify_initiation(&self, initiation: &HandshakeFrame, identity: &mut Identity) -> bool {
        self.read_initiation(initiation, identity).is_some()
    }

    fn read_initiation(
        &self,
        initiation: &HandshakeFrame,
        identity: &mut Identity,
    ) -> Option<HandshakeState> {
        let mut state = identity.create_builder(&self.remote_key).and_then(Builder::build_responder).ok()?;
        read_frame(&mut state, initiation).map(|()| state)
    }

    fn create_candidate(&self, initiation: &HandshakeFrame, identity: &mut Identity) -> Option<Candidate> {
        let mut state = self.read_initiation(initiation, identity)?;
        let response = write_frame(&mut state, RESPONSE_TAG)?;
        let session = Session::new(state.into_stateless_transport_mode().ok()?);
        Some(Candidate { session, initiation: *initiation, response, is_response_due: true })
    }

    pub fn is_response_due(&self) -> bool {
        self.key_notice.is_some() || self.candidates.iter().any(|candidate| candidate.is_response_due)
    }

    pub fn take_response(&mut self) -> Option<HandshakeFrame> {
        let Some(candidate) = self.candidates.iter_mut().find(|candidate| candidate.is_response_due) else {
            return self.key_notice.take();
        };
        candidate.is_response_due = false;
        Some(candidate.response)
    }

    /// Returns the new session if `frame` answers the outstanding initiation.
    pub fn handle_response(&mut self, frame: &HandshakeFrame) -> Option<Session> {
        read_frame(&mut self.initiator.as_mut()?.state, frame)?;
        (self.rejected_initiation_count, self.other_version) = Default::default();
        if !self.has_smaller_key {
            self.discard_candidates();
        }
        self.initiator.take()?.state.into_stateless_transport_mode().ok().map(Session::new)
    }

    /// Returns the candidate session that decrypts `frame`, with the frame's number and plaintext.
    pub fn promote_candidate(&mut self, frame: &[u8]) -> Option<(Session, (u64, Vec<u8>))> {
        let mut candidates = self.candidates.iter_mut().enumerate();
        let (index, plaintext) = candidates
            .find_map(|(index, candidate)| Some((index, candidate.session.decrypt_frame(frame)?)))?;
        let candidate = self.candidates.remove(index)?;
        self.completed_initiations.truncate(MAX_COMPLETED_INITIATIONS - 1);
        self.completed_initiations.insert(0, candidate.initiation);
        self.discard_candidates();
        self.cancel_initiation();
        Some((candidate.session, plaintext))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_build_with_other_wire_formats_fails_the_handshake() {
        let (earlier_secret, mut identity) = ([1; 32], Identity::new([2; 32], [0; 32], Instant::default()));
        let resolver = Box::new(SeededResolver(blake3::Hasher::new().finalize_xof()));
        let mut state = Builder::with_resolver(NOISE_PROTOCOL.parse().unwrap(), resolver)
            .prologue(b"nexmoor link version 4")
            .and_then(|builder| builder.local_private_key(&earlier_secret))
            .and_then(|builder| builder.remote_public_key(&identity.public_key))
            .and_then(Builder::build_initiator)
            .unwrap();
        let initiation = write_frame(&mut state, INITIATION_TAG).unwrap();
        let handshake = Handshake::new(&identity, derive_link_public_key(&earlier_secret));
        assert!(
            !handshake.verify_initiation(&initiation, &mut identity),
            "the initiation of commit b809432 is accepted"
        );
    }

    #[test]
    fn the_prologue_names_the_link_version() {
        assert_eq!(PROLOGUE, alloc::format!("nexmoor link version {LINK_VERSION}").as_bytes());
    }
}
