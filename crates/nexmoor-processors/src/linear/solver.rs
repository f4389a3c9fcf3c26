//! Dispatches each phase of a solve to its method, and turns the result into the devices' answers.
//!
//! An answer's error bound includes the rounding of its cell's result.

use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::crypto::{decode_value, encode_value};
use nexmoor_core::manifest::{Setting, StageSpec};
use nexmoor_core::stage::{
    Algorithm, Context, Estimate, Iteration, IterationPlan, IterationStart, Member, Payload, PayloadValue,
    Placement, Processor, Query, Reduction, SettingError, Settings, Speculation, StageError, Step,
};
use nexmoor_core::{Mesh, NodeId, ZoneId};
use serde::{Deserialize, Serialize};

use super::accuracy::{Accuracy, IterationTarget, RELATIVE_FLOOR};
use super::answers::{decode_answers, encode_answers};
use super::block_jacobi::{Attempt, BlockJacobi, BlockJacobiPlan, Verdict};
use super::direct::Direct;
use super::encoding::{MAX_VALUE_BYTES, Magnitude};
use super::jacobi::{Jacobi, JacobiPlan};
use super::plan::Plan;
use super::real::Real;
use super::storage::{attach_elements, list_elements};
use super::system::System;
use super::{METHODS, Method, Options};

/// The share of the unused tolerance that the short encoding of an answer may take.
const ENCODING_SHARE: f64 = 0.5;

/// What one phase computes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum SweepKind {
    Direct { value_bytes: u8 },
    BlockJacobi(Attempt),
}

impl SweepKind {
    pub fn from_query(query: &Query) -> Result<Self, StageError> {
        let is_valid = |kind: &Self| match kind {
            Self::Direct { value_bytes } => (1..=MAX_VALUE_BYTES).contains(value_bytes),
            Self::BlockJacobi(attempt) => attempt.is_valid(),
        };
        decode_value(&query.data.bytes).filter(is_valid).ok_or_else(|| "the query is malformed".into())
    }

    pub fn into_query(self, iteration: Option<IterationPlan>) -> Query {
        Query { data: Payload { reals: Vec::new(), bytes: encode_value(&self) }, iteration }
    }
}

pub(super) struct LinearSolve<T> {
    pub system: Arc<System>,
    options: Options,
    pub direct: Direct<T>,
    block_jacobi: Option<BlockJacobi>,
    jacobi: Option<Arc<dyn Algorithm>>,
    target: IterationTarget,
    value_bytes: u8,
    max_failure_count: Option<u8>,
    /// False if a downstream stage or a reader of the whole solution computes further, which may amplify errors.
    shortens_answers: bool,
    /// Whether the direct method follows the speculation of the upstream stage.
    speculates: bool,
}

/// Returns the query of a direct phase in full precision.
pub(super) fn build_direct_query() -> Query {
    SweepKind::Direct { value_bytes: MAX_VALUE_BYTES }.into_query(None)
}

fn build_direct_step(value_bytes: u8) -> Step {
    Step::Sweep(SweepKind::Direct { value_bytes }.into_query(None))
}

fn encode_result(method: Method, accuracy: Accuracy) -> Payload {
    Payload { reals: vec![accuracy.absolute_error, accuracy.largest_value], bytes: vec![method as u8] }
}

fn build_result(method: Method, accuracy: Accuracy) -> Step {
    Step::Done(encode_result(method, accuracy))
}

/// Returns the result of a speculated direct solve, in 4 bytes.
pub(super) fn build_short_result(accuracy: Accuracy) -> Payload {
    let bounds =
        [Magnitude::round_up(accuracy.absolute_error), Magnitude::round_down(accuracy.largest_value)];
    Payload { reals: Vec::new(), bytes: encode_value(&bounds) }
}

/// Returns the method that produced a result, and its accuracy.
pub(super) fn decode_result(result: &Payload) -> Result<(Method, Accuracy), StageError> {
    if let Some(bounds) = decode_value::<[Magnitude; 2]>(&result.bytes).filter(|_| result.reals.is_empty()) {
        let [absolute_error, largest_value] = bounds.map(Magnitude::to_value);
        return Ok((Method::Direct, Accuracy { absolute_error, largest_value }));
    }
    let (&[absolute_error, largest_value], &[method_code]) = (&result.reals[..], &result.bytes[..]) else {
        return Err("the result is malformed".into());
    };
    let (_, method) = METHODS.get(usize::from(method_code)).ok_or("the result is malformed")?;
    Ok((*method, Accuracy { absolute_error, largest_value }))
}

impl<T: Real> LinearSolve<T> {
    pub fn new(
        mesh: &Mesh,
        spec: &StageSpec,
        system: Arc<System>,
        options: Options,
        plan: Plan,
    ) -> Result<Self, SettingError> {
        let target = IterationTarget::new(mesh, spec);
        let settings = [("target_error".into(), Setting::Number(target.error))].into();
        let jacobi_spec = StageSpec { settings, ..spec.clone() };
        let mut jacobi = plan
            .jacobi
            .map(|plan| Jacobi::new(system.clone(), JacobiPlan { target, ..plan }, options.cancels_echo));
        if let Some((jacobi, count)) = jacobi.as_mut().zip(plan.max_failure_count) {
            jacobi.max_attempt_count = count;
        }
        let shortens_answers = !options.is_cell_answer && !mesh.get_manifest().workflow.has_downstream(spec);
        let is_direct =
            jacobi.is_none() && plan.block_jacobi.is_none() && plan.value_bytes == MAX_VALUE_BYTES;
        Ok(Self {
            speculates: shortens_answers
                && is_direct
                && options.valid_ranges.is_none()
                && system.reads_first_upstream(),
            jacobi: jacobi
                .map(|jacobi| jacobi.into_algorithm(Settings::new(mesh, &jacobi_spec)))
                .transpose()?,
            shortens_answers,
            direct: Direct::new(mesh, system.clone(), plan.gains),
            block_jacobi: plan.block_jacobi.map(|mut block_jacobi| {
                block_jacobi.decomposition.has_shard_units = plan.has_shard_units;
                BlockJacobi::new(system.clone(), BlockJacobiPlan { target, ..block_jacobi })
            }),
            target,
            value_bytes: plan.value_bytes,
            max_failure_count: plan.max_failure_count,
            system,
            options,
        })
    }

    fn get_block_jacobi(&self) -> Result<&BlockJacobi, StageError> {
        self.block_jacobi.as_ref().ok_or_else(|| "the stage was planned without block_jacobi".into())
    }

    /// Returns the algorithm of `jacobi`, if `query` is one of its own.
    fn find_jacobi(&self, query: &Query) -> Option<&dyn Algorithm> {
        query
            .iteration
            .as_ref()
            .filter(|plan| plan.placement == Placement::EveryDevice)
            .and(self.jacobi.as_deref())
    }

    /// Returns the values at the rows of `cell`, in the order of [`System::get_zone_rows`].
    pub fn solve_cell(
        &self,
        mesh: &Mesh,
        method: Method,
        cell: ZoneId,
        details: &[&Payload],
    ) -> Result<Vec<f64>, StageError> {
        match method {
            Method::Jacobi => Ok(details.last().ok_or("the cell has no detail")?.reals.clone()),
            Method::BlockJacobi => self.get_block_jacobi()?.solve_cell(mesh, cell, details),
            _ => self.direct.solve_cell(mesh, cell, details),
        }
    }

    /// Returns what the devices of `cell` get of the `values` of [`Self::solve_cell`].
    pub fn encode_cell(
        &self,
        context: &Context<'_>,
        accuracy: Accuracy,
        cell: ZoneId,
        values: &[f64],
    ) -> Payload {
        let (mesh, accuracy) = (context.mesh, accuracy.add_error(self.system.bound_stored_error(context)));
        let elements = self.system.has_storage().then(|| list_elements(&self.system, mesh, cell, values));
        let answers = self
            .system
            .get_zone_rows(mesh, cell)
            .zip(values)
            .filter(|(row, _)| self.system.is_answer_row(*row));
        let values: Vec<f64> = answers.map(|(_, value)| *value).collect();
        let policy = mesh.get_policy();
        let floor_fraction = if policy.has_legacy_numerics() { RELATIVE_FLOOR } else { 0.0 };
        let slack = accuracy.compute_slack(&values, policy.tolerance, floor_fraction);
        let answers =
            encode_answers(values, if self.shortens_answers { ENCODING_SHARE * slack } else { 0.0 });
        attach_elements(answers, elements.unwrap_or_default())
    }
}

impl<T: Real> Algorithm for LinearSolve<T> {
    fn prepare_device(&self, mesh: &Mesh, node: NodeId) {
        if matches!(self.options.method, Method::Auto | Method::Direct) {
            // An error recurs, and is reported, in the first phase that needs the front.
            let _ = self.direct.prepare_device(mesh, node, self.speculates);
        }
    }

    fn get_speculation(&self) -> Option<&dyn Speculation> {
        self.speculates.then_some(self)
    }

    fn begin(&self, context: &Context<'_>, survey: Option<&Payload>) -> Result<Step, StageError> {
        match (&self.jacobi, &self.block_jacobi) {
            (Some(jacobi), _) => jacobi.begin(context, survey),
            (_, Some(block_jacobi)) => Ok(Step::Sweep(block_jacobi.build_first_query(context.mesh))),
            _ => Ok(build_direct_step(self.value_bytes)),
        }
    }

    fn reduce_cell(
        &self,
        context: &Context<'_>,
        query: &Query,
        cell: ZoneId,
        members: &[Member<'_>],
        commits: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        if let Some(jacobi) = self.find_jacobi(query) {
            return jacobi.reduce_cell(context, query, cell, members, commits);
        }
        match SweepKind::from_query(query)? {
            SweepKind::Direct { value_bytes } => self.direct.reduce_cell(context, value_bytes, cell, members),
            SweepKind::BlockJacobi(attempt) => self.get_block_jacobi()?.reduce_cell(
                context,
                &attempt,
                cell,
                members,
                commits.first().copied().flatten(),
            ),
        }
    }

    fn reduce_zone(
        &self,
        context: &Context<'_>,
        query: &Query,
        zone: ZoneId,
        children: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        if let Some(jacobi) = self.find_jacobi(query) {
            return jacobi.reduce_zone(context, query, zone, children);
        }
        match SweepKind::from_query(query)? {
            SweepKind::Direct { value_bytes } => {
                self.direct.reduce_zone(context.mesh, value_bytes, zone, children)
            }
            SweepKind::BlockJacobi(attempt) => {
                self.get_block_jacobi()?.reduce_zone(context.mesh, &attempt, zone, children)
            }
        }
    }

    fn finish(&self, context: &Context<'_>, query: &Query, total: Payload) -> Result<Step, StageError> {
        if let Some(jacobi) = self.find_jacobi(query) {
            return match jacobi.finish(context, query, total) {
                Ok(Step::Done(result)) => {
                    let ((absolute_error, largest_value), relative_error): (_, f64) =
                        PayloadValue::from_payload(&result)?;
                    if relative_error > self.target.error && self.max_failure_count.is_some() {
                        return Ok(build_direct_step(self.value_bytes));
                    }
                    Ok(build_result(Method::Jacobi, Accuracy { absolute_error, largest_value }))
                }
                Err(_) if self.max_failure_count.is_some() => Ok(build_direct_step(self.value_bytes)),
                step => step,
            };
        }
        Ok(match SweepKind::from_query(query)? {
            SweepKind::Direct { value_bytes } => {
                let (accuracy, quantization_error) = self.direct.compute_accuracy(context.mesh, &total)?;
                // The root cannot see the smallest value, so the bound must also suffice for a value of 0.
                let needs_precision = accuracy.get_relative_error(0.0, RELATIVE_FLOOR)
                    > context.mesh.get_policy().tolerance
                    && quantization_error > 0.01 * accuracy.absolute_error;
                match needs_precision && value_bytes < MAX_VALUE_BYTES {
                    true => build_direct_step(MAX_VALUE_BYTES),
                    false => build_result(Method::Direct, accuracy),
                }
            }
            SweepKind::BlockJacobi(attempt) => {
                match self.get_block_jacobi()?.finish_attempt(context.mesh, query, &attempt, &total)? {
                    Verdict::Passed(accuracy) => build_result(Method::BlockJacobi, accuracy),
                    // Each silent host costs a whole timeout, and after an outage its successor is often silent too.
                    Verdict::Retry(_, silent_count)
                        if self.max_failure_count.is_some_and(|count| {
                            attempt.index >= count.saturating_sub(1) || silent_count > 1
                        }) =>
                    {
                        build_direct_step(self.value_bytes)
                    }
                    Verdict::Retry(query, _) => Step::Sweep(query),
                    Verdict::OutOfTime => build_direct_step(self.value_bytes),
                }
            }
        })
    }

    fn evaluate_cell(
        &self,
        context: &Context<'_>,
        result: &Payload,
        cell: ZoneId,
        details: &[&Payload],
    ) -> Result<Payload, StageError> {
        let (mesh, (method, accuracy)) = (context.mesh, decode_result(result)?);
        Ok(self.encode_cell(context, accuracy, cell, &self.solve_cell(mesh, method, cell, details)?))
    }

    fn evaluate(
        &self,
        context: &Context<'_>,
        result: &Payload,
        cell_result: &Payload,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        let (mesh, cell) = (context.mesh, context.mesh.get_cell(member.node));
        let (method, accuracy) = decode_result(result)?;
        let list_answer_rows =
            || self.system.get_zone_rows(mesh, cell).filter(|row| self.system.is_answer_row(*row));
        let (cell_values, error) = decode_answers(cell_result, list_answer_rows().count())
            .ok_or("the cell's result does not match its rows")?;
        let accuracy = accuracy
            .add_error(error)
            .add_error(self.system.bound_stored_error(context))
            .include_values(&cell_values);
        let is_direct = method == Method::Direct;
        let (method, absolute_error) = (METHODS[method as usize].0, accuracy.absolute_error);
        let own_rows = self.system.get_device_rows(member.node);
        let own = list_answer_rows().zip(&cell_values).filter(|(row, _)| own_rows.binary_search(row).is_ok());
        let own_values: Vec<f64> = own.map(|(_, value)| *value).collect();
        if let Some(ranges) = &self.options.well_ranges {
            ranges.check_values(member.node, &own_values)?;
        }
        let values = if self.options.is_cell_answer { cell_values } else { own_values };
        let policy = mesh.get_policy();
        // The floor excuses rounding, and not the digits that the setting `value_bytes` drops.
        let is_quantized = !policy.has_legacy_numerics() && is_direct && self.value_bytes < MAX_VALUE_BYTES;
        let compute_relative_error = |value: &f64| match accuracy.get_relative_error(*value, 0.0) {
            error if error <= policy.tolerance || is_quantized => error,
            _ => accuracy.get_relative_error(*value, RELATIVE_FLOOR),
        };
        let relative_error = values.iter().map(compute_relative_error).fold(0.0, f64::max);
        Ok(Estimate { values, absolute_error, relative_error, method })
    }

    fn predict_result(&self, _context: &Context<'_>, query: &Query) -> Option<Payload> {
        let SweepKind::BlockJacobi(attempt) = SweepKind::from_query(query).ok()? else { return None };
        Some(encode_result(Method::BlockJacobi, self.block_jacobi.as_ref()?.plan_accuracy(&attempt)?))
    }

    fn has_iterations(&self) -> bool {
        self.jacobi.is_some() || self.block_jacobi.is_some()
    }

    fn has_shard_units(&self) -> bool {
        self.block_jacobi.as_ref().is_some_and(BlockJacobi::has_shard_units)
    }

    fn prepare_unit(
        &self,
        context: &Context<'_>,
        query: &Query,
        shard: ZoneId,
        members: &[Member<'_>],
    ) -> Result<Payload, StageError> {
        let SweepKind::BlockJacobi(attempt) = SweepKind::from_query(query)? else {
            return Ok(Payload::default());
        };
        self.get_block_jacobi()?.prepare_unit(context, &attempt, shard, members)
    }

    fn start_iteration(
        &self,
        context: &Context<'_>,
        start: &IterationStart<'_>,
    ) -> Result<Box<dyn Iteration>, StageError> {
        match self.find_jacobi(start.query) {
            Some(jacobi) => jacobi.start_iteration(context, start),
            None => self.get_block_jacobi()?.start_iteration(context, start),
        }
    }
}
