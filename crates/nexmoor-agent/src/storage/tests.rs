use std::fs;

use tempfile::TempDir;

use super::slot::Record;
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

/// Returns `byte_count` bytes that do not compress.
fn generate_bytes(seed: u64, byte_count: usize) -> Vec<u8> {
    (0_u64..)
        .flat_map(|index| nexmoor_core::crypto::Digest::compute("test", &(seed, index)).0)
        .take(byte_count)
        .collect()
}

fn read_slots(directory: &TempDir) -> [Vec<u8>; 2] {
    SLOT_NAMES.map(|name| fs::read(directory.path().join(name)).unwrap())
}

/// Returns what a directory with `contents` yields.
fn recover_state(contents: &[Vec<u8>; 2]) -> Option<Vec<u8>> {
    let mut slots = contents.each_ref().map(|content| SlotContent::decode_file(content).unwrap());
    Some(slots[select_slot(&slots)?].latest.take()?.state)
}

fn list_changed_pages(before: &[u8], after: &[u8]) -> Vec<usize> {
    let is_changed =
        |index: &usize| before.chunks(PAGE_BYTES).nth(*index) != after.chunks(PAGE_BYTES).nth(*index);
    (0..after.len() / PAGE_BYTES).filter(is_changed).collect()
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
    for byte_count in [10, 9000, 0, 4063, 4064, 3, 20_000, MAX_STATE_BYTES, 1] {
        let (mut store, recovery) = Store::open(directory.path()).unwrap();
        assert_eq!(
            recovery,
            Recovery { has_completed_write: expected.is_some(), state: expected, damage: None }
        );
        store.write_state(&generate_bytes(1, byte_count)).unwrap();
        expected = Some(generate_bytes(1, byte_count));
    }
}

#[test]
fn a_bit_flip_in_any_record_is_reported_and_loses_nothing() {
    let directory = create_written_directory();
    for name in SLOT_NAMES {
        let path = directory.path().join(name);
        let original = fs::read(&path).unwrap();
        for offset in (0..8).flat_map(|page| page * PAGE_BYTES..page * PAGE_BYTES + 42) {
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
    let (before, new_state) = (read_slots(&directory), generate_bytes(0, 1400));
    let (mut store, _) = Store::open(directory.path()).unwrap();
    let first_slot = store.next_slot;
    store.write_state(&new_state).unwrap();
    let new_content = &read_slots(&directory)[first_slot];
    // Each bit chooses whether one of the six sectors that hold a record reached the disk.
    for sector_mask in 0..64 {
        let mut contents = before.clone();
        for bit in (0..6).filter(|bit| sector_mask & 1 << bit != 0) {
            let start = bit / 3 * PAGE_BYTES + bit % 3 * SECTOR_BYTES;
            contents[first_slot][start..][..SECTOR_BYTES]
                .copy_from_slice(&new_content[start..][..SECTOR_BYTES]);
        }
        let has_new_record = sector_mask & 7 == 7 || sector_mask >> 3 == 7;
        let expected = if has_new_record { &new_state[..] } else { b"third" };
        assert_eq!(recover_state(&contents).as_deref(), Some(expected), "mask {sector_mask}");
    }
}

/// One write, with the slots before and after it.
struct ObservedWrite {
    states: [Vec<u8>; 2],
    before: [Vec<u8>; 2],
    after: [Vec<u8>; 2],
    first_slot: usize,
    changed_pages: Vec<usize>,
}

/// Returns the conversion of format version 1, and appended entries and snapshots of one and of several pages.
fn observe_writes() -> Vec<ObservedWrite> {
    let (directory, mut state) = (TempDir::new().unwrap(), generate_bytes(0, 5000));
    let former = Record { format_version: 1, sequence: 7, state: &state }.encode_record().repeat(2);
    SLOT_NAMES.iter().for_each(|name| fs::write(directory.path().join(name), &former).unwrap());
    let (mut store, recovery) = Store::open(directory.path()).unwrap();
    assert_eq!((recovery.state.as_ref(), recovery.damage), (Some(&state), None));
    let writes = Vec::from_iter((1..13).map(|index| {
        let (previous, before, first_slot) = (state.clone(), read_slots(&directory), store.next_slot);
        state =
            if index % 3 == 0 { [&state[1..], &[index as u8]].concat() } else { generate_bytes(index, 5000) };
        store.write_state(&state).unwrap();
        let after = read_slots(&directory);
        let changed_pages = list_changed_pages(&before[first_slot], &after[first_slot]);
        ObservedWrite { states: [previous, state.clone()], before, after, first_slot, changed_pages }
    }));
    assert_eq!(writes.iter().filter(|write| write.changed_pages[0] == 0).count(), 2);
    writes
}

/// Returns `contents` with zeros in each (slot, page) of `bad_blocks`.
fn erase_blocks(
    contents: &[Vec<u8>; 2],
    bad_blocks: impl IntoIterator<Item = (usize, usize)>,
) -> [Vec<u8>; 2] {
    let mut damaged = contents.clone();
    for (slot, page) in bad_blocks {
        damaged[slot].chunks_mut(PAGE_BYTES).nth(page).into_iter().for_each(|bytes| bytes.fill(0));
    }
    damaged
}

#[test]
fn a_torn_write_and_a_bad_block_in_the_other_slot_lose_nothing() {
    for (index, write) in observe_writes().iter().enumerate() {
        let ObservedWrite { states: [previous, state], before, after, first_slot, changed_pages } = write;
        let changed = &changed_pages[..changed_pages.len().min(5)];
        // Each digit chooses whether none, the first sector or all of one changed page reached the disk.
        for (slot, choice) in
            (0..2).flat_map(|slot| (0..3_usize.pow(changed.len() as u32)).map(move |choice| (slot, choice)))
        {
            let mut torn = if slot == *first_slot { before.clone() } else { after.clone() };
            torn[slot] = before[slot].clone();
            let mut is_pair_written = vec![false; changed.len().min(4) / 2];
            for (digit, page) in changed.iter().enumerate() {
                let byte_count = [0, SECTOR_BYTES, PAGE_BYTES][choice / 3_usize.pow(digit as u32) % 3];
                let range = page * PAGE_BYTES..page * PAGE_BYTES + byte_count;
                torn[slot].resize(torn[slot].len().max(range.end), 0);
                torn[slot][range.clone()].copy_from_slice(&after[slot][range]);
                let page_bytes = page * PAGE_BYTES..(page + 1) * PAGE_BYTES;
                let is_written = torn[slot].get(page_bytes.clone()).is_some_and(|bytes| {
                    Record::decode_record(bytes) == Record::decode_record(&after[slot][page_bytes])
                });
                is_pair_written.get_mut(digit / 2).into_iter().for_each(|is_any| *is_any |= is_written);
            }
            let expected =
                if slot != *first_slot || !is_pair_written.contains(&false) { state } else { previous };
            for bad_page in (0..3).chain(changed[0].saturating_sub(2)..changed[0] + 6) {
                let recovered = recover_state(&erase_blocks(&torn, [(1 - slot, bad_page)]));
                assert!(
                    recovered.as_ref() == Some(expected),
                    "write {index}, choice {choice}, page {bad_page}"
                );
            }
        }
    }
}

#[test]
fn three_bad_blocks_or_a_lost_slot_and_one_lose_nothing_and_four_never_give_an_older_state() {
    for (index, ObservedWrite { states: [_, state], after, changed_pages, .. }) in
        observe_writes().iter().enumerate()
    {
        let pairs = [0, changed_pages[0] / 2, changed_pages[changed_pages.len() - 1] / 2 + 1];
        let pages = pairs.into_iter().flat_map(|pair| [2 * pair, 2 * pair + 1]);
        let blocks = Vec::from_iter(pages.flat_map(|page| [(0, page), (1, page)]));
        for mask in (0_u32..1 << blocks.len()).filter(|mask| mask.count_ones() <= 4) {
            let bad_blocks = (0..blocks.len()).filter(|bit| mask & 1 << bit != 0).map(|bit| blocks[bit]);
            let recovered = recover_state(&erase_blocks(after, bad_blocks));
            let is_tolerated = recovered.map_or(mask.count_ones() == 4, |recovered| recovered == *state);
            assert!(is_tolerated, "write {index}, mask {mask:b}");
        }
        for (slot, page) in (0..after[0].len() / PAGE_BYTES).flat_map(|page| [(0, page), (1, page)]) {
            let mut damaged = erase_blocks(after, [(slot, page)]);
            damaged[1 - slot].clear();
            assert!(recover_state(&damaged).as_ref() == Some(state), "write {index}, page {page}");
        }
    }
}

#[test]
fn a_page_with_a_read_error_hides_no_other_page() {
    let [content, _] = read_slots(&create_written_directory());
    let read_content = |code: Errno| {
        read_pages(content.len(), |page, offset| {
            page.copy_from_slice(&content[offset as usize..][..PAGE_BYTES]);
            if offset == 0 { Err(code.into()) } else { Ok(()) }
        })
    };
    assert_eq!(
        recover_state(&[read_content(Errno::IO).unwrap(), Vec::new()]).as_deref(),
        Some(&b"third"[..])
    );
    assert!(read_content(Errno::NOMEM).is_err());
}

#[test]
fn a_state_with_one_intact_copy_gets_its_second_before_the_other_slot_is_written() {
    let directory = create_written_directory();
    let contents = erase_blocks(&read_slots(&directory), [(0, 5)]);
    fs::write(directory.path().join("state.0"), &contents[0]).unwrap();
    let (mut store, _) = Store::open(directory.path()).unwrap();
    assert!(write_with_failing_slot(&mut store, &directory, 1, b"refused").is_err());
    let [repaired, _] = erase_blocks(&read_slots(&directory), [(0, 4)]);
    assert_eq!(recover_state(&[repaired, Vec::new()]).as_deref(), Some(&b"third"[..]));
}

#[test]
fn a_small_change_of_a_large_state_writes_one_pair_of_pages_in_each_slot() {
    let (directory, mut state) = (TempDir::new().unwrap(), generate_bytes(0, 24_000));
    let (mut store, _) = Store::open(directory.path()).unwrap();
    store.write_state(&state).unwrap();
    for index in 0..20 {
        let before = read_slots(&directory);
        state.splice(100..200, generate_bytes(index, 90 + index as usize));
        state.splice(20_000..20_100, generate_bytes(100 + index, 700));
        store.write_state(&state).unwrap();
        let after = read_slots(&directory);
        assert_eq!([0, 1].map(|slot| list_changed_pages(&before[slot], &after[slot]).len()), [2, 2]);
        assert_eq!(recover_state(&after).as_ref(), Some(&state));
    }
}

#[test]
fn a_slot_that_has_missed_writes_is_not_taken_for_the_latest() {
    let directory = create_written_directory();
    let [outdated, _] = read_slots(&directory);
    let (mut store, _) = Store::open(directory.path()).unwrap();
    ["fourth", "fifth"].into_iter().for_each(|state| store.write_state(state.as_bytes()).unwrap());
    let [_, mut damaged] = read_slots(&directory);
    damaged[..PAIR_BYTES].fill(0);
    assert_eq!(recover_state(&[outdated, damaged]), None);
}

#[test]
fn a_slot_that_is_removed_between_two_writes_is_written_whole() {
    let directory = TempDir::new().unwrap();
    let (mut store, _) = Store::open(directory.path()).unwrap();
    store.write_state(b"first").unwrap();
    SLOT_NAMES.iter().for_each(|name| fs::remove_file(directory.path().join(name)).unwrap());
    store.write_state(b"second").unwrap();
    drop(store);
    assert_eq!(
        read_recovery(&directory),
        Recovery { state: Some(b"second".into()), damage: None, has_completed_write: true }
    );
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
    assert!(store.write_state(b"fourth").is_err() && store.may_restore_refused_state());
    assert!(store.write_state(b"refused").is_err() && !store.may_restore_refused_state());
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
    let record = Record { format_version: 3, sequence: 9, state: b"" };
    fs::write(directory.path().join("state.1"), record.encode_record()).unwrap();
    assert!(get_open_error(&directory).contains("format version is 3"));
}

#[test]
fn the_directory_does_not_grow() {
    let directory = create_written_directory();
    let (mut store, _) = Store::open(directory.path()).unwrap();
    (0..100).for_each(|index| store.write_state(&vec![1; 30 * index]).unwrap());
    let sizes = fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len());
    assert_eq!(sizes.collect::<Vec<_>>(), [65_536, 65_536]);
}

/// Runs `write_state` while each write to `slot` fails and changes nothing.
fn write_with_failing_slot(
    store: &mut Store,
    directory: &TempDir,
    slot: usize,
    state: &[u8],
) -> io::Result<()> {
    let (path, saved_path) = (directory.path().join(SLOT_NAMES[slot]), directory.path().join("saved"));
    fs::rename(&path, &saved_path).unwrap();
    fs::create_dir(&path).unwrap();
    let result = store.write_state(state);
    fs::remove_dir(&path).unwrap();
    fs::rename(&saved_path, &path).unwrap();
    result
}

/// The first power loss leaves a complete snapshot without the following page, as in the conversion of format version 1.
#[test]
fn power_losses_in_two_successive_boots_lose_no_state() {
    let former = Record { format_version: 1, sequence: 7, state: b"former" }.encode_record().repeat(2);
    for tail in [&former[..], &[0; PAIR_BYTES], &[]] {
        let directory = TempDir::new().unwrap();
        let torn = [&encode_entry(b"first boot", &[], 8, 7), tail].concat();
        fs::write(directory.path().join("state.0"), &former).unwrap();
        fs::write(directory.path().join("state.1"), torn).unwrap();
        let (mut store, recovery) = Store::open(directory.path()).unwrap();
        assert_eq!(recovery.state.as_deref(), Some(&b"first boot"[..]));
        assert!(write_with_failing_slot(&mut store, &directory, 0, b"second boot").is_err());
        let [_, untouched] = read_slots(&directory);
        assert_eq!(recover_state(&[vec![0x5a; 2 * PAGE_BYTES], untouched]), recovery.state);
    }
}

#[test]
fn a_write_succeeds_only_if_it_survives_the_loss_of_either_slot() {
    let directory = create_written_directory();
    let (mut store, _) = Store::open(directory.path()).unwrap();
    store.write_state(b"fourth").unwrap();
    let first_slot = store.next_slot;
    let result = write_with_failing_slot(&mut store, &directory, 1 - first_slot, b"fifth");
    let recover_without_slot = |slot: usize| {
        let mut contents = read_slots(&directory);
        contents[slot].clear();
        recover_state(&contents).unwrap()
    };
    assert_eq!([first_slot, 1 - first_slot].map(recover_without_slot), [&b"fourth"[..], b"fifth"]);
    assert!(result.is_err() && store.may_restore_refused_state(), "a state with one copy was confirmed");
    store.write_state(b"sixth").unwrap();
    assert_eq!([0, 1].map(recover_without_slot), [b"sixth"; 2]);
    assert!(!store.may_restore_refused_state());
}

#[test]
fn a_filler_of_a_torn_snapshot_does_not_confirm_an_older_state() {
    let directory = create_written_directory();
    let mut contents = read_slots(&directory);
    Store::open(directory.path()).unwrap().0.write_state(b"fourth").unwrap();
    // Only the filler over the entry of "third" has reached the disk, and the other slot's entry has two bad blocks.
    let third_page = 2 * PAIR_BYTES..3 * PAIR_BYTES;
    contents[1][third_page.clone()].copy_from_slice(&read_slots(&directory)[1][third_page.clone()]);
    assert_eq!(recover_state(&contents).as_deref(), Some(&b"third"[..]));
    contents[0][third_page].fill(0);
    assert_eq!(recover_state(&contents), None);
}

#[test]
fn a_torn_write_to_a_damaged_directory_revives_no_older_state() {
    let directory = create_written_directory();
    let (mut contents, third_page) = (read_slots(&directory), 2 * PAIR_BYTES..3 * PAIR_BYTES);
    for (name, content) in SLOT_NAMES.iter().zip(&mut contents) {
        content[third_page.clone()].fill(0);
        fs::write(directory.path().join(name), content).unwrap();
    }
    let (mut store, recovery) = Store::open(directory.path()).unwrap();
    assert_eq!(recovery.state, None);
    store.write_state(b"fourth").unwrap();
    assert_eq!(recover_state(&read_slots(&directory)).as_deref(), Some(&b"fourth"[..]));
    contents[0][third_page.clone()].copy_from_slice(&read_slots(&directory)[0][third_page]);
    assert_eq!(recover_state(&contents), None);
}

#[test]
fn deltas_decode_at_the_size_limits_of_the_lz4_dictionary() {
    let directory = TempDir::new().unwrap();
    let (mut store, _) = Store::open(directory.path()).unwrap();
    let bytes = generate_bytes(0, 20_000).repeat(8);
    for byte_count in
        [160_000, 0, 1, 3, 4, 12, 13, 32_767, 32_768, 65_534, 1, 65_535, 65_536, 65_537, 140_000, 5]
    {
        store.write_state(&bytes[..byte_count]).unwrap();
        assert_eq!(recover_state(&read_slots(&directory)).as_deref(), Some(&bytes[..byte_count]));
    }
}
