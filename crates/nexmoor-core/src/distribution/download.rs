//! Fetches the chunks of one manifest that the running one lacks, each from one neighbor at a time.
//!
//! Only a chunk whose digest the operator signed is kept. A neighbor that garbles or withholds a chunk loses its
//! requests to any other neighbor that has them.

use alloc::vec;
use alloc::vec::Vec;

use super::TransferMessage;
use crate::Instant;
use crate::chunks::Chunks;
use crate::crypto::Digest;
use crate::manifest::{ManifestHeader, SignedManifest, compute_chunk_digest, list_children};
use crate::time::Duration;

/// The most requests that a device has outstanding.
pub(super) const WINDOW_SIZE: usize = 6;
/// The timeout of a request to a slow neighbor grows up to this many times.
const MAX_TIMEOUT_FACTOR: u32 = 16;

#[derive(Clone, Copy)]
struct Request {
    slot: u8,
    index: u32,
    peer: usize,
    sent: Instant,
}

/// How well a neighbor has answered.
#[derive(Clone, Copy, Default)]
struct Source {
    latency: Duration,
    /// Whether its latest request timed out or got a wrong reply.
    has_failed: bool,
}

pub(super) struct Download {
    /// The digest of every chunk that the verified prefix lists.
    digests: Vec<Digest>,
    /// The number of leading chunks that are held.
    pub prefix_length: u32,
    /// The indexes of the listed chunks that are not held.
    lacking: Vec<u32>,
    /// By digest, since a uniform vector repeats chunks.
    chunks: Chunks<Digest, Request>,
    sources: Vec<Source>,
}

impl Download {
    pub fn new(header: &ManifestHeader, peer_count: usize) -> Self {
        Self {
            digests: vec![header.root],
            prefix_length: 0,
            lacking: vec![0],
            chunks: Chunks::new(),
            sources: vec![Source::default(); peer_count],
        }
    }

    pub fn get_chunk<'a>(&'a self, base: &'a SignedManifest, index: u32) -> Option<&'a [u8]> {
        let digest = self.digests.get(index as usize)?;
        self.chunks.get_chunk(*digest).or_else(|| base.find_chunk(*digest))
    }

    /// Extends the prefix over the chunks that are held, and returns whether the download is complete.
    pub fn extend_prefix(&mut self, base: &SignedManifest, header: &ManifestHeader) -> bool {
        while self.digests.len() <= header.chunk_count as usize
            && let Some(chunk) = self.get_chunk(base, self.prefix_length)
        {
            let (children, first_index) = (Vec::from_iter(list_children(chunk)), self.digests.len() as u32);
            let lacking =
                (first_index..).zip(&children).filter(|(_, digest)| base.find_chunk(**digest).is_none());
            self.lacking.extend(lacking.map(|(index, _)| index));
            self.digests.extend(children);
            self.prefix_length += 1;
        }
        self.prefix_length == header.chunk_count
    }

    pub fn handle_chunk(&mut self, now: Instant, peer: usize, index: u32, bytes: Vec<u8>) {
        let (Some(&digest), source) = (self.digests.get(index as usize), &mut self.sources[peer]) else {
            return;
        };
        source.has_failed = compute_chunk_digest(&bytes) != digest;
        if !source.has_failed
            && let Some(request) =
                self.chunks.insert_chunk(digest, bytes).filter(|request| request.peer == peer)
        {
            source.latency = (source.latency * 3 + (now - request.sent)) / 4;
        }
        self.lacking.retain(|index| self.chunks.get_chunk(self.digests[*index as usize]).is_none());
    }

    /// Ends the requests to a neighbor that may have restarted.
    pub fn expire_requests(&mut self, peer: usize) {
        self.chunks.expire_requests(|_, request| request.details.peer == peer);
    }

    /// Returns the neighbor that is expected to deliver the chunk at `index` first.
    fn select_peer(&self, index: u32, prefix_lengths: &[u32]) -> Option<usize> {
        (0..prefix_lengths.len()).filter(|peer| prefix_lengths[*peer] > index).min_by_key(|peer| {
            let load =
                self.chunks.list_requests().filter(|request| request.details.peer == *peer).count() as u32;
            (self.sources[*peer].has_failed, self.sources[*peer].latency * (load + 1), load)
        })
    }

    /// Repeats overdue requests and fills the window. `prefix_lengths` holds what each responsive neighbor
    /// claims. Returns when the next request times out.
    pub fn send_requests(
        &mut self,
        now: Instant,
        timeout: Duration,
        version: u32,
        prefix_lengths: &[u32],
        outbox: &mut Vec<(usize, TransferMessage)>,
    ) -> Option<Instant> {
        for request in self.chunks.list_requests() {
            if request.deadline <= now || prefix_lengths[request.details.peer] == 0 {
                let source = &mut self.sources[request.details.peer];
                let latency = source.latency.max(timeout).max(now - request.details.sent);
                *source = Source { latency, has_failed: true };
            }
        }
        let has_better_peer = |Request { index, peer, .. }| {
            let mut others = self.sources.iter().zip(prefix_lengths);
            self.sources[peer].has_failed
                && others.any(|(other, length)| !other.has_failed && *length > index)
        };
        self.chunks.expire_requests(|_, request| request.deadline <= now || has_better_peer(request.details));
        for &index in &self.lacking {
            let is_free =
                |slot: &u8| self.chunks.list_requests().all(|request| request.details.slot != *slot);
            let (Some(slot), Some(peer)) =
                ((0..WINDOW_SIZE as u8).find(is_free), self.select_peer(index, prefix_lengths))
            else {
                break;
            };
            let digest = self.digests[index as usize];
            if self.chunks.needs_request(digest) {
                // A neighbor that waits for its airtime budget would send a chunk twice, and count it against this device.
                let deadline =
                    now + (self.sources[peer].latency * 2).clamp(timeout, timeout * MAX_TIMEOUT_FACTOR);
                self.chunks.record_request(digest, deadline, Request { slot, index, peer, sent: now });
                outbox.push((peer, TransferMessage::Request { slot, version, index }));
            }
        }
        self.chunks.list_requests().map(|request| request.deadline).min()
    }
}
