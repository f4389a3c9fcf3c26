//! Releases and activations that travel between devices.

use super::*;
use crate::message::{Holdings, Message, Object, Progress, Request};

#[test]
fn a_mesh_without_a_release_and_an_upgraded_one_are_silent() {
    let mut mesh = TestMesh::new(8, WISUN);
    mesh.run_for(3 * PERIOD);
    assert_eq!(mesh.send_offsets, []);
    mesh.upgrade_devices(1);
    mesh.send_offsets.clear();
    mesh.run_for(3 * PERIOD);
    assert_eq!(mesh.send_offsets, []);
}

#[test]
fn each_device_runs_the_executable_of_its_target_and_switches_between_two_rounds() {
    let mut mesh = TestMesh::new(12, WISUN);
    mesh.upgrade_devices(1);
    for (node, device) in (0..).zip(&mesh.devices) {
        let expected = build_executable(device.machine, &generate_content(1, 40_000));
        assert_eq!(fs::read(mesh.find_executable(node)).unwrap(), expected);
        assert!(matches!(device.switch_offsets[..], [offset] if (110..270).contains(&offset.as_secs())));
    }
    assert!(mesh.send_offsets.iter().all(|offset| offset.as_secs() >= 80), "a frame was sent during a round");
}

#[test]
fn a_staged_release_spreads_over_lossy_links_and_the_smallest_frames_but_does_not_run() {
    let radio = Radio { max_frame_bytes: 49, frame_overhead_bytes: 0, ..WISUN };
    let mut mesh = TestMesh::new(6, radio);
    let former = mesh.upgrade_devices(200);
    let mut frame_count = 0;
    mesh.filter_frame = Box::new(move |_, frame| {
        frame_count += 1;
        (generate_content(frame_count, 1)[0] >= 50).then_some(frame)
    });
    mesh.stage_release(&sign_release(201).1).unwrap();
    assert_eq!(mesh.get_channel(0).list_unstaged_devices(), [1, 2, 3, 4, 5]);
    mesh.run_for(20 * PERIOD);
    assert!((0..6).all(|node| mesh.get_channel(node).list_unstaged_devices().is_empty()));
    assert_eq!(mesh.list_running_ids(), [Some(former); 6]);
    mesh.activate_release();
    mesh.run_for(3 * PERIOD);
    assert!(mesh.list_running_ids().iter().all(|running| running.unwrap().number == 201));
}

#[test]
fn a_device_that_missed_two_releases_and_a_wiped_one_follow() {
    let mut mesh = TestMesh::new(10, WISUN);
    (6..9).for_each(|node| mesh.stop_device(node));
    mesh.upgrade_devices(1);
    let id = mesh.upgrade_devices(2);
    // The devices that return need the decided release, and not this higher one.
    mesh.stage_release(&sign_release(3).1).unwrap();
    mesh.run_for(8 * PERIOD);
    mesh.devices[2].directory = TempDir::new().unwrap();
    for node in [2, 6, 7, 8] {
        mesh.devices[node as usize].is_in_service = false;
        mesh.start_device(node);
    }
    mesh.run_for(2 * PERIOD);
    assert_eq!(mesh.list_running_ids(), [Some(id); 10]);
    assert_eq!(mesh.devices[7].switch_offsets.len(), 1);
    mesh.run_for(8 * PERIOD);
    assert_eq!(mesh.get_channel(0).list_unstaged_devices(), []);
    let entries = fs::read_dir(mesh.devices[0].directory.path().join("releases")).unwrap();
    assert_eq!(entries.count(), 3, "expected the link, the running release and the staged one");
}

#[test]
fn no_device_switches_until_a_quorum_of_the_council_has_the_release_ready() {
    let mut mesh = TestMesh::new(8, WISUN);
    mesh.stop_device(2);
    mesh.stop_device(3);
    let id = mesh.stage_release(&sign_release(1).1).unwrap();
    mesh.activate_release();
    mesh.run_for(10 * PERIOD);
    assert_eq!(mesh.list_running_ids(), [None; 6]);
    assert_eq!(mesh.get_status(0).staged.unwrap().vote_count, 2);
    assert_eq!(mesh.get_channel(0).list_unstaged_devices(), [2, 3]);
    // The votes survive a restart of all.
    [0, 1, 3, 4, 5, 6, 7].into_iter().for_each(|node| mesh.start_device(node));
    mesh.run_for(4 * PERIOD);
    assert_eq!(mesh.list_running_ids(), [Some(id); 7]);
}

#[test]
fn a_later_revision_replaces_an_activation_whose_council_is_dead() {
    let mut mesh = TestMesh::new(8, WISUN);
    (2..4).for_each(|node| mesh.stop_device(node));
    let id = mesh.stage_release(&sign_release(1).1).unwrap();
    mesh.activate_release();
    mesh.run_for(8 * PERIOD);
    let members = (4..8).map(|node| build_key(node).verifying_key().to_bytes()).collect();
    let activation = Activation { members, ..mesh.build_activation() };
    mesh.get_channel(0)
        .store
        .submit_activation(SignedActivation::sign_activation(activation, &get_operator_key()))
        .unwrap();
    mesh.run_for(3 * PERIOD);
    assert_eq!(mesh.list_running_ids(), [Some(id); 6]);
}

#[test]
fn a_device_of_another_architecture_relays_a_release_and_neither_votes_nor_switches() {
    let mut mesh = TestMesh::new(8, WISUN);
    mesh.devices[1].machine = 183;
    mesh.start_device(1);
    mesh.stop_device(7);
    let id = mesh.stage_release(&sign_release(1).1).unwrap();
    mesh.run_for(8 * PERIOD);
    assert_eq!(mesh.get_channel(0).list_unstaged_devices(), [1, 7]);
    mesh.activate_release();
    mesh.run_for(3 * PERIOD);
    assert_eq!(mesh.list_running_ids(), [Some(id), None, Some(id), Some(id), Some(id), Some(id), Some(id)]);
    let release = mesh.get_status(1).decided.unwrap();
    assert!(release.refusal.unwrap().starts_with("the release has no executable for aarch64"));
    assert_eq!(release.vote_count, 3);
}

#[test]
fn a_corrupt_neighbor_neither_changes_nor_stops_an_upgrade() {
    let garble_data: FrameFilter = Box::new(|sender, mut frame| {
        if sender == 7 && matches!(Message::from_frame(&frame), Some((Message::Data { .. }, _))) {
            *frame.last_mut().unwrap() ^= 1;
        }
        Some(frame)
    });
    let advertise_only: FrameFilter = Box::new(|sender, frame| {
        let progress = Some(Progress { id: ReleaseId { number: 99, digest_prefix: [9; 6] }, block_count: 9 });
        let holdings = Holdings { decided: progress, is_running_decided: true, ..Holdings::default() };
        Some(if sender == 7 {
            Message::Advertisement { holdings, expects_reply: true }.to_frame()
        } else {
            frame
        })
    });
    for filter_frame in [garble_data, advertise_only] {
        let mut mesh = TestMesh { filter_frame, ..TestMesh::new(8, WISUN) };
        let id = mesh.stage_release(&sign_release(1).1).unwrap();
        mesh.run_for(20 * PERIOD);
        mesh.activate_release();
        mesh.run_for(5 * PERIOD);
        assert_eq!(mesh.list_running_ids()[..7], [Some(id); 7]);
    }
}

#[test]
fn requests_at_any_rate_take_only_the_channels_share_of_a_duty_cycle() {
    let mut mesh = TestMesh::new(3, Radio { duty_cycle: 0.1, ..WISUN });
    (1..3).for_each(|node| mesh.stop_device(node));
    let object = Object::Block(mesh.stage_release(&sign_release(1).1).unwrap(), 0);
    let frame = Message::Request(Request { sequence: 0, object, offset: 0, max_length: 1191 }).to_frame();
    for _ in 0..3000 {
        let now = mesh.now;
        mesh.get_channel(0).handle_frame(now, 1, &frame);
        mesh.run_for(PERIOD / 3000);
    }
    let share = (WISUN.byte_airtime * mesh.devices[0].sent_byte_count as u32).div_duration_f64(PERIOD);
    assert!((0.01..0.025).contains(&share), "{share}");
}

/// The wiped device has its installed manifest, and cannot fetch a later one before it runs the release.
#[test]
fn a_wiped_device_follows_although_a_later_manifest_has_changed_the_frame_size() {
    for frame_sizes in [[200, 1200], [1200, 200]] {
        let [current, installed] = frame_sizes.map(|max_frame_bytes| Radio { max_frame_bytes, ..WISUN });
        let mut mesh = TestMesh::new(6, current);
        let id = mesh.upgrade_devices(1);
        (mesh.devices[3].directory, mesh.devices[3].is_in_service) = (TempDir::new().unwrap(), false);
        mesh.radio = installed;
        mesh.start_device(3);
        // No frame may exceed the smaller limit.
        mesh.radio = Radio { max_frame_bytes: 200, ..WISUN };
        mesh.run_for(3 * PERIOD);
        assert_eq!(mesh.list_running_ids(), [Some(id); 6], "frame sizes {frame_sizes:?}");
    }
}

/// Each reply of device 1 arrives after the seventh timeout, so none of its transfers fails.
#[test]
fn a_slow_source_delays_a_release_by_one_transfer() {
    let mut mesh = TestMesh::new(4, WISUN);
    let executables = [ARM, X86_64].map(|machine| build_executable(machine, &generate_content(1, 100_000)));
    mesh.stop_device(2);
    mesh.stage_release(&sign_executables(&get_recovery_key(), 1, &executables).1).unwrap();
    mesh.run_for(8 * PERIOD);
    let mut reply_count = 0;
    mesh.filter_frame = Box::new(move |sender, frame| {
        let is_slow = sender == 1 && matches!(Message::from_frame(&frame), Some((Message::Data { .. }, _)));
        reply_count += u32::from(is_slow);
        (!is_slow || reply_count % 7 == 0).then_some(frame)
    });
    mesh.start_device(2);
    mesh.run_for(14 * PERIOD);
    let release = mesh.get_status(2).staged.unwrap();
    assert!(release.is_ready, "{release:?}");
}

/// Returns `frame` as a release without trailers and surveys sends it.
fn convert_to_earlier_frame(frame: &[u8]) -> Option<Vec<u8>> {
    let (message, _) = Message::from_frame(frame)?;
    let is_survey = matches!(message, Message::Request(Request { object: Object::Survey { .. }, .. }));
    (!is_survey).then(|| message.to_frame())
}

#[test]
fn a_release_spreads_between_devices_that_send_no_trailer_and_answer_no_survey() {
    let mut mesh = TestMesh {
        filter_frame: Box::new(|_, frame| convert_to_earlier_frame(&frame)),
        ..TestMesh::new(6, WISUN)
    };
    let id = mesh.stage_release(&sign_release(1).1).unwrap();
    mesh.run_for(16 * PERIOD);
    mesh.activate_release();
    mesh.run_for(3 * PERIOD);
    assert_eq!(mesh.list_running_ids(), [Some(id); 6]);
}

#[test]
fn a_twentieth_of_garbled_frames_costs_only_their_repetition() {
    let mut mesh = TestMesh::new(6, Radio { max_frame_bytes: 200, ..WISUN });
    let mut frame_count = 0;
    mesh.filter_frame = Box::new(move |_, mut frame| {
        frame_count += 1;
        let [draw, index, bit] = generate_content(frame_count, 3)[..] else { unreachable!() };
        // The harness requires the first four bytes.
        let index = 4 + usize::from(index) % (frame.len() - 4);
        frame[index] ^= u8::from(draw < 13) << (bit % 8);
        Some(frame)
    });
    mesh.stop_device(4);
    mesh.upgrade_devices(1);
}

#[test]
fn a_device_that_loses_its_disk_counts_as_unstaged_until_it_has_the_release_again() {
    let mut mesh = TestMesh::new(8, WISUN);
    mesh.stage_release(&sign_release(1).1).unwrap();
    mesh.run_for(8 * PERIOD);
    for node in [3, 5] {
        mesh.devices[node as usize].directory = TempDir::new().unwrap();
        mesh.devices[node as usize].free_byte_count.store(0, Ordering::Relaxed);
        mesh.start_device(node);
    }
    mesh.stop_device(4);
    mesh.run_for(2 * PERIOD);
    assert_eq!(mesh.get_channel(0).list_unstaged_devices(), [3, 4, 5]);
    mesh.devices[3].free_byte_count.store(u64::MAX, Ordering::Relaxed);
    mesh.get_channel(3).store.forget_refusals();
    mesh.run_for(4 * PERIOD);
    assert_eq!(mesh.get_channel(0).list_unstaged_devices(), [4, 5]);
}

#[test]
fn a_release_crosses_a_link_that_loses_long_frames() {
    for max_byte_count in [600, 200] {
        let filter_frame =
            Box::new(move |_, frame: Vec<u8>| (frame.len() <= max_byte_count).then_some(frame));
        let mut mesh = TestMesh { filter_frame, ..TestMesh::new(3, WISUN) };
        mesh.stage_release(&sign_release(1).1).unwrap();
        mesh.run_for(20 * PERIOD);
        assert!(mesh.get_status(1).staged.unwrap().is_ready, "frames of up to {max_byte_count} bytes");
    }
}
