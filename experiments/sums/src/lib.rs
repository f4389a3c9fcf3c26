//! Computes the mean of a scenario's first input field in five ways. See `journal/decisions/mesh-wide-sums.md`.
//!
//! [`MethodName::RoutedZones`] is the product in its simulator. The others are models that share its link layer,
//! radio model and faults, except for outages, which they ignore. All start at the end of the first input window.

mod firmware;
mod flooded_inputs;
mod flooded_zones;
mod network;
mod problem;
mod push_sum;
mod routed_zones;
mod spanning_tree;

use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Percentiles;
use serde::Serialize;

use self::network::run_method;
use self::problem::Problem;

/// The relative error that the product guarantees.
pub const TOLERANCE: f64 = 1e-6;
/// The interval between the entries of [`Measurement::errors_by_time`].
const SAMPLE_INTERVAL_S: f64 = 0.25;

/// A way to compute the mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum MethodName {
    /// Gossip with running sums, stopped as soon as every honest device is within the tolerance
    PushSum,
    /// Every device receives every signed input
    FloodedInputs,
    /// Unsigned sums up one tree of shortest paths, with no fault tolerance
    SpanningTree,
    /// Certified zone aggregates, flooded inside the parent zone
    FloodedZones,
    /// Certified aggregates, routed between committees: the product
    RoutedZones,
}

/// The figures of one run, over the honest devices.
#[derive(Clone, Debug, Serialize)]
pub struct Measurement {
    /// When the slowest device had its final answer, or `None` if that took longer than the cycle.
    pub time_s: Option<f64>,
    /// The time that one small frame needs to flood across the mesh.
    pub flood_s: Option<f64>,
    /// The bytes that a device sent.
    pub sent_bytes: Option<Percentiles>,
    /// The largest relative error at the end. It is capped at 1, which also stands for NaN and for no answer.
    pub error: f64,
    /// Pairs of a time and that error.
    pub errors_by_time: Vec<[f64; 2]>,
}

/// Runs `method` on the first cycle of `scenario`.
pub fn measure_method(scenario: &Scenario, method: MethodName, seed: u64) -> anyhow::Result<Measurement> {
    let problem = Problem::new(scenario, seed)?;
    Ok(match method {
        MethodName::PushSum => run_method(&problem, push_sum::PushSum::new(&problem)),
        MethodName::FloodedInputs => run_method(&problem, flooded_inputs::FloodedInputs::new(&problem)),
        MethodName::SpanningTree => run_method(&problem, spanning_tree::SpanningTree::new(&problem)),
        MethodName::FloodedZones => run_method(&problem, flooded_zones::FloodedZones::new(&problem)),
        MethodName::RoutedZones => routed_zones::run_product(&problem)?,
    })
}
