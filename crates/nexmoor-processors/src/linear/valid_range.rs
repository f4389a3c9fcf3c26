//! The range of each row in which the linear system describes the aquifer.
//!
//! A dry cell or a boundary that changes state changes every head, and the error bound covers the linear system only.
//! So a stage has no result unless all rows are in range. Each zone appends its worst violation to its upward payload.
//!
//! The water that a transient model misses outside its range stays missing when its heads return. So if it promises a
//! `head_tolerance_m`, each row stores its **excess**: the sum of its distances beyond the range, less its distances
//! within since. The check adds that to the row's value.
//!
//! That repays the missing water only while the aquifer stores at least as much outside the range as within. Below a row's
//! **dry head** it stores nothing, so its excess becomes permanent, and only the operator can set the heads again.

use alloc::format;
use alloc::sync::Arc;

use nexmoor_core::manifest::SparseMatrix;
use nexmoor_core::stage::{Payload, SettingError, Settings, StageError};
use nexmoor_core::{Mesh, Reason};

use super::storage::STORAGE_KEY;

const KEY: &str = "row_ranges";
const DRY_HEADS_KEY: &str = "dry_heads";
/// The excess of a row that has been below its dry head. Adding any head leaves it unchanged.
const DRY_EXCESS: f64 = -1e30;

/// A value outside the range of its row.
#[derive(Clone, Copy)]
pub(super) struct Violation {
    row: u32,
    value: f64,
}

/// Appends `violation` to `payload`. The last byte says whether there is one.
pub(super) fn append_violation(payload: &mut Payload, violation: Option<Violation>) {
    if let Some(Violation { row, value }) = violation {
        payload.reals.push(value);
        payload.bytes.extend(row.to_le_bytes());
    }
    payload.bytes.push(violation.is_some().into());
}

/// Removes what [`append_violation`] appended.
pub(super) fn remove_violation(payload: &mut Payload) -> Result<Option<Violation>, StageError> {
    let mut remove_fields = || {
        if payload.bytes.pop()? == 0 {
            return Some(None);
        }
        let row = u32::from_le_bytes(*payload.bytes.last_chunk()?);
        payload.bytes.truncate(payload.bytes.len() - size_of::<u32>());
        Some(Some(Violation { row, value: payload.reals.pop()? }))
    };
    remove_fields().ok_or_else(|| "a zone's payload lacks its range check".into())
}

#[derive(Clone)]
pub(super) struct ValidRanges {
    wells: Option<Arc<SparseMatrix>>,
    /// The minimum and the maximum of each row of the setting `matrix`.
    limits: Arc<[f64]>,
    /// Whether the state holds each row's excess.
    pub has_excesses: bool,
    /// The dry head of each row, or none.
    dry_heads: Arc<[f64]>,
}

impl ValidRanges {
    /// Reads the settings `row_ranges` and `dry_heads`.
    pub fn read(settings: &mut Settings<'_>, row_count: u32) -> Result<Option<Self>, SettingError> {
        let Some(limits) = settings.get_vector(KEY)? else { return Ok(None) };
        if limits.len() != 2 * row_count as usize {
            return Err(settings.build_error(KEY, "expected a minimum and a maximum for each row of matrix"));
        }
        let has_excesses = settings.get_mesh().get_policy().has_timed_state()
            && [STORAGE_KEY, "head_tolerance_m"]
                .iter()
                .all(|key| settings.get_spec().settings.contains_key(*key));
        let dry_heads = settings.get_vector(DRY_HEADS_KEY)?;
        if dry_heads.as_ref().is_some_and(|heads| !has_excesses || heads.len() != row_count as usize) {
            let message =
                "it needs storage, row_ranges and head_tolerance_m, and a value for each row of matrix";
            return Err(settings.build_error(DRY_HEADS_KEY, message));
        }
        let (wells, dry_heads) = (settings.get_matrix("wells")?, dry_heads.unwrap_or_default());
        Ok(Some(Self { wells, limits, has_excesses, dry_heads }))
    }

    /// Returns the excess of `row` after a step to `value`, given its earlier `excess`. It is negative below the range.
    pub fn compute_excess(&self, row: u32, value: f64, excess: f64) -> f64 {
        if self.dry_heads.get(row as usize).is_some_and(|dry_head| value < *dry_head) {
            return DRY_EXCESS;
        }
        let value = value + excess;
        self.find_limit(Violation { row, value }).map_or(0.0, |limit| value - limit)
    }

    /// Returns the limit that `violation` has passed, if any. The rows that wells append have none.
    fn find_limit(&self, Violation { row, value }: Violation) -> Option<f64> {
        let [minimum, maximum] = *self.limits.as_chunks().0.get(row as usize)?;
        (value < minimum).then_some(minimum).or((value > maximum).then_some(maximum))
    }

    /// Returns the candidate that is farthest outside its range.
    pub fn select_worst(&self, candidates: impl IntoIterator<Item = Violation>) -> Option<Violation> {
        let measure_excess =
            |candidate: Violation| Some((candidate, candidate.value - self.find_limit(candidate)?));
        let violations = candidates.into_iter().filter_map(measure_excess);
        Some(violations.max_by(|(_, left), (_, right)| left.abs().total_cmp(&right.abs()))?.0)
    }

    /// Returns the worst of `values`, which are pairs of a row and its value.
    pub fn find_violation(&self, values: impl Iterator<Item = (u32, f64)>) -> Option<Violation> {
        self.select_worst(values.map(|(row, value)| Violation { row, value }))
    }

    /// Returns the stage's error if `violation` is larger than `absolute_error`, which bounds the error of its value.
    pub fn check_violation(
        &self,
        mesh: &Mesh,
        violation: Violation,
        absolute_error: f64,
    ) -> Result<(), StageError> {
        let Violation { row, value } = violation;
        let Some(limit) = self.find_limit(violation).filter(|limit| (value - limit).abs() > absolute_error)
        else {
            return Ok(());
        };
        let has_well = |index| {
            self.wells
                .as_ref()
                .is_some_and(|wells| wells.get_row_entries(index).any(|(other, _)| other == row))
        };
        let device = (0..).zip(&mesh.get_manifest().devices).find(|(index, _)| has_well(*index));
        let well = device.map(|(_, device)| format!(", the well of {}", device.name)).unwrap_or_default();
        if self.has_excesses && value <= DRY_EXCESS {
            let message = format!(
                "the linear model has been below dry_head_m at row {}{well}, so its heads are unknown; write the true \
                 heads as initial_head_m, and raise the stage's state_version",
                row + 1
            );
            return Err(StageError::new(Reason::OutOfRange, message));
        }
        let relation = if value < limit { "below min_head_m" } else { "above max_head_m" };
        let excess = if self.has_excesses { " with the excess of the earlier cycles" } else { "" };
        let message = format!(
            "the linear model gives {value:.3}{excess} at row {}{well}, which is {relation}, {limit:.3}",
            row + 1
        );
        Err(StageError::new(Reason::OutOfRange, message))
    }
}
