//! Full, restored and unreadable disks, and releases that exit at their start.

use std::os::unix::fs::PermissionsExt;

use super::*;
use crate::launch::MAX_START_COUNT;
use crate::release::BLOCK_BYTES;

impl TestMesh {
    fn get_release_directory(&self, node: u32, name: impl ToString) -> PathBuf {
        self.devices[node as usize].directory.path().join("releases").join(name.to_string())
    }
}

#[test]
fn a_release_that_does_not_fit_is_refused_before_its_first_block_and_a_higher_one_replaces_it() {
    let mut mesh = TestMesh::new(5, WISUN);
    mesh.devices[1].free_byte_count.store(100_000, Ordering::Relaxed);
    let executables = [ARM, X86_64].map(|machine| build_executable(machine, &generate_content(1, 60_000)));
    mesh.stage_release(&sign_executables(&get_recovery_key(), 1, &executables).1).unwrap();
    mesh.run_for(8 * PERIOD);
    let release = mesh.get_status(1).staged.unwrap();
    assert_eq!((release.stored_block_count, release.refusal.is_some()), (0, true));
    mesh.upgrade_devices(2);
}

#[test]
fn a_device_that_cannot_write_an_activation_passes_it_on_and_reports_that() {
    let mut mesh = TestMesh::new(8, WISUN);
    let id = mesh.stage_release(&sign_release(1).1).unwrap();
    mesh.run_for(8 * PERIOD);
    mesh.stop_device(7);
    // No file can replace a directory.
    let path = mesh.get_release_directory(5, id).join("metadata");
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    mesh.activate_release();
    mesh.run_for(3 * PERIOD);
    assert_eq!(mesh.list_running_ids()[4..], [Some(id), None, Some(id)]);
    assert!(mesh.get_status(5).decided.unwrap().refusal.is_some());
    fs::remove_dir(&path).unwrap();
    mesh.get_channel(5).store.forget_refusals();
    mesh.run_for(PERIOD);
    assert_eq!(mesh.get_status(5).running, Some(id));
}

#[test]
fn a_copy_without_links_and_modes_runs_its_release_and_follows_the_next() {
    let mut mesh = TestMesh::new(5, WISUN);
    let id = mesh.upgrade_devices(1);
    let copy = mesh.get_release_directory(2, "current");
    fs::remove_file(&copy).and_then(|()| fs::create_dir(&copy)).unwrap();
    for entry in fs::read_dir(mesh.get_release_directory(2, id)).unwrap().flatten() {
        fs::write(copy.join(entry.file_name()), fs::read(entry.path()).unwrap()).unwrap();
    }
    assert_eq!(fs::metadata(mesh.find_executable(2)).unwrap().permissions().mode() & 0o100, 0o100);
    mesh.start_device(2);
    assert_eq!(mesh.get_status(2).running, Some(id));
    mesh.upgrade_devices(2);
}

#[test]
fn a_failed_read_deletes_no_release() {
    let mut mesh = TestMesh::new(5, WISUN);
    let id = mesh.upgrade_devices(1);
    let executable = mesh.find_executable(2);
    let [path, backup] = ["metadata", "backup"].map(|name| executable.with_file_name(name));
    fs::rename(&path, &backup).and_then(|()| fs::create_dir(&path)).unwrap();
    mesh.run_executable(2, executable);
    fs::remove_dir(&path).and_then(|()| fs::rename(&backup, &path)).unwrap();
    mesh.start_device(2);
    assert_eq!(mesh.get_status(2).running, Some(id));
}

#[test]
fn the_previous_executable_fetches_the_correction_of_a_release_that_exits_at_its_start() {
    for (has_previous_release, is_installed_outdated) in [(false, false), (true, false), (true, true)] {
        let mut mesh = TestMesh::new(5, WISUN);
        let previous = has_previous_release.then(|| mesh.upgrade_devices(1));
        mesh.devices.iter_mut().for_each(|device| device.is_installed_outdated = is_installed_outdated);
        let id = mesh.stage_release(&sign_release(2).1).unwrap();
        mesh.run_for(8 * PERIOD);
        mesh.activate_release();
        mesh.run_for(3 * PERIOD);
        for node in 0..5 {
            for _ in 0..MAX_START_COUNT {
                assert_eq!(mesh.get_status(node).running, Some(id));
                mesh.start_device(node);
            }
            assert!(mesh.get_status(node).decided.unwrap().refusal.unwrap().contains("has exited"));
        }
        mesh.run_for(PERIOD);
        assert_eq!(mesh.list_running_ids(), [previous; 5]);
        let id = mesh.upgrade_devices(3);
        for _ in 0..2 * MAX_START_COUNT {
            mesh.start_device(0);
            assert_eq!(mesh.get_status(0).running, Some(id));
        }
    }
}

#[test]
fn an_earlier_release_that_is_left_on_probation_is_not_started() {
    let mut mesh = TestMesh::new(5, WISUN);
    let earlier_id = mesh.upgrade_devices(1);
    let directory = mesh.get_release_directory(2, earlier_id);
    let files = ["metadata", "blocks"].map(|name| (name, fs::read(directory.join(name)).unwrap()));
    let id = mesh.upgrade_devices(2);
    fs::create_dir(&directory).unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(directory.join(name), bytes).unwrap());
    crate::launch::start_probation(&directory).unwrap();
    mesh.start_device(2);
    assert_eq!(mesh.get_status(2).running, Some(id));
}

#[test]
fn a_restart_between_the_decision_of_a_correction_and_its_switch_runs_the_previous_release() {
    let mut mesh = TestMesh::new(5, WISUN);
    let previous = mesh.upgrade_devices(1);
    mesh.stage_release(&sign_release(2).1).unwrap();
    mesh.run_for(8 * PERIOD);
    mesh.activate_release();
    mesh.run_for(3 * PERIOD);
    for node in 0..5 {
        (0..MAX_START_COUNT).for_each(|_| mesh.start_device(node));
    }
    // Device 4 cannot fetch the correction yet.
    mesh.devices[4].free_byte_count.store(0, Ordering::Relaxed);
    let id = mesh.stage_release(&sign_release(3).1).unwrap();
    mesh.run_for(8 * PERIOD);
    mesh.activate_release();
    mesh.run_for(3 * PERIOD);
    assert_eq!(mesh.get_status(4).decided.unwrap().id, id);
    mesh.start_device(4);
    assert_eq!(mesh.get_status(4).running, Some(previous));
}

#[test]
fn a_correction_takes_the_space_of_the_release_that_exits_at_its_start() {
    for has_previous_release in [false, true] {
        let mut mesh = TestMesh::new(5, WISUN);
        let previous = has_previous_release.then(|| mesh.upgrade_devices(1));
        mesh.stage_release(&sign_release(2).1).unwrap();
        mesh.run_for(8 * PERIOD);
        mesh.activate_release();
        mesh.run_for(3 * PERIOD);
        for node in 0..5 {
            // Device 2 has space for the correction's blocks, but not for its executable.
            let (device, spare_bytes) =
                (&mut mesh.devices[node as usize], if node == 2 { 90_000 } else { 25_000 });
            device.capacity_bytes = Some(count_file_bytes(device.directory.path()) + spare_bytes);
            (0..MAX_START_COUNT).for_each(|_| mesh.start_device(node));
        }
        let id = mesh.stage_release(&sign_release(3).1).unwrap();
        for _ in 0..4 {
            mesh.run_for(2 * PERIOD);
            (0..5).for_each(|node| mesh.get_channel(node).store.forget_refusals());
            mesh.start_device(1);
            assert_eq!(mesh.list_running_ids(), [previous; 5]);
        }
        assert_eq!(mesh.get_channel(0).list_unstaged_devices(), [0; 0]);
        mesh.activate_release();
        mesh.run_for(3 * PERIOD);
        assert_eq!(mesh.list_running_ids(), [Some(id); 5]);
    }
}

#[test]
fn an_upload_needs_only_the_space_of_the_release_file_and_its_executable() {
    let executables = [ARM, X86_64].map(|machine| build_executable(machine, &generate_content(1, 200_000)));
    let (id, file) = sign_executables(&get_recovery_key(), 1, &executables);
    let mut mesh = TestMesh::new(5, WISUN);
    let device = &mut mesh.devices[0];
    let needed_bytes = (file.len() + executables[0].len() + 2 * BLOCK_BYTES) as u64;
    device.capacity_bytes = Some(count_file_bytes(device.directory.path()) + needed_bytes);
    mesh.start_device(0);
    assert_eq!(mesh.stage_release(&file).unwrap(), id);
    assert!(mesh.get_status(0).staged.unwrap().is_ready);
}
