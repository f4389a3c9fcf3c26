//! Sends scripted items under the key of one simulated device, whose agent keeps running.

use std::sync::{Arc, Mutex};

use nexmoor_core::command::{Assignment, OperatorCommand};
use nexmoor_core::crypto::Digest;
use nexmoor_core::wire::{
    Certificate, Envelope, Item, Message, RecordVersion, Request, RequestBody, Signable, Signed, Statement,
};
use nexmoor_core::{Instant, NodeId, OutboundFilter};
use nexmoor_testbed::simulator::Simulation;

/// The encoding of a route whose only target is the receiving neighbor.
const DIRECT_ROUTE: u8 = 0x10;

/// Returns `content` with the signatures of `signers`, as if they had been asked for it.
pub fn certify_statement<T: Statement>(
    simulation: &Simulation,
    content: T,
    signers: &[NodeId],
) -> Arc<Certificate<T>> {
    simulation.get_plan().certify_statement(content, signers)
}

#[derive(Clone)]
pub struct Injector {
    node: NodeId,
    queue: Arc<Mutex<Vec<(NodeId, Item)>>>,
    record_version: Arc<Mutex<Option<RecordVersion>>>,
    /// The [`Envelope::queueing_delay_s`] of the injected items.
    pub queueing_delay_s: u8,
}

impl OutboundFilter for Injector {
    fn filter_message(&mut self, _: Instant, neighbor: NodeId, message: Message) -> Vec<Message> {
        if let Message::Routed(Envelope { item: Item::Record { record, .. }, .. }) = &message
            && record.content.node == self.node
        {
            *self.record_version.lock().unwrap() = Some(record.content.record_version);
        }
        let Message::Command(_) = message else { return vec![message] };
        let wrap_item = |(_, item)| {
            let (route, trail, failed_links) = (vec![DIRECT_ROUTE], Vec::new(), Vec::new());
            Message::Routed(Envelope {
                route,
                trail,
                failed_links,
                is_repetition: false,
                class: Default::default(),
                queueing_delay_s: self.queueing_delay_s,
                item,
            })
        };
        let mut queue = self.queue.lock().unwrap();
        queue.extract_if(.., |(target, _)| *target == neighbor).map(wrap_item).chain([message]).collect()
    }
}

impl Injector {
    /// It sends nothing until [`Self::restore_filter`], and needs a parameter that has been set.
    pub fn new(node: NodeId) -> Self {
        Self { node, queue: Arc::default(), record_version: Arc::default(), queueing_delay_s: 0 }
    }

    /// Sets a parameter, repeats the input 1, and waits for their round. A filter runs only for an outgoing message, so the injector then
    /// submits a command for a version that never comes whenever it has items to send.
    pub fn install_filter(simulation: &mut Simulation, node: NodeId) -> Self {
        let injector = Self::new(node);
        injector.restore_filter(simulation);
        simulation.submit_parameter(node, "limit", 2.0).unwrap();
        simulation.submit_input(node, &[1.0]).unwrap();
        simulation.run_for(1.0);
        assert!(simulation.wait_until(super::SETTLE_S, Simulation::is_mesh_settled));
        injector
    }

    /// Returns the record version of the latest record that the device's agent has sent.
    pub fn get_record_version(&self) -> RecordVersion {
        self.record_version.lock().unwrap().expect("the device has sent no record")
    }

    /// Replaces any other filter of the device.
    pub fn restore_filter(&self, simulation: &mut Simulation) {
        simulation.update_agent(self.node, |agent, _| agent.set_outbound_filter(Box::new(self.clone())));
    }

    pub fn sign_value<T: Signable>(&self, simulation: &Simulation, content: T) -> Arc<Signed<T>> {
        let key = simulation.get_plan().device_keys[self.node.to_index()].to_signing_key();
        Arc::new(Signed::sign(simulation.get_mesh(), &key, content))
    }

    /// Sends each item to its target, which must be a neighbor.
    pub fn send_items(&self, simulation: &mut Simulation, items: impl IntoIterator<Item = (NodeId, Item)>) {
        self.queue.lock().unwrap().extend(items);
        let agent = simulation.get_agent(self.node).unwrap();
        let (log_id, round) = (agent.get_log_id().unwrap(), agent.get_mesh().get_base_round());
        let assignment = Assignment::Suspension(Vec::new());
        let command = OperatorCommand::sign(
            &simulation.get_plan().operator_key,
            log_id,
            round.0 + 1_000_000,
            assignment,
        );
        simulation.update_agent(self.node, |agent, now| agent.submit_command(now, command).unwrap());
    }

    pub fn send_request(&self, simulation: &mut Simulation, targets: &[NodeId], body: RequestBody) {
        let request =
            self.sign_value(simulation, Request { author: self.node, statement: Digest::default(), body });
        self.send_items(simulation, targets.iter().map(|target| (*target, Item::Request(request.clone()))));
    }
}
