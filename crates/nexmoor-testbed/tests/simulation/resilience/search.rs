//! A quick set of the fault search, the seeds that once failed, and proof that the search can fail.

use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::search::{Case, FailureKind, check_seed};

use crate::support::get_seeds;

/// `journal/fault-search.md` has the defect behind each.
const REGRESSION_SEEDS: [u64; 44] = [
    276, 383, 620, 774, 876, 1098, 2203, 2411, 2769, 2782, 2883, 3190, 3198, 6677, 7168, 7958, 12918, 13931,
    14046, 18358, 22938, 100073, 100752, 101808, 101958, 102248, 102555, 107443, 107676, 108655, 115612,
    120258, 120583, 129281, 137307, 145878, 148948, 154932, 168594, 177589, 184448, 188282, 302182, 313862,
];

fn assert_seeds(seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        if let Err(failure) = check_seed(seed) {
            panic!("{failure}\nreplay: nexmoor search --seeds {seed}..{} --minimize", seed + 1);
        }
    }
}

#[test]
fn the_first_seeds_keep_every_promise() {
    assert_seeds(get_seeds(0..30));
}

#[test]
fn the_seeds_that_once_failed_keep_every_promise() {
    assert_seeds(REGRESSION_SEEDS);
}

#[test]
fn a_mesh_that_cannot_settle_fails_and_its_schedule_is_minimized() {
    let mut case = Case::generate(276).unwrap();
    let nodes = 0..case.scenario.get_node_count() as u32;
    let silence = Fault::new(FaultKind::Loss { probability: 1.0 }, nodes, 0.0, Fault::NEVER_S);
    case.scenario.faults.push(silence.clone());
    assert_eq!(case.check_promises().unwrap_err().kind, FailureKind::Recovery);
    assert_eq!(case.minimize_schedule(FailureKind::Recovery).scenario.faults, [silence]);
}
