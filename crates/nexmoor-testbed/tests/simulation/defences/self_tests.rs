//! A device with one neighbor is excluded on its own signature under a wrong known answer, and on nothing less.

use nexmoor_core::crypto::SoftwareVerifier;
use nexmoor_core::wire::SelfTest;
use nexmoor_core::{NodeId, Round};
use nexmoor_testbed::fault::{FaultKind, FirmwareMode};
use nexmoor_testbed::simulator::Simulation;

use super::{ABSENCE_TIMEOUT_S, TOTAL, build_plan, create_scenario, list_ring_links};

/// Runs a ring with the chain 0, 20, 21 attached, in which device 20 garbles what it relays. Returns whether device
/// 21 is excluded and whether the ring settled before the absence timeout.
fn run_behind_corrupt_relay(leaf_mode: Option<FirmwareMode>) -> (bool, bool) {
    let mut scenario = create_scenario(22, list_ring_links(20).chain([(0, 20), (20, 21)]));
    for (node, mode) in [(20, Some(FirmwareMode::Nan)), (21, leaf_mode)] {
        if let Some(mode) = mode {
            scenario = scenario.add_fault(FaultKind::CorruptFirmware(mode), [node], 0.0, 1000.0);
        }
    }
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    assert!(simulation.wait_until(3.0 * ABSENCE_TIMEOUT_S, |mesh| mesh.is_settled(NodeId(10))));
    assert_eq!(simulation.get_settled_value(NodeId(10), TOTAL), Some(&[20.0][..]));
    let answer = &simulation.get_agent(NodeId(10)).unwrap().get_answers()[TOTAL];
    (answer.excluded.contains(&NodeId(21)), simulation.get_time_s() < ABSENCE_TIMEOUT_S)
}

#[test]
fn a_device_with_faulty_arithmetic_is_not_waited_for_behind_a_corrupt_relay() {
    assert_eq!(run_behind_corrupt_relay(Some(FirmwareMode::Covert { relative_bias: 1e-3 })), (true, true));
}

#[test]
fn an_honest_device_is_waited_for_behind_a_corrupt_relay() {
    assert_eq!(run_behind_corrupt_relay(None), (false, false));
}

#[test]
fn only_a_recent_wrong_result_under_its_own_signature_proves_a_fault() {
    let plan = build_plan(&create_scenario(6, list_ring_links(6)));
    let sign_test = |mut test: SelfTest, signer_index: usize| {
        test.sign_result(&plan.mesh, &plan.device_keys[signer_index].to_signing_key(), NodeId(0), Round(5));
        test
    };
    let proves_fault = |test: SelfTest, round| {
        test.to_signed_statement(NodeId(0)).unwrap().proves_fault(&plan.mesh, &SoftwareVerifier, Round(round))
    };
    let (correct, wrong) = (SelfTest::compute(7), SelfTest { result: 1.0, ..SelfTest::compute(7) });
    assert_eq!(
        [4, 5, 6, 7].map(|round| proves_fault(sign_test(wrong.clone(), 0), round)),
        [false, true, true, false]
    );
    assert!(!proves_fault(sign_test(wrong, 1), 5));
    assert!(!proves_fault(sign_test(correct.clone(), 0), 5));
    assert!(!proves_fault(SelfTest { result: 1.0, ..sign_test(correct, 0) }, 5));
}
