//! Runs a [`Processor`] on one device.
//!
//! During the check of [`Scope::PerDevice`], the device appends a snapshot of its value to its messages, and
//! commits it with the neighbors' snapshots. The processor never sees a message of the wrong length.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::attempt::Attempt;
use super::{Candidate, Device, Message, Processor, Progress, Residual, Scope};
use crate::NodeId;
use crate::stage::{
    Context, Iteration, IterationStart, Member, Payload, PayloadValue, Publication, Query, Sample,
    StageError, Update,
};

pub(super) const MAX_ERROR_BYTES: usize = 150;
/// The last byte of a publication holds the attempt's index below these flags.
const HAS_MESSAGE: u8 = 0x40;
const HAS_SNAPSHOT: u8 = 0x80;
/// Takes the place of the message once the iteration has stopped. Garbled data could set a single flag.
const STOP_MARKER: &[u8] = b"stop";

/// The values of [`Commit::status`].
const TIMED_OUT: u8 = 0;
const CONVERGED: u8 = 1;
const STOPPED: u8 = 2;

pub(super) struct Commit {
    status: u8,
    /// The UTF-8 text of the error that stopped the iteration.
    pub error: Option<Vec<u8>>,
    pub value: Vec<f64>,
    /// The neighbors' snapshots, concatenated.
    pub neighbor_values: Vec<f64>,
}

crate::impl_payload_value!(Commit { status, error, value, neighbor_values });

impl Commit {
    pub fn is_converged(&self) -> bool {
        self.status == CONVERGED
    }

    /// Returns whether the iteration has stopped because a device lacks airtime.
    pub fn is_stopped(&self) -> bool {
        self.status == STOPPED
    }
}

/// The values of one check, which stay fixed while the iteration goes on.
struct Snapshot {
    attempt_index: u8,
    value: Vec<f64>,
    neighbor_values: BTreeMap<NodeId, Vec<f64>>,
}

/// A neighbor's message and its snapshot.
type PublicationParts<'a> = (Option<Vec<f64>>, Option<&'a [f64]>);

pub(super) struct Runner<P: Processor> {
    processor: Arc<P>,
    /// After an error the device commits only that error.
    state: Result<P::State, StageError>,
    node: NodeId,
    neighbors: Vec<NodeId>,
    value: Vec<f64>,
    is_converged: bool,
    /// Whether this device or another one lacks airtime. That spreads in the publications, so that all devices commit.
    is_stopped: bool,
    attempt_index: u8,
    last_check: Option<Residual>,
    messages: BTreeMap<NodeId, Payload>,
    published: BTreeMap<NodeId, Payload>,
    snapshot: Option<Snapshot>,
}

pub(super) fn validate_reals(name: &str, values: &[f64], length: usize) -> Result<(), StageError> {
    if values.len() != length {
        return Err(format!("{name} has {} elements; expected {length}", values.len()).as_str().into());
    }
    match values.iter().find(|value| !value.is_finite()) {
        Some(value) => Err(format!("{name} contains {value}; expected finite numbers").as_str().into()),
        None => Ok(()),
    }
}

/// Validates `progress`, and returns its message for each of `neighbors` that gets one.
pub(super) fn take_messages(
    processor: &impl Processor,
    progress: &mut Progress,
    node: NodeId,
    neighbors: &[NodeId],
) -> Result<Vec<(NodeId, Payload)>, StageError> {
    validate_reals("the value", &progress.value, processor.get_device_dimension(node))?;
    let broadcast = || neighbors.iter().map(|neighbor| (*neighbor, progress.value.clone())).collect();
    let messages = progress.messages.take().unwrap_or_else(broadcast);
    let encode_message = |(neighbor, message)| match neighbors.contains(&neighbor) {
        true => Ok((neighbor, processor.encode_message(message)?)),
        false => Err("a message is addressed to a device that is not an active neighbor".into()),
    };
    messages.into_iter().map(encode_message).collect()
}

impl<P: Processor> Runner<P> {
    pub fn new(
        processor: Arc<P>,
        context: &Context<'_>,
        start: &IterationStart<'_>,
    ) -> Result<Self, StageError> {
        let member = start.members.first().ok_or("the iteration has no device")?;
        let (node, neighbors) = (member.node, processor.list_peers(context, member.node));
        let saved = start.saved_state.and_then(|saved| <(Vec<f64>, Vec<f64>)>::from_payload(saved).ok());
        let (value, saved_state) = saved.unwrap_or_default();
        let previous_value = Some(value.as_slice()).filter(|value| !value.is_empty());
        let device = Device { member, neighbors: &neighbors, previous_value, saved_state: &saved_state };
        let state = processor.start(context, &device);
        Ok(Self {
            processor,
            state,
            node,
            neighbors,
            value: Vec::new(),
            is_converged: false,
            is_stopped: false,
            attempt_index: 0,
            last_check: None,
            messages: BTreeMap::new(),
            published: BTreeMap::new(),
            snapshot: None,
        })
    }

    /// Splits a publication into the message and, if it is of the current attempt, the snapshot.
    fn split_publication<'a>(&self, payload: &'a Payload) -> Option<PublicationParts<'a>> {
        let (flags, bytes) = payload.bytes.split_last()?;
        let (is_current, has_snapshot) =
            (flags % HAS_MESSAGE == self.attempt_index, flags & HAS_SNAPSHOT != 0);
        let snapshot_length = if has_snapshot { self.processor.get_dimension() } else { 0 };
        let (reals, snapshot) = payload.reals.split_at(payload.reals.len().checked_sub(snapshot_length)?);
        let message = (flags & HAS_MESSAGE != 0 && (is_current || P::SCOPE != Scope::Coupled))
            .then(|| self.processor.decode_message(Payload { reals: reals.into(), bytes: bytes.into() }));
        Some((
            message.flatten().filter(|message| message.iter().all(|element| element.is_finite())),
            (is_current && has_snapshot).then_some(snapshot),
        ))
    }

    fn apply_rule(&mut self, attempt: &Attempt, messages: &[Message<'_>]) -> Result<(), StageError> {
        let state = self.state.as_mut().map_err(|error| error.clone())?;
        let mut progress = self.processor.update(state, &attempt.build_inbox(messages))?;
        self.messages.extend(take_messages(&*self.processor, &mut progress, self.node, &self.neighbors)?);
        let Progress { value, distance, .. } = progress;
        let magnitude = value.iter().fold(0.0, |largest, element| element.abs().max(largest));
        let threshold = f64::from(attempt.schedule.threshold);
        self.is_converged = match P::SCOPE {
            Scope::Coupled => distance <= threshold,
            _ => messages.len() == self.neighbors.len() && distance <= threshold * magnitude,
        };
        self.value = value;
        Ok(())
    }

    fn build_publications(&mut self) -> Vec<Publication> {
        let mut publications = Vec::new();
        for neighbor in &self.neighbors {
            let message = self.messages.get(neighbor).filter(|_| !self.is_stopped).cloned();
            let flags = message.as_ref().map_or(0, |_| HAS_MESSAGE)
                | self.snapshot.as_ref().map_or(0, |_| HAS_SNAPSHOT);
            let mut payload = message.unwrap_or_default();
            payload.reals.extend(self.snapshot.iter().flat_map(|snapshot| &snapshot.value));
            if self.is_stopped {
                payload.bytes.extend(STOP_MARKER);
            }
            payload.bytes.push(flags | self.attempt_index);
            if (flags != 0 || self.is_stopped) && self.published.get(neighbor) != Some(&payload) {
                self.published.insert(*neighbor, payload.clone());
                publications.push(Publication { peer: Some(neighbor.0), value: payload });
            }
        }
        publications
    }
}

impl<P: Processor> Iteration for Runner<P> {
    fn get_peers(&self) -> Vec<u32> {
        self.neighbors.iter().map(|neighbor| neighbor.0).collect()
    }

    fn update(&mut self, query: &Query, samples: &[Sample<'_>]) -> Result<Update, StageError> {
        let attempt = Attempt::from_payload(&query.data)?;
        let attempt_index = attempt.schedule.index;
        if core::mem::replace(&mut self.attempt_index, attempt_index) != attempt_index {
            self.last_check = attempt.last_check.clone();
        }
        let (mut decoded, mut snapshots) = (Vec::new(), Vec::new());
        for sample in samples.iter().filter(|sample| self.neighbors.contains(&NodeId(sample.peer))) {
            self.is_stopped |= sample
                .value
                .bytes
                .split_last()
                .is_some_and(|(flags, bytes)| flags & HAS_MESSAGE == 0 && bytes == STOP_MARKER);
            let (message, snapshot) = self.split_publication(sample.value).unwrap_or_default();
            decoded.extend(message.map(|values| (*sample, values)));
            snapshots.extend(snapshot.map(|values| (NodeId(sample.peer), values.to_vec())));
        }
        let messages: Vec<_> = (decoded.iter())
            .map(|&(Sample { peer, version: (_, version), age, is_new, .. }, ref values)| Message {
                publisher: NodeId(peer),
                version,
                age,
                is_new,
                values,
            })
            .collect();
        let is_update_due = !self.is_stopped || self.value.is_empty();
        if is_update_due && let Err(error) = self.apply_rule(&attempt, &messages) {
            self.state = Err(error);
            return Ok(Update { publications: Vec::new(), is_converged: true });
        }
        let is_frozen = attempt.schedule.is_checking && P::SCOPE == Scope::PerDevice;
        self.snapshot.take_if(|snapshot| !is_frozen || snapshot.attempt_index != attempt_index);
        let mut is_converged = self.is_converged || self.is_stopped;
        if is_frozen {
            let snapshot = self.snapshot.get_or_insert_with(|| Snapshot {
                attempt_index,
                value: self.value.clone(),
                neighbor_values: BTreeMap::new(),
            });
            snapshot.neighbor_values.extend(snapshots);
            is_converged = snapshot.neighbor_values.len() == self.neighbors.len();
        }
        Ok(Update { publications: self.build_publications(), is_converged })
    }

    fn stop_iterating(&mut self) {
        self.is_stopped = true;
    }

    fn get_iterate(&self) -> &[f64] {
        &self.value
    }

    fn save_state(&self) -> Payload {
        let state = self.state.as_ref().map(|state| self.processor.save_state(state));
        (self.value.clone(), state.unwrap_or_default()).to_payload()
    }

    fn estimate_answer(&self, context: &Context<'_>, member: &Member<'_>) -> Option<Vec<f64>> {
        self.state.as_ref().ok()?;
        // An answer that follows from the mesh's total is unknown before a check. The device's own term reveals that case.
        let neighbors: Vec<_> = self.neighbors.iter().map(|node| (*node, self.value.as_slice())).collect();
        let neighbors = if P::SCOPE == Scope::PerDevice { neighbors.as_slice() } else { &[] };
        let term =
            self.processor.check(context, &Candidate { member, value: &self.value, neighbors }).ok()?;
        match self.processor.get_total_answer(&term) {
            Some(_) => self.processor.get_total_answer(self.last_check.as_ref()?),
            None => self.processor.get_answer(member, &self.value).ok(),
        }
    }

    fn get_commit(&self) -> Payload {
        let error =
            self.state.as_ref().err().map(|error| error.message.bytes().take(MAX_ERROR_BYTES).collect());
        let value = self.snapshot.as_ref().map_or(&self.value, |snapshot| &snapshot.value).clone();
        let snapshots = self.snapshot.iter().flat_map(|snapshot| snapshot.neighbor_values.values());
        let neighbor_values = snapshots.flatten().copied().collect();
        let status = match (self.is_stopped, self.is_converged) {
            (true, _) => STOPPED,
            (false, true) => CONVERGED,
            (false, false) => TIMED_OUT,
        };
        Commit { status, error, value, neighbor_values }.to_payload()
    }
}
