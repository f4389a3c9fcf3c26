//! `nexmoor cluster fault`: sends one fault command to the launcher of `cluster up`.

use anyhow::bail;
use nexmoor_agent::{Client, DeviceName};
use nexmoor_testbed::cluster::FaultCommand;
use nexmoor_testbed::fault::FirmwareMode;

use crate::cli::{Context, Outcome};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Action {
    /// Send SIGKILL; the device stays stopped
    Kill,
    /// Start a stopped device, or kill a running one and start it again
    Restart,
    /// Restart with an empty data directory
    WipeDisk,
    /// Send SIGSTOP
    Pause,
    /// Send SIGCONT
    Resume,
    /// Install corrupt firmware
    Corrupt,
    /// Remove corrupt firmware
    Repair,
    /// Drop all frames between DEVICE and NEIGHBOR
    CutLink,
    /// End cut-link
    RestoreLink,
}

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The dashboard URL that `cluster up` printed
    url: String,
    /// The fault
    action: Action,
    /// The device's name
    device: String,
    /// The other end of the link
    neighbor: Option<String>,
    /// For corrupt: the firmware, as in faults.json, such as '{"mode":"nan"}' [default: random values]
    #[arg(long, value_name = "JSON", value_parser = |text: &str| serde_json::from_str::<FirmwareMode>(text))]
    firmware: Option<FirmwareMode>,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let device = DeviceName(arguments.device);
    let command = match (arguments.action, arguments.neighbor.map(DeviceName), arguments.firmware) {
        (Action::Kill, None, None) => FaultCommand::Kill { device },
        (Action::Restart, None, None) => FaultCommand::Restart { device },
        (Action::WipeDisk, None, None) => FaultCommand::WipeDisk { device },
        (Action::Pause, None, None) => FaultCommand::Pause { device },
        (Action::Resume, None, None) => FaultCommand::Resume { device },
        (Action::Corrupt, None, firmware) => FaultCommand::Corrupt { device, firmware },
        (Action::Repair, None, None) => FaultCommand::Repair { device },
        (Action::CutLink, Some(neighbor), None) => FaultCommand::CutLink { device, neighbor },
        (Action::RestoreLink, Some(neighbor), None) => FaultCommand::RestoreLink { device, neighbor },
        _ => bail!(
            "cut-link and restore-link take two devices and the other actions one; only corrupt takes --firmware"
        ),
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let reply: serde_json::Value =
        runtime.block_on(Client::new(&arguments.url)?.post_json("/api/faults", &command))?;
    context.print_result(&reply, || "applied".into())?;
    Ok(Outcome::Success)
}
