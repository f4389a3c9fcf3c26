//! Asynchronous iterations on the freshest values of peers.
//!
//! An iteration is never trusted: the phase that follows it reduces its commits, and that decides the label.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Context, Member, Payload, Query, StageError};
use crate::time::Duration;
use crate::{Mesh, NodeId, Round, Version, ZoneId};

/// The unit of an iteration, and where it runs. Any units may be peers, and the peer relation must be symmetric.
/// Values between hosts that are not radio neighbors are signed and routed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Placement {
    /// Each device that is neither excluded nor suspended is a unit, numbered by its [`NodeId`]. A device of its cell
    /// hosts the unit if the device is absent or the unit has moved.
    Device,
    /// The largest zones within `max_device_count` and the region size are units, as is each larger cell. A unit
    /// is numbered by its [`ZoneId`] and hosted by a member of its sites.
    Zone {
        /// The most devices in a unit that is not a cell. With 0, the units are the cells.
        max_device_count: u32,
    },
    /// As [`Self::Device`], but an excluded or suspended device is a unit too, with another host and no input.
    EveryDevice,
    /// Each shard is a unit, numbered by its [`ZoneId`] and hosted by a member of its collecting site. That host holds no
    /// table, so it starts from the output of [`Algorithm::prepare_unit`](super::Algorithm::prepare_unit).
    Shard,
}

impl Placement {
    /// Returns whether each unit is one device.
    pub fn is_per_device(self) -> bool {
        matches!(self, Self::Device | Self::EveryDevice)
    }

    /// Returns the unit that is `zone` or holds it. Returns `None` above the units, and if they are devices.
    pub fn get_unit(self, mesh: &Mesh, zone: ZoneId) -> Option<ZoneId> {
        let max_device_count = match self {
            Self::Device | Self::EveryDevice => return None,
            Self::Shard => {
                return mesh.get_path_to_root(zone).find(|zone| mesh.find_shard_index(*zone).is_some());
            }
            Self::Zone { max_device_count } => max_device_count,
        };
        let limit = mesh.get_manifest().workflow.get_region_limit().min(max_device_count as usize);
        let is_small = |zone: &ZoneId| {
            mesh.get_zone_nodes(*zone).len() <= limit || mesh.get_zone(*zone).children.is_empty()
        };
        mesh.get_path_to_root(zone).take_while(is_small).last()
    }
}

/// How to run the iteration that precedes a phase.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IterationPlan {
    /// The unit of the iteration.
    pub placement: Placement,
    /// A unit that has not converged commits after this many hop times, a hop time being the measured time to
    /// deliver a typical message over one link.
    pub timeout_hops: u32,
    /// How many times each unit has moved to its next host, ascending by unit. Units that have not moved are omitted.
    pub moves: Vec<(u32, u8)>,
}

impl IterationPlan {
    /// Returns how many times `unit` has moved.
    pub fn get_move_count(&self, unit: u32) -> u8 {
        self.moves.binary_search_by_key(&unit, |entry| entry.0).map_or(0, |index| self.moves[index].1)
    }

    /// Moves `unit` to its next host.
    pub fn move_unit(&mut self, unit: u32) {
        match self.moves.binary_search_by_key(&unit, |entry| entry.0) {
            Ok(index) => self.moves[index].1 = self.moves[index].1.saturating_add(1),
            Err(index) => self.moves.insert(index, (unit, 1)),
        }
    }
}

/// What an iteration starts from.
pub struct IterationStart<'a> {
    /// The current query.
    pub query: &'a Query,
    /// The unit's number.
    pub unit: u32,
    /// Whether the round is binding. Its iteration goes on beside those of later rounds, under separate tags.
    pub is_binding: bool,
    /// The unit's devices, in the order of [`Mesh::get_zone_nodes`]. It is empty with [`Placement::Shard`].
    pub members: &'a [Member<'a>],
    /// With [`Placement::Shard`]: the output of [`Algorithm::prepare_unit`](super::Algorithm::prepare_unit).
    pub operand: Option<&'a Payload>,
    /// [`Iteration::save_state`] at this host's latest commit for the unit, in this round or an earlier one.
    pub saved_state: Option<&'a Payload>,
}

/// The freshest value of one peer. A corrupt peer can send any valid payload.
#[derive(Clone, Copy, Debug)]
pub struct Sample<'a> {
    /// The peer's unit number.
    pub peer: u32,
    /// The device that hosts the peer.
    pub publisher: NodeId,
    /// Strictly increases for one publisher. A new incarnation means that the peer lost its state.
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
    /// phase, or at the plan's timeout.
    pub is_converged: bool,
}

/// The running state of one unit.
pub trait Iteration: Send {
    /// Returns the units that this one exchanges values with.
    fn get_peers(&self) -> Vec<u32>;

    /// Updates the state from the freshest value of each peer that has published. The runtime calls it at the
    /// start of each phase, when a value has arrived, and after an update that published, at a paced rate.
    fn update(&mut self, query: &Query, samples: &[Sample<'_>]) -> Result<Update, StageError>;

    /// Called before an update once the host has used the iterations' part of its airtime budget. The unit should
    /// then commit and publish no further iterates, and the stage should end, or later rounds may lack airtime.
    fn stop_iterating(&mut self) {}

    /// Returns the value that the phase will check.
    fn get_commit(&self) -> Payload;

    /// Returns the unit's current values, for traces.
    fn get_iterate(&self) -> &[f64] {
        &[]
    }

    /// Returns what a later iteration of this unit starts from.
    fn save_state(&self) -> Payload {
        self.get_commit()
    }

    /// Returns the unchecked answer of `member`, whose unit this is. It becomes the value of the partial answer.
    fn estimate_answer(&self, _context: &Context<'_>, _member: &Member<'_>) -> Option<Vec<f64>> {
        None
    }
}
