//! A solve that has a result only if every row is within its valid range.
//!
//! The Jacobi methods check the ranges together with their residual. A direct phase yields its values only once it has
//! ended, so a further phase follows: its query is that result, and each cell's detail is what its devices get.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use nexmoor_core::ZoneId;
use nexmoor_core::stage::{
    Algorithm, Context, Estimate, Member, Payload, Query, Reduction, StageError, Step,
};

use super::Method;
use super::real::Real;
use super::solver::{LinearSolve, decode_result};
use super::valid_range::{ValidRanges, append_violation, remove_violation};

struct CheckedSolve<T> {
    solver: Arc<LinearSolve<T>>,
    ranges: ValidRanges,
}

/// Returns `solver` with a check of `ranges`, if there are any.
pub(super) fn add_range_check<T: Real>(
    solver: Arc<LinearSolve<T>>,
    ranges: Option<ValidRanges>,
) -> Arc<dyn Algorithm> {
    match ranges {
        Some(ranges) => Arc::new(CheckedSolve { solver, ranges }),
        None => solver,
    }
}

/// A direct phase's own query has no reals.
fn is_check_phase(query: &Query) -> bool {
    query.iteration.is_none() && !query.data.reals.is_empty()
}

fn is_direct_phase(query: &Query) -> bool {
    query.iteration.is_none() && !is_check_phase(query)
}

impl<T: Real> Algorithm for CheckedSolve<T> {
    fn get_wrapped(&self) -> Option<&dyn Algorithm> {
        Some(&*self.solver)
    }

    fn begin(&self, context: &Context<'_>, survey: Option<&Payload>) -> Result<Step, StageError> {
        self.solver.begin(context, survey)
    }

    fn reads_previous_details(&self, query: &Query) -> bool {
        is_check_phase(query)
    }

    fn reduce_cell(
        &self,
        context: &Context<'_>,
        query: &Query,
        cell: ZoneId,
        members: &[Member<'_>],
        commits: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        let (mut reduction, values) = if is_check_phase(query) {
            let details = Vec::from_iter(commits.iter().flatten().copied());
            let values = self.solver.solve_cell(context.mesh, Method::Direct, cell, &details)?;
            let detail = self.solver.encode_cell(context, decode_result(&query.data)?.1, cell, &values);
            (Reduction { upward: Payload::default(), detail: Some(detail) }, values)
        } else {
            let reduction = self.solver.reduce_cell(context, query, cell, members, commits)?;
            let method = match &query.iteration {
                None => return Ok(reduction),
                Some(plan) if plan.placement.is_per_device() => Method::Jacobi,
                Some(_) => Method::BlockJacobi,
            };
            // A unit without a valid commit has no values, and fails the residual's check.
            let values =
                self.solver.solve_cell(context.mesh, method, cell, &Vec::from_iter(&reduction.detail));
            (reduction, values.unwrap_or_default())
        };
        let system = &self.solver.system;
        let excesses = BTreeMap::from_iter(members.iter().flat_map(|member| system.list_excesses(member)));
        let values = system.get_zone_rows(context.mesh, cell).zip(values);
        let violation = self
            .ranges
            .find_violation(values.map(|(row, value)| (row, value + excesses.get(&row).unwrap_or(&0.0))));
        append_violation(&mut reduction.upward, violation);
        Ok(reduction)
    }

    fn reduce_zone(
        &self,
        context: &Context<'_>,
        query: &Query,
        zone: ZoneId,
        children: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        if is_direct_phase(query) {
            return self.solver.reduce_zone(context, query, zone, children);
        }
        let mut children = Vec::from_iter(children.iter().map(|child| child.cloned()));
        let violations: Vec<_> =
            children.iter_mut().flatten().map(remove_violation).collect::<Result<_, _>>()?;
        let mut reduction = match is_check_phase(query) {
            true => Reduction { upward: Payload::default(), detail: Some(Payload::default()) },
            false => self.solver.reduce_zone(
                context,
                query,
                zone,
                &Vec::from_iter(children.iter().map(Option::as_ref)),
            )?,
        };
        append_violation(&mut reduction.upward, self.ranges.select_worst(violations.into_iter().flatten()));
        Ok(reduction)
    }

    fn finish(&self, context: &Context<'_>, query: &Query, mut total: Payload) -> Result<Step, StageError> {
        if is_direct_phase(query) {
            return Ok(match self.solver.finish(context, query, total)? {
                Step::Done(data) => Step::Sweep(Query { data, iteration: None }),
                step => step,
            });
        }
        let violation = remove_violation(&mut total)?;
        let step = match is_check_phase(query) {
            true => Step::Done(query.data.clone()),
            false => self.solver.finish(context, query, total)?,
        };
        if let (Step::Done(result), Some(violation)) = (&step, violation) {
            self.ranges.check_violation(context.mesh, violation, decode_result(result)?.1.absolute_error)?;
        }
        Ok(step)
    }

    fn evaluate_cell(
        &self,
        context: &Context<'_>,
        result: &Payload,
        cell: ZoneId,
        details: &[&Payload],
    ) -> Result<Payload, StageError> {
        match decode_result(result)?.0 {
            Method::Direct => Ok((*details.last().ok_or("the cell has no detail")?).clone()),
            _ => self.solver.evaluate_cell(context, result, cell, details),
        }
    }

    fn evaluate(
        &self,
        context: &Context<'_>,
        result: &Payload,
        cell_result: &Payload,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        self.solver.evaluate(context, result, cell_result, member)
    }
}
