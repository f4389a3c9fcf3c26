//! Runs the history checker on a case, with the only allowances that the promises make for lost disks and
//! corrupt firmware.

use std::collections::{BTreeMap, BTreeSet};

use nexmoor_core::NodeId;

use super::{Case, Failure, FailureKind, Request};
use crate::check::{CheckOptions, Violation, check_history};
use crate::fault::{Fault, FaultKind};
use crate::history::HistoryEvent;
use crate::workload::Workload;

/// The time without a fault on either device in which a neighbor must have stored the backup of a submission.
const BACKUP_S: f64 = 10.0;
/// The most devices whose two records are tried in every combination.
const MAX_CHOICE_COUNT: usize = 8;

impl Case {
    pub(super) fn has_fault(&self, node: NodeId, is_matching: impl Fn(&Fault) -> bool) -> bool {
        let mut faults = self.scenario.faults.iter();
        faults.any(|fault| is_matching(fault) && fault.get_affected_nodes().any(|other| other == node))
    }

    /// Returns whether a submission that `node` acknowledged at `ack_s` must outlast the faults: its disk
    /// survives, or that of a neighbor which had the time to store the backup.
    pub(super) fn is_durable(&self, node: NodeId, ack_s: f64) -> bool {
        let loses_state = |node| {
            self.has_fault(node, |Fault { kind, until_s, .. }| {
                let is_dead = kind.is_kill() && *until_s > self.quiet_s;
                (kind.is_disk_loss() || kind.is_corrupt_firmware() || is_dead) && *until_s >= ack_s
            })
        };
        let is_disturbed = |node| {
            self.has_fault(node, |fault| {
                !matches!(fault.kind, FaultKind::Stall { .. })
                    && fault.overlaps_interval(ack_s - BACKUP_S, ack_s + BACKUP_S)
            })
        };
        let links = self.scenario.deployment.links.iter().filter(|link| link.nodes.contains(&node));
        let mut neighbors = links.flat_map(|link| link.nodes).filter(|other| *other != node);
        !loses_state(node)
            || (!is_disturbed(node) && neighbors.any(|other| !loses_state(other) && !is_disturbed(other)))
    }

    /// Returns `history` without the acknowledgments of quotas that are not durable, and with the true input in
    /// place of the false twin that corrupt firmware signed and its device later recovered.
    fn discount_history(&self, history: &[HistoryEvent]) -> Vec<HistoryEvent> {
        let scheduled = Workload::new(&self.scenario, self.seed).parameters.into_iter();
        let called = self.calls.iter().filter(|call| matches!(call.request, Request::Quota(_)));
        let entries: Vec<_> = scheduled
            .map(|entry| (entry.at_s, entry.node))
            .chain(called.map(|call| (call.at_s, call.node)))
            .collect();
        let find_twin = |node: NodeId, value: f64| {
            history.iter().find_map(|event| match event {
                HistoryEvent::Input(input) if input.node == node => {
                    Some(input.input[0]).filter(|other| (other - value).abs() < 1e-14)
                }
                _ => None,
            })
        };
        let mut history = history.to_vec();
        for event in &mut history {
            match event {
                HistoryEvent::Parameter(parameter) => {
                    let mut nodes =
                        entries.iter().filter(|(at_s, _)| (at_s - parameter.submit_s).abs() < 1e-5);
                    parameter.ack_s.take_if(|ack_s| nodes.any(|(_, node)| !self.is_durable(*node, *ack_s)));
                }
                HistoryEvent::Seal(seal)
                    if self.has_fault(seal.node, |fault| fault.kind.is_corrupt_firmware()) =>
                {
                    seal.input
                        .iter_mut()
                        .for_each(|input| input[0] = find_twin(seal.node, input[0]).unwrap_or(input[0]));
                }
                _ => {}
            }
        }
        history
    }

    fn find_violations(&self, history: &[HistoryEvent]) -> Result<Vec<Violation>, Failure> {
        let options = CheckOptions {
            is_safety_only: true,
            requires_inputs: false,
            requires_traffic: false,
            has_local_acknowledgments: true,
            ..CheckOptions::default()
        };
        let report = check_history(&self.scenario, history, &options);
        let mut violations = report.map_err(|error| Failure::new(FailureKind::Error, error))?.violations;
        // This protocol settles a round again when an absent device returns.
        violations.retain(|violation| violation.rule != crate::check::Rule::Finality);
        Ok(violations)
    }

    /// A device that loses its disk may sign a second record for a round, and the census may count either. The
    /// checker assumes the first, so an answer is wrong only if it is wrong under every choice.
    pub(super) fn check_safety(&self, history: &[HistoryEvent]) -> Result<(), Failure> {
        let history = self.discount_history(history);
        let mut violations = self.find_violations(&history)?;
        let (mut first_inputs, mut resealing_nodes, mut last_inputs) =
            (BTreeMap::new(), BTreeSet::new(), BTreeMap::new());
        for event in &history {
            if let HistoryEvent::Seal(seal) = event
                && *first_inputs.entry((seal.node, seal.round)).or_insert(&seal.input) != &seal.input
                && self.has_fault(seal.node, |fault| {
                    (fault.kind.is_disk_loss() || fault.kind == FaultKind::FailingWrites)
                        && fault.at_s <= seal.time_s
                })
            {
                resealing_nodes.insert(seal.node);
                last_inputs.insert((seal.node, seal.round), seal);
            }
        }
        // A message begins with the device, the round, the stage and the time of its answer.
        let get_answer_key = |violation: &Violation| violation.message.split(": ").next().map(String::from);
        for choice in 1..1usize << resealing_nodes.len().min(MAX_CHOICE_COUNT) {
            if violations.is_empty() {
                break;
            }
            let is_chosen = |node| {
                let index = resealing_nodes.iter().position(|other| *other == node);
                index.is_some_and(|index| choice >> (index % MAX_CHOICE_COUNT) & 1 == 1)
            };
            let mut variant = history.clone();
            for event in &mut variant {
                if let HistoryEvent::Seal(seal) = event
                    && let Some(last) =
                        last_inputs.get(&(seal.node, seal.round)).filter(|_| is_chosen(seal.node))
                {
                    *seal = (*last).clone();
                }
            }
            let keys: BTreeSet<_> = self.find_violations(&variant)?.iter().map(get_answer_key).collect();
            violations.retain(|violation| keys.contains(&get_answer_key(violation)));
        }
        let first = violations.first();
        first.map_or(Ok(()), |violation| {
            Err(Failure::new(FailureKind::History(violation.rule), &violation.message))
        })
    }
}
