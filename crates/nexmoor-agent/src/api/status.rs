//! Describes the agent, the workflow and the mesh.

use std::sync::{Arc, Mutex, PoisonError, Weak};

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use nexmoor_core::crypto::Digest;
use nexmoor_core::manifest::{Committee, Configuration};
use nexmoor_core::{Instant, Mesh, NodeId};
use utoipa_axum::routes;

use super::answers::{report_answer, report_answers};
use super::{ApiError, Routes};
use crate::DeviceName;
use crate::driver::Driver;
use crate::handle::AgentHandle;
use crate::operator_values::{find_value_problems, report_operator_values};
use crate::problems::{find_absence_problem, find_problems};
use crate::types::{
    CommitteeReport, CommitteeRole, DeviceHealthReport, MeshReport, NeighborReport, StatusReport,
    StorageReport, WaitOptions, WorkflowReport,
};

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_status)).routes(routes!(get_workflow)).routes(routes!(get_mesh))
}

fn report_committee(mesh: &Mesh, role: CommitteeRole, committee: &Committee) -> CommitteeReport {
    CommitteeReport {
        role,
        members: DeviceName::from_nodes(mesh, &committee.members),
        quorum: committee.quorum,
    }
}

/// Reports the committees of which `node` is a member.
fn report_memberships(mesh: &Mesh, configuration: &Configuration, node: NodeId) -> Vec<CommitteeReport> {
    let roots = configuration.roots.iter().map(|root| (CommitteeRole::Root, root));
    let regions =
        configuration.regions.iter().flat_map(|sites| &sites.0).map(|site| (CommitteeRole::Replicas, site));
    let committees =
        [(CommitteeRole::Council, &configuration.council)].into_iter().chain(roots).chain(regions);
    committees
        .filter(|(_, committee)| committee.contains(node))
        .map(|(role, committee)| report_committee(mesh, role, committee))
        .collect()
}

pub(crate) fn report_status(driver: &Driver) -> StatusReport {
    let (mesh, now) = (driver.get_mesh(), driver.get_now());
    let status = driver.agent.get_status(now);
    let field_names = mesh.get_manifest().workflow.inputs.iter().map(|field| field.name.clone());
    let neighbors = status.neighbors.iter().map(|neighbor| NeighborReport {
        device: DeviceName::from_node(mesh, neighbor.node),
        address: driver.links.get_address(neighbor.node).map(|address| address.to_string()),
        is_standby: neighbor.is_standby,
        is_responsive: neighbor.is_responsive,
        is_caught: neighbor.has_sent_corrupt_data,
        has_key_mismatch: !neighbor.is_responsive && driver.agent.has_rejected_handshake(neighbor.node),
        other_link_version: neighbor.link.other_link_version.filter(|_| !neighbor.is_responsive),
        conflicting_log_id: driver
            .agent
            .find_conflicting_log_id(neighbor.node)
            .map(|log_id| log_id.to_string()),
        manifest_conflicts: driver
            .agent
            .list_manifest_conflicts(neighbor.node)
            .into_iter()
            .map(Into::into)
            .collect(),
        round_trip_ms: neighbor.link.round_trip_time.as_micros() as f64 / 1e3,
        loss: (f64::from(neighbor.link.loss) * 1e3).round() / 1e3,
        bits_per_second: neighbor.link.bits_per_second,
        backoff_ms: neighbor.link.backoff.as_micros() as f64 / 1e3,
        reduced_frame_bytes: Some(neighbor.link.max_frame_bytes)
            .filter(|limit| *limit < mesh.get_manifest().radio.max_frame_bytes.into()),
    });
    let suspects = status.neighbors.iter().filter(|neighbor| neighbor.has_sent_corrupt_data);
    let has_replicas = mesh.get_policy().input_replicas > 0;
    let term = status.configuration.get_sites(mesh, mesh.get_node_region(driver.get_node())).0.first();
    let latest_answer = (driver.agent.get_answers().first().filter(|answer| answer.records_digest.is_some()))
        .or(driver.agent.get_last_settled_answer(0));
    let mut report = StatusReport {
        device: DeviceName::from_node(mesh, driver.get_node()),
        release: env!("CARGO_PKG_VERSION").into(),
        upgrade: driver.releases.get_status().into(),
        is_repeater: mesh.get_manifest().devices[driver.get_node().to_index()].is_repeater,
        manifest_version: mesh.get_manifest().version,
        log_id: driver.agent.get_log_id().map(|log_id| log_id.to_string()),
        update: driver.report_update(),
        is_retiring: driver.agent.is_retiring(),
        uptime_s: (now - Instant(0)).as_secs_f64(),
        mesh_time_unix_s: driver.agent.get_mesh_time(now).as_secs_f64(),
        round: status.round.0,
        incarnation: status.incarnation,
        is_catching_up: status.is_catching_up,
        is_in_contact: status.is_in_contact,
        is_log_stalled: status.is_log_stalled,
        is_epoch_required: (driver.agent.find_decided_council())
            .is_some_and(|council| council.check_retirements(mesh.get_manifest()).is_err()),
        acknowledgment_timeout_s: Some(
            driver.agent.get_acknowledgment_timeout().as_secs_f64().min(WaitOptions::MAX_TIMEOUT_S),
        ),
        operator: report_operator_values(&driver.agent.get_command_status()),
        council: Some(report_committee(mesh, CommitteeRole::Council, &status.configuration.council)),
        input: status.input.map(|values| field_names.zip(values).collect()),
        input_age_s: status.input_age.map(|age| age.as_secs_f64()),
        stored_version: status.stored_version.map(Into::into),
        acknowledged_version: status.acknowledged_version.map(Into::into),
        refused_inputs: driver.submissions.refused_inputs.clone(),
        replicas: term
            .filter(|_| has_replicas)
            .map(|term| report_committee(mesh, CommitteeRole::Replicas, term)),
        committees: report_memberships(mesh, &status.configuration, driver.get_node()),
        unavailable_devices: (driver.agent.get_readiness(now).iter())
            .flat_map(|readiness| readiness.unavailable.iter())
            .map(|node| DeviceName::from_node(mesh, node))
            .collect(),
        suspects: suspects.map(|neighbor| DeviceName::from_node(mesh, neighbor.node)).collect(),
        neighbors: neighbors.collect(),
        pending_bytes: status.pending_bytes,
        is_airtime_exhausted: status.pending_bytes > 0
            && status.neighbors.iter().any(|neighbor| neighbor.link.is_budget_exhausted),
        storage: StorageReport {
            manifest_write_error: driver.fleet.get_write_error(),
            ..driver.storage.clone()
        },
        answers: report_answers(driver, report_answer),
        problems: Vec::new(),
        mesh_problems: Vec::from_iter(latest_answer.and_then(|answer| find_absence_problem(mesh, answer))),
    };
    let (health, policy) = (driver.agent.build_health_report(), mesh.get_policy());
    let (cycle, _) = policy.locate_cycle(std::time::Duration::from_millis(health.unix_ms));
    report.problems = find_problems(
        &report,
        (&mesh.get_manifest().workflow, &DeviceHealthReport::from_report(mesh, &health)),
        crate::problems::InputFaults {
            is_superseded: driver.submissions.is_input_superseded,
            is_dropped: status.is_input_dropped,
            is_expired: status.is_input_expired,
            has_conflict: status.has_input_conflict,
            stale_age_s: crate::compute_stale_age_s(policy, cycle),
        },
        &DeviceName::from_nodes(mesh, &status.awaited_devices),
        &DeviceName::from_nodes(mesh, &status.members_with_disk_faults),
    );
    report.problems.extend(status.oversized_message_bytes.map(crate::problems::describe_oversized_message));
    let sensors = driver.agent.list_stuck_sensors().into_iter();
    report
        .problems
        .extend(sensors.map(|sensor| crate::problems::describe_stuck_sensor(&report.device, sensor)));
    report.problems.extend(driver.archive_writer.find_problem());
    report.problems.extend(find_value_problems(&report.operator, report.is_catching_up));
    report
}

/// Read the agent's state and diagnosis.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, description = "The status", body = StatusReport)))]
async fn get_status(State(handle): State<AgentHandle>) -> Result<Json<StatusReport>, ApiError> {
    Ok(Json(handle.call_driver(|driver| report_status(driver)).await?))
}

/// Read the workflow's fields, stages and schedule.
#[utoipa::path(get, path = "/v1/workflow", responses(
    (status = 200, description = "The workflow", body = WorkflowReport),
))]
async fn get_workflow(State(handle): State<AgentHandle>) -> Result<Json<WorkflowReport>, ApiError> {
    Ok(Json(handle.call_driver(|driver| WorkflowReport::from_mesh(driver.get_mesh())).await?))
}

/// Read the mesh's devices and links.
#[utoipa::path(get, path = "/v1/mesh", responses((status = 200, description = "The mesh", body = MeshReport)))]
async fn get_mesh(State(handle): State<AgentHandle>) -> Result<impl IntoResponse, ApiError> {
    let mesh = handle.call_driver(|driver| driver.agent.get_mesh().clone()).await?;
    Ok(([(header::CONTENT_TYPE, "application/json")], Bytes::from_owner(MeshDocument::from_mesh(&mesh))))
}

/// The JSON of a [`MeshReport`]. Concurrent replies share it, so clients that do not read cost one copy in total.
struct MeshDocument(Arc<Vec<u8>>);

impl MeshDocument {
    fn from_mesh(mesh: &Mesh) -> Self {
        static LATEST: Mutex<(Option<Digest>, Weak<Vec<u8>>)> = Mutex::new((None, Weak::new()));
        let mut latest = LATEST.lock().unwrap_or_else(PoisonError::into_inner);
        let bytes = latest.1.upgrade().filter(|_| latest.0 == Some(mesh.get_digest())).unwrap_or_else(|| {
            Arc::new(
                serde_json::to_vec(&MeshReport::from_mesh(mesh)).expect("a mesh report has only string keys"),
            )
        });
        *latest = (Some(mesh.get_digest()), Arc::downgrade(&bytes));
        Self(bytes)
    }
}

impl AsRef<[u8]> for MeshDocument {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}
