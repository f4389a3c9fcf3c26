//! The processors that the simulator can model, and the time that they need for an agent's work.

use nexmoor_core::metering::{Work, WorkCounts};
use serde::{Deserialize, Serialize};

// Multiples of one Ed25519 verification, from `cargo run --release -p nexmoor-core --example crypto_ratios`.
const BLS_VERIFICATION_RATIO: f64 = 25.0;
const BLS_SIGNATURE_RATIO: f64 = 3.6;
const BLS_ADDITION_RATIO: f64 = 0.8;
const BLS_DECOMPRESSION_RATIO: f64 = 0.7;
const AGREEMENT_RATIO: f64 = 1.05;
const PUBLIC_KEY_RATIO: f64 = 0.34;
const HASHED_BYTE_RATIO: f64 = 7e-5;
const CIPHER_FRAME_RATIO: f64 = 0.03;
const CIPHER_BYTE_RATIO: f64 = 4e-5;

/// A device's processor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum CpuProfile {
    /// Computation takes no time
    #[default]
    None,
    /// 3 ms to verify, 1 ms to sign, and 100 million floating-point operations a second
    CortexA,
    /// 25 ms to verify, 9 ms to sign, and 1 million floating-point operations a second
    CortexM4,
}

impl CpuProfile {
    fn get_unit_time_s(self, work: Work) -> f64 {
        let (verification_s, signature_s, operation_s) = match self {
            Self::None => (0.0, 0.0, 0.0),
            Self::CortexA => (3e-3, 1e-3, 1e-8),
            Self::CortexM4 => (25e-3, 9e-3, 1e-6),
        };
        match work {
            Work::Ed25519Verification => verification_s,
            Work::Ed25519Signature => signature_s,
            Work::BlsVerification => BLS_VERIFICATION_RATIO * verification_s,
            Work::BlsSignature => BLS_SIGNATURE_RATIO * verification_s,
            Work::BlsAddition => BLS_ADDITION_RATIO * verification_s,
            Work::BlsKeyDecompression => BLS_DECOMPRESSION_RATIO * verification_s,
            Work::X25519Agreement => AGREEMENT_RATIO * verification_s,
            Work::X25519PublicKey => PUBLIC_KEY_RATIO * verification_s,
            Work::HashedByte => HASHED_BYTE_RATIO * verification_s,
            Work::FloatOperation => operation_s,
        }
    }

    /// Returns the `aggregate_signatures` that an operator of such devices would set. A manifest names no processor, so
    /// the planner's own choice assumes a `cortex_a`.
    pub fn get_aggregation_setting(self) -> Option<bool> {
        (self == Self::CortexM4).then_some(false)
    }

    /// Returns the time for `counts`.
    pub fn compute_work_time_s(self, counts: WorkCounts) -> f64 {
        Work::ALL.into_iter().zip(counts).map(|(work, count)| count as f64 * self.get_unit_time_s(work)).sum()
    }

    /// Returns the time to encrypt or decrypt a frame of `byte_count` bytes.
    pub fn compute_cipher_time_s(self, byte_count: usize) -> f64 {
        (CIPHER_FRAME_RATIO + CIPHER_BYTE_RATIO * byte_count as f64)
            * self.get_unit_time_s(Work::Ed25519Verification)
    }
}
