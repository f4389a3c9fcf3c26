//! The condition of every device and link at one time.

use std::collections::BTreeSet;
use std::sync::Arc;

use nexmoor_agent::types::{DeviceHealthReport, LinkQuality};
use nexmoor_core::health::LinkCondition;
use nexmoor_core::manifest::Link;
use nexmoor_core::{Mesh, NodeId};
use serde::Serialize;

use crate::recorder::list_names;
use crate::rows::format_variant;
use crate::{DeviceState, Ledger, LedgerError};

/// A link, as both ends have last reported it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LinkState {
    /// Its ends.
    #[serde(skip)]
    pub nodes: [NodeId; 2],
    /// The name of the first end.
    pub node_a: String,
    /// The name of the second end.
    pub node_b: String,
    /// The worse one of the ends' conditions.
    pub condition: LinkCondition,
    /// The merged measurements of the ends that report that condition, or `None` if the link has failed or carried no frame.
    pub measured: Option<LinkQuality>,
    /// What the manifest states.
    pub planned: LinkQuality,
    /// The time of the latest report with that condition, or `None` if neither end has rated the link.
    pub reported_unix_s: Option<f64>,
}

impl LinkState {
    /// Returns the name of the condition, which is `unknown` if neither end has rated the link.
    pub fn format_condition(&self) -> String {
        self.reported_unix_s.map_or("unknown".into(), |_| format_variant(self.condition))
    }

    /// Returns, for example, `link 25 to 31 is degraded (70% loss, 500 ms; planned: 20% loss, 30 ms)`.
    pub fn describe_link(&self) -> String {
        let state = match (self.condition, self.measured) {
            (LinkCondition::Failed, _) => "has failed".into(),
            (LinkCondition::Degraded, Some(measured)) => {
                format!("is degraded ({measured}; planned: {})", self.planned)
            }
            (LinkCondition::Degraded, None) => "is degraded".into(),
            (LinkCondition::Interrupted, _) => "was interrupted during the round".into(),
            (LinkCondition::Good, _) => "is good".into(),
        };
        format!("link {} to {} {state}", self.node_a, self.node_b)
    }
}

/// A device that reports problems.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct DeviceProblems {
    #[serde(skip)]
    pub node: NodeId,
    pub device: String,
    pub farm: String,
    /// Their codes.
    pub problems: Vec<String>,
}

/// The latest report of each device of a manifest.
pub struct FleetHealth {
    /// That manifest.
    pub mesh: Arc<Mesh>,
    /// By node.
    pub reports: Vec<Option<DeviceHealthReport>>,
}

/// Merges the two directions as `nexmoor plan` does: the result has the same round trip, and the same probability that a
/// frame and its acknowledgment both arrive.
fn merge_directions(first: LinkQuality, second: LinkQuality) -> LinkQuality {
    LinkQuality::new(
        1.0 - ((1.0 - first.loss) * (1.0 - second.loss)).sqrt(),
        first.delay_ms.midpoint(second.delay_ms),
    )
}

impl FleetHealth {
    pub(crate) fn build_link_state(&self, link: &Link) -> LinkState {
        let [node_a, node_b] =
            link.nodes.map(|node| self.mesh.get_manifest().devices[node.to_index()].name.to_string());
        let find_end = |(node, neighbor): (NodeId, &String)| {
            let report = self.reports[node.to_index()].as_ref()?;
            let end = report.links.iter().find(|link| link.neighbor.0 == *neighbor)?;
            // A link is `Good` before its first sample.
            (end.frame_count > 0 || end.condition != LinkCondition::Good).then_some((report.unix_s, end))
        };
        let mut ends = Vec::from_iter(
            [(link.nodes[0], &node_b), (link.nodes[1], &node_a)].into_iter().filter_map(find_end),
        );
        let condition = ends.iter().map(|(_, end)| end.condition).max().unwrap_or_default();
        ends.retain(|(_, end)| end.condition == condition);
        let measurements =
            ends.iter().filter(|(_, end)| end.frame_count > 0 && condition != LinkCondition::Failed);
        LinkState {
            nodes: link.nodes,
            condition,
            measured: measurements.map(|(_, end)| end.measured).reduce(merge_directions),
            planned: LinkQuality::from_link(link),
            reported_unix_s: ends.iter().map(|(unix_s, _)| *unix_s).reduce(f64::max),
            node_a,
            node_b,
        }
    }

    /// Returns every link of the manifest, in its order.
    pub fn list_links(&self) -> Vec<LinkState> {
        self.mesh.get_manifest().links.iter().map(|link| self.build_link_state(link)).collect()
    }

    /// Returns the links that are not good.
    pub fn list_faulty_links(&self) -> Vec<LinkState> {
        self.list_links().into_iter().filter(|link| link.condition != LinkCondition::Good).collect()
    }

    /// Returns the devices that report problems.
    pub fn list_device_problems(&self) -> Vec<DeviceProblems> {
        let build_entry = |(node, report): (NodeId, &Option<DeviceHealthReport>)| {
            let problems = report.as_ref().filter(|report| !report.problems.is_empty())?.problems.clone();
            let device = &self.mesh.get_manifest().devices[node.to_index()];
            Some(DeviceProblems {
                node,
                device: device.name.to_string(),
                farm: device.group.to_string(),
                problems,
            })
        };
        self.mesh.get_nodes().zip(&self.reports).filter_map(build_entry).collect()
    }
}

impl Ledger {
    /// Returns the latest report of each device of `mesh` before the Unix time `before_s`.
    pub fn read_fleet_health(&self, mesh: &Arc<Mesh>, before_s: f64) -> Result<FleetHealth, LedgerError> {
        let reports = self.read_health_reports(list_names(mesh, mesh.get_nodes()), before_s)?;
        Ok(FleetHealth { mesh: mesh.clone(), reports })
    }

    /// Returns the latest reports under the stored manifest with the highest version. A device that is absent from the latest
    /// cycle can report no failure, so its `Good` links are left out.
    pub fn read_latest_health(&mut self) -> Result<FleetHealth, LedgerError> {
        let mesh = self.read_latest_manifest()?.mesh.clone();
        let mut health = self.read_fleet_health(&mesh, f64::MAX)?;
        if let Some(row) = self.find_latest_cycle()? {
            let absent_devices = BTreeSet::from_iter(self.list_absent_devices(row.cycle)?);
            for report in
                health.reports.iter_mut().flatten().filter(|report| absent_devices.contains(&report.device.0))
            {
                report.links.retain(|link| link.condition != LinkCondition::Good);
            }
        }
        Ok(health)
    }

    /// Returns the names of the devices that the round of `cycle` has not heard.
    pub(super) fn list_absent_devices(&self, cycle: u64) -> Result<Vec<String>, LedgerError> {
        let query = "SELECT device FROM devices WHERE cycle = ? AND state = ? ORDER BY device_index";
        self.query_rows(query, (cycle, format_variant(DeviceState::Absent)), |row| row.get(0))
    }
}
