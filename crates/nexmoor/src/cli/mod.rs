//! The command line. Each subcommand is one module with an `Arguments` type and a `run_command` function.
//!
//! Results go to standard output, and progress, logs and errors to standard error. With `--json`, standard
//! output holds only JSON, one document a line. [`Outcome`] lists the exit codes.

mod agent;
mod answer;
mod claim;
mod connection;
mod device;
mod device_status;
mod epoch_values;
mod publish;
mod report;
mod stage_release;
mod status;
mod submit;
mod subscribe;
#[cfg(feature = "tools")]
mod tools;
mod update_manifest;

use std::io::{self, Write};
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use nexmoor_core::stage::Registry;
use serde::Serialize;

pub use self::device::run_device_cli;
#[cfg(feature = "tools")]
pub use self::tools::run_cli;

const EXIT_CODE_HELP: &str = "Exit codes:
  0  success
  1  error
  2  invalid command line
  3  the command ran, but the result is partial, unacknowledged or violates a promise
  4  the manifest has retired this device or its key";

/// Verified averages, optimizations and linear solves on a radio mesh with no coordinator.
#[derive(Parser)]
#[command(name = "nexmoor", version, after_help = EXIT_CODE_HELP)]
struct Cli<C: Subcommand> {
    /// Print results as JSON
    #[arg(long, global = true, display_order = 900)]
    json: bool,
    #[command(subcommand)]
    command: C,
}

/// The exit code of a subcommand that returned no error. An error exits with 1, and a usage error with 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Success = 0,
    /// The result is partial, unacknowledged or violates a promise.
    Unmet = 3,
    /// The agent's manifest does not list its key, so a restart cannot help.
    Retired = 4,
}

/// What every subcommand receives.
struct Context {
    /// The processors that this binary offers.
    registry: Registry,
    /// Whether `--json` was given.
    is_json: bool,
}

impl Context {
    /// Prints `result` as one line of JSON under `--json`, and the output of `format_text` otherwise.
    fn print_result(&self, result: &impl Serialize, format_text: impl FnOnce() -> String) -> io::Result<()> {
        let text = if self.is_json { serde_json::to_string(result)? } else { format_text() };
        writeln!(io::stdout(), "{}", text.trim_end())
    }
}

fn report_outcome(result: anyhow::Result<Outcome>, is_json: bool) -> ExitCode {
    match result {
        Ok(outcome) => ExitCode::from(outcome as u8),
        Err(error) => {
            // A reader such as `head` that closes the pipe needs no message.
            if error.downcast_ref::<io::Error>().is_none_or(|error| error.kind() != io::ErrorKind::BrokenPipe)
            {
                print_error(&error, is_json);
            }
            ExitCode::FAILURE
        }
    }
}

fn print_error(error: &anyhow::Error, is_json: bool) {
    eprintln!("error: {error:#}");
    if is_json {
        let _ = writeln!(io::stdout(), "{}", serde_json::json!({ "error": format!("{error:#}") }));
    }
}
