//! Requests that are repeated until they are answered: retries, hedging and failover.
//!
//! In each pass, a layer publishes the current value of every topic that it still needs delivered. This layer sends
//! what is new, repeats each unanswered request on other routes and to other recipients with exponential backoff, and
//! withdraws the topics that were not published. So no layer above has retry logic, and a loss, a restart and a healed
//! partition are the same event. Data and replies are sent once, so a timeout costs only a short message.

mod call;
mod failover;
mod outbound_request;
mod policy;
mod retry;
mod sending;
#[cfg(test)]
mod tests;
mod votes;

use alloc::collections::BTreeMap;

pub(crate) use self::call::Call;
pub(crate) use self::outbound_request::{OutboundRequest, ProbeTarget, Topic};
pub(crate) use self::policy::RetryPolicy;
use self::retry::RoundTrips;
use self::sending::Sender;
use self::votes::EarlyVotes;
use crate::NodeId;
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::transport::Transport;
use crate::wire::{Confirmation, Signatures, Signed, Vote};

/// This device's calls.
#[derive(Default)]
pub(crate) struct Rpc {
    calls: BTreeMap<Topic, Call>,
    early_votes: EarlyVotes,
    round_trips: RoundTrips,
}

fn count_vote(environment: &Environment, call: &mut Call, vote: &Vote) {
    call.update_collector(|collector| collector.add_vote(&environment.mesh, &*environment.verifier, vote));
}

impl Rpc {
    /// Keeps `topic` published in this pass. `build` is called only if `id` differs from that of its current value.
    pub fn publish_topic(
        &mut self,
        topic: Topic,
        id: Digest,
        build: impl FnOnce() -> OutboundRequest,
    ) -> &mut Call {
        let previous =
            self.calls.get(&topic).is_some_and(|call| call.get_id() != id).then(|| self.calls.remove(&topic));
        let call = self.calls.entry(topic).or_insert_with(|| Call::new(id, build(), previous.flatten()));
        call.is_published = true;
        call
    }

    /// Keeps the current value of `topic` published in this pass.
    pub fn keep_topic(&mut self, topic: Topic) {
        self.calls.entry(topic).and_modify(|call| call.is_published = true);
    }

    pub fn get_call(&mut self, topic: Topic) -> Option<&mut Call> {
        self.calls.get_mut(&topic)
    }

    pub fn find_call(&self, topic: Topic) -> Option<&Call> {
        self.calls.get(&topic)
    }

    /// Counts `vote`, which has come from `source`, or keeps it until its statement is published.
    pub fn handle_vote(&mut self, environment: &Environment, vote: &Vote, source: NodeId) {
        let mut calls =
            self.calls.values_mut().filter(|call| vote.is_for_statement(call.get_id())).peekable();
        if calls.peek().is_none() && source != environment.node {
            self.early_votes.insert_vote(source, vote);
        }
        calls.for_each(|call| count_vote(environment, call, vote));
    }

    /// Returns the certificate of `topic`. A call that has not been sent yet first counts the early votes.
    pub fn poll_signatures(&mut self, environment: &Environment, topic: Topic) -> Option<&Signatures> {
        let call = self.calls.get_mut(&topic)?;
        if call.timer.get_send_time().is_none() {
            self.early_votes.list_votes(call.get_id()).for_each(|vote| count_vote(environment, call, vote));
        }
        call.get_certificate()
    }

    pub fn handle_confirmation(&mut self, environment: &Environment, signed: &Signed<Confirmation>) {
        let (Confirmation { node, id, status }, now) = (signed.content.clone(), environment.now);
        let calls = self.calls.values_mut().filter(|call| call.get_id() == id && call.is_awaiting(node));
        for call in calls.filter(|_| environment.verify_value(signed)) {
            // After a repetition, it is unknown which copy has been answered.
            if let Some((route, send_time)) = call.route.as_ref().zip(call.timer.get_send_time())
                && call.is_awaiting_first_reply()
                && node != environment.node
            {
                self.round_trips.record_sample(now - send_time, route.list_relays(node).count() as u32 + 1);
            }
            call.handle_confirmation(now, node, status);
        }
    }

    /// Ends a pass: withdraws the topics that were not published in it, and hands what is due to `transport`.
    pub fn finish_pass(&mut self, environment: &mut Environment, transport: &mut Transport) {
        let mut sender = Sender { environment, transport, round_trips: &self.round_trips };
        self.calls.retain(|_, call| {
            let is_published = core::mem::take(&mut call.is_published);
            if is_published && !call.is_finished() {
                sender.advance_call(call);
            }
            is_published
        });
    }
}
