//! Remembers valid signatures, since one record or certificate arrives from several neighbors.
//!
//! The result always equals that of the wrapped verifier. See `journal/decisions/footprint.md` for the hit rates.

use std::sync::{Mutex, PoisonError};

use nexmoor_core::crypto::{Digest, PublicKey, Signature, SoftwareVerifier, Verifier};

/// The size of an agent's cache.
pub const SIGNATURE_CACHE_ENTRY_COUNT: usize = 256;

/// A direct-mapped cache of valid signatures in front of another verifier.
pub struct CachingVerifier<V = SoftwareVerifier> {
    verifier: V,
    /// Each entry is the hash of a key, a digest and a valid signature. There is at least one.
    entries: Box<[Mutex<Option<Digest>>]>,
}

impl<V> CachingVerifier<V> {
    /// Returns a cache of `entry_count` entries, of 28 bytes each.
    pub fn new(verifier: V, entry_count: usize) -> Self {
        Self { verifier, entries: (0..entry_count.max(1)).map(|_| Mutex::default()).collect() }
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
