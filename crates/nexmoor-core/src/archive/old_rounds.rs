//! The binding rounds that have left a member's memory. The driver keeps one file for each cycle, and reads it on request, so
//! a recorder may stop for [`MAX_ROUND_AGE`] while the memory stays that of [`RETENTION_TIME`](super::RETENTION_TIME).

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;

use super::ArchiveWrite;
use super::log::{LogEntry, decode_entries, encode_entry};
use crate::NodeId;
use crate::environment::Environment;
use crate::manifest::Policy;
use crate::pipeline::EncodedPart;
use crate::time::Duration;
use crate::wire::PartKey;

/// It covers a recorder's stop of a day, and the further day that fetching its rounds takes among 4,000 devices.
const MAX_ROUND_AGE: Duration = Duration::from_secs(72 * 3600);
const MAX_FILE_COUNT: u64 = 2048;
/// The most bytes in all files. A cycle of 4,000 devices takes about 7 kB.
const MAX_FILE_BYTES: usize = 8 << 20;
/// The most cycles that are in memory again, or wait for their read. A recorder asks for that many at a time.
const MAX_LOADED_COUNT: usize = 32;
/// The most requests that wait for a read. The senders of further ones turn to another member.
const MAX_DEFERRED_COUNT: usize = 128;

/// Returns how many cycles a member keeps on its disk, before those in its memory.
pub fn count_old_cycles(policy: &Policy) -> u64 {
    (MAX_ROUND_AGE.div_duration_f64(policy.period) as u64).clamp(1, MAX_FILE_COUNT)
}

#[derive(Default)]
pub(super) struct OldRounds {
    /// The size of each cycle's file.
    pub file_sizes: BTreeMap<u64, usize>,
    /// The parts of the cycles that have been read since the latest write, oldest read first.
    loaded: VecDeque<(u64, Vec<EncodedPart>)>,
    unread_cycles: BTreeSet<u64>,
    /// The requesters, parts and chunk indexes that wait for a read.
    deferred_fetches: Vec<(NodeId, PartKey, u16)>,
}

impl OldRounds {
    /// Returns the memory in use.
    pub fn count_bytes(&self) -> usize {
        let parts = self.loaded.iter().flat_map(|(_, parts)| parts);
        self.file_sizes.len() * size_of::<(u64, usize)>() + parts.map(|part| part.bytes.len()).sum::<usize>()
    }

    /// Returns the write of the `parts` of `cycle`. It removes the files that exceed the limits, those farthest from `cycle`
    /// first, since the clocks may have been wrong in either direction.
    pub fn build_write(
        &mut self,
        environment: &Environment,
        cycle: u64,
        parts: Vec<EncodedPart>,
    ) -> ArchiveWrite {
        let bytes = Vec::from_iter(
            parts.into_iter().flat_map(|part| encode_entry(environment, &LogEntry::Part(part))),
        );
        self.loaded.clear();
        self.file_sizes.insert(cycle, bytes.len());
        let (max_count, mut removed_cycles) =
            (count_old_cycles(environment.mesh.get_policy()) as usize, Vec::new());
        while (self.file_sizes.len() > max_count || self.file_sizes.values().sum::<usize>() > MAX_FILE_BYTES)
            && let Some(farthest) = self.file_sizes.keys().copied().max_by_key(|other| other.abs_diff(cycle))
        {
            self.file_sizes.remove(&farthest);
            removed_cycles.push(farthest);
        }
        ArchiveWrite::OldRound { cycle, bytes, removed_cycles }
    }

    pub fn find_part(&self, key: PartKey) -> Option<&EncodedPart> {
        self.loaded.iter().flat_map(|(_, parts)| parts).find(|part| part.key == key)
    }

    /// Returns whether the part `key` may be in a file that has not been read, and has that read.
    pub fn request_read(&mut self, key: PartKey) -> bool {
        let is_unread = !key.has_reports()
            && self.file_sizes.contains_key(&key.cycle)
            && self.loaded.iter().all(|(cycle, _)| *cycle != key.cycle);
        if is_unread && self.unread_cycles.len() < MAX_LOADED_COUNT {
            self.unread_cycles.insert(key.cycle);
        }
        is_unread
    }

    pub fn defer_fetch(&mut self, fetch: (NodeId, PartKey, u16)) {
        if self.deferred_fetches.len() < MAX_DEFERRED_COUNT && self.unread_cycles.contains(&fetch.1.cycle) {
            self.deferred_fetches.push(fetch);
        }
    }

    /// Returns the cycle of the next read. The previous one must have ended.
    pub fn poll_read(&self) -> Option<u64> {
        self.unread_cycles.last().copied()
    }

    /// Takes the content of the file of `cycle`, and returns the fetches that have waited for it.
    pub fn handle_read(
        &mut self,
        environment: &Environment,
        cycle: u64,
        mut bytes: Vec<u8>,
    ) -> Vec<(NodeId, PartKey, u16)> {
        let parts = decode_entries(environment, &mut bytes).filter_map(|entry| match entry {
            LogEntry::Part(part) => Some(part),
            _ => None,
        });
        self.loaded.push_back((cycle, parts.collect()));
        if self.loaded.len() > MAX_LOADED_COUNT {
            self.loaded.pop_front();
        }
        self.unread_cycles.remove(&cycle);
        self.deferred_fetches.extract_if(.., |(_, key, _)| key.cycle == cycle).collect()
    }

    /// Drops the deferred fetches, whose node ids belong to the previous manifest.
    pub fn drop_deferred_fetches(&mut self) {
        self.deferred_fetches.clear();
    }
}
