//! What a region's collector reads of its device, and what it asks of it.

use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::environment::Environment;
use crate::feedback::RegionState;
use crate::log::pool::VerifiedRecord;
use crate::manifest::{Configuration, Sites};
use crate::table::{BatchClock, Entry, Table};
use crate::time::Duration;
use crate::timer::Timer;
use crate::wire::{Batch, Membership, Proposal, RecordChunk, RequestBody, RoundTrigger};
use crate::{Instant, Mesh, NodeId, Round, ZoneId};

/// The state of the other layers that is computed on demand.
pub(super) trait Device {
    fn is_reachable(&self, node: NodeId) -> bool;
    /// Returns whether `member` can have a batch of the region certified.
    fn can_lead(&self, member: NodeId) -> bool;
    /// Returns the best certified batch of each leader with its table, the best of all first.
    fn list_rivals(&self) -> Vec<(Batch, Arc<Table>)>;
    /// With a `max_input_age`, returns the clock of a batch that closes at the Unix time `time_s`.
    fn build_batch_clock(&self, time_s: u64) -> Option<BatchClock>;
    /// Returns the state that the next table of `region` should add.
    fn find_next_state(&self, _region: ZoneId) -> Option<&Arc<RegionState>> {
        None
    }
}

#[derive(Clone, Copy)]
pub(super) struct Context<'a> {
    pub environment: &'a Environment,
    pub region: ZoneId,
    /// The latest decision, its configuration, and its table if this member holds that.
    pub latest: &'a Proposal,
    pub configuration: &'a Configuration,
    pub base: Option<&'a Table>,
    /// The time within which a record of the region nearly always arrives.
    pub transit_time: Duration,
    pub device: &'a dyn Device,
}

impl<'a> Context<'a> {
    pub fn get_mesh(&self) -> &'a Mesh {
        &self.environment.mesh
    }

    pub fn get_round(&self) -> Round {
        self.latest.round.get_next()
    }

    pub fn get_cycle(&self) -> u64 {
        self.environment.get_cycle_position().cycle
    }

    pub fn get_nodes(&self) -> &'a [NodeId] {
        self.get_mesh().get_zone_nodes(self.region)
    }

    pub fn get_sites(&self) -> &'a Sites {
        self.configuration.get_sites(self.get_mesh(), self.region)
    }

    /// Without replicas, only a record that answers the poll makes its device present.
    pub fn has_replicas(&self) -> bool {
        self.get_mesh().get_policy().input_replicas > 0
    }

    pub fn find_entry(&self, node: NodeId) -> Option<&'a Entry> {
        Some(self.base?.get_entry(self.get_mesh(), node))
    }

    /// Returns whether the set of the latest round that `select` returns has `node`.
    pub fn is_listed(&self, node: NodeId, select: impl Fn(&Membership) -> &crate::wire::NodeSet) -> bool {
        self.latest.get_header().is_some_and(|header| select(&header.membership).contains(node))
    }

    pub fn can_lead(&self) -> bool {
        self.device.can_lead(self.environment.node)
    }

    /// Returns the first member that can lead, unless that is this one.
    pub fn find_other_leader(&self) -> Option<NodeId> {
        let leader = self.get_sites().list_members().into_iter().find(|member| self.device.can_lead(*member));
        leader.filter(|leader| *leader != self.environment.node)
    }
}

/// What the collector asks of its device, once.
pub(super) enum Action {
    /// Passes a record on to another leader, which keeps it if `is_for_recipient`.
    Forward {
        leader: NodeId,
        record: VerifiedRecord,
        needs_reply: bool,
        is_for_recipient: bool,
    },
    SendReceipts(Vec<NodeId>, RequestBody),
    SendChunk(Arc<RecordChunk>),
    /// Tells the root of a coming batch, or with [`RoundTrigger::None`] that none comes.
    SendNotice(RoundTrigger, u64),
    /// Tells the followers of the table that the pool yields so far.
    SendPreview(Table),
    /// Stores the table of the new draft.
    StartDraft(Table),
    ArmTimer(Timer, Instant),
}

/// The actions of one step.
pub(super) struct Actions {
    now: Instant,
    pub list: Vec<Action>,
}

impl Actions {
    pub fn new(now: Instant) -> Self {
        Self { now, list: Vec::new() }
    }

    pub fn push(&mut self, action: Action) {
        self.list.push(action);
    }

    /// Returns whether `deadline` has come, and otherwise asks for `timer`.
    pub fn poll_deadline(&mut self, timer: Timer, deadline: Instant) -> bool {
        self.list.extend((deadline > self.now).then_some(Action::ArmTimer(timer, deadline)));
        deadline <= self.now
    }
}
