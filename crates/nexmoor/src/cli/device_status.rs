//! `nexmoor status --device`: asks any device of the mesh for its condition, or else its neighbors for their links to it.

use std::time::Duration;

use nexmoor_agent::types::{DeviceHealthReport, MeasuredLinkReport};
use nexmoor_agent::{Client, ClientError, DeviceName, describe_problem};
use nexmoor_core::health::LinkCondition;
use serde::Serialize;

use super::connection::ConnectionArguments;
use super::{Context, Outcome};

/// After this time without a reply, a note says what the command waits for.
const NOTICE_DELAY: Duration = Duration::from_secs(5);

#[derive(Serialize)]
struct DeviceStatus {
    device: DeviceName,
    /// `None` if the device does not answer.
    health: Option<DeviceHealthReport>,
    /// Empty if it answers.
    neighbors: Vec<NeighborView>,
}

#[derive(Serialize)]
struct NeighborView {
    device: DeviceName,
    /// Its link to the device, or `None` if it does not answer either.
    link: Option<MeasuredLinkReport>,
}

async fn fetch_health(
    client: Client,
    device: DeviceName,
    timeout: Duration,
) -> Result<Option<DeviceHealthReport>, ClientError> {
    match client.get_device_health(&device.0, timeout).await {
        Err(ClientError::Refused { report, .. }) if report.code == "device_unreachable" => Ok(None),
        result => result.map(Some),
    }
}

async fn fetch_status(client: Client, device: DeviceName) -> anyhow::Result<DeviceStatus> {
    let timeout = Duration::try_from_secs_f64(client.get_workflow().await?.period_s)?;
    let notice = tokio::spawn(async {
        tokio::time::sleep(NOTICE_DELAY).await;
        eprintln!(
            "waiting for the reply; no request leaves from the start of a cycle until its binding round has ended"
        );
    });
    let mut status = DeviceStatus {
        health: fetch_health(client.clone(), device.clone(), timeout).await?,
        device,
        neighbors: Vec::new(),
    };
    if status.health.is_none() {
        let links =
            client.get_mesh().await?.links.into_iter().filter(|link| link.devices.contains(&status.device));
        let neighbors = links.flat_map(|link| link.devices).filter(|name| *name != status.device);
        let fetches = Vec::from_iter(
            neighbors.map(|name| (name.clone(), tokio::spawn(fetch_health(client.clone(), name, timeout)))),
        );
        for (device, fetch) in fetches {
            let mut links = fetch.await??.into_iter().flat_map(|health| health.links);
            status
                .neighbors
                .push(NeighborView { device, link: links.find(|link| link.neighbor == status.device) });
        }
    }
    notice.abort();
    Ok(status)
}

fn format_link(link: &MeasuredLinkReport) -> String {
    match link.condition {
        LinkCondition::Failed => "failed".into(),
        LinkCondition::Degraded => format!("degraded ({}; planned: {})", link.measured, link.planned),
        LinkCondition::Interrupted => format!("interrupted during the latest round ({})", link.measured),
        LinkCondition::Good if link.frame_count == 0 => "not measured yet".into(),
        LinkCondition::Good => format!("good ({})", link.measured),
    }
}

fn format_status(DeviceStatus { device, health, neighbors }: &DeviceStatus) -> String {
    let Some(DeviceHealthReport { release, staged_release, problems, links, .. }) = health else {
        let format_neighbor = |NeighborView { device, link }: &NeighborView| match link {
            Some(link) => format!("\nlink from {device}: {}", format_link(link)),
            None => format!("\nneighbor {device} does not answer either"),
        };
        return format!("device {device} does not answer")
            + &String::from_iter(neighbors.iter().map(format_neighbor));
    };
    let staged = staged_release.as_ref().map(|release| format!(", staged {release}")).unwrap_or_default();
    let mut lines = vec![format!("device {device}: release {release}{staged}")];
    lines.extend(links.iter().map(|link| format!("link to {}: {}", link.neighbor, format_link(link))));
    lines.extend(problems.iter().map(|code| match describe_problem(code) {
        Some(description) => format!("problem: {code}: {description}"),
        None => format!("problem: {code}"),
    }));
    lines.join("\n")
}

pub(super) fn print_device_status(
    connection: &ConnectionArguments,
    device: &str,
    context: &Context,
) -> anyhow::Result<Outcome> {
    let status =
        connection.call_agent(async |client| fetch_status(client, DeviceName(device.into())).await)?;
    context.print_result(&status, || format_status(&status))?;
    Ok(if status.health.is_some_and(|health| !health.has_fault()) {
        Outcome::Success
    } else {
        Outcome::Unmet
    })
}
