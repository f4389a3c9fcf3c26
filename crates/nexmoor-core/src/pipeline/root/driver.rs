//! Leads one basis through its phases: asks the regions for their aggregates, and a root committee for each conclusion.

use alloc::collections::BTreeMap;
use alloc::collections::btree_map::Entry;
use alloc::vec::Vec;

use super::member::compute_conclusion;
use crate::crypto::Digest;
use crate::pipeline::computation::Computation;
use crate::pipeline::reduction::Details;
use crate::runtime::Runtime;
use crate::transport::{Audience, Publication, Topic};
use crate::wire::{Conclusion, Item, Phase, RequestBody};
use crate::{NodeId, ZoneId};

#[derive(Default)]
pub(super) struct Driver {
    /// The items of the computation that the other proposers have been sent, and the aggregates that the signers have.
    forwarded_items: Vec<Item>,
    forwarded_aggregates: Vec<[u8; 4]>,
    /// The conclusion of each running phase that is being certified.
    drafts: BTreeMap<Digest, (Conclusion, Details)>,
}

impl Driver {
    /// Returns whether the phase has been concluded.
    fn advance_phase(
        &mut self,
        runtime: &mut Runtime,
        computation: &mut Computation,
        stage_index: usize,
        phase: &Phase,
    ) -> Option<()> {
        let (mesh, node) = (runtime.environment.mesh.clone(), runtime.environment.node);
        let threshold = computation.get_root_threshold(
            &mesh,
            phase,
            computation.configuration.roots.iter().find(|root| root.contains(node))?,
        );
        let find_first = |region: &ZoneId| {
            computation.aggregates.iter().find(|(_, held)| (held.phase, held.region) == (phase.id, *region))
        };
        let held = mesh.get_regions().iter().filter_map(find_first);
        let (prefixes, items): (Vec<_>, Vec<_>) =
            held.map(|(prefix, aggregate)| (*prefix, Item::Aggregate(aggregate.to_certificate()))).unzip();
        for (prefix, item) in prefixes.iter().zip(&items) {
            if !self.forwarded_aggregates.contains(prefix) {
                self.forwarded_aggregates.push(*prefix);
                runtime.send_to_signers(&threshold, item);
            }
        }
        if let Entry::Vacant(entry) = self.drafts.entry(phase.id) {
            entry.insert(compute_conclusion(&runtime.environment, computation, phase.id, &prefixes)?);
        }
        let topic = Topic::Conclude(computation.basis.header.round, stage_index);
        let conclusion =
            runtime.poll_certificate(topic, threshold, &self.drafts.get(&phase.id)?.0, || {
                (
                    RequestBody::Conclude { phase: phase.id, aggregates: prefixes },
                    [&self.forwarded_items[..], &items].concat(),
                )
            })?;
        computation.insert_details(&conclusion, self.drafts.remove(&phase.id)?.1.values());
        computation.insert_conclusion(&runtime.environment, conclusion);
        Some(())
    }

    pub fn advance_round(&mut self, runtime: &mut Runtime, computation: &mut Computation) {
        let (mesh, node) = (runtime.environment.mesh.clone(), runtime.environment.node);
        for (stage_index, phase) in computation
            .evaluator
            .list_phases()
            .map(|(index, phase)| (index, phase.clone()))
            .collect::<Vec<_>>()
        {
            self.advance_phase(runtime, computation, stage_index, &phase);
        }
        let (basis, conclusion_count, items) =
            (computation.digest, computation.count_conclusions(), computation.list_items(&mesh, None));
        let detail_count: usize = items
            .iter()
            .map(|item| if let Item::Conclusion(_, details) = item { details.len() } else { 0 })
            .sum();
        let id = Digest::compute("advance", &(basis, items.len(), detail_count));
        let response_time = runtime
            .environment
            .timing
            .get_timeout(0)
            .max(computation.get_iteration_time(&runtime.environment) / 2);
        for region in mesh.get_regions().iter().copied() {
            let Some(committee) = computation.get_committee(&mesh, region) else { continue };
            let topic = Topic::Advance(computation.basis.header.round, region);
            let slot = runtime.publish_request(
                topic,
                id,
                || RequestBody::Advance { basis, conclusion_count },
                |request| {
                    let mut publication = Publication {
                        response_time,
                        ..Publication::new(Audience::Any, committee.members.clone(), request)
                    };
                    publication.items.splice(..0, computation.list_items(&mesh, Some(region)));
                    publication
                },
            );
            let is_answered = |(_, phase): (usize, &Phase)| {
                computation.aggregates.iter().any(|(_, held)| (held.phase, held.region) == (phase.id, region))
            };
            let is_releasing = computation.evaluator.is_complete() && computation.decision.is_some();
            if !is_releasing && computation.evaluator.list_phases().all(is_answered) {
                slot.cancel_repetitions();
            }
        }
        let (mut own_root, mut others): (Vec<NodeId>, Vec<NodeId>) =
            computation.configuration.list_proposers().into_iter().partition(|proposer| {
                computation
                    .configuration
                    .roots
                    .iter()
                    .any(|root| root.contains(node) && root.contains(*proposer))
            });
        own_root.retain(|member| *member != node);
        if computation.evaluator.is_complete() {
            others.append(&mut own_root);
        }
        for item in items.iter().filter(|item| !self.forwarded_items.contains(item)) {
            runtime.send_item(Audience::Committee, &own_root, item);
            runtime.transport.send_spare_copy(&runtime.environment, &others, item);
        }
        self.forwarded_items = items;
    }
}
