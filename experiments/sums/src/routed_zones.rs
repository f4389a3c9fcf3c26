//! The product, on a workflow of one mean. Unlike the models, its traffic covers the whole cycle, so it includes
//! the regions' tables, the parameters and the council's decisions.

use std::collections::BTreeSet;

use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::simulator::{CycleSummary, Simulation, SimulationOptions};

use crate::Measurement;
use crate::problem::{Problem, compute_error, compute_mean};

/// Measures the devices that settle. A weak device beside a corrupt one labels its answer partial by policy.
pub fn run_product(problem: &Problem) -> anyhow::Result<Measurement> {
    let mut simulation = Simulation::with_options(&problem.scenario, SimulationOptions::new(problem.seed))?;
    simulation.run_to_end();
    let events = simulation.take_history();
    let summary = CycleSummary::compute(&problem.scenario, problem.get_mesh(), problem.seed, 0, &events);
    let acknowledged = events.iter().filter_map(|event| match event {
        HistoryEvent::Input(input) => input.ack_s.map(|_| input.node),
        _ => None,
    });
    let acknowledged: BTreeSet<_> = acknowledged.collect();
    let errors = events.iter().filter_map(|event| match event {
        HistoryEvent::Answer(answer) if answer.is_settled() && problem.is_honest(answer.node) => {
            let mut inputs = problem.inputs.clone();
            // Only corrupt devices may be excluded.
            for node in answer.excluded.iter().filter(|node| !problem.is_honest(**node)) {
                inputs[node.to_index()] = None;
            }
            // An input that was never acknowledged need not have reached a round.
            if inputs.iter().flatten().count() != answer.contributor_count as usize {
                let unacknowledged = answer.absent.iter().filter(|node| !acknowledged.contains(node));
                unacknowledged.for_each(|node| inputs[node.to_index()] = None);
            }
            Some(compute_error(answer.value.as_ref().map(|value| value[0]), compute_mean(&inputs)))
        }
        _ => None,
    });
    let error = errors.reduce(f64::max).unwrap_or(1.0);
    let time_s = summary.stages[0].settle_s.map(|time_s| time_s.max);
    let list_errors = |time_s| vec![[crate::SAMPLE_INTERVAL_S, 1.0], [time_s, error]];
    let errors_by_time = time_s.map(list_errors).unwrap_or_default();
    Ok(Measurement {
        time_s,
        flood_s: summary.flood_s,
        sent_bytes: summary.sent_bytes,
        error,
        errors_by_time,
    })
}
