//! The central solver of the irrigation workflow. It shares no code with the processors, and uses other methods:
//! a sort of all breakpoints for the allocation, and a pivoted sparse LU with refinement for the heads.

use nexmoor_core::manifest::SparseMatrix;
use rsparse::data::{Nmrc, Sprs};

use super::CheckError;

/// The moisture difference over which demand goes from its minimum to its maximum.
pub(super) const RAMP_WIDTH: f64 = 0.2;

/// One device's input: `moisture`, `priority`, `min_m3` and `max_m3`.
pub type Input = [f64; 4];

/// The exact answers of one round.
#[derive(Clone, Debug, Default)]
pub struct Solution {
    /// The number of devices with an input.
    pub contributor_count: usize,
    /// For each stage that has an answer, the value at each device.
    values: Vec<Vec<f64>>,
    largest_magnitudes: Vec<f64>,
}

impl Solution {
    /// Returns the exact value, or `None` if the stage has no contributor or no feasible solution.
    pub fn get_value(&self, stage_index: usize, node_index: usize) -> Option<f64> {
        self.values.get(stage_index)?.get(node_index).copied()
    }

    /// Returns `|value - exact| / max(|exact|, 0.001 * the stage's largest |exact|)`. It is infinite if `value` is
    /// NaN, or if it is not 0 and all exact values are.
    pub fn get_relative_error(&self, stage_index: usize, node_index: usize, value: f64) -> Option<f64> {
        let exact = self.get_value(stage_index, node_index)?;
        let scale = exact.abs().max(1e-3 * self.largest_magnitudes[stage_index]);
        let error = if value == exact { 0.0 } else { (value - exact).abs() / scale };
        Some(if error.is_nan() { f64::INFINITY } else { error })
    }
}

/// Solves rounds of one deployment. The aquifer matrix is factored once.
pub struct CentralSolver {
    matrix: Sprs<f64>,
    factors: Nmrc<f64>,
    column_order: Vec<usize>,
    recharge: Vec<f64>,
    /// The row and the share of each device's well.
    wells: Vec<(u32, f64)>,
}

impl CentralSolver {
    /// Factors `aquifer`, whose row k and `recharge[k]` belong to device k.
    pub fn new(aquifer: &SparseMatrix, recharge: Vec<f64>) -> Result<Self, CheckError> {
        let size = recharge.len();
        // Compressed rows, read as compressed columns, are the transpose.
        let matrix = rsparse::transpose(&Sprs {
            nzmax: aquifer.values.len(),
            m: size,
            n: size,
            p: aquifer.row_offsets.iter().map(|offset| *offset as isize).collect(),
            i: aquifer.columns.iter().map(|column| *column as usize).collect(),
            x: aquifer.values.clone(),
        });
        // Ordering -1 is the identity, and 0 is approximate minimum degree, which pays off on large matrices.
        let mut analysis = rsparse::sqr(&matrix, if size < 64 { -1 } else { 0 }, false);
        let factors = rsparse::lu(&matrix, &mut analysis, 0.1).map_err(|_| CheckError::SingularAquifer)?;
        let column_order =
            (0..size).map(|k| analysis.q.as_ref().map_or(k, |order| order[k] as usize)).collect();
        Ok(Self {
            matrix,
            factors,
            column_order,
            recharge,
            wells: (0..size as u32).map(|row| (row, 1.0)).collect(),
        })
    }

    /// Moves each device to the row of its well. A device with several wells has no scalar answer to check.
    pub fn set_wells(mut self, wells: &SparseMatrix) -> Result<Self, CheckError> {
        self.wells = wells.columns.iter().copied().zip(wells.values.iter().copied()).collect();
        let has_one_well_each = wells.row_offsets.iter().copied().eq(0..=self.wells.len() as u32);
        has_one_well_each.then_some(self).ok_or(CheckError::UnsupportedWorkflow)
    }

    /// Returns the number of devices.
    pub fn get_device_count(&self) -> usize {
        self.wells.len()
    }

    /// Solves all stages. `inputs` has one element per device, which is `None` unless the device contributes.
    pub fn solve_round(&self, inputs: &[Option<Input>], quota_m3: Option<f64>) -> Solution {
        let contributor_count = inputs.iter().flatten().count();
        let mut values = Vec::new();
        if contributor_count > 0 {
            let mean =
                sum_accurately(inputs.iter().flatten().map(|input| input[0])) / contributor_count as f64;
            values.push(vec![mean; inputs.len()]);
            if let Some(allocations) = quota_m3.and_then(|quota_m3| allocate_quota(inputs, mean, quota_m3)) {
                let mut right_side = self.recharge.clone();
                for ((row, share), allocation) in self.wells.iter().zip(&allocations) {
                    right_side[*row as usize] -= share * allocation;
                }
                values.extend([allocations, self.solve_heads(&right_side)]);
            }
        }
        let get_largest =
            |stage: &Vec<f64>| stage.iter().fold(0.0, |largest, value| value.abs().max(largest));
        let largest_magnitudes = values.iter().map(get_largest).collect();
        if let Some(heads) = values.get_mut(2) {
            *heads = self.wells.iter().map(|(row, _)| heads[*row as usize]).collect();
        }
        Solution { contributor_count, largest_magnitudes, values }
    }

    fn solve_heads(&self, right_side: &[f64]) -> Vec<f64> {
        let mut heads = vec![0.0; right_side.len()];
        for _ in 0..2 {
            let negated: Vec<_> = heads.iter().map(|head: &f64| -head).collect();
            let mut correction = vec![0.0; heads.len()];
            for (row, residual) in rsparse::gaxpy(&self.matrix, &negated, right_side).into_iter().enumerate()
            {
                correction[self.factors.pinv.as_ref().map_or(row, |order| order[row] as usize)] = residual;
            }
            rsparse::lsolve(&self.factors.l, &mut correction);
            rsparse::usolve(&self.factors.u, &mut correction);
            self.column_order.iter().zip(correction).for_each(|(column, change)| heads[*column] += change);
        }
        heads
    }
}

/// Neumaier's compensated summation.
fn sum_accurately(terms: impl Iterator<Item = f64>) -> f64 {
    let (sum, compensation) = terms.fold((0.0f64, 0.0), |(sum, compensation), term| {
        let next = sum + term;
        let lost = if sum.abs() >= term.abs() { (sum - next) + term } else { (term - next) + sum };
        (next, compensation + lost)
    });
    sum + compensation
}

/// Returns the optimal allocations, or `None` if the minimums exceed `quota_m3`.
///
/// At a price, a device takes `max(minimum, demand - price / priority)`. The total is linear between the prices
/// at which a device reaches its minimum, so a search over those and one interpolation find the exact price.
fn allocate_quota(inputs: &[Option<Input>], mean: f64, quota_m3: f64) -> Option<Vec<f64>> {
    let get_demand = |[moisture, _, minimum, maximum]: Input| {
        minimum + (maximum - minimum) * (0.5 + (mean - moisture) / RAMP_WIDTH).clamp(0.0, 1.0)
    };
    let get_breakpoint = |input: Input| input[1] * (get_demand(input) - input[2]);
    let get_share = |input: Input, price: f64| {
        if price >= get_breakpoint(input) { input[2] } else { get_demand(input) - price / input[1] }
    };
    let get_total =
        |price: f64| sum_accurately(inputs.iter().flatten().map(|input| get_share(*input, price)));
    let mut prices: Vec<_> =
        inputs.iter().flatten().map(|input| get_breakpoint(*input)).chain([0.0]).collect();
    prices.sort_by(f64::total_cmp);
    let index = prices.partition_point(|price| get_total(*price) > quota_m3);
    let high = *prices.get(index)?;
    let price = index.checked_sub(1).map_or(0.0, |previous| {
        let low = prices[previous];
        low + (high - low) * (get_total(low) - quota_m3) / (get_total(low) - get_total(high))
    });
    Some(inputs.iter().map(|input| input.map_or(0.0, |input| get_share(input, price))).collect())
}
