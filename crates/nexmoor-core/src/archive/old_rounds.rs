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

/// Returns how many cycles a member keeps on its disk, before `cycle` in its memory. They may have had another period.
pub fn count_old_cycles(policy: &Policy, cycle: u64) -> u64 {
    let (oldest_cycle, _) = policy.locate_cycle(policy.get_cycle_start(cycle).saturating_sub(MAX_ROUND_AGE));
    cycle.saturating_sub(oldest_cycle).clamp(1, MAX_FILE_COUNT)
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
    /// first, since the clocks may have been wrong in either direction. A longer file stays, since a restart may restore only
    /// some parts of a cycle that has been written.
    pub fn build_write(
        &mut self,
        environment: &Environment,
        cycle: u64,
        parts: Vec<EncodedPart>,
    ) -> Option<ArchiveWrite> {
        let bytes = Vec::from_iter(
            parts.into_iter().flat_map(|part| encode_entry(environment, &LogEntry::Part(part))),
        );
        if self.file_sizes.get(&cycle) > Some(&bytes.len()) {
            return None;
        }
        self.loaded.clear();
        self.file_sizes.insert(cycle, bytes.len());
        let (max_count, mut removed_cycles) =
            (count_old_cycles(environment.mesh.get_policy(), cycle) as usize, Vec::new());
        while (self.file_sizes.len() > max_count || self.file_sizes.values().sum::<usize>() > MAX_FILE_BYTES)
            && let Some(farthest) = self.file_sizes.keys().copied().max_by_key(|other| other.abs_diff(cycle))
        {
            self.file_sizes.remove(&farthest);
            removed_cycles.push(farthest);
        }
        Some(ArchiveWrite::OldRound { cycle, bytes, removed_cycles })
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The last former cycle lasts until the first new one, which is 1,800 s here.
    #[test]
    fn a_longer_period_keeps_72_hours_of_the_former_cycles() {
        let former = Policy { period: Duration::from_secs(300), ..Policy::default() };
        let mut policy = Policy { period: Duration::from_secs(1800), ..Policy::default() };
        policy.continue_schedule(&former, 2, former.get_cycle_start(6_000_000), false);
        let first_cycle = policy.list_segments()[1].first_cycle;
        assert_eq!(
            [0, 2, 144].map(|offset| count_old_cycles(&policy, first_cycle + offset)),
            [859, 849, 144]
        );
    }

    #[test]
    fn some_parts_of_a_cycle_do_not_replace_its_file() {
        let (environment, mut rounds) = (Environment::for_ring(4), OldRounds::default());
        let key = PartKey { cycle: 6_000_000, region: None };
        let part = EncodedPart { key, bytes: Vec::from([1; 100]), phase_result_count: 1, is_final: true };
        let writes = [2, 1, 3].map(|part_count| {
            rounds.build_write(&environment, key.cycle, alloc::vec![part.clone(); part_count]).is_some()
        });
        assert_eq!(writes, [true, false, true]);
    }
}
