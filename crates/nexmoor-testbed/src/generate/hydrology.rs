//! The aquifer, the recharge, the soil moisture readings and the quotas.

use std::collections::BTreeMap;
use std::f64::consts::TAU;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::SparseMatrix;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::layout::{NearestIndex, Position};
use super::options::REPORT_INTERVAL_S;
use super::topology::Network;
use super::{GenerateOptions, Kind, Topology, round_value, sample_factor, sample_normal};
use crate::random::Generator;
use crate::scenario::Reading;

/// The rate at which a device with a burst submits during the input window.
const BURST_READINGS_PER_SECOND: f64 = 50.0;
const MAX_BURST_READING_COUNT: usize = 5000;

/// A smooth random function of position with mean 0 and variance 1: a sum of plane waves.
struct Field(Vec<[f64; 3]>);

impl Field {
    fn sample(generator: &mut Generator, correlation_length_m: f64) -> Self {
        let mut sample_wave = || {
            let [east, north] = [(); 2].map(|()| sample_normal(generator) / correlation_length_m);
            [east, north, generator.random_range(0.0..TAU)]
        };
        Self((0..8).map(|_| sample_wave()).collect())
    }

    fn get_value(&self, [east, north]: Position) -> f64 {
        let sum: f64 = self.0.iter().map(|wave| libm::cos(wave[0] * east + wave[1] * north + wave[2])).sum();
        sum * (2.0 / self.0.len() as f64).sqrt()
    }
}

/// Returns a finite-volume aquifer and its recharge. The conductance between two devices is the harmonic mean of
/// their transmissivities. The storage term sets Jacobi's spectral radius: about 0.9, or 0.9996 for `Steady`.
pub(super) fn build_aquifer(
    generator: &mut Generator,
    options: &GenerateOptions,
    network: &Network,
) -> (SparseMatrix, Vec<f64>) {
    let (is_stiff, positions) = (options.kind == Kind::Steady, &network.positions);
    let is_laplacian = options.get_topology() == Topology::Grid && !is_stiff;
    let (geology, terrain) = (Field::sample(generator, 700.0), Field::sample(generator, 1200.0));
    let sample_transmissivity = |position: &Position| match is_laplacian {
        true => 1.0,
        false => 3.5 * libm::exp(0.3 * geology.get_value(*position)) * sample_factor(generator, 0.5),
    };
    let transmissivities: Vec<_> = positions.iter().map(sample_transmissivity).collect();
    let couplings =
        if is_stiff { NearestIndex::new(positions).list_close_pairs(5) } else { network.graph.list_edges() };
    let mut rows = vec![BTreeMap::new(); positions.len()];
    for [first, second] in couplings {
        let conductance =
            round_value(2.0 / (1.0 / transmissivities[first] + 1.0 / transmissivities[second]), 4);
        rows[first].insert(second, -conductance);
        rows[second].insert(first, -conductance);
    }
    let mean_conductance_sum =
        (-rows.iter().flat_map(BTreeMap::values).sum::<f64>() / rows.len() as f64).max(1.0);
    let storage = if is_laplacian { 0.05 } else { mean_conductance_sum * if is_stiff { 4e-4 } else { 0.14 } };
    let mut matrix = SparseMatrix { row_offsets: vec![0], ..SparseMatrix::default() };
    for (node, mut row) in rows.into_iter().enumerate() {
        row.insert(node, storage - row.values().sum::<f64>());
        matrix.columns.extend(row.keys().map(|column| *column as u32));
        matrix.values.extend(row.values());
        matrix.row_offsets.push(matrix.values.len() as u32);
    }
    // Rain replaces about what is pumped, and leakage holds the head near the terrain's level.
    let sample_recharge = |position: &Position| {
        round_value(
            storage * (40.0 + 4.0 * terrain.get_value(*position)) + 1.6 * sample_factor(generator, 0.3),
            6,
        )
    };
    (matrix, positions.iter().map(sample_recharge).collect())
}

/// The periodic reports of one streaming sensor.
struct ReportSchedule {
    next_s: f64,
    interval_s: f64,
}

impl ReportSchedule {
    /// The first report comes within the shortest interval, so that every device has an input in the first round.
    fn sample(generator: &mut Generator) -> Self {
        let next_s = round_value(generator.random_range(0.0..REPORT_INTERVAL_S.start), 3);
        Self { next_s, interval_s: generator.random_range(REPORT_INTERVAL_S) }
    }

    fn take_times_before(&mut self, end_s: f64) -> impl Iterator<Item = f64> {
        std::iter::from_fn(move || {
            let following_s = round_value(self.next_s + self.interval_s, 3);
            (self.next_s < end_s).then(|| std::mem::replace(&mut self.next_s, following_s))
        })
    }
}

/// Returns the readings, and for each cycle a quota that is feasible and below the total demand.
pub(super) fn sample_readings(
    generator: &mut Generator,
    options: &GenerateOptions,
    network: &Network,
) -> (Vec<Reading>, Vec<f64>) {
    let wetness = Field::sample(generator, 900.0);
    let farm_count = network.farms.iter().max().map_or(0, |farm| farm + 1);
    let crop_priorities: Vec<f64> =
        (0..farm_count).map(|_| *[0.5, 1.0, 1.0, 1.5, 3.0].choose(generator).unwrap_or(&1.0)).collect();
    let sample_device = |(position, farm): (&Position, &usize)| {
        let moisture = 0.28 + 0.04 * wetness.get_value(*position) + 0.02 * sample_normal(generator);
        let priority = crop_priorities[*farm] * if generator.random_bool(0.06) { 6.0 } else { 1.0 };
        let maximum = round_value(4.0 * sample_factor(generator, 0.5), 2);
        let minimum =
            if generator.random_bool(0.4) { 0.0 } else { maximum * generator.random_range(0.05..0.35) };
        [moisture.clamp(0.05, 0.55), priority, round_value(minimum, 2), maximum]
    };
    let mut inputs: Vec<_> = network.positions.iter().zip(&network.farms).map(sample_device).collect();
    let burst_nodes = options.choose_burst_nodes();
    let burst_row_count = ((BURST_READINGS_PER_SECOND * options.input_window_s) as usize)
        .min(MAX_BURST_READING_COUNT.min(1_000_000 / options.cycle_count))
        .max(1);
    let minimum_sum: f64 = inputs.iter().map(|input| input[2]).sum();
    let maximum_sum: f64 = inputs.iter().map(|input| input[3]).sum();
    let schedule_count = if options.kind == Kind::Streaming { inputs.len() } else { 0 };
    let mut schedules: Vec<_> = (0..schedule_count).map(|_| ReportSchedule::sample(generator)).collect();
    let (mut readings, mut quotas_m3) = (Vec::new(), Vec::new());
    for cycle in 0..options.cycle_count {
        for (node, input) in inputs.iter_mut().enumerate() {
            // The soil dries slowly, and is irrigated more often the drier it is.
            let irrigation = if generator.random_bool((0.45 - input[0]).max(0.0)) { 0.012 } else { 0.0 };
            input[0] = (input[0] * 0.993 + irrigation + 0.003 * sample_normal(generator)).clamp(0.05, 0.55);
            let times_s = match schedules.get_mut(node) {
                Some(schedule) => schedule
                    .take_times_before((cycle + 1) as f64 * options.cycle_duration_s)
                    .map(Some)
                    .collect(),
                None => vec![None; if burst_nodes.contains(&node) { burst_row_count } else { 1 }],
            };
            for at_s in times_s {
                let moisture = round_value(input[0] + 0.002 * sample_normal(generator), 4);
                readings.push(Reading {
                    cycle,
                    at_s,
                    node: NodeId(node as u32),
                    values: vec![moisture, input[1], input[2], input[3]],
                });
            }
        }
        quotas_m3.push(round_value(
            minimum_sum + generator.random_range(0.2..0.4) * (maximum_sum - minimum_sum),
            2,
        ));
    }
    (readings, quotas_m3)
}
