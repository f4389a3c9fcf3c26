//! Plans Jacobi: the quality of a cold start, and the number of iterations.

use alloc::collections::BTreeSet;
use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;

use nexmoor_core::{Mesh, NodeId, ZoneId};

use crate::linear::accuracy::{IterationTarget, RELATIVE_FLOOR};
use crate::linear::block_jacobi::check::find_open_rows;
use crate::linear::direct::factors::{Front, solve_centrally};
use crate::linear::encoding::get_max_magnitude;
use crate::linear::jacobi::{Jacobi, JacobiPlan};
use crate::linear::system::{System, get_cells, get_zones};

/// The share of the smallest element by which the varying part is assumed to move the solution.
const VARYING_SHARE: f64 = 0.05;
/// A mean over few iterations overestimates the contraction of the slowest.
const MAX_CONTRACTION: f64 = 0.25;
/// This many values with their bounds fit in one payload.
const MAX_VALUE_COUNT: usize = 1_300;

/// Derives the constants from the solution for the constant part.
pub(super) fn plan_jacobi(
    mesh: &Mesh,
    system: &Arc<System>,
    fronts: &[&Front],
    residual_gain: f64,
    target: IterationTarget,
    cancels_echo: bool,
) -> JacobiPlan {
    let constants = system.get_rows().map(|row| system.get_initial_constant(row) * system.get_row_scale(row));
    let solution = solve_centrally(fronts, constants.collect());
    let elements = system.get_rows().zip(&solution).filter(|(row, _)| system.is_solution_row(*row));
    let floor = elements.clone().map(|(_, value)| 0.5 * value.abs()).fold(f64::INFINITY, f64::min);
    let mut plan = JacobiPlan {
        residual_gain,
        expected_floor: 0.0,
        cold_bound: 1.0 / target.floor,
        iteration_count: 0,
        contraction: 0.0,
        timeout_hops: 0,
        target,
    };
    if floor > RELATIVE_FLOOR * get_max_magnitude(elements.clone().map(|(_, value)| *value)) {
        let errors = elements.map(|(row, value)| {
            plan.estimate_response(system, row) * system.get_initial_constant(row) - value
        });
        (plan.cold_bound, plan.expected_floor) =
            ((get_max_magnitude(errors) / floor).min(plan.cold_bound), floor);
    }
    let reduction = (plan.cold_bound + VARYING_SHARE) * residual_gain / target.error;
    let iteration_count =
        Jacobi::new(system.clone(), plan, cancels_echo).predict_iteration_count(mesh, reduction);
    let contraction = 1.0 - libm::pow(reduction, -1.0 / f64::from(iteration_count));
    JacobiPlan { iteration_count, contraction: contraction.min(MAX_CONTRACTION), ..plan }
}

/// Returns the number of rows of the devices that are coupled across the border of `zone`.
fn count_open_rows(mesh: &Mesh, system: &System, zone: ZoneId) -> usize {
    let devices: BTreeSet<NodeId> =
        find_open_rows(mesh, system, zone).iter().map(|row| system.get_row_device(*row)).collect();
    devices.iter().map(|device| system.get_device_rows(*device).len()).sum()
}

/// Checks that a device's couplings, a cell's values and a zone's open sums each fit in one payload.
pub(super) fn check_message_sizes(mesh: &Mesh, system: &System) -> Result<(), String> {
    let count_couplings = |node| {
        let rows = system.get_device_rows(node).iter().flat_map(|row| system.get_coupled_rows(*row));
        rows.filter(|row| system.get_row_device(**row) != node).count()
    };
    let counts = (mesh.get_nodes().map(count_couplings))
        .chain(get_cells(mesh).map(|cell| system.get_zone_rows(mesh, cell).count()))
        .chain(get_zones(mesh).map(|zone| count_open_rows(mesh, system, zone)));
    match counts.max().filter(|count| *count > MAX_VALUE_COUNT) {
        Some(count) => Err(format!(
            "jacobi would send {count} values in one message, and the limit is {MAX_VALUE_COUNT}"
        )),
        None => Ok(()),
    }
}
