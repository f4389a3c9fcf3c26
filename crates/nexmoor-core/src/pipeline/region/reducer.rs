//! Leads a site through the phases of one input snapshot, and returns the certified aggregates to the root.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::commits::CommitCollector;
use super::state::reduce_region;
use crate::crypto::Digest;
use crate::pipeline::computation::Computation;
use crate::pipeline::hosting::is_at_computing_site;
use crate::rpc::Topic;
use crate::runtime::{RequestHeader, Runtime};
use crate::transport::Audience;
use crate::wire::{Aggregate, Item, Phase, Progress, RequestBody, Threshold};
use crate::{NodeId, ZoneId};

enum State {
    /// The commits of an iteration, the table or a detail are awaited.
    Collecting,
    Certifying(Aggregate),
    /// The root has been sent this item, and gets it again whenever it repeats its request.
    Delivered(Item),
}

/// The work on one phase.
struct Reduction {
    state: State,
    collector: CommitCollector,
}

impl Reduction {
    /// Returns the certified aggregate in the pass that obtains it. With `is_eager`, the first signers vote unasked.
    fn poll_aggregate(
        &mut self,
        runtime: &mut Runtime,
        computation: &mut Computation,
        (region, running): (ZoneId, (usize, &Phase)),
        (threshold, is_eager): (&Threshold, bool),
    ) -> Option<Item> {
        if let State::Collecting = self.state {
            self.collector.advance_collection(runtime, computation, running, &threshold.members)?;
            let aggregate =
                reduce_region(&runtime.environment, computation, region, running, &self.collector.prefixes);
            self.state = State::Certifying(aggregate?);
        }
        let (State::Certifying(aggregate), phase) = (&self.state, running.1) else { return None };
        let build_body =
            || RequestBody::Reduce { phase: phase.id, region, commits: self.collector.prefixes.clone() };
        let (topic, threshold) = (Topic::Reduce(phase.id, region), threshold.clone());
        let certified = match is_eager && phase.query.iteration.is_none() {
            true => runtime.poll_eager_certificate(topic, threshold, aggregate, build_body),
            false => runtime.poll_certificate(topic, threshold, aggregate, build_body),
        };
        let item = Item::Aggregate(certified?.to_certificate());
        self.state = State::Delivered(item.clone());
        Some(item)
    }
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
        let is_lost =
            core::mem::replace(&mut self.requester, header.author) != header.author || header.is_repetition;
        for reduction in self.reductions.values().filter(|_| is_lost) {
            if let State::Delivered(item) = &reduction.state {
                runtime.send_reply(header.author, item);
            }
        }
    }

    /// Returns the request that forwarded the batch of commits with `prefix`.
    pub fn find_commits(&self, prefix: [u8; 8]) -> Option<Item> {
        let collectors = self.reductions.values().map(|reduction| &reduction.collector);
        let mut batches = collectors.flat_map(|collector| collector.prefixes.iter().zip(&collector.requests));
        Some(batches.find(|(other, _)| **other == prefix)?.1.clone())
    }

    /// Returns the aggregate of an iteration in the pass that certifies it.
    pub fn advance_phases(
        &mut self,
        runtime: &mut Runtime,
        computation: &mut Computation,
        threshold: &Threshold,
        is_eager: bool,
    ) -> Option<Aggregate> {
        let (region, mut checked) = (self.region, None);
        let concluded = self.reductions.extract_if(.., |id, _| computation.find_phase(*id).is_none());
        // The signers answer a request for a concluded phase with its result, which a restarted proposer lacks too.
        if concluded.filter(|(_, reduction)| matches!(reduction.state, State::Certifying(_))).count() > 0 {
            let items = computation.list_items(&runtime.environment.mesh, Some(region), true);
            let phase_results = items.iter().filter(|item| matches!(item, Item::PhaseResult(..)));
            for item in phase_results.skip(self.requested_count as usize) {
                runtime.send_reply(self.requester, item);
            }
        }
        for (index, phase) in
            Vec::from_iter(computation.evaluator.list_phases().map(|(index, phase)| (index, phase.clone())))
        {
            // Only the site that has led an iteration can release its result, so none leads one unasked.
            let is_unasked =
                phase.query.iteration.is_some() && self.requested_count < computation.count_phase_results();
            if is_unasked && !self.reductions.contains_key(&phase.id) {
                continue;
            }
            let reduction = self.reductions.entry(phase.id).or_insert_with(|| Reduction {
                state: State::Collecting,
                collector: CommitCollector::new(&runtime.environment, computation, region, &phase),
            });
            let aggregate = reduction.poll_aggregate(
                runtime,
                computation,
                (region, (index, &phase)),
                (threshold, is_eager),
            );
            aggregate.iter().for_each(|item| runtime.send_reply(self.requester, item));
            let mesh = runtime.environment.mesh.clone();
            let first_site = &computation.configuration.get_sites(&mesh, region).0[0];
            if aggregate.is_some()
                && phase
                    .query
                    .iteration
                    .as_ref()
                    .is_some_and(|plan| is_at_computing_site(&mesh, plan, region))
                && !first_site.contains(runtime.environment.node)
            {
                for request in &reduction.collector.requests {
                    runtime.send_item(Audience::Each, &first_site.members, request);
                }
            }
            if let Some(Item::Aggregate(certificate)) = aggregate.filter(|_| phase.query.iteration.is_some())
            {
                checked = Some(certificate.content.clone());
            }
        }
        checked
    }
}
