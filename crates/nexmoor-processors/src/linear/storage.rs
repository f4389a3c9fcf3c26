//! The storage term, which makes a solve one backward Euler step: `storage * (x - previous x) + matrix * x = right-hand side`.
//!
//! A device's state is the value of each of its rows, and then each row's **deferred** term: the varying part of a binding
//! round without a result, which the next step applies. The rows' [excesses](super::valid_range) may follow. A cell's result
//! carries the values beside its devices' answers.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::crypto::{Digest, decode_value, encode_value};
use nexmoor_core::manifest::{Policy, SparseMatrix, StageSpec};
use nexmoor_core::stage::{
    Bounded, Context, FinishedDevice, Member, Payload, ROUNDING_LIMIT, SettingError, Settings, StageError,
    StateElement, Stateful,
};
use nexmoor_core::{Mesh, NodeId, ZoneId};

use super::solver::decode_result;
use super::step_schedule::get_step_length;
use super::system::System;
use super::valid_range::ValidRanges;

pub(super) const STORAGE_KEY: &str = "storage";
/// The share of the tolerance that one step's rounding or iteration may take, since the errors of the steps add up.
const STEP_ERROR_SHARE: f64 = 1e-6;
/// The same under `numerics_version` 2.
const LEGACY_STEP_ERROR_SHARE: f64 = 1e-3;
/// The bits that a stored value drops under `numerics_version` 2.
const DROPPED_BIT_COUNT: u32 = 14;
/// Added to a row, these are the keys of its deferred term and of its excess. The row itself is the key of its value.
const DEFERRED_KEY: u64 = 1 << 32;
const EXCESS_KEY: u64 = 2 << 32;
/// The key of the deferred term of every copy row, which is 0.
const UNUSED_KEY: u64 = 3 << 32;

pub(super) struct Storage {
    /// The stage's index in the workflow.
    pub stage_index: usize,
    /// For each original row: its storage, divided by `step_length`.
    coefficients: Vec<f64>,
    /// The lengths of the step and of a regular cycle, in the time in which the flows are volumes.
    step_length: f64,
    cycle_length: f64,
    initial: Vec<f64>,
    /// No mode of the system decays at a higher rate in a regular cycle.
    pub max_rate: f64,
    /// A step multiplies the largest error of the values by at most this, if the matrix is diagonally dominant.
    contraction: f64,
    /// The ranges, if the state holds the rows' excesses.
    excess_ranges: Option<ValidRanges>,
}

/// Returns the share of the tolerance that one time step aims at.
pub(super) fn get_step_error_share(policy: &Policy) -> f64 {
    match policy.has_timed_state() {
        true => STEP_ERROR_SHARE.max(ROUNDING_LIMIT / policy.tolerance).min(LEGACY_STEP_ERROR_SHARE),
        false => LEGACY_STEP_ERROR_SHARE,
    }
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
    /// Reads the settings `storage` and `initial`, and adds the term of a step of `cycle_count` regular cycles to `matrix`.
    /// The system's flows are volumes in `period_s`, or else in such a cycle.
    pub fn read(
        settings: &mut Settings<'_>,
        matrix: &mut Arc<SparseMatrix>,
        cycle_count: f64,
        period_s: Option<f64>,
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
        let policy = settings.get_mesh().get_policy();
        let period_s = period_s.filter(|_| policy.has_timed_state());
        let cycle_length = period_s.map_or(1.0, |period_s| policy.period.as_secs_f64() / period_s);
        let step_length = cycle_count * cycle_length;
        let (mut entries, mut max_rate, mut contraction) = (BTreeMap::new(), 0.0_f64, 0.0_f64);
        for (row, coefficient) in (0..).zip(&mut coefficients) {
            let sum_row = |get_term: &dyn Fn(u32, f64) -> f64| {
                matrix.get_row_entries(row).map(|(column, value)| get_term(column, value)).sum::<f64>()
            };
            if *coefficient > 0.0 {
                max_rate = max_rate.max(sum_row(&|_, value| value.abs()) * cycle_length / *coefficient);
                let surplus = sum_row(&|column, value| if column == row { value } else { -value.abs() });
                contraction = contraction.max(1.0 / (1.0 + surplus.max(0.0) * step_length / *coefficient));
            }
            *coefficient /= step_length;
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
        Ok(Some(Self {
            stage_index,
            coefficients,
            step_length,
            cycle_length,
            initial,
            max_rate,
            contraction,
            excess_ranges: ValidRanges::read(settings, row_count as u32)?
                .filter(|ranges| ranges.has_excesses),
        }))
    }

    /// Returns the length of the round's cycle, in the time in which the flows are volumes.
    pub fn get_cycle_length(&self, context: &Context<'_>) -> f64 {
        let policy = context.mesh.get_policy();
        let cycle = context.cycle.filter(|_| policy.has_timed_state());
        self.cycle_length * cycle.map_or(1.0, |cycle| get_step_length(policy, cycle))
    }

    /// Returns whether the round takes other steps than one of a regular cycle.
    pub fn needs_other_steps(&self, context: &Context<'_>) -> bool {
        context.count_skipped_cycles(self.stage_index) > 0
            || self.get_cycle_length(context) != self.cycle_length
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
    /// the rounding of the diagonal, and the error that [`System::replace_values`] has appended to the elements.
    pub fn compute_terms(&self, system: &System, member: &Member<'_>) -> Vec<Bounded> {
        let (values, deferred) = self.split_elements(system, member);
        let error_index = values.len()
            + system.get_device_rows(member.node).len()
            + system.list_excess_rows(member.node).count();
        let error = member.stored.get_elements(self.stage_index).get(error_index).copied().unwrap_or(0.0);
        let mut values = values.iter().copied();
        let compute_term = |(&row, deferred): (&u32, f64)| {
            let previous = system.is_solution_row(row).then(|| values.next()).flatten().unwrap_or(0.0);
            let [stored, stored_error] = [previous, error]
                .map(|value| self.coefficients.get(row as usize).map_or(0.0, |storage| storage * value));
            let value = system.get_constant(row) + stored + deferred / self.step_length;
            let magnitude = value.abs() + deferred.abs() + (system.get_entry(row, row) * previous).abs();
            Bounded { value, absolute_error: 2.0 * f64::EPSILON * magnitude + stored_error }
        };
        system.get_device_rows(member.node).iter().zip(deferred).map(compute_term).collect()
    }
}

/// Returns the state of the devices of `cell`, given `values` at all its rows.
pub(super) fn list_elements(system: &System, mesh: &Mesh, cell: ZoneId, values: &[f64]) -> Vec<f64> {
    let half_step = 1 << (DROPPED_BIT_COUNT - 1);
    let round_value = |value: &f64| match mesh.get_policy().has_timed_state() {
        true => *value,
        false => {
            f64::from_bits(value.to_bits().wrapping_add(half_step) >> DROPPED_BIT_COUNT << DROPPED_BIT_COUNT)
        }
    };
    let rows = system.get_zone_rows(mesh, cell).zip(values).filter(|(row, _)| system.is_solution_row(*row));
    rows.map(|(_, value)| round_value(value)).collect()
}

/// Returns a cell's result with `elements`. Its `answers` have either reals or bytes, and the result has both.
pub(super) fn attach_elements(answers: Payload, elements: Vec<f64>) -> Payload {
    if elements.is_empty() { answers } else { Payload { reals: elements, bytes: encode_value(&answers) } }
}

/// Gives each deferred term in one device's `elements` whose key is by position the key of its well's row.
///
/// The earlier manifest is unknown, so the order tells that row. The values of the copy rows follow those of the original
/// rows, and have the keys of the wells' rows. A copy row's term is 0, and that of its transfer row, if any, comes next.
fn convert_position_keys(elements: &mut [(u64, f64)]) {
    let keys = elements.iter().map(|(key, _)| *key);
    let original_count = keys.clone().filter(|key| (DEFERRED_KEY..EXCESS_KEY).contains(key)).count();
    let mut well_rows =
        Vec::from_iter(keys.filter(|key| *key < DEFERRED_KEY).skip(original_count)).into_iter();
    let mut well_row = None;
    for (key, term) in elements.iter_mut().filter(|(key, _)| *key > UNUSED_KEY) {
        if *term == 0.0 {
            well_row = well_rows.next();
        } else if let Some(row) = well_row {
            *key = row | DEFERRED_KEY;
        }
    }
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

    /// Returns the key of the deferred term of each row of `node`. A transfer row has that of its well's row,
    /// where the term has the same effect. Before `numerics_version` 3, it has one by its position, which a plan may change.
    fn list_deferred_keys(&self, mesh: &Mesh, node: NodeId) -> impl Iterator<Item = u64> {
        let name = mesh.get_manifest().devices[node.to_index()].name.as_str();
        let is_by_row = mesh.get_policy().has_timed_state();
        self.get_device_rows(node).iter().enumerate().map(move |(index, row)| match *row {
            row if row < self.get_original_row_count() => u64::from(row) | DEFERRED_KEY,
            _ if !is_by_row => Digest::compute("appended row", &(name, index)).to_short(),
            row if self.is_solution_row(row) => UNUSED_KEY,
            // A transfer row follows the copy row of its well.
            row => u64::from(self.get_original_row(row - 1)) | DEFERRED_KEY,
        })
    }

    fn get_excess_ranges(&self) -> Option<&ValidRanges> {
        self.storage.as_ref()?.excess_ranges.as_ref()
    }

    /// Returns the rows of `node` whose excesses are in its state.
    fn list_excess_rows(&self, node: NodeId) -> impl Iterator<Item = u32> {
        let row_count = self.get_excess_ranges().map_or(0, |_| self.get_original_row_count());
        self.list_state_rows(node).filter(move |row| *row < row_count)
    }

    /// Returns each row of [`Self::list_excess_rows`] with its stored excess.
    pub fn list_excesses(&self, member: &Member<'_>) -> Vec<(u32, f64)> {
        let Some(storage) = &self.storage else { return Vec::new() };
        let excesses = storage.split_elements(self, member).1.skip(self.get_device_rows(member.node).len());
        self.list_excess_rows(member.node).zip(excesses).collect()
    }

    /// Returns the elements of `node` after a step, without any excess, given the `elements` of its cell.
    pub fn select_elements(&self, mesh: &Mesh, node: NodeId, elements: &[f64]) -> Vec<f64> {
        let rows = self.get_zone_rows(mesh, mesh.get_cell(node)).filter(|row| self.is_solution_row(*row));
        let values =
            rows.zip(elements).filter(|(row, _)| self.get_row_device(*row) == node).map(|(_, value)| *value);
        let other_count = self.get_device_rows(node).len() + self.list_excess_rows(node).count();
        values.chain(core::iter::repeat_n(0.0, other_count)).collect()
    }

    /// Returns `values`, which are those at the solution rows of `cell`, with 0 at each row without storage.
    pub fn clear_steady_rows(&self, mesh: &Mesh, cell: ZoneId, mut values: Vec<f64>) -> Vec<f64> {
        let coefficients = self.storage.as_ref().map_or(&[][..], |storage| &storage.coefficients);
        let rows = self.get_zone_rows(mesh, cell).filter(|row| self.is_solution_row(*row));
        let is_steady =
            |row: u32| coefficients.get(row as usize).is_none_or(|coefficient| *coefficient == 0.0);
        rows.zip(&mut values).filter(|(row, _)| is_steady(*row)).for_each(|(_, value)| *value = 0.0);
        values
    }

    /// Returns the stored values at the solution rows of `cell`, whose devices are `members`, with 0 at each row without storage.
    pub fn list_stored_values(&self, mesh: &Mesh, cell: ZoneId, members: &[Member<'_>]) -> Vec<f64> {
        let find_values = |node: &NodeId| {
            Some(
                self.storage
                    .as_ref()?
                    .split_elements(self, members.iter().find(|member| member.node == *node)?)
                    .0,
            )
        };
        let values = mesh.get_zone_nodes(cell).iter().filter_map(find_values).flatten();
        self.clear_steady_rows(mesh, cell, values.copied().collect())
    }

    /// Returns the elements of `member` with the `values` of its cell, followed by their `error`. The deferred terms stay if
    /// `is_deferred`.
    pub fn replace_values(
        &self,
        mesh: &Mesh,
        member: &Member<'_>,
        (values, error): (&[f64], f64),
        is_deferred: bool,
    ) -> Vec<f64> {
        let mut elements = self.select_elements(mesh, member.node, values);
        if let Some(storage) = self.storage.as_ref().filter(|_| is_deferred) {
            let (stored, deferred) = storage.split_elements(self, member);
            elements.iter_mut().skip(stored.len()).zip(deferred).for_each(|(element, term)| *element = term);
        }
        elements.push(error);
        elements
    }

    /// Returns a bound on what the errors of all earlier steps add to the round's solution.
    pub fn bound_stored_error(&self, context: &Context<'_>) -> f64 {
        let bound_error = |storage: &Storage| {
            let error = context.get_state_time(storage.stage_index)?.get_absolute_error();
            Some(if storage.get_cycle_length(context) < storage.step_length {
                error
            } else {
                storage.contraction * error
            })
        };
        self.storage.as_ref().and_then(bound_error).unwrap_or(0.0)
    }
}

impl Stateful for System {
    fn list_elements(&self, mesh: &Mesh, node: NodeId) -> Vec<StateElement> {
        let rows = self.list_state_rows(node).map(|row| self.get_original_row(row));
        let find_initial = |row: u32| self.storage.as_ref()?.initial.get(row as usize).copied();
        let values =
            rows.map(|row| StateElement { key: row.into(), initial: find_initial(row).unwrap_or(0.0) });
        let deferred = self.list_deferred_keys(mesh, node);
        let excesses = self.list_excess_rows(node).map(|row| u64::from(row) | EXCESS_KEY);
        values.chain(deferred.chain(excesses).map(|key| StateElement { key, initial: 0.0 })).collect()
    }

    fn is_summed(&self, key: u64) -> bool {
        (DEFERRED_KEY..EXCESS_KEY).contains(&key)
    }

    fn is_optional(&self, key: u64) -> bool {
        key >= DEFERRED_KEY
    }

    fn convert_former_keys(&self, mesh: &Mesh, elements: &mut [(u64, f64)]) {
        if mesh.get_policy().has_timed_state() {
            convert_position_keys(elements);
        }
    }

    fn count_changing_elements(&self, _: &Mesh, node: NodeId) -> usize {
        let pumped_rows =
            self.get_device_rows(node).iter().filter(|row| self.get_row_role(**row).share != 0.0);
        self.list_state_rows(node).count() + pumped_rows.count()
    }

    fn compute_elements(
        &self,
        context: &Context<'_>,
        device: &FinishedDevice<'_>,
    ) -> Result<Vec<f64>, StageError> {
        let node = device.member.node;
        let mut elements = self.select_elements(context.mesh, node, &device.cell_result.reals);
        if let Some(ranges) = self.get_excess_ranges() {
            let values = BTreeMap::from_iter(self.list_state_rows(node).zip(elements.iter().copied()));
            let excesses = self.list_excesses(device.member);
            elements.truncate(elements.len() - excesses.len());
            for (row, excess) in excesses {
                let value = values.get(&row).ok_or("the cell's result lacks a row")?;
                elements.push(ranges.compute_excess(row, *value, excess));
            }
        }
        Ok(elements)
    }

    fn bound_error(&self, context: &Context<'_>, result: &Payload) -> f64 {
        let step_error = decode_result(result).map_or(f64::MAX, |(_, accuracy)| accuracy.absolute_error);
        step_error + self.bound_stored_error(context)
    }

    fn completes_deferred_rounds(&self) -> bool {
        true
    }

    fn defer_round(&self, context: &Context<'_>, member: &Member<'_>) -> Result<Vec<f64>, StageError> {
        let storage = self.storage.as_ref().ok_or("the system has no storage")?;
        // A deferred term is a volume, and a term of the system a flow.
        let ((values, deferred), length) =
            (storage.split_elements(self, member), storage.get_cycle_length(context));
        let earlier =
            deferred.take(self.get_device_rows(member.node).len()).map(|term| Bounded::from(term / length));
        let terms = self.add_varying_terms(context, member, earlier.collect())?;
        let excesses = self.list_excesses(member).into_iter().map(|(_, excess)| excess);
        Ok(values
            .iter()
            .copied()
            .chain(terms.iter().map(|term| term.value * length))
            .chain(excesses)
            .collect())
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The device holds row 9, reads row 2, and pumps at rows 4 and 9.
    #[test]
    fn a_term_by_position_gets_the_row_of_its_well_after_a_well_without_a_share() {
        let values = [9, 2, 4, 9].map(|row| (row, 20.0));
        let appended = (u64::MAX - 5..u64::MAX).zip([0.0, 0.0, -1.5, 0.0, -0.5]);
        let mut elements =
            Vec::from_iter(values.into_iter().chain([(9 | DEFERRED_KEY, 0.0)]).chain(appended));
        convert_position_keys(&mut elements);
        elements.retain(|(_, value)| *value < 0.0);
        assert_eq!(elements, [(4 | DEFERRED_KEY, -1.5), (9 | DEFERRED_KEY, -0.5)]);
    }
}
