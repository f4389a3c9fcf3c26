//! Explains a cycle's duration by its critical path, and by the faulty links on or near that path.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use nexmoor_agent::explanation::explain_reason;
use nexmoor_core::health::{LinkCondition, StepKind};
use nexmoor_core::{Mesh, NodeId, Reason};
use serde::Serialize;

use super::{CycleAssessment, CycleOutcome, DeviceProblems, LinkState, PathStep};
use crate::rows::format_variant;
use crate::{CycleRow, Ledger, LedgerError};

/// A faulty link that is farther than this from the longest delay is not named as its cause.
const MAX_CAUSE_HOP_COUNT: usize = 3;
/// The same for a link that is degraded or has just changed. Routes already avoid a link that had failed before.
const MAX_ACTIVE_CAUSE_HOP_COUNT: usize = 10;

/// Routes avoid busy devices by up to this many hops, so only a longer route is a detour.
const MAX_EXTRA_HOP_COUNT: usize = 3;

/// A link that was not good in the cycle.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SuspectLink {
    /// Its state.
    #[serde(flatten)]
    pub link: LinkState,
    /// Whether its condition was another one in the cycle before.
    pub is_new: bool,
    /// The time that items of the critical path have spent on routes across it.
    pub crossing_s: f64,
    /// The time that they have spent on detours, where their shortest path crosses it.
    pub detour_s: f64,
    /// Its distance from the devices of the longest delay, or `None` without a critical path.
    pub hop_count: Option<usize>,
}

/// Why a cycle took as long as it did.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CycleExplanation {
    /// The cycle.
    pub cycle: u64,
    /// The Unix time at which it began.
    pub start_unix_s: f64,
    /// Whether the ledger holds its binding round.
    pub is_recorded: bool,
    /// The time from the end of the input window until the regions, and the devices that the recorder has asked, had the result.
    pub duration_s: Option<f64>,
    /// The workflow's `deadline`.
    pub deadline_s: f64,
    /// How it has ended.
    pub outcome: CycleOutcome,
    /// Why a stage has no result.
    pub failure: Option<Reason>,
    /// The devices that state that the result had not reached them at the end of the cycle.
    pub overdue_count: usize,
    /// Whether the full result came after the deadline, or never.
    pub is_late: bool,
    /// The version of its manifest, if the recorded cycle before it had another one.
    pub new_manifest_version: Option<u32>,
    /// For people: the longest delay, and the link that probably caused it.
    pub cause: String,
    /// The critical path, oldest first.
    pub steps: Vec<PathStep>,
    /// The faulty links, the most suspect first.
    pub links: Vec<SuspectLink>,
    /// The devices that the round has not heard.
    pub absent_devices: Vec<String>,
    /// The devices that reported problems.
    pub devices: Vec<DeviceProblems>,
}

/// A part of the critical path: an item in transit, or a wait at a device.
struct Delay<'a> {
    duration_s: f64,
    devices: &'a [String],
    description: String,
}

/// Returns the part of the interval that lies after the input window.
fn measure_interval(start_s: Option<f64>, end_s: Option<f64>) -> f64 {
    end_s.map_or(0.0, |end_s| (end_s - start_s.unwrap_or(0.0).max(0.0)).max(0.0))
}

fn list_delays(steps: &[PathStep]) -> Vec<Delay<'_>> {
    let (mut delays, mut previous_s) = (Vec::new(), None);
    for PathStep { kind, path, sent_s, arrived_s } in steps {
        let (name, sender, receiver) =
            (format_variant(kind).replace('_', " "), &path[0], &path[path.len() - 1]);
        let duration_s = measure_interval(previous_s, *sent_s);
        let action =
            if *kind == StepKind::Settled { "had the result".into() } else { format!("sent its {name}") };
        let description = format!("Device {sender} waited {duration_s:.1} s until it {action}");
        delays.push(Delay { duration_s, devices: &path[..1], description });
        let duration_s = measure_interval(*sent_s, *arrived_s);
        let description = match sent_s {
            Some(_) => {
                format!("The {name} of device {sender} took {duration_s:.1} s to reach device {receiver}")
            }
            None => {
                format!("The {name} of device {sender} reached device {receiver} after {duration_s:.1} s")
            }
        };
        delays.push(Delay { duration_s, devices: path, description });
        previous_s = *arrived_s;
    }
    delays
}

/// Returns the number of hops from the nearest of `devices` to each node.
fn count_hops(mesh: &Mesh, devices: &[String]) -> Vec<Option<usize>> {
    let is_start = |node: &NodeId| {
        devices.iter().any(|name| mesh.get_manifest().devices[node.to_index()].name == **name)
    };
    let mut queue = VecDeque::from_iter(mesh.get_nodes().filter(is_start).map(|node| (node, 0)));
    let mut hop_counts = vec![None; mesh.get_node_count()];
    while let Some((node, hop_count)) = queue.pop_front() {
        if hop_counts[node.to_index()].is_none() {
            hop_counts[node.to_index()] = Some(hop_count);
            queue.extend(mesh.get_neighbors(node).iter().map(|neighbor| (neighbor.node, hop_count + 1)));
        }
    }
    hop_counts
}

/// An item whose route was much longer than the shortest path.
struct Detour {
    duration_s: f64,
    shortest_hop_count: usize,
    /// From its sender, and from its receiver.
    hop_counts: [Vec<Option<usize>>; 2],
}

impl Detour {
    fn from_delay(mesh: &Mesh, delay: &Delay<'_>) -> Option<Self> {
        let last_index = delay.devices.len().checked_sub(1).filter(|index| *index > MAX_EXTRA_HOP_COUNT)?;
        let hop_counts = [0, last_index].map(|index| count_hops(mesh, &delay.devices[index..=index]));
        let shortest_hop_count = hop_counts[0][hop_counts[1].iter().position(|count| *count == Some(0))?]?;
        (last_index > shortest_hop_count + MAX_EXTRA_HOP_COUNT).then_some(Self {
            duration_s: delay.duration_s,
            shortest_hop_count,
            hop_counts,
        })
    }

    fn avoids_link(&self, [first, second]: [NodeId; 2]) -> bool {
        [[first, second], [second, first]].into_iter().any(|[near, far]| {
            let hop_counts = self.hop_counts[0][near.to_index()].zip(self.hop_counts[1][far.to_index()]);
            hop_counts.is_some_and(|(before, after)| before + 1 + after == self.shortest_hop_count)
        })
    }
}

/// Returns the sum in whole milliseconds.
fn sum_durations(durations_s: impl Iterator<Item = f64>) -> f64 {
    (durations_s.fold(0.0, |sum, duration_s| sum + duration_s) * 1e3).round() / 1e3
}

impl SuspectLink {
    fn get_implicated_s(&self) -> f64 {
        self.crossing_s + self.detour_s
    }

    fn is_active(&self) -> bool {
        self.is_new || self.link.condition != LinkCondition::Failed
    }

    fn is_plausible_cause(&self) -> bool {
        let max_hop_count = if self.is_active() { MAX_ACTIVE_CAUSE_HOP_COUNT } else { MAX_CAUSE_HOP_COUNT };
        self.get_implicated_s() > 0.0
            || self.hop_count.map_or(self.is_active(), |hop_count| hop_count <= max_hop_count)
    }
}

impl CycleExplanation {
    fn describe_cause(&self, longest: Option<&Delay<'_>>) -> String {
        let mut sentences = Vec::from_iter(self.failure.map(|reason| match reason {
            Reason::InProgress => "The recorded round lacks the result of a stage.".into(),
            _ => format!(
                "A stage has no result ({}). {}",
                format_variant(reason),
                explain_reason(reason).cause
            ),
        }));
        sentences.extend((self.overdue_count > 0).then(|| {
            format!("The result has not reached {} of the devices within the cycle.", self.overdue_count)
        }));
        sentences.extend(longest.map(|delay| format!("{}.", delay.description)));
        match self.steps.last() {
            None => sentences.push("The ledger has no steps of this cycle.".into()),
            Some(PathStep { kind: StepKind::Settled, .. }) => {}
            Some(PathStep { kind, path, .. }) => sentences.push(format!(
                "No device that the recorder has asked had the result; the last step was the {} of device {}.",
                format_variant(kind).replace('_', " "),
                path[0]
            )),
        }
        // No link causes the failure of a stage.
        if !self.is_late || self.failure.is_some_and(|reason| reason != Reason::InProgress) {
            return sentences.join(" ");
        }
        sentences.extend(self.new_manifest_version.map(|version| {
            format!("Probable cause: this is the first cycle under manifest {version}, and a round waits for the switch.")
        }));
        // A switch interrupts the links, so only a degraded one is a further cause.
        let is_cause = |suspect: &&SuspectLink| {
            suspect.is_plausible_cause()
                && (self.new_manifest_version.is_none() || suspect.link.condition == LinkCondition::Degraded)
        };
        if let Some(suspect) = self.links.iter().find(is_cause) {
            let label = if self.new_manifest_version.is_some() { "Further" } else { "Probable" };
            let evidence = match suspect.hop_count {
                _ if suspect.detour_s > suspect.crossing_s => {
                    format!("The round spent {:.1} s on detours around it", suspect.detour_s)
                }
                _ if suspect.crossing_s > 0.0 => {
                    format!("The round spent {:.1} s on routes across it", suspect.crossing_s)
                }
                Some(hop_count) => format!("Its distance from that delay is {hop_count} hops"),
                None => "It is degraded, or has just changed".into(),
            };
            sentences.push(format!("{label} cause: {}. {evidence}.", suspect.link.describe_link()));
            let is_absent = |name: &&String| self.absent_devices.contains(name);
            let absent_end = [&suspect.link.node_a, &suspect.link.node_b].into_iter().find(is_absent);
            sentences.extend(absent_end.map(|name| format!("The round has not heard device {name}.")));
        } else if self.new_manifest_version.is_none() {
            sentences.push("No faulty link is known near that delay.".into());
        }
        sentences.join(" ")
    }
}

impl Ledger {
    /// Returns the manifest under which `cycle` ran, or else that of the recorded cycle before it.
    pub(super) fn find_cycle_mesh(&mut self, cycle: u64) -> Result<Arc<Mesh>, LedgerError> {
        let manifest = match self.select_cycles("cycle <= ? ORDER BY cycle DESC LIMIT 1", [cycle])?.pop() {
            Some(row) => self.read_cycle_manifest(&row)?,
            None => self.read_latest_manifest()?,
        };
        Ok(manifest.mesh.clone())
    }

    /// Returns the manifest version of `row`, if the recorded round before it had another one.
    fn find_new_manifest_version(&self, row: &CycleRow) -> Result<Option<u32>, LedgerError> {
        let previous = self.select_cycles("round < ? ORDER BY round DESC LIMIT 1", [row.round])?.pop();
        Ok(previous
            .filter(|previous| previous.manifest_version != row.manifest_version)
            .map(|_| row.manifest_version))
    }

    /// Returns the explanation of `cycle`, or `None` if the ledger has neither its round nor its steps.
    pub fn explain_cycle(&mut self, cycle: u64) -> Result<Option<CycleExplanation>, LedgerError> {
        if i64::try_from(cycle).is_err() {
            return Ok(None);
        }
        let (row, steps) = (self.find_numbered_cycle(cycle)?, self.read_critical_path(cycle)?);
        if row.is_none() && steps.is_empty() {
            return Ok(None);
        }
        let mesh = self.find_cycle_mesh(cycle)?;
        let policy = mesh.get_policy();
        let [start_unix_s, end_unix_s] =
            [cycle, cycle + 1].map(|cycle| policy.get_cycle_start(cycle).as_secs_f64());
        let (health, previous) =
            (self.read_fleet_health(&mesh, end_unix_s)?, self.read_fleet_health(&mesh, start_unix_s)?);
        let previous_faults =
            BTreeSet::from_iter(previous.list_faulty_links().iter().map(|link| (link.nodes, link.condition)));
        let delays = list_delays(&steps);
        let longest = delays.iter().max_by(|first, second| first.duration_s.total_cmp(&second.duration_s));
        let hop_counts = count_hops(&mesh, longest.map_or(&[], |delay| delay.devices));
        let detours = Vec::from_iter(delays.iter().filter_map(|delay| Detour::from_delay(&mesh, delay)));
        let build_suspect = |link: LinkState| {
            let is_link = |ends: &[String]| ends.contains(&link.node_a) && ends.contains(&link.node_b);
            let crossings = delays.iter().filter(|delay| delay.devices.windows(2).any(is_link));
            SuspectLink {
                is_new: !previous_faults.contains(&(link.nodes, link.condition)),
                crossing_s: sum_durations(crossings.map(|delay| delay.duration_s)),
                detour_s: sum_durations(
                    detours
                        .iter()
                        .filter(|detour| detour.avoids_link(link.nodes))
                        .map(|detour| detour.duration_s),
                ),
                hop_count: link.nodes.iter().filter_map(|node| hop_counts[node.to_index()]).min(),
                link,
            }
        };
        let mut links = Vec::from_iter(health.list_faulty_links().into_iter().map(build_suspect));
        let rank_link =
            |suspect: &SuspectLink| (!suspect.is_plausible_cause(), !suspect.is_active(), suspect.hop_count);
        links.sort_by(|first, second| {
            second
                .get_implicated_s()
                .total_cmp(&first.get_implicated_s())
                .then(rank_link(first).cmp(&rank_link(second)))
        });
        let CycleAssessment { outcome, duration_s, failure, overdue_count } =
            self.assess_numbered_cycle(cycle)?;
        let mut explanation = CycleExplanation {
            cycle,
            start_unix_s,
            is_recorded: row.is_some(),
            duration_s,
            deadline_s: policy.deadline.as_secs_f64(),
            outcome,
            failure,
            overdue_count,
            is_late: outcome.is_late(),
            new_manifest_version: row.as_ref().map_or(Ok(None), |row| self.find_new_manifest_version(row))?,
            cause: String::new(),
            steps: steps.clone(),
            links,
            absent_devices: self.list_absent_devices(cycle)?,
            devices: health.list_device_problems(),
        };
        explanation.cause = explanation.describe_cause(longest);
        Ok(Some(explanation))
    }

    /// Returns the number of the cycle that ran at `unix_s`.
    pub fn locate_cycle(&mut self, unix_s: f64) -> Result<u64, LedgerError> {
        let cycle = self.find_cycle(unix_s)?.map_or(0, |row| row.cycle);
        let time = std::time::Duration::try_from_secs_f64(unix_s).unwrap_or_default();
        Ok(self.find_cycle_mesh(cycle)?.get_policy().locate_cycle(time).0)
    }
}
