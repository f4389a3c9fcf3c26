//! Leads a region's committee through the phases of one basis, and releases the outcome to the devices.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::commits::CommitCollector;
use super::state::{build_outcome, evaluate_cells, reduce_region};
use crate::crypto::Digest;
use crate::pipeline::computation::Computation;
use crate::runtime::{RequestHeader, Runtime};
use crate::transport::{Audience, Topic};
use crate::wire::{Aggregate, Certified, Item, Outcome, OutcomePart, RequestBody, Threshold};
use crate::{NodeId, ZoneId};

struct Reduction {
    collector: CommitCollector,
    aggregate: Option<Aggregate>,
    certified: Option<Certified<Aggregate>>,
}

pub(super) struct Driver {
    region: ZoneId,
    /// The proposer that has asked, and the id of its publication unless that has been confirmed.
    requester: Option<(NodeId, Option<Digest>)>,
    /// The items of the computation that the other members have been sent.
    forwarded: Vec<Item>,
    reductions: BTreeMap<Digest, Reduction>,
    /// The outcome that is being certified, and the latest certified one, each with its parts.
    draft: Option<(Outcome, Vec<Arc<OutcomePart>>)>,
    released: Option<(Certified<Outcome>, Vec<Arc<OutcomePart>>)>,
    /// The devices that have asked for the outcome. It goes to all devices if a proposer has asked.
    fetchers: Vec<NodeId>,
    /// When the latest release has arrived, and when the next multicast to `fetchers` may leave.
    release_end: crate::Instant,
    next_multicast: crate::Instant,
}

impl Driver {
    pub fn new(region: ZoneId) -> Self {
        Self {
            region,
            requester: None,
            forwarded: Vec::new(),
            reductions: BTreeMap::new(),
            draft: None,
            released: None,
            fetchers: Vec::new(),
            release_end: crate::Instant(0),
            next_multicast: crate::Instant(0),
        }
    }

    pub fn handle_advance(
        &mut self,
        runtime: &mut Runtime,
        computation: &Computation,
        header: &RequestHeader,
        conclusion_count: u32,
    ) {
        let is_new_requester = self
            .requester
            .replace((header.author, Some(header.statement)))
            .is_none_or(|(requester, _)| requester != header.author);
        if header.is_repetition || is_new_requester {
            let aggregates = self.reductions.values().filter_map(|reduction| {
                Some(Item::Aggregate(reduction.certified.as_ref()?.to_certificate()))
            });
            let mut items: Vec<Item> = aggregates.collect();
            if conclusion_count < computation.count_conclusions() {
                items.extend(computation.list_items(&runtime.environment.mesh, Some(self.region)));
            }
            items.iter().for_each(|item| runtime.send_reply(header.author, item));
        }
        if header.is_repetition && computation.regions.contains_key(&self.region) {
            runtime.send_confirmation(header.author, header.statement, false);
        }
    }

    /// Sends `node` its part of the outcome with the next multicast. `has_restarted` says that it may have lost its records.
    pub fn serve_device(
        &mut self,
        runtime: &mut Runtime,
        computation: &Computation,
        node: NodeId,
        has_restarted: bool,
    ) {
        let Some(entry) = computation.regions.get(&self.region).map(|state| state.table.get_entry(node))
        else {
            return;
        };
        if has_restarted || entry.get_input() != runtime.get_member_state().table.get_entry(node).get_input()
        {
            runtime.send_reply(node, &Item::OwnRecords(entry.list_records().collect()));
        }
        // The request may have crossed the release.
        let has_crossed =
            !has_restarted && self.requester.is_some() && runtime.environment.now < self.release_end;
        self.fetchers.extend((!has_crossed && !self.fetchers.contains(&node)).then_some(node));
    }

    fn send_outcome(&self, runtime: &mut Runtime, is_recipient: impl Fn(NodeId) -> bool) {
        let (mesh, Some((outcome, parts))) = (runtime.environment.mesh.clone(), &self.released) else {
            return;
        };
        for part in parts {
            let nodes = part.iter().flat_map(|cell| &mesh.get_zone(cell.cell).members).copied();
            let recipients: Vec<NodeId> = nodes.filter(|node| is_recipient(*node)).collect();
            runtime.send_item(
                Audience::Each,
                &recipients,
                &Item::Outcome(outcome.to_certificate(), part.clone()),
            );
        }
    }

    fn advance_reductions(
        &mut self,
        runtime: &mut Runtime,
        computation: &mut Computation,
        threshold: &Threshold,
        requester: NodeId,
    ) {
        let (region, round) = (self.region, computation.basis.header.round);
        self.reductions.retain(|id, _| computation.find_phase(*id).is_some());
        for (stage_index, phase) in computation
            .evaluator
            .list_phases()
            .map(|(index, phase)| (index, phase.clone()))
            .collect::<Vec<_>>()
        {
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
            *certified = runtime.poll_certificate(
                Topic::Reduce(round, region, stage_index, computation.digest),
                threshold.clone(),
                aggregate,
                || {
                    (
                        RequestBody::Reduce { phase: phase.id, region, commits: collector.prefixes.clone() },
                        self.forwarded.iter().chain(&collector.requests).cloned().collect(),
                    )
                },
            );
            certified.iter().for_each(|aggregate| {
                runtime.send_reply(requester, &Item::Aggregate(aggregate.to_certificate()))
            });
        }
    }

    /// Releases the outcome when the round is complete, when devices have to iterate, or when a stage is slow.
    fn advance_outcome(
        &mut self,
        runtime: &mut Runtime,
        computation: &mut Computation,
        threshold: Threshold,
    ) -> Option<()> {
        let (count, environment) = (computation.count_conclusions(), &mut runtime.environment);
        if self.released.as_ref().is_some_and(|(outcome, _)| outcome.conclusion_count == count) {
            return Some(());
        }
        let mut plans =
            computation.evaluator.list_phases().filter_map(|(_, phase)| phase.query.iteration.as_ref());
        let is_due = plans.any(|plan| plan.placement.is_per_device())
            || computation.evaluator.is_complete()
            || environment.poll_deadline(computation.last_progress + environment.timing.get_phase_timeout());
        drop(plans);
        self.draft.take_if(|(outcome, _)| outcome.conclusion_count != count);
        if is_due && self.draft.is_none() {
            self.draft = build_outcome(environment, computation, self.region);
        }
        let (topic, body) = (
            Topic::Release(computation.basis.header.round, self.region, computation.digest),
            RequestBody::Release { basis: computation.digest, region: self.region },
        );
        let outcome = runtime
            .poll_certificate(topic, threshold, &self.draft.as_ref()?.0, || (body, self.forwarded.clone()))?;
        self.released = Some((outcome, self.draft.take()?.1));
        self.send_outcome(runtime, |node| self.requester.is_some() || self.fetchers.contains(&node));
        self.fetchers.clear();
        self.release_end = runtime.environment.now + runtime.environment.timing.get_phase_timeout() / 2;
        Some(())
    }

    pub fn has_released(&self) -> bool {
        self.released.is_some()
    }

    pub fn advance_round(&mut self, runtime: &mut Runtime, computation: &mut Computation) -> Option<()> {
        let mesh = runtime.environment.mesh.clone();
        let threshold = Threshold::for_region_value(&mesh, computation.get_committee(&mesh, self.region)?);
        let items = computation.list_items(&mesh, Some(self.region));
        let others: Vec<NodeId> =
            threshold.members.iter().copied().filter(|member| *member != runtime.environment.node).collect();
        for item in items.iter().filter(|item| self.requester.is_some() && !self.forwarded.contains(item)) {
            runtime.send_item(Audience::Committee, &others, item);
        }
        self.forwarded = items;
        if self.released.is_some()
            && !self.fetchers.is_empty()
            && runtime.environment.poll_deadline(self.next_multicast)
        {
            self.send_outcome(runtime, |node| self.fetchers.contains(&node));
            self.fetchers.clear();
            self.next_multicast = runtime.environment.now + runtime.environment.timing.get_batch_interval();
        }
        evaluate_cells(&runtime.environment, computation, self.region)?;
        if let Some((requester, _)) = self.requester {
            self.advance_reductions(runtime, computation, &threshold, requester);
        }
        self.advance_outcome(runtime, computation, threshold)?;
        let (requester, id) = self.requester.as_mut().filter(|_| computation.evaluator.is_complete())?;
        runtime.send_confirmation(*requester, id.take()?, true);
        Some(())
    }
}
