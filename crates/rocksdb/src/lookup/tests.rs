//! Compares the lookups with RocksDB's reads of the same files.

use std::os::unix::fs::FileExt;

use coppicedb_storage::SpaceId;
use rocksdb::DB;
use tempfile::TempDir;

use super::*;
use crate::engine::{EncodedKey, encode_key};
use crate::options::create_options;

const KEY_COUNT: u32 = 2_000;
const SORT_KEY_COUNT: u32 = 20;

fn build_key(number: u32) -> EncodedKey {
    let position = [[0; 4], (number / SORT_KEY_COUNT).to_be_bytes(), [7; 4]].concat();
    encode_key(SpaceId(1), &[&position[..], &(number % SORT_KEY_COUNT).to_be_bytes()].concat())
}

fn write_random_table(database: &DB, rng: &mut fastrand::Rng) {
    for _ in 0..rng.u32(1..KEY_COUNT) {
        let key = build_key(rng.u32(..KEY_COUNT));
        let value = vec![rng.u8(..); rng.usize(..20_000) >> rng.u32(..15)];
        if rng.u8(..4) == 0 { database.delete(key) } else { database.put(key, value) }.unwrap();
    }
    database.flush().unwrap();
}

fn open_database(directory: &TempDir) -> DB {
    DB::open(&create_options(1 << 20, TableIo::Buffered), directory.path()).unwrap()
}

fn open_tables(database: &DB, table_io: TableIo) -> TableSet {
    TableSet::default().replace_files(database.path(), &database.live_files().unwrap(), table_io)
}

/// Asserts each decided outcome, and returns the numbers of the other keys.
fn list_undecided_keys(database: &DB, tables: &TableSet) -> Vec<u32> {
    let keys: Vec<_> = (0..KEY_COUNT).map(build_key).collect();
    let outcomes = keys.chunks(50).flat_map(|keys| tables.look_up_keys(keys).0);
    let mut numbers = Vec::new();
    for (number, outcome) in (0..).zip(outcomes) {
        match outcome {
            Lookup::Decided(value) => {
                assert!(value.as_deref() == database.get(build_key(number)).unwrap().as_deref(), "number={number}");
            }
            Lookup::Undecided => numbers.push(number),
        }
    }
    numbers
}

/// Asserts the entries of `numbers`, which it reads in steps of `max_bytes`. Returns false if a step is refused.
fn check_range(database: &DB, tables: &TableSet, numbers: Range<u32>, max_bytes: u64) -> bool {
    let mut actual = Vec::new();
    let mut next_start = Some(build_key(numbers.start));
    while let Some(start) = next_start {
        let mut visit = |key: &[u8], value: &[u8]| {
            actual.push((encode_key(SpaceId(1), key), value.to_vec()));
            true
        };
        let Some(read) = tables.read_range(&start..&build_key(numbers.end), max_bytes, true, &mut visit) else {
            return false;
        };
        next_start = read.pause_key.map(|key| encode_key(SpaceId(1), &key));
    }
    let expected = numbers.clone().map(build_key).filter_map(|key| Some((key.clone(), database.get(key).unwrap()?)));
    assert!(expected.eq(actual), "numbers={numbers:?}, max_bytes={max_bytes}");
    true
}

#[test]
fn test_every_key_and_range_is_decided_like_rocksdb_without_range_deletions() {
    for (seed, table_io) in [(1, TableIo::Buffered), (2, TableIo::Direct)] {
        let directory = TempDir::new().unwrap();
        let database = open_database(&directory);
        let mut rng = fastrand::Rng::with_seed(seed);
        // They keep several versions of a key in one file.
        let mut snapshots = Vec::new();
        for round in 0..8 {
            write_random_table(&database, &mut rng);
            snapshots.push(database.snapshot());
            if round == 4 {
                database.compact_range(None::<&[u8]>, None::<&[u8]>);
            }
        }
        let tables = open_tables(&database, table_io);
        assert!(tables.tables.values().flatten().all(|table| table.has_prefix_filter));
        assert_eq!(list_undecided_keys(&database, &tables), []);
        for _ in 0..200 {
            let start = rng.u32(..KEY_COUNT);
            let end = start + 1 + (rng.u32(..400) >> rng.u32(..8));
            assert!(check_range(&database, &tables, start..end, rng.u64(..1 << 20)));
        }
        let absent_keys = (0..KEY_COUNT).map(|number| [&build_key(number)[..], &[1]].concat());
        let candidate_count: usize = absent_keys.map(|key| tables.start_lookup(0, &key).candidates.len()).sum();
        assert!(candidate_count < 100, "the filters have passed candidate_count={candidate_count} absent keys");
    }
}

#[test]
fn test_range_deletion_leaves_only_its_older_keys_to_rocksdb() {
    let directory = TempDir::new().unwrap();
    let database = open_database(&directory);
    write_random_table(&database, &mut fastrand::Rng::with_seed(1));
    let mut batch = rocksdb::WriteBatch::default();
    batch.delete_range(build_key(100), build_key(104));
    database.write(batch).unwrap();
    database.flush().unwrap();
    database.put(build_key(102), [1]).unwrap();
    database.flush().unwrap();
    let tables = open_tables(&database, TableIo::Buffered);
    assert_eq!(list_undecided_keys(&database, &tables), [100, 101, 103]);
    for (numbers, expected_is_read) in [(0..100, true), (0..101, false), (103..200, false), (104..200, true)] {
        assert_eq!(check_range(&database, &tables, numbers.clone(), u64::MAX), expected_is_read, "numbers={numbers:?}");
    }
}

#[test]
fn test_file_that_another_table_has_overwritten_decides_nothing() {
    let directories = [1, 2].map(|_| TempDir::new().unwrap());
    let databases = directories.each_ref().map(open_database);
    let [path, other_path] = [0, 1].map(|index| {
        let database = &databases[index];
        database.put(build_key(0), [index as u8]).unwrap();
        database.flush().unwrap();
        database.path().join(&database.live_files().unwrap()[0].name[1..])
    });
    let tables = open_tables(&databases[0], TableIo::Buffered);
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&std::fs::read(other_path).unwrap(), 0).unwrap();
    assert_eq!(tables.look_up_keys(&[build_key(0)]).0, [Lookup::Undecided]);
    assert!(!check_range(&databases[0], &tables, 0..1, u64::MAX));
}
