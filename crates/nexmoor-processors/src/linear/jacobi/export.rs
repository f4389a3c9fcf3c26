//! What one unit publishes to one peer: its part of the peer's overlap and ghosts, condensed onto the shared rows.
//!
//! The unit eliminates the other rows of that part, which are coupled to none of the peer's remaining equations. The
//! peer's solution is then the same as if it had the right-hand side of every overlap row and the value of every
//! ghost, but the size of a publication depends on the cut between units and not on the depth of the overlap.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use nexmoor_core::ZoneId;

use super::equations::{Entry, Equations, collect_entries};
use super::subdomain::Extent;
use crate::linear::system::System;

/// A row of the publishing unit in the peer's extent.
#[derive(Clone, Copy)]
struct Source {
    own_position: usize,
    is_ghost: bool,
}

pub(super) struct Export {
    /// The eliminated overlap rows, then the ghosts that are not shared.
    interior: Vec<Source>,
    equations: Equations,
    shared: Vec<Source>,
    /// The entries of the shared overlap rows in the columns of `interior`.
    shared_entries: Vec<Entry>,
}

impl Export {
    /// `own_positions` gives the position of each row of `unit`. Returns `None` if the equations are too dense.
    pub fn new(
        system: &System,
        unit: ZoneId,
        own_positions: &BTreeMap<u32, usize>,
        peer_extent: &Extent,
    ) -> Option<Self> {
        let [(interior_rows, interior), (shared_rows, shared)] = [false, true].map(|is_shared| {
            let describe_row = |position: usize| {
                let (row, is_ghost) = (peer_extent.rows[position], position >= peer_extent.solved_count);
                (row, Source { own_position: own_positions[&row], is_ghost })
            };
            let positions = peer_extent.find_positions(unit, is_shared);
            positions.into_iter().map(describe_row).unzip::<_, _, Vec<u32>, Vec<Source>>()
        });
        let count_solved = |sources: &[Source]| sources.partition_point(|source| !source.is_ghost);
        Some(Self {
            equations: Equations::new(system, &interior_rows, count_solved(&interior))?,
            shared_entries: collect_entries(system, &shared_rows[..count_solved(&shared)], &interior_rows),
            interior,
            shared,
        })
    }

    /// Returns the condensed varying part at each shared overlap row, and then the value at each shared ghost. Both
    /// arguments are in the order of the unit's rows, and `varying_part` is divided by the diagonal.
    pub fn condense_terms(&self, varying_part: &[f64], values: &[f64]) -> Vec<f64> {
        let get_term =
            |source: &Source| if source.is_ghost { values } else { varying_part }[source.own_position];
        let mut interior: Vec<f64> = self.interior.iter().map(get_term).collect();
        self.equations.solve_rows(&mut interior);
        let mut terms: Vec<f64> = self.shared.iter().map(get_term).collect();
        self.shared_entries.iter().for_each(|(row, column, entry)| terms[*row] -= entry * interior[*column]);
        terms
    }

    /// Returns the largest of the unit's `errors` at a ghost of the peer.
    pub fn get_ghost_error(&self, errors: &[f64]) -> f64 {
        let ghosts = self.interior.iter().chain(&self.shared).filter(|source| source.is_ghost);
        ghosts.map(|source| errors[source.own_position]).fold(0.0, f64::max)
    }
}
