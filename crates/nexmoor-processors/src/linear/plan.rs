//! The planner's analysis of a system: its gains, the choice of a method, and the report.
//!
//! The [`Plan`] is a few dozen numbers, stored in the stage's settings. Agents derive everything else.

use alloc::format;
use alloc::string::{String, ToString};
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::SettingError;
use nexmoor_core::{Mesh, ZoneId};
use serde::{Deserialize, Serialize};

use super::accuracy::RELATIVE_FLOOR;
use super::direct::factors::{Factors, Front, MatrixKind, solve_centrally};
use super::direct::{Direct, DirectGains};
use super::encoding::{MAX_VALUE_BYTES, get_max_magnitude, select_value_bytes};
use super::gains::compute_gains;
use super::jacobi::JacobiPlan;
use super::jacobi::subdomain::{Decomposition, Extent, Subdomain, build_subdomains};
use super::prediction::{Cost, MAX_EXCHANGE_COUNT, Model};
use super::real::DoubleDouble;
use super::singularity::RoundedMatrix;
use super::system::{System, get_level_count};
use super::{Method, Options};

/// The slowest rounds take about this many times the predicted time. See `journal/linear-auto.md`.
const ROUND_MARGIN: f64 = 1.5;
/// After an outage the deadline must hold too, and the earlier sweeps then take about this many times as long.
const RECOVERY_FACTOR: f64 = 3.0;
/// Under `auto`, the most failed checks before the direct method.
const MAX_FAILURE_COUNT: f64 = 2.0;

/// The deepest overlap. See journal/jacobi.md for this and the limits below.
pub(super) const MAX_OVERLAP: u32 = 32;
/// The most rows of a unit that is not a cell, since its commit goes to the other witnesses in one piece.
const MAX_UNIT_ROW_COUNT: usize = 500;
/// The default overlap keeps a subdomain within this many rows and this share of the system, so that no host
/// solves the whole system, and a unit within this many peers, each of which gets its own publications.
const MAX_SUBDOMAIN_ROW_COUNT: usize = 2_500;
const MAX_SUBDOMAIN_SHARE: f64 = 0.75;
const MAX_PEER_COUNT: usize = 16;
/// A subdomain of this many rows is allowed whatever its share, as a smaller one would need dozens of exchanges.
const MAX_WHOLE_SYSTEM_ROW_COUNT: usize = 64;
/// The first attempt's timeout over its predicted length, with two spare exchanges.
const TIMEOUT_FACTOR: f64 = 1.1;
/// Fewer bytes per value miss the tolerance at a value near 0, even in a well-conditioned system.
const MIN_VALUE_BYTES: u8 = 5;
/// The typical error bound per unit of relative quantization error and of the condition number. A wrong guess
/// costs one more sweep. See journal/direct-solver.md.
const QUANTIZATION_GAIN: f64 = 0.25;
/// How far a sweep's upper bound on the solution typically exceeds its lower bound, for a dominant diagonal.
const NORM_BOUND_RATIO: f64 = 4.0;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Plan {
    pub gains: DirectGains,
    /// Whether the direct method computes in [`DoubleDouble`].
    pub is_extended_precision: bool,
    /// The bytes per value of the first direct sweep.
    pub value_bytes: u8,
    /// Present if a round starts with Jacobi.
    pub jacobi: Option<JacobiPlan>,
    /// The failed checks after which a round turns to the direct method, or `None` for never.
    pub max_failure_count: Option<u8>,
}

/// Returns the largest units whose rows are few enough, and which leave at least two of them, without overlap.
fn select_units(mesh: &Mesh, system: &System) -> Decomposition {
    let mut decomposition = Decomposition { max_device_count: mesh.get_node_count() as u32 / 2, overlap: 0 };
    let is_too_large = |unit: &ZoneId| {
        !mesh.get_zone(*unit).children.is_empty()
            && system.get_zone_rows(mesh, *unit).count() > MAX_UNIT_ROW_COUNT
    };
    while let Some(unit) = decomposition.get_units(mesh).find(is_too_large) {
        decomposition.max_device_count = mesh.get_zone_nodes(unit).len() as u32 - 1;
    }
    decomposition
}

/// Returns the deepest overlap within the limits with which one exchange does not already reach `target`, and its
/// subdomains. Distant peers, whose values are the slowest, then have so little influence that they publish once.
fn select_overlap(
    mesh: &Mesh,
    system: &System,
    units: Decomposition,
    target: f64,
) -> Option<(Decomposition, Vec<Subdomain>)> {
    let share_row_count = (MAX_SUBDOMAIN_SHARE * f64::from(system.get_original_row_count())) as usize;
    let max_row_count = share_row_count.max(MAX_WHOLE_SYSTEM_ROW_COUNT);
    let is_within_limits = |decomposition: &Decomposition| {
        let mut extents = units.get_units(mesh).map(|unit| Extent::new(mesh, system, *decomposition, unit));
        extents.all(|extent| {
            let solved_rows = extent.rows[..extent.solved_count].iter();
            solved_rows.filter(|row| **row < system.get_original_row_count()).count() <= max_row_count
                && extent.solved_count <= MAX_SUBDOMAIN_ROW_COUNT
                && extent.peers.len() <= MAX_PEER_COUNT
        })
    };
    let candidates: Vec<_> = (0..=MAX_OVERLAP).map(|overlap| Decomposition { overlap, ..units }).collect();
    let candidates = &candidates[..candidates.partition_point(is_within_limits).max(1)];
    let compute_gain = |decomposition: &Decomposition| {
        let subdomains = build_subdomains(mesh, system, *decomposition)?;
        Some(get_max_magnitude(subdomains.iter().map(Subdomain::get_exchange_gain)))
    };
    let count =
        candidates.partition_point(|candidate| compute_gain(candidate).is_some_and(|gain| gain > target));
    let mut index = count.saturating_sub(1);
    // In a small, stiff system the gain can jump from almost 1 to 0 with the overlap that covers it.
    if candidates.get(count).and_then(compute_gain).is_some()
        && compute_gain(&candidates[index]).is_some_and(|gain| gain > libm::cbrt(target))
    {
        index = count;
    }
    Some((candidates[index], build_subdomains(mesh, system, candidates[index])?))
}

/// Returns half the smallest magnitude in the solution for the constant part, or 0 if that is below the floor of
/// the relative error; and the contraction that the hosts are then expected to need, in error budgets.
fn estimate_floor(system: &System, fronts: &[&Front]) -> (f64, f64) {
    let constants = system.get_rows().map(|row| system.get_constant(row) * system.get_row_scale(row));
    let solution = solve_centrally(fronts, constants.collect());
    let solution =
        system.get_rows().filter(|row| system.is_solution_row(*row)).map(|row| solution[row as usize]);
    let floor = solution.clone().map(|value| 0.5 * value.abs()).fold(f64::INFINITY, f64::min);
    match floor > RELATIVE_FLOOR * get_max_magnitude(solution) {
        true => (floor, if system.has_varying_part() { 10.0 } else { 1.0 }),
        false => (0.0, RELATIVE_FLOOR),
    }
}

/// Returns Jacobi's constants, the seconds that an attempt with a failed check takes, and a line for the report;
/// or why Jacobi cannot run.
fn plan_jacobi(
    mesh: &Mesh,
    model: &Model<'_>,
    system: &System,
    fronts: &[&Front],
    options: &Options,
    residual_gain: Option<f64>,
) -> Result<(JacobiPlan, f64, String), String> {
    let residual_gain = residual_gain
        .ok_or("the matrix is not an H-matrix (diagonally dominant after scaling), so Jacobi may diverge")?;
    let (expected_floor, target_ratio) = estimate_floor(system, fronts);
    let max_cell_count = system.get_rows().map(|row| {
        let mut cells: Vec<_> =
            system.get_coupled_rows(row).iter().chain([&row]).map(|row| system.get_row_cell(*row)).collect();
        cells.sort_unstable();
        cells.dedup();
        cells.len()
    });
    let max_term_count = (max_cell_count.max().unwrap_or(1) * get_level_count(mesh)) as f64;
    let (units, error_budget) = (select_units(mesh, system), mesh.get_policy().tolerance / residual_gain);
    let target = error_budget * target_ratio;
    let selection = match options.overlap.map(|overlap| Decomposition { overlap, ..units }) {
        Some(given) => build_subdomains(mesh, system, given).map(|subdomains| (given, subdomains)),
        None => select_overlap(mesh, system, units, target),
    };
    let (decomposition, subdomains) = selection.ok_or("the equations of a zone are too dense to factor")?;
    let iteration = model.predict_iteration(system, &subdomains, target);
    let timeout_hops =
        (TIMEOUT_FACTOR * f64::from(iteration.exchange_count + 2) * iteration.exchange_hops.max(1.0)) as u32;
    let plan = JacobiPlan {
        decomposition,
        residual_gain,
        error_budget,
        max_term_count,
        expected_floor,
        timeout_hops,
    };
    let (check_seconds, check) = model.predict_check(system, decomposition);
    let cost =
        Cost { seconds: iteration.cost.seconds + check.seconds, bytes: iteration.cost.bytes + check.bytes };
    let line = format!(
        "spectral radius of point Jacobi at most {:.6}; {}{} exchanges between {} zones with overlap {}; {}",
        1.0 - 1.0 / residual_gain,
        if iteration.exchange_count == MAX_EXCHANGE_COUNT { "over " } else { "" },
        iteration.exchange_count,
        units.get_units(mesh).count(),
        decomposition.overlap,
        format_cost(cost)
    );
    // A failed check is not flooded beyond the regions before the next sweep starts.
    Ok((plan, iteration.cost.seconds + check_seconds, line))
}

fn format_cost(cost: Cost) -> String {
    format!("predicted {:.1} s and {:.1} kB per device", cost.seconds, cost.bytes / 1e3)
}

/// Returns the number of sweeps before a stage can start: the census, and one for each level of upstream stages
/// that themselves have upstream stages. The first level usually rides on the census.
fn count_preceding_sweeps(mesh: &Mesh, spec: &StageSpec) -> usize {
    let stages = &mesh.get_manifest().workflow.stages;
    let upstream = spec.upstream.iter().filter_map(|index| stages.get(usize::from(*index)));
    upstream
        .map(|stage| count_preceding_sweeps(mesh, stage) + usize::from(!stage.upstream.is_empty()))
        .max()
        .unwrap_or(1)
}

/// Analyzes the system of `spec`. Returns the plan and the lines of the report.
pub(super) fn build_plan(
    mesh: &Mesh,
    spec: &StageSpec,
    system: &Arc<System>,
    options: &Options,
) -> Result<(Plan, Vec<String>), SettingError> {
    let refuse_matrix = |message: String| SettingError::new(spec, "matrix", message);
    let (model, policy) = (Model::new(mesh), mesh.get_policy());
    let rounded_matrix = RoundedMatrix::new(mesh, system, options.is_matrix_exact);
    rounded_matrix.check_row_sums().map_err(refuse_matrix)?;
    let factors: Factors = Factors::new(mesh, system.clone(), MatrixKind::Original);
    let fronts = factors.get_all_fronts(mesh).map_err(|error| refuse_matrix(error.to_string()))?;
    rounded_matrix.check_null_vectors(&fronts).map_err(refuse_matrix)?;
    let mut gains = compute_gains(mesh, system, &factors, &fronts).map_err(refuse_matrix)?;
    let norm_ratio = NORM_BOUND_RATIO * fronts[0].subtree_norm.min(gains.direct.scaled_input).max(1.0);
    // The ratio is larger for a rough right-hand side, which a trial sweep on the constant part detects.
    let is_trial_inaccurate = || {
        let accuracy = Direct::<f64>::new(mesh, system.clone(), gains.direct.clone()).predict_accuracy(mesh);
        accuracy.is_ok_and(|accuracy| accuracy.get_relative_error(0.0) > 0.5 * policy.tolerance)
    };
    let is_extended_precision =
        gains.direct.rounding * norm_ratio > RELATIVE_FLOOR * policy.tolerance || is_trial_inaccurate();
    if is_extended_precision {
        let extended = Factors::<DoubleDouble>::new(mesh, system.clone(), MatrixKind::Original);
        let extended = extended.get_all_fronts(mesh).map_err(|error| refuse_matrix(error.to_string()))?;
        gains = compute_gains(mesh, system, &factors, &extended).map_err(refuse_matrix)?;
    }
    let precision = RELATIVE_FLOOR * policy.tolerance / (QUANTIZATION_GAIN * gains.direct.scaled_input);
    let value_bytes = options.value_bytes.unwrap_or(match select_value_bytes(precision) {
        // Seven bytes share one step, which loses the small values of an ill-conditioned system for little gain.
        7.. => MAX_VALUE_BYTES,
        value_bytes => value_bytes.max(MIN_VALUE_BYTES),
    });
    let direct_cost = model.predict_direct(&fronts, value_bytes);
    let mut report = vec![format!(
        "direct: {} rows, {} in the top separator; condition number about {:.0e}; {} precision, \
         {value_bytes} bytes per value; {}",
        system.get_original_row_count(),
        fronts[0].factors.pivot_count,
        gains.direct.scaled_input,
        if is_extended_precision { "extended" } else { "double" },
        format_cost(direct_cost)
    )];
    if gains.direct.scaled_input * f64::EPSILON > RELATIVE_FLOOR * policy.tolerance {
        report.push(
            "warning: the matrix is ill-conditioned, so small values of the solution may stay partial".into(),
        );
    }
    let jacobi = plan_jacobi(mesh, &model, system, &fronts, options, gains.residual);
    report.push(format!("jacobi: {}", jacobi.as_ref().map_or_else(|cause| cause, |(_, _, line)| line)));

    // The margin is the time to turn to the direct method within the round, should the check fail.
    let preceding_seconds = model.predict_preceding_sweeps(count_preceding_sweeps(mesh, spec));
    let spare_seconds =
        policy.deadline.as_secs_f64() / ROUND_MARGIN - preceding_seconds - direct_cost.seconds;
    let recovery_seconds = (RECOVERY_FACTOR - 1.0) * preceding_seconds;
    let context = format!(
        "the deadline is {:?}, and earlier sweeps take about {preceding_seconds:.1} s",
        policy.deadline
    );
    let (jacobi, max_failure_count, choice) = match (options.method, jacobi) {
        (Method::Jacobi, Err(cause)) => {
            return Err(SettingError::new(spec, "method", format!("{cause}; use direct or auto")));
        }
        (Method::Jacobi, Ok((plan, ..))) => (Some(plan), None, format!("jacobi, as set; {context}")),
        (Method::Direct, _) => (None, None, format!("direct, as set; {context}")),
        (Method::Auto, Ok((plan, attempt_seconds, _)))
            if attempt_seconds + recovery_seconds <= spare_seconds =>
        {
            let failure_count = (spare_seconds / attempt_seconds).min(MAX_FAILURE_COUNT) as u8;
            let checks = if failure_count == 1 { "a failed check" } else { "two failed checks" };
            (Some(plan), Some(failure_count), format!("jacobi, then direct after {checks}; {context}"))
        }
        (Method::Auto, Ok(_)) => (
            None,
            None,
            format!("direct, as jacobi leaves no time for a slow run or a failed check; {context}"),
        ),
        (Method::Auto, Err(_)) => (None, None, format!("direct, as jacobi cannot run; {context}")),
    };
    report.push(format!("method: {choice}"));
    Ok((Plan { gains: gains.direct, is_extended_precision, value_bytes, jacobi, max_failure_count }, report))
}
