//! Measures the rejected way for deliveries to travel: each device's running total in its next signed record.
//!
//! The total is one more input field, so it takes the real path and encodings of the scheduled round. That is the least that
//! the design could cost: it has no claims, no outage water and no boots. See `journal/decisions/report-batches.md`.
//!
//! Usage: `cargo run --release -p nexmoor-ledger --example running_total SCENARIO none|metered|exact`

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::path::Path;

use nexmoor_core::crypto::Digest;
use nexmoor_core::manifest::InputField;
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

fn main() -> Result<(), Box<dyn Error>> {
    let [_, directory, mode] = &Vec::from_iter(std::env::args())[..] else {
        return Err("expected SCENARIO none|metered|exact".into());
    };
    let (mut scenario, mut totals) = (Scenario::read_directory(Path::new(directory), &[])?, BTreeMap::new());
    if mode != "none" {
        let field = InputField { name: "total_m3".into(), minimum: 0.0, maximum: 1e15, at_most_field: None };
        scenario.deployment.workflow.inputs.push(field);
        scenario.readings.sort_by_key(|reading| reading.cycle);
        for reading in &mut scenario.readings {
            // From 0 to 3 m³, which is the mean and the spread of the allocations in `valley`.
            let volume = Digest::compute("volume", &(reading.node, reading.cycle)).to_short() as f64
                / u64::MAX as f64
                * 3.0;
            let total: &mut f64 = totals.entry(reading.node).or_default();
            *total = if mode == "exact" { *total + volume } else { ((*total + volume) * 1e3).round() / 1e3 };
            reading.values.push(*total);
        }
    }
    let options =
        SimulationOptions { panics_on_violation: false, thread_count: 2, ..SimulationOptions::new(1) };
    let mut simulation = Simulation::with_options(&scenario, options)?;
    simulation.run_to_end();
    // The checker knows only the input fields of the irrigation workflow.
    let (mut settled, mut times_s) = (BTreeSet::new(), vec![0.0; scenario.cycle_count]);
    for event in simulation.get_history() {
        if let HistoryEvent::Answer(answer) = event
            && let Some(cycle) = answer.binding_cycle.filter(|_| answer.is_settled())
            && settled.insert((cycle, answer.node, answer.stage_index))
        {
            let window_end_s = cycle as f64 * scenario.get_cycle_duration_s() + scenario.get_input_window_s();
            times_s[cycle] = f64::max(times_s[cycle], answer.time_s - window_end_s);
        }
    }
    println!("{} answers; settled after {times_s:.1?} s", settled.len());
    Ok(())
}
