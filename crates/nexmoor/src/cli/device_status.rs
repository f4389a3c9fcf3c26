//! `nexmoor status --device`: asks any device of the mesh for its condition, and its neighbors for their links to it.
//!
//! Each end measures only the frames that it sends, so a link has the worse condition of its two ends.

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
    /// Without the neighbors that the device has reported as failed.
    neighbors: Vec<NeighborView>,
}

#[derive(Serialize)]
struct NeighborView {
    device: DeviceName,
    /// Its link to the device, or `None` if it does not answer.
    link: Option<MeasuredLinkReport>,
}

impl DeviceStatus {
    fn is_healthy(&self) -> bool {
        let mut inbound_links = self.neighbors.iter().filter_map(|view| view.link.as_ref());
        self.health.as_ref().is_some_and(|health| !health.has_fault())
            && inbound_links.all(|link| link.condition == LinkCondition::Good)
    }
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
    let neighbors = match &status.health {
        Some(health) => {
            let links = health.links.iter().filter(|link| link.condition != LinkCondition::Failed);
            Vec::from_iter(links.map(|link| link.neighbor.clone()))
        }
        None => {
            let links = client
                .get_mesh()
                .await?
                .links
                .into_iter()
                .filter(|link| link.devices.contains(&status.device));
            links.flat_map(|link| link.devices).filter(|name| *name != status.device).collect()
        }
    };
    let fetches = Vec::from_iter(
        neighbors
            .into_iter()
            .map(|name| (name.clone(), tokio::spawn(fetch_health(client.clone(), name, timeout)))),
    );
    for (device, fetch) in fetches {
        let mut links = fetch.await??.into_iter().flat_map(|health| health.links);
        status
            .neighbors
            .push(NeighborView { device, link: links.find(|link| link.neighbor == status.device) });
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
    lines.extend(links.iter().map(|own| {
        let name = &own.neighbor;
        match neighbors.iter().find(|view| view.device == *name).map(|view| &view.link) {
            Some(Some(other)) if other.condition > own.condition => {
                format!("link to {name}: {}, as {name} measures it", format_link(other))
            }
            Some(None) => format!("link to {name}: {}, but {name} does not answer", format_link(own)),
            _ => format!("link to {name}: {}", format_link(own)),
        }
    }));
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
    Ok(if status.is_healthy() { Outcome::Success } else { Outcome::Unmet })
}

#[cfg(test)]
mod tests {
    use nexmoor_agent::types::LinkQuality;

    use super::*;

    #[test]
    fn a_link_that_loses_only_inbound_frames_is_degraded() {
        let (device, neighbor) = (DeviceName("5".into()), DeviceName("0".into()));
        let build_link = |neighbor: &DeviceName, condition, loss| MeasuredLinkReport {
            neighbor: neighbor.clone(),
            condition,
            frame_count: 50,
            measured: LinkQuality::new(loss, 30.0),
            planned: LinkQuality::new(0.0, 30.0),
        };
        let health = DeviceHealthReport {
            device: device.clone(),
            unix_s: 0.0,
            release: "1".into(),
            staged_release: None,
            problems: Vec::new(),
            links: vec![build_link(&neighbor, LinkCondition::Good, 0.0)],
        };
        let view =
            NeighborView { device: neighbor, link: Some(build_link(&device, LinkCondition::Degraded, 0.65)) };
        let status = DeviceStatus { device, health: Some(health), neighbors: vec![view] };
        assert!(!status.is_healthy() && format_status(&status).contains("link to 0: degraded (65% loss"));
    }
}
