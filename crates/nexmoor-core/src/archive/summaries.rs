//! Collects the receipts of a region at one of its holders, so that they cross the mesh as one signed summary.
//!
//! An observer asks each device that a summary omits for that device's own receipt.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::download::{RECEIPTS_PER_CHUNK, poll_pause};
use super::{Coverage, OfferReceipt, get_chunk_interval};
use crate::crypto::{decode_value, encode_value};
use crate::environment::Environment;
use crate::pipeline::Outcomes;
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{Chunk, Item, NodeSet, PartKey, Signable, Signed};
use crate::{Instant, NodeId, Round};

/// The most cycles whose receipts one device collects at a time.
const MAX_COLLECTION_COUNT: usize = 4;
/// A collection that has not been asked for in this time is dropped, so a later request gets current receipts.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The devices whose receipts list the same stages of one round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OfferGroup {
    /// The round, unless they have offered none.
    pub round: Option<Round>,
    /// The indexes of the stages, ascending.
    pub stage_indexes: Vec<u16>,
    /// Whether their coverage is [`Coverage::Final`].
    pub is_final: bool,
    /// The devices.
    pub nodes: NodeSet,
}

/// The offers that the devices of one region have signed for one cycle, by the word of one of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OfferSummary {
    /// The device that has verified the receipts.
    pub collector: NodeId,
    /// The cycle.
    pub cycle: u64,
    /// The devices that have replied.
    pub groups: Vec<OfferGroup>,
}

impl Signable for OfferSummary {
    const DOMAIN: &'static str = "offer summary";

    fn get_signer(&self) -> NodeId {
        self.collector
    }
}

struct Collection {
    /// The devices that have not been asked yet.
    unasked_nodes: Vec<NodeId>,
    /// The devices that have been asked, and have given no valid receipt yet.
    awaited_nodes: BTreeSet<NodeId>,
    /// When the replies to all requests so far are overdue.
    reply_deadline: Instant,
    groups: BTreeMap<(Option<Round>, Vec<u16>, bool), Vec<NodeId>>,
    summary: Option<Signed<OfferSummary>>,
    last_poll: Instant,
    /// Whether a poll has returned the summary.
    is_reported: bool,
}

#[derive(Default)]
pub(crate) struct Summaries {
    /// By cycle.
    collections: BTreeMap<u64, Collection>,
    next_request_time: Option<Instant>,
}

impl Collection {
    fn new(environment: &Environment) -> Self {
        let region = environment.mesh.get_node_region(environment.node);
        Self {
            unasked_nodes: environment.mesh.get_zone_nodes(region).to_vec(),
            awaited_nodes: BTreeSet::new(),
            reply_deadline: environment.now,
            groups: BTreeMap::new(),
            summary: None,
            last_poll: environment.now,
            is_reported: false,
        }
    }

    /// Signs the summary once every device has replied, is unreachable or is overdue.
    fn poll_end(&mut self, runtime: &mut Runtime, cycle: u64) {
        let Runtime { environment, transport, .. } = runtime;
        if self.summary.is_none()
            && self.unasked_nodes.is_empty()
            && (self.awaited_nodes.iter().all(|node| !transport.is_reachable(environment, *node))
                || environment.poll_deadline(Timer::ReceiptTimeout, self.reply_deadline))
        {
            let build_group = |((round, stage_indexes, is_final), nodes)| OfferGroup {
                round,
                stage_indexes,
                is_final,
                nodes: NodeSet::from_iter(nodes),
            };
            let groups = core::mem::take(&mut self.groups).into_iter().map(build_group).collect();
            self.summary =
                Some(environment.sign_value(OfferSummary { collector: environment.node, cycle, groups }));
            self.awaited_nodes.clear();
        }
    }
}

impl Summaries {
    /// Returns the encoded `Option<Signed<OfferSummary>>` of `cycle`. It is `None` until the collection has ended, which
    /// is started if there is room for it.
    pub fn poll_summary(&mut self, environment: &mut Environment, cycle: u64) -> Vec<u8> {
        if !self.collections.contains_key(&cycle) {
            if self.collections.len() >= MAX_COLLECTION_COUNT {
                self.collections.retain(|_, collection| !collection.is_reported);
            }
            if self.collections.len() < MAX_COLLECTION_COUNT {
                self.collections.insert(cycle, Collection::new(environment));
                environment.request_pass();
            }
        }
        let summary = self.collections.get_mut(&cycle).and_then(|collection| {
            (collection.last_poll, collection.is_reported) = (environment.now, collection.summary.is_some());
            collection.summary.as_ref()
        });
        encode_value(&summary)
    }

    /// Notes the offer in `chunk`, if that is an awaited receipt of `source`.
    pub fn handle_chunk(&mut self, environment: &Environment, source: NodeId, chunk: &Chunk) {
        let PartKey { cycle, region } = chunk.key;
        if region == Some(PartKey::RECEIPT_REGION)
            && let Some(collection) = self.collections.get_mut(&cycle)
            && collection.awaited_nodes.contains(&source)
            && let Some(receipt) = decode_value::<OfferReceipt>(&chunk.bytes)
            && let Some(offer) = receipt.verify_offer(&environment.mesh, &*environment.verifier, source)
            && offer.cycle == cycle
        {
            collection.awaited_nodes.remove(&source);
            // A group cannot state withheld stages, so the observer asks that device.
            if offer.withheld_stage_count > 0 {
                return;
            }
            let is_offered = |index: &u16| offer.stage_indexes.contains(index);
            let stage_indexes = Vec::from_iter((0..environment.stages.len() as u16).filter(is_offered));
            let key = (offer.round, stage_indexes, offer.coverage == Coverage::Final);
            collection.groups.entry(key).or_default().push(source);
        }
    }

    /// Asks the next few devices for their receipts of the newest cycle, if that is due.
    pub fn advance_collections(&mut self, runtime: &mut Runtime, outcomes: &Outcomes) {
        self.collections.retain(|_, collection| {
            !runtime
                .environment
                .poll_deadline(Timer::ReceiptCollectionIdle, collection.last_poll + IDLE_TIMEOUT)
        });
        let unfinished =
            self.collections.iter_mut().rfind(|(_, collection)| !collection.unasked_nodes.is_empty());
        if let Some((&cycle, collection)) = unfinished
            && !poll_pause(runtime, outcomes.find_complete_cycle(runtime).is_some())
            && self
                .next_request_time
                .is_none_or(|time| runtime.environment.poll_deadline(Timer::ReceiptRateLimit, time))
        {
            let first_index = collection.unasked_nodes.len().saturating_sub(RECEIPTS_PER_CHUNK as usize);
            let nodes = collection.unasked_nodes.split_off(first_index);
            let Runtime { environment, transport, .. } = runtime;
            let timeout = transport.estimate_transit_time(environment, &nodes) * 4
                + environment.timing.get_local_timeout();
            collection.reply_deadline = collection.reply_deadline.max(environment.now + timeout);
            collection.awaited_nodes.extend(&nodes);
            self.next_request_time = Some(environment.now + get_chunk_interval(&environment.mesh));
            environment.request_pass();
            let key = PartKey { cycle, region: Some(PartKey::RECEIPT_REGION) };
            runtime.send_item(Audience::Each, &nodes, &Item::FetchChunk(key, 0));
        }
        self.collections.iter_mut().for_each(|(cycle, collection)| collection.poll_end(runtime, *cycle));
    }
}
