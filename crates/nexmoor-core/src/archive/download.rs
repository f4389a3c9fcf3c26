//! Fetches parts in chunks, at a limited rate, and not while the cycle's binding round needs the radio.
//!
//! A download exists while an observer polls it, so observers at one agent share it.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Reverse;

use super::{CHUNK_BYTES, MAX_DOWNLOAD_COUNT, get_chunk_interval};
use crate::chunks::Chunks;
use crate::pipeline::Outcomes;
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::timer::Timer;
use crate::wire::{Chunk, Item, MAX_ITEM_BYTES, PartKey};
use crate::{Instant, Mesh, NodeId};

/// A download that has not been polled for this long is dropped.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// A region's part has its table, which fits an item, and its certificates.
const MAX_CHUNK_COUNT: u16 = (2 * MAX_ITEM_BYTES).div_ceil(CHUNK_BYTES) as u16;
/// The most chunks that are requested and have not arrived, so that a slow path builds no long queue.
const MAX_OUTSTANDING_COUNT: usize = 96;
/// The same for a request that is not about the current cycle. It covers a round trip across 4,000 devices. A backlog uses up
/// the relays' airtime budgets, so further requests would only wait there.
const MAX_BACKLOG_COUNT: usize = 32;
/// The same in the last tenth of a cycle, so that no queue lasts into the input window.
const MAX_LATE_COUNT: usize = 8;
/// Generous estimates of the sizes of parts. A request past the end of a part costs only its turn.
const CERTIFICATE_BYTES: usize = 3600;
const RECORD_BYTES: usize = 20;
const REPORT_BYTES: usize = 135;
const BUNDLED_BATCH_BYTES: usize = 110;
/// The index pages that count as one chunk. Most are nearly empty, and the reports of a full one take ten chunks.
const INDEX_PAGES_PER_CHUNK: u32 = 6;
/// The same for health reports, and for their pages, most of which are empty.
const HEALTH_PARTS_PER_CHUNK: u32 = 3;
/// A round of a cycle that began over this long ago has the share [`Share::OldRounds`].
const RECENT_TIME: Duration = Duration::from_secs(15 * 60);
const MAX_REQUEST_COUNT: u32 = 3;

/// The progress of fetching one part from one device.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PartStatus {
    /// Poll again.
    Pending,
    /// The device does not hold the part, or does not answer.
    Unavailable,
    /// The part, which has not been verified.
    Complete(Vec<u8>),
}

struct Download {
    chunks: Chunks<u16, ()>,
    /// An estimate until a chunk states it, and 0 once the download has failed.
    chunk_count: u16,
    last_poll: Instant,
    is_reported: bool,
}

#[derive(Default)]
pub(crate) struct Downloads {
    downloads: BTreeMap<(PartKey, NodeId), Download>,
    next_request_time: Option<Instant>,
    /// For each [`Share`]: the request time that it has used, where an idle one saves none up.
    used_times: [Duration; 4],
}

/// The kinds of parts that share the requests, so that no backlog of one stops the others.
#[derive(Clone, Copy)]
enum Share {
    Health,
    Reports,
    Rounds,
    OldRounds,
}

impl Share {
    /// Returns the relative size. Old rounds last for three days, and a bill needs only the reports.
    fn get_weight(self) -> u32 {
        match self {
            Self::Rounds => 96,
            Self::Reports => 24,
            Self::Health => 3,
            Self::OldRounds => 1,
        }
    }

    fn for_part(key: PartKey, first_recent_cycle: u64) -> Self {
        match key.region {
            Some(PartKey::HEALTH_REGION | PartKey::HEALTH_PAGE_REGION | PartKey::STEP_REGION) => Self::Health,
            _ if key.has_reports() => Self::Reports,
            _ if key.cycle < first_recent_cycle => Self::OldRounds,
            _ => Self::Rounds,
        }
    }
}

/// Returns the most chunks that an honest holder's part `key` has.
fn get_max_chunk_count(key: PartKey) -> u16 {
    match key.region {
        Some(PartKey::HEALTH_REGION | PartKey::HEALTH_PAGE_REGION) => 1,
        _ => MAX_CHUNK_COUNT,
    }
}

/// Returns how many chunks are requested before any has arrived, which saves a round trip.
fn estimate_chunk_count(mesh: &Mesh, key: PartKey) -> u16 {
    if let Some(region @ (PartKey::REPORT_REGION | PartKey::BUNDLE_REGION)) = key.region {
        let report_bytes = if region == PartKey::BUNDLE_REGION { BUNDLED_BATCH_BYTES } else { REPORT_BYTES };
        return ((key.cycle as u32).count_ones() as usize * report_bytes).div_ceil(CHUNK_BYTES).max(1) as u16;
    }
    if key.has_reports() {
        return 1;
    }
    let region = key.region.filter(|region| mesh.has_zone(*region));
    region
        .map_or(CERTIFICATE_BYTES, |region| mesh.get_zone_nodes(region).len() * RECORD_BYTES)
        .div_ceil(CHUNK_BYTES) as u16
}

/// Returns whether inputs or the binding round need the radio. The last third of a cycle is always free.
pub(crate) fn poll_pause(runtime: &mut Runtime, is_binding_round_complete: bool) -> bool {
    let environment = &mut runtime.environment;
    let (policy, elapsed) = (environment.mesh.get_policy(), environment.get_cycle_position().elapsed);
    // A round that congestion has delayed still needs the radio.
    let round_time = match environment.congestion.was_recent(environment.now) {
        true => policy.period,
        false => environment.timing.get_round_timeout(),
    };
    let end = (policy.input_window + round_time).min(policy.period * 2 / 3);
    !is_binding_round_complete
        && !environment.poll_deadline(Timer::ArchivePause, environment.now + end.saturating_sub(elapsed))
}

impl Downloads {
    /// Returns the status of a download, which is started if there is room for it.
    pub fn poll_part(&mut self, runtime: &mut Runtime, holder: NodeId, key: PartKey) -> PartStatus {
        let now = runtime.environment.now;
        let Some(download) = self.downloads.get_mut(&(key, holder)) else {
            if self.downloads.len() >= MAX_DOWNLOAD_COUNT {
                self.downloads.retain(|_, download| !download.is_reported);
            }
            if self.downloads.len() < MAX_DOWNLOAD_COUNT {
                let (chunks, chunk_count) =
                    (Chunks::new(), estimate_chunk_count(&runtime.environment.mesh, key));
                self.downloads.insert(
                    (key, holder),
                    Download { chunks, chunk_count, last_poll: now, is_reported: false },
                );
                runtime.environment.request_pass();
            }
            return PartStatus::Pending;
        };
        download.last_poll = now;
        let chunks: Option<Vec<&[u8]>> =
            (0..download.chunk_count).map(|index| download.chunks.get_chunk(index)).collect();
        download.is_reported = chunks.is_some();
        match chunks {
            None => PartStatus::Pending,
            Some(chunks) if chunks.is_empty() => {
                self.downloads.remove(&(key, holder));
                PartStatus::Unavailable
            }
            Some(chunks) => {
                let bytes = chunks.concat();
                if key.has_reports() {
                    self.downloads.remove(&(key, holder));
                }
                PartStatus::Complete(bytes)
            }
        }
    }

    pub fn handle_chunk(&mut self, holder: NodeId, chunk: &Chunk) {
        let Some(Download { chunks, chunk_count, .. }) = self.downloads.get_mut(&(chunk.key, holder)) else {
            return;
        };
        if chunk.index < *chunk_count && chunks.get_chunk(chunk.index).is_none() {
            let is_valid =
                chunk.chunk_count <= get_max_chunk_count(chunk.key) && chunk.bytes.len() <= CHUNK_BYTES;
            *chunk_count = if is_valid { chunk.chunk_count } else { 0 };
            chunks.insert_chunk(chunk.index, chunk.bytes.clone());
        }
    }

    /// Drops idle downloads, fails those whose holder is silent, and returns the number of outstanding requests.
    fn expire_requests(&mut self, runtime: &mut Runtime) -> usize {
        let Runtime { environment, transport, .. } = runtime;
        self.downloads.retain(|_, download| {
            !environment.poll_deadline(Timer::DownloadIdle, download.last_poll + IDLE_TIMEOUT)
        });
        for ((_, holder), Download { chunks, chunk_count, .. }) in &mut self.downloads {
            chunks.expire_requests(|index, _| index >= *chunk_count);
            let expired = chunks.expire_requests(|_, request| {
                environment.poll_deadline(Timer::ChunkTimeout, request.deadline)
            });
            // A holder that has sent nothing may be behind a silent relay, so another is the better retry.
            let max_request_count = if chunks.has_any_chunk() { MAX_REQUEST_COUNT } else { 1 };
            let is_complete = (0..*chunk_count).all(|index| chunks.get_chunk(index).is_some());
            if expired.iter().any(|(_, request_count)| *request_count >= max_request_count)
                || !(is_complete || transport.is_reachable(environment, *holder))
            {
                (*chunks, *chunk_count) = (Chunks::new(), 0);
            }
        }
        self.downloads.values().flat_map(|download| download.chunks.list_requests()).count()
    }

    /// Requests the next chunk, if one is due: of the current cycle, or else of the [`Share`] that has had least. Within
    /// that, the newest cycle comes first, and its parts take turns.
    pub fn advance_downloads(&mut self, runtime: &mut Runtime, outcomes: &Outcomes) {
        if self.downloads.is_empty() {
            return;
        }
        let outstanding_count = self.expire_requests(runtime);
        if outstanding_count >= MAX_OUTSTANDING_COUNT
            || poll_pause(runtime, outcomes.find_complete_cycle(runtime).is_some())
        {
            return;
        }
        let unrequested =
            self.downloads.iter_mut().filter_map(|(key, Download { chunks, chunk_count, .. })| {
                Some((*key, (0..*chunk_count).find(|index| chunks.needs_request(*index))?, chunks))
            });
        let position = runtime.environment.get_cycle_position();
        let is_current = |key: PartKey| !key.has_reports() && key.cycle == position.cycle;
        let max_count =
            if position.elapsed > position.period / 10 * 9 { MAX_LATE_COUNT } else { MAX_BACKLOG_COUNT };
        let recent_time = runtime.environment.get_mesh_time().saturating_sub(RECENT_TIME);
        let first_recent_cycle = runtime.environment.mesh.get_policy().locate_cycle(recent_time).0;
        let find_share = |key| Share::for_part(key, first_recent_cycle);
        let rank_part = |key: PartKey| {
            let (cycle, share) = ((!key.has_reports()).then_some(key.cycle), find_share(key) as usize);
            ((!is_current(key)).then_some((self.used_times[share], share)), Reverse(cycle))
        };
        if let Some(((key, holder), index, chunks)) =
            unrequested.min_by_key(|((key, _), index, _)| (rank_part(*key), *index))
            && (is_current(key) || outstanding_count < max_count)
            && self
                .next_request_time
                .is_none_or(|time| runtime.environment.poll_deadline(Timer::ChunkRateLimit, time))
        {
            let Runtime { environment, transport, .. } = runtime;
            // The reply may wait behind all outstanding ones, at a relay that all holders share.
            let timeout = transport.estimate_transit_time(environment, &[holder]) * 4
                + environment.timing.get_local_timeout()
                + get_chunk_interval(&environment.mesh) * 2 * outstanding_count as u32;
            chunks.record_request(index, environment.now + timeout, ());
            let divisor = match key.region {
                Some(PartKey::REPORT_INDEX_REGION) => INDEX_PAGES_PER_CHUNK,
                Some(PartKey::HEALTH_REGION | PartKey::HEALTH_PAGE_REGION) => HEALTH_PARTS_PER_CHUNK,
                _ => 1,
            };
            let interval = get_chunk_interval(&environment.mesh) / divisor;
            self.next_request_time = Some(environment.now + interval);
            if !is_current(key) {
                let share = find_share(key) as usize;
                let used_time = self.used_times[share];
                self.used_times = self.used_times.map(|other| other.saturating_sub(used_time));
                self.used_times[share] = interval / find_share(key).get_weight();
            }
            environment.request_pass();
            runtime.send_reply(holder, &Item::FetchChunk(key, index));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_may_exceed_the_largest_table() {
        let max_bytes = usize::from(get_max_chunk_count(PartKey { cycle: 0, region: None })) * CHUNK_BYTES;
        assert!(max_bytes > MAX_ITEM_BYTES + CERTIFICATE_BYTES, "a part has at most {max_bytes} bytes");
    }

    #[test]
    fn a_health_report_or_page_of_several_chunks_fails_its_download() {
        let regions = [PartKey::HEALTH_REGION, PartKey::HEALTH_PAGE_REGION, PartKey::STEP_REGION];
        let chunk_counts = regions.map(|region| {
            let (key, mut downloads) = (PartKey { cycle: 0, region: Some(region) }, Downloads::default());
            let download =
                Download { chunks: Chunks::new(), chunk_count: 1, last_poll: Instant(0), is_reported: false };
            downloads.downloads.insert((key, NodeId(1)), download);
            downloads.handle_chunk(NodeId(1), &Chunk { key, index: 0, chunk_count: 2, bytes: Vec::new() });
            downloads.downloads[&(key, NodeId(1))].chunk_count
        });
        assert_eq!(chunk_counts, [0, 0, 2]);
    }
}
