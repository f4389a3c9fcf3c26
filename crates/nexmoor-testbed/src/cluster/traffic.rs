//! The bytes that a device sent in each cycle, as a file of little-endian `u64` values indexed by cycle.
//!
//! The device updates the file for every frame, so a SIGKILL loses no count.

use std::collections::BTreeSet;
use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use nexmoor_core::NodeId;

use super::handle::Shared;
use super::{ClusterError, ProcessState, describe_path};
use crate::history::{HistoryEvent, TrafficEvent};

/// Long enough for an agent to count a frame that it sent just before the end of a cycle.
const REPORT_DELAY_S: f64 = 1.0;

pub(super) struct TrafficFile {
    file: File,
    /// The cycle and the total that were written last.
    latest: Option<(usize, u64)>,
}

impl TrafficFile {
    pub fn open(device_directory: &Path) -> io::Result<Self> {
        let path = device_directory.join("traffic.v1");
        Ok(Self {
            file: OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path)?,
            latest: None,
        })
    }

    pub fn read_total(&self, cycle: usize) -> io::Result<u64> {
        let mut bytes = [0; 8];
        // A cycle beyond the end of the file has no traffic.
        self.file.read_at(&mut bytes, 8 * cycle as u64).map(|_| u64::from_le_bytes(bytes))
    }

    pub fn add_bytes(&mut self, cycle: usize, byte_count: u64) -> io::Result<()> {
        let previous = match self.latest {
            Some((latest_cycle, total)) if latest_cycle == cycle => total,
            _ => self.read_total(cycle)?,
        };
        let total = previous.saturating_add(byte_count);
        self.latest = Some((cycle, total));
        self.file.write_all_at(&total.to_le_bytes(), 8 * cycle as u64)
    }
}

/// Appends a traffic event for each device after each cycle, except for the pairs that are already `reported`.
pub(super) async fn report_traffic(
    shared: &Shared,
    cycle_count: usize,
    reported: BTreeSet<(usize, NodeId)>,
) -> Result<(), ClusterError> {
    for cycle in 0..cycle_count {
        let end_s = (cycle + 1) as f64 * shared.mesh.get_policy().period.as_secs_f64();
        tokio::select! {
            () = shared.sleep_until(end_s + REPORT_DELAY_S) => {}
            () = shared.wait_for_stop() => {
                if shared.get_time_s() < end_s {
                    return Ok(());
                }
                for device in &shared.devices {
                    let _ = device.process.subscribe().wait_for(|(state, _)| *state == ProcessState::Stopped).await;
                }
            }
        }
        for device in shared.devices.iter().filter(|device| !reported.contains(&(cycle, device.node))) {
            let directory = device.directory.get_path();
            let sent_bytes = TrafficFile::open(directory)
                .and_then(|file| file.read_total(cycle))
                .map_err(describe_path(directory))?
                + device.medium_bytes.borrow().get(&cycle).unwrap_or(&0);
            let event = HistoryEvent::Traffic(TrafficEvent { node: device.node, cycle, sent_bytes });
            shared
                .history
                .append_event(&shared.format, &event)
                .map_err(describe_path(&shared.setup.history_path))?;
        }
    }
    Ok(())
}
