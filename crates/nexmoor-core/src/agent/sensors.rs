//! Detects a stuck sensor, and submits the mean in place of one that the operator ignores.
//!
//! A **sensor** is an input field whose mean a stage computes. The device itself substitutes the value, which it could
//! choose anyway. So rounds and ledgers see an ordinary input.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::Agent;
use crate::command::format_ignored_input;
use crate::input::validate_input;
use crate::log::SubmissionTime;
use crate::protocol::Protocol;
use crate::time::Duration;
use crate::wire::{Input, Reading};
use crate::{Event, Instant};

/// A sensor is stuck once its readings have been equal for this many periods: 12 hours at a period of 5 minutes.
const STUCK_PERIOD_COUNT: u32 = 144;
const MIN_STUCK_READING_COUNT: u32 = 3;

/// The latest readings of one sensor that have the same value.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EqualReadings {
    value: f64,
    /// From the first to the last. An interval with a restart counts as one period.
    duration: Duration,
    count: u32,
}

/// The latest input, if it precedes this boot's first settled means. The disk's list of ignored fields may be outdated.
#[derive(Clone)]
struct UncheckedInput {
    time: SubmissionTime,
    /// The readings that a mean has replaced, by the name of the field.
    replaced_readings: BTreeMap<String, f64>,
}

#[derive(Clone, Default)]
pub(super) struct SensorHistory {
    /// The time of this boot's latest reading.
    reading_time: Option<Instant>,
    unchecked_input: Option<UncheckedInput>,
}

impl SensorHistory {
    pub fn handle_deletion(&mut self) {
        self.unchecked_input = None;
    }
}

impl Agent {
    fn is_input_ignored(&self, field: &str) -> bool {
        let device = &self.get_mesh().get_manifest().devices[self.get_node().to_index()];
        let commands = &self.protocol.runtime.get_device_state().commands;
        commands.is_listed(&format_ignored_input(device.name.as_str(), field))
    }

    /// Returns the last mean of `field` that has settled in this boot.
    fn find_settled_mean(&self, field: &str) -> Option<f64> {
        let stage_index = self.get_mesh().get_manifest().workflow.find_mean_stage(field)?;
        self.find_last_settled_answer(stage_index)?.1.value.as_ref()?.first().copied()
    }

    /// Returns that mean, or else the stored one, which exists only while `field` is ignored.
    fn find_mean(&self, field: &str) -> Option<f64> {
        let stored_means = &self.protocol.runtime.get_device_state().sensor_means;
        self.find_settled_mean(field).or_else(|| stored_means.get(field).copied())
    }

    /// Returns the valid input `readings` with each field that `find_replacement` has a valid value for replaced.
    fn replace_fields(&self, readings: &[f64], find_replacement: impl Fn(&str) -> Option<f64>) -> Vec<f64> {
        let (mesh, mut values) = (self.get_mesh(), readings.to_vec());
        for (index, field) in mesh.get_manifest().workflow.inputs.iter().enumerate() {
            if let Some(value) = find_replacement(&field.name) {
                values[index] = value.clamp(field.minimum, field.maximum);
                if validate_input(mesh, self.get_node(), &values).is_err() {
                    values[index] = readings[index];
                }
            }
        }
        values
    }

    fn has_all_settled_means(&self) -> bool {
        let workflow = &self.get_mesh().get_manifest().workflow;
        let mut sensors =
            workflow.inputs.iter().filter(|field| workflow.find_mean_stage(&field.name).is_some());
        sensors.all(|field| self.find_settled_mean(&field.name).is_some())
    }

    /// Records the valid input `readings`, and returns the values to submit.
    pub(super) fn substitute_means(&mut self, now: Instant, readings: &[f64]) -> Vec<f64> {
        let mesh = self.get_mesh().clone();
        let workflow = &mesh.get_manifest().workflow;
        let interval =
            self.sensors.reading_time.replace(now).map_or(workflow.policy.period, |time| now - time);
        // The write of the input includes this change.
        let equal_readings = &mut self.protocol.runtime.store.modify_state_lazily().device.equal_readings;
        let mut previous = core::mem::take(equal_readings);
        for (field, &value) in workflow.inputs.iter().zip(readings) {
            if workflow.find_mean_stage(&field.name).is_some() {
                let held = previous.remove(&field.name).filter(|held| held.value == value);
                let (duration, count) = held.map_or((Duration::ZERO, 1), |held| {
                    (held.duration.saturating_add(interval), held.count.saturating_add(1))
                });
                equal_readings.insert(field.name.clone(), EqualReadings { value, duration, count });
            }
        }
        let values = self
            .replace_fields(readings, |field| self.find_mean(field).filter(|_| self.is_input_ignored(field)));
        let has_all_means = self.has_all_settled_means();
        let Protocol { runtime, participant, .. } = &mut self.protocol;
        runtime.environment.now = now;
        self.sensors.unchecked_input = (!has_all_means).then(|| UncheckedInput {
            time: participant.client.get_submission_time(&runtime.environment),
            replaced_readings: (workflow.inputs.iter().zip(readings).zip(&values))
                .filter(|((_, reading), value)| reading != value)
                .map(|((field, reading), _)| (field.name.clone(), *reading))
                .collect(),
        });
        values
    }

    /// Keeps the means of the ignored fields on the disk, for a reading that precedes the next boot's first answer. If
    /// the stored input precedes that answer, it is corrected to the current list of ignored fields, and keeps its age.
    pub(super) fn update_sensor_means(&mut self) {
        if !self.protocol.runtime.environment.events.iter().any(|event| matches!(event, Event::Answer(_))) {
            return;
        }
        let fields = self.get_mesh().get_manifest().workflow.inputs.iter().map(|field| &field.name);
        let means = BTreeMap::from_iter(
            (fields.filter(|field| self.is_input_ignored(field)))
                .filter_map(|field| Some((field.clone(), self.find_mean(field)?))),
        );
        let store = &mut self.protocol.runtime.store;
        // A new value of a stored mean is not worth a write of its own.
        let has_same_fields = store.get_state().device.sensor_means.keys().eq(means.keys());
        let state = if has_same_fields { store.modify_state_lazily() } else { store.modify_state() };
        state.device.sensor_means = means;
        self.resubmit_unchecked_input();
    }

    fn resubmit_unchecked_input(&mut self) -> Option<()> {
        let store = &self.protocol.runtime.store;
        self.sensors.unchecked_input.as_ref()?;
        (!store.has_submission() && !store.has_write_failed() && self.has_all_settled_means())
            .then_some(())?;
        let reading = store.get_state().device.input.as_ref()?.reading.clone();
        let stored_values = reading.values.as_ref()?;
        let UncheckedInput { time, replaced_readings } = self.sensors.unchecked_input.take()?;
        let values = self.replace_fields(stored_values, |field| {
            match (replaced_readings.get(field), self.is_input_ignored(field)) {
                (Some(reading), false) => Some(*reading),
                (None, true) => self.find_mean(field),
                _ => None,
            }
        });
        (*stored_values != values).then_some(())?;
        let id = self.protocol.participant.client.allocate_input_id();
        let input = Input { id, reading: Reading::new(Some(values), reading.submitted_s) };
        self.protocol.runtime.store.submit_input(input, time);
        Some(())
    }

    /// Returns each stuck sensor that the operator does not ignore: its field, its value, and how long it has had that
    /// value.
    pub fn list_stuck_sensors(&self) -> Vec<(String, f64, Duration)> {
        let workflow = &self.get_mesh().get_manifest().workflow;
        let find_stuck = |(field, held): (&String, &EqualReadings)| {
            let duration = held.duration;
            let is_stuck = duration >= workflow.policy.period * STUCK_PERIOD_COUNT
                && held.count >= MIN_STUCK_READING_COUNT
                && workflow.find_mean_stage(field).is_some();
            (is_stuck && !self.is_input_ignored(field)).then(|| (field.clone(), held.value, duration))
        };
        self.protocol.runtime.get_device_state().equal_readings.iter().filter_map(find_stuck).collect()
    }
}
