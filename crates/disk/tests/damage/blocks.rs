//! Damage within the two files of a table.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use coppicedb_storage::{DamagedRange, Opened};
use tempfile::TempDir;

use crate::fixture::*;
use crate::interception::{Call, intercept_calls, is_scrubber_read};

/// Waits for `report_count` reports of damage.
fn wait_for_reports(opened: &mut Opened, report_count: usize) -> Vec<DamagedRange> {
    let mut ranges = Vec::new();
    wait_until(opened, |opened| {
        ranges.extend(opened.storage.take_damaged_ranges());
        ranges.len() == report_count
    });
    ranges
}

/// Overwrites the tail of the table file `path`.
fn erase_tail(fixture: &Fixture, path: &Path) {
    erase_bytes(path, fixture.find_table_record(path).data_bytes..measure_file(path));
}

#[test]
fn test_flipped_bit_costs_at_most_the_keys_of_its_block_and_its_table_is_rewritten() {
    let fixture = Fixture::new();
    let size_bytes = measure_file(&fixture.get_newest_table());
    let tail_offset = fixture.find_table_record(&fixture.get_newest_table()).data_bytes;
    let check_offset = &|offset: u64| {
        let fixture = Fixture::new();
        let table_path = fixture.get_newest_table();
        flip_bit(&table_path, offset);
        let mut opened = fixture.open_storage().unwrap_or_else(|error| panic!("offset={offset}: {error:?}"));
        assert_eq!(opened.recovery.checkpoint_state, Some(STATE));
        let key_count = fixture.repair_until_readable(&mut opened);
        let expected_counts = if offset >= tail_offset { 0..1 } else { 1..MAX_BLOCK_KEY_COUNT };
        assert!(expected_counts.contains(&key_count), "offset={offset}, key_count={key_count}");
        complete_checkpoint(&mut opened);
        wait_until(&mut opened, |_| !table_path.exists());
        drop(opened);
        assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage), "offset={offset}");
    };
    let offsets = Vec::from_iter((0..tail_offset).step_by(7_919).chain((tail_offset..size_bytes).rev().step_by(23)));
    // Most cases wait for the next round of a merge thread.
    std::thread::scope(|scope| {
        for offsets in offsets.chunks(12) {
            scope.spawn(move || offsets.iter().copied().for_each(check_offset));
        }
    });
}

#[test]
fn test_scrubber_finds_each_damaged_block_without_a_read() {
    let fixture = Fixture::new();
    // Adjacent blocks would be one report.
    [100, 30_000, 50_000].into_iter().for_each(|offset| flip_bit(&fixture.get_newest_table(), offset));
    let ranges = wait_for_reports(&mut fixture.open_storage().unwrap(), 3);
    assert!(ranges.iter().all(|range| range.intersect_space(SPACES[2]).is_none()), "ranges={ranges:?}");
}

#[test]
fn test_merge_that_meets_damage_finishes_after_the_repair() {
    let mut fixture = Fixture::new();
    let mut opened = fixture.open_storage().unwrap();
    // The next pass is ten minutes away, so only the merge can find the damage.
    wait_for_clean_pass(&fixture, &mut opened);
    let table_path = fixture.get_newest_table();
    flip_bit(&table_path, 30_000);
    for number in 0..MERGED_CHECKPOINT_COUNT {
        fixture.put_value(&mut opened, SPACES[0], number, vec![9]);
        complete_checkpoint(&mut opened);
    }
    let ranges = wait_for_reports(&mut opened, 1);
    complete_checkpoint(&mut opened);
    assert!(table_path.exists());
    fixture.repair_reports(&mut opened.storage, ranges);
    complete_checkpoint(&mut opened);
    wait_until(&mut opened, |_| !table_path.exists());
    assert!(fixture.verify_contents(&mut opened.storage));
}

#[test]
fn test_tail_that_is_damaged_while_open_is_rewritten() {
    static IS_DAMAGED: AtomicBool = AtomicBool::new(false);
    let fixture = Fixture::new();
    // The scrubber repeats an interrupted read, so its pass cannot precede the damage.
    let delay_scrubber =
        |call: &Call| (is_scrubber_read(call) && !IS_DAMAGED.load(Ordering::SeqCst)).then_some(-libc::EINTR as i64);
    intercept_calls(libc::SYS_pread64, delay_scrubber, || {
        let mut opened = fixture.open_storage().unwrap();
        let table_path = fixture.get_newest_table();
        flip_bit(&table_path, table_path.metadata().unwrap().len() - 1);
        IS_DAMAGED.store(true, Ordering::SeqCst);
        wait_until(&mut opened, |_| !table_path.exists());
        assert_eq!(opened.storage.take_damaged_ranges(), []);
    });
    assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage));
}

#[test]
fn test_block_that_passes_its_checksum_again_is_not_overwritten() {
    let fixture = Fixture::new();
    let path = fixture.get_newest_table();
    let offsets = [10_000, 50_000];
    offsets.into_iter().for_each(|offset| flip_bit(&path, offset));
    let mut opened = fixture.open_storage().unwrap();
    let ranges = wait_for_reports(&mut opened, 2);
    flip_bit(&path, offsets[0]);
    let (file, expected) = (fs::File::open(&path).unwrap(), fs::read(&path).unwrap());
    fixture.repair_reports(&mut opened.storage, ranges);
    wait_until(&mut opened, |_| !path.exists());
    let mut actual = Vec::new();
    std::io::Read::read_to_end(&mut &file, &mut actual).unwrap();
    assert!(actual == expected && fixture.verify_contents(&mut opened.storage));
}

#[test]
fn test_backup_by_hard_links_keeps_its_files_through_a_repair_and_merges() {
    let mut fixture = Fixture::new();
    flip_bit(&fixture.get_newest_table(), 100);
    let backup = TempDir::new_in("/dev/shm").unwrap();
    for path in fixture.list_files("") {
        fs::hard_link(&path, backup.path().join(path.file_name().unwrap())).unwrap();
    }
    let expected_files = read_files(backup.path());
    let oldest_path = fixture.list_files(".table").remove(0);
    let mut opened = fixture.open_storage().unwrap();
    fixture.repair_until_readable(&mut opened);
    for number in 0..MERGED_CHECKPOINT_COUNT {
        fixture.put_value(&mut opened, SPACES[0], number, vec![9; 100_000]);
        complete_checkpoint(&mut opened);
    }
    wait_until(&mut opened, |_| !oldest_path.exists());
    assert!(fixture.verify_contents(&mut opened.storage) && read_files(backup.path()) == expected_files);
}

/// A tail holds the index, the filter and the range deletions.
#[test]
fn test_destroyed_or_truncated_tails_of_checkpoints_and_merges_cost_nothing() {
    let mut fixture = Fixture::new();
    for is_truncated in [false, false, true] {
        let paths = fixture.list_live_tables();
        for path in &paths {
            let tail_offset = fixture.find_table_record(path).data_bytes;
            if is_truncated { truncate_file(path, tail_offset) } else { erase_tail(&fixture, path) }
        }
        assert_opens_whole(&fixture);
        let mut opened = fixture.open_storage().unwrap();
        wait_until(&mut opened, |_| !paths.iter().any(|path| path.exists()));
        assert!(fixture.verify_contents(&mut opened.storage));
        // The next round has a new checkpoint beside the rewritten tables.
        fixture.put_value(&mut opened, SPACES[0], 0, vec![9]);
        complete_checkpoint(&mut opened);
    }
}

#[test]
fn test_destroyed_tail_beside_a_destroyed_block_costs_the_keys_of_that_block() {
    let fixture = Fixture::new();
    let path = fixture.get_newest_table();
    erase_tail(&fixture, &path);
    erase_bytes(&path, 0..4_096);
    assert!((1..MAX_BLOCK_KEY_COUNT).contains(&fixture.repair_until_readable(&mut fixture.open_storage().unwrap())));
}

#[test]
fn test_two_destroyed_tails_are_repaired_by_the_key_range_of_their_table() {
    let mut fixture = Fixture::new();
    let mut opened = fixture.open_storage().unwrap();
    [30, 39].into_iter().for_each(|number| fixture.put_value(&mut opened, SPACES[1], number, vec![7]));
    complete_checkpoint(&mut opened);
    drop(opened);
    let path = fixture.get_newest_table();
    erase_tail(&fixture, &path);
    truncate_file(&path.with_extension("keys"), fixture.find_table_record(&path).key_list_bytes);
    // The fixture has deleted one key of the range.
    assert_eq!(fixture.repair_until_readable(&mut fixture.open_storage().unwrap()), 9);
}

#[test]
fn test_scrubber_has_a_table_with_a_damaged_key_file_rewritten() {
    let size_bytes = measure_file(&Fixture::new().get_newest_table().with_extension("keys"));
    for offset in [0, size_bytes / 2, size_bytes - 20, size_bytes - 1] {
        let fixture = Fixture::new();
        let path = fixture.get_newest_table().with_extension("keys");
        let obsolete_path = path.with_file_name("999.keys");
        fs::copy(&path, &obsolete_path).unwrap();
        flip_bit(&path, offset);
        let mut opened = fixture.open_storage().unwrap();
        wait_until(&mut opened, |_| !path.exists() && !obsolete_path.exists());
        assert!(opened.storage.take_damaged_ranges().is_empty() && fixture.verify_contents(&mut opened.storage));
    }
}

#[test]
fn test_key_file_of_another_table_is_not_used() {
    for has_damaged_block in [false, true] {
        let fixture = Fixture::new();
        let paths = fixture.list_files(".keys");
        fs::copy(&paths[paths.len() - 2], &paths[paths.len() - 1]).unwrap();
        if has_damaged_block {
            erase_bytes(&fixture.get_newest_table(), 0..20_000);
        }
        let key_count = fixture.repair_until_readable(&mut fixture.open_storage().unwrap());
        assert_eq!(key_count > 0, has_damaged_block);
    }
}

#[test]
fn test_destroyed_sparse_blocks_lose_only_their_keys() {
    let mut fixture = Fixture::new();
    let mut opened = fixture.open_storage().unwrap();
    for (space, number) in SPACES.into_iter().flat_map(|space| [(space, 1), (space, 148)]) {
        fixture.put_value(&mut opened, space, number, vec![7; 5_000]);
    }
    complete_checkpoint(&mut opened);
    drop(opened);
    erase_bytes(&fixture.get_newest_table(), 0..30_000);
    assert_eq!(fixture.repair_until_readable(&mut fixture.open_storage().unwrap()), 6);
}

/// Writes a checkpoint of two distant keys, lets `damage_table` change it, and returns the report. `damage_table` gets
/// the offset of the first value.
fn damage_sparse_block(fixture: &mut Fixture, damage_table: impl FnOnce(&Path, u64)) -> DamagedRange {
    let mut opened = fixture.open_storage().unwrap();
    let value = b"the value of the first of two keys";
    fixture.put_value(&mut opened, SPACES[0], 30, value.to_vec());
    fixture.put_value(&mut opened, SPACES[0], 140, vec![7; 6_000]);
    complete_checkpoint(&mut opened);
    drop(opened);
    let path = fixture.get_newest_table();
    damage_table(&path, find_bytes(&fs::read(&path).unwrap(), value));
    wait_for_reports(&mut fixture.open_storage().unwrap(), 1).remove(0)
}

#[test]
fn test_sparse_block_with_damaged_values_or_keys_loses_only_its_keys() {
    let check_fault = |inject_fault: &dyn Fn(&Path, u64)| {
        let mut fixture = Fixture::new();
        let expected_keys = vec![(SPACES[0], create_key(30)), (SPACES[0], create_key(140))];
        assert_eq!(damage_sparse_block(&mut fixture, inject_fault).keys, Some(expected_keys));
        assert_eq!(fixture.repair_until_readable(&mut fixture.open_storage().unwrap()), 2);
    };
    check_fault(&|path, offset| erase_bytes(path, offset + 100..offset + 5_000));
    check_fault(&|path, offset| erase_bytes(path, 0..offset));
    (0..21).step_by(2).for_each(|offset| check_fault(&|path, _| flip_bit(path, offset)));
}

#[test]
fn test_sparse_block_without_its_key_list_is_repaired_by_its_key_range() {
    for is_removed in [false, true] {
        let mut fixture = Fixture::new();
        let range = damage_sparse_block(&mut fixture, |path, offset| {
            let keys_path = path.with_extension("keys");
            if is_removed {
                fs::remove_file(keys_path).unwrap()
            } else {
                truncate_file(&keys_path, 0)
            }
            erase_bytes(path, 0..offset);
        });
        assert!(range.keys.is_none() && range.list_lost_ranges(SPACES[1]).is_empty(), "range={range:?}");
        assert!(fixture.repair_until_readable(&mut fixture.open_storage().unwrap()) > 2);
    }
}

#[test]
fn test_table_with_many_discarded_blocks_is_merged() {
    let mut fixture = Fixture::new();
    let table_path = fixture.get_newest_table();
    erase_bytes(&table_path, 5_000..150_000);
    let mut opened = fixture.open_storage().unwrap();
    fixture.repair_until_readable(&mut opened);
    fixture.merge_table(&mut opened, &table_path);
}
