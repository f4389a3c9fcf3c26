//! Detects a stuck sensor, and submits the mean in place of one that the operator ignores.
//!
//! A **sensor** is an input field whose mean a stage computes. The device itself substitutes the value, which it could
//! choose anyway. So rounds and ledgers see an ordinary input. A device with an empty or outdated disk, or one that was cut
//! off, may not know the list. So its record states the replaced fields, and a table admits no input that lacks one.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::Agent;
use crate::command::{compute_sensor_mask, format_ignored_input};
use crate::input::validate_input;
use crate::log::SubmissionTime;
use crate::protocol::Protocol;
use crate::time::Duration;
use crate::wire::{Input, Reading};
use crate::{Event, Instant, Reason};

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

/// The latest input of this process.
#[derive(Clone)]
struct LatestInput {
    time: SubmissionTime,
    /// Whether it precedes this boot's first settled means, so that the disk's list of ignored fields may be outdated.
    is_unchecked: bool,
    /// The readings that a mean has replaced, by the name of the field.
    replaced_readings: BTreeMap<String, f64>,
}

#[derive(Clone, Default)]
pub(super) struct SensorHistory {
    /// The time of this boot's latest reading.
    reading_time: Option<Instant>,
    latest_input: Option<LatestInput>,
}

impl SensorHistory {
    pub fn handle_deletion(&mut self) {
        self.latest_input = None;
    }
}

impl Agent {
    fn is_input_ignored(&self, field: &str) -> bool {
        let device = &self.get_mesh().get_manifest().devices[self.get_node().to_index()];
        let commands = &self.protocol.runtime.get_device_state().commands;
        commands.is_listed(&format_ignored_input(device.name.as_str(), field))
    }

    /// Returns the last mean of `field` that has settled in this boot. A weak device may settle none, so it takes the
    /// certified one.
    fn find_settled_mean(&self, field: &str) -> Option<f64> {
        let stage_index = self.get_mesh().get_manifest().workflow.find_mean_stage(field)?;
        let certified = (self.get_answers().get(stage_index))
            .filter(|answer| matches!(answer.reason, Some(Reason::WeakTopology | Reason::CorruptNeighbor)));
        let answer = certified.or_else(|| Some(self.find_last_settled_answer(stage_index)?.1))?;
        answer.value.as_ref()?.first().copied()
    }

    /// Returns that mean, or else the stored one, which exists only while `field` is ignored.
    fn find_mean(&self, field: &str) -> Option<f64> {
        let stored_means = &self.protocol.runtime.get_device_state().sensor_means;
        self.find_settled_mean(field).or_else(|| stored_means.get(field).copied())
    }

    /// Returns whether the latest round has ended without a mean of `field` for this device.
    fn has_mean_failed(&self, field: &str) -> bool {
        let stage_index = self.get_mesh().get_manifest().workflow.find_mean_stage(field);
        let answer = stage_index.and_then(|index| self.get_answers().get(index));
        answer.is_some_and(|answer| {
            answer.records_digest.is_some() && answer.reason != Some(Reason::InProgress)
        })
    }

    /// Returns what replaces `field` if the operator ignores it. The round that would compute a mean may wait for this
    /// input, so after one without a mean it is the acknowledged value, which counts anyway.
    fn find_replacement(&self, field: &str) -> Option<f64> {
        self.is_input_ignored(field).then_some(())?;
        self.find_mean(field).or_else(|| {
            let inputs = &self.get_mesh().get_manifest().workflow.inputs;
            let index = inputs.iter().position(|input| input.name == field)?;
            let input = self.protocol.participant.client.get_acknowledged_input()?;
            input.reading.values.as_ref()?.get(index).copied().filter(|_| self.has_mean_failed(field))
        })
    }

    /// Returns the mask of the ignored fields for which this device awaits no mean.
    fn compute_replaceable_sensors(&self) -> u32 {
        let manifest = self.get_mesh().get_manifest();
        let fields = manifest.workflow.inputs.iter().map(|field| &field.name).filter(|field| {
            self.is_input_ignored(field) && (self.find_mean(field).is_some() || self.has_mean_failed(field))
        });
        compute_sensor_mask(manifest, fields)
    }

    /// Makes the records state that the latest submission follows the current list of ignored fields.
    pub(super) fn mark_replaced_sensors(&mut self) {
        let mask = self.compute_replaceable_sensors();
        self.protocol.participant.client.set_replaced_sensors(mask);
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
        let values = self.replace_fields(readings, |field| self.find_replacement(field));
        let has_all_means = self.has_all_settled_means();
        let Protocol { runtime, participant, .. } = &mut self.protocol;
        runtime.environment.now = now;
        self.sensors.latest_input = Some(LatestInput {
            is_unchecked: !has_all_means,
            time: participant.client.get_submission_time(&runtime.environment),
            replaced_readings: (workflow.inputs.iter().zip(readings).zip(&values))
                .filter(|((_, reading), value)| reading != value)
                .map(|((field, reading), _)| (field.name.clone(), *reading))
                .collect(),
        });
        values
    }

    /// Keeps the means of the ignored fields on the disk, for a reading that precedes the next boot's first answer.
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
        self.correct_stored_input();
    }

    /// Submits the stored input again under the current list of ignored fields, if it precedes this boot's first means or
    /// if no table would admit it. It keeps its age.
    fn correct_stored_input(&mut self) -> Option<()> {
        let (store, client) = (&self.protocol.runtime.store, &self.protocol.participant.client);
        let device = &store.get_state().device;
        (!store.has_submission() && !store.has_write_failed() && !client.has_input_conflict())
            .then_some(())?;
        let (input, replaced_sensors) = (device.input.as_ref()?, client.get_replaced_sensors(device));
        let stored_values = input.reading.values.as_ref()?;
        let mut latest = self.sensors.latest_input.clone().unwrap_or_else(|| LatestInput {
            time: device.dates.find_submission_time(input),
            is_unchecked: false,
            replaced_readings: BTreeMap::new(),
        });
        let is_check_due = latest.is_unchecked && self.has_all_settled_means();
        let is_refused = client.get_confirmed_round().is_some()
            && client.has_newer_input(device)
            && self.compute_replaceable_sensors() & !replaced_sensors != 0;
        (is_check_due || is_refused).then_some(())?;
        let values = self.replace_fields(stored_values, |field| match latest.replaced_readings.get(field) {
            Some(reading) if !self.is_input_ignored(field) => Some(*reading),
            Some(_) if !is_refused => None,
            _ => self.find_replacement(field),
        });
        let needs_submission = is_refused || *stored_values != values;
        let (reading, time) = (Reading::new(Some(values), input.reading.submitted_s), latest.time);
        latest.is_unchecked &= !is_check_due;
        self.sensors.latest_input = Some(latest);
        needs_submission.then_some(())?;
        let id = self.protocol.participant.client.allocate_input_id();
        self.protocol.runtime.store.submit_input(Input { id, reading }, time);
        self.mark_replaced_sensors();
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
