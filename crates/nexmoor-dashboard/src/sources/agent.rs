//! Observes the mesh through one agent: the figures from a temporary ledger, and the lists from the agent's latest round.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

use nexmoor_agent::Client;
use nexmoor_agent::types::{AnswerReport, StatusReport};
use nexmoor_core::archive::RETENTION_TIME;
use nexmoor_core::stage::Registry;
use nexmoor_core::{NodeId, Reason};
use nexmoor_ledger::{
    AgentSource, Ledger, LedgerError, POLL_INTERVAL, Recorder, RecorderEvent, find_allocation_stage,
    list_weaknesses,
};
use tempfile::TempDir;

use super::ledger::LedgerReader;
use super::{convert_answer, find_failure};
use crate::DashboardError;
use crate::layout::Layout;
use crate::observation::{Delay, HISTORY_CYCLE_COUNT, Membership, Observation, is_running};
use crate::snapshot::locate_cycle;
use crate::water::DeviceWater;

/// Shorter than the page's timeout, so that the page can tell a silent agent from a silent server.
const AGENT_TIMEOUT: Duration = Duration::from_secs(3);

type RecorderError = Mutex<Option<String>>;

pub(super) struct AttachedAgent {
    client: Client,
    pub reader: Mutex<LedgerReader>,
    /// Why the recorder's latest poll failed. Dropping it stops the recorder.
    recorder_error: Arc<RecorderError>,
    _directory: TempDir,
}

/// Polls the agent once, and deletes the cycles that neither the history shows nor the recorder would fetch again.
fn advance_recorder(
    (recorder, path): (&mut Recorder, &Path),
    source: &mut AgentSource,
    registry: &Registry,
) -> Result<(), LedgerError> {
    let row = match recorder.advance_recording(source, registry) {
        Ok(Some(RecorderEvent::Recorded(row))) => row,
        // Another mesh has been started at the agent's address.
        Ok(Some(RecorderEvent::VersionReissued { .. })) | Err(LedgerError::OtherMesh(_)) => {
            std::fs::remove_file(path)?;
            *recorder = Recorder::open(path)?;
            return Ok(());
        }
        result => return result.map(drop),
    };
    let mut ledger = Ledger::open_for_writing(path)?;
    let period = ledger.read_manifest(row.manifest_version)?.mesh.get_policy().period;
    ledger.delete_cycles(
        row.start_unix_s - (RETENTION_TIME + period * HISTORY_CYCLE_COUNT as u32).as_secs_f64(),
    )
}

fn run_recorder(
    (mut recorder, path): (Recorder, PathBuf),
    mut source: AgentSource,
    registry: &Registry,
    shared_error: &Weak<RecorderError>,
) {
    while let Some(shared_error) = shared_error.upgrade() {
        let error = advance_recorder((&mut recorder, &path), &mut source, registry).err();
        // The page's own requests report a silent agent.
        *shared_error.lock().unwrap_or_else(PoisonError::into_inner) =
            error.filter(|error| !matches!(error, LedgerError::Agent(_))).map(|error| error.to_string());
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Applies the lists of the agent's latest round, which may be later than the round of the figures.
fn apply_membership(layout: &Layout, answer: &AnswerReport, observation: &mut Observation) {
    let [excluded, absent, suspended] =
        [&answer.excluded, &answer.absent, &answer.suspended].map(|names| layout.find_nodes(names));
    for (device, weakness) in
        observation.devices.iter_mut().zip(list_weaknesses(&layout.mesh, &excluded, &suspended))
    {
        device.weakness = weakness;
    }
    observation.membership = Some(Membership { excluded, absent, suspended });
}

/// Applies the agent's own answers in the current cycle's binding round. The ledger cannot know that they have reached
/// a device which the round lists as absent.
fn apply_binding_answers(
    layout: &Layout,
    observer: NodeId,
    answers: &[AnswerReport],
    observation: &mut Observation,
) {
    let is_complete = answers.iter().all(|answer| !answer.reason.is_some_and(is_running));
    let Some(cycle) = answers.first().and_then(|answer| answer.binding_cycle).filter(|_| is_complete) else {
        return;
    };
    if !observation.cycles.contains_key(&cycle) {
        observation.is_fetching = true;
        if let failure @ Some(_) = find_failure(layout, answers) {
            observation.cycles.entry(cycle).or_default().failure = failure;
        }
        return;
    }
    let own_answers = Vec::from_iter(answers.iter().map(convert_answer));
    if let Some(delivery) = observation.delivery.as_mut().filter(|delivery| delivery.cycle == cycle)
        && let Some(allocation) =
            find_allocation_stage(layout.get_workflow()).and_then(|index| own_answers.get(index))
    {
        let water = &mut delivery.devices[observer.to_index()];
        *water = DeviceWater { volumes: water.volumes, ..DeviceWater::from_answer(*allocation) };
    }
    if observation.round.is_some() {
        let device = &mut observation.devices[observer.to_index()];
        (device.answers, device.has_own_answers) = (own_answers, true);
    }
}

fn apply_status(
    layout: &Layout,
    status: StatusReport,
    binding_answers: &[AnswerReport],
    observation: &mut Observation,
) {
    for answer in status.answers.iter().take(1) {
        if answer.records_digest.is_some() {
            apply_membership(layout, answer, observation);
        }
        if answer.reason == Some(Reason::MissingDevices) {
            observation.delay = Delay::MissingDevices(layout.find_nodes(&answer.missing));
        }
    }
    if !status.is_in_contact {
        (observation.delay, observation.membership) = (Delay::OutOfContact, None);
    }
    observation.corrupt = layout.find_nodes(&status.suspects);
    if let Some(observer) = layout.observer {
        apply_binding_answers(layout, observer, binding_answers, observation);
        let unresponsive =
            status.neighbors.iter().filter(|neighbor| !neighbor.is_responsive && !neighbor.is_standby);
        observation.cut_links = unresponsive
            .filter_map(|neighbor| Some([observer, layout.index.get_node(&neighbor.device.0)?]))
            .collect();
        observation.devices[observer.to_index()].problems = status.problems;
    }
}

impl AttachedAgent {
    pub fn new(client: Client, registry: Registry) -> Result<Self, DashboardError> {
        let directory = tempfile::Builder::new().prefix("nexmoor-dashboard-").tempdir()?;
        let (path, recorder_error) = (directory.path().join("ledger.sqlite"), Arc::default());
        let (recorder, source) = ((Recorder::open(&path)?, path.clone()), AgentSource::new(client.clone())?);
        let (shared_error, reader) =
            (Arc::downgrade(&recorder_error), LedgerReader::open(&path, registry.clone())?);
        std::thread::Builder::new()
            .name("recorder".into())
            .spawn(move || run_recorder(recorder, source, &registry, &shared_error))?;
        Ok(Self {
            client: client.with_timeout(AGENT_TIMEOUT),
            reader: Mutex::new(reader),
            recorder_error,
            _directory: directory,
        })
    }

    pub async fn observe_mesh(&self) -> Result<(Arc<Layout>, Observation), DashboardError> {
        let client = &self.client;
        let (status, archive, binding) =
            tokio::try_join!(client.get_status(), client.get_archive(), client.list_binding_answers())?;
        if let Some(error) = &*self.recorder_error.lock().unwrap_or_else(PoisonError::into_inner) {
            return Err(DashboardError::Unavailable(format!("The figures cannot be fetched: {error}.")));
        }
        let mut reader = self.reader.lock().unwrap_or_else(PoisonError::into_inner);
        let layout = match reader.reopen_file().and_then(|()| reader.find_agent_layout(&archive)) {
            Ok(Some(layout)) => layout,
            Ok(None) | Err(LedgerError::Open { .. }) => {
                return Err(DashboardError::Unavailable("The map is being loaded from the agent.".into()));
            }
            Err(error) => return Err(error.into()),
        };
        let mut observation = reader.read_observation(&layout, archive.mesh_unix_s, 0)?;
        let (cycle, _) = locate_cycle(&layout, archive.mesh_unix_s);
        if archive.latest_binding_cycle.is_some_and(|latest| latest + 1 < cycle) {
            observation.delay = Delay::Stalled;
        }
        apply_status(&layout, status, &binding.answers, &mut observation);
        Ok((layout, observation))
    }
}
