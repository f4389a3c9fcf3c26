//! The processor `linear_solve`: a sparse system whose rows belong to devices, solved with a proven error bound.
//!
//! The planner analyzes the matrix (`plan`, `gains`, `prediction`). A round then runs `jacobi`,
//! `block_jacobi` or `direct`, or turns to `direct` after a failed check. This module reads the settings and builds the `solver`.

mod accuracy;
mod answers;
mod block_jacobi;
mod checked_solver;
mod dense;
mod direct;
mod encoding;
mod gains;
mod jacobi;
mod plan;
mod prediction;
mod real;
mod singularity;
mod solver;
mod sparse;
mod speculation;
mod step_schedule;
mod storage;
mod system;
mod time_stepping;
mod transient;
mod valid_range;
mod varying;
mod well_range;
mod wells;

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use nexmoor_core::Mesh;
use nexmoor_core::crypto::{decode_value, encode_value};
use nexmoor_core::manifest::{Setting, StageSpec};
use nexmoor_core::stage::{Algorithm, Factory, Preparation, Registry, SettingError, Settings};

use self::checked_solver::add_range_check;
use self::encoding::MAX_VALUE_BYTES;
use self::plan::{MAX_OVERLAP, Plan, build_plan};
use self::real::{DoubleDouble, Real};
use self::solver::LinearSolve;
use self::system::{System, get_level_count};
use self::time_stepping::SteppedSolve;
use self::transient::TransientSolve;
use self::valid_range::ValidRanges;
use self::varying::check_varying_part;
use self::well_range::WellRanges;

/// The setting in which the planner stores the encoded [`Plan`], one byte per element.
const PLAN_KEY: &str = "planner_data";
const PLAN_FORMAT_VERSION: u8 = 3;

pub(crate) fn register(registry: &mut Registry) {
    registry.register("linear_solve", LinearSolveFactory);
}

#[derive(Clone, Copy, PartialEq)]
enum Method {
    Auto,
    BlockJacobi,
    Direct,
    Jacobi,
}

/// In the order of the variants.
const METHODS: [(&str, Method); 4] = [
    ("auto", Method::Auto),
    ("block_jacobi", Method::BlockJacobi),
    ("direct", Method::Direct),
    ("jacobi", Method::Jacobi),
];

/// What one host of `jacobi` iterates.
#[derive(Clone, Copy, PartialEq)]
enum Unit {
    Device,
    Shard,
}

/// The settings that do not define the system.
#[derive(Clone)]
struct Options {
    method: Method,
    /// Without one, the planner selects it.
    unit: Option<Unit>,
    overlap: Option<u32>,
    value_bytes: Option<u8>,
    /// False gives textbook Jacobi, for comparison; see `journal/decisions/jacobi.md`.
    cancels_echo: bool,
    /// Whether a device answers with all rows of its cell. That exposes the rows of failed devices, but gives
    /// downstream stages the wrong shape, so it is off unless the whole solution is read from outside the mesh.
    is_cell_answer: bool,
    /// Whether the matrix's entries are exact however few digits they have. That admits ill-conditioned matrices with
    /// exact decimal entries. It is off because a rounded singular matrix then gives a meaningless solution; see
    /// `journal/decisions/singular-within-precision.md`.
    is_matrix_exact: bool,
    valid_ranges: Option<ValidRanges>,
    well_ranges: Option<WellRanges>,
}

struct LinearSolveFactory;

fn read_settings(mesh: &Mesh, spec: &StageSpec) -> Result<(Arc<System>, Options), SettingError> {
    let mut settings = Settings::new(mesh, spec);
    let system = Arc::new(System::read(&mut settings)?);

    let value_bytes = settings.get_integer_in("value_bytes", 3..=MAX_VALUE_BYTES.into())?;
    let options = Options {
        method: settings.get_choice("method", &METHODS)?.unwrap_or(Method::Auto),
        unit: settings
            .get_choice(
                "unit",
                &[("auto", None), ("device", Some(Unit::Device)), ("shard", Some(Unit::Shard))],
            )?
            .flatten(),
        overlap: settings.get_integer_in("overlap", 0..=MAX_OVERLAP)?,
        value_bytes: value_bytes.map(|byte_count| byte_count as u8),
        cancels_echo: settings.get_flag("echo_cancellation")?.unwrap_or(true),
        is_cell_answer: settings.get_choice("answer", &[("device", false), ("cell", true)])?.unwrap_or(false),
        is_matrix_exact: settings.get_flag("assume_exact_matrix")?.unwrap_or(false),
        valid_ranges: ValidRanges::read(&mut settings, system.get_original_row_count())?,
        well_ranges: WellRanges::read(&mut settings)?,
    };
    if spec.settings.contains_key(PLAN_KEY) {
        settings.get_setting(PLAN_KEY);
    }
    settings.refuse_unknown_keys()?;
    Ok((system, options))
}

/// Decodes the setting [`PLAN_KEY`]. The plan names the method, so one of version 1, in which `jacobi` meant block
/// Jacobi, keeps its meaning.
fn decode_plan(mut bytes: Vec<u8>) -> Option<Plan> {
    match *bytes.first()? {
        // Version 1 ends before the field `jacobi`, and version 2 after it.
        1 => bytes.extend(encode_value(&(None::<()>, false))),
        2 => bytes.extend(encode_value(&false)),
        PLAN_FORMAT_VERSION => {}
        _ => return None,
    }
    decode_value(&bytes[1..])
}

fn build_solver<T: Real>(
    mesh: &Mesh,
    spec: &StageSpec,
    system: Arc<System>,
    options: Options,
    plan: Plan,
) -> Result<Arc<dyn Algorithm>, SettingError> {
    let solver = Arc::new(LinearSolve::<T>::new(mesh, spec, system.clone(), options.clone(), plan.clone())?);
    Ok(match system.storage.as_ref().map(|storage| storage.stage_index) {
        Some(stage_index) if mesh.get_policy().has_timed_state() => {
            Arc::new(SteppedSolve::new(mesh, solver, stage_index, options, plan))
        }
        Some(stage_index) => {
            let solver = add_range_check(solver, options.valid_ranges);
            Arc::new(TransientSolve::<T>::new(solver, system, stage_index, plan.gains))
        }
        None => add_range_check(solver, options.valid_ranges),
    })
}

impl Factory for LinearSolveFactory {
    fn prepare(&self, mesh: &Mesh, spec: &mut StageSpec) -> Result<Vec<String>, SettingError> {
        Ok(self.prepare_with_cost(mesh, spec)?.notes)
    }

    fn prepare_with_cost(&self, mesh: &Mesh, spec: &mut StageSpec) -> Result<Preparation, SettingError> {
        let (system, options) = read_settings(mesh, spec)?;
        check_varying_part(mesh, spec, &system)?;
        let (plan, report) = build_plan(mesh, spec, &system, &options)?;
        let bytes = encode_value(&(PLAN_FORMAT_VERSION, plan));
        spec.settings.insert(PLAN_KEY.into(), Setting::Vector(bytes.into_iter().map(f64::from).collect()));
        Ok(report)
    }

    fn build(&self, mesh: &Mesh, spec: &StageSpec) -> Result<Arc<dyn Algorithm>, SettingError> {
        let (system, options) = read_settings(mesh, spec)?;
        let plan = match Settings::new(mesh, spec).get_vector(PLAN_KEY)? {
            None => build_plan(mesh, spec, &system, &options)?.0,
            Some(bytes) => decode_plan(bytes.iter().map(|byte| *byte as u8).collect())
                .filter(|plan| plan.gains.levels.len() == get_level_count(mesh))
                .ok_or_else(|| {
                    SettingError::new(
                        spec,
                        PLAN_KEY,
                        "the data is not of this version or mesh; plan the mesh again",
                    )
                })?,
        };
        match plan.is_extended_precision {
            true => build_solver::<DoubleDouble>(mesh, spec, system, options, plan),
            false => build_solver::<f64>(mesh, spec, system, options, plan),
        }
    }
}
