//! One device's protocol without its links, so that a fuzzer spends its time on messages and not on handshakes.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::{AgentConfig, Event, StartError};
use crate::command::OperatorCommand;
use crate::founding::{DiskReport, SignedStart};
use crate::protocol::Protocol;
use crate::pubsub::TagValue;
use crate::time::Duration;
use crate::wire::Message;
use crate::{Instant, NodeId};

/// Something that happens to a device.
#[derive(Clone)]
pub enum Stimulus {
    /// The link to the neighbor at this index comes up.
    Connection(usize),
    /// The neighbor at this index sends these bytes as a message.
    Message(usize, Vec<u8>),
    /// The operator submits a valid start.
    Start(Arc<SignedStart>),
    /// A client submits a valid input.
    Input(Vec<f64>),
    /// A client submits a valid parameter.
    Command(OperatorCommand),
    /// A client publishes a value under this tag.
    Publication(&'static str, TagValue),
    /// A client subscribes to a tag of this publisher.
    Subscription(NodeId, &'static str),
    /// Only time passes.
    Timeout,
}

/// A device whose links lose nothing and whose writes finish at once.
pub struct Harness {
    protocol: Protocol,
    /// The bytes of the latest write.
    pub stored_state: Option<Vec<u8>>,
}

impl Harness {
    /// Starts the device at time zero, when the wall clock shows `unix_time`.
    pub fn new(config: &AgentConfig, unix_time: Duration) -> Result<Self, StartError> {
        Ok(Self { protocol: Protocol::new(config, Instant(0), unix_time)?, stored_state: None })
    }

    /// Applies `stimulus`, and returns the messages that the device sends, each with the index of its neighbor.
    pub fn apply_stimulus(&mut self, now: Instant, stimulus: Stimulus) -> Vec<(usize, Message)> {
        let protocol = &mut self.protocol;
        let (environment, store) = (&mut protocol.runtime.environment, &mut protocol.runtime.store);
        environment.now = now;
        match stimulus {
            Stimulus::Connection(index) => protocol.set_responsive(index, true),
            Stimulus::Message(index, bytes) => {
                let message = Message::decode(&environment.mesh, &bytes).ok();
                protocol.handle_message(index, message);
            }
            Stimulus::Start(start) => _ = protocol.starting.submit_start(&mut protocol.runtime, &start),
            Stimulus::Input(values) => _ = protocol.submit_input(Some(values)),
            Stimulus::Command(command) => _ = store.submit_command(environment.mesh.get_manifest(), command),
            Stimulus::Publication(tag, value) => {
                _ = protocol.pubsub.publisher.insert_value(environment, tag, value)
            }
            Stimulus::Subscription(publisher, tag) => {
                _ = protocol.pubsub.subscriber.extend_subscription(environment, &(publisher, tag.into()));
            }
            Stimulus::Timeout => {}
        }
        protocol.advance_state();
        while let Some(state) = protocol.runtime.store.start_write(&protocol.runtime.environment) {
            self.stored_state = Some(state);
            protocol.handle_write_result(true);
            protocol.advance_state();
        }
        protocol.runtime.environment.outbox.drain(..).collect()
    }

    /// Returns what the device replies to a poll of the disks.
    pub fn describe_disk(&self) -> DiskReport {
        self.protocol.starting.describe_disk(&self.protocol.runtime)
    }

    /// Returns when to apply [`Stimulus::Timeout`].
    pub fn poll_timeout(&self) -> Instant {
        self.protocol.runtime.environment.next_deadline
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.protocol.runtime.environment.events.pop_front()
    }
}
