//! Checks the safety rules on the history, one cycle at a time.
//!
//! A device's inputs only grow. So a round counts every acknowledged input, and no invented one, only if its total lies
//! between the sum of the acknowledged inputs and that of the submitted ones.

use std::collections::BTreeMap;

use nexmoor_core::{NodeId, Round};
use nexmoor_testbed::history::{AnswerEvent, HistoryEvent};
use nexmoor_testbed::simulator::Simulation;

use crate::events::Fleet;

#[derive(Clone, Copy)]
struct Bounds {
    acknowledged: f64,
    submitted: f64,
}

pub struct Oracle {
    inputs: Vec<Bounds>,
    results: BTreeMap<Round, f64>,
    binding_rounds: BTreeMap<usize, Round>,
    /// By the simulated device.
    latest_rounds: BTreeMap<NodeId, Round>,
}

impl Oracle {
    pub fn new(simulation: &Simulation) -> Self {
        let inputs =
            vec![Bounds { acknowledged: 0.0, submitted: 1.0 }; simulation.get_mesh().get_node_count()];
        Self {
            inputs,
            results: BTreeMap::new(),
            binding_rounds: BTreeMap::new(),
            latest_rounds: BTreeMap::new(),
        }
    }

    pub fn submit_input(&mut self, simulation: &mut Simulation, node: NodeId, device: NodeId, cycle: usize) {
        let value = 1.0 + cycle as f64 / 32.0;
        simulation.submit_input(device, &[value]).unwrap();
        self.inputs[node.to_index()].submitted = value;
    }

    /// Records that `node` is a new device without an input. Its predecessor's counts until the manifest is in force.
    pub fn replace_node(&mut self, node: NodeId) {
        self.inputs[node.to_index()].acknowledged = 0.0;
    }

    fn check_answer(&mut self, answer: &AnswerEvent, [least, most]: [f64; 2]) -> Result<(), String> {
        let total = answer.value.as_ref().unwrap()[0] * f64::from(answer.contributor_count);
        let is_new = !self.results.contains_key(&answer.round);
        if is_new && !(least * (1.0 - 1e-9)..=most * (1.0 + 1e-9)).contains(&total) {
            return Err(format!("the total {total} is outside {least}..={most}: {answer:?}"));
        }
        if *self.results.entry(answer.round).or_insert(total) != total {
            return Err(format!("a round has two results: {answer:?}"));
        }
        if let Some(cycle) = answer.binding_cycle {
            let round = *self.binding_rounds.entry(cycle).or_insert(answer.round);
            if round != answer.round {
                return Err(format!("{round:?} binds the same cycle: {answer:?}"));
            }
        }
        // A binding answer may arrive after a later round's.
        let latest = self.latest_rounds.entry(answer.node).or_insert(answer.round);
        if answer.round < *latest && answer.binding_cycle.is_none() {
            return Err(format!("a device goes back from {latest:?}: {answer:?}"));
        }
        *latest = answer.round.max(*latest);
        Ok(())
    }

    /// Checks the events since the previous call.
    pub fn check_history(&mut self, simulation: &mut Simulation, fleet: &Fleet) -> Result<(), String> {
        let mut totals = [0.0; 2];
        for (bounds, node) in self.inputs.iter().zip(simulation.get_mesh().get_nodes()) {
            let [may_be_suspended, may_count] = fleet.get_participation(node);
            totals[0] += if may_be_suspended { 0.0 } else { bounds.acknowledged };
            totals[1] += if may_count { bounds.submitted } else { 0.0 };
        }
        for event in simulation.take_history() {
            match event {
                HistoryEvent::Answer(answer) if answer.is_settled() => self.check_answer(&answer, totals)?,
                HistoryEvent::Input(input) if input.ack_s.is_some() => {
                    if let Some(node) = fleet.find_node(input.node) {
                        let bounds = &mut self.inputs[node.to_index()];
                        bounds.acknowledged = bounds.acknowledged.max(input.input[0]);
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }
}
