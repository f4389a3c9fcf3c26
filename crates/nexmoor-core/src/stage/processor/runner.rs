//! Runs a [`Processor`] on one device.
//!
//! During the check of [`Scope::PerDevice`], the device appends a snapshot of its value to its messages, and
//! commits it with the neighbors' snapshots. The processor never sees a message of the wrong length.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use super::attempt::Attempt;
use super::{Device, Inbox, Message, Processor, Progress, Scope, get_active_neighbors};
use crate::NodeId;
use crate::stage::{
    Context, Iteration, IterationStart, Payload, PayloadValue, Publication, Query, Sample, StageError, Update,
};

const MAX_ERROR_BYTES: usize = 150;

pub(super) struct Commit {
    pub is_converged: bool,
    /// The UTF-8 text of the error that stopped the iteration.
    pub error: Option<Vec<u8>>,
    pub value: Vec<f64>,
    /// The neighbors' snapshots, concatenated.
    pub neighbor_values: Vec<f64>,
}

crate::impl_payload_value!(Commit { is_converged, error, value, neighbor_values });

/// The values of one check, which stay fixed while the iteration goes on.
struct Snapshot {
    attempt_index: u8,
    value: Vec<f64>,
    neighbor_values: BTreeMap<NodeId, Vec<f64>>,
}

pub(super) struct Runner<P: Processor> {
    processor: Arc<P>,
    /// After an error the device commits only that error.
    state: Result<P::State, StageError>,
    neighbors: Vec<NodeId>,
    value: Vec<f64>,
    is_converged: bool,
    messages: BTreeMap<NodeId, Vec<f64>>,
    published: BTreeMap<NodeId, Payload>,
    snapshot: Option<Snapshot>,
}

fn validate_reals(name: &str, values: &[f64], length: usize) -> Result<(), StageError> {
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
    neighbors: &[NodeId],
) -> Result<Vec<(NodeId, Vec<f64>)>, StageError> {
    validate_reals("the value", &progress.value, processor.get_dimension())?;
    let broadcast = || neighbors.iter().map(|neighbor| (*neighbor, progress.value.clone())).collect();
    let messages = progress.messages.take().unwrap_or_else(broadcast);
    for (neighbor, message) in &messages {
        validate_reals("a message", message, processor.get_message_length())?;
        if !neighbors.contains(neighbor) {
            return Err("a message is addressed to a device that is not an active neighbor".into());
        }
    }
    Ok(messages)
}

impl<P: Processor> Runner<P> {
    pub fn new(
        processor: Arc<P>,
        context: &Context<'_>,
        start: &IterationStart<'_>,
    ) -> Result<Self, StageError> {
        let member = start.members.first().ok_or("the iteration has no device")?;
        let neighbors = get_active_neighbors(context, member.node);
        let previous_commit = start.saved_state.and_then(|commit| Commit::from_payload(commit).ok());
        let previous_value = previous_commit.as_ref().map(|commit| commit.value.as_slice());
        let previous_value = previous_value.filter(|value| value.len() == processor.get_dimension());
        let state = processor.start(context, &Device { member, neighbors: &neighbors, previous_value });
        Ok(Self {
            processor,
            state,
            neighbors,
            value: Vec::new(),
            is_converged: false,
            messages: BTreeMap::new(),
            published: BTreeMap::new(),
            snapshot: None,
        })
    }

    /// Splits a sample into the message and, if it is of the attempt `attempt_index`, the snapshot.
    fn split_sample<'a>(
        &self,
        sample: &Sample<'a>,
        attempt_index: u8,
    ) -> (Option<&'a [f64]>, Option<&'a [f64]>) {
        let Payload { reals, bytes } = sample.value;
        let snapshot_length = if bytes.is_empty() { 0 } else { self.processor.get_dimension() };
        let (message, snapshot) = reals.split_at(reals.len().saturating_sub(snapshot_length));
        (
            (message.len() == self.processor.get_message_length()).then_some(message),
            (*bytes == [attempt_index] && snapshot.len() == snapshot_length).then_some(snapshot),
        )
    }

    fn apply_rule(&mut self, attempt: &Attempt, messages: &[Message<'_>]) -> Result<(), StageError> {
        let state = self.state.as_mut().map_err(|error| error.clone())?;
        let mut progress =
            self.processor.update(state, &Inbox { messages, last_check: attempt.last_check.as_ref() })?;
        self.messages.extend(take_messages(&*self.processor, &mut progress, &self.neighbors)?);
        let Progress { value, distance, .. } = progress;
        let magnitude = value.iter().fold(0.0, |largest, element| element.abs().max(largest));
        self.is_converged = messages.len() == self.neighbors.len()
            && distance <= f64::from(attempt.schedule.threshold) * magnitude;
        self.value = value;
        Ok(())
    }

    fn build_publications(&mut self) -> Vec<Publication> {
        let mut publications = Vec::new();
        for neighbor in &self.neighbors {
            let mut payload = Payload::from(self.messages.get(neighbor).cloned().unwrap_or_default());
            if let Some(snapshot) = &self.snapshot {
                payload.reals.extend(&snapshot.value);
                payload.bytes = vec![snapshot.attempt_index];
            }
            if !payload.reals.is_empty() && self.published.get(neighbor) != Some(&payload) {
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
        let (mut messages, mut snapshots) = (Vec::new(), Vec::new());
        for sample in samples.iter().filter(|sample| self.neighbors.contains(&NodeId(sample.peer))) {
            let (publisher, Sample { version: (_, version), age, is_new, .. }) =
                (NodeId(sample.peer), *sample);
            let (message, snapshot) = self.split_sample(sample, attempt_index);
            messages.extend(message.map(|values| Message { publisher, version, age, is_new, values }));
            snapshots.extend(snapshot.map(|values| (publisher, values.to_vec())));
        }
        if let Err(error) = self.apply_rule(&attempt, &messages) {
            self.state = Err(error);
            return Ok(Update { publications: Vec::new(), is_converged: true });
        }
        let is_frozen = attempt.schedule.is_checking && P::SCOPE == Scope::PerDevice;
        self.snapshot.take_if(|snapshot| !is_frozen || snapshot.attempt_index != attempt_index);
        let mut is_converged = self.is_converged;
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

    fn get_commit(&self) -> Payload {
        let error =
            self.state.as_ref().err().map(|error| error.message.bytes().take(MAX_ERROR_BYTES).collect());
        let value = self.snapshot.as_ref().map_or(&self.value, |snapshot| &snapshot.value).clone();
        let snapshots = self.snapshot.iter().flat_map(|snapshot| snapshot.neighbor_values.values());
        let neighbor_values = snapshots.flatten().copied().collect();
        Commit { is_converged: self.is_converged, error, value, neighbor_values }.to_payload()
    }
}
