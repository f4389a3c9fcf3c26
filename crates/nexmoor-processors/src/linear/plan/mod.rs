//! The planner's analysis of a system: its gains, the choice of a method, and the report.
//!
//! The [`Plan`] is a few dozen numbers, stored in the stage's settings. Agents derive everything else.

mod block_jacobi;
mod jacobi;
mod method;

use alloc::format;
use alloc::string::{String, ToString};
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::Mesh;
use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{Preparation, SettingError, StageCost};
use serde::{Deserialize, Serialize};

pub(super) use self::block_jacobi::MAX_OVERLAP;
use self::block_jacobi::{BlockKind, can_host_shards, plan_block_jacobi};
use self::jacobi::{check_message_sizes, plan_jacobi};
use self::method::{Candidates, Choice, RoundTimes, select_method};
use super::accuracy::{IterationTarget, RELATIVE_FLOOR};
use super::block_jacobi::BlockJacobiPlan;
use super::direct::factors::{Factors, MatrixKind};
use super::direct::{Direct, DirectGains};
use super::encoding::MAX_VALUE_BYTES;
use super::gains::compute_gains;
use super::jacobi::JacobiPlan;
use super::prediction::{Cost, Model};
use super::real::DoubleDouble;
use super::singularity::RoundedMatrix;
use super::system::System;
use super::{Method, Options};

/// A system is local if its gain is at most this, which bounds the spectral radius by 0.5. A time step of a transient aquifer is.
const MAX_LOCAL_GAIN: f64 = 2.0;

/// How far a phase's upper bound on the solution typically exceeds its lower bound, for a dominant diagonal.
const NORM_BOUND_RATIO: f64 = 4.0;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Plan {
    pub gains: DirectGains,
    /// Whether the direct method computes in [`DoubleDouble`].
    pub is_extended_precision: bool,
    /// The bytes per value of the first direct phase.
    pub value_bytes: u8,
    /// Present if a round starts with block Jacobi.
    pub block_jacobi: Option<BlockJacobiPlan>,
    /// The failed checks after which a round turns to the direct method, or `None` for never.
    pub max_failure_count: Option<u8>,
    /// Present if a round starts with Jacobi.
    pub jacobi: Option<JacobiPlan>,
    /// Whether the units of `block_jacobi` are the shards.
    pub has_shard_units: bool,
}

fn format_cost(cost: Cost) -> String {
    format!("predicted {:.1} s and {:.1} kB per device", cost.seconds, cost.bytes / 1e3)
}

/// Returns what an iteration adds to a round, whose own prediction covers one direct phase and the way down.
fn compute_added_cost(cost: Cost, direct_cost: Cost) -> Cost {
    Cost { seconds: (cost.seconds - direct_cost.seconds).max(0.0), ..cost }
}

fn format_added_cost(cost: Cost, direct_cost: Cost) -> String {
    format!("{} more than direct", format_cost(compute_added_cost(cost, direct_cost)))
}

fn build_preparation(notes: Vec<String>, direct_cost: Cost, iteration_cost: Option<Cost>) -> Preparation {
    let Cost { seconds, bytes } =
        iteration_cost.map_or(direct_cost, |cost| compute_added_cost(cost, direct_cost));
    let cost = StageCost { time_s: seconds, sent_bytes: bytes, is_iterative: iteration_cost.is_some() };
    Preparation { notes, cost: Some(cost) }
}

/// Returns the number of phases before a stage can start: one for input collection, and one for each level of
/// upstream stages that themselves have upstream stages. The first level is usually a pre-aggregation.
fn count_preceding_sweeps(mesh: &Mesh, spec: &StageSpec) -> usize {
    let stages = &mesh.get_manifest().workflow.stages;
    let count_sweeps = |spec: &StageSpec, counts: &[usize]| {
        let upstream =
            spec.get_upstream_indexes().filter_map(|index| Some((counts.get(index)?, &stages[index])));
        upstream.map(|(count, stage)| count + usize::from(!stage.upstream.is_empty())).max().unwrap_or(1)
    };
    let mut counts = Vec::new();
    stages.iter().for_each(|stage| counts.push(count_sweeps(stage, &counts)));
    count_sweeps(spec, &counts)
}

/// Analyzes the system of `spec`. Returns the plan and its part of the report.
pub(super) fn build_plan(
    mesh: &Mesh,
    spec: &StageSpec,
    system: &Arc<System>,
    options: &Options,
) -> Result<(Plan, Preparation), SettingError> {
    let refuse_matrix = |message: String| SettingError::new(spec, "matrix", message);
    let (model, policy) = (Model::new(mesh), mesh.get_policy());
    let rounded_matrix = RoundedMatrix::new(mesh, system, options.is_matrix_exact);
    rounded_matrix.check_row_sums().map_err(refuse_matrix)?;
    let factors: Factors = Factors::new(mesh, system.clone(), MatrixKind::Original);
    let fronts = factors.get_all_fronts(mesh).map_err(|error| refuse_matrix(error.to_string()))?;
    rounded_matrix.check_null_vectors(&fronts).map_err(refuse_matrix)?;
    let mut gains = compute_gains(mesh, system, &factors, &fronts).map_err(refuse_matrix)?;
    let norm_ratio = NORM_BOUND_RATIO * fronts[0].subtree_norm.min(gains.direct.scaled_input).max(1.0);
    // The ratio is larger for a rough right-hand side, which a trial phase on the constant part detects.
    let is_trial_inaccurate = || {
        let accuracy = Direct::<f64>::new(mesh, system.clone(), gains.direct.clone()).predict_accuracy(mesh);
        accuracy
            .is_ok_and(|accuracy| accuracy.get_relative_error(0.0, RELATIVE_FLOOR) > 0.5 * policy.tolerance)
    };
    let is_extended_precision =
        gains.direct.rounding * norm_ratio > RELATIVE_FLOOR * policy.tolerance || is_trial_inaccurate();
    if is_extended_precision {
        let extended = Factors::<DoubleDouble>::new(mesh, system.clone(), MatrixKind::Original);
        let extended = extended.get_all_fronts(mesh).map_err(|error| refuse_matrix(error.to_string()))?;
        gains = compute_gains(mesh, system, &factors, &extended).map_err(refuse_matrix)?;
    }
    // The root cannot see the smallest value, so it cannot tell whether a shorter encoding has cost that its digits.
    let value_bytes = options.value_bytes.unwrap_or(MAX_VALUE_BYTES);
    let direct_cost = model.predict_direct(&fronts, value_bytes);
    // The check of the valid ranges is a further phase, with shorter messages.
    let checked_cost =
        options.valid_ranges.as_ref().map(|_| Cost { seconds: 2.0 * direct_cost.seconds, ..direct_cost });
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
    let mut plan = Plan {
        gains: gains.direct,
        is_extended_precision,
        value_bytes,
        block_jacobi: None,
        max_failure_count: None,
        jacobi: None,
        has_shard_units: false,
    };
    let refuse_method =
        |cause: &str| SettingError::new(spec, "method", format!("{cause}; use direct or auto"));
    let Some(residual_gain) = gains.residual else {
        let cause =
            "the matrix is not an H-matrix (diagonally dominant after scaling), so Jacobi may diverge";
        report.extend([format!("jacobi: {cause}"), "method: direct, as jacobi cannot run".into()]);
        return match options.method {
            Method::Auto | Method::Direct => Ok((plan, build_preparation(report, direct_cost, checked_cost))),
            _ => Err(refuse_method(cause)),
        };
    };
    let mut jacobi = plan_jacobi(
        mesh,
        system,
        &fronts,
        residual_gain,
        IterationTarget::new(mesh, spec),
        options.cancels_echo,
    );
    let prediction = model.predict_jacobi(system, jacobi.iteration_count);
    jacobi.timeout_hops = prediction.timeout_hops;
    report.push(format!(
        "jacobi: spectral radius at most {:.6}; about {} iterations; {}",
        1.0 - 1.0 / residual_gain,
        jacobi.iteration_count,
        format_added_cost(prediction.cost, direct_cost)
    ));
    if options.overlap.is_some() && !matches!(options.method, Method::Jacobi | Method::BlockJacobi) {
        report.push("warning: overlap has no effect unless method is jacobi or block_jacobi".into());
    }
    let times = RoundTimes {
        preceding_seconds: model.predict_preceding_phases(count_preceding_sweeps(mesh, spec)),
        direct_seconds: checked_cost.unwrap_or(direct_cost).seconds,
        jacobi: &prediction,
    };
    let plan_blocks = |kind| {
        let kind = if kind == BlockKind::Shards && !can_host_shards(mesh, system) {
            BlockKind::DeepZones
        } else {
            kind
        };
        plan_block_jacobi(mesh, &model, system, (kind, options.overlap), jacobi)
    };
    let workflow = &mesh.get_manifest().workflow;
    let candidates = Candidates {
        devices: check_message_sizes(mesh, system),
        plan_blocks: &plan_blocks,
        is_local: residual_gain <= MAX_LOCAL_GAIN,
        has_feedback: (workflow.find_stage_index(&spec.name))
            .is_some_and(|index| workflow.list_previous_readers(index).next().is_some()),
        has_downstream: workflow.has_downstream(spec),
    };
    let (choice, reason) =
        select_method(mesh, options, &times, candidates).map_err(|cause| refuse_method(&cause))?;
    let iteration_cost = match choice {
        Choice::Direct => checked_cost,
        Choice::Devices { max_failure_count } => {
            (plan.jacobi, plan.max_failure_count) = (Some(jacobi), Some(max_failure_count));
            Some(prediction.cost)
        }
        Choice::Blocks { blocks, max_failure_count } => {
            report.push(format!(
                "block_jacobi: {}; {}",
                blocks.line,
                format_added_cost(blocks.cost, direct_cost)
            ));
            plan.has_shard_units = blocks.plan.decomposition.has_shard_units;
            (plan.block_jacobi, plan.max_failure_count) = (Some(blocks.plan), Some(max_failure_count));
            Some(blocks.cost)
        }
    };
    report.push(format!(
        "method: {reason}; the deadline is {:?}, and earlier phases take about {:.1} s",
        policy.deadline, times.preceding_seconds
    ));
    Ok((plan, build_preparation(report, direct_cost, iteration_cost)))
}
