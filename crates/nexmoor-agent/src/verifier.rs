//! Remembers valid signatures, since one record or certificate arrives from several neighbors.
//!
//! The result always equals that of the wrapped verifier. See `journal/decisions/footprint.md` for the hit rates.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use nexmoor_core::crypto::{
    AggregateSignature, AggregationKey, Digest, PublicKey, Signature, SoftwareVerifier, Verifier,
};

/// The size of an agent's cache.
pub const SIGNATURE_CACHE_ENTRY_COUNT: usize = 256;

/// A cache of results in front of another verifier.
pub struct CachingVerifier<V = SoftwareVerifier> {
    verifier: V,
    /// Direct-mapped. Each entry is the hash of a key, a digest and a valid signature. There is at least one.
    entries: Box<[Mutex<Option<Digest>>]>,
    /// The results for the latest aggregates, in two generations. A check costs about 30 Ed25519 checks, so neither a
    /// collision nor a burst of records may evict one.
    aggregates: Mutex<[BTreeMap<Digest, bool>; 2]>,
}

impl<V> CachingVerifier<V> {
    /// Returns a cache of `entry_count` entries, of 28 bytes each, that also keeps at least half as many aggregates.
    pub fn new(verifier: V, entry_count: usize) -> Self {
        Self {
            verifier,
            entries: (0..entry_count.max(1)).map(|_| Mutex::default()).collect(),
            aggregates: Mutex::default(),
        }
    }
}

impl<V: Verifier> Verifier for CachingVerifier<V> {
    fn verify_signature(&self, key: &PublicKey, digest: Digest, signature: &Signature) -> bool {
        let hash = Digest::compute("valid signature", &(key, digest, signature));
        let entry = &self.entries[(hash.to_short() % self.entries.len() as u64) as usize];
        let lock_entry = || entry.lock().unwrap_or_else(PoisonError::into_inner);
        if *lock_entry() == Some(hash) {
            return true;
        }
        let is_valid = self.verifier.verify_signature(key, digest, signature);
        if is_valid {
            *lock_entry() = Some(hash);
        }
        is_valid
    }

    fn verify_aggregate(
        &self,
        keys: &[AggregationKey],
        digest: Digest,
        signature: &AggregateSignature,
    ) -> bool {
        let hash = Digest::compute("aggregate signature", &(keys, digest, signature));
        let lock_results = || self.aggregates.lock().unwrap_or_else(PoisonError::into_inner);
        let cached = lock_results().iter().find_map(|results| results.get(&hash).copied());
        let is_valid = cached.unwrap_or_else(|| self.verifier.verify_aggregate(keys, digest, signature));
        let [current, previous] = &mut *lock_results();
        current.insert(hash, is_valid);
        if current.len() > self.entries.len() / 2 {
            *previous = std::mem::take(current);
        }
        is_valid
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use nexmoor_core::crypto::{SigningKey, sign_digest};

    use super::*;

    struct CountingVerifier(AtomicU32);

    impl Verifier for CountingVerifier {
        fn verify_signature(&self, key: &PublicKey, digest: Digest, signature: &Signature) -> bool {
            self.0.fetch_add(1, Ordering::Relaxed);
            SoftwareVerifier.verify_signature(key, digest, signature)
        }
    }

    #[test]
    fn only_the_same_key_digest_and_signature_hit_the_cache() {
        let signing_keys = [1, 2].map(|byte| SigningKey::from_bytes(&[byte; 32]));
        let [key, other_key] = signing_keys.each_ref().map(|key| key.verifying_key().to_bytes());
        let [digest, other_digest] = [1, 2].map(|byte| Digest([byte; 20]));
        let [signature, other_signature] = signing_keys.each_ref().map(|key| sign_digest(key, digest));
        let cache = CachingVerifier::new(CountingVerifier(0.into()), 1);
        for _ in 0..2 {
            assert!(cache.verify_signature(&key, digest, &signature));
            assert!(!cache.verify_signature(&other_key, digest, &signature));
            assert!(!cache.verify_signature(&key, other_digest, &signature));
            assert!(!cache.verify_signature(&key, digest, &other_signature));
        }
        assert_eq!(cache.verifier.0.into_inner(), 1 + 2 * 3);
    }
}
