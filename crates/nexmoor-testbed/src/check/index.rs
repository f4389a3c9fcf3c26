//! A history's events, indexed by device and round, for any workflow. The order of the lines does not matter.

use std::collections::{BTreeMap, HashSet};

use nexmoor_core::{NodeId, Round};

use super::model::Model;
use crate::history::{AnswerEvent, HistoryEvent, SealEvent};

/// One submission of a valid input or of a parameter, as the client saw it.
#[derive(Clone, Copy)]
pub(crate) struct Submission<T> {
    pub submit_s: f64,
    pub ack_s: Option<f64>,
    pub value: T,
}

/// Returns what a round may use, newest first: the submissions up to `end_s`, back to the last that was acknowledged
/// before `start_s`. Without such an acknowledgment the last item is `None`, which stands for no value.
pub(super) fn list_admissible<T>(
    submissions: &[Submission<T>],
    start_s: f64,
    end_s: f64,
) -> impl Iterator<Item = Option<&Submission<T>>> {
    let earlier = &submissions[..submissions.partition_point(|submission| submission.submit_s <= end_s)];
    let first_index =
        earlier.iter().rposition(|submission| submission.ack_s.is_some_and(|ack_s| ack_s < start_s));
    earlier[first_index.unwrap_or(0)..].iter().rev().map(Some).chain(first_index.is_none().then_some(None))
}

/// Returns the submission times of the items of [`list_admissible`] that equal `value`, descending.
pub(super) fn list_matching_times<T: PartialEq + Copy>(
    submissions: &[Submission<T>],
    value: Option<T>,
    start_s: f64,
    end_s: f64,
) -> Vec<f64> {
    list_admissible(submissions, start_s, end_s)
        .filter(|submission| submission.map(|submission| submission.value) == value)
        .map(|submission| submission.map_or(f64::NEG_INFINITY, |submission| submission.submit_s))
        .collect()
}

/// Returns whether an input that was current between `start_s` and `time_s` was older than `max_input_age` by `time_s`.
pub(super) fn has_expired_input<T>(
    model: &Model,
    submissions: &[Submission<T>],
    start_s: f64,
    time_s: f64,
) -> bool {
    model.policy.max_input_age.is_some_and(|age| {
        let mut admissible = list_admissible(submissions, start_s, time_s).flatten();
        admissible.any(|submission| submission.submit_s + (age.as_secs() as f64) < time_s)
    })
}

/// The input that a round has for one device: its replica read, or else its first seal.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub event: &'a SealEvent,
    pub is_replica_read: bool,
}

/// A round that has at least one record.
pub(crate) struct RoundIndex<'a> {
    /// The time of the first seal or replica read.
    pub start_s: f64,
    /// The time of the last record.
    pub end_s: f64,
    /// One for each device.
    pub records: Vec<Option<Record<'a>>>,
    /// Each parameter's value, if an honest device's settled answer states it.
    pub parameters: Vec<Option<f64>>,
    /// For each stage and device, when it first settled while honest, or infinity.
    pub settle_times_s: Vec<Vec<f64>>,
    /// The honest devices that settled this round as a binding one, each with the cycle.
    pub bindings: HashSet<(NodeId, usize)>,
}

impl RoundIndex<'_> {
    /// Returns when `node` had settled every stage, or infinity.
    pub fn get_completion_time_s(&self, node: NodeId) -> f64 {
        self.settle_times_s.iter().map(|times_s| times_s[node.to_index()]).fold(f64::NEG_INFINITY, f64::max)
    }

    /// Returns whether the round's input for `node` is that of one of `submissions`.
    pub fn has_any_input(&self, node: NodeId, submissions: &[Submission<&[f64]>]) -> bool {
        self.records[node.to_index()].is_some_and(|Record { event, is_replica_read }| {
            let mut candidates =
                submissions.iter().filter(|other| is_replica_read || other.submit_s <= event.time_s);
            candidates.any(|submission| event.input.as_deref() == Some(submission.value))
        })
    }

    /// Returns whether no parameter differs from the scenario's value for `cycle`.
    pub fn has_cycle_parameters(&self, model: &Model, cycle: usize) -> bool {
        model.scenario.deployment.workflow.parameters.iter().zip(&self.parameters).all(|(field, used)| {
            let expected = model.scenario.parameters.get(&field.name).and_then(|values| values.get(cycle));
            used.zip(expected).is_none_or(|(used, expected)| used == *expected)
        })
    }

    fn add_answer(&mut self, answer: &AnswerEvent) {
        let time_s = &mut self.settle_times_s[answer.stage_index][answer.node.to_index()];
        *time_s = time_s.min(answer.time_s);
        self.bindings.extend(answer.binding_cycle.map(|cycle| (answer.node, cycle)));
        self.parameters
            .iter_mut()
            .zip(&answer.parameters)
            .for_each(|(known, value)| *known = value.or(*known));
    }
}

#[derive(Default)]
pub(crate) struct HistoryIndex<'a> {
    /// The valid inputs of each device, by submission time.
    pub inputs: Vec<Vec<Submission<&'a [f64]>>>,
    /// The submissions of each parameter, by time.
    pub parameters: Vec<Vec<Submission<f64>>>,
    pub rounds: BTreeMap<Round, RoundIndex<'a>>,
    /// By time, then by stage. Those of corrupt devices are included.
    pub settled_answers: Vec<&'a AnswerEvent>,
    /// By cycle and device.
    pub sent_bytes: BTreeMap<(usize, NodeId), u64>,
}

fn sort_submissions<T>(lists: &mut [Vec<Submission<T>>]) {
    lists
        .iter_mut()
        .for_each(|list| list.sort_by(|first, second| first.submit_s.total_cmp(&second.submit_s)));
}

impl<'a> HistoryIndex<'a> {
    pub fn new(model: &Model, events: &'a [HistoryEvent]) -> Self {
        let (mut index, mut records) = (Self::default(), Vec::new());
        index.inputs.resize(model.graph.get_node_count(), Vec::new());
        index.parameters.resize(model.scenario.deployment.workflow.parameters.len(), Vec::new());
        for event in events {
            match event {
                HistoryEvent::Input(event) if model.is_valid_input(event.node, &event.input) => {
                    let (submit_s, ack_s, value) = (event.submit_s, event.ack_s, &event.input[..]);
                    index.inputs[event.node.to_index()].push(Submission { submit_s, ack_s, value });
                }
                HistoryEvent::Parameter(event) => {
                    let (submit_s, ack_s, value) = (event.submit_s, event.ack_s, event.value);
                    index.parameters[event.parameter_index].push(Submission { submit_s, ack_s, value });
                }
                HistoryEvent::Seal(event) => records.push(Record { event, is_replica_read: false }),
                HistoryEvent::ReplicaRead(event) => records.push(Record { event, is_replica_read: true }),
                HistoryEvent::Answer(answer) if answer.is_settled() => index.settled_answers.push(answer),
                HistoryEvent::Traffic(event) => {
                    let total = index.sent_bytes.entry((event.cycle, event.node)).or_default();
                    *total = total.saturating_add(event.sent_bytes);
                }
                HistoryEvent::Input(_) | HistoryEvent::Answer(_) | HistoryEvent::Run(_) => {}
            }
        }
        sort_submissions(&mut index.inputs);
        sort_submissions(&mut index.parameters);
        records.sort_by(|first, second| first.event.time_s.total_cmp(&second.event.time_s));
        records.into_iter().for_each(|record| index.add_record(model, record));
        index.settled_answers.sort_by(|first, second| {
            first.time_s.total_cmp(&second.time_s).then(first.stage_index.cmp(&second.stage_index))
        });
        for answer in index.settled_answers.iter().filter(|answer| model.is_honest_answer(answer)) {
            index.rounds.entry(answer.round).and_modify(|round| round.add_answer(answer));
        }
        index
    }

    /// Records must be added in the order of their times.
    fn add_record(&mut self, model: &Model, record: Record<'a>) {
        let (workflow, node_count) = (&model.scenario.deployment.workflow, model.graph.get_node_count());
        let &SealEvent { node, round, time_s, .. } = record.event;
        let round = self.rounds.entry(round).or_insert_with(|| RoundIndex {
            start_s: time_s,
            end_s: time_s,
            records: vec![None; node_count],
            parameters: vec![None; workflow.parameters.len()],
            settle_times_s: vec![vec![f64::INFINITY; node_count]; workflow.stages.len()],
            bindings: HashSet::new(),
        });
        if record.is_replica_read || round.records[node.to_index()].is_none() {
            (round.records[node.to_index()], round.end_s) = (Some(record), time_s);
        }
    }
}
