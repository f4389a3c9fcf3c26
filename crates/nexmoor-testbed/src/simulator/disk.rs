//! The disk of one simulated device. A write replaces the stored state atomically, some time after it starts.

use std::collections::BTreeMap;

use nexmoor_core::archive::{ArchiveWrite, StoredArchive};
use rand::Rng;

use crate::fault::{FaultKind, damage_state};
use crate::random::Generator;
use crate::time::Microseconds;

/// By their cycles.
type OldRoundFiles = BTreeMap<u64, Vec<u8>>;

/// The time to write and sync the state.
const WRITE_LATENCY_US: std::ops::Range<Microseconds> = 2_000..6_000;

pub(super) struct Disk {
    generator: Generator,
    pub stored_state: Option<Vec<u8>>,
    unsynced_state: Option<Vec<u8>>,
    /// The copies for stale disk faults, by fault index.
    snapshots: BTreeMap<usize, (Option<Vec<u8>>, StoredArchive, OldRoundFiles)>,
    pub archive: StoredArchive,
    old_round_files: OldRoundFiles,
    /// Whether the archive's files cannot be written, although the state can.
    pub has_unwritable_archive: bool,
    pub write_count: u64,
    /// The sum of the writes' latencies.
    pub write_time: Microseconds,
    /// What each write takes beyond the usual latency.
    pub write_delay: Microseconds,
}

impl Disk {
    pub fn new(generator: Generator) -> Self {
        Self {
            generator,
            stored_state: None,
            unsynced_state: None,
            snapshots: BTreeMap::new(),
            archive: StoredArchive::default(),
            old_round_files: BTreeMap::new(),
            has_unwritable_archive: false,
            write_count: 0,
            write_time: 0,
            write_delay: 0,
        }
    }

    /// Starts a write, and returns its latency.
    pub fn start_write(&mut self, state: Vec<u8>) -> Microseconds {
        self.unsynced_state = Some(state);
        self.write_count += 1;
        let latency = self.generator.random_range(WRITE_LATENCY_US) + self.write_delay;
        self.write_time += latency;
        latency
    }

    pub fn complete_write(&mut self, is_durable: bool) {
        if let Some(state) = self.unsynced_state.take().filter(|_| is_durable) {
            self.stored_state = Some(state);
        }
    }

    /// Makes `write` durable at once. Each log keeps the bytes that are needed at least.
    pub fn write_archive(&mut self, write: ArchiveWrite) {
        let StoredArchive { logs, manifests, old_rounds } = &mut self.archive;
        match write {
            ArchiveWrite::Log(kind, bytes) => {
                let (log, needed_bytes) = (&mut logs[kind as usize], kind.get_needed_bytes());
                log.extend(bytes);
                if log.len() > 2 * needed_bytes {
                    log.drain(..log.len() - needed_bytes);
                }
            }
            ArchiveWrite::Manifest(manifest) => {
                manifests.retain(|stored| stored.get_header().version != manifest.get_header().version);
                manifests.push(manifest);
            }
            ArchiveWrite::OldRound { cycle, bytes, removed_cycles } => {
                removed_cycles.iter().for_each(|removed| _ = self.old_round_files.remove(removed));
                self.old_round_files.insert(cycle, bytes);
                *old_rounds =
                    self.old_round_files.iter().map(|(cycle, bytes)| (*cycle, bytes.len())).collect();
            }
        }
    }

    pub fn read_old_round(&self, cycle: u64) -> Vec<u8> {
        self.old_round_files.get(&cycle).cloned().unwrap_or_default()
    }

    /// A write in progress is lost or, half of the time, kept without anyone knowing.
    pub fn lose_power(&mut self, has_failing_writes: bool) {
        let is_kept = self.generator.random_bool(0.5) && !has_failing_writes;
        self.complete_write(is_kept);
    }

    pub fn take_snapshot(&mut self, fault_index: usize) {
        self.snapshots.insert(
            fault_index,
            (self.stored_state.clone(), self.archive.clone(), self.old_round_files.clone()),
        );
    }

    /// Applies what the fault with `fault_index` did to the disk while the device was off.
    pub fn apply_fault(&mut self, fault_index: usize, kind: &FaultKind) {
        if matches!(kind, FaultKind::WipeDisk | FaultKind::DamagedDisk) {
            (self.archive, self.old_round_files) = Default::default();
        }
        match (kind, &mut self.stored_state) {
            (FaultKind::WipeDisk, state) => *state = None,
            (FaultKind::StaleDisk { .. }, state) => {
                if let Some(snapshot) = self.snapshots.remove(&fault_index) {
                    (*state, self.archive, self.old_round_files) = snapshot;
                }
            }
            (FaultKind::DamagedDisk, Some(state)) => damage_state(state, &mut self.generator),
            _ => {}
        }
    }
}
