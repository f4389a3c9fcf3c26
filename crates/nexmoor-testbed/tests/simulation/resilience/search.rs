//! A quick set of the fault search, and proof that the search can fail.

use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::search::{Case, FailureKind, MeshSize, check_seed};

use crate::support::get_seeds;

#[test]
fn the_first_seeds_keep_every_promise() {
    for seed in get_seeds(0..30) {
        if let Err(failure) = check_seed(seed, MeshSize::Small) {
            panic!("{failure}\nreplay: nexmoor search --seeds {seed}..{} --minimize", seed + 1);
        }
    }
}

#[test]
fn a_mesh_that_cannot_settle_fails_and_its_schedule_is_minimized() {
    let mut case = Case::generate(276, MeshSize::Small).unwrap();
    let nodes = 0..case.scenario.get_node_count() as u32;
    let silence = Fault::new(FaultKind::Loss { probability: 1.0 }, nodes, 0.0, Fault::NEVER_S);
    case.scenario.faults.push(silence.clone());
    assert_eq!(case.check_promises().unwrap_err().kind, FailureKind::Recovery);
    assert_eq!(case.minimize_schedule(FailureKind::Recovery).scenario.faults, [silence]);
}
