//! Measures, in the simulator, when each cycle settles and when it is recorded through the most remote honest device.
//!
//! Usage: `measure_recording SCENARIO [RECORDER_START_S]`. A start after the scenario's end gives the baseline.

#[path = "../tests/ledger/simulated_agent.rs"]
mod simulated_agent;

use std::collections::BTreeMap;
use std::path::Path;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::PathSearch;
use nexmoor_ledger::{Ledger, Recorder, RecorderEvent, verify_ledger};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};
use simulated_agent::SimulatedAgent;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let scenario = Scenario::read_directory(Path::new(&arguments.next().ok_or("expected a scenario")?), &[])?;
    let start_s: f64 = arguments.next().map_or(Ok(0.0), |text| text.parse())?;
    let mut simulation = Simulation::with_options(
        &scenario,
        SimulationOptions { panics_on_violation: false, ..SimulationOptions::new(1) },
    )?;
    let (mesh, directory) = (simulation.get_mesh().clone(), tempfile::tempdir()?);
    let center = mesh.get_first_configuration().roots[0].members[0];
    let is_honest = |(node, _): &(NodeId, u64)| {
        !scenario
            .faults
            .iter()
            .any(|fault| matches!(fault.kind, FaultKind::CorruptFirmware(_)) && fault.nodes.contains(node))
    };
    let (node, _) =
        PathSearch::from_source(&mesh, center).filter(is_honest).last().ok_or("the mesh is empty")?;
    let path = directory.path().join("ledger.sqlite");
    simulation.run_until(start_s.min(scenario.get_end_s()));
    let events = SimulatedAgent::new(&mut simulation, node)
        .record_until(&mut Recorder::open(&path)?, scenario.get_end_s());
    for cycle in 0..scenario.cycle_count {
        let (mut first_times_s, mut round) = (BTreeMap::new(), 0);
        for event in simulation.get_history() {
            if let HistoryEvent::Answer(answer) = event
                && answer.binding_cycle == Some(cycle)
                && answer.is_settled()
            {
                first_times_s.entry((answer.node, answer.stage_index)).or_insert(answer.time_s);
                round = answer.round.0;
            }
        }
        let window_end_s = cycle as f64 * scenario.get_cycle_duration_s() + scenario.get_input_window_s();
        let settled_s = first_times_s.into_values().fold(f64::NAN, f64::max);
        let recording = events
            .iter()
            .find(|(_, event)| matches!(event, RecorderEvent::Recorded(row) if row.round == round));
        let mut sent_bytes =
            Vec::from_iter(mesh.get_nodes().map(|node| simulation.get_sent_bytes(node, cycle)));
        sent_bytes.sort_unstable();
        println!(
            "cycle {cycle}: settled after {:.1} s, recorded {:.1} s later; bytes sent: median {}, mean {}, maximum {}",
            settled_s - window_end_s,
            recording.map_or(f64::NAN, |(time_s, _)| time_s - settled_s),
            sent_bytes[sent_bytes.len() / 2],
            sent_bytes.iter().sum::<u64>() / sent_bytes.len() as u64,
            sent_bytes[sent_bytes.len() - 1],
        );
    }
    if !events.is_empty() {
        let (start, manifest) =
            (std::time::Instant::now(), simulation.get_plan().signed_manifest.get_bytes());
        let verification = verify_ledger(
            &mut Ledger::open_for_reading(&path)?,
            manifest.to_vec(),
            &nexmoor_processors::build_registry(),
            &(0.0..f64::MAX),
        )?;
        let query = "SELECT sum(length(content)) FROM (SELECT content FROM regions UNION ALL SELECT content FROM certificates)";
        let fetched_bytes: u64 = rusqlite::Connection::open(&path)?.query_row(query, [], |row| row.get(0))?;
        println!("{verification:?} in {:.2?}", start.elapsed());
        println!(
            "{fetched_bytes} bytes fetched, {} stored besides the manifest",
            path.metadata()?.len() - manifest.len() as u64
        );
    }
    Ok(())
}
