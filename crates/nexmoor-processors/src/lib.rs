//! Algorithms for the Nexmoor runtime, written only against the public traits of `nexmoor-core`.
#![no_std]

extern crate alloc;

mod bits;
pub mod iterations;
pub mod linear;
pub mod reducers;
mod samples;

use nexmoor_core::stage::Registry;

/// Returns a registry that holds every built-in processor.
pub fn build_registry() -> Registry {
    let mut registry = Registry::default();
    reducers::register(&mut registry);
    linear::register(&mut registry);
    iterations::register(&mut registry);
    registry
}
