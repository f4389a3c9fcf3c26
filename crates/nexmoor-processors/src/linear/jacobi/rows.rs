//! One device's rows: the Jacobi update, and the error bound that travels with each value.
//!
//! A bound is the initial error pushed through the same updates as the value, so it holds under any delay and shows
//! a silent peer however far away. It only decides when to publish and commit; the check decides the label.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use nexmoor_core::NodeId;
use nexmoor_core::metering::{Work, record_work};

use super::echo::EchoGains;
use crate::linear::encoding::get_max_magnitude;
use crate::linear::system::System;

/// The Gauss-Seidel sweeps over a device's own rows in one update, if those are coupled to each other.
const LOCAL_SWEEP_COUNT: usize = 16;
/// The same for a device without peers, which is updated once in each attempt.
const ISOLATED_SWEEP_COUNT: usize = 10_000;

/// A value and the bound on its error, in units of the floor of the relative error.
#[derive(Clone, Copy, Default)]
pub(super) struct Iterate {
    pub value: f64,
    pub bound: f64,
}

struct Row {
    /// The diagonal entry, with the echoes of this row's value folded in.
    diagonal: f64,
    /// The index in [`DeviceRows::iterates`] and the matrix entry of each coupled row.
    entries: Vec<(usize, f64)>,
}

/// A coupling between an own row and a row of a peer.
pub(super) struct Coupling {
    /// The two rows, ascending. Both devices order their couplings by it.
    key: [u32; 2],
    pub row_index: usize,
    /// The index of the peer's value in [`DeviceRows::iterates`].
    pub received_index: usize,
    own_gain: f64,
    pub peer_gain: f64,
}

pub(super) struct DeviceRows {
    rows: Vec<Row>,
    pub right_hand_side: Vec<f64>,
    pub couplings: BTreeMap<NodeId, Vec<Coupling>>,
    /// One for each own row, then one for each coupling.
    pub iterates: Vec<Iterate>,
}

impl DeviceRows {
    pub fn new(system: &System, gains: &EchoGains, node: NodeId, right_hand_side: Vec<f64>) -> Self {
        let own_rows = system.get_device_rows(node);
        let (mut rows, mut couplings) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let mut iterates = alloc::vec![Iterate::default(); own_rows.len()];
        for (row_index, row) in own_rows.iter().copied().enumerate() {
            let (mut diagonal, mut entries) = (system.get_entry(row, row), Vec::new());
            for column in system.get_coupled_rows(row).iter().copied() {
                let entry = system.get_entry(row, column);
                let index = own_rows.binary_search(&column).unwrap_or_else(|_| {
                    let coupling = Coupling {
                        key: [row.min(column), row.max(column)],
                        row_index,
                        received_index: iterates.len(),
                        own_gain: gains.get_gain(system, row, column),
                        peer_gain: gains.get_gain(system, column, row),
                    };
                    diagonal += entry * coupling.peer_gain;
                    couplings.entry(system.get_row_device(column)).or_default().push(coupling);
                    iterates.push(Iterate::default());
                    iterates.len() - 1
                });
                entries.push((index, entry));
            }
            rows.push(Row { diagonal, entries });
        }
        couplings.values_mut().for_each(|couplings| couplings.sort_by_key(|coupling| coupling.key));
        Self { rows, right_hand_side, couplings, iterates }
    }

    pub fn get_own_iterates(&self) -> &[Iterate] {
        &self.iterates[..self.rows.len()]
    }

    /// Returns the largest bound of an own row.
    pub fn get_bound(&self) -> f64 {
        get_max_magnitude(self.get_own_iterates().iter().map(|iterate| iterate.bound))
    }

    pub fn reset_bounds(&mut self, bound: f64) {
        self.iterates.iter_mut().for_each(|iterate| iterate.bound = bound);
    }

    /// Solves each own row for its unknown, given the other values. Local sweeps end early at `target_bound`.
    pub fn relax_rows(&mut self, target_bound: f64) {
        let entry_count: usize = self.rows.iter().map(|row| row.entries.len()).sum();
        let sweep_count = match self.iterates.len() - self.rows.len() {
            coupling_count if coupling_count == entry_count => 1,
            0 => ISOLATED_SWEEP_COUNT,
            _ => LOCAL_SWEEP_COUNT,
        };
        for _ in 0..sweep_count {
            for (index, Row { diagonal, entries }) in self.rows.iter().enumerate() {
                let (mut sum, mut bound) = (self.right_hand_side[index], 0.0);
                for (other, entry) in entries {
                    sum -= entry * self.iterates[*other].value;
                    bound += entry.abs() * self.iterates[*other].bound;
                }
                self.iterates[index] = Iterate { value: sum / diagonal, bound: bound / diagonal.abs() };
            }
            record_work(Work::FloatOperation, 4 * entry_count);
            if self.get_bound() <= target_bound {
                break;
            }
        }
    }

    /// Returns the own row's value less the echo of the peer's.
    pub fn compute_message(&self, coupling: &Coupling) -> Iterate {
        let (own, received) = (self.iterates[coupling.row_index], self.iterates[coupling.received_index]);
        let own_share = 1.0 - coupling.own_gain * coupling.peer_gain;
        Iterate {
            value: own_share * own.value - coupling.own_gain * received.value,
            bound: (own_share * own.bound - coupling.own_gain * received.bound).abs(),
        }
    }
}
