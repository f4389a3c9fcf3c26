//! The chunks of one download, of a manifest or of an archived round: which have arrived, and which are requested.
//!
//! Invariant: a chunk has at most one outstanding request, and only one that was requested is kept.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use crate::Instant;

/// An outstanding request. `R` is what its sender has to remember of it.
#[derive(Clone, Copy)]
pub(crate) struct Request<R> {
    pub deadline: Instant,
    pub details: R,
}

/// Chunks by a key `K`.
pub(crate) struct Chunks<K, R> {
    received: BTreeMap<K, Vec<u8>>,
    requests: BTreeMap<K, Request<R>>,
    /// How often each chunk that has not arrived was requested.
    request_counts: BTreeMap<K, u32>,
}

impl<K: Copy + Ord, R: Copy> Chunks<K, R> {
    pub fn new() -> Self {
        Self { received: BTreeMap::new(), requests: BTreeMap::new(), request_counts: BTreeMap::new() }
    }

    pub fn get_chunk(&self, key: K) -> Option<&[u8]> {
        self.received.get(&key).map(Vec::as_slice)
    }

    pub fn has_any_chunk(&self) -> bool {
        !self.received.is_empty()
    }

    pub fn list_requests(&self) -> impl Iterator<Item = &Request<R>> {
        self.requests.values()
    }

    /// Returns whether the chunk has neither arrived nor an outstanding request.
    pub fn needs_request(&self, key: K) -> bool {
        !self.received.contains_key(&key) && !self.requests.contains_key(&key)
    }

    pub fn record_request(&mut self, key: K, deadline: Instant, details: R) {
        self.requests.insert(key, Request { deadline, details });
        *self.request_counts.entry(key).or_default() += 1;
    }

    /// Keeps a chunk that was requested and has not arrived, and returns its request if that is still outstanding.
    pub fn insert_chunk(&mut self, key: K, bytes: Vec<u8>) -> Option<R> {
        self.request_counts.remove(&key)?;
        self.received.insert(key, bytes);
        Some(self.requests.remove(&key)?.details)
    }

    /// Ends the requests for which `has_expired` holds, and returns each with the number of requests for its chunk.
    pub fn expire_requests(&mut self, mut has_expired: impl FnMut(K, &Request<R>) -> bool) -> Vec<(R, u32)> {
        let expired = self.requests.extract_if(.., |key, request| has_expired(*key, request));
        expired.map(|(key, request)| (request.details, self.request_counts[&key])).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_is_kept_once_and_only_if_it_was_requested_however_late() {
        let mut chunks = Chunks::new();
        assert_eq!((chunks.insert_chunk(1, Vec::from([9])), chunks.get_chunk(1)), (None, None));
        for request_count in 1..3 {
            chunks.record_request(1, Instant(5), "peer");
            assert!(!chunks.needs_request(1));
            assert_eq!(chunks.expire_requests(|_, _| true), [("peer", request_count)]);
            assert!(chunks.needs_request(1));
        }
        assert_eq!([7, 8].map(|byte| chunks.insert_chunk(1, Vec::from([byte]))), [None; 2]);
        assert_eq!((chunks.get_chunk(1), chunks.needs_request(1)), (Some(&[7][..]), false));
    }
}
