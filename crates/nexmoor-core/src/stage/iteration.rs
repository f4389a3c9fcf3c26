//! Asynchronous iterations on the freshest values of peers.
//!
//! An iteration is never trusted: the sweep that follows it reduces its commits, and that decides the label.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Member, Payload, Query, StageError};
use crate::time::Duration;
use crate::{Mesh, NodeId, Round, Version, ZoneId};

/// The unit of an iteration, and where it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Placement {
    /// Each device that is neither excluded nor absent is a unit, numbered by its [`NodeId`]. Its peers must be
    /// radio neighbors.
    Device,
    /// The largest zones within `max_device_count` and the region size are units, as is each larger cell. A unit
    /// is numbered by its [`ZoneId`] and hosted by one of its witnesses, which hold its inputs since the census.
    /// Its peers are any units; values are signed and routed. The peer relation must be symmetric.
    Zone {
        /// The most devices in a unit that is not a cell. With 0, the units are the cells.
        max_device_count: u32,
    },
}

impl Placement {
    /// Returns the unit that is `zone` or holds it. Returns `None` above the units, and for [`Self::Device`].
    pub fn get_unit(self, mesh: &Mesh, zone: ZoneId) -> Option<ZoneId> {
        let Self::Zone { max_device_count } = self else { return None };
        let limit = mesh.get_manifest().workflow.get_region_limit().min(max_device_count as usize);
        let is_small = |zone: &ZoneId| {
            mesh.get_zone_nodes(*zone).len() <= limit || mesh.get_zone(*zone).children.is_empty()
        };
        mesh.get_path_to_root(zone).take_while(is_small).last()
    }
}

/// How to run the iteration that precedes a sweep.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IterationPlan {
    /// The unit of the iteration.
    pub placement: Placement,
    /// A unit that has not converged commits after this many hop times, a hop time being the measured time to
    /// deliver a typical message over one link.
    pub timeout_hops: u32,
    /// For [`Placement::Zone`]: how many times each unit has moved to its next host, ascending by zone. Units
    /// that have not moved are omitted.
    pub moves: Vec<(ZoneId, u8)>,
}

/// What an iteration starts from.
pub struct IterationStart<'a> {
    /// The current query.
    pub query: &'a Query,
    /// The unit's number.
    pub unit: u32,
    /// The unit's devices, in the order of [`Mesh::get_zone_nodes`].
    pub members: &'a [Member<'a>],
    /// The unit's latest commit that this host has seen, from this round or an earlier one. It is only a hint.
    pub previous_commit: Option<&'a Payload>,
}

/// The freshest value of one peer. A corrupt peer can send any valid payload.
#[derive(Clone, Copy, Debug)]
pub struct Sample<'a> {
    /// The peer's unit number.
    pub peer: u32,
    /// The device that hosts the peer.
    pub publisher: NodeId,
    /// Strictly increases for one publisher. The round comes first, since a publisher that has lost both its disk and
    /// its clock may restart with a lower incarnation. A new incarnation means that the peer lost its state.
    pub version: (Round, Version),
    /// The time since the value arrived.
    pub age: Duration,
    /// Whether the value arrived since the previous update.
    pub is_new: bool,
    /// The value.
    pub value: &'a Payload,
}

/// A value to publish. It replaces any unsent older one, so peers may skip values.
#[derive(Clone, Debug, PartialEq)]
pub struct Publication {
    /// One peer, or `None` for all.
    pub peer: Option<u32>,
    /// The value.
    pub value: Payload,
}

/// The outcome of one update.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Update {
    /// The values to publish. Empty when nothing has changed enough.
    pub publications: Vec<Publication>,
    /// Whether the unit expects to pass the check. The runtime commits the first time that this is true in a
    /// sweep, or at the plan's timeout.
    pub is_converged: bool,
}

/// The running state of one unit.
pub trait Iteration: Send {
    /// Returns the units that this one exchanges values with.
    fn get_peers(&self) -> Vec<u32>;

    /// Updates the state from the freshest value of each peer that has published. The runtime calls it at the
    /// start of each sweep, when a value has arrived, and after an update that published, at a paced rate.
    fn update(&mut self, query: &Query, samples: &[Sample<'_>]) -> Result<Update, StageError>;

    /// Returns the value that the sweep will check.
    fn get_commit(&self) -> Payload;
}
