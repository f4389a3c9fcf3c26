//! The faults that an agent's status shows, each with its remedy.

use nexmoor_core::health::LinkCondition;
use nexmoor_core::link::LINK_VERSION;
use nexmoor_core::manifest::{Policy, Workflow};
use nexmoor_core::{Answer, Mesh, NodeId, Reason};

use crate::DeviceName;
use crate::explanation::explain_reason;
use crate::types::{
    CommitteeReport, DeviceHealthReport, MeasuredLinkReport, NeighborReport, Problem, RefusalReport,
    StatusReport, UpdateReport,
};

/// An input is stale after this many periods.
pub const STALE_PERIOD_COUNT: f64 = 3.0;

/// Returns the age above which an input is stale in `cycle`. A plan's `period` applies only from a later cycle on, so the
/// longest of the recent cycles counts.
pub fn compute_stale_age_s(policy: &Policy, cycle: u64) -> f64 {
    let recent_cycles = cycle.saturating_sub(STALE_PERIOD_COUNT as u64)..=cycle;
    let period = recent_cycles.map(|cycle| policy.get_segment(cycle).period).fold(policy.period, Ord::max);
    STALE_PERIOD_COUNT * period.as_secs_f64()
}

/// The most devices or links that an explanation names.
const MAX_LISTED_COUNT: usize = 12;

/// Takes a problem's code, explanation and remedy.
type ProblemSink<'a> = &'a mut dyn FnMut(&str, String, &str);

/// What is wrong with the stored input, beyond what a [`StatusReport`] shows.
#[derive(Clone, Copy)]
pub(crate) struct InputFaults {
    pub is_superseded: bool,
    pub is_dropped: bool,
    pub is_expired: bool,
    pub has_conflict: bool,
    /// The current [`compute_stale_age_s`].
    pub stale_age_s: f64,
}

/// Lists the faults that the other fields of `status` show.
pub(crate) fn find_problems(
    status: &StatusReport,
    (workflow, health): (&Workflow, &DeviceHealthReport),
    input_faults: InputFaults,
    awaited_devices: &[DeviceName],
    members_with_disk_faults: &[DeviceName],
) -> Vec<Problem> {
    let mut problems = Vec::new();
    let mut add_problem = |code: &str, explanation: String, remedy: &str| {
        problems.push(Problem { code: code.into(), neighbor: None, explanation, remedy: remedy.into() });
    };
    find_device_problems(status, &mut add_problem);
    for neighbor in &status.neighbors {
        let link = health.links.iter().find(|link| link.neighbor == neighbor.device);
        find_neighbor_problems(status, neighbor, link, &mut |code, explanation, remedy| {
            let neighbor = Some(neighbor.device.clone());
            problems.push(Problem { code: code.into(), neighbor, explanation, remedy: remedy.into() });
        });
    }
    let mut add_problem = |code: &str, explanation: String, remedy: &str| {
        problems.push(Problem { code: code.into(), neighbor: None, explanation, remedy: remedy.into() });
    };
    for release in status.upgrade.decided.iter().chain(&status.upgrade.staged) {
        if let Some(cause) = &release.refusal {
            add_problem(
                "release_refused",
                format!("Release {} cannot run on this device: {cause}.", release.id),
                "Remove that cause, or sign and stage a release with an executable for this device.",
            );
        }
    }
    find_input_problems(status, workflow, input_faults, &mut add_problem);
    if !awaited_devices.is_empty() {
        let names = awaited_devices.iter().map(ToString::to_string).collect::<Vec<_>>().join(" ");
        add_problem(
            "switch_pending",
            format!("The manifest's first decision waits for some of these devices: {names}."),
            "If this lasts, restore them, or plan a new epoch with `--lost` for them and for the earlier lost devices. \
             Added and wiped members of the council vote only after `nexmoor start`.",
        );
    }
    if !members_with_disk_faults.is_empty() {
        let names = members_with_disk_faults.iter().map(ToString::to_string).collect::<Vec<_>>().join(" ");
        add_problem(
            "member_disk_failed",
            format!(
                "These committee members cannot sign, since their writes fail or take too long: {names}."
            ),
            "Free disk space on them, make their data directories writable or replace their disks.",
        );
    }
    problems
}

/// Returns the problem of `device`, whose input `field` has had `value` for `duration`.
pub(crate) fn describe_stuck_sensor(
    device: &DeviceName,
    (field, value, duration): (String, f64, std::time::Duration),
) -> Problem {
    Problem {
        code: "input_unchanged".into(),
        neighbor: None,
        explanation: format!("Every reading of {field} has been {value} for {} s.", duration.as_secs()),
        remedy: format!(
            "Check the sensor. Until it is repaired, `nexmoor ignore-input {device} {field}` substitutes the mean."
        ),
    }
}

fn find_input_problems(
    status: &StatusReport,
    workflow: &Workflow,
    faults: InputFaults,
    add_problem: ProblemSink<'_>,
) {
    const REMEDY: &str = "Check the sensor and the program that submits its readings.";
    if faults.is_superseded {
        add_problem(
            "input_superseded",
            "The data directory was empty, damaged or an old copy, so the acknowledged input in the mesh has replaced its input."
                .into(),
            "Submit the current input again.",
        );
    }
    if let Some(RefusalReport { count, last_error }) =
        status.refused_inputs.as_ref().filter(|_| !status.is_repeater)
    {
        add_problem(
            "input_refused",
            format!("The latest input was refused ({count} in a row): {last_error}."),
            REMEDY,
        );
    }
    let max_age_s = workflow.policy.max_input_age.map_or(f64::INFINITY, |age| age.as_secs_f64());
    match status.input_age_s {
        _ if faults.has_conflict => {
            let explanation = explain_reason(Reason::InputConflict);
            add_problem("input_conflict", explanation.cause.into(), explanation.remedy);
        }
        _ if faults.is_dropped && !status.is_repeater => add_problem(
            "input_dropped",
            "The stored input does not count, since it lacks a field of the running manifest or exceeds its limits.".into(),
            "Submit a valid input, or plan the former limits again.",
        ),
        Some(age_s) if age_s.floor() > max_age_s => add_problem(
            "input_expired",
            format!(
                "The input is {age_s:.0} s old and no longer counts, since max_input_age is {max_age_s} s."
            ),
            REMEDY,
        ),
        _ if faults.is_expired && max_age_s.is_finite() => add_problem(
            "input_expired",
            format!(
                "The input no longer counts, since a step of the clocks or a restart hides whether it is within the max_input_age of {max_age_s} s."
            ),
            "Submit the current input again.",
        ),
        Some(age_s) if age_s > faults.stale_age_s => add_problem(
            "input_stale",
            format!(
                "The input is {age_s:.0} s old, which is over {STALE_PERIOD_COUNT} periods, and still counts."
            ),
            "Check the sensor and its program, or withdraw the input with `nexmoor submit --delete`.",
        ),
        None if !workflow.inputs.is_empty() && !status.is_repeater && !status.is_catching_up => {
            add_problem("no_input", "The device has no input, so it does not contribute.".into(), REMEDY);
        }
        _ => {}
    }
    if status
        .operator
        .suspension
        .as_ref()
        .is_some_and(|suspension| suspension.devices.contains(&status.device))
    {
        add_problem(
            "suspended",
            "The operator has suspended this device, so its input does not count.".into(),
            "Run `nexmoor resume` for it once it is repaired.",
        );
    }
}

/// Returns the problem of a device that has dropped a message of `byte_count` bytes for its length.
pub(crate) fn describe_oversized_message(byte_count: usize) -> Problem {
    Problem {
        code: "message_too_long".into(),
        neighbor: None,
        explanation: format!(
            "The device cannot send a message of {byte_count} bytes, so the rounds may stop. Do not suspend any device for this."
        ),
        remedy: "Plan again with a lower region_size, fewer stages or a smaller model. If no round is decided, add `--new-epoch`."
            .into(),
    }
}

fn find_device_problems(status: &StatusReport, add_problem: ProblemSink<'_>) {
    if let Some(error) = &status.storage.write_error {
        add_problem(
            "write_failed",
            format!("The data directory cannot be written, so submissions fail: {error}."),
            "Free disk space, make the directory writable or replace the disk.",
        );
    }
    if let Some(error) = &status.storage.manifest_write_error {
        add_problem(
            "manifest_not_stored",
            format!(
                "The newest manifest is only in memory, so after a restart the device has to fetch it over the links of an \
                 earlier one: {error}."
            ),
            "Free disk space, make the directory writable or replace the disk.",
        );
    }
    if let Some(damage) = &status.storage.damage {
        add_problem(
            "storage_damaged",
            format!("The stored state was damaged when the agent started: {damage}."),
            "Check the stored input. If this recurs without a power loss, replace the disk.",
        );
    }
    if let Some(UpdateReport { version, error: Some(error), .. }) = &status.update {
        add_problem(
            "update_failed",
            format!("The device cannot switch to manifest version {version}: {error}."),
            "Give the device its new address, or install a release that has the \
             workflow's processors. If the plan is at fault, submit a corrected one with a higher version.",
        );
    }
    if status.is_epoch_required {
        add_problem(
            "epoch_required",
            format!(
                "Manifest version {} retires or replaces a quorum of the council, which could go on allocating the quota \
                 by itself, so no round starts.",
                status.manifest_version
            ),
            "Turn the retired and replaced devices off. Then run `nexmoor plan --new-epoch`, `nexmoor update-manifest` and \
             `nexmoor start`.",
        );
    }
    if status.log_id.is_none() {
        return add_problem(
            "not_started",
            "The mesh has not been started, or this device has an empty disk and has not heard of the start."
                .into(),
            "If the mesh is new, run `nexmoor start PLAN_DIRECTORY` once its agents run. If it has run before, check \
             this device's links. If it has lost all of its disks, start a new epoch: `nexmoor plan --new-epoch`, then \
             `nexmoor update-manifest` and `nexmoor start`.",
        );
    }
    let has_version_mismatch = status.neighbors.iter().any(|neighbor| neighbor.other_link_version.is_some());
    // A wiped council member is out of contact for as long as the log stalls, whatever its radio does.
    let is_only_stalled = status.is_log_stalled
        && status.neighbors.iter().all(|neighbor| neighbor.is_responsive || neighbor.is_standby);
    if !status.is_in_contact && !is_only_stalled {
        let has_mismatch = status
            .neighbors
            .iter()
            .any(|neighbor| neighbor.has_key_mismatch || !neighbor.manifest_conflicts.is_empty());
        add_problem(
            "out_of_contact",
            "The device is catching up or cannot reach a quorum of the council, so submissions are stored but not acknowledged."
                .into(),
            if has_version_mismatch {
                "Install the same release on all devices. Stored values count once contact returns."
            } else if has_mismatch {
                "Give it the same plan as its neighbors. Stored values count once contact returns."
            } else {
                "Check its radio and its neighbors. Stored values count once contact returns."
            },
        );
    }
    if let Some(CommitteeReport { members, quorum, .. }) =
        status.council.as_ref().filter(|_| status.is_log_stalled)
    {
        let names = members.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ");
        add_problem(
            "log_stalled",
            format!(
                "No round is being decided. The council ({names}) may have lost its quorum of {quorum}: a member \
                 cannot vote if it is dead, cut off from this device, or has a full or wiped disk."
            ),
            if has_version_mismatch {
                "Install the same release on all devices."
            } else {
                "A degraded link can delay a few cycles; `nexmoor explain` names it. If this lasts, restore the members' power and \
             links. After a new epoch, or a plan that adds members, run `nexmoor start`. If \
             that cannot give a quorum, start a new epoch: `nexmoor plan --new-epoch`, with `--lost` for the dead \
             devices, then `nexmoor update-manifest` and `nexmoor start`."
            },
        );
    }
    if status.is_airtime_exhausted {
        add_problem(
            "airtime_exhausted",
            format!(
                "The device has used up its airtime budget, and {} bytes wait for it.",
                status.pending_bytes
            ),
            "Publish less, lengthen the workflow's period, or raise duty_cycle if the regulations allow it.",
        );
    }
}

fn find_neighbor_problems(
    status: &StatusReport,
    neighbor: &NeighborReport,
    link: Option<&MeasuredLinkReport>,
    add_problem: ProblemSink<'_>,
) {
    let name = &neighbor.device;
    if neighbor.address.is_none() {
        add_problem(
            "neighbor_unresolved",
            format!("Neighbor {name} has no UDP address that this device can use."),
            "Check its address in nodes.csv, its IP version and name resolution on this device.",
        );
    } else if let Some(version) = neighbor.other_link_version {
        let (age, target) =
            if version < LINK_VERSION { ("an earlier", "that neighbor") } else { ("a later", "this device") };
        add_problem(
            "version_mismatch",
            format!(
                "Neighbor {name} runs {age} release, whose links cannot connect to link version {LINK_VERSION}."
            ),
            &format!("Upgrade {target}, and keep its directory and its data."),
        );
    } else if neighbor.has_key_mismatch {
        add_problem(
            "neighbor_key_mismatch",
            format!(
                "Frames from neighbor {name} arrive and fail authentication: its keys differ from those in \
                     this manifest, or it lists another key for this device."
            ),
            "Install both devices from the same plan directory.",
        );
    } else if !neighbor.is_responsive && !neighbor.is_standby {
        add_problem(
            "neighbor_unresponsive",
            format!("Neighbor {name} does not respond."),
            "Check its power, its agent, its release and the radio link.",
        );
    } else if let Some(log_id) = &neighbor.conflicting_log_id {
        add_problem(
            "log_conflict",
            format!(
                "Neighbor {name} belongs to log {log_id} by another start than this device, so their link is unused. \
                     The mesh was started twice, from two copies of its plan directory."
            ),
            "Stop every agent of the start that you give up, and empty their data directories. If the others have no \
                 quorum, start a new epoch from the plan directory that recorded their start.",
        );
    } else if !neighbor.manifest_conflicts.is_empty() {
        let (version, parts) = (status.manifest_version, neighbor.manifest_conflicts.join(", "));
        add_problem(
            "neighbor_manifest_conflict",
            format!(
                "Neighbor {name} runs another manifest with version {version}, which differs in: {parts}."
            ),
            "Run `nexmoor plan` again in the plan directory to keep, and then `nexmoor update-manifest`. If rounds \
                 have settled under one of the two manifests, keep its directory.",
        );
    }
    if let Some(link) =
        link.filter(|link| neighbor.is_responsive && link.condition == LinkCondition::Degraded)
    {
        add_problem(
            "link_degraded",
            format!(
                "The link to neighbor {name} has {}, where the plan has {}.",
                link.measured, link.planned
            ),
            "Check its antennas and interference. If it stays so, state its quality in links.csv and plan again.",
        );
    }
    if let Some(frame_bytes) = neighbor.reduced_frame_bytes {
        add_problem(
            "neighbor_loses_long_frames",
            format!(
                "The link to neighbor {name} loses long frames, so they are limited to {frame_bytes} bytes."
            ),
            "Check the link's MTU against max_frame_bytes, and its signal strength and interference.",
        );
    }
    if neighbor.is_caught {
        add_problem(
            "neighbor_corrupt",
            format!("Neighbor {name} sends corrupt data."),
            "Repair its firmware, or run `nexmoor suspend` for it.",
        );
    }
}

/// Returns the first names of `names`, and the number of the others.
fn format_names(names: &[String]) -> String {
    let listed = names[..names.len().min(MAX_LISTED_COUNT)].join(", ");
    match names.len().saturating_sub(MAX_LISTED_COUNT) {
        0 => listed,
        remaining_count => format!("{listed} and {remaining_count} more"),
    }
}

/// Returns the problem of the devices that the round of `answer` has not heard, with the links that lead to them.
pub(crate) fn find_absence_problem(mesh: &Mesh, answer: &Answer) -> Option<Problem> {
    let get_name = |node: NodeId| DeviceName::from_node(mesh, node).0;
    let list_links = |node: &NodeId| {
        let neighbors = mesh.get_neighbors(*node).iter();
        let present = neighbors.filter(|neighbor| answer.absent.binary_search(&neighbor.node).is_err());
        Vec::from_iter(present.map(|neighbor| format!("{} to {}", get_name(neighbor.node), get_name(*node))))
    };
    let names = Vec::from_iter(answer.absent.iter().copied().map(get_name));
    (!names.is_empty()).then(|| Problem {
        code: "devices_absent".into(),
        neighbor: None,
        explanation: format!(
            "Round {} has not heard {} of {} devices, which are off or cut off: {}. The links that lead to them: {}.",
            answer.round.0,
            names.len(),
            mesh.get_node_count(),
            format_names(&names),
            format_names(&Vec::from_iter(answer.absent.iter().flat_map(list_links))),
        ),
        remedy: "Check the power and the radios at those links; `nexmoor status --device NAME` asks a device or its \
                 neighbors. Their last inputs still count, until you run `nexmoor suspend` for them."
            .into(),
    })
}
