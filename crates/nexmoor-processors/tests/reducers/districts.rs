//! Nested groups of devices with caps, and the workflow that allocates under them.

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::readings::{build_level_workflow, compute_shares};

/// The device indexes of each capped group. The first group holds all devices, and its cap is the quota.
pub struct District {
    pub groups: Vec<Vec<usize>>,
}

impl District {
    /// Splits `devices` into `fan_outs[0]` groups of uneven sizes, each of them into `fan_outs[1]`, and so on.
    pub fn generate(generator: &mut ChaCha8Rng, devices: Vec<usize>, fan_outs: &[usize]) -> Self {
        let (mut groups, mut level_start) = (vec![devices], 0);
        for fan_out in fan_outs {
            let parents = groups[level_start..].to_vec();
            level_start = groups.len();
            for parent in parents {
                let mean_size = parent.len() as f64 / *fan_out as f64;
                let inner_ends = (1..*fan_out)
                    .map(|index| ((index as f64 + generator.random_range(-0.45..0.45)) * mean_size) as usize);
                let ends: Vec<usize> = [0].into_iter().chain(inner_ends).chain([parent.len()]).collect();
                let children = ends.windows(2).map(|pair| parent[pair[0]..pair[1]].to_vec());
                groups.extend(children.filter(|child| !child.is_empty()));
            }
        }
        Self { groups }
    }

    /// Returns the irrigation workflow with the parameter `cap_N` for group N, and with `settings` added.
    pub fn build_workflow(&self, settings: &str) -> String {
        let groups = || self.groups.iter().enumerate().skip(1);
        let caps: String =
            groups().map(|(index, devices)| format!("['cap_{index}', {devices:?}],")).collect();
        let parameters: String = groups().map(|(index, _)| format!(", {{ name = 'cap_{index}' }}")).collect();
        build_level_workflow(&format!("caps = [{caps}]\n{settings}"))
            .replace("minimum = 0 }]", &format!("minimum = 0 }}{parameters}]"))
    }

    /// Returns caps that lie a sampled fraction of the way from each group's minimums to its demands.
    pub fn sample_caps(
        &self,
        inputs: &[Option<Vec<f64>>],
        mut sample_fraction: impl FnMut() -> f64,
    ) -> Vec<Option<f64>> {
        let caps = self.groups.iter().map(|devices| {
            let shares = compute_shares(inputs, sample_fraction());
            // The factor covers the rounding of the sum, so that the minimums always fit.
            Some(devices.iter().map(|device| shares[*device]).sum::<f64>() * (1.0 + 1e-14))
        });
        caps.collect()
    }
}
