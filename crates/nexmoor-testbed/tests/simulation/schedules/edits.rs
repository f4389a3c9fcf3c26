//! Scripted faults of outgoing messages. An agent has one edit, until another replaces it or the agent restarts.
//!
//! An edit that ends without having dropped or changed a message fails its test, which would otherwise pass
//! without its fault once the protocol stops sending that message.

use std::panic::Location;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nexmoor_core::wire::{Envelope, Item, Message};
use nexmoor_core::{Instant, NodeId, OutboundFilter};
use nexmoor_testbed::simulator::Simulation;

/// Alters an outgoing message, and returns whether it is sent.
#[derive(Clone)]
struct EditFilter(Arc<dyn Fn(&mut Message) -> bool + Send + Sync>);

impl OutboundFilter for EditFilter {
    fn filter_message(&mut self, _: Instant, _: NodeId, mut message: Message) -> Vec<Message> {
        Vec::from_iter(self.0(&mut message).then_some(message))
    }
}

/// Panics when it is dropped, unless its edit has matched a message.
struct MatchGuard {
    caller: &'static Location<'static>,
    has_matched: AtomicBool,
}

impl MatchGuard {
    fn record_match(&self, is_match: bool) {
        self.has_matched.fetch_or(is_match, Ordering::Relaxed);
    }
}

impl Drop for MatchGuard {
    fn drop(&mut self) {
        assert!(
            *self.has_matched.get_mut() || std::thread::panicking(),
            "the edit at {} matched no message; use clear_edits to end an edit, and observe_items to read",
            self.caller
        );
    }
}

/// As [`edit_messages`], for an edit that may match nothing: one of a message that only a faulty protocol sends, or one
/// of several in a loop. The test needs other evidence that its fault took place.
pub fn edit_messages_if_sent(
    simulation: &mut Simulation,
    nodes: impl IntoIterator<Item = NodeId>,
    edit: impl Fn(&mut Message) -> bool + Send + Sync + 'static,
) {
    let filter = EditFilter(Arc::new(edit));
    for node in nodes {
        simulation.update_agent(node, |agent, _| agent.set_outbound_filter(Box::new(filter.clone())));
    }
}

/// Returns the edit that applies `edit` to the items that an agent originates.
fn create_item_edit(edit: impl Fn(&mut Item) -> bool) -> impl Fn(&mut Message) -> bool {
    move |message| match message {
        Message::Routed(Envelope { item, trail, .. }) if trail.is_empty() => edit(item),
        _ => true,
    }
}

/// As [`edit_messages_if_sent`], for the items that every running agent originates.
pub fn edit_items_if_sent(
    simulation: &mut Simulation,
    edit: impl Fn(&mut Item) -> bool + Send + Sync + 'static,
) {
    edit_messages_if_sent(simulation, simulation.get_mesh().get_nodes(), create_item_edit(edit));
}

/// As [`edit_items_if_sent`], but drops the items for which `predicate` holds.
pub fn drop_items_if_sent(
    simulation: &mut Simulation,
    predicate: impl Fn(&Item) -> bool + Send + Sync + 'static,
) {
    edit_items_if_sent(simulation, move |item| !predicate(item));
}

/// Makes the running agents of `nodes` apply `edit` to each outgoing message, and drop it if that returns false.
#[track_caller]
pub fn edit_messages(
    simulation: &mut Simulation,
    nodes: impl IntoIterator<Item = NodeId>,
    edit: impl Fn(&mut Message) -> bool + Send + Sync + 'static,
) {
    let guard = MatchGuard { caller: Location::caller(), has_matched: AtomicBool::new(false) };
    edit_messages_if_sent(simulation, nodes, move |message| {
        let original = message.clone();
        let is_sent = edit(message);
        guard.record_match(!is_sent || *message != original);
        is_sent
    });
}

/// As [`edit_messages`], for the items that every running agent originates.
#[track_caller]
pub fn edit_items(simulation: &mut Simulation, edit: impl Fn(&mut Item) -> bool + Send + Sync + 'static) {
    edit_messages(simulation, simulation.get_mesh().get_nodes(), create_item_edit(edit));
}

/// Makes every running agent drop the items for which `predicate` holds, instead of originating them.
#[track_caller]
pub fn drop_items(simulation: &mut Simulation, predicate: impl Fn(&Item) -> bool + Send + Sync + 'static) {
    edit_items(simulation, move |item| !predicate(item));
}

/// Shows `observe` each outgoing message of the running agents of `nodes`, which replaces their edit.
pub fn observe_messages(
    simulation: &mut Simulation,
    nodes: impl IntoIterator<Item = NodeId>,
    observe: impl Fn(&Message) + Send + Sync + 'static,
) {
    edit_messages_if_sent(simulation, nodes, move |message| {
        observe(message);
        true
    });
}

/// As [`observe_messages`], for the items that every running agent originates.
pub fn observe_items(simulation: &mut Simulation, observe: impl Fn(&Item) + Send + Sync + 'static) {
    observe_messages(simulation, simulation.get_mesh().get_nodes(), move |message| match message {
        Message::Routed(Envelope { item, trail, .. }) if trail.is_empty() => observe(item),
        _ => {}
    });
}

/// Ends the edit of every running agent.
pub fn clear_edits(simulation: &mut Simulation) {
    observe_items(simulation, |_| {});
}

#[test]
#[should_panic(expected = "matched no message")]
fn an_edit_that_matches_no_message_fails_its_test() {
    let (mut simulation, _) = super::start_settled_mesh(&super::create_scenario());
    drop_items(&mut simulation, |item| matches!(item, Item::Vote(_)));
    clear_edits(&mut simulation);
}
