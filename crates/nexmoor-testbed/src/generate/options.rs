//! The generator's options. A kind supplies the default of every option that is `None`.

use clap::ValueEnum;
use nexmoor_core::manifest::Medium;
use nexmoor_plan::DEFAULT_RADIO_PROFILE;

use crate::cpu::CpuProfile;
use crate::random::create_generator;

const MAX_NODE_COUNT: usize = 100_000;
const MAX_READING_COUNT: usize = 20_000_000;
/// The intervals at which sensors report in [`Kind::Streaming`].
pub(super) const REPORT_INTERVAL_S: std::ops::Range<f64> = 10.0..60.0;

/// The faults and the aquifer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    /// No loss, no delay and no faults
    Ideal,
    /// 20% loss, radio stalls and failing sensors
    Calm,
    /// Calm, and 2% corrupt firmware that leaves the honest mesh connected
    Valley,
    /// Valley, with a stiff aquifer whose coupling ignores the radio links
    Steady,
    /// Calm, and partitions, crashes, pauses, lost disks, bit flips and input bursts
    Storm,
    /// Calm, and 2% corrupt and 1% dead devices anywhere, which may cut off honest ones
    Outage,
    /// Valley, on a 3-robust honest mesh
    Robust,
    /// An ordinary hour: calm, and 2% corrupt devices anywhere, failing devices and links, and a farm cut off
    Field,
    /// Calm, while 15% of the devices lose power one by one and later return
    Dusk,
    /// Valley, with sensors that report every 10 to 60 s, unsynchronized
    Streaming,
}

impl Kind {
    /// Returns the number of cycles that applies when none is given.
    pub fn get_default_cycle_count(self) -> usize {
        if matches!(self, Self::Field | Self::Dusk) { 12 } else { 3 }
    }
}

/// The radio links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Topology {
    /// Farms along a valley, with about 3.5 neighbors a device and few links between farms
    Farms,
    /// A square lattice; the aquifer is the 5-point Laplacian with no-flow boundaries plus 0.05 on the diagonal
    Grid,
    /// One line of devices
    Chain,
    /// Up to 14 neighbors a device
    Dense,
    /// Clusters of very different sizes joined by single links, with masts and a few devices that submit bursts
    Uneven,
    /// 3-robust, from 5 devices up
    Robust,
}

/// Where the corrupt devices are. Except with `Uniform`, no device has two corrupt neighbors and the honest mesh
/// stays connected, even if that leaves fewer corrupt devices than requested.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Placement {
    /// At random, at least three hops apart
    Isolated,
    /// As isolated, but near the center, where the busiest relays and committee members are
    Central,
    /// In adjacent pairs, where two devices share no neighbor
    Pairs,
    /// At random with no constraint, which is outside the guarantee
    Uniform,
}

/// What to generate.
#[derive(Clone, Debug)]
pub struct GenerateOptions {
    /// The faults and the aquifer.
    pub kind: Kind,
    /// The number of devices.
    pub node_count: usize,
    /// Decides every random choice.
    pub seed: u64,
    /// The radio links.
    pub topology: Option<Topology>,
    /// The number of cycles.
    pub cycle_count: usize,
    /// The length of a cycle.
    pub cycle_duration_s: f64,
    /// The time at the start of a cycle in which inputs are submitted.
    pub input_window_s: f64,
    /// The name of the radio profile.
    pub radio_profile: String,
    /// The medium.
    pub medium: Medium,
    /// The devices' processor.
    pub cpu_profile: CpuProfile,
    /// The mean loss of a link.
    pub loss: Option<f64>,
    /// The mean one-way delay of a link.
    pub delay_ms: Option<f64>,
    /// The fraction of devices with corrupt firmware. A positive fraction asks for at least one.
    pub corrupt_fraction: Option<f64>,
    /// Where those devices are.
    pub placement: Option<Placement>,
    /// Workflow settings, as for `--set`. They are not written to files.
    pub overrides: Vec<(String, String)>,
}

impl GenerateOptions {
    /// Returns the options for cycles of five minutes on the default radio.
    pub fn new(kind: Kind, node_count: usize, seed: u64) -> Self {
        Self {
            kind,
            node_count,
            seed,
            topology: None,
            cycle_count: kind.get_default_cycle_count(),
            cycle_duration_s: 300.0,
            input_window_s: 20.0,
            radio_profile: DEFAULT_RADIO_PROFILE.into(),
            medium: Medium::Ideal,
            cpu_profile: CpuProfile::None,
            loss: None,
            delay_ms: None,
            corrupt_fraction: None,
            placement: None,
            overrides: Vec::new(),
        }
    }

    pub(super) fn validate(&self) -> Result<(), String> {
        let readings_per_cycle = match self.kind {
            Kind::Streaming => (self.cycle_duration_s / REPORT_INTERVAL_S.start).max(1.0) as usize,
            _ => 1,
        };
        let max_cycle_count = (MAX_READING_COUNT / self.node_count.max(1) / readings_per_cycle)
            .min(crate::scenario::MAX_CYCLE_COUNT);
        let limits = [
            ("the device count", self.node_count as f64, 1.0, MAX_NODE_COUNT as f64),
            ("the cycle count", self.cycle_count as f64, 1.0, max_cycle_count as f64),
            ("the cycle duration in seconds", self.cycle_duration_s, 1.0, 1e6),
            ("the input window in seconds", self.input_window_s, 0.0, 0.9 * self.cycle_duration_s),
            ("the loss", self.get_loss(), 0.0, 0.9),
            ("the delay in milliseconds", self.get_delay_ms(), 0.0, 1e4),
            ("the corrupt fraction", self.corrupt_fraction.unwrap_or(0.0), 0.0, 0.5),
        ];
        limits.into_iter().try_for_each(|(name, value, minimum, maximum)| {
            match (minimum..=maximum).contains(&value) {
                true => Ok(()),
                false => Err(format!("{name} is {value}; it must be from {minimum} to {maximum}")),
            }
        })
    }

    pub(super) fn get_topology(&self) -> Topology {
        self.topology.unwrap_or(if self.kind == Kind::Robust { Topology::Robust } else { Topology::Farms })
    }

    pub(super) fn get_placement(&self) -> Placement {
        self.placement.unwrap_or(if matches!(self.kind, Kind::Outage | Kind::Field) {
            Placement::Uniform
        } else {
            Placement::Isolated
        })
    }

    pub(super) fn get_loss(&self) -> f64 {
        self.loss.unwrap_or(if self.kind == Kind::Ideal { 0.0 } else { 0.2 })
    }

    pub(super) fn get_delay_ms(&self) -> f64 {
        self.delay_ms.unwrap_or(if self.kind == Kind::Ideal { 0.0 } else { 30.0 })
    }

    /// Returns the devices that submit many readings in each input window.
    pub(super) fn choose_burst_nodes(&self) -> Vec<usize> {
        let has_bursts = self.kind == Kind::Storm || self.get_topology() == Topology::Uneven;
        let count = if has_bursts { self.node_count.div_ceil(100).min(4) } else { 0 };
        rand::seq::index::sample(&mut create_generator(self.seed, "bursts", 0), self.node_count, count)
            .into_vec()
    }

    pub(super) fn get_corrupt_count(&self) -> usize {
        // Below 4 devices, one corrupt device leaves too few honest committee members.
        let is_clean =
            matches!(self.kind, Kind::Ideal | Kind::Calm | Kind::Storm | Kind::Dusk) || self.node_count < 4;
        let fraction = self.corrupt_fraction.unwrap_or(if is_clean { 0.0 } else { 0.02 });
        ((fraction * self.node_count as f64).round() as usize)
            .max((fraction > 0.0).into())
            .min(self.node_count - 1)
    }
}
