//! `nexmoor dashboard`: serves the map of a mesh, from an agent, a ledger or a history.

use std::io::{self, IsTerminal};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use nexmoor_dashboard::{Dashboard, Source};

use super::check::read_histories;
use super::connection::ConnectionArguments;
use super::input_files::InputArguments;
use super::interruption::{Interruption, POLL_INTERVAL_S};
use super::{Context, Outcome};

#[derive(clap::Args)]
pub(super) struct ListenArguments {
    /// The dashboard's loopback address; port 0 chooses a free port
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
}

impl ListenArguments {
    /// Starts the server. With `opens_browser`, it opens the page if a person is at the terminal.
    pub fn start_dashboard(&self, source: Source, opens_browser: bool) -> anyhow::Result<Dashboard> {
        let dashboard = Dashboard::start(source, self.listen)?;
        if opens_browser && io::stdout().is_terminal() && open::that_detached(dashboard.get_url()).is_err() {
            eprintln!("no browser could be started; open {} yourself", dashboard.get_url());
        }
        Ok(dashboard)
    }
}

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// To replay a run: its scenario or deployment directory. Without it, the dashboard attaches to --agent
    #[arg(requires = "histories")]
    scenario: Option<PathBuf>,
    /// The run's history, or one for each of its machines
    histories: Vec<PathBuf>,
    /// Show a file that `nexmoor record` writes or wrote
    #[arg(long, value_name = "FILE", conflicts_with = "scenario")]
    ledger: Option<PathBuf>,
    #[command(flatten)]
    input: InputArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(flatten)]
    listen: ListenArguments,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let source = match (&arguments.scenario, &arguments.ledger) {
        (Some(directory), _) => {
            let scenario = arguments.input.read_scenario_or_deployment(directory)?;
            Source::from_history(&scenario, read_histories(&scenario.deployment, &arguments.histories)?)?
        }
        (None, Some(path)) => Source::from_ledger(path, context.registry.clone())?,
        (None, None) => Source::from_agent(arguments.connection.build_client()?, context.registry.clone())?,
    };
    let dashboard = arguments.listen.start_dashboard(source, true)?;
    let (url, interruption) = (dashboard.get_url(), Interruption::register_handlers()?);
    context.print_result(&serde_json::json!({ "dashboard_url": url }), || {
        format!("The dashboard is at {url}. Press Ctrl-C to stop it.")
    })?;
    while !interruption.is_requested() {
        std::thread::sleep(Duration::from_secs_f64(POLL_INTERVAL_S));
    }
    Ok(Outcome::Success)
}
