//! `nexmoor agent`: runs one device.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use nexmoor_agent::{AgentOptions, DEFAULT_API_ADDRESS, NoHooks, ServerError, run_agent};
use rustix::process::{Signal, getpid, kill_process};
use tracing_subscriber::filter::LevelFilter;

use super::connection::TokenArguments;
use super::{Context, Outcome, print_error};

#[derive(clap::Args)]
pub(super) struct DirectoryArguments {
    /// The directory that `nexmoor plan` wrote for this device
    pub device_directory: PathBuf,
    /// The directory for durable state [default: DEVICE_DIRECTORY/data]
    #[arg(long, env = "NEXMOOR_DATA_DIRECTORY", value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
}

impl DirectoryArguments {
    pub fn get_data_directory(&self) -> PathBuf {
        self.data_directory.clone().unwrap_or_else(|| self.device_directory.join("data"))
    }
}

#[derive(clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    directories: DirectoryArguments,
    /// The address of the HTTP API. Any but a loopback address needs a token
    #[arg(long, env = "NEXMOOR_API_ADDRESS", value_name = "IP:PORT", default_value_t = DEFAULT_API_ADDRESS)]
    api_address: SocketAddr,
    #[command(flatten)]
    token: TokenArguments,
    /// The UDP address to bind [default: the device's address in the manifest]
    #[arg(long, env = "NEXMOOR_UDP_ADDRESS", value_name = "IP:PORT")]
    udp_address: Option<String>,
    /// off, error, warn, info or debug
    #[arg(long, env = "NEXMOOR_LOG_LEVEL", value_name = "LEVEL", default_value = "info")]
    log_level: LevelFilter,
    /// Shut down when standard input closes, so that the agent cannot outlive a launcher that holds the pipe
    #[arg(long)]
    exit_on_eof: bool,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    // Reporting a failed log write would panic, as when standard error is a file on a full disk.
    let logger = tracing_subscriber::fmt()
        .with_max_level(arguments.log_level)
        .with_target(false)
        .log_internal_errors(false)
        .with_writer(io::stderr);
    // A user's binary may have installed its own subscriber, which then stays.
    let _ = if context.is_json { logger.json().flatten_event(true).try_init() } else { logger.try_init() };
    let data_directory = arguments.directories.get_data_directory();
    let options = AgentOptions {
        api_address: arguments.api_address,
        api_token: arguments.token.read_token()?,
        udp_address: arguments.udp_address,
        ..AgentOptions::new(arguments.directories.device_directory, data_directory)
    };
    if arguments.exit_on_eof {
        std::thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            kill_process(getpid(), Signal::TERM)
        });
    }
    let result = run_agent(options, &context.registry, NoHooks, |report| {
        let _ = context.print_result(report, || {
            format!("device {} serves http://{}", report.device, report.api_address)
        });
    });
    if let Err(error @ (ServerError::Retired { .. } | ServerError::Replaced { .. })) = result {
        print_error(&error.into(), context.is_json);
        return Ok(Outcome::Retired);
    }
    result?;
    Ok(Outcome::Success)
}
