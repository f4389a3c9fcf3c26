//! A history, indexed so that the state at any time takes a few binary searches per device.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use nexmoor_core::{NodeId, Reason, Round};
use nexmoor_ledger::{find_allocation_stage, is_stage_failure};
use nexmoor_testbed::history::{AnswerEvent, HistoryEvent};

use super::binding::{BindingRound, RoundSummary};
use crate::DashboardError;
use crate::allotments::Allotments;
use crate::layout::Layout;
use crate::observation::{
    CycleResult, Delay, DeviceObservation, Failure, HISTORY_CYCLE_COUNT, InputObservation, Membership,
    Observation, Outcome, ShownRound, StageAnswer, is_running,
};
use crate::report::{Report, ReportRequest};
use crate::snapshot::locate_cycle;
use crate::water::Delivery;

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

#[derive(Clone, Default)]
struct DeviceTimeline {
    answers: Vec<Series<(Round, StageAnswer)>>,
    /// The round that the device reports to be waiting for missing devices.
    waiting_rounds: Series<Option<Round>>,
    submissions: Series<Vec<f64>>,
    /// The input that each round counted.
    reads: Series<(Round, Option<Vec<f64>>)>,
}

pub(super) struct Timeline {
    devices: Vec<DeviceTimeline>,
    rounds: BTreeMap<Round, RoundSummary>,
    /// By the index of the cycle in the run.
    cycles: BTreeMap<usize, BindingRound>,
    allocation_stage: Option<usize>,
    allotments: Allotments,
    has_row_ranges: bool,
    keeps_past: bool,
    /// The time of the latest event.
    pub end_s: f64,
}

/// Returns the cycle that holds the history's time 0. An aligned epoch starts a cycle, and may have been rounded down.
fn find_first_cycle(layout: &Layout, epoch_s: f64) -> u64 {
    locate_cycle(layout, epoch_s + 1e-3).0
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
        let answers = Vec::from_iter(self.answers.iter().map(observe_stage));
        DeviceObservation {
            has_own_answers: answers.iter().any(|answer| !answer.reason.is_some_and(is_running)),
            answers,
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
            allocation_stage: find_allocation_stage(layout.get_workflow()),
            allotments: layout.allotments.clone(),
            has_row_ranges: layout.has_row_ranges(),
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
            HistoryEvent::Answer(answer) if !answer.is_late => self.add_answer(&answer),
            HistoryEvent::Answer(answer) if self.allocation_stage == Some(answer.stage_index) => {
                let allocation = StageAnswer {
                    reason: None,
                    value: answer.value.and_then(|elements| elements.first().copied()),
                };
                self.add_binding_allocation(answer.node, answer.round, answer.time_s, allocation);
            }
            _ => {}
        }
        if !self.keeps_past && self.rounds.len() > LIVE_VALUE_COUNT {
            self.rounds.pop_first();
        }
        if !self.keeps_past && self.cycles.len() as u64 > HISTORY_CYCLE_COUNT {
            self.cycles.pop_first();
        }
    }

    /// Notes that `node` did not run during `interval_s` of the history's time.
    pub fn add_outage(&mut self, node: NodeId, interval_s: &RangeInclusive<f64>) {
        self.cycles.values_mut().for_each(|binding| binding.add_outage(node, interval_s));
    }

    /// Adds an allocation of the binding `round` that `node` offers at `time_s`.
    pub fn add_binding_allocation(&mut self, node: NodeId, round: Round, time_s: f64, answer: StageAnswer) {
        let bindings = self.cycles.values_mut().filter(|binding| binding.round == round);
        bindings.for_each(|binding| binding.add_allocation(node, time_s, answer));
    }

    fn add_answer(&mut self, answer: &AnswerEvent) {
        let AnswerEvent { node, round, time_s, binding_cycle, .. } = *answer;
        // The device has restarted.
        if answer.reason == Some(Reason::CatchingUp) {
            self.add_outage(node, &(time_s..=time_s));
        }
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
            let summary = self.rounds.entry(round).or_insert_with(|| RoundSummary {
                time_s,
                is_binding: binding_cycle.is_some(),
                membership: Membership {
                    excluded: answer.excluded.to_vec(),
                    absent: answer.absent.to_vec(),
                    suspended: answer.suspended.to_vec(),
                },
                parameters: answer.parameters.clone(),
                balances: Vec::new(),
            });
            if let Some(elements) = answer.value.as_ref().filter(|_| reason.is_none()) {
                self.allotments.insert_answer(&mut summary.balances, node, answer.stage_index, elements);
            }
            summary.time_s = summary.time_s.min(time_s);
            if let Some(cycle) = binding_cycle {
                let create_round = || BindingRound::new(round, summary.clone(), self.devices.len());
                self.cycles.entry(cycle).or_insert_with(create_round).summary.time_s = summary.time_s;
            }
        }
        let Some(binding) = self.cycles.values_mut().rfind(|binding| binding.round <= round) else { return };
        let answers = self.devices[node.to_index()].observe_round(Some(round), time_s).answers;
        let mut reasons = answers.iter().filter_map(|answer| answer.reason);
        let has_ended = !reasons.clone().any(is_running);
        if let Some(allocation) = self.allocation_stage.map(|index| answers[index])
            && binding.round == round
            && (has_ended || allocation.reason.is_none())
        {
            binding.add_allocation(node, time_s, allocation);
        }
        // Once an extra round has replaced a binding round as the current one, the extra round's end counts.
        if has_ended {
            binding.add_end(
                node,
                time_s,
                reasons
                    .find(|reason| is_stage_failure(reason, self.has_row_ranges))
                    .filter(|_| binding.round == round),
            );
        }
    }

    /// Adds the device with the largest minimum to an infeasible `round`, since a history lacks the processor's message.
    fn explain_failure(&self, layout: &Layout, round: Round, failure: &mut Option<Failure>) -> Option<()> {
        let failure = failure.as_mut().filter(|failure| failure.reason == Reason::Infeasible)?;
        let field_index = layout.find_minimum_field()?;
        let get_minimum = |node: NodeId| {
            let input = self.devices[node.to_index()].observe_round(Some(round), f64::INFINITY).input?;
            Some((node, *input.values.get(field_index).filter(|_| input.is_counted)?))
        };
        let (node, minimum) = layout
            .mesh
            .get_nodes()
            .filter_map(get_minimum)
            .max_by(|left, right| left.1.total_cmp(&right.1))?;
        failure.detail =
            Some(format!("the largest minimum is {minimum}, at device {}", layout.format_names(&[node])));
        Some(())
    }

    fn get_history_time(&self, epoch_s: f64, observation: &Observation) -> f64 {
        if self.keeps_past { observation.time_s - epoch_s } else { f64::INFINITY }
    }

    /// Returns the result and the water of `cycle`, once its binding round is known at the time of `observation`.
    fn observe_cycle(
        &self,
        layout: &Layout,
        (epoch_s, observation): (f64, &Observation),
        cycle: u64,
    ) -> Option<(CycleResult, Option<Delivery>)> {
        let (time_s, index) = (
            self.get_history_time(epoch_s, observation),
            cycle.checked_sub(find_first_cycle(layout, epoch_s))?,
        );
        let mut rounds =
            self.cycles.range(index as usize..).filter(|(_, binding)| binding.summary.time_s <= time_s);
        let (_, binding) = rounds.next().filter(|(own_index, _)| **own_index as u64 == index)?;
        // A device that failed during the round is left out of a later one.
        let later_membership =
            rounds.next().map(|(_, next)| &next.summary.membership).or(observation.membership.as_ref());
        let faulty = observation.stopped.iter().chain(&observation.corrupt).copied();
        let window_end_s = (layout.mesh.get_policy().get_window_end(cycle).as_secs_f64() - epoch_s).max(0.0);
        let cycle_end_s = layout.mesh.get_policy().get_cycle_start(cycle + 1).as_secs_f64() - epoch_s;
        let (mut result, devices) = binding.observe_round(
            (time_s, window_end_s, cycle_end_s),
            faulty.chain(later_membership.into_iter().flat_map(Membership::list_nodes)),
        );
        if cycle == locate_cycle(layout, observation.time_s).0 {
            self.explain_failure(layout, binding.round, &mut result.failure);
        }
        let (time_s, quota) =
            (epoch_s + binding.summary.time_s, layout.find_quota(&binding.summary.parameters));
        Some((result, self.allocation_stage.map(|_| Delivery { cycle, time_s, quota, devices })))
    }

    /// Lists the cycles of `request` up to the time of `observation`, which [`Self::observe_mesh`] has filled.
    pub fn build_report(
        &self,
        layout: &Layout,
        (epoch_s, observation): (f64, &Observation),
        request: &ReportRequest,
    ) -> Result<Report, DashboardError> {
        let (first, (current, _)) =
            (find_first_cycle(layout, epoch_s), locate_cycle(layout, observation.time_s));
        let [start, end] =
            [request.interval_s.start, request.interval_s.end].map(|time_s| locate_cycle(layout, time_s).0);
        let cycles = start.max(first)..end.min(current) + 1;
        let mut report = Report::new(request, cycles.end.saturating_sub(cycles.start))?;
        let is_truncated = !self.keeps_past && self.cycles.len() as u64 >= HISTORY_CYCLE_COUNT;
        let first_kept =
            first + self.cycles.keys().next().filter(|_| is_truncated).map_or(0, |index| *index as u64);
        for cycle in cycles {
            let start_s = layout.mesh.get_policy().get_cycle_start(cycle).as_secs_f64();
            match self.observe_cycle(layout, (epoch_s, observation), cycle) {
                _ if !request.interval_s.contains(&start_s) => {}
                Some((result, delivery)) => {
                    report.add_cycle(layout, (cycle, cycle == current), &result, delivery.as_ref())
                }
                None if cycle == current => {}
                None => report.add_gap(
                    start_s,
                    1,
                    if cycle < first_kept { Outcome::Unknown } else { Outcome::NoRound },
                ),
            }
        }
        Ok(report)
    }

    /// Fills `observation` with the state at its time, in which the history's time 0 is `epoch_s`. Returns a device
    /// that waits for missing devices, if there is one.
    pub fn observe_mesh(
        &self,
        layout: &Layout,
        epoch_s: f64,
        observation: &mut Observation,
    ) -> Option<NodeId> {
        let time_s = self.get_history_time(epoch_s, observation);
        let latest = self.rounds.iter().rfind(|(_, summary)| summary.time_s <= time_s);
        let known_rounds = self.cycles.iter().rev().filter(|(_, binding)| binding.summary.time_s <= time_s);
        let (policy, first_cycle) = (layout.mesh.get_policy(), find_first_cycle(layout, epoch_s));
        // The rounds that confirm the boots precede the first readings.
        let is_warming_up = known_rounds.clone().next().is_none()
            && observation.time_s < (policy.get_window_end(first_cycle) + policy.deadline).as_secs_f64();
        let (round, shown) = (latest.map(|(round, _)| *round), latest.filter(|_| !is_warming_up));
        let shown_round = shown.map(|(round, _)| *round);
        observation.devices =
            self.devices.iter().map(|device| device.observe_round(shown_round, time_s)).collect();
        observation.membership = latest.map(|(_, summary)| summary.membership.clone());
        if let Some((round, summary)) = shown {
            let mut reasons = observation.devices.iter().filter_map(DeviceObservation::find_first_reason);
            observation.failure =
                reasons.find(|reason| is_stage_failure(reason, self.has_row_ranges)).map(Failure::new);
            self.explain_failure(layout, *round, &mut observation.failure);
            observation.round =
                Some(ShownRound { time_s: epoch_s + summary.time_s, is_binding: summary.is_binding });
            (observation.parameters, observation.balances) =
                (summary.parameters.clone(), summary.balances.clone());
        }
        let latest_cycle = first_cycle + known_rounds.clone().next().map_or(0, |(index, _)| *index as u64);
        if latest_cycle + 1 < locate_cycle(layout, observation.time_s).0 {
            observation.delay = Delay::Stalled;
        }
        for (index, _) in known_rounds.take(HISTORY_CYCLE_COUNT as usize) {
            let cycle = first_cycle.saturating_add(*index as u64);
            if let Some((result, delivery)) = self.observe_cycle(layout, (epoch_s, observation), cycle) {
                observation.cycles.insert(cycle, result);
                observation.delivery = observation.delivery.take().or(delivery);
            }
        }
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
