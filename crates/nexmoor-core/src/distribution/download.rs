//! Fetches the chunks of one manifest that the running one lacks, each from one neighbor at a time.
//!
//! Only a chunk whose digest the operator signed is kept. A neighbor that garbles or withholds a chunk loses its
//! requests to any other neighbor that has them.

use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;

use super::TransferMessage;
use crate::Instant;
use crate::crypto::Digest;
use crate::manifest::{ManifestHeader, SignedManifest, compute_chunk_digest, list_children};
use crate::time::Duration;

/// The most requests that a device has outstanding.
pub(super) const WINDOW_SIZE: usize = 6;

#[derive(Clone, Copy)]
struct Request {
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
    received: BTreeMap<Digest, Vec<u8>>,
    requests: [Option<Request>; WINDOW_SIZE],
    /// Every chunk before this index is held or requested.
    next_index: u32,
    sources: Vec<Source>,
}

impl Download {
    pub fn new(header: &ManifestHeader, peer_count: usize) -> Self {
        Self {
            digests: vec![header.root],
            prefix_length: 0,
            received: BTreeMap::new(),
            requests: [None; WINDOW_SIZE],
            next_index: 0,
            sources: vec![Source::default(); peer_count],
        }
    }

    pub fn get_chunk<'a>(&'a self, base: &'a SignedManifest, index: u32) -> Option<&'a [u8]> {
        let digest = self.digests.get(index as usize)?;
        self.received.get(digest).map(Vec::as_slice).or_else(|| base.find_chunk(*digest))
    }

    /// Extends the prefix over the chunks that are held, and returns whether the download is complete.
    pub fn extend_prefix(&mut self, base: &SignedManifest, header: &ManifestHeader) -> bool {
        while self.digests.len() <= header.chunk_count as usize
            && let Some(chunk) = self.get_chunk(base, self.prefix_length)
        {
            let children: Vec<_> = list_children(chunk).collect();
            self.digests.extend(children);
            self.prefix_length += 1;
        }
        self.prefix_length == header.chunk_count
    }

    pub fn handle_chunk(&mut self, now: Instant, peer: usize, index: u32, bytes: Vec<u8>) {
        let Some(slot) =
            self.requests.iter_mut().find(|slot| slot.is_some_and(|request| request.index == index))
        else {
            return;
        };
        let (digest, source) = (self.digests[index as usize], &mut self.sources[peer]);
        source.has_failed = compute_chunk_digest(&bytes) != digest;
        if source.has_failed {
            return;
        }
        if let Some(request) = slot.take().filter(|request| request.peer == peer) {
            source.latency = (source.latency * 3 + (now - request.sent)) / 4;
        }
        self.received.insert(digest, bytes);
    }

    /// Makes the requests to a neighbor that may have restarted due again.
    pub fn expire_requests(&mut self, peer: usize) {
        self.requests.iter_mut().flatten().filter(|request| request.peer == peer).for_each(|request| {
            request.sent = Instant(0);
        });
    }

    /// Returns whether a chunk with the content of the one at `index` is requested. A uniform vector repeats chunks.
    fn is_requested(&self, index: u32) -> bool {
        let digest = self.digests.get(index as usize);
        self.requests.iter().flatten().any(|request| self.digests.get(request.index as usize) == digest)
    }

    /// Returns the neighbor that is expected to deliver the chunk at `index` first.
    fn select_peer(&self, index: u32, prefix_lengths: &[u32]) -> Option<usize> {
        (0..prefix_lengths.len()).filter(|peer| prefix_lengths[*peer] > index).min_by_key(|peer| {
            let load = self.requests.iter().flatten().filter(|request| request.peer == *peer).count() as u32;
            (self.sources[*peer].has_failed, self.sources[*peer].latency * (load + 1), load)
        })
    }

    /// Repeats overdue requests and fills the window. `prefix_lengths` holds what each responsive neighbor
    /// claims. Returns when the next request times out.
    pub fn send_requests(
        &mut self,
        now: Instant,
        timeout: Duration,
        (base, version): (&SignedManifest, u32),
        prefix_lengths: &[u32],
        outbox: &mut Vec<(usize, TransferMessage)>,
    ) -> Option<Instant> {
        for slot in 0..WINDOW_SIZE {
            let (index, peer) = if let Some(request) = self.requests[slot] {
                let is_overdue = request.sent + timeout <= now;
                if is_overdue || prefix_lengths[request.peer] <= request.index {
                    let source = &mut self.sources[request.peer];
                    *source = Source { latency: source.latency.max(timeout), has_failed: true };
                }
                let is_better =
                    |peer: &usize| self.sources[request.peer].has_failed && !self.sources[*peer].has_failed;
                let peer = self.select_peer(request.index, prefix_lengths);
                (request.index, peer.filter(|peer| is_overdue || is_better(peer)))
            } else {
                while self.get_chunk(base, self.next_index).is_some() || self.is_requested(self.next_index) {
                    self.next_index += 1;
                }
                let (index, is_listed) = (self.next_index, (self.next_index as usize) < self.digests.len());
                let peer = self.select_peer(index, prefix_lengths).filter(|_| is_listed);
                self.next_index += u32::from(peer.is_some());
                (index, peer)
            };
            if let Some(peer) = peer {
                self.requests[slot] = Some(Request { index, peer, sent: now });
                outbox.push((peer, TransferMessage::Request { slot: slot as u8, version, index }));
            }
        }
        self.requests.iter().flatten().map(|request| request.sent + timeout).filter(|time| *time > now).min()
    }
}
