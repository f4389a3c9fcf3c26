//! `nexmoor status`: prints an agent's state and diagnosis.

use nexmoor_agent::types::{AnswerReport, CommitteeReport, NeighborReport, StatusReport, UpdateReport};

use super::answer::{format_answer, format_devices};
use super::connection::ConnectionArguments;
use super::{Context, Outcome};

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// Ask this device over the mesh for its release, problems and links. If it does not answer, ask its neighbors
    #[arg(long, value_name = "NAME")]
    device: Option<String>,
    /// Leave out the faults of other devices, such as absent ones
    #[arg(long, conflicts_with = "device")]
    local: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    if let Some(device) = &arguments.device {
        return super::device_status::print_device_status(&arguments.connection, device, context);
    }
    let mut status = arguments.connection.call_agent(async |client| client.get_status().await)?;
    if arguments.local {
        status.mesh_problems.clear();
    }
    context.print_result(&status, || format_status(&status))?;
    let is_healthy = status.problems.is_empty()
        && status.mesh_problems.is_empty()
        && status.answers.iter().all(AnswerReport::is_settled);
    Ok(if is_healthy { Outcome::Success } else { Outcome::Unmet })
}

fn format_list(items: impl Iterator<Item = String>) -> String {
    items.reduce(|list, item| list + ", " + &item).unwrap_or_else(|| "none".into())
}

fn format_neighbor(neighbor: &NeighborReport) -> String {
    match neighbor {
        NeighborReport { is_caught: true, device, .. } => format!("{device} (corrupt)"),
        NeighborReport { other_link_version: Some(_), device, .. } => format!("{device} (another release)"),
        NeighborReport { is_standby: true, is_responsive: false, device, .. } => {
            format!("{device} (standby)")
        }
        NeighborReport { is_responsive: false, device, .. } => format!("{device} (unresponsive)"),
        NeighborReport { device, round_trip_ms, loss, bits_per_second, backoff_ms, .. } => {
            let mut parts = vec![format!("{round_trip_ms:.0} ms"), format!("{:.0}% loss", loss * 1e2)];
            parts.extend(bits_per_second.map(|rate| format!("{:.1} kbit/s", f64::from(rate) / 1e3)));
            parts.extend((*backoff_ms > 0.0).then(|| format!("backoff {backoff_ms:.0} ms")));
            format!("{device} ({})", parts.join(", "))
        }
    }
}

fn format_input(status: &StatusReport) -> String {
    if status.is_repeater {
        return "none, since this is a repeater".into();
    }
    let values = format_list(status.input.iter().flatten().map(|(field, value)| format!("{field}={value}")));
    let Some(age_s) = status.input_age_s else { return values };
    let is_acknowledged =
        status.stored_version.is_some() && status.stored_version == status.acknowledged_version;
    format!("{values} ({}, {age_s:.0} s old)", if is_acknowledged { "acknowledged" } else { "stored" })
}

fn format_status(status: &StatusReport) -> String {
    let StatusReport { device, manifest_version, round, uptime_s, .. } = status;
    let parameters =
        status.operator.parameters.iter().map(|parameter| format!("{}={}", parameter.name, parameter.value));
    let mut lines = vec![
        format!("device {device}: manifest version {manifest_version}, round {round}, up {uptime_s:.0} s"),
        format!("log: {}", status.log_id.as_deref().unwrap_or("not started")),
        format!("input: {}", format_input(status)),
        format!("parameters: {}", format_list(parameters)),
        format!("neighbors: {}", format_list(status.neighbors.iter().map(format_neighbor))),
    ];
    lines.extend(super::stage_release::format_upgrade(&status.upgrade));
    for (label, committee) in [("replicas", &status.replicas), ("council", &status.council)] {
        if let Some(CommitteeReport { members, quorum, .. }) = committee {
            lines.push(format!("{label}: {} (quorum {quorum})", format_devices(members)));
        }
    }
    let roles = status.committees.iter().map(|committee| format!("{:?}", committee.role).to_lowercase());
    lines.push(format!("member of: {}", format_list(roles)));
    if let Some(suspension) =
        status.operator.suspension.as_ref().filter(|suspension| !suspension.devices.is_empty())
    {
        lines.push(format!("suspended: {}", format_devices(&suspension.devices)));
    }
    if let pending @ [_, ..] = &status.operator.pending_commands[..] {
        lines.push(format!(
            "pending commands: {}",
            format_list(pending.iter().map(|command| command.assignment.to_string()))
        ));
    }
    if let Some(UpdateReport { version, held_chunk_count, chunk_count, activation_in_s, .. }) = &status.update
    {
        lines.push(match activation_in_s {
            Some(0.0) => {
                format!("update: manifest version {version} is stored; switching once the mesh has saved its state. If the rounds cannot resume, plan a new epoch, which keeps the state")
            }
            Some(delay_s) => {
                format!("update: manifest version {version} is stored; switching in {delay_s:.0} s")
            }
            None => format!("update: manifest version {version}, {held_chunk_count} of {chunk_count} chunks"),
        });
    }
    if !status.suspects.is_empty() {
        lines.push(format!("suspected of sending garbage: {}", format_devices(&status.suspects)));
    }
    lines.push(status.answers.iter().map(format_answer).fold("\n".into(), |text, answer| text + &answer));
    lines.extend(
        (status.problems.iter().chain(&status.mesh_problems))
            .map(|problem| format!("problem: {}\n  {}", problem.explanation, problem.remedy)),
    );
    lines.join("\n")
}
