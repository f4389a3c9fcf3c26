//! Restarts in which the disk is lost and the neighbors know less than the rest of the mesh.

use nexmoor_core::wire::{InputCopy, Message, StoredInput};
use nexmoor_core::{NodeId, Reason, Version};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use super::{
    MEAN, SHARE, TOTAL, build_plan, create_scenario, cut_link, edit_messages, get_reason, inject_fault,
    list_ring_links, start_settled_mesh,
};

#[test]
fn a_restarted_device_waits_for_a_neighbor_before_it_signs_or_answers() {
    let mut simulation = start_settled_mesh(&create_scenario(11, list_ring_links(10).chain([(0, 10)])));
    cut_link(&mut simulation, [0, 10], 20.0);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[10], 1.0);
    simulation.run_for(19.0);
    assert_eq!(get_reason(&simulation, 10, MEAN), Some(Reason::CatchingUp));
    assert!(simulation.wait_until(30.0, Simulation::is_mesh_settled));
    assert_eq!(simulation.get_settled_value(NodeId(10), TOTAL), Some(&[11.0][..]));
}

/// Returns a mesh in which device 20 has the neighbors 0 and 21, and 21 is cut off for `isolation_s`.
fn start_with_lagging_neighbor(isolation_s: f64) -> Simulation {
    let links = list_ring_links(20).chain([(0, 20), (20, 21), (10, 21)]);
    let mut simulation = start_settled_mesh(&create_scenario(22, links));
    cut_link(&mut simulation, [10, 21], isolation_s);
    cut_link(&mut simulation, [20, 21], 100.0);
    simulation
}

/// Both boots miss a neighbor, so both records are marked as rejoining, and only their nonces differ.
#[test]
fn a_second_record_for_one_round_is_never_taken_for_the_counted_one() {
    let mut simulation = start_with_lagging_neighbor(140.0);
    inject_fault(&mut simulation, FaultKind::Crash, &[20], 1.0);
    simulation.run_for(20.0);
    simulation.submit_input(NodeId(20), &[5.0]).unwrap();
    simulation.run_for(80.0);
    assert_eq!(simulation.get_settled_value(NodeId(20), TOTAL), Some(&[25.0][..]));

    cut_link(&mut simulation, [0, 20], 30.0);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[20], 1.0);
    simulation.run_for(2.0);
    simulation.submit_input(NodeId(20), &[50.0]).unwrap();
    let get_shares = |mesh: &Simulation| {
        Some((mesh.get_settled_value(NodeId(20), SHARE)?[0], mesh.get_settled_value(NodeId(20), TOTAL)?[0]))
    };
    let is_inconsistent = |mesh: &Simulation| get_shares(mesh).is_some_and(|(share, total)| share > total);
    assert!(!simulation.wait_until(70.0, is_inconsistent), "{:?}", get_shares(&simulation));
    assert_eq!(get_shares(&simulation), Some((50.0, 71.0)));
}

/// Firmware that has since been repaired signed the copy, and only a corrupt neighbor would have kept it.
#[test]
fn a_garbled_copy_is_not_restored_as_one_from_an_earlier_manifest() {
    let scenario = create_scenario(10, list_ring_links(10));
    let (mut simulation, plan) = (start_settled_mesh(&scenario), build_plan(&scenario));
    let input = StoredInput::new(Version { incarnation: 1 << 42, sequence: 1 }, vec![1.0]);
    let key = plan.device_keys[0].to_signing_key();
    let copy = InputCopy {
        former_fields: Some(vec!["level".into()]),
        ..InputCopy::sign(&plan.mesh, &key, StoredInput { values: vec![7.0], ..input })
    };
    edit_messages(&mut simulation, [1], move |message| {
        if let Message::Hello(hello) = message {
            hello.input = Some(copy.clone());
        }
    });
    inject_fault(&mut simulation, FaultKind::Crash, &[0], 1.0);
    simulation.run_for(30.0);
    assert_eq!(simulation.get_settled_value(NodeId(0), TOTAL), Some(&[10.0][..]));
}
