//! Damage that costs less than the key range of a block, and compactions of files with discarded blocks.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use coppicedb_storage::{DamagedRange, Opened};

use crate::fixture::*;

fn take_varint(input: &mut &[u8]) -> u64 {
    let bytes = input.split_off(..=input.iter().position(|byte| *byte < 0x80).unwrap()).unwrap();
    bytes.iter().rev().fold(0, |value, byte| value << 7 | u64::from(byte & 0x7f))
}

/// Returns the offsets of a metadata block, from the list at the end of the file.
pub fn find_metadata_block(path: &Path, name: &str) -> Range<u64> {
    let contents = fs::read(path).unwrap();
    let mut handle = &contents[find_bytes(&contents, name.as_bytes()) as usize + name.len()..];
    let offset = take_varint(&mut handle);
    offset..offset + take_varint(&mut handle)
}

/// Writes checkpoints until a compaction has merged the file `table_path`.
pub fn merge_table(fixture: &mut Fixture, opened: &mut Opened, table_path: &Path) {
    for number in 0..15 {
        fixture.put_value(opened, SPACES[0], number, vec![9]);
        complete_checkpoint(opened);
    }
    wait_until(opened, |_| !table_path.exists());
    assert!(fixture.verify_contents(&mut opened.storage));
}

#[test]
fn test_destroyed_indexes_of_checkpoints_and_compactions_are_rebuilt() {
    let mut fixture = Fixture::with_rocksdb();
    for _ in 0..2 {
        fixture.remove_metadata_files();
        let paths = fixture.list_files(".sst");
        let expected: Vec<_> = paths.iter().map(|path| fs::read(path).unwrap()).collect();
        paths.iter().for_each(|path| erase_bytes(path, find_metadata_block(path, "rocksdb.index")));
        let mut opened = fixture.open_storage().unwrap();
        assert!(paths.iter().zip(expected).all(|(path, bytes)| fs::read(path).map_or(true, |actual| actual == bytes)));
        assert!(fixture.verify_contents(&mut opened.storage));
        let table_path = fixture.get_newest_table();
        merge_table(&mut fixture, &mut opened, &table_path);
    }
}

#[test]
fn test_flipped_bit_in_the_properties_the_block_list_or_the_footer_is_corrected() {
    for distance_bytes in [1, 30, 45, 55, 70, 100, 300, 700] {
        let fixture = Fixture::with_rocksdb();
        let path = fixture.get_newest_table();
        fixture.remove_metadata_files();
        flip_bit(&path, path.metadata().unwrap().len() - distance_bytes);
        assert_opens_whole(&fixture);
    }
}

#[test]
fn test_destroyed_footer_costs_less_than_the_store() {
    let fixture = Fixture::with_rocksdb();
    let path = fixture.get_newest_table();
    let size_bytes = path.metadata().unwrap().len();
    erase_bytes(&path, size_bytes - 53..size_bytes);
    let is_damaged = matches!(fixture.open_storage(), Err(coppicedb_storage::OpenError::Damaged(_)));
    assert!(!is_damaged, "a file whose footer is destroyed makes the node replace its store");
}

/// Writes a checkpoint of two distant keys, lets `damage_table` change it at the first value, and returns the report.
fn damage_sparse_block(fixture: &mut Fixture, damage_table: impl FnOnce(&Path, u64)) -> DamagedRange {
    let mut opened = fixture.open_storage().unwrap();
    let value = b"the value of the first of two keys";
    fixture.put_value(&mut opened, SPACES[0], 30, value.to_vec());
    fixture.put_value(&mut opened, SPACES[2], 140, vec![7; 10_000]);
    complete_checkpoint(&mut opened);
    drop(opened);
    let path = fixture.get_newest_table();
    damage_table(&path, find_bytes(&fs::read(&path).unwrap(), value));
    let mut opened = fixture.open_storage().unwrap();
    let mut ranges = Vec::new();
    wait_until(&mut opened, |opened| {
        ranges.extend(opened.storage.take_damaged_ranges());
        !ranges.is_empty()
    });
    ranges.remove(0)
}

#[test]
fn test_sparse_block_with_damaged_values_or_one_flipped_bit_loses_only_its_keys() {
    let expected = vec![(SPACES[0], create_key(30)), (SPACES[2], create_key(140))];
    let remove_metadata_file = |path: &Path| fs::remove_file(path.with_extension("metadata")).unwrap();
    let range = damage_sparse_block(&mut Fixture::with_rocksdb(), |path, offset| {
        remove_metadata_file(path);
        erase_bytes(path, offset + 100..offset + 5_000);
    });
    assert_eq!(range.keys.as_ref(), Some(&expected));
    // The first entry has three lengths, a key of ten bytes and its suffix.
    for offset in (0..21).step_by(2) {
        let mut fixture = Fixture::with_rocksdb();
        let range = damage_sparse_block(&mut fixture, |path, _| {
            remove_metadata_file(path);
            flip_bit(path, offset);
        });
        assert_eq!(range.keys.as_ref(), Some(&expected), "offset={offset}");
        assert_eq!(fixture.repair_until_readable(&mut fixture.open_storage().unwrap()), 2);
    }
}

#[test]
fn test_sparse_block_with_destroyed_keys_loses_at_least_those() {
    let mut fixture = Fixture::with_rocksdb();
    damage_sparse_block(&mut fixture, |path, offset| {
        fs::remove_file(path.with_extension("metadata")).unwrap();
        erase_bytes(path, 3..offset - 8);
    });
    fixture.repair_until_readable(&mut fixture.open_storage().unwrap());
}

#[test]
fn test_sparse_block_with_destroyed_keys_loses_no_other_key() {
    let range = damage_sparse_block(&mut Fixture::with_rocksdb(), |path, offset| erase_bytes(path, 3..offset - 8));
    assert!(range.list_lost_ranges(SPACES[1]).is_empty(), "the block's whole key range is lost");
}

#[test]
fn test_sparse_block_with_destroyed_keys_and_a_destroyed_key_list_is_repaired_by_its_key_range() {
    let mut fixture = Fixture::with_rocksdb();
    let range = damage_sparse_block(&mut fixture, |path, offset| {
        truncate_file(&path.with_extension("metadata"), 0);
        erase_bytes(path, 3..offset - 8);
    });
    assert_eq!(range.keys, None);
    assert!(fixture.repair_until_readable(&mut fixture.open_storage().unwrap()) > 2);
}

#[test]
fn test_file_with_many_discarded_blocks_passes_the_count_check_of_a_compaction() {
    let mut fixture = Fixture::with_rocksdb();
    let table_path = fixture.get_newest_table();
    erase_bytes(&table_path, 5_000..150_000);
    let mut opened = fixture.open_storage().unwrap();
    fixture.repair_until_readable(&mut opened);
    merge_table(&mut fixture, &mut opened, &table_path);
    let log = fs::read_to_string(fixture.directory.path().join("store/LOG")).unwrap();
    assert!(!log.contains("number of input keys does not match"));
    let options = fs::read_to_string(fixture.list_files("OPTIONS").pop().unwrap()).unwrap();
    assert!(options.contains("compaction_verify_record_count=true"));
}

/// Format version 4 replaced a damaged block with one deletion, whatever the number of its entries.
#[test]
fn test_block_that_an_earlier_release_has_discarded_does_not_stop_compactions() {
    let mut fixture = Fixture::with_rocksdb();
    let table_path = fixture.get_newest_table();
    let contents = fs::read(&table_path).unwrap();
    // The first entry of the index shares no prefix.
    let mut index = &contents[find_metadata_block(&table_path, "rocksdb.index").start as usize + 1..];
    let key_bytes = take_varint(&mut index) as usize;
    let key = [index.split_off(..key_bytes).unwrap(), &[0; 8]].concat();
    let [_, size_bytes] = [(); 2].map(|()| take_varint(&mut index) as usize);
    let value_bytes = size_bytes - 4 - key.len() - 8;
    let lengths = [0, key.len() as u8, value_bytes as u8 | 0x80, (value_bytes >> 7) as u8];
    let block = [&lengths[..], &key, &vec![0; value_bytes], &[0, 0, 0, 0, 1, 0, 0, 0]].concat();
    let hash_block = |block| xxhash_rust::xxh3::xxh3_64(block) as u32;
    let stored_checksum = u32::from_le_bytes(contents[size_bytes + 1..][..4].try_into().unwrap());
    let checksum = stored_checksum.wrapping_sub(hash_block(&contents[..size_bytes])).wrapping_add(hash_block(&block));
    let file = fs::File::options().write(true).open(&table_path).unwrap();
    file.write_all_at(&[&block[..], &[0], &checksum.to_le_bytes()].concat(), 0).unwrap();

    let mut opened = fixture.open_storage().unwrap();
    (0..50).for_each(|number| fixture.put_value(&mut opened, SPACES[0], number, vec![8]));
    merge_table(&mut fixture, &mut opened, &table_path);
}
