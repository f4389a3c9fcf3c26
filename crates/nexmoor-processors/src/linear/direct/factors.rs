//! Multifrontal LU factors of the row-scaled matrix, one front per zone, computed on demand.
//!
//! A front depends on its whole subtree, but only the fronts that were asked for stay in memory. A row without a
//! stable pivot in its front is passed to the parent's, so only the root can find the matrix singular.

use alloc::boxed::Box;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::{Mesh, ZoneId};
use once_cell::race::OnceBox;

use super::FactorError;
use super::dissection::Dissection;
use crate::linear::dense::{DenseFactors, DenseMatrix, MAX_DENSE_SIZE};
use crate::linear::real::Real;
use crate::linear::system::{System, get_zones};

/// Where the boundary of a child lies in its parent's front.
pub(in crate::linear) struct ChildPositions {
    pub rows: Vec<u16>,
    pub columns: Vec<u16>,
}

/// The rows that one zone eliminates, followed by its boundary: the rows that it passes to its parent.
pub(in crate::linear) struct Front<T = f64> {
    pub factors: DenseFactors<T>,
    pub children: Vec<ChildPositions>,
    /// See [`DenseFactors::compute_extension_norm`].
    pub extension_norm: f64,
    /// A bound, at least 1, on the norm of the map from the solution on this front to that in the subtree.
    pub subtree_norm: f64,
}

/// Which matrix is factored.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::linear) enum MatrixKind {
    Original,
    /// Absolute values on the diagonal, and negated absolute values off it.
    Comparison,
}

pub(in crate::linear) struct Factors<T = f64> {
    system: Arc<System>,
    kind: MatrixKind,
    dissection: OnceBox<Dissection>,
    fronts: Vec<OnceBox<Front<T>>>,
}

/// Returns the position of each label.
pub(in crate::linear) fn index_labels(labels: &[u32]) -> BTreeMap<u32, usize> {
    labels.iter().copied().zip(0..).collect()
}

impl<T: Real> Factors<T> {
    pub fn new(mesh: &Mesh, system: Arc<System>, kind: MatrixKind) -> Self {
        Self {
            system,
            kind,
            dissection: OnceBox::new(),
            fronts: get_zones(mesh).map(|_| OnceBox::new()).collect(),
        }
    }

    /// Returns the entry of the factored matrix at `row` and `column`, given the original's `value`.
    pub fn convert_entry(&self, row: u32, column: u32, value: f64) -> f64 {
        match self.kind {
            MatrixKind::Original => value,
            MatrixKind::Comparison if row == column => value.abs(),
            MatrixKind::Comparison => -value.abs(),
        }
    }

    /// Returns the front of `zone`, factoring its subtree if the front is not in memory.
    pub fn get_front(&self, mesh: &Mesh, zone: ZoneId) -> Result<&Front<T>, FactorError> {
        self.fronts[zone.to_index()]
            .get_or_try_init(|| Ok(Box::new(self.factor_subtree(mesh, zone, &|_| false)?.0)))
    }

    /// Computes and keeps the front of every zone that `is_needed` accepts, factoring no subtree twice.
    pub fn load_fronts(&self, mesh: &Mesh, is_needed: &dyn Fn(ZoneId) -> bool) -> Result<(), FactorError> {
        for zone in get_zones(mesh).filter(|zone| is_needed(*zone)) {
            self.fronts[zone.to_index()]
                .get_or_try_init(|| Ok(Box::new(self.factor_subtree(mesh, zone, is_needed)?.0)))?;
        }
        Ok(())
    }

    /// Returns the fronts of all zones, parents first.
    pub fn get_all_fronts(&self, mesh: &Mesh) -> Result<Vec<&Front<T>>, FactorError> {
        self.load_fronts(mesh, &|_| true)?;
        get_zones(mesh).map(|zone| self.get_front(mesh, zone)).collect()
    }

    fn factor_subtree(
        &self,
        mesh: &Mesh,
        zone: ZoneId,
        is_needed: &dyn Fn(ZoneId) -> bool,
    ) -> Result<(Front<T>, DenseMatrix<T>), FactorError> {
        let (mut complements, mut subtree_norm) = (Vec::new(), 1.0_f64);
        for child in &mesh.get_zone(zone).children {
            let (front, complement) = self.factor_subtree(mesh, *child, is_needed)?;
            subtree_norm = subtree_norm.max(front.subtree_norm * front.extension_norm.max(1.0));
            complements.push(complement);
            if is_needed(*child) {
                self.fronts[child.to_index()].get_or_init(|| Box::new(front));
            }
        }
        let (matrix, candidate_count) = self.assemble_front(mesh, zone, &complements)?;
        let (factors, complement) = matrix.factor(candidate_count);
        if let (ZoneId::ROOT, Some(column)) = (zone, complement.columns.first()) {
            return Err(FactorError::Singular(column + 1));
        }
        let (rows, columns) = (index_labels(&factors.rows), index_labels(&factors.columns));
        let children = complements.iter().map(|child| ChildPositions {
            rows: child.rows.iter().map(|row| rows[row] as u16).collect(),
            columns: child.columns.iter().map(|column| columns[column] as u16).collect(),
        });
        let extension_norm = factors.compute_extension_norm();
        Ok((Front { children: children.collect(), extension_norm, subtree_norm, factors }, complement))
    }

    /// Returns the frontal matrix of `zone`, and how many of its leading rows and columns are fully summed.
    fn assemble_front(
        &self,
        mesh: &Mesh,
        zone: ZoneId,
        complements: &[DenseMatrix<T>],
    ) -> Result<(DenseMatrix<T>, usize), FactorError> {
        let system = &*self.system;
        let dissection = self.dissection.get_or_try_init(|| Dissection::new(mesh, system).map(Box::new))?;
        // All rows met here belong to ancestors or descendants of `zone`, and an ancestor has a smaller id.
        let is_boundary = |row: &u32| dissection.get_row_zone(*row) < zone;
        let separator = dissection.get_separator(zone);
        let coupled_rows = separator.iter().flat_map(|row| system.get_coupled_rows(*row));
        let owned_rows = mesh.get_zone(zone).members.iter().flat_map(|node| system.get_device_rows(*node));
        let child_rows = complements.iter().flat_map(|child| &child.rows);
        let boundary: BTreeSet<u32> =
            coupled_rows.chain(owned_rows).chain(child_rows).copied().filter(is_boundary).collect();
        let list_labels = |get_labels: fn(&DenseMatrix<T>) -> &[u32]| -> Vec<u32> {
            let delayed = complements
                .iter()
                .flat_map(get_labels)
                .filter(|label| dissection.get_row_zone(**label) > zone);
            separator.iter().chain(delayed).chain(&boundary).copied().collect()
        };
        let (rows, columns) = (list_labels(|child| &child.rows), list_labels(|child| &child.columns));
        if rows.len() > MAX_DENSE_SIZE {
            return Err(FactorError::FrontTooLarge(zone));
        }
        let (row_positions, column_positions) = (index_labels(&rows), index_labels(&columns));
        let mut matrix = DenseMatrix::new(rows, columns);
        let mut add_original = |row: u32, column: u32| {
            let value =
                self.convert_entry(row, column, system.get_entry(row, column) * system.get_row_scale(row));
            matrix.add_entry(row_positions[&row], column_positions[&column], T::from(value));
        };
        for row in separator {
            add_original(*row, *row);
            for other in
                system.get_coupled_rows(*row).iter().filter(|other| dissection.get_row_zone(**other) <= zone)
            {
                add_original(*row, *other);
                if is_boundary(other) {
                    add_original(*other, *row);
                }
            }
        }
        for child in complements {
            let positions: Vec<usize> = child.columns.iter().map(|column| column_positions[column]).collect();
            for (row, values) in child.rows.iter().zip(child.values.chunks(positions.len().max(1))) {
                let row_position = row_positions[row];
                positions
                    .iter()
                    .zip(values)
                    .for_each(|(position, value)| matrix.add_entry(row_position, *position, *value));
            }
        }
        let candidate_count = matrix.rows.len() - boundary.len();
        Ok((matrix, candidate_count))
    }
}

/// Returns the columns that `fronts` solve for.
pub(in crate::linear) fn list_pivot_columns<'a, T>(
    fronts: &'a [&Front<T>],
) -> impl Iterator<Item = usize> + Clone + 'a {
    fronts
        .iter()
        .flat_map(|Front { factors, .. }| &factors.columns[..factors.pivot_count])
        .map(|column| *column as usize)
}

/// Eliminates the pivot rows of `fronts`, which are listed parents first, from the row-scaled `right_hand_side`.
pub(in crate::linear) fn eliminate_fronts<T: Real>(fronts: &[&Front<T>], right_hand_side: &mut [T]) {
    let mut values = Vec::new();
    for Front { factors, .. } in fronts.iter().rev() {
        values.clear();
        values.extend(factors.rows.iter().map(|row| right_hand_side[*row as usize]));
        if values[..factors.pivot_count].iter().any(|value| value.to_f64() != 0.0) {
            factors.eliminate_forward(&mut values);
            factors.rows.iter().zip(&values).for_each(|(row, value)| right_hand_side[*row as usize] = *value);
        }
    }
}

/// Computes `solution` at the pivot columns of `fronts`, from the output of [`eliminate_fronts`] and its other elements.
pub(in crate::linear) fn substitute_fronts<T: Real>(
    fronts: &[&Front<T>],
    eliminated: &[T],
    solution: &mut [T],
) {
    let mut values = Vec::new();
    for Front { factors, .. } in fronts {
        values.clear();
        values.extend(factors.rows[..factors.pivot_count].iter().map(|row| eliminated[*row as usize]));
        values.extend(factors.columns[factors.pivot_count..].iter().map(|column| solution[*column as usize]));
        factors.substitute_backward(&mut values);
        factors.columns.iter().zip(&values).for_each(|(column, value)| solution[*column as usize] = *value);
    }
}

/// Solves the row-scaled system in one process, from the output of [`Factors::get_all_fronts`].
pub(in crate::linear) fn solve_centrally(fronts: &[&Front], mut right_hand_side: Vec<f64>) -> Vec<f64> {
    let mut solution = vec![0.0; right_hand_side.len()];
    eliminate_fronts(fronts, &mut right_hand_side);
    substitute_fronts(fronts, &right_hand_side, &mut solution);
    solution
}
