//! Counts the work that the current thread does for an agent, so that a simulator can charge a slow processor's time.
//!
//! Without the `metering` feature, nothing is counted. No count ever affects the agent.

/// A unit of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Work {
    Ed25519Verification,
    Ed25519Signature,
    BlsVerification,
    BlsSignature,
    BlsAddition,
    BlsKeyDecompression,
    X25519Agreement,
    X25519PublicKey,
    HashedByte,
    FloatOperation,
}

impl Work {
    /// Every unit, in the order of the declaration.
    pub const ALL: [Self; 10] = [
        Self::Ed25519Verification,
        Self::Ed25519Signature,
        Self::BlsVerification,
        Self::BlsSignature,
        Self::BlsAddition,
        Self::BlsKeyDecompression,
        Self::X25519Agreement,
        Self::X25519PublicKey,
        Self::HashedByte,
        Self::FloatOperation,
    ];
}

/// A count for each element of [`Work::ALL`].
pub type WorkCounts = [usize; Work::ALL.len()];

#[cfg(feature = "metering")]
#[inline]
fn update_counts<T>(update: impl FnOnce(&mut WorkCounts) -> T) -> T {
    std::thread_local! {
        static COUNTS: core::cell::RefCell<WorkCounts> = const { core::cell::RefCell::new([0; _]) };
    }
    COUNTS.with_borrow_mut(update)
}

#[cfg(not(feature = "metering"))]
#[inline]
fn update_counts<T>(update: impl FnOnce(&mut WorkCounts) -> T) -> T {
    update(&mut [0; _])
}

/// Records `count` units of `work`.
#[inline]
pub fn record_work(work: Work, count: usize) {
    update_counts(|counts| counts[work as usize] = counts[work as usize].saturating_add(count));
}

/// Returns the work since the previous call.
#[inline]
pub fn take_work() -> WorkCounts {
    update_counts(core::mem::take)
}

/// Calls `compute` without counting its work. Use it to fill a cache that simulated devices share: which of them
/// comes first depends on the threads.
pub fn run_unmetered<T>(compute: impl FnOnce() -> T) -> T {
    let (previous_counts, result) = (take_work(), compute());
    update_counts(|counts| *counts = previous_counts);
    result
}
