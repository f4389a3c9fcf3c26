//! Derives a mesh, a policy, a workload and a fault schedule from a seed.

use std::collections::BTreeMap;
use std::fmt;

use nexmoor_core::NodeId;
use nexmoor_plan::{
    DEFAULT_RADIO_PROFILE, KeySource, LayoutSettings, PlanError, RADIO_PROFILES, build_plan,
    get_radio_profile,
};
use rand::Rng;

use super::schedule::build_schedule;
use crate::fault::Fault;
use crate::generate::{GenerateOptions, Kind, Placement, Topology, generate_scenario};
use crate::random::{Generator, create_generator};
use crate::scenario::Scenario;

/// The default radio of a deployment, which has collisions and MAC retries.
const WISUN_PROFILE: &str = "wisun";
/// Promise 4's time to settle, on the default radios of a scenario and of a deployment.
const PROMISED_SETTLE_S: f64 = 30.0;
/// The same on other radios, with `jacobi` and while firmware stays corrupt, for which no time is promised.
const RELAXED_SETTLE_S: f64 = 150.0;
/// Evidence counts in its round and the next, so a repaired device counts again this many cycles later.
const READMISSION_CYCLE_COUNT: f64 = 2.0;

/// The range of a case's device count.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MeshSize {
    /// 1 to 60 devices.
    Small,
    /// 100 to 400 devices.
    Large,
    /// 24 to 120 devices, in regions of several shards.
    Sharded,
}

/// A client's call outside the scenario's input windows.
#[derive(Clone, Debug, PartialEq)]
pub struct Call {
    /// When the client calls.
    pub at_s: f64,
    /// The device.
    pub node: NodeId,
    /// What it submits.
    pub request: Request,
}

/// The content of a [`Call`].
#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// Submits an input.
    Input(Vec<f64>),
    /// Submits the quota.
    Quota(f64),
    /// Waits for the acknowledgment of what the device has stored.
    Wait,
    /// Asks for a round that begins after the call.
    FreshRound,
}

/// Everything that one seed runs. No fault starts or ends and no client submits from `quiet_s` until the last
/// cycle, which has ordinary inputs again.
#[derive(Clone, Debug)]
pub struct Case {
    /// The seed, which also drives the simulation.
    pub seed: u64,
    /// The mesh, the scheduled submissions and the faults.
    pub scenario: Scenario,
    /// The other calls, in time order.
    pub calls: Vec<Call>,
    /// When the last temporary fault has ended and the last call has been made.
    pub quiet_s: f64,
    /// The inputs of the last cycle.
    pub last_inputs: BTreeMap<NodeId, Vec<f64>>,
    options: GenerateOptions,
}

pub(super) fn choose_item<T: Clone>(generator: &mut Generator, items: &[T]) -> T {
    items[generator.random_range(0..items.len())].clone()
}

fn sample_options(generator: &mut Generator, seed: u64, size: MeshSize) -> GenerateOptions {
    use Topology::*;
    let (topologies, region_sizes): (&[_], &[_]) = match size {
        MeshSize::Small => {
            (&[Farms, Farms, Farms, Grid, Chain, Dense, Uneven, Robust], &["0", "6", "16", "340"])
        }
        MeshSize::Large => (&[Farms, Farms, Farms, Grid, Uneven], &["60", "120", "340"]),
        MeshSize::Sharded => (&[Farms, Farms, Farms, Grid, Uneven], &["30", "60", "340"]),
    };
    let topology = choose_item(generator, topologies);
    // Small meshes are cheap and have the fewest spare devices, so they get most of the seeds.
    let sizes = match generator.random_range(0..100) {
        _ if size == MeshSize::Large => 100..=400,
        0..70 if size == MeshSize::Sharded => 24..=60,
        _ if size == MeshSize::Sharded => 60..=120,
        0..10 => 1..=4,
        10..50 => 4..=8,
        50..85 => 7..=14,
        85..97 => 14..=26,
        _ => 26..=60,
    };
    let node_count = generator.random_range(sizes);
    let node_count = match topology {
        Chain | Dense => node_count.min(24),
        Robust => node_count.clamp(5, 30),
        _ => node_count,
    };
    let kind = choose_item(generator, &[Kind::Calm, Kind::Calm, Kind::Calm, Kind::Steady]);
    // Jacobi is not expected to meet the deadline on a stiff aquifer or on the grid's.
    let is_stiff = kind == Kind::Steady || topology == Grid;
    let methods: &[_] =
        if is_stiff { &["auto", "direct"] } else { &["auto", "direct", "block_jacobi", "jacobi"] };
    let settings: [(_, &[_]); 7] = [
        ("groundwater.method", methods),
        ("absence_timeout", &["10s", "60s", "never", "never", "never", "never"]),
        ("quorum", &["0.67", "0.67", "0.75", "0.9"]),
        (
            "weak_nodes",
            &[
                "partial_if_exposed",
                "partial_if_exposed",
                "settle_if_verified",
                "settle_if_verified",
                "always_partial",
            ],
        ),
        ("witness_count", &["2", "3", "3", "3", "3", "4"]),
        ("region_size", region_sizes),
        ("min_round_interval", &["1s", "2s", "2s", "5s"]),
    ];
    let mut overrides =
        Vec::from(settings.map(|(key, values)| (key.into(), choose_item(generator, values).into())));
    overrides.extend(generator.random_bool(0.1).then(|| ("input_replicas".into(), "0".into())));
    if size == MeshSize::Sharded {
        overrides.push(("shard_size".into(), choose_item(generator, &["8", "12", "20"]).into()));
    }
    let radio_profile = if generator.random_bool(0.75) {
        DEFAULT_RADIO_PROFILE
    } else {
        // MAC retries imply collisions, which only `Case::generate_on_wisun` has.
        let profiles = RADIO_PROFILES.into_iter().filter(|profile| profile.1.mac_retry_count == 0);
        choose_item(generator, &Vec::from_iter(profiles)).0
    };
    GenerateOptions {
        topology: Some(topology),
        cycle_count: 4,
        cycle_duration_s: choose_item(generator, &[45.0, 60.0, 120.0, 300.0]),
        input_window_s: choose_item(generator, &[1.0, 5.0]),
        radio_profile: radio_profile.into(),
        loss: Some(choose_item(generator, &[0.0, 0.1, 0.2, 0.2])),
        delay_ms: Some(choose_item(generator, &[10.0, 30.0, 30.0])),
        corrupt_fraction: Some(choose_item(generator, &[0.0, 0.0, 0.0, 0.02, 0.1])),
        placement: Some(choose_item(generator, &[Placement::Isolated, Placement::Central, Placement::Pairs])),
        overrides,
        ..GenerateOptions::new(kind, node_count, seed)
    }
}

impl Case {
    /// Returns the case of `seed`.
    pub fn generate(seed: u64, size: MeshSize) -> Result<Self, PlanError> {
        Self::generate_case(seed, size, false)
    }

    /// Returns the case of `seed` on the default radio of a deployment.
    pub fn generate_on_wisun(seed: u64, size: MeshSize) -> Result<Self, PlanError> {
        Self::generate_case(seed, size, true)
    }

    fn generate_case(seed: u64, size: MeshSize, is_wisun: bool) -> Result<Self, PlanError> {
        let generator = &mut create_generator(seed, "search", 0);
        let mut options = sample_options(generator, seed, size);
        if is_wisun {
            (options.radio_profile, options.medium) =
                (WISUN_PROFILE.into(), get_radio_profile(WISUN_PROFILE)?.medium);
        }
        let mut scenario = generate_scenario(&options)?;
        scenario.deployment.layout = LayoutSettings {
            cell_size: choose_item(generator, &[2, 3, 4, 6, 12]),
            fan_out: choose_item(generator, &[2, 3, 4]),
        };
        // The planner would aggregate no signature in a small mesh.
        scenario.deployment.aggregates_signatures = (seed % 6 == 5).then_some(true);
        let (period_s, window_s) = (options.cycle_duration_s, options.input_window_s);
        let mut quiet_s = generator.random_range(8.0..70.0);
        // Half of the schedules surround a later scheduled round, so that disks have state to lose.
        let start_s = if generator.random_bool(0.5) { 0.5 } else { period_s - 5.0 };
        quiet_s += start_s;
        let plan =
            build_plan(&scenario.deployment, &nexmoor_processors::build_registry(), KeySource::Seeded(seed))?;
        let calls = build_schedule(generator, &mut scenario, &plan.mesh, start_s..quiet_s);
        let fault_ends_s = scenario
            .faults
            .iter()
            .map(|fault| if fault.is_active(quiet_s) { fault.at_s } else { fault.until_s });
        quiet_s = fault_ends_s.chain(calls.iter().map(|call| call.at_s)).fold(0.0, f64::max) + 1e-3;
        let last_faulty_cycle = (quiet_s / period_s) as usize;
        quiet_s = quiet_s.max(last_faulty_cycle as f64 * period_s + window_s);

        let later_readings = scenario.readings.extract_if(.., |reading| reading.cycle > last_faulty_cycle);
        let last_inputs = later_readings.map(|reading| (reading.node, reading.values)).collect();
        scenario.parameters.values_mut().for_each(|values| values.truncate(last_faulty_cycle + 1));
        scenario.cycle_count = last_faulty_cycle + 1;
        Ok(Self { seed, scenario, calls, quiet_s, last_inputs, options })
    }

    /// Returns how long after `quiet_s` a mesh without replicas waits for lost devices. The absence timeout runs from the
    /// first round that misses a device.
    fn get_absence_s(&self) -> f64 {
        let policy = &self.scenario.deployment.workflow.policy;
        let (period_s, window_s) = (policy.period.as_secs_f64(), policy.input_window.as_secs_f64());
        let get_wait_s = |fault: &Fault| {
            let round_s = ((fault.at_s - window_s) / period_s).ceil() * period_s + window_s;
            Some(
                (round_s - self.quiet_s).max(0.0)
                    + policy.absence_timeout.filter(|_| policy.input_replicas == 0)?.as_secs_f64(),
            )
        };
        let faults = self.scenario.faults.iter().filter(|fault| fault.is_active(self.quiet_s));
        let losses = faults.filter(|fault| fault.kind.is_outage() || fault.kind.is_corrupt_firmware());
        losses.filter_map(get_wait_s).fold(0.0, f64::max)
    }

    /// Returns the time in which the mesh must settle once it is quiet.
    pub fn get_settle_limit_s(&self) -> f64 {
        let is_corrupt = |fault: &Fault| fault.is_active(self.quiet_s) && fault.kind.is_corrupt_firmware();
        let is_promised = [DEFAULT_RADIO_PROFILE, WISUN_PROFILE]
            .contains(&self.options.radio_profile.as_str())
            && !self.scenario.faults.iter().any(is_corrupt)
            && self.options.overrides.iter().all(|(_, value)| value != "jacobi");
        self.get_absence_s() + if is_promised { PROMISED_SETTLE_S } else { RELAXED_SETTLE_S }
    }

    /// Returns the start of the last cycle, for a mesh that has recovered by `time_s`.
    pub(super) fn find_last_cycle_start_s(&self, time_s: f64) -> f64 {
        let is_repaired = |fault: &Fault| fault.kind.is_corrupt_firmware() && !fault.is_active(self.quiet_s);
        let idle_count =
            if self.scenario.faults.iter().any(is_repaired) { READMISSION_CYCLE_COUNT } else { 0.0 };
        // Answers from before a loss can count as a recovery while the rounds still wait for the lost devices.
        let time_s = time_s.max(self.quiet_s + self.get_absence_s());
        ((time_s / self.options.cycle_duration_s).ceil() + idle_count) * self.options.cycle_duration_s
    }
}

impl fmt::Display for Case {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let GenerateOptions { node_count, cycle_duration_s, input_window_s, radio_profile, .. } =
            &self.options;
        let (topology, layout) =
            (self.options.topology.unwrap_or(Topology::Farms), self.scenario.deployment.layout);
        let settings: Vec<_> =
            self.options.overrides.iter().map(|(key, value)| format!("{key}={value}")).collect();
        writeln!(
            formatter,
            "{node_count} devices, {topology:?}, {radio_profile}, period {cycle_duration_s} s, input window \
             {input_window_s} s, cell_size={} {}, quiet from {:.2} s",
            layout.cell_size,
            settings.join(" "),
            self.quiet_s
        )?;
        for fault in &self.scenario.faults {
            let nodes: Vec<_> = fault.nodes.iter().map(|node| node.0).collect();
            let kind = serde_json::json!(fault.kind);
            writeln!(formatter, "  {:.3} s to {:.3} s on {nodes:?}: {kind}", fault.at_s, fault.until_s)?;
        }
        self.calls.iter().try_for_each(|Call { at_s, node, request }| {
            writeln!(formatter, "  {at_s:.3} s at device {}: {request:?}", node.0)
        })
    }
}
