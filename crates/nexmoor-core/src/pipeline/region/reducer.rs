//! Leads a site through the phases of one input snapshot, and returns the certified aggregates to the root.

use super::commits::CommitCollector;
use super::state::reduce_region;
use crate::pipeline::computation::Computation;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::rpc::Topic;
use crate::runtime::{RequestHeader, Runtime};
use crate::wire::{Aggregate, Certified, Item, Progress, RequestBody, Threshold};
use crate::{NodeId, ZoneId};

struct Reduction {
    collector: CommitCollector,
    aggregate: Option<Aggregate>,
    certified: Option<Certified<Aggregate>>,
}

pub(super) struct Reducer {
    region: ZoneId,
    /// The proposer that has asked.
    requester: NodeId,
    /// The number of phase results in its latest request.
    requested_count: u32,
    /// By phase.
    reductions: BTreeMap<Digest, Reduction>,
}

impl Reducer {
    pub fn new(region: ZoneId, requester: NodeId) -> Self {
        Self { region, requester, requested_count: 0, reductions: BTreeMap::new() }
    }

    /// Sends the aggregates again if the request is a repetition, or comes from another proposer.
    pub fn handle_advance(&mut self, runtime: &mut Runtime, header: &RequestHeader, progress: Progress) {
        self.requested_count = self.requested_count.max(progress.phase_result_count);
        if core::mem::replace(&mut self.requester, header.author) != header.author || header.is_repetition {
            for aggregate in self.reductions.values().filter_map(|reduction| reduction.certified.as_ref()) {
                runtime.send_reply(header.author, &Item::Aggregate(aggregate.to_certificate()));
            }
        }
    }

    /// Returns the request that forwarded the batch of commits with `prefix`.
    pub fn find_commits(&self, prefix: [u8; 8]) -> Option<Item> {
        let collectors = self.reductions.values().map(|reduction| &reduction.collector);
        let mut batches = collectors.flat_map(|collector| collector.prefixes.iter().zip(&collector.requests));
        Some(batches.find(|(other, _)| **other == prefix)?.1.clone())
    }

    pub fn advance_phases(
        &mut self,
        runtime: &mut Runtime,
        computation: &mut Computation,
        threshold: &Threshold,
        is_eager: bool,
    ) {
        let region = self.region;
        self.reductions.retain(|id, _| computation.find_phase(*id).is_some());
        for (stage_index, phase) in
            Vec::from_iter(computation.evaluator.list_phases().map(|(index, phase)| (index, phase.clone())))
        {
            // Only the site that has led an iteration can release its result, so none leads one unasked.
            if phase.query.iteration.is_some()
                && self.requested_count < computation.count_phase_results()
                && !self.reductions.contains_key(&phase.id)
            {
                continue;
            }
            let start_reduction = || Reduction {
                collector: CommitCollector::new(&runtime.environment, computation, region, &phase),
                aggregate: None,
                certified: None,
            };
            let Reduction { collector, aggregate, certified } =
                self.reductions.entry(phase.id).or_insert_with(start_reduction);
            let running = (stage_index, &phase);
            if aggregate.is_none()
                && collector.advance_collection(runtime, computation, running, &threshold.members).is_some()
            {
                *aggregate =
                    reduce_region(&runtime.environment, computation, region, running, &collector.prefixes);
            }
            let (Some(aggregate), None) = (aggregate, &certified) else { continue };
            let build_body =
                || RequestBody::Reduce { phase: phase.id, region, commits: collector.prefixes.clone() };
            let topic = Topic::Reduce(phase.id, region);
            *certified = match is_eager && phase.query.iteration.is_none() {
                true => runtime.poll_eager_certificate(topic, threshold.clone(), aggregate, build_body),
                false => runtime.poll_certificate(topic, threshold.clone(), aggregate, build_body),
            };
            certified.iter().for_each(|aggregate| {
                runtime.send_reply(self.requester, &Item::Aggregate(aggregate.to_certificate()))
            });
        }
    }
}
