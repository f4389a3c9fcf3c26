//! The direct method: forward elimination up the zones in one phase, and back substitution down each device's path.
//!
//! A zone passes up its right-hand side, condensed onto its boundary. Its detail is the right-hand side of the rows
//! that it eliminates. Both are quantized before use, so quantization is exactly a perturbation of the right-hand
//! side, and the planner's [`DirectGains`] turn every perturbation into a bound on the solution's error.

mod dissection;
pub(super) mod factors;

use alloc::collections::BTreeSet;
use alloc::string::ToString;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::stage::{Context, Member, Payload, Reduction, StageError};
use nexmoor_core::{Mesh, NodeId, Reason, ZoneId};
use serde::{Deserialize, Serialize};

use self::factors::{Factors, Front, MatrixKind, index_labels};
use super::accuracy::Accuracy;
use super::dense::MAX_DENSE_SIZE;
use super::encoding::{Block, MAX_VALUE_BYTES, Magnitude, decode_block, get_max_magnitude};
use super::real::Real;
use super::system::{System, find_region, get_depth, get_zones};

/// Covers the rounding in the computation of the bound itself, which is of second order.
pub(super) const BOUND_MARGIN: f64 = 1.25;
const MALFORMED: &str = "a zone's payload does not match its front";

/// Why the matrix cannot be factored.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(super) enum FactorError {
    #[error("the matrix is singular: column {0} is a linear combination of other columns")]
    Singular(u32),
    #[error(
        "zone {} would eliminate or pass on more than {MAX_DENSE_SIZE} rows; give coupled rows to nearby \
         devices, or use more devices",
        .0.0
    )]
    FrontTooLarge(ZoneId),
}

impl From<FactorError> for StageError {
    fn from(error: FactorError) -> Self {
        Self::new(Reason::ProcessorError, error.to_string())
    }
}

/// Bounds on the largest error of the solution, per unit of each cause.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct DirectGains {
    /// Per unit of error in every element of the right-hand side.
    pub input: f64,
    /// The same, for the row-scaled right-hand side.
    pub scaled_input: f64,
    /// From rounding in the factors and substitutions, per unit of the largest computed value.
    pub rounding: f64,
    /// Per unit of quantization error in all zones of one depth, measured in scaled and in original rows. Which
    /// measure gives the smaller bound depends on whether the right-hand side varies with the size of its row.
    pub levels: Vec<[f64; 2]>,
}

impl DirectGains {
    /// Returns the gains of a matrix whose inverse and backward error are at most `factor` times as large.
    pub fn scale_by(&self, factor: f64) -> Self {
        Self {
            input: factor * self.input,
            scaled_input: factor * self.scaled_input,
            rounding: factor * self.rounding,
            levels: self.levels.iter().map(|gains| gains.map(|gain| factor * gain)).collect(),
        }
    }

    /// Bounds the rounding of a full-precision solve and of its right-hand side, per unit of the largest value.
    pub fn bound_relative_rounding(&self) -> f64 {
        BOUND_MARGIN * (self.rounding + 4.0 * f64::EPSILON * self.scaled_input)
    }
}

/// What a zone passes up besides its condensed right-hand side.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Summary {
    /// The largest quantization error of any zone, times the gain of its level, in both measures.
    quantization_errors: [Magnitude; 2],
    /// The largest error of the right-hand side.
    input_error: Magnitude,
    /// The same, for the row-scaled right-hand side.
    scaled_input_error: Magnitude,
    /// The largest element of the row-scaled right-hand side.
    largest_input: Magnitude,
    /// An upper bound on the solution in the subtree, if it is 0 on the boundary.
    upper_bound: Magnitude,
    /// A lower bound on the largest element of the whole solution.
    lower_bound: Magnitude,
}

pub(super) struct Direct<T> {
    system: Arc<System>,
    pub factors: Factors<T>,
    pub gains: DirectGains,
}

impl<T: Real> Direct<T> {
    pub fn new(mesh: &Mesh, system: Arc<System>, gains: DirectGains) -> Self {
        Self { factors: Factors::new(mesh, system.clone(), MatrixKind::Original), system, gains }
    }

    /// Computes the fronts that `node` uses in the planned committees: a site member's region, and the zones above the
    /// regions at a root member. A device that joins a committee later computes them in its first round.
    ///
    /// If the stage `speculates`, a site member needs all zones above the regions, and a root member every zone.
    pub fn prepare_device(&self, mesh: &Mesh, node: NodeId, speculates: bool) -> Result<(), FactorError> {
        let configuration = mesh.get_first_configuration();
        let is_solver = |zone: &ZoneId| match mesh
            .get_path_to_root(*zone)
            .map(|zone| configuration.get_sites(mesh, zone))
            .find(|sites| !sites.0.is_empty())
        {
            Some(sites) => sites.contains(node),
            None => configuration.roots.iter().any(|root| root.contains(node)),
        };
        let needed: BTreeSet<ZoneId> =
            get_zones(mesh).filter(is_solver).flat_map(|zone| mesh.get_path_to_root(zone)).collect();
        let is_root_member = configuration.roots.iter().any(|root| root.contains(node));
        let is_speculated = |zone| {
            speculates && (is_root_member || (!needed.is_empty() && find_region(mesh, zone).is_none()))
        };
        self.factors.load_fronts(mesh, &|zone| needed.contains(&zone) || is_speculated(zone))
    }

    pub fn reduce_cell(
        &self,
        context: &Context<'_>,
        value_bytes: u8,
        cell: ZoneId,
        members: &[Member<'_>],
    ) -> Result<Reduction, StageError> {
        let mesh = context.mesh;
        let front = self.factors.get_front(mesh, cell)?;
        let positions = index_labels(&front.factors.rows);
        let right_hand_side = self.system.read_right_hand_side(context, cell, members)?;
        let (mut values, mut lower_bound) = (vec![0.0; positions.len()], 0.0_f64);
        let mut scaled_input_error = Magnitude::default();
        for (row, element) in self.system.get_zone_rows(mesh, cell).zip(&right_hand_side) {
            values[positions[&row]] = element.value * self.system.get_row_scale(row);
            let scaled_error = element.absolute_error * self.system.get_row_scale(row);
            scaled_input_error = scaled_input_error.max(Magnitude::round_up(scaled_error));
            let row_norm: f64 = self.system.get_entries(row).map(|entry| entry.1.abs()).sum();
            if self.system.get_entries(row).all(|entry| self.system.is_solution_row(entry.0)) {
                lower_bound = lower_bound.max(element.value.abs() / row_norm);
            }
        }
        let summary = Summary {
            input_error: Magnitude::round_up(get_max_magnitude(
                right_hand_side.iter().map(|element| element.absolute_error),
            )),
            scaled_input_error,
            largest_input: Magnitude::round_up(get_max_magnitude(values.iter().copied())),
            lower_bound: Magnitude::round_down(lower_bound),
            ..Summary::default()
        };
        Ok(self.eliminate_front(
            mesh,
            cell,
            front,
            value_bytes,
            values.into_iter().map(T::from).collect(),
            summary,
        ))
    }

    pub fn reduce_zone(
        &self,
        mesh: &Mesh,
        value_bytes: u8,
        zone: ZoneId,
        children: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        let front = self.factors.get_front(mesh, zone)?;
        let (mut values, mut summary) = (vec![T::default(); front.factors.get_size()], Summary::default());
        for (index, (child, positions)) in
            mesh.get_zone(zone).children.iter().zip(&front.children).enumerate()
        {
            let payload = match children.get(index).copied().flatten() {
                Some(payload) => payload,
                None => &self.reduce_absent_zone(mesh, value_bytes, *child)?.upward,
            };
            let (terms, child): (_, Summary) =
                decode_block(payload, positions.rows.len()).ok_or(MALFORMED)?;
            for (position, term) in positions.rows.iter().map(|position| usize::from(*position)).zip(terms) {
                values[position] = values[position] + term.into();
            }
            summary = Summary {
                quantization_errors: [0, 1].map(|measure| {
                    summary.quantization_errors[measure].max(child.quantization_errors[measure])
                }),
                input_error: summary.input_error.max(child.input_error),
                scaled_input_error: summary.scaled_input_error.max(child.scaled_input_error),
                largest_input: summary.largest_input.max(child.largest_input),
                upper_bound: summary.upper_bound.max(child.upper_bound),
                lower_bound: summary.lower_bound.max(child.lower_bound),
            };
        }
        Ok(self.eliminate_front(mesh, zone, front, value_bytes, values, summary))
    }

    /// Returns the accuracy of a full-precision phase on the constant part alone.
    pub fn predict_accuracy(&self, mesh: &Mesh) -> Result<Accuracy, StageError> {
        self.factors.load_fronts(mesh, &|_| true)?;
        Ok(self
            .compute_accuracy(mesh, &self.reduce_absent_zone(mesh, MAX_VALUE_BYTES, ZoneId::ROOT)?.upward)?
            .0)
    }

    /// Reduces a zone in which no device contributes, so that only the constant part remains.
    fn reduce_absent_zone(
        &self,
        mesh: &Mesh,
        value_bytes: u8,
        zone: ZoneId,
    ) -> Result<Reduction, StageError> {
        if mesh.get_zone(zone).children.is_empty() {
            let context = Context::for_survey(mesh);
            self.reduce_cell(&context, value_bytes, zone, &[])
        } else {
            self.reduce_zone(mesh, value_bytes, zone, &[])
        }
    }

    fn eliminate_front(
        &self,
        mesh: &Mesh,
        zone: ZoneId,
        front: &Front<T>,
        value_bytes: u8,
        mut values: Vec<T>,
        mut summary: Summary,
    ) -> Reduction {
        let (pivot_count, depth) = (front.factors.pivot_count, get_depth(mesh, zone));
        let (pivot_rows, boundary_rows) = front.factors.rows.split_at(pivot_count);
        let mut quantize = |values: &mut [T], rows: &[u32], reader: ZoneId| {
            // Within a region, vectors travel only after a fault, so shortening them would only use up the tolerance.
            let value_bytes = if mesh.get_region(reader).is_some() { MAX_VALUE_BYTES } else { value_bytes };
            let mut quantized: Vec<f64> = values.iter().map(|value| value.to_f64()).collect();
            let block = Block::quantize(&mut quantized, value_bytes);
            for ((value, quantized), row) in values.iter_mut().zip(quantized).zip(rows) {
                let error = (*value - quantized.into()).to_f64();
                *value = quantized.into();
                for (measure, error) in
                    [error, error / self.system.get_row_scale(*row)].into_iter().enumerate()
                {
                    let largest = &mut summary.quantization_errors[measure];
                    *largest = (*largest).max(Magnitude::round_up(self.gains.levels[depth][measure] * error));
                }
            }
            block
        };
        let detail = quantize(&mut values[..pivot_count], pivot_rows, zone);
        front.factors.eliminate_forward(&mut values);
        let upward =
            quantize(&mut values[pivot_count..], boundary_rows, mesh.get_parent(zone).unwrap_or(zone));
        values.truncate(pivot_count);
        front.factors.substitute_backward(&mut values);
        let largest = get_max_magnitude(values.iter().map(|value| value.to_f64()));
        summary.upper_bound =
            Magnitude::round_up(summary.upper_bound.to_value() + front.subtree_norm * largest);
        let (pivot_columns, boundary_columns) = front.factors.columns.split_at(pivot_count);
        if boundary_columns.iter().all(|column| self.system.is_solution_row(*column)) {
            let solved =
                values.iter().zip(pivot_columns).filter(|(_, column)| self.system.is_solution_row(**column));
            let largest = get_max_magnitude(solved.map(|(value, _)| value.to_f64()));
            summary.lower_bound =
                summary.lower_bound.max(Magnitude::round_down(largest / (1.0 + front.extension_norm)));
        }
        Reduction { upward: upward.into_payload(&summary), detail: Some(detail.into_payload(&())) }
    }

    /// Returns the accuracy of the phase, and the part of its error that is due to quantization.
    pub fn compute_accuracy(&self, mesh: &Mesh, total: &Payload) -> Result<(Accuracy, f64), StageError> {
        let (_, summary): (_, Summary) = decode_block(total, 0).ok_or(MALFORMED)?;
        let gains = &self.gains;
        let [scaled_error, original_error] = summary.quantization_errors;
        let quantization_error = gains.levels.len() as f64 * scaled_error.min(original_error).to_value();
        let norm_bound = gains.scaled_input * summary.largest_input.to_value() + quantization_error;
        let rounding_error = gains.rounding * summary.upper_bound.to_value().min(norm_bound);
        let mut input_error = gains.input * summary.input_error.to_value();
        if !mesh.get_policy().has_legacy_numerics() {
            input_error = input_error.min(gains.scaled_input * summary.scaled_input_error.to_value());
        }
        let absolute_error = BOUND_MARGIN * (quantization_error + rounding_error + input_error);
        let largest_value = summary.lower_bound.to_value() / BOUND_MARGIN;
        Ok((Accuracy { absolute_error, largest_value }, BOUND_MARGIN * quantization_error))
    }

    /// Returns the solution at the rows of `cell`, in the order of [`System::get_zone_rows`].
    pub fn solve_cell(
        &self,
        mesh: &Mesh,
        cell: ZoneId,
        details: &[&Payload],
    ) -> Result<Vec<f64>, StageError> {
        let mut path: Vec<ZoneId> = mesh.get_path_to_root(cell).collect();
        path.reverse();
        let mut solution = Vec::new();
        for (depth, zone) in path.iter().enumerate() {
            let Front { factors, children, .. } = self.factors.get_front(mesh, *zone)?;
            let detail = details.get(depth).and_then(|detail| decode_block(detail, factors.pivot_count));
            let (values, ()) = detail.ok_or(MALFORMED)?;
            let mut values: Vec<T> = values.into_iter().map(T::from).collect();
            factors.eliminate_forward(&mut values);
            values.append(&mut solution);
            factors.substitute_backward(&mut values);
            solution = match mesh
                .get_zone(*zone)
                .children
                .iter()
                .position(|child| path.get(depth + 1) == Some(child))
            {
                Some(index) => {
                    children[index].columns.iter().map(|position| values[usize::from(*position)]).collect()
                }
                None => {
                    let positions = index_labels(&factors.columns);
                    self.system.get_zone_rows(mesh, cell).map(|row| values[positions[&row]]).collect()
                }
            };
        }
        Ok(solution.into_iter().map(T::to_f64).collect())
    }
}
