//! Seeded random streams. Each purpose and index has its own, so one draw never shifts another stream.

use nexmoor_core::crypto::Digest;
use rand::{Rng, SeedableRng};

/// A generator whose output is the same on every platform.
pub type Generator = rand_chacha::ChaCha8Rng;

/// Returns the stream of `seed` for `purpose` and `index`.
pub fn create_generator(seed: u64, purpose: &str, index: u64) -> Generator {
    Generator::seed_from_u64(Digest::compute(purpose, &(seed, index)).to_short())
}

/// Returns the stream of a device's radio. `NEXMOOR_RADIO_STREAM=N` selects the N-th of the seed's streams instead of
/// stream 0, as any change of a message does. That shows whether a test passes by its rule or by its seed.
pub(crate) fn create_radio_generator(seed: u64, node: u32) -> Generator {
    static STREAM_INDEX: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| {
        let text = std::env::var("NEXMOOR_RADIO_STREAM");
        text.map_or(0, |text| text.parse().expect("NEXMOOR_RADIO_STREAM must be a number"))
    });
    create_generator(seed, "radio", u64::from(*STREAM_INDEX) << 32 | u64::from(node))
}

/// Returns a sample of the exponential distribution with the given `mean`.
pub fn sample_exponential(generator: &mut Generator, mean: f64) -> f64 {
    -mean * libm::log(1.0 - generator.random::<f64>())
}
