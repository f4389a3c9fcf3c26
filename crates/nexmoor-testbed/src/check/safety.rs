//! Checks every settled answer of every honest device: its value, its order and its label.

use std::collections::BTreeMap;
use std::rc::Rc;

use nexmoor_core::manifest::WeakNodePolicy;
use nexmoor_core::{NodeId, Round};

use super::finality::find_difference;
use super::index::{HistoryIndex, RoundIndex, has_expired_input, list_admissible, list_matching_times};
use super::inputs::InputChecker;
use super::model::{Model, STAGE_NAMES};
use super::solver::{CentralSolver, Solution};
use super::{CheckOptions, Rule, Violation};

use crate::fault::FaultKind;
use crate::history::AnswerEvent;

/// The largest relative error of a settled answer.
const TOLERANCE: f64 = 1e-6;
/// The relative error that the central solver itself may have, when a stated bound is compared with the error.
const SOLVER_ERROR: f64 = 1e-9;

/// What the answers showed.
#[derive(Default)]
pub(super) struct Findings {
    pub violations: Vec<Violation>,
    pub max_errors: [f64; STAGE_NAMES.len()],
}

struct Checker<'a> {
    model: &'a Model<'a>,
    solver: &'a CentralSolver,
    history: &'a HistoryIndex<'a>,
    input_checker: InputChecker<'a>,
    findings: Findings,
    /// For each round, and for its first stage or its later ones: each distinct result's first answer and solution.
    solutions: BTreeMap<(Round, bool), Vec<SolvedResult<'a>>>,
    /// For each device and stage, the values that settled in the latest round, and in those that it has just replaced.
    settled_values: Vec<[Vec<SettledValue>; STAGE_NAMES.len()]>,
    /// By device, round and stage: the settled binding values, which a later round does not replace.
    binding_values: BTreeMap<(NodeId, Round, usize), f64>,
}

#[derive(Clone)]
struct SettledValue {
    round: Round,
    value: f64,
    /// When the stage settled in another round. A device can settle two rounds at one time.
    end_s: f64,
}

type SolvedResult<'a> = (&'a AnswerEvent, Rc<Solution>);

pub(super) fn check_answers(
    model: &Model,
    solver: &CentralSolver,
    history: &HistoryIndex,
    options: &CheckOptions,
) -> Findings {
    let mut checker = Checker {
        model,
        solver,
        history,
        input_checker: InputChecker::new(model, history, options),
        findings: Findings::default(),
        solutions: BTreeMap::new(),
        binding_values: BTreeMap::new(),
        settled_values: vec![Default::default(); model.graph.get_node_count()],
    };
    for answer in &history.settled_answers {
        if model.is_honest_answer(answer) {
            checker.check_answer(answer);
        } else if let Some([value]) = answer.value.as_deref() {
            // A device that is repaired in mid-round has settled its upstream stages while it was corrupt.
            checker.insert_value(answer, *value);
        }
    }
    checker.findings.violations.splice(..0, checker.input_checker.into_violations());
    checker.findings
}

impl<'a> Checker<'a> {
    fn report_violation(&mut self, rule: Rule, answer: &AnswerEvent, cause: &str) {
        self.findings.violations.push(self.model.build_violation(rule, answer, cause));
    }

    fn check_answer(&mut self, answer: &'a AnswerEvent) {
        let Some(round) = self.history.rounds.get(&answer.round) else {
            return self.report_violation(
                Rule::MissingRecord,
                answer,
                "settled in a round with no seal or replica_read event",
            );
        };
        let value = match answer.value.as_deref() {
            Some(&[value]) => value,
            _ => f64::NAN,
        };
        let solution = self.get_solution(answer, round);
        self.check_value(answer, value, &solution);
        self.check_order(answer, value, &solution);
        self.check_own_input(answer, round);
        self.check_weak_node(answer);
    }

    fn check_value(&mut self, answer: &AnswerEvent, value: f64, solution: &Solution) {
        let (stage_index, node_index) = (answer.stage_index, answer.node.to_index());
        let expected = solution.get_value(stage_index, node_index);
        let Some((expected, error)) =
            expected.zip(solution.get_relative_error(stage_index, node_index, value))
        else {
            return self.report_violation(Rule::WrongValue, answer, "settled, but the stage has no solution");
        };
        self.findings.max_errors[stage_index] =
            self.findings.max_errors[stage_index].max(error.min(f64::MAX));
        if error > TOLERANCE {
            self.report_violation(
                Rule::WrongValue,
                answer,
                &format!("settled on {value}; expected {expected}"),
            );
        } else if let Some(bound) =
            answer.error_bound.filter(|bound| !(error - SOLVER_ERROR..=TOLERANCE).contains(bound))
        {
            let cause =
                format!("error_bound is {bound:e}; expected from the true error {error:e} to {TOLERANCE:e}");
            self.report_violation(Rule::ErrorBound, answer, &cause);
        }
        if answer.contributor_count as usize != solution.contributor_count {
            let cause =
                format!("{} contributors; expected {}", answer.contributor_count, solution.contributor_count);
            self.report_violation(Rule::ContributorCount, answer, &cause);
        }
    }

    /// Records a settled value, and returns the round that it must not precede.
    fn insert_value(&mut self, answer: &AnswerEvent, value: f64) -> Round {
        if answer.binding_cycle.is_some() {
            self.binding_values.insert((answer.node, answer.round, answer.stage_index), value);
            if answer.is_superseded {
                return answer.round;
            }
        }
        let values = &mut self.settled_values[answer.node.to_index()][answer.stage_index];
        let previous_round = values.last().map_or(answer.round, |settled| settled.round);
        values.retain_mut(|settled| {
            if settled.round != answer.round {
                settled.end_s = settled.end_s.min(answer.time_s);
            }
            settled.end_s >= answer.time_s
        });
        values.push(SettledValue { round: answer.round, value, end_s: f64::INFINITY });
        previous_round
    }

    /// Rounds never decrease, and the upstream stage settled first, on the same records.
    fn check_order(&mut self, answer: &AnswerEvent, value: f64, solution: &Solution) {
        let node_index = answer.node.to_index();
        let has_upstream = answer.stage_index.checked_sub(1).is_none_or(|upstream| {
            let binding_value =
                self.binding_values.get(&(answer.node, answer.round, upstream)).filter(|_| answer.is_late);
            let current_values = (self.settled_values[node_index][upstream].iter())
                .filter(|settled| settled.round == answer.round && settled.end_s >= answer.time_s)
                .map(|settled| &settled.value);
            current_values.chain(binding_value).any(|value| {
                solution
                    .get_relative_error(upstream, node_index, *value)
                    .is_some_and(|error| error <= TOLERANCE)
            })
        });
        let previous_round = self.insert_value(answer, value);
        if answer.round < previous_round {
            self.report_violation(
                Rule::RoundOrder,
                answer,
                &format!("settled after round {}", previous_round.0),
            );
        }
        if !has_upstream {
            self.report_violation(
                Rule::UpstreamOrder,
                answer,
                "settled before its upstream stage settled on the same records",
            );
        }
    }

    /// An agent that has acknowledged an input newer than its record must stay partial, except in a binding round.
    /// A round has no input of a suspended device, and none that has expired.
    fn check_own_input(&mut self, answer: &AnswerEvent, round: &RoundIndex) {
        let Some(record) = round.records[answer.node.to_index()] else { return };
        let (submissions, input) =
            (&self.history.inputs[answer.node.to_index()], record.event.input.as_deref());
        let is_dropped = input.is_none()
            && (answer.suspended.contains(&answer.node)
                || has_expired_input(self.model, submissions, answer.time_s, answer.time_s));
        // No round reads the entry of a suspended device, which may hold any input up to that round instead of its first seal.
        let is_unread = !record.is_replica_read
            && answer.suspended.contains(&answer.node)
            && self.model.has_fault(answer.node, |kind| *kind == FaultKind::Suspend, 0.0, answer.time_s)
            && list_admissible(submissions, answer.time_s, answer.time_s)
                .any(|submission| submission.is_none_or(|submission| submission.submit_s <= round.end_s));
        if answer.binding_cycle.is_none()
            && !is_dropped
            && !is_unread
            && list_matching_times(submissions, input, answer.time_s, answer.time_s).is_empty()
            && !self.input_checker.may_have_lost_inputs(answer.node, answer.time_s)
            && !self.input_checker.may_have_adopted_false_input(answer.node, answer.time_s)
        {
            self.report_violation(
                Rule::StaleInput,
                answer,
                "settled although the device had acknowledged a newer input",
            );
        }
    }

    fn check_weak_node(&mut self, answer: &AnswerEvent) {
        let neighbors = self.model.graph.get_neighbors(answer.node.to_index());
        let is_exposed = || answer.excluded.iter().any(|node| neighbors.contains(&node.to_index()));
        let must_be_partial = neighbors.len() < 3
            && match self.model.policy.weak_nodes {
                WeakNodePolicy::PartialIfExposed => is_exposed(),
                WeakNodePolicy::AlwaysPartial => true,
                WeakNodePolicy::SettleIfVerified => false,
            };
        if must_be_partial {
            self.report_violation(
                Rule::WeakNode,
                answer,
                &format!("settled at a weak node with {} neighbors", neighbors.len()),
            );
        }
    }

    /// Returns the exact solution for `answer`. What it rests on is checked at the first answer that uses it.
    fn get_solution(&mut self, answer: &'a AnswerEvent, round: &RoundIndex) -> Rc<Solution> {
        let results = self.solutions.entry((answer.round, answer.stage_index == 0)).or_default();
        if let Some((_, solution)) =
            results.iter().find(|(first, _)| find_difference(first, answer).is_none())
        {
            return solution.clone();
        }
        let inputs = self.input_checker.check_result(answer, round);
        let quota_m3 = answer.parameters.first().copied().flatten().filter(|_| answer.stage_index > 0);
        let solution = Rc::new(self.solver.solve_round(&inputs, quota_m3));
        results.push((answer, solution.clone()));
        solution
    }
}
