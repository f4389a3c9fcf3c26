//! Records simulated meshes, and compares the ledger with what their devices reported.

mod reading;
mod recording;
mod simulated_agent;

use std::path::PathBuf;

use nexmoor_ledger::{Ledger, Recorder, Verification, verify_ledger};
use nexmoor_processors::build_registry;
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

fn build_scenario(node_count: usize, cycle_count: usize, overrides: &[(&str, &str)]) -> Scenario {
    let overrides = overrides.iter().map(|(key, value)| (key.to_string(), value.to_string())).collect();
    let options = GenerateOptions::new(Kind::Ideal, node_count, 1);
    let options = GenerateOptions {
        topology: Some(Topology::Grid),
        cycle_count,
        overrides,
        delay_ms: Some(10.0),
        ..options
    };
    generate_scenario(&options).unwrap()
}

struct TemporaryLedger {
    path: PathBuf,
    _directory: tempfile::TempDir,
}

impl TemporaryLedger {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self { path: directory.path().join("ledger.sqlite"), _directory: directory }
    }

    fn create_recorder(&self) -> Recorder {
        Recorder::new(Ledger::open_for_writing(&self.path).unwrap())
    }

    fn open_ledger(&self) -> Ledger {
        Ledger::open_for_reading(&self.path).unwrap()
    }

    fn verify_against(&self, simulation: &Simulation) -> Result<Verification, String> {
        let manifest = simulation.get_plan().signed_manifest.get_bytes().to_vec();
        verify_ledger(&mut self.open_ledger(), manifest, &build_registry()).map_err(|error| error.to_string())
    }
}
