//! The check of [`Scope::Coupled`](super::Scope::Coupled): adds up each device's terms, and names the units at fault.
//!
//! Every term is a function of one device's committed value, so the sums belong to one vector whatever the devices
//! told each other. A device's sum stays open until a zone holds the device and all its peers.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec;
use alloc::vec::Vec;

use super::summary::MAX_MISSING_COUNT;
use super::{Processor, Residual};
use crate::stage::{Context, IterationPlan, StageError};
use crate::{NodeId, ZoneId, impl_payload_value};

/// The most units that one check moves for a large sum.
const MAX_SUSPECT_COUNT: usize = 16;
/// Devices that all report convergence may miss the target by this factor without a corrupt one.
const MAX_HONEST_EXCESS: f64 = 30.0;

/// What a zone passes up about the sums.
#[derive(Default)]
pub(super) struct SumSummary {
    /// The partial sums of the devices with terms both inside and outside the zone, ascending by device.
    open_sums: Vec<f64>,
    largest_term: f64,
    /// An upper bound on the magnitude of every closed sum.
    pub largest_sum: f64,
    /// Whether a device committed at its timeout.
    pub is_timed_out: bool,
    /// Whether the iteration has stopped for lack of airtime.
    pub is_stopped: bool,
    /// The devices with the largest closed sums, worst first. None is a peer of a worse one.
    suspects: Vec<(f32, u32)>,
    /// The devices without a valid commit.
    pub missing: Vec<u32>,
    /// The first device whose iteration stopped with an error, and the UTF-8 text of that error.
    pub error: Option<(u32, Vec<u8>)>,
}

impl_payload_value!(SumSummary {
    open_sums,
    largest_term,
    largest_sum,
    is_timed_out,
    is_stopped,
    suspects,
    missing,
    error
});

impl SumSummary {
    /// Moves the units without a commit. Otherwise, unless the iteration just needs more time, moves those whose sums
    /// alone miss the target, which the largest sum misses by the factor `excess`. The devices may not have known how
    /// small the smallest element is, so only `excess_at_largest`, the same factor at the largest one, counts against them.
    pub fn move_failed_units(
        &self,
        plan: &mut IterationPlan,
        excess: f64,
        excess_at_largest: f64,
        last_check: Option<&Residual>,
        list_peers: impl Fn(NodeId) -> Vec<NodeId>,
    ) {
        let last_sum = last_check.and_then(|total| total.maximums.first());
        let is_improving = last_sum.is_none_or(|last_sum| self.largest_sum < 0.5 * last_sum);
        if !self.missing.is_empty()
            || (is_improving && (self.is_timed_out || excess_at_largest < MAX_HONEST_EXCESS))
        {
            return self.missing.iter().for_each(|unit| plan.move_unit(*unit));
        }
        let mut units = BTreeSet::new();
        for (_, unit) in self.suspects.iter().filter(|(sum, _)| f64::from(*sum) >= self.largest_sum / excess)
        {
            units.insert(*unit);
            // A host can mislead its peers and still commit a value that satisfies its own equations.
            if plan.get_move_count(*unit) > 0 {
                units.extend(list_peers(NodeId(*unit)).iter().map(|peer| peer.0));
            }
        }
        units.into_iter().for_each(|unit| plan.move_unit(unit));
    }
}

/// The sums of one zone, while its terms are added.
pub(super) struct ZoneSums<'a, P> {
    processor: &'a P,
    context: &'a Context<'a>,
    sums: BTreeMap<NodeId, Vec<f64>>,
    pub summary: SumSummary,
}

impl<'a, P: Processor> ZoneSums<'a, P> {
    pub fn new(processor: &'a P, context: &'a Context<'a>) -> Self {
        Self { processor, context, sums: BTreeMap::new(), summary: SumSummary::default() }
    }

    fn list_open_nodes(&self, zone: ZoneId) -> BTreeSet<NodeId> {
        let (mesh, mut nodes) = (self.context.mesh, BTreeSet::new());
        for node in mesh.get_zone_nodes(zone) {
            let peers = self.processor.list_peers(self.context, *node).into_iter();
            nodes.extend(peers.filter(|peer| !mesh.is_in_zone(*peer, zone)).flat_map(|peer| [*node, peer]));
        }
        nodes
    }

    pub fn add_term(&mut self, node: NodeId, term: &[f64]) -> Result<(), StageError> {
        if !self.context.mesh.has_node(node)
            || term.len() != self.processor.get_device_dimension(node)
            || !term.iter().all(|element| element.is_finite())
        {
            return Err("a term is not finite, or its length is not the dimension of its device".into());
        }
        for (sum, element) in
            self.sums.entry(node).or_insert_with(|| vec![0.0; term.len()]).iter_mut().zip(term)
        {
            *sum += element;
            self.summary.largest_term = self.summary.largest_term.max(element.abs());
        }
        Ok(())
    }

    pub fn add_child(&mut self, child: ZoneId, other: SumSummary) -> Result<(), StageError> {
        let mut open_sums = other.open_sums.as_slice();
        for node in self.list_open_nodes(child) {
            let term = open_sums.split_off(..self.processor.get_device_dimension(node));
            self.add_term(node, term.ok_or("a zone's payload does not match its open sums")?)?;
        }
        let summary = &mut self.summary;
        summary.largest_term = summary.largest_term.max(other.largest_term);
        summary.largest_sum = summary.largest_sum.max(other.largest_sum);
        summary.is_timed_out |= other.is_timed_out;
        summary.is_stopped |= other.is_stopped;
        summary.suspects.extend(other.suspects);
        summary.missing.extend(other.missing);
        summary.error = summary.error.take().or(other.error);
        Ok(())
    }

    /// Closes the sums whose terms all lie in `zone`.
    pub fn into_summary(mut self, zone: ZoneId) -> SumSummary {
        for node in self.list_open_nodes(zone) {
            let zeros = || vec![0.0; self.processor.get_device_dimension(node)];
            self.summary.open_sums.extend(self.sums.remove(&node).unwrap_or_else(zeros));
        }
        let Self { processor, context, sums, mut summary } = self;
        for (node, sum) in sums {
            let magnitude = sum.iter().fold(0.0, |largest, element| element.abs().max(largest));
            let term_count = (processor.list_peers(context, node).len() + 1) as f64;
            let rounding_error = term_count * term_count * f64::EPSILON * summary.largest_term;
            summary.largest_sum = summary.largest_sum.max(magnitude + rounding_error);
            summary.suspects.push((magnitude as f32, node.0));
        }
        summary.suspects.sort_by(|first, second| second.0.total_cmp(&first.0));
        let mut covered = BTreeSet::new();
        summary.suspects.retain(|(_, unit)| {
            let is_local_maximum = !covered.contains(&NodeId(*unit));
            covered.extend(processor.list_peers(context, NodeId(*unit)));
            is_local_maximum
        });
        summary.suspects.truncate(MAX_SUSPECT_COUNT);
        summary.missing.truncate(MAX_MISSING_COUNT);
        summary
    }
}
