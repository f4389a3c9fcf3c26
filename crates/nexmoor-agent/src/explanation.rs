//! What each partial answer and each fault means to an operator, and what to do about it.
//!
//! The API, `nexmoor status` and the dashboard all show these texts.

use nexmoor_core::Reason;

use crate::types::{Problem, StatusReport, UpdateReport};

/// The meaning of a [`Reason`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Explanation {
    /// Why the answer is partial.
    pub cause: &'static str,
    /// What to do.
    pub remedy: &'static str,
}

/// Returns the meaning of `reason`.
pub fn explain_reason(reason: Reason) -> Explanation {
    let (cause, remedy) = match reason {
        Reason::CatchingUp => (
            "The agent has started and is recovering its state from its neighbors.",
            "Wait a few seconds. If it persists, check that the neighbors are running and reachable.",
        ),
        Reason::NoRound => {
            ("No round has started yet.", "Submit an input, or wait for the next scheduled round.")
        }
        Reason::InProgress => ("The mesh is computing this stage.", "Wait for the round to finish."),
        Reason::WaitingForUpstream => (
            "A stage that this one reads is not settled at this device.",
            "Read the reason of the first partial stage.",
        ),
        Reason::MissingDevices => (
            "Some devices have not reported in this round, and they may hold acknowledged inputs.",
            "Check the power and radio of the missing devices, or retire them. After absence_timeout, a quorum \
             of the devices settles without them.",
        ),
        Reason::NoContributors => ("No device has an input.", "Submit an input with `nexmoor submit`."),
        Reason::MissingParameter => {
            ("A parameter that this stage needs has no value.", "Set it with `nexmoor set-parameter`.")
        }
        Reason::Infeasible => (
            "The problem has no solution, as when the devices' minimums add up to more than the quota.",
            "Correct the minimums of the devices that the detail names, or raise the quota or cap.",
        ),
        Reason::NewerInput => (
            "This device holds an input or a parameter that is newer than the answer.",
            "Wait for the next round, which includes it.",
        ),
        Reason::RoundOverdue => (
            "The next scheduled round is late, so this answer is out of date.",
            "Check this device's radio links and its clock.",
        ),
        Reason::CorruptNeighbor => (
            "A neighbor sends corrupt data, and this device has too few independent links to be guaranteed \
             correct against it.",
            "Repair or retire that neighbor, or add links. weak_nodes = \"settle_if_verified\" settles on the \
             certificate alone.",
        ),
        Reason::WeakTopology => (
            "This device has too few independent links, and either a neighbor has not confirmed the result or \
             weak_nodes is \"always_partial\".",
            "Check the neighbors, or add the links that `nexmoor plan` suggests. weak_nodes = \
             \"settle_if_verified\" settles on the certificate alone.",
        ),
        Reason::NotCounted => (
            "The mesh excluded this device or settled without it, so its input is not in the answer.",
            "If it is excluded, repair its firmware. It counts again once it is reachable and sends valid data.",
        ),
        Reason::Unverified => (
            "This stage's method cannot be verified against corrupt devices.",
            "Choose a certified method, or set assume_no_corrupt_devices = true in the workflow.",
        ),
        Reason::NotConverged => (
            "The error bound is above the workflow's tolerance.",
            "Wait for more iterations, or choose a faster method for this stage.",
        ),
        Reason::ProcessorError => (
            "The stage's processor returned an error or a non-finite value.",
            "Read the answer's detail, and correct the stage's settings or the processor.",
        ),
    };
    Explanation { cause, remedy }
}

/// Lists the faults that the other fields of `status` show.
pub(crate) fn find_problems(status: &StatusReport) -> Vec<Problem> {
    let mut problems = Vec::new();
    let mut add_problem = |code: &str, explanation: String, remedy: &str| {
        problems.push(Problem { code: code.into(), explanation, remedy: remedy.into() });
    };
    if let Some(error) = &status.storage.write_error {
        add_problem(
            "write_failed",
            format!("The data directory cannot be written, so submissions fail: {error}."),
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
            "Make the data directory writable, or install a release that has the workflow's processors.",
        );
    }
    if !status.is_in_contact {
        let has_mismatch = status
            .neighbors
            .iter()
            .any(|neighbor| neighbor.has_key_mismatch || !neighbor.manifest_conflicts.is_empty());
        add_problem(
            "out_of_contact",
            "The device is out of contact with the mesh, so submissions are stored but not acknowledged."
                .into(),
            if has_mismatch {
                "Give it the same plan as its neighbors. Stored values count once contact returns."
            } else {
                "Check its radio and its neighbors. Stored values count once contact returns."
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
    for neighbor in &status.neighbors {
        let name = &neighbor.device;
        if neighbor.address.is_none() {
            add_problem(
                "neighbor_unresolved",
                format!("Neighbor {name} has no UDP address that this device can use."),
                "Check its address in nodes.csv, its IP version and name resolution on this device.",
            );
        } else if neighbor.has_key_mismatch {
            add_problem(
                "neighbor_key_mismatch",
                format!(
                    "Frames from neighbor {name} arrive and fail authentication: its keys differ from those in \
                     this manifest, it lists another key for this device, or its release has another link format."
                ),
                "Install both devices from the same plan directory, with the same release.",
            );
        } else if !neighbor.is_responsive {
            add_problem(
                "neighbor_unresponsive",
                format!("Neighbor {name} does not respond."),
                "Check its power, its agent and the radio link.",
            );
        } else if !neighbor.manifest_conflicts.is_empty() {
            let (version, parts) = (status.manifest_version, neighbor.manifest_conflicts.join(", "));
            add_problem(
                "neighbor_manifest_conflict",
                format!(
                    "Neighbor {name} runs another manifest with version {version}, which differs in: {parts}."
                ),
                "Run `nexmoor plan` again in the plan directory to keep, and then `nexmoor update-manifest`.",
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
                "Repair its firmware or retire it.",
            );
        }
    }
    problems
}
