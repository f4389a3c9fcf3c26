//! `nexmoor completions`: prints a shell completion script.

use std::io::{self, Write};

use clap::CommandFactory;

use super::{Cli, Command, Context, Outcome};

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The shell
    shell: clap_complete::Shell,
}

pub(super) fn run_command(arguments: Arguments, _context: &Context) -> anyhow::Result<Outcome> {
    // `generate` panics on a write error, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut Cli::<Command>::command(), "nexmoor", &mut script);
    io::stdout().write_all(&script)?;
    Ok(Outcome::Success)
}
