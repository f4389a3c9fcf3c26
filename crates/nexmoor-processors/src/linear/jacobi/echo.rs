//! The gains by which a device cancels the echo of its own value in a peer's.
//!
//! Row i sends `x_i - gain(i, j) * x_j` to row j. With the exact gains that does not depend on what j sent, so an error
//! never bounces back along a coupling. Any gains leave the solution the fixed point, and gains of 0 are textbook Jacobi.
//! These gains approach the exact ones from below, so for an H-matrix the iteration stays a contraction in a weighted
//! maximum norm, and converges under any delay. `journal/decisions/jacobi.md` has the proof.

use alloc::vec;
use alloc::vec::Vec;

use crate::linear::system::System;

const SWEEP_COUNT: usize = 12;

/// One gain for each of [`System::find_coupling`], or none if all are 0.
#[derive(Default)]
pub(super) struct EchoGains(Vec<f32>);

impl EchoGains {
    pub fn new(system: &System) -> Self {
        let get_weight = |row, column| -system.get_entry(row, column) / system.get_entry(row, row);
        let (mut gains, mut couplings) = (Self(vec![0.0; system.get_coupling_count()]), Vec::new());
        for row in (0..SWEEP_COUNT).flat_map(|_| system.get_rows()) {
            for column in system.get_coupled_rows(row).iter().copied() {
                let weight = get_weight(row, column);
                if system.get_row_device(column) != system.get_row_device(row)
                    && weight.min(get_weight(column, row)) > 0.0
                {
                    couplings.push((column, weight, weight * gains.get_gain(system, column, row)));
                }
            }
            let total_echo: f64 = couplings.iter().map(|(.., echo)| echo).sum();
            for (column, weight, echo) in couplings.drain(..) {
                gains.0[system.find_coupling(row, column)] = (weight / (1.0 - total_echo + echo)) as f32;
            }
        }
        gains
    }

    /// Returns how much the value of `row` rises for each unit of the value of the coupled row `column`.
    pub fn get_gain(&self, system: &System, row: u32, column: u32) -> f64 {
        self.0.get(system.find_coupling(row, column)).map_or(0.0, |gain| f64::from(*gain))
    }
}
