use std::fs;

use tempfile::TempDir;

use super::*;

/// Returns a directory whose slots hold "third".
fn create_written_directory() -> TempDir {
    let directory = TempDir::new().unwrap();
    let (mut store, recovery) = Store::open(directory.path()).unwrap();
    assert_eq!(recovery, Recovery::default());
    for state in ["first", "second", "third"] {
        store.write_state(state.as_bytes()).unwrap();
    }
    directory
}

fn read_recovery(directory: &TempDir) -> Recovery {
    Store::open(directory.path()).unwrap().1
}

fn get_open_error(directory: &TempDir) -> String {
    Store::open(directory.path()).err().unwrap().to_string()
}

#[test]
fn newest_state_survives_each_reopen_while_its_size_changes() {
    let directory = TempDir::new().unwrap();
    let mut expected = None;
    for byte_count in [10, 9000, 0, 4063, 4064, 3, 20_000, 1] {
        let (mut store, recovery) = Store::open(directory.path()).unwrap();
        assert_eq!(
            recovery,
            Recovery { has_completed_write: expected.is_some(), state: expected, damage: None }
        );
        store.write_state(&vec![7; byte_count]).unwrap();
        expected = Some(vec![7; byte_count]);
    }
}

#[test]
fn a_bit_flip_in_any_record_is_reported_and_loses_nothing() {
    let directory = create_written_directory();
    for name in SLOT_NAMES {
        let path = directory.path().join(name);
        let original = fs::read(&path).unwrap();
        for offset in (0..38).chain(4096..4096 + 38) {
            let mut content = original.clone();
            content[offset] ^= 1 << (offset % 8);
            File::options().write(true).open(&path).unwrap().write_all_at(&content, 0).unwrap();
            let recovery = read_recovery(&directory);
            assert_eq!(recovery.state.as_deref(), Some(&b"third"[..]), "{name} at {offset}");
            assert!(recovery.damage.unwrap().contains(name));
        }
        fs::write(&path, original).unwrap();
    }
}

#[test]
fn a_torn_write_gives_the_previous_or_the_new_state() {
    let directory = create_written_directory();
    let path = directory.path().join("state.1");
    let old_content = fs::read(&path).unwrap();
    let new_state = vec![9; 1500];
    Store::open(directory.path()).unwrap().0.write_state(&new_state).unwrap();
    let new_content = fs::read(&path).unwrap();
    // The write overwrites `state.1` first.
    fs::write(directory.path().join("state.0"), &old_content).unwrap();
    // Each bit chooses whether one of the six sectors that hold a record reached the disk.
    for sector_mask in 0..64 {
        let mut content = old_content.clone();
        for bit in (0..6).filter(|bit| sector_mask & 1 << bit != 0) {
            let start = bit / 3 * 4096 + bit % 3 * 512;
            let end = start + if bit % 3 == 2 { 1024 } else { 512 };
            content[start..end].copy_from_slice(&new_content[start..end]);
        }
        fs::write(&path, content).unwrap();
        let has_new_record = sector_mask & 7 == 7 || sector_mask >> 3 == 7;
        let expected = if has_new_record { &new_state[..] } else { b"third" };
        assert_eq!(read_recovery(&directory).state.as_deref(), Some(expected), "mask {sector_mask}");
    }
}

#[test]
fn loss_of_the_newest_slot_is_reported_and_then_repaired() {
    let damage_functions: [fn(&Path); 3] = [
        |path| fs::remove_file(path).unwrap(),
        |path| fs::write(path, []).unwrap(),
        |path| fs::write(path, vec![0xff; MAX_FILE_BYTES + 5]).unwrap(),
    ];
    for damage_file in damage_functions {
        let directory = create_written_directory();
        damage_file(&directory.path().join("state.0"));
        let (mut store, recovery) = Store::open(directory.path()).unwrap();
        assert_eq!(recovery.state.as_deref(), Some(&b"third"[..]));
        assert!(recovery.damage.unwrap().contains("state.0 is missing or unreadable"));
        store.write_state(b"fourth").unwrap();
        drop(store);
        assert_eq!(
            read_recovery(&directory),
            Recovery { state: Some(b"fourth".into()), damage: None, has_completed_write: true }
        );
    }
}

#[test]
fn garbage_in_both_slots_is_never_returned() {
    let directory = create_written_directory();
    SLOT_NAMES.iter().for_each(|name| fs::write(directory.path().join(name), [0x5a; 300]).unwrap());
    let recovery = read_recovery(&directory);
    assert_eq!(recovery.state, None);
    assert!(recovery.damage.unwrap().contains("no slot is intact"));
}

#[test]
fn failed_writes_never_touch_the_last_durable_state() {
    let directory = create_written_directory();
    let (mut store, _) = Store::open(directory.path()).unwrap();
    let (durable_path, failing_path) = (directory.path().join("state.0"), directory.path().join("state.1"));
    let durable_content = fs::read(&durable_path).unwrap();
    fs::remove_file(&failing_path).unwrap();
    fs::create_dir(&failing_path).unwrap();
    for _ in 0..3 {
        assert!(store.write_state(b"refused").is_err());
    }
    assert!(store.write_state(&vec![0; MAX_STATE_BYTES + 1]).is_err());
    assert_eq!(fs::read(&durable_path).unwrap(), durable_content);
    fs::remove_dir(&failing_path).unwrap();
    store.write_state(b"fourth").unwrap();
    drop(store);
    assert_eq!(
        read_recovery(&directory),
        Recovery { state: Some(b"fourth".into()), damage: None, has_completed_write: true }
    );
}

#[test]
fn a_slot_whose_write_has_failed_is_overwritten_first() {
    let directory = create_written_directory();
    let (mut store, _) = Store::open(directory.path()).unwrap();
    let failing_path = directory.path().join("state.0");
    fs::remove_file(&failing_path).unwrap();
    fs::create_dir(&failing_path).unwrap();
    store.write_state(b"fourth").unwrap();
    assert!(store.write_state(b"refused").is_err());
    drop(store);
    fs::remove_dir(&failing_path).unwrap();
    assert_eq!(read_recovery(&directory).state.as_deref(), Some(&b"fourth"[..]));
}

#[test]
fn only_errors_of_the_medium_count_as_damage() {
    assert!([Errno::IO, Errno::BADMSG].into_iter().all(|code| is_media_error(&code.into())));
    assert!(![Errno::ACCESS, Errno::MFILE].into_iter().any(|code| is_media_error(&code.into())));
}

#[test]
fn a_write_to_a_removed_directory_fails() {
    let directory = create_written_directory();
    let (mut store, _) = Store::open(directory.path()).unwrap();
    fs::remove_dir_all(directory.path()).unwrap();
    fs::create_dir(directory.path()).unwrap();
    assert!(store.write_state(b"lost").is_err());
}

#[test]
fn a_locked_or_newer_directory_is_refused() {
    let directory = create_written_directory();
    let first = Store::open(directory.path()).unwrap();
    assert!(get_open_error(&directory).contains("another agent is using"));
    drop(first);
    let record = Record { format_version: 2, sequence: 9, state: b"" };
    fs::write(directory.path().join("state.1"), record.encode_file(0)).unwrap();
    assert!(get_open_error(&directory).contains("format version is 2"));
}

#[test]
fn the_directory_does_not_grow() {
    let directory = create_written_directory();
    let (mut store, _) = Store::open(directory.path()).unwrap();
    (0..100).for_each(|index| store.write_state(&vec![1; 30 * index]).unwrap());
    let sizes = fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len());
    assert_eq!(sizes.collect::<Vec<_>>(), [8192, 8192]);
}
