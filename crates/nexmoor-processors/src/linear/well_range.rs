//! The range of values in which the linear system describes the aquifer, for each well.
//!
//! The error bound covers the linear system only, so a value outside its range must not settle. Unlike the range of a
//! row, that of a well withholds only its own device's answer.

use alloc::format;
use alloc::sync::Arc;

use nexmoor_core::manifest::SparseMatrix;
use nexmoor_core::stage::{SettingError, Settings, StageError};
use nexmoor_core::{NodeId, Reason};

const KEY: &str = "valid_ranges";

#[derive(Clone)]
pub(super) struct WellRanges {
    wells: Arc<SparseMatrix>,
    /// The minimum and the maximum of each entry of `wells`.
    limits: Arc<[f64]>,
}

impl WellRanges {
    /// Reads the setting `valid_ranges`. The setting `wells` must have been validated.
    pub fn read(settings: &mut Settings<'_>) -> Result<Option<Self>, SettingError> {
        let Some(limits) = settings.get_vector(KEY)? else { return Ok(None) };
        match settings.get_matrix("wells")? {
            Some(wells) if limits.len() == 2 * wells.values.len() => Ok(Some(Self { wells, limits })),
            _ => Err(settings.build_error(KEY, "expected a minimum and a maximum for each entry of wells")),
        }
    }

    /// Checks `values`, which are those at the wells of `node`.
    pub fn check_values(&self, node: NodeId, values: &[f64]) -> Result<(), StageError> {
        for (index, value) in self.wells.get_row_range(node.0).zip(values) {
            let violation = match self.limits.as_chunks().0[index] {
                [minimum, _] if *value < minimum => format!("below min_head_m, {minimum:.3}"),
                [_, maximum] if *value > maximum => format!("above max_head_m, {maximum:.3}"),
                _ => continue,
            };
            let row = self.wells.columns[index] + 1;
            let message = format!("the linear model gives {value:.3} at row {row}, which is {violation}");
            return Err(StageError::new(Reason::OutOfRange, message));
        }
        Ok(())
    }
}
