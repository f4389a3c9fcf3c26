//! Exhaustive checks of the rules in `docs/internals/protocol.md`, on the product's types.
//!
//! A vote or a delivery is an action that the checker may take at any time or never, which covers lost, late and
//! repeated messages, partitions and crashed members. Leaders are arbitrary, and a corrupt member's signature is on every
//! statement. `--nocapture` prints the state counts and the counterexamples.

mod decisions;
mod log_migration;
mod records;
mod tables;

use std::fmt::Debug;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use nexmoor_core::Mesh;
use nexmoor_core::crypto::encode_value;
use nexmoor_plan::{Deployment, KeySource, build_plan, parse_workflow};
use serde::Serialize;
use stateright::{Checker, HasDiscoveries, Model};

fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

/// Returns a mesh in which every two devices are neighbors.
fn create_mesh(device_count: u32) -> Mesh {
    let workflow = parse_workflow("[[input]]\nname = 'level'\nminimum = 0\nmaximum = 100").unwrap();
    let edges = (0..device_count).flat_map(|second| (0..second).map(move |first| (first, second)));
    let deployment = Deployment::from_edges(device_count, edges, workflow);
    let plan = build_plan(&deployment, &nexmoor_processors::build_registry(), KeySource::Seeded(1)).unwrap();
    Mesh::new(plan.mesh.get_manifest().clone()).unwrap()
}

/// A value that is compared by the hash of its encoding, since reals do not implement `Hash`.
#[derive(Clone, Debug)]
struct Hashed<T>(Arc<T>, u64);

impl<T: Serialize> Hashed<T> {
    fn new(value: T) -> Self {
        let hash = compute_hash(encode_value(&value));
        Self(Arc::new(value), hash)
    }
}

impl<T> PartialEq for Hashed<T> {
    fn eq(&self, other: &Self) -> bool {
        self.1 == other.1
    }
}

impl<T> Hash for Hashed<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.1.hash(hasher);
    }
}

/// Asserts that every reachable state keeps the invariants, and that each `sometimes` property has an example.
fn assert_invariants<M>(model: M)
where
    M: Model<
            State: Hash + Debug + PartialEq + Clone + Send + Sync,
            Action: Debug + PartialEq + Clone + Send + Sync,
        >,
    M: Send + Sync + 'static,
{
    let checker = model.checker().spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

/// Asserts that some schedule violates `invariant`.
fn assert_counterexample<M>(model: M, invariant: &'static str)
where
    M: Model<
            State: Hash + Debug + PartialEq + Clone + Send + Sync,
            Action: Debug + PartialEq + Clone + Send + Sync,
        >,
    M: Send + Sync + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([invariant].into())).spawn_bfs().join();
    let actions = checker.assert_any_discovery(invariant).into_actions();
    println!("{} states, {} steps: {actions:?}", checker.unique_state_count(), actions.len());
}
