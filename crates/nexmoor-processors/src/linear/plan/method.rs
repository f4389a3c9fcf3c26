//! Selects the method of a solve, and the units of Jacobi, from their predicted times.
//!
//! `journal/decisions/linear-auto.md` and `journal/decisions/jacobi-round.md` compare the predictions with measurements.

use alloc::format;
use alloc::string::String;

use nexmoor_core::Mesh;

use super::block_jacobi::{BlockKind, PlannedBlocks};
use crate::linear::prediction::JacobiCost;
use crate::linear::{Method, Options, Unit};

/// The slowest rounds take about this many times the predicted time.
const ROUND_MARGIN: f64 = 1.5;
/// The same for the prediction of a whole round with an iteration, which is fitted to the slower seeds.
const CHECKED_ROUND_MARGIN: f64 = 1.15;
/// After an outage the deadline must hold too, and the earlier phases then take about this many times as long.
const RECOVERY_FACTOR: f64 = 3.0;
/// From this size on, some device fails during the iteration in too many rounds, so `auto` does not iterate on every device.
const MAX_AUTO_DEVICE_COUNT: usize = 1_000;
/// The most failed checks before a round turns to the direct method. Moving the rows of one faulty host takes up to three.
const MAX_FAILURE_COUNT: u8 = 4;

/// The predicted times that the selection rests on.
pub(super) struct RoundTimes<'a> {
    /// The phases before the solve.
    pub preceding_seconds: f64,
    pub direct_seconds: f64,
    pub jacobi: &'a JacobiCost,
}

/// The ways in which the system can be iterated. Each error says why one cannot run.
pub(super) struct Candidates<'a> {
    pub devices: Result<(), String>,
    pub plan_blocks: &'a dyn Fn(BlockKind) -> Result<PlannedBlocks, String>,
    /// Whether few exchanges between neighbors solve it.
    pub is_local: bool,
    /// Whether a stage reads the result in the next cycle. An abandoned iteration would leave it an older one.
    pub has_feedback: bool,
    /// Whether a stage reads the result in the same round. Its stored state may not depend on an iteration.
    pub has_downstream: bool,
}

/// How a round starts. It turns to the direct method after `max_failure_count` failed checks.
pub(super) enum Choice {
    Direct,
    Devices { max_failure_count: u8 },
    Blocks { blocks: PlannedBlocks, max_failure_count: u8 },
}

/// Returns the failed checks for which a round of `round_seconds` has time, so that the direct method still meets the deadline.
fn count_failures(mesh: &Mesh, times: &RoundTimes<'_>, round_seconds: f64) -> u8 {
    let spare_seconds = mesh.get_policy().deadline.as_secs_f64() - round_seconds - times.direct_seconds;
    let attempt_seconds = round_seconds - mesh.get_round_time().as_secs_f64();
    ((spare_seconds / attempt_seconds) as u8).clamp(1, MAX_FAILURE_COUNT)
}

fn is_on_time(mesh: &Mesh, round_seconds: f64) -> bool {
    CHECKED_ROUND_MARGIN * round_seconds <= mesh.get_policy().deadline.as_secs_f64()
}

/// Selects the shards, unless they miss the deadline and the regions of a local system are faster.
fn select_blocks(mesh: &Mesh, candidates: &Candidates<'_>) -> Result<PlannedBlocks, String> {
    let shards = (candidates.plan_blocks)(BlockKind::Shards)?;
    let is_considered = candidates.is_local && !is_on_time(mesh, shards.round_seconds);
    let regions = is_considered.then(|| (candidates.plan_blocks)(BlockKind::Regions).ok()).flatten();
    Ok(regions.filter(|regions| regions.round_seconds < shards.round_seconds).unwrap_or(shards))
}

/// Selects the smallest units that meet the deadline, or else the fastest.
fn select_units(
    mesh: &Mesh,
    unit: Option<Unit>,
    times: &RoundTimes<'_>,
    candidates: Candidates<'_>,
) -> Result<(Choice, String), String> {
    let device_seconds = times.jacobi.round_seconds;
    let is_slow = candidates.devices.is_err() || !is_on_time(mesh, device_seconds);
    let blocks = match unit {
        Some(Unit::Shard) => Some((candidates.plan_blocks)(BlockKind::Shards)?),
        None if is_slow => select_blocks(mesh, &candidates).ok(),
        _ => None,
    };
    let is_better = |blocks: &PlannedBlocks| {
        unit.is_some() || candidates.devices.is_err() || blocks.round_seconds < device_seconds
    };
    let Some(blocks) = blocks.filter(is_better) else {
        let max_failure_count = count_failures(mesh, times, device_seconds);
        return candidates.devices.map(|()| (Choice::Devices { max_failure_count }, "jacobi, as set".into()));
    };
    let reason = match (unit, candidates.devices) {
        (Some(_), _) => "jacobi with a unit for each zone, as set".into(),
        (None, Err(cause)) => format!("jacobi with a unit for each zone, as {cause}"),
        (None, Ok(())) => format!(
            "jacobi with a unit for each zone, as a round would take {device_seconds:.0} s with one for each device, \
             and takes {:.0} s",
            blocks.round_seconds
        ),
    };
    Ok((
        Choice::Blocks { max_failure_count: count_failures(mesh, times, blocks.round_seconds), blocks },
        reason,
    ))
}

/// Selects Jacobi if even a failed check meets the deadline, or if the system is local and a usual round does. The shards are then
/// the units, if the mesh has several.
fn select_automatically(
    mesh: &Mesh,
    times: &RoundTimes<'_>,
    candidates: Candidates<'_>,
) -> (Choice, &'static str) {
    let (policy, &JacobiCost { failure_seconds, round_seconds, .. }) = (mesh.get_policy(), times.jacobi);
    let worst_seconds =
        ROUND_MARGIN * (RECOVERY_FACTOR * times.preceding_seconds + failure_seconds + times.direct_seconds);
    let stall_seconds = failure_seconds + mesh.get_round_timeout().as_secs_f64();
    let is_small = mesh.get_node_count() < MAX_AUTO_DEVICE_COUNT;
    if !is_small && !candidates.is_local {
        return (
            Choice::Direct,
            "direct, as jacobi needs many exchanges, and this mesh has too many devices",
        );
    } else if worst_seconds > policy.period.saturating_sub(policy.input_window).as_secs_f64() {
        return (
            Choice::Direct,
            "direct, as jacobi leaves no time for a slow run or a failed check within the period",
        );
    }
    let is_timely = stall_seconds + worst_seconds <= policy.deadline.as_secs_f64()
        || (candidates.is_local && mesh.get_shards().len() == 1 && is_on_time(mesh, round_seconds));
    if is_small && is_timely && candidates.devices.is_ok() {
        return (Choice::Devices { max_failure_count: 1 }, "jacobi, then direct after a failed check");
    }
    match candidates.is_local.then(|| select_blocks(mesh, &candidates)) {
        Some(Ok(blocks)) if is_on_time(mesh, blocks.round_seconds) => (
            Choice::Blocks { blocks, max_failure_count: 1 },
            "jacobi with a unit for each zone, then direct after a failed check",
        ),
        Some(_) => (Choice::Direct, "direct, as a round with jacobi would miss the deadline"),
        None => (Choice::Direct, "direct, as jacobi leaves no time for a slow run or a failed check"),
    }
}

/// Returns the method with the reason for the report, or why the one that `options` sets cannot run.
pub(super) fn select_method(
    mesh: &Mesh,
    options: &Options,
    times: &RoundTimes<'_>,
    candidates: Candidates<'_>,
) -> Result<(Choice, String), String> {
    let (choice, reason) = match options.method {
        Method::Direct => (Choice::Direct, "direct, as set"),
        Method::Auto if candidates.has_feedback => {
            (Choice::Direct, "direct, as a stage reads the previous result")
        }
        Method::Auto if candidates.has_downstream => (Choice::Direct, "direct, as a stage reads the result"),
        Method::Auto => select_automatically(mesh, times, candidates),
        Method::Jacobi => return select_units(mesh, options.unit, times, candidates),
        Method::BlockJacobi => {
            let blocks = (candidates.plan_blocks)(BlockKind::DeepZones)?;
            let max_failure_count = count_failures(mesh, times, blocks.round_seconds);
            (Choice::Blocks { blocks, max_failure_count }, "block_jacobi, as set")
        }
    };
    Ok((choice, reason.into()))
}
