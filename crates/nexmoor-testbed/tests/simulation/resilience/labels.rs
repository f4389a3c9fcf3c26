//! The weak-node policies, and rounds whose answers repeat.

use nexmoor_core::manifest::WeakNodePolicy;
use nexmoor_core::{NodeId, Reason};
use nexmoor_testbed::fault::{FaultKind, FirmwareMode};
use nexmoor_testbed::simulator::Simulation;

use super::{MEAN, SHARE, create_scenario, get_answer, list_ring_links, start_settled_mesh};

/// Device 12 has only the neighbors 0 and 6.
#[test]
fn a_weak_device_is_labeled_by_the_policy() {
    use {Reason::*, WeakNodePolicy::*};
    for (policy, has_corrupt_neighbor, expected) in [
        (PartialIfExposed, false, None),
        (PartialIfExposed, true, Some(CorruptNeighbor)),
        (AlwaysPartial, false, Some(WeakTopology)),
        (SettleIfVerified, true, None),
    ] {
        let mut scenario = create_scenario(13, list_ring_links(12).chain([(0, 12), (6, 12)]));
        scenario.deployment.workflow.policy.weak_nodes = policy;
        if has_corrupt_neighbor {
            scenario = scenario.add_fault(FaultKind::CorruptFirmware(FirmwareMode::Nan), [6], 0.0, 100.0);
        }
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        simulation.run_until(30.0);
        assert_eq!(get_answer(&simulation, 12, MEAN).reason, expected, "{policy:?}");
        assert_eq!(
            get_answer(&simulation, 12, SHARE).reason,
            expected.map(|_| WaitingForUpstream),
            "{policy:?}"
        );
    }
}

/// The outcomes of such rounds differ only in their headers, so a confirmation of one must not count for the next.
#[test]
fn a_round_on_unchanged_inputs_settles_everywhere() {
    let mut simulation = start_settled_mesh(&create_scenario(40, list_ring_links(40)));
    for _ in 0..3 {
        simulation.submit_input(NodeId(0), &[1.0]).unwrap();
        simulation.run_for(20.0);
        assert!(simulation.is_mesh_settled());
    }
}
