//! The full command: the subcommands of a workstation, and those of a device.

mod accepted_losses;
mod activate_release;
mod check;
mod cluster;
mod completions;
mod dashboard;
mod demo;
mod explain;
mod generate;
mod ignore_input;
mod input_files;
mod interruption;
mod ledger;
mod mqtt;
mod offline_signing;
mod plan;
mod plan_directory;
mod rotate_key;
mod search;
mod set_parameter;
mod sign_release;
mod simulate;
mod solve;
mod spinner;
mod start;
mod suspend;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use nexmoor_core::stage::Registry;

use super::{Cli, Context, Outcome, connection, device, report_outcome};

#[derive(Subcommand)]
enum Command {
    /// Build keys, a signed manifest and one directory per device from nodes.csv and links.csv
    Plan(plan::Arguments),
    /// Start a new mesh once its agents run, or admit the empty disks of an epoch. Never script it with a reinstallation
    Start(start::Arguments),
    #[command(flatten)]
    Device(device::DeviceCommand),
    /// Sign a parameter, such as the quota, and submit it at any agent
    SetParameter(set_parameter::Arguments),
    /// Drop the inputs of devices or farms from the next round on, so that no round waits for them
    Suspend(suspend::Arguments),
    /// Count the inputs of suspended devices or farms again
    Resume(suspend::Arguments),
    /// Make a device submit the mean in place of the readings of a stuck sensor
    IgnoreInput(ignore_input::Arguments),
    /// Replace the daily key or the operator key of a plan, for `update-manifest` to spread
    RotateKey(rotate_key::Arguments),
    /// Pack new executables into a release, and sign it with the recovery key
    SignRelease(sign_release::Arguments),
    /// Make all devices switch to the staged release between two rounds
    ActivateRelease(activate_release::Arguments),
    /// Store every binding round in a SQLite ledger, through any agent
    Record(ledger::RecordArguments),
    /// Write a ledger as CSV, by device, farm, cycle or link
    Export(ledger::ExportArguments),
    /// Show where a recorded cycle has spent its time, and which link has probably delayed it
    Explain(explain::Arguments),
    /// Check a ledger against the manifest, and recompute it
    Verify(ledger::VerifyArguments),
    /// Publish the results, deliveries and problems of a ledger to an MQTT broker, as they are recorded
    Mqtt(mqtt::Arguments),
    /// Run a scenario in virtual time, with the real agents and a modelled radio
    Simulate(simulate::Arguments),
    /// Solve a sparse system from Matrix Market files on a local mesh
    Solve(solve::Arguments),
    /// Write a realistic scenario of any size
    Generate(generate::Arguments),
    /// Judge a history against the promises and a central solver
    Check(check::Arguments),
    /// Test the promises on random small meshes under random faults
    Search(search::Arguments),
    /// Run a mesh as one real process per device
    Cluster(cluster::Arguments),
    /// Run one irrigation cycle on a few dozen processes, and check the answers
    Demo(demo::Arguments),
    /// Show a map of the mesh in a browser, live from an agent or replayed from a history
    Dashboard(dashboard::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    fn run_command(self, context: &Context) -> anyhow::Result<Outcome> {
        match self {
            Self::Plan(arguments) => plan::run_command(arguments, context),
            Self::Start(arguments) => start::run_command(arguments, context),
            Self::Device(command) => command.run_command(context),
            Self::SetParameter(arguments) => set_parameter::run_command(arguments, context),
            Self::Suspend(arguments) => suspend::run_command(suspend::Change::Suspend, arguments, context),
            Self::IgnoreInput(arguments) => ignore_input::run_command(arguments, context),
            Self::Resume(arguments) => suspend::run_command(suspend::Change::Resume, arguments, context),
            Self::RotateKey(arguments) => rotate_key::run_command(arguments, context),
            Self::SignRelease(arguments) => sign_release::run_command(arguments, context),
            Self::ActivateRelease(arguments) => activate_release::run_command(arguments, context),
            Self::Record(arguments) => ledger::record_rounds(arguments, context),
            Self::Export(arguments) => ledger::export_ledger(arguments, context),
            Self::Explain(arguments) => explain::run_command(arguments, context),
            Self::Verify(arguments) => ledger::verify_ledger(arguments, context),
            Self::Mqtt(arguments) => mqtt::run_command(arguments),
            Self::Simulate(arguments) => simulate::run_command(arguments, context),
            Self::Solve(arguments) => solve::run_command(arguments, context),
            Self::Generate(arguments) => generate::run_command(arguments, context),
            Self::Check(arguments) => check::run_command(arguments, context),
            Self::Search(arguments) => search::run_command(arguments, context),
            Self::Cluster(arguments) => cluster::run_command(arguments, context),
            Self::Demo(arguments) => demo::run_command(arguments, context),
            Self::Dashboard(arguments) => dashboard::run_command(arguments, context),
            Self::Completions(arguments) => completions::run_command(arguments, context),
        }
    }
}

/// Parses the process's arguments and runs the subcommand with the processors of `registry`.
pub fn run_cli(registry: Registry) -> ExitCode {
    let Cli::<Command> { json: is_json, command } = Cli::parse();
    report_outcome(command.run_command(&Context { registry, is_json }), is_json)
}
