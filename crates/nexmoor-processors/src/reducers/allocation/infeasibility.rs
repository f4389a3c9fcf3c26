//! Names the devices whose minimums make an allocation infeasible.
//!
//! It takes a phase of its own, after a method has found a violated cap, so a feasible round carries no byte for it.

use alloc::boxed::Box;
use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use nexmoor_core::stage::{
    Algorithm, Context, Estimate, Member, Payload, PayloadValue, Query, Reduction, Speculation, StageError,
    Step, Survey,
};
use nexmoor_core::{Reason, ZoneId, impl_payload_value};

use super::Problem;
use super::groups::ROOT_GROUP;
use super::solution::exceeds_cap;
use crate::reducers::Ball;

/// The first byte of this phase's query. A method's query is an `Option`, whose first byte is 0 or 1.
const QUERY_TAG: u8 = 2;
const MAX_NAMED_COUNT: usize = 5;
/// The length of a message that the runtime keeps.
const MAX_MESSAGE_CHARACTERS: usize = 200;

/// Returns the phase that explains why the minimums of `group` exceed its cap.
pub(super) fn build_diagnosis_step(group: usize) -> Step {
    Step::Sweep(Query { data: build_diagnosis_query(group), iteration: None })
}

pub(super) fn build_diagnosis_query(group: usize) -> Payload {
    (QUERY_TAG, group).to_payload()
}

fn get_diagnosed_group(query: &Query) -> Option<usize> {
    let (tag, group) = <(u8, usize)>::from_payload(&query.data).ok()?;
    (tag == QUERY_TAG).then_some(group)
}

/// The minimums of a group's contributors within one zone.
#[derive(Default)]
struct Minimums {
    total: Ball,
    /// The largest minimums with their devices' indexes, descending.
    largest: Vec<(Ball, u32)>,
}

impl_payload_value!(Minimums { total, largest });

/// Rounds to 15 significant digits, which hides the binary rounding of decimal inputs.
fn round_for_display(ball: Ball) -> f64 {
    format!("{:.14e}", ball.get_value()).parse().unwrap_or(ball.get_value())
}

impl Minimums {
    fn merge_all(terms: impl Iterator<Item = Result<Self, StageError>>) -> Result<Reduction, StageError> {
        let mut merged = Self::default();
        for term in terms {
            let Self { total, largest } = term?;
            merged.total = merged.total + total;
            merged.largest.extend(largest);
        }
        merged.largest.sort_by(|left, right| right.0.get_value().total_cmp(&left.0.get_value()));
        merged.largest.truncate(MAX_NAMED_COUNT);
        Ok(Reduction { upward: merged.to_payload(), detail: None })
    }

    /// Returns whether the minimums fit `cap` without the `removed_count` largest.
    fn is_feasible_without(&self, removed_count: usize, cap: f64) -> bool {
        let removed = self.largest.iter().take(removed_count).map(|(minimum, _)| *minimum);
        !exceeds_cap(self.total - removed.sum(), cap)
    }

    /// Names the fewest devices without which the minimums fit `cap`, or else as many as fit the message.
    fn describe_excess(&self, context: &Context<'_>, cap_name: &str, cap: f64) -> String {
        let describe_device = |(minimum, index): &(Ball, u32)| {
            let device = context.mesh.get_manifest().devices.get(*index as usize);
            let name = device.map_or("?", |device| &device.name);
            format!("device {name} (minimum {})", round_for_display(*minimum))
        };
        let build_message = |named_count: usize| {
            let devices: Vec<String> = self.largest.iter().take(named_count).map(describe_device).collect();
            let clause =
                if self.is_feasible_without(named_count, cap) { "they fit without" } else { "the largest:" };
            let (total, devices) = (round_for_display(self.total), devices.join(", "));
            format!("the minimums add up to {total}, above {cap_name} = {cap}; {clause} {devices}")
        };
        let is_enough = |named_count: &usize| {
            self.is_feasible_without(*named_count, cap)
                || build_message(named_count + 1).chars().count() > MAX_MESSAGE_CHARACTERS
        };
        build_message((1..MAX_NAMED_COUNT).find(is_enough).unwrap_or(MAX_NAMED_COUNT))
    }
}

/// Runs `method`, and then the diagnosis if the method asks for it or fails with [`Reason::Infeasible`].
pub(super) struct DiagnosedAllocation {
    pub problem: Arc<Problem>,
    pub method: Arc<dyn Algorithm>,
    pub speculation: Option<Box<dyn Speculation>>,
}

impl Algorithm for DiagnosedAllocation {
    fn get_survey(&self) -> Option<&dyn Survey> {
        self.method.get_survey()
    }

    fn get_speculation(&self) -> Option<&dyn Speculation> {
        self.speculation.as_deref()
    }

    fn get_previous_range(&self, stage_index: usize) -> [f64; 2] {
        self.problem.find_previous_range(stage_index).unwrap_or([f64::MIN, f64::MAX])
    }

    fn begin(&self, context: &Context<'_>, survey: Option<&Payload>) -> Result<Step, StageError> {
        self.method.begin(context, survey)
    }

    fn reduce_cell(
        &self,
        context: &Context<'_>,
        query: &Query,
        cell: ZoneId,
        members: &[Member<'_>],
        commits: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        let Some(group) = get_diagnosed_group(query) else {
            return self.method.reduce_cell(context, query, cell, members, commits);
        };
        let is_counted = |member: &&Member<'_>| {
            member.input.is_some() && self.problem.tree.is_in_group(member.node, group)
        };
        Minimums::merge_all(members.iter().filter(is_counted).map(|member| {
            let total = self.problem.read_limits(context, member)?.minimum;
            Ok(Minimums { total, largest: [(total, member.node.0)].into() })
        }))
    }

    fn reduce_zone(
        &self,
        context: &Context<'_>,
        query: &Query,
        zone: ZoneId,
        children: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        match get_diagnosed_group(query) {
            Some(_) => Minimums::merge_all(children.iter().flatten().copied().map(Minimums::from_payload)),
            None => self.method.reduce_zone(context, query, zone, children),
        }
    }

    fn finish(&self, context: &Context<'_>, query: &Query, total: Payload) -> Result<Step, StageError> {
        let Some(group) = get_diagnosed_group(query) else {
            return match self.method.finish(context, query, total) {
                Err(error) if error.reason == Reason::Infeasible => Ok(build_diagnosis_step(ROOT_GROUP)),
                step => step,
            };
        };
        let cap_name = self.problem.tree.get_cap_name(context.mesh, group);
        let cap = self.problem.get_cap(context, group)?;
        let message = Minimums::from_payload(&total)?.describe_excess(context, cap_name, cap);
        Err(StageError::new(Reason::Infeasible, message))
    }

    fn evaluate(
        &self,
        context: &Context<'_>,
        result: &Payload,
        cell_result: &Payload,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        self.method.evaluate(context, result, cell_result, member)
    }
}
