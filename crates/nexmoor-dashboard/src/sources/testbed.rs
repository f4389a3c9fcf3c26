//! Observes the testbed: a live cluster, or the history of a run.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use nexmoor_agent::ClientError;
use nexmoor_agent::types::WaitOptions;
use nexmoor_core::manifest::PathSearch;
use nexmoor_core::{NodeId, Round};
use nexmoor_ledger::find_allocation_stage;
use nexmoor_testbed::cluster::{ClusterHandle, HistoryReader, ProcessState};
use nexmoor_testbed::fault::{Fault, FaultKind, build_cut_predicate};
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::scenario::Scenario;
use tokio::sync::Mutex;
use tokio::task::JoinSet;

use super::timeline::Timeline;
use super::{convert_answer, find_failure};
use crate::DashboardError;
use crate::layout::Layout;
use crate::observation::{Delay, Observation, State};
use crate::report::{Report, ReportRequest};
use crate::snapshot::locate_cycle;

const CLUSTER_AGENT_TIMEOUT: Duration = Duration::from_millis(500);

/// Adds the corrupt devices and the cut links of an active `fault`.
fn add_fault(observation: &mut Observation, layout: &Layout, fault: &Fault) {
    match (&fault.kind, &fault.nodes[..]) {
        (FaultKind::CorruptFirmware(_), nodes) => observation.corrupt.extend(nodes),
        (FaultKind::OneWayLink, &[first, second]) => {
            observation.cut_links.push([first.min(second), first.max(second)])
        }
        (FaultKind::Partition { sides, .. }, _) => {
            let links = layout.mesh.get_manifest().links.iter().map(|link| link.nodes);
            observation
                .cut_links
                .extend(links.filter(build_cut_predicate(sides, layout.mesh.get_node_count())));
        }
        _ => {}
    }
}

/// Tells `timeline` when `fault` has stopped its devices, if it does.
fn add_outages(timeline: &mut Timeline, fault: &Fault) {
    if stops_devices(fault) {
        fault.nodes.iter().for_each(|node| timeline.add_outage(*node, &(fault.at_s..=fault.until_s)));
    }
}

fn stops_devices(fault: &Fault) -> bool {
    fault.kind.is_kill() || fault.kind == FaultKind::Pause
}

/// Returns how `events` show that they are not a history of `scenario`.
fn find_mismatch(scenario: &Scenario, events: &[HistoryEvent]) -> Option<String> {
    let (devices, workflow) = (&scenario.deployment.devices, &scenario.deployment.workflow);
    let (mut readings, mut is_named) = (vec![Vec::new(); devices.len()], vec![false; devices.len()]);
    scenario.readings.iter().for_each(|reading| readings[reading.node.to_index()].push(&reading.values));
    let has_failing_sensor = |node| {
        scenario
            .faults
            .iter()
            .any(|fault| matches!(fault.kind, FaultKind::FailingSensor(_)) && fault.nodes.contains(node))
    };
    let mut named_round = None;
    for event in events {
        match event {
            HistoryEvent::Input(input)
                if scenario.cycle_count > 0
                    && !readings[input.node.to_index()].contains(&&input.input)
                    && !has_failing_sensor(&input.node) =>
            {
                return Some(format!(
                    "device {} submits an input at {:.1} s that is not among its readings",
                    devices[input.node.to_index()].name,
                    input.submit_s
                ));
            }
            HistoryEvent::Parameter(parameter) => {
                let name = &workflow.parameters[parameter.parameter_index].name;
                if scenario.parameters.get(name).is_some_and(|values| !values.contains(&parameter.value)) {
                    return Some(format!(
                        "it sets {name} to {}, which the scenario never does",
                        parameter.value
                    ));
                }
            }
            HistoryEvent::Answer(answer) => {
                is_named[answer.node.to_index()] = true;
                if answer.is_settled() && named_round.replace(answer.round) != Some(answer.round) {
                    [&answer.absent, &answer.excluded, &answer.suspended]
                        .iter()
                        .flat_map(|nodes| nodes.iter())
                        .for_each(|node| is_named[node.to_index()] = true);
                }
            }
            _ => {}
        }
    }
    // A settled round accounts for every device.
    let index = named_round.and(is_named.iter().position(|is_named| !is_named))?;
    Some(format!(
        "it never names device {}; a run on several machines needs the history of each",
        devices[index].name
    ))
}

pub(super) struct Replay {
    layout: Arc<Layout>,
    timeline: Timeline,
    faults: Vec<Fault>,
}

impl Replay {
    pub fn new(scenario: &Scenario, events: Vec<HistoryEvent>) -> Result<Self, DashboardError> {
        if let Some(mismatch) = find_mismatch(scenario, &events) {
            return Err(DashboardError::ForeignHistory(mismatch));
        }
        let layout = Layout { is_replay: true, ..Layout::from_deployment(&scenario.deployment, "Replay")? };
        let mut timeline = Timeline::new(&layout, true);
        events.into_iter().for_each(|event| timeline.add_event(event));
        scenario.faults.iter().for_each(|fault| add_outages(&mut timeline, fault));
        Ok(Self { layout: Arc::new(layout), timeline, faults: scenario.faults.clone() })
    }

    pub fn observe_mesh(&self, time_s: Option<f64>) -> (Arc<Layout>, Observation) {
        let end_s = self.timeline.end_s.ceil();
        let time_s = time_s.unwrap_or(end_s);
        let mut observation =
            Observation { time_s, interval_s: Some([0.0, end_s]), ..Observation::default() };
        for fault in self.faults.iter().filter(|fault| fault.is_active(time_s)) {
            add_fault(&mut observation, &self.layout, fault);
            if stops_devices(fault) {
                observation.stopped.extend(&fault.nodes);
            }
        }
        observation.stopped.sort();
        observation.stopped.dedup();
        self.timeline.observe_mesh(&self.layout, 0.0, &mut observation);
        (self.layout.clone(), observation)
    }

    pub fn build_report(&self, request: &ReportRequest) -> Result<Report, DashboardError> {
        self.timeline.build_report(&self.layout, (0.0, &self.observe_mesh(None).1), request)
    }
}

pub(crate) struct LiveCluster {
    pub handle: ClusterHandle,
    layout: Arc<Layout>,
    history: Mutex<(HistoryReader, Timeline)>,
    /// Spreads the requested rounds over the devices, since each may start only `rounds_per_device`.
    round_count: AtomicUsize,
}

impl LiveCluster {
    pub fn new(handle: ClusterHandle) -> Result<Self, DashboardError> {
        let layout =
            Layout { can_inject_faults: true, ..Layout::new(handle.get_mesh().clone(), "Test cluster") };
        let history = Mutex::new((handle.open_history()?, Timeline::new(&layout, false)));
        Ok(Self { handle, layout: Arc::new(layout), history, round_count: AtomicUsize::new(0) })
    }

    pub async fn observe_mesh(&self) -> Result<(Arc<Layout>, Observation), DashboardError> {
        let (reader, timeline) = &mut *self.history.lock().await;
        reader.read_new_events()?.into_iter().for_each(|event| timeline.add_event(event));
        let epoch_s = self.handle.get_schedule_epoch_s();
        let stopped =
            self.handle.list_devices().into_iter().filter(|device| device.state != ProcessState::Running);
        let mut observation = Observation {
            time_s: epoch_s + self.handle.get_time_s(),
            stopped: stopped.map(|device| device.node).collect(),
            ..Observation::default()
        };
        for fault in self.handle.list_active_faults() {
            add_fault(&mut observation, &self.layout, &fault);
            add_outages(timeline, &fault);
        }
        let ages_s = self.poll_agents(timeline, &observation.stopped).await;
        // A history does not name the missing devices, but the agent that waits for them does.
        if let Some(client) = timeline
            .observe_mesh(&self.layout, epoch_s, &mut observation)
            .and_then(|node| self.handle.get_client(node))
            && let Ok(list) = client.with_timeout(CLUSTER_AGENT_TIMEOUT).list_answers().await
            && let Some(answer) = list.answers.first()
        {
            observation.delay = Delay::MissingDevices(self.layout.find_nodes(&answer.missing));
        }
        for (node, age_s) in ages_s {
            observation.devices[node.to_index()].input.iter_mut().for_each(|input| input.age_s = Some(age_s));
        }
        self.fetch_failure_details(&mut observation).await;
        Ok((self.layout.clone(), observation))
    }

    /// Asks the running agents for what a history lacks. It adds their binding allocations to `timeline`, and returns
    /// the ages in seconds of their inputs, which any client may have submitted.
    async fn poll_agents(&self, timeline: &mut Timeline, stopped: &[NodeId]) -> Vec<(NodeId, f64)> {
        let (mut requests, time_s) = (JoinSet::new(), self.handle.get_time_s());
        for node in self.layout.mesh.get_nodes().filter(|node| !stopped.contains(node)) {
            let Some(client) = self.handle.get_client(node) else { continue };
            let client = client.with_timeout(CLUSTER_AGENT_TIMEOUT);
            requests.spawn(async move {
                (node, tokio::try_join!(client.get_status(), client.list_binding_answers()))
            });
        }
        let (stage_index, mut ages_s) = (find_allocation_stage(self.layout.get_workflow()), Vec::new());
        for (node, reply) in requests.join_all().await {
            let Ok((status, binding)) = reply else { continue };
            ages_s.extend(status.input_age_s.map(|age_s| (node, age_s)));
            if let Some(answer) = stage_index
                .and_then(|index| binding.answers.get(index))
                .filter(|answer| answer.reason.is_none())
            {
                timeline.add_binding_allocation(node, Round(answer.round), time_s, convert_answer(answer));
            }
        }
        ages_s
    }

    /// Reads the processor's messages, which a history lacks, from a device that has the failure.
    async fn fetch_failure_details(&self, observation: &mut Observation) -> Option<()> {
        let (states, (cycle, _)) =
            (observation.list_states(), locate_cycle(&self.layout, observation.time_s));
        let is_healthy = |node: &NodeId| {
            matches!(
                states[node.to_index()],
                State::Settled | State::Partial | State::NoValue | State::Counted
            ) && !observation.corrupt.contains(node)
        };
        let client = self
            .handle
            .get_client(self.layout.mesh.get_nodes().find(is_healthy)?)?
            .with_timeout(CLUSTER_AGENT_TIMEOUT);
        let cycle_failure = observation.cycles.get_mut(&cycle).and_then(|result| result.failure.as_mut());
        for (failure, is_binding) in [(observation.failure.as_mut(), false), (cycle_failure, true)] {
            let Some(failure) = failure else { continue };
            let list =
                if is_binding { client.list_binding_answers().await } else { client.list_answers().await };
            if let Some(reported) = find_failure(&self.layout, &list.ok()?.answers)
                .filter(|reported| reported.reason == failure.reason)
            {
                failure.detail = reported.detail.or(failure.detail.take());
            }
        }
        Some(())
    }

    pub async fn build_report(&self, request: &ReportRequest) -> Result<Report, DashboardError> {
        let (layout, observation) = self.observe_mesh().await?;
        let epoch_s = self.handle.get_schedule_epoch_s();
        self.history.lock().await.1.build_report(&layout, (epoch_s, &observation), request)
    }

    /// Asks for a round at a device that no fault affects, and returns that device.
    pub async fn start_round(&self) -> Result<NodeId, DashboardError> {
        let (layout, observation) = self.observe_mesh().await?;
        let (states, mesh) = (observation.list_states(), &layout.mesh);
        let is_faulty =
            |node: &NodeId| observation.stopped.contains(node) || observation.corrupt.contains(node);
        let is_cut = |link: [NodeId; 2]| {
            observation.cut_links.iter().any(|cut| cut.iter().all(|end| link.contains(end)))
        };
        let find_component = |source: NodeId| {
            let search = PathSearch::new(mesh, [(source, 0)], |neighbor| {
                (!is_faulty(&neighbor.node)
                    && !is_cut(mesh.get_manifest().get_link(neighbor.link_index).nodes))
                .then_some(1)
            })
            .include_standby_links();
            Vec::from_iter(search.map(|(node, _)| node))
        };
        let mut components = mesh.get_nodes().filter(|node| !is_faulty(node)).map(find_component);
        let component = components.find(|nodes| 2 * nodes.len() > mesh.get_node_count()).unwrap_or_default();
        let candidates = component
            .into_iter()
            .filter(|node| !matches!(states[node.to_index()], State::Excluded | State::Suspended));
        let mut clients = candidates.filter_map(|node| Some((node, self.handle.get_client(node)?))).cycle();
        let Some((node, client)) =
            clients.nth(self.round_count.fetch_add(1, Ordering::Relaxed) % mesh.get_node_count())
        else {
            return Err(DashboardError::Unavailable(
                "No round can run, since most devices are stopped or cut off.".into(),
            ));
        };
        // The round continues after the wait has timed out.
        let options = WaitOptions { timeout_s: 0.0, fresh: true, min_round: 0 };
        match client.wait_for_answer(&layout.get_workflow().stages[0].name, options).await {
            Err(ClientError::Refused { report, .. }) if report.code == "wait_timeout" => Ok(node),
            result => Ok(result.map(|_| node)?),
        }
    }
}
