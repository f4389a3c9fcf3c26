//! A solve with a storage term, in which each cycle is one step of its real length.
//!
//! The cycles before the round's own take the direct phases of a [`StepSchedule`]. Each phase reads the preceding one's
//! details, from which a cell gets its values and a bound on the error that those phases have added.

use alloc::boxed::Box;
use alloc::format;
use alloc::string::ToString;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::crypto::{decode_value, encode_value};
use nexmoor_core::stage::{
    Algorithm, Context, Estimate, Member, Payload, Query, Reduction, SettingError, Settings, StageError,
    StageValues, Stateful, Step,
};
use nexmoor_core::{Mesh, Reason, ZoneId};
use once_cell::race::OnceBox;

use super::Options;
use super::checked_solver::add_range_check;
use super::encoding::{MAX_VALUE_BYTES, get_max_magnitude};
use super::plan::Plan;
use super::real::Real;
use super::solver::{LinearSolve, build_direct_query};
use super::step_schedule::{Series, Solve, StepSchedule, get_step_length, list_step_lengths};
use super::storage::{attach_elements, list_elements};
use super::system::System;

/// The first byte of the query of a scheduled solve, which no method's query has. The second is its index.
const QUERY_TAG: u8 = u8::MAX;
const MALFORMED: &str = "the details of the preceding time step are malformed";

/// The values at the solution rows of a cell between two phases.
#[derive(Default)]
struct CellValues {
    /// What the next solve starts from. Within a [`Series`], it is the latest polynomial times the gap's first values.
    current: Vec<f64>,
    /// Within a [`Series`]: the preceding polynomial, and the sum so far.
    previous: Vec<f64>,
    sum: Vec<f64>,
    /// A bound on the error that this round's phases have added.
    error: f64,
}

impl CellValues {
    /// Returns the detail of a cell, with what the next phase needs besides the solver's `detail`.
    fn wrap_detail(self, detail: Payload) -> Payload {
        let current = if self.sum.is_empty() { Vec::new() } else { self.current };
        attach_elements(detail, [current, self.previous, self.sum, vec![self.error]].concat())
    }

    fn unwrap_detail(detail: &Payload) -> Option<(Self, Payload)> {
        let (&error, reals) = detail.reals.split_last()?;
        let count = reals.len() / 3;
        let [current, previous, sum] = [0, 1, 2].map(|index| reals[index * count..][..count].to_vec());
        Some((Self { current, previous, sum, error }, decode_value(&detail.bytes)?))
    }

    /// Adds the term of `series` after `degree`, given the `solution` of a step from the current values.
    fn add_term(&mut self, series: &Series, degree: usize, solution: &[f64]) {
        let (factor, coefficient) = (if degree == 0 { 1.0 } else { 2.0 }, series.coefficients[degree + 1]);
        let rows = self.current.iter_mut().zip(&mut self.previous).zip(&mut self.sum).zip(solution);
        for (((current, previous), sum), solution) in rows {
            let next = factor * (*current + 2.0 * (solution - *current) / series.width) - *previous;
            (*previous, *current, *sum) = (*current, next, *sum + coefficient * next);
        }
    }
}

/// Returns the index in the schedule of the solve of `query`. The index after the last is the round's own step.
fn find_solve_index(query: &Query) -> Option<usize> {
    let &[QUERY_TAG, index] = &query.data.bytes[..] else { return None };
    (query.iteration.is_none() && query.data.reals.is_empty()).then_some(index.into())
}

fn build_solve_step(index: usize) -> Step {
    let bytes = encode_value(&[QUERY_TAG, index as u8]);
    Step::Sweep(Query { data: Payload { reals: Vec::new(), bytes }, iteration: None })
}

pub(super) struct SteppedSolve<T> {
    /// The solver of a regular cycle, without and with the check of the valid ranges.
    regular: Arc<LinearSolve<T>>,
    checked: Arc<dyn Algorithm>,
    stage_index: usize,
    options: Options,
    plan: Plan,
    /// The direct solver of each other step length.
    solvers: Vec<(f64, OnceBox<Arc<LinearSolve<T>>>)>,
}

impl<T: Real> SteppedSolve<T> {
    pub fn new(
        mesh: &Mesh,
        regular: Arc<LinearSolve<T>>,
        stage_index: usize,
        options: Options,
        plan: Plan,
    ) -> Self {
        let solvers = list_step_lengths(mesh.get_policy()).map(|length| (length, OnceBox::new())).collect();
        let checked = add_range_check(regular.clone(), options.valid_ranges.clone());
        Self { regular, checked, stage_index, options, plan, solvers }
    }

    fn build_solver(&self, mesh: &Mesh, length: f64) -> Result<LinearSolve<T>, SettingError> {
        let spec = &mesh.get_manifest().workflow.stages[self.stage_index];
        let system = System::read_time_step(&mut Settings::new(mesh, spec), length)?;
        // The inverse grows at most with the ratio of the lengths, and a row's scale with twice its reciprocal.
        let gains = self.plan.gains.scale_by(2.0 * length.max(1.0 / length));
        let plan = Plan { gains, block_jacobi: None, jacobi: None, ..self.plan.clone() };
        LinearSolve::new(mesh, spec, Arc::new(system), self.options.clone(), plan)
    }

    /// Returns the solver of a step of `length` regular cycles.
    fn get_solver(&self, mesh: &Mesh, length: f64) -> Result<&Arc<LinearSolve<T>>, StageError> {
        if length == 1.0 {
            return Ok(&self.regular);
        }
        let (_, solver) = self
            .solvers
            .iter()
            .find(|(other, _)| *other == length)
            .ok_or("no cycle has the step's length")?;
        solver.get_or_try_init(|| match self.build_solver(mesh, length) {
            Ok(solver) => Ok(Box::new(Arc::new(solver))),
            Err(error) => Err(StageError::from(error.to_string().as_str())),
        })
    }

    fn find_deferred_cycle(&self, context: &Context<'_>) -> Option<u64> {
        context.get_state_time(self.stage_index)?.deferred_cycle
    }

    /// Returns the solver of the round's own step. After a deferred cycle it must not fail, and its answers are partial anyway.
    fn get_round_solver(&self, context: &Context<'_>) -> Result<Arc<dyn Algorithm>, StageError> {
        let length = context.cycle.map_or(1.0, |cycle| get_step_length(context.mesh.get_policy(), cycle));
        let ranges =
            self.options.valid_ranges.clone().filter(|_| self.find_deferred_cycle(context).is_none());
        Ok(add_range_check(self.get_solver(context.mesh, length)?.clone(), ranges))
    }

    fn build_schedule(&self, context: &Context<'_>) -> StepSchedule {
        let max_rate = self.regular.system.storage.as_ref().map_or(f64::INFINITY, |storage| storage.max_rate);
        let times = context.get_state_time(self.stage_index).zip(context.cycle);
        times.map_or_else(StepSchedule::default, |(time, cycle)| {
            StepSchedule::new(context.mesh.get_policy(), &time, cycle, max_rate)
        })
    }

    /// Returns the values of `cell` after `solve`, whose details are `details`.
    fn apply_solve(
        &self,
        mesh: &Mesh,
        (solve, cell): (Solve<'_>, ZoneId),
        details: &[Option<&Payload>],
    ) -> Result<CellValues, StageError> {
        let mut details = Vec::from_iter(details.iter().flatten().copied());
        let (mut values, detail) = details.pop().and_then(CellValues::unwrap_detail).ok_or(MALFORMED)?;
        details.push(&detail);
        let LinearSolve { system, direct, .. } = &**self.get_solver(mesh, solve.get_length())?;
        let solution = list_elements(system, mesh, cell, &direct.solve_cell(mesh, cell, &details)?);
        // A row without storage has no effect on a later step, and its polynomials would grow.
        let solution = system.clear_steady_rows(mesh, cell, solution);
        let largest_value = get_max_magnitude(solution.iter().copied());
        let rounding_error = direct.gains.bound_relative_rounding() * largest_value;
        let Solve::Term(series, degree) = solve else {
            return Ok(CellValues {
                current: solution,
                error: values.error + rounding_error,
                ..CellValues::default()
            });
        };
        values.add_term(series, degree, &solution);
        if degree + 1 < series.get_degree() {
            return Ok(values);
        }
        // The last polynomials show how far the values are from the steady state, and whether an eigenvalue is not real.
        let polynomials = values.current.iter().chain(&values.previous).chain(&values.sum);
        let truncation_error = 4.0 * series.truncation * get_max_magnitude(polynomials.copied());
        let error = values.error + truncation_error + series.compute_amplification() * rounding_error;
        Ok(CellValues { current: values.sum, error, ..CellValues::default() })
    }

    /// Returns `members` with `values` as their state. They keep their deferred terms if `is_deferred`.
    fn build_members<'a>(
        &self,
        mesh: &Mesh,
        members: &[Member<'a>],
        values: &CellValues,
        is_deferred: bool,
    ) -> Vec<Member<'a>> {
        let build_member = |member: &Member<'a>| {
            let mut stages = vec![StageValues::default(); mesh.get_manifest().workflow.stages.len()];
            for (index, stage) in stages.iter_mut().enumerate() {
                stage.previous = member.stored.get_previous(index).into();
            }
            stages[self.stage_index].elements = self.regular.system.replace_values(
                mesh,
                member,
                (&values.current, values.error),
                is_deferred,
            );
            Member { stored: stages.into(), ..member.clone() }
        };
        members.iter().map(build_member).collect()
    }
}

impl<T: Real> Algorithm for SteppedSolve<T> {
    fn get_wrapped(&self) -> Option<&dyn Algorithm> {
        Some(&*self.checked)
    }

    fn get_state(&self) -> Option<&dyn Stateful> {
        Some(&*self.regular.system)
    }

    fn begin(&self, context: &Context<'_>, survey: Option<&Payload>) -> Result<Step, StageError> {
        match self.build_schedule(context).list_solves().next() {
            None => self.get_round_solver(context)?.begin(context, survey),
            Some(_) => Ok(build_solve_step(0)),
        }
    }

    fn reads_previous_details(&self, query: &Query) -> bool {
        find_solve_index(query).map_or_else(|| self.checked.reads_previous_details(query), |index| index > 0)
    }

    fn reduce_cell(
        &self,
        context: &Context<'_>,
        query: &Query,
        cell: ZoneId,
        members: &[Member<'_>],
        commits: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        let Some(index) = find_solve_index(query) else {
            return self.get_round_solver(context)?.reduce_cell(context, query, cell, members, commits);
        };
        let (mesh, system, schedule) = (context.mesh, &self.regular.system, self.build_schedule(context));
        let mut values = match index.checked_sub(1).and_then(|index| schedule.list_solves().nth(index)) {
            Some(solve) => self.apply_solve(mesh, (solve, cell), commits)?,
            None => CellValues {
                current: system.list_stored_values(mesh, cell, members),
                ..CellValues::default()
            },
        };
        let Some(solve) = schedule.list_solves().nth(index) else {
            let members = self.build_members(mesh, members, &values, false);
            return self.get_round_solver(context)?.reduce_cell(
                context,
                &build_direct_query(),
                cell,
                &members,
                &[],
            );
        };
        if let Solve::Term(series, 0) = solve {
            values.previous = vec![0.0; values.current.len()];
            values.sum = values.current.iter().map(|value| series.coefficients[0] * value).collect();
        }
        let is_deferred = matches!(solve, Solve::Step { is_deferred: true, .. });
        let mut members = self.build_members(mesh, members, &values, is_deferred);
        // A device without an input has a varying part of 0.
        members.iter_mut().for_each(|member| member.input = None);
        let direct = &self.get_solver(mesh, solve.get_length())?.direct;
        let Reduction { upward, detail } = direct.reduce_cell(context, MAX_VALUE_BYTES, cell, &members)?;
        Ok(Reduction { upward, detail: detail.map(|detail| values.wrap_detail(detail)) })
    }

    fn reduce_zone(
        &self,
        context: &Context<'_>,
        query: &Query,
        zone: ZoneId,
        children: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        let Some(index) = find_solve_index(query) else {
            return self.get_round_solver(context)?.reduce_zone(context, query, zone, children);
        };
        match self.build_schedule(context).list_solves().nth(index) {
            None => {
                self.get_round_solver(context)?.reduce_zone(context, &build_direct_query(), zone, children)
            }
            Some(solve) => {
                let direct = &self.get_solver(context.mesh, solve.get_length())?.direct;
                direct.reduce_zone(context.mesh, MAX_VALUE_BYTES, zone, children)
            }
        }
    }

    fn finish(&self, context: &Context<'_>, query: &Query, total: Payload) -> Result<Step, StageError> {
        match find_solve_index(query) {
            None => self.get_round_solver(context)?.finish(context, query, total),
            Some(index) if index < self.build_schedule(context).list_solves().count() => {
                Ok(build_solve_step(index + 1))
            }
            Some(_) => self.get_round_solver(context)?.finish(context, &build_direct_query(), total),
        }
    }

    fn evaluate_cell(
        &self,
        context: &Context<'_>,
        result: &Payload,
        cell: ZoneId,
        details: &[&Payload],
    ) -> Result<Payload, StageError> {
        self.get_round_solver(context)?.evaluate_cell(context, result, cell, details)
    }

    fn evaluate(
        &self,
        context: &Context<'_>,
        result: &Payload,
        cell_result: &Payload,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        if let Some(cycle) = self.find_deferred_cycle(context) {
            let message =
                format!("this round adds cycle {cycle}, in which the stage had no result, to the state");
            return Err(StageError::new(Reason::StatePending, message));
        }
        self.regular.evaluate(context, result, &self.regular.system.abridge_cell_result(cell_result), member)
    }
}
