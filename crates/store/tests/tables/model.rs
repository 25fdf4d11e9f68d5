//! Compares a store with a map, under random checkpoints, merge steps and reads.

use std::collections::BTreeMap;

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange, TableId, build_key, get_hash_prefix, get_next_key};
use coppicedb_storage::{ReadAhead, ScanExtent, SpaceId, WriteBuffer};
use coppicedb_store::StoreConfig;
use coppicedb_store::merge::{MergeJob, MergePlan};
use coppicedb_store::read::{BlockCache, get_values, read_range, scan_extent};
use fastrand::Rng;

use crate::harness::{Entries, TestStore};

pub const COLUMNS: [u8; 3] = [0, 1, 255];

/// Generates changes, and keeps their result.
pub struct Model {
    pub rng: Rng,
    pub entries: BTreeMap<(u8, Key), Bytes>,
    hash_key_count: u8,
    /// Out of 1,000 changes.
    range_deletion_count: u32,
    write_count: u32,
}

impl Model {
    pub fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let (hash_key_count, range_deletion_count) = (rng.u8(1..40), [0, 5, 30, 200][rng.usize(..4)]);
        Self { rng, entries: BTreeMap::new(), hash_key_count, range_deletion_count, write_count: 0 }
    }

    fn generate_column(&mut self) -> u8 {
        COLUMNS[self.rng.usize(..COLUMNS.len())]
    }

    /// Returns an item key, or a short key that is often a prefix of another.
    fn generate_key(&mut self) -> Key {
        let suffix: Vec<_> = (0..self.rng.usize(..4)).map(|_| [0, 1, 255][self.rng.usize(..3)]).collect();
        match self.rng.u32(..20) {
            0..4 => suffix.into(),
            4 => build_key(TableId(1), &[7; 200], &suffix),
            _ => build_key(TableId(1), &[self.rng.u8(..self.hash_key_count)], &suffix),
        }
    }

    fn generate_range(&mut self) -> KeyRange {
        let (start, end) = (self.generate_key(), self.generate_key());
        match self.rng.u32(..10) {
            0 => KeyRange::ALL,
            1 => KeyRange { start, end: Key::copy_from_slice(&[0xff; 20]) },
            2 => KeyRange::from_key(&start),
            3..6 => KeyRange::from_prefix(get_hash_prefix(&start)),
            _ => KeyRange { start: start.clone().min(end.clone()), end: get_next_key(&start.max(end)) },
        }
    }

    pub fn generate_changes(&mut self) -> WriteBuffer {
        let mut buffer = WriteBuffer::default();
        let max_change_count = 1 << self.rng.u32(1..8);
        for _ in 0..self.rng.usize(..max_change_count) {
            let (column, key) = (self.generate_column(), self.generate_key());
            let space = SpaceId(column.into());
            if self.rng.u32(..1_000) < self.range_deletion_count {
                let range = self.generate_range();
                self.entries.retain(|(other, key), _| *other != column || !range.contains(key));
                if range == KeyRange::ALL {
                    buffer.drop_spaces(space..SpaceId(space.0 + 1));
                } else {
                    buffer.delete_range(space, &range);
                }
            } else if self.rng.u32(..4) == 0 {
                buffer.delete(space, &key);
                self.entries.remove(&(column, key));
            } else {
                self.write_count += 1;
                let repeat_count = if self.rng.u32(..50) == 0 { 300 } else { self.rng.usize(..12) };
                let value = self.write_count.to_le_bytes().repeat(repeat_count);
                buffer.put(space, &key, &value);
                self.entries.insert((column, key), value.into());
            }
        }
        buffer
    }

    pub fn list_entries(&self, column: u8, range: &KeyRange, direction: Direction) -> Entries {
        let entries = self.entries.iter().filter(|((other, key), _)| *other == column && range.contains(key));
        let entries = entries.map(|((_, key), value)| (key.clone(), value.clone()));
        if direction == Direction::Forward { entries.collect() } else { entries.rev().collect() }
    }

    fn check_values(&mut self, store: &TestStore, seed: u64) {
        let keys: Vec<_> = (0..self.rng.usize(..40)).map(|_| (self.generate_column(), self.generate_key())).collect();
        let requests: Vec<_> = keys.iter().map(|(column, key)| (&store.layout, *column, &key[..])).collect();
        let expected_values: Vec<_> = keys.iter().map(|key| Ok(self.entries.get(key).cloned())).collect();
        assert_eq!(get_values(&store.directory, &requests), expected_values, "seed={seed}");
        if let Some((column, key)) = keys.first() {
            assert_eq!(store.get_value(*column, key), expected_values[0], "seed={seed}");
        }
        for start in [0, 1, 2, 255] {
            let first_column = self.entries.keys().map(|(column, _)| *column).find(|column| *column >= start);
            let found_column = store.layout.find_column(start);
            assert!(found_column.is_none_or(|column| column >= start), "seed={seed}");
            assert!(
                first_column.is_none() || found_column.is_some_and(|_| found_column <= first_column),
                "seed={seed}"
            );
        }
    }

    fn check_scan(&mut self, store: &TestStore, seed: u64) {
        let (column, range) = (self.generate_column(), self.generate_range());
        let direction = if self.rng.bool() { Direction::Forward } else { Direction::Backward };
        let (max_work, max_count) = (1 << self.rng.u32(..12), 1 << self.rng.u32(..10));
        let mut entries = Vec::new();
        store.scan_range((column, &range), direction, (max_work, max_count), &mut entries).unwrap();
        let mut expected_entries = self.list_entries(column, &range, direction);
        expected_entries.truncate(max_count);
        assert_eq!(entries, expected_entries, "seed={seed}, range={range:?}, direction={direction:?}");

        // The size limit only sizes the reads.
        let (max_size_bytes, measure_value) = (max_work, <[u8]>::len);
        let extent = ScanExtent { range, direction, max_entry_count: max_count, max_size_bytes, measure_value };
        entries.clear();
        let mut visit = |key: &[u8], value: &[u8]| {
            entries.push((Key::copy_from_slice(key), Bytes::copy_from_slice(value)));
            entries.len() < max_count
        };
        scan_extent(&store.directory, &store.cache, &store.layout, (column, &extent), usize::MAX, &mut visit).unwrap();
        assert_eq!(entries, expected_entries, "seed={seed}, extent={extent:?}");
    }

    fn check_range_read(&mut self, store: &TestStore, seed: u64) {
        let (column, range) = (self.generate_column(), self.generate_range());
        let size = ReadAhead { max_bytes: 1 << self.rng.u32(..16), may_pause: self.rng.bool() };
        let mut entries = Vec::new();
        let step = read_range(&store.directory, &store.layout, (column, &range), size, &mut |key, value| {
            entries.push((Key::copy_from_slice(key), Bytes::copy_from_slice(value)));
            true
        });
        let Some(step) = step else { return assert!(!size.may_pause && entries.is_empty(), "seed={seed}") };
        assert!(step.pause_key.as_ref().is_none_or(|key| size.may_pause && range.start < *key && *key < range.end));
        let passed = KeyRange { start: range.start, end: step.pause_key.unwrap_or(range.end) };
        assert_eq!(entries, self.list_entries(column, &passed, Direction::Forward), "seed={seed}");
    }
}

#[test]
fn test_store_equals_a_map_at_every_merge_step() {
    let seed_count = std::env::var("SEED_COUNT").map_or(150, |count| count.parse().unwrap());
    let (mut max_slice_count, mut max_run_count) = (0, 0);
    for seed in 0..seed_count {
        let mut model = Model::new(seed);
        let mut store = TestStore::new(seed, StoreConfig::for_tests(seed));
        store.cache = BlockCache::new(model.rng.usize(..2) * 4_096);
        let mut job = None;
        let max_step_count = 1 << model.rng.u32(1..9);
        for _ in 0..60 {
            store.write_checkpoint(&model.generate_changes());
            store.conditions.is_idle = model.rng.bool();
            store.conditions.usage.free_bytes = [1 << 44, 1 << 40, 1 << 12, 0][model.rng.usize(..4)];
            for _ in 0..model.rng.u32(..max_step_count) {
                let create_job = || {
                    let table = model
                        .rng
                        .choice(Vec::from_iter(store.layout.iterate_tables()))
                        .filter(|_| model.rng.u32(..20) == 0);
                    let plan =
                        table.and_then(|table| MergePlan::rewrite_table(0, &store.layout, table.get_id().number));
                    Some(MergeJob::new(plan.or_else(|| store.choose_merge())?, &store.config))
                };
                let Some(mut running_job) = job.take().or_else(create_job) else { break };
                if !store.run_step(&mut running_job).unwrap() {
                    job = Some(running_job);
                }
            }
            match model.rng.u32(..20) {
                0 => store.reopen_tables(),
                1 => store.layout = store.layout.try_map_tables(|table| Ok::<_, ()>(table.without_filter())).unwrap(),
                _ => {}
            }
            model.check_values(&store, seed);
            (0..4).for_each(|_| model.check_scan(&store, seed));
            model.check_range_read(&store, seed);
            max_slice_count = store.layout.iterate_bases().count().max(max_slice_count);
            max_run_count = store.layout.count_sorted_runs().max(max_run_count);
        }
        store.conditions.usage.free_bytes = 1 << 40;
        store.run_due_merges();
        let StoreConfig { checkpoint_table_count, max_delta_count, .. } = store.config;
        assert!(store.layout.count_sorted_runs() <= checkpoint_table_count + max_delta_count, "seed={seed}");
        for column in COLUMNS {
            let mut entries = Vec::new();
            store.scan_range((column, &KeyRange::ALL), Direction::Forward, (100, usize::MAX), &mut entries).unwrap();
            assert_eq!(entries, model.list_entries(column, &KeyRange::ALL, Direction::Forward), "seed={seed}");
        }
    }
    assert!(max_slice_count > 30 && max_run_count > 16, "slices={max_slice_count}, sorted_runs={max_run_count}");
}
