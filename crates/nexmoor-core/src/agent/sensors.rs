//! Detects a stuck sensor, and submits the mean in place of one that the operator ignores.
//!
//! A **sensor** is an input field whose mean a stage computes. The device itself substitutes the value, which it could
//! choose anyway. So rounds and ledgers see an ordinary input.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use super::Agent;
use crate::Instant;
use crate::command::format_ignored_input;
use crate::input::validate_input;
use crate::time::Duration;

/// A sensor is stuck once its readings have been equal for this many periods: 12 hours at a period of 5 minutes.
const STUCK_PERIOD_COUNT: u32 = 144;
const MIN_STUCK_READING_COUNT: u32 = 3;

/// The latest readings of one sensor that have the same value.
#[derive(Clone)]
pub(super) struct EqualReadings {
    value: f64,
    first_time: Instant,
    last_time: Instant,
    count: u32,
}

/// By the name of the field.
pub(super) type SensorHistory = BTreeMap<String, EqualReadings>;

impl Agent {
    fn is_input_ignored(&self, field: &str) -> bool {
        let device = &self.get_mesh().get_manifest().devices[self.get_node().to_index()];
        let commands = &self.protocol.runtime.get_device_state().commands;
        commands.is_listed(&format_ignored_input(device.name.as_str(), field))
    }

    /// Records the valid input `readings`, and returns the values to submit.
    pub(super) fn substitute_means(&mut self, now: Instant, readings: &[f64]) -> Vec<f64> {
        let (mesh, mut values) = (self.get_mesh().clone(), readings.to_vec());
        let workflow = &mesh.get_manifest().workflow;
        for (index, (field, &value)) in workflow.inputs.iter().zip(readings).enumerate() {
            let Some(stage_index) = workflow.find_mean_stage(&field.name) else { continue };
            let held = self.sensors.get(&field.name).filter(|held| held.value == value);
            let (first_time, count) =
                held.map_or((now, 1), |held| (held.first_time, held.count.saturating_add(1)));
            self.sensors
                .insert(field.name.clone(), EqualReadings { value, first_time, last_time: now, count });
            if !self.is_input_ignored(&field.name) {
                continue;
            }
            // After a restart, the stored input has the mean until an answer has settled.
            let stored = self.protocol.runtime.get_device_state().input.as_ref();
            let mean = (self.find_last_settled_answer(stage_index))
                .and_then(|(_, answer)| answer.value.as_ref()?.first())
                .or_else(|| stored?.reading.values.as_ref()?.get(index));
            values[index] = mean.map_or(value, |mean| mean.clamp(field.minimum, field.maximum));
            if validate_input(&mesh, self.get_node(), &values).is_err() {
                values[index] = value;
            }
        }
        values
    }

    /// Returns each stuck sensor that the operator does not ignore: its field, its value, and how long it has had that
    /// value in this boot.
    pub fn list_stuck_sensors(&self) -> Vec<(String, f64, Duration)> {
        let workflow = &self.get_mesh().get_manifest().workflow;
        let find_stuck = |(field, held): (&String, &EqualReadings)| {
            let duration = held.last_time - held.first_time;
            let is_stuck = duration >= workflow.policy.period * STUCK_PERIOD_COUNT
                && held.count >= MIN_STUCK_READING_COUNT
                && workflow.find_mean_stage(field).is_some();
            (is_stuck && !self.is_input_ignored(field)).then(|| (field.clone(), held.value, duration))
        };
        self.sensors.iter().filter_map(find_stuck).collect()
    }
}
