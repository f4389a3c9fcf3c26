//! Follows the status: logs when a problem begins and ends, and passes the device's own problems to its health reports.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nexmoor_core::health::DeviceHealth;
use nexmoor_core::{Agent, Instant};
use tracing::{info, warn};

use crate::DeviceName;
use crate::types::{Problem, StatusReport, UpgradeReport};

/// The least time between two checks. A check waits for the next pass of the event loop, and causes none.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The problems that a device reports, and their meanings. The others concern the whole mesh, or show in its links.
const REPORTED_PROBLEMS: [(&str, &str); 25] = [
    ("write_failed", "its data directory cannot be written"),
    ("archive_unwritable", "its archive files cannot be written"),
    ("message_too_long", "it cannot send a message for its length"),
    ("command_refused", "it has stored an operator command that no round will take"),
    ("storage_damaged", "its stored state was damaged at the start"),
    ("update_failed", "it cannot switch to the new manifest"),
    ("manifest_not_stored", "its manifest is only in memory"),
    ("release_refused", "a staged release cannot run on it"),
    ("airtime_exhausted", "it has used up its airtime budget"),
    ("neighbor_unresolved", "a neighbor has no usable address"),
    ("version_mismatch", "a neighbor runs a release that cannot connect"),
    ("neighbor_key_mismatch", "a neighbor's frames fail authentication"),
    ("log_conflict", "a neighbor belongs to another start of the mesh"),
    ("neighbor_manifest_conflict", "a neighbor runs another manifest with the same version"),
    ("neighbor_loses_long_frames", "a link loses long frames"),
    ("neighbor_corrupt", "a neighbor sends corrupt data"),
    ("input_superseded", "its data directory was empty, damaged or an old copy"),
    ("input_refused", "its latest input was refused"),
    ("input_conflict", "its input conflicts with the one in the mesh"),
    ("input_dropped", "its input does not fit the running manifest"),
    ("input_expired", "its input is older than max_input_age"),
    ("input_stale", "its input is over 3 periods old"),
    ("no_input", "it has no input"),
    ("suspended", "the operator has suspended it"),
    ("input_unchanged", "a sensor has repeated one value for 144 periods"),
];

/// Returns the meaning of the problem `code` in another device's report, unless only a later release knows it.
pub fn describe_problem(code: &str) -> Option<&'static str> {
    REPORTED_PROBLEMS.iter().find(|(other, _)| *other == code).map(|(_, description)| *description)
}

#[derive(Default)]
pub(crate) struct ProblemMonitor {
    /// When each current problem was first seen, by its code and its neighbor.
    start_times: BTreeMap<(String, Option<DeviceName>), Instant>,
    next_check_time: Instant,
}

impl ProblemMonitor {
    pub fn is_check_due(&self, now: Instant) -> bool {
        now >= self.next_check_time
    }

    pub fn check_status(&mut self, now: Instant, agent: &mut Agent, status: StatusReport) {
        self.next_check_time = now + CHECK_INTERVAL;
        let codes = status
            .problems
            .iter()
            .map(|problem| &problem.code)
            .filter(|code| describe_problem(code).is_some());
        let problems = BTreeSet::from_iter(codes).into_iter().cloned().collect();
        let UpgradeReport { running, decided, staged } = status.upgrade;
        let release = running.map_or(status.release.clone(), |id| format!("{} ({id})", status.release));
        let staged_release = staged.or(decided).filter(|release| release.is_ready).map(|release| release.id);
        agent.set_device_health(DeviceHealth { release, staged_release, problems });
        let mut ended = std::mem::take(&mut self.start_times);
        for Problem { code, neighbor, explanation, .. } in
            status.problems.into_iter().chain(status.mesh_problems)
        {
            let key = (code, neighbor);
            let start_time = ended.remove(&key).unwrap_or_else(|| {
                let neighbor = key.1.as_ref().map(AsRef::as_ref);
                warn!(code = key.0, neighbor, explanation, "problem began");
                now
            });
            self.start_times.insert(key, start_time);
        }
        for ((code, neighbor), start_time) in ended {
            let (neighbor, duration_s) = (neighbor.as_ref().map(AsRef::as_ref), (now - start_time).as_secs());
            info!(code, neighbor, duration_s, "problem ended");
        }
    }
}
