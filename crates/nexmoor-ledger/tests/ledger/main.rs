//! Records simulated meshes, and compares the ledger with what their devices reported.

mod billing;
mod clocks;
mod delays;
mod files;
mod fleet;
mod forgeries;
mod format1;
mod gaps;
mod health;
mod holders;
mod late_reports;
mod offers;
mod reading;
mod receipts;
mod recording;
mod reports;
mod restarts;
mod sharing;
mod simulated_agent;
mod speculation;
mod switches;

use std::path::PathBuf;

use nexmoor_ledger::{ExportOptions, Ledger, Recorder, Verification, export_csv, verify_ledger};
use nexmoor_processors::build_registry;
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

fn build_options(node_count: usize, cycle_count: usize) -> GenerateOptions {
    let options = GenerateOptions::new(Kind::Ideal, node_count, 1);
    GenerateOptions { topology: Some(Topology::Grid), cycle_count, delay_ms: Some(10.0), ..options }
}

fn build_scenario(node_count: usize, cycle_count: usize, overrides: &[(&str, &str)]) -> Scenario {
    let overrides = overrides.iter().map(|(key, value)| (key.to_string(), value.to_string())).collect();
    generate_scenario(&GenerateOptions { overrides, ..build_options(node_count, cycle_count) }).unwrap()
}

fn build_short_scenario(node_count: usize, cycle_count: usize, cycle_duration_s: f64) -> Scenario {
    let options = build_options(node_count, cycle_count);
    generate_scenario(&GenerateOptions { cycle_duration_s, input_window_s: 2.0, ..options }).unwrap()
}

struct TemporaryLedger {
    path: PathBuf,
    _directory: tempfile::TempDir,
}

impl TemporaryLedger {
    /// Converts the file as a recorder does. It then removes the log id of earlier releases, which no simulation has.
    fn upgrade_format(&self) {
        drop(Ledger::open_for_writing(&self.path).unwrap());
        let connection = rusqlite::Connection::open(&self.path).unwrap();
        assert_eq!(connection.execute("DELETE FROM log_identity", []), Ok(1));
    }

    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self { path: directory.path().join("ledger.sqlite"), _directory: directory }
    }

    fn create_recorder(&self) -> Recorder {
        Recorder::open(&self.path).unwrap()
    }

    fn open_ledger(&self) -> Ledger {
        Ledger::open_for_reading(&self.path).unwrap()
    }

    fn copy_and_alter(&self, statements: &str) -> Self {
        let copy = Self::new();
        std::fs::copy(&self.path, &copy.path).unwrap();
        rusqlite::Connection::open(&copy.path).unwrap().execute_batch(statements).unwrap();
        copy
    }

    fn copy_without_cycles(&self, condition: &str) -> Self {
        let tables = ["cycles", "devices", "regions", "certificates"];
        self.copy_and_alter(&tables.map(|table| format!("DELETE FROM {table} WHERE {condition};")).concat())
    }

    fn export_column(&self, options: &ExportOptions, name: &str) -> Vec<String> {
        let mut bytes = Vec::new();
        export_csv(&mut self.open_ledger(), &build_registry(), options, &mut bytes).unwrap();
        let mut reader = csv::Reader::from_reader(&bytes[..]);
        let index = reader.headers().unwrap().iter().position(|header| header == name).unwrap();
        Vec::from_iter(reader.records().map(|record| record.unwrap()[index].to_owned()))
    }

    fn verify_against(&self, simulation: &Simulation) -> Result<Verification, String> {
        let manifest = simulation.get_plan().signed_manifest.get_bytes().to_vec();
        verify_ledger(&mut self.open_ledger(), manifest, &build_registry(), &(0.0..f64::MAX))
            .map_err(|error| error.to_string())
    }
}
