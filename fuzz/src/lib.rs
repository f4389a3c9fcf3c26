//! The mesh that the fuzz targets share.

pub mod editor;
pub mod recording;

use std::sync::LazyLock;

use nexmoor_plan::{KeySource, Plan, build_plan};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use nexmoor_testbed::scenario::Scenario;

/// The seed of the keys and of every simulation.
pub const SEED: u64 = 1;

/// Returns the irrigation workflow on a lossless mesh of six devices in cells of at most three.
pub fn create_scenario(method: &str) -> Scenario {
    let overrides = [("groundwater.method", method), ("cell_size", "3")];
    let options = GenerateOptions {
        topology: Some(Topology::Robust),
        cycle_count: 2,
        cycle_duration_s: 10.0,
        input_window_s: 2.0,
        delay_ms: Some(10.0),
        overrides: overrides.map(|(key, value)| (key.into(), value.into())).into(),
        ..GenerateOptions::new(Kind::Ideal, 6, SEED)
    };
    generate_scenario(&options).unwrap()
}

/// The plan of [`create_scenario`].
pub static PLAN: LazyLock<Plan> = LazyLock::new(|| {
    let registry = nexmoor_processors::build_registry();
    build_plan(&create_scenario("auto").deployment, &registry, KeySource::Seeded(SEED)).unwrap()
});

/// Applies `edits` to a valid encoding, so that the fuzzer needs no seed corpus to get past its structure. An
/// edit is a two-byte offset, an operation and a value.
pub fn edit_bytes(bytes: &mut Vec<u8>, edits: &[u8]) {
    for [low, high, operation, value] in edits.as_chunks::<4>().0.iter().copied() {
        let offset = usize::from(u16::from_le_bytes([low, high])) % bytes.len().max(1);
        match (operation % 5, bytes.get_mut(offset)) {
            (0, Some(byte)) => *byte = value,
            (1, Some(byte)) => *byte = byte.wrapping_add(value),
            (2, Some(_)) => drop(bytes.remove(offset)),
            // Continuation bytes turn a small varint into a huge one.
            (3, _) => drop(bytes.splice(offset..offset, vec![0xff; usize::from(value % 10)])),
            _ => bytes.insert(offset, value),
        }
    }
}
