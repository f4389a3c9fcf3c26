//! Irrigation readings from several distributions, and the workflows that allocate over them.

use std::f64::consts::TAU;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const IRRIGATION_FIELDS: &str = r#"
input = [
    { name = "moisture", minimum = 0, maximum = 1 },
    { name = "priority", minimum = 0.001, maximum = 1000 },
    { name = "min_m3", minimum = 0, maximum = 10000 },
    { name = "max_m3", minimum = 0, maximum = 10000 },
]
parameter = [{ name = "quota_m3", minimum = 0 }]
[[stage]]
name = "mean_moisture"
processor = "mean"
field = "moisture"
"#;

/// Returns the first two stages of the irrigation workflow, with `settings` added to the allocation.
pub fn build_level_workflow(settings: &str) -> String {
    format!(
        r#"{IRRIGATION_FIELDS}
[[stage]]
name = "allocation"
processor = "allocation"
upstream = ["mean_moisture"]
quota = "quota_m3"
weight = "priority"
minimum = "min_m3"
maximum = "max_m3"
level = "moisture"
ramp_width = 0.2
{settings}
"#
    )
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Distribution {
    /// As in the acceptance scenarios: four priorities, log-normal maximums and a moisture wave across the mesh.
    Valley,
    /// Moisture over all of [0, 1], and priorities and maximums log-uniform over six decades.
    Wide,
    /// Equal priorities and maximums, and moisture within 0.01.
    Narrow,
    /// A dry and a wet region whose priorities and maximums differ a hundredfold.
    Bimodal,
    /// Five kinds of identical devices.
    Ties,
    /// `Valley`, with 2% of the devices at the limits of every field.
    Outliers,
}

pub fn create_generator(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

pub fn sample_normal(generator: &mut ChaCha8Rng) -> f64 {
    (-2.0 * (1.0 - generator.random::<f64>()).ln()).sqrt() * (TAU * generator.random::<f64>()).cos()
}

fn sample_choice(generator: &mut ChaCha8Rng, choices: &[f64]) -> f64 {
    choices[generator.random_range(0..choices.len())]
}

impl Distribution {
    pub const ALL: [Self; 6] =
        [Self::Valley, Self::Wide, Self::Narrow, Self::Bimodal, Self::Ties, Self::Outliers];

    /// `position` runs from 0 to 1 through the zones.
    fn sample_reading(self, generator: &mut ChaCha8Rng, position: f64) -> Vec<f64> {
        let [noise, size_noise] = [(); 2].map(|()| sample_normal(generator));
        let (moisture, priority, maximum) = match self {
            Self::Outliers if generator.random_bool(0.02) => {
                let [moisture, priority, maximum] =
                    [[0.0, 1.0], [1e-3, 1e3], [0.01, 1e4]].map(|limits| sample_choice(generator, &limits));
                (moisture, priority, maximum)
            }
            Self::Valley | Self::Outliers => {
                let thresholds = [0.2, 0.75, 0.95].partition_point({
                    let sample: f64 = generator.random();
                    move |threshold| *threshold < sample
                });
                let priority = [0.5, 1.0, 2.0, 8.0][thresholds];
                (
                    0.27 + 0.05 * (4.0 * position).sin() + 0.03 * noise,
                    priority,
                    3.0 * (0.6 * size_noise).exp(),
                )
            }
            Self::Wide => {
                let [priority, maximum] =
                    [-3.0..3.0, -2.0..4.0].map(|range| 10f64.powf(generator.random_range(range)));
                (generator.random(), priority, maximum)
            }
            Self::Narrow => (0.3 + 0.003 * noise, 1.0, 5.0),
            Self::Bimodal if position < 0.3 => (0.15 + 0.02 * noise, 50.0, 0.5 * (0.2 * size_noise).exp()),
            Self::Bimodal => (0.3 + 0.04 * noise, 0.5, 50.0 * (0.2 * size_noise).exp()),
            Self::Ties => {
                let kind = f64::from(generator.random_range(0..5));
                return vec![0.2 + 0.03 * kind, 1.0 + kind, 0.5, 4.0];
            }
        };
        let round_to = |value: f64, scale: f64| (value * scale).round() / scale;
        let minimum = maximum * sample_choice(generator, &[0.0, 0.1, 0.3]);
        vec![
            round_to(moisture.clamp(0.0, 1.0), 1e5),
            priority,
            round_to(minimum, 1e3),
            round_to(maximum, 1e3),
        ]
    }

    pub fn sample_inputs(self, generator: &mut ChaCha8Rng, node_count: usize) -> Vec<Option<Vec<f64>>> {
        (0..node_count)
            .map(|index| Some(self.sample_reading(generator, index as f64 / node_count as f64)))
            .collect()
    }
}

/// Returns the shares that lie `fraction` of the way from each device's minimum to its demand.
pub fn compute_shares(inputs: &[Option<Vec<f64>>], fraction: f64) -> Vec<f64> {
    let readings = || inputs.iter().flatten();
    let mean = readings().map(|reading| reading[0]).sum::<f64>() / readings().count() as f64;
    let compute_share = |reading: &Vec<f64>| {
        reading[2] + fraction * (reading[3] - reading[2]) * (0.5 + (mean - reading[0]) / 0.2).clamp(0.0, 1.0)
    };
    inputs.iter().map(|input| input.as_ref().map_or(0.0, compute_share)).collect()
}

/// Returns the quota that lies `fraction` of the way from the sum of the minimums to the sum of the demands.
pub fn compute_quota(inputs: &[Option<Vec<f64>>], fraction: f64) -> f64 {
    compute_shares(inputs, fraction).iter().sum()
}
