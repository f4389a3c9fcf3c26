//! A history, indexed so that the state at any time takes a few binary searches per device.

use std::sync::Arc;

use nexmoor_core::{NodeId, Reason, Round};
use nexmoor_testbed::history::{AnswerEvent, HistoryEvent};

use crate::layout::Layout;
use crate::observation::{DeviceObservation, Observation, StageAnswer};

/// Values by ascending time.
#[derive(Clone)]
struct Series<T>(Vec<(f64, T)>);

impl<T> Default for Series<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Series<T> {
    fn insert_value(&mut self, time_s: f64, value: T, keeps_past: bool) {
        self.0.insert(self.0.partition_point(|entry| entry.0 <= time_s), (time_s, value));
        if !keeps_past {
            self.0.drain(..self.0.len() - 1);
        }
    }

    fn get_value(&self, time_s: f64) -> Option<&T> {
        self.0[..self.0.partition_point(|entry| entry.0 <= time_s)].last().map(|entry| &entry.1)
    }
}

/// What one device's first stage says about the whole mesh.
#[derive(Clone)]
struct Census {
    round: Round,
    contributor_count: usize,
    is_incomplete: bool,
    excluded: Arc<[NodeId]>,
    absent: Arc<[NodeId]>,
    parameters: Vec<Option<f64>>,
}

#[derive(Clone, Default)]
struct DeviceTimeline {
    answers: Vec<Series<StageAnswer>>,
    inputs: Series<Vec<f64>>,
    sealed_rounds: Series<Round>,
    censuses: Series<Census>,
}

pub(crate) struct Timeline {
    devices: Vec<DeviceTimeline>,
    /// A live view keeps only the latest values, so its memory is bounded.
    keeps_past: bool,
    /// The time of the latest event.
    pub end_s: f64,
}

impl Timeline {
    pub fn new(layout: &Layout, keeps_past: bool) -> Self {
        let device = DeviceTimeline {
            answers: vec![Series::default(); layout.stage_names.len()],
            ..DeviceTimeline::default()
        };
        Self { devices: vec![device; layout.devices.len()], keeps_past, end_s: 0.0 }
    }

    pub fn add_event(&mut self, event: HistoryEvent) {
        match event {
            HistoryEvent::Input(event) => {
                if let Some(ack_s) = event.ack_s {
                    self.devices[event.node.to_index()].inputs.insert_value(
                        ack_s,
                        event.input,
                        self.keeps_past,
                    );
                }
            }
            HistoryEvent::Seal(seal) => {
                let device = &mut self.devices[seal.node.to_index()];
                device.sealed_rounds.insert_value(seal.time_s, seal.round, self.keeps_past);
                // An input from a client other than the scenario's shows only here.
                device.inputs.insert_value(seal.time_s, seal.input.unwrap_or_default(), self.keeps_past);
            }
            HistoryEvent::Answer(answer) => self.add_answer(answer),
            _ => {}
        }
    }

    fn add_answer(&mut self, answer: AnswerEvent) {
        let AnswerEvent { round, time_s, reason, excluded, absent, parameters, .. } = answer;
        self.end_s = self.end_s.max(time_s);
        let device = &mut self.devices[answer.node.to_index()];
        let value = answer.value.and_then(|elements| elements.first().copied());
        device.answers[answer.stage_index].insert_value(
            time_s,
            StageAnswer { round: round.0, reason, value },
            self.keeps_past,
        );
        let (contributor_count, is_incomplete) =
            (answer.contributor_count as usize, reason == Some(Reason::MissingDevices));
        if answer.stage_index == 0
            && (contributor_count > 0 || is_incomplete || reason == Some(Reason::NoContributors))
        {
            let census = Census { round, contributor_count, is_incomplete, excluded, absent, parameters };
            device.censuses.insert_value(time_s, census, self.keeps_past);
        }
    }

    /// Fills `observation` with the state at `time_s`. Its `stopped` and `corrupt` devices do not speak for the mesh.
    ///
    /// A history lists no missing devices, so those that have not sealed the round stand for them. If the census is
    /// incomplete, the result is the device that reported it.
    pub fn observe_mesh(&self, time_s: f64, observation: &mut Observation) -> Option<NodeId> {
        let observe_device = |device: &DeviceTimeline| DeviceObservation {
            answers: device.answers.iter().map(|series| series.get_value(time_s).copied()).collect(),
            input: device.inputs.get_value(time_s).cloned().unwrap_or_default(),
            problems: Vec::new(),
        };
        observation.devices = self.devices.iter().map(observe_device).collect();
        let devices = (0..).map(NodeId).zip(&self.devices);
        let trusted = devices
            .clone()
            .filter(|(node, _)| !observation.stopped.contains(node) && !observation.corrupt.contains(node));
        let (reporter, census) = trusted
            .filter_map(|(node, device)| Some((node, device.censuses.get_value(time_s)?)))
            .max_by_key(|(_, census)| {
                (census.round, census.contributor_count + census.excluded.len(), !census.is_incomplete)
            })?;
        observation.has_census = true;
        observation.excluded = census.excluded.to_vec();
        observation.absent = census.absent.to_vec();
        observation.parameters = census.parameters.clone();
        let is_missing = |(node, device): &(NodeId, &DeviceTimeline)| {
            census.is_incomplete
                && device.sealed_rounds.get_value(time_s) < Some(&census.round)
                && !census.absent.contains(node)
        };
        observation.missing = devices.filter(is_missing).map(|(node, _)| node).collect();
        census.is_incomplete.then_some(reporter)
    }
}
