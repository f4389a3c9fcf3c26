//! Checks that a round has one result at all honest devices, and that a cycle has one binding round.

use std::collections::{BTreeMap, BTreeSet};

use nexmoor_core::Round;

use super::index::HistoryIndex;
use super::model::Model;
use super::{Rule, Violation};
use crate::history::AnswerEvent;

/// Returns what differs between the results of two answers.
pub(super) fn find_difference(first: &AnswerEvent, second: &AnswerEvent) -> Option<&'static str> {
    // The first stage uses no parameter.
    let has_parameters = first.stage_index > 0 && second.stage_index > 0;
    let differences = [
        ("excluded devices", first.excluded != second.excluded),
        ("absent devices", first.absent != second.absent),
        ("suspended devices", first.suspended != second.suspended),
        ("parameters", has_parameters && first.parameters != second.parameters),
    ];
    differences.into_iter().find_map(|(subject, is_different)| is_different.then_some(subject))
}

/// Returns a violation for each round in which two answers of a stage differ in any bit of a shared value: the mean, or the
/// hash of a stage's mesh-wide result. A device's own value is shared between its boots.
fn check_shared_bits(model: &Model, history: &HistoryIndex) -> impl Iterator<Item = Violation> {
    let (mut first_answers, mut conflicts) = (BTreeMap::new(), BTreeMap::new());
    for answer in history.settled_answers.iter().filter(|answer| model.is_honest_answer(answer)) {
        let value =
            answer.value.as_ref().map(|values| Vec::from_iter(values.iter().map(|value| value.to_bits())));
        let hash = answer.result_hash.map(|hash| vec![hash.into()]);
        let owner = Some(answer.node).filter(|_| answer.stage_index > 0);
        for (subject, owner, bits) in [("value", owner, value), ("result_hash", None, hash)] {
            let Some(bits) = bits else { continue };
            let key = (answer.round, answer.stage_index, subject, owner);
            let (first, first_bits) = first_answers.entry(key).or_insert_with(|| (answer, bits.clone()));
            if *first_bits != bits {
                let name = model.names.get_name(first.node);
                let cause =
                    format!("{subject} has other bits than at device {name} at {:.3} s", first.time_s);
                conflicts
                    .entry(answer.round)
                    .or_insert_with(|| model.build_violation(Rule::Finality, answer, &cause));
            }
        }
    }
    conflicts.into_values()
}

pub(super) fn check_finality(model: &Model, history: &HistoryIndex) -> Vec<Violation> {
    let (mut first_answers, mut conflicts) = (BTreeMap::new(), BTreeMap::new());
    let mut binding_rounds = BTreeMap::<usize, BTreeSet<Round>>::new();
    for answer in history.settled_answers.iter().filter(|answer| model.is_honest_answer(answer)) {
        let first = first_answers.entry(answer.round).or_insert(answer);
        if let Some(subject) = find_difference(first, answer) {
            conflicts.entry(answer.round).or_insert_with(|| {
                let name = model.names.get_name(first.node);
                let cause = format!("settled on other {subject} than device {name} at {:.3} s", first.time_s);
                model.build_violation(Rule::Finality, answer, &cause)
            });
        } else if first.stage_index == 0 && answer.stage_index > 0 {
            *first = answer;
        }
        if let Some(cycle) = answer.binding_cycle {
            binding_rounds.entry(cycle).or_default().insert(answer.round);
        }
    }
    let build_violation = |(cycle, rounds): (usize, BTreeSet<Round>)| {
        let numbers: Vec<_> = rounds.iter().map(|round| round.0).collect();
        Violation {
            rule: Rule::BindingRound,
            message: format!("cycle {cycle} has the binding rounds {numbers:?}"),
        }
    };
    binding_rounds.retain(|_, rounds| rounds.len() > 1);
    conflicts
        .into_values()
        .chain(check_shared_bits(model, history))
        .chain(binding_rounds.into_iter().map(build_violation))
        .collect()
}
