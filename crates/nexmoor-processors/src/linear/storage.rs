//! The storage term, which makes a solve one backward Euler step: `storage * (x - previous x) + matrix * x = right-hand side`.
//!
//! A device's state is the value of each of its rows, and then each row's **deferred** term: the varying part of a binding
//! round whose iteration has not finished, which the next step applies. A cell's result carries the values beside its
//! devices' answers.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::crypto::{Digest, decode_value, encode_value};
use nexmoor_core::manifest::{SparseMatrix, StageSpec};
use nexmoor_core::stage::{
    Bounded, Context, FinishedDevice, Member, Payload, SettingError, Settings, StageError, StateElement,
    Stateful,
};
use nexmoor_core::{Mesh, NodeId, ZoneId};

use super::system::System;

pub(super) const STORAGE_KEY: &str = "storage";
/// The share of the tolerance that one step's rounding or iteration may take, since the errors of the steps add up.
pub(super) const STEP_ERROR_SHARE: f64 = 1e-3;
/// A stored value drops this many bits, which changes it by under 2e-12 of itself and shortens the table.
const DROPPED_BIT_COUNT: u32 = 14;

pub(super) struct Storage {
    /// The stage's index in the workflow.
    pub stage_index: usize,
    /// For each original row: its storage, divided by the cycles in the step.
    coefficients: Vec<f64>,
    cycle_count: u64,
    initial: Vec<f64>,
}

/// Returns one number for each of `row_count` rows.
fn read_rows(
    settings: &mut Settings<'_>,
    key: &'static str,
    row_count: usize,
) -> Result<Vec<f64>, SettingError> {
    match &settings.require(key, Settings::get_vector)?[..] {
        [value] => Ok(vec![*value; row_count]),
        values if values.len() == row_count => Ok(values.into()),
        values => {
            let message =
                format!("found {} values; expected one number, or {row_count}, one per row", values.len());
            Err(settings.build_error(key, message))
        }
    }
}

impl Storage {
    /// Reads the settings `storage` and `initial`, and adds the term of a step of `cycle_count` cycles to `matrix`.
    pub fn read(
        settings: &mut Settings<'_>,
        matrix: &mut Arc<SparseMatrix>,
        cycle_count: u64,
    ) -> Result<Option<Self>, SettingError> {
        if settings.get_setting(STORAGE_KEY).is_none() {
            return Ok(None);
        }
        let row_count = matrix.get_row_count();
        let mut coefficients = read_rows(settings, STORAGE_KEY, row_count)?;
        if let Some(row) = coefficients.iter().position(|coefficient| *coefficient < 0.0) {
            let message = format!("row {} has {}; expected at least 0", row + 1, coefficients[row]);
            return Err(settings.build_error(STORAGE_KEY, message));
        }
        let initial = read_rows(settings, StageSpec::INITIAL_KEY, row_count)?;
        let stage_index =
            (settings.get_mesh().get_manifest().workflow.find_stage_index(&settings.get_spec().name))
                .ok_or_else(|| settings.build_error(STORAGE_KEY, "the stage is not in the workflow"))?;
        let mut entries = BTreeMap::new();
        for (row, coefficient) in (0..).zip(&mut coefficients) {
            *coefficient /= cycle_count as f64;
            entries.extend(matrix.get_row_entries(row).map(|(column, value)| ((row, column), value)));
            let diagonal = entries.entry((row, row)).or_default();
            if *diagonal < 0.0 && *coefficient > 0.0 {
                let message = format!(
                    "row {} of the matrix has the diagonal {diagonal}; expected at least 0, so negate the system",
                    row + 1
                );
                return Err(settings.build_error(STORAGE_KEY, message));
            }
            *diagonal += *coefficient;
        }
        let entries = entries.into_iter().map(|((row, column), value)| (row, column, value));
        *matrix = Arc::new(SparseMatrix::from_entries(row_count, entries.collect()));
        Ok(Some(Self { stage_index, coefficients, cycle_count, initial }))
    }

    /// Returns the stored values of `member`, and the deferred term of each of its rows.
    fn split_elements<'a>(
        &self,
        system: &System,
        member: &'a Member<'_>,
    ) -> (&'a [f64], impl Iterator<Item = f64> + 'a) {
        let elements = member.stored.get_elements(self.stage_index);
        let (values, deferred) =
            elements.split_at(elements.len().min(system.list_state_rows(member.node).count()));
        (values, deferred.iter().copied().chain(core::iter::repeat(0.0)))
    }

    /// Returns the constant of each row of `member`, plus its storage term and its deferred term. The bound also covers
    /// the rounding of the diagonal.
    pub fn compute_terms(&self, system: &System, member: &Member<'_>) -> Vec<Bounded> {
        let (values, deferred) = self.split_elements(system, member);
        let mut values = values.iter().copied();
        let compute_term = |(&row, deferred): (&u32, f64)| {
            let previous = system.is_solution_row(row).then(|| values.next()).flatten().unwrap_or(0.0);
            let stored = self.coefficients.get(row as usize).map_or(0.0, |storage| storage * previous);
            let value = system.get_constant(row) + stored + deferred / self.cycle_count as f64;
            let magnitude = value.abs() + deferred.abs() + (system.get_entry(row, row) * previous).abs();
            Bounded { value, absolute_error: 2.0 * f64::EPSILON * magnitude }
        };
        system.get_device_rows(member.node).iter().zip(deferred).map(compute_term).collect()
    }
}

/// Returns the state of the devices of `cell`, given `values` at all its rows.
pub(super) fn list_elements(system: &System, mesh: &Mesh, cell: ZoneId, values: &[f64]) -> Vec<f64> {
    let half_step = 1 << (DROPPED_BIT_COUNT - 1);
    let round_value = |value: &f64| {
        f64::from_bits(value.to_bits().wrapping_add(half_step) >> DROPPED_BIT_COUNT << DROPPED_BIT_COUNT)
    };
    let rows = system.get_zone_rows(mesh, cell).zip(values).filter(|(row, _)| system.is_solution_row(*row));
    rows.map(|(_, value)| round_value(value)).collect()
}

/// Returns a cell's result with `elements`. Its `answers` have either reals or bytes, and the result has both.
pub(super) fn attach_elements(answers: Payload, elements: Vec<f64>) -> Payload {
    if elements.is_empty() { answers } else { Payload { reals: elements, bytes: encode_value(&answers) } }
}

impl System {
    /// Returns the constant of `row` plus its storage term at the initial values. Iterations start from the solution for that.
    pub fn get_initial_constant(&self, row: u32) -> f64 {
        let stored = self.storage.as_ref().and_then(|storage| {
            Some(storage.coefficients.get(row as usize)? * storage.initial.get(row as usize)?)
        });
        self.get_constant(row) + stored.unwrap_or(0.0)
    }

    /// Returns the rows of `node` whose values are its state.
    fn list_state_rows(&self, node: NodeId) -> impl Iterator<Item = u32> {
        self.get_device_rows(node).iter().copied().filter(|row| self.is_solution_row(*row))
    }

    /// Returns the elements of `node` after a step, given the `elements` of its cell.
    pub fn select_elements(&self, mesh: &Mesh, node: NodeId, elements: &[f64]) -> Vec<f64> {
        let rows = self.get_zone_rows(mesh, mesh.get_cell(node)).filter(|row| self.is_solution_row(*row));
        let values =
            rows.zip(elements).filter(|(row, _)| self.get_row_device(*row) == node).map(|(_, value)| *value);
        values.chain(self.get_device_rows(node).iter().map(|_| 0.0)).collect()
    }
}

impl Stateful for System {
    fn list_elements(&self, mesh: &Mesh, node: NodeId) -> Vec<StateElement> {
        let rows = self.list_state_rows(node).map(|row| self.get_original_row(row));
        let find_initial = |row: u32| self.storage.as_ref()?.initial.get(row as usize).copied();
        let values =
            rows.map(|row| StateElement { key: row.into(), initial: find_initial(row).unwrap_or(0.0) });
        let name = mesh.get_manifest().devices[node.to_index()].name.as_str();
        let find_deferred_key = |(index, row): (usize, &u32)| match *row < self.get_original_row_count() {
            true => u64::from(*row) | 1 << 32,
            false => Digest::compute("appended row", &(name, index)).to_short(),
        };
        let deferred = self.get_device_rows(node).iter().enumerate().map(find_deferred_key);
        values.chain(deferred.map(|key| StateElement { key, initial: 0.0 })).collect()
    }

    fn compute_elements(
        &self,
        context: &Context<'_>,
        device: &FinishedDevice<'_>,
    ) -> Result<Vec<f64>, StageError> {
        Ok(self.select_elements(context.mesh, device.member.node, &device.cell_result.reals))
    }

    fn defer_round(&self, context: &Context<'_>, member: &Member<'_>) -> Result<Vec<f64>, StageError> {
        let (values, deferred) =
            self.storage.as_ref().ok_or("the system has no storage")?.split_elements(self, member);
        let earlier = deferred.take(self.get_device_rows(member.node).len()).map(Bounded::from).collect();
        let terms = self.add_varying_terms(context, member, earlier)?;
        Ok(values.iter().copied().chain(terms.iter().map(|term| term.value)).collect())
    }

    fn select_previous(&self, node: NodeId, elements: &[f64]) -> Vec<f64> {
        let rows = self.list_state_rows(node).zip(elements);
        rows.filter(|(row, _)| self.is_answer_row(*row)).map(|(_, value)| *value).collect()
    }

    fn abridge_cell_result(&self, cell_result: &Payload) -> Payload {
        let answers = Some(cell_result).filter(|result| !result.reals.is_empty());
        answers.and_then(|result| decode_value(&result.bytes)).unwrap_or_else(|| cell_result.clone())
    }
}
