//! Wells: the rows at which a device's varying part applies and whose values it reads, whoever holds those rows.
//!
//! The solvers connect a device only to the rows that it holds. So a well at another device's row `r` becomes two
//! appended rows, which the well's device holds: a transfer row `d * t = share * varying`, with `-d * t` added to row
//! `r`, and a copy row `d * (c - x[r]) = 0`. The original unknowns keep their exact values, and an H-matrix stays one.

use alloc::format;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Setting, SparseMatrix};
use nexmoor_core::stage::{SettingError, Settings};

use super::sparse::{get_row_scale, validate_structure};

/// The largest deviation from 1 of the sum of one device's shares.
const SHARE_TOLERANCE: f64 = 1e-9;

/// How one row is connected to the device that holds it.
#[derive(Clone, Copy, Default)]
pub(super) struct RowRole {
    /// The fraction of the device's varying part that is added to the row's right-hand side.
    pub share: f64,
    /// Whether the row's value is in the device's answer.
    pub is_answer: bool,
    /// Whether the row is a transfer row, whose value is no element of the original solution.
    pub is_transfer: bool,
    /// The original row of a copy row.
    pub copied_row: Option<u32>,
}

/// Returns the setting `wells`: the shares, with one row per device and one column per row of the system.
pub(super) fn read_wells(
    settings: &mut Settings<'_>,
    row_count: usize,
) -> Result<Option<Arc<SparseMatrix>>, SettingError> {
    let (mesh, setting) = (settings.get_mesh(), settings.get_setting("wells"));
    let refuse = |message| settings.build_error("wells", message);
    let wells = match setting {
        None => return Ok(None),
        Some(Setting::Matrix(wells)) if wells.get_row_count() == mesh.get_node_count() => wells,
        Some(_) => return Err(refuse("expected a matrix of shares with one row per device".into())),
    };
    validate_structure(wells, row_count).map_err(refuse)?;
    for (index, device) in (0..).zip(&mesh.get_manifest().devices) {
        let mut shares = wells.get_row_entries(index).map(|well| well.1);
        let total: f64 = shares.clone().sum();
        if shares.any(|share| share < 0.0) || (total != 0.0 && (total - 1.0).abs() > SHARE_TOLERANCE) {
            let name = &device.name;
            return Err(refuse(format!(
                "the shares of device {name} add up to {total}; expected non-negative shares that add up to 1 or 0"
            )));
        }
    }
    Ok(Some(wells.clone()))
}

/// Appends the rows that `wells` need to `matrix` and `row_devices`, and returns the role of every row.
pub(super) fn attach_wells(
    wells: &SparseMatrix,
    matrix: &mut Arc<SparseMatrix>,
    row_devices: &mut Vec<NodeId>,
) -> Vec<RowRole> {
    let original_rows = 0..row_devices.len() as u32;
    let (mut roles, mut entries) = (vec![RowRole::default(); row_devices.len()], Vec::new());
    for device in (0..wells.get_row_count() as u32).map(NodeId) {
        let device_wells = wells.get_row_entries(device.0);
        // Copying all of a device's wells or none keeps its answer in the order of the original rows.
        let holds_all_wells = device_wells.clone().all(|(row, _)| row_devices[row as usize] == device);
        for (row, share) in device_wells {
            if holds_all_wells {
                roles[row as usize] = RowRole { share, is_answer: true, ..RowRole::default() };
                continue;
            }
            let (copy_row, weight) = (roles.len() as u32, 1.0 / get_row_scale(matrix, row));
            entries.extend([(copy_row, copy_row, weight), (copy_row, row, -weight)]);
            roles.push(RowRole { is_answer: true, copied_row: Some(row), ..RowRole::default() });
            if share != 0.0 {
                let transfer_row = copy_row + 1;
                entries.extend([(transfer_row, transfer_row, weight), (row, transfer_row, -weight)]);
                roles.push(RowRole { share, is_transfer: true, ..RowRole::default() });
            }
        }
        row_devices.resize(roles.len(), device);
    }
    if !entries.is_empty() {
        for row in original_rows {
            entries.extend(matrix.get_row_entries(row).map(|(column, value)| (row, column, value)));
        }
        *matrix = Arc::new(SparseMatrix::from_entries(roles.len(), entries));
    }
    roles
}
