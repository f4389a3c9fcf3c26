//! `nexmoor mqtt`: publishes a ledger to a broker.

use std::path::PathBuf;
use std::{env, fs};

use anyhow::Context as _;
use nexmoor_mqtt::{BrokerOptions, Publisher, PublisherOptions};

use super::Outcome;
use super::interruption::Interruption;
use super::ledger::print_notice;

const PASSWORD_VARIABLE: &str = "NEXMOOR_MQTT_PASSWORD";

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The file that `nexmoor record` writes
    ledger: PathBuf,
    /// mqtt://HOST[:PORT], or mqtts://HOST[:PORT] for TLS
    #[arg(long, value_name = "URL")]
    broker: String,
    /// The first levels of every topic
    #[arg(long, default_value = "nexmoor")]
    prefix: String,
    /// The user name at the broker
    #[arg(long, env = "NEXMOOR_MQTT_USERNAME")]
    username: Option<String>,
    /// A file with the password [default: the variable NEXMOOR_MQTT_PASSWORD]
    #[arg(long, value_name = "FILE", requires = "username")]
    password_file: Option<PathBuf>,
    /// A PEM file with the certificate authorities to trust [default: those of the system]
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// The MQTT client id [default: derived from the broker and the prefix]
    #[arg(long)]
    client_id: Option<String>,
    /// The file that records what the broker has acknowledged [default: LEDGER.mqtt-ID.json]
    #[arg(long, value_name = "FILE")]
    cursor_file: Option<PathBuf>,
    /// Without a cursor file, start at the ledger's first cycle instead of its latest
    #[arg(long)]
    from_start: bool,
}

fn read_password(arguments: &Arguments) -> anyhow::Result<Option<String>> {
    let Some(path) = &arguments.password_file else {
        let password = env::var(PASSWORD_VARIABLE).ok();
        anyhow::ensure!(
            password.is_none() || arguments.username.is_some(),
            "{PASSWORD_VARIABLE} is set, but --username is not"
        );
        return Ok(password);
    };
    let text = fs::read_to_string(path).with_context(|| format!("--password-file {}", path.display()))?;
    Ok(Some(text.trim_end_matches(['\r', '\n']).into()))
}

pub(super) fn run_command(arguments: Arguments) -> anyhow::Result<Outcome> {
    let password = read_password(&arguments)?.unwrap_or_default();
    let options = PublisherOptions {
        ledger_path: arguments.ledger,
        broker: BrokerOptions {
            url: arguments.broker,
            credentials: arguments.username.map(|username| (username, password)),
            ca_path: arguments.ca_file,
            client_id: arguments.client_id,
        },
        prefix: arguments.prefix,
        cursor_path: arguments.cursor_file,
        is_from_start: arguments.from_start,
    };
    let interruption = Interruption::register_handlers()?;
    let is_stopped = || interruption.is_requested();
    if let Some(mut publisher) = Publisher::open(options, &is_stopped, &print_notice)? {
        publisher.publish_until(&is_stopped, &print_notice)?;
    }
    Ok(Outcome::Success)
}
