//! A collecting member's part in the fetches of its shard: answers those that its own outcome satisfies, and sends the storing
//! site one list of the others.
//!
//! Invariant: however many devices fetch, at most one item for each shard leaves this member in an interval. The devices repeat
//! their fetches, so this member repeats nothing.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::outcomes::{View, verify_outcome};
use crate::pipeline::region::get_fetch_interval;
use crate::pipeline::shard_relay::{ShardRelay, is_collector};
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::{Runtime, Verdict};
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{Certificate, Dependency, Item, NodeSet, Outcome, OutcomePiece, OutcomeQuery, ShardFetch};
use crate::{Instant, NodeId, ZoneId};

#[derive(Default)]
struct Queue {
    queries: BTreeMap<NodeId, OutcomeQuery>,
    /// The earliest time at which `queries` are answered or forwarded.
    flush_time: Instant,
    /// Until then, the reply to the latest list may be on its way. It usually serves the whole shard.
    reply_deadline: Instant,
    serial: u8,
}

#[derive(Default)]
pub(crate) struct ShardFetches {
    queues: BTreeMap<ZoneId, Queue>,
    relay: ShardRelay,
    /// A device of each part whose tags this device could not restore, until the signatures have passed.
    dropped: BTreeSet<NodeId>,
}

/// Sends `fetch` to one storing member. A device turns to the next collecting member after several timeouts, so that member
/// starts with the next storing one.
fn publish_fetch(runtime: &mut Runtime, fetch: ShardFetch) {
    let (mesh, configuration) = (&runtime.environment.mesh, runtime.get_configuration());
    let rank = runtime.find_rank(&configuration.get_collecting_site(mesh, fetch.shard).members);
    let members = configuration.get_sites(mesh, mesh.get_shard_region(fetch.shard)).list_members();
    let mut members = runtime.transport.list_reachable(&runtime.environment, &members);
    let offset = (rank.unwrap_or(0) as usize).min(members.len());
    members.rotate_left(offset);
    runtime.rpc.publish_topic(Topic::ShardFetch(fetch.shard), fetch.compute_id(), || OutboundRequest {
        policy: RetryPolicy::ONCE,
        ..OutboundRequest::new(Audience::Any, members, Item::ShardFetch(fetch))
    });
}

/// Verifies a storing member's reply, and passes it on to those of `fetchers` whose records this device collects.
pub(crate) fn relay_reply(
    runtime: &mut Runtime,
    certificate: &Arc<Certificate<Outcome>>,
    fetchers: &NodeSet,
) -> Verdict {
    let (mesh, outcome) = (runtime.environment.mesh.clone(), &certificate.content);
    let nodes = if mesh.has_zone(outcome.part.zone) { mesh.get_zone_nodes(outcome.part.zone) } else { &[] };
    let Some(shard) =
        nodes.first().map(|node| mesh.get_node_shard(*node)).filter(|shard| is_collector(runtime, *shard))
    else {
        return Verdict::Done;
    };
    match verify_outcome(runtime, certificate, mesh.get_shard_region(shard)) {
        (Some(_), _) => {
            let fetchers = Vec::from_iter(nodes.iter().copied().filter(|node| fetchers.contains(*node)));
            runtime.send_item(Audience::Each, &fetchers, &Item::Outcome(certificate.clone()));
            Verdict::Done
        }
        (None, held_round) if held_round < outcome.header.configuration_round => Verdict::Lacking(Vec::from(
            [Dependency::Decision(held_round, outcome.header.configuration_round)],
        )),
        (None, _) => Verdict::Garbled,
    }
}

impl ShardFetches {
    /// Queues the `query` of `node`. Returns `None` if this device is no member of the collecting site of that device.
    pub fn insert_query(&mut self, runtime: &Runtime, node: NodeId, query: OutcomeQuery) -> Option<()> {
        let shard = runtime.environment.mesh.get_node_shard(node);
        (runtime.get_configuration().collecting_sites.contains_key(&shard) && is_collector(runtime, shard))
            .then(|| _ = self.queues.entry(shard).or_default().queries.insert(node, query))
    }

    /// Passes `piece` on to `zone`. If that fails, it fetches the whole part as soon as the site has certified it. `latest` is
    /// this device's latest outcome.
    pub fn handle_piece(
        &mut self,
        runtime: &mut Runtime,
        (zone, piece): (ZoneId, &OutcomePiece),
        latest: Option<&View>,
    ) {
        if self.relay.relay_piece(runtime, zone, piece).is_none() && runtime.environment.mesh.has_zone(zone) {
            self.dropped.extend(runtime.environment.mesh.get_zone_nodes(zone).first());
        }
        if piece.signatures.is_some() {
            let held = [latest.map(View::get_stage_progress), None];
            for node in core::mem::take(&mut self.dropped) {
                self.insert_query(
                    runtime,
                    node,
                    OutcomeQuery { held, needs_entry: false, is_repetition: true },
                );
            }
        }
    }

    /// Answers or forwards the queries that are due. `latest` is this device's latest outcome.
    pub fn advance_fetches(&mut self, runtime: &mut Runtime, latest: Option<&View>) {
        let (mesh, now) = (runtime.environment.mesh.clone(), runtime.environment.now);
        // The call outlives its transmission, so that a refusal turns it to the next member.
        let lifetime = runtime.environment.timing.get_round_timeout();
        self.queues.retain(|_, queue| !queue.queries.is_empty() || now < queue.flush_time + lifetime);
        for (shard, queue) in &mut self.queues {
            runtime.rpc.keep_topic(Topic::ShardFetch(*shard));
            if queue.queries.is_empty()
                || !runtime.environment.poll_deadline(Timer::FetchRelease, queue.flush_time)
            {
                continue;
            }
            let interval = get_fetch_interval(&runtime.environment);
            queue.flush_time = now + interval;
            let mut groups = BTreeMap::<OutcomeQuery, Vec<NodeId>>::new();
            for (node, query) in core::mem::take(&mut queue.queries) {
                let is_useful = |view: &&View| {
                    !query.needs_entry
                        && node != runtime.environment.node
                        && query.held[0] < Some(view.get_stage_progress())
                        && mesh.is_in_zone(node, view.get_certificate().content.part.zone)
                };
                match latest.filter(is_useful) {
                    Some(view) => runtime.send_reply(node, &Item::Outcome(view.get_certificate().clone())),
                    None if now < queue.reply_deadline && !query.needs_entry && !query.is_repetition => {
                        queue.queries.insert(node, query);
                        runtime.environment.poll_deadline(Timer::FetchRelease, queue.flush_time);
                    }
                    None => groups.entry(query).or_default().push(node),
                }
            }
            if !groups.is_empty() {
                queue.reply_deadline = now + interval * 2;
                queue.serial = queue.serial.wrapping_add(1);
                let queries = groups.into_iter().map(|(query, nodes)| (query, nodes.into_iter().collect()));
                publish_fetch(
                    runtime,
                    ShardFetch { shard: *shard, serial: queue.serial, queries: queries.collect() },
                );
            }
        }
    }
}
