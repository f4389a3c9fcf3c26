//! `nexmoor publish`: replaces or deletes the value of one of a device's tags.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use anyhow::Context as _;
use nexmoor_core::pubsub::{MAX_VALUE_BYTES, TagValue, validate_tag};

use super::connection::ConnectionArguments;
use super::{Context, Outcome};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("content").required(true))]
pub(super) struct Arguments {
    /// The tag
    tag: String,
    /// The value as JSON, such as 21.5, '"open"' or '{"level": 3}'
    #[arg(group = "content", allow_negative_numbers = true)]
    value: Option<String>,
    /// Publish the bytes of this file
    #[arg(long, group = "content", value_name = "FILE")]
    file: Option<PathBuf>,
    /// Stop publishing the tag
    #[arg(long, group = "content")]
    delete: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

fn read_value(arguments: &Arguments) -> anyhow::Result<Option<TagValue>> {
    let Some(path) = &arguments.file else {
        return Ok(arguments
            .value
            .as_ref()
            .map(|text| TagValue { is_json: true, bytes: text.as_bytes().into() }));
    };
    // One byte past the limit is enough for the agent to refuse the value.
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_VALUE_BYTES as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("value file {}", path.display()))?;
    Ok(Some(TagValue { is_json: false, bytes: bytes.into() }))
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    validate_tag(&arguments.tag)?;
    let (tag, value) = (&arguments.tag, read_value(&arguments)?);
    let report = arguments.connection.call_agent(async |client| match &value {
        Some(value) => client.publish_value(tag, value).await,
        None => client.delete_tag(tag).await,
    })?;
    let (text, outcome) = match report.version {
        Some(version) => (format!("published {tag}, version {version}"), Outcome::Success),
        None if arguments.delete => (format!("deleted {tag}"), Outcome::Success),
        None => (format!("{tag} will be published when the agent has caught up"), Outcome::Unmet),
    };
    context.print_result(&report, || text)?;
    Ok(outcome)
}
