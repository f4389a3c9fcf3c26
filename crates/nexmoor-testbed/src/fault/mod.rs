//! The fault vocabulary that the simulator and the process cluster share.
//!
//! A fault is active in the half-open interval from `at_s` to `until_s`. Times are seconds from time 0.

mod file;
mod mode;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Workflow;
use serde::{Deserialize, Serialize};

pub use self::file::{FaultError, format_faults, parse_faults};
pub use self::mode::FirmwareMode;

/// One fault of a scenario.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// The start.
    pub at_s: f64,
    /// The end. A permanent fault has [`Fault::NEVER_S`].
    pub until_s: f64,
    /// The affected devices. A partition has none; see its `sides`.
    pub nodes: Vec<NodeId>,
    /// The effect.
    pub kind: FaultKind,
}

/// The effect of a fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum FaultKind {
    /// Each sent frame is also dropped with `probability`.
    Loss { probability: f64 },
    /// Every sent frame is dropped for `duration_ms`, at exponential intervals.
    BurstLoss { duration_ms: f64, mean_interval_s: f64 },
    /// The radio holds sent and received frames for `duration_ms`, at exponential intervals.
    Stall { duration_ms: f64, mean_interval_s: f64 },
    /// Frames between different `sides` are dropped; with `one_way`, only those to a later side.
    Partition {
        sides: Vec<Vec<NodeId>>,
        #[serde(default)]
        one_way: bool,
    },
    /// Frames from the first of the fault's two nodes to the second are dropped.
    OneWayLink,
    /// A sent frame has 1 to `max_flipped_bits` bits flipped, with `frame_probability`.
    BitFlips { frame_probability: f64, max_flipped_bits: u32 },
    /// A sent frame arrives a second time, up to `max_delay_ms` later, with `probability`.
    Duplicates { probability: f64, max_delay_ms: f64 },
    /// The agent is killed, and restarted at the end.
    Crash,
    /// The agent's process is stopped, and continued at the end.
    Pause,
    /// The agent is killed, and restarted with no stored state.
    WipeDisk,
    /// The agent is killed, and restarted with the stored state of time `snapshot_at_s`.
    StaleDisk { snapshot_at_s: f64 },
    /// The agent is killed, and restarted with a stored state that is truncated or has flipped bits.
    DamagedDisk,
    /// Every write fails, as on a full or read-only disk.
    FailingWrites,
    /// The wall clock is ahead by `offset_s`, which may be negative.
    ClockJump { offset_s: f64 },
    /// The wall clock restarts from 1970 at the start of the fault.
    ClockReset,
    /// The operator suspends the devices, and resumes them at the end.
    Suspend,
    /// The client submits a wrong value in one input field.
    FailingSensor(SensorFault),
    /// The device alters what it sends.
    CorruptFirmware(FirmwareMode),
}

/// How a failing sensor changes an input.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SensorFault {
    /// The input field. The default is the workflow's first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    /// `nan` submits NaN. Any other mode uses `value` and `offset`.
    pub mode: String,
    /// Replaces the reading.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<f64>,
    /// Is added to the reading.
    pub offset: f64,
}

impl SensorFault {
    /// Returns the index of the affected input field, if `workflow` has it.
    pub fn find_field_index(&self, workflow: &Workflow) -> Option<usize> {
        workflow.inputs.iter().position(|field| self.field.as_ref().is_none_or(|name| *name == field.name))
    }

    /// Returns what the sensor reports in place of `reading`.
    pub fn alter_reading(&self, reading: f64) -> f64 {
        if self.mode == "nan" { f64::NAN } else { self.value.unwrap_or(reading + self.offset) }
    }
}

impl FaultKind {
    /// Returns whether the agent does not exist during the fault.
    pub fn is_kill(&self) -> bool {
        matches!(self, Self::Crash | Self::WipeDisk | Self::StaleDisk { .. } | Self::DamagedDisk)
    }

    /// Returns whether the fault destroys stored state.
    pub fn is_disk_loss(&self) -> bool {
        self.is_kill() && *self != Self::Crash
    }

    /// Returns whether the fault can stop a round, so that the time to settle runs from its end.
    pub fn is_outage(&self) -> bool {
        self.is_device_outage() || matches!(self, Self::Partition { .. } | Self::OneWayLink)
    }

    /// Returns whether the fault is an outage of its devices, as opposed to one of links.
    pub fn is_device_outage(&self) -> bool {
        self.is_kill() || matches!(self, Self::Pause | Self::FailingWrites)
    }

    /// Returns whether the fault is corrupt firmware.
    pub fn is_corrupt_firmware(&self) -> bool {
        matches!(self, Self::CorruptFirmware(_))
    }
}

/// Returns a predicate for whether a link joins two different `sides` of a partition of `node_count` devices.
pub fn build_cut_predicate(sides: &[Vec<NodeId>], node_count: usize) -> impl Fn(&[NodeId; 2]) -> bool {
    let mut side_indexes = vec![None; node_count];
    for (side_index, side) in sides.iter().enumerate() {
        side.iter().for_each(|node| side_indexes[node.to_index()] = Some(side_index));
    }
    move |link| {
        let [first, second] = link.map(|node| side_indexes[node.to_index()]);
        first.is_some() && second.is_some() && first != second
    }
}

impl Fault {
    /// An end time that no run reaches. Unlike infinity, JSON can represent it.
    pub const NEVER_S: f64 = 1e12;

    /// Returns a fault on the devices with the given indexes.
    pub fn new(kind: FaultKind, nodes: impl IntoIterator<Item = u32>, at_s: f64, until_s: f64) -> Self {
        Self {
            at_s,
            until_s: until_s.min(Self::NEVER_S),
            nodes: nodes.into_iter().map(NodeId).collect(),
            kind,
        }
    }

    /// Returns whether the fault is active at `time_s`.
    pub fn is_active(&self, time_s: f64) -> bool {
        self.at_s <= time_s && time_s < self.until_s
    }

    /// Returns whether the fault is active at any time from `start_s` to `end_s`, both included.
    pub fn overlaps_interval(&self, start_s: f64, end_s: f64) -> bool {
        self.at_s <= end_s && start_s < self.until_s
    }

    /// Returns the fault's nodes and the members of its sides.
    pub fn get_affected_nodes(&self) -> impl Iterator<Item = NodeId> {
        let sides = if let FaultKind::Partition { sides, .. } = &self.kind { &sides[..] } else { &[] };
        self.nodes.iter().chain(sides.iter().flatten()).copied()
    }

    /// Returns, for a fault that affects `node`, the neighbors that cannot receive its frames.
    pub fn get_blocked_neighbors(
        &self,
        node: NodeId,
        neighbors: impl Iterator<Item = NodeId>,
    ) -> Vec<NodeId> {
        match &self.kind {
            FaultKind::Partition { sides, one_way } => {
                let find_side = |node| sides.iter().position(|side| side.contains(&node));
                let Some(own_side) = find_side(node) else { return Vec::new() };
                let is_blocked = |side| side > own_side || (side < own_side && !one_way);
                neighbors.filter(|neighbor| find_side(*neighbor).is_some_and(is_blocked)).collect()
            }
            FaultKind::OneWayLink => neighbors.filter(|neighbor| self.nodes == [node, *neighbor]).collect(),
            _ => Vec::new(),
        }
    }
}

/// What the faults of one device do to its process, disk, clock and firmware at one time.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DeviceCondition {
    /// Whether the agent is killed.
    pub is_killed: bool,
    /// Whether the agent's process is stopped.
    pub is_paused: bool,
    /// Whether writes fail.
    pub has_failing_writes: bool,
    /// The wall clock's reading minus the true time.
    pub clock_offset_s: f64,
    /// The corrupt firmware that runs, if any.
    pub firmware: Option<FirmwareMode>,
}

impl DeviceCondition {
    /// Combines those of one device's `faults` that are active at `time_s`. Time 0 is Unix time `epoch_s`.
    pub fn compute<'a>(faults: impl IntoIterator<Item = &'a Fault>, time_s: f64, epoch_s: f64) -> Self {
        let mut condition = Self::default();
        for fault in faults.into_iter().filter(|fault| fault.is_active(time_s)) {
            condition.is_killed |= fault.kind.is_kill();
            match &fault.kind {
                FaultKind::Pause => condition.is_paused = true,
                FaultKind::FailingWrites => condition.has_failing_writes = true,
                FaultKind::ClockJump { offset_s } => condition.clock_offset_s += offset_s,
                FaultKind::ClockReset => condition.clock_offset_s = -(epoch_s + fault.at_s),
                FaultKind::CorruptFirmware(mode) => condition.firmware = Some(mode.clone()),
                _ => {}
            }
        }
        condition
    }
}

/// Returns the faults that affect each of `node_count` devices.
pub fn group_faults_by_node(faults: &[Fault], node_count: usize) -> Vec<Vec<&Fault>> {
    let mut groups = vec![Vec::<&Fault>::new(); node_count];
    for fault in faults {
        for node in fault.get_affected_nodes() {
            let group = &mut groups[node.to_index()];
            if !group.last().is_some_and(|last| std::ptr::eq(*last, fault)) {
                group.push(fault);
            }
        }
    }
    groups
}

/// Truncates `state` or flips bits in it, as [`FaultKind::DamagedDisk`] does.
pub fn damage_state(state: &mut Vec<u8>, generator: &mut impl rand::Rng) {
    if !state.is_empty() && generator.random_bool(0.3) {
        state.truncate(generator.random_range(0..state.len()));
    } else {
        flip_bits(state, 16, generator);
    }
}

/// Flips 1 to `max_bit_count` distinct bits of `bytes`.
pub(crate) fn flip_bits(bytes: &mut [u8], max_bit_count: u32, generator: &mut impl rand::Rng) {
    let bit_count = (generator.random_range(1..=max_bit_count.max(1)) as usize).min(8 * bytes.len());
    for bit_index in rand::seq::index::sample(generator, 8 * bytes.len(), bit_count) {
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
    }
}
