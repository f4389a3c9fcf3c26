//! The state that every device holds: the operator's orders and the configuration.
//!
//! A new value is flooded. A hello states what its sender holds, so a neighbor that has missed a flood gets the newest
//! value once. A flooded value is verified at every hop.

use alloc::sync::Arc;

use crate::input::Order;
use crate::pipeline::Computations;
use crate::replication::drop_unused_entries;
use crate::runtime::{Runtime, Verdict};
use crate::wire::{Ballot, Certificate, Echo, Hello, Message, compute_known_answer};

fn flood_message(runtime: &mut Runtime, message: &Message, sender_index: Option<usize>) {
    let environment = &mut runtime.environment;
    let indexes = (0..environment.mesh.get_neighbors(environment.node).len())
        .filter(|index| Some(*index) != sender_index);
    environment.outbox.extend(indexes.map(|index| (index, message.clone())));
}

/// Challenges the neighbor at `index`. It also asks for the orders if `is_reconnecting`, or if the neighbor has
/// failed and may have dropped some.
pub(super) fn send_hello(runtime: &mut Runtime, index: usize, is_reconnecting: bool) {
    let is_reconnecting =
        is_reconnecting || runtime.transport.forwarder.neighbors.as_slice()[index].is_failed();
    let hello = Hello {
        nonce: runtime.transport.forwarder.neighbors.start_challenge(&mut runtime.environment, index),
        configuration_round: runtime
            .get_chain()
            .get_latest_proposal(&runtime.environment.mesh)
            .configuration_round,
        operator_values: is_reconnecting.then(|| runtime.operator_values.get_digest().to_prefix()),
    };
    runtime.environment.outbox.push_back((index, Message::Hello(hello)));
}

pub(super) fn handle_hello(runtime: &mut Runtime, index: usize, hello: &Hello) {
    let unix_ms = runtime.environment.get_wall_clock().as_millis() as u64;
    let echo = Message::Echo(Echo {
        nonce: hello.nonce,
        known_answer: compute_known_answer(hello.nonce[0]),
        unix_ms,
    });
    let is_different =
        hello.operator_values.is_some_and(|hash| hash != runtime.operator_values.get_digest().to_prefix());
    let state = runtime.store.get_state();
    let orders = state.device.orders.iter().filter(|_| is_different).cloned().map(Message::Order);
    let configuration =
        state.member.chain.find_successor(hello.configuration_round).cloned().map(Message::Configuration);
    runtime
        .environment
        .outbox
        .extend([echo].into_iter().chain(configuration).chain(orders).map(|message| (index, message)));
}

/// Floods an order that has just been stored.
pub(super) fn spread_order(runtime: &mut Runtime, order: Order, sender_index: Option<usize>) {
    runtime.operator_values =
        Order::collect_values(&runtime.environment.mesh, &runtime.get_device_state().orders);
    flood_message(runtime, &Message::Order(order), sender_index);
}

/// Returns whether an honest neighbor could have sent `order`.
pub(super) fn handle_order(runtime: &mut Runtime, index: usize, order: Order) -> bool {
    let is_new = runtime.get_device_state().is_order_new(&order);
    if is_new && order.validate(&runtime.environment.mesh, &*runtime.environment.verifier).is_err() {
        return false;
    }
    if is_new {
        runtime.store.modify_state().device.insert_order(&order);
        spread_order(runtime, order, Some(index));
    }
    true
}

/// Handles a decision from the neighbor at `sender_index`, or from an envelope.
pub(super) fn handle_decision(
    runtime: &mut Runtime,
    computations: &mut Computations,
    certificate: &Arc<Certificate<Ballot>>,
    sender_index: Option<usize>,
) -> Verdict {
    let (mesh, proposal) = (runtime.environment.mesh.clone(), &certificate.content.proposal);
    let is_new = runtime.get_chain().is_extended_by(&mesh, proposal);
    if let (Some(flood), Some(_)) = (&mut runtime.configuration_flood, sender_index) {
        *flood = (runtime.environment.now, None);
    }
    if !is_new && !computations.is_decided_by(&certificate.content) {
        // It may have overtaken its configuration or its basis.
        let is_latest = proposal.round.get_next() == runtime.get_next_round();
        return if is_latest { Verdict::Done } else { Verdict::Deferred };
    }
    let verified = runtime.get_chain().verify_decision(&runtime.environment, certificate);
    let changes_council =
        |council| proposal.configuration.as_ref().is_some_and(|next| next.council != council);
    // The sender may hold the council that signed this decision, or a later configuration of the council that it names.
    if let Some(index) = sender_index
        .filter(|_| is_new && verified.as_ref().is_none_or(|(_, council)| changes_council(council.clone())))
    {
        let delay = runtime.environment.timing.get_local_timeout() * verified.is_none().into();
        runtime.transport.forwarder.neighbors.request_challenge(index, runtime.environment.now + delay);
    }
    let Some((decision, council)) = verified else { return Verdict::Done };
    computations.apply_decision(&runtime.environment, certificate);
    if is_new {
        runtime.store.modify_state().member.chain.append_decision(&mesh, &decision, council);
    }
    if is_new && proposal.configuration.is_some() {
        drop_unused_entries(runtime);
        // The members that get the decision first leave the radio to its round for a while.
        let delay = runtime.environment.timing.get_phase_timeout()
            * 2
            * (sender_index.is_none() && proposal.basis.is_some()).into();
        runtime.configuration_flood = Some((runtime.environment.now + delay, sender_index));
    }
    Verdict::Done
}

/// Floods the latest configuration once that is due.
pub(super) fn advance_flood(runtime: &mut Runtime) {
    let Some((_, sender_index)) =
        runtime.configuration_flood.take_if(|(time, _)| runtime.environment.poll_deadline(*time))
    else {
        return;
    };
    let round = runtime.get_chain().get_latest_proposal(&runtime.environment.mesh).configuration_round;
    if let Some(decision) =
        runtime.get_chain().find_successor(crate::Round(round.0.saturating_sub(1))).cloned()
    {
        flood_message(runtime, &Message::Configuration(decision), sender_index);
    }
}
