//! One unit's share of the restricted additive Schwarz iteration: its own rows plus an overlap, solved exactly.
//!
//! Rows just outside the overlap are ghosts, whose values come from peers. The peers are all units within
//! `overlap + 1` couplings, which is a symmetric relation.

use alloc::collections::BTreeSet;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::stage::Placement;
use nexmoor_core::{Mesh, ZoneId};
use serde::{Deserialize, Serialize};

use super::equations::Equations;
use crate::linear::system::{System, get_zones};

/// How the rows are divided into overlapping subdomains.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::linear) struct Decomposition {
    /// See [`Placement::Zone`].
    pub max_device_count: u32,
    /// The couplings by which each subdomain extends beyond its unit.
    pub overlap: u32,
    /// Whether the units are the shards instead. The plan stores it in a later field.
    #[serde(skip)]
    pub has_shard_units: bool,
}

impl Decomposition {
    pub fn get_placement(self) -> Placement {
        match self.has_shard_units {
            true => Placement::Shard,
            false => Placement::Zone { max_device_count: self.max_device_count },
        }
    }

    pub fn get_unit(self, mesh: &Mesh, cell: ZoneId) -> ZoneId {
        self.get_placement().get_unit(mesh, cell).unwrap_or(cell)
    }

    pub fn is_unit(self, mesh: &Mesh, zone: ZoneId) -> bool {
        mesh.has_zone(zone) && self.get_placement().get_unit(mesh, zone) == Some(zone)
    }

    /// Returns all units, ascending.
    pub fn get_units(self, mesh: &Mesh) -> impl Iterator<Item = ZoneId> + '_ {
        get_zones(mesh).filter(move |zone| self.is_unit(mesh, *zone))
    }
}

/// The rows that one unit reads.
pub(in crate::linear) struct Extent {
    pub unit: ZoneId,
    /// The unit's rows in the order of [`System::get_zone_rows`], then the overlap, then the ghosts.
    pub rows: Vec<u32>,
    /// The unit that owns each of `rows`.
    owners: Vec<ZoneId>,
    pub own_count: usize,
    /// The number of own and overlap rows.
    pub solved_count: usize,
    /// The other units that own any of `rows`, ascending.
    pub peers: Vec<ZoneId>,
    /// Whether each of `rows` is coupled to a solved row of another owner.
    is_shared: Vec<bool>,
}

impl Extent {
    pub fn new(mesh: &Mesh, system: &System, decomposition: Decomposition, unit: ZoneId) -> Self {
        let get_owner = |row: &u32| decomposition.get_unit(mesh, system.get_row_cell(*row));
        let mut rows: Vec<u32> = system.get_zone_rows(mesh, unit).collect();
        let mut is_visited = vec![false; system.get_row_count()];
        rows.iter().for_each(|row| is_visited[*row as usize] = true);
        let (own_count, mut solved_count) = (rows.len(), 0);
        for _ in 0..=decomposition.overlap {
            let layer = solved_count..rows.len();
            solved_count = layer.end;
            for position in layer {
                let coupled_rows = system.get_coupled_rows(rows[position]).iter();
                rows.extend(
                    coupled_rows.filter(|row| !core::mem::replace(&mut is_visited[**row as usize], true)),
                );
            }
        }
        // A well's appended row needs no further ghost. As a ghost itself, it would keep an exchange from contracting.
        rows[solved_count..].sort_by_key(|row| *row < system.get_original_row_count());
        solved_count += rows[solved_count..].partition_point(|row| *row >= system.get_original_row_count());
        let owners: Vec<ZoneId> = rows.iter().map(get_owner).collect();
        let mut shared_rows = BTreeSet::<u32>::new();
        for (row, owner) in rows[..solved_count].iter().zip(&owners) {
            let is_foreign = |other: &&u32| {
                system.get_row_cell(**other) != system.get_row_cell(*row) && get_owner(other) != *owner
            };
            shared_rows.extend(system.get_coupled_rows(*row).iter().filter(is_foreign));
        }
        rows.shrink_to_fit();
        let peers: BTreeSet<ZoneId> = owners[own_count..].iter().copied().collect();
        let is_shared = rows.iter().map(|row| shared_rows.contains(row)).collect();
        Self { unit, rows, owners, own_count, solved_count, peers: peers.into_iter().collect(), is_shared }
    }

    /// Returns the positions of the rows of `peer` that are shared, or of those that are not, ascending. A
    /// publication has one element for each shared row.
    pub fn find_positions(&self, peer: ZoneId, is_shared: bool) -> Vec<usize> {
        let is_match =
            |position: &usize| self.owners[*position] == peer && self.is_shared[*position] == is_shared;
        (self.own_count..self.rows.len()).filter(is_match).collect()
    }

    /// Returns the positions of the ghosts that `peer` owns.
    pub fn find_ghosts(&self, peer: ZoneId) -> impl Iterator<Item = usize> {
        (self.solved_count..self.rows.len()).filter(move |position| self.owners[*position] == peer)
    }
}

/// The factored equations of an [`Extent`].
pub(in crate::linear) struct Subdomain {
    pub extent: Extent,
    equations: Equations,
    /// For each peer and own row: the row's largest error per unit of error in that peer's values.
    influences: Vec<Vec<f32>>,
    /// The same with as large an error in each of the peer's terms, which applies until it has published.
    initial_influences: Vec<Vec<f32>>,
}

/// Returns the subdomain of every unit, or `None` if one cannot be factored.
pub(in crate::linear) fn build_subdomains(
    mesh: &Mesh,
    system: &System,
    decomposition: Decomposition,
) -> Option<Vec<Subdomain>> {
    let extents = decomposition.get_units(mesh).map(|unit| Extent::new(mesh, system, decomposition, unit));
    extents.map(|extent| Subdomain::new(system, extent)).collect()
}

impl Subdomain {
    /// Returns `None` if the equations are singular or too dense.
    pub fn new(system: &System, extent: Extent) -> Option<Self> {
        let equations = Equations::new(system, &extent.rows, extent.solved_count)?;
        let compute_influence = |peer: ZoneId, shared_positions: &[usize]| {
            let mut bounds = vec![0.0; extent.rows.len()];
            extent
                .find_ghosts(peer)
                .chain(shared_positions.iter().copied())
                .for_each(|position| bounds[position] = 1.0);
            equations.bound_rows(&mut bounds);
            bounds[..extent.own_count].iter().map(|bound| *bound as f32).collect()
        };
        let peers = || extent.peers.iter().copied();
        Some(Self {
            influences: peers().map(|peer| compute_influence(peer, &[])).collect(),
            initial_influences: peers()
                .map(|peer| compute_influence(peer, &extent.find_positions(peer, true)))
                .collect(),
            extent,
            equations,
        })
    }

    /// Returns the solution at the own rows. `terms` holds the scaled right-hand side of the solved rows, and then
    /// the values of the ghosts.
    pub fn solve_own_rows(&self, terms: &[f64]) -> Vec<f64> {
        let mut values = terms.to_vec();
        self.equations.solve_rows(&mut values);
        values[..self.extent.own_count].to_vec()
    }

    /// Returns a bound on the error of each own row, given a bound on the error of each peer's values, or `None`
    /// for a peer that has not published.
    pub fn propagate_errors(&self, peer_errors: impl Iterator<Item = Option<f64>>) -> Vec<f64> {
        let mut errors = vec![0.0; self.extent.own_count];
        for (index, peer_error) in peer_errors.enumerate() {
            let influences = if peer_error.is_some() { &self.influences } else { &self.initial_influences };
            for (error, gain) in errors.iter_mut().zip(&influences[index]) {
                *error += f64::from(*gain) * peer_error.unwrap_or(1.0);
            }
        }
        errors
    }

    /// Returns the largest error of an own row per unit of error in the values of all peers.
    pub fn get_exchange_gain(&self) -> f64 {
        self.propagate_errors(self.extent.peers.iter().map(|_| Some(1.0))).into_iter().fold(0.0, f64::max)
    }

    /// Returns the largest error of an own row per unit of error in the values of each peer.
    pub fn get_peer_gains(&self) -> impl Iterator<Item = f64> {
        self.influences.iter().map(|influence| influence.iter().copied().fold(0.0, f32::max).into())
    }
}
