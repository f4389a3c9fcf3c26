//! Signature verification for all devices of a simulation, in which each signature is checked about once.

use std::sync::Arc;

use nexmoor_agent::{CachingVerifier, SIGNATURE_CACHE_ENTRY_COUNT};
use nexmoor_core::crypto::{
    AggregateSignature, AggregationKey, Digest, PublicKey, Signature, SoftwareVerifier, Verifier,
};
use nexmoor_core::metering::{Work, record_work, run_unmetered};

use crate::cpu::CpuProfile;

const ENTRIES_PER_DEVICE: usize = 128;

/// Every call counts as a full verification of the calling device.
#[derive(Clone)]
pub(super) struct SharedVerifier(Arc<CachingVerifier>);

impl SharedVerifier {
    pub fn new(device_count: usize) -> Self {
        Self(Arc::new(CachingVerifier::new(SoftwareVerifier, ENTRIES_PER_DEVICE * device_count)))
    }

    /// Returns the verifier of one agent. If verification takes time, it has the cache that an agent process has.
    pub fn create_device_verifier(&self, cpu_profile: CpuProfile) -> Arc<dyn Verifier> {
        match cpu_profile {
            CpuProfile::None => Arc::new(self.clone()),
            _ => Arc::new(CachingVerifier::new(self.clone(), SIGNATURE_CACHE_ENTRY_COUNT)),
        }
    }
}

impl Verifier for SharedVerifier {
    fn verify_signature(&self, key: &PublicKey, digest: Digest, signature: &Signature) -> bool {
        record_work(Work::Ed25519Verification, 1);
        run_unmetered(|| self.0.verify_signature(key, digest, signature))
    }

    fn verify_aggregate(
        &self,
        keys: &[AggregationKey],
        digest: Digest,
        signature: &AggregateSignature,
    ) -> bool {
        record_work(Work::BlsVerification, 1);
        record_work(Work::BlsKeyDecompression, keys.len());
        run_unmetered(|| self.0.verify_aggregate(keys, digest, signature))
    }
}
