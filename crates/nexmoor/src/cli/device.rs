//! The subcommands that run on a device. A binary with only these links no planner and no fault injection.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use nexmoor_core::stage::Registry;

use super::{
    Cli, Context, Outcome, agent, answer, claim, publish, report, report_outcome, stage_release, status,
    submit, subscribe, update_manifest,
};

#[derive(Subcommand)]
pub(super) enum DeviceCommand {
    /// Run one device
    Agent(agent::Arguments),
    /// Submit a device's input to its agent
    Submit(submit::Arguments),
    /// Print an agent's answers, or wait for settled ones
    Answer(answer::Arguments),
    /// Claim a device's allocation in the current cycle, which its agent grants once
    Claim(claim::Arguments),
    /// Report the volume that a device has delivered, for the ledger to bill
    Report(report::Arguments),
    /// Print an agent's state and diagnosis
    Status(status::Arguments),
    /// Publish a value under one of a device's tags
    Publish(publish::Arguments),
    /// Print the values of any device's tag as they arrive
    Subscribe(subscribe::Arguments),
    /// Hand a new plan to any agent, which spreads it to the mesh
    UpdateManifest(update_manifest::Arguments),
    /// Hand a signed release to any agent, which spreads it to the mesh, or print how far it has spread
    StageRelease(stage_release::Arguments),
}

impl DeviceCommand {
    pub fn run_command(self, context: &Context) -> anyhow::Result<Outcome> {
        match self {
            Self::Agent(arguments) => agent::run_command(arguments, context),
            Self::Submit(arguments) => submit::run_command(arguments, context),
            Self::Answer(arguments) => answer::run_command(arguments, context),
            Self::Claim(arguments) => claim::run_command(arguments, context),
            Self::Report(arguments) => report::run_command(arguments, context),
            Self::Status(arguments) => status::run_command(arguments, context),
            Self::Publish(arguments) => publish::run_command(arguments, context),
            Self::Subscribe(arguments) => subscribe::run_command(arguments, context),
            Self::StageRelease(arguments) => stage_release::run_command(arguments, context),
            Self::UpdateManifest(arguments) => update_manifest::run_command(arguments, context),
        }
    }
}

/// Like [`run_cli`](crate::run_cli), with only `agent` and the clients that need no operator key.
pub fn run_device_cli(registry: Registry) -> ExitCode {
    let Cli::<DeviceCommand> { json: is_json, command } = Cli::parse();
    report_outcome(command.run_command(&Context { registry, is_json }), is_json)
}
