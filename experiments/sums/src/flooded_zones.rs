//! The zones and certificates of release 0.1.0, with floods in place of routes.
//!
//! A record is flooded inside its cell, a vote among its signers, an aggregate inside the parent zone and the root
//! everywhere. The model is favored in one way: each flood's scope includes honest paths to the signers, where a real
//! device would have to widen the scope after a timeout.

use std::collections::{BTreeMap, BTreeSet};

use nexmoor_core::link::Priority;
use nexmoor_core::{NodeId, ZoneId};

use crate::network::{Context, Item, Method, Transmission};
use crate::problem::{Problem, compute_mean};

// About the sizes that `nexmoor simulate --messages` reports, without routing headers.
const RECORD_BYTES: usize = 130;
const VOTE_BYTES: usize = 110;
const AGGREGATE_BYTES: usize = 290;
const CERTIFICATE_SIGNATURE_COUNT: usize = 3;

/// What an item's key denotes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Record(NodeId),
    Vote(ZoneId, NodeId),
    Aggregate(ZoneId),
}

struct ZonePlan {
    /// The site's honest devices. Votes of the others would match no other vote.
    witnesses: Vec<NodeId>,
    input_count: usize,
    input_scope: BTreeSet<NodeId>,
    vote_scope: BTreeSet<NodeId>,
}

/// One witness's progress on one zone.
#[derive(Default)]
struct Reduction {
    total: Item,
    input_count: usize,
    vote_count: usize,
}

pub struct FloodedZones<'a> {
    problem: &'a Problem,
    inputs: Vec<Option<f64>>,
    zones: Vec<ZonePlan>,
    /// Ascending. An item's key is an index into it.
    subjects: Vec<Subject>,
    seen_keys: Vec<BTreeSet<u32>>,
    reductions: BTreeMap<(NodeId, ZoneId), Reduction>,
    answers: Vec<Option<f64>>,
}

fn plan_zone(problem: &Problem, zone: ZoneId) -> ZonePlan {
    let mesh = problem.get_mesh();
    let list_witnesses = |zone| -> Vec<_> {
        mesh.get_zone(zone).site.iter().copied().filter(|node| problem.is_honest(*node)).collect()
    };
    let (witnesses, entry) = (list_witnesses(zone), mesh.get_zone(zone));
    let next_hops =
        witnesses.first().map(|root| problem.find_next_hops(*root, |node| problem.is_honest(node)));
    let trace_path = |node: &NodeId| {
        std::iter::successors(Some(*node), |node| next_hops.as_ref()?[node.to_index()]).collect::<Vec<_>>()
    };
    let child_witnesses: Vec<_> = entry.children.iter().flat_map(|child| list_witnesses(*child)).collect();
    let sources = entry.members.iter().chain(&child_witnesses).chain(&witnesses);
    ZonePlan {
        input_count: entry.members.len() + entry.children.len(),
        input_scope: sources.flat_map(trace_path).chain(mesh.get_zone_nodes(zone).iter().copied()).collect(),
        vote_scope: witnesses.iter().flat_map(trace_path).collect(),
        witnesses,
    }
}

impl<'a> FloodedZones<'a> {
    pub fn new(problem: &'a Problem) -> Self {
        let (mesh, inputs) = (problem.get_mesh(), problem.get_verified_inputs());
        let zone_ids = (0..mesh.get_manifest().zones.len() as u32).map(ZoneId);
        let zones: Vec<_> = zone_ids.clone().map(|zone| plan_zone(problem, zone)).collect();
        let mut subjects: Vec<_> = mesh.get_nodes().map(Subject::Record).collect();
        for (zone, plan) in zone_ids.zip(&zones) {
            subjects.extend(plan.witnesses.iter().map(|witness| Subject::Vote(zone, *witness)));
            subjects.push(Subject::Aggregate(zone));
        }
        subjects.sort_unstable();
        let (seen_keys, answers) = (vec![BTreeSet::new(); inputs.len()], vec![None; inputs.len()]);
        Self { problem, inputs, zones, subjects, seen_keys, reductions: BTreeMap::new(), answers }
    }

    fn publish_item(&mut self, context: &mut Context, subject: Subject, item: Item) {
        let key = self.subjects.partition_point(|other| *other < subject) as u32;
        self.handle_item(context, context.node, Item { key, ..item }.to_signed());
    }

    fn update_reduction(&mut self, context: &mut Context, zone: ZoneId, item: Item, is_vote: bool) {
        let plan = &self.zones[zone.0 as usize];
        if !plan.witnesses.contains(&context.node) {
            return;
        }
        let reduction = self.reductions.entry((context.node, zone)).or_default();
        if is_vote {
            reduction.vote_count += 1;
            if reduction.vote_count == CERTIFICATE_SIGNATURE_COUNT.min(plan.witnesses.len()) {
                self.publish_item(context, Subject::Aggregate(zone), item);
            }
        } else {
            reduction.total.add_item(&item);
            reduction.input_count += 1;
            if reduction.input_count == plan.input_count {
                let total = reduction.total;
                self.publish_item(context, Subject::Vote(zone, context.node), total);
            }
        }
    }
}

impl Method for FloodedZones<'_> {
    fn handle_timeout(&mut self, context: &mut Context) {
        let record = Item::from_input(0, self.inputs[context.node.to_index()]);
        self.publish_item(context, Subject::Record(context.node), record);
    }

    fn handle_item(&mut self, context: &mut Context, sender: NodeId, item: Item) {
        if !item.is_authentic() || !self.seen_keys[context.node.to_index()].insert(item.key) {
            return;
        }
        let mesh = self.problem.get_mesh();
        let (zone, min_byte_count, is_vote) = match self.subjects[item.key as usize] {
            Subject::Record(node) => (Some(mesh.get_cell(node)), RECORD_BYTES, false),
            Subject::Vote(zone, _) => (Some(zone), VOTE_BYTES, true),
            Subject::Aggregate(zone) => (mesh.get_parent(zone), AGGREGATE_BYTES, false),
        };
        let plan = zone.map(|zone| &self.zones[zone.0 as usize]);
        let scope = plan.map(|plan| if is_vote { &plan.vote_scope } else { &plan.input_scope });
        for neighbor in mesh.get_neighbors(context.node) {
            if neighbor.node != sender && scope.is_none_or(|scope| scope.contains(&neighbor.node)) {
                let transmission = Transmission::new(neighbor.node, Priority::Urgent, item);
                context.transmissions.push(Transmission { min_byte_count, ..transmission });
            }
        }
        match zone {
            Some(zone) => self.update_reduction(context, zone, item, is_vote),
            None => self.answers[context.node.to_index()] = Some(item.get_mean()),
        }
    }

    fn get_estimate(&self, node: NodeId) -> Option<f64> {
        self.answers[node.to_index()]
    }

    fn is_finished(&self, node: NodeId) -> Option<bool> {
        Some(self.get_estimate(node).is_some())
    }

    fn get_exact_mean(&self) -> f64 {
        compute_mean(&self.inputs)
    }
}
