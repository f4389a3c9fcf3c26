//! A history's events, indexed by device and round. The order of the lines does not matter.

use std::collections::BTreeMap;

use nexmoor_core::{NodeId, Round};

use super::model::Model;
use super::solver::Input;
use super::{Rule, Violation};
use crate::history::{AnswerEvent, HistoryEvent, SealEvent};

/// One submission of a valid input or quota, as the client saw it.
#[derive(Clone, Copy)]
pub(super) struct Submission<T> {
    pub submit_s: f64,
    pub ack_s: Option<f64>,
    pub value: T,
}

/// Returns whether a round may use `value`: it is that of the last submission acknowledged before `start_s` (or
/// `None` if there is none), or that of a later one submitted by `end_s`.
pub(super) fn is_admissible<T: PartialEq + Copy>(
    submissions: &[Submission<T>],
    value: Option<T>,
    start_s: f64,
    end_s: f64,
) -> bool {
    let end_index = submissions.partition_point(|submission| submission.submit_s <= end_s);
    for submission in submissions[..end_index].iter().rev() {
        if value == Some(submission.value) {
            return true;
        }
        if submission.ack_s.is_some_and(|ack_s| ack_s < start_s) {
            return false;
        }
    }
    value.is_none()
}

/// The first seal of each device in one round.
pub(super) struct RoundSeals<'a> {
    pub start_s: f64,
    pub end_s: f64,
    pub seals: Vec<Option<&'a SealEvent>>,
}

/// Returns the input of `seal`. A missing field is NaN, which equals no submission.
pub(super) fn get_sealed_input(seal: &SealEvent) -> Option<Input> {
    seal.input.as_deref().map(convert_input)
}

fn convert_input(values: &[f64]) -> Input {
    values.try_into().unwrap_or([f64::NAN; 4])
}

pub(super) struct HistoryIndex<'a> {
    /// The valid inputs of each device, by submission time.
    pub inputs: Vec<Vec<Submission<Input>>>,
    pub quotas: Vec<Submission<f64>>,
    pub rounds: BTreeMap<Round, RoundSeals<'a>>,
    /// By time, then by stage.
    pub settled_answers: Vec<&'a AnswerEvent>,
    /// By cycle and device.
    pub sent_bytes: BTreeMap<(usize, NodeId), u64>,
}

impl<'a> HistoryIndex<'a> {
    /// Indexes `events`, and adds each acknowledgment of an invalid input to `violations`.
    pub fn new(model: &Model, events: &'a [HistoryEvent], violations: &mut Vec<Violation>) -> Self {
        let node_count = model.graph.get_node_count();
        let (mut inputs, mut quotas) = (vec![Vec::new(); node_count], Vec::new());
        let (mut seals, mut settled_answers, mut sent_bytes) = (Vec::new(), Vec::new(), BTreeMap::new());
        for event in events {
            match event {
                HistoryEvent::Input(event) => {
                    let (submit_s, ack_s, value) = (event.submit_s, event.ack_s, convert_input(&event.input));
                    if model.is_valid_input(event.node, value) {
                        inputs[event.node.to_index()].push(Submission { submit_s, ack_s, value });
                    } else if ack_s.is_some() {
                        let name = model.names.get_name(event.node);
                        let message = format!("device {name} acknowledged the invalid input {value:?}");
                        violations.push(Violation { rule: Rule::InvalidInput, message });
                    }
                }
                HistoryEvent::Parameter(event) => {
                    quotas.push(Submission {
                        submit_s: event.submit_s,
                        ack_s: event.ack_s,
                        value: event.value,
                    });
                }
                HistoryEvent::Seal(seal) | HistoryEvent::ReplicaRead(seal) => seals.push(seal),
                HistoryEvent::Run(_) => {}
                HistoryEvent::Answer(answer) => settled_answers.extend(answer.is_settled().then_some(answer)),
                HistoryEvent::Traffic(event) => {
                    let total: &mut u64 = sent_bytes.entry((event.cycle, event.node)).or_default();
                    *total = total.saturating_add(event.sent_bytes);
                }
            }
        }
        inputs
            .iter_mut()
            .for_each(|list| list.sort_by(|first, second| first.submit_s.total_cmp(&second.submit_s)));
        quotas.sort_by(|first, second| first.submit_s.total_cmp(&second.submit_s));
        seals.sort_by(|first, second| first.time_s.total_cmp(&second.time_s));
        settled_answers.sort_by(|first, second| {
            first.time_s.total_cmp(&second.time_s).then(first.stage_index.cmp(&second.stage_index))
        });
        let mut rounds = BTreeMap::new();
        for seal in seals {
            let round = rounds.entry(seal.round).or_insert_with(|| RoundSeals {
                start_s: seal.time_s,
                end_s: seal.time_s,
                seals: vec![None; node_count],
            });
            round.end_s = round.end_s.max(round.seals[seal.node.to_index()].get_or_insert(seal).time_s);
        }
        Self { inputs, quotas, rounds, settled_answers, sent_bytes }
    }
}
