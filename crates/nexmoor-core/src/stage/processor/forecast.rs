//! Predicts a processor's iteration count for the planner, by running it centrally on sampled inputs.
//!
//! In one iteration every device updates once, and each link delivers its newest message unless it loses it.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::adapter::{Adapter, Conclusion};
use super::attempt::Attempt;
use super::runner::take_messages;
use super::summary::{Tally, Verdict};
use super::{Candidate, Device, Message, Processor, Scope};
use crate::manifest::InputField;
use crate::stage::{Context, Member, StageError};
use crate::time::Duration;
use crate::{Mesh, NodeId, Version};

/// Limits the planner's time to a few seconds. Beyond these counts, the decay of the error is extrapolated.
const MAX_UPDATE_COUNT: usize = 1_000_000;
const MAX_ITERATION_COUNT: usize = 10_000;
/// An update counts once more for each this many input fields, since it may read them all.
const FIELDS_PER_UPDATE: usize = 32;
/// The processor sees a check's total after this many iterations, and again whenever their count has grown by half.
const FIRST_ATTEMPT_ITERATION_COUNT: usize = 64;

/// The predicted work of an iterative stage.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Forecast {
    /// The iterations until the check passes. Infinite if the error bound does not fall.
    pub iteration_count: f64,
    /// Whether the check had not passed when the run ended, so that `iteration_count` is probably too low.
    pub is_extrapolated: bool,
    /// The size of one message to one neighbor.
    pub message_bytes: u32,
    /// The time after which the stage ends, settled or not.
    pub time_limit: Duration,
}

/// A linear congruential generator, so that a plan's report is reproducible.
struct Generator(u64);

impl Generator {
    fn sample_fraction(&mut self) -> f64 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.0 >> 11) as f64 / (1_u64 << 53) as f64
    }

    /// Samples each field uniformly. A missing limit is 1 away from the other one.
    fn sample_input(&mut self, fields: &[InputField]) -> Vec<f64> {
        let sample_field = |field: &InputField| {
            let finite_limit = [field.minimum, field.maximum - 1.0].into_iter().find(|low| low.is_finite());
            let low = finite_limit.unwrap_or(0.0);
            low + self.sample_fraction() * if field.maximum.is_finite() { field.maximum - low } else { 1.0 }
        };
        let values: Vec<f64> = fields.iter().map(sample_field).collect();
        let limit_value = |(field, value): (&InputField, &f64)| {
            field.at_most_field.map_or(*value, |other| value.min(values[usize::from(other)]))
        };
        fields.iter().zip(&values).map(limit_value).collect()
    }
}

/// One direction of a link, at its receiver.
#[derive(Default)]
struct Channel {
    loss: f64,
    pending: Option<Vec<f64>>,
    delivered: Option<Vec<f64>>,
    version: Version,
}

impl Channel {
    fn receive_message(&mut self, publisher: NodeId, generator: &mut Generator) -> Option<Message<'_>> {
        let arrived = self.pending.take_if(|_| generator.sample_fraction() >= self.loss);
        let is_new = arrived.is_some();
        if is_new {
            self.delivered = arrived;
            self.version.sequence += 1;
        }
        let values = self.delivered.as_deref()?;
        Some(Message { publisher, version: self.version, age: Duration::ZERO, is_new, values })
    }
}

struct ModelDevice<'a, P: Processor> {
    member: Member<'a>,
    state: P::State,
    value: Vec<f64>,
    neighbors: Vec<NodeId>,
    channels: BTreeMap<NodeId, Channel>,
}

struct Model<'a, P: Processor> {
    adapter: &'a Adapter<P>,
    context: Context<'a>,
    devices: Vec<ModelDevice<'a, P>>,
    generator: Generator,
    attempt: Attempt,
}

impl<'a, P: Processor> Model<'a, P> {
    fn start_device(&mut self, node: NodeId, input: &'a [f64]) -> Result<(), StageError> {
        let (mesh, neighbors) = (self.context.mesh, self.adapter.processor.list_peers(&self.context, node));
        let member = Member::new(node, Some(input));
        let device =
            Device { member: &member, neighbors: &neighbors, previous_value: None, saved_state: &[] };
        let state = self.adapter.processor.start(&self.context, &device)?;
        let channels = mesh.get_neighbors(node).iter().map(|neighbor| {
            let loss = mesh.get_manifest().links[neighbor.link_index as usize].loss.into();
            (neighbor.node, Channel { loss, ..Channel::default() })
        });
        self.devices.push(ModelDevice {
            member,
            state,
            value: Vec::new(),
            neighbors,
            channels: channels.collect(),
        });
        Ok(())
    }

    fn run_iteration(&mut self) -> Result<(), StageError> {
        let (processor, mut sent) = (&*self.adapter.processor, Vec::new());
        for device in &mut self.devices {
            let messages: Vec<_> = (device.channels.iter_mut())
                .filter_map(|(publisher, channel)| channel.receive_message(*publisher, &mut self.generator))
                .collect();
            let inbox = self.attempt.build_inbox(&messages);
            let mut progress = processor.update(&mut device.state, &inbox)?;
            sent.push((
                device.member.node,
                take_messages(processor, &mut progress, device.member.node, &device.neighbors)?,
            ));
            device.value = progress.value;
        }
        for (sender, messages) in sent {
            for (receiver, message) in messages {
                self.devices[receiver.to_index()].channels.entry(sender).or_default().pending =
                    processor.decode_message(message);
            }
        }
        Ok(())
    }

    fn check_values(&self) -> Result<Verdict, StageError> {
        let to_tally = |device: &ModelDevice<'_, P>| Tally {
            value_count: 1,
            median: device.value.clone(),
            ..Tally::default()
        };
        let median = Tally::merge(&self.devices.iter().map(to_tally).collect::<Vec<_>>()).median;
        let mut verdict = Verdict::default();
        for ModelDevice { member, value, neighbors, .. } in &self.devices {
            let neighbors: Vec<_> = neighbors
                .iter()
                .map(|node| (*node, self.devices[node.to_index()].value.as_slice()))
                .collect();
            let candidate = match P::SCOPE {
                Scope::Common => Candidate { member, value: &median, neighbors: &[] },
                _ => Candidate { member, value, neighbors: &neighbors },
            };
            self.adapter.check_device(&self.context, &candidate, &mut verdict)?;
        }
        Ok(verdict)
    }

    /// Returns the iteration count, and whether it is extrapolated from the second half of the run.
    fn count_iterations(&mut self) -> Result<(f64, bool), StageError> {
        let target_error = self.adapter.target_error;
        let update_cost = 1 + self.context.mesh.get_manifest().workflow.inputs.len() / FIELDS_PER_UPDATE;
        let max_count = (MAX_UPDATE_COUNT / update_cost / self.devices.len()).clamp(2, MAX_ITERATION_COUNT);
        let (mut count, mut attempt_end) = (0, FIRST_ATTEMPT_ITERATION_COUNT);
        let (mut halfway_count, mut halfway_error) = (0, 0.0);
        loop {
            for _ in 0..=count / 16 {
                self.run_iteration()?;
                count += 1;
            }
            let verdict = self.check_values()?;
            let check = self.adapter.conclude_check(&self.context, &self.attempt, &verdict)?;
            let Conclusion { absolute_error, largest, .. } = check.conclusion;
            // Random inputs put some elements near 0 by chance, so the error is taken relative to the largest.
            let relative_error = absolute_error / largest.max(f64::MIN_POSITIVE);
            if relative_error <= target_error {
                return Ok((count as f64, false));
            } else if count >= max_count {
                let decay_rate = libm::log(halfway_error / absolute_error) / (count - halfway_count) as f64;
                let remaining_count = libm::log(relative_error.min(1.0) / target_error) / decay_rate.max(0.0);
                return Ok((count as f64 + remaining_count, true));
            } else if count <= max_count / 2 {
                (halfway_count, halfway_error) = (count, absolute_error);
            }
            if count >= attempt_end {
                (self.attempt.last_check, attempt_end) = (Some(verdict.residual), count + count / 2);
            }
        }
    }
}

/// Runs the processor of a stage without upstream stages. Parameters have their defaults.
pub(super) fn compute_forecast<P: Processor>(
    adapter: &Adapter<P>,
    mesh: &Mesh,
) -> Result<Forecast, StageError> {
    let (workflow, mut generator) = (&mesh.get_manifest().workflow, Generator(1));
    let inputs: Vec<_> = mesh.get_nodes().map(|_| generator.sample_input(&workflow.inputs)).collect();
    let parameters: Vec<_> = workflow.parameters.iter().map(|parameter| parameter.default).collect();
    let context = Context {
        state: Default::default(),
        mesh,
        parameters: &parameters,
        contributor_count: inputs.len() as u32,
        inactive: &[],
        cycle: None,
    };
    let attempt = Attempt::new(mesh, &*adapter.processor, adapter.target_error);
    let mut model = Model { adapter, context, devices: Vec::new(), generator, attempt };
    mesh.get_nodes().zip(&inputs).try_for_each(|(node, input)| model.start_device(node, input))?;
    let (iteration_count, is_extrapolated) = model.count_iterations()?;
    let message_bytes = 8 * adapter.processor.get_message_length() as u32;
    Ok(Forecast {
        iteration_count,
        is_extrapolated,
        message_bytes,
        time_limit: Attempt::get_time_limit(mesh),
    })
}
