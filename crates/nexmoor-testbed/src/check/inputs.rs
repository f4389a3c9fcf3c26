//! Checks what a round's result rests on: its device lists, its parameters and each device's input.

use std::collections::BTreeMap;

use nexmoor_core::{NodeId, Round};

use super::index::{
    HistoryIndex, Record, RoundIndex, has_expired_input, list_admissible, list_matching_times,
};
use super::model::{Model, RECONNECT_S, TRANSIT_S};
use super::solver::Input;
use super::{CheckOptions, Rule, Violation};
use crate::fault::{FaultKind, FirmwareMode};
use crate::history::{AnswerEvent, SealEvent};
use crate::workload::WorkingMesh;

/// The allowed difference between the agents' measurement of the absence timeout and the history's.
const TIMEOUT_SLACK_S: f64 = 1.0;

#[derive(Clone, Copy, PartialEq)]
enum Membership {
    Present,
    /// Listed as absent, or as suspended without the operator's command.
    Absent,
    /// Excluded, or suspended by the operator.
    Removed,
}

pub(super) struct InputChecker<'a> {
    model: &'a Model<'a>,
    history: &'a HistoryIndex<'a>,
    options: &'a CheckOptions,
    violations: Vec<Violation>,
    /// The `absent` and `suspended` lists of each round that settled.
    absent_lists: BTreeMap<Round, [&'a [NodeId]; 2]>,
    /// For each device and round, the earliest and latest submission that the counted input may be.
    counted_times_s: Vec<BTreeMap<Round, [f64; 2]>>,
}

fn is_false_input(kind: &FaultKind) -> bool {
    matches!(
        kind,
        FaultKind::CorruptFirmware(FirmwareMode::FalseInput { .. } | FirmwareMode::TwoRecords { .. })
    )
}

impl<'a> InputChecker<'a> {
    pub fn new(model: &'a Model, history: &'a HistoryIndex, options: &'a CheckOptions) -> Self {
        let answers = history.settled_answers.iter().filter(|answer| model.is_honest_answer(answer));
        let absent_lists =
            answers.map(|answer| (answer.round, [&answer.absent[..], &answer.suspended])).collect();
        let counted_times_s = vec![BTreeMap::new(); history.inputs.len()];
        Self { model, history, options, violations: Vec::new(), absent_lists, counted_times_s }
    }

    fn report_violation(&mut self, rule: Rule, answer: &AnswerEvent, cause: &str) {
        self.violations.push(self.model.build_violation(rule, answer, cause));
    }

    /// Checks the result that `answer` belongs to, and returns the input of each device that must contribute.
    pub fn check_result(&mut self, answer: &AnswerEvent, round: &RoundIndex) -> Vec<Option<Input>> {
        self.check_parameters(answer, round);
        let (mut inputs, mut dropped_nodes) = (vec![None; round.records.len()], Vec::new());
        for (node, membership) in (0..).map(NodeId).zip(self.check_device_lists(answer, round)) {
            let record = round.records[node.to_index()];
            match (
                membership,
                record.filter(|record| membership == Membership::Present || record.is_replica_read),
            ) {
                (Membership::Removed, _) => {}
                (_, Some(record)) => {
                    self.check_record(answer, round, record, membership);
                    let input =
                        record.event.input.as_deref().filter(|input| self.model.is_valid_input(node, input));
                    inputs[node.to_index()] = input.and_then(|input| input.try_into().ok());
                }
                (Membership::Present, None) => {
                    let cause = format!("has no record from device {}", self.model.names.get_name(node));
                    self.report_violation(Rule::MissingRecord, answer, &cause);
                }
                (Membership::Absent, None) => {
                    let is_saved = self.has_saved_input(node, answer, round);
                    dropped_nodes
                        .extend((is_saved && !self.was_corrupt(node, answer, round)).then_some(node));
                }
            }
        }
        if !dropped_nodes.is_empty() {
            self.check_dropped_nodes(answer, round, &dropped_nodes);
        }
        inputs
    }

    /// Returns whether an input of `node` was acknowledged before `round` began, or counted by an earlier round.
    fn has_saved_input(&self, node: NodeId, answer: &AnswerEvent, round: &RoundIndex) -> bool {
        let mut counted = self.counted_times_s[node.to_index()].range(..answer.round);
        list_admissible(&self.history.inputs[node.to_index()], round.start_s, round.start_s)
            .all(|item| item.is_some())
            || counted.any(|(_, [earliest_s, _])| earliest_s.is_finite())
    }

    /// Without replicas, an acknowledged input is only as durable as its disk.
    pub fn may_have_lost_inputs(&self, node: NodeId, time_s: f64) -> bool {
        (self.options.has_local_acknowledgments || self.model.policy.input_replicas == 0)
            && self.model.has_fault(node, FaultKind::is_disk_loss, 0.0, time_s)
    }

    /// Returns whether `node` has signed a false input and has lost the disk with the true one, so that it cannot
    /// tell after its repair that the table's input is false. An input that is acknowledged after either fault ends that.
    pub fn may_have_adopted_false_input(&self, node: NodeId, time_s: f64) -> bool {
        let start_s = self.history.inputs[node.to_index()]
            .iter()
            .filter(|input| input.ack_s.is_some_and(|ack_s| ack_s <= time_s))
            .fold(f64::NEG_INFINITY, |start_s, input| start_s.max(input.submit_s));
        [is_false_input, FaultKind::is_disk_loss]
            .iter()
            .all(|is_matching| self.model.has_fault(node, is_matching, start_s, time_s))
    }

    fn was_corrupt(&self, node: NodeId, answer: &AnswerEvent, round: &RoundIndex) -> bool {
        self.model.has_fault(node, FaultKind::is_corrupt_firmware, 0.0, round.end_s.max(answer.time_s))
    }

    /// The first stage uses no parameter.
    fn check_parameters(&mut self, answer: &AnswerEvent, round: &RoundIndex) {
        let fields = &self.model.scenario.deployment.workflow.parameters;
        for ((field, submissions), value) in
            fields.iter().zip(&self.history.parameters).zip(&answer.parameters)
        {
            let Some(value) = value.filter(|_| answer.stage_index > 0) else { continue };
            let mut admissible = list_admissible(submissions, round.start_s, answer.time_s);
            if !admissible
                .any(|item| item.map(|submission| submission.value).or(field.default) == Some(value))
            {
                let cause = format!("uses {} {value}, not the acknowledged one", field.name);
                self.report_violation(Rule::StaleQuota, answer, &cause);
            }
        }
    }

    /// Returns the membership of each device.
    fn check_device_lists(&mut self, answer: &AnswerEvent, round: &RoundIndex) -> Vec<Membership> {
        let (node_count, absent_count) = (round.records.len(), answer.absent.len());
        if absent_count as f64 > (1.0 - self.model.policy.quorum) * node_count as f64 + 1e-9 {
            let cause =
                format!("settled without a quorum: {absent_count} of {node_count} devices are absent");
            self.report_violation(Rule::Quorum, answer, &cause);
        }
        let mut memberships = vec![Membership::Present; node_count];
        answer.absent.iter().for_each(|node| memberships[node.to_index()] = Membership::Absent);
        for node in answer.suspended.iter() {
            let is_ordered =
                self.model.has_fault(*node, |kind| *kind == FaultKind::Suspend, 0.0, answer.time_s);
            memberships[node.to_index()] = if is_ordered { Membership::Removed } else { Membership::Absent };
        }
        for node in answer.excluded.iter() {
            memberships[node.to_index()] = Membership::Removed;
            if !self.was_corrupt(*node, answer, round) {
                let cause = format!("excludes the honest device {}", self.model.names.get_name(*node));
                self.report_violation(Rule::HonestExcluded, answer, &cause);
            }
        }
        memberships
    }

    /// Checks one counted record against promise 1.
    fn check_record(
        &mut self,
        answer: &AnswerEvent,
        round: &RoundIndex,
        record: Record,
        membership: Membership,
    ) {
        let (model, node, input) = (self.model, record.event.node, record.event.input.as_deref());
        let has_lost_inputs = self.may_have_lost_inputs(node, round.end_s);
        let was_corrupt = self.was_corrupt(node, answer, round);
        let may_be_stale = has_lost_inputs || (was_corrupt && membership == Membership::Absent);
        let start_s = if may_be_stale { f64::NEG_INFINITY } else { round.start_s };
        let end_s = if record.is_replica_read { answer.time_s } else { record.event.time_s };
        let times_s = list_matching_times(&self.history.inputs[node.to_index()], input, start_s, end_s);
        match times_s.last().zip(times_s.first()) {
            Some((earliest_s, latest_s)) if !has_lost_inputs && !was_corrupt => {
                self.counted_times_s[node.to_index()].insert(answer.round, [*earliest_s, *latest_s]);
                if !record.is_replica_read {
                    self.check_sealed_input(answer, round, record, *latest_s);
                }
            }
            None if input.is_none()
                && has_expired_input(
                    model,
                    &self.history.inputs[node.to_index()],
                    round.start_s,
                    answer.time_s,
                ) => {}
            None if !model.has_fault(node, is_false_input, f64::NEG_INFINITY, answer.time_s) => {
                let cause = format!(
                    "uses {input:?} for device {}, not its acknowledged input",
                    model.names.get_name(node)
                );
                self.report_violation(Rule::StaleInput, answer, &cause);
            }
            _ => {}
        }
    }

    /// A device without an outage seals the input that it has stored. The sealed one was submitted at `submit_s`.
    fn check_sealed_input(
        &mut self,
        answer: &AnswerEvent,
        round: &RoundIndex,
        record: Record,
        submit_s: f64,
    ) {
        let SealEvent { node, time_s, .. } = *record.event;
        let mut submissions = self.history.inputs[node.to_index()].iter();
        if let Some(stored) = submissions.rfind(|submission| submission.submit_s < round.start_s - TRANSIT_S)
            && submit_s < stored.submit_s
            && !self.model.has_fault(node, FaultKind::is_device_outage, stored.submit_s, time_s)
            && !self.model.has_fault(node, FaultKind::is_disk_loss, 0.0, time_s)
        {
            let cause = format!(
                "device {} sealed an input older than its stored one",
                self.model.names.get_name(node)
            );
            self.report_violation(Rule::StaleInput, answer, &cause);
        }
    }

    /// A device whose acknowledged input is left out must be unreachable, and missed for the absence timeout.
    fn check_dropped_nodes(&mut self, answer: &AnswerEvent, round: &RoundIndex, nodes: &[NodeId]) {
        let model = self.model;
        let timeout_s = model.policy.absence_timeout.map_or(f64::INFINITY, |timeout| timeout.as_secs_f64());
        let components =
            WorkingMesh::new(model.scenario, round.start_s - RECONNECT_S, answer.time_s).label_components();
        for node in nodes {
            let component = components[node.to_index()];
            let is_reachable = component.is_some() && component == components[answer.node.to_index()];
            let last_counted = self
                .absent_lists
                .range(..answer.round)
                .rfind(|(_, absent)| absent.iter().all(|nodes| !nodes.contains(node)));
            let later_rounds = self
                .history
                .rounds
                .iter()
                .filter(|(round, _)| Some(*round) > last_counted.map(|entry| entry.0));
            let waited_s =
                answer.time_s - later_rounds.map(|(_, round)| round.start_s).fold(f64::INFINITY, f64::min);
            if is_reachable || waited_s < timeout_s - TIMEOUT_SLACK_S {
                let cause = format!(
                    "omits the acknowledged input of the {} device {}, {waited_s:.1} s after it was first missed",
                    if is_reachable { "reachable" } else { "unreachable" },
                    model.names.get_name(*node)
                );
                self.report_violation(Rule::Absence, answer, &cause);
            }
        }
    }

    /// Checks that no round counts an older input than an earlier round, and returns all violations.
    pub fn into_violations(mut self) -> Vec<Violation> {
        for (node, times_s) in (0..).map(NodeId).zip(&self.counted_times_s) {
            for ((earlier, [earliest_s, _]), (later, [_, latest_s])) in
                times_s.iter().zip(times_s.iter().skip(1))
            {
                if latest_s < earliest_s {
                    let name = self.model.names.get_name(node);
                    let message = format!(
                        "round {} counts an older input of device {name} than round {}",
                        later.0, earlier.0
                    );
                    self.violations.push(Violation { rule: Rule::InputOrder, message });
                }
            }
        }
        self.violations
    }
}
