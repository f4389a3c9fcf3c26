//! Fetches parts in chunks, at a limited rate, and not while the cycle's binding round needs the radio.
//!
//! A download exists while an observer polls it, so observers at one agent share it.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Reverse;

use super::{CHUNK_BYTES, MAX_DOWNLOAD_COUNT, get_chunk_interval};
use crate::pipeline::Outcomes;
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::wire::{Chunk, Item, PartKey};
use crate::{Instant, Mesh, NodeId};

/// A download that has not been polled for this long is dropped.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CHUNK_COUNT: u16 = 256;
/// The most chunks that are requested and have not arrived, so that a slow path builds no long queue.
const MAX_OUTSTANDING_COUNT: usize = 96;
/// Generous estimates of the sizes of parts. A request past the end of a part costs only its turn.
const CERTIFICATE_BYTES: usize = 3600;
const RECORD_BYTES: usize = 20;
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

#[derive(Clone, Default)]
struct ChunkState {
    bytes: Option<Vec<u8>>,
    request_count: u32,
    /// When the outstanding request times out.
    deadline: Option<Instant>,
}

struct Download {
    /// An estimated number until a chunk states the count, and none once the download has failed.
    chunks: Vec<ChunkState>,
    last_poll: Instant,
    is_reported: bool,
}

#[derive(Default)]
pub(crate) struct Downloads {
    downloads: BTreeMap<(PartKey, NodeId), Download>,
    next_request_time: Option<Instant>,
}

/// Returns how many chunks are requested before any has arrived, which saves a round trip.
fn estimate_chunk_count(mesh: &Mesh, key: PartKey) -> usize {
    let region = key.region.filter(|region| mesh.has_zone(*region));
    region
        .map_or(CERTIFICATE_BYTES, |region| mesh.get_zone_nodes(region).len() * RECORD_BYTES)
        .div_ceil(CHUNK_BYTES)
}

/// Returns whether inputs or the binding round need the radio. The last third of a cycle is always free.
fn poll_pause(runtime: &mut Runtime, is_binding_round_complete: bool) -> bool {
    let environment = &mut runtime.environment;
    let (policy, elapsed) = (environment.mesh.get_policy(), environment.get_cycle_position().elapsed);
    let end = (policy.input_window + environment.timing.get_round_timeout()).min(policy.period * 2 / 3);
    !is_binding_round_complete && !environment.poll_deadline(environment.now + end.saturating_sub(elapsed))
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
                let chunks =
                    alloc::vec![ChunkState::default(); estimate_chunk_count(&runtime.environment.mesh, key)];
                self.downloads.insert((key, holder), Download { chunks, last_poll: now, is_reported: false });
                runtime.environment.request_pass();
            }
            return PartStatus::Pending;
        };
        download.last_poll = now;
        let chunks: Option<Vec<&[u8]>> = download.chunks.iter().map(|chunk| chunk.bytes.as_deref()).collect();
        download.is_reported = chunks.is_some();
        match chunks {
            None => PartStatus::Pending,
            Some(chunks) if chunks.is_empty() => {
                self.downloads.remove(&(key, holder));
                PartStatus::Unavailable
            }
            Some(chunks) => PartStatus::Complete(chunks.concat()),
        }
    }

    pub fn handle_chunk(&mut self, holder: NodeId, chunk: &Chunk) {
        let Some(Download { chunks, .. }) = self.downloads.get_mut(&(chunk.key, holder)) else { return };
        let Some(state) = chunks.get_mut(usize::from(chunk.index)).filter(|state| state.bytes.is_none())
        else {
            return;
        };
        (state.bytes, state.deadline) = (Some(chunk.bytes.clone()), None);
        if !(1..=MAX_CHUNK_COUNT).contains(&chunk.chunk_count) || chunk.bytes.len() > CHUNK_BYTES {
            chunks.clear();
        } else {
            chunks.resize(chunk.chunk_count.into(), ChunkState::default());
        }
    }

    /// Drops idle downloads, fails those whose holder is silent, and returns the number of outstanding requests.
    fn expire_requests(&mut self, runtime: &mut Runtime) -> usize {
        let Runtime { environment, transport, .. } = runtime;
        self.downloads.retain(|_, download| !environment.poll_deadline(download.last_poll + IDLE_TIMEOUT));
        for ((_, holder), Download { chunks, .. }) in &mut self.downloads {
            let (is_reachable, mut has_failed) = (transport.is_reachable(environment, *holder), false);
            // A holder that has sent nothing may be behind a silent relay, so another is the better retry.
            let max_request_count =
                if chunks.iter().any(|chunk| chunk.bytes.is_some()) { MAX_REQUEST_COUNT } else { 1 };
            for chunk in chunks.iter_mut().filter(|chunk| chunk.bytes.is_none()) {
                chunk.deadline.take_if(|deadline| environment.poll_deadline(*deadline));
                has_failed |=
                    !is_reachable || (chunk.deadline.is_none() && chunk.request_count >= max_request_count);
            }
            chunks.retain(|_| !has_failed);
        }
        self.downloads
            .values()
            .flat_map(|download| &download.chunks)
            .filter_map(|chunk| chunk.deadline)
            .count()
    }

    /// Requests the next chunk, if one is due: of the newest cycle, from its parts in turn.
    pub fn advance_downloads(&mut self, runtime: &mut Runtime, outcomes: &Outcomes) {
        if self.downloads.is_empty()
            || self.expire_requests(runtime) >= MAX_OUTSTANDING_COUNT
            || poll_pause(runtime, outcomes.find_complete_cycle(runtime).is_some())
        {
            return;
        }
        let unrequested = self.downloads.iter_mut().filter_map(|(key, download)| {
            let mut chunks = (0..).zip(&mut download.chunks);
            Some((*key, chunks.find(|(_, chunk)| chunk.bytes.is_none() && chunk.deadline.is_none())?))
        });
        if let Some(((key, holder), (index, chunk))) =
            unrequested.min_by_key(|((key, _), (index, _))| (Reverse(key.cycle), *index))
            && self.next_request_time.is_none_or(|time| runtime.environment.poll_deadline(time))
        {
            let Runtime { environment, transport, .. } = runtime;
            let timeout = transport.estimate_transit_time(environment, &[holder]) * 4
                + environment.timing.get_local_timeout();
            chunk.request_count += 1;
            chunk.deadline = Some(environment.now + timeout);
            self.next_request_time = Some(environment.now + get_chunk_interval(&environment.mesh));
            environment.request_pass();
            runtime.send_reply(holder, &Item::FetchChunk(key, index));
        }
    }
}
