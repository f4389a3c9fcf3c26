//! The processor `linear_solve`: a sparse system whose rows belong to devices, solved with a proven error bound.
//!
//! The planner analyzes the matrix (`plan`, `gains`, `prediction`). A round then runs `jacobi`, `direct`, or the
//! first followed by the second. This module reads the settings and dispatches each sweep to its method.

mod accuracy;
mod answers;
mod dense;
mod direct;
mod encoding;
mod gains;
mod jacobi;
mod plan;
mod prediction;
mod real;
mod system;

use alloc::boxed::Box;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::crypto::{decode_value, encode_value};
use nexmoor_core::manifest::{Setting, StageSpec};
use nexmoor_core::stage::{
    Algorithm, Context, Estimate, Factory, Iteration, IterationPlan, IterationStart, Member, Payload, Query,
    Reduction, Registry, SettingError, Settings, StageError, Step,
};
use nexmoor_core::{Mesh, NodeId, ZoneId};
use serde::{Deserialize, Serialize};

use self::accuracy::Accuracy;
use self::answers::{decode_answers, encode_answers};
use self::direct::Direct;
use self::encoding::MAX_VALUE_BYTES;
use self::jacobi::{Attempt, Jacobi, Verdict};
use self::plan::{MAX_OVERLAP, Plan, build_plan};
use self::real::{DoubleDouble, Real};
use self::system::{System, get_level_count};

/// The setting in which the planner stores the encoded [`Plan`], one byte per element.
const PLAN_KEY: &str = "planner_data";
const PLAN_FORMAT_VERSION: u8 = 1;
/// The share of the unused tolerance that the short encoding of an answer may take.
const ENCODING_SHARE: f64 = 0.5;

pub(crate) fn register(registry: &mut Registry) {
    registry.register("linear_solve", LinearSolveFactory);
}

#[derive(Clone, Copy, PartialEq)]
enum Method {
    Auto,
    Jacobi,
    Direct,
}

/// The settings that do not define the system.
struct Options {
    method: Method,
    overlap: Option<u32>,
    value_bytes: Option<u8>,
    /// Whether a device answers with all rows of its cell. That exposes the rows of failed devices, but gives
    /// downstream stages the wrong shape, so it is off unless the whole solution is read from outside the mesh.
    is_cell_answer: bool,
}

/// What one sweep computes.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum SweepKind {
    Direct { value_bytes: u8 },
    Jacobi(Attempt),
}

impl SweepKind {
    fn from_query(query: &Query) -> Result<Self, StageError> {
        let is_valid = |kind: &Self| match kind {
            Self::Direct { value_bytes } => (1..=MAX_VALUE_BYTES).contains(value_bytes),
            Self::Jacobi(attempt) => attempt.is_valid(),
        };
        decode_value(&query.data.bytes).filter(is_valid).ok_or_else(|| "the query is malformed".into())
    }

    fn into_query(self, iteration: Option<IterationPlan>) -> Query {
        Query { data: Payload { reals: Vec::new(), bytes: encode_value(&self) }, iteration }
    }
}

struct LinearSolveFactory;

fn read_settings(mesh: &Mesh, spec: &StageSpec) -> Result<(Arc<System>, Options), SettingError> {
    let mut settings = Settings::new(mesh, spec);
    let system = Arc::new(System::read(&mut settings)?);
    let methods = [("auto", Method::Auto), ("jacobi", Method::Jacobi), ("direct", Method::Direct)];
    let value_bytes = settings.get_integer_in("value_bytes", 3..=MAX_VALUE_BYTES.into())?;
    let options = Options {
        method: settings.get_choice("method", &methods)?.unwrap_or(Method::Auto),
        overlap: settings.get_integer_in("overlap", 0..=MAX_OVERLAP)?,
        value_bytes: value_bytes.map(|byte_count| byte_count as u8),
        is_cell_answer: settings.get_choice("answer", &[("device", false), ("cell", true)])?.unwrap_or(false),
    };
    if spec.settings.contains_key(PLAN_KEY) {
        settings.get_setting(PLAN_KEY);
    }
    settings.refuse_unknown_keys()?;
    Ok((system, options))
}

impl Factory for LinearSolveFactory {
    fn prepare(&self, mesh: &Mesh, spec: &mut StageSpec) -> Result<Vec<String>, SettingError> {
        let (system, options) = read_settings(mesh, spec)?;
        let (plan, report) = build_plan(mesh, spec, &system, &options)?;
        let bytes = encode_value(&(PLAN_FORMAT_VERSION, plan));
        spec.settings.insert(PLAN_KEY.into(), Setting::Vector(bytes.into_iter().map(f64::from).collect()));
        Ok(report)
    }

    fn build(&self, mesh: &Mesh, spec: &StageSpec) -> Result<Arc<dyn Algorithm>, SettingError> {
        let (system, options) = read_settings(mesh, spec)?;
        let plan = match Settings::new(mesh, spec).get_vector(PLAN_KEY)? {
            None => build_plan(mesh, spec, &system, &options)?.0,
            Some(bytes) => {
                match decode_value::<(u8, Plan)>(&bytes.iter().map(|byte| *byte as u8).collect::<Vec<_>>()) {
                    Some((PLAN_FORMAT_VERSION, plan)) if plan.gains.levels.len() == get_level_count(mesh) => {
                        plan
                    }
                    _ => {
                        return Err(SettingError::new(
                            spec,
                            PLAN_KEY,
                            "the data is not of this version or mesh; plan the mesh again",
                        ));
                    }
                }
            }
        };
        Ok(match plan.is_extended_precision {
            true => Arc::new(LinearSolve::<DoubleDouble>::new(mesh, spec, system, options, plan)),
            false => Arc::new(LinearSolve::<f64>::new(mesh, spec, system, options, plan)),
        })
    }
}

struct LinearSolve<T> {
    system: Arc<System>,
    options: Options,
    direct: Direct<T>,
    jacobi: Option<Jacobi>,
    value_bytes: u8,
    max_failure_count: Option<u8>,
    /// False if a downstream stage or a reader of the whole solution computes further, which may amplify errors.
    shortens_answers: bool,
}

fn build_direct_step(value_bytes: u8) -> Step {
    Step::Sweep(SweepKind::Direct { value_bytes }.into_query(None))
}

fn build_result(method: Method, accuracy: Accuracy) -> Step {
    Step::Done(Payload {
        reals: vec![accuracy.absolute_error, accuracy.largest_value],
        bytes: vec![method as u8],
    })
}

/// Returns whether Jacobi produced a result of [`build_result`], and its accuracy.
fn decode_result(result: &Payload) -> Result<(bool, Accuracy), StageError> {
    let (&[absolute_error, largest_value], &[method_code]) = (&result.reals[..], &result.bytes[..]) else {
        return Err("the result is malformed".into());
    };
    Ok((method_code == Method::Jacobi as u8, Accuracy { absolute_error, largest_value }))
}

/// Returns whether another stage reads the values of `spec`.
fn has_downstream(mesh: &Mesh, spec: &StageSpec) -> bool {
    let stages = &mesh.get_manifest().workflow.stages;
    let mut upstream = stages.iter().flat_map(|stage| &stage.upstream);
    upstream.any(|index| stages[usize::from(*index)].name == spec.name)
}

impl<T: Real> LinearSolve<T> {
    fn new(mesh: &Mesh, spec: &StageSpec, system: Arc<System>, options: Options, plan: Plan) -> Self {
        Self {
            shortens_answers: !options.is_cell_answer && !has_downstream(mesh, spec),
            direct: Direct::new(mesh, system.clone(), plan.gains),
            jacobi: plan.jacobi.map(|plan| Jacobi::new(system.clone(), plan)),
            value_bytes: plan.value_bytes,
            max_failure_count: plan.max_failure_count,
            system,
            options,
        }
    }

    fn get_jacobi(&self) -> Result<&Jacobi, StageError> {
        self.jacobi.as_ref().ok_or_else(|| "the stage was planned without jacobi".into())
    }
}

impl<T: Real> Algorithm for LinearSolve<T> {
    fn prepare_device(&self, mesh: &Mesh, node: NodeId) {
        if self.options.method != Method::Jacobi {
            // An error recurs, and is reported, in the first sweep that needs the front.
            let _ = self.direct.prepare_device(mesh, node);
        }
    }

    fn begin(&self, _context: &Context<'_>, _survey: Option<&Payload>) -> Result<Step, StageError> {
        Ok(match &self.jacobi {
            Some(jacobi) => Step::Sweep(jacobi.build_first_query()),
            None => build_direct_step(self.value_bytes),
        })
    }

    fn reduce_cell(
        &self,
        context: &Context<'_>,
        query: &Query,
        cell: ZoneId,
        members: &[Member<'_>],
        commits: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        match SweepKind::from_query(query)? {
            SweepKind::Direct { value_bytes } => {
                self.direct.reduce_cell(context.mesh, value_bytes, cell, members)
            }
            SweepKind::Jacobi(attempt) => self.get_jacobi()?.reduce_cell(
                context.mesh,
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
        match SweepKind::from_query(query)? {
            SweepKind::Direct { value_bytes } => {
                self.direct.reduce_zone(context.mesh, value_bytes, zone, children)
            }
            SweepKind::Jacobi(attempt) => {
                self.get_jacobi()?.reduce_zone(context.mesh, &attempt, zone, children)
            }
        }
    }

    fn finish(&self, context: &Context<'_>, query: &Query, total: Payload) -> Result<Step, StageError> {
        Ok(match SweepKind::from_query(query)? {
            SweepKind::Direct { value_bytes } => {
                let (accuracy, quantization_error) = self.direct.compute_accuracy(&total)?;
                // The root cannot see the smallest value, so the bound must also suffice for a value of 0.
                let needs_precision = accuracy.get_relative_error(0.0) > context.mesh.get_policy().tolerance
                    && quantization_error > 0.01 * accuracy.absolute_error;
                match needs_precision && value_bytes < MAX_VALUE_BYTES {
                    true => build_direct_step(MAX_VALUE_BYTES),
                    false => build_result(Method::Direct, accuracy),
                }
            }
            SweepKind::Jacobi(attempt) => {
                match self.get_jacobi()?.finish_attempt(context.mesh, query, &attempt, &total)? {
                    Verdict::Passed(accuracy) => build_result(Method::Jacobi, accuracy),
                    Verdict::Retry(_)
                        if self
                            .max_failure_count
                            .is_some_and(|count| attempt.index >= count.saturating_sub(1)) =>
                    {
                        build_direct_step(self.value_bytes)
                    }
                    Verdict::Retry(query) => Step::Sweep(query),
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
        let (mesh, (is_jacobi, accuracy)) = (context.mesh, decode_result(result)?);
        let values = match is_jacobi {
            true => self.get_jacobi()?.solve_cell(mesh, cell, details)?,
            false => self.direct.solve_cell(mesh, cell, details)?,
        };
        let slack = accuracy.compute_slack(&values, mesh.get_policy().tolerance);
        Ok(encode_answers(values, if self.shortens_answers { ENCODING_SHARE * slack } else { 0.0 }))
    }

    fn evaluate(
        &self,
        context: &Context<'_>,
        result: &Payload,
        cell_result: &Payload,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        let (mesh, cell) = (context.mesh, context.mesh.get_cell(member.node));
        let (is_jacobi, accuracy) = decode_result(result)?;
        let (mut values, error) = decode_answers(cell_result, self.system.get_zone_rows(mesh, cell).count())
            .ok_or("the cell's result does not match its rows")?;
        let accuracy = accuracy.add_error(error).include_values(&values);
        let (method, absolute_error) = (if is_jacobi { "jacobi" } else { "direct" }, accuracy.absolute_error);
        if !self.options.is_cell_answer {
            let own_rows = self.system.get_device_rows(member.node);
            let mut cell_rows = self.system.get_zone_rows(mesh, cell);
            values.retain(|_| cell_rows.next().is_some_and(|row| own_rows.binary_search(&row).is_ok()));
        }
        let relative_error =
            values.iter().map(|value| accuracy.get_relative_error(*value)).fold(0.0, f64::max);
        Ok(Estimate { values, absolute_error, relative_error, method })
    }

    fn start_iteration(
        &self,
        context: &Context<'_>,
        start: &IterationStart<'_>,
    ) -> Result<Box<dyn Iteration>, StageError> {
        self.get_jacobi()?.start_iteration(context.mesh, start)
    }
}
