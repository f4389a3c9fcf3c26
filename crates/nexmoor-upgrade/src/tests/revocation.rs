//! Releases that were valid once: those of a rotated-out operator key, and earlier ones.

use super::*;
use crate::message::Message;

fn sign_after_rotation(generation: u8, number: u32) -> (ReleaseId, Vec<u8>) {
    let executables =
        [ARM, X86_64].map(|machine| build_executable(machine, &generate_content(number, 40_000)));
    sign_for_generation(&get_recovery_key(), generation, number, &executables)
}

impl TestMesh {
    fn rotate_key(&mut self, nodes: std::ops::Range<u32>, generation: u8) {
        for node in nodes {
            self.devices[node as usize].key_generation = generation;
            self.start_device(node);
        }
    }

    fn activate_after_rotation(&mut self, generation: u8) {
        let activation =
            SignedActivation::sign_activation(self.build_activation(), &build_key(201 + generation));
        self.get_channel(0).store.submit_activation(activation).unwrap();
    }
}

/// Device 0 is the thief's, and keeps the former key. It is the only member of its own council.
#[test]
fn a_rotated_out_key_activates_nothing() {
    for generation in [0, 1] {
        let mut mesh = TestMesh::new(6, WISUN);
        mesh.rotate_key(0..6, generation);
        mesh.stage_release(&sign_after_rotation(generation, 1).1).unwrap();
        mesh.run_for(8 * PERIOD);
        mesh.rotate_key(1..6, generation + 1);
        let members = vec![build_key(0).verifying_key().to_bytes()];
        let activation = Activation { members, quorum: 1, ..mesh.build_activation() };
        let signed = SignedActivation::sign_activation(activation, &build_key(201 + generation));
        assert!(matches!(
            mesh.get_channel(1).store.submit_activation(signed.clone()),
            Err(ReleaseError::RevokedKey)
        ));
        mesh.get_channel(0).store.submit_activation(signed).unwrap();
        mesh.run_for(4 * PERIOD);
        assert_eq!(mesh.list_running_ids()[1..], [None; 5]);
        assert!(mesh.get_status(1).decided.unwrap().refusal.unwrap().contains("rotated out"));

        mesh.rotate_key(0..1, generation + 1);
        assert!(matches!(
            mesh.stage_release(&sign_after_rotation(generation, 2).1),
            Err(ReleaseError::RevokedKey)
        ));
        let id = mesh.stage_release(&sign_after_rotation(generation + 1, 2).1).unwrap();
        mesh.run_for(8 * PERIOD);
        mesh.activate_after_rotation(generation + 1);
        mesh.run_for(3 * PERIOD);
        assert_eq!(mesh.list_running_ids(), [Some(id); 6]);
        assert_eq!(mesh.get_status(1), StoreStatus { running: Some(id), ..StoreStatus::default() });
    }
}

#[test]
fn a_pending_activation_gets_no_vote_after_a_rotation() {
    let mut mesh = TestMesh::new(5, WISUN);
    mesh.devices[1..].iter().for_each(|device| device.free_byte_count.store(0, Ordering::Relaxed));
    mesh.stage_release(&sign_release(1).1).unwrap();
    let activation = Activation { quorum: 1, ..mesh.build_activation() };
    mesh.get_channel(0)
        .store
        .submit_activation(SignedActivation::sign_activation(activation, &get_operator_key()))
        .unwrap();
    mesh.run_for(2 * PERIOD);
    mesh.devices.iter().for_each(|device| device.free_byte_count.store(u64::MAX, Ordering::Relaxed));
    mesh.rotate_key(0..5, 1);
    mesh.run_for(10 * PERIOD);
    let release = mesh.get_status(1).staged.unwrap();
    assert_eq!((release.is_ready, release.activation_revision, release.vote_count), (true, 1, 0));
    assert_eq!(mesh.list_running_ids(), [None; 5]);
}

#[test]
fn a_device_that_missed_a_rotation_follows_the_next_release() {
    let mut mesh = TestMesh::new(6, WISUN);
    mesh.rotate_key(0..5, 2);
    mesh.rotate_key(5..6, 1);
    let id = mesh.stage_release(&sign_after_rotation(2, 1).1).unwrap();
    mesh.run_for(8 * PERIOD);
    mesh.activate_after_rotation(2);
    mesh.run_for(3 * PERIOD);
    assert_eq!(mesh.list_running_ids(), [Some(id); 6]);
}

/// Device 6 has kept release 1, and forges each advertisement of device 0, the other neighbor of the wiped device 7.
#[test]
fn a_neighbor_cannot_make_a_wiped_device_run_an_earlier_release() {
    let mut mesh = TestMesh::new(8, WISUN);
    mesh.upgrade_devices(1);
    mesh.stop_device(6);
    let id = mesh.upgrade_devices(2);
    mesh.stop_device(5);
    mesh.filter_frame = Box::new(|sender, frame| match Message::from_frame(&frame) {
        Some((Message::Advertisement { .. }, _)) if sender == 0 => {
            Some(Message::Advertisement { holdings: Default::default(), expects_reply: false }.to_frame())
        }
        _ => Some(frame),
    });
    (mesh.devices[7].directory, mesh.devices[7].is_in_service) = (TempDir::new().unwrap(), false);
    [6, 7].into_iter().for_each(|node| mesh.start_device(node));
    mesh.run_for(4 * PERIOD);
    let status = mesh.get_status(7);
    assert_eq!((status.running, status.decided.map(|release| release.id)), (None, Some(id)));
    mesh.filter_frame = Box::new(|_, frame| Some(frame));
    mesh.run_for(4 * PERIOD);
    assert_eq!(mesh.get_status(7).running, Some(id));
}
