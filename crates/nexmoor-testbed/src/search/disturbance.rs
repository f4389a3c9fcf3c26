//! The long faults with which the search for metastable failures loads a mesh.

use std::collections::VecDeque;
use std::ops::Range;

use nexmoor_core::NodeId;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::fault::{Fault, FaultKind};
use crate::random::Generator;
use crate::scenario::{Reading, Scenario};

/// The time between two restarts of a device in an overload, and its time without power.
const RESTART_INTERVAL_S: f64 = 60.0;
const RESTART_DURATION_S: f64 = 5.0;

/// A fault that builds up work, and ends without lasting damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disturbance {
    /// Every frame is lost, while the agents run and take readings.
    RadioOutage,
    /// From 30% to all of the devices lose power at once, and return one by one.
    GradualRejoin,
    /// A connected 10% to 60% of the devices lose power, and return at once.
    RegionalPowerFailure,
    /// A connected 20% to 50% of the devices are cut off again and again, for 5 to 90 s at a time.
    FlappingPartition,
    /// Half of all frames are lost, 3% of the devices restart every minute, and all take a reading every 10 to 60 s.
    Overload,
}

/// Returns the devices of `scenario` in the order of their hops from a random one.
fn list_nodes_by_distance(generator: &mut Generator, scenario: &Scenario) -> Vec<u32> {
    let mut neighbors = vec![Vec::new(); scenario.get_node_count()];
    for [first, second] in scenario.deployment.links.iter().map(|link| link.nodes) {
        neighbors[first.to_index()].push(second.0);
        neighbors[second.to_index()].push(first.0);
    }
    let source = generator.random_range(0..neighbors.len() as u32);
    let (mut is_listed, mut queue, mut nodes) =
        (vec![false; neighbors.len()], VecDeque::from([source]), Vec::new());
    while let Some(node) = queue.pop_front() {
        if !std::mem::replace(&mut is_listed[node as usize], true) {
            nodes.push(node);
            queue.extend(&neighbors[node as usize]);
        }
    }
    nodes
}

/// Makes each device repeat its reading of the cycle at a random interval during `interval_s`.
fn add_frequent_readings(generator: &mut Generator, scenario: &mut Scenario, interval_s: &Range<f64>) {
    let (period_s, window_s) = (scenario.get_cycle_duration_s(), scenario.get_input_window_s());
    for reading in scenario.readings.clone() {
        let (cycle_start_s, step_s) = (reading.cycle as f64 * period_s, generator.random_range(10.0..60.0));
        let times_s = (1..).map(|index| cycle_start_s + window_s + f64::from(index) * step_s);
        for at_s in times_s
            .take_while(|at_s| *at_s < cycle_start_s + period_s)
            .filter(|at_s| interval_s.contains(at_s))
        {
            let mut values = reading.values.clone();
            values[0] *= generator.random_range(0.9..1.0);
            scenario.readings.push(Reading { at_s: Some(at_s), values, ..reading });
        }
    }
}

impl Disturbance {
    /// All disturbances.
    pub const ALL: [Self; 5] = [
        Self::RadioOutage,
        Self::GradualRejoin,
        Self::RegionalPowerFailure,
        Self::FlappingPartition,
        Self::Overload,
    ];

    /// Returns the irrigation `scenario` with this disturbance during `interval_s`.
    pub(super) fn apply_to_scenario(
        self,
        generator: &mut Generator,
        mut scenario: Scenario,
        interval_s: Range<f64>,
    ) -> Scenario {
        let (mut nodes, Range { start: start_s, end: end_s }) =
            (list_nodes_by_distance(generator, &scenario), interval_s);
        let node_count = nodes.len();
        let mut draw_count =
            |shares: Range<f64>| (generator.random_range(shares) * node_count as f64).ceil() as usize;
        let mut faults = Vec::new();
        match self {
            Self::RadioOutage => {
                faults.push(Fault::new(FaultKind::Loss { probability: 1.0 }, nodes, start_s, end_s))
            }
            Self::GradualRejoin => {
                let count = draw_count(0.3..1.0);
                nodes.shuffle(generator);
                for (index, node) in nodes[..count].iter().enumerate() {
                    let until_s = end_s - (end_s - start_s) * index as f64 / count as f64;
                    faults.push(Fault::new(FaultKind::Crash, [*node], start_s, until_s));
                }
            }
            Self::RegionalPowerFailure => {
                nodes.truncate(draw_count(0.1..0.6));
                faults.push(Fault::new(FaultKind::Crash, nodes, start_s, end_s));
            }
            Self::FlappingPartition => {
                let (near, far) = nodes.split_at(draw_count(0.2..0.5));
                let sides =
                    Vec::from([near, far].map(|side| Vec::from_iter(side.iter().copied().map(NodeId))));
                let mut until_s = end_s;
                while until_s > start_s {
                    let at_s = start_s.max(until_s - generator.random_range(5.0..90.0));
                    faults.push(Fault::new(
                        FaultKind::Partition { sides: sides.clone(), one_way: false },
                        [],
                        at_s,
                        until_s,
                    ));
                    until_s = at_s - generator.random_range(5.0..60.0);
                }
            }
            Self::Overload => {
                nodes.shuffle(generator);
                for node in &nodes[..(3 * node_count).div_ceil(100)] {
                    let mut at_s = start_s + generator.random_range(0.0..RESTART_INTERVAL_S);
                    while at_s + RESTART_DURATION_S <= end_s {
                        faults.push(Fault::new(FaultKind::Crash, [*node], at_s, at_s + RESTART_DURATION_S));
                        at_s += RESTART_INTERVAL_S;
                    }
                }
                faults.push(Fault::new(FaultKind::Loss { probability: 0.5 }, nodes, start_s, end_s));
                add_frequent_readings(generator, &mut scenario, &(start_s..end_s));
            }
        }
        scenario.faults.extend(faults);
        scenario
    }
}
