//! A history, indexed so that the state at any time takes a few binary searches per device.

use std::collections::BTreeMap;

use nexmoor_core::{NodeId, Reason, Round};
use nexmoor_testbed::history::{AnswerEvent, HistoryEvent};

use crate::layout::Layout;
use crate::observation::{
    CycleResult, Delay, DeviceObservation, HISTORY_CYCLE_COUNT, InputObservation, Membership, Observation,
    ShownRound, StageAnswer, is_stage_failure,
};
use crate::snapshot::locate_cycle;

/// A live view keeps this many values of each series, so its memory is bounded.
const LIVE_VALUE_COUNT: usize = 32;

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
            self.0.drain(..self.0.len().saturating_sub(LIVE_VALUE_COUNT));
        }
    }

    /// Returns the entries up to `time_s`, newest first.
    fn list_entries(&self, time_s: f64) -> impl Iterator<Item = &(f64, T)> {
        self.0[..self.0.partition_point(|entry| entry.0 <= time_s)].iter().rev()
    }

    fn get_value(&self, time_s: f64) -> Option<&T> {
        self.list_entries(time_s).next().map(|entry| &entry.1)
    }
}

/// What every answer of one decided round states.
#[derive(Clone)]
struct RoundSummary {
    /// When the first device reported it.
    time_s: f64,
    is_binding: bool,
    membership: Membership,
    parameters: Vec<Option<f64>>,
}

#[derive(Clone, Default)]
struct DeviceTimeline {
    answers: Vec<Series<(Round, StageAnswer)>>,
    /// The round that the device reports to be waiting for missing devices.
    waiting_rounds: Series<Option<Round>>,
    submissions: Series<Vec<f64>>,
    /// The input that each round counted.
    reads: Series<(Round, Option<Vec<f64>>)>,
    /// The latest cycle whose binding round has ended at this device.
    finished_cycle: Option<usize>,
}

pub(super) struct Timeline {
    devices: Vec<DeviceTimeline>,
    rounds: BTreeMap<Round, RoundSummary>,
    /// For each cycle: when its binding round ended at each present device, and the failure of a stage there.
    cycles: BTreeMap<usize, Series<Option<Reason>>>,
    keeps_past: bool,
    /// The time of the latest event.
    pub end_s: f64,
}

impl DeviceTimeline {
    /// Returns the device's part in `round`, and none of its values from another round.
    fn observe_round(&self, round: Option<Round>, time_s: f64) -> DeviceObservation {
        let observe_stage = |series: &Series<(Round, StageAnswer)>| match series.get_value(time_s) {
            Some((own_round, answer))
                if Some(*own_round) == round || answer.reason == Some(Reason::CatchingUp) =>
            {
                *answer
            }
            _ => StageAnswer { reason: Some(Reason::NoRound), value: None },
        };
        let read = self.reads.list_entries(time_s).find(|(_, (read_round, _))| Some(*read_round) == round);
        let input = read.map(|(read_s, (_, values))| {
            // An input from a client other than the scenario's has no submission, so its age is unknown.
            let mut submissions = self.submissions.list_entries(*read_s);
            let submission =
                submissions.find(|(_, submitted)| values.as_ref().is_none_or(|values| values == submitted));
            InputObservation {
                values: values.as_ref().or(submission.map(|(_, values)| values)).cloned().unwrap_or_default(),
                age_s: submission.map(|(submit_s, _)| read_s - submit_s),
                is_counted: values.is_some(),
            }
        });
        DeviceObservation {
            answers: self.answers.iter().map(observe_stage).collect(),
            input,
            ..DeviceObservation::default()
        }
    }
}

impl Timeline {
    pub fn new(layout: &Layout, keeps_past: bool) -> Self {
        let device = DeviceTimeline {
            answers: vec![Series::default(); layout.get_workflow().stages.len()],
            ..DeviceTimeline::default()
        };
        Self {
            devices: vec![device; layout.mesh.get_node_count()],
            rounds: BTreeMap::new(),
            cycles: BTreeMap::new(),
            keeps_past,
            end_s: 0.0,
        }
    }

    pub fn add_event(&mut self, event: HistoryEvent) {
        match event {
            HistoryEvent::Input(event) if event.ack_s.is_some() => {
                self.devices[event.node.to_index()].submissions.insert_value(
                    event.submit_s,
                    event.input,
                    self.keeps_past,
                );
            }
            HistoryEvent::Seal(read) | HistoryEvent::ReplicaRead(read) => {
                self.devices[read.node.to_index()].reads.insert_value(
                    read.time_s,
                    (read.round, read.input),
                    self.keeps_past,
                );
            }
            HistoryEvent::Answer(answer) => self.add_answer(&answer),
            _ => {}
        }
        if !self.keeps_past && self.rounds.len() > LIVE_VALUE_COUNT {
            self.rounds.pop_first();
        }
        if !self.keeps_past && self.cycles.len() as u64 > HISTORY_CYCLE_COUNT {
            self.cycles.pop_first();
        }
    }

    fn add_answer(&mut self, answer: &AnswerEvent) {
        let AnswerEvent { node, round, time_s, binding_cycle, .. } = *answer;
        let (device, is_waiting) =
            (&mut self.devices[node.to_index()], answer.reason == Some(Reason::MissingDevices));
        self.end_s = self.end_s.max(time_s);
        device.waiting_rounds.insert_value(time_s, is_waiting.then_some(round), self.keeps_past);
        // Such an answer has the number of the undecided round, and the values of the previous one.
        if is_waiting {
            return;
        }
        // These reasons say that a later round is due. The value stays settled in its own.
        let reason =
            answer.reason.filter(|reason| !matches!(reason, Reason::NewerInput | Reason::RoundOverdue));
        let value = answer.value.as_ref().and_then(|elements| elements.first().copied());
        device.answers[answer.stage_index].insert_value(
            time_s,
            (round, StageAnswer { reason, value }),
            self.keeps_past,
        );
        if answer.contributor_count > 0 || reason == Some(Reason::NoContributors) {
            self.rounds.entry(round).or_insert_with(|| RoundSummary {
                time_s,
                is_binding: binding_cycle.is_some(),
                membership: Membership {
                    excluded: answer.excluded.to_vec(),
                    absent: answer.absent.to_vec(),
                    suspended: answer.suspended.to_vec(),
                },
                parameters: answer.parameters.clone(),
            });
            self.rounds.entry(round).and_modify(|summary| summary.time_s = summary.time_s.min(time_s));
        }
        let first_reason = device.observe_round(Some(round), time_s).find_first_reason();
        if let Some(cycle) = binding_cycle.filter(|_| !answer.absent.contains(&node))
            && first_reason.as_ref().is_none_or(is_stage_failure)
            && device.finished_cycle.replace(cycle) != Some(cycle)
        {
            self.cycles.entry(cycle).or_default().insert_value(time_s, first_reason, self.keeps_past);
        }
    }

    /// Fills `observation` with the state at its time, in which the history's time 0 is `epoch_s`. Returns a device
    /// that waits for missing devices, if there is one.
    pub fn observe_mesh(
        &self,
        layout: &Layout,
        epoch_s: f64,
        observation: &mut Observation,
    ) -> Option<NodeId> {
        let time_s = if self.keeps_past { observation.time_s - epoch_s } else { f64::INFINITY };
        let latest = self.rounds.iter().rfind(|(_, summary)| summary.time_s <= time_s);
        let round = latest.map(|(round, _)| *round);
        observation.devices = self.devices.iter().map(|device| device.observe_round(round, time_s)).collect();
        if let Some((_, summary)) = latest {
            observation.round =
                Some(ShownRound { time_s: epoch_s + summary.time_s, is_binding: summary.is_binding });
            (observation.membership, observation.parameters) =
                (Some(summary.membership.clone()), summary.parameters.clone());
        }
        // An aligned epoch is the start of a cycle, and may have been rounded down.
        let (first_cycle, _) = locate_cycle(layout, epoch_s + 1e-3);
        let observe_cycle = |(index, series): (&usize, &Series<Option<Reason>>)| {
            let ((end_s, failure), cycle) =
                (series.list_entries(time_s).next()?, first_cycle.checked_add(*index as u64)?);
            let duration_s =
                epoch_s + end_s - layout.mesh.get_policy().get_window_end(cycle).as_secs_f64().max(epoch_s);
            Some((cycle, CycleResult { duration_s: Some(duration_s.max(0.0)), failure: *failure }))
        };
        observation.cycles = self.cycles.iter().filter_map(observe_cycle).collect();
        let is_waiting = |node: &NodeId| {
            self.devices[node.to_index()].waiting_rounds.get_value(time_s).copied().flatten() > round
                && !observation.stopped.contains(node)
                && !observation.corrupt.contains(node)
        };
        let waiting_node = layout.mesh.get_nodes().find(is_waiting)?;
        observation.delay = Delay::MissingDevices(Vec::new());
        Some(waiting_node)
    }
}
