//! The asynchronous power method, for the largest eigenvalue of a symmetric nonnegative matrix on the radio links.
//!
//! Devices cannot normalize their vector without a global sum, so they divide by the largest Rayleigh quotient of
//! the checks. For any positive x, that quotient is at most the eigenvalue, and max (A x)_i / x_i is at least the
//! eigenvalue (Collatz and Wielandt), so the bound needs no spectral gap.

use alloc::format;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::manifest::{SparseMatrix, StageSpec};
use nexmoor_core::stage::{
    Algorithm, Candidate, Context, Device, Inbox, Member, Processor, Progress, Residual, Scope, SettingError,
    Settings, StageError,
};
use nexmoor_core::{Mesh, NodeId};

use super::{Fields, get_rounding_factor};

/// Elements stay within this range, so that their squares are positive and finite.
const MIN_ELEMENT: f64 = 1e-120;
const MAX_ELEMENT: f64 = 1e120;
/// Below 1, so that a bipartite mesh does not oscillate.
const DAMPING: f64 = 0.8;

pub(super) fn build_power_method(mesh: &Mesh, spec: &StageSpec) -> Result<Arc<dyn Algorithm>, SettingError> {
    let mut settings = Settings::new(mesh, spec);
    let matrix = settings.get_matrix("matrix")?;
    if let Some(matrix) = &matrix {
        validate_matrix(mesh, matrix).map_err(|message| settings.build_error("matrix", message))?;
    }
    let diagonal =
        settings.get_setting("diagonal").map(|_| Fields::from_setting(&mut settings, "diagonal", 1));
    let diagonal = diagonal.transpose()?;
    if diagonal.iter().flat_map(|fields| &fields.limits).any(|(minimum, _)| *minimum < 0.0) {
        return Err(settings.build_error("diagonal", "the field's minimum must be at least 0"));
    }
    PowerMethod { matrix, diagonal }.into_algorithm(settings)
}

fn get_row(matrix: &SparseMatrix, row: NodeId) -> impl Iterator<Item = (NodeId, f64)> {
    let range = matrix.row_offsets[row.to_index()] as usize..matrix.row_offsets[row.to_index() + 1] as usize;
    matrix.columns[range.clone()]
        .iter()
        .zip(&matrix.values[range])
        .map(|(column, value)| (NodeId(*column), *value))
}

fn find_entry(matrix: &SparseMatrix, row: NodeId, column: NodeId) -> f64 {
    get_row(matrix, row).find(|(other, _)| *other == column).map_or(0.0, |(_, value)| value)
}

fn validate_matrix(mesh: &Mesh, matrix: &SparseMatrix) -> Result<(), alloc::string::String> {
    let (row_count, node_count) = (matrix.row_offsets.len().saturating_sub(1), mesh.get_node_count());
    if row_count != node_count {
        return Err(format!("the matrix has {row_count} rows; expected {node_count}, one for each device"));
    }
    for row in mesh.get_nodes() {
        for (column, value) in get_row(matrix, row).filter(|(_, value)| *value != 0.0) {
            let cause = if row != column && !mesh.are_neighbors(row, column) {
                "joins devices that have no radio link"
            } else if !(0.0..=1e30).contains(&value) {
                "must be from 0 to 1e30"
            } else if value != find_entry(matrix, column, row) {
                "differs from its transpose"
            } else {
                continue;
            };
            return Err(format!("the entry {value} at row {}, column {} {cause}", row.0 + 1, column.0 + 1));
        }
    }
    Ok(())
}

struct PowerMethod {
    /// The adjacency matrix of the mesh if `None`.
    matrix: Option<Arc<SparseMatrix>>,
    /// Added to the diagonal at contributors.
    diagonal: Option<Fields>,
}

struct State {
    node: NodeId,
    diagonal: f64,
    neighbor_count: usize,
    element: f64,
    /// False until the element has been set from the neighbors', whose scale may be far from 1 after a restart.
    is_initialized: bool,
    /// The attempt of the first update.
    first_attempt_index: Option<u8>,
    /// The largest Rayleigh quotient so far. A check that includes an uninitialized element gives a far lower one.
    eigenvalue: f64,
}

impl PowerMethod {
    fn read_diagonal(&self, member: &Member<'_>) -> Result<f64, StageError> {
        let input = self.diagonal.as_ref().map(|fields| fields.read_values(member)).transpose()?.flatten();
        let constant =
            self.matrix.as_ref().map_or(0.0, |matrix| find_entry(matrix, member.node, member.node));
        Ok(constant + input.map_or(0.0, |values| values[0]))
    }

    fn compute_coupling<'a>(&self, row: NodeId, neighbors: impl Iterator<Item = (NodeId, &'a [f64])>) -> f64 {
        let get_entry = |column| self.matrix.as_ref().map_or(1.0, |matrix| find_entry(matrix, row, column));
        neighbors.map(|(column, value)| get_entry(column) * value[0].clamp(MIN_ELEMENT, MAX_ELEMENT)).sum()
    }
}

/// Returns the lower and the upper bound of the eigenvalue, without rounding errors.
fn get_bracket(total: &Residual) -> Option<(f64, f64)> {
    let ([numerator, denominator], [largest_ratio]) = (&total.sums[..], &total.maximums[..]) else {
        return None;
    };
    Some((numerator / denominator, *largest_ratio))
}

impl Processor for PowerMethod {
    type State = State;
    const SCOPE: Scope = Scope::PerDevice;

    fn get_method(&self) -> &'static str {
        "power_method"
    }

    fn start(&self, _context: &Context<'_>, device: &Device<'_>) -> Result<State, StageError> {
        let (node, neighbor_count) = (device.member.node, device.neighbors.len());
        let diagonal = self.read_diagonal(device.member)?;
        Ok(State {
            node,
            diagonal,
            neighbor_count,
            element: 1.0,
            is_initialized: false,
            first_attempt_index: None,
            eigenvalue: 0.0,
        })
    }

    fn update(&self, state: &mut State, inbox: &Inbox<'_>) -> Result<Progress, StageError> {
        let Some((eigenvalue, _)) = inbox.last_check.and_then(get_bracket).filter(|(lower, _)| *lower > 0.0)
        else {
            // The first check, of the vector of ones, gives the first estimate.
            state.is_initialized = true;
            return Ok(Progress::new(vec![state.element], 0.0));
        };
        let eigenvalue = eigenvalue.max(state.eigenvalue);
        state.eigenvalue = eigenvalue;
        let neighbors = inbox.messages.iter().map(|message| (message.publisher, message.values));
        let coupling = self.compute_coupling(state.node, neighbors);
        // An element that follows from only some neighbors would undo the progress of the whole vector.
        let has_all_messages = inbox.messages.len() == state.neighbor_count;
        if !state.is_initialized {
            // Adjacent devices that have restarted wait for each other, so the wait ends with the attempt.
            let first_attempt_index = *state.first_attempt_index.get_or_insert(inbox.attempt_index);
            if !has_all_messages && first_attempt_index == inbox.attempt_index {
                return Ok(Progress {
                    messages: Some(Vec::new()),
                    ..Progress::new(vec![state.element], 0.0)
                });
            }
            state.element = coupling / (eigenvalue - state.diagonal).max(1e-6 * eigenvalue);
            state.is_initialized = true;
        }
        let change = (coupling + state.diagonal * state.element) / eigenvalue - state.element;
        if state.neighbor_count == 0
            || has_all_messages && inbox.messages.iter().any(|message| message.is_new)
        {
            state.element += DAMPING * change;
        }
        state.element = state.element.clamp(MIN_ELEMENT, MAX_ELEMENT);
        Ok(Progress::new(vec![state.element], change.abs()))
    }

    fn check(&self, _context: &Context<'_>, candidate: &Candidate<'_>) -> Result<Residual, StageError> {
        let element = candidate.value[0].clamp(MIN_ELEMENT, MAX_ELEMENT);
        let coupling = self.compute_coupling(candidate.member.node, candidate.neighbors.iter().copied());
        let product = coupling + self.read_diagonal(candidate.member)? * element;
        Ok(Residual { sums: vec![element * product, element * element], maximums: vec![product / element] })
    }

    fn get_error_bound(&self, context: &Context<'_>, total: &Residual) -> f64 {
        let rounding_factor = 4.0 * get_rounding_factor(context.mesh);
        get_bracket(total)
            .map_or(f64::INFINITY, |(lower, upper)| (upper - lower).abs() + rounding_factor * upper)
    }

    fn get_total_answer(&self, total: &Residual) -> Option<Vec<f64>> {
        get_bracket(total).map(|(lower, _)| vec![lower])
    }
}
