//! Checks promise 4: once the mesh is quiet, every connected honest device settles in time, on a round that
//! counts all of them with their stored inputs. The last cycle must count all inputs, and have a binding round.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use nexmoor_core::manifest::WeakNodePolicy;
use nexmoor_core::robustness::find_robust_nodes;
use nexmoor_core::{Mesh, NodeId, Reason, Round};

use super::Case;
use super::assumptions::{collect_nodes, has_council_quorum, has_signers, may_lose_table};
use crate::check::STAGE_NAMES;
use crate::fault::FaultKind;
use crate::history::{AnswerEvent, HistoryEvent, InputEvent};
use crate::simulator::Simulation;
use crate::workload::find_main_mesh;

/// One requirement that the mesh settles, from `start_s` on.
pub(super) struct Recovery<'a> {
    case: &'a Case,
    mesh: &'a Mesh,
    simulation: &'a Simulation,
    start_s: f64,
    /// The devices that must count, ascending.
    members: Vec<NodeId>,
    /// Firmware that was corrupt after this time may still be held against its device.
    evidence_start_s: f64,
}

/// Returns whether an outcome has confirmed a boot of `node` after `time_s`.
fn is_confirmed_after(simulation: &Simulation, node: NodeId, time_s: f64) -> bool {
    is_confirmed_within(simulation, node, time_s.next_up()..f64::INFINITY)
}

fn is_confirmed_within(simulation: &Simulation, node: NodeId, times_s: Range<f64>) -> bool {
    simulation.get_history().iter().any(|event| {
        matches!(event, HistoryEvent::Answer(answer)
       if answer.node == node && times_s.contains(&answer.time_s) && answer.reason != Some(Reason::CatchingUp))
    })
}

/// Returns whether the disk of `node` holds all of its votes.
fn has_votes(case: &Case, simulation: &Simulation, node: NodeId) -> bool {
    let losses =
        case.scenario.faults.iter().filter(|fault| fault.kind.is_disk_loss() && fault.nodes.contains(&node));
    // An old copy of a disk is complete, unless it may be from after another loss.
    losses.clone().all(|fault| matches!(fault.kind, FaultKind::StaleDisk { .. }))
        || losses.clone().all(|fault| is_confirmed_after(simulation, node, fault.until_s))
}

impl<'a> Recovery<'a> {
    /// Returns `None` if the contract promises no recovery: the connected honest devices lack a quorum, or every holder
    /// of a table may be lost. A council member with a lost disk counts again once a decision has confirmed its boot.
    pub fn new(case: &'a Case, simulation: &'a Simulation, start_s: f64) -> Option<Self> {
        let (mesh, faults) = (simulation.get_mesh(), &case.scenario.faults);
        let evidence_start_s = if start_s > case.quiet_s { start_s } else { 0.0 };
        let (members, policy) = (find_main_mesh(&case.scenario, start_s, start_s), mesh.get_policy());
        let quorum =
            if policy.input_replicas > 0 || policy.absence_timeout.is_some() { policy.quorum } else { 1.0 };
        let statuses = members.iter().filter_map(|node| simulation.get_status(*node));
        let configuration = statuses.max_by_key(|status| status.round)?.configuration;
        let mut lost_nodes = collect_nodes(faults, FaultKind::is_disk_loss);
        lost_nodes.extend(mesh.get_nodes().filter(|node| !members.contains(node)));
        let voters: Vec<_> =
            members.iter().copied().filter(|node| has_votes(case, simulation, *node)).collect();
        (members.len() as f64 >= quorum * mesh.get_node_count() as f64 - 1e-9
            && has_council_quorum(&configuration, &voters)
            && has_signers(mesh, &configuration, &members)
            && !may_lose_table(mesh, &configuration, &lost_nodes))
        .then_some(Self { case, mesh, simulation, start_s, members, evidence_start_s })
    }

    /// Returns the input that `node` has stored and must still hold. It may be lost with its disk, or if a replaced
    /// disk restarts again before an outcome has confirmed its boot.
    fn find_stored_input(&self, node: NodeId) -> Option<&'a InputEvent> {
        let input = self.simulation.get_stored_input(node)?;
        let faults = self.case.scenario.faults.iter().filter(|fault| fault.nodes.contains(&node));
        let mut kills = faults.clone().filter(|fault| fault.kind.is_kill() && fault.until_s > input.submit_s);
        let may_lose_input = kills.any(|kill| {
            let mut losses = faults.clone().filter(|loss| loss.kind.is_disk_loss() && loss.at_s <= kill.at_s);
            losses.any(|loss| !is_confirmed_within(self.simulation, node, loss.until_s..kill.at_s))
        });
        (!may_lose_input).then_some(input)
    }

    fn is_last_cycle(&self) -> bool {
        self.start_s > self.case.quiet_s
    }

    /// Returns whether evidence against `node` may still count. A device that has been down since before the end of its
    /// corruption has never run the repaired firmware.
    fn is_suspect(&self, node: NodeId) -> bool {
        let faults = self.case.scenario.faults.iter().filter(|fault| fault.nodes.contains(&node));
        let is_down_from = |time_s: f64| {
            faults
                .clone()
                .any(|fault| fault.kind.is_kill() && fault.is_active(time_s) && fault.is_active(self.start_s))
        };
        faults.clone().any(|fault| {
            fault.kind.is_corrupt_firmware()
                && (fault.until_s > self.evidence_start_s || is_down_from(fault.until_s))
        })
    }

    /// Returns, for each round, the members whose record holds their last acknowledged or stored input, or a later one.
    fn find_current_records(&self) -> HashMap<Round, HashSet<NodeId>> {
        let mut inputs =
            Vec::from_iter(self.mesh.get_nodes().map(|node| Vec::from_iter(self.find_stored_input(node))));
        for event in self.simulation.get_history() {
            if let HistoryEvent::Input(input) = event
                && input.submit_s <= self.start_s
            {
                inputs[input.node.to_index()].push(input);
            }
        }
        // Without replicas, an acknowledged input is only as durable as its disk.
        let is_lossy = |kind: &FaultKind| kind.is_disk_loss() && self.mesh.get_policy().input_replicas == 0;
        let lossy_nodes = collect_nodes(&self.case.scenario.faults, is_lossy);
        let get_admissible = |mut inputs: Vec<&'a InputEvent>| {
            inputs.sort_by(|first, second| first.submit_s.total_cmp(&second.submit_s));
            inputs
                .iter()
                .rposition(|input| {
                    (input.ack_s.is_some() && !lossy_nodes.contains(&input.node))
                        || self.find_stored_input(input.node) == Some(*input)
                })
                .map(|index| inputs.split_off(index))
        };
        let admissible: Vec<_> = inputs.into_iter().map(get_admissible).collect();
        let mut records = HashMap::<_, HashSet<_>>::new();
        for event in self.simulation.get_history() {
            if let HistoryEvent::Seal(seal) | HistoryEvent::ReplicaRead(seal) = event
                && (!self.is_last_cycle()
                    || self
                        .case
                        .last_inputs
                        .get(&seal.node)
                        .is_none_or(|input| Some(input) == seal.input.as_ref()))
                && admissible[seal.node.to_index()]
                    .as_ref()
                    .is_none_or(|inputs| inputs.iter().any(|input| Some(&input.input) == seal.input.as_ref()))
            {
                records.entry(seal.round).or_default().insert(seal.node);
            }
        }
        records
    }

    /// Returns whether the `weak_nodes` policy may keep `node` partial.
    fn may_be_weak(&self, node: NodeId, robust_flags: &[bool]) -> bool {
        let neighbors = self.mesh.get_neighbors(node);
        match self.mesh.get_policy().weak_nodes {
            WeakNodePolicy::SettleIfVerified => false,
            WeakNodePolicy::AlwaysPartial => {
                !robust_flags[node.to_index()] || self.mesh.get_nodes().any(|node| self.is_suspect(node))
            }
            WeakNodePolicy::PartialIfExposed => {
                neighbors.iter().any(|neighbor| self.is_suspect(neighbor.node))
            }
        }
    }

    /// Checks that each of `members` holds every stage of the binding round, if one of them holds any and the cycle of
    /// `start_s` has not ended. A later round may have settled all the same.
    fn check_binding_answers(&self, members: &[NodeId]) -> Result<(), String> {
        let find_cycle = |time_s: f64| (time_s / self.case.scenario.get_cycle_duration_s()) as usize;
        let list_reasons = |node: &NodeId| {
            let answers =
                self.simulation.get_agent(*node).map_or(&[][..], |agent| agent.get_binding_answers());
            Vec::from_iter(answers.iter().map(|answer| answer.reason))
        };
        let is_bound = find_cycle(self.simulation.get_time_s()) == find_cycle(self.start_s)
            && members.iter().any(|node| !list_reasons(node).is_empty());
        for node in members.iter().filter(|_| is_bound) {
            let reasons = list_reasons(node);
            if reasons.is_empty() || reasons.contains(&Some(Reason::InProgress)) {
                return Err(format!(
                    "device {} lacks binding answers at {:.2} s: reasons {reasons:?}",
                    node.0,
                    self.simulation.get_time_s()
                ));
            }
        }
        Ok(())
    }

    /// Returns the time that the slowest member took, or a description of one that did not settle.
    pub fn measure_time(&self) -> Result<f64, String> {
        let mut members = self.members.clone();
        members.retain(|node| !self.is_suspect(*node));
        let removed: Vec<_> = self.mesh.get_nodes().filter(|node| !members.contains(node)).collect();
        // The proof of robustness is a heuristic, and an agent does not remove a device that is only dead.
        let [without_removed, with_all] =
            [&removed[..], &[]].map(|removed| find_robust_nodes(self.mesh, removed));
        let robust_flags =
            Vec::from_iter(without_removed.iter().zip(with_all).map(|(first, second)| *first && second));
        let records = self.find_current_records();
        let find_uncounted = |answer: &AnswerEvent| {
            members
                .iter()
                .find(|node| records.get(&answer.round).is_none_or(|current| !current.contains(node)))
        };
        let mut answers = vec![Vec::<&AnswerEvent>::new(); self.mesh.get_node_count()];
        for event in self.simulation.get_history() {
            if let HistoryEvent::Answer(answer) = event {
                answers[answer.node.to_index()].push(answer);
            }
        }
        let end_s = self.start_s + self.case.get_settle_limit_s();
        let longest_s = members.iter().try_fold(0.0, |longest_s: f64, node| {
            let may_be_weak = self.may_be_weak(*node, &robust_flags);
            let is_ended = |answer: &AnswerEvent| match answer.reason {
                None => answer.stage_index + 1 == STAGE_NAMES.len(),
                // The records are checked below, so no device has an input that had to survive.
                Some(Reason::NoContributors) => true,
                Some(reason) => {
                    may_be_weak && matches!(reason, Reason::WeakTopology | Reason::CorruptNeighbor)
                }
            };
            let is_final = |answer: &&&AnswerEvent| is_ended(answer) && find_uncounted(answer).is_none();
            let (late_bindings, answers): (Vec<&AnswerEvent>, Vec<_>) =
                answers[node.to_index()].iter().copied().partition(|answer| answer.is_late);
            let cycle = (self.start_s / self.case.scenario.get_cycle_duration_s()) as usize;
            let mut bindings = answers.iter().chain(&late_bindings);
            if self.is_last_cycle()
                && bindings.all(|answer| answer.binding_cycle != Some(cycle) || !is_ended(answer))
            {
                let last = answers.last().map(|answer| (answer.round.0, answer.reason));
                return Err(format!(
                    "device {} has no binding answer in cycle {cycle}: last answer {last:?}",
                    node.0
                ));
            }
            let (earlier, later) =
                answers.split_at(answers.partition_point(|answer| answer.time_s <= self.start_s));
            let standing = (0..STAGE_NAMES.len())
                .filter_map(|index| earlier.iter().rfind(|answer| answer.stage_index == index));
            let delay_s =
                standing.chain(later).find(is_final).map(|answer| (answer.time_s - self.start_s).max(0.0));
            delay_s
                .filter(|delay_s| self.start_s + delay_s <= end_s)
                .map(|delay_s| delay_s.max(longest_s))
                .ok_or_else(|| {
                    let get_last = |index| {
                        answers.iter().rfind(|answer| answer.time_s <= end_s && answer.stage_index == index)
                    };
                    let last: Vec<_> = (0..STAGE_NAMES.len()).filter_map(get_last).collect();
                    format!(
                        "device {} did not settle from {:.2} s to {end_s:.2} s (it took {delay_s:.1?} s): \
                         round {:?}, reasons {:?}, uncounted or outdated device {:?}",
                        node.0,
                        self.start_s,
                        last.first().map(|answer| answer.round.0),
                        last.iter().map(|answer| answer.reason).collect::<Vec<_>>(),
                        last.first().and_then(|answer| find_uncounted(answer)).map(|node| node.0),
                    )
                })
        })?;
        self.check_binding_answers(&members)?;
        Ok(longest_s)
    }
}
