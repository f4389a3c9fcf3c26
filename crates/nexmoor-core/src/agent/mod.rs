//! One device's state machine. It only wires the link layer to the protocol.

mod filter;
mod fleet;
#[cfg(feature = "testing")]
pub mod harness;
mod pubsub;
mod transport;

use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;

pub use self::filter::OutboundFilter;
use self::transport::Transport;
use crate::distribution::{Distribution, TransferMessage};
use crate::input::{InputError, SignedParameter};
pub use crate::interface::{AgentConfig, Event, NeighborStatus, Receipt, StartError, Status, Ticket};
use crate::link::LinkEvent;
use crate::protocol::{LinkCommand, Protocol};
use crate::time::Duration;
use crate::{Answer, Instant, Mesh, NodeId, Round};

/// One device's state machine. After any other call that takes `&mut self`, drain the `poll_*` methods.
pub struct Agent {
    protocol: Protocol,
    transport: Transport,
    distribution: Distribution,
}

impl Agent {
    /// Starts an agent at monotonic time `now`, when the wall clock shows `unix_time`.
    pub fn new(config: AgentConfig, now: Instant, unix_time: Duration) -> Result<Self, StartError> {
        let protocol = Protocol::new(&config, now, unix_time)?;
        config.stages.iter().for_each(|stage| stage.prepare_device(&config.mesh, config.node));
        let (transport, distribution) = (Transport::new(&config, now), Distribution::new(&config));
        let mut agent = Self { protocol, transport, distribution };
        agent.run_protocol(now, |_, _| ());
        Ok(agent)
    }

    /// Applies `change`, lets the protocol react, and hands what it sends to the links.
    fn run_protocol<T>(
        &mut self,
        now: Instant,
        change: impl FnOnce(&mut Protocol, (&mut Transport, &mut Distribution)) -> T,
    ) -> T {
        let Self { protocol, transport, distribution } = self;
        let (mesh, progress) = (protocol.environment.mesh.clone(), protocol.get_progress());
        protocol.environment.now = now;
        let result = change(protocol, (transport, distribution));
        protocol.handover.is_superseded = distribution.get_status().is_some();
        protocol.advance_state();
        if protocol.get_progress() != progress {
            transport.drop_obsolete_messages(&mesh, protocol.get_progress().0 != progress.0, |message| {
                protocol.is_obsolete(message)
            });
            protocol.environment.timing.set_extra_delay(transport.measure_extra_delay());
        }
        while let Some(command) = protocol.environment.link_commands.pop_front() {
            match command {
                LinkCommand::Send { neighbor, message, is_throttled } => {
                    transport.send_message(now, &mesh, neighbor, message, is_throttled);
                }
                LinkCommand::Cancel { neighbor, slot_key } => {
                    transport
                        .get_link_index(neighbor)
                        .into_iter()
                        .for_each(|index| transport.links.cancel_message(index, slot_key));
                }
            }
        }
        distribution.advance_transfer(now, &transport.links);
        for (index, message) in distribution.outbox.drain(..) {
            transport.send_transfer_message(now, index, message);
        }
        result
    }

    fn handle_link_events(&mut self, now: Instant) {
        let Some(first) = self.transport.links.poll_event() else { return };
        self.run_protocol(now, |protocol, (transport, distribution)| {
            let mut next = Some(first);
            while let Some(event) = next {
                match event {
                    LinkEvent::Message(index, bytes) => match TransferMessage::decode(&bytes) {
                        Some(message) => distribution.handle_message(now, index, message),
                        None => protocol.handle_message(index, &bytes),
                    },
                    LinkEvent::Connected(index) => {
                        protocol.handle_connection(index);
                        distribution.handle_connection(index);
                    }
                    LinkEvent::Responsive(index) => protocol.set_responsive(index, true),
                    LinkEvent::Unresponsive(index) => {
                        protocol.set_responsive(index, false);
                        for envelope in transport.take_envelopes(&protocol.environment.mesh, index) {
                            protocol.relay_envelope(None, envelope, false);
                        }
                    }
                }
                next = transport.links.poll_event();
            }
        });
    }

    /// Passes every later outbound message through `filter`.
    pub fn set_outbound_filter(&mut self, filter: Box<dyn OutboundFilter>) {
        self.transport.filter = Some(filter);
    }

    /// Tells the agent the wall clock's reading, which affects only the schedule.
    pub fn set_wall_clock(&mut self, now: Instant, unix_time: Duration) {
        self.run_protocol(now, |protocol, _| protocol.set_wall_clock(unix_time));
    }

    /// Handles a frame that claims to come from `neighbor`.
    pub fn handle_frame(&mut self, now: Instant, neighbor: NodeId, frame: &[u8]) {
        if let Some(index) = self.transport.get_link_index(neighbor) {
            let pending_bytes = self.transport.links.get_pending_bytes();
            self.transport.links.handle_frame(now, index, frame);
            if self.transport.links.get_pending_bytes() < pending_bytes {
                self.protocol.last_contact = now;
            }
            self.handle_link_events(now);
        }
    }

    /// Handles the expiry of the time from [`Self::poll_timeout`].
    pub fn handle_timeout(&mut self, now: Instant) {
        self.transport.links.handle_timeout(now);
        self.handle_link_events(now);
        if self.protocol.environment.next_timeout.min(self.distribution.next_timeout) <= now {
            self.run_protocol(now, |_, _| ());
        }
    }

    /// Reports whether the bytes from [`Self::poll_write`] are durable.
    pub fn handle_write_result(&mut self, now: Instant, is_durable: bool) {
        self.run_protocol(now, |protocol, _| protocol.handle_write_result(is_durable));
    }

    /// Submits an input, in the order of the workflow's fields. An [`Event::Submission`] follows.
    pub fn submit_input(&mut self, now: Instant, values: &[f64]) -> Result<Ticket, InputError> {
        self.run_protocol(now, |protocol, _| protocol.submit_input(values))
    }

    /// Submits a parameter. An [`Event::Submission`] follows.
    pub fn submit_parameter(
        &mut self,
        now: Instant,
        parameter: SignedParameter,
    ) -> Result<Ticket, InputError> {
        self.run_protocol(now, |protocol, _| protocol.submit_parameter(parameter))
    }

    /// Starts rounds until one provably began after this call, and returns a token for [`Self::get_fresh_round`].
    pub fn request_fresh_round(&mut self, now: Instant) -> Round {
        self.run_protocol(now, |protocol, _| protocol.request_fresh_round())
    }

    /// Returns a round that provably began after the call that returned `token`, once there is one. All later
    /// rounds did too.
    pub fn get_fresh_round(&self, token: Round) -> Option<Round> {
        self.protocol.get_fresh_round(token)
    }

    /// Returns the next frame and its destination. The agent paces frames to the radio's rate.
    pub fn poll_frame(&mut self, now: Instant) -> Option<(NodeId, Vec<u8>)> {
        self.transport.links.poll_frame(now).map(|(index, frame)| (self.transport.neighbors[index], frame))
    }

    /// Returns the state to store atomically in place of the previous one. At most one write is outstanding,
    /// so the submissions that arrive meanwhile share the next.
    pub fn poll_write(&mut self) -> Option<Vec<u8>> {
        self.protocol.poll_write()
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.protocol.environment.events.pop_front()
    }

    /// Returns when to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Instant {
        let protocol_timeout = self.protocol.environment.next_timeout.min(self.distribution.next_timeout);
        self.transport.links.poll_timeout().map_or(protocol_timeout, |timeout| timeout.min(protocol_timeout))
    }

    /// Returns the mesh under the running manifest.
    pub fn get_mesh(&self) -> &Arc<Mesh> {
        &self.protocol.environment.mesh
    }

    /// Returns this device's id under the running manifest.
    pub fn get_node(&self) -> NodeId {
        self.protocol.environment.node
    }

    /// Returns the current answer of each stage.
    pub fn get_answers(&self) -> &[Answer] {
        self.protocol.get_answers()
    }

    /// Returns a stage's last settled answer in this boot.
    pub fn get_last_settled_answer(&self, stage_index: usize) -> Option<&Answer> {
        self.protocol.get_last_settled_answer(stage_index)
    }

    /// Returns the bytes that wait on the links, as in [`Status::pending_bytes`].
    pub fn get_pending_bytes(&self) -> usize {
        self.transport.links.get_pending_bytes()
    }

    /// Returns a snapshot for diagnosis.
    pub fn get_status(&self, now: Instant) -> Status {
        let links = &self.transport.links;
        self.protocol.get_status(now, |index| links.get_round_trip_time(index), links.get_pending_bytes())
    }
}
