//! What one unit publishes to one peer: its part of the peer's overlap and ghosts, condensed onto the shared rows.
//!
//! The unit eliminates the other rows of that part, which are coupled to none of the peer's remaining equations. The
//! peer's solution is then the same as if it had the right-hand side of every overlap row and the value of every
//! ghost, but the size of a publication depends on the cut between units and not on the depth of the overlap.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use nexmoor_core::ZoneId;

use super::equations::{Equations, visit_entries};
use super::subdomain::Extent;
use crate::linear::system::System;

/// Rows of the publishing unit in the peer's extent, as positions among the unit's rows: overlap rows, then ghosts.
struct Sources {
    positions: Vec<u32>,
    overlap_count: usize,
}

impl Sources {
    fn list_rows(&self, own_rows: &[u32]) -> Vec<u32> {
        self.positions.iter().map(|position| own_rows[*position as usize]).collect()
    }

    fn list_terms(&self, varying_part: &[f64], values: &[f64]) -> Vec<f64> {
        let get_term = |(index, position): (usize, &u32)| {
            (if index < self.overlap_count { varying_part } else { values })[*position as usize]
        };
        self.positions.iter().enumerate().map(get_term).collect()
    }
}

pub(super) struct Export {
    interior: Sources,
    shared: Sources,
}

impl Export {
    /// `own_positions` gives the position of each row of `unit`.
    pub fn new(unit: ZoneId, own_positions: &BTreeMap<u32, usize>, peer_extent: &Extent) -> Self {
        let [interior, shared] = [false, true].map(|is_shared| {
            let positions = peer_extent.find_positions(unit, is_shared);
            Sources {
                overlap_count: positions.partition_point(|position| *position < peer_extent.solved_count),
                positions: positions
                    .iter()
                    .map(|position| own_positions[&peer_extent.rows[*position]] as u32)
                    .collect(),
            }
        });
        Self { interior, shared }
    }

    /// Returns the condensed varying part at each shared overlap row, and then the value at each shared ghost. The
    /// slices are in the order of the unit's rows, and `varying_part` is divided by the diagonal.
    ///
    /// The factors are computed anew, since those for all peers together would double a host's memory.
    pub fn condense_terms(
        &self,
        system: &System,
        own_rows: &[u32],
        varying_part: &[f64],
        values: &[f64],
    ) -> Option<Vec<f64>> {
        let (interior_rows, shared_rows) =
            (self.interior.list_rows(own_rows), self.shared.list_rows(own_rows));
        let mut interior = self.interior.list_terms(varying_part, values);
        Equations::new(system, &interior_rows, self.interior.overlap_count)?.solve_rows(&mut interior);
        let mut terms = self.shared.list_terms(varying_part, values);
        visit_entries(
            system,
            &shared_rows[..self.shared.overlap_count],
            &interior_rows,
            |row, column, entry| {
                terms[row] -= entry * interior[column];
            },
        );
        Some(terms)
    }

    /// Returns the largest of the unit's `errors` at a ghost of the peer.
    pub fn get_ghost_error(&self, errors: &[f64]) -> f64 {
        let ghosts =
            [&self.interior, &self.shared].map(|sources| &sources.positions[sources.overlap_count..]);
        ghosts.into_iter().flatten().map(|position| errors[*position as usize]).fold(0.0, f64::max)
    }
}
