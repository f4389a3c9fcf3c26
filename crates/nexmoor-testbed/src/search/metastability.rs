//! The search for metastable failures: congestion that outlasts the fault that caused it.
//!
//! Each seed is a generated mesh, a radio and one long [`Disturbance`]. The second cycle that starts after the
//! disturbance must cost about as much as a cycle of the same mesh without it. See `journal/decisions/metastable-failures.md`.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use nexmoor_core::manifest::{Medium, Radio};
use nexmoor_plan::PlanError;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Disturbance, Failure, FailureKind, check_safety};
use crate::cpu::CpuProfile;
use crate::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use crate::history::HistoryEvent;
use crate::random::create_generator;
use crate::scenario::Scenario;
use crate::simulator::{Simulation, SimulationOptions};

/// How many times the time and the bytes of an undisturbed cycle the judged cycle may take.
const MAX_COST_RATIO: f64 = 1.5;
/// The disturbance starts in cycle 1, and lasts this many cycles.
const DURATION_CYCLES: Range<f64> = 1.0..3.0;
/// The medium, the MAC retries, the bytes added to each frame, and the processor. The first is a Wi-SUN network.
const HARDWARE: [(Medium, u8, u16, CpuProfile); 4] = [
    (Medium::Hopping, 7, 100, CpuProfile::CortexA),
    (Medium::Hopping, 0, 24, CpuProfile::None),
    (Medium::Shared, 0, 24, CpuProfile::None),
    (Medium::Ideal, 0, 24, CpuProfile::None),
];
const TOPOLOGIES: [Topology; 4] = [Topology::Farms, Topology::Farms, Topology::Grid, Topology::Uneven];

/// What one cycle took.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CycleCost {
    /// From the end of the input window until the last device had its binding answers. Infinite if one never had them.
    pub settle_s: f64,
    /// The devices that never had them.
    pub unsettled_count: usize,
    /// The bytes that all devices sent.
    pub sent_bytes: u64,
}

impl CycleCost {
    /// Runs `simulation` of `scenario` to the end of `cycle`, and measures that cycle.
    pub fn measure_cycle(simulation: &mut Simulation, scenario: &Scenario, cycle: usize) -> Self {
        let start_s = cycle as f64 * scenario.get_cycle_duration_s();
        simulation.run_until(start_s + scenario.get_cycle_duration_s());
        let mesh = simulation.get_mesh();
        let answers = simulation.get_history().iter().filter_map(|event| match event {
            HistoryEvent::Answer(answer) => Some(answer),
            _ => None,
        });
        let (last_stage_index, mut times_s) =
            (mesh.get_manifest().workflow.stages.len() - 1, BTreeMap::new());
        for answer in answers.filter(|answer| {
            answer.is_settled()
                && answer.stage_index == last_stage_index
                && answer.binding_cycle == Some(cycle as _)
        }) {
            let time_s = times_s.entry(answer.node).or_insert(answer.time_s);
            *time_s = answer.time_s.min(*time_s);
        }
        let unsettled_count = mesh.get_node_count() - times_s.len();
        let last_time_s =
            if unsettled_count > 0 { f64::INFINITY } else { times_s.into_values().fold(0.0, f64::max) };
        Self {
            settle_s: last_time_s - start_s - scenario.get_input_window_s(),
            unsettled_count,
            sent_bytes: mesh.get_nodes().map(|node| simulation.get_sent_bytes(node, cycle)).sum(),
        }
    }

    /// Returns whether both cycles settled, and this one took at most 1.5 times the time and the bytes of `reference`.
    pub fn is_comparable_to(&self, reference: &Self) -> bool {
        reference.unsettled_count == 0
            && self.settle_s <= MAX_COST_RATIO * reference.settle_s
            && self.sent_bytes as f64 <= MAX_COST_RATIO * reference.sent_bytes as f64
    }
}

impl fmt::Display for CycleCost {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.unsettled_count {
            0 => write!(formatter, "{:.1} s", self.settle_s),
            count => write!(formatter, "{count} unsettled devices"),
        }?;
        write!(formatter, " and {} kB", self.sent_bytes / 1000)
    }
}

/// One seed of the search for metastable failures.
#[derive(Clone, Debug)]
pub struct MetastabilityCase {
    /// Decides the case and every random event of its runs.
    pub seed: u64,
    /// The radio links.
    pub topology: Topology,
    /// The fault.
    pub disturbance: Disturbance,
    /// When the fault is active.
    pub interval_s: Range<f64>,
    /// The run with the disturbance. Its last cycle is judged.
    pub disturbed: Scenario,
    /// The same run without it.
    pub undisturbed: Scenario,
}

impl MetastabilityCase {
    /// The smallest mesh.
    pub const MIN_NODE_COUNT: usize = 30;

    /// Generates a case with up to `max_node_count` devices. Any 20 consecutive seeds have each disturbance on each radio.
    pub fn generate(seed: u64, max_node_count: usize) -> Result<Self, PlanError> {
        let generator = &mut create_generator(seed, "metastability", 0);
        let disturbance = Disturbance::ALL[(seed % Disturbance::ALL.len() as u64) as usize];
        let (medium, mac_retry_count, frame_overhead_bytes, cpu_profile) =
            HARDWARE[(seed % HARDWARE.len() as u64) as usize];
        let size_ratio = (max_node_count as f64 / Self::MIN_NODE_COUNT as f64).max(1.0);
        let node_count =
            (Self::MIN_NODE_COUNT as f64 * libm::pow(size_ratio, generator.random())).round() as usize;
        let topology = *TOPOLOGIES.choose(generator).expect("`TOPOLOGIES` is not empty");
        let options = GenerateOptions::new(Kind::Calm, node_count, seed);
        let start_s = options.cycle_duration_s * generator.random_range(1.0..2.0);
        let end_s = start_s + options.cycle_duration_s * generator.random_range(DURATION_CYCLES);
        let cycle_count = (end_s / options.cycle_duration_s).ceil() as usize + 2;
        let mut undisturbed = generate_scenario(&GenerateOptions {
            topology: Some(topology),
            cycle_count,
            cpu_profile,
            ..options
        })?;
        undisturbed.deployment.radio =
            Radio { medium, mac_retry_count, frame_overhead_bytes, ..undisturbed.deployment.radio };
        let disturbed = disturbance.apply_to_scenario(generator, undisturbed.clone(), start_s..end_s);
        Ok(Self { seed, topology, disturbance, interval_s: start_s..end_s, disturbed, undisturbed })
    }

    fn start_simulation(&self, scenario: &Scenario) -> Result<Simulation, PlanError> {
        Simulation::with_options(
            scenario,
            SimulationOptions { panics_on_violation: false, ..SimulationOptions::new(self.seed) },
        )
    }

    /// Runs the case, checks the safety rules, and compares its last cycle with the undisturbed ones.
    pub fn check_recovery(&self) -> Result<(), Failure> {
        catch_unwind(AssertUnwindSafe(|| self.compare_runs()))
            .map_err(|_| Failure::new(FailureKind::Error, "the simulation panicked"))?
    }

    fn compare_runs(&self) -> Result<(), Failure> {
        let (mut simulation, last_cycle) =
            (self.start_simulation(&self.disturbed)?, self.disturbed.cycle_count - 1);
        let cost = CycleCost::measure_cycle(&mut simulation, &self.disturbed, last_cycle);
        simulation.abandon_submissions();
        check_safety(&self.disturbed, &simulation)?;
        // Random loss makes undisturbed cycles differ too, so any one may be the reference. Cycle 0 also pays for the start.
        let (mut simulation, mut references) = (self.start_simulation(&self.undisturbed)?, Vec::new());
        for cycle in 1..=last_cycle {
            let reference = CycleCost::measure_cycle(&mut simulation, &self.undisturbed, cycle);
            if cost.is_comparable_to(&reference) {
                return Ok(());
            }
            references.push(reference.to_string());
        }
        let message = format!(
            "{self}: cycle {last_cycle} has {cost}; undisturbed cycles have {}",
            references.join(", ")
        );
        Err(Failure::new(FailureKind::Metastable, message))
    }
}

impl fmt::Display for MetastabilityCase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { topology, disturbance, interval_s: Range { start, end }, disturbed, .. } = self;
        let (Radio { medium, mac_retry_count, .. }, node_count) =
            (disturbed.deployment.radio, disturbed.get_node_count());
        write!(
            formatter,
            "{disturbance:?} from {start:.0} to {end:.0} s, on {node_count} devices ({topology:?}, {medium:?}, {mac_retry_count} MAC retries)"
        )
    }
}
